//! The requests of cluster version 5 are refused, and never executed in part, until every node is upgraded.

use epochkv_consensus::NodeId;

use crate::releases::Release;

#[tokio::test]
async fn transactions_deadlines_and_holds_are_refused_before_the_upgrade_ends() {
    let cluster = Release::Previous.start_cluster(3, &[]).await;
    for line in ["put leg/1 5", "put leg/2 5"] {
        Release::Previous.run_line(&cluster, line).await;
    }
    for is_upgraded in [false, true] {
        if is_upgraded {
            Release::Current.install_on_node(&cluster, NodeId(1)).await;
        }
        for line in [
            "reserve leg/1 1 leg/2 1",
            "get leg/1 leg/2",
            "put leg/1 4 --ttl 15m",
            "expire leg/1 15m",
            "hold create hold leg/1 1 --ttl 15m",
            "watch leg/1",
        ] {
            let output = Release::Current.try_line(&cluster, line).await;
            assert_eq!(output.status.code(), Some(3), "{line}: {output:?}");
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(
                message.contains("upgrade") || message.contains("version 5"),
                "{line}: {message}"
            );
        }
    }
    let state = Release::Current.run_line(&cluster, "--json get leg/1").await;
    assert_eq!(state.trim(), r#"{"found":true,"key":"leg/1","value":"5","version":1}"#);
}

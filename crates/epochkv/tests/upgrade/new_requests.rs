//! The requests of cluster version 5 are refused, and never executed in part, until every node is upgraded.

use epochkv_consensus::NodeId;

use crate::recording::RecordedCluster;
use crate::releases::Release;

#[tokio::test]
async fn transactions_deadlines_and_holds_are_refused_before_the_upgrade_ends() {
    let cluster = Release::V0_3_0.start_cluster(3, &[]).await;
    for line in ["put leg/1 5", "put leg/2 5"] {
        Release::V0_3_0.run_line(&cluster, line).await;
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

#[tokio::test]
async fn only_a_backup_that_needs_version_5_is_refused_by_version_4() {
    let (source, target) =
        (Release::Current.start_cluster(1, &[]).await, Release::V0_3_0.start_cluster(1, &[]).await);
    for line in [
        "put leg/1 5",
        "backup plain",
        "put leg/2 5 --ttl 1h",
        "backup deadline",
        "put leg/2 5",
        "reserve leg/1 1 leg/2 1",
        "backup transaction",
    ] {
        Release::Current.run_line(&source, line).await;
    }
    let format_line =
        |name| format!("restore {}", source.get_layout().get_directory().join(name).display());
    // The restore of a backup below format 4 fences every key.
    let earlier_source = RecordedCluster::load(2, "removal", &[]).await;
    let fence_line = format!(
        "restore {} --expire-ids-before {}",
        earlier_source.get_path("backup"),
        humantime::format_rfc3339_seconds(std::time::SystemTime::now())
    );
    for line in [format_line("deadline"), format_line("transaction"), fence_line] {
        let output = Release::Current.try_line(&target, &line).await;
        let message = String::from_utf8_lossy(&output.stderr);
        let is_refused = message.contains("needs cluster version 5, and the cluster has version 4");
        assert!(output.status.code() == Some(3) && is_refused, "{line}: {output:?}");
    }
    // This restore needs an empty cluster, so it also shows that no refused one has written a key.
    Release::Current.run_line(&target, &(format_line("plain") + " --accept-earlier-version")).await;
    assert_eq!(Release::Current.run_line(&target, "get leg/1").await.trim_end(), "5");
}

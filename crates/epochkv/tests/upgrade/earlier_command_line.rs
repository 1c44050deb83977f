//! The command line of release 0.4.0 on nodes of this release.

use crate::common::connect_client;
use crate::releases::Release::{Current, V0_4_0};
use crate::releases::wait_for_rise;
use crate::scenario::TestCluster;

async fn assert_line_is_refused(cluster: &TestCluster, line: &str) {
    let output = V0_4_0.try_line(cluster, line).await;
    let is_refused = output.status.code() == Some(3)
        && String::from_utf8_lossy(&output.stderr).contains("the executable of the nodes' release");
    assert!(is_refused, "{line}: {output:?}");
}

/// It would skip the queued parts of version 6, which it cannot decode.
#[tokio::test]
async fn backup_and_export_of_release_0_4_0_are_refused_at_version_6() {
    let cluster = V0_4_0.start_cluster(1, &[]).await;
    for line in ["range split b", "put a 1", "backup base"] {
        V0_4_0.run_line(&cluster, line).await;
    }
    let nodes = cluster.list_nodes();
    cluster.terminate_nodes(&nodes).await.unwrap();
    Current.start_nodes(&cluster, &nodes).await;
    wait_for_rise(&cluster, &nodes).await;
    assert!(V0_4_0.run_line(&cluster, "export --format csv").await.contains("a,1"));

    let client = connect_client(&cluster, None).await;
    client.transact().put("a", "2").put("b", "2").await.unwrap();
    for line in
        ["backup full", "backup delta --base base", "backup series --series", "export --format csv"]
    {
        assert_line_is_refused(&cluster, line).await;
    }
    Current.run_line(&cluster, "backup next --base base").await;
    let export = Current.run_line(&cluster, "export --from-backup next --format csv").await;
    assert!(export.contains("a,2") && export.contains("b,2"), "{export}");
}

/// It would not mark the cluster, so an interrupted restore would look healthy.
#[tokio::test]
async fn restore_of_release_0_4_0_is_refused_at_version_6_before_any_write() {
    let source = V0_4_0.start_cluster(1, &[]).await;
    V0_4_0.run_line(&source, "put a 1").await;
    V0_4_0.run_line(&source, "backup base").await;
    let line = format!("restore {}/base", source.get_layout().get_directory().display());
    let target = Current.start_cluster(1, &[]).await;
    assert_line_is_refused(&target, &line).await;
    assert_eq!(connect_client(&target, None).await.get("a").await.unwrap().version, 0);
    Current.run_line(&target, &line).await;
}

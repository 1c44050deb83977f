//! A drain of a node that is one of a bare majority.

use crate::common;
use crate::scenario::{NODES, TestCluster};

#[tokio::test]
async fn drain_names_the_absent_members_and_ends_after_their_return() {
    let cluster = TestCluster::start(common::create_options(6)).await;
    cluster.kill_nodes(&NODES[3..]).await.unwrap();
    common::wait_until("the configuration log names only three members", async || {
        let summary = cluster.admin.get_summary().await;
        summary.is_ok_and(|summary| summary.configuration_epoch.get_named_members().len() == 3)
    })
    .await;
    let run_drain = |stall_timeout| {
        let mut command = common::create_client_command(&cluster);
        command.args(["cluster", "drain", "1", "--stall-timeout", stall_timeout]).output().unwrap()
    };
    common::wait_until("the drain reports the absent members", async || {
        let output = run_drain("1s");
        assert!(!output.status.success(), "{output:?}");
        let message = String::from_utf8_lossy(&output.stderr);
        output.status.code() == Some(4) && message.contains("replacement of nodes 4, 5,")
    })
    .await;
    common::wait_until("the status reports the waiting drain", async || {
        let mut command = common::create_client_command(&cluster);
        let output = command.args(["cluster", "status"]).output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("the drain of node 1 waits")
    })
    .await;
    cluster.start_nodes(&NODES[3..]).await.unwrap();
    let output = run_drain("60s");
    assert!(output.status.success(), "{output:?}");
}

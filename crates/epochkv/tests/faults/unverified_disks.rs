//! What a node reports while a reboot stalls its ranges.

use epochkv_api::ProblemKind;

use crate::common;
use crate::scenario::{NODES, TestCluster};

#[tokio::test]
async fn each_rebooted_node_of_a_stalled_range_reports_its_unverified_disk() {
    let cluster = TestCluster::start(common::create_options(5)).await;
    cluster.kill_nodes(&NODES).await.unwrap();
    cluster.remove_markers().await.unwrap();
    cluster.start_nodes(&NODES[..3]).await.unwrap();
    let has_problem = async |node| {
        let problems = cluster.get_node(node).get_status().await.unwrap().health.problems;
        problems.iter().any(|problem| problem.kind == ProblemKind::UnverifiedDisks)
    };
    for &node in &NODES[..3] {
        common::wait_until("the node reports its disk", async || has_problem(node).await).await;
    }
    cluster.start_nodes(&NODES[3..]).await.unwrap();
    for node in NODES {
        common::wait_until("the problem has ended", async || !has_problem(node).await).await;
    }
}

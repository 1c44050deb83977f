//! The status names what is wrong, and nothing else.

use std::process::Stdio;

use epochkv_api::{NodeId, ProblemKind};
use epochkv_client::NodeClient;
use epochkv_local_cluster::ClusterOptions;

use super::runner::Runner;
use crate::common::{self, wait_until};

async fn has_problem(node: &NodeClient, kind: ProblemKind) -> bool {
    let status = node.get_status().await;
    status.is_ok_and(|status| status.health.problems.iter().any(|problem| problem.kind == kind))
}

fn get_node(runner: &Runner, index: usize) -> NodeClient {
    let address = &runner.cluster.load_cluster_file().unwrap().nodes[index].grpc;
    NodeClient::new(address, runner.cluster.get_client_options(None).unwrap()).unwrap()
}

#[tokio::test]
async fn stopped_node_degrades_the_cluster_only_while_it_has_replicas() {
    let runner = Runner::start(4).await;
    runner.run_line("cluster drain 4 --timeout 1m", 0);
    runner.run_line("fault kill 4", 0);
    runner.run_line("cluster status --wait 1m", 0);
    runner.run_line("fault kill 3", 0);
    let status = runner.run_json("cluster status --wait 0s", 1);
    assert!(status["problems"].to_string().contains("node 3 is unreachable"), "{status}");
}

#[tokio::test]
async fn lost_disk_is_reported() {
    let runner = Runner::start(3).await;
    runner.run_line("cluster status --wait 1m", 0);
    let node = get_node(&runner, 2);
    assert!(!has_problem(&node, ProblemKind::DamagedFiles).await);
    runner.cluster.wipe_nodes(&[NodeId(3)]).await.unwrap();
    runner.cluster.start_nodes(&[NodeId(3)]).await.unwrap();
    let is_reported = async || has_problem(&node, ProblemKind::DamagedFiles).await;
    wait_until("node 3 reports its lost disk", is_reported).await;
}

#[tokio::test]
async fn refused_connection_is_reported() {
    let overrides = vec!["limits.max_connections=16".into()];
    let runner =
        Runner::start_with(ClusterOptions { overrides, ..common::create_options(1) }).await;
    let (node, mut clients) = (get_node(&runner, 0), Vec::new());
    assert!(!has_problem(&node, ProblemKind::ConnectionLimit).await);
    wait_until("node 1 reports the limit", async || {
        let client = get_node(&runner, 0);
        let _ = client.get_status().await;
        clients.push(client);
        has_problem(&node, ProblemKind::ConnectionLimit).await
    })
    .await;
}

#[tokio::test]
async fn target_of_a_move_cannot_stop_together_with_a_member() {
    let overrides = vec!["transfer_bytes_per_s=65536".into()];
    let options = ClusterOptions { overrides, ..common::create_options(4) };
    let runner = Runner::start_with(options).await;
    let client = common::connect_client(&runner.cluster, None).await;
    for index in 0..16 {
        client.put(format!("key-{index}"), vec![b'v'; 1_000_000]).await.unwrap();
    }
    let admin = runner.cluster.create_admin_client().unwrap();
    let members = admin.get_directory().await.unwrap().find_route(b"key").unwrap().nodes.clone();
    let mut command = runner.create_command(format!("cluster drain {}", members[0]));
    let mut drain = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let mut target = None;
    wait_until("a node copies the range", async || {
        let ranges = admin.survey_cluster().await.unwrap().ranges;
        target = ranges[1].target_nodes.first().copied();
        target.is_some()
    })
    .await;
    drain.kill().and_then(|()| drain.wait()).unwrap();
    let answer = runner
        .run_json(format!("cluster can-stop {} {} --wait 0s", target.unwrap(), members[1]), 1);
    assert!(
        answer["endangered_ranges"].as_array().unwrap().iter().any(|range| range["range_id"] == 1),
        "{answer}"
    );
}

#[tokio::test]
async fn status_of_one_node_ignores_the_problems_of_others() {
    let runner = Runner::start(3).await;
    runner.run_line("fault kill 3", 0);
    runner.run_line("cluster status --node 1 --wait 1m", 0);
    runner.run_line("cluster status --node 3 --wait 0s", 1);
    runner.run_line("cluster status --node 4 --wait 1h", 2).assert_error_contains("not in the");
}

#[tokio::test]
async fn failed_connection_of_a_watch_has_another_status_than_an_expired_cursor() {
    let runner = Runner::start(1).await;
    runner.run_line("fault kill 1", 0);
    runner.run_line("watch key --cursor any --timeout 1s", 1).assert_error_contains("error: ");
}

//! `cluster`. `.ci/suites/operations` covers `init`, and `add` of a new node.

use epochkv_api::Problem;
use serde_json::{Value, json};

use super::runner::Runner;
use crate::common::wait_until;

#[tokio::test]
async fn status_can_stop_and_verify_follow_failures() {
    let runner = Runner::start(5).await;
    runner.run_line("put a 1", 0);
    let status = runner.run_json("cluster status --wait 1m", 0);
    assert_eq!((&status["health"], &status["key_count"]), (&json!("healthy"), &json!(1)));
    assert_eq!(runner.run_json("cluster verify", 0)["replica_count"], 10);
    runner.run_line("cluster can-stop 1 2 --wait 1m", 0);
    runner.run_line("cluster can-stop 1 2 3 --wait 0s", 1);
    runner.run_line("cluster can-stop 9", 2);
    runner.run_line("cluster init", 3).assert_error_contains("already belongs to a cluster");

    runner.run_line("fault kill 4 5", 0);
    runner.run_line("put a 2 --timeout 1m", 0);
    assert_eq!(runner.run_json("cluster status", 1)["health"], "degraded");
    runner.run_line("cluster can-stop 1 --wait 0s", 1);
    let output = runner.run_line("cluster verify --stall-timeout 3s --timeout 1m", 1);
    assert!(output.get_text().contains("4, 5"), "{}", output.get_text());

    runner.run_line("fault kill 3", 0);
    let status = runner.run_json("cluster status", 1);
    assert_eq!(
        (&status["health"], &status["configuration_log"]),
        (&json!("stalled"), &json!(null))
    );
    assert_eq!(status["unhealthy_ranges"][1]["awaited_nodes"], json!([3, 4, 5]));

    runner.run_line("fault start 3 4 5", 0);
    runner.run_line("cluster status --wait 1m", 0);
    runner.run_line("cluster verify", 0);
}

#[tokio::test]
async fn init_is_refused_while_an_endpoint_is_down() {
    let runner = Runner::start(1).await;
    runner.run_line("fault kill 1", 0);
    runner.run_line("cluster init --timeout 1s", 3).assert_error_contains("cannot connect");
}

#[tokio::test]
async fn membership_changes_keep_the_data() {
    let runner = Runner::start(7).await;
    runner.run_line("range split b c d e", 0);
    runner.run_line("put c 1", 0);
    let get_node_field = |id: usize, name: &str| {
        runner.run_json("cluster status --wait 1m", 0)["nodes"][id - 1][name].clone()
    };
    runner.run_line("cluster drain 6", 0);
    assert_eq!(get_node_field(6, "state"), "draining");
    assert_eq!(get_node_field(6, "voting_replica_count"), 0);
    runner.run_line("cluster add 6", 0);
    assert_eq!(get_node_field(6, "state"), "active");

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let add_absent_node = format!("cluster add {} --timeout 1s", listener.local_addr().unwrap());
    drop(listener);
    runner.run_line(&add_absent_node, 3).assert_error_contains("cannot connect");

    runner.run_line("cluster declare-lost 3", 3).assert_error_contains("is running and votes");
    runner.run_line("fault wipe 3", 0);
    runner.run_line("cluster declare-lost 3 --timeout 1m", 0);
    runner.run_line("cluster remove 3 1", 0);
    runner.run_line("cluster remove 2", 3).assert_error_contains("below replica_count 5");
    runner.run_line("cluster add 1", 3).assert_error_contains("use a new node ID");
    runner.run_line("fault kill 1", 0);
    runner.run_line("cluster status --wait 1m", 0);
    runner.run_line("cluster verify", 0);
    assert_eq!(runner.run_line("get c", 0).get_text(), "1");
}

#[tokio::test]
async fn status_names_an_isolated_node_and_none_of_its_peers() {
    let runner = Runner::start(5).await;
    runner.run_line("fault isolate 1", 0);
    let expected = [
        "node 1 cannot reach nodes 2, 3, 4, 5",
        "2 ranges degraded (the configuration log, 1), waiting for node 1",
    ];
    wait_until("the status names node 1", async || {
        let output = runner.create_command("--json cluster status --region sydney").output();
        let status: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        status["problems"] == json!(expected) && status["health"] == "degraded"
    })
    .await;
    runner.run_line("fault heal", 0);
    runner.run_line("cluster status --wait 1m", 0);
}

#[tokio::test]
async fn status_is_stalled_while_a_reachable_majority_has_lost_its_disks() {
    let runner = Runner::start(3).await;
    runner.run_line("fault wipe 2 3", 0);
    runner.run_line("fault start 2 3", 0);
    let admin = runner.cluster.create_admin_client().unwrap();
    wait_until("node 1 finds that it has no majority", async || {
        let status = admin.get_endpoints()[0].get_status().await.unwrap();
        let is_expected = |problem: &Problem| problem.message.ends_with("have usable replicas");
        !status.is_ready && status.health.problems.iter().any(is_expected)
    })
    .await;
    let finding = &runner.run_json("cluster status", 1)["findings"][0];
    assert_eq!((&finding["kind"], &finding["nodes"]), (&json!("no-majority"), &json!([2, 3])));
}

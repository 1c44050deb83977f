//! The membership commands act only on the nodes that they name, and report what they have changed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::time::Duration;

use epochkv_api::{ClusterVersion, DuplicateProcess, NodeId, NodeStatus, ReplicaState};
use epochkv_client::Survey;
use epochkv_local_cluster::{ClusterOptions, PortBlock};
use epochkv_platform::config::{ListenAddresses, ServerConfig};

use super::runner::Runner;
use crate::common::{self, wait_until};

/// A process outside the local cluster's control, which is killed when the test ends.
pub struct NodeCopy {
    process: Child,
    pub listen: ListenAddresses,
    _ports: PortBlock,
}

impl NodeCopy {
    /// Starts a process from the configuration file of `node`, with other addresses and the runner's directory `data`.
    pub fn start(runner: &Runner, node: u32) -> Self {
        let ports = PortBlock::reserve(4).unwrap();
        let original_path = runner.cluster.get_layout().get_config_path(NodeId(node));
        let original = ServerConfig::load(&original_path).unwrap();
        let listen = ListenAddresses::from_base_port(ports.get_base_port());
        let mut text = fs::read_to_string(original_path).unwrap();
        for (old, new) in original.listen.get_fields().into_iter().zip(listen.get_fields()) {
            text = text.replace(&old.1.to_string(), &new.1.to_string());
        }
        runner.write_file(
            "copy.toml",
            text.replace(original.data_directory.to_str().unwrap(), "data"),
        );
        let mut command = common::create_command();
        command.args(["node", "--config"]).arg(runner.get_path("copy.toml"));
        Self { process: command.stderr(Stdio::null()).spawn().unwrap(), listen, _ports: ports }
    }
}

impl Drop for NodeCopy {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

async fn list_states(runner: &Runner) -> String {
    let summary = runner.cluster.create_admin_client().unwrap().get_summary().await.unwrap();
    summary
        .nodes
        .iter()
        .map(|(entry, _)| format!("{:?}", entry.state))
        .collect::<Vec<_>>()
        .join(" ")
}

#[tokio::test]
async fn change_of_several_nodes_is_refused_only_without_an_effect() {
    let runner = Runner::start(4).await;
    runner
        .run_line("cluster remove 3 4 --timeout 1m", 3)
        .assert_error_contains("below replica_count 3");
    assert_eq!(list_states(&runner).await, "Active Active Active Active");

    runner.run_line("cluster remove 4 --timeout 1m", 0);
    let output = runner.run_line("cluster add 3 4 --timeout 1m", 4);
    output.assert_error_contains("incomplete (node 3 is active)");
    output.assert_error_contains("use a new node ID");
}

#[tokio::test]
async fn address_of_a_second_process_does_not_name_the_listed_node() {
    let runner = Runner::start(4).await;
    let copy = NodeCopy::start(&runner, 4);
    for command in ["remove", "drain", "add"] {
        let line = format!("cluster {command} {} --timeout 1m", copy.listen.grpc);
        runner.run_line(line, 3).assert_error_contains("node ID 4 belongs to");
    }
    assert_eq!(list_states(&runner).await, "Active Active Active Active");
}

#[tokio::test]
async fn node_that_only_its_peers_reach_is_not_declared_lost() {
    let overrides = vec!["limits.max_connections=16".into(), "failure_timeout_ms=20000".into()];
    let runner =
        Runner::start_with(ClusterOptions { overrides, ..common::create_options(3) }).await;
    let address = &runner.cluster.load_cluster_file().unwrap().nodes[2].grpc;
    let options = runner.cluster.get_client_options(None).unwrap();
    let mut clients = Vec::new();
    wait_until("node 3 accepts no further connection", async || {
        let client = epochkv_client::NodeClient::new(address, options.clone()).unwrap();
        let is_refused = client.get_status().await.is_err();
        clients.push(client);
        is_refused
    })
    .await;
    runner
        .run_line("cluster declare-lost 3 --timeout 10s", 3)
        .assert_error_contains("node 3 is running");
    assert_eq!(list_states(&runner).await, "Active Active Active");
}

#[tokio::test]
async fn second_process_asks_the_listed_address_whether_its_id_is_in_use() {
    // No peer can reject the copy, since there is none.
    let runner = Runner::start(1).await;
    runner.run_line("cluster status --wait 1m", 0);
    runner.run_line("fault kill 1", 0);
    let mut command = std::process::Command::new("cp");
    command.arg("-a").arg(runner.cluster.get_layout().get_data_directory(NodeId(1)));
    assert!(command.arg(runner.get_path("data")).status().unwrap().success());
    runner.run_line("fault start 1", 0);
    runner.run_line("cluster status --wait 1m", 0);
    let copy = NodeCopy::start(&runner, 1);
    let admin = runner.cluster.create_admin_client().unwrap();
    let expected =
        [DuplicateProcess { node: NodeId(1), peer_address: copy.listen.peer.to_string() }];
    for node in [admin.get_endpoints()[0].clone(), admin.get_node(&copy.listen.grpc.to_string())] {
        let is_reported =
            async || node.get_status().await.is_ok_and(|s| s.duplicate_processes == expected);
        wait_until("the process reports the copy", is_reported).await;
    }
}

#[tokio::test]
async fn survey_counts_no_node_that_is_leaving_or_below_the_cluster_version() {
    let runner = Runner::start(3).await;
    let admin = runner.cluster.create_admin_client().unwrap();
    let can_stop = |survey: &Survey| survey.has_connected_majority(&survey.ranges[1], &[NodeId(2)]);
    let mut survey = admin.survey_cluster().await.unwrap();
    wait_until("node 2 can stop", async || {
        survey = admin.survey_cluster().await.unwrap();
        can_stop(&survey)
    })
    .await;
    let change_status = |change: fn(&mut NodeStatus)| {
        let mut survey = survey.clone();
        change(survey.nodes[2].status.as_mut().unwrap());
        let problems = survey.assess_ranges().0.list_problems([].into_iter(), None);
        (can_stop(&survey), format!("{problems:?}"))
    };
    let (is_safe, problems) = change_status(|status| status.is_leaving = Some(true));
    assert!(!is_safe && problems.contains("node 3 is shutting down"), "{problems}");
    assert!(!change_status(|status| (status.is_leaving, status.is_ready) = (None, false)).0);
    let (_, problems) = change_status(|status| status.supported_version = ClusterVersion::V2);
    assert!(problems.contains("node 3 supports cluster version 2"), "{problems}");
}

#[tokio::test]
async fn node_with_a_changed_region_exits() {
    let runner = Runner::start(1).await;
    runner.run_line("put a 1", 0);
    runner.run_line("fault kill 1", 0);
    let path = runner.cluster.get_layout().get_config_path(NodeId(1));
    let region = ServerConfig::load(&path).unwrap().region;
    let text = fs::read_to_string(path).unwrap();
    runner
        .write_file("node.toml", text.replace(&format!("region = {region:?}"), "region = 'other'"));
    let mut command = runner.create_command("node --config node.toml");
    let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let log = tokio::task::spawn_blocking(|| lines.map(Result::unwrap).collect::<String>());
    let log = tokio::time::timeout(common::TIMEOUT, log).await;
    process.kill().and_then(|()| process.wait()).unwrap();
    assert!(log.unwrap().unwrap().contains("differs from region"));
}

#[tokio::test]
async fn isolated_node_without_replicas_is_not_ready() {
    let runner = Runner::start(4).await;
    runner.run_line("cluster drain 4 --timeout 1m", 0);
    let admin = runner.cluster.create_admin_client().unwrap();
    let get_status = async || admin.get_endpoints()[3].get_status().await.unwrap();
    wait_until("node 4 has no replica", async || get_status().await.replica_count == 0).await;
    runner.run_line("fault isolate 4", 0);
    wait_until("node 4 is not ready, and names its peers", async || {
        let status = get_status().await;
        !status.is_ready && status.peers.iter().any(|peer| !peer.is_reachable)
    })
    .await;
    runner.run_line("fault heal", 0);
    wait_until("node 4 is ready", async || get_status().await.is_ready).await;
}

/// At this transfer rate, a node that has missed a switch stays behind.
#[tokio::test]
async fn intact_node_is_not_declared_lost_while_it_catches_up() {
    let overrides = vec!["transfer_bytes_per_s=1".into()];
    let runner =
        Runner::start_with(ClusterOptions { overrides, ..common::create_options(3) }).await;
    let admin = runner.cluster.create_admin_client().unwrap();
    let list_replicas = async |index: usize| {
        let statuses = admin.get_endpoints()[index].get_statuses(Duration::from_secs(10)).await;
        statuses.map_or(Vec::new(), |(_, replicas)| replicas)
    };
    runner.run_line("cluster status --wait 1m", 0);
    runner.run_line("fault kill 3", 0);
    wait_until("no epoch names node 3", async || {
        let replicas = list_replicas(0).await;
        !replicas.is_empty()
            && replicas.iter().all(|replica| replica.epoch.get_named_members().len() == 2)
    })
    .await;
    runner.run_line("fault start 3", 0);
    wait_until("every replica of node 3 catches up", async || {
        let replicas = list_replicas(2).await;
        !replicas.is_empty()
            && replicas.iter().all(|replica| replica.state == ReplicaState::CatchingUp)
    })
    .await;
    runner.run_line("cluster declare-lost 3", 3).assert_error_contains("node 3 is running");
    assert_eq!(list_states(&runner).await, "Active Active Active");
}

#[tokio::test]
async fn node_is_not_declared_lost_while_none_of_its_peers_answers() {
    let runner = Runner::start(4).await;
    runner.run_line("cluster drain 4 --timeout 1m", 0);
    let admin = runner.cluster.create_admin_client().unwrap();
    let get_status = async || admin.get_endpoints()[3].get_status().await.unwrap();
    wait_until("node 4 has no replica", async || get_status().await.replica_count == 0).await;
    wait_until("no route of node 4 names it", async || {
        let directory = admin.get_endpoints()[3].get_directory().await.unwrap();
        let mut routes = directory.iter_routes().chain(directory.get_configuration_route());
        routes.all(|route| !route.nodes.contains(&NodeId(4)))
    })
    .await;
    runner.run_line("fault kill 1 2 3", 0);
    let output = runner.run_line("cluster declare-lost 3 --timeout 10s", 3);
    output.assert_error_contains("node 3 may be running");
}

/// The node could be a former member with the only copy, which the stalled range's route does not show.
#[tokio::test]
async fn no_node_can_stop_while_a_range_is_stalled() {
    let runner = Runner::start(4).await;
    runner.run_line("cluster drain 4 --timeout 1m", 0);
    runner.run_line("cluster can-stop 4 --wait 1m", 0);
    runner.run_line("fault kill 2 3", 0);
    let answer = runner.run_json("cluster can-stop 4 --wait 0s --timeout 1m", 1);
    assert_eq!(answer["endangered_ranges"].as_array().unwrap().len(), 2, "{answer}");
}

#[tokio::test]
async fn ready_member_counts_for_a_majority_only_with_a_replica_of_the_route() {
    let runner = Runner::start(3).await;
    let admin = runner.cluster.create_admin_client().unwrap();
    let can_stop = |survey: &Survey| survey.has_connected_majority(&survey.ranges[1], &[NodeId(2)]);
    let mut survey = admin.survey_cluster().await.unwrap();
    wait_until("node 2 can stop", async || {
        survey = admin.survey_cluster().await.unwrap();
        can_stop(&survey)
    })
    .await;
    let mut later_route = survey.clone();
    later_route.ranges[1].route.number.0 += 1;
    assert!(!can_stop(&later_route));
    survey.ranges[1].replicas.remove(&NodeId(3));
    assert!(!can_stop(&survey));
}

/// The isolated node does not learn of the moves, so it keeps its replicas.
#[tokio::test]
async fn former_member_that_still_has_a_replica_is_not_declared_lost() {
    let runner = Runner::start(4).await;
    runner.run_line("cluster status --wait 1m", 0);
    let admin = runner.cluster.create_admin_client().unwrap();
    let node = admin.list_ranges().await.unwrap()[0].members.last().unwrap().node;
    runner.run_line(format!("fault isolate {node}"), 0);
    runner.cluster.kill_nodes(&[node]).await.unwrap();
    runner.run_line(format!("cluster drain {node} --timeout 1m"), 0);
    runner.cluster.start_nodes(&[node]).await.unwrap();
    wait_until("the node answers, and does not vote", async || {
        let status = admin.get_endpoints()[node.0 as usize - 1].get_status().await;
        status.is_ok_and(|status| status.replica_count > 0 && status.voting_replica_count == 0)
    })
    .await;
    let output = runner.run_line(format!("cluster declare-lost {node} --timeout 1m"), 3);
    output.assert_error_contains("holds a trusted or unverified replica");
}

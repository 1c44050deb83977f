//! Neither `cluster init` nor a client mixes two clusters.

use std::io::{self, Write};
use std::net::TcpStream;

use crate::runner::Runner;

fn list_addresses(runner: &Runner) -> Vec<String> {
    runner.cluster.load_cluster_file().unwrap().list_endpoints(None)
}

#[tokio::test]
async fn init_of_an_emptied_node_is_refused_while_its_seeds_are_down() {
    let runner = Runner::start(3).await;
    runner.run_line("put a 1", 0);
    runner.run_line("fault kill 2 3", 0);
    runner.run_line("fault wipe 1", 0);
    runner.run_line("fault start 1", 0);
    let init = format!("cluster init --endpoints {}", list_addresses(&runner)[0]);
    runner.run_line(init, 3).assert_error_contains("seed 2");
    runner.run_line("fault start 2 3", 0);
    runner.run_line("cluster status --wait 1m", 0);
    assert_eq!(runner.run_line("get a", 0).get_text(), "1");
}

#[tokio::test]
async fn commands_skip_or_refuse_an_endpoint_of_another_cluster() {
    let (runner, other) = (Runner::start(3).await, Runner::start(1).await);
    runner.run_line("put a 1", 0);
    let (own, foreign) = (list_addresses(&runner), &list_addresses(&other)[0]);
    let cluster_id = &runner.run_json("cluster status --wait 1m", 0)["cluster_id"];

    let minority = format!("--endpoints {foreign},{}", own.join(","));
    assert_eq!(runner.run_line(format!("get a {minority}"), 0).get_text(), "1");
    let summary = runner.run_json(format!("backup backup {minority}"), 0);
    assert_eq!((&summary["cluster_id"], &summary["key_count"]), (cluster_id, &1.into()));

    let output = runner.run_line(format!("cluster add {foreign} --timeout 2s"), 3);
    output.assert_error_contains("cluster_id is");

    let tie = format!("--endpoints {foreign},{} --timeout 1m", own[0]);
    let output = runner.create_command(format!("get a {tie}")).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("belong to different clusters"), "{message}");
    assert_eq!(
        runner.run_line(format!("get a {tie} --cluster-id {cluster_id}"), 0).get_text(),
        "1"
    );
}

#[tokio::test]
async fn redis_user_name_pins_the_cluster() {
    let runner = Runner::start(1).await;
    let cluster_id = runner.run_json("cluster status --wait 1m", 0)["cluster_id"].as_u64().unwrap();
    let send_commands = |authentication: String| {
        let address = &runner.cluster.load_cluster_file().unwrap().nodes[0].resp;
        let mut stream = TcpStream::connect(address).unwrap();
        write!(stream, "{authentication} token\r\nSET a 1\r\nQUIT\r\n").unwrap();
        io::read_to_string(stream).unwrap()
    };
    for command in ["AUTH", "HELLO 2 AUTH"] {
        let replies = send_commands(format!("{command} cluster-{}", cluster_id + 1));
        assert!(replies.starts_with("-ERR the node is not part of cluster"), "{replies}");
        runner.run_line("get a", 1);
    }
    assert_eq!(send_commands(format!("AUTH cluster-{cluster_id}")), "+OK\r\n".repeat(3));
}

#[tokio::test]
async fn init_of_nodes_that_started_without_their_volumes_needs_force() {
    let runner = Runner::start(1).await;
    runner.run_line("put a 1", 0);
    runner.run_line("fault wipe 1", 0);
    runner.run_line("fault start 1", 0);
    let init = format!("cluster init --timeout 1m --endpoints {}", list_addresses(&runner)[0]);
    runner.run_line(&init, 3).assert_error_contains("volume is mounted");
    runner.run_line(format!("{init} --force"), 0);
}

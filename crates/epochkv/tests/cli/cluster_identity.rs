//! Neither `cluster init` nor a client mixes two clusters.

use std::io::{self, Write};
use std::net::TcpStream;
use std::process::Command;

use epochkv_client::{AdminClient, ClientOptions, NodeClient};

use super::runner::{Runner, run_command};

fn list_addresses(runner: &Runner) -> Vec<String> {
    runner.cluster.load_cluster_file().unwrap().list_endpoints(None)
}

#[tokio::test]
async fn endpoint_list_may_have_spaces_after_its_commas() {
    let runner = Runner::start(1).await;
    let endpoints = format!("127.0.0.1:0, {}", list_addresses(&runner)[0]);
    run_command(runner.create_command("put a 1 --timeout 1m").args(["--endpoints", &endpoints]), 0);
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
    let output = runner.run_line(format!("{init} --force --cluster-id 7"), 3);
    output.assert_error_contains("unset EPOCHKV_CLUSTER_ID");
    runner.run_line(format!("{init} --force"), 0);
}

#[tokio::test]
async fn commands_for_a_copy_do_not_execute_on_the_original() {
    let (original, copy) = (Runner::start(3).await, Runner::start(3).await);
    original.run_line("put a 1", 0);
    original.run_line("fault stop 1 2 3", 0);
    copy.run_line("fault wipe 1 2 3", 0);
    copy.cluster.remove_markers().await.unwrap();
    let [source, target] = [&original, &copy]
        .map(|runner| runner.cluster.load_cluster_file().unwrap().nodes.remove(0));
    run_command(Command::new("cp").arg("-rT").args([&source.data_dir, &target.data_dir]), 0);
    original.run_line("fault start 1 2 3", 0);
    let cluster_id = &original.run_json("cluster status --wait 1m", 0)["cluster_id"];
    // Without a majority, the copy's directory keeps the original's addresses.
    copy.run_line("fault start 1", 0);

    for id_option in [String::new(), format!("--cluster-id {cluster_id}")] {
        let options = format!("--endpoints {} --timeout 2s {id_option}", target.grpc);
        for line in ["put a 2", "get a", "backup backup", "cluster declare-lost 3 --force"] {
            let output = copy.create_command(format!("{line} {options}")).output().unwrap();
            assert!(matches!(output.status.code(), Some(3 | 4)), "{line} {options}: {output:?}");
        }
    }
    let output = copy.create_command("cluster status").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("cluster_name is"), "{output:?}");

    // The bulk commands and the benchmark create their clients from the options of an admin client.
    let admin = AdminClient::new(ClientOptions::new([&target.grpc])).unwrap();
    admin.get_cluster_id().await.unwrap();
    let node = NodeClient::new(&source.grpc, admin.get_options().clone()).unwrap();
    let error = node.get_directory().await.map(drop).unwrap_err();
    assert!(error.to_string().contains("cluster_name is"), "{error}");

    let mut stream = TcpStream::connect(&target.http).unwrap();
    write!(stream, "GET /api/cluster HTTP/1.0\r\nHost: {}\r\n\r\n", target.http).unwrap();
    let view = io::read_to_string(stream).unwrap();
    assert!(view.contains("cluster_name is"), "{view}");

    assert_eq!(original.run_line("get a", 0).get_text(), "1");
    original.run_line("cluster status --wait 1m", 0);
    let tie = format!("get a --endpoints {},{} --timeout 1m", source.grpc, target.grpc);
    copy.run_line(tie, 2).assert_error_contains("belong to different clusters");
}

#[tokio::test]
async fn admin_commands_use_the_cluster_id_of_the_cluster_file() {
    let runner = Runner::start(1).await;
    // The file of a stopped cluster, whose ports the running cluster has reused.
    let mut file = runner.cluster.load_cluster_file().unwrap();
    file.cluster_id = Some(file.cluster_id.unwrap() + 1);
    runner.write_file("stale.json", serde_json::to_vec(&file).unwrap());
    runner.write_file("input.csv", "key,value\na,1\n");
    let output = runner.run_line("import input.csv --cluster stale.json", 3);
    output.assert_error_contains("cluster_id is");
    runner.run_line("get a", 1);
}

#[tokio::test]
async fn write_for_a_copy_with_the_same_name_does_not_execute_on_the_original() {
    for (node_count, nodes) in [(1, "1"), (3, "1 2 3")] {
        let (original, copy) = (Runner::start(node_count).await, Runner::start(node_count).await);
        original.run_line(format!("fault stop {nodes}"), 0);
        copy.run_line(format!("fault wipe {nodes}"), 0);
        copy.cluster.remove_markers().await.unwrap();
        let [source, target] = [&original, &copy].map(|runner| {
            runner.set_cluster_name("shared");
            runner.cluster.load_cluster_file().unwrap().nodes.remove(0)
        });
        run_command(Command::new("cp").arg("-rT").args([&source.data_dir, &target.data_dir]), 0);
        original.run_line(format!("fault start {nodes}"), 0);
        original.run_line("cluster status --wait 1m", 0);
        copy.run_line("fault start 1", 0);

        let line = format!("put a 1 --endpoints {} --timeout 2s", target.grpc);
        let output = copy.create_command(line).output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 3 | 4)), "{output:?}");
        original.run_line("get a", 1);

        // These commands read from the listed addresses, which are the original's.
        original.run_line("put b 1", 0);
        for command in ["export", "backup output", "cluster verify"] {
            let output = copy.run_line(format!("{command} --endpoints {}", target.grpc), 3);
            output.assert_error_contains("another process with that ID");
        }
    }
}

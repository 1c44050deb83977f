//! Slow name lookups, and a second process with a node's ID.

use std::fs;

use epochkv_local_cluster::PortBlock;
use epochkv_platform::config::{ListenAddresses, ServerConfig};

use super::node::create_node_command;
use super::*;

#[tokio::test]
async fn lookups_that_never_end_delay_no_connection_to_a_known_name() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let library = directory.path().join("slow_lookup.so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-Wall", "-Werror", "tests/runtime/slow_lookup.c", "-o"]);
    assert!(compiler.arg(&library).status().unwrap().success());
    let peer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = peer.local_addr().unwrap().port();
    let seeds = format!(
        "seeds = [{{ id = 2, address = 'never.test:{port}' }}, {{ id = 3, address = 'once.test:{port}' }}]"
    );
    let mut command = create_node_command(directory.path(), ports.get_base_port(), &seeds);
    let _node = Process::spawn(command.env("LD_PRELOAD", library).stderr(Stdio::null()));
    for _ in 0..3 {
        let connection = tokio::time::timeout(common::TIMEOUT, peer.accept()).await;
        drop(connection.expect("the node waits for a lookup").unwrap());
    }
}

#[tokio::test]
async fn second_process_with_a_running_id_is_rejected_and_reported() {
    let cluster = common::start_cluster(3).await;
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let original_path = cluster.get_layout().get_config_path(NodeId(3));
    let original = ServerConfig::load(&original_path).unwrap();
    let listen = ListenAddresses::from_base_port(ports.get_base_port());
    let mut text = fs::read_to_string(original_path).unwrap();
    for (old, new) in original.listen.get_fields().into_iter().zip(listen.get_fields()) {
        text = text.replace(&old.1.to_string(), &new.1.to_string());
    }
    for (old, new) in [(original.data_directory, "data"), (original.marker_directory.unwrap(), "m")]
    {
        text = text.replace(old.to_str().unwrap(), new);
    }
    let (config_path, log_path) =
        (directory.path().join("node.toml"), directory.path().join("log"));
    fs::write(&config_path, text).unwrap();
    let epochs = cluster.create_admin_client().unwrap().list_ranges().await.unwrap();
    let mut command = common::create_command();
    command.args(["node", "--config"]).arg(config_path);
    let second = Process::spawn(command.stderr(fs::File::create(&log_path).unwrap()));

    let get_status = || {
        let output = common::create_client_command(&cluster).args(["cluster", "status"]).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    let expected = format!("a second process with ID 3, at {}", listen.peer);
    common::wait_until("the status names it", async || get_status().contains(&expected)).await;
    let has_logged = async || fs::read_to_string(&log_path).unwrap().contains("another process");
    common::wait_until("the second process logs its rejection", has_logged).await;
    write_value(&cluster, "served").await;
    let current_epochs = cluster.create_admin_client().unwrap().list_ranges().await.unwrap();
    assert_eq!(current_epochs[0].members, epochs[0].members, "a member's boot has changed");

    drop(second);
    common::wait_until("the report ends", async || !get_status().contains(&expected)).await;
}

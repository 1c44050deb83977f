//! `epochkv node`, from a configuration file that an operator would write.

use std::path::Path;

use epochkv_client::{AdminClient, Client, ClientOptions, FaultRules, RefusalReason};
use epochkv_local_cluster::{PortBlock, initialize_cluster};
use rustix::process::{Resource, Rlimit, prlimit};

use super::*;

/// Writes a configuration with the listeners from `port` and then `lines`, and returns its command.
pub fn create_node_command(directory: &Path, port: u16, lines: &str) -> Command {
    let listeners = ["grpc", "resp", "http", "peer"].into_iter().zip(port..);
    let mut text: String =
        listeners.map(|(name, port)| format!("listen.{name} = '127.0.0.1:{port}'\n")).collect();
    text += "cluster_name = 'test'\nid = 1\nregion = 'virginia'\n";
    text += "data_directory = 'data'\nmarker_directory = 'markers'\n";
    std::fs::write(directory.join("node.toml"), text + lines).unwrap();
    let mut command = common::create_command();
    command.args(["node", "--config"]).arg(directory.join("node.toml"));
    command.env("XDG_STATE_HOME", directory.join("state"));
    command
}

pub fn create_client_options(port: u16) -> ClientOptions {
    ClientOptions { timeout: common::TIMEOUT, ..ClientOptions::new([format!("127.0.0.1:{port}")]) }
}

#[tokio::test]
async fn node_keeps_its_data_across_sigterm_and_refuses_growth_on_a_full_disk() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(8).unwrap());
    let port = ports.get_base_port();
    let create_command = |port, lines| create_node_command(directory.path(), port, lines);
    let options = create_client_options(port);
    let log_path = directory.path().join("node.log");
    let log = std::fs::File::create(&log_path).unwrap();
    let mut node = Process::spawn(create_command(port, "log.format = 'json'").stderr(log));
    let admin = AdminClient::new(options.clone()).unwrap();
    initialize_cluster(&admin, None).await.unwrap();
    let error = initialize_cluster(&admin, None).await.unwrap_err();
    assert_eq!(error.to_string(), "node 1 already belongs to a cluster");
    assert!(admin.get_endpoints()[0].set_fault_rules(FaultRules::default()).await.is_err());
    check_failure(&mut create_command(port, ""), 1, "cannot bind listen.grpc");
    check_failure(&mut create_command(port + 4, ""), 1, directory.path().to_str().unwrap());

    Client::connect(options.clone()).await.unwrap().put("key", "value").await.unwrap();
    assert!(node.stop(Signal::TERM).await.success());
    let log = std::fs::read_to_string(log_path).unwrap();
    let lines: Vec<serde_json::Value> = log.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(lines.last().unwrap()["is_handed_over"], true, "{log}");

    let mut command = create_command(port, "runtime.min_free_disk_bytes = 9000000000000000000");
    let _node = Process::spawn(command.stderr(Stdio::null()));
    let client = Client::connect(options).await.unwrap();
    assert_eq!(client.get("key").await.unwrap().value.unwrap(), "value");
    let error = client.put("other", "value").await.unwrap_err();
    assert_eq!(error.get_refusal_reason(), Some(RefusalReason::Full));
    client.delete("key").await.unwrap();
}

#[tokio::test]
async fn init_is_refused_after_a_reboot_without_the_volume() {
    check_init_after_reboot(true).await;
}

#[tokio::test]
async fn init_is_refused_after_a_reboot_without_the_volume_and_without_xdg_state_home() {
    check_init_after_reboot(false).await;
}

#[tokio::test]
async fn configured_cluster_id_refuses_another_cluster_and_init_after_the_loss_of_all_files() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let port = ports.get_base_port();
    let create_command = |lines: &str| create_node_command(directory.path(), port, lines);
    let start_node = |lines: &str| Process::spawn(create_command(lines).stderr(Stdio::null()));
    let connect_client = async || Client::connect(create_client_options(port)).await.unwrap();
    let create_admin = || AdminClient::new(create_client_options(port)).unwrap();
    let mut node = start_node("");
    let mut genesis = initialize_cluster(&create_admin(), None).await.unwrap();
    connect_client().await.put("key", "value").await.unwrap();
    assert!(node.stop(Signal::TERM).await.success());

    let expected = format!("belongs to cluster {}, but cluster_id is 7", genesis.cluster_id);
    check_failure(&mut create_command("cluster_id = 7"), 1, &expected);
    let line = format!("cluster_id = {}", genesis.cluster_id);
    let mut node = start_node(&line);
    assert_eq!(connect_client().await.get("key").await.unwrap().value, Some("value".into()));
    assert!(node.stop(Signal::TERM).await.success());

    for name in ["data", "markers", "state"] {
        std::fs::remove_dir_all(directory.path().join(name)).unwrap();
    }
    let _node = start_node(&line);
    let mut init = common::create_command();
    init.args(["cluster", "init", "--force", "--timeout", "1m", "--endpoints"]);
    check_failure(init.arg(format!("127.0.0.1:{port}")), 3, "in its configuration file");

    // The command line of an earlier release sends the genesis without that check.
    let node = create_admin().get_node(&format!("127.0.0.1:{port}"));
    genesis.nodes[0].1 = node.get_status().await.unwrap().boot;
    let error = node.initialize(&genesis).await.unwrap_err();
    assert!(error.to_string().contains("in its configuration file"), "{error}");
}

async fn check_init_after_reboot(has_state_home: bool) {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let mut command = create_node_command(directory.path(), ports.get_base_port(), "");
    command.stderr(Stdio::null());
    if !has_state_home {
        command.env_remove("XDG_STATE_HOME").env("HOME", directory.path());
    }
    let options = create_client_options(ports.get_base_port());
    let mut node = Process::spawn(&mut command);
    initialize_cluster(&AdminClient::new(options.clone()).unwrap(), None).await.unwrap();
    Client::connect(options.clone()).await.unwrap().put("key", "value").await.unwrap();
    assert!(node.stop(Signal::TERM).await.success());
    for name in ["data", "markers"] {
        std::fs::remove_dir_all(directory.path().join(name)).unwrap();
    }
    let _node = Process::spawn(&mut command);
    let error = initialize_cluster(&AdminClient::new(options).unwrap(), None).await.unwrap_err();
    assert!(error.to_string().contains("volume is mounted"), "{error}");
}

#[tokio::test]
async fn rollback_after_a_reboot_is_detected_until_the_position_file_is_deleted() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let get_path = |name: &str| directory.path().join(name);
    let copy_directory = |source: &str, destination: &str| {
        let _ = std::fs::remove_dir_all(get_path(destination));
        let mut command = Command::new("cp");
        command.arg("-r").args([source, destination].map(get_path));
        assert!(command.status().unwrap().success());
    };
    let start_after_reboot = || {
        let _ = std::fs::remove_dir_all(get_path("markers"));
        let mut command =
            create_node_command(directory.path(), ports.get_base_port(), "log.format = 'json'");
        Process::spawn(command.stderr(std::fs::File::create(get_path("log")).unwrap()))
    };
    let options = create_client_options(ports.get_base_port());
    let connect_client = async || Client::connect(options.clone()).await.unwrap();

    let mut node = start_after_reboot();
    initialize_cluster(&AdminClient::new(options.clone()).unwrap(), None).await.unwrap();
    connect_client().await.put("key", "old").await.unwrap();
    node.stop(Signal::KILL).await;
    copy_directory("data", "older-copy");
    let mut node = start_after_reboot();
    connect_client().await.put("key", "new").await.unwrap();
    node.stop(Signal::KILL).await;

    copy_directory("older-copy", "data");
    let mut node = start_after_reboot();
    let read_log = || std::fs::read_to_string(get_path("log")).unwrap();
    common::wait_until("the node has recovered", async || read_log().contains("\"recovered\""))
        .await;
    node.stop(Signal::KILL).await;
    let log = read_log();
    assert!(log.contains("\"trust\":\"Unusable\""), "{log}");

    let line = log.lines().find(|line| line.contains("position_file")).unwrap();
    let fields: serde_json::Value = line.parse().unwrap();
    std::fs::remove_file(fields["position_file"].as_str().unwrap()).unwrap();
    copy_directory("older-copy", "data");
    let _node = start_after_reboot();
    assert_eq!(connect_client().await.get("key").await.unwrap().value.unwrap(), "old");
}

/// Without a reboot the marker exposes the rollback too, so the error must name it.
#[tokio::test]
async fn deliberate_rollback_succeeds_after_the_steps_in_the_error() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let get_path = |name: &str| directory.path().join(name);
    let run_script = |script: &str| {
        let status = Command::new("sh").args(["-c", script]).current_dir(&directory).status();
        assert!(status.unwrap().success(), "{script}");
    };
    let start_node = || {
        let mut command =
            create_node_command(directory.path(), ports.get_base_port(), "log.format = 'json'");
        Process::spawn(command.stderr(std::fs::File::create(get_path("log")).unwrap()))
    };
    let options = create_client_options(ports.get_base_port());
    let connect_client = async || Client::connect(options.clone()).await.unwrap();

    let mut node = start_node();
    initialize_cluster(&AdminClient::new(options.clone()).unwrap(), None).await.unwrap();
    connect_client().await.put("key", "old").await.unwrap();
    node.stop(Signal::KILL).await;
    run_script("cp -r data older-copy");
    let mut node = start_node();
    connect_client().await.put("key", "new").await.unwrap();
    node.stop(Signal::KILL).await;

    run_script("rm -r data && cp -r older-copy data");
    let mut node = start_node();
    let read_log = || std::fs::read_to_string(get_path("log")).unwrap();
    common::wait_until("the node has recovered", async || read_log().contains("\"recovered\""))
        .await;
    node.stop(Signal::KILL).await;
    let log = read_log();
    let line = log.lines().find(|line| line.contains("position_file")).expect(&log);
    let fields: serde_json::Value = line.parse().unwrap();
    std::fs::remove_file(fields["position_file"].as_str().unwrap()).unwrap();
    assert!(line.contains("node-ID-log-* in marker_directory"), "{line}");
    run_script("rm markers/node-1-log-* && rm -r data && cp -r older-copy data");
    let _node = start_node();
    assert_eq!(connect_client().await.get("key").await.unwrap().value.unwrap(), "old");
}

#[test]
fn failed_init_is_refused_only_if_no_node_took_the_genesis() {
    const TOKEN: &str = "0123456789abcdef";
    let ports = PortBlock::reserve(8).unwrap();
    let start_node = |id: u16, role: &str| {
        let (directory, port) =
            (tempfile::tempdir().unwrap(), ports.get_base_port() + 4 * (id - 1));
        let mut command = create_node_command(directory.path(), port, "token_file = 'tokens'");
        let path = directory.path().join("node.toml");
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, config.replace("id = 1", &format!("id = {id}"))).unwrap();
        std::fs::write(directory.path().join("tokens"), format!("{role} {TOKEN}")).unwrap();
        (format!("127.0.0.1:{port}"), Process::spawn(command.stderr(Stdio::null())), directory)
    };
    let (first, second) = (start_node(1, "read"), start_node(2, "admin"));
    for (endpoints, status, expected) in [
        (first.0.clone(), 3, "admin"),
        (format!("{},{}", first.0, second.0), 4, "may be partly initialized"),
    ] {
        let mut command = common::create_command();
        command.args(["cluster", "init", "--timeout", "1m", "--endpoints", &endpoints]);
        check_failure(command.env("EPOCHKV_TOKEN", TOKEN), status, expected);
    }
}

/// A limit on the file size makes a write of the log fail, as a broken disk would.
#[tokio::test]
async fn failed_log_write_stops_the_node_and_loses_no_acknowledged_write() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let mut command = create_node_command(directory.path(), ports.get_base_port(), "");
    let mut limited_command = Command::new("sh");
    limited_command.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh", common::get_binary_path()]);
    let mut node = Process::spawn(limited_command.args(command.get_args()).stderr(Stdio::piped()));
    let options = create_client_options(ports.get_base_port());
    let admin = AdminClient::new(options.clone()).unwrap();
    initialize_cluster(&admin, None).await.unwrap();
    let client = Client::connect(options).await.unwrap();
    client.put("before", "acknowledged").await.unwrap();

    let limit = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&node.0)), Resource::Fsize, limit).unwrap();
    tokio::select! {
        result = client.put("after", "never synced").into_future() => panic!("answered: {result:?}"),
        status = node.wait_for_exit() => assert_eq!(status.code(), Some(1)),
    }
    let log = std::io::read_to_string(node.0.stderr.take().unwrap()).unwrap();
    assert!(log.contains("the node failed"), "{log}");

    let _node = Process::spawn(command.stderr(Stdio::null()));
    assert_eq!(client.get("before").await.unwrap().value.unwrap(), "acknowledged");
}

#[test]
fn configuration_errors_name_the_file_and_the_field() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    for (lines, status, expected) in [
        ("limits.max_conections = 1", 2, "max_conections"),
        ("limits.max_connections = 0", 2, "node.toml: limits.max_connections 0"),
        ("token_file = 'missing'", 1, "token_file"),
    ] {
        let mut command = create_node_command(directory.path(), ports.get_base_port(), lines);
        check_failure(&mut command, status, expected);
    }
}

#[test]
fn check_refuses_what_a_node_cannot_use() {
    let directory = tempfile::tempdir().unwrap();
    for (lines, expected) in [
        ("token_file = 'missing'", "token_file"),
        ("tls = { ca_file = 'missing', certificate_file = 'b', key_file = 'c' }", "tls.ca_file"),
        ("advertise.peer = '0.0.0.0:7003'", "advertise.peer 0.0.0.0:7003 is a wildcard"),
        ("advertise.grpc = '[::]:7000'", "advertise.grpc [::]:7000 is a wildcard"),
        ("settings.verification_interval_ms = 0", "verification_interval_ms 0 must be from 1"),
        ("settings.horizon_interval_ms = 0", "horizon_interval_ms 0 must be from 1"),
    ] {
        check_failure(
            create_node_command(directory.path(), 7000, lines).arg("--check"),
            2,
            expected,
        );
    }
}

#[test]
fn check_refuses_a_directory_that_no_user_can_write() {
    for (name, field) in [("data", "data_directory"), ("markers", "marker_directory")] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = create_node_command(directory.path(), 7000, "");
        assert!(command.arg("--check").status().unwrap().success());
        std::fs::write(directory.path().join(name), "").unwrap();
        check_failure(&mut command, 2, field);
        std::fs::remove_file(directory.path().join(name)).unwrap();
        std::os::unix::fs::symlink("missing", directory.path().join(name)).unwrap();
        check_failure(&mut command, 2, field);
    }
}

#[tokio::test]
async fn commands_skip_an_emptied_endpoint() {
    let cluster = common::start_cluster(3).await;
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let mut command = create_node_command(directory.path(), ports.get_base_port(), "");
    let _empty_node = Process::spawn(command.stderr(Stdio::null()));
    let empty = AdminClient::new(create_client_options(ports.get_base_port())).unwrap();
    empty.get_directory().await.unwrap();
    let mut endpoints = empty.get_options().endpoints.clone();
    endpoints.extend(cluster.load_cluster_file().unwrap().list_endpoints(None));
    for line in
        ["cluster can-stop 3", "cluster status", "range list", "cluster declare-lost 3 --force"]
    {
        let mut command = common::create_command();
        let output = command
            .args(line.split(' '))
            .args(["--endpoints", &endpoints.join(",")])
            .output()
            .unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
    }
}

#[test]
fn durable_marker_is_refused_on_the_data_volume() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let lines = "durable_marker = true";
    let mut command = create_node_command(directory.path(), ports.get_base_port(), lines);
    check_failure(&mut command, 1, "must be on another file system than data_directory");
}

#[test]
fn durable_marker_is_refused_without_marker_directory() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_node_command(directory.path(), 1, "durable_marker = true");
    let path = directory.path().join("node.toml");
    let text = std::fs::read_to_string(&path).unwrap().replace("marker_directory = 'markers'", "");
    std::fs::write(path, text).unwrap();
    check_failure(command.arg("--check"), 2, "is required with durable_marker");
}

#[tokio::test]
async fn only_a_clean_stop_at_cluster_version_5_writes_a_stop_record() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let (markers, port) = (tempfile::tempdir_in("/dev/shm").unwrap(), ports.get_base_port());
    std::os::unix::fs::symlink(markers.path(), directory.path().join("markers")).unwrap();
    let admin = AdminClient::new(create_client_options(port)).unwrap();
    let start_node = async || {
        let mut command = create_node_command(directory.path(), port, "durable_marker = true");
        let node = Process::spawn(command.stderr(Stdio::null()));
        let has_status = async || admin.get_endpoints()[0].get_status().await.is_ok();
        common::wait_until("the node answers", has_status).await;
        node
    };
    let has_stop_record = || {
        let paths = std::fs::read_dir(markers.path()).unwrap().map(|entry| entry.unwrap().path());
        let mut contents = paths.filter_map(|path| std::fs::read(path).ok());
        contents.any(|content| content.get(64..72) == Some(b"EPOCHSTP"))
    };
    // A node without a cluster has version 4.
    assert!(start_node().await.stop(Signal::TERM).await.success());
    assert!(!has_stop_record());

    let mut node = start_node().await;
    initialize_cluster(&admin, None).await.unwrap();
    let client = Client::connect(create_client_options(port)).await.unwrap();
    client.put("key", "value").await.unwrap();
    assert!(node.stop(Signal::TERM).await.success());
    assert!(has_stop_record());

    let mut node = start_node().await;
    std::fs::rename(directory.path().join("data"), directory.path().join("moved")).unwrap();
    assert!(!node.wait_for_exit().await.success());
    assert!(!has_stop_record());
}

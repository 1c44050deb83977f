//! `epochkv dev`.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;

use epochkv_client::ClusterFile;
use epochkv_local_cluster::{PortBlock, ProcessState};

use super::*;

fn create_dev_command(directory: &Path, arguments: &str) -> Command {
    let mut command = common::create_command();
    command.arg("dev").arg("--data-dir").arg(directory).args(arguments.split_whitespace());
    command
}

async fn start_dev(directory: &Path, arguments: &str) -> (Process, ClusterController) {
    let mut process = Process::spawn(&mut create_dev_command(directory, arguments));
    let path = directory.join("cluster.json");
    common::wait_until("dev writes cluster.json", async || {
        assert_eq!(process.0.try_wait().unwrap(), None);
        path.exists()
    })
    .await;
    (process, ClusterController::open(&path).unwrap())
}

fn count_processes(cluster: &ClusterController) -> usize {
    let nodes = cluster.load_cluster_file().unwrap().nodes;
    let states = nodes.iter().map(|node| cluster.get_process_state(node.id).unwrap());
    states.filter(|&state| state != ProcessState::Exited).count()
}

fn remove_markers(cluster: &ClusterController) {
    std::fs::remove_dir_all(cluster.load_marker_directory().unwrap()).unwrap();
}

#[tokio::test]
async fn dev_stops_every_node_and_resumes_the_same_cluster() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(12).unwrap());
    let arguments = format!("--nodes 3 --topology none --base-port {}", ports.get_base_port());
    let (mut dev, cluster) = start_dev(directory.path(), &arguments).await;
    let load_file = || ClusterFile::load(directory.path().join("cluster.json")).unwrap();
    let first_file = load_file();
    assert_eq!(first_file.list_regions(), ["virginia", "frankfurt", "singapore"]);
    write_value(&cluster, "kept").await;
    check_failure(&mut create_dev_command(directory.path(), ""), 1, "already running");

    inject_fault(&cluster, "kill 2");
    assert_eq!(load_file().nodes[1].pid, None);
    inject_fault(&cluster, "start 2");
    inject_fault(&cluster, "pause 3");
    let (before, after) = (&first_file.nodes[1], &load_file().nodes[1]);
    assert!(after.pid.is_some() && after.pid != before.pid);
    assert_eq!((after.id, &after.grpc), (before.id, &before.grpc));

    assert_eq!(count_processes(&cluster), 3);
    assert!(dev.stop(Signal::TERM).await.success());
    assert_eq!(count_processes(&cluster), 0);
    check_failure(&mut create_dev_command(directory.path(), "--nodes 5"), 2, "has 3 nodes");

    let (mut dev, cluster) = start_dev(directory.path(), "").await;
    check_value(&cluster, None, "kept").await;
    assert!(dev.stop(Signal::INT).await.success());
    remove_markers(&cluster);
}

/// The log ends like that of an earlier release whose last frame has lost its header.
#[tokio::test]
async fn dev_names_the_command_that_a_resumed_cluster_waits_for() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let arguments = format!("--nodes 1 --base-port {}", ports.get_base_port());
    let (mut dev, cluster) = start_dev(directory.path(), &arguments).await;
    write_value(&cluster, "kept").await;
    assert!(dev.stop(Signal::TERM).await.success());
    remove_markers(&cluster);
    let data_directory = cluster.get_layout().get_data_directory(epochkv_consensus::NodeId(1));
    std::fs::remove_file(data_directory.join("synced-position")).unwrap();
    for path in std::fs::read_dir(data_directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.extension().is_some_and(|extension| extension == "segment") {
            let mut file = std::fs::File::options().append(true).open(path).unwrap();
            file.write_all(&[7; 4096]).unwrap();
        }
    }

    let mut command = create_dev_command(directory.path(), "");
    let error_file = tempfile::NamedTempFile::new().unwrap();
    let mut dev = Process(command.stderr(error_file.reopen().unwrap()).spawn().unwrap());
    let read_errors = || std::fs::read_to_string(error_file.path()).unwrap();
    common::wait_until("dev prints a warning", async || read_errors().contains("cluster status"))
        .await;
    assert!(read_errors().contains("epochkv cluster confirm-disks"), "{}", read_errors());
    let mut command = common::create_client_command(&cluster);
    let output = command.args(["cluster", "confirm-disks"]).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(text.contains("--accept-dropped-frames"), "{text}");
    assert!(dev.stop(Signal::TERM).await.success());
    remove_markers(&cluster);
}

#[tokio::test]
async fn nodes_exit_when_dev_is_killed() {
    let directory = tempfile::tempdir().unwrap();
    let (mut dev, cluster) = start_dev(directory.path(), "--nodes 1 --base-port 0").await;
    write_value(&cluster, "one node").await;
    dev.stop(Signal::KILL).await;
    common::wait_until("the node exits", async || count_processes(&cluster) == 0).await;
    let mut command = common::create_client_command(&cluster);
    check_failure(command.args(["fault", "start", "1"]), 3, "the cluster is not running");
    remove_markers(&cluster);
}

#[tokio::test]
async fn dev_refuses_a_counter_update_without_a_request_id() {
    let directory = tempfile::tempdir().unwrap();
    let (mut dev, cluster) = start_dev(directory.path(), "--nodes 1 --base-port 0").await;
    let address = &cluster.load_cluster_file().unwrap().nodes[0].resp;
    let (mut socket, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(b"INCR seats\r\n").unwrap();
    BufReader::new(socket).read_line(&mut reply).unwrap();
    assert!(reply.starts_with("-ERR") && reply.contains("ONCE"), "{reply}");
    assert!(dev.stop(Signal::TERM).await.success());
    remove_markers(&cluster);
}

#[test]
fn errors_name_the_argument() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("--nodes 0", "node count 0"),
        ("--topology missing.toml", "--topology missing.toml"),
        ("--base-port 65530", "base port 65530"),
        ("--base-port 0 --set max_range_baklog=1", "max_range_baklog"),
    ] {
        check_failure(&mut create_dev_command(directory.path(), arguments), 2, expected);
    }
    let ports = PortBlock::reserve(4).unwrap();
    let port = ports.get_base_port();
    let _listener = std::net::TcpListener::bind(("127.0.0.1", port + 1)).unwrap();
    let mut command =
        create_dev_command(directory.path(), &format!("--nodes 1 --base-port {port}"));
    check_failure(&mut command, 1, &format!("port {} is in use", port + 1));
}

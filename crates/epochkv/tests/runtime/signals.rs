//! Signals during the start-up, and health checks during the handover.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use epochkv_client::{AdminClient, Client};
use epochkv_local_cluster::{PortBlock, initialize_cluster};
use tonic::transport::Channel;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use super::node::{create_client_options, create_node_command};
use super::*;

/// A named pipe in place of a file holds the start-up at a known step.
#[tokio::test]
async fn start_up_survives_sighup_and_ends_at_sigterm() {
    for name in ["node.toml", "tokens"] {
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
        let mut command =
            create_node_command(directory.path(), ports.get_base_port(), "token_file = 'tokens'");
        let path = directory.path().join(name);
        let _ = fs::remove_file(&path);
        assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
        let mut node = Process::spawn(command.stderr(Stdio::null()));
        // This returns once the node has opened the pipe.
        let _writer = fs::OpenOptions::new().write(true).open(path).unwrap();
        kill_process(Pid::from_child(&node.0), Signal::HUP).unwrap();
        assert_eq!(node.stop(Signal::TERM).await.code(), Some(0), "while reading {name}");
    }
}

/// Replaces the cluster's record in `directory` by a named pipe. Returns its path, and the content of the record.
fn replace_cluster_record(directory: &Path) -> (PathBuf, Vec<u8>) {
    let mut paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.to_str().unwrap().contains("node-1-cluster-")).unwrap();
    let record = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    (path, record)
}

/// Starts the node of `command` as a cluster of its own, writes one key, and stops it.
async fn initialize_node(mut command: Command, port: u16) {
    let mut node = Process::spawn(command.stderr(Stdio::null()));
    let admin = AdminClient::new(create_client_options(port)).unwrap();
    initialize_cluster(&admin, None).await.unwrap();
    let client = Client::connect(create_client_options(port)).await.unwrap();
    client.put("key", "value").await.unwrap();
    assert!(node.stop(Signal::TERM).await.success());
}

#[tokio::test]
async fn sigterm_after_the_erasure_of_the_stop_record_writes_a_new_one() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let (markers, port) = (tempfile::tempdir_in("/dev/shm").unwrap(), ports.get_base_port());
    std::os::unix::fs::symlink(markers.path(), directory.path().join("markers")).unwrap();
    let create_command = || create_node_command(directory.path(), port, "durable_marker = true");
    initialize_node(create_command(), port).await;
    let file_system = epochkv_storage::OsFileSystem::open_unlocked(markers.path()).unwrap();
    let counts_after_reboot = || {
        let names = fs::read_dir(markers.path()).unwrap().map(|entry| entry.unwrap().file_name());
        (names.map(|name| name.into_string().unwrap()))
            .filter(|name| name.starts_with("node-1-log-"))
            .any(|name| {
                epochkv_storage::Marker::read(&file_system, &name, "other kernel").is_some()
            })
    };
    let (path, record) = replace_cluster_record(markers.path());

    let log_path = directory.path().join("node.log");
    let mut node = Process::spawn(create_command().stderr(fs::File::create(&log_path).unwrap()));
    let mut pipe = fs::OpenOptions::new().write(true).open(path).unwrap();
    assert!(!counts_after_reboot());
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    let is_stopping = async || fs::read_to_string(&log_path).unwrap().contains("stopping during");
    common::wait_until("the node has the signal", is_stopping).await;
    pipe.write_all(&record).expect("the node waits for the end of its start");
    drop(pipe);
    assert!(node.wait_for_exit().await.success());
    assert!(counts_after_reboot(), "{}", fs::read_to_string(&log_path).unwrap());
}

async fn check_key(port: u16) {
    let client = Client::connect(create_client_options(port)).await.unwrap();
    assert_eq!(client.get("key").await.unwrap().value.unwrap(), "value");
}

/// Starts the node of `command`, and expects the error of a blocked state directory.
async fn check_start_times_out(mut command: Command, log_path: &Path) {
    let mut node = Process::spawn(command.stderr(fs::File::create(log_path).unwrap()));
    assert_eq!(node.wait_for_exit().await.code(), Some(1));
    let log = fs::read_to_string(log_path).unwrap();
    assert!(log.contains("an access to the state directory has not returned within 20s"), "{log}");
}

#[tokio::test]
async fn start_fails_with_an_error_while_the_state_directory_blocks() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let port = ports.get_base_port();
    let create_command = || create_node_command(directory.path(), port, "");
    initialize_node(create_command(), port).await;
    let (path, record) = replace_cluster_record(&directory.path().join("state/epochkv"));
    check_start_times_out(create_command(), &directory.path().join("node.log")).await;

    fs::remove_file(&path).unwrap();
    fs::write(path, record).unwrap();
    let _node = Process::spawn(create_command().stderr(Stdio::null()));
    check_key(port).await;
}

#[allow(unsafe_code)]
fn call_fcntl(file: &fs::File, command: i32, argument: i32) -> i32 {
    // SAFETY: The descriptor is open, and each command of the callers takes an integer.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
    assert!(result >= 0, "command {command}: {}", std::io::Error::last_os_error());
    result
}

/// Takes a write lease on the position file in `directory`. Until the result is dropped, an `open` blocks as on a frozen file
/// system, for at most the kernel's 45 s. A named pipe would not block, because the node opens this file for writing too.
fn lease_position_file(directory: &Path) -> fs::File {
    let mut paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.to_str().unwrap().contains("node-1-position-")).unwrap();
    let file = fs::File::open(path).unwrap();
    call_fcntl(&file, libc::F_SETLEASE, libc::F_WRLCK);
    // Without an owner, the kernel sends no SIGIO to ask for the release.
    call_fcntl(&file, libc::F_SETOWN, 0);
    file
}

#[tokio::test]
async fn start_waits_for_a_blocked_position_file_until_the_timeout() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let (state_directory, port) = (directory.path().join("state/epochkv"), ports.get_base_port());
    let create_command = || create_node_command(directory.path(), port, "");
    initialize_node(create_command(), port).await;
    let lease = lease_position_file(&state_directory);
    check_start_times_out(create_command(), &directory.path().join("node.log")).await;
    drop(lease);

    // The next start is blocked too, and continues at the release.
    let lease = lease_position_file(&state_directory);
    let _node = Process::spawn(create_command().stderr(Stdio::null()));
    let is_blocked = async || call_fcntl(&lease, libc::F_GETLEASE, 0) != libc::F_WRLCK;
    common::wait_until("the node opens the position file", is_blocked).await;
    drop(lease);
    check_key(port).await;
}

/// A named pipe in place of the cluster's record holds the recovery.
#[tokio::test]
async fn probes_are_answered_and_progress_is_logged_during_the_recovery() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let create_command = || create_node_command(directory.path(), ports.get_base_port(), "");
    initialize_node(create_command(), ports.get_base_port()).await;
    let (path, record) = replace_cluster_record(&directory.path().join("markers"));

    let log_path = directory.path().join("node.log");
    let _node = Process::spawn(create_command().stderr(fs::File::create(&log_path).unwrap()));
    let mut pipe = fs::OpenOptions::new().write(true).open(path).unwrap();
    let request_page = |path: &str| {
        let mut socket = TcpStream::connect(("127.0.0.1", ports.get_base_port() + 2)).unwrap();
        socket.set_read_timeout(Some(common::TIMEOUT)).unwrap();
        write!(socket, "GET /{path} HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(socket).unwrap()
    };
    assert!(request_page("healthz").contains(" 200 "));
    assert!(request_page("readyz").contains("reading its data directory"));
    let has_progress = async || fs::read_to_string(&log_path).unwrap().contains("read_mib");
    common::wait_until("the log has the progress", has_progress).await;
    pipe.write_all(&record).unwrap();
    drop(pipe);
    common::wait_until("the node is ready", async || request_page("readyz").contains(" 200 "))
        .await;
}

#[tokio::test]
async fn health_checks_answer_new_connections_during_the_handover() {
    let cluster = common::start_cluster(3).await;
    let node = cluster.load_cluster_file().unwrap().nodes.remove(0);
    // Without a majority the handover lasts until its timeout.
    inject_fault(&cluster, "pause 2");
    inject_fault(&cluster, "pause 3");
    kill_process(Pid::from_raw(node.pid.unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    let has_begun = async || TcpStream::connect(&node.resp).is_err();
    common::wait_until("the handover begins", has_begun).await;
    for (path, expected) in [("healthz", " 200 "), ("readyz", "shutting down")] {
        let mut socket = TcpStream::connect(&node.http).unwrap();
        write!(socket, "GET /{path} HTTP/1.0\r\n\r\n").unwrap();
        let response = std::io::read_to_string(socket).unwrap();
        assert!(response.contains(expected), "{response}");
    }
    let channel = Channel::from_shared(format!("http://{}", node.grpc)).unwrap();
    let mut health = HealthClient::new(channel.connect().await.unwrap());
    let response = health.check(HealthCheckRequest::default()).await.unwrap();
    assert_eq!(response.get_ref().status(), ServingStatus::NotServing);
}

#[tokio::test]
async fn node_with_a_blocked_standard_error_answers_and_ends_at_sigterm() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortBlock::reserve(4).unwrap());
    let (mut log, _reader) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"x").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = create_node_command(directory.path(), ports.get_base_port(), "");
    let mut node = Process::spawn(command.stderr(OwnedFd::from(log)));
    let request_health = || {
        let mut socket = TcpStream::connect(("127.0.0.1", ports.get_base_port() + 2))?;
        socket.set_read_timeout(Some(common::TIMEOUT))?;
        write!(socket, "GET /healthz HTTP/1.0\r\n\r\n")?;
        std::io::read_to_string(socket)
    };
    let is_healthy = async || request_health().is_ok_and(|response| response.contains(" 200 "));
    common::wait_until("the node answers", is_healthy).await;
    assert_eq!(node.stop(Signal::TERM).await.code(), Some(0));
}

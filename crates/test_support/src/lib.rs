//! Temporary clusters of real processes. Each has its own ports and directory, so tests can run in
//! parallel, and its nodes end when it is dropped or the test process dies.

pub mod large_switch;
pub mod many_ranges;
pub mod scenario;

use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use epochkv_client::Client;
use epochkv_local_cluster::{ClusterController, ClusterOptions, LocalCluster, Topology};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The time after which a test stops waiting. It is long enough for an overloaded machine.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the path of the `epochkv` executable that Cargo built for the running test or benchmark.
pub fn get_binary_path() -> &'static str {
    static PATH: LazyLock<String> = LazyLock::new(|| {
        // Cargo writes tests to `PROFILE/deps/`, and the package's executable to `PROFILE/`.
        let test_path = std::env::current_exe().unwrap();
        test_path.parent().unwrap().with_file_name("epochkv").to_str().unwrap().into()
    });
    &PATH
}

/// Returns the options of a temporary cluster in Delmora's five regions, without delay.
pub fn create_options(node_count: u32) -> ClusterOptions {
    ClusterOptions {
        binary: get_binary_path().into(),
        node_count: Some(node_count),
        topology: Some(Topology::create_without_delay()),
        ..ClusterOptions::default()
    }
}

/// Sets the `cluster_name` of every node that starts later.
pub fn set_cluster_name(cluster: &ClusterController, cluster_name: &str) {
    let path = cluster.get_layout().get_directory().join("state.json");
    let mut state: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    state["cluster_name"] = cluster_name.into();
    epochkv_storage::replace_file(&path, state.to_string().as_bytes()).unwrap();
}

/// Starts a cluster with [`create_options`].
pub async fn start_cluster(node_count: u32) -> LocalCluster {
    start_cluster_with(create_options(node_count)).await
}

/// Starts a cluster, and returns once every node is ready.
pub async fn start_cluster_with(options: ClusterOptions) -> LocalCluster {
    LocalCluster::start(options).await.unwrap_or_else(|error| panic!("cannot start: {error}"))
}

/// Connects a client that retries each request for [`TIMEOUT`].
pub async fn connect_client(cluster: &ClusterController, region: Option<&str>) -> Client {
    let mut options = cluster.get_client_options(region).unwrap();
    options.timeout = TIMEOUT;
    Client::connect(options).await.unwrap()
}

/// Waits until every node runs and votes in all of its ranges.
pub async fn wait_until_ready(cluster: &ClusterController) {
    let admin = cluster.create_admin_client().unwrap();
    epochkv_local_cluster::wait_until_ready(&admin, TIMEOUT).await.unwrap();
}

/// Returns an `epochkv` command that no `EPOCHKV_*` variable of the test's environment affects.
pub fn create_command() -> Command {
    let mut command = Command::new(get_binary_path());
    for (name, _) in std::env::vars_os() {
        if name.as_encoded_bytes().starts_with(b"EPOCHKV_") {
            command.env_remove(name);
        }
    }
    command
}

/// Returns an `epochkv` command that uses `cluster`.
pub fn create_client_command(cluster: &ClusterController) -> Command {
    let mut command = create_command();
    command.env("EPOCHKV_CLUSTER", cluster.get_layout().get_cluster_path());
    command
}

/// Polls `condition` until it holds, and panics with `description` after [`TIMEOUT`].
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "not true after {TIMEOUT:?}: {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns the HTTP response to a scrape of the node at `address`.
pub async fn fetch_metrics(address: &str) -> String {
    let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

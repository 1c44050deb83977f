//! `epochkv dev`: a cluster of processes on this machine.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use epochkv_client::ClusterFile;
use epochkv_local_cluster::{ClusterOptions, LocalCluster, Topology};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit_status::{ExitStatus, convert_cluster_error};

/// Above this node count, only the first node of each region is printed.
const MAX_LISTED_NODES: usize = 15;

/// The arguments of `epochkv dev`. For an existing cluster, an omitted one keeps its last value.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The count of node processes [default: 10]
    #[arg(long, value_name = "COUNT")]
    nodes: Option<u32>,
    /// The regions and their delays; `none` has the same regions without delay [default: delmora]
    #[arg(long, value_name = "delmora|none|FILE")]
    topology: Option<String>,
    /// The cluster's directory; the same directory resumes the same cluster
    #[arg(long, value_name = "DIR", default_value = ClusterFile::DEFAULT_DIRECTORY)]
    #[arg(value_parser = crate::path_arguments::create_directory_parser())]
    data_dir: PathBuf,
    /// The first of four ports per node; 0 selects free ports [default: 7000]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Change a setting of every node, such as reads=lease or runtime.flush_interval_us=1000
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Use TLS and tokens, with generated credentials
    #[arg(long)]
    tls: bool,
}

/// Runs the cluster until SIGINT or SIGTERM.
pub async fn run_dev(arguments: Arguments) -> Result<ExitStatus> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    // Dropping the other future stops the nodes, also while they are starting.
    tokio::select! {
        _ = interrupt.recv() => Ok(ExitStatus::Success),
        _ = terminate.recv() => Ok(ExitStatus::Success),
        result = run_cluster(arguments) => result,
    }
}

async fn run_cluster(arguments: Arguments) -> Result<ExitStatus> {
    let load_topology = |name: String| {
        Topology::load(&name)
            .map_err(|error| ExitStatus::Usage.into_error(format!("--topology {name}: {error}")))
    };
    let options = ClusterOptions {
        binary: std::env::current_exe().context("cannot find the epochkv executable")?,
        directory: Some(arguments.data_dir.clone()),
        node_count: arguments.nodes,
        topology: arguments.topology.map(load_topology).transpose()?,
        base_port: arguments.base_port,
        overrides: arguments.overrides,
        has_tls: arguments.tls,
    };
    let cluster = LocalCluster::start(options).await.map_err(convert_cluster_error)?;
    if let Some(error) = cluster.get_readiness_error() {
        eprintln!("warning: {error}; see `epochkv cluster status`");
    }
    let file = cluster.load_cluster_file()?;
    let verb = if cluster.is_resumed() { "Resumed" } else { "Started" };
    let summary = format!(
        "{verb} {} node(s) in {}.\n\n{}\n{}",
        file.nodes.len(),
        arguments.data_dir.display(),
        format_endpoints(&file),
        format_examples(&file, &arguments.data_dir.join(ClusterFile::FILE_NAME)),
    );
    // A closed standard output is no reason to stop the cluster.
    let _ = std::io::stdout().write_all(summary.as_bytes());
    std::future::pending().await
}

fn format_endpoints(file: &ClusterFile) -> String {
    let regions = file.list_regions();
    let width = regions.iter().map(|region| region.len()).fold("REGION".len(), usize::max);
    let format_row = |id: &str, region: &str, grpc: &str, resp: &str, http: &str| {
        format!("  {id:<4}  {region:<width$}  {grpc:<15}  {resp:<15}  {http}\n")
    };
    let node_count = file.nodes.len();
    let listed_count = if node_count <= MAX_LISTED_NODES { node_count } else { regions.len() };
    let mut table = format_row("NODE", "REGION", "GRPC", "REDIS", "HTTP");
    for node in &file.nodes[..listed_count] {
        table +=
            &format_row(&node.id.to_string(), &node.region, &node.grpc, &node.resp, &node.http);
    }
    if listed_count < node_count {
        table += &format!("  ... and {} more, in cluster.json\n", node_count - listed_count);
    }
    table
}

fn format_examples(file: &ClusterFile, cluster_path: &Path) -> String {
    let (first, last) = (&file.nodes[0], &file.nodes[file.nodes.len() - 1]);
    let mut text = "Try, in another terminal:\n\n".to_owned();
    if cluster_path != ClusterFile::get_default_path() {
        text += &format!("  export EPOCHKV_CLUSTER={}\n", quote_path(cluster_path));
    }
    let (mut scheme, mut redis) = ("http", "redis-cli".to_owned());
    if let (Some(ca_file), Some(token_file)) = (&file.ca_file, &file.token_file) {
        let (ca_file, token_file) = (quote_path(ca_file), quote_path(token_file));
        scheme = "https";
        redis = format!("REDISCLI_AUTH=$(cat {token_file}) redis-cli --tls --cacert {ca_file}");
    }
    let redis_port = first.resp.rsplit(':').next().unwrap_or_default();
    text + &format!(
        "  epochkv put voyage/17 500\n  \
         epochkv reserve voyage/17 2 --region {}\n  \
         epochkv range list\n  \
         epochkv fault kill {}\n  \
         {redis} -p {redis_port} GET voyage/17\n\n\
         Dashboard: {scheme}://{}/\n\
         Press Ctrl-C to stop every node.\n",
        last.region, last.id, first.http
    )
}

/// Returns `path` as one shell word.
fn quote_path(path: &Path) -> String {
    let text = path.display().to_string();
    let is_plain =
        text.chars().all(|character| character.is_alphanumeric() || "/.-_".contains(character));
    if is_plain { text } else { format!("'{}'", text.replace('\'', r"'\''")) }
}

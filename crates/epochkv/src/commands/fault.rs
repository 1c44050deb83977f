//! `epochkv fault`: injects faults into a local cluster.

use anyhow::Result;
use epochkv_api::NodeId;
use epochkv_client::ClusterFile;
use epochkv_local_cluster::{ClusterController, Error};

use crate::connection::ConnectionOptions;
use crate::exit_status::{ExitStatus, convert_cluster_error};

/// The faults. Each command returns once its fault has taken effect.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// End the processes with SIGKILL
    Kill(Nodes),
    /// End the processes with SIGTERM, so that they hand their work over first
    Stop(Nodes),
    /// Start the nodes that have no process
    Start(Nodes),
    /// Suspend the processes with SIGSTOP
    Pause(Nodes),
    /// Continue paused processes
    Resume(Nodes),
    /// Kill the nodes and empty their data directories
    Wipe(Nodes),
    /// Cut the nodes, as one group, from the other nodes but not from clients
    Isolate(Nodes),
    /// Drop the frames from one node to another, in that direction only
    Cut {
        /// The ID of the sending node
        sender: u32,
        /// The ID of the receiving node
        receiver: u32,
    },
    /// Set the round-trip time between two regions
    Delay {
        /// One region
        #[arg(value_name = "REGION")]
        first_region: String,
        /// The other region, or the same one
        #[arg(value_name = "REGION")]
        second_region: String,
        /// The round-trip time in milliseconds
        rtt_ms: f64,
    },
    /// Lose a share of the packets between two regions, each way
    Loss {
        /// One region
        #[arg(value_name = "REGION")]
        first_region: String,
        /// The other region, or the same one
        #[arg(value_name = "REGION")]
        second_region: String,
        /// The share of lost packets, from 0 to 100
        #[arg(value_name = "PERCENT")]
        loss_percent: f64,
    },
    /// Make each sync of a node take a given time
    SlowDisk {
        /// A node ID, or a region for all of its nodes
        node: String,
        /// The duration of each sync in milliseconds; 0 ends the fault
        sync_ms: f64,
    },
    /// End every isolation, cut, loss and slow disk, and restore the topology's delays
    Heal,
}

/// The nodes that a fault applies to.
#[derive(Debug, clap::Args)]
pub struct Nodes {
    /// A node ID, or a region for all of its nodes
    #[arg(required = true, value_name = "NODE")]
    names: Vec<String>,
}

/// Injects one fault.
pub async fn run_fault(command: Command, connection: &ConnectionOptions) -> Result<ExitStatus> {
    if !connection.endpoints.is_empty() {
        let message = "fault needs the cluster.json of a local cluster, not --endpoints";
        return Err(ExitStatus::Usage.into_error(message));
    }
    let path = connection.get_cluster_path();
    let cluster = ClusterController::open(&path).map_err(|error| {
        ExitStatus::Usage.into_error(format!("{error}; start `epochkv dev`, or pass --cluster"))
    })?;
    inject_fault(command, &cluster).await.map_err(convert_cluster_error)?;
    Ok(ExitStatus::Success)
}

async fn inject_fault(command: Command, cluster: &ClusterController) -> Result<(), Error> {
    let file = &cluster.load_cluster_file()?;
    match command {
        Command::Kill(nodes) => cluster.kill_nodes(&nodes.resolve_names(file)?).await,
        Command::Stop(nodes) => cluster.terminate_nodes(&nodes.resolve_names(file)?).await,
        Command::Start(nodes) => cluster.start_nodes(&nodes.resolve_names(file)?).await,
        Command::Pause(nodes) => cluster.pause_nodes(&nodes.resolve_names(file)?).await,
        Command::Resume(nodes) => cluster.resume_nodes(&nodes.resolve_names(file)?).await,
        Command::Wipe(nodes) => cluster.wipe_nodes(&nodes.resolve_names(file)?).await,
        Command::Isolate(nodes) => cluster.isolate_nodes(&nodes.resolve_names(file)?).await,
        Command::Cut { sender, receiver } => {
            cluster.cut_link(NodeId(sender), NodeId(receiver)).await
        }
        Command::Delay { first_region, second_region, rtt_ms } => {
            cluster.set_delays(&[(&first_region, &second_region, rtt_ms)]).await
        }
        Command::Loss { first_region, second_region, loss_percent } => {
            cluster.set_losses(&[(&first_region, &second_region, loss_percent)]).await
        }
        Command::SlowDisk { node, sync_ms } => {
            cluster.slow_disks(&Nodes { names: vec![node] }.resolve_names(file)?, sync_ms).await
        }
        Command::Heal => cluster.heal_network().await,
    }
}

impl Nodes {
    fn resolve_names(&self, file: &ClusterFile) -> Result<Vec<NodeId>, Error> {
        let mut ids = Vec::new();
        for name in &self.names {
            if let Ok(id) = name.parse() {
                ids.push(NodeId(id));
            } else if file.list_regions().contains(&name.as_str()) {
                ids.extend(
                    file.nodes.iter().filter(|node| node.region == *name).map(|node| node.id),
                );
            } else {
                return Err(Error::Invalid(format!("{name:?} is neither a node ID nor a region")));
            }
        }
        Ok(ids)
    }
}

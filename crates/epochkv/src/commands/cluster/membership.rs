//! `cluster init`, and the membership changes, which can be interrupted and run again.

use std::time::Instant;

use anyhow::{Context, Result};
use epochkv_api::{ClusterSummary, ClusterVersion, NodeId, NodeInfo, NodeState, OperatorCommand};
use epochkv_client::{AdminClient, NodeClient, NodeReport};
use epochkv_local_cluster::{initialize_cluster, retry_call, wait_until_ready};
use futures::future::{join_all, select_ok};
use serde_json::json;

use crate::connection::parse_endpoint;
use crate::exit_status::{ExitStatus, convert_cluster_error};
use crate::output::{format_count, join_items, print_outcome};
use crate::progress::WaitArguments;

/// The arguments of `cluster init`.
#[derive(Debug, clap::Args)]
pub struct InitArguments {
    /// The replicas per range: 1, 3 or 5 [default: the highest that the node count allows]
    #[arg(long, value_name = "COUNT")]
    replicas: Option<u8>,
}

/// The arguments of `cluster add`, `drain` and `remove`.
#[derive(Debug, clap::Args)]
pub struct ChangeArguments {
    /// Node IDs or gRPC addresses; a new node needs its address unless it is among the endpoints
    #[arg(required = true, value_name = "NODE", value_parser = parse_node_name)]
    nodes: Vec<NodeName>,
    #[command(flatten)]
    wait: WaitArguments,
}

/// How an argument names a node.
#[derive(Clone, Debug)]
enum NodeName {
    Id(NodeId),
    Address(String),
}

fn parse_node_name(text: &str) -> Result<NodeName, &'static str> {
    let name = text.parse().map(|id| NodeName::Id(NodeId(id)));
    name.or_else(|_| parse_endpoint(text).map(NodeName::Address))
        .map_err(|_| "expected a node ID or HOST:PORT")
}

/// The arguments of `cluster declare-lost`.
#[derive(Debug, clap::Args)]
pub struct DeclareLostArguments {
    /// The node's ID
    node: u32,
    /// Fence the node even though it is running and votes
    #[arg(long)]
    force: bool,
}

pub(super) async fn run_init(
    arguments: InitArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let genesis =
        initialize_cluster(admin, arguments.replicas).await.map_err(convert_cluster_error)?;
    let readiness = wait_until_ready(admin, admin.get_options().timeout).await;
    readiness.context("the cluster is initialized, but does not serve yet")?;
    let (cluster_id, node_count) = (genesis.cluster_id, genesis.nodes.len());
    let text = format!(
        "initialized cluster {cluster_id}: {}, {} per range",
        format_count(node_count, "node"),
        format_count(genesis.replica_count, "replica")
    );
    let json = json!({
        "cluster_id": cluster_id,
        "node_count": node_count,
        "replica_count": genesis.replica_count,
    });
    print_outcome(is_json, json, text)?;
    Ok(ExitStatus::Success)
}

pub(super) async fn run_add(
    arguments: ChangeArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let summary = admin.get_summary().await?;
    let infos = find_nodes(&arguments.nodes, admin).await?;
    let version = find_cluster_version(&summary, admin).await?;
    for info in &infos {
        let address = &info.grpc_address;
        let status = admin.get_node(address).get_status().await;
        let status = status.with_context(|| format!("node {} at {address}", info.id))?;
        let entry = summary.nodes.iter().find(|(entry, _)| entry.info.id == info.id);
        if status.cluster_id.is_some_and(|id| id != summary.cluster_id) {
            return Err(ExitStatus::Refused.into_error(format!("{address} is in another cluster")));
        }
        if status.supported_version < version {
            return Err(ExitStatus::Refused.into_error(format!(
                "{address} supports cluster version {}, and the cluster has version {version}; upgrade it",
                status.supported_version
            )));
        }
        if let Some((entry, _)) = entry.filter(|(entry, _)| entry.info.grpc_address != *address) {
            let message = format!("node ID {} belongs to {}", info.id, entry.info.grpc_address);
            return Err(ExitStatus::Refused.into_error(message));
        }
    }
    for info in &infos {
        admin.configure(&OperatorCommand::AddNode(info.clone())).await?;
        set_state(info.id, NodeState::Active, admin).await?;
    }
    (arguments.wait)
        .run_with_progress("moving replicas", async |wait| admin.wait_until_settled(wait).await)
        .await?;
    print_change("added", infos.iter().map(|info| info.id).collect(), is_json)
}

/// Returns the cluster version of the first member of the configuration log that answers and has joined.
async fn find_cluster_version(
    summary: &ClusterSummary,
    admin: &AdminClient,
) -> Result<ClusterVersion> {
    let infos = summary.nodes.iter().map(|(entry, _)| &entry.info);
    let members = infos.filter(|info| summary.configuration_epoch.find_member(info.id).is_some());
    let calls = members.map(|info| {
        Box::pin(async move {
            let status = admin.get_node(&info.grpc_address).get_status().await?;
            anyhow::ensure!(status.cluster_id.is_some(), "node {} has not joined", info.id);
            Ok(status.cluster_version)
        })
    });
    Ok(select_ok(calls).await.context("cannot read the cluster version")?.0)
}

pub(super) async fn run_drain(
    arguments: ChangeArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    print_change("drained", drain_nodes(arguments, admin).await?, is_json)
}

pub(super) async fn run_remove(
    arguments: ChangeArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let nodes = drain_nodes(arguments, admin).await?;
    for &node in &nodes {
        set_state(node, NodeState::Removed, admin).await?;
    }
    print_change("removed", nodes, is_json)
}

async fn drain_nodes(arguments: ChangeArguments, admin: &AdminClient) -> Result<Vec<NodeId>> {
    let entries = admin.get_summary().await?.nodes;
    let infos = find_nodes(&arguments.nodes, admin).await?;
    let nodes: Vec<_> = infos.iter().map(|info| info.id).collect();
    for &node in &nodes {
        let state = entries.iter().find(|(entry, _)| entry.info.id == node).map(|(e, _)| e.state);
        if !matches!(state, Some(NodeState::Removed | NodeState::Lost)) {
            set_state(node, NodeState::Draining, admin).await?;
        }
    }
    for &node in &nodes {
        let activity = format!("draining node {node}");
        (arguments.wait)
            .run_with_progress(&activity, async |wait| admin.wait_until_drained(node, wait).await)
            .await?;
    }
    Ok(nodes)
}

pub(super) async fn run_declare_lost(
    arguments: DeclareLostArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let lost = NodeId(arguments.node);
    let (matching, others): (Vec<_>, Vec<_>) =
        admin.survey_cluster().await?.nodes.into_iter().partition(|n| n.entry.info.id == lost);
    let Some(NodeReport { status, .. }) = matching.first() else {
        return Err(ExitStatus::Usage.into_error(format!("node {lost} is not in the cluster")));
    };
    if !arguments.force && status.as_ref().is_ok_and(|status| status.voting_replica_count > 0) {
        let message = format!("node {lost} is running and votes; use `cluster remove` or --force");
        return Err(ExitStatus::Refused.into_error(message));
    }
    // The nodes come first: the configuration log itself may be waiting for this answer.
    let calls = others.iter().filter(|node| node.status.is_ok()).map(|node| async {
        admin.get_node(&node.entry.info.grpc_address).declare_lost(lost).await
    });
    let node_outcomes = join_all(calls).await;
    let informed_count = node_outcomes.iter().flatten().count();
    let Err(error) = set_state(lost, NodeState::Lost, admin).await else {
        return print_change("fenced", vec![lost], is_json);
    };
    if informed_count == 0 {
        return Err(error);
    }
    Err(ExitStatus::Unknown.into_error(format!(
        "{informed_count} of {} nodes have fenced node {lost}, but the configuration log has not \
         recorded it ({error}); run the command again when `cluster status` shows that it serves",
        others.len()
    )))
}

async fn set_state(node: NodeId, state: NodeState, admin: &AdminClient) -> Result<()> {
    Ok(admin.configure(&OperatorCommand::SetNodeState { node, state }).await?)
}

/// Finds each node in the node list, among the endpoints, or at the address that names it.
async fn find_nodes(names: &[NodeName], admin: &AdminClient) -> Result<Vec<NodeInfo>> {
    let directory = admin.get_directory().await?;
    let mut infos = Vec::new();
    for name in names {
        infos.push(match name {
            &NodeName::Id(id) => match directory.get_node(id) {
                Some(entry) => entry.info.clone(),
                None => find_endpoint(id, admin.get_endpoints()).await?,
            },
            NodeName::Address(address) => {
                // A new node may still be starting.
                let deadline = Instant::now() + admin.get_options().timeout;
                let get_status = |node: NodeClient| async move { node.get_status().await };
                let status = retry_call(&admin.get_node(address), deadline, get_status).await;
                status.map_err(|error| ExitStatus::Refused.into_error(error))?.info
            }
        });
    }
    Ok(infos)
}

async fn find_endpoint(id: NodeId, endpoints: &[NodeClient]) -> Result<NodeInfo> {
    let calls = endpoints.iter().map(|endpoint| {
        Box::pin(async move {
            let status = endpoint.get_status().await.ok();
            status.map(|status| status.info).filter(|info| info.id == id).ok_or(())
        })
    });
    select_ok(calls).await.map(|(info, _)| info).map_err(|()| {
        let message = format!("node {id} is not in the cluster; name a new node by its address");
        ExitStatus::Usage.into_error(message)
    })
}

fn print_change(action: &str, nodes: Vec<NodeId>, is_json: bool) -> Result<ExitStatus> {
    let text = format!("{action} node {}", join_items(&nodes, ", "));
    print_outcome(is_json, json!({"action": action, "nodes": nodes}), text)?;
    Ok(ExitStatus::Success)
}

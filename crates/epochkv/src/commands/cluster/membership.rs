//! `cluster init`, and the membership changes, which can be interrupted and run again.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use epochkv_api::{
    ClusterSummary, ClusterVersion, DiskTrust, NodeEntry, NodeId, NodeInfo, NodeState, NodeStatus,
    OperatorCommand,
};
use epochkv_client::{AdminClient, Error, NodeClient, Survey, find_blocked_drains, parse_endpoint};
use epochkv_local_cluster::{initialize_cluster_with, retry_call, wait_until_ready};
use futures::future::{join_all, select_ok};
use serde_json::json;

use super::executed_changes::ExecutedChanges;
use crate::exit_status::{ExitStatus, convert_cluster_error};
use crate::output::{format_count, join_items, note_output_error, print_outcome};
use crate::progress::WaitArguments;

/// The time between two surveys while peers still reach a node that is to be declared lost.
const SURVEY_INTERVAL: Duration = Duration::from_millis(200);

/// How long a drain runs before the command checks whether it waits for a repair.
const DRAIN_WARNING_DELAY: Duration = Duration::from_secs(5);

/// The arguments of `cluster init`.
#[derive(Debug, clap::Args)]
pub struct InitArguments {
    /// The replicas per range: 1, 3 or 5 [default: the highest that the node count allows]
    #[arg(long, value_name = "COUNT")]
    replicas: Option<u8>,
    /// Accept nodes whose data directories belonged to a cluster and are now empty
    #[arg(long)]
    force: bool,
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
    /// Fence the node even though it votes, holds a trusted or unverified replica, or may still be running
    #[arg(long)]
    force: bool,
}

pub(super) async fn run_init(
    arguments: InitArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let genesis = initialize_cluster_with(admin, arguments.replicas, arguments.force)
        .await
        .map_err(convert_cluster_error)?;
    let readiness = wait_until_ready(admin, admin.get_options().timeout).await;
    readiness.map_err(|error| {
        let message = format!("the cluster is initialized, but does not serve yet: {error}");
        ExitStatus::Unknown.into_error(message)
    })?;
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
    note_output_error(print_outcome(is_json, json, text));
    Ok(ExitStatus::Success)
}

pub(super) async fn run_add(
    arguments: ChangeArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let summary = admin.get_summary().await?;
    let mut statuses = Vec::new();
    for info in find_nodes(&arguments.nodes, &summary, admin).await? {
        let address = &info.grpc_address;
        let status = admin.get_node(address).get_status().await;
        let status = status.with_context(|| format!("node {} at {address}", info.id))?;
        if status.cluster_id.is_some_and(|id| id != summary.cluster_id) {
            return Err(ExitStatus::Refused.into_error(format!("{address} is in another cluster")));
        }
        if let Some(id) = status.configured_cluster_id.filter(|&id| id != summary.cluster_id) {
            return Err(ExitStatus::Refused.into_error(format!(
                "{address} has cluster_id {id} in its configuration file, expected {}",
                summary.cluster_id
            )));
        }
        if status.configured_cluster_id.is_none()
            && let Some(id) = status.previous_cluster_id.filter(|&id| id != summary.cluster_id)
        {
            return Err(ExitStatus::Refused.into_error(format!(
                "{address} belonged to cluster {id}, and its data directory is now empty. If that is intended, stop it, \
                 delete the file node-{}-cluster-* with that ID from its marker_directory and its state directory, and start it again",
                info.id
            )));
        }
        statuses.push(NodeStatus { info, ..status });
    }
    let nodes = statuses.iter().map(|status| status.info.id).collect();
    // A listed node keeps the cluster version from rising above its own, so the oldest release comes first.
    statuses.sort_by_key(|status| status.supported_version);
    check_version(&statuses[0], admin).await?;
    let add_nodes = async |changes: &mut ExecutedChanges| {
        for NodeStatus { info, .. } in &statuses {
            changes.add_node(info).await?;
            changes.set_state(info.id, NodeState::Active).await?;
        }
        // The version may have risen between the first check and the addition.
        check_version(&statuses[0], admin).await?;
        (arguments.wait)
            .run_with_progress("moving replicas", async |wait| admin.wait_until_settled(wait).await)
            .await?;
        Ok(())
    };
    ExecutedChanges::run_steps(admin, add_nodes).await?;
    print_change("added", nodes, is_json)
}

/// Refuses the node of `status` if any node has reached a cluster version that it does not support.
async fn check_version(status: &NodeStatus, admin: &AdminClient) -> Result<()> {
    let version = read_cluster_version(admin).await?;
    if version > status.supported_version {
        return Err(ExitStatus::Refused.into_error(format!(
            "{} supports cluster version {}, and the cluster has version {version}; upgrade it",
            status.info.grpc_address, status.supported_version
        )));
    }
    Ok(())
}

/// Returns the highest cluster version of any node.
async fn read_cluster_version(admin: &AdminClient) -> Result<ClusterVersion> {
    let survey = admin.survey_cluster().await?;
    let joined =
        survey.nodes.iter().flat_map(|node| &node.status).filter(|s| s.cluster_id.is_some());
    joined.map(|status| status.cluster_version).max().ok_or_else(|| {
        ExitStatus::Refused
            .into_error("cannot read the cluster version: no node answers at its listed address")
    })
}

pub(super) async fn run_drain(
    arguments: ChangeArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let drain = async |changes: &mut ExecutedChanges| drain_nodes(arguments, admin, changes).await;
    print_change("drained", ExecutedChanges::run_steps(admin, drain).await?, is_json)
}

pub(super) async fn run_remove(
    arguments: ChangeArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    check_removal_version(admin).await?;
    let remove_nodes = async |changes: &mut ExecutedChanges| {
        let nodes = drain_nodes(arguments, admin, changes).await?;
        for &node in &nodes {
            changes.set_state(node, NodeState::Removed).await?;
        }
        Ok(nodes)
    };
    print_change("removed", ExecutedChanges::run_steps(admin, remove_nodes).await?, is_json)
}

/// Refuses a cluster of an earlier release whose configuration log forgets abandoned moves, one of which could still give a
/// removed node a replica.
async fn check_removal_version(admin: &AdminClient) -> Result<()> {
    let (version, min_version) =
        (read_cluster_version(admin).await?, ClusterVersion::OLDEST_RUNNING);
    if version < min_version {
        return Err(ExitStatus::Refused.into_error(format!(
            "a removal needs cluster version {min_version}, and the cluster has version {version}; upgrade every node"
        )));
    }
    Ok(())
}

/// Refuses the whole list of `nodes` for the reasons for which the configuration log would refuse a later one of them.
fn check_drain(nodes: &[NodeId], summary: &ClusterSummary) -> Result<()> {
    if let Some(node) = nodes.iter().find(|&&node| find_entry(node, summary).is_none()) {
        return Err(ExitStatus::Refused.into_error(format!("node {node} is not in the cluster")));
    }
    let active = summary.nodes.iter().filter(|(entry, _)| entry.state == NodeState::Active);
    let (leaving, remaining): (BTreeSet<_>, BTreeSet<_>) =
        active.map(|(entry, _)| entry.info.id).partition(|node| nodes.contains(node));
    let (active_count, replica_count) =
        (remaining.len(), summary.configuration_epoch.members.len());
    if !leaving.is_empty() && active_count < replica_count {
        return Err(ExitStatus::Refused.into_error(format!(
            "without node {}, active node count {active_count} is below replica_count {replica_count}",
            join_items(&leaving, ", ")
        )));
    }
    Ok(())
}

async fn drain_nodes(
    arguments: ChangeArguments,
    admin: &AdminClient,
    changes: &mut ExecutedChanges,
) -> Result<Vec<NodeId>> {
    let summary = admin.get_summary().await?;
    let infos = find_nodes(&arguments.nodes, &summary, admin).await?;
    let nodes: Vec<_> = infos.iter().map(|info| info.id).collect();
    check_drain(&nodes, &summary)?;
    for &node in &nodes {
        let state = find_entry(node, &summary).map(|entry| entry.state);
        if !matches!(state, Some(NodeState::Removed | NodeState::Lost)) {
            changes.set_state(node, NodeState::Draining).await?;
        }
    }
    for &node in &nodes {
        let activity = format!("draining node {node}");
        let wait_until_drained = (arguments.wait)
            .run_with_progress(&activity, async |wait| admin.wait_until_drained(node, wait).await);
        let result = tokio::select! {
            result = wait_until_drained => result,
            never = warn_about_blocked_drain(node, admin) => match never {},
        };
        if result.is_err()
            && let Some(cause) = describe_blocked_drain(node, admin).await
        {
            return result.map(|()| Vec::new()).context(cause);
        }
        result?;
    }
    Ok(nodes)
}

/// Returns why the drain of `node` waits, if it is part of a range's bare majority.
async fn describe_blocked_drain(node: NodeId, admin: &AdminClient) -> Option<String> {
    let (_, ranges) = admin.survey_cluster().await.ok()?.assess_ranges();
    let blocked = ranges.iter().filter(|range| range.blocked_draining_nodes.contains(&node));
    find_blocked_drains(blocked).map(|problem| problem.message)
}

/// Prints that reason once, if it exists after [`DRAIN_WARNING_DELAY`].
async fn warn_about_blocked_drain(node: NodeId, admin: &AdminClient) -> Infallible {
    tokio::time::sleep(DRAIN_WARNING_DELAY).await;
    if let Some(cause) = describe_blocked_drain(node, admin).await {
        eprintln!("warning: {cause}");
    }
    std::future::pending().await
}

pub(super) async fn run_declare_lost(
    arguments: DeclareLostArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<ExitStatus> {
    let lost = NodeId(arguments.node);
    let deadline = Instant::now() + admin.get_options().timeout;
    let survey = loop {
        let survey = admin.survey_cluster().await?;
        let Some(report) = survey.nodes.iter().find(|node| node.entry.info.id == lost) else {
            return Err(ExitStatus::Usage.into_error(format!("node {lost} is not in the cluster")));
        };
        let peers = list_reaching_nodes(lost, &survey);
        let has_usable_replica = survey.iter_replicas(lost).any(|r| r.trust != DiskTrust::Unusable);
        let reason = match &report.status {
            _ if arguments.force || report.entry.state == NodeState::Lost => break survey,
            Ok(status) if status.voting_replica_count > 0 || has_usable_replica => {
                "is running and votes, or holds a trusted or unverified replica".to_owned()
            }
            Ok(_) => break survey,
            Err(_) if peers.is_empty() && !are_range_peers_silent(lost, &survey) => break survey,
            // Peers notice a stop only after their failure timeout.
            Err(_) if Instant::now() < deadline => {
                tokio::time::sleep(SURVEY_INTERVAL).await;
                continue;
            }
            Err(_) if peers.is_empty() => "may be running: none of its peers answers".to_owned(),
            Err(error) => format!(
                "is running: node {} reaches it, and only this command does not ({error})",
                join_items(&peers, ", ")
            ),
        };
        let message = format!("node {lost} {reason}; use `cluster remove` or --force");
        return Err(ExitStatus::Refused.into_error(message));
    };
    let others: Vec<_> = survey.nodes.iter().filter(|node| node.entry.info.id != lost).collect();
    // The nodes come first: the configuration log itself may be waiting for this answer.
    let calls = others
        .iter()
        .flat_map(|node| &node.status)
        .map(|status| async { admin.get_node(&status.info.grpc_address).declare_lost(lost).await });
    let node_outcomes = join_all(calls).await;
    let informed_count = node_outcomes.iter().flatten().count();
    let command = OperatorCommand::SetNodeState { node: lost, state: NodeState::Lost };
    let Err(error) = admin.configure(&command).await else {
        return print_change("fenced", vec![lost], is_json);
    };
    if node_outcomes.iter().all(|outcome| matches!(outcome, Err(Error::Refused(_)))) {
        return Err(error.into());
    }
    Err(ExitStatus::Unknown.into_error(format!(
        "at least {informed_count} of {} nodes have fenced node {lost}, but the configuration log has not \
         recorded it ({error}); run the command again when `cluster status` shows that it serves",
        others.len()
    )))
}

/// Returns the nodes that have recently completed a round trip to `node`.
fn list_reaching_nodes(node: NodeId, survey: &Survey) -> Vec<NodeId> {
    let statuses = survey.nodes.iter().flat_map(|report| &report.status);
    statuses
        .filter(|status| status.peers.iter().any(|peer| peer.node == node && peer.is_reachable))
        .map(|status| status.info.id)
        .collect()
}

/// Returns whether `node` shares ranges with nodes that are not lost, and none of them has answered.
fn are_range_peers_silent(node: NodeId, survey: &Survey) -> bool {
    let routes = survey.ranges.iter().map(|range| &range.route.nodes);
    let members: BTreeSet<_> = routes.filter(|nodes| nodes.contains(&node)).flatten().collect();
    let mut peers = (survey.nodes.iter())
        .filter(|peer| peer.entry.info.id != node && members.contains(&peer.entry.info.id))
        .filter(|peer| peer.entry.state != NodeState::Lost)
        .peekable();
    peers.peek().is_some() && peers.all(|peer| peer.status.is_err())
}

fn find_entry(node: NodeId, summary: &ClusterSummary) -> Option<&NodeEntry> {
    summary.nodes.iter().map(|(entry, _)| entry).find(|entry| entry.info.id == node)
}

/// Finds each node in the node list, among the endpoints, or at the address that names it.
async fn find_nodes(
    names: &[NodeName],
    summary: &ClusterSummary,
    admin: &AdminClient,
) -> Result<Vec<NodeInfo>> {
    let mut infos: Vec<NodeInfo> = Vec::new();
    for name in names {
        let info = match name {
            &NodeName::Id(id) => match find_entry(id, summary) {
                Some(entry) => entry.info.clone(),
                None => find_endpoint(id, admin.get_endpoints()).await?,
            },
            NodeName::Address(address) => {
                // A new node may still be starting.
                let deadline = Instant::now() + admin.get_options().timeout;
                let get_status = |node: NodeClient| async move { node.get_status().await };
                let status = retry_call(&admin.get_node(address), deadline, get_status).await;
                let status = status.map_err(|error| ExitStatus::Refused.into_error(error))?;
                check_listed_process(address, &status, summary, admin).await?;
                status.info
            }
        };
        if let Some(other) = infos.iter().find(|other| other.id == info.id && **other != info) {
            return Err(ExitStatus::Refused.into_error(format!(
                "{} and {} both have node ID {}",
                other.grpc_address, info.grpc_address, info.id
            )));
        }
        infos.push(info);
    }
    Ok(infos)
}

/// Refuses the process at `address` if the ID in its `status` is that of another process in the node list.
async fn check_listed_process(
    address: &str,
    status: &NodeStatus,
    summary: &ClusterSummary,
    admin: &AdminClient,
) -> Result<()> {
    let Some(NodeEntry { info, .. }) = find_entry(status.info.id, summary) else { return Ok(()) };
    let listed_address = &info.grpc_address;
    // A copied configuration file may also repeat `advertise.grpc`.
    let is_listed = *listed_address == status.info.grpc_address
        && (listed_address == address
            || admin
                .get_node(listed_address)
                .get_status()
                .await
                .is_ok_and(|s| s.boot == status.boot));
    if is_listed {
        return Ok(());
    }
    let message = format!("node ID {} belongs to {listed_address}, not to {address}", info.id);
    Err(ExitStatus::Refused.into_error(message))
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
    note_output_error(print_outcome(is_json, json!({"action": action, "nodes": nodes}), text));
    Ok(ExitStatus::Success)
}

//! Judges the health of ranges and of the cluster from the nodes' own reports.

use std::collections::BTreeMap;

use epochkv_api::{NodeState, RangeId};
use epochkv_client::{NodeReport, RangeReport, Survey};

use super::confirm_disks::UnverifiedStall;
use crate::output::{format_count, join_items};

/// How well a range or the cluster serves. Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Every member votes.
    Healthy,
    /// A majority votes.
    Degraded,
    /// No majority votes, so requests get no result.
    Stalled,
}

impl Health {
    /// Judges `range` by the count of its voters.
    pub fn from_range(range: &RangeReport) -> Self {
        match range.list_voters().len() {
            count if count == range.route.nodes.len() => Self::Healthy,
            count if count >= range.get_quorum_size() => Self::Degraded,
            _ => Self::Stalled,
        }
    }

    /// Returns the worst health of any range. A node with a problem also degrades the cluster.
    pub fn from_survey(survey: &Survey) -> Self {
        let has_node_problem = survey.nodes.iter().any(|node| describe_node(node).is_some());
        let node_health = if has_node_problem { Self::Degraded } else { Self::Healthy };
        survey.ranges.iter().map(Self::from_range).fold(node_health, Self::max)
    }

    /// Returns the name that the output uses.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Healthy => "healthy",
            Self::Degraded => "degraded",
            Self::Stalled => "stalled",
        }
    }
}

/// Lists the nodes' problems, then the ranges' problems, worst first.
pub fn list_problems(survey: &Survey) -> Vec<String> {
    let mut problems: Vec<_> = survey.nodes.iter().filter_map(describe_node).collect();
    if survey.ranges.iter().all(|range| range.route.range == RangeId::CONFIGURATION) {
        problems.push("no reachable node knows a key range".into());
    }
    for health in [Health::Stalled, Health::Degraded] {
        let ranges = survey.ranges.iter().filter(|range| Health::from_range(range) == health);
        problems.extend(describe_ranges(ranges, health.get_name()));
    }
    problems.extend(UnverifiedStall::from_survey(survey).map(|stall| {
        format!("{}; if that lasts, run `cluster confirm-disks`", stall.describe_cause())
    }));
    problems
}

/// Describes `ranges` in one line per set of awaited nodes.
pub fn describe_ranges<'a>(
    ranges: impl Iterator<Item = &'a RangeReport>,
    state: &str,
) -> impl Iterator<Item = String> {
    const MAX_LISTED_RANGE_COUNT: usize = 8;
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for range in ranges {
        groups.entry(range.list_awaited_nodes()).or_default().push(range.route.range);
    }
    groups.into_iter().map(move |(nodes, ranges)| {
        let names = ranges.iter().take(MAX_LISTED_RANGE_COUNT).map(|&range| match range {
            RangeId::CONFIGURATION => "the configuration log".into(),
            _ => range.to_string(),
        });
        let ellipsis = (ranges.len() > MAX_LISTED_RANGE_COUNT).then(|| "...".into());
        let names = join_items(names.chain(ellipsis), ", ");
        let cause = match nodes.len() {
            0 => String::new(),
            1 => format!(", waiting for node {}", join_items(nodes, "")),
            _ => format!(", waiting for nodes {}", join_items(nodes, ", ")),
        };
        format!("{} {state} ({names}){cause}", format_count(ranges.len(), "range"))
    })
}

fn describe_node(node: &NodeReport) -> Option<String> {
    let id = node.entry.info.id;
    match &node.status {
        _ if node.entry.state == NodeState::Lost => None,
        Err(error) => Some(format!("node {id} is unreachable: {error}")),
        Ok(status) if status.cluster_id.is_none() => Some(format!("node {id} has not joined")),
        Ok(status) if !status.duplicate_processes.is_empty() => Some(format!(
            "node {id} rejects a second process with ID {}, at {}; stop that process",
            status.duplicate_processes[0].node, status.duplicate_processes[0].peer_address
        )),
        Ok(status) => {
            let peers = status.peers.iter().filter(|peer| !peer.is_reachable);
            let peers = join_items(peers.map(|peer| peer.node), ", ");
            (!peers.is_empty()).then(|| format!("node {id} cannot reach node {peers}"))
        }
    }
}

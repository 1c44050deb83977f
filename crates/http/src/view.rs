//! The body of `/api/cluster`, whose size is bounded at any range count. `dashboard/types.d.ts` mirrors it.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use epochkv_api::{Finding, Health, Problem, ProblemKind, Route};
use epochkv_client::{Diagnosis, RangeHealth, RecentLatency, ReplicaObservation};
use epochkv_consensus::{Cause, Epoch, NodeId, ProtocolKind, RangeId};
use epochkv_control::{ConfigQuery, HistoryEntry, NodeState};
use serde::Serialize;

use super::key_text::{format_key, list_interpretations};
use super::known_ranges::KnownRange;
use super::poller::{ClusterState, PolledNode};
use super::report::{NodeReport, RangeLoad, find_median};

/// The most cells of the range map.
const MAX_CELL_COUNT: usize = 1000;
const MAX_FINDING_COUNT: usize = 50;
const HOT_KEY_COUNT: usize = 9;
/// The most ranges that a lookup lists for a truncated key.
const MAX_MATCH_COUNT: usize = 8;

/// Everything that the dashboard shows.
#[derive(Debug, Serialize)]
pub struct ClusterView {
    node_id: NodeId,
    time_ms: u128,
    refresh_interval_ms: u128,
    warning: Option<String>,
    health: Health,
    /// Worst first.
    findings: Vec<Finding>,
    finding_count: usize,
    /// Whether a key range has a full member.
    refuses_writes: bool,
    failures_per_s: f64,
    range_count: usize,
    stalled_range_count: usize,
    degraded_range_count: usize,
    switch_count: Option<u64>,
    protocol_counts: BTreeMap<&'static str, usize>,
    regions: Vec<RegionView>,
    /// In key order: the least healthy, and then the busiest, of each `ranges_per_cell` adjacent ranges.
    ranges: Vec<RangeView>,
    ranges_per_cell: usize,
    hot_keys: Vec<HotKeyView>,
    /// Newest first.
    switches: Vec<SwitchView>,
}

#[derive(Debug, Serialize)]
struct RegionView {
    name: String,
    nodes: Vec<NodeView>,
    floor_ms: Option<f64>,
    reads: LatencyView,
    writes: LatencyView,
}

#[derive(Debug, Serialize)]
struct NodeView {
    id: NodeId,
    health: &'static str,
    details: String,
    http_address: Option<String>,
}

#[derive(Debug, PartialEq, Serialize)]
struct LatencyView {
    per_s: f64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
struct EpochView {
    range_id: RangeId,
    epoch: Option<u64>,
    start: String,
    end: Option<String>,
    protocol: &'static str,
    leader_region: Option<String>,
    is_pinned: bool,
}

#[derive(Debug, Serialize)]
pub struct RangeView {
    #[serde(flatten)]
    epoch: EpochView,
    #[serde(flatten)]
    health: RangeHealth,
    members: Vec<NodeId>,
    reads_per_s: f64,
    writes_per_s: f64,
    /// The keys that wait for a transaction's part in another range.
    stalled_key_count: u64,
    /// The timeline has only the latest switches of all ranges.
    last_switch: Option<OpeningView>,
    /// The earlier switch that chose the protocol, if `last_switch` kept it. Only `/api/range` has it.
    protocol_switch: Option<OpeningView>,
    #[serde(skip)]
    start_key: Bytes,
}

impl RangeView {
    /// Returns the query whose answer [`Self::set_protocol_switch`] takes.
    pub fn create_history_query(&self) -> ConfigQuery {
        ConfigQuery::History(self.start_key.clone())
    }

    /// Takes the recorded epochs of the range and its ancestors, oldest first.
    pub fn set_protocol_switch(&mut self, chain: &[HistoryEntry]) {
        let shown_number = self.epoch.epoch.unwrap_or(0);
        let chain = &chain[..chain.partition_point(|entry| entry.epoch.number.0 <= shown_number)];
        let chooses_protocol = |&(index, entry): &(usize, &HistoryEntry)| {
            let get_protocol = |entry: &HistoryEntry| entry.epoch.protocol.get_name();
            matches!(entry.epoch.cause, Cause::Escape | Cause::Improvement | Cause::Pin)
                || chain[..index].last().is_some_and(|old| get_protocol(old) != get_protocol(entry))
        };
        let epoch = chain.iter().enumerate().rfind(chooses_protocol).map(|(_, entry)| &entry.epoch);
        self.protocol_switch =
            epoch.filter(|epoch| epoch.number.0 < shown_number).map(OpeningView::new);
    }
}

/// A range that the lookup of a key has found.
#[derive(Debug, Serialize)]
pub struct KeyMatch {
    /// Which interpretation of the text the range holds.
    description: &'static str,
    pub range: RangeView,
}

#[derive(Debug, Serialize)]
struct HotKeyView {
    key: String,
    range_id: RangeId,
    protocol: &'static str,
    writes_per_s: f64,
}

#[derive(Debug, Serialize)]
struct SwitchView {
    #[serde(flatten)]
    epoch: EpochView,
    #[serde(flatten)]
    opening: OpeningView,
}

/// When and why an epoch was opened.
#[derive(Debug, Serialize)]
struct OpeningView {
    opened_at_ms: u64,
    cause: String,
    reason: String,
}

impl ClusterView {
    /// Summarizes `state`, which the node `node_id` has collected.
    pub fn new(state: &ClusterState, node_id: NodeId, refresh_interval: Duration) -> Self {
        let (loads, diagnosis) = (collect_loads(state), diagnose_nodes(state));
        let mut protocol_counts = BTreeMap::new();
        for epoch in state.ranges.iter().flat_map(|range| &range.epoch) {
            *protocol_counts.entry(epoch.protocol.get_name()).or_default() += 1;
        }
        let mut ranges: Vec<_> = (state.ranges.iter())
            .map(|range| (range, assess_route(state, &diagnosis, &range.route)))
            .collect();
        let problems = list_problems(state, &diagnosis, &ranges);
        mark_stalled_keys(&mut ranges, &loads);
        let count_ranges =
            |health| ranges.iter().filter(|(_, range)| range.health == health).count();
        let ranges_per_cell = ranges.len().div_ceil(MAX_CELL_COUNT).max(1);
        let cells = ranges.chunks(ranges_per_cell);
        let reports = iter_reports(state.nodes.values());
        let switches = state.switches.iter().rev();
        Self {
            node_id,
            time_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis(),
            refresh_interval_ms: refresh_interval.as_millis(),
            warning: state.configuration_error.as_ref().map(|_| {
                "This list is not current, because the configuration log does not answer."
                    .to_owned()
            }),
            health: Health::from_problems(&problems),
            finding_count: problems.len(),
            refuses_writes: (state.ranges.iter())
                .any(|range| Problem::block_writes(&problems, &range.route)),
            findings: problems.into_iter().take(MAX_FINDING_COUNT).map(Finding::from).collect(),
            failures_per_s: reports
                .fold(0.0, |sum, report| sum + report.status.health.failures_per_s),
            range_count: ranges.len(),
            stalled_range_count: count_ranges(Health::Stalled),
            degraded_range_count: count_ranges(Health::Degraded),
            switch_count: state.switch_count,
            protocol_counts,
            regions: summarize_regions(state),
            ranges: cells.filter_map(|cell| select_cell_range(state, cell, &loads)).collect(),
            ranges_per_cell,
            hot_keys: find_hot_keys(loads.into_values()),
            switches: switches.map(|entry| SwitchView::new(state, &entry.epoch)).collect(),
        }
    }
}

/// Returns the ranges that hold the keys for which `text` can stand.
pub fn list_key_matches(state: &ClusterState, text: &str) -> Vec<KeyMatch> {
    let mut matches: Vec<KeyMatch> = Vec::new();
    for (keys, description) in list_interpretations(text) {
        let ranges = state.ranges.iter().filter(|range| range.route.interval.overlaps(&keys));
        for range in ranges.take(MAX_MATCH_COUNT) {
            if matches.iter().all(|earlier| earlier.range.epoch.range_id != range.route.range) {
                matches.extend(
                    create_range_view(state, range).map(|range| KeyMatch { description, range }),
                );
            }
        }
    }
    matches
}

/// Returns the view of the range with `id`.
pub fn find_range_view(state: &ClusterState, id: RangeId) -> Option<RangeView> {
    create_range_view(state, state.ranges.iter().find(|range| range.route.range == id)?)
}

fn create_range_view(state: &ClusterState, range: &KnownRange) -> Option<RangeView> {
    let mut ranges = [(range, assess_route(state, &diagnose_nodes(state), &range.route))];
    let loads = collect_loads(state);
    mark_stalled_keys(&mut ranges, &loads);
    select_cell_range(state, &ranges, &loads)
}

/// Shows a range as stalled if some of its keys wait for another range, although it has its majority.
fn mark_stalled_keys(
    ranges: &mut [(&KnownRange, RangeHealth)],
    loads: &HashMap<RangeId, &RangeLoad>,
) {
    for (range, health) in ranges {
        if count_stalled_keys(range, loads) > 0 {
            health.health = Health::Stalled;
        }
    }
}

fn count_stalled_keys(range: &KnownRange, loads: &HashMap<RangeId, &RangeLoad>) -> u64 {
    loads.get(&range.route.range).map_or(0, |load| load.stalled_key_count)
}

fn collect_loads(state: &ClusterState) -> HashMap<RangeId, &RangeLoad> {
    let loads = iter_reports(state.nodes.values()).flat_map(|report| &report.loads);
    loads.map(|load| (load.range, load)).collect()
}

fn diagnose_nodes(state: &ClusterState) -> Diagnosis {
    Diagnosis::new(state.nodes.values().filter_map(|node| {
        let report = node.report.as_ref()?.as_ref();
        Some((&node.entry, report.map(|report| &report.status).map_err(String::clone)))
    }))
}

/// A member that the rotation has not polled yet counts as voting.
fn assess_route(state: &ClusterState, diagnosis: &Diagnosis, route: &Route) -> RangeHealth {
    let replicas = route.nodes.iter().filter_map(|&id| {
        let node = state.nodes.get(&id).filter(|node| node.entry.state != NodeState::Lost)?;
        match &node.report {
            Some(report) => report.as_ref().ok()?.find_replica(route.range),
            None => Some(ReplicaObservation::from_voter(id)),
        }
    });
    diagnosis.assess_range(&route.nodes, &replicas.collect::<Vec<_>>())
}

fn list_problems(
    state: &ClusterState,
    diagnosis: &Diagnosis,
    ranges: &[(&KnownRange, RangeHealth)],
) -> Vec<Problem> {
    let route = state.configuration_route.as_ref();
    let configuration = route.map(|route| assess_route(state, diagnosis, route));
    let configuration = configuration.iter().map(|health| (RangeId::CONFIGURATION, health));
    let ranges = ranges.iter().map(|(range, health)| (range.route.range, health));
    let failure = state.configuration_error.as_ref().map(|error| {
        let message = format!("the configuration log did not answer this node: {error}");
        Problem::new(ProblemKind::ConfigurationUnavailable, [], message)
    });
    diagnosis.list_problems(configuration.chain(ranges), failure)
}

fn iter_reports<'a>(
    nodes: impl Iterator<Item = &'a PolledNode> + Clone,
) -> impl Iterator<Item = &'a NodeReport> + Clone {
    nodes.filter_map(|node| node.report.as_ref()?.as_ref().ok())
}

/// Returns the regions in the order of their lowest node IDs.
fn summarize_regions(state: &ClusterState) -> Vec<RegionView> {
    let mut nodes_by_region: BTreeMap<&str, Vec<&PolledNode>> = BTreeMap::new();
    for node in state.nodes.values() {
        nodes_by_region.entry(&node.entry.info.region).or_default().push(node);
    }
    let regions = nodes_by_region.into_iter().map(|(name, nodes)| {
        let reports = iter_reports(nodes.iter().copied());
        let floor_us = find_median(reports.clone().filter_map(|report| report.floor_us).collect());
        let latencies = reports.map(|report| &report.latency);
        RegionView {
            name: name.to_owned(),
            nodes: nodes.iter().map(|node| NodeView::new(node)).collect(),
            floor_ms: floor_us.map(|floor_us| floor_us as f64 / 1e3),
            reads: LatencyView::merge(latencies.clone(), |latency| &latency.reads),
            writes: LatencyView::merge(latencies, |latency| &latency.writes),
        }
    });
    let mut regions: Vec<_> = regions.collect();
    regions.sort_by_key(|region| region.nodes[0].id);
    regions
}

impl NodeView {
    fn new(node: &PolledNode) -> Self {
        let (health, details) = match (&node.report, node.entry.state) {
            (_, NodeState::Lost) => ("lost", "declared lost".to_owned()),
            (None, _) => ("unknown", "not polled yet, or it refuses this token".to_owned()),
            (Some(Err(error)), _) => ("unreachable", error.clone()),
            (Some(Ok(NodeReport { status, .. })), state) => {
                let health = match (status.is_ready, state) {
                    (false, _) => "not-ready",
                    (true, NodeState::Draining) => "draining",
                    (true, _) => "ready",
                };
                let details = format!(
                    "{} of {} replicas vote, {} of {} peers are reachable, {:.1} MiB of data",
                    status.voting_replica_count,
                    status.replica_count,
                    status.peers.iter().filter(|peer| peer.is_reachable).count(),
                    status.peers.len(),
                    status.data_bytes as f64 / f64::from(1 << 20)
                );
                (health, details)
            }
        };
        Self { id: node.entry.info.id, health, details, http_address: node.http_address.clone() }
    }
}

impl LatencyView {
    /// Merges the nodes' histograms. An average of their percentiles would hide a slow node.
    fn merge<'a>(
        latencies: impl Iterator<Item = &'a RecentLatency>,
        get_buckets: fn(&RecentLatency) -> &[(u64, u64)],
    ) -> Self {
        let mut rates_by_latency_us: BTreeMap<u64, f64> = BTreeMap::new();
        for latency in latencies {
            let duration_s = latency.duration_us.max(1) as f64 / 1e6;
            for &(latency_us, count) in get_buckets(latency) {
                *rates_by_latency_us.entry(latency_us).or_default() += count as f64 / duration_s;
            }
        }
        let per_s = rates_by_latency_us.values().fold(0.0, |sum, rate| sum + rate);
        let find_quantile_ms = |quantile: f64| {
            let mut cumulative_rate = 0.0;
            rates_by_latency_us.iter().find_map(|(&latency_us, rate)| {
                cumulative_rate += rate;
                (cumulative_rate >= quantile * per_s).then_some(latency_us as f64 / 1e3)
            })
        };
        Self { per_s, p50_ms: find_quantile_ms(0.5), p99_ms: find_quantile_ms(0.99) }
    }
}

impl EpochView {
    fn new(state: &ClusterState, route: &Route, epoch: Option<&Epoch>) -> Self {
        let leader = epoch.and_then(|epoch| match epoch.protocol {
            ProtocolKind::MultiPaxos { leader } => state.nodes.get(&epoch.get_member(leader).node),
            ProtocolKind::Dependency | ProtocolKind::Timestamp { .. } => None,
        });
        Self {
            range_id: route.range,
            epoch: epoch.map(|epoch| epoch.number.0),
            start: format_key(&route.interval.start),
            end: route.interval.end.as_deref().map(format_key),
            protocol: epoch.map_or("unknown", |epoch| epoch.protocol.get_name()),
            leader_region: leader.map(|node| node.entry.info.region.clone()),
            is_pinned: epoch.is_some_and(|epoch| epoch.pin.is_some()),
        }
    }
}

impl SwitchView {
    fn new(state: &ClusterState, epoch: &Epoch) -> Self {
        Self {
            epoch: EpochView::new(state, &Route::from_epoch(epoch), Some(epoch)),
            opening: OpeningView::new(epoch),
        }
    }
}

impl OpeningView {
    fn new(epoch: &Epoch) -> Self {
        Self {
            opened_at_ms: epoch.opened_at_ms,
            cause: format!("{:?}", epoch.cause).to_lowercase(),
            reason: epoch.reason.clone(),
        }
    }
}

/// Returns the view of the least healthy of `ranges`, and among those of the busiest.
fn select_cell_range(
    state: &ClusterState,
    ranges: &[(&KnownRange, RangeHealth)],
    loads: &HashMap<RangeId, &RangeLoad>,
) -> Option<RangeView> {
    let get_rates = |range: &KnownRange| {
        let load = loads.get(&range.route.range);
        load.map_or((0.0, 0.0), |load| (load.reads_per_s, load.writes_per_s))
    };
    let (range, health) = ranges.iter().max_by_key(|(range, health)| {
        let (reads_per_s, writes_per_s) = get_rates(range);
        (health.health, (reads_per_s + writes_per_s) as u64)
    })?;
    let (reads_per_s, writes_per_s) = get_rates(range);
    Some(RangeView {
        epoch: EpochView::new(state, &range.route, range.epoch.as_ref()),
        health: health.clone(),
        members: range.route.nodes.clone(),
        reads_per_s,
        writes_per_s,
        stalled_key_count: count_stalled_keys(range, loads),
        last_switch: range.epoch.as_ref().map(OpeningView::new),
        protocol_switch: None,
        start_key: range.route.interval.start.clone(),
    })
}

fn find_hot_keys<'a>(loads: impl Iterator<Item = &'a RangeLoad>) -> Vec<HotKeyView> {
    let mut keys: Vec<_> = loads
        .flat_map(|load| load.hot_keys.iter().map(move |(key, rate)| (*rate, key, load)))
        .collect();
    keys.sort_by(|left, right| right.0.total_cmp(&left.0).then(left.1.cmp(right.1)));
    let hottest = keys.into_iter().take(HOT_KEY_COUNT);
    hottest
        .map(|(writes_per_s, key, load)| HotKeyView {
            key: format_key(key),
            range_id: load.range,
            protocol: load.protocol,
            writes_per_s,
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_with_a_waiting_key_is_shown_as_stalled_although_all_members_vote() {
        let members = vec![epochkv_consensus::Member { node: NodeId(1), boot: None }];
        let epoch = Epoch::create_initial(RangeId(1), members, ProtocolKind::Dependency);
        let range = KnownRange::from_epoch(epoch);
        for (stalled_key_count, expected) in [(0, Health::Healthy), (2, Health::Stalled)] {
            let load = RangeLoad {
                range: RangeId(1),
                protocol: "leaderless",
                reads_per_s: 0.0,
                writes_per_s: 0.0,
                hot_keys: Vec::new(),
                stalled_key_count,
            };
            let (loads, voter) =
                ([(load.range, &load)].into(), ReplicaObservation::from_voter(NodeId(1)));
            let mut ranges = [(&range, Diagnosis::default().assess_range(&[NodeId(1)], &[voter]))];
            mark_stalled_keys(&mut ranges, &loads);
            let view = select_cell_range(&ClusterState::default(), &ranges, &loads).unwrap();
            assert_eq!((view.health.health, view.stalled_key_count), (expected, stalled_key_count));
        }
    }

    #[test]
    fn merged_percentiles_weigh_nodes_by_rate() {
        let create_latency = |duration_s: u64, writes| RecentLatency {
            duration_us: duration_s * 1_000_000,
            reads: Vec::new(),
            writes,
        };
        let latencies =
            [create_latency(2, vec![(100_000, 190)]), create_latency(4, vec![(900_000, 20)])];
        let expected = LatencyView { per_s: 100.0, p50_ms: Some(100.0), p99_ms: Some(900.0) };
        assert_eq!(LatencyView::merge(latencies.iter(), |latency| &latency.writes), expected);
        assert_eq!(LatencyView::merge(latencies.iter(), |latency| &latency.reads).p99_ms, None);
    }
}

//! The body of `/api/cluster`, whose size is bounded at any range count. `dashboard/types.d.ts` mirrors it.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, SystemTime};

use epochkv_client::RecentLatency;
use epochkv_consensus::{Epoch, NodeId, ProtocolKind, RangeId};
use epochkv_control::NodeState;
use serde::Serialize;

use super::poller::{ClusterState, PolledNode};
use super::report::{NodeReport, RangeLoad, find_median};

/// The most cells of the range map.
const MAX_CELL_COUNT: usize = 1000;
const HOT_KEY_COUNT: usize = 9;
/// The longest part of a key that is shown, in bytes.
const MAX_DISPLAYED_KEY_SIZE: usize = 96;

/// Everything that the dashboard shows.
#[derive(Debug, Serialize)]
pub struct ClusterView {
    node_id: NodeId,
    time_ms: u128,
    refresh_interval_ms: u128,
    warning: Option<String>,
    range_count: usize,
    switch_count: u64,
    protocol_counts: BTreeMap<&'static str, usize>,
    regions: Vec<RegionView>,
    /// In key order: the busiest of each `ranges_per_cell` adjacent ranges.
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
    epoch: u64,
    start: String,
    end: Option<String>,
    protocol: &'static str,
    leader_region: Option<String>,
    is_pinned: bool,
}

#[derive(Debug, Serialize)]
struct RangeView {
    #[serde(flatten)]
    epoch: EpochView,
    reads_per_s: f64,
    writes_per_s: f64,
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
    opened_at_ms: u64,
    cause: String,
    reason: String,
}

impl ClusterView {
    /// Summarizes `state`, which the node `node_id` has collected.
    pub fn new(state: &ClusterState, node_id: NodeId, refresh_interval: Duration) -> Self {
        let loads: HashMap<RangeId, &RangeLoad> = iter_reports(state.nodes.values())
            .flat_map(|report| &report.loads)
            .map(|load| (load.range, load))
            .collect();
        let mut protocol_counts = BTreeMap::new();
        for epoch in &state.ranges {
            *protocol_counts.entry(epoch.protocol.get_name()).or_default() += 1;
        }
        let ranges_per_cell = state.ranges.len().div_ceil(MAX_CELL_COUNT).max(1);
        let cells = state.ranges.chunks(ranges_per_cell);
        let switches = state.switches.iter().rev();
        Self {
            node_id,
            time_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis(),
            refresh_interval_ms: refresh_interval.as_millis(),
            warning: state.configuration_error.as_ref().map(|error| {
                format!("Ranges and switches are not current. The configuration log: {error}.")
            }),
            range_count: state.ranges.len(),
            switch_count: state.switch_count,
            protocol_counts,
            regions: summarize_regions(state),
            ranges: cells.filter_map(|cell| find_busiest_range(state, cell, &loads)).collect(),
            ranges_per_cell,
            hot_keys: find_hot_keys(loads.into_values()),
            switches: switches.map(|entry| SwitchView::new(state, &entry.epoch)).collect(),
        }
    }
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
            (None, _) => ("unknown", "not polled yet".to_owned()),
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
        Self { id: node.entry.info.id, health, details }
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
    fn new(state: &ClusterState, epoch: &Epoch) -> Self {
        let leader = match epoch.protocol {
            ProtocolKind::MultiPaxos { leader } => state.nodes.get(&epoch.get_member(leader).node),
            ProtocolKind::Dependency | ProtocolKind::Timestamp { .. } => None,
        };
        Self {
            range_id: epoch.range,
            epoch: epoch.number.0,
            start: format_key(&epoch.interval.start),
            end: epoch.interval.end.as_deref().map(format_key),
            protocol: epoch.protocol.get_name(),
            leader_region: leader.map(|node| node.entry.info.region.clone()),
            is_pinned: epoch.pin.is_some(),
        }
    }
}

impl SwitchView {
    fn new(state: &ClusterState, epoch: &Epoch) -> Self {
        Self {
            epoch: EpochView::new(state, epoch),
            opened_at_ms: epoch.opened_at_ms,
            cause: format!("{:?}", epoch.cause).to_lowercase(),
            reason: epoch.reason.clone(),
        }
    }
}

fn find_busiest_range(
    state: &ClusterState,
    ranges: &[Epoch],
    loads: &HashMap<RangeId, &RangeLoad>,
) -> Option<RangeView> {
    let rates = ranges.iter().map(|epoch| match loads.get(&epoch.range) {
        Some(load) => (epoch, load.reads_per_s, load.writes_per_s),
        None => (epoch, 0.0, 0.0),
    });
    let (epoch, reads_per_s, writes_per_s) =
        rates.max_by_key(|(_, reads_per_s, writes_per_s)| (reads_per_s + writes_per_s) as u64)?;
    Some(RangeView { epoch: EpochView::new(state, epoch), reads_per_s, writes_per_s })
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

/// Returns the start of `key` as text, with invalid UTF-8 and invisible characters escaped.
fn format_key(key: &[u8]) -> String {
    let mut text = String::new();
    for chunk in key[..key.len().min(MAX_DISPLAYED_KEY_SIZE)].utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '"' | '\'' => text.push(character),
                _ => text.extend(character.escape_debug()),
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    if key.len() > MAX_DISPLAYED_KEY_SIZE { text + "…" } else { text }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_invisible_characters_and_invalid_bytes() {
        let key = ["são \"x\"\n\u{202e}".as_bytes(), b"\xff"].concat();
        assert_eq!(format_key(&key), r#"são "x"\n\u{202e}\xff"#);
        assert_eq!(format_key(&[b'k'; 4096]), "k".repeat(MAX_DISPLAYED_KEY_SIZE) + "…");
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

//! A configuration state whose ranges carry out planned changes at once.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use epochkv_consensus::*;
use epochkv_control::*;

pub const ENTRY_INTERVAL_MS: u64 = 500;

#[derive(Clone)]
pub struct Cluster {
    pub state: ConfigState,
    pub wall_ms: u64,
    /// The count of replicas that completed moves have created.
    pub moved_count: usize,
    /// The (old, new) pairs of nodes that moves have connected.
    pub move_links: BTreeSet<(NodeId, NodeId)>,
    /// The largest count of replicas that one node has held.
    pub peak_replica_count: u32,
}

pub fn make_node(id: u32, region: usize) -> NodeInfo {
    NodeInfo {
        id: NodeId(id),
        region: format!("region-{region}"),
        host: format!("host-{id}"),
        peer_address: format!("peer-{id}"),
        grpc_address: format!("grpc-{id}"),
    }
}

/// Node IDs start at 1 and ascend region by region.
pub fn make_genesis(region_sizes: &[usize], replica_count: u8) -> Genesis {
    let regions = region_sizes.iter().enumerate().flat_map(|(region, &size)| vec![region; size]);
    let nodes = regions.zip(1..).map(|(region, id)| (make_node(id, region), BootId(id.into())));
    Genesis {
        cluster_version: epochkv_control::ClusterVersion::LATEST,
        cluster_id: 7,
        nodes: nodes.collect(),
        replica_count,
        created_at_ms: 1,
    }
}

pub fn make_key(index: usize) -> Bytes {
    format!("key/{index:06}").into()
}

pub fn make_split(indexes: impl IntoIterator<Item = usize>) -> ConfigCommand {
    ConfigCommand::Split {
        keys: indexes.into_iter().map(make_key).collect(),
        reason: "test".into(),
    }
}

/// Returns the record of a switch that no change planned.
pub fn make_recovery(old: &Epoch) -> EpochRecord {
    EpochRecord {
        closing: ClosingSummary {
            range: old.range,
            number: old.number,
            digest: 0,
            carried: old.number.0,
            dropped: 0,
        },
        epoch: Epoch {
            number: old.number + 1,
            opened_at_ms: old.opened_at_ms + 1,
            cause: Cause::Recovery,
            ..old.clone()
        },
    }
}

/// Returns the records of the epochs that `planned` opens after `old`.
pub fn carry_out_change(planned: &PlannedChange, old: &Epoch) -> Vec<EpochRecord> {
    let mut record = make_recovery(old);
    let epoch = &mut record.epoch;
    (epoch.last_change_id, epoch.reason) = (planned.id, planned.reason.clone());
    match &planned.change {
        Change::Protocol { protocol, .. } => epoch.protocol = *protocol,
        Change::Pin(pin) => epoch.pin = pin.clone(),
        Change::Verify => epoch.cause = Cause::Verification,
        Change::Move { nodes } => {
            for (index, member) in old.members.iter().enumerate() {
                assert!(
                    nodes[index] == member.node || !nodes.contains(&member.node),
                    "{nodes:?} reorders {old:?}"
                );
            }
            epoch.route_number = epoch.number;
            epoch.members =
                nodes.iter().map(|&node| Member { node, boot: Some(BootId(1)) }).collect();
        }
        Change::Split { keys, first_range } => {
            epoch.route_number = epoch.number;
            let starts = std::iter::once(&old.interval.start).chain(keys).cloned();
            let ends = keys.iter().cloned().map(Some).chain([old.interval.end.clone()]);
            let make_part = |((start, end), id)| {
                let mut part = record.clone();
                (part.epoch.range, part.epoch.interval) = (RangeId(id), KeyInterval { start, end });
                assert!(
                    part.epoch.interval.contains(&part.epoch.interval.start),
                    "empty part {part:?}"
                );
                part
            };
            return starts.zip(ends).zip(first_range.0..).map(make_part).collect();
        }
    }
    vec![record]
}

impl Cluster {
    /// Returns a settled cluster.
    pub fn new(region_sizes: &[usize], replica_count: u8, range_count: usize) -> Self {
        Self::from_genesis(&make_genesis(region_sizes, replica_count), range_count)
    }

    pub fn from_genesis(genesis: &Genesis, range_count: usize) -> Self {
        let (state, _) = ConfigState::from_genesis(genesis);
        let mut cluster = Self {
            state,
            wall_ms: 1_000_000,
            moved_count: 0,
            move_links: BTreeSet::new(),
            peak_replica_count: 0,
        };
        cluster.execute_and_settle(make_split(1..range_count));
        cluster.moved_count = 0;
        cluster
    }

    pub fn execute_entry(&mut self, commands: &[ConfigCommand]) -> Vec<ConfigResult> {
        self.wall_ms += ENTRY_INTERVAL_MS;
        self.state.apply(commands, self.wall_ms)
    }

    pub fn execute_command(&mut self, command: ConfigCommand) -> ConfigResult {
        self.execute_entry(&[command]).remove(0)
    }

    pub fn record_epochs(&mut self, records: &[EpochRecord]) {
        self.execute_command(ConfigCommand::RecordEpochs(records.to_vec())).unwrap();
    }

    pub fn set_node_state(&mut self, node: u32, state: NodeState) -> ConfigResult {
        self.execute_command(ConfigCommand::SetNodeState { node: NodeId(node), state })
    }

    pub fn execute_and_settle(&mut self, command: ConfigCommand) -> usize {
        self.execute_command(command).unwrap();
        self.finish_changes()
    }

    /// Returns the records of all planned changes, without applying them.
    pub fn carry_out_changes(&mut self) -> Vec<EpochRecord> {
        let mut records = Vec::new();
        for (planned, old) in self.state.iter_planned_changes() {
            if let Change::Move { nodes } = &planned.change {
                self.moved_count +=
                    nodes.iter().filter(|&&node| old.find_member(node).is_none()).count();
                for member in &old.members {
                    self.move_links.extend(nodes.iter().map(|&node| (member.node, node)));
                }
            }
            records.extend(carry_out_change(planned, old));
        }
        records
    }

    /// Carries out changes until none is left, and returns the count of entries that this took.
    pub fn finish_changes(&mut self) -> usize {
        for entry_count in 0..1_000 {
            let summary = self.get_summary();
            self.peak_replica_count = summary
                .nodes
                .iter()
                .map(|(_, count)| *count)
                .fold(self.peak_replica_count, u32::max);
            let records = self.carry_out_changes();
            if records.is_empty() && !self.state.has_plannable_work() {
                assert_eq!(
                    summary.unfinished_change_count, 0,
                    "unfinished changes are never planned"
                );
                return entry_count;
            }
            self.record_epochs(&records);
        }
        panic!("changes are unfinished after 1,000 entries");
    }

    pub fn get_summary(&self) -> ClusterSummary {
        let ConfigAnswer::Summary(summary) = self.state.query(&ConfigQuery::Summary) else {
            panic!("expected a summary")
        };
        summary
    }

    pub fn get_ranges(&self) -> Vec<Epoch> {
        let ConfigAnswer::Ranges(ranges) = self.state.query(&ConfigQuery::Ranges) else {
            panic!("expected ranges")
        };
        ranges
    }

    pub fn query_epochs(&self, query: ConfigQuery) -> Vec<HistoryEntry> {
        let ConfigAnswer::Epochs(entries) = self.state.query(&query) else {
            panic!("expected epochs")
        };
        entries
    }

    pub fn get_replica_count(&self, node: u32) -> u32 {
        self.get_summary().nodes.iter().find(|(entry, _)| entry.info.id == NodeId(node)).unwrap().1
    }

    /// Returns the ratio of the highest replica count to the mean, in the region where it is highest.
    pub fn get_imbalance(&self) -> f64 {
        let mut counts = BTreeMap::<String, Vec<f64>>::new();
        for (entry, count) in self.get_summary().nodes {
            if entry.state == NodeState::Active {
                counts.entry(entry.info.region).or_default().push(count.into());
            }
        }
        let get_ratio = |counts: &Vec<f64>| {
            counts.iter().copied().fold(0.0, f64::max) * counts.len() as f64
                / counts.iter().sum::<f64>()
        };
        counts.values().map(get_ratio).fold(0.0, f64::max)
    }

    /// Returns the largest count of other nodes with which one node shares ranges.
    pub fn get_max_peer_count(&self) -> usize {
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for route in self.state.get_directory().iter_routes() {
            route
                .nodes
                .iter()
                .for_each(|&node| peers.entry(node).or_default().extend(&route.nodes));
        }
        peers.values().map(|nodes| nodes.len() - 1).max().unwrap()
    }

    /// Returns the regions of the members of every range, the configuration log's included.
    pub fn get_member_regions(&self) -> BTreeSet<Vec<&str>> {
        let directory = self.state.get_directory();
        let routes = directory.iter_routes().chain(directory.get_configuration_route());
        let get_region = |&node: &NodeId| directory.get_node(node).unwrap().info.region.as_str();
        routes.map(|route| route.nodes.iter().map(get_region).collect()).collect()
    }

    /// Asserts that every range is on distinct, active nodes in as many regions as possible.
    pub fn assert_valid_placement(&self) {
        let directory = self.state.get_directory();
        let active_nodes = directory.iter_nodes().filter(|entry| entry.state == NodeState::Active);
        let regions: BTreeMap<NodeId, &str> =
            active_nodes.map(|entry| (entry.info.id, &*entry.info.region)).collect();
        let region_count = regions.values().collect::<BTreeSet<_>>().len();
        for route in directory.iter_routes().chain(directory.get_configuration_route()) {
            assert_eq!(
                route.nodes.iter().collect::<BTreeSet<_>>().len(),
                route.nodes.len(),
                "{route:?}"
            );
            let used: BTreeSet<_> =
                route.nodes.iter().map(|node| regions.get(node).expect("an active node")).collect();
            assert_eq!(used.len(), region_count.min(route.nodes.len()), "{route:?} in {regions:?}");
        }
    }
}

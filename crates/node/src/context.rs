//! What every part of a node reads, and the services that each may use.
//!
//! The facts about the node are private, and only their getters are for general use. Each service owns its state.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, Epoch, EpochNumber, LogPosition, NodeId, RangeId};
use epochkv_control::{ClusterVersion, Directory, DirectoryDelta, IntervalMap, NodeState, Route};
use epochkv_kv::MemoryUse;
use smallvec::SmallVec;

use crate::backoff::Backoff;
use crate::clock::deadline_clock::{ClockSources, DeadlineClock};
use crate::clock::durations::Durations;
use crate::clock::second_clock::MAX_GRANT_DURATION_US;
use crate::clock::stamp_history::{HistoryGap, StampHistory, add_abandoned_times};
use crate::clock::wall_clock::AbandonedTimes;
use crate::clock::wall_clock::{MAX_REPLICA_COUNT, WallClock};
use crate::events::{Events, RoutePosition};
use crate::flat_intervals::FlatIntervals;
use crate::format::{FrameKind, LogRecord, Metadata, NodeCondition, RelayPath, TransactionMessage};
use crate::log_buffer::LogBuffer;
use crate::memory::Capacity;
use crate::memory::LogBacklogs;
use crate::network::{Links, TransactionBuffers};
use crate::outbox::Outbox;
use crate::overlay::{MAX_HOP_COUNT, Overlay};
use crate::proposal_streams::ProposalStreams;
use crate::{LocalReadStatus, NodeConfig, OutgoingFrame, ReadFallback, ReadMode, Settings, Time};

/// The time after which messages take another path. It is no divisor of the intervals at which they are repeated.
const ROTATION_INTERVAL_US: u64 = 1_300_000;

/// A [`Route`] without its interval.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyRoute<'a> {
    pub range: RangeId,
    pub number: EpochNumber,
    pub nodes: &'a [NodeId],
}

impl<'a> From<&'a Route> for KeyRoute<'a> {
    fn from(route: &'a Route) -> Self {
        Self { range: route.range, number: route.number, nodes: &route.nodes }
    }
}

#[derive(Debug)]
pub(crate) struct NodeContext {
    pub links: Links,
    pub streams: ProposalStreams,
    pub log: LogBuffer,
    pub log_backlogs: LogBacklogs,
    pub outbox: Outbox,
    pub events: Events,
    pub backoff: Backoff,
    pub transaction_buffers: TransactionBuffers,
    pub durations: Durations,
    pub deadline_clock: DeadlineClock,
    config: NodeConfig,
    boot: BootId,
    booted_at_us: u64,
    now: Time,
    wall_clock: WallClock,
    metadata: Metadata,
    directory: Directory,
    /// The content of the [`KeyRoute`] of each key in `directory`.
    flat_routes: FlatIntervals<(RangeId, EpochNumber, SmallVec<[NodeId; 6]>)>,
    /// The routes that peers have reported since the directory last changed.
    route_hints: IntervalMap<Route>,
    overlay: Overlay,
    capacity: Capacity,
    is_leaving: bool,
    is_slow: bool,
    is_stalling: bool,
    /// The log position whose sync makes this boot's `grants_local_reads` durable.
    grant_record_position: Option<LogPosition>,
    counters: BTreeMap<&'static str, u64>,
}

/// The getters.
impl NodeContext {
    pub fn get_own_id(&self) -> NodeId {
        self.config.info.id
    }

    pub fn get_boot(&self) -> BootId {
        self.boot
    }

    pub fn get_config(&self) -> &NodeConfig {
        &self.config
    }

    pub fn get_settings(&self) -> &Settings {
        &self.config.settings
    }

    /// Returns the monotonic time. It is strictly higher after each flush even if the clock stands still, so comparing two
    /// values shows which event came first.
    pub fn get_time_us(&self) -> u64 {
        self.now.monotonic_us
    }

    pub fn get_boot_time_us(&self) -> u64 {
        self.booted_at_us
    }

    /// Returns this node's own Unix time, which may be wrong.
    pub fn get_wall_ms(&self) -> u64 {
        self.now.wall_ms
    }

    pub fn get_wall_clock(&self) -> &WallClock {
        &self.wall_clock
    }

    pub fn get_metadata(&self) -> &Metadata {
        &self.metadata
    }

    pub fn get_directory(&self) -> &Directory {
        &self.directory
    }

    /// Returns the latest known route of `key`: the directory's, or a peer's hint.
    pub fn find_route(&self, key: &[u8]) -> Option<&Route> {
        let routes = self.route_hints.find(key).into_iter().chain(self.directory.find_route(key));
        routes.max_by_key(|route| route.number)
    }

    /// Like [`Self::find_route`], from a flat copy. Each replica needs this for every other key of a transaction.
    pub fn find_key_route(&self, key: &[u8]) -> Option<KeyRoute<'_>> {
        let iter_segments = || {
            self.directory.iter_route_segments().map(|(keys, route)| {
                (keys, (route.range, route.number, SmallVec::from_slice(&route.nodes)))
            })
        };
        let segment_count = self.directory.get_route_segment_count();
        let Some(listed) = self.flat_routes.find(key, segment_count, iter_segments) else {
            return self.find_route(key).map(KeyRoute::from);
        };
        let listed = listed.map(|&(range, number, ref nodes)| KeyRoute { range, number, nodes });
        let hint = self.route_hints.find(key).map(KeyRoute::from);
        hint.into_iter().chain(listed).max_by_key(|route| route.number)
    }

    pub fn get_route_position(&self, key: &[u8]) -> RoutePosition {
        if let Some(route) = self.find_route(key) {
            return RoutePosition::Within(route.range);
        }
        let later_keys = epochkv_consensus::KeyInterval { start: key.to_vec().into(), end: None };
        RoutePosition::Before(
            self.route_hints.iter_overlapping(&later_keys).next().map(|(_, route)| route.range),
        )
    }

    pub fn get_overlay(&self) -> &Overlay {
        &self.overlay
    }

    /// See [`Overlay::select_next_hop`].
    pub fn select_next_hop(&self, target: NodeId, rotation: usize) -> Option<NodeId> {
        // A message would wait for the address, and then open a link to a node that may be no neighbor.
        let has_address = self.directory.get_node(target).is_some()
            || self.config.seeds.contains(&target)
            || self.links.find_peer(target).is_some_and(|peer| peer.get_boot().is_some());
        self.overlay.select_next_hop(target, rotation, &self.links).filter(|_| has_address)
    }

    /// Like [`Self::select_next_hop`], but takes a longer path if the relays of the shortest ones have failed.
    pub fn select_hop_or_detour(&self, path: &RelayPath) -> Option<NodeId> {
        // Neighborhood is not symmetric, so a link that the target has opened may be the only path to it.
        let is_linked =
            |&node: &NodeId| self.links.find_peer(node).is_some_and(|peer| peer.is_reachable());
        self.select_next_hop(path.target, path.rotation.into())
            .or(Some(path.target).filter(is_linked))
            .or_else(|| self.overlay.select_detour(path, &self.links))
    }

    /// Returns a relay for a `path` whose target this node suspects, because only their link may have failed. A node that
    /// shares a range with the target is best, since it has an open link to it.
    fn select_bypass(&self, path: &RelayPath) -> Option<NodeId> {
        let members =
            self.iter_assigned_routes(path.target).next().map_or(&[][..], |route| &route.nodes);
        let relays = Vec::from_iter(members.iter().copied().filter(|&node| {
            self.is_usable_peer(node) && self.select_next_hop(node, 0) == Some(node)
        }));
        let relay = usize::from(path.rotation).checked_rem(relays.len()).map(|index| relays[index]);
        relay.or_else(|| self.overlay.select_detour(path, &self.links))
    }

    /// Returns the path of a new message to `target`.
    pub fn create_relay_path(&self, target: NodeId) -> RelayPath {
        let rotation = (self.get_time_us() / ROTATION_INTERVAL_US) as u8;
        RelayPath { target, remaining_hop_count: MAX_HOP_COUNT, rotation }
    }

    pub fn get_capacity(&self) -> &Capacity {
        &self.capacity
    }

    /// Returns whether the node is handing its epochs over.
    pub fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    /// Returns whether the node stalls much more than its peers. It then votes and catches up only for a majority.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// Returns whether `node`, which may be this one, has recently reported stalls or slow syncs.
    pub fn is_stalling(&self, node: NodeId) -> bool {
        match self.links.find_peer(node) {
            _ if node == self.get_own_id() => self.is_stalling,
            peer => peer.is_some_and(|peer| peer.get_assessment().is_stalling),
        }
    }

    pub fn get_counters(&self) -> &BTreeMap<&'static str, u64> {
        &self.counters
    }

    /// Returns the highest version whose content this node may propose, send and write. It never falls within a boot.
    ///
    /// It may lag behind the cluster's, so a state machine must never read it: replicas would diverge.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.metadata.format_version
    }

    /// Returns whether this node's release supports a higher version than the cluster has.
    pub fn awaits_version_rise(&self) -> bool {
        self.get_cluster_version() < self.config.supported_version
    }

    /// Returns whether this node answers reads from a lease while it leads.
    pub fn has_lease_reads(&self) -> bool {
        self.config.settings.reads == ReadMode::Lease && self.config.info.has_host()
    }

    /// Returns whether the node has `reads = "bounded-clock"`, whatever the state of its clock.
    pub fn has_local_reads(&self) -> bool {
        self.config.settings.reads == ReadMode::BoundedClock
    }

    /// See [`epochkv_consensus::Environment::grants_local_reads`].
    pub fn grants_local_reads(&self) -> bool {
        self.has_local_reads() || self.metadata.extension.grants_local_reads
    }

    pub fn find_local_read_status(&self) -> Option<LocalReadStatus> {
        let status =
            self.has_local_reads().then(|| self.links.get_local_read_status(self.get_time_us()))?;
        let missing_host = (!self.config.info.has_host()).then_some(ReadFallback::NoHost);
        Some(LocalReadStatus { fallback: missing_host.or(status.fallback), ..status })
    }

    /// Returns whether an operator has fenced `node`.
    pub fn is_lost(&self, node: NodeId) -> bool {
        self.metadata.lost_nodes.contains(&node)
            || self.directory.get_node(node).is_some_and(|entry| entry.state == NodeState::Lost)
    }

    /// Returns the region of `node`, or the empty string if the directory lacks it.
    pub fn get_region(&self, node: NodeId) -> &str {
        self.directory.get_node(node).map_or("", |entry| &entry.info.region)
    }

    /// Iterates over the routes that include `node`, that of the configuration log too.
    pub fn iter_assigned_routes(&self, node: NodeId) -> impl Iterator<Item = &Route> {
        let routes = self.directory.iter_routes().chain(self.directory.get_configuration_route());
        routes.filter(move |route| route.nodes.contains(&node))
    }

    /// Returns whether the configuration log has recorded successors for all of `epoch`'s keys that make this node's
    /// replica of it unnecessary: other ranges, or this range without this node.
    pub fn is_recorded_elsewhere(&self, epoch: &Epoch) -> bool {
        let replaces = |route: &Route| match route.range == epoch.range {
            true => route.number >= epoch.route_number && !route.nodes.contains(&self.get_own_id()),
            false => route.number > epoch.number,
        };
        if epoch.range == RangeId::CONFIGURATION {
            return self.directory.get_configuration_route().is_some_and(replaces);
        }
        let mut routes = self.directory.iter_overlapping_routes(&epoch.interval);
        routes.all(replaces) && self.directory.find_unrouted_key(&epoch.interval).is_none()
    }

    /// Returns a sort key that puts nearer nodes first.
    pub fn get_distance(&self, node: NodeId) -> (bool, u32) {
        self.links.get_distance(node, &self.config.info.region, &self.directory)
    }

    /// Returns whether `node` is another node that may answer a request.
    pub fn is_usable_peer(&self, node: NodeId) -> bool {
        node != self.get_own_id() && !self.links.is_suspected(node) && !self.is_lost(node)
    }
}

/// The changes.
impl NodeContext {
    pub fn new(
        mut config: NodeConfig,
        boot: BootId,
        now: Time,
        metadata: Metadata,
        log: LogBuffer,
    ) -> Self {
        let now = Time { monotonic_us: now.monotonic_us.max(1), ..now };
        config.settings.policy.has_local_reads = config.settings.reads == ReadMode::BoundedClock;
        Self {
            links: Links::new(config.info.id, boot, &config.settings),
            streams: ProposalStreams::new(config.info.id, boot),
            log,
            outbox: Outbox::default(),
            events: Events::default(),
            backoff: Backoff::default(),
            transaction_buffers: TransactionBuffers::default(),
            config,
            boot,
            booted_at_us: now.monotonic_us,
            log_backlogs: LogBacklogs::default(),
            durations: Durations::default(),
            deadline_clock: DeadlineClock::default(),
            now,
            wall_clock: WallClock::default(),
            metadata,
            directory: Directory::default(),
            flat_routes: FlatIntervals::default(),
            route_hints: IntervalMap::default(),
            overlay: Overlay::default(),
            capacity: Capacity::default(),
            is_leaving: false,
            is_slow: false,
            is_stalling: false,
            grant_record_position: None,
            counters: BTreeMap::new(),
        }
    }

    pub fn count_event(&mut self, name: &'static str) {
        *self.counters.entry(name).or_default() += 1;
    }

    /// Returns the next node of `path` and counts that hop, unless the path has ended or that node is unusable.
    pub fn advance_relay_path(&mut self, path: &mut RelayPath) -> Option<NodeId> {
        let mut node = self.select_hop_or_detour(path)?;
        if self.links.is_suspected(node) && !self.is_lost(node) && path.remaining_hop_count > 1 {
            node = self.select_bypass(path)?;
        }
        if path.remaining_hop_count == 0 || !self.is_usable_peer(node) {
            return None;
        }
        path.remaining_hop_count -= 1;
        self.links.monitor_peer(node, self.get_time_us());
        Some(node)
    }

    /// Sends `message` to any `target`, which may be this node, at the end of the flush. It waits for no sync, and may
    /// be lost. The cluster version must be at least 5.
    pub fn send_transaction_message(&mut self, target: NodeId, message: &TransactionMessage) {
        self.transaction_buffers.push_message(target, message);
    }

    pub fn advance_time(&mut self, elapsed_us: u64, wall_ms: u64) {
        self.now = Time { monotonic_us: self.now.monotonic_us + elapsed_us, wall_ms };
        self.deadline_clock.record_own_time(self.now);
    }

    pub fn set_slow(&mut self, is_slow: bool) {
        self.is_slow = is_slow;
    }

    pub fn set_stalling(&mut self, is_stalling: bool) {
        self.is_stalling = is_stalling;
    }

    pub fn begin_leaving(&mut self) {
        self.is_leaving = true;
    }

    /// Takes the metadata of a record that is being replayed.
    pub fn replay_metadata(&mut self, metadata: Metadata) {
        self.deadline_clock.restore_steps(&metadata.extension.unsettled_steps);
        self.metadata = metadata;
    }

    /// Starts from the node list that the replayed metadata holds.
    pub fn restore_directory(&mut self) {
        self.directory = self.metadata.directory.clone();
        self.flat_routes = FlatIntervals::default();
        self.rebuild_overlay();
        let nodes = self.directory.iter_nodes();
        self.outbox
            .push_addresses(nodes.map(|entry| (entry.info.id, entry.info.peer_address.clone())));
    }

    /// Changes the metadata and logs it. Nothing else changes it while the node runs.
    pub fn update_metadata(&mut self, update: impl FnOnce(&mut Metadata)) {
        let (cluster_id, version) = (self.metadata.cluster_id, self.metadata.format_version);
        update(&mut self.metadata);
        let Metadata { cluster_id: new_id, format_version: new_version, .. } = self.metadata;
        assert!(
            cluster_id.is_none() || cluster_id == new_id,
            "cluster_id {cluster_id:?} becomes {new_id:?}"
        );
        assert!(version <= new_version, "cluster version {version} falls to {new_version}");
        self.log_metadata();
    }

    pub fn log_metadata(&mut self) {
        // Each boot and each rise of the version passes here before it produces a record or a frame.
        self.log.set_cluster_version(self.get_cluster_version());
        self.links.set_cluster_version(self.get_cluster_version());
        if self.get_cluster_version() >= ClusterVersion::V6 {
            self.metadata.extension.cluster_name = Some(self.config.cluster_name.clone());
        }
        self.log.append_record(&LogRecord::Metadata(Box::new(self.metadata.clone())));
    }

    /// Raises the version to `version`. Its record precedes all content of that version in the log.
    pub fn adopt_cluster_version(&mut self, version: ClusterVersion) {
        if version > self.get_cluster_version() {
            tracing::info!(cluster_version = version.0, "the cluster version has risen");
            self.update_metadata(|metadata| metadata.format_version = version);
        }
    }

    /// Merges `delta` into the directory. Returns whether the node list or the configuration log's route has changed.
    pub fn apply_directory_delta(&mut self, delta: DirectoryDelta) -> bool {
        let old_version = self.directory.get_version();
        if delta.iter_routes().next().is_some() {
            self.flat_routes = FlatIntervals::default();
        }
        self.directory.apply_delta(delta);
        if self.directory.get_version() > old_version {
            self.route_hints = IntervalMap::default();
        }
        let (known, directory) = (&self.metadata.directory, &self.directory);
        let changed =
            directory.iter_nodes().filter(|entry| known.get_node(entry.info.id) != Some(entry));
        let addresses: Vec<_> =
            changed.map(|entry| (entry.info.id, entry.info.peer_address.clone())).collect();
        let has_changed = !addresses.is_empty()
            || known.get_configuration_route() != directory.get_configuration_route();
        if has_changed {
            let node_list = directory.without_key_routes();
            self.outbox.push_addresses(addresses);
            self.update_metadata(|metadata| metadata.directory = node_list);
            self.rebuild_overlay();
        }
        has_changed
    }

    pub fn add_route_hints(&mut self, routes: Vec<Route>) {
        for route in routes {
            self.route_hints.insert(&route.interval.clone(), route.number.0, route);
        }
    }

    fn rebuild_overlay(&mut self) {
        let width = self.config.settings.overlay_width;
        self.overlay = Overlay::new(self.get_own_id(), &self.directory, width);
    }

    pub fn monitor_failed_neighbors(&mut self) {
        self.overlay.monitor_failed_neighbors(&mut self.links, self.now.monotonic_us);
    }

    /// A node without replicas compares its clock with those of as many nodes as a range has members, and has no time until
    /// it knows them. Otherwise its own clock would decide, and could expire new request IDs.
    pub fn update_wall_clock(&mut self, has_replicas: bool) {
        let route = self.directory.get_configuration_route();
        if !has_replicas && route.is_none() {
            return;
        }
        let mut sources = Vec::new();
        if !has_replicas || self.wall_clock.get_cluster_time_ms(self.now.monotonic_us).is_none() {
            // A learner's range peers send it nothing unless it asks.
            sources.extend(self.links.iter_range_peers().map(|(node, _)| node));
            let members = route.map_or(&[][..], |route| &route.nodes);
            sources.extend(self.overlay.list_clock_sources(members, &self.links));
        }
        self.links.set_clock_sources(sources, self.now.monotonic_us);
        let (settling_ms, fullness) =
            (self.config.settings.clock_settling_ms, self.capacity.get_fullness());
        let replica_count = route.map(|route| route.nodes.len());
        self.wall_clock.handle_tick(&self.links, self.now, replica_count, settling_ms, fullness);
        self.update_deadline_clock();
        let time = self.wall_clock.take_stamp_time(self.now.monotonic_us);
        self.update_stamp_history(|history| history.advance_time(time?));
        if let Some(time) = time {
            self.update_history_gap(time.time_s);
        }
        let times = self.wall_clock.take_abandoned_times(self.now.monotonic_us);
        if let Some(times) = times {
            self.update_metadata(|metadata| match times {
                AbandonedTimes::AfterForwardJump(times) => add_abandoned_times(
                    &mut metadata.extension.stamp_history.abandoned_times,
                    times,
                ),
                AbandonedTimes::BeforeBackwardStep(times) => {
                    add_abandoned_times(&mut metadata.extension.times_before_backward_steps, times)
                }
            });
        }
    }

    fn update_deadline_clock(&mut self) {
        let (now_us, route) = (self.now.monotonic_us, self.directory.get_configuration_route());
        let members = route.map_or(&[][..], |route| &route.nodes);
        let (mut nodes, mut round_trip_us) = (Vec::new(), 0);
        for (node, peer) in self.links.iter_clock_peers() {
            nodes.push(node);
            let usual_us = peer.get_round_trip_us().filter(|_| !peer.is_suspected());
            round_trip_us = round_trip_us.max(usual_us.unwrap_or(0));
            if let Some(reading) = peer.find_gossip_reading(now_us) {
                self.deadline_clock.record_gossip(node, reading, now_us);
            }
        }
        let replica_count = route.map_or(MAX_REPLICA_COUNT, |route| route.nodes.len());
        let supports_probes = self.get_cluster_version() >= ClusterVersion::V6;
        if supports_probes {
            let others = self.overlay.get_deadline_clock_sources();
            // The overlay is empty while the node list lacks this node.
            nodes.extend(if others.is_empty() { members } else { others });
        }
        nodes.retain(|&node| node != self.get_own_id() && !self.is_lost(node));
        nodes.sort_unstable();
        nodes.dedup();
        let min_quorum_size = replica_count.min(nodes.len() + 1) / 2 + 1;
        let settling_ms = self.config.settings.clock_settling_ms;
        let sources =
            ClockSources { nodes, supports_probes, min_quorum_size, round_trip_us, settling_ms };
        self.deadline_clock.record_own_time(self.now);
        self.deadline_clock.set_sources(sources, now_us);
        let saved_steps = &self.metadata.extension.unsettled_steps;
        if supports_probes
            && let Some(steps) = self.deadline_clock.find_steps_to_save(saved_steps, now_us)
        {
            self.update_metadata(|metadata| metadata.extension.unsettled_steps = steps);
        }
    }

    /// Adds the probes of the [`DeadlineClock`], and the frames of the other clocks, to `frames`.
    pub fn build_clock_frames(&mut self, frames: &mut Vec<OutgoingFrame>) {
        let (cluster_id, now_us) = (self.metadata.cluster_id, self.now.monotonic_us);
        for &node in self.deadline_clock.take_probes(now_us) {
            let probe = FrameKind::TimeProbe { boot: self.boot, sent_at_us: now_us };
            self.links.send_time_frame(node, probe);
        }
        self.links.build_clock_frames(cluster_id, now_us, frames);
    }

    fn find_history_gap(&self, now_s: u32) -> HistoryGap {
        let is_gone = |state| matches!(state, NodeState::Removed | NodeState::Lost);
        let gone_count = self.directory.iter_nodes().filter(|entry| is_gone(entry.state)).count();
        let empty_boot = (self.metadata.log_id == self.boot.0).then_some(self.boot);
        let previous = self.metadata.extension.history_gap;
        HistoryGap::advance_time(previous, now_s, empty_boot, gone_count as u32)
    }

    fn update_history_gap(&mut self, now_s: u32) {
        let gap = self.find_history_gap(now_s);
        let previous = self.metadata.extension.history_gap.replace(gap);
        // An earlier time can wait for the next record, because the stored one only refuses more removals.
        if previous.is_none_or(|previous| previous.time_s < gap.time_s) {
            self.log_metadata();
        }
    }

    /// Notes that this node is about to stamp a permanent request ID.
    pub fn record_stamp(&mut self) {
        let time = self.wall_clock.get_stamp_time(self.now.monotonic_us);
        self.update_stamp_history(|history| history.record_stamp(time?));
    }

    fn update_stamp_history(&mut self, update: impl FnOnce(&StampHistory) -> Option<StampHistory>) {
        if let Some(history) = update(&self.metadata.extension.stamp_history) {
            self.update_metadata(|metadata| metadata.extension.stamp_history = history);
        }
    }

    /// Returns the Unix time of a majority of the clocks, or this node's own until they have reported.
    pub fn get_cluster_time_ms(&self) -> u64 {
        self.wall_clock.get_cluster_time_ms(self.now.monotonic_us).unwrap_or(self.now.wall_ms)
    }

    /// Notes that some range treats the request IDs that expire at the Unix seconds `times` as expired.
    pub fn record_expired_times(&mut self, times: std::ops::Range<u32>) {
        self.wall_clock.expired_times.insert_interval(times);
    }

    /// Runs at each tick. Local reads start once a later boot would honour their grants, whatever its settings.
    pub fn update_local_reads(&mut self) {
        let now_us = self.get_time_us();
        if !self.has_local_reads() {
            if self.grants_local_reads() && now_us > self.booted_at_us + MAX_GRANT_DURATION_US {
                self.update_metadata(|metadata| metadata.extension.grants_local_reads = false);
            }
            return;
        }
        if self.grant_record_position.is_none() && self.get_cluster_version() >= ClusterVersion::V5
        {
            self.update_metadata(|metadata| metadata.extension.grants_local_reads = true);
            self.grant_record_position = Some(self.log.get_appended_position());
        }
        if self
            .grant_record_position
            .is_some_and(|position| position <= self.log.get_synced_position())
        {
            self.links.start_local_reads();
            self.links.update_local_reads(self.streams.measure_delays(&self.links), now_us);
        }
    }

    pub fn select_second_clock(&mut self) {
        // Nothing shows that a node without a `host` does not freeze together with the other one.
        if !self.config.info.has_host() {
            return;
        }
        self.links.select_second_clock(
            &self.config.info,
            self.overlay.get_neighbors(),
            &self.directory,
            self.now.monotonic_us,
        );
    }

    /// Takes a time of the monotonic clock of `node`, which can show that this machine was suspended.
    #[inline]
    pub fn record_peer_time(&mut self, node: NodeId, boot: BootId, sent_at_us: u64) {
        if self.deadline_clock.record_heartbeat(node, boot, sent_at_us, self.now.monotonic_us) {
            self.outbox.duration_writes.resumed_at_us = Some(self.now.monotonic_us);
        }
    }

    pub fn handle_clock_frame(&mut self, sender: NodeId, kind: FrameKind) {
        let Time { monotonic_us: now_us, wall_ms } = self.now;
        match kind {
            FrameKind::TimeProbe { boot: prober_boot, sent_at_us: probed_at_us } => {
                // Any node can be asked for the remaining time of the prober's keys.
                self.deadline_clock.request_time(now_us);
                let (boot, monotonic_us) = (self.boot, now_us);
                let reading = FrameKind::TimeReading {
                    prober_boot,
                    probed_at_us,
                    boot,
                    monotonic_us,
                    wall_ms,
                    steps: self.deadline_clock.list_unsettled_steps(now_us),
                    history: self.deadline_clock.find_step_history(now_us),
                };
                self.links.send_time_frame(sender, reading);
            }
            FrameKind::TimeReading {
                prober_boot,
                probed_at_us,
                boot,
                monotonic_us,
                wall_ms,
                steps,
                history,
            } => {
                if prober_boot == self.boot && probed_at_us <= now_us {
                    let time = Time { monotonic_us, wall_ms };
                    self.deadline_clock.record_unsettled_steps(
                        &steps,
                        (sender, boot),
                        probed_at_us,
                        time,
                        now_us,
                    );
                    self.record_peer_time(sender, boot, monotonic_us);
                    self.deadline_clock.record_answer((sender, boot), probed_at_us, time, now_us);
                    self.deadline_clock.record_step_history(history, &steps, probed_at_us, now_us);
                }
            }
            kind => self.links.handle_clock_frame(sender, kind, &self.config.info, now_us),
        }
    }

    /// Takes the total of this node's replicas. Returns whether that has changed the fullness.
    pub fn record_memory_use(&mut self, memory: MemoryUse) -> bool {
        let has_changed = self.capacity.record_memory_use(memory, &self.config.settings);
        // A shrinking exemption is not logged: a restart shrinks it again.
        let exempt_bytes = self.capacity.get_restart_exemption_bytes();
        let get_phase = |byte_count| (byte_count == 0, byte_count == u64::MAX);
        if get_phase(exempt_bytes) != get_phase(self.metadata.extension.exempt_record_bytes) {
            self.update_metadata(|metadata| metadata.extension.exempt_record_bytes = exempt_bytes);
        }
        has_changed
    }

    /// See [`Capacity::exempt_records`].
    pub fn exempt_records(&mut self, record_bytes: u64) {
        self.capacity.exempt_records(record_bytes);
    }

    pub fn set_receiving_exempt_records(&mut self, is_receiving: bool) {
        self.capacity.set_receiving_exempt_records(is_receiving);
    }

    pub fn set_disk_full(&mut self, is_full: bool) {
        self.capacity
            .reserve_log_space(self.log.get_next_position(), self.log.get_retained_bytes());
        self.capacity.set_disk_full(is_full);
    }

    /// See [`Capacity::record_disk_headroom`].
    pub fn record_disk_headroom(&mut self, headroom_bytes: u64) {
        self.capacity.record_disk_headroom(headroom_bytes);
    }

    /// See [`Capacity::record_resident_memory`].
    pub fn record_resident_memory(&mut self, resident_bytes: u64, limit_bytes: u64) {
        self.capacity.record_resident_memory(resident_bytes, limit_bytes);
    }

    pub fn set_finishing_rebuild(&mut self, is_finishing: bool) {
        self.capacity.set_finishing_rebuild(is_finishing);
    }

    pub fn record_free_disk_space(&mut self, free_bytes: u64) {
        self.capacity.record_free_disk_space(free_bytes);
    }

    /// See [`Capacity::grant_urgent_share`].
    pub fn grant_urgent_share(&mut self, id: RangeId) {
        self.capacity.grant_urgent_share(id);
    }

    /// See [`Capacity::reserve_image_space`].
    pub fn reserve_image_space(&mut self, size: u64) {
        self.capacity.reserve_image_space(size);
    }

    /// See [`Capacity::release_image_space`].
    pub fn release_image_space(&mut self, size: u64) {
        self.capacity.release_image_space(size);
    }

    /// See [`Capacity::record_installed_image`]. The installation is part of the next batch.
    pub fn record_installed_image(&mut self, id: RangeId, size: u64) {
        self.capacity.record_installed_image(id, self.log.get_next_position(), size);
    }

    /// See [`Capacity::record_checkpoint`].
    pub fn record_checkpoint(&mut self, target: LogPosition) {
        self.capacity.record_checkpoint(target);
    }

    /// See [`Capacity::record_snapshot_file`].
    pub fn record_snapshot_file(&mut self, id: RangeId, position: LogPosition) {
        self.capacity.record_snapshot_file(id, position);
    }

    /// Returns whether the disk is too full for a new replica of range `id`. The configuration log is small, and
    /// freeing a disk may need it.
    pub fn lacks_disk_space(&self, id: RangeId) -> bool {
        self.capacity.is_disk_full() && id != RangeId::CONFIGURATION
    }

    pub fn record_exhausted_peer(&mut self, node: NodeId) {
        self.capacity.record_exhausted_peer(node, self.now.monotonic_us);
    }

    pub fn exchange_fullness(&mut self) {
        self.capacity.exchange_fullness(&mut self.links, self.now.monotonic_us);
    }

    pub fn send_gossip(&mut self) {
        let condition = NodeCondition {
            directory_version: self.directory.get_version(),
            is_full: self.capacity.is_reported_full(),
            is_leaving: self.is_leaving,
            ..NodeCondition::default()
        };
        let mut receivers =
            self.links.send_gossip(condition, self.now.wall_ms, self.now.monotonic_us);
        // A node generates IDs for the ranges that it does not hold too, also if it shares none with their members.
        if self.wall_clock.expired_times.restart_flood_timer(self.now.monotonic_us) {
            receivers.extend(
                self.overlay.get_neighbors().iter().filter(|&&node| self.is_usable_peer(node)),
            );
        }
        for times in self.wall_clock.iter_future_expired_times(self.now.monotonic_us) {
            let message = crate::format::PeerMessage::ExpiredTimes(times);
            receivers.iter().for_each(|&node| self.links.send_message(node, &message));
        }
    }
}

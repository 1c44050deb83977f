//! What operators and the runtime ask of one node.

use epochkv_consensus::{BootId, DiskTrust, Epoch, EpochLog, NodeId, RangeId};
use epochkv_control::{ClusterVersion, ConfigState, Directory, Genesis};
use epochkv_kv::{DeadlineTime, Store};

use crate::OutgoingFrame;
use crate::durability::TrustAssessor;
use crate::encoding::decode_next;
use crate::format::LogRecord;
use crate::format::{FrameHeader, FrameKind, TransactionMessage};
use crate::range::{DurableState, Range, Role, SnapshotTarget, VolatileState};
use crate::state_machine::{Contents, StateMachine};
use crate::{Node, NodeStatus, PauseAction, PeerStatus, ReplicaState, ReplicaStatus};

/// How far the time of a genesis may be ahead of a node's clock. It becomes the first horizon.
const MAX_GENESIS_LEAD_MS: u64 = 20_000;

impl Node {
    /// Changes the short pause of draining for the round of a snapshot. Returns the time until a requested pause starts,
    /// which is longer unless the client `is_admin`.
    pub fn set_drain_pause(
        &mut self,
        snapshot_id: u64,
        action: PauseAction,
        is_admin: bool,
    ) -> u64 {
        let now_us = self.context.get_time_us();
        self.transactions.drain_pause.apply_action(snapshot_id, action, is_admin, now_us)
    }

    /// Sends the arguments of [`Self::set_drain_pause`] to the other members of this node's ranges. So a client pauses a
    /// range's coordinator through any of its replicas. A lost message costs only a round.
    pub fn forward_drain_pause(&mut self, snapshot_id: u64, action: PauseAction, is_admin: bool) {
        if self.context.get_cluster_version() < ClusterVersion::V6 {
            return;
        }
        let (own_id, message) = (
            self.context.get_own_id(),
            TransactionMessage::DrainPause { snapshot_id, action, is_admin },
        );
        for node in self.ranges.iter_members().filter(|&node| node != own_id) {
            self.context.transaction_buffers.push_message(node, &message);
        }
    }

    /// Creates this node's replicas of a new cluster. Every node must get the same `genesis`; repeating it is harmless.
    ///
    /// A genesis below [`ClusterVersion::OLDEST_RUNNING`] gives the replicated state of a migrated cluster, for simulations.
    pub fn initialize(&mut self, genesis: &Genesis) -> Result<(), String> {
        let (own_id, boot) = (self.context.get_own_id(), self.context.get_boot());
        if let Some(cluster_id) = self
            .context
            .get_metadata()
            .cluster_id
            .filter(|&cluster_id| cluster_id != genesis.cluster_id)
        {
            return Err(format!("node {own_id} already belongs to cluster {cluster_id:x}"));
        }
        if self.has_orphaned_data() {
            return Err(crate::describe_orphaned_data(own_id));
        }
        if self.has_held_replicas() {
            return Ok(());
        }
        crate::check_first_installation(own_id, self.cluster_choice.configured_cluster_id)?;
        // Another boot may have voted in the first epochs and lost its disk, so only the named one may create them empty.
        if !genesis.nodes.iter().any(|(info, named_boot)| info.id == own_id && *named_boot == boot)
        {
            return Err(format!("node {own_id} with boot {boot} is not among the initial nodes"));
        }
        let (created_at_ms, wall_ms) = (genesis.created_at_ms, self.context.get_wall_ms());
        if created_at_ms > wall_ms + MAX_GENESIS_LEAD_MS {
            return Err(format!(
                "created_at_ms {created_at_ms} is ahead of node {own_id}'s clock {wall_ms}; synchronize the clocks"
            ));
        }
        let (version, supported_version) =
            (genesis.cluster_version, self.context.get_config().supported_version);
        if version > supported_version {
            return Err(format!(
                "cluster_version {version} is above node {own_id}'s supported version {supported_version}"
            ));
        }
        crate::check_genesis_seeds(genesis, own_id, &self.context.get_config().seeds)?;
        genesis.validate().map_err(|error| error.to_string())?;
        self.context.update_metadata(|metadata| {
            (metadata.cluster_id, metadata.trust) = (Some(genesis.cluster_id), DiskTrust::Trusted);
            // An empty node may have received a late declaration that was meant for an earlier cluster.
            metadata.lost_nodes.clear();
        });
        self.context.adopt_cluster_version(version);

        let (configuration, epochs) = ConfigState::from_genesis(genesis);
        self.configuration.apply_genesis(
            configuration.get_directory(),
            &mut self.ranges,
            &mut self.context,
        );
        for epoch in epochs.into_iter().filter(|epoch| epoch.find_member(own_id).is_some()) {
            let horizon_s = (created_at_ms / 1000) as u32;
            let contents = match epoch.range {
                RangeId::CONFIGURATION => Contents::Configuration(Box::new(configuration.clone())),
                _ if version >= ClusterVersion::V2 => {
                    Contents::Keys(Store::create_first(horizon_s))
                }
                _ => Contents::Keys(Store::new(0)),
            };
            self.create_first_replica(epoch, StateMachine { contents, horizon_s });
        }
        // The first requests need not wait for a tick if the node has no other clock to wait for.
        self.ranges.refresh_totals();
        self.update_range_peers();
        self.context.update_wall_clock(self.has_held_replicas());
        Ok(())
    }

    fn has_held_replicas(&self) -> bool {
        self.ranges.iter().next().is_some() || !self.ranges.removed.is_empty()
    }

    fn has_orphaned_data(&self) -> bool {
        self.context.get_metadata().cluster_id.is_none()
            && (self.has_held_replicas() || self.set_aside_files.has_files())
    }

    fn create_first_replica(&mut self, epoch: Epoch, state: StateMachine) {
        let (id, trust, context) = (epoch.range, DiskTrust::Trusted, &mut self.context);
        let log = EpochLog::new(epoch, state.horizon_s);
        let durable = DurableState {
            state: state.into(),
            unrecorded: Vec::new(),
            is_copy: false,
            named_boots: Default::default(),
            restarts: None,
        };
        let mut range =
            Range::new(log, durable, trust, VolatileState::new(context.get_time_us()), context);
        range.export_snapshot(SnapshotTarget::Disk { since_s: None }).for_each(|part| {
            context.log.append_record(&LogRecord::SnapshotPart { range: id, part })
        });
        range.data.log_record(&LogRecord::Install { range: id, trust, kept: Vec::new() }, context);
        self.ranges.insert(range);
        self.open_range(id, false);
    }

    /// Fences `node` permanently, and counts that as its answer in every switch. It needs no configuration log.
    pub fn declare_lost(&mut self, node: NodeId) {
        if !self.context.get_metadata().lost_nodes.contains(&node) {
            self.context.update_metadata(|metadata| metadata.lost_nodes.extend([node]));
            self.wake_ranges();
        }
    }

    /// Takes an operator's word on the directory that `boot` found: it `is_restored` from an older copy, or it is not.
    /// The replicas become unusable or trusted.
    ///
    /// The trust of a replica is not logged, so a restart may withdraw it.
    pub fn confirm_directory(&mut self, boot: BootId, is_restored: bool) -> Result<(), String> {
        self.check_boot(boot)?;
        TrustAssessor::new(&mut self.ranges, &mut self.context).confirm_directory(is_restored);
        self.wake_ranges();
        Ok(())
    }

    /// Takes an operator's word that the invalid last frame of the log, which `boot` or an earlier one has dropped, was
    /// never synced. [`Self::confirm_directory`] then also trusts the replicas that may lack it.
    pub fn accept_dropped_frame(&mut self, boot: BootId) -> Result<(), String> {
        self.check_boot(boot)?;
        self.context
            .update_metadata(|metadata| metadata.extension.log_ends.dropped_frame_boot = None);
        Ok(())
    }

    /// Notes that the data directory has run on another machine, where the original may still match its marker.
    pub fn report_moved_directory(&mut self) {
        self.context.count_event("directory_moved");
    }

    /// Notes the operator's statement that the original of a moved directory is emptied.
    pub fn report_emptied_original(&mut self) {
        self.context.count_event("original_emptied");
    }

    /// Returns whether [`Self::report_moved_directory`] was called, and [`Self::report_emptied_original`] was not.
    pub fn has_moved_directory(&self) -> bool {
        let counters = self.context.get_counters();
        counters.contains_key("directory_moved") && !counters.contains_key("original_emptied")
    }

    fn check_boot(&self, boot: BootId) -> Result<(), String> {
        let (own_id, own_boot) = (self.context.get_own_id(), self.context.get_boot());
        match boot == own_boot {
            true => Ok(()),
            false => {
                Err(format!("node {own_id} has restarted: it has boot {own_boot}, not {boot}"))
            }
        }
    }

    /// Starts to leave every epoch, so that the process can stop without stalling a request.
    pub fn begin_handover(&mut self) {
        self.context.begin_leaving();
        self.wake_ranges();
    }

    /// Returns whether no request is in flight, and [`Self::has_left_epochs`].
    pub fn is_handed_over(&self) -> bool {
        self.requests.get_count() + self.expiry.count_requests(&self.context) == 0
            && self.has_left_epochs()
    }

    /// Returns whether no epoch that could do without this node still names it.
    pub fn has_left_epochs(&self) -> bool {
        let can_leave = |range: &Range| {
            let others = range.iter_other_nodes(range.get_epoch().get_named_members());
            let is_staying =
                |&node: &NodeId| crate::range::RangeData::find_boot(node, &self.context).is_some();
            others.filter(is_staying).count() >= range.get_epoch().get_quorum_size()
        };
        !self
            .ranges
            .iter()
            .any(|range| range.get_role().find_named_index().is_some() && can_leave(range))
    }

    /// Sets the processes that the transport rejects for their node ID. This process may be one of them.
    pub fn set_duplicate_processes(&mut self, processes: Vec<crate::DuplicateProcess>) {
        let own = &self.context.get_config().info;
        let is_own = |process: &crate::DuplicateProcess| {
            process.node == own.id && process.peer_address == own.peer_address
        };
        self.configuration.set_duplicate(processes.iter().any(is_own));
        self.duplicate_processes = processes;
    }

    /// Sets whether writes that could grow the data are refused for lack of disk space.
    pub fn set_disk_full(&mut self, is_full: bool) {
        self.context.set_disk_full(is_full);
    }

    /// Takes the free disk space beyond the size at which the disk is full. It limits the replicas that move here.
    pub fn record_disk_headroom(&mut self, headroom_bytes: u64) {
        // Checkpoints free the obsolete bytes of snapshot files as the replicas arrive.
        self.context.record_disk_headroom(self.checkpointer.record_disk_headroom(headroom_bytes));
    }

    /// Takes the resident memory of the process and its limit. The node counts as full before it reaches that limit.
    pub fn record_resident_memory(&mut self, resident_bytes: u64, limit_bytes: u64) {
        self.context.record_resident_memory(resident_bytes, limit_bytes);
    }

    /// Takes the free disk space. It limits the missing replicas that a node with a full disk fetches.
    pub fn record_free_disk_space(&mut self, free_bytes: u64) {
        self.context.record_free_disk_space(free_bytes);
    }

    /// Returns the cluster's identity, which never changes once the node has one.
    pub fn get_cluster_id(&self) -> Option<u64> {
        self.context.get_metadata().cluster_id
    }

    /// Returns the cluster version as far as this node knows it.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.context.get_cluster_version()
    }

    /// Returns the Unix time of a majority of the clocks, once enough have reported.
    pub fn get_cluster_time_ms(&self) -> Option<u64> {
        self.context.get_wall_clock().get_cluster_time_ms(self.context.get_time_us())
    }

    /// Returns the Unix time for a new request ID that every range accepts, once enough clocks have reported.
    pub fn get_request_id_time_ms(&self) -> Option<u64> {
        self.context.get_wall_clock().get_request_id_time_ms(self.context.get_time_us())
    }

    /// Returns whether too few clocks have reported lately to confirm the cluster's time.
    pub fn is_time_outdated(&self) -> bool {
        self.context.get_wall_clock().get_agreed_ms(self.context.get_time_us()).is_none()
    }

    /// Returns the Unix seconds after [`Self::get_request_id_time_ms`] at which some range treats request IDs as expired.
    pub fn list_future_expired_times(&self) -> Vec<std::ops::Range<u32>> {
        let now_s = self.get_request_id_time_ms().map_or(0, |time_ms| time_ms / 1000);
        let intervals = self.context.get_wall_clock().expired_times.get_intervals().iter();
        intervals.filter(|times| u64::from(times.end) > now_s).cloned().collect()
    }

    /// Returns [`Self::get_request_id_time_ms`] minus the monotonic time.
    pub fn get_request_id_offset_ms(&self) -> Option<i64> {
        let now_ms = self.context.get_time_us() / 1000;
        Some((self.get_request_id_time_ms()? as i64).wrapping_sub(now_ms as i64))
    }

    /// Returns the time of deadlines, and the monotonic time at which it holds.
    pub fn find_deadline_time(&self) -> Option<(DeadlineTime, u64)> {
        let now_us = self.context.get_time_us();
        Some((self.context.deadline_clock.find_deadline_time(now_us)?, now_us))
    }

    /// Makes the node read the clocks that [`DeadlineTime::passed_ms`] needs.
    pub fn request_deadline_time(&mut self) {
        let now_us = self.context.get_time_us();
        self.context.deadline_clock.request_time(now_us);
        self.context.deadline_clock.request_readings();
    }

    /// Returns this node's copy of the node list and the routes. It may be stale.
    pub fn get_directory(&self) -> &Directory {
        self.context.get_directory()
    }

    /// Returns whether `frame` is a probe of this node's sample of the clocks, or answers one. Those need no other reason.
    pub fn is_clock_sample_frame(&self, frame: &OutgoingFrame) -> bool {
        let sources = self.context.get_overlay().get_deadline_clock_sources();
        match decode_next::<(ClusterVersion, FrameHeader)>(&mut &frame.header[..]) {
            Ok((_, FrameHeader { kind: FrameKind::TimeProbe { .. }, .. })) => {
                sources.contains(&frame.node)
            }
            Ok((_, FrameHeader { kind: FrameKind::TimeReading { .. }, .. })) => true,
            _ => false,
        }
    }

    /// Returns whether the placement gives this node a reason to open a link to `node`. No request, timeout or failure
    /// may open another one, except a closing's query of the target of a planned move. The simulator checks that.
    pub fn may_dial(&self, node: NodeId) -> bool {
        let context = &self.context;
        context.get_overlay().permits_link(node)
            || self.ranges.iter().any(|range| range.has_member_or_learner(node))
            || self.catch_ups.has_donor(node)
            || self.failure_detector.reports_to(node)
            || context.get_directory().get_configuration_route().is_some_and(|route| {
                route.nodes.contains(&node)
                    && !context.get_overlay().has_enough_clocks(route.nodes.len())
            })
    }

    /// Returns whether a neighbor in the overlay may answer. Otherwise the node may also dial its seeds.
    pub fn has_responsive_neighbor(&self) -> bool {
        self.context.get_overlay().has_responsive_neighbor(&self.context.links)
    }

    /// Returns the state of the node.
    pub fn get_status(&self) -> NodeStatus {
        let context = &self.context;
        let (is_isolated, now_us) = (self.is_isolated_without_replicas(), context.get_time_us());
        let peers = context
            .links
            .iter_clock_peers()
            .filter(|&(node, _)| is_isolated || context.links.shares_range(node));
        let own_offset_ms = (context.get_wall_ms() as i64).wrapping_sub((now_us / 1000) as i64);
        let mut peers: Vec<_> = peers
            .map(|(node, peer)| PeerStatus {
                node,
                is_reachable: peer.is_reachable(),
                round_trip_us: peer.get_round_trip_us().unwrap_or(0),
                is_one_way: peer.is_one_way(now_us),
                clock_offset_ms: peer
                    .find_wall_offset_ms(now_us)
                    .map(|offset_ms| offset_ms.wrapping_sub(own_offset_ms)),
            })
            .collect();
        peers.sort_by_key(|peer| peer.node);
        let totals = self.ranges.get_totals();
        NodeStatus {
            info: context.get_config().info.clone(),
            boot: context.get_boot(),
            cluster_id: context.get_metadata().cluster_id,
            has_orphaned_data: self.has_orphaned_data(),
            configured_cluster_id: self.cluster_choice.configured_cluster_id,
            previous_cluster_id: self
                .cluster_choice
                .previous_cluster_id
                .filter(|_| self.get_cluster_id().is_none()),
            seeds: context.get_config().seeds.clone(),
            cluster_version: context.get_cluster_version(),
            supported_version: context.get_config().supported_version,
            is_ready: self.is_ready(),
            is_leaving: Some(context.is_leaving()),
            replica_count: totals.replica_count as u32,
            voting_replica_count: totals.voting_count as u32,
            stalled_replica_count: totals.stalled_count as u32,
            unverified_replica_count: totals.unverified_count as u32,
            fenced_replica_count: totals.fenced_count as u32,
            paused_expiry_replica_count: totals.paused_expiry_count as u32,
            stalled_key_count: totals.current_key_stall_count,
            oldest_stalled_key: (totals.current_key_stall_count > 0)
                .then(|| self.find_oldest_stalled_key())
                .flatten(),
            data_bytes: totals.data_bytes,
            max_data_bytes: (context.get_settings().max_data_bytes)
                .saturating_add(context.get_capacity().get_exempt_record_bytes()),
            is_disk_full: context.get_capacity().is_disk_full(),
            is_memory_short: context.get_capacity().is_memory_short(),
            needs_host: context.get_settings().reads == crate::ReadMode::Lease
                && !context.get_config().info.has_host(),
            local_reads: context.find_local_read_status(),
            is_slow: context.is_slow(),
            trusted_time_s: context.get_wall_clock().get_trusted_s(now_us),
            clock_jumps: context.get_metadata().extension.stamp_history.jumps.clone(),
            clock_jumps_since_s: (context.get_wall_clock().get_stamp_time(now_us))
                .and(context.get_metadata().extension.history_gap.map(|gap| gap.time_s)),
            health: Default::default(),
            watches: self.watches.get_status(),
            http_port: None,
            in_flight_bytes: totals.log_bytes + self.requests.get_bytes() as u64,
            log_bytes: context.log.get_retained_bytes(),
            pending_request_count: self.requests.get_count() as u64,
            peers,
            duplicate_processes: self.duplicate_processes.clone(),
            counters: context
                .get_counters()
                .iter()
                .map(|(&name, &count)| (name, count))
                .chain(context.events.get_state_events().iter_counters())
                .map(|(name, count)| (name.to_owned(), count))
                .collect(),
        }
    }

    fn find_oldest_stalled_key(&self) -> Option<epochkv_api::StalledKey> {
        let ranges = self.ranges.iter().filter(|range| range.count_current_key_stalls() > 0);
        let stalls = ranges.flat_map(|range| range.data.queues.get_stalls());
        let (key, stall) = stalls.min_by_key(|&(key, stall)| (stall.since_us, key))?;
        let route = self.context.find_route(&stall.awaited_key);
        Some(epochkv_api::StalledKey {
            key: key.clone(),
            awaited_key: stall.awaited_key.clone(),
            awaited_range: route.map(|route| route.range),
            awaited_nodes: route.map(|route| route.nodes.clone()).unwrap_or_default(),
            duration_ms: (self.context.get_time_us() - stall.since_us) / 1000,
        })
    }

    fn is_ready(&self) -> bool {
        // A route that is not yet recorded does not make a node unready.
        self.context.get_directory().get_version() > 0
            && !self.context.is_leaving()
            && !self.is_isolated_without_replicas()
            && self.get_cluster_time_ms().is_some()
            && self.ranges.get_totals().unready_count == 0
            && self.ranges.get_totals().stalled_count == 0
            && self.configuration.holds_assigned_ranges(&self.ranges, &self.context)
    }

    /// Returns the count of each kind of state that transactions leave on this node until they are settled. It visits
    /// every replica.
    pub fn count_transaction_state(&self) -> Vec<(&'static str, usize)> {
        let stores = self.ranges.iter().filter_map(|range| range.data.durable.state.find_store());
        let mut counts = self.transactions.count_items();
        counts
            .push(("unsettled_keys", stores.map(|store| store.list_unsettled_keys().len()).sum()));
        counts.push(("stalled_keys", self.ranges.get_totals().stalled_key_count as usize));
        counts
    }

    /// Returns the state of every replica, by range ID.
    pub fn get_replica_statuses(&self) -> Vec<ReplicaStatus> {
        let mut ids = self.list_range_ids();
        ids.sort_unstable();
        self.describe_replicas(&ids)
    }

    /// Returns the targets of a possible move of `range` whose answer the closing of its epoch needs.
    pub fn list_awaited_move_targets(&self, range: RangeId) -> Vec<NodeId> {
        self.ranges
            .find(range)
            .map_or_else(Vec::new, |range| range.data.list_awaited_move_targets())
    }

    /// Returns the ranges that have a replica here, in any order.
    pub fn list_range_ids(&self) -> Vec<RangeId> {
        self.ranges.iter_ids().collect()
    }

    /// Returns the state of the replicas of those `ids` that have one.
    pub fn describe_replicas(&self, ids: &[RangeId]) -> Vec<ReplicaStatus> {
        let ranges = ids.iter().filter_map(|&id| self.ranges.find(id));
        ranges.map(|range| self.describe_replica(range)).collect()
    }

    fn describe_replica(&self, range: &Range) -> ReplicaStatus {
        let (now_us, epoch, volatile) =
            (self.context.get_time_us(), range.get_epoch(), &range.data.volatile);
        let state = match range.get_role() {
            Role::Voter(_) => ReplicaState::Voting,
            _ if self.catch_ups.contains(epoch.range) && !range.replica.is_switching() => {
                ReplicaState::CatchingUp
            }
            Role::Learner => ReplicaState::Retiring,
            _ => ReplicaState::Sealed,
        };
        let answered =
            range.replica.get_answered_members().unwrap_or(range.data.supervision.holders);
        let is_awaited = |&node: &NodeId| {
            let is_missing =
                epoch.find_member(node).is_some_and(|member| !answered.contains(member))
                    || self.context.links.is_suspected(node);
            (state == ReplicaState::Sealed || range.data.supervision.is_cut_off)
                && is_missing
                && !self.context.is_lost(node)
        };
        let stats = range.data.durable.state.get_stats();
        let store = range.data.durable.state.find_store();
        let permanent = store.map(Store::get_permanent_request_stats).unwrap_or_default();
        ReplicaStatus {
            epoch: epoch.clone(),
            state,
            trust: range.replica.get_trust(),
            awaited_nodes: range
                .iter_other_nodes(epoch.get_all_members())
                .filter(is_awaited)
                .collect(),
            target_nodes: range.iter_learners().collect(),
            key_count: stats.key_count,
            is_stalled: range.is_stalled(),
            stalled_key_count: range.count_current_key_stalls(),
            data_bytes: range.data.durable.state.get_memory_use().stored_bytes,
            permanent_id_count: permanent.record_count,
            permanent_id_bytes: permanent.record_bytes,
            is_removing_ids: store.is_some_and(Store::is_removing_requests),
            backlog_count: range.replica.get_log().get_unexecuted_count() as u64,
            writes_per_s: volatile.policy.get_writes_per_s(now_us),
            reads_per_s: volatile.policy.get_reads_per_s(now_us),
            write_latency_us: volatile.write_latency_us,
            hot_keys: volatile.sampler.get_hot_keys(now_us),
            digest: volatile.digest,
        }
    }
}

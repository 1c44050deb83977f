//! One replica on this node: the consensus replica, its state machine, and the decisions about its next epoch.

mod adjacent_epochs;
mod commands;
mod coordinator;
mod copies;
mod cutover;
mod distant_backoff;
pub(crate) mod durations;
mod followers;
mod full_members;
mod horizon;
mod host;
mod key_index;
mod later_epochs;
mod learner_failures;
mod lifecycle;
mod lost_replicas;
mod membership;
mod move_targets;
mod peer_events;
mod planned_changes;
mod purge;
mod queues;
mod ready_learners;
mod role;
mod slack;
mod snapshot;

mod stall;
mod streaming;
mod successors;
mod supervisor;
mod table;
mod totals;
mod visits;

use std::collections::BTreeMap;

use epochkv_consensus::{
    BootId, DiskTrust, Epoch, EpochLog, EpochNumber, KeyInterval, LogPosition, MAX_MEMBERS,
    MemberIndex, MemberSet, NodeId, ProtocolKind, RangeId, Record, Replica,
};
use epochkv_control::{EpochRecord, LoadSampler, RangePolicy};
use epochkv_kv::ApplySink;
use epochkv_kv::Store;
use smallvec::SmallVec;

pub(crate) use self::adjacent_epochs::{AdjacentEpochs, EpochInput, ReplayedClosings};
use self::coordinator::CoordinatorState;
pub(crate) use self::followers::{OutgoingStream, send_item};
pub(crate) use self::full_members::{excludes_full_members, should_stop_following};
pub(crate) use self::host::RangeHost;
pub(crate) use self::later_epochs::{EpochCheck, PeerBoots, agrees_with_later_epochs};
pub(crate) use self::membership::{
    has_majority_of_peers, is_bare_majority_draining, may_need_replacement,
};
pub(crate) use self::planned_changes::get_move_timeout_us;
pub(crate) use self::queues::KeyStall;
pub(crate) use self::role::Role;
pub(crate) use self::snapshot::*;
use self::table::TableMarks;
use crate::StateDigest;
use crate::clock::second_clock::MAX_GRANT_DURATION_US;
use crate::context::NodeContext;
use crate::execution_task::StateCell;
use crate::format::{LogRecord, PeerMessage};
use crate::proposal_streams::{GroupKey, RECENT_REQUEST_AGE_US};

pub(crate) use self::supervisor::Supervision;
pub(crate) use self::table::{RangeTable, RemovedRange, Visit};
pub(crate) use self::totals::RangeTotals;

/// What a snapshot holds besides the epoch's log.
#[derive(Debug)]
pub(crate) struct DurableState {
    pub state: StateCell,
    /// The opened epochs that the configuration log may lack, oldest first.
    pub unrecorded: Vec<EpochRecord>,
    /// The log came from a donor. [`Role`] is derived from it.
    pub is_copy: bool,
    /// For each member, the boot that the latest epoch with one named. It outlasts the epochs that leave it unnamed.
    pub named_boots: BTreeMap<NodeId, BootId>,
    /// `None` until the first switch at cluster version 6. A snapshot can omit an empty list.
    pub restarts: Option<crate::format::RestartHistory>,
}

/// The volatile state that outlives an epoch.
#[derive(Debug)]
pub(crate) struct VolatileState {
    pub policy: RangePolicy,
    pub sampler: LoadSampler,
    pub coordination: CoordinatorState,
    pub distant_backoffs: distant_backoff::DistantBackoffs,
    pub streams: Vec<OutgoingStream>,
    pub digest: Option<StateDigest>,
    pub last_request_us: u64,
    pub write_latency_us: u64,
    /// Watches get the replica's changes. Whatever changes the state without reporting that must clear it.
    pub is_watched: bool,
    /// Since when this replica has caught up with its donor, if it has not told the members yet.
    pub unreported_since_us: Option<u64>,
}

/// Everything in a [`Range`] but the consensus replica, which borrows it as its host.
#[derive(Debug)]
pub(crate) struct RangeData {
    pub id: RangeId,
    pub epoch_number: EpochNumber,
    pub interval: KeyInterval,
    pub nodes: SmallVec<[NodeId; MAX_MEMBERS]>,
    pub named_members: MemberSet,
    role: Role,
    /// Present if the epoch may use streams.
    group: Option<GroupKey>,
    /// Whether proposals and requests need no poll, because the streams schedule one when they are due.
    is_streaming: bool,
    pub durable: DurableState,
    /// The version of absent keys, which changes only at a closing.
    pub version_floor: u64,
    /// See [`Store::get_stamp_floor_s`].
    pub stamp_floor_s: u32,
    /// See [`Store::has_incomplete_trace`].
    pub has_incomplete_trace: bool,
    /// See [`Store::has_fenced_keys`].
    pub has_fenced_keys: bool,
    pub volatile: VolatileState,
    pub supervision: Supervision,
    pub queues: queues::QueueState,
    slack: slack::Slack,
    /// The oldest log position that a restart needs, if the snapshot file is not current.
    pub dirty_since: Option<LogPosition>,
    /// The horizon floor of the state in the snapshot file, if a delta can bring that state up to date.
    pub file_horizon_floor_s: Option<u32>,
    /// The start found this replica unusable, so its state may come from damaged or mixed files. Until a peer's full
    /// image replaces it, it executes no closing and so never votes, and it is neither a donor nor the base of a delta.
    pub is_quarantined: bool,
    /// A salvaged file holds the log up to here.
    pub remnant_end: epochkv_consensus::Frontier,
    pub is_saving_remnant: bool,
}

#[derive(Debug)]
pub(crate) struct Range {
    pub replica: Replica,
    pub data: RangeData,
    marks: TableMarks,
    pub has_new_reads: bool,
    /// The floor below which request records have been removed.
    expired_before_s: u32,
}

impl VolatileState {
    pub fn new(now_us: u64) -> Self {
        let (sampler, coordination, distant_backoffs, streams) = Default::default();
        Self {
            policy: RangePolicy::new(now_us),
            sampler,
            coordination,
            distant_backoffs,
            streams,
            digest: None,
            last_request_us: 0,
            write_latency_us: 0,
            is_watched: false,
            unreported_since_us: None,
        }
    }
}

impl Range {
    /// Returns a replica that does not vote yet.
    pub fn new(
        log: EpochLog,
        mut durable: DurableState,
        trust: DiskTrust,
        mut volatile: VolatileState,
        context: &NodeContext,
    ) -> Self {
        let epoch = log.get_epoch();
        let own_index = epoch.find_member(context.get_own_id());
        volatile.policy.record_epoch(context.get_time_us(), epoch);
        volatile.coordination.discard_move_unless(own_index == Some(epoch.coordinator));
        volatile
            .coordination
            .horizon
            .observe_horizon(durable.state.horizon_s, context.get_time_us());
        durable.named_boots.retain(|&node, _| epoch.find_member(node).is_some());
        durable
            .named_boots
            .extend(epoch.members.iter().filter_map(|member| Some((member.node, member.boot?))));
        let data = RangeData {
            id: epoch.range,
            epoch_number: epoch.number,
            interval: epoch.interval.clone(),
            nodes: epoch.members.iter().map(|member| member.node).collect(),
            named_members: epoch.get_named_members(),
            role: Role::new(epoch, context.get_own_id(), context.get_boot(), durable.is_copy),
            group: GroupKey::from_epoch(epoch, context.get_own_id()),
            is_streaming: false,
            version_floor: durable.state.find_store().map_or(0, Store::get_version_floor),
            stamp_floor_s: durable.state.find_store().map_or(0, Store::get_stamp_floor_s),
            has_incomplete_trace: durable
                .state
                .find_store()
                .is_some_and(Store::has_incomplete_trace),
            has_fenced_keys: (durable.state.find_store())
                .is_some_and(|store| store.has_fenced_keys(&epoch.interval)),
            durable,
            volatile,
            slack: slack::Slack::new(epoch),
            supervision: Supervision::new(context.get_time_us()),
            queues: Default::default(),
            dirty_since: None,
            file_horizon_floor_s: None,
            is_quarantined: false,
            remnant_end: Default::default(),
            is_saving_remnant: false,
        };
        let replica =
            Replica::new(log, own_index, trust, context.get_boot_time_us() + MAX_GRANT_DURATION_US);
        Self {
            replica,
            data,
            marks: TableMarks::default(),
            has_new_reads: false,
            expired_before_s: 0,
        }
    }

    pub fn get_role(&self) -> Role {
        self.data.role
    }

    pub fn get_epoch(&self) -> &Epoch {
        self.replica.get_log().get_epoch()
    }

    /// Calls the consensus replica with its host.
    pub fn run<R>(
        &mut self,
        context: &mut NodeContext,
        call: impl FnOnce(&mut Replica, &mut RangeHost) -> R,
    ) -> R {
        let result = call(&mut self.replica, &mut RangeHost { data: &mut self.data, context });
        self.data.role.follow_replica(self.replica.is_voting());
        self.data.is_streaming &= self.data.role.is_voter();
        result
    }

    /// Returns whether a client may be waiting for promises. For an advance of the horizon, those in the votes and the
    /// heartbeats suffice.
    pub fn needs_frequent_promises(&self, now_us: u64) -> bool {
        matches!(self.get_epoch().protocol, ProtocolKind::Timestamp { .. })
            && (self.replica.get_read_count() > 0
                || now_us < self.data.volatile.last_request_us + RECENT_REQUEST_AGE_US)
    }

    /// Returns the members that append to a lane.
    pub fn get_proposers(&self) -> MemberSet {
        self.get_epoch().get_proposers()
    }

    /// Iterates over the nodes of `members`, without this node.
    pub fn iter_other_nodes(&self, members: MemberSet) -> impl Iterator<Item = NodeId> {
        let own_index = self.replica.get_own_index();
        members
            .iter()
            .filter(move |&index| Some(index) != own_index)
            .map(|index| self.data.nodes[usize::from(index)])
    }

    /// Returns how long the oldest unexecuted command has waited at this voter.
    pub fn get_backlog_age_us(&self, now_us: u64) -> u64 {
        self.replica
            .get_log()
            .iter_oldest_unexecuted()
            .map(|entry| now_us - entry.received_at_us)
            .max()
            .unwrap_or(0)
    }

    /// Applies a record from the write-ahead log or from a donor.
    pub fn replay_record(&mut self, record: Record, sink: &mut impl ApplySink) {
        if let Some(instance) = self.replica.replay_record(record) {
            self.data.durable.state.apply(self.data.id, instance, sink);
        }
        self.remove_expired_requests();
    }

    pub fn forget_recorded_epochs(&mut self, epoch_number: EpochNumber) {
        self.data.durable.unrecorded.retain(|record| record.epoch.number > epoch_number);
    }

    pub fn remove_expired_requests(&mut self) {
        let floor_s = self.replica.get_log().get_header().horizon_floor_s;
        if std::mem::replace(&mut self.expired_before_s, floor_s) < floor_s {
            self.data.durable.state.remove_expired_requests(floor_s);
        }
    }

    pub fn lower_trust(&mut self, trust: DiskTrust, context: &mut NodeContext) {
        if trust > self.replica.get_trust() {
            self.replica.lower_trust(trust);
            self.data.log_record(&LogRecord::LowerTrust { range: self.data.id, trust }, context);
        }
    }

    /// Sends `message` to the other members that are not suspected.
    pub fn broadcast_message(&self, message: &PeerMessage, context: &mut NodeContext) {
        for node in self.iter_other_nodes(self.get_epoch().get_all_members()) {
            if !context.links.is_suspected(node) {
                context.links.send_message(node, message);
            }
        }
    }

    /// Returns the message that tells a peer what this replica holds.
    pub fn describe_holding(&self, context: &NodeContext) -> PeerMessage {
        // A replica that has accepted a closing holds all of it.
        let is_ready = self.data.role.may_hold_votes()
            || (self.data.supervision.is_caught_up && !self.can_postpone_report(context))
            || self.replica.get_log().get_header().accepted.is_some();
        let is_ready = is_ready && !self.data.is_quarantined;
        let epoch = Box::new(self.get_epoch().clone());
        if is_ready
            && self.data.role == Role::Unnamed
            && self.replica.get_trust() == DiskTrust::Unusable
            && context.get_cluster_version() >= crate::ClusterVersion::V6
        {
            return PeerMessage::HoldsUnusable(epoch);
        }
        PeerMessage::Holds { epoch, is_ready }
    }

    /// Tells the members that this replica has caught up.
    pub fn report_catch_up(&mut self, context: &mut NodeContext) {
        self.data.volatile.unreported_since_us = None;
        self.broadcast_message(&self.describe_holding(context), context);
    }
}

impl RangeData {
    pub fn find_member(&self, node: NodeId) -> Option<MemberIndex> {
        (0..).zip(&self.nodes).find_map(|(index, &member)| (member == node).then_some(index))
    }

    pub fn log_record(&mut self, record: &LogRecord<&Record>, context: &mut NodeContext) {
        self.log_record_by(record, 0, context);
    }

    /// Logs a `record` whose sync need not start before `due_us`.
    fn log_record_by(
        &mut self,
        record: &LogRecord<&Record>,
        due_us: u64,
        context: &mut NodeContext,
    ) {
        self.dirty_since.get_or_insert(context.log.get_next_position());
        context.log.append_record_by(record, due_us);
    }
}

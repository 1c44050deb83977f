//! The durable transitions of a replica: closing an epoch, installing a snapshot, and removal.
//!
//! The running node and the replay of its log make them through the same functions.

use std::sync::Arc;

use epochkv_consensus::{
    Closing, DiskTrust, Epoch, EpochLog, EpochNumber, LogPosition, RangeId, Record,
};
use epochkv_control::EpochRecord;
use epochkv_kv::Store;
use epochkv_kv::{ApplySink, DiscardingSink};

use super::table::RemovedRange;
use super::{DurableState, Range, RangeTable, SnapshotBuilder, SnapshotError, VolatileState};
use crate::context::NodeContext;
use crate::format::{RestartHistory, Transition};
use crate::state_machine::{Contents, Outcome, StateMachine};

/// A compaction keeps younger tombstones, so that a replica that was away for less time can catch up from a delta.
const TOMBSTONE_RETENTION_S: u32 = 600;

impl Range {
    /// Makes the closings from the current epoch on count in the replica's history. It needs cluster version 6.
    pub fn start_history(&mut self) {
        let number = self.data.epoch_number;
        self.data.durable.restarts.get_or_insert_with(|| RestartHistory::new(number));
    }

    /// Executes the rest of the chosen `closing`. Returns the outcomes of this boot's commands by request number.
    pub fn execute_closing(
        &mut self,
        closing: &Closing,
        now_us: u64,
        sink: &mut impl ApplySink,
    ) -> Vec<(u64, Outcome)> {
        let mut outcomes = Vec::new();
        self.replica.execute_closing(closing, |instance| {
            let outcome = self.data.execute_instance(instance, now_us, sink);
            outcomes.extend(outcome.map(|outcome| (instance.proposal.request_number, outcome)));
        });
        outcomes
    }
}

impl RangeTable {
    /// Executes a logged `closing` of range `id`, whose outcomes no request waits for, and opens its successors. Returns the
    /// closed log.
    pub fn replay_closing(
        &mut self,
        id: RangeId,
        closing: &Arc<Closing>,
        trust: DiskTrust,
        context: &NodeContext,
    ) -> EpochLog {
        let range = self.find_mut(id).expect("the range to close exists");
        range.execute_closing(closing, context.get_time_us(), &mut DiscardingSink);
        self.open_successors(id, closing, trust, context)
    }

    /// Replaces the replica of range `id`, which has executed `closing`, by its successors. They get `trust`, and do not
    /// vote yet. Returns the closed log.
    pub fn open_successors(
        &mut self,
        id: RangeId,
        closing: &Arc<Closing>,
        trust: DiskTrust,
        context: &NodeContext,
    ) -> EpochLog {
        context.events.assert_executed();
        let mut range = self.take(id).expect("the range to close exists");
        if context.get_cluster_version() >= crate::ClusterVersion::V6 {
            range.start_history();
        }
        let Range { replica, data, .. } = range;
        let log = replica.into_log();
        assert_succession(log.get_epoch(), &closing.successors);
        let DurableState { state, unrecorded, named_boots, mut restarts, .. } = data.durable;
        if let Some(restarts) = &mut restarts {
            restarts.record_switch(log.get_epoch(), &closing.successors[0]);
        }
        let mut state = state.into_inner();
        state.remove_expired_requests(state.horizon_s);
        let summary = closing.summarize(log.get_epoch());
        let mut volatile = Some(data.volatile).filter(|_| closing.successors[0].range == id);
        if volatile.is_none() {
            self.remove_keys(id, &data.interval);
            self.insert_removed(
                id,
                RemovedRange {
                    epoch_number: data.epoch_number,
                    dirty_since: data.dirty_since,
                    split: Some(closing.clone()),
                    interval: Some(data.interval.clone()),
                },
            );
        }
        for (epoch, state) in divide_state(state, &closing.successors) {
            // A part of a split may already have arrived as a snapshot, voted in a later epoch and moved away. An empty
            // log of this epoch would then report that it holds none of the commands that the part has executed.
            if self.find(epoch.range).is_some()
                || !self.is_after_removal(epoch, context.get_own_id())
            {
                continue;
            }
            let record = EpochRecord { closing: summary.clone(), epoch: epoch.clone() };
            let unrecorded = unrecorded.iter().cloned().chain([record]).collect();
            let log = EpochLog::new(epoch.clone(), state.horizon_s);

            let volatile =
                volatile.take().unwrap_or_else(|| VolatileState::new(context.get_time_us()));
            let mut range = Range::new(
                log,
                DurableState {
                    state: state.into(),
                    unrecorded,
                    is_copy: false,
                    named_boots: named_boots.clone(),
                    restarts: restarts.clone(),
                },
                trust,
                volatile,
                context,
            );
            range.data.dirty_since = data.dirty_since;
            // A delta cannot remove the keys that a split gives to other ranges.
            range.data.file_horizon_floor_s = data
                .file_horizon_floor_s
                .filter(|_| epoch.range == id && closing.successors.len() == 1);
            // A replica that moves away keeps its trust level. It owes the successor no vote, and may be its only donor.
            if epoch.range != id || range.get_role().is_member() {
                self.lost_replicas.restrict_trust(&mut range, context);
            }
            self.insert(range);
        }
        log
    }

    /// Replaces the replica by a complete snapshot, whose first part was logged at `dirty_since`.
    pub fn install_snapshot(
        &mut self,
        snapshot: SnapshotBuilder,
        trust: DiskTrust,
        kept: Vec<Record>,
        dirty_since: Option<LogPosition>,
        context: &NodeContext,
    ) -> Result<(), SnapshotError> {
        let is_delta = snapshot.header.is_delta;
        let (mut log, durable) = snapshot.finish()?;
        for record in kept {
            log.apply(record);
        }
        let id = log.get_epoch().range;
        let previous_dirty_since = match self.find(id) {
            Some(range) => range.data.dirty_since,
            None => self.removed.get(&id).and_then(|removed| removed.dirty_since),
        };
        let mut range =
            Range::new(log, durable, trust, VolatileState::new(context.get_time_us()), context);
        range.remove_expired_requests();
        range.data.dirty_since = dirty_since.into_iter().chain(previous_dirty_since).min();
        // Any other image may change records with stamps below the file's horizon floor.
        range.data.file_horizon_floor_s = (self.find(id))
            .filter(|previous| is_delta && previous.replica.get_trust() != DiskTrust::Unusable)
            .and_then(|previous| previous.data.file_horizon_floor_s);
        self.lost_replicas.restrict_trust(&mut range, context);
        self.insert(range);
        Ok(())
    }

    /// Deletes the replica of range `id`, whose last epoch was `epoch_number`, by a record at `position`.
    pub fn remove_replica(
        &mut self,
        id: RangeId,
        epoch_number: EpochNumber,
        position: LogPosition,
    ) {
        let dirty_since = self.find(id).and_then(|range| range.data.dirty_since).or(Some(position));
        let interval = self.find(id).map(|range| range.data.interval.clone());
        self.insert_removed(id, RemovedRange { epoch_number, dirty_since, split: None, interval });
    }

    /// Returns a replica from which splits have made range `id`, if each of its keys has a later replica here that is
    /// trusted as much. The node then holds what executing those splits would have left.
    pub fn find_replaced_ancestor(&self, id: RangeId) -> Option<RangeId> {
        let is_replaced = |ancestor: &&Range| {
            let mut key = &ancestor.data.interval.start;
            loop {
                let part = self.find_id_by_key(key).and_then(|id| self.find(id)).filter(|part| {
                    part.data.epoch_number > ancestor.data.epoch_number
                        && part.replica.get_trust() <= ancestor.replica.get_trust()
                });
                match part.map(|part| &part.data.interval.end) {
                    Some(Some(end)) if ancestor.data.interval.contains(end) => key = end,
                    end => return end.is_some(),
                }
            }
        };
        let records = self
            .find(id)?
            .data
            .durable
            .unrecorded
            .iter()
            .filter(|record| record.closing.range != id);
        let mut ancestors = records.filter_map(|record| self.find(record.closing.range));
        ancestors.find(is_replaced).map(|ancestor| ancestor.data.id)
    }

    /// Drops the closings of the splits whose parts are all recorded, and so held by a majority.
    pub fn forget_recorded_splits(&mut self, context: &NodeContext) {
        let directory = context.get_directory();
        let is_recorded = |part: &Epoch| {
            directory
                .iter_overlapping_routes(&part.interval)
                .all(|route| route.number >= part.number)
                && directory.find_unrouted_key(&part.interval).is_none()
        };
        for removed in self.removed.values_mut() {
            removed.split.take_if(|closing| closing.successors.iter().all(is_recorded));
        }
    }

    /// Drops everything that is known of range `id`, whose files are damaged.
    pub fn forget_replica(&mut self, id: RangeId) {
        self.insert_removed(id, RemovedRange::default());
        self.removed.remove(&id);
    }
}

/// Asserts that `successors` continue the chain of each key of `epoch` exactly once. A key in two of them would have two
/// histories, and a key in none would be lost.
fn assert_succession(epoch: &Epoch, successors: &[Epoch]) {
    let (id, number) = (epoch.range, epoch.number);
    let mut next_start = Some(&epoch.interval.start);
    for successor in successors {
        assert_eq!(successor.number, number + 1, "wrong successor of range {id}, epoch {number}");
        assert_eq!(
            Some(&successor.interval.start),
            next_start,
            "gap or overlap after range {id}, epoch {number}"
        );
        next_start = successor.interval.end.as_ref();
    }
    assert_eq!(
        next_start,
        epoch.interval.end.as_ref(),
        "wrong last key after range {id}, epoch {number}"
    );
}

/// Makes the changes that a closing with `transition` makes to `store`. They depend on nothing but the replicated state.
fn apply_transition(store: &mut Store, transition: Option<Transition>, horizon_s: u32) {
    store.activate_expiry_changes(horizon_s);
    store.merge_read_timestamps();
    match transition {
        Some(Transition::Verification) => store.activate_version_floor(),
        Some(Transition::Compaction) => {
            store.advance_request_removal(horizon_s);
            store.purge_tombstones(horizon_s.saturating_sub(TOMBSTONE_RETENTION_S), horizon_s);
        }
        Some(Transition::Purge) => {
            store.purge_tombstones(horizon_s, horizon_s);
        }
        None => {}
    }
}

/// Returns each successor with the state at its start.
fn divide_state(mut state: StateMachine, successors: &[Epoch]) -> Vec<(&Epoch, StateMachine)> {
    let horizon_s = state.horizon_s;
    if let Some(store) = state.find_store_mut() {
        apply_transition(store, Transition::from_successor(&successors[0]), horizon_s);
        if successors.len() > 1 {
            let keys: Vec<_> =
                successors[1..].iter().map(|epoch| epoch.interval.start.clone()).collect();
            let create_state = |store| StateMachine { contents: Contents::Keys(store), horizon_s };
            let states = store.split_at_keys(&keys).into_iter().map(create_state);
            return successors.iter().zip(states).rev().collect();
        }
    }
    vec![(&successors[0], state)]
}

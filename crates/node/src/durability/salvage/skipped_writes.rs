//! Gives a remnant the writes that its replay has skipped, from a fallback: a source without lost request records.
//!
//! The fallback's salvaged state includes its log's tail, which the epoch's closing may have dropped. So its state is
//! computed again, as a prefix of the commands that the remnant has replayed.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochkv_consensus::{
    Closing, EpochLog, EpochNumber, InstanceId, ProtocolKind, RangeId, Record,
};
use epochkv_kv::{CommandPosition, Store};

use super::closing::count_instances;
use super::{SalvageDescription, SalvagedRange};
use crate::state_machine::StateMachine;

/// The log of an epoch, and the closing with which a replay has ended it.
#[derive(Clone, Debug)]
pub(crate) struct ClosedLog {
    pub log: EpochLog,
    /// It has no successors if the salvage has computed it.
    pub closing: Closing,
}

/// The inputs from which a replay has computed a [`SalvagedRange`].
#[derive(Clone, Debug)]
pub(super) struct ReplayHistory {
    /// The state after the executed entries of `last_log`, all of which are committed.
    pub committed_state: StateMachine,
    pub last_log: ClosedLog,
    /// The epochs that were closed after a loss of request records, also those of other ranges, by range, epoch number
    /// and index in closing order. All remnants of a replay share the map.
    pub closed_logs: Arc<BTreeMap<(RangeId, EpochNumber, usize), Arc<ClosedLog>>>,
    /// The count of `closed_logs` that were closed before the replica was discarded. Later ones do not apply to it.
    pub earlier_log_count: usize,
}

/// Executes the rest of `closing`, which `log` must hold, on `state`, with the position of each command.
pub(super) fn execute_closing(state: &mut StateMachine, log: &mut EpochLog, closing: &Closing) {
    let (range, number) = (log.get_epoch().range, log.get_epoch().number);
    assert!(
        log.holds_closing(closing),
        "the log of epoch {number} of range {range} does not hold the closing"
    );
    for id in closing.sort_remaining(log) {
        state.set_replay_position(number, id);
        let instance = log.apply(Record::Execute(id)).expect("`Execute` returns its instance");
        state.apply(range, instance, &mut None);
    }
}

impl ClosedLog {
    fn has_single_lane(&self) -> bool {
        matches!(self.log.get_epoch().protocol, ProtocolKind::MultiPaxos { .. })
    }

    /// Adds this log's instances to `log`, another replica's log of the epoch. Returns the part of the closing that `log`
    /// can then execute without omitting an earlier command of any key.
    fn find_executable_prefix(&self, log: &mut EpochLog) -> Option<Closing> {
        let closing = &self.closing;
        log.append_missing_instances(&[&self.log]);
        if closing.successors.is_empty() && log.holds_closing(closing) {
            // No closing is known to be chosen, so each logged command may have been acknowledged.
            Some(Closing::from_all_instances(log, &[&self.log]))
        } else if !closing.contains_commits(log) {
            None
        } else if log.holds_closing(closing) {
            Some(closing.clone())
        } else {
            self.has_single_lane().then(|| Closing {
                base: log.get_header().collected,
                end: closing.end.meet(log.get_end()),
                ..closing.clone()
            })
        }
    }
}

impl SalvagedRange {
    /// Returns this remnant's log of the last epoch of `source`.
    fn find_closed_log(&self, source: &SalvageDescription) -> Option<&ClosedLog> {
        let history = self.history.as_ref()?;
        let [start, end] =
            [0, history.earlier_log_count].map(|index| (source.range, source.epoch_number, index));
        let earlier_logs = history.closed_logs.range(start..end).map(|(_, log)| log.as_ref());
        let mut logs = earlier_logs.chain([&history.last_log]);
        logs.rfind(|ClosedLog { log, .. }| {
            (log.get_epoch().range, log.get_epoch().number) == (source.range, source.epoch_number)
        })
    }

    /// Copies each key of which `fallback` has a write that this remnant has skipped and not replaced.
    pub(super) fn copy_skipped_writes(&mut self, fallback: &Self) {
        let source = &fallback.description;
        let closed = self.find_closed_log(source);
        let Some(history) = &fallback.history else {
            // A salvaged file has only the count of its commands, which identifies them only in a single lane.
            let count = source.command_count;
            let is_prefix = closed.is_some_and(|closed| {
                closed.has_single_lane() && count <= count_instances(closed.closing.end)
            });
            if is_prefix || count == 0 {
                self.copy_from_prefix(source, &fallback.store, |id| u64::from(id.index) <= count);
            }
            return;
        };
        let (mut state, mut log) = (history.committed_state.clone(), history.last_log.log.clone());
        // The quarantined holder of a closing that the others chose again has another epoch with the same number.
        if closed.is_some_and(|closed| closed.log.get_epoch() != log.get_epoch()) {
            return;
        }
        if let Some(prefix) = closed.and_then(|closed| closed.find_executable_prefix(&mut log)) {
            execute_closing(&mut state, &mut log, &prefix);
        }
        let store = state.find_store().expect("a salvaged range is a key range");
        self.copy_from_prefix(source, store, |id| log.is_executed(id));
    }

    /// Copies from `store`, which has executed the epochs before that of `source`, and the instances of that epoch that
    /// `is_executed` accepts.
    fn copy_from_prefix(
        &mut self,
        source: &SalvageDescription,
        store: &Store,
        is_executed: impl Fn(InstanceId) -> bool,
    ) {
        let is_held = |key: &[u8]| source.intervals.iter().any(|keys| keys.contains(key));
        let is_in_prefix = |CommandPosition { epoch_number, lane, index }| {
            epoch_number < source.epoch_number.0
                || (epoch_number == source.epoch_number.0
                    && is_executed(InstanceId { lane, index }))
        };
        match self.history {
            Some(_) => self.store.copy_skipped_writes_by_position(store, is_held, is_in_prefix),
            None => self.store.copy_skipped_writes(store, is_held),
        }
    }
}

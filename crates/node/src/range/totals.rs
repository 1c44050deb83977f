//! Sums over a node's replicas, which the table keeps current so that nothing has to visit them all.

use epochkv_kv::MemoryUse;

use super::Range;

/// The sums over some replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RangeTotals {
    pub replica_count: u64,
    pub voting_count: u64,
    /// The members whose epoch does not name the running boot, and those that are cut off.
    pub unready_count: u64,
    /// The replicas for which [`Range::may_lack_data`] holds, and their part of `data_bytes`.
    pub behind_count: u64,
    pub behind_bytes: u64,
    /// The replicas for which [`Range::is_stalled`] holds.
    pub stalled_count: u64,
    /// The replicas for which [`Range::awaits_disk_confirmation`] holds.
    pub unverified_count: u64,
    /// The replicas with [`super::RangeData::has_fenced_keys`].
    pub fenced_count: u64,
    /// The replicas for which [`epochkv_kv::Store::is_expiry_paused`] holds.
    pub paused_expiry_count: u64,
    /// The replicas for which [`Range::may_be_obsolete`] holds.
    pub possibly_obsolete_count: u64,
    /// The keys that refuse requests, because a vote is missing.
    pub stalled_key_count: u64,
    /// See [`Range::count_current_key_stalls`].
    pub current_key_stall_count: u64,
    pub unexecuted_count: u64,
    /// See [`MemoryUse::stored_bytes`].
    pub data_bytes: u64,
    /// See [`MemoryUse::record_bytes`].
    pub record_bytes: u64,
    /// The payloads that the logs retain.
    pub log_bytes: u64,
}

impl RangeTotals {
    /// Returns the terms of one replica. It must not dereference the state machine, which would wait for its execution task.
    pub(super) fn from_range(range: &Range) -> Self {
        let memory = range.data.durable.state.get_memory_use();

        Self {
            replica_count: 1,
            voting_count: range.replica.is_voting().into(),
            unready_count: range.is_unready().into(),
            behind_count: range.may_lack_data().into(),
            behind_bytes: if range.may_lack_data() { memory.stored_bytes } else { 0 },
            stalled_count: range.is_stalled().into(),
            unverified_count: range.awaits_disk_confirmation().into(),
            fenced_count: range.data.has_fenced_keys.into(),
            paused_expiry_count: range.data.durable.state.is_expiry_paused().into(),
            possibly_obsolete_count: range.may_be_obsolete().into(),
            stalled_key_count: range.data.queues.get_stalls().len() as u64,
            current_key_stall_count: range.count_current_key_stalls(),
            unexecuted_count: range.replica.get_log().get_unexecuted_count() as u64,
            data_bytes: memory.stored_bytes,
            record_bytes: memory.record_bytes,
            log_bytes: range.replica.get_log().get_payload_bytes() as u64,
        }
    }

    pub fn get_memory_use(&self) -> MemoryUse {
        MemoryUse { stored_bytes: self.data_bytes, record_bytes: self.record_bytes }
    }

    /// Replaces the terms `old`, which these sums include, by `new`.
    pub(super) fn replace_terms(&mut self, old: &Self, new: &Self) {
        let replace = |get_term: fn(&Self) -> u64| get_term(self) + get_term(new) - get_term(old);
        *self = Self {
            replica_count: replace(|terms| terms.replica_count),
            voting_count: replace(|terms| terms.voting_count),
            unready_count: replace(|terms| terms.unready_count),
            behind_count: replace(|terms| terms.behind_count),
            behind_bytes: replace(|terms| terms.behind_bytes),
            stalled_count: replace(|terms| terms.stalled_count),
            unverified_count: replace(|terms| terms.unverified_count),
            fenced_count: replace(|terms| terms.fenced_count),
            paused_expiry_count: replace(|terms| terms.paused_expiry_count),
            possibly_obsolete_count: replace(|terms| terms.possibly_obsolete_count),
            stalled_key_count: replace(|terms| terms.stalled_key_count),
            current_key_stall_count: replace(|terms| terms.current_key_stall_count),
            unexecuted_count: replace(|terms| terms.unexecuted_count),
            data_bytes: replace(|terms| terms.data_bytes),
            record_bytes: replace(|terms| terms.record_bytes),
            log_bytes: replace(|terms| terms.log_bytes),
        };
    }
}

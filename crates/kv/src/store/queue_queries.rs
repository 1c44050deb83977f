//! What views, coordinators, inquiries and snapshots read of the state of transactions.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::table::StoreTable;
use super::{Store, TransactionProgress};
use crate::request_id::EncodedId;
use crate::{
    Attempt, AttemptStatus, EntryNumber, KeyQueue, QueueEntry, RetainedOutcome,
    normalize_request_id,
};

impl Store {
    /// Returns the last entry of the queue of `key`. A read of that key is then blocked: [`Self::get`], [`Self::scan`] and
    /// a backup lack the queued commands, which may have been answered. It must return the state after this entry.
    #[inline]
    pub fn find_queue_end(&self, key: &[u8]) -> Option<EntryNumber> {
        self.queues.find_last_number(key)
    }

    /// Returns whether the entry `number` of `key` has not been drained yet.
    pub fn is_entry_queued(&self, key: &[u8], number: EntryNumber) -> bool {
        self.queues.find_value(key, number).is_some()
    }

    /// Returns whether a queued command of `key` has `request_id`. [`Self::find_result`] does not see its result.
    pub fn is_id_queued(&self, key: &[u8], request_id: &Bytes) -> bool {
        let mut id = Vec::new();
        EncodedId::write(&normalize_request_id(request_id), &mut id);
        self.has_queued_id(key, &id)
    }

    /// Like [`Self::is_id_queued`], for the encoding of an ID in lower case.
    pub(super) fn has_queued_id(&self, key: &[u8], id: &[u8]) -> bool {
        let has_id = |entry: &QueueEntry| entry.ids.iter().any(|queued| queued.id[..] == id[..]);
        self.queues.get_values(key).iter().any(|(_, entry)| has_id(entry))
    }

    /// Iterates over the keys that have a queue, in no useful order.
    pub fn iter_queued_keys(&self) -> impl Iterator<Item = Bytes> {
        self.queues.iter_keys()
    }

    /// Returns the keys that have a queue or a retained outcome, and so need a further `Settle`.
    pub fn list_unsettled_keys(&self) -> BTreeSet<Bytes> {
        self.queues.iter_keys().chain(self.retained.iter_keys()).collect()
    }

    /// Returns the queue of `key`, which may be empty.
    pub fn copy_queue(&self, key: &[u8]) -> KeyQueue {
        KeyQueue { state: self.get(key), entries: self.queues.get_values(key).to_vec() }
    }

    /// Returns the retained outcomes of `key`, in ascending order.
    pub fn list_retained_outcomes(&self, key: &[u8]) -> Vec<(Attempt, RetainedOutcome)> {
        self.retained
            .get_values(key)
            .iter()
            .map(|(number, retained)| (number.attempt, retained.decode()))
            .collect()
    }

    /// Returns the highest attempt whose part `key` would reject.
    pub fn find_key_timestamp(&self, key: &[u8]) -> Option<Attempt> {
        self.find_timestamp(self.keys.get_map().find_position(key), key)
    }

    /// Returns what `key` knows about its part of `attempt`.
    pub fn get_attempt_status(&self, key: &[u8], attempt: Attempt) -> AttemptStatus {
        if let Some(entry) = self.queues.find_value(key, attempt.into()) {
            entry.outcome.map_or(AttemptStatus::Queued, AttemptStatus::Logged)
        } else if let Some(retained) = self.retained.find_value(key, attempt.into()) {
            AttemptStatus::Logged(retained.outcome)
        } else if Some(attempt) > self.find_key_timestamp(key) {
            AttemptStatus::Missing
        } else if Some(attempt) > self.progress.drained_timestamp {
            AttemptStatus::Void
        } else {
            AttemptStatus::Unclear
        }
    }

    /// Returns the fields from which a snapshot takes its cut, and detects a drain.
    pub fn get_transaction_progress(&self) -> TransactionProgress {
        self.progress
    }

    /// Returns the size of the queues with their reservations, and of the retained outcomes, in constant time. It is a part of `stored_bytes`.
    pub fn get_unsettled_bytes(&self) -> u64 {
        self.queues.get_size() + self.retained.get_size()
    }

    /// Returns the encoding of the range-wide fields, or `None` before the first transaction, as in cluster version 4.
    pub(super) fn encode_transaction_fields(&self) -> Option<Vec<u8>> {
        let fields = (self.keys.purge_state.timestamp_floor, self.progress);
        (fields != Default::default()).then(|| {
            postcard::to_extend(&fields, Vec::new()).expect("encoding to a Vec cannot fail")
        })
    }
}

//! The merge of two states of the same keys, for a salvage.
//!
//! Each state must hold, for each key, a prefix of that key's commands. A key's version never falls along that sequence,
//! also across a purge of its tombstone, and equal versions have equal values. So the higher version is the later state.
//! At equal versions, the key's timestamp and its queue tell.
//!
//! Damage can break that condition: a state may have executed a log's last commands in another order, or without some. So a
//! key's request records come from the state that supplies the key, and the other state adds no result that may contradict them.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_types::KeyInterval;

use super::Store;
use super::fingerprint_table::{copy_block_command_key, get_block_fingerprints};
use super::request_table::split_request_key;
use crate::evaluation::describe_state;
use crate::records::{KeyRecord, RequestRecord, get_stamp_s};
use crate::request_id::EncodedId;
use crate::{RemovalStep, WriteResult, WriteStatus};

impl Store {
    /// Returns each key's latest state in `states`, with its queue, and the union of their request records, fingerprints,
    /// retained outcomes, and removed and expired IDs.
    /// Each state holds only `keys`, and has its horizon. The result is only fit for a backup.
    pub fn merge_states(states: [(&Self, u32); 2], keys: &KeyInterval) -> Self {
        Self::merge_tentative_states(states, [false; 2], keys)
    }

    /// Like [`Self::merge_states`]. A state for which `are_tentative` holds has executed commands in an order that may
    /// not be the committed one. A horizon of 0 means that its state may lack request records.
    pub fn merge_tentative_states(
        states: [(&Self, u32); 2],
        are_tentative: [bool; 2],
        keys: &KeyInterval,
    ) -> Self {
        // Its own expired interval starts after every expiry.
        let mut merged = Self::create_first(u32::MAX);
        let stores = states.map(|(store, _)| store);
        merged.merge_keys(stores);
        merged.merge_requests(states, are_tentative);
        for (store, horizon_s) in states {
            for entry in store.fingerprints.get_map().iter_entries() {
                let (key, block) = (copy_block_command_key(entry), entry.value);
                let fingerprints = get_block_fingerprints(block).to_vec();
                merged.fingerprints.insert_fingerprints(&key, fingerprints, get_stamp_s(block));
            }
            for key in store.retained.iter_keys() {
                for (number, retained) in store.retained.get_values(&key) {
                    merged.retained.put_value(&key, *number, retained.clone());
                }
            }
            let expired_ids = store.find_expired_ids(horizon_s).unwrap_or_default();
            let removal = &mut merged.requests.removal;
            removal.request_step(&RemovalStep::AdoptRemovedIds(store.export_removed_ids(keys)));
            removal.request_step(&RemovalStep::AdoptExpiredIds(expired_ids));
        }
        merged.advance_request_removal(0);
        merged
    }

    /// Returns whether any key has a higher version here than in `other`.
    pub fn has_later_key(&self, other: &Self) -> bool {
        [self, other].iter().flat_map(|store| store.keys.get_map().iter_entries()).any(|entry| {
            let key = entry.copy_key();
            self.keys.find_state(&key).version > other.keys.find_state(&key).version
        })
    }

    /// Returns the index of the one of `stores` that supplies `key`.
    fn select_supplier([first, second]: [&Self; 2], key: &[u8]) -> usize {
        usize::from(first.rank_key_state(key) < second.rank_key_state(key))
    }

    fn merge_requests(&mut self, states: [(&Self, u32); 2], are_tentative: [bool; 2]) {
        let stores = states.map(|(store, _)| store);
        let diverged_keys = collect_diverged_keys(stores);
        for (index, store) in stores.into_iter().enumerate() {
            let (other, other_horizon_s) = states[1 - index];
            for entry in store.requests.get_map().iter_entries_from(&[]) {
                let request_key = entry.copy_key();
                let (id, key) =
                    split_request_key(&request_key).expect("a stored request key is valid");
                let record = RequestRecord::decode_stored(entry.value);
                let is_supplier = Self::select_supplier(stores, key) == index;
                // A replay stores a skipped write as expired, so any other result takes precedence.
                if other.find_result_record(id, key).is_some()
                    && (!is_supplier || record.status == WriteStatus::IdExpired)
                {
                    continue;
                }
                // The other state may have applied this request, and lost its record.
                let may_be_applied = || {
                    are_tentative.contains(&true)
                        && other_horizon_s == 0
                        && record.status != WriteStatus::Applied
                        && other.keys.find_state(key).version > store.keys.find_state(key).version
                };
                let slot = self.requests.find_slot(id, key);
                if is_supplier || !(diverged_keys.contains(key) || may_be_applied()) {
                    self.requests.insert(&slot, entry.value);
                    continue;
                }
                let (mut bytes, state) = (Vec::new(), other.keys.find_state(key));
                let result = describe_state(WriteStatus::IdExpired, state);
                RequestRecord::write(
                    get_stamp_s(entry.value),
                    record.first_use_s,
                    record.fingerprint,
                    (&result, None),
                    &mut bytes,
                );
                self.requests.insert(&slot, &bytes);
            }
        }
    }

    /// Returns the result of `id` on `key`, unless it has no record or is stored as expired.
    fn find_result_record(&self, id: EncodedId, key: &[u8]) -> Option<WriteResult> {
        let record = self.requests.get_record(&self.requests.find_slot(id, key))?;
        (record.status != WriteStatus::IdExpired).then(|| record.to_result())
    }

    fn merge_keys(&mut self, stores: [&Self; 2]) {
        let [first, second] = stores;
        self.keys.purge_state.version_floor =
            first.get_version_floor().max(second.get_version_floor());
        for entry in stores.iter().flat_map(|store| store.keys.get_map().iter_entries()) {
            let key = entry.copy_key();
            let latest = stores[Self::select_supplier(stores, &key)];
            let record = latest.keys.find_state(&key);
            let timestamp = record.timestamp.filter(|_| !latest.has_uncertain_queue(&key));
            self.keys.put(
                self.keys.get_map().find_position(&key),
                &key,
                KeyRecord { timestamp, ..record },
            );
            for (number, entry) in latest.queues.get_values(&key) {
                self.queues.put_value(&key, *number, entry.clone());
            }
        }
    }

    /// Returns a value that grows along the commands of `key`. Only a part starts a queue, and it raises the timestamp, so
    /// at equal timestamps an empty queue has drained. A state that may have lost entries precedes any other of its version.
    fn rank_key_state(&self, key: &[u8]) -> impl Ord {
        let (record, entries) = (self.keys.find_state(key), self.queues.get_values(key));
        let timestamp = record.timestamp.filter(|_| !self.has_uncertain_queue(key));
        let bounds = entries.first().zip(entries.last()).map(|(first, last)| (first.0, last.0));
        let outcome_count = entries.iter().filter(|(_, entry)| entry.outcome.is_some()).count();
        (record.version, timestamp, entries.is_empty(), bounds, outcome_count)
    }
}

/// Returns the keys of which `stores` have different histories: one request has two results, or each store has its own
/// applied request with one version.
fn collect_diverged_keys(stores: [&Store; 2]) -> BTreeSet<Vec<u8>> {
    let (mut diverged_keys, mut version_owners) = (BTreeSet::new(), BTreeMap::new());
    for (index, store) in stores.into_iter().enumerate() {
        for entry in store.requests.get_map().iter_entries_from(&[]) {
            let request_key = entry.copy_key();
            let (id, key) = split_request_key(&request_key).expect("a stored request key is valid");
            let Some(result) = store.find_result_record(id, key) else { continue };
            let has_diverged = match stores[1 - index].find_result_record(id, key) {
                Some(other) => (other.status, other.version) != (result.status, result.version),
                None => {
                    result.status == WriteStatus::Applied
                        && *version_owners.entry((key.to_vec(), result.version)).or_insert(index)
                            != index
                }
            };
            if has_diverged {
                diverged_keys.insert(key.to_vec());
            }
        }
    }
    diverged_keys
}

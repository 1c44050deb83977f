//! The merge of two states of the same keys, for a salvage.
//!
//! Each state must hold, for each key, a prefix of that key's commands. A key's version never falls along that sequence,
//! also across a purge of its tombstone, and equal versions have equal values. So the higher version is the later state.
//! At equal versions, the key's timestamp and its queue tell.

use epochkv_types::KeyInterval;

use super::Store;
use super::fingerprint_table::{copy_block_command_key, get_block_fingerprints};
use super::request_table::split_request_key;
use crate::records::{KeyRecord, RequestRecord, get_stamp_s};
use crate::{RemovalStep, WriteStatus};

impl Store {
    /// Returns each key's latest state in `states`, with its queue, and the union of their request records, fingerprints,
    /// retained outcomes, and removed and expired IDs.
    /// Each state holds only `keys`, and has its horizon. The result is only fit for a backup.
    pub fn merge_states(states: [(&Self, u32); 2], keys: &KeyInterval) -> Self {
        // Its own expired interval starts after every expiry.
        let mut merged = Self::create_first(u32::MAX);
        let stores = states.map(|(store, _)| store);
        merged.merge_keys(stores);
        // A replay stores a skipped write as expired, so any other result takes precedence.
        for is_expired in [false, true] {
            let entries =
                stores.iter().flat_map(|store| store.requests.get_map().iter_entries_from(&[]));
            for entry in entries {
                if (RequestRecord::decode_stored(entry.value).status == WriteStatus::IdExpired)
                    == is_expired
                {
                    let request_key = entry.copy_key();
                    let (id, key) =
                        split_request_key(&request_key).expect("a stored request key is valid");
                    merged.requests.insert(&merged.requests.find_slot(id, key), entry.value);
                }
            }
        }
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

    fn merge_keys(&mut self, stores: [&Self; 2]) {
        let [first, second] = stores;
        self.keys.purge_state.version_floor =
            first.get_version_floor().max(second.get_version_floor());
        for entry in stores.iter().flat_map(|store| store.keys.get_map().iter_entries()) {
            let key = entry.copy_key();
            let is_first_latest = first.rank_key_state(&key) >= second.rank_key_state(&key);
            let latest = if is_first_latest { first } else { second };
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

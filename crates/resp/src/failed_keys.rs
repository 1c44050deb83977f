//! The keys on which a connection's commands are refused, because an earlier command has no result.
//!
//! A command that ran behind a failed one would precede its repetition. RESP does not tell whether the client sent a command
//! before it read the error. So the error waits until the input pauses, and every command on the key until then is refused.
//! [`super::error_release`] has the rules.

use std::collections::HashMap;
use std::hash::BuildHasher;

/// The most keys that are told apart. Further failures refuse all keys.
const MAX_KEY_COUNT: usize = 32_768;

/// The sequence numbers of the first and the last failed command of each key. `None` as a key means all keys, as for a scan.
#[derive(Debug, Default)]
pub struct FailedKeys {
    by_hash: HashMap<u64, (u64, u64)>,
    of_all_keys: Option<(u64, u64)>,
}

impl FailedKeys {
    pub fn record_failure(&mut self, key: Option<&[u8]>, sequence: u64) {
        let (first, last) = match key.filter(|_| self.by_hash.len() < MAX_KEY_COUNT) {
            Some(key) => self
                .by_hash
                .entry(self.by_hash.hasher().hash_one(key))
                .or_insert((sequence, sequence)),
            None => self.of_all_keys.get_or_insert((sequence, sequence)),
        };
        (*first, *last) = (sequence.min(*first), sequence.max(*last));
    }

    /// Returns whether a key has failures both before `sequence` and from it on.
    pub fn has_failures_around(&self, sequence: u64) -> bool {
        let mut spans = self.by_hash.values().chain(&self.of_all_keys);
        spans.any(|&(first, last)| first < sequence && sequence <= last)
    }

    pub fn is_empty(&self) -> bool {
        self.by_hash.is_empty() && self.of_all_keys.is_none()
    }

    pub fn contains_key(&self, key: Option<&[u8]>) -> bool {
        let has_key = |key| self.by_hash.contains_key(&self.by_hash.hasher().hash_one(key));
        !self.is_empty() && (self.of_all_keys.is_some() || key.is_none_or(has_key))
    }

    /// Forgets the keys whose failures are all before `end_sequence`.
    pub fn release_before(&mut self, end_sequence: u64) {
        self.by_hash.retain(|_, (_, last)| *last >= end_sequence);
        self.by_hash.shrink_to_fit();
        self.of_all_keys.take_if(|(_, last)| *last < end_sequence);
    }

    pub fn get_size(&self) -> usize {
        self.by_hash.capacity() * size_of::<(u64, (u64, u64))>()
    }
}

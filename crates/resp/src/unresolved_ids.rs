//! The generated request IDs of a connection's writes that were answered `UNKNOWN`, and may still execute.
//!
//! The client cannot resolve an ID that it never saw, so the connection does that before its next command on the key.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_kv::GENERATED_LIFETIME_S;

/// The memory of one entry, with its ID.
const ENTRY_SIZE: usize = 128;
/// An ID is kept for one to two of these, and has expired by then.
const GENERATION_DURATION: Duration = Duration::from_secs(2 * GENERATED_LIFETIME_S as u64);

/// The IDs by the hash of their key. A key has at most one, since its next write waits for the resolution. Their size
/// counts as the connection's memory.
#[derive(Debug, Default)]
pub struct UnresolvedIds {
    hasher: RandomState,
    /// The newer generation is first.
    generations: [HashMap<u64, Bytes>; 2],
    rotated_at: Option<Instant>,
}

impl UnresolvedIds {
    pub fn insert_id(&mut self, key: &[u8], request_id: Bytes) {
        self.generations[0].insert(self.hasher.hash_one(key), request_id);
    }

    pub fn find_id(&self, key: &[u8]) -> Option<&Bytes> {
        let mut generations = self.generations.iter().filter(|ids| !ids.is_empty());
        generations.find_map(|ids| ids.get(&self.hasher.hash_one(key)))
    }

    pub fn remove_id(&mut self, key: &[u8]) {
        let hash = self.hasher.hash_one(key);
        self.generations.iter_mut().for_each(|ids| drop(ids.remove(&hash)));
    }

    pub fn remove_expired_ids(&mut self, now: Instant) {
        let elapsed = now - *self.rotated_at.get_or_insert(now);
        if elapsed >= GENERATION_DURATION {
            let newer = std::mem::take(&mut self.generations[0]);
            // Every insertion precedes the first call after one duration.
            self.generations[1] =
                if elapsed < 2 * GENERATION_DURATION { newer } else { HashMap::new() };
            self.rotated_at = Some(now);
        }
    }

    pub fn get_size(&self) -> usize {
        self.generations.iter().map(HashMap::len).sum::<usize>() * ENTRY_SIZE
    }
}

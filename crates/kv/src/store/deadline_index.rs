//! The keys of a range that have a deadline, in the order of their deadlines.
//!
//! ```text
//! key: deadline in Unix milliseconds (u64 BE) | command key
//! ```
//!
//! It is derived from the key records, because a delta cannot delete entries. So no chunk, digest or backup has it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Store;
use crate::Lifetime;
use crate::codec::{Reader, Writer};
use crate::packed_map::{KeyBuffer, PackedMap};

/// An entry of the index. Entries sort by deadline, and then by key.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ExpiringKey {
    /// The key's deadline.
    pub deadline_ms: u64,
    /// The key.
    pub key: Bytes,
}

/// Whether a restore of a range is unfinished. The units of an expiring hold would return to legs that are still
/// absent. Both fields are maxima that no command reads, so the order across keys does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RestoreProgress {
    /// The highest version of a restored key with a deadline, or of a [`StartRestore`](crate::RestoredRecord::StartRestore).
    pub restored_version: u64,
    /// The highest argument of [`ResumeExpiry`](crate::RestoredRecord::ResumeExpiry).
    pub resumed_version: u64,
}

#[derive(Clone, Default)]
pub(super) struct DeadlineIndex {
    map: PackedMap,
}

fn encode_index_key(deadline_ms: u64, key: &[u8]) -> KeyBuffer {
    let mut index_key = KeyBuffer::from_slice(&deadline_ms.to_be_bytes());
    index_key.write_slice(key);
    index_key
}

fn decode_index_key(index_key: &[u8]) -> (u64, &[u8]) {
    let mut reader = Reader(index_key);
    (u64::from_be_bytes(reader.read_array().expect("an index key has a deadline")), reader.0)
}

impl DeadlineIndex {
    pub fn get_size(&self) -> u64 {
        self.map.get_size()
    }

    /// Follows a change of the lifetime of `key` from `old` to `new`.
    #[inline(never)]
    pub fn update_key(&mut self, key: &[u8], old: Lifetime, new: Lifetime) {
        let [old_key, new_key] = [old, new]
            .map(|lifetime| Some(encode_index_key(lifetime.find_deadline()?.unix_ms, key)));
        if let Some(start) = old_key {
            let mut end = start.clone();
            end.push(0);
            self.map.remove_interval(&start, &end);
        }
        if let Some(index_key) = new_key {
            self.map.put_entry(&index_key, &[]);
        }
    }

    pub fn split_at_keys(&self, split_keys: &[Bytes]) -> impl Iterator<Item = Self> + use<> {
        let maps = self.map.partition_entries(split_keys.len() + 1, |entry| {
            let index_key = entry.copy_key();
            let (_, key) = decode_index_key(&index_key);
            Some(split_keys.partition_point(|split_key| split_key <= key))
        });
        maps.into_iter().map(|map| Self { map })
    }
}

impl Store {
    /// Iterates in ascending order over the keys with a deadline, from `start` on. It is empty during a restore.
    pub fn iter_expiring_keys(&self, start: &ExpiringKey) -> impl Iterator<Item = ExpiringKey> {
        let (map, is_paused) = (&self.keys.get_deadlines().map, self.is_expiry_paused());
        let entries = map.iter_entries_from(&encode_index_key(start.deadline_ms, &start.key));
        entries.take_while(move |_| !is_paused).map(|(entry, _)| {
            let index_key = entry.copy_key();
            let (deadline_ms, key) = decode_index_key(&index_key);
            ExpiringKey { deadline_ms, key: Bytes::copy_from_slice(key) }
        })
    }

    /// Returns the first deadline of [`Self::iter_expiring_keys`].
    #[inline]
    pub fn find_first_deadline_ms(&self) -> Option<u64> {
        if self.keys.get_deadlines().get_size() == 0 {
            return None;
        }
        Some(self.iter_expiring_keys(&ExpiringKey::default()).next()?.deadline_ms)
    }

    /// Returns whether a restore has started, and has not finished. Below cluster version 6 it starts with its first deadline.
    pub fn is_expiry_paused(&self) -> bool {
        self.restore_progress.restored_version > self.restore_progress.resumed_version
    }

    /// Returns the encoding of the [`RestoreProgress`], or `None` if it has the default value, as in cluster version 4.
    pub(super) fn encode_restore_progress(&self) -> Option<Vec<u8>> {
        (self.restore_progress != RestoreProgress::default()).then(|| {
            postcard::to_extend(&self.restore_progress, Vec::new())
                .expect("encoding to a Vec cannot fail")
        })
    }
}

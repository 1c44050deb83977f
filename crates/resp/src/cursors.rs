//! The numeric cursors of `SCAN`.
//!
//! A position is a key of up to 4,096 bytes, and clients expect a 64-bit number, so the node keeps
//! a table. All connections share it, because a connection pool sends each call on any connection.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_consensus::KeySet;
use parking_lot::Mutex;

/// The memory above which cursors are evicted.
const MAX_TABLE_SIZE: usize = 16 << 20;
/// The approximate memory of an entry without its key.
const ENTRY_OVERHEAD: usize = 64;

/// Maps cursors to the keys at which scans continue.
#[derive(Debug)]
pub struct CursorTable(Mutex<Entries>);

#[derive(Debug, Default)]
struct Entries {
    last_cursor: u64,
    unused: BTreeMap<u64, Bytes>,
    /// Needed only for retries, so they are evicted first: a fast scan cannot evict a slow one.
    used: BTreeMap<u64, Bytes>,
    size: usize,
}

impl CursorTable {
    /// Returns an empty table.
    ///
    /// Cursors start at a random number, so that one from another node or boot is rejected. They
    /// stay below 2^53, which JavaScript represents exactly.
    pub fn new() -> Self {
        let last_cursor = rand::random_range(0..1 << 52);
        Self(Mutex::new(Entries { last_cursor, ..Entries::default() }))
    }

    /// Returns a new, non-zero cursor for `key`.
    pub fn create_cursor(&self, key: &[u8]) -> u64 {
        let entries = &mut *self.0.lock();
        entries.size += key.len() + ENTRY_OVERHEAD;
        while entries.size > MAX_TABLE_SIZE
            && let Some((_, key)) = entries.used.pop_first().or_else(|| entries.unused.pop_first())
        {
            entries.size -= key.len() + ENTRY_OVERHEAD;
        }
        entries.last_cursor += 1;
        entries.unused.insert(entries.last_cursor, Bytes::copy_from_slice(key));
        entries.last_cursor
    }

    /// Returns the key of `cursor`, unless it is unknown or evicted. Cursors are easy to guess, so one whose key is outside
    /// `allowed_keys` counts as unknown.
    pub fn find_key(&self, cursor: u64, allowed_keys: Option<&KeySet>) -> Option<Bytes> {
        let mut entries = self.0.lock();
        let key = entries.unused.get(&cursor).or_else(|| entries.used.get(&cursor))?;
        if allowed_keys.is_some_and(|keys| !keys.contains(key)) {
            return None;
        }
        if let Some(key) = entries.unused.remove(&cursor) {
            entries.used.insert(cursor, key);
        }
        entries.used.get(&cursor).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_used_cursors_before_unused_ones() {
        let table = CursorTable::new();
        let unused_cursor = table.create_cursor(b"slow");
        let cursors: Vec<u64> = (0..5000)
            .map(|_| table.create_cursor(&[0; 4096]))
            .inspect(|&cursor| assert!(table.find_key(cursor, None).is_some()))
            .collect();
        assert!(table.0.lock().size <= MAX_TABLE_SIZE);
        assert_eq!(table.find_key(cursors[0], None), None);
        assert!(table.find_key(cursors[4999], None).is_some());
        assert_eq!(table.find_key(unused_cursor, None), Some("slow".into()));
    }
}

//! Reads the keys that have changed since a stamp, in slices of bounded work, for watches.

use bytes::Bytes;
use epochkv_types::KeyInterval;

use super::Store;
use crate::KeyChange;
use crate::records::KeyRecord;

/// Which records [`Store::scan_changes`] returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangeSelection {
    /// The lowest stamp of a present key.
    pub values_since_s: u32,
    /// The lowest stamp of a tombstone, or `None` for no tombstones.
    pub tombstones_since_s: Option<u32>,
}

/// What a scan may still use. A slice ends when either is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanBudget {
    /// The count of examined records.
    pub record_count: usize,
    /// The size of the returned keys and values.
    pub size: usize,
}

impl Store {
    /// Returns whether no tombstone of `keys` with a stamp from `since_s` on can have been purged.
    pub fn has_deletions_since(&self, keys: &KeyInterval, since_s: u32) -> bool {
        // A removal of request IDs forbids deltas too, and deletes no key record.
        self.can_export_since(since_s)
            || since_s >= self.keys.purge_state.purged_before_s
            || (*keys == KeyInterval::from_key(&keys.start)
                && self.keys.get_record(self.keys.get_map().find_position(&keys.start)).is_some())
    }

    /// Passes the selected records of `keys` to `push_change` in key order. Returns the first key that `budget` has left
    /// unexamined. The records lack the effects of the queues, which are reported when those drain.
    pub fn scan_changes(
        &self,
        keys: &KeyInterval,
        selection: ChangeSelection,
        budget: &mut ScanBudget,
        mut push_change: impl FnMut(KeyChange),
    ) -> Option<Bytes> {
        for (entry, _) in self.keys.get_map().iter_entries_from(&keys.start) {
            let key = entry.copy_key();
            if !keys.ends_after(&key) {
                break;
            }
            if budget.record_count == 0 || budget.size == 0 {
                return Some(Bytes::copy_from_slice(&key));
            }
            budget.record_count -= 1;
            let record @ KeyRecord { stamp_s, version, .. } = self.keys.decode_record(entry);
            let value = record.get_visible_value();
            let since_s = match value {
                Some(_) => Some(selection.values_since_s),
                // A transaction leaves such a tombstone when it reads a key that was never written.
                None if version == 0 => None,
                None => selection.tombstones_since_s,
            };
            if since_s.is_some_and(|since_s| stamp_s >= since_s) {
                budget.size = budget.size.saturating_sub(key.len() + value.map_or(0, <[u8]>::len));
                push_change(KeyChange { key: &key, value, version });
            }
        }
        None
    }
}

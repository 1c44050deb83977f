//! The limits of a page of a scan, and its completion from the queues.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{ReadResult, Scan, ScanEntry, ScanPage};

/// A scan page ends after this many entries.
const MAX_SCAN_ENTRY_COUNT: usize = 10_000;
/// A scan page ends with the entry that takes its keys and values to this size.
const MAX_SCAN_PAGE_SIZE: usize = 1 << 20;

impl Scan {
    /// Returns the most entries of one page.
    pub fn get_max_entry_count(&self) -> usize {
        (self.limit as usize).clamp(1, MAX_SCAN_ENTRY_COUNT)
    }

    /// Returns whether a page with `entry_count` entries, whose keys and values have `size` bytes, takes no further one.
    pub(crate) fn is_page_full(&self, entry_count: usize, size: usize) -> bool {
        entry_count >= self.get_max_entry_count() || size >= MAX_SCAN_PAGE_SIZE
    }
}

impl ScanPage {
    /// Returns this page of `scan` with the `states` that some keys of its interval have after their queues.
    pub fn replace_states(self, scan: &Scan, states: Vec<(Bytes, ReadResult)>) -> Self {
        let mut merged =
            BTreeMap::from_iter(self.entries.into_iter().map(|entry| (entry.key.clone(), entry)));
        for (key, mut state) in states {
            state.hide_hold_value();
            match state.value.map(|value| if scan.omits_values { Bytes::new() } else { value }) {
                Some(value) => {
                    merged.insert(key.clone(), ScanEntry { key, value, version: state.version })
                }
                None => merged.remove(&key),
            };
        }
        let (mut entries, mut size) = (Vec::new(), 0);
        for entry in merged.into_values() {
            if scan.is_page_full(entries.len(), size) {
                return Self { entries, next_start: Some(entry.key) };
            }
            size += entry.key.len() + entry.value.len();
            entries.push(entry);
        }
        Self { entries, next_start: self.next_start }
    }
}

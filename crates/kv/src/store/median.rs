//! Chooses the key at which a store splits into halves by size.

use bytes::Bytes;

use super::Store;
use super::table::StoreTable;
use crate::packed_map::{Entry, PackedMap};

/// The count of samples that a store is divided into.
const SAMPLE_COUNT: u64 = 1_024;

impl Store {
    /// Returns a key that divides the key records and request records into halves by size; never the lowest key.
    pub fn find_median_key(&self) -> Option<Bytes> {
        let interval_bytes = self.get_memory_use().stored_bytes.div_ceil(SAMPLE_COUNT).max(1);
        let mut samples = Vec::new();
        for table in self.list_tables().into_iter().filter(|table| table.get_size() > 0) {
            let map = table.export_map();
            samples.extend(
                iter_samples(&map, interval_bytes).map(|entry| table.copy_command_key(entry)),
            );
        }
        let large_values = iter_samples(self.keys.get_large_values(), interval_bytes);
        samples.extend(large_values.map(|entry| self.keys.copy_command_key(entry)));
        samples.sort_unstable();
        let median = samples.get(samples.len() / 2)?.clone();
        // If the lowest key holds half of the size, the split gives it a store of its own.
        let first_entries = self.keys.get_map().iter_entries().take(2);
        samples.extend(first_entries.map(|entry| self.keys.copy_command_key(entry)));
        let lowest = samples.iter().min()?;
        samples.iter().filter(|&key| key > lowest && *key >= median).min().cloned()
    }
}

/// Iterates over about one entry per `interval_bytes` of `map`. It reads no other entry.
fn iter_samples(map: &PackedMap, interval_bytes: u64) -> impl Iterator<Item = Entry<'_>> {
    let mut end = 0;
    map.iter_pages().flat_map(move |page| {
        let (start, size) = (end, page.estimate_size());
        end += size;
        (start.div_ceil(interval_bytes)..end.div_ceil(interval_bytes)).map(move |index| {
            let offset = index * interval_bytes - start;
            page.get_entry((offset * page.get_entry_count() as u64 / size) as usize)
        })
    })
}

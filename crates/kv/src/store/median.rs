//! Chooses the key at which a store splits into halves by size.

use bytes::Bytes;

use super::Store;
use super::fingerprint_table::copy_block_command_key;
use super::request_table::split_request_key;
use crate::packed_map::{Entry, PackedMap};

/// The count of samples that a store is divided into.
const SAMPLE_COUNT: u64 = 1_024;

impl Store {
    /// Returns a key that divides the key records and request records into halves by size; never the lowest key.
    pub fn find_median_key(&self) -> Option<Bytes> {
        let (keys, requests) = (self.keys.get_map(), &self.requests.get_map().to_tree());
        let fingerprints = self.fingerprints.get_map();
        let interval_bytes = (keys.get_size() + requests.get_size() + fingerprints.get_size())
            .div_ceil(SAMPLE_COUNT)
            .max(1);
        let copy_key = |entry: Entry| Bytes::copy_from_slice(&entry.copy_key());
        let copy_command_key = |entry: Entry| {
            let request_key = copy_key(entry);
            let (_, key) = split_request_key(&request_key).expect("a stored key has a request ID");
            request_key.slice_ref(key)
        };
        let mut samples: Vec<Bytes> = iter_samples(keys, interval_bytes).map(copy_key).collect();
        samples.extend(iter_samples(requests, interval_bytes).map(copy_command_key));
        samples.extend(iter_samples(fingerprints, interval_bytes).map(copy_block_command_key));
        samples.sort_unstable();
        let median = samples.get(samples.len() / 2)?.clone();
        // If the lowest key holds half of the size, the split gives it a store of its own.
        samples.extend(keys.iter_entries().take(2).map(copy_key));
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

//! Splits ranges while they are empty, so that a load uses every node and no data has to move.

use std::time::Duration;

use bytes::Bytes;
use epochkv_api::{Directory, NodeState, OperatorCommand};
use epochkv_client::{AdminClient, WaitOptions};
use epochkv_kv::{BackupItem, RestoredRecord};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ProgressReporter;

const MAX_SAMPLE_COUNT: usize = 32_768;
const MIN_RANGE_RECORD_COUNT: u64 = 10_000;
/// Half the default size at which a node splits a range.
const MAX_RANGE_BYTES: u64 = 32 << 20;
/// The memory that a node needs for a record, beside its key and value.
const RECORD_OVERHEAD_BYTES: u64 = 16;
/// The same for a request record, beside its key and previous value.
const REQUEST_OVERHEAD_BYTES: u64 = 40;
const RANGES_PER_NODE: u64 = 4;
/// The time after which the load starts, although ranges are still moving.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(20);

/// A sample of the keys to load, in which an item's probability is proportional to its size. The same input gives the
/// same sample, so a repeated load splits nothing.
#[derive(Default)]
pub(crate) struct KeySample {
    keys: Vec<SampledKey>,
    /// An item is sampled with the probability `byte_count / 2^level`, or always if it is larger.
    level: u32,
    /// The count of keys with a value.
    record_count: u64,
    byte_count: u64,
}

struct SampledKey {
    key: Bytes,
    byte_count: u64,
    /// The highest [`KeySample::level`] at which the item is sampled.
    max_level: u32,
}

impl KeySample {
    pub(crate) fn add_record(&mut self, key: &[u8], value_size: usize) {
        self.record_count += 1;
        self.sample_key(key, value_size as u64 + RECORD_OVERHEAD_BYTES, 0);
    }

    /// Like [`Self::add_record`], but the quantiles also count the request record of the import's put.
    pub(crate) fn add_imported_record(&mut self, key: &[u8], value_size: usize) {
        let request_bytes = key.len() as u64 + REQUEST_OVERHEAD_BYTES;
        self.add_record(key, value_size + request_bytes as usize);
        // The request record expires and ranges never merge, so it must not raise the part count.
        self.byte_count -= request_bytes;
    }

    pub(crate) fn add_backup_item(&mut self, BackupItem { key, record }: &BackupItem) {
        let payload_bytes = match record {
            RestoredRecord::Key { value: Some(value), .. }
            | RestoredRecord::KeyWithLifetime(epochkv_kv::ReadResult {
                value: Some(value), ..
            }) => {
                return self.add_record(key, value.len());
            }
            RestoredRecord::Key { value: None, .. } | RestoredRecord::KeyWithLifetime(_) => {
                RECORD_OVERHEAD_BYTES
            }
            RestoredRecord::Request { result, .. } => {
                result.previous_value.as_ref().map_or(0, Bytes::len) as u64 + REQUEST_OVERHEAD_BYTES
            }
            RestoredRecord::Fingerprints(fingerprints) => {
                fingerprints.as_flattened().len() as u64 + RECORD_OVERHEAD_BYTES
            }
            RestoredRecord::VersionFloor(_)
            | RestoredRecord::ExpiryFloor(_)
            | RestoredRecord::StartRestore(_)
            | RestoredRecord::ResumeExpiry(_) => return,
        };
        // `byte_count` differs for every item, so the items of one key are sampled independently.
        self.sample_key(key, payload_bytes, self.byte_count);
    }

    /// Counts an item that needs `payload_bytes` beside its `key`, and samples it by the hash of `key` and `seed`.
    fn sample_key(&mut self, key: &[u8], payload_bytes: u64, seed: u64) {
        let byte_count = key.len() as u64 + payload_bytes;
        self.byte_count += byte_count;
        // The quotient of `byte_count` and a uniform fraction in (0, 1].
        let priority =
            (u128::from(byte_count) << 64) / (u128::from(xxh3_64_with_seed(key, seed)) + 1);
        let max_level = priority.ilog2();
        if max_level < self.level {
            return;
        }
        self.keys.push(SampledKey { key: Bytes::copy_from_slice(key), byte_count, max_level });
        if self.keys.len() >= MAX_SAMPLE_COUNT {
            self.level += 1;
            self.keys.retain(|sampled| sampled.max_level >= self.level);
        }
    }

    /// Returns the distinct keys that hold the first bytes of `part_count` parts of equal size, in ascending order.
    fn compute_quantiles(mut self, part_count: u64) -> Vec<Bytes> {
        self.keys.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        // An item's size divided by its probability.
        let get_weight = |sampled: &SampledKey| sampled.byte_count.max(1 << self.level);
        let part_weight = self.keys.iter().map(get_weight).sum::<u64>().div_ceil(part_count.max(1));
        let (mut quantiles, mut offset) = (Vec::new(), 0_u64);
        for sampled in &self.keys {
            let part_offset = offset.next_multiple_of(part_weight);
            offset += get_weight(sampled);
            if part_offset < offset {
                quantiles.push(sampled.key.clone());
            }
        }
        quantiles.dedup();
        quantiles
    }

    /// Returns the quantiles of the keys by size, except where the routes already divide them that finely.
    fn choose_split_keys(self, directory: &Directory) -> Vec<Bytes> {
        let nodes = directory.iter_nodes().filter(|node| node.state == NodeState::Active);
        let part_count = (nodes.count() as u64 * RANGES_PER_NODE)
            .min(self.record_count / MIN_RANGE_RECORD_COUNT)
            .max(self.byte_count.div_ceil(MAX_RANGE_BYTES));
        let quantiles = self.compute_quantiles(part_count);
        let find_range = |key: &Bytes| directory.find_route(key).map(|route| route.range);
        let pairs =
            quantiles.windows(2).filter(|pair| find_range(&pair[0]) == find_range(&pair[1]));
        pairs.map(|pair| pair[1].clone()).collect()
    }
}

/// Splits ranges at the quantiles of `sample`. After a failure the load is slower, and can fill the nodes of the
/// existing ranges before those split and move.
pub(crate) async fn split_ranges(
    admin: &AdminClient,
    sample: KeySample,
    progress: &dyn ProgressReporter,
) {
    let split = async {
        let keys = sample.choose_split_keys(&admin.get_directory().await?);
        if keys.is_empty() {
            return Ok(());
        }
        let part_count = keys.len() as u64 + 1;
        let reason = "split before a bulk load".into();
        admin.configure(&OperatorCommand::Split { keys, reason }).await?;
        let on_progress = |remaining_count| {
            let done_count = part_count.saturating_sub(remaining_count);
            progress.report_progress("placing ranges", done_count, part_count);
        };
        let wait = WaitOptions { stall_timeout: SETTLE_TIMEOUT, on_progress: &on_progress };
        admin.wait_until_settled(wait).await
    };
    if let Ok(Err(error)) = tokio::time::timeout(SETTLE_TIMEOUT, split).await {
        progress.report_notice(&format!("cannot split ranges before the load ({error})"));
    }
}

#[cfg(test)]
mod tests {
    use epochkv_api::{KeyInterval, RangeId, Route};
    use epochkv_client::{WriteResult, WriteStatus};

    use super::*;

    fn choose_split_keys(record_count: u32, value_size: usize) -> Vec<u32> {
        let mut sample = KeySample::default();
        (0..record_count).for_each(|index| sample.add_record(&index.to_be_bytes(), value_size));
        let keys = sample.choose_split_keys(&Directory::default());
        keys.iter().map(|key| u32::from_be_bytes(key[..].try_into().unwrap())).collect()
    }

    #[test]
    fn split_keys_divide_a_large_load_evenly_and_a_small_one_not_at_all() {
        assert!(choose_split_keys(0, 0).is_empty());
        assert!(choose_split_keys(1_000, 100).is_empty());
        let keys = choose_split_keys(100_000, 1_200);
        assert_eq!(keys.len(), 3);
        for (key, expected) in keys.into_iter().zip([25_000, 50_000, 75_000]) {
            assert!(key.abs_diff(expected) < 1_000, "key {key}, expected about {expected}");
        }
    }

    #[test]
    #[should_panic(expected = "first_size 1250")]
    fn repeated_load_splits_only_ranges_that_far_exceed_a_part() {
        let starts = [vec![0], choose_split_keys(100_000, 1_200)].concat();
        let encode_key = |index: &u32| Bytes::copy_from_slice(&index.to_be_bytes());
        let mut directory = Directory::default();
        for (index, start) in starts.iter().enumerate() {
            let (start, end) = (encode_key(start), starts.get(index + 1).map(encode_key));
            directory.set_route(Route {
                range: RangeId(index as u64 + 1),
                number: Default::default(),
                interval: KeyInterval { start, end },
                nodes: Vec::new(),
            });
        }
        // The value sizes of the first 25,000 keys and of the others.
        for (first_size, other_size, expected_count) in
            [(1_200, 1_200, 0), (1_250, 1_200, 0), (1_150, 1_200, 0), (3_000, 700, 2)]
        {
            let mut sample = KeySample::default();
            for index in 0..100_000 {
                let value_size = if index < 25_000 { first_size } else { other_size };
                sample.add_record(&encode_key(&index), value_size);
            }
            let keys = sample.choose_split_keys(&directory);
            assert_eq!(keys.len(), expected_count, "first_size {first_size}: {keys:?}");
        }
    }

    /// Returns the count of `large_items` in each range, if they precede 200,000 counters.
    fn count_large_items_per_range(large_items: &[BackupItem]) -> Vec<usize> {
        let mut sample = KeySample::default();
        large_items.iter().for_each(|item| sample.add_backup_item(item));
        (0..200_000).for_each(|index| sample.add_record(format!("voyage/{index}").as_bytes(), 3));
        assert!(sample.keys.len() < MAX_SAMPLE_COUNT);
        let keys = sample.choose_split_keys(&Directory::default());
        let mut item_counts = vec![0; keys.len() + 1];
        for item in large_items {
            item_counts[keys.partition_point(|key| *key <= item.key)] += 1;
        }
        item_counts
    }

    fn create_request_record(previous_value: Option<Bytes>) -> RestoredRecord {
        let (status, counter) = (WriteStatus::Applied, None);
        let result = WriteResult { status, version: 1, was_present: true, counter, previous_value };
        RestoredRecord::Request { request_id: "id".into(), fingerprint: 0, result }
    }

    #[test]
    fn split_keys_divide_the_bytes_of_every_item_kind() {
        let value = Bytes::from(vec![0; 64 << 10]);
        // Each case has about 110 MiB, with keys of 1,000 bytes.
        for (name, key_count, item_count, record) in [
            (
                "values",
                1_700,
                1_700,
                RestoredRecord::Key { value: Some(value.clone()), version: 1 },
            ),
            ("tombstones", 110_000, 110_000, RestoredRecord::Key { value: None, version: 1 }),
            ("request records", 100, 110_000, create_request_record(None)),
            ("previous values", 100, 1_700, create_request_record(Some(value))),
            ("fingerprints", 100, 37_000, RestoredRecord::Fingerprints(vec![[0; 8]; 256])),
        ] {
            let items = Vec::from_iter((0..item_count).map(|index| BackupItem {
                key: format!("{:010}", index % key_count).repeat(100).into(),
                record: record.clone(),
            }));
            let item_counts = count_large_items_per_range(&items);
            let is_balanced = item_counts.iter().all(|&count| count < item_count * 3 / 10);
            assert!(is_balanced, "{name}: item_counts {item_counts:?}, expected 4 similar counts");
        }
    }

    #[test]
    fn key_that_exceeds_a_range_starts_only_one() {
        let record = create_request_record(Some(vec![0; 1 << 20].into()));
        let items =
            ["a", "b", "c"].map(|key| BackupItem { key: key.into(), record: record.clone() });
        let items = Vec::from_iter(items.into_iter().cycle().take(300));
        assert_eq!(count_large_items_per_range(&items), [100, 100, 100]);
    }
}

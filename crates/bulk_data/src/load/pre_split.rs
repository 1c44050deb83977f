//! Splits ranges while they are empty, so that a load uses every node and no data has to move.

use std::time::Duration;

use bytes::Bytes;
use epochkv_api::{Directory, NodeState, OperatorCommand};
use epochkv_client::{AdminClient, WaitOptions};
use xxhash_rust::xxh3::xxh3_64;

use crate::ProgressReporter;

const MAX_SAMPLE_COUNT: usize = 32_768;
const MIN_RANGE_RECORD_COUNT: u64 = 10_000;
/// Half the default size at which a node splits a range.
const MAX_RANGE_BYTES: u64 = 32 << 20;
/// The memory that a node needs for a record, beside its key and value.
const RECORD_OVERHEAD_BYTES: u64 = 16;
const RANGES_PER_NODE: u64 = 4;
/// The time after which the load starts, although ranges are still moving.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(20);

/// A uniform sample of the keys to load. The same keys give the same sample, so a repeated load
/// splits nothing.
#[derive(Default)]
pub(crate) struct KeySample {
    keys: Vec<Bytes>,
    /// A key is sampled if its hash has this many leading zeros.
    level: u32,
    record_count: u64,
    byte_count: u64,
}

impl KeySample {
    pub(crate) fn add_record(&mut self, key: &[u8], value_size: usize) {
        self.record_count += 1;
        self.byte_count += (key.len() + value_size) as u64 + RECORD_OVERHEAD_BYTES;
        if xxh3_64(key).leading_zeros() < self.level {
            return;
        }
        self.keys.push(Bytes::copy_from_slice(key));
        if self.keys.len() >= MAX_SAMPLE_COUNT {
            self.level += 1;
            self.keys.retain(|key| xxh3_64(key).leading_zeros() >= self.level);
        }
    }

    /// Returns the quantiles of the keys, except where the routes already divide them that finely.
    fn choose_split_keys(mut self, directory: &Directory) -> Vec<Bytes> {
        let nodes = directory.iter_nodes().filter(|node| node.state == NodeState::Active);
        let part_count = (nodes.count() as u64 * RANGES_PER_NODE)
            .min(self.record_count / MIN_RANGE_RECORD_COUNT)
            .max(self.byte_count.div_ceil(MAX_RANGE_BYTES))
            .min(self.keys.len() as u64) as usize;
        self.keys.sort_unstable();
        let quantiles: Vec<_> =
            (0..part_count).map(|index| &self.keys[index * self.keys.len() / part_count]).collect();
        let find_range = |key: &Bytes| directory.find_route(key).map(|route| route.range);
        let pairs = quantiles.windows(2).filter(|pair| find_range(pair[0]) == find_range(pair[1]));
        pairs.map(|pair| pair[1].clone()).collect()
    }
}

/// Splits ranges at the quantiles of `sample`. A failure only makes the load slower.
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
}

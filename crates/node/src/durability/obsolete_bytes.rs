//! Limits the disk space that increments take, by selecting the snapshot files that a checkpoint replaces.
//!
//! The limit is on the node's total, and the files with the largest obsolete share go first. Under even writes their shares
//! then spread from 0 to twice the mean, so a replacement writes one byte for each byte of increments.

use std::collections::BTreeMap;

use epochkv_consensus::RangeId;

use crate::job::AppendedFile;

/// The obsolete bytes that remain after the replacements of a checkpoint, in percent of the stored data. Fewer cost more
/// writes, and more cost disk space and time at a start.
const MAX_OBSOLETE_PERCENT: u64 = 50;
/// The free space that stays beyond `min_free_disk_bytes`, in multiples of `max_log_bytes`: for a log at its bound, and for
/// the increments that its writes become.
const RESERVED_LOG_COUNT: u64 = 4;

/// The files with increments, and the bytes that their replacement would free.
#[derive(Debug, Default)]
pub(super) struct ObsoleteBytes {
    files: BTreeMap<RangeId, AppendedFile>,
    total_bytes: u64,
    /// The free space beyond `min_free_disk_bytes`, plus `total_bytes` at the time of its measurement.
    reclaimable_headroom_bytes: Option<u64>,
    limit_bytes: u64,
}

impl AppendedFile {
    fn get_obsolete_bytes(&self) -> u64 {
        self.file_bytes.saturating_sub(self.replica_bytes)
    }
}

impl ObsoleteBytes {
    /// Takes the sizes of the file of range `id`, or `None` if it has no increments.
    pub fn record_file(&mut self, id: RangeId, file: Option<AppendedFile>) {
        let previous = match file {
            Some(file) => self.files.insert(id, file),
            None => self.files.remove(&id),
        };
        self.total_bytes += file.map_or(0, |file| file.get_obsolete_bytes());
        self.total_bytes -= previous.map_or(0, |file| file.get_obsolete_bytes());
    }

    /// Takes the free space beyond `min_free_disk_bytes`, and returns what it would be without the obsolete bytes.
    pub fn record_headroom(&mut self, headroom_bytes: u64) -> u64 {
        *self.reclaimable_headroom_bytes.insert(headroom_bytes.saturating_add(self.total_bytes))
    }

    pub fn update_limit(&mut self, stored_bytes: u64, is_disk_full: bool, max_log_bytes: u64) {
        let spare_bytes = (self.reclaimable_headroom_bytes.unwrap_or(u64::MAX))
            .saturating_sub(max_log_bytes.saturating_mul(RESERVED_LOG_COUNT));
        let limit_bytes = spare_bytes.min(stored_bytes / 100 * MAX_OBSOLETE_PERCENT);
        self.limit_bytes = if is_disk_full { 0 } else { limit_bytes };
    }

    pub fn permits_increments(&self) -> bool {
        self.limit_bytes > 0
    }

    pub fn get_excess_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.limit_bytes)
    }

    /// Forgets and returns the files whose replacement brings the total within its limit.
    pub fn take_excess_files(&mut self) -> Vec<(RangeId, AppendedFile)> {
        let mut files = Vec::from_iter(self.files.iter().map(|(&id, &file)| (id, file)));
        files.sort_by_key(|(_, file)| file.file_bytes * 1_000 / file.replica_bytes.max(1));
        let take_file = || {
            let (id, file) = files.pop().filter(|_| self.get_excess_bytes() > 0)?;
            self.record_file(id, None);
            Some((id, file))
        };
        std::iter::from_fn(take_file).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPLICA_BYTES: u64 = 50 << 20;
    const MAX_LOG_BYTES: u64 = 512 << 20;

    /// Runs checkpoints under even overwrites on a disk with `headroom_bytes` beyond the data. Returns the bytes written per
    /// byte of increments in the steady state, and the highest obsolete total.
    fn run_checkpoints(range_count: u64, headroom_bytes: u64) -> (f64, u64) {
        let (mut obsolete, increment_bytes) =
            (ObsoleteBytes::default(), MAX_LOG_BYTES / range_count);
        let (checkpoint_count, mut written_bytes, mut peak_bytes) = (range_count / 2, 0, 0);
        for index in 0..2 * checkpoint_count {
            obsolete.record_headroom(headroom_bytes - obsolete.total_bytes);
            obsolete.update_limit(range_count * REPLICA_BYTES, false, MAX_LOG_BYTES);
            let replaced_files = BTreeMap::from_iter(obsolete.take_excess_files());
            for id in (0..range_count).map(RangeId).filter(|id| !replaced_files.contains_key(id)) {
                let previous_bytes =
                    obsolete.files.get(&id).map_or(REPLICA_BYTES, |file| file.file_bytes);
                let file_bytes = previous_bytes + increment_bytes;
                obsolete.record_file(
                    id,
                    Some(AppendedFile { file_bytes, replica_bytes: REPLICA_BYTES }),
                );
            }
            let replaced_count = replaced_files.len() as u64;
            if index >= checkpoint_count {
                written_bytes += replaced_count * REPLICA_BYTES
                    + (range_count - replaced_count) * increment_bytes;
            }
            peak_bytes = peak_bytes.max(obsolete.total_bytes);
        }
        (written_bytes as f64 / (checkpoint_count * MAX_LOG_BYTES) as f64, peak_bytes)
    }

    #[test]
    fn written_bytes_do_not_grow_with_the_data() {
        for range_count in [40, 300, 1_500] {
            let (amplification, peak_bytes) = run_checkpoints(range_count, 1 << 40);
            assert!(amplification < 2.1, "range_count {range_count}: {amplification}");
            assert!(peak_bytes <= range_count * REPLICA_BYTES / 2 + MAX_LOG_BYTES);
        }
    }

    #[test]
    fn small_disk_lowers_the_total_gradually() {
        let headroom_bytes = 300 * REPLICA_BYTES / 4 + RESERVED_LOG_COUNT * MAX_LOG_BYTES;
        let (amplification, peak_bytes) = run_checkpoints(300, headroom_bytes);
        assert!(amplification < 3.1, "{amplification}");
        assert!(peak_bytes <= headroom_bytes - 3 * MAX_LOG_BYTES);
    }
}

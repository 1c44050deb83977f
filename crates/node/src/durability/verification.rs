//! Reads the snapshot files in the background, so that damage is found while memory still holds the replica.

use std::collections::BTreeMap;

use epochkv_consensus::RangeId;
use epochkv_storage::SnapshotHeader;

/// The mean read rate. A pass over 2 GiB takes 17 minutes.
const BYTES_PER_S: u64 = 2 << 20;
/// What a smaller file counts as, which bounds the count of reads per second.
pub(super) const MIN_FILE_BYTES: u64 = 16 << 10;
/// A job ends with the file that takes it to this size, because other jobs wait behind it.
pub(super) const JOB_BYTES: u64 = 1 << 20;
/// The time before the first pass, and between two passes.
const PASS_INTERVAL_US: u64 = 5_000_000;

/// The position and the pace of the verification.
#[derive(Debug, Default)]
pub(super) struct VerificationCursor {
    /// The first range that the running pass has not verified.
    next_range: u64,
    /// `None` before the first call.
    next_job_us: Option<u64>,
}

impl VerificationCursor {
    /// Returns the files that the next job may read, or none if it is not due.
    pub fn select_files(
        &mut self,
        files: &BTreeMap<RangeId, SnapshotHeader>,
        now_us: u64,
    ) -> Vec<(RangeId, SnapshotHeader)> {
        if now_us < *self.next_job_us.get_or_insert(now_us + PASS_INTERVAL_US) {
            return Vec::new();
        }
        let remaining = files.range(RangeId(self.next_range)..).map(|(&id, &header)| (id, header));
        let selected: Vec<_> = remaining.take((JOB_BYTES / MIN_FILE_BYTES) as usize).collect();
        if selected.is_empty() {
            *self = Self { next_range: 0, next_job_us: Some(now_us + PASS_INTERVAL_US) };
        }
        selected
    }

    /// Notes that a job has read `byte_count` bytes, and has ended with the file of `last_range`.
    pub fn record_progress(&mut self, last_range: RangeId, byte_count: u64, now_us: u64) {
        self.next_range = last_range.0.wrapping_add(1);
        self.next_job_us = Some(now_us + byte_count * 1_000_000 / BYTES_PER_S);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_reads_every_file_once_at_the_configured_rate() {
        let files = (0..100).map(|id| (RangeId(id), SnapshotHeader::default())).collect();
        let (mut cursor, mut verified) = (VerificationCursor::default(), Vec::new());
        for second in 0..=5 + 199 {
            if let Some(&(id, _)) = cursor.select_files(&files, second * 1_000_000).first() {
                cursor.record_progress(id, 2 * BYTES_PER_S, second * 1_000_000);
                verified.push((second, id));
            }
        }
        assert_eq!(verified, (0..100).map(|id| (5 + 2 * id, RangeId(id))).collect::<Vec<_>>());
    }
}

//! Truncates the write-ahead log by writing snapshot files, one at a time.

use std::collections::BTreeMap;

use epochkv_consensus::RangeId;
use epochkv_storage::StorageError;

use super::{Job, JobKind, LogRecord};
use crate::Node;
use crate::range::Recipient;

/// A smaller log is not worth a checkpoint, however little data the node holds.
const MIN_LOG_BYTES: u64 = 32 << 20;
/// The slowest that snapshots are written, and the longest that one file may take, since other jobs wait behind it.
const MIN_SNAPSHOT_BYTES_PER_S: u64 = 4 << 20;
const MAX_FILE_DURATION_S: f64 = 4.0;
/// A file's rate is fixed at its start, so it must end before a burst at this rate adds `max_log_bytes` to the log.
const BURST_LOG_BYTES_PER_S: f64 = (128 << 20) as f64;
const RETRY_INTERVAL_US: u64 = 5_000_000;

#[derive(Debug, Default)]
pub(crate) struct Checkpointer {
    /// The running checkpoint makes the batches below this position unnecessary.
    target: Option<u64>,
    is_writing: bool,
    next_attempt_us: u64,
    /// The rate at which a checkpoint ends before the log has grown by its limit again.
    snapshot_bytes_per_s: u64,
    /// The time and the log's total size when that rate was last computed.
    rate_sample: (u64, u64),
    /// The position of each snapshot file.
    pub(super) files: BTreeMap<RangeId, u64>,
}

impl Checkpointer {
    /// Returns the rate, in bytes per second, at which to write a snapshot of `file_bytes`.
    fn compute_file_rate(&self, file_bytes: u64, max_log_bytes: u64) -> u64 {
        let max_duration_s =
            (max_log_bytes as f64 / BURST_LOG_BYTES_PER_S).min(MAX_FILE_DURATION_S);
        let file_bytes_per_s = (file_bytes as f64 / max_duration_s) as u64;
        self.snapshot_bytes_per_s.max(file_bytes_per_s).max(MIN_SNAPSHOT_BYTES_PER_S)
    }
}

impl Node {
    /// Starts a checkpoint once replaying the log would cost more than loading the data twice.
    pub(crate) fn start_checkpoint_if_due(&mut self, data_bytes: u64) {
        let limit_bytes =
            (2 * data_bytes).max(MIN_LOG_BYTES).min(self.shared.config.settings.max_log_bytes);
        // Nodes that share a disk fill their logs at the same rate, so each takes a different limit.
        let limit_bytes =
            (limit_bytes - limit_bytes / 32 * u64::from(self.shared.get_own_id().0 % 16)).max(1);
        let (now_us, total_bytes) = (self.shared.now_us, self.shared.log.get_total_bytes());
        let checkpointer = &mut self.checkpointer;
        let (sampled_at_us, sampled_bytes) = checkpointer.rate_sample;
        if now_us >= sampled_at_us + 1_000_000 {
            let log_bytes_per_s =
                (total_bytes - sampled_bytes) as f64 * 1e6 / (now_us - sampled_at_us) as f64;
            checkpointer.snapshot_bytes_per_s =
                (log_bytes_per_s * (1.0 + 1.5 * data_bytes as f64 / limit_bytes as f64)) as u64;
            checkpointer.rate_sample = (now_us, total_bytes);
        }
        if self.shared.log.get_retained_bytes() > limit_bytes
            && self.shared.now_us >= checkpointer.next_attempt_us
        {
            checkpointer.target.get_or_insert(self.shared.log.get_next_position());
        }
    }

    /// Ends the checkpoint if no replica needs the batches before its target.
    pub(crate) fn finish_checkpoint(&mut self) {
        let Some(target) = self.checkpointer.target.filter(|_| !self.checkpointer.is_writing)
        else {
            return;
        };
        let replicas = self.ranges.iter().map(|range| range.data.dirty_since);
        let removed = self.ranges.removed.values().map(|removed| removed.dirty_since);
        let images = [self.catch_ups.find_oldest_image_position()];
        if replicas.chain(removed).chain(images).flatten().any(|position| position < target) {
            return;
        }
        self.shared.log_metadata();
        self.shared.log.append_record(&LogRecord::Checkpoint(
            self.checkpointer.files.clone().into_iter().collect(),
        ));
        self.shared.log.record_truncation(target);
        self.shared.batch.truncate_before = Some(target);
        self.shared.count_event("checkpoint");
        self.checkpointer.target = None;
    }

    /// Starts the checkpoint's next file. It must run between batches, so that the file matches a log position.
    pub(crate) fn start_snapshot(&mut self) {
        let Some(target) = self.checkpointer.target.filter(|_| !self.checkpointer.is_writing)
        else {
            return;
        };
        let position = self.shared.log.get_last_position();
        let is_needed =
            |dirty_since: Option<u64>| dirty_since.is_some_and(|position| position < target);
        // A file written in the middle of an image would make replay skip the image's first parts.
        let is_installing = |id| self.catch_ups.is_installing(id);
        let needed = self.ranges.collect_ids(|range| is_needed(range.data.dirty_since));
        let job = if let Some(range) =
            needed.iter().find(|&&id| !is_installing(id)).and_then(|&id| self.ranges.find_mut(id))
        {
            range.data.dirty_since = None;
            let file_bytes = range.data.durable.state.get_stats().data_bytes
                + range.replica.get_log().get_payload_bytes() as u64;
            let max_log_bytes = self.shared.config.settings.max_log_bytes;
            let bytes_per_s = self.checkpointer.compute_file_rate(file_bytes, max_log_bytes);
            Job {
                range: range.data.id,
                kind: JobKind::Snapshot {
                    position,
                    bytes_per_s,
                    parts: range.export_image(Recipient::Snapshot),
                },
            }
        } else {
            // Until the parts of a split have files of their own, replay rebuilds them from the parent's file.
            let mut removed_ranges = self.ranges.removed.iter_mut().filter(|_| needed.is_empty());
            let Some((&range, removed)) = removed_ranges
                .find(|(id, removed)| is_needed(removed.dirty_since) && !is_installing(**id))
            else {
                return;
            };
            removed.dirty_since = None;
            Job {
                range,
                kind: JobKind::RemovedRange { position, epoch_number: removed.epoch_number },
            }
        };
        self.checkpointer.is_writing = true;
        self.shared.batch.jobs.push(job);
    }

    pub(crate) fn handle_snapshot_result(
        &mut self,
        range: RangeId,
        result: Result<u64, StorageError>,
    ) {
        self.checkpointer.is_writing = false;
        match result {
            Ok(position) => drop(self.checkpointer.files.insert(range, position)),
            Err(error) => {
                tracing::error!(range = range.0, %error, "cannot write a snapshot; the log is not truncated");
                self.shared.count_event("snapshot_failed");
                self.checkpointer.target = None;
                self.checkpointer.next_attempt_us = self.shared.now_us + RETRY_INTERVAL_US;
                // The range may have been split since the job started, so any replica may depend on the missing file.
                self.ranges.iter_mut().for_each(|range| range.data.dirty_since = Some(0));
                self.ranges.removed.values_mut().for_each(|removed| removed.dirty_since = Some(0));
            }
        }
    }
}

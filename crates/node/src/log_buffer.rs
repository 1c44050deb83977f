//! The records of the next batch of the write-ahead log, and the positions of the earlier batches.

use std::collections::VecDeque;

use epochkv_consensus::{LogPosition, Record};
use epochkv_control::ClusterVersion;

use crate::encoding::encode_into;
use crate::format::{LogRecord, VersionedContent};

/// A batch of this size is worth its own sync.
const MAX_DEFERRED_BYTES: usize = 64 << 10;

/// Collects the next batch of the write-ahead log.
#[derive(Debug)]
pub(crate) struct LogBuffer {
    /// Each batch takes whole sectors, which at a low write rate is most of the log's size.
    sector_size: usize,
    cluster_version: ClusterVersion,
    buffer: Vec<u8>,
    /// The size of the large records since the start.
    large_record_bytes: u64,
    /// The time by which the sync of `buffer` should start.
    due_us: u64,
    last_position: LogPosition,
    /// While the last batch is in its sync: the position before it.
    synced_position: Option<LogPosition>,
    total_bytes: u64,
    /// Positions, about one per MiB, with the `total_bytes` before them. The first is at or before the truncation.
    offsets: VecDeque<(LogPosition, u64)>,
}

impl LogBuffer {
    pub fn new(sector_size: usize) -> Self {
        Self {
            sector_size,
            cluster_version: ClusterVersion::OLDEST_RUNNING,
            buffer: Vec::new(),
            large_record_bytes: 0,
            due_us: u64::MAX,
            last_position: LogPosition(0),
            synced_position: None,
            total_bytes: 0,
            offsets: VecDeque::new(),
        }
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.last_position
    }

    /// Returns a lower bound of the position of the records appended now, above that of every earlier batch.
    pub fn get_next_position(&self) -> LogPosition {
        self.last_position + 1
    }

    /// Returns a position that is durable only once every record appended so far is.
    pub fn get_appended_position(&self) -> LogPosition {
        self.last_position + u64::from(!self.buffer.is_empty())
    }

    pub fn get_synced_position(&self) -> LogPosition {
        self.synced_position.unwrap_or(self.last_position)
    }

    pub fn is_syncing(&self) -> bool {
        self.synced_position.is_some()
    }

    /// Returns the size of the records that no batch has taken.
    pub fn get_open_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Notes that the last batch, which has `position`, is durable. Any other batch would release votes that a crash
    /// can undo.
    pub fn finish_sync(&mut self, position: LogPosition) {
        assert!(self.is_syncing(), "batch {position} is synced twice");
        assert_eq!(position, self.last_position, "the synced batch is not the last one");
        self.synced_position = None;
    }

    /// Returns the size of all batches that this boot has replayed or written.
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Returns the size of the log that a restart would replay.
    pub fn get_retained_bytes(&self) -> u64 {
        self.offsets.front().map_or(0, |&(_, offset)| self.total_bytes - offset)
    }

    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        self.cluster_version = version;
    }

    /// Returns the time by which the next sync should start, or `u64::MAX` if none can or needs to.
    pub fn get_sync_deadline_us(&self) -> u64 {
        if self.is_syncing() || self.buffer.is_empty() { u64::MAX } else { self.due_us }
    }

    /// Ends the wait of the records that have slack.
    pub fn request_sync(&mut self) {
        self.due_us = 0;
    }

    pub fn append_record(&mut self, record: &LogRecord<&Record>) {
        self.append_record_by(record, 0);
    }

    /// Appends a `record` whose sync need not start before `due_us`.
    pub fn append_record_by(&mut self, record: &LogRecord<&Record>, due_us: u64) {
        self.due_us =
            if self.buffer.len() < MAX_DEFERRED_BYTES { self.due_us.min(due_us) } else { 0 };
        record.assert_supported(self.cluster_version);
        let start = self.buffer.len();
        encode_into(record, &mut self.buffer);
        let size = self.buffer.len() - start;
        if size > crate::SMALL_PAYLOAD_BYTES {
            self.large_record_bytes += size as u64;
        }
    }

    pub fn get_large_record_bytes(&self) -> u64 {
        self.large_record_bytes
    }

    /// Ends the batch. If it has records, it takes the next position, and is in its sync until [`Self::finish_sync`].
    pub fn take_batch(&mut self) -> Vec<u8> {
        // The marker trusts a log that is at most one batch ahead of it.
        assert!(!self.is_syncing(), "batch {} is still in its sync", self.last_position);
        self.due_us = u64::MAX;
        if self.buffer.is_empty() {
            return Vec::new();
        }
        self.synced_position = Some(self.last_position);
        self.record_batch(self.get_next_position(), self.buffer.len());
        let capacity = (2 * self.buffer.len()).min(2 << 20);
        std::mem::replace(&mut self.buffer, Vec::with_capacity(capacity))
    }

    /// Accounts for a batch that is in the log.
    pub fn record_batch(&mut self, position: LogPosition, size: usize) {
        if self.offsets.back().is_none_or(|&(_, offset)| self.total_bytes - offset >= 1 << 20) {
            self.offsets.push_back((position, self.total_bytes));
        }
        self.last_position = position;
        self.total_bytes += size.next_multiple_of(self.sector_size) as u64;
    }

    pub fn record_truncation(&mut self, before_position: LogPosition) {
        self.offsets.retain(|&(position, _)| position >= before_position);
    }
}

//! Keeps the snapshot files: updates them so that the write-ahead log can be truncated, and verifies them.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, LogPosition, RangeId};
use epochkv_kv::MemoryUse;
use epochkv_storage::{SnapshotHeader, SpareSpace, StorageError};

use super::checkpoint_trigger::{CheckpointTrigger, MIN_LIMIT_BYTES};
use super::file_queue::{FileGroup, FileQueue};
use super::log_summary::LogSummary;
use super::obsolete_bytes::ObsoleteBytes;
use super::verification::VerificationCursor;
use crate::context::NodeContext;
use crate::format::{LogBacklog, LogRecord};
use crate::job::{AppendedFile, JobKind, VerifiedFiles, WrittenFiles};
use crate::memory::CheckpointProgress;
use crate::range::RangeTable;
use crate::range::durations::log_measurements;
use crate::{ClusterVersion, Job};

/// The slowest that snapshots are written, and the longest that one job may take, since other jobs wait behind it.
const MIN_SNAPSHOT_BYTES_PER_S: u64 = 4 << 20;
const MAX_JOB_DURATION_S: f64 = 4.0;
/// A job's rate is fixed at its start, so it must end before a burst at this rate adds `max_log_bytes` to the log.
const BURST_LOG_BYTES_PER_S: f64 = (128 << 20) as f64;
/// The jobs of a checkpoint that appends to every file. Each waits for two cycles of the core, and keeps the pages of its
/// replicas while writes replace them.
const TARGET_JOB_COUNT: u64 = 32;
const RETRY_INTERVAL_US: u64 = 5_000_000;
/// The interval between two searches for files to write, each of which visits every range.
const SEARCH_INTERVAL_US: u64 = 100_000;

/// A running checkpoint.
#[derive(Debug)]
struct Checkpoint {
    /// The batches below this position become unnecessary.
    target: LogPosition,
    pending_files: FileQueue,
    next_search_us: u64,
    progress: CheckpointProgress,
    has_failed_write: bool,
}

impl Checkpoint {
    fn new(context: &NodeContext) -> Self {
        let target = context.log.get_next_position();
        let start_log_bytes = context.log.get_retained_bytes();
        let progress =
            CheckpointProgress { start_log_bytes, written_file_count: 0, pending_file_count: 0 };
        Self {
            target,
            pending_files: FileQueue::default(),
            next_search_us: 0,
            progress,
            has_failed_write: false,
        }
    }

    fn is_needed(&self, dirty_since: Option<LogPosition>) -> bool {
        dirty_since.is_some_and(|position| position < self.target)
    }
}

/// Returns `max_log_bytes`, or less on a full disk, whose log still grows by deletes and by reads of several keys.
fn get_log_limit_bytes(context: &NodeContext) -> u64 {
    let disk_limit_bytes =
        context.get_capacity().find_log_limit_bytes(context.log.get_retained_bytes());
    context.get_settings().max_log_bytes.min(disk_limit_bytes.unwrap_or(u64::MAX))
}

/// The snapshot files of a node. It has at most one job at the worker.
#[derive(Debug, Default)]
pub(crate) struct Checkpointer {
    files: BTreeMap<RangeId, SnapshotHeader>,
    obsolete: ObsoleteBytes,
    /// The size of the replicas whose files the last checkpoint has selected for replacement.
    replaced_bytes: u64,
    checkpoint: Option<Checkpoint>,
    trigger: CheckpointTrigger,
    /// The last truncation takes effect only with another batch, which a node with a full disk must not wait for.
    needs_batch: bool,
    has_job: bool,
    /// The rate at which a checkpoint ends before the log has grown by its limit again.
    snapshot_bytes_per_s: u64,
    /// The time and the log's total size when that rate was last computed.
    rate_sample: (u64, u64),
    verification: VerificationCursor,
}

/// Returns the header of the files that the running boot writes at log `position`.
pub(super) fn create_header(position: LogPosition, context: &NodeContext) -> SnapshotHeader {
    SnapshotHeader {
        position: position.0,
        node: context.get_own_id().0,
        boot: context.get_boot().0,
        cluster_id: context.get_metadata().cluster_id.unwrap_or(0),
        cluster_version: context.get_cluster_version().0,
    }
}

/// Makes the next checkpoint rewrite the file of range `id`.
fn invalidate_file(id: RangeId, ranges: &mut RangeTable) {
    if let Some(removed) = ranges.removed.get_mut(&id) {
        removed.dirty_since = Some(LogPosition(0));
    } else if let Some(range) = ranges.find_mut(id) {
        range.data.dirty_since = Some(LogPosition(0));
        range.data.file_horizon_floor_s = None;
    }
}

impl Checkpointer {
    pub(super) fn new(
        files: BTreeMap<RangeId, SnapshotHeader>,
        appended_files: BTreeMap<RangeId, AppendedFile>,
    ) -> Self {
        let mut obsolete = ObsoleteBytes::default();
        appended_files.into_iter().for_each(|(id, file)| obsolete.record_file(id, Some(file)));
        Self { files, obsolete, ..Self::default() }
    }

    /// See [`ObsoleteBytes::record_headroom`].
    pub fn record_disk_headroom(&mut self, headroom_bytes: u64) -> u64 {
        self.obsolete.record_headroom(headroom_bytes)
    }

    fn writes_increments(&self, context: &NodeContext) -> bool {
        self.obsolete.permits_increments() && context.get_cluster_version() >= ClusterVersion::V5
    }

    /// Runs at each tick. Starts a checkpoint if one is due for replicas that hold `memory`, and otherwise continues the
    /// verification.
    pub fn handle_tick(
        &mut self,
        memory: MemoryUse,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        if std::mem::take(&mut self.needs_batch) {
            context.log_metadata();
        }
        let (version, now_us) = (context.get_cluster_version(), context.get_time_us());
        context.log_backlogs.handle_tick(version, &mut context.links, now_us);
        let is_disk_full = context.get_capacity().is_disk_full();
        let max_log_bytes = context.get_settings().max_log_bytes;
        self.trigger.record_state(memory, is_disk_full, get_log_limit_bytes(context));
        self.obsolete.update_limit(memory.stored_bytes, is_disk_full, max_log_bytes);
        let limit_bytes = self.trigger.get_limit_bytes(context.get_own_id());
        // Increments count threefold, because their scans and syncs take longer than their writes.
        let checkpoint_bytes = match self.writes_increments(context) {
            true => 3 * memory.stored_bytes.min(2 * (limit_bytes + self.replaced_bytes)),
            false => memory.stored_bytes,
        };
        let total_bytes = context.log.get_total_bytes();
        let (sampled_at_us, sampled_bytes) = self.rate_sample;
        if now_us >= sampled_at_us + 1_000_000 {
            let log_bytes_per_s =
                (total_bytes - sampled_bytes) as f64 * 1e6 / (now_us - sampled_at_us) as f64;
            let bytes_per_s =
                log_bytes_per_s * (1.0 + 1.5 * checkpoint_bytes as f64 / limit_bytes as f64);
            // The log also grows less because a backlog has limited the writes.
            self.snapshot_bytes_per_s =
                (bytes_per_s as u64).max(self.snapshot_bytes_per_s / 10 * 9);
            self.rate_sample = (now_us, total_bytes);
        }
        // A checkpoint logs the measurements again, so it frees only the rest.
        let log_bytes = (context.log.get_retained_bytes())
            .saturating_sub(context.durations.estimate_record_bytes());
        let excess_bytes = self.obsolete.get_excess_bytes();
        if self.checkpoint.is_none()
            && self.trigger.take_due_checkpoint(
                log_bytes,
                excess_bytes,
                context.get_own_id(),
                now_us,
            )
        {
            self.replaced_bytes = 0;
            for (id, file) in self.obsolete.take_excess_files() {
                invalidate_file(id, ranges);
                self.replaced_bytes += file.replica_bytes;
            }
            self.checkpoint = Some(Checkpoint::new(context));
        }
        if !self.has_job {
            let files = self.verification.select_files(&self.files, now_us);
            if !files.is_empty() {
                self.submit_job(JobKind::Verify(files), context);
            }
        }
    }

    /// Runs before a batch ends. Finds the checkpoint's next files, or ends it if nothing needs the batches before
    /// its target. `find_incoming_position` gives the oldest logged part of a snapshot that a donor is still sending.
    pub fn advance_checkpoint(
        &mut self,
        ranges: &mut RangeTable,
        find_incoming_position: impl FnOnce() -> Option<LogPosition>,
        context: &mut NodeContext,
    ) {
        let Some(checkpoint) = self.checkpoint.as_mut().filter(|checkpoint| {
            !self.has_job
                && checkpoint.pending_files.is_empty()
                && context.get_time_us() >= checkpoint.next_search_us
        }) else {
            return;
        };
        checkpoint.next_search_us = context.get_time_us() + SEARCH_INTERVAL_US;
        ranges.forget_recorded_splits(context);
        checkpoint.pending_files = FileQueue::search_files(ranges, checkpoint.target);
        if !checkpoint.pending_files.is_empty() || checkpoint.is_needed(find_incoming_position()) {
            return;
        }
        let target = checkpoint.target;
        self.checkpoint = None;
        context.log_metadata();
        ranges.log_losses_for_checkpoint(context);
        log_measurements(context);
        self.log_files(context);
        context.log.record_truncation(target);
        context.record_checkpoint(target);
        self.needs_batch = context.get_capacity().is_disk_full();
        let size = self.trigger.get_limit_bytes(context.get_own_id());
        context.outbox.truncate_log(target, SpareSpace { size, is_urgent: self.needs_batch });
        context.count_event("checkpoint");
    }

    /// Returns the target of a checkpoint that has no file left to write, while the log approaches its bound.
    pub fn find_blocked_target(&self, context: &NodeContext) -> Option<LogPosition> {
        let checkpoint = self.checkpoint.as_ref()?;
        let is_blocked = !self.has_job
            && !checkpoint.has_failed_write
            && checkpoint.pending_files.is_empty()
            && context.log_backlogs.get_own_backlog() != LogBacklog::Normal;
        is_blocked.then_some(checkpoint.target)
    }

    /// Runs before a batch ends. On a full disk, the log's files must follow the free space before any checkpoint ends,
    /// because they could take the space of its snapshots.
    pub fn limit_spare_space(context: &mut NodeContext) {
        let log_bytes = context.log.get_retained_bytes();
        if context.get_capacity().find_log_limit_bytes(log_bytes).is_some() {
            let size = get_log_limit_bytes(context).min(MIN_LIMIT_BYTES);
            context.outbox.set_spare_space(SpareSpace { size, is_urgent: true });
        }
    }

    /// Runs after each batch.
    pub fn update_log_backlog(&self, context: &mut NodeContext) {
        let (log_bytes, max_log_bytes) =
            (context.log.get_retained_bytes(), get_log_limit_bytes(context));
        let is_limited_by_disk = max_log_bytes < context.get_settings().max_log_bytes;
        let is_disk_full = context.get_capacity().is_disk_full();
        // The writes in flight take the log of a bulk load beyond the size at which further ones are refused.
        let read_margin_bytes = match is_disk_full {
            true => 0,
            false => context.get_settings().get_buffer_budget_bytes() as u64 / 2,
        };
        let (version, now_us) = (context.get_cluster_version(), context.get_time_us());
        let backlog = self.checkpoint.as_ref().map_or(LogBacklog::Normal, |checkpoint| {
            let backlog = checkpoint.progress.compute_backlog(
                log_bytes,
                max_log_bytes,
                is_limited_by_disk,
                read_margin_bytes,
            );
            // A full disk refuses growth anyway, and only deletes can make the file fit that it has rejected.
            match checkpoint.has_failed_write && is_disk_full {
                true if backlog.refuses_writes() => LogBacklog::AwaitingDeletes,
                true => LogBacklog::Normal,
                false => backlog,
            }
        });
        let backlog = backlog.convert_to_version(version);
        if backlog.refuses_writes() && !context.log_backlogs.get_own_backlog().refuses_writes() {
            context.count_event("log_backlog_limits_writes");
        }
        context.log_backlogs.set_own_backlog(backlog, version, &mut context.links, now_us);
    }

    /// Logs that recovery needs the current files, or later ones.
    pub(super) fn log_files(&self, context: &mut NodeContext) {
        let positions = self.files.iter().map(|(&id, header)| (id, LogPosition(header.position)));
        let boots = self.files.iter().map(|(&id, header)| (id, BootId(header.boot)));
        context.log.append_record(&LogRecord::Checkpoint(positions.collect()));
        context.log.append_record(&LogRecord::CheckpointBoots(boots.collect()));
    }

    /// Requests a checkpoint if the log of `summary` does not name the boot of a file. Files of the first release have no
    /// boot, so that checkpoint rewrites them.
    pub(super) fn request_missing_boots(&mut self, summary: &LogSummary, ranges: &mut RangeTable) {
        for (&id, header) in &self.files {
            if header.boot == 0 {
                invalidate_file(id, ranges);
            }
            if header.boot == 0 || summary.lacks_required_boot(id) {
                self.trigger.request_checkpoint();
            }
        }
    }

    /// Starts the checkpoint's next files. It must run between batches, so that they match a log position.
    pub fn start_snapshots(
        &mut self,
        ranges: &mut RangeTable,
        is_installing: impl Fn(RangeId) -> bool,
        context: &mut NodeContext,
    ) {
        let writes_increments = self.writes_increments(context);
        let Some(checkpoint) = self.checkpoint.as_mut().filter(|_| !self.has_job) else { return };
        let find_appendable_header =
            |id| self.files.get(&id).copied().filter(|_| writes_increments);
        let stored_bytes = ranges.get_totals().get_memory_use().stored_bytes;
        // Increments imply free space for several logs, which the group needs if the worker replaces its files.
        let group_bytes =
            (stored_bytes / TARGET_JOB_COUNT).min(context.get_settings().max_log_bytes);
        let Some(FileGroup { files, total_bytes }) = (checkpoint.pending_files).take_group(
            ranges,
            group_bytes,
            is_installing,
            find_appendable_header,
        ) else {
            return;
        };
        checkpoint.next_search_us = 0;
        let max_duration_s = (context.get_settings().max_log_bytes as f64 / BURST_LOG_BYTES_PER_S)
            .min(MAX_JOB_DURATION_S);
        let bytes_per_s = match context.log_backlogs.get_own_backlog() {
            LogBacklog::Normal => ((total_bytes as f64 / max_duration_s) as u64)
                .max(self.snapshot_bytes_per_s)
                .max(MIN_SNAPSHOT_BYTES_PER_S),
            _ => u64::MAX,
        };
        let header = create_header(context.log.get_last_position(), context);
        self.submit_job(JobKind::Write { header, files, bytes_per_s }, context);
    }

    fn submit_job(&mut self, kind: JobKind, context: &mut NodeContext) {
        self.has_job = true;
        context.outbox.push_job(Job(kind));
    }

    /// Takes the `result` of writing the files of `ids`.
    pub fn handle_written_files(
        &mut self,
        ids: Vec<RangeId>,
        result: Result<WrittenFiles, StorageError>,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.has_job = false;
        match result {
            Ok(WrittenFiles { header, appended_files }) => {
                if let Some(Checkpoint { progress, pending_files, .. }) = &mut self.checkpoint {
                    progress.written_file_count += ids.len() as u64;
                    progress.pending_file_count = pending_files.get_file_count() as u64;
                }
                for id in ids {
                    self.obsolete.record_file(id, appended_files.get(&id).copied());
                    if appended_files.contains_key(&id) {
                        context.count_event("snapshot_increment");
                    }
                    self.files.insert(id, header);
                    context.record_snapshot_file(id, LogPosition(header.position));
                }
            }
            Err(error) => {
                tracing::error!(%error, "cannot write a snapshot; the log is not truncated");
                context.count_event("snapshot_failed");
                // Each of the files is now the previous or the new one, so neither header can be verified.
                self.files.retain(|id, _| !ids.contains(id));
                // The checkpoint keeps its target and its other files, so that it ends although errors recur.
                if let Some(checkpoint) = &mut self.checkpoint {
                    checkpoint.pending_files = FileQueue::default();
                    checkpoint.has_failed_write = true;
                    checkpoint.next_search_us = context.get_time_us() + RETRY_INTERVAL_US;
                }
                // A range may have been split since the job started. Its parts have no file, and depend on its own.
                let lacks_file = |id: &RangeId| !self.files.contains_key(id);
                for range in ranges.iter_mut().filter(|range| lacks_file(&range.data.id)) {
                    range.data.dirty_since = Some(LogPosition(0));
                }
                for (_, removed) in ranges.removed.iter_mut().filter(|(id, _)| lacks_file(id)) {
                    removed.dirty_since = Some(LogPosition(0));
                }
                if error.is_disk_full() {
                    // The log's unused files may hold the space that the snapshot needs.
                    let size =
                        self.trigger.get_limit_bytes(context.get_own_id()).min(MIN_LIMIT_BYTES);
                    context.log_metadata();
                    context
                        .outbox
                        .truncate_log(LogPosition(0), SpareSpace { size, is_urgent: true });
                }
            }
        }
    }

    /// Takes the result of a verification, and starts a checkpoint that rewrites the damaged files from memory.
    pub fn handle_verified_files(
        &mut self,
        verified: VerifiedFiles,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.has_job = false;
        self.verification.record_progress(
            verified.last_range,
            verified.byte_count,
            context.get_time_us(),
        );
        for (id, error) in verified.failures {
            tracing::error!(range = id.0, %error, "a snapshot fails its verification and is rewritten");
            context.count_event("damaged_snapshot_found");
            invalidate_file(id, ranges);
            // The new target includes the parts of a split since the last one, which depend on the damaged file.
            self.checkpoint = Some(Checkpoint::new(context));
        }
    }
}

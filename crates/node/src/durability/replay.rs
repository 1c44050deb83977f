//! Rebuilds a node's replicas from its snapshot files and its log, and finds the ones that the files no longer
//! determine. It changes no file.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::{BootId, Closing, DiskTrust, LogPosition, RangeId};
use epochkv_storage::{FileSystem, SnapshotHeader, Snapshots};
use rustc_hash::FxHashMap;

use super::OpenError;
use super::checkpoint::Checkpointer;
use super::deferred_records::DeferredRecords;
use super::file_queue::estimate_file_bytes;
use super::log_summary::LogSummary;
use super::migration::migrate_snapshot;
use super::parallel::{LogWindows, MemoryBudget, map_in_parallel};
use super::salvage::{Defect, LoggedCommits, SalvagedRange};
use super::set_aside::SetAsideFiles;
use super::snapshot_reader::{LoadedFile, SnapshotContent, load_file};
use crate::context::NodeContext;
use crate::format::{LogRecord, Metadata, SnapshotPart, VersionedContent};
use crate::job::AppendedFile;
use crate::log_buffer::LogBuffer;
use crate::range::{RangeTable, RemovedRange, ReplayedClosings, SnapshotBuilder, SnapshotError};
use crate::{ClusterVersion, NodeConfig, Time};

/// The increments that the threads of a start hold together, in multiples of the buffer budget. No client uses that yet.
const INCREMENT_BUDGET_COUNT: u64 = 4;

/// The parts of a node that its disk determines.
pub(crate) struct RecoveredNode {
    pub context: NodeContext,
    pub ranges: RangeTable,
    pub checkpointer: Checkpointer,
    pub set_aside_files: SetAsideFiles,
    /// The last log position that this boot found on its disk.
    pub recovered_position: LogPosition,
    pub closings: ReplayedClosings,
}

impl RecoveredNode {
    fn new(context: NodeContext) -> Self {
        let (ranges, checkpointer, set_aside_files, recovered_position, closings) =
            Default::default();
        Self { context, ranges, checkpointer, set_aside_files, recovered_position, closings }
    }
}

/// The result of a replay.
pub(super) struct Replayed {
    /// It holds no replica of the `lost` ranges.
    pub node: RecoveredNode,
    /// The files that the replicas are based on.
    pub files: BTreeMap<RangeId, SnapshotHeader>,
    /// Those of them that have increments.
    pub appended_files: BTreeMap<RangeId, AppendedFile>,
    /// The other snapshot files, with the reason.
    pub rejected_files: BTreeMap<RangeId, String>,
    /// The ranges whose replica is lost, with the reason, unless the log records that loss already.
    pub lost: BTreeMap<RangeId, String>,
    /// What was readable of the discarded replicas.
    pub remnants: Vec<SalvagedRange>,
    /// The commits and closings in all sound batches and in the discarded replicas.
    pub commits: LoggedCommits,
    /// Why the log lacks batches. Any replica may then be older than it was, and whole replicas may be missing.
    pub log_damage: Option<String>,
    /// The cluster version that the replayed records need. The metadata has a lower one if its latest record is lost.
    pub record_version: ClusterVersion,
}

struct Replay {
    node: RecoveredNode,
    files: BTreeMap<RangeId, SnapshotHeader>,
    appended_files: BTreeMap<RangeId, AppendedFile>,
    rejected_files: BTreeMap<RangeId, String>,
    remnants: Vec<SalvagedRange>,
    commits: LoggedCommits,
    /// The position up to which each loaded file, also a damaged one, holds the records of its range.
    covered_positions: FxHashMap<RangeId, LogPosition>,
    /// The ranges whose state at the current position is unknown. A replica of one is replayed only for its remnant.
    defects: BTreeMap<RangeId, Defect>,
    /// The replicas that stay as they were before a gap in the log.
    halted: BTreeSet<RangeId>,
    /// The unfinished snapshots, with the position of their first part.
    snapshots: BTreeMap<RangeId, (SnapshotBuilder, LogPosition)>,
    /// Why the first undecodable image shows that the log is not the one that was written.
    image_damage: Option<String>,
    deferred: DeferredRecords,
    thread_count: usize,
    record_version: ClusterVersion,
    /// Whether the log reaches cluster version 6. After a truncation, closings can precede its first metadata record.
    tracks_histories: bool,
    keeps_undo_logs: bool,
}

/// Replays the data directory `data`, whose log has `summary`. With `keeps_undo_logs`, each undamaged store has the undo log
/// since its latest snapshot or image, which only a salvage needs.
pub(super) fn replay_directory<F: FileSystem>(
    config: NodeConfig,
    boot: BootId,
    data: &F,
    summary: &LogSummary,
    now: Time,
    keeps_undo_logs: bool,
) -> Result<Replayed, OpenError> {
    let metadata = Metadata {
        format_version: Default::default(),
        node: config.info.id,
        log_id: boot.0,
        cluster_id: None,
        trust: DiskTrust::Unusable,
        boots: Vec::new(),
        lost_nodes: Default::default(),
        directory: Default::default(),
        extension: Default::default(),
    };
    let mut replay = Replay {
        node: RecoveredNode::new(NodeContext::new(
            config,
            boot,
            now,
            metadata,
            LogBuffer::new(F::SECTOR_SIZE),
        )),
        files: BTreeMap::new(),
        appended_files: BTreeMap::new(),
        rejected_files: BTreeMap::new(),
        remnants: Vec::new(),
        commits: LoggedCommits::default(),
        covered_positions: FxHashMap::default(),
        defects: BTreeMap::new(),
        halted: BTreeSet::new(),
        snapshots: BTreeMap::new(),
        image_damage: None,
        deferred: DeferredRecords::default(),
        thread_count: data.get_reader_count(),
        record_version: ClusterVersion::V1,
        tracks_histories: summary.format_version >= Some(ClusterVersion::V6),
        keeps_undo_logs,
    };
    let ids = Snapshots::new(data.clone()).list()?.into_iter();
    let files = ids.map(|id| (RangeId(id), Snapshots::new(data.clone()))).collect();
    let buffer_bytes = replay.node.context.get_settings().get_buffer_budget_bytes() as u64;
    let budget = MemoryBudget::new(INCREMENT_BUDGET_COUNT * buffer_bytes);
    let load = |(id, snapshots)| (id, load_file(&snapshots, id, &budget));
    for (id, file) in map_in_parallel(files, replay.thread_count, load) {
        replay.install_file(id, file, summary)?;
        replay.start_undo_log(id);
    }
    for &id in summary.required_files.keys().filter(|id| !replay.files.contains_key(id)) {
        let reason = replay.rejected_files.get(&id).map_or("the snapshot is missing", |text| text);
        replay.defects.entry(id).or_insert_with(|| Defect::new(reason));
    }
    replay.replay_log(data, summary)?;
    Ok(replay.finish_replay(summary))
}

impl Replay {
    fn start_undo_log(&mut self, id: RangeId) {
        if self.keeps_undo_logs
            && let Some(range) = self.node.ranges.find_mut(id)
            && let Some(store) = range.data.durable.state.find_store_mut()
        {
            match self.defects.contains_key(&id) {
                true => store.discard_undo_log(),
                false => store.start_undo_log(),
            }
        }
    }

    fn install_file(
        &mut self,
        id: RangeId,
        file: Result<LoadedFile, OpenError>,
        summary: &LogSummary,
    ) -> Result<(), OpenError> {
        let LoadedFile { header, content, damage, appended_size } = match file {
            Err(OpenError::Storage(error)) if error.is_damage() => {
                self.rejected_files.insert(id, error.to_string());
                return Ok(());
            }
            result => result?,
        };
        let supported_version = self.node.context.get_config().supported_version;
        if header.cluster_version > supported_version.0 {
            return Err(OpenError::Format(format!(
                "the snapshot of range {id} has cluster_version {}, above the supported version {supported_version}",
                header.cluster_version
            )));
        }
        let mismatch = summary.find_mismatch(self.node.context.get_own_id(), id, header);
        let mismatch = mismatch.or_else(|| match &content {
            Some(SnapshotContent::Replica(file)) if file.header.trust != DiskTrust::Unusable => {
                summary.find_unknown_boot(id, header)
            }
            _ => None,
        });
        let is_continued = mismatch.is_none();
        let defect = damage.or(mismatch.map(Defect::new));
        let RecoveredNode { ranges, context, .. } = &mut self.node;
        match (content, &defect) {
            (Some(SnapshotContent::Replica(mut snapshot)), _) => {
                migrate_snapshot(&mut snapshot, ClusterVersion(header.cluster_version));
                let trust = snapshot.header.trust;
                ranges.install_snapshot(*snapshot, trust, Vec::new(), None, context)?;
            }
            (Some(SnapshotContent::RemovedRange(removed)), None) => {
                ranges.removed.insert(id, removed);
            }
            (Some(SnapshotContent::Records(store)), Some(defect)) => {
                self.remnants.extend(SalvagedRange::from_records(id, store, defect));
            }
            _ => {}
        }
        let Some(defect) = defect else {
            self.files.insert(id, header);
            if let Some(range) = ranges.find_mut(id) {
                range.record_file_state();
                let replica_bytes = estimate_file_bytes(range);
                (self.appended_files).extend(
                    appended_size
                        .map(|file_bytes| (id, AppendedFile { file_bytes, replica_bytes })),
                );
            }
            self.covered_positions.insert(id, LogPosition(header.position));
            return Ok(());
        };
        self.rejected_files.insert(id, defect.reason.clone());
        // Without a checkpoint that relies on the file, the log has the whole history of the range.
        if is_continued && summary.required_files.contains_key(&id) && ranges.find(id).is_some() {
            self.covered_positions.insert(id, LogPosition(header.position));
            self.defects.insert(id, defect);
        } else {
            self.discard_replica(id, &defect);
        }
        Ok(())
    }

    fn replay_log<F: FileSystem>(
        &mut self,
        data: &F,
        summary: &LogSummary,
    ) -> Result<(), OpenError> {
        // Without their checkpoint, the truncated batches are a gap like any other.
        let mut follows_gap = summary.may_lack_checkpoint;
        let mut windows = LogWindows::open(data, |_| true)?;
        for window in windows.by_ref() {
            for batch in window {
                let batch = match batch {
                    Err(error) if error.is_damage() => {
                        follows_gap = true;
                        continue;
                    }
                    result => result?,
                };
                if std::mem::take(&mut follows_gap) {
                    self.apply_deferred_records();
                    self.halt_replicas(LogPosition(batch.position.0 - 1));
                }
                self.node.context.log.record_batch(batch.position, batch.size);
                for record in batch.records {
                    self.record_version = record.get_min_version().max(self.record_version);
                    if let Err((id, error)) = self.replay_record(batch.position, record) {
                        self.reject_image(id, batch.position, &error);
                    }
                }
                batch.error.map_or(Ok(()), Err)?;
            }
            self.apply_deferred_records();
        }
        // The summary decides whether the node is trusted, so it must describe exactly the batches that were replayed.
        windows.get_outline().check_equality(&summary.outline)?;
        Ok(())
    }

    fn apply_deferred_records(&mut self) {
        for (id, position) in self.deferred.apply_to_all(&mut self.node.ranges, self.thread_count) {
            self.reject_record(id, position);
        }
    }

    /// Applies the deferred records of the replicas that `record`, of range `id`, reads or replaces.
    fn prepare_replicas(&mut self, id: RangeId, record: &LogRecord) {
        match (record, self.node.ranges.find(id)) {
            (LogRecord::Consensus { epoch_number, .. }, Some(range))
                if *epoch_number == range.data.epoch_number => {}
            (LogRecord::Close { closing, .. }, _) if closing.successors[0].range != id => {
                self.apply_deferred_records()
            }
            _ => {
                if let Some(position) = self.deferred.apply_to_range(id, &mut self.node.ranges) {
                    self.reject_record(id, position);
                }
            }
        }
    }

    /// Stops the replay of each replica whose file does not cover a gap that ends at `position`. The gap may hold
    /// only the execution of one of its commands, which no later record would reveal.
    fn halt_replicas(&mut self, position: LogPosition) {
        let ids = self.node.ranges.iter().map(|range| range.data.id);
        let halted: Vec<_> = ids.filter(|&id| !self.is_covered(id, position)).collect();
        self.halted.extend(halted);
        self.snapshots.clear();
    }

    fn is_covered(&self, id: RangeId, position: LogPosition) -> bool {
        self.covered_positions.get(&id).is_some_and(|&covered| position <= covered)
    }

    /// Drops the replica of `id`, if there is one, and keeps its records as a remnant.
    fn discard_replica(&mut self, id: RangeId, defect: &Defect) {
        let defect = self.defects.get(&id).unwrap_or(defect);
        if let Some(range) = self.node.ranges.find(id) {
            self.remnants.extend(SalvagedRange::from_replica(range, defect));
            self.commits.add_log(range.replica.get_log());
        }
        self.node.ranges.forget_replica(id);
        self.halted.remove(&id);
    }

    /// Notes that the record at `position` does not follow from what is known of range `id`.
    fn reject_record(&mut self, id: RangeId, position: LogPosition) {
        if !self.defects.contains_key(&id) || self.node.ranges.find(id).is_some() {
            let defect =
                Defect::new(format!("the state before log position {position} is missing"));
            self.discard_replica(id, &defect);
            self.defects.entry(id).or_insert(defect);
        }
    }

    /// Handles an image of range `id` that cannot be decoded at `position`. The log has a supported format version and
    /// valid checksums, so the parts are from different images: a segment belongs to another log with equal positions.
    fn reject_image(&mut self, id: RangeId, position: LogPosition, error: &SnapshotError) {
        self.image_damage.get_or_insert_with(|| {
            format!("the image of range {id} at log position {position} is invalid: {error}")
        });
        self.snapshots.remove(&id);
        self.reject_record(id, position);
    }

    /// Fails with the range whose image `record` makes undecodable.
    fn replay_record(
        &mut self,
        position: LogPosition,
        record: LogRecord,
    ) -> Result<(), (RangeId, SnapshotError)> {
        let id = match record {
            LogRecord::Metadata(metadata) => {
                self.node.context.replay_metadata(*metadata);
                return Ok(());
            }
            LogRecord::LostReplicas { discarded, boots } => {
                self.apply_deferred_records();
                self.replay_losses(position, discarded, boots);
                return Ok(());
            }
            LogRecord::Measurement(record) => {
                let context = &mut self.node.context;
                let times_ms = (context.get_time_us() / 1000, context.get_wall_ms());
                context.durations.replay_record(record, times_ms);
                return Ok(());
            }
            LogRecord::Checkpoint(_) | LogRecord::CheckpointBoots(_) => return Ok(()),
            LogRecord::Consensus { range, epoch_number, ref record } => {
                self.commits.add_record(range, epoch_number, record);
                range
            }
            LogRecord::Close { range, epoch_number, .. } => {
                self.commits.add_closing(range, epoch_number);
                range
            }
            LogRecord::SnapshotPart { range, .. }
            | LogRecord::Install { range, .. }
            | LogRecord::LowerTrust { range, .. }
            | LogRecord::Remove { range, .. } => range,
        };
        self.prepare_replicas(id, &record);
        if self.is_covered(id, position) && !self.prefer_logged_image(id, &record) {
            if let LogRecord::Close { closing, .. } = &record {
                self.require_parts(id, closing, position);
            }
            return Ok(());
        }
        let RecoveredNode { ranges, context, .. } = &mut self.node;
        let mut range = ranges.find_mut(id);
        if let Some(range) = &mut range {
            range.data.dirty_since.get_or_insert(position);
        }
        match (record, range) {
            (LogRecord::SnapshotPart { part, .. }, _) => {
                self.add_snapshot_part(id, position, part).map_err(|error| (id, error))?
            }
            (LogRecord::Install { trust, kept, .. }, _) => match self.snapshots.remove(&id) {
                Some((mut snapshot, first_position)) => {
                    migrate_snapshot(&mut snapshot, context.get_cluster_version());
                    if !snapshot.header.is_delta {
                        self.defects.remove(&id);
                        self.halted.remove(&id);
                    }
                    ranges
                        .install_snapshot(snapshot, trust, kept, Some(first_position), context)
                        .map_err(|error| (id, error))?;
                    self.start_undo_log(id);
                }
                None if self.halted.contains(&id) => {}
                None => self.reject_record(id, position),
            },
            _ if self.halted.contains(&id) => {}
            (LogRecord::Consensus { epoch_number, record, .. }, Some(range))
                if epoch_number == range.data.epoch_number =>
            {
                self.deferred.push_record(id, position, record);
            }
            (LogRecord::LowerTrust { trust, .. }, Some(range)) => range.replica.lower_trust(trust),
            (LogRecord::Close { epoch_number, closing, trust, .. }, mut range) => {
                if let Some(range) = range.as_mut().filter(|_| self.tracks_histories) {
                    range.start_history();
                }
                let is_held = range.is_some_and(|range| {
                    epoch_number == range.data.epoch_number
                        && range.replica.get_log().holds_closing(&closing)
                });
                if is_held {
                    if let Some(defect) = self.defects.get_mut(&id) {
                        defect.closings.push((id, epoch_number, closing.clone()));
                    }
                    self.inherit_defect(id, &closing, position);
                    let RecoveredNode { ranges, context, closings, .. } = &mut self.node;
                    let log = ranges.replay_closing(id, &closing, trust, context);
                    closings.push_closing(log, closing.clone());
                } else {
                    self.reject_record(id, position);
                    self.require_parts(id, &closing, position);
                }
                if closing.successors[0].range != id {
                    if !is_held {
                        let removed = RemovedRange {
                            epoch_number,
                            dirty_since: Some(position),
                            split: Some(closing),
                            interval: None,
                        };
                        self.node.ranges.insert_removed(id, removed);
                    }
                    self.defects.remove(&id);
                }
            }
            (LogRecord::Remove { epoch_number, .. }, _) => {
                ranges.remove_replica(id, epoch_number, position);
                self.defects.remove(&id);
            }
            _ => self.reject_record(id, position),
        }
        Ok(())
    }

    /// Returns whether `record` is replayed although the file of range `id` covers it: that file is damaged, and the
    /// log may still hold a full image, which replaces it. Otherwise this start would discard a replica that the
    /// next one, after a crash, rebuilds without the file.
    fn prefer_logged_image(&mut self, id: RangeId, record: &LogRecord) -> bool {
        let Some(defect) = self.defects.get(&id) else { return false };
        let is_full = |(snapshot, _): &(SnapshotBuilder, _)| !snapshot.header.is_delta;
        match record {
            LogRecord::SnapshotPart { .. } => true,
            LogRecord::Install { .. } if self.snapshots.get(&id).is_some_and(is_full) => {
                self.discard_replica(id, &defect.clone());
                self.covered_positions.remove(&id);
                true
            }
            _ => false,
        }
    }

    /// Returns the ranges that the split of `id` at `position` created on this node, and that have no later file.
    fn list_new_parts(
        &self,
        id: RangeId,
        closing: &Closing,
        position: LogPosition,
    ) -> Vec<RangeId> {
        let (ranges, own_id) = (&self.node.ranges, self.node.context.get_own_id());
        let parts = closing.successors.iter().filter(|epoch| {
            epoch.range != id
                && !self.is_covered(epoch.range, position)
                && ranges.find(epoch.range).is_none()
                && ranges.is_after_removal(epoch, own_id)
        });
        parts.map(|epoch| epoch.range).collect()
    }

    /// Handles a split that is not executed, so that only their own files can restore the parts. A part without one
    /// is lost, even if it has no record: the missing file may be all that holds its votes.
    fn require_parts(&mut self, id: RangeId, closing: &Closing, position: LogPosition) {
        for part in self.list_new_parts(id, closing, position) {
            let reason =
                format!("it has no snapshot, and range {id}, from which it was split, has none");
            self.defects.entry(part).or_insert_with(|| Defect::new(reason));
        }
    }

    /// Passes the defect of `id`, if any, to the parts of its split.
    fn inherit_defect(&mut self, id: RangeId, closing: &Closing, position: LogPosition) {
        if let Some(defect) = self.defects.get(&id).cloned() {
            for part in self.list_new_parts(id, closing, position) {
                self.defects.insert(part, defect.clone());
            }
        }
    }

    /// Repeats the discarding of replicas by an earlier boot, whatever their files hold now.
    fn replay_losses(
        &mut self,
        position: LogPosition,
        discarded: Vec<RangeId>,
        boots: Vec<(RangeId, BootId)>,
    ) {
        for id in discarded {
            if self.is_covered(id, position) {
                continue;
            }
            let defect = Defect::new("an earlier start has discarded the replica");
            self.discard_replica(id, &defect);
            self.defects.remove(&id);
            if self.files.remove(&id).is_some() {
                self.rejected_files.insert(id, defect.reason);
            }
        }
        let covered_positions = &self.covered_positions;
        let is_covered =
            |id| covered_positions.get(&id).is_some_and(|&covered| position <= covered);
        self.node.ranges.replay_losses(boots, is_covered, &self.node.context);
    }

    fn add_snapshot_part(
        &mut self,
        id: RangeId,
        position: LogPosition,
        part: SnapshotPart,
    ) -> Result<(), SnapshotError> {
        match (part, self.snapshots.get_mut(&id)) {
            (SnapshotPart::Header(header), _) => {
                let base = self.node.ranges.find(id).filter(|_| !self.halted.contains(&id));
                match SnapshotBuilder::new(*header, base) {
                    Ok(snapshot) => self.snapshots.insert(id, (snapshot, position)),
                    Err(_) => self.snapshots.remove(&id),
                };
                Ok(())
            }
            (part, Some((snapshot, _))) => match snapshot.add_part(part) {
                // Its installation is then rejected.
                Err(SnapshotError::WrongBase { .. }) => {
                    self.snapshots.remove(&id);
                    Ok(())
                }
                result => result,
            },
            // The first parts of an abandoned snapshot may have been truncated.
            (_, None) => Ok(()),
        }
    }

    fn finish_replay(mut self, summary: &LogSummary) -> Replayed {
        let mut lost = BTreeMap::new();
        for (id, defect) in std::mem::take(&mut self.defects) {
            self.discard_replica(id, &defect);
            if self.files.remove(&id).is_some() {
                self.rejected_files.insert(id, defect.reason.clone());
            }
            lost.insert(id, defect.reason);
        }
        let Self { mut node, files, appended_files, rejected_files, remnants, commits, .. } = self;
        // Without these, a node that has lost its log would join any cluster, and its epochs would supersede that
        // cluster's.
        let mut metadata = node.context.get_metadata().clone();
        for header in files.values().filter(|header| header.cluster_id != 0) {
            metadata.cluster_id.get_or_insert(header.cluster_id);
            metadata.format_version =
                metadata.format_version.max(ClusterVersion(header.cluster_version));
        }
        node.context.replay_metadata(metadata);
        let is_unknown =
            |id| node.ranges.find(id).is_none() && !node.ranges.removed.contains_key(&id);
        for (&id, reason) in rejected_files.iter().filter(|(id, _)| is_unknown(**id)) {
            lost.insert(id, reason.clone());
        }
        // A file is written only after the log up to its position is synced.
        let later_file = files.iter().find(|(_, header)| header.position > summary.last_position.0);
        let log_damage =
            summary.damage.clone().or(self.image_damage).or(later_file.map(|(id, header)| {
                format!(
                    "the log ends at position {}, before position {} of the snapshot of range {id}",
                    summary.last_position, header.position
                )
            }));
        Replayed {
            node,
            files,
            appended_files,
            rejected_files,
            lost,
            remnants,
            commits,
            log_damage,
            record_version: self.record_version,
        }
    }
}

//! The salvaged state of one range.
//!
//! A node that discards a damaged replica keeps its sound part, the remnant, in the same form, because the log's records
//! of it are truncated later.

use std::sync::Arc;

use bytes::Bytes;
use epochkv_consensus::{Closing, EpochLog, EpochNumber, KeyInterval, RangeId};
use epochkv_control::IntervalMap;
use epochkv_kv::{RestoredRecord, Store};
use epochkv_storage::{FileSystem, SnapshotHeader, Snapshots, StorageError};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::closing::count_instances;
use super::skipped_writes::{ClosedLog, ReplayHistory, execute_closing};
use crate::ClusterVersion;
use crate::durability::OpenError;
use crate::encoding::encode_value;
use crate::job::{RemnantExtent, ReplacedReplica};
use crate::range::{Range, SnapshotError};
use crate::state_machine::StateMachine;

/// The version in the header of a salvaged file whose description shows a loss of request records. Earlier releases
/// write 0, and ignore the field.
const FILE_VERSION: ClusterVersion = ClusterVersion::V4;

/// What is wrong with a replica's state.
#[derive(Clone, Debug)]
pub(crate) struct Defect {
    pub reason: String,
    /// The keys whose state is unknown, although later commands may have written them.
    pub missing_keys: Vec<KeyInterval>,
}

impl Defect {
    pub fn new(reason: impl ToString) -> Self {
        Self { reason: reason.to_string(), missing_keys: Vec::new() }
    }
}

/// The origin and the extent of a [`SalvagedRange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SalvageDescription {
    /// The range.
    pub range: RangeId,
    /// The latest epoch, or 0 if it is unknown. For each key, a higher number means a later state.
    pub epoch_number: EpochNumber,
    /// The count of that epoch's commands that the state includes.
    pub command_count: u64,
    /// The expiry horizon, in Unix seconds, which is near the time of the last write. It is 0 if it is unknown, or if a
    /// missing request record does not prove that an ID beyond the horizon is unused.
    pub horizon_s: u32,
    /// The keys whose state the store holds.
    pub intervals: Vec<KeyInterval>,
    /// Why the state may lack acknowledged writes.
    pub defect: Option<String>,
}

impl SalvageDescription {
    pub(crate) fn get_extent(&self) -> RemnantExtent {
        let epoch_number = Some(self.epoch_number).filter(|number| number.0 != 0);
        RemnantExtent { range: self.range, epoch_number, intervals: self.intervals.clone() }
    }
}

/// The state of one key range from the data directories.
#[derive(Clone, Debug)]
pub struct SalvagedRange {
    /// Its origin and extent.
    pub description: SalvageDescription,
    /// Its records. Those outside the description's intervals are meaningless.
    pub store: Store,
    /// `None` unless the state comes from the replay of a log.
    pub(super) history: Option<ReplayHistory>,
}

/// Returns the first and the last key that has a record in `store`.
pub(crate) fn find_key_bounds(store: &Store) -> Option<(Bytes, Bytes)> {
    let items = store.iter_backup_items();
    let mut keys =
        items.filter(|item| matches!(item.record, RestoredRecord::Key { .. })).map(|item| item.key);
    let first = keys.next()?;
    Some((first.clone(), keys.last().unwrap_or(first)))
}

fn subtract_missing_keys(interval: &KeyInterval, defect: Option<&Defect>) -> Vec<KeyInterval> {
    let mut is_held = IntervalMap::default();
    is_held.insert(interval, 0, true);
    for keys in defect.iter().flat_map(|defect| &defect.missing_keys) {
        is_held.insert(keys, 1, false);
    }
    is_held.iter().filter(|(_, is_held)| **is_held).map(|(keys, _)| keys.clone()).collect()
}

impl SalvagedRange {
    /// Returns `state`, which is that of `log`, after the rest of `closing`. The configuration log has none.
    pub(super) fn from_closing(
        state: &StateMachine,
        mut log: EpochLog,
        closing: &Closing,
        defect: Option<String>,
    ) -> Option<Self> {
        let mut state = state.find_store().map(|_| state.clone())?;
        let range = log.get_epoch().range;
        let history = ReplayHistory {
            committed_state: state.clone(),
            last_log: ClosedLog { log: log.clone(), closing: closing.clone() },
            closed_logs: Arc::default(),
            earlier_log_count: 0,
        };
        execute_closing(&mut state, &mut log, closing);
        let (store, command_count) = (state.find_store()?.clone(), count_instances(closing.end));
        // Only an epoch without commands has the count 0.
        let skipped_count = store.get_skipped_write_count().min(command_count.saturating_sub(1));
        let description = SalvageDescription {
            range,
            epoch_number: log.get_epoch().number,
            command_count: command_count - skipped_count,
            horizon_s: if store.has_lost_records() { 0 } else { state.horizon_s },
            intervals: vec![log.get_epoch().interval.clone()],
            defect,
        };
        Some(Self { description, store, history: Some(history) })
    }

    /// Sets the `count` of the epochs that the replay has closed before this remnant's last one.
    pub(in crate::durability) fn set_earlier_log_count(mut self, count: usize) -> Self {
        if let Some(history) = &mut self.history {
            history.earlier_log_count = count;
        }
        self
    }

    /// Gives all `remnants` of a replay one shared index of its `logs`, which are in closing order.
    pub(in crate::durability) fn share_closed_logs(
        remnants: &mut [Self],
        logs: Vec<Arc<ClosedLog>>,
    ) {
        let entries = logs.into_iter().enumerate().map(|(index, closed)| {
            let epoch = closed.log.get_epoch();
            ((epoch.range, epoch.number, index), closed)
        });
        let closed_logs = Arc::new(entries.collect());
        for history in remnants.iter_mut().filter_map(|remnant| remnant.history.as_mut()) {
            history.closed_logs = Arc::clone(&closed_logs);
        }
    }

    /// Returns the remnant of a key range after all of its logged commands.
    ///
    /// A command is acknowledged before every replica has logged its execution, so the unexecuted ones count too.
    pub(crate) fn from_replica(range: &Range, defect: Option<&Defect>) -> Option<Self> {
        let log = range.replica.get_log().clone();
        let closing = Closing::from_all_instances(&log, &[]);
        let reason = defect.map(|defect| defect.reason.clone());
        let mut remnant = Self::from_closing(&range.data.durable.state, log, &closing, reason)?;
        remnant.description.intervals = subtract_missing_keys(&range.data.interval, defect);
        Some(remnant)
    }

    /// Returns the remnant of a key range after the commands of both the replica and its image, as a salvage of their
    /// two directories would.
    pub(crate) fn from_replaced_replica(ReplacedReplica { own, image }: ReplacedReplica) -> Self {
        // The quarantined holder of a closing that the others chose again has another epoch with the same number.
        let image = Some(&image).filter(|(_, log)| log.get_epoch() == own.1.get_epoch());
        let replicas: Vec<_> = image.into_iter().chain([&own]).collect();
        let logs: Vec<_> = replicas.iter().map(|(_, log)| log).collect();
        let merged = replicas.iter().map(|(state, log)| {
            let mut log = log.clone();
            log.append_missing_instances(&logs);
            (state, log)
        });
        let (state, log) = merged
            .max_by_key(|(_, log)| [log.get_end(), log.get_executed()].map(count_instances))
            .expect("the replica itself is a candidate");
        let closing = Closing::from_all_instances(&log, &logs);
        let defect = "an image without some of its commands has replaced the replica".to_owned();
        Self::from_closing(state, log, &closing, Some(defect)).expect("it is a key range")
    }

    /// Returns the records of a range whose epoch is unknown. They stand for the keys from their first to their last.
    pub(crate) fn from_records(range: RangeId, store: Store, defect: &Defect) -> Option<Self> {
        let (start, last) = find_key_bounds(&store)?;
        let interval = KeyInterval { start, end: Some([&last[..], &[0]].concat().into()) };
        let description = SalvageDescription {
            range,
            epoch_number: EpochNumber(0),
            command_count: 0,
            horizon_s: 0,
            intervals: subtract_missing_keys(&interval, Some(defect)),
            defect: Some(defect.reason.clone()),
        };
        Some(Self { description, store, history: None })
    }

    /// Writes the range's salvaged file: the description, and then the store's chunks.
    ///
    /// An earlier remnant of the range may be the better one, so it stays. The file's ID is then a hash of the
    /// content, with which a start that is repeated after a crash adds no further file.
    pub(crate) fn write_file<F: FileSystem>(self, data: &F) -> Result<(), StorageError> {
        let Self { description, store, .. } = self;
        let iter_chunks =
            || std::iter::once(encode_value(&description)).chain(store.clone().into_chunks(None));
        let mut files = Snapshots::for_salvaged(data.clone());
        let id = match files.list()?.contains(&description.range.0) {
            true => iter_chunks().fold(0, |hash, chunk| xxh3_64_with_seed(&chunk, hash)),
            false => description.range.0,
        };
        let header = SnapshotHeader { cluster_version: FILE_VERSION.0, ..Default::default() };
        files.write(header, [(id, iter_chunks())])
    }

    /// Returns what the salvaged files of `data` hold. A file that cannot be read now may hold anything, and so may a
    /// key range's snapshot that was set aside without a remnant.
    pub(crate) fn read_extents<F: FileSystem>(data: &F) -> Result<Vec<RemnantExtent>, OpenError> {
        let files = Snapshots::for_salvaged(data.clone());
        let create_unknown_extent = |id| {
            let intervals = vec![KeyInterval::default()];
            RemnantExtent { range: RangeId(id), epoch_number: None, intervals }
        };
        let read_extent =
            |id| match files.read(id).and_then(|(_, mut chunks)| chunks.next().transpose()) {
                Ok(chunk) => {
                    let chunk = chunk.ok_or(SnapshotError::Incomplete)?;
                    Ok(postcard::from_bytes::<SalvageDescription>(&chunk)?.get_extent())
                }
                Err(error) if error.is_damage() => Ok(create_unknown_extent(id)),
                Err(error) => Err(error.into()),
            };
        let salvaged_ids = files.list()?;
        let mut snapshots = epochkv_storage::list_set_aside_snapshots(data)?;
        // Without a readable header a snapshot gives no remnant, so the salvaged file of its ID has another origin.
        snapshots.retain(|id, has_headers| {
            *id != RangeId::CONFIGURATION.0 && !(*has_headers && salvaged_ids.contains(id))
        });
        let unread = snapshots.into_keys().map(|id| Ok(create_unknown_extent(id)));
        salvaged_ids.into_iter().map(read_extent).chain(unread).collect()
    }

    /// Returns the remnant of the file `id`, and whether an earlier release has written it.
    pub(super) fn read_file<F: FileSystem>(
        files: &Snapshots<F>,
        id: u64,
    ) -> Result<(Self, bool), OpenError> {
        let (header, mut chunks) = files.read(id)?;
        let description = postcard::from_bytes(&chunks.next().ok_or(SnapshotError::Incomplete)??)?;
        let mut store = Store::new(0);
        for chunk in chunks {
            store.load_chunk(&chunk?).map_err(SnapshotError::from)?;
        }
        Ok((Self { description, store, history: None }, header.cluster_version < FILE_VERSION.0))
    }

    /// Returns whether this remnant has executed or skipped all commands of `other`.
    pub(super) fn has_replayed(&self, other: &SalvageDescription) -> bool {
        let own = &self.description;
        (own.range, own.epoch_number) == (other.range, other.epoch_number)
            && own.command_count + self.store.get_skipped_write_count() >= other.command_count
    }

    /// Returns whether this remnant and `other` have the same state after the same commands.
    pub(super) fn has_equal_state(&self, other: &Self) -> bool {
        let get_progress = |Self { description, .. }: &Self| {
            (
                description.range,
                description.epoch_number,
                description.command_count,
                description.horizon_s,
            )
        };
        get_progress(self) == get_progress(other)
            && self.description.intervals == other.description.intervals
            && self.store.compute_digest() == other.store.compute_digest()
    }

    /// Adds this remnant of an earlier release to `remnants`. That release has neither recorded a loss of request
    /// records nor skipped their duplicates, so each remnant that has replayed the same commands takes precedence.
    pub(super) fn insert_as_fallback(mut self, remnants: &mut Vec<Self>) {
        let replays = remnants.iter().filter(|other| other.has_replayed(&self.description));
        let counts = replays.map(|other| other.description.command_count);
        self.description.command_count = counts.fold(self.description.command_count, u64::min);
        self.description.horizon_s = 0;
        // Of equally late states the last one is selected.
        remnants.insert(0, self);
    }
}

//! The salvaged state of one range.
//!
//! A node that discards a damaged replica keeps its sound part, the remnant, in the same form, because the log's records
//! of it are truncated later.

use std::sync::Arc;

use bytes::Bytes;
use epochkv_consensus::{
    Closing, EpochLog, EpochNumber, KeyInterval, KeySet, LogHeader, RangeId, Record,
};
use epochkv_kv::{LostRecords, RestoredRecord, Store};
use epochkv_storage::{FileSystem, SnapshotHeader, Snapshots, StorageError};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::closing::count_instances;
use crate::ClusterVersion;
use crate::durability::OpenError;
use crate::encoding::encode_value;
use crate::job::{RemnantExtent, ReplacedReplica};
use crate::range::{Range, SnapshotError};
use crate::state_machine::{Contents, StateMachine};

/// The version in the header of a salvaged file whose description shows a loss of request records. Earlier releases
/// write 0, and ignore the field.
const FILE_VERSION: ClusterVersion = ClusterVersion::V4;

/// Chosen closings, each with the range and the number of its epoch.
type EpochClosings = Vec<(RangeId, EpochNumber, Arc<Closing>)>;

/// What follows the description in a salvaged file. Releases up to 0.3.0 ignore it; their own files lack it, and have the
/// state after the unexecuted commands.
#[derive(Serialize, Deserialize)]
struct FileExtension {
    logs: Vec<(LogHeader, Vec<Record>)>,
    closings: EpochClosings,
    lost_records: Option<LostRecords>,
}

/// What is wrong with a replica's state.
#[derive(Clone, Debug)]
pub(crate) struct Defect {
    pub reason: String,
    /// The keys whose state is unknown, although later commands may have written them.
    pub missing_keys: Vec<KeyInterval>,
    /// The closings that the replica has replayed since. An intact replica can execute them without skipping a write.
    pub closings: EpochClosings,
}

impl Defect {
    pub fn new(reason: impl ToString) -> Self {
        Self { reason: reason.to_string(), missing_keys: Vec::new(), closings: Vec::new() }
    }
}

/// The origin and the extent of a [`SalvagedRange`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SalvageDescription {
    /// The range.
    pub range: RangeId,
    /// The latest epoch, or 0 if it is unknown. For each key, a higher number means a later state.
    pub epoch_number: EpochNumber,
    /// The count of that epoch's commands in the state and its log.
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
    pub(super) history: History,
}

/// The commands around the state of a remnant.
#[derive(Clone, Debug, Default)]
pub(super) struct History {
    /// Logs of the latest epoch, if it is known. The store has the executed entries of the first.
    pub logs: Vec<EpochLog>,
    /// See [`Defect::closings`].
    pub closings: EpochClosings,
    /// Whether an earlier release has replayed commands without their request records. The store may then have states
    /// that its keys never had.
    pub may_repeat_writes: bool,
    /// Whether the salvage has chosen the order of some commands of the store. A damaged snapshot may have executed them in
    /// another one, which no log shows.
    pub is_tentative: bool,
}

/// Returns the first and the last key that has a record in `store`.
pub(crate) fn find_key_bounds(store: &Store) -> Option<(Bytes, Bytes)> {
    let items = store.iter_backup_items();
    let mut keys = items
        .filter(|item| {
            matches!(item.record, RestoredRecord::Key { .. } | RestoredRecord::KeyWithLifetime(_))
        })
        .map(|item| item.key);
    let first = keys.next()?;
    Some((first.clone(), keys.last().unwrap_or(first)))
}

fn subtract_missing_keys(interval: &KeyInterval, defect: &Defect) -> Vec<KeyInterval> {
    let missing_keys = defect.missing_keys.iter().cloned().collect();
    KeySet::from(interval).compute_difference(&missing_keys).iter_intervals().collect()
}

impl SalvagedRange {
    /// Returns `state`, which is that of the first of `logs`. The configuration log has none.
    pub(super) fn from_state(
        state: &StateMachine,
        logs: Vec<EpochLog>,
        defect: Option<String>,
    ) -> Option<Self> {
        let (store, epoch) = (state.find_store()?.clone(), logs[0].get_epoch());
        let description = SalvageDescription {
            range: epoch.range,
            epoch_number: epoch.number,
            command_count: count_instances(logs[0].get_end()),
            horizon_s: if store.has_lost_records() { 0 } else { state.horizon_s },
            intervals: vec![epoch.interval.clone()],
            defect,
        };
        Some(Self { description, store, history: History { logs, ..History::default() } })
    }

    /// Executes the rest of `closing`, if there is one, and drops the other unexecuted commands. `log` is that of the store,
    /// and must hold the closing.
    pub(super) fn execute_closing(&mut self, mut log: EpochLog, closing: Option<&Closing>) {
        let SalvageDescription { range, epoch_number, horizon_s, .. } = self.description;
        assert!(
            closing.is_none_or(|closing| log.holds_closing(closing)),
            "the log of epoch {epoch_number} of range {range} does not hold the closing"
        );
        let mut state =
            StateMachine { contents: Contents::Keys(std::mem::take(&mut self.store)), horizon_s };
        for id in closing.map(|closing| closing.sort_remaining(&log)).into_iter().flatten() {
            let instance = log.apply(Record::Execute(id)).expect("`Execute` returns its instance");
            state.apply(range, instance, &mut epochkv_kv::DiscardingSink);
        }
        self.store = state.find_store().expect("the state has keys").clone();
        self.description.horizon_s =
            if self.store.has_lost_records() { 0 } else { state.horizon_s };
        self.description.command_count =
            count_instances(closing.map_or(log.get_executed(), |closing| closing.end));
    }

    /// Returns the remnant of a key range.
    pub(crate) fn from_replica(range: &Range, defect: &Defect) -> Option<Self> {
        let (logs, reason) = (vec![range.replica.get_log().clone()], defect.reason.clone());
        let mut remnant = Self::from_state(&range.data.durable.state, logs, Some(reason))?;
        remnant.description.intervals = subtract_missing_keys(&range.data.interval, defect);
        remnant.history.closings = defect.closings.clone();
        Some(remnant)
    }

    /// Returns the remnant of a key range with the commands of both the replica and its image, as a salvage of their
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
        let logs = [log].into_iter().chain(logs.into_iter().cloned()).collect();
        let defect = "an image without some of its commands has replaced the replica".to_owned();
        Self::from_state(state, logs, Some(defect)).expect("it is a key range")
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
            intervals: subtract_missing_keys(&interval, defect),
            defect: Some(defect.reason.clone()),
        };
        Some(Self { description, store, history: History::default() })
    }

    /// Writes the range's salvaged file: the description with its [`FileExtension`], and then the store's chunks.
    ///
    /// An earlier remnant of the range may be the better one, so it stays. The file's ID is then a hash of the
    /// content, with which a start that is repeated after a crash adds no further file.
    pub(crate) fn write_file<F: FileSystem>(self, data: &F) -> Result<(), StorageError> {
        let Self { description, store, history: History { logs, closings, .. } } = self;
        let logs = logs
            .iter()
            .map(|log| (log.get_header().clone(), log.iter_records().collect()))
            .collect();
        let extension =
            FileExtension { logs, closings, lost_records: store.find_lost_records().cloned() };
        let iter_chunks = || {
            std::iter::once(encode_value(&(&description, &extension)))
                .chain(store.clone().into_chunks(None))
        };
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

    /// Returns the remnant of the file `id`.
    pub(super) fn read_file<F: FileSystem>(
        files: &Snapshots<F>,
        id: u64,
    ) -> Result<Self, OpenError> {
        let (header, mut chunks) = files.read(id)?;
        let first_chunk = chunks.next().ok_or(SnapshotError::Incomplete)??;
        let (mut description, extension): (SalvageDescription, _) =
            postcard::take_from_bytes(&first_chunk)?;
        let (mut store, mut history) = (Store::new(0), History::default());
        for chunk in chunks {
            store.load_chunk(&chunk?).map_err(SnapshotError::from)?;
        }
        if extension.is_empty() {
            if header.cluster_version < FILE_VERSION.0 {
                description.horizon_s = 0;
            }
            history.may_repeat_writes =
                description.horizon_s == 0 && description.epoch_number.0 > 0;
            return Ok(Self { description, store, history });
        }
        let FileExtension { logs, closings, lost_records } = postcard::from_bytes(extension)?;
        lost_records.into_iter().for_each(|lost| store.set_lost_records(lost));
        for (header, records) in logs {
            let mut log = EpochLog::from_header(header);
            records.into_iter().for_each(|record| _ = log.apply(record));
            history.logs.push(log);
        }
        Ok(Self { description, store, history: History { closings, ..history } })
    }
}

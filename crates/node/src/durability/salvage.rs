//! The records that a data directory holds, for an export without a cluster.
//!
//! A node that discards a damaged replica keeps its sound part in the same form, because the log's records of it are
//! truncated later.

use bytes::Bytes;
use epochkv_consensus::{BootId, DiskTrust, EpochNumber, KeyInterval, NodeId, Order, RangeId};
use epochkv_control::{ClusterVersion, IntervalMap, NodeInfo};
use epochkv_kv::{RestoredRecord, Store};
use epochkv_storage::{FileSystem, SnapshotHeader, Snapshots, StorageError};
use serde::{Deserialize, Serialize};

use super::OpenError;
use super::log_summary::LogSummary;
use super::replay::replay_directory;
use crate::encoding::encode_value;
use crate::range::{Range, SnapshotError};
use crate::{NodeConfig, Time};

/// What is wrong with a replica's state.
#[derive(Clone, Debug)]
pub(super) struct Defect {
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
    /// The expiry horizon, in Unix seconds, which is near the time of the last write; 0 if it is unknown.
    pub horizon_s: u32,
    /// The keys whose state the store holds.
    pub intervals: Vec<KeyInterval>,
    /// The damage because of which the state may lack writes that this node had saved.
    pub defect: Option<String>,
}

/// The state of one key range in a data directory.
#[derive(Debug)]
pub struct SalvagedRange {
    /// Its origin and extent.
    pub description: SalvageDescription,
    /// Its records. Those outside the description's intervals are meaningless.
    pub store: Store,
}

/// Everything that can be read from a data directory.
#[derive(Debug)]
pub struct SalvagedDirectory {
    /// The cluster, unless the log's record of it is lost.
    pub cluster_id: Option<u64>,
    /// The states of key ranges. They may overlap.
    pub ranges: Vec<SalvagedRange>,
    /// A description of each damage that was found.
    pub damages: Vec<String>,
}

/// Returns the first and the last key that has a record in `store`.
pub(super) fn find_key_bounds(store: &Store) -> Option<(Bytes, Bytes)> {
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
    /// Returns the state of a key range after all of its logged commands.
    ///
    /// A command is acknowledged before every replica has logged its execution, so the unexecuted ones count too.
    /// Their order is exact in Multi-Paxos and timestamp order, and approximates dependency order.
    pub(super) fn from_replica(range: &Range, defect: Option<&Defect>) -> Option<Self> {
        let (log, state) = (range.replica.get_log(), &*range.data.durable.state);
        let mut state = state.find_store().map(|_| state.clone())?;
        let mut entries: Vec<_> =
            log.iter_entries().filter(|(_, entry)| !entry.is_executed).collect();
        let count_instances = |end| epochkv_consensus::Frontier::default().count_until(end);
        entries.sort_by_key(|&(id, entry)| match entry.instance.order {
            Order::Slot => (0, id),
            Order::Timestamp(timestamp) => (timestamp.0, id),
            Order::Dependencies(dependencies) => (count_instances(dependencies), id),
        });
        for (_, entry) in entries {
            state.apply(range.data.id, &entry.instance);
        }
        let description = SalvageDescription {
            range: range.data.id,
            epoch_number: range.data.epoch_number,
            command_count: count_instances(log.get_end()),
            horizon_s: state.horizon_s,
            intervals: subtract_missing_keys(&range.data.interval, defect),
            defect: defect.map(|defect| defect.reason.clone()),
        };
        Some(Self { description, store: state.find_store()?.clone() })
    }

    /// Returns the records of a range whose epoch is unknown. They stand for the keys from their first to their last.
    pub(super) fn from_records(range: RangeId, store: Store, defect: &Defect) -> Option<Self> {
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
        Some(Self { description, store })
    }

    /// Writes the range's salvaged file: the description, and then the store's chunks.
    pub(super) fn write_file<F: FileSystem>(self, data: &F) -> Result<(), StorageError> {
        let Self { description, store } = self;
        let chunks = std::iter::once(encode_value(&description)).chain(store.into_chunks(None));
        Snapshots::for_salvaged(data.clone())
            .write(SnapshotHeader::default(), [(description.range.0, chunks)])
    }

    fn read_file<F: FileSystem>(files: &Snapshots<F>, id: u64) -> Result<Self, OpenError> {
        let (_, mut chunks) = files.read(id)?;
        let description = postcard::from_bytes(&chunks.next().ok_or(SnapshotError::Incomplete)??)?;
        let mut store = Store::new(0);
        for chunk in chunks {
            store.load_chunk(&chunk?).map_err(SnapshotError::from)?;
        }
        Ok(Self { description, store })
    }
}

/// Reads the key ranges of the data directory `data`, also from damaged files. It changes no file.
pub fn salvage_directory<F: FileSystem>(data: &F) -> Result<SalvagedDirectory, OpenError> {
    let summary = LogSummary::read(data, ClusterVersion::LATEST)?;
    let id = match summary.node {
        Some(node) => node,
        None => find_snapshot_writer(data)?.unwrap_or(NodeId(0)),
    };
    let (region, host, peer_address, grpc_address) = Default::default();
    let config = NodeConfig {
        info: NodeInfo { id, region, host, peer_address, grpc_address },
        seeds: Vec::new(),
        settings: Default::default(),
        supported_version: ClusterVersion::LATEST,
    };
    let replayed = replay_directory(config, BootId(0), data, &summary, Time::default())?;
    let mut damages: Vec<_> = replayed.log_damage.iter().cloned().collect();
    damages.extend(replayed.lost.iter().map(|(id, reason)| format!("range {id}: {reason}")));
    let defect = replayed.log_damage.map(Defect::new);
    let mut ranges = replayed.remnants;
    // A start replaces the damaged files, after which only the trust level shows that records are missing.
    let earlier_defect =
        Defect::new("an earlier start found the data damaged, emptied or rolled back");
    ranges.extend(replayed.node.ranges.iter().filter_map(|range| {
        let is_unusable = range.replica.get_trust() == DiskTrust::Unusable;
        SalvagedRange::from_replica(
            range,
            defect.as_ref().or(is_unusable.then_some(&earlier_defect)),
        )
    }));
    let files = Snapshots::for_salvaged(data.clone());
    for id in files.list()? {
        match SalvagedRange::read_file(&files, id) {
            Ok(range) => ranges.push(range),
            Err(OpenError::Storage(error)) if error.is_damage() => damages.push(error.to_string()),
            Err(error) => return Err(error),
        }
    }
    Ok(SalvagedDirectory {
        cluster_id: replayed.node.context.get_metadata().cluster_id,
        ranges,
        damages,
    })
}

/// Returns the node that the first intact snapshot header names.
pub(super) fn find_snapshot_writer<F: FileSystem>(
    data: &F,
) -> Result<Option<NodeId>, StorageError> {
    let snapshots = Snapshots::new(data.clone());
    let mut headers =
        snapshots.list()?.into_iter().filter_map(|id| Some(snapshots.read(id).ok()?.0));
    Ok(headers.find(|header| header.boot != 0).map(|header| NodeId(header.node)))
}

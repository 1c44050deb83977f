//! The records of the write-ahead log and of snapshot files.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use epochkv_consensus::{
    BootId, Closing, DiskTrust, EpochNumber, LogPosition, NodeId, RangeId, Record,
};
use epochkv_control::{ClusterVersion, Directory, Extension};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::encode_into;
use crate::range::SnapshotPart;
use crate::version::VersionedContent;

/// The node's own durable state.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Metadata {
    /// The cluster version. A release that does not support it refuses the data directory.
    pub format_version: ClusterVersion,
    pub node: NodeId,
    /// Changes with each boot that cannot trust the data directory, because log positions may repeat from there on.
    pub log_id: u64,
    pub cluster_id: Option<u64>,
    /// The worst trust level of any boot. A replica that is created from a snapshot starts with it.
    pub trust: DiskTrust,
    /// The latest boots, oldest first, each with the worst trust level of the boots after it.
    pub boots: Vec<(BootId, DiskTrust)>,
    pub lost_nodes: BTreeSet<NodeId>,
    /// The node list, without which a cold start could not find its peers.
    pub directory: Directory,
    /// It follows the other fields from `format_version` 2 on. Before that, it does not survive a restart.
    #[serde(skip)]
    pub extension: Extension<MetadataExtension>,
}

/// The fields of [`Metadata`] that cluster version 1 lacks. Append new ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MetadataExtension {}

/// [`Metadata`] without its extension.
#[derive(Serialize, Deserialize)]
struct MetadataBase(#[serde(with = "Metadata")] Metadata);

impl Serialize for Metadata {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.format_version {
            ClusterVersion::V1 => Self::serialize(self, serializer),
            _ => (MetadataBase(self.clone()), &self.extension).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Metadata {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, MetadataVisitor)
    }
}

struct MetadataVisitor;

impl<'de> Visitor<'de> for MetadataVisitor {
    type Value = Metadata;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the metadata and its extension")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Metadata, A::Error> {
        let create_error = |length| A::Error::invalid_length(length, &self);
        let MetadataBase(mut metadata) = parts.next_element()?.ok_or_else(|| create_error(0))?;
        // Recovery refuses a later version by its number, which is clearer than an error about its extension.
        if (ClusterVersion::V2..=ClusterVersion::LATEST).contains(&metadata.format_version) {
            metadata.extension = parts.next_element()?.ok_or_else(|| create_error(1))?;
        }
        Ok(metadata)
    }
}

/// One record of the write-ahead log. The parameter lets the most frequent one be encoded from a reference.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogRecord<R = Record> {
    Consensus {
        range: RangeId,
        epoch_number: EpochNumber,
        record: R,
    },
    Metadata(Box<Metadata>),
    /// The replica executed the closing, and its successors have `trust`.
    Close {
        range: RangeId,
        epoch_number: EpochNumber,
        closing: Arc<Closing>,
        trust: DiskTrust,
    },
    SnapshotPart {
        range: RangeId,
        part: SnapshotPart,
    },
    /// The snapshot is complete and replaces the replica. `kept` restores the replica's promise and acceptance.
    Install {
        range: RangeId,
        trust: DiskTrust,
        kept: Vec<Record>,
    },
    LowerTrust {
        range: RangeId,
        trust: DiskTrust,
    },
    Remove {
        range: RangeId,
        epoch_number: EpochNumber,
    },
    /// The log before this checkpoint is no longer needed, provided that each range has a file of at least this position.
    Checkpoint(Vec<(RangeId, LogPosition)>),
    /// The replicas of `discarded` end here, because their files are damaged. `boots` replaces the node's
    /// [`super::LostReplicas`].
    LostReplicas {
        discarded: Vec<RangeId>,
        boots: Vec<(RangeId, BootId)>,
    },
}

/// One chunk of a snapshot file.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotChunk {
    Replica(SnapshotPart),
    /// The only chunk of a removed replica's file.
    RemovedRange {
        epoch_number: EpochNumber,
    },
}

/// Collects the next batch of the write-ahead log.
#[derive(Debug)]
pub(crate) struct LogBuffer {
    /// Each batch takes whole sectors, which at a low write rate is most of the log's size.
    sector_size: usize,
    cluster_version: ClusterVersion,
    buffer: Vec<u8>,
    last_position: LogPosition,
    /// While the last batch is in its sync: the position before it.
    synced_position: Option<LogPosition>,
    total_bytes: u64,
    /// Positions, about one per MiB, with the `total_bytes` before them. The first is at or before the truncation.
    offsets: VecDeque<(LogPosition, u64)>,
}

impl LogBuffer {
    pub(super) fn new(sector_size: usize) -> Self {
        Self {
            sector_size,
            cluster_version: ClusterVersion::V1,
            buffer: Vec::new(),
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

    /// Notes that the last batch is durable.
    pub fn finish_sync(&mut self) {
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

    pub fn append_record(&mut self, record: &LogRecord<&Record>) {
        record.assert_supported(self.cluster_version);
        encode_into(record, &mut self.buffer);
    }

    /// Ends the batch. If it has records, it takes the next position, and is in its sync until [`Self::finish_sync`].
    pub fn take_batch(&mut self) -> Vec<u8> {
        // The marker trusts a log that is at most one batch ahead of it.
        assert!(!self.is_syncing(), "batch {} is still in its sync", self.last_position);
        if self.buffer.is_empty() {
            return Vec::new();
        }
        self.synced_position = Some(self.last_position);
        self.record_batch(self.get_next_position(), self.buffer.len());
        let capacity = (2 * self.buffer.len()).min(256 << 10);
        std::mem::replace(&mut self.buffer, Vec::with_capacity(capacity))
    }

    /// Accounts for a batch that is in the log.
    pub(super) fn record_batch(&mut self, position: LogPosition, size: usize) {
        if self.offsets.back().is_none_or(|&(_, offset)| self.total_bytes - offset >= 1 << 20) {
            self.offsets.push_back((position, self.total_bytes));
        }
        self.last_position = position;
        self.total_bytes += size.next_multiple_of(self.sector_size) as u64;
    }

    pub(super) fn record_truncation(&mut self, before_position: LogPosition) {
        self.offsets.retain(|&(position, _)| position >= before_position);
    }
}

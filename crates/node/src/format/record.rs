//! The records of the write-ahead log and of snapshot files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochkv_consensus::{
    BootId, Closing, DiskTrust, EpochNumber, LogPosition, NodeId, RangeId, Record,
};
use epochkv_control::{ClusterVersion, Directory, Extension};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::measurement::MeasurementRecord;
use super::snapshot::SnapshotPart;
use crate::clock::stamp_history::StampHistory;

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
    /// It follows the other fields from `format_version` 2 on.
    #[serde(skip)]
    pub extension: Extension<MetadataExtension>,
}

impl Metadata {
    /// Returns the count of the first `boots` that may have written a frame which a later one has dropped.
    pub fn count_boots_before_dropped_frame(&self) -> Option<usize> {
        let dropping_boot = self.extension.log_ends.dropped_frame_boot?;
        self.boots.iter().position(|&(boot, _)| boot == dropping_boot)
    }

    /// Returns whether a frame that a boot has dropped may have held a vote, a promise or an acceptance of a replica with `named_boots`.
    pub fn predates_dropped_frame(&self, named_boots: &BTreeMap<NodeId, BootId>) -> bool {
        self.has_dropped_frame_since(named_boots.get(&self.node).copied())
    }

    /// Returns whether a dropped frame may concern an epoch that names `named_boot`.
    pub fn has_dropped_frame_since(&self, named_boot: Option<BootId>) -> bool {
        self.count_boots_before_dropped_frame().is_some_and(|count| {
            self.boots[count..].iter().all(|&(boot, _)| Some(boot) != named_boot)
        })
    }
}

/// The fields of [`Metadata`] that cluster version 1 lacks. Append new ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MetadataExtension {
    /// The size of the records from version 1 that do not count against `max_data_bytes`. Only a directory that a release
    /// with this field has raised from version 1 has it at version 2.
    pub exempt_record_bytes: u64,
    /// Since cluster version 4.
    pub stamp_history: StampHistory,
    /// Since cluster version 4.
    pub log_ends: LogEnds,
    /// Since cluster version 4: the Unix seconds that unsettled clocks showed before backward steps, without a forward jump.
    pub times_before_backward_steps: Vec<std::ops::Range<u32>>,
    /// Since cluster version 4.
    pub history_gap: Option<crate::clock::stamp_history::HistoryGap>,
    /// Since cluster version 5: the boot may have given grants for local reads, which the next one honours whatever its settings.
    pub grants_local_reads: bool,
    /// Since cluster version 6: the `cluster_name` of the latest boot, by which a salvage recognizes a copy of the cluster.
    pub cluster_name: Option<String>,
    /// Since cluster version 6.
    pub unsettled_steps: Vec<SavedStep>,
}

/// A forward step of most clocks that has not settled. The durations from before it keep their time after a restart too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SavedStep {
    /// See [`super::UnsettledStep::stepped_at_ms`].
    pub stepped_at_ms: u64,
    /// See [`super::UnsettledStep::gap_ms`].
    pub gap_ms: u64,
    /// See [`epochkv_kv::ClockStep::first_start_ms`].
    pub first_start_ms: u64,
    /// See [`epochkv_kv::ClockStep::last_start_ms`].
    pub last_start_ms: u64,
    /// Not positive after a revert.
    pub length_ms: i64,
    /// The Unix time of this record, with the step.
    pub saved_at_ms: u64,
    /// The Unix time at which it has settled, with the step.
    pub settled_at_ms: u64,
    /// The hash of the kernel's boot ID, if the monotonic clock outlasts the process.
    pub kernel_boot_hash: Option<u64>,
    /// The monotonic time of this record.
    pub saved_at_us: u64,
    pub origin: super::StepOrigin,
}

/// What the latest starts have found at the end of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogEnds {
    /// The latest earlier boots, oldest first, each with its last log position that the next boot found.
    pub positions: Vec<(BootId, LogPosition)>,
    /// The latest boot that dropped an invalid last frame, and had no marker to show that the frame was never synced.
    pub dropped_frame_boot: Option<BootId>,
}

/// [`Metadata`] without its extension.
#[derive(Serialize, Deserialize)]
struct MetadataBase(#[serde(with = "Metadata")] Metadata);

impl Serialize for Metadata {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.format_version == ClusterVersion::V1 {
            return Self::serialize(self, serializer);
        }
        (MetadataBase(self.clone()), &self.extension).serialize(serializer)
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
    /// Below cluster version 4, release 0.3.0 wrote two entries per range. The first has its file's boot in place of the position.
    Checkpoint(Vec<(RangeId, LogPosition)>),
    /// The replicas of `discarded` end here, because their files are damaged. `boots` replaces the node's
    /// list of lost replicas.
    LostReplicas {
        discarded: Vec<RangeId>,
        boots: Vec<(RangeId, BootId)>,
    },
    /// Follows a checkpoint record, and has the boot that wrote each of its files. A position alone does not identify a
    /// file, because positions repeat after a rollback.
    CheckpointBoots(Vec<(RangeId, BootId)>),
    Measurement(MeasurementRecord),
}

/// One chunk of a snapshot file.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotChunk {
    Replica(SnapshotPart),
    /// The only chunk of a removed replica's file. The closing of an unrecorded split follows it in the same chunk, where
    /// earlier releases ignore it, so that it needs no cluster version.
    RemovedRange {
        epoch_number: EpochNumber,
    },
}

//! A replica as a sequence of bounded parts. Snapshot files, transfers and their log records all use it.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_consensus::{BootId, DiskTrust, EpochNumber, Frontier, LogHeader, NodeId, Record};
use epochkv_control::{EpochRecord, Extension};
use serde::{Deserialize, Serialize};

use super::restarts::RestartHistory;

/// The parts are computed on demand, from a copy-on-write clone.
pub(crate) type SnapshotParts = Box<dyn Iterator<Item = SnapshotPart> + Send>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaHeader {
    pub log: LogHeader,
    pub trust: DiskTrust,
    pub horizon_s: u32,
    pub unrecorded: Vec<EpochRecord>,
    pub is_copy: bool,
    pub named_boots: BTreeMap<NodeId, BootId>,
    /// The state parts hold only what changed since the receiver's horizon floor.
    pub is_delta: bool,
    /// It follows the header as a part of its own, unless it is empty.
    #[serde(skip)]
    pub extension: Extension<ReplicaHeaderExtension>,
}

/// The fields of [`ReplicaHeader`] that cluster version 1 lacks. Append new ones, and leave them at their defaults
/// before their cluster version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaHeaderExtension {}

/// The state of the replica to which a delta was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeltaBase {
    pub epoch_number: EpochNumber,
    pub executed: Frontier,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotPart {
    Header(Box<ReplicaHeader>),
    Entries(Vec<Record>),
    State(Bytes),
    HeaderExtension(Extension<ReplicaHeaderExtension>),
    /// The receiver of a delta logs it after the header, so that a replay applies the delta to no other state.
    DeltaBase(DeltaBase),
    /// Since cluster version 6. It follows the header, also that of a delta.
    Restarts(RestartHistory),
}

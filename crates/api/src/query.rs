//! Questions about the configuration, and their answers. Nodes also forward both to each other.

use bytes::Bytes;
use epochkv_types::{ClosingSummary, Epoch, NodeEntry};
use serde::{Deserialize, Serialize};

/// A linearizable question about the configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConfigQuery {
    /// Gives [`ConfigAnswer::Summary`].
    Summary,
    /// Gives [`ConfigAnswer::Ranges`].
    Ranges,
    /// Gives [`ConfigAnswer::Epochs`]: the chain of the range that holds the key, ancestors included, oldest first.
    History(Bytes),
    /// Gives [`ConfigAnswer::Epochs`]: at most this many of the latest epochs of all ranges, oldest first.
    Events(u32),
    /// Gives [`ConfigAnswer::Ranges`]: a bounded count of ranges, from the one that holds the key on.
    RangePage(Bytes),
    /// Gives [`ConfigAnswer::RangesWithMoves`] for the same page. It needs cluster version 4.
    RangePageWithMoves(Bytes),
    /// Gives [`ConfigAnswer::RangesWithTargets`] for the same page. It needs cluster version 5.
    RangePageWithTargets(Bytes),
}

/// The answer to a [`ConfigQuery`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "answers are rare and never stored in bulk")]
pub enum ConfigAnswer {
    /// Nodes and counters.
    Summary(ClusterSummary),
    /// The latest recorded epoch of every key range, in key order.
    Ranges(Vec<Epoch>),
    /// Recorded epochs.
    Epochs(Vec<HistoryEntry>),
    /// Latest recorded epochs in key order, each with an upper bound on the change IDs of its range's unrecorded moves.
    /// No such move can follow an epoch whose `last_change_id` has reached that bound.
    RangesWithMoves(Vec<(Epoch, u64)>),
    /// Latest recorded epochs in key order, and the nodes to which an unrecorded move may have added one of their ranges.
    RangesWithTargets(Vec<Epoch>, Vec<(epochkv_types::RangeId, Vec<epochkv_types::NodeId>)>),
}

/// A recorded epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// The epoch.
    pub epoch: Epoch,
    /// Its end, once recorded.
    pub closing: Option<ClosingSummary>,
}

/// The cluster as the configuration log knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSummary {
    /// [`crate::Genesis::cluster_id`].
    pub cluster_id: u64,
    /// The replicas per range.
    pub replica_count: u8,
    /// Every node, with the count of its replicas.
    pub nodes: Vec<(NodeEntry, u32)>,
    /// The latest recorded epoch of the configuration log's own range.
    pub configuration_epoch: Epoch,
    /// The count of key ranges.
    pub range_count: u64,
    /// The count of executed log entries.
    pub entry_count: u64,
    /// The count of recorded closings of key ranges.
    pub switch_count: u64,
    /// The count of splits, pins, verifications and moves that are queued or running. 0 means that placement is settled.
    pub unfinished_change_count: u64,
}

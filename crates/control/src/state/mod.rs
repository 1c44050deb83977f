//! The state machine of the configuration log.
//!
//! It is deterministic: replicas that apply the same entries have the same digest. An entry costs time in
//! proportion to its commands, the nodes and the unfinished changes; only a change of a node's state visits every range.

mod abandoned_moves;
mod capacities;
mod decoder;
mod genesis;
mod history;
mod nodes;
mod operator_commands;
mod planner;
mod queries;
mod queue;
mod records;
mod refused_assignments;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochkv_consensus::{Epoch, EpochNumber, NodeId, RangeId};
use epochkv_types::LazyIndex;
use serde::{Deserialize, Serialize};

use self::abandoned_moves::AbandonedMoves;
pub use self::decoder::ConfigDecoder;
use self::history::History;
use self::operator_commands::ExecutedCommands;
use self::planner::RateLimiter;
use self::queue::QueuedChanges;
use self::refused_assignments::RefusedAssignments;
use crate::encoded_parts::{encode_map, encode_whole};
use crate::placement::Placement;
use crate::{
    ClusterVersion, ConfigCommand, ConfigResult, Directory, Extension, NodeCapacity, NodeState,
    PlannedChange,
};

/// Why a [`ConfigCommand`] had no effect.
#[derive(Debug, thiserror::Error)]
enum Rejection {
    #[error("node {0} is not in the cluster")]
    UnknownNode(NodeId),
    #[error("node {0} has state {1:?}, which is final; use a new node ID")]
    RetiredNode(NodeId, NodeState),
    #[error("node {node} is in region {expected:?}, not {actual:?}; use a new node ID")]
    ChangedRegion { node: NodeId, expected: String, actual: String },
    #[error(
        "without node {node}, active node count {active_count} is below replica_count {replica_count}"
    )]
    TooFewNodes { node: NodeId, active_count: usize, replica_count: usize },
    #[error("node {node} has replica count {replica_count}, expected 0; drain it first")]
    NodeHasReplicas { node: NodeId, replica_count: u32 },
    #[error("region {0:?} has no active node")]
    UnknownRegion(String),
    #[error("split key size {0} is not between 1 and {max}", max = epochkv_kv::MAX_KEY_SIZE)]
    InvalidKeySize(usize),
    #[error("range count {0} exceeds the maximum {max}", max = queue::MAX_RANGE_COUNT)]
    TooManyRanges(usize),
    #[error("range {0} is not a current key range")]
    UnknownRange(RangeId),
    #[error("range {range} has left epoch {epoch_number}")]
    ClosedEpoch { range: RangeId, epoch_number: EpochNumber },
    #[error("range {0} has another unfinished change")]
    BusyRange(RangeId),
    #[error("the switch rate limit of {} per second is reached", planner::SWITCHES_PER_S)]
    RateLimited,
    #[error("{}", crate::CommandTicket::OUTDATED_MESSAGE)]
    OutdatedTicket,
}

/// Every range's chain of epochs, the node list, and the changes that are planned or waiting.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ConfigState {
    cluster_id: u64,
    entry_count: u64,
    switch_count: u64,
    last_range_id: u64,
    last_change_id: u64,
    /// A snapshot shares it until the next split, move or change of a node.
    directory: Arc<Directory>,
    placement: Placement,
    history: History,
    limiter: RateLimiter,
    /// The latest recorded epoch of every range, the ones in `split_parents` included.
    epochs: BTreeMap<RangeId, Arc<Epoch>>,
    /// Ranges with some but not all parts recorded, each with the first key whose part is not.
    split_parents: BTreeMap<RangeId, bytes::Bytes>,
    planned: BTreeMap<RangeId, PlannedChange>,
    queued: BTreeMap<RangeId, QueuedChanges>,
    /// The member list that each misplaced range should move to.
    move_targets: BTreeMap<RangeId, Vec<NodeId>>,
    /// The [`RateLimiter`] time before which an abandoned move is not planned again.
    move_retry_times_ms: BTreeMap<RangeId, u64>,
    has_plannable_work: bool,
    /// [`Self::encode`] appends it, unless it is empty.
    #[serde(skip)]
    extension: Extension<ConfigExtension>,
    /// For each node, the count of `epochs` that have it as a member.
    #[serde(skip)]
    member_counts: LazyIndex<BTreeMap<NodeId, u32>>,
}

/// The fields that cluster version 1 lacks. Append new ones, and change them only from their cluster version on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ConfigExtension {
    /// `None` stands for version 1.
    cluster_version: Option<ClusterVersion>,
    /// Since version 3.
    executed_commands: ExecutedCommands,
    /// Since version 4.
    abandoned_moves: BTreeMap<RangeId, AbandonedMoves>,
    /// Since version 4. The nodes that have had no room for each range since its last move.
    refusing_nodes: BTreeMap<RangeId, BTreeSet<NodeId>>,
    /// Since version 4. The last change ID that was approved below that version, which keeps no abandoned moves.
    last_untracked_change_id: u64,
    /// Since version 5. The last report of each node that has sent one.
    capacities: BTreeMap<NodeId, NodeCapacity>,
    /// Since version 6.
    refused_assignments: RefusedAssignments,
}

impl ConfigState {
    /// Executes one log entry, which may be empty, and then plans the waiting changes that the limits allow.
    /// `wall_ms` is the proposer's Unix time, stored in the entry.
    pub fn apply(&mut self, commands: &[ConfigCommand], wall_ms: u64) -> Vec<ConfigResult> {
        self.entry_count += 1;
        self.limiter.advance_clock(wall_ms);
        self.update_quotas();
        let results = (commands.iter())
            .map(|command| self.apply_command(command).map_err(|rejection| rejection.to_string()))
            .collect();
        self.plan_changes();
        results
    }

    /// Returns whether further entries, even empty ones, would plan more changes.
    pub fn has_plannable_work(&self) -> bool {
        self.has_plannable_work
    }

    /// Iterates over the approved changes, at most one per range, each with its range's latest recorded epoch.
    pub fn iter_planned_changes(&self) -> impl Iterator<Item = (&PlannedChange, &Epoch)> {
        self.iter_planned_changes_from(RangeId::CONFIGURATION)
    }

    /// Like [`Self::iter_planned_changes`], by ascending range ID from `first` on.
    pub fn iter_planned_changes_from(
        &self,
        first: RangeId,
    ) -> impl Iterator<Item = (&PlannedChange, &Epoch)> {
        self.planned.range(first..).map(|(range, change)| (change, &*self.epochs[range]))
    }

    /// Returns the latest recorded epoch of `range`, unless all parts of its split are recorded.
    pub fn get_epoch(&self, range: RangeId) -> Option<&Epoch> {
        self.epochs.get(&range).map(Arc::as_ref)
    }

    /// Returns the node list and the routes.
    pub fn get_directory(&self) -> &Directory {
        &self.directory
    }

    /// Returns a hash of the whole state.
    pub fn compute_digest(&self) -> u128 {
        let hasher = postcard::to_io(self, xxhash_rust::xxh3::Xxh3::new());
        let mut hasher = hasher.expect("every field has a postcard encoding");
        hasher.update(&self.extension.encode_canonical());
        hasher.digest128()
    }

    /// Returns the cluster version at this entry of the log, which is the same on every replica.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.extension.cluster_version.unwrap_or_default()
    }

    /// Returns the state's encoding in snapshots and transfers.
    pub fn encode(&self) -> Vec<u8> {
        let result = match self.extension.is_empty() {
            true => postcard::to_stdvec(self),
            false => postcard::to_stdvec(&(self, &self.extension)),
        };
        result.expect("every field has a postcard encoding")
    }

    /// Yields [`Self::encode`] in parts, so that a node can send a large state over many cycles.
    pub fn into_encoded_parts(self) -> impl Iterator<Item = Vec<u8>> {
        let counters = [
            self.cluster_id,
            self.entry_count,
            self.switch_count,
            self.last_range_id,
            self.last_change_id,
        ];
        let extension = Some(self.extension).filter(|extension| !extension.is_empty());
        encode_whole(counters)
            .chain(encode_whole(self.directory.copy_head()))
            .chain(encode_map(self.directory.into_stored_routes()))
            .chain(encode_whole(self.placement))
            .chain(self.history.into_encoded_parts())
            .chain(encode_whole(self.limiter))
            .chain(encode_map(self.epochs.into_iter()))
            .chain(encode_map(self.split_parents.into_iter()))
            .chain(encode_map(self.planned.into_iter()))
            .chain(encode_map(self.queued.into_iter()))
            .chain(encode_map(self.move_targets.into_iter()))
            .chain(encode_whole((self.move_retry_times_ms, self.has_plannable_work)))
            .chain(extension.into_iter().flat_map(encode_whole))
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let mut decoder = ConfigDecoder::default();
        decoder.add_chunk(bytes)?;
        decoder.finish()
    }

    fn raise_cluster_version(&mut self, version: ClusterVersion) {
        if version > self.get_cluster_version() {
            self.extension.cluster_version = Some(version);
        }
    }

    fn apply_command(&mut self, command: &ConfigCommand) -> Result<(), Rejection> {
        match command {
            ConfigCommand::RecordEpochs(records) => {
                records.iter().for_each(|record| self.record_epoch(record))
            }
            ConfigCommand::RequestProtocol { range, epoch_number, protocol, reason } => {
                self.request_protocol(*range, *epoch_number, *protocol, reason)?;
            }
            ConfigCommand::AbandonChange { range, change_id } => {
                self.abandon_change(*range, *change_id)
            }
            ConfigCommand::AbandonRefusedMove { range, change_id, node } => {
                self.abandon_refused_move(*range, *change_id, *node)
            }
            ConfigCommand::ReportUnreachable { node, .. } => self.report_unreachable(*node)?,
            ConfigCommand::ReportStarted(info) => self.report_started(info)?,
            ConfigCommand::ReportCapacity { node, capacity } => {
                self.record_capacity(*node, *capacity)?
            }
            ConfigCommand::Split { keys, reason } => self.queue_split(keys, reason)?,
            ConfigCommand::Pin { interval, pin } => self.queue_pin(interval, pin.as_ref())?,
            ConfigCommand::Verify => self.queue_verification(),
            ConfigCommand::AddNode(info) => self.add_node(info)?,
            ConfigCommand::SetNodeState { node, state } => self.set_node_state(*node, *state)?,
            ConfigCommand::RaiseClusterVersion(version) => self.raise_cluster_version(*version),
            ConfigCommand::RaiseVersionAndTrackMoves(version) => {
                self.record_untracked_changes();
                self.raise_cluster_version(*version)
            }
            ConfigCommand::Ticketed(ticket, command) => self.apply_once(*ticket, command)?,
        }
        Ok(())
    }
}

fn get_member_nodes(epoch: &Epoch) -> Vec<NodeId> {
    epoch.members.iter().map(|member| member.node).collect()
}

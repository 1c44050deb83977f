//! Removes tombstones at once when memory is short.
//!
//! An ordinary compaction keeps recent tombstones for deltas, and waits for its interval. After a purge, a replica that
//! is behind needs a full copy instead.

use epochkv_consensus::NodeId;

use super::Range;
use super::coordinator::restart_timer;
use super::full_members::excludes_full_members;
use super::successors::Intent;
use crate::context::NodeContext;
use crate::format::{LogBacklog, Transition};
use crate::memory::Fullness;

/// The shortest time between two purges of a range, in intervals of the horizon.
const HORIZON_INTERVALS_PER_PURGE: u64 = 3;
/// The share of a range that tombstones must exceed for a full member to purge them, in percent.
const MIN_TOMBSTONE_PERCENT: u64 = 2;

impl Range {
    /// Returns the member with the least room for data, unless all have room.
    pub fn find_fullest_member(&self, context: &NodeContext) -> Option<(Fullness, NodeId)> {
        context
            .get_capacity()
            .find_fullest(context.get_own_id(), |node| self.data.nodes.contains(&node))
    }

    /// Like [`Self::find_fullest_member`], for the members that must store a write. A full member that is not named stops
    /// following instead.
    pub fn find_fullest_voter(&self, context: &NodeContext) -> Option<(Fullness, NodeId)> {
        let is_voter = |node| {
            self.get_epoch().find_member(node).is_some_and(|index| {
                self.data.named_members.contains(index) || !excludes_full_members(context)
            })
        };
        context.get_capacity().find_fullest(context.get_own_id(), is_voter)
    }

    /// Returns whether a further write could take the write-ahead log of a voter beyond its bound.
    pub fn has_voter_with_log_backlog(&self, context: &NodeContext) -> bool {
        self.has_refusing_voter(LogBacklog::refuses_writes, context)
    }

    /// Like [`Self::has_voter_with_log_backlog`], for a read part, which is logged too.
    pub fn has_voter_without_log_space_for_reads(&self, context: &NodeContext) -> bool {
        let version = context.get_cluster_version();
        self.has_refusing_voter(|backlog| backlog.refuses_read_parts(version), context)
    }

    fn has_refusing_voter(
        &self,
        is_refusing: impl Fn(LogBacklog) -> bool,
        context: &NodeContext,
    ) -> bool {
        context.log_backlogs.has_refusing_voter(context.get_own_id(), is_refusing, |node| {
            self.data.find_member(node).is_some_and(|index| self.data.named_members.contains(index))
        })
    }

    /// Returns whether the tombstones are large enough for a full member to purge them.
    pub(super) fn has_purgeable_share(&self) -> bool {
        let state = &self.data.durable.state;
        100 * state.get_stats().tombstone_bytes
            > MIN_TOMBSTONE_PERCENT * state.get_memory_use().stored_bytes
    }

    /// Returns the purge that is due.
    pub(super) fn find_purge_switch(&mut self, context: &NodeContext) -> Option<Intent> {
        let state = &self.data.durable.state;
        let is_needed = state.find_store()?.has_tombstones_before(state.horizon_s)
            && self.find_fullest_member(context).is_some()
            && self.has_purgeable_share();
        let interval_us =
            HORIZON_INTERVALS_PER_PURGE * context.get_settings().horizon_interval_ms * 1000;
        let next_purge_us = &mut self.data.volatile.coordination.next_purge_us;
        (is_needed && restart_timer(next_purge_us, interval_us, context.get_time_us())).then(|| {
            let tombstone_bytes = state.get_stats().tombstone_bytes;
            Intent::from_transition(
                Transition::Purge,
                format!("memory is short, and tombstones take {tombstone_bytes} bytes"),
            )
        })
    }
}

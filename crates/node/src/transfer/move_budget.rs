//! Decides whether a replica that is moving to this node fits within `max_data_bytes`, its memory and its disk.
//!
//! A refused move leaves the range on its present members. Without this check, the replacement of one failed node
//! could double the data of another, which would then refuse the writes of all its ranges, or run out of memory
//! or disk space.

use std::collections::BTreeMap;

use epochkv_consensus::{Epoch, NodeId, RangeId};
use epochkv_control::{NodeCapacity, NodeState};

use crate::context::NodeContext;
use crate::range::RangeTable;

/// The share of `max_data_bytes` that automatic moves may fill, in percent. The rest stays for writes.
const MAX_AUTOMATIC_PERCENT: u64 = 90;
/// After this time without progress, the ranges that the node has yet to fetch delay no move. They may have
/// no donor.
const OWN_COPIES_TIMEOUT_US: u64 = 30_000_000;
const WARNING_INTERVAL_US: u64 = 60_000_000;

#[derive(Debug, Default)]
pub(crate) struct MoveBudget {
    /// The sizes of the admitted replicas that have not arrived yet.
    reserved_bytes: BTreeMap<RangeId, u64>,
    /// The count of own ranges that the node had yet to fetch at the last offer.
    own_copy_count: u64,
    /// When that count last changed, or a part of such a range arrived.
    own_progress_at_us: u64,
    next_warning_us: u64,
}

/// A replica that is offered to this node.
#[derive(Clone, Copy)]
pub(super) struct Offer<'a> {
    pub coordinator: NodeId,
    pub epoch: &'a Epoch,
    pub range_bytes: u64,
}

/// Returns whether the data limit permits `stored_bytes` after the move of `offer`.
///
/// A move off a draining or lost node may take more than others, but leaves room for writes too. The exception is a node
/// that holds only ranges of the coordinator, and so no more than it: an operator can replace a full node by an empty one.
fn is_within_data_limit(
    stored_bytes: u64,
    offer: Offer,
    ranges: &RangeTable,
    context: &NodeContext,
) -> bool {
    let settings = context.get_settings();
    let is_within = |percent| stored_bytes <= settings.max_data_bytes / 100 * percent;
    let members = offer.epoch.members.iter();
    let mut entries = members.filter_map(|member| context.get_directory().get_node(member.node));
    let is_replacement = || {
        let mut key_ranges = ranges.iter().filter(|range| range.data.id != RangeId::CONFIGURATION);
        stored_bytes <= settings.max_data_bytes.saturating_add(settings.get_reserve_bytes())
            && (offer.epoch.range == RangeId::CONFIGURATION
                || key_ranges.all(|range| range.data.nodes.contains(&offer.coordinator)))
    };
    is_within(MAX_AUTOMATIC_PERCENT)
        || (entries.any(|entry| entry.state != NodeState::Active)
            && (is_within(NodeCapacity::MAX_PERCENT) || is_replacement()))
}

impl MoveBudget {
    pub(super) fn record_own_progress(&mut self, now_us: u64) {
        self.own_progress_at_us = now_us;
    }

    /// Returns `count`, or 0 if those copies have not progressed for [`OWN_COPIES_TIMEOUT_US`].
    fn track_own_copies(&mut self, count: u64, now_us: u64) -> u64 {
        if std::mem::replace(&mut self.own_copy_count, count) != count {
            self.own_progress_at_us = now_us;
        }
        if now_us < self.own_progress_at_us + OWN_COPIES_TIMEOUT_US { count } else { 0 }
    }

    /// Returns whether the range of `offer` may move here, and then reserves its size.
    /// `is_catching_up` tells which ranges the node still fetches.
    ///
    /// The node will also fetch `missing_count` assigned ranges, and those in which it is behind. It does not know their
    /// sizes, so they count with that of the offered range.
    pub(super) fn admit_replica(
        &mut self,
        offer @ Offer { epoch, range_bytes, .. }: Offer,
        missing_count: usize,
        is_catching_up: impl Fn(RangeId) -> bool,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> bool {
        self.reserved_bytes.retain(|&id, _| is_catching_up(id) && ranges.find(id).is_none());
        let is_admitted = range_bytes == 0 || is_catching_up(epoch.range);
        if ranges.find(epoch.range).is_some()
            || is_admitted && !context.lacks_disk_space(epoch.range)
        {
            return true;
        }
        let totals = ranges.get_totals();
        let fetched_count = self
            .track_own_copies(totals.behind_count + missing_count as u64, context.get_time_us());
        let expected_bytes = fetched_count.saturating_mul(range_bytes);
        let stored_bytes = (totals.data_bytes + self.reserved_bytes.values().sum::<u64>())
            .saturating_add(expected_bytes.saturating_sub(totals.behind_bytes));
        let machine_limit_bytes = match epoch.range {
            RangeId::CONFIGURATION => u64::MAX,
            _ => context.get_capacity().get_machine_limit_bytes(),
        };
        let new_bytes = stored_bytes.saturating_add(range_bytes.max(1));
        if new_bytes <= machine_limit_bytes
            && is_within_data_limit(new_bytes, offer, ranges, context)
        {
            self.reserved_bytes.insert(epoch.range, range_bytes);
            return true;
        }
        context.count_event("move_refused");
        if context.get_time_us() >= self.next_warning_us {
            self.next_warning_us = context.get_time_us() + WARNING_INTERVAL_US;
            tracing::warn!(
                range = epoch.range.0,
                range_bytes,
                stored_bytes,
                max_data_bytes = context.get_settings().max_data_bytes,
                machine_limit_bytes,
                "no room for a replica that should move here; add a node to this region, raise max_data_bytes, or free disk space"
            );
        }
        false
    }
}

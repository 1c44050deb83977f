//! Decides whether a replica that is moving to this node fits within `max_data_bytes`, and on its disk.
//!
//! A refused move leaves the range on its present members. Without this check, the replacement of one failed node
//! could double the data of another, which would then refuse the writes of all its ranges, or run out of memory
//! or disk space.

use std::collections::BTreeMap;

use epochkv_consensus::{Epoch, RangeId};
use epochkv_control::NodeState;

use crate::context::NodeContext;
use crate::range::RangeTable;

/// The share of `max_data_bytes` that automatic moves may fill, in percent. The rest stays for writes.
const MAX_AUTOMATIC_PERCENT: u64 = 90;
const WARNING_INTERVAL_US: u64 = 60_000_000;

#[derive(Debug, Default)]
pub(crate) struct MoveBudget {
    /// The sizes of the admitted replicas that have not arrived yet.
    reserved_bytes: BTreeMap<RangeId, u64>,
    next_warning_us: u64,
}

/// Returns the stored size up to which this node takes over the range of `epoch`.
///
/// An operator can replace a full node by an empty one, so a move off a draining or lost node may use the reserve.
fn compute_limit_bytes(epoch: &Epoch, context: &NodeContext) -> u64 {
    let settings = context.get_settings();
    let mut entries =
        epoch.members.iter().filter_map(|member| context.get_directory().get_node(member.node));
    match entries.any(|entry| entry.state != NodeState::Active) {
        true => settings.max_data_bytes.saturating_add(settings.get_reserve_bytes()),
        false => settings.max_data_bytes / 100 * MAX_AUTOMATIC_PERCENT,
    }
}

impl MoveBudget {
    /// Returns whether the range of `epoch`, which has `range_bytes`, may move here, and then reserves its size.
    /// `is_catching_up` tells which ranges the node still fetches.
    pub fn admit_replica(
        &mut self,
        epoch: &Epoch,
        range_bytes: u64,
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
        let stored_bytes = ranges.get_totals().get_memory_use().stored_bytes
            + self.reserved_bytes.values().sum::<u64>();
        let limit_bytes = compute_limit_bytes(epoch, context);
        let disk_limit_bytes = match epoch.range {
            RangeId::CONFIGURATION => u64::MAX,
            _ => context.get_capacity().get_disk_limit_bytes(),
        };
        if stored_bytes.saturating_add(range_bytes.max(1)) <= limit_bytes.min(disk_limit_bytes) {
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
                limit_bytes,
                disk_limit_bytes,
                "no room for a replica that should move here; add a node to this region, raise max_data_bytes, or free disk space"
            );
        }
        false
    }
}

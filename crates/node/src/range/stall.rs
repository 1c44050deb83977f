//! Tells a range without a majority from one in an ordinary switch. Only the node's status depends on it.

use epochkv_consensus::DiskTrust;

use super::{Range, Role};
use crate::context::NodeContext;

/// A switch, and a query of the members that hold the epoch, take less than this.
const MIN_STALL_US: u64 = 3_000_000;

/// Measures for how long a replica's visits have found its epoch blocked.
#[derive(Debug, Default)]
pub(crate) struct StallTimer {
    blocked_since_us: Option<u64>,
    has_expired: bool,
    /// See [`Range::is_judged_by_voters`].
    is_judged_by_voters: bool,
}

impl Range {
    /// Runs at each visit. `can_close` if a majority that holds the epoch would answer a switch.
    pub(super) fn update_stall_timer(&mut self, can_close: bool, context: &NodeContext) {
        let (is_judged_by_voters, now_us) =
            (self.is_judged_by_voters(context), context.get_time_us());
        let is_blocked = !is_judged_by_voters
            && self.may_be_obsolete()
            && (!can_close || self.replica.is_switching());
        let timer = &mut self.data.supervision.stall_timer;
        timer.is_judged_by_voters = is_judged_by_voters;
        timer.blocked_since_us = is_blocked.then(|| timer.blocked_since_us.unwrap_or(now_us));
        timer.has_expired =
            timer.blocked_since_us.is_some_and(|since_us| now_us >= since_us + MIN_STALL_US);
    }

    /// Returns whether this boot has no vote in the epoch, and reaches named boots that report a stall themselves.
    ///
    /// Such a replica has no connection to the voters, and does not query them, so neither shows whether they serve.
    /// If a switch needs its answer, only a whole majority of running boots rules out that the range waits for it.
    fn is_judged_by_voters(&self, context: &NodeContext) -> bool {
        let (epoch, role) = (self.get_epoch(), self.get_role());
        let is_needed = role != Role::Unnamed || self.replica.is_switching();
        let min_count = if is_needed { epoch.get_quorum_size() } else { 1 };
        role.find_named_index().is_none()
            && self.data.get_running_members(epoch, context).len() >= min_count
    }

    /// Returns whether no majority serves the range, as far as this node knows. A replica that is merely behind is not stalled.
    pub fn is_stalled(&self) -> bool {
        let supervision = &self.data.supervision;
        !supervision.is_superseded
            && !supervision.stall_timer.is_judged_by_voters
            && (supervision.is_cut_off || supervision.stall_timer.has_expired)
    }

    /// Returns the count of the keys that wait for another range at the majority too. A replica that is cut off or behind
    /// may only have missed the outcomes, so it counts none.
    pub fn count_current_key_stalls(&self) -> u64 {
        let count = self.data.queues.get_stalls().len() as u64;
        let is_current = || (self.is_serving() || self.is_about_to_serve()) && !self.is_stalled();
        if count > 0 && is_current() { count } else { 0 }
    }

    /// Returns whether the range is stalled although a majority of its named members answers, and this replica's disk is
    /// unverified.
    pub fn awaits_disk_confirmation(&self) -> bool {
        self.is_stalled()
            && !self.data.supervision.is_cut_off
            && self.replica.get_trust() == DiskTrust::Unverified
    }
}

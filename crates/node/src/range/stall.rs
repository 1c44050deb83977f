//! Tells a range without a majority from one in an ordinary switch. Only the node's status depends on it.

use epochkv_consensus::DiskTrust;

use super::Range;

/// A switch, and a query of the members that hold the epoch, take less than this.
const MIN_STALL_US: u64 = 3_000_000;

/// Measures for how long a replica's visits have found its epoch blocked.
#[derive(Debug, Default)]
pub(crate) struct StallTimer {
    blocked_since_us: Option<u64>,
    has_expired: bool,
}

impl Range {
    /// Runs at each visit. `can_close` if a majority that holds the epoch would answer a switch.
    pub(super) fn update_stall_timer(&mut self, can_close: bool, now_us: u64) {
        let is_blocked = self.may_be_obsolete() && (!can_close || self.replica.is_switching());
        let timer = &mut self.data.supervision.stall_timer;
        timer.blocked_since_us = is_blocked.then(|| timer.blocked_since_us.unwrap_or(now_us));
        timer.has_expired =
            timer.blocked_since_us.is_some_and(|since_us| now_us >= since_us + MIN_STALL_US);
    }

    /// Returns whether no majority serves the range, as far as this node knows. A replica that is merely behind is not stalled.
    pub fn is_stalled(&self) -> bool {
        let supervision = &self.data.supervision;
        !supervision.is_superseded
            && (supervision.is_cut_off || supervision.stall_timer.has_expired)
    }

    /// Returns whether the range is stalled although a majority of its named members answers, and this replica's disk is
    /// unverified.
    pub fn awaits_disk_confirmation(&self) -> bool {
        self.is_stalled()
            && !self.data.supervision.is_cut_off
            && self.replica.get_trust() == DiskTrust::Unverified
    }
}

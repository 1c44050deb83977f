//! Checks that each skipped version has a documented cause: the watcher has fallen behind, or a replica has failed or moved.
//!
//! Failures and moves are taken from the injected faults and the observed epochs, and not from what the watch reports.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochkv_consensus::{BootId, Epoch, NodeId};

use crate::monitor::is_same_chain;

/// Faults that overlap for this long count as a failure. It is below the timeout of a session, less one keepalive interval.
const MIN_FAILURE_US: u64 = 1_000_000;
/// How long before a call a failure may have ended, because the replica's catch-up can follow it.
const MAX_RECOVERY_US: u64 = 5_000_000;
/// How long after a gap the monitor may see its cause.
const MAX_OBSERVATION_DELAY_US: u64 = 1_000_000;

/// A version that a call has skipped after it had caught up.
#[derive(Debug)]
pub(super) struct Gap {
    pub key: Bytes,
    pub call_start_us: u64,
    pub time_us: u64,
    /// The key was absent, so a purge may have raised its version.
    pub follows_deletion: bool,
    pub has_resubscribed: bool,
    pub has_fallen_behind: bool,
}

#[derive(Debug, Default)]
pub(super) struct GapChecker {
    pub gaps: Vec<Gap>,
    /// The times at which a failure or a move was observed.
    failure_times_us: BTreeSet<u64>,
    observed_at_us: u64,
    /// The last observation before which no fault was active.
    faultless_at_us: u64,
    boots: Vec<Option<BootId>>,
    epochs: Vec<Epoch>,
}

fn list_voters(epoch: &Epoch) -> BTreeSet<(NodeId, Option<BootId>)> {
    epoch.members.iter().map(|member| (member.node, member.boot)).collect()
}

impl GapChecker {
    /// Takes the latest `epochs`, the `boots` of the machines, and the time at which the last injected fault ends.
    pub fn observe_cluster(
        &mut self,
        epochs: &[Epoch],
        boots: Vec<Option<BootId>>,
        fault_end_us: u64,
        now_us: u64,
    ) {
        if fault_end_us <= std::mem::replace(&mut self.observed_at_us, now_us) {
            self.faultless_at_us = now_us;
        }
        let may_change_voters = |old: &Epoch, new: &Epoch| {
            // After a fault, an epoch that the monitor has missed may have left out a member.
            list_voters(old) != list_voters(new)
                || (fault_end_us > 0 && new.number > old.number + 1)
        };
        let has_new_voters = epochs.iter().any(|new| {
            self.epochs.iter().any(|old| is_same_chain(old, new) && may_change_voters(old, new))
        });
        let has_stopped_process =
            self.boots.iter().zip(&boots).any(|(old, new)| old.is_some() && old != new);
        if has_new_voters || has_stopped_process || now_us >= self.faultless_at_us + MIN_FAILURE_US
        {
            self.failure_times_us.insert(now_us);
        }
        (self.epochs, self.boots) = (epochs.to_vec(), boots);
    }

    /// Returns a gap without a documented cause.
    pub fn find_unexplained_gap(&self, has_purge: bool) -> Option<&Gap> {
        self.gaps.iter().find(|gap| {
            let start_us = gap.call_start_us.saturating_sub(MAX_RECOVERY_US);
            let times_us = start_us..=gap.time_us + MAX_OBSERVATION_DELAY_US;
            let has_failure = self.failure_times_us.range(times_us).next().is_some();
            !(gap.has_resubscribed && (gap.has_fallen_behind || has_failure)
                || gap.follows_deletion && has_purge)
        })
    }
}

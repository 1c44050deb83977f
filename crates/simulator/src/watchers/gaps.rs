//! Checks that each skipped version has a documented cause: the watcher has fallen behind, or a replica has moved. Below
//! cluster version 6, the failure of a replica is a cause too.
//!
//! Failures and moves are taken from the injected faults and the observed epochs, and not from what the watch reports.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochkv_consensus::{BootId, Epoch, KeyInterval, Member, NodeId, RangeId};

use crate::machine::get_machine_index;
use crate::monitor::is_same_chain;

/// Faults that overlap for this long can make a replica end its subscriptions.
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
    /// A replica has ended a subscription of the call's gateway, which no fault of the gateway or of its session does.
    pub has_ended_subscription: bool,
    pub has_fallen_behind: bool,
    /// The call began below cluster version 6.
    pub may_survive_failure: bool,
}

#[derive(Debug, Default)]
pub(super) struct GapChecker {
    pub gaps: Vec<Gap>,
    /// The time at which each failure or move was observed, and the keys that it can affect.
    failures: Vec<(u64, KeyInterval)>,
    /// The same for only the moves.
    moves: Vec<(u64, KeyInterval)>,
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
        let has_stopped = |node: NodeId| {
            let index = get_machine_index(node);
            self.boots.get(index).is_some_and(|old| old.is_some() && *old != boots[index])
        };
        for new in epochs.iter().filter(|epoch| epoch.range != RangeId::CONFIGURATION) {
            let is_affected = |old: &Epoch| {
                may_change_voters(old, new)
                    || old.members.iter().any(|member| has_stopped(member.node))
            };
            if self.epochs.iter().any(|old| is_same_chain(old, new) && is_affected(old)) {
                self.failures.push((now_us, new.interval.clone()));
            }
            let has_left = |member: &Member| new.find_member(member.node).is_none();
            if self
                .epochs
                .iter()
                .any(|old| is_same_chain(old, new) && old.members.iter().any(has_left))
            {
                self.moves.push((now_us, new.interval.clone()));
            }
        }
        if now_us >= self.faultless_at_us + MIN_FAILURE_US {
            self.failures.push((now_us, KeyInterval::default()));
        }
        (self.epochs, self.boots) = (epochs.to_vec(), boots);
    }

    /// Returns a gap without a documented cause.
    pub fn find_unexplained_gap(&self, has_purge: bool) -> Option<&Gap> {
        self.gaps.iter().find(|gap| {
            let start_us = gap.call_start_us.saturating_sub(MAX_RECOVERY_US);
            let times_us = start_us..=gap.time_us + MAX_OBSERVATION_DELAY_US;
            let causes = if gap.may_survive_failure { &self.failures } else { &self.moves };
            let has_cause = causes
                .iter()
                .any(|(time_us, keys)| times_us.contains(time_us) && keys.contains(&gap.key));
            !(gap.has_fallen_behind
                || gap.has_ended_subscription && has_cause
                || gap.follows_deletion && has_purge)
        })
    }
}

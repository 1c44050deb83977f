//! The operator's `cluster confirm-disks`, which always has the true answer.
//!
//! The operator acts only on the stalls that the quorum rule and the closing rule demand, so that any other stall fails
//! the run.

use epochkv_consensus::{DiskTrust, Epoch, ProtocolKind, RangeId};
use epochkv_control::NodeState;
use epochkv_node::{ReplicaState, ReplicaStatus};

use super::damage::Damage;
use crate::machine::{Machine, get_machine_index};
use crate::simulation::Simulation;

/// The time from the end of the faults until the operator looks at a stalled range.
const CONFIRMATION_DELAY_US: u64 = 16_000_000;
/// The further time until the operator accepts the dropped frames of nodes that a confirmation has left stalled.
const ACCEPTANCE_DELAY_US: u64 = 2_000_000;

fn is_sealed_and_unverified(status: &ReplicaStatus) -> bool {
    status.state == ReplicaState::Sealed && status.trust == DiskTrust::Unverified
}

impl Simulation {
    /// Confirms or rejects each disk that has a sealed and unverified replica in an epoch with a documented stall.
    pub fn confirm_stalled_disks(&mut self) {
        let (now_us, start_us) = (self.get_time_us(), self.faults.end_us + CONFIRMATION_DELAY_US);
        if self.faults.is_running || now_us < start_us {
            return;
        }
        let mut stalled = Vec::new();
        for (index, machine) in self.machines.iter().enumerate() {
            let statuses =
                machine.statuses.iter().filter(|status| is_sealed_and_unverified(status));
            stalled.extend(
                statuses
                    .map(|status| &status.epoch)
                    .find_map(|epoch| Some((index, epoch.clone(), self.classify_stall(epoch)?))),
            );
        }
        for (index, epoch, event) in stalled {
            let is_restored = self.faults.damaged.get(&index) == Some(&Damage::Rollback);
            // The observation of a node with an unsynced batch may precede the last confirmation.
            if let Some(process) = &mut self.machines[index].process
                && (process.node.get_replica_statuses().iter())
                    .any(|status| status.epoch == epoch && is_sealed_and_unverified(status))
            {
                // The start counts the event once, and each confirmation that skips a replica counts it again.
                let was_skipped =
                    process.node.get_status().counters.get("log_frame_dropped") > Some(&1);
                if was_skipped && now_us >= start_us + ACCEPTANCE_DELAY_US {
                    process.node.accept_dropped_frame(process.boot).expect("the boot runs");
                }
                process.node.confirm_directory(process.boot, is_restored).expect("the boot runs");
                self.count_event(index, event);
            }
        }
    }

    /// Returns whether `member` is sealed in `epoch` and awaits a move's target that will never answer.
    ///
    /// A target that has left the cluster and stopped sends nothing. The members ignore a lost one that still runs.
    fn awaits_lost_target(&self, member: &Machine, epoch: &Epoch) -> bool {
        let Some(process) = &member.process else { return false };
        let is_sealed =
            |status: &ReplicaStatus| status.epoch == *epoch && status.state == ReplicaState::Sealed;
        member.statuses.iter().any(is_sealed)
            && process.node.list_awaited_move_targets(epoch.range).into_iter().any(|node| {
                let target = &self.machines[get_machine_index(node)];
                target.state == Some(NodeState::Lost)
                    || (!target.is_member() && target.process.is_none())
            })
    }

    /// Returns the event that counts a confirmation for `epoch`, if its members' statuses show a documented stall.
    ///
    /// No majority may be trusted. Either a member is unusable or lost, or the reports of dependency order are undecidable.
    /// A running sealer, whose own disk may be trusted, must have counted that cause.
    fn classify_stall(&self, epoch: &Epoch) -> Option<&'static str> {
        let machines = epoch.members.iter().map(|m| &self.machines[get_machine_index(m.node)]);
        // A quarantined member also answers from a later epoch, which may be that of a part of a split.
        let is_unusable = |status: &ReplicaStatus| {
            let ranges = [status.epoch.range, epoch.range];
            status.trust == DiskTrust::Unusable
                && match ranges.contains(&RangeId::CONFIGURATION) {
                    true => ranges[0] == ranges[1],
                    false => status.epoch.interval.overlaps(&epoch.interval),
                }
        };
        let is_trusted =
            |status: &&ReplicaStatus| status.epoch == *epoch && status.trust == DiskTrust::Trusted;
        let (remaining, lost): (Vec<_>, Vec<_>) = machines.partition(|machine| machine.is_member());
        let mut statuses = remaining.iter().flat_map(|machine| &machine.statuses);
        let has_counted = |name: &str| {
            let mut processes = remaining.iter().filter_map(|machine| machine.process.as_ref());
            processes.any(|process| process.node.get_status().counters.contains_key(name))
        };
        if statuses.clone().filter(is_trusted).count() >= epoch.get_quorum_size() {
            None
        } else if !lost.is_empty() || statuses.any(is_unusable) {
            has_counted("closing_awaits_confirmation").then_some("sim_disk_confirmed")
        } else if has_counted("closing_awaits_move_target")
            && remaining.iter().any(|machine| self.awaits_lost_target(machine, epoch))
        {
            Some("sim_disk_confirmed")
        } else {
            (epoch.protocol == ProtocolKind::Dependency && has_counted("closing_undecidable"))
                .then_some("sim_disk_confirmed_for_undecidable_closing")
        }
    }
}

//! The operator's response to a range that waits for `cluster confirm-disks`, because the configuration log cannot show
//! that its epoch is the latest.

use epochkv_consensus::{DiskTrust, Epoch, RangeId};
use epochkv_control::{ConfigAnswer, ConfigQuery, ConfigState};
use epochkv_node::{ReplicaState, ReplicaStatus};

use super::damage::Damage;
use crate::machine::get_machine_index;
use crate::simulation::Simulation;

/// The time from the end of the faults until the confirmation. The operator looks for an undecidable closing first.
const CONFIRMATION_DELAY_US: u64 = 16_000_000;

impl Simulation {
    /// Confirms with the true answer each disk that has a sealed and unverified replica in an epoch for which
    /// [`Self::awaits_confirmation`] holds.
    pub fn confirm_configuration_disks(&mut self) {
        if self.faults.is_running || self.get_time_us() < self.faults.end_us + CONFIRMATION_DELAY_US
        {
            return;
        }
        let is_stalled = |status: &ReplicaStatus| {
            status.state == ReplicaState::Sealed && status.trust == DiskTrust::Unverified
        };
        let mut stalled = Vec::new();
        for (index, machine) in self.machines.iter().enumerate() {
            let mut statuses = machine.statuses.iter().filter(|status| is_stalled(status));
            let status = statuses.find(|status| self.awaits_confirmation(&status.epoch));
            stalled.extend(status.map(|status| (index, status.epoch.clone())));
        }
        for (index, epoch) in stalled {
            let is_restored = self.faults.damaged.get(&index) == Some(&Damage::Rollback);
            // The observation of a node with an unsynced batch may precede the last confirmation.
            if let Some(process) = &mut self.machines[index].process
                && (process.node.get_replica_statuses().iter())
                    .any(|status| status.epoch == epoch && is_stalled(status))
            {
                process.node.confirm_directory(process.boot, is_restored).expect("the boot runs");
                self.count_event(index, "sim_configuration_disk_confirmed");
            }
        }
    }

    /// Returns whether the members' statuses show the documented stall of `epoch`: a member is unusable or lost now, no
    /// majority is trusted, and a running sealer has counted the wait. That sealer's own disk may be trusted. A key range
    /// must also have an unrecorded move.
    fn awaits_confirmation(&self, epoch: &Epoch) -> bool {
        let counter = match epoch.range {
            RangeId::CONFIGURATION => "closing_awaits_confirmation",
            _ => "closing_awaits_unrecorded_move",
        };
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
            |status: &ReplicaStatus| status.epoch == *epoch && status.trust == DiskTrust::Trusted;
        let (remaining, lost): (Vec<_>, Vec<_>) = machines.partition(|machine| machine.is_member());
        let mut statuses = remaining.iter().flat_map(|machine| &machine.statuses);
        let mut processes = remaining.iter().filter_map(|machine| machine.process.as_ref());
        statuses.clone().filter(|status| is_trusted(status)).count() < epoch.get_quorum_size()
            && (!lost.is_empty() || statuses.any(is_unusable))
            && processes.any(|process| process.node.get_status().counters.contains_key(counter))
            && (epoch.range == RangeId::CONFIGURATION || self.has_unrecorded_move(epoch))
    }

    /// Returns whether the latest configuration state of a running node has an unrecorded move of the keys of `epoch`.
    fn has_unrecorded_move(&self, epoch: &Epoch) -> bool {
        let get_entry_count = |state: &&ConfigState| match state.query(&ConfigQuery::Summary) {
            ConfigAnswer::Summary(summary) => summary.entry_count,
            answer => panic!("unexpected answer {answer:?}"),
        };
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        let states = processes.filter_map(|process| process.node.find_configuration_state());
        states.max_by_key(get_entry_count).is_some_and(|state| {
            (state.get_directory().iter_overlapping_routes(&epoch.interval))
                .any(|route| state.has_unrecorded_move(route.range))
        })
    }
}

//! The operator's response to a configuration log that waits for `cluster confirm-disks`.

use epochkv_consensus::{DiskTrust, RangeId};
use epochkv_node::{ReplicaState, ReplicaStatus};

use super::damage::Damage;
use crate::simulation::Simulation;

/// The time from the end of the faults until the confirmation. The operator looks for an undecidable closing first.
const CONFIRMATION_DELAY_US: u64 = 16_000_000;

impl Simulation {
    /// Confirms the unverified members of the configuration log with the true answer, if the log is sealed and a
    /// sealer has counted `closing_awaits_confirmation`. That sealer's own disk may be trusted.
    pub fn confirm_configuration_disks(&mut self) {
        if self.faults.is_running || self.get_time_us() < self.faults.end_us + CONFIRMATION_DELAY_US
        {
            return;
        }
        let is_stalled = |status: &ReplicaStatus| {
            status.epoch.range == RangeId::CONFIGURATION
                && status.state == ReplicaState::Sealed
                && status.trust == DiskTrust::Unverified
        };
        let stalled = self.list_machines(|machine| machine.statuses.iter().any(is_stalled));
        let mut processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        if stalled.is_empty()
            || !processes.any(|process| {
                process.node.get_status().counters.contains_key("closing_awaits_confirmation")
            })
        {
            return;
        }
        for index in stalled {
            let is_restored = self.faults.damaged.get(&index) == Some(&Damage::Rollback);
            // The observation of a node with an unsynced batch may precede the last confirmation.
            if let Some(process) = &mut self.machines[index].process
                && process.node.get_replica_statuses().iter().any(is_stalled)
            {
                process.node.confirm_directory(process.boot, is_restored).expect("the boot runs");
                self.count_event(index, "sim_configuration_disk_confirmed");
            }
        }
    }
}

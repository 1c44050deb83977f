//! Runs that start with nodes of an earlier cluster version, and upgrade them during the faults.
//!
//! Such a node is this release with a lower supported version. It refuses later frames and data directories, and it
//! panics if it would send or log later content. Half of these clusters begin with the state of cluster version 1.

use epochkv_control::Genesis;
use epochkv_node::ClusterVersion;

use crate::simulation::{Event, Simulation};
use crate::{Failure, FailureKind, Scenario};

/// The time within which every member must have the latest version, once all nodes run and support it.
const RISE_TIMEOUT_US: u64 = 60_000_000;

impl Scenario {
    /// Returns the highest version that the old nodes of an upgrade support.
    pub(crate) fn get_version_before_upgrade(&self) -> ClusterVersion {
        self.genesis_version.max(ClusterVersion::OLDEST_RUNNING)
    }
}

impl Simulation {
    /// In an upgrade, makes `genesis` create the state that an earlier version would have left.
    pub fn draw_earlier_state(&mut self, genesis: &mut Genesis) {
        if !self.scenario.is_upgrade {
            return;
        }
        genesis.cluster_version = self.scenario.genesis_version;
        let error_ms = self.faults.version_1_clock_error_ms;
        if error_ms.is_some() || self.random.draw_bool(0.5) {
            self.count_event(0, "sim_version_1_state");
            genesis.cluster_version = ClusterVersion::V1;
            genesis.created_at_ms += error_ms.unwrap_or(0);
        }
    }

    /// Schedules each old node's upgrade, and for some a downgrade and a second upgrade. Most end before the faults do.
    pub fn schedule_upgrades(&mut self) {
        let old_version = self.scenario.get_version_before_upgrade();
        for index in self.list_machines(|machine| !machine.has_run_latest_release) {
            let versions = match self.random.draw_bool(0.2) {
                true => &[ClusterVersion::LATEST, old_version, ClusterVersion::LATEST][..],
                false => &[ClusterVersion::LATEST],
            };
            let mut delay_us = self.scenario.upgrade_start_us;
            for &version in versions {
                delay_us += self
                    .random
                    .draw_uniform(0..=self.scenario.duration_us * 3 / 4 / versions.len() as u64);
                self.queue.schedule_event(delay_us, Event::InstallRelease(index, version));
            }
        }
    }

    /// Restarts the node at `index` with the release that supports `version`.
    pub fn install_release(
        &mut self,
        index: usize,
        version: ClusterVersion,
    ) -> Result<(), Failure> {
        self.count_event(index, &format!("sim_install_version_{version}"));
        let machine = &mut self.machines[index];
        machine.config.supported_version = version;
        machine.has_run_latest_release |= version == ClusterVersion::LATEST;
        let downtime_us = self.random.draw_log_uniform(1_000..=1_000_000);
        self.faults.end_us = self.faults.end_us.max(self.get_time_us() + downtime_us);
        self.stop_machine(index, downtime_us, false)
    }

    /// Handles a node that has refused a frame or its data directory for their version.
    ///
    /// That is legitimate if it was downgraded after its answer to the survey, or is no member. The operator then
    /// upgrades it.
    pub fn handle_version_refusal(&mut self, index: usize) -> Result<(), Failure> {
        let machine = &self.machines[index];
        if machine.is_member() && !machine.has_run_latest_release {
            let message =
                format!("the version rose before node {} was upgraded", machine.config.info.id);
            return Err(self.create_failure(FailureKind::NodeError, message));
        }
        self.count_event(index, "sim_version_refused");
        self.install_release(index, ClusterVersion::LATEST)
    }

    /// Waits until every member has the latest cluster version.
    pub fn wait_for_latest_version(&mut self) -> Result<(), Failure> {
        self.wait_until(RISE_TIMEOUT_US, |simulation| {
            let lagging = simulation.list_machines(|machine| {
                let version =
                    machine.process.as_ref().map(|process| process.node.get_cluster_version());
                machine.is_member() && version != Some(ClusterVersion::LATEST)
            });
            match lagging.first() {
                Some(index) => Err(format!("node {} lacks the latest cluster version", index + 1)),
                None => Ok(()),
            }
        })
    }
}

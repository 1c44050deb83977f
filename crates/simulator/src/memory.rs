//! Scenarios that press on the nodes' memory, and the check that each node stays within its bound.

use epochkv_node::{NodeStatus, Settings};

use crate::random::Random;
use crate::scenario::REGION_COUNT;
use crate::simulation::Simulation;
use crate::workload::OperationKind;
use crate::{Failure, FailureKind, Scenario};

/// The share of the seeds that press on memory.
const PRESSURE_PROBABILITY: f64 = 0.1;
/// An upper bound of what one write stores beside its value and a previous value.
const WRITE_OVERHEAD_BYTES: u64 = 256;

impl Scenario {
    /// Applies [`Self::with_memory_pressure`] to some seeds.
    pub(crate) fn draw_memory_pressure(self) -> Self {
        let has_pressure = Random::new(self.seed ^ 0x6d656d).draw_bool(PRESSURE_PROBABILITY);
        if has_pressure { self.with_memory_pressure() } else { self }
    }

    /// Returns the scenario with small limits, and with writes that would store several times the bound.
    ///
    /// Every node holds every range, because a move can take a node above its limit without any write.
    pub fn with_memory_pressure(mut self) -> Self {
        let random = &mut Random::new(self.seed ^ 0x6c696d);
        self.settings.max_data_bytes = random.draw_log_uniform(20_000..=400_000);
        self.settings.max_pending_bytes = random.draw_log_uniform(32_000..=128_000) as usize;
        (self.replica_count, self.initial_node_count) = (REGION_COUNT as u8, REGION_COUNT);
        self.machine_regions.truncate(REGION_COUNT);
        self.max_value_size = 8_000;
        self.operation_interval_us = self.duration_us / 600;
        self.operations.extend([OperationKind::LargeSwap].repeat(self.operations.len()));
        self.operations.push(OperationKind::Delete);
        self
    }

    /// Returns why `status` is above the bounds that the settings give.
    fn find_memory_excess(&self, status: &NodeStatus) -> Option<String> {
        let (settings, origin_count) = (&self.settings, self.machine_regions.len() as u64);
        let write_bytes = 2 * self.max_value_size + WRITE_OVERHEAD_BYTES;
        // Each origin admits one write beyond its limit, and each value can be stored again as a previous value.
        let admitted_bytes =
            origin_count * 2 * (2 * settings.get_write_window_bytes() as u64 + write_bytes);
        let max_data_bytes =
            settings.max_data_bytes + settings.get_reserve_bytes() + admitted_bytes;
        let max_in_flight_bytes = 2 * settings.get_buffer_budget_bytes() as u64 + admitted_bytes;
        [
            ("data_bytes", status.data_bytes, max_data_bytes),
            ("in_flight_bytes", status.in_flight_bytes, max_in_flight_bytes),
        ]
        .into_iter()
        .find(|(_, bytes, max_bytes)| bytes > max_bytes)
        .map(|(name, bytes, max_bytes)| format!("{name} {bytes} exceeds its bound {max_bytes}"))
    }
}

impl Simulation {
    /// Checks the accounted memory of each running node.
    pub(crate) fn check_memory(&self) -> Result<(), Failure> {
        let is_limited = |max_data_bytes| max_data_bytes == self.scenario.settings.max_data_bytes;
        let machines = self
            .machines
            .iter()
            .filter(|machine| is_limited(machine.config.settings.max_data_bytes));
        for process in machines.filter_map(|machine| machine.process.as_ref()) {
            let status = process.node.get_status();
            if let Some(excess) = self.scenario.find_memory_excess(&status) {
                return Err(self.create_failure(
                    FailureKind::Memory,
                    format!("node {}: {excess}", status.info.id),
                ));
            }
        }
        Ok(())
    }

    /// Returns whether a node still has the small `max_data_bytes` of memory pressure.
    pub(crate) fn has_data_limit(&self) -> bool {
        let max_data_bytes = Settings::default().max_data_bytes;
        self.machines.iter().any(|machine| machine.config.settings.max_data_bytes < max_data_bytes)
    }

    /// Restarts the nodes with the default `max_data_bytes`, as an operator would, so that the final writes have room.
    pub(crate) fn lift_data_limit(&mut self) -> Result<(), Failure> {
        let max_data_bytes = Settings::default().max_data_bytes;
        for index in
            self.list_machines(|machine| machine.config.settings.max_data_bytes < max_data_bytes)
        {
            self.machines[index].config.settings.max_data_bytes = max_data_bytes;
            if self.machines[index].process.is_some() {
                self.kill_process(index)?;
                self.start_process(index)?;
            }
        }
        Ok(())
    }
}

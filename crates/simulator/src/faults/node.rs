//! Faults of one machine.

use epochkv_node::ReadMode;

use super::FaultEvent;
use super::damage::Damage;
use crate::Failure;
use crate::process::Input;
use crate::simulation::{Event, Simulation};

/// The shortest time between the freezes of two hosts under lease reads, which assume that two clocks do not both stop.
const FREEZE_GAP_US: u64 = 2_000_000;
const HANDOVER_POLL_INTERVAL_US: u64 = 50_000;
const HANDOVER_TIMEOUT_US: u64 = 3_000_000;

/// A fault of one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeFault {
    /// Kills the process. The kernel keeps its unsynced writes and its marker.
    Kill,
    /// Reboots the machine. Unsynced writes are dropped or torn, and the marker is lost.
    PowerLoss,
    /// Kills the process and empties its data directory.
    Wipe,
    /// Kills the process and restores an earlier copy of its data directory.
    Rollback,
    /// Kills the process and damages a file.
    Corruption,
    /// Stops the process, but not its clock.
    Pause,
    /// Stops every process on the host, and its monotonic clock.
    Freeze,
    /// Blocks the machine's links.
    Isolation,
    /// Makes syncs and jobs wait.
    DiskStall,
    /// Each sync takes tens or hundreds of milliseconds.
    SlowDisk,
    /// Multiplies the CPU time of inputs.
    SlowCpu,
    /// Makes writes fail that need more space.
    DiskFull,
    /// Moves the wall clock forward or back.
    ClockJump,
    /// Restarts the process after a handover.
    Handover,
    /// Restarts the process with earlier markers.
    StaleMarker,
    /// Restarts the process with the markers of another log.
    ForeignMarker,
    /// Restarts the process, at first without its data directory.
    UnmountedStart,
    /// Takes an image of the stopped machine, or reverts its data and markers to that image.
    Revert,
}

impl NodeFault {
    /// Every fault.
    pub const ALL: [Self; 18] = [
        Self::Kill,
        Self::PowerLoss,
        Self::Wipe,
        Self::Rollback,
        Self::Corruption,
        Self::Pause,
        Self::Freeze,
        Self::Isolation,
        Self::DiskStall,
        Self::SlowDisk,
        Self::SlowCpu,
        Self::DiskFull,
        Self::ClockJump,
        Self::Handover,
        Self::StaleMarker,
        Self::ForeignMarker,
        Self::UnmountedStart,
        Self::Revert,
    ];
}

impl Simulation {
    pub(super) fn inject_node_fault(
        &mut self,
        index: usize,
        fault: NodeFault,
    ) -> Result<(), Failure> {
        let now_us = self.get_time_us();
        // Most of a run should have a majority, or little happens in it.
        let impaired_count = self.list_machines(|machine| machine.impaired_until_us > now_us).len();
        if impaired_count >= self.get_minority_size().max(1) && self.random.draw_bool(0.7)
            || !self.admit_fault(index, fault)?
        {
            return Ok(());
        }
        let duration_us = self.draw_duration_us();
        self.apply_node_fault(index, fault, duration_us)
    }

    pub(crate) fn apply_node_fault(
        &mut self,
        index: usize,
        fault: NodeFault,
        duration_us: u64,
    ) -> Result<(), Failure> {
        let now_us = self.get_time_us();
        self.faults.end_us = self.faults.end_us.max(now_us + duration_us);
        self.count_event(index, &format!("sim_fault_{fault:?}"));
        self.trace_event(index, format_args!("until {} us", now_us + duration_us));
        let machine = &mut self.machines[index];
        machine.impaired_until_us = machine.impaired_until_us.max(now_us + duration_us);
        match fault {
            NodeFault::Kill => self.stop_machine(index, duration_us, false)?,
            NodeFault::PowerLoss => self.stop_machine(index, duration_us, true)?,
            NodeFault::Wipe | NodeFault::Rollback | NodeFault::Corruption => {
                self.damage_disk(index, fault, duration_us)?
            }
            NodeFault::Pause => self.pause_process(index, duration_us),
            NodeFault::Freeze => self.freeze_host(index, duration_us),
            NodeFault::Isolation => self.isolate_group(&[index], duration_us),
            NodeFault::DiskStall => {
                machine.disk.stalled_until_us =
                    machine.disk.stalled_until_us.max(now_us + duration_us)
            }
            NodeFault::SlowDisk => {
                machine.disk.slow_until_us = machine.disk.slow_until_us.max(now_us + duration_us);
                machine.disk.slow_sync_us = self.random.draw_log_uniform(10_000..=600_000);
            }
            NodeFault::SlowCpu => {
                machine.slow_cpu_until_us = machine.slow_cpu_until_us.max(now_us + duration_us)
            }
            NodeFault::DiskFull => self.fill_disk(index, duration_us),
            NodeFault::ClockJump => self.jump_clock(index),
            NodeFault::StaleMarker => self.restore_stale_markers(index, duration_us)?,
            NodeFault::ForeignMarker => self.write_foreign_markers(index, duration_us)?,
            NodeFault::UnmountedStart => self.start_without_volume(index, duration_us)?,
            NodeFault::Revert => self.revert_machine(index, duration_us)?,
            NodeFault::Handover => {
                self.push_input(index, Input::BeginHandover);
                self.finish_handover(index, now_us + HANDOVER_TIMEOUT_US)?;
            }
        }
        Ok(())
    }

    /// Returns whether the fault model permits `fault` now.
    pub(crate) fn admit_fault(&mut self, index: usize, fault: NodeFault) -> Result<bool, Failure> {
        let now_us = self.get_time_us();
        Ok(match fault {
            NodeFault::Wipe => self.admit_damage(index, Damage::Evident)?,
            NodeFault::Rollback | NodeFault::Corruption => {
                self.admit_damage(index, Damage::Rollback)?
            }
            NodeFault::Revert => {
                self.observe_cluster()?;
                !self.is_revert_evident(index) || self.admit_damage(index, Damage::Rollback)?
            }
            NodeFault::Freeze => {
                self.scenario.settings.reads == ReadMode::Quorum
                    || now_us >= self.faults.next_freeze_us
            }
            NodeFault::DiskFull => !self.machines[index].disk.is_full(),
            _ => true,
        })
    }

    pub(super) fn stop_cluster(&mut self, loses_power: bool) -> Result<(), Failure> {
        if self.random.draw_bool(0.5) {
            return Ok(());
        }
        self.count_event(
            0,
            if loses_power { "sim_fault_ClusterPowerLoss" } else { "sim_fault_ClusterKill" },
        );
        let max_duration_us = self.draw_duration_us();
        for index in self.list_machines(|machine| machine.state.is_some()) {
            let duration_us = self.random.draw_log_uniform(1_000..=max_duration_us);
            self.stop_machine(index, duration_us, loses_power)?;
        }
        // A long downtime lets request IDs expire and tombstones age.
        if self.random.draw_bool(0.3) {
            let downtime_ms = self.random.draw_log_uniform(10_000..=100_000_000);
            self.machines.iter_mut().for_each(|machine| machine.clock.start_wall_ms += downtime_ms);
        }
        Ok(())
    }

    pub(crate) fn stop_machine(
        &mut self,
        index: usize,
        duration_us: u64,
        loses_power: bool,
    ) -> Result<(), Failure> {
        self.kill_process(index)?;
        self.schedule_start(index, duration_us);
        if loses_power {
            self.machines[index].lose_power(self.random.draw_bits());
            self.faults.has_untrusted_disks = true;
        }
        Ok(())
    }

    fn damage_disk(
        &mut self,
        index: usize,
        fault: NodeFault,
        duration_us: u64,
    ) -> Result<(), Failure> {
        let loses_power = self.random.draw_bool(0.5);
        self.stop_machine(index, duration_us, loses_power)?;
        let disk = &mut self.machines[index].disk;
        match fault {
            NodeFault::Rollback => disk.restore_backup(&mut self.random),
            NodeFault::Corruption => drop(disk.data.corrupt(self.random.draw_bits())),
            _ => disk.erase_data(),
        }
        if fault == NodeFault::Rollback && disk.has_backup() {
            self.record_older_copy(index);
        }
        Ok(())
    }

    /// Copies the data directory of some machines, for a later [`NodeFault::Rollback`].
    pub(super) fn take_backups(&mut self) {
        for machine in &mut self.machines {
            if self.random.draw_bool(0.5) {
                machine.disk.take_backup(&mut self.random);
            }
        }
    }

    fn pause_process(&mut self, index: usize, duration_us: u64) {
        let resume_us = self.get_time_us() + duration_us;
        let machine = &mut self.machines[index];
        machine.paused_until_us = machine.paused_until_us.max(resume_us);
        // Its peers' frames may be lost meanwhile, or be read later than its clients' requests.
        let (loses_frames, stall_probability) =
            (self.random.draw_bool(0.6), self.random.choose_item(&[0.0, 0.7]));
        let stall_end_us = resume_us + self.random.draw_uniform(10_000..=600_000);
        for sender in (0..self.machines.len()).filter(|&sender| sender != index) {
            if self.random.draw_bool(stall_probability) {
                self.block_link(sender, index, stall_end_us, false);
            }
            if loses_frames {
                self.block_link(sender, index, resume_us, true);
            }
        }
        // A stale lease would answer these.
        for offset_us in [0, 1_000, 30_000] {
            self.schedule_read(index, duration_us + offset_us);
        }
    }

    fn freeze_host(&mut self, index: usize, duration_us: u64) {
        let (now_us, host) = (self.get_time_us(), self.machines[index].host.clone());
        self.faults.next_freeze_us = now_us + duration_us + FREEZE_GAP_US;
        for index in self.list_machines(|machine| machine.host == host) {
            self.machines[index].clock.set_frozen(now_us, true);
            self.machines[index].time_service.freeze_us =
                (duration_us, now_us + duration_us + FREEZE_GAP_US / 2);
            self.queue.schedule_event(duration_us, Event::Fault(FaultEvent::Unfreeze(index)));
            self.pause_process(index, duration_us);
        }
    }

    pub(super) fn unfreeze_clock(&mut self, index: usize) {
        self.machines[index].clock.set_frozen(self.queue.get_time_us(), false);
    }

    fn fill_disk(&mut self, index: usize, duration_us: u64) {
        let free_bytes = self.random.draw_log_uniform(1..=100_000) - 1;
        self.machines[index].disk.set_free_bytes(Some(free_bytes));
        self.push_input(index, Input::DiskFull(true));
        self.queue.schedule_event(duration_us, Event::Fault(FaultEvent::FreeDisk(index)));
    }

    pub(super) fn report_low_disk_space(&mut self) {
        let (index, duration_us) = (self.choose_victim(), self.draw_duration_us());
        self.count_event(index, "sim_fault_LowDiskSpace");
        self.push_input(index, Input::DiskFull(true));
        self.queue.schedule_event(duration_us, Event::Fault(FaultEvent::FreeDisk(index)));
    }

    pub(super) fn free_disk(&mut self, index: usize) {
        self.machines[index].disk.set_free_bytes(None);
        self.push_input(index, Input::DiskFull(false));
    }

    fn jump_clock(&mut self, index: usize) {
        let jump_ms = self.random.draw_log_uniform(50..=100_000_000) as i64;
        let offset_ms = self.random.choose_item(&[jump_ms, -jump_ms, 0]);
        self.set_wall_offset(index, offset_ms);
    }

    pub(super) fn finish_handover(
        &mut self,
        index: usize,
        deadline_us: u64,
    ) -> Result<(), Failure> {
        self.faults.end_us = self.faults.end_us.max(deadline_us);
        let Some(process) = &self.machines[index].process else { return Ok(()) };
        if process.node.is_handed_over() || self.get_time_us() >= deadline_us {
            let duration_us = self.draw_duration_us();
            return self.stop_machine(index, duration_us, false);
        }
        self.queue.schedule_event(
            HANDOVER_POLL_INTERVAL_US,
            Event::Fault(FaultEvent::FinishHandover { index, deadline_us }),
        );
        Ok(())
    }
}

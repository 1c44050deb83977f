//! A machine: what outlives a process, and the start and the end of one.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, Epoch, NodeId, RangeId};
use epochkv_control::{NodeInfo, NodeState};
use epochkv_node::{ClusterVersion, NodeConfig, OpenError, ReplicaState, ReplicaStatus, open_node};

use crate::clock::{Clock, NOMINAL_RATE_PPM};
use crate::disk::{Disk, MARKER_NAME};
use crate::faults::DamageRecord;
use crate::process::{Input, Process};
use crate::random::Random;
use crate::scenario::{REGION_COUNT, format_region};
use crate::simulation::{Event, Simulation};
use crate::{Failure, FailureKind, Scenario};

/// The time after which a supervisor restarts a process that stopped on a disk error.
const RESTART_DELAY_US: u64 = 500_000;

/// The events in which a node discards data. With an intact disk, that would use up the redundancy for real faults.
const DAMAGE_COUNTERS: &[&str] = &[
    "marker_distrusted",
    "rollback_detected_by_epoch",
    "boot_rolled_back",
    "damaged_log_found",
    "damaged_snapshot_found",
    "replica_lost",
    "rollback_detected_by_closing",
    "rollback_detected_by_peer",
];

pub(crate) struct Machine {
    pub config: NodeConfig,
    /// Whether it has ever had a release that supports the latest cluster version.
    pub has_run_latest_release: bool,
    /// The physical host, whose machines freeze together.
    pub host: String,
    /// Whether the node is a container, which has a host name of its own and shares the host's kernel.
    pub is_container: bool,
    pub clock: Clock,
    pub time_service: crate::time_service::TimeService,
    pub disk: Disk,
    pub process: Option<Process>,
    /// The state that the operator last asked for; `None` until the node is added.
    pub state: Option<NodeState>,
    /// The latest loss of its data.
    pub last_damage: Option<DamageRecord>,
    /// The replicas at the monitor's last observation of the running process.
    pub statuses: Vec<ReplicaStatus>,
    /// The latest epoch of each range that it has copied as the target of a move, in any boot.
    pub learned_epochs: BTreeMap<RangeId, Epoch>,
    /// By machine index, whether the transport has its address: from the seeds, the node or a connection.
    pub knows_address: Vec<bool>,
    /// No process starts before this time.
    pub down_until_us: u64,
    /// The process does nothing before this time.
    pub paused_until_us: u64,
    /// The end of [`crate::NodeFault::SlowCpu`].
    pub slow_cpu_until_us: u64,
    /// The end of the latest fault that keeps this node from voting.
    pub impaired_until_us: u64,
}

impl Machine {
    pub fn new(index: usize, scenario: &Scenario, random: &mut Random) -> Self {
        let id = get_node_id(index);
        let region = format_region(scenario.machine_regions[index]);
        let host = if scenario.shares_hosts { region.clone() } else { format!("host-{id}") };
        // A shared host runs containers, virtual machines with its label, or two of which only one has the label.
        let shared_region = scenario.shares_hosts.then_some(scenario.machine_regions[index]);
        let is_container = matches!(shared_region, Some(0 | 2));
        let label = match (shared_region, index < REGION_COUNT) {
            _ if is_container => format!("container-{id}"),
            (Some(3), true) | (Some(4), false) => String::new(),
            _ => host.clone(),
        };
        let info = NodeInfo {
            id,
            host: label,
            region,
            peer_address: format!("node-{id}:1"),
            grpc_address: format!("node-{id}:2"),
        };
        let seeds = (0..scenario.initial_node_count)
            .filter(|&other| other != index)
            .map(get_node_id)
            .collect();
        let rate_ppm = NOMINAL_RATE_PPM - scenario.max_drift_ppm
            + random.draw_uniform(0..=2 * scenario.max_drift_ppm);
        let wall_offset_ms =
            random.draw_uniform(0..=2 * scenario.max_skew_ms) as i64 - scenario.max_skew_ms as i64;
        let is_old = scenario.is_upgrade && index < scenario.initial_node_count;
        let mut machine = Self {
            has_run_latest_release: !is_old,
            config: NodeConfig {
                cluster_name: "simulation".into(),
                supported_version: if is_old {
                    scenario.get_version_before_upgrade()
                } else {
                    ClusterVersion::LATEST
                },
                info,
                seeds,
                settings: scenario.settings.clone(),
            },
            host,
            is_container,
            clock: Clock::new(rate_ppm, wall_offset_ms),
            time_service: Default::default(),
            disk: Disk::default(),
            process: None,
            state: (index < scenario.initial_node_count).then_some(NodeState::Active),
            last_damage: None,
            statuses: Vec::new(),
            learned_epochs: BTreeMap::new(),
            knows_address: vec![false; scenario.machine_regions.len()],
            down_until_us: 0,
            paused_until_us: 0,
            slow_cpu_until_us: 0,
            impaired_until_us: 0,
        };
        machine.run_earlier_boots(scenario.earlier_boot_counts.get(index).copied().unwrap_or(0));
        machine
    }

    pub fn get_kernel_boot_id(&self) -> String {
        match self.is_container {
            true => self.host.clone(),
            false => format!("node-{}-{}", self.config.info.id, self.disk.get_reboot_count()),
        }
    }

    /// Drops or tears the unsynced writes, and ends the validity of the markers.
    pub fn lose_power(&mut self, seed: u64) {
        self.disk.lose_power(seed);
        // A container's kernel keeps its boot ID here, since the other containers continue.
        if self.is_container {
            (self.disk.marker, self.disk.stale_marker) = Default::default();
        }
    }

    /// Returns whether the node is in the cluster and not lost.
    pub fn is_member(&self) -> bool {
        matches!(self.state, Some(NodeState::Active | NodeState::Draining))
    }

    /// Stores the replicas that the monitor has observed.
    pub fn set_statuses(&mut self, statuses: Vec<ReplicaStatus>) {
        for ReplicaStatus { state, epoch, .. } in &statuses {
            if *state == ReplicaState::CatchingUp
                && epoch.find_member(self.config.info.id).is_none()
            {
                self.learned_epochs.insert(epoch.range, epoch.clone());
            }
        }
        self.statuses = statuses;
    }

    pub fn is_voting_in(&self, epoch: &Epoch) -> bool {
        self.statuses
            .iter()
            .any(|status| status.state == ReplicaState::Voting && status.epoch == *epoch)
    }

    pub fn get_boot(&self) -> Option<BootId> {
        self.process.as_ref().map(|process| process.boot)
    }
}

pub(crate) fn get_node_id(machine_index: usize) -> NodeId {
    NodeId(machine_index as u32 + 1)
}

pub(crate) fn get_machine_index(node: NodeId) -> usize {
    node.0 as usize - 1
}

impl Simulation {
    /// Returns the indexes of the machines that satisfy `predicate`.
    pub fn list_machines(&self, predicate: impl Fn(&Machine) -> bool) -> Vec<usize> {
        (0..self.machines.len()).filter(|&index| predicate(&self.machines[index])).collect()
    }

    /// Starts a process, unless one runs or the machine is down. During the faults, some recoveries crash or have a faulty read.
    pub fn start_process(&mut self, index: usize) -> Result<(), Failure> {
        let now_us = self.get_time_us();
        let has_faults = self.faults.is_running && !self.scenario.faults.is_empty();
        let is_interrupted = has_faults && self.random.draw_bool(0.15);
        let machine = &mut self.machines[index];
        if machine.process.is_some() || now_us < machine.down_until_us {
            return Ok(());
        }
        if is_interrupted {
            machine.disk.set_crash_point(&mut self.random);
        }
        machine.clock.reset_origin(now_us, self.random.draw_log_uniform(0..=1 << 40));
        machine.knows_address.fill(false);
        machine.knows_address[..self.scenario.initial_node_count].fill(true);
        let boot = BootId(self.random.draw_bits());
        machine.last_damage.iter_mut().for_each(|record| record.later_boots.push(boot));
        machine.disk.boots.push(boot);
        machine.disk.image.iter_mut().for_each(|image| image.later_boots.push(boot));
        let kernel_boot_id = machine.get_kernel_boot_id();
        let time = machine.clock.read_time(now_us);
        let open = |data, marker| {
            open_node(
                machine.config.clone(),
                boot,
                data,
                (marker, MARKER_NAME, &kernel_boot_id),
                time,
            )
        };
        let (opened, read_event) = match has_faults && !is_interrupted {
            // It takes nothing from the run's random numbers.
            true => machine.disk.open_with_read_fault(&mut Random::new(boot.0), open),
            false => (open(machine.disk.data.clone(), machine.disk.marker.clone()), None),
        };
        machine.disk.clear_crash_point();

        match opened {
            Ok((mut node, storage, worker)) => {
                let max_task_count = self.scenario.max_task_count;
                node.set_parallelism(epochkv_node::Parallelism {
                    max_task_count,
                    min_task_size: 1,
                });
                self.votes.record_recovered_votes(get_node_id(index), &node);
                machine.process = Some(Process::new(node, storage, worker, boot))
            }
            Err(OpenError::Format(_))
                if machine.config.supported_version < ClusterVersion::LATEST =>
            {
                return self.handle_version_refusal(index);
            }
            Err(_) if is_interrupted => {
                self.count_event(index, "sim_crash_in_recovery");
                self.schedule_start(index, 1_000);
                return Ok(());
            }
            Err(error) => return self.handle_disk_error(index, &error),
        }
        read_event.into_iter().for_each(|name| self.count_event(index, name));
        self.trace_event(index, format_args!("starts as boot {:04x}", boot.0 as u16));
        let is_full = self.machines[index].disk.is_full();
        self.push_input(index, Input::DiskFull(is_full));
        for lost_index in self.list_machines(|machine| machine.state == Some(NodeState::Lost)) {
            self.push_input(index, Input::DeclareLost(get_node_id(lost_index)));
        }
        Ok(())
    }

    /// Keeps the machine down for `delay_us`, and then starts a process.
    pub fn schedule_start(&mut self, index: usize, delay_us: u64) {
        let start_us = self.get_time_us() + delay_us;
        let machine = &mut self.machines[index];
        machine.down_until_us = machine.down_until_us.max(start_us);
        machine.impaired_until_us = machine.impaired_until_us.max(start_us);
        self.queue.schedule_event(delay_us, Event::Start(index));
    }

    /// Stops the process, as the runtime does. Only a full disk may cause an error.
    pub fn handle_disk_error(
        &mut self,
        index: usize,
        error: &dyn std::error::Error,
    ) -> Result<(), Failure> {
        if !self.machines[index].disk.is_full() {
            let message = format!("node {} failed on a healthy disk: {error}", get_node_id(index));
            return Err(self.create_failure(FailureKind::NodeError, message));
        }
        self.count_event(index, "sim_stop_on_disk_error");
        self.schedule_start(index, RESTART_DELAY_US);
        // The monitor must not see the state of the batch that failed.
        self.end_process(index)
    }

    /// Kills the process. Its unfinished batch and job stop after a random count of file operations and of outputs.
    pub fn kill_process(&mut self, index: usize) -> Result<(), Failure> {
        self.observe_machine(index)?;
        self.end_process(index)
    }

    /// Ends the process between two file operations, and writes its marker's stop record.
    pub fn stop_process_cleanly(&mut self, index: usize) -> Result<(), Failure> {
        self.observe_machine(index)?;
        self.collect_counters(index)?;
        let process = self.machines[index].process.take().expect("the node runs");
        self.machines[index].statuses.clear();
        process.storage.write_stop_record().expect("the marker directory works");
        self.close_connections(index);
        self.abandon_attempts(index)
    }

    fn end_process(&mut self, index: usize) -> Result<(), Failure> {
        self.collect_counters(index)?;
        let machine = &mut self.machines[index];
        let Some(mut process) = machine.process.take() else { return Ok(()) };
        machine.statuses.clear();
        if let Some(job) = process.jobs.pop_front() {
            machine.disk.set_crash_point(&mut self.random);
            process.worker.run(job, drop);
            self.count_event(index, "sim_crash_in_job");
        }
        if let Some(batch) = process.batch.take() {
            self.machines[index].disk.set_crash_point(&mut self.random);
            if let Ok(batch) = self.votes.persist_batch(get_node_id(index), &mut process, batch) {
                self.count_event(index, "sim_crash_in_sends");
                process.node.finish_sync(batch);
                let mut outputs = process.node.flush();
                outputs.frames.retain(|_| self.random.draw_bool(0.5));
                outputs.responses.retain(|_| self.random.draw_bool(0.5));
                self.send_outputs(index, outputs.frames, outputs.responses)?;
            } else {
                self.count_event(index, "sim_crash_in_persist");
            }
        }
        self.machines[index].disk.clear_crash_point();
        self.close_connections(index);
        self.abandon_attempts(index)
    }

    /// What a dead process had sent may still be in its kernel's buffers, or be lost with them.
    fn close_connections(&mut self, index: usize) {
        let now_us = self.get_time_us();
        let keep_probability = self.random.choose_item(&[0.0, 0.5, 1.0]);
        for other in 0..self.machines.len() {
            let keeps_frames = self.random.draw_bool(keep_probability);
            self.network.get_path(index, other).reset_connection(now_us, keeps_frames);
        }
    }

    /// Adds the counters of the running process to the run's. Call it once per process.
    pub fn collect_counters(&mut self, index: usize) -> Result<(), Failure> {
        let machine = &self.machines[index];
        let Some(process) = &machine.process else { return Ok(()) };
        let counters = process.node.get_status().counters;
        self.counters.add_all(&counters);
        match DAMAGE_COUNTERS
            .iter()
            .find(|&&name| machine.last_damage.is_none() && counters.contains_key(name))
        {
            Some(name) => Err(self.create_failure(
                FailureKind::NodeError,
                format!("node {} has an intact disk, but counts {name}", get_node_id(index)),
            )),
            None => Ok(()),
        }
    }

    pub fn count_event(&mut self, index: usize, name: &str) {
        self.trace_event(index, format_args!("{name}"));
        self.counters.add_count(name, 1);
    }
}

//! When faults happen, and to whom.
//!
//! Most faults coincide with a burst of conflicting operations. A fault of one node may also wait for a [`Trigger`], so
//! that it hits the short intervals in which a protocol is most exposed.

mod abandoned_moves;
mod clocks;
mod compound;
mod confirmations;
mod damage;
mod damage_sequences;
mod file_damage;
mod late_commands;
mod late_removals;
mod local_reads;
mod markers;
mod network;
mod node;
mod origins;
mod read_faults;
mod rollbacks;
mod slow_syncs;

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::RangeId;
use epochkv_node::ReplicaState;

use self::abandoned_moves::MoveStep;
pub(crate) use self::clocks::REMOVAL_KEY;
use self::damage::DamagedNodes;
pub(crate) use self::damage::{Damage, DamageRecord};
use self::damage_sequences::DamageStep;
use self::file_damage::SnapshotDamage;
pub use self::network::NetworkFault;
pub use self::node::NodeFault;
use crate::machine::get_machine_index;
use crate::simulation::{Event, Simulation};
use crate::{Failure, OperatorCommand};

/// The largest count of operations in the burst around a fault.
const MAX_BURST_SIZE: u64 = 24;

/// Something that disturbs the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// A fault of one machine.
    Node(NodeFault),
    /// A fault of links.
    Network(NetworkFault),
    /// An operator's command.
    Operator(OperatorCommand),
    /// Every process is killed at once.
    ClusterKill,
    /// Every machine loses power at once.
    ClusterPowerLoss,
    /// One majority commits alone, and then only another one remains, whose common member crashes or loses data.
    QuorumShift,
    /// A machine loses its links one after the other.
    GradualPartition,
    /// Several machines stop, and one file of each is damaged.
    FileDamage,
    /// A node catches up, and then has a damaged log and older snapshots.
    DamageAfterCatchUp,
    /// Only one node executes a split, and then has a damaged file.
    DamageAfterSplit,
    /// A minority opens and seals an epoch with slow disks, while its coordinator loses the other members.
    SlowOpening,
    /// Links fail between two frames of one flush.
    TornFlush,
    /// The wall clocks of some or all machines jump by the same amount, and are corrected later.
    ClusterClockJump,
    /// An operator removes permanent request IDs.
    RequestIdRemoval,
    /// From now on an operator drains a node and removes request IDs, and every command arrives again later.
    LateCommands,
    /// The moves to an added node are refused or interrupted, and an operator then removes it.
    AbandonedMove,
    /// One majority commits alone, and all of its members but one then reboot on older disks.
    HolderRollbacks,
    /// A node takes transactions, loses some links, and is killed or paused. The scenario must have transactions.
    InterruptedOrigin,
    /// A node finds its disk almost full, and its writes still succeed. Its ranges then purge all their tombstones.
    LowDiskSpace,
    /// The time service of one machine, or of all, reports no bound.
    LostClockBound,
    /// A node restarts with `reads` changed from `bounded-clock` to `quorum`, or back.
    ReadModeChange,
    /// The other members close an epoch while a node that reads locally is cut off, paused or frozen.
    UnawareReader,
}

impl FaultKind {
    /// Every kind but those that `Scenario::draw_clock_faults` or a family adds. The ones that occur twice are enabled in more scenarios.
    pub fn list_all() -> Vec<Self> {
        let nodes =
            NodeFault::ALL.into_iter().chain([NodeFault::Kill, NodeFault::Freeze]).map(Self::Node);
        let networks = NetworkFault::ALL.into_iter().map(Self::Network);
        let commands =
            OperatorCommand::ALL.into_iter().chain([OperatorCommand::Pin]).map(Self::Operator);
        nodes
            .chain(networks)
            .chain(commands)
            .chain([
                Self::ClusterKill,
                Self::ClusterPowerLoss,
                Self::QuorumShift,
                Self::GradualPartition,
                Self::FileDamage,
            ])
            .collect()
    }
}

/// A moment in a process at which a [`NodeFault`] can strike it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trigger {
    /// It has just answered a write.
    WriteResult,
    /// It has a sealed replica, and has just started or finished a sync. The first such process is the sealer.
    SwitchStep,
    /// It has just sent state to another replica.
    Transfer,
    /// It has just started a snapshot or a digest.
    Job,
}

#[derive(Clone, Copy, Debug)]
struct ArmedFault {
    fault: NodeFault,
    trigger: Trigger,
    /// The occurrences of the trigger to pass over.
    skip_count: u64,
    /// The further victims after the next one.
    repeat_count: u64,
}

#[derive(Debug)]
pub(crate) enum FaultEvent {
    /// Draws a fault, and schedules the next one.
    Arrival,
    Inject(FaultKind),
    InjectInto(usize, NodeFault),
    /// Kills the process of this machine, and starts it again within a millisecond.
    QuickRestart(usize),
    DamageStep(DamageStep),
    LateCommandStep,
    MoveStep(MoveStep),
    FinishQuorumShift {
        pivot: usize,
        minority: Vec<usize>,
    },
    FinishHolderRollbacks(Vec<usize>),
    CutLinks {
        ends: [usize; 2],
        until_us: u64,
    },
    /// The monotonic clock of this machine runs again.
    Unfreeze(usize),
    /// The wall clock of this machine is right again.
    CorrectClock(usize),
    /// The disk of this machine has space again.
    FreeDisk(usize),
    /// Stops the process of this machine once it has handed over, or at the deadline.
    FinishHandover {
        index: usize,
        deadline_us: u64,
    },
}

#[derive(Debug, Default)]
pub(crate) struct Faults {
    pub is_running: bool,
    /// The time at which the last fault ends.
    pub end_us: u64,
    /// The latest arrival of a frame that a [`NetworkFault::Delay`] has delayed.
    pub delayed_until_us: u64,
    /// The time at which the check of convergence stopped a minority.
    pub minority_stop_us: Option<u64>,
    /// Whether any disk may have a trust level other than trusted.
    pub has_untrusted_disks: bool,
    /// The machines whose wall clock has ever jumped.
    pub wrong_clocks: BTreeSet<usize>,
    /// Whether a wall clock has shown a later time that the run can reach.
    has_shown_near_future: bool,
    /// The machines whose wall clock has ever been set ahead.
    fast_clocks: BTreeSet<usize>,
    /// How far the clocks were ahead while the cluster ran version 1, if they were.
    pub version_1_clock_error_ms: Option<u64>,
    damaged: DamagedNodes,
    /// By machine index.
    snapshot_damages: BTreeMap<usize, SnapshotDamage>,
    armed: Option<ArmedFault>,
    /// No other host's clock may stop before this time.
    next_freeze_us: u64,
    /// A sequence of faults is running until this time. A second one would only spoil it.
    next_compound_us: u64,
    /// Until this time, the first execution of a split continues a [`FaultKind::DamageAfterSplit`].
    split_deadline_us: u64,
    late_commands: late_commands::LateCommands,
    late_removals: late_removals::LateRemovals,
    torn_links: slow_syncs::TornLinks,
}

impl Simulation {
    pub fn start_faults(&mut self) {
        self.faults.is_running = true;
        if !self.scenario.faults.is_empty() {
            self.schedule_arrival();
        }
    }

    pub fn stop_faults(&mut self) {
        (self.faults.is_running, self.faults.armed) = (false, None);
        self.network.stop_spikes();
        self.faults
            .wrong_clocks
            .iter()
            .for_each(|&index| self.machines[index].clock.wall_offset_ms = 0);
    }

    pub fn handle_fault_event(&mut self, event: FaultEvent) -> Result<(), Failure> {
        match event {
            FaultEvent::Arrival
            | FaultEvent::Inject(_)
            | FaultEvent::InjectInto(..)
            | FaultEvent::QuickRestart(_)
            | FaultEvent::DamageStep(_)
            | FaultEvent::LateCommandStep
            | FaultEvent::FinishQuorumShift { .. }
            | FaultEvent::FinishHolderRollbacks(_)
            | FaultEvent::CutLinks { .. }
                if !self.faults.is_running => {}
            FaultEvent::Arrival => self.draw_fault(),
            FaultEvent::Inject(kind) => self.inject_fault(kind)?,
            FaultEvent::InjectInto(index, fault) => self.inject_node_fault(index, fault)?,
            FaultEvent::QuickRestart(index) => {
                self.apply_node_fault(index, NodeFault::Kill, 1_000)?
            }
            FaultEvent::LateCommandStep => self.advance_late_commands()?,
            FaultEvent::MoveStep(step) => self.take_move_step(step)?,
            FaultEvent::DamageStep(step) => self.take_damage_step(step)?,
            FaultEvent::FinishQuorumShift { pivot, minority } => {
                self.finish_quorum_shift(pivot, &minority)?
            }
            FaultEvent::FinishHolderRollbacks(holders) => self.finish_holder_rollbacks(&holders)?,
            FaultEvent::CutLinks { ends, until_us } => self.cut_links(ends, until_us),
            FaultEvent::Unfreeze(index) => self.unfreeze_clock(index),
            FaultEvent::CorrectClock(index) => self.set_wall_offset(index, 0),
            FaultEvent::FreeDisk(index) => self.free_disk(index),
            FaultEvent::FinishHandover { index, deadline_us } => {
                self.finish_handover(index, deadline_us)?
            }
        }
        Ok(())
    }

    /// Injects the armed fault into the process at `index`, if it waits for this occurrence of `trigger`.
    pub fn fire_trigger(&mut self, index: usize, trigger: Trigger) -> Result<(), Failure> {
        if trigger == Trigger::SwitchStep {
            self.interrupt_split(index)?;
        }
        let Some(armed) = self.faults.armed.as_mut().filter(|armed| armed.trigger == trigger)
        else {
            return Ok(());
        };
        let Some(process) = &mut self.machines[index].process else { return Ok(()) };
        if trigger == Trigger::SwitchStep
            && !process
                .node
                .get_replica_statuses()
                .iter()
                .any(|status| status.state == ReplicaState::Sealed)
        {
            return Ok(());
        }
        if armed.skip_count > 0 {
            armed.skip_count -= 1;
            return Ok(());
        }
        let armed = *armed;
        let skip_count = self.draw_skip_count();
        self.faults.armed = armed.repeat_count.checked_sub(1).map(|repeat_count| ArmedFault {
            skip_count,
            repeat_count,
            ..armed
        });
        self.count_event(index, &format!("sim_trigger_{trigger:?}"));
        self.inject_node_fault(index, armed.fault)
    }

    /// Draws the duration of a fault that starts now.
    fn draw_duration_us(&mut self) -> u64 {
        let min_us = self.random.choose_item(&[5_000, 1_000_000]);
        let duration_us = self.random.draw_log_uniform(min_us..=self.scenario.max_fault_us);
        self.faults.end_us = self.faults.end_us.max(self.get_time_us() + duration_us);
        duration_us
    }

    fn draw_skip_count(&mut self) -> u64 {
        self.random.draw_log_uniform(1..=24) - 1
    }

    fn schedule_arrival(&mut self) {
        let delay_us = self.random.draw_uniform(1..=2 * self.scenario.fault_interval_us);
        self.queue.schedule_event(delay_us, Event::Fault(FaultEvent::Arrival));
    }

    /// Schedules one fault, or two that overlap, inside a burst.
    fn draw_fault(&mut self) {
        self.schedule_arrival();
        if self.scenario.faults.contains(&FaultKind::Node(NodeFault::Rollback))
            || self.scenario.faults.contains(&FaultKind::FileDamage)
        {
            self.take_backups();
        }
        let window_us = self.random.draw_log_uniform(2_000..=500_000);
        if self.random.draw_bool(0.7) {
            self.schedule_burst(MAX_BURST_SIZE, window_us);
        }
        for _ in 0..self.random.choose_item(&[1, 1, 2]) {
            let kind = self.random.choose_item(&self.scenario.faults);
            let delay_us = self.random.draw_uniform(0..=window_us);
            self.queue.schedule_event(delay_us, Event::Fault(FaultEvent::Inject(kind)));
        }
    }

    fn inject_fault(&mut self, kind: FaultKind) -> Result<(), Failure> {
        match kind {
            FaultKind::Node(fault) if self.random.draw_bool(0.5) => self.arm_fault(fault),
            FaultKind::Node(fault) => {
                let index = self.choose_victim();
                self.inject_node_fault(index, fault)?;
            }
            FaultKind::Network(fault) => self.inject_network_fault(fault),
            FaultKind::Operator(command) => self.run_operator_command(command)?,
            FaultKind::QuorumShift
            | FaultKind::GradualPartition
            | FaultKind::DamageAfterCatchUp
            | FaultKind::DamageAfterSplit
            | FaultKind::SlowOpening
            | FaultKind::AbandonedMove
            | FaultKind::HolderRollbacks
            | FaultKind::UnawareReader
                if self.get_time_us() < self.faults.next_compound_us => {}
            FaultKind::DamageAfterCatchUp => self.start_damage_after_catch_up()?,
            FaultKind::DamageAfterSplit => self.start_damage_after_split()?,
            FaultKind::AbandonedMove => self.start_abandoned_move()?,
            FaultKind::HolderRollbacks => self.start_holder_rollbacks(),
            FaultKind::SlowOpening => self.start_slow_opening()?,
            FaultKind::InterruptedOrigin => self.interrupt_origin(),
            FaultKind::LowDiskSpace => self.report_low_disk_space(),
            FaultKind::LostClockBound => self.lose_clock_bound(),
            FaultKind::ReadModeChange => self.change_read_mode()?,
            FaultKind::UnawareReader => self.close_epoch_without_reader()?,
            FaultKind::TornFlush => self.arm_torn_links(),
            FaultKind::QuorumShift => self.start_quorum_shift(),
            FaultKind::GradualPartition => self.start_gradual_partition(),
            // Until the next checkpoint, the parts of a split depend on the parent's file.
            FaultKind::FileDamage if self.random.draw_bool(0.3) => {
                self.run_operator_command(OperatorCommand::Split)?;
                let delay_us = self.random.draw_uniform(200_000..=1_500_000);
                self.queue.schedule_event(delay_us, Event::Fault(FaultEvent::Inject(kind)));
            }
            FaultKind::FileDamage => self.damage_files()?,
            FaultKind::ClusterClockJump => self.jump_cluster_clocks(),
            FaultKind::RequestIdRemoval => self.remove_request_ids(),
            FaultKind::LateCommands if self.faults.late_commands.is_started => {}
            FaultKind::LateCommands => self.advance_late_commands()?,
            FaultKind::ClusterKill => self.stop_cluster(false)?,
            FaultKind::ClusterPowerLoss => self.stop_cluster(true)?,
        }
        Ok(())
    }

    fn arm_fault(&mut self, fault: NodeFault) {
        use Trigger::{Job, SwitchStep, Transfer, WriteResult};
        let trigger = self.random.choose_item(&[
            WriteResult,
            WriteResult,
            WriteResult,
            SwitchStep,
            SwitchStep,
            SwitchStep,
            Transfer,
            Job,
        ]);
        let skip_count = self.draw_skip_count() / if trigger == SwitchStep { 1 } else { 6 };
        self.faults.armed = Some(ArmedFault {
            fault,
            trigger,
            skip_count,
            repeat_count: self.random.choose_item(&[0, 0, 1]),
        });
        if trigger == SwitchStep && self.random.draw_bool(0.5) {
            self.pin_protocol();
        }
    }

    /// Returns any machine in the cluster, or the coordinator of a range, which in Multi-Paxos is the leader.
    pub fn choose_victim(&mut self) -> usize {
        let is_configuration = self.random.draw_bool(0.2);
        let epochs = self
            .monitor
            .latest_epochs
            .iter()
            .filter(|epoch| (epoch.range == RangeId::CONFIGURATION) == is_configuration);
        let coordinators: Vec<_> = epochs
            .map(|epoch| get_machine_index(epoch.get_member(epoch.coordinator).node))
            .collect();
        let is_aimed = !coordinators.is_empty() && self.random.draw_bool(0.4);
        let candidates = if is_aimed {
            coordinators
        } else {
            self.list_machines(|machine| machine.state.is_some())
        };
        self.random.choose_item(&candidates)
    }
}

//! Seed families, which concentrate a run on one pair of mechanisms.
//!
//! The default scenarios combine everything, so a bug that needs a sequence of four or five rare steps takes a million of
//! them. A family keeps the seed's cluster and network, and replaces its faults and a few limits.

mod capacity;
mod local_reads;
mod syncs_and_leases;
mod transactions;
mod watches;

use epochkv_node::ClusterVersion;

use crate::random::Random;
use crate::{FaultKind, NetworkFault, NodeFault, OperationKind, OperatorCommand, Scenario};

/// A distribution of scenarios. To add one, add a variant and its arm in [`Scenario::from_family`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Family {
    /// A random subset of all faults and operations.
    #[default]
    Default,
    /// The default scenarios, in which half of the writes start a batch.
    Batches,
    /// Damaged and mixed files on nodes that have just caught up.
    DamageCatchUp,
    /// Damaged files on nodes that have just executed a split.
    DamageSplit,
    /// Slow syncs with openings, seals and leases, in Multi-Paxos.
    SlowOpening,
    /// Slow syncs with switches and torn flushes, in every protocol.
    SlowSync,
    /// Leaders that freeze together with the other node of their region.
    FrozenHost,
    /// Several ranges that share streams of proposals, while they switch and their links are reset.
    Streams,
    /// Operators' commands that arrive twice and late, under wrong clocks.
    LateCommands,
    /// Moves that are refused, interrupted or abandoned late, and the removal of their targets.
    AbandonedMoves,
    /// Reboots of all holders of a write but one on older disks.
    Rollbacks,
    /// The default scenarios, each with an upgrade from cluster version 4 on the state of version 1 or 2.
    OldestUpgrade,
    /// The default scenarios, shortened, with transactions.
    Transactions,
    /// Transactions under the faults of the other families.
    TransactionFaults,
    /// Transactions whose origin, parts, votes and outcomes are lost.
    TransactionRecovery,
    /// Transactions in timestamp order under delays, which must be strictly serializable.
    TransactionOrder,
    /// Holds and keys with deadlines, in the scenarios of the four families of transactions.
    Holds,
    /// Nodes whose disks and memory fill and empty, so that ranges continue without them and move their replicas.
    Capacity,
    /// Watchers in the scenarios of other families.
    Watches,
    /// Local reads with clocks at both ends of their bounds, while epochs close without the reader.
    LocalReads,
    /// The same with transactions over several ranges.
    LocalReadTransactions,
    /// Local reads in the scenarios of other families.
    LocalReadFaults,
    /// Transactions, holds and watches during an upgrade from cluster version 5.
    TransactionUpgrade,
}

impl Scenario {
    /// Draws the scenario of `seed` in `family`.
    pub fn from_family(family: Family, seed: u64) -> Self {
        let random = &mut Random::new(seed ^ 0x66616d);
        match family {
            Family::Default => Self::from_seed(seed),
            Family::Batches => Self { batch_probability: 0.5, ..Self::from_seed(seed) },
            Family::DamageCatchUp => Self::draw_replicated(seed).with_damaged_catch_ups(random),
            Family::DamageSplit => Self::draw_replicated(seed).with_damaged_splits(random),
            Family::SlowOpening => Self::draw_replicated(seed).with_slow_openings(random),
            Family::SlowSync => Self::draw_replicated(seed).with_slow_syncs(random),
            Family::FrozenHost => Self::draw_replicated(seed).with_frozen_hosts(random),
            Family::Streams => Self::draw_replicated(seed).with_shared_streams(random),
            Family::LateCommands => Self::draw_replicated(seed).with_late_commands(random),
            Family::AbandonedMoves => Self::draw_replicated(seed).with_abandoned_moves(random),
            Family::Rollbacks => Self::draw_replicated(seed).with_holder_rollbacks(random),
            Family::OldestUpgrade => Self {
                is_upgrade: true,
                genesis_version: ClusterVersion::V2,
                ..Self::from_seed(seed)
            },
            Family::Transactions => Self::draw_transactions(seed, random),
            Family::TransactionFaults => Self::draw_transactions_in_family(seed, random),
            Family::TransactionRecovery => Self::draw_transaction_recovery(seed, random),
            Family::Capacity => Self::draw_replicated(seed).with_full_nodes(random),
            Family::Watches => Self::draw_watches(seed, random),
            Family::LocalReads => Self::draw_local_reads(seed, random),
            Family::LocalReadTransactions => Self::draw_local_read_transactions(seed, random),
            Family::LocalReadFaults => Self::draw_local_reads_in_family(seed, random),
            Family::Holds => Self::draw_holds(seed, random),
            Family::TransactionOrder => Self::draw_transaction_order(seed, random),
            Family::TransactionUpgrade => Self::draw_transaction_upgrade(seed, random),
        }
    }

    /// Draws a scenario that tolerates a failed replica, and has no memory pressure.
    fn draw_replicated(seed: u64) -> Self {
        let mut scenario = Self::draw_basic(seed).draw_cpu_costs();
        scenario.replica_count = scenario.replica_count.max(3);
        scenario
    }

    fn with_damaged_catch_ups(mut self, random: &mut Random) -> Self {
        self.faults = vec![FaultKind::DamageAfterCatchUp; 6];
        self.faults.extend([
            FaultKind::FileDamage,
            FaultKind::Node(NodeFault::Kill),
            FaultKind::Node(NodeFault::Rollback),
            FaultKind::Network(NetworkFault::ConnectionReset),
            FaultKind::Operator(OperatorCommand::Verify),
        ]);
        self.operations.extend([OperationKind::FirstPut; 2]);
        // Several ranges share the log, and large values move it to its next segment.
        (self.key_count, self.initial_split_count) = (6, random.draw_index(1..4));
        self.max_value_size = random.choose_item(&[2_000, 20_000, 50_000]);
        self.max_job_us = self.max_job_us.min(100_000);
        self.fault_interval_us = random.draw_uniform(300_000..=1_000_000);
        self.max_fault_us = 1_500_000;
        self.duration_us = random.draw_uniform(14_000_000..=24_000_000);
        self.settings.max_log_bytes = random.draw_log_uniform(4_000..=60_000);
        self.settings.horizon_interval_ms = random.draw_log_uniform(200..=1_000);
        self
    }

    fn with_holder_rollbacks(mut self, random: &mut Random) -> Self {
        self.faults = vec![FaultKind::HolderRollbacks; 6];
        self.faults.extend([
            FaultKind::ClusterPowerLoss,
            FaultKind::Node(NodeFault::Rollback),
            FaultKind::Operator(OperatorCommand::Pin),
            FaultKind::Operator(random.choose_item(&OperatorCommand::ALL)),
        ]);
        self.fault_interval_us = random.draw_uniform(500_000..=1_500_000);
        self.max_fault_us = 1_500_000;
        self.duration_us = self.duration_us.min(16_000_000);
        self
    }

    fn with_late_commands(mut self, random: &mut Random) -> Self {
        self.faults = vec![FaultKind::LateCommands; 3];
        self.faults.extend([
            FaultKind::Node(NodeFault::ClockJump),
            FaultKind::Node(NodeFault::Kill),
            FaultKind::Node(NodeFault::Pause),
            FaultKind::Network(NetworkFault::ConnectionReset),
            FaultKind::Operator(OperatorCommand::Split),
            FaultKind::Operator(OperatorCommand::Pin),
        ]);
        self.faults.extend(random.draw_bool(0.3).then_some(FaultKind::ClusterClockJump));
        // A drain needs a spare node, and tickets need the latest cluster version.
        if self.initial_node_count == 5 {
            self.replica_count = 3;
        }
        self.is_upgrade = false;
        self.fault_interval_us = random.draw_uniform(300_000..=1_500_000);
        self.max_fault_us = 1_500_000;
        // A horizon that advances rarely is as old as that of an idle range.
        self.settings.horizon_interval_ms = random.choose_item(&[500, 20_000]);
        self.settings.clock_settling_ms = random.choose_item(&[2_000, 600_000]);
        self
    }

    fn with_abandoned_moves(mut self, random: &mut Random) -> Self {
        self.faults = vec![FaultKind::AbandonedMove; 4];
        self.faults.extend([
            FaultKind::Node(NodeFault::Handover),
            FaultKind::Node(NodeFault::Kill),
            FaultKind::Node(NodeFault::Isolation),
            FaultKind::Operator(OperatorCommand::Pin),
        ]);
        // Each sequence takes a spare node, and several ranges make the placement balance them.
        self.machine_regions = self.machine_regions[..5].iter().cycle().take(8).copied().collect();
        (self.initial_node_count, self.key_count) = (5, 12);
        self.initial_split_count = random.draw_index(2..6);
        // The configuration log keeps abandoned moves from cluster version 4 on.
        self.is_upgrade = false;
        self.max_value_size = self.max_value_size.min(2_000);
        self.fault_interval_us = random.draw_uniform(500_000..=1_500_000);
        self.max_fault_us = 4_000_000;
        self.duration_us = random.draw_uniform(16_000_000..=24_000_000);
        self
    }

    fn with_damaged_splits(mut self, random: &mut Random) -> Self {
        self.faults = vec![FaultKind::DamageAfterSplit; 6];
        self.faults.extend([
            FaultKind::FileDamage,
            FaultKind::ClusterPowerLoss,
            FaultKind::Node(NodeFault::Kill),
            FaultKind::Operator(OperatorCommand::Split),
            FaultKind::Operator(random.choose_item(&OperatorCommand::ALL)),
        ]);
        (self.key_count, self.initial_split_count) = (12, 0);
        self.max_value_size = self.max_value_size.min(2_000);
        self.fault_interval_us = random.draw_uniform(500_000..=2_000_000);
        self.max_fault_us = 1_500_000;
        self.duration_us = self.duration_us.min(14_000_000);
        self.settings.max_log_bytes = random.draw_log_uniform(1_000..=20_000);
        self
    }
}

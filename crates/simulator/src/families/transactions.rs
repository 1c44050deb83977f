//! The families of transactions. Each adds their clients to the scenarios of another family.

use epochkv_consensus::PinnedProtocol;
use epochkv_node::{ClusterVersion, Settings};

use super::Family;
use crate::random::Random;
use crate::scenario::{REGION_COUNT, draw_subset};
use crate::{FaultKind, NetworkFault, NodeFault, OperatorCommand, Scenario, TransactionKind};

/// The families with faults that the default one lacks.
const FAULT_FAMILIES: [Family; 11] = [
    Family::DamageCatchUp,
    Family::DamageSplit,
    Family::SlowOpening,
    Family::SlowSync,
    Family::FrozenHost,
    Family::Streams,
    Family::LateCommands,
    Family::LateCommands,
    Family::AbandonedMoves,
    Family::Rollbacks,
    Family::OldestUpgrade,
];

impl Scenario {
    /// Draws a default scenario, shortened, with transactions over several ranges.
    pub(super) fn draw_transactions(seed: u64, random: &mut Random) -> Self {
        let mut scenario = Self::from_seed(seed);
        scenario.key_count = random.choose_item(&[2, 3, 6]);
        scenario.initial_split_count = random.choose_item(&[0, 1, 1, 2, 3]);
        scenario.faults.extend(random.draw_bool(0.3).then_some(FaultKind::InterruptedOrigin));
        scenario.with_transactions(random).with_duration(random.draw_uniform(4_000_000..=9_000_000))
    }

    pub(super) fn draw_transactions_in_family(seed: u64, random: &mut Random) -> Self {
        Self::from_family(random.choose_item(&FAULT_FAMILIES), seed).with_transactions(random)
    }

    /// Draws a short scenario in which ranges have different members, and parts, votes and outcomes are lost.
    pub(super) fn draw_transaction_recovery(seed: u64, random: &mut Random) -> Self {
        let mut scenario = Self::draw_replicated(seed);
        scenario.faults = vec![FaultKind::InterruptedOrigin; 3];
        let faults = [
            FaultKind::TornFlush,
            FaultKind::Node(NodeFault::Kill),
            FaultKind::Node(NodeFault::Pause),
            FaultKind::Node(NodeFault::DiskStall),
            FaultKind::Node(NodeFault::Isolation),
            FaultKind::Network(NetworkFault::PartialPartition),
            FaultKind::Network(NetworkFault::FrameLoss),
            FaultKind::Network(NetworkFault::Delay),
            FaultKind::Operator(OperatorCommand::Pin),
            FaultKind::Operator(OperatorCommand::Split),
            FaultKind::Operator(OperatorCommand::Verify),
            FaultKind::ClusterKill,
        ];
        scenario.faults.extend(draw_subset(random, &faults, 0.25));
        scenario.replica_count = 3;
        scenario.initial_node_count = random.choose_item(&[5, 5, 6]);
        scenario.machine_regions =
            (0..scenario.initial_node_count).map(|index| index % REGION_COUNT).collect();
        (scenario.key_count, scenario.initial_split_count) = (4, random.draw_index(1..5));
        (scenario.is_upgrade, scenario.max_value_size) = (false, 8);
        scenario.max_job_us = scenario.max_job_us.min(100_000);
        scenario.fault_interval_us = random.draw_uniform(200_000..=1_000_000);
        scenario.max_fault_us = random.choose_item(&[1_500_000, 3_000_000]);
        scenario = scenario.with_transactions(random);
        if random.draw_bool(0.3) {
            // Purges then meet the tombstones of keys with queues and with late parts.
            scenario.faults.extend([FaultKind::LowDiskSpace; 2]);
            scenario.settings.horizon_interval_ms = 200;
            scenario.transactions.extend([TransactionKind::Cancellation, TransactionKind::Mixed]);
        }
        if random.draw_bool(0.15) {
            // The epochs are then about as short as the delays of settlement.
            scenario.settings.compaction_interval_ms = random.draw_uniform(1_000..=2_000);
            scenario.settings.max_tombstone_percent = 0;
        }
        scenario.with_duration(random.draw_uniform(3_000_000..=6_000_000))
    }

    /// Draws a scenario that has the conditions of strict serializability: timestamp order, close clocks and no fault but delays.
    pub(super) fn draw_transaction_order(seed: u64, random: &mut Random) -> Self {
        let basic = Self::draw_basic(seed);
        let scenario = Self {
            seed,
            // An origin without a replica sends its parts over a link, on which they can be late.
            replica_count: random.choose_item(&[3, 5]),
            spike_probability: basic.spike_probability,
            faults: draw_subset(random, &[FaultKind::Network(NetworkFault::Delay)], 0.5),
            jitter_us: basic.jitter_us,
            max_sync_us: basic.max_sync_us,
            max_task_count: basic.max_task_count,
            settings: Settings { reads: basic.settings.reads, ..Settings::default() },
            key_count: 4,
            initial_split_count: random.draw_index(1..4),
            duration_us: 3_000_000,
            operation_interval_us: random.draw_log_uniform(15_000..=60_000),
            is_strictly_serializable: true,
            ..Self::from_script(PinnedProtocol::Timestamp, Vec::new())
        };
        scenario.with_delmora_regions(1).with_transactions(random)
    }

    pub(super) fn draw_transaction_upgrade(seed: u64, random: &mut Random) -> Self {
        let scenario = Self {
            is_upgrade: true,
            genesis_version: ClusterVersion::V5,
            watcher_count: random.draw_index(0..3),
            ..Self::draw_transactions(seed, random)
        };
        scenario.with_holds(random)
    }

    pub(super) fn draw_holds(seed: u64, random: &mut Random) -> Self {
        let scenario = match random.draw_index(0..10) {
            0..4 => Self::draw_transactions(seed, random),
            4..8 => Self::draw_transaction_recovery(seed, random),
            8 => Self::draw_transactions_in_family(seed, random),
            _ => Self::draw_transaction_order(seed, random),
        };
        scenario.with_holds(random)
    }

    fn with_holds(mut self, random: &mut Random) -> Self {
        // A large skew or drift leaves nothing of a short lifetime to check.
        if random.draw_bool(0.7) {
            self.max_skew_ms = self.max_skew_ms.min(5);
            self.max_drift_ppm = self.max_drift_ppm.min(2_000);
        }
        let other_count = self.transactions.len();
        self.transactions.push(TransactionKind::Restock);
        for kind in [TransactionKind::Hold, TransactionKind::ExpiringWrite] {
            self.transactions.extend(vec![kind; random.draw_index(1..other_count)]);
        }
        self
    }

    pub(super) fn with_transactions(mut self, random: &mut Random) -> Self {
        self.transactions = vec![TransactionKind::Booking, TransactionKind::Read];
        self.transactions.extend(draw_subset(random, &TransactionKind::ALL, 0.5));
        self.transaction_probability = random.choose_item(&[0.3, 0.6, 0.9]);
        self.batch_probability = random.choose_item(&[0.0, 0.3]);
        if [FaultKind::RequestIdRemoval, FaultKind::LateCommands]
            .iter()
            .any(|kind| self.faults.contains(kind))
        {
            self.transactions.extend([TransactionKind::RemovableBooking; 3]);
        }
        self
    }

    /// Shortens the phase with load and faults, and the intervals in it by half as much.
    fn with_duration(mut self, duration_us: u64) -> Self {
        let scale = |interval_us: u64| {
            interval_us * (self.duration_us + duration_us) / (2 * self.duration_us)
        };
        self.operation_interval_us = scale(self.operation_interval_us);
        self.fault_interval_us = scale(self.fault_interval_us);
        self.max_fault_us = self.max_fault_us.min(4_000_000);
        self.duration_us = duration_us;
        self
    }
}

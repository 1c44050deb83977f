//! The families of local reads.

use epochkv_consensus::PinnedProtocol;
use epochkv_node::{MAX_CLOCK_ERROR_US, ReadMode, Settings};

use super::Family;
use crate::random::Random;
use crate::scenario::{REGION_COUNT, draw_subset};
use crate::{FaultKind, NetworkFault, NodeFault, OperationKind, OperatorCommand, Scenario};

impl Scenario {
    /// Draws a short scenario in which the promise delay, and no majority, determines when most writes execute.
    pub(super) fn draw_local_reads(seed: u64, random: &mut Random) -> Self {
        let mut scenario = Self::from_script(PinnedProtocol::Timestamp, Vec::new());
        scenario.replica_count = random.choose_item(&[3, 3, 5]);
        // Each node has its second clock in its own region.
        let region_count = usize::from(scenario.replica_count);
        scenario.initial_node_count = 2 * region_count;
        scenario.machine_regions =
            (0..2 * region_count).map(|index| index % region_count).collect();
        scenario.delays_us = [[random.draw_log_uniform(500..=30_000); REGION_COUNT]; REGION_COUNT];
        let slow_us = random.draw_uniform(60_000..=300_000);
        let (slow_sender, slow_receiver) =
            (random.draw_index(0..region_count), random.draw_index(0..region_count));
        let is_one_link = random.draw_bool(0.6);
        for (sender, delays_us) in scenario.delays_us.iter_mut().enumerate() {
            if sender == slow_sender || !is_one_link {
                delays_us[slow_receiver] = slow_us;
            }
            delays_us[sender] = 250;
        }
        let faults = [
            FaultKind::LostClockBound,
            FaultKind::ReadModeChange,
            FaultKind::GradualPartition,
            FaultKind::SlowOpening,
            FaultKind::TornFlush,
            FaultKind::Node(NodeFault::Pause),
            FaultKind::Node(NodeFault::Freeze),
            FaultKind::Node(NodeFault::SlowDisk),
            FaultKind::Network(NetworkFault::Delay),
            FaultKind::Operator(OperatorCommand::Verify),
            FaultKind::Operator(OperatorCommand::Split),
        ];
        scenario.faults = draw_subset(random, &faults, 0.15);
        scenario.faults.extend([FaultKind::UnawareReader; 3]);
        scenario.operations.extend([OperationKind::Get; 4]);
        Self {
            seed,
            key_count: random.choose_item(&[1, 1, 2]),
            operation_interval_us: random.draw_log_uniform(20_000..=80_000),
            jitter_us: random.choose_item(&[0, 200, 3_000]),
            max_drift_ppm: random.choose_item(&[0, 200_000]),
            duration_us: 5_000_000,
            settings: Settings::default(),
            ..scenario
        }
        .with_local_reads(random)
    }

    /// Gives a scenario of another family local reads.
    pub(super) fn draw_local_reads_in_family(seed: u64, random: &mut Random) -> Self {
        let family = random.choose_item(&[
            Family::Default,
            Family::Default,
            Family::Streams,
            Family::SlowSync,
            Family::FrozenHost,
            Family::Transactions,
            Family::TransactionFaults,
            Family::TransactionRecovery,
            Family::Holds,
            Family::Watches,
        ]);
        let mut scenario = Self::from_family(family, seed);
        let faults =
            [FaultKind::LostClockBound, FaultKind::ReadModeChange, FaultKind::UnawareReader];
        scenario.faults.extend(draw_subset(random, &faults, 0.3));
        scenario.initial_protocol = random.draw_bool(0.5).then_some(PinnedProtocol::Timestamp);
        scenario.with_local_reads(random)
    }

    pub(super) fn draw_local_read_transactions(seed: u64, random: &mut Random) -> Self {
        let mut scenario = Self::draw_local_reads(seed, random).with_transactions(random);
        (scenario.key_count, scenario.initial_split_count) = (3, random.draw_index(1..4));
        scenario.duration_us = 3_000_000;
        scenario
    }

    fn with_local_reads(mut self, random: &mut Random) -> Self {
        self.settings.reads = ReadMode::BoundedClock;
        self.settings.max_clock_error_us =
            Some(random.choose_item(&[100, 1_000, MAX_CLOCK_ERROR_US, MAX_CLOCK_ERROR_US]));
        self.settings.policy.allows_timestamp_order = true;
        // A local get can miss the unacknowledged predecessor of an operation on another key.
        self.is_strictly_serializable = false;
        self
    }
}

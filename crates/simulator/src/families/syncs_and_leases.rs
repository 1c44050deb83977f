//! The families of slow syncs, of leases and of streams.

use epochkv_consensus::PinnedProtocol;
use epochkv_node::ReadMode;

use crate::random::Random;
use crate::scenario::{REGION_COUNT, format_region};
use crate::{FaultKind, NetworkFault, NodeFault, OperationKind, OperatorCommand, Scenario};

impl Scenario {
    pub(super) fn with_slow_openings(mut self, random: &mut Random) -> Self {
        self.faults = vec![FaultKind::SlowOpening];
        self.replica_count = random.choose_item(&[3, 3, 3, 5]);
        // The successor must answer a write within one lease.
        self.delays_us = [[random.draw_log_uniform(500..=20_000); REGION_COUNT]; REGION_COUNT];
        (self.jitter_us, self.max_sync_us) = (self.jitter_us.min(3_000), 4_000);
        self.with_small_frames().with_leases(random)
    }

    pub(super) fn with_slow_syncs(mut self, random: &mut Random) -> Self {
        self.faults = vec![FaultKind::SlowOpening, FaultKind::TornFlush, FaultKind::TornFlush];
        let node_faults = [NodeFault::DiskStall, NodeFault::SlowDisk, NodeFault::SlowDisk];
        self.faults.extend(node_faults.map(FaultKind::Node));
        self.faults.extend([
            FaultKind::Operator(OperatorCommand::Pin),
            FaultKind::Operator(OperatorCommand::Verify),
            FaultKind::Node(random.choose_item(&[NodeFault::Kill, NodeFault::PowerLoss])),
            FaultKind::Network(random.choose_item(&NetworkFault::ALL)),
        ]);
        self.operations.extend([OperationKind::Get; 2]);
        self.with_small_frames()
    }

    pub(super) fn with_frozen_hosts(mut self, random: &mut Random) -> Self {
        self.faults = vec![FaultKind::Node(NodeFault::Freeze); 3];
        self.faults.push(FaultKind::GradualPartition);
        self.initial_node_count = 2 * REGION_COUNT;
        self.machine_regions = (0..2 * REGION_COUNT).map(|index| index % REGION_COUNT).collect();
        (self.shares_hosts, self.max_fault_us) = (true, 4_000_000);
        self.duration_us = self.duration_us.min(12_000_000);
        self.with_leases(random)
    }

    pub(super) fn with_shared_streams(mut self, random: &mut Random) -> Self {
        self.faults = vec![
            FaultKind::TornFlush,
            FaultKind::SlowOpening,
            FaultKind::Operator(OperatorCommand::Verify),
            FaultKind::Operator(OperatorCommand::Verify),
            FaultKind::Operator(random.choose_item(&OperatorCommand::ALL)),
            FaultKind::Node(NodeFault::Kill),
            FaultKind::Node(NodeFault::SlowDisk),
            FaultKind::Node(random.choose_item(&NodeFault::ALL)),
            FaultKind::Network(NetworkFault::PartialPartition),
            FaultKind::Network(NetworkFault::Delay),
        ];
        self.faults.retain(|_| random.draw_bool(0.6));
        self.initial_protocol = Some(PinnedProtocol::Timestamp);
        (self.key_count, self.initial_split_count) = (12, random.draw_index(2..6));
        self.operation_interval_us = random.draw_log_uniform(8_000..=50_000);
        self = self.with_small_frames();
        self.settings.max_link_buffer_bytes = random.choose_item(&[2_000, 16_000, 1 << 20]);
        self.fault_interval_us = random.draw_log_uniform(300_000..=2_000_000);
        self
    }

    /// Makes a link close a frame after about 60 bytes, so that most messages have a frame of their own.
    fn with_small_frames(mut self) -> Self {
        self.settings.max_link_buffer_bytes = 16_000;
        self.max_value_size = self.max_value_size.min(100);
        (self.fault_interval_us, self.max_fault_us) = (400_000, 1_500_000);
        self.duration_us = self.duration_us.min(12_000_000);
        self
    }

    /// Pins one key to a leader that reads from its lease.
    fn with_leases(mut self, random: &mut Random) -> Self {
        let leader_region = Some(format_region(random.choose_item(&self.machine_regions)));
        self.initial_protocol = Some(PinnedProtocol::MultiPaxos { leader_region });
        (self.settings.reads, self.max_drift_ppm) = (ReadMode::Lease, 2_000);
        (self.key_count, self.initial_split_count, self.is_upgrade) = (1, 0, false);
        self
    }
}

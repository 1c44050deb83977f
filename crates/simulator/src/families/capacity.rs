//! The family of nodes whose disks and memory fill and empty.

use crate::machine::get_node_id;
use crate::random::Random;
use crate::scenario::REGION_COUNT;
use crate::{Action, FaultKind, NetworkFault, NodeFault, OperatorCommand, Scenario};

/// The memory limit of each process. Its headroom is about the size of the data, so nodes give up some or all replicas.
const MEMORY_LIMIT_BYTES: u64 = 100_000;

impl Scenario {
    pub(super) fn with_full_nodes(mut self, random: &mut Random) -> Self {
        self.initial_node_count = random.choose_item(&[5, 6, 7, 8, 10]);
        let machine_count = (self.initial_node_count + 2).min(10);
        self.machine_regions = (0..machine_count).map(|index| index % REGION_COUNT).collect();
        self.faults = vec![
            FaultKind::Node(NodeFault::DiskFull),
            FaultKind::Node(NodeFault::Kill),
            FaultKind::Node(random.choose_item(&NodeFault::ALL)),
            FaultKind::Network(random.choose_item(&NetworkFault::ALL)),
            FaultKind::Operator(random.choose_item(&OperatorCommand::ALL)),
            FaultKind::Operator(random.choose_item(&OperatorCommand::ALL)),
        ];
        (self.key_count, self.initial_split_count) = (12, random.draw_index(1..8));
        (self.max_value_size, self.fault_interval_us) = (2_000, 2_000_000);
        self.settings.replacement_timeout_ms = random.draw_uniform(2_000..=8_000);
        for _ in 0..random.draw_index(1..12) {
            let node = get_node_id(random.draw_index(0..self.initial_node_count));
            let action = match random.draw_bool(0.3) {
                true => Action::ReportDiskFull(node, random.draw_bool(0.7)),
                false => {
                    let resident_bytes = MEMORY_LIMIT_BYTES / 100 * random.draw_uniform(75..=99);
                    Action::ReportResidentMemory(node, resident_bytes, MEMORY_LIMIT_BYTES)
                }
            };
            self.script.push((random.draw_uniform(0..=self.duration_us - 1), action));
        }
        for node in (0..self.initial_node_count).map(get_node_id) {
            self.script.push((self.duration_us, Action::ReportDiskFull(node, false)));
            self.script.push((self.duration_us, Action::ReportResidentMemory(node, 0, 1 << 40)));
        }
        self
    }
}

//! The family of watches, which adds their clients to the scenarios of other families.

use super::Family;
use crate::random::Random;
use crate::{FaultKind, OperationKind, OperatorCommand, Scenario};

const BASE_FAMILIES: [Family; 12] = [
    Family::Default,
    Family::Default,
    Family::Default,
    Family::Default,
    Family::Batches,
    Family::Streams,
    Family::SlowSync,
    Family::AbandonedMoves,
    Family::DamageCatchUp,
    Family::DamageSplit,
    Family::TransactionRecovery,
    Family::Holds,
];

impl Scenario {
    pub(super) fn draw_watches(seed: u64, random: &mut Random) -> Self {
        let mut scenario = Self::from_family(random.choose_item(&BASE_FAMILIES), seed);
        scenario.watcher_count = random.draw_index(2..5);
        scenario.operations.extend([OperationKind::Delete, OperationKind::FirstPut]);
        scenario.settings.max_watch_buffer_bytes =
            random.choose_item(&[4_000, 100_000, 16 << 20, 16 << 20]);
        if scenario.is_strictly_serializable {
            return scenario;
        }
        scenario
            .faults
            .extend(random.draw_bool(0.3).then_some(FaultKind::Operator(OperatorCommand::Split)));
        if random.draw_bool(0.25) {
            // The purges of a full node expire the cursors of watchers that pause.
            scenario.faults.extend([FaultKind::LowDiskSpace; 2]);
            scenario.settings.horizon_interval_ms = 200;
        }
        scenario
    }
}

//! Every replica reports each change that it executes, in any role.

use epochkv_consensus::NodeId;
use epochkv_control::ConfigCommand;
use epochkv_simulator::{Action, OperationKind, Scenario};

use super::scripts::*;

const PUT_COUNT: u64 = 400;

/// Returns the count of changes that all nodes report for [`PUT_COUNT`] puts during `script`.
fn count_reported_changes(script: Script, max_task_count: usize) -> u64 {
    let send_one = |index| send_put(START_MS + 15 * index, 1 + index as u32 % 4, "key-00", 1);
    let parts = [script, (0..PUT_COUNT).flat_map(send_one).collect()];
    let scenario = Scenario {
        max_task_count,
        machine_regions: vec![0, 1, 2, 3, 4, 4],
        operations: vec![OperationKind::Get],
        ..create_idle_scenario(LEADER, &parts)
    };
    run_passing_scenario(scenario).load_counters.get_count("key_change")
}

#[test]
fn voters_tasks_and_closings_report_each_change_once() {
    let switches =
        (1..6).flat_map(|index| send_command(START_MS + 1_003 * index, 1, ConfigCommand::Verify));
    for max_task_count in [0, 2] {
        assert_eq!(
            count_reported_changes(switches.clone().collect(), max_task_count),
            5 * PUT_COUNT
        );
    }
}

#[test]
fn follower_reports_changes_beside_the_five_voters() {
    // Node 6 follows until its delayed report of readiness arrives.
    let delay_link =
        |node| create_script(START_MS, Action::DelayLink(NodeId(6), NodeId(node), 200_000));
    let replacement = [
        create_script(START_MS, Action::AddNode),
        (1..=5).flat_map(delay_link).collect(),
        drain_node(START_MS + 1_000, 5),
    ];
    let change_count = count_reported_changes(replacement.concat(), 0);
    // Five voters execute each put, and the closing can repeat a few. The delay lasts for 13 puts.
    assert!(change_count > 5 * PUT_COUNT + 10, "change_count {change_count}");
}

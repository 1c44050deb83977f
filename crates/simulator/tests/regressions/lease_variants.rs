//! Faults of a member, a second clock or a leader while a grant is in use.
//!
//! Node 1 leads and node 2 is its second clock. They lose nodes 4 and 5, so the lease rests on node 3, which then
//! changes sides. A write through node 4 follows, which no read through node 1 may miss.

use epochkv_consensus::NodeId;
use epochkv_control::ConfigCommand;
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

/// The time at which node 3 loses the leader.
const CUT_MS: u64 = 3_900;

/// Runs the schedule with the faults that `create_faults` returns for each of several times before [`CUT_MS`].
fn check_variant(create_faults: impl Fn(u64) -> Script) {
    for (fault_ms, seed) in (CUT_MS - 800..=CUT_MS).step_by(100).zip(0..) {
        let script = [
            send_reads(START_MS..6_000, 1),
            cut_links(3_000, &[1, 2], &[4, 5], 4_000),
            cut_links(3_000, &[4, 5], &[1, 2], 4_000),
            cut_links(CUT_MS, &[1, 2], &[3], 3_000),
            cut_links(CUT_MS, &[3], &[1, 2], 3_000),
            (3_500..5_500).step_by(250).flat_map(|time_ms| send_puts(time_ms, &[4], 1)).collect(),
            create_faults(fault_ms),
        ];
        let mut scenario =
            Scenario { seed, ..create_idle_scenario(pin_leader_to_node_1(), &script) };
        (scenario.delays_us[0][1], scenario.delays_us[1][0]) = (1_000, 1_000);
        let counters = assert_passes(scenario);
        assert_ne!(counters.get_count("switch_recovery"), 0, "fault_ms {fault_ms}");
    }
}

#[test]
fn member_that_restarts_at_once_honours_the_grants_of_its_last_boot() {
    for fault in [NodeFault::Kill, NodeFault::PowerLoss] {
        check_variant(|fault_ms| inject_fault(fault_ms, &[3], fault, 1));
    }
}

#[test]
fn second_clock_that_restarts_or_freezes_extends_no_lease() {
    for (fault, duration_ms) in [(NodeFault::Kill, 1), (NodeFault::Freeze, 1_500)] {
        check_variant(|fault_ms| inject_fault(fault_ms, &[2], fault, duration_ms));
    }
}

#[test]
fn late_echoes_and_late_readings_extend_no_lease() {
    for sender in [2, 3] {
        check_variant(|fault_ms| {
            let set_delay = |delay_us| Action::DelayLink(NodeId(sender), NodeId(1), delay_us);
            [
                create_script(fault_ms, set_delay(700_000)),
                create_script(fault_ms + 200, set_delay(0)),
            ]
            .concat()
        });
    }
}

#[test]
fn slow_sync_during_a_cutover_extends_no_lease() {
    for node in [1, 3] {
        check_variant(|fault_ms| {
            let stall = inject_fault(fault_ms, &[node], NodeFault::DiskStall, 750);
            [send_command(fault_ms - 700, 1, ConfigCommand::Verify), stall].concat()
        });
    }
}

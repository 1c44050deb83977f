//! Lease reads.

use epochkv_simulator::{NodeFault, Scenario};

use crate::scripts::*;

#[test]
fn leader_frozen_with_its_clock_stopped_answers_no_stale_read() {
    let script = [
        send_reads(START_MS..3_000, 1),
        inject_fault(3_000, &[1], NodeFault::Freeze, 3_000),
        cut_links(3_000, &[2, 3, 4, 5], &[1], 3_000),
        send_puts(5_500, &[2], 1),
        send_reads(6_000..6_100, 1),
    ];
    assert_ne!(
        assert_passes(create_idle_scenario(pin_leader_to_node_1(), &script))
            .get_count("switch_recovery"),
        0
    );
}

#[test]
fn leader_frozen_with_the_other_container_of_its_kernel_answers_no_stale_read() {
    for leader in [1, 6] {
        let script = [
            send_reads(6_000..7_000, leader),
            inject_fault(7_000, &[leader], NodeFault::Freeze, 3_000),
            cut_links(7_000, &[2, 3, 4, 5, 7, 8, 9, 10], &[1, 6], 3_500),
            send_puts(9_500, &[2], 1),
            send_reads(10_000..10_100, leader),
        ];
        for seed in 0..8 {
            assert_passes(Scenario {
                seed,
                shares_hosts: true,
                initial_protocol: Some(pin_leader_to_node_1()),
                duration_us: 11_000_000,
                ..create_ten_node_scenario(&script)
            });
        }
    }
}

#[test]
fn leader_cut_off_while_it_holds_a_grant_answers_no_stale_read() {
    // Node 2 is the second clock, and node 3 renews its grant until shortly before the seal.
    for cut_ms in (3_600..4_000).step_by(100) {
        let script = [
            send_reads(START_MS..5_000, 1),
            cut_links(3_000, &[1, 2], &[4, 5], 3_000),
            cut_links(3_000, &[4, 5], &[1, 2], 3_000),
            cut_links(cut_ms, &[1, 2], &[3], 2_000),
            cut_links(cut_ms, &[3], &[1, 2], 2_000),
            send_puts(3_500, &[4], 1),
        ];
        let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        (scenario.delays_us[0][1], scenario.delays_us[1][0]) = (1_000, 1_000);
        assert_ne!(assert_passes(scenario).get_count("switch_recovery"), 0);
    }
}

#[test]
fn member_that_seals_during_a_slow_sync_renews_no_lease() {
    for stall_ms in (3_100..4_600).step_by(150) {
        // Node 3 reaches the leader until shortly before it can report to the sealer.
        let cut_ms = stall_ms + 680;
        let script = [
            send_reads(START_MS..6_500, 1),
            cut_links(3_000, &[1, 2], &[4, 5], 4_000),
            cut_links(3_000, &[4, 5], &[1, 2], 4_000),
            inject_fault(stall_ms, &[3], NodeFault::DiskStall, 700),
            cut_links(cut_ms, &[1, 2], &[3], 2_000),
            cut_links(cut_ms, &[3], &[1, 2], 2_000),
            send_puts(stall_ms + 500, &[4], 1),
        ];
        let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        (scenario.delays_us[0][1], scenario.delays_us[1][0]) = (1_000, 1_000);
        assert_ne!(assert_passes(scenario).get_count("switch_recovery"), 0);
    }
}

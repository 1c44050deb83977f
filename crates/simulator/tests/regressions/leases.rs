//! Lease reads.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::{Request, Settings};
use epochkv_simulator::{Action, NodeFault, Scenario, run_scenario};

use super::scripts::*;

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

/// Node 2 is the second clock, on another host.
#[test]
fn leader_frozen_with_its_second_clock_answers_no_stale_read_by_default() {
    let script = [
        send_reads(START_MS..3_000, 1),
        inject_fault(3_000, &[1, 2], NodeFault::Freeze, 3_000),
        cut_links(3_000, &[3, 4, 5], &[1, 2], 3_500),
        send_puts(5_500, &[3], 1),
        send_reads(6_000..6_100, 1),
    ];
    let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
    (scenario.delays_us[0][1], scenario.delays_us[1][0]) = (1_000, 1_000);
    scenario.settings = Settings::default();
    assert_ne!(assert_passes(scenario).get_count("switch_recovery"), 0);
}

/// Freezes the host of the leader's `region`, which has two nodes, and reads a key that was written meanwhile.
fn check_reads_after_freeze_of_shared_host(region: u32) {
    let frozen = [region + 1, region + 6];
    let others: Vec<_> = (1..=10).filter(|node| !frozen.contains(node)).collect();
    let leader_region = Some(format!("region-{region}"));
    for leader in frozen {
        let script = [
            send_reads(6_000..7_000, leader),
            inject_fault(7_000, &[leader], NodeFault::Freeze, 3_000),
            cut_links(7_000, &others, &frozen, 3_500),
            send_puts(9_500, &[2], 1),
            send_reads(10_000..10_100, leader),
        ];
        for seed in 0..8 {
            assert_passes(Scenario {
                seed,
                shares_hosts: true,
                initial_protocol: Some(PinnedProtocol::MultiPaxos {
                    leader_region: leader_region.clone(),
                }),
                duration_us: 11_000_000,
                ..create_ten_node_scenario(&script)
            });
        }
    }
}

#[test]
fn leader_frozen_with_the_other_container_of_its_kernel_answers_no_stale_read() {
    check_reads_after_freeze_of_shared_host(0);
}

/// The two virtual machines have different kernels, and one has no `host`: the first in region 3, the second in region 4.
#[test]
fn leader_frozen_with_another_virtual_machine_answers_no_stale_read_if_one_has_no_host() {
    check_reads_after_freeze_of_shared_host(3);
    check_reads_after_freeze_of_shared_host(4);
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

/// Range 1 has the leader 4 and the members 2 and 3. Node 1 is the leader's second clock.
///
/// Node 2 opens epoch 3 during two slow syncs, so its `Opened`, a large `Submit` and its `Sealed` wait on the link, while
/// its echoes leave. The leader receives the first frame of that group, and the link fails before the second.
#[test]
fn member_honours_the_echoes_that_overtake_its_held_seal_notice() {
    const VALUE_SIZE: usize = 600_000;
    let operation = Operation::Put {
        value: vec![b'v'; VALUE_SIZE].into(),
        condition: Condition::Always,
        returns_previous: false,
    };
    let large_put = Command { key: "other-key".into(), request_id: "large".into(), operation };
    let script = [
        send_reads(3_000..7_000, 4),
        send_command(4_000, 1, ConfigCommand::Verify),
        inject_fault(4_240, &[2], NodeFault::DiskStall, 750),
        inject_fault(4_900, &[2], NodeFault::DiskStall, 840),
        cut_links(4_330, &[3], &[4], 4_000),
        cut_links(4_330, &[4], &[3], 4_000),
        create_script(4_400, Action::Send(NodeId(2), Request::Write(large_put))),
        create_script(
            4_400,
            Action::CutLinkAfterFrame(NodeId(2), NodeId(4), VALUE_SIZE, 2_000_000),
        ),
        send_puts(5_850, &[3], 1),
    ];
    let count_held_notices = |seed| {
        let counters = assert_passes(Scenario {
            seed,
            replica_count: 3,
            machine_regions: vec![0, 1, 2, 0],
            initial_node_count: 4,
            ..create_idle_scenario(pin_leader_to_node_1(), &script)
        });
        counters.get_count("seal_notice_held")
    };
    assert_ne!((0..8).map(count_held_notices).sum::<u64>(), 0);
}

/// An expected failure. In about 1% of the seeds, the leader and its second clock are much slower than the other nodes.
#[test]
#[should_panic(expected = "a read is stale")]
fn leader_answers_no_stale_lease_read_if_the_clock_rates_differ_by_over_a_quarter() {
    let script = [
        send_reads(START_MS..7_000, 1),
        cut_links(3_000, &[3, 4, 5], &[1, 2], 5_000),
        cut_links(3_000, &[1, 2], &[3, 4, 5], 5_000),
        (3_500..7_000).step_by(250).flat_map(|time_ms| send_puts(time_ms, &[3], 1)).collect(),
    ];
    for seed in 0..1_000 {
        let mut scenario = create_idle_scenario(pin_leader_to_node_1(), &script);
        (scenario.delays_us[0][1], scenario.delays_us[1][0]) = (1_000, 1_000);
        (scenario.seed, scenario.max_drift_ppm) = (seed, 900_000);
        let failure = run_scenario(scenario, false).failure;
        let message = failure.map(|failure| failure.message).unwrap_or_default();
        assert!(!message.contains("RealTimeOrder"), "a read is stale in seed {seed}: {message}");
    }
}

//! Snapshots and followers.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

#[test]
fn snapshot_above_max_link_buffer_bytes_does_not_reset_the_link() {
    let puts = (0..4).flat_map(|index| send_puts(START_MS + 200 * index, &[2], 3_000));
    let script = [puts.collect(), inject_fault(4_000, &[1], NodeFault::Wipe, 100)];
    let mut scenario = create_idle_scenario(LEADER, &script);
    (scenario.settings.max_link_buffer_bytes, scenario.delays_us) = (8_000, [[80_000; 5]; 5]);
    // One snapshot each for the configuration log and for the keys.
    assert_eq!(assert_passes(scenario).get_count("image_installed"), 2);
}

#[test]
fn snapshot_completes_while_its_backlog_exceeds_max_link_buffer_bytes() {
    // The snapshot takes seconds to send, and the records of one second exceed the limit.
    let puts = (0..40).flat_map(|index| send_puts(4_000 + 100 * index, &[2], 1_500));
    let script = [
        (0..10).flat_map(|index| send_puts(START_MS + 150 * index, &[2], 60_000)).collect(),
        inject_fault(4_000, &[1], NodeFault::Wipe, 100),
        puts.collect(),
    ];
    let mut scenario = create_idle_scenario(LEADER, &script);
    scenario.settings.max_link_buffer_bytes = 8_000;
    scenario.settings.transfer_bytes_per_s = 100_000;
    // One snapshot each for the configuration log and for the keys.
    assert_eq!(assert_passes(scenario).get_count("transfer_full"), 2);
}

#[test]
fn followers_of_each_other_stop_copying() {
    // Nodes 4 and 5 return unnamed, while every other donor is down. That needs the donors to fail just after the copy.
    let count_stopped_copies = |failure_at_ms| {
        let script = [
            inject_fault(START_MS, &[4, 5], NodeFault::Kill, 4_500),
            inject_fault(failure_at_ms, &[1, 2, 3], NodeFault::Kill, 20_000),
        ];
        let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
        let snapshot_count = counters.get_count("image_installed");
        assert!(snapshot_count <= 10, "{snapshot_count} snapshots for 10 replicas");
        counters.get_count("transfer_unnecessary")
    };
    assert_ne!((6_550..7_200).step_by(50).map(count_stopped_copies).sum::<u64>(), 0);
}

#[test]
fn switch_above_max_link_buffer_bytes_completes() {
    // Every report and the closing list all of these commands.
    let puts = (0..10).flat_map(|index| send_puts(START_MS + index, &[1, 2, 3].repeat(10), 1));
    let script = [
        create_script(1_000, Action::DeclareLost(NodeId(4))),
        create_script(1_000, Action::DeclareLost(NodeId(5))),
        puts.collect(),
        inject_fault(START_MS + 200, &[1], NodeFault::Kill, 100),
    ];
    let mut scenario = create_idle_scenario(PinnedProtocol::Dependency, &script);
    (scenario.settings.max_link_buffer_bytes, scenario.delays_us) = (2_000, [[80_000; 5]; 5]);
    assert_ne!(assert_passes(scenario).get_count("closing_fetch"), 0);
}

#[test]
fn unnamed_member_copies_the_closed_epoch_when_the_only_holder_of_its_successor_is_lost() {
    // Node 3 misses a write. It restarts in time to hear of the successor from `holder`, but not to copy it.
    for cut_ms in (7_000..7_400).step_by(7) {
        for (holder, survivor) in [(1, 2), (2, 1)] {
            let script = [
                inject_fault(START_MS, &[3], NodeFault::Kill, 6_000),
                send_puts(6_000, &[1], 1),
                send_command(7_000, 1, ConfigCommand::Verify),
                inject_fault(cut_ms, &[survivor], NodeFault::Kill, 3_000),
                create_script(8_180, Action::DeclareLost(NodeId(holder))),
            ];
            assert_passes(Scenario {
                replica_count: 3,
                machine_regions: vec![0, 1, 2],
                initial_node_count: 3,
                ..create_idle_scenario(LEADER, &script)
            });
        }
    }
}

#[test]
fn snapshot_completes_while_forwarded_writes_exceed_max_link_buffer_bytes() {
    // The frames in flight from node 1 to its donor always exceed the limit, and each is acknowledged in time.
    let puts =
        (0..100).flat_map(|index| send_puts(5_000 + 50 * index, &[1], 4_000 + 20 * index as usize));
    let script = [
        inject_fault(START_MS, &[1], NodeFault::Wipe, 2_500),
        (0..10).flat_map(|index| send_puts(3_000 + 100 * index, &[2], 60_000)).collect(),
        puts.collect(),
    ];
    let mut scenario = create_idle_scenario(LEADER, &script);
    (scenario.settings.max_link_buffer_bytes, scenario.delays_us) = (8_000, [[80_000; 5]; 5]);
    scenario.settings.transfer_bytes_per_s = 100_000;
    // One snapshot each for the configuration log and for the keys.
    assert_eq!(assert_passes(scenario).get_count("transfer_full"), 2);
}

#[test]
fn repeated_verifications_do_not_accumulate_digest_jobs() {
    let keys = (1..16).map(|index| format!("key-{index:02}").into()).collect();
    let verifications =
        (0..80).flat_map(|index| send_command(4_000 + 500 * index, 1, ConfigCommand::Verify));
    let script = [
        send_command(START_MS, 1, ConfigCommand::Split { keys, reason: "test".into() }),
        verifications.collect(),
    ];
    let scenario = Scenario { max_job_us: 1_500_000, ..create_idle_scenario(LEADER, &script) };
    assert_ne!(assert_passes(scenario).get_count("digest_superseded"), 0);
}

/// Node 3 is unnamed and follows node 2. It executes one write that node 5 lacks and one that node 1 lacks, and those
/// two are its only donors after its restart. They need it for their majority.
#[test]
fn follower_that_is_ahead_of_every_donor_helps_to_close_the_epoch() {
    let send_put = |node: u32, key: &'static str| {
        let operation =
            epochkv_kv::Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let command = epochkv_kv::Command { key: key.into(), request_id: key.into(), operation };
        create_script(9_310, Action::Send(NodeId(node), epochkv_node::Request::Write(command)))
    };
    let script = [
        cut_links(6_000, &[3], &[1, 4, 5], 4_000),
        cut_links(6_000, &[1, 4, 5], &[3], 4_000),
        inject_fault(START_MS, &[3], NodeFault::Kill, 4_000),
        cut_links(9_300, &[2], &[5], 1_000),
        cut_links(9_300, &[4], &[1], 1_000),
        send_put(2, "first"),
        send_put(4, "second"),
        inject_fault(9_450, &[1, 3], NodeFault::Kill, 2_000),
        inject_fault(9_450, &[2, 4], NodeFault::Kill, 20_000),
        send_reads(21_000..21_020, 5),
    ];
    let counters =
        assert_last_request_is_answered(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert_ne!(counters.get_count("donor_behind"), 0);
}

/// Node 3 is slow, so it is unnamed and has no copy of the epoch in which node 4 has replaced node 2. It does not
/// monitor node 4, and so must not rely on it as a voter.
#[test]
fn slow_member_catches_up_at_once_when_a_voter_is_lost() {
    let stalls = (START_MS..10_000).step_by(400);
    let script = [
        stalls
            .flat_map(|time_ms| create_script(time_ms, Action::Stop(NodeId(3), 300_000)))
            .collect(),
        create_script(8_000, Action::AddNode),
        create_script(11_000, Action::DeclareLost(NodeId(4))),
        send_reads(14_000..14_020, 1),
    ];
    let counters = assert_last_request_is_answered(Scenario {
        duration_us: 19_000_000,
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 3],
        initial_node_count: 3,
        ..Scenario::from_script(LEADER, script.concat())
    });
    assert_ne!(counters.get_count("node_slow"), 0);
    assert_ne!(counters.get_count("sim_node_lost"), 0);
}

/// Node 3 is slow throughout, and misses the switches of two verifications. After the fault, no switch ends without it.
#[test]
fn slow_member_catches_up_if_a_voter_reboots_or_the_voters_are_partitioned() {
    let reboot = inject_fault(14_000, &[1], NodeFault::PowerLoss, 100);
    for fault in [reboot, cut_links(14_000, &[1, 2], &[1, 2], 16_000)] {
        let stalls = (START_MS..30_000).step_by(500);
        let script = [
            stalls
                .flat_map(|time_ms| create_script(time_ms, Action::Stop(NodeId(3), 250_000)))
                .collect(),
            (7_000..12_000).step_by(500).flat_map(|time_ms| send_puts(time_ms, &[1], 1)).collect(),
            send_command(8_000, 1, ConfigCommand::Verify),
            send_command(10_000, 1, ConfigCommand::Verify),
            fault,
            send_reads(22_000..22_001, 2),
        ];
        let counters = assert_last_request_is_answered(Scenario {
            duration_us: 30_000_000,
            replica_count: 3,
            machine_regions: vec![0, 1, 2],
            initial_node_count: 3,
            ..create_idle_scenario(LEADER, &script)
        });
        assert_ne!(counters.get_count("node_slow"), 0);
    }
}

/// Node 3 is lost. The other two choose a closing, and one of them is killed before it has opened the successor. A copy
/// would take 100 s.
fn check_late_member(create_faults: impl Fn(u32) -> Script) {
    let mut retained_count = 0;
    for (kill_ms, node) in
        (5_000..5_200).step_by(8).flat_map(|kill_ms| [(kill_ms, 1), (kill_ms, 2)])
    {
        let puts = ["a", "b", "c", "d"].into_iter().zip((4_400..).step_by(100));
        let script = [
            create_script(1_000, Action::DeclareLost(NodeId(3))),
            puts.flat_map(|(key, time_ms)| send_put(time_ms, 1, key, 150_000)).collect(),
            send_command(5_000, 1, ConfigCommand::Verify),
            inject_fault(kill_ms, &[node], NodeFault::Kill, 7_000),
            create_faults(3 - node),
        ];
        let mut scenario = Scenario {
            replica_count: 3,
            machine_regions: vec![0, 1, 2],
            initial_node_count: 3,
            ..create_idle_scenario(LEADER, &script)
        };
        scenario.settings.transfer_bytes_per_s = 5_000;
        retained_count += assert_passes(scenario).get_count("closed_epoch_retained");
    }
    assert_ne!(retained_count, 0);
}

#[test]
fn member_that_returns_late_opens_a_stalled_epoch_from_its_closing() {
    check_late_member(|_| Script::new());
}

/// An expected failure: a reboot drops the closed log, so the range waits for the copy.
#[test]
#[should_panic(expected = "Liveness at")]
fn member_that_returns_late_needs_no_copy_after_a_reboot_of_its_peer() {
    check_late_member(|peer| inject_fault(9_000, &[peer], NodeFault::PowerLoss, 100));
}

/// One job per range would take about twice the interval.
#[test]
fn slow_worker_hashes_many_ranges_between_two_verifications() {
    let keys = (1..100).map(|index| format!("key-{index:02}").into()).collect();
    let verifications =
        [4_000, 12_000, 20_000].map(|time_ms| send_command(time_ms, 1, ConfigCommand::Verify));
    let script = [
        send_command(START_MS, 1, ConfigCommand::Split { keys, reason: "test".into() }),
        verifications.concat(),
    ];
    let scenario = Scenario { max_job_us: 1_500_000, ..create_idle_scenario(LEADER, &script) };
    let counters = run_passing_scenario(scenario).load_counters;
    assert!(counters.get_count("sim_cause_verification") >= 200);
    assert_eq!(counters.get_count("digest_superseded"), 0);
}

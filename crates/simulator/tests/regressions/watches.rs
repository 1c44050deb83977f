//! Watches across purges, splits, moves, state transfers and lagging replicas. The simulator checks each event too.

use epochkv_consensus::{NodeId, Pin, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation, Transaction, TransactionOperation};
use epochkv_node::{ClusterVersion, Request};
use epochkv_simulator::WatchAction::{
    self, Check, Connect, Continue, Create, Disconnect, Pause, PollOnce,
};
use epochkv_simulator::{Action, Counters, Mirror, NodeFault, Scenario};

use super::scripts::*;

const PROTOCOLS: [PinnedProtocol; 3] =
    [LEADER, PinnedProtocol::Dependency, PinnedProtocol::Timestamp];

fn script_watcher(steps: impl IntoIterator<Item = (u64, WatchAction)>) -> Script {
    steps
        .into_iter()
        .flat_map(|(time_ms, action)| create_script(time_ms, Action::Watch(action)))
        .collect()
}

/// Watches `prefix` through `node` from [`START_MS`] on, and then takes `steps`.
fn start_watcher<const N: usize>(
    prefix: &'static str,
    node: u32,
    steps: [(u64, WatchAction); N],
) -> Script {
    script_watcher(
        [(START_MS, Create(prefix)), (START_MS, Connect(NodeId(node)))].into_iter().chain(steps),
    )
}

fn create_put(value_size: usize) -> Operation {
    let value = vec![b'v'; value_size].into();
    Operation::Put { value, condition: Condition::Always, returns_previous: false }
}

fn send_write(time_ms: u64, key: impl Into<String>, operation: Operation) -> Script {
    let command = Command {
        key: key.into().into(),
        request_id: format!("write-{time_ms}").into(),
        operation,
    };
    create_script(time_ms, Action::Send(NodeId(2), Request::Write(command)))
}

fn send_delete(time_ms: u64, key: impl Into<String>) -> Script {
    send_write(time_ms, key, Operation::Delete { condition: Condition::Always })
}

/// Writes `count` keys below `a/`, each once.
fn send_new_keys(start_ms: u64, interval_ms: u64, count: u64, value_size: usize) -> Script {
    let send_one = |index| {
        send_write(start_ms + interval_ms * index, format!("a/{index:03}"), create_put(value_size))
    };
    (0..count).flat_map(send_one).collect()
}

/// Makes the ranges purge their tombstones during 5 s.
fn force_purges(time_ms: u64) -> Script {
    let report =
        |time_ms, is_full| create_script(time_ms, Action::ReportDiskFull(NodeId(5), is_full));
    [report(time_ms, true), report(time_ms + 5_000, false)].concat()
}

#[track_caller]
fn run_script(protocol: PinnedProtocol, script: &[Script]) -> Counters {
    let mut scenario = create_idle_scenario(protocol, script);
    scenario.settings.horizon_interval_ms = 1_000;
    run_passing_scenario(scenario).load_counters
}

#[test]
fn deletion_at_the_cursor_arrives_or_the_cursor_has_expired() {
    for has_purge in [false, true] {
        let script = [
            send_write(2_100, "a/1", create_put(1)),
            send_delete(6_001, "a/1"),
            if has_purge { force_purges(7_000) } else { Vec::new() },
            start_watcher(
                "a/",
                1,
                [
                    (6_000, Check(|keys| keys.find_state("a/1") == Some((1, true)))),
                    (6_000, Disconnect),
                    (13_000, Connect(NodeId(3))),
                    (14_000, Check(|keys| keys.get_key_count() == 0)),
                ],
            ),
        ];
        assert_eq!(
            run_script(LEADER, &script).get_count("sim_watch_expired"),
            u64::from(has_purge)
        );
    }
}

#[test]
fn idle_prefix_beside_deletions_resumes_after_a_purge() {
    let write_and_delete = |index: u64| {
        let (time_ms, key) = (2_500 + 100 * index, format!("b/{index}"));
        [send_write(time_ms, &key, create_put(1)), send_delete(time_ms + 50, key)].concat()
    };
    let script = [
        (0..40).flat_map(write_and_delete).collect(),
        force_purges(7_000),
        send_write(18_500, "a/1", create_put(1)),
        start_watcher(
            "a/",
            1,
            [
                (18_000, Disconnect),
                (19_000, Connect(NodeId(3))),
                (20_000, Check(|keys| keys.get_key_count() == 1)),
            ],
        ),
    ];
    let counters = run_script(LEADER, &script);
    assert_ne!(counters.get_count("sim_cause_purge"), 0);
    assert_eq!(counters.get_count("sim_watch_expired"), 0);
}

#[test]
fn watch_on_an_isolated_node_fails_and_has_every_key_after_the_state_transfer() {
    for protocol in PROTOCOLS {
        let script = [
            send_new_keys(2_500, 200, 60, 1),
            inject_fault(3_000, &[1], NodeFault::Isolation, 10_000),
            start_watcher("a/", 1, [(18_000, Check(|keys| keys.get_key_count() == 60))]),
        ];
        let counters = run_script(protocol, &script);
        assert_ne!(counters.get_count("image_installed"), 0);
        assert_ne!(counters.get_count("watch_unavailable"), 0);
    }
}

#[test]
fn no_cursor_passes_a_queued_change() {
    // The queue spans several updates and horizons.
    for poll_count in 1..5 {
        let script = [
            send_new_keys(3_100, 200, 40, 60_000),
            start_watcher(
                "a/",
                1,
                [
                    (3_000, Pause),
                    (14_900, Check(|keys| keys.get_key_count() < 40)),
                    (15_000, Connect(NodeId(3))),
                    (16_000, Check(|keys| keys.get_key_count() == 40)),
                ],
            ),
            script_watcher((0..poll_count).map(|index| (14_000 + 100 * index, PollOnce))),
        ];
        run_script(LEADER, &script);
    }
}

#[test]
fn resumed_watch_on_a_lagging_node_sends_nothing_older() {
    for protocol in PROTOCOLS {
        let delay_link =
            |node| create_script(3_000, Action::DelayLink(NodeId(node), NodeId(4), 300_000));
        let script = [
            [1, 2, 3, 5].into_iter().flat_map(delay_link).collect(),
            (0..100)
                .flat_map(|index| send_write(3_000 + 20 * index, "a/1", create_put(1)))
                .collect(),
            start_watcher(
                "a/",
                2,
                [
                    (4_500, Connect(NodeId(4))),
                    (8_000, Check(|keys| keys.find_state("a/1") == Some((100, true)))),
                ],
            ),
        ];
        assert_eq!(run_script(protocol, &script).get_count("sim_watch_caught_up"), 2);
    }
}

#[test]
fn switches_and_splits_skip_and_repeat_nothing() {
    for protocol in PROTOCOLS {
        let send_one = |index: u64| {
            send_write(3_000 + 10 * index, ["a/1", "a/3"][index as usize % 2], create_put(1))
        };
        let script = [
            (0..400).flat_map(send_one).collect(),
            send_command(3_500, 1, ConfigCommand::Verify),
            send_command(5_000, 1, create_split("a/2")),
            start_watcher(
                "a/",
                3,
                [(8_000, Check(|keys| keys.find_state("a/3") == Some((200, true))))],
            ),
        ];
        let counters = run_script(protocol, &script);
        assert_eq!(
            (counters.get_count("sim_cause_split"), counters.get_count("sim_watch_event")),
            (2, 400)
        );
    }
}

/// Writes `a/1` every 20 ms from 3 s to 9 s, and requires that a watcher at `node` has the last version at 16 s.
fn watch_busy_key(node: u32) -> Script {
    let is_complete = |keys: &Mirror| keys.find_state("a/1") == Some((300, true));
    let send_one = |index: u64| send_write(3_000 + 20 * index, "a/1", create_put(1));
    (0..300)
        .flat_map(send_one)
        .chain(start_watcher("a/", node, [(16_000, Check(is_complete))]))
        .collect()
}

#[track_caller]
fn assert_every_version_arrives(scenario: Scenario) -> Counters {
    let counters = run_passing_scenario(scenario).load_counters;
    for (name, expected) in [("watch_opened", 1), ("sim_watch_event", 300)] {
        assert_eq!(counters.get_count(name), expected, "{name}");
    }
    counters
}

/// Returns a scenario in which node 5 has no replica, and shares its region with node 6.
fn create_remote_scenario(script: &[Script]) -> Scenario {
    Scenario {
        initial_node_count: 6,
        machine_regions: vec![0, 1, 2, 3, 4, 4],
        ..create_idle_scenario(LEADER, script)
    }
}

/// Runs `fault` while node 5, which has no replica, watches a busy key through node 6.
#[track_caller]
fn assert_remote_watch_survives(fault: Script) -> Counters {
    let script = [watch_busy_key(5), fault];
    let counters = assert_every_version_arrives(create_remote_scenario(&script));
    assert_eq!(counters.get_count("sim_cause_move"), 0);
    counters
}

#[test]
fn paused_gateway_skips_no_version() {
    for duration_ms in [1_200, 4_000] {
        let pause = create_script(4_000, Action::Stop(NodeId(5), duration_ms * 1000));
        assert_ne!(assert_remote_watch_survives(pause).get_count("watch_message_dropped"), 0);
    }
}

#[test]
fn short_cut_between_gateway_and_source_skips_no_version() {
    for (sender, receiver) in [(5, 6), (6, 5)] {
        let counters =
            assert_remote_watch_survives(cut_links(4_000, &[sender], &[receiver], 1_200));
        assert_ne!(counters.get_count("watch_messages_retransmitted"), 0);
    }
}

#[test]
fn long_fault_of_the_gateway_or_its_link_ends_the_call_before_a_gap() {
    let faults = [
        inject_fault(4_000, &[5], NodeFault::Isolation, 3_000),
        cut_links(4_000, &[6], &[5], 3_000),
        create_script(4_000, Action::Stop(NodeId(5), 11_000_000)),
    ];
    for fault in faults {
        let is_complete = |keys: &Mirror| keys.find_state("a/1") == Some((300, true));
        let send_one = |index: u64| send_write(3_000 + 20 * index, "a/1", create_put(1));
        let watcher = start_watcher("a/", 5, [(22_000, Check(is_complete))]);
        let script = [(0..300).flat_map(send_one).collect(), watcher, fault];
        let counters = run_passing_scenario(create_remote_scenario(&script)).load_counters;
        assert_eq!(counters.get_count("sim_watch_gap"), 0);
    }
}

/// A switch leaves out one or both ends of the link, which then catch up by a copy.
#[test]
fn one_way_cut_between_members_ends_the_call_before_a_gap() {
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Dependency, PinnedProtocol::Timestamp]
    {
        let mut interruption_count = 0;
        for (sender, receiver) in [(1, 2), (2, 1)] {
            let create_scenario = |node| {
                let script =
                    [watch_busy_key(node), cut_links(4_000, &[sender], &[receiver], 3_500)];
                create_idle_scenario(protocol.clone(), &script)
            };
            for node in [1, 2] {
                let counters = run_passing_scenario(create_scenario(node)).load_counters;
                assert_eq!(counters.get_count("sim_watch_gap"), 0, "the call has skipped versions");
                interruption_count += counters.get_count("watch_interrupted");
            }
            assert_every_version_arrives(create_scenario(3));
        }
        assert_ne!(interruption_count, 0, "{protocol:?}");
    }
}

#[test]
fn large_value_for_many_watchers_skips_no_version_of_another_key() {
    let script = [
        (0..10).flat_map(|_| start_watcher("b", 5, [])).collect(),
        watch_busy_key(5),
        create_script(4_000, Action::StallBulkChannel(NodeId(5), 1_000_000)),
        send_write(4_101, "b", create_put(30_000)),
    ];
    let mut scenario = create_remote_scenario(&script);
    scenario.settings.max_watch_buffer_bytes = 400_000;
    let counters = run_passing_scenario(scenario).load_counters;
    assert_ne!(counters.get_count("watch_source_overflow"), 0);
    assert_eq!(counters.get_count("sim_watch_gap"), 0);
}

#[test]
fn congested_bulk_channel_skips_no_version() {
    assert_remote_watch_survives(create_script(
        4_000,
        Action::StallBulkChannel(NodeId(5), 5_000_000),
    ));
}

#[test]
fn quick_switches_behind_a_slow_link_skip_no_version() {
    // Node 3 announces later epochs to node 1, which still waits for the messages of node 2.
    let delay_link = |(sender, receiver)| {
        create_script(START_MS, Action::DelayLink(NodeId(sender), NodeId(receiver), 350_000))
    };
    for interval_ms in (60..=140).step_by(10) {
        let switch_twice = |index: u64| {
            let leader_region = Some(format!("region-{}", index % 3));
            let protocol = PinnedProtocol::MultiPaxos { leader_region };
            let pin = Some(Pin { protocol, is_strict: true, expires_at_ms: None });
            let time_ms = 3_500 + (interval_ms + 130) * index;
            [
                send_command(time_ms, 3, ConfigCommand::Pin { interval: Default::default(), pin }),
                send_command(time_ms + interval_ms, 3, ConfigCommand::Verify),
            ]
            .concat()
        };
        let script = [
            [(2, 1), (1, 2)].into_iter().flat_map(delay_link).collect(),
            (0..16).flat_map(switch_twice).collect(),
            (0..300).flat_map(|index| send_put(3_000 + 20 * index, 2, "b", 1)).collect(),
            watch_busy_key(1),
        ];
        assert_every_version_arrives(Scenario {
            replica_count: 3,
            initial_node_count: 3,
            machine_regions: vec![0, 1, 2],
            delays_us: [[3_000; 5]; 5],
            ..create_idle_scenario(LEADER, &script)
        });
    }
}

#[test]
fn short_loss_of_the_majority_skips_no_version() {
    // Nodes 3 to 5 stop together, so no switch can leave out the source.
    let pause = |node| create_script(4_000, Action::Stop(NodeId(node), 1_500_000));
    let script = [(3..=5).flat_map(pause).collect(), watch_busy_key(1)];
    assert_every_version_arrives(create_idle_scenario(pin_leader_to_node_1(), &script));
}

#[test]
fn first_write_after_the_cursor_arrives_across_a_split() {
    let script = [
        send_write(6_000, "a/3", create_put(1)),
        send_command(6_001, 1, create_split("a/2")),
        send_write(9_000, "a/4", create_put(1)),
        start_watcher(
            "a/",
            1,
            [
                (6_000, Disconnect),
                (14_000, Connect(NodeId(3))),
                (15_000, Check(|keys| keys.get_key_count() == 2)),
            ],
        ),
    ];
    assert_eq!(run_script(LEADER, &script).get_count("sim_cause_split"), 2);
}

#[test]
fn watch_follows_a_move_and_the_loss_of_its_sources_region() {
    let script = [
        create_script(START_MS, Action::AddNode),
        drain_node(4_000, 5),
        inject_fault(12_000, &[6], NodeFault::Kill, 8_000),
        send_new_keys(2_500, 100, 130, 1),
        start_watcher("a/", 5, [(17_000, Check(|keys| keys.get_key_count() == 130))]),
    ];
    let scenario = Scenario {
        machine_regions: vec![0, 1, 2, 3, 4, 4],
        ..create_idle_scenario(LEADER, &script)
    };
    let counters = run_passing_scenario(scenario).load_counters;
    // The move leaves the call open, and the end of the session ends it.
    for (name, expected) in
        [("watch_opened", 2), ("watch_session_failed", 1), ("watch_unavailable", 1)]
    {
        assert_eq!(counters.get_count(name), expected, "{name}");
    }
}

/// Writes `a/1` and `a/3`, in two ranges, in a transaction at 4 s that does not drain for several seconds.
fn send_undrained_transaction() -> Script {
    let create_operation = |key: &'static str| TransactionOperation {
        key: key.into(),
        operation: create_put(1),
        is_required: true,
    };
    let operations = ["a/1", "a/3"].map(create_operation).into();
    let transaction =
        Transaction { request_id: "booking".into(), operations, returns_values: false };
    [
        send_command(START_MS, 1, create_split("a/2")),
        (1..=5)
            .flat_map(|node| create_script(3_900, Action::PauseDraining(NodeId(node))))
            .collect(),
        create_script(4_000, Action::SendOnce(NodeId(2), Request::Transaction(transaction))),
    ]
    .concat()
}

#[test]
fn watch_catches_up_only_with_an_acknowledged_transaction() {
    for has_split in [false, true] {
        let script = [
            send_undrained_transaction(),
            send_write(3_000, "a/4", create_put(1)),
            if has_split { send_command(7_500, 1, create_split("a/25")) } else { Vec::new() },
            script_watcher([
                (6_000, Create("a/")),
                (6_000, Connect(NodeId(1))),
                (7_000, Check(|keys| keys.get_key_count() == 1)),
                (21_000, Check(|keys| keys.caught_up_key_count == Some(3))),
            ]),
        ];
        run_script(LEADER, &script);
    }
}

#[test]
fn progress_does_not_pass_a_transaction_that_has_not_drained() {
    let script = [
        send_undrained_transaction(),
        start_watcher(
            "a/",
            1,
            [
                (11_000, Check(|keys| keys.get_key_count() == 0)),
                (11_000, Disconnect),
                (20_000, Connect(NodeId(3))),
                (21_000, Check(|keys| keys.get_key_count() == 2)),
            ],
        ),
    ];
    run_script(LEADER, &script);
}

#[test]
fn paused_watcher_falls_behind_and_then_gets_every_key() {
    let script = [
        send_new_keys(3_100, 50, 100, 10_000),
        create_script(
            9_000,
            Action::CheckStatus(NodeId(1), |status| status.watches.buffered_bytes == 0),
        ),
        start_watcher(
            "a/",
            1,
            [
                (3_000, Pause),
                (10_000, Continue),
                (12_000, Check(|keys| keys.get_key_count() == 100)),
            ],
        ),
    ];
    let mut scenario = create_idle_scenario(LEADER, &script);
    scenario.settings.max_watch_buffer_bytes = 200_000;
    assert_eq!(run_passing_scenario(scenario).load_counters.get_count("watch_fell_behind"), 1);
}

#[test]
fn cursor_is_small_although_each_range_has_skipped_another_idle_time() {
    let keys = Vec::from_iter((1..8).map(|index| format!("a/{index:03}").into()));
    let script = [
        send_command(START_MS, 1, ConfigCommand::Split { keys, reason: "test".into() }),
        send_new_keys(5_000, 40_000, 8, 1),
        inject_fault(330_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 1_000),
        send_write(353_000, "a/0001", create_put(1)),
        script_watcher([
            (340_000, Create("a/")),
            (340_000, Connect(NodeId(1))),
            (340_400, Check(|keys| keys.get_key_count() == 8)),
            // The first cursor has at most one run of 10 bytes per range.
            (340_400, Check(|keys| keys.get_cursor_size() < 30 + 8 * 10)),
            (341_000, Check(|keys| keys.get_cursor_size() < 30)),
            (352_000, Check(|keys| keys.get_cursor_size() < 30)),
            (352_000, Disconnect),
            (365_000, Connect(NodeId(2))),
            (366_000, Check(|keys| keys.get_key_count() == 9)),
        ]),
    ];
    let counters = run_script(LEADER, &script);
    assert_eq!(
        (counters.get_count("sim_watch_event"), counters.get_count("watch_offset_raised")),
        (9, 8)
    );
}

/// Format 1 names no boot, so such a cursor would outlive a return to disk snapshots.
#[test]
fn call_from_below_version_6_names_a_boot_after_the_rise() {
    for node in 1..=3 {
        let steps = [
            (3_000, Check(|keys| keys.find_cursor_format() == Some(1))),
            (60_000, Check(|keys| keys.find_cursor_format() == Some(2))),
        ];
        run_passing_scenario(Scenario {
            is_upgrade: true,
            genesis_version: ClusterVersion::V5,
            upgrade_start_us: 3_000_000,
            ..create_idle_scenario(LEADER, &[start_watcher("a/", node, steps)])
        });
    }
}

/// A checkpoint logs the cluster version at its end, so a start can replay a closing before it knows that version.
#[test]
fn cursor_outlasts_a_switch_during_a_checkpoint_and_a_restart() {
    for start_ms in (4_400..5_000).step_by(50) {
        let script = [
            (0..21).flat_map(|index| send_put(start_ms + index, 2, "b", 2_000)).collect(),
            inject_fault(5_000, &[1], NodeFault::Kill, 12_000),
            inject_fault(9_000, &[2], NodeFault::Kill, 100),
            start_watcher(
                "a/",
                1,
                [(4_900, Disconnect), (13_000, Connect(NodeId(2))), (15_000, Continue)],
            ),
        ];
        let mut scenario = create_idle_scenario(LEADER, &script);
        (scenario.settings.max_log_bytes, scenario.max_job_us) = (40_000, 1_500_000);
        assert_eq!(
            run_passing_scenario(scenario).load_counters.get_count("sim_watch_caught_up"),
            2
        );
    }
}

#[test]
fn listing_that_outlasts_a_purge_of_unlisted_keys_resumes() {
    // The first grant ends within the large values, before `b/1`.
    let script = [
        send_new_keys(START_MS, 10, 100, 60_000),
        send_command(START_MS, 1, create_split("b")),
        send_write(3_500, "b/1", create_put(1)),
        send_delete(6_000, "b/1"),
        send_write(6_500, "b/2", create_put(1)),
        force_purges(8_000),
        script_watcher([
            (5_000, Create("")),
            (5_000, Connect(NodeId(1))),
            (5_000, Pause),
            (20_000, PollOnce),
            (20_100, PollOnce),
            (20_200, PollOnce),
            (20_300, PollOnce),
            (20_400, PollOnce),
            (20_500, Check(|keys| keys.get_key_count() < 100)),
            (20_500, Connect(NodeId(2))),
            (
                23_000,
                Check(|keys| {
                    (0..100).all(|index| {
                        keys.find_state(&format!("a/{index:03}")).is_some_and(|state| state.1)
                    })
                }),
            ),
            (23_000, Check(|keys| keys.find_state("b/2").is_some_and(|state| state.1))),
            (23_000, Check(|keys| keys.find_state("b/1").is_none_or(|state| !state.1))),
        ]),
    ];
    let counters = run_script(LEADER, &script);
    assert_ne!(counters.get_count("sim_cause_purge"), 0);
    assert_eq!(counters.get_count("sim_watch_expired"), 0);
}

#[test]
fn interrupted_catch_up_keeps_the_position_of_its_unscanned_keys() {
    let script = [
        send_write(START_MS, "a/last", create_put(1)),
        send_delete(4_000, "a/last"),
        send_new_keys(4_100, 10, 100, 60_000),
        start_watcher(
            "a/",
            1,
            [
                (3_000, Disconnect),
                (8_000, Connect(NodeId(1))),
                (8_000, Pause),
                (15_000, Check(|keys| keys.find_state("a/last") == Some((1, true)))),
                (15_000, Connect(NodeId(2))),
                (17_000, Check(|keys| keys.find_state("a/last") == Some((2, false)))),
            ],
        ),
        script_watcher((0..7).map(|index| (14_000 + 100 * index, PollOnce))),
    ];
    run_script(LEADER, &script);
}

#[test]
fn event_waits_for_the_sync_of_its_commit() {
    // The proposal has left before the stall. Only its origin learns that the fast path has committed it.
    let script = [
        send_write(3_000, "a/1", create_put(1)),
        inject_fault(3_012, &[2], NodeFault::DiskStall, 200),
        start_watcher(
            "a/",
            2,
            [
                (3_150, Check(|keys| keys.get_key_count() == 0)),
                (6_000, Check(|keys| keys.get_key_count() == 1)),
            ],
        ),
    ];
    run_script(PinnedProtocol::Dependency, &script);
}

#[test]
fn oversized_range_keeps_the_tombstones_of_a_young_cursor() {
    let restore_tombstone = |index: u64| {
        let tombstone = epochkv_kv::RestoredRecord::Key { value: None, version: 10 };
        let key = format!("a/{index:03}{}", "x".repeat(1_000));
        send_write(4_000 + 10 * index, key, Operation::Restore(Box::new(tombstone)))
    };
    let script = [
        (0..200).flat_map(restore_tombstone).collect(),
        start_watcher(
            "a/",
            1,
            [(3_000, Disconnect), (15_000, Connect(NodeId(3))), (16_000, Continue)],
        ),
    ];
    let mut scenario = create_idle_scenario(LEADER, &script);
    (scenario.settings.horizon_interval_ms, scenario.settings.max_range_bytes) = (1_000, 100_000);
    let counters = run_passing_scenario(scenario).load_counters;
    assert_eq!(counters.get_count("sim_watch_expired"), 0);
    assert_ne!(counters.get_count("sim_cause_split"), 0);
}

/// Two ranges have disjoint members. A watch of both resumes while the one at `stalled_index` has no majority, and must deliver
/// a write of the other.
fn resume_watch_beside_stalled_range(stalled_index: usize) {
    const KEYS: [&str; 2] = ["a/1", "a/3"];
    let keys = ["a/2", "b"].map(Into::into).into();
    let split = send_command(100, 2, ConfigCommand::Split { keys, reason: "test".into() });
    let record_epochs = create_script(7_000, Action::RecordAllEpochs);
    let epochs = run_passing_scenario(create_ten_node_scenario(&[split.clone(), record_epochs]))
        .recorded_epochs;
    let list_members =
        |index: usize| Vec::from_iter(epochs[index].members.iter().map(|member| member.node.0));
    let (stalled_nodes, gateway) =
        (list_members(stalled_index), list_members(1 - stalled_index)[0]);
    assert!(!stalled_nodes.contains(&gateway), "{epochs:#?}");
    let script = [
        split,
        inject_fault(8_000, &stalled_nodes[..3], NodeFault::Kill, 12_000),
        send_put(9_000, gateway, KEYS[1 - stalled_index], 1),
        start_watcher(
            "a/",
            gateway,
            [
                (7_000, Disconnect),
                (10_000, Connect(NodeId(gateway))),
                (19_000, Check(|keys| keys.get_key_count() == 1)),
            ],
        ),
    ];
    assert_last_request_is_answered(create_ten_node_scenario(&script));
}

#[test]
fn resumed_watch_delivers_its_first_range_while_another_has_no_majority() {
    resume_watch_beside_stalled_range(1);
}

/// An expected failure: only the source of the first key reports the boots that show the cursor to be of this history.
#[test]
#[should_panic(expected = "the watcher has the unexpected versions []")]
fn resumed_watch_delivers_another_range_while_its_first_has_no_majority() {
    resume_watch_beside_stalled_range(0);
}

//! Deadlines and holds through switches, restarts, stalls, wrong clocks and full nodes.

use std::ops::Range;

use bytes::Bytes;
use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{
    Command, Condition, Expiry, ExpiryCondition, HoldAction, HoldLeg, HoldRequest,
    LifetimeOperation, Operation, ReadResult, WriteStatus, parse_counter,
};
use epochkv_node::{Request, Response};
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario, TransactionKind};

use super::scripts::*;

pub(super) const PROTOCOLS: [PinnedProtocol; 3] =
    [LEADER, PinnedProtocol::Timestamp, PinnedProtocol::Dependency];
pub(super) const CAPACITY: i64 = 10_000;
const POLL_INTERVAL_MS: u64 = 100;
/// When the first key or hold gets its deadline. The legs exist by then, and have their own range.
pub(super) const CREATION_MS: u64 = 5_000;

fn send_request(time_ms: u64, node: u32, request: Request) -> Script {
    create_script(time_ms, Action::Send(NodeId(node), request))
}

pub(super) fn send_write(
    time_ms: u64,
    key: &'static str,
    operation: impl Into<Operation>,
) -> Script {
    let request_id = format!("write-{key}-{time_ms}").into();
    send_request(
        time_ms,
        5,
        Request::Write(Command { key: key.into(), request_id, operation: operation.into() }),
    )
}

pub(super) fn send_expiring_put(time_ms: u64, expiry: Expiry) -> Script {
    let (value, condition) = ("1".into(), Condition::Always);
    send_write(
        time_ms,
        "lock",
        LifetimeOperation::Put { value, condition, returns_previous: false, expiry },
    )
}

pub(super) fn send_hold_request(
    time_ms: u64,
    index: u64,
    request_id: &str,
    action: HoldAction,
) -> Script {
    let (key, request_id) =
        (format!("hold/{index}").into(), format!("{request_id}-{index}").into());
    send_request(time_ms, 5, Request::Hold(HoldRequest { key, request_id, action }.into(), None))
}

/// Creates the hold with the ID `create-{index}`.
pub(super) fn create_hold(time_ms: u64, index: u64, ttl_ms: u64) -> Script {
    let legs = ["leg/1", "leg/2"].map(|key| HoldLeg { key: key.into(), amount: 2 }).into();
    send_hold_request(time_ms, index, "create", HoldAction::Create { legs, ttl_ms })
}

fn get_first_hold_id() -> Bytes {
    "create-0".into()
}

pub(super) fn poll_key(key: &'static str, times_ms: Range<u64>) -> Script {
    let times_ms = times_ms.step_by(POLL_INTERVAL_MS as usize);
    times_ms.flat_map(|time_ms| send_request(time_ms + 1, 5, Request::Get(key.into()))).collect()
}

pub(super) fn run_script(protocol: PinnedProtocol, parts: &[Script]) -> RunReport {
    run_passing_scenario(create_leg_scenario(protocol, parts))
}

/// Returns a scenario that runs `parts` after the creation of two legs.
pub(super) fn create_leg_scenario(protocol: PinnedProtocol, parts: &[Script]) -> Scenario {
    let add_capacity = Operation::Add { delta: CAPACITY, min: None, max: None, if_present: false };
    let preparation = [
        send_command(START_MS, 5, create_split("leg")),
        send_write(START_MS + 1_500, "leg/1", add_capacity.clone()),
        send_write(START_MS + 1_500, "leg/2", add_capacity),
    ];
    let scenario = create_idle_scenario(protocol, &[preparation.concat(), parts.concat()]);
    // The simulator's own reads then recognize a hold.
    Scenario { transactions: vec![TransactionKind::Hold], ..scenario }
}

/// Returns the answered reads, each with the time of its answer.
fn list_reads(report: &RunReport) -> Vec<(u64, &ReadResult)> {
    let calls = report.scripted_requests.iter().zip(&report.scripted_responses);
    let reads = calls.filter_map(|(request, response)| match response {
        Some(Response::Get(state)) => Some(((request.time_us + request.latency_us?) / 1000, state)),
        _ => None,
    });
    reads.collect()
}

fn list_hold_statuses(report: &RunReport) -> Vec<WriteStatus> {
    let statuses = report.scripted_responses.iter().filter_map(|response| match response {
        Some(Response::Hold(result)) => Some(result.status),
        _ => None,
    });
    statuses.collect()
}

/// Asserts that the reads have the value `expected` from a time within `times_ms` on, and not before it.
#[track_caller]
pub(super) fn assert_change_time(report: &RunReport, expected: Option<i64>, times_ms: Range<u64>) {
    let reads = list_reads(report);
    let has_changed = |(_, state): &(u64, &ReadResult)| {
        state.value.as_deref().and_then(parse_counter) == expected
    };
    let index = reads
        .iter()
        .position(has_changed)
        .unwrap_or_else(|| panic!("Liveness at the end: the last read is {:?}", reads.last()));
    assert!(
        times_ms.contains(&reads[index].0),
        "Response at {} ms: the change is outside {times_ms:?}",
        reads[index].0
    );
    assert!(reads[index..].iter().all(has_changed), "{:?}", &reads[index..]);
}

#[test]
fn hold_ends_at_its_time_through_switches() {
    for protocol in PROTOCOLS {
        // A verification opens a new epoch in every range.
        let switches = (CREATION_MS + 1_000..18_000)
            .step_by(3_000)
            .flat_map(|time_ms| send_command(time_ms, 5, ConfigCommand::Verify));
        let script = [
            create_hold(CREATION_MS, 0, 10_000),
            switches.collect(),
            poll_key("leg/1", 6_000..18_000),
        ];
        assert_change_time(&run_script(protocol, &script), Some(CAPACITY), 15_000..16_000);
    }
}

#[test]
fn hold_ends_at_its_time_through_restarts() {
    for protocol in PROTOCOLS {
        let restarts = (1..=3).flat_map(|node| {
            inject_fault(
                CREATION_MS + 3_000 * u64::from(node) - 1_500,
                &[node],
                NodeFault::PowerLoss,
                500,
            )
        });
        let script = [
            create_hold(CREATION_MS, 0, 10_000),
            restarts.collect(),
            poll_key("leg/1", 6_000..18_000),
        ];
        assert_change_time(&run_script(protocol, &script), Some(CAPACITY), 15_000..16_000);
    }
}

#[test]
fn idle_cluster_expires_keys_and_holds_after_a_restart_of_all_nodes() {
    let script = [
        create_hold(CREATION_MS, 0, 10_000),
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(10_000)),
        inject_fault(7_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 500),
        poll_key("leg/2", 15_600..15_700),
    ];
    let report = run_script(LEADER, &script);
    assert_change_time(&report, Some(CAPACITY), 15_000..16_000);
    assert_eq!(
        ["hold_expired", "key_expired"].map(|name| report.load_counters.get_count(name)),
        [1, 1]
    );
}

#[test]
fn delayed_expiry_leaves_an_extended_hold() {
    let mut ineffective_count = 0;
    for stalled_node in 1..=4 {
        let holds = (0..16).flat_map(|index| {
            let extension =
                HoldAction::Extend { hold_id: format!("create-{index}").into(), ttl_ms: 8_000 };
            [
                create_hold(CREATION_MS, index, 3_000),
                send_hold_request(7_990, index, "extend", extension),
            ]
            .concat()
        });
        let delays = (1..=5).filter(|&node| node != stalled_node).flat_map(|node| {
            let set_delay = |time_ms, delay_us| {
                create_script(
                    time_ms,
                    Action::DelayLink(NodeId(node), NodeId(stalled_node), delay_us),
                )
            };
            [set_delay(7_900, 500_000), set_delay(9_000, 0)].concat()
        });
        let stall = inject_fault(7_950, &[stalled_node], NodeFault::DiskStall, 900);
        let report = run_script(
            LEADER,
            &[holds.collect(), delays.collect(), stall, poll_key("leg/1", 6_000..18_000)],
        );
        let extended_count = list_hold_statuses(&report)[16..]
            .iter()
            .filter(|&&status| status == WriteStatus::Applied)
            .count();
        assert_ne!(extended_count, 0);
        let reads = list_reads(&report);
        let (_, state) = reads.iter().rfind(|(time_ms, _)| *time_ms < 15_990).unwrap();
        assert_eq!(
            state.value.as_deref().and_then(parse_counter),
            Some(CAPACITY - 2 * extended_count as i64)
        );
        // Behind the leader every replica gets the extensions late, which it cannot tell from a pause of their origin.
        let leader_delay_ms = if stalled_node == 1 { 500 } else { 0 };
        assert_change_time(&report, Some(CAPACITY), 15_990..17_000 + leader_delay_ms);
        ineffective_count += report.load_counters.get_count("expiry_without_effect");
    }
    assert_ne!(ineffective_count, 0);
}

#[test]
fn holds_of_a_rush_return_their_units_once() {
    let holds = (0..300).flat_map(|index| create_hold(CREATION_MS + index, index, 3_000));
    let report =
        run_script(PinnedProtocol::Timestamp, &[holds.collect(), poll_key("leg/1", 6_000..11_000)]);
    assert_change_time(&report, Some(CAPACITY), 8_300..9_000);
    let counts =
        ["hold_expired", "expiry_without_effect"].map(|name| report.load_counters.get_count(name));
    assert_eq!(counts, [300, 0]);
}

#[test]
fn lost_expiry_is_repeated() {
    for protocol in PROTOCOLS {
        let holds = (0..16).flat_map(|index| create_hold(CREATION_MS, index, 3_000));
        // No range has a majority until each member has had its turn, and has failed.
        let partition = [
            cut_links(7_990, &[1, 2], &[3, 4, 5], 30_000),
            cut_links(7_990, &[3, 4], &[1, 2, 5], 30_000),
            cut_links(7_990, &[5], &[1, 2, 3, 4], 30_000),
        ];
        let report = run_script(
            protocol,
            &[holds.collect(), partition.concat(), poll_key("leg/1", 43_000..43_100)],
        );
        assert_change_time(&report, Some(CAPACITY), 43_000..44_000);
        assert_ne!(report.load_counters.get_count("expiry_failed"), 0);
    }
}

#[test]
fn pause_of_draining_delays_no_expiry() {
    let pauses = (1..=5)
        .flat_map(|node| create_script(CREATION_MS - 100, Action::PauseDraining(NodeId(node))));
    let script =
        [pauses.collect(), create_hold(CREATION_MS, 0, 2_000), poll_key("leg/1", 6_000..15_000)];
    let report = run_script(PinnedProtocol::Timestamp, &script);
    assert_change_time(&report, Some(CAPACITY), 7_000..7_500);
    assert_eq!(report.load_counters.get_count("expiry_without_effect"), 0);
}

/// Node 2 appends the holds 3 s late without a pause, and is responsible for the expiry of some.
#[test]
fn replica_behind_slow_links_extends_no_hold() {
    let holds = (0..16).flat_map(|index| create_hold(CREATION_MS, index, 10_000));
    let delays = [1, 3, 4, 5].into_iter().flat_map(|node| {
        let set_delay = |time_ms, delay_us| {
            create_script(time_ms, Action::DelayLink(NodeId(node), NodeId(2), delay_us))
        };
        [set_delay(CREATION_MS - 1, 3_000_000), set_delay(CREATION_MS + 1_000, 0)].concat()
    });
    let script = [holds.collect(), delays.collect(), poll_key("leg/1", 9_000..22_000)];
    let report = run_script(pin_leader_to_node_1(), &script);
    assert_change_time(&report, Some(CAPACITY), 15_000..16_000);
}

#[test]
fn retry_of_an_extension_restarts_no_duration() {
    let extension = HoldAction::Extend { hold_id: get_first_hold_id(), ttl_ms: 8_000 };
    for protocol in PROTOCOLS {
        for retry_ms in [10_000, 13_000] {
            let script = [
                create_hold(CREATION_MS, 0, 3_000),
                send_hold_request(6_000, 0, "extend", extension.clone()),
                send_hold_request(retry_ms, 0, "extend", extension.clone()),
                poll_key("leg/1", 7_000..24_000),
            ];
            let report = run_script(protocol.clone(), &script);
            assert_change_time(&report, Some(CAPACITY), 14_000..15_000);
        }
    }
}

#[test]
fn late_replica_keeps_the_deadline() {
    let script = [
        inject_fault(CREATION_MS - 1_000, &[2], NodeFault::Pause, 9_000),
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(10_000)),
        inject_fault(14_000, &[1], NodeFault::Kill, 5_000),
        poll_key("lock", 7_000..18_000),
    ];
    let report = run_script(pin_leader_to_node_1(), &script);
    assert_change_time(&report, None, 15_000..16_500);
    let deadlines = Vec::from_iter(
        list_reads(&report).iter().filter_map(|(_, state)| state.lifetime.find_deadline()),
    );
    assert!(
        deadlines.iter().all(|deadline| *deadline == deadlines[0] && deadline.ttl_ms == 10_000)
    );
}

/// Node 2 appends the holds 3 s after their creation, and is responsible for the expiry of some.
#[test]
fn replica_that_catches_up_after_a_pause_extends_no_hold() {
    for protocol in PROTOCOLS {
        let holds = (0..16).flat_map(|index| create_hold(CREATION_MS, index, 10_000));
        let pause = inject_fault(CREATION_MS - 1, &[2], NodeFault::Pause, 3_000);
        let report =
            run_script(protocol, &[pause, holds.collect(), poll_key("leg/1", 9_000..22_000)]);
        assert_change_time(&report, Some(CAPACITY), 15_000..16_500);
    }
}

#[test]
fn paused_replica_does_not_expire_a_persisted_key() {
    for paused_node in 1..=4 {
        let (expiry, condition) = (Expiry::Never, ExpiryCondition::Always);
        let script = [
            send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(4_000)),
            inject_fault(6_000, &[paused_node], NodeFault::Pause, 4_000),
            send_write(
                8_900,
                "lock",
                LifetimeOperation::SetExpiry { expiry, condition, returns_previous: false },
            ),
            create_script(16_000, Action::CheckValue("lock", "1")),
        ];
        run_script(PinnedProtocol::Timestamp, &script);
    }
}

#[test]
fn busy_counter_expires() {
    let increment = Operation::Add { delta: 1, min: None, max: None, if_present: true };
    let increments = (5_100..9_000)
        .step_by(10)
        .flat_map(|time_ms| send_write(time_ms, "lock", increment.clone()));
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(3_000)),
        increments.collect(),
        poll_key("lock", 6_000..9_000),
    ];
    assert_change_time(&run_script(PinnedProtocol::Timestamp, &script), None, 8_000..8_300);
}

#[test]
fn minority_of_wrong_clocks_changes_no_deadline() {
    for offset_ms in [-3_600_000, -10_000, 10_000, 3_600_000] {
        // Node 5 takes the requests, more than 5 s after the step of its clock.
        let offsets = [1, 5]
            .map(|node| create_script(START_MS, Action::SetWallOffset(NodeId(node), offset_ms)));
        let holds = (0..16).flat_map(|index| create_hold(8_000, index, 3_000));
        let script = [offsets.concat(), holds.collect(), poll_key("leg/1", 9_000..13_000)];
        let report = run_script(LEADER, &script);
        assert_change_time(&report, Some(CAPACITY), 11_000..11_700);
        let reads = list_reads(&report);
        assert!(
            reads.iter().all(|(time_ms, state)| *time_ms >= 11_000 || *state == reads[0].1),
            "Response at an early time: {reads:?}"
        );
    }
}

/// Node 5 takes the requests 3 s after the step of its clock.
#[test]
fn recent_clock_step_changes_no_deadline() {
    let run_with_offset = |offset_ms| {
        let offsets = [1, 5]
            .map(|node| create_script(START_MS, Action::SetWallOffset(NodeId(node), offset_ms)));
        let holds = (0..16).flat_map(|index| create_hold(CREATION_MS, index, 3_000));
        run_script(LEADER, &[offsets.concat(), holds.collect(), poll_key("leg/1", 6_000..20_000)])
    };
    for offset_ms in [-3_600_000, -10_000, 10_000, 3_600_000] {
        let report = run_with_offset(offset_ms);
        assert_change_time(&report, Some(CAPACITY), 8_000..8_700);
        for (time_ms, state) in list_reads(&report).iter().filter(|(time_ms, _)| *time_ms < 8_000) {
            let counter = state.value.as_deref().and_then(parse_counter);
            assert_eq!(counter, Some(CAPACITY - 2 * 16), "Response at {time_ms} ms");
        }
    }
}

#[test]
fn fast_clock_in_a_bare_majority_extends_no_deadline() {
    // Each has its own request ID, because the simulator's clients cancel some refused ones.
    let retries = (6_000..14_000).step_by(500).flat_map(|time_ms| {
        let (value, condition, expiry) =
            ("1".into(), Condition::Absent, Expiry::from_ttl_ms(12_000));
        send_write(
            time_ms,
            "lock",
            LifetimeOperation::Put { value, condition, returns_previous: false, expiry },
        )
    });
    let script = [
        create_script(START_MS, Action::SetWallOffset(NodeId(3), 3_600_000)),
        inject_fault(CREATION_MS, &[1, 2], NodeFault::Kill, 7_000),
        inject_fault(CREATION_MS, &[3, 4, 5], NodeFault::Kill, 500),
        retries.collect(),
        poll_key("lock", 17_000..29_000),
    ];
    assert_change_time(&run_script(LEADER, &script), None, 18_000..28_500);
}

#[test]
fn stopped_monotonic_clock_shortens_no_deadline() {
    for stop_ms in [2_500, 20_000] {
        let put_ms = CREATION_MS + stop_ms + 1;
        let retries = (0..=6_000).step_by(500).flat_map(|delay_ms| {
            let mut put = send_expiring_put(put_ms, Expiry::from_ttl_ms(10_000));
            put[0].0 += delay_ms * 1000;
            put
        });
        let script = [
            inject_fault(CREATION_MS, &[5], NodeFault::Freeze, stop_ms),
            retries.collect(),
            poll_key("lock", put_ms + 7_000..put_ms + 18_000),
        ];
        assert_change_time(&run_script(LEADER, &script), None, put_ms + 10_000..put_ms + 17_000);
    }
}

/// The replicas' measurements would hide an early deadline from the other tests.
#[test]
fn origin_with_one_wrong_clock_sets_a_deadline_that_needs_no_correction() {
    const PUT_MS: u64 = 10_001;
    let slow_wall_clock = create_script(START_MS, Action::SetWallOffset(NodeId(5), -10_000));
    let stopped_monotonic_clock = inject_fault(PUT_MS - 2_501, &[5], NodeFault::Freeze, 2_500);
    for fault in [slow_wall_clock, stopped_monotonic_clock] {
        let put = send_expiring_put(PUT_MS, Expiry::from_ttl_ms(20_000));
        let report = run_script(LEADER, &[fault, put, poll_key("lock", 29_000..33_000)]);
        let correction_count = report.load_counters.get_count("deadline_corrected");
        assert!(correction_count == 0, "Response at the end: {correction_count} corrections");
        assert_change_time(&report, None, PUT_MS + 20_000..PUT_MS + 22_000);
    }
}

/// The end of the pause in [`pause_machine`].
pub(super) const RESUME_MS: u64 = 30_000;

/// With the first, the queued frames show the pause before any request arrives.
const PAUSE_VARIANTS: [fn(u64) -> Script; 2] = [stop_both_clocks, pause_machine];

/// Stops both clocks of node 5.
fn stop_both_clocks(stop_ms: u64) -> Script {
    let start_ms = RESUME_MS - stop_ms;
    let offset = Action::SetWallOffset(NodeId(5), -(stop_ms as i64));
    [inject_fault(start_ms, &[5], NodeFault::Freeze, stop_ms), create_script(start_ms + 1, offset)]
        .concat()
}

/// Like [`stop_both_clocks`]. Frames reach node 5 only 10 ms after that, and until then it computes deadlines from its old time.
pub(super) fn pause_machine(stop_ms: u64) -> Script {
    let lost_frames = cut_links(RESUME_MS - stop_ms, &[1, 2, 3, 4], &[5], stop_ms + 10);
    [stop_both_clocks(stop_ms), lost_frames].concat()
}

/// Like [`pause_machine`]. Node 5 is killed after it has sent its writes, and before it can correct their deadlines.
pub(super) fn pause_machine_and_kill_node(stop_ms: u64) -> Script {
    [pause_machine(stop_ms), kill_resumed_node()].concat()
}

fn kill_resumed_node() -> Script {
    inject_fault(RESUME_MS + 50, &[5], NodeFault::Kill, 300)
}

#[test]
fn stop_of_both_clocks_shortens_no_deadline() {
    for create_pause in PAUSE_VARIANTS {
        for protocol in PROTOCOLS {
            for (stop_ms, delay_ms) in [(2_500, 1), (8_000, 200), (20_000, 1), (20_000, 200)] {
                let put_ms = RESUME_MS + delay_ms;
                let script = [
                    create_pause(stop_ms),
                    send_expiring_put(put_ms, Expiry::from_ttl_ms(10_000)),
                    poll_key("lock", put_ms + 3_000..put_ms + 18_000),
                ];
                let report = run_script(protocol.clone(), &script);
                assert_change_time(&report, None, put_ms + 10_000..put_ms + 12_000);
            }
        }
    }
}

/// Only the measurements keep the key. The paused node restarts with its old time, or a majority copies the key.
#[test]
fn uncorrected_deadline_outlasts_the_restart_of_its_origin_and_copies() {
    let wipes = (1..=4).flat_map(|node| {
        inject_fault(RESUME_MS + 4_000 * u64::from(node), &[node], NodeFault::Wipe, 100)
    });
    let restart = inject_fault(RESUME_MS + 1_000, &[5], NodeFault::Kill, 300);
    let mut cases = vec![(wipes.collect(), 1)];
    cases.extend((1..=6).map(|delay_ms| (restart.clone(), delay_ms)));
    for (fault, delay_ms) in cases {
        let put_ms = RESUME_MS + delay_ms;
        let script = [
            pause_machine_and_kill_node(450),
            send_expiring_put(put_ms, Expiry::from_ttl_ms(24_000)),
            fault,
            poll_key("lock", put_ms + 22_000..put_ms + 27_000),
        ];
        let report = run_script(PinnedProtocol::Dependency, &script);
        assert_eq!(report.load_counters.get_count("deadline_corrected"), 0);
        assert_change_time(&report, None, put_ms + 24_000..put_ms + 26_000);
    }
}

/// The members correct no error of this size, so only their measurements keep the key.
#[test]
fn short_stop_of_both_clocks_shortens_no_deadline_that_its_origin_cannot_correct() {
    let put_ms = RESUME_MS + 1;
    let script = [
        pause_machine_and_kill_node(400),
        send_expiring_put(put_ms, Expiry::from_ttl_ms(10_000)),
        poll_key("lock", put_ms + 8_000..put_ms + 13_000),
    ];
    let report = run_script(LEADER, &script);
    assert_eq!(report.load_counters.get_count("deadline_corrected"), 0);
    assert_change_time(&report, None, put_ms + 10_000..put_ms + 12_000);
}

#[test]
fn short_stop_of_both_clocks_shortens_no_deadline() {
    for create_pause in PAUSE_VARIANTS {
        for protocol in PROTOCOLS {
            for stop_ms in [300, 450, 600, 800] {
                let put_ms = RESUME_MS + 1;
                let script = [
                    create_pause(stop_ms),
                    send_expiring_put(put_ms, Expiry::from_ttl_ms(10_000)),
                    poll_key("lock", put_ms + 8_000..put_ms + 13_000),
                ];
                let report = run_script(protocol.clone(), &script);
                assert_change_time(&report, None, put_ms + 10_000..put_ms + 12_000);
            }
        }
    }
}

/// The paused node and node 2 have no measurements, and each is responsible for the expiry of some holds.
#[test]
fn stop_of_both_clocks_shortens_no_hold_although_a_minority_restarts() {
    for create_pause in PAUSE_VARIANTS {
        for protocol in PROTOCOLS {
            let holds = (0..16).flat_map(|index| create_hold(RESUME_MS + 1, index, 10_000));
            let script = [
                create_pause(8_000),
                holds.collect(),
                inject_fault(RESUME_MS + 1_500, &[2], NodeFault::PowerLoss, 300),
                poll_key("leg/1", RESUME_MS + 4_000..RESUME_MS + 9_700),
            ];
            let report = run_script(protocol, &script);
            let reads = list_reads(&report);
            assert!(reads.len() > 40, "only {} reads were answered", reads.len());
            for (time_ms, state) in reads {
                let counter = state.value.as_deref().and_then(parse_counter);
                assert_eq!(counter, Some(CAPACITY - 32), "Response at {time_ms} ms");
            }
        }
    }
}

/// Returns a rolling restart, and a kill of all nodes, each from 4 s after [`RESUME_MS`].
fn list_restarts() -> [Script; 2] {
    let rolling = (1..=4).flat_map(|node| {
        inject_fault(
            RESUME_MS + 1_000 + 3_000 * u64::from(node),
            &[node],
            NodeFault::PowerLoss,
            300,
        )
    });
    [rolling.collect(), inject_fault(RESUME_MS + 4_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 300)]
}

#[test]
fn stop_of_both_clocks_shortens_no_hold_through_restarts() {
    for create_pause in PAUSE_VARIANTS {
        let extension = HoldAction::Extend { hold_id: get_first_hold_id(), ttl_ms: 30_000 };
        let extended_hold = [
            create_hold(CREATION_MS, 0, RESUME_MS - CREATION_MS + 24_000),
            send_hold_request(RESUME_MS + 1, 0, "extend", extension),
        ];
        for requests in [create_hold(RESUME_MS + 1, 0, 30_000), extended_hold.concat()] {
            for protocol in PROTOCOLS {
                for restarts in list_restarts() {
                    let reads = poll_key("leg/1", RESUME_MS + 20_000..RESUME_MS + 34_000);
                    let report = run_script(
                        protocol.clone(),
                        &[create_pause(8_000), requests.clone(), restarts, reads],
                    );
                    assert_change_time(
                        &report,
                        Some(CAPACITY),
                        RESUME_MS + 30_000..RESUME_MS + 32_000,
                    );
                }
            }
        }
    }
}

#[test]
fn corrected_deadline_keeps_the_version_and_outlasts_restarts() {
    for create_pause in PAUSE_VARIANTS {
        for protocol in PROTOCOLS {
            for restarts in list_restarts() {
                let script = [
                    create_pause(8_000),
                    send_expiring_put(RESUME_MS + 1, Expiry::from_ttl_ms(30_000)),
                    restarts,
                    poll_key("lock", RESUME_MS + 20_000..RESUME_MS + 34_000),
                ];
                let report = run_script(protocol.clone(), &script);
                assert_change_time(&report, None, RESUME_MS + 30_000..RESUME_MS + 32_000);
                assert_eq!(list_reads(&report)[0].1.version, 1);
            }
        }
    }
}

/// A majority restarts before it has compared its measurements.
#[test]
fn stop_of_both_clocks_shortens_no_hold_although_a_majority_restarts_at_once() {
    for create_pause in PAUSE_VARIANTS {
        let script = [
            create_pause(8_000),
            create_hold(RESUME_MS + 1, 0, 30_000),
            inject_fault(RESUME_MS + 1_500, &[1, 2, 3], NodeFault::Kill, 300),
            poll_key("leg/1", RESUME_MS + 20_000..RESUME_MS + 34_000),
        ];
        assert_change_time(
            &run_script(LEADER, &script),
            Some(CAPACITY),
            RESUME_MS + 30_000..RESUME_MS + 32_000,
        );
    }
}

/// If the origin is killed, no correction follows these stops. Only the log then has the measurements, and further writes truncate it.
#[test]
fn short_stop_of_both_clocks_shortens_no_deadline_through_a_checkpoint_and_a_restart() {
    let variants = PAUSE_VARIANTS.map(|create_pause| [(create_pause, true), (create_pause, false)]);
    for (create_pause, can_correct) in variants.concat() {
        for stop_ms in [400, 450] {
            let put_ms = RESUME_MS + 1;
            let fillers =
                (1..=12).flat_map(|index| send_put(put_ms + 1_000 * index, 2, "filler", 100_000));
            let script = [
                create_pause(stop_ms),
                if can_correct { Script::new() } else { kill_resumed_node() },
                send_expiring_put(put_ms, Expiry::from_ttl_ms(20_000)),
                fillers.collect(),
                inject_fault(put_ms + 14_000, &[1, 2, 3, 4, 5], NodeFault::Kill, 300),
                poll_key("lock", put_ms + 18_000..put_ms + 23_000),
            ];
            let mut scenario = create_leg_scenario(LEADER, &script);
            scenario.settings.max_log_bytes = 20_000;
            let report = run_passing_scenario(scenario);
            assert!(can_correct || report.load_counters.get_count("deadline_corrected") == 0);
            assert_change_time(&report, None, put_ms + 20_000..put_ms + 22_000);
        }
    }
}

/// The paused node restarts with the estimates of its old time, and is responsible for the expiry of some keys.
#[test]
fn short_stop_of_both_clocks_shortens_no_deadline_although_the_paused_node_restarts() {
    for create_pause in PAUSE_VARIANTS {
        for (stop_ms, delay_ms) in [(450, 0), (450, 1), (600, 2), (600, 3), (600, 4), (600, 5)] {
            let put_ms = RESUME_MS + 1 + delay_ms;
            let script = [
                create_pause(stop_ms),
                send_expiring_put(put_ms, Expiry::from_ttl_ms(10_000)),
                (0..16).flat_map(|index| create_hold(put_ms, index, 10_000)).collect(),
                inject_fault(put_ms + 1_000, &[5], NodeFault::Kill, 300),
                poll_key("lock", put_ms + 8_000..put_ms + 13_000),
            ];
            let report = run_script(PinnedProtocol::Dependency, &script);
            assert_change_time(&report, None, put_ms + 10_000..put_ms + 12_000);
        }
    }
}

/// The paused node and two emptied ones get the hold in copies, before any replica has compared its measurement.
#[test]
fn stop_of_both_clocks_shortens_no_hold_although_a_majority_copies_it() {
    for create_pause in PAUSE_VARIANTS {
        for protocol in PROTOCOLS {
            let script = [
                create_pause(8_000),
                create_hold(RESUME_MS + 1, 0, 30_000),
                inject_fault(RESUME_MS + 1_500, &[1, 2], NodeFault::Wipe, 100),
                poll_key("leg/1", RESUME_MS + 20_000..RESUME_MS + 34_000),
            ];
            let report = run_script(protocol, &script);
            assert_change_time(&report, Some(CAPACITY), RESUME_MS + 30_000..RESUME_MS + 32_000);
        }
    }
}

/// While one of three members restarts, the readings of the resumed node are its own slow clock and one right one.
#[test]
fn stop_of_both_clocks_shortens_no_hold_although_one_of_three_members_is_silent() {
    for create_pause in PAUSE_VARIANTS {
        for stop_ms in [300, 2_500] {
            for silent_node in 1..=4 {
                let script = [
                    create_pause(stop_ms),
                    create_hold(RESUME_MS + 1, 0, 10_000),
                    inject_fault(RESUME_MS + 1_800, &[silent_node], NodeFault::Wipe, 100),
                    poll_key("leg/1", RESUME_MS + 7_000..RESUME_MS + 14_000),
                ];
                let scenario = create_leg_scenario(PinnedProtocol::Timestamp, &script);
                let report = run_passing_scenario(Scenario { replica_count: 3, ..scenario });
                assert_change_time(&report, Some(CAPACITY), RESUME_MS + 10_000..RESUME_MS + 12_000);
            }
        }
    }
}

/// The emptied node copies the configuration range too, whose interval has every key.
#[test]
fn only_the_copy_of_its_own_range_has_a_measurement() {
    let script = [
        pause_machine(300),
        send_expiring_put(RESUME_MS + 1, Expiry::from_ttl_ms(20_000)),
        inject_fault(RESUME_MS + 5_000, &[2], NodeFault::Wipe, 100),
        poll_key("lock", RESUME_MS + 12_000..RESUME_MS + 12_100),
    ];
    assert_eq!(run_script(LEADER, &script).load_counters.get_count("transfer_measurements"), 1);
}

#[test]
fn stop_of_both_clocks_shortens_no_hold_and_no_extension() {
    for create_pause in PAUSE_VARIANTS {
        let extension = HoldAction::Extend { hold_id: get_first_hold_id(), ttl_ms: 10_000 };
        // The extension's computed deadline precedes the stored one.
        let extended_hold = [
            create_hold(CREATION_MS, 0, RESUME_MS - CREATION_MS + 4_000),
            send_hold_request(RESUME_MS + 1, 0, "extend", extension),
        ];
        for requests in [create_hold(RESUME_MS + 1, 0, 10_000), extended_hold.concat()] {
            for protocol in PROTOCOLS {
                let reads = poll_key("leg/1", RESUME_MS + 3_000..RESUME_MS + 18_000);
                let report = run_script(protocol, &[create_pause(20_000), requests.clone(), reads]);
                assert_change_time(&report, Some(CAPACITY), RESUME_MS + 10_000..RESUME_MS + 12_000);
            }
        }
    }
}

/// The timer selects these holds before their common deadline. Each read shows the expiries of 20 ms.
#[test]
fn first_expiries_of_a_burst_of_holds_keep_their_spacing() {
    let holds = (0..1_000).flat_map(|index| create_hold(CREATION_MS + index, index, 6_000 - index));
    let reads = (CREATION_MS + 5_900..CREATION_MS + 8_000)
        .step_by(20)
        .flat_map(|time_ms| send_request(time_ms, 5, Request::Get("leg/1".into())));
    let report = run_script(LEADER, &[holds.collect(), reads.collect()]);
    let counters = Vec::from_iter(
        list_reads(&report).iter().filter_map(|(_, state)| parse_counter(state.value.as_deref()?)),
    );
    assert_eq!((counters[0], counters.last()), (CAPACITY - 2_000, Some(&CAPACITY)));
    let max_count = counters.windows(2).map(|pair| (pair[1] - pair[0]) / 2).max().unwrap();
    // Without the spacing, each of the five nodes starts its initial limit of 128 at once.
    assert!(
        max_count < 5 * 128 * 3 / 4,
        "Response at the end: {max_count} holds have expired within 20 ms"
    );
}

#[test]
fn full_nodes_expire_keys_and_holds() {
    let reports =
        (1..=5).flat_map(|node| create_script(6_000, Action::ReportDiskFull(NodeId(node), true)));
    let recoveries =
        (1..=5).flat_map(|node| create_script(10_000, Action::ReportDiskFull(NodeId(node), false)));
    let script = [
        create_hold(CREATION_MS, 0, 3_000),
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(3_000)),
        reports.collect(),
        poll_key("leg/1", 6_000..10_000),
        recoveries.collect(),
    ];
    let report = run_script(LEADER, &script);
    assert_change_time(&report, Some(CAPACITY), 8_000..8_700);
    assert_eq!(
        ["key_expired", "expiry_failed"].map(|name| report.load_counters.get_count(name)),
        [1, 0]
    );
}

#[test]
fn retry_of_a_release_gets_the_original_result() {
    use WriteStatus::{Applied, HoldReleased, NotFound};
    let release = HoldAction::Release { hold_id: get_first_hold_id() };
    for protocol in PROTOCOLS {
        let script = [
            send_hold_request(CREATION_MS - 500, 0, "early", release.clone()),
            create_hold(CREATION_MS, 0, 60_000),
            send_hold_request(5_500, 0, "early", release.clone()),
            send_hold_request(6_500, 0, "release", release.clone()),
            send_hold_request(6_900, 0, "release", release.clone()),
            send_hold_request(9_000, 0, "release", release.clone()),
            send_hold_request(9_100, 0, "second", release.clone()),
            send_hold_request(
                9_200,
                0,
                "confirm",
                HoldAction::Confirm { hold_id: get_first_hold_id() },
            ),
            send_hold_request(9_300, 0, "show", HoldAction::Show),
            poll_key("leg/2", 5_500..10_000),
        ];
        let report = run_script(protocol, &script);
        let expected = [
            NotFound,
            Applied,
            NotFound,
            Applied,
            Applied,
            Applied,
            HoldReleased,
            HoldReleased,
            HoldReleased,
        ];
        assert_eq!(list_hold_statuses(&report), expected);
        assert_change_time(&report, Some(CAPACITY), 6_500..7_100);
    }
}

/// What node 1 proposes at the deadline reaches nobody, so the switch that excludes it drops those expiries. They must not
/// wait for the turn of another member.
#[test]
fn expiry_of_a_hold_that_a_switch_drops_is_repeated() {
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Timestamp, PinnedProtocol::Dependency]
    {
        let script = [
            (0..16).flat_map(|index| create_hold(CREATION_MS, index, 3_000)).collect(),
            cut_links(7_990, &[1], &[2, 3, 4, 5], 2_000),
            poll_key("leg/1", 7_500..13_000),
        ];
        let report = run_script(protocol, &script);
        assert_change_time(&report, Some(CAPACITY), 8_000..9_500);
        assert_ne!(report.load_counters.get_count("attempt_replaced"), 0);
        assert_eq!(report.load_counters.get_count("hold_expired"), 16);
    }
}

/// The leader gets the expiry, and its proposal reaches nobody.
#[test]
fn expiry_of_a_key_that_a_switch_drops_is_repeated() {
    let script = [
        send_expiring_put(CREATION_MS, Expiry::from_ttl_ms(3_000)),
        cut_links(7_990, &[1], &[2, 3, 4, 5], 2_000),
        poll_key("lock", 7_500..13_000),
    ];
    let report = run_script(pin_leader_to_node_1(), &script);
    assert_change_time(&report, None, 8_000..9_500);
    assert_ne!(report.load_counters.get_count("switch_recovery"), 0);
    assert_eq!(report.load_counters.get_count("key_expired"), 1);
}

//! Transactions and expiries beyond the CPU time of their keys' replicas. The origins are other nodes, which stay idle.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{
    Command, HoldAction, HoldLeg, HoldRequest, Operation, Transaction, TransactionOperation,
    parse_counter,
};
use epochkv_node::{Request, Response};
use epochkv_simulator::{Action, CpuCosts, NodeFault, RunReport, Scenario};

use super::scripts::*;

/// The most bookings per second that the replicas answer within 500 ms, after a gradual rise.
const CAPACITY_PER_S: u64 = 2_000;
/// They hold the configuration log, and nodes 6 to 10 the keys.
const ORIGINS: [u32; 3] = [1, 2, 3];
const LOAD_START_MS: u64 = 3_000;
const HOLD_COUNT: u64 = 4_000;
const EXPIRY_MS: u64 = 12_000;

/// Returns `rate_per_s` bookings of two legs and a record during `times_ms`.
fn send_bookings(times_ms: Range<u64>, rate_per_s: u64) -> Script {
    send_wide_bookings(times_ms, rate_per_s, 3)
}

/// Like [`send_bookings`], with further legs up to `key_count` keys.
fn send_wide_bookings(times_ms: Range<u64>, rate_per_s: u64, key_count: usize) -> Script {
    let times_us =
        (times_ms.start * 1000..times_ms.end * 1000).step_by(1_000_000 / rate_per_s as usize);
    let send_booking = |(index, time_us): (usize, u64)| {
        let keys =
            [format!("a/{}", index % 7), format!("b/{}", index % 11), format!("c/{time_us}")];
        let legs = (keys.len()..key_count).map(|leg| format!("d{leg}/{}", index % 13));
        let operations = keys.into_iter().chain(legs).map(|key| TransactionOperation {
            key: key.into(),
            operation: Operation::Add { delta: 1, min: None, max: None, if_present: false },
            is_required: true,
        });
        let request_id = format!("booking-{time_us}").into();
        let transaction =
            Transaction { request_id, operations: operations.collect(), returns_values: false };
        let origin = NodeId(ORIGINS[index % ORIGINS.len()]);
        (time_us, Action::SendMeasured(origin, Request::Transaction(transaction)))
    };
    times_us.enumerate().map(send_booking).collect()
}

/// Returns `HOLD_COUNT` holds on one leg, which are created in 6 s and all expire at [`EXPIRY_MS`].
fn send_holds() -> Script {
    let operation =
        Operation::Add { delta: HOLD_COUNT as i64, min: None, max: None, if_present: false };
    let command = Command { key: "leg".into(), request_id: "capacity".into(), operation };
    let send_hold = |index: u64| {
        let time_us = (LOAD_START_MS + 1_000) * 1000 + index * 6_000_000 / HOLD_COUNT;
        let legs = vec![HoldLeg { key: "leg".into(), amount: 1 }];
        let action = HoldAction::Create { legs, ttl_ms: EXPIRY_MS - time_us / 1000 };
        let (key, request_id) = (format!("hold/{index}").into(), format!("hold-{index}").into());
        let request = Request::Hold(HoldRequest { key, request_id, action }.into(), None);
        (time_us, Action::SendOnce(NodeId(ORIGINS[index as usize % ORIGINS.len()]), request))
    };
    let capacity =
        create_script(LOAD_START_MS, Action::SendOnce(NodeId(1), Request::Write(command)));
    capacity.into_iter().chain((0..HOLD_COUNT).map(send_hold)).collect()
}

fn create_splitting_load_scenario(parts: &[Script]) -> Scenario {
    Scenario {
        cpu_costs: CpuCosts {
            request_us: 20,
            input_us: 5,
            frame_kib_us: 1_500,
            queue_event_us: 0,
            slowdown_factor: 1,
        },
        has_follow_up_reads: false,
        ..create_idle_scenario(PinnedProtocol::Timestamp, parts)
    }
}

fn create_load_scenario(parts: &[Script]) -> Scenario {
    let mut scenario = create_splitting_load_scenario(parts);
    // A split by load can move keys to the origins, and so change the capacity.
    scenario.settings.policy.split_writes_per_s = 0;
    scenario
}

fn run_load(parts: &[Script]) -> RunReport {
    run_passing_scenario(create_splitting_load_scenario(parts).with_delmora_regions(2))
}

/// Returns the sorted latencies of the requests of `times_ms` that have a result.
fn list_latencies_ms(report: &RunReport, times_ms: Range<u64>) -> Vec<u64> {
    let requests = report.scripted_requests.iter();
    let requests = requests.filter(|request| times_ms.contains(&(request.time_us / 1000)));
    let mut latencies_ms =
        Vec::from_iter(requests.filter_map(|request| Some(request.latency_us? / 1000)));
    latencies_ms.sort_unstable();
    latencies_ms
}

#[test]
fn three_times_the_capacity_keeps_the_goodput_and_does_not_outlast_the_burst() {
    let report = run_load(&[
        send_bookings(LOAD_START_MS..11_000, 3 * CAPACITY_PER_S),
        send_bookings(11_000..14_000, CAPACITY_PER_S / 2),
    ]);
    for name in ["request_timeout", "sim_response_unknown", "key_stalled", "attempt_replaced"] {
        assert_eq!(report.load_counters.get_count(name), 0, "{name}");
    }
    let overloaded_ms = list_latencies_ms(&report, 6_000..11_000);
    let goodput_per_s = overloaded_ms.len() as u64 / 5;
    assert!(goodput_per_s >= CAPACITY_PER_S * 9 / 10, "goodput_per_s {goodput_per_s}");
    assert!(overloaded_ms.last() < Some(&1_500), "latency_ms {:?}", overloaded_ms.last());
    let recovered_ms = list_latencies_ms(&report, 12_000..14_000);
    assert!(recovered_ms.len() as u64 >= CAPACITY_PER_S, "result_count {}", recovered_ms.len());
    assert!(recovered_ms.last() < Some(&600), "latency_ms {:?}", recovered_ms.last());
}

/// Runs a rush of twelve keys beyond their capacity, and requires nine tenths of that as the goodput.
fn run_rush_of_twelve_keys(create_scenario: fn(&[Script]) -> Scenario, seed: u64) -> RunReport {
    const WIDE_CAPACITY_PER_S: u64 = 400;
    let scenario = create_scenario(&[
        send_wide_bookings(LOAD_START_MS..11_000, 900, 12),
        send_wide_bookings(11_000..14_000, 100, 12),
    ]);
    let report = run_passing_scenario(Scenario { seed, ..scenario }.with_delmora_regions(2));
    let goodput_per_s = list_latencies_ms(&report, 6_000..11_000).len() as u64 / 5;
    assert!(goodput_per_s >= WIDE_CAPACITY_PER_S * 9 / 10, "goodput_per_s {goodput_per_s}");
    report
}

#[test]
fn bookings_of_twelve_keys_beyond_their_capacity_keep_the_goodput() {
    let report = run_rush_of_twelve_keys(create_load_scenario, 0);
    assert_eq!(report.load_counters.get_count("sim_response_unknown"), 0);
    let recovered_ms = list_latencies_ms(&report, 13_000..14_000);
    assert_eq!(recovered_ms.len(), 100);
    assert!(recovered_ms.last() < Some(&600), "latency_ms {:?}", recovered_ms.last());
}

/// An expected failure: the goodput falls, to about half with the first seed. Two of three seeds fail.
#[test]
#[should_panic(expected = "goodput_per_s")]
fn bookings_of_twelve_keys_keep_the_goodput_while_their_range_splits_by_load() {
    for seed in 0..8 {
        run_rush_of_twelve_keys(create_splitting_load_scenario, seed);
    }
}

/// Runs `bookings` on ten ranges of 15 nodes, which answer about 600 of twelve keys per second.
fn run_on_several_proposers(bookings: Script) -> RunReport {
    let keys = ["b", "c", "d3", "d4", "d5", "d6", "d7", "d8", "d9"].map(Into::into).into();
    let split = send_command(0, 1, ConfigCommand::Split { keys, reason: "test".into() });
    let parts = [split, bookings, create_script(9_000, Action::RecordEpoch)];
    run_passing_scenario(create_load_scenario(&parts).with_delmora_regions(3))
}

/// Requires a result for each booking of a light load that follows `earlier_rate_per_s`.
fn assert_later_bookings_succeed(earlier_rate_per_s: u64) {
    let earlier = send_wide_bookings(LOAD_START_MS..6_000, earlier_rate_per_s, 12);
    let later = send_wide_bookings(6_000..7_000, 250, 12);
    let later_count = later.len();
    let report = run_on_several_proposers([earlier, later].concat());
    let result_count = list_latencies_ms(&report, 6_000..7_000).len();
    assert_eq!(result_count, later_count, "bookings have failed");
}

/// The control of the next test.
#[test]
fn light_load_of_twelve_keys_fails_no_booking() {
    assert_later_bookings_succeed(250);
}

/// An expected failure: the origins refuse new bookings until they have served the rush's backlog.
#[test]
#[should_panic(expected = "bookings have failed")]
fn failures_end_with_a_rush_of_twelve_keys() {
    assert_later_bookings_succeed(1_800);
}

/// An expected failure: the origins need about four seconds to shorten their queues.
#[test]
#[should_panic(expected = "answered bookings are slow")]
fn rush_of_twelve_keys_on_several_proposers_is_answered_or_refused_promptly() {
    let report = run_on_several_proposers(send_wide_bookings(LOAD_START_MS..6_000, 1_800, 12));
    let latency_ms = list_latencies_ms(&report, LOAD_START_MS..6_000).pop();
    assert!(latency_ms < Some(1_500), "answered bookings are slow: latency_ms {latency_ms:?}");
}

#[test]
fn half_of_the_capacity_is_not_refused() {
    let script = [
        send_bookings(LOAD_START_MS..5_000, CAPACITY_PER_S * 30 / 100),
        send_bookings(5_000..9_000, CAPACITY_PER_S * 54 / 100),
    ];
    let result_count = list_latencies_ms(&run_load(&script), 0..u64::MAX).len();
    assert_eq!(result_count, script.concat().len());
}

#[test]
fn gradual_rise_to_nine_tenths_of_the_capacity_is_not_refused() {
    let send_step = |(index, percent): (u64, u64)| {
        let start_ms = LOAD_START_MS + index * 1_000;
        send_bookings(start_ms..start_ms + 1_000, CAPACITY_PER_S * percent / 100)
    };
    let script = Vec::from_iter((0..).zip([30, 45, 60, 70, 80, 90, 90, 90, 90]).map(send_step));
    let latencies_ms = list_latencies_ms(&run_load(&script), 0..u64::MAX);
    assert_eq!(latencies_ms.len(), script.concat().len());
    let p99_ms = latencies_ms[latencies_ms.len() * 99 / 100];
    assert!(p99_ms < 500, "p99_ms {p99_ms}");
}

/// Runs `bookings` beside the expiry of all holds, and requires that each hold has returned its unit once by `end_ms`.
fn run_mass_expiry(bookings: Script, end_ms: u64) -> RunReport {
    let check = create_script(end_ms, Action::CheckValue("leg", "4000"));
    let report = run_load(&[send_holds(), bookings, check]);
    assert_eq!(report.load_counters.get_count("hold_expired"), HOLD_COUNT);
    report
}

#[test]
fn bookings_keep_their_latency_while_all_holds_of_a_rush_expire() {
    let bookings = send_bookings(EXPIRY_MS - 1_000..EXPIRY_MS + 7_000, CAPACITY_PER_S / 3);
    let booking_count = bookings.len();
    let latencies_ms =
        list_latencies_ms(&run_mass_expiry(bookings, EXPIRY_MS + 10_000), 0..u64::MAX);
    assert_eq!(latencies_ms.len(), booking_count);
    let p99_ms = latencies_ms[booking_count * 99 / 100];
    assert!(p99_ms < 700, "p99_ms {p99_ms}");
}

#[test]
fn start_of_a_mass_expiry_at_seven_tenths_of_the_capacity_fails_no_booking() {
    let bookings = [
        send_bookings(EXPIRY_MS - 2_000..EXPIRY_MS - 1_000, CAPACITY_PER_S * 35 / 100),
        send_bookings(EXPIRY_MS - 1_000..EXPIRY_MS + 3_000, CAPACITY_PER_S * 70 / 100),
    ]
    .concat();
    let report = run_mass_expiry(bookings.clone(), EXPIRY_MS + 8_000);
    assert_all_have_results(&report, &bookings);
    let latency_ms = list_latencies_ms(&report, 0..u64::MAX).pop();
    assert!(latency_ms < Some(700), "latency_ms {latency_ms:?}");
}

#[test]
fn holds_that_expire_under_overload_return_their_units_once() {
    let bookings = send_bookings(EXPIRY_MS - 1_000..EXPIRY_MS + 4_000, 3 * CAPACITY_PER_S);
    let report = run_mass_expiry(bookings, EXPIRY_MS + 12_000);
    assert_ne!(report.load_counters.get_count("transaction_shed"), 0);
}

/// Requires that half of the holds have returned their units 3 s after their expiry, beside `bookings`.
fn assert_units_return_promptly(bookings: Script) {
    let read = Action::SendMeasured(NodeId(4), Request::Get("leg".into()));
    let report = run_load(&[send_holds(), bookings, create_script(EXPIRY_MS + 3_000, read)]);
    let unit_count = report.scripted_responses.iter().find_map(|response| match response {
        Some(Response::Get(read)) => parse_counter(read.value.as_deref()?),
        _ => None,
    });
    let unit_count = unit_count.expect("the read has a result") as u64;
    assert!(unit_count >= HOLD_COUNT / 2, "the units return late: unit_count {unit_count}");
}

/// The control of the next test.
#[test]
fn mass_expiry_returns_its_units_promptly_on_an_idle_cluster() {
    assert_units_return_promptly(Script::new());
}

/// An expected failure: bookings come first, so the expiries get only the spare CPU time.
#[test]
#[should_panic(expected = "the units return late")]
fn mass_expiry_returns_its_units_promptly_at_nine_tenths_of_the_capacity() {
    let times_ms = EXPIRY_MS - 1_000..EXPIRY_MS + 3_000;
    assert_units_return_promptly(send_bookings(times_ms, CAPACITY_PER_S * 9 / 10));
}

/// Panics with "bookings have failed" unless each request of `bookings` has a result in `report`.
fn assert_all_have_results(report: &RunReport, bookings: &Script) {
    let failure_count = bookings.len() - list_latencies_ms(report, 0..u64::MAX).len();
    assert_eq!(failure_count, 0, "bookings have failed");
}

/// An expected failure: a booking gets no result with the default timeout, splits by load and the cost per KiB. That
/// happens with about half of the seeds.
#[test]
#[should_panic(expected = "bookings have failed")]
fn bookings_wait_for_a_majority_that_is_cut_off_briefly() {
    let bookings = send_bookings(LOAD_START_MS..10_000, CAPACITY_PER_S * 30 / 100);
    let cut = inject_fault(6_000, &[6, 7, 8], NodeFault::Isolation, 1_400);
    let scenario = create_splitting_load_scenario(&[bookings.clone(), cut]);
    for seed in 0..16 {
        let scenario = Scenario { seed, ..scenario.clone() }.with_delmora_regions(2);
        assert_all_have_results(&run_passing_scenario(scenario), &bookings);
    }
}

/// Returns five nodes with `bookings` and `faults`. The cost is per queue event, because that per KiB would make the
/// recovery a hundred times as costly as on processes.
fn create_outage_scenario(bookings: &Script, faults: Script) -> Scenario {
    let mut scenario = create_load_scenario(&[bookings.clone(), faults]).with_delmora_regions(1);
    scenario.cpu_costs = CpuCosts { frame_kib_us: 50, queue_event_us: 60, ..scenario.cpu_costs };
    scenario.duration_us += 3_000_000;
    scenario
}

/// No client retries here, so the nodes' timeout stands for the client's.
#[test]
fn bookings_at_seven_tenths_of_the_capacity_wait_for_a_majority_that_is_cut_off_briefly() {
    let bookings = send_bookings(LOAD_START_MS..10_000, CAPACITY_PER_S * 7 / 10);
    let cut = inject_fault(5_000, &[1, 2, 3], NodeFault::Isolation, 1_400);
    let mut scenario = create_outage_scenario(&bookings, cut);
    scenario.settings.request_timeout_ms = 6_000;
    assert_all_have_results(&run_passing_scenario(scenario), &bookings);
}

/// The faults of `workloads/transactions/large-switch.toml`. The settlements of the backlog lengthen the wait again, about
/// 3 s after the range has returned.
#[test]
fn backlog_of_a_large_switch_is_not_refused_as_overload() {
    let bookings = send_bookings(LOAD_START_MS..14_000, CAPACITY_PER_S * 7 / 10);
    let faults = [
        inject_fault(6_000, &[3, 4, 5], NodeFault::Isolation, 1_400),
        inject_fault(7_300, &[4], NodeFault::Kill, 10_000),
    ];
    let report = run_passing_scenario(create_outage_scenario(&bookings, faults.concat()));
    assert_eq!(report.load_counters.get_count("transaction_shed"), 0);
    assert_all_have_results(&report, &bookings);
}

#[test]
fn sudden_rise_to_nine_tenths_of_the_capacity_is_not_refused() {
    let bookings = [
        send_bookings(LOAD_START_MS..5_000, CAPACITY_PER_S / 10),
        send_bookings(5_000..8_000, CAPACITY_PER_S * 9 / 10),
    ]
    .concat();
    let mut scenario = create_load_scenario(std::slice::from_ref(&bookings));
    scenario.duration_us += 2_000_000;
    assert_all_have_results(&run_passing_scenario(scenario.with_delmora_regions(2)), &bookings);
}

/// Dependency order ignores the stamps of attempts, so keys reject the parts of different lanes.
#[test]
fn bookings_on_common_keys_do_not_starve_in_dependency_order() {
    let bookings = send_bookings(LOAD_START_MS..9_000, 300);
    let scenario = Scenario {
        has_follow_up_reads: false,
        ..create_idle_scenario(PinnedProtocol::Dependency, std::slice::from_ref(&bookings))
    };
    assert_all_have_results(&run_passing_scenario(scenario.with_delmora_regions(2)), &bookings);
}

/// Runs `faults` beside bookings at `load_percent` of [`CAPACITY_PER_S`], and returns the report and the bookings.
fn run_faults_under_load(load_percent: u64, faults: Script, seed: u64) -> (RunReport, Script) {
    let bookings = [
        send_bookings(LOAD_START_MS..4_000, CAPACITY_PER_S / 2),
        send_bookings(4_000..9_000, CAPACITY_PER_S * load_percent / 100),
    ]
    .concat();
    (run_passing_scenario(Scenario { seed, ..create_outage_scenario(&bookings, faults) }), bookings)
}

/// The control of the next test.
#[test]
fn bookings_at_the_capacity_succeed_without_a_failure() {
    let (report, bookings) = run_faults_under_load(100, Script::new(), 0);
    assert_all_have_results(&report, &bookings);
}

/// An expected failure: the remaining nodes cannot serve the backlog of the recovery in time. Node 5 is no origin.
#[test]
#[should_panic(expected = "bookings have failed")]
fn bookings_at_the_capacity_succeed_although_a_node_is_killed() {
    for seed in 0..16 {
        let kill = inject_fault(6_000, &[5], NodeFault::Kill, 8_000);
        let (report, bookings) = run_faults_under_load(100, kill, seed);
        assert_all_have_results(&report, &bookings);
    }
}

fn assert_isolated_origin_stalls_no_key(load_percent: u64, seed: u64) {
    let isolation = inject_fault(6_000, &[3], NodeFault::Isolation, 8_000);
    let (report, _) = run_faults_under_load(load_percent, isolation, seed);
    assert_eq!(report.load_counters.get_count("key_stalled"), 0, "keys count as stalled");
}

/// The control of the next test.
#[test]
fn isolated_origin_stalls_no_key_under_a_light_load() {
    assert_isolated_origin_stalls_no_key(25, 0);
}

/// An expected failure: the overload delays the settlement of that origin's attempts.
#[test]
#[should_panic(expected = "keys count as stalled")]
fn isolated_origin_stalls_no_key_during_an_overload() {
    (0..8).for_each(|seed| assert_isolated_origin_stalls_no_key(200, seed));
}

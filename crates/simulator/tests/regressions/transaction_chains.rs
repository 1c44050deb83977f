//! Chains of dependent transactions: on sold-out counters with returns, and on keys with conditional writes.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::Request;
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario, ScriptedRequest};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::scripts::*;
use super::transaction_origin::{create_put, create_transaction, find_max_latency_ms};
use super::transaction_recovery::{BOOKING_MS, Cluster, create_addition};
use super::transaction_waits::create_conditional_put;

/// It ends before the ranges split by load.
const LOAD_MS: Range<u64> = BOOKING_MS + 1_000..BOOKING_MS + 4_000;

/// By then the origins have adapted to the load.
const STEADY_MS: Range<u64> = LOAD_MS.start + 1_000..LOAD_MS.end;
const LATER_MS: Range<u64> = LOAD_MS.end + 2_000..LOAD_MS.end + 2_500;

/// Returns a pseudorandom number below `end`, which depends on `time_us` and `seed`.
fn draw_number(time_us: u64, seed: u64, end: u64) -> u64 {
    xxh3_64_with_seed(&time_us.to_le_bytes(), seed) % end
}

/// Consecutive keys are in different ranges. An exchange of votes between those takes 10 ms.
fn format_key(index: u64) -> String {
    format!("{}-{index}", ["a", "z"][index as usize % 2])
}

fn select_origin(time_us: u64) -> NodeId {
    NodeId(1 + draw_number(time_us, 0, 6) as u32)
}

/// Sends `rate_per_s` requests during `times_ms`, through all nodes. Their times are `offset_us` modulo 10.
fn send_requests(
    times_ms: Range<u64>,
    rate_per_s: u64,
    offset_us: u64,
    create_request: impl Fn(u64) -> Request,
) -> Script {
    let send_request = |index: u64| {
        let time_us = times_ms.start * 1000 + index * 100_000 / rate_per_s * 10 + offset_us;
        (time_us, Action::SendMeasured(select_origin(time_us), create_request(time_us)))
    };
    (0..(times_ms.end - times_ms.start) * rate_per_s / 1000).map(send_request).collect()
}

/// Returns a transaction with `operation` on two or three of `key_count` keys.
fn create_request(time_us: u64, key_count: u64, operation: Operation) -> Request {
    let first_index = draw_number(time_us, 1, key_count);
    let indexes = first_index..first_index + key_count.min(2 + draw_number(time_us, 2, 2));
    let operations = indexes.map(|index| (format_key(index % key_count), operation.clone()));
    Request::Transaction(create_transaction(time_us.to_string(), operations))
}

fn draw_amount(time_us: u64) -> i64 {
    1 + draw_number(time_us, 3, 4) as i64
}

fn create_return(time_us: u64) -> Operation {
    Operation::Add { delta: draw_amount(time_us), min: None, max: None, if_present: false }
}

fn send_bookings(key_count: u64, rate_per_s: u64) -> Script {
    send_requests(LOAD_MS, rate_per_s, 0, |time_us| {
        create_request(time_us, key_count, create_addition(-draw_amount(time_us)))
    })
}

fn send_cancellations(key_count: u64, rate_per_s: u64) -> Script {
    send_requests(LOAD_MS, rate_per_s, 1, |time_us| {
        create_request(time_us, key_count, create_return(time_us))
    })
}

fn send_plain_returns(key_count: u64, rate_per_s: u64) -> Script {
    send_requests(LOAD_MS, rate_per_s, 1, |time_us| {
        let key = format_key(draw_number(time_us, 1, key_count)).into();
        let (request_id, operation) = (time_us.to_string().into(), create_return(time_us));
        Request::Write(Command { key, request_id, operation })
    })
}

fn send_conditional_puts(key_count: u64, rate_per_s: u64) -> Script {
    send_requests(LOAD_MS, rate_per_s, 0, |time_us| {
        create_request(time_us, key_count, create_conditional_put())
    })
}

fn create_counters(key_count: u64, value: &'static str) -> Script {
    let counters = (0..key_count).map(|index| (format_key(index), create_put(value)));
    let setup = Request::Transaction(create_transaction("setup", counters));
    create_script(BOOKING_MS, Action::SendOnce(NodeId(1), setup))
}

/// Runs `load` on `key_count` counters that start at `value`. No outcome may be unknown.
fn run_scenario_on_counters(key_count: u64, value: &'static str, load: &[Script]) -> RunReport {
    let script = [create_counters(key_count, value), load.concat()];
    let scenario = Cluster::new(PinnedProtocol::Timestamp).create_scenario(&script);
    let report = run_passing_scenario(Scenario { has_follow_up_reads: false, ..scenario });
    let unknown_count = report.load_counters.get_count("sim_response_unknown");
    assert!(unknown_count == 0, "Liveness at the end: unknown_count {unknown_count}");
    report
}

/// Runs `load` on `key_count` counters of 20. It reads the first one throughout, and books on all 2 s after the load.
/// Each of those bookings must take less than `recovery_limit_ms`.
fn run_load(key_count: u64, load: &[Script], recovery_limit_ms: u64) -> RunReport {
    let script = [
        load.concat(),
        send_requests(LOAD_MS, 10, 2, |_| Request::Get(format_key(0).into())),
        send_requests(LATER_MS, 20, 3, |time_us| {
            create_request(time_us, key_count, create_addition(-1))
        }),
    ];
    let report = run_scenario_on_counters(key_count, "20", &script);
    let latency_ms = find_max_latency_ms(&report, LATER_MS.start);
    assert!(latency_ms < recovery_limit_ms, "Liveness at the end: latency_ms {latency_ms}");
    report
}

/// Iterates over the bookings or conditional puts.
fn iter_main_requests(report: &RunReport) -> impl Iterator<Item = &ScriptedRequest> {
    report.scripted_requests.iter().filter(|request| request.time_us % 10 == 0)
}

#[test]
fn sold_out_counters_with_cancellations_fail_no_request() {
    let report = run_load(6, &[send_bookings(6, 4_000), send_cancellations(6, 1_600)], 100);
    let latency_ms = find_max_latency_ms(&report, LOAD_MS.start);
    assert!(latency_ms < 500, "Liveness at the end: latency_ms {latency_ms}");
    let rejection_count = report.load_counters.get_count("part_rejected");
    assert!(rejection_count < 20, "Liveness at the end: rejection_count {rejection_count}");
}

/// Adds 30 ms to each of `links`.
fn delay_links(links: impl IntoIterator<Item = (u32, u32)>) -> Script {
    let delay_link = |(sender, receiver)| {
        create_script(START_MS, Action::DelayLink(NodeId(sender), NodeId(receiver), 30_000))
    };
    links.into_iter().flat_map(delay_link).collect()
}

fn run_bookings_with_slow_votes(cancellations: Script) -> RunReport {
    let links = (1..=6).flat_map(|sender| (1..=6).map(move |receiver| (sender, receiver)));
    run_load(4, &[delay_links(links), send_bookings(4, 1_500), cancellations], 350)
}

#[test]
fn alignment_of_cancellations_grows_if_votes_travel_slowly() {
    let report = run_bookings_with_slow_votes(send_cancellations(4, 500));
    let latency_ms = find_max_latency_ms(&report, LOAD_MS.start);
    assert!(latency_ms < 2_000, "Liveness at the end: latency_ms {latency_ms}");
}

fn assert_steady_bookings_are_prompt(report: &RunReport) {
    let bookings = iter_main_requests(report).filter(|item| item.time_us > STEADY_MS.start * 1000);
    let latency_us = bookings.map(|booking| booking.latency_us.unwrap_or(u64::MAX)).max();
    let latency_us = latency_us.expect("the load has bookings");
    assert!(latency_us < 500_000, "steady bookings are slow: latency_us {latency_us}");
}

/// The control of the next test.
#[test]
fn sold_out_bookings_are_prompt_if_votes_travel_slowly() {
    assert_steady_bookings_are_prompt(&run_bookings_with_slow_votes(Script::new()));
}

/// An expected failure: the backlog from the moment of the sell-out lasts for over two seconds.
#[test]
#[should_panic(expected = "steady bookings are slow")]
fn alignment_of_cancellations_ends_the_backlog_within_a_second_if_votes_travel_slowly() {
    assert_steady_bookings_are_prompt(&run_bookings_with_slow_votes(send_cancellations(4, 500)));
}

/// Nodes 1 and 4 share a region. Their slow link makes each send the parts of the other's range to another region.
#[test]
fn aligned_stamps_of_one_region_are_not_rejected_in_different_lanes() {
    let delays = delay_links([(1, 4), (4, 1)]);
    let report = run_load(2, &[delays, send_bookings(2, 200), send_cancellations(2, 100)], 250);
    let rejection_count = report.load_counters.get_count("part_rejected");
    assert!(rejection_count < 50, "Liveness at the end: rejection_count {rejection_count}");
}

#[test]
fn sold_out_counters_with_plain_returns_fail_no_request() {
    let report = run_load(4, &[send_bookings(4, 2_000), send_plain_returns(4, 1_500)], 100);
    find_max_latency_ms(&report, LOAD_MS.start);
    let latency_ms = find_max_latency_ms(&report, STEADY_MS.start);
    assert!(latency_ms < 500, "Liveness at the end: latency_ms {latency_ms}");
}

/// The keys decide 100 per second.
#[test]
fn conditional_puts_beyond_the_capacity_of_their_keys_keep_its_goodput() {
    for rate_per_s in [150, 3_000] {
        let report = run_load(2, &[send_conditional_puts(2, rate_per_s)], 100);
        let puts = iter_main_requests(&report);
        let result_times_ms =
            puts.filter_map(|request| Some((request.time_us + request.latency_us?) / 1000));
        let result_count = result_times_ms.filter(|time_ms| STEADY_MS.contains(time_ms)).count();
        assert!(result_count >= 180, "Liveness at {rate_per_s} per s: result_count {result_count}");
    }
}

/// The limit per key must leave the rate of a chain to its exchanges of votes, which permit 100 per second.
#[test]
fn conditional_puts_at_nine_tenths_of_the_capacity_of_their_keys_are_not_refused() {
    let report = run_load(2, &[send_conditional_puts(2, 90)], 100);
    let latency_ms = find_max_latency_ms(&report, LOAD_MS.start);
    assert!(latency_ms < 500, "Liveness at the end: latency_ms {latency_ms}");
}

/// The time of a burst, at the end of the load.
const BURST_MS: Range<u64> = LOAD_MS.end - 30..LOAD_MS.end;

/// Returns the indexes of two of four keys, which are in different ranges.
fn draw_key_pair(time_us: u64) -> [u64; 2] {
    let first_index = draw_number(time_us, 1, 4);
    [first_index, (first_index + 1 + 2 * draw_number(time_us, 2, 2)) % 4]
}

/// Sends 3,000 transactions with `create_operations` on two keys at once, and reads the keys while the origins still hold the excess.
fn assert_burst_keeps_its_keys_available(create_operations: fn(u64) -> [Operation; 2]) {
    let burst = send_requests(BURST_MS, 100_000, 0, |time_us| {
        let keys = draw_key_pair(time_us).map(format_key);
        let operations = keys.into_iter().zip(create_operations(time_us));
        Request::Transaction(create_transaction(time_us.to_string(), operations))
    });
    let reads = send_requests(BURST_MS.end..BURST_MS.end + 5_000, 20, 3, |time_us| {
        Request::Get(format_key(draw_number(time_us, 1, 4)).into())
    });
    let report = run_scenario_on_counters(4, "20", &[burst, reads]);
    let latency_ms = find_max_latency_ms(&report, BURST_MS.end);
    assert!(latency_ms < 1_000, "Liveness at the end: latency_ms {latency_ms}");
}

fn create_crossed_puts(_: u64) -> [Operation; 2] {
    [create_conditional_put(), create_put("1")]
}

#[test]
fn burst_of_crossed_conditions_keeps_its_keys_available() {
    assert_burst_keeps_its_keys_available(create_crossed_puts);
}

#[test]
fn burst_of_transfers_between_low_balances_keeps_its_keys_available() {
    assert_burst_keeps_its_keys_available(|time_us| {
        let amount = 1 + draw_number(time_us, 3, 20) as i64;
        [-amount, amount].map(create_addition)
    });
}

/// An expected failure: each origin has its condition on only one of the keys, so none sees the chain.
#[test]
#[should_panic(expected = "Liveness at")]
fn burst_of_conditions_that_cross_only_between_origins_keeps_its_keys_available() {
    let burst = send_requests(LOAD_MS.end - 300..LOAD_MS.end, 2_000, 0, |time_us| {
        let keys = [[0, 1], [1, 0]][select_origin(time_us).0 as usize % 2].map(format_key);
        let operations = keys.into_iter().zip(create_crossed_puts(time_us));
        Request::Transaction(create_transaction(time_us.to_string(), operations))
    });
    let links = (1..=6).flat_map(|sender| (1..=6).map(move |receiver| (sender, receiver)));
    let reads = send_requests(LATER_MS, 20, 3, |_| Request::Get(format_key(0).into()));
    let report = run_scenario_on_counters(2, "20", &[delay_links(links), burst, reads]);
    let latency_ms = find_max_latency_ms(&report, LATER_MS.start);
    assert!(latency_ms < 1_000, "Liveness at the end: latency_ms {latency_ms}");
}

/// Each transaction also checks a common key, adds to a total and creates its record. The cancellations have an upper bound.
#[test]
fn burst_of_bookings_far_from_their_bounds_has_no_limit_per_key() {
    let burst = send_requests(BURST_MS, 30_000, 0, |time_us| {
        let create_add = |delta, max| Operation::Add { delta, min: None, max, if_present: false };
        let (leg, price) = match draw_number(time_us, 1, 4) {
            0 => (create_add(1, Some(1_000_000)), -5),
            _ => (create_addition(-1), 5),
        };
        let (value, condition) = ("1".into(), Condition::Absent);
        let operations = [
            (format_key(0), leg.clone()),
            (format_key(1), leg),
            (format_key(2), Operation::Check { condition: Condition::Present }),
            (format_key(3), create_add(price, None)),
            (format!("z/{time_us}"), Operation::Put { value, condition, returns_previous: false }),
        ];
        Request::Transaction(create_transaction(time_us.to_string(), operations))
    });
    // These confirm the proposers.
    let earlier = send_requests(BURST_MS.start - 470..BURST_MS.start - 70, 100, 1, |time_us| {
        create_request(time_us, 2, create_addition(1))
    });
    let report = run_scenario_on_counters(4, "100000", &[earlier, burst]);
    let latency_ms = find_max_latency_ms(&report, BURST_MS.start);
    assert!(latency_ms < 125, "Liveness at the end: latency_ms {latency_ms}");
}

/// The region of the dead node gets the votes of its range from other regions, so its own votes wait without a backlog.
#[test]
fn region_without_a_member_of_one_range_fails_no_conditional_transaction() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let dead_node = cluster.leg_nodes[0];
    let times_ms = BOOKING_MS + 8_000..BOOKING_MS + 16_000;
    let mut load = send_requests(times_ms.clone(), 90, 0, |time_us| {
        create_request(time_us, 2, create_conditional_put())
    });
    load.retain(|&(time_us, _)| select_origin(time_us).0 != dead_node);
    let mut scenario = cluster.create_scenario(&[
        create_counters(2, "20"),
        inject_fault(BOOKING_MS + 2_000, &[dead_node], NodeFault::Kill, 20_000),
        load,
    ]);
    for (region, delays_us) in scenario.delays_us.iter_mut().enumerate() {
        let local_delay_us = delays_us[region];
        delays_us.fill(180_000);
        delays_us[region] = local_delay_us;
    }
    let report = run_passing_scenario(Scenario { has_follow_up_reads: false, ..scenario });
    let latency_ms = find_max_latency_ms(&report, times_ms.start);
    assert!(latency_ms < 1_500, "Liveness at the end: latency_ms {latency_ms}");
}

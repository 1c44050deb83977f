//! Chains of dependent transactions: on sold-out counters with returns, and on keys with conditional writes.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_kv::{Command, Operation};
use epochkv_node::Request;
use epochkv_simulator::{Action, RunReport, Scenario, ScriptedRequest};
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

/// Sends `rate_per_s` requests during `times_ms`, through all nodes. Their times are `offset_us` modulo 10.
fn send_requests(
    times_ms: Range<u64>,
    rate_per_s: u64,
    offset_us: u64,
    create_request: impl Fn(u64) -> Request,
) -> Script {
    let send_request = |index: u64| {
        let time_us = times_ms.start * 1000 + index * 100_000 / rate_per_s * 10 + offset_us;
        let node = NodeId(1 + draw_number(time_us, 0, 6) as u32);
        (time_us, Action::SendMeasured(node, create_request(time_us)))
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

/// Runs `load` on `key_count` counters of 20. It reads the first one throughout, and books on all 2 s after the load.
/// Each of those bookings must take less than `recovery_limit_ms`.
fn run_load(key_count: u64, load: &[Script], recovery_limit_ms: u64) -> RunReport {
    let counters = (0..key_count).map(|index| (format_key(index), create_put("20")));
    let setup = Request::Transaction(create_transaction("setup", counters));
    let script = [
        create_script(BOOKING_MS, Action::SendOnce(NodeId(1), setup)),
        load.concat(),
        send_requests(LOAD_MS, 10, 2, |_| Request::Get(format_key(0).into())),
        send_requests(LATER_MS, 20, 3, |time_us| {
            create_request(time_us, key_count, create_addition(-1))
        }),
    ];
    let scenario = Cluster::new(PinnedProtocol::Timestamp).create_scenario(&script);
    let report = run_passing_scenario(Scenario { has_follow_up_reads: false, ..scenario });
    let unknown_count = report.load_counters.get_count("sim_response_unknown");
    assert!(unknown_count == 0, "Liveness at the end: unknown_count {unknown_count}");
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

#[test]
fn alignment_of_cancellations_grows_if_votes_travel_slowly() {
    let links = (1..=6).flat_map(|sender| (1..=6).map(move |receiver| (sender, receiver)));
    let load = [delay_links(links), send_bookings(4, 1_500), send_cancellations(4, 500)];
    let latency_ms = find_max_latency_ms(&run_load(4, &load, 350), LOAD_MS.start);
    assert!(latency_ms < 2_000, "Liveness at the end: latency_ms {latency_ms}");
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

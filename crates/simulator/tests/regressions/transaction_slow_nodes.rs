//! Bookings beside a node that pauses, or that lacks the CPU time for its range.
//!
//! Nodes 6 to 10 hold the keys before "m", and nodes 1 to 5 the others. Node `n + 5` is in the region of node `n`.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_kv::Operation;
use epochkv_node::{Request, Response};
use epochkv_simulator::{Action, CpuCosts, NodeFault, RunReport, Scenario};

use super::scripts::*;
use super::transaction_origin::{create_put, create_transaction, find_max_latency_ms};
use super::transaction_recovery::{
    Cluster, LEG, RECORD, check_response, create_addition, write_key,
};

/// By this time the ranges have moved apart.
const LOAD_START_MS: u64 = 20_000;
/// By this time the leads and the windows have adapted to the load.
const FAULT_MS: u64 = LOAD_START_MS + 2_500;
const END_MS: u64 = FAULT_MS + 4_000;
const SLOW_NODE: u32 = 1;
const NEIGHBOR: u32 = 6;

/// Returns `rate_per_s` bookings of two legs and a record, which `origins` take in turn.
fn send_bookings(rate_per_s: usize, origins: &[u32]) -> Script {
    let times_us = (LOAD_START_MS * 1000..END_MS * 1000).step_by(1_000_000 / rate_per_s);
    let send_booking = |(index, time_us): (usize, u64)| {
        let keys = [format!("a/{}", index % 47), format!("n/{}", index % 53), format!("z/{index}")];
        let booking = create_transaction(
            format!("booking-{index}"),
            keys.map(|key| (key, create_addition(1))),
        );
        let origin = NodeId(origins[index % origins.len()]);
        (time_us, Action::SendMeasured(origin, Request::Transaction(booking)))
    };
    times_us.enumerate().map(send_booking).collect()
}

fn run_bookings(cpu_costs: CpuCosts, parts: &[Script]) -> RunReport {
    let script = [
        send_command(START_MS, 1, create_split("m")),
        parts.concat(),
        create_script(END_MS + 3_000, Action::RecordEpoch),
    ];
    let scenario = create_idle_scenario(PinnedProtocol::Timestamp, &script);
    let scenario = Scenario { cpu_costs, has_follow_up_reads: false, ..scenario };
    run_passing_scenario(scenario.with_delmora_regions(2))
}

/// Repeats `action` every 100 ms during `times_ms`.
fn repeat_action(times_ms: Range<u64>, action: Action) -> Script {
    times_ms.step_by(100).map(|time_ms| (time_ms * 1000, action.clone())).collect()
}

#[test]
fn parts_that_arrive_during_a_pause_of_their_proposer_are_not_late() {
    let pauses = repeat_action(FAULT_MS..END_MS, Action::Stop(NodeId(SLOW_NODE), 70_000));
    let late_counts = [Script::new(), pauses].map(|pauses| {
        let report = run_bookings(CpuCosts::default(), &[send_bookings(200, &[NEIGHBOR]), pauses]);
        report.load_counters.get_count("part_late")
    });
    // Each pause meets 14 bookings.
    assert!(late_counts[1] < late_counts[0] + 14, "late_counts {late_counts:?}");
}

/// The reads make the cycles of all nodes last 200 ms, so that the votes arrive after the normal delay of an inquiry.
#[test]
fn votes_that_an_overload_delays_cause_no_inquiries() {
    let slow_ms = LOAD_START_MS - 2_000..END_MS + 3_000;
    let nodes = Vec::from_iter(1..=10);
    let mut script =
        inject_fault(slow_ms.start, &nodes, NodeFault::SlowCpu, slow_ms.end - slow_ms.start);
    for &node in &nodes {
        let read =
            Action::Send(NodeId(node), Request::Get(if node > 5 { "a" } else { "z" }.into()));
        let times_ms = (slow_ms.start + 21 * u64::from(node)..slow_ms.end).step_by(230);
        script.extend(times_ms.map(|time_ms| (time_ms * 1000, read.clone())));
    }
    let cpu_costs = CpuCosts { request_us: 10, slowdown_factor: 20_000, ..CpuCosts::default() };
    let report = run_bookings(cpu_costs, &[send_bookings(4, &nodes), script]);
    let counts =
        ["inquiry_sent", "fence_proposed"].map(|name| report.load_counters.get_count(name));
    assert_eq!(counts, [0, 0]);
    assert_ne!(report.load_counters.get_count("sim_response_transaction"), 0);
}

/// The delayed frames stand for a pause of the origin between its stamps and its frames.
#[test]
fn short_delays_of_some_parts_do_not_lengthen_the_lead_of_later_bookings() {
    let delay_link = |delay_us| Action::DelayLink(NodeId(NEIGHBOR), NodeId(SLOW_NODE), delay_us);
    let report = run_bookings(
        CpuCosts::default(),
        &[
            send_bookings(200, &[NEIGHBOR]),
            repeat_action(FAULT_MS..FAULT_MS + 600, delay_link(70_000)),
            repeat_action(FAULT_MS + 10..FAULT_MS + 610, delay_link(0)),
        ],
    );
    // The majority's round trip is 113 ms.
    let latency_ms = find_max_latency_ms(&report, FAULT_MS + 800);
    assert!(latency_ms < 160, "Liveness at {FAULT_MS} ms: latency_ms {latency_ms}");
}

/// The promise of the paused node is below the read's stamp. The write of `RECORD` must not get its stamp from it.
#[test]
fn write_at_a_paused_proposer_follows_the_writes_that_ended_during_the_pause() {
    const PAUSE_MS: u64 = 21_000;
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let (paused_node, origin) = (cluster.record_nodes[0], cluster.record_nodes[1]);
    let create_read = || {
        Request::Transaction(create_transaction("", [LEG, RECORD].map(|key| (key, Operation::Get))))
    };
    let lacks_record = |response: &Response| {
        let Response::Transaction(result) = response else { return false };
        result.operations[1].find_exact().is_some_and(|result| !result.was_present)
    };
    let is_written = |response: &Response| matches!(response, Response::Write(_));
    cluster.run_script(&[
        check_response(PAUSE_MS - 300, paused_node, create_read(), lacks_record),
        check_response(PAUSE_MS - 300, origin, create_read(), lacks_record),
        create_script(PAUSE_MS, Action::Stop(NodeId(paused_node), 120_000)),
        check_response(PAUSE_MS + 1, origin, create_read(), lacks_record),
        check_response(
            PAUSE_MS + 30,
            cluster.leg_nodes[0],
            write_key(LEG, "first", create_addition(1)),
            is_written,
        ),
        check_response(
            PAUSE_MS + 100,
            paused_node,
            write_key(RECORD, "second", create_put("1")),
            is_written,
        ),
    ]);
}

/// Returns the count of the bookings without a result whose origin `is_selected`.
fn count_failures(report: &RunReport, is_selected: impl Fn(u32) -> bool) -> usize {
    let failed = report.scripted_requests.iter().filter(|request| request.latency_us.is_none());
    failed.filter(|request| is_selected(request.node.0)).count()
}

fn check_slowness(time_ms: u64) -> Script {
    create_script(time_ms, Action::CheckStatus(NodeId(SLOW_NODE), |status| status.is_slow))
}

fn slow_down_cpu(node: u32) -> Script {
    inject_fault(FAULT_MS, &[node], NodeFault::SlowCpu, END_MS + 3_000 - FAULT_MS)
}

/// The node needs almost a third of a CPU, and gets a sixth. Until it has left its range, its own clients depend on their
/// hedges, and those of a few keys on a retry. The script has neither.
fn run_bookings_with_half_of_the_needed_cpu_time(checks: Script) -> RunReport {
    run_bookings(
        CpuCosts {
            request_us: 40,
            input_us: 5,
            frame_kib_us: 600,
            slowdown_factor: 6,
            queue_event_us: 0,
        },
        &[send_bookings(800, &Vec::from_iter(1..=10)), slow_down_cpu(SLOW_NODE), checks],
    )
}

/// An expected failure: the node leaves its range only after 1.2 s of stalls have accumulated.
#[test]
#[should_panic(expected = "unexpected status")]
fn node_with_half_of_the_cpu_time_that_it_needs_leaves_its_range_within_two_seconds() {
    run_bookings_with_half_of_the_needed_cpu_time(check_slowness(FAULT_MS + 2_000));
}

/// An expected failure: about half of the bookings after the fault fail.
#[test]
#[should_panic(expected = "failure_count")]
fn node_with_half_of_the_cpu_time_that_it_needs_fails_few_bookings_of_other_origins() {
    let report = run_bookings_with_half_of_the_needed_cpu_time(Script::new());
    let failure_count = count_failures(&report, |origin| origin != SLOW_NODE);
    assert!(failure_count < 30, "Liveness at {FAULT_MS} ms: failure_count {failure_count}");
}

/// An expected failure: bookings still fail at the end of the load.
#[test]
#[should_panic(expected = "no result")]
fn node_with_half_of_the_cpu_time_that_it_needs_still_serves_as_an_origin() {
    let report = run_bookings_with_half_of_the_needed_cpu_time(Script::new());
    let latency_ms = find_max_latency_ms(&report, END_MS - 500);
    assert!(latency_ms < 2_600, "Liveness at {END_MS} ms: latency_ms {latency_ms}");
}

/// An expected failure: the node's own bookings time out behind the backlog with which it leaves its range.
#[test]
#[should_panic(expected = "bookings have failed")]
fn node_that_suddenly_loses_most_of_its_cpu_time_fails_no_booking() {
    let report = run_bookings(
        CpuCosts { frame_kib_us: 1_500, slowdown_factor: 20, ..CpuCosts::default() },
        &[send_bookings(200, &Vec::from_iter(1..=10)), slow_down_cpu(SLOW_NODE)],
    );
    assert_eq!(count_failures(&report, |_| true), 0, "bookings have failed");
}

/// The origin's bookings arrive every 100 ms, and take a cycle of 75 ms, of which it runs for 5.
#[test]
fn long_cycles_of_a_node_that_rarely_runs_close_no_window() {
    const ORIGIN: u32 = 4;
    let mut bookings = send_bookings(1_000, &[ORIGIN]);
    bookings.iter_mut().for_each(|(time_us, _)| *time_us -= *time_us % 100_000);
    let report = run_bookings(
        CpuCosts { request_us: 50, slowdown_factor: 15, ..CpuCosts::default() },
        &[bookings, slow_down_cpu(ORIGIN)],
    );
    let latency_ms = find_max_latency_ms(&report, END_MS - 1_000);
    assert!(latency_ms < 600, "Liveness at {END_MS} ms: latency_ms {latency_ms}");
}

/// Its stalls are then too short to make a voter slow.
#[test]
fn slow_node_returns_only_after_its_cpu_quota_has_ended() {
    const QUOTA_END_MS: u64 = FAULT_MS + 15_000;
    let long_stalls = (FAULT_MS..FAULT_MS + 3_000)
        .step_by(400)
        .flat_map(|time_ms| create_script(time_ms, Action::Stop(NodeId(SLOW_NODE), 300_000)));
    let has_returned = Action::CheckStatus(NodeId(SLOW_NODE), |status| !status.is_slow);
    run_bookings(
        CpuCosts::default(),
        &[
            send_bookings(20, &[NEIGHBOR]),
            long_stalls.collect(),
            repeat_action(FAULT_MS + 3_200..QUOTA_END_MS, Action::Stop(NodeId(SLOW_NODE), 80_000)),
            check_slowness(QUOTA_END_MS),
            create_script(QUOTA_END_MS + 11_000, has_returned),
        ],
    );
}

/// The requests alone exceed the origin's CPU time. After `Overloaded`, its clients would try the same node again.
#[test]
fn origin_with_idle_peers_refuses_its_excess_as_saturated() {
    let cpu_costs = CpuCosts { request_us: 1_500, ..CpuCosts::default() };
    let counters = run_bookings(cpu_costs, &[send_bookings(800, &[NEIGHBOR])]).load_counters;
    let [shed_count, overloaded_count] =
        ["transaction_shed", "sim_response_overloaded"].map(|name| counters.get_count(name));
    assert!(
        overloaded_count < shed_count / 2,
        "shed_count {shed_count}, overloaded_count {overloaded_count}"
    );
}

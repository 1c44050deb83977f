//! Members that return while their donor's bulk channel holds the snapshots of other ranges.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::{ClusterVersion, Request};
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario};

use super::scripts::*;
use super::transaction_origin::find_max_latency_ms;

const RANGE_COUNT: u64 = 12;
const RETURNING_NODE: u32 = 1;
const ORIGIN: u32 = 2;
/// The first donor of the returning node.
const NEAREST_NODE: u32 = 2;
const FAULT_MS: u64 = 6_000;
/// The returning node has left its ranges by then, and the writes that it misses start.
const ABSENCE_MS: u64 = 11_000;
const RETURN_MS: u64 = 19_000;
const END_MS: u64 = 36_000;
/// At this rate the missed writes of all ranges take 7 s.
const BULK_BYTES_PER_S: u64 = 400_000;

/// Returns a put of `value_size` incompressible bytes into the range `index % RANGE_COUNT`.
fn create_put(name: &str, index: u64, value_size: u64) -> Request {
    let compute_byte = |offset: u64| {
        let hash = (index << 32 | offset).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((hash ^ hash >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 56) as u8
    };
    let value = Vec::from_iter((0..value_size).map(compute_byte)).into();
    let operation = Operation::Put { value, condition: Condition::Always, returns_previous: false };
    let key = format!("range-{:02}/{name}-{index}", index % RANGE_COUNT);
    Request::Write(Command { key: key.clone().into(), request_id: key.into(), operation })
}

/// Sends a small put every 20 ms, to each range in turn.
fn send_measured_puts(times_ms: Range<u64>) -> Script {
    let send_put = |time_ms: u64| {
        (time_ms * 1000, Action::SendMeasured(NodeId(ORIGIN), create_put("small", time_ms / 20, 8)))
    };
    times_ms.step_by(20).map(send_put).collect()
}

fn split_ranges() -> Script {
    let keys = (1..RANGE_COUNT).map(|index| format!("range-{index:02}").into()).collect();
    send_command(START_MS, ORIGIN, ConfigCommand::Split { keys, reason: "test".into() })
}

fn create_scenario(parts: &[Script]) -> Scenario {
    let missed_puts = (0..4 * RANGE_COUNT).map(|index| {
        let action = Action::SendOnce(NodeId(ORIGIN), create_put("large", index, 60_000));
        ((ABSENCE_MS + 50 * index) * 1000, action)
    });
    let script = [
        split_ranges(),
        send_measured_puts(FAULT_MS..END_MS),
        missed_puts.collect(),
        parts.concat(),
        create_script(END_MS, Action::CheckReadiness(NodeId(RETURNING_NODE), true)),
    ];
    create_idle_scenario(PinnedProtocol::Timestamp, &script).with_delmora_regions(1)
}

fn limit_bulk_channel(bytes_per_s: u64) -> Script {
    let action = Action::LimitBulkChannel(NodeId(RETURNING_NODE), Some(bytes_per_s));
    create_script(ABSENCE_MS, action)
}

fn restart_node(fault: NodeFault) -> Script {
    inject_fault(FAULT_MS, &[RETURNING_NODE], fault, RETURN_MS - FAULT_MS)
}

/// Stops the node for 300 of every 400 ms, so that it is slow until about `RETURN_MS`.
fn stall_node() -> Script {
    let stop = Action::Stop(NodeId(RETURNING_NODE), 300_000);
    let times_ms = (FAULT_MS..FAULT_MS + 3_000).step_by(400);
    times_ms.map(|time_ms| (time_ms * 1000, stop.clone())).collect()
}

/// A cutover delays a write by about one round trip.
#[track_caller]
fn assert_return_stalls_no_range(report: &RunReport) {
    let latency_ms = find_max_latency_ms(report, RETURN_MS - 2_000);
    assert!(latency_ms < 700, "Liveness at {RETURN_MS} ms: latency_ms {latency_ms}");
}

#[test]
fn return_of_a_slow_node_stalls_no_range() {
    let report = run_passing_scenario(create_scenario(&[
        stall_node(),
        limit_bulk_channel(BULK_BYTES_PER_S),
    ]));
    assert_eq!(report.load_counters.get_count("node_slow"), 1);
    assert_return_stalls_no_range(&report);
}

#[test]
fn return_of_a_restarted_node_stalls_no_range() {
    let script = [restart_node(NodeFault::Kill), limit_bulk_channel(BULK_BYTES_PER_S)];
    assert_return_stalls_no_range(&run_passing_scenario(create_scenario(&script)));
}

#[test]
fn rebuild_of_an_emptied_node_stalls_no_range() {
    // A rebuild uses all four donors.
    let script = [restart_node(NodeFault::Wipe), limit_bulk_channel(BULK_BYTES_PER_S / 4)];
    assert_return_stalls_no_range(&run_passing_scenario(create_scenario(&script)));
}

/// The closings wait in the bulk channel for longer than the timeout of a follower that is behind.
#[test]
fn switches_during_a_catch_up_stall_no_range_and_repeat_no_copy() {
    let script = [
        restart_node(NodeFault::Kill),
        limit_bulk_channel(BULK_BYTES_PER_S),
        send_command(RETURN_MS + 2_500, ORIGIN, ConfigCommand::Verify),
    ];
    let report = run_passing_scenario(create_scenario(&script));
    assert_return_stalls_no_range(&report);
    assert_eq!(report.load_counters.get_count("transfer_restarted"), 0);
}

#[test]
fn member_that_is_behind_is_named_at_once_when_the_majority_needs_it() {
    const KILL_MS: u64 = RETURN_MS + 3_000;
    let script = [
        restart_node(NodeFault::Kill),
        limit_bulk_channel(BULK_BYTES_PER_S),
        inject_fault(KILL_MS, &[4, 5], NodeFault::Kill, END_MS - KILL_MS + 1_000),
    ];
    let report = run_passing_scenario(create_scenario(&script));
    let latency_ms = find_max_latency_ms(&report, END_MS - 5_000);
    assert!(latency_ms < 700, "Liveness at {END_MS} ms: latency_ms {latency_ms}");
}

/// The writes overwrite one key per range, at `load_percent` of the rate of each bulk channel.
fn create_overloaded_channel_scenario(load_percent: u64) -> Scenario {
    create_loaded_channel_scenario(load_percent, Script::new())
}

fn create_loaded_channel_scenario(load_percent: u64, further_script: Script) -> Scenario {
    const CHANNEL_BYTES_PER_S: u64 = 100_000;
    const LOAD_END_MS: u64 = RETURN_MS + 30_000;
    const INTERVAL_MS: u64 = 50;
    let send_put = |time_ms: u64| {
        let index = time_ms / INTERVAL_MS;
        let mut request =
            create_put("large", index, load_percent * CHANNEL_BYTES_PER_S * INTERVAL_MS / 100_000);
        if let Request::Write(command) = &mut request {
            command.key = format!("range-{:02}/large", index % RANGE_COUNT).into();
        }
        (time_ms * 1000, Action::SendOnce(NodeId(ORIGIN), request))
    };
    let script = [
        split_ranges(),
        restart_node(NodeFault::Kill),
        limit_bulk_channel(CHANNEL_BYTES_PER_S),
        further_script,
        (ABSENCE_MS..LOAD_END_MS).step_by(INTERVAL_MS as usize).map(send_put).collect(),
        create_script(LOAD_END_MS, Action::CheckReadiness(NodeId(RETURNING_NODE), true)),
    ];
    create_idle_scenario(PinnedProtocol::Timestamp, &script).with_delmora_regions(1)
}

#[test]
fn restarted_node_votes_although_the_writes_exceed_the_rate_of_its_bulk_channel() {
    run_passing_scenario(create_overloaded_channel_scenario(170));
}

#[test]
fn restarted_node_votes_at_version_5_although_the_writes_exceed_the_rate_of_its_bulk_channel() {
    let scenario = create_overloaded_channel_scenario(170);
    run_passing_scenario(Scenario {
        is_upgrade: true,
        genesis_version: ClusterVersion::V5,
        upgrade_start_us: scenario.duration_us,
        ..scenario
    });
}

/// While all ranges follow one donor at once, each closing arrives after the timeout of the opening.
#[test]
fn restarted_node_votes_although_the_writes_are_three_times_the_rate_of_every_bulk_channel() {
    run_passing_scenario(create_overloaded_channel_scenario(300));
}

fn assert_return_under_load_stalls_no_range(load_percent: u64) {
    let scenario =
        create_loaded_channel_scenario(load_percent, send_measured_puts(FAULT_MS..END_MS));
    assert_return_stalls_no_range(&run_passing_scenario(scenario));
}

#[test]
fn return_stalls_no_range_if_the_writes_are_below_the_rate_of_the_bulk_channel() {
    assert_return_under_load_stalls_no_range(30);
}

/// An expected failure: in the first attempt all ranges follow one donor, and report although its channel is behind.
#[test]
#[should_panic(expected = "latency_ms")]
fn return_stalls_no_range_if_the_writes_exceed_the_rate_of_the_bulk_channel() {
    assert_return_under_load_stalls_no_range(170);
}

/// The copies of all ranges take longer than the interval at which the node suspects its donors.
#[test]
fn restarted_node_repeats_only_some_copies_when_it_suspects_its_second_donor() {
    const LOAD_END_MS: u64 = RETURN_MS + 30_000;
    let send_put = |time_ms: u64| {
        let index = time_ms / 200;
        let mut request = create_put("large", index, 40_000);
        if let Request::Write(command) = &mut request {
            let key_index = index % (4 * RANGE_COUNT);
            command.key = format!("range-{:02}/large-{key_index}", index % RANGE_COUNT).into();
        }
        (time_ms * 1000, Action::SendOnce(NodeId(3), request))
    };
    let stall_times_ms = [RETURN_MS + 3_000, RETURN_MS + 8_000].into_iter();
    let stalls = stall_times_ms.zip([2, 5]).flat_map(|(time_ms, donor)| {
        let delay_link =
            |delay_us| Action::DelayLink(NodeId(donor), NodeId(RETURNING_NODE), delay_us);
        [(time_ms * 1000, delay_link(1_500_000)), ((time_ms + 200) * 1000, delay_link(0))]
    });
    let script = [
        split_ranges(),
        restart_node(NodeFault::Kill),
        limit_bulk_channel(BULK_BYTES_PER_S),
        (FAULT_MS..LOAD_END_MS).step_by(200).map(send_put).collect(),
        stalls.collect(),
        create_script(LOAD_END_MS, Action::CheckReadiness(NodeId(RETURNING_NODE), true)),
    ];
    let scenario = create_idle_scenario(PinnedProtocol::Timestamp, &script);
    let report = run_passing_scenario(scenario.with_delmora_regions(1));
    let restart_count = report.load_counters.get_count("transfer_restarted");
    assert!(
        (RANGE_COUNT..2 * RANGE_COUNT).contains(&restart_count),
        "restart_count {restart_count}"
    );
}

#[test]
fn follower_changes_its_donor_when_the_bulk_channel_is_stuck() {
    let stall = Action::StallBulkPath(
        NodeId(NEAREST_NODE),
        NodeId(RETURNING_NODE),
        1_000 * (END_MS - RETURN_MS + 1_000),
    );
    let script = [restart_node(NodeFault::Kill), create_script(RETURN_MS, stall)];
    assert_return_stalls_no_range(&run_passing_scenario(create_scenario(&script)));
}

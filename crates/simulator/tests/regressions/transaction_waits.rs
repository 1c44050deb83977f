//! The waits in a key's queue: they end with the load that has caused them, and do not spread to other keys.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_kv::{Condition, Operation};
use epochkv_node::Request;
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario};

use super::scripts::*;
use super::transaction_origin::{create_put, create_transaction, find_max_latency_ms};
use super::transaction_recovery::{BOOKING_MS, Cluster, LEG, RECORD, create_booking};

const BURST_MS: Range<u64> = 21_000..25_000;

/// Returns a put whose vote needs the outcome of each earlier part on its key.
pub fn create_conditional_put() -> Operation {
    Operation::Put { value: "1".into(), condition: Condition::Present, returns_previous: false }
}

fn write_keys(time_us: u64, node: u32, keys: [String; 2], operation: &Operation) -> (u64, Action) {
    let operations = keys.map(|key| (key, operation.clone()));
    let transaction = create_transaction(format!("{time_us}-{node}"), operations);
    (time_us, Action::SendMeasured(NodeId(node), Request::Transaction(transaction)))
}

/// Runs 500 transactions per second with `operation` on two keys, and one more 2 s after their end. An exchange of votes
/// takes 10 ms, so the keys decide 100 dependent transactions per second.
fn run_burst(operation: &Operation) -> RunReport {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let write_hot_keys = |(index, time_ms): (u32, u64)| {
        write_keys(time_ms * 1000, index % 6 + 1, [LEG, RECORD].map(String::from), operation)
    };
    let times_ms = BURST_MS.step_by(2).chain([BURST_MS.end + 2_000]);
    let script =
        [send_put(BOOKING_MS, 1, RECORD, 1), (0..).zip(times_ms).map(write_hot_keys).collect()];
    run_passing_scenario(Scenario {
        has_follow_up_reads: false,
        ..cluster.create_scenario(&script)
    })
}

#[test]
fn unconditional_puts_on_two_hot_keys_wait_for_no_outcome() {
    let latency_ms = find_max_latency_ms(&run_burst(&create_put("1")), BURST_MS.start + 1_000);
    assert!(latency_ms < 250, "Liveness at the end: latency_ms {latency_ms}");
}

#[test]
fn backlog_of_conditional_puts_ends_with_its_burst_and_the_excess_is_refused_definitely() {
    let report = run_burst(&create_conditional_put());
    let latency_ms = find_max_latency_ms(&report, BURST_MS.end);
    assert!(latency_ms < 500, "Liveness at the end: latency_ms {latency_ms}");
    for name in ["sim_response_unknown", "attempt_replaced", "key_stalled"] {
        assert_eq!(report.load_counters.get_count(name), 0, "{name}");
    }
    assert_ne!(report.load_counters.get_count("transaction_shed"), 0);
}

/// A booking stalls on `LEG`. Each later transaction writes `LEG` and a key of its own, which is then read.
fn assert_stall_blocks_no_other_key(first_delay_ms: u64) {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let node = cluster.leg_nodes[0];
    let format_key = |time_ms| format!("b/{time_ms}");
    let times_ms = (BOOKING_MS + first_delay_ms..BOOKING_MS + 1_900).step_by(100);
    let writes = times_ms.clone().map(|time_ms| {
        write_keys(
            time_ms * 1000,
            node,
            [LEG.into(), format_key(time_ms)],
            &create_conditional_put(),
        )
    });
    let reads = times_ms.map(|time_ms| {
        let request = Request::Get(format_key(time_ms).into());
        ((time_ms + 3_000) * 1000, Action::SendMeasured(NodeId(node), request))
    });
    let report = run_passing_scenario(cluster.create_scenario(&[
        inject_fault(BOOKING_MS, &cluster.record_nodes, NodeFault::Pause, 12_000),
        create_script(BOOKING_MS, Action::SendOnce(NodeId(node), create_booking())),
        writes.chain(reads).collect(),
    ]));
    let latency_ms = find_max_latency_ms(&report, BOOKING_MS + 3_000);
    assert!(latency_ms < 500, "Liveness at the end: latency_ms {latency_ms}");
    assert_ne!(report.load_counters.get_count("key_stalled"), 0);
}

#[test]
fn stalled_key_does_not_block_the_other_keys_of_later_transactions() {
    assert_stall_blocks_no_other_key(600);
}

/// A known issue: these transactions enter the queue of `LEG` before its outcome is overdue.
#[test]
#[should_panic(expected = "no result")]
fn stalled_key_does_not_block_the_other_keys_of_transactions_right_after_its_stall() {
    assert_stall_blocks_no_other_key(100);
}

/// Sends 280 transactions, each with the operations for its index. Their parts enter the queues before an outcome is
/// overdue, and the last ones wait for longer than an attempt's timeout.
fn assert_chain_causes_no_further_attempt(list_operations: fn(u64) -> [(String, Operation); 2]) {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let send_transaction = |index: u64| {
        let transaction = create_transaction(index.to_string(), list_operations(index));
        let origin = NodeId(cluster.leg_nodes[0]);
        (
            BOOKING_MS * 1000 + index * 50,
            Action::SendMeasured(origin, Request::Transaction(transaction)),
        )
    };
    let script = [
        send_put(BOOKING_MS - 500, 1, RECORD, 1),
        (0..280).map(send_transaction).collect(),
        // The counters of the load end with the script.
        create_script(BOOKING_MS + 5_000, Action::RecordEpoch),
    ];
    let scenario = Scenario { has_follow_up_reads: false, ..cluster.create_scenario(&script) };
    let report = run_passing_scenario(scenario);
    assert_eq!(report.load_counters.get_count("attempt_replaced"), 0, "Liveness at the end");
    let latency_us = report.scripted_requests.iter().filter_map(|request| request.latency_us).max();
    assert!(
        latency_us > Some(1_800_000),
        "latency_us {latency_us:?} is too short for a replacement"
    );
}

/// Each addition depends on its predecessor. Additions have no limit at the origin, so all join the same two queues.
#[test]
fn queued_parts_cause_no_further_attempt() {
    assert_chain_causes_no_further_attempt(|index| {
        let (delta, min, max) = ([1, -1][index as usize % 2], Some(0), Some(1));
        let operation = Operation::Add { delta, min, max, if_present: false };
        ["a-counter", "z-counter"].map(|key| (key.into(), operation.clone()))
    });
}

/// Each transaction deletes the key that its predecessor has created.
#[test]
fn chain_through_many_keys_causes_no_further_attempt() {
    assert_chain_causes_no_further_attempt(|index| {
        let format_key = |index: u64| match index {
            0 => RECORD.into(),
            _ => format!("{}/{index}", ["z", "a"][index as usize % 2]),
        };
        let (value, condition) = ("1".into(), Condition::Absent);
        [
            (format_key(index), Operation::Delete { condition: Condition::Always }),
            (format_key(index + 1), Operation::Put { value, condition, returns_previous: false }),
        ]
    });
}

/// The other votes do not wait, so the common key decides all its parts without an exchange.
#[test]
fn burst_that_checks_one_common_key_takes_one_round_trip() {
    let create_record = |index: u64| {
        let (value, condition) = ("1".into(), Condition::Absent);
        let operations = [
            (LEG.into(), Operation::Check { condition: Condition::Present }),
            (format!("z/{index}"), Operation::Put { value, condition, returns_previous: false }),
        ];
        let request = Request::Transaction(create_transaction(index.to_string(), operations));
        (BOOKING_MS * 1000 + index, Action::SendMeasured(NodeId(1), request))
    };
    let script = [(0..300).map(create_record).collect()];
    let scenario = Cluster::new(PinnedProtocol::Timestamp).create_scenario(&script);
    let report = run_passing_scenario(Scenario { has_follow_up_reads: false, ..scenario });
    let latency_ms = find_max_latency_ms(&report, BOOKING_MS);
    assert!(latency_ms < 100, "Liveness at the end: latency_ms {latency_ms}");
}

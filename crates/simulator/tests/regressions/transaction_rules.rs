//! Schedules in which one rule of transactions matters, and which drawn seeds rarely reach.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_kv::{Condition, Operation, OperationResult, Transaction, TransactionOperation};
use epochkv_node::{Request, Response};
use epochkv_simulator::{Action, Counters, NodeFault};

use super::scripts::*;
use super::transaction_recovery::*;

fn create_transaction(
    request_id: &'static str,
    operations: [(&'static str, Operation); 2],
    returns_values: bool,
) -> Request {
    let operations = operations.map(|(key, operation)| TransactionOperation {
        key: key.into(),
        operation,
        is_required: true,
    });
    let (request_id, operations) = (request_id.into(), operations.into());
    Request::Transaction(Transaction { request_id, operations, returns_values })
}

fn delay_links(time_ms: u64, sender: u32, receivers: &[u32], delay_ms: u64) -> Script {
    let delay_link = |&receiver| {
        create_script(time_ms, Action::DelayLink(NodeId(sender), NodeId(receiver), delay_ms * 1000))
    };
    receivers.iter().flat_map(delay_link).collect()
}

/// Runs `parts`, while a disk is almost full from `BOOKING_MS + 2000` to `+ 4000`, so that the range of `RECORD` purges its tombstones.
/// One of those has version 2.
fn run_with_purge(cluster: &Cluster, parts: &[Script]) -> Counters {
    let node = cluster.record_nodes[0];
    let delete = Operation::Delete { condition: Condition::Always };
    let mut scenario = cluster.create_scenario(&[
        parts.concat(),
        check_response(BOOKING_MS - 3_000, node, write_key("z", "add", create_addition(1)), |_| {
            true
        }),
        check_response(BOOKING_MS - 2_900, node, write_key("z", "delete", delete), |_| true),
        create_script(BOOKING_MS + 2_000, Action::ReportDiskFull(NodeId(node), true)),
        create_script(BOOKING_MS + 4_000, Action::ReportDiskFull(NodeId(node), false)),
    ]);
    (scenario.settings.horizon_interval_ms, scenario.settings.request_timeout_ms) = (200, 15_000);
    let counters = run_passing_scenario(scenario).load_counters;
    assert_ne!(counters.get_count("sim_cause_purge"), 0);
    counters
}

/// The read has seen `RECORD` without the booking, so the booking must not precede it on `LEG`.
#[test]
fn purged_key_still_rejects_a_part_below_its_timestamp() {
    let cluster = Cluster::new(PinnedProtocol::Dependency);
    let (legs, records) = (&cluster.leg_nodes, &cluster.record_nodes);
    let read = create_transaction("", [(LEG, Operation::Get), (RECORD, Operation::Get)], true);
    let counters = run_with_purge(
        &cluster,
        &[
            // The origin opens its link.
            check_response(BOOKING_MS - 500, legs[2], Request::Get("y".into()), |_| true),
            delay_links(BOOKING_MS, legs[2], records, 5_000),
            create_script(BOOKING_MS, Action::SendOnce(NodeId(legs[2]), create_booking())),
            check_response(BOOKING_MS + 50, legs[0], read, is_applied),
            cut_links(BOOKING_MS + 200, &legs[..2], records, 6_000),
            delay_links(BOOKING_MS + 5_000, legs[2], records, 0),
            cluster.check_retry(BOOKING_MS + 10_000),
        ],
    );
    assert_ne!(counters.get_count("part_rejected"), 0);
}

/// A purge raises the version of the keys that it removes, on which the part's condition depends.
#[test]
fn purge_keeps_the_version_of_an_absent_key_with_a_queue() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let node = cluster.record_nodes[0];
    let condition = Condition::VersionEquals(0);
    let put = Operation::Put { value: "1".into(), condition, returns_previous: false };
    let booking = create_transaction("booking", [(LEG, create_addition(-1)), (RECORD, put)], true);
    let pauses = (cluster.record_nodes.iter())
        .flat_map(|&node| create_script(BOOKING_MS, Action::PauseDraining(NodeId(node))));
    run_with_purge(
        &cluster,
        &[
            pauses.collect(),
            check_response(BOOKING_MS, node, booking.clone(), is_applied),
            check_response(
                BOOKING_MS + 5_000,
                node,
                Request::Get("y".into()),
                |response| matches!(response, Response::Get(read) if read.version == 2),
            ),
            check_response(BOOKING_MS + 10_000, node, booking, is_applied),
            check_response(BOOKING_MS + 10_000, node, Request::Get(RECORD.into()), has_value::<1>),
        ],
    );
}

/// A read that follows the second booking misses the first, so the first must follow the second on `LEG`.
#[test]
fn late_part_does_not_break_strict_serializability() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let (origin, node) = (cluster.leg_nodes[2], cluster.leg_nodes[0]);
    let create_second = |returns_values| {
        let operations = [(LEG, create_addition(-1)), ("a-other", create_addition(1))];
        create_transaction("second", operations, returns_values)
    };
    let read = create_transaction("", [(LEG, Operation::Get), (RECORD, Operation::Get)], true);
    let counters = cluster.run_script(&[
        // The origin learns the proposers.
        check_response(BOOKING_MS - 500, origin, read, is_applied),
        delay_links(BOOKING_MS, origin, &cluster.record_nodes, 200),
        check_response(BOOKING_MS, origin, create_booking(), is_applied),
        check_response(BOOKING_MS + 40, node, create_second(false), is_applied),
        check_response(
            BOOKING_MS + 130,
            node,
            Request::Get(RECORD.into()),
            |response| matches!(response, Response::Get(read) if read.value.is_none()),
        ),
        delay_links(BOOKING_MS + 130, origin, &cluster.record_nodes, 0),
        check_response(BOOKING_MS + 2_000, node, create_second(true), |response| {
            matches!(response, Response::Transaction(result)
                if result.operations[0].find_exact().is_some_and(|leg| leg.counter == Some(9)))
        }),
    ]);
    assert_ne!(counters.get_count("part_late"), 0);
}

/// A full node refuses the addition and admits the delete, which votes. The origin is paused until a retry has aborted,
/// so its lookup finds a request record on `LEG` that the vote on `RECORD` precedes.
#[test]
fn lookup_that_finds_a_concurrent_retry_returns_all_results() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let (origin, node) = (cluster.record_nodes[2], cluster.leg_nodes[0]);
    let delete = Operation::Delete { condition: Condition::Always };
    let request = create_transaction("id", [(LEG, create_addition(-1)), (RECORD, delete)], true);
    let read = create_transaction("", [(LEG, Operation::Get), (RECORD, Operation::Get)], true);
    let report_full = |time_ms, is_full| -> Script {
        let report = |&node| create_script(time_ms, Action::ReportDiskFull(NodeId(node), is_full));
        cluster.leg_nodes.iter().flat_map(report).collect()
    };
    let has_all_results = |response: &Response| {
        matches!(response, Response::Transaction(result)
            if result.operations.iter().filter_map(OperationResult::find_exact).count() == 2)
    };
    cluster.run_script(&[
        // The origin learns the proposers.
        check_response(BOOKING_MS - 500, origin, read, is_applied),
        report_full(BOOKING_MS - 100, true),
        check_response(BOOKING_MS, origin, request.clone(), has_all_results),
        inject_fault(BOOKING_MS + 15, &[origin], NodeFault::Pause, 3_000),
        report_full(BOOKING_MS + 150, false),
        check_response(BOOKING_MS + 300, node, request, has_all_results),
        check_response(BOOKING_MS + 5_000, node, Request::Get(LEG.into()), has_value::<10>),
    ]);
}

/// The parts on `RECORD` are delayed. Its first replica executes a fence, whose commit its stalled disk never syncs, so the
/// closing after its crash drops the fence and a part is admitted. No replica of `LEG` may have heard that the part is void.
#[test]
fn inquiry_answer_waits_for_the_sync_of_a_fence() {
    let cluster = Cluster::new(PinnedProtocol::Dependency);
    let (legs, records) = (&cluster.leg_nodes, &cluster.record_nodes);
    let read = create_transaction("", [(LEG, Operation::Get), (RECORD, Operation::Get)], true);
    for (delay_ms, downtime_ms) in [(1_600, 10), (2_200, 10), (1_600, 2_000), (2_200, 2_000)] {
        cluster.run_script(&[
            // The origin learns the proposers.
            check_response(BOOKING_MS - 500, legs[2], read.clone(), is_applied),
            delay_links(BOOKING_MS, legs[2], records, delay_ms),
            create_script(BOOKING_MS, Action::SendOnce(NodeId(legs[2]), create_booking())),
            inject_fault(BOOKING_MS + 415, &records[..1], NodeFault::DiskStall, 890),
            // The coordinator of `LEG` can request no second fence.
            cut_links(BOOKING_MS + 600, &legs[..1], records, 1_500),
            inject_fault(BOOKING_MS + 1_300, &records[..1], NodeFault::Kill, 10),
            inject_fault(BOOKING_MS + 1_300, &records[1..2], NodeFault::Kill, downtime_ms),
            delay_links(BOOKING_MS + 4_000, legs[2], records, 0),
            cluster.check_retry(BOOKING_MS + 8_000),
        ]);
    }
}

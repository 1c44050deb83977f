//! Commands whose proposer has underestimated the value that they copy, and the reads that wait in a stalled queue.

use epochkv_consensus::NodeId;
use epochkv_kv::{Condition, Operation, Transaction, TransactionOperation};
use epochkv_node::{Refusal, Request, Response};
use epochkv_simulator::{Action, NodeFault};

use super::scripts::*;
use super::transaction_recovery::{
    BOOKING_MS, Cluster, LEG, PROTOCOLS, check_response, create_addition, create_booking,
    has_value, is_applied, write_key,
};

const VALUE_SIZE: usize = 3_000;
const DOCUMENT: &str = "a-document";

fn create_put(size: usize, returns_previous: bool) -> Operation {
    Operation::Put {
        value: vec![b'v'; size].into(),
        condition: Condition::Always,
        returns_previous,
    }
}

fn create_transaction(operations: [(&'static str, Operation); 2]) -> Request {
    let operations = operations.map(|(key, operation)| TransactionOperation {
        key: key.into(),
        operation,
        is_required: true,
    });
    let (request_id, operations) = ("transaction".into(), operations.into());
    Request::Transaction(Transaction { request_id, operations, returns_values: false })
}

/// Sends `request` just after a put of a large value, which its proposer has not executed by then.
fn run_behind_large_put(request: Request, is_expected: fn(&Response) -> bool, later: Script) {
    for cluster in PROTOCOLS.map(Cluster::new) {
        let (node, put) = (cluster.leg_nodes[0], create_put(VALUE_SIZE, false));
        // It finds the proposers, which would delay a transaction until the put has executed.
        let read = create_transaction([DOCUMENT, LEG].map(|key| (key, Operation::Get)));
        let counters = cluster.run_script(&[
            check_response(BOOKING_MS - 900, node, read, is_applied),
            check_response(BOOKING_MS, node, write_key(DOCUMENT, "put", put), |_| true),
            check_response(BOOKING_MS + 1, node, request.clone(), is_expected),
            later.clone(),
        ]);
        assert!(counters.get_count("reservation_exceeded") > 0, "{counters:?}");
    }
}

#[test]
fn swap_behind_a_large_put_is_repeated_and_applies_once() {
    let has_large_value = |response: &Response| {
        matches!(response, Response::Write(result) if result.version == 2)
            && response.get_size() >= VALUE_SIZE
    };
    let has_version_2 =
        |response: &Response| matches!(response, Response::Get(state) if state.version == 2);
    run_behind_large_put(
        write_key(DOCUMENT, "swap", create_put(1, true)),
        has_large_value,
        check_response(BOOKING_MS + 3_000, 1, Request::Get(DOCUMENT.into()), has_version_2),
    );
}

#[test]
fn transaction_behind_a_large_put_is_repeated_and_applies_once() {
    run_behind_large_put(
        create_transaction([(DOCUMENT, Operation::Get), (LEG, create_addition(1))]),
        |response| is_applied(response) && response.get_size() >= VALUE_SIZE,
        check_response(BOOKING_MS + 3_000, 1, Request::Get(LEG.into()), has_value::<11>),
    );
}

#[test]
fn stalled_key_refuses_reads_of_several_keys_at_once() {
    let cluster = Cluster::new(PROTOCOLS[0].clone());
    let (node, read_ms) = (cluster.leg_nodes[0], BOOKING_MS + 3_000);
    let read = create_transaction([LEG, DOCUMENT].map(|key| (key, Operation::Get)));
    // A read that joined the queue would get its values when the pause ends.
    cluster.run_script(&[
        inject_fault(BOOKING_MS, &cluster.record_nodes, NodeFault::Pause, 4_000),
        create_script(BOOKING_MS, Action::SendOnce(NodeId(node), create_booking())),
        check_response(read_ms, node, read, |response| {
            matches!(response, Response::Refused(Refusal::Unavailable))
        }),
    ]);
}

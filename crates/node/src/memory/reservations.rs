//! Estimates the [`Reservation`] of a command from the proposer's replica.
//!
//! An estimate that is too low costs another attempt. Below cluster version 6 the replicas execute the command anyway.

use epochkv_kv::{Operation, Part, Reservation, Store};

use crate::Request;

/// Returns the reservation of the payload that `encode_payload` writes. Unless one of its `operations` returns a value, it
/// does not wait for the store, which may be lent to a task.
fn estimate_payload<'a, 'b>(
    mut operations: impl Iterator<Item = &'a Operation>,
    encode_payload: impl FnOnce(&mut Vec<u8>),
    find_store: impl FnOnce() -> Option<&'b Store>,
) -> Reservation {
    let returns_value =
        operations.any(|operation| operation.returns_value() || *operation == Operation::Resolve);
    let Some(store) = returns_value.then(find_store).flatten() else { return Reservation::EMPTY };
    let mut payload = Vec::new();
    encode_payload(&mut payload);
    Reservation::from_size(store.compute_required_bytes(&payload))
}

pub(crate) fn estimate_part_reservation<'a>(
    part: &Part,
    find_store: impl FnOnce() -> Option<&'a Store>,
) -> Reservation {
    let operations = part.operations.iter().map(|item| &item.operation);
    estimate_payload(operations, |payload| epochkv_kv::encode_part(part, payload), find_store)
}

/// Returns the reservation of a write, a batch or a transaction on one key.
pub(crate) fn estimate_reservation<'a>(
    request: &Request,
    find_store: impl FnOnce() -> Option<&'a Store>,
) -> Reservation {
    match request {
        Request::Write(command) => estimate_payload(
            std::iter::once(&command.operation),
            |payload| epochkv_kv::encode_command(command, payload),
            find_store,
        ),
        Request::Batch(batch) => estimate_payload(
            batch.steps.iter().map(|step| &step.operation),
            |payload| epochkv_kv::encode_batch(batch, 0, payload),
            find_store,
        ),
        Request::Transaction(transaction) => estimate_payload(
            transaction.operations.iter().map(|item| &item.operation),
            |payload| epochkv_kv::encode_part(&transaction.create_only_part(), payload),
            find_store,
        ),
        _ => Reservation::EMPTY,
    }
}

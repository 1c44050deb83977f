//! What the requests of this module have in common: transactions, requests on holds, and writes with a deadline.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_kv::{
    Command, HoldAction, Operation, OperationResult, Transaction, TransactionResult,
    TransactionStatus, is_permanent_id,
};
use epochkv_node::Request;

use super::workload::REMOVAL_LEG;

/// Returns whether `request` needs a transaction event in the history.
pub(super) fn has_steps(request: &Request) -> bool {
    matches!(
        request,
        Request::Transaction(_)
            | Request::Hold(..)
            | Request::Write(Command { operation: Operation::Lifetime(_), .. })
    )
}

/// Returns the request ID under which the keys of `request` store its result.
pub(crate) fn find_request_id(request: &Request) -> Option<&Bytes> {
    match request {
        Request::Transaction(transaction) if transaction.is_read_only() => None,
        Request::Hold(hold, _) => {
            Some(&hold.request_id).filter(|_| hold.action != HoldAction::Show)
        }
        Request::Transaction(Transaction { request_id, .. })
        | Request::Write(Command { request_id, .. }) => Some(request_id),
        _ => None,
    }
}

/// Returns the keys that `request` names, with repetitions.
pub(super) fn list_keys(request: &Request) -> Vec<&Bytes> {
    match request {
        Request::Transaction(transaction) => {
            transaction.operations.iter().map(|item| &item.key).collect()
        }
        Request::Hold(hold, _) => {
            let legs =
                if let HoldAction::Create { legs, .. } = &hold.action { &legs[..] } else { &[] };
            [&hold.key].into_iter().chain(legs.iter().map(|leg| &leg.key)).collect()
        }
        Request::Write(command) => vec![&command.key],
        _ => Vec::new(),
    }
}

/// Returns `request`, which asks for the exact results if `returns_values` and if it is a transaction.
pub(super) fn create_retry(request: &Request, returns_values: bool) -> Request {
    match request.clone() {
        Request::Transaction(transaction) => {
            Request::Transaction(Transaction { returns_values, ..transaction })
        }
        request => request,
    }
}

/// Returns the resolve of `request`, which has a request ID, through `key`.
pub(super) fn create_resolve(request: &Request, key: &Bytes) -> Command {
    let request_id = find_request_id(request).expect("only a write is resolved").clone();
    Command { key: key.clone(), request_id, operation: Operation::Resolve }
}

pub(super) fn is_retry(first: &Request, second: &Request) -> bool {
    create_retry(first, false) == create_retry(second, false)
}

/// Returns whether an operator may remove a request record of `request`.
pub(crate) fn is_removable(request: &Request) -> bool {
    list_keys(request).into_iter().any(|key| key == REMOVAL_LEG)
}

/// Returns whether all keys of `request` keep its result until the end of the run.
pub(super) fn is_permanent(request: &Request) -> bool {
    find_request_id(request).is_some_and(|id| is_permanent_id(id)) && !is_removable(request)
}

/// Checks that `result` has the detail that `transaction` asks for. A retry lacks that of an expired or removed record.
///
/// `put_sizes` has the size of the largest value that a put has sent to each key.
pub(super) fn check_result_form(
    transaction: &Transaction,
    result: &TransactionResult,
    put_sizes: &BTreeMap<Bytes, usize>,
) -> Result<(), String> {
    let has_executed =
        matches!(result.status, TransactionStatus::Applied | TransactionStatus::Aborted);
    let expected_count = if has_executed { transaction.operations.len() } else { 0 };
    let may_expire = !transaction.is_read_only() && !is_permanent_id(&transaction.request_id);
    let reads = transaction.operations.iter().filter(|item| item.operation.returns_value());
    let max_result_bytes: usize = reads.filter_map(|item| put_sizes.get(&item.key)).sum();
    // A result above the limit omits all of its values.
    let may_omit_values = max_result_bytes > epochkv_kv::MAX_TRANSACTION_RESULT_BYTES
        && result.get_size() == 0
        && !transaction.is_read_only();
    let mut pairs = transaction.operations.iter().zip(&result.operations);
    let is_valid = result.operations.len() == expected_count
        && pairs.all(|(item, result)| match result {
            OperationResult::Exact(_) => true,
            _ if may_expire || item.key == REMOVAL_LEG => true,
            OperationResult::Status(_) if may_omit_values && item.operation.returns_value() => true,
            OperationResult::Status(_) => !transaction.has_exact_results(),
            OperationResult::Unreported => !transaction.has_exact_results() && !item.is_required,
        });
    is_valid.then_some(()).ok_or_else(|| format!("{result:?} does not answer {transaction:?}"))
}

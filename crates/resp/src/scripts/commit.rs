//! The requests of a round: the read of its keys, and the commit of its changes.

use bytes::Bytes;
use epochkv_kv::{
    Condition, LifetimeOperation, Operation, OperationResult, ReadResult, ReceiptKind, Transaction,
    TransactionOperation, WriteResult, WriteStatus,
};
use epochkv_node::{Refusal, Request, Response};

use super::keyspace::Keyspace;
use super::receipt::Receipt;

/// The count of operations that read one key.
const READ_COUNT: usize = 2;
/// The count of operations on one key in a commit whose results are used.
const COMMIT_OPERATION_COUNT: usize = 2;

fn create_read_operations() -> [Operation; READ_COUNT] {
    [Operation::Get, LifetimeOperation::GetLifetime.into()]
}

/// Returns the state of a key from the `results` of [`create_read_operations`].
fn find_state(results: &[OperationResult]) -> Option<ReadResult> {
    let (value, lifetime) = (results.first()?.find_exact()?, results.get(1)?.find_exact()?);
    Some(ReadResult {
        value: value.previous_value.clone(),
        version: value.version,
        lifetime: lifetime.decode_lifetime()?,
    })
}

/// Returns the request that reads all `keys` at one point, unless there are none.
pub fn create_read_request(keys: &[Bytes]) -> Option<Request> {
    let operations = keys.iter().flat_map(|key| {
        create_read_operations().map(|operation| TransactionOperation {
            key: key.clone(),
            operation,
            is_required: false,
        })
    });
    match keys {
        [] => None,
        [key] => Some(Request::QuorumGet(key.clone())),
        _ => Some(Request::Transaction(Transaction {
            request_id: Bytes::new(),
            operations: operations.collect(),
            returns_values: true,
        })),
    }
}

/// Returns the copy of `keys` from the `response` to [`create_read_request`].
pub fn convert_read_response(keys: &[Bytes], response: Response) -> Result<Keyspace, Refusal> {
    match response {
        Response::Get(state) => Ok(Keyspace::new(keys, [state])),
        Response::Transaction(result) => {
            let states: Option<Vec<_>> = (0..keys.len())
                .map(|index| find_state(result.operations.get(index * READ_COUNT..)?))
                .collect();
            Ok(Keyspace::new(keys, states.ok_or(Refusal::Unavailable)?))
        }
        Response::Refused(refusal) => Err(refusal),
        _ => Err(Refusal::Unavailable),
    }
}

/// The operation that a commit has on each key, before the one that checks the version and writes.
#[derive(Clone, Copy)]
pub enum CommitLayout<'a> {
    /// None. A conflict returns nothing.
    Plain,
    /// A conflict returns the keys that have changed, which saves a round trip, and stores no request record. It needs
    /// cluster version 6.
    Validating(&'a Receipt),
    /// A conflict uses up the request ID.
    Chained(&'a Receipt),
}

impl CommitLayout<'_> {
    /// Returns the transaction with `request_id` that applies the changes of `keyspace` if no key has changed since its read.
    pub fn create_commit(self, keyspace: &Keyspace, request_id: Bytes) -> Transaction {
        let operations = keyspace.iter_commit_operations().enumerate();
        let operations = operations.flat_map(|(index, (key, version, write))| {
            let first = match self {
                Self::Plain => None,
                Self::Validating(receipt) => {
                    let (call_hash, receipt) = (receipt.call_hash, receipt.get_bytes(index));
                    Some(LifetimeOperation::ValidateRead { version, call_hash, receipt }.into())
                }
                Self::Chained(receipt) => Some(create_receipt_operation(receipt, index)),
            };
            first.into_iter().chain([write]).map(move |operation| (key, operation))
        });
        create_transaction(request_id, operations)
    }
}

/// Returns the transaction with `request_id` that only stores `receipt` on `keys`, whatever their versions are.
pub fn create_refusal_commit(keys: &[Bytes], request_id: Bytes, receipt: &Receipt) -> Transaction {
    let operations = keys.iter().enumerate().flat_map(|(index, key)| {
        let check = Operation::Check { condition: Condition::Always };
        [(key, create_receipt_operation(receipt, index)), (key, check)]
    });
    create_transaction(request_id, operations)
}

fn create_receipt_operation(receipt: &Receipt, key_index: usize) -> Operation {
    let (call_hash, receipt) = (receipt.call_hash, receipt.get_bytes(key_index));
    LifetimeOperation::StoreReceipt { call_hash, receipt }.into()
}

fn create_transaction<'a>(
    request_id: Bytes,
    operations: impl Iterator<Item = (&'a Bytes, Operation)>,
) -> Transaction {
    let operations = operations.map(|(key, operation)| TransactionOperation {
        key: key.clone(),
        operation,
        is_required: true,
    });
    Transaction { request_id, operations: operations.collect(), returns_values: false }
}

/// Returns whether the `results` of an aborted commit under `ONCE` are stored, so that the next one needs another ID. Every
/// layout can get such results, from the record of an earlier commit.
pub fn has_used_request_id(results: &[OperationResult]) -> bool {
    results.iter().step_by(COMMIT_OPERATION_COUNT).all(|result| {
        let receipt = result.find_exact().and_then(WriteResult::find_receipt);
        result.find_status().is_none_or(|status| status == WriteStatus::Applied)
            && receipt.is_none_or(|(kind, _)| kind == ReceiptKind::Chained)
    })
}

/// Returns the state at which a [validating](CommitLayout::Validating) commit on `read_keyspace` has aborted with `results`,
/// unless they are too large.
pub fn find_conflicting_keyspace(
    mut read_keyspace: Keyspace,
    results: &[OperationResult],
) -> Option<Keyspace> {
    let mut has_conflict = false;
    for (index, result) in results.iter().step_by(COMMIT_OPERATION_COUNT).enumerate() {
        if result.find_status()? != WriteStatus::Applied {
            read_keyspace.replace_state(index, result.find_exact()?.decode_conflicting_state()?);
            has_conflict = true;
        }
    }
    has_conflict.then_some(read_keyspace)
}

//! The requests of a round: the read of its keys, and the commit of its changes.

use bytes::Bytes;
use epochkv_kv::{
    LifetimeOperation, MAX_TRANSACTION_OPERATION_COUNT, Operation, OperationResult, ReadResult,
    Transaction, TransactionOperation,
};
use epochkv_node::{Refusal, Request, Response};

use super::keyspace::Keyspace;
use super::receipt::Receipt;

/// The count of operations that read one key.
const READ_COUNT: usize = 2;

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
        [key] => Some(Request::Get(key.clone())),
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
            find_keyspace(keys, &result.operations, 0, READ_COUNT).ok_or(Refusal::Unavailable)
        }
        Response::Refused(refusal) => Err(refusal),
        _ => Err(Refusal::Unavailable),
    }
}

/// Returns the copy of `keys` from `results`, which have `stride` entries for each key, with its reads at `offset`.
fn find_keyspace(
    keys: &[Bytes],
    results: &[OperationResult],
    offset: usize,
    stride: usize,
) -> Option<Keyspace> {
    let states = (0..keys.len()).map(|index| find_state(results.get(index * stride + offset..)?));
    Some(Keyspace::new(keys, states.collect::<Option<Vec<_>>>()?))
}

/// The operations that a commit has on each key, before the one that checks the version and writes.
#[derive(Clone, Copy, Debug)]
pub struct CommitLayout {
    has_receipt: bool,
    /// With reads, an aborted commit returns the state for the next run, which saves a round trip. Its request records
    /// then hold the values, so only a commit that expects a conflict has them.
    has_reads: bool,
}

impl CommitLayout {
    /// Under `ONCE`, every node must choose the same layout for one commit ID, because a retry decodes the stored results.
    pub fn new(key_count: usize, has_receipt: bool, expects_conflict: bool) -> Self {
        let stride = Self { has_receipt, has_reads: true }.get_stride();
        let has_reads = expects_conflict && key_count * stride <= MAX_TRANSACTION_OPERATION_COUNT;
        Self { has_receipt, has_reads }
    }

    fn get_stride(self) -> usize {
        usize::from(self.has_receipt) + READ_COUNT * usize::from(self.has_reads) + 1
    }

    /// Returns the transaction with `request_id` that applies the changes of `keyspace` if no key has changed since its read.
    pub fn create_commit(
        self,
        keyspace: &Keyspace,
        request_id: Bytes,
        receipt: Option<&Receipt>,
    ) -> Transaction {
        let mut operations = Vec::new();
        for (index, (key, write)) in keyspace.iter_commit_operations().enumerate() {
            let receipt = receipt.map(|receipt| receipt.create_operation(index));
            let reads = create_read_operations().into_iter().filter(|_| self.has_reads);
            operations.extend(receipt.into_iter().chain(reads).chain([write]).map(|operation| {
                TransactionOperation { key: key.clone(), operation, is_required: true }
            }));
        }
        Transaction { request_id, operations, returns_values: false }
    }

    /// Returns the copy of `keys` that the `results` of an aborted commit hold, if any.
    pub fn find_keyspace(self, keys: &[Bytes], results: &[OperationResult]) -> Option<Keyspace> {
        let offset = usize::from(self.has_receipt);
        self.has_reads.then(|| find_keyspace(keys, results, offset, self.get_stride()))?
    }
}

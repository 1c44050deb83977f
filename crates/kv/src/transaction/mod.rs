//! One-shot transactions on several keys, and their division into one [`Part`] per key. They need cluster version 5.

mod answer;
mod commands;
mod results;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::Writer;
use crate::payload::compute_operation_fingerprint;
use crate::validation::validate_request_id_size;
use crate::{InvalidCommand, Operation, validate_key};
pub use answer::{
    MAX_TRANSACTION_RESULT_BYTES, OperationResult, TransactionResult, TransactionStatus,
};
pub(crate) use commands::EncodedAttempt;
pub use commands::{Attempt, AttemptOutcome, Part, PartOperation, Settle};
pub use results::MAX_PART_RESULT_BYTES;
pub(crate) use results::PartResultWriter;

/// The most operations in a [`Transaction`].
pub const MAX_TRANSACTION_OPERATION_COUNT: usize = 128;
/// The largest total size of the distinct keys of a [`Transaction`]. Each part names them all.
pub const MAX_TRANSACTION_KEY_BYTES: usize = 16 << 10;
/// The largest [`Transaction::get_size`].
pub const MAX_TRANSACTION_BYTES: usize = 4 << 20;

/// Operations on any keys that take effect together, or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// The ID that makes a retry take effect at most once. Each key stores it. A read-only transaction ignores it.
    pub request_id: Bytes,
    /// The operations. Those on one key run in this order.
    pub operations: Vec<TransactionOperation>,
    /// Whether the answer has each operation's exact result. That waits for all earlier transactions on the keys.
    pub returns_values: bool,
}

/// One operation of a [`Transaction`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionOperation {
    /// The key.
    pub key: Bytes,
    /// A get, check, put, delete or add. A condition on the version sees the version before the transaction.
    pub operation: Operation,
    /// Whether any status but `Applied` aborts the transaction.
    pub is_required: bool,
}

impl Transaction {
    /// Returns whether all operations are gets or checks.
    pub fn is_read_only(&self) -> bool {
        self.operations.iter().all(|item| item.operation.is_read())
    }

    /// Returns whether each operation gets an [`OperationResult::Exact`].
    pub fn has_exact_results(&self) -> bool {
        self.returns_values
            || self.is_read_only()
            || self.operations.iter().any(|item| item.operation.returns_value())
    }

    /// Returns the total size of the request ID, the keys and the values, in bytes.
    pub fn get_size(&self) -> usize {
        let sizes = self.operations.iter().map(|item| item.key.len() + item.operation.get_size());
        self.request_id.len() + sizes.sum::<usize>()
    }

    /// Checks the limits of the transaction, and the arguments of each operation.
    pub fn validate_arguments(&self) -> Result<(), InvalidCommand> {
        if !(1..=MAX_TRANSACTION_OPERATION_COUNT).contains(&self.operations.len()) {
            return Err(InvalidCommand::TransactionOperationCount(self.operations.len()));
        }
        for (index, TransactionOperation { key, operation, .. }) in
            self.operations.iter().enumerate()
        {
            if !operation.is_key_operation() {
                return Err(InvalidCommand::UnsupportedOperation { index });
            }
            (validate_key(key).and_then(|()| operation.validate_arguments())).map_err(|cause| {
                InvalidCommand::TransactionOperation { index, cause: cause.into() }
            })?;
        }
        let keys = BTreeSet::from_iter(self.operations.iter().map(|item| &item.key));
        match (keys.iter().map(|key| key.len()).sum(), self.get_size()) {
            (size, _) if size > MAX_TRANSACTION_KEY_BYTES => {
                Err(InvalidCommand::TransactionKeySize(size))
            }
            (_, size) if size > MAX_TRANSACTION_BYTES => Err(InvalidCommand::TransactionSize(size)),
            _ if self.is_read_only() => Ok(()),
            _ => validate_request_id_size(&self.request_id),
        }
    }

    /// Returns the hash that tells a retry from another request with the same ID. It is part of the disk format.
    fn compute_fingerprint(&self) -> u64 {
        // The retry of a release cannot read the legs of the hold that it has ended.
        let first = self.operations[0].operation.find_lifetime_operation();
        let is_return = matches!(first, Some(crate::LifetimeOperation::ReturnHold { .. }));
        let operations = if is_return { &self.operations[..1] } else { &self.operations };
        let mut bytes = Vec::new();
        for TransactionOperation { key, operation, is_required } in operations {
            bytes.write_sized(key);
            bytes.push(u8::from(*is_required));
            bytes.write_slice(&compute_operation_fingerprint(operation).to_le_bytes());
        }
        xxh3_64(&bytes)
    }

    /// Returns the parts of one `attempt` of a valid transaction, in key order. On one key, it needs no attempt.
    pub fn create_parts(&self, attempt: Attempt) -> Vec<Part> {
        let mut groups = BTreeMap::<Bytes, Vec<PartOperation>>::new();
        for TransactionOperation { key, operation, is_required } in self.operations.iter().cloned()
        {
            groups.entry(key).or_default().push(PartOperation { operation, is_required });
        }
        let (request_id, keys, fingerprint) = match self.is_read_only() {
            true => (Bytes::new(), Vec::new(), 0),
            false => (
                self.request_id.clone(),
                groups.keys().cloned().collect(),
                self.compute_fingerprint(),
            ),
        };
        let attempt = (groups.len() > 1).then_some(attempt);
        let returns_values = self.has_exact_results();
        let create_part = |(key, operations): (Bytes, _)| Part {
            other_keys: keys.iter().filter(|&other| *other != key).cloned().collect(),
            key,
            request_id: request_id.clone(),
            attempt,
            fingerprint,
            returns_values,
            operations,
        };
        groups.into_iter().map(create_part).collect()
    }
}

//! One-shot transactions on several keys, and their division into one [`Part`] per key. They need cluster version 5.

mod answer;
mod commands;
mod key_list;
mod results;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::Writer;
use crate::payload::compute_operation_fingerprint;
use crate::validation::validate_request_id_size;
use crate::{Command, InvalidCommand, LifetimeOperation, Operation, validate_key};
pub use answer::{
    MAX_TRANSACTION_RESULT_BYTES, OperationResult, PartAnswer, TransactionResult, TransactionStatus,
};
pub use commands::{Attempt, AttemptOutcome, EncodedAttempt, Part, PartOperation, Settle};
pub use key_list::{EncodedKeys, KeyList};
pub use results::MAX_PART_RESULT_BYTES;
pub(crate) use results::PartResultWriter;

/// The most operations in a [`Transaction`].
pub const MAX_TRANSACTION_OPERATION_COUNT: usize = 128;
/// The most operations in a read-only [`Transaction`] that a node executes; see [`Transaction::validate_for_node`].
pub const MAX_READ_OPERATION_COUNT: usize = 1024;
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

    /// Marks the lifetimes that the request records will hold; see [`LifetimeOperation::GetMarkedLifetime`]. It needs cluster
    /// version 6.
    pub fn mark_lifetimes(&mut self) {
        if self.is_read_only() {
            return;
        }
        for item in &mut self.operations {
            if item.operation.find_lifetime_operation() == Some(&LifetimeOperation::GetLifetime) {
                item.operation = LifetimeOperation::GetMarkedLifetime.into();
            }
        }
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
        self.validate_operations()?;
        let key_size = self.list_keys().iter().map(|key| key.len()).sum();
        if key_size > MAX_TRANSACTION_KEY_BYTES {
            return Err(InvalidCommand::TransactionKeySize(key_size));
        }
        self.validate_size()?;
        if self.is_read_only() { Ok(()) } else { validate_request_id_size(&self.request_id) }
    }

    /// Like [`Self::validate_arguments`], with higher limits for a read-only transaction, whose parts name no other key and exchange
    /// no votes. Only the Redis protocol offers them.
    pub fn validate_for_node(&self) -> Result<(), InvalidCommand> {
        match self.operations.len() {
            count if count == 0 || !self.is_read_only() => self.validate_arguments(),
            ..=MAX_READ_OPERATION_COUNT => {
                self.validate_operations()?;
                self.validate_size()
            }
            count => Err(InvalidCommand::ReadOperationCount(count)),
        }
    }

    fn validate_operations(&self) -> Result<(), InvalidCommand> {
        (self.operations.iter().enumerate())
            .try_for_each(|(index, item)| validate_operation(index, &item.key, &item.operation))
    }

    fn validate_size(&self) -> Result<(), InvalidCommand> {
        match self.get_size() {
            ..=MAX_TRANSACTION_BYTES => Ok(()),
            size => Err(InvalidCommand::TransactionSize(size)),
        }
    }

    /// Returns the hash that tells a retry from another request with the same ID. It is part of the disk format.
    fn compute_fingerprint(&self) -> u64 {
        let first = self.operations[0].operation.find_lifetime_operation();
        let is_identified = first.is_some_and(LifetimeOperation::identifies_transaction);
        let operations = if is_identified { &self.operations[..1] } else { &self.operations };
        let mut bytes = Vec::new();
        for TransactionOperation { key, operation, is_required } in operations {
            bytes.write_sized(key);
            bytes.push(u8::from(*is_required));
            bytes.write_slice(&compute_operation_fingerprint(operation).to_le_bytes());
        }
        xxh3_64(&bytes)
    }

    /// Returns the distinct keys in ascending order, which is the order of the parts.
    pub fn list_keys(&self) -> Vec<&Bytes> {
        let mut keys = Vec::from_iter(self.operations.iter().map(|item| &item.key));
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Returns whether all operations have the same key.
    pub fn has_one_key(&self) -> bool {
        self.operations.windows(2).all(|pair| pair[0].key == pair[1].key)
    }

    /// Iterates over the operations as single-key commands, for the checks of writes. A read-only transaction has none.
    pub fn iter_commands(&self) -> impl Iterator<Item = Command> {
        let operations = if self.is_read_only() { &[][..] } else { &self.operations };
        operations.iter().map(|TransactionOperation { key, operation, .. }| Command {
            key: key.clone(),
            request_id: self.request_id.clone(),
            operation: operation.clone(),
        })
    }

    /// Returns the parts of one `attempt` of a valid transaction, in key order. On one key, it needs no attempt.
    pub fn create_parts(&self, attempt: Attempt) -> Vec<Part> {
        self.divide_operations((!self.has_one_key()).then_some(attempt), false)
    }

    /// Like [`Self::create_parts`], with parts that count in [`crate::Store::get_part_checksum`]. Since cluster version 6.
    pub fn create_parts_with_checksum(&self, attempt: Attempt) -> Vec<Part> {
        self.divide_operations((!self.has_one_key()).then_some(attempt), true)
    }

    /// Returns the part of a valid transaction that [has one key](Self::has_one_key).
    pub fn create_only_part(&self) -> Part {
        let [part] =
            self.divide_operations(None, false).try_into().expect("the transaction has one key");
        part
    }

    fn divide_operations(&self, attempt: Option<Attempt>, has_checksum: bool) -> Vec<Part> {
        let keys = self.list_keys();
        let (request_id, named_keys, fingerprint) = match self.is_read_only() {
            true => (Bytes::new(), &[][..], 0),
            false => (self.request_id.clone(), &keys[..], self.compute_fingerprint()),
        };
        let create_part = |&key: &&Bytes| Part {
            key: key.clone(),
            request_id: request_id.clone(),
            attempt,
            other_keys: KeyList::from_keys(
                named_keys.iter().copied().filter(|&other| other != key),
                has_checksum,
            ),
            fingerprint,
            returns_values: false,
            operations: Vec::new(),
        };
        let mut parts: Vec<_> = keys.iter().map(create_part).collect();
        for TransactionOperation { key, operation, is_required } in &self.operations {
            let operation =
                PartOperation { operation: operation.clone(), is_required: *is_required };
            parts[keys.partition_point(|&other| other < key)].operations.push(operation);
        }
        let has_exact_results = self.has_exact_results();
        for part in &mut parts {
            part.returns_values = has_exact_results || part.has_ambiguous_early_failure();
        }
        parts
    }
}

fn validate_operation(
    index: usize,
    key: &[u8],
    operation: &Operation,
) -> Result<(), InvalidCommand> {
    if !operation.is_key_operation() {
        return Err(InvalidCommand::UnsupportedOperation { index });
    }
    (validate_key(key).and_then(|()| operation.validate_arguments()))
        .map_err(|cause| InvalidCommand::TransactionOperation { index, cause: cause.into() })
}

impl Part {
    /// Returns whether the part belongs to a read-only transaction.
    pub fn is_read_part(&self) -> bool {
        self.request_id.is_empty()
    }

    /// Returns the total size of the request ID, the keys and the values, in bytes.
    pub fn get_size(&self) -> usize {
        let key_bytes = self.other_keys.get_bytes().len();
        let value_bytes: usize = self.operations.iter().map(|item| item.operation.get_size()).sum();
        self.key.len() + self.request_id.len() + key_bytes + value_bytes
    }

    /// Checks that every replica can decode the part.
    pub fn validate_arguments(&self) -> Result<(), InvalidCommand> {
        let mut key_count = 0;
        self.other_keys
            .find_keys()
            .ok_or(InvalidCommand::TransactionKeySize(self.other_keys.get_bytes().len()))?
            .visit_keys(|_| key_count += 1);
        if self.operations.is_empty() || key_count >= MAX_TRANSACTION_OPERATION_COUNT {
            return Err(InvalidCommand::TransactionOperationCount(
                key_count + self.operations.len(),
            ));
        }
        for (index, item) in self.operations.iter().enumerate() {
            validate_operation(index, &self.key, &item.operation)?;
        }
        match self.is_read_part() && self.operations.iter().all(|item| item.operation.is_read()) {
            true => Ok(()),
            false => validate_request_id_size(&self.request_id),
        }
    }

    /// Like [`Transaction::iter_commands`].
    pub fn iter_commands(&self) -> impl Iterator<Item = Command> {
        let operations = if self.is_read_part() { &[][..] } else { &self.operations };
        operations.iter().map(|item| Command {
            key: self.key.clone(),
            request_id: self.request_id.clone(),
            operation: item.operation.clone(),
        })
    }

    /// Returns whether an early no vote, which only a required add causes, would not tell each required operation's status.
    fn has_ambiguous_early_failure(&self) -> bool {
        let required =
            self.operations.iter().filter(|item| item.is_required).map(|item| &item.operation);
        required.clone().any(|operation| {
            matches!(operation, Operation::Add { .. })
                && (required.clone().nth(1).is_some()
                    || answer::find_early_failure(operation).is_none())
        })
    }
}

//! What the caller of a transaction gets.

use serde::{Deserialize, Serialize};

use crate::{Operation, Transaction, WriteResult, WriteStatus};

/// The largest total size of the values in a [`TransactionResult`]. A read-only transaction above it is refused. Any other
/// has taken effect by then, so each of its results with a value becomes an [`OperationResult::Status`].
pub const MAX_TRANSACTION_RESULT_BYTES: usize = 8 << 20;

/// How a [`Transaction`](crate::Transaction) ended. Only `Applied` changes a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TransactionStatus {
    /// Every required operation succeeded.
    Applied,
    /// A required operation failed. A retry with the request ID gets this result again.
    Aborted,
    /// A resolve cancelled the request ID before the transaction executed.
    Cancelled,
    /// The request ID has expired, or an operator may have removed it: its outcome is unknown, and it never executes again.
    IdExpired,
    /// The request ID was used for another request on one of the keys.
    IdMismatch,
}

impl TransactionStatus {
    /// Returns what the `status` of a part's result says about its transaction.
    pub fn from_part_status(status: WriteStatus) -> Self {
        match status {
            WriteStatus::Applied => Self::Applied,
            WriteStatus::Cancelled => Self::Cancelled,
            WriteStatus::IdExpired => Self::IdExpired,
            WriteStatus::IdMismatch => Self::IdMismatch,
            _ => Self::Aborted,
        }
    }
}

/// What a [`TransactionResult`] says about one operation. In an aborted transaction, a success has no effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperationResult {
    /// The operation is not required, and the transaction returns no values. Or the result answers a retry, and the request
    /// record of the operation's key has been removed or has just expired.
    Unreported,
    /// The operation is required, and the transaction returns no values; see also [`MAX_TRANSACTION_RESULT_BYTES`].
    Status(WriteStatus),
    /// The result that the operation has as a single-key command. That of a get has the value in `previous_value`.
    Exact(WriteResult),
}

impl OperationResult {
    /// Returns the status, unless it is unreported.
    pub fn find_status(&self) -> Option<WriteStatus> {
        match self {
            Self::Unreported => None,
            Self::Status(status) | Self::Exact(WriteResult { status, .. }) => Some(*status),
        }
    }

    /// Returns the exact result, if the transaction returns values.
    pub fn find_exact(&self) -> Option<&WriteResult> {
        match self {
            Self::Exact(result) => Some(result),
            Self::Unreported | Self::Status(_) => None,
        }
    }

    /// Returns the size of the returned value.
    pub fn get_size(&self) -> usize {
        self.find_exact()
            .and_then(|result| result.previous_value.as_ref())
            .map_or(0, |value| value.len())
    }
}

/// The answer to a [`Transaction`](crate::Transaction).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionResult {
    /// How the transaction ended.
    pub status: TransactionStatus,
    /// One for each operation, in the order of the request. Empty unless `status` is `Applied` or `Aborted`.
    pub operations: Vec<OperationResult>,
}

impl TransactionResult {
    /// Converts the `result` of a resolve, if that is the record of a transaction. It has the status of the whole
    /// transaction, and the exact results of the operations on the resolved key only, within [`MAX_TRANSACTION_RESULT_BYTES`].
    pub fn from_resolved_part(result: &WriteResult) -> Option<Self> {
        let results = result.decode_operation_results()?;
        let mut resolved = Self {
            status: TransactionStatus::from_part_status(result.status),
            operations: results.into_iter().map(OperationResult::Exact).collect(),
        };
        // The record has a repeated value only once.
        if resolved.get_size() > MAX_TRANSACTION_RESULT_BYTES {
            resolved.remove_values();
        }
        Some(resolved)
    }

    /// Iterates over the index and the status of each operation that is reported to have failed. An operation that is not
    /// required can fail in an applied transaction.
    pub fn iter_failures(&self) -> impl Iterator<Item = (usize, WriteStatus)> {
        let statuses = self.operations.iter().map(OperationResult::find_status).enumerate();
        statuses
            .filter_map(|(index, status)| Some((index, status?)))
            .filter(|&(_, status)| status != WriteStatus::Applied)
    }

    /// Replaces each result that has a value by its status.
    pub fn remove_values(&mut self) {
        for result in &mut self.operations {
            if let OperationResult::Exact(WriteResult { status, previous_value: Some(_), .. }) =
                result
            {
                *result = OperationResult::Status(*status);
            }
        }
    }

    /// Returns the total size of the returned values.
    pub fn get_size(&self) -> usize {
        self.operations.iter().map(OperationResult::get_size).sum()
    }
}

/// What the origin knows about the operations of one part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PartAnswer {
    /// Nothing.
    Missing,
    /// The part has voted yes.
    Succeeded,
    /// The part has voted no from beyond the cursor, and does not [return values](crate::Part::returns_values).
    FailedEarly,
    /// The part's result.
    Result(WriteResult),
}

/// Returns the status with which `operation` fails on an integer, unless it can have two.
pub(super) fn find_early_failure(operation: &Operation) -> Option<WriteStatus> {
    let &Operation::Add { delta, min, max, .. } = operation else { return None };
    let may_overflow = (delta < 0 && min.is_none()) || (delta > 0 && max.is_none());
    match (may_overflow, min.or(max)) {
        (true, Some(_)) => None,
        (true, None) => Some(WriteStatus::Overflow),
        (false, _) => Some(WriteStatus::OutOfBounds),
    }
}

impl Transaction {
    /// Returns the result with `status`, from one of `answers` for each part. It is the same whether those are votes or the
    /// records that a retry finds.
    pub fn create_result(
        &self,
        status: TransactionStatus,
        answers: impl IntoIterator<Item = PartAnswer>,
    ) -> TransactionResult {
        if !matches!(status, TransactionStatus::Applied | TransactionStatus::Aborted) {
            return TransactionResult { status, operations: Vec::new() };
        }
        let has_exact_results = self.has_exact_results();
        let mut operations = vec![OperationResult::Unreported; self.operations.len()];
        let mut indexes = Vec::from_iter(0..self.operations.len());
        indexes.sort_by_key(|&index| &self.operations[index].key);
        let groups = indexes
            .chunk_by(|&first, &second| self.operations[first].key == self.operations[second].key);
        for (indexes, answer) in groups.zip(answers) {
            let results = match &answer {
                PartAnswer::Result(result) => result.decode_operation_results(),
                _ => None,
            };
            let mut results = results.into_iter().flatten();
            for &index in indexes {
                let item = &self.operations[index];
                let operation_status = match (results.next(), &answer) {
                    (Some(result), _) if has_exact_results => {
                        operations[index] = OperationResult::Exact(result);
                        continue;
                    }
                    _ if has_exact_results || !item.is_required => None,
                    (Some(result), _) => Some(result.status),
                    (None, PartAnswer::FailedEarly) => find_early_failure(&item.operation),
                    (None, _) => (answer == PartAnswer::Succeeded
                        || status == TransactionStatus::Applied)
                        .then_some(WriteStatus::Applied),
                };
                operations[index] =
                    operation_status.map_or(OperationResult::Unreported, OperationResult::Status);
            }
        }
        TransactionResult { status, operations }
    }
}

//! Checks of a command before it is proposed.

use crate::request_id::find_embedded_time;
use crate::{
    Command, Condition, MAX_BATCH_BYTES, MAX_BATCH_STEP_COUNT, MAX_EXPIRY_MS, MAX_HOLD_LEG_COUNT,
    MAX_KEY_SIZE, MAX_PART_RESULT_BYTES, MAX_READ_OPERATION_COUNT, MAX_REQUEST_ID_SIZE,
    MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEY_BYTES, MAX_TRANSACTION_OPERATION_COUNT,
    MAX_VALUE_SIZE, Operation, ReadResult, RestoredRecord,
};

/// How far the time in a request ID may be ahead of the node's clock.
pub(crate) const MAX_REQUEST_ID_LEAD_S: u64 = 3600;

/// How far a restore's expiry floor may be ahead of the node's clock. It is below the lifetime of generated IDs.
const MAX_EXPIRY_FLOOR_LEAD_S: u64 = 20;

/// The highest version that a restore may set. Writes cannot raise a version from it to an overflow.
const MAX_RESTORED_VERSION: u64 = 1 << 62;

/// Why a command is refused without being proposed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidCommand {
    /// The key is empty or too long.
    #[error("key_size {0} is outside 1 to {MAX_KEY_SIZE} bytes")]
    KeySize(usize),
    /// A value, or the value of a condition, is too long.
    #[error("value_size {0} exceeds max_value_size {MAX_VALUE_SIZE}")]
    ValueSize(usize),
    /// The request ID is empty or too long.
    #[error("request_id_size {0} is outside 1 to {MAX_REQUEST_ID_SIZE} bytes")]
    RequestIdSize(usize),
    /// The time in a UUIDv7 request ID is far in the future.
    #[error(
        "the time in request_id is {lead_s} s in the future; the limit is {MAX_REQUEST_ID_LEAD_S} s"
    )]
    FutureRequestId {
        /// The embedded time minus the node's time.
        lead_s: u64,
    },
    /// The lifetime of a UUIDv7 request ID ends after the last Unix second that a record can hold.
    #[error(
        "the lifetime in request_id ends after 2106-02-07; use a shorter lifetime, or an ID that is no UUIDv7"
    )]
    RequestIdLifetime,
    /// A restore would expire the request IDs that clients create now.
    #[error(
        "expiry_floor is {lead_s} s in the future; the clock of the backup or of the cluster is wrong"
    )]
    FutureExpiryFloor {
        /// The floor minus the node's time.
        lead_s: u64,
    },
    /// The command line of release 0.1.0 has sent a removal without a fixed cutoff.
    #[error(
        "a removal by min_age_s has no fixed cutoff; upgrade every node, and use the command line of release 0.2.0 or later"
    )]
    RemovalByAge,
    /// A restored version leaves too little room for later writes.
    #[error("version {0} exceeds max_restored_version {MAX_RESTORED_VERSION}")]
    RestoredVersion(u64),
    /// A batch is empty or has too many steps.
    #[error("step_count {0} is outside 1 to {MAX_BATCH_STEP_COUNT}")]
    BatchStepCount(usize),
    /// A batch is too large.
    #[error("batch_size {0} exceeds max_batch_size {MAX_BATCH_BYTES}")]
    BatchSize(usize),
    /// A transaction is empty or has too many operations.
    #[error("operation_count {0} is outside 1 to {MAX_TRANSACTION_OPERATION_COUNT}")]
    TransactionOperationCount(usize),
    /// A read-only transaction has too many operations.
    #[error("read_operation_count {0} exceeds max_read_operation_count {MAX_READ_OPERATION_COUNT}")]
    ReadOperationCount(usize),
    /// The distinct keys of a transaction are too large.
    #[error("total_key_size {0} exceeds max_transaction_key_size {MAX_TRANSACTION_KEY_BYTES}")]
    TransactionKeySize(usize),
    /// A transaction is too large.
    #[error("transaction_size {0} exceeds max_transaction_size {MAX_TRANSACTION_BYTES}")]
    TransactionSize(usize),
    /// An operation of a transaction has an invalid argument.
    #[error("the operation at index {index} is invalid: {cause}")]
    TransactionOperation {
        /// The operation's index in the transaction.
        index: usize,
        /// The error of that operation alone.
        cause: Box<InvalidCommand>,
    },
    /// An operation in a list can only be a command of its own.
    #[error("the operation at index {index} cannot be combined with other operations")]
    UnsupportedOperation {
        /// The operation's index in the list.
        index: usize,
    },
    /// A duration or an absolute deadline is too large.
    #[error("expiry time {0} ms exceeds max_expiry_ms {MAX_EXPIRY_MS}")]
    ExpiryTime(u64),
    /// A hold has no positive duration.
    #[error("the ttl of a hold must be at least 1 ms")]
    HoldDuration,
    /// The ID of a hold is empty or too long.
    #[error("hold_id_size {0} is outside 1 to {MAX_REQUEST_ID_SIZE} bytes")]
    HoldIdSize(usize),
    /// A hold has no leg or too many.
    #[error("leg_count {0} is outside 1 to {MAX_HOLD_LEG_COUNT}")]
    HoldLegCount(usize),
    /// A leg takes no units, or takes them from the hold itself.
    #[error(
        "the leg at index {index} needs an amount of at least 1, and another key than the hold"
    )]
    HoldLeg {
        /// The leg's index in the request.
        index: usize,
    },
    /// A restored key has a deadline and no value, or is an ended hold with a value.
    #[error("the lifetime of a restored key contradicts its value")]
    RestoredLifetime,
    /// No counter value satisfies both bounds.
    #[error("min {min} exceeds max {max}")]
    EmptyBounds {
        /// The lower bound.
        min: i64,
        /// The upper bound.
        max: i64,
    },
}

/// Checks the size of `key`.
pub fn validate_key(key: &[u8]) -> Result<(), InvalidCommand> {
    match key.len() {
        1..=MAX_KEY_SIZE => Ok(()),
        size => Err(InvalidCommand::KeySize(size)),
    }
}

/// Checks that `request_id` really expires, if it names a lifetime.
pub fn validate_lifetime(request_id: &[u8]) -> Result<(), InvalidCommand> {
    match find_embedded_time(request_id) {
        Some((_, true)) => Err(InvalidCommand::RequestIdLifetime),
        _ => Ok(()),
    }
}

pub(crate) fn validate_request_id_size(request_id: &[u8]) -> Result<(), InvalidCommand> {
    match request_id.len() {
        1..=MAX_REQUEST_ID_SIZE => Ok(()),
        size => Err(InvalidCommand::RequestIdSize(size)),
    }
}

/// Returns the size of the value that `condition` compares, 0 for none.
pub(crate) fn get_condition_size(condition: &Condition) -> usize {
    match condition {
        Condition::ValueEquals(value) => value.len(),
        _ => 0,
    }
}

impl Command {
    /// Checks that no time in the command is far after the Unix time `wall_ms`.
    pub fn validate_times(&self, wall_ms: u64) -> Result<(), InvalidCommand> {
        if let Some((unix_ms, is_lifetime_too_long)) = find_embedded_time(&self.request_id) {
            let lead_s = unix_ms.saturating_sub(wall_ms) / 1000;
            if lead_s > MAX_REQUEST_ID_LEAD_S {
                return Err(InvalidCommand::FutureRequestId { lead_s });
            }
            if is_lifetime_too_long {
                return Err(InvalidCommand::RequestIdLifetime);
            }
        }
        if let Operation::Restore(record) = &self.operation
            && let RestoredRecord::ExpiryFloor(floor_s) = **record
        {
            let lead_s = u64::from(floor_s).saturating_sub(wall_ms / 1000);
            if lead_s > MAX_EXPIRY_FLOOR_LEAD_S {
                return Err(InvalidCommand::FutureExpiryFloor { lead_s });
            }
        }
        Ok(())
    }

    /// Checks sizes and bounds. Every attempt of the command gets the same result.
    pub fn validate_arguments(&self) -> Result<(), InvalidCommand> {
        validate_key(&self.key)?;
        validate_request_id_size(&self.request_id)?;
        self.operation.validate_arguments()
    }

    /// Returns whether a node at its memory or disk limit must refuse this command.
    ///
    /// Deletes and resolves stay available there, and so does an add on an existing counter with
    /// an ID that expires. `has_value` tells whether the key exists.
    pub fn may_grow_data(&self, has_value: impl FnOnce() -> bool) -> bool {
        match self.operation {
            Operation::Lifetime(ref operation) => operation.may_grow_data(),
            Operation::Restore(ref record)
                if matches!(**record, RestoredRecord::ResumeExpiry(_)) =>
            {
                false
            }
            Operation::Put { .. } | Operation::Restore(_) | Operation::Get => true,
            Operation::Add { if_present, .. } => {
                crate::get_request_expiry_s(&self.request_id).is_none()
                    || !(if_present || has_value())
            }
            Operation::Delete { .. }
            | Operation::Check { .. }
            | Operation::Guard
            | Operation::Resolve
            | Operation::RemoveRequestIds { .. }
            | Operation::Removal(_) => false,
        }
    }

    /// Returns the total size of the key, the request ID and the values, in bytes.
    pub fn get_size(&self) -> usize {
        self.key.len() + self.request_id.len() + self.operation.get_size()
    }
}

impl Operation {
    /// Checks sizes and bounds.
    pub fn validate_arguments(&self) -> Result<(), InvalidCommand> {
        let is_part_record = matches!(self, Operation::Restore(record)
            if matches!(&**record, RestoredRecord::Request { result, .. } if result.is_part_result()));
        let max_size = if is_part_record { MAX_PART_RESULT_BYTES } else { MAX_VALUE_SIZE };
        if let Some(size) = self.get_value_sizes().into_iter().find(|&size| size > max_size) {
            return Err(InvalidCommand::ValueSize(size));
        }
        match self {
            Operation::Lifetime(operation) => operation.validate_arguments(),
            Operation::RemoveRequestIds { .. } => Err(InvalidCommand::RemovalByAge),
            &Operation::Add { min: Some(min), max: Some(max), .. } if min > max => {
                Err(InvalidCommand::EmptyBounds { min, max })
            }
            Operation::Restore(record) => match &**record {
                RestoredRecord::Request { request_id, .. } => validate_request_id_size(request_id),
                RestoredRecord::KeyWithLifetime(state)
                    if !state.lifetime.is_valid(state.value.is_some()) =>
                {
                    Err(InvalidCommand::RestoredLifetime)
                }
                &(RestoredRecord::Key { version, .. }
                | RestoredRecord::KeyWithLifetime(ReadResult { version, .. })
                | RestoredRecord::VersionFloor(version))
                    if version > MAX_RESTORED_VERSION =>
                {
                    Err(InvalidCommand::RestoredVersion(version))
                }
                RestoredRecord::Key { .. }
                | RestoredRecord::KeyWithLifetime(_)
                | RestoredRecord::ResumeExpiry(_)
                | RestoredRecord::StartRestore(_)
                | RestoredRecord::VersionFloor(_)
                | RestoredRecord::Fingerprints(_)
                | RestoredRecord::ExpiryFloor(_) => Ok(()),
            },
            _ => Ok(()),
        }
    }

    /// Returns the total size of the values, in bytes.
    pub fn get_size(&self) -> usize {
        self.get_value_sizes().iter().sum()
    }

    /// Returns the sizes of the stored value and of the condition's value, 0 for none.
    fn get_value_sizes(&self) -> [usize; 2] {
        match self {
            Operation::Lifetime(operation) => operation.get_value_sizes(),
            Operation::Put { value, condition, .. } => [value.len(), get_condition_size(condition)],
            Operation::Delete { condition } | Operation::Check { condition } => {
                [0, get_condition_size(condition)]
            }
            Operation::Add { .. } | Operation::Resolve | Operation::Get | Operation::Guard => {
                [0, 0]
            }
            Operation::RemoveRequestIds { end, .. } => [0, end.as_ref().map_or(0, |end| end.len())],
            Operation::Removal(step) => [0, step.get_size()],
            Operation::Restore(record) => {
                let value = match &**record {
                    RestoredRecord::Key { value, .. }
                    | RestoredRecord::KeyWithLifetime(ReadResult { value, .. }) => value,
                    RestoredRecord::Request { result, .. } => &result.previous_value,
                    RestoredRecord::VersionFloor(_)
                    | RestoredRecord::ExpiryFloor(_)
                    | RestoredRecord::StartRestore(_)
                    | RestoredRecord::ResumeExpiry(_) => &None,
                    RestoredRecord::Fingerprints(fingerprints) => {
                        return [fingerprints.as_flattened().len(), 0];
                    }
                };
                [value.as_ref().map_or(0, |value| value.len()), 0]
            }
        }
    }
}

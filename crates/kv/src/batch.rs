//! Several requests on one key in one log entry.
//!
//! The steps execute in order, each as if it were a command of its own, and no other command comes between them. A batch
//! may end early, so its results are a non-empty prefix of its steps. It ends:
//!
//! - after a step that gives `IdExpired` or `IdMismatch`, or that gives `Cancelled` and is no resolve;
//! - before a step that returns a value, once it has returned [`MAX_VALUE_SIZE`] bytes.
//!
//! A duplicate finds the stored results, or else an expired ID. So it ends no later than the first attempt, and executes no
//! step. For the same reason, a resolve that cancels the first step's ID cancels the whole batch.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Command, InvalidCommand, MAX_VALUE_SIZE, Operation};

/// The most steps in a [`Batch`].
pub const MAX_BATCH_STEP_COUNT: usize = 4096;
/// The largest [`Batch::get_size`].
pub const MAX_BATCH_BYTES: usize = 4 << 20;
/// The values in the results of one batch, and so in its request records, are smaller than this in total.
pub const MAX_BATCH_RESULT_BYTES: usize = 2 * MAX_VALUE_SIZE;

/// Ordered requests on one key. It needs cluster version 5.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The key of every step.
    pub key: Bytes,
    /// The requests, in the order of their execution.
    pub steps: Vec<BatchStep>,
}

/// One request of a [`Batch`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchStep {
    /// Like [`Command::request_id`]. A read before a write stores its result under this ID, because a duplicate of the batch
    /// would otherwise see that write. A read after the last write stores nothing.
    pub request_id: Bytes,
    /// A get, check, put, delete, add, resolve or guard.
    pub operation: Operation,
}

impl BatchStep {
    /// Returns the total size of the request ID and the values, in bytes.
    pub fn get_size(&self) -> usize {
        self.request_id.len() + self.operation.get_size()
    }
}

impl Batch {
    /// Returns the total size of the key, the request IDs and the values, in bytes.
    pub fn get_size(&self) -> usize {
        self.key.len() + self.steps.iter().map(BatchStep::get_size).sum::<usize>()
    }

    /// Iterates over the steps as commands.
    pub fn iter_commands(&self) -> impl Iterator<Item = Command> {
        self.steps.iter().cloned().map(|BatchStep { request_id, operation }| Command {
            key: self.key.clone(),
            request_id,
            operation,
        })
    }

    /// Returns the count of steps whose request record keeps the key's value.
    pub fn count_stored_values(&self) -> usize {
        let operations = self.steps.iter().rev().map(|step| &step.operation);
        operations
            .skip_while(|operation| operation.is_read())
            .filter(|operation| operation.returns_value())
            .count()
    }

    /// Checks the limits of the batch, and the arguments of each step.
    pub fn validate_arguments(&self) -> Result<(), InvalidCommand> {
        if !(1..=MAX_BATCH_STEP_COUNT).contains(&self.steps.len()) {
            return Err(InvalidCommand::BatchStepCount(self.steps.len()));
        }
        for (index, command) in self.iter_commands().enumerate() {
            if !command.operation.is_key_operation()
                && !matches!(command.operation, Operation::Resolve | Operation::Guard)
            {
                return Err(InvalidCommand::UnsupportedOperation { index });
            }
            command.validate_arguments()?;
        }
        match self.get_size() {
            ..=MAX_BATCH_BYTES => Ok(()),
            size => Err(InvalidCommand::BatchSize(size)),
        }
    }
}

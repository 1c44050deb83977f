//! Commands that execute as one [`Transaction`]: its request, and the reply to its result.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use epochkv_kv::{
    Condition, DeadlineTime, InvalidCommand, Operation, OperationResult, Transaction,
    TransactionOperation, TransactionResult, TransactionStatus, WriteStatus,
};

use super::arguments::CommandError;
use super::reply::Reply;
use super::several_keys::{CommandFormat, KeysCommand, TransactionCommand};
use super::task::generate_request_id;
use super::writes::{find_status_error, get_status_name};

/// The version that `WATCH` has read. A pipelined `EXEC` arrives before that, but follows the `WATCH` in the key's queue.
pub type WatchedVersion = Arc<OnceLock<u64>>;

/// No key has this version, so a transaction aborts behind a `WATCH` that has failed.
const UNREAD_VERSION: u64 = u64::MAX;

/// The command that the reply answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionKind {
    /// One command on several keys.
    Single,
    Watch,
    Exec,
    Commit,
}

#[derive(Debug)]
pub struct TransactionTask {
    kind: TransactionKind,
    /// Distinct and ascending.
    pub keys: Vec<Bytes>,
    /// The ID that the client has chosen, if the transaction writes.
    pub request_id: Option<Bytes>,
    /// One check for each of `watched_versions`, and then the operations of the commands.
    operations: Vec<TransactionOperation>,
    watched_versions: Vec<WatchedVersion>,
    /// Each command's format and count of operations.
    formats: Vec<(CommandFormat, usize)>,
    pub is_write: bool,
    /// The memory that the task holds.
    pub size: usize,
}

impl TransactionTask {
    /// Returns the task that checks the `watched_keys`, and executes the `commands`.
    pub fn new(
        kind: TransactionKind,
        watched_keys: impl IntoIterator<Item = (Bytes, WatchedVersion)>,
        commands: Vec<TransactionCommand>,
        request_id: Option<Bytes>,
    ) -> Self {
        let (mut operations, mut watched_versions, mut formats) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut size = size_of::<Self>() + request_id.as_ref().map_or(0, Bytes::len);
        for (key, version) in watched_keys {
            size += size_of::<TransactionOperation>() + key.len();
            let operation = Operation::Check { condition: Condition::Always };
            operations.push(TransactionOperation {
                key,
                operation,
                is_required: kind != TransactionKind::Watch,
            });
            watched_versions.push(version);
        }
        for command in commands {
            size += command.get_size();
            formats.push((command.format, command.operations.len()));
            operations.extend(command.operations.into_iter().map(|item| TransactionOperation {
                is_required: item.is_required
                    || (kind == TransactionKind::Commit && !item.operation.is_read()),
                ..item
            }));
        }
        let mut keys: Vec<_> = operations.iter().map(|item| item.key.clone()).collect();
        keys.sort_unstable();
        keys.dedup();
        size += size_of_val(&keys[..]);
        let is_write = operations.iter().any(|item| !item.operation.is_read());
        let request_id = request_id.filter(|_| is_write);
        Self { kind, keys, request_id, operations, watched_versions, formats, is_write, size }
    }

    /// Returns whether the task only reads, and has no watched key.
    pub fn is_plain_read(&self) -> bool {
        !self.is_write && self.watched_versions.is_empty()
    }

    pub fn iter_operations(&self) -> impl Iterator<Item = &Operation> {
        self.operations.iter().map(|item| &item.operation)
    }

    /// Checks the limits of a transaction, so that a task above them does not wait for its keys.
    pub fn validate_arguments(&self) -> Result<(), CommandError> {
        self.create_transaction(0).validate_for_node().map_err(|error| match error {
            InvalidCommand::TransactionOperation { cause, .. } => {
                CommandError::Invalid(cause.to_string())
            }
            InvalidCommand::TransactionOperationCount(_)
            | InvalidCommand::ReadOperationCount(_)
            | InvalidCommand::TransactionKeySize(_)
            | InvalidCommand::TransactionSize(_) => {
                CommandError::TransactionLimit(error.to_string())
            }
            error => CommandError::Invalid(error.to_string()),
        })
    }

    /// Returns the request. Without the client's ID, one that writes gets an ID of the time `unix_ms`.
    pub fn create_transaction(&self, unix_ms: u64) -> Transaction {
        let mut operations = self.operations.clone();
        if self.kind != TransactionKind::Watch {
            for (item, version) in operations.iter_mut().zip(&self.watched_versions) {
                let condition = Condition::VersionEquals(*version.get().unwrap_or(&UNREAD_VERSION));
                item.operation = Operation::Check { condition };
            }
        }
        let request_id = (self.request_id.clone())
            .or_else(|| self.is_write.then(|| generate_request_id(unix_ms)));
        Transaction {
            request_id: request_id.unwrap_or_default(),
            operations,
            returns_values: self.formats.iter().any(|(format, _)| format.needs_results()),
        }
    }

    /// Returns the reply for a transaction that was not executed because of `error`.
    pub fn format_error(&self, error: CommandError) -> Reply {
        match self.kind {
            TransactionKind::Single | TransactionKind::Watch => Reply::from_error(error),
            TransactionKind::Exec | TransactionKind::Commit => {
                Reply::from_error(error.into_exec_error())
            }
        }
    }

    /// Returns the reply at `time` for `result`. That of a `WATCH` also stores the versions.
    pub fn format_reply(&self, result: TransactionResult, time: Option<&DeadlineTime>) -> Reply {
        let status = match result.status {
            TransactionStatus::Applied => return self.format_applied(&result.operations, time),
            TransactionStatus::Aborted => return self.format_aborted(&result),
            TransactionStatus::Cancelled => WriteStatus::Cancelled,
            TransactionStatus::IdExpired => WriteStatus::IdExpired,
            TransactionStatus::IdMismatch => WriteStatus::IdMismatch,
        };
        find_status_error(status).expect("a status of the request ID is an error")
    }

    /// Returns the reply at `time` for an applied transaction whose operations have `results`.
    pub fn format_applied(
        &self,
        results: &[OperationResult],
        time: Option<&DeadlineTime>,
    ) -> Reply {
        let (checks, mut results) = results.split_at(self.watched_versions.len());
        let mut replies = self.formats.iter().map(|(format, count)| {
            format.format_reply(
                results.split_off(..*count).expect("each operation has a result"),
                time,
            )
        });
        match self.kind {
            TransactionKind::Watch => {
                for (version, check) in self.watched_versions.iter().zip(checks) {
                    version.get_or_init(|| {
                        check.find_exact().map_or(UNREAD_VERSION, |result| result.version)
                    });
                }
                Reply::OK
            }
            TransactionKind::Single => replies.next().expect("the task has one command"),
            TransactionKind::Exec | TransactionKind::Commit => Reply::Array(replies.collect()),
        }
    }

    fn format_aborted(&self, result: &TransactionResult) -> Reply {
        let Some((index, status)) =
            result.iter_failures().find(|&(index, _)| self.operations[index].is_required)
        else {
            return Reply::from_error(
                "ABORTED -1 no command was applied, and an operator has removed the request record of the failed one",
            );
        };
        let Some(operation_index) = index.checked_sub(self.watched_versions.len()) else {
            return Reply::NullArray;
        };
        let mut command_indexes = (self.formats.iter().enumerate())
            .flat_map(|(index, (_, count))| std::iter::repeat_n(index, *count));
        let command_index =
            command_indexes.nth(operation_index).expect("an operation has a command");
        match (self.kind, &self.formats[..], status) {
            (TransactionKind::Single, _, _) => {
                find_status_error(status).unwrap_or(Reply::Integer(0))
            }
            (
                TransactionKind::Exec,
                [(CommandFormat::Keys(KeysCommand::SetIfAbsent), _)],
                WriteStatus::ConditionFailed,
            ) => Reply::Array(vec![Reply::Integer(0)]),
            _ => Reply::from_error(CommandError::Aborted(
                command_index,
                get_status_name(status).into(),
            )),
        }
    }
}

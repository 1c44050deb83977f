//! What `WATCH` and `MULTI` leave on a connection until `EXEC`, `COMMIT` or `DISCARD`.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_kv::{
    MAX_READ_OPERATION_COUNT, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATION_COUNT,
};

use super::arguments::CommandError;
use super::several_keys::{CommandFormat, KeysCommand, TransactionCommand};
use super::transaction_task::{TransactionKind, TransactionTask, WatchedVersion};

/// The most operations, and commands without one, that a connection queues. The limits of the transaction are checked at its end.
const MAX_QUEUED_COUNT: usize = MAX_READ_OPERATION_COUNT;
/// The most memory of the queued commands, which is more than any valid transaction needs.
const MAX_QUEUED_SIZE: usize = MAX_TRANSACTION_BYTES + MAX_QUEUED_COUNT * 256;

/// A command that controls a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControlCommand {
    Multi,
    Exec,
    Commit,
    Discard,
    Watch,
    Unwatch,
}

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Closed,
    Open(QueuedCommands),
    /// A command has been refused. Clients send the later ones without waiting for that reply, and none of them may execute.
    Failed,
    /// Like `Failed`, but the command may be valid. A library may have sent the transaction before, and that attempt may have executed.
    Overloaded,
}

#[derive(Debug, Default)]
struct QueuedCommands {
    commands: Vec<TransactionCommand>,
    /// The ID of the commands under `ONCE`.
    request_id: Option<Bytes>,
    count: usize,
    size: usize,
}

#[derive(Debug, Default)]
pub struct TransactionBuilder {
    phase: Phase,
    watched_keys: BTreeMap<Bytes, WatchedVersion>,
    watched_size: usize,
    /// Whether a `WATCH` was refused, so that `watched_keys` lacks its keys.
    has_refused_watch: bool,
    /// The error with which the token or the size limit has failed the transaction or its `WATCH`. An earlier attempt may have passed.
    admission_error: Option<CommandError>,
}

fn compute_watched_size(keys: &BTreeMap<Bytes, WatchedVersion>) -> usize {
    match keys.is_empty() {
        true => 0,
        false => TransactionTask::new(TransactionKind::Exec, keys.clone(), Vec::new(), None).size,
    }
}

impl QueuedCommands {
    fn set_request_id(&mut self, request_id: Option<Bytes>) -> Result<(), CommandError> {
        match request_id {
            Some(id) if *self.request_id.get_or_insert_with(|| id.clone()) != id => Err(CommandError::Invalid(
                "a transaction has one request ID, and an earlier command under ONCE has another".into(),
            )),
            _ => Ok(()),
        }
    }
}

impl TransactionBuilder {
    /// Returns whether the connection is between `MULTI` and the end of the transaction.
    pub fn is_open(&self) -> bool {
        !matches!(self.phase, Phase::Closed)
    }

    /// Returns the memory of the watched keys and the queued commands.
    pub fn get_size(&self) -> usize {
        self.watched_size + if let Phase::Open(queued) = &self.phase { queued.size } else { 0 }
    }

    pub fn open_transaction(&mut self) {
        self.phase = Phase::Open(QueuedCommands::default());
    }

    /// Opens a transaction, or replaces the open one, so that no command executes before its end.
    pub fn fail_transaction(&mut self) {
        self.phase = Phase::Failed;
    }

    /// Notes that the open transaction, if any, has failed for overload.
    pub fn record_overload(&mut self) {
        if self.is_open() {
            self.phase = Phase::Overloaded;
        }
    }

    /// Notes that a command has got `error`, if that depends on the token or the size limit, and has failed the next transaction.
    pub fn record_admission_error(&mut self, error: &CommandError) {
        if error.is_admission_error() && (self.is_open() || self.has_refused_watch) {
            self.admission_error = Some(error.clone());
        }
    }

    pub fn is_overloaded(&self) -> bool {
        matches!(self.phase, Phase::Overloaded)
    }

    /// Makes the next transaction fail, unless `UNWATCH` precedes it.
    pub fn record_refused_watch(&mut self) {
        self.has_refused_watch = true;
    }

    /// Returns whether a `WATCH` outside a transaction has failed, or has no reply yet.
    pub fn has_unsuccessful_watch(&self) -> bool {
        !self.is_open()
            && (self.has_refused_watch
                || self.watched_keys.values().any(|version| version.get().is_none()))
    }

    /// Keeps only the keys whose versions a `WATCH` has read. None may be in flight.
    pub fn remove_failed_watches(&mut self) {
        self.watched_keys.retain(|_, version| version.get().is_some());
        self.watched_size = compute_watched_size(&self.watched_keys);
        (self.has_refused_watch, self.admission_error) = (false, None);
    }

    /// Adds `keys` to the watched ones, and returns the task that reads their versions. A key keeps its first version.
    pub fn watch_keys(&mut self, keys: &[Bytes]) -> Result<TransactionTask, CommandError> {
        let mut watched_keys = self.watched_keys.clone();
        let added_keys: Vec<_> = keys
            .iter()
            .map(|key| (key.clone(), watched_keys.entry(key.clone()).or_default().clone()))
            .collect();
        let checks =
            TransactionTask::new(TransactionKind::Exec, watched_keys.clone(), Vec::new(), None);
        let task = TransactionTask::new(TransactionKind::Watch, added_keys, Vec::new(), None);
        task.validate_arguments().and_then(|()| checks.validate_arguments())?;
        (self.watched_keys, self.watched_size) = (watched_keys, checks.size);
        Ok(task)
    }

    /// Queues `command`. Its `request_id` becomes that of the whole transaction.
    pub fn queue_command(
        &mut self,
        command: TransactionCommand,
        request_id: Option<Bytes>,
    ) -> Result<(), CommandError> {
        let Phase::Open(queued) = &mut self.phase else { return Ok(()) };
        queued.set_request_id(request_id)?;
        queued.count += command.operations.len().max(1);
        queued.size += command.get_size();
        queued.commands.push(command);
        if queued.count > MAX_QUEUED_COUNT || queued.size > MAX_QUEUED_SIZE {
            let QueuedCommands { count, size, .. } = queued;
            return Err(CommandError::TransactionLimit(format!(
                "the transaction has reached {count} operations and {size} bytes, and one that writes has at most \
                 {MAX_TRANSACTION_OPERATION_COUNT} operations and {MAX_TRANSACTION_BYTES} bytes"
            )));
        }
        Ok(())
    }

    /// Returns the task for `EXEC` or `COMMIT`, or the error reply of Redis.
    pub fn create_task(
        self,
        kind: TransactionKind,
        request_id: Option<Bytes>,
    ) -> Result<TransactionTask, CommandError> {
        if let Some(error) = self.admission_error {
            return Err(error);
        }
        let Phase::Open(mut queued) = self.phase else { return Err(CommandError::PreviousErrors) };
        if self.has_refused_watch {
            return Err(CommandError::Invalid(
                "a WATCH was refused since the last EXEC or UNWATCH".into(),
            ));
        }
        queued.set_request_id(request_id)?;
        let has_several_commands = queued.commands.len() > 1;
        for (index, command) in queued.commands.iter().enumerate() {
            match (kind, &command.format) {
                (TransactionKind::Commit, CommandFormat::Constant(reply)) => {
                    if let Some(message) = reply.find_error_message() {
                        return Err(CommandError::Aborted(index, message.into()));
                    }
                }
                // No operation can depend on another key, except by aborting the whole transaction.
                (TransactionKind::Exec, CommandFormat::Keys(KeysCommand::SetIfAbsent))
                    if has_several_commands =>
                {
                    let name = "MSETNX of several keys beside other commands".into();
                    return Err(CommandError::Unsupported(name, "use COMMIT in place of EXEC"));
                }
                _ => {}
            }
        }
        Ok(TransactionTask::new(kind, self.watched_keys, queued.commands, queued.request_id))
    }
}

//! The commands on several keys, and the form that any command has in a transaction.

use std::collections::HashSet;

use bytes::Bytes;
use epochkv_kv::{
    Condition, DeadlineTime, LifetimeOperation, Operation, OperationResult, TransactionOperation,
};

use super::arguments::CommandError;
use super::catalog::{Handler, Specification};
use super::reads::ReadCommand;
use super::reply::Reply;
use super::task::Task;
use super::transaction_task::{TransactionKind, TransactionTask};
use super::writes::WriteFormat;

/// A command that is atomic across its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeysCommand {
    Get,
    Exists,
    Delete,
    Set,
    SetIfAbsent,
}

/// How the results of one command's operations are presented.
#[derive(Clone, Debug)]
pub enum CommandFormat {
    /// The command has no operation.
    Constant(Reply),
    Read(ReadCommand),
    Write(WriteFormat),
    Keys(KeysCommand),
}

/// One command as operations of a transaction.
#[derive(Debug)]
pub struct TransactionCommand {
    pub operations: Vec<TransactionOperation>,
    pub format: CommandFormat,
}

impl KeysCommand {
    pub fn is_write(self) -> bool {
        !matches!(self, Self::Get | Self::Exists)
    }

    /// Returns the count of arguments for each key.
    pub fn get_key_step(self) -> usize {
        if matches!(self, Self::Set | Self::SetIfAbsent) { 2 } else { 1 }
    }

    /// Parses the `arguments` of the command that is called `name`.
    pub fn parse(
        self,
        name: &'static str,
        arguments: &[Bytes],
    ) -> Result<TransactionCommand, CommandError> {
        if !arguments.len().is_multiple_of(self.get_key_step()) {
            return Err(CommandError::ArgumentCount(name));
        }
        let (has_several_keys, mut earlier_keys) =
            (arguments.len() > self.get_key_step(), HashSet::new());
        let operations = arguments.chunks(self.get_key_step()).map(|arguments| {
            let key = arguments[0].clone();
            let create_put = |condition| Operation::Put {
                value: arguments[1].clone(),
                condition,
                returns_previous: false,
            };
            let operation = match self {
                Self::Get => ReadCommand::Get.create_operation(),
                Self::Exists => ReadCommand::Exists.create_operation(),
                Self::Delete if has_several_keys => LifetimeOperation::DeleteIfPresent.into(),
                Self::Delete => Operation::Delete { condition: Condition::Always },
                // A repeated key has the value of its earlier pair by then.
                Self::SetIfAbsent if earlier_keys.insert(key.clone()) => {
                    create_put(Condition::Absent)
                }
                Self::Set | Self::SetIfAbsent => create_put(Condition::Always),
            };
            TransactionOperation {
                key,
                operation,
                is_required: has_several_keys && self.is_write(),
            }
        });
        let format = match self {
            _ if has_several_keys => CommandFormat::Keys(self),
            Self::Get => CommandFormat::Read(ReadCommand::GetAsArray),
            Self::Exists => CommandFormat::Read(ReadCommand::Exists),
            Self::Set => CommandFormat::Write(WriteFormat::Status),
            Self::Delete | Self::SetIfAbsent => CommandFormat::Write(WriteFormat::Count),
        };
        Ok(TransactionCommand { operations: operations.collect(), format })
    }
}

impl TransactionCommand {
    /// Parses the `arguments` of the command with `specification`, if that reads or writes keys.
    pub fn parse_key_command(
        specification: &Specification,
        arguments: &[Bytes],
    ) -> Option<Result<Self, CommandError>> {
        let create_command =
            |operation, format| Self::from_operation(arguments[0].clone(), operation, format);
        Some(match specification.handler {
            Handler::Read(command) => {
                Ok(create_command(command.create_operation(), CommandFormat::Read(command)))
            }
            Handler::Write(command) => (command.parse(specification.name, &arguments[1..]))
                .map(|(operation, format)| create_command(operation, CommandFormat::Write(format))),
            Handler::Keys(command) => command.parse(specification.name, arguments),
            _ => return None,
        })
    }

    pub fn from_reply(reply: Reply) -> Self {
        Self { operations: Vec::new(), format: CommandFormat::Constant(reply) }
    }

    /// Returns a command on one `key`, whose failure does not abort the transaction.
    fn from_operation(key: Bytes, operation: Operation, format: CommandFormat) -> Self {
        Self {
            operations: vec![TransactionOperation { key, operation, is_required: false }],
            format,
        }
    }

    /// Returns the task of the command outside `MULTI`. With one key it needs no transaction.
    pub fn into_task(mut self, request_id: Option<Bytes>) -> Task {
        match self.format {
            CommandFormat::Read(command) => {
                Task::Read { key: self.operations.remove(0).key, command }
            }
            CommandFormat::Write(format) => {
                let TransactionOperation { key, operation, .. } = self.operations.remove(0);
                Task::Write { key, request_id, operation, format }
            }
            _ => Task::Transaction(
                TransactionTask::new(TransactionKind::Single, [], vec![self], request_id).into(),
            ),
        }
    }

    /// Returns the memory that the command holds.
    pub fn get_size(&self) -> usize {
        let sizes = (self.operations.iter())
            .map(|item| size_of_val(item) + item.key.len() + item.operation.get_size());
        let reply_size = match &self.format {
            CommandFormat::Constant(reply) => reply.get_size(),
            _ => 0,
        };
        size_of::<Self>() + reply_size + sizes.sum::<usize>()
    }
}

impl CommandFormat {
    /// Returns whether the reply needs more than the status of the transaction.
    pub fn needs_results(&self) -> bool {
        !matches!(self, Self::Constant(_) | Self::Keys(KeysCommand::Set | KeysCommand::SetIfAbsent))
    }

    /// Returns the reply at `time` for the `results` of the command's operations in an applied transaction.
    pub fn format_reply(&self, results: &[OperationResult], time: Option<&DeadlineTime>) -> Reply {
        self.find_reply(results, time).unwrap_or_else(|| {
            Reply::from_error(
                "NORESULT the transaction was applied, but its values are too large to return, or an operator has removed a request record",
            )
        })
    }

    fn find_reply(
        &self,
        results: &[OperationResult],
        time: Option<&DeadlineTime>,
    ) -> Option<Reply> {
        let mut results = results.iter().map(|result| result.find_exact().cloned());
        Some(match self {
            Self::Constant(reply) => reply.clone(),
            Self::Read(command) => command.format_result(results.next()??, time),
            Self::Write(format) => format.format_reply(results.next()??),
            Self::Keys(KeysCommand::Get) => {
                let values =
                    results.map(|result| Some(ReadCommand::Get.format_result(result?, time)));
                Reply::Array(values.collect::<Option<_>>()?)
            }
            Self::Keys(KeysCommand::Exists | KeysCommand::Delete) => Reply::Integer(
                results.map(|result| Some(i64::from(result?.was_present))).sum::<Option<_>>()?,
            ),
            Self::Keys(KeysCommand::Set) => Reply::OK,
            Self::Keys(KeysCommand::SetIfAbsent) => Reply::Integer(1),
        })
    }
}

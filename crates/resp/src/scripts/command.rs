//! Parses `EVAL`, its relatives and `SCRIPT`.

use std::sync::Arc;

use bytes::Bytes;
use epochkv_kv::{
    Command, InvalidCommand, MAX_TRANSACTION_KEY_BYTES, MAX_TRANSACTION_OPERATION_COUNT, Operation,
    validate_key,
};

use super::cache::{Script, ScriptCache};
use crate::ListenerState;
use crate::arguments::{CommandError, Keyword, parse_integer_argument, quote_argument};
use crate::reply::Reply;
use crate::session::Action;
use crate::task::Task;

/// The most distinct keys of a script. Its commit has up to two operations for each: a receipt, and a write or a check.
const MAX_KEY_COUNT: usize = MAX_TRANSACTION_OPERATION_COUNT / 2;

/// A connection orders its scripts without keys under the empty key, which no data has.
static PLACEHOLDER_KEYS: [Bytes; 1] = [Bytes::new()];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScriptCommand {
    Eval,
    EvalHash,
    EvalReadOnly,
    EvalHashReadOnly,
    /// `SCRIPT`.
    Manage,
}

/// What a call may do. Each level includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// `SCRIPT LOAD`: the script does not run.
    Compile,
    Read,
    Write,
    UpdateCounters,
}

/// One script with its arguments.
#[derive(Debug)]
pub struct ScriptCall {
    pub script: Arc<Script>,
    /// `KEYS`, followed by `ARGV`.
    pub arguments: Vec<Bytes>,
    pub declared_key_count: usize,
    /// Distinct and ascending.
    pub keys: Vec<Bytes>,
    pub access: Access,
    /// The ID that the client has chosen, if the script has keys.
    pub request_id: Option<Bytes>,
    /// Identifies a token with the role `read`. Each has rounds and turns of its own, so that it cannot stall other tokens.
    pub reader_id: Option<u64>,
}

impl ScriptCall {
    /// Returns the keys in whose queues the call waits on its connection.
    pub fn get_queue_keys(&self) -> &[Bytes] {
        if self.keys.is_empty() { &PLACEHOLDER_KEYS } else { &self.keys }
    }

    pub fn may_write(&self) -> bool {
        self.access >= Access::Write && !self.keys.is_empty()
    }

    /// Returns whether one transaction can commit this call and `other`. A transaction has only one request ID.
    pub fn can_share_commit(&self, other: &Self) -> bool {
        self.keys == other.keys && self.request_id.is_none() && other.request_id.is_none()
    }

    /// Returns the memory that the call holds, also after the cache has evicted its script.
    pub fn get_size(&self) -> usize {
        let arguments = self.arguments.iter().chain(&self.request_id);
        size_of::<Self>()
            + self.script.source.len()
            + size_of_val(&self.keys[..])
            + arguments.map(|argument| size_of::<Bytes>() + argument.len()).sum::<usize>()
    }

    fn validate_arguments(&self) -> Result<(), CommandError> {
        if self.keys.len() > MAX_KEY_COUNT {
            return Err(CommandError::Invalid(format!(
                "script_key_count {} exceeds max_script_key_count {MAX_KEY_COUNT}",
                self.keys.len()
            )));
        }
        let key_size = self.keys.iter().map(Bytes::len).sum();
        let result = self.keys.iter().try_for_each(|key| match self.request_id.clone() {
            _ if key_size > MAX_TRANSACTION_KEY_BYTES => {
                Err(InvalidCommand::TransactionKeySize(key_size))
            }
            Some(request_id) => {
                Command { key: key.clone(), request_id, operation: Operation::Resolve }
                    .validate_arguments()
            }
            None => validate_key(key),
        });
        result.map_err(|error| CommandError::Invalid(error.to_string()))
    }
}

/// Returns whether the `arguments` of `SCRIPT` empty the cache.
pub fn is_flush(arguments: &[Bytes]) -> bool {
    arguments[0].eq_ignore_ascii_case(b"flush")
}

impl ScriptCommand {
    pub fn is_write(self) -> bool {
        matches!(self, Self::Eval | Self::EvalHash)
    }

    /// Returns the action for the command with `arguments`. The caller has checked its arity and the client's role.
    pub fn parse(
        self,
        arguments: &[Bytes],
        request_id: Option<Bytes>,
        reader_id: Option<u64>,
        ListenerState { script_cache, context, .. }: &ListenerState,
    ) -> Result<Action, CommandError> {
        if self == Self::Manage {
            return manage_cache(arguments, reader_id, script_cache);
        }
        let (name, key_count, arguments) = (&arguments[0], &arguments[1], &arguments[2..]);
        let declared_key_count = usize::try_from(parse_integer_argument(key_count, "value")?)
            .map_err(|_| CommandError::Invalid("Number of keys can't be negative".into()))?;
        let mut keys = arguments.get(..declared_key_count).map(<[_]>::to_vec).ok_or_else(|| {
            CommandError::Invalid("Number of keys can't be greater than number of args".into())
        })?;
        keys.sort_unstable();
        keys.dedup();
        let script = match self {
            Self::Eval | Self::EvalReadOnly => script_cache.insert_source(name)?,
            _ => script_cache.find_script(name).ok_or(CommandError::UnknownScript)?,
        };
        let access = match self.is_write() {
            false => Access::Read,
            true if request_id.is_some() || context.allows_counters_without_id => {
                Access::UpdateCounters
            }
            true => Access::Write,
        };
        let request_id = request_id.filter(|_| !keys.is_empty());
        let arguments = arguments.to_vec();
        let call = ScriptCall {
            script,
            arguments,
            declared_key_count,
            keys,
            access,
            request_id,
            reader_id,
        };
        call.validate_arguments()?;
        Ok(Action::Submit(Task::Script(call.into())))
    }
}

fn manage_cache(
    arguments: &[Bytes],
    reader_id: Option<u64>,
    cache: &ScriptCache,
) -> Result<Action, CommandError> {
    let subcommand = Keyword::new(&arguments[0]);
    Ok(Action::Reply(match (subcommand.as_str(), &arguments[1..]) {
        ("load", [source]) => {
            return Ok(Action::Submit(Task::Script(Arc::new(ScriptCall {
                script: cache.insert_source(source)?,
                arguments: Vec::new(),
                declared_key_count: 0,
                keys: Vec::new(),
                access: Access::Compile,
                request_id: None,
                reader_id,
            }))));
        }
        ("load", _) => return Err(CommandError::ArgumentCount("script|load")),
        ("exists", []) => return Err(CommandError::ArgumentCount("script|exists")),
        ("exists", hashes) => Reply::Array(
            (hashes.iter())
                .map(|hash| Reply::Integer(cache.find_script(hash).is_some().into()))
                .collect(),
        ),
        ("flush", options) => {
            let is_mode =
                |option: &Bytes| matches!(Keyword::new(option).as_str(), "sync" | "async");
            if options.len() > 1 || !options.iter().all(is_mode) {
                let message = "SCRIPT FLUSH only support SYNC|ASYNC option";
                return Err(CommandError::Invalid(message.into()));
            }
            cache.remove_all();
            Reply::OK
        }
        ("kill", _) => {
            let reason = "a script blocks no other client, and ends at its time limit";
            return Err(CommandError::Unsupported("SCRIPT KILL".into(), reason));
        }
        _ => {
            let name = format!("SCRIPT {}", quote_argument(&arguments[0]));
            return Err(CommandError::Unsupported(name, "use LOAD, EXISTS or FLUSH"));
        }
    }))
}

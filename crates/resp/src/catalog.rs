//! The supported commands, and the reasons for which others are refused.

use bytes::Bytes;

use super::arguments::{CommandError, Keyword, quote_argument};
use super::expiry::TimeFormat;
use super::handshake::SessionCommand;
use super::reads::ReadCommand;
use super::reply::Reply;
use super::scripts::ScriptCommand;
use super::several_keys::KeysCommand;
use super::transaction_builder::ControlCommand;
use super::writes::WriteCommand;

/// The reason for refusing `IFNE`, `IFDEQ` and `IFDNE`.
pub const ONLY_IFEQ: &str = "the only comparison is IFEQ";
/// The reason for refusing floating-point and saturating updates.
pub const ONLY_INTEGERS: &str =
    "counters are integers, and an update is applied whole or not at all";

/// The module that executes a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handler {
    Read(ReadCommand),
    Write(WriteCommand),
    Keys(KeysCommand),
    Control(ControlCommand),
    Session(SessionCommand),
    Script(ScriptCommand),
    Once,
    Resolve,
    Scan,
}

impl Handler {
    /// Returns whether the command by itself can change a key or the record of a request ID.
    pub fn is_write(self) -> bool {
        match self {
            Self::Keys(command) => command.is_write(),
            Self::Script(command) => command.is_write(),
            _ => matches!(self, Self::Write(_) | Self::Once | Self::Resolve),
        }
    }

    /// Returns whether the command is `EXEC` or `COMMIT`.
    pub fn executes_transaction(self) -> bool {
        matches!(self, Self::Control(ControlCommand::Exec | ControlCommand::Commit))
    }
}

/// One supported command.
#[derive(Debug)]
pub struct Specification {
    /// The name, in lower case.
    pub name: &'static str,
    /// As in Redis: the argument count with the name, or the negated minimum.
    arity: i8,
    pub handler: Handler,
}

const fn create_specification(name: &'static str, arity: i8, handler: Handler) -> Specification {
    Specification { name, arity, handler }
}

/// Every supported command, the most frequent ones first.
pub static COMMANDS: &[Specification] = {
    use Handler::{Control, Keys, Read, Script, Session, Write};
    use TimeFormat::{Milliseconds, Seconds, UnixMilliseconds, UnixSeconds};
    &[
        create_specification("get", 2, Read(ReadCommand::Get)),
        create_specification("set", -3, Write(WriteCommand::Set)),
        create_specification("once", -3, Handler::Once),
        create_specification("increx", -2, Write(WriteCommand::IncrementWithBounds)),
        create_specification("incr", 2, Write(WriteCommand::Increment)),
        create_specification("incrby", 3, Write(WriteCommand::Increment)),
        create_specification("decr", 2, Write(WriteCommand::Decrement)),
        create_specification("decrby", 3, Write(WriteCommand::Decrement)),
        create_specification("del", -2, Keys(KeysCommand::Delete)),
        create_specification("unlink", -2, Keys(KeysCommand::Delete)),
        create_specification("evalsha", -3, Script(ScriptCommand::EvalHash)),
        create_specification("eval", -3, Script(ScriptCommand::Eval)),
        create_specification("multi", 1, Control(ControlCommand::Multi)),
        create_specification("exec", 1, Control(ControlCommand::Exec)),
        create_specification("commit", 1, Control(ControlCommand::Commit)),
        create_specification("mget", -2, Keys(KeysCommand::Get)),
        create_specification("mset", -3, Keys(KeysCommand::Set)),
        create_specification("msetnx", -3, Keys(KeysCommand::SetIfAbsent)),
        create_specification("watch", -2, Control(ControlCommand::Watch)),
        create_specification("unwatch", 1, Control(ControlCommand::Unwatch)),
        create_specification("discard", 1, Control(ControlCommand::Discard)),
        create_specification("delifeq", 3, Write(WriteCommand::DeleteIfEqual)),
        create_specification("delex", -2, Write(WriteCommand::DeleteWithCondition)),
        create_specification("setnx", 3, Write(WriteCommand::SetIfAbsent)),
        create_specification("getset", 3, Write(WriteCommand::GetAndSet)),
        create_specification("exists", -2, Keys(KeysCommand::Exists)),
        create_specification("strlen", 2, Read(ReadCommand::Length)),
        create_specification("type", 2, Read(ReadCommand::Type)),
        create_specification("setex", 4, Write(WriteCommand::SetWithExpiry(Seconds))),
        create_specification("psetex", 4, Write(WriteCommand::SetWithExpiry(Milliseconds))),
        create_specification("getex", -2, Write(WriteCommand::GetWithExpiry)),
        create_specification("getdel", 2, Write(WriteCommand::GetAndDelete)),
        create_specification("expire", -3, Write(WriteCommand::Expire(Seconds))),
        create_specification("pexpire", -3, Write(WriteCommand::Expire(Milliseconds))),
        create_specification("expireat", -3, Write(WriteCommand::Expire(UnixSeconds))),
        create_specification("pexpireat", -3, Write(WriteCommand::Expire(UnixMilliseconds))),
        create_specification("persist", 2, Write(WriteCommand::Persist)),
        create_specification("ttl", 2, Read(ReadCommand::Deadline(Seconds))),
        create_specification("pttl", 2, Read(ReadCommand::Deadline(Milliseconds))),
        create_specification("expiretime", 2, Read(ReadCommand::Deadline(UnixSeconds))),
        create_specification("pexpiretime", 2, Read(ReadCommand::Deadline(UnixMilliseconds))),
        create_specification("resolve", 3, Handler::Resolve),
        create_specification("scan", -2, Handler::Scan),
        create_specification("evalsha_ro", -3, Script(ScriptCommand::EvalHashReadOnly)),
        create_specification("eval_ro", -3, Script(ScriptCommand::EvalReadOnly)),
        create_specification("script", -2, Script(ScriptCommand::Manage)),
        create_specification("time", 1, Session(SessionCommand::Time)),
        create_specification("ping", -1, Session(SessionCommand::Ping)),
        create_specification("echo", 2, Session(SessionCommand::Echo)),
        create_specification("hello", -1, Session(SessionCommand::Hello)),
        create_specification("auth", -2, Session(SessionCommand::Auth)),
        create_specification("select", 2, Session(SessionCommand::Select)),
        create_specification("client", -2, Session(SessionCommand::Client)),
        create_specification("command", -1, Session(SessionCommand::Command)),
        create_specification("config", -2, Session(SessionCommand::Config)),
        create_specification("info", -1, Session(SessionCommand::Info)),
        create_specification("quit", -1, Session(SessionCommand::Quit)),
    ]
};

impl Specification {
    /// Returns the supported command that is called `name`.
    pub fn find_by_name(name: &Keyword) -> Option<&'static Self> {
        let name = name.as_str();
        COMMANDS.iter().find(|specification| specification.name == name)
    }

    /// Returns the handler of the command that starts with `arguments`, or of the one under its `ONCE`.
    pub fn find_handler(arguments: &[Bytes]) -> Option<Handler> {
        let find_at = |index| {
            Some(Self::find_by_name(&Keyword::new(arguments.get::<usize>(index)?))?.handler)
        };
        let handler = find_at(0)?;
        Some(if handler == Handler::Once { find_at(2).unwrap_or(handler) } else { handler })
    }

    /// Returns the specification of `command`, a name and its arguments, if its arity is valid.
    pub fn match_command(command: &[Bytes]) -> Result<&'static Self, CommandError> {
        let name = Keyword::new(&command[0]);
        let specification =
            Self::find_by_name(&name).ok_or_else(|| refuse_command(&name, &command[0]))?;
        let count = usize::from(specification.arity.unsigned_abs());
        if command.len() == count || (specification.arity < 0 && command.len() > count) {
            Ok(specification)
        } else {
            Err(CommandError::ArgumentCount(specification.name))
        }
    }

    /// Returns this command's entry in the reply to `COMMAND`.
    pub fn to_reply(&self) -> Reply {
        let (flag, first_key_index, last_key_index, key_step) = match self.handler {
            Handler::Read(_) => ("readonly", 1, 1, 1),
            Handler::Scan => ("readonly", 0, 0, 0),
            Handler::Write(_) | Handler::Resolve => ("write", 1, 1, 1),
            Handler::Keys(command) if command.is_write() => {
                ("write", 1, -1, command.get_key_step())
            }
            Handler::Keys(_) => ("readonly", 1, -1, 1),
            Handler::Script(ScriptCommand::Manage) => ("noscript", 0, 0, 0),
            Handler::Script(_) => ("movablekeys", 0, 0, 0),
            Handler::Once => ("write", 3, 3, 1),
            Handler::Control(ControlCommand::Watch) => ("fast", 1, -1, 1),
            Handler::Control(_) | Handler::Session(_) => ("fast", 0, 0, 0),
        };
        let mut fields = vec![
            Reply::from_text(self.name),
            Reply::Integer(self.arity.into()),
            Reply::Array(vec![Reply::Status(flag)]),
            Reply::Integer(first_key_index),
            Reply::Integer(last_key_index),
            Reply::Integer(key_step as i64),
        ];
        // ACL categories, tips, key specifications and subcommands.
        fields.resize(10, Reply::Array(Vec::new()));
        Reply::Array(fields)
    }
}

/// Returns the error for a command that is not in [`COMMANDS`].
fn refuse_command(name: &Keyword, original_name: &[u8]) -> CommandError {
    name.to_unsupported_error(match name.as_str() {
        "msetex" => "use MULTI, with one SET for each key",
        "rename" | "renamenx" | "copy" => "use MULTI, with WATCH and GET for a key that it reads",
        "keys" | "dbsize" | "randomkey" | "flushdb" | "flushall" => {
            "nothing is atomic across all keys; iterate with SCAN"
        }
        "function" | "fcall" | "fcall_ro" => "use EVAL",
        "incrbyfloat" => ONLY_INTEGERS,
        _ => {
            let name = quote_argument(original_name);
            return CommandError::Invalid(format!("unknown command {name}"));
        }
    })
}

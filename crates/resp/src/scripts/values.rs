//! Converts between Lua values and Redis replies, by the rules of Redis for RESP2.

use bytes::Bytes;
use epochkv_kv::MAX_VALUE_SIZE;
use mlua::{Lua, Table, Value};
use serde::{Deserialize, Serialize};

use super::keyspace::require_size;
use super::numbers::{format_number, truncate_number};
use crate::arguments::{CommandError, truncate_at_nul};
use crate::reply::Reply;

/// The largest memory of a script's reply. It holds one value of the largest size.
const MAX_REPLY_SIZE: usize = 2 * MAX_VALUE_SIZE;
/// The deepest nesting of a reply. A table can contain itself.
const MAX_REPLY_DEPTH: usize = 32;

/// What a script returns. Its postcard encoding is stored in request records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScriptReply {
    Null,
    Integer(i64),
    Bulk(Bytes),
    Status(String),
    Error(String),
    Array(Vec<ScriptReply>),
}

impl From<ScriptReply> for Reply {
    fn from(reply: ScriptReply) -> Self {
        match reply {
            ScriptReply::Null => Self::Null,
            ScriptReply::Integer(value) => Self::Integer(value),
            ScriptReply::Bulk(value) => Self::Bulk(value),
            ScriptReply::Status(text) => Self::CustomStatus(text.replace(['\r', '\n'], " ")),
            ScriptReply::Error(message) => Self::CustomError(message.replace(['\r', '\n'], " ")),
            ScriptReply::Array(items) => Self::Array(items.into_iter().map(Self::from).collect()),
        }
    }
}

/// Returns what `redis.pcall` gives for `reply`.
pub fn convert_to_lua(lua: &Lua, reply: Reply) -> mlua::Result<Value> {
    let create_table = |name, text: &str| lua.create_table_from([(name, text)]).map(Value::Table);
    match reply {
        Reply::Null | Reply::NullArray => Ok(Value::Boolean(false)),
        Reply::Integer(value) => Ok(Value::Number(value as f64)),
        Reply::Bulk(value) => lua.create_string(value).map(Value::String),
        Reply::Status(text) => create_table("ok", text),
        Reply::Error(message) => create_table("err", &message),
        Reply::Array(items) => {
            let table = lua.create_table_with_capacity(items.len(), 0)?;
            items.into_iter().try_for_each(|item| table.raw_push(convert_to_lua(lua, item)?))?;
            Ok(Value::Table(table))
        }
        reply => panic!("no command of a script gives {reply:?}"),
    }
}

/// Returns the bytes of an argument of `redis.call`, if it is a string or a number.
pub fn convert_argument(value: &Value) -> Option<Bytes> {
    match *value {
        Value::String(ref text) => Some(Bytes::copy_from_slice(&text.as_bytes())),
        Value::Integer(number) => Some(format_number(number as f64).into()),
        Value::Number(number) => Some(format_number(number).into()),
        _ => None,
    }
}

/// Returns the reply for a script's result `value`, and that reply's memory.
pub fn convert_result(value: Value) -> mlua::Result<(ScriptReply, usize)> {
    let mut size = 0;
    Ok((convert_value(value, 0, &mut size)?, size))
}

fn add_size(size: &mut usize, added_size: usize) -> mlua::Result<()> {
    *size += added_size;
    require_size("reply_size", *size, MAX_REPLY_SIZE).map_err(mlua::Error::external)
}

fn convert_value(value: Value, depth: usize, size: &mut usize) -> mlua::Result<ScriptReply> {
    require_size("reply_depth", depth, MAX_REPLY_DEPTH).map_err(mlua::Error::external)?;
    add_size(size, size_of::<Reply>())?;
    Ok(match value {
        Value::Boolean(true) => ScriptReply::Integer(1),
        Value::Integer(number) => ScriptReply::Integer(number),
        Value::Number(number) => ScriptReply::Integer(truncate_number(number)?),
        Value::String(text) => {
            add_size(size, text.as_bytes().len())?;
            ScriptReply::Bulk(Bytes::copy_from_slice(&text.as_bytes()))
        }
        Value::Table(table) => convert_table(&table, depth, size)?,
        _ => ScriptReply::Null,
    })
}

fn convert_table(table: &Table, depth: usize, size: &mut usize) -> mlua::Result<ScriptReply> {
    let refuse_reply =
        |name, reason| Err(mlua::Error::external(CommandError::Unsupported(name, reason)));
    if let Value::String(message) = table.raw_get("err")? {
        let message = message.as_bytes();
        add_size(size, message.len())?;
        let message = String::from_utf8_lossy(truncate_at_nul(&message));
        return Ok(ScriptReply::Error(message.trim_end_matches(['\r', '\n']).into()));
    }
    if let Value::String(text) = table.raw_get("ok")? {
        add_size(size, text.as_bytes().len())?;
        return match str::from_utf8(truncate_at_nul(&text.as_bytes())) {
            Ok(text) => Ok(ScriptReply::Status(text.into())),
            Err(_) => refuse_reply("a status that is not UTF-8".into(), "return a string"),
        };
    }
    for name in ["double", "big_number", "verbatim_string", "map", "set"] {
        if let ("double", Value::Integer(_) | Value::Number(_))
        | ("big_number", Value::String(_))
        | ("verbatim_string" | "map" | "set", Value::Table(_)) = (name, table.raw_get(name)?)
        {
            return refuse_reply(format!("the reply type {name}"), "scripts use RESP2 types");
        }
    }
    let items = table.sequence_values().map(|item| convert_value(item?, depth + 1, size));
    items.collect::<mlua::Result<_>>().map(ScriptReply::Array)
}

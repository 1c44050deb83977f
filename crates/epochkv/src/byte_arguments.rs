//! Keys and values as arguments.

use std::ffi::{OsStr, OsString};

use anyhow::Result;
use bytes::Bytes;
use epochkv_api::KeyInterval;
use epochkv_bulk_data::format::FieldEncoding;

use crate::exit_status::ExitStatus;

/// The option that lets an argument stand for any bytes, NUL included.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct EncodingArguments {
    /// How the key and value arguments are written: text, percent (as in a URL) or base64
    #[arg(long, default_value = "text", value_name = "NAME")]
    encoding: FieldEncoding,
}

impl EncodingArguments {
    /// Returns the bytes that `argument` stands for.
    pub fn decode_argument(self, argument: &OsStr) -> Result<Bytes> {
        self.encoding.decode_field(argument.as_encoded_bytes()).map_err(|message| {
            ExitStatus::Usage.into_error(format!("argument {argument:?}: {message}"))
        })
    }

    /// Returns the key that `argument` stands for.
    pub fn decode_key(self, argument: &OsStr) -> Result<Bytes> {
        let key = self.decode_argument(argument)?;
        epochkv_kv::validate_key(&key).map_err(|error| ExitStatus::Usage.into_error(error))?;
        Ok(key)
    }

    /// Returns the keys that start with `prefix`, or all keys.
    pub fn decode_prefix(self, prefix: Option<&OsStr>) -> Result<KeyInterval> {
        Ok(KeyInterval::from_prefix(&self.decode_argument(prefix.unwrap_or_default())?))
    }
}

/// A positional key.
#[derive(Debug, clap::Args)]
pub struct KeyArguments {
    /// The key
    key: OsString,
    /// The encoding of the key and of the command's other byte strings.
    #[command(flatten)]
    pub encoding: EncodingArguments,
}

impl KeyArguments {
    /// Returns the key.
    pub fn decode_key(&self) -> Result<Bytes> {
        self.encoding.decode_key(&self.key)
    }
}

/// A selection of keys; all keys by default.
#[derive(Debug, clap::Args)]
pub struct IntervalArguments {
    /// Only the keys that start with this
    #[arg(long, conflicts_with_all = ["start", "end"])]
    prefix: Option<OsString>,
    /// Only the keys from this one on
    #[arg(long, value_name = "KEY")]
    start: Option<OsString>,
    /// Only the keys before this one
    #[arg(long, value_name = "KEY")]
    end: Option<OsString>,
    #[command(flatten)]
    encoding: EncodingArguments,
}

impl IntervalArguments {
    /// Returns the selected keys.
    pub fn decode_interval(&self) -> Result<KeyInterval> {
        if self.prefix.is_some() {
            return self.encoding.decode_prefix(self.prefix.as_deref());
        }
        Ok(KeyInterval {
            start: self.encoding.decode_argument(self.start.as_deref().unwrap_or_default())?,
            end: self.end.as_deref().map(|end| self.encoding.decode_argument(end)).transpose()?,
        })
    }
}

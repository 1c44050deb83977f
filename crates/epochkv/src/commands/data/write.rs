//! The arguments of `put`, `del`, `add`, `reserve`, `expire`, `persist` and `resolve`.

use std::ffi::{OsStr, OsString};
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Result, ensure};
use bytes::Bytes;
use epochkv_bulk_data::format::FieldEncoding;
use epochkv_client::{
    Command, Condition, Expiry, ExpiryCondition, LifetimeOperation, Operation, Request,
    Transaction, TransactionOperation, convert_to_ms,
};
use epochkv_kv::MAX_VALUE_SIZE;

use crate::byte_arguments::{EncodingArguments, KeyArguments};
use crate::exit_status::ExitStatus;

/// The key and the request ID of a write.
#[derive(Debug, clap::Args)]
pub struct WriteArguments {
    #[command(flatten)]
    pub(super) key: KeyArguments,
    #[command(flatten)]
    pub(super) id: RequestIdArguments,
}

#[derive(Debug, clap::Args)]
pub(super) struct RequestIdArguments {
    /// Take effect at most once for this ID and key [default: a new UUIDv7, remembered for 1 hour]
    #[arg(long, value_name = "ID")]
    request_id: Option<OsString>,
    #[command(flatten)]
    pub(super) encoding: IdEncodingArguments,
}

#[derive(Debug, clap::Args)]
pub(super) struct IdEncodingArguments {
    /// How the request ID is written: text, percent or base64; --encoding does not apply to it [default: text]
    #[arg(long, value_name = "NAME")]
    request_id_encoding: Option<FieldEncoding>,
}

#[derive(Debug, clap::Args)]
#[group(multiple = false)]
struct ConditionArguments {
    /// Only if the key has this value
    #[arg(long, value_name = "VALUE", allow_negative_numbers = true)]
    if_value: Option<OsString>,
    /// Only if the key has this version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
}

/// The arguments of `put`.
#[derive(Debug, clap::Args)]
pub struct PutArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// The value
    #[arg(required_unless_present = "value_file", allow_negative_numbers = true)]
    value: Option<OsString>,
    /// Read the value's exact bytes from this file, or from standard input if it is -; --encoding does not apply
    #[arg(long, value_name = "FILE", conflicts_with = "value")]
    value_file: Option<PathBuf>,
    #[command(flatten)]
    condition: ConditionArguments,
    /// Only if the key has no value
    #[arg(long, conflicts_with_all = ["if_value", "if_version", "if_present"])]
    if_absent: bool,
    /// Only if the key has a value
    #[arg(long, conflicts_with_all = ["if_value", "if_version"])]
    if_present: bool,
    /// Delete the key after this time, such as 15m [default: never]
    #[arg(long = "ttl", value_name = "DURATION", value_parser = parse_ttl_ms)]
    ttl_ms: Option<u64>,
    /// Keep the key's deadline, which a put otherwise removes
    #[arg(long, conflicts_with = "ttl_ms")]
    keep_ttl: bool,
}

/// The arguments of `expire`.
#[derive(Debug, clap::Args)]
pub struct ExpireArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// The time after which the key is deleted, such as 15m
    #[arg(value_name = "DURATION", value_parser = parse_ttl_ms)]
    ttl_ms: u64,
}

/// The arguments of `del`.
#[derive(Debug, clap::Args)]
pub struct DeleteArguments {
    #[command(flatten)]
    write: WriteArguments,
    #[command(flatten)]
    condition: ConditionArguments,
}

/// The arguments of `add`.
#[derive(Debug, clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct AddArguments {
    #[command(flatten)]
    write: WriteArguments,
    /// The amount to add; an absent key counts as 0
    delta: i64,
    /// Only if the new value is at least this
    #[arg(long, value_name = "N")]
    min: Option<i64>,
    /// Only if the new value is at most this
    #[arg(long, value_name = "N")]
    max: Option<i64>,
    /// Only if the key has a value
    #[arg(long)]
    if_present: bool,
}

/// The arguments of `reserve`.
#[derive(Debug, clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct ReserveArguments {
    /// Each counter, followed by the amount to subtract from it, above 0
    #[arg(required = true, value_name = "KEY N")]
    legs: Vec<OsString>,
    #[command(flatten)]
    encoding: EncodingArguments,
    #[command(flatten)]
    id: RequestIdArguments,
    /// With several counters, print what remains of each; that waits for earlier transactions on them
    #[arg(long)]
    values: bool,
}

/// The arguments of `resolve`.
#[derive(Debug, clap::Args)]
pub struct ResolveArguments {
    #[command(flatten)]
    key: KeyArguments,
    /// The request ID of the earlier write, or of a transaction with this key
    request_id: OsString,
    #[command(flatten)]
    id_encoding: IdEncodingArguments,
}

impl IdEncodingArguments {
    pub(super) fn decode_id(&self, id: &OsStr) -> Result<Bytes> {
        (self.request_id_encoding.unwrap_or_default().decode_field(id.as_encoded_bytes())).map_err(
            |message| ExitStatus::Usage.into_error(format!("request ID {id:?}: {message}")),
        )
    }
}

impl RequestIdArguments {
    /// Sets the ID of `request`, and validates it. Without the option the ID stays empty, for `run_request`.
    pub(super) fn complete_request(&self, mut request: Request) -> Result<Request> {
        let given_id =
            self.request_id.as_deref().map(|id| self.encoding.decode_id(id)).transpose()?;
        let set_id = |request: &mut Request, id| {
            if let Some(request_id) = request.find_request_id_mut() {
                *request_id = id;
            }
        };
        set_id(&mut request, given_id.clone().unwrap_or("placeholder".into()));
        request.validate_arguments().map_err(|error| ExitStatus::Usage.into_error(error))?;
        set_id(&mut request, given_id.unwrap_or_default());
        Ok(request)
    }
}

impl WriteArguments {
    pub(super) fn into_request(self, operation: Operation) -> Result<Request> {
        let command = Command { key: self.key.decode_key()?, request_id: Bytes::new(), operation };
        self.id.complete_request(Request::Write(command))
    }
}

pub(super) fn parse_ttl_ms(text: &str) -> Result<u64> {
    let ttl = humantime::parse_duration(text)?;
    ensure!(!ttl.is_zero(), "the duration must be above 0");
    Ok(convert_to_ms(ttl))
}

pub(super) fn create_put(value: Bytes, condition: Condition, expiry: Option<Expiry>) -> Operation {
    let returns_previous = false;
    match expiry {
        Some(expiry) => {
            LifetimeOperation::Put { value, condition, returns_previous, expiry }.into()
        }
        None => Operation::Put { value, condition, returns_previous },
    }
}

pub(super) fn create_reservation(amount: i64) -> Operation {
    Operation::Add { delta: -amount, min: Some(0), max: None, if_present: true }
}

pub(super) fn create_expiry_change(expiry: Expiry) -> Operation {
    let (condition, returns_previous) = (ExpiryCondition::Always, false);
    LifetimeOperation::SetExpiry { expiry, condition, returns_previous }.into()
}

/// Decodes pairs of a key and an amount from 1 to `max_amount`, the largest value of its type.
pub(super) fn decode_legs<Amount: FromStr + Default + PartialOrd + Display>(
    arguments: &[OsString],
    encoding: EncodingArguments,
    max_amount: Amount,
) -> Result<Vec<(Bytes, Amount)>> {
    let decode_leg = |(index, pair): (usize, &[OsString])| {
        let refuse = |cause: String| {
            ExitStatus::Usage.into_error(format!("the leg at index {index} is invalid: {cause}"))
        };
        let [key, text] = pair else { return Err(refuse(format!("{:?} has no amount", pair[0]))) };
        let amount = text
            .to_str()
            .and_then(|text| text.parse().ok())
            .filter(|amount| *amount > Amount::default());
        let amount = amount.ok_or_else(|| {
            refuse(format!("amount {} is not in 1..={max_amount}", text.display()))
        })?;
        Ok((encoding.decode_key(key).map_err(|error| refuse(error.to_string()))?, amount))
    };
    arguments.chunks(2).enumerate().map(decode_leg).collect()
}

impl ConditionArguments {
    fn decode_condition(&self, encoding: EncodingArguments) -> Result<Condition> {
        Ok(match (&self.if_value, self.if_version) {
            (Some(value), _) => Condition::ValueEquals(encoding.decode_argument(value)?),
            (None, Some(version)) => Condition::VersionEquals(version),
            (None, None) => Condition::Always,
        })
    }
}

impl PutArguments {
    pub(super) fn into_request(self) -> Result<Request> {
        let encoding = self.write.key.encoding;
        let value = match &self.value_file {
            Some(path) => read_input(path, "max_value_size", MAX_VALUE_SIZE).map_err(|error| {
                let message = format!("cannot read --value-file {}: {error}", path.display());
                ExitStatus::Usage.into_error(message)
            })?,
            None => encoding.decode_argument(&self.value.unwrap_or_default())?,
        };
        let condition = match (self.if_absent, self.if_present) {
            (true, _) => Condition::Absent,
            (_, true) => Condition::Present,
            _ => self.condition.decode_condition(encoding)?,
        };
        let expiry = self.ttl_ms.map(Expiry::from_ttl_ms).or(self.keep_ttl.then_some(Expiry::Keep));
        self.write.into_request(create_put(value, condition, expiry))
    }
}

impl DeleteArguments {
    pub(super) fn into_request(self) -> Result<Request> {
        let condition = self.condition.decode_condition(self.write.key.encoding)?;
        self.write.into_request(Operation::Delete { condition })
    }
}

impl AddArguments {
    pub(super) fn into_request(self) -> Result<Request> {
        let Self { write, delta, min, max, if_present } = self;
        write.into_request(Operation::Add { delta, min, max, if_present })
    }
}

impl ReserveArguments {
    pub(super) fn into_request(self) -> Result<Request> {
        let legs = decode_legs(&self.legs, self.encoding, i64::MAX)?;
        let request_id = Bytes::new();
        self.id.complete_request(match &legs[..] {
            [(key, amount)] => Request::Write(Command {
                key: key.clone(),
                request_id,
                operation: create_reservation(*amount),
            }),
            _ => {
                let create_operation = |(key, amount)| TransactionOperation {
                    key,
                    operation: create_reservation(amount),
                    is_required: true,
                };
                let operations = legs.into_iter().map(create_operation).collect();
                Request::Transaction(Transaction {
                    request_id,
                    operations,
                    returns_values: self.values,
                })
            }
        })
    }
}

impl ExpireArguments {
    pub(super) fn into_request(self) -> Result<Request> {
        self.write.into_request(create_expiry_change(Expiry::from_ttl_ms(self.ttl_ms)))
    }
}

impl ResolveArguments {
    pub(super) fn into_request(self) -> Result<Request> {
        // `--json` prints a binary ID in an encoding. Resolving that text would cancel another ID.
        if self.id_encoding.request_id_encoding.is_none()
            && let Ok(decoded) = self.key.encoding.decode_argument(&self.request_id)
            && decoded != self.request_id.as_encoded_bytes()
            && str::from_utf8(&decoded).is_err()
        {
            return Err(ExitStatus::Usage.into_error(format!(
                "request ID {:?} may be text or encoded like the key; pass --request-id-encoding",
                self.request_id
            )));
        }
        let id =
            RequestIdArguments { request_id: Some(self.request_id), encoding: self.id_encoding };
        WriteArguments { key: self.key, id }.into_request(Operation::Resolve)
    }
}

/// Reads a file, or standard input if `path` is `-`.
pub(super) fn read_input(path: &Path, limit_name: &str, max_size: usize) -> io::Result<Bytes> {
    let input: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut content = Vec::new();
    input.take(max_size as u64 + 1).read_to_end(&mut content)?;
    if content.len() > max_size {
        return Err(io::Error::other(format!("its size exceeds {limit_name} {max_size}")));
    }
    Ok(content.into())
}

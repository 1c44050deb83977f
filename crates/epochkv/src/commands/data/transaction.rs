//! `txn`, and its JSON input.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use epochkv_bulk_data::format::FieldEncoding;
use epochkv_client::{
    Condition, Expiry, LifetimeOperation, Operation, Request, Transaction, TransactionOperation,
};
use epochkv_kv::MAX_TRANSACTION_BYTES;
use serde::de::{Deserialize, DeserializeOwned, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::write::{
    RequestIdArguments, create_expiry_change, create_put, create_reservation, parse_ttl_ms,
    read_input,
};
use crate::exit_status::ExitStatus;

/// A JSON escape takes 6 bytes for one.
const MAX_FILE_SIZE: usize = 8 * MAX_TRANSACTION_BYTES;

/// The arguments of `txn`.
#[derive(Debug, clap::Args)]
#[command(after_help = r#"Example of FILE:
  [{"op": "reserve", "key": "leg/1", "amount": 2},
   {"op": "put", "key": "booking/7", "value": "x", "if_absent": true},
   {"op": "get", "key": "leg/2"}]

Fields beside "op" and "key":
  get, persist  none
  check         one condition: if_absent, if_present, if_value or if_version
  put           value; optionally one condition, and ttl or keep_ttl
  delete        optionally one condition
  add           delta; optionally min, max and if_present
  reserve       amount
  expire        ttl, such as "15m"
  confirm       hold_id
With "optional": true, an operation's failure does not abort the transaction."#)]
pub struct TransactionArguments {
    /// A JSON array of operations, or - for standard input
    file: PathBuf,
    #[command(flatten)]
    id: RequestIdArguments,
    /// Print each operation's counter and version, as a get does; that waits for earlier transactions on the keys
    #[arg(long)]
    values: bool,
}

impl TransactionArguments {
    pub(super) fn into_request(self) -> Result<Request> {
        let read_operations =
            || parse_operations(&read_input(&self.file, "max_file_size", MAX_FILE_SIZE)?);
        let operations = read_operations().map_err(|error: anyhow::Error| {
            ExitStatus::Usage.into_error(format!("{}: {error:#}", self.file.display()))
        })?;
        let transaction =
            Transaction { request_id: Bytes::new(), operations, returns_values: self.values };
        self.id.complete_request(Request::Transaction(transaction))
    }
}

fn parse_operations(content: &[u8]) -> Result<Vec<TransactionOperation>> {
    let text = str::from_utf8(content).context("the file is not UTF-8")?;
    let items: Vec<&RawValue> = serde_json::from_str(text.strip_prefix('\u{feff}').unwrap_or(text))
        .context("expected a JSON array of operations")?;
    let parse_item = |(index, item): (usize, &RawValue)| {
        parse_operation(item).with_context(|| format!("the operation at index {index} is invalid"))
    };
    items.into_iter().enumerate().map(parse_item).collect()
}

fn parse_operation(item: &RawValue) -> Result<TransactionOperation> {
    let mut fields: Fields = serde_json::from_str(item.get())?;
    let name: String = fields.take_required("op")?;
    let operation = match name.as_str() {
        "get" => Operation::Get,
        "check" => match fields.take_condition()? {
            Condition::Always => bail!("check needs if_absent, if_present, if_value or if_version"),
            condition => Operation::Check { condition },
        },
        "put" => {
            let expiry = match (fields.take_ttl()?, fields.take_flag("keep_ttl")?) {
                (Some(_), true) => bail!("ttl and keep_ttl exclude each other"),
                (expiry, keeps_ttl) => expiry.or(keeps_ttl.then_some(Expiry::Keep)),
            };
            create_put(fields.take_required_bytes("value")?, fields.take_condition()?, expiry)
        }
        "delete" | "del" => Operation::Delete { condition: fields.take_condition()? },
        "add" => Operation::Add {
            delta: fields.take_required("delta")?,
            min: fields.take_field("min")?,
            max: fields.take_field("max")?,
            if_present: fields.take_flag("if_present")?,
        },
        "reserve" => match fields.take_required("amount")? {
            amount @ 1.. => create_reservation(amount),
            amount => bail!("amount {amount} is not positive"),
        },
        "expire" => create_expiry_change(fields.take_ttl()?.context("field \"ttl\" is missing")?),
        "persist" => create_expiry_change(Expiry::Never),
        "confirm" => {
            LifetimeOperation::ConfirmHold { hold_id: fields.take_required_bytes("hold_id")? }
                .into()
        }
        _ => bail!(
            "op {name:?} is not get, check, put, delete, add, reserve, expire, persist or confirm"
        ),
    };
    let (key, is_required) = (fields.take_required_bytes("key")?, !fields.take_flag("optional")?);
    match fields.0.keys().next() {
        Some(field) => bail!("op {name:?} has no field {field:?}"),
        None => Ok(TransactionOperation { key, operation, is_required }),
    }
}

/// The fields of an operation that have not been interpreted. Unlike a [`Map`], it rejects a repeated name.
struct Fields(Map<String, Value>);

impl<'de> Deserialize<'de> for Fields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Map::new()))
    }
}

impl<'de> Visitor<'de> for Fields {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = entries.next_entry::<String, Value>()? {
            if self.0.insert(name.clone(), value).is_some() {
                return Err(serde::de::Error::custom(format!("field {name:?} is repeated")));
            }
        }
        Ok(self)
    }
}

impl Fields {
    fn take_field<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>> {
        let field = self.0.remove(name).map(serde_json::from_value).transpose();
        field.with_context(|| format!("field {name:?}"))
    }

    fn take_required<T: DeserializeOwned>(&mut self, name: &str) -> Result<T> {
        self.take_field(name)?.with_context(|| format!("field {name:?} is missing"))
    }

    fn take_flag(&mut self, name: &str) -> Result<bool> {
        Ok(self.take_field(name)?.unwrap_or(false))
    }

    /// Takes a string, and decodes it as `NAME_encoding` says.
    fn take_bytes(&mut self, name: &str) -> Result<Option<Bytes>> {
        let Some(text) = self.take_field::<String>(name)? else { return Ok(None) };
        let encoding = match self.take_field::<String>(&format!("{name}_encoding"))? {
            Some(encoding) => {
                encoding.parse().map_err(|error| anyhow!("field \"{name}_encoding\": {error}"))?
            }
            None => FieldEncoding::default(),
        };
        encoding
            .decode_field(text.as_bytes())
            .map(Some)
            .map_err(|error| anyhow!("field {name:?}: {error}"))
    }

    fn take_required_bytes(&mut self, name: &str) -> Result<Bytes> {
        self.take_bytes(name)?.with_context(|| format!("field {name:?} is missing"))
    }

    fn take_ttl(&mut self) -> Result<Option<Expiry>> {
        let ttl_ms = self.take_field::<String>("ttl")?.map(|text| parse_ttl_ms(&text)).transpose();
        Ok(ttl_ms.context("field \"ttl\"")?.map(Expiry::from_ttl_ms))
    }

    fn take_condition(&mut self) -> Result<Condition> {
        let conditions = [
            self.take_flag("if_absent")?.then_some(Condition::Absent),
            self.take_flag("if_present")?.then_some(Condition::Present),
            self.take_bytes("if_value")?.map(Condition::ValueEquals),
            self.take_field("if_version")?.map(Condition::VersionEquals),
        ];
        let mut conditions = conditions.into_iter().flatten();
        let condition = conditions.next().unwrap_or(Condition::Always);
        ensure!(
            conditions.next().is_none(),
            "it has several conditions; put the others into check operations"
        );
        Ok(condition)
    }
}

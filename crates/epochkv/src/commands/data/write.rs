//! `put`, `del`, `add`, `reserve` and `resolve`.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytes::Bytes;
use epochkv_bulk_data::format::FieldEncoding;
use epochkv_client::{
    Command, Condition, Error, Operation, Reply, Request, WriteResult, WriteStatus,
};
use epochkv_kv::MAX_VALUE_SIZE;
use serde_json::{Value, json};

use super::signal_report::{SignalReport, claim_stdout, install_signal_report};
use crate::byte_arguments::{EncodingArguments, KeyArguments};
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{
    escape_bytes, escape_control_characters, format_json, insert_bytes, note_output_error,
    print_diagnostic, print_json, print_line,
};

#[derive(Debug, clap::Args)]
struct WriteArguments {
    #[command(flatten)]
    key: KeyArguments,
    /// Take effect at most once for this ID and key [default: a new UUIDv7, remembered for 1 hour]
    #[arg(long, value_name = "ID")]
    request_id: Option<OsString>,
    #[command(flatten)]
    id_encoding: IdEncodingArguments,
}

#[derive(Debug, clap::Args)]
struct IdEncodingArguments {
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
    #[command(flatten)]
    write: WriteArguments,
    /// The amount to subtract, above 0
    #[arg(value_name = "N", value_parser = clap::value_parser!(i64).range(1..))]
    amount: i64,
}

/// The arguments of `resolve`.
#[derive(Debug, clap::Args)]
pub struct ResolveArguments {
    #[command(flatten)]
    key: KeyArguments,
    /// The request ID of the earlier write
    request_id: OsString,
    #[command(flatten)]
    id_encoding: IdEncodingArguments,
}

impl WriteArguments {
    fn into_command(self, operation: Operation) -> Result<Command> {
        let is_generated = self.request_id.is_none();
        let request_id = match &self.request_id {
            None => Bytes::from("placeholder"),
            Some(id) => (self
                .id_encoding
                .request_id_encoding
                .unwrap_or_default()
                .decode_field(id.as_encoded_bytes()))
            .map_err(|message| {
                ExitStatus::Usage.into_error(format!("request ID {id:?}: {message}"))
            })?,
        };
        let mut command = Command { key: self.key.decode_key()?, request_id, operation };
        command.validate_arguments().map_err(|error| ExitStatus::Usage.into_error(error))?;
        // `run_write` generates the ID, once it has the cluster's time.
        if is_generated {
            command.request_id.clear();
        }
        Ok(command)
    }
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
    pub(super) fn into_command(self) -> Result<Command> {
        let encoding = self.write.key.encoding;
        let value = match &self.value_file {
            Some(path) => read_value_file(path).map_err(|error| {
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
        self.write.into_command(Operation::Put { value, condition, returns_previous: false })
    }
}

impl DeleteArguments {
    pub(super) fn into_command(self) -> Result<Command> {
        let condition = self.condition.decode_condition(self.write.key.encoding)?;
        self.write.into_command(Operation::Delete { condition })
    }
}

impl AddArguments {
    pub(super) fn into_command(self) -> Result<Command> {
        let Self { write, delta, min, max, if_present } = self;
        write.into_command(Operation::Add { delta, min, max, if_present })
    }
}

impl ReserveArguments {
    pub(super) fn into_command(self) -> Result<Command> {
        let delta = -self.amount;
        self.write.into_command(Operation::Add { delta, min: Some(0), max: None, if_present: true })
    }
}

impl ResolveArguments {
    pub(super) fn into_command(self) -> Result<Command> {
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
        let write = WriteArguments {
            key: self.key,
            request_id: Some(self.request_id),
            id_encoding: self.id_encoding,
        };
        write.into_command(Operation::Resolve)
    }
}

fn read_value_file(path: &Path) -> io::Result<Bytes> {
    let input: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut value = Vec::new();
    input.take(MAX_VALUE_SIZE as u64 + 1).read_to_end(&mut value)?;
    if value.len() > MAX_VALUE_SIZE {
        return Err(io::Error::other(format!("its size exceeds max_value_size {MAX_VALUE_SIZE}")));
    }
    Ok(value.into())
}

/// The time within which a person can retry or resolve a write whose outcome is unknown.
const GENERATED_ID_LIFETIME_S: u32 = 3600;

pub(super) async fn run_write(
    mut command: Command,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let started_at = std::time::Instant::now();
    let client = connection.connect_client().await.inspect_err(|error| {
        if let Some(error @ Error::Refused(_)) = error.downcast_ref()
            && connection.json
        {
            note_output_error(print_json_outcome(&command, &Err(error.clone())));
        }
    })?;
    if command.request_id.is_empty() {
        command.request_id = client.create_request_id(GENERATED_ID_LIFETIME_S);
    }
    install_signal_report(create_signal_report(&command, connection.json));
    // The reply, unlike the library's error for an expired or mismatched ID, has the key's version.
    let outcome = client
        .execute_after(Request::Write(command.clone()), started_at.elapsed())
        .await
        .map(|reply| match reply {
            Reply::Write(result) => result,
            _ => unreachable!("the client checks the reply's variant"),
        });
    claim_stdout();
    if connection.json {
        note_output_error(print_json_outcome(&command, &outcome));
    }
    let result = match outcome {
        Err(error @ Error::Unknown { .. }) => {
            let request_id = format_request_id(&command.request_id);
            let message = format!("{error}; retry or resolve request ID {request_id}");
            return Err(ExitStatus::Unknown.into_error(message));
        }
        outcome => outcome?,
    };
    let status = match result.status {
        WriteStatus::IdExpired => ExitStatus::IdExpired,
        WriteStatus::IdMismatch => ExitStatus::Usage,
        status => ExitStatus::from_check(status == WriteStatus::Applied),
    };
    if !connection.json {
        let message = describe_result(&command, &result);
        match status {
            ExitStatus::Success => note_output_error(print_line(message)),
            _ => print_diagnostic(message),
        }
    }
    Ok(status)
}

fn create_signal_report(command: &Command, is_json: bool) -> SignalReport {
    let message = "terminated by a signal".into();
    let error = Error::Unknown { request_id: command.request_id.clone(), message };
    let request_id = format_request_id(&command.request_id);
    let stderr = format!("error: {error}; retry or resolve request ID {request_id}\n");
    let stdout = match is_json {
        true => format_json(&create_json_outcome(command, &Err(error))) + "\n",
        false => String::new(),
    };
    SignalReport { stdout, stderr }
}

/// Returns `request_id` as the command line reads it: verbatim if it is printable, and otherwise with its option.
fn format_request_id(request_id: &[u8]) -> String {
    match str::from_utf8(request_id) {
        Ok(text) if !text.contains('\n') && escape_control_characters(text) == text => text.into(),
        _ => {
            let text: String = request_id.iter().map(|byte| format!("%{byte:02X}")).collect();
            format!("{text} --request-id-encoding percent")
        }
    }
}

fn print_json_outcome(command: &Command, outcome: &Result<WriteResult, Error>) -> io::Result<()> {
    print_json(&create_json_outcome(command, outcome))
}

fn create_json_outcome(command: &Command, outcome: &Result<WriteResult, Error>) -> Value {
    let mut object = match outcome {
        Ok(result) => json!({
            "status": get_status_name(result.status),
            "version": result.version,
            "was_present": result.was_present,
            "counter": result.counter,
        }),
        Err(Error::Refused(refusal)) => json!({"status": "refused", "error": refusal.message}),
        Err(Error::Unknown { message, .. }) => json!({"status": "unknown", "error": message}),
        Err(error) => json!({"status": "unknown", "error": error.to_string()}),
    };
    insert_bytes(&mut object, "key", Some(&command.key));
    insert_bytes(&mut object, "request_id", Some(&command.request_id));
    object
}

fn get_status_name(status: WriteStatus) -> &'static str {
    match status {
        WriteStatus::Applied => "applied",
        WriteStatus::ConditionFailed => "condition_failed",
        WriteStatus::NotFound => "not_found",
        WriteStatus::OutOfBounds => "out_of_bounds",
        WriteStatus::NotAnInteger => "not_an_integer",
        WriteStatus::Overflow => "overflow",
        WriteStatus::Cancelled => "cancelled",
        WriteStatus::IdExpired => "id_expired",
        WriteStatus::IdMismatch => "id_mismatch",
        WriteStatus::KeyIsHold => "key_is_hold",
        WriteStatus::HoldMismatch => "hold_mismatch",
        WriteStatus::HoldConfirmed => "hold_confirmed",
        WriteStatus::HoldReleased => "hold_released",
        WriteStatus::HoldExpired => "hold_expired",
    }
}

fn describe_result(command: &Command, result: &WriteResult) -> String {
    let (key, id) = (escape_bytes(&command.key), format_request_id(&command.request_id));
    let (version, counter) = (result.version, result.counter.unwrap_or_default());
    match result.status {
        WriteStatus::Applied if result.counter.is_some() => counter.to_string(),
        WriteStatus::Applied => format!("OK (version {version})"),
        WriteStatus::ConditionFailed => {
            let state = if result.was_present { "present" } else { "absent" };
            format!("condition failed: {key} is {state}, at version {version}")
        }
        WriteStatus::NotFound => format!("not found: {key} (version {version})"),
        WriteStatus::OutOfBounds => match command.operation {
            Operation::Add { delta: delta @ ..0, min: Some(0), max: None, if_present: true } => {
                format!("sold out: {key} has {counter} left, {} requested", delta.unsigned_abs())
            }
            _ => format!("out of bounds: {key} stays at {counter}"),
        },
        WriteStatus::NotAnInteger => format!("not an integer: {key} is not a 64-bit counter"),
        WriteStatus::Overflow => format!("overflow: the new value of {key} exceeds 64 bits"),
        WriteStatus::Cancelled => format!("cancelled: request ID {id} never takes effect on {key}"),
        WriteStatus::IdExpired => format!(
            "expired: the outcome of request ID {id} is unknown; if it is new, check the clocks"
        ),
        WriteStatus::KeyIsHold => format!("key is a hold: confirm or release {key} first"),
        WriteStatus::HoldMismatch => format!("hold mismatch: {key} is not the hold with this ID"),
        WriteStatus::HoldConfirmed => format!("already confirmed: the hold {key} has ended"),
        WriteStatus::HoldReleased => format!("already released: the hold {key} has ended"),
        WriteStatus::HoldExpired => format!("hold expired: the units of {key} have returned"),
        WriteStatus::IdMismatch => {
            format!("mismatch: request ID {id} was used for another operation on {key}")
        }
    }
}

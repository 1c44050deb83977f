//! Translates write commands to operations, and their results to replies.

use bytes::Bytes;
use epochkv_kv::{
    Condition, Expiry, ExpiryCondition, LifetimeOperation, Operation, WriteResult, WriteStatus,
};

use super::arguments::{CommandError, Keyword, parse_integer_argument};
use super::catalog::{ONLY_IFEQ, ONLY_INTEGERS};
use super::expiry::{ExpiryOption, TimeFormat, parse_expiry_condition};
use super::reads::ReadCommand;
use super::reply::Reply;

/// A command that changes one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteCommand {
    Set,
    SetIfAbsent,
    SetWithExpiry(TimeFormat),
    GetAndSet,
    GetAndDelete,
    GetWithExpiry,
    Expire(TimeFormat),
    Persist,
    DeleteIfEqual,
    DeleteWithCondition,
    Increment,
    Decrement,
    IncrementWithBounds,
}

/// How a [`WriteResult`] is presented.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFormat {
    /// `OK` if the write was applied, or else null.
    Status,
    /// The value before the write.
    PreviousValue,
    /// 1 if the write was applied, or else 0.
    Count,
    /// The new counter value.
    Counter,
    /// The counter value, and `delta` if it was applied or else 0.
    CounterAndDelta { delta: i64 },
    /// Every field of the result, for `RESOLVE`.
    Fields,
}

type ParsedWrite = Result<(Operation, WriteFormat), CommandError>;

impl WriteCommand {
    /// Parses the arguments after the key of the command that is called `name`. The caller has checked its arity.
    pub fn parse(self, name: &str, arguments: &[Bytes]) -> ParsedWrite {
        let create_delete = |condition| Ok((Operation::Delete { condition }, WriteFormat::Count));
        match self {
            Self::Set => parse_set(&arguments[0], &arguments[1..]),
            Self::SetIfAbsent => Ok((
                create_put(&arguments[0], Condition::Absent, false, Expiry::Never),
                WriteFormat::Count,
            )),
            Self::SetWithExpiry(format) => {
                let expiry = format.parse_expiry(&arguments[0], name, 1)?;
                Ok((
                    create_put(&arguments[1], Condition::Always, false, expiry),
                    WriteFormat::Status,
                ))
            }
            Self::GetAndSet => Ok((
                create_put(&arguments[0], Condition::Always, true, Expiry::Never),
                WriteFormat::PreviousValue,
            )),
            Self::GetAndDelete => {
                Ok(create_expiry_change(Expiry::from_unix_ms(0), ExpiryCondition::Always, true))
            }
            Self::GetWithExpiry => parse_get_with_expiry(arguments),
            Self::Expire(format) => {
                let condition = parse_expiry_condition(&arguments[1..])?;
                Ok(create_expiry_change(
                    format.parse_expiry(&arguments[0], name, i64::MIN)?,
                    condition,
                    false,
                ))
            }
            Self::Persist => {
                Ok(create_expiry_change(Expiry::Never, ExpiryCondition::HasDeadline, false))
            }
            Self::DeleteIfEqual => create_delete(Condition::ValueEquals(arguments[0].clone())),
            Self::DeleteWithCondition => create_delete(parse_delete_condition(arguments)?),
            Self::Increment => parse_counter_update(arguments, 1),
            Self::Decrement => parse_counter_update(arguments, -1),
            Self::IncrementWithBounds => parse_bounded_update(arguments),
        }
    }
}

fn create_put(
    value: &Bytes,
    condition: Condition,
    returns_previous: bool,
    expiry: Expiry,
) -> Operation {
    let value = value.clone();
    match expiry {
        Expiry::Never => Operation::Put { value, condition, returns_previous },
        _ => LifetimeOperation::Put { value, condition, returns_previous, expiry }.into(),
    }
}

fn create_expiry_change(
    expiry: Expiry,
    condition: ExpiryCondition,
    returns_previous: bool,
) -> (Operation, WriteFormat) {
    let format = if returns_previous { WriteFormat::PreviousValue } else { WriteFormat::Count };
    (LifetimeOperation::SetExpiry { expiry, condition, returns_previous }.into(), format)
}

fn parse_set(value: &Bytes, options: &[Bytes]) -> ParsedWrite {
    let (mut condition, mut returns_previous, mut expiry_option) =
        (Condition::Always, false, ExpiryOption::Missing);
    let mut options = options.iter();
    while let Some(option) = options.next() {
        let option = Keyword::from_option(option);
        match (option.as_str(), &condition) {
            ("get", _) => returns_previous = true,
            ("nx", Condition::Always | Condition::Absent) => condition = Condition::Absent,
            ("xx", Condition::Always | Condition::Present) => condition = Condition::Present,
            // Redis ignores the `IFEQ`.
            ("nx" | "xx", Condition::ValueEquals(_)) => {
                return Err(CommandError::Syntax.into_incompatibility());
            }
            ("ifeq", Condition::Always | Condition::ValueEquals(_)) => {
                let expected = options.next().ok_or(CommandError::Syntax)?;
                condition = Condition::ValueEquals(expected.clone());
            }
            ("ifne" | "ifdeq" | "ifdne", _) => return Err(option.to_unsupported_error(ONLY_IFEQ)),
            _ => expiry_option.read_option(&option, "keepttl", &mut options)?,
        }
    }
    let expiry = match expiry_option {
        ExpiryOption::Missing => Expiry::Never,
        ExpiryOption::Flag => Expiry::Keep,
        ExpiryOption::Time(format, text) => format.parse_expiry(text, "set", 1)?,
    };
    let format = if returns_previous { WriteFormat::PreviousValue } else { WriteFormat::Status };
    Ok((create_put(value, condition, returns_previous, expiry), format))
}

fn parse_getex_options(options: &[Bytes]) -> Result<ExpiryOption<'_>, CommandError> {
    let (mut options, mut expiry_option) = (options.iter(), ExpiryOption::Missing);
    while let Some(option) = options.next() {
        expiry_option.read_option(&Keyword::from_option(option), "persist", &mut options)?;
    }
    Ok(expiry_option)
}

/// Returns the read that answers a `GETEX` whose `options` have an invalid time. Redis checks that only if the key exists.
pub fn find_invalid_getex(options: &[Bytes]) -> Option<ReadCommand> {
    let ExpiryOption::Time(format, text) = parse_getex_options(options).ok()? else { return None };
    match format.parse_expiry(text, "getex", 1).err()? {
        CommandError::NotAnInteger(_) => Some(ReadCommand::InvalidGetex { is_integer: false }),
        CommandError::Invalid(_) => Some(ReadCommand::InvalidGetex { is_integer: true }),
        _ => None,
    }
}

/// Without options the operation is [`Operation::Get`].
fn parse_get_with_expiry(options: &[Bytes]) -> ParsedWrite {
    Ok(match parse_getex_options(options)? {
        ExpiryOption::Missing => (Operation::Get, WriteFormat::PreviousValue),
        ExpiryOption::Flag => {
            create_expiry_change(Expiry::Never, ExpiryCondition::HasDeadline, true)
        }
        // Redis checks the time only if the key exists.
        ExpiryOption::Time(format, text) => create_expiry_change(
            format.parse_expiry(text, "getex", 1).map_err(CommandError::into_incompatibility)?,
            ExpiryCondition::Always,
            true,
        ),
    })
}

fn parse_delete_condition(arguments: &[Bytes]) -> Result<Condition, CommandError> {
    let (option, expected) = match arguments {
        [] => return Ok(Condition::Always),
        [option, expected] => (Keyword::from_option(option), expected),
        _ => return Err(CommandError::ArgumentCount("delex")),
    };
    match option.as_str() {
        "ifeq" => Ok(Condition::ValueEquals(expected.clone())),
        "ifne" | "ifdeq" | "ifdne" => Err(option.to_unsupported_error(ONLY_IFEQ)),
        // Redis checks the condition only if the key exists.
        _ => Err(CommandError::Incompatible("Invalid condition. Use IFEQ".into())),
    }
}

fn parse_counter_update(arguments: &[Bytes], sign: i64) -> ParsedWrite {
    let amount = arguments.first().map_or(Ok(1), |text| parse_integer_argument(text, "value"))?;
    let delta = amount
        .checked_mul(sign)
        .ok_or_else(|| CommandError::Invalid("decrement would overflow".into()))?;
    Ok((Operation::Add { delta, min: None, max: None, if_present: false }, WriteFormat::Counter))
}

fn parse_bounded_update(options: &[Bytes]) -> ParsedWrite {
    let (mut delta, mut min, mut max) = (None, None, None);
    let mut options = options.iter();
    while let Some(option) = options.next() {
        let option = Keyword::from_option(option);
        let field = match option.as_str() {
            "byint" => &mut delta,
            "lbound" => &mut min,
            "ubound" => &mut max,
            "byfloat" | "saturate" => return Err(option.to_unsupported_error(ONLY_INTEGERS)),
            "ex" | "px" | "exat" | "pxat" | "persist" | "enx" => {
                return Err(option.to_unsupported_error("use MULTI, with EXPIRE after the update"));
            }
            _ => return Err(CommandError::Syntax),
        };
        let text = options.next().filter(|_| field.is_none()).ok_or(CommandError::Syntax)?;
        *field = Some(text);
    }
    let parse = |text: Option<&Bytes>, name| {
        text.map(|text| parse_integer_argument(text, name)).transpose()
    };
    let delta = parse(delta, "Increment")?.unwrap_or(1);
    let (min, max) = (parse(min, "LBOUND")?, parse(max, "UBOUND")?);
    if min.zip(max).is_some_and(|(min, max)| min > max) {
        return Err(CommandError::Invalid("LBOUND can't be greater than UBOUND".into()));
    }
    // Redis reports an overflow as an exceeded bound, with the current value.
    let min = min.or((delta < 0).then_some(i64::MIN));
    let max = max.or((delta > 0).then_some(i64::MAX));
    Ok((
        Operation::Add { delta, min, max, if_present: false },
        WriteFormat::CounterAndDelta { delta },
    ))
}

impl WriteFormat {
    /// Returns the reply for `result`.
    pub fn format_reply(self, result: WriteResult) -> Reply {
        if let Some(error) = find_status_error(result.status)
            && (self != Self::Fields
                || matches!(result.status, WriteStatus::IdExpired | WriteStatus::IdMismatch))
        {
            return error;
        }
        let is_applied = result.status == WriteStatus::Applied;
        let counter = result.counter.map_or(Reply::Null, Reply::Integer);
        match (self, result.status) {
            (Self::Fields, _) if result.is_script_conflict() => Reply::from_error(
                "UNKNOWN the ID is that of a script that ran again; send RESOLVE without other writes on the key",
            ),
            (Self::Fields, _) => match result.into_resolution() {
                Ok(result) => format_fields(result),
                Err(message) => Reply::from_error(format_args!("UNKNOWN {message}")),
            },
            (_, WriteStatus::NotAnInteger) => {
                Reply::from_error(CommandError::NotAnInteger("value"))
            }
            // A duplicate gets the result of an `INCREX`, which reports an overflow as an exceeded bound.
            (_, WriteStatus::Overflow) | (Self::Counter, WriteStatus::OutOfBounds) => {
                Reply::from_error("ERR increment or decrement would overflow")
            }
            (Self::Status, WriteStatus::Applied) => Reply::OK,
            (Self::Status, _) => Reply::Null,
            (Self::PreviousValue, _) => Reply::from_value(result.previous_value),
            (Self::Count, _) => Reply::Integer(is_applied.into()),
            (Self::Counter, _) => counter,
            (Self::CounterAndDelta { delta }, _) => {
                Reply::Array(vec![counter, Reply::Integer(if is_applied { delta } else { 0 })])
            }
        }
    }
}

/// Returns every field of `result`. That of a transaction has those of its operations on the key in `operations`.
fn format_fields(result: WriteResult) -> Reply {
    let mut operations = result.decode_operation_results();
    // The record has a repeated value only once.
    let values = operations.iter().flatten().flat_map(|result| &result.previous_value);
    if values.map(|value| value.len()).sum::<usize>() > epochkv_kv::MAX_TRANSACTION_RESULT_BYTES {
        operations.iter_mut().flatten().for_each(|result| result.previous_value = None);
    }
    let is_aborted = operations.is_some() && result.status != WriteStatus::Applied;
    let status = if is_aborted { "aborted" } else { get_status_name(result.status) };
    let counter = result.counter.filter(|_| operations.is_none());
    let mut fields = vec![
        ("status", Reply::from_text(status)),
        ("version", Reply::Integer(result.version as i64)),
        ("was_present", Reply::Integer(result.was_present.into())),
        ("counter", counter.map_or(Reply::Null, Reply::Integer)),
        (
            "previous_value",
            Reply::from_value(result.previous_value.filter(|_| operations.is_none())),
        ),
    ];
    fields.extend(operations.map(|results| {
        ("operations", Reply::Array(results.into_iter().map(format_fields).collect()))
    }));
    Reply::Map(fields)
}

/// Returns the error for a `status` that has the same reply for every command.
pub fn find_status_error(status: WriteStatus) -> Option<Reply> {
    Some(Reply::from_error(match status {
        WriteStatus::IdExpired => {
            "IDEXPIRED the request ID has expired: its outcome is unknown, and it never executes again"
        }
        WriteStatus::IdMismatch => {
            "IDMISMATCH the request ID was used for another operation on this key"
        }
        WriteStatus::KeyIsHold => {
            "WRONGTYPE the key is a hold, which only its confirmation, release or expiry changes"
        }
        WriteStatus::Cancelled => {
            "CANCELLED the request ID was cancelled; the write never executes"
        }
        _ => return None,
    }))
}

pub fn get_status_name(status: WriteStatus) -> &'static str {
    match status {
        WriteStatus::Applied => "applied",
        WriteStatus::ConditionFailed => "condition-failed",
        WriteStatus::NotFound => "not-found",
        WriteStatus::OutOfBounds => "out-of-bounds",
        WriteStatus::NotAnInteger => "not-an-integer",
        WriteStatus::Overflow => "overflow",
        WriteStatus::Cancelled => "cancelled",
        WriteStatus::IdExpired => "id-expired",
        WriteStatus::IdMismatch => "id-mismatch",
        WriteStatus::KeyIsHold => "key-is-hold",
        WriteStatus::HoldMismatch => "hold-mismatch",
        WriteStatus::HoldConfirmed => "hold-confirmed",
        WriteStatus::HoldReleased => "hold-released",
        WriteStatus::HoldExpired => "hold-expired",
    }
}

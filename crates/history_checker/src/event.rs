//! One attempt at an operation, as its client saw it.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A value, reduced to what the data model can distinguish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    /// The canonical decimal form of a signed 64-bit integer.
    Integer(i64),
    /// The hash of any other bytes.
    Hash(u64),
    /// The hold with this ID; see [`crate::Action::CreateHold`].
    Hold(u64),
}

impl Value {
    /// Reduces a stored value.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let digits = bytes.strip_prefix(b"-").unwrap_or(bytes);
        let is_canonical =
            bytes == b"0" || (digits.len() <= 19 && matches!(digits, [b'1'..=b'9', ..]));
        is_canonical
            .then(|| str::from_utf8(bytes).ok()?.parse().ok())
            .flatten()
            .map_or_else(|| Self::Hash(xxh3_64(bytes)), Self::Integer)
    }
}

/// Reduces a request ID to an [`Event::request_id`].
pub fn hash_request_id(request_id: &[u8]) -> u64 {
    xxh3_64(request_id)
}

/// The precondition of a put or a delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    /// Always holds.
    Always,
    /// The key has no value.
    Absent,
    /// The key has a value.
    Present,
    /// The key has this value.
    ValueEquals(Value),
    /// The key, present or absent, has this version.
    VersionEquals(u64),
}

/// What a client asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Reads the key, by a get or as part of a scan.
    Get,
    /// Stores a value.
    Put {
        /// The new value.
        value: Value,
        /// The precondition.
        condition: Condition,
        /// Whether the result carries the previous value.
        returns_previous: bool,
    },
    /// Removes the value.
    Delete {
        /// The precondition.
        condition: Condition,
    },
    /// Adds to a counter.
    Add {
        /// The amount to add.
        delta: i64,
        /// The lowest permitted new value.
        min: Option<i64>,
        /// The highest permitted new value.
        max: Option<i64>,
        /// Whether an absent key gives [`Status::NotFound`] instead of counting as 0.
        if_present: bool,
    },
    /// Returns the request ID's stored result, or else cancels the ID.
    Resolve,
    /// Raises the version of a present key, and keeps its value, as a change of its deadline does.
    Touch,
}

/// How an executed write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// The key changed.
    Applied,
    /// The precondition did not hold.
    ConditionFailed,
    /// The write needed a value and found none.
    NotFound,
    /// The new counter value would violate a bound.
    OutOfBounds,
    /// The value is no counter.
    NotAnInteger,
    /// The new counter value would not fit in 64 bits.
    Overflow,
    /// A resolve cancelled the request ID.
    Cancelled,
    /// The write executed earlier or never executes.
    IdExpired,
    /// The request ID belongs to another operation.
    IdMismatch,
    /// The key is a hold, which no plain write changes.
    KeyIsHold,
}

/// The answer to a write or a resolve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteResult {
    /// How the write ended.
    pub status: Status,
    /// The key's version after the write.
    pub version: u64,
    /// Whether the key had a value before the write.
    pub was_present: bool,
    /// For an add: the new value if applied, the current value if out of bounds.
    pub counter: Option<i64>,
    /// For a put with `returns_previous`: the value before the write.
    pub previous_value: Option<Value>,
}

/// What a client got back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// A get's result, or a scan's entry.
    Read {
        /// The value, if present.
        value: Option<Value>,
        /// The version.
        version: u64,
    },
    /// An entry of a scan that omits values.
    ScannedPresent {
        /// The version.
        version: u64,
    },
    /// A scan page covered the key and did not list it.
    ScannedAbsent,
    /// A write's or a resolve's result.
    Write(WriteResult),
    /// This attempt had no effect.
    Refused,
    /// No answer. A write may take effect at any time after its invocation, or never.
    Unknown,
}

/// One attempt, or several attempts that a client library merged into one call.
///
/// Event `a` precedes event `b` if `a.completed_us < b.invoked_us`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    /// Equal for the attempts of one request ID on one key; see [`hash_request_id`]. Ignored for reads.
    pub request_id: u64,
    /// The request.
    pub operation: Operation,
    /// The answer.
    pub outcome: Outcome,
    /// A time before the request was sent.
    pub invoked_us: u64,
    /// A time after the answer arrived. Ignored for [`Outcome::Unknown`].
    pub completed_us: u64,
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer(integer) => write!(formatter, "{integer}"),
            Self::Hash(hash) => write!(formatter, "#{hash:016x}"),
            Self::Hold(hold_id) => write!(formatter, "hold {hold_id:x}"),
        }
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Always => Ok(()),
            Self::Absent => write!(formatter, " if absent"),
            Self::Present => write!(formatter, " if present"),
            Self::ValueEquals(value) => write!(formatter, " if value is {value}"),
            Self::VersionEquals(version) => write!(formatter, " if version is {version}"),
        }
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Get => write!(formatter, "get"),
            Self::Put { value, condition, .. } => write!(formatter, "put {value}{condition}"),
            Self::Delete { condition } => write!(formatter, "delete{condition}"),
            Self::Add { delta, min, max, if_present } => {
                write!(formatter, "add {delta}")?;
                write_optional(formatter, " min ", min)?;
                write_optional(formatter, " max ", max)?;
                formatter.write_str(if if_present { " if present" } else { "" })
            }
            Self::Resolve => write!(formatter, "resolve"),
            Self::Touch => write!(formatter, "touch"),
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Read { value: Some(value), version } => {
                write!(formatter, "{value} at version {version}")
            }
            Self::Read { value: None, version } => write!(formatter, "absent at version {version}"),
            Self::ScannedPresent { version } => write!(formatter, "present at version {version}"),
            Self::ScannedAbsent => write!(formatter, "not in the scan page"),
            Self::Write(result) => {
                let presence = if result.was_present { "present" } else { "absent" };
                write!(
                    formatter,
                    "{:?} at version {}, was {presence}",
                    result.status, result.version
                )?;
                write_optional(formatter, ", counter ", result.counter)?;
                write_optional(formatter, ", previous value ", result.previous_value)
            }
            Self::Refused => write!(formatter, "refused"),
            Self::Unknown => write!(formatter, "unknown"),
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{} us, ", self.invoked_us)?;
        match self.outcome {
            Outcome::Unknown => write!(formatter, "never] ")?,
            _ => write!(formatter, "{} us] ", self.completed_us)?,
        }
        write!(formatter, "{}", self.operation)?;
        if self.operation != Operation::Get {
            write!(formatter, " (request {:x})", self.request_id)?;
        }
        write!(formatter, " -> {}", self.outcome)
    }
}

fn write_optional(
    formatter: &mut fmt::Formatter<'_>,
    label: &str,
    value: Option<impl fmt::Display>,
) -> fmt::Result {
    value.map_or(Ok(()), |value| write!(formatter, "{label}{value}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_canonical_decimals_are_integers() {
        for integer in [0, 7, -7, i64::MAX, i64::MIN] {
            assert_eq!(Value::from_bytes(integer.to_string().as_bytes()), Value::Integer(integer));
        }
        for text in ["", "-", "-0", "+1", "01", "1 ", "1.0", "9223372036854775808"] {
            assert!(matches!(Value::from_bytes(text.as_bytes()), Value::Hash(_)), "{text:?}");
        }
    }
}

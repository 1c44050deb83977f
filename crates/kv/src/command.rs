//! The operations of the data model and their results.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Lifetime, LifetimeOperation, RemovalStep, RestoredRecord};

/// The largest key, in bytes.
pub const MAX_KEY_SIZE: usize = 4096;
/// The largest value, in bytes.
pub const MAX_VALUE_SIZE: usize = 1 << 20;
/// The largest request ID, in bytes.
pub const MAX_REQUEST_ID_SIZE: usize = 128;

/// One write on one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    /// The key.
    pub key: Bytes,
    /// The ID that makes a retry take effect at most once. Its scope is the key.
    pub request_id: Bytes,
    /// The change.
    pub operation: Operation,
}

/// An operation on one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Stores a value, and removes the deadline.
    Put {
        /// The new value.
        value: Bytes,
        /// The precondition.
        condition: Condition,
        /// Whether the result carries the value that the key had before.
        returns_previous: bool,
    },
    /// Removes the value. On an absent key it changes nothing and gives [`WriteStatus::NotFound`].
    Delete {
        /// The precondition.
        condition: Condition,
    },
    /// Adds to a signed 64-bit decimal counter. An absent key counts as 0, and a deadline stays.
    Add {
        /// The amount to add.
        delta: i64,
        /// The lowest permitted new value.
        min: Option<i64>,
        /// The highest permitted new value.
        max: Option<i64>,
        /// Whether an absent key gives [`WriteStatus::NotFound`].
        if_present: bool,
    },
    /// Returns the request ID's stored result, or else cancels the ID.
    Resolve,
    /// Replays one record of a backup; see [`BackupItem::into_command`](crate::BackupItem::into_command).
    Restore(Box<RestoredRecord>),
    /// The removal of cluster version 2, which only old logs and nodes hold. Its cutoff depends on when it executes, so a
    /// node refuses new ones.
    RemoveRequestIds {
        /// The first key whose records stay; `None` for no upper bound.
        end: Option<Bytes>,
        /// Younger records stay.
        min_age_s: u32,
    },
    /// Requests one step of a removal of request records.
    Removal(Box<RemovalStep>),
    /// Since cluster version 5, among other operations: reads the value into [`WriteResult::previous_value`].
    Get,
    /// Since cluster version 5, among other operations: evaluates a condition, and changes nothing.
    Check {
        /// The condition.
        condition: Condition,
    },
    /// Since cluster version 5, as the first step of a batch: gives `Applied`, and stores no record, unless the request ID
    /// is cancelled or expired. So a resolve of that ID always cancels it, and the batch executes no step after that.
    Guard,
    /// Since cluster version 5: an operation with a deadline, or on a hold.
    Lifetime(Box<LifetimeOperation>),
}

impl Operation {
    /// Returns whether this is a get or a check.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Get | Self::Check { .. })
            || self.find_lifetime_operation().is_some_and(LifetimeOperation::is_read)
    }

    /// Returns whether the result has the key's value.
    pub fn returns_value(&self) -> bool {
        matches!(self, Self::Get | Self::Put { returns_previous: true, .. })
            || self.find_lifetime_operation().is_some_and(LifetimeOperation::returns_value)
    }

    /// Returns whether this is a get, check, put, delete or add, or a [`LifetimeOperation`].
    pub fn is_key_operation(&self) -> bool {
        self.is_read()
            || matches!(
                self,
                Self::Put { .. } | Self::Delete { .. } | Self::Add { .. } | Self::Lifetime(_)
            )
    }
}

/// A precondition, evaluated when the command executes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Always holds.
    Always,
    /// The key has no value.
    Absent,
    /// The key has a value.
    Present,
    /// The key has this value.
    ValueEquals(Bytes),
    /// The key, present or absent, has this version.
    VersionEquals(u64),
}

/// How an executed command ended. Only `Applied` changes the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriteStatus {
    /// The key changed, and its version rose by 1; or a get or check succeeded.
    Applied,
    /// The precondition did not hold.
    ConditionFailed,
    /// A delete whose precondition held, or an add with `if_present`, found no value.
    NotFound,
    /// The new counter value would be outside `min` or `max`.
    OutOfBounds,
    /// The value is not a signed 64-bit decimal integer.
    NotAnInteger,
    /// The new counter value would not fit in 64 bits, and no bound excludes it.
    Overflow,
    /// A resolve cancelled the request ID before the write executed.
    Cancelled,
    /// The request ID has expired, or an operator may have removed it: its outcome is unknown, and it never executes again.
    IdExpired,
    /// The request ID was used for another operation on this key.
    IdMismatch,
    /// Since cluster version 5, like the following ones: the key is a hold, which only the operations of holds change.
    KeyIsHold,
    /// The key is present, and is not the hold with this ID.
    HoldMismatch,
    /// A confirmation has ended the hold.
    HoldConfirmed,
    /// A release has ended the hold.
    HoldReleased,
    /// The hold has expired.
    HoldExpired,
}

/// The result of an executed command. A duplicate gets the original result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteResult {
    /// How the command ended.
    pub status: WriteStatus,
    /// The key's version after the command.
    pub version: u64,
    /// Whether the key had a value before the command.
    pub was_present: bool,
    /// For an add: the new value if applied, the current value if out of bounds. See also [`Self::has_hold_marker`].
    pub counter: Option<i64>,
    /// For a get, or a put with `returns_previous`: the value before the command.
    pub previous_value: Option<Bytes>,
}

/// The state of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ReadResult {
    /// The value, if present.
    pub value: Option<Bytes>,
    /// The version, also of an absent key.
    pub version: u64,
    /// Since cluster version 5: the deadline, and whether the key is a hold.
    #[serde(default, skip_serializing_if = "Lifetime::is_unlimited")]
    pub lifetime: Lifetime,
}

/// The binary form of a [`ReadResult`]. The first two variants have the bytes of cluster version 1, where an `Option`
/// preceded the version.
#[derive(Serialize, Deserialize)]
enum EncodedReadResult<Value> {
    Absent(u64),
    Present(Value, u64),
    WithLifetime(Option<Value>, u64, Lifetime),
}

impl ReadResult {
    /// Removes the legs from the value of a hold, as every answer to a client does.
    #[inline]
    pub fn hide_hold_value(&mut self) {
        if let Some(value) = self.value.as_mut().filter(|_| self.lifetime.is_hold()) {
            value.truncate(crate::Hold::strip_legs(value).len());
        }
    }

    /// Returns the state of a key without a deadline.
    pub fn new(value: Option<Bytes>, version: u64) -> Self {
        Self { value, version, lifetime: Lifetime::Unlimited }
    }
}

impl Serialize for ReadResult {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let encoded = match (self.value.as_ref(), self.lifetime) {
            (None, Lifetime::Unlimited) => EncodedReadResult::Absent(self.version),
            (Some(value), Lifetime::Unlimited) => EncodedReadResult::Present(value, self.version),
            (value, lifetime) => EncodedReadResult::WithLifetime(value, self.version, lifetime),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ReadResult {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        Ok(match EncodedReadResult::deserialize(deserializer)? {
            EncodedReadResult::Absent(version) => Self::new(None, version),
            EncodedReadResult::Present(value, version) => Self::new(Some(value), version),
            EncodedReadResult::WithLifetime(value, version, lifetime) => {
                Self { value, version, lifetime }
            }
        })
    }
}

/// A request for the present keys of an interval, in byte order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// The lowest key; empty for no lower bound.
    pub start: Bytes,
    /// The first key after the interval; `None` for no upper bound.
    pub end: Option<Bytes>,
    /// The largest entry count of the page. A page may be shorter, or empty, and still have a `next_start`.
    pub limit: u32,
    /// Whether the entries have empty values.
    pub omits_values: bool,
}

/// One present key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanEntry {
    /// The key.
    pub key: Bytes,
    /// The value.
    pub value: Bytes,
    /// The version.
    pub version: u64,
}

/// One page of a [`Scan`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPage {
    /// The entries, in key order.
    pub entries: Vec<ScanEntry>,
    /// The `start` of the next page; `None` after the last page.
    pub next_start: Option<Bytes>,
}

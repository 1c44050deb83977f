//! Deadlines and holds. They need cluster version 5.
//!
//! A key's [`Lifetime`] is a part of its record. No command reads a clock: the node that takes a request converts its
//! duration into a deadline, and a key stays present until a logged command deletes it.

mod deadline_time;
mod evaluation;
mod hold;
mod measured_ends;
mod operation;
mod receipt;

use serde::{Deserialize, Serialize};

pub use deadline_time::{ClockStep, DeadlineTime};
pub(crate) use evaluation::evaluate_lifetime_operation;
pub use evaluation::hash_hold_id;
pub use hold::{Hold, HoldAction, HoldLeg, HoldRequest, HoldResult, MAX_HOLD_LEG_COUNT};
pub use measured_ends::{MeasuredDeadlines, MeasuredEnds, MeasurementSummary};
pub use operation::{ExpiryCondition, LifetimeOperation};
pub use receipt::ReceiptKind;

use crate::{InvalidCommand, WriteResult, WriteStatus};

/// The longest duration and the latest Unix time of an [`Expiry`], in milliseconds. A deadline then fits in a JSON number.
pub const MAX_EXPIRY_MS: u64 = 1 << 52;

/// When a key expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deadline {
    /// The Unix time.
    pub unix_ms: u64,
    /// The duration that was granted.
    pub ttl_ms: u64,
}

impl Deadline {
    /// Returns the remaining time at the Unix time `now_ms`. It is never above `ttl_ms`. An overdue key has 1, because
    /// clients take 0 for a key that the next command will not find.
    pub fn get_remaining_ms(self, now_ms: u64) -> u64 {
        self.unix_ms.saturating_sub(now_ms).min(self.ttl_ms).max(1)
    }
}

/// How a hold has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HoldEnd {
    /// Its units stay taken.
    Confirmed,
    /// A client has returned its units.
    Released,
    /// The timer has returned its units.
    Expired,
}

impl From<HoldEnd> for WriteStatus {
    fn from(end: HoldEnd) -> Self {
        match end {
            HoldEnd::Confirmed => Self::HoldConfirmed,
            HoldEnd::Released => Self::HoldReleased,
            HoldEnd::Expired => Self::HoldExpired,
        }
    }
}

/// What a key record has beside its value and version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lifetime {
    /// The key is absent, or present without a deadline.
    #[default]
    Unlimited,
    /// The key is present, and is deleted after the deadline.
    Expiring(Deadline),
    /// The key's value is an encoded [`Hold`]. Only the operations of holds change it.
    Hold(Deadline),
    /// The key is absent, and was a hold. A write or the purge of the tombstone removes this.
    EndedHold {
        /// The winner among confirmation, release and expiry.
        end: HoldEnd,
        /// The hash of the hold's ID.
        id_hash: u64,
    },
}

impl Lifetime {
    /// Returns the deadline of a present key.
    #[inline]
    pub fn find_deadline(self) -> Option<Deadline> {
        match self {
            Self::Expiring(deadline) | Self::Hold(deadline) => Some(deadline),
            Self::Unlimited | Self::EndedHold { .. } => None,
        }
    }

    /// Returns whether the key is a hold that has not ended.
    #[inline]
    pub fn is_hold(self) -> bool {
        matches!(self, Self::Hold(_))
    }

    /// Returns whether this is [`Self::Unlimited`].
    #[inline]
    pub fn is_unlimited(&self) -> bool {
        matches!(self, Self::Unlimited)
    }

    /// Returns whether a key may have this lifetime.
    pub(crate) fn is_valid(self, has_value: bool) -> bool {
        self.is_unlimited() || self.find_deadline().is_some() == has_value
    }
}

impl WriteResult {
    /// Returns the key's lifetime, if this is the result of [`LifetimeOperation::GetLifetime`].
    pub fn decode_lifetime(&self) -> Option<Lifetime> {
        postcard::from_bytes(self.previous_value.as_deref()?).ok()
    }

    /// Returns whether the key is a hold, if this is the result of a get in a read-only transaction. Since cluster version 6,
    /// such a result has a `counter` beside its value.
    pub fn has_hold_marker(&self) -> bool {
        self.counter.is_some() && self.previous_value.is_some()
    }

    /// Sets what [`Self::has_hold_marker`] reads.
    pub fn mark_hold(&mut self) {
        self.counter = Some(0);
    }
}

/// The Unix milliseconds between which a node takes the present time to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeBounds {
    /// A deadline up to this time has passed.
    pub earliest_ms: u64,
    /// A duration starts at this time, and a reply counts the remaining time from it.
    pub latest_ms: u64,
}

/// The deadline that a write gives to its key. One that has passed when the request arrives deletes the key at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expiry {
    /// No deadline.
    Never,
    /// The deadline that the key has.
    Keep,
    /// From [`Self::from_ttl_ms`]. The node sets `unix_ms`.
    Relative(Deadline),
    /// From [`Self::from_unix_ms`]. The node sets `ttl_ms`.
    Absolute(Deadline),
}

impl Expiry {
    /// Returns the deadline `ttl_ms` after the request arrives at a node.
    pub fn from_ttl_ms(ttl_ms: u64) -> Self {
        Self::Relative(Deadline { unix_ms: 0, ttl_ms })
    }

    /// Returns the deadline at the Unix time `unix_ms`.
    pub fn from_unix_ms(unix_ms: u64) -> Self {
        Self::Absolute(Deadline { unix_ms, ttl_ms: 0 })
    }

    /// Sets the field of the deadline that the client has not given.
    pub fn assign_time(&mut self, now: TimeBounds) {
        match self {
            Self::Relative(Deadline { unix_ms, ttl_ms }) => {
                *unix_ms = now.latest_ms.saturating_add(*ttl_ms)
            }
            Self::Absolute(Deadline { unix_ms, ttl_ms }) => {
                *ttl_ms = unix_ms.saturating_sub(now.earliest_ms)
            }
            Self::Never | Self::Keep => {}
        }
    }

    /// Returns the deadline of a key that had the deadline `current`.
    fn resolve_deadline(self, current: Option<Deadline>) -> Option<Deadline> {
        match self {
            Self::Never => None,
            Self::Keep => current,
            Self::Relative(deadline) | Self::Absolute(deadline) => Some(deadline),
        }
    }

    fn validate_range(self) -> Result<(), InvalidCommand> {
        match self {
            Self::Relative(Deadline { ttl_ms: time_ms, .. })
            | Self::Absolute(Deadline { unix_ms: time_ms, .. })
                if time_ms > MAX_EXPIRY_MS =>
            {
                Err(InvalidCommand::ExpiryTime(time_ms))
            }
            _ => Ok(()),
        }
    }
}

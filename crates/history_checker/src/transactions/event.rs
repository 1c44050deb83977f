//! One attempt at a transaction, as its client saw it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::history::serialize_key;
use crate::{Condition, Operation, Outcome, Value};

/// What one operation of a transaction asks for.
///
/// A `hold_id` is the creating request ID, reduced by [`crate::hash_request_id`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    /// A get, put, delete or add.
    Plain(Operation),
    /// Fails unless the condition holds.
    Check(Condition),
    /// Creates a hold on an absent key. Its units are the negative adds of the same transaction.
    CreateHold {
        /// The hold.
        hold_id: u64,
        /// The time after the invocation for which the hold must not expire, on the recorder's clock.
        ttl_us: u64,
    },
    /// Moves a hold's deadline, unless that is later already.
    ExtendHold {
        /// The hold.
        hold_id: u64,
        /// As in [`Self::CreateHold`].
        ttl_us: u64,
    },
    /// Deletes the hold with this ID, and keeps its units.
    ConfirmHold(u64),
    /// Deletes the hold with this ID. The checker adds the operations that return its units.
    ReleaseHold(u64),
    /// A put or an [`Operation::Touch`] that also decides the key's deadline. A plain put removes it, and an add keeps it.
    WithExpiry(Operation, Expiry),
    /// Fails unless the key has a deadline, as every hold has.
    CheckDeadline,
    /// Deletes a key whose deadline is this time. The checker adds it for each deadline, so it is never recorded.
    Expire(u64),
}

/// The deadline that a write gives to its key, in microseconds of the recorder's clock. The key must not expire before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expiry {
    /// No deadline.
    Never,
    /// The deadline that the key has.
    Keep,
    /// This long after the first invocation.
    After(u64),
    /// This time.
    At(u64),
}

/// What a reply says about one operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepResult {
    /// Nothing.
    Unreported,
    /// It succeeded, or would have in an aborted transaction.
    Succeeded,
    /// It failed.
    Failed,
    /// Its single-key result: [`Outcome::Read`] or [`Outcome::Write`].
    Exact(Outcome),
    /// A release found its hold, and aborted because the counter of the leg with this index would overflow.
    LegOverflow(u32),
}

/// One operation of a transaction, and its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step<'a> {
    /// The key.
    #[serde(serialize_with = "serialize_key")]
    pub key: &'a [u8],
    /// The request.
    pub action: Action,
    /// Whether its failure aborts the transaction.
    pub is_required: bool,
    /// The answer.
    pub result: StepResult,
}

/// What a client learned about a whole transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionStatus {
    /// Every required operation succeeded.
    Applied,
    /// A required operation failed, and nothing changed.
    Aborted,
    /// A resolve cancelled the request ID.
    Cancelled,
    /// The transaction executed earlier or never executes.
    IdExpired,
    /// The request ID belongs to other operations.
    IdMismatch,
    /// This attempt had no effect.
    Refused,
    /// No answer. The transaction may take effect at any time after its invocation, or never.
    Unknown,
}

/// The call that a [`TransactionEvent`] records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// A transaction or its retry. A read of several keys is a transaction of gets.
    Execute,
    /// A resolve through any key. The event repeats the steps of the transaction.
    Resolve,
    /// One key of the snapshot with this ID; see [`crate::History::record_snapshot`].
    Snapshot(u32),
}

/// One attempt, or several attempts that a client library merged into one call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionEvent<'a> {
    /// The kind of call.
    pub call: Call,
    /// See [`crate::hash_request_id`]. Without one, each event is a transaction of its own.
    pub request_id: Option<u64>,
    /// The operations, in order.
    #[serde(borrow)]
    pub steps: Vec<Step<'a>>,
    /// The answer.
    pub status: TransactionStatus,
    /// A time before the request was sent.
    pub invoked_us: u64,
    /// A time after the answer arrived. Ignored for [`TransactionStatus::Unknown`].
    pub completed_us: u64,
}

impl Action {
    /// Returns the single-key operation with the same effect. That of a check is a get.
    pub(crate) fn to_operation(self) -> Operation {
        let create_put = |hold_id, condition| Operation::Put {
            value: Value::Hold(hold_id),
            condition,
            returns_previous: false,
        };
        let require_hold = |hold_id| Condition::ValueEquals(Value::Hold(hold_id));
        match self {
            Self::Plain(Operation::Resolve) | Self::Check(_) | Self::CheckDeadline => {
                Operation::Get
            }
            Self::Plain(operation) | Self::WithExpiry(operation, _) => operation,
            Self::Expire(_) => Operation::Delete { condition: Condition::Always },
            Self::CreateHold { hold_id, .. } => create_put(hold_id, Condition::Absent),
            Self::ExtendHold { hold_id, .. } => create_put(hold_id, require_hold(hold_id)),
            Self::ConfirmHold(hold_id) | Self::ReleaseHold(hold_id) => {
                Operation::Delete { condition: require_hold(hold_id) }
            }
        }
    }
}

impl StepResult {
    /// Returns whether the operation succeeded, if that is known.
    pub(crate) fn get_success(self) -> Option<bool> {
        match self {
            Self::Unreported => None,
            Self::Failed => Some(false),
            Self::Exact(Outcome::Write(result)) => Some(result.status == crate::Status::Applied),
            Self::Succeeded | Self::Exact(_) | Self::LegOverflow(_) => Some(true),
        }
    }

    pub(crate) fn is_leg_overflow(self) -> bool {
        matches!(self, Self::LegOverflow(_))
    }
}

impl fmt::Display for Step<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.action {
            Action::Plain(operation) => write!(formatter, "{operation}")?,
            Action::Check(condition) => write!(formatter, "check{condition}")?,
            action => write!(formatter, "{action:?}")?,
        }
        match self.result {
            StepResult::Exact(outcome) => write!(formatter, " -> {outcome}"),
            result => write!(formatter, " -> {result:?}"),
        }
    }
}

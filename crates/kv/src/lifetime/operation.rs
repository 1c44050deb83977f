//! The operations that set, read or end the lifetime of a key.

use bytes::Bytes;
use epochkv_types::KeySet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ClockStep, Expiry, TimeBounds};
use crate::request_id::find_case_variants;
use crate::validation::{get_condition_size, validate_request_id_size};
use crate::{Condition, InvalidCommand, Operation};

/// It separates these fingerprints from those of the other operations.
const FINGERPRINT_SEED: u64 = 14;

/// A precondition on the deadline of a key. A key without a deadline counts as having the latest one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExpiryCondition {
    /// Always holds.
    Always,
    /// The key has no deadline (`NX`).
    NoDeadline,
    /// The key has a deadline (`XX`, `PERSIST`).
    HasDeadline,
    /// The new deadline is later than the key's (`GT`, `XX GT`).
    Later,
    /// The new deadline is earlier than the key's (`LT`).
    Earlier,
    /// The key has a deadline, and the new one is earlier (`XX LT`).
    HasDeadlineAndEarlier,
}

/// The content of [`Operation::Lifetime`]. Its postcard encoding is part of the disk format.
///
/// An operation on a hold that names its ID fails with `HoldConfirmed`, `HoldReleased` or `HoldExpired` if that hold has
/// ended, with `HoldMismatch` if the key has another value, and otherwise with `NotFound`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LifetimeOperation {
    /// Like [`Operation::Put`], which removes the key's deadline.
    Put {
        /// The new value.
        value: Bytes,
        /// The precondition.
        condition: Condition,
        /// Whether the result carries the value that the key had before.
        returns_previous: bool,
        /// The new deadline.
        expiry: Expiry,
    },
    /// Sets or removes the deadline, and raises the version. An absent key gives `NotFound`.
    SetExpiry {
        /// The new deadline.
        expiry: Expiry,
        /// The precondition.
        condition: ExpiryCondition,
        /// Whether the result carries the key's value.
        returns_previous: bool,
    },
    /// Among other operations: reads what [`WriteResult::decode_lifetime`](crate::WriteResult::decode_lifetime) returns.
    GetLifetime,
    /// Like an unconditional [`Operation::Delete`], but gives `Applied` on an absent key. So it fails only on a hold.
    DeleteIfPresent,
    /// Ends a hold, and keeps its units taken. It succeeds also after the deadline, if it precedes the expiry.
    ConfirmHold {
        /// The request ID that has created the hold.
        hold_id: Bytes,
    },
    /// Moves the deadline of a hold, unless that is later already.
    ExtendHold {
        /// The request ID that has created the hold.
        hold_id: Bytes,
        /// The new deadline.
        expiry: Expiry,
    },
    /// Only in the node's own transaction, which takes the units: creates an absent key as a hold.
    CreateHold {
        /// The encoded [`Hold`](crate::Hold).
        value: Bytes,
        /// The deadline.
        expiry: Expiry,
    },
    /// Only as the first operation of the node's own transaction, which returns the units: ends a hold.
    ReturnHold {
        /// The request ID that has created the hold.
        hold_id: Bytes,
        /// The hash of the hold whose units the transaction returns. With `None` it returns none, and cannot succeed.
        value_hash: Option<u64>,
        /// For an expiry: the deadline that has passed. Another one gives `ConditionFailed`.
        passed_ms: Option<u64>,
    },
    /// Only from the node's timer: deletes a key that is no hold. It is idempotent, so a command stores no request record.
    Expire {
        /// The deadline that has passed. Another one, or none, gives `ConditionFailed`.
        passed_ms: u64,
    },
    /// Only as a key's first operation in the commit of a Redis script: changes nothing, and stores `receipt` in the request
    /// record. Its result has `receipt` in `previous_value`, and `was_present` is false.
    StoreReceipt {
        /// The hash of the script and its arguments. It alone identifies the transaction, because a retry runs the script
        /// on a later state, and so has other operations.
        call_hash: u64,
        /// The prefix of a [`ReceiptKind`](crate::ReceiptKind), and what a retry needs to repeat the reply.
        receipt: Bytes,
    },
    /// Only from the node's timer: moves a deadline that precedes the end of its duration. The version stays, because the
    /// writer may hold it for a compare-and-swap. It is idempotent, so a command stores no request record.
    CorrectDeadline {
        /// The stored deadline. Another one, or none, gives `ConditionFailed`.
        early_ms: u64,
        /// The new deadline.
        corrected_ms: u64,
    },
    /// Since cluster version 6, in place of [`Self::StoreReceipt`]: does the same if the key has `version`. Otherwise it gives
    /// `ConditionFailed`, with what [`WriteResult::decode_conflicting_state`](crate::WriteResult::decode_conflicting_state) returns.
    ///
    /// A part that starts with it stores no request record if its transaction aborts, so the next run can use the same ID.
    /// A duplicate of that transaction aborts too, because no version returns.
    ValidateRead {
        /// The version on which the script has run.
        version: u64,
        /// As for `StoreReceipt`, and with the same fingerprint.
        call_hash: u64,
        /// As for `StoreReceipt`.
        receipt: Bytes,
    },
    /// Since cluster version 6, in a transaction that writes: like [`Self::GetLifetime`], and with the same fingerprint. Its
    /// result also has a `counter`, which tells a resolve that `previous_value` is no value of the key.
    GetMarkedLifetime,
    /// Since cluster version 6, for a token with prefixes: `operation`, unless the hold has a leg outside `allowed_keys`,
    /// which gives `HoldMismatch`. It has the fingerprint of `operation`.
    OnCoveredHold {
        /// A `ConfirmHold` or an `ExtendHold`.
        operation: Box<Self>,
        /// The keys of the token.
        allowed_keys: KeySet,
    },
    /// Since cluster version 6, on each leg of a release: adds to a counter, and leaves any other key as it is. It fails
    /// only with `Overflow`.
    ReturnUnits {
        /// The units of the leg.
        amount: u32,
    },
    /// Since cluster version 6: `operation`, on the key's deadline in the time after `steps`. It has the fingerprint of
    /// `operation`.
    AfterClockSteps {
        /// An operation that compares the end of a new duration with the key's deadline.
        operation: Box<Self>,
        /// The steps that have not settled on the node that has taken the request.
        steps: Vec<ClockStep>,
    },
}

impl From<LifetimeOperation> for Operation {
    fn from(operation: LifetimeOperation) -> Self {
        Self::Lifetime(Box::new(operation))
    }
}

impl Operation {
    /// Returns the content of [`Self::Lifetime`].
    #[inline]
    pub fn find_lifetime_operation(&self) -> Option<&LifetimeOperation> {
        if let Self::Lifetime(operation) = self { Some(operation) } else { None }
    }

    /// Makes the confirmation or extension of a hold fail if that has a leg outside `allowed_keys`. The result needs
    /// cluster version 6.
    pub fn restrict_legs(&mut self, allowed_keys: &KeySet) {
        use LifetimeOperation::{ConfirmHold, ExtendHold, OnCoveredHold};
        if let Self::Lifetime(operation) = self
            && matches!(**operation, ConfirmHold { .. } | ExtendHold { .. })
        {
            **operation =
                OnCoveredHold { operation: operation.clone(), allowed_keys: allowed_keys.clone() };
        }
    }

    /// Makes an operation that compares a new duration with the key's deadline convert that by `steps`. Returns whether it
    /// has changed the operation, which then needs cluster version 6.
    pub fn apply_clock_steps(&mut self, steps: &[ClockStep]) -> bool {
        let compares_duration = self.compares_duration();
        let Self::Lifetime(operation) = self else { return false };
        let is_affected = !steps.is_empty()
            && (compares_duration
                || matches!(operation.get_unrestricted(), LifetimeOperation::ExtendHold { .. }));
        if is_affected {
            let steps = steps.to_vec();
            **operation =
                LifetimeOperation::AfterClockSteps { operation: operation.clone(), steps };
        }
        is_affected
    }

    /// Converts the UUID in the hold ID of a confirmation, an extension or a release to upper or lower case. That changes
    /// only the fingerprint. Returns whether the ID has changed.
    pub fn convert_hold_id_case(&mut self, is_uppercase: bool) -> bool {
        let Self::Lifetime(operation) = self else { return false };
        let Some(hold_id) = operation.find_hold_id_mut() else { return false };
        let Some(variants) = find_case_variants(hold_id) else { return false };
        let converted = Bytes::copy_from_slice(&variants[usize::from(is_uppercase)]);
        std::mem::replace(hold_id, converted) != *hold_id
    }

    /// Returns whether this is the expiry of a key or of a hold, or the correction of a deadline.
    pub fn is_expiry(&self) -> bool {
        use LifetimeOperation::{CorrectDeadline, Expire, ReturnHold};
        matches!(
            self.find_lifetime_operation(),
            Some(CorrectDeadline { .. } | Expire { .. } | ReturnHold { passed_ms: Some(_), .. })
        )
    }

    /// Returns whether the result depends on how the end of a new duration compares with the key's deadline.
    pub fn compares_duration(&self) -> bool {
        use ExpiryCondition::{Earlier, HasDeadlineAndEarlier, Later};
        matches!(
            self.find_lifetime_operation(),
            Some(LifetimeOperation::SetExpiry {
                expiry: Expiry::Relative(_),
                condition: Later | Earlier | HasDeadlineAndEarlier,
                ..
            })
        )
    }

    /// Returns the relative or absolute deadline, which needs [`Expiry::assign_time`].
    #[inline]
    pub fn find_timed_expiry_mut(&mut self) -> Option<&mut Expiry> {
        let Self::Lifetime(operation) = self else { return None };
        (operation.find_expiry_mut())
            .filter(|expiry| matches!(expiry, Expiry::Relative(_) | Expiry::Absolute(_)))
    }
}

impl LifetimeOperation {
    /// Returns the content of [`Self::OnCoveredHold`] and [`Self::AfterClockSteps`], or else this operation.
    pub fn get_unrestricted(&self) -> &Self {
        match self {
            Self::OnCoveredHold { operation, .. } | Self::AfterClockSteps { operation, .. } => {
                operation.get_unrestricted()
            }
            _ => self,
        }
    }

    /// Returns whether this operation applies to a hold.
    pub(crate) fn needs_hold_value(&self) -> bool {
        matches!(
            self.get_unrestricted(),
            Self::ConfirmHold { .. }
                | Self::ExtendHold { .. }
                | Self::ReturnHold { .. }
                | Self::CorrectDeadline { .. }
        )
    }

    /// Returns whether this operation never changes the key.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::GetLifetime | Self::GetMarkedLifetime)
    }

    /// Returns whether a transaction that starts with this operation has only its fingerprint, because a retry cannot
    /// repeat the others. That of a release cannot read the legs of the hold that it has ended.
    pub(crate) fn identifies_transaction(&self) -> bool {
        matches!(
            self,
            Self::ReturnHold { .. } | Self::StoreReceipt { .. } | Self::ValidateRead { .. }
        )
    }

    /// Returns whether the result has a `previous_value`.
    pub fn returns_value(&self) -> bool {
        matches!(
            self.get_unrestricted(),
            Self::GetLifetime
                | Self::GetMarkedLifetime
                | Self::StoreReceipt { .. }
                | Self::ValidateRead { .. }
                | Self::Put { returns_previous: true, .. }
                | Self::SetExpiry { returns_previous: true, .. }
        )
    }

    /// Returns whether the operation stores a new value, or a request record with a value.
    pub(crate) fn may_grow_data(&self) -> bool {
        matches!(
            self.get_unrestricted(),
            Self::Put { .. }
                | Self::CreateHold { .. }
                | Self::StoreReceipt { .. }
                | Self::SetExpiry { returns_previous: true, .. }
        ) || matches!(self, Self::ValidateRead { receipt, .. } if !receipt.is_empty())
    }

    /// Returns the hold ID that a client has given.
    fn find_hold_id_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::ConfirmHold { hold_id }
            | Self::ExtendHold { hold_id, .. }
            | Self::ReturnHold { hold_id, passed_ms: None, .. } => Some(hold_id),
            Self::OnCoveredHold { operation, .. } | Self::AfterClockSteps { operation, .. } => {
                operation.find_hold_id_mut()
            }
            _ => None,
        }
    }

    fn find_expiry_mut(&mut self) -> Option<&mut Expiry> {
        match self {
            Self::Put { expiry, .. }
            | Self::SetExpiry { expiry, .. }
            | Self::ExtendHold { expiry, .. }
            | Self::CreateHold { expiry, .. } => Some(expiry),
            Self::OnCoveredHold { operation, .. } | Self::AfterClockSteps { operation, .. } => {
                operation.find_expiry_mut()
            }
            _ => None,
        }
    }

    /// Returns the hash of what the client has given. It omits what the node adds, which differs between attempts.
    pub(crate) fn compute_fingerprint(&self) -> u64 {
        let mut operation = self.get_unrestricted().clone();
        if let Some(expiry) = operation.find_expiry_mut() {
            expiry.assign_time(TimeBounds { earliest_ms: 0, latest_ms: 0 });
        }
        match &mut operation {
            Self::ReturnHold { value_hash, .. } => *value_hash = None,
            Self::StoreReceipt { receipt, .. } => receipt.clear(),
            Self::GetMarkedLifetime => operation = Self::GetLifetime,
            &mut Self::ValidateRead { call_hash, .. } => {
                operation = Self::StoreReceipt { call_hash, receipt: Bytes::new() }
            }
            _ => {}
        }
        let bytes =
            postcard::to_extend(&operation, Vec::new()).expect("encoding to a Vec cannot fail");
        xxh3_64_with_seed(&bytes, FINGERPRINT_SEED)
    }

    /// Returns the sizes of the stored value and of the compared value, 0 for none.
    pub(crate) fn get_value_sizes(&self) -> [usize; 2] {
        match self {
            Self::Put { value, condition, .. } => [value.len(), get_condition_size(condition)],
            Self::CreateHold { value, .. }
            | Self::StoreReceipt { receipt: value, .. }
            | Self::ValidateRead { receipt: value, .. } => [value.len(), 0],
            Self::ConfirmHold { hold_id }
            | Self::ExtendHold { hold_id, .. }
            | Self::ReturnHold { hold_id, .. } => [0, hold_id.len()],
            Self::OnCoveredHold { operation, allowed_keys } => {
                [allowed_keys.get_size(), operation.get_value_sizes()[1]]
            }
            Self::AfterClockSteps { operation, .. } => operation.get_value_sizes(),
            Self::SetExpiry { .. }
            | Self::ReturnUnits { .. }
            | Self::GetLifetime
            | Self::GetMarkedLifetime
            | Self::DeleteIfPresent
            | Self::CorrectDeadline { .. }
            | Self::Expire { .. } => [0, 0],
        }
    }

    pub(crate) fn validate_arguments(&self) -> Result<(), InvalidCommand> {
        if let Self::ConfirmHold { hold_id }
        | Self::ExtendHold { hold_id, .. }
        | Self::ReturnHold { hold_id, .. } = self
        {
            validate_request_id_size(hold_id)
                .map_err(|_| InvalidCommand::HoldIdSize(hold_id.len()))?;
        }
        match self {
            Self::Put { expiry, .. } | Self::SetExpiry { expiry, .. } => expiry.validate_range(),
            Self::CreateHold { expiry, .. } | Self::ExtendHold { expiry, .. } => match expiry {
                Expiry::Relative(deadline) if deadline.ttl_ms > 0 => expiry.validate_range(),
                _ => Err(InvalidCommand::HoldDuration),
            },
            Self::OnCoveredHold { operation, .. } | Self::AfterClockSteps { operation, .. } => {
                operation.validate_arguments()
            }
            _ => Ok(()),
        }
    }
}

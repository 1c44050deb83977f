//! Holds: their requests, their stored value, and the transactions that take and return their units.

use bytes::Bytes;
use epochkv_types::KeySet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Deadline, Expiry, LifetimeOperation};
use crate::validation::validate_request_id_size;
use crate::{
    InvalidCommand, MAX_TRANSACTION_OPERATION_COUNT, Operation, ReadResult, Transaction,
    TransactionOperation, WriteStatus, normalize_request_id, validate_key,
};

/// The most legs in a hold.
pub const MAX_HOLD_LEG_COUNT: usize = MAX_TRANSACTION_OPERATION_COUNT - 1;

/// The units that a hold takes from one counter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldLeg {
    /// The counter.
    pub key: Bytes,
    /// The count of units, at least 1.
    pub amount: u32,
}

/// The value of a key that is a hold. Its postcard encoding is part of the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The request ID that has created it, with a UUID in lower case.
    pub hold_id: Bytes,
    /// The units, in the order of the request.
    pub legs: Vec<HoldLeg>,
}

/// A request on the hold `key`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldRequest {
    /// The hold's name.
    pub key: Bytes,
    /// The ID that makes a retry take effect at most once. `Create` makes it the hold's ID, and `Show` ignores it.
    pub request_id: Bytes,
    /// The change.
    pub action: HoldAction,
}

/// What a [`HoldRequest`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldAction {
    /// Takes the units from all counters or from none, and creates the key.
    Create {
        /// The units.
        legs: Vec<HoldLeg>,
        /// The duration after which they return.
        ttl_ms: u64,
    },
    /// Ends the hold, and keeps its units taken.
    Confirm {
        /// The hold's ID.
        hold_id: Bytes,
    },
    /// Ends the hold, and returns its units.
    Release {
        /// The hold's ID.
        hold_id: Bytes,
    },
    /// Makes the hold last for at least `ttl_ms` from now.
    Extend {
        /// The hold's ID.
        hold_id: Bytes,
        /// The duration.
        ttl_ms: u64,
    },
    /// Reads the hold.
    Show,
}

/// The answer to a [`HoldRequest`]. A retry of a change gets the same one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldResult {
    /// `Applied`, a status of the request ID, or the cause of the failure:
    ///
    /// - of `Create`: `KeyIsHold` or `ConditionFailed` if the key exists, and otherwise the status of the failed leg;
    /// - of the others: `HoldConfirmed`, `HoldReleased` or `HoldExpired` if the hold has ended, `HoldMismatch` if the key has
    ///   another value, and otherwise `NotFound`. A `Release` can also give `Overflow`.
    pub status: WriteStatus,
    /// The index of the first leg that has failed a `Create`, or whose counter a `Release` would overflow.
    pub failed_leg_index: Option<u32>,
    /// What a successful `Show` has read.
    pub hold: Option<(Hold, Deadline)>,
}

impl From<WriteStatus> for HoldResult {
    fn from(status: WriteStatus) -> Self {
        Self { status, failed_leg_index: None, hold: None }
    }
}

impl HoldRequest {
    /// Returns the total size of the keys and IDs, in bytes.
    pub fn get_size(&self) -> usize {
        let action_size = match &self.action {
            HoldAction::Create { legs, .. } => legs.iter().map(|leg| leg.key.len()).sum(),
            HoldAction::Confirm { hold_id }
            | HoldAction::Release { hold_id }
            | HoldAction::Extend { hold_id, .. } => hold_id.len(),
            HoldAction::Show => 0,
        };
        self.key.len() + self.request_id.len() + action_size
    }

    /// Checks what the validation of the request's command or transaction does not.
    pub fn validate_arguments(&self) -> Result<(), InvalidCommand> {
        validate_key(&self.key)?;
        let HoldAction::Create { legs, ttl_ms } = &self.action else { return Ok(()) };
        validate_request_id_size(&self.request_id)?;
        let expiry = Expiry::from_ttl_ms(*ttl_ms);
        LifetimeOperation::CreateHold { value: Bytes::new(), expiry }.validate_arguments()?;
        if !(1..=MAX_HOLD_LEG_COUNT).contains(&legs.len()) {
            return Err(InvalidCommand::HoldLegCount(legs.len()));
        }
        legs.iter().try_for_each(|leg| validate_key(&leg.key))?;
        match legs.iter().position(|leg| leg.amount == 0 || leg.key == self.key) {
            Some(index) => Err(InvalidCommand::HoldLeg { index }),
            None => Ok(()),
        }
    }
}

impl Hold {
    /// Returns the hold that a key with `state` is, and its deadline.
    pub fn from_state(state: &ReadResult) -> Option<(Self, Deadline)> {
        let deadline = state.lifetime.find_deadline().filter(|_| state.lifetime.is_hold())?;
        Some((postcard::from_bytes(state.value.as_deref()?).ok()?, deadline))
    }

    /// Returns the start of a hold's `value`, which has its ID.
    pub(crate) fn strip_legs(value: &[u8]) -> &[u8] {
        let legs_size = postcard::take_from_bytes::<&[u8]>(value).map_or(0, |(_, legs)| legs.len());
        &value[..value.len() - legs_size]
    }

    /// Returns the ID in the `value` of a hold, which may lack its legs.
    pub fn find_encoded_id(value: &[u8]) -> Option<&[u8]> {
        Some(postcard::take_from_bytes(value).ok()?.0)
    }

    /// Returns whether `keys` has the counter of every leg.
    pub fn has_only_legs_in(&self, keys: &KeySet) -> bool {
        self.legs.iter().all(|leg| keys.contains(&leg.key))
    }

    /// Makes a `release` from [`Self::create_returning_transaction`] fail if a counter would overflow. The result needs
    /// cluster version 6.
    pub fn require_returns(release: &mut Transaction) {
        for item in &mut release.operations {
            if let Operation::Add { delta, .. } = item.operation {
                let amount = delta.try_into().expect("the delta is the amount of a leg");
                item.operation = LifetimeOperation::ReturnUnits { amount }.into();
                item.is_required = true;
            }
        }
    }

    fn encode_value(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::new()).expect("encoding to a Vec cannot fail")
    }

    /// Returns the transaction that creates the hold `key`. The operation of each leg follows that of `key`.
    pub fn create_taking_transaction(
        key: Bytes,
        request_id: Bytes,
        legs: Vec<HoldLeg>,
        ttl_ms: u64,
    ) -> Transaction {
        let hold = Self { hold_id: normalize_request_id(&request_id), legs };
        let (value, expiry) = (hold.encode_value().into(), Expiry::from_ttl_ms(ttl_ms));
        let operation = LifetimeOperation::CreateHold { value, expiry };
        create_transaction(key, request_id, operation, hold.legs, false)
    }

    /// Returns the transaction that releases the hold `hold_id`, or expires it at `passed_ms`. `hold` is what a read of `key`
    /// has found. If that is not this hold, the transaction only gives the result of an earlier attempt, or the cause of
    /// the failure.
    pub fn create_returning_transaction(
        key: Bytes,
        request_id: Bytes,
        hold_id: Bytes,
        hold: Option<Self>,
        passed_ms: Option<u64>,
    ) -> Transaction {
        let hold = hold.filter(|hold| hold.hold_id == normalize_request_id(&hold_id));
        let value_hash = hold.as_ref().map(|hold| xxh3_64(&hold.encode_value()));
        let operation = LifetimeOperation::ReturnHold { hold_id, value_hash, passed_ms };
        create_transaction(key, request_id, operation, hold.map_or(vec![], |hold| hold.legs), true)
    }
}

/// A return is not required on a leg, so that a deleted counter does not keep the units of the others.
fn create_transaction(
    key: Bytes,
    request_id: Bytes,
    operation: LifetimeOperation,
    legs: Vec<HoldLeg>,
    is_return: bool,
) -> Transaction {
    let create_addition = |HoldLeg { key, amount }| {
        let amount = i64::from(amount);
        let (delta, min) = if is_return { (amount, None) } else { (-amount, Some(0)) };
        let operation = Operation::Add { delta, min, max: None, if_present: true };
        TransactionOperation { key, operation, is_required: !is_return }
    };
    let first = TransactionOperation { key, operation: operation.into(), is_required: true };
    let operations = [first].into_iter().chain(legs.into_iter().map(create_addition)).collect();
    Transaction { request_id, operations, returns_values: false }
}

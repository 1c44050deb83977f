//! Counts an origin's transactions by key, and finds those that form chains.
//!
//! A key decides all its parts without an exchange if it already knows their other votes. So a transaction adds a step to a
//! chain only if its vote may wait on one key, and another transaction's vote waits for its outcome on a different key.
//!
//! Both waits must have the same [`WaitCause`]. The origin does not know a counter's value, and would otherwise limit
//! bookings that are far from their bounds, as soon as they check a common key or their cancellations have a bound.

use std::collections::hash_map::Entry;

use epochkv_kv::{Condition, LifetimeOperation, Operation, Transaction};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::contention::is_bounded_addition;

pub(super) type KeyHash = u64;

/// Why a vote may need the outcomes of earlier parts.
#[derive(Clone, Copy, Debug)]
enum WaitCause {
    Condition,
    LowerBound,
    UpperBound,
}

/// By [`WaitCause`].
type CauseFlags = [bool; CAUSE_COUNT];
const CAUSE_COUNT: usize = 3;

/// Returns whether the vote on a required `operation` needs the key's exact state, whatever that is.
fn is_conditional(operation: &Operation) -> bool {
    match operation {
        Operation::Put { condition, .. } => *condition != Condition::Always,
        Operation::Add { .. } | Operation::Get => false,
        _ => !matches!(
            operation.find_lifetime_operation(),
            Some(
                LifetimeOperation::Put { condition: Condition::Always, .. }
                    | LifetimeOperation::DeleteIfPresent
                    | LifetimeOperation::ReturnUnits { .. }
            )
        ),
    }
}

fn find_wait_cause(operation: &Operation) -> Option<WaitCause> {
    match operation {
        Operation::Add { .. } if !is_bounded_addition(operation) => None,
        Operation::Add { delta: 1.., .. } => Some(WaitCause::UpperBound),
        Operation::Add { .. } => Some(WaitCause::LowerBound),
        _ => is_conditional(operation).then_some(WaitCause::Condition),
    }
}

/// Returns whether an undecided `operation` prolongs the waits with `cause`. Additions toward a bound do not: the key
/// decides them in groups, and at once after it has reached the bound.
fn prolongs_wait(operation: &Operation, cause: WaitCause) -> bool {
    match (cause, operation) {
        (WaitCause::Condition, _) => true,
        (WaitCause::LowerBound, Operation::Add { delta, .. }) => *delta > 0,
        (WaitCause::UpperBound, Operation::Add { delta, .. }) => *delta < 0,
        _ => !operation.is_read(),
    }
}

/// What one transaction does on one key.
#[derive(Debug, Default)]
pub(super) struct ChargedKey {
    pub hash: KeyHash,
    /// Why its own vote may wait.
    waits: CauseFlags,
    /// Which waits of later parts it prolongs.
    prolonged_waits: CauseFlags,
    /// Whether the key has refused one of its parts.
    was_refused: bool,
    /// Whether it continues a chain through this key. That does not change while an attempt is in flight.
    pub is_in_chain: bool,
}

impl ChargedKey {
    /// Returns whether the key's limit covers the transaction, depending on whether the key `has_refused` any part.
    pub fn is_covered(&self, has_refused: bool) -> bool {
        self.is_in_chain
            || self.waits[WaitCause::Condition as usize]
            || (has_refused && (self.was_refused || self.waits.contains(&true)))
    }
}

/// The keys of one writing transaction.
#[derive(Debug, Default)]
pub(super) struct KeyCharge {
    keys: SmallVec<[ChargedKey; 4]>,
    /// Whether the last attempt counts on `keys`.
    is_in_flight: bool,
    /// The longest delay of a vote of that attempt.
    vote_delay_ms: u16,
}

impl KeyCharge {
    fn from_transaction(transaction: &Transaction) -> Self {
        let mut charge = Self::default();
        let is_read_only = transaction.is_read_only();
        for item in transaction.operations.iter().filter(|_| !is_read_only) {
            let key = charge.get_key_mut(xxh3_64(&item.key));
            if let Some(cause) = find_wait_cause(&item.operation).filter(|_| item.is_required) {
                key.waits[cause as usize] = true;
            }
            for cause in [WaitCause::Condition, WaitCause::LowerBound, WaitCause::UpperBound] {
                key.prolonged_waits[cause as usize] |= prolongs_wait(&item.operation, cause);
            }
        }
        charge
    }

    fn get_key_mut(&mut self, hash: KeyHash) -> &mut ChargedKey {
        let index = self.keys.iter().position(|key| key.hash == hash).unwrap_or_else(|| {
            self.keys.push(ChargedKey { hash, ..ChargedKey::default() });
            self.keys.len() - 1
        });
        &mut self.keys[index]
    }

    /// Iterates over the keys whose limits may cover the transaction.
    pub fn iter_keys(&self) -> impl Iterator<Item = &ChargedKey> {
        self.keys.iter().filter(|key| key.is_covered(true))
    }

    /// Notes that the key `hash` has refused a part. No attempt may be in flight.
    pub fn record_refusal(&mut self, hash: KeyHash) {
        self.get_key_mut(hash).was_refused = true;
    }

    pub fn record_vote_delay(&mut self, delay_ms: u16) {
        self.vote_delay_ms = self.vote_delay_ms.max(delay_ms);
    }

    pub fn get_vote_delay_ms(&self) -> u16 {
        self.vote_delay_ms
    }
}

/// The transactions of this origin on one key.
#[derive(Debug, Default, PartialEq, Eq)]
struct KeyLoad {
    /// By [`WaitCause`], the pending transactions whose vote may wait. Those without an attempt count, so that the first
    /// transactions of a burst do not pass as independent.
    waiter_counts: [i32; CAUSE_COUNT],
    /// The attempts in flight that a limit covers, before and after the key has refused a part.
    attempt_counts: [i32; 2],
}

#[derive(Debug, Default)]
pub(super) struct KeyLoads {
    /// None is empty.
    loads: FxHashMap<KeyHash, KeyLoad>,
}

impl KeyLoads {
    pub fn get_count(&self) -> usize {
        self.loads.len()
    }

    /// Returns the count of the attempts in flight on the key `hash` for which [`ChargedKey::is_covered`] holds.
    pub fn get_attempt_count(&self, hash: KeyHash, has_refused: bool) -> usize {
        self.loads
            .get(&hash)
            .map_or(0, |load| load.attempt_counts[usize::from(has_refused)] as usize)
    }

    fn update_load(&mut self, hash: KeyHash, update: impl FnOnce(&mut KeyLoad)) {
        match self.loads.entry(hash) {
            Entry::Vacant(entry) => update(entry.insert(KeyLoad::default())),
            Entry::Occupied(mut entry) => {
                update(entry.get_mut());
                if *entry.get() == KeyLoad::default() {
                    entry.remove();
                }
            }
        }
    }

    fn count_waiters(&mut self, charge: &KeyCharge, change: i32) {
        for key in charge.keys.iter().filter(|key| key.waits.contains(&true)) {
            self.update_load(key.hash, |load| {
                add_to_counts(&mut load.waiter_counts, key.waits, change)
            });
        }
    }

    fn count_attempt(&mut self, charge: &KeyCharge, change: i32) {
        for key in charge.iter_keys() {
            let flags = [false, true].map(|has_refused| key.is_covered(has_refused));
            self.update_load(key.hash, |load| {
                add_to_counts(&mut load.attempt_counts, flags, change)
            });
        }
    }

    pub fn add_transaction(&mut self, transaction: &Transaction) -> KeyCharge {
        let charge = KeyCharge::from_transaction(transaction);
        self.count_waiters(&charge, 1);
        charge
    }

    pub fn remove_transaction(&mut self, charge: &KeyCharge) {
        self.count_waiters(charge, -1);
    }

    pub fn add_attempt(&mut self, charge: &mut KeyCharge) {
        (charge.is_in_flight, charge.vote_delay_ms) = (true, 0);
        self.count_attempt(charge, 1);
    }

    /// Returns whether `charge` had an attempt in flight.
    pub fn remove_attempt(&mut self, charge: &mut KeyCharge) -> bool {
        let was_in_flight = std::mem::take(&mut charge.is_in_flight);
        if was_in_flight {
            self.count_attempt(charge, -1);
        }
        was_in_flight
    }

    /// Sets [`ChargedKey::is_in_chain`] in `charge`, which must have no attempt in flight.
    pub fn mark_chain_keys(&self, charge: &mut KeyCharge) {
        let find_other_waiters = |key: &ChargedKey| -> CauseFlags {
            let counts =
                self.loads.get(&key.hash).map_or_else(Default::default, |load| load.waiter_counts);
            std::array::from_fn(|cause| counts[cause] > i32::from(key.waits[cause]))
        };
        let other_waiters =
            SmallVec::<[_; 16]>::from_iter(charge.keys.iter().map(find_other_waiters));
        charge.keys.iter_mut().for_each(|key| key.is_in_chain = false);
        for cause in 0..CAUSE_COUNT {
            let is_linked = |key: &ChargedKey, waiters: &CauseFlags| {
                waiters[cause] && (key.waits[cause] || key.prolonged_waits[cause])
            };
            let keys = charge.keys.iter().zip(&other_waiters);
            let linked = keys.filter(|(key, waiters)| is_linked(key, waiters)).map(|(key, _)| key);
            if linked.clone().count() > 1
                && linked.clone().any(|key| key.waits[cause])
                && linked.clone().any(|key| key.prolonged_waits[cause])
            {
                for (key, waiters) in charge.keys.iter_mut().zip(&other_waiters) {
                    key.is_in_chain |= is_linked(key, waiters);
                }
            }
        }
    }

    pub fn release_memory(&mut self) {
        self.loads.shrink_to(4 * self.loads.len());
    }
}

fn add_to_counts<const N: usize>(counts: &mut [i32; N], flags: [bool; N], change: i32) {
    counts.iter_mut().zip(flags).for_each(|(count, is_set)| *count += change * i32::from(is_set));
}

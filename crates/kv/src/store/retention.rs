//! How long a range keeps its request records, and the changes of that.
//!
//! Replicas execute the commands of different keys in different orders, and a change concerns every key. So a command
//! only requests it, which affects no result, and it takes effect at a closing.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Store;
use super::expired_intervals::{ExpiredIntervals, Interval, MAX_INTERVAL_COUNT};
use super::id_removal::{MAX_EXAMINED_RECORD_COUNT, is_removable};
use crate::ExpiredIdSet;
use crate::records::{RequestRecord, get_stamp_s};
use crate::request_id::{DEFAULT_LIFETIME_S, EncodedId, GENERATED_LIFETIME_S, NO_EXPIRY};

/// How long after a genesis the first interval starts. It is below the lifetime of generated IDs, and clocks that were
/// wrong at the genesis and are corrected within this time leave no interval in the future.
const GENESIS_MARGIN_S: u32 = 55;
/// How long cluster version 1 could take writes after a jump, before their stamps showed it.
pub(super) const STAMP_MARGIN_S: u32 = 15;

/// A change of the expired intervals, with the Unix time `now_s` that the range's coordinator trusts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpiryChange {
    /// The [`Self::Realign`] of cluster version 2. It adds the horizon's advance until the closing to `now_s`, which
    /// expires IDs early if the horizon jumps meanwhile.
    RealignWithHorizon {
        /// The time.
        now_s: u32,
        /// The start of the new interval.
        start_s: u32,
        /// The start of a further, empty interval.
        unreached_s: Option<u32>,
    },
    /// Lets new IDs work in a range whose horizon cluster version 1 has moved into the future.
    Reopen {
        /// The time.
        now_s: u32,
    },
    /// Lets expiry follow clocks that have jumped, without expiring the times that they skipped.
    Realign {
        /// The time.
        now_s: u32,
        /// The start of the new interval, which ends at `now_s` at the closing.
        start_s: u32,
        /// The expiry of a record that no interval is about to reach. An empty interval starts there.
        unreached_s: Option<u32>,
    },
    /// Since cluster version 4: a [`Self::Reopen`] that keeps every time from `used_from_s` on expired. A key's stamp shows
    /// only its last write, so the stamps alone miss times at which IDs were used.
    ReopenBefore {
        /// The time.
        now_s: u32,
        /// The earliest time that the fast clocks showed.
        used_from_s: u32,
    },
    /// Since cluster version 4: gives up the IDs that expire at future times which only wrong clocks have shown.
    Abandon {
        /// The first of the times.
        start_s: u32,
        /// The first time after them.
        end_s: u32,
    },
}

/// A removal of cluster version 2, of the long-lived request records of the keys from `start` until before `end`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RemovalByAge {
    pub start: Bytes,
    pub end: Option<Bytes>,
    /// Records with this stamp or a later one stay.
    pub before_s: u32,
    /// The table key at which the next step starts; empty for the first step.
    pub cursor: Bytes,
}

impl RemovalByAge {
    fn contains_record(&self, id: EncodedId, key: &[u8], record: &[u8]) -> bool {
        is_removable(id, || RequestRecord::decode_stored(record).status)
            && get_stamp_s(record) < self.before_s
            && (id.expiry_s == NO_EXPIRY || id.get_created_s() < self.before_s)
            && *key >= self.start[..]
            && self.end.as_ref().is_none_or(|end| *key < end[..])
    }
}

/// The IDs that cluster version 1 may have forgotten before their time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ForgottenIds {
    created_before_s: u32,
    expiry_before_s: u32,
}

/// What waits for a closing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Requested {
    /// The latest change, with the horizon at its `now_s`. The commands that set it are totally ordered.
    change: Option<(ExpiryChange, u32)>,
    /// The highest expiry floor of a restore.
    floor_s: Option<u32>,
    removals: BTreeSet<RemovalByAge>,
    /// The time after the last command whose horizon was far in the future.
    rejected_until_s: u32,
}

/// The default is the state of every range of cluster version 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Retention {
    pub intervals: ExpiredIntervals,
    forgotten: ForgottenIds,
    /// Whether the intervals are known not to come from wrong clocks of cluster version 1.
    is_confirmed: bool,
    requested: Box<Requested>,
}

impl Retention {
    /// Returns the encoding, or `None` for the state of cluster version 1, whose snapshots and digests must not change.
    pub fn encode_changes(&self) -> Option<Vec<u8>> {
        (*self != Self::default())
            .then(|| postcard::to_extend(self, Vec::new()).expect("encoding to a Vec cannot fail"))
    }

    /// Returns whether `id` must not execute in a command with `horizon_s`, whatever the clocks say.
    #[inline]
    pub fn has_given_up(&self, id: EncodedId, horizon_s: u32) -> bool {
        self.intervals.contains_expiry(id.expiry_s, horizon_s)
            || (id.expiry_s < self.forgotten.expiry_before_s
                && id.get_created_s() < self.forgotten.created_before_s)
    }

    /// Notes a command that its origin stamped with `time_s`, so that an ID which it reports as expired stays so after
    /// an [`ExpiryChange::Reopen`].
    pub fn record_rejection(&mut self, time_s: u32, horizon_s: u32) {
        if time_s > 0 && is_far_ahead(horizon_s, time_s) {
            self.requested.rejected_until_s = self.requested.rejected_until_s.max(time_s + 2);
        }
    }

    pub fn request_removal(&mut self, removal: RemovalByAge) {
        self.requested.removals.insert(removal);
    }

    /// Returns whether an [`ExpiryChange::Reopen`] can still be requested, or waits for a closing.
    fn is_reopenable(&self) -> bool {
        !self.is_confirmed
            || matches!(
                self.requested.change,
                Some((ExpiryChange::Reopen { .. } | ExpiryChange::ReopenBefore { .. }, _))
            )
    }

    pub fn has_reopened(&self) -> bool {
        self.forgotten != ForgottenIds::default()
    }

    pub fn has_removals_by_age(&self) -> bool {
        !self.requested.removals.is_empty()
    }

    /// Requests that every expiry before `floor_s` is given up. Returns whether that holds already.
    pub fn request_floor(&mut self, floor_s: u32, horizon_s: u32) -> bool {
        let covers_floor =
            |interval: &Interval| interval.start_s == 0 && interval.get_end_s(horizon_s) >= floor_s;
        let is_active = self.intervals.get_intervals().iter().any(covers_floor);
        if !is_active {
            self.requested.floor_s = self.requested.floor_s.max(Some(floor_s));
        }
        is_active
    }
}

/// Returns whether `horizon_s` is so far ahead of `time_s` that every ID of the default lifetime has expired.
fn is_far_ahead(horizon_s: u32, time_s: u32) -> bool {
    horizon_s.saturating_sub(time_s) > DEFAULT_LIFETIME_S
}

impl ExpiryChange {
    /// Returns an [`Self::ReopenBefore`], unless it would reopen too little for an ID that is generated at `now_s`. A range can reopen only once.
    pub fn create_reopening(now_s: u32, used_from_s: u32) -> Option<Self> {
        (used_from_s.saturating_sub(STAMP_MARGIN_S) > now_s.saturating_add(GENERATED_LIFETIME_S))
            .then_some(Self::ReopenBefore { now_s, used_from_s })
    }
}

impl Store {
    /// Creates the first store of a cluster of version 2, whose first horizon is `horizon_s`. No ID is expired by it.
    pub fn create_first(horizon_s: u32) -> Self {
        let start_s = horizon_s.saturating_add(GENESIS_MARGIN_S);
        let intervals =
            ExpiredIntervals::new(Interval::create_moving(start_s, horizon_s, horizon_s));
        let mut store = Self::default();
        store.requests.retention =
            Retention { intervals, is_confirmed: true, ..Retention::default() };
        store
    }

    /// Returns the Unix time up to which request records are removed at `horizon_s`.
    pub fn get_expiry_time_s(&self, horizon_s: u32) -> u32 {
        self.requests.retention.intervals.get_leading_end_s(horizon_s)
    }

    /// Iterates over the intervals of Unix seconds in which every request ID has expired at `horizon_s`. It omits those
    /// that an [`ExpiryChange::Reopen`] may yet remove.
    pub fn iter_expired_times(&self, horizon_s: u32) -> impl Iterator<Item = std::ops::Range<u32>> {
        let is_final = !self.has_unconfirmed_horizon() && !self.has_expiry_changes();
        let Retention { intervals, forgotten, .. } = &self.requests.retention;
        (intervals.get_intervals().iter())
            .map(move |interval| interval.start_s..interval.get_end_s(horizon_s))
            // A clock that was ahead before a reopening leaves this end in the future.
            .chain(std::iter::once(0..forgotten.created_before_s))
            .chain(self.requests.removal.get_adopted_expired_ids().iter_times())
            .filter(move |times| is_final && !times.is_empty())
    }

    /// Returns the IDs that the range has given up at `horizon_s`, which a backup must carry. It is `None` while an
    /// [`ExpiryChange::Reopen`] may yet replace them.
    pub fn find_expired_ids(&self, horizon_s: u32) -> Option<ExpiredIdSet> {
        let Retention { intervals, forgotten, .. } = &self.requests.retention;
        if self.requests.retention.is_reopenable() {
            return None;
        }
        let horizon_s = horizon_s.max(self.requests.get_floor_s());
        let intervals = intervals.get_intervals().iter();
        let expiries = intervals.map(|interval| interval.start_s..interval.get_end_s(horizon_s));
        let mut set =
            ExpiredIdSet::new(expiries, forgotten.created_before_s, forgotten.expiry_before_s);
        set.insert_set(self.requests.removal.get_adopted_expired_ids());
        Some(set)
    }

    /// Returns the lowest expiry, from `start_s` on, of a request record.
    pub fn find_next_expiry_s(&self, start_s: u32) -> Option<u32> {
        self.requests.find_next_expiry_s(start_s)
    }

    /// Returns the lowest expiry before `before_s` of a record that no interval reaches within the default lifetime,
    /// unless the intervals are too many to add one.
    pub fn find_unreached_expiry_s(&self, before_s: u32, horizon_s: u32) -> Option<u32> {
        let intervals = self.requests.retention.intervals.get_intervals();
        if intervals.len() >= MAX_INTERVAL_COUNT / 2 {
            return None;
        }
        let mut expiry_s = self.find_next_expiry_s(0)?;
        for interval in intervals.iter().filter(|interval| interval.is_moving()) {
            let reach_s = interval.get_end_s(horizon_s).saturating_add(2 * DEFAULT_LIFETIME_S);
            if (interval.start_s..reach_s).contains(&expiry_s) {
                expiry_s = self.find_next_expiry_s(reach_s)?;
            }
        }
        (expiry_s < before_s).then_some(expiry_s)
    }

    /// Returns the most frequent lifetime, up to `max_lifetime_s`, of the request records whose IDs have an embedded time in `times`.
    pub fn find_most_frequent_lifetime_s(
        &self,
        times: std::ops::Range<u32>,
        max_lifetime_s: u32,
    ) -> Option<u32> {
        self.requests.find_most_frequent_lifetime_s(times, max_lifetime_s)
    }

    /// Returns whether an [`ExpiryChange::Abandon`] of `times` would free a record, and needs no join of intervals.
    pub fn can_abandon(&self, times: std::ops::Range<u32>) -> bool {
        self.requests.retention.intervals.get_intervals().len() < MAX_INTERVAL_COUNT / 2
            && self.find_next_expiry_s(times.start).is_some_and(|expiry_s| expiry_s < times.end)
    }

    /// Returns whether no horizon command of cluster version 2 has compared the range's horizon with the clocks.
    pub fn has_unconfirmed_horizon(&self) -> bool {
        !self.requests.retention.is_confirmed
    }

    /// Returns whether the range needs an [`ExpiryChange::Reopen`] at the Unix time `now_s`.
    pub fn must_reopen(&self, now_s: u32, horizon_s: u32) -> bool {
        self.has_unconfirmed_horizon() && is_far_ahead(horizon_s, now_s)
    }

    /// Returns whether an [`ExpiryChange::Reopen`] may yet accept an ID that is created at the Unix time `time_s`.
    pub(super) fn may_reopen(&self, time_s: u32) -> bool {
        self.requests.retention.is_reopenable()
            && time_s > 0
            && is_far_ahead(self.requests.get_floor_s(), time_s)
    }

    /// Executes a horizon command of cluster version 2. Every replica must execute those in the same order.
    pub fn request_expiry_change(&mut self, change: Option<ExpiryChange>, horizon_s: u32) {
        let retention = &mut self.requests.retention;
        // A later backward jump of the clocks looks like a horizon in the future, and must reopen nothing.
        let was_confirmed = std::mem::replace(&mut retention.is_confirmed, true);
        match change {
            Some(ExpiryChange::Reopen { .. } | ExpiryChange::ReopenBefore { .. })
                if was_confirmed => {}
            Some(change) => _ = retention.requested.change.get_or_insert((change, horizon_s)),
            None => {}
        }
    }

    /// Returns whether a change of the expired intervals waits for [`Self::activate_expiry_changes`].
    pub fn has_expiry_changes(&self) -> bool {
        let requested = &self.requests.retention.requested;
        requested.change.is_some() || requested.floor_s.is_some()
    }

    /// Makes the requested changes of the expired intervals. Every replica must call this at the same closing, after
    /// [`Self::remove_expired_requests`] with the closing's `horizon_s`.
    pub fn activate_expiry_changes(&mut self, horizon_s: u32) {
        if !self.has_expiry_changes() {
            return;
        }
        if let Some((change, requested_at_s)) = self.requests.retention.requested.change.take() {
            let elapsed_s = match change {
                ExpiryChange::RealignWithHorizon { .. } => horizon_s.saturating_sub(requested_at_s),
                _ => 0,
            };
            match change {
                ExpiryChange::Realign { now_s, start_s, unreached_s }
                | ExpiryChange::RealignWithHorizon { now_s, start_s, unreached_s } => {
                    let now_s = now_s.saturating_add(elapsed_s);
                    let intervals = &mut self.requests.retention.intervals;
                    intervals.stop_future_ends(now_s, horizon_s);
                    let bounds = unreached_s.map(|expiry_s| (expiry_s, expiry_s));
                    for (start_s, end_s) in bounds.into_iter().chain([(start_s, now_s)]) {
                        let interval = Interval::create_moving(start_s, end_s, horizon_s);
                        intervals.insert_interval(interval, horizon_s);
                    }
                }
                ExpiryChange::Reopen { now_s } => {
                    self.reopen_intervals(now_s, horizon_s, horizon_s)
                }
                ExpiryChange::ReopenBefore { now_s, used_from_s } => {
                    self.reopen_intervals(now_s, used_from_s, horizon_s)
                }
                ExpiryChange::Abandon { start_s, end_s } => {
                    let interval = Interval::create_fixed(start_s, end_s);
                    self.requests.retention.intervals.insert_interval(interval, horizon_s);
                }
            }
        }
        let retention = &mut self.requests.retention;
        if let Some(floor_s) = retention.requested.floor_s.take() {
            let interval = Interval::create_moving(0, floor_s, horizon_s);
            retention.intervals.insert_interval(interval, horizon_s);
        }
        self.requests.remove_expired(horizon_s);
    }

    /// Replaces "everything before `horizon_s`" by the IDs that can have been used: those created before `now_s`, and
    /// those that expired while the keys were written with a horizon after `now_s`, or from `used_from_s` on.
    fn reopen_intervals(&mut self, now_s: u32, used_from_s: u32, horizon_s: u32) {
        let stamps = self.keys.get_map().iter_entries().map(|entry| get_stamp_s(entry.value));
        let first_stamp_s = stamps.filter(|&stamp_s| stamp_s > now_s).min().unwrap_or(horizon_s);
        let retention = &mut self.requests.retention;
        retention.forgotten = ForgottenIds {
            created_before_s: retention.requested.rejected_until_s.max(now_s.saturating_add(1)),
            expiry_before_s: horizon_s,
        };
        retention.intervals = ExpiredIntervals::new(Interval::create_moving(0, now_s, horizon_s));
        let start_s = first_stamp_s.min(used_from_s).min(horizon_s).saturating_sub(STAMP_MARGIN_S);
        retention.intervals.insert_interval(Interval::create_fixed(start_s, horizon_s), horizon_s);
        self.forbid_earlier_deltas(horizon_s);
    }

    /// Makes one bounded step of the removals of cluster version 2.
    pub(super) fn advance_removal_by_age(&mut self, horizon_s: u32) {
        let Some(removal) = self.requests.retention.requested.removals.pop_first() else { return };
        // Replicas differ in which expired records they still hold; the count of examined records must not.
        self.requests.remove_expired(horizon_s);
        let cursor = self.requests.remove_selected(
            &removal.cursor,
            MAX_EXAMINED_RECORD_COUNT,
            |id, key, record| removal.contains_record(id, key, record),
        );
        if let Some(cursor) = cursor {
            self.requests.retention.request_removal(RemovalByAge { cursor, ..removal });
        }
        self.forbid_earlier_deltas(horizon_s);
        self.migrate_from_version_2();
    }

    /// A delta cannot delete records, so a replica that missed this closing would keep them.
    pub(super) fn forbid_earlier_deltas(&mut self, horizon_s: u32) {
        let complete_since_s = &mut self.keys.purge_state.complete_since_s;
        *complete_since_s = horizon_s.saturating_add(1).max(*complete_since_s);
    }
}

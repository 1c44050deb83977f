//! A range's part in an operator's removal of request records; see [`crate::RemovalStep`].
//!
//! As in [`super::retention`], a command only requests a step, and a closing makes it.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochkv_types::{KeyInterval, KeySet};
use serde::{Deserialize, Serialize};

use super::Store;
use super::fingerprint_table::{FingerprintBatch, copy_block_command_key};
use crate::codec::{Reader, Scratch};
use crate::packed_map::Entry;
use crate::packed_map::prefetch_value;
use crate::queue::QueuedId;
use crate::records::{RequestRecord, get_stamp_s};
use crate::removal::RemovedIds;
use crate::request_id::{DEFAULT_LIFETIME_S, EncodedId, NO_EXPIRY};
use crate::{
    Attempt, Command, ExpiredIdSet, IdExemptions, IdSelection, Operation, RemovalStep,
    RemovedIdSet, SelectionStats, WriteStatus, is_permanent_id,
};

/// The count of request records that one closing examines for removal.
pub(super) const MAX_EXAMINED_RECORD_COUNT: usize = 200_000;

/// The `complete_since_s` of a range that may have had a removal of cluster version 2, until it has a trace. No purge can
/// hide this value, and it refuses every delta meanwhile.
const UNTRACED_REMOVAL_S: u32 = u32::MAX;

/// The default is the state of every range before cluster version 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IdRemoval {
    stamp_floor_s: u32,
    removed: RemovedIdSet,
    requested_stamp_floor_s: u32,
    requested_adoptions: BTreeSet<RemovedIdSet>,
    /// Each with the table key at which its next step starts; empty for the first step.
    scans: BTreeSet<(IdSelection, Bytes)>,
    /// It follows the other fields unless it is the default.
    #[serde(skip)]
    extension: IdRemovalExtension,
    /// Like [`IdRemovalExtension::scans`], for [`RemovalStep::ReplaceWithFingerprints`]. It follows the extension unless it is empty.
    #[serde(skip)]
    fingerprint_scans: BTreeSet<(IdSelection, IdExemptions, Bytes)>,
    /// Since cluster version 5. It follows `fingerprint_scans` unless it is the default.
    #[serde(skip)]
    reopening: Reopening,
}

/// The keys of [`RemovalStep::ReopenPermanentIds`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Reopening {
    keys: KeySet,
    requested_keys: KeySet,
}

/// The fields of [`IdRemoval`] since cluster version 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct IdRemovalExtension {
    /// Like [`IdRemoval::scans`], for the removals with exemptions.
    scans: BTreeSet<(IdSelection, IdExemptions, Bytes)>,
    /// What the sources of restored backups had given up.
    expired: ExpiredIdSet,
    requested_expired: BTreeSet<ExpiredIdSet>,
}

/// Returns whether a removal may select the record of `id`.
///
/// The result of an ID with a short lifetime stays, since the libraries retry with such IDs on their own. An ID that was
/// answered as expired has no result, and no interval may ever reach its expiry.
pub(super) fn is_removable(id: EncodedId, get_status: impl FnOnce() -> WriteStatus) -> bool {
    id.expiry_s == NO_EXPIRY || id.has_long_lifetime() || get_status() == WriteStatus::IdExpired
}

/// Returns the stamp of `record` that a removal compares, in a range whose horizon is `horizon_lead_s` ahead of its expiry time.
///
/// Slow clocks make a separate first use too early, and an idle range the horizon, so it is the later of both.
fn compute_age_stamp_s(record: &[u8], horizon_lead_s: u32) -> u32 {
    let stamp_s = get_stamp_s(record);
    (RequestRecord::decode_stored(record).first_use_s)
        .map_or(stamp_s, |first_use_s| first_use_s.max(stamp_s.saturating_sub(horizon_lead_s)))
}

impl IdSelection {
    fn contains_record(&self, id: EncodedId, key: &[u8], record: &[u8], stamp_s: u32) -> bool {
        self.keys.contains(key)
            && stamp_s < self.stamped_before_s
            && is_removable(id, || RequestRecord::decode_stored(record).status)
            && (id.expiry_s == NO_EXPIRY || id.get_created_s() < self.created_before_s)
    }
}

impl IdExemptions {
    fn contains_record(&self, id: EncodedId, record: &[u8], stamp_s: u32) -> bool {
        if id.expiry_s != NO_EXPIRY {
            // Such an ID is selected only if it was answered as expired, and its removal leaves no trace.
            if self.keeps_cancellations && !id.has_long_lifetime() {
                return true;
            }
            let remaining_s = self.time_s.and_then(|time_s| id.expiry_s.checked_sub(time_s));
            return remaining_s.is_some_and(|remaining_s| remaining_s <= DEFAULT_LIFETIME_S);
        }
        let status = RequestRecord::decode_stored(record).status;
        (self.keeps_cancellations
            && matches!(status, WriteStatus::Cancelled | WriteStatus::IdExpired))
            || self.permanent_from_s.is_some_and(|from_s| stamp_s >= from_s)
    }
}

/// Returns whether a removal that keeps no fingerprints selects every ID of the fingerprint block `entry`.
fn is_block_selected(selection: &IdSelection, exemptions: IdExemptions, entry: Entry) -> bool {
    let stamp_s = get_stamp_s(entry.value);
    stamp_s < selection.stamped_before_s
        && exemptions.permanent_from_s.is_none_or(|from_s| stamp_s < from_s)
        && selection.keys.contains(&copy_block_command_key(entry))
}

/// Returns whether a range that has adopted `removed` and `expired` answers a `resolve` of the lower-case `request_id`
/// as expired, if it has no record on `key`. An open cutoff includes every ID with a long lifetime.
pub fn is_id_in_sets(
    request_id: &[u8],
    key: &[u8],
    removed: &RemovedIdSet,
    expired: &ExpiredIdSet,
) -> bool {
    let mut removal = IdRemoval { removed: removed.clone(), ..IdRemoval::default() };
    removal.removed.insert_set(&removed.close_cutoffs(u32::MAX));
    removal.extension.expired = expired.clone();
    let mut bytes = Scratch::new();
    EncodedId::write(request_id, &mut bytes);
    EncodedId::read(&mut Reader(&bytes)).is_some_and(|id| removal.must_expire(id, key, true))
}

impl IdRemoval {
    /// Returns the encoding, or `None` for the default, with which older snapshots and digests must not change.
    pub fn encode_changes(&self) -> Option<Vec<u8>> {
        let bytes = match self.extension == IdRemovalExtension::default() {
            _ if self.reopening != Reopening::default() => postcard::to_extend(
                &(self, &self.extension, &self.fingerprint_scans, &self.reopening),
                Vec::new(),
            ),
            _ if !self.fingerprint_scans.is_empty() => {
                postcard::to_extend(&(self, &self.extension, &self.fingerprint_scans), Vec::new())
            }
            true if *self == Self::default() => return None,
            true => postcard::to_extend(self, Vec::new()),
            false => postcard::to_extend(&(self, &self.extension), Vec::new()),
        };
        Some(bytes.expect("encoding to a Vec cannot fail"))
    }

    /// Decodes the result of [`Self::encode_changes`].
    pub fn decode_changes(bytes: &[u8]) -> Option<Self> {
        let (mut removal, mut rest): (Self, _) = postcard::take_from_bytes(bytes).ok()?;
        if !rest.is_empty() {
            (removal.extension, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            (removal.fingerprint_scans, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            removal.reopening = postcard::from_bytes(rest).ok()?;
        }
        Some(removal)
    }

    /// Returns the stamp of a new record of `id` with `status`, which would otherwise be `stamp_s`.
    #[inline]
    pub fn apply_stamp_floor(&self, id: EncodedId, status: WriteStatus, stamp_s: u32) -> u32 {
        let is_raised = stamp_s < self.stamp_floor_s && is_removable(id, || status);
        if is_raised { self.stamp_floor_s } else { stamp_s }
    }

    /// Returns whether a command with `id`, which has no record on `key`, must be answered as expired because the record
    /// may have been removed. A write with a permanent ID cannot be told from a new one, so [`Store::is_fenced`] keeps it out of the log.
    #[inline]
    pub fn must_expire(&self, id: EncodedId, key: &[u8], is_resolve: bool) -> bool {
        let includes_id = |ids: &RemovedIds| match id.expiry_s {
            NO_EXPIRY => is_resolve && ids.has_permanent_ids,
            _ => id.has_long_lifetime() && id.get_created_s() < ids.created_before_s,
        };
        (!self.removed.is_empty() && self.removed.iter_at_key(key).any(includes_id))
            || self.extension.expired.contains_id(id)
    }

    /// Starts to load what [`Self::must_expire`] reads into the cache.
    #[inline]
    pub fn prefetch_checked_fields(&self) {
        prefetch_value(&self.removed);
        prefetch_value(&self.extension.expired);
    }

    pub fn get_adopted_expired_ids(&self) -> &ExpiredIdSet {
        &self.extension.expired
    }

    /// Executes the command of `step`. The status depends only on what earlier closings have done.
    pub fn request_step(&mut self, step: &RemovalStep) -> WriteStatus {
        match step {
            &RemovalStep::RaiseStampFloor(floor_s) if floor_s > self.stamp_floor_s => {
                self.requested_stamp_floor_s = self.requested_stamp_floor_s.max(floor_s);
                WriteStatus::ConditionFailed
            }
            RemovalStep::AdoptRemovedIds(set) if !self.removed.contains_set(set) => {
                self.requested_adoptions.insert(set.clone());
                WriteStatus::ConditionFailed
            }
            RemovalStep::AdoptExpiredIds(set) if !self.extension.expired.contains_set(set) => {
                self.extension.requested_expired.insert(set.clone());
                WriteStatus::ConditionFailed
            }
            RemovalStep::RemoveRecords(selection) => {
                self.request_scan(selection, IdExemptions::default(), false)
            }
            RemovalStep::RemoveUnlessExempt(selection, exemptions) => {
                self.request_scan(selection, *exemptions, false)
            }
            RemovalStep::ReplaceWithFingerprints(selection, exemptions) => {
                self.request_scan(selection, *exemptions, true)
            }
            RemovalStep::ReopenPermanentIds(keys) => {
                self.reopening.requested_keys = self.reopening.requested_keys.compute_union(keys);
                WriteStatus::Applied
            }
            RemovalStep::RaiseStampFloor(_)
            | RemovalStep::AdoptRemovedIds(_)
            | RemovalStep::AdoptExpiredIds(_) => WriteStatus::Applied,
        }
    }

    fn request_scan(
        &mut self,
        selection: &IdSelection,
        exemptions: IdExemptions,
        keeps_fingerprints: bool,
    ) -> WriteStatus {
        if selection.stamped_before_s > self.stamp_floor_s {
            return WriteStatus::ConditionFailed;
        }
        self.insert_scan(selection.clone(), exemptions, Bytes::new(), keeps_fingerprints);
        WriteStatus::Applied
    }

    fn insert_scan(
        &mut self,
        selection: IdSelection,
        exemptions: IdExemptions,
        cursor: Bytes,
        keeps_fingerprints: bool,
    ) {
        match exemptions == IdExemptions::default() {
            _ if keeps_fingerprints => {
                self.fingerprint_scans.insert((selection, exemptions, cursor))
            }
            true => self.scans.insert((selection, cursor)),
            false => self.extension.scans.insert((selection, exemptions, cursor)),
        };
    }

    /// Returns the next scan, and whether it keeps fingerprints.
    fn take_scan(&mut self) -> Option<((IdSelection, IdExemptions, Bytes), bool)> {
        (self.scans.pop_first())
            .map(|(selection, cursor)| (selection, IdExemptions::default(), cursor))
            .or_else(|| self.extension.scans.pop_first())
            .map(|scan| (scan, false))
            .or_else(|| Some((self.fingerprint_scans.pop_first()?, true)))
    }

    pub fn has_pending_steps(&self) -> bool {
        self.requested_stamp_floor_s > self.stamp_floor_s
            || !self.requested_adoptions.is_empty()
            || !self.scans.is_empty()
            || !self.extension.scans.is_empty()
            || !self.fingerprint_scans.is_empty()
            || !self.extension.requested_expired.is_empty()
            || !self.reopening.requested_keys.is_empty()
    }

    /// Adopts the requested sets of IDs, and then makes the requested reopening.
    fn activate_requested_sets(&mut self) {
        for set in std::mem::take(&mut self.requested_adoptions) {
            self.removed.insert_set(&set);
        }
        for set in std::mem::take(&mut self.extension.requested_expired) {
            self.extension.expired.insert_set(&set);
        }
        // Only fenced keys are reopened, so that a later adoption fences the others.
        let requested_keys = std::mem::take(&mut self.reopening.requested_keys)
            .compute_intersection(&self.removed.collect_keys_of_permanent_ids());
        self.reopening.keys = self.reopening.keys.compute_union(&requested_keys);
    }
}

impl Store {
    /// Returns whether `command` must not be proposed: it changes a key with a permanent ID, and records of such IDs on
    /// that key may be lost, so it could repeat a write. [`Self::find_result`] still answers a known ID.
    ///
    /// The fenced keys change only at a closing, and a proposal executes before its epoch's closing or never.
    pub fn is_fenced(&self, command: &Command) -> bool {
        !matches!(
            command.operation,
            Operation::Resolve | Operation::Restore(_) | Operation::Removal(_)
        ) && is_permanent_id(&command.request_id)
            && self.has_removed_permanent_ids(&command.key)
            && !self.requests.removal.reopening.keys.contains(&command.key)
    }

    /// Returns whether [`Self::is_fenced`] can hold for a key of `keys`, the store's interval.
    pub fn has_fenced_keys(&self, keys: &KeyInterval) -> bool {
        let removed_keys = self.get_removed_ids().collect_keys_of_permanent_ids();
        (removed_keys.compute_difference(&self.requests.removal.reopening.keys).iter_intervals())
            .any(|fenced_keys| fenced_keys.overlaps(keys))
    }

    /// Returns the part of `keys` that an operator has reopened. A backup carries it with [`Self::export_removed_ids`].
    pub fn export_reopened_keys(&self, keys: &KeyInterval) -> KeySet {
        self.requests.removal.reopening.keys.compute_intersection(&keys.into())
    }

    /// Returns the IDs whose records may have been removed.
    pub fn get_removed_ids(&self) -> &RemovedIdSet {
        &self.requests.removal.removed
    }

    /// Like [`Self::get_removed_ids`], with an untraced removal in `keys`, the store's interval. A backup must carry them.
    pub fn export_removed_ids(&self, keys: &KeyInterval) -> RemovedIdSet {
        match self.has_untraced_removal() {
            true => RemovedIdSet::from_open_interval(keys.clone()),
            false => self.get_removed_ids().clone(),
        }
    }

    /// Returns whether the trace of a removal of cluster version 2 is missing, or has no cutoff yet. It changes only at a closing.
    pub fn has_incomplete_trace(&self) -> bool {
        self.has_untraced_removal() || !self.get_removed_ids().close_cutoffs(0).is_empty()
    }

    /// Returns whether the answer to `command` may depend on the missing part of that trace.
    pub fn needs_complete_trace(&self, command: &Command) -> bool {
        let mut bytes = Scratch::new();
        EncodedId::write(&command.request_id, &mut bytes);
        let id = EncodedId::read(&mut Reader(&bytes));
        // A UUID in mixed case has its lifetime only in the slot.
        let slot = id.map(|id| self.requests.find_slot_in_any_case(id, &command.key));
        let is_affected =
            slot.as_ref().map(|slot| slot.get_id()).is_some_and(|id| match id.expiry_s {
                NO_EXPIRY => self.has_untraced_removal(),
                _ => id.has_long_lifetime() && self.has_incomplete_trace(),
            });
        is_affected && self.find_result(command, 0).is_none()
    }

    /// Returns whether the store shows a removal of cluster version 2, which left no trace in [`Self::get_removed_ids`]. Such a
    /// removal only raised `complete_since_s`, so it shows if nothing else can have done that.
    pub fn has_untraced_removal(&self) -> bool {
        let state = &self.keys.purge_state;
        // A purge raises it to at most `purged_before_s`, and raises a floor. The tombstone of a part that has not changed
        // its key has version 0, and raises only the timestamp floor.
        let has_purged = state.version_floor > 0 || state.timestamp_floor.is_some();
        let may_be_purge = state.complete_since_s <= state.purged_before_s && has_purged;
        let has_no_other_cause =
            state.complete_since_s > 0 && !may_be_purge && !self.requests.retention.has_reopened();
        (has_no_other_cause || state.complete_since_s == UNTRACED_REMOVAL_S)
            && self.get_removed_ids().is_empty()
    }

    /// Call this for a store that was written at cluster version 2. A purge or a reopening may then hide a removal, so it
    /// counts as one. It changes neither the digest nor the result of a command.
    pub fn migrate_from_version_2(&mut self) {
        if self.keys.purge_state.complete_since_s > 0 && self.get_removed_ids().is_empty() {
            self.keys.purge_state.complete_since_s = UNTRACED_REMOVAL_S;
        }
    }

    /// Returns a stamp that no removed record has reached. It changes only at a closing.
    pub fn get_stamp_floor_s(&self) -> u32 {
        self.requests.removal.stamp_floor_s
    }

    /// Returns whether a removal may have deleted the record of a permanent ID on `key`, and kept no fingerprint.
    pub fn has_removed_permanent_ids(&self, key: &[u8]) -> bool {
        self.get_removed_ids().iter_at_key(key).any(|ids| ids.has_permanent_ids)
    }

    /// Returns how far `horizon_s` is ahead of the expiry time. Both move together between two closings.
    ///
    /// It is 0 once the removal's time has reached the horizon: the expiry time of an idle range may be that of slow clocks.
    fn get_horizon_lead_s(&self, horizon_s: u32, exemptions: IdExemptions) -> u32 {
        let is_ahead = exemptions.time_s.is_some_and(|time_s| time_s < horizon_s);
        if is_ahead { horizon_s.saturating_sub(self.get_expiry_time_s(horizon_s)) } else { 0 }
    }

    /// Counts the records that a removal of `selection` would remove now. It reads every long-lived record.
    pub fn measure_selection(
        &self,
        selection: &IdSelection,
        exemptions: IdExemptions,
    ) -> SelectionStats {
        let mut stats = SelectionStats {
            stamp_floor_s: self.requests.removal.stamp_floor_s,
            has_pending_steps: self.is_removing_requests(),
            queued_attempts: self.find_queued_attempts(selection),
            ..SelectionStats::default()
        };
        let horizon_lead_s = self.get_horizon_lead_s(self.requests.get_floor_s(), exemptions);
        self.requests.visit_lasting_records(|id, key, record| {
            let stamp_s = compute_age_stamp_s(record, horizon_lead_s);
            if selection.contains_record(id, key, record, stamp_s)
                && !exemptions.contains_record(id, record, stamp_s)
            {
                stats.record_count += 1;
                stats.record_bytes += (id.bytes.len() + key.len() + record.len()) as u64;
                stats.max_stamp_s = stats.max_stamp_s.max(stamp_s);
            }
        });
        stats
    }

    /// See [`SelectionStats::queued_attempts`].
    fn find_queued_attempts(&self, selection: &IdSelection) -> Option<(Attempt, Attempt)> {
        let may_be_selected = |QueuedId { id, time, .. }: &QueuedId| {
            let id = EncodedId::read(&mut Reader(id)).expect("a queued request ID is valid");
            let min_stamp_s = time.horizon_s.min(time.origin_s.unwrap_or(u32::MAX));
            is_removable(id, || WriteStatus::Applied) && min_stamp_s < selection.stamped_before_s
        };
        let keys = self.iter_queued_keys().filter(|key| selection.keys.contains(key));
        let entries = keys.flat_map(|key| self.queues.get_values(&key));
        let selected = entries.filter(|(_, entry)| entry.ids.iter().any(may_be_selected));
        (selected.map(|(number, _)| (number.attempt, number.attempt)))
            .reduce(|bounds, next| (bounds.0.min(next.0), bounds.1.max(next.1)))
    }

    /// Returns whether [`Self::advance_request_removal`] has work left.
    pub fn is_removing_requests(&self) -> bool {
        self.requests.removal.has_pending_steps() || self.requests.retention.has_removals_by_age()
    }

    /// Makes one bounded step of the requested removals. Every replica must call this at the same closing.
    pub fn advance_request_removal(&mut self, horizon_s: u32) {
        self.advance_removal_by_age(horizon_s);
        let removal = &mut self.requests.removal;
        removal.stamp_floor_s = removal.requested_stamp_floor_s.max(removal.stamp_floor_s);
        removal.activate_requested_sets();
        let complete_since_s = &mut self.keys.purge_state.complete_since_s;
        if *complete_since_s == UNTRACED_REMOVAL_S && !removal.removed.is_empty() {
            *complete_since_s = horizon_s.saturating_add(1);
        }
        let Some(((selection, exemptions, cursor), keeps_fingerprints)) = removal.take_scan()
        else {
            return;
        };
        self.lost_records.iter_mut().for_each(|lost| lost.add_removal());
        // Replicas differ in which expired records they still hold; the count of examined records must not.
        self.requests.remove_expired(horizon_s);
        let (keys, imminent) = (selection.keys.clone(), self.requests.get_imminent_expiries());
        let mut has_removed = !keeps_fingerprints
            && cursor.is_empty()
            && self
                .fingerprints
                .remove_blocks(|entry| is_block_selected(&selection, exemptions, entry));
        let mut ids = RemovedIds { keys, has_permanent_ids: has_removed, created_before_s: 0 };
        let horizon_lead_s = self.get_horizon_lead_s(horizon_s, exemptions);
        let mut batch = FingerprintBatch::default();
        let next_cursor =
            self.requests.remove_selected(&cursor, MAX_EXAMINED_RECORD_COUNT, |id, key, record| {
                let stamp_s = compute_age_stamp_s(record, horizon_lead_s);
                if imminent.contains(&id.expiry_s)
                    || !selection.contains_record(id, key, record, stamp_s)
                    || exemptions.contains_record(id, record, stamp_s)
                {
                    return false;
                }
                if id.expiry_s == NO_EXPIRY && keeps_fingerprints {
                    batch.add_id(id, key, stamp_s, &mut self.fingerprints);
                } else if id.expiry_s == NO_EXPIRY {
                    ids.has_permanent_ids = true;
                } else if id.has_long_lifetime() {
                    ids.created_before_s = ids.created_before_s.max(id.get_created_s() + 1);
                }
                has_removed = true;
                true
            });
        batch.flush_ids(&mut self.fingerprints);
        let removal = &mut self.requests.removal;
        if let Some(cursor) = next_cursor {
            removal.insert_scan(selection, exemptions, cursor, keeps_fingerprints);
        }
        if has_removed {
            if keeps_fingerprints && ids.created_before_s == 0 {
                // The fingerprints are exact, so no interval is needed. A non-empty set still shows that there was a removal.
                ids.keys = KeyInterval { start: Bytes::new(), end: None };
            }
            if ids.has_permanent_ids {
                removal.reopening.keys =
                    removal.reopening.keys.compute_difference(&(&ids.keys).into());
            }
            removal.removed.insert_ids(ids);
            self.forbid_earlier_deltas(horizon_s);
        }
    }
}

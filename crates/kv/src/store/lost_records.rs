//! The replay of a log on the sound chunks of a damaged snapshot.
//!
//! A duplicate is logged like a first attempt, and only its record tells them apart. So a command whose record may have
//! been in a lost chunk is skipped, and its ID is stored as expired. Only a remnant has this state, and no chunk holds it.

use std::collections::{BTreeMap, BTreeSet};

use super::Store;
use super::request_table::split_request_key;
use super::retention::STAMP_MARGIN_S;
use crate::WriteStatus;
use crate::codec::Scratch;
use crate::packed_map::Entry;
use crate::payload::{Change, ConditionView};
use crate::records::{KeyRecord, RequestRecord};
use crate::request_id::{EncodedId, NO_EXPIRY, find_case_variants};
use crate::validation::MAX_REQUEST_ID_LEAD_S;

/// How much later than the first replayed command a command of the snapshot may have been stamped.
const SNAPSHOT_TIME_MARGIN_S: u32 = 3;
/// The command's time minus the embedded time, for a new ID from a right clock.
const NEW_ID_AGES_S: std::ops::RangeInclusive<i64> = -1..=2;

/// Identifies a logged command among those of its key. Two attempts of one request have different positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommandPosition {
    /// The number of the instance's epoch.
    pub epoch_number: u64,
    /// The lane of the instance.
    pub lane: u8,
    /// The index of the instance in `lane`.
    pub index: u32,
}

/// The writes of one key that were skipped since its record was last replaced.
#[derive(Clone, Copy, Debug, Default)]
struct SkippedWrites {
    count: u64,
    first_position: Option<CommandPosition>,
}

/// The request records that the lost chunks of a full export may have held.
#[derive(Clone, Debug, Default)]
pub struct LostRecords {
    /// The exclusive bounds of each lost interval of the request table. `None` is no upper bound.
    gaps: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// The last table key in the sound chunks so far.
    last_request_key: Vec<u8>,
    /// Whether the chunk with the store's fields is sound. They include the traces of expired and removed records.
    has_store_fields: bool,
    may_lack_fingerprints: bool,
    /// A Unix time after the last command of the snapshot. The first replayed command sets it.
    snapshot_time_s: Option<u32>,
    /// The position of the command that is being replayed.
    position: Option<CommandPosition>,
    /// The keys whose state may lack a skipped write.
    uncertain_keys: BTreeMap<Vec<u8>, SkippedWrites>,
    /// The keys whose version derives from a lost version floor.
    unversioned_keys: BTreeSet<Vec<u8>>,
    skipped_count: u64,
}

/// What a replay does with a command whose ID has no record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReplayAction {
    Execute,
    /// The effect is the original one, but the result may not be.
    ExecuteWithoutResult,
    Skip,
}

impl LostRecords {
    /// Notes that the next chunk is lost.
    pub fn add_lost_chunk(&mut self) {
        if !self.has_open_gap() {
            self.gaps.push((self.last_request_key.clone(), None));
        }
    }

    /// Notes the next sound chunk, which is all that `content` has loaded.
    pub fn add_sound_chunk(&mut self, content: &Store, is_first_chunk: bool) {
        self.has_store_fields |= is_first_chunk;
        let iter_requests = || content.requests.get_map().iter_entries_from(&[]);
        if is_first_chunk || content.keys.get_map().get_size() > 0 {
            // Every request record follows every key.
            self.gaps.clear();
        } else if let Some((_, end @ None)) = self.gaps.last_mut() {
            *end = iter_requests().next().map(|entry| entry.copy_key().to_vec());
        }
        if let Some(entry) = iter_requests().last() {
            self.last_request_key = entry.copy_key().to_vec();
        }
    }

    fn has_open_gap(&self) -> bool {
        matches!(self.gaps.last(), Some((_, None)))
    }

    /// Returns whether the record of `id` on `key`, in any letter case, belongs to a lost chunk.
    fn is_in_gap(&self, id: EncodedId, key: &[u8]) -> bool {
        let contains_id = |prefix: &[u8]| {
            let request_key = Entry { prefix, suffix: key, value: &[] }.copy_key();
            self.gaps.iter().any(|(start, end)| {
                start[..] < request_key[..]
                    && end.as_ref().is_none_or(|end| request_key[..] < end[..])
            })
        };
        let mut variants = find_case_variants(&id.format_text()).into_iter().flatten();
        contains_id(id.bytes)
            || variants.any(|text| {
                let mut bytes = Scratch::new();
                EncodedId::write(&text, &mut bytes);
                contains_id(&bytes)
            })
    }

    /// Returns whether `id` may have been used on `key` before the snapshot, although it has no record.
    fn may_be_used(
        &self,
        id: EncodedId,
        key: &[u8],
        is_resolve: bool,
        time_s: Option<u32>,
    ) -> bool {
        if id.expiry_s == NO_EXPIRY {
            return self.may_lack_fingerprints
                || (is_resolve && !self.has_store_fields)
                || self.is_in_gap(id, key);
        }
        let (created_s, snapshot_time_s) =
            (i64::from(id.get_created_s()), i64::from(self.snapshot_time_s.unwrap_or(u32::MAX)));
        let is_new =
            time_s.is_none_or(|time_s| NEW_ID_AGES_S.contains(&(i64::from(time_s) - created_s)));
        // Any other ID may come from a clock that was ahead at its first attempt.
        let lead_s = if is_new { 0 } else { MAX_REQUEST_ID_LEAD_S as i64 };
        (!self.has_store_fields && !is_new && created_s <= snapshot_time_s)
            || (created_s <= snapshot_time_s + lead_s && self.is_in_gap(id, key))
    }

    /// Decides on `change` (`None` for a resolve), whose `id` has no record on `key`.
    fn choose_action(
        &mut self,
        id: EncodedId,
        key: &[u8],
        change: Option<&Change>,
        time_s: Option<u32>,
    ) -> ReplayAction {
        let action = match change {
            _ if self.may_be_used(id, key, change.is_none(), time_s) => ReplayAction::Skip,
            Some(change) if self.uncertain_keys.contains_key(key) => match change {
                Change::Put { condition: ConditionView::Always, .. }
                | Change::Delete { condition: ConditionView::Always } => {
                    ReplayAction::ExecuteWithoutResult
                }
                // A write that has failed could succeed here.
                _ => ReplayAction::Skip,
            },
            Some(change) if self.unversioned_keys.contains(key) => match change {
                Change::Put { condition: ConditionView::VersionEquals(_), .. }
                | Change::Delete { condition: ConditionView::VersionEquals(_) } => {
                    ReplayAction::Skip
                }
                _ => ReplayAction::ExecuteWithoutResult,
            },
            _ => ReplayAction::Execute,
        };
        if action == ReplayAction::Skip && change.is_some() {
            let skipped = self.uncertain_keys.entry(key.to_vec()).or_default();
            skipped.count += 1;
            skipped.first_position = skipped.first_position.or(self.position);
            self.skipped_count += 1;
        }
        action
    }

    /// Notes that a later record of `key` replaces the effect of its skipped writes, and returns their count.
    pub(super) fn forget_skipped_writes(&mut self, key: &[u8]) -> u64 {
        self.uncertain_keys.get_mut(key).map_or(0, |skipped| std::mem::take(skipped).count)
    }
}

impl Store {
    /// Declares that the store has loaded only the sound chunks of an export, and that the others may have held `lost`.
    pub fn set_lost_records(&mut self, mut lost: LostRecords) {
        // The fingerprints follow the request records, and only a removal leaves any.
        lost.may_lack_fingerprints =
            lost.has_open_gap() && !(lost.has_store_fields && self.get_removed_ids().is_empty());
        self.lost_records = (!lost.gaps.is_empty() || !lost.has_store_fields).then(|| lost.into());
    }

    /// Returns whether a missing request record does not prove that an ID is unused, because of lost chunks.
    pub fn has_lost_records(&self) -> bool {
        self.lost_records.is_some()
    }

    /// Returns the count of writes that were skipped because of [`Self::set_lost_records`].
    pub fn get_skipped_write_count(&self) -> u64 {
        self.lost_records.as_ref().map_or(0, |lost| lost.skipped_count)
    }

    /// Sets the `position` of the next command, for [`Self::copy_skipped_writes_by_position`].
    pub fn set_replay_position(&mut self, position: CommandPosition) {
        if let Some(lost) = &mut self.lost_records {
            lost.position = Some(position);
        }
    }

    /// Replaces each key that `is_held` accepts by its state in `other`, if `other` has executed the first write that was
    /// skipped after the key's last executed one. The commands of a key have one order, so that state is the later one.
    ///
    /// `other` must have executed only committed commands: those that `is_executed` accepts. The IDs of the skipped
    /// writes stay expired.
    pub fn copy_skipped_writes_by_position(
        &mut self,
        other: &Store,
        is_held: impl Fn(&[u8]) -> bool,
        is_executed: impl Fn(CommandPosition) -> bool,
    ) {
        let Some(lost) = &self.lost_records else { return };
        for (key, skipped) in &lost.uncertain_keys {
            if !is_held(key) || !skipped.first_position.is_some_and(&is_executed) {
                continue;
            }
            let [position, other_position] =
                [&self.keys, &other.keys].map(|keys| keys.get_map().find_position(key));
            // `other` has no record if it has purged the tombstone of a skipped deletion.
            if self.keys.get_record(position).or(other.keys.get_record(other_position)).is_some() {
                self.keys.put(position, key, other.keys.get_state(other_position));
            }
        }
    }

    /// Like [`Self::copy_skipped_writes_by_position`], for a saved remnant, in which only the expired request records
    /// show the skipped writes. A key is replaced only if its state in `other` is the result of one of them.
    ///
    /// `other` must have executed only committed commands.
    pub fn copy_skipped_writes(&mut self, other: &Store, is_held: impl Fn(&[u8]) -> bool) {
        for entry in self.requests.get_map().iter_entries_from(&[]) {
            let request = RequestRecord::decode_stored(entry.value);
            let request_key = entry.copy_key();
            let (id, key) = split_request_key(&request_key).expect("a stored request key is valid");
            if request.status != WriteStatus::IdExpired || !is_held(key) {
                continue;
            }
            let [position, other_position] =
                [&self.keys, &other.keys].map(|keys| keys.get_map().find_position(key));
            let Some(record) = other.keys.get_record(other_position) else { continue };
            let own = self.keys.get_state(position);
            // An executed write changes the version. Without the version floor, it can be below that of an older state.
            let may_be_older = self.keys.get_record(position).is_some()
                && (own.version != request.to_result().version
                    || own.stamp_s > record.stamp_s
                    || self.get_version_floor() < other.get_version_floor());
            // A skipped retry has the version of its first attempt.
            if !may_be_older
                && record.version > own.version
                && other.find_applied_version(id, key) == Some(record.version)
            {
                self.keys.put(position, key, record);
            }
        }
    }

    /// Raises the version of `key` over its skipped writes, and forgets them, after a write that has replaced their effect.
    #[cold]
    pub(super) fn raise_version_over_skipped_writes(&mut self, key: &[u8], stamp_s: u32) {
        let count = self.lost_records.as_mut().map(|lost| lost.forget_skipped_writes(key));
        let Some(skipped_count @ 1..) = count else { return };
        let (state, position) = (self.get(key), self.keys.get_map().find_position(key));
        let version = state.version.saturating_add(skipped_count);
        self.keys.put(position, key, KeyRecord { stamp_s, version, value: state.value.as_deref() });
    }

    /// Decides on a command with `horizon_s` and the Unix time `time_s`, whose `id` has no record on `key`.
    #[cold]
    pub(super) fn choose_replay_action(
        &mut self,
        id: EncodedId,
        key: &[u8],
        change: Option<&Change>,
        horizon_s: u32,
        time_s: Option<u32>,
    ) -> ReplayAction {
        let expiry_time_s = self.get_expiry_time_s(horizon_s);
        let Some(lost) = &mut self.lost_records else { return ReplayAction::Execute };
        let now_s = time_s.unwrap_or(horizon_s.saturating_add(STAMP_MARGIN_S)).max(expiry_time_s);
        lost.snapshot_time_s.get_or_insert(now_s.saturating_add(SNAPSHOT_TIME_MARGIN_S));
        let map = self.keys.get_map();
        if !lost.has_store_fields && map.get_value(map.find_position(key)).is_none() {
            lost.unversioned_keys.insert(key.to_vec());
        }
        lost.choose_action(id, key, change, time_s)
    }
}

//! The replay of a log on the sound chunks of a damaged snapshot.
//!
//! A duplicate is logged like a first attempt, and only its record tells them apart. So a key *stops* at its first write
//! whose effect depends on a lost chunk: that write and all later ones are skipped, and their IDs are stored as expired.
//! Each key thus keeps a state that it really had, which [`Store::merge_states`] relies on.

use std::collections::BTreeSet;

use epochkv_types::{KeyInterval, KeySet};
use serde::{Deserialize, Serialize};

use super::Store;
use super::key_table::PurgeState;
use crate::codec::Scratch;
use crate::packed_map::Entry;
use crate::request_id::{EncodedId, NO_EXPIRY, find_case_variants};

/// What the lost chunks of a full export may have held. No chunk has it; a salvaged file has its postcard encoding.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostRecords {
    /// The exclusive bounds of each lost interval of the request table. `None` is no upper bound.
    gaps: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// The last table key in the sound chunks so far.
    last_request_key: Vec<u8>,
    /// Whether the version floor and the traces of expired and removed records are known.
    has_store_fields: bool,
    may_lack_keys: bool,
    may_lack_fingerprints: bool,
    /// The highest `before_s` of a purge since the snapshot. The version floor after it depends on lost tombstones, so the
    /// replay does not repeat the purge, and the version of each key that it leaves without a record is unknown.
    purged_before_s: Option<u32>,
    stopped_keys: BTreeSet<Vec<u8>>,
    /// The keys of the lost chunks of increments. Each has a state that it really had, but perhaps not its latest one, and
    /// so is stopped from the start.
    outdated_keys: KeySet,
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
            self.may_lack_keys |= !is_first_chunk && !self.gaps.is_empty();
            // Every request record follows every key.
            self.gaps.clear();
        } else if let Some((_, end @ None)) = self.gaps.last_mut() {
            *end = iter_requests().next().map(|entry| entry.copy_key().to_vec());
        }
        if let Some(entry) = iter_requests().last() {
            self.last_request_key = entry.copy_key().to_vec();
        }
    }

    /// Adds what a later `increment` has lost, whose lost chunks may have changed `keys`.
    pub fn add_increment(&mut self, increment: Self, keys: impl IntoIterator<Item = KeyInterval>) {
        self.gaps.extend(increment.gaps);
        // The fields of an increment replace the earlier ones.
        self.has_store_fields = increment.has_store_fields;
        self.may_lack_keys |= increment.may_lack_keys;
        self.outdated_keys = self.outdated_keys.iter_intervals().chain(keys).collect();
    }

    fn has_open_gap(&self) -> bool {
        self.gaps.iter().any(|(_, end)| end.is_none())
    }

    fn is_stopped(&self, key: &[u8]) -> bool {
        self.stopped_keys.contains(key) || self.outdated_keys.contains(key)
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

    /// Returns whether `id` may have been used on `key` before the snapshot, although it has no record. The ID's embedded
    /// time proves nothing, because its clock may have been ahead.
    fn may_be_used(&self, id: EncodedId, key: &[u8]) -> bool {
        !self.has_store_fields
            || (id.expiry_s == NO_EXPIRY && self.may_lack_fingerprints)
            || self.is_in_gap(id, key)
    }

    /// Notes a purge of the tombstones before `before_s`, which the replay does not repeat.
    pub(super) fn add_purge(&mut self, before_s: u32) {
        self.purged_before_s = self.purged_before_s.max(Some(before_s));
    }

    /// Notes that a delta has the purge state `donor`, and this store `own`.
    pub(super) fn add_delta(&mut self, own: PurgeState, donor: PurgeState) {
        if (own.version_floor, own.purged_before_s) != (donor.version_floor, donor.purged_before_s)
        {
            self.add_purge(donor.purged_before_s);
        }
    }

    /// Notes a removal of request records. Its trace depends on the records that it has found.
    pub(super) fn add_removal(&mut self) {
        self.has_store_fields &= self.gaps.is_empty();
    }
}

impl Store {
    /// Declares that the store has loaded only the sound chunks of an export, and that the others may have held `lost`.
    pub fn set_lost_records(&mut self, mut lost: LostRecords) {
        // The fingerprints follow the request records, and only a removal leaves any.
        lost.may_lack_fingerprints = lost.has_open_gap() && !self.get_removed_ids().is_empty();
        // The queues follow the fingerprints, and a part of a queue would give wrong results.
        if lost.has_open_gap() {
            self.queues = Default::default();
        }
        for key in self.list_unsettled_keys().iter().filter(|key| lost.outdated_keys.contains(key))
        {
            self.queues.update_values(key, |entries| entries.clear());
        }
        let is_whole = lost.gaps.is_empty() && lost.has_store_fields && !lost.may_lack_keys;
        self.lost_records = (!is_whole).then(|| lost.into());
    }

    /// Returns the argument of [`Self::set_lost_records`], with what the replay has added to it.
    pub fn find_lost_records(&self) -> Option<&LostRecords> {
        self.lost_records.as_deref()
    }

    /// Returns whether a missing request record does not prove that an ID is unused, because of lost chunks.
    pub fn has_lost_records(&self) -> bool {
        self.find_lost_records().is_some_and(|lost| !lost.gaps.is_empty() || !lost.has_store_fields)
    }

    /// Returns whether the queue of `key` may lack entries, or have one that the replay has skipped.
    pub(super) fn has_uncertain_queue(&self, key: &[u8]) -> bool {
        self.find_lost_records().is_some_and(|lost| lost.has_open_gap() || lost.is_stopped(key))
    }

    /// Returns whether a replay must answer a command as expired, whose `id` has no record on `key`. If it `is_write`,
    /// that stops the key.
    #[inline]
    pub(super) fn skip_replayed_command(
        &mut self,
        id: EncodedId,
        key: &[u8],
        is_write: bool,
    ) -> bool {
        let Some(lost) = &mut self.lost_records else { return false };
        let state = self.keys.get_state(self.keys.get_map().find_position(key));
        // An admission or a fence renews the stamp of a tombstone, and may have copied an outdated version floor.
        let stamp_s = if state.timestamp.is_some() { 0 } else { state.stamp_s };
        let has_unknown_version = state.value.is_none() && Some(stamp_s) <= lost.purged_before_s;
        let may_lack_queue = state.timestamp.is_some() && lost.has_open_gap();
        let is_uncertain = has_unknown_version || may_lack_queue || lost.may_be_used(id, key);
        if is_uncertain && is_write {
            lost.stopped_keys.insert(key.to_vec());
        }
        is_uncertain || lost.is_stopped(key)
    }
}

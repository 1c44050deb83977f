//! The commands with which an operator removes request records, and the trace that a removal leaves.
//!
//! A removal has two steps. The first makes every later record younger than the cutoff, and the second removes the records
//! before it. Both name the same fixed cutoff, so neither a duplicate nor a wrong clock can reach a later record.

use epochkv_types::{KeyInterval, KeySet};
use serde::{Deserialize, Serialize};

use crate::{Attempt, ExpiredIdSet};

/// Above this count, a range joins the [`RemovedIds`] of neighboring intervals.
const MAX_REMOVED_INTERVAL_COUNT: usize = 64;

/// The [`RemovedIds::created_before_s`] of a removal of cluster version 2 whose cutoff is yet to be set. Any ID with a long
/// lifetime may have been removed.
const OPEN_CUTOFF_S: u32 = 1;

/// The request records that a removal selects. The result of an ID that lives for at most an hour is never selected.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdSelection {
    /// The keys that were written.
    pub keys: KeyInterval,
    /// A record with this stamp or a later one stays. A stamp is a Unix second.
    pub stamped_before_s: u32,
    /// An ID with this embedded Unix second or a later one stays.
    pub created_before_s: u32,
}

/// The records of an [`IdSelection`] that stay, since cluster version 4. The default exempts none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdExemptions {
    /// Whether the IDs that were answered as cancelled or expired stay, if only their records keep them from executing.
    pub keeps_cancellations: bool,
    /// A permanent ID with this stamp or a later one stays.
    pub permanent_from_s: Option<u32>,
    /// An ID that expires within an hour after this Unix second stays.
    pub time_s: Option<u32>,
}

/// The records that a removal counts. It travels as JSON, which is that of an [`IdSelection`] without the exemptions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelectionQuery {
    /// The selected records.
    #[serde(flatten)]
    pub selection: IdSelection,
    /// Those of them that stay.
    #[serde(default)]
    pub exemptions: IdExemptions,
}

impl SelectionQuery {
    /// Returns the same query for `keys`.
    pub fn replace_keys(&self, keys: KeyInterval) -> Self {
        Self { selection: IdSelection { keys, ..self.selection }, ..*self }
    }
}

/// One step of a removal, for the range of the command's key. It takes effect at a later closing, and is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RemovalStep {
    /// Gives every later record that a removal could select at least this stamp. The status is `ConditionFailed` until
    /// that is in effect.
    RaiseStampFloor(u32),
    /// Removes the records. It has no effect, and gives `ConditionFailed`, if the stamp floor is below
    /// [`IdSelection::stamped_before_s`].
    RemoveRecords(IdSelection),
    /// Adopts the removals of a backup's source. The status is `ConditionFailed` until that is in effect.
    AdoptRemovedIds(RemovedIdSet),
    /// Since cluster version 4: like [`Self::RemoveRecords`], without the exempt records. It also removes the blocks of
    /// fingerprints whose IDs are all selected, and so fences the keys. Only the command line of release 0.3.0 sends it.
    RemoveUnlessExempt(IdSelection, IdExemptions),
    /// Since cluster version 4: adopts the expired IDs of a backup's source. Those without a record are answered as
    /// expired. The status is `ConditionFailed` until that is in effect.
    AdoptExpiredIds(ExpiredIdSet),
    /// Since cluster version 4: removes the records that [`Self::RemoveUnlessExempt`] does, and keeps a fingerprint of each
    /// permanent ID, which is then answered as expired.
    ReplaceWithFingerprints(IdSelection, IdExemptions),
    /// Since cluster version 5: ends [`Store::is_fenced`](crate::Store::is_fenced) for these keys.
    ReopenPermanentIds(KeySet),
}

impl RemovalStep {
    /// Returns the size of the keys in the step, in bytes.
    pub(crate) fn get_size(&self) -> usize {
        let get_size =
            |keys: &KeyInterval| keys.start.len() + keys.end.as_ref().map_or(0, |end| end.len());
        match self {
            Self::RaiseStampFloor(_) => 0,
            Self::RemoveRecords(selection)
            | Self::RemoveUnlessExempt(selection, _)
            | Self::ReplaceWithFingerprints(selection, _) => get_size(&selection.keys),
            Self::AdoptRemovedIds(set) => set.0.iter().map(|ids| get_size(&ids.keys)).sum(),
            Self::AdoptExpiredIds(set) => set.get_size(),
            Self::ReopenPermanentIds(keys) => keys.get_size(),
        }
    }
}

/// What one range holds of an [`IdSelection`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelectionStats {
    /// The count of selected records.
    pub record_count: u64,
    /// Their size.
    pub record_bytes: u64,
    /// Their highest stamp.
    pub max_stamp_s: u32,
    /// The range's stamp floor; see [`RemovalStep::RaiseStampFloor`].
    pub stamp_floor_s: u32,
    /// Whether a step of any removal waits for a closing.
    pub has_pending_steps: bool,
    /// The lowest and the highest attempt in the queues whose IDs may be selected. They get their records at the drain.
    #[serde(default)]
    pub queued_attempts: Option<(Attempt, Attempt)>,
}

/// The IDs of an interval whose records may have been removed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RemovedIds {
    pub keys: KeyInterval,
    /// Whether a permanent ID was removed without a fingerprint. Those have no time, so that could have been any of them.
    pub has_permanent_ids: bool,
    /// Every removed ID with a long lifetime has an earlier embedded time.
    pub created_before_s: u32,
}

impl RemovedIds {
    /// Returns the smallest value that includes both.
    fn join_with(&self, other: &Self) -> Self {
        let start = self.keys.start.clone().min(other.keys.start.clone());
        let ends = self.keys.end.clone().zip(other.keys.end.clone());
        Self {
            keys: KeyInterval { start, end: ends.map(|(first, second)| first.max(second)) },
            has_permanent_ids: self.has_permanent_ids || other.has_permanent_ids,
            created_before_s: self.created_before_s.max(other.created_before_s),
        }
    }
}

/// The IDs whose records removals may have deleted, so that a missing record does not prove that they never executed.
/// Its size is bounded, and it never excludes an ID that it has included.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RemovedIdSet(Vec<RemovedIds>);

impl RemovedIdSet {
    /// Returns the permanent IDs of `keys`, and their IDs with a long lifetime and an embedded time before `created_before_s`.
    pub fn from_interval(keys: KeyInterval, created_before_s: u32) -> Self {
        Self(vec![RemovedIds { keys, has_permanent_ids: true, created_before_s }])
    }

    /// Like [`Self::from_interval`], with a cutoff that [`Self::close_cutoffs`] sets later.
    pub fn from_open_interval(keys: KeyInterval) -> Self {
        Self::from_interval(keys, OPEN_CUTOFF_S)
    }

    /// Returns the intervals whose cutoff is open, with the cutoff `created_before_s`. Their insertion closes them.
    pub fn close_cutoffs(&self, created_before_s: u32) -> Self {
        let set_cutoff =
            |ids: &RemovedIds, created_before_s| RemovedIds { created_before_s, ..ids.clone() };
        let open = self.0.iter().filter(|ids| {
            ids.created_before_s == OPEN_CUTOFF_S
                && !self.contains_ids(&set_cutoff(ids, OPEN_CUTOFF_S + 1))
        });
        Self(open.map(|ids| set_cutoff(ids, created_before_s)).collect())
    }

    /// Returns the keys on which a used permanent ID may have neither a record nor a fingerprint.
    pub fn collect_keys_of_permanent_ids(&self) -> KeySet {
        self.0.iter().filter(|ids| ids.has_permanent_ids).map(|ids| ids.keys.clone()).collect()
    }

    /// Returns whether nothing was removed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the IDs of `other`.
    pub fn insert_set(&mut self, other: &Self) {
        other.0.iter().for_each(|ids| self.insert_ids(ids.clone()));
    }

    /// Returns whether it includes the IDs of `other`.
    pub fn contains_set(&self, other: &Self) -> bool {
        other.0.iter().all(|ids| self.contains_ids(ids))
    }

    fn contains_ids(&self, ids: &RemovedIds) -> bool {
        self.0.iter().any(|known| known.join_with(ids) == *known)
    }

    pub(crate) fn iter_at_key(&self, key: &[u8]) -> impl Iterator<Item = &RemovedIds> {
        self.0.iter().filter(move |ids| ids.keys.contains(key))
    }

    pub(crate) fn insert_ids(&mut self, ids: RemovedIds) {
        if self.contains_ids(&ids) {
            return;
        }
        match self.0.binary_search_by(|known| known.keys.cmp(&ids.keys)) {
            Ok(index) => self.0[index] = self.0[index].join_with(&ids),
            Err(index) => self.0.insert(index, ids),
        }
        if self.0.len() > MAX_REMOVED_INTERVAL_COUNT {
            let get_common_prefix_size = |&index: &usize| {
                let (lower, upper) = (&self.0[index - 1].keys.start, &self.0[index].keys.start);
                lower.iter().zip(upper).take_while(|(first, second)| first == second).count()
            };
            let index = (1..self.0.len()).max_by_key(get_common_prefix_size).unwrap_or(1);
            let upper = self.0.remove(index);
            let lower = self.0.remove(index - 1);
            self.insert_ids(lower.join_with(&upper));
        }
    }
}

//! What a salvage needs to return a key to its state before a drained part. The store of a running node keeps none of it.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_types::KeyInterval;

use super::Store;
use super::request_table::RequestSlot;
use crate::records::KeyRecord;
use crate::{Attempt, AttemptOutcome, ReadResult, Vote};

/// A voting part that has left its queue.
#[derive(Clone, Debug)]
pub(crate) struct DrainedPart {
    pub attempt: Attempt,
    pub outcome: AttemptOutcome,
    pub vote: Option<Vote>,
    /// The content of an [`crate::EncodedKeys`].
    pub other_keys: Box<[u8]>,
    /// The state of the key before the part.
    pub previous_state: ReadResult,
}

/// The history of one key since the first of its `parts`.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeyUndoLog {
    /// In ascending order, each with the count of `request_ids` before it.
    pub parts: Vec<(DrainedPart, usize)>,
    /// The IDs of the new request records, in the order of execution.
    pub request_ids: Vec<Bytes>,
}

impl KeyUndoLog {
    /// Returns the approximate size in memory.
    pub fn measure_size(&self) -> usize {
        let measure_part = |item @ (part, _): &(DrainedPart, usize)| {
            let value_size = part.previous_state.value.as_ref().map_or(0, Bytes::len);
            size_of_val(item) + part.other_keys.len() + value_size
        };
        let id_sizes = self.request_ids.iter().map(|id| size_of_val(id) + id.len());
        self.parts.iter().map(measure_part).chain(id_sizes).sum()
    }
}

/// The drains of a store since [`Store::start_undo_log`].
#[derive(Clone, Debug)]
pub(crate) struct UndoLog {
    /// The highest attempt that the store had drained at the start.
    pub initial_timestamp: Option<Attempt>,
    pub keys: BTreeMap<Bytes, KeyUndoLog>,
}

impl UndoLog {
    /// Adds `part` of `key`, before the store writes its request record.
    pub(super) fn push_part(&mut self, key: &[u8], part: DrainedPart) {
        let log = self.keys.entry(Bytes::copy_from_slice(key)).or_default();
        log.parts.push((part, log.request_ids.len()));
    }

    /// Adds the request record that the store is about to write to the empty `slot`.
    #[cold]
    pub(super) fn push_request(&mut self, slot: &RequestSlot) {
        if let Some(log) = self.keys.get_mut(slot.get_command_key()) {
            log.request_ids.push(slot.get_id().format_text());
        }
    }

    fn select_keys(&self, is_selected: impl Fn(&Bytes) -> bool) -> Self {
        let keys = self.keys.iter().filter(|(key, _)| is_selected(key));
        let keys = keys.map(|(key, log)| (key.clone(), log.clone())).collect();
        Self { initial_timestamp: self.initial_timestamp, keys }
    }

    /// Returns the log of the store at `index` among those that `split_keys` create.
    pub(super) fn copy_split_part(&self, split_keys: &[Bytes], index: usize) -> Self {
        self.select_keys(|key| split_keys.partition_point(|start| start <= key) == index)
    }
}

impl Store {
    /// Records the later drains for [`crate::SalvagedQueues::roll_back_transactions`], and discards any earlier ones.
    /// The store must be undamaged, and must not load a chunk after that.
    pub fn start_undo_log(&mut self) {
        let initial_timestamp = self.progress.drained_timestamp;
        self.undo_log = Some(Box::new(UndoLog { initial_timestamp, keys: BTreeMap::new() }));
    }

    /// Prevents a rollback of this store, whose part checksum does not describe the records that a salvage uses.
    pub fn discard_undo_log(&mut self) {
        self.undo_log = None;
    }

    /// Returns the undo log of `keys`, if the store keeps one.
    pub(crate) fn copy_undo_log(&self, keys: &KeyInterval) -> Option<UndoLog> {
        Some(self.undo_log.as_ref()?.select_keys(|key| keys.contains(key)))
    }

    /// Replaces the record of `key` by `state`.
    pub(crate) fn put_key_state(&mut self, key: &[u8], state: &ReadResult) {
        self.keys.put(self.keys.get_map().find_position(key), key, KeyRecord::from(state));
    }
}

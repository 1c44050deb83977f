//! What backups, exports and salvages read of a store.

use epochkv_types::KeyInterval;

use super::Store;
use super::request_table::split_request_key;
use super::table::StoreTable;
use crate::packed_map::{Entry, Page, PageCursor};
use crate::{BackupItem, QueueCopy, QueueEffects, QueueSummary, RecordSelection};

fn find_backup_item(
    table: &dyn StoreTable,
    (entry, page): (Entry, &Page),
    since_s: Option<u32>,
) -> Option<BackupItem> {
    let is_selected = since_s.is_none_or(|since_s| table.is_in_delta(entry, since_s));
    let record = is_selected.then(|| table.find_backup_record(entry, page))??;
    Some(BackupItem { key: table.copy_command_key(entry), record })
}

impl Store {
    /// Iterates over all key records, tombstones included, then all request records, and then all fingerprints. They lack
    /// the effects of the queues.
    pub fn iter_backup_items(&self) -> impl Iterator<Item = BackupItem> + '_ {
        self.iter_items_since(None)
    }

    fn iter_items_since(&self, since_s: Option<u32>) -> impl Iterator<Item = BackupItem> + '_ {
        self.list_tables().into_iter().flat_map(move |table| {
            let (map, mut cursor) = (table.export_map(), PageCursor::default());
            let read_page_items = move || {
                let page = map.read_page(&mut cursor)?;
                let find_item = |entry| find_backup_item(table, (entry, page), since_s);
                Some(Vec::from_iter(page.iter_entries().filter_map(find_item)))
            };
            std::iter::from_fn(read_page_items).flatten()
        })
    }

    /// Like [`Self::iter_backup_items`], with only the records of `selection`. It may include those of other keys than
    /// `keys`. A `since_s` needs [`Self::can_export_since`].
    pub fn iter_selected_items<'a>(
        &'a self,
        keys: &'a KeyInterval,
        RecordSelection { since_s, omits_requests }: RecordSelection,
    ) -> Box<dyn Iterator<Item = BackupItem> + Send + 'a> {
        if !omits_requests {
            return Box::new(self.iter_items_since(since_s));
        }
        let entries = self.keys.get_map().iter_entries_from(&keys.start);
        let entries = entries.take_while(|(entry, _)| keys.ends_after(&entry.copy_key()));
        Box::new(entries.filter_map(move |entry| find_backup_item(&self.keys, entry, since_s)))
    }

    /// Returns the version floor of the latest finished restore, or 0. That restore has left no lower version in any range, so
    /// a key that still has this version has not been written since.
    pub fn get_restored_version_floor(&self) -> u64 {
        if self.is_expiry_paused() { 0 } else { self.keys.purge_state.requested_version_floor }
    }

    /// Returns the first read of a snapshot's round, for `keys`.
    pub fn summarize_queues(&self, keys: &KeyInterval) -> QueueSummary {
        let drained_count = self.progress.drained_count;
        let mut summary = QueueSummary { drained_count, ..Default::default() };
        for key in self.list_unsettled_keys().iter().filter(|key| keys.contains(key)) {
            let queued = self
                .queues
                .get_values(key)
                .iter()
                .filter_map(|(_, entry)| Some((entry.find_voting_attempt()?, entry.outcome)));
            let retained = self.retained.get_values(key).iter();
            let retained =
                retained.map(|(number, retained)| (number.attempt, Some(retained.outcome)));
            for (attempt, outcome) in queued.chain(retained) {
                let known_outcome = summary.attempts.entry(attempt).or_default();
                *known_outcome = known_outcome.or(outcome);
            }
        }
        summary
    }

    /// Returns the second read of a snapshot's round, for `keys`.
    pub fn copy_queues(&self, keys: &KeyInterval) -> QueueCopy {
        let queued_keys = self.iter_queued_keys().filter(|key| keys.contains(key));
        QueueCopy {
            progress: self.progress,
            queues: queued_keys.map(|key| (key.clone(), self.copy_queue(&key))).collect(),
            next_since_s: self.requests.get_floor_s(),
            measured_ends: Default::default(),
        }
    }

    /// Replaces the queues by what `effects` has for `keys`. The result is only fit for a backup.
    pub fn apply_queue_effects(
        &mut self,
        QueueEffects(effects, _): &QueueEffects,
        keys: &KeyInterval,
    ) {
        (self.queues, self.retained) = Default::default();
        for key in effects.keys.get_map().iter_entries().map(|entry| entry.copy_key()) {
            if keys.contains(&key) {
                let position = self.keys.get_map().find_position(&key);
                self.keys.put(position, &key, effects.keys.find_state(&key));
            }
        }
        for entry in effects.requests.get_map().iter_entries_from(&[]) {
            let request_key = entry.copy_key();
            let (id, key) = split_request_key(&request_key).expect("a stored request key is valid");
            if keys.contains(key) {
                self.requests.insert(&self.requests.find_slot(id, key), entry.value);
            }
        }
    }
}

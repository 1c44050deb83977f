//! A chain of incremental backups, with one link per snapshot of a run. Merged, it must have that snapshot's records.

use epochkv_consensus::{KeyInterval, KeySet};
use epochkv_kv::{
    BackupItem, QueueEffects, RecordSelection, RestoredRecord, WriteStatus, merge_items,
};
use epochkv_node::RangeCopy;

/// The merged links so far. The default has none.
#[derive(Default)]
pub(crate) struct BackupChain {
    items: Vec<BackupItem>,
    /// The stamp from which the next link of each interval starts.
    cursors: Vec<(KeyInterval, u32)>,
}

fn has_value(item: &BackupItem) -> bool {
    item.record.find_key_state().is_some_and(|state| state.value.is_some())
}

impl BackupChain {
    /// Adds the changes of `copies`, which lack the `effects` of their queues. Returns whether any was a delta.
    pub fn add_link(
        &mut self,
        copies: &[(KeyInterval, RangeCopy)],
        effects: &QueueEffects,
    ) -> bool {
        let mut has_delta = false;
        for (keys, RangeCopy { store, .. }) in copies {
            let mut replaced_keys = KeySet::from(keys);
            for (base_keys, since_s) in &self.cursors {
                if base_keys.overlaps(keys) && store.can_export_since(*since_s) {
                    let selection =
                        RecordSelection { since_s: Some(*since_s), omits_requests: false };
                    let delta = store.iter_selected_items(keys, selection);
                    self.items.extend(
                        delta.filter(|item| {
                            keys.contains(&item.key) && base_keys.contains(&item.key)
                        }),
                    );
                    replaced_keys = replaced_keys.compute_difference(&base_keys.into());
                    has_delta = true;
                }
            }
            self.items.retain(|item| !replaced_keys.contains(&item.key));
            self.items
                .extend(store.iter_backup_items().filter(|item| replaced_keys.contains(&item.key)));
        }
        self.items.extend(effects.iter_backup_items());
        self.items = merge_items(std::mem::take(&mut self.items));
        let get_cursor = |(keys, copy): &(KeyInterval, RangeCopy)| {
            (keys.clone(), copy.store.copy_queues(keys).next_since_s)
        };
        self.cursors = copies.iter().map(get_cursor).collect();
        has_delta
    }

    /// Checks that the chain has every record of `snapshot`, and no other present key. It may keep purged tombstones and
    /// expired results.
    pub fn check_snapshot(&self, snapshot: &[BackupItem]) -> Result<(), String> {
        let is_expired = |item: &BackupItem| matches!(&item.record, RestoredRecord::Request { result, .. } if result.status == WriteStatus::IdExpired);
        // Both lists have the order of `merge_items`, so one pass finds each record.
        let mut remaining = self.items.iter();
        for item in merge_items(snapshot.to_vec()).iter().filter(|item| !is_expired(item)) {
            if !remaining.any(|other| other == item) {
                return Err(format!("the chain of backups lacks {item:?}"));
            }
        }
        let [actual, expected] = [&self.items[..], snapshot]
            .map(|items| items.iter().filter(|item| has_value(item)).count());
        if actual != expected {
            return Err(format!(
                "the chain of backups has key_count {actual}, expected {expected}"
            ));
        }
        Ok(())
    }
}

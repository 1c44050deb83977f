//! Divides the records that queues write by key interval.

use epochkv_api::KeyInterval;
use epochkv_kv::{BackupItem, QueueEffects};

/// Returns the records of `effects` for each of the ascending `intervals`, which cover their keys.
pub(super) fn distribute_effects(
    effects: &QueueEffects,
    intervals: &[&KeyInterval],
) -> Vec<Vec<BackupItem>> {
    let mut items = vec![Vec::new(); intervals.len()];
    for item in effects.iter_backup_items() {
        items[intervals.partition_point(|keys| !keys.ends_after(&item.key))].push(item);
    }
    items
}

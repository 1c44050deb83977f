//! Applies later records to earlier ones.

use bytes::Bytes;
use epochkv_api::KeyInterval;
use epochkv_kv::{BackupItem, QueueEffects, RestoredRecord, WriteStatus};

/// Items with equal identities are states of one record. The variants are in the order of a range file.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum RecordIdentity<'a> {
    Key(&'a Bytes),
    Request(&'a Bytes, &'a Bytes),
    Fingerprints(&'a Bytes, &'a [epochkv_kv::IdFingerprint]),
}

fn get_identity(BackupItem { key, record }: &BackupItem) -> RecordIdentity<'_> {
    match record {
        RestoredRecord::Request { request_id, .. } => RecordIdentity::Request(request_id, key),
        RestoredRecord::Fingerprints(block) => RecordIdentity::Fingerprints(key, block),
        _ => RecordIdentity::Key(key),
    }
}

/// Sorts `items`, and keeps the last state of each record. As in a store, the answer *expired* replaces no result.
pub(super) fn merge_items(mut items: Vec<BackupItem>) -> Vec<BackupItem> {
    items.sort_by(|first, second| get_identity(first).cmp(&get_identity(second)));
    items.dedup_by(|later, earlier| {
        let is_same_record = get_identity(later) == get_identity(earlier);
        let is_expired = matches!(&later.record, RestoredRecord::Request { result, .. }
            if result.status == WriteStatus::IdExpired);
        if is_same_record && !is_expired {
            std::mem::swap(later, earlier);
        }
        is_same_record
    });
    items
}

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

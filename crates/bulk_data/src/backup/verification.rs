//! Compares the target of a restore with the backup.

use std::collections::HashSet;

use epochkv_client::AdminClient;
use epochkv_kv::{BackupItem, RestoredRecord};
use xxhash_rust::xxh3::xxh3_64;

use super::range_copies::read_range_copies;
use super::reader::Backup;
use super::restore::{renumber_item, visit_items};
use super::target::{Target, check_queues_are_empty};
use crate::receipts::is_backup_receipt;
use crate::{Error, ProgressReporter, Result};

fn compute_hash(item: &BackupItem) -> u64 {
    let mut bytes = Vec::new();
    item.encode_item(&mut bytes);
    xxh3_64(&bytes)
}

pub(super) fn create_conflict_error(cause: String) -> Error {
    Error::Precondition(format!("{cause}: another client wrote during the restore"))
}

/// Checks that the cluster has every key of `backup` as it was restored above `version_floor`, and no
/// key or request record of another client.
pub(super) async fn verify_restore(
    admin: &AdminClient,
    target: &Target<'_>,
    backup: &Backup,
    version_floor: u64,
    progress: &dyn ProgressReporter,
) -> Result<()> {
    let mut expected = HashSet::new();
    visit_items(backup, progress, |item| {
        expected.insert(compute_hash(&renumber_item(item.clone(), version_floor)));
        Ok(())
    })?;
    let key_counts = read_range_copies(admin, progress, async |mut stream, keys| {
        check_queues_are_empty(&stream)?;
        let mut key_count = 0;
        while let Some(items) = stream.receive_items().await? {
            for item in items.iter().filter(|item| keys.contains(&item.key)) {
                let has_value = item.record.find_key_state().map(|state| state.value.is_some());
                match item.record {
                    _ if has_value == Some(false) => continue,
                    // Their blocks depend on the order of the restore, and no client writes them.
                    RestoredRecord::Fingerprints(_) => continue,
                    _ if has_value == Some(true) => key_count += 1,
                    _ if target.has_request_record(item) || is_backup_receipt(item) => continue,
                    _ => {}
                }
                if !expected.contains(&compute_hash(item)) {
                    let key = String::from_utf8_lossy(&item.key);
                    return Err(create_conflict_error(format!(
                        "key {key:?} differs from the backup"
                    )));
                }
            }
        }
        Ok(key_count)
    });
    let (actual, expected) =
        (key_counts.await?.iter().sum::<u64>(), backup.get_summary().key_count);
    if actual != expected {
        return Err(create_conflict_error(format!("key_count is {actual}, expected {expected}")));
    }
    Ok(())
}

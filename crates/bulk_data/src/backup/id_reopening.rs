//! Lets fenced keys accept new permanent request IDs again; see [`epochkv_kv::Store::is_fenced`].

use std::time::Instant;

use bytes::Bytes;
use epochkv_api::{ClusterVersion, KeyInterval, KeySet};
use epochkv_client::{AdminClient, Operation};
use epochkv_kv::RemovalStep;

use super::range_copies::read_interval_copies;
use super::target::{LOWEST_KEY, POLL_INTERVAL, TIMEOUT, check_cluster_version, write_operations};
use crate::load::connect_bulk_client;
use crate::{Error, ProgressReporter, Result};

/// Returns the fenced part of `keys`.
pub async fn read_fenced_keys(
    admin: &AdminClient,
    keys: &KeySet,
    progress: &dyn ProgressReporter,
) -> Result<KeySet> {
    Ok(read_fenced_intervals(admin, keys, progress).await?.into_iter().collect())
}

/// Reopens the fenced part of `keys`, and returns that part.
pub async fn reopen_keys(
    admin: &AdminClient,
    keys: &KeySet,
    progress: &dyn ProgressReporter,
) -> Result<KeySet> {
    check_cluster_version(&admin.survey_cluster().await?, ClusterVersion::V5)?;
    let (client, started_at) = (connect_bulk_client(admin).await?, Instant::now());
    let mut remaining = read_fenced_intervals(admin, keys, progress).await?;
    let fenced_keys = remaining.iter().cloned().collect();
    while !remaining.is_empty() {
        if started_at.elapsed() > TIMEOUT {
            let message = format!("a range has not reopened its keys within {TIMEOUT:?}");
            return Err(epochkv_client::Error::Unknown { request_id: Bytes::new(), message }.into());
        }
        let steps = remaining.iter().map(|keys| {
            let step = RemovalStep::ReopenPermanentIds(keys.into());
            (keys.start.clone().max(LOWEST_KEY), Operation::Removal(Box::new(step)))
        });
        write_operations(&client, steps, "removal").await?;
        tokio::time::sleep(POLL_INTERVAL).await;
        remaining = (read_fenced_intervals(admin, keys, progress).await)
            .map_err(|error| Error::Incomplete(Box::new(error)))?;
    }
    Ok(fenced_keys)
}

/// Returns the fenced intervals of `keys`, each within one range.
async fn read_fenced_intervals(
    admin: &AdminClient,
    keys: &KeySet,
    progress: &dyn ProgressReporter,
) -> Result<Vec<KeyInterval>> {
    let sets = read_interval_copies(
        admin,
        keys.iter_intervals().collect(),
        None,
        progress,
        async |copy, keys| {
            let removed_keys = copy.removed_ids.collect_keys_of_permanent_ids();
            Ok(removed_keys
                .compute_intersection(&keys.into())
                .compute_difference(&copy.reopened_keys))
        },
    );
    let sets = sets.await?;
    let intervals = sets.iter().flat_map(KeySet::iter_intervals);
    // No command reaches a range that ends at the lowest key.
    Ok(intervals.filter(|keys| keys.ends_after(&LOWEST_KEY)).collect())
}

//! Removes permanent and long-lived request IDs; see [`RemovalStep`].
//!
//! Every round measures confirmed copies of the unfinished intervals and sends each its next step, so splits, moves and lost
//! commands leave no gap.

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_api::{EpochNumber, KeyInterval, format_count};
use epochkv_client::{AdminClient, Operation, Refusal, RefusalReason, get_unix_ms};
use epochkv_kv::{IdSelection, RemovalStep, SelectionStats};
use futures::{StreamExt, TryStreamExt, stream};

use super::range_copies::read_interval_copies;
use super::target::MAX_CONCURRENT_REQUEST_COUNT;
use crate::load::connect_bulk_client;
use crate::{ProgressReporter, Result};

const ROUND_INTERVAL: Duration = Duration::from_millis(500);

/// An interval within one range.
#[derive(Clone, Debug, PartialEq)]
struct Part {
    keys: KeyInterval,
    stats: SelectionStats,
    /// A switch is progress too, because it may have examined only records that stay.
    epoch_number: EpochNumber,
}

/// The request IDs that a removal will remove. Its cutoff is fixed.
#[derive(Clone, Debug)]
pub struct IdRemovalPlan {
    selection: IdSelection,
    /// The intervals that have selected records.
    parts: Vec<Part>,
}

impl IdRemovalPlan {
    /// Selects the IDs of `keys` that are at least `min_age_s` old, or all that exist now if that is 0. It changes nothing.
    pub async fn create(
        admin: &AdminClient,
        keys: KeyInterval,
        min_age_s: u32,
        progress: &dyn ProgressReporter,
    ) -> Result<Self> {
        let now_s = get_earliest_time_s(admin).await?;
        let (stamped_before_s, created_before_s) = match min_age_s {
            0 => (u32::MAX, now_s.saturating_add(1)),
            _ => (now_s.saturating_sub(min_age_s), now_s.saturating_sub(min_age_s)),
        };
        let mut selection = IdSelection { keys: keys.clone(), stamped_before_s, created_before_s };
        let parts = measure_parts(admin, &selection, vec![keys], progress).await?;
        // Wrong clocks can have left stamps in the future, so "every ID" is not "every ID before now".
        let max_stamp_s = parts.iter().map(|part| part.stats.max_stamp_s).max();
        selection.stamped_before_s = max_stamp_s.map_or(0, |stamp_s| stamp_s.saturating_add(1));
        Ok(Self { selection, parts })
    }

    /// Returns the Unix second before which the selected IDs were first used.
    pub fn get_cutoff_s(&self) -> u32 {
        self.selection.created_before_s
    }

    /// Returns the count of the selected IDs.
    pub fn get_id_count(&self) -> u64 {
        self.parts.iter().map(|part| part.stats.record_count).sum()
    }

    /// Returns the size of the selected IDs' records on one replica.
    pub fn get_id_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.stats.record_bytes).sum()
    }

    /// Removes the selected IDs. The outcome is unknown after `stall_timeout` without progress.
    pub async fn remove_ids(
        &self,
        admin: &AdminClient,
        stall_timeout: Duration,
        progress: &dyn ProgressReporter,
    ) -> Result<()> {
        let client = connect_bulk_client(admin).await?;
        let (mut parts, mut changed_at) = (self.parts.clone(), Instant::now());
        while !parts.is_empty() {
            if changed_at.elapsed() > stall_timeout {
                let ranges = format_count(parts.len(), "range");
                let message = format!(
                    "the removal is unfinished in {ranges}; see `cluster status`, and run it again"
                );
                return Err(
                    epochkv_client::Error::Unknown { request_id: Bytes::new(), message }.into()
                );
            }
            let writes = parts.iter().filter_map(|Part { keys, stats, .. }| {
                let key = keys.start.clone().max(Bytes::from_static(b"\0"));
                let operation = Operation::Removal(Box::new(self.find_next_step(stats)?));
                Some(client.write(key, operation).with_request_id("removal").into_future())
            });
            let results = stream::iter(writes).buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
            results.try_collect::<Vec<_>>().await?;
            tokio::time::sleep(ROUND_INTERVAL).await;
            let intervals = parts.iter().map(|part| part.keys.clone()).collect();
            let remaining = measure_parts(admin, &self.selection, intervals, progress).await?;
            if remaining != parts {
                (parts, changed_at) = (remaining, Instant::now());
            }
        }
        Ok(())
    }

    /// The records are removed only after the stamp floor was seen, so no delay of that step lets it reach a later record.
    fn find_next_step(&self, stats: &SelectionStats) -> Option<RemovalStep> {
        let cutoff_s = self.selection.stamped_before_s;
        (!stats.has_pending_steps).then(|| match stats.stamp_floor_s < cutoff_s {
            true => RemovalStep::RaiseStampFloor(cutoff_s),
            false => RemovalStep::RemoveRecords(self.selection.clone()),
        })
    }
}

/// Returns the earliest of this machine's time and the times that the nodes trust, so that no fast clock ages an ID.
async fn get_earliest_time_s(admin: &AdminClient) -> Result<u32> {
    let survey = admin.survey_cluster().await?;
    let statuses = survey.nodes.iter().filter_map(|node| node.status.as_ref().ok());
    let Some(time_s) = statuses.filter_map(|status| status.trusted_time_s).min() else {
        let message = "no node reports the time of a majority of the clocks; wait until a \
                       majority runs release 0.2.0 or later";
        return Err(create_refusal(RefusalReason::Unavailable, message));
    };
    Ok(time_s.min(u32::try_from(get_unix_ms() / 1000).unwrap_or(u32::MAX)))
}

/// Returns the parts of `intervals` that have records of `selection`.
async fn measure_parts(
    admin: &AdminClient,
    selection: &IdSelection,
    intervals: Vec<KeyInterval>,
    progress: &dyn ProgressReporter,
) -> Result<Vec<Part>> {
    let parts =
        read_interval_copies(admin, intervals, Some(selection), progress, async |copy, keys| {
            let message = "a node runs a release that cannot count request IDs; upgrade every node";
            let stats = copy
                .selection_stats
                .ok_or_else(|| create_refusal(RefusalReason::Invalid, message))?;
            Ok(Part { keys: keys.clone(), stats, epoch_number: copy.epoch.number })
        });
    Ok(parts.await?.into_iter().filter(|part| part.stats.record_count > 0).collect())
}

fn create_refusal(reason: RefusalReason, message: &str) -> crate::Error {
    epochkv_client::Error::from(Refusal::new(reason, message)).into()
}

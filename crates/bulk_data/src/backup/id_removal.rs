//! Removes permanent and long-lived request IDs; see [`RemovalStep`].
//!
//! Every round measures confirmed copies of the unfinished intervals and sends each its next step, so splits, moves and lost
//! commands leave no gap.

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_api::{ClusterVersion, EpochNumber, KeyInterval, NodeState, format_count};
use epochkv_client::{AdminClient, Client, Operation, Refusal, RefusalReason, Survey};
use epochkv_kv::{
    Attempt, IdExemptions, IdSelection, RemovalStep, RemovedIdSet, SelectionQuery, SelectionStats,
};

use super::range_copies::read_interval_copies;
use super::target::{LOWEST_KEY, check_cluster_version, write_operations};
use crate::load::connect_bulk_client;
use crate::{Error, ProgressReporter, Result};

const ROUND_INTERVAL: Duration = Duration::from_millis(500);

/// An interval within one range.
#[derive(Clone, Debug, PartialEq)]
struct Part {
    /// The index in [`IdRemovalPlan::queries`].
    query_index: usize,
    keys: KeyInterval,
    stats: SelectionStats,
    /// Whether the range has adopted [`IdRemovalPlan::removed_ids`].
    has_removed_ids: bool,
    /// A switch is progress too, because it may have examined only records that stay.
    epoch_number: EpochNumber,
}

/// What an operator asks to remove.
#[derive(Clone, Debug)]
pub struct IdRemovalOptions {
    /// The keys that were written.
    pub keys: KeyInterval,
    /// This machine's Unix time at the start of the command, before anything has waited.
    pub started_at_s: u32,
    /// The lowest age at `started_at_s`. With `None`, every permanent ID that exists when its range is counted is selected.
    pub min_age_s: Option<u32>,
    /// Whether the permanent IDs that were answered as cancelled or expired are selected too.
    pub includes_cancellations: bool,
    /// Whether it repeats a removal of cluster version 2, which left no trace of the records that it deleted.
    pub is_repetition: bool,
    /// Whether the ages count although some node's jumps of the clocks are missing.
    pub trusts_past_clocks: bool,
}

/// The request IDs that a removal will remove. Its cutoff is fixed.
#[derive(Clone, Debug)]
pub struct IdRemovalPlan {
    /// They select disjoint records, and the first has the cutoff.
    queries: Vec<SelectionQuery>,
    /// What the ranges treat as removed afterwards, even without a selected record: a removal of cluster version 2 may
    /// have deleted it, and left no trace. It is empty without [`IdRemovalOptions::is_repetition`].
    removed_ids: RemovedIdSet,
    /// The unfinished intervals.
    parts: Vec<Part>,
}

impl IdRemovalPlan {
    /// Selects the IDs of `options`, with the nodes' times from `survey`. It changes nothing.
    pub async fn create(
        admin: &AdminClient,
        survey: &Survey,
        options: IdRemovalOptions,
        progress: &dyn ProgressReporter,
    ) -> Result<Self> {
        let IdRemovalOptions {
            keys,
            started_at_s,
            min_age_s,
            includes_cancellations,
            is_repetition,
            trusts_past_clocks,
        } = options;
        let cluster_time_s = get_earliest_time_s(survey)?;
        let now_s = started_at_s.min(cluster_time_s);
        let cutoff_s = match min_age_s {
            // Stamps are whole seconds, and the nodes' readings of each other's clocks are a little late.
            None | Some(0) => started_at_s.min(cluster_time_s.saturating_add(1)).saturating_add(1),
            Some(min_age_s) => now_s.saturating_sub(min_age_s),
        };
        let selection = IdSelection {
            keys: keys.clone(),
            stamped_before_s: min_age_s.map_or(u32::MAX, |_| cutoff_s),
            created_before_s: cutoff_s,
        };
        let exemptions = IdExemptions {
            keeps_cancellations: true,
            permanent_from_s: (min_age_s.filter(|&min_age_s| min_age_s > 0))
                .and_then(|_| find_lowest_stamp_s(survey, cutoff_s)),
            time_s: Some(now_s),
        };
        let mut queries = vec![SelectionQuery { selection: selection.clone(), exemptions }];
        if includes_cancellations {
            // Only a permanent ID leaves a fingerprint. Without its record, a short-lived ID that was answered as expired
            // would execute under slow clocks.
            queries[0].exemptions.permanent_from_s = Some(0);
            queries.push(SelectionQuery {
                selection: IdSelection { created_before_s: 0, ..selection },
                exemptions: IdExemptions { keeps_cancellations: false, ..exemptions },
            });
        }
        let mut plan = Self {
            queries,
            removed_ids: match is_repetition {
                true => RemovedIdSet::from_interval(keys.clone(), cutoff_s.min(now_s)),
                false => RemovedIdSet::default(),
            },
            parts: Vec::new(),
        };
        let list_intervals = |_| vec![keys.clone()];
        let mut parts = plan.measure_parts(admin, list_intervals, None, progress).await?;
        // An acknowledged transaction has no records until its queues drain. Later ones do not prolong the wait.
        let queued = parts.iter().filter_map(|part| part.stats.queued_attempts);
        if let awaited @ Some(_) = queued.map(|(_, highest)| highest).max() {
            parts = plan.measure_parts(admin, list_intervals, awaited, progress).await?;
        }
        plan.parts = select_unfinished_parts(parts);
        if let Some(stamp_s) = exemptions.permanent_from_s
            && plan.get_id_count() > 0
            && !trusts_past_clocks
        {
            check_clock_jumps(survey, stamp_s)?;
        }
        // Every later record gets at least this stamp, so it must be no higher than necessary.
        let max_stamp_s = plan.parts.iter().map(|part| part.stats.max_stamp_s).max();
        for SelectionQuery { selection, .. } in &mut plan.queries {
            selection.stamped_before_s = (selection.stamped_before_s)
                .min(max_stamp_s.map_or(0, |stamp_s| stamp_s.saturating_add(1)));
        }
        Ok(plan)
    }

    /// Returns the Unix second before which the selected IDs were first used.
    pub fn get_cutoff_s(&self) -> u32 {
        self.queries[0].selection.created_before_s
    }

    /// Returns the count of the selected IDs.
    pub fn get_id_count(&self) -> u64 {
        self.parts.iter().map(|part| part.stats.record_count).sum()
    }

    /// Returns the size of the selected IDs' records on one replica.
    pub fn get_id_bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.stats.record_bytes).sum()
    }

    /// Removes the selected IDs. It fails after `stall_timeout` without progress, and any error after its first step is
    /// [`Error::Incomplete`].
    pub async fn remove_ids(
        &self,
        admin: &AdminClient,
        stall_timeout: Duration,
        progress: &dyn ProgressReporter,
    ) -> Result<()> {
        let client = connect_bulk_client(admin).await?;
        (self.send_steps(admin, &client, stall_timeout, progress).await)
            .map_err(|error| Error::Incomplete(Box::new(error)))
    }

    async fn send_steps(
        &self,
        admin: &AdminClient,
        client: &Client,
        stall_timeout: Duration,
        progress: &dyn ProgressReporter,
    ) -> Result<()> {
        let (mut parts, mut changed_at) = (self.parts.clone(), Instant::now());
        while !parts.is_empty() {
            if changed_at.elapsed() > stall_timeout {
                let ranges = format_count(parts.len(), "range");
                let message = format!("no progress in {ranges} for {stall_timeout:?}");
                return Err(
                    epochkv_client::Error::Unknown { request_id: Bytes::new(), message }.into()
                );
            }
            let writes = parts.iter().flat_map(|part| {
                let key = part.keys.start.clone().max(LOWEST_KEY);
                self.iter_next_steps(part)
                    .map(move |step| (key.clone(), Operation::Removal(Box::new(step))))
            });
            write_operations(client, writes, "removal").await?;
            tokio::time::sleep(ROUND_INTERVAL).await;
            let list_intervals = |query_index| {
                let selected = parts.iter().filter(|part| part.query_index == query_index);
                selected.map(|part| part.keys.clone()).collect()
            };
            let remaining = self.measure_parts(admin, list_intervals, None, progress).await?;
            let remaining = select_unfinished_parts(remaining);
            if remaining != parts {
                (parts, changed_at) = (remaining, Instant::now());
            }
        }
        Ok(())
    }

    /// The records are removed only after the stamp floor was seen, so no delay of that step lets it reach a later record.
    fn iter_next_steps(&self, part: &Part) -> impl Iterator<Item = RemovalStep> {
        let SelectionQuery { selection, exemptions } = &self.queries[part.query_index];
        let cutoff_s = selection.stamped_before_s;
        let adoption =
            (!part.has_removed_ids).then(|| RemovalStep::AdoptRemovedIds(self.removed_ids.clone()));
        let removal =
            (part.stats.record_count > 0).then(|| match part.stats.stamp_floor_s < cutoff_s {
                true => RemovalStep::RaiseStampFloor(cutoff_s),
                false => RemovalStep::ReplaceWithFingerprints(selection.clone(), *exemptions),
            });
        adoption.into_iter().chain(removal).filter(|_| !part.stats.has_pending_steps)
    }

    /// Returns the parts of the intervals that `list_intervals` gives for each query's index, each once it has drained the
    /// attempts up to `awaited_attempt`.
    async fn measure_parts(
        &self,
        admin: &AdminClient,
        list_intervals: impl Fn(usize) -> Vec<KeyInterval>,
        awaited_attempt: Option<Attempt>,
        progress: &dyn ProgressReporter,
    ) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        for index in 0..self.queries.len() {
            let intervals = list_intervals(index);
            parts.extend(
                self.measure_query(admin, index, intervals, awaited_attempt, progress).await?,
            );
        }
        Ok(parts)
    }

    async fn measure_query(
        &self,
        admin: &AdminClient,
        query_index: usize,
        intervals: Vec<KeyInterval>,
        awaited_attempt: Option<Attempt>,
        progress: &dyn ProgressReporter,
    ) -> Result<Vec<Part>> {
        let query = Some(&self.queries[query_index]);
        read_interval_copies(admin, intervals, query, progress, async |copy, keys| {
            let message = "a node runs a release that cannot count request IDs; upgrade every node";
            let stats = copy
                .selection_stats
                .ok_or_else(|| create_refusal(RefusalReason::Invalid, message))?;
            if stats.queued_attempts.is_some_and(|(lowest, _)| Some(lowest) <= awaited_attempt) {
                let message = format!(
                    "range {} has unsettled transactions with selected IDs",
                    copy.epoch.range
                );
                return Err(create_refusal(RefusalReason::Unavailable, &message));
            }
            let has_removed_ids = copy.removed_ids.contains_set(&self.removed_ids);
            Ok(Part {
                query_index,
                keys: keys.clone(),
                stats,
                has_removed_ids,
                epoch_number: copy.epoch.number,
            })
        })
        .await
    }
}

fn select_unfinished_parts(mut parts: Vec<Part>) -> Vec<Part> {
    parts.retain(|part| part.stats.record_count > 0 || !part.has_removed_ids);
    // Other clients' transactions are no progress of the removal.
    parts.iter_mut().for_each(|part| part.stats.queued_attempts = None);
    parts
}

/// Returns the lowest stamp that a node can have given since `time_s`, if its clocks were behind until they jumped.
fn find_lowest_stamp_s(survey: &Survey, time_s: u32) -> Option<u32> {
    let statuses = survey.nodes.iter().filter_map(|node| node.status.as_ref().ok());
    statuses.map(|status| status.clock_jumps.get_lowest_stamp_s(time_s)).min()
}

/// Refuses the removal unless `survey` has every jump that a node has stored since the stamp `stamp_s`. Only the nodes whose
/// clocks were behind have stored their correction.
fn check_clock_jumps(survey: &Survey, stamp_s: u32) -> Result<()> {
    for node in survey.nodes.iter().filter(|node| node.entry.state != NodeState::Lost) {
        let cause = match node.status.as_ref().map(|status| status.clock_jumps_since_s) {
            Ok(Some(since_s)) if since_s <= stamp_s => continue,
            Ok(Some(since_s)) => {
                let lag_s = since_s - stamp_s;
                format!(
                    "was added or emptied, or saw a node leave or the rise to cluster version 4, after the cutoff; wait for {lag_s} s"
                )
            }
            Ok(None) => "has heard too few clocks; try again".into(),
            Err(_) => "does not answer; start it".into(),
        };
        let message = format!(
            "the ages of the selected IDs are uncertain, because node {} {cause}, or pass --trust-past-clocks if no node's clock was behind since the cutoff",
            node.entry.info.id
        );
        return Err(Error::Precondition(message));
    }
    Ok(())
}

/// Returns the earliest of the times that the nodes trust, so that no fast clock ages an ID.
fn get_earliest_time_s(survey: &Survey) -> Result<u32> {
    let statuses = survey.nodes.iter().filter_map(|node| node.status.as_ref().ok());
    check_cluster_version(survey, ClusterVersion::V4)?;
    let message =
        "no node reports the time of a majority of the clocks; wait until a majority runs";
    (statuses.filter_map(|status| status.trusted_time_s).min())
        .ok_or_else(|| create_refusal(RefusalReason::Unavailable, message))
}

fn create_refusal(reason: RefusalReason, message: &str) -> crate::Error {
    epochkv_client::Error::from(Refusal::new(reason, message)).into()
}

//! Prepares an empty cluster for the clients of a backup's source.
//!
//! Those clients may hold versions that the source issued after the backup, and may retry request
//! IDs whose records had expired before it. So every range needs a version floor above the former
//! and an expiry floor past the latter.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use epochkv_api::{ClusterVersion, OperatorCommand};
use epochkv_client::{
    AdminClient, BackupStream, Client, Operation, ReadResult, Refusal, RefusalReason, Survey,
    WriteResult, WriteStatus,
};
use epochkv_kv::{
    BackupItem, ExpiredIdSet, IdFingerprint, RemovalStep, RemovedIdSet, RestoredRecord,
    compute_id_fingerprint, get_request_expiry_s, is_id_in_sets, is_permanent_id,
    normalize_request_id,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::id_reopening::reopen_keys;
use super::manifest::Manifest;
use super::range_copies::read_range_copies;
use super::reader::Backup;
use super::restore::visit_items;
use crate::export::has_cluster_version;
use crate::load::connect_bulk_client;
use crate::receipts::is_backup_receipt;
use crate::{Error, NoProgress, ProgressReporter, Result};

/// More than the changes per millisecond that one key can have.
const VERSIONS_PER_MS: u64 = 1_000;
/// Covers the source's further changes, and the difference between the clocks of backup and restore.
pub(crate) const VERSION_MARGIN: u64 = 1 << 40;

/// How far a cutoff may be ahead of the cluster's time.
const MAX_CUTOFF_LEAD_MS: u64 = 30_000;

const MAX_CONCURRENT_REQUEST_COUNT: usize = 256;
/// Keys are not empty.
pub(super) const LOWEST_KEY: Bytes = Bytes::from_static(b"\0");
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const TIMEOUT: Duration = Duration::from_secs(60);

/// A cluster without keys, and what earlier clients have left in it.
pub(super) struct Target<'a> {
    admin: &'a AdminClient,
    client: Client,
    progress: &'a dyn ProgressReporter,
    contents: TargetContents,
    /// The Unix time before which every request ID expires. It is the earliest of the backup's end, the cluster's time and
    /// the cutoff, because a clock that is ahead would expire the IDs that clients are yet to create.
    pub horizon_ms: u64,
    /// The IDs that the source may have executed although the backup has no record of them. Every range adopts them.
    expired_ids: Option<ExpiredIdSet>,
    removed_ids: Option<RemovedIdSet>,
    /// The parts of both sets that the manifest lists. The rest stands in for what it does not know.
    listed_ids: (RemovedIdSet, ExpiredIdSet),
}

#[derive(Default)]
struct TargetContents {
    /// The lowest version floor of any range that can hold a key.
    version_floor: u64,
    /// The highest version of any floor or tombstone.
    max_version: u64,
    deleted_keys: Vec<Bytes>,
    /// The key and the normalized ID of each request record.
    requests: HashSet<(Bytes, Bytes)>,
    /// Those of `requests` whose answer is not `IdExpired`, with that answer.
    unexpired_requests: Vec<(Bytes, Bytes, WriteStatus)>,
    /// The permanent IDs of `unexpired_requests`, by key and fingerprint.
    permanent_ids: HashMap<(Bytes, IdFingerprint), Bytes>,
}

impl TargetContents {
    /// Refuses a fingerprint of `item` whose ID has a record, because a retry would get that record's result.
    fn check_fingerprints(&self, BackupItem { key, record }: &BackupItem) -> Result<()> {
        let RestoredRecord::Fingerprints(fingerprints) = record else { return Ok(()) };
        (fingerprints.iter())
            .find_map(|&fingerprint| self.permanent_ids.get(&(key.clone(), fingerprint)))
            .map_or(Ok(()), |request_id| Err(create_used_id_error(key, request_id)))
    }
}

impl<'a> Target<'a> {
    /// Checks that the cluster has no key, is not the source of `manifest`, and has the version that it needs.
    pub async fn open(
        admin: &'a AdminClient,
        manifest: &Manifest,
        cutoff_ms: Option<u64>,
        progress: &'a dyn ProgressReporter,
    ) -> Result<Self> {
        let cluster_id = manifest.cluster_id;
        if admin.get_cluster_id().await? == cluster_id {
            return Err(create_target_error(format!(
                "the backup is of this cluster, {cluster_id}"
            )));
        }
        let removed_ids = Some(manifest.collect_removed_ids()).filter(|ids| !ids.is_empty());
        // The nodes of an earlier version fence no key.
        let needs_fence =
            removed_ids.iter().any(|ids| !ids.collect_keys_of_permanent_ids().is_empty());
        let min_version = if needs_fence { ClusterVersion::V5 } else { ClusterVersion::V4 };
        check_cluster_version(&admin.survey_cluster().await?, min_version)?;
        let now_ms = admin.wait_for_cluster_time_ms().await?;
        cutoff_ms.map_or(Ok(()), |cutoff_ms| check_cutoff(cutoff_ms, now_ms))?;
        let cutoff_ms = cutoff_ms.filter(|_| manifest.get_gaps().needs_cutoff);
        let horizon_ms = manifest.finished_at_ms.min(now_ms).min(cutoff_ms.unwrap_or(u64::MAX));
        let listed_ids = collect_listed_ids(manifest);
        let mut expired_ids = listed_ids.1.clone();
        if let Some(cutoff_ms) = cutoff_ms {
            let cutoff_s = convert_to_floor_s(cutoff_ms.next_multiple_of(1000));
            expired_ids.insert_set(&ExpiredIdSet::from_creation_time(cutoff_s));
        }
        let expired_ids =
            Some(expired_ids).filter(|ids| ids.has_expiry_from(convert_to_floor_s(horizon_ms)));
        let contents = read_contents(admin, progress).await?;
        let target = Self {
            admin,
            client: connect_bulk_client(admin).await?,
            progress,
            contents,
            horizon_ms,
            expired_ids,
            removed_ids,
            listed_ids,
        };
        target.check_adopted_ids(&target.contents)?;
        Ok(target)
    }

    /// Refuses a request record of `contents` whose ID the source may have executed and then removed or expired.
    ///
    /// An applied write, whose key has been deleted since, conflicts only with the listed IDs. Its record denies no
    /// execution in the source, and keeps a retry from executing.
    fn check_adopted_ids(&self, contents: &TargetContents) -> Result<()> {
        let removed_ids = self.removed_ids.clone().unwrap_or_default();
        let expired_ids = self.expired_ids.clone().unwrap_or_default();
        let floor_s = convert_to_floor_s(self.horizon_ms);
        let conflict = contents.unexpired_requests.iter().find(|(key, request_id, status)| {
            let (removed_ids, expired_ids) = match status {
                WriteStatus::Applied => (&self.listed_ids.0, &self.listed_ids.1),
                _ => (&removed_ids, &expired_ids),
            };
            get_request_expiry_s(request_id).is_none_or(|expiry_s| expiry_s >= floor_s)
                && is_id_in_sets(request_id, key, removed_ids, expired_ids)
        });
        conflict.map_or(Ok(()), |(key, request_id, _)| Err(create_used_id_error(key, request_id)))
    }

    /// Checks that no client has used an ID of `backup` before the adopted sets and the fingerprints were
    /// in effect. The cluster must have no restored key or request record yet.
    pub async fn check_concurrent_requests(
        &self,
        backup: &Backup,
        has_fingerprints: bool,
    ) -> Result<()> {
        if !has_fingerprints && self.removed_ids.is_none() && self.expired_ids.is_none() {
            return Ok(());
        }
        let contents = read_contents(self.admin, self.progress).await?;
        self.check_adopted_ids(&contents)?;
        if has_fingerprints && contents.permanent_ids != self.contents.permanent_ids {
            visit_items(backup, self.progress, |item| contents.check_fingerprints(item))?;
        }
        Ok(())
    }

    /// Returns whether `item` is a request record whose ID the cluster had before the restore.
    pub fn has_request_record(&self, BackupItem { key, record }: &BackupItem) -> bool {
        matches!(record, RestoredRecord::Request { request_id, .. }
            if self.contents.requests.contains(&(key.clone(), normalize_request_id(request_id))))
    }

    /// Refuses a request record or a fingerprint whose ID the cluster has too: a retry would get the cluster's result.
    pub fn check_item(&self, item: &BackupItem) -> Result<()> {
        match &item.record {
            RestoredRecord::Request { request_id, .. } if self.has_request_record(item) => {
                Err(create_used_id_error(&item.key, &normalize_request_id(request_id)))
            }
            RestoredRecord::Fingerprints(_) => self.contents.check_fingerprints(item),
            _ => Ok(()),
        }
    }

    /// Marks every range as unfinished until [`Self::resume_expiry`]. Returns false if the cluster version has no such mark,
    /// which is an error unless `accepts_earlier_version`.
    pub async fn start_restore(&mut self, accepts_earlier_version: bool) -> Result<bool> {
        if !has_cluster_version(self.admin, ClusterVersion::V6).await? {
            if !accepts_earlier_version {
                return Err(Error::Precondition(
                    "the cluster version is below 6, so an interrupted restore would look like a healthy cluster; upgrade every node, or pass --accept-earlier-version and discard the cluster unless the command exits with 0".into(),
                ));
            }
            self.progress.report_notice(
                "below cluster version 6 a cluster does not report an unfinished restore; if this command is interrupted, discard the cluster",
            );
            return Ok(false);
        }
        // An earlier restore has ended with at most its version floor plus 1. The next floor is at least `max_version`, so the
        // end of this or any later restore removes the mark.
        self.contents.max_version += 1;
        let record = RestoredRecord::StartRestore(self.contents.max_version + 1);
        let operation = Operation::Restore(Box::new(record));
        apply_to_every_range(self.admin, &self.client, &operation, "the start of the restore")
            .await?;
        Ok(true)
    }

    /// Advances the ranges past [`Self::horizon_ms`], and returns their new version floor.
    pub async fn prepare_ranges(&mut self, manifest: &Manifest) -> Result<u64> {
        let version_floor = choose_version_floor(manifest, self.admin.get_cluster_time_ms().await?);
        // An earlier restore, for example of an older backup, may have left higher versions.
        let version_floor = version_floor.max(self.contents.max_version);
        self.raise_version_floor(version_floor).await?;
        // A tombstone keeps its own version, whatever the floor is.
        let tombstone = RestoredRecord::Key { value: None, version: version_floor };
        let operation = Operation::Restore(Box::new(tombstone));
        let deleted_keys = std::mem::take(&mut self.contents.deleted_keys);
        write_keys(&self.client, deleted_keys, &operation).await?;
        let floor_s = convert_to_floor_s(self.horizon_ms);
        raise_expiry_floor(self.admin, &self.client, floor_s).await?;
        if let Some(ids) = self.expired_ids.clone() {
            self.adopt_ids(RemovalStep::AdoptExpiredIds(ids), "the expired request IDs").await?;
        }
        if let Some(ids) = self.removed_ids.clone() {
            let is_open = has_open_cutoff(&ids);
            self.adopt_ids(RemovalStep::AdoptRemovedIds(ids), "the removed request IDs").await?;
            if is_open {
                self.wait_for_cutoffs().await?;
            }
        }
        let reopened_keys = manifest.collect_reopened_keys();
        if !reopened_keys.is_empty() {
            reopen_keys(self.admin, &reopened_keys, &NoProgress).await?;
        }
        Ok(version_floor)
    }

    /// Ends the restore whose keys have at most `version`, and with it the pause of expiry. Until every record
    /// is there, an expiring hold could return its units to a counter that is still absent.
    pub async fn resume_expiry(&self, version: u64) -> Result<()> {
        let operation = Operation::Restore(Box::new(RestoredRecord::ResumeExpiry(version)));
        apply_to_every_range(self.admin, &self.client, &operation, "the end of the restore").await
    }

    async fn adopt_ids(&self, step: RemovalStep, description: &str) -> Result<()> {
        let operation = Operation::Removal(Box::new(step));
        apply_to_every_range(self.admin, &self.client, &operation, description).await
    }

    /// Waits until every range has closed the open cutoffs that it adopted. Until then it refuses the IDs with a long lifetime.
    ///
    /// After a downtime or a jump of its clocks that takes `clock_settling_ms`, for which the other requests must not wait.
    async fn wait_for_cutoffs(&self) -> Result<()> {
        let started_at = Instant::now();
        while started_at.elapsed() < TIMEOUT {
            let is_open = read_range_copies(self.admin, &NoProgress, async |stream, _| {
                Ok(has_open_cutoff(&stream.removed_ids))
            });
            if !is_open.await?.contains(&true) {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.progress.report_notice(
            "request IDs with a lifetime of over an hour and no record are refused as unavailable until the cluster's clocks have run steadily for clock_settling_ms",
        );
        Ok(())
    }

    /// Requests the floor in every range. It takes effect at a verification, which is the same point
    /// on every replica.
    async fn raise_version_floor(&mut self, floor: u64) -> Result<()> {
        let operation = Operation::Restore(Box::new(RestoredRecord::VersionFloor(floor)));
        let started_at = Instant::now();
        while self.contents.version_floor < floor {
            if started_at.elapsed() >= TIMEOUT {
                let cause = format!("a range has not reached version floor {floor}");
                return Err(create_target_error(cause));
            }
            let keys = list_lowest_keys(self.admin).await?;
            write_keys(&self.client, keys, &operation).await?;
            self.admin.configure(&OperatorCommand::Verify).await?;
            self.admin.wait_until_settled(TIMEOUT).await?;
            let TargetContents { version_floor, deleted_keys, .. } =
                read_contents(self.admin, self.progress).await?;
            (self.contents.version_floor, self.contents.deleted_keys) =
                (version_floor, deleted_keys);
        }
        Ok(())
    }
}

/// Makes the reader ask again for a copy whose items lack the writes in its queues.
pub(super) fn check_queues_are_empty(stream: &BackupStream) -> Result<()> {
    if stream.has_queues {
        let message =
            format!("range {} has unsettled transactions of another client", stream.epoch.range);
        return Err(Error::Client(Refusal::new(RefusalReason::Unavailable, message).into()));
    }
    Ok(())
}

/// Reads every range, and fails at the first present key.
async fn read_contents(
    admin: &AdminClient,
    progress: &dyn ProgressReporter,
) -> Result<TargetContents> {
    let parts = read_range_copies(admin, progress, async |mut stream, _| {
        check_queues_are_empty(&stream)?;
        // No command reaches a range that ends at the lowest key.
        let is_empty = stream.epoch.interval.end == Some(LOWEST_KEY);
        let mut part = TargetContents {
            version_floor: if is_empty { u64::MAX } else { stream.version_floor },
            max_version: stream.version_floor,
            ..Default::default()
        };
        while let Some(items) = stream.receive_items().await? {
            for BackupItem { key, record } in
                items.into_iter().filter(|item| !is_backup_receipt(item))
            {
                match (record.find_key_state(), record) {
                    (Some(ReadResult { value: Some(_), .. }), _) => {
                        let key = String::from_utf8_lossy(&key);
                        return Err(create_target_error(format!("key {key:?} exists")));
                    }
                    (_, RestoredRecord::Request { request_id, result, .. }) => {
                        let request_id = normalize_request_id(&request_id);
                        if result.status != WriteStatus::IdExpired {
                            part.unexpired_requests.push((
                                key.clone(),
                                request_id.clone(),
                                result.status,
                            ));
                        }
                        part.requests.insert((key, request_id));
                    }
                    (Some(ReadResult { version, .. }), _) => {
                        part.max_version = part.max_version.max(version);
                        part.deleted_keys.push(key);
                    }
                    _ => {}
                }
            }
        }
        Ok(part)
    });
    let mut contents = TargetContents { version_floor: u64::MAX, ..Default::default() };
    for part in parts.await? {
        contents.version_floor = contents.version_floor.min(part.version_floor);
        contents.max_version = contents.max_version.max(part.max_version);
        contents.deleted_keys.extend(part.deleted_keys);
        contents.requests.extend(part.requests);
        contents.unexpired_requests.extend(part.unexpired_requests);
    }
    contents.permanent_ids = (contents.unexpired_requests.iter())
        .filter(|(_, request_id, _)| is_permanent_id(request_id))
        .map(|(key, request_id, _)| {
            ((key.clone(), compute_id_fingerprint(request_id)), request_id.clone())
        })
        .collect();
    Ok(contents)
}

fn create_target_error(cause: String) -> Error {
    Error::Precondition(format!("{cause}; a restore needs a new, empty cluster"))
}

fn create_used_id_error(key: &[u8], request_id: &[u8]) -> Error {
    let (key, id) = (String::from_utf8_lossy(key), String::from_utf8_lossy(request_id));
    create_target_error(format!("request ID {id:?} was used on key {key:?}"))
}

/// Returns the highest cluster version that a node of `survey` reports.
pub(crate) fn find_cluster_version(survey: &Survey) -> Option<ClusterVersion> {
    let statuses = survey.nodes.iter().flat_map(|node| &node.status);
    let joined = statuses.filter(|status| status.cluster_id.is_some());
    joined.map(|status| status.cluster_version).max()
}

/// Refuses a cluster whose `survey` shows a cluster version below `min_version`.
pub(super) fn check_cluster_version(survey: &Survey, min_version: ClusterVersion) -> Result<()> {
    match find_cluster_version(survey) {
        Some(version) if version >= min_version => Ok(()),
        Some(version) => Err(Error::Precondition(format!(
            "the command needs cluster version {min_version}, and the cluster has version {version}; upgrade every node"
        ))),
        None => Err(Error::Precondition("no node reports the cluster version".into())),
    }
}

fn convert_to_floor_s(horizon_ms: u64) -> u32 {
    u32::try_from(horizon_ms / 1000).unwrap_or(u32::MAX)
}

fn has_open_cutoff(removed_ids: &RemovedIdSet) -> bool {
    !removed_ids.close_cutoffs(0).is_empty()
}

/// The floor grows with time, so a later restore of the same backup is above an earlier one too.
fn choose_version_floor(manifest: &Manifest, now_ms: u64) -> u64 {
    let max_version = manifest.ranges.iter().map(|range| range.max_version).max().unwrap_or(0);
    let age_ms = now_ms.saturating_sub(manifest.started_at_ms);
    max_version + age_ms * VERSIONS_PER_MS + VERSION_MARGIN
}

/// Makes every range treat the request IDs that expire before `floor_s` as expired, also if the clocks go back later.
async fn raise_expiry_floor(admin: &AdminClient, client: &Client, floor_s: u32) -> Result<()> {
    let operation = Operation::Restore(Box::new(RestoredRecord::ExpiryFloor(floor_s)));
    apply_to_every_range(admin, client, &operation, &format!("expiry floor {floor_s}")).await
}

/// Refuses a `cutoff_ms` after the cluster's time `now_ms`, which would expire every new ID until then.
fn check_cutoff(cutoff_ms: u64, now_ms: u64) -> Result<()> {
    if cutoff_ms > now_ms + MAX_CUTOFF_LEAD_MS {
        let [cutoff, now] = [cutoff_ms, now_ms].map(format_time);
        return Err(Error::Precondition(format!(
            "--expire-ids-before {cutoff} is after the cluster's time, {now}; correct the option or the cluster's clocks"
        )));
    }
    Ok(())
}

pub(super) fn format_time(unix_ms: u64) -> humantime::Rfc3339Timestamp {
    let unix_s = convert_to_floor_s(unix_ms).into();
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_s))
}

fn collect_listed_ids(manifest: &Manifest) -> (RemovedIdSet, ExpiredIdSet) {
    let (mut removed_ids, mut expired_ids) = (RemovedIdSet::default(), ExpiredIdSet::default());
    for range in &manifest.ranges {
        removed_ids.insert_set(&range.removed_ids);
        range.expired_ids.iter().for_each(|ids| expired_ids.insert_set(ids));
    }
    (removed_ids, expired_ids)
}

/// Repeats `operation`, which takes effect at a closing, until every range answers that it has.
async fn apply_to_every_range(
    admin: &AdminClient,
    client: &Client,
    operation: &Operation,
    description: &str,
) -> Result<()> {
    let started_at = Instant::now();
    while started_at.elapsed() < TIMEOUT {
        let keys = list_lowest_keys(admin).await?;
        let results = write_keys(client, keys.clone(), operation).await?;
        // A part that was split off before the write has not received it.
        if results.iter().all(|result| result.status == WriteStatus::Applied)
            && list_lowest_keys(admin).await? == keys
        {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Err(create_target_error(format!("a range has not adopted {description}")))
}

/// Returns the lowest key of every range, in order. It asks the replicas, because a split may not be recorded yet.
async fn list_lowest_keys(admin: &AdminClient) -> Result<Vec<Bytes>> {
    read_range_copies(admin, &NoProgress, async |stream, _| {
        Ok(stream.epoch.interval.start.max(LOWEST_KEY))
    })
    .await
}

async fn write_keys(
    client: &Client,
    keys: impl IntoIterator<Item = Bytes>,
    operation: &Operation,
) -> Result<Vec<WriteResult>> {
    write_operations(client, keys.into_iter().map(|key| (key, operation.clone())), "restore").await
}

/// Sends each of the idempotent `operations` to its key. The results are in no particular order.
pub(super) async fn write_operations(
    client: &Client,
    operations: impl Iterator<Item = (Bytes, Operation)>,
    request_id: &'static str,
) -> Result<Vec<WriteResult>> {
    let writes = operations.map(|(key, operation)| {
        client.write(key, operation).with_request_id(request_id).into_future()
    });
    Ok(stream::iter(writes).buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT).try_collect().await?)
}

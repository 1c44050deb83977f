//! Reads a snapshot of a live cluster, in the rounds of [`SnapshotResolver`].
//!
//! The first round copies everything, or the changes since a base, a few ranges at a time, and suffices unless transactions are running. Each later one
//! pauses draining, and copies only the changes since the round before, from all ranges at once. A round that fails still
//! shortens the next one. So no node keeps any state for a snapshot, and the pause does not grow with the data.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochkv_api::KeyInterval;
use epochkv_client::{AdminClient, BackupStream, CopyQuery};
use epochkv_kv::{
    BackupItem, QueueCopy, QueueSummary, RecordSelection, SnapshotQuery, SnapshotResolver,
    merge_items,
};
use tokio::sync::Notify;

use super::drain_pause::DrainPause;
use super::manifest::{ChainPosition, RangeEntry};
use super::queue_effects::distribute_effects;
use super::range_copies::{CopyPace, RangeReader};
use super::range_file::{RangeWriter, read_items};
use super::target::VERSION_MARGIN;
use crate::temporary_copy::{ChunkLocation, ChunkSpool};
use crate::{Error, NoProgress, ProgressReporter, Result};

const MAX_ROUND_COUNT: u32 = 16;
/// The time in which the drains that were proposed before a pause execute. It grows with each failed round.
const DRAIN_DELAY: Duration = Duration::from_millis(500);
const MAX_DRAIN_DELAY: Duration = Duration::from_secs(2);
/// How long the pause of a round may last for each range. It grows with each failed round. A node's own timeout suffices
/// for a few thousand ranges.
const PAUSE_DURATION_PER_RANGE: Duration = Duration::from_millis(2);

/// What a snapshot holds.
#[derive(Clone, Copy)]
pub(crate) enum SnapshotScope<'a> {
    /// All records. The first round writes its copies as range files to this directory.
    Backup(&'a Path),
    /// The records that have changed since this position. The directory gets a temporary file.
    Changes(&'a Path, &'a ChainPosition),
    /// The key records of this interval.
    Keys(&'a KeyInterval),
}

/// The copies of one key interval.
#[derive(Default)]
pub(super) struct SnapshotPart {
    pub keys: KeyInterval,
    /// The header of the latest copy, without counts.
    pub header: RangeEntry,
    /// The file of the first round, with its interval, which includes `keys`.
    base: Option<(RangeEntry, KeyInterval)>,
    /// The later items, in their order. They may also hold other keys.
    chunks: Vec<ChunkLocation>,
    /// The records that the queues write.
    effects: Vec<BackupItem>,
    next_since_s: Option<u32>,
    /// Whether the part has only the changes since the position of [`SnapshotScope::Changes`].
    pub is_delta: bool,
}

impl SnapshotPart {
    /// Returns the entry of [`ChainPosition::cursors`].
    pub fn get_cursor(&self) -> (Bytes, u32) {
        (self.keys.start.clone(), self.next_since_s.expect("a finished part has a copy"))
    }

    /// Returns the file of the first round with the latest header, if it has exactly the records of this part.
    pub fn find_unchanged_file(&self) -> Option<RangeEntry> {
        let (base, keys) = self.base.as_ref()?;
        (*keys == self.keys && self.chunks.is_empty() && self.effects.is_empty()).then(|| {
            RangeEntry {
                range_id: self.header.range_id,
                epoch_number: self.header.epoch_number,
                max_version: self.header.max_version.max(base.max_version),
                removed_ids: self.header.removed_ids.clone(),
                reopened_keys: self.header.reopened_keys.clone(),
                expired_ids: self.header.expired_ids.clone(),
                ..base.clone()
            }
        })
    }
}

/// A prefix of each key's history, with whole transactions and every write that was acknowledged before its start.
pub(crate) struct Snapshot<'a> {
    scope: SnapshotScope<'a>,
    spool: ChunkSpool,
    next_file_number: AtomicU64,
    /// In key order.
    pub(super) parts: Vec<SnapshotPart>,
    /// The files of the first round.
    pub(super) base_files: Vec<RangeEntry>,
}

impl<'a> Snapshot<'a> {
    /// Takes a snapshot through `admin`, which fails over to every node.
    pub async fn read_cluster(
        admin: &AdminClient,
        scope: SnapshotScope<'a>,
        progress: &dyn ProgressReporter,
    ) -> Result<Self> {
        let (keys, spool) = match scope {
            SnapshotScope::Backup(directory) | SnapshotScope::Changes(directory, _) => {
                (KeyInterval::default(), tempfile::tempfile_in(directory)?)
            }
            SnapshotScope::Keys(keys) => {
                (keys.clone(), crate::temporary_copy::create_temporary_file()?)
            }
        };
        let create_part = |(keys, since_s)| SnapshotPart {
            keys,
            next_since_s: Some(since_s),
            is_delta: true,
            ..Default::default()
        };
        let parts = match scope {
            SnapshotScope::Changes(_, position) => {
                position.iter_cursors().map(create_part).collect()
            }
            _ => vec![SnapshotPart { keys: keys.clone(), ..Default::default() }],
        };
        let mut snapshot = Self {
            scope,
            spool: ChunkSpool::new(spool),
            next_file_number: AtomicU64::new(1),
            parts,
            base_files: Vec::new(),
        };
        let (mut reader, mut resolver) =
            (RangeReader::new(admin).await?, SnapshotResolver::new(keys));
        let (mut round_count, mut pause_duration) = (0, Duration::ZERO);
        loop {
            let (summaries, copies);
            if round_count == 0 {
                (summaries, copies) =
                    snapshot.read_round(&mut reader, CopyPace::Bounded, progress).await?;
            } else {
                ((summaries, copies), pause_duration) =
                    snapshot.read_paused_round(&mut reader, round_count, progress).await?;
            }
            round_count += 1;
            match resolver.resolve_round(summaries, copies) {
                Ok(effects) => {
                    let intervals = Vec::from_iter(snapshot.parts.iter().map(|part| &part.keys));
                    let effects = distribute_effects(&effects, &intervals);
                    (snapshot.parts.iter_mut().zip(effects))
                        .for_each(|(part, items)| part.effects = items);
                    return Ok(snapshot);
                }
                Err(failure) if round_count == MAX_ROUND_COUNT => {
                    return Err(Error::Precondition(format!(
                        "no snapshot after {round_count} rounds: {failure}. The last round needed a pause of draining for {pause_duration:.1?}, and without the role admin a pause ends after 8 s. Check `epochkv cluster status`, and below cluster version 6 that this machine reaches every node"
                    )));
                }
                // The node list may be that of an endpoint that is cut off or replaced, and lack a coordinator.
                Err(_) if round_count > 1 => reader.refresh_sources().await?,
                Err(_) => {}
            }
        }
    }

    /// Returns the reads, and how long they needed the pause.
    async fn read_paused_round(
        &mut self,
        reader: &mut RangeReader<'_>,
        failed_count: u32,
        progress: &dyn ProgressReporter,
    ) -> Result<(RoundReads, Duration)> {
        let (nodes, read_count) = (reader.connect_nodes()?, reader.get_opened_count());
        let max_duration = PAUSE_DURATION_PER_RANGE * self.parts.len() as u32 * failed_count;
        let pause = DrainPause::start(&nodes).await;
        tokio::time::sleep(MAX_DRAIN_DELAY.min(DRAIN_DELAY * failed_count)).await;
        let opened = Notify::new();
        let read_round = async {
            let reads = self.read_round(reader, CopyPace::AllAtOnce(Some(&opened)), progress).await;
            opened.notify_one();
            reads
        };
        let hold_pause = async {
            tokio::select! {
                () = opened.notified() => {}
                _ = pause.extend_during_progress(max_duration, || read_count.load(Ordering::Relaxed)) => {}
            }
            pause.release_pause().await
        };
        let (reads, pause_duration) = tokio::join!(read_round, hold_pause);
        Ok((reads?, pause_duration))
    }

    async fn read_round(
        &mut self,
        reader: &mut RangeReader<'_>,
        pace: CopyPace<'_>,
        progress: &dyn ProgressReporter,
    ) -> Result<RoundReads> {
        let intervals = Vec::from_iter(self.parts.iter().map(|part| part.keys.clone()));
        let create_query = |keys: &KeyInterval, records| {
            CopyQuery::Snapshot(SnapshotQuery { keys: keys.clone(), records })
        };
        let summaries = reader.read_copies(
            (intervals.clone(), CopyPace::AllAtOnce(None)),
            |keys| create_query(keys, None),
            &NoProgress,
            async |stream, keys| {
                Ok(((keys.clone(), stream.decode_queues()?), stream.version_floor))
            },
        );
        let (summaries, version_floors): (Vec<_>, Vec<_>) = summaries.await?.into_iter().unzip();
        let omits_requests = matches!(self.scope, SnapshotScope::Keys(_));
        let copies = reader.read_copies(
            (intervals, pace),
            |keys| {
                let since_s = self.find_part(keys).next_since_s;
                create_query(keys, Some(RecordSelection { since_s, omits_requests }))
            },
            progress,
            async |stream, keys| self.save_copy(stream, keys).await,
        );
        let (parts, copies): (Vec<_>, _) = copies.await?.into_iter().unzip();
        // A node refuses a copy during a restore. A whole restore can also run between two copies, and raises every floor.
        let max_floor = version_floors.into_iter().max().unwrap_or(0);
        let is_restored = |part: &SnapshotPart| {
            part.header.max_version.saturating_sub(max_floor) >= VERSION_MARGIN
        };
        if !omits_requests && parts.iter().any(is_restored) {
            return Err(Error::Precondition(
                "a restore has run during the backup; repeat the backup".into(),
            ));
        }
        if self.base_files.is_empty() {
            self.base_files = parts.iter().filter_map(|part| Some(part.base.clone()?.0)).collect();
        }
        self.parts = parts;
        Ok((summaries, copies))
    }

    /// Returns the part that includes `keys`.
    fn find_part(&self, keys: &KeyInterval) -> &SnapshotPart {
        &self.parts[self.parts.partition_point(|part| !part.keys.ends_after(&keys.start))]
    }

    async fn save_copy(
        &self,
        mut stream: BackupStream,
        keys: &KeyInterval,
    ) -> Result<(SnapshotPart, (KeyInterval, QueueCopy))> {
        let (earlier, copy) = (self.find_part(keys), stream.decode_queues::<QueueCopy>()?);
        let mut part = SnapshotPart {
            keys: keys.clone(),
            header: RangeEntry {
                range_id: stream.epoch.range.0,
                epoch_number: stream.epoch.number,
                max_version: stream.version_floor,
                removed_ids: stream.removed_ids.clone(),
                reopened_keys: stream.reopened_keys.compute_intersection(&keys.into()),
                expired_ids: stream.expired_ids.clone(),
                keys: Some(keys.clone()),
                ..RangeEntry::default()
            },
            next_since_s: Some(copy.next_since_s),
            is_delta: earlier.is_delta && stream.is_delta,
            ..Default::default()
        };
        // After a purge of tombstones the node sends everything, which replaces the earlier copies.
        if stream.is_delta {
            (part.base, part.chunks) = (earlier.base.clone(), earlier.chunks.clone());
        }
        if let (SnapshotScope::Backup(directory), None) = (self.scope, earlier.next_since_s) {
            let mut writer = self.create_file(directory, &part)?;
            while let Some(items) = stream.receive_items().await? {
                writer.write_items(items.into_iter().filter(|item| keys.contains(&item.key)))?;
            }
            part.base = Some((writer.finish_file_concurrently().await?, keys.clone()));
        } else {
            while let Some(chunk) = stream.receive_encoded_items().await? {
                part.chunks.push(self.spool.append_chunk(&chunk)?);
            }
        }
        Ok((part, (keys.clone(), copy)))
    }

    /// Starts a further file in `directory`, with the header of `part`.
    pub(super) fn create_file(&self, directory: &Path, part: &SnapshotPart) -> Result<RangeWriter> {
        let file_number = self.next_file_number.fetch_add(1, Ordering::Relaxed);
        // A file has no tombstones, so only its entry has their versions.
        let max_version = part
            .base
            .iter()
            .map(|(base, _)| base.max_version)
            .fold(part.header.max_version, u64::max);
        RangeWriter::create(
            directory,
            RangeEntry { file_number, max_version, ..part.header.clone() },
        )
    }

    /// Returns the count of intervals into which the snapshot is divided.
    pub fn get_part_count(&self) -> usize {
        self.parts.len()
    }

    /// Returns the records of the part at `index`. Its key records come first, in key order, and include tombstones.
    pub fn read_part(&self, index: usize) -> Result<Vec<BackupItem>> {
        let part = &self.parts[index];
        let mut items = match (&part.base, self.scope) {
            (Some((base, _)), SnapshotScope::Backup(directory)) => read_items(directory, base)?,
            _ => Vec::new(),
        };
        for location in &part.chunks {
            items.extend(self.spool.read_items(location)?);
        }
        items.retain(|item| part.keys.contains(&item.key));
        items.extend(part.effects.iter().cloned());
        Ok(merge_items(items))
    }
}

type RoundReads = (Vec<(KeyInterval, QueueSummary)>, Vec<(KeyInterval, QueueCopy)>);

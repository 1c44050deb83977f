//! Loads one snapshot file, or the sound chunks of a damaged one.

use bytes::Bytes;
use epochkv_consensus::{KeyInterval, RangeId};
use epochkv_kv::{LostRecords, RestoredRecord, Store};
use epochkv_storage::{FileSystem, SnapshotChunks, SnapshotHeader, Snapshots, StorageError};

use super::OpenError;
use super::salvage::Defect;
use crate::format::{SnapshotChunk, SnapshotPart};
use crate::range::{RemovedRange, SnapshotBuilder, SnapshotError};

/// The content of a snapshot file.
#[allow(clippy::large_enum_variant, reason = "one exists per file that is being read")]
pub(super) enum SnapshotContent {
    Replica(Box<SnapshotBuilder>),
    RemovedRange(RemovedRange),
    /// The records of a file whose first chunk is lost, and with it the epoch.
    Records(Store),
}

type Chunk = Result<Vec<u8>, StorageError>;

/// A snapshot file whose header is sound.
pub(super) struct LoadedFile {
    /// That of the last section in `content`.
    pub header: SnapshotHeader,
    pub has_increments: bool,
    pub content: Option<SnapshotContent>,
    /// What `content` lacks.
    pub damage: Option<Defect>,
}

/// Loads what is sound of the file of range `id`. A damaged header is an error.
pub(super) fn load_file<F: FileSystem>(
    snapshots: &Snapshots<F>,
    id: RangeId,
) -> Result<LoadedFile, OpenError> {
    match snapshots.read(id.0).map_err(OpenError::from).and_then(load_snapshot) {
        // A read can fail once. The checksums prove a reading that succeeds.
        Err(OpenError::Storage(error)) if error.is_damage() => {
            tracing::warn!(range = id.0, %error, "the snapshot is read again");
        }
        result => return result,
    }
    match load_snapshot(snapshots.read_uncached(id.0)?) {
        Err(OpenError::Storage(error)) if error.is_damage() => {
            let mut defect = Defect::new(error);
            let (_, mut chunks) = snapshots.read(id.0)?;
            let mut header = chunks.select_section(0);
            let mut content = match id {
                RangeId::CONFIGURATION => None,
                _ => salvage_snapshot(&mut chunks, &mut defect)?,
            };
            for index in 1..=chunks.get_increment_count() {
                let increment_header = chunks.select_section(index);
                // A lost chunk of an increment would leave outdated records among the later ones.
                let Ok(increment) = chunks.by_ref().collect::<Result<Vec<_>, _>>() else { break };
                load_increment(&mut content, increment.into_iter().map(Ok))?;
                header = increment_header;
            }
            Ok(LoadedFile {
                header,
                has_increments: chunks.get_increment_count() > 0,
                content,
                damage: Some(defect),
            })
        }
        result => result,
    }
}

/// Loads an intact file. Damage is an error.
fn load_snapshot<F: FileSystem>(
    (header, mut chunks): (SnapshotHeader, SnapshotChunks<F>),
) -> Result<LoadedFile, OpenError> {
    let increment_count = chunks.get_increment_count();
    chunks.select_section(0);
    let mut content = Some(load_base(&mut chunks)?);
    for index in 1..=increment_count {
        chunks.select_section(index);
        load_increment(&mut content, &mut chunks)?;
    }
    Ok(LoadedFile { header, has_increments: increment_count > 0, content, damage: None })
}

/// Applies the `chunks` of an increment to the `content` of the sections before it.
fn load_increment(
    content: &mut Option<SnapshotContent>,
    chunks: impl Iterator<Item = Chunk>,
) -> Result<(), OpenError> {
    for chunk in chunks {
        match (postcard::from_bytes(&chunk?)?, &mut *content) {
            (
                SnapshotChunk::Replica(SnapshotPart::Header(header)),
                Some(SnapshotContent::Replica(snapshot)),
            ) => snapshot.start_increment(*header),
            (chunk @ SnapshotChunk::Replica(SnapshotPart::State(_)), _) => {
                add_chunk(content, chunk)?
            }
            // The records of a base without an epoch are no replica's state.
            (_, Some(SnapshotContent::Records(_))) => {}
            (chunk, _) => add_chunk(content, chunk)?,
        }
    }
    Ok(())
}

fn load_base(chunks: impl Iterator<Item = Chunk>) -> Result<SnapshotContent, OpenError> {
    let mut content = None;
    for chunk in chunks {
        let bytes = chunk?;
        let (chunk, rest) = postcard::take_from_bytes(&bytes)?;
        add_chunk(&mut content, chunk)?;
        if let Some(SnapshotContent::RemovedRange(removed)) = &mut content
            && !rest.is_empty()
        {
            removed.split = Some(postcard::from_bytes(rest)?);
        }
    }
    Ok(content.ok_or(SnapshotError::Incomplete)?)
}

fn add_chunk(
    content: &mut Option<SnapshotContent>,
    chunk: SnapshotChunk,
) -> Result<(), SnapshotError> {
    match (chunk, &mut *content) {
        (SnapshotChunk::Replica(SnapshotPart::Header(header)), None) => {
            *content =
                Some(SnapshotContent::Replica(Box::new(SnapshotBuilder::new(*header, None)?)));
        }
        (SnapshotChunk::RemovedRange { epoch_number }, None) => {
            let removed = RemovedRange { epoch_number, ..Default::default() };
            *content = Some(SnapshotContent::RemovedRange(removed));
        }
        (SnapshotChunk::Replica(part), Some(SnapshotContent::Replica(snapshot))) => {
            snapshot.add_part(part)?
        }
        (
            SnapshotChunk::Replica(SnapshotPart::State(chunk)),
            Some(SnapshotContent::Records(store)),
        ) => store.load_chunk(&chunk)?,
        _ => return Err(SnapshotError::Incomplete),
    }
    Ok(())
}

/// Loads the sound chunks of the base of a damaged file of a key range, and adds the keys of the others to `defect`.
fn salvage_snapshot(
    chunks: impl Iterator<Item = Chunk>,
    defect: &mut Defect,
) -> Result<Option<SnapshotContent>, OpenError> {
    let (mut content, mut is_damaged, mut follows_gap) = (None, false, false);
    let mut lost_records = LostRecords::default();
    // The chunks hold the keys in order, and then the request records. `None` once those have started.
    let mut next_key = Some(Bytes::new());
    for chunk in chunks {
        let Ok(chunk) = chunk else {
            (is_damaged, follows_gap) = (true, true);
            lost_records.add_lost_chunk();
            content.get_or_insert(SnapshotContent::Records(Store::new(0)));
            continue;
        };
        let chunk = postcard::from_bytes(&chunk)?;
        if let SnapshotChunk::Replica(SnapshotPart::State(state)) = &chunk {
            let (keys, has_requests) = inspect_chunk(state, &mut lost_records)?;
            if let Some(start) =
                next_key.clone().filter(|_| follows_gap && !Store::is_first_chunk(state))
            {
                let end = keys.as_ref().map(|(first, _)| first.clone());
                defect.missing_keys.push(KeyInterval { start, end });
            }
            next_key = keys.map(|(_, last)| [&last[..], &[0]].concat().into()).or(next_key);
            (next_key, follows_gap) = (next_key.filter(|_| !has_requests), false);
        } else if is_damaged {
            // Entries after a lost chunk would leave a gap in their lane.
            continue;
        }
        add_chunk(&mut content, chunk)?;
    }
    if let Some(SnapshotContent::Replica(snapshot)) = &mut content {
        snapshot.get_store_mut().set_lost_records(lost_records);
    }
    let lost_start = next_key.filter(|_| follows_gap);
    defect.missing_keys.extend(lost_start.map(|start| KeyInterval { start, end: None }));
    Ok(content)
}

/// Returns the first and the last key of a store's `chunk`, and whether it has request records or fingerprints. It also
/// passes the chunk to `lost_records`.
fn inspect_chunk(
    chunk: &[u8],
    lost_records: &mut LostRecords,
) -> Result<(Option<(Bytes, Bytes)>, bool), SnapshotError> {
    let mut store = Store::new(0);
    store.load_chunk(chunk)?;
    lost_records.add_sound_chunk(&store, Store::is_first_chunk(chunk));
    let has_requests = store.iter_backup_items().any(|item| {
        !matches!(item.record, RestoredRecord::Key { .. } | RestoredRecord::KeyWithLifetime(_))
    });
    Ok((super::salvage::find_key_bounds(&store), has_requests))
}

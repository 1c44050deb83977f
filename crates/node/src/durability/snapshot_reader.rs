//! Loads one snapshot file, or the sound chunks of a damaged one.

use bytes::Bytes;
use epochkv_consensus::{KeyInterval, RangeId};
use epochkv_kv::{LostRecords, RestoredRecord, Store};
use epochkv_storage::{FileSystem, SnapshotChunks, SnapshotHeader, Snapshots};

use super::OpenError;
use super::parallel::MemoryBudget;
use super::salvage::Defect;
use crate::format::{SnapshotChunk, SnapshotPart};
use crate::range::{RemovedRange, SnapshotBuilder, SnapshotError};

/// The content of a snapshot file.
#[allow(clippy::large_enum_variant, reason = "one exists per file that is being read")]
pub(super) enum SnapshotContent {
    Replica(Box<SnapshotBuilder>),
    RemovedRange(RemovedRange),
    /// The records of a file whose last section has lost its first chunk, and with it the epoch.
    Records(Store),
}

impl SnapshotContent {
    /// Returns what an increment continues. Its header and entries replace the previous ones, and its state is a delta.
    fn into_records(mut self) -> Self {
        Self::Records(self.find_store_mut().map_or_else(|| Store::new(0), std::mem::take))
    }

    fn find_store_mut(&mut self) -> Option<&mut Store> {
        match self {
            Self::Replica(snapshot) => Some(snapshot.get_store_mut()),
            Self::RemovedRange(_) => None,
            Self::Records(store) => Some(store),
        }
    }
}

/// A snapshot file whose header is sound.
pub(super) struct LoadedFile {
    /// That of the last section.
    pub header: SnapshotHeader,
    /// The size of the file, if it has increments.
    pub appended_size: Option<u64>,
    pub content: Option<SnapshotContent>,
    /// What `content` lacks.
    pub damage: Option<Defect>,
}

/// Loads what is sound of the file of range `id`. A damaged header is an error. Its increments count in `budget`.
pub(super) fn load_file<F: FileSystem>(
    snapshots: &Snapshots<F>,
    id: RangeId,
    budget: &MemoryBudget,
) -> Result<LoadedFile, OpenError> {
    match snapshots.read(id.0).map_err(OpenError::from).and_then(|file| load_snapshot(file, budget))
    {
        // A read can fail once. The checksums prove a reading that succeeds.
        Err(OpenError::Storage(error)) if error.is_damage() => {
            tracing::warn!(range = id.0, %error, "the snapshot is read again");
        }
        result => return result,
    }
    match load_snapshot(snapshots.read_uncached(id.0)?, budget) {
        Err(OpenError::Storage(error)) if error.is_damage() => {
            let mut defect = Defect::new(error);
            let (header, mut chunks) = snapshots.read(id.0)?;
            let content = match id {
                RangeId::CONFIGURATION => None,
                _ => salvage_snapshot(&mut chunks, &mut defect)?,
            };
            Ok(LoadedFile { header, appended_size: None, content, damage: Some(defect) })
        }
        result => result,
    }
}

/// Loads an intact file. Damage is an error.
fn load_snapshot<F: FileSystem>(
    (header, mut chunks): (SnapshotHeader, SnapshotChunks<F>),
    budget: &MemoryBudget,
) -> Result<LoadedFile, OpenError> {
    let _share = budget.acquire_share(chunks.get_increment_bytes());
    let (mut content, mut delta_chunks) = (None, Vec::new());
    let increment_count = chunks.get_increment_count();
    for index in increment_count.min(1)..=increment_count {
        chunks.select_section(index);
        // An increment's header and entries replace the previous ones.
        content = None;
        for chunk in &mut chunks {
            let bytes = chunk?;
            let (chunk, rest) = postcard::take_from_bytes(&bytes)?;
            match chunk {
                SnapshotChunk::Replica(SnapshotPart::State(state)) if index > 0 => {
                    delta_chunks.push(state)
                }
                chunk => add_chunk(&mut content, chunk)?,
            }
            if let Some(SnapshotContent::RemovedRange(removed)) = &mut content
                && !rest.is_empty()
            {
                removed.split = Some(postcard::from_bytes(rest)?);
            }
        }
    }
    if let Some(store) = content.as_mut().and_then(SnapshotContent::find_store_mut)
        && increment_count > 0
    {
        chunks.select_section(0);
        let find_state = |chunk: Result<Vec<u8>, _>| match postcard::from_bytes(&chunk?)? {
            SnapshotChunk::Replica(SnapshotPart::State(state)) => Ok(Some(state)),
            _ => Ok::<_, OpenError>(None),
        };
        let base_chunks = chunks.by_ref().map(find_state).filter_map(Result::transpose);
        let convert_error = |error| SnapshotError::from(error).into();
        *store = Store::from_export_and_deltas(base_chunks, &delta_chunks, convert_error)?;
    }
    let content = Some(content.ok_or(SnapshotError::Incomplete)?);
    let appended_size = (chunks.get_increment_count() > 0).then(|| chunks.get_file_size());
    Ok(LoadedFile { header, appended_size, content, damage: None })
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
        (
            SnapshotChunk::Replica(SnapshotPart::Header(header)),
            Some(SnapshotContent::Records(store)),
        ) => {
            let mut snapshot = Box::new(SnapshotBuilder::new(*header, None)?);
            std::mem::swap(snapshot.get_store_mut(), store);
            *content = Some(SnapshotContent::Replica(snapshot));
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

/// Loads the sound chunks of a damaged file of a key range, and adds the keys of the base's other chunks to `defect`. The
/// keys of an increment's lost chunk keep their earlier state.
fn salvage_snapshot<F: FileSystem>(
    chunks: &mut SnapshotChunks<F>,
    defect: &mut Defect,
) -> Result<Option<SnapshotContent>, OpenError> {
    let mut content: Option<SnapshotContent> = None;
    for index in 0..=chunks.get_increment_count() {
        chunks.select_section(index);
        let DamagedSection { sound_chunks, lost_keys, mut lost_records } =
            DamagedSection::read(chunks)?;
        content = content.map(SnapshotContent::into_records);
        if let Some(store) = content.as_mut().and_then(SnapshotContent::find_store_mut) {
            let mut total = store.find_lost_records().cloned().unwrap_or_default();
            total.add_increment(std::mem::take(&mut lost_records), lost_keys);
            // An absent key that a lost chunk has created must not get the version floor of a later purge.
            store.set_lost_records(total);
        } else {
            defect.missing_keys = lost_keys;
            if !matches!(sound_chunks.first(), Some(Some(_))) {
                content = Some(SnapshotContent::Records(Store::new(0)));
            }
        }
        for chunk in sound_chunks.into_iter().flatten() {
            add_chunk(&mut content, chunk)?;
        }
        if let Some(store) = content.as_mut().and_then(SnapshotContent::find_store_mut)
            && let Some(lost) =
                (index == 0).then_some(lost_records).or(store.find_lost_records().cloned())
        {
            store.set_lost_records(lost);
        }
    }
    Ok(content)
}

/// The base or an increment of a damaged file.
#[derive(Default)]
struct DamagedSection {
    /// `None` stands for lost chunks.
    sound_chunks: Vec<Option<SnapshotChunk>>,
    /// The keys that the lost chunks may have held.
    lost_keys: Vec<KeyInterval>,
    lost_records: LostRecords,
}

impl DamagedSection {
    fn read<F: FileSystem>(chunks: &mut SnapshotChunks<F>) -> Result<Self, OpenError> {
        let (mut section, mut is_damaged, mut follows_gap) = (Self::default(), false, false);
        // The chunks hold the keys in order, and then the request records. `None` once those have started.
        let mut next_key = Some(Bytes::new());
        for chunk in chunks {
            let Ok(chunk) = chunk else {
                (is_damaged, follows_gap) = (true, true);
                section.lost_records.add_lost_chunk();
                section.sound_chunks.push(None);
                continue;
            };
            let chunk = postcard::from_bytes(&chunk)?;
            if let SnapshotChunk::Replica(SnapshotPart::State(state)) = &chunk {
                let (keys, has_requests) = inspect_chunk(state, &mut section.lost_records)?;
                follows_gap &= !Store::is_first_chunk(state);
                // A chunk of a sparse delta can be empty, and then does not limit the gap.
                if (keys.is_some() || has_requests) && std::mem::take(&mut follows_gap) {
                    let end = keys.as_ref().map(|(first, _)| first.clone());
                    section
                        .lost_keys
                        .extend(next_key.clone().map(|start| KeyInterval { start, end }));
                }
                next_key = keys.map(|(_, last)| [&last[..], &[0]].concat().into()).or(next_key);
                next_key = next_key.filter(|_| !has_requests);
            } else if is_damaged {
                // Entries after a lost chunk would leave a gap in their lane.
                continue;
            }
            section.sound_chunks.push(Some(chunk));
        }
        let lost_start = next_key.filter(|_| follows_gap);
        section.lost_keys.extend(lost_start.map(|start| KeyInterval { start, end: None }));
        Ok(section)
    }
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

//! Merges a chain into the range files of the equivalent full backup.
//!
//! The first pass reads each file of the chain once, and divides its items by the last increment's ranges in a temporary
//! file. The second merges each range's items. So the memory follows the size of a range, and not the length of the chain.

use epochkv_api::{KeyInterval, KeySet};
use epochkv_kv::{BackupItem, RestoredRecord, get_request_expiry_s, merge_items};
use futures::future::try_join_all;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_128;

use super::chain::Link;
use super::manifest::{Manifest, RangeEntry, format_checksum};
use super::range_file::{decode_file, fetch_file};
use super::reader::BackupSelection;
use crate::temporary_copy::{ChunkLocation, ChunkSpool};
use crate::{MAX_DECODED_RANGE_COUNT, ProgressReporter, Result};

/// The count of unmerged items below which a merge waits for more.
const MIN_MERGED_ITEM_COUNT: usize = 1 << 16;

struct ChainMerge<'a> {
    selection: &'a BackupSelection,
    /// The ranges of the last increment.
    intervals: Vec<KeyInterval>,
    /// The union of the last increment's entries.
    header: RangeEntry,
    finished_at_s: u64,
    spool: ChunkSpool,
}

/// One file of the chain.
struct ChainFile<'a> {
    link: &'a Link,
    entry: &'a RangeEntry,
    /// The keys of which a later link has all records.
    replaced_keys: KeySet,
}

/// Returns the files of `links` that can have `keys`, from the oldest on.
fn list_files<'a>(links: &'a [Link], keys: &KeyInterval) -> Vec<ChainFile<'a>> {
    let (mut files, mut replaced_keys) = (Vec::new(), KeySet::default());
    for link in links.iter().rev() {
        for entry in link.manifest.ranges.iter().filter(|entry| entry.may_have_keys(keys)) {
            files.push(ChainFile { link, entry, replaced_keys: replaced_keys.clone() });
        }
        if let Some(base) = &link.manifest.base {
            replaced_keys = replaced_keys.compute_union(&base.replaced_keys);
        }
    }
    files.reverse();
    files
}

/// Writes the selected records of the chain `links` to `output`, and returns their manifest with the chunk of each entry.
pub(super) async fn merge_chain(
    links: &[Link],
    selection: &BackupSelection,
    output: &ChunkSpool,
    progress: &dyn ProgressReporter,
) -> Result<(Manifest, Vec<ChunkLocation>)> {
    let last = &links[links.len() - 1];
    let position = last.manifest.position.as_ref();
    let position = position.ok_or_else(|| last.location.create_error("position is missing"))?;
    let mut header = RangeEntry::create_union();
    last.manifest.ranges.iter().for_each(|entry| header.merge_header(entry));
    let entries = links.iter().flat_map(|link| &link.manifest.ranges);
    header.max_version = entries.map(|entry| entry.max_version).max().unwrap_or(0);
    let merge = ChainMerge {
        selection,
        intervals: position.iter_cursors().map(|(keys, _)| keys).collect(),
        header,
        finished_at_s: last.manifest.finished_at_ms / 1000,
        spool: ChunkSpool::new(crate::temporary_copy::create_temporary_file()?),
    };
    let chunks = merge.divide_files(&list_files(links, &selection.keys), progress).await?;
    let mut parts = Vec::new();
    for indexes in Vec::from_iter(0..chunks.len()).chunks(MAX_DECODED_RANGE_COUNT) {
        let merged = indexes.par_iter().map(|&index| merge.merge_part(index, &chunks, output));
        parts.extend(merged.collect::<Result<Vec<_>>>()?);
        progress.report_progress("merging ranges", parts.len() as u64, chunks.len() as u64);
    }
    let (ranges, chunks) = parts.into_iter().unzip();
    let Manifest { cluster_id, started_at_ms, finished_at_ms, .. } = last.manifest;
    let cluster_name = last.manifest.cluster_name.clone();
    let manifest = Manifest {
        cluster_id,
        cluster_name,
        started_at_ms,
        finished_at_ms,
        ranges,
        ..Manifest::default()
    };
    Ok((manifest, chunks))
}

impl ChainMerge<'_> {
    /// Returns the chunks of each interval, from the oldest on.
    async fn divide_files(
        &self,
        files: &[ChainFile<'_>],
        progress: &dyn ProgressReporter,
    ) -> Result<Vec<Vec<ChunkLocation>>> {
        let (mut chunks, mut read_count) = (vec![Vec::new(); self.intervals.len()], 0);
        for group in files.chunks(MAX_DECODED_RANGE_COUNT) {
            let reads = group.iter().map(|file| fetch_file(&file.link.location, file.entry));
            let contents = group.par_iter().zip(try_join_all(reads).await?);
            let divided = contents.map(|(file, content)| self.divide_file(file, &content));
            for (index, chunk) in divided.collect::<Result<Vec<_>>>()?.into_iter().flatten() {
                chunks[index].push(chunk);
            }
            read_count += group.len() as u64;
            progress.report_progress("reading the chain", read_count, files.len() as u64);
        }
        Ok(chunks)
    }

    fn divide_file(&self, file: &ChainFile, content: &[u8]) -> Result<Vec<(usize, ChunkLocation)>> {
        let mut parts = vec![Vec::new(); self.intervals.len()];
        for item in decode_file(&file.link.location, file.entry, content)? {
            if self.is_needed(&item) && !file.replaced_keys.contains(&item.key) {
                let index = self.intervals.partition_point(|keys| !keys.ends_after(&item.key));
                item.encode_item(&mut parts[index]);
            }
        }
        let parts = parts.iter().enumerate().filter(|(_, bytes)| !bytes.is_empty());
        parts.map(|(index, bytes)| Ok((index, self.spool.append_chunk(bytes)?))).collect()
    }

    /// A delta does not name the request records that have expired, so this drops them as the source did. A restore
    /// adopts the expired IDs, and so they cannot execute again.
    fn is_needed(&self, item: &BackupItem) -> bool {
        let has_expired = |expiry_s: u32| {
            u64::from(expiry_s) < self.finished_at_s
                && self.header.expired_ids.as_ref().is_some_and(|ids| ids.contains_expiry(expiry_s))
        };
        self.selection.keys.contains(&item.key)
            && match &item.record {
                RestoredRecord::Key { .. } | RestoredRecord::KeyWithLifetime(_) => true,
                _ if self.selection.omits_requests => false,
                RestoredRecord::Request { request_id, .. } => {
                    !get_request_expiry_s(request_id).is_some_and(has_expired)
                }
                _ => true,
            }
    }

    fn merge_part(
        &self,
        index: usize,
        chunks: &[Vec<ChunkLocation>],
        output: &ChunkSpool,
    ) -> Result<(RangeEntry, ChunkLocation)> {
        let (mut items, mut merged_count) = (Vec::new(), 0);
        for chunk in &chunks[index] {
            items.extend(self.spool.read_items(chunk)?);
            if items.len() > 2 * merged_count + MIN_MERGED_ITEM_COUNT {
                items = merge_items(items);
                merged_count = items.len();
            }
        }
        // A restore adopts the IDs of all entries in every range, so one entry has them.
        let mut entry = if index == 0 { self.header.clone() } else { RangeEntry::create_union() };
        let bytes = entry.encode_items(merge_items(items).into_iter(), false);
        (entry.file_number, entry.checksum) = (index as u64, format_checksum(xxh3_128(&bytes)));
        Ok((entry, output.append_chunk(&bytes)?))
    }
}

//! Encodes the copy of a range in chunks. Each exceeds [`CHUNK_SIZE`] by at most one record, key state or queue entry.

use std::iter::{from_fn, once};

use bytes::Bytes;
use epochkv_client::proto::{BackupChunk, encode_json};
use epochkv_kv::{BackupItem, QueueCopy, RecordSelection, SnapshotQuery};
use epochkv_node::RangeCopy;
use postcard::ser_flavors::Size;

pub const CHUNK_SIZE: usize = 128 << 10;

/// A copy whose queues and records share their values with the store until a chunk needs them.
pub struct CopyEncoder {
    copy: RangeCopy,
    query: Option<SnapshotQuery>,
    header: BackupChunk,
    queues: Option<QueueCopy>,
    queue_chunk_size: usize,
}

impl CopyEncoder {
    /// Without `splits_queues`, the first chunk has all queues, as clients up to release 0.4.0 expect.
    pub fn new(copy: RangeCopy, query: Option<SnapshotQuery>, splits_queues: bool) -> Self {
        let (mut header, mut queues) = (create_header(&copy), None);
        match &query {
            Some(SnapshotQuery { keys, records: Some(RecordSelection { since_s, .. }) }) => {
                let queues = queues.insert(copy.store.copy_queues(keys));
                let queued_keys = queues.queues.iter().map(|(key, _)| key);
                queues.measured_ends = copy.measured_ends.select_keys(queued_keys);
                header.is_delta = since_s.is_some();
            }
            Some(SnapshotQuery { keys, records: None }) => {
                let summary = postcard::to_extend(&copy.store.summarize_queues(keys), Vec::new());
                header.queues = summary.expect("encoding to a Vec cannot fail").into();
            }
            None => {}
        }
        let queue_chunk_size = if splits_queues { CHUNK_SIZE } else { usize::MAX };
        Self { copy, query, header, queues, queue_chunk_size }
    }

    /// Returns the size of the queues and items of all chunks. It copies no value.
    pub fn measure_size(&self) -> usize {
        let item_bytes: usize = self.iter_items().map(|item| measure_encoding(&item)).sum();
        self.header.queues.len() + self.queues.as_ref().map_or(0, measure_encoding) + item_bytes
    }

    /// Iterates over the header, the rest of the queues, the items, and the trailer.
    pub fn iter_chunks(&self) -> impl Iterator<Item = BackupChunk> + Send + '_ {
        let mut header = Some(self.header.clone());
        let mut parts = self.queues.iter().flat_map(QueueCopy::iter_encoded_parts).peekable();
        let queue_chunks = from_fn(move || {
            let append_part = |part: Vec<u8>, output: &mut Vec<u8>| output.extend(part);
            let Some(queues) = encode_chunk(&mut parts, self.queue_chunk_size, append_part) else {
                return header.take();
            };
            let has_more_queues = parts.peek().is_some();
            Some(BackupChunk { queues, has_more_queues, ..header.take().unwrap_or_default() })
        });
        let mut items = self.iter_items();
        let item_chunks = from_fn(move || {
            let append_item = |item: BackupItem, output: &mut Vec<u8>| item.encode_item(output);
            let items = encode_chunk(&mut items, CHUNK_SIZE, append_item)?;
            Some(BackupChunk { items, ..Default::default() })
        });
        let trailer = BackupChunk { is_last: true, ..Default::default() };
        queue_chunks.chain(item_chunks).chain(once(trailer))
    }

    fn iter_items(&self) -> impl Iterator<Item = BackupItem> + Send + '_ {
        let RangeCopy { store, measured_ends, .. } = &self.copy;
        let items: Box<dyn Iterator<Item = BackupItem> + Send> = match &self.query {
            Some(SnapshotQuery { keys, records: Some(records) }) => {
                store.iter_selected_items(keys, *records)
            }
            Some(SnapshotQuery { records: None, .. }) => Box::new(std::iter::empty()),
            None => Box::new(store.iter_backup_items()),
        };
        items.map(|item| measured_ends.correct_item(item))
    }
}

fn measure_encoding(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("counting bytes cannot fail")
}

/// Appends `parts` until their encoding has `min_size` bytes. Returns `None` if no part is left.
fn encode_chunk<T>(
    parts: &mut impl Iterator<Item = T>,
    min_size: usize,
    append_part: impl Fn(T, &mut Vec<u8>),
) -> Option<Bytes> {
    let mut encoded = Vec::new();
    while encoded.len() < min_size
        && let Some(part) = parts.next()
    {
        append_part(part, &mut encoded);
    }
    // A reservation counts the length, and the capacity of `encoded` can be twice that.
    (!encoded.is_empty()).then(|| Bytes::copy_from_slice(&encoded))
}

pub fn create_header(RangeCopy { epoch, store, horizon_s, .. }: &RangeCopy) -> BackupChunk {
    let removed_ids = Some(store.export_removed_ids(&epoch.interval)).filter(|ids| !ids.is_empty());
    BackupChunk {
        epoch: encode_json(epoch),
        version_floor: store.get_version_floor(),
        restored_version_floor: store.get_restored_version_floor(),
        is_confirmed: true,
        has_queues: store.iter_queued_keys().next().is_some(),
        removed_ids: removed_ids.as_ref().map(encode_json).unwrap_or_default(),
        reopened_keys: encode_json(&store.export_reopened_keys(&epoch.interval)),
        expired_ids: store
            .find_expired_ids(*horizon_s)
            .as_ref()
            .map(encode_json)
            .unwrap_or_default(),
        ..Default::default()
    }
}

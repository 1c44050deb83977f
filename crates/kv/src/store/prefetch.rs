//! Prefetching for a group of gets and commands, on any stores.

use epochkv_types::prefetch::{prefetch_next, prefetch_whole};
use smallvec::SmallVec;

use super::Store;
use super::entry_table::EntryPrefetch;
use crate::codec::Reader;
use crate::packed_map::{PREFETCH_GROUP_SIZE, prefetch_paths, prefetch_value};
use crate::payload::is_settle_operation;
use crate::queue::PREFETCH_DISTANCE;
use crate::request_id::EncodedId;

/// The count of accesses to prefetch and then run together.
pub const ACCESS_GROUP_SIZE: usize = PREFETCH_GROUP_SIZE / 2;

/// A call that a store is about to get.
#[derive(Clone, Copy, Debug)]
pub enum Access<'a> {
    /// [`Store::get`] of this key.
    Get(&'a [u8]),
    /// [`Store::apply_command`] of this payload.
    Apply(&'a [u8]),
}

/// What an access does with the queue of its key.
#[derive(Clone, Copy)]
enum QueueUse<'a> {
    Append,
    Drain(&'a Store),
}

/// Loads what `accesses` will read into the cache, with their cache misses overlapping. It changes no result.
pub fn prefetch_accesses<'a>(accesses: impl Iterator<Item = (&'a Store, Access<'a>)>) {
    let mut lookups = SmallVec::<[_; PREFETCH_GROUP_SIZE]>::new();
    let (mut queues, mut retained) = (EntryPrefetch::new(), EntryPrefetch::new());
    let prefetch_record = |store: &'a Store, id: &'a [u8]| {
        store.requests.removal.prefetch_checked_fields();
        Some((store.requests.get_map().prefetch_buffer(id)?, id))
    };
    for (store, access) in accesses {
        let (key, queue_use) = match access {
            Access::Get(key) => (key, QueueUse::Append),
            Access::Apply(payload) => {
                let mut reader = Reader(payload);
                let Some(key) = reader.read_sized() else { continue };
                let id = EncodedId::read(&mut reader);
                if is_settle_operation(reader.0) {
                    retained.add_lookup(&store.retained, key, ());
                    (key, QueueUse::Drain(store))
                } else {
                    lookups.extend(id.and_then(|id| prefetch_record(store, id.bytes)));
                    (key, QueueUse::Append)
                }
            }
        };
        lookups.push((store.keys.get_map(), key));
        queues.add_lookup(&store.queues, key, queue_use);
    }
    queues.prefetch_slots();
    retained.prefetch_slots();
    queues.prefetch_keys();
    retained.prefetch_keys();
    for (entries, queue_use) in queues.iter_entries() {
        match queue_use {
            QueueUse::Append => prefetch_end(entries),
            QueueUse::Drain(_) => prefetch_value(entries),
        }
    }
    for (entries, ()) in retained.iter_entries() {
        prefetch_value(entries);
        prefetch_end(entries);
    }
    for (entries, queue_use) in queues.iter_entries() {
        let &QueueUse::Drain(store) = queue_use else { continue };
        entries.iter().take(PREFETCH_DISTANCE).for_each(|(_, entry)| entry.prefetch_payload());
        let first_id = entries.first().and_then(|(_, entry)| entry.ids.first());
        lookups.extend(first_id.and_then(|queued| prefetch_record(store, &queued.id)));
    }
    prefetch_paths(lookups.into_iter());
}

/// Starts to load the last item of `entries`, and the memory of the next one.
#[inline]
fn prefetch_end<Entry>(entries: &[Entry]) {
    if let Some(last) = entries.last() {
        prefetch_whole(last);
        prefetch_next(last);
    }
}

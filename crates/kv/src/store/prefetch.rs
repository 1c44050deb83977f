//! Prefetching for a group of gets and commands, on any stores.

use smallvec::SmallVec;

use super::Store;
use crate::codec::Reader;
use crate::packed_map::{PREFETCH_GROUP_SIZE, prefetch_paths, prefetch_value};
use crate::payload::is_settle_operation;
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

/// Loads what `accesses` will read into the cache, with their cache misses overlapping. It changes no result.
pub fn prefetch_accesses<'a>(accesses: impl Iterator<Item = (&'a Store, Access<'a>)>) {
    let mut lookups = SmallVec::<[_; PREFETCH_GROUP_SIZE]>::new();
    let mut drains = SmallVec::<[_; ACCESS_GROUP_SIZE]>::new();
    for (store, access) in accesses {
        match access {
            Access::Get(key) => lookups.push((store.keys.get_map(), key)),
            Access::Apply(payload) => {
                let mut reader = Reader(payload);
                let Some(key) = reader.read_sized() else { continue };
                lookups.push((store.keys.get_map(), key));
                let id = EncodedId::read(&mut reader);
                if is_settle_operation(reader.0) {
                    let first = store.queues.get_values(key).first();
                    drains.extend(
                        first
                            .inspect(|first| prefetch_value(*first))
                            .map(|(_, entry)| (store, entry)),
                    );
                    continue;
                }
                lookups.extend(id.and_then(|id| {
                    Some((store.requests.get_map().prefetch_buffer(id.bytes)?, id.bytes))
                }));
            }
        }
    }
    for (store, entry) in drains {
        entry.prefetch_payload();
        lookups.extend(entry.ids.first().and_then(|queued| {
            Some((store.requests.get_map().prefetch_buffer(&queued.id)?, &queued.id[..]))
        }));
    }
    prefetch_paths(lookups.into_iter());
}

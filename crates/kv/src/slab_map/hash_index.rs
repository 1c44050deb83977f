//! The hash table of a map whose values are in a slab.

use std::hash::{BuildHasher, Hash};

use epochkv_types::prefetch::prefetch_bytes;
use rustc_hash::FxBuildHasher;

const MIN_SLOT_COUNT: usize = 8;
const EMPTY_SLOT: u64 = 0;

/// The hash of a key in a [`HashIndex`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyHash(u32);

impl KeyHash {
    /// Hashes `key`.
    #[inline]
    pub fn from_key<Key: Hash + ?Sized>(key: &Key) -> Self {
        // Linear probing needs a further mix of nearly consecutive keys.
        Self((FxBuildHasher.hash_one(key).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }
}

fn encode_slot(hash: KeyHash, index: usize) -> u64 {
    u64::from(hash.0) << 32 | u64::from(u32::try_from(index + 1).expect("index fits in 32 bits"))
}

#[inline]
fn decode_slot(slot: u64) -> (KeyHash, usize) {
    (KeyHash((slot >> 32) as u32), (slot as u32).wrapping_sub(1) as usize)
}

/// A multimap from hashes to the indexes of values. Its owner keeps the values, and compares their keys.
#[derive(Clone, Debug, Default)]
pub struct HashIndex {
    /// For linear probing. Their count is 0 or a power of two, and at least half are empty.
    pub(super) slots: Box<[u64]>,
    count: usize,
}

impl HashIndex {
    /// Returns whether it has no index.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline]
    fn wrap_position(&self, position: usize) -> usize {
        position & self.slots.len().saturating_sub(1)
    }

    /// Iterates over the positions and the slots from the first position of `hash` up to an empty slot.
    #[inline]
    fn iter_probed_slots(&self, hash: KeyHash) -> impl Iterator<Item = (usize, u64)> {
        (hash.0 as usize..).map_while(|position| {
            let position = self.wrap_position(position);
            self.slots
                .get(position)
                .filter(|&&slot| slot != EMPTY_SLOT)
                .map(|&slot| (position, slot))
        })
    }

    /// Starts to load the slot of `hash` into the cache.
    #[inline]
    pub fn prefetch_slot(&self, hash: KeyHash) {
        prefetch_bytes(self.slots.as_ptr().wrapping_add(self.wrap_position(hash.0 as usize)), 0..1);
    }

    /// Iterates over the indexes with `hash`. There is nearly always at most one.
    #[inline]
    pub fn iter_candidates(&self, hash: KeyHash) -> impl Iterator<Item = usize> {
        let items = self.iter_probed_slots(hash).map(|(_, slot)| decode_slot(slot));
        items.filter_map(move |(other, index)| (other == hash).then_some(index))
    }

    /// Iterates over all indexes, in no useful order.
    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        self.slots.iter().filter(|&&slot| slot != EMPTY_SLOT).map(|&slot| decode_slot(slot).1)
    }

    /// Adds `index` under `hash`.
    pub fn insert(&mut self, hash: KeyHash, index: usize) {
        self.count += 1;
        if 2 * self.count > self.slots.len() {
            self.resize_slots(MIN_SLOT_COUNT.max(2 * self.slots.len()));
        }
        self.write_slot(encode_slot(hash, index));
    }

    fn write_slot(&mut self, slot: u64) {
        let (hash, _) = decode_slot(slot);
        let position = self.wrap_position(hash.0 as usize + self.iter_probed_slots(hash).count());
        self.slots[position] = slot;
    }

    fn resize_slots(&mut self, slot_count: usize) {
        let slots = std::mem::replace(&mut self.slots, vec![EMPTY_SLOT; slot_count].into());
        slots.into_iter().filter(|&slot| slot != EMPTY_SLOT).for_each(|slot| self.write_slot(slot));
    }

    /// Keeps only the indexes for which `is_kept` holds. There remains room for half as many as it had.
    pub fn retain(&mut self, is_kept: impl Fn(usize) -> bool) {
        let previous_count = self.count;
        for slot in self.slots.iter_mut().filter(|slot| **slot != EMPTY_SLOT) {
            if !is_kept(decode_slot(*slot).1) {
                (*slot, self.count) = (EMPTY_SLOT, self.count - 1);
            }
        }
        let slot_count = MIN_SLOT_COUNT.max(previous_count.max(2 * self.count).next_power_of_two());
        self.resize_slots(if self.is_empty() { 0 } else { slot_count });
    }

    /// Removes `index`, which must be there under `hash`.
    pub fn remove(&mut self, hash: KeyHash, index: usize) {
        let removed = encode_slot(hash, index);
        let found = self.iter_probed_slots(hash).find(|&(_, slot)| slot == removed);
        let (mut gap, _) = found.expect("the removed index is present");
        let mut position = self.wrap_position(gap + 1);
        while self.slots[position] != EMPTY_SLOT {
            // A slot moves to the gap if its probe passes that.
            let first_position = decode_slot(self.slots[position]).0.0 as usize;
            let get_distance = |start: usize| self.wrap_position(position.wrapping_sub(start));
            if get_distance(first_position) >= get_distance(gap) {
                self.slots[std::mem::replace(&mut gap, position)] = self.slots[position];
            }
            position = self.wrap_position(position + 1);
        }
        self.slots[gap] = EMPTY_SLOT;
        self.count -= 1;
        if 16 * self.count < self.slots.len() && self.slots.len() > 4 * MIN_SLOT_COUNT {
            self.resize_slots(self.slots.len() / 2);
        }
    }
}

//! Hash tables whose lookups can be prefetched, which those of the standard library cannot.
//!
//! A lookup reads one slot of 8 bytes, and then the value in a slab. An insertion reuses the entry that was removed last.

mod hash_index;
mod slab;

use std::borrow::Borrow;
use std::hash::Hash;

pub use self::hash_index::{HashIndex, KeyHash};
pub use self::slab::PrefetchableSlab;

/// A hash map from a [`HashIndex`] and a slab.
#[derive(Clone, Debug)]
pub struct SlabMap<Key, Value> {
    index: HashIndex,
    entries: PrefetchableSlab<(Key, Value)>,
}

impl<Key, Value> Default for SlabMap<Key, Value> {
    fn default() -> Self {
        Self { index: HashIndex::default(), entries: PrefetchableSlab::default() }
    }
}

impl<Key: Hash + Eq, Value> SlabMap<Key, Value> {
    /// Returns the count of entries.
    pub fn get_count(&self) -> usize {
        self.entries.get_count()
    }

    /// The first step of a prefetch.
    #[inline]
    pub fn prefetch_slot(&self, hash: KeyHash) {
        self.index.prefetch_slot(hash);
    }

    /// The second step of a prefetch. Returns whether there is an entry with `hash`.
    #[inline]
    pub fn prefetch_entry(&self, hash: KeyHash) -> bool {
        let index = self.index.iter_candidates(hash).next();
        index.inspect(|&index| self.entries.prefetch_value(index)).is_some()
    }

    /// Returns the first value with `hash`, for the further steps of a prefetch. It rarely has another key.
    #[inline]
    pub fn find_candidate(&self, hash: KeyHash) -> Option<&Value> {
        Some(&self.entries[self.index.iter_candidates(hash).next()?].1)
    }

    #[inline]
    fn find_index<Query: Hash + Eq + ?Sized>(&self, key: &Query) -> (KeyHash, Option<usize>)
    where
        Key: Borrow<Query>,
    {
        let hash = KeyHash::from_key(key);
        (
            hash,
            self.index.iter_candidates(hash).find(|&index| self.entries[index].0.borrow() == key),
        )
    }

    /// Returns the value of `key`.
    #[inline]
    pub fn get<Query: Hash + Eq + ?Sized>(&self, key: &Query) -> Option<&Value>
    where
        Key: Borrow<Query>,
    {
        Some(&self.entries[self.find_index(key).1?].1)
    }

    /// Like [`Self::get`].
    #[inline]
    pub fn get_mut<Query: Hash + Eq + ?Sized>(&mut self, key: &Query) -> Option<&mut Value>
    where
        Key: Borrow<Query>,
    {
        let index = self.find_index(key).1?;
        Some(&mut self.entries[index].1)
    }

    /// Returns the value of `key`. If there is none, it inserts what `create_entry` returns, whose key must equal `key`.
    #[inline]
    pub fn get_or_insert_with<Query: Hash + Eq + ?Sized>(
        &mut self,
        key: &Query,
        create_entry: impl FnOnce() -> (Key, Value),
    ) -> &mut Value
    where
        Key: Borrow<Query>,
    {
        let (hash, index) = self.find_index(key);
        let index = index.unwrap_or_else(|| {
            let index = self.entries.insert(create_entry());
            self.index.insert(hash, index);
            index
        });
        &mut self.entries[index].1
    }

    /// Gives the value of `key`, if there is one, to `update`, and removes it unless that returns `true`.
    #[inline]
    pub fn update_or_remove<Query: Hash + Eq + ?Sized>(
        &mut self,
        key: &Query,
        update: impl FnOnce(&mut Value) -> bool,
    ) where
        Key: Borrow<Query>,
    {
        if let (hash, Some(index)) = self.find_index(key)
            && !update(&mut self.entries[index].1)
        {
            self.index.remove(hash, index);
            self.entries.remove(index);
        }
    }

    /// Keeps only the values for which `is_kept` holds, and frees the memory of a past peak.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&Value) -> bool) {
        for index in 0..self.entries.get_capacity() {
            if self.entries.get(index).is_some_and(|(_, value)| !is_kept(value)) {
                self.index.remove(KeyHash::from_key(&self.entries.remove(index).0), index);
            }
        }
        if self.entries.get_capacity() > 8 * self.entries.get_count() {
            for entry in std::mem::take(self).entries.into_values() {
                self.index.insert(KeyHash::from_key(&entry.0), self.entries.insert(entry));
            }
        }
    }

    /// Iterates over the entries, in no useful order.
    pub fn iter_entries(&self) -> impl Iterator<Item = &(Key, Value)> {
        self.entries.iter_values()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Eight keys share each hash.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    struct CollidingKey(u32);

    impl Hash for CollidingKey {
        fn hash<Hasher: std::hash::Hasher>(&self, hasher: &mut Hasher) {
            hasher.write_u32(self.0 / 8);
        }
    }

    #[test]
    fn map_equals_a_btree_map_while_it_grows_and_shrinks() {
        let mut random = SmallRng::seed_from_u64(1);
        let (mut map, mut expected) = (SlabMap::default(), BTreeMap::new());
        for round in 0..200 {
            let (key_count, insertion_share) = (1 << (round % 11), random.random());
            for value in 0..1_000 {
                let key = CollidingKey(random.random_range(0..key_count));
                assert_eq!(map.get(&key), expected.get(&key), "round {round}");
                if random.random_bool(insertion_share) {
                    map.get_or_insert_with(&key, || (key, value));
                    expected.entry(key).or_insert(value);
                } else {
                    map.update_or_remove(&key, |_| false);
                    expected.remove(&key);
                }
            }
            map.retain(|value| value % (round % 40 + 1) == 0);
            expected.retain(|_, value| *value % (round % 40 + 1) == 0);
            assert_eq!(BTreeMap::from_iter(map.iter_entries().copied()), expected);
            assert!(expected.iter().all(|(key, value)| map.get(key) == Some(value)));
            assert_eq!(map.index.iter_indexes().count(), expected.len());
            assert!(map.index.slots.len() <= 32 * (expected.len() + 1), "round {round}");
        }
    }
}

//! A slab that gives the address of a value without reading it.

use std::ops::{Index, IndexMut};

use epochkv_types::prefetch::prefetch_bytes;

/// Values with stable indexes. An insertion reuses the index that was removed last.
#[derive(Clone, Debug)]
pub struct PrefetchableSlab<Value> {
    values: Vec<Option<Value>>,
    free_indexes: Vec<u32>,
}

impl<Value> Default for PrefetchableSlab<Value> {
    fn default() -> Self {
        Self { values: Vec::new(), free_indexes: Vec::new() }
    }
}

impl<Value> PrefetchableSlab<Value> {
    /// Returns the count of values.
    pub fn get_count(&self) -> usize {
        self.values.len() - self.free_indexes.len()
    }

    /// Returns the highest count that it has had. Every index is lower.
    pub fn get_capacity(&self) -> usize {
        self.values.len()
    }

    /// Starts to load the value at `index` into the cache. Any `index` is valid.
    #[inline]
    pub fn prefetch_value(&self, index: usize) {
        prefetch_bytes(self.values.as_ptr().wrapping_add(index), 0..size_of::<Option<Value>>());
    }

    /// Returns the value at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> Option<&Value> {
        self.values.get(index)?.as_ref()
    }

    /// Like [`Self::get`].
    #[inline]
    pub fn get_mut(&mut self, index: usize) -> Option<&mut Value> {
        self.values.get_mut(index)?.as_mut()
    }

    /// Adds `value`, and returns its index.
    #[inline]
    pub fn insert(&mut self, value: Value) -> usize {
        let index = self.free_indexes.pop().map_or(self.values.len(), |index| index as usize);
        match self.values.get_mut(index) {
            Some(slot) => *slot = Some(value),
            None => self.values.push(Some(value)),
        }
        self.prefetch_value(
            self.free_indexes.last().map_or(self.values.len(), |&next| next as usize),
        );
        index
    }

    /// Removes the value at `index`, which must have one.
    #[inline]
    pub fn remove(&mut self, index: usize) -> Value {
        self.free_indexes.push(u32::try_from(index).expect("index fits in 32 bits"));
        self.values[index].take().expect("the removed index has a value")
    }

    pub(super) fn iter_values(&self) -> impl Iterator<Item = &Value> {
        self.values.iter().flatten()
    }

    pub(super) fn into_values(self) -> impl Iterator<Item = Value> {
        self.values.into_iter().flatten()
    }
}

impl<Value> Index<usize> for PrefetchableSlab<Value> {
    type Output = Value;

    #[inline]
    fn index(&self, index: usize) -> &Value {
        self.get(index).expect("index has a value")
    }
}

impl<Value> IndexMut<usize> for PrefetchableSlab<Value> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut Value {
        self.get_mut(index).expect("index has a value")
    }
}

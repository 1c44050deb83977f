//! Frees the capacity that a burst has left in a replica's collections. An idle replica would otherwise keep it.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// A collection whose capacity follows its length.
pub(crate) trait ReleaseCapacity {
    /// Shrinks the collection if its capacity far exceeds its length.
    fn release_capacity(&mut self);
}

macro_rules! implement_release_capacity {
    ($collection:ty, $($parameters:tt)*) => {
        impl<$($parameters)*> ReleaseCapacity for $collection {
            fn release_capacity(&mut self) {
                if has_excess_capacity(self.capacity(), self.len()) {
                    self.shrink_to(2 * self.len());
                }
            }
        }
    };
}

implement_release_capacity!(Vec<T>, T);
implement_release_capacity!(VecDeque<T>, T);
implement_release_capacity!(FxHashMap<K, V>, K: Eq + Hash, V);

impl<A: smallvec::Array> ReleaseCapacity for smallvec::SmallVec<A> {
    fn release_capacity(&mut self) {
        if has_excess_capacity(self.capacity(), self.len()) {
            self.shrink_to_fit();
        }
    }
}

fn has_excess_capacity(capacity: usize, length: usize) -> bool {
    capacity > 8 * length + 64
}

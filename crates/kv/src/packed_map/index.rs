//! An inner node of the map: children in key order, with a separator between each two.

use std::ops::Range;

use smallvec::SmallVec;

use super::entry::{Entry, count_common_bytes, get_head};
use super::prefetch::{REFERENCE_COUNTS_SIZE, prefetch_bytes, prefetch_value};

/// A search picks one of this many groups of heads, and reads no other.
const GROUP_COUNT: usize = 8;
/// The heads in one cache line.
const MIN_GROUP_SIZE: usize = 8;
/// The child count up to which a group is one cache line.
pub(super) const COMPACT_CHILD_COUNT: usize = GROUP_COUNT * MIN_GROUP_SIZE;

/// Child `i + 1` holds the keys from separator `i` on. There is at least one child.
#[derive(Clone)]
#[repr(C)]
pub(super) struct Index<T> {
    /// The common prefix of the separators.
    prefix: SmallVec<[u8; 24]>,
    /// The last head of each complete group but the last, and `u64::MAX` for the others.
    group_ends: [u64; GROUP_COUNT - 1],
    /// The 8 bytes after the prefix of each separator. Only a tie reads the separator itself.
    heads: Vec<u64>,
    pub children: Vec<T>,
    separators: Vec<Box<[u8]>>,
}

impl<T> Index<T> {
    pub fn new(children: impl IntoIterator<Item = T>) -> Self {
        Self {
            prefix: SmallVec::new(),
            group_ends: [u64::MAX; _],
            heads: Vec::new(),
            children: children.into_iter().collect(),
            separators: Vec::new(),
        }
    }

    /// Starts to load what [`Self::prefetch_group`] reads, and the reference counts that a write checks.
    pub fn prefetch_header(&self) {
        let start = std::ptr::from_ref(self).wrapping_byte_sub(REFERENCE_COUNTS_SIZE);
        prefetch_bytes(start, 0..REFERENCE_COUNTS_SIZE + std::mem::offset_of!(Self, separators));
    }

    /// Starts to load the rest of what a search for `key` reads, and its child's pointer.
    pub fn prefetch_group(&self, key: &[u8]) {
        match self.find_group(key) {
            Ok((_, group)) => {
                prefetch_value(&self.heads[group.clone()]);
                prefetch_value(&self.children[group.start..group.end.max(group.start + 1)]);
            }
            Err(index) => prefetch_value(&self.children[index]),
        }
    }

    fn get_group_size(&self) -> usize {
        self.heads.len().div_ceil(GROUP_COUNT).max(MIN_GROUP_SIZE)
    }

    /// Returns the head of `key` and the indexes of the group in which it belongs, or the child for a key without the prefix.
    #[inline]
    fn find_group(&self, key: &[u8]) -> Result<(u64, Range<usize>), usize> {
        let Some(suffix) = key.strip_prefix(&self.prefix[..]) else {
            return Err(if key < &self.prefix[..] { 0 } else { self.heads.len() });
        };
        let (head, size) = (get_head(suffix), self.get_group_size());
        let start = size * self.group_ends.iter().filter(|&&end| end < head).count();
        Ok((head, start..(start + size).min(self.heads.len())))
    }

    /// Returns the index of the child that covers `key`.
    pub fn find_child(&self, key: &[u8]) -> usize {
        let (head, group) = match self.find_group(key) {
            Ok(found) => found,
            Err(index) => return index,
        };
        let low = group.start + self.heads[group].partition_point(|&other| other < head);
        if self.heads.get(low) != Some(&head) {
            return low;
        }
        let tie_count = self.heads[low..].partition_point(|&other| other == head);
        low + self.separators[low..][..tie_count].partition_point(|other| &other[..] <= key)
    }

    /// Inserts `child`, which holds the keys from `separator` on, after the child at `index`.
    pub fn insert_after(&mut self, index: usize, separator: Box<[u8]>, child: T) {
        let suffix = separator.strip_prefix(&self.prefix[..]).filter(|_| !self.heads.is_empty());
        let head = suffix.map(get_head);
        self.separators.insert(index, separator);
        self.children.insert(index + 1, child);
        match head {
            Some(head) => {
                self.heads.insert(index, head);
                self.recompute_group_ends();
            }
            None => self.recompute_heads(),
        }
    }

    /// Moves the children from `index` on, with `index > 0`, to a new node, and returns it with
    /// its separator.
    pub fn split_off(&mut self, index: usize) -> (Box<[u8]>, Self) {
        let mut right = Self::new(self.children.drain(index..));
        right.separators = self.separators.split_off(index);
        let separator = self.separators.pop().expect("index is above 0");
        self.recompute_heads();
        right.recompute_heads();
        (separator, right)
    }

    /// Removes the first `count` children, which must not be all.
    pub fn remove_first(&mut self, count: usize) {
        if count > 0 {
            self.children.drain(..count);
            self.separators.drain(..count);
            self.recompute_heads();
        }
    }

    fn recompute_heads(&mut self) {
        self.prefix.clear();
        if let (Some(first), Some(last)) = (self.separators.first(), self.separators.last()) {
            let size = count_common_bytes(Entry::new(first, &[]), Entry::new(last, &[]));
            self.prefix.extend_from_slice(&first[..size]);
        }
        self.heads.clear();
        self.heads.extend(self.separators.iter().map(|key| get_head(&key[self.prefix.len()..])));
        self.recompute_group_ends();
    }

    fn recompute_group_ends(&mut self) {
        let size = self.get_group_size();
        let get_end = |group: usize| self.heads.get((group + 1) * size - 1).copied();
        self.group_ends = std::array::from_fn(|group| get_end(group).unwrap_or(u64::MAX));
    }
}

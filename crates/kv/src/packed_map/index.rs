//! An inner node of the map: children in key order, with a separator between each two.

use smallvec::SmallVec;

use super::entry::{Entry, count_common_bytes, get_head};
use super::prefetch::prefetch_bytes;

/// The child count up to which a node's search data is inline.
pub(super) const INLINE_CHILD_COUNT: usize = 64;

/// Child `i + 1` holds the keys from separator `i` on. There is at least one child.
#[derive(Clone)]
pub(super) struct Index<T> {
    /// The common prefix of the separators.
    prefix: SmallVec<[u8; 32]>,
    /// The 8 bytes after the prefix of each separator. Only a tie reads the separator itself.
    heads: SmallVec<[u64; INLINE_CHILD_COUNT]>,
    pub children: SmallVec<[T; INLINE_CHILD_COUNT]>,
    separators: Vec<Box<[u8]>>,
}

impl<T> Index<T> {
    pub fn new(children: impl IntoIterator<Item = T>) -> Self {
        let children = children.into_iter().collect();
        Self { prefix: SmallVec::new(), heads: SmallVec::new(), children, separators: Vec::new() }
    }

    /// Starts to load the prefix, the lengths, and the first `head_count` heads.
    pub fn prefetch_search_data(&self, head_count: usize) {
        prefetch_bytes(&self.prefix, 0..size_of_val(&self.prefix));
        prefetch_bytes(&self.heads, 0..size_of::<u64>() * head_count);
        // An inline vector's length follows its elements.
        prefetch_bytes(&self.heads, size_of_val(&self.heads) - 1..size_of_val(&self.heads));
        prefetch_bytes(
            &self.children,
            size_of_val(&self.children) - 1..size_of_val(&self.children),
        );
    }

    /// Returns the index of the child that covers `key`.
    pub fn find_child(&self, key: &[u8]) -> usize {
        let Some(suffix) = key.strip_prefix(&self.prefix[..]) else {
            return if key < &self.prefix[..] { 0 } else { self.heads.len() };
        };
        let head = get_head(suffix);
        let low = count_lower_heads(&self.heads, head);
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
            Some(head) => self.heads.insert(index, head),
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

    /// Removes the child at `index`, which must not be the only one. A neighbour takes over its keys.
    pub fn remove_child(&mut self, index: usize) {
        self.children.remove(index);
        self.separators.remove(index.saturating_sub(1));
        self.heads.remove(index.saturating_sub(1));
    }

    fn recompute_heads(&mut self) {
        self.prefix.clear();
        if let (Some(first), Some(last)) = (self.separators.first(), self.separators.last()) {
            let size = count_common_bytes(Entry::new(first, &[]), Entry::new(last, &[]));
            self.prefix.extend_from_slice(&first[..size]);
        }
        self.heads.clear();
        self.heads.extend(self.separators.iter().map(|key| get_head(&key[self.prefix.len()..])));
    }
}

/// Returns how many of the sorted `heads` are below `head`.
fn count_lower_heads(heads: &[u64], head: u64) -> usize {
    const HEADS_PER_CACHE_LINE: usize = 8;
    if heads.len() > INLINE_CHILD_COUNT {
        return heads.partition_point(|&other| other < head);
    }
    // One independent load per cache line, so that the misses overlap.
    let (lines, _) = heads.as_chunks::<HEADS_PER_CACHE_LINE>();
    let line_count = lines.iter().filter(|line| line[HEADS_PER_CACHE_LINE - 1] < head).count();
    let start = line_count * HEADS_PER_CACHE_LINE;
    start + heads[start..].iter().take(HEADS_PER_CACHE_LINE).filter(|&&other| other < head).count()
}

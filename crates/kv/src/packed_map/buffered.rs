//! An insert-only map for keys that arrive in nearly ascending order.
//!
//! An insertion into the tree reads about 25 cache lines, and reallocates and repacks its page as that grows. Here the
//! latest entries wait in a sorted buffer, which touches four lines, and enter the tree as a complete page.
//!
//! The buffer covers a *gap*: an interval of key prefixes in which the tree has no key. So a key is looked up in one of the
//! two, never in both. Keys outside the gap go to the tree, and the gap moves to them when they have become the rule.

use std::ops::Range;

use super::entry::get_head;
use super::prefetch::{CACHE_LINE_SIZE, prefetch_bytes};
use super::{Entry, PACKED_SIZE, PackedMap, Position, measure_entry};
use crate::codec::{Reader, Writer};

/// At this count the lowest entries form pages.
const MAX_BUFFERED_COUNT: usize = 144;
/// At least this many entries stay, and keep the gap open for keys that arrive late.
const MIN_KEPT_COUNT: usize = 48;
/// The largest size of a buffered key and value, with which every offset has [`OFFSET_BITS`].
const MAX_BUFFERED_SIZE: usize = 384;
const OFFSET_BITS: u32 = 16;
/// After this many consecutive insertions outside the gap, it moves behind the last of them.
const MAX_BYPASS_COUNT: u32 = 32;
/// One more than the highest prefix.
const PREFIX_END: u64 = 1 << (u64::BITS - OFFSET_BITS);

/// Returns the first 6 bytes of `key`. A lower prefix implies a lower key.
#[inline]
fn get_prefix(key: &[u8]) -> u64 {
    get_head(key) >> OFFSET_BITS
}

fn get_entry_prefix(entry: Entry) -> u64 {
    get_prefix(&entry.copy_key())
}

/// Where a key is or belongs. It is valid until the map changes.
#[derive(Clone, Copy)]
pub(crate) enum BufferedPosition {
    Tree(Position),
    Buffer(Result<usize, usize>),
}

/// The map. A clone copies the buffer, which has a bounded size, and shares the tree.
#[derive(Clone, Default)]
pub(crate) struct BufferedMap {
    tree: PackedMap,
    gap: Range<u64>,
    /// For each buffered entry, in key order: its prefix, and below that its offset in `heap`.
    slots: Vec<u64>,
    heap: Vec<u8>,
    /// The sum of [`measure_entry`] over the buffered entries.
    buffered_size: u32,
    bypass_count: u32,
}

impl From<PackedMap> for BufferedMap {
    fn from(tree: PackedMap) -> Self {
        Self { tree, ..Self::default() }
    }
}

fn read_entry(heap: &[u8], slot: u64) -> Entry<'_> {
    let mut reader = Reader(&heap[usize::from(slot as u16)..]);
    let (key, value) =
        reader.read_sized().zip(reader.read_sized()).expect("an offset points at an entry");
    Entry::new(key, value)
}

/// Appends `entry`, whose key is undivided, and returns its slot.
fn write_entry(heap: &mut Vec<u8>, entry: Entry) -> u64 {
    let slot = get_prefix(entry.suffix) << OFFSET_BITS | heap.len() as u64;
    heap.write_sized(entry.suffix);
    heap.write_sized(entry.value);
    slot
}

impl BufferedMap {
    /// Returns the same as [`PackedMap::get_size`].
    pub fn get_size(&self) -> u64 {
        self.tree.get_size() + u64::from(self.buffered_size)
    }

    /// Starts to load what an insertion of a key that starts with `key` touches, or else returns the tree to load it from.
    #[inline]
    pub fn prefetch_buffer(&self, key: &[u8]) -> Option<&PackedMap> {
        if !self.gap.contains(&get_prefix(key)) {
            return Some(&self.tree);
        }
        let slots_end = size_of_val(&self.slots[..]);
        prefetch_bytes(&*self.slots, slots_end.saturating_sub(CACHE_LINE_SIZE)..slots_end + 1);
        prefetch_bytes(&*self.heap, self.heap.len()..self.heap.len() + CACHE_LINE_SIZE);
        None
    }

    #[inline]
    pub fn find_position(&self, key: &[u8]) -> BufferedPosition {
        let prefix = get_prefix(key);
        if !self.gap.contains(&prefix) {
            return BufferedPosition::Tree(self.tree.find_position(key));
        }
        // From the end, where most keys belong.
        let is_before = |slot: &u64| slot >> OFFSET_BITS < prefix;
        let start = self.slots.iter().rposition(is_before).map_or(0, |index| index + 1);
        let index = self.slots[start..].binary_search_by(|&slot| {
            let compare_keys = || read_entry(&self.heap, slot).suffix.cmp(key);
            (slot >> OFFSET_BITS).cmp(&prefix).then_with(compare_keys)
        });
        BufferedPosition::Buffer(index.map(|index| start + index).map_err(|index| start + index))
    }

    /// Returns the value at `position`, if the key exists.
    #[inline]
    pub fn get_value(&self, position: BufferedPosition) -> Option<&[u8]> {
        match position {
            BufferedPosition::Tree(position) => Some(self.tree.get_value(position)?.0),
            BufferedPosition::Buffer(index) => {
                Some(read_entry(&self.heap, self.slots[index.ok()?]).value)
            }
        }
    }

    /// Returns `part`, a slice of the value at `position`, like [`Page::share_bytes`](super::Page::share_bytes).
    pub fn share_bytes(&self, position: BufferedPosition, part: &[u8]) -> bytes::Bytes {
        match position {
            BufferedPosition::Tree(position) => {
                self.tree.get_value(position).expect("position has a value").1.share_bytes(part)
            }
            BufferedPosition::Buffer(_) => bytes::Bytes::copy_from_slice(part),
        }
    }

    /// Inserts the entry of `key`, which is absent and has `position`.
    pub fn insert(&mut self, position: BufferedPosition, key: &[u8], value: &[u8]) {
        let entry = Entry::new(key, value);
        match position {
            BufferedPosition::Tree(position) => {
                self.tree.put(position, key, value);
                self.bypass_count += 1;
                if self.bypass_count == MAX_BYPASS_COUNT {
                    self.open_gap(get_prefix(key) + 1);
                }
            }
            BufferedPosition::Buffer(_) if key.len() + value.len() > MAX_BUFFERED_SIZE => {
                insert_entries(self.merge_buffer(), &[entry]);
            }
            BufferedPosition::Buffer(index) => {
                let index = index.expect_err("the key is absent");
                self.slots.insert(index, write_entry(&mut self.heap, entry));
                self.buffered_size += measure_entry(entry) as u32;
                self.bypass_count = 0;
                if self.slots.len() == MAX_BUFFERED_COUNT {
                    self.flush_pages();
                }
            }
        }
    }

    /// Moves the lowest entries to the tree: as many as fill whole pages, if they fill one.
    fn flush_pages(&mut self) {
        let (mut count, mut size) = (MAX_BUFFERED_COUNT - MIN_KEPT_COUNT, 0);
        for (index, entry) in self.iter_buffered().enumerate().take(count) {
            size += measure_entry(entry) as usize;
            if size > PACKED_SIZE {
                (count, size) = (index, measure_entry(entry) as usize);
            }
        }
        self.flush_before(
            (self.slots[count] >> OFFSET_BITS).max((self.slots[0] >> OFFSET_BITS) + 1),
        );
    }

    /// Moves the gap to the prefixes from `start` until the next key's.
    fn open_gap(&mut self, start: u64) {
        let next = self.merge_buffer().iter_entries_from(&encode_prefix(start)).next();
        let end = next.map_or(PREFIX_END, |(entry, _)| get_entry_prefix(entry));
        self.gap = start..end.max(start);
    }

    /// Moves the entries whose prefix is below `prefix` to the tree, and starts the gap there.
    fn flush_before(&mut self, prefix: u64) {
        let count = self.slots.partition_point(|slot| slot >> OFFSET_BITS < prefix);
        let entries =
            Vec::from_iter(self.slots.drain(..count).map(|slot| read_entry(&self.heap, slot)));
        self.buffered_size -= entries.iter().copied().map(measure_entry).sum::<u64>() as u32;
        insert_entries(&mut self.tree, &entries);
        self.gap.start = prefix;
        let mut kept = Vec::with_capacity(self.heap.len() / 2);
        for slot in &mut self.slots {
            *slot = write_entry(&mut kept, read_entry(&self.heap, *slot));
        }
        self.heap.clear();
        self.heap.extend_from_slice(&kept);
    }

    /// Moves the whole buffer to the tree, frees it, and returns the tree.
    pub fn merge_buffer(&mut self) -> &mut PackedMap {
        self.flush_before(PREFIX_END);
        *self = std::mem::take(&mut self.tree).into();
        &mut self.tree
    }

    /// Returns a tree with all entries.
    pub fn to_tree(&self) -> PackedMap {
        std::mem::take(self.clone().merge_buffer())
    }

    /// Removes the entries with keys from `start` until before `end`.
    pub fn remove_between(&mut self, start: &[u8], end: &[u8]) {
        if self.iter_buffered().any(|entry| (start..end).contains(&entry.suffix)) {
            self.merge_buffer();
        }
        if self.tree.iter_entries().next().is_some_and(|first| first.copy_key()[..] >= *start) {
            self.tree.remove_before(end);
        } else {
            self.tree.remove_entries_between(start, Some(end), |_| true);
        }
    }

    fn iter_buffered(&self) -> impl Iterator<Item = Entry<'_>> {
        self.slots.iter().map(|&slot| read_entry(&self.heap, slot))
    }

    /// Iterates over the entries whose keys are `start` or above.
    pub fn iter_entries_from(&self, start: &[u8]) -> impl Iterator<Item = Entry<'_>> + use<'_> {
        let index = self.slots.partition_point(|&slot| read_entry(&self.heap, slot).suffix < start);
        let mut buffered = self.iter_buffered().skip(index).peekable();
        let mut stored = self.tree.iter_entries_from(start).map(|(entry, _)| entry).peekable();
        std::iter::from_fn(move || match (buffered.peek(), stored.peek()) {
            (Some(left), Some(right)) if right.iter_key().lt(left.iter_key()) => stored.next(),
            (Some(_), _) => buffered.next(),
            (None, _) => stored.next(),
        })
    }
}

/// Returns the lowest key with `prefix`, or for [`PREFIX_END`] a key with the highest one.
fn encode_prefix(prefix: u64) -> Vec<u8> {
    let mut key = (prefix.min(PREFIX_END - 1) << OFFSET_BITS).to_be_bytes().to_vec();
    while key.pop_if(|byte| *byte == 0).is_some() {}
    key
}

/// Inserts sorted `entries`, whose keys are undivided and absent from `tree`.
fn insert_entries(tree: &mut PackedMap, entries: &[Entry]) {
    if entries.first().is_none_or(|&first| tree.ends_before(first)) {
        return tree.append_entries(entries);
    }
    for entry in entries {
        tree.put(tree.find_position(entry.suffix), entry.suffix, entry.value);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    type Model = BTreeMap<Vec<u8>, Vec<u8>>;

    fn assert_equal(map: &BufferedMap, model: &Model, start: &[u8]) {
        let copy_entry = |entry: Entry| (entry.copy_key().to_vec(), entry.value.to_vec());
        let expected =
            model.range(start.to_vec()..).map(|(key, value)| (key.clone(), value.clone()));
        assert!(map.iter_entries_from(start).map(copy_entry).eq(expected));
        assert_eq!(Model::from_iter(map.to_tree().iter_entries().map(copy_entry)), *model);
        let sizes = model.iter().map(|(key, value)| measure_entry(Entry::new(key, value)));
        assert_eq!(map.get_size(), sizes.sum::<u64>());
    }

    #[test]
    fn map_equals_a_model_for_late_distant_equal_and_large_entries() {
        let mut buffered_count = 0;
        for seed in 0..120 {
            let mut random = SmallRng::seed_from_u64(seed);
            let (mut map, mut model) = (BufferedMap::default(), Model::new());
            let (max_step, max_delay) = (random.random_range(1..40), random.random_range(1..300));
            let outlier_probability = [0.0, 0.002, 0.05][seed as usize % 3];
            let mut time = if seed % 5 == 0 { (PREFIX_END - 300) << 4 } else { 5_000 << 4 };
            for _ in 0..2_000 {
                time += random.random_range(0..=max_step);
                let prefix = match random.random_bool(outlier_probability) {
                    true => [0, PREFIX_END - 1, (time >> 4) + 500][random.random_range(0..3)],
                    false => (time - random.random_range(0..max_delay)) >> 4,
                };
                let mut key = encode_prefix(prefix);
                if random.random_bool(0.9) {
                    key.resize(6, 0);
                    key.push(random.random());
                }
                let position = map.find_position(&key);
                assert_eq!(map.get_value(position), model.get(&key).map(Vec::as_slice));
                if !model.contains_key(&key) {
                    let max_size =
                        if random.random_bool(outlier_probability) { 9_000 } else { 300 };
                    let value = vec![random.random(); random.random_range(0..max_size)];
                    map.insert(position, &key, &value);
                    model.insert(key.clone(), value);
                    buffered_count += usize::from(matches!(position, BufferedPosition::Buffer(_)));
                }
                if random.random_bool(0.003) {
                    let age = random.random_range(0..400);
                    let [start, end] = [age + random.random_range(0..5_000), age]
                        .map(|age| encode_prefix(prefix.saturating_sub(age)));
                    map.remove_between(&start, &end);
                    model.retain(|key, _| !(&start..&end).contains(&key));
                    assert_equal(&map, &model, &key);
                }
            }
            assert_equal(&map, &model, &[]);
        }
        assert!(buffered_count > 100_000, "buffered_count {buffered_count}");
    }
}

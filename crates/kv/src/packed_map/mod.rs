//! An ordered, copy-on-write map of byte strings.
//!
//! It is a B+ tree of fixed height: a root of any size, branches of up to 64 pages, and pages of
//! 4 KiB. A clone shares the root; a later write copies one path. A write rebalances only neighbouring pages: bulk
//! removals rebuild the tree, and the removal of an interval only drops the pages that it empties.

mod buffered;
mod entry;
mod index;
mod page;
mod prefetch;

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

pub(crate) use buffered::{BufferedMap, BufferedPosition};
use entry::compute_separator;
pub(crate) use entry::{Entry, KeyBuffer};
use index::{INLINE_CHILD_COUNT, Index};
use page::{ENTRY_OVERHEAD_SIZE, PACKED_SIZE};
pub(crate) use page::{PAGE_SIZE, Page};
pub use prefetch::prefetch_value;
pub(crate) use prefetch::{PREFETCH_GROUP_SIZE, prefetch_paths};

type Branch = Index<Page>;
type Root = Index<Arc<Branch>>;
type Pages = SmallVec<[Page; REPACKED_PAGE_COUNT + 1]>;

/// Repacking replaces one page with several. A branch splits early enough to stay inline.
const MAX_BRANCH_SIZE: usize = INLINE_CHILD_COUNT - 4;

/// The pages that share their entries when one is too full or too empty. Four full pages become five that are 80% full.
const REPACKED_PAGE_COUNT: usize = 4;
/// A bulk removal packs the entries of divided pages in groups of this count, which fill several pages.
const PACKED_GROUP_SIZE: usize = 1024;

/// The location of a page. The default is the first page.
#[derive(Clone, Copy, Default)]
pub(crate) struct PageCursor {
    branch: usize,
    page: usize,
}

/// Where a key is or belongs. It is valid until the map changes.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    cursor: PageCursor,
    slot: Result<usize, usize>,
}

/// The map. Keys must be shorter than 64 KiB. An empty map owns no allocation.
#[derive(Clone, Default)]
pub(crate) struct PackedMap {
    root: Option<Arc<Root>>,
    /// The sum of [`measure_entry`] over the entries.
    size: u64,
}

/// Returns the size that `entry` counts for. It does not depend on the page layout.
fn measure_entry(entry: Entry) -> u64 {
    (entry.get_key_size() + entry.value.len() + ENTRY_OVERHEAD_SIZE) as u64
}

impl PackedMap {
    /// Returns the size of the keys and values, with a fixed overhead per entry.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn find_position(&self, key: &[u8]) -> Position {
        let Some(root) = &self.root else {
            return Position { cursor: PageCursor::default(), slot: Err(0) };
        };
        let branch = root.find_child(key);
        let page = root.children[branch].find_child(key);
        let slot = root.children[branch].children[page].find_slot(key);
        Position { cursor: PageCursor { branch, page }, slot }
    }

    /// Returns the value at `position` and its page, if the key exists.
    #[inline]
    pub fn get_value(&self, position: Position) -> Option<(&[u8], &Page)> {
        self.get_entry(position).map(|(entry, page)| (entry.value, page))
    }

    /// Like [`Self::get_value`], with the key.
    #[inline]
    pub fn get_entry(&self, position: Position) -> Option<(Entry<'_>, &Page)> {
        let slot = position.slot.ok()?;
        let page = self.get_page(position.cursor)?;
        Some((page.get_entry(slot), page))
    }

    /// Returns the value at `position` for a change in place, which must not make or end a tombstone. An oversized page,
    /// whose value readers may share, permits none.
    #[inline]
    pub fn find_value_mut(&mut self, Position { cursor, slot }: Position) -> Option<&mut [u8]> {
        let branch = Arc::make_mut(&mut Arc::make_mut(self.root.as_mut()?).children[cursor.branch]);
        branch.children[cursor.page].find_value_mut(slot.ok()?)
    }

    fn get_page(&self, cursor: PageCursor) -> Option<&Page> {
        self.root.as_ref()?.children.get(cursor.branch)?.children.get(cursor.page)
    }

    /// Returns the page at `cursor`, and advances `cursor` to the next page.
    pub fn read_page(&self, cursor: &mut PageCursor) -> Option<&Page> {
        let page = self.get_page(*cursor)?;
        cursor.page += 1;
        if self.get_page(*cursor).is_none() {
            *cursor = PageCursor { branch: cursor.branch + 1, page: 0 };
        }
        Some(page)
    }

    pub fn iter_pages(&self) -> impl Iterator<Item = &Page> {
        let mut cursor = PageCursor::default();
        std::iter::from_fn(move || self.read_page(&mut cursor))
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.iter_pages().flat_map(Page::iter_entries)
    }

    /// Iterates over the entries whose keys are `start` or above, each with its page.
    pub fn iter_entries_from(
        &self,
        start: &[u8],
    ) -> impl Iterator<Item = (Entry<'_>, &Page)> + use<'_> {
        let Position { mut cursor, slot: Ok(slot) | Err(slot) } = self.find_position(start);
        std::iter::from_fn(move || self.read_page(&mut cursor))
            .flat_map(|page| page.iter_entries().map(move |entry| (entry, page)))
            .skip(slot)
    }

    /// Like [`Self::iter_entries_from`], but of each page that has only tombstones it gives only the first entry.
    pub fn iter_entries_skipping_tombstones(
        &self,
        start: &[u8],
    ) -> impl Iterator<Item = (Entry<'_>, &Page)> {
        let Position { mut cursor, slot: Ok(mut first_slot) | Err(mut first_slot) } =
            self.find_position(start);
        std::iter::from_fn(move || self.read_page(&mut cursor)).flat_map(move |page| {
            let slots = std::mem::take(&mut first_slot)..page.get_entry_count();
            let max_count = if page.has_only_tombstones() { 1 } else { usize::MAX };
            slots.take(max_count).map(move |slot| (page.get_entry(slot), page))
        })
    }

    /// Inserts or replaces the entry of `key`, whose position is `position`.
    pub fn put(&mut self, position: Position, key: &[u8], value: &[u8]) {
        let new_entry = Entry::new(key, value);
        let Some(root) = &mut self.root else {
            return self.append_entries(&[new_entry]);
        };
        let Position { cursor, slot } = position;
        let branch = Arc::make_mut(&mut Arc::make_mut(root).children[cursor.branch]);
        let page = &mut branch.children[cursor.page];
        self.size += measure_entry(new_entry);
        self.size -= slot.map_or(0, |slot| measure_entry(page.get_entry(slot)));
        if page.try_put(slot, key, value) {
            return;
        }
        match slot {
            Err(slot) if page.is_oversized() => {
                insert_beside_oversized_page(branch, cursor.page, slot, new_entry)
            }
            _ if !page.covers_prefix(key) => repack_pages(branch, cursor.page, 1, slot, new_entry),
            Err(slot) if page.continues_run(slot) => {
                split_at_run(branch, cursor.page, slot, new_entry)
            }
            _ => repack_pages(branch, cursor.page, REPACKED_PAGE_COUNT, slot, new_entry),
        }
        self.split_full_branch(cursor.branch);
    }

    /// Inserts or replaces the entry of `key`.
    pub fn put_entry(&mut self, key: &[u8], value: &[u8]) {
        self.put(self.find_position(key), key, value);
    }

    /// Inserts or replaces sorted, non-empty `entries`.
    pub fn put_entries(&mut self, entries: &[Entry]) {
        if self.ends_before(entries[0]) {
            return self.append_entries(entries);
        }
        entries.iter().for_each(|entry| self.put_entry(&entry.copy_key(), entry.value));
    }

    fn split_full_branch(&mut self, index: usize) {
        let Some(root) = &mut self.root else { return };
        let page_count = root.children[index].children.len();
        if page_count > MAX_BRANCH_SIZE {
            let root = Arc::make_mut(root);
            let (separator, right) =
                Arc::make_mut(&mut root.children[index]).split_off(page_count / 2);
            root.insert_after(index, separator, Arc::new(right));
        }
    }

    /// Returns whether every key of the map is below the key of `entry`.
    pub fn ends_before(&self, entry: Entry) -> bool {
        let last_page = self.root.as_ref().and_then(|root| root.children.last()?.children.last());
        last_page.is_none_or(|page| page.get_last_entry().iter_key().lt(entry.iter_key()))
    }

    /// Appends sorted `entries` whose keys are above all keys of the map.
    pub fn append_entries(&mut self, entries: &[Entry]) {
        if !entries.is_empty() {
            Page::pack(entries, &mut |page| self.append_page(page));
        }
    }

    fn append_page(&mut self, page: Page) {
        self.size += page.iter_entries().map(measure_entry).sum::<u64>();
        self.link_page(page);
    }

    /// Appends `page` without counting its size.
    fn link_page(&mut self, page: Page) {
        let Some(root) = &mut self.root else {
            self.root = Some(Arc::new(Root::new([Arc::new(Branch::new([page]))])));
            return;
        };
        let root = Arc::make_mut(root);
        let last_branch = root.children.len() - 1;
        let branch = Arc::make_mut(&mut root.children[last_branch]);
        let last_page = branch.children.len() - 1;
        let separator =
            compute_separator(branch.children[last_page].get_last_entry(), page.get_entry(0));
        if branch.children.len() < MAX_BRANCH_SIZE {
            branch.insert_after(last_page, separator, page);
        } else {
            root.insert_after(last_branch, separator, Arc::new(Branch::new([page])));
        }
    }

    /// Deals the entries into `part_count` maps, by the index that `find_part` returns, and drops those without one.
    /// It reads every entry once, and copies only the pages that it divides.
    pub fn partition_entries(
        &self,
        part_count: usize,
        mut find_part: impl FnMut(Entry) -> Option<usize>,
    ) -> Vec<Self> {
        let mut maps = vec![Self::default(); part_count];
        // The entries of divided pages, collected until they fill a page.
        let mut buffers = vec![Vec::new(); part_count];
        let mut indexes = Vec::new();
        for page in self.iter_pages() {
            indexes.clear();
            indexes.extend(page.iter_entries().map(&mut find_part));
            if let Some(&Some(index)) = indexes.first()
                && indexes.iter().all(|&other| other == Some(index))
            {
                maps[index].append_entries(&std::mem::take(&mut buffers[index]));
                maps[index].append_page(page.clone());
                continue;
            }
            for (entry, index) in page.iter_entries().zip(&indexes) {
                let Some(index) = *index else { continue };
                buffers[index].push(entry);
                if buffers[index].len() == PACKED_GROUP_SIZE {
                    maps[index].append_entries(&buffers[index]);
                    buffers[index].clear();
                }
            }
        }
        maps.iter_mut().zip(buffers).for_each(|(map, entries)| map.append_entries(&entries));
        maps
    }

    /// Removes the entries for which `is_selected` holds.
    pub fn remove_entries(&mut self, mut is_selected: impl FnMut(Entry) -> bool) {
        *self = self.partition_entries(1, |entry| (!is_selected(entry)).then_some(0)).remove(0);
    }

    /// Removes the selected entries with keys from `start` until before `end`. It reads only the pages of those keys.
    pub fn remove_entries_between(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        mut is_selected: impl FnMut(Entry) -> bool,
    ) {
        let locate_key = |key| {
            let Position { cursor, slot: Ok(slot) | Err(slot) } = self.find_position(key);
            (cursor.branch, cursor.page, slot)
        };
        let (first, last) = (locate_key(start), end.map_or((usize::MAX, 0, 0), locate_key));
        let (mut map, mut size, mut kept) = (Self::default(), self.size, Vec::new());
        let mut cursor = PageCursor::default();
        while let (PageCursor { branch, page: index }, Some(page)) =
            (cursor, self.read_page(&mut cursor))
        {
            if (branch, index) < (first.0, first.1) || (branch, index, 0) >= last {
                map.append_entries(&std::mem::take(&mut kept));
                map.link_page(page.clone());
                continue;
            }
            for (slot, entry) in page.iter_entries().enumerate() {
                if (first..last).contains(&(branch, index, slot)) && is_selected(entry) {
                    size -= measure_entry(entry);
                } else {
                    kept.push(entry);
                }
            }
            if kept.len() >= PACKED_GROUP_SIZE {
                map.append_entries(&std::mem::take(&mut kept));
            }
        }
        map.append_entries(&kept);
        *self = Self { size, ..map };
    }

    /// Returns the entry with the highest key below `key`.
    pub fn find_entry_before(&self, key: &[u8]) -> Option<Entry<'_>> {
        let Position { cursor, slot: Ok(slot) | Err(slot) } = self.find_position(key);
        if let Some(slot) = slot.checked_sub(1) {
            return Some(self.get_page(cursor)?.get_entry(slot));
        }
        let branches = &self.root.as_ref()?.children;
        let page = branches[cursor.branch].children[..cursor.page].last();
        Some(page.or_else(|| branches[..cursor.branch].last()?.children.last())?.get_last_entry())
    }

    /// Removes the entries with keys from `start` until before `end`. It copies only their pages and the paths to those.
    pub fn remove_interval(&mut self, start: &[u8], end: &[u8]) {
        while let Some(last_key) =
            self.find_entry_before(end).map(Entry::copy_key).filter(|key| key[..] >= *start)
        {
            let Position { cursor, slot: Ok(last_slot) | Err(last_slot) } =
                self.find_position(&last_key);
            let root = Arc::make_mut(self.root.as_mut().expect("the map has last_key"));
            let branch = Arc::make_mut(&mut root.children[cursor.branch]);
            let page = &branch.children[cursor.page];
            let (Ok(first_slot) | Err(first_slot)) = page.find_slot(start);
            let kept_slots = (0..first_slot).chain(last_slot + 1..page.get_entry_count());
            let kept = Vec::from_iter(kept_slots.map(|slot| page.get_entry(slot)));
            let removed_size: u64 =
                (first_slot..=last_slot).map(|slot| measure_entry(page.get_entry(slot))).sum();
            if !kept.is_empty() {
                let pages = pack_pages(&kept);
                replace_pages(branch, cursor.page..cursor.page + 1, pages);
            } else if branch.children.len() > 1 {
                branch.remove_child(cursor.page);
            } else if root.children.len() > 1 {
                root.remove_child(cursor.branch);
            } else {
                self.root = None;
            }
            self.size -= removed_size;
        }
    }

    /// Removes the entries whose keys are below `key`.
    pub fn remove_before(&mut self, key: &[u8]) {
        let Position { mut cursor, slot: Ok(mut slot) | Err(mut slot) } = self.find_position(key);
        if self.get_page(cursor).is_some_and(|page| slot == page.get_entry_count()) {
            self.read_page(&mut cursor);
            slot = 0;
        }
        let mut next = PageCursor::default();
        let is_before = |next: PageCursor| (next.branch, next.page) < (cursor.branch, cursor.page);
        let pages = std::iter::from_fn(|| is_before(next).then(|| self.read_page(&mut next))?);
        let last_entries =
            self.get_page(cursor).into_iter().flat_map(Page::iter_entries).take(slot);
        let removed_entries = pages.flat_map(Page::iter_entries).chain(last_entries);
        self.size -= removed_entries.map(measure_entry).sum::<u64>();
        if self.get_page(cursor).is_none() {
            self.root = None;
        }
        let Some(root) = self.root.as_mut().filter(|_| cursor.branch + cursor.page + slot > 0)
        else {
            return;
        };
        let root = Arc::make_mut(root);
        root.remove_first(cursor.branch);
        let branch = Arc::make_mut(&mut root.children[0]);
        branch.remove_first(cursor.page);
        if slot > 0 {
            let entries: Vec<_> = branch.children[0].iter_entries().skip(slot).collect();
            let pages = pack_pages(&entries);
            replace_pages(branch, 0..1, pages);
        }
    }
}

fn pack_pages(entries: &[Entry]) -> Pages {
    let mut pages = Pages::new();
    Page::pack(entries, &mut |page| pages.push(page));
    pages
}

/// Inserts `entry` at `slot` of the page at `index`, so that it ends a page. The next ascending keys then move no entry.
fn split_at_run(branch: &mut Branch, index: usize, slot: usize, entry: Entry) {
    let page = &branch.children[index];
    let mut pages = Pages::new();
    if slot == page.get_entry_count() {
        pages.push(page.clone());
        pages.extend(pack_pages(&[entry]));
    } else {
        let mut entries = Vec::from_iter(page.iter_entries());
        entries.insert(slot, entry);
        pages.extend([&entries[..=slot], &entries[slot + 1..]].into_iter().flat_map(pack_pages));
    }
    replace_pages(branch, index..index + 1, pages);
}

/// Stores `entry` at `slot` of the page at `index`, by packing that page again with its neighbours, up to
/// `max_page_count` in all.
fn repack_pages(
    branch: &mut Branch,
    index: usize,
    max_page_count: usize,
    slot: Result<usize, usize>,
    entry: Entry,
) {
    let pages = &branch.children;
    let is_copyable = |index: usize| pages.get(index).is_some_and(|page| !page.is_oversized());
    let mut indexes = index..index + 1;
    for _ in 1..max_page_count {
        let can_precede = indexes.start.checked_sub(1).is_some_and(is_copyable);
        if can_precede && (indexes.len() % 2 == 1 || !is_copyable(indexes.end)) {
            indexes.start -= 1;
        } else if is_copyable(indexes.end) {
            indexes.end += 1;
        }
    }
    let count_entries = |pages: &[Page]| pages.iter().map(Page::get_entry_count).sum::<usize>();
    let mut entries = Vec::with_capacity(count_entries(&pages[indexes.clone()]) + 1);
    indexes
        .clone()
        .filter(|&index| is_copyable(index))
        .for_each(|index| pages[index].prefetch_all());
    pages[indexes.clone()].iter().for_each(|page| entries.extend(page.iter_entries()));
    let preceding_count = count_entries(&pages[indexes.start..index]);
    match slot {
        Ok(slot) => entries[preceding_count + slot] = entry,
        Err(slot) => entries.insert(preceding_count + slot, entry),
    }
    let pages = pack_pages(&entries);
    replace_pages(branch, indexes, pages);
}

/// Replaces the pages at `indexes` with non-empty `pages`.
fn replace_pages(branch: &mut Branch, indexes: Range<usize>, pages: Pages) {
    let (index, mut pages) = (indexes.start, pages.into_iter());
    indexes.skip(1).rev().for_each(|index| branch.remove_child(index));
    branch.children[index] = pages.next().expect("packing gives at least 1 page");
    for (previous, page) in (index..).zip(pages) {
        let separator =
            compute_separator(branch.children[previous].get_last_entry(), page.get_entry(0));
        branch.insert_after(previous, separator, page);
    }
}

/// Gives `entry` a new page before (`slot` 0) or after the oversized page at `index`, which is not
/// copied. The new page covers that whole side, so further neighbours join it.
fn insert_beside_oversized_page(branch: &mut Branch, index: usize, slot: usize, entry: Entry) {
    let mut page = pack_pages(&[entry]).remove(0);
    let mut separator = branch.children[index].get_entry(0).copy_key();
    if slot == 0 {
        std::mem::swap(&mut page, &mut branch.children[index]);
    } else {
        separator.push(0);
    }
    branch.insert_after(index, separator.as_slice().into(), page);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Memory that an allocator has given to one page size is lost to the others.
    #[test]
    fn pages_keep_one_size_and_stay_full_while_values_grow_and_shrink() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut map, mut expected) = (PackedMap::default(), BTreeMap::new());
        for (round, max_size) in [300, 300, 600, 30, 300].into_iter().enumerate() {
            for index in 0..40_000_u32 {
                // The first round loads ten interleaved ascending runs.
                let number = if round == 0 {
                    index % 10 * 4000 + index / 10
                } else {
                    rng.random_range(0..60_000)
                };
                let key = format!("key/{number:06}").into_bytes();
                let value = vec![index as u8; rng.random_range(max_size / 3..max_size)];
                map.put_entry(&key, &value);
                expected.insert(key, value);
            }
            let sizes = Vec::from_iter(map.iter_pages().map(|page| page.as_ref().len()));
            let total_size: usize = sizes.iter().sum();
            let other_size: usize = sizes.iter().filter(|&&size| size != PAGE_SIZE).sum();
            assert!(20 * other_size < total_size, "round {round}: {other_size} of {total_size}");
            assert!(10 * total_size < 13 * map.get_size() as usize, "round {round}: {total_size}");
            let entries = map.iter_entries().map(|entry| (entry.copy_key().to_vec(), entry.value));
            assert!(entries.eq(expected.iter().map(|(key, value)| (key.clone(), &value[..]))));
            assert!(expected.iter().all(|(key, value)| {
                map.get_value(map.find_position(key)).is_some_and(|(found, _)| found == value)
            }));
        }
    }

    #[test]
    fn removed_intervals_and_predecessors_match_a_btree_map() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut map, mut expected) = (PackedMap::default(), BTreeMap::new());
        for round in 0..300 {
            for _ in 0..200 {
                let size = if rng.random_bool(0.02) { 9000 } else { rng.random_range(0..1200) };
                let (key, value) =
                    (rng.random_range(0..50_000_u32).to_be_bytes(), vec![round as u8; size]);
                let previous = map.find_entry_before(&key).map(|entry| entry.copy_key().to_vec());
                assert_eq!(
                    previous,
                    expected.range(..key).next_back().map(|(key, _): (&[u8; 4], _)| key.to_vec())
                );
                map.put_entry(&key, &value);
                expected.insert(key, value);
            }
            let start = rng.random_range(0..50_000_u32);
            let bounds = if round % 100 == 99 {
                [0, u32::MAX]
            } else {
                [start, start + (1 << (round % 16))]
            };
            let [start, end] = bounds.map(u32::to_be_bytes);
            map.remove_interval(&start, &end);
            expected.retain(|key, _| !(start..end).contains(key));
            let entries = map.iter_entries().map(|entry| (entry.copy_key().to_vec(), entry.value));
            assert!(entries.eq(expected.iter().map(|(key, value)| (key.to_vec(), &value[..]))));
            assert_eq!(map.get_size(), map.iter_entries().map(measure_entry).sum());
        }
    }
}

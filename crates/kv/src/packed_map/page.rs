//! A leaf of the map: sorted entries in one shared allocation.
//!
//! ```text
//! header | key prefix | heads (u32 each) | offsets (u16 each) | heap
//! ```
//!
//! The prefix is common to all keys. A head is the next 4 bytes of a key, so a search usually reads
//! only the entry that it returns. The heap holds (key suffix, value) pairs in insertion order. A
//! page is built without free space and grows by a quarter, so its fill does not depend on the
//! order of insertion.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::entry::{Entry, count_common_bytes, get_head};
use super::prefetch::{CACHE_LINE_SIZE, prefetch_bytes};
use crate::codec::{Reader, Writer, get_sized_length};
use crate::records::is_tombstone;

/// The largest entry count of a page.
pub(super) const MAX_ENTRY_COUNT: usize = 96;
/// The largest heap of a page with several entries. A larger entry has a page of its own.
pub(crate) const MAX_HEAP_SIZE: usize = 8192;

/// The start of a page that usually holds the header, the prefix, the heads and the offsets.
const SEARCH_AREA_SIZE: usize = 6 * CACHE_LINE_SIZE;
const HEADER_SIZE: usize = 12;
const HEAD_SIZE: usize = size_of::<u32>();
const OFFSET_SIZE: usize = size_of::<u16>();
/// What an entry takes beside its key and value: its slot, and usually one byte for each of the two sizes.
pub(super) const ENTRY_OVERHEAD_SIZE: usize = HEAD_SIZE + OFFSET_SIZE + 2;

#[derive(Clone, Copy)]
struct Header {
    entry_count: usize,
    /// The count of entries for which [`is_tombstone`] holds.
    tombstone_count: usize,
    slot_capacity: usize,
    prefix_size: usize,
    /// The used part of the heap, garbage included.
    heap_size: usize,
    /// The heap bytes that replaced entries have left behind.
    garbage_size: usize,
}

impl Header {
    #[inline]
    fn read(page: &[u8]) -> Self {
        let bytes = &page[..HEADER_SIZE];
        let read_u16 = |at: usize| usize::from(u16::from_le_bytes([bytes[at], bytes[at + 1]]));
        Self {
            entry_count: bytes[0].into(),
            tombstone_count: bytes[1].into(),
            slot_capacity: read_u16(2),
            prefix_size: read_u16(4),
            garbage_size: read_u16(6),
            heap_size: read_u16(8) | read_u16(10) << 16,
        }
    }

    fn write(self, mut page: &mut [u8]) {
        page.write_slice(&[self.entry_count as u8, self.tombstone_count as u8]);
        for field in [self.slot_capacity, self.prefix_size, self.garbage_size] {
            page.write_slice(&(field as u16).to_le_bytes());
        }
        page.write_slice(&(self.heap_size as u32).to_le_bytes());
    }

    fn locate_head(self, slot: usize) -> usize {
        HEADER_SIZE + self.prefix_size + slot * HEAD_SIZE
    }

    fn locate_offset(self, slot: usize) -> usize {
        self.locate_head(self.slot_capacity) + slot * OFFSET_SIZE
    }

    fn locate_heap(self) -> usize {
        self.locate_offset(self.slot_capacity)
    }

    fn locate_entry(self, page: &[u8], slot: usize) -> usize {
        let at = self.locate_offset(slot);
        self.locate_heap() + usize::from(u16::from_le_bytes([page[at], page[at + 1]]))
    }

    /// Moves the slots from `slot` on up by one.
    fn insert_slot(&mut self, page: &mut [u8], slot: usize) {
        for locate in [Self::locate_head, Self::locate_offset] {
            page.copy_within(
                locate(*self, slot)..locate(*self, self.entry_count),
                locate(*self, slot + 1),
            );
        }
        self.entry_count += 1;
    }

    /// Appends `entry` to the heap and points `slot` at it.
    fn append_entry(&mut self, page: &mut [u8], slot: usize, entry: Entry) {
        let start = self.locate_heap() + self.heap_size;
        let suffix_size = entry.get_key_size() - self.prefix_size;
        let mut output = &mut page[start..];
        output.write_varint(suffix_size as u64);
        entry.write_key_from(self.prefix_size, &mut output);
        output.write_sized(entry.value);
        let suffix_end = start + get_sized_length(suffix_size);
        let head = (get_head(&page[suffix_end - suffix_size..suffix_end]) >> 32) as u32;
        (&mut page[self.locate_head(slot)..]).write_slice(&head.to_le_bytes());
        (&mut page[self.locate_offset(slot)..]).write_slice(&(self.heap_size as u16).to_le_bytes());
        self.heap_size += entry.get_packed_size(self.prefix_size);
    }
}

/// A non-empty, immutable-when-shared run of entries.
#[derive(Clone)]
pub(crate) struct Page(Arc<[u8]>);

impl AsRef<[u8]> for Page {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Page {
    /// Packs sorted, non-empty `entries` into as many pages as the limits require.
    pub(super) fn pack(entries: &[Entry], emit: &mut impl FnMut(Page)) {
        let prefix_size = count_common_bytes(entries[0], entries[entries.len() - 1]);
        let heap_size = entries.iter().map(|entry| entry.get_packed_size(prefix_size)).sum();
        if entries.len() == 1 || (entries.len() <= MAX_ENTRY_COUNT && heap_size <= MAX_HEAP_SIZE) {
            return emit(Self::build(entries, prefix_size, heap_size));
        }
        let mut size = 0;
        let middle = entries.iter().position(|entry| {
            size += entry.get_packed_size(prefix_size);
            size > heap_size / 2
        });
        let (left, right) = entries.split_at(middle.unwrap_or(0).max(1));
        Self::pack(left, emit);
        Self::pack(right, emit);
    }

    fn build(entries: &[Entry], prefix_size: usize, heap_size: usize) -> Self {
        let entry_count = entries.len();
        let slot_capacity = entry_count;
        let tombstone_count = entries.iter().filter(|entry| is_tombstone(entry.value)).count();
        let mut header = Header {
            entry_count,
            tombstone_count,
            slot_capacity,
            prefix_size,
            heap_size: 0,
            garbage_size: 0,
        };
        Self::allocate(header.locate_heap() + heap_size, |page| {
            for (target, byte) in
                page[HEADER_SIZE..][..prefix_size].iter_mut().zip(entries[0].iter_key())
            {
                *target = byte;
            }
            for (slot, &entry) in entries.iter().enumerate() {
                header.append_entry(page, slot, entry);
            }
            header.write(page);
        })
    }

    fn allocate(size: usize, fill: impl FnOnce(&mut [u8])) -> Self {
        let mut bytes: Arc<[u8]> = std::iter::repeat_n(0, size).collect();
        fill(Arc::get_mut(&mut bytes).expect("a new allocation is not shared"));
        Self(bytes)
    }

    pub fn get_entry_count(&self) -> usize {
        Header::read(&self.0).entry_count
    }

    /// Returns whether this page of key records has no value, without reading its entries.
    pub fn has_only_tombstones(&self) -> bool {
        let header = Header::read(&self.0);
        header.tombstone_count == header.entry_count
    }

    /// Returns the size of the entries, without the prefix.
    fn get_live_size(&self) -> usize {
        let header = Header::read(&self.0);
        header.heap_size - header.garbage_size
    }

    /// Returns the entries' part of the map's size, to within a few bytes each, without reading them.
    pub fn estimate_size(&self) -> u64 {
        let header = Header::read(&self.0);
        let fixed_size = header.prefix_size + HEAD_SIZE + OFFSET_SIZE;
        (self.get_live_size() + header.entry_count * fixed_size) as u64
    }

    /// Returns whether this page is one entry that exceeds [`MAX_HEAP_SIZE`].
    pub(super) fn is_oversized(&self) -> bool {
        Header::read(&self.0).heap_size > MAX_HEAP_SIZE
    }

    #[inline]
    pub fn get_entry(&self, slot: usize) -> Entry<'_> {
        let header = Header::read(&self.0);
        let mut reader = Reader(&self.0[header.locate_entry(&self.0, slot)..]);
        let (suffix, value) =
            reader.read_sized().zip(reader.read_sized()).expect("an offset points at an entry");
        Entry { prefix: &self.0[HEADER_SIZE..][..header.prefix_size], suffix, value }
    }

    pub(super) fn get_last_entry(&self) -> Entry<'_> {
        self.get_entry(self.get_entry_count() - 1)
    }

    pub fn iter_entries(&self) -> impl ExactSizeIterator<Item = Entry<'_>> {
        (0..self.get_entry_count()).map(|slot| self.get_entry(slot))
    }

    /// Returns `part`, a slice of this page, sharing the allocation if the page is oversized.
    pub fn share_bytes(&self, part: &[u8]) -> Bytes {
        if self.is_oversized() {
            Bytes::from_owner(self.clone()).slice_ref(part)
        } else {
            Bytes::copy_from_slice(part)
        }
    }

    pub(super) fn prefetch_search_area(&self) {
        prefetch_bytes(&*self.0, 0..SEARCH_AREA_SIZE);
    }

    /// Starts to load the entry that a search for `key` reads first, or else the offset of a new entry.
    pub(super) fn prefetch_entry(&self, key: &[u8]) {
        let header = Header::read(&self.0);
        let start = match self.find_candidates(key) {
            Ok((_, slots)) if !slots.is_empty() => {
                header.locate_entry(&self.0, slots.start.midpoint(slots.end))
            }
            _ => header.locate_heap() + header.heap_size,
        };
        prefetch_bytes(&*self.0, start..start + 3 * CACHE_LINE_SIZE);
    }

    /// Returns the part of `key` after the prefix and the slots with its head, or the slot for a key without the prefix.
    #[inline]
    fn find_candidates<'a>(&self, key: &'a [u8]) -> Result<(&'a [u8], Range<usize>), usize> {
        let header = Header::read(&self.0);
        let prefix = &self.0[HEADER_SIZE..][..header.prefix_size];
        let Some(suffix) = key.strip_prefix(prefix) else {
            return Err(if key < prefix { 0 } else { header.entry_count });
        };
        let head = (get_head(suffix) >> 32) as u32;
        let (heads, _) =
            self.0[header.locate_head(0)..header.locate_head(header.entry_count)].as_chunks();
        // Counting loads all cache lines in parallel; a binary search would wait for each in turn.
        let (mut low, mut high) = (0u32, 0u32);
        for &other in heads {
            low += u32::from(u32::from_le_bytes(other) < head);
            high += u32::from(u32::from_le_bytes(other) <= head);
        }
        Ok((suffix, low as usize..high as usize))
    }

    /// Returns the slot of `key`, or else the slot at which to insert it.
    pub(super) fn find_slot(&self, key: &[u8]) -> Result<usize, usize> {
        self.prefetch_search_area();
        let (suffix, Range { start: mut low, end: mut high }) = self.find_candidates(key)?;
        while low < high {
            let middle = low.midpoint(high);
            match self.get_entry(middle).suffix.cmp(suffix) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    /// Stores an entry at the result of [`Self::find_slot`], keeping the prefix.
    ///
    /// Returns `false`, and changes nothing, if the entries have to be repacked.
    pub(super) fn try_put(&mut self, slot: Result<usize, usize>, key: &[u8], value: &[u8]) -> bool {
        let mut header = Header::read(&self.0);
        if self.is_oversized() || !key.starts_with(&self.0[HEADER_SIZE..][..header.prefix_size]) {
            return false;
        }
        let entry = Entry::new(key, value);
        let size = entry.get_packed_size(header.prefix_size);
        let old_entry = slot.ok().map(|slot| self.get_entry(slot));
        let old_size = old_entry.map_or(0, |old| old.get_packed_size(header.prefix_size));
        let tombstone_count = header.tombstone_count + usize::from(is_tombstone(value))
            - usize::from(old_entry.is_some_and(|old| is_tombstone(old.value)));
        if let (Ok(slot), true) = (slot, size <= old_size) {
            return self.try_overwrite(
                Header { tombstone_count, ..header },
                slot,
                value,
                old_size - size,
            );
        }
        let entry_count = header.entry_count + usize::from(slot.is_err());
        let heap_end = header.locate_heap() + header.heap_size;
        if entry_count > header.slot_capacity || heap_end + size > self.0.len() {
            let heap_size = self.get_live_size() + size;
            if heap_size > MAX_HEAP_SIZE || entry_count > MAX_ENTRY_COUNT {
                return false;
            }
            let add_slack = |size: usize| size + size / 4;
            header = self.reallocate(add_slack(entry_count), add_slack(heap_size));
        }
        let page = Arc::make_mut(&mut self.0);
        if let Err(slot) = slot {
            header.insert_slot(page, slot);
        }
        let (Ok(slot) | Err(slot)) = slot;
        header.garbage_size += old_size;
        header.tombstone_count = tombstone_count;
        header.append_entry(page, slot, entry);
        header.write(page);
        true
    }

    /// Replaces a value with one that is `freed_size` bytes smaller.
    fn try_overwrite(
        &mut self,
        mut header: Header,
        slot: usize,
        value: &[u8],
        freed_size: usize,
    ) -> bool {
        header.garbage_size += freed_size;
        // Repacking keeps the allocation within 1.5 times the size that the store accounts for.
        let heap_capacity = self.0.len() - header.locate_heap();
        if 3 * (header.heap_size - header.garbage_size) < 2 * heap_capacity {
            return false;
        }
        let start = header.locate_entry(&self.0, slot)
            + get_sized_length(self.get_entry(slot).suffix.len());
        let page = Arc::make_mut(&mut self.0);
        (&mut page[start..]).write_sized(value);
        header.write(page);
        true
    }

    /// Moves the entries, without garbage, to a new allocation, and returns its header.
    fn reallocate(&mut self, slot_capacity: usize, heap_capacity: usize) -> Header {
        let old = Header::read(&self.0);
        let slot_capacity = slot_capacity.min(MAX_ENTRY_COUNT);
        let mut new = Header { slot_capacity, garbage_size: 0, ..old };
        *self = Self::allocate(new.locate_heap() + heap_capacity.min(MAX_HEAP_SIZE), |page| {
            (&mut page[..]).write_slice(&self.0[..old.locate_head(old.entry_count)]);
            if old.garbage_size == 0 {
                let offsets = &self.0[old.locate_offset(0)..old.locate_offset(old.entry_count)];
                (&mut page[new.locate_offset(0)..]).write_slice(offsets);
                let heap = &self.0[old.locate_heap()..][..old.heap_size];
                (&mut page[new.locate_heap()..]).write_slice(heap);
            } else {
                prefetch_bytes(&*self.0, 0..self.0.len());
                new.heap_size = 0;
                for (slot, entry) in self.iter_entries().enumerate() {
                    new.append_entry(page, slot, entry);
                }
            }
            new.write(page);
        });
        new
    }
}

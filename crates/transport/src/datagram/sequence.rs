//! The part of a session's byte sequence that the sender may have to send again.

use std::collections::VecDeque;
use std::ops::Range;

use super::FRAME_PREFIX_SIZE;

/// A buffer of this capacity is kept however few bytes it holds.
const MIN_CAPACITY: usize = 64 << 10;

#[derive(Default)]
pub struct RetainedBytes {
    start: u64,
    bytes: VecDeque<u8>,
}

impl RetainedBytes {
    /// Returns an empty part whose first byte will have the offset `start`.
    pub fn from_offset(start: u64) -> Self {
        Self { start, bytes: VecDeque::new() }
    }

    /// Returns the offsets of the retained bytes. Their end is that of the sequence.
    pub fn get_range(&self) -> Range<u64> {
        self.start..self.start + self.bytes.len() as u64
    }

    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    /// Appends a frame whose payload is the concatenation of `parts`, and has `size` bytes.
    pub fn append_frame(&mut self, parts: &[&[u8]], size: usize) {
        self.bytes.extend(&(size as u32).to_le_bytes());
        parts.iter().for_each(|&part| self.bytes.extend(part));
    }

    /// Counts a frame that needs no copy. No bytes may be retained.
    pub fn skip_frame(&mut self, size: usize) {
        assert_eq!(self.bytes.len(), 0, "bytes are retained before a skipped frame");
        self.start += (FRAME_PREFIX_SIZE + size) as u64;
    }

    /// Returns the retained bytes at `range`, in two parts.
    pub fn get_slices(&self, range: Range<u64>) -> [&[u8]; 2] {
        let [start, end] = [range.start, range.end].map(|offset| (offset - self.start) as usize);
        let (head, tail) = self.bytes.as_slices();
        let head_size = head.len();
        [
            &head[start.min(head_size)..end.min(head_size)],
            &tail[start.saturating_sub(head_size)..end.saturating_sub(head_size)],
        ]
    }

    /// Drops the bytes before `offset`.
    pub fn release_bytes(&mut self, offset: u64) {
        self.bytes.drain(..offset.saturating_sub(self.start) as usize);
        self.start = self.start.max(offset);
        if self.bytes.is_empty() {
            self.bytes = VecDeque::new();
        } else if self.bytes.capacity() > (8 * self.bytes.len()).max(MIN_CAPACITY) {
            self.bytes.shrink_to(2 * self.bytes.len());
        }
    }
}

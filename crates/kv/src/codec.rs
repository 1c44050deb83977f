//! Primitives of the payload, record and chunk encodings.
//!
//! Integers are LEB128 varints unless their size is fixed. Decoding borrows from its input.

use smallvec::SmallVec;

/// Bytes that no encoder of this crate produces.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The chunk has another format version.
    #[error("chunk format_version {0} is not supported")]
    UnsupportedVersion(u8),
    /// The named part is truncated or invalid.
    #[error("malformed {0}")]
    Malformed(&'static str),
}

/// A buffer that holds an ordinary record without a heap allocation.
pub(crate) type Scratch = SmallVec<[u8; 384]>;

/// An output buffer.
pub(crate) trait Writer {
    fn write_byte(&mut self, byte: u8);

    fn write_slice(&mut self, bytes: &[u8]);

    fn write_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.write_byte(value as u8 | 0x80);
            value >>= 7;
        }
        self.write_byte(value as u8);
    }

    /// Writes a zigzag varint.
    fn write_signed(&mut self, value: i64) {
        self.write_varint(((value << 1) ^ (value >> 63)) as u64);
    }

    /// Writes the size of `bytes`, then `bytes`.
    fn write_sized(&mut self, bytes: &[u8]) {
        self.write_varint(bytes.len() as u64);
        self.write_slice(bytes);
    }
}

impl Writer for Vec<u8> {
    fn write_byte(&mut self, byte: u8) {
        self.push(byte);
    }

    fn write_slice(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

impl<const N: usize> Writer for SmallVec<[u8; N]> {
    fn write_byte(&mut self, byte: u8) {
        self.push(byte);
    }

    fn write_slice(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

/// Fills a slice from its start, and panics at its end.
impl Writer for &mut [u8] {
    fn write_byte(&mut self, byte: u8) {
        *self.split_off_first_mut().expect("the slice has room for 1 byte") = byte;
    }

    fn write_slice(&mut self, bytes: &[u8]) {
        let (target, rest) = std::mem::take(self).split_at_mut(bytes.len());
        target.copy_from_slice(bytes);
        *self = rest;
    }
}

/// Returns the number of bytes that [`Writer::write_sized`] writes for `size` bytes.
pub(crate) fn get_sized_length(size: usize) -> usize {
    (size | 1).ilog2() as usize / 7 + 1 + size
}

/// The unread part of an input. Every method returns `None` on truncated or invalid input.
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn read_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    pub fn read_bool(&mut self) -> Option<bool> {
        self.read_byte().filter(|&byte| byte <= 1).map(|byte| byte == 1)
    }

    #[inline]
    pub fn read_slice(&mut self, size: usize) -> Option<&'a [u8]> {
        self.0.split_off(..size)
    }

    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.read_slice(N)?.try_into().ok()
    }

    #[inline]
    pub fn read_u32(&mut self) -> Option<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    #[inline]
    pub fn read_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    pub fn read_signed(&mut self) -> Option<i64> {
        self.read_varint().map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
    }

    /// Reads a zigzag varint if `is_present`.
    pub fn read_signed_if(&mut self, is_present: bool) -> Option<Option<i64>> {
        if is_present { self.read_signed().map(Some) } else { Some(None) }
    }

    #[inline]
    pub fn read_sized(&mut self) -> Option<&'a [u8]> {
        let size = self.read_varint()?;
        self.read_slice(usize::try_from(size).ok()?)
    }

    pub fn read_rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }
}

/// Returns `flag` if `is_set`, and otherwise 0.
pub(crate) fn select_flag(is_set: bool, flag: u8) -> u8 {
    if is_set { flag } else { 0 }
}

//! The header that starts every file: magic, format version, fields, CRC-32C.
//!
//! Its size and the position of its checksum are the same in every format version, so that a file
//! of a newer version is never mistaken for a damaged one.

use bytes::{Buf, BufMut};

use crate::StorageError;
use crate::error::Result;
use crate::file_system::FileHandle;

pub(crate) const FORMAT_VERSION: u32 = 1;
pub(crate) const HEADER_SIZE: usize = 64;
const CHECKSUM_OFFSET: usize = HEADER_SIZE - size_of::<u32>();

/// Encodes up to 6 `fields`; the unused ones are 0.
pub(crate) fn encode_header(magic: &[u8; 8], fields: &[u64]) -> [u8; HEADER_SIZE] {
    let mut header = [0; HEADER_SIZE];
    let mut output = &mut header[..CHECKSUM_OFFSET];
    output.put_slice(magic);
    output.put_u32_le(FORMAT_VERSION);
    for &field in fields {
        output.put_u64_le(field);
    }
    let checksum = crc32c::crc32c(&header[..CHECKSUM_OFFSET]);
    header[CHECKSUM_OFFSET..].copy_from_slice(&checksum.to_le_bytes());
    header
}

/// Returns the first `N` fields, or `None` if `file` does not start with an intact header.
pub(crate) fn read_header<const N: usize>(
    file: &impl FileHandle,
    magic: &[u8; 8],
) -> Result<Option<[u64; N]>> {
    read_header_at(file, 0, magic)
}

/// Like [`read_header`], for a header at `offset`.
pub(crate) fn read_header_at<const N: usize>(
    file: &impl FileHandle,
    offset: u64,
    magic: &[u8; 8],
) -> Result<Option<[u64; N]>> {
    if file.get_size()? < offset + HEADER_SIZE as u64 {
        return Ok(None);
    }
    let mut header = [0; HEADER_SIZE];
    file.read_at(offset, &mut header)?;
    let (content, mut checksum) = header.split_at(CHECKSUM_OFFSET);
    let is_intact = crc32c::crc32c(content) == checksum.get_u32_le();
    let Some(mut input) = content.strip_prefix(magic).filter(|_| is_intact) else {
        return Ok(None);
    };
    match input.get_u32_le() {
        FORMAT_VERSION => Ok(Some(std::array::from_fn(|_| input.get_u64_le()))),
        version => Err(StorageError::UnsupportedVersion { file: file.get_name().into(), version }),
    }
}

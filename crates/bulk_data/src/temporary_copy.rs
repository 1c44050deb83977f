//! Temporary copies of data, which are compared with a checksum when they are read back.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use epochkv_kv::BackupItem;
use tempfile::SpooledTempFile;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

fn create_damage_error() -> io::Error {
    io::Error::other("a temporary file differs from what was written; check the disk of TMPDIR")
}

/// Creates a file in `TMPDIR` that has no name.
pub(crate) fn create_temporary_file() -> io::Result<File> {
    tempfile::tempfile().map_err(|error| {
        let directory = tempfile::env::temp_dir();
        let message = format!("cannot create a file in TMPDIR {}: {error}", directory.display());
        io::Error::new(error.kind(), message)
    })
}

/// Pages in memory, or in a temporary file when they are large.
pub(crate) struct PageBuffer {
    file: SpooledTempFile,
    /// The size and the checksum of each page.
    pages: Vec<(usize, u128)>,
}

impl PageBuffer {
    pub fn new(max_memory_bytes: usize) -> Self {
        Self { file: SpooledTempFile::new(max_memory_bytes), pages: Vec::new() }
    }

    pub fn append_page(&mut self, page: &[u8]) -> io::Result<()> {
        self.pages.push((page.len(), xxh3_128(page)));
        self.file.write_all(page)
    }

    /// Writes the pages to `output`, and fails before the first damaged one.
    pub fn copy_pages(mut self, output: &mut impl Write) -> io::Result<()> {
        self.file.rewind()?;
        for (size, checksum) in self.pages {
            let mut page = vec![0; size];
            self.file.read_exact(&mut page)?;
            if xxh3_128(&page) != checksum {
                return Err(create_damage_error());
            }
            output.write_all(&page)?;
        }
        Ok(())
    }
}

/// A temporary file to which many streams append their chunks.
pub(crate) struct ChunkSpool {
    file: File,
    size: AtomicU64,
}

/// One chunk of a [`ChunkSpool`].
#[derive(Clone)]
pub(crate) struct ChunkLocation {
    offset: u64,
    size: usize,
    checksum: u128,
}

impl ChunkSpool {
    pub fn new(file: File) -> Self {
        Self { file, size: AtomicU64::new(0) }
    }

    pub fn append_chunk(&self, chunk: &[u8]) -> io::Result<ChunkLocation> {
        let offset = self.size.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(chunk, offset).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write a temporary file: {error}"))
        })?;
        Ok(ChunkLocation { offset, size: chunk.len(), checksum: xxh3_128(chunk) })
    }

    /// Returns the backup items that the chunk at `location` encodes.
    pub fn read_items(&self, location: &ChunkLocation) -> io::Result<Vec<BackupItem>> {
        BackupItem::decode_items(&self.read_chunk(location)?).map_err(io::Error::other)
    }

    fn read_chunk(&self, location: &ChunkLocation) -> io::Result<Vec<u8>> {
        let mut chunk = vec![0; location.size];
        self.file.read_exact_at(&mut chunk, location.offset)?;
        (xxh3_128(&chunk) == location.checksum).then_some(chunk).ok_or_else(create_damage_error)
    }
}

/// Hashes its input, and fails at the end unless that has `expected_checksum`.
pub(crate) struct ChecksumReader<R> {
    input: R,
    hasher: Xxh3,
    expected_checksum: Option<u128>,
}

impl<R> ChecksumReader<R> {
    pub fn new(input: R, expected_checksum: Option<u128>) -> Self {
        Self { input, hasher: Xxh3::new(), expected_checksum }
    }
}

impl<R: Read> Read for ChecksumReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // The CSV parser does not repeat an interrupted read.
        let size = loop {
            match self.input.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                outcome => break outcome?,
            }
        };
        self.hasher.update(&buffer[..size]);
        let is_end = size == 0 && !buffer.is_empty();
        if is_end && self.expected_checksum.is_some_and(|sum| sum != self.hasher.digest128()) {
            return Err(create_damage_error());
        }
        Ok(size)
    }
}

/// Copies `input` to `output`, and returns the checksum for [`crate::ImportSource`].
pub fn copy_with_checksum(input: impl Read, output: &mut impl Write) -> io::Result<u128> {
    let mut reader = ChecksumReader::new(input, None);
    io::copy(&mut reader, output)?;
    Ok(reader.hasher.digest128())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_page_never_reaches_the_output() {
        let mut buffer = PageBuffer::new(0);
        buffer.append_page(b"a,500\n").unwrap();
        buffer.append_page(b"b,500\n").unwrap();
        buffer.file.seek_relative(-4).unwrap();
        buffer.file.write_all(b"4").unwrap();
        let mut output = Vec::new();
        buffer.copy_pages(&mut output).unwrap_err();
        assert_eq!(output, b"a,500\n");
    }

    #[test]
    fn damaged_copy_of_a_stream_fails_the_reading() {
        let checksum = copy_with_checksum(&b"a,500\n"[..], &mut io::sink()).unwrap();
        let read_copy = |copy: &[u8]| io::read_to_string(ChecksumReader::new(copy, Some(checksum)));
        read_copy(b"a,500\n").unwrap();
        read_copy(b"a,400\n").unwrap_err();
    }
}

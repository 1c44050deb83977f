//! Finds the sections of a snapshot file: its base, and the increments that were appended since cluster version 5.
//!
//! Each section ends with a trailer in the last bytes of a sector. That of an increment is written only after its records
//! are synced. So an interrupted append leaves no trailer, and an invalid record before a trailer is damage. It has two
//! copies in sectors of their own, so that one damaged sector or failed read hides no increment.

use crate::error::Result;
use crate::file_system::{FileHandle, FileSystem};
use crate::header::{HEADER_SIZE, encode_header, read_header_at};
use crate::{SnapshotHeader, StorageError};

const MAGIC: &[u8; 8] = b"EPOCHINC";
const TRAILER_SIZE: u64 = HEADER_SIZE as u64;
pub(crate) const INCREMENT_TRAILER_COUNT: usize = 2;
const FIRST_CLUSTER_VERSION: u8 = 5;

/// Returns whether the sections of a file with `header` have trailers.
pub(crate) fn has_trailers(header: SnapshotHeader) -> bool {
    header.cluster_version >= FIRST_CLUSTER_VERSION
}

/// The base of a file, or one increment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Section {
    pub header: SnapshotHeader,
    /// The offset of the first record.
    pub start_offset: u64,
    /// It starts the chain of checksums.
    pub salt: u64,
    /// The salt of the section that this one continues; 0 for a base.
    pub previous_salt: u64,
}

impl Section {
    pub fn new_base(header: SnapshotHeader, salt: u64) -> Self {
        Self { header, start_offset: HEADER_SIZE as u64, salt, previous_salt: 0 }
    }

    /// Appends zeros and the trailer to `bytes`, up to a whole number of sectors. No stored value can pose as a trailer,
    /// because clients cannot predict the file's `base_salt`.
    pub fn append_trailer<F: FileSystem>(&self, base_salt: u64, bytes: &mut Vec<u8>) {
        let Self { header, start_offset, salt, previous_salt } = *self;
        let fields = [base_salt, header.position, header.boot, start_offset, salt, previous_salt];
        bytes.resize((bytes.len() + HEADER_SIZE).next_multiple_of(F::SECTOR_SIZE) - HEADER_SIZE, 0);
        bytes.extend(encode_header(MAGIC, &fields));
    }

    /// Returns the section that ends at `end_offset`, if a trailer of the file with this base is there.
    fn read_trailer(&self, file: &impl FileHandle, end_offset: u64) -> Result<Option<Self>> {
        let fields = match read_header_at(file, end_offset - TRAILER_SIZE, MAGIC) {
            // The bytes may be those of a stored value.
            Err(StorageError::UnsupportedVersion { .. }) => None,
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        Ok(fields.and_then(|[base_salt, position, boot, start_offset, salt, previous_salt]| {
            let header = SnapshotHeader { position, boot, ..self.header };
            (base_salt == self.salt && start_offset < end_offset).then_some(Self {
                header,
                start_offset,
                salt,
                previous_salt,
            })
        }))
    }
}

/// The sections of a file.
#[derive(Debug)]
pub(crate) struct SectionChain {
    /// The base is first. `None` stands for one or more increments whose trailers are lost, and is never last.
    pub sections: Vec<Option<Section>>,
    pub base: Section,
    pub last: Section,
    /// The file ends with the trailer of the last section. Otherwise an append was interrupted, a trailer is damaged,
    /// or the file has none.
    pub ends_file: bool,
}

impl SectionChain {
    /// Reads the chain of `file`, which starts with `base`. What follows the last trailer is left out. The file then has an
    /// earlier position, and the log's last checkpoint shows whether that suffices.
    pub fn read<F: FileSystem>(file: &F::File, base: Section) -> Result<Self> {
        let mut chain = Self { sections: vec![Some(base)], base, last: base, ends_file: false };
        if !has_trailers(base.header) {
            return Ok(chain);
        }
        let (file_size, sector_size) = (file.get_size()?, F::SECTOR_SIZE as u64);
        let (mut found, mut end_offset) = (Vec::new(), file_size);
        while end_offset > TRAILER_SIZE {
            end_offset = match base.read_trailer(file, end_offset)? {
                Some(section) => {
                    found.push((section, end_offset));
                    section.start_offset
                }
                None => (end_offset - 1) / sector_size * sector_size,
            };
        }
        for (section, end_offset) in found.into_iter().rev() {
            if section.start_offset != base.start_offset {
                if section.previous_salt != chain.last.salt {
                    chain.sections.push(None);
                }
                chain.sections.push(Some(section));
                chain.last = section;
            }
            chain.ends_file = end_offset == file_size;
        }
        Ok(chain)
    }
}

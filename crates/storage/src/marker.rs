//! The log position that a node reached during this boot of the kernel.

use xxhash_rust::xxh3::xxh3_128;

use crate::error::Result;
use crate::file_system::{Caching, FileHandle, FileSystem};
use crate::header::{encode_header, read_header};

const MAGIC: &[u8; 8] = b"EPOCHMRK";

/// A position in one log. The positions of two logs say nothing about each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MarkedPosition {
    /// The identity of the log, which changes whenever its positions may repeat.
    pub log_id: u64,
    /// The last synced batch.
    pub position: u64,
    /// The last batch from before `log_id`, or 0 if that is unknown.
    pub fork_position: u64,
    /// Hashes of the writer's configuration, or 0 if they are unknown.
    pub writer_hashes: u64,
}

/// A file outside the data directory that exposes a rolled-back log after a restart.
///
/// It is never synced: the page cache keeps it current for as long as the kernel runs, and it
/// counts only under the kernel boot ID that it was written with.
pub struct Marker<F: FileSystem> {
    file: F::File,
    boot_hash: u128,
}

impl<F: FileSystem> Marker<F> {
    /// Returns the position in the file `name`, if it is intact and from `kernel_boot_id`.
    ///
    /// A file that cannot be read counts as missing, so that no marker keeps a node from starting.
    pub fn read(file_system: &F, name: &str, kernel_boot_id: &str) -> Option<MarkedPosition> {
        let file = file_system.open_file(name, Caching::Buffered).ok()?;
        let [position, high, low, log_id, fork_position, writer_hashes] =
            read_header(&file, MAGIC).ok()??;
        let boot_hash = u128::from(high) << 64 | u128::from(low);
        (boot_hash == xxh3_128(kernel_boot_id.as_bytes())).then_some(MarkedPosition {
            log_id,
            position,
            fork_position,
            writer_hashes,
        })
    }

    /// Opens or creates the file `name`, whose content stays until the first write.
    pub fn create(file_system: &F, name: &str, kernel_boot_id: &str) -> Result<Self> {
        let file = file_system.create_file(name, Caching::Buffered)?;
        Ok(Self { file, boot_hash: xxh3_128(kernel_boot_id.as_bytes()) })
    }

    /// Records `marked`. Call it after the log's sync, before anything that depends on it leaves.
    pub fn write(&mut self, marked: MarkedPosition) -> Result<()> {
        let MarkedPosition { log_id, position, fork_position, writer_hashes } = marked;
        let (high, low) = ((self.boot_hash >> 64) as u64, self.boot_hash as u64);
        let fields = [position, high, low, log_id, fork_position, writer_hashes];
        self.file.write_at(0, &encode_header(MAGIC, &fields))
    }

    /// Makes the last write durable, for a file in this format that must survive a reboot.
    pub fn sync_data(&mut self) -> Result<()> {
        self.file.sync_data()
    }
}

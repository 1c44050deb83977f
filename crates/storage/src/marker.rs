//! The log position that a node reached during this boot of the kernel.

use xxhash_rust::xxh3::xxh3_128;

use crate::error::Result;
use crate::file_system::{Caching, FileHandle, FileSystem};
use crate::header::{HEADER_SIZE, encode_header, read_header, read_header_at};

const MAGIC: &[u8; 8] = b"EPOCHMRK";
/// Starts the stop record, which repeats the fields of the header before it.
const STOP_RECORD_MAGIC: &[u8; 8] = b"EPOCHSTP";
const STOP_RECORD_OFFSET: u64 = HEADER_SIZE as u64;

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
/// Its updates are not synced: the page cache keeps it current for as long as the kernel runs, so it
/// counts only under the kernel boot ID that it was written with. A *stop record* states that no
/// update is missing, which makes the marker count under any kernel until the next start erases it.
pub struct Marker<F: FileSystem> {
    file: F::File,
    boot_hash: u128,
}

impl<F: FileSystem> Marker<F> {
    /// Returns the position in the file `name`, if it is intact, and from `kernel_boot_id` or has a stop record.
    ///
    /// A file that cannot be read counts as missing, so that no marker keeps a node from starting.
    pub fn read(file_system: &F, name: &str, kernel_boot_id: &str) -> Option<MarkedPosition> {
        let file = file_system.open_file(name, Caching::Buffered).ok()?;
        let fields = read_header(&file, MAGIC).ok()??;
        let [position, high, low, log_id, fork_position, writer_hashes] = fields;
        let boot_hash = u128::from(high) << 64 | u128::from(low);
        let stop_record = read_header_at(&file, STOP_RECORD_OFFSET, STOP_RECORD_MAGIC);
        let has_stop_record = stop_record.is_ok_and(|record| record == Some(fields));
        (has_stop_record || boot_hash == xxh3_128(kernel_boot_id.as_bytes()))
            .then_some(MarkedPosition { log_id, position, fork_position, writer_hashes })
    }

    /// Opens or creates the file `name`, whose content stays until the first write.
    pub fn create(file_system: &F, name: &str, kernel_boot_id: &str) -> Result<Self> {
        let file = file_system.create_file(name, Caching::Buffered)?;
        Ok(Self { file, boot_hash: xxh3_128(kernel_boot_id.as_bytes()) })
    }

    /// Durably erases what counts under another kernel, which would not see this one's unsynced updates after a power loss:
    /// the stop record, and the position from a machine that still runs. Call it before the log's first batch.
    pub fn erase_foreign_records(&mut self) -> Result<()> {
        let has_own_position = read_header(&self.file, MAGIC).is_ok_and(|fields| {
            fields.is_some_and(|fields: [u64; 6]| {
                fields[1..3] == self.list_fields(Default::default())[1..3]
            })
        });
        let start_offset = if has_own_position { STOP_RECORD_OFFSET } else { 0 };
        let size = self.file.get_size()?.min(2 * HEADER_SIZE as u64).saturating_sub(start_offset);
        if size > 0 {
            self.file.write_at(start_offset, &vec![0; size as usize])?;
            // The content does not decide, because an earlier process may have erased it and crashed before its sync.
            self.sync_data()?;
        }
        Ok(())
    }

    /// Records `marked`. Call it after the log's sync, before anything that depends on it leaves.
    pub fn write(&mut self, marked: MarkedPosition) -> Result<()> {
        self.file.write_at(0, &encode_header(MAGIC, &self.list_fields(marked)))
    }

    /// Durably records that `marked`, the value of the last write, is final.
    pub fn write_stop_record(mut self, marked: MarkedPosition) -> Result<()> {
        let record = encode_header(STOP_RECORD_MAGIC, &self.list_fields(marked));
        self.file.write_at(STOP_RECORD_OFFSET, &record)?;
        self.sync_data()
    }

    fn list_fields(&self, marked: MarkedPosition) -> [u64; 6] {
        let MarkedPosition { log_id, position, fork_position, writer_hashes } = marked;
        let (high, low) = ((self.boot_hash >> 64) as u64, self.boot_hash as u64);
        [position, high, low, log_id, fork_position, writer_hashes]
    }

    /// Makes the last write durable, for a file in this format that must survive a reboot.
    pub fn sync_data(&mut self) -> Result<()> {
        self.file.sync_data()
    }
}

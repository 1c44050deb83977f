//! The file operations that storage needs, on one flat directory.

mod memory;
mod memory_inode;
mod os;
mod sync_delay;

pub use memory::{MemoryFile, MemoryFileSystem, ReadFault};
pub use os::{OsFile, OsFileSystem};
pub use sync_delay::SyncDelay;

use crate::error::Result;

/// How an open file uses the page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caching {
    /// Reads and writes of any size go through the cache.
    Buffered,
    /// Only writes of whole sectors, which bypass the cache where the platform allows.
    Direct,
}

/// A directory. Creating, renaming and removing are durable only after [`Self::sync_directory`].
pub trait FileSystem: Clone + Send + 'static {
    /// An open file.
    type File: FileHandle;

    /// The unit that a torn write can destroy, at least 64 bytes. Log sizes are multiples of it.
    const SECTOR_SIZE: usize;

    /// Returns the names of all files, sorted.
    fn list_files(&self) -> Result<Vec<String>>;

    /// Opens an existing file.
    fn open_file(&self, name: &str, caching: Caching) -> Result<Self::File>;

    /// Opens a file, and creates it if it is missing. Existing content stays.
    fn create_file(&self, name: &str, caching: Caching) -> Result<Self::File>;

    /// Renames a file, atomically replacing `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()>;

    /// Removes a file if it exists. Open handles stay usable.
    fn remove_file(&self, name: &str) -> Result<()>;

    /// Makes all earlier changes to the set of names durable.
    fn sync_directory(&self) -> Result<()>;

    /// Returns a number that clients cannot predict, so that no stored value can pose as a frame.
    fn generate_salt(&self) -> u64;

    /// Repeats `operation` until it no longer fails for lack of space. It must be idempotent, and must not sync: a failed
    /// sync may have dropped earlier writes. By default it runs once, for a file system on which waiting frees no space.
    fn retry_while_full<T>(mut operation: impl FnMut() -> Result<T>) -> Result<T> {
        operation()
    }

    /// Returns how many threads a recovery may use. With one, its file operations have a fixed order.
    fn get_reader_count(&self) -> usize {
        1
    }
}

/// An open file. Writes are durable only after [`Self::sync_data`].
pub trait FileHandle: Send + 'static {
    /// Returns the name for error messages.
    fn get_name(&self) -> &str;

    /// Returns the size in bytes.
    fn get_size(&self) -> Result<u64>;

    /// Fills `buffer` from `offset`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()>;

    /// Writes all of `bytes` at `offset`, extending the file if necessary.
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> Result<()>;

    /// Makes the content and the size durable.
    fn sync_data(&mut self) -> Result<()>;

    /// Drops the file's clean pages from the page cache, so that the next read reaches the device.
    fn drop_cached_pages(&self) {}
}

/// Appends zeros to `bytes` up to a whole number of sectors.
pub(crate) fn pad_to_sector<F: FileSystem>(bytes: &mut Vec<u8>) {
    bytes.resize(bytes.len().next_multiple_of(F::SECTOR_SIZE), 0);
}

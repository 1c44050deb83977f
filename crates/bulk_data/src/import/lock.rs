//! Keeps two running imports from sharing a checkpoint. Each would write the later blocks with request IDs of its own.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Another process holds the lock.
pub(super) struct LockConflict;

/// An exclusive lock, which ends when it is dropped or its process exits.
pub(super) struct ImportLock {
    _file: File,
    /// The path of a file that exists only for the lock.
    temporary_path: Option<PathBuf>,
}

impl ImportLock {
    /// Locks the existing file at `path`. Returns `None` if it cannot be opened, or its file system has no locks.
    pub fn lock_input(path: &Path) -> Result<Option<Self>, LockConflict> {
        let Ok(file) = File::open(path) else { return Ok(None) };
        Ok(lock_file(&file)?.then_some(Self { _file: file, temporary_path: None }))
    }

    /// Like [`Self::lock_input`], for a file that is created at `path` and removed with the lock.
    pub fn create_file(path: PathBuf) -> Result<Option<Self>, LockConflict> {
        // The file of another user can only be read.
        let Ok(file) = File::create(&path).or_else(|_| File::open(&path)) else { return Ok(None) };
        let is_locked = lock_file(&file)?;
        // The previous holder may have removed the file since it was opened.
        if file.metadata().is_ok_and(|metadata| metadata.nlink() == 0) {
            return Err(LockConflict);
        }
        let lock = Self { _file: file, temporary_path: Some(path) };
        Ok(is_locked.then_some(lock))
    }
}

impl Drop for ImportLock {
    fn drop(&mut self) {
        // A file that stays is used again.
        _ = self.temporary_path.as_ref().map(fs::remove_file);
    }
}

/// Returns whether the file system has locks.
fn lock_file(file: &File) -> Result<bool, LockConflict> {
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => Err(LockConflict),
        result => Ok(result.is_ok()),
    }
}

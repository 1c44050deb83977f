//! The directory of a new backup, which only one command may write.

use std::fs::TryLockError;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use super::location::accept_absence;
use super::manifest::MANIFEST_FILE_NAME;
use super::range_file::FILE_EXTENSION;
use crate::{Error, Result};

pub(super) const CLAIM_FILE_NAME: &str = "unfinished";
/// The content of a claim whose writer has locked it. Release 0.4.0 takes no lock, and leaves the file empty.
const LOCKED_CLAIM_CONTENT: &[u8] = b"locked\n";
/// Of a directory that [`remove_abandoned_backup`] is removing.
pub(super) const ABANDONED_EXTENSION: &str = "abandoned";
pub(super) const NOT_EMPTY_MESSAGE: &str = "the directory is not empty";
pub(super) const CLAIMED_MESSAGE: &str =
    "the directory is not empty: another backup is writing to it, or was interrupted";

/// The exclusive use of an empty directory, until it is dropped. Without a manifest, the range files are then removed.
///
/// A file stands for it, because locks do not work on every shared volume. Its lock shows that the writer still runs.
pub(super) struct DirectoryClaim {
    directory: PathBuf,
    /// The directories that were absent, from the innermost on.
    created_directories: Vec<PathBuf>,
    /// `None` only during the drop.
    locked_file: Option<fs_err::File>,
    /// Whether the directory was empty, so that all its files are this writer's.
    owns_files: bool,
}

/// Creates `directory` and its absent ancestors, and syncs their entries. A series removes its old chains after a backup
/// into new directories, which a power loss must not undo. Returns those directories.
fn create_synced_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    let absent = Vec::from_iter(
        directory.ancestors().take_while(|path| !path.as_os_str().is_empty() && !path.exists()),
    );
    fs_err::create_dir_all(directory)?;
    for path in &absent {
        fs_err::File::open(path.join(".."))?.sync_all()?;
    }
    Ok(absent.into_iter().map(Path::to_owned).collect())
}

impl DirectoryClaim {
    /// Claims `directory`, which must be empty or absent.
    pub fn create(directory: &Path) -> Result<Self> {
        let create_error = |message: &str| Error::InvalidBackup {
            path: directory.into(),
            message: message.into(),
        };
        let created_directories = create_synced_directory(directory)?;
        let file = match fs_err::File::create_new(directory.join(CLAIM_FILE_NAME)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                return Err(create_error(CLAIMED_MESSAGE));
            }
            file => file?,
        };
        // On a volume without locks, no backup counts as abandoned.
        let is_locked = file.file().try_lock().is_ok();
        let mut claim = Self {
            directory: directory.into(),
            created_directories,
            locked_file: Some(file),
            owns_files: false,
        };
        // Only now, because another backup can start and finish between an earlier check and the claim.
        for entry in fs_err::read_dir(directory)? {
            if entry?.file_name() != CLAIM_FILE_NAME {
                return Err(create_error(NOT_EMPTY_MESSAGE));
            }
        }
        claim.owns_files = true;
        if let Some(file) = claim.locked_file.as_mut().filter(|_| is_locked) {
            file.write_all(LOCKED_CLAIM_CONTENT)?;
            file.sync_all()?;
        }
        Ok(claim)
    }

    /// Removes the claim, and before it the files of a writer that has failed.
    fn release_directory(&mut self) -> Result<()> {
        let has_failed =
            self.owns_files && !self.directory.join(MANIFEST_FILE_NAME).try_exists()?;
        if has_failed {
            for entry in fs_err::read_dir(&self.directory)? {
                let entry = entry?;
                if entry.file_name().to_string_lossy().ends_with(FILE_EXTENSION) {
                    fs_err::remove_file(entry.path())?;
                }
            }
        }
        // NFS keeps an open file under another name.
        self.locked_file = None;
        fs_err::remove_file(self.directory.join(CLAIM_FILE_NAME))?;
        if has_failed {
            self.created_directories.iter().try_for_each(fs_err::remove_dir)?;
        }
        Ok(())
    }
}

impl Drop for DirectoryClaim {
    fn drop(&mut self) {
        // A file that stays harms no restore.
        _ = self.release_directory();
    }
}

/// Returns whether the writer of the unfinished backup in `directory` still runs, or `None` if no lock shows that.
pub(super) fn probe_writer(directory: &Path) -> Option<bool> {
    let claim = fs_err::File::open(directory.join(CLAIM_FILE_NAME)).ok()?;
    // A probe before the writer's lock would make that fail.
    if claim.metadata().ok()?.len() == 0 {
        return None;
    }
    match claim.file().try_lock_shared() {
        Ok(()) => Some(false),
        Err(TryLockError::WouldBlock) => Some(true),
        Err(TryLockError::Error(_)) => None,
    }
}

/// Removes the unfinished backup in `directory` if its writer has died, and returns whether it did.
///
/// A volume may keep separate locks for each machine, and then the writer can still run. The rename makes it fail,
/// instead of saving the manifest of removed files.
pub(super) fn remove_abandoned_backup(directory: &Path) -> Result<bool> {
    // The backup of another user stays.
    if fs_err::OpenOptions::new().write(true).open(directory.join(CLAIM_FILE_NAME)).is_err()
        || probe_writer(directory) != Some(false)
        || directory.join(MANIFEST_FILE_NAME).try_exists()?
    {
        return Ok(false);
    }
    let renamed = directory.with_added_extension(ABANDONED_EXTENSION);
    if accept_absence(fs_err::rename(directory, &renamed))?.is_none() {
        return Ok(false);
    }
    finish_removal(&renamed)
}

/// Removes the directory that [`remove_abandoned_backup`] has `renamed`, and returns whether it did. If the writer has
/// finished just before the rename, it restores the name.
pub(super) fn finish_removal(renamed: &Path) -> Result<bool> {
    let is_finished = renamed.join(MANIFEST_FILE_NAME).try_exists()?;
    accept_absence(match is_finished {
        true => fs_err::rename(renamed, renamed.with_extension("")),
        false => fs_err::remove_dir_all(renamed),
    })?;
    Ok(!is_finished)
}

//! The directory of a new backup, which only one command may write.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use crate::{Error, Result};

pub(super) const CLAIM_FILE_NAME: &str = "unfinished";
pub(super) const NOT_EMPTY_MESSAGE: &str = "the directory is not empty";
pub(super) const CLAIMED_MESSAGE: &str =
    "the directory is not empty: another backup is writing to it, or was interrupted";

/// The exclusive use of an empty directory, until it is dropped. A file stands for it, because locks do not work on every
/// shared volume.
pub(super) struct DirectoryClaim {
    path: PathBuf,
}

/// Creates `directory` and its absent ancestors, and syncs their entries. A series removes its old chains after a backup
/// into new directories, which a power loss must not undo.
fn create_synced_directory(directory: &Path) -> Result<()> {
    let absent = Vec::from_iter(
        directory.ancestors().take_while(|path| !path.as_os_str().is_empty() && !path.exists()),
    );
    fs_err::create_dir_all(directory)?;
    for path in absent {
        fs_err::File::open(path.join(".."))?.sync_all()?;
    }
    Ok(())
}

impl DirectoryClaim {
    /// Claims `directory`, which must be empty or absent.
    pub fn create(directory: &Path) -> Result<Self> {
        let create_error = |message: &str| Error::InvalidBackup {
            path: directory.into(),
            message: message.into(),
        };
        create_synced_directory(directory)?;
        let path = directory.join(CLAIM_FILE_NAME);
        let claim = match fs_err::File::create_new(&path) {
            Ok(_) => Self { path },
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                return Err(create_error(CLAIMED_MESSAGE));
            }
            Err(error) => return Err(error.into()),
        };
        // Only now, because another backup can start and finish between an earlier check and the claim.
        for entry in fs_err::read_dir(directory)? {
            if entry?.file_name() != CLAIM_FILE_NAME {
                return Err(create_error(NOT_EMPTY_MESSAGE));
            }
        }
        Ok(claim)
    }
}

impl Drop for DirectoryClaim {
    fn drop(&mut self) {
        // A file that stays harms no restore.
        _ = fs_err::remove_file(&self.path);
    }
}

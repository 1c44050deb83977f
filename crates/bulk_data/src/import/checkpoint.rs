//! The file that records how far an import has come.

use std::io;
use std::path::{Path, PathBuf};

use fs_err as fs;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ImportOptions;
use super::lock::ImportLock;
use crate::{Error, Result};

/// A checkpoint applies only to a run with an equal identity.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ImportIdentity {
    pub cluster_id: u64,
    pub content_hash: String,
    pub overwrites: bool,
}

/// The records that follow the finished ones. Any of them may have been written.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StartedBlock {
    pub record_count: usize,
    /// The ID of all of their puts, as the scope of an ID is the key.
    pub request_id: String,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ImportPosition {
    /// The count of leading records that have results.
    pub finished_count: u64,
    /// Absent from a checkpoint of release 0.2.0 or earlier.
    pub started_block: Option<StartedBlock>,
}

#[derive(Serialize, Deserialize)]
struct Content {
    identity: ImportIdentity,
    #[serde(flatten)]
    position: ImportPosition,
    checksum: Option<u64>,
}

impl Content {
    /// Returns `None` for the earlier format, which has no checksum.
    fn compute_checksum(&self) -> Option<u64> {
        let fields = serde_json::to_vec(&(&self.identity, &self.position));
        let checksum = xxh3_64(&fields.expect("the content has only JSON types"));
        self.position.started_block.as_ref().map(|_| checksum)
    }
}

pub(super) struct Checkpoint {
    /// The possible paths, the preferred one first. Only one remains once a position is loaded or saved.
    paths: Vec<PathBuf>,
    identity: ImportIdentity,
    locks: Vec<ImportLock>,
}

impl Checkpoint {
    /// Fails if the same import is running. The lock of the file at `input_path` stands for `options.checkpoint_path`, and
    /// one in the state directory for the `identity`.
    pub fn open(
        input_path: &Path,
        options: &ImportOptions,
        identity: ImportIdentity,
    ) -> Result<Self> {
        let ImportIdentity { cluster_id, content_hash, overwrites } = &identity;
        let mode = if *overwrites { "overwrite" } else { "keep" };
        let name = format!("import-{cluster_id}-{content_hash}-{mode}.progress");
        let state_path = options.state_directory.as_ref().map(|directory| directory.join(name));
        let mut checkpoint = Self { paths: Vec::new(), identity, locks: Vec::new() };
        if let Some(path) = &options.checkpoint_path {
            let lock = ImportLock::lock_input(input_path);
            let own = &checkpoint.identity;
            // This import supersedes one of the file's earlier content, whose finished records it may overwrite.
            let is_current = |Content { identity, .. }: &Content| {
                identity.cluster_id != own.cluster_id || identity.content_hash == own.content_hash
            };
            let is_own =
                read_content(path)?.filter(is_current).map(|content| content.identity == *own);
            match (lock, is_own) {
                (Ok(lock), None | Some(true)) => {
                    checkpoint.locks.extend(lock);
                    checkpoint.paths.push(path.clone());
                }
                (Err(_), Some(true)) => return Err(create_running_error()),
                // `path` belongs to a running or interrupted import with another identity.
                (Err(_), None) | (_, Some(false)) => {}
            }
        }
        if let Some(path) = state_path {
            let lock = ImportLock::create_file(path.with_extension("lock"));
            checkpoint.locks.extend(lock.map_err(|_| create_running_error())?);
            checkpoint.paths.push(path);
        }
        Ok(checkpoint)
    }

    /// Returns the path that is in use, or else the preferred one.
    pub fn find_path(&self) -> Option<&Path> {
        self.paths.first().map(PathBuf::as_path)
    }

    /// Returns the position in the first file that has this import's identity.
    pub fn load_position(&mut self) -> Result<Option<ImportPosition>> {
        for path in self.paths.clone() {
            if let Some(content) = read_content(&path)?.filter(|c| c.identity == self.identity) {
                self.paths = vec![path];
                return Ok(Some(content.position));
            }
        }
        Ok(None)
    }

    /// Creates the file at the first writable path. Call it before the import's first write.
    pub fn create_file(&mut self, position: ImportPosition) -> Result<()> {
        let mut causes = String::new();
        while !self.paths.is_empty() {
            let Err(error) = self.save(position.clone()) else {
                self.paths.truncate(1);
                return Ok(());
            };
            causes += &format!("{error}; ");
            // The file exists if only the sync of its directory has failed.
            _ = self.remove_file();
            self.paths.remove(0);
        }
        Err(Error::Precondition(format!(
            "{causes}an import needs a checkpoint file, so set XDG_STATE_HOME to a writable directory"
        )))
    }

    /// Replaces the loaded or created file atomically and durably.
    pub fn save(&self, position: ImportPosition) -> Result<()> {
        let mut content = Content { identity: self.identity.clone(), position, checksum: None };
        content.checksum = content.compute_checksum();
        let text = serde_json::to_vec(&content).expect("the content has only JSON types");
        Ok(epochkv_storage::replace_file(&self.paths[0], &text)?)
    }

    pub fn remove_file(&self) -> Result<()> {
        match self.find_path().map_or(Ok(()), fs::remove_file) {
            Err(error) if !is_absent(&error) => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// Returns `None` for a missing file. An unreadable one is an error, because starting again would repeat writes.
fn read_content(path: &Path) -> Result<Option<Content>> {
    let text = match fs::read(path) {
        Err(error) if is_absent(&error) => return Ok(None),
        text => text?,
    };
    let content = serde_json::from_slice::<Content>(&text).ok();
    let Some(content) = content.filter(|c| c.checksum == c.compute_checksum()) else {
        let path = path.display();
        let message = format!("{path} is damaged; delete it to import every record again");
        return Err(io::Error::other(message).into());
    };
    Ok(Some(content))
}

fn create_running_error() -> Error {
    let message =
        "another process is running this import, or is suspended in it; wait for it or end it";
    Error::Precondition(message.into())
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename)
}

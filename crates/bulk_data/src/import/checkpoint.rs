//! The file that records how far an import has come.

use std::io;
use std::path::PathBuf;

use fs_err as fs;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;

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
    path: PathBuf,
    identity: ImportIdentity,
}

impl Checkpoint {
    pub fn new(path: PathBuf, identity: ImportIdentity) -> Self {
        Self { path, identity }
    }

    /// Returns `None` for a missing or foreign file. An unreadable one is an error, because
    /// starting again would repeat writes.
    pub fn load_position(&self) -> Result<Option<ImportPosition>> {
        let text = match fs::read(&self.path) {
            Err(error) if is_absent(&error) => return Ok(None),
            text => text?,
        };
        let content = serde_json::from_slice::<Content>(&text).ok();
        let Some(content) = content.filter(|c| c.checksum == c.compute_checksum()) else {
            let path = self.path.display();
            let message = format!("{path} is damaged; delete it to import every record again");
            return Err(io::Error::other(message).into());
        };
        Ok((content.identity == self.identity).then_some(content.position))
    }

    /// Replaces the file atomically and durably.
    pub fn save(&self, position: ImportPosition) -> Result<()> {
        let mut content = Content { identity: self.identity.clone(), position, checksum: None };
        content.checksum = content.compute_checksum();
        let text = serde_json::to_vec(&content).expect("the content has only JSON types");
        Ok(epochkv_storage::replace_file(&self.path, &text)?)
    }

    pub fn remove_file(&self) -> Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if !is_absent(&error) => Err(error.into()),
            _ => Ok(()),
        }
    }
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename)
}

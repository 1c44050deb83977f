//! The file that records how far an import has come.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use epochkv_client::Client;
use fs_err as fs;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::ImportOptions;
use super::input_path::{hash_directory_entry, identify_input_path};
use super::lock::ImportLock;
use crate::receipts::{RECEIPT_LIFETIME_DAYS, ReceiptStatus, Receipts};
use crate::{Error, Result};

/// The extension of an empty file beside a checkpoint, which says that another import may have replaced its finished records.
/// It is a separate file because the checkpoint's import may still run.
const CONFLICT_EXTENSION: &str = "conflict";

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
    /// The later records that a block with an expired request ID has finished. No further block includes them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub finished_indexes: BTreeSet<u64>,
    /// Empty before the first block, and in a checkpoint of release 0.3.0 or earlier.
    #[serde(default, skip_serializing_if = "Receipts::is_empty")]
    pub receipts: Receipts,
    /// `None` before the first block.
    pub started_block: Option<StartedBlock>,
}

#[derive(Serialize, Deserialize)]
struct Content {
    identity: ImportIdentity,
    #[serde(flatten)]
    position: ImportPosition,
    checksum: Option<u64>,
    /// A hash of [`identify_input_path`]. Absent for a pipe or a file descriptor, and from the checkpoints of earlier releases.
    path_hash: Option<u64>,
    /// The result of [`hash_directory_entry`] for that path.
    entry_hash: Option<u64>,
    /// Distinguishes the cluster from a later copy, which has its ID and all receipts. Absent up to release 0.2.0.
    cluster_name: Option<String>,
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
    /// The possible path in the state directory.
    state_path: Option<PathBuf>,
    identity: ImportIdentity,
    cluster_name: Option<String>,
    former_cluster_name: Option<String>,
    path_hash: Option<u64>,
    entry_hash: Option<u64>,
    /// The checkpoints of interrupted imports of the input's earlier content or mode, whose finished records this one may overwrite.
    superseded: Vec<(PathBuf, Content)>,
    locks: Vec<ImportLock>,
}

impl Checkpoint {
    /// Fails if the same import is running. The locks of the file at `input_path` and of one beside it stand for
    /// `options.checkpoint_path`, and one in the state directory for the `identity`.
    pub fn open(
        input_path: &Path,
        options: &ImportOptions,
        identity: ImportIdentity,
        cluster_name: Option<String>,
    ) -> Result<Self> {
        let ImportIdentity { cluster_id, content_hash, overwrites } = &identity;
        let mode = if *overwrites { "overwrite" } else { "keep" };
        let name = format!("import-{cluster_id}-{content_hash}-{mode}.progress");
        let state_path = options.state_directory.as_ref().map(|directory| directory.join(name));
        let entry = options.checkpoint_path.as_ref().and_then(|_| identify_input_path(input_path));
        let entry_hash = entry.as_deref().and_then(hash_directory_entry);
        let path_hash = entry.map(|path| xxh3_64(path.as_os_str().as_encoded_bytes()));
        let (paths, superseded, locks) = Default::default();
        let mut checkpoint = Self {
            paths,
            state_path,
            identity,
            cluster_name,
            former_cluster_name: options.former_cluster_name.clone(),
            path_hash,
            entry_hash,
            superseded,
            locks,
        };
        if let Some(path) = options.checkpoint_path.as_ref().filter(|_| path_hash.is_some()) {
            // A rename gives `input_path` to another file, whose lock is free.
            let locks = ImportLock::create_file(path.with_extension("progress.lock"))
                .and_then(|lock| Ok([lock, ImportLock::lock_input(input_path)?]));
            let content = read_content(path)?;
            let is_own =
                content.as_ref().is_some_and(|content| content.identity == checkpoint.identity);
            match locks {
                Ok(locks)
                    if is_own
                        || content
                            .as_ref()
                            .is_none_or(|content| checkpoint.supersedes(content)) =>
                {
                    checkpoint.locks.extend(locks.into_iter().flatten());
                    checkpoint.paths.push(path.clone());
                    let superseded = content.filter(|_| !is_own);
                    checkpoint.superseded.extend(superseded.map(|content| (path.clone(), content)));
                }
                Err(_) if is_own => return Err(create_running_error()),
                // `path` belongs to a running or interrupted import with another identity.
                _ => {}
            }
        }
        if let Some(path) = checkpoint.state_path.clone() {
            let lock = ImportLock::create_file(path.with_extension("lock"));
            checkpoint.locks.extend(lock.map_err(|_| create_running_error())?);
            checkpoint.paths.push(path);
        }
        options
            .state_directory
            .iter()
            .for_each(|directory| checkpoint.add_superseded_files(directory));
        Ok(checkpoint)
    }

    /// An overwriting import also does all the work of one that keeps existing values. The reverse leaves work to resume.
    fn supersedes(&self, content: &Content) -> bool {
        let identity = &content.identity;
        identity.cluster_id == self.identity.cluster_id
            && (identity.content_hash != self.identity.content_hash
                || (self.identity.overwrites && !identity.overwrites))
    }

    /// Locks and lists the checkpoints in `state_directory` that this import supersedes, unless their import still runs.
    fn add_superseded_files(&mut self, state_directory: &Path) {
        for path in list_checkpoint_paths(state_directory) {
            let read_superseded = || {
                let content = read_content(&path).ok()??;
                let has_same_path = (self.path_hash.is_some()
                    && content.path_hash == self.path_hash)
                    || (self.entry_hash.is_some() && content.entry_hash == self.entry_hash);
                let has_same_records = content.identity.content_hash == self.identity.content_hash;
                ((has_same_path || has_same_records) && self.supersedes(&content))
                    .then_some(content)
            };
            // The file can change until it is locked.
            if read_superseded().is_some()
                && let Ok(lock) = ImportLock::create_file(path.with_extension("lock"))
                && let Some(content) = read_superseded()
            {
                self.locks.extend(lock);
                self.superseded.push((path, content));
            }
        }
    }

    /// Marks the cluster's checkpoints that overwrite with other records and have no input path. It is unknown whether
    /// this import supersedes them. One that keeps existing values would not replace this import's after a restart either.
    pub fn mark_conflicts(&self) -> Result<()> {
        let state_directory = self.state_path.as_deref().and_then(Path::parent);
        for path in state_directory.into_iter().flat_map(list_checkpoint_paths) {
            let conflict_path = path.with_extension(CONFLICT_EXTENSION);
            if !conflict_path.exists()
                && let Ok(Some(content)) = read_content(&path)
                && content.path_hash.is_none()
                && content.identity.overwrites
                && self.supersedes(&content)
            {
                epochkv_storage::replace_file(&conflict_path, &[])?;
            }
        }
        Ok(())
    }

    /// Returns the path that marks a conflict of the checkpoint at `path`, if that is in the state directory.
    fn find_conflict_path(&self, path: &Path) -> Option<PathBuf> {
        (self.state_path.as_deref() == Some(path)).then(|| path.with_extension(CONFLICT_EXTENSION))
    }

    fn remove_conflict_file(&self) {
        // A file that stays only makes a resumed import stop.
        _ = self.find_path().and_then(|path| self.find_conflict_path(path)).map(fs::remove_file);
    }

    /// Returns the path that is in use, or else the preferred one.
    pub fn find_path(&self) -> Option<&Path> {
        self.paths.first().map(PathBuf::as_path)
    }

    /// Excludes from `superseded` the checkpoints whose receipts the cluster of `client` lacks. They may belong to a copy
    /// of it, and can never resume in this one. Fails if a resumable one has another `cluster_name`.
    pub async fn keep_files_of_other_clusters(&mut self, client: &Client) -> Result<()> {
        for (path, content) in std::mem::take(&mut self.superseded) {
            match content.position.receipts.fetch_status(client).await? {
                ReceiptStatus::Missing => self.paths.retain(|other| *other != path),
                ReceiptStatus::Expired => self.superseded.push((path, content)),
                ReceiptStatus::Present => {
                    self.check_cluster_name(&path, &content)?;
                    self.superseded.push((path, content));
                }
            }
        }
        Ok(())
    }

    /// Fails if `content` may belong to a copy of this cluster. Once this import has removed `path`, a rerun there would
    /// repeat its writes.
    fn check_cluster_name(&self, path: &Path, content: &Content) -> Result<()> {
        let is_own =
            [&self.cluster_name, &self.former_cluster_name].contains(&&content.cluster_name);
        match &content.cluster_name {
            Some(name) if !is_own => Err(Error::Precondition(format!(
                "{} belongs to an interrupted import into cluster_name {name:?}, but the endpoints \
                 report {:?}; if one is a copy of the other, finish that import first; if the \
                 cluster was renamed, pass --renamed-from {name:?}",
                path.display(),
                self.cluster_name.as_deref().unwrap_or_default()
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the position in the first file that has this import's identity. Fails if it has a conflict or another
    /// `cluster_name`, or unless the cluster of `client` has its receipts.
    pub async fn load_position(&mut self, client: &Client) -> Result<Option<ImportPosition>> {
        for path in self.paths.clone() {
            if let Some(content) = read_content(&path)?.filter(|c| c.identity == self.identity) {
                check_receipts(&path, &content.position.receipts, client).await?;
                self.check_cluster_name(&path, &content)?;
                if let Some(conflict_path) = self.find_conflict_path(&path)
                    && conflict_path.try_exists()?
                {
                    return Err(create_conflict_error(&path, &conflict_path));
                }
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
            self.remove_conflict_file();
            let Err(error) = self.save(position.clone()) else {
                self.paths.truncate(1);
                self.remove_superseded_files();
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

    /// Call it before this run's first write, once the file is loaded or created.
    pub fn remove_superseded_files(&self) {
        for (path, _) in self.superseded.iter().filter(|(path, _)| *path != self.paths[0]) {
            // This import does not depend on the removal, which fails in a read-only directory.
            _ = fs::remove_file(path);
        }
    }

    /// Replaces the loaded or created file atomically and durably.
    pub fn save(&self, position: ImportPosition) -> Result<()> {
        let (identity, path_hash, entry_hash, cluster_name) =
            (self.identity.clone(), self.path_hash, self.entry_hash, self.cluster_name.clone());
        let mut content =
            Content { identity, position, checksum: None, path_hash, entry_hash, cluster_name };
        content.checksum = content.compute_checksum();
        write_content(&self.paths[0], &content)
    }

    /// Restores the superseded checkpoints that are missing. Call it after [`Self::remove_file`], if no record was written.
    pub fn restore_superseded_files(&self) -> Result<()> {
        let mut missing = self.superseded.iter().filter(|(path, _)| !path.exists());
        missing.try_for_each(|(path, content)| write_content(path, content))
    }

    /// Removes the file, unless it is another import's.
    pub fn remove_file(&self) -> Result<()> {
        let is_foreign = |path: &&Path| matches!(read_content(path), Ok(Some(content)) if content.identity != self.identity);
        match self.find_path().filter(|path| !is_foreign(path)).map_or(Ok(()), fs::remove_file) {
            Err(error) if !is_absent(&error) => Err(error.into()),
            _ => {
                self.remove_conflict_file();
                Ok(())
            }
        }
    }
}

/// An interrupted import of the same records and mode into another cluster.
pub(super) struct ForeignImport {
    pub path: PathBuf,
    pub cluster_id: u64,
    pub cluster_name: Option<String>,
}

/// Returns the imports that differ from `identity` only in their cluster, unless `identity` has a checkpoint itself.
pub(super) fn list_foreign_imports(
    options: &ImportOptions,
    identity: &ImportIdentity,
) -> Vec<ForeignImport> {
    let state_paths =
        options.state_directory.iter().flat_map(|directory| list_checkpoint_paths(directory));
    let read_import = |path: PathBuf| {
        let Content { identity: other, cluster_name, .. } = read_content(&path).ok()??;
        (other.content_hash == identity.content_hash && other.overwrites == identity.overwrites)
            .then_some(ForeignImport { path, cluster_id: other.cluster_id, cluster_name })
    };
    let imports = Vec::from_iter(
        options.checkpoint_path.iter().cloned().chain(state_paths).filter_map(read_import),
    );
    if imports.iter().any(|import| import.cluster_id == identity.cluster_id) {
        Vec::new()
    } else {
        imports
    }
}

fn list_checkpoint_paths(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|name| name == "progress"))
}

fn write_content(path: &Path, content: &Content) -> Result<()> {
    let text = serde_json::to_vec(content).expect("the content has only JSON types");
    Ok(epochkv_storage::replace_file(path, &text)?)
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

fn create_conflict_error(path: &Path, conflict_path: &Path) -> Error {
    Error::Precondition(format!(
        "an import of these records was interrupted, and another import may have replaced the \
         values that it wrote; delete {} to import every record again, or delete {} to resume \
         after the written records",
        path.display(),
        conflict_path.display()
    ))
}

/// Fails unless the checkpoint at `path` has `receipts`, and the cluster of `client` has all of them.
async fn check_receipts(path: &Path, receipts: &Receipts, client: &Client) -> Result<()> {
    let cause = match receipts.fetch_status(client).await? {
        _ if receipts.is_empty() => {
            "it has no receipt, because release 0.3.0 or earlier wrote it; finish the import with \
             that release, or"
        }
        ReceiptStatus::Present => return Ok(()),
        ReceiptStatus::Expired => &format!(
            "a receipt of its writes is over {RECEIPT_LIFETIME_DAYS} days old, or was removed with \
             `request-id remove`;"
        ),
        ReceiptStatus::Missing => {
            "a receipt of its writes is missing, so the cluster has lost writes, or is not the \
             copy of the cluster that it wrote to; finish the import in that copy, or"
        }
    };
    Err(Error::Precondition(format!(
        "cannot resume the interrupted import: {cause} delete {} to import every record again, \
         which can undo later writes and deletes of these keys",
        path.display()
    )))
}

fn create_running_error() -> Error {
    let message =
        "another process is running this import, or is suspended in it; wait for it or end it";
    Error::Precondition(message.into())
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename)
}

//! The operating system's file system.

use std::fs::{self, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rustix::fs::{AtFlags, Dir, Mode, OFlags};
use rustix::io::{Errno, retry_on_intr};

use super::{Caching, FileHandle, FileSystem, SyncDelay};
use crate::StorageError;
use crate::error::Result;

const SECTOR_SIZE: usize = 4096;
/// The pause before a write that has found no space is repeated.
const SPACE_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Such a write logs an error at every this many failures, which is once per minute.
const FAILURES_PER_MESSAGE: u64 = 1_200;
/// The largest single direct write, and so the largest aligned buffer.
const MAX_DIRECT_WRITE_SIZE: usize = 1 << 20;
/// More threads would wait for the one that reads the log.
const MAX_READER_COUNT: usize = 16;

/// A directory on disk. Clones share its lock.
///
/// Every operation is relative to the directory's descriptor, because a mount or a rename can give its path to another
/// directory, which this process has neither locked nor recovered.
#[derive(Clone, Debug)]
pub struct OsFileSystem {
    path: PathBuf,
    directory: Arc<File>,
    is_writable: bool,
    sync_delay: SyncDelay,
    read_bytes: Arc<AtomicU64>,
}

impl OsFileSystem {
    /// Creates `data_directory` if necessary, and locks it until the last clone is dropped.
    pub fn open(data_directory: impl AsRef<Path>) -> Result<Self> {
        let locked = Self::open_unlocked(data_directory)?.lock_directory(File::try_lock)?;
        sync_ancestors(&locked.path).map_err(|error| convert_error("sync", &locked.path, error))?;
        Ok(locked)
    }

    /// Opens an existing `data_directory` whose files are opened for reading only. No node can lock it meanwhile.
    pub fn open_read_only(data_directory: impl AsRef<Path>) -> Result<Self> {
        let path = data_directory.as_ref();
        let directory = File::open(path).map_err(|error| convert_error("open", path, error))?;
        Self {
            path: path.into(),
            directory: Arc::new(directory),
            is_writable: false,
            sync_delay: Default::default(),
            read_bytes: Arc::default(),
        }
        .lock_directory(File::try_lock_shared)
    }

    fn lock_directory(
        self,
        try_lock: fn(&File) -> std::result::Result<(), TryLockError>,
    ) -> Result<Self> {
        match try_lock(&self.directory) {
            Ok(()) => Ok(self),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked(self.path)),
            Err(TryLockError::Error(error)) => Err(convert_error("lock", &self.path, error)),
        }
    }

    /// Like [`Self::open`] without the lock, for a directory that holds the markers of many nodes.
    pub fn open_unlocked(directory: impl AsRef<Path>) -> Result<Self> {
        let path = directory.as_ref();
        let open_directory = || -> io::Result<Self> {
            let path = std::path::absolute(path)?;
            create_directory(&path)?;
            Ok(Self {
                is_writable: true,
                directory: Arc::new(File::open(&path)?),
                path,
                sync_delay: SyncDelay::default(),
                read_bytes: Arc::default(),
            })
        };
        open_directory().map_err(|error| convert_error("open", path, error))
    }

    /// Makes the syncs of the directory, and of the files opened afterwards, slower by `sync_delay`.
    pub fn with_sync_delay(self, sync_delay: SyncDelay) -> Self {
        Self { sync_delay, ..self }
    }

    /// Returns the size of all reads through this value and its clones.
    pub fn get_read_bytes(&self) -> u64 {
        self.read_bytes.load(Ordering::Relaxed)
    }

    /// Returns an error if the path with which the directory was opened now names another one, or none.
    pub fn check_path(&self) -> Result<()> {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let actual = fs::metadata(&self.path).map(get_identity);
        let is_replaced = match (actual, self.directory.metadata().map(get_identity)) {
            (Ok(actual), Ok(expected)) => actual != expected,
            (Err(error), _) => error.kind() == ErrorKind::NotFound,
            (_, Err(_)) => false,
        };
        if is_replaced { Err(StorageError::DirectoryReplaced(self.path.clone())) } else { Ok(()) }
    }

    fn open_with(&self, name: &str, caching: Caching, may_create: bool) -> Result<OsFile> {
        let path = self.path.join(name);
        let mut flags = OFlags::CLOEXEC;
        flags |= if self.is_writable { OFlags::RDWR } else { OFlags::RDONLY };
        flags.set(OFlags::CREATE, may_create && self.is_writable);
        let open_file =
            || rustix::fs::openat(&self.directory, name, flags, Mode::RUSR | Mode::WUSR);
        let file = retry_on_intr(open_file).map_err(|error| convert_error("open", &path, error))?;
        let file = File::from(file);
        let is_direct = caching == Caching::Direct && enable_direct_io(&file);
        let name = path.display().to_string();
        Ok(OsFile {
            file,
            name,
            aligned_buffer: is_direct.then(Vec::new),
            has_unsynced_write: false,
            sync_delay: self.sync_delay.clone(),
            read_bytes: self.read_bytes.clone(),
        })
    }
}

/// Creates the absolute `path` and its missing ancestors, durably and private to the user.
fn create_directory(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    File::open(parent)?.sync_all()
}

/// Makes the entries that lead to the directory `path` durable, within its file system. Whoever created them may not have
/// synced them. An ancestor that this user cannot read cannot be synced.
fn sync_ancestors(path: &Path) -> io::Result<()> {
    let (path, device) = (path.canonicalize()?, path.metadata()?.dev());
    for ancestor in path.ancestors().skip(1) {
        if ancestor.metadata()?.dev() != device {
            break;
        }
        match File::open(ancestor) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
            directory => directory?.sync_all()?,
        }
    }
    Ok(())
}

/// Returns `false` on a file system without `O_DIRECT`; buffered writes are equally durable.
#[cfg(target_os = "linux")]
fn enable_direct_io(file: &File) -> bool {
    rustix::fs::fcntl_setfl(file, OFlags::DIRECT).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn enable_direct_io(_file: &File) -> bool {
    false
}

fn convert_error(action: &'static str, path: &Path, error: impl Into<io::Error>) -> StorageError {
    StorageError::from_io(action, &path.display().to_string(), error)
}

impl FileSystem for OsFileSystem {
    type File = OsFile;

    const SECTOR_SIZE: usize = SECTOR_SIZE;

    fn list_files(&self) -> Result<Vec<String>> {
        let mut names = Dir::read_from(&self.directory)
            .and_then(|entries| {
                let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
                names.collect::<rustix::io::Result<Vec<String>>>()
            })
            .map_err(|error| convert_error("list", &self.path, error))?;
        names.retain(|name| name != "." && name != "..");
        names.sort();
        Ok(names)
    }

    fn open_file(&self, name: &str, caching: Caching) -> Result<OsFile> {
        self.open_with(name, caching, false)
    }

    fn create_file(&self, name: &str, caching: Caching) -> Result<OsFile> {
        self.open_with(name, caching, true)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()> {
        rustix::fs::renameat(&self.directory, old_name, &self.directory, new_name)
            .map_err(|error| convert_error("rename", &self.path.join(old_name), error))
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        match rustix::fs::unlinkat(&self.directory, name, AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT) => Ok(()),
            Err(error) => Err(convert_error("remove", &self.path.join(name), error)),
        }
    }

    fn sync_directory(&self) -> Result<()> {
        self.sync_delay.wait_for_disk();
        self.directory.sync_all().map_err(|error| convert_error("sync", &self.path, error))
    }

    fn retry_while_full<T>(mut operation: impl FnMut() -> Result<T>) -> Result<T> {
        let mut failure_count = 0;
        loop {
            match operation() {
                Err(error) if error.is_disk_full() => {
                    if failure_count % FAILURES_PER_MESSAGE == 0 {
                        tracing::error!(%error, "the log waits for disk space, and the node cannot vote until then");
                    }
                    failure_count += 1;
                    std::thread::sleep(SPACE_RETRY_INTERVAL);
                }
                result => return result,
            }
        }
    }

    fn get_reader_count(&self) -> usize {
        // A reader waits for the disk for part of its time.
        std::thread::available_parallelism()
            .map_or(1, |count| (2 * count.get()).min(MAX_READER_COUNT))
    }

    fn generate_salt(&self) -> u64 {
        RandomState::new().hash_one(&self.path)
    }
}

/// An open file of an [`OsFileSystem`].
#[derive(Debug)]
pub struct OsFile {
    file: File,
    name: String,
    /// Present if the file has `O_DIRECT`, which requires a sector-aligned source address.
    aligned_buffer: Option<Vec<u8>>,
    has_unsynced_write: bool,
    sync_delay: SyncDelay,
    read_bytes: Arc<AtomicU64>,
}

impl FileHandle for OsFile {
    fn get_name(&self) -> &str {
        &self.name
    }

    fn get_size(&self) -> Result<u64> {
        let size = self.file.metadata().map(|metadata| metadata.len());
        size.map_err(|error| StorageError::from_io("stat", &self.name, error))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let result = self.file.read_exact_at(buffer, offset);
        self.read_bytes.fetch_add(buffer.len() as u64, Ordering::Relaxed);
        result.map_err(|error| StorageError::from_io("read", &self.name, error))
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        if !std::mem::replace(&mut self.has_unsynced_write, true) {
            self.sync_delay.wait_for_disk();
        }
        let result = match &mut self.aligned_buffer {
            Some(buffer) => write_aligned(&self.file, buffer, offset, bytes),
            None => self.file.write_all_at(bytes, offset),
        };
        result.map_err(|error| StorageError::from_io("write", &self.name, error))
    }

    fn sync_data(&mut self) -> Result<()> {
        if !std::mem::take(&mut self.has_unsynced_write) {
            self.sync_delay.wait_for_disk();
        }
        self.file.sync_data().map_err(|error| StorageError::from_io("sync", &self.name, error))
    }

    #[cfg(target_os = "linux")]
    fn drop_cached_pages(&self) {
        // The advice is optional: without it, a read verifies the cached copy.
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

/// Writes `bytes` by way of an aligned part of `buffer`.
fn write_aligned(
    file: &File,
    buffer: &mut Vec<u8>,
    mut offset: u64,
    bytes: &[u8],
) -> io::Result<()> {
    for part in bytes.chunks(MAX_DIRECT_WRITE_SIZE) {
        if buffer.len() < part.len() + SECTOR_SIZE {
            *buffer = vec![0; part.len().next_power_of_two() + SECTOR_SIZE];
        }
        let address = buffer.as_ptr().addr();
        let aligned = &mut buffer[address.next_multiple_of(SECTOR_SIZE) - address..][..part.len()];
        aligned.copy_from_slice(part);
        file.write_all_at(aligned, offset)?;
        offset += part.len() as u64;
    }
    Ok(())
}

//! A read-only view of a data directory, which records what its reads have returned.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use epochkv_storage::{Caching, FileHandle, FileSystem, StorageError};
use xxhash_rust::xxh3::xxh3_64_with_seed;

type Result<T> = std::result::Result<T, StorageError>;

/// A hash of the results of file operations. Their order does not count, because several threads may read.
#[derive(Clone, Debug, Default)]
pub(super) struct ReadDigest(Arc<AtomicU64>);

impl ReadDigest {
    pub fn get_value(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Adds the `content` at `offset` of the file `name`, or `None` for a failure.
    fn add_result(&self, name: &str, offset: u64, content: Option<&[u8]>) {
        let seed = xxh3_64_with_seed(name.as_bytes(), offset);
        self.0.fetch_add(content.map_or(seed, |bytes| xxh3_64_with_seed(bytes, seed)), Relaxed);
    }
}

/// What a name of a [`DirectoryView`] stands for.
#[derive(Clone, Debug)]
pub(super) enum ViewEntry {
    /// The directory's file with this name.
    File(String),
    /// A file that must not be used, for this reason. Each read of it fails as damage.
    Rejected(String),
}

/// The files of a directory under chosen names. A file that the device cannot open counts as damaged, like one that it
/// cannot read.
#[derive(Clone)]
pub(super) struct DirectoryView<F> {
    data: F,
    entries: Arc<BTreeMap<String, ViewEntry>>,
    digest: ReadDigest,
}

impl<F: FileSystem> DirectoryView<F> {
    /// Shows each file of `data` under its own name.
    pub fn open(data: &F, digest: &ReadDigest) -> Result<Self> {
        let mut entries = BTreeMap::new();
        for name in data.list_files()? {
            digest.add_result(&name, u64::MAX, None);
            entries.insert(name.clone(), ViewEntry::File(name));
        }
        Ok(Self { data: data.clone(), entries: Arc::new(entries), digest: digest.clone() })
    }

    /// Returns the entries of this view. A change does not affect its clones.
    pub fn get_entries_mut(&mut self) -> &mut BTreeMap<String, ViewEntry> {
        Arc::make_mut(&mut self.entries)
    }

    /// Returns the file `name` with its size, or the reason why it is damaged.
    fn open_source(&self, name: &str) -> Result<Source<F::File>> {
        let file = self.data.open_file(name, Caching::Buffered);
        let source = file.and_then(|file| Ok((file.get_size()?, file)));
        let size = source.as_ref().ok().map(|(size, _)| size.to_le_bytes());
        self.digest.add_result(name, u64::MAX, size.as_ref().map(|size| &size[..]));
        match source {
            Err(StorageError::Io { file, error, .. }) => {
                let reason = format!("it cannot be opened: {error}");
                let error = StorageError::Io { action: "read", file, error };
                if error.is_damage() { Ok(Err(reason)) } else { Err(error) }
            }
            source => source.map(Ok),
        }
    }
}

fn create_io_error(action: &'static str, name: &str, kind: ErrorKind) -> StorageError {
    StorageError::Io { action, file: name.into(), error: kind.into() }
}

fn refuse_change<T>(name: &str) -> Result<T> {
    Err(create_io_error("change", name, ErrorKind::ReadOnlyFilesystem))
}

impl<F: FileSystem> FileSystem for DirectoryView<F> {
    type File = ViewFile<F>;

    const SECTOR_SIZE: usize = F::SECTOR_SIZE;

    fn list_files(&self) -> Result<Vec<String>> {
        Ok(self.entries.keys().cloned().collect())
    }

    fn open_file(&self, name: &str, _: Caching) -> Result<Self::File> {
        let (name, source) = match self.entries.get(name) {
            Some(ViewEntry::File(name)) => (name.as_str(), self.open_source(name)?),
            Some(ViewEntry::Rejected(reason)) => (name, Err(reason.clone())),
            None => return Err(create_io_error("open", name, ErrorKind::NotFound)),
        };
        Ok(ViewFile { name: name.into(), source, digest: self.digest.clone() })
    }

    fn create_file(&self, name: &str, _: Caching) -> Result<Self::File> {
        refuse_change(name)
    }

    fn rename_file(&self, old_name: &str, _: &str) -> Result<()> {
        refuse_change(old_name)
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        refuse_change(name)
    }

    fn sync_directory(&self) -> Result<()> {
        refuse_change("the directory")
    }

    fn generate_salt(&self) -> u64 {
        self.data.generate_salt()
    }

    fn get_reader_count(&self) -> usize {
        self.data.get_reader_count()
    }
}

type Source<H> = std::result::Result<(u64, H), String>;

/// An open file of a [`DirectoryView`].
pub(super) struct ViewFile<F: FileSystem> {
    name: String,
    source: Source<F::File>,
    digest: ReadDigest,
}

impl<F: FileSystem> FileHandle for ViewFile<F> {
    fn get_name(&self) -> &str {
        self.source.as_ref().map_or(&self.name, |(_, file)| file.get_name())
    }

    /// A damaged file is not empty, because an empty segment would pass for an unused one.
    fn get_size(&self) -> Result<u64> {
        Ok(self.source.as_ref().map_or(F::SECTOR_SIZE as u64, |&(size, _)| size))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let create_damage = |reason| StorageError::Damaged { file: self.name.clone(), reason };
        let (_, file) = self.source.as_ref().map_err(|reason| create_damage(reason.clone()))?;
        let result = file.read_at(offset, buffer);
        self.digest.add_result(&self.name, offset, result.is_ok().then_some(buffer));
        result
    }

    fn write_at(&mut self, _: u64, _: &[u8]) -> Result<()> {
        refuse_change(&self.name)
    }

    fn sync_data(&mut self) -> Result<()> {
        refuse_change(&self.name)
    }

    fn drop_cached_pages(&self) {
        self.source.iter().for_each(|(_, file)| file.drop_cached_pages());
    }
}

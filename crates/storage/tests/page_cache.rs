//! A failed sync of buffered writes leaves clean pages in the cache that the device lacks.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use epochkv_storage::{
    Caching, FileHandle, FileSystem, Log, MemoryFile, MemoryFileSystem, StorageError, read_log,
};

type Result<T> = std::result::Result<T, StorageError>;

/// Reads a file from `cache` until its pages are dropped. Changes go to `device`.
#[derive(Clone)]
struct CachedFileSystem {
    device: MemoryFileSystem,
    cache: MemoryFileSystem,
    cached_names: Arc<Mutex<BTreeSet<String>>>,
}

struct CachedFile(CachedFileSystem, MemoryFile);

impl FileSystem for CachedFileSystem {
    type File = CachedFile;

    const SECTOR_SIZE: usize = MemoryFileSystem::SECTOR_SIZE;

    fn list_files(&self) -> Result<Vec<String>> {
        self.device.list_files()
    }

    fn open_file(&self, name: &str, caching: Caching) -> Result<CachedFile> {
        Ok(CachedFile(self.clone(), self.device.open_file(name, caching)?))
    }

    fn create_file(&self, name: &str, caching: Caching) -> Result<CachedFile> {
        Ok(CachedFile(self.clone(), self.device.create_file(name, caching)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()> {
        self.device.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        self.device.remove_file(name)
    }

    fn sync_directory(&self) -> Result<()> {
        self.device.sync_directory()
    }

    fn generate_salt(&self) -> u64 {
        self.device.generate_salt()
    }
}

impl FileHandle for CachedFile {
    fn get_name(&self) -> &str {
        self.1.get_name()
    }

    fn get_size(&self) -> Result<u64> {
        self.1.get_size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let is_cached = self.0.cached_names.lock().unwrap().contains(self.get_name());
        let source = if is_cached { &self.0.cache } else { &self.0.device };
        source.open_file(self.get_name(), Caching::Buffered)?.read_at(offset, buffer)
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.1.write_at(offset, bytes)
    }

    fn sync_data(&mut self) -> Result<()> {
        self.1.sync_data()
    }

    fn drop_cached_pages(&self) {
        self.0.cached_names.lock().unwrap().remove(self.get_name());
    }
}

fn append_batch<F: FileSystem>(file_system: &F, batch: &[u8]) {
    let (mut log, recovered) = Log::open(file_system.clone()).unwrap();
    log.append(recovered.last_position + 1, batch).unwrap();
    log.sync().unwrap();
}

#[test]
fn log_does_not_continue_after_a_frame_that_only_the_cache_has() {
    let device = MemoryFileSystem::new();
    append_batch(&device, b"first");
    let cache = device.create_deep_copy();
    append_batch(&cache, b"failed");
    let cached_names = Arc::new(Mutex::new(cache.list_files().unwrap().into_iter().collect()));
    append_batch(&CachedFileSystem { device: device.clone(), cache, cached_names }, b"second");

    let batches: Vec<_> = read_log(&device).unwrap().collect::<Result<_>>().unwrap();
    assert_eq!(batches, [(1, b"first".to_vec()), (2, b"second".to_vec())]);
}

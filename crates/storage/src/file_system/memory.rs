//! An in-memory file system with injectable faults, for tests and the simulator.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use fastrand::Rng;

use super::memory_inode::{Inode, SECTOR_SIZE};
use super::{Caching, FileHandle, FileSystem};
use crate::StorageError;
use crate::error::Result;

type SharedInode = Arc<Mutex<Inode>>;
type Directory = BTreeMap<String, SharedInode>;

/// One atomic change of the directory.
#[derive(Debug)]
struct DirectoryChange {
    removed_name: Option<String>,
    added_file: Option<(String, SharedInode)>,
}

impl DirectoryChange {
    fn apply_to(&self, directory: &mut Directory) {
        if let Some(name) = &self.removed_name {
            directory.remove(name);
        }
        directory.extend(self.added_file.clone());
    }
}

/// What an injected fault does to one read. The file stays intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFault {
    /// The read fails with `EIO`.
    Error,
    /// One bit of the result is wrong: the one at this index, modulo the bit count of the read.
    WrongBit(u64),
    /// The read fails with `EIO`, and so does every later one at the same offset of that file.
    BadSector,
}

#[derive(Debug, Default)]
struct Disk {
    directory: Directory,
    synced_directory: Directory,
    unsynced_changes: Vec<DirectoryChange>,
    capacity: Option<u64>,
    /// How many more changes and syncs succeed.
    remaining_operation_count: Option<u64>,
    /// Invalidates the handles that were open before a power loss.
    power_loss_count: u64,
    salt_count: u64,
    read_count: u64,
    /// By the value of `read_count` at the start of their read.
    read_faults: BTreeMap<u64, ReadFault>,
    /// The file name and the offset of each [`ReadFault::BadSector`] that has occurred.
    bad_sectors: Vec<(String, u64)>,
    /// The file whose opening fails.
    damaged_inode_name: Option<String>,
}

impl Disk {
    fn count_operation(&mut self, action: &'static str, name: &str) -> Result<()> {
        match &mut self.remaining_operation_count {
            Some(0) => return Err(StorageError::from_io(action, name, ErrorKind::Other)),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }

    fn change_directory(&mut self, removed_name: Option<&str>, added: Option<(&str, SharedInode)>) {
        let change = DirectoryChange {
            removed_name: removed_name.map(String::from),
            added_file: added.map(|(name, inode)| (name.into(), inode)),
        };
        change.apply_to(&mut self.directory);
        self.unsynced_changes.push(change);
    }

    fn find_inode(&self, action: &'static str, name: &str) -> Result<SharedInode> {
        let inode = self.directory.get(name).cloned();
        inode.ok_or_else(|| StorageError::from_io(action, name, ErrorKind::NotFound))
    }

    fn get_used_size(&self) -> u64 {
        self.directory.values().map(|inode| lock(inode).content.len() as u64).sum()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A directory in memory. Clones share it. Equal calls and seeds give equal content.
#[derive(Clone, Debug, Default)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

impl MemoryFileSystem {
    /// Creates an empty directory without a capacity limit.
    pub fn new() -> Self {
        Self::default()
    }

    /// Drops, tears or keeps each unsynced write, and keeps any subset of the unsynced directory
    /// changes. Open files fail afterwards, and [`Self::fail_after`] is cancelled.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = Rng::with_seed(seed);
        let disk = &mut *lock(&self.0);
        for change in disk.unsynced_changes.drain(..).filter(|_| rng.bool()) {
            change.apply_to(&mut disk.synced_directory);
        }

        for inode in disk.synced_directory.values_mut() {
            lock(inode).lose_power(&mut rng);
        }
        // A rename that follows a lost change can leave one inode under two names; copies are separate.
        disk.directory = copy_directory(&disk.synced_directory);
        disk.synced_directory = disk.directory.clone();
        disk.remaining_operation_count = None;
        disk.power_loss_count += 1;
    }

    /// Flips one bit of a non-zero byte in a random file. Returns its name, if there is such a file.
    pub fn corrupt(&self, seed: u64) -> Option<String> {
        let mut rng = Rng::with_seed(seed);
        let disk = lock(&self.0);
        let mut files: Vec<_> = disk.directory.iter().collect();
        rng.shuffle(&mut files);
        files.into_iter().find_map(|(name, inode)| {
            let mut inode = lock(inode);
            let bytes: Vec<_> = inode.content.iter_mut().filter(|byte| **byte != 0).collect();
            *rng.choice(bytes)? ^= 1 << rng.u8(..8);
            Some(name.clone())
        })
    }

    /// Returns an independent copy of the current files, all synced, as a backup tool would make.
    pub fn create_deep_copy(&self) -> Self {
        let disk = lock(&self.0);
        let directory = copy_directory(&disk.directory);
        Self(Arc::new(Mutex::new(Disk {
            synced_directory: directory.clone(),
            directory,
            salt_count: disk.salt_count,
            ..Disk::default()
        })))
    }

    /// Makes writes fail that would take the total size of the files above `capacity` bytes.
    pub fn set_capacity(&self, capacity: u64) {
        lock(&self.0).capacity = Some(capacity).filter(|&capacity| capacity < u64::MAX);
    }

    /// Returns the total size of the files.
    pub fn get_used_size(&self) -> u64 {
        lock(&self.0).get_used_size()
    }

    /// Lets `operation_count` more changes and syncs succeed, and fails all later ones: a crash
    /// point inside a storage call. `None` cancels it.
    pub fn fail_after(&self, operation_count: Option<u64>) {
        lock(&self.0).remaining_operation_count = operation_count;
    }

    /// Makes every opening of the file `name` fail with `EIO`.
    pub fn damage_inode(&self, name: &str) {
        lock(&self.0).damaged_inode_name = Some(name.into());
    }

    /// Returns the count of reads so far. A deep copy starts at 0.
    pub fn get_read_count(&self) -> u64 {
        lock(&self.0).read_count
    }

    /// Applies `fault` to one read: the one that follows the next `skipped_count` reads.
    pub fn inject_read_fault(&self, skipped_count: u64, fault: ReadFault) {
        let disk = &mut *lock(&self.0);
        disk.read_faults.insert(disk.read_count + skipped_count, fault);
    }

    /// Cancels the read faults that have not occurred yet, and returns their count.
    pub fn cancel_read_faults(&self) -> usize {
        std::mem::take(&mut lock(&self.0).read_faults).len()
    }
}

fn copy_directory(directory: &Directory) -> Directory {
    let copy_inode =
        |inode| Arc::new(Mutex::new(Inode::from_synced(lock::<Inode>(inode).content.clone())));
    directory.iter().map(|(name, inode)| (name.clone(), copy_inode(inode))).collect()
}

impl FileSystem for MemoryFileSystem {
    type File = MemoryFile;

    const SECTOR_SIZE: usize = SECTOR_SIZE;

    fn list_files(&self) -> Result<Vec<String>> {
        Ok(lock(&self.0).directory.keys().cloned().collect())
    }

    fn open_file(&self, name: &str, caching: Caching) -> Result<MemoryFile> {
        let disk = lock(&self.0);
        if disk.damaged_inode_name.as_deref() == Some(name) {
            return Err(StorageError::from_io("open", name, rustix::io::Errno::IO));
        }
        Ok(MemoryFile {
            disk: self.0.clone(),
            inode: disk.find_inode("open", name)?,
            name: name.into(),
            caching,
            power_loss_count: disk.power_loss_count,
        })
    }

    fn create_file(&self, name: &str, caching: Caching) -> Result<MemoryFile> {
        let mut disk = lock(&self.0);
        if !disk.directory.contains_key(name) {
            disk.count_operation("create", name)?;
            disk.change_directory(None, Some((name, SharedInode::default())));
        }
        drop(disk);
        self.open_file(name, caching)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<()> {
        let mut disk = lock(&self.0);
        disk.count_operation("rename", old_name)?;
        let inode = disk.find_inode("rename", old_name)?;
        disk.change_directory(Some(old_name), Some((new_name, inode)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> Result<()> {
        let mut disk = lock(&self.0);
        if disk.directory.contains_key(name) {
            disk.count_operation("remove", name)?;
            disk.change_directory(Some(name), None);
        }
        Ok(())
    }

    fn sync_directory(&self) -> Result<()> {
        let disk = &mut *lock(&self.0);
        disk.count_operation("sync", "the directory")?;
        for change in disk.unsynced_changes.drain(..) {
            change.apply_to(&mut disk.synced_directory);
        }
        Ok(())
    }

    fn generate_salt(&self) -> u64 {
        let mut disk = lock(&self.0);
        disk.salt_count += 1;
        Rng::with_seed(disk.salt_count).u64(..)
    }
}

/// An open file of a [`MemoryFileSystem`].
#[derive(Debug)]
pub struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    inode: SharedInode,
    name: String,
    caching: Caching,
    power_loss_count: u64,
}

impl MemoryFile {
    fn begin_operation(&self, action: &'static str) -> Result<MutexGuard<'_, Disk>> {
        let mut disk = lock(&self.disk);
        if disk.power_loss_count != self.power_loss_count {
            return Err(StorageError::from_io(
                action,
                &self.name,
                ErrorKind::StaleNetworkFileHandle,
            ));
        }
        disk.count_operation(action, &self.name)?;
        Ok(disk)
    }
}

impl FileHandle for MemoryFile {
    fn get_name(&self) -> &str {
        &self.name
    }

    fn get_size(&self) -> Result<u64> {
        Ok(lock(&self.inode).content.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        assert_eq!(self.caching, Caching::Buffered, "read of {}", self.name);
        let disk = &mut *lock(&self.disk);
        let fault = disk.read_faults.remove(&disk.read_count);
        disk.read_count += 1;
        if fault == Some(ReadFault::BadSector) {
            disk.bad_sectors.push((self.name.clone(), offset));
        }
        let is_bad = |sector: &(String, u64)| sector.1 == offset && sector.0 == self.name;
        if fault == Some(ReadFault::Error) || disk.bad_sectors.iter().any(is_bad) {
            return Err(StorageError::from_io("read", &self.name, rustix::io::Errno::IO));
        }
        let inode = lock(&self.inode);
        let Some(bytes) = inode.content.get(offset as usize..offset as usize + buffer.len()) else {
            return Err(StorageError::from_io("read", &self.name, ErrorKind::UnexpectedEof));
        };
        buffer.copy_from_slice(bytes);
        if let Some(ReadFault::WrongBit(index)) = fault
            && let Some(index) = index.checked_rem(8 * buffer.len() as u64)
        {
            buffer[(index / 8) as usize] ^= 1 << (index % 8);
        }
        Ok(())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        assert!(
            self.caching == Caching::Buffered
                || (offset as usize | bytes.len()).is_multiple_of(SECTOR_SIZE),
            "direct write of {} bytes at offset {offset} is not aligned",
            bytes.len(),
        );
        let disk = self.begin_operation("write")?;
        let mut size = bytes.len() as u64;
        if let Some(capacity) = disk.capacity {
            let max_end = self.get_size()? + capacity.saturating_sub(disk.get_used_size());
            size = size.min(max_end.saturating_sub(offset));
        }
        if size > 0 {
            lock(&self.inode).write_at(offset as usize, &bytes[..size as usize]);
        }
        if size < bytes.len() as u64 {
            return Err(StorageError::from_io("write", &self.name, ErrorKind::StorageFull));
        }
        Ok(())
    }

    fn sync_data(&mut self) -> Result<()> {
        let _disk = self.begin_operation("sync")?;
        lock(&self.inode).sync_data();
        Ok(())
    }
}

//! A machine's data directory and marker directory.

use epochkv_consensus::BootId;
use epochkv_storage::{Caching, FileHandle, FileSystem, MemoryFileSystem, read_log};

use crate::random::Random;

/// The largest count of file operations that a crash lets a batch, a job or a recovery complete.
const MAX_OPERATIONS_BEFORE_CRASH: u64 = 24;
/// The count of earlier copies that a rollback chooses from.
const MAX_BACKUP_COUNT: usize = 3;

/// The name of the marker of release 1.
pub(crate) const MARKER_NAME: &str = "marker";

/// A snapshot of a virtual machine whose process is stopped: its disk and its kernel's memory.
#[derive(Debug)]
pub(crate) struct MachineImage {
    data: MemoryFileSystem,
    marker: MemoryFileSystem,
    reboot_count: u64,
    boots: Vec<BootId>,
    /// The boots that started after it.
    pub later_boots: Vec<BootId>,
}

impl MachineImage {
    pub fn from_disk(disk: &Disk) -> Self {
        let (data, marker) = (disk.data.create_deep_copy(), disk.marker.create_deep_copy());
        let (reboot_count, boots) = (disk.reboot_count, disk.boots.clone());
        Self { data, marker, reboot_count, boots, later_boots: Vec::new() }
    }
}

/// A copy of a data directory.
#[derive(Clone, Debug)]
struct DirectoryCopy {
    data: MemoryFileSystem,
    boots: Vec<BootId>,
}

/// What happens to one file.
#[derive(Clone, Copy, Debug)]
pub(crate) enum FileDamage {
    FlippedBit,
    Truncation,
    Removal,
    OlderCopy,
}

/// Chosen damage to one file of a data directory.
#[derive(Clone, Copy, Debug)]
pub enum FileChange {
    /// Removes the file with this name.
    Remove(&'static str),
    /// Replaces the file with this name by its copy in the latest backup.
    Restore(&'static str),
    /// Flips a bit in the first batch of the log.
    CorruptFirstBatch,
    /// Flips a bit in the last batch that lists the nodes: that of a checkpoint, a start, or an image of the configuration.
    CorruptLastMetadata,
    /// Flips a bit in the last batch of the log. Without the file `synced-position`, a frame of several sectors then looks torn.
    CorruptLastBatch,
}

fn find_bytes(content: &[u8], pattern: &[u8]) -> Option<usize> {
    content.windows(pattern.len()).position(|window| window == pattern)
}

fn read_file(directory: &MemoryFileSystem, name: &str) -> Option<Vec<u8>> {
    let file = directory.open_file(name, Caching::Buffered).ok()?;
    let mut content = vec![0; file.get_size().ok()? as usize];
    file.read_at(0, &mut content).ok()?;
    Some(content)
}

#[derive(Debug, Default)]
pub(crate) struct Disk {
    pub data: MemoryFileSystem,
    /// The boots that have run on `data`, or on the directory that it is a copy of, and those that a restored segment records.
    pub boots: Vec<BootId>,
    pub marker: MemoryFileSystem,
    /// The marker directory of another machine on which the node has run since its last damage.
    pub stale_marker: Option<MemoryFileSystem>,
    pub image: Option<MachineImage>,
    /// No sync and no job ends before this time.
    pub stalled_until_us: u64,
    /// Until this time, each sync and each job takes a further `slow_sync_us`.
    pub slow_until_us: u64,
    pub slow_sync_us: u64,
    is_full: bool,
    reboot_count: u64,
    backups: Vec<DirectoryCopy>,
}

impl Disk {
    pub fn get_reboot_count(&self) -> u64 {
        self.reboot_count
    }

    pub fn restore_image(&mut self, image: MachineImage) {
        (self.data, self.marker, self.reboot_count, self.boots) =
            (image.data, image.marker, image.reboot_count, image.boots);
    }

    /// Returns what the faults add to a sync or a job that starts at `now_us`.
    pub fn get_wait_us(&self, now_us: u64) -> u64 {
        let slow_us = if now_us < self.slow_until_us { self.slow_sync_us } else { 0 };
        self.stalled_until_us.saturating_sub(now_us) + slow_us
    }

    /// Makes the file operations fail from a random one on, so that the next storage call ends as in a crash.
    pub fn set_crash_point(&self, random: &mut Random) {
        let is_immediate = random.draw_bool(0.4);
        self.data.fail_after(Some(if is_immediate {
            0
        } else {
            random.draw_log_uniform(1..=MAX_OPERATIONS_BEFORE_CRASH)
        }));
        self.marker.fail_after(random.draw_bool(0.3).then_some(0));
    }

    pub fn clear_crash_point(&self) {
        self.data.fail_after(None);
        self.marker.fail_after(None);
    }

    pub fn lose_power(&mut self, seed: u64) {
        self.data.lose_power(seed);
        self.marker.lose_power(seed);
        self.reboot_count += 1;
    }

    pub fn erase_data(&mut self) {
        (self.data, self.boots) = Default::default();
    }

    pub fn take_backup(&mut self, random: &mut Random) {
        if self.backups.len() == MAX_BACKUP_COUNT {
            self.backups.remove(random.draw_index(0..MAX_BACKUP_COUNT));
        }
        self.backups
            .push(DirectoryCopy { data: self.data.create_deep_copy(), boots: self.boots.clone() });
    }

    /// Replaces the data directory by an earlier copy, mostly the latest, if there is one.
    pub fn restore_backup(&mut self, random: &mut Random) {
        let first_index =
            if random.draw_bool(0.5) { self.backups.len().saturating_sub(1) } else { 0 };
        if let Some(backup) = random.find_item(&self.backups[first_index..]) {
            (self.data, self.boots) = (backup.data.create_deep_copy(), backup.boots);
        }
    }

    pub fn has_backup(&self) -> bool {
        !self.backups.is_empty()
    }

    /// Durably damages the file `name` of the data directory, if it exists.
    pub fn damage_file(&mut self, name: &str, random: &mut Random) -> FileDamage {
        use FileDamage::{FlippedBit, OlderCopy, Removal, Truncation};
        let mut content = read_file(&self.data, name).unwrap_or_default();
        let backup = random.find_item(&self.backups);
        // The end of a file is padding or unused space.
        let used_size = content.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
        let kind = random.choose_item(&[FlippedBit, Truncation, Removal, OlderCopy, OlderCopy]);
        let (kind, content) = match kind {
            OlderCopy if self.restore_file(name, backup).is_some() => return OlderCopy,
            Truncation if used_size > 0 => {
                content.truncate(random.draw_index(0..used_size));
                (Truncation, Some(content))
            }
            FlippedBit | OlderCopy if used_size > 0 => {
                content[random.draw_index(0..used_size)] ^= 1 << random.draw_index(0..8);
                (FlippedBit, Some(content))
            }
            _ => (Removal, None),
        };
        self.replace_file(name, content);
        kind
    }

    /// Replaces the file `name` by its copy in any backup, if that has one.
    pub fn restore_older_copy(&mut self, name: &str, random: &mut Random) {
        self.restore_file(name, random.find_item(&self.backups));
    }

    /// Replaces the file `name` by its copy in `backup`. Returns `None` if there is no such copy.
    fn restore_file(&mut self, name: &str, backup: Option<DirectoryCopy>) -> Option<()> {
        let DirectoryCopy { data, boots } = backup?;
        let content = read_file(&data, name)?;
        // A segment from before an erasure or a rollback continues the log of the backup's boots that it records.
        if name.ends_with(".segment") {
            self.boots.extend(boots.into_iter().filter(|boot| {
                let encoded_boot = postcard::to_stdvec(boot).expect("a BootId is serializable");
                find_bytes(&content, &encoded_boot).is_some()
            }));
        }
        self.replace_file(name, Some(content));
        Some(())
    }

    /// Durably applies `change`. Returns `None` if there is nothing to apply it to.
    pub fn change_file(&mut self, change: FileChange) -> Option<()> {
        match change {
            FileChange::Remove(name) => {
                read_file(&self.data, name).map(|_| self.replace_file(name, None))
            }
            FileChange::Restore(name) => self.restore_file(name, self.backups.last().cloned()),
            FileChange::CorruptFirstBatch => {
                self.corrupt_batch(read_log(&self.data).ok()?.flatten().next()?)
            }
            FileChange::CorruptLastBatch => {
                self.corrupt_batch(read_log(&self.data).ok()?.flatten().last()?)
            }
            FileChange::CorruptLastMetadata => {
                let batches = read_log(&self.data).ok()?.flatten();
                self.corrupt_batch(
                    batches.filter(|(_, batch)| find_bytes(batch, b"node-1:1").is_some()).last()?,
                )
            }
        }
    }

    fn corrupt_batch(&mut self, (position, batch): (u64, Vec<u8>)) -> Option<()> {
        let size = batch.len() as u64;
        let stored = [&position.to_le_bytes()[..], &size.to_le_bytes(), &batch].concat();
        self.data.list_files().ok()?.into_iter().find_map(|name| {
            let mut content =
                read_file(&self.data, &name).filter(|_| name.ends_with(".segment"))?;
            let offset = find_bytes(&content, &stored)?;
            content[offset] ^= 1;
            self.replace_file(&name, Some(content));
            Some(())
        })
    }

    fn replace_file(&mut self, name: &str, content: Option<Vec<u8>>) {
        let data = self.data.create_deep_copy();
        data.remove_file(name).expect("a copy has no fault");
        if let Some(content) = content {
            let file = data.create_file(name, Caching::Buffered);
            file.and_then(|mut file| file.write_at(0, &content)).expect("a copy has no fault");
        }
        self.data = data.create_deep_copy();
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Limits the free space, or removes the limit for `None`.
    pub fn set_free_bytes(&mut self, free_bytes: Option<u64>) {
        self.is_full = free_bytes.is_some();
        self.data.set_capacity(
            free_bytes.map_or(u64::MAX, |free_bytes| self.data.get_used_size() + free_bytes),
        );
    }
}

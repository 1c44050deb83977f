//! The file of one range: its items in postcard encoding, one after another.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use epochkv_kv::{BackupItem, RestoredRecord};
use fs_err::File;
use tempfile::{NamedTempFile, TempPath};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::manifest::{RangeEntry, format_checksum};
use crate::{Error, Result};

fn get_path(directory: &Path, entry: &RangeEntry) -> PathBuf {
    directory.join(format!("{:06}.range", entry.file_number))
}

/// Writes one file, which is removed unless it is finished.
pub(super) struct RangeWriter {
    /// Has the final path, which its errors name.
    file: File,
    temporary_path: TempPath,
    hasher: Xxh3,
    entry: RangeEntry,
}

impl RangeWriter {
    /// Starts the file of `entry`, whose counts are 0.
    pub fn create(directory: &Path, entry: RangeEntry) -> Result<Self> {
        let (file, temporary_path) = NamedTempFile::new_in(directory)?.into_parts();
        let file = File::from_parts(file, get_path(directory, &entry));
        Ok(Self { file, temporary_path, hasher: Xxh3::new(), entry })
    }

    /// Appends `items`. Of a tombstone only the version counts, unless it tells how a hold has ended.
    pub fn write_items(&mut self, items: impl Iterator<Item = BackupItem>) -> Result<()> {
        let mut bytes = Vec::new();
        for item in items {
            if let Some(state) = item.record.find_key_state() {
                self.entry.max_version = self.entry.max_version.max(state.version);
                if state.value.is_none() && state.lifetime.is_unlimited() {
                    continue;
                }
                self.entry.key_count += u64::from(state.value.is_some());
            } else if matches!(item.record, RestoredRecord::Request { .. }) {
                self.entry.request_count += 1;
            }
            item.encode_item(&mut bytes);
        }
        self.hasher.update(&bytes);
        self.entry.byte_count += bytes.len() as u64;
        Ok(self.file.write_all(&bytes)?)
    }

    /// Syncs the file, gives it its name, and returns its manifest entry.
    pub fn finish_file(self) -> Result<RangeEntry> {
        let Self { file, mut temporary_path, hasher, entry } = self;
        file.sync_all()?;
        fs_err::rename(&temporary_path, file.path())?;
        temporary_path.disable_cleanup(true);
        Ok(RangeEntry { checksum: format_checksum(hasher.digest128()), ..entry })
    }
}

/// Removes the finished file of `entry`.
pub(super) fn remove_file(directory: &Path, entry: &RangeEntry) -> Result<()> {
    Ok(fs_err::remove_file(get_path(directory, entry))?)
}

/// Reads the file of `entry`, and decodes it only if its checksum matches.
pub(super) fn read_items(directory: &Path, entry: &RangeEntry) -> Result<Vec<BackupItem>> {
    let path = get_path(directory, entry);
    let create_error = |message: String| Error::InvalidBackup { path: path.clone(), message };
    let bytes = fs::read(&path).map_err(|error| create_error(error.to_string()))?;
    let checksum = format_checksum(xxh3_128(&bytes));
    if checksum != entry.checksum {
        return Err(create_error(format!("checksum {checksum}, expected {}", entry.checksum)));
    }
    BackupItem::decode_items(&bytes).map_err(|error| create_error(error.to_string()))
}

//! The file of one range, or of several in an increment: its items in postcard encoding, one after another.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use epochkv_kv::BackupItem;
use fs_err::File;
use tempfile::{NamedTempFile, TempPath};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::location::BackupLocation;
use super::manifest::{RangeEntry, format_checksum};
use crate::Result;

pub(super) const FILE_EXTENSION: &str = ".range";
pub(super) const MISSING_FILE_MESSAGE: &str = "no such file";

pub(super) fn get_file_name(entry: &RangeEntry) -> String {
    format!("{:06}{FILE_EXTENSION}", entry.file_number)
}

fn get_path(directory: &Path, entry: &RangeEntry) -> PathBuf {
    directory.join(get_file_name(entry))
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

    /// Appends `items`, without plain tombstones.
    pub fn write_items(&mut self, items: impl Iterator<Item = BackupItem>) -> Result<()> {
        let bytes = self.entry.encode_items(items, false);
        self.write_bytes(&bytes)
    }

    /// Appends the next range, of which `entry` has counted the encoded items `bytes`. Returns the size of the file.
    pub fn append_range(&mut self, entry: &RangeEntry, bytes: &[u8]) -> Result<u64> {
        self.entry.merge_header(entry);
        if let Some((keys, added_keys)) = self.entry.keys.as_mut().zip(entry.keys.as_ref()) {
            keys.end = added_keys.end.clone();
        }
        self.entry.key_count += entry.key_count;
        self.entry.request_count += entry.request_count;
        self.entry.byte_count += entry.byte_count;
        self.write_bytes(bytes).map(|()| self.entry.byte_count)
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.hasher.update(bytes);
        Ok(self.file.write_all(bytes)?)
    }

    /// Syncs the file, gives it its name, and returns its manifest entry.
    pub fn finish_file(self) -> Result<RangeEntry> {
        self.file.sync_all()?;
        self.rename_synced_file()
    }

    /// Like [`Self::finish_file`], with the sync on another thread. That thread outlives a cancelled call, so it must not
    /// create an entry in the directory of a backup that has failed.
    pub async fn finish_file_concurrently(self) -> Result<RangeEntry> {
        let file = self.file.try_clone()?;
        tokio::task::spawn_blocking(move || file.sync_all())
            .await
            .expect("sync_all does not panic")?;
        self.rename_synced_file()
    }

    fn rename_synced_file(self) -> Result<RangeEntry> {
        let Self { file, mut temporary_path, hasher, entry } = self;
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
    let location = BackupLocation::from(directory.to_owned());
    let file = location.join_name(&get_file_name(entry));
    let bytes = fs::read(get_path(directory, entry)).map_err(|error| file.create_error(error))?;
    check_content(&file, entry, &bytes)?;
    decode_file(&location, entry, &bytes)
}

/// Returns the file of `entry` in the backup at `location`, if its checksum matches.
pub(super) async fn fetch_file(location: &BackupLocation, entry: &RangeEntry) -> Result<Bytes> {
    let file = location.join_name(&get_file_name(entry));
    let bytes = file.read_file().await?.ok_or_else(|| file.create_error(MISSING_FILE_MESSAGE))?;
    check_content(&file, entry, &bytes).map(|()| bytes)
}

/// Decodes the result of [`fetch_file`].
pub(super) fn decode_file(
    location: &BackupLocation,
    entry: &RangeEntry,
    bytes: &[u8],
) -> Result<Vec<BackupItem>> {
    BackupItem::decode_items(bytes)
        .map_err(|error| location.join_name(&get_file_name(entry)).create_error(error))
}

fn check_content(file: &BackupLocation, entry: &RangeEntry, bytes: &[u8]) -> Result<()> {
    let checksum = format_checksum(xxh3_128(bytes));
    if checksum != entry.checksum {
        return Err(file.create_error(format!("checksum {checksum}, expected {}", entry.checksum)));
    }
    Ok(())
}

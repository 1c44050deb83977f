//! Keeps `dropped_frame_boot` across restarts below cluster version 4, whose log cannot hold it.
//!
//! The boot is in the name of an empty file, which earlier releases ignore.

use epochkv_consensus::BootId;
use epochkv_storage::{Caching, FileSystem, StorageError};

use crate::ClusterVersion;
use crate::format::Metadata;

const NAME_PREFIX: &str = "dropped-frame-";

/// What the files add to the metadata that the log holds.
#[derive(Debug, Default)]
pub(super) struct DroppedFrameFiles {
    /// The latest boot with a file that the log knows.
    latest_boot: Option<BootId>,
    /// A boot with a file has synced no batch, or an earlier release has dropped it from the metadata.
    pub has_unknown_boot: bool,
}

impl DroppedFrameFiles {
    /// Reads the files of `data`, whose log ends with `metadata`.
    pub fn read<F: FileSystem>(data: &F, metadata: &Metadata) -> Result<Self, StorageError> {
        if metadata.format_version >= ClusterVersion::V4 {
            return Ok(Self::default());
        }
        let listed_boots = list_boots(data)?;
        let mut known_boots = metadata.boots.iter().map(|&(boot, _)| boot);
        Ok(Self {
            latest_boot: known_boots.rfind(|boot| listed_boots.contains(boot)),
            has_unknown_boot: listed_boots.iter().any(|&boot| metadata.find_trust(boot).is_none()),
        })
    }

    /// Sets the `dropped_frame_boot` of `metadata`, if a file has it.
    pub fn restore_boot(&self, metadata: &mut Metadata) {
        let boot = &mut metadata.extension.log_ends.dropped_frame_boot;
        *boot = self.latest_boot.or(*boot);
    }

    /// Leaves only the file that `metadata` needs. Call it before the boot's first batch overwrites the frame.
    pub fn write<F: FileSystem>(data: &F, metadata: &Metadata) -> Result<(), StorageError> {
        let needed_boot = (metadata.extension.log_ends.dropped_frame_boot)
            .filter(|_| metadata.format_version < ClusterVersion::V4);
        if let Some(boot) = needed_boot {
            data.create_file(&format_name(boot), Caching::Buffered)?;
            data.sync_directory()?;
        }
        let mut obsolete_boots =
            list_boots(data)?.into_iter().filter(|&boot| Some(boot) != needed_boot);
        obsolete_boots.try_for_each(|boot| data.remove_file(&format_name(boot)))
    }
}

fn format_name(boot: BootId) -> String {
    format!("{NAME_PREFIX}{:016x}", boot.0)
}

fn list_boots<F: FileSystem>(data: &F) -> Result<Vec<BootId>, StorageError> {
    let parse_name = |name: &String| u64::from_str_radix(name.strip_prefix(NAME_PREFIX)?, 16).ok();
    Ok(data.list_files()?.iter().filter_map(parse_name).map(BootId).collect())
}

//! Keeps the files that recovery cannot use, until peers have replaced their data.

use std::collections::BTreeMap;

use crate::error::Result;
use crate::file_system::{Caching, FileSystem};
use crate::{Snapshots, log, snapshots};

const NAME_INFIX: &str = ".damaged-";

/// Durably renames the snapshots `ids` to names that recovery ignores. `tag` must differ between calls.
pub fn set_aside_snapshots<F: FileSystem>(file_system: &F, ids: &[u64], tag: u64) -> Result<()> {
    rename_files(file_system, ids.iter().map(|&id| snapshots::format_name(id)), tag)
}

/// Durably renames the files of the log, so that [`Log::open`](crate::Log::open) creates an empty one.
///
/// Only a damaged log may be set aside. After a crash, the remaining files can pass for a shorter log.
pub fn set_aside_log<F: FileSystem>(file_system: &F, tag: u64) -> Result<()> {
    let names = file_system.list_files()?;
    rename_files(file_system, names.into_iter().filter(|name| log::is_log_file(name)), tag)
}

fn rename_files<F: FileSystem>(
    file_system: &F,
    names: impl Iterator<Item = String>,
    tag: u64,
) -> Result<()> {
    for name in names {
        file_system.rename_file(&name, &format!("{name}{NAME_INFIX}{tag:016x}"))?;
    }
    file_system.sync_directory()
}

/// Returns the names of the files that were set aside, and of the salvaged snapshots.
pub fn list_set_aside_files<F: FileSystem>(file_system: &F) -> Result<Vec<String>> {
    let is_set_aside = |name: &String| {
        let original_name = name.split_once(NAME_INFIX).map(|(original_name, _)| original_name);
        original_name
            .is_some_and(|name| log::is_log_file(name) || snapshots::is_snapshot_file(name))
            || snapshots::is_salvaged_file(name)
    };
    Ok(file_system.list_files()?.into_iter().filter(is_set_aside).collect())
}

/// Returns the ID of each snapshot that was set aside, and whether the headers of all such files of that ID are readable.
pub fn list_set_aside_snapshots<F: FileSystem>(file_system: &F) -> Result<BTreeMap<u64, bool>> {
    let parse_id = |name: &str| snapshots::parse_snapshot_id(name.split_once(NAME_INFIX)?.0);
    let mut ids = BTreeMap::new();
    for name in file_system.list_files()? {
        let Some(id) = parse_id(&name) else { continue };
        let file = file_system.open_file(&name, Caching::Buffered);
        *ids.entry(id).or_insert(true) &=
            file.and_then(|file| Snapshots::<F>::read_file(file, id)).is_ok();
    }
    Ok(ids)
}

/// Returns the files that were set aside with each tag, as a map from the original name to the present one.
pub fn group_set_aside_files<F: FileSystem>(
    file_system: &F,
) -> Result<Vec<BTreeMap<String, String>>> {
    let mut groups: BTreeMap<String, BTreeMap<_, _>> = BTreeMap::new();
    for name in list_set_aside_files(file_system)? {
        if let Some((original_name, tag)) = name.split_once(NAME_INFIX) {
            groups.entry(tag.into()).or_default().insert(original_name.into(), name.clone());
        }
    }
    Ok(groups.into_values().collect())
}

/// Removes the files of [`list_set_aside_files`].
pub fn remove_set_aside_files<F: FileSystem>(file_system: &F) -> Result<()> {
    for name in list_set_aside_files(file_system)? {
        file_system.remove_file(&name)?;
    }
    file_system.sync_directory()
}

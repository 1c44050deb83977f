//! Chooses the directories and names of the files that a node keeps across a reboot, outside its data directory.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use epochkv_node::{PositionFiles, SIMULATED_HOST_PREFIX};
use epochkv_platform::config::ServerConfig;
use epochkv_platform::machine;
use epochkv_storage::OsFileSystem;

/// The count of a node's position files that a start keeps. Each start without a current marker adds one.
const MAX_POSITION_FILE_COUNT: usize = 1_024;

/// Creates the state directories of the node with `config` and the canonical `data_directory`.
pub fn create_state_directories(config: &ServerConfig, data_directory: &Path) -> Vec<PathBuf> {
    let host = config.get_node_config().info.host;
    // A simulated machine with its own markers does not share the real machine's default directories.
    if host.starts_with(SIMULATED_HOST_PREFIX)
        && config.marker_directory.is_some()
        && machine::find_state_home().is_none()
    {
        return Vec::new();
    }
    let directories = machine::create_record_directories(data_directory);
    if directories.is_empty() {
        tracing::warn!(
            "the records of the cluster ID and the log position will not survive a reboot; set XDG_STATE_HOME to a writable directory"
        );
    }
    directories
}

/// Opens the position files in `directories`, and deletes the oldest ones.
///
/// The names depend on the canonical `marker_directory`, so a copy of a cluster with its own markers has its own files.
pub fn open_position_files(
    config: &ServerConfig,
    marker_directory: &Path,
    directories: &[PathBuf],
) -> PositionFiles<OsFileSystem> {
    let hash = machine::get_previous_marker_name(&config.cluster_name, marker_directory);
    let name_prefix = format!("node-{}-position-{hash}-", config.id);
    let open_directory = |path: &PathBuf| {
        if let Err(error) = remove_oldest_files(path, &name_prefix, MAX_POSITION_FILE_COUNT) {
            tracing::warn!(%error, ?path, "old position files cannot be deleted");
        }
        let directory = OsFileSystem::open_unlocked(path)
            .inspect_err(|error| tracing::warn!(%error, "a state directory cannot be opened"));
        Some((directory.ok()?, path.clone()))
    };
    let directories = directories.iter().filter_map(open_directory).collect();
    PositionFiles { directories, name_prefix }
}

/// Deletes all but the `kept_count` last modified files in `directory` whose names start with `name_prefix`.
fn remove_oldest_files(directory: &Path, name_prefix: &str, kept_count: usize) -> io::Result<()> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(name_prefix.as_bytes()) {
            files.push((entry.metadata()?.modified()?, entry.path()));
        }
    }
    files.sort();
    files.iter().rev().skip(kept_count).try_for_each(|(_, path)| fs::remove_file(path))
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn only_the_oldest_files_with_the_prefix_are_removed() {
        let directory = tempfile::tempdir().unwrap();
        let names = ["other", "own-c", "own-a", "own-b"];
        for (name, time_s) in names.into_iter().zip(1..) {
            let file = fs::File::create(directory.path().join(name)).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(time_s)).unwrap();
        }
        remove_oldest_files(directory.path(), "own-", 2).unwrap();
        let is_kept = names.map(|name| directory.path().join(name).exists());
        assert_eq!(is_kept, [true, false, true, true]);
    }
}

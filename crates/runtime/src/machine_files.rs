//! Detects a data directory that has run on another machine. That machine may still have the original with a matching
//! marker, so a confirmation of the copy would give one node two trusted directories.
//!
//! The state directories and the data directory each have an empty file whose name ends with the machine's random ID.
//! Earlier releases ignore both.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use epochkv_platform::config::ServerConfig;
use epochkv_platform::machine;

const DATA_FILE_PREFIX: &str = "machine-";
/// Replaces every other machine's ID in the data directory, until an operator states that the original is emptied.
const OTHER_MACHINE_ID: &str = "other";

/// Returns the ID of the machine for [`record_machine`].
///
/// Another `host` label or another canonical `marker_directory` also counts as another machine.
pub fn load_configured_machine_id(
    config: &ServerConfig,
    marker_directory: &Path,
    state_directories: &[PathBuf],
) -> Option<String> {
    let names = format!("{}\0{}", config.cluster_name, config.get_node_config().info.host);
    let hash = machine::get_previous_marker_name(&names, marker_directory);
    let name_prefix = format!("node-{}-machine-{hash}-", config.id);
    load_machine_id(state_directories, &name_prefix)
}

/// Deletes the record that `data_directory` has run on another machine. After a failure, the next boot still has it.
pub fn remove_move_record(data_directory: &Path) {
    let path = data_directory.join(format!("{DATA_FILE_PREFIX}{OTHER_MACHINE_ID}"));
    if let Err(error) = fs::remove_file(&path).and_then(|()| File::open(data_directory)?.sync_all())
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(%error, ?path, "the record of another machine cannot be deleted");
    }
}

/// Returns the ID that `state_directories` have or get, or `None` if none of them can keep it.
fn load_machine_id(state_directories: &[PathBuf], name_prefix: &str) -> Option<String> {
    let find_id = |directory: &PathBuf| list_ids(directory, name_prefix).ok()?.into_iter().min();
    let existing_id = state_directories.iter().find_map(find_id);
    let id = existing_id.clone().unwrap_or_else(|| format!("{:016x}", rand::random::<u64>()));
    let create_copy = |directory: &&PathBuf| {
        create_empty_file(directory, &format!("{name_prefix}{id}"))
            .inspect_err(|error| tracing::warn!(%error, ?directory, "cannot record the machine ID"))
            .is_ok()
    };
    let copy_count = state_directories.iter().filter(create_copy).count();
    existing_id.or((copy_count > 0).then_some(id))
}

/// Records `machine_id` in `data_directory`, and returns whether that directory has run on another machine.
pub fn record_machine(data_directory: &Path, machine_id: Option<&str>) -> io::Result<bool> {
    let format_name = |id: &str| format!("{DATA_FILE_PREFIX}{id}");
    let mut other_ids = list_ids(data_directory, DATA_FILE_PREFIX)?;
    other_ids.retain(|id| Some(id.as_str()) != machine_id);
    let update_files = || {
        let get_path = |id: &str| data_directory.join(format_name(id));
        for id in other_ids.iter().filter(|&id| id != OTHER_MACHINE_ID) {
            fs::rename(get_path(id), get_path(OTHER_MACHINE_ID))?;
        }
        machine_id.map_or(Ok(()), |id| create_empty_file(data_directory, &format_name(id)))
    };
    // A node must start on a full disk. Another machine's file then stays under either name.
    if let Err(error) = update_files() {
        tracing::warn!(%error, ?data_directory, "cannot record the machine ID");
    }
    Ok(!other_ids.is_empty())
}

/// Returns the rest of each name in `directory` that starts with `name_prefix`.
fn list_ids(directory: &Path, name_prefix: &str) -> io::Result<Vec<String>> {
    let mut ids = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        ids.extend(name.to_str().and_then(|name| name.strip_prefix(name_prefix)).map(String::from));
    }
    Ok(ids)
}

fn create_empty_file(directory: &Path, name: &str) -> io::Result<()> {
    File::options().append(true).create(true).mode(0o600).open(directory.join(name))?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn move_is_reported_at_every_start_until_its_record_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let is_moved = |machine_id| record_machine(directory.path(), machine_id).unwrap();
        assert!(!is_moved(None) && !is_moved(Some("a")) && !is_moved(Some("a")));
        for machine_id in [Some("b"), Some("b"), Some("a"), None, Some("c")] {
            assert!(is_moved(machine_id), "{machine_id:?}");
        }
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
        remove_move_record(directory.path());
        assert!(!is_moved(Some("c")));
        assert!(is_moved(Some("a")));
    }

    #[test]
    fn machine_id_survives_the_loss_of_either_state_directory() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["first", "second"].map(|name| directory.path().join(name));
        assert_eq!(load_machine_id(&paths, "id-"), None);
        paths.iter().for_each(|path| fs::create_dir(path).unwrap());
        let machine_id = load_machine_id(&paths, "id-").unwrap();
        for path in &paths {
            fs::remove_dir_all(path).unwrap();
            fs::create_dir(path).unwrap();
            assert_eq!(load_machine_id(&paths, "id-").unwrap(), machine_id);
        }
    }
}

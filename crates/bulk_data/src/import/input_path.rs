//! Decides whether two imports read the same path.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::xxh3_64;

/// The limit of Linux.
const MAX_LINK_COUNT: usize = 40;

/// Returns the directory entry that `path` names, which is equal for all paths that share one `FILE.progress`.
/// Returns `None` if `path` leads to a file descriptor, as `/dev/stdin` does, because that is another file in each process.
pub(super) fn identify_input_path(path: &Path) -> Option<PathBuf> {
    let entry = resolve_parent(path);
    let follow_link =
        |link: &PathBuf| Some(resolve_parent(&link.parent()?.join(link.read_link().ok()?)));
    let mut entries = std::iter::successors(Some(entry.clone()), follow_link).take(MAX_LINK_COUNT);
    (!entries.any(|entry| is_file_descriptor(&entry))).then_some(entry)
}

/// Returns a hash of the file name and the parent directory's inode, which is equal in every mount of that directory.
///
/// The creation time tells a reused inode apart. The device number can change at a reboot, so this cannot replace the path.
pub(super) fn hash_directory_entry(entry: &Path) -> Option<u64> {
    let parent = entry.parent()?.metadata().ok()?;
    let name = entry.file_name()?.as_encoded_bytes();
    let fields = (parent.dev(), parent.ino(), parent.created().ok()?, name);
    Some(xxh3_64(&serde_json::to_vec(&fields).ok()?))
}

/// Resolves the symbolic links and `..` before the last component of `path`. That fails below a directory that the user
/// cannot search, and the result is then only absolute.
fn resolve_parent(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
    let resolve = || Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    resolve().unwrap_or(path)
}

/// On Linux, `/dev/fd` resolves to `/proc/PID/fd`.
fn is_file_descriptor(entry: &Path) -> bool {
    entry.starts_with("/proc") || entry.starts_with("/dev/fd")
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn paths_of_one_directory_entry_are_equal() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        fs::create_dir_all(root.join("data/child")).unwrap();
        fs::write(root.join("data/a.csv"), "").unwrap();
        symlink("data", root.join("link")).unwrap();
        symlink("data/child", root.join("child")).unwrap();
        for path in ["data/a.csv", "link/a.csv", "data/child/../a.csv", "child/../a.csv"] {
            assert_eq!(identify_input_path(&root.join(path)), Some(root.join("data/a.csv")));
        }
        symlink("data/a.csv", root.join("b.csv")).unwrap();
        assert_eq!(identify_input_path(&root.join("b.csv")), Some(root.join("b.csv")));
    }

    #[test]
    fn file_descriptor_has_no_path() {
        let directory = tempfile::tempdir().unwrap();
        let link = directory.path().join("a.csv");
        symlink("/dev/stdin", &link).unwrap();
        for path in ["/dev/stdin", "/dev/fd/0", "/proc/self/fd/0", link.to_str().unwrap()] {
            assert_eq!(identify_input_path(Path::new(path)), None, "{path}");
        }
        assert!(identify_input_path(Path::new("/dev/shm/a.csv")).is_some());
    }
}

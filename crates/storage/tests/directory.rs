//! A real directory whose path changes while it is open.

use std::fs;

use epochkv_storage::{Caching, FileHandle, FileSystem, OsFileSystem, StorageError};

#[test]
fn operations_stay_in_the_locked_directory_when_its_path_names_another() {
    let parent = tempfile::tempdir().unwrap();
    let (path, moved_path) = (parent.path().join("data"), parent.path().join("moved"));
    let locked = OsFileSystem::open(&path).unwrap();
    locked.create_file("own", Caching::Buffered).unwrap();
    locked.check_path().unwrap();
    fs::rename(&path, &moved_path).unwrap();
    assert!(matches!(locked.check_path(), Err(StorageError::DirectoryReplaced(_))));
    fs::create_dir(&path).unwrap();
    let names = ["created", "removed", "renamed"];
    names.iter().for_each(|name| fs::write(path.join(name), "other").unwrap());

    assert!(matches!(locked.check_path(), Err(StorageError::DirectoryReplaced(_))));
    assert_eq!(locked.list_files().unwrap(), ["own"]);
    assert!(locked.open_file("created", Caching::Buffered).is_err());
    locked.create_file("created", Caching::Buffered).unwrap().write_at(0, b"locked").unwrap();
    locked.rename_file("created", "renamed").unwrap();
    locked.remove_file("removed").unwrap();
    assert_eq!(fs::read(moved_path.join("renamed")).unwrap(), b"locked");
    names.iter().for_each(|name| assert_eq!(fs::read(path.join(name)).unwrap(), b"other"));
}

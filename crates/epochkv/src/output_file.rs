//! Finds the file that an output path stands for, and prepares its replacement.

use std::fs::{File, Permissions};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;

/// The limit of Linux.
const MAX_LINK_COUNT: usize = 40;
/// The limit of Linux.
const MAX_ATTRIBUTE_SIZE: usize = 1 << 16;
const ACL_ATTRIBUTE: &str = "system.posix_acl_access";

/// Returns the absolute path of the file that opening `path` would write, which need not exist.
pub fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINK_COUNT {
        match path.symlink_metadata() {
            Ok(metadata) if metadata.is_symlink() => path.set_file_name(path.read_link()?),
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => return Ok(path),
        }
    }
    Err(io::Error::other("too many levels of symbolic links"))
}

/// Returns whether `path` is the regular file to which standard output is redirected, as `/dev/stdout` can be.
pub fn is_redirected_stdout(path: &Path) -> bool {
    let stdout = io::stdout().as_fd().try_clone_to_owned().and_then(|fd| File::from(fd).metadata());
    let (Ok(stdout), Ok(file)) = (stdout, path.metadata()) else { return false };
    file.is_file() && (file.dev(), file.ino()) == (stdout.dev(), stdout.ino())
}

/// Gives `replacement` the mode and the ACL of the file at `path`, if that exists, and its owner and group as far as this user may.
pub fn copy_access_rights(path: &Path, replacement: &File) -> io::Result<()> {
    let Ok(metadata) = path.metadata() else { return Ok(()) };
    // Another group must not get the permissions of the original's.
    let mask = fchown(replacement, None, Some(metadata.gid())).map_or(0o707, |()| 0o777);
    // With an ACL, the mode has its mask in place of the group's permissions.
    copy_acl(path, replacement)?;
    replacement.set_permissions(Permissions::from_mode(metadata.mode() & mask))?;
    // Only root can change the owner.
    _ = fchown(replacement, Some(metadata.uid()), None);
    Ok(())
}

/// If `path` has no ACL, this removes the one that `replacement` has inherited from its directory.
fn copy_acl(path: &Path, replacement: &File) -> rustix::io::Result<()> {
    let mut acl = vec![0; MAX_ATTRIBUTE_SIZE];
    match getxattr(path, ACL_ATTRIBUTE, &mut acl) {
        Ok(size) => fsetxattr(replacement, ACL_ATTRIBUTE, &acl[..size], XattrFlags::empty()),
        Err(Errno::NODATA) => match fremovexattr(replacement, ACL_ATTRIBUTE) {
            Err(Errno::NODATA) => Ok(()),
            result => result,
        },
        Err(Errno::NOTSUP) => Ok(()),
        Err(error) => Err(error),
    }
}

//! The location of a backup: a directory, or a prefix in S3-compatible storage.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, ErrorKind};
use std::path::{Component, Path, PathBuf};

use bytes::Bytes;

use super::s3::S3Prefix;
use crate::{Error, Result};

/// The sizes of files, by their relative paths.
pub(super) type FileSizes = BTreeMap<String, u64>;

/// Where the files of a backup are, or those of a series.
#[derive(Clone, Debug)]
pub enum BackupLocation {
    /// A local or mounted directory.
    Directory(PathBuf),
    /// The objects below an `s3://` URL.
    S3(S3Prefix),
}

impl From<PathBuf> for BackupLocation {
    fn from(directory: PathBuf) -> Self {
        Self::Directory(directory)
    }
}

impl fmt::Display for BackupLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(directory) => directory.display().fmt(formatter),
            Self::S3(prefix) => prefix.fmt(formatter),
        }
    }
}

/// Returns `None` in place of the error for an absent file.
pub(super) fn accept_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Returns the entries of `directory` with their metadata. An absent directory has none.
fn list_entries(directory: &Path) -> io::Result<Vec<(String, std::fs::Metadata)>> {
    let mut entries = Vec::new();
    for entry in accept_absence(fs_err::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        let metadata = accept_absence(fs_err::metadata(entry.path()))?;
        entries.extend(entry.file_name().into_string().ok().zip(metadata));
    }
    Ok(entries)
}

/// Adds the files in `directory`, and in `depth` levels of subdirectories, with `prefix` before their paths.
fn collect_files(
    directory: &Path,
    prefix: &str,
    depth: usize,
    sizes: &mut FileSizes,
) -> io::Result<()> {
    for (name, metadata) in list_entries(directory)? {
        if !metadata.is_dir() {
            sizes.insert(format!("{prefix}{name}"), metadata.len());
        } else if depth > 0 {
            collect_files(&directory.join(&name), &format!("{prefix}{name}/"), depth - 1, sizes)?;
        }
    }
    Ok(())
}

/// Appends `reference` to `path`, which has no symbolic links, and resolves `..`.
fn resolve_path(mut path: PathBuf, reference: &str) -> PathBuf {
    for component in Path::new(reference).components() {
        match component {
            Component::ParentDir => _ = path.pop(),
            component => path.push(component),
        }
    }
    path
}

impl BackupLocation {
    /// Returns the location of the file or subdirectory `name`.
    pub(super) fn join_name(&self, name: &str) -> Self {
        match self {
            Self::Directory(directory) => Self::Directory(directory.join(name)),
            Self::S3(prefix) => Self::S3(prefix.replace_path(&prefix.get_path().join(name))),
        }
    }

    /// Returns the error for an invalid backup or file at this location.
    pub(super) fn create_error(&self, message: impl ToString) -> Error {
        Error::InvalidBackup { path: self.to_string().into(), message: message.to_string() }
    }

    /// Returns the content of the file at this location, or `None` if it is absent.
    pub(super) async fn read_file(&self) -> Result<Option<Bytes>> {
        Ok(match self {
            Self::Directory(path) => accept_absence(fs_err::read(path))?.map(Bytes::from),
            Self::S3(prefix) => prefix.read_object().await?,
        })
    }

    /// Removes this directory with its content, if it exists.
    pub(super) async fn remove_directory(&self) -> Result<()> {
        match self {
            Self::Directory(directory) => _ = accept_absence(fs_err::remove_dir_all(directory))?,
            Self::S3(prefix) => prefix.remove_objects(|_| true).await?,
        }
        Ok(())
    }

    /// Returns the files in this directory, and at least those in its direct subdirectories.
    pub(super) async fn list_files(&self) -> Result<FileSizes> {
        let mut sizes = FileSizes::new();
        match self {
            Self::Directory(directory) => collect_files(directory, "", 1, &mut sizes)?,
            Self::S3(prefix) => sizes = prefix.list_objects().await?,
        }
        Ok(sizes)
    }

    /// Returns the names of the direct subdirectories.
    pub(super) async fn list_directories(&self) -> Result<Vec<String>> {
        Ok(match self {
            Self::Directory(directory) => (list_entries(directory)?.into_iter())
                .filter_map(|(name, metadata)| metadata.is_dir().then_some(name))
                .collect(),
            Self::S3(prefix) => prefix.list_prefixes().await?,
        })
    }

    /// Returns the text by which a backup at this existing location names `base`. It is a relative path within one file
    /// system tree or bucket, so that a chain can be moved or uploaded as a whole.
    pub(super) fn format_reference(&self, base: &Self) -> Result<String> {
        let relative_path = match (self, base) {
            (Self::Directory(own), Self::Directory(base)) => {
                pathdiff::diff_paths(fs_err::canonicalize(base)?, fs_err::canonicalize(own)?)
            }
            (Self::S3(_), Self::Directory(base)) => Some(fs_err::canonicalize(base)?),
            (Self::S3(own), Self::S3(base)) if own.has_bucket_of(base) => {
                pathdiff::diff_paths(base.get_path(), own.get_path())
            }
            (_, Self::S3(base)) => return Ok(base.to_string()),
        };
        let text = relative_path.and_then(|path| path.into_os_string().into_string().ok());
        text.ok_or_else(|| base.create_error("the path of a base must be UTF-8"))
    }

    /// Returns the location that `reference` names, which is the result of [`Self::format_reference`].
    pub(super) fn resolve_reference(&self, reference: &str) -> Result<Self> {
        if S3Prefix::is_url(reference) {
            return Ok(Self::S3(S3Prefix::from_url(reference)?));
        }
        Ok(match self {
            Self::Directory(own) => {
                // A concurrent run of a series can have removed it.
                let own = accept_absence(fs_err::canonicalize(own))?
                    .ok_or_else(|| self.create_error("no such directory"))?;
                resolve_path(own, reference).into()
            }
            Self::S3(_) if Path::new(reference).is_absolute() => PathBuf::from(reference).into(),
            Self::S3(own) => Self::S3(own.replace_path(&resolve_path(own.get_path(), reference))),
        })
    }
}

//! The exclusive use of the location of a new backup. Its manifest appears only after all other files are durable.

use std::path::Path;

use futures::{StreamExt, TryStreamExt, stream};
use tempfile::TempDir;

use super::chain::check_manifest_files;
use super::location::BackupLocation;
use super::manifest::{MANIFEST_FILE_NAME, Manifest, RangeEntry};
use super::output_directory::{
    CLAIM_FILE_NAME, CLAIMED_MESSAGE, DirectoryClaim, NOT_EMPTY_MESSAGE,
};
use super::range_file::{FILE_EXTENSION, fetch_file, get_file_name};
use super::s3::S3Prefix;
use crate::{ProgressReporter, Result};

const MAX_CONCURRENT_UPLOAD_COUNT: usize = 4;

pub(super) enum Destination<'a> {
    Directory {
        directory: &'a Path,
        _claim: DirectoryClaim,
    },
    /// A snapshot rewrites files, so they wait in a temporary directory until it is complete.
    S3 {
        prefix: &'a S3Prefix,
        staging_directory: TempDir,
        /// Whether the prefix may have range files, and no request for the manifest has been sent.
        has_unfinished_files: bool,
    },
}

fn locate_object(prefix: &S3Prefix, name: &str) -> S3Prefix {
    prefix.replace_path(&prefix.get_path().join(name))
}

impl<'a> Destination<'a> {
    /// Claims `location`, which must be empty or absent. The caller must call [`Self::release_claim`].
    pub async fn claim_location(location: &'a BackupLocation) -> Result<Self> {
        let prefix = match location {
            BackupLocation::S3(prefix) => prefix,
            BackupLocation::Directory(directory) => {
                let _claim = DirectoryClaim::create(directory)?;
                return Ok(Self::Directory { directory, _claim });
            }
        };
        let staging_directory = tempfile::tempdir()?;
        if !locate_object(prefix, CLAIM_FILE_NAME).create_new_object().await? {
            return Err(location.create_error(CLAIMED_MESSAGE));
        }
        let destination = Self::S3 { prefix, staging_directory, has_unfinished_files: false };
        let error = match location.list_files().await {
            Ok(files) if files.keys().all(|name| name == CLAIM_FILE_NAME) => {
                return Ok(destination);
            }
            Ok(_) => location.create_error(NOT_EMPTY_MESSAGE),
            Err(error) => error,
        };
        destination.release_claim().await;
        Err(error)
    }

    /// Returns the directory for the range files.
    pub fn get_directory(&self) -> &Path {
        match self {
            Self::Directory { directory, .. } => directory,
            Self::S3 { staging_directory, .. } => staging_directory.path(),
        }
    }

    /// Makes the files of `manifest` durable, and then the manifest itself.
    pub async fn save_manifest(
        &mut self,
        manifest: &Manifest,
        progress: &dyn ProgressReporter,
    ) -> Result<()> {
        let staging_directory = BackupLocation::from(self.get_directory().to_owned());
        let Self::S3 { prefix, has_unfinished_files, .. } = self else {
            check_manifest_files(&staging_directory, manifest).await?;
            return manifest.save(self.get_directory());
        };
        *has_unfinished_files = true;
        let upload_file = async |entry: &RangeEntry| -> Result<()> {
            let content = fetch_file(&staging_directory, entry).await?;
            Ok(locate_object(prefix, &get_file_name(entry)).write_object(content).await?)
        };
        let uploads = stream::iter(&manifest.ranges).map(upload_file);
        let (mut uploads, mut count) = (uploads.buffer_unordered(MAX_CONCURRENT_UPLOAD_COUNT), 0);
        while uploads.try_next().await?.is_some() {
            count += 1;
            progress.report_progress("uploading files", count, manifest.ranges.len() as u64);
        }
        // Another run of a series may have removed the chain meanwhile.
        check_manifest_files(&BackupLocation::S3(S3Prefix::clone(prefix)), manifest).await?;
        // A request that fails can still create the manifest, at any later time.
        *has_unfinished_files = false;
        let content = manifest.encode_file().into();
        Ok(locate_object(prefix, MANIFEST_FILE_NAME).write_object(content).await?)
    }

    /// Also removes the range files of a backup that has failed.
    pub async fn release_claim(self) {
        let Self::S3 { prefix, has_unfinished_files, .. } = self else { return };
        // An object that stays harms no restore.
        if !has_unfinished_files
            || prefix
                .remove_objects(|name| name.ends_with(FILE_EXTENSION) && !name.contains('/'))
                .await
                .is_ok()
        {
            _ = locate_object(prefix, CLAIM_FILE_NAME).remove_object().await;
        }
    }
}

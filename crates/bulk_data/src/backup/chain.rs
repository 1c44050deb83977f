//! A chain: a full backup, and the increments of which each names the one before as its base.

use futures::{StreamExt, TryStreamExt, stream};

use super::location::BackupLocation;
use super::manifest::Manifest;
use super::range_file::{MISSING_FILE_MESSAGE, get_file_name};
use crate::{Error, Result};

const MAX_CONCURRENT_LISTING_COUNT: usize = 32;

/// One backup of a chain.
pub(super) struct Link {
    pub location: BackupLocation,
    pub manifest: Manifest,
}

impl Link {
    pub async fn load(location: BackupLocation) -> Result<Self> {
        Ok(Self { manifest: Manifest::load(&location).await?, location })
    }

    /// Returns the backup whose changes this one has, unless it is a full backup.
    async fn load_base(&self) -> Result<Option<Self>> {
        let Some(reference) = &self.manifest.base else { return Ok(None) };
        let location = self.location.resolve_reference(&reference.location)?;
        let base = Self::load(location).await.map_err(|error| match error {
            Error::InvalidBackup { path, message } => Error::InvalidBackup {
                path,
                message: format!("{message}; this is the base of {}", self.location),
            },
            error => error,
        })?;
        if base.manifest.compute_checksum() != reference.checksum {
            return Err(base.location.create_error(format!(
                "the base of {} was replaced by another backup: its manifest has checksum {}, expected {}",
                self.location,
                base.manifest.compute_checksum(),
                reference.checksum
            )));
        }
        Ok(Some(base))
    }

    /// Returns the chain that ends with this backup, from its full backup on. It reads only the manifests.
    pub async fn load_chain(self) -> Result<Vec<Self>> {
        let mut links = vec![self];
        while let Some(base) = links[links.len() - 1].load_base().await? {
            links.push(base);
        }
        links.reverse();
        Ok(links)
    }
}

/// Checks that every file of `manifest` exists at `location` and has its size.
pub(super) async fn check_manifest_files(
    location: &BackupLocation,
    manifest: &Manifest,
) -> Result<()> {
    let sizes = location.list_files().await?;
    manifest.ranges.iter().try_for_each(|entry| {
        let name = get_file_name(entry);
        let message = match sizes.get(&name) {
            Some(&size) if size == entry.byte_count => return Ok(()),
            Some(size) => format!("size {size}, expected {}", entry.byte_count),
            None => MISSING_FILE_MESSAGE.into(),
        };
        Err(location.join_name(&name).create_error(message))
    })
}

/// Checks that every file of `links` exists and has its size, without reading it.
pub(super) async fn check_file_sizes(links: &[Link]) -> Result<()> {
    let checks =
        stream::iter(links).map(|link| check_manifest_files(&link.location, &link.manifest));
    checks.buffered(MAX_CONCURRENT_LISTING_COUNT).try_collect().await
}

//! Arguments that name a local directory, or the location of a backup.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use epochkv_bulk_data::{BackupLocation, S3Prefix};

/// Returns the parser of a local directory. It refuses `-` and URLs, which the operating system would take for relative paths.
pub fn create_directory_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| check_directory(path, "a local directory"))
}

/// Returns the parser of a local directory or an `s3://` URL.
pub fn create_location_parser() -> impl TypedValueParser<Value = BackupLocation> {
    PathBufValueParser::new().try_map(|path| match path.to_str() {
        Some(url) if S3Prefix::is_url(url) => {
            S3Prefix::from_url(url).map(BackupLocation::S3).map_err(|error| error.to_string())
        }
        _ => check_directory(path, "a local directory or an s3:// URL").map(BackupLocation::from),
    })
}

fn check_directory(path: PathBuf, expected: &str) -> Result<PathBuf, String> {
    match path.to_string_lossy().split_once("://") {
        Some((scheme, _)) if !scheme.contains('/') => Err(format!(
            "{scheme}:// URLs are not supported; give {expected}, and transfer its files with another program"
        )),
        None if path.as_os_str() == "-" => Err(format!(
            "standard input and output are not supported; give {expected}, or ./- for a directory with that name"
        )),
        _ => Ok(path.clone()),
    }
}

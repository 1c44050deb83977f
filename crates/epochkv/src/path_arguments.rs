//! Arguments that name a local file or directory.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};

/// Returns the parser of a local path. It refuses a URL, which the operating system would take for a relative path.
pub fn create_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| match path.to_string_lossy().split_once("://") {
        Some((scheme, _)) if !scheme.contains('/') => Err(format!(
            "{scheme}:// URLs are not supported; give a local path, and transfer the files with another program"
        )),
        _ => Ok(path.clone()),
    })
}

/// Returns the parser of a local directory. It also refuses `-`, which elsewhere means a standard stream.
pub fn create_directory_parser() -> impl TypedValueParser<Value = PathBuf> {
    create_path_parser().try_map(|path| match path.as_os_str() == "-" {
        true => Err("standard input and output are not supported; give a local directory, or ./- for one with that name"),
        false => Ok(path),
    })
}

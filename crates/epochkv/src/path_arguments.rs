//! Arguments that name a local directory.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};

/// Returns the parser of a local directory. It refuses `-` and URLs, which the operating system would take for relative paths.
pub fn create_directory_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| match path.to_string_lossy().split_once("://") {
        Some((scheme, _)) if !scheme.contains('/') => Err(format!(
            "{scheme}:// URLs are not supported; give a local directory, and transfer its files with another program"
        )),
        None if path.as_os_str() == "-" => Err(
            "standard input and output are not supported; give a local directory, or ./- for one with that name".into(),
        ),
        _ => Ok(path.clone()),
    })
}

//! Generates the reference pages of the command line and the settings, and tests that the committed pages are current.
//!
//! A page starts with text that is edited in place. Everything after [`GENERATED_MARKER`] is generated.

mod command_line;
mod settings;

use std::fs;
use std::path::{Path, PathBuf};

const GENERATED_MARKER: &str = "<!-- The rest of this page is generated from the code. To regenerate it, run \
    `UPDATE_EXPECT=1 cargo test -p epochkv --bin epochkv reference_pages`. -->\n";

fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

/// Asserts that the page ends with `generated_text`. With `UPDATE_EXPECT=1` it rewrites the page instead.
fn assert_page_is_current(relative_path: &str, generated_text: &str) {
    let path = get_repository_path(relative_path);
    let page = fs::read_to_string(&path).unwrap();
    let (head, _) = page.split_once(GENERATED_MARKER).expect("the page must have GENERATED_MARKER");
    expect_test::expect_file![path].assert_eq(&format!("{head}{GENERATED_MARKER}{generated_text}"));
}

/// Returns a row of a Markdown table.
fn format_row(cells: &[&str]) -> String {
    let cells: Vec<_> = cells.iter().map(|cell| cell.replace('|', "\\|")).collect();
    format!("| {} |\n", cells.join(" | "))
}

#[test]
fn command_line_page_is_current() {
    assert_page_is_current("docs/reference/cli.md", &command_line::render_page());
}

#[test]
fn settings_page_is_current() {
    assert_page_is_current("docs/reference/settings.md", &settings::render_page());
}

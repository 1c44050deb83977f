//! Writes CSV that is lossless, and that a spreadsheet never evaluates as a formula.
//!
//! A row that cannot be literal text has `percent` in its `encoding` column.

use std::io::{self, Write};

use percent_encoding::{AsciiSet, CONTROLS, percent_encode};

use super::csv_reader::{BYTE_ORDER_MARK, is_column_name};
use super::lifetime::FIELD_NAME;

const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];

/// The characters at which a spreadsheet with other regional settings starts a new cell.
const CELL_SEPARATORS: [char; 4] = [';', ',', '\t', '\n'];

const ESCAPED_BYTES: &AsciiSet =
    &CONTROLS.add(b'%').add(b' ').add(b'=').add(b'+').add(b'-').add(b'@');

pub(super) fn format_header(has_lifetimes: bool) -> Vec<u8> {
    let names = ["key", "value", "encoding", FIELD_NAME];
    (names[..3 + usize::from(has_lifetimes)].join(",") + "\n").into()
}

pub(super) fn write_records<'a>(
    records: impl Iterator<Item = (&'a [u8], &'a [u8], Option<String>)>,
    has_lifetimes: bool,
    output: impl Write,
) -> io::Result<()> {
    let mut writer = csv::Writer::from_writer(output);
    let column_count = 3 + usize::from(has_lifetimes);
    for (key, value, lifetime) in records {
        let lifetime = lifetime.unwrap_or_default();
        let is_counter = str::from_utf8(value).is_ok_and(|text| text.parse::<i64>().is_ok());
        let is_swapped_header = is_column_name(key, "value") && is_column_name(value, "key");
        if is_safe_text(key)
            && (is_counter || is_safe_text(value))
            && key.trim_ascii() == key
            && !key.starts_with(BYTE_ORDER_MARK.as_bytes())
            && !is_swapped_header
        {
            writer.write_record(&[key, value, b"", lifetime.as_bytes()][..column_count])?;
        } else {
            let [key, value] = [key, value].map(|f| percent_encode(f, ESCAPED_BYTES).to_string());
            writer.write_record(&[&key, &value, "percent", &lifetime][..column_count])?;
        }
    }
    writer.flush()
}

fn is_safe_text(field: &[u8]) -> bool {
    str::from_utf8(field).is_ok_and(|text| {
        !text.starts_with('\t')
            && !text.contains(|c: char| c.is_control() && c != '\n' && c != '\t')
            && !text.split(CELL_SEPARATORS).any(is_formula)
    })
}

fn is_formula(cell: &str) -> bool {
    let cell = cell.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
    cell.starts_with(FORMULA_PREFIXES)
}

//! Prints tables and JSON. Keys, values and other users' text never reach a terminal unescaped.

use std::fmt::{Display, Write as _};
use std::io::{self, Write};
use std::time::{Duration, SystemTime};

pub use epochkv_api::{format_count, join_items};
use epochkv_bulk_data::format::encode_json_field;
use serde_json::Value;
use tabwriter::TabWriter;

/// Returns whether a terminal interprets `character`, or reorders the text around it.
fn is_unprintable(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

fn push_escaped(text: &mut String, character: char) {
    if is_unprintable(character) {
        text.extend(character.escape_default());
    } else {
        text.push(character);
    }
}

/// Escapes the unprintable characters of a message, except line feeds.
pub fn escape_control_characters(message: &str) -> String {
    join_items(message.split('\n').map(escape_line), "\n")
}

fn escape_line(line: &str) -> String {
    let mut text = String::new();
    line.chars().for_each(|character| push_escaped(&mut text, character));
    text
}

/// Returns `bytes` as one unambiguous line: `\xFF` for a byte that is not UTF-8, `\\` for a backslash.
pub fn escape_bytes(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '\\' => text.push_str("\\\\"),
                _ => push_escaped(&mut text, character),
            }
        }
        text.extend(chunk.invalid().escape_ascii().map(char::from));
    }
    text
}

/// Returns a Unix time in RFC 3339 form, in UTC.
pub fn format_time(unix_ms: u64) -> String {
    const MAX_UNIX_MS: u64 = 253_402_300_799_999;
    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms.min(MAX_UNIX_MS));
    humantime::format_rfc3339_millis(time).to_string()
}

/// Prints one line. Unlike `println!`, it returns an error if the reader has closed the pipe.
pub fn print_line(line: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{}", escape_line(&line.to_string()))
}

/// Prints `message` to standard error. Unlike `eprintln!`, it ignores a failure.
pub fn print_diagnostic(message: impl Display) {
    _ = writeln!(io::stderr(), "{}", escape_control_characters(&message.to_string()));
}

/// Notes a failure to print the outcome of a change. The exit status must still be that outcome's.
pub fn note_output_error(printed: io::Result<()>) {
    if let Err(error) = printed {
        print_diagnostic(format!("note: cannot print the outcome: {error}"));
    }
}

/// Prints `rows` in aligned columns below `header`.
pub fn print_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<()> {
    let mut writer = TabWriter::new(io::BufWriter::new(io::stdout()));
    writeln!(writer, "{}", header.join("\t"))?;
    for row in rows {
        writeln!(writer, "{}", row.map(|cell| escape_line(&cell)).join("\t").trim_end())?;
    }
    // `TabWriter::flush` does not flush the writer inside it.
    writer.into_inner().map_err(|error| io::Error::from(error.error().kind()))?.flush()
}

/// Returns `json` on one line.
pub fn format_json(json: &Value) -> String {
    let mut text = String::new();
    for character in json.to_string().chars() {
        if is_unprintable(character) {
            write!(text, "\\u{:04x}", u32::from(character)).expect("a String accepts every write");
        } else {
            text.push(character);
        }
    }
    text
}

/// Prints `json` on one line.
pub fn print_json(json: &Value) -> io::Result<()> {
    writeln!(io::stdout(), "{}", format_json(json))
}

/// Prints `json` if `is_json`, and otherwise `text`.
pub fn print_outcome(is_json: bool, json: Value, text: impl Display) -> io::Result<()> {
    if is_json { print_json(&json) } else { print_line(text) }
}

/// Sets the field `name` of `object`. Bytes that are not UTF-8 are Base64, and add `NAME_encoding`.
pub fn insert_bytes(object: &mut Value, name: &str, bytes: Option<&[u8]>) {
    let (text, encoding) = bytes.map(encode_json_field).unzip();
    object[name] = text.into();
    if let Some(encoding) = encoding.flatten() {
        object[format!("{name}_encoding")] = encoding.into();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terminal_sequences_are_escaped_and_other_text_is_kept() {
        let text = "São\u{1b}[2J\u{9b}\u{202e}\n\\";
        let bytes = [text.as_bytes(), b"\xFF"].concat();
        assert_eq!(escape_bytes(&bytes), r"São\u{1b}[2J\u{9b}\u{202e}\n\\\xff");
        let json = format_json(&text.into());
        assert_eq!(json, r#""São\u001b[2J\u009b\u202e\n\\""#);
        assert_eq!(serde_json::from_str::<String>(&json).unwrap(), text);
    }
}

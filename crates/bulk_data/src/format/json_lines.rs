//! JSON Lines: one object per line. A key or value that is not UTF-8 is Base64.

use std::borrow::Cow;
use std::io::{self, BufRead, Write};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{FieldEncoding, FormatError, Record, decode_utf8, encode_json_field};

#[derive(Deserialize)]
#[serde(expecting = "an object with a \"key\" and a \"value\" field")]
struct InputLine<'a> {
    #[serde(borrow)]
    key: &'a RawValue,
    #[serde(borrow)]
    value: &'a RawValue,
    key_encoding: Option<&'a str>,
    value_encoding: Option<&'a str>,
    /// The name of the CSV column. Ignoring it would store the encoded text.
    encoding: Option<&'a RawValue>,
    epochkv_lifetime: Option<&'a RawValue>,
}

#[derive(Serialize)]
struct OutputLine<'a> {
    key: Cow<'a, str>,
    value: Cow<'a, str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key_encoding: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_encoding: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    epochkv_lifetime: Option<String>,
}

pub(super) fn read_records(
    input: impl BufRead,
) -> impl Iterator<Item = Result<Record, FormatError>> {
    input.split(b'\n').zip(1..).filter_map(|(line, line_number)| match line {
        Ok(line) if line.trim_ascii().is_empty() => None,
        Ok(line) => Some(Record::from_fields(parse_line(&line), line_number)),
        Err(error) => Some(Err(error.into())),
    })
}

fn parse_line(line: &[u8]) -> Result<(Bytes, Bytes), String> {
    let text = decode_utf8(line)?;
    if !text.trim_start().starts_with('{') {
        return Err("expected one JSON object per line; `jq -c '.[]'` converts an array".to_owned());
    }
    let line: InputLine =
        serde_json::from_str(text).map_err(|error| match text.trim().contains('\r') {
            true => {
                format!("{}; a line must end with LF or CRLF, not CR", format_json_error(error))
            }
            false => format_json_error(error),
        })?;
    if line.epochkv_lifetime.is_some_and(|json| json.get() != "\"\"") {
        return Err(super::lifetime::create_import_error());
    }
    let name = line.encoding.and_then(|json| serde_json::from_str::<&str>(json.get()).ok());
    if name
        .and_then(|name| name.parse().ok())
        .is_some_and(|encoding: FieldEncoding| encoding != FieldEncoding::Text)
    {
        return Err(
            "the field \"encoding\" has no effect; use \"key_encoding\" and \"value_encoding\""
                .to_owned(),
        );
    }
    let key = decode_json_value("key", line.key, line.key_encoding)?;
    Ok((key, decode_json_value("value", line.value, line.value_encoding)?))
}

/// Decodes a string. Any other JSON value stands for its own text, so a number keeps its digits.
fn decode_json_value(name: &str, json: &RawValue, encoding: Option<&str>) -> Result<Bytes, String> {
    let text = match json.get() {
        "null" => return Err(format!("the {name} is null")),
        json if json.starts_with('"') => {
            Cow::Owned(serde_json::from_str::<String>(json).map_err(format_json_error)?)
        }
        json => Cow::Borrowed(json),
    };
    encoding.unwrap_or_default().parse::<FieldEncoding>()?.decode_field(text.as_bytes())
}

/// Omits the parser's line number, which is always 1.
fn format_json_error(error: serde_json::Error) -> String {
    error.to_string().replace(" at line 1 column ", " at column ")
}

pub(super) fn write_records<'a>(
    records: impl Iterator<Item = (&'a [u8], &'a [u8], Option<String>)>,
    output: impl Write,
) -> io::Result<()> {
    let mut output = io::BufWriter::new(output);
    for (key, value, epochkv_lifetime) in records {
        let (key, key_encoding) = encode_json_field(key);
        let (value, value_encoding) = encode_json_field(value);
        let line = OutputLine { key, value, key_encoding, value_encoding, epochkv_lifetime };
        serde_json::to_writer(&mut output, &line)?;
        output.write_all(b"\n")?;
    }
    output.flush()
}

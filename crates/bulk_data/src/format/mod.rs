//! The text formats of import and export. Both represent every key and value exactly.

mod csv_quoting;
mod csv_reader;
mod csv_writer;
mod field;
mod json_lines;
mod lifetime;

use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::str::FromStr;
use std::sync::mpsc::{self, Sender};

use bytes::Bytes;
pub use encoding_rs::Encoding as Charset;
use encoding_rs_io::DecodeReaderBytesBuilder;
use epochkv_kv::{Lifetime, MAX_KEY_SIZE, MAX_VALUE_SIZE};

pub use self::field::{FieldEncoding, encode_json_field};

/// A file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Comma-separated values with a `key` and a `value` column.
    Csv,
    /// One JSON object per line, with a `key` and a `value` field.
    JsonLines,
}

/// One key with its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The key.
    pub key: Bytes,
    /// The value.
    pub value: Bytes,
    /// The 1-based line on which the record starts.
    pub line_number: u64,
}

/// Why a file cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// A record is invalid.
    #[error("line {line_number}: {message}")]
    InvalidRecord {
        /// The 1-based line on which the record starts.
        line_number: u64,
        /// The cause and the fix.
        message: String,
    },
    /// A CSV file has no header row.
    #[error("line 1: expected a header row with a \"key\" and a \"value\" column, found {0:?}")]
    MissingHeader(String),
    /// A CSV file has no header row, and has a zero byte.
    #[error(
        "expected CSV text, found binary data; decompress the file, save a spreadsheet as CSV, \
         or pass --charset utf-16 for UTF-16 without a byte order mark"
    )]
    BinaryData,
    /// A complete and a faulty file could both have these rows. Each message names a line.
    #[error("{}; pass --accept-ambiguous-rows if the file is right as it is", .0.join("; "))]
    AmbiguousRows(Vec<String>),
    /// The file has another count of records than the user has stated.
    #[error("record_count {record_count} differs from --expect-records {expected_count}")]
    WrongRecordCount {
        /// The count in the file.
        record_count: u64,
        /// The stated count.
        expected_count: u64,
    },
    /// The operating system reported an error.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The records of one file, in file order.
pub type Records = Box<dyn Iterator<Item = Result<Record, FormatError>> + Send>;

impl FromStr for Format {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name.to_ascii_lowercase().as_str() {
            "csv" | "tsv" => Ok(Self::Csv),
            "jsonl" | "ndjson" | "json" => Ok(Self::JsonLines),
            _ => Err(format!("expected csv or jsonl, found {name:?}")),
        }
    }
}

impl Format {
    /// Returns the format that the extension of `path` names.
    pub fn from_extension(path: &Path) -> Option<Self> {
        path.extension()?.to_str()?.parse().ok()
    }

    /// Parses `input`. A byte order mark overrides `charset`, and the default is UTF-8.
    pub fn read_records(
        self,
        input: impl Read + Send + 'static,
        charset: Option<&'static Charset>,
    ) -> Result<Records, FormatError> {
        self.read_records_and_ambiguities(input, charset, mpsc::channel().0)
    }

    /// Like [`Self::read_records`]. It sends `ambiguities` a message for each row that a faulty file could have as well.
    pub(crate) fn read_records_and_ambiguities(
        self,
        input: impl Read + Send + 'static,
        charset: Option<&'static Charset>,
        ambiguities: Sender<String>,
    ) -> Result<Records, FormatError> {
        let mut input = BufReader::new(input);
        let marked = Charset::for_bom(input.fill_buf()?).map(|(charset, _)| charset);
        let source = marked.or(charset).filter(|&charset| charset != encoding_rs::UTF_8);
        // UTF-8 passes through undecoded, so that an invalid byte is an error and not U+FFFD.
        let text = DecodeReaderBytesBuilder::new()
            .encoding(source)
            .bom_override(true)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(input);
        let text = BufReader::with_capacity(1 << 16, text);
        let records: Records = match self {
            Self::Csv => Box::new(csv_reader::CsvReader::new(text, ambiguities)?),
            Self::JsonLines => Box::new(json_lines::read_records(text)),
        };
        Ok(match source {
            Some(charset) => Box::new(records.map(|record| record?.check_decoding(charset))),
            None => records,
        })
    }

    /// Returns the bytes that precede the first record.
    pub fn get_header(self) -> Vec<u8> {
        self.format_header(false)
    }

    /// Like [`Self::get_header`]. With `has_lifetimes`, CSV has a further column.
    pub(crate) fn format_header(self, has_lifetimes: bool) -> Vec<u8> {
        match self {
            Self::Csv => csv_writer::format_header(has_lifetimes),
            Self::JsonLines => Vec::new(),
        }
    }

    /// Writes one line for each pair of key and value.
    pub fn write_records<'a>(
        self,
        records: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        output: impl io::Write,
    ) -> io::Result<()> {
        self.write_rows(
            records.map(|(key, value)| (key, value, Lifetime::Unlimited)),
            false,
            output,
        )
    }

    /// Like [`Self::write_records`], after the header for `has_lifetimes`.
    pub(crate) fn write_rows<'a>(
        self,
        rows: impl Iterator<Item = (&'a [u8], &'a [u8], Lifetime)>,
        has_lifetimes: bool,
        output: impl io::Write,
    ) -> io::Result<()> {
        let rows =
            rows.map(|(key, value, lifetime)| (key, value, lifetime::format_lifetime(lifetime)));
        match self {
            Self::Csv => csv_writer::write_records(rows, has_lifetimes, output),
            Self::JsonLines => json_lines::write_records(rows, output),
        }
    }
}

impl Record {
    /// Rejects U+FFFD, which the decoder puts in the place of bytes that are invalid in `charset`.
    fn check_decoding(self, charset: &'static Charset) -> Result<Self, FormatError> {
        let is_damaged =
            |field: &[u8]| field.windows(3).any(|bytes| bytes == "\u{fffd}".as_bytes());
        if !is_damaged(&self.key) && !is_damaged(&self.value) {
            return Ok(self);
        }
        let message = format!(
            "the record has U+FFFD or bytes that are not valid {}; save the file as UTF-8",
            charset.name()
        );
        Err(FormatError::InvalidRecord { line_number: self.line_number, message })
    }

    /// Checks the limits of the data model, and attaches `line_number` to the record or the error.
    fn from_fields(
        fields: Result<(Bytes, Bytes), String>,
        line_number: u64,
    ) -> Result<Self, FormatError> {
        let message = match fields {
            Ok((key, _)) if key.is_empty() => "the key is empty".to_owned(),
            Ok((key, _)) if key.len() > MAX_KEY_SIZE => {
                format!("key_size {} exceeds max_key_size {MAX_KEY_SIZE}", key.len())
            }
            Ok((_, value)) if value.len() > MAX_VALUE_SIZE => {
                format!("value_size {} exceeds max_value_size {MAX_VALUE_SIZE}", value.len())
            }
            Ok((key, value)) => return Ok(Self { key, value, line_number }),
            Err(message) => message,
        };
        Err(FormatError::InvalidRecord { line_number, message })
    }
}

fn decode_utf8(bytes: &[u8]) -> Result<&str, String> {
    str::from_utf8(bytes).map_err(|error| {
        let byte = bytes[error.valid_up_to()];
        format!("byte 0x{byte:02X} is not valid UTF-8; pass --charset, for example windows-1252")
    })
}

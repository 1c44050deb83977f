//! Reads CSV as programs write it and as spreadsheets save it.
//!
//! The header row decides the delimiter and the columns. Title rows above it and empty rows are skipped.

use std::io::{self, BufRead, Cursor, Read};
use std::sync::mpsc::Sender;

use bytes::Bytes;
use csv::ByteRecord;

use super::csv_quoting::check_quotes;
use super::{FieldEncoding, FormatError, Record, decode_utf8};

const DELIMITERS: [u8; 4] = *b",;\t|";

pub(super) const BYTE_ORDER_MARK: &str = "\u{feff}";

/// The size of the start of the file in which the header row must be.
const MAX_PREAMBLE_SIZE: u64 = 1 << 16;

/// Appended to the input as a last row. It is not UTF-8, so no valid file holds it. The parser
/// accepts an unclosed quote silently, but then this ends up inside a field.
const END_MARKER: &[u8] = b"\n\xFF\xFE\xFF";

/// The layout that the header row defines.
struct Header {
    delimiter: u8,
    /// The count of rows up to and including the header row.
    row_count: usize,
    column_count: usize,
    key_index: usize,
    value_index: usize,
    encoding_index: Option<usize>,
    lifetime_index: Option<usize>,
    /// Whether spaces surround the column names. Only then are the fields trimmed too.
    is_padded: bool,
    names: ByteRecord,
}

type Input<R> = io::Chain<io::Chain<Cursor<Vec<u8>>, R>, &'static [u8]>;

pub(super) struct CsvReader<R> {
    parser: csv::Reader<LineCounter<Input<R>>>,
    header: Header,
    row: ByteRecord,
    ambiguities: Sender<String>,
    has_reported_shifted_row: bool,
}

impl<R: BufRead> CsvReader<R> {
    pub(super) fn new(mut input: R, ambiguities: Sender<String>) -> Result<Self, FormatError> {
        let mut preamble = Vec::new();
        input.by_ref().take(MAX_PREAMBLE_SIZE).read_to_end(&mut preamble)?;
        let header = find_header(&preamble)?;
        let input = LineCounter::new(Cursor::new(preamble).chain(input).chain(END_MARKER));
        let parser = create_parser(header.delimiter, input);
        let mut reader = Self {
            parser,
            header,
            row: ByteRecord::new(),
            ambiguities,
            has_reported_shifted_row: false,
        };
        let mut line_number = 1;
        let mut first_record_line = None;
        let mut ambiguous_lines = Vec::new();
        for row_number in 1..=reader.header.row_count {
            line_number = reader.read_row()?.unwrap_or(line_number);
            if row_number < reader.header.row_count && reader.has_key_and_value() {
                first_record_line.get_or_insert(line_number);
            } else if row_number < reader.header.row_count && reader.has_key_and_value_field() {
                ambiguous_lines.push(line_number);
            }
        }
        if let Some(record_line) = first_record_line {
            let message = format!(
                "the row has a key and a value, but precedes the header on line {line_number}; \
                 move the header above it, or remove the row if it is a title"
            );
            return Err(FormatError::InvalidRecord { line_number: record_line, message });
        }
        check_column_names(&reader.header.names)
            .map_err(|message| FormatError::InvalidRecord { line_number, message })?;
        if let Some(first_line) = ambiguous_lines.first() {
            _ = reader.ambiguities.send(format!(
                "line {first_line}: the row may be a title, or a record with an empty value that \
                 belongs below the header on line {line_number} (row_count {})",
                ambiguous_lines.len()
            ));
        }
        Ok(reader)
    }

    /// Reads the next row, and returns the number of its first line.
    fn read_row(&mut self) -> io::Result<Option<u64>> {
        let offset = self.parser.position().byte();
        let has_row = self.parser.read_byte_record(&mut self.row)?;
        Ok(has_row.then(|| self.parser.get_mut().find_line_number(offset)))
    }

    fn has_key_and_value(&self) -> bool {
        let indexes = [self.header.key_index, self.header.value_index];
        indexes.iter().all(|&index| self.row.get(index).is_some_and(|field| !is_blank(field)))
    }

    /// Returns whether the row would be a valid record below the header, possibly with an empty value.
    /// The line `sep=;` is Excel's declaration of the delimiter.
    fn has_key_and_value_field(&self) -> bool {
        self.row.as_slice() != b"sep="
            && self.row.get(self.header.key_index).is_some_and(|field| !is_blank(field))
            && self.header.value_index < self.row.len()
    }

    fn lacks_line_end(&self) -> bool {
        self.parser.get_ref().get_text_from(self.parser.position().byte()) == &END_MARKER[1..]
    }

    /// Returns whether the file ends inside the row, before a column or before the name of the
    /// row's encoding.
    fn is_row_truncated(&self) -> bool {
        let Self { header, row, .. } = self;
        let lacks_encoding = header.encoding_index.is_some_and(|index| {
            index + 1 == row.len() && row[index].is_empty() && row.as_slice().contains(&b'%')
        });
        (row.len() < header.column_count || lacks_encoding) && self.lacks_line_end()
    }

    /// Returns whether an unquoted delimiter may have moved the rest of the key or the value into an ignored column. The row
    /// then has more fields than the header row, and a final delimiter gives the same.
    fn may_be_shifted(&self) -> bool {
        let Self { header, row, .. } = self;
        let mut later_indexes = header.key_index.max(header.value_index) + 1..header.column_count;
        row.len() > header.names.len()
            && later_indexes
                .any(|index| Some(index) != header.encoding_index && !is_blank(&row[index]))
    }

    /// Returns whether the row could be the header of a concatenated file. A record of an export never can: it names
    /// its encoding, or has the header's order.
    fn is_row_header(&self) -> bool {
        let Self { header, row, .. } = self;
        let find_column = |name| row.iter().position(|field| is_column_name(field, name));
        let Some(indexes) = find_column("key").zip(find_column("value")) else { return false };
        match header.encoding_index.and_then(|index| row.get(index)) {
            Some(field) if is_blank(field) => indexes != (header.key_index, header.value_index),
            Some(field) => {
                !decode_utf8(field).is_ok_and(|name| name.parse::<FieldEncoding>().is_ok())
            }
            None => true,
        }
    }

    fn decode_row(&self) -> Result<(Bytes, Bytes), String> {
        let Self { header, row, .. } = self;
        if row.as_slice().ends_with(END_MARKER) {
            return Err("a quoted field has no closing quote".to_owned());
        }
        let text = self.parser.get_ref().get_row_text(self.parser.position().byte());
        let paddings = match text.contains(&b'"') {
            true => check_quotes(text, header.delimiter, header.is_padded)?,
            false => Vec::new(),
        };
        if self.is_row_header() {
            return Err("the row repeats the header; remove it, or use JSON Lines".to_owned());
        }
        if text.starts_with(BYTE_ORDER_MARK.as_bytes()) {
            return Err("the row starts with a byte order mark, as in a concatenated file; remove the mark, or \
                        quote the field if the mark belongs to it"
                .to_owned());
        }
        let has_extra_field = row.iter().skip(header.column_count).any(|field| !is_blank(field));
        if has_extra_field || row.len() <= header.key_index.max(header.value_index) {
            return Err(format!(
                "field_count {} differs from the header's column_count {} (delimiter {:?})",
                row.len(),
                header.column_count,
                char::from(header.delimiter)
            ));
        }
        if self.is_row_truncated() {
            return Err(
                "the file ends inside the row; if the row is complete, add a line end".to_owned()
            );
        }
        if header
            .lifetime_index
            .and_then(|index| row.get(index))
            .is_some_and(|field| !is_blank(field))
        {
            return Err(super::lifetime::create_import_error());
        }
        let encoding_name = header.encoding_index.and_then(|index| row.get(index));
        let encoding: FieldEncoding = decode_utf8(encoding_name.unwrap_or_default())?.parse()?;
        let decode_column = |index: usize| {
            let text = decode_utf8(&row[index])?;
            if let Some(padding) = paddings.get(index).copied().flatten() {
                return encoding.decode_field(&text.as_bytes()[..text.len() - padding]);
            }
            if header.is_padded && text.starts_with(' ') && text.trim_start().starts_with('"') {
                return Err("a space precedes an opening quote; remove the space".to_owned());
            }
            encoding.decode_field(if header.is_padded { text.trim() } else { text }.as_bytes())
        };
        Ok((decode_column(header.key_index)?, decode_column(header.value_index)?))
    }
}

impl<R: BufRead> Iterator for CsvReader<R> {
    type Item = Result<Record, FormatError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let line_number = match self.read_row() {
                Ok(line_number) => line_number?,
                Err(error) => return Some(Err(error.into())),
            };
            let content = self.row.as_slice();
            if !is_blank(content) && content != &END_MARKER[1..] {
                if self.lacks_line_end() {
                    _ = self.ambiguities.send(format!(
                        "line {line_number}: the last row has no line end, so the file may be truncated"
                    ));
                }
                if !self.has_reported_shifted_row && self.may_be_shifted() {
                    self.has_reported_shifted_row = true;
                    _ = self.ambiguities.send(format!(
                        "line {line_number}: field_count {} exceeds the header's {}, so a field of this row or of \
                         later ones may have an unquoted {:?}",
                        self.row.len(),
                        self.header.names.len(),
                        char::from(self.header.delimiter)
                    ));
                }
                return Some(Record::from_fields(self.decode_row(), line_number));
            }
        }
    }
}

/// Returns whether `field` names the column `name` in a header behind the start of the input.
pub(super) fn is_column_name(field: &[u8], name: &str) -> bool {
    // The parser keeps the quotes behind a byte order mark.
    let is_padding = |c: char| c.is_whitespace() || c == '"' || c == '\u{feff}';
    str::from_utf8(field).is_ok_and(|text| text.trim_matches(is_padding).eq_ignore_ascii_case(name))
}

fn is_blank(field: &[u8]) -> bool {
    field.trim_ascii().is_empty()
}

fn create_parser<R: Read>(delimiter: u8, input: R) -> csv::Reader<R> {
    csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(input)
}

/// Returns the first row that has a `key` and a `value` column under any delimiter.
fn find_header(preamble: &[u8]) -> Result<Header, FormatError> {
    let candidates = DELIMITERS.into_iter().filter_map(|delimiter| {
        let rows = create_parser(delimiter, preamble).into_byte_records().map_while(Result::ok);
        rows.zip(1..).find_map(|(row, row_count)| parse_header(&row, delimiter, row_count))
    });
    candidates.min_by_key(|header| header.row_count).ok_or_else(|| {
        if preamble.contains(&0) {
            return FormatError::BinaryData;
        }
        let text = String::from_utf8_lossy(preamble);
        let first_line = text.lines().next().unwrap_or_default();
        FormatError::MissingHeader(first_line.chars().take(80).collect())
    })
}

fn parse_header(row: &ByteRecord, delimiter: u8, row_count: usize) -> Option<Header> {
    let names: Vec<_> = row.iter().map(String::from_utf8_lossy).collect();
    let find_column =
        |expected: &str| names.iter().position(|name| name.trim().eq_ignore_ascii_case(expected));
    let (key_index, value_index) = (find_column("key")?, find_column("value")?);
    Some(Header {
        delimiter,
        row_count,
        column_count: names.iter().rposition(|name| !name.trim().is_empty())? + 1,
        key_index,
        value_index,
        encoding_index: find_column("encoding"),
        lifetime_index: find_column(super::lifetime::FIELD_NAME),
        is_padded: [key_index, value_index].iter().any(|&i| names[i].trim() != names[i]),
        names: row.clone(),
    })
}

/// Rejects a header that leaves open which column is meant, or how it is encoded.
fn check_column_names(names: &ByteRecord) -> Result<(), String> {
    let count_columns = |expected: &str| {
        names
            .iter()
            .filter(|name| name.trim_ascii().eq_ignore_ascii_case(expected.as_bytes()))
            .count()
    };
    if let Some(name) = ["key", "value", "encoding"].iter().find(|name| count_columns(name) > 1) {
        return Err(format!("the header has several {name:?} columns; rename all but one"));
    }
    match ["key_encoding", "value_encoding"].iter().find(|name| count_columns(name) > 0) {
        Some(name) => {
            Err(format!("CSV has no {name:?} column; \"encoding\" applies to both fields"))
        }
        None => Ok(()),
    }
}

/// Maps byte offsets to line numbers. The parser's own count is that of the previous row's end,
/// which is too low after an empty line and in a file with CRLF.
struct LineCounter<R> {
    input: R,
    /// The bytes from `offset` on that the parser has read.
    uncounted: Vec<u8>,
    counted_size: usize,
    offset: u64,
    line_number: u64,
}

impl<R> LineCounter<R> {
    fn new(input: R) -> Self {
        Self { input, uncounted: Vec::new(), counted_size: 0, offset: 0, line_number: 1 }
    }

    /// Returns the bytes from the line that was last found up to the offset `end`.
    fn get_row_text(&self, end: u64) -> &[u8] {
        &self.uncounted[self.counted_size..][..(end - self.offset) as usize]
    }

    /// Returns the bytes from the offset `start` on that the parser has read.
    fn get_text_from(&self, start: u64) -> &[u8] {
        &self.uncounted[self.counted_size..][(start - self.offset) as usize..]
    }

    /// Returns the number of the first non-empty line at or after `offset`, which never decreases.
    fn find_line_number(&mut self, offset: u64) -> u64 {
        let bytes = &self.uncounted[self.counted_size..];
        let mut size = (offset - self.offset) as usize;
        size += bytes[size..].iter().take_while(|byte| b"\r\n".contains(byte)).count();
        let is_line_end = |&index: &usize| match bytes[index] {
            b'\r' => bytes.get(index + 1) != Some(&b'\n'),
            byte => byte == b'\n',
        };
        self.line_number += (0..size).filter(is_line_end).count() as u64;
        self.counted_size += size;
        self.offset += size as u64;
        self.line_number
    }
}

impl<R: Read> Read for LineCounter<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = self.input.read(buffer)?;
        self.uncounted.drain(..std::mem::take(&mut self.counted_size));
        self.uncounted.extend_from_slice(&buffer[..size]);
        Ok(size)
    }
}

//! Checks all of an import's file before the first write, and then reads only what it has checked.

use std::path::PathBuf;
use std::sync::mpsc;

use rayon::slice::ParallelSliceMut;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed, xxh3_128};

use super::near_counters::is_near_counter;
use crate::format::{Charset, Format, FormatError, Record, Records};
use crate::load::KeySample;
use crate::temporary_copy::ChecksumReader;
use crate::{Error, ProgressReporter, Result};

/// The count of records between two progress reports of the check.
const PROGRESS_INTERVAL: usize = 1 << 16;

/// A file that can be read twice.
#[derive(Clone, Debug)]
pub struct ImportSource {
    /// The file.
    pub path: PathBuf,
    /// Its format.
    pub format: Format,
    /// Its character set; `None` for UTF-8.
    pub charset: Option<&'static Charset>,
    /// For a temporary copy, the result of [`crate::copy_with_checksum`].
    pub checksum: Option<u128>,
    /// The count of records that the file must have.
    pub expected_record_count: Option<u64>,
    /// Whether a last CSV row without a line end is complete, and a row without a value above the header is a title.
    pub accepts_ambiguous_rows: bool,
}

pub(super) struct CheckedFile {
    /// The result of [`hash_record`] for each record, in file order.
    pub record_hashes: Vec<u64>,
    pub content_hash: u128,
    pub sample: KeySample,
}

impl ImportSource {
    fn open_file(&self) -> Result<impl std::io::Read + use<>> {
        Ok(ChecksumReader::new(fs_err::File::open(&self.path)?.into_file(), self.checksum))
    }

    fn read_records(&self) -> Result<Records> {
        Ok(self.format.read_records(self.open_file()?, self.charset)?)
    }

    /// Reads the file again, and gives an error in place of a record that differs from `record_hashes`.
    pub(super) fn read_checked_records(
        &self,
        record_hashes: Vec<u64>,
    ) -> Result<impl Iterator<Item = Result<Record>>> {
        let (mut records, mut hashes) = (self.read_records()?, record_hashes.into_iter());
        Ok(std::iter::from_fn(move || match (records.next(), hashes.next()) {
            (None, None) => None,
            (Some(Ok(record)), Some(hash)) if hash_record(&record.key, &record.value) == hash => {
                Some(Ok(record))
            }
            (Some(Err(FormatError::Io(error))), _) => Some(Err(error.into())),
            _ => Some(Err(create_changed_error())),
        }))
    }

    pub(super) fn check_records(&self, progress: &dyn ProgressReporter) -> Result<CheckedFile> {
        let (mut key_hashes, mut hasher, mut sample) =
            (Vec::new(), Xxh3::new(), KeySample::default());
        let mut record_hashes = Vec::new();
        let (mut near_counter_count, mut first_near_counter) = (0_u64, None);
        let (sender, ambiguities) = mpsc::channel();
        for record in
            self.format.read_records_and_ambiguities(self.open_file()?, self.charset, sender)?
        {
            let Record { key, value, line_number } = record?;
            if is_near_counter(&value) {
                near_counter_count += 1;
                first_near_counter.get_or_insert_with(|| (line_number, value.clone()));
            }
            let key_hash = xxh3_128(&key);
            hasher.update(&key_hash.to_le_bytes());
            hasher.update(&value);
            sample.add_imported_record(&key, value.len());
            key_hashes.push(key_hash);
            record_hashes.push(hash_record(&key, &value));
            if key_hashes.len() % PROGRESS_INTERVAL == 0 {
                let record_count = key_hashes.len() as u64;
                progress.report_progress("checking records", record_count, record_count);
            }
        }
        // Records are written in any order, so a repeated key would get an arbitrary value.
        key_hashes.par_sort_unstable();
        if let Some(pair) = key_hashes.windows(2).find(|pair| pair[0] == pair[1]) {
            self.report_duplicate(pair[0])?;
        }
        let record_count = record_hashes.len() as u64;
        if let Some(expected_count) = self.expected_record_count
            && expected_count != record_count
        {
            return Err(FormatError::WrongRecordCount { record_count, expected_count }.into());
        }
        // One option accepts all ambiguities, so the error must name all of them.
        let ambiguities = Vec::from_iter(ambiguities.try_iter());
        if !ambiguities.is_empty() && !self.accepts_ambiguous_rows {
            return Err(FormatError::AmbiguousRows(ambiguities).into());
        }
        if let Some((line_number, value)) = first_near_counter {
            progress.report_notice(&format!(
                "line {line_number}: the value {:?} is stored as text, on which add and reserve fail \
                 (value_count {near_counter_count}); write a counter as plain digits, such as 1250",
                String::from_utf8_lossy(&value)
            ));
        }
        Ok(CheckedFile { record_hashes, content_hash: hasher.digest128(), sample })
    }

    /// Returns an error that names the first two records whose key has `key_hash`.
    fn report_duplicate(&self, key_hash: u128) -> Result<()> {
        let records = self.read_records()?.map_while(Result::ok);
        let mut matching = records.filter(|record| xxh3_128(&record.key) == key_hash);
        let (Some(first), Some(second)) = (matching.next(), matching.next()) else {
            return Err(create_changed_error());
        };
        let key = String::from_utf8_lossy(&first.key);
        let message = format!("key {key:?} is also on line {}", first.line_number);
        Err(FormatError::InvalidRecord { line_number: second.line_number, message }.into())
    }
}

/// Checks every record of `source` without a cluster, and returns their count.
pub fn check_import(source: &ImportSource, progress: &dyn ProgressReporter) -> Result<u64> {
    Ok(source.check_records(progress)?.record_hashes.len() as u64)
}

fn hash_record(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64_with_seed(key, 0))
}

fn create_changed_error() -> Error {
    Error::Precondition("the file changed during the import".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    struct NoProgress;

    impl ProgressReporter for NoProgress {
        fn report_progress(&self, _: &'static str, _: u64, _: u64) {}
        fn report_notice(&self, _: &str) {}
    }

    fn create_source(file: &tempfile::NamedTempFile) -> ImportSource {
        ImportSource {
            path: file.path().to_owned(),
            format: Format::Csv,
            charset: None,
            checksum: None,
            expected_record_count: None,
            accepts_ambiguous_rows: false,
        }
    }

    #[test]
    fn check_refuses_each_row_that_a_faulty_file_could_have() {
        const LINE_END: &str = "the last row has no line end";
        let file = tempfile::NamedTempFile::new().unwrap();
        let source = create_source(&file);
        let accepting_source = ImportSource { accepts_ambiguous_rows: true, ..source.clone() };
        for (content, expected_parts) in [
            ("key,value\nseats,50", &["line 2: ", LINE_END][..]),
            ("a,\nb,\nkey,value\nseats,50\n", &["line 1: the row may be a title", "row_count 2"]),
            ("a,\nkey,value\nseats,50", &["line 1: the row may be a title", "line 3: ", LINE_END]),
            ("Title\n,\nkey,value\nseats,50\n", &[]),
            ("sep=;\nkey;value\nseats;50\n", &[]),
            ("key,value\r\nseats,50\r\n", &[]),
            ("key,value\rseats,50\r", &[]),
        ] {
            fs_err::write(file.path(), content).unwrap();
            let error = check_import(&source, &NoProgress).err().map(|error| error.to_string());
            assert_eq!(error.is_none(), expected_parts.is_empty(), "{content:?}: {error:?}");
            let message = error.unwrap_or_default();
            assert!(expected_parts.iter().all(|part| message.contains(part)), "{message}");
            assert_eq!(check_import(&accepting_source, &NoProgress).unwrap(), 1);
        }
    }

    /// The limit of the fault model: a file that is cut at a line end is also a complete, shorter file.
    #[test]
    fn truncated_file_is_accepted_only_at_a_line_end_and_without_an_expected_count() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (format, content, row_ends) in [
            (Format::Csv, "key,value\nseats,5000\nberths,200\n", &['\n'][..]),
            (Format::Csv, "key,value\r\na,\"b\"\"c\"\r\nd,\"e\"\"f\"\r\n", &['\r', '\n']),
            (Format::Csv, "value;key;note\n50;seats;new\n20;berths;old\n", &['\n']),
            (
                Format::JsonLines,
                "{\"key\":1,\"value\":50}\n{\"key\":2,\"value\":20}\n",
                &['}', '\n'],
            ),
        ] {
            let source = ImportSource { format, ..create_source(&file) };
            let counted_source = ImportSource { expected_record_count: Some(2), ..source.clone() };
            for size in content.find('\n').unwrap() + 1..=content.len() {
                let (prefix, suffix) = content.split_at(size);
                fs_err::write(file.path(), prefix).unwrap();
                let results = [&source, &counted_source]
                    .map(|source| check_import(source, &NoProgress).is_ok());
                let expected = [
                    prefix.ends_with(row_ends),
                    suffix.trim().is_empty() && prefix.ends_with(row_ends),
                ];
                assert_eq!(results, expected, "{prefix:?}");
            }
        }
    }

    #[test]
    fn second_reading_fails_at_the_first_record_that_was_not_checked() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let source = create_source(&file);
        for changed_rows in ["b,9\n", "c,2\n", "", "b\n"] {
            fs_err::write(file.path(), "key,value\na,1\nb,2\n").unwrap();
            let hashes = source.check_records(&NoProgress).unwrap().record_hashes;
            fs_err::write(file.path(), format!("key,value\na,1\n{changed_rows}")).unwrap();
            let mut records = source.read_checked_records(hashes).unwrap();
            assert_eq!(records.next().unwrap().unwrap().key, "a");
            assert!(matches!(records.next(), Some(Err(Error::Precondition(_)))));
        }
    }
}

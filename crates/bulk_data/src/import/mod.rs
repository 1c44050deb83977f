//! Loads a CSV or JSON Lines file: one pass checks all of it, and a second writes it.

mod blocks;
mod checkpoint;
mod input_path;
mod lock;
mod rollback;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Instant;

use epochkv_client::AdminClient;
use rayon::slice::ParallelSliceMut;
use serde::Serialize;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed, xxh3_128};

use self::blocks::BlockWriter;
pub use self::blocks::UncertainRecordAction;
use self::checkpoint::{Checkpoint, ImportIdentity};
use crate::format::{Charset, Format, FormatError, Record, Records};
use crate::load::{KeySample, connect_bulk_client, connect_load_clients, split_ranges};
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
}

/// How to write the records.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// Whether a record replaces an existing value.
    pub overwrites: bool,
    /// The highest count of records per second.
    pub max_rate: Option<NonZeroU64>,
    /// The file that lets an interrupted import skip the records that it has written. It is ignored if the source is a
    /// file descriptor's path.
    pub checkpoint_path: Option<PathBuf>,
    /// The directory for that file if `checkpoint_path` is `None`, is not writable, or belongs to another import.
    pub state_directory: Option<PathBuf>,
    /// `None` stops the import at such a record.
    pub uncertain_record_action: Option<UncertainRecordAction>,
}

/// What an import did with the file's records.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ImportSummary {
    /// The records in the file.
    pub record_count: u64,
    /// The records that this run stored, or repeated with an interrupted run's request ID.
    pub written_count: u64,
    /// The records whose key already had a value, which was kept.
    pub existing_count: u64,
    /// The records that an interrupted run had finished.
    pub resumed_count: u64,
    /// The duration of the writes, without the check and the splits.
    pub write_duration_s: f64,
}

impl ImportSummary {
    fn get_finished_count(&self) -> u64 {
        self.resumed_count + self.written_count + self.existing_count
    }
}

struct CheckedFile {
    /// The result of [`hash_record`] for each record, in file order.
    record_hashes: Vec<u64>,
    content_hash: u128,
    sample: KeySample,
}

impl ImportSource {
    fn open_file(&self) -> Result<impl std::io::Read + use<>> {
        Ok(ChecksumReader::new(fs_err::File::open(&self.path)?.into_file(), self.checksum))
    }

    fn read_records(&self) -> Result<Records> {
        Ok(self.format.read_records(self.open_file()?, self.charset)?)
    }

    /// Reads the file again, and gives an error in place of a record that differs from `record_hashes`.
    fn read_checked_records(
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

    fn check_records(&self, progress: &dyn ProgressReporter) -> Result<CheckedFile> {
        let (mut key_hashes, mut hasher, mut sample) =
            (Vec::new(), Xxh3::new(), KeySample::default());
        let mut record_hashes = Vec::new();
        let (sender, ambiguities) = mpsc::channel();
        for record in
            self.format.read_records_and_ambiguities(self.open_file()?, self.charset, sender)?
        {
            let Record { key, value, .. } = record?;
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
        ambiguities.try_iter().for_each(|message| progress.report_notice(&message));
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

/// Writes the records of `source`, unless one of them is invalid.
pub async fn import_records(
    admin: &AdminClient,
    source: &ImportSource,
    options: &ImportOptions,
    progress: &dyn ProgressReporter,
) -> Result<ImportSummary> {
    let CheckedFile { record_hashes, content_hash, sample } = source.check_records(progress)?;
    let identity = ImportIdentity {
        cluster_id: admin.get_cluster_id().await?,
        content_hash: format!("{content_hash:032x}"),
        overwrites: options.overwrites,
    };
    // `get_cluster_id` has pinned the name.
    let cluster_name = admin.get_options().cluster_name.clone().filter(|name| !name.is_empty());
    let mut checkpoint = Checkpoint::open(&source.path, options, identity, cluster_name)?;
    let position = checkpoint.load_position()?;
    let is_resumed = position.is_some();
    let mut position = position.unwrap_or_default();
    let record_count = record_hashes.len() as u64;
    let resumed_count = position.finished_count + position.finished_indexes.len() as u64;
    if let Some(path) = checkpoint.find_path().filter(|_| is_resumed) {
        let path = path.display();
        progress.report_notice(&format!(
            "resuming after {resumed_count} finished records, from {path}"
        ));
    }
    split_ranges(admin, sample, progress).await;
    let finished_count = position.finished_count as usize;
    let read_unfinished_records = |record_hashes| {
        let mut records = source.read_checked_records(record_hashes)?;
        records.by_ref().take(finished_count).try_for_each(|record| record.map(drop))?;
        Ok::<_, Error>(records)
    };
    // Release 0.2.0 recorded no request ID and no end of its writes, so it may have written any unfinished record.
    let unrecorded_puts = (is_resumed && position.started_block.is_none())
        .then(|| read_unfinished_records(record_hashes.clone()))
        .transpose()?;
    let all_records = (resumed_count > 0)
        .then(|| source.read_checked_records(record_hashes.clone()))
        .transpose()?;
    let records = read_unfinished_records(record_hashes)?;
    let mut writer = BlockWriter {
        load_clients: connect_load_clients(admin).await?,
        client: connect_bulk_client(admin).await?,
        options,
        progress,
        checkpoint,
        summary: ImportSummary { record_count, resumed_count, ..Default::default() },
        may_have_effect: is_resumed,
    };
    if let Some(records) = all_records {
        writer.check_finished_records(records, &position).await?;
    }
    if is_resumed {
        writer.checkpoint.remove_superseded_files();
    }
    if let Some(records) = unrecorded_puts {
        let result = writer.add_finished_indexes(records, &mut position).await;
        result.map_err(|error| Error::Incomplete(Box::new(error)))?;
    }
    let started_at = Instant::now();
    let outcome = match writer.write_blocks(records, position).await {
        Err(error @ Error::Incomplete(_)) => return Err(error),
        Err(error) if writer.may_have_effect => return Err(Error::Incomplete(Box::new(error))),
        outcome => outcome,
    };
    if let Err(error) = writer.checkpoint.remove_file() {
        progress.report_notice(&format!("{error}; delete it before importing the file again"));
    }
    if !writer.may_have_effect {
        writer.checkpoint.restore_superseded_files()?;
    }
    outcome?;
    Ok(ImportSummary { write_duration_s: started_at.elapsed().as_secs_f64(), ..writer.summary })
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

    impl ProgressReporter for mpsc::Sender<String> {
        fn report_progress(&self, _: &'static str, _: u64, _: u64) {}
        fn report_notice(&self, message: &str) {
            self.send(message.to_owned()).unwrap();
        }
    }

    #[test]
    fn check_names_each_row_that_a_faulty_file_could_have() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path().to_owned();
        let source = ImportSource { path, format: Format::Csv, charset: None, checksum: None };
        for (content, expected) in [
            ("key,value\nseats,50", Some("line 2: the last row has no line end")),
            (
                "a,\nb,\nkey,value\nseats,50\n",
                Some("line 1: the row is skipped as a title (title_count 2)"),
            ),
            ("Title\n,\nkey,value\nseats,50\n", None),
            ("key,value\r\nseats,50\r\n", None),
            ("key,value\rseats,50\r", None),
        ] {
            fs_err::write(file.path(), content).unwrap();
            let (sender, receiver) = mpsc::channel();
            assert_eq!(check_import(&source, &sender).unwrap(), 1);
            let notices = Vec::from_iter(receiver.try_iter());
            assert_eq!(notices.len(), usize::from(expected.is_some()), "{content:?}: {notices:?}");
            assert!(expected.is_none_or(|start| notices[0].starts_with(start)), "{notices:?}");
        }
    }

    #[test]
    fn second_reading_fails_at_the_first_record_that_was_not_checked() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path().to_owned();
        let source = ImportSource { path, format: Format::Csv, charset: None, checksum: None };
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

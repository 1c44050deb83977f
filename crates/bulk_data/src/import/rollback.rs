//! Detects that the cluster has lost records that a checkpoint lists as finished.
//!
//! A key's version never decreases: a delete raises it, and a purge raises the range's version floor to at
//! least the tombstone's. The key of every finished record, also of a skipped one, had a version above 0.

use futures::{StreamExt, TryStreamExt, stream};

use super::blocks::{BlockWriter, MAX_CONCURRENT_READ_COUNT};
use super::checkpoint::ImportPosition;
use crate::format::Record;
use crate::{Error, Result};

impl BlockWriter<'_> {
    /// Fails if the key of a sampled finished record of `position` has version 0, or one below the checkpoint's
    /// `observed_version`. `records` are all records of the file. It writes nothing.
    pub async fn check_finished_records(
        &self,
        records: impl Iterator<Item = Result<Record>>,
        position: &ImportPosition,
    ) -> Result<()> {
        let ImportPosition { finished_count, finished_indexes, .. } = position;
        // The started block's request ID can expire meanwhile, so the reads must take only a few round trips.
        let end_index = finished_indexes.last().map_or(0, |index| index + 1).max(*finished_count);
        let stride = end_index.div_ceil(MAX_CONCURRENT_READ_COUNT as u64);
        let observed_index = self.checkpoint.observed_version.map(|saved| saved.index);
        let finished_records = (0..)
            .zip(records)
            .filter(|(index, _)| index < finished_count || finished_indexes.contains(index))
            .take(*finished_count as usize + finished_indexes.len())
            .filter(|(index, record): &(u64, _)| {
                record.is_err()
                    || index.is_multiple_of(stride)
                    || index + 1 == end_index
                    || Some(*index) == observed_index
            });
        // Parsing a large file between two reads would block the runtime while the earlier ones are in flight.
        let sample = finished_records
            .map(|(index, record)| {
                record.map(|record| (index, record.key.to_vec(), record.line_number))
            })
            .collect::<Result<Vec<_>>>()?;
        let reads = stream::iter(sample).map(async |(index, key, line_number)| {
            let state = self.client.get(key.clone()).await;
            let state = state.map_err(|error| Error::Incomplete(Box::new(error.into())))?;
            Ok::<_, Error>((index, key, line_number, state.version))
        });
        let mut versions = reads.buffered(MAX_CONCURRENT_READ_COUNT);
        while let Some((index, key, line_number, version)) = versions.try_next().await? {
            let observed = self.checkpoint.observed_version.filter(|saved| saved.index == index);
            let min_version = observed.map_or(1, |saved| saved.version.max(1));
            if version < min_version {
                let path = self.checkpoint.find_path().expect("the position was loaded from it");
                return Err(Error::Precondition(format!(
                    "the interrupted import finished key {:?} on line {}, but its version is {version}, \
                     expected at least {min_version}; the cluster has lost writes, as after a return to \
                     older copies of its data directories; delete {} to import every record again, \
                     which can undo later writes and deletes of these keys",
                    String::from_utf8_lossy(&key),
                    line_number,
                    path.display()
                )));
            }
            self.progress.report_progress("reading keys", index + 1, self.summary.record_count);
        }
        Ok(())
    }
}

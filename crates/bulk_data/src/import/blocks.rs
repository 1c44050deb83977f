//! Writes an import block by block, so that each record takes effect once across interruptions.
//!
//! The checkpoint names a block and its request ID before the block's first put. A resumed import
//! repeats the block with that ID, and gets the original results. Once the ID has expired, only the
//! keys' states can tell which records were written. The others then start the next block.
//!
//! No put replaces a hold. The ID keeps that result after the hold has ended, so such records get a block of their own.

use std::collections::{BTreeSet, VecDeque};
use std::str::FromStr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_client::{
    AdminClient, Client, Command, Condition, Operation, WriteResult, WriteStatus,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::checkpoint::{Checkpoint, ImportPosition, StartedBlock};
use super::restarts::RestartDetector;
use super::{ImportOptions, ImportSummary};
use crate::backup::fetch_restored_version_floor;
use crate::format::Record;
use crate::load::{LoadClients, LoadObserver, write_commands};
use crate::receipts::Receipts;
use crate::{Error, ProgressReporter, Result};

/// Each record's result takes memory on its replicas for this long.
const REQUEST_ID_LIFETIME_S: u32 = 600;
/// The next block is twice as large after a faster block, and half as large after a slower one.
const TARGET_BLOCK_DURATION: Duration = Duration::from_secs(10);
const FIRST_BLOCK_RECORD_COUNT: usize = 1 << 14;
const MAX_BLOCK_RECORD_COUNT: usize = 1 << 20;
/// A block's size in bytes is at most this multiple of its limit in records, plus one record.
const MAX_MEAN_RECORD_SIZE: usize = 256;
const MAX_CONCURRENT_READ_COUNT: usize = 512;
const MAX_LISTED_KEY_COUNT: usize = 10;

/// What a resumed import does with a record that the interrupted run may or may not have written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UncertainRecordAction {
    /// Writes it, which can undo a later write to its key.
    Write,
    /// Leaves its key unchanged.
    Skip,
}

impl FromStr for UncertainRecordAction {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "write" => Ok(Self::Write),
            "skip" => Ok(Self::Skip),
            _ => Err(format!("expected write or skip, found {name:?}")),
        }
    }
}

/// A record with its index in the file.
type IndexedRecord = (u64, Record);

/// The extent of the records that an interrupted run may have written before a client changed their keys.
#[derive(Default)]
struct UncertainRecords {
    record_count: u64,
    /// The part of `record_count` whose keys have no value.
    absent_count: u64,
    first_record: Option<Record>,
    last_line_number: u64,
}

/// The results of a block's puts that leave records unfinished.
#[derive(Default)]
struct BlockOutcome {
    has_expired_id: bool,
    /// The keys that had to be overwritten, and are holds.
    hold_keys: BTreeSet<Bytes>,
}

pub(super) struct BlockWriter<'a> {
    pub load_clients: LoadClients,
    pub admin: &'a AdminClient,
    pub client: Client,
    pub options: &'a ImportOptions,
    pub progress: &'a dyn ProgressReporter,
    pub checkpoint: Checkpoint,
    pub summary: ImportSummary,
    /// Whether this run, or the one that it resumes, may have written a record.
    pub may_have_effect: bool,
    /// Whether the import has started in the cluster that this one was restored from.
    pub is_inherited: bool,
}

impl BlockWriter<'_> {
    /// Writes `records`, which follow the `finished_count` of `position`.
    pub async fn write_blocks(
        &mut self,
        records: impl Iterator<Item = Result<Record>>,
        position: ImportPosition,
    ) -> Result<()> {
        let ImportPosition {
            finished_count,
            mut started_block,
            mut finished_indexes,
            mut receipts,
        } = position;
        let resumed_indexes = finished_indexes.clone();
        let mut records = (finished_count..)
            .zip(records)
            .map(|(index, record)| Ok((index, record?)))
            .filter(|record| !matches!(record, Ok((index, _)) if resumed_indexes.contains(index)));
        // The records that holds, or blocks with an expired ID, have left. They precede `records`.
        let mut unwritten_records = VecDeque::new();
        let mut follows_expired_id = false;
        // The count of records that holds have refused in `previous_block`.
        let mut refused_count = 0;
        let mut previous_block = Vec::new();
        // The request ID of `previous_block`, unless it has expired.
        let mut previous_id: Option<Bytes> = None;
        let mut restarts = RestartDetector::start(self.admin).await;
        let rate = self.options.max_rate.map_or(u64::MAX, u64::from);
        let rate_limited_count = rate.saturating_mul(TARGET_BLOCK_DURATION.as_secs());
        let mut max_count = rate_limited_count.min(FIRST_BLOCK_RECORD_COUNT as u64) as usize;
        loop {
            let (mut block, outcome): (Vec<_>, _);
            if let Some(StartedBlock { record_count, request_id }) = started_block.take() {
                block = records.by_ref().take(record_count).collect::<Result<_>>()?;
                self.checkpoint.mark_conflicts()?;
                previous_id = Some(request_id.clone().into());
                outcome = self.write_block(&block, request_id.into()).await?;
            } else {
                let unwritten = std::iter::from_fn(|| unwritten_records.pop_front().map(Ok));
                block = match refused_count {
                    0 => read_block(&mut unwritten.chain(&mut records), max_count)?,
                    _ => unwritten.take(refused_count).collect::<Result<_>>()?,
                };
                loop {
                    if block.is_empty() {
                        receipts.detect_rollback(&self.client).await?;
                    } else {
                        // The first checkpoint needs a receipt too, which distinguishes its cluster from earlier copies.
                        let covered =
                            if previous_block.is_empty() { &block[..1] } else { &previous_block };
                        let keys = covered.iter().map(|(_, record)| &record.key);
                        receipts.renew_in_ranges(self.admin, &self.client, keys).await?;
                    }
                    match (restarts.detect_restart().await, &previous_id) {
                        (true, Some(id)) => self.repeat_block(&previous_block, id.clone()).await?,
                        _ => break,
                    }
                }
                let Some(&(first_index, _)) = block.first() else { return Ok(()) };
                finished_indexes = finished_indexes.split_off(&first_index);
                drop(previous_block);
                let started_at = Instant::now();
                let request_id = self.start_block(&block, &finished_indexes, &receipts)?;
                previous_id = Some(request_id.clone());
                outcome = self.write_block(&block, request_id).await?;
                max_count = match started_at.elapsed() < TARGET_BLOCK_DURATION {
                    true => MAX_BLOCK_RECORD_COUNT.min(2 * max_count),
                    false => max_count.div_ceil(2),
                };
            }
            let BlockOutcome { has_expired_id, hold_keys } = outcome;
            if has_expired_id && follows_expired_id {
                return Err(Error::Precondition(
                    "a put had status IdExpired; check the nodes' clocks".into(),
                ));
            }
            follows_expired_id = has_expired_id;
            if has_expired_id {
                previous_id = None;
                finished_indexes.extend(block.iter().map(|(index, _)| index));
                for record in self.select_unwritten_records(&block).await?.into_iter().rev() {
                    finished_indexes.remove(&record.0);
                    unwritten_records.push_front(record);
                }
                refused_count = 0;
            } else if hold_keys.is_empty() {
                refused_count = 0;
            } else if refused_count > 0 {
                return Err(create_hold_error(&hold_keys));
            } else {
                let refused = Vec::from_iter(
                    block.extract_if(.., |(_, record)| hold_keys.contains(&record.key)),
                );
                refused_count = refused.len();
                finished_indexes.extend(block.iter().map(|(index, _)| index));
                refused.into_iter().rev().for_each(|record| unwritten_records.push_front(record));
            }
            previous_block = block;
        }
    }

    /// Saves the checkpoint, and returns the request ID of `block`, which is not empty.
    fn start_block(
        &mut self,
        block: &[IndexedRecord],
        finished_indexes: &BTreeSet<u64>,
        receipts: &Receipts,
    ) -> Result<Bytes> {
        let request_id = self.client.create_request_id(REQUEST_ID_LIFETIME_S);
        let position = ImportPosition {
            finished_count: block[0].0,
            started_block: Some(StartedBlock {
                record_count: block.len(),
                request_id: String::from_utf8_lossy(&request_id).into(),
            }),
            finished_indexes: finished_indexes.clone(),
            receipts: receipts.clone(),
        };
        self.checkpoint.mark_conflicts()?;
        match self.may_have_effect {
            true => self.checkpoint.save(position)?,
            false => self.checkpoint.create_file(position)?,
        }
        Ok(request_id)
    }

    /// If `request_id` has expired, it counts no record of `block`.
    async fn write_block(
        &mut self,
        block: &[IndexedRecord],
        request_id: Bytes,
    ) -> Result<BlockOutcome> {
        let commands =
            block.iter().map(|(_, record)| create_put(record, self.get_condition(), &request_id));
        let initial_summary = self.summary;
        let outcome = self.write_puts(commands.collect()).await?;
        if outcome.has_expired_id {
            self.summary = initial_summary;
        }
        Ok(outcome)
    }

    /// Sends `block` again, which writes only the records that a rollback from before its receipts has lost.
    async fn repeat_block(&mut self, block: &[IndexedRecord], request_id: Bytes) -> Result<()> {
        let summary = self.summary;
        self.summary = ImportSummary {
            written_count: 0,
            existing_count: 0,
            resumed_count: summary.get_finished_count() - block.len() as u64,
            ..summary
        };
        let outcome = self.write_block(block, request_id).await;
        self.summary = summary;
        match outcome? {
            BlockOutcome { has_expired_id: true, .. } => Err(Error::Precondition(
                "a node has restarted during a block whose request ID has expired since".into(),
            )),
            BlockOutcome { hold_keys, .. } if !hold_keys.is_empty() => {
                Err(create_hold_error(&hold_keys))
            }
            _ => Ok(()),
        }
    }

    async fn write_puts(&mut self, commands: Vec<Command>) -> Result<BlockOutcome> {
        let mut observer = PutObserver {
            initial_count: self.summary.get_finished_count(),
            summary: &mut self.summary,
            overwrites: self.options.overwrites,
            outcome: BlockOutcome::default(),
            progress: self.progress,
        };
        let commands = commands.into_iter().map(Ok);
        write_commands(&self.load_clients, commands, self.options.max_rate, &mut observer).await?;
        self.may_have_effect = true;
        // Another import can have started during the puts.
        self.checkpoint.mark_conflicts()?;
        Ok(observer.outcome)
    }

    /// Returns the records of `block` that still need a put according to their keys' states, in
    /// file order, and counts the others.
    async fn select_unwritten_records(
        &mut self,
        block: &[IndexedRecord],
    ) -> Result<Vec<IndexedRecord>> {
        let mut uncertain = UncertainRecords::default();
        let unwritten_version = self.fetch_unwritten_version(&block[0].1.key).await;
        let reads = stream::iter(block.iter().cloned()).map(async |(index, record)| {
            self.client.get(record.key.clone()).await.map(|state| (index, record, state))
        });
        let mut states = reads.buffered(MAX_CONCURRENT_READ_COUNT);
        let mut unwritten_records = Vec::new();
        while let Some((index, record, state)) = states.try_next().await? {
            match state.value {
                // A put leaves no lifetime, so an equal value with one was not written, or was changed afterwards.
                Some(value)
                    if value == record.value
                        && (state.lifetime.is_unlimited() || !self.options.overwrites) =>
                {
                    self.summary.resumed_count += 1
                }
                Some(_) if !self.options.overwrites => self.summary.existing_count += 1,
                None if state.version == 0 || state.version == unwritten_version => {
                    unwritten_records.push((index, record))
                }
                value => {
                    uncertain.record_count += 1;
                    uncertain.absent_count += u64::from(value.is_none());
                    uncertain.first_record.get_or_insert_with(|| record.clone());
                    uncertain.last_line_number = record.line_number;
                    if self.options.uncertain_record_action == Some(UncertainRecordAction::Write) {
                        unwritten_records.push((index, record));
                    }
                }
            }
        }
        drop(states);
        self.report_uncertain_records(uncertain)?;
        Ok(unwritten_records)
    }

    /// Returns a version that only keys without a write since the import's start have. `key` is any of the records' keys.
    async fn fetch_unwritten_version(&self, key: &[u8]) -> u64 {
        // A backup has no tombstones, so a restore hides the deletes in its source.
        if self.is_inherited {
            return 0;
        }
        // With a token for some prefixes, or only one reachable endpoint, more records are uncertain.
        fetch_restored_version_floor(self.admin, key).await.unwrap_or(0)
    }

    /// Fails if `uncertain` has a record and `uncertain_record_action` is `None`. Reports and counts skipped records.
    fn report_uncertain_records(&mut self, uncertain: UncertainRecords) -> Result<()> {
        let Some(first) = uncertain.first_record else { return Ok(()) };
        let extent = format!(
            "{} uncertain records of the file's {}, of which {} have an absent key; \
             the first is key {:?} on line {}, and the last is on line {}",
            uncertain.record_count,
            self.summary.record_count,
            uncertain.absent_count,
            String::from_utf8_lossy(&first.key),
            first.line_number,
            uncertain.last_line_number
        );
        match self.options.uncertain_record_action {
            None => {
                return Err(Error::Precondition(format!(
                    "the interrupted run's request ID has expired, which leaves {extent}; \
                     each was either never written, or written and then changed by a client; \
                     pass --uncertain-records write, which undoes such changes, \
                     or --uncertain-records skip, which imports none of these records"
                )));
            }
            Some(UncertainRecordAction::Write) => {}
            Some(UncertainRecordAction::Skip) => {
                self.progress.report_notice(&format!("skipped {extent}"));
                self.summary.resumed_count += uncertain.record_count;
            }
        }
        Ok(())
    }

    fn get_condition(&self) -> Condition {
        if self.options.overwrites { Condition::Always } else { Condition::Absent }
    }
}

fn read_block(
    records: &mut impl Iterator<Item = Result<IndexedRecord>>,
    max_count: usize,
) -> Result<Vec<IndexedRecord>> {
    let (mut block, mut byte_count) = (Vec::new(), 0);
    while block.len() < max_count
        && byte_count < max_count * MAX_MEAN_RECORD_SIZE
        && let Some((index, record)) = records.next().transpose()?
    {
        byte_count += record.key.len() + record.value.len();
        block.push((index, record));
    }
    Ok(block)
}

fn create_put(record: &Record, condition: Condition, request_id: &Bytes) -> Command {
    let value = record.value.clone();
    let operation = Operation::Put { value, condition, returns_previous: false };
    Command { key: record.key.clone(), request_id: request_id.clone(), operation }
}

fn create_hold_error(hold_keys: &BTreeSet<Bytes>) -> Error {
    let listed_keys = Vec::from_iter(
        hold_keys.iter().take(MAX_LISTED_KEY_COUNT).map(|key| String::from_utf8_lossy(key)),
    );
    Error::Precondition(format!(
        "--overwrite cannot replace a hold: hold_count is {}, with the keys {listed_keys:?}; run the same command \
         once they have ended, or import a file without their records",
        hold_keys.len()
    ))
}

struct PutObserver<'a> {
    summary: &'a mut ImportSummary,
    /// The count of finished records before the first put.
    initial_count: u64,
    overwrites: bool,
    outcome: BlockOutcome,
    progress: &'a dyn ProgressReporter,
}

impl LoadObserver for PutObserver<'_> {
    fn record_result(&mut self, key: &[u8], result: WriteResult) -> Result<()> {
        match result.status {
            WriteStatus::Applied => self.summary.written_count += 1,
            WriteStatus::KeyIsHold if self.overwrites => {
                _ = self.outcome.hold_keys.insert(Bytes::copy_from_slice(key))
            }
            WriteStatus::ConditionFailed | WriteStatus::KeyIsHold => {
                self.summary.existing_count += 1
            }
            WriteStatus::IdExpired => self.outcome.has_expired_id = true,
            status => {
                let key = String::from_utf8_lossy(key);
                return Err(Error::Precondition(format!(
                    "the put of key {key:?} had status {status:?}"
                )));
            }
        }
        Ok(())
    }

    fn record_progress(&mut self, written_count: u64) {
        let finished_count = self.initial_count + written_count;
        let total_count = self.summary.record_count;
        self.progress.report_progress("importing records", finished_count, total_count);
    }
}

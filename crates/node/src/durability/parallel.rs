//! Spreads the independent steps of a recovery over threads. No result depends on their count or their timing.

use std::sync::{Condvar, Mutex};

use epochkv_consensus::LogPosition;
use epochkv_storage::{FileSystem, LogOutline, RecoveredBatches, StorageError, read_log};

use super::OpenError;
use crate::encoding::decode_next;
use crate::format::LogRecord;

/// The size of the batches that are decoded together, which bounds the memory of a recovery beyond its result.
const WINDOW_BYTES: usize = 8 << 20;
/// Less work than the decoding of this size is not worth a thread.
const MIN_BYTES_PER_THREAD: usize = 256 << 10;

/// Returns the result of `function` for each of `items`, in order. It uses up to `thread_count` threads, which have
/// ended when it returns.
pub(super) fn map_in_parallel<T: Send, R: Send>(
    items: Vec<T>,
    thread_count: usize,
    function: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let helper_count = thread_count.min(items.len()).saturating_sub(1);
    let queue = Mutex::new(items.into_iter().enumerate());
    let take_item = || queue.lock().expect("no holder of the lock panics").next();
    let run_items = || -> Vec<_> {
        std::iter::from_fn(take_item).map(|(index, item)| (index, function(item))).collect()
    };
    let mut results = std::thread::scope(|scope| {
        // At the system's limit of threads, the calling thread does more of the work.
        let helpers: Vec<_> = (0..helper_count)
            .filter_map(|_| std::thread::Builder::new().spawn_scoped(scope, run_items).ok())
            .collect();
        let mut results = run_items();
        for helper in helpers {
            results.extend(helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        results
    });
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// The memory that the threads of a recovery may hold together beyond their results.
pub(super) struct MemoryBudget {
    max_bytes: u64,
    held_bytes: Mutex<u64>,
    released: Condvar,
}

/// A share of a [`MemoryBudget`], until it is dropped.
pub(super) struct BudgetShare<'a> {
    budget: &'a MemoryBudget,
    size: u64,
}

impl MemoryBudget {
    pub fn new(max_bytes: u64) -> Self {
        Self { max_bytes, held_bytes: Mutex::new(0), released: Condvar::new() }
    }

    /// Waits until `size` fits. A size above the whole budget waits until nothing else is held.
    pub fn acquire_share(&self, size: u64) -> BudgetShare<'_> {
        let size = size.min(self.max_bytes);
        let held_bytes = self.held_bytes.lock().expect("no holder of the lock panics");
        let result = self.released.wait_while(held_bytes, |held| *held + size > self.max_bytes);
        *result.expect("no holder of the lock panics") += size;
        BudgetShare { budget: self, size }
    }
}

impl Drop for BudgetShare<'_> {
    fn drop(&mut self) {
        *self.budget.held_bytes.lock().expect("no holder of the lock panics") -= self.size;
        self.budget.released.notify_all();
    }
}

/// One batch of the log, up to its first record that cannot be decoded.
pub(super) struct DecodedBatch {
    pub position: LogPosition,
    pub size: usize,
    pub records: Vec<LogRecord>,
    pub error: Option<OpenError>,
}

/// The batches of a log, in order and in windows that are decoded in parallel. See [`RecoveredBatches`] for the errors.
pub(super) struct LogWindows<F: FileSystem> {
    batches: RecoveredBatches<F>,
    thread_count: usize,
    is_selected: fn(&LogRecord) -> bool,
    /// The position of the previous batch, unless an error has followed it.
    last_position: Option<LogPosition>,
}

impl<F: FileSystem> LogWindows<F> {
    /// Reads the log of `data`, and keeps the records that satisfy `is_selected`, which must include checkpoints.
    pub fn open(data: &F, is_selected: fn(&LogRecord) -> bool) -> Result<Self, StorageError> {
        let (batches, thread_count) = (read_log(data)?, data.get_reader_count());
        Ok(Self { batches, thread_count, is_selected, last_position: None })
    }

    /// See [`RecoveredBatches::get_outline`].
    pub fn get_outline(&self) -> &LogOutline {
        self.batches.get_outline()
    }

    /// Returns the damage that precedes `batch` if it skips positions. Only a start that has found damage skips any, and
    /// its first batch has a checkpoint record.
    fn find_gap(&mut self, batch: &Result<DecodedBatch, StorageError>) -> Option<StorageError> {
        let position = batch.as_ref().ok().map(|batch| batch.position);
        let last_position = std::mem::replace(&mut self.last_position, position)?;
        let DecodedBatch { position, records, .. } = batch.as_ref().ok()?;
        let is_checkpoint = |record: &LogRecord| matches!(record, LogRecord::Checkpoint(_));
        (*position != last_position + 1 && !records.iter().any(is_checkpoint)).then(|| {
            StorageError::Damaged {
                file: "the write-ahead log".into(),
                reason: format!("position {position} follows position {last_position}"),
            }
        })
    }

    /// See [`RecoveredBatches::may_lack_truncating_batch`].
    pub fn may_lack_truncating_batch(&self) -> bool {
        self.batches.may_lack_truncating_batch()
    }
}

impl<F: FileSystem> Iterator for LogWindows<F> {
    type Item = Vec<Result<DecodedBatch, StorageError>>;

    fn next(&mut self) -> Option<Self::Item> {
        let (mut window, mut size) = (Vec::new(), 0);
        while size < WINDOW_BYTES
            && let Some(batch) = self.batches.next()
        {
            size += batch.as_ref().map_or(WINDOW_BYTES, |(_, bytes)| bytes.len());
            window.push(batch);
        }
        let (thread_count, is_selected) =
            (self.thread_count.min(size / MIN_BYTES_PER_THREAD), self.is_selected);
        let window = map_in_parallel(window, thread_count, |batch| {
            batch.map(|(position, bytes)| decode_batch(LogPosition(position), &bytes, is_selected))
        });
        let add_gap = |batch| self.find_gap(&batch).map(Err).into_iter().chain([batch]);
        (!window.is_empty()).then(|| window.into_iter().flat_map(add_gap).collect())
    }
}

fn decode_batch(
    position: LogPosition,
    mut bytes: &[u8],
    is_selected: fn(&LogRecord) -> bool,
) -> DecodedBatch {
    let mut batch = DecodedBatch { position, size: bytes.len(), records: Vec::new(), error: None };
    while !bytes.is_empty() && batch.error.is_none() {
        match decode_next(&mut bytes) {
            Ok(record) if is_selected(&record) => batch.records.push(record),
            Ok(_) => {}
            Err(error) => batch.error = Some(error.into()),
        }
    }
    batch
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    #[test]
    fn threads_hold_no_more_than_the_budget_unless_one_share_exceeds_it() {
        let (budget, held_bytes) = (MemoryBudget::new(10), AtomicU64::new(0));
        map_in_parallel([0, 4, 6, 30].repeat(50), 8, |size| {
            let _share = budget.acquire_share(size);
            let other_bytes = held_bytes.fetch_add(size, Ordering::SeqCst);
            std::thread::sleep(std::time::Duration::from_micros(100));
            held_bytes.fetch_sub(size, Ordering::SeqCst);
            assert!(
                size == 0 || other_bytes == 0 || other_bytes + size <= 10,
                "{other_bytes} + {size}"
            );
        });
    }

    #[test]
    fn results_keep_their_order_when_all_threads_take_part() {
        let barrier = Barrier::new(4);
        let results = map_in_parallel((0..40).collect(), 4, |item: u32| {
            barrier.wait();
            2 * item
        });
        assert_eq!(results, (0..80).step_by(2).collect::<Vec<_>>());
    }
}

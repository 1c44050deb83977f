//! Checks all keys of a history in parallel.

use std::fmt;

use rayon::prelude::*;
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

use crate::history::{SHARD_COUNT, Shard};
use crate::replay::replay_operations;
use crate::requests::Operations;
use crate::transactions::check_transactions;
use crate::{Event, History, TransactionMethod, TransactionReport, Violation, ViolationKind};

/// The largest count of violations that a report explains.
const MAX_EXPLAINED_VIOLATION_COUNT: usize = 10;
/// The largest count of combinations of ambiguous operations that are tried for one key.
const MAX_COMBINATION_COUNT: usize = 4096;
/// Smaller histories are checked on the calling thread.
const MIN_PARALLEL_EVENT_COUNT: u64 = 100_000;

/// What the checker may assume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CheckOptions {
    /// The largest difference between two recorders' clocks. Events closer than this count as concurrent.
    pub clock_uncertainty_us: u64,
    /// Whether keys may have values from before the history. If false, every key starts absent.
    pub has_unknown_initial_state: bool,
    /// The steps after which the search of one key ends as [`ViolationKind::Undecided`], besides a few per operation.
    /// The default is 20 million. A search takes up to about 2 bytes of memory per step.
    /// [`TransactionMethod::Search`] has this limit for each set of keys that transactions connect.
    pub step_limit: Option<usize>,
    /// How the keys that transactions use are checked.
    pub transaction_method: TransactionMethod,
    /// The time after its deadline by which an abandoned hold must have expired. By default it may stay forever.
    pub max_expiry_delay_us: Option<u64>,
    /// The start and the end of a time without a timely majority. An expiry delay that overlaps it counts from its end.
    pub outage_us: Option<[u64; 2]>,
    /// Whether [`TransactionMethod::Search`] also requires the real-time order of operations without a common key.
    pub is_strict: bool,
}

/// The result of [`check_history`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CheckReport {
    /// The count of events.
    pub event_count: u64,
    /// The count of distinct keys.
    pub key_count: u64,
    /// The count of writes whose outcome no attempt revealed, on keys without transactions.
    pub unknown_write_count: u64,
    /// The count of keys with a violation, undecided ones included.
    pub violation_count: u64,
    /// The violations of the lowest keys; at most 10.
    pub violations: Vec<Violation>,
    /// Present if the history has transaction events.
    pub transactions: Option<TransactionReport>,
}

impl CheckReport {
    /// Returns whether the check found no violation.
    pub fn is_ok(&self) -> bool {
        self.violation_count == 0
    }

    /// Returns whether a search reached its step limit, and no explained violation is certain.
    pub fn is_undecided(&self) -> bool {
        !self.is_ok()
            && self.violations.iter().all(|violation| violation.kind == ViolationKind::Undecided)
    }

    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.event_count += other.event_count;
        self.key_count += other.key_count;
        self.unknown_write_count += other.unknown_write_count;
        self.violation_count += other.violation_count;
        other.violations.into_iter().for_each(|violation| self.keep_violation(violation));
        self
    }

    pub(crate) fn add_violation(&mut self, violation: Violation) {
        self.violation_count += 1;
        self.keep_violation(violation);
    }

    fn keep_violation(&mut self, violation: Violation) {
        let index = self.violations.partition_point(|other| other.key < violation.key);
        self.violations.insert(index, violation);
        self.violations.truncate(MAX_EXPLAINED_VIOLATION_COUNT);
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            event_count,
            key_count,
            unknown_write_count,
            violation_count,
            violations,
            transactions,
        } = self;
        write!(formatter, "{event_count} operations on {key_count} keys")?;
        if *unknown_write_count > 0 {
            write!(formatter, ", {unknown_write_count} of them writes with an unknown outcome")?;
        }
        if self.is_ok() {
            return match transactions {
                None => write!(formatter, ": linearizable"),
                Some(transactions) => write!(formatter, ": {transactions}"),
            };
        }
        write!(formatter, ": violations on {violation_count} keys")?;
        violations.iter().try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}

/// Checks that every key's events are linearizable, and that each request ID took effect at most once.
///
/// The keys of transactions are checked together, by [`CheckOptions::transaction_method`].
pub fn check_history(history: &History, options: &CheckOptions) -> CheckReport {
    if history.has_transactions() {
        return check_transactions(history, options);
    }
    let reports = map_shards(history, |index| {
        check_shard(&history.shards[index], &FxHashSet::default(), options)
    });
    reports.into_iter().fold(CheckReport::default(), CheckReport::merge)
}

/// Returns the result of `function` for each shard index.
pub(crate) fn map_shards<T: Send>(
    history: &History,
    function: impl Fn(usize) -> T + Sync + Send,
) -> Vec<T> {
    if history.event_count < MIN_PARALLEL_EVENT_COUNT {
        (0..SHARD_COUNT).map(function).collect()
    } else {
        (0..SHARD_COUNT).into_par_iter().with_max_len(1).map(function).collect()
    }
}

/// Checks the keys of `shard`. It only counts the `transaction_keys`.
pub(crate) fn check_shard(
    shard: &Shard,
    transaction_keys: &FxHashSet<&[u8]>,
    options: &CheckOptions,
) -> CheckReport {
    let events: Vec<(&[u8], Event)> =
        shard.iter_events().filter(|(key, _)| !transaction_keys.contains(key)).collect();
    let mut order: Vec<(u64, u64, usize)> = events
        .iter()
        .enumerate()
        .map(|(index, (key, event))| (xxh3_64(key), event.request_id, index))
        .collect();
    order.sort_unstable();

    let mut report = CheckReport {
        event_count: events.len() as u64,
        key_count: transaction_keys.len() as u64,
        ..CheckReport::default()
    };
    let mut operations = Operations::default();
    let get_key = |entry: &(u64, u64, usize)| events[entry.2].0;
    for same_hash in order.chunk_by_mut(|left, right| left.0 == right.0) {
        // A stable sort separates keys whose hashes collide. Without a collision it is one linear pass.
        same_hash.sort_by_key(get_key);
        for same_key in same_hash.chunk_by(|left, right| get_key(left) == get_key(right)) {
            let result = operations
                .collect(
                    same_key.iter().map(|entry| &events[entry.2].1),
                    options.clock_uncertainty_us,
                )
                .and_then(|()| replay_combinations(&mut operations, options));
            report.key_count += 1;
            report.unknown_write_count += operations.unknown.len() as u64;
            if let Err(violation) = result {
                report
                    .add_violation(Violation { key: get_key(&same_key[0]).to_vec(), ..violation });
            }
        }
    }
    report
}

/// Replays the operations with each choice among the ambiguous ones, until one is linearizable.
fn replay_combinations(
    operations: &mut Operations,
    options: &CheckOptions,
) -> Result<(), Violation> {
    if operations.ambiguous.is_empty() {
        return replay_operations(operations, options);
    }
    let unambiguous = operations.versioned.clone();
    let combination_count =
        operations.ambiguous.iter().map(Vec::len).fold(1, usize::saturating_mul);
    let mut result = Ok(());
    for mut combination in 0..combination_count.min(MAX_COMBINATION_COUNT) {
        operations.versioned.clone_from(&unambiguous);
        for candidates in &operations.ambiguous {
            operations.versioned.push(candidates[combination % candidates.len()]);
            combination /= candidates.len();
        }
        result = replay_operations(operations, options);
        if result.is_ok() {
            break;
        }
    }
    result.map_err(|violation| match combination_count {
        ..=MAX_COMBINATION_COUNT => violation,
        _ => Violation { kind: ViolationKind::Undecided, ..violation },
    })
}

//! The check of transactions, holds and snapshots. `docs/internals/testing.md` states what each method decides.
//!
//! A history is correct if one serial order of its operations gives every recorded result, and:
//!
//! - Two operations with a common key are in real-time order.
//! - If an exact result on one key follows a transaction's change, every operation that is invoked after that result follows
//!   the transaction on every key that it changed.
//! - The reads of one snapshot all follow, or all precede, a transaction on the keys that it changed.
//!
//! `requests` merges attempts, `holds` and `expiries` add expiries, and `table` groups the parts by key. Then `search` finds such an order, or
//! `constraints` checks necessary conditions for one.

mod constraints;
mod event;
mod expiries;
mod holds;
mod model;
mod requests;
mod search;
mod summary;
mod table;

use std::fmt;

pub use event::{Action, Call, Expiry, Step, StepResult, TransactionEvent, TransactionStatus};

use self::table::Table;
use crate::check::check_shard;
use crate::{CheckOptions, CheckReport, History};

/// How the keys that transactions use are checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TransactionMethod {
    /// Necessary conditions, in near-linear time. An incorrect order among concurrent operations can pass.
    #[default]
    Constraints,
    /// A search for a serial order, whose time is exponential in the concurrency.
    Search,
}

/// What the check of transactions has covered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionReport {
    /// The count of transactions on several keys, expiries included.
    pub transaction_count: u64,
    /// The count of those whose outcome neither an answer nor the check has determined.
    pub unknown_count: u64,
    /// The count of parts and single-key operations whose results the constraints could compare with no value.
    pub unchecked_count: u64,
    /// Whether the search has found a serial order.
    pub has_serial_order: bool,
}

impl fmt::Display for TransactionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { transaction_count, unknown_count, unchecked_count, has_serial_order } = *self;
        if has_serial_order {
            return write!(
                formatter,
                "linearizable, and {transaction_count} transactions are serializable"
            );
        }
        write!(formatter, "no constraint is violated by {transaction_count} transactions, ")?;
        write!(
            formatter,
            "with {unknown_count} unknown outcomes and {unchecked_count} unchecked results"
        )
    }
}

/// Checks a history that has transaction events.
pub(crate) fn check_transactions(history: &History, options: &CheckOptions) -> CheckReport {
    let (table, mut violations) = Table::build(history, options);
    let transaction_count =
        table.transactions.iter().filter(|transaction| transaction.has_several_keys).count() as u64;
    let mut coverage = TransactionReport { transaction_count, ..TransactionReport::default() };
    // A transaction with contradictory answers is not in the table, and its effects would give misleading violations.
    if violations.is_empty() {
        if options.transaction_method == TransactionMethod::Search {
            violations = search::search_orders(&table, options);
            coverage.has_serial_order = violations.is_empty();
        }
        if !coverage.has_serial_order {
            // A constraint names the cause, which a failed search cannot.
            let specific = constraints::check_constraints(&table, options, &mut coverage);
            violations = if specific.is_empty() { violations } else { specific };
        }
    }
    let reports = table
        .map_shards(|index| check_shard(&history.shards[index], &table.list_keys(index), options));
    let mut report = reports.into_iter().fold(CheckReport::default(), CheckReport::merge);
    violations.into_iter().for_each(|violation| report.add_violation(violation));
    CheckReport { event_count: history.event_count, transactions: Some(coverage), ..report }
}

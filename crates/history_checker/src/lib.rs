//! A history format, and a checker of linearizability per key and of at most one effect per request ID.
//!
//! A recorder adds one [`Event`] per attempt to a [`History`]. [`check_history`] then checks each key:
//!
//! 1. `requests` merges the attempts of each request ID into one operation, and checks that duplicates agree.
//! 2. `replay` sorts the operations by the version that they saw, which gives the only possible order. It
//!    replays them against `model`, and checks that the order respects real time.
//!
//! The cost is O(n log n) at any concurrency. Only writes whose outcome stays unknown need a search. The search is
//! bounded, and gives [`ViolationKind::Undecided`] at its bound.
//!
//! The keys of any [`TransactionEvent`] are checked together instead, by `transactions`.
//!
//! The model is written from the data model's specification, and shares no logic with the store. The versions in
//! results with the status `Cancelled` or `IdMismatch` are not checked, and that of `IdExpired` only against its ID's result.
//!
//! ```
//! use epochkv_history_checker::{CheckOptions, Event, History, Operation, Outcome, check_history};
//!
//! let mut history = History::new();
//! let outcome = Outcome::Read { value: None, version: 0 };
//! let event = Event { request_id: 0, operation: Operation::Get, outcome, invoked_us: 10, completed_us: 20 };
//! history.record(b"key", &event);
//! assert!(check_history(&history, &CheckOptions::default()).is_ok());
//! ```

mod check;
#[cfg(feature = "kv")]
mod conversion;
mod event;
mod file;
mod history;
mod model;
mod replay;
mod requests;
mod transactions;
mod violation;

pub use check::{CheckOptions, CheckReport, check_history};
pub use event::{
    Condition, Event, Operation, Outcome, Status, Value, WriteResult, hash_request_id,
};
pub use file::HistoryFileError;
pub use history::History;
pub use transactions::{
    Action, Call, Expiry, Step, StepResult, TransactionEvent, TransactionMethod, TransactionReport,
    TransactionStatus,
};
pub use violation::{Violation, ViolationKind};

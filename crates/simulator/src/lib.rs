//! A seeded, deterministic simulation of a cluster under faults.
//!
//! A run drives the production node, storage recovery and configuration log on one thread, in simulated time. It has
//! three phases:
//!
//! 1. The cluster is initialized as the [`Scenario`] describes.
//! 2. Clients send operations on a few keys while faults and operator commands arrive.
//! 3. The faults end. Every key must make progress, every replica must vote, and all digests must be equal.
//!
//! The clients' history must then be linearizable, with at most one effect per request ID. A seed and a commit determine
//! a run completely. `docs/internals/testing.md` lists the faults and the checks.
//!
//! ```
//! use epochkv_simulator::{Scenario, run_scenario};
//!
//! let report = run_scenario(Scenario::from_seed(1), false);
//! assert_eq!(report.failure, None);
//! ```

mod backup_chain;
mod backups;
mod batches;
mod boot_history;
mod clients;
mod clock;
mod convergence;
mod cpu;
mod dials;
mod disk;
mod event_queue;
mod families;
mod faults;
mod machine;
mod memory;
mod monitor;
mod network;
mod operator;
mod process;
mod random;
mod removals;
mod report;
mod salvage;
mod scenario;
mod script;
mod simulation;
mod snapshots;
mod time_service;
mod transactions;
mod upgrade;
mod votes;
mod watchers;
mod workload;

pub use cpu::CpuCosts;
pub use disk::FileChange;
pub use families::Family;
pub use faults::{FaultKind, NetworkFault, NodeFault};
pub use operator::OperatorCommand;
pub use report::{Counters, Failure, FailureKind, RunReport, ScriptedRequest};
pub use scenario::Scenario;
pub use script::Action;
pub use simulation::run_scenario;
pub use transactions::TransactionKind;
pub use watchers::{Mirror, WatchAction};
pub use workload::OperationKind;

//! Workloads, the open-loop load generator and its reports. `docs/internals/benchmarking.md` is the manual.
//!
//! [`run_workload`] splits and loads the keys, plays the phases against a [`Target`], resolves unknown outcomes,
//! reads the written keys, compares the replicas, and checks the recorded history. A test may inject its own
//! faults meanwhile.
//!
//! ```no_run
//! use std::sync::Arc;
//! use epochkv_bench::{ClusterTarget, RunOptions, Workload, run_workload};
//!
//! # async fn run(text: &str) -> anyhow::Result<()> {
//! let target = ClusterTarget::from_cluster_file(".epochkv/cluster.json".as_ref()).await?;
//! let run = run_workload(Workload::parse(text)?, Arc::new(target), RunOptions::default(), &|_| {}).await?;
//! assert!(run.report.is_ok(), "{}", run.report);
//! # Ok(())
//! # }
//! ```

mod evaluation;
mod faults;
mod generator;
mod latency;
mod monitor;
mod options;
mod progress;
mod report;
mod report_text;
mod run;
mod targets;
mod workload;

pub use faults::{FaultState, ProcessFault};
pub use latency::Latency;
pub use options::{GeneratorShare, RunOptions};
pub use progress::{Progress, SecondProgress, Stage};
pub use report::{
    CheckStatus, GeneratorReport, PhaseReport, ReadWrite, Report, SecondReport, StreamReport,
};
pub use report_text::format_count;
pub use run::{Run, run_workload};
pub use targets::{ClusterSample, ClusterTarget, Driver, EtcdTarget, Target};
pub use workload::{
    BUILT_IN_WORKLOADS, Fault, FaultAction, Hold, KeySelection, Keyset, KeysetKind, OperationKind,
    Phase, Scaling, Stream, TransactionEntry, Workload, WorkloadError,
};

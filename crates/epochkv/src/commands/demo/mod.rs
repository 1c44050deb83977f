//! `epochkv demo`: a night, a day and a ship opening on a temporary local cluster.

mod display;

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use epochkv_bench::{
    BUILT_IN_WORKLOADS, ClusterTarget, RunOptions, Target, Workload, run_workload,
};
use epochkv_local_cluster::{ClusterOptions, LocalCluster, Topology};

use self::display::Display;
use crate::exit_status::ExitStatus;
use crate::signals::cancel_on_signal;

/// One node per region.
const NODE_COUNT: u32 = 5;
/// The opening's hot keys are in half of the ranges.
const RANGE_COUNT: u64 = 4;
const PROTOCOL_POLL_INTERVAL: Duration = Duration::from_millis(300);

/// Runs the demo. Its exit status is that of the check.
pub async fn run_demo() -> Result<ExitStatus> {
    cancel_on_signal(run_demo_workload()).await
}

async fn run_demo_workload() -> Result<ExitStatus> {
    let (_, text) = BUILT_IN_WORKLOADS
        .into_iter()
        .find(|entry| entry.0 == "demo")
        .context("no demo workload")?;
    let workload = Workload::parse(text)?;
    let topology = Topology::create_delmora();
    let display = Mutex::new(Display::new(io::stdout(), &workload, topology.clone()));
    let lock_display = || display.lock().expect("no thread panics with the display");
    lock_display().print_introduction(NODE_COUNT)?;

    let options = ClusterOptions {
        binary: std::env::current_exe()?,
        node_count: Some(NODE_COUNT),
        topology: Some(topology),
        // The demo shows a leader's local reads. Its nodes share one kernel's clock, and hold only its own data.
        overrides: vec!["reads=lease".to_owned()],
        ..ClusterOptions::default()
    };
    let cluster = LocalCluster::start(options).await.context("cannot start the local cluster")?;
    let target =
        Arc::new(ClusterTarget::from_cluster_file(&cluster.get_layout().get_cluster_path()).await?);
    let poll_protocols = async {
        loop {
            if let Ok(sample) = target.sample_cluster().await {
                lock_display().add_protocol_sample(sample.protocols);
            }
            tokio::time::sleep(PROTOCOL_POLL_INTERVAL).await;
        }
    };
    // If standard output is closed, printing the summary reports it.
    let observer = |progress| drop(lock_display().print_progress(&progress));
    let options = RunOptions { range_count: Some(RANGE_COUNT), ..RunOptions::default() };
    let run = tokio::select! {
        run = run_workload(workload, target.clone(), options, &observer) => run?,
        never = poll_protocols => never,
    };
    lock_display().print_summary(&run.report)?;
    Ok(if run.report.is_ok() { ExitStatus::Success } else { ExitStatus::Failure })
}

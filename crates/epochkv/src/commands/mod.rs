//! One module per subcommand.

mod backup;
mod bench;
mod bulk;
mod certs;
mod check;
mod cluster;
mod data;
mod demo;
mod dev;
mod export;
mod fault;
mod import;
mod node;
mod range;
mod request_id;
mod restore;
mod salvage;

use anyhow::{Context, Result};
use tokio::runtime::Builder;

use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;

/// The subcommands, in the order of `--help`.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Watch a temporary five-region cluster switch protocols under load, in about a minute
    Demo,
    /// Run a cluster of processes on this machine, with the delays of five regions
    Dev(dev::Arguments),
    /// Run one node of a cluster
    ///
    /// SIGTERM or SIGINT makes the node hand its ranges over, finish its requests and exit with status 0. A second
    /// signal, or one during the start, ends it at once. SIGHUP makes it read its certificates and tokens again; other
    /// settings need a restart. It exits with status 1 after an I/O error or a failed sync of its log, and with 2 if the
    /// configuration is invalid.
    Node(node::Arguments),
    /// Create a certificate authority, node certificates and tokens
    Certs(certs::Arguments),
    #[command(flatten)]
    Data(data::DataCommand),
    /// Create request IDs that expire, and remove permanent ones
    #[command(subcommand)]
    RequestId(request_id::RequestIdCommand),
    /// Inspect, split and pin ranges
    #[command(subcommand)]
    Range(range::RangeCommand),
    /// Inspect the cluster and change its membership
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    #[command(flatten)]
    Bulk(bulk::BulkCommand),
    /// Inject a fault into a local cluster
    #[command(subcommand)]
    Fault(fault::Command),
    /// Run a workload, report its latency, and check every answer
    Bench(Box<bench::BenchArguments>),
    /// Check recorded histories for linearizability
    Check(check::CheckArguments),
}

/// Runs `command` to its end.
pub fn run_command(command: Command, connection: &ConnectionOptions) -> Result<ExitStatus> {
    match command {
        Command::Demo => run_future(demo::run_demo()),
        Command::Dev(arguments) => run_future(dev::run_dev(arguments)),
        Command::Node(arguments) => run_future(node::run_node(arguments)),
        Command::Certs(arguments) => certs::run_certs(arguments),
        Command::Data(command) => {
            run_future_with_worker(data::run_data_command(command, connection))
        }
        Command::RequestId(command) => {
            run_future(request_id::run_request_id_command(command, connection))
        }
        Command::Range(command) => run_future(range::run_range_command(command, connection)),
        Command::Cluster(command) => run_future(cluster::run_cluster_command(command, connection)),
        Command::Bulk(command) => bulk::run_bulk_command(command, connection),
        Command::Fault(command) => run_future(fault::run_fault(command, connection)),
        Command::Bench(arguments) => run_future(bench::run_bench(*arguments, connection)),
        Command::Check(arguments) => check::run_check(arguments, connection),
    }
}

/// Runs `future` on a single-threaded runtime. A command that needs more threads starts its own.
fn run_future(future: impl Future<Output = Result<ExitStatus>>) -> Result<ExitStatus> {
    run_on_runtime(&mut Builder::new_current_thread(), future)
}

/// Runs the tasks that `future` spawns on another thread, so that a blocked output cannot make their requests time out.
fn run_future_with_worker(future: impl Future<Output = Result<ExitStatus>>) -> Result<ExitStatus> {
    run_on_runtime(Builder::new_multi_thread().worker_threads(1), future)
}

fn run_on_runtime(
    builder: &mut Builder,
    future: impl Future<Output = Result<ExitStatus>>,
) -> Result<ExitStatus> {
    let runtime = builder.enable_all().build();
    let runtime = runtime.context("cannot start the asynchronous runtime")?;
    let status = runtime.block_on(future);
    // Dropping the runtime would wait for the blocking tasks of an interrupted command, such as the history check.
    runtime.shutdown_background();
    status
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn tasks_of_a_data_command_run_while_its_output_blocks() {
        let status = run_future_with_worker(async {
            let (sender, receiver) = mpsc::channel();
            tokio::spawn(async move { sender.send(ExitStatus::Success) });
            Ok(receiver.recv_timeout(Duration::from_secs(60))?)
        });
        assert_eq!(status.unwrap(), ExitStatus::Success);
    }
}

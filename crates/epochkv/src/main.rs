//! The `epochkv` command line: the server, the local cluster, the client and the benchmark.

mod allocator;
mod byte_arguments;
mod commands;
mod connection;
mod exit_status;
mod log_output;
mod output;
mod progress;
mod signals;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;

/// A geo-replicated, linearizable key-value store that switches consensus protocols per range.
#[derive(Debug, Parser)]
#[command(name = "epochkv", version, after_help = exit_status::HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    connection: ConnectionOptions,
}

fn main() -> ExitCode {
    allocator::extend_purge_delay();
    let arguments = Arguments::parse();
    let status = commands::run_command(arguments.command, &arguments.connection)
        .unwrap_or_else(|error| ExitStatus::report_error(&error));
    ExitCode::from(status as u8)
}

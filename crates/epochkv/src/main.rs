//! The `epochkv` command line: the server, the local cluster, the client and the benchmark.

mod allocator;
mod byte_arguments;
mod commands;
mod connection;
mod exit_status;
mod log_output;
mod output;
mod output_file;
mod progress;
mod signals;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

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
    let matches = Arguments::command().get_matches();
    let mut arguments = Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    arguments.connection.prefer_explicit_cluster(&matches);
    let status = commands::run_command(arguments.command, &arguments.connection)
        .unwrap_or_else(|error| ExitStatus::report_error(&error));
    ExitCode::from(status as u8)
}

//! The `epochkv` command line: the server, the local cluster, the client and the benchmark.

mod allocator;
mod byte_arguments;
mod commands;
mod connection;
mod exit_status;
mod log_output;
mod output;
mod output_file;
mod path_arguments;
mod progress;
#[cfg(test)]
mod reference_pages;
mod signals;

use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser};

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

/// Exits after a usage error or the help. clap reads `-hello` as `-h` and further options, so a write of that value would
/// exit with status 0.
fn parse_arguments() -> ArgMatches {
    Arguments::command().try_get_matches().unwrap_or_else(|error| {
        let mut words = std::env::args_os().map(|word| word.to_string_lossy().into_owned());
        if error.kind() == ErrorKind::DisplayHelp
            && let Some(word) = words.find(|word| word.starts_with("-h") && word != "-h")
        {
            let message = format!(
                "unexpected argument '{word}' found; to pass it as a value, use '-- {word}'"
            );
            Arguments::command().error(ErrorKind::UnknownArgument, message).exit()
        }
        error.exit()
    })
}

fn main() -> ExitCode {
    allocator::extend_purge_delay();
    let matches = parse_arguments();
    let mut arguments = Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    arguments.connection.prefer_explicit_cluster(&matches);
    let status = commands::run_command(arguments.command, &arguments.connection)
        .unwrap_or_else(|error| ExitStatus::report_error(&error));
    ExitCode::from(status as u8)
}

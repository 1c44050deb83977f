//! The commands that read and write keys.

mod read;
mod signal_report;
mod write;

use anyhow::Result;

use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;

/// A command of the data model.
#[derive(Debug, clap::Subcommand)]
pub enum DataCommand {
    /// Print a key's value
    Get(read::GetArguments),
    /// Store a value
    Put(write::PutArguments),
    /// Remove a value
    Del(write::DeleteArguments),
    /// Print keys with their values, in byte order
    Scan(read::ScanArguments),
    /// Add to a counter, and print its new value
    Add(write::AddArguments),
    /// Subtract from a counter unless it would fall below 0, and print what remains
    Reserve(write::ReserveArguments),
    /// Print the stored result of a request ID, or else cancel the ID
    Resolve(write::ResolveArguments),
}

/// Runs one command of the data model.
pub async fn run_data_command(
    command: DataCommand,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let command = match command {
        DataCommand::Get(arguments) => return read::run_get(arguments, connection).await,
        DataCommand::Scan(arguments) => return read::run_scan(arguments, connection).await,
        DataCommand::Put(arguments) => arguments.into_command(),
        DataCommand::Del(arguments) => arguments.into_command(),
        DataCommand::Add(arguments) => arguments.into_command(),
        DataCommand::Reserve(arguments) => arguments.into_command(),
        DataCommand::Resolve(arguments) => arguments.into_command(),
    };
    write::run_write(command?, connection).await
}

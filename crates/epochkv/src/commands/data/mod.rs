//! The commands that read and write keys.

mod execution;
mod hold;
mod outcome;
mod read;
mod signal_report;
mod transaction;
mod watch;
mod write;

use anyhow::Result;
use epochkv_client::Expiry;

use crate::byte_arguments::KeyArguments;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;

/// A command of the data model.
#[derive(Debug, clap::Subcommand)]
pub enum DataCommand {
    /// Print a key's value, or the values of several keys at one instant
    ///
    /// The exit status is 1 if any key is absent. With several keys the JSON is that of `txn`. With one key that
    /// expires, it also has `ttl_ms`, `expires_at` and `is_hold`.
    Get(read::GetArguments),
    /// Store a value
    Put(write::PutArguments),
    /// Remove a value
    Del(write::DeleteArguments),
    /// Print keys with their values, in byte order
    ///
    /// A scan is not a snapshot. One that fails midway leaves its JSON array unclosed, so that the output cannot pass
    /// for complete.
    Scan(read::ScanArguments),
    /// Print the present keys of a prefix, or one key, and then each change
    Watch(watch::WatchArguments),
    /// Add to a counter, and print its new value
    Add(write::AddArguments),
    /// Subtract from a counter unless it would fall below 0, and print what remains; with several counters, all or none
    ///
    /// The JSON `status` is `not_found` for a missing key, and `out_of_bounds` for a sold-out one. With several
    /// counters the JSON is that of `txn`.
    Reserve(write::ReserveArguments),
    /// Execute operations on several keys, all or none
    Txn(transaction::TransactionArguments),
    /// Take units from counters for a limited time
    #[command(subcommand)]
    Hold(hold::HoldCommand),
    /// Print the time until a key expires
    ///
    /// A key without a deadline prints `never`. The JSON has `ttl_ms` and `expires_at`.
    Ttl(KeyArguments),
    /// Make a key expire
    Expire(write::ExpireArguments),
    /// Remove a key's deadline
    Persist(write::WriteArguments),
    /// Print the stored result of a request ID, or else cancel the ID
    ///
    /// A stored result has the exit status of its write, and a cancellation has status 1. For a transaction, KEY is any
    /// of its keys; the JSON `status` is then `applied` or `aborted`, and `results` has the operations on that key.
    Resolve(write::ResolveArguments),
}

/// Runs one command of the data model.
pub async fn run_data_command(
    command: DataCommand,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let request = match command {
        DataCommand::Get(arguments) => return read::run_get(arguments, connection).await,
        DataCommand::Scan(arguments) => return read::run_scan(arguments, connection).await,
        DataCommand::Watch(arguments) => return watch::run_watch(arguments, connection).await,
        DataCommand::Ttl(key) => return read::run_ttl(key, connection).await,
        DataCommand::Txn(arguments) => arguments.into_request(),
        DataCommand::Hold(command) => command.into_request(),
        DataCommand::Expire(arguments) => arguments.into_request(),
        DataCommand::Persist(arguments) => {
            arguments.into_request(write::create_expiry_change(Expiry::Never))
        }
        DataCommand::Put(arguments) => arguments.into_request(),
        DataCommand::Del(arguments) => arguments.into_request(),
        DataCommand::Add(arguments) => arguments.into_request(),
        DataCommand::Reserve(arguments) => arguments.into_request(),
        DataCommand::Resolve(arguments) => arguments.into_request(),
    };
    execution::run_request(request?, connection).await
}

//! `range`: inspects, splits and pins ranges.

mod epochs;
pub(super) mod pin;
mod top;

use std::ffi::OsString;

use anyhow::Result;
use epochkv_api::HistoryEntry;
use epochkv_client::AdminClient;

pub(super) use self::epochs::EpochPrinter;
use crate::byte_arguments::{EncodingArguments, IntervalArguments, KeyArguments};
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::note_output_error;
use crate::progress::WaitArguments;

/// A subcommand of `range`.
#[derive(Debug, clap::Subcommand)]
pub enum RangeCommand {
    /// List the ranges with their protocols and members
    List(IntervalArguments),
    /// Print the epochs of the range that holds a key, oldest first
    ///
    /// The list includes the range's ancestors, and the reason for each switch.
    History(KeyArguments),
    /// Make each key the start of a range
    Split(SplitArguments),
    /// Print the busiest and the slowest ranges, and the hot keys
    Top(top::TopArguments),
    /// Override the policy's choice of protocol, and wait until the ranges have switched
    ///
    /// Split at the bounds of the prefix first, so that the pin covers no other keys. A pin survives splits. Without
    /// --strict, the policy still leaves a protocol whose backlog grows.
    Pin(pin::PinArguments),
    /// Return ranges to the policy
    Unpin(pin::SelectionArguments),
}

/// The arguments of `range split`.
#[derive(Debug, clap::Args)]
pub struct SplitArguments {
    /// The first keys of the new ranges
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<OsString>,
    #[command(flatten)]
    encoding: EncodingArguments,
    #[command(flatten)]
    wait: WaitArguments,
}

/// Runs one subcommand of `range`.
pub async fn run_range_command(
    command: RangeCommand,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let admin = connection.connect_admin().await?;
    let load_printer = || EpochPrinter::load(&admin, connection.json);
    match command {
        RangeCommand::List(arguments) => {
            let interval = arguments.decode_interval()?;
            let mut ranges = admin.list_ranges().await?;
            ranges.retain(|epoch| epoch.interval.overlaps(&interval));
            load_printer().await?.print_ranges(&ranges)?;
        }
        RangeCommand::History(key) => {
            let entries: Vec<HistoryEntry> = admin.get_history(key.decode_key()?).await?;
            load_printer().await?.print_history(&entries)?;
        }
        RangeCommand::Split(arguments) => run_split(arguments, &admin, connection.json).await?,
        RangeCommand::Top(arguments) => top::run_top(arguments, &admin, connection.json).await?,
        RangeCommand::Pin(arguments) => pin::run_pin(arguments, &admin, connection.json).await?,
        RangeCommand::Unpin(selection) => {
            pin::set_pin(selection, None, &admin, connection.json).await?;
        }
    }
    Ok(ExitStatus::Success)
}

async fn run_split(arguments: SplitArguments, admin: &AdminClient, is_json: bool) -> Result<()> {
    let keys = arguments.keys.iter().map(|key| arguments.encoding.decode_key(key));
    let keys = keys.collect::<Result<Vec<_>>>()?;
    let reason = "split by an operator";
    (arguments.wait)
        .run_with_progress("splitting", async |wait| {
            admin.split_and_wait(&keys, reason, wait).await
        })
        .await?;
    let mut ranges = admin.list_ranges().await.map_err(convert_listing_error)?;
    ranges.retain(|epoch| {
        let is_bound =
            |key| epoch.interval.start == key || epoch.interval.end.as_ref() == Some(key);
        keys.iter().any(is_bound)
    });
    let printer = EpochPrinter::load(admin, is_json).await.map_err(convert_listing_error)?;
    note_output_error(printer.print_ranges(&ranges));
    Ok(())
}

/// Converts the error of a read that follows a change, which must not look like a refusal of the change.
fn convert_listing_error(error: impl std::fmt::Display) -> anyhow::Error {
    ExitStatus::Unknown.into_error(format!(
        "the ranges have switched, but could not be listed; its last request: {error}"
    ))
}

//! `range pin` and `range unpin`.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::Result;
use epochkv_api::{Pin, PinnedProtocol};
use epochkv_client::AdminClient;

use super::EpochPrinter;
use crate::byte_arguments::EncodingArguments;
use crate::connection::check_region;
use crate::exit_status::ExitStatus;
use crate::output::{format_count, note_output_error, print_line};
use crate::progress::WaitArguments;

/// The ranges to pin or unpin.
#[derive(Debug, clap::Args)]
#[command(group(clap::ArgGroup::new("selection").required(true)))]
pub struct SelectionArguments {
    /// Every range that can hold a key with this prefix
    #[arg(long, group = "selection")]
    prefix: Option<OsString>,
    /// Every range
    #[arg(long, group = "selection")]
    all: bool,
    #[command(flatten)]
    encoding: EncodingArguments,
    #[command(flatten)]
    wait: WaitArguments,
}

/// The name of a protocol on the command line.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Protocol {
    MultiPaxos,
    Leaderless,
    LeaderlessTimestamp,
}

impl Protocol {
    /// Combines the protocol with the value of `--leader`.
    pub fn into_pinned(self, leader: Option<String>) -> Result<PinnedProtocol> {
        match (self, leader) {
            (Self::MultiPaxos, leader_region) => Ok(PinnedProtocol::MultiPaxos { leader_region }),
            (Self::Leaderless, None) => Ok(PinnedProtocol::Dependency),
            (Self::LeaderlessTimestamp, None) => Ok(PinnedProtocol::Timestamp),
            (_, Some(_)) => {
                Err(ExitStatus::Usage.into_error("--leader requires the protocol multi-paxos"))
            }
        }
    }
}

/// The arguments of `range pin`.
#[derive(Debug, clap::Args)]
pub struct PinArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    /// The protocol to run
    #[arg(long)]
    protocol: Protocol,
    /// The region of the multi-paxos leader [default: the policy's choice]
    #[arg(long, value_name = "REGION")]
    leader: Option<String>,
    /// Return the ranges to the policy after this time, for example 30m
    #[arg(long = "for", value_name = "DURATION", value_parser = parse_pin_duration)]
    duration: Option<Duration>,
    /// Keep the protocol under any backlog; only a failed member overrides it
    #[arg(long)]
    strict: bool,
}

fn parse_pin_duration(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(!duration.is_zero(), "the duration must be above 0");
    Ok(duration)
}

pub(super) async fn run_pin(
    arguments: PinArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<()> {
    let protocol = arguments.protocol.into_pinned(arguments.leader.clone())?;
    check_region(admin, arguments.leader.as_deref()).await?;
    let now = Duration::from_millis(admin.get_cluster_time_ms().await?);
    let expires_at_ms = (arguments.duration)
        .map(|duration| now.saturating_add(duration).as_millis().try_into().unwrap_or(u64::MAX));
    let pin = Pin { protocol, is_strict: arguments.strict, expires_at_ms };
    set_pin(arguments.selection, Some(pin), admin, is_json).await
}

pub(super) async fn set_pin(
    selection: SelectionArguments,
    pin: Option<Pin>,
    admin: &AdminClient,
    is_json: bool,
) -> Result<()> {
    let interval = selection.encoding.decode_prefix(selection.prefix.as_deref())?;
    let action = if pin.is_some() { "pinned" } else { "unpinned" };
    let ranges = (selection.wait)
        .run_with_progress("switching", async |wait| admin.pin_and_wait(interval, pin, wait).await)
        .await?;
    if is_json {
        let printer =
            EpochPrinter::load(admin, is_json).await.map_err(super::convert_listing_error)?;
        note_output_error(printer.print_ranges(&ranges));
    } else {
        note_output_error(print_line(format!("{action} {}", format_count(ranges.len(), "range"))));
    }
    Ok(())
}

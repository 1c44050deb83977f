//! `request-id`: creates request IDs that expire, removes those that are permanent or long-lived, and reopens fenced keys.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use epochkv_api::{KeyInterval, KeySet};
use epochkv_bulk_data::{Error, IdRemovalOptions, IdRemovalPlan, read_fenced_keys, reopen_keys};
use epochkv_client::{Survey, get_unix_ms};
use epochkv_kv::{format_request_id_with_lifetime, validate_lifetime};
use epochkv_node::ReplicaStatus;
use serde_json::json;

use super::bulk::convert_error;
use super::salvage::{create_intervals_json, format_interval_lines, print_lines};
use crate::byte_arguments::EncodingArguments;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{format_count, format_time, note_output_error, print_json, print_line};
use crate::progress::Progress;

const CLUSTER_TIME_TIMEOUT: Duration = Duration::from_secs(2);

/// A subcommand of `request-id`.
#[derive(Debug, clap::Subcommand)]
pub enum RequestIdCommand {
    /// Print a new request ID, which the cluster remembers for its lifetime and then deletes
    ///
    /// The ID has the cluster's time, or the local clock's if there is no cluster. It executes at most once, and never
    /// after it was answered as expired or cancelled. Only `resolve` stops a write in flight; the end of the lifetime
    /// does not.
    Create {
        /// How long a retry gets the original result
        #[arg(long, default_value = "1day", value_name = "DURATION", value_parser = parse_lifetime_s)]
        lifetime: u32,
    },
    /// Remove request IDs that are permanent or live for over an hour; a write that is retried with a removed ID is answered as expired
    ///
    /// The cutoff is fixed at the start, from the earlier of this machine's clock and the cluster's. IDs that expire
    /// within the next hour stay. Each range examines 200,000 IDs per switch, at most once per second. After an
    /// interruption or status 4, some IDs may be removed; run the command again.
    Remove(RemoveArguments),
    /// Accept new permanent request IDs on keys whose request records may be lost; a retry of a write whose record is lost then applies again
    Reopen(ReopenArguments),
}

/// The keys of `request-id remove` and `request-id reopen`.
#[derive(Debug, clap::Args)]
#[command(group(clap::ArgGroup::new("selection").required(true)))]
struct KeyArguments {
    /// The IDs of the writes to keys with this prefix
    #[arg(long, group = "selection")]
    prefix: Option<OsString>,
    /// The IDs of the writes to all keys
    #[arg(long, group = "selection")]
    all: bool,
    #[command(flatten)]
    encoding: EncodingArguments,
}

impl KeyArguments {
    fn decode_keys(&self) -> Result<KeyInterval> {
        self.encoding.decode_prefix(self.prefix.as_deref())
    }
}

/// The arguments of `request-id reopen`.
#[derive(Debug, clap::Args)]
pub struct ReopenArguments {
    #[command(flatten)]
    keys: KeyArguments,
    /// List the fenced keys, and reopen nothing
    #[arg(long)]
    dry_run: bool,
}

/// The arguments of `request-id remove`.
#[derive(Debug, clap::Args)]
#[command(group(clap::ArgGroup::new("age").required(true)))]
pub struct RemoveArguments {
    #[command(flatten)]
    keys: KeyArguments,
    /// Only the IDs that were first used at least this long ago, for example 30days; 0s selects those of the present second too
    #[arg(long, group = "age", value_name = "DURATION", value_parser = parse_duration_s)]
    older_than: Option<u32>,
    /// Every ID that exists when its range is counted, also if wrong clocks have dated it in the future; stop the writers first
    #[arg(long, group = "age")]
    any_age: bool,
    /// Also the permanent IDs that were answered as cancelled or expired
    #[arg(long)]
    include_cancelled: bool,
    /// Repeat a removal of cluster version 2: treat every ID before the cutoff as removed, even if no record is selected
    #[arg(long)]
    repeat_version_2: bool,
    /// Remove by age although a node is down, or one was added, emptied or removed since the cutoff, or the cluster was upgraded; only if no clock was behind since then
    #[arg(long)]
    trust_past_clocks: bool,
    /// Count the selected IDs, and remove nothing
    #[arg(long)]
    dry_run: bool,
    /// Stop after this time without progress
    #[arg(long, default_value = "60s", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    stall_timeout: Duration,
}

fn parse_duration_s(text: &str) -> Result<u32> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(duration.subsec_nanos() == 0, "the duration must be whole seconds");
    Ok(duration.as_secs().try_into()?)
}

fn parse_lifetime_s(text: &str) -> Result<u32> {
    let lifetime_s = parse_duration_s(text)?;
    anyhow::ensure!(lifetime_s > 0, "the lifetime must be above 0");
    Ok(lifetime_s)
}

/// Runs one subcommand of `request-id`.
pub async fn run_request_id_command(
    command: RequestIdCommand,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    match command {
        RequestIdCommand::Create { lifetime } => {
            let request_id = create_request_id(lifetime, connection).await;
            validate_lifetime(&request_id).map_err(|error| ExitStatus::Usage.into_error(error))?;
            let request_id = String::from_utf8(request_id.into())?;
            match connection.json {
                true => print_json(&json!({ "request_id": request_id }))?,
                false => print_line(request_id)?,
            }
        }
        RequestIdCommand::Remove(arguments) => run_remove(arguments, connection).await?,
        RequestIdCommand::Reopen(arguments) => run_reopen(arguments, connection).await?,
    }
    Ok(ExitStatus::Success)
}

async fn run_reopen(arguments: ReopenArguments, connection: &ConnectionOptions) -> Result<()> {
    let keys = KeySet::from(&arguments.keys.decode_keys()?);
    let admin = connection.connect_admin().await?;
    let (label, outcome) = match arguments.dry_run {
        true => ("fenced", read_fenced_keys(&admin, &keys, &Progress::start()).await),
        false => ("reopened", reopen_keys(&admin, &keys, &Progress::start()).await),
    };
    let intervals = Vec::from_iter(outcome.map_err(convert_error)?.iter_intervals());
    let lines = match intervals.is_empty() {
        true => vec!["no selected key is fenced".into()],
        false => format_interval_lines(label, &intervals),
    };
    let document = json!({"is_dry_run": arguments.dry_run, "selected_keys": create_intervals_json(&intervals)});
    let printed = print_lines(connection.json, &document, &lines);
    if arguments.dry_run {
        return Ok(printed?);
    }
    note_output_error(printed);
    Ok(())
}

/// Uses the cluster's time if a node answers promptly, and otherwise this machine's, since the command needs no cluster.
async fn create_request_id(lifetime_s: u32, connection: &ConnectionOptions) -> Bytes {
    match tokio::time::timeout(CLUSTER_TIME_TIMEOUT, connection.connect_client()).await {
        Ok(Ok(client)) => client.create_request_id(lifetime_s),
        _ => format_request_id_with_lifetime(
            get_unix_ms(),
            uuid::Uuid::now_v7().as_u128(),
            lifetime_s,
        ),
    }
}

async fn run_remove(arguments: RemoveArguments, connection: &ConnectionOptions) -> Result<()> {
    let options = IdRemovalOptions {
        keys: arguments.keys.decode_keys()?,
        started_at_s: u32::try_from(get_unix_ms() / 1000).unwrap_or(u32::MAX),
        min_age_s: arguments.older_than,
        includes_cancellations: arguments.include_cancelled,
        is_repetition: arguments.repeat_version_2,
        trusts_past_clocks: arguments.trust_past_clocks,
    };
    let (admin, progress) = (connection.create_admin()?, Progress::start());
    let initial = admin.survey_cluster().await?;
    let plan =
        IdRemovalPlan::create(&admin, &initial, options, &progress).await.map_err(convert_error)?;
    if !arguments.dry_run {
        let outcome = plan.remove_ids(&admin, arguments.stall_timeout, &progress).await;
        outcome.map_err(|error| match error {
            Error::Incomplete(cause) => ExitStatus::Unknown.into_error(format!(
                "the removal is unfinished, and may have removed some IDs; see `cluster status`, and run it again; its last request: {cause}"
            )),
            error => convert_error(error),
        })?;
    }
    drop(progress);
    let survey = admin.survey_cluster().await.map_err(|error| match arguments.dry_run {
        true => error.into(),
        false => ExitStatus::Unknown.into_error(format!(
            "the IDs are removed, but the remaining ones could not be counted; its last request: {error}"
        )),
    })?;
    let ((count, bytes), data_bytes) = (sum_permanent_ids(&survey), sum_data_bytes(&survey));
    let cutoff = format_time(u64::from(plan.get_cutoff_s()) * 1000);
    let printed = if connection.json {
        print_json(&json!({
            "is_dry_run": arguments.dry_run,
            "cutoff": cutoff,
            "selected_id_count": plan.get_id_count(),
            "selected_id_bytes": plan.get_id_bytes(),
            "initial_permanent_id_count": sum_permanent_ids(&initial).0,
            "permanent_id_count": count,
            "permanent_id_bytes": bytes,
            "initial_data_bytes": sum_data_bytes(&initial),
            "data_bytes": data_bytes,
        }))
    } else {
        print_line(format!(
            "{} {} ({} bytes) from before {cutoff}; the cluster has {} in {data_bytes} bytes of data",
            if arguments.dry_run { "would remove" } else { "removed" },
            format_count(plan.get_id_count(), "request ID"),
            plan.get_id_bytes(),
            format_count(count, "permanent request ID"),
        ))
    };
    if arguments.dry_run {
        return Ok(printed?);
    }
    note_output_error(printed);
    Ok(())
}

/// Iterates over one up-to-date replica per range.
fn iter_latest_replicas(survey: &Survey) -> impl Iterator<Item = &ReplicaStatus> {
    survey.ranges.iter().filter_map(|range| {
        range
            .replicas
            .values()
            .max_by_key(|replica| (replica.epoch.number, replica.permanent_id_count))
    })
}

fn sum_data_bytes(survey: &Survey) -> u64 {
    iter_latest_replicas(survey).map(|replica| replica.data_bytes).sum()
}

/// Returns the count and the size of the permanent request IDs.
pub(super) fn sum_permanent_ids(survey: &Survey) -> (u64, u64) {
    iter_latest_replicas(survey).fold((0, 0), |(count, bytes), replica| {
        (count + replica.permanent_id_count, bytes + replica.permanent_id_bytes)
    })
}

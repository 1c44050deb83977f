//! `request-id`: creates request IDs that expire, and removes those that are permanent or long-lived.

use std::ffi::OsString;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use epochkv_api::{KeyInterval, RangeId};
use epochkv_client::{Operation, RangeReport, Survey};
use epochkv_node::ReplicaStatus;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use crate::byte_arguments::EncodingArguments;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{format_count, print_json, print_line};

const MAX_CONCURRENT_REQUEST_COUNT: usize = 256;
const SURVEY_INTERVAL: Duration = Duration::from_millis(250);

/// A subcommand of `request-id`.
#[derive(Debug, clap::Subcommand)]
pub enum RequestIdCommand {
    /// Print a new request ID, which the cluster remembers for its lifetime and then deletes
    Create {
        /// How long a retry gets the original result
        #[arg(long, default_value = "1day", value_name = "DURATION", value_parser = parse_lifetime_s)]
        lifetime: u32,
    },
    /// Remove request IDs that are permanent or live for over an hour; a write that is retried with a removed ID executes again
    Remove(RemoveArguments),
}

/// The arguments of `request-id remove`.
#[derive(Debug, clap::Args)]
#[command(group(clap::ArgGroup::new("selection").required(true)))]
pub struct RemoveArguments {
    /// The IDs of the writes to keys with this prefix
    #[arg(long, group = "selection")]
    prefix: Option<OsString>,
    /// The IDs of the writes to all keys
    #[arg(long, group = "selection")]
    all: bool,
    /// Only the IDs that were first used at least this long ago, for example 30days; 0s selects every ID
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_s)]
    older_than: u32,
    /// Stop waiting after this time without progress; the removal continues
    #[arg(long, default_value = "60s", value_name = "DURATION")]
    #[arg(value_parser = humantime::parse_duration)]
    stall_timeout: Duration,
    #[command(flatten)]
    encoding: EncodingArguments,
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
            let request_id = format!("{}/{lifetime}", uuid::Uuid::now_v7());
            match connection.json {
                true => print_json(&json!({ "request_id": request_id }))?,
                false => print_line(request_id)?,
            }
        }
        RequestIdCommand::Remove(arguments) => run_remove(arguments, connection).await?,
    }
    Ok(ExitStatus::Success)
}

async fn run_remove(arguments: RemoveArguments, connection: &ConnectionOptions) -> Result<()> {
    let interval = arguments.encoding.decode_prefix(arguments.prefix.as_deref())?;
    let (admin, client) = (connection.create_admin()?, connection.connect_client().await?);
    let operation =
        Operation::RemoveRequestIds { end: interval.end.clone(), min_age_s: arguments.older_than };
    let mut survey = admin.survey_cluster().await?;
    let (initial_count, initial_data_bytes) =
        (sum_permanent_ids(&survey).0, sum_data_bytes(&survey));
    let (mut started_keys, mut progress) = (Vec::new(), (Instant::now(), Vec::new()));
    loop {
        // A range that was split before its request arrived shows up here as new keys.
        let mut keys: Vec<_> =
            iter_ranges(&survey, &interval).map(|range| get_first_key(range, &interval)).collect();
        keys.retain(|key| started_keys.binary_search(key).is_err());
        let unfinished = iter_ranges(&survey, &interval).filter(|range| !has_finished(range));
        let epochs: Vec<_> =
            unfinished.map(|range| range.get_latest_epoch().map(|epoch| epoch.number)).collect();
        if keys.is_empty() && epochs.is_empty() {
            break;
        }
        if !keys.is_empty() || epochs != progress.1 {
            progress = (Instant::now(), epochs);
        } else if progress.0.elapsed() > arguments.stall_timeout {
            let ranges = format_count(epochs.len(), "range");
            let message = format!(
                "the removal is unfinished in {ranges}, and continues; see `cluster status`"
            );
            return Err(ExitStatus::Unknown.into_error(message));
        }
        let writes =
            keys.iter().map(|key| client.write(key.clone(), operation.clone()).into_future());
        let results = stream::iter(writes).buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
        results.try_collect::<Vec<_>>().await?;
        started_keys.extend(keys);
        started_keys.sort_unstable();
        tokio::time::sleep(SURVEY_INTERVAL).await;
        survey = admin.survey_cluster().await?;
    }
    let ((count, bytes), data_bytes) = (sum_permanent_ids(&survey), sum_data_bytes(&survey));
    if connection.json {
        print_json(&json!({
            "initial_permanent_id_count": initial_count,
            "permanent_id_count": count,
            "permanent_id_bytes": bytes,
            "initial_data_bytes": initial_data_bytes,
            "data_bytes": data_bytes,
        }))?;
    } else {
        print_line(format!(
            "the cluster had {} in {initial_data_bytes} bytes of data, and now has {count} in {data_bytes}",
            format_count(initial_count, "permanent request ID")
        ))?;
    }
    Ok(())
}

fn iter_ranges<'a>(
    survey: &'a Survey,
    interval: &'a KeyInterval,
) -> impl Iterator<Item = &'a RangeReport> {
    survey.ranges.iter().filter(|range| {
        range.route.range != RangeId::CONFIGURATION && range.route.interval.overlaps(interval)
    })
}

fn get_first_key(range: &RangeReport, interval: &KeyInterval) -> Bytes {
    (&range.route.interval.start).max(&interval.start).clone().max(Bytes::from_static(b"\0"))
}

/// Every voter counts, because only the one that answered the request is certain to have executed it.
fn has_finished(range: &RangeReport) -> bool {
    let voters = range.list_voters();
    voters.len() >= range.get_quorum_size()
        && voters.iter().all(|node| !range.replicas[node].is_removing_ids)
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

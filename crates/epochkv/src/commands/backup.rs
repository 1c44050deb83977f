//! `backup`: a full backup, an increment, or the next backup of a series.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use epochkv_bulk_data::{BackupLocation, SeriesOptions, create_backup, extend_series};
use serde_json::to_value;

use super::bulk::{convert_error, describe_backup};
use crate::connection::ConnectionOptions;
use crate::output::{note_output_error, print_outcome};
use crate::path_arguments::create_location_parser;
use crate::progress::Progress;

/// The arguments of `backup`.
#[derive(Debug, clap::Args)]
pub struct BackupArguments {
    /// An empty or new directory, or s3://BUCKET/PREFIX with the AWS_* environment variables
    #[arg(value_parser = create_location_parser())]
    destination: BackupLocation,
    /// Copy only the changes since this backup of the same cluster; a restore then needs both
    #[arg(long, value_name = "EARLIER_BACKUP", value_parser = create_location_parser())]
    base: Option<BackupLocation>,
    /// Add a numbered backup below DESTINATION, with the latest one there as its base; for timers
    #[arg(long, conflicts_with = "base")]
    series: bool,
    /// With --series: start a new chain with a full backup when the latest full one has this age
    #[arg(long, requires = "series", value_name = "DURATION", default_value = "24h")]
    #[arg(value_parser = humantime::parse_duration)]
    full_every: Duration,
    /// With --series: after a full backup, remove this cluster's chains except the latest N [default: keep all]
    #[arg(long, requires = "series", value_name = "N")]
    keep_chains: Option<NonZeroUsize>,
    /// With --series: state that this cluster replaces the source of the latest backup, or was renamed; do not use it in a timer
    #[arg(long, requires = "series")]
    take_over: bool,
}

/// Writes the backup.
pub async fn run_backup(arguments: BackupArguments, connection: &ConnectionOptions) -> Result<()> {
    let BackupArguments { destination, base, series, full_every, keep_chains, take_over } =
        arguments;
    let admin = connection.connect_admin().await?;
    let outcome = if series {
        let options = SeriesOptions {
            full_interval: full_every,
            kept_chain_count: keep_chains,
            takes_over: take_over,
        };
        extend_series(&admin, &destination, options, &Progress::start()).await
    } else {
        create_backup(&admin, &destination, base.as_ref(), &Progress::start()).await
    };
    let created = outcome.map_err(convert_error)?;
    let mut text = format!("backed up {}", describe_backup(&created.summary));
    text.extend(series.then(|| format!(" to {}", created.location)));
    text.extend(created.base.iter().map(|base| format!(", as the changes since {base}")));
    note_output_error(print_outcome(connection.json, to_value(created)?, text));
    Ok(())
}

//! `epochkv check`: checks recorded histories.

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::PathBuf;

use anyhow::Result;
use epochkv_history_checker::{CheckOptions, History, HistoryFileError, check_history};

use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;

/// The arguments of `epochkv check`.
#[derive(Debug, clap::Args)]
pub struct CheckArguments {
    /// The files of `epochkv bench --history`: one from each generator of a run
    #[arg(required = true, value_name = "HISTORY")]
    histories: Vec<PathBuf>,
    /// The largest difference between two generators' clocks; required with several files
    #[arg(long, value_name = "MS")]
    clock_uncertainty_ms: Option<u32>,
}

/// Checks the union of the histories.
pub fn run_check(arguments: CheckArguments, connection: &ConnectionOptions) -> Result<ExitStatus> {
    if arguments.histories.len() > 1 && arguments.clock_uncertainty_ms.is_none() {
        return Err(
            ExitStatus::Usage.into_error("several histories require --clock-uncertainty-ms")
        );
    }
    let mut history = History::new();
    for path in &arguments.histories {
        let part = File::open(path)
            .map_err(HistoryFileError::from)
            .and_then(|file| History::read_from(BufReader::new(file)));
        history.merge(part.map_err(|error| {
            ExitStatus::Usage.into_error(format!("{}: {error}", path.display()))
        })?);
    }
    let clock_uncertainty_us = u64::from(arguments.clock_uncertainty_ms.unwrap_or(0)) * 1000;
    let report = check_history(
        &history,
        &CheckOptions {
            clock_uncertainty_us,
            has_unknown_initial_state: true,
            ..CheckOptions::default()
        },
    );
    let (verdict, status) =
        if report.is_ok() { ("ok", ExitStatus::Success) } else { ("failed", ExitStatus::Failure) };
    if connection.json {
        let json = serde_json::json!({
            "check": verdict,
            "operations": report.event_count,
            "keys": report.key_count,
            "unknown_writes": report.unknown_write_count,
            "violation_count": report.violation_count,
            "violations": report.violations.iter().map(ToString::to_string).collect::<Vec<_>>(),
        });
        writeln!(io::stdout(), "{json:#}")?;
    } else {
        writeln!(io::stdout(), "check: {verdict}\n  {report}")?;
    }
    Ok(status)
}

//! `get` and `scan`.

use std::io::{self, IsTerminal, Write};
use std::pin::pin;

use anyhow::Result;
use epochkv_api::KeyInterval;
use epochkv_client::{ReadResult, Reply, Request, Scan, ScanEntry};
use futures::{StreamExt, TryStreamExt};
use serde_json::json;

use crate::byte_arguments::{IntervalArguments, KeyArguments};
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{
    escape_bytes, format_json, insert_bytes, print_diagnostic, print_json, print_line,
};

/// The arguments of `get`.
#[derive(Debug, clap::Args)]
pub struct GetArguments {
    #[command(flatten)]
    key: KeyArguments,
    /// Print exactly the value's bytes: no escapes on a terminal, and no final line feed
    #[arg(long, conflicts_with = "json")]
    raw: bool,
}

/// The arguments of `scan`.
#[derive(Debug, clap::Args)]
pub struct ScanArguments {
    #[command(flatten)]
    interval: IntervalArguments,
    /// Print at most this many keys
    #[arg(long, value_name = "COUNT")]
    limit: Option<u32>,
    /// Omit the values
    #[arg(long)]
    keys_only: bool,
}

pub(super) async fn run_get(
    arguments: GetArguments,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let key = arguments.key.decode_key()?;
    let started_at = std::time::Instant::now();
    let client = connection.connect_client().await?;
    let reply = client.execute_after(Request::Get(key.clone()), started_at.elapsed()).await?;
    let Reply::Get(ReadResult { value, version, .. }) = reply else {
        unreachable!("the client checks the reply's variant")
    };
    let mut stdout = io::stdout();
    match &value {
        _ if connection.json => {
            let mut object = json!({"found": value.is_some(), "version": version});
            insert_bytes(&mut object, "key", Some(&key));
            insert_bytes(&mut object, "value", value.as_deref());
            print_json(&object)?;
        }
        None => print_diagnostic(format!("not found: {} (version {version})", escape_bytes(&key))),
        Some(value) if arguments.raw => stdout.write_all(value)?,
        Some(value) if stdout.is_terminal() => print_line(escape_bytes(value))?,
        Some(value) => stdout.write_all(&[value, &b"\n"[..]].concat())?,
    }
    stdout.flush()?;
    Ok(ExitStatus::from_check(value.is_some()))
}

pub(super) async fn run_scan(
    arguments: ScanArguments,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let KeyInterval { start, end } = arguments.interval.decode_interval()?;
    let limit = arguments.limit.unwrap_or(u32::MAX);
    let scan = Scan { start, end, limit, omits_values: arguments.keys_only };
    let client = connection.connect_client().await?;
    let entry_limit = arguments.limit.map_or(usize::MAX, |limit| limit as usize);
    let mut entries = pin!(client.scan_all(scan).take(entry_limit));
    let mut output = io::BufWriter::new(io::stdout());
    let mut is_first = true;
    while let Some(entry) = entries.try_next().await? {
        if connection.json {
            let separator = if is_first { "[" } else { ",\n" };
            write!(output, "{separator}{}", format_json_entry(&entry, arguments.keys_only))?;
        } else if arguments.keys_only {
            writeln!(output, "{}", escape_bytes(&entry.key))?;
        } else {
            writeln!(output, "{}\t{}", escape_bytes(&entry.key), escape_bytes(&entry.value))?;
        }
        is_first = false;
    }
    if connection.json {
        writeln!(output, "{}", if is_first { "[]" } else { "]" })?;
    }
    output.flush()?;
    Ok(ExitStatus::Success)
}

fn format_json_entry(entry: &ScanEntry, omits_value: bool) -> String {
    let mut object = json!({"version": entry.version});
    insert_bytes(&mut object, "key", Some(&entry.key));
    if !omits_value {
        insert_bytes(&mut object, "value", Some(&entry.value));
    }
    format_json(&object)
}

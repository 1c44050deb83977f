//! `get`, `ttl` and `scan`.

use std::ffi::OsString;
use std::io::{self, IsTerminal, Write};
use std::pin::pin;

use anyhow::Result;
use bytes::Bytes;
use epochkv_api::KeyInterval;
use epochkv_client::{
    Operation, ReadResult, Reply, Request, Scan, ScanEntry, Transaction, TransactionOperation,
};
use futures::{StreamExt, TryStreamExt};
use serde_json::json;

use super::outcome::{create_json_read, format_ttl, insert_deadline};
use crate::byte_arguments::{EncodingArguments, IntervalArguments, KeyArguments};
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{
    escape_bytes, format_json, insert_bytes, print_diagnostic, print_json, print_line,
};

/// The arguments of `get`.
#[derive(Debug, clap::Args)]
pub struct GetArguments {
    /// The keys; several are printed as lines of KEY<tab>VALUE
    #[arg(required = true, value_name = "KEY")]
    keys: Vec<OsString>,
    #[command(flatten)]
    encoding: EncodingArguments,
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

async fn read_key(key: &Bytes, connection: &ConnectionOptions) -> Result<ReadResult> {
    let started_at = std::time::Instant::now();
    let client = connection.connect_client().await?;
    match client.execute_after(Request::Get(key.clone()), started_at.elapsed()).await? {
        Reply::Get(result) => Ok(result),
        _ => unreachable!("the client checks the reply's variant"),
    }
}

fn report_absent_key(key: &[u8], version: u64) {
    print_diagnostic(format!("not found: {} (version {version})", escape_bytes(key)));
}

pub(super) async fn run_ttl(
    key: KeyArguments,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let key = key.decode_key()?;
    let ReadResult { value, version, lifetime } = read_key(&key, connection).await?;
    if connection.json {
        let mut object = json!({"found": value.is_some(), "version": version});
        insert_bytes(&mut object, "key", Some(&key));
        insert_deadline(&mut object, lifetime.find_deadline());
        print_json(&object)?;
    } else if value.is_some() {
        print_line(lifetime.find_deadline().map_or("never".into(), format_ttl))?;
    } else {
        report_absent_key(&key, version);
    }
    Ok(ExitStatus::from_check(value.is_some()))
}

async fn run_get_many(keys: Vec<Bytes>, connection: &ConnectionOptions) -> Result<ExitStatus> {
    let create_get = |key: &Bytes| TransactionOperation {
        key: key.clone(),
        operation: Operation::Get,
        is_required: true,
    };
    let operations = keys.iter().map(create_get).collect();
    let transaction = Transaction { request_id: Bytes::new(), operations, returns_values: true };
    transaction.validate_arguments().map_err(|error| ExitStatus::Usage.into_error(error))?;
    let results = connection.connect_client().await?.get_many(keys.clone()).await?;
    let entries = keys.iter().zip(&results);
    if connection.json {
        let objects = Vec::from_iter(entries.map(|(key, result)| create_json_read(key, result)));
        print_json(&json!({"status": "applied", "results": objects}))?;
    } else {
        for (key, result) in entries {
            match &result.value {
                Some(value) => {
                    writeln!(io::stdout(), "{}\t{}", escape_bytes(key), escape_bytes(value))?
                }
                None => report_absent_key(key, result.version),
            }
        }
    }
    Ok(ExitStatus::from_check(results.iter().all(|result| result.value.is_some())))
}

pub(super) async fn run_get(
    arguments: GetArguments,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let keys = arguments.keys.iter().map(|key| arguments.encoding.decode_key(key));
    let key = match <[Bytes; 1]>::try_from(keys.collect::<Result<Vec<_>>>()?) {
        Ok([key]) => key,
        Err(_) if arguments.raw => return Err(ExitStatus::Usage.into_error("--raw takes one key")),
        Err(keys) => return run_get_many(keys, connection).await,
    };
    let result = read_key(&key, connection).await?;
    let (value, mut stdout) = (&result.value, io::stdout());
    match value {
        _ if connection.json => print_json(&create_json_read(&key, &result))?,
        None => report_absent_key(&key, result.version),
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

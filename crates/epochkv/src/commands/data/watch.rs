//! `watch`.

use std::ffi::OsString;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use epochkv_client::{Watch, WatchEvent, WatchTarget, WatchUpdate};
use serde_json::json;

use crate::byte_arguments::EncodingArguments;
use crate::connection::ConnectionOptions;
use crate::exit_status::ExitStatus;
use crate::output::{escape_bytes, format_json, insert_bytes, print_diagnostic};

/// The time without an update after which the user is told. A working watch has one every 5 s.
const SILENCE_NOTE_INTERVAL: Duration = Duration::from_secs(15);

/// The arguments of `watch`.
#[derive(Debug, clap::Args)]
pub struct WatchArguments {
    /// The key
    #[arg(required_unless_present = "prefix", conflicts_with = "prefix")]
    key: Option<OsString>,
    /// Watch the keys that start with this; all keys if it is empty
    #[arg(long)]
    prefix: Option<OsString>,
    /// Continue after the line with this cursor, which --json prints, instead of starting with the present keys
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    cursor: Option<String>,
    #[command(flatten)]
    encoding: EncodingArguments,
}

pub(super) async fn run_watch(
    WatchArguments { key, prefix, cursor, encoding }: WatchArguments,
    connection: &ConnectionOptions,
) -> Result<ExitStatus> {
    let target = match key {
        Some(key) => WatchTarget::Key(encoding.decode_key(&key)?),
        None => WatchTarget::Prefix(encoding.decode_argument(&prefix.unwrap_or_default())?),
    };
    // The status of a refusal tells the caller to discard the cursor, which no node has seen yet.
    let client = connection.connect_client().await.map_err(|error| match error
        .is::<epochkv_client::Error>()
    {
        true => ExitStatus::Failure.into_error(error),
        false => error,
    })?;
    let mut watch = client.watch(target, cursor.clone());
    let mut printer = JsonPrinter { cursor: cursor.unwrap_or_default(), has_caught_up: false };
    let mut output = io::BufWriter::with_capacity(64 << 10, io::stdout());
    loop {
        let update = wait_for_update(&mut watch).await?;
        match connection.json {
            true => printer.print_update(update, &mut output)?,
            false => {
                update.events.iter().try_for_each(|event| print_text_event(event, &mut output))?
            }
        }
        output.flush()?;
    }
}

async fn wait_for_update(watch: &mut Watch) -> Result<WatchUpdate> {
    let mut update = std::pin::pin!(watch.receive_update());
    loop {
        match tokio::time::timeout(SILENCE_NOTE_INTERVAL, &mut update).await {
            Ok(result) => return Ok(result?),
            Err(_) => print_diagnostic("note: no node can continue the watch; it keeps trying"),
        }
    }
}

fn print_text_event(event: &WatchEvent, output: &mut impl Write) -> io::Result<()> {
    let (version, key) = (event.version, escape_bytes(&event.key));
    match &event.value {
        Some(value) => writeln!(output, "put\t{version}\t{key}\t{}", escape_bytes(value)),
        None => writeln!(output, "del\t{version}\t{key}"),
    }
}

struct JsonPrinter {
    /// The cursor of the previous update.
    cursor: String,
    has_caught_up: bool,
}

impl JsonPrinter {
    /// A line's cursor must not pass a later line, so only the last event has that of `update`. The first line without an
    /// event follows the present keys, or what a resumed watch has missed.
    fn print_update(&mut self, update: WatchUpdate, output: &mut impl Write) -> io::Result<()> {
        for (count, event) in (1..).zip(&update.events) {
            let cursor = if count == update.events.len() { &update.cursor } else { &self.cursor };
            let mut object = json!({"version": event.version, "cursor": cursor});
            insert_bytes(&mut object, "key", Some(&event.key));
            insert_bytes(&mut object, "value", event.value.as_deref());
            writeln!(output, "{}", format_json(&object))?;
        }
        if update.is_caught_up && (update.events.is_empty() || !self.has_caught_up) {
            writeln!(output, "{}", format_json(&json!({"cursor": update.cursor})))?;
        }
        *self = Self { cursor: update.cursor, has_caught_up: update.is_caught_up };
        Ok(())
    }
}

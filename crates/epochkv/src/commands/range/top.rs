//! `range top`: the load of the ranges, as their replicas report it.

use anyhow::Result;
use bytes::Bytes;
use epochkv_api::{Epoch, RangeId};
use epochkv_client::{AdminClient, RangeReport};
use epochkv_node::ReplicaStatus;
use indicatif::BinaryBytes;
use serde_json::{Value, json};

use super::epochs::{EpochPrinter, format_start};
use crate::output::{escape_bytes, insert_bytes, print_json, print_line, print_table};

/// The arguments of `range top`.
#[derive(Debug, clap::Args)]
pub struct TopArguments {
    /// The row count of each table
    #[arg(long, default_value_t = 10, value_name = "COUNT")]
    limit: usize,
}

struct RangeLoad<'a> {
    epoch: &'a Epoch,
    /// The replica that has seen the most traffic. Every replica counts the whole range's.
    replica: &'a ReplicaStatus,
    /// The mean of the member whose writes are slowest.
    write_latency_us: u64,
}

/// A key with its range and its writes per second.
type HotKey<'a> = (&'a Bytes, RangeId, f64);

impl<'a> RangeLoad<'a> {
    fn from_report(report: &'a RangeReport) -> Option<Self> {
        let replicas = || report.replicas.values();
        Some(Self {
            epoch: report.get_latest_epoch().filter(|e| e.range != RangeId::CONFIGURATION)?,
            replica: replicas()
                .max_by(|a, b| get_request_rate(a).total_cmp(&get_request_rate(b)))?,
            write_latency_us: replicas().map(|replica| replica.write_latency_us).max()?,
        })
    }

    fn iter_hot_keys(&self) -> impl Iterator<Item = HotKey<'a>> {
        self.replica.hot_keys.iter().map(|(key, rate)| (key, self.epoch.range, *rate))
    }

    fn convert_load(&self, printer: &EpochPrinter) -> Value {
        let mut object = printer.convert_epoch(self.epoch);
        object["writes_per_s"] = self.replica.writes_per_s.into();
        object["reads_per_s"] = self.replica.reads_per_s.into();
        object["write_latency_ms"] = (self.write_latency_us as f64 / 1e3).into();
        object["backlog_count"] = self.replica.backlog_count.into();
        object["key_count"] = self.replica.key_count.into();
        object["data_bytes"] = self.replica.data_bytes.into();
        object["hot_keys"] = self.iter_hot_keys().map(convert_hot_key).collect();
        object
    }

    fn format_row(&self, printer: &EpochPrinter) -> [String; 10] {
        [
            self.epoch.range.to_string(),
            format_start(self.epoch),
            self.epoch.protocol.get_name().into(),
            printer.get_leader_region(self.epoch).unwrap_or("-").into(),
            format!("{:.0}", self.replica.writes_per_s),
            format!("{:.0}", self.replica.reads_per_s),
            format!("{:.1} ms", self.write_latency_us as f64 / 1e3),
            self.replica.backlog_count.to_string(),
            self.replica.key_count.to_string(),
            BinaryBytes(self.replica.data_bytes).to_string(),
        ]
    }
}

fn get_request_rate(replica: &ReplicaStatus) -> f64 {
    replica.writes_per_s + replica.reads_per_s
}

fn convert_hot_key((key, range, rate): HotKey) -> Value {
    let mut object = json!({"range_id": range, "writes_per_s": rate});
    insert_bytes(&mut object, "key", Some(key));
    object
}

/// Returns the `limit` items with the highest scores, highest first.
fn select_highest<T>(items: impl Iterator<Item = T>, limit: usize, score: fn(&T) -> f64) -> Vec<T> {
    let mut items: Vec<_> = items.collect();
    items.sort_by(|a, b| score(b).total_cmp(&score(a)));
    items.truncate(limit);
    items
}

pub(super) async fn run_top(
    TopArguments { limit }: TopArguments,
    admin: &AdminClient,
    is_json: bool,
) -> Result<()> {
    let survey = admin.survey_cluster().await?;
    let printer = EpochPrinter::load(admin, is_json).await?;
    let loads: Vec<_> = survey.ranges.iter().filter_map(RangeLoad::from_report).collect();
    let busiest = select_highest(loads.iter(), limit, |load| get_request_rate(load.replica));
    let slowest = select_highest(loads.iter(), limit, |load| load.write_latency_us as f64);
    let hot_keys = loads.iter().flat_map(RangeLoad::iter_hot_keys);
    let hot_keys = select_highest(hot_keys, limit, |&(_, _, rate)| rate);
    if is_json {
        let convert = |loads: Vec<&RangeLoad>| -> Value {
            loads.iter().map(|load| load.convert_load(&printer)).collect()
        };
        return Ok(print_json(&json!({
            "busiest": convert(busiest),
            "slowest": convert(slowest),
            "hot_keys": hot_keys.into_iter().map(convert_hot_key).collect::<Value>(),
        }))?);
    }
    #[rustfmt::skip]
    let header = [
        "RANGE", "START", "PROTOCOL", "LEADER", "WRITES/S", "READS/S", "WRITE LATENCY", "BACKLOG",
        "KEYS", "SIZE",
    ];
    for (title, loads) in [("Busiest ranges", busiest), ("Slowest ranges", slowest)] {
        print_line(title)?;
        print_table(header, loads.iter().map(|load| load.format_row(&printer)))?;
        print_line("")?;
    }
    print_line("Hot keys")?;
    let format_row =
        |(key, range, rate): HotKey| [escape_bytes(key), range.to_string(), format!("{rate:.0}")];
    Ok(print_table(["KEY", "RANGE", "WRITES/S"], hot_keys.into_iter().map(format_row))?)
}

//! Measures a feed of all keys, or many idle watches, beside another load such as that of `epochkv bench`.
//!
//! Probes write new keys from each region, and time the event after the acknowledgement. Without `--feed` the run has the same
//! probes and no watch of all keys, which gives the nodes' cores to compare with.
//!
//!     cargo run --release -p epochkv-client --example watch_speed -- --feed

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use epochkv_client::{AdminClient, Client, ClientOptions, ClusterFile, Watch, WatchTarget};
use futures::future::try_join_all;
use tokio::time::{sleep_until, timeout_at};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROBE_PREFIX: &str = "watch-probe/";
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// How long events may follow the last probe.
const DRAIN_DURATION: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_os_t = ClusterFile::get_default_path())]
    cluster: PathBuf,
    /// The watcher's region; by default that of the first node
    #[arg(long)]
    region: Option<String>,
    /// Watch all keys
    #[arg(long)]
    feed: bool,
    /// Also open this many watches of prefixes that nothing writes
    #[arg(long, default_value_t = 0)]
    idle_count: usize,
    /// The idle watches' prefixes start with this
    #[arg(long, default_value = "booking/")]
    idle_prefix: String,
    /// The time from the start of the program to that of the measurement
    #[arg(long, default_value_t = 10)]
    warmup_s: u64,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
}

#[derive(Default)]
struct FeedReport {
    event_count: u64,
    max_cursor_size: usize,
    probe_arrivals: BTreeMap<Bytes, Instant>,
}

#[tokio::main(flavor = "multi_thread", worker_threads = 2)]
async fn main() -> Result<()> {
    let (arguments, launched_at) = (Arguments::parse(), Instant::now());
    let cluster = ClusterFile::load(&arguments.cluster)?;
    let create_options =
        |region| ClientOptions { region, ..ClientOptions::new(cluster.list_endpoints(None)) };
    let admin = AdminClient::new(create_options(None))?;
    let client = Client::connect(create_options(arguments.region.clone())).await?;
    let start = launched_at + Duration::from_secs(arguments.warmup_s);
    let end = start + Duration::from_secs(arguments.duration_s);

    let watch_prefix = |prefix: String| client.watch(WatchTarget::Prefix(prefix.into()), None);
    let idle_watches = (0..arguments.idle_count).map(|index| {
        let watch = watch_prefix(format!("{}{index:05}/idle/", arguments.idle_prefix));
        tokio::spawn(read_feed(watch, start, end))
    });
    let idle_watches = Vec::from_iter(idle_watches);
    let feed =
        arguments.feed.then(|| tokio::spawn(read_feed(watch_prefix(String::new()), start, end)));
    let regions = BTreeSet::from_iter(cluster.nodes.iter().map(|node| node.region.clone()));
    let mut probes = Vec::new();
    for region in &regions {
        let writer = Client::connect(create_options(Some(region.clone()))).await?;
        probes.push(tokio::spawn(write_probes(writer, start, end)));
    }

    sleep_until(start.into()).await;
    let (cpu_before_us, _) = read_usage(&admin).await?;
    sleep_until(end.into()).await;
    let (cpu_after_us, resident_bytes) = read_usage(&admin).await?;
    let core_count = (cpu_after_us - cpu_before_us) as f64 / 1e6 / arguments.duration_s as f64;
    println!("nodes: {core_count:.3} cores, {} MiB", resident_bytes >> 20);
    for watch in idle_watches {
        watch.await??;
    }
    let Some(feed) = feed else { return Ok(()) };
    let report = feed.await??;
    let event_rate = report.event_count / arguments.duration_s;
    println!("feed: {event_rate} events/s, longest cursor {} characters", report.max_cursor_size);
    for (region, probes) in regions.iter().zip(probes) {
        let mut delays = Vec::new();
        for (key, acknowledged_at) in probes.await?? {
            ensure!(report.probe_arrivals.contains_key(&key), "{key:?} has no event");
            delays.push(report.probe_arrivals[&key].saturating_duration_since(acknowledged_at));
        }
        delays.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| delays[delays.len() * percent / 100].as_millis());
        println!("event after a write in {region}: p50 {p50} ms, p99 {p99} ms");
    }
    Ok(())
}

/// Returns the CPU time and the resident memory of all nodes.
async fn read_usage(admin: &AdminClient) -> Result<(u64, u64)> {
    let usages =
        try_join_all(admin.get_endpoints().iter().map(|node| node.get_process_usage())).await?;
    Ok(usages.iter().fold((0, 0), |(cpu_us, bytes), usage| {
        (cpu_us + usage.cpu_time_us, bytes + usage.resident_bytes)
    }))
}

/// Reads `watch`, which must have caught up by `start`, and reports on the events from then until `end`.
async fn read_feed(mut watch: Watch, start: Instant, end: Instant) -> Result<FeedReport> {
    let mut report = FeedReport::default();
    while let Ok(update) = timeout_at((end + DRAIN_DURATION).into(), watch.receive_update()).await {
        let (update, now) = (update?, Instant::now());
        ensure!(
            update.is_caught_up || now < start,
            "the watch has not caught up; raise --warmup-s"
        );
        if (start..end).contains(&now) {
            report.event_count += update.events.len() as u64;
            report.max_cursor_size = report.max_cursor_size.max(update.cursor.len());
        }
        for event in
            update.events.iter().filter(|event| event.key.starts_with(PROBE_PREFIX.as_bytes()))
        {
            report.probe_arrivals.entry(Bytes::copy_from_slice(&event.key)).or_insert(now);
        }
    }
    Ok(report)
}

/// Returns each probe's key with the time of its acknowledgement.
async fn write_probes(
    client: Client,
    start: Instant,
    end: Instant,
) -> Result<Vec<(Bytes, Instant)>> {
    let times = std::iter::successors(Some(start), |time| Some(*time + PROBE_INTERVAL));
    let probes = times.take_while(|&time| time < end).map(async |time| {
        sleep_until(time.into()).await;
        let key = Bytes::from(format!("{PROBE_PREFIX}{:016x}", rand::random::<u64>()));
        client.put(key.clone(), "probe").await?;
        Ok((key, Instant::now()))
    });
    try_join_all(Vec::from_iter(probes)).await
}

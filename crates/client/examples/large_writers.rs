//! Measures the throughput of writers of 1 MiB values, and what a small write to the same range experiences meanwhile.
//!
//!     epochkv dev --nodes 5 &
//!     cargo run --release -p epochkv-client --example large_writers -- --writer-count 160

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use epochkv_client::{Client, ClientOptions, ClusterFile};
use futures::future::{join, join_all};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_os_t = ClusterFile::get_default_path())]
    cluster: PathBuf,
    /// The count of concurrent large writes
    #[arg(long)]
    writer_count: usize,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

/// Puts `value` until `deadline`, and returns the latency of each put that ended by then, or `None` for a failure.
async fn repeat_put(
    client: &Client,
    key: String,
    value: Bytes,
    deadline: Instant,
) -> Vec<Option<Duration>> {
    let mut latencies = Vec::new();
    let repeat = async {
        loop {
            let started_at = Instant::now();
            latencies.push(
                client.put(key.clone(), value.clone()).await.ok().map(|_| started_at.elapsed()),
            );
        }
    };
    let _: Result<(), _> = tokio::time::timeout_at(deadline.into(), repeat).await;
    latencies
}

fn print_summary(name: &str, outcomes: &[Option<Duration>], duration_s: u64) {
    let mut latencies: Vec<_> = outcomes.iter().flatten().collect();
    latencies.sort_unstable();
    println!(
        "{name}: {:.1} writes/s, {} failed, median {:.0?}, slowest {:.0?}",
        latencies.len() as f64 / duration_s as f64,
        outcomes.len() - latencies.len(),
        latencies.get(latencies.len() / 2),
        latencies.last(),
    );
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { cluster, writer_count, duration_s } = Arguments::parse();
    let options = ClientOptions::new([&ClusterFile::load(cluster)?.nodes[0].grpc]);
    let (large_client, small_client) =
        (Client::connect(options.clone()).await?, Client::connect(options).await?);
    let (value, deadline) =
        (Bytes::from(vec![b'v'; 1 << 20]), Instant::now() + Duration::from_secs(duration_s));
    // The keys stay below `max_range_bytes`, so the range does not split.
    let large = (0..writer_count).map(|index| {
        repeat_put(&large_client, format!("key/{}", index % 32), value.clone(), deadline)
    });
    let small = repeat_put(&small_client, "key/small".to_owned(), "1".into(), deadline);
    let (large, small) = join(join_all(large), small).await;
    print_summary("1 MiB", &large.concat(), duration_s);
    print_summary("small", &small, duration_s);
    Ok(())
}

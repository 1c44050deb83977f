//! Splits a cluster of five nodes into many ranges, rebuilds a wiped node and restarts all nodes, under checked
//! requests. `scripts/benchmark-many-ranges` runs it, and lists its environment variables.

use std::env;
use std::time::Duration;

use epochkv_local_cluster::Topology;
use epochkv_test_support::many_ranges::{ManyRanges, Outcome};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let read_number = |name, default| {
        env::var(name).map_or(default, |text: String| {
            text.parse().unwrap_or_else(|error| panic!("{name} {text:?} is no count: {error}"))
        })
    };
    let mut options = epochkv_test_support::create_options(5);
    options.binary = env::var_os("EPOCHKV_BINARY").map_or(options.binary, Into::into);
    if env::var_os("WIDE_AREA").is_some() {
        options.topology = Some(Topology::create_delmora());
    }
    let timeout = Duration::from_secs(read_number("TIMEOUT_S", 900));
    let run =
        ManyRanges::start(options, read_number("RANGE_COUNT", 200_000) as usize, timeout).await;

    let split = report_phase("split", run.split_range().await, &run).await;
    let rebuild = report_phase("rebuild", run.rebuild_node().await, &run).await;
    report_phase("restart", run.restart_all_nodes().await, &run).await;
    run.check_history().await;
    assert_eq!(split + rebuild, 0, "requests failed while a majority was running");
}

/// Prints `outcome` and the nodes' memory, and returns the count of failed requests.
async fn report_phase(name: &str, outcome: Outcome, run: &ManyRanges) -> usize {
    let mut max_resident_bytes = 0;
    for node in run.cluster.admin.get_endpoints() {
        let usage = node.get_process_usage().await.unwrap();
        max_resident_bytes = max_resident_bytes.max(usage.resident_bytes);
    }
    println!("{name}: {outcome}; largest RSS {} MiB", max_resident_bytes >> 20);
    outcome.failure_count
}

//! Lost packets between regions, which the datagrams' error correction repairs.

use crate::common;
use crate::scenario::{NODES, Protocol, REGIONS, TestCluster};

/// Returns the sum of one metric over the nodes.
async fn sum_metric(cluster: &TestCluster, series: &str) -> u64 {
    let mut sum = 0;
    for node in cluster.load_cluster_file().unwrap().nodes {
        let metrics = common::fetch_metrics(&node.http).await;
        let value = metrics.lines().find_map(|line| line.strip_prefix(series)).unwrap();
        sum += value.trim().parse::<u64>().unwrap();
    }
    sum
}

async fn wait_for_events(cluster: &TestCluster, event: &str, added_count: u64) {
    let series = format!("epochkv_datagrams_total{{event=\"{event}\"}}");
    let expected_count = sum_metric(cluster, &series).await + added_count;
    let description = format!("{series} reaches {expected_count}");
    common::wait_until(&description, async || sum_metric(cluster, &series).await >= expected_count)
        .await;
}

#[tokio::test]
async fn lossy_links_repair_datagrams_and_return_to_them_after_a_partition() {
    let (cluster, load) =
        TestCluster::start_loaded(common::create_options(5), Protocol::Timestamp).await;
    let create_links =
        |value| REGIONS[1..].iter().map(|&region| (REGIONS[0], region, value)).collect::<Vec<_>>();
    cluster.set_delays(&create_links(30.0)).await.unwrap();
    cluster.set_losses(&create_links(3.0)).await.unwrap();
    wait_for_events(&cluster, "recovered", 100).await;

    let fallback_series = "epochkv_datagrams_total{event=\"fallback\"}";
    let fallback_count = sum_metric(&cluster, fallback_series).await;
    cluster.isolate_nodes(&NODES[..1]).await.unwrap();
    common::wait_until("a link falls back to TCP", async || {
        sum_metric(&cluster, fallback_series).await > fallback_count
    })
    .await;
    cluster.end_isolation(&NODES[..1]).await.unwrap();
    wait_for_events(&cluster, "recovered", 100).await;

    assert!(sum_metric(&cluster, "epochkv_inter_region_received_bytes_total").await > 0);
    load.wait_for_progress().await;
    cluster.finish_load(load).await;
}

//! Scans read ahead across ranges and pages.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::pin::pin;

use bytes::Bytes;
use epochkv_client::{Client, Scan};
use epochkv_consensus::NodeId;
use epochkv_local_cluster::{ClusterController, ClusterOptions};
use futures::{StreamExt, TryStreamExt, future};

use crate::common::{
    TIMEOUT, connect_client, create_options, start_cluster, start_cluster_with, wait_until,
};

fn format_key(index: usize) -> Bytes {
    format!("key/{index:04}").into()
}

fn create_scan(limit: u32) -> Scan {
    Scan { start: Bytes::new(), end: None, limit, omits_values: false }
}

async fn split_ranges(cluster: &ClusterController, indexes: impl Iterator<Item = usize>) {
    let (admin, keys) =
        (cluster.create_admin_client().unwrap(), Vec::from_iter(indexes.map(format_key)));
    admin.split_and_wait(&keys, "test", TIMEOUT).await.unwrap();
    for node in admin.get_endpoints() {
        let has_routes =
            async || node.get_directory().await.unwrap().iter_routes().count() > keys.len();
        wait_until("every node knows the ranges", has_routes).await;
    }
}

async fn put_keys(client: &Client, indexes: impl Iterator<Item = usize>) {
    let writes =
        indexes.map(|index| client.put(format_key(index), format_key(index)).into_future());
    future::try_join_all(writes).await.unwrap();
}

/// A node ends a page after 400 ms, which is a few sequential reads between regions.
#[tokio::test]
async fn scan_crosses_empty_ranges_in_few_pages() {
    let overrides = vec!["reads=quorum".to_owned()];
    let cluster =
        start_cluster_with(ClusterOptions { topology: None, overrides, ..create_options(5) }).await;
    split_ranges(&cluster, 0..100).await;
    let client = connect_client(&cluster, Some("sydney")).await;
    put_keys(&client, 99..100).await;
    let (mut page, mut page_count) = (client.scan(create_scan(1)).await.unwrap(), 1);
    while page.entries.is_empty() {
        page =
            client.scan(Scan { start: page.next_start.unwrap(), ..create_scan(1) }).await.unwrap();
        page_count += 1;
    }
    assert_eq!((&page.entries[0].key, &page.entries[0].value), (&format_key(99), &format_key(99)));
    assert!(page_count <= 5, "{page_count} pages");
}

/// The ranges have 3, 17 and 1 values of 100 KiB. The eleventh value of a range reaches 1 MiB.
#[tokio::test]
async fn page_ends_at_1_mib_within_a_range_and_from_256_kib_at_its_end() {
    let cluster = start_cluster(1).await;
    split_ranges(&cluster, [3, 20].into_iter()).await;
    let client = connect_client(&cluster, None).await;
    for index in 0..21 {
        client.put(format_key(index), vec![0; 100 << 10]).await.unwrap();
    }
    for (start, end) in [(0, 3), (3, 14), (14, 20)] {
        let page = client.scan(Scan { start: format_key(start), ..create_scan(0) }).await.unwrap();
        assert_eq!((page.entries.len(), page.next_start), (end - start, Some(format_key(end))));
    }
}

#[tokio::test]
async fn redis_scan_crosses_sparse_ranges_and_returns_each_key_once() {
    let cluster = start_cluster(1).await;
    split_ranges(&cluster, (0..300).map(|index| index * 10)).await;
    let indexes = || (0..3_000).filter(|index| index % 170 == 0 || (1_501..1_519).contains(index));
    put_keys(&connect_client(&cluster, None).await, indexes()).await;
    let mut socket =
        TcpStream::connect(&cluster.load_cluster_file().unwrap().nodes[0].resp).unwrap();
    let mut lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    for (count, max_call_count) in [(1_000, 8), (3, 20)] {
        let (mut cursor, mut keys, mut call_count) = ("0".to_owned(), Vec::new(), 0);
        while cursor != "0" || call_count == 0 {
            socket.write_all(format!("SCAN {cursor} COUNT {count}\r\n").as_bytes()).unwrap();
            cursor = lines.nth(2).unwrap();
            let key_count: usize = lines.next().unwrap()[1..].parse().unwrap();
            assert!(key_count <= count);
            keys.extend((0..key_count).map(|_| Bytes::from(lines.nth(1).unwrap())));
            call_count += 1;
        }
        assert_eq!(keys, Vec::from_iter(indexes().map(format_key)));
        assert!(call_count <= max_call_count, "{call_count} calls with COUNT {count}");
    }
}

#[tokio::test]
async fn scan_all_gives_every_key_in_order_with_a_stale_or_current_directory() {
    let cluster = start_cluster(1).await;
    let early_client = connect_client(&cluster, None).await;
    let indexes = || (0..600).filter(|index| !(200..400).contains(index));
    put_keys(&early_client, indexes()).await;
    split_ranges(&cluster, (0..60).map(|index| index * 10)).await;
    for client in [early_client, connect_client(&cluster, None).await] {
        for limit in [0, 3, 10] {
            let scan =
                Scan { start: format_key(5), end: Some(format_key(590)), ..create_scan(limit) };
            let keys: Vec<_> =
                client.scan_all(scan).map_ok(|entry| entry.key).try_collect().await.unwrap();
            let expected = indexes().filter(|index| (5..590).contains(index)).map(format_key);
            assert_eq!(keys, Vec::from_iter(expected), "limit {limit}");
        }
    }
}

#[tokio::test]
async fn scan_all_has_read_the_following_ranges_before_their_entries_are_requested() {
    let cluster = start_cluster(1).await;
    split_ranges(&cluster, 1..10).await;
    let client = connect_client(&cluster, None).await;
    put_keys(&client, 0..10).await;
    let mut entries = pin!(client.scan_all(create_scan(1)));
    assert_eq!(entries.by_ref().take(2).count().await, 2);
    wait_until("the pages have arrived", async || client.get_in_flight_count() == 0).await;
    cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
    assert_eq!(entries.try_collect::<Vec<_>>().await.unwrap().len(), 8);
}

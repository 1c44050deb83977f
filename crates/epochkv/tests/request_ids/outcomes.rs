//! What a retry is told, and the removal of permanent request IDs.

use std::time::Duration;

use epochkv_client::{Error, Operation};
use epochkv_kv::RestoredRecord;
use futures::future::try_join_all;

use super::cluster::{TestCluster, create_request_id};
use crate::common::{connect_client, start_cluster, wait_until};

const REFUSED: i32 = 3;

#[tokio::test]
async fn library_reports_an_expired_id_as_an_error() {
    let cluster = TestCluster::start(1, &[]).await;
    let client = connect_client(&cluster.local, None).await;
    let request_id = create_request_id(-120, 60);
    let outcome = client.put("key", "value").with_request_id(request_id.clone()).await;
    assert_eq!(outcome, Err(Error::IdExpired { request_id: request_id.into() }));
    assert_eq!(client.get("key").await.unwrap().value, None);
}

#[tokio::test]
async fn id_does_not_execute_after_its_lifetime_in_an_idle_range() {
    let cluster = TestCluster::start(3, &[]).await;
    let request_id = create_request_id(0, 1);
    tokio::time::sleep(Duration::from_secs(3)).await;
    let (status, output) = cluster.run_line(&format!("put key value --request-id {request_id}"));
    assert_eq!((status, &output["status"]), (5, &"id_expired".into()));
}

#[tokio::test]
async fn old_id_does_not_execute_before_the_peers_have_reported_their_clocks() {
    // Whether a new cluster serves before the first reports depends on the phase of the nodes' timers.
    for _ in 0..6 {
        let cluster = start_cluster(3).await;
        let (client, request_id) =
            (connect_client(&cluster, None).await, create_request_id(-3600, 60));
        let outcome = client.put("key", "value").with_request_id(request_id.clone()).await;
        assert_eq!(outcome, Err(Error::IdExpired { request_id: request_id.into() }));
    }
}

#[tokio::test]
async fn uuid_executes_once_in_any_letter_case() {
    let cluster = TestCluster::start(1, &[]).await;
    let version_4 = "f81d4fae-7dec-41d0-a765-00a0c91e6bf6".to_owned();
    for (lowercase, expected) in [create_request_id(0, 60), version_4].into_iter().zip(1..) {
        let mixed = lowercase[..18].to_uppercase() + &lowercase[18..];
        for request_id in [&lowercase.to_uppercase(), &lowercase, &mixed] {
            let output = cluster.run_successfully(&format!("add key 1 --request-id {request_id}"));
            assert_eq!(output["counter"], expected, "{request_id}");
        }
    }
}

/// Uses permanent IDs on the key `name` until the cluster is full, and leaves no key.
async fn fill_with_permanent_ids(cluster: &TestCluster, name: &'static str) {
    let client = connect_client(&cluster.local, None).await;
    let deletes = (0..1000)
        .map(|index| client.delete(name).with_request_id(format!("id-{index}")).into_future());
    try_join_all(deletes).await.unwrap();
    wait_until("writes are refused", async || {
        cluster.run_line("put probe 1 --if-version 99").0 == REFUSED
    })
    .await;
}

#[tokio::test]
async fn retry_at_the_data_limit_gets_the_original_result() {
    let cluster = TestCluster::start(3, &["max_data_bytes=20000"]).await;
    cluster.run_successfully("put seats 10");
    let lines = [
        "reserve seats 2 --request-id booking-1".to_owned(),
        format!("put name x --request-id {}", create_request_id(0, 600)),
    ];
    let results = lines.each_ref().map(|line| cluster.run_successfully(line));
    fill_with_permanent_ids(&cluster, "filler").await;
    assert_eq!(lines.each_ref().map(|line| cluster.run_successfully(line)), results);
    assert_eq!(
        cluster.run_line("reserve seats 3 --request-id booking-1").1["status"],
        "id_mismatch"
    );
    assert_eq!(cluster.run_line("reserve seats 2 --request-id booking-2").0, REFUSED);
    assert_eq!(cluster.run_successfully("get seats")["value"], "8");
}

/// The first `resolve` is in the reserve of the data limit, and the second is above it.
#[tokio::test]
async fn id_that_a_full_node_answered_as_expired_never_executes_without_its_fingerprint() {
    let cluster = TestCluster::start(1, &["max_data_bytes=800000"]).await;
    let create_booking = |key: &str| format!("add {key} 1 --timeout 2s --request-id booking");
    for key in ["retried", "resolved"] {
        cluster.run_successfully(&create_booking(key));
    }
    cluster.run_successfully("request-id remove --all --older-than 0s");
    let client = connect_client(&cluster.local, None).await;
    client.put("filler", "7".repeat(800_100)).await.unwrap();
    wait_until("puts are refused", async || {
        cluster.run_line("put probe 1 --if-version 99").0 == REFUSED
    })
    .await;
    // The record of a retry would take the reserve permanently.
    for line in [&create_booking("retried"), "del retried --timeout 2s --request-id booking"] {
        let (status, output) = cluster.run_line(line);
        assert!(
            status == REFUSED && output.to_string().contains("cannot be checked yet"),
            "{output}"
        );
    }
    assert_eq!(cluster.run_line("resolve retried booking").1["status"], "id_expired");
    assert_eq!(cluster.run_line(&create_booking("retried")).1["status"], "id_expired");

    wait_until("the reserve is exhausted", async || {
        let (key, request_id) = ("k".repeat(2000), create_request_id(0, 600));
        cluster.run_line(&format!("resolve {key} {request_id}")).0 == REFUSED
    })
    .await;
    assert_eq!(cluster.run_line(&create_booking("retried")).1["status"], "id_expired");
    // A refusal as full would state that the booking has not been applied.
    for line in [&create_booking("resolved"), "resolve resolved booking --timeout 2s"] {
        let (status, output) = cluster.run_line(line);
        assert!(
            status == REFUSED && output.to_string().contains("cannot be checked yet"),
            "{output}"
        );
    }

    cluster.drop_fingerprints().await;
    cluster.run_successfully("del filler");
    wait_until("puts work", async || cluster.run_line("put key value").0 == 0).await;
    assert_eq!(cluster.run_line(&create_booking("retried")).1["status"], "id_expired");
    assert_eq!(cluster.run_successfully("get retried")["value"], "1");
}

#[tokio::test]
async fn full_cluster_is_emptied_by_removing_permanent_ids() {
    let cluster = TestCluster::start(3, &["max_data_bytes=20000"]).await;
    cluster.run_successfully("range split old/m");
    let kept = cluster.run_successfully("add other 1 --request-id kept");
    cluster.run_successfully("add old/a 1 --request-id removed");
    fill_with_permanent_ids(&cluster, "old/z").await;
    let status = cluster.run_line("cluster status").1;
    assert_eq!(status["permanent_id_count"], 1002);
    assert!(status["permanent_id_bytes"].as_u64().unwrap() > 20_000);

    let remove_ids = |age| {
        cluster.run_successfully(&format!("request-id remove --prefix old/ --older-than {age}"))
    };
    assert_eq!(remove_ids("1h")["permanent_id_count"], 1002);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(remove_ids("1s")["permanent_id_count"], 1);
    wait_until("writes work", async || cluster.run_line("put key value").0 == 0).await;
    assert_eq!(cluster.run_successfully("add other 1 --request-id kept"), kept);
    cluster.run_successfully("cluster verify");
}

/// A purge of tombstones raises the version floor, like the restored floor here.
#[tokio::test]
async fn late_duplicate_of_a_restored_key_below_the_version_floor_is_refused() {
    let cluster = TestCluster::start(1, &[]).await;
    let client = connect_client(&cluster.local, None).await;
    let restore_record = |record| client.write("key", Operation::Restore(Box::new(record)));
    restore_record(RestoredRecord::VersionFloor(100)).await.unwrap();
    cluster.run_successfully("cluster verify");
    let record = RestoredRecord::Key { value: Some("deleted".into()), version: 99 };
    let error = restore_record(record).await.unwrap_err();
    assert!(error.to_string().contains("below version_floor 100"), "{error}");
    assert_eq!(client.get("key").await.unwrap().value, None);
}

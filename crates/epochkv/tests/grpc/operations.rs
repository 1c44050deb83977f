//! Each operation, through the Rust client and through unary calls.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochkv_api::OperatorCommand;
use epochkv_client::WriteStatus::*;
use epochkv_client::{
    Command, Condition, Operation, Reply, Request, Scan, Submission, create_completion_channel,
    proto,
};
use futures::TryStreamExt;

use super::connect_stub;
use crate::common::{connect_client, start_cluster, wait_until};

#[tokio::test]
async fn conditions_counters_and_request_ids_give_typed_results() {
    let cluster = start_cluster(5).await;
    let client = connect_client(&cluster, Some("sydney")).await;

    let absent = client.get("key").await.unwrap();
    assert_eq!(absent.value, None);
    let condition = Condition::VersionEquals(absent.version);
    let put = client.put_if("key", "", condition.clone()).await.unwrap();
    assert_eq!((put.status, put.version), (Applied, absent.version + 1));
    assert_eq!(client.get("key").await.unwrap().value, Some(Bytes::new()));
    for condition in [condition, Condition::Absent, Condition::ValueEquals("other".into())] {
        let result = client.delete_if("key", condition).await.unwrap();
        assert_eq!((result.status, result.version), (ConditionFailed, put.version));
    }
    assert_eq!(client.add("key", 1).await.unwrap().status, NotAnInteger);
    assert_eq!(client.delete("key").await.unwrap().status, Applied);
    assert_eq!(client.reserve("key", 1).await.unwrap().status, NotFound);

    assert_eq!(client.add("seats", 5).await.unwrap().counter, Some(5));
    let reserve = |amount, request_id| client.reserve("seats", amount).with_request_id(request_id);
    let booking = reserve(3, "first").await.unwrap();
    assert_eq!((booking.status, booking.counter), (Applied, Some(2)));
    assert_eq!(reserve(3, "first").await.unwrap(), booking);
    assert_eq!(client.resolve("seats", "first").await.unwrap(), booking);
    assert_eq!(
        reserve(1, "first").await,
        Err(epochkv_client::Error::IdMismatch { request_id: "first".into() })
    );
    assert_eq!(reserve(3, "second").await.unwrap().status, OutOfBounds);
    assert_eq!(client.resolve("seats", "third").await.unwrap().status, Cancelled);
    assert_eq!(reserve(1, "third").await.unwrap().status, Cancelled);
    assert_eq!(client.get("seats").await.unwrap().value, Some("2".into()));
}

#[tokio::test]
async fn unary_writes_without_an_id_execute_each_time() {
    let cluster = start_cluster(1).await;
    let mut stub = connect_stub(&cluster).await;
    let key = Bytes::from("counter");
    for expected in [2, 4] {
        let add = proto::AddRequest { key: key.clone(), delta: 2, ..Default::default() };
        assert_eq!(stub.add(add).await.unwrap().get_ref().counter, Some(expected));
    }
    let put = proto::PutRequest { key: key.clone(), returns_previous: true, ..Default::default() };
    let put = stub.put(put).await.unwrap().into_inner();
    assert_eq!(put.previous_value, Some("4".into()));
    let delete =
        proto::DeleteRequest { key: key.clone(), request_id: "id".into(), condition: None };
    let deleted = stub.delete(delete).await.unwrap().into_inner();
    let resolve = proto::ResolveRequest { key: key.clone(), request_id: "id".into() };
    assert_eq!(stub.resolve(resolve).await.unwrap().into_inner(), deleted);
    let read = stub.get(proto::GetRequest { key }).await.unwrap().into_inner();
    assert_eq!(
        read,
        proto::GetResponse { value: None, version: put.version + 1, ..Default::default() }
    );
}

#[tokio::test]
async fn every_submission_completes_once_and_a_duplicate_gets_the_original_result() {
    const WRITE_COUNT: u64 = 10_000;
    let cluster = start_cluster(10).await;
    let client = connect_client(&cluster, None).await;
    let (sink, mut completions) = create_completion_channel();
    let submissions = (0..2 * WRITE_COUNT).map(|tag| {
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let command =
            Command { key: "key".into(), request_id: (tag / 2).to_string().into(), operation };
        Submission { tag, request: Request::Write(command), uses_another_node: tag % 2 == 1 }
    });
    client.submit(submissions, &sink);
    drop(sink);

    let mut counters = vec![None; 2 * WRITE_COUNT as usize];
    while let Some(completion) = completions.recv().await {
        let Ok(Reply::Write(result)) = completion.outcome else { panic!("{completion:?}") };
        assert_eq!(counters[completion.tag as usize].replace(result.counter.unwrap()), None);
    }
    assert!(counters.chunks(2).all(|pair| pair[0] == pair[1]));
    let counters: BTreeSet<_> = counters.into_iter().flatten().collect();
    assert!(counters.into_iter().eq(1..=WRITE_COUNT as i64));
}

#[tokio::test]
async fn scans_and_backups_cover_every_range() {
    let cluster = start_cluster(5).await;
    let client = connect_client(&cluster, None).await;
    let admin = cluster.create_admin_client().unwrap();
    let keys: Vec<Bytes> = (10..40).map(|index| format!("key/{index}").into()).collect();
    for key in keys.iter().cloned().chain(["a".into(), "z".into()]) {
        client.put(key.clone(), key).await.unwrap();
    }
    let split_keys = ["key/15", "key/15a", "key/15b", "key/30"].map(Bytes::from).into();
    admin
        .configure(&OperatorCommand::Split { keys: split_keys, reason: "test".into() })
        .await
        .unwrap();
    wait_until("5 ranges exist", async || admin.list_ranges().await.unwrap().len() == 5).await;

    let entries: Vec<_> = client.scan_prefix(b"key/").try_collect().await.unwrap();
    assert!(entries.iter().map(|entry| (&entry.key, &entry.value)).eq(keys.iter().zip(&keys)));
    let scan =
        Scan { start: keys[2].clone(), end: Some(keys[25].clone()), limit: 4, omits_values: true };
    assert!(client.scan(scan.clone()).await.unwrap().entries.len() <= 4);
    let entries: Vec<_> = client.scan_all(scan).try_collect().await.unwrap();
    assert!(entries.iter().map(|entry| &entry.key).eq(&keys[2..25]));

    let mut backup_keys = BTreeSet::new();
    for epoch in admin.list_ranges().await.unwrap() {
        let node = &admin.get_endpoints()[0];
        wait_until("the node votes", async || node.open_backup(epoch.range).await.is_ok()).await;
        let mut backup = node.open_backup(epoch.range).await.unwrap();
        assert_eq!(backup.epoch.interval, epoch.interval);
        while let Some(items) = backup.receive_items().await.unwrap() {
            backup_keys.extend(items.into_iter().map(|item| item.key));
        }
    }
    assert_eq!(backup_keys.len(), keys.len() + 2);
}

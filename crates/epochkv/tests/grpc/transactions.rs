//! Transactions, expiry and holds through the Rust client and through unary calls.

use std::time::Duration;

use epochkv_client::RefusalReason::Invalid;
use epochkv_client::proto::{self, transaction_operation::Kind};
use epochkv_client::{Client, Condition, Error, TransactionStatus, WriteStatus};
use epochkv_consensus::NodeId;
use epochkv_kv::{MAX_KEY_SIZE, MAX_VALUE_SIZE, parse_counter};
use futures::future::join_all;

use super::{assert_refused, connect_stub};
use crate::common::{connect_client, create_client_command, start_cluster, wait_until};

const LEGS: [&str; 2] = ["leg/1", "leg/2"];

async fn read_units(client: &Client) -> Vec<i64> {
    let results = client.get_many(LEGS).await.unwrap();
    results.iter().map(|result| parse_counter(result.value.as_ref().unwrap()).unwrap()).collect()
}

#[tokio::test]
async fn concurrent_bookings_sell_exactly_the_capacity_and_reads_see_whole_ones() {
    let cluster = start_cluster(3).await;
    let output = create_client_command(&cluster).args(["range", "split"]).args(LEGS).output();
    assert!(output.unwrap().status.success());
    let client = connect_client(&cluster, None).await;
    client.transact().put(LEGS[0], "700").put(LEGS[1], "500").await.unwrap();
    let book = async |index: usize| {
        let booking = client.reserve_all(LEGS.map(|leg| (leg, 1)));
        let booking = booking.put_if(format!("booking/{index}"), "x", Condition::Absent);
        let result = booking.with_request_id(index.to_string()).await.unwrap();
        let units = read_units(&client).await;
        assert_eq!(units[0] - units[1], 200);
        result
    };
    let results = join_all((0..600).map(book)).await;
    assert_eq!(read_units(&client).await, [200, 0]);
    assert_eq!(join_all((0..600).map(book)).await, results, "a retry gets the original result");
    let is_aborted = |index: &usize| results[*index].status == TransactionStatus::Aborted;
    let aborted = Vec::from_iter((0..600).filter(is_aborted));
    assert_eq!(aborted.len(), 100);
    assert!(results[aborted[0]].iter_failures().eq([(1, WriteStatus::OutOfBounds)]));

    let resolved = client.resolve(LEGS[0], aborted[0].to_string()).await.unwrap();
    assert_eq!(
        (resolved.status, resolved.counter, resolved.previous_value),
        (WriteStatus::ConditionFailed, None, None)
    );
    let mismatch = client.reserve_all(LEGS.map(|leg| (leg, 2))).with_request_id("0").await;
    assert_eq!(mismatch, Err(Error::IdMismatch { request_id: "0".into() }));
}

#[tokio::test]
async fn bookings_apply_once_when_their_node_is_killed() {
    const WORKER_COUNT: i64 = 30;
    const BOOKING_COUNT: i64 = 20;
    let cluster = start_cluster(3).await;
    let client = connect_client(&cluster, None).await;
    client.transact().put(LEGS[0], "1000").put(LEGS[1], "1000").await.unwrap();
    let run_worker = async |worker_index| {
        for booking_index in 0..BOOKING_COUNT {
            if (worker_index, booking_index) == (0, BOOKING_COUNT / 4) {
                cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
            }
            let result = client.reserve_all(LEGS.map(|leg| (leg, 1))).await.unwrap();
            assert_eq!(result.status, TransactionStatus::Applied);
        }
    };
    join_all((0..WORKER_COUNT).map(run_worker)).await;
    assert_eq!(read_units(&client).await, [1000 - WORKER_COUNT * BOOKING_COUNT; 2]);
}

#[tokio::test]
async fn largest_transaction_and_reply_pass_and_larger_ones_are_refused() {
    let cluster = start_cluster(3).await;
    let client = connect_client(&cluster, None).await;
    let (keys, value) = (["a", "b", "c", "d"], vec![7; MAX_VALUE_SIZE - 100]);
    let create_puts =
        || keys.iter().fold(client.transact(), |builder, key| builder.put(*key, value.clone()));
    assert_refused(create_puts().put("e", value.clone()).await, Invalid, "exceeds");
    assert_eq!(create_puts().await.unwrap().status, TransactionStatus::Applied);
    let results = client.get_many(keys.repeat(2)).await.unwrap();
    assert!(results.iter().map(|result| result.value.as_deref()).eq([Some(&value[..]); 8]));
    assert_refused(client.get_many(keys.repeat(3)).await, Invalid, "exceed");
    assert_refused(client.get_many(["a"; 1_000]).await, Invalid, "1000");
    let long_keys = (0..5).map(|index| vec![index; MAX_KEY_SIZE]);
    assert_refused(client.get_many(long_keys).await, Invalid, "16384");
    assert_refused(client.transact().await, Invalid, "operation_count 0");
    // Their operations exceed what one batch may have.
    let reads = join_all((0..600).map(|_| client.get_many(["e"; 128]))).await;
    assert!(reads.into_iter().all(|results| results.unwrap()[127].value.is_none()));
}

#[tokio::test]
async fn hold_and_key_expire() {
    let cluster = start_cluster(3).await;
    let client = connect_client(&cluster, None).await;
    let (long_ttl, short_ttl) = (Duration::from_secs(900), Duration::from_millis(50));
    client.transact().put(LEGS[0], "5").put(LEGS[1], "5").await.unwrap();
    for (key, ttl) in [("kept", long_ttl), ("expired", short_ttl)] {
        let result = client.create_hold(key, key, LEGS.map(|leg| (leg, 2)), ttl).await.unwrap();
        assert_eq!(result.status, WriteStatus::Applied);
    }
    client.put_expiring("key", "x", long_ttl).await.unwrap();
    let deadline = client.get("key").await.unwrap().lifetime.find_deadline().unwrap();
    assert!((800_000..=900_000).contains(&deadline.ttl_ms), "{deadline:?}");
    client.set_ttl("key", Some(short_ttl)).await.unwrap();
    wait_until("the units return", async || read_units(&client).await == [3, 3]).await;
    wait_until("the key expires", async || client.get("key").await.unwrap().value.is_none()).await;
    let late = client.transact().confirm_hold("expired", "expired").put("booking", "x").await;
    assert!(late.unwrap().iter_failures().eq([(0, WriteStatus::HoldExpired)]));
    assert!(client.get("kept").await.unwrap().lifetime.is_hold());
    assert_eq!(client.get_hold("kept").await.unwrap().unwrap().0.legs.len(), 2);
    assert_eq!(client.release_hold("kept", "kept").await.unwrap().status, WriteStatus::Applied);
    assert_eq!(read_units(&client).await, [5, 5]);
}

#[tokio::test]
async fn malformed_unary_requests_are_refused() {
    let cluster = start_cluster(1).await;
    let mut stub = connect_stub(&cluster).await;
    let put = proto::PutRequest { key: "key".into(), ..Default::default() };
    let with_id = proto::PutRequest { request_id: "id".into(), ..put.clone() };
    let without_expiry = proto::PutExpiringRequest { put: Some(put.clone()), expiry: None };
    for kind in [None, Some(Kind::Put(with_id)), Some(Kind::PutExpiring(without_expiry.into()))] {
        let create_operation = |kind| proto::TransactionOperation { kind, is_optional: false };
        let operations = [Some(Kind::Put(put.clone())), kind].map(create_operation).into();
        let request = proto::TransactionFields { operations, ..Default::default() };
        assert_refused(
            stub.transact(proto::TransactionRequest::from(request)).await,
            Invalid,
            "index 1",
        );
    }
    let expiry = Some(proto::Expiry { kind: Some(proto::expiry::Kind::TtlMs(0)) });
    let request = proto::PutExpiringRequest { put: Some(put), expiry };
    assert_refused(stub.put_expiring(request).await, Invalid, "ttl_ms is 0");
    let legs = vec![proto::HoldLeg { key: "leg".into(), amount: 1 }];
    let create =
        proto::hold_request::Action::Create(proto::CreateHoldFields { ttl_ms: 1, legs }.into());
    let request =
        proto::HoldRequest { key: "key".into(), action: Some(create), ..Default::default() };
    assert_refused(stub.hold(request).await, Invalid, "request_id");
    assert_eq!(connect_client(&cluster, None).await.get("key").await.unwrap().version, 0);
}

#[tokio::test]
async fn release_that_would_overflow_a_counter_fails_and_keeps_the_hold() {
    let cluster = crate::common::start_cluster(1).await;
    let client = crate::common::connect_client(&cluster, None).await;
    let keys = ["leg/0", "leg/1", "leg/2", "leg/3"];
    for key in keys {
        client.put(key, "10").await.unwrap();
    }
    let ttl = std::time::Duration::from_secs(600);
    client.create_hold("hold", "id", keys.map(|key| (key, 4)), ttl).await.unwrap();
    client.delete("leg/0").await.unwrap();
    client.put("leg/1", "closed").await.unwrap();
    client.put("leg/2", i64::MAX.to_string()).await.unwrap();
    let result = client.release_hold("hold", "id").await.unwrap();
    assert_eq!((result.status, result.failed_leg_index), (WriteStatus::Overflow, Some(2)));
    client.add("leg/2", -4).await.unwrap();
    assert_eq!(client.release_hold("hold", "id").await.unwrap().status, WriteStatus::Applied);
    let values = client.get_many(keys).await.unwrap().into_iter().map(|result| result.value);
    let expected = ["closed".into(), i64::MAX.to_string().into(), "10".into()].map(Some);
    assert_eq!(Vec::from_iter(values), [&[None], &expected[..]].concat());
}

/// The manual lets a resolve name any key of a transaction, so a release must use the client's ID on each counter.
#[tokio::test]
async fn resolve_on_a_counter_reports_or_cancels_a_release() {
    let cluster = crate::common::start_cluster(1).await;
    let client = crate::common::connect_client(&cluster, None).await;
    client.put("leg", "10").await.unwrap();
    client.create_hold("hold", "h", [("leg", 1)], Duration::from_secs(600)).await.unwrap();
    let release = |request_id| client.release_hold("hold", "h").with_request_id(request_id);
    assert_eq!(client.resolve("leg", "first").await.unwrap().status, WriteStatus::Cancelled);
    assert_eq!(release("first").await.unwrap().status, WriteStatus::Cancelled);
    assert_eq!(release("second").await.unwrap().status, WriteStatus::Applied);
    assert_eq!(client.resolve("leg", "second").await.unwrap().status, WriteStatus::Applied);
}

const HOLD_ID: &str = "6f1c2a9e-3b7d-4c58-9a10-d2e4f6a8b0c1";
const MIXED_CASE_HOLD_ID: &str = "6F1C2A9E-3b7d-4c58-9a10-d2e4f6a8b0c1";

/// Executes `action` on the hold `key`, with `request_id` equal to `key`. Returns whether it has applied.
async fn change_hold(
    client: &epochkv_client::Client,
    action: &str,
    key: &str,
    hold_id: &str,
) -> Result<bool, epochkv_client::Error> {
    let (key, hold_id) = (key.to_owned(), hold_id.to_owned());
    let request = match action {
        "confirm" => client.confirm_hold(key.clone(), hold_id),
        "extend" => client.extend_hold(key.clone(), hold_id, Duration::from_secs(900)),
        "release" => client.release_hold(key.clone(), hold_id),
        _ => {
            let transaction = client.transact().confirm_hold(key.clone(), hold_id);
            let result = transaction.reserve(format!("{key}/leg"), 1).with_request_id(key).await?;
            return Ok(result.status == epochkv_client::TransactionStatus::Applied);
        }
    };
    Ok(request.with_request_id(key).await?.status == WriteStatus::Applied)
}

async fn create_hold_with_uuid(client: &epochkv_client::Client, key: &str) {
    let leg = format!("{key}/leg");
    client.put(leg.clone(), "10").await.unwrap();
    let ttl = Duration::from_secs(600);
    let result = client.create_hold(key.to_owned(), HOLD_ID, [(leg, 1)], ttl).await.unwrap();
    assert_eq!(result.status, WriteStatus::Applied);
}

#[tokio::test]
async fn change_of_a_hold_is_retried_with_its_uuid_in_another_case() {
    let cluster = crate::common::start_cluster(3).await;
    let client = crate::common::connect_client(&cluster, None).await;
    let uppercase_id = HOLD_ID.to_uppercase();
    for (action, expected_count) in
        [("confirm", "9"), ("extend", "9"), ("release", "10"), ("transact", "8")]
    {
        for first_id in [HOLD_ID, &uppercase_id] {
            let key = format!("{action}/{first_id}/hold").replace('-', "");
            create_hold_with_uuid(&client, &key).await;
            for hold_id in [first_id, HOLD_ID, &uppercase_id, MIXED_CASE_HOLD_ID] {
                let result = change_hold(&client, action, &key, hold_id).await;
                assert!(matches!(result, Ok(true)), "{key}, hold_id {hold_id}: {result:?}");
            }
            let result = change_hold(&client, action, &key, &HOLD_ID.replace('6', "7")).await;
            let is_mismatch = matches!(result, Err(epochkv_client::Error::IdMismatch { .. }));
            assert!(is_mismatch, "{key}, another UUID: {result:?}");
            let count = client.get(format!("{key}/leg")).await.unwrap().value.unwrap();
            assert_eq!(count, expected_count, "{key}");
        }
    }
}

/// An expected failure: the node tries only the given ID, lower case and upper case.
#[tokio::test]
#[should_panic(expected = "the retry in lower case")]
async fn confirmation_with_a_uuid_in_mixed_case_is_retried_in_lower_case() {
    let cluster = crate::common::start_cluster(1).await;
    let client = crate::common::connect_client(&cluster, None).await;
    create_hold_with_uuid(&client, "hold").await;
    for _ in 0..2 {
        assert!(change_hold(&client, "confirm", "hold", MIXED_CASE_HOLD_ID).await.unwrap());
    }
    let result = change_hold(&client, "confirm", "hold", HOLD_ID).await;
    let is_mismatch = matches!(result, Err(epochkv_client::Error::IdMismatch { .. }));
    assert!(!is_mismatch, "the retry in lower case gets id_mismatch");
    assert!(result.unwrap());
}

#[tokio::test]
async fn read_only_transaction_marks_a_hold() {
    let cluster = crate::common::start_cluster(3).await;
    let client = crate::common::connect_client(&cluster, None).await;
    create_hold_with_uuid(&client, "hold").await;
    let hold = client.get("hold").await.unwrap();
    client.put("copy", hold.value.clone().unwrap()).await.unwrap();
    for keys in [&["hold"][..], &["copy", "hold", "absent", "hold/leg", "hold"]] {
        let transaction = keys.iter().fold(client.transact(), |builder, &key| builder.get(key));
        let operations = transaction.await.unwrap().operations;
        let results = client.get_many(keys.iter().copied()).await.unwrap();
        for (index, &key) in keys.iter().enumerate() {
            let has_marker = operations[index].find_exact().unwrap().has_hold_marker();
            assert_eq!(has_marker, key == "hold", "{key}");
            let (result, expected) = (&results[index], client.get(key).await.unwrap());
            assert_eq!((&result.value, result.version), (&expected.value, expected.version));
        }
    }
}

/// An expected failure: `Lifetime::Hold` needs a deadline, which the result of a transaction lacks.
#[tokio::test]
#[should_panic(expected = "get_many reports no hold")]
async fn get_many_reports_a_hold() {
    let cluster = crate::common::start_cluster(1).await;
    let client = crate::common::connect_client(&cluster, None).await;
    create_hold_with_uuid(&client, "hold").await;
    assert!(client.get("hold").await.unwrap().lifetime.is_hold());
    let results = client.get_many(["hold", "hold/leg"]).await.unwrap();
    assert!(results[0].lifetime.is_hold(), "get_many reports no hold");
}

#[tokio::test]
async fn get_many_reports_no_deadline_of_another_version_of_a_hold() {
    let cluster = crate::common::start_cluster(3).await;
    let client = crate::common::connect_client(&cluster, None).await;
    let find_unix_ms = |result: &epochkv_client::ReadResult| {
        result.lifetime.find_deadline().map(|deadline| deadline.unix_ms)
    };
    create_hold_with_uuid(&client, "hold").await;
    let is_confirmed = std::cell::Cell::new(false);
    let extend_and_confirm = async {
        let mut states = vec![client.get("hold").await.unwrap()];
        for ttl_s in 700..730 {
            client.extend_hold("hold", HOLD_ID, Duration::from_secs(ttl_s)).await.unwrap();
            states.push(client.get("hold").await.unwrap());
        }
        client.confirm_hold("hold", HOLD_ID).await.unwrap();
        is_confirmed.set(true);
        states.push(client.get("hold").await.unwrap());
        states
    };
    let read_until_confirmed = async |_| {
        let mut results = Vec::new();
        while !is_confirmed.get() {
            results.push(client.get_many(["hold", "hold/leg"]).await.unwrap().remove(0));
        }
        results
    };
    let (results, states) =
        tokio::join!(join_all((0..4).map(read_until_confirmed)), extend_and_confirm);
    for result in results.concat() {
        let expected = states.iter().rfind(|state| state.version <= result.version).unwrap();
        assert_eq!(result.value, expected.value);
        let is_right = [None, find_unix_ms(expected)].contains(&find_unix_ms(&result));
        assert!(is_right, "get_many returns {result:?}, expected {expected:?}");
    }
}

/// An expected failure: a release also stores its request ID on each counter.
#[tokio::test]
#[should_panic(expected = "the ID collides on the counter")]
async fn two_holds_on_one_counter_are_released_with_one_request_id() {
    let cluster = crate::common::start_cluster(1).await;
    let client = crate::common::connect_client(&cluster, None).await;
    client.put("leg", "10").await.unwrap();
    let ttl = std::time::Duration::from_secs(600);
    for key in ["hold/a", "hold/b"] {
        client.create_hold(key, key, [("leg", 1)], ttl).await.unwrap();
    }
    let release = |key: &'static str| client.release_hold(key, key).with_request_id("cancel");
    assert_eq!(release("hold/a").await.unwrap().status, WriteStatus::Applied);
    let result = release("hold/b").await;
    let is_mismatch = matches!(result, Err(epochkv_client::Error::IdMismatch { .. }));
    assert!(!is_mismatch, "the ID collides on the counter");
    assert_eq!(result.unwrap().status, WriteStatus::Applied);
}

//! A rolling upgrade from release 0.4.0 while transactions, holds and a watch are in flight.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use epochkv_client::{Client, Error, TransactionStatus, WatchTarget, WriteStatus};

use crate::common::{self, connect_client, wait_until};
use crate::releases::Release::{Current, V0_4_0};
use crate::releases::wait_for_rise;
use crate::scenario::NODES;

const LEGS: [&str; 4] = ["leg/0", "leg/1", "leg/2", "leg/3"];
const CAPACITY: u64 = 1_000_000;
const SESSION_COUNT: usize = 4;

#[derive(Default)]
struct LoadState {
    is_stopped: AtomicBool,
    /// The count of finished requests, by session.
    request_counts: [AtomicU64; SESSION_COUNT],
    /// The units that stay taken, by leg.
    taken_counts: [AtomicU64; LEGS.len()],
    /// The last version that the watch has delivered, by key.
    watched_versions: Mutex<BTreeMap<Bytes, u64>>,
}

/// Repeats a request with a fixed ID until it has a result.
async fn retry_request<T, F: IntoFuture<Output = Result<T, Error>>>(send: impl Fn() -> F) -> T {
    loop {
        match send().await {
            Ok(result) => return result,
            Err(error) => assert!(error.is_retryable(), "{error}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// In turn, books two legs, and holds them until a confirmation, a release or the expiry.
async fn run_session(client: Client, session_index: usize, state: Arc<LoadState>) {
    for index in (0_usize..).take_while(|_| !state.is_stopped.load(Ordering::Relaxed)) {
        let leg_indexes =
            [index / 4, index / 4 + 1].map(|index| (index + session_index) % LEGS.len());
        let legs = leg_indexes.map(|index| (LEGS[index], 1));
        let id = Bytes::from(format!("hold/{session_index}/{index}"));
        let end_id = Bytes::from(format!("end/{session_index}/{index}"));
        let create_hold = async |ttl_s| {
            let ttl = Duration::from_secs(ttl_s);
            let result = retry_request(|| client.create_hold(id.clone(), id.clone(), legs, ttl));
            assert_eq!(result.await.status, WriteStatus::Applied, "{id:?}");
        };
        match index % 4 {
            0 => {
                let book = || client.reserve_all(legs).with_request_id(id.clone());
                assert_eq!(retry_request(book).await.status, TransactionStatus::Applied, "{id:?}");
                assert_eq!(
                    retry_request(book).await.status,
                    TransactionStatus::Applied,
                    "the retry of {id:?}"
                );
            }
            1 => {
                create_hold(3_600).await;
                let confirm =
                    || client.confirm_hold(id.clone(), id.clone()).with_request_id(end_id.clone());
                assert_eq!(retry_request(confirm).await.status, WriteStatus::Applied, "{id:?}");
            }
            2 => {
                create_hold(3_600).await;
                let release =
                    || client.release_hold(id.clone(), id.clone()).with_request_id(end_id.clone());
                assert_eq!(retry_request(release).await.status, WriteStatus::Applied, "{id:?}");
            }
            _ => create_hold(1).await,
        }
        for leg_index in leg_indexes.into_iter().filter(|_| index % 4 < 2) {
            state.taken_counts[leg_index].fetch_add(1, Ordering::Relaxed);
        }
        state.request_counts[session_index].fetch_add(1, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn watch_legs(client: Client, state: Arc<LoadState>) {
    let mut watch = client.watch(WatchTarget::Prefix("leg/".into()), None);
    loop {
        for event in watch.receive_update().await.unwrap().events {
            let previous =
                state.watched_versions.lock().unwrap().insert(event.key.clone(), event.version);
            assert!(previous <= Some(event.version), "{event:?} follows version {previous:?}");
        }
    }
}

async fn wait_for_progress(state: &LoadState) {
    for count in &state.request_counts {
        let expected = count.load(Ordering::Relaxed) + 4;
        let has_progressed = async || count.load(Ordering::Relaxed) >= expected;
        wait_until("a session has finished each kind of request", has_progressed).await;
    }
}

#[tokio::test]
async fn cluster_upgrades_one_node_at_a_time_under_transactions_holds_and_a_watch() {
    let cluster = V0_4_0.start_cluster(5, &["max_log_bytes=262144"]).await;
    let split_keys = ["leg/", "leg/2"].map(Bytes::from);
    cluster.admin.split_and_wait(&split_keys, "split for a test", common::TIMEOUT).await.unwrap();
    let (client, state) = (connect_client(&cluster, None).await, Arc::<LoadState>::default());
    for leg in LEGS {
        client.put(leg, CAPACITY.to_string()).await.unwrap();
    }
    let watcher = tokio::spawn(watch_legs(client.clone(), state.clone()));
    let spawn_session = |index| tokio::spawn(run_session(client.clone(), index, state.clone()));
    let sessions = Vec::from_iter((0..SESSION_COUNT).map(spawn_session));
    for node in NODES {
        wait_for_progress(&state).await;
        Current.install_on_node(&cluster, node).await;
    }
    wait_for_rise(&cluster, &NODES).await;
    wait_for_progress(&state).await;
    state.is_stopped.store(true, Ordering::Relaxed);
    futures::future::try_join_all(sessions).await.unwrap();

    for (leg, taken_count) in LEGS.into_iter().zip(&state.taken_counts) {
        let expected = Bytes::from((CAPACITY - taken_count.load(Ordering::Relaxed)).to_string());
        wait_until(
            "the holds have returned their units, and the watch has that state",
            async || {
                let result = retry_request(|| client.get(leg)).await;
                let watched_version =
                    state.watched_versions.lock().unwrap().get(leg.as_bytes()).copied();
                result.value.as_ref() == Some(&expected) && watched_version == Some(result.version)
            },
        )
        .await;
    }
    assert!(!watcher.is_finished());
    cluster.verify_replicas().await;
}

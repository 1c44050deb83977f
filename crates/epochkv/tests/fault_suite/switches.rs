//! Switches with many commands in flight, and between a write and its retry.

use bytes::Bytes;
use epochkv_client::WriteStatus;

use crate::common;
use crate::large_switch::{Plan, run_large_switch};
use crate::scenario::load::create_add;
use crate::scenario::{NODES, Protocol, REGIONS, TestCluster, test_each_protocol};

/// No recovery may seal the epoch before the commands are in flight, however long that takes. So the nodes suspect no peer
/// and judge no stall within any wait of the test, and the survivors must recover without that help.
const LARGE_SWITCH_FAILURE_TIMEOUT_MS: u64 = 600_000;

async fn check_large_switch(source: Protocol, target: Protocol, kills_sealer: bool) {
    let failure_timeout_ms = Some(LARGE_SWITCH_FAILURE_TIMEOUT_MS);
    let outcome = run_large_switch(Plan { source, target, kills_sealer, failure_timeout_ms }).await;
    println!("{outcome}");
    assert!(outcome.in_flight_count >= 60_000 && outcome.sealer_backlog_count >= 40_000);
    assert!(outcome.closing.carried >= 1_000 && outcome.applied_count >= 1_000);
    assert!(outcome.lost_count >= 1_000);
    // The other closings carry every reported command, and lose only those that no report has.
    assert!(source != Protocol::Dependency || outcome.closing.dropped >= 1_000);
    assert_eq!(outcome.successor.protocol.get_name(), target.get_name());
}

macro_rules! test_large_switches {
    ($($name:ident: $source:ident to $target:ident,)*) => {$(
        mod $name {
            use super::*;

            #[tokio::test]
            async fn switch_of_40000_commands_with_a_replica_killed() {
                check_large_switch(Protocol::$source, Protocol::$target, false).await;
            }

            #[tokio::test]
            async fn switch_of_40000_commands_with_the_sealer_killed_too() {
                check_large_switch(Protocol::$source, Protocol::$target, true).await;
            }
        }
    )*};
}

test_large_switches! {
    dependency_to_multi_paxos: Dependency to MultiPaxos,
    dependency_to_timestamp: Dependency to Timestamp,
    multi_paxos_to_dependency: MultiPaxos to Dependency,
    multi_paxos_to_timestamp: MultiPaxos to Timestamp,
    timestamp_to_dependency: Timestamp to Dependency,
    timestamp_to_multi_paxos: Timestamp to MultiPaxos,
}

test_each_protocol!(retry_after_a_lost_reply_gets_the_original_result);
async fn retry_after_a_lost_reply_gets_the_original_result(protocol: Protocol) {
    let (cluster, load) = TestCluster::start_loaded(common::create_options(5), protocol).await;
    let (recorder, key) = (load.get_recorder(), Bytes::from("voyage"));
    let booking = create_add(key.clone(), "booking", 7);
    // A reply that the client has not acted on is a lost reply, as far as the cluster can tell.
    let original = recorder.write(load.get_client(4), &booking).await.unwrap();
    assert_eq!((original.status, original.counter), (WriteStatus::Applied, Some(7)));
    let mut other_count = 0;
    let mut check_retries = async || {
        other_count += 1;
        let other = create_add(key.clone(), format!("other-{other_count}"), 1);
        let result = recorder.write(load.get_client(0), &other).await.unwrap();
        assert_eq!(result.counter, Some(7 + other_count));
        for client in (0..REGIONS.len()).map(|index| load.get_client(index)) {
            assert_eq!(recorder.write(client, &booking).await.unwrap(), original);
        }
    };
    check_retries().await;
    for successor in Protocol::ALL {
        cluster.pin_protocol(successor).await;
        check_retries().await;
    }
    let keys = std::slice::from_ref(&key);
    cluster.admin.split_and_wait(keys, "split for a test", common::TIMEOUT).await.unwrap();
    check_retries().await;
    cluster.wipe_nodes(&NODES[3..]).await.unwrap();
    cluster.restart_nodes(&NODES[3..]).await;
    check_retries().await;
    cluster.finish_load(load).await;
}

//! The requests of cluster version 5 are refused, and never executed in part, until every node is upgraded.

use std::time::Duration;

use epochkv_client::{Client, WriteStatus};
use epochkv_consensus::NodeId;

use crate::common::connect_client;
use crate::recording::RecordedCluster;
use crate::releases::{Release, wait_for_rise};

#[tokio::test]
async fn transactions_deadlines_and_holds_are_refused_before_the_upgrade_ends() {
    let cluster = Release::V0_3_0.start_cluster(3, &[]).await;
    for line in ["put leg/1 5", "put leg/2 5"] {
        Release::V0_3_0.run_line(&cluster, line).await;
    }
    for is_upgraded in [false, true] {
        if is_upgraded {
            Release::Current.install_on_node(&cluster, NodeId(1)).await;
        }
        for line in [
            "reserve leg/1 1 leg/2 1",
            "get leg/1 leg/2",
            "put leg/1 4 --ttl 15m",
            "expire leg/1 15m",
            "hold create hold leg/1 1 --ttl 15m",
            "watch leg/1",
        ] {
            let output = Release::Current.try_line(&cluster, line).await;
            assert_eq!(output.status.code(), Some(3), "{line}: {output:?}");
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(
                message.contains("upgrade") || message.contains("version 5"),
                "{line}: {message}"
            );
        }
    }
    let state = Release::Current.run_line(&cluster, "--json get leg/1").await;
    assert_eq!(state.trim(), r#"{"found":true,"key":"leg/1","value":"5","version":1}"#);
}

#[tokio::test]
async fn only_a_backup_that_needs_version_5_is_refused_by_version_4() {
    let (source, target) =
        (Release::Current.start_cluster(1, &[]).await, Release::V0_3_0.start_cluster(1, &[]).await);
    for line in [
        "put leg/1 5",
        "backup plain",
        "put leg/2 5 --ttl 1h",
        "backup deadline",
        "put leg/2 5",
        "reserve leg/1 1 leg/2 1",
        "backup transaction",
    ] {
        Release::Current.run_line(&source, line).await;
    }
    let format_line =
        |name| format!("restore {}", source.get_layout().get_directory().join(name).display());
    // The restore of a backup below format 4 fences every key.
    let earlier_source = RecordedCluster::load(2, "removal", &[]).await;
    let fence_line = format!(
        "restore {} --expire-ids-before {}",
        earlier_source.get_path("backup"),
        humantime::format_rfc3339_seconds(std::time::SystemTime::now())
    );
    for line in [format_line("deadline"), format_line("transaction"), fence_line] {
        let output = Release::Current.try_line(&target, &line).await;
        let message = String::from_utf8_lossy(&output.stderr);
        let is_refused = message.contains("needs cluster version 5, and the cluster has version 4");
        assert!(output.status.code() == Some(3) && is_refused, "{line}: {output:?}");
    }
    // This restore needs an empty cluster, so it also shows that no refused one has written a key.
    Release::Current.run_line(&target, &(format_line("plain") + " --accept-earlier-version")).await;
    assert_eq!(Release::Current.run_line(&target, "get leg/1").await.trim_end(), "5");
}

/// The fingerprint of release 0.4.0 has the hold's ID as it was given.
#[tokio::test]
async fn confirmation_of_version_5_is_retried_in_any_case_after_the_upgrade() {
    const HOLD_ID: &str = "6F1C2A9E-3B7D-4C58-9A10-D2E4F6A8B0C1";
    let cluster = Release::V0_4_0.start_cluster(1, &[]).await;
    let confirm = async |hold_id: String| {
        let client = connect_client(&cluster, None).await;
        client.confirm_hold("hold", hold_id).with_request_id("id").await.unwrap().status
    };
    create_hold(&connect_client(&cluster, None).await, HOLD_ID).await;
    assert_eq!(confirm(HOLD_ID.into()).await, WriteStatus::Applied);
    cluster.terminate_nodes(&[NodeId(1)]).await.unwrap();
    Release::Current.start_nodes(&cluster, &[NodeId(1)]).await;
    wait_for_rise(&cluster, &[NodeId(1)]).await;
    for hold_id in [HOLD_ID.into(), HOLD_ID.to_lowercase()] {
        assert_eq!(confirm(hold_id).await, WriteStatus::Applied);
    }
}

async fn create_hold(client: &Client, hold_id: &'static str) {
    client.put("leg", "10").await.unwrap();
    let result = client.create_hold("hold", hold_id, [("leg", 1)], Duration::from_secs(600)).await;
    assert_eq!(result.unwrap().status, WriteStatus::Applied);
}

/// An expected failure: no result of version 5 marks a hold. `read_only_transaction_marks_a_hold` is the control.
#[tokio::test]
#[should_panic(expected = "get_many reports no hold")]
async fn get_many_at_version_5_reports_a_hold() {
    let cluster = Release::V0_4_0.start_cluster(1, &[]).await;
    let client = connect_client(&cluster, None).await;
    create_hold(&client, "id").await;
    assert!(client.get("hold").await.unwrap().lifetime.is_hold());
    let operations = client.transact().get("hold").get("leg").await.unwrap().operations;
    assert!(operations[0].find_exact().unwrap().has_hold_marker(), "get_many reports no hold");
}

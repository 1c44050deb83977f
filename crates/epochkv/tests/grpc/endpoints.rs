//! The Rust client passes silent and foreign endpoints, and keeps to its timeout.

use std::time::Duration;

use epochkv_client::{AdminClient, Client, ClientOptions, RefusalReason, Request};
use epochkv_consensus::NodeId;
use epochkv_local_cluster::ClusterOptions;
use tokio::net::TcpListener;

use super::assert_refused;
use crate::common::{TIMEOUT, connect_client, create_options, start_cluster, start_cluster_with};

#[tokio::test]
async fn client_connects_behind_silent_endpoints() {
    let cluster = start_cluster(1).await;
    let admin = cluster.create_admin_client().unwrap();
    // Nothing reads this socket. One attempt per `hedge_delay` would need 22 s to pass its endpoints.
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent = std::iter::repeat_n(listener.local_addr().unwrap().to_string(), 110);
    let endpoints = Vec::from_iter(silent.chain(admin.get_options().endpoints.clone()));
    for cluster_id in [None, Some(admin.get_cluster_id().await.unwrap())] {
        let options = ClientOptions {
            cluster_id,
            timeout: Duration::from_secs(20),
            hedge_delay: Duration::from_millis(200),
            ..ClientOptions::new(&endpoints)
        };
        Client::connect(options).await.unwrap().get("key").await.unwrap();
    }
}

#[tokio::test]
async fn node_checks_the_cluster_id_before_the_token() {
    let cluster = start_cluster_with(ClusterOptions { has_tls: true, ..create_options(1) }).await;
    let cluster_id = cluster.create_admin_client().unwrap().get_cluster_id().await.unwrap();
    let options = ClientOptions {
        token: Some("token-of-another-cluster".into()),
        ..cluster.get_client_options(None).unwrap()
    };
    for (expected_id, reason) in [
        (cluster_id, RefusalReason::Unauthenticated),
        (cluster_id ^ 1, RefusalReason::Uninitialized),
    ] {
        let options = ClientOptions { cluster_id: Some(expected_id), ..options.clone() };
        let admin = AdminClient::new(options).unwrap();
        let error = admin.get_endpoints()[0].get_directory().await.unwrap_err();
        assert_eq!(error.get_refusal_reason(), Some(reason), "{error}");
        assert!(!error.to_string().contains(&cluster_id.to_string()), "{error}");
    }
}

#[tokio::test]
async fn largest_durations_are_accepted() {
    let cluster = start_cluster(1).await;
    let options = ClientOptions {
        timeout: Duration::MAX,
        hedge_delay: Duration::MAX,
        linger: Duration::MAX,
        ..cluster.get_client_options(None).unwrap()
    };
    Client::connect(options).await.unwrap().put("key", "value").await.unwrap();
}

#[tokio::test]
async fn elapsed_time_counts_toward_the_timeout() {
    let cluster = start_cluster(1).await;
    let client = connect_client(&cluster, None).await;
    cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
    let request = client.execute_after(Request::Get("key".into()), TIMEOUT);
    let outcome = tokio::time::timeout(TIMEOUT / 2, request).await.unwrap();
    assert_refused(outcome, RefusalReason::Unavailable, "no result within timeout");
}

#[tokio::test]
async fn endpoint_must_be_a_host_with_a_port() {
    for endpoint in ["127.0.0.1:7000", "node_1.example.com:443", "[::1]:7000"] {
        assert!(AdminClient::new(ClientOptions::new([endpoint])).is_ok(), "{endpoint}");
    }
    for endpoint in
        ["http://localhost:1", "http://[::1]:1", "localhost", ":1", "localhost:1,localhost:2"]
    {
        let options = ClientOptions::new([endpoint]);
        assert_refused(
            AdminClient::new(options.clone()).map(drop),
            RefusalReason::Invalid,
            "HOST:PORT",
        );
        assert_refused(
            Client::connect(options).await.map(drop),
            RefusalReason::Invalid,
            "HOST:PORT",
        );
    }
}

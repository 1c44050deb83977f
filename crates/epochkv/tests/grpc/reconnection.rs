//! The Rust client replaces dead connections, returns to its region, and reports a node without TLS.

use std::time::Duration;

use epochkv_client::{AdminClient, Client, ClientOptions, RefusalReason, TlsOptions};
use epochkv_consensus::NodeId;
use epochkv_platform::security::CertificateAuthority;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use super::assert_refused;
use crate::common::{TIMEOUT, start_cluster, wait_until};

/// Forwards connections to `target`. Those that are open at `black_hole` stay open, and carry nothing more.
async fn run_proxy(listener: TcpListener, target: String, black_hole: CancellationToken) {
    while let Ok((mut client, _)) = listener.accept().await {
        let mut node = TcpStream::connect(&target).await.unwrap();
        let stop = if black_hole.is_cancelled() { <_>::default() } else { black_hole.clone() };
        tokio::spawn(async move {
            let forward = tokio::io::copy_bidirectional(&mut client, &mut node);
            if stop.run_until_cancelled(forward).await.is_none() {
                std::future::pending::<()>().await;
            }
        });
    }
}

#[tokio::test]
async fn request_outlives_a_connection_that_carries_nothing() {
    let cluster = start_cluster(1).await;
    let (listener, black_hole) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), CancellationToken::new());
    let options = ClientOptions::new([listener.local_addr().unwrap().to_string()]);
    let target = cluster.load_cluster_file().unwrap().nodes.remove(0).grpc;
    tokio::spawn(run_proxy(listener, target, black_hole.clone()));
    let admin =
        AdminClient::new(ClientOptions { timeout: Duration::from_secs(15), ..options }).unwrap();
    admin.get_summary().await.unwrap();
    black_hole.cancel();
    admin.get_summary().await.unwrap();
}

#[tokio::test]
async fn client_that_starts_during_a_restart_returns_to_its_first_endpoint() {
    let cluster = start_cluster(3).await;
    cluster.kill_nodes(&[NodeId(1)]).await.unwrap();
    let endpoints = cluster.load_cluster_file().unwrap().list_endpoints(None);
    let client =
        Client::connect(ClientOptions { timeout: TIMEOUT, ..ClientOptions::new(endpoints) })
            .await
            .unwrap();
    client.put("key", "value").await.unwrap();
    cluster.start_nodes(&[NodeId(1)]).await.unwrap();
    let admin = cluster.create_admin_client().unwrap();
    wait_until("node 1 takes the writes", async || {
        client.put("key", "value").await.unwrap();
        let latency = admin.get_endpoints()[0].get_recent_latency().await;
        latency.is_ok_and(|latency| !latency.writes.is_empty())
    })
    .await;
}

#[tokio::test]
async fn tls_client_is_told_that_the_node_has_no_tls() {
    let (cluster, directory) = (start_cluster(1).await, tempfile::tempdir().unwrap());
    CertificateAuthority::open_or_create(directory.path()).unwrap();
    let tls = Some(TlsOptions { ca_file: directory.path().join("ca.pem"), server_name: None });
    let options = ClientOptions::new(cluster.load_cluster_file().unwrap().list_endpoints(None));
    let outcome = Client::connect(ClientOptions { tls, ..options }).await;
    assert_refused(outcome, RefusalReason::Unauthenticated, "has no TLS");
}

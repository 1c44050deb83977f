//! Each role is refused what it may not do, on a cluster with TLS and tokens.

use epochkv_api::{Genesis, OperatorCommand};
use epochkv_client::RefusalReason::{PermissionDenied, Unauthenticated};
use epochkv_client::{AdminClient, Client, ClientOptions, Error, Operation, Scan, proto};
use epochkv_consensus::{NodeId, RangeId};
use epochkv_kv::RestoredRecord;
use epochkv_local_cluster::{ClusterOptions, LocalCluster};
use epochkv_platform::security::{Role, TOKEN_FILE_NAME, get_token_path};
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

use super::assert_refused;
use crate::common::{create_options, start_cluster_with, wait_until};

pub async fn start_secure_cluster() -> LocalCluster {
    start_cluster_with(ClusterOptions { has_tls: true, ..create_options(1) }).await
}

pub fn read_token(cluster: &LocalCluster, role: Role) -> String {
    let path = get_token_path(&cluster.get_layout().get_credentials_directory(), role);
    std::fs::read_to_string(path).unwrap().trim().to_owned()
}

fn create_role_options(cluster: &LocalCluster, role: Role) -> ClientOptions {
    let token = Some(read_token(cluster, role).into());
    ClientOptions { token, ..cluster.get_client_options(None).unwrap() }
}

pub async fn connect_channel(options: &ClientOptions) -> Channel {
    let authority =
        Certificate::from_pem(std::fs::read(&options.tls.as_ref().unwrap().ca_file).unwrap());
    let endpoint = Channel::from_shared(format!("https://{}", options.endpoints[0])).unwrap();
    let endpoint = endpoint.tls_config(ClientTlsConfig::new().ca_certificate(authority)).unwrap();
    endpoint.connect().await.unwrap()
}

#[track_caller]
fn assert_access<T>(outcome: Result<T, impl Into<Error>>, role: Role, required: Role) {
    match outcome {
        _ if role < required => assert_refused(outcome, PermissionDenied, required.get_name()),
        Ok(_) => {}
        Err(error) => panic!("role {role}: {}", error.into()),
    }
}

#[tokio::test]
async fn streamed_requests_need_their_role() {
    let cluster = start_secure_cluster().await;
    for role in Role::ALL {
        let client = Client::connect(create_role_options(&cluster, role)).await.unwrap();
        let scan = Scan { start: "".into(), end: None, limit: 1, omits_values: false };
        let restore = Operation::Restore(Box::new(RestoredRecord::Key { value: None, version: 9 }));
        assert_access(client.get("key").await, role, Role::Read);
        assert_access(client.scan(scan).await, role, Role::Read);
        let mut watch = client.watch(epochkv_client::WatchTarget::Key("key".into()), None);
        assert_access(watch.receive_update().await, role, Role::Read);
        assert_access(client.put("key", "1").await, role, Role::Write);
        assert_access(client.add("key", 1).await, role, Role::Write);
        assert_access(client.delete("key").await, role, Role::Write);
        assert_access(client.resolve("key", "id").await, role, Role::Write);
        assert_access(client.get_many(["key", "other"]).await, role, Role::Read);
        assert_access(client.get_hold("key").await, role, Role::Read);
        assert_access(client.transact().get("key").delete("other").await, role, Role::Write);
        assert_access(client.release_hold("key", "id").await, role, Role::Write);
        assert_access(client.set_ttl("key", None).await, role, Role::Write);
        assert_access(client.write("key", restore).await, role, Role::Admin);
    }
}

#[tokio::test]
async fn unary_calls_need_their_role() {
    let cluster = start_secure_cluster().await;
    let options = cluster.get_client_options(None).unwrap();
    let mut stub = proto::key_value_client::KeyValueClient::new(connect_channel(&options).await);
    let get = proto::GetRequest { key: "key".into() };
    let put = proto::PutRequest { key: "key".into(), ..Default::default() };
    assert_refused(stub.get(get.clone()).await, Unauthenticated, "token is required");
    for role in Role::ALL {
        let (mut get, mut put) =
            (tonic::Request::new(get.clone()), tonic::Request::new(put.clone()));
        for metadata in [get.metadata_mut(), put.metadata_mut()] {
            let header = format!("Bearer {}", read_token(&cluster, role));
            metadata.insert("authorization", header.parse().unwrap());
        }
        assert_access(stub.get(get).await, role, Role::Read);
        assert_access(stub.put(put).await, role, Role::Write);
    }
}

#[tokio::test]
async fn admin_calls_need_their_role() {
    let cluster = start_secure_cluster().await;
    for role in Role::ALL {
        let admin = AdminClient::new(create_role_options(&cluster, role)).unwrap();
        let node = &admin.get_endpoints()[0];
        let range: RangeId = admin.list_ranges().await.unwrap()[0].range;
        assert_access(node.get_status().await, role, Role::Read);
        assert_access(node.get_replica_statuses().await, role, Role::Read);
        assert_access(node.get_directory().await, role, Role::Read);
        assert!(node.get_process_usage().await.unwrap().cpu_time_us > 0);
        assert_access(node.open_backup(range).await, role, Role::Admin);
        for (omits_requests, required_role) in [(true, Role::Read), (false, Role::Admin)] {
            let records = Some(epochkv_kv::RecordSelection { since_s: None, omits_requests });
            let query = epochkv_kv::SnapshotQuery { keys: Default::default(), records };
            let query = epochkv_client::CopyQuery::Snapshot(query);
            assert_access(node.open_copy(range, &query).await, role, required_role);
        }
        assert_access(node.set_drain_pause(1, false).await, role, Role::Read);
        assert_access(node.get_fault_rules().await, role, Role::Admin);
        assert_access(node.set_fault_rules(Default::default()).await, role, Role::Admin);
        assert_access(admin.configure(&OperatorCommand::Verify).await, role, Role::Admin);
        if role < Role::Admin {
            let nodes = Vec::new();
            let genesis = Genesis {
                cluster_version: epochkv_control::ClusterVersion::LATEST,
                cluster_id: 1,
                nodes,
                replica_count: 1,
                created_at_ms: 0,
            };
            assert_access(node.initialize(&genesis).await, role, Role::Admin);
            assert_access(
                node.confirm_disk(epochkv_consensus::BootId(1), false).await,
                role,
                Role::Admin,
            );
            assert_access(node.declare_lost(NodeId(2)).await, role, Role::Admin);
        }
    }
}

#[tokio::test]
async fn unread_exports_leave_memory_for_a_backup() {
    let overrides = vec!["max_data_bytes=50000000".into()];
    let options = ClusterOptions { has_tls: true, overrides, ..create_options(1) };
    let cluster = start_cluster_with(options).await;
    let client = Client::connect(create_role_options(&cluster, Role::Write)).await.unwrap();
    // The copy exceeds the budget for copies, and the windows of its stream.
    for index in 0..32 {
        client.put(format!("key-{index}"), vec![b'v'; 1 << 20]).await.unwrap();
    }
    let [reader, admin] = [Role::Read, Role::Admin]
        .map(|role| AdminClient::new(create_role_options(&cluster, role)).unwrap());
    let range = admin.get_directory().await.unwrap().find_route(b"key").unwrap().range;
    let records = Some(epochkv_kv::RecordSelection { since_s: None, omits_requests: true });
    let query = epochkv_kv::SnapshotQuery { keys: Default::default(), records };
    let query = epochkv_client::CopyQuery::Snapshot(query);
    let _unread_copy = reader.get_endpoints()[0].open_copy(range, &query).await.unwrap();
    let second_copy = reader.get_endpoints()[0].open_copy(range, &query).await;
    assert_refused(second_copy, epochkv_client::RefusalReason::Overloaded, "too many other copies");
    admin.get_endpoints()[0].open_backup(range).await.unwrap();
}

#[tokio::test]
async fn only_an_administrator_can_repeat_a_drain_pause_at_once() {
    let cluster = start_secure_cluster().await;
    let [reader, admin] = [Role::Read, Role::Admin]
        .map(|role| AdminClient::new(create_role_options(&cluster, role)).unwrap());
    let (reader, admin) = (&reader.get_endpoints()[0], &admin.get_endpoints()[0]);
    let second = std::time::Duration::from_secs(1);
    reader.set_drain_pause(1, true).await.unwrap();
    tokio::time::sleep(4 * second).await;
    reader.set_drain_pause(1, false).await.unwrap();
    assert!(reader.set_drain_pause(2, true).await.unwrap() > second);
    assert!(admin.set_drain_pause(3, true).await.unwrap() <= second);
}

#[tokio::test]
async fn missing_wrong_and_revoked_credentials_are_refused() {
    let cluster = start_secure_cluster().await;
    let options = create_role_options(&cluster, Role::Read);
    for token in [None, Some("0123456789abcdef".into())] {
        let outcome = Client::connect(ClientOptions { token, ..options.clone() }).await;
        assert_refused(outcome, Unauthenticated, "token");
    }
    let plaintext = ClientOptions { tls: None, ..options.clone() };
    assert_refused(Client::connect(plaintext).await, Unauthenticated, "requires TLS");

    let client = Client::connect(options).await.unwrap();
    client.get("key").await.unwrap();
    let token_file = cluster.get_layout().get_credentials_directory().join(TOKEN_FILE_NAME);
    std::fs::write(token_file, format!("admin {}\n", read_token(&cluster, Role::Admin))).unwrap();
    cluster.reload_nodes(&[NodeId(1)]).await.unwrap();
    wait_until("the open stream is refused", async || client.get("key").await.is_err()).await;
    assert_refused(client.get("key").await, Unauthenticated, "not valid");
}

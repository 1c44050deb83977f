//! Tokens with names and prefixes: gRPC, the command line and the log. `frontends::resp_prefixes` covers Redis and HTTP.

use std::time::Duration;

use bytes::Bytes;
use epochkv_api::{KeyInterval, OperatorCommand, WatchTarget};
use epochkv_client::RefusalReason::PermissionDenied;
use epochkv_client::{AdminClient, Client, ClientOptions, Error, Scan, WriteStatus, proto};
use epochkv_consensus::NodeId;
use epochkv_kv::{Condition, Operation};
use epochkv_local_cluster::LocalCluster;
use epochkv_platform::security::{Role, TOKEN_FILE_NAME};
use futures::TryStreamExt;

use super::assert_refused;
use super::roles::{connect_channel, read_token, start_secure_cluster};
use crate::common::{create_client_command, wait_until};

const SHOP_TOKEN: &str = "shop-0123456789abcdef";
const HOLD_TTL: Duration = Duration::from_secs(600);

struct Fixture {
    cluster: LocalCluster,
    /// The options with `SHOP_TOKEN`.
    options: ClientOptions,
    client: Client,
    /// A client with the admin token.
    owner: Client,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = start_secure_cluster().await;
        install_prefixes(&cluster, "prefix=shop/ prefix=cart/").await;
        let admin_options = cluster.get_client_options(None).unwrap();
        let options = ClientOptions { token: Some(SHOP_TOKEN.into()), ..admin_options.clone() };
        let connect = async || Client::connect(options.clone()).await;
        wait_until("the token is valid", async || connect().await.is_ok()).await;
        let (client, owner) =
            (connect().await.unwrap(), Client::connect(admin_options).await.unwrap());
        for key in ["shop/seats", "secret/seats"] {
            owner.put(key, "10").await.unwrap();
        }
        Self { cluster, options, client, owner }
    }

    fn create_admin(&self) -> AdminClient {
        AdminClient::new(self.cluster.get_client_options(None).unwrap()).unwrap()
    }

    async fn assert_value(&self, key: &'static str, expected: &'static str) {
        assert_eq!(self.owner.get(key).await.unwrap().value, Some(expected.into()), "{key}");
    }

    /// Runs the command line with `SHOP_TOKEN`, and returns whether it has succeeded, and its output.
    async fn run_cli(&self, arguments: &[&str]) -> (bool, String) {
        let directory = self.cluster.get_layout().get_credentials_directory();
        std::fs::write(directory.join("shop.token"), SHOP_TOKEN).unwrap();
        let mut command = create_client_command(&self.cluster);
        command.args(arguments).args(["--token-file", "shop.token"]).current_dir(directory);
        let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }
}

async fn install_prefixes(cluster: &LocalCluster, prefixes: &str) {
    let admin_token = read_token(cluster, Role::Admin);
    let text = format!("admin {admin_token} name=alice\nwrite {SHOP_TOKEN} name=shop {prefixes}\n");
    let directory = cluster.get_layout().get_credentials_directory();
    std::fs::write(directory.join(TOKEN_FILE_NAME), text).unwrap();
    cluster.reload_nodes(&[NodeId(1)]).await.unwrap();
}

#[track_caller]
fn assert_denied<T>(outcome: Result<T, impl Into<Error>>) {
    assert_refused(outcome, PermissionDenied, "token shop is limited to the prefixes");
}

fn create_request<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {SHOP_TOKEN}").parse().unwrap());
    request
}

#[tokio::test]
async fn data_requests_are_limited_to_the_prefixes() {
    let fixture = Fixture::start().await;
    let (client, key) = (&fixture.client, "secret/seats");
    let request_id = client.create_request_id(60);
    assert_denied(client.get(key).await);
    assert_denied(client.put(key, "0").await);
    assert_denied(client.add(key, 1).await);
    assert_denied(client.delete(key).await);
    assert_denied(client.set_ttl(key, Some(HOLD_TTL)).await);
    assert_denied(client.resolve(key, request_id.clone()).await);
    assert_denied(client.get_many(["shop/seats", key]).await);
    assert_denied(client.transact().delete("shop/seats").get(key).await);
    assert_denied(client.get_hold(key).await);
    assert_denied(client.release_hold(key, "id").await);
    let create_hold = |key, leg| {
        client.create_hold(key, request_id.clone(), [("shop/seats", 1), (leg, 1)], HOLD_TTL)
    };
    assert_denied(create_hold("cart/1", key).await);
    assert_denied(create_hold("secret/cart", "shop/other").await);
    for prefix in ["", "shop", "secret/"] {
        assert_denied(client.scan_prefix(prefix.as_bytes()).try_collect::<Vec<_>>().await);
        assert_denied(
            client.watch(WatchTarget::Prefix(prefix.into()), None).receive_update().await,
        );
    }
    let scan =
        Scan { start: "cart/".into(), end: Some("shop0".into()), limit: 9, omits_values: true };
    assert_denied(client.scan(scan).await);

    let mut stub =
        proto::key_value_client::KeyValueClient::new(connect_channel(&fixture.options).await);
    let get = |key: &'static str| create_request(proto::GetRequest { key: key.into() });
    let scan = |prefix: &'static str| {
        create_request(proto::ScanRequest { prefix: prefix.into(), ..Default::default() })
    };
    assert_denied(stub.get(get(key)).await);
    assert_denied(stub.scan(scan("s")).await);
    assert_denied(stub.list_range_starts(scan("s")).await);
    stub.get(get("shop/seats")).await.unwrap();
    stub.list_range_starts(scan("shop/")).await.unwrap();
    assert_eq!(stub.scan(scan("shop/")).await.unwrap().into_inner().entries.len(), 1);

    fixture.assert_value(key, "10").await;
    fixture.assert_value("shop/seats", "10").await;
    let result = fixture.owner.add(key, 1).with_request_id(request_id.clone()).await.unwrap();
    assert_eq!(result.status, WriteStatus::Applied, "the refused resolve has cancelled nothing");
    let hold = client.create_hold("cart/1", request_id.clone(), [("shop/seats", 3)], HOLD_TTL);
    assert_eq!(hold.await.unwrap().status, WriteStatus::Applied);
    fixture.assert_value("shop/seats", "7").await;
    client.release_hold("cart/1", request_id).await.unwrap();
    fixture.assert_value("shop/seats", "10").await;
}

#[tokio::test]
async fn release_cannot_change_a_counter_outside_the_prefixes() {
    let fixture = Fixture::start().await;
    let (hold_id, legs) =
        (fixture.owner.create_request_id(60), [("shop/seats", 1), ("secret/seats", 2)]);
    fixture.owner.create_hold("cart/1", hold_id.clone(), legs, HOLD_TTL).await.unwrap();
    let release = fixture.client.release_hold("cart/1", hold_id.clone()).await;
    assert_refused(release, PermissionDenied, "a leg outside the token's prefixes");
    assert_refused(fixture.client.get_hold("cart/1").await, PermissionDenied, "a leg outside");
    fixture.assert_value("shop/seats", "9").await;
    fixture.assert_value("secret/seats", "8").await;
    fixture.owner.release_hold("cart/1", hold_id).await.unwrap();
    fixture.assert_value("secret/seats", "10").await;
}

#[tokio::test]
async fn hold_with_a_counter_outside_the_prefixes_cannot_be_confirmed_or_extended() {
    let fixture = Fixture::start().await;
    let (client, owner) = (&fixture.client, &fixture.owner);
    for (key, leg, expected) in [
        ("cart/wide", "secret/seats", WriteStatus::HoldMismatch),
        ("cart/narrow", "shop/seats", WriteStatus::Applied),
    ] {
        let [first, second] = [1, 2].map(|index| Bytes::from(format!("{key}/{index}")));
        for key in [&first, &second] {
            owner.create_hold(key.clone(), key.clone(), [(leg, 1)], HOLD_TTL).await.unwrap();
        }
        let extension = client.extend_hold(first.clone(), first.clone(), 2 * HOLD_TTL);
        assert_eq!(extension.await.unwrap().status, expected, "{key}");
        let confirm = |client: &Client| {
            let (client, key) = (client.clone(), first.clone());
            async move { client.confirm_hold(key.clone(), key).with_request_id("end").await }
        };
        assert_eq!(confirm(client).await.unwrap().status, expected, "{key}");
        assert_eq!(confirm(owner).await.unwrap().status, expected, "the retry with another token");
        let booking =
            client.transact().confirm_hold(second.clone(), second.clone()).put("shop/b", "1");
        let failure = booking.await.unwrap().iter_failures().next();
        assert_eq!(failure.map_or(WriteStatus::Applied, |(_, status)| status), expected, "{key}");
        for key in [first, second] {
            let is_open = owner.get_hold(key).await.unwrap().is_some();
            assert_eq!(is_open, expected != WriteStatus::Applied);
        }
    }
}

#[tokio::test]
async fn no_read_shows_the_counters_of_a_hold() {
    let fixture = Fixture::start().await;
    let (client, expected) = (&fixture.client, Some(Bytes::from("\x02id")));
    let start_watch = || client.watch(WatchTarget::Prefix("cart/".into()), None);
    let mut earlier_watch = start_watch();
    while !earlier_watch.receive_update().await.unwrap().is_caught_up {}
    fixture.owner.create_hold("cart/1", "id", [("secret/seats", 1)], HOLD_TTL).await.unwrap();
    // The first round finds the hold in its key's queue, and the second in the store.
    for mut watch in [earlier_watch, start_watch()] {
        assert_eq!(client.get("cart/1").await.unwrap().value, expected);
        assert_eq!(client.get_many(["cart/1", "shop/seats"]).await.unwrap()[0].value, expected);
        let entries: Vec<_> = client.scan_prefix(b"cart/").try_collect().await.unwrap();
        assert_eq!(Some(entries[0].value.clone()), expected);
        for other_key in ["cart/1", "shop/other"] {
            let delete = Operation::Delete { condition: Condition::Always };
            let operations =
                [("cart/1", Operation::Get), (other_key, delete)].map(|(key, operation)| {
                    epochkv_kv::TransactionOperation {
                        key: key.into(),
                        operation,
                        is_required: false,
                    }
                });
            let transaction = epochkv_kv::Transaction {
                request_id: client.create_request_id(60),
                operations: operations.into(),
                returns_values: true,
            };
            let reply = client.execute(epochkv_client::Request::Transaction(transaction)).await;
            let Ok(epochkv_client::Reply::Transaction(result)) = reply else { panic!("{reply:?}") };
            assert_eq!(result.operations[0].find_exact().unwrap().previous_value, expected);
        }
        let event = loop {
            if let Some(event) = watch.receive_update().await.unwrap().events.pop() {
                break event;
            }
        };
        assert_eq!(event.value, expected);
    }
}

#[tokio::test]
async fn reload_changes_the_prefixes_of_open_streams_and_watches() {
    let fixture = Fixture::start().await;
    let mut watch = fixture.client.watch(WatchTarget::Prefix("shop/".into()), None);
    while !watch.receive_update().await.unwrap().is_caught_up {}
    install_prefixes(&fixture.cluster, "prefix=secret/").await;
    wait_until("the prefix is removed", async || fixture.client.get("shop/seats").await.is_err())
        .await;
    assert_denied(fixture.client.get("shop/seats").await);
    fixture.client.get("secret/seats").await.unwrap();
    fixture.owner.put("shop/seats", "9").await.unwrap();
    let error = loop {
        match watch.receive_update().await {
            Ok(update) => assert!(update.events.is_empty(), "{update:?}"),
            Err(error) => break error,
        }
    };
    assert_denied(Err::<(), _>(error));
}

#[tokio::test]
async fn admin_calls_reveal_no_other_key() {
    let fixture = Fixture::start().await;
    let owner = fixture.create_admin();
    let keys = ["a-secret", "secret/1", "secret/2", "shop/m", "z-secret"].map(Bytes::from).to_vec();
    owner.configure(&OperatorCommand::Split { keys, reason: "test".into() }).await.unwrap();
    let count_routes = async || owner.get_directory().await.unwrap().iter_routes().count();
    wait_until("the ranges are split", async || count_routes().await == 6).await;

    let admin = AdminClient::new(fixture.options.clone()).unwrap();
    let (directory, expected) =
        (admin.get_directory().await.unwrap(), owner.get_directory().await.unwrap());
    let starts = Vec::from_iter(directory.iter_routes().map(|route| route.interval.start.clone()));
    assert_eq!(starts, ["", "cart0", "shop/m", "shop0"]);
    for key in ["cart/", "cart/z", "shop/", "shop/m", "shop/z"].map(str::as_bytes) {
        assert_eq!(
            directory.find_route(key).unwrap().range,
            expected.find_route(key).unwrap().range
        );
    }
    let client = Client::connect(fixture.options.clone()).await.unwrap();
    assert_eq!(client.list_range_starts(KeyInterval::from_prefix(b"shop/"), 9).await, ["shop/m"]);
    let node = &admin.get_endpoints()[0];
    assert_denied(admin.survey_cluster().await);
    assert_denied(admin.list_ranges().await);
    assert_denied(admin.get_history("shop/seats").await);
    assert_denied(admin.list_events(9).await);
    assert_denied(node.get_replica_statuses().await);
    assert_denied(node.set_drain_pause(1, true).await);
    assert_denied(node.open_backup(directory.find_route(b"shop/").unwrap().range).await);

    for arguments in [&["cluster", "status"][..], &["cluster", "can-stop", "1"], &["range", "top"]]
    {
        let (is_success, output) = fixture.run_cli(arguments).await;
        assert!(!is_success && output.starts_with("error: refused"), "{arguments:?}: {output}");
    }
    let input_path = fixture.cluster.get_layout().get_credentials_directory().join("input.csv");
    std::fs::write(input_path, "key,value\nshop/a,1\nshop/z,2\n").unwrap();
    let (is_success, output) = fixture.run_cli(&["import", "input.csv"]).await;
    assert!(is_success, "{output}");
    let (is_success, output) = fixture.run_cli(&["export", "--prefix", "shop/"]).await;
    assert!(!is_success && output.contains("--no-snapshot"), "{output}");
    let (is_success, output) =
        fixture.run_cli(&["export", "--prefix", "shop/", "--no-snapshot"]).await;
    assert!(is_success && output.contains("shop/a,1,\nshop/seats,10,\nshop/z,2,\n"), "{output}");
    let (is_success, output) = fixture.run_cli(&["export", "--no-snapshot"]).await;
    assert!(!is_success && !output.contains("secret"), "{output}");
}

#[tokio::test]
async fn operator_commands_are_logged_with_the_name_of_their_token() {
    let fixture = Fixture::start().await;
    let admin = fixture.create_admin();
    let range = admin.get_directory().await.unwrap().find_route(b"a").unwrap().range;
    for _ in 0..2 {
        admin.get_endpoints()[0].open_backup(range).await.unwrap();
        let record =
            epochkv_kv::RestoredRecord::Key { value: Some("restored value".into()), version: 9 };
        fixture.owner.write("a", epochkv_kv::Operation::Restore(record.into())).await.unwrap();
    }
    let step =
        epochkv_kv::RemovalStep::ReopenPermanentIds((&KeyInterval::from_prefix(b"a")).into());
    fixture.owner.write("a", epochkv_kv::Operation::Removal(step.into())).await.unwrap();
    let split = OperatorCommand::Split { keys: vec!["m\nx".into()], reason: "test".into() };
    admin.configure(&split).await.unwrap();
    let shop = AdminClient::new(fixture.options.clone()).unwrap();
    assert_refused(shop.configure(&OperatorCommand::Verify).await, PermissionDenied, "role admin");

    assert_denied(shop.get_endpoints()[0].open_backup(range).await);
    assert_refused(shop.get_endpoints()[0].get_fault_rules().await, PermissionDenied, "role admin");
    for _ in 0..2 {
        let record = epochkv_kv::RestoredRecord::VersionFloor(9);
        let restore = fixture.client.write("shop/a", epochkv_kv::Operation::Restore(record.into()));
        assert_refused(restore.await, PermissionDenied, "role admin");
    }

    let read_log =
        || std::fs::read_to_string(fixture.cluster.get_layout().get_log_path(NodeId(1))).unwrap();
    let has_refusals = async || read_log().matches("refused an operator").count() >= 4;
    wait_until("the refusals are logged", has_refusals).await;
    let log = read_log();
    for expected in [
        ["received an operator command token_name=line-4 client=127.0.0.1:", "command=Initialize"],
        ["token_name=alice", "command=Backup"],
        ["token_name=alice", "command=Restore"],
        ["token_name=alice", "command=ChangeRequestIds arguments=ReopenPermanentIds"],
        ["token_name=alice", r#"command=Configure arguments=Split { keys: [b"m\nx"]"#],
        ["token_name=shop", "command=Configure reason=\"the operation requires role admin"],
        ["refused an operator command token_name=shop", "command=Backup"],
        ["refused an operator command token_name=shop", "command=GetFaultRules"],
        ["refused an operator command token_name=shop", "command=Restore"],
    ] {
        let lines = log.lines().filter(|line| expected.iter().all(|text| line.contains(text)));
        assert_eq!(lines.count(), 1, "{expected:?} in {log}");
    }
    for secret in [SHOP_TOKEN, &read_token(&fixture.cluster, Role::Admin), "restored value"] {
        assert!(!log.contains(secret));
    }
}

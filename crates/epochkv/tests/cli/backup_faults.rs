//! `backup`, `restore` and `cluster can-stop` while a node has stale state.

use std::sync::Once;

use epochkv_bulk_data::{ProgressReporter, create_backup, restore_backup, salvage_backup};
use epochkv_client::{AdminClient, Client, ClientOptions};
use epochkv_consensus::NodeId;
use epochkv_kv::{Operation, RestoredRecord};

use super::runner::{Runner, create_counter_csv};
use crate::common::{TIMEOUT, wait_until};
use crate::open_backup;

fn get_address(runner: &Runner, node: usize) -> String {
    runner.cluster.load_cluster_file().unwrap().nodes[node - 1].grpc.clone()
}

async fn wait_until_node_1_suspects(runner: &Runner, peer_count: usize) {
    let admin = AdminClient::new(ClientOptions::new([get_address(runner, 1)])).unwrap();
    wait_until("node 1 suspects its peers", async || {
        let peers = admin.get_endpoints()[0].get_status().await.unwrap().peers;
        peers.iter().filter(|peer| !peer.is_reachable).count() == peer_count
    })
    .await;
}

/// Node 1 can forward a read to node 2, but executes no further write itself.
#[tokio::test]
async fn backup_through_a_stale_replica_has_every_acknowledged_write() {
    let runner = Runner::start(5).await;
    runner.run_line("range pin --all --protocol multi-paxos --leader singapore", 0);
    runner.run_line("put cap/000000 old", 0);
    for peer in [3, 4, 5].map(NodeId) {
        runner.cluster.cut_link(NodeId(1), peer).await.unwrap();
        runner.cluster.cut_link(peer, NodeId(1)).await.unwrap();
    }
    wait_until_node_1_suspects(&runner, 3).await;
    let options = ClientOptions::new([get_address(&runner, 3)]);
    let client = Client::connect(ClientOptions { timeout: TIMEOUT, ..options }).await.unwrap();
    for index in 0..51 {
        client.put(format!("cap/{index:06}"), "500").await.unwrap();
    }
    let summary = runner.run_json("backup backup --region virginia --timeout 1m", 0);
    assert_eq!(summary["key_count"], 51);

    let target = Runner::start(1).await;
    target.run_line(format!("restore {}", runner.get_path("backup").display()), 0);
    assert_eq!(target.run_line("export", 0).stdout, create_counter_csv(51).as_bytes());
}

#[tokio::test]
async fn backup_through_an_isolated_endpoint_follows_splits_and_moves() {
    let runner = Runner::start(10).await;
    runner.run_line("fault isolate 1", 0);
    let majority = format!("--endpoints {} --timeout 1m", get_address(&runner, 3));
    runner.write_file("capacity.csv", create_counter_csv(300));
    runner.run_line(format!("import capacity.csv {majority}"), 0);
    runner.run_line(format!("range split cap/000100 cap/000200 {majority}"), 0);
    runner.run_line(format!("cluster drain 2 3 4 5 {majority}"), 0);
    let backup = format!("backup backup --endpoints {}", get_address(&runner, 1));
    assert_eq!(runner.run_json(backup, 0)["key_count"], 300);
}

/// With one replica on two nodes, the key range and the configuration log are on different ones.
#[tokio::test]
async fn backup_needs_no_majority_of_the_configuration_log() {
    let runner = Runner::start(2).await;
    runner.write_file("capacity.csv", create_counter_csv(300));
    runner.run_line("import capacity.csv", 0);
    let admin = runner.cluster.create_admin_client().unwrap();
    admin.wait_until_settled(TIMEOUT).await.unwrap();
    let directory = admin.get_directory().await.unwrap();
    let nodes = &directory.get_configuration_route().unwrap().nodes;
    runner.cluster.kill_nodes(nodes).await.unwrap();
    assert_eq!(runner.run_json("backup backup", 0)["key_count"], 300);
}

#[tokio::test]
async fn can_stop_does_not_count_an_isolated_replica() {
    let runner = Runner::start(5).await;
    runner.run_line("range pin --all --protocol multi-paxos --leader singapore", 0);
    runner.run_line("fault isolate 2", 0);
    wait_until_node_1_suspects(&runner, 1).await;
    runner.run_line("cluster can-stop 4 --wait 1m", 0);
    runner.run_line("cluster can-stop 4 5", 1);
}

#[tokio::test]
async fn restore_leaves_no_old_version_or_result_of_a_used_target() {
    let source = Runner::start(1).await;
    source.run_line("put a 1 --request-id first", 0);
    source.run_line("backup backup", 0);
    let restore = format!("restore {}", source.get_path("backup").display());

    let target = Runner::start(1).await;
    target.run_line("put deleted 1", 0);
    let version = &target.run_json("del deleted", 0)["version"];
    target.run_line(&restore, 0);
    target.run_line(format!("put deleted 2 --if-version {version}"), 1);

    let target = Runner::start(1).await;
    target.run_line("resolve a first", 1);
    target.run_line(&restore, 3).assert_error_contains("request ID \"first\"");
}

/// Runs a function at each report of progress, while the operation waits.
struct ProgressHook<F>(F);

impl<F: Fn() + Sync> ProgressReporter for ProgressHook<F> {
    fn report_progress(&self, _: &'static str, _: u64, _: u64) {
        self.0()
    }

    fn report_notice(&self, _: &str) {}
}

#[tokio::test]
async fn restore_fails_after_one_client_write_to_a_key_that_it_has_not_loaded() {
    let source = Runner::start(1).await;
    source.run_line("put counter 500 --request-id first", 0);
    source.run_line("backup backup", 0);
    // After the last two, only a request record differs from the backup.
    for (line, status) in
        [("add counter 1", 0), ("add counter 500", 0), ("resolve counter first", 1)]
    {
        let (target, write) = (Runner::start(1).await, Once::new());
        let hook = ProgressHook(|| {
            if target.run_json("get absent", 1)["version"].as_u64().unwrap() > 0 {
                write.call_once(|| drop(target.run_line(line, status)));
            }
        });
        let admin = target.cluster.create_admin_client().unwrap();
        let error = restore_backup(
            &admin,
            &open_backup(&source.get_path("backup")).await,
            Default::default(),
            &hook,
        )
        .await
        .unwrap_err();
        assert!(error.to_string().contains("key \"counter\""), "{error}");
    }
}

#[tokio::test]
async fn restore_replaces_tombstones_that_are_above_its_own_floor() {
    let source = Runner::start(1).await;
    source.run_line("put a 1", 0);
    source.run_line("backup backup", 0);
    let target = Runner::start(1).await;
    // This is what a restore of an older backup and a deletion leave.
    let tombstone = RestoredRecord::Key { value: None, version: 1 << 50 };
    let client = Client::connect(ClientOptions::new([get_address(&target, 1)])).await.unwrap();
    client.write("a", Operation::Restore(Box::new(tombstone))).await.unwrap();
    target.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    assert_eq!(target.run_line("get a", 0).get_text(), "1");
}

#[tokio::test]
async fn restore_ignores_a_range_that_can_hold_no_key() {
    let source = Runner::start(1).await;
    source.run_line("put a 1", 0);
    source.run_line("backup backup", 0);
    let target = Runner::start(1).await;
    target.run_line("range split --encoding percent %00", 0);
    target.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    assert_eq!(target.run_line("get a", 0).get_text(), "1");
}

#[tokio::test]
async fn directory_that_has_no_range_file_yet_is_refused_to_a_second_command() {
    let stopped = Runner::start(1).await;
    stopped.run_line("fault kill 1", 0);
    let data = stopped.cluster.get_layout().get_data_directory(NodeId(1));
    let runner = Runner::start(1).await;
    let hook = ProgressHook(|| {
        runner.run_line("backup backup", 2).assert_error_contains("another backup");
    });
    salvage_backup(&[data], &Default::default(), &runner.get_path("backup"), &hook).unwrap();
    runner.run_line("restore --dry-run backup", 0);
}

#[tokio::test]
async fn backup_finishes_after_its_only_endpoint_has_died() {
    let (runner, kill) = (Runner::start(3).await, Once::new());
    runner.run_line("put a 1", 0);
    let options = ClientOptions::new([get_address(&runner, 3)]);
    let admin = AdminClient::new(ClientOptions { timeout: TIMEOUT, ..options }).unwrap();
    let hook = ProgressHook(|| kill.call_once(|| drop(runner.run_line("fault kill 3", 0))));
    let location = runner.get_path("backup").into();
    let summary = create_backup(&admin, &location, None, &hook).await.unwrap().summary;
    assert_eq!(summary.key_count, 1);
}

/// The first report of progress follows the checks of the target, and precedes the first write.
#[tokio::test]
async fn restore_continues_through_other_nodes_after_its_only_endpoint_stops() {
    let source = Runner::start(1).await;
    source.run_line("put key value", 0);
    source.run_line("backup backup", 0);
    let (target, kill) = (Runner::start(3).await, Once::new());
    let hook = ProgressHook(|| kill.call_once(|| drop(target.run_line("fault kill 1", 0))));
    let admin = AdminClient::new(ClientOptions::new([get_address(&target, 1)])).unwrap();
    restore_backup(
        &admin,
        &open_backup(&source.get_path("backup")).await,
        Default::default(),
        &hook,
    )
    .await
    .unwrap();
    assert_eq!(target.run_line("get key", 0).get_text(), "value");
}

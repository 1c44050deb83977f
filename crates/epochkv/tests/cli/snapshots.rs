//! `backup`, `export`, `salvage` and `restore` with transactions, holds and deadlines.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Once};
use std::time::{Duration, Instant};

use epochkv_bulk_data::{ProgressReporter, restore_backup};
use epochkv_client::{Client, Condition, CopyQuery, Error, Operation};
use epochkv_consensus::NodeId;
use epochkv_kv::{
    MAX_VALUE_SIZE, QueueSummary, SnapshotQuery, TransactionResult, TransactionStatus,
};
use tokio::task::JoinSet;

use super::runner::Runner;
use crate::common::{connect_client, wait_until};
use crate::open_backup;

const ACCOUNT_COUNT: u64 = 16;
const WORKER_COUNT: u64 = 32;

/// Returns the source, the target and the amount of the transfer `number`.
fn get_transfer(number: u64) -> (u64, u64, i64) {
    let source = number % ACCOUNT_COUNT;
    let target = (source + 1 + number / WORKER_COUNT % (ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
    (source, target, 1 + number as i64 % 97)
}

async fn send_transfer(client: &Client, number: u64) -> Result<TransactionResult, Error> {
    let (source, target, amount) = get_transfer(number);
    (client.transact().add_to_counter(format!("account/{source:02}"), -amount))
        .add_to_counter(format!("account/{target:02}"), amount)
        .put(format!("transfer/{number}"), "")
        .with_request_id(format!("transfer-{number}"))
        .await
}

/// Transfers between accounts of several ranges, until it is dropped.
struct TransferLoad {
    acknowledged: Arc<Mutex<Vec<u64>>>,
    _workers: JoinSet<()>,
}

impl TransferLoad {
    async fn start(runner: &Runner) -> Self {
        runner.run_line("range split account/04 account/08 account/12 transfer/", 0);
        runner.run_line("range pin --prefix account/04 --protocol leaderless", 0);
        let client = connect_client(&runner.cluster, None).await;
        let (acknowledged, mut workers) = (Arc::<Mutex<Vec<_>>>::default(), JoinSet::new());
        for worker in 0..WORKER_COUNT {
            let (client, acknowledged) = (client.clone(), acknowledged.clone());
            workers.spawn(async move {
                for number in (worker..).step_by(WORKER_COUNT as usize) {
                    if let Ok(result) = send_transfer(&client, number).await {
                        assert_eq!(result.status, TransactionStatus::Applied);
                        acknowledged.lock().unwrap().push(number);
                    }
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            });
        }
        Self { acknowledged, _workers: workers }
    }

    /// Waits until further transfers are acknowledged, and returns all so far.
    async fn wait_for_transfers(&self) -> Vec<u64> {
        let count_transfers = || self.acknowledged.lock().unwrap().len();
        let min_count = count_transfers() + 100;
        wait_until("transfers are acknowledged", async || count_transfers() >= min_count).await;
        self.acknowledged.lock().unwrap().clone()
    }
}

/// Returns the records of an export with `options`.
fn read_export(runner: &Runner, options: &str) -> BTreeMap<String, String> {
    let output = runner.run_line(format!("export --timeout 1m {options}"), 0);
    let rows = output.get_text().lines().skip(1).map(|line| Vec::from_iter(line.split(',')));
    rows.map(|fields| (fields[0].into(), fields[1].into())).collect()
}

/// Checks that `records` have the `acknowledged` transfers, and that the balances are those of exactly the listed ones.
#[track_caller]
fn check_balances(records: &BTreeMap<String, String>, acknowledged: &[u64]) {
    let mut expected = [0; ACCOUNT_COUNT as usize];
    for number in records.keys().filter_map(|key| key.strip_prefix("transfer/")) {
        let (source, target, amount) = get_transfer(number.parse().unwrap());
        expected[source as usize] -= amount;
        expected[target as usize] += amount;
    }
    let find_balance = |index| records.get(&format!("account/{index:02}"))?.parse().ok();
    assert_eq!(std::array::from_fn(|index| find_balance(index).unwrap_or(0)), expected);
    let is_missing = |number: &&u64| !records.contains_key(&format!("transfer/{number}"));
    assert_eq!(acknowledged.iter().find(is_missing), None);
}

/// Restores the backup `name` of `source`, and checks it before and after retries of the last `acknowledged` transfers.
async fn check_restored_transfers(source: &Runner, name: &str, acknowledged: &[u64]) {
    let target = Runner::start(1).await;
    target.run_line(format!("restore {}", source.get_path(name).display()), 0);
    let records = read_export(&target, "");
    check_balances(&records, acknowledged);
    let client = connect_client(&target.cluster, None).await;
    let retries = acknowledged.iter().rev().take(100).map(|&number| send_transfer(&client, number));
    for result in futures::future::join_all(retries).await {
        assert_eq!(result.unwrap().status, TransactionStatus::Applied);
    }
    assert!(read_export(&target, "") == records, "a retry has executed again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn exports_under_transfers_have_whole_transactions() {
    let runner = Runner::start(3).await;
    let load = TransferLoad::start(&runner).await;
    for line in
        ["range split account/02 transfer/5", "range pin --prefix account/08 --protocol leaderless"]
    {
        let acknowledged = load.wait_for_transfers().await;
        let mut command = runner.create_command(line);
        let change = std::thread::spawn(move || command.output().unwrap().status);
        check_balances(&read_export(&runner, ""), &acknowledged);
        assert!(change.join().unwrap().success());
    }
    let accounts = read_export(&runner, "--prefix account/");
    assert_eq!(accounts.len() as u64, ACCOUNT_COUNT);
    assert_eq!(accounts.values().map(|value| value.parse::<i64>().unwrap()).sum::<i64>(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_under_transfers_survives_a_node_failure_and_has_whole_transactions() {
    let runner = Runner::start(3).await;
    let load = TransferLoad::start(&runner).await;
    let acknowledged = load.wait_for_transfers().await;
    let mut command = runner.create_command("backup backup --timeout 1m");
    let backup = std::thread::spawn(move || command.output().unwrap());
    let has_first_file =
        async || runner.get_path("backup/000001.range").exists() || backup.is_finished();
    wait_until("the first round has written a file", has_first_file).await;
    runner.run_line("fault kill 1", 0);
    let output = backup.join().unwrap();
    assert!(output.status.success(), "{output:?}");
    drop(load);
    check_restored_transfers(&runner, "backup", &acknowledged).await;
}

#[tokio::test]
async fn any_replica_pauses_the_coordinator_and_extends_its_pause() {
    // Beyond the timeout of 8 s, and the second for which a drain usually waits.
    const MIN_PAUSE_DURATION: Duration = Duration::from_secs(11);
    let runner = Runner::start(3).await;
    let client = connect_client(&runner.cluster, None).await;
    let admin = runner.cluster.create_admin_client().unwrap();
    let range = admin.get_directory().await.unwrap().find_route(b"a").unwrap().range;
    let query = CopyQuery::Snapshot(SnapshotQuery { keys: Default::default(), records: None });
    let nodes = runner.cluster.load_cluster_file().unwrap().nodes;
    let nodes = Vec::from_iter(nodes.iter().map(|node| admin.get_node(&node.grpc)));
    let (mut drained_count, mut unchanged_since, mut transfer_count) = (0, Instant::now(), 0);
    wait_until("no transfer drains", async || {
        transfer_count += 1;
        _ = send_transfer(&client, transfer_count).await;
        let Ok(summary) = nodes[0].open_copy(range, &query).await else { return false };
        let coordinator = summary.epoch.get_member(summary.epoch.coordinator).node;
        let other_node = &nodes[usize::from(coordinator == NodeId(1))];
        let count = summary.decode_queues::<QueueSummary>().unwrap().drained_count;
        if std::mem::replace(&mut drained_count, count) != count || count == 0 {
            unchanged_since = Instant::now();
        }
        if count > 0 {
            // A request only joins a running pause.
            _ = other_node.set_drain_pause(1, true).await;
            _ = other_node.extend_drain_pause(1).await;
        }
        unchanged_since.elapsed() > MIN_PAUSE_DURATION
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_link_of_a_chain_under_transfers_has_whole_transactions() {
    let runner = super::backup_chains::start_source(6, &[]).await;
    let load = TransferLoad::start(&runner).await;
    let mut acknowledged = Vec::new();
    for line in
        ["get account/00", "range split account/02 transfer/5", "cluster drain 2", "get account/00"]
    {
        acknowledged = load.wait_for_transfers().await;
        let mut command = runner.create_command(line);
        let change = std::thread::spawn(move || command.output().unwrap());
        runner.run_line("backup series --series --timeout 1m", 0);
        check_balances(&read_export(&runner, "--from-backup series"), &acknowledged);
        let output = change.join().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    drop(load);
    assert_eq!(runner.run_json("restore --dry-run series", 0)["source"]["link_count"], 4);
    check_restored_transfers(&runner, "series", &acknowledged).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn salvage_has_the_acknowledged_transactions_that_were_still_queued() {
    let runner = Runner::start(3).await;
    let load = TransferLoad::start(&runner).await;
    let acknowledged = load.wait_for_transfers().await;
    runner.run_line("fault kill 1 2 3", 0);
    drop(load);
    let paths = [1, 2, 3].map(|id| runner.cluster.get_layout().get_data_directory(NodeId(id)));
    let [first, second, third] = paths.each_ref().map(|path| path.display());
    let line = format!("salvage {first} {second} {third} -o");
    let report = runner.run_json(format!("{line} backup --latest-directories"), 0);
    assert_eq!(report["dependent_keys"], serde_json::json!([]));
    // Without the statement, only ambiguous keys can make the same records incomplete.
    let output = runner.create_command(format!("{line} unstated --json")).output().unwrap();
    let unstated: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let has_ambiguous_keys = !unstated["ambiguous_keys"].as_array().unwrap().is_empty();
    assert_eq!(output.status.code(), Some(has_ambiguous_keys.into()), "{unstated}");
    let mut intervals = unstated["intervals"].as_array().unwrap().iter();
    assert!(intervals.all(|interval| interval["defect"].is_null()), "{unstated}");
    assert_eq!(
        read_export(&runner, "--from-backup unstated"),
        read_export(&runner, "--from-backup backup")
    );
    check_restored_transfers(&runner, "backup", &acknowledged).await;
}

#[tokio::test]
async fn largest_request_record_of_a_part_is_restored() {
    let source = Runner::start(1).await;
    let create_value = |byte: u8, size| bytes::Bytes::from(vec![byte; size]);
    let send_transaction = async |runner: &Runner| {
        let client = connect_client(&runner.cluster, None).await;
        let mut transaction = client.transact().put("b", "").with_request_id("large");
        for byte in 1..=4 {
            let (value, condition) = (create_value(byte, MAX_VALUE_SIZE - 100), Condition::Always);
            let operation = Operation::Put { value, condition, returns_previous: true };
            transaction = transaction.push_operation("a", operation);
        }
        transaction.get("a").await.unwrap()
    };
    let client = connect_client(&source.cluster, None).await;
    client.put("a", create_value(0, MAX_VALUE_SIZE)).await.unwrap();
    let expected = send_transaction(&source).await;
    assert!(expected.get_size() > 5 * MAX_VALUE_SIZE - 1000);
    source.run_line("backup backup", 0);

    let target = Runner::start(1).await;
    target.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    assert!(send_transaction(&target).await == expected);
}

/// Runs a function once the restore has written all records, and before it ends.
struct LastRecordHook<F>(Once, F);

impl<F: Fn() + Sync> ProgressReporter for LastRecordHook<F> {
    fn report_progress(&self, activity: &'static str, done_count: u64, total_count: u64) {
        if activity == "restoring records" && done_count == total_count {
            self.0.call_once(&self.1);
        }
    }

    fn report_notice(&self, _: &str) {}
}

#[tokio::test]
async fn holds_and_deadlines_are_restored_and_expire_only_after_the_restore() {
    let source = Runner::start(1).await;
    source.run_line("put leg 10", 0);
    let measure_write = |line: &str| {
        let start_time = Instant::now();
        source.run_line(line, 0);
        start_time.elapsed()
    };
    let hold_delay = measure_write("hold create hold/long leg 1 --ttl 1h --request-id long");
    source.run_line("hold create hold/ended leg 1 --ttl 1h --request-id ended", 0);
    source.run_line("hold release hold/ended ended", 0);
    let max_delay = hold_delay.max(measure_write("put session/long x --ttl 1h"));
    source.run_line("hold create hold/short leg 3 --ttl 4s", 0);
    source.run_line("put session/short x --ttl 4s", 0);
    source.run_line("backup backup", 0);

    let target = Runner::start(1).await;
    target.run_line("range split i", 0);
    wait_until("the source's hold has expired", async || {
        source.run_line("get leg", 0).get_text() == "9"
    })
    .await;
    let hook = LastRecordHook(Once::new(), || {
        std::thread::sleep(Duration::from_secs(3));
        assert_eq!(target.run_line("get leg", 0).get_text(), "6");
        target.run_line("get session/short", 0);
        let status = target.run_json("cluster status", 1);
        assert_eq!(status["findings"][0]["kind"], "unfinished-restore", "{status}");
    });
    let admin = target.cluster.create_admin_client().unwrap();
    restore_backup(
        &admin,
        &open_backup(&source.get_path("backup")).await,
        Default::default(),
        &hook,
    )
    .await
    .unwrap();
    assert!(hook.0.is_completed());
    target.run_line("cluster status --wait 1m", 0);
    wait_until("the overdue keys have expired", async || {
        let records = read_export(&target, "--prefix session/");
        records.keys().eq(["session/long"]) && target.run_line("get leg", 0).get_text() == "9"
    })
    .await;
    let exports = [&target, &source].map(|runner| runner.run_line("export", 0));
    super::backup_chains::assert_backup_export(
        exports[0].get_text(),
        exports[1].get_text(),
        max_delay,
    );
    let line = "hold confirm hold/ended ended";
    assert_eq!(target.run_line(line, 1).stderr, source.run_line(line, 1).stderr);
    target.run_line("hold release hold/long long", 0);
    assert_eq!(target.run_line("get leg", 0).get_text(), "10");
}

#[tokio::test]
async fn export_shows_deadlines_and_holds_and_import_refuses_them() {
    let runner = Runner::start(1).await;
    runner.run_line("put leg 10", 0);
    runner.run_line("hold create hold leg 1 --ttl 1h", 0);
    runner.run_line("put session x --ttl 1h", 0);
    assert_eq!(runner.run_line("export --prefix leg", 0).get_text(), "key,value,encoding\nleg,9,");
    assert_eq!(read_export(&runner, "--start leg --end leg").len(), 0);
    for (name, line_number) in [("all.csv", 2), ("all.jsonl", 1)] {
        runner.run_line(format!("export --output {name}"), 0);
        let text = std::fs::read_to_string(runner.get_path(name)).unwrap();
        assert_eq!(["hold:", "expires:"].map(|kind| text.matches(kind).count()), [1, 1], "{text}");
        let expected = format!("line {line_number}: the record has epochkv_lifetime");
        runner.run_line(format!("import --dry-run {name}"), 2).assert_error_contains(&expected);
    }
}

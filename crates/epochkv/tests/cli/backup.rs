//! `backup` and `restore`.

use std::fs;

use epochkv_client::{Command, Condition, Operation, Request};

use super::runner::{Runner, create_counter_csv};
use crate::common;

#[tokio::test]
async fn restore_keeps_values_and_request_ids_and_reuses_no_version() {
    let source = Runner::start(5).await;
    source.write_file("capacity.csv", create_counter_csv(25_000));
    source.run_line("import capacity.csv", 0);
    let booking = source.run_json("reserve cap/000007 2 --request-id booking", 0);
    source.run_line("resolve cap/000008 cancelled", 1);
    source.run_line("del cap/000009", 0);
    let expected = source.run_line("export", 0).stdout;
    source.run_line("fault kill 1", 0);
    assert_eq!(source.run_json("backup backup --timeout 1m", 0)["key_count"], 24_999);
    source.run_line("backup backup", 2).assert_error_contains("not empty");
    source.run_line("restore backup", 3).assert_error_contains("the backup is of this cluster");
    let later_keys = ["cap/000007", "cap/000009", "created-later"];
    let later_versions =
        later_keys.map(|key| source.run_json(format!("put {key} 1"), 0)["version"].as_u64());

    let target = Runner::start(3).await;
    target.run_line("range split cap/000100 d", 0);
    target.run_line("range pin --all --protocol leaderless", 0);
    let restore = format!("restore {}", source.get_path("backup").display());
    target.run_line(&restore, 0);
    assert!(target.run_line("export", 0).stdout == expected);
    assert_eq!(target.run_json("reserve cap/000007 2 --request-id booking", 0), booking);
    assert_eq!(target.run_line("get cap/000007", 0).get_text(), "498");
    target
        .run_line("add cap/000008 1 --request-id cancelled", 1)
        .assert_error_contains("cancelled");
    for (key, later_version) in later_keys.into_iter().zip(later_versions) {
        assert!(target.run_json(format!("put {key} 2"), 0)["version"].as_u64() > later_version);
    }
    target.run_line("cluster verify", 0);
    target.run_line(&restore, 3).assert_error_contains("a restore needs a new, empty cluster");
}

#[tokio::test]
async fn restore_that_is_refused_after_its_first_records_has_status_4() {
    let source = Runner::start(1).await;
    source.write_file("capacity.csv", create_counter_csv(200_000));
    source.run_line("import capacity.csv", 0);
    source.run_line("backup backup", 0);

    let target = Runner::start_with_data_limit(50_000).await;
    let output = target.run_line(format!("restore {}", source.get_path("backup").display()), 4);
    output.assert_error_contains("max_data_bytes");
    assert_ne!(target.run_json("scan --limit 1", 0), serde_json::json!([]));
}

#[tokio::test]
async fn backup_during_splits_holds_every_key_once() {
    let runner = Runner::start(3).await;
    runner.write_file("capacity.csv", create_counter_csv(5_000));
    runner.run_line("import capacity.csv", 0);
    for round in 1..=5 {
        let keys: Vec<_> =
            (0..10).map(|index| format!("cap/{:06}", index * 500 + round * 50)).collect();
        let mut split = runner.create_command(format!("range split {}", keys.join(" ")));
        let split = std::thread::spawn(move || split.output().unwrap().status);
        assert_eq!(runner.run_json(format!("backup backup-{round}"), 0)["key_count"], 5_000);
        assert!(split.join().unwrap().success());
    }
}

#[tokio::test]
async fn damaged_or_unfinished_backup_is_rejected() {
    let runner = Runner::start(1).await;
    runner.run_line("put a 1", 0);
    runner.run_line("backup backup", 0);
    for name in ["backup/000001.range", "backup/manifest.json"] {
        runner.run_line("restore --dry-run backup", 0);
        let original = fs::read(runner.get_path(name)).unwrap();
        let mut damaged = original.clone();
        damaged[original.iter().rposition(|&byte| byte == b'1').unwrap()] = b'2';
        runner.write_file(name, damaged);
        runner.run_line("restore backup", 2).assert_error_contains("checksum");
        fs::remove_file(runner.get_path(name)).unwrap();
        runner.run_line("restore backup", 2).assert_error_contains(name);
        runner.write_file(name, original);
    }
}

#[tokio::test]
async fn restore_splits_a_prefix_with_large_request_records() {
    let source = Runner::start(1).await;
    source.write_file("capacity.csv", create_counter_csv(20_000));
    source.run_line("import capacity.csv", 0);
    let client = common::connect_client(&source.cluster, None).await;
    for index in 0..100 {
        // The second put leaves the large value only in its permanent request record.
        for (request_id, value_size) in [("first", 64 << 10), ("second", 1)] {
            let (value, condition) = (vec![0; value_size].into(), Condition::Always);
            let command = Command {
                key: format!("document/{index:03}").into(),
                request_id: request_id.into(),
                operation: Operation::Put { value, condition, returns_previous: true },
            };
            client.execute(Request::Write(command)).await.unwrap();
        }
    }
    source.run_line("backup backup", 0);

    let target = Runner::start(1).await;
    target.run_line(format!("restore {}", source.get_path("backup").display()), 0);
    let ranges = target.run_json("range list --prefix document/", 0);
    assert!(ranges.as_array().unwrap().len() >= 2, "expected at least 2 ranges: {ranges}");
}

//! `request-id remove`: its dry run, wrong clocks, and the answers afterwards.

use std::time::Duration;

use tempfile::TempDir;

use crate::cluster::{TestCluster, YEAR_S, create_request_id};

const ID_EXPIRED: i32 = 5;

#[tokio::test]
async fn dry_run_counts_the_ids_and_removes_none() {
    let cluster = TestCluster::start(3, &[]).await;
    cluster.run_successfully("range split old/m");
    let lines = ["old/a", "old/z", "other"].map(|key| format!("add {key} 1 --request-id booking"));
    let results = lines.each_ref().map(|line| cluster.run_successfully(line));
    let line = "request-id remove --prefix old/ --older-than 0s";
    let planned = cluster.run_successfully(&format!("{line} --dry-run"));
    assert_eq!(
        (&planned["selected_id_count"], &planned["permanent_id_count"]),
        (&2.into(), &3.into())
    );
    assert_eq!(lines.each_ref().map(|line| cluster.run_successfully(line)), results);

    let removed = cluster.run_successfully(line);
    assert_eq!(removed["selected_id_bytes"], planned["selected_id_bytes"]);
    assert_eq!(removed["permanent_id_count"], 1);
}

#[tokio::test]
async fn no_answer_denies_a_write_whose_id_was_removed_also_after_a_restore() {
    let (source, target) = (TestCluster::start(3, &[]).await, TestCluster::start(1, &[]).await);
    let long_lived = create_request_id(-5, 86_400);
    for request_id in ["booking", &long_lived] {
        source.run_successfully(&format!("add seats 1 --request-id {request_id}"));
    }
    source.run_successfully("request-id remove --prefix seat --older-than 0s");
    let directory = TempDir::new().unwrap();
    let backup_path = directory.path().join("backup");
    let backup = source.run_successfully(&format!("backup {}", backup_path.display()));
    assert_eq!(backup["request_count"], 0);
    target.run_successfully(&format!("restore {}", backup_path.display()));

    for cluster in [source, target] {
        assert_eq!(cluster.run_line("resolve seats booking").0, ID_EXPIRED);
        assert_eq!(
            cluster.run_line(&format!("add seats 1 --request-id {long_lived}")).0,
            ID_EXPIRED
        );
        assert_eq!(cluster.run_line("resolve other booking").1["status"], "cancelled");
        assert_eq!(cluster.run_successfully("get seats")["value"], "2");
    }
}

#[tokio::test]
async fn fast_clocks_remove_no_young_id_and_ids_from_the_future_are_removable() {
    let cluster = TestCluster::start(3, &[]).await;
    let result = cluster.run_successfully("add seats 1 --request-id booking-1");
    cluster.set_all_offsets(YEAR_S);
    tokio::time::sleep(Duration::from_millis(2_500)).await;
    cluster.run_successfully("request-id remove --all --older-than 30days");
    assert_eq!(cluster.run_successfully("add seats 1 --request-id booking-1"), result);

    cluster.run_successfully("add seats 1 --request-id booking-2");
    cluster.set_all_offsets(0);
    let removed = cluster.run_successfully("request-id remove --all --older-than 0s");
    assert_eq!(removed["permanent_id_count"], 0);
}

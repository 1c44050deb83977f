//! The recorded data directories and backups of whole clusters.

use serde_json::{Value, json};

use crate::clock_cluster::TestCluster;
use crate::common::wait_until;
use crate::recording::RecordedCluster;

pub const BOOKING: &str = "reserve cap/00007 2 --request-id booking";
pub const DELETED_KEY: &str = "cap/00009";
/// One counter in the range of each protocol.
pub const LOAD_KEYS: [&str; 3] = ["a-load", "cap/00100-load", "z-load"];

/// Returns the write `index` of a client.
pub fn format_load_line(client_index: usize, index: u64) -> String {
    let key = LOAD_KEYS[client_index % LOAD_KEYS.len()];
    format!("add {key} 1 --request-id load-{client_index}-{index}")
}

/// Returns what `cluster` answers about the data from before the load.
pub fn read_contents(cluster: &TestCluster) -> Value {
    let path = cluster.local.get_layout().get_directory().join("export.csv");
    let addition = cluster.run_line("add cap/00008 1 --request-id cancelled").1;
    assert_eq!(addition["status"], "cancelled");
    let booking = cluster.run_successfully(BOOKING);
    cluster.run_successfully(&format!("export -o {}", path.display()));
    let export = std::fs::read_to_string(path).unwrap();
    let rows = Vec::from_iter(export.lines().filter(|row| !row.contains("-load")));
    json!({"booking": booking, "rows": rows})
}

/// Checks that each acknowledged write has its record, and that a retry of those in flight leaves each applied once.
fn check_load(cluster: &RecordedCluster) {
    let mut expected_values = [0; LOAD_KEYS.len()];
    for (client_index, count) in
        cluster.notes["write_counts"].as_array().unwrap().iter().enumerate()
    {
        let count = count.as_u64().unwrap();
        let key_index = client_index % LOAD_KEYS.len();
        let line = format!("resolve {} load-{client_index}-{}", LOAD_KEYS[key_index], count - 1);
        assert_eq!(cluster.run_successfully(&line)["status"], "applied");
        cluster.run_successfully(&format_load_line(client_index, count));
        expected_values[key_index] += count + 1;
    }
    for (key, expected) in LOAD_KEYS.iter().zip(expected_values) {
        assert_eq!(cluster.run_successfully(&format!("get {key}"))["value"], expected.to_string());
    }
}

/// With `is_reboot` the markers are lost.
async fn check_data_directories(version: u8, name: &str, is_reboot: bool) {
    let cluster = RecordedCluster::load(version, name, &["max_log_bytes=262144"]).await;
    // The second start reads the records of both releases.
    for _ in 0..2 {
        cluster.local.kill_nodes(&cluster.nodes).await.unwrap();
        if is_reboot {
            cluster.local.remove_markers().await.unwrap();
        }
        cluster.restart_nodes(0).await;
        let expected_event = if is_reboot { "boot_unverified" } else { "boot_trusted" };
        for &node in &cluster.nodes {
            let counters = cluster.get_status(node).await.counters;
            assert!(counters.contains_key(expected_event), "node {node}: {counters:?}");
            assert!(!counters.contains_key("replica_lost"), "node {node}: {counters:?}");
        }
        assert_eq!(read_contents(&cluster), cluster.notes["contents"]);
        check_load(&cluster);
        cluster.run_successfully("cluster verify");
        cluster.wait_for_rise().await;
    }
    let result = cluster.run_successfully(&format!("put {DELETED_KEY} 1"));
    assert_eq!(result["version"], 3, "the tombstone has kept version 2");
}

async fn check_backup(version: u8, name: &str) {
    let source = RecordedCluster::load(version, name, &[]).await;
    let target = source.start_target(3).await;
    target.run_successfully(&source.format_restore_line("backup"));
    assert_eq!(read_contents(&target), source.notes["contents"]);
    target.run_successfully("cluster verify");
}

macro_rules! test_recording {
    ($module:ident, $version:expr, $name:expr) => {
        mod $module {
            #[tokio::test]
            async fn data_directories_open_whole_with_their_markers() {
                super::check_data_directories($version, $name, false).await;
            }

            #[tokio::test]
            async fn data_directories_open_whole_after_a_reboot() {
                super::check_data_directories($version, $name, true).await;
            }

            #[tokio::test]
            async fn backup_restores_whole() {
                super::check_backup($version, $name).await;
            }
        }
    };
}

test_recording!(format_1, 1, "under-load");
test_recording!(format_2, 2, "under-load");
test_recording!(format_3, 3, "under-load");
test_recording!(format_3_of_release_0_3_0, 3, "unfinished-upgrade");
test_recording!(format_4, 4, "under-load");
test_recording!(format_5, 5, "under-load");

/// Checks the 20,000 rows of `source`, and the result of its request ID with a lifetime.
fn check_large_contents(source: &RecordedCluster, cluster: &TestCluster, version: u8) {
    let contents = read_contents(cluster);
    assert_eq!(contents["rows"].as_array().unwrap().len(), 20_000, "format {version}");
    assert!(contents == source.notes["contents"], "the contents of format {version} differ");
    assert_eq!(cluster.run_successfully(source.get_note("booking")), source.notes["result"]);
    assert_eq!(cluster.run_successfully("get a-load")["value"], "1", "format {version}");
}

/// No peer can supply what the only node has misread.
#[tokio::test]
async fn large_data_directory_of_a_single_node_opens_whole() {
    for version in 1..=5 {
        let cluster = RecordedCluster::load(version, "large-single-node", &[]).await;
        // The second start reads the records of both releases.
        for _ in 0..2 {
            cluster.restart_nodes(0).await;
            let counters = cluster.get_status(cluster.nodes[0]).await.counters;
            assert!(counters.contains_key("boot_trusted"), "format {version}: {counters:?}");
            check_large_contents(&cluster, &cluster, version);
            cluster.wait_for_rise().await;
        }
        let result = cluster.run_successfully(&format!("put {DELETED_KEY} 1"));
        assert_eq!(result["version"], 3, "the tombstone has kept version 2");
        let log_path = cluster.local.get_layout().get_log_path(cluster.nodes[0]);
        let log = std::fs::read_to_string(log_path).unwrap();
        assert_eq!(log.contains("upgrade all of them"), version < 4, "{log}");
    }
}

#[tokio::test]
async fn large_backup_restores_whole() {
    for version in 1..=5 {
        let source = RecordedCluster::load(version, "large-single-node", &[]).await;
        let target = source.start_target(1).await;
        target.run_successfully(&source.format_restore_line("backup"));
        check_large_contents(&source, &target, version);
    }
}

/// Snapshots of the first release name no writer. They must not make an intact directory unverified.
#[tokio::test]
async fn bare_majority_with_snapshots_of_the_first_release_serves_after_the_upgrade() {
    let cluster = RecordedCluster::load(1, "under-load", &[]).await;
    cluster.local.start_nodes(&cluster.nodes[..3]).await.unwrap();
    let is_readable = async || cluster.run_line("get cap/00007").1["value"] == "498";
    wait_until("the upgraded nodes serve", is_readable).await;
}

/// Returns the ID of the last change of each key range.
pub async fn list_change_ids(cluster: &TestCluster) -> Vec<u64> {
    let epochs = cluster.local.create_admin_client().unwrap().list_ranges().await.unwrap();
    epochs.iter().map(|epoch| epoch.last_change_id).collect()
}

/// Only an epoch with a later change ID excludes a move that the configuration log has forgotten.
#[tokio::test]
async fn removal_after_a_migration_first_records_a_later_change_of_every_range() {
    let cluster = RecordedCluster::start(3, "abandoned-move", &[]).await;
    let earlier_ids: Vec<u64> = serde_json::from_value(cluster.notes.clone()).unwrap();
    cluster.run_successfully("cluster remove 6");
    let later_ids = list_change_ids(&cluster).await;
    assert!(later_ids.iter().min() > earlier_ids.iter().max(), "{earlier_ids:?}, {later_ids:?}");
    cluster.local.wipe_nodes(&cluster.nodes[5..]).await.unwrap();
    cluster.run_successfully("cluster verify");
    assert_eq!(cluster.run_successfully("get seats")["value"], "7");
}

const MAX_DATA_BYTES: u64 = 800_000;

/// The first release did not count request records, which after an import are several times as large as the data.
async fn load_imported_cluster() -> RecordedCluster {
    RecordedCluster::load(1, "import", &[&format!("max_data_bytes={MAX_DATA_BYTES}")]).await
}

async fn has_exempt_records(cluster: &RecordedCluster) -> bool {
    let status = cluster.get_status(cluster.nodes[0]).await;
    (MAX_DATA_BYTES..status.max_data_bytes).contains(&status.data_bytes)
}

#[tokio::test]
async fn request_records_of_an_import_stop_no_write_after_restarts_and_a_rebuild() {
    let cluster = load_imported_cluster().await;
    for round in 0..4 {
        if round == 2 {
            cluster.local.wipe_nodes(&cluster.nodes[..1]).await.unwrap();
        }
        cluster.restart_nodes(0).await;
        cluster.wait_for_rise().await;
        assert!(has_exempt_records(&cluster).await, "round {round}");
        cluster.run_successfully(&format!("put new-{round} 1"));
    }
    cluster.run_successfully("cluster verify");
}

#[tokio::test]
async fn node_that_is_emptied_during_the_upgrade_is_not_full() {
    let cluster = load_imported_cluster().await;
    cluster.local.wipe_nodes(&cluster.nodes[..1]).await.unwrap();
    // The version cannot rise without the last node.
    cluster.local.start_nodes(&cluster.nodes[..4]).await.unwrap();
    wait_until("the emptied node has its replica", async || has_exempt_records(&cluster).await)
        .await;
    wait_until("the nodes accept a put", async || cluster.run_line("put new-0 1").0 == 0).await;
    cluster.restart_nodes(0).await;
    cluster.run_successfully("put new-1 1");
}

/// Those releases have counted their request records. The nodes are full, because an exemption ends otherwise.
#[tokio::test]
async fn migration_from_a_later_format_exempts_no_request_record() {
    for version in [2, 3] {
        let cluster = RecordedCluster::load(version, "under-load", &["max_data_bytes=1000"]).await;
        cluster.restart_with_offset(cluster.offset_s).await;
        assert_eq!(cluster.get_status(cluster.nodes[0]).await.max_data_bytes, 1000);
    }
}

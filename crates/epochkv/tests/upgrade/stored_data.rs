//! Data directories and backups that the earlier releases wrote.

use crate::common;
use crate::releases::Release::{self, Current};
use crate::releases::{has_version, wait_for_rise};
use crate::scenario::TestCluster;

const BOOKING: &str = "reserve cap/00007 2 --request-id booking --json";
const DELETED_KEY: &str = "cap/00009";

/// Defines a test of the function `$name` for each earlier release.
macro_rules! test_each_release {
    ($name:ident) => {
        mod $name {
            #[tokio::test]
            async fn first_release() {
                super::$name(super::Release::First).await;
            }

            #[tokio::test]
            async fn second_release() {
                super::$name(super::Release::Second).await;
            }

            #[tokio::test]
            async fn previous_release() {
                super::$name(super::Release::Previous).await;
            }
        }
    };
}

/// What a cluster answers about the data of [`write_data`].
#[derive(Debug, PartialEq, Eq)]
struct Contents {
    export: String,
    /// The stored result of a request, which a repetition must not execute again.
    booking: String,
    is_cancelled: bool,
}

async fn import_rows(release: Release, cluster: &TestCluster) {
    let rows: String = (0..20_000).map(|index| format!("cap/{index:05},500\n")).collect();
    let path = cluster.get_layout().get_directory().join("capacity.csv");
    std::fs::write(path, format!("key,value\n{rows}")).unwrap();
    release.run_line(cluster, "import capacity.csv").await;
}

/// Starts a cluster of `release` whose data is partly in snapshots and partly in the log.
async fn write_data(release: Release, node_count: u32) -> (TestCluster, Contents) {
    let cluster = release.start_cluster(node_count, &["max_log_bytes=262144"]).await;
    import_rows(release, &cluster).await;
    release.run_line(&cluster, "range split cap/00008 cap/15000").await;
    for node in cluster.list_nodes() {
        let has_checkpoint = async || cluster.get_event_count(node, "checkpoint").await > 0;
        common::wait_until("the node has written snapshots", has_checkpoint).await;
    }
    release.run_line(&cluster, BOOKING).await;
    release.run_line(&cluster, &format!("del {DELETED_KEY}")).await;
    release.try_line(&cluster, "resolve cap/00008 cancelled").await;
    let contents = read_contents(release, &cluster).await;
    assert!(contents.export.lines().count() == 20_000 && contents.is_cancelled);
    (cluster, contents)
}

async fn read_contents(release: Release, cluster: &TestCluster) -> Contents {
    let addition = release.try_line(cluster, "add cap/00008 1 --request-id cancelled").await;
    Contents {
        booking: release.run_line(cluster, BOOKING).await,
        is_cancelled: String::from_utf8_lossy(&addition.stderr).contains("cancelled"),
        export: release.run_line(cluster, "export").await,
    }
}

async fn check_contents(cluster: &TestCluster, expected: &Contents) {
    let actual = read_contents(Current, cluster).await;
    assert!(actual == *expected, "{} differs, or the export does", actual.booking);
    cluster.verify_replicas().await;
}

/// Kills every node, and starts it with the current release. With `is_reboot` the markers are lost.
async fn check_data_directories(release: Release, node_count: u32, is_reboot: bool) {
    let (cluster, expected) = write_data(release, node_count).await;
    let nodes = cluster.list_nodes();
    // The second start reads the records of both releases.
    for _ in 0..2 {
        cluster.kill_nodes(&nodes).await.unwrap();
        if is_reboot {
            cluster.remove_markers().await.unwrap();
        }
        Current.start_nodes(&cluster, &nodes).await;
        let expected_event = if is_reboot { "boot_unverified" } else { "boot_trusted" };
        for &node in &nodes {
            assert_eq!(cluster.get_event_count(node, expected_event).await, 1, "node {node}");
        }
        check_contents(&cluster, &expected).await;
        wait_for_rise(&cluster, &nodes).await;
    }
    let result = Current.run_line(&cluster, &format!("put {DELETED_KEY} 1 --json")).await;
    let result: serde_json::Value = serde_json::from_str(&result).unwrap();
    assert_eq!(result["version"], 3, "the tombstone has kept version 2");
}

test_each_release!(data_directory_of_a_single_node_opens_whole);
async fn data_directory_of_a_single_node_opens_whole(release: Release) {
    check_data_directories(release, 1, false).await;
}

test_each_release!(data_directories_open_whole_with_their_markers);
async fn data_directories_open_whole_with_their_markers(release: Release) {
    check_data_directories(release, 3, false).await;
}

test_each_release!(data_directories_open_whole_after_a_reboot);
async fn data_directories_open_whole_after_a_reboot(release: Release) {
    check_data_directories(release, 3, true).await;
}

test_each_release!(backup_restores_whole);
async fn backup_restores_whole(release: Release) {
    let (source, expected) = write_data(release, 3).await;
    release.run_line(&source, "backup backup").await;
    let target = Current.start_cluster(3, &[]).await;
    let path = source.get_layout().get_directory().join("backup");
    Current.run_line(&target, &format!("restore {}", path.display())).await;
    check_contents(&target, &expected).await;
}

/// Starts a node of the second release, which applies the ID `booking` on the key `a` and removes it without a trace.
async fn write_and_remove_id() -> TestCluster {
    let cluster = Release::Second.start_cluster(1, &[]).await;
    Release::Second.run_line(&cluster, "put a 1 --request-id booking").await;
    Release::Second.run_line(&cluster, "request-id remove --all --older-than 0s").await;
    cluster
}

/// Returns whether `resolve` of `request_id` on the key `a` gives `expected_status`.
async fn has_resolved_status(
    cluster: &TestCluster,
    request_id: &str,
    expected_status: &str,
) -> bool {
    let output = Current.try_line(cluster, &format!("resolve a {request_id} --json")).await;
    String::from_utf8_lossy(&output.stdout).contains(expected_status)
}

#[tokio::test]
async fn id_that_the_second_release_removed_is_not_cancelled_after_an_upgrade() {
    let cluster = write_and_remove_id().await;
    let nodes = cluster.list_nodes();
    cluster.terminate_nodes(&nodes).await.unwrap();
    Current.start_nodes(&cluster, &nodes).await;
    common::wait_until("the range has the trace of the removal", async || {
        has_resolved_status(&cluster, &format!("unused-{}", rand::random::<u64>()), "id_expired")
            .await
    })
    .await;
    assert!(has_resolved_status(&cluster, "booking", "id_expired").await);
    Current.run_line(&cluster, "put a 2 --request-id next-booking").await;
}

/// An expected failure: a node of the second release answers without a trace of its removal.
#[tokio::test]
#[should_panic(expected = "the applied write is cancelled")]
async fn id_that_the_second_release_removed_is_not_cancelled_by_that_release() {
    let cluster = write_and_remove_id().await;
    let output = Release::Second.try_line(&cluster, "resolve a booking --json").await;
    let is_cancelled = String::from_utf8_lossy(&output.stdout).contains("cancelled");
    assert!(!is_cancelled, "the applied write is cancelled");
}

/// An expected failure: the trace of a removal under version 3 hides the earlier removal, which has none.
#[tokio::test]
#[should_panic(expected = "the applied write is cancelled")]
async fn id_that_the_second_release_removed_is_not_cancelled_after_another_removal() {
    let cluster = write_and_remove_id().await;
    let nodes = cluster.list_nodes();
    for release in [Release::Previous, Current] {
        cluster.terminate_nodes(&nodes).await.unwrap();
        release.start_nodes(&cluster, &nodes).await;
        let version = release.get_supported_version();
        let has_risen = async || has_version(&cluster, &nodes, version).await;
        common::wait_until("the cluster version has risen", has_risen).await;
        if matches!(release, Release::Previous) {
            release.run_line(&cluster, "put b 1 --request-id later-booking").await;
            release.run_line(&cluster, "request-id remove --prefix b --older-than 0s").await;
        }
    }
    let is_cancelled = has_resolved_status(&cluster, "booking", "cancelled").await;
    assert!(!is_cancelled, "the applied write is cancelled");
}

#[tokio::test]
async fn id_that_the_second_release_removed_is_not_cancelled_after_a_restore() {
    let (source, target) = (write_and_remove_id().await, Current.start_cluster(1, &[]).await);
    Release::Second.run_line(&source, "backup backup").await;
    let path = source.get_layout().get_directory().join("backup");
    Current.run_line(&target, &format!("restore {}", path.display())).await;
    assert!(has_resolved_status(&target, "booking", "id_expired").await);
    Current.run_line(&target, "put a 2 --request-id next-booking").await;
}

/// The salvage precedes the trace that the range gets at version 4.
#[tokio::test]
async fn id_that_the_second_release_removed_is_not_cancelled_after_a_salvage() {
    let (source, target) = (write_and_remove_id().await, Current.start_cluster(1, &[]).await);
    let nodes = source.list_nodes();
    source.terminate_nodes(&nodes).await.unwrap();
    let layout = source.get_layout();
    let line =
        format!("salvage --output salvaged {}", layout.get_data_directory(nodes[0]).display());
    Current.run_line(&source, &line).await;
    let path = layout.get_directory().join("salvaged");
    Current.run_line(&target, &format!("restore {}", path.display())).await;
    assert!(has_resolved_status(&target, "booking", "id_expired").await);
}

/// That release's manifest has no field for the removed IDs.
#[tokio::test]
async fn backup_that_would_lack_the_removed_ids_is_refused() {
    let cluster = Current.start_cluster(1, &[]).await;
    Current.run_line(&cluster, "put a 1 --request-id booking").await;
    Release::Second.run_line(&cluster, "backup before").await;
    Current.run_line(&cluster, "request-id remove --all --older-than 0s").await;
    let output = Release::Second.try_line(&cluster, "backup after").await;
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("would lack"), "{stderr}");
}

/// That release's removal has no exemptions.
#[tokio::test]
async fn removal_by_the_previous_command_line_is_refused() {
    let cluster = Current.start_cluster(1, &[]).await;
    Current.run_line(&cluster, "put a 1 --request-id booking").await;
    let line = "request-id remove --all --older-than 0s";
    let output = Release::Previous.try_line(&cluster, line).await;
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("upgrade the command line"), "{stderr}");
}

/// Stops all three nodes and upgrades two, so that the cluster version cannot rise. Waits until the key `a` is readable.
async fn upgrade_two_nodes(cluster: &TestCluster) {
    let nodes = cluster.list_nodes();
    cluster.terminate_nodes(&nodes).await.unwrap();
    cluster.set_binary(&Current.get_binary()).await.unwrap();
    cluster.start_nodes(&nodes[..2]).await.unwrap();
    let is_readable = async || Current.try_line(cluster, "get a").await.status.success();
    crate::common::wait_until("the upgraded nodes serve", is_readable).await;
}

/// Snapshots of the first release name no writer. They must not make an intact directory unverified.
#[tokio::test]
async fn bare_majority_with_snapshots_of_the_first_release_serves_after_the_upgrade() {
    let (cluster, _) = write_data(Release::First, 3).await;
    Release::First.run_line(&cluster, "put a 1").await;
    upgrade_two_nodes(&cluster).await;
}

#[tokio::test]
async fn removal_by_the_previous_command_line_is_refused_before_the_rise() {
    let cluster = Release::Previous.start_cluster(3, &[]).await;
    Release::Previous.run_line(&cluster, "put a 1 --request-id booking").await;
    upgrade_two_nodes(&cluster).await;
    crate::common::wait_until("a node refuses the removal", async || {
        let line = "request-id remove --all --older-than 0s";
        let output = Release::Previous.try_line(&cluster, line).await;
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("upgrade the command line")
    })
    .await;
}

#[tokio::test]
async fn id_that_the_second_release_removed_is_not_cancelled_before_the_rise() {
    let cluster = Release::Second.start_cluster(3, &[]).await;
    Release::Second.run_line(&cluster, "put a 1 --request-id booking").await;
    Release::Second.run_line(&cluster, "request-id remove --all --older-than 0s").await;
    upgrade_two_nodes(&cluster).await;
    let output = Current.try_line(&cluster, "resolve a booking --json --timeout 1s").await;
    assert!(!String::from_utf8_lossy(&output.stdout).contains("cancelled"), "{output:?}");
    Current.start_nodes(&cluster, &cluster.list_nodes()[2..]).await;
    let has_expired = async || has_resolved_status(&cluster, "booking", "id_expired").await;
    crate::common::wait_until("the range has the trace of the removal", has_expired).await;
}

/// An earlier release's backup does not say which records have expired, so no earlier ID without one may execute.
#[tokio::test]
async fn backup_of_the_previous_release_expires_the_earlier_ids_that_it_lacks() {
    let (source, target) =
        (Release::Previous.start_cluster(1, &[]).await, Current.start_cluster(1, &[]).await);
    let create_line = |offset_s| {
        format!(
            "add a 1 --json --request-id {}",
            crate::clock_cluster::create_request_id(offset_s, 86_400)
        )
    };
    let (recorded, unrecorded) = (create_line(-60), create_line(-60));
    let result = Release::Previous.run_line(&source, &recorded).await;
    Release::Previous.run_line(&source, "backup backup").await;
    let path = source.get_layout().get_directory().join("backup");
    Current.run_line(&target, &format!("restore {}", path.display())).await;
    assert_eq!(Current.run_line(&target, &recorded).await, result);
    let output = Current.try_line(&target, &unrecorded).await;
    assert!(String::from_utf8_lossy(&output.stdout).contains("id_expired"), "{output:?}");
    Current.run_line(&target, &create_line(0)).await;
}

/// An operator has replaced one node of the first release while the others ran, which this release does not support.
#[tokio::test]
async fn rolling_restart_of_the_first_release_loses_nothing() {
    let (cluster, _) = write_data(Release::First, 3).await;
    let nodes = cluster.list_nodes();
    cluster.terminate_nodes(&nodes[..1]).await.unwrap();
    cluster.set_binary(&Current.get_binary()).await.unwrap();
    cluster.start_nodes(&nodes[..1]).await.unwrap();
    let log = std::fs::read_to_string(cluster.get_layout().get_log_path(nodes[0])).unwrap();
    assert!(log.contains("upgrade all of them"), "{log}");
    let endpoint = cluster.load_cluster_file().unwrap().nodes[1].grpc.clone();
    Release::First.run_line(&cluster, &format!("put later 1 --endpoints {endpoint}")).await;

    cluster.terminate_nodes(&nodes[1..]).await.unwrap();
    Current.start_nodes(&cluster, &nodes[1..]).await;
    assert_eq!(Current.run_line(&cluster, "get later").await.trim_end(), "1");
    assert_eq!(Current.run_line(&cluster, "export").await.lines().count(), 20_001);
    cluster.verify_replicas().await;
}

/// The first release did not count request records, which after an import are several times as large as the data.
#[tokio::test]
async fn request_records_of_an_import_stop_no_write_after_the_upgrade() {
    const MAX_DATA_BYTES: u64 = 800_000;
    let setting = format!("max_data_bytes={MAX_DATA_BYTES}");
    let cluster = Release::First.start_cluster(3, &[&setting]).await;
    import_rows(Release::First, &cluster).await;
    let nodes = cluster.list_nodes();
    for round in 0..2 {
        cluster.terminate_nodes(&nodes).await.unwrap();
        Current.start_nodes(&cluster, &nodes).await;
        wait_for_rise(&cluster, &nodes).await;
        let status = cluster.get_node(nodes[0]).get_status().await.unwrap();
        assert!(status.data_bytes > MAX_DATA_BYTES, "data_bytes {}", status.data_bytes);
        Current.run_line(&cluster, &format!("put new-{round} 1")).await;
        Current.run_line(&cluster, "cluster status --wait 1m").await;
    }
}

#[tokio::test]
async fn request_records_of_an_import_stop_no_write_after_a_restart_at_version_2() {
    let cluster = Release::First.start_cluster(3, &["max_data_bytes=800000"]).await;
    import_rows(Release::First, &cluster).await;
    let nodes = cluster.list_nodes();
    cluster.terminate_nodes(&nodes).await.unwrap();
    cluster.set_binary(&Current.get_binary()).await.unwrap();
    // The version cannot rise without the last node.
    cluster.start_nodes(&nodes[..2]).await.unwrap();
    common::wait_until("two upgraded nodes accept a put", async || {
        Current.try_line(&cluster, "put new-0 1").await.status.success()
    })
    .await;
    cluster.kill_nodes(&nodes[..2]).await.unwrap();
    Current.start_nodes(&cluster, &nodes).await;
    Current.run_line(&cluster, "put new-1 1").await;
    Current.run_line(&cluster, "cluster status --wait 1m").await;
}

#[tokio::test]
async fn request_records_of_an_import_stop_no_write_after_a_rebuild() {
    let cluster = Release::First.start_cluster(3, &["max_data_bytes=800000"]).await;
    import_rows(Release::First, &cluster).await;
    let nodes = cluster.list_nodes();
    cluster.terminate_nodes(&nodes).await.unwrap();
    Current.start_nodes(&cluster, &nodes).await;
    wait_for_rise(&cluster, &nodes).await;
    for round in 0..2 {
        cluster.terminate_nodes(&nodes[..1]).await.unwrap();
        if round == 0 {
            cluster.wipe_nodes(&nodes[..1]).await.unwrap();
        }
        cluster.restart_nodes(&nodes[..1]).await;
        cluster.verify_replicas().await;
        Current.run_line(&cluster, &format!("put new-{round} 1")).await;
        let status = cluster.get_node(nodes[0]).get_status().await.unwrap();
        assert!((800_000..status.max_data_bytes).contains(&status.data_bytes), "{status:?}");
    }
}

/// Upgrades four of five nodes of the first release, of which the first is emptied, and waits until that has its replica.
async fn rebuild_node_at_version_2() -> TestCluster {
    let cluster = Release::First.start_cluster(5, &["max_data_bytes=800000"]).await;
    import_rows(Release::First, &cluster).await;
    let nodes = cluster.list_nodes();
    cluster.terminate_nodes(&nodes).await.unwrap();
    cluster.wipe_nodes(&nodes[..1]).await.unwrap();
    cluster.set_binary(&Current.get_binary()).await.unwrap();
    // The version cannot rise without the last node.
    cluster.start_nodes(&nodes[..4]).await.unwrap();
    common::wait_until("the emptied node has its replica", async || {
        let status = cluster.get_node(nodes[0]).get_status().await;
        status.is_ok_and(|status| status.data_bytes > 800_000)
    })
    .await;
    cluster
}

/// An expected failure: no message below cluster version 4 tells the node that its request records are exempt.
#[tokio::test]
#[should_panic(expected = "the emptied node is full")]
async fn node_that_is_rebuilt_at_version_2_is_not_full_before_the_rise() {
    let cluster = rebuild_node_at_version_2().await;
    let status = cluster.get_node(cluster.list_nodes()[0]).get_status().await.unwrap();
    assert!(status.data_bytes < status.max_data_bytes, "the emptied node is full");
}

#[tokio::test]
async fn request_records_of_an_import_stop_no_write_after_a_rebuild_at_version_2() {
    let cluster = rebuild_node_at_version_2().await;
    let nodes = cluster.list_nodes();
    cluster.start_nodes(&nodes[4..]).await.unwrap();
    wait_for_rise(&cluster, &nodes).await;
    common::wait_until("the emptied node is below its limit", async || {
        let status = cluster.get_node(nodes[0]).get_status().await.unwrap();
        status.data_bytes < status.max_data_bytes
    })
    .await;
}

/// Makes each segment in `directory` end at its last frame, as a cut at a frame boundary does.
fn remove_unused_space(directory: &std::path::Path) {
    for entry in std::fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "segment") {
            let content = std::fs::read(&path).unwrap();
            let size = content.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
            std::fs::write(&path, &content[..size.next_multiple_of(4096)]).unwrap();
        }
    }
}

/// An open bug. After large frames, an earlier release leaves no zeros behind its last frame. This test removes the zeros
/// instead, because their presence after such frames depends on timing.
#[tokio::test]
#[should_panic(expected = "may have lost its end")]
async fn salvage_accepts_a_bare_majority_whose_segments_end_at_their_last_frames() {
    let cluster = Release::Previous.start_cluster(3, &[]).await;
    Release::Previous.run_line(&cluster, "put a 1").await;
    let nodes = cluster.list_nodes();
    cluster.terminate_nodes(&nodes).await.unwrap();
    let [first, second] = [0, 1].map(|index| cluster.get_layout().get_data_directory(nodes[index]));
    remove_unused_space(&first);
    let line = format!("salvage {} {} -o salvaged", first.display(), second.display());
    Current.run_line(&cluster, &line).await;
}

#[tokio::test]
async fn salvage_doubts_four_directories_of_which_two_may_be_truncated() {
    let cluster = Release::Previous.start_cluster(5, &[]).await;
    Release::Previous.run_line(&cluster, "put a 1").await;
    let nodes = cluster.list_nodes();
    cluster.kill_nodes(&nodes).await.unwrap();
    let directories =
        [1, 2, 3, 4].map(|index| cluster.get_layout().get_data_directory(nodes[index]));
    directories[..2].iter().for_each(|directory| remove_unused_space(directory));
    let paths = directories.map(|directory| directory.display().to_string()).join(" ");
    let output = Current.try_line(&cluster, &format!("salvage {paths} -o salvaged")).await;
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.code() == Some(1) && text.contains("may have lost its end"), "{text}");
}

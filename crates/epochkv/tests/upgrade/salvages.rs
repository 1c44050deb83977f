//! Salvages of the directories of earlier releases.

use crate::clock_cluster::create_request_id;
use crate::recording::RecordedCluster;
use crate::removed_ids::check_removed_ids;
use crate::stored_data::read_contents;

/// Release 0.2.0 has applied a logged retry to the remnant of a snapshot without request records, and recorded no loss.
/// Returns the counter after a salvage, a restore and another retry.
async fn salvage_earlier_remnant(name: &str) -> serde_json::Value {
    let source = RecordedCluster::load(3, name, &[]).await;
    let (status, report) = source.run_line(&source.format_salvage_line(&source.nodes));
    assert_eq!(status, 1, "{report}");
    let target = source.start_target(1).await;
    target.run_successfully(&(source.format_restore_line("salvaged") + " --accept-data-loss"));
    target.run_successfully("add generated 1");
    let request_id = create_request_id(source.offset_s, 600);
    target.run_successfully(&format!("add own 1 --request-id {request_id}"));
    assert_eq!(target.run_line("resolve counter permanent-booking").1["status"], "id_expired");
    target.run_line(source.get_note("booking"));
    target.run_successfully("get counter")["value"].take()
}

#[tokio::test]
async fn remnant_of_release_0_2_0_does_not_hide_lost_request_records() {
    assert_eq!(salvage_earlier_remnant("remnant").await, "2");
}

#[tokio::test]
async fn remnant_of_release_0_2_0_has_no_retry_after_a_checkpoint() {
    assert_eq!(salvage_earlier_remnant("remnant-and-checkpoint").await, "2");
}

/// Each old log may have lost its last frame, and with it the only vote of these directories for a write.
#[tokio::test]
async fn salvage_of_old_logs_needs_the_directories_of_all_members() {
    for version in 1..=3 {
        let source = RecordedCluster::load(version, "under-load", &[]).await;
        let line = source.format_salvage_line(&source.nodes[1..]) + " --latest-directories";
        let (status, report) = source.run_line(&line);
        assert!(status == 1 && report.to_string().contains("may have lost its end"), "{report}");
        std::fs::remove_dir_all(source.get_path("salvaged")).unwrap();
        source.run_successfully(&source.format_salvage_line(&source.nodes));
        let target = source.start_target(1).await;
        target.run_successfully(&source.format_restore_line("salvaged"));
        assert_eq!(read_contents(&target), source.notes["contents"]);
    }
}

/// Salvages a cluster whose removal has no trace yet, and returns the line that restores the result.
async fn salvage_removal() -> (RecordedCluster, String) {
    let source = RecordedCluster::load(2, "removal", &[]).await;
    source.run_successfully(&source.format_salvage_line(&source.nodes));
    let restore = source.format_restore_line("salvaged");
    (source, restore)
}

/// A Redis client does not repeat a refused command, as the command line does.
#[tokio::test]
async fn removed_id_is_expired_at_the_first_attempt_after_the_restore_of_a_salvage() {
    let (source, restore) = salvage_removal().await;
    let target = source.start_target(1).await;
    target.run_successfully(&restore);
    assert_eq!(target.run_line(source.get_note("booking")).1["status"], "id_expired");
    let admin = target.local.create_admin_client().unwrap();
    let counters = admin.get_endpoints()[0].get_status().await.unwrap().counters;
    assert_eq!(counters.get("request_before_removal_trace"), None);
    check_removed_ids(&source, &target).await;
}

/// An expected failure: after a downtime of over 120 s, the target sets no cutoff before `clock_settling_ms` have passed.
#[tokio::test]
#[should_panic(expected = "the retry is refused")]
async fn removed_id_is_expired_after_the_restore_of_a_salvage_into_a_target_that_was_down() {
    let (source, restore) = salvage_removal().await;
    let target = source.start_target(1).await;
    target.restart_with_offset(source.offset_s + 86_400).await;
    target.run_successfully(&restore);
    let output = target.run_line(&format!("{} --timeout 1s", source.get_note("booking"))).1;
    assert_eq!(output["status"], "id_expired", "the retry is refused: {output}");
}

//! Expected failures: guards that need information which the previous release's command line does not provide.

use std::process::{Command, Stdio};

use crate::common::wait_until;
use crate::releases::Release::{Current, Previous};

#[tokio::test]
#[should_panic(expected = "the write reaches the original")]
async fn previous_command_line_of_a_copy_does_not_write_to_the_original() {
    let original = Current.start_cluster(3, &[]).await;
    let copy = Current.start_cluster(3, &[]).await;
    let nodes = original.list_nodes();
    original.terminate_nodes(&nodes).await.unwrap();
    Current.run_line(&copy, "fault wipe 1 2 3").await;
    copy.remove_markers().await.unwrap();
    let [source, target] =
        [&original, &copy].map(|cluster| cluster.load_cluster_file().unwrap().nodes.remove(0));
    let status = Command::new("cp").arg("-rT").args([&source.data_dir, &target.data_dir]).status();
    assert!(status.unwrap().success());
    original.restart_nodes(&nodes).await;
    // Without a majority, the copy's directory keeps the original's addresses.
    Current.run_line(&copy, "fault start 1").await;

    Previous.try_line(&copy, &format!("put a 1 --endpoints {} --timeout 1m", target.grpc)).await;
    let output = Current.try_line(&original, "get a").await;
    assert!(!output.status.success(), "the write reaches the original");
}

#[tokio::test]
#[should_panic(expected = "the deleted key exists again")]
async fn rerun_of_a_previous_import_without_a_checkpoint_undoes_no_delete() {
    let cluster = Current.start_cluster(1, &[]).await;
    let layout = cluster.get_layout();
    let rows: String = (0..20_000).map(|index| format!("{index:05},1\n")).collect();
    std::fs::write(layout.get_directory().join("a.csv"), format!("key,value\n{rows}")).unwrap();
    let mut command = Command::new(Previous.get_binary());
    command.env_clear().env("EPOCHKV_CLUSTER", layout.get_cluster_path());
    command.current_dir(layout.get_directory()).args(["import", "a.csv", "--max-rate", "10"]);
    let mut import = command.stderr(Stdio::null()).spawn().unwrap();
    let has_first_key = async || Current.try_line(&cluster, "get 00000").await.status.success();
    wait_until("the first record is imported", has_first_key).await;
    import.kill().unwrap();
    import.wait().unwrap();
    // On a slow machine, the first checkpoint can precede the signal.
    let checkpoint_path = layout.get_directory().join("a.csv.progress");
    if checkpoint_path.exists() {
        std::fs::remove_file(checkpoint_path).unwrap();
    }

    Current.run_line(&cluster, "del 00000").await;
    Current.try_line(&cluster, "import a.csv").await;
    assert!(!has_first_key().await, "the deleted key exists again");
}

//! The stall of dependency order after a reboot of all members, and the command that ends it.

use std::process::Output;

use epochkv_client::{Command, WriteStatus};
use epochkv_consensus::{DiskTrust, NodeId};

use super::markers::{DirectorySnapshot, check_value, list_files, start_with_value, write_value};
use crate::common;
use crate::scenario::load::create_put;
use crate::scenario::recorder::Recorder;
use crate::scenario::{NODES, Protocol, TestCluster};

const KEY: &str = "key";
const UNACKNOWLEDGED_VALUES: [&str; 2] = ["value of the first pair", "value of the second pair"];

/// Returns whether a segment of `node` contains `value`. The status shows a vote before the log thread has written it.
fn has_logged_value(cluster: &TestCluster, node: NodeId, value: &str) -> bool {
    list_files(&cluster.get_layout().get_data_directory(node))
        .iter()
        .filter(|path| path.extension().is_some_and(|extension| extension == "segment"))
        .filter_map(|path| std::fs::read(path).ok())
        .any(|segment| segment.windows(value.len()).any(|window| window == value.as_bytes()))
}

/// Leaves two writes of one key with two votes each, reboots all nodes, and stops node 5 once the range has stalled.
async fn start_stalled_cluster() -> (TestCluster, [Command; 2]) {
    let cluster = TestCluster::start(common::create_options(5)).await;
    cluster.pin_protocol(Protocol::Dependency).await;
    common::connect_client(&cluster, None).await.put(KEY, "acknowledged").await.unwrap();
    common::wait_until_ready(&cluster).await;
    let (first_pair, second_pair) = (&NODES[..2], &NODES[2..4]);
    cluster.pause_nodes(&NODES[4..]).await.unwrap();
    cluster.isolate_nodes(first_pair).await.unwrap();
    let commands = UNACKNOWLEDGED_VALUES.map(|value| create_put(KEY, value));
    let write = async |pair: &[_], index: usize| {
        cluster.connect_node(pair[0]).write(&Recorder::new(), &commands[index]).await
    };
    let has_vote = async |node, index: usize| {
        cluster.find_replica(node).await.unwrap().backlog_count > 0
            && has_logged_value(&cluster, node, UNACKNOWLEDGED_VALUES[index])
    };
    tokio::select! {
        results = futures::future::join(write(first_pair, 0), write(second_pair, 1)) => {
            panic!("the writes have ended with {results:?} before they had two votes each")
        }
        () = common::wait_until("both writes have two votes", async || {
            // An origin sends its proposal before it has logged its own vote.
            let votes = NODES[..4].iter().enumerate().map(|(index, &id)| has_vote(id, index / 2));
            !futures::future::join_all(votes).await.contains(&false)
        }) => {}
    }
    cluster.kill_nodes(&NODES).await.unwrap();
    cluster.remove_markers().await.unwrap();
    cluster.heal_network().await.unwrap();
    cluster.start_nodes(&NODES).await.unwrap();
    common::wait_until("a sealer finds the reports undecidable", async || {
        let counts = NODES.map(|id| cluster.get_event_count(id, "closing_undecidable"));
        futures::future::join_all(counts).await.iter().any(|&count| count > 0)
    })
    .await;
    wait_for_listing(&cluster, "1, 2, 3, 4, 5").await;
    cluster.kill_nodes(&NODES[4..]).await.unwrap();
    (cluster, commands)
}

pub fn run_cluster_command(cluster: &TestCluster, arguments: &[&str]) -> (Option<i32>, String) {
    let mut command = common::create_client_command(cluster);
    let Output { status, stdout, stderr } =
        command.arg("cluster").args(arguments).output().unwrap();
    (status.code(), String::from_utf8([stdout, stderr].concat()).unwrap())
}

/// Waits until `confirm-disks` lists exactly `nodes`, and returns the ID of that listing.
pub async fn wait_for_listing(cluster: &TestCluster, nodes: &str) -> String {
    let mut output = String::new();
    common::wait_until("confirm-disks lists the nodes", async || {
        output = run_cluster_command(cluster, &["confirm-disks"]).1;
        output.contains(&format!("node {nodes} are unverified"))
    })
    .await;
    output.split_whitespace().skip_while(|&word| word != "--listing").nth(1).unwrap().to_owned()
}

pub fn send_statement(
    cluster: &TestCluster,
    listing: &str,
    statement: &str,
) -> (Option<i32>, String) {
    run_cluster_command(cluster, &["confirm-disks", "--listing", listing, statement])
}

/// Asserts that `statement` is refused because it leaves no majority, and sends it again with the option for that.
pub fn reject_despite_lost_majority(
    cluster: &TestCluster,
    listing: &str,
    statement: &str,
) -> (Option<i32>, String) {
    let (code, output) = send_statement(cluster, listing, statement);
    assert!(code == Some(3) && output.contains("without a majority of usable disks"), "{output}");
    run_cluster_command(
        cluster,
        &["confirm-disks", "--listing", listing, statement, "--accept-lost-majority"],
    )
}

/// Starts all nodes, and states that none of `unverified_nodes`, which must be the listed ones, was restored.
pub async fn start_and_confirm_nodes(cluster: &TestCluster, unverified_nodes: &str) {
    cluster.start_nodes(&NODES).await.unwrap();
    let listing = wait_for_listing(cluster, unverified_nodes).await;
    let (code, output) = send_statement(cluster, &listing, "--none-restored");
    assert_eq!(code, Some(0), "{output}");
}

async fn get_trust(cluster: &TestCluster, node: NodeId) -> DiskTrust {
    cluster.find_replica(node).await.unwrap().trust
}

/// Asserts that the range serves without node 5, and that node 5 then agrees.
///
/// The disks are confirmed one at a time. A ballot in between has a trusted report of one origin only, and carries the
/// other origin's write. The unordered `commands` can never both be carried.
async fn check_recovery(cluster: &TestCluster, commands: &[Command; 2]) {
    let client = common::connect_client(cluster, None).await;
    let result = client.get(KEY).await.unwrap();
    let resolve =
        async |index: usize| client.resolve(KEY, commands[index].request_id.clone()).await.unwrap();
    let (first, second) = (resolve(0).await, resolve(1).await);
    let (expected_value, expected_version) = match (first.status, second.status) {
        (WriteStatus::Cancelled, WriteStatus::Cancelled) => ("acknowledged", 1),
        (WriteStatus::Applied, WriteStatus::Cancelled) => (UNACKNOWLEDGED_VALUES[0], 2),
        (WriteStatus::Cancelled, WriteStatus::Applied) => (UNACKNOWLEDGED_VALUES[1], 2),
        statuses => panic!("the unordered writes have the statuses {statuses:?}"),
    };
    assert_eq!((result.value, result.version), (Some(expected_value.into()), expected_version));
    for write in [first, second].into_iter().filter(|write| write.status == WriteStatus::Applied) {
        assert_eq!(write.previous_value, Some("acknowledged".into()));
    }
    cluster.restart_nodes(&NODES).await;
    cluster.verify_replicas().await;
}

#[tokio::test]
async fn confirmed_disks_end_an_ambiguous_closing() {
    let (cluster, commands) = start_stalled_cluster().await;
    let (_, output) = run_cluster_command(&cluster, &["status"]);
    assert!(output.contains("cluster confirm-disks"), "{output}");
    let (code, output) = run_cluster_command(&cluster, &["confirm-disks"]);
    assert!(code == Some(3) && output.contains("node 1, 2, 3, 4 are unverified"), "{output}");
    assert_eq!(cluster.find_replica(NODES[0]).await.unwrap().trust, DiskTrust::Unverified);
    let listing = wait_for_listing(&cluster, "1, 2, 3, 4").await;
    let (code, output) = send_statement(&cluster, &listing, "--none-restored");
    assert_eq!(code, Some(0), "{output}");
    check_recovery(&cluster, &commands).await;
}

#[tokio::test]
async fn disk_that_is_named_as_restored_does_not_count() {
    let (cluster, commands) = start_stalled_cluster().await;
    let listing = wait_for_listing(&cluster, "1, 2, 3, 4").await;
    let (code, output) = send_statement(&cluster, &listing, "--restored=2");
    assert_eq!(code, Some(0), "{output}");
    common::wait_until("node 2 answers as unusable", async || {
        cluster.get_event_count(NODES[1], "answered_as_unusable").await > 0
    })
    .await;
    check_recovery(&cluster, &commands).await;
}

/// Stops all nodes after a write that only nodes 3, 4 and 5 hold, and removes the markers. Returns the data directory
/// of node 3 and the markers from before that write, but from the boot of node 3 that voted for it.
async fn stop_after_write_on_three_nodes() -> (TestCluster, [DirectorySnapshot; 2]) {
    let cluster = start_with_value("old").await;
    common::wait_until_ready(&cluster).await;
    cluster.pause_nodes(&NODES[2..3]).await.unwrap();
    let data = DirectorySnapshot::from_data(&cluster, NODES[2]);
    let markers = DirectorySnapshot::from_markers(&cluster);
    cluster.kill_nodes(&NODES[..2]).await.unwrap();
    cluster.resume_nodes(&NODES[2..3]).await.unwrap();
    write_value(&cluster, "new").await;
    cluster.kill_nodes(&NODES[2..]).await.unwrap();
    cluster.remove_markers().await.unwrap();
    (cluster, [data, markers])
}

#[tokio::test]
async fn restored_node_is_rejected_although_its_marker_was_restored_too() {
    let (cluster, [data, markers]) = stop_after_write_on_three_nodes().await;
    cluster.start_nodes(&NODES[..2]).await.unwrap();
    data.restore_files();
    markers.restore_files();
    cluster.start_nodes(&NODES[2..3]).await.unwrap();
    let listing = wait_for_listing(&cluster, "1, 2").await;

    let (code, output) = send_statement(&cluster, &listing, "--restored=3,4");
    assert!(code == Some(3) && output.contains("node 4 cannot be rejected"), "{output}");
    assert_eq!(get_trust(&cluster, NODES[0]).await, DiskTrust::Unverified);
    assert_eq!(get_trust(&cluster, NODES[2]).await, DiskTrust::Trusted);

    let (code, output) = send_statement(&cluster, &listing, "--restored=3");
    assert_eq!(code, Some(0), "{output}");
    assert_eq!(get_trust(&cluster, NODES[2]).await, DiskTrust::Unusable);
    start_and_confirm_nodes(&cluster, "4, 5").await;
    check_value(&cluster, "new").await;
}

#[tokio::test]
async fn node_that_restarts_after_the_listing_is_not_confirmed() {
    let (cluster, _) = stop_after_write_on_three_nodes().await;
    cluster.start_nodes(&NODES[..3]).await.unwrap();
    let listing = wait_for_listing(&cluster, "1, 2, 3").await;
    cluster.kill_nodes(&NODES[2..3]).await.unwrap();
    cluster.start_nodes(&NODES[2..3]).await.unwrap();
    let later_listing = wait_for_listing(&cluster, "1, 2, 3").await;
    let (code, output) = send_statement(&cluster, &listing, "--none-restored");
    assert!(code == Some(3) && output.contains("differ from those of --listing"), "{output}");
    let (code, output) = run_cluster_command(&cluster, &["confirm-disks", "--none-restored"]);
    assert!(code == Some(3) && output.contains("--listing is required"), "{output}");
    assert_eq!(get_trust(&cluster, NODES[0]).await, DiskTrust::Unverified);

    let (code, output) = send_statement(&cluster, &later_listing, "--none-restored");
    assert_eq!(code, Some(0), "{output}");
    let result = common::connect_client(&cluster, None).await.get(KEY).await.unwrap();
    assert_eq!(result.value, Some("new".into()));
}

#[tokio::test]
async fn rebooted_majority_with_emptied_peers_serves_only_after_a_confirmation() {
    let cluster = start_with_value("acknowledged").await;
    cluster.kill_nodes(&NODES).await.unwrap();
    cluster.remove_markers().await.unwrap();
    cluster.wipe_nodes(&NODES[3..]).await.unwrap();
    cluster.start_nodes(&NODES).await.unwrap();
    common::wait_until("a sealer of the configuration log awaits a confirmation", async || {
        let counts = NODES.map(|node| cluster.get_event_count(node, "closing_awaits_confirmation"));
        futures::future::join_all(counts).await.iter().any(|&count| count > 0)
    })
    .await;
    common::wait_until("the status reports the unverified disks", async || {
        run_cluster_command(&cluster, &["status"]).1.contains("unverified-disks")
    })
    .await;
    let listing = wait_for_listing(&cluster, "1, 2, 3").await;
    let (code, output) = send_statement(&cluster, &listing, "--none-restored");
    assert_eq!(code, Some(0), "{output}");
    check_value(&cluster, "acknowledged").await;
}

/// Reboots nodes 1, 2 and 3 with intact disks, and keeps nodes 4 and 5 down. Also returns the ID of the listing.
async fn start_rebooted_majority() -> (TestCluster, String) {
    let cluster = start_with_value("acknowledged").await;
    common::wait_until_ready(&cluster).await;
    cluster.kill_nodes(&NODES).await.unwrap();
    cluster.remove_markers().await.unwrap();
    cluster.start_nodes(&NODES[..3]).await.unwrap();
    let listing = wait_for_listing(&cluster, "1, 2, 3").await;
    (cluster, listing)
}

#[tokio::test]
async fn running_node_with_an_unverified_disk_is_not_declared_lost() {
    let (cluster, listing) = start_rebooted_majority().await;
    let (code, output) = run_cluster_command(&cluster, &["declare-lost", "2"]);
    assert!(code == Some(3) && output.contains("node 2 is running"), "{output}");

    let (code, output) = send_statement(&cluster, &listing, "--none-restored");
    assert_eq!(code, Some(0), "{output}");
    let result = common::connect_client(&cluster, None).await.get(KEY).await.unwrap();
    assert_eq!(result.value, Some("acknowledged".into()));
}

#[tokio::test]
async fn rejection_that_leaves_no_usable_majority_is_refused_without_an_effect() {
    let (cluster, listing) = start_rebooted_majority().await;
    let (code, output) = send_statement(&cluster, &listing, "--restored=2");
    assert!(code == Some(3) && output.contains("has since been rebuilt"), "{output}");
    assert_eq!(get_trust(&cluster, NODES[1]).await, DiskTrust::Unverified);

    let (code, output) = send_statement(&cluster, &listing, "--none-restored");
    assert_eq!(code, Some(0), "{output}");
    let result = common::connect_client(&cluster, None).await.get(KEY).await.unwrap();
    assert_eq!(result.value, Some("acknowledged".into()));
}

/// After a refusal, the start of nodes 4 and 5 would close the epoch without a write that only nodes 1, 2 and 3 had.
#[tokio::test]
async fn restored_majority_is_rejected_although_it_is_unverified() {
    let (cluster, listing) = start_rebooted_majority().await;
    let (code, output) = send_statement(&cluster, &listing, "--restored=1,2,3");
    assert_eq!(code, Some(0), "{output}");
    for &node in &NODES[..3] {
        assert_eq!(get_trust(&cluster, node).await, DiskTrust::Unusable);
    }
}

#[tokio::test]
async fn only_a_node_that_has_not_voted_since_its_start_is_to_be_emptied() {
    let (cluster, _) = start_rebooted_majority().await;
    cluster.kill_nodes(&NODES[1..2]).await.unwrap();
    let output = run_cluster_command(&cluster, &["confirm-disks", "--restored=3"]).1;
    assert!(output.contains("Stop node 3, and empty"), "{output}");
    cluster.restart_nodes(&[NODES[1], NODES[3], NODES[4]]).await;
    let (code, output) = run_cluster_command(&cluster, &["confirm-disks", "--restored=3"]);
    assert!(code == Some(3) && !output.contains("and empty"), "{output}");
}

#[tokio::test]
async fn disk_is_not_rejected_while_no_node_is_listed() {
    let (cluster, listing) = start_rebooted_majority().await;
    // No confirmation gives two of five members a majority, so no node is listed.
    cluster.kill_nodes(&NODES[1..2]).await.unwrap();
    for (code, output) in [
        send_statement(&cluster, &listing, "--restored=3"),
        run_cluster_command(&cluster, &["confirm-disks", "--restored=3"]),
    ] {
        assert!(code == Some(3) && output.contains("needs a current --listing"), "{output}");
    }
    let (code, output) = send_statement(&cluster, &listing, "--none-restored");
    assert!(code == Some(0) && output.contains("no range waits"), "{output}");
    assert_eq!(get_trust(&cluster, NODES[2]).await, DiskTrust::Unverified);
}

#[tokio::test]
async fn status_prints_the_command_that_confirms_a_reboot_beside_two_stopped_nodes() {
    let cluster = start_with_value("acknowledged").await;
    common::wait_until_ready(&cluster).await;
    cluster.kill_nodes(&NODES[3..]).await.unwrap();
    cluster.terminate_nodes(&NODES[2..3]).await.unwrap();
    cluster.remove_node_markers(&NODES[2..3]);
    cluster.start_nodes(&NODES[2..3]).await.unwrap();
    wait_for_listing(&cluster, "3").await;

    let (_, output) = run_cluster_command(&cluster, &["status"]);
    let line = output.lines().find_map(|line| line.strip_prefix("  None was:   epochkv "));
    let arguments = shlex::split(line.expect(&output)).unwrap();
    // This command has no EPOCHKV_CLUSTER, so it depends on the printed connection options.
    let confirmation = common::create_command().args(arguments).output().unwrap();
    assert!(confirmation.status.success(), "{confirmation:?}");
    let result = common::connect_client(&cluster, None).await.get(KEY).await.unwrap();
    assert_eq!(result.value, Some("acknowledged".into()));
}

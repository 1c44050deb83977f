//! Votes and switches that are interrupted.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

#[test]
fn voter_recovers_after_dropping_the_messages_that_preceded_its_opening() {
    for pause_ms in (START_MS..START_MS + 600).step_by(100) {
        let script = [
            send_command(START_MS, 1, ConfigCommand::Verify),
            inject_fault(pause_ms, &[5], NodeFault::DiskStall, 600),
            send_puts(pause_ms + 500, &[1, 2, 3, 4], 2_500),
        ];
        let mut scenario = create_idle_scenario(PinnedProtocol::Dependency, &script);
        scenario.settings.max_link_buffer_bytes = 8_000;
        assert_passes(scenario);
    }
}

#[test]
fn unnamed_member_that_restarts_after_accepting_a_closing_still_helps_to_close() {
    for cut_ms in (8_300..8_600).step_by(7) {
        let script = [
            inject_fault(START_MS, &[1], NodeFault::Kill, 6_000),
            create_script(START_MS, Action::DeclareLost(NodeId(3))),
            create_script(8_300, Action::DeclareLost(NodeId(2))),
            cut_links(cut_ms, &[1], &[4, 5], 200),
            cut_links(cut_ms, &[4, 5], &[1], 200),
            inject_fault(cut_ms + 100, &[1], NodeFault::Kill, 100),
        ];
        assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    }
}

#[test]
fn unnamed_member_that_opens_an_epoch_first_is_named_in_the_next() {
    // Node 1 is nearest to everyone, so it learns each closing before the others. It returns around a verification.
    for return_ms in (4_500..6_500).step_by(30) {
        let script = [
            inject_fault(START_MS, &[1], NodeFault::Wipe, return_ms - START_MS),
            send_command(5_000, 2, ConfigCommand::Verify),
        ];
        let mut scenario = create_idle_scenario(PinnedProtocol::Dependency, &script);
        scenario.delays_us = std::array::from_fn(|sender| {
            std::array::from_fn(|receiver| match (sender, receiver) {
                (_, 0) => 2_000,
                (0, _) => 60_000,
                _ => 150_000,
            })
        });
        assert_passes(scenario);
    }
}

#[test]
fn epoch_closes_again_when_the_only_holder_of_its_successor_is_lost() {
    for cut_ms in (START_MS..START_MS + 700).step_by(7) {
        for node in 1..=3 {
            let others: Vec<_> = (1..=3).filter(|&other| other != node).collect();
            let script = [
                send_command(START_MS, 1, ConfigCommand::Verify),
                inject_fault(cut_ms, &others, NodeFault::Kill, 6_000),
                create_script(cut_ms + 6_150, Action::DeclareLost(NodeId(node))),
            ];
            let (machine_regions, initial_node_count) = (vec![0, 1, 2], 3);
            assert_passes(Scenario {
                replica_count: 3,
                machine_regions,
                initial_node_count,
                ..create_idle_scenario(LEADER, &script)
            });
        }
    }
}

/// The only replica moves to a node that loses power during the sync of the closing. If that node has reported its
/// epoch to the configuration log meanwhile, the previous member deletes the only copy of the closing.
#[test]
fn epoch_is_recorded_only_after_its_closing_is_synced() {
    // The placement decides which node is the target, and the stall must begin after its copy.
    for (drained, target) in (2..=4).flat_map(|drained| (1..=4).map(move |node| (drained, node))) {
        for stalled_at_ms in (3_400..4_000).step_by(40) {
            let script = [
                drain_node(3_000, drained),
                inject_fault(stalled_at_ms, &[target], NodeFault::DiskStall, 950),
                inject_fault(stalled_at_ms + 900, &[target], NodeFault::PowerLoss, 15_000),
            ];
            assert_passes(Scenario {
                replica_count: 1,
                machine_regions: vec![0, 1, 2, 3],
                initial_node_count: 4,
                initial_split_count: 6,
                delays_us: [[50_000; 5]; 5],
                ..create_idle_scenario(LEADER, &script)
            });
        }
    }
}

#[test]
fn proposal_that_its_leader_has_not_logged_is_no_vote() {
    // The first write occupies the leader's log thread, so the kill loses the second one.
    let script = [
        cut_links(3_000, &[1, 2, 3], &[4, 5], 400),
        inject_fault(3_000, &[1], NodeFault::DiskStall, 400),
        send_puts(3_010, &[1], 1),
        send_puts(3_100, &[2], 2),
        inject_fault(3_300, &[1], NodeFault::Kill, 200),
        inject_fault(3_300, &[2, 3], NodeFault::Kill, 6_000),
        send_reads(8_000..8_100, 4),
    ];
    assert_passes(create_idle_scenario(pin_leader_to_node_1(), &script));
}

/// The leader gets the progress of node 5 late, so the closing of its cutover has a base below the followers' collected
/// prefix. Nodes 1 and 3 are rolled back to that base, and can fetch the last write from nobody. After the reboots, the
/// others need their answers.
#[test]
fn rolled_back_member_takes_a_copy_when_the_others_have_collected_what_it_fetches() {
    let (followers, mut detection_count) = ([2, 3, 4, 5], 0);
    for cut_ms in (5_100..5_400).step_by(20) {
        let script = [
            send_puts(START_MS, &[1], 8),
            [1, 3].map(|node| create_script(4_000, Action::Backup(NodeId(node)))).concat(),
            create_script(4_000, Action::DelayLink(NodeId(5), NodeId(1), 450_000)),
            send_puts(5_000, &[1], 8),
            send_command(5_000, 1, ConfigCommand::Verify),
            cut_links(cut_ms, &followers, &[1, 2, 3, 4, 5], 1_000),
            inject_fault(5_800, &[1, 2, 3, 4, 5], NodeFault::PowerLoss, 1_000),
            create_script(5_900, Action::DelayLink(NodeId(5), NodeId(1), 0)),
            inject_fault(5_900, &[1], NodeFault::Rollback, 1_000),
            inject_fault(5_900, &[3], NodeFault::Rollback, 1_000),
        ];
        let counters = assert_passes(create_idle_scenario(pin_leader_to_node_1(), &script));
        detection_count += counters.get_count("fetch_below_collected");
    }
    assert_ne!(detection_count, 0);
}

//! Splits that members miss or lose.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_simulator::{Action, Counters, NodeFault, Scenario};

use super::scripts::*;

#[test]
fn once_emptied_members_that_miss_a_split_help_to_close_its_parts() {
    let split = create_split("key-00");
    let script = [
        inject_fault(START_MS, &[4, 5], NodeFault::Wipe, 100),
        inject_fault(8_000, &[4, 5], NodeFault::Kill, 8_000),
        send_command(12_000, 1, split),
        create_script(15_000, Action::DeclareLost(NodeId(1))),
    ];
    assert_eq!(assert_passes(create_idle_scenario(LEADER, &script)).get_count("sim_node_lost"), 1);
}

#[test]
fn emptied_node_whose_peers_route_to_a_split_range_becomes_ready() {
    // After the first split, nodes 6 to 10 gossip only among themselves, so their directory lacks the second one.
    let script = [
        send_command(START_MS, 2, create_split("key-06")),
        send_command(12_000, 2, create_split("key-03")),
        inject_fault(12_050, &[6], NodeFault::Wipe, 50),
    ];
    assert_passes(create_ten_node_scenario(&script));
}

#[test]
fn replica_of_a_split_range_is_deleted_without_gossip_from_the_configuration_log() {
    // After the first split, nodes 6 to 10 gossip only among themselves. Nodes 6 and 7 miss the second one, and always
    // reach each other, so only their replicas without a majority make them poll the directory.
    let script = [
        send_command(START_MS, 2, create_split("key-06")),
        cut_links(11_000, &[6, 7], &[8, 9, 10], 35_000),
        cut_links(11_000, &[8, 9, 10], &[6, 7], 35_000),
        send_command(15_000, 2, create_split("key-03")),
    ];
    assert_passes(create_ten_node_scenario(&script));
}

#[test]
fn voter_that_missed_the_split_of_its_range_is_deleted() {
    // The partition lasts until the others have dropped their frames to node 1, so it never receives the seal.
    let others = [2, 3, 4, 5];
    let split = create_split("key-00");
    let script = [
        cut_links(START_MS, &others, &[1], 35_000),
        cut_links(START_MS, &[1], &others, 35_000),
        send_command(8_000, 2, split),
    ];
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert_ne!(counters.get_count("replica_removed"), 0);
}

#[test]
fn coordinator_that_misses_a_split_helps_holders_with_an_emptied_disk_to_close_its_parts() {
    // Nodes 2, 3 and 4 hold the parts. They are a majority, but need the answer of node 1, which holds their parent.
    // Node 1 is slow when they announce the parts to it, so it starts no catch-up then.
    for kill_ms in (5_150..5_250).step_by(5) {
        let script = [
            create_script(1_000, Action::DeclareLost(NodeId(5))),
            send_command(5_000, 2, create_split("key-00")),
            inject_fault(kill_ms, &[1], NodeFault::PowerLoss, 8_000),
            inject_fault(kill_ms + 250, &[3], NodeFault::Wipe, 300),
            inject_fault(kill_ms + 8_005, &[1], NodeFault::DiskStall, 1_500),
        ];
        assert_passes(create_idle_scenario(pin_leader_to_node_1(), &script));
    }
}

/// Nodes 6 to 10 hold the keys, up to their limit. Node 6 is down from `kill_ms` to 18 s, and so misses a split that stays
/// unrecorded until 24 s. The parent and the parts together would exceed its bound.
fn miss_split_of_full_range(kill_ms: u64, rest: Script) -> Counters {
    assert_passes(create_missed_split_scenario("key-00", kill_ms, rest))
}

fn create_missed_split_scenario(split_keys: &'static str, kill_ms: u64, rest: Script) -> Scenario {
    let keys = "a b c d e f g h i j k l m n o p q r s t u v w x".split(' ');
    let puts = keys.zip((1_000..).step_by(350));
    let script = [
        puts.flat_map(|(key, time_ms)| send_put(time_ms, 7, key, 100_000)).collect(),
        inject_fault(kill_ms, &[6], NodeFault::Kill, 18_000 - kill_ms),
        cut_links(16_000, &[6, 7, 8, 9, 10], &[1, 2, 3, 4, 5], 8_000),
        send_command(
            16_000,
            2,
            ConfigCommand::Split {
                keys: split_keys.split(' ').map(Into::into).collect(),
                reason: "test".into(),
            },
        ),
        send_reads(25_000..25_020, 7),
        rest,
    ];
    let mut scenario = Scenario { has_follow_up_reads: false, ..create_ten_node_scenario(&script) };
    (scenario.settings.max_data_bytes, scenario.settings.max_pending_bytes) = (2_500_000, 128_000);
    scenario
}

#[test]
fn node_that_missed_a_split_copies_the_parts_after_the_removal_of_the_parent() {
    for put_ms in [15_300, 15_800] {
        let counters = miss_split_of_full_range(14_000, send_put(put_ms, 7, "key-00", 1));
        assert_ne!(counters.get_count("split_closing_requested"), 0, "put_ms {put_ms}");
        assert_ne!(counters.get_count("copy_awaits_parent_removal"), 0, "put_ms {put_ms}");
    }
}

/// Node 6 misses a split of nodes 6 to 10 that stays unrecorded. Node 10 stops, and node 9 reaches neither 7 nor 8, so
/// three named members run, but every connected majority includes node 6.
#[test]
fn node_that_missed_a_split_copies_the_parts_if_their_running_members_are_not_connected() {
    let script = [
        inject_fault(14_000, &[6], NodeFault::Kill, 11_000),
        send_put(15_300, 7, "key-00", 1),
        cut_links(16_000, &[6, 7, 8, 9, 10], &[1, 2, 3, 4, 5], 40_000),
        send_command(16_000, 2, create_split("key-00")),
        inject_fault(24_000, &[10], NodeFault::Kill, 32_000),
        cut_links(24_000, &[7, 8], &[9], 32_000),
        cut_links(24_000, &[9], &[7, 8], 32_000),
        send_put(40_000, 8, "key-00", 1),
    ];
    let scenario = Scenario { duration_us: 60_000_000, ..create_ten_node_scenario(&script) };
    assert_last_request_is_answered(scenario);
}

/// Only two other members run, so the parts cannot wait.
#[test]
fn node_that_missed_a_switch_and_a_split_removes_the_parent_with_its_first_copy_of_a_part() {
    let counters =
        miss_split_of_full_range(10_000, inject_fault(17_000, &[9, 10], NodeFault::Kill, 5_000));
    assert_ne!(counters.get_count("outdated_ancestor_removed"), 0);
}

/// Node 6 holds the parent's last epoch, and lacks a write of it.
#[test]
fn node_that_cannot_execute_a_split_removes_the_parent_with_its_last_copy_of_a_part() {
    let rest =
        [send_put(15_300, 7, "key-00", 1), inject_fault(17_000, &[9, 10], NodeFault::Kill, 5_000)];
    let counters = miss_split_of_full_range(14_000, rest.concat());
    assert_ne!(counters.get_count("replaced_ancestor_removed"), 0);
}

/// Only node 1 executes the split. Nodes 2, 4 and 5 copy its empty part, and split that again. Nodes 3, 4 and 5 must then
/// choose the first closing again for the large part, which no running node holds.
#[test]
fn split_is_chosen_again_after_one_part_has_a_later_route() {
    let puts = ["x", "y", "z"].into_iter().zip([3_000, 3_500, 4_000]);
    let script = [
        inject_fault(START_MS, &[4, 5], NodeFault::Kill, 7_000),
        puts.flat_map(|(key, time_ms)| send_put(time_ms, 1, key, 800_000)).collect(),
        send_command(5_000, 1, create_split("key-00")),
        cut_links(5_280, &[2, 3], &[2, 3], 1_000),
        inject_fault(5_315, &[2], NodeFault::Kill, 25_000),
        inject_fault(5_315, &[3], NodeFault::Kill, 40_000),
        // This restart drops the log of the closed epoch.
        inject_fault(7_000, &[1], NodeFault::Kill, 100),
        inject_fault(22_000, &[1], NodeFault::Kill, 200_000),
        inject_fault(23_000, &[4, 5], NodeFault::Kill, 100),
        send_command(38_000, 4, create_split("a")),
        inject_fault(44_000, &[2], NodeFault::Kill, 180_000),
        send_reads(200_000..200_020, 3),
    ];
    let mut scenario = Scenario {
        delays_us: [[20_000; 5]; 5],
        duration_us: 350_000_000,
        ..create_idle_scenario(pin_leader_to_node_1(), &script)
    };
    scenario.settings.transfer_bytes_per_s = 60_000;
    let counters = assert_last_request_is_answered(scenario);
    assert_eq!(counters.get_count("sim_cause_split"), 4);
    assert_ne!(counters.get_count("closing_adopted"), 0);
}

/// An expected failure. Node 6 holds the parent's last epoch, lacks a write of it, and is needed for a majority of the parts.
#[test]
#[should_panic(expected = "node 6: data_bytes")]
fn node_that_cannot_execute_a_split_stays_within_its_bound_while_it_copies_the_parts() {
    let rest =
        [send_put(15_300, 7, "key-00", 1), inject_fault(17_000, &[9, 10], NodeFault::Kill, 5_000)];
    let mut scenario = create_missed_split_scenario("c e g i k m o q s u w", 14_000, rest.concat());
    scenario.settings.transfer_bytes_per_s = 600_000;
    assert_passes(scenario);
}

/// Node 5 removes the parent for the directory before the leader's closing arrives. The parts name it, and none of their
/// epochs lasts as long as the grace period of an opening.
#[test]
fn named_member_that_missed_a_split_copies_the_parts_between_frequent_switches() {
    let protocol = PinnedProtocol::MultiPaxos { leader_region: Some("region-1".into()) };
    let count_removals = |cut_ms| {
        let times_ms = (6_200..15_000).step_by(1_000);
        let script = [
            send_command(5_000, 1, create_split("key-00")),
            cut_links(cut_ms, &[2], &[5], 400),
            times_ms.flat_map(|time_ms| send_command(time_ms, 1, ConfigCommand::Verify)).collect(),
            create_script(
                14_900,
                Action::CheckStatus(NodeId(5), |status| status.voting_replica_count == 3),
            ),
        ];
        assert_passes(create_idle_scenario(protocol.clone(), &script)).get_count("replica_removed")
    };
    assert_ne!((5_160..5_320).step_by(20).map(count_removals).sum::<u64>(), 0);
}

//! Where replicas end up. Run with `--nocapture` to print the moves and the imbalance of each scenario.

use std::collections::BTreeMap;

use epochkv_consensus::{NodeId, RangeId};
use epochkv_control::*;
use proptest::prelude::*;

use super::cluster::*;

fn print_figures(label: &str, cluster: &Cluster) {
    let (imbalance, peer_count) = (cluster.get_imbalance(), cluster.get_max_peer_count());
    println!(
        "{label}: moved {}, imbalance {imbalance:.2}, peers {peer_count}",
        cluster.moved_count
    );
}

fn report_unreachable(node: u32) -> ConfigCommand {
    ConfigCommand::ReportUnreachable { range: RangeId(1), node: NodeId(node) }
}

#[test]
fn presplit_takes_one_wave_of_moves_and_spreads_every_prefix() {
    let mut cluster = Cluster::new(&[9; 5], 5, 1);
    assert_eq!(cluster.execute_and_settle(make_split(1..900)), 2);
    print_figures("900 ranges on 45 nodes", &cluster);
    assert_eq!(cluster.get_member_regions().len(), 1, "every range has the same region order");
    assert_eq!(cluster.get_max_peer_count(), 4);
    assert!(cluster.get_imbalance() < 1.02);
    for window in cluster.get_ranges().windows(90) {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        window
            .iter()
            .flat_map(|epoch| &epoch.members)
            .for_each(|member| *counts.entry(member.node).or_default() += 1);
        assert_eq!(counts.len(), 45);
        assert!(counts.values().all(|count| (9..=11).contains(count)), "{counts:?}");
    }
}

#[test]
fn presplit_of_a_large_cluster_bounds_the_replicas_per_node_and_the_links() {
    let mut cluster = Cluster::new(&[200; 5], 5, 1);
    let entry_count = cluster.execute_and_settle(make_split(1..20_000));
    print_figures("20,000 ranges on 1,000 nodes", &cluster);
    println!("entries {entry_count}, peak replica count {}", cluster.peak_replica_count);
    cluster.assert_valid_placement();
    assert_eq!(cluster.get_summary().range_count, 20_000);
    assert!(entry_count <= 30, "entry_count {entry_count}");
    assert!(cluster.peak_replica_count < 500, "peak_replica_count {}", cluster.peak_replica_count);
    assert!(cluster.get_imbalance() < 1.1);
    assert_eq!(cluster.get_max_peer_count(), 4);
    let link_count = cluster.move_links.len();
    assert!(link_count < 100_000, "link_count {link_count}");
}

#[test]
fn node_has_one_copyset_only_where_disjoint_copysets_cover_all_nodes() {
    let shapes: [(&[usize], u8, usize); 4] =
        [(&[2; 5], 5, 4), (&[6; 5], 3, 2), (&[15], 5, 4), (&[9, 9, 9, 9, 10], 5, 8)];
    for (region_sizes, replica_count, expected_peer_count) in shapes {
        let cluster = Cluster::new(region_sizes, replica_count, 900);
        let peer_count = cluster.get_max_peer_count();
        assert!(
            (expected_peer_count..2 * expected_peer_count).contains(&peer_count),
            "{region_sizes:?}: {peer_count}"
        );
        assert!(cluster.get_imbalance() < 1.15, "{region_sizes:?}");
    }
}

#[test]
fn cluster_of_version_2_keeps_its_copysets_when_the_version_rises() {
    let genesis = Genesis { cluster_version: ClusterVersion::V2, ..make_genesis(&[9; 5], 5) };
    let mut cluster = Cluster::from_genesis(&genesis, 900);
    cluster.execute_and_settle(ConfigCommand::RaiseClusterVersion(ClusterVersion::V3));
    assert_eq!((cluster.get_max_peer_count(), cluster.moved_count), (8, 0));
}

#[test]
fn node_that_stood_in_for_another_region_keeps_replicas_after_the_replacement() {
    let mut cluster = Cluster::new(&[1; 5], 5, 24);
    cluster.execute_and_settle(ConfigCommand::AddNode(make_node(6, 0)));
    cluster.execute_and_settle(ConfigCommand::SetNodeState {
        node: NodeId(4),
        state: NodeState::Lost,
    });
    cluster.execute_and_settle(ConfigCommand::AddNode(make_node(7, 3)));
    cluster.assert_valid_placement();
    assert!(cluster.get_replica_count(1).abs_diff(cluster.get_replica_count(6)) <= 3);
}

#[test]
fn any_cluster_shape_is_spread_and_balanced() {
    let shapes: [(&[usize], u8); 11] = [
        (&[1], 1),
        (&[7], 1),
        (&[3], 3),
        (&[11], 5),
        (&[1; 5], 5),
        (&[2; 5], 5),
        (&[4, 4], 3),
        (&[3, 3, 3], 5),
        (&[3; 5], 3),
        (&[1, 2, 9, 4, 7], 5),
        (&[5, 2, 3, 3, 8, 1, 4], 5),
    ];
    for (region_sizes, replica_count) in shapes {
        let cluster = Cluster::new(region_sizes, replica_count, 600);
        print_figures(&format!("{region_sizes:?}, {replica_count} replicas"), &cluster);
        cluster.assert_valid_placement();
        assert!(cluster.get_imbalance() < 1.25, "{region_sizes:?}");
    }
}

#[test]
fn second_half_of_a_split_moves_to_other_nodes() {
    let mut cluster = Cluster::new(&[9; 5], 5, 90);
    let parent = cluster.get_ranges().pop().unwrap();
    cluster.execute_and_settle(make_split([1_000]));
    let [.., first, second] = &cluster.get_ranges()[..] else { panic!("expected two ranges") };
    assert_eq!(first.members, parent.members);
    assert!(second.members.iter().all(|member| parent.find_member(member.node).is_none()));
    assert_eq!(cluster.moved_count, 5);
}

#[test]
fn added_node_is_the_only_one_that_receives_replicas() {
    for region_sizes in [[9; 5], [1, 9, 9, 9, 9], [1; 5], [2; 5]] {
        let mut cluster = Cluster::new(&region_sizes, 5, 900);
        cluster.execute_and_settle(ConfigCommand::AddNode(make_node(100, 0)));
        print_figures(&format!("one node added to {region_sizes:?}"), &cluster);
        assert_eq!(cluster.moved_count, cluster.get_replica_count(100) as usize);
        assert!(cluster.get_imbalance() < 1.15);
    }
}

#[test]
fn one_added_node_per_region_takes_replicas_from_every_overloaded_node() {
    for region_size in [2, 3, 4, 5] {
        let mut cluster = Cluster::new(&[region_size; 5], 5, 100 * region_size);
        for region in 0..5 {
            let info = make_node(100 + region as u32, region);
            cluster.execute_command(ConfigCommand::AddNode(info)).unwrap();
        }
        cluster.finish_changes();
        print_figures(&format!("five nodes added to {region_size} per region"), &cluster);
        cluster.assert_valid_placement();
        assert!(cluster.get_imbalance() < 1.2, "region_size {region_size}");
    }
}

#[test]
fn cluster_grows_and_shrinks_one_node_at_a_time() {
    let mut cluster = Cluster::new(&[1; 5], 5, 900);
    for id in 6..=100 {
        cluster.execute_and_settle(ConfigCommand::AddNode(make_node(id, id as usize % 5)));
    }
    print_figures("grown from 5 to 100 nodes", &cluster);
    assert!(cluster.get_imbalance() < 1.3);
    assert!(cluster.get_max_peer_count() <= 12);
    cluster.moved_count = 0;
    for id in 1..=60 {
        cluster.set_node_state(id, NodeState::Draining).unwrap();
        cluster.finish_changes();
    }
    print_figures("shrunk from 100 to 40 nodes", &cluster);
    cluster.assert_valid_placement();
    assert!(cluster.get_imbalance() < 1.4);
    assert!(cluster.get_max_peer_count() <= 20);
}

#[test]
fn drained_node_gives_up_only_its_own_replicas_and_can_then_be_removed() {
    let mut cluster = Cluster::new(&[9; 5], 5, 900);
    let node = cluster.get_summary().configuration_epoch.members[0].node.0;
    let replica_count = cluster.get_replica_count(node);
    let error = cluster.set_node_state(node, NodeState::Removed).unwrap_err();
    assert_eq!(
        error,
        format!("node {node} has replica count {replica_count}, expected 0; drain it first")
    );
    cluster.set_node_state(node, NodeState::Draining).unwrap();
    cluster.finish_changes();
    print_figures("one of 45 nodes drained", &cluster);
    cluster.assert_valid_placement();
    assert_eq!(cluster.moved_count, replica_count as usize);
    assert!(cluster.get_imbalance() < 1.15);
    cluster.set_node_state(node, NodeState::Removed).unwrap();
    assert!(cluster.set_node_state(node, NodeState::Active).unwrap_err().contains("final"));
    assert!(
        cluster
            .execute_command(ConfigCommand::AddNode(make_node(node, 0)))
            .unwrap_err()
            .contains("final")
    );
}

#[test]
fn drain_is_refused_when_too_few_nodes_would_remain() {
    let mut cluster = Cluster::new(&[1; 5], 5, 10);
    let error = cluster.set_node_state(2, NodeState::Draining).unwrap_err();
    assert_eq!(error, "without node 2, active node count 4 is below replica_count 5");
}

#[test]
fn lost_node_without_a_spare_is_replaced_when_a_node_joins() {
    let mut cluster = Cluster::new(&[1; 5], 5, 10);
    cluster.set_node_state(2, NodeState::Lost).unwrap();
    assert_eq!(cluster.finish_changes(), 0);
    cluster.execute_and_settle(ConfigCommand::AddNode(make_node(6, 1)));
    cluster.assert_valid_placement();
    assert_eq!(cluster.moved_count, 11);
    cluster.set_node_state(2, NodeState::Removed).unwrap();
    assert_eq!(cluster.state.get_directory().get_node(NodeId(2)).unwrap().state, NodeState::Lost);
}

#[test]
fn new_regions_receive_a_replica_of_every_range() {
    let mut cluster = Cluster::new(&[4], 3, 50);
    cluster.execute_and_settle(ConfigCommand::AddNode(make_node(10, 1)));
    cluster.execute_and_settle(ConfigCommand::AddNode(make_node(11, 2)));
    cluster.assert_valid_placement();
}

#[test]
fn unreachable_node_is_replaced_in_its_region_until_it_returns() {
    let mut cluster = Cluster::new(&[9; 5], 5, 900);
    let replica_count = cluster.get_replica_count(3);
    cluster.execute_and_settle(report_unreachable(3));
    assert_eq!((cluster.get_replica_count(3), cluster.moved_count), (0, replica_count as usize));
    assert_eq!(cluster.get_member_regions().len(), 1);
    cluster.execute_and_settle(ConfigCommand::ReportStarted(make_node(3, 0)));
    assert_eq!(
        (cluster.get_replica_count(3), cluster.moved_count),
        (replica_count, 2 * replica_count as usize)
    );
}

#[test]
fn unreachable_region_moves_nothing_and_does_not_block_a_drain() {
    let mut cluster = Cluster::new(&[2; 5], 5, 40);
    cluster.execute_entry(&[report_unreachable(1), report_unreachable(2)]);
    assert_eq!(cluster.finish_changes(), 0);
    let counts = [1, 2].map(|node| cluster.get_replica_count(node));
    cluster.execute_and_settle(make_split(100..110));
    cluster.set_node_state(3, NodeState::Draining).unwrap();
    cluster.finish_changes();
    assert_eq!(cluster.get_replica_count(3), 0);
    assert!(
        [1, 2].iter().zip(counts).any(|(&node, count)| cluster.get_replica_count(node) == count)
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    /// Commands overlap with unfinished changes, and the result must still be a valid placement.
    #[test]
    fn random_commands_end_in_a_valid_placement(
        region_sizes in prop::collection::vec(2..5usize, 1..7),
        replica_count in prop::sample::select(vec![1u8, 3, 5]),
        steps in prop::collection::vec((0..8, 1..25u32, 0..7usize), 1..40),
    ) {
        prop_assume!(region_sizes.iter().sum::<usize>() >= replica_count.into());
        let mut cluster = Cluster::new(&region_sizes, replica_count, 20);
        for (action, node, number) in steps {
            // A command may be refused, for example for an unknown node.
            let _ = match action {
                0 => cluster.execute_command(ConfigCommand::AddNode(make_node(node, number))),
                1 => cluster.set_node_state(node, NodeState::Draining),
                2 => cluster.set_node_state(node, NodeState::Active),
                3 => cluster.set_node_state(node, NodeState::Removed),
                4 => cluster.execute_command(report_unreachable(node)),
                5 => cluster.execute_command(make_split((0..number).map(|index| index * 30 + node as usize))),
                _ => {
                    let records = cluster.carry_out_changes();
                    cluster.execute_command(ConfigCommand::RecordEpochs(records))
                }
            };
        }
        cluster.finish_changes();
        let reports: Vec<_> = cluster.get_summary().nodes.into_iter().map(|(entry, _)| ConfigCommand::ReportStarted(entry.info)).collect();
        cluster.execute_entry(&reports);
        cluster.finish_changes();
        cluster.assert_valid_placement();
    }
}

/// An expected failure: balancing tolerates a node that exceeds its region's mean by less than 20%.
#[test]
#[should_panic(expected = "keeps all its replicas")]
fn growth_by_a_ninth_takes_replicas_from_every_node() {
    let mut cluster = Cluster::new(&[9; 5], 5, 900);
    let initial_nodes = cluster.get_summary().nodes;
    for region in 0..5 {
        let info = make_node(100 + region as u32, region);
        cluster.execute_command(ConfigCommand::AddNode(info)).unwrap();
    }
    cluster.finish_changes();
    for ((entry, initial_count), (_, count)) in
        initial_nodes.iter().zip(cluster.get_summary().nodes)
    {
        assert!(count < *initial_count, "node {} keeps all its replicas", entry.info.id);
    }
}

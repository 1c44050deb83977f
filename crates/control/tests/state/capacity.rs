//! Placement with the nodes' reports of their capacity.

use epochkv_consensus::{NodeId, RangeId};
use epochkv_control::{Change, ConfigCommand, ConfigState, NodeCapacity, NodeState};

use super::cluster::*;

const REPLICA_BYTES: u64 = 1 << 20;

fn create_report(node: u32, replica_count: u32, limit_count: u64) -> ConfigCommand {
    let capacity = NodeCapacity {
        used_bytes: u64::from(replica_count) * REPLICA_BYTES,
        limit_bytes: limit_count * REPLICA_BYTES,
        replica_count,
    };
    ConfigCommand::ReportCapacity { node: NodeId(node), capacity }
}

/// Makes each node report its replicas and the limit `get_limit_count`, in replicas, and finishes the changes. Asserts
/// that the next reports move nothing, also in a decoded state.
fn settle_with_limits(cluster: &mut Cluster, get_limit_count: impl Fn(u32) -> u64) {
    let mut moved_counts = Vec::new();
    for _ in 0..3 {
        let reports = cluster.get_summary().nodes.into_iter().map(|(entry, count)| {
            create_report(entry.info.id.0, count, get_limit_count(entry.info.id.0))
        });
        cluster.execute_entry(&Vec::from_iter(reports));
        cluster.finish_changes();
        cluster.state = ConfigState::decode(&cluster.state.encode()).unwrap();
        moved_counts.push(cluster.moved_count);
    }
    assert_eq!(moved_counts[0], moved_counts[2], "the moves do not end");
    cluster.assert_valid_placement();
}

#[test]
fn repair_of_a_lost_region_spreads_over_the_other_regions() {
    let mut cluster = Cluster::new(&[2; 5], 5, 80);
    [1, 2].into_iter().for_each(|id| cluster.set_node_state(id, NodeState::Lost).unwrap());
    cluster.finish_changes();
    let counts = Vec::from_iter((3..=10).map(|id| cluster.get_replica_count(id)));
    assert!(counts.iter().all(|&count| count <= 58), "{counts:?}");
}

#[test]
fn repair_spares_the_nodes_without_room() {
    let mut cluster = Cluster::new(&[2; 5], 5, 80);
    settle_with_limits(&mut cluster, |id| if id <= 6 { 46 } else { 100 });
    [1, 2].into_iter().for_each(|id| cluster.set_node_state(id, NodeState::Lost).unwrap());
    cluster.finish_changes();
    let counts = Vec::from_iter((1..=6).map(|id| cluster.get_replica_count(id)));
    assert!(counts[..2] == [0, 0] && counts.iter().all(|&count| count <= 43), "{counts:?}");
}

/// Each node has 100 replicas. No node has room for more until five join.
#[test]
fn growth_from_45_to_50_nodes_relieves_any_full_node() {
    let mut initial = Cluster::new(&[9; 5], 5, 900);
    settle_with_limits(&mut initial, |_| 112);
    for full_node in 1..=45 {
        let get_limit_count = |id| if id == full_node { 99 } else { 112 };
        let mut cluster = initial.clone();
        settle_with_limits(&mut cluster, get_limit_count);
        assert_eq!(cluster.moved_count, 0);
        cluster.execute_entry(&Vec::from_iter(
            (0..5).map(|region| ConfigCommand::AddNode(make_node(46 + region as u32, region))),
        ));
        settle_with_limits(&mut cluster, get_limit_count);
        let replica_count = cluster.get_replica_count(full_node);
        assert!(replica_count <= 85, "node {full_node} has replica_count {replica_count}");
        assert!(cluster.moved_count <= 700, "moved_count {}", cluster.moved_count);
    }
}

#[test]
fn node_without_capacity_gives_up_all_replicas_and_later_gets_its_share_again() {
    let mut cluster = Cluster::new(&[9; 5], 5, 900);
    settle_with_limits(&mut cluster, |id| if id == 1 { 0 } else { 1_000 });
    assert_eq!(cluster.get_replica_count(1), 0);
    let highest_count = (2..=45).map(|id| cluster.get_replica_count(id)).max();
    assert!(highest_count <= Some(140), "highest_count {highest_count:?}");
    assert!(cluster.moved_count <= 200, "moved_count {}", cluster.moved_count);
    settle_with_limits(&mut cluster, |_| 1_000);
    assert!(cluster.get_replica_count(1) >= 75);
}

#[test]
fn only_node_of_a_region_keeps_its_replicas() {
    let mut cluster = Cluster::new(&[1, 2, 2, 2, 2], 5, 40);
    settle_with_limits(&mut cluster, |id| if id == 1 { 0 } else { 1_000 });
    assert_eq!(cluster.get_replica_count(1), 41);
}

#[test]
fn split_after_a_report_does_not_exceed_a_quota() {
    let mut expected = Cluster::new(&[2; 5], 5, 2);
    let mut cluster = expected.clone();
    let reports = (1..=10).map(|id| create_report(id, cluster.get_replica_count(id), 10));
    cluster.execute_entry(&Vec::from_iter(reports));
    for cluster in [&mut expected, &mut cluster] {
        cluster.execute_and_settle(make_split(2..80));
    }
    assert_eq!(cluster.moved_count, expected.moved_count);
}

/// Returns a cluster whose node 1 is unreachable, and has substitutes in its region of `region_size` nodes.
fn create_cluster_with_substitutes(region_size: usize) -> Cluster {
    let mut cluster = Cluster::new(&[region_size, 1, 1], 3, 24);
    let report = ConfigCommand::ReportUnreachable { range: RangeId(1), node: NodeId(1) };
    cluster.execute_and_settle(report);
    assert_eq!(cluster.get_replica_count(1), 0);
    cluster
}

#[test]
fn full_substitute_gives_up_its_excess() {
    let mut cluster = create_cluster_with_substitutes(3);
    let limit_count = u64::from(cluster.get_replica_count(2)) - 1;
    settle_with_limits(&mut cluster, |id| if id == 2 { limit_count } else { 1_000 });
    assert_eq!(u64::from(cluster.get_replica_count(2)), limit_count * 85 / 100);
    cluster.execute_and_settle(ConfigCommand::ReportStarted(make_node(1, 0)));
    assert!(cluster.get_replica_count(1) >= 7, "{}", cluster.get_replica_count(1));
}

#[test]
fn only_substitute_with_a_full_disk_gives_up_all_replicas_to_a_new_region() {
    let mut cluster = create_cluster_with_substitutes(2);
    cluster.execute_command(ConfigCommand::AddNode(make_node(5, 3))).unwrap();
    cluster.finish_changes();
    settle_with_limits(&mut cluster, |id| if id == 2 { 0 } else { 1_000 });
    assert_eq!([1, 2].map(|id| cluster.get_replica_count(id)), [0, 0]);
}

/// Runs the changes for 300 entries. Each node refuses the ranges for which `is_refused` is true. Returns the count of
/// unfinished changes after each entry.
fn run_refused_moves(
    cluster: &mut Cluster,
    is_refused: impl Fn(NodeId, RangeId) -> bool,
) -> Vec<u64> {
    let run_entry = |_| {
        let (mut commands, mut records) = (Vec::new(), Vec::new());
        for (planned, epoch) in cluster.state.iter_planned_changes() {
            let (range, change_id) = (planned.range, planned.id);
            let nodes = if let Change::Move { nodes } = &planned.change { &nodes[..] } else { &[] };
            let mut learners = nodes.iter().filter(|&&node| epoch.find_member(node).is_none());
            match learners.find(|&&node| is_refused(node, range)) {
                Some(&node) => {
                    commands.push(ConfigCommand::AbandonRefusedMove { range, change_id, node })
                }
                None => records.extend(carry_out_change(planned, epoch)),
            }
        }
        commands.push(ConfigCommand::RecordEpochs(records));
        let mut decoded = ConfigState::decode(&cluster.state.encode()).unwrap();
        cluster.execute_entry(&commands);
        decoded.apply(&commands, cluster.wall_ms);
        assert_eq!(decoded.compute_digest(), cluster.state.compute_digest());
        cluster.get_summary().unfinished_change_count
    };
    (0..300).map(run_entry).collect()
}

/// The reports of nodes 1 and 4 that show no room arrive after the assignment of the excess of node 2.
#[test]
fn full_node_gives_up_other_ranges_if_the_first_targets_have_filled() {
    let mut cluster = Cluster::new(&[4], 3, 60);
    for limit_count in [100, 52] {
        let limit_counts = (1..).zip([limit_count, 45, 200, limit_count]);
        cluster.execute_entry(&Vec::from_iter(
            limit_counts.map(|(id, limit)| create_report(id, 46, limit)),
        ));
    }
    let counts = run_refused_moves(&mut cluster, |node, _| node != NodeId(3));
    assert_eq!(counts[100..], [0; 200]);
    assert!(cluster.get_replica_count(2) <= 38, "{}", cluster.get_replica_count(2));
}

#[test]
fn balancing_moves_other_ranges_than_those_that_are_too_large_for_the_target() {
    let mut cluster = Cluster::new(&[1; 3], 3, 40);
    cluster.execute_command(ConfigCommand::AddNode(make_node(4, 0))).unwrap();
    let counts = run_refused_moves(&mut cluster, |_, range| range.0 % 3 == 0);
    assert_eq!(counts[200..], [0; 100]);
    assert!(cluster.get_replica_count(4) >= 19, "{}", cluster.get_replica_count(4));
}

#[test]
fn node_that_has_refused_every_range_gets_its_share_later() {
    let mut cluster = Cluster::new(&[1; 3], 3, 40);
    cluster.execute_command(ConfigCommand::AddNode(make_node(4, 0))).unwrap();
    assert!(run_refused_moves(&mut cluster, |_, _| true).contains(&0));
    cluster.finish_changes();
    assert!(cluster.get_replica_count(4) >= 19, "{}", cluster.get_replica_count(4));
}

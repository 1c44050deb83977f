//! Abandoned moves, and the order of repairs and balancing.

use epochkv_consensus::*;
use epochkv_control::*;

use super::cluster::*;

/// Returns five regions with one node each, in which node 6 is added and is the target of planned moves.
fn create_cluster_with_moves(cluster_version: ClusterVersion) -> Cluster {
    let genesis = Genesis { cluster_version, ..make_genesis(&[1; 5], 5) };
    let mut cluster = Cluster::from_genesis(&genesis, 8);
    cluster.execute_command(ConfigCommand::AddNode(make_node(6, 0))).unwrap();
    assert_ne!(cluster.get_replica_count(6), 0);
    cluster
}

fn abandon_changes(cluster: &mut Cluster) {
    let commands: Vec<_> = (cluster.state.iter_planned_changes())
        .map(|(planned, _)| ConfigCommand::AbandonChange {
            range: planned.range,
            change_id: planned.id,
        })
        .collect();
    cluster.execute_entry(&commands);
}

#[test]
fn target_of_an_abandoned_move_is_removed_only_after_a_later_change_is_recorded() {
    let mut cluster = create_cluster_with_moves(ClusterVersion::LATEST);
    abandon_changes(&mut cluster);
    assert_eq!(cluster.get_replica_count(6), 0);
    cluster.set_node_state(6, NodeState::Removed).unwrap_err();
    cluster.set_node_state(6, NodeState::Draining).unwrap();
    // A closing of the move may still be accepted in the successor of a recovery.
    let recoveries: Vec<_> = cluster.get_ranges().iter().map(make_recovery).collect();
    cluster.record_epochs(&recoveries);
    cluster.state = ConfigState::decode(&cluster.state.encode()).unwrap();
    assert_ne!(cluster.get_replica_count(6), 0);
    cluster.set_node_state(6, NodeState::Removed).unwrap_err();
    cluster.finish_changes();
    assert_eq!(cluster.moved_count, 0);
    cluster.set_node_state(6, NodeState::Removed).unwrap();
}

#[test]
fn abandoned_move_that_is_recorded_during_the_drain_of_its_target_is_reversed() {
    let mut cluster = create_cluster_with_moves(ClusterVersion::LATEST);
    let records = cluster.carry_out_changes();
    abandon_changes(&mut cluster);
    cluster.set_node_state(6, NodeState::Draining).unwrap();
    cluster.set_node_state(6, NodeState::Removed).unwrap_err();
    cluster.execute_and_settle(ConfigCommand::RecordEpochs(records));
    cluster.set_node_state(6, NodeState::Removed).unwrap();
    cluster.assert_valid_placement();
}

#[test]
fn target_of_a_move_that_was_abandoned_below_version_4_is_removed_only_after_a_later_change() {
    for is_drained_before_rise in [false, true] {
        let mut cluster = create_cluster_with_moves(ClusterVersion::V3);
        abandon_changes(&mut cluster);
        if is_drained_before_rise {
            cluster.set_node_state(6, NodeState::Draining).unwrap();
        }
        let rise = ConfigCommand::RaiseVersionAndTrackMoves(ClusterVersion::V4);
        cluster.execute_command(rise).unwrap();
        cluster.state = ConfigState::decode(&cluster.state.encode()).unwrap();
        cluster.set_node_state(6, NodeState::Removed).unwrap_err();
        cluster.set_node_state(6, NodeState::Draining).unwrap();
        cluster.set_node_state(6, NodeState::Removed).unwrap_err();
        cluster.finish_changes();
        assert_eq!(cluster.moved_count, 0);
        cluster.set_node_state(6, NodeState::Removed).unwrap();
    }
}

#[test]
fn move_id_bound_covers_planned_abandoned_and_untracked_moves() {
    let count_possible_moves = |cluster: &Cluster| match cluster
        .state
        .query(&ConfigQuery::RangePageWithMoves(Default::default()))
    {
        ConfigAnswer::RangesWithMoves(page) => {
            page.iter().filter(|(epoch, move_id)| *move_id > epoch.last_change_id).count()
        }
        answer => panic!("unexpected answer {answer:?}"),
    };
    for version in [ClusterVersion::V3, ClusterVersion::V4] {
        let mut cluster = create_cluster_with_moves(version);
        let planned = cluster.state.iter_planned_changes();
        let move_count = planned.filter(|(_, epoch)| epoch.range != RangeId::CONFIGURATION).count();
        let expected_count = if version == ClusterVersion::V4 { move_count } else { 8 };
        assert_eq!(count_possible_moves(&cluster), expected_count);
        abandon_changes(&mut cluster);
        let rise = ConfigCommand::RaiseVersionAndTrackMoves(ClusterVersion::V4);
        cluster.execute_command(rise).unwrap();
        assert_eq!(count_possible_moves(&cluster), expected_count);
        cluster.set_node_state(6, NodeState::Draining).unwrap();
        cluster.finish_changes();
        assert_eq!(count_possible_moves(&cluster), 0);
    }
}

#[test]
fn cluster_version_3_stores_no_abandoned_move() {
    let mut cluster = create_cluster_with_moves(ClusterVersion::V3);
    abandon_changes(&mut cluster);
    cluster.set_node_state(6, NodeState::Removed).unwrap();
}

#[test]
fn repair_is_planned_without_the_balancing_that_a_full_node_refuses() {
    let mut cluster = create_cluster_with_moves(ClusterVersion::LATEST);
    cluster.execute_command(ConfigCommand::AddNode(make_node(7, 4))).unwrap();
    cluster.set_node_state(5, NodeState::Lost).unwrap();
    for _ in 0..100 {
        let (mut refusals, mut records) = (Vec::new(), Vec::new());
        for (planned, epoch) in cluster.state.iter_planned_changes() {
            match &planned.change {
                Change::Move { nodes } if nodes.contains(&NodeId(6)) => {
                    refusals.push(ConfigCommand::AbandonChange {
                        range: planned.range,
                        change_id: planned.id,
                    })
                }
                _ => records.extend(carry_out_change(planned, epoch)),
            }
        }
        refusals.push(ConfigCommand::RecordEpochs(records));
        cluster.execute_entry(&refusals);
    }
    assert_eq!(cluster.get_replica_count(5), 0);
    cluster.finish_changes();
    assert_ne!(cluster.get_replica_count(6), 0);
}

/// Runs the planned moves for 100 entries. A move is refused by its first new node for which `is_refusing` is true, given
/// that node and all new nodes.
fn run_moves(cluster: &mut Cluster, is_refusing: impl Fn(NodeId, &[NodeId]) -> bool) {
    for _ in 0..100 {
        let (mut commands, mut records) = (Vec::new(), Vec::new());
        for (planned, epoch) in cluster.state.iter_planned_changes() {
            let mut learners = match &planned.change {
                Change::Move { nodes } => nodes.clone(),
                _ => Vec::new(),
            };
            learners.retain(|&node| epoch.find_member(node).is_none());
            let (range, change_id) = (planned.range, planned.id);
            match learners.iter().find(|&&node| is_refusing(node, &learners)) {
                Some(&node) => {
                    commands.push(ConfigCommand::AbandonRefusedMove { range, change_id, node })
                }
                None => records.extend(carry_out_change(planned, epoch)),
            }
        }
        commands.push(ConfigCommand::RecordEpochs(records));
        cluster.execute_entry(&commands);
        cluster.state = ConfigState::decode(&cluster.state.encode()).unwrap();
    }
}

fn count_memberships(cluster: &Cluster, node: NodeId) -> usize {
    cluster.get_ranges().iter().filter(|epoch| epoch.find_member(node).is_some()).count()
}

fn create_latest_cluster(region_sizes: &[usize], replica_count: u8) -> Cluster {
    let genesis = make_genesis(region_sizes, replica_count);
    Cluster::from_genesis(&Genesis { cluster_version: ClusterVersion::LATEST, ..genesis }, 40)
}

#[test]
fn repair_and_drain_use_another_node_if_the_target_is_full() {
    // The node with room is in the region of the full one, or in a region that the range does not use.
    for region_sizes in [&[3, 1, 1][..], &[2, 1, 1, 1]] {
        for state in [NodeState::Lost, NodeState::Draining] {
            let mut cluster = create_latest_cluster(region_sizes, 3);
            let get_region = |id| &cluster.state.get_directory().get_node(id).unwrap().info.region;
            let mut others = (2..=5).map(NodeId);
            let full_node = others.find(|&id| get_region(id) == get_region(NodeId(1))).unwrap();
            cluster.set_node_state(1, state).unwrap();
            run_moves(&mut cluster, |node, _| node == full_node);
            assert_eq!(count_memberships(&cluster, NodeId(1)), 0, "{region_sizes:?}, {state:?}");
            cluster.finish_changes();
            cluster.assert_valid_placement();
        }
    }
}

/// Each of two targets has reserved its last room for a range that the other refuses.
#[test]
fn refused_move_to_two_nodes_is_planned_for_one_node_at_a_time() {
    let mut cluster = create_latest_cluster(&[1; 5], 5);
    cluster.execute_entry(&[6, 7].map(|id| ConfigCommand::AddNode(make_node(id, id as usize - 6))));
    [1, 2].into_iter().for_each(|id| cluster.set_node_state(id, NodeState::Lost).unwrap());
    run_moves(&mut cluster, |_, learners| learners.len() > 1);
    assert_eq!([1, 2].map(|id| count_memberships(&cluster, NodeId(id))), [0, 0]);
}

/// The drain of a range with a bare majority waits for its repair, so it must not reserve the only spare node.
#[test]
fn only_spare_node_replaces_a_lost_member_of_a_bare_majority_before_a_draining_one() {
    for (replica_count, lost_nodes) in [(3, &[2][..]), (5, &[2, 3])] {
        let mut cluster = create_latest_cluster(&vec![1; replica_count.into()], replica_count);
        cluster.execute_command(ConfigCommand::AddNode(make_node(6, 0))).unwrap();
        cluster.set_node_state(1, NodeState::Draining).unwrap();
        lost_nodes.iter().for_each(|&id| cluster.set_node_state(id, NodeState::Lost).unwrap());
        abandon_changes(&mut cluster);
        cluster.finish_changes();
        let range_count = cluster.get_ranges().len();
        assert_eq!([1, 6].map(|id| count_memberships(&cluster, NodeId(id))), [range_count; 2]);
        for &id in lost_nodes {
            cluster.execute_and_settle(ConfigCommand::AddNode(make_node(id + 5, id as usize - 1)));
        }
        assert_eq!(cluster.get_replica_count(1), 0);
        cluster.assert_valid_placement();
    }
}

#[test]
fn only_spare_node_replaces_an_unreachable_member_of_its_region_before_a_draining_one() {
    // The spare node 4 is in region 0. Replacing a member of another region would reduce the spread over regions.
    for (region_sizes, is_replaced) in [(&[3][..], true), (&[1, 1, 1], false)] {
        let mut cluster = create_latest_cluster(region_sizes, 3);
        cluster.execute_command(ConfigCommand::AddNode(make_node(4, 0))).unwrap();
        cluster.set_node_state(1, NodeState::Draining).unwrap();
        let report = ConfigCommand::ReportUnreachable { range: RangeId(1), node: NodeId(3) };
        cluster.execute_command(report).unwrap();
        abandon_changes(&mut cluster);
        cluster.finish_changes();
        assert_eq!(count_memberships(&cluster, NodeId(3)) == 0, is_replaced, "{region_sizes:?}");
        cluster.execute_and_settle(ConfigCommand::AddNode(make_node(5, 0)));
        assert_eq!(cluster.get_replica_count(1), 0);
    }
}

/// The range would abandon the replacement of the running node 1, which records no refusal, so it would be planned forever.
#[test]
fn refused_drain_of_a_bare_majority_replaces_the_unnamed_member_first() {
    for has_fallback_node in [false, true] {
        let mut cluster = create_latest_cluster(&[1; 3], 3);
        let mut epochs = cluster.get_ranges();
        epochs.retain(|epoch| epoch.range != RangeId::CONFIGURATION);
        epochs.extend(cluster.state.get_epoch(RangeId::CONFIGURATION).cloned());
        let mut recoveries: Vec<_> = epochs.iter().map(make_recovery).collect();
        for member in recoveries.iter_mut().flat_map(|record| &mut record.epoch.members) {
            member.boot = member.boot.filter(|_| member.node != NodeId(3));
        }
        cluster.record_epochs(&recoveries);
        let spare_nodes = [(4, 0), (5, 2)].into_iter().chain(has_fallback_node.then_some((6, 2)));
        for (id, region) in spare_nodes {
            cluster.execute_command(ConfigCommand::AddNode(make_node(id, region))).unwrap();
        }
        [1, 3].into_iter().for_each(|id| cluster.set_node_state(id, NodeState::Draining).unwrap());
        abandon_changes(&mut cluster);
        let keeps_node_3 = |planned: &PlannedChange| matches!(&planned.change, Change::Move { nodes } if nodes.contains(&NodeId(3)));
        for _ in 0..100 {
            let mut refusals = Vec::new();
            for (planned, _) in cluster.state.iter_planned_changes() {
                assert!(!keeps_node_3(planned), "{planned:?}");
                if matches!(&planned.change, Change::Move { nodes } if nodes.contains(&NodeId(5))) {
                    let (range, change_id, node) = (planned.range, planned.id, NodeId(5));
                    refusals.push(ConfigCommand::AbandonRefusedMove { range, change_id, node });
                }
            }
            cluster.execute_entry(&refusals);
        }
        run_moves(&mut cluster, |node, _| has_fallback_node && node == NodeId(5));
        assert_eq!([1, 3].map(|id| count_memberships(&cluster, NodeId(id))), [0, 0]);
    }
}

/// Runs 100 entries in which `dead_node` does not vote, so each range abandons the moves that keep it.
fn run_moves_of_bare_majorities(cluster: &mut Cluster, dead_node: NodeId) {
    for _ in 0..100 {
        let (mut commands, mut records) = (Vec::new(), Vec::new());
        for (planned, epoch) in cluster.state.iter_planned_changes() {
            let (range, change_id) = (planned.range, planned.id);
            match &planned.change {
                Change::Move { nodes } if nodes.contains(&dead_node) => {
                    commands.push(ConfigCommand::AbandonChange { range, change_id })
                }
                _ => records.extend(carry_out_change(planned, epoch)),
            }
        }
        commands.push(ConfigCommand::RecordEpochs(records));
        cluster.execute_entry(&commands);
    }
}

/// Node 3 is dead, the spare node 4 runs, and the spare node 5 is unreachable. Tries every assignment of the five nodes to
/// three regions.
#[test]
fn only_reachable_spare_node_replaces_a_dead_member_whose_successor_is_unreachable() {
    use NodeState::{Active, Draining, Lost};
    let mut failures = Vec::new();
    for layout in 0..3_usize.pow(5) {
        let regions = [0, 1, 2, 3, 4].map(|index| layout / 3_usize.pow(index) % 3);
        let create_node = |id: u32| make_node(id, regions[id as usize - 1]);
        for (running_state, dead_state) in [Active, Draining]
            .into_iter()
            .flat_map(|running| [Active, Draining, Lost].map(|dead| (running, dead)))
        {
            let nodes = (1..=3).map(|id| (create_node(id), BootId(id.into()))).collect();
            let mut cluster = Cluster::from_genesis(&Genesis { nodes, ..make_genesis(&[3], 3) }, 4);
            cluster.execute_entry(&[4, 5].map(|id| ConfigCommand::AddNode(create_node(id))));
            cluster.set_node_state(1, running_state).unwrap();
            cluster.set_node_state(3, dead_state).unwrap();
            cluster.execute_entry(&[3, 5].map(|id| ConfigCommand::ReportUnreachable {
                range: RangeId(1),
                node: NodeId(id),
            }));
            abandon_changes(&mut cluster);
            run_moves_of_bare_majorities(&mut cluster, NodeId(3));
            let is_last_of_region = [0, 1, 3, 4].iter().all(|&index| regions[index] != regions[2]);
            // Node 4 comes from another region only if it is the target of a drain, or the first node of its region.
            let is_target = running_state == Draining || !regions[..3].contains(&regions[3]);
            let is_expected = regions[3] == regions[2]
                || (dead_state != Active && is_last_of_region && is_target);
            if is_expected && count_memberships(&cluster, NodeId(3)) > 0 {
                failures.push((regions, running_state, dead_state));
            }
        }
    }
    assert!(failures.is_empty(), "node 3 is still a member in {failures:?}");
}

/// The lost node 3 was the last of its region. The spare nodes 4 and 5 are in the other two regions.
#[test]
fn spare_node_of_a_third_region_replaces_a_lost_member_whose_successor_is_unreachable() {
    let count_unrepaired_ranges = |is_successor_lost| {
        let mut cluster = Cluster::from_genesis(&make_genesis(&[1; 3], 3), 4);
        cluster.execute_command(ConfigCommand::AddNode(make_node(4, 0))).unwrap();
        cluster.execute_command(ConfigCommand::AddNode(make_node(5, 1))).unwrap();
        cluster.set_node_state(3, NodeState::Lost).unwrap();
        let report = ConfigCommand::ReportUnreachable { range: RangeId(1), node: NodeId(5) };
        cluster.execute_command(report).unwrap();
        if is_successor_lost {
            cluster.set_node_state(5, NodeState::Lost).unwrap();
        }
        abandon_changes(&mut cluster);
        run_moves_of_bare_majorities(&mut cluster, NodeId(3));
        count_memberships(&cluster, NodeId(3))
    };
    assert_eq!(count_unrepaired_ranges(true), 0, "declaring node 5 lost must repair every range");
    assert_eq!(count_unrepaired_ranges(false), 0, "the lost node 3 is still a member");
}

/// Ranges wait for the targets of abandoned moves after reboots of their members.
#[test]
fn abandoned_move_to_an_unreachable_node_is_excluded() {
    let mut cluster = create_cluster_with_moves(ClusterVersion::LATEST);
    abandon_changes(&mut cluster);
    let report = ConfigCommand::ReportUnreachable { range: RangeId(1), node: NodeId(6) };
    cluster.execute_and_settle(report);
    for epoch in cluster.get_ranges() {
        assert_eq!(cluster.state.list_move_targets(epoch.range), []);
    }
}

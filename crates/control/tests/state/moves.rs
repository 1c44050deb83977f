//! Abandoned moves, and the order of repairs and balancing.

use epochkv_consensus::*;
use epochkv_control::*;

use crate::cluster::*;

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

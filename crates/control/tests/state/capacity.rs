//! Placement with the nodes' reports of their capacity.

use epochkv_consensus::NodeId;
use epochkv_control::{ConfigCommand, ConfigState, NodeCapacity, NodeState};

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

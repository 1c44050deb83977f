//! Operators' commands that arrive twice or late.

use epochkv_consensus::NodeId;
use epochkv_control::NodeState::{Active, Draining};
use epochkv_control::*;

use super::cluster::*;

fn create_attempt(cluster: &Cluster, id: u64, state: NodeState) -> ConfigCommand {
    let ticket = CommandTicket { id, entry_count: cluster.get_summary().entry_count };
    ConfigCommand::Ticketed(ticket, OperatorCommand::SetNodeState { node: NodeId(1), state })
}

fn get_node_state(cluster: &Cluster) -> NodeState {
    cluster.get_summary().nodes[0].0.state
}

#[test]
fn duplicate_succeeds_without_effect_and_is_rejected_once_it_is_forgotten() {
    let mut cluster = Cluster::new(&[2, 2, 2], 3, 1);
    let drain = create_attempt(&cluster, 0, Draining);
    assert_eq!(cluster.execute_command(drain.clone()), Ok(()));
    assert_eq!(get_node_state(&cluster), Draining);
    assert_eq!(cluster.execute_command(create_attempt(&cluster, 1, Active)), Ok(()));
    cluster.state = ConfigState::decode(&cluster.state.encode()).unwrap();
    for duplicate in [drain.clone(), create_attempt(&cluster, 0, Draining)] {
        assert_eq!(cluster.execute_command(duplicate), Ok(()));
        assert_eq!(get_node_state(&cluster), Active);
    }
    for id in 2..300 {
        assert_eq!(cluster.execute_command(create_attempt(&cluster, id, Active)), Ok(()));
    }
    assert_eq!(cluster.execute_command(drain), Err(CommandTicket::OUTDATED_MESSAGE.into()));
    assert_eq!(get_node_state(&cluster), Active);
}

#[test]
fn delayed_first_attempt_does_not_undo_a_later_command() {
    let mut cluster = Cluster::new(&[2, 2, 2], 3, 1);
    let [delayed, later] =
        [(0, Active), (1, Draining)].map(|(id, state)| create_attempt(&cluster, id, state));
    let results = cluster.execute_entry(&[later, delayed]);
    assert_eq!(results, [Ok(()), Err(CommandTicket::OUTDATED_MESSAGE.into())]);
    assert_eq!(get_node_state(&cluster), Draining);
}

//! Salvages of the directories of a running cluster.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_simulator::Action;

use crate::scripts::*;

fn salvage_nodes(time_ms: u64, nodes: &[u32]) -> Script {
    create_script(time_ms, Action::Salvage(nodes.iter().copied().map(NodeId).collect()))
}

/// Each write reaches another majority, so no directory holds all of them.
#[test]
fn salvage_combines_the_tails_of_leaderless_replicas() {
    let mut script = Vec::new();
    for node in 1..=5 {
        script.push(cut_links(START_MS, &[node], &[node % 5 + 1], 3_000));
        script.push(send_write_to_key(START_MS + 10, node, &format!("key-0{node}")));
    }
    script.push(salvage_nodes(START_MS + 600, &[1, 2, 3, 4, 5]));
    script.push(salvage_nodes(START_MS + 600, &[1, 3, 5]));
    script.push(salvage_nodes(START_MS + 600, &[1, 2]));
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert_eq!(counters.get_count("sim_salvage_complete"), 2);
    assert_eq!(counters.get_count("sim_salvage_incomplete"), 1);
}

/// At each moment of a split, some replicas hold the parent and others the parts.
#[test]
fn salvage_is_complete_at_every_step_of_a_split() {
    let mut script = vec![send_command(START_MS, 1, create_split("key-01"))];
    for time_ms in (START_MS..START_MS + 1_500).step_by(25) {
        script.push(send_puts(time_ms, &[1 + (time_ms / 25 % 5) as u32], 1));
        script.push(salvage_nodes(time_ms, &[1, 2, 3, 4, 5]));
        script.push(salvage_nodes(time_ms, &[2, 4, 5]));
    }
    let counters = assert_passes(create_idle_scenario(PinnedProtocol::Dependency, &script));
    assert!(counters.get_count("sim_salvage_complete") > 120, "no salvage has met the parts");
    assert_eq!(counters.get_count("sim_salvage_incomplete"), 0);
}

fn send_write_to_key(time_ms: u64, node: u32, key: &str) -> Script {
    let operation =
        epochkv_kv::Operation::Add { delta: 1, min: None, max: None, if_present: false };
    let (key, request_id) = (key.to_owned().into(), format!("add-{key}").into());
    let request = epochkv_node::Request::Write(epochkv_kv::Command { key, request_id, operation });
    create_script(time_ms, Action::Send(NodeId(node), request))
}

//! Requests through nodes without a replica of their range.

use epochkv_consensus::NodeId;
use epochkv_node::Request;
use epochkv_simulator::{Action, NodeFault, Scenario};

use crate::scripts::*;

/// The two ranges have one replica each, on different nodes. Every node takes as many reads of one of them as it may hold.
#[test]
fn nodes_that_are_full_of_forwards_to_each_other_serve_them() {
    const MAX_PENDING_COUNT: usize = 8;
    for keys in [["a", "z"], ["z", "a"]] {
        let send_reads = |(node, key): (u32, &'static str)| {
            let read = create_script(20_000, Action::Send(NodeId(node), Request::Get(key.into())));
            std::iter::repeat_n(read, MAX_PENDING_COUNT).flatten()
        };
        let script = [
            send_command(START_MS, 1, create_split("key-00")),
            (1..).zip(keys).flat_map(send_reads).collect(),
        ];
        let mut scenario = Scenario {
            replica_count: 1,
            machine_regions: vec![0, 0],
            initial_node_count: 2,
            ..create_idle_scenario(LEADER, &script)
        };
        scenario.settings.max_pending_requests = MAX_PENDING_COUNT;
        let report = run_passing_scenario(scenario);
        assert_ne!(report.load_counters.get_count("sim_cause_move"), 0);
        assert!(
            report.scripted_requests.iter().all(|request| request.latency_us.is_some()),
            "keys {keys:?}"
        );
    }
}

/// Node 1 is the only node that has node 7 as a neighbor. The other neighbors of node 7 must answer over its own links.
#[test]
fn node_whose_only_relay_is_down_gets_the_directory_after_a_restart() {
    let script = [
        drain_node(START_MS, 7),
        inject_fault(20_000, &[1], NodeFault::Kill, 20_000),
        inject_fault(22_000, &[7], NodeFault::Kill, 100),
        send_reads(32_000..32_020, 7),
    ];
    let mut scenario = Scenario {
        replica_count: 3,
        machine_regions: (0..7).map(|index| index % 3).collect(),
        initial_node_count: 7,
        ..create_idle_scenario(LEADER, &script)
    };
    scenario.settings.overlay_width = 2;
    assert_last_request_is_answered(scenario);
}

//! The lasting effects of wrong clocks on the times of request IDs and on their records.

use epochkv_consensus::NodeId;
use epochkv_kv::{Command, Operation, format_request_id_with_lifetime};
use epochkv_node::Request;
use epochkv_simulator::{Action, NodeFault, Scenario};

use crate::scripts::*;

const KEY: &str = "key-00/removed";
const INCREMENT: Operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };

/// Sends one write through `node`, with an ID from a clock that is `offset_ms` ahead.
fn send_write(time_ms: u64, node: u32, offset_ms: i64, lifetime_s: u32) -> Script {
    let unix_ms = (START_WALL_MS + time_ms).saturating_add_signed(offset_ms);
    let request_id = format_request_id_with_lifetime(unix_ms, time_ms.into(), lifetime_s);
    let command = Command { key: KEY.into(), request_id, operation: INCREMENT };
    create_script(time_ms, Action::SendOnce(NodeId(node), Request::Write(command)))
}

/// Node 5 shares no range with the replica, whose clock may be the wrong one. A node refuses an expired ID only if the ID
/// has the node's own time.
#[test]
fn node_does_not_adopt_the_later_time_of_another_copyset() {
    const OFFSET_MS: i64 = -300_000;
    let script = [
        create_script(1_000, Action::SetWallOffset(NodeId(5), OFFSET_MS)),
        inject_fault(3_000, &[5], NodeFault::Kill, 100),
        send_write(8_000, 5, OFFSET_MS, 60),
        send_write(11_000, 5, OFFSET_MS, 60),
    ];
    let scenario = Scenario { replica_count: 1, ..create_idle_scenario(LEADER, &script) };
    let counters = run_passing_scenario(scenario).load_counters;
    assert_eq!(counters.get_count("local_time_refused"), 2, "{counters:?}");
}

#[test]
fn running_nodes_free_the_records_from_a_forward_jump_when_their_lifetime_has_elapsed() {
    const YEAR_MS: i64 = 365 * 86_400_000;
    let set_wall_offsets = |time_ms, offset_ms| -> Script {
        let set_offset = |id| create_script(time_ms, Action::SetWallOffset(NodeId(id), offset_ms));
        (1..=5).flat_map(set_offset).collect()
    };
    // A full node refuses it, because its record is permanent.
    let command = Command { key: KEY.into(), request_id: "probe".into(), operation: INCREMENT };
    let probe = Action::SendOnce(NodeId(1), Request::Write(command));
    let count_full_refusals = |probe_time_ms| {
        let script = [
            set_wall_offsets(3_000, YEAR_MS),
            (6_000..8_000)
                .step_by(2)
                .flat_map(|time_ms| send_write(time_ms, 1, YEAR_MS, 90))
                .collect(),
            set_wall_offsets(9_000, 0),
            create_script(probe_time_ms, probe.clone()),
        ];
        let mut scenario = create_idle_scenario(LEADER, &script);
        (scenario.duration_us, scenario.settings.clock_settling_ms) = (155_000_000, 20_000);
        scenario.settings.max_data_bytes = 5_000;
        run_passing_scenario(scenario).load_counters.get_count("sim_response_full")
    };
    assert_eq!([125_000, 150_000].map(count_full_refusals), [1, 0]);
}

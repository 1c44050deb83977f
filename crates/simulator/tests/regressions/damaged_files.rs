//! Data directories with damaged or mixed files.

use epochkv_consensus::NodeId;
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::Request;
use epochkv_simulator::{Action, Counters, FileChange, NodeFault, Scenario};

use crate::scripts::*;

fn send_put(time_ms: u64, key: &'static str, value_size: usize) -> Script {
    let (value, condition) = (vec![b'v'; value_size].into(), Condition::Always);
    let operation = Operation::Put { value, condition, returns_previous: false };
    let command =
        Command { key: key.into(), request_id: format!("put-{time_ms}").into(), operation };
    create_script(time_ms, Action::Send(NodeId(2), Request::Write(command)))
}

fn damage_file(time_ms: u64, node: u32, change: FileChange) -> Script {
    create_script(time_ms, Action::DamageFile(NodeId(node), change))
}

/// Range 3 has a key that is written once, after the backup. The writes of range 2 move the log to its next segment, so
/// that the first record of range 3 after the last truncation is a delta, which lacks that key.
#[test]
fn delta_is_not_replayed_on_an_older_snapshot_when_the_checkpoint_is_lost() {
    let mut counters = Counters::default();
    for filler_size in (20_000..60_000).step_by(4_000) {
        let script = [
            send_command(START_MS, 2, create_split("key-00")),
            send_put(4_000, "filler", 30_000),
            create_script(5_000, Action::Backup(NodeId(1))),
            send_put(5_500, "key-00", 1),
            send_put(7_000, "other", 1),
            send_put(8_500, "other", 1),
            send_put(10_000, "filler", 30_000),
            inject_fault(11_000, &[1], NodeFault::Kill, 5_000),
            send_put(12_000, "filler", filler_size),
            send_command(13_000, 2, ConfigCommand::Verify),
            inject_fault(19_000, &[1], NodeFault::Kill, 500),
            damage_file(19_100, 1, FileChange::CorruptLastMetadata),
            damage_file(19_100, 1, FileChange::Restore("3.snapshot")),
        ];
        let mut scenario: Scenario = create_idle_scenario(LEADER, &script);
        (scenario.settings.max_log_bytes, scenario.settings.horizon_interval_ms) = (20_000, 500);
        let run_counters = assert_passes(scenario);
        assert_eq!(run_counters.get_count("sim_file_changed"), 2);
        counters.add_all(&run_counters.0);
    }
    assert_ne!(counters.get_count("quarantined_replica_replaced"), 0);
}

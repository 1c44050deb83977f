//! Reboots after a stop record, beside two members that are down.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

const REBOOTED_NODE: NodeId = NodeId(3);

#[test]
fn cleanly_rebooted_node_completes_a_majority_without_an_operator() {
    for protocol in [pin_leader_to_node_1(), PinnedProtocol::Dependency, PinnedProtocol::Timestamp]
    {
        let script = [
            inject_fault(START_MS, &[4, 5], NodeFault::Kill, 12_000),
            send_puts(5_000, &[1], 1),
            create_script(6_000, Action::CleanReboot(REBOOTED_NODE, 500_000)),
            create_script(11_000, Action::CheckReadiness(REBOOTED_NODE, true)),
        ];
        let scenario = create_idle_scenario(protocol, &script);
        let counters = assert_passes(Scenario { duration_us: 12_000_000, ..scenario });
        assert_eq!(counters.get_count("boot_unverified"), 0);
        assert_eq!(counters.get_count("sim_disk_confirmed"), 0);
    }
}

/// Node 3 acknowledges a write with nodes 4 and 5 after its clean reboot, and returns to the copy from that stop. The seed
/// decides which unsynced updates of the marker the power loss drops.
#[test]
fn copy_from_a_clean_stop_completes_no_majority_after_a_later_boot() {
    let power_loss = Action::Fault(REBOOTED_NODE, NodeFault::PowerLoss, 100_000);
    let second_stops = [power_loss, Action::CleanReboot(REBOOTED_NODE, 100_000)];
    for (seed, second_stop) in (0..16).zip(second_stops.iter().cycle()) {
        let script = [
            create_script(START_MS, Action::CleanReboot(REBOOTED_NODE, 100_000)),
            create_script(START_MS + 50, Action::Backup(REBOOTED_NODE)),
            inject_fault(START_MS, &[1, 2], NodeFault::Kill, 5_100),
            send_puts(6_000, &[4], 1),
            create_script(7_000, second_stop.clone()),
            inject_fault(7_000, &[3], NodeFault::Rollback, 100),
            inject_fault(7_000, &[4, 5], NodeFault::Kill, 8_000),
            send_reads(12_000..12_001, 1),
        ];
        let scenario = create_idle_scenario(PinnedProtocol::Dependency, &script);
        assert_passes(Scenario { seed, duration_us: 18_000_000, ..scenario });
    }
}

//! Requests and the configuration log's messages, between nodes without a link.

use epochkv_consensus::PinnedProtocol;
use epochkv_node::{ReadMode, Settings};
use epochkv_simulator::{NodeFault, Scenario, run_scenario};

use super::scripts::*;

/// Returns a scenario whose regions are square grids of `node_count` nodes.
fn create_grid_scenario(node_count: usize, scenario: Scenario) -> Scenario {
    let settings = Settings { overlay_width: 1, reads: ReadMode::Lease, ..Settings::default() };
    Scenario { settings, ..scenario.with_delmora_regions(node_count) }
}

#[test]
fn requests_at_any_node_and_the_return_of_a_region_add_no_links() {
    let region: Vec<_> = (1..=80).step_by(5).collect();
    let script = inject_fault(4_000, &region, NodeFault::Kill, 3_000);
    let scenario = Scenario {
        initial_split_count: 3,
        key_count: 12,
        operation_interval_us: 10_000,
        duration_us: 10_000_000,
        ..Scenario::from_script(PinnedProtocol::Timestamp, script)
    };
    let counters = assert_passes(create_grid_scenario(16, scenario));
    assert!(counters.get_count("request_relayed") > 500);
    assert!(counters.get_count("message_relayed") > 0);
}

#[test]
fn write_whose_relay_fails_takes_another_path_and_applies_once() {
    // Node 80 has no replica. Its neighbors in the region fail, each in one run, while they hold its write.
    for relay in [20, 40, 60, 65, 70, 75] {
        let script =
            [send_puts(4_000, &[80], 8), inject_fault(4_050, &[relay], NodeFault::Kill, 3_000)];
        let report =
            run_scenario(create_grid_scenario(16, create_idle_scenario(LEADER, &script)), false);
        assert_eq!(report.failure, None);
        assert!(report.scripted_requests[0].latency_us.is_some(), "relay {relay}");
    }
}

#[test]
fn nodes_without_a_replica_do_not_all_ask_the_configuration_log_for_the_time() {
    let counters = assert_passes(create_grid_scenario(16, create_idle_scenario(LEADER, &[])));
    // They would dial its members as soon as they have a directory, which the check of the links exempts.
    assert_eq!(counters.get_count("sim_exempt_link"), 0);
}

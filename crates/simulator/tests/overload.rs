//! Clusters whose load is near or above their CPU time.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_simulator::{Action, Counters, CpuCosts, NodeFault, Scenario, run_scenario};

const DURATION_US: u64 = 5_000_000;
/// The time between two new operations at which the cluster is saturated. Its clients add reads and retries.
const SATURATING_INTERVAL_US: u64 = 100;

/// Runs five nodes that are 150 ms apart, with a new operation every `operation_interval_us`.
fn run_load(operation_interval_us: u64, script: Vec<(u64, Action)>) -> Counters {
    let scenario = Scenario {
        delays_us: [[150_000; 5]; 5],
        cpu_costs: CpuCosts {
            request_us: 200,
            input_us: 20,
            frame_kib_us: 100,
            queue_event_us: 0,
            slowdown_factor: 4,
        },
        key_count: 2_000,
        operation_interval_us,
        duration_us: DURATION_US,
        ..Scenario::from_script(PinnedProtocol::Timestamp, script)
    };
    let report = run_scenario(scenario, false);
    assert_eq!(report.failure, None);
    report.load_counters
}

fn count_results(counters: &Counters) -> u64 {
    let kinds = ["get", "write_applied", "write_cancelled", "write_unchanged"];
    kinds.iter().map(|kind| counters.get_count(&format!("sim_response_{kind}"))).sum()
}

#[test]
fn three_times_the_capacity_keeps_the_goodput_and_causes_no_recovery() {
    let at_capacity = run_load(SATURATING_INTERVAL_US, Vec::new());
    assert_eq!(at_capacity.get_count("sim_response_saturated"), 0);
    let overloaded = run_load(SATURATING_INTERVAL_US / 3, Vec::new());
    assert!(overloaded.get_count("sim_response_saturated") > count_results(&overloaded));
    assert!(count_results(&overloaded) >= count_results(&at_capacity) * 9 / 10);
    for name in ["request_timeout", "sim_response_unknown", "switch_recovery", "switch_escape"] {
        assert_eq!(overloaded.get_count(name), 0, "{name}");
    }
}

#[test]
fn node_with_a_quarter_of_its_cpu_time_fails_no_request() {
    let fault = Action::Fault(NodeId(3), NodeFault::SlowCpu, DURATION_US);
    let counters = run_load(5 * SATURATING_INTERVAL_US, vec![(0, fault)]);
    assert!(count_results(&counters) > DURATION_US / (5 * SATURATING_INTERVAL_US));
    for outcome in ["saturated", "overloaded", "refused", "unknown"] {
        assert_eq!(counters.get_count(&format!("sim_response_{outcome}")), 0, "{outcome}");
    }
}

#[test]
fn nodes_without_a_majority_neither_exchange_nor_accumulate_requests() {
    let stop_node = |node| (0, Action::Fault(NodeId(node), NodeFault::Kill, DURATION_US));
    let interval_us = 2 * SATURATING_INTERVAL_US;
    let counters = run_load(interval_us, [1, 2, 3].map(stop_node).into());
    let (redirect_count, request_count) =
        (counters.get_count("redirect"), DURATION_US / interval_us);
    assert!((1..request_count).contains(&redirect_count), "redirect_count {redirect_count}");
    assert!(counters.get_count("refused_without_majority") > request_count / 2);
}

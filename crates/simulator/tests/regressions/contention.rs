//! One key that every member writes, under a strict pin to dependency order.

use epochkv_consensus::PinnedProtocol;
use epochkv_simulator::{NodeFault, Scenario, run_scenario};

use super::scripts::*;

/// Each slow-path decision depends on commands that were proposed after it. Unless the origins pause, none ever executes.
#[test]
fn writes_to_one_key_execute_while_a_majority_has_slow_disks() {
    let mut script = vec![inject_fault(START_MS, &[4, 5], NodeFault::Kill, 14_000)];
    for time_ms in (START_MS + 2_000..START_MS + 12_000).step_by(300) {
        script.push(inject_fault(time_ms, &[2], NodeFault::DiskStall, 295));
        script.push(inject_fault(time_ms + 150, &[3], NodeFault::DiskStall, 295));
    }
    for time_ms in (START_MS + 2_000..START_MS + 12_000).step_by(40) {
        script.push(send_puts(time_ms, &[1, 2, 3], 1));
    }
    let scenario = Scenario {
        duration_us: 16_000_000,
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    };
    let report = run_scenario(scenario.with_delmora_regions(1), false);
    assert_eq!(report.failure, None);
    let latencies_us = report.scripted_requests.iter().map(|request| request.latency_us);
    let failed_count = latencies_us.clone().filter(Option::is_none).count();
    assert_eq!(failed_count, 0, "highest latency_us {:?}", latencies_us.max());
    assert_ne!(report.load_counters.get_count("proposal_held"), 0);
}

/// No fault is needed. With a hold alone, each component first grows for a whole commit before the origins pause again.
#[test]
fn writes_to_one_key_from_five_regions_execute_in_rounds() {
    let times_ms = (START_MS + 2_000..START_MS + 8_000).step_by(25);
    let script: Vec<_> = times_ms.map(|time_ms| send_puts(time_ms, &[1, 2, 3, 4, 5], 1)).collect();
    let scenario = Scenario {
        duration_us: 12_000_000,
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    };
    let report = run_passing_scenario(scenario.with_delmora_regions(1));
    let requests = report.scripted_requests.iter();
    let mut latencies_us: Vec<_> =
        requests.map(|request| request.latency_us.unwrap_or(u64::MAX)).collect();
    latencies_us.sort_unstable();
    let (median_us, max_us) = (latencies_us[latencies_us.len() / 2], *latencies_us.last().unwrap());
    assert!(max_us < 1_400_000, "median_us {median_us}, max_us {max_us}");
}

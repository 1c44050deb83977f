//! Bookings and reads of one hot leg near the capacity of its replicas, while the central region fails.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_node::Request;
use epochkv_simulator::{Action, CpuCosts, NodeFault, Scenario};

use super::scripts::*;
use super::transaction_origin::create_transaction;
use super::transaction_recovery::create_addition;

/// By this time the ranges have moved apart.
const LOAD_START_MS: u64 = 20_000;
const FAULT_MS: u64 = LOAD_START_MS + 3_000;
/// By this time a failure should no longer affect transactions.
const RECOVERED_MS: u64 = FAULT_MS + 5_000;
const END_MS: u64 = FAULT_MS + 13_000;
/// Without a fault, 330 bookings per second succeed too.
const RATE_PER_S: u64 = 310;
const HOT_LEG: &str = "a/hot";
const CENTRAL_NODES: [u32; 2] = [1, 6];
const ORIGINS: [u32; 6] = [2, 3, 4, 7, 8, 9];

/// Returns the bookings, each with a read of [`HOT_LEG`]. The first second has half of the rate.
fn send_bookings() -> Script {
    let interval_us = 1_000_000 / RATE_PER_S as usize;
    let full_rate_us = (LOAD_START_MS + 1_000) * 1000;
    let times_us = (LOAD_START_MS * 1000..full_rate_us)
        .step_by(2 * interval_us)
        .chain((full_rate_us..END_MS * 1000).step_by(interval_us));
    let send_requests = |(index, time_us): (usize, u64)| {
        let keys = [HOT_LEG.to_owned(), format!("n/{}", index % 53), format!("z/{index}")];
        let operations = keys.map(|key| (key, create_addition(1)));
        let booking = create_transaction(format!("booking-{index}"), operations);
        let origin = NodeId(ORIGINS[index % ORIGINS.len()]);
        [Request::Transaction(booking), Request::Get(HOT_LEG.into())]
            .map(|request| (time_us, Action::SendMeasured(origin, request)))
    };
    times_us.enumerate().flat_map(send_requests).collect()
}

/// Requires a result for each request from [`RECOVERED_MS`] on, while `failed_nodes` are down.
fn assert_later_requests_succeed(failed_nodes: &[u32], seed: u64) {
    let script = [
        send_command(START_MS, 1, create_split("m")),
        send_bookings(),
        inject_fault(FAULT_MS, failed_nodes, NodeFault::Kill, END_MS - FAULT_MS + 1_000),
        create_script(END_MS + 4_000, Action::RecordEpoch),
    ];
    let mut scenario = Scenario {
        seed,
        cpu_costs: CpuCosts {
            request_us: 20,
            input_us: 5,
            frame_kib_us: 50,
            queue_event_us: 480,
            slowdown_factor: 1,
        },
        has_follow_up_reads: false,
        ..create_idle_scenario(PinnedProtocol::Timestamp, &script)
    };
    // A split by load would change the capacity.
    scenario.settings.policy.split_writes_per_s = 0;
    let report = run_passing_scenario(scenario.with_delmora_regions(2));
    let requests = report.scripted_requests.iter();
    let requests =
        Vec::from_iter(requests.filter(|request| request.time_us >= RECOVERED_MS * 1000));
    assert!(requests.len() as u64 >= 2 * RATE_PER_S * (END_MS - RECOVERED_MS) / 1000);
    let failure_count = requests.iter().filter(|request| request.latency_us.is_none()).count();
    assert_eq!(failure_count, 0, "requests have failed");
}

/// The control of the next test.
#[test]
fn hot_leg_near_its_capacity_fails_no_request() {
    assert_later_requests_succeed(&[], 0);
}

/// An expected failure: the backlog of the recovery does not end, and the origins refuse bookings about 10 s later.
#[test]
#[should_panic(expected = "requests have failed")]
fn hot_leg_near_its_capacity_fails_no_request_after_the_loss_of_the_central_region() {
    for seed in 0..4 {
        assert_later_requests_succeed(&CENTRAL_NODES, seed);
    }
}

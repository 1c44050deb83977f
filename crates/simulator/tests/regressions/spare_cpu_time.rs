//! Background work on nodes whose CPU time suffices for their load, and for little more.
//!
//! Each expected failure has a control with the same load and the same costs.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::Request;
use epochkv_simulator::{Action, CpuCosts, NodeFault, RunReport, Scenario, WatchAction};

use super::scripts::*;

const RANGE_COUNT: u64 = 20;
const SECOND_US: u64 = 1_000_000;

/// An even load on all ranges.
struct Trial {
    protocol: Option<PinnedProtocol>,
    nodes_per_region: usize,
    /// See [`CpuCosts::frame_kib_us`].
    frame_kib_us: u64,
    origins: &'static [u32],
    start_s: u64,
    end_s: u64,
    requests_per_s: u64,
    read_percent: u64,
    value_size: usize,
}

impl Trial {
    fn create_load(&self) -> Script {
        let send_request = |index: u64| {
            let time_us = self.start_s * SECOND_US + index * SECOND_US / self.requests_per_s;
            let origin = self.origins[index as usize / 3 % self.origins.len()];
            let key = format!("r{:04}/{index}", index * 7_919 % RANGE_COUNT);
            let request = match index * 37 % 100 < self.read_percent {
                true => Request::Get(key.into()),
                false => create_put(key, self.value_size),
            };
            (time_us, Action::SendMeasured(NodeId(origin), request))
        };
        (0..self.requests_per_s * (self.end_s - self.start_s)).map(send_request).collect()
    }

    /// Runs the load beside `script`.
    fn run_trial(self, script: Script) -> RunReport {
        let keys = (1..RANGE_COUNT).map(|index| format!("r{index:04}").into()).collect();
        let split = Request::Configure(ConfigCommand::Split { keys, reason: "test".into() });
        let script =
            [create_script(0, Action::SendOnce(NodeId(2), split)), self.create_load(), script];
        let scenario = Scenario {
            cpu_costs: CpuCosts {
                request_us: 200,
                input_us: 20,
                frame_kib_us: self.frame_kib_us,
                ..CpuCosts::default()
            },
            has_follow_up_reads: false,
            initial_protocol: self.protocol,
            duration_us: (self.end_s + 5) * SECOND_US,
            ..create_idle_scenario(PinnedProtocol::Timestamp, &script)
        };
        run_passing_scenario(scenario.with_delmora_regions(self.nodes_per_region))
    }
}

fn create_put(key: String, value_size: usize) -> Request {
    let (value, condition) = (vec![b'v'; value_size].into(), Condition::Always);
    let operation = Operation::Put { value, condition, returns_previous: false };
    Request::Write(Command { key: key.clone().into(), request_id: key.into(), operation })
}

/// Asserts that at most 1% of the requests from `start_s` on fail, or take longer than `max_latency_ms`.
#[track_caller]
fn assert_requests_are_served(report: &RunReport, start_s: u64, max_latency_ms: u64) {
    let requests = report.scripted_requests.iter();
    let requests = requests.filter(|request| request.time_us >= start_s * SECOND_US);
    let latencies_us = Vec::from_iter(requests.map(|request| request.latency_us));
    let failure_count = latencies_us.iter().filter(|latency_us| latency_us.is_none()).count();
    let slow_count =
        latencies_us.iter().flatten().filter(|&&us| us > max_latency_ms * 1000).count();
    assert!(
        failure_count + slow_count < latencies_us.len() / 100,
        "requests are slow: failure_count {failure_count}, slow_count {slow_count} of {}",
        latencies_us.len()
    );
}

/// The load fits the CPU time under the initial leader, which is node 1. Leaderless order sends more bytes per request.
fn assert_mixed_load_is_served(protocol: Option<PinnedProtocol>) {
    let trial = Trial {
        protocol,
        nodes_per_region: 1,
        frame_kib_us: 45_000,
        origins: &[1, 2, 3, 4, 5],
        start_s: 6,
        end_s: 50,
        requests_per_s: 200,
        read_percent: 72,
        value_size: 1,
    };
    assert_requests_are_served(&trial.run_trial(Script::new()), 40, 1_500);
}

#[test]
fn load_near_the_capacity_is_served_under_a_pinned_leader() {
    assert_mixed_load_is_served(Some(pin_leader_to_node_1()));
}

/// An expected failure: the policy compares round trips and no CPU time, so it leaves the leader and does not return.
#[test]
#[should_panic(expected = "requests are slow")]
fn load_near_the_capacity_is_served_after_the_switches_of_the_policy() {
    assert_mixed_load_is_served(None);
}

/// Ten nodes form two copysets, and `script` runs from 12 s on.
fn assert_writes_of_ten_nodes_are_served(script: Script) {
    let trial = Trial {
        protocol: Some(PinnedProtocol::Timestamp),
        nodes_per_region: 2,
        frame_kib_us: 15_000,
        origins: &[1, 2, 3, 4, 5],
        start_s: 6,
        end_s: 30,
        requests_per_s: 100,
        read_percent: 0,
        value_size: 200,
    };
    assert_requests_are_served(&trial.run_trial(script), 12, 1_500);
}

fn watch_prefix(prefix: &'static str) -> Script {
    let actions = [WatchAction::Create(prefix), WatchAction::Connect(NodeId(1))];
    actions.map(|action| (12 * SECOND_US, Action::Watch(action))).into()
}

#[test]
fn writes_near_the_capacity_are_served_beside_a_watch_of_one_range() {
    assert_writes_of_ten_nodes_are_served(watch_prefix("r0001"));
}

/// An expected failure: the gateway takes the changes of the other copyset at any load, and its own ranges wait for it.
#[test]
#[should_panic(expected = "requests are slow")]
fn writes_near_the_capacity_are_served_beside_a_watch_of_all_keys() {
    assert_writes_of_ten_nodes_are_served(watch_prefix("r"));
}

/// Node 1 has `fault` from 20 s on. Its replicas take 10 s of CPU time to receive, and the load comes through other nodes.
fn assert_writes_are_served_after_fault(fault: NodeFault, duration_ms: u64) {
    let trial = Trial {
        protocol: Some(PinnedProtocol::Timestamp),
        nodes_per_region: 1,
        frame_kib_us: 2_500,
        origins: &[2, 3, 4, 5],
        start_s: 16,
        end_s: 44,
        requests_per_s: 50,
        read_percent: 0,
        value_size: 500,
    };
    let load_value = |index: u64| {
        let put = create_put(format!("r{:04}/large-{index}", index % RANGE_COUNT), 10_000);
        (3 * SECOND_US + 30_000 * index, Action::SendOnce(NodeId(2), put))
    };
    let script =
        [(0..400).map(load_value).collect(), inject_fault(20_000, &[1], fault, duration_ms)];
    assert_requests_are_served(&trial.run_trial(script.concat()), 25, 400);
}

#[test]
fn writes_are_served_while_a_node_stays_down() {
    assert_writes_are_served_after_fault(NodeFault::Kill, 24_000);
}

/// An expected failure: the node votes in its first ranges while the images of the others take its CPU time.
#[test]
#[should_panic(expected = "requests are slow")]
fn writes_are_served_during_a_rebuild_that_takes_the_cpu_time_of_its_node() {
    assert_writes_are_served_after_fault(NodeFault::Wipe, 5_000);
}

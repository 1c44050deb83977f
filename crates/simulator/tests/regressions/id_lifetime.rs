//! The faults under which a request ID executes after its lifetime. It must still execute at most once, and never after an
//! answer of expired or cancelled, which the history checker verifies in every run.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_kv::{Command, Operation, format_request_id_with_lifetime};
use epochkv_node::Request;
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario};

use super::clock_jumps::{partition_nodes, set_all_wall_offsets, set_wall_offsets};
use super::scripts::*;

const KEY: &str = "key-00/late";
const NODES: [u32; 5] = [1, 2, 3, 4, 5];
const INCREMENT: Operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };

/// An increment through `node` at `time_ms`, whose ID has `age_ms` then. All `faults` have ended at `end_ms`.
struct LateWrite {
    faults: Script,
    time_ms: u64,
    node: u32,
    age_ms: i64,
    lifetime_s: u32,
    end_ms: u64,
}

impl LateWrite {
    fn send_attempt(&self, time_ms: u64, node: u32, operation: Operation) -> Script {
        let unix_ms = (START_WALL_MS + self.time_ms).saturating_add_signed(-self.age_ms);
        let request_id = format_request_id_with_lifetime(unix_ms, 1, self.lifetime_s);
        let command = Command { key: KEY.into(), request_id, operation };
        create_script(time_ms, Action::SendOnce(NodeId(node), Request::Write(command)))
    }

    fn run_script(&self, protocol: PinnedProtocol, requests: Script) -> RunReport {
        let script =
            [self.faults.clone(), self.send_attempt(self.time_ms, self.node, INCREMENT), requests];
        let duration_us = (self.end_ms + 1_000) * 1000;
        run_passing_scenario(Scenario { duration_us, ..create_idle_scenario(protocol, &script) })
    }

    /// Checks that the write executes if no client asks for its outcome. Then a client asks nodes 1 to 3 in turn, by retries
    /// or by resolves, and reads the key in between.
    fn assert_late_execution_and_final_answers(&self) {
        self.run_script(
            pin_leader_to_node_1(),
            create_script(self.end_ms, Action::CheckValue(KEY, "1")),
        );
        let remaining_ms = (i64::from(self.lifetime_s + 1) * 1000 - self.age_ms).max(0) as u64;
        let expiry_ms = (self.time_ms + remaining_ms).min(self.end_ms - 4_000);
        for protocol in list_protocols() {
            for (start_ms, operation) in [
                (self.time_ms - 1, Operation::Resolve),
                (expiry_ms, Operation::Resolve),
                (expiry_ms, INCREMENT),
            ] {
                let times_ms = (start_ms..self.end_ms).step_by(130);
                let requests =
                    times_ms.zip([2, 3, 1].into_iter().cycle()).flat_map(|(time_ms, node)| {
                        let read = Action::SendOnce(NodeId(node), Request::Get(KEY.into()));
                        [
                            self.send_attempt(time_ms, node, operation.clone()),
                            create_script(time_ms, read),
                        ]
                        .concat()
                    });
                let counters = self.run_script(protocol.clone(), requests.collect()).load_counters;
                let names = [
                    "sim_response_write_applied",
                    "sim_response_write_cancelled",
                    "sim_response_write_expired",
                ];
                let answer_count: u64 = names.map(|name| counters.get_count(name)).iter().sum();
                assert!(answer_count > 10, "{protocol:?}, {operation:?}: {counters:?}");
            }
        }
    }
}

fn list_protocols() -> [PinnedProtocol; 3] {
    [pin_leader_to_node_1(), PinnedProtocol::Timestamp, PinnedProtocol::Dependency]
}

fn start_with_slow_clocks() -> Script {
    [set_all_wall_offsets(100, -900_000), inject_fault(200, &NODES, NodeFault::Kill, 100)].concat()
}

#[test]
fn answers_are_final_while_all_clocks_are_behind() {
    let faults = start_with_slow_clocks();
    LateWrite { faults, time_ms: 15_000, node: 1, age_ms: 300_000, lifetime_s: 60, end_ms: 20_000 }
        .assert_late_execution_and_final_answers();
}

#[test]
fn answers_are_final_while_most_running_nodes_have_slightly_slow_clocks() {
    let faults = [
        inject_fault(5_000, &[4, 5], NodeFault::Kill, 15_000),
        set_wall_offsets(12_000, &[2, 3], -12_000),
    ]
    .concat();
    LateWrite { faults, time_ms: 16_000, node: 1, age_ms: 10_000, lifetime_s: 5, end_ms: 25_000 }
        .assert_late_execution_and_final_answers();
}

/// A correction is a forward jump, which counts only once it has settled.
#[test]
fn answers_are_final_before_a_correction_of_slow_clocks_has_settled() {
    for (faults, time_ms, age_ms) in [
        (set_all_wall_offsets(5_000, 300_000), 10_000, -230_000),
        ([start_with_slow_clocks(), set_all_wall_offsets(8_000, 0)].concat(), 15_000, 300_000),
    ] {
        LateWrite { faults, time_ms, node: 1, age_ms, lifetime_s: 60, end_ms: 20_000 }
            .assert_late_execution_and_final_answers();
    }
}

/// The leader takes the write at the end of its freeze, before any heartbeat shows the pause.
#[test]
fn answers_are_final_before_the_first_heartbeat_after_a_freeze() {
    let faults = [
        inject_fault(5_000, &[4, 5], NodeFault::Kill, 50_000),
        inject_fault(10_000, &[1], NodeFault::Freeze, 20_000),
        cut_links(10_000, &[2, 3], &[1], 20_200),
    ]
    .concat();
    LateWrite { faults, time_ms: 30_010, node: 1, age_ms: 12_000, lifetime_s: 2, end_ms: 60_000 }
        .assert_late_execution_and_final_answers();
}

/// The leader's monotonic clock shows no pause, so it does not check the backlog.
#[test]
fn answers_are_final_for_a_proposal_that_expires_during_a_freeze_of_the_leader() {
    let faults = [
        inject_fault(5_000, &[1], NodeFault::Freeze, 20_000),
        inject_fault(5_000, &[3, 4], NodeFault::Pause, 24_000),
    ]
    .concat();
    LateWrite { faults, time_ms: 5_010, node: 5, age_ms: 0, lifetime_s: 2, end_ms: 35_000 }
        .assert_late_execution_and_final_answers();
}

/// The delay is below the failure timeout.
#[test]
fn answers_are_final_for_a_proposal_that_expires_on_a_working_link() {
    let delay_link = |id| create_script(4_000, Action::DelayLink(NodeId(5), NodeId(id), 450_000));
    let faults = (1..=4).flat_map(delay_link).collect();
    LateWrite { faults, time_ms: 5_600, node: 5, age_ms: 60_000, lifetime_s: 60, end_ms: 12_000 }
        .assert_late_execution_and_final_answers();
}

/// The leader has given the write a slot, and every closing with its report carries that slot. Nodes 3 to 5 reach only
/// node 2, which therefore never suspects a majority, and answers a read before the leader returns at 17.8 s.
#[test]
fn answers_are_final_for_a_write_that_a_closing_carries_after_a_partial_partition() {
    let faults = [
        partition_nodes(&[3], &[4, 5], 12_000),
        partition_nodes(&[4], &[5], 12_000),
        partition_nodes(&[2, 3, 4, 5], &[1], 12_800),
    ]
    .concat();
    let write =
        LateWrite { faults, time_ms: 5_010, node: 1, age_ms: 0, lifetime_s: 2, end_ms: 24_000 };
    write.assert_late_execution_and_final_answers();
    let read = create_script(17_100, Action::Send(NodeId(2), Request::Get(KEY.into())));
    let report = write.run_script(pin_leader_to_node_1(), read);
    let latency_us = report.scripted_requests.last().unwrap().latency_us.unwrap();
    assert!(latency_us < 700_000, "latency_us {latency_us}");
}

/// Afterwards all nodes restart with clocks by which the ID is within its lifetime.
#[test]
fn id_that_was_answered_as_expired_does_not_execute_under_slow_clocks() {
    let faults =
        [set_all_wall_offsets(7_000, -900_000), inject_fault(7_100, &NODES, NodeFault::Kill, 100)]
            .concat();
    let write = LateWrite {
        faults,
        time_ms: 5_000,
        node: 1,
        age_ms: 70_000,
        lifetime_s: 60,
        end_ms: 20_000,
    };
    for protocol in list_protocols() {
        let retries = NODES.map(|node| write.send_attempt(15_000, node, INCREMENT)).concat();
        let counters = write.run_script(protocol, retries).load_counters;
        assert_eq!(counters.get_count("sim_response_write_expired"), 6, "{counters:?}");
    }
}

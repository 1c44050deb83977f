//! Switches and retries must not sustain an overload after its trigger has ended.
//!
//! The nodes have the CPU time for the load, which the seconds before the trigger show, and little more.

use std::ops::Range;

use epochkv_consensus::{KeyInterval, NodeId, Pin, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::Request;
use epochkv_simulator::{Action, CpuCosts, NodeFault, RunReport, Scenario, run_scenario};

const SECOND_US: u64 = 1_000_000;
const WRITES_PER_S: u64 = 50;
const LOAD_START_S: u64 = 6;
const TRIGGER_S: Range<u64> = 11..16;

/// Five nodes with an even load of writes.
struct Trial {
    protocol: Option<PinnedProtocol>,
    range_count: u64,
    frame_kib_us: u64,
    fault: NodeFault,
    faulty_nodes: Range<u32>,
    fault_s: Range<u64>,
    end_s: u64,
}

impl Trial {
    /// Returns a trial in which all nodes have a quarter of their CPU time during [`TRIGGER_S`].
    fn new(protocol: Option<PinnedProtocol>) -> Self {
        Self {
            protocol,
            range_count: 200,
            frame_kib_us: 30_000,
            fault: NodeFault::SlowCpu,
            faulty_nodes: 1..6,
            fault_s: TRIGGER_S,
            end_s: 24,
        }
    }

    fn run_trial(self) -> RunReport {
        let mut script = vec![(0, Action::SendOnce(NodeId(1), create_split(self.range_count)))];
        for index in 0..WRITES_PER_S * (self.end_s - LOAD_START_S) {
            let time_us = LOAD_START_S * SECOND_US + index * SECOND_US / WRITES_PER_S;
            let node = 1 + (index / 3 % 5) as u32;
            let is_down = self.fault == NodeFault::Kill
                && self.faulty_nodes.contains(&node)
                && (self.fault_s.start..=self.fault_s.end).contains(&(time_us / SECOND_US));
            let write = create_write(index, index * 7_919 % self.range_count);
            script.extend((!is_down).then_some((time_us, Action::Send(NodeId(node), write))));
        }
        let duration_us = (self.fault_s.end - self.fault_s.start) * SECOND_US;
        script.extend(self.faulty_nodes.map(|node| {
            (self.fault_s.start * SECOND_US, Action::Fault(NodeId(node), self.fault, duration_us))
        }));
        let scenario = Scenario {
            cpu_costs: CpuCosts {
                request_us: 200,
                input_us: 20,
                frame_kib_us: self.frame_kib_us,
                queue_event_us: 0,
                slowdown_factor: 4,
            },
            operation_interval_us: u64::from(u32::MAX),
            has_follow_up_reads: false,
            initial_protocol: self.protocol,
            ..Scenario::from_script(PinnedProtocol::Dependency, script)
        };
        let report = run_scenario(scenario.with_delmora_regions(1), false);
        assert_eq!(report.failure, None);
        report
    }
}

fn create_split(range_count: u64) -> Request {
    let keys = (1..range_count).map(|index| format!("r{index:04}").into()).collect();
    Request::Configure(ConfigCommand::Split { keys, reason: "test".into() })
}

fn create_write(index: u64, range_index: u64) -> Request {
    let operation =
        Operation::Put { value: "v".into(), condition: Condition::Always, returns_previous: false };
    let key = format!("r{range_index:04}/{index}").into();
    Request::Write(Command { key, request_id: format!("p{index}").into(), operation })
}

/// Returns the count of the writes of `times_s` that have failed.
fn count_failures(report: &RunReport, times_s: Range<u64>) -> usize {
    let failed = report.scripted_requests.iter().filter(|request| request.latency_us.is_none());
    failed.filter(|request| times_s.contains(&(request.time_us / SECOND_US))).count()
}

fn assert_shortage_is_not_sustained(protocol: PinnedProtocol) {
    let report = Trial::new(Some(protocol)).run_trial();
    assert_eq!(count_failures(&report, 0..TRIGGER_S.start - 1), 0);
    let recovery_count = report.load_counters.get_count("switch_recovery");
    let failure_count = count_failures(&report, TRIGGER_S.end..u64::MAX);
    assert_eq!((recovery_count, failure_count), (0, 0));
}

#[test]
fn shortage_of_cpu_time_in_dependency_order_causes_no_recovery_and_no_later_failure() {
    assert_shortage_is_not_sustained(PinnedProtocol::Dependency);
}

#[test]
fn shortage_of_cpu_time_under_leaders_causes_no_recovery_and_no_later_failure() {
    assert_shortage_is_not_sustained(PinnedProtocol::MultiPaxos { leader_region: None });
}

#[test]
fn returning_majority_needs_little_more_than_one_ballot_per_range() {
    let trial = Trial {
        frame_kib_us: 15_000,
        fault: NodeFault::Kill,
        faulty_nodes: 1..4,
        end_s: 26,
        ..Trial::new(Some(PinnedProtocol::Dependency))
    };
    let (range_count, report) = (trial.range_count, trial.run_trial());
    let ballot_count = report.load_counters.get_count("switch_recovery")
        + report.load_counters.get_count("switch_takeover");
    assert!(ballot_count < range_count * 3 / 2, "ballot_count {ballot_count}");
    assert_eq!(count_failures(&report, 24..u64::MAX), 0);
}

/// An expected failure: the catch-ups and switches of all ranges take the CPU time of the writes.
#[test]
#[should_panic(expected = "writes have failed")]
fn writes_succeed_two_seconds_after_a_majority_returns_without_spare_cpu_time() {
    let trial = Trial {
        fault: NodeFault::Kill,
        faulty_nodes: 1..4,
        ..Trial::new(Some(PinnedProtocol::Dependency))
    };
    let failure_count = count_failures(&trial.run_trial(), TRIGGER_S.end + 2..u64::MAX);
    assert_eq!(failure_count, 0, "writes have failed");
}

/// Returns the count of ranges that leave dependency order after a simultaneous burst of conflicts in each, while the
/// cycles of three peers of their coordinator last `cycle_us`.
fn count_escapes(range_count: u64, cycle_us: u64) -> u64 {
    let (burst_us, end_us) = (8 * SECOND_US, 13 * SECOND_US);
    let pin =
        Some(Pin { protocol: PinnedProtocol::Dependency, is_strict: false, expires_at_ms: None });
    let configure = |command| Action::SendOnce(NodeId(1), Request::Configure(command));
    let mut script = vec![
        (0, configure(ConfigCommand::Pin { interval: KeyInterval::default(), pin })),
        (2 * SECOND_US, Action::SendOnce(NodeId(1), create_split(range_count))),
    ];
    for index in 0..20 * range_count {
        let Request::Write(command) = create_write(index, index % range_count) else {
            unreachable!()
        };
        let write = Request::Write(Command { key: command.key.slice(..5), ..command });
        let node = NodeId([1, 3][(index / range_count % 2) as usize]);
        script.push((burst_us + index / range_count * 30_000, Action::Send(node, write)));
    }
    run_with_slow_peers(script, cycle_us, end_us).load_counters.get_count("sim_cause_escape")
}

/// Returns the count of ranges that the policy improves during 10 s of writes through node 3, while the cycles of three
/// other nodes last `cycle_us`.
fn count_improvements(range_count: u64, cycle_us: u64) -> u64 {
    let (start_us, end_us) = (LOAD_START_S * SECOND_US, 16 * SECOND_US);
    let mut script = vec![(0, Action::SendOnce(NodeId(1), create_split(range_count)))];
    for (index, time_us) in (0..).zip((start_us..end_us).step_by(5_000)) {
        script.push((time_us, Action::Send(NodeId(3), create_write(index, index % range_count))));
    }
    run_with_slow_peers(script, cycle_us, end_us).load_counters.get_count("sim_cause_improvement")
}

/// Runs `script`. From [`LOAD_START_S`] until `end_us`, the cycles of nodes 2, 4 and 5 last `cycle_us`.
fn run_with_slow_peers(script: Vec<(u64, Action)>, cycle_us: u64, end_us: u64) -> RunReport {
    run_with_intermittently_slow_peers(script, cycle_us, end_us, |_| true)
}

/// Like [`run_with_slow_peers`], but only the cycles whose time satisfies `is_slow_at` are long.
fn run_with_intermittently_slow_peers(
    mut script: Vec<(u64, Action)>,
    cycle_us: u64,
    end_us: u64,
    is_slow_at: impl Fn(&u64) -> bool,
) -> RunReport {
    const REQUEST_US: u64 = 10;
    for node in [2, 4, 5].map(NodeId) {
        script.push((LOAD_START_S * SECOND_US, Action::Fault(node, NodeFault::SlowCpu, end_us)));
        let times_us = (LOAD_START_S * SECOND_US..end_us).step_by(cycle_us as usize + 10_000);
        script.extend(
            times_us
                .filter(&is_slow_at)
                .map(|time_us| (time_us, Action::Send(node, Request::Get("a".into())))),
        );
    }
    let scenario = Scenario {
        cpu_costs: CpuCosts {
            request_us: REQUEST_US,
            slowdown_factor: cycle_us / REQUEST_US,
            ..CpuCosts::default()
        },
        operation_interval_us: u64::from(u32::MAX),
        has_follow_up_reads: false,
        initial_protocol: None,
        ..Scenario::from_script(PinnedProtocol::Dependency, script)
    };
    let report = run_scenario(scenario.with_delmora_regions(1), false);
    assert_eq!(report.failure, None);
    report
}

#[test]
fn policy_switches_few_ranges_while_the_nodes_are_overloaded() {
    assert_eq!(count_escapes(50, 10_000), 50);
    let switch_count = count_escapes(50, 150_000);
    assert!((1..20).contains(&switch_count), "switch_count {switch_count}");
}

#[test]
fn policy_improves_few_ranges_while_the_nodes_are_overloaded() {
    assert_eq!(count_improvements(50, 10_000), 50);
    let switch_count = count_improvements(50, 60_000);
    assert!((1..20).contains(&switch_count), "switch_count {switch_count}");
}

/// Returns how often node 1 stops voting. It does not run for 250 of every 400 ms, while the cycles of three peers last
/// `cycle_us` for two of every three seconds.
fn count_self_exclusions(cycle_us: u64) -> u64 {
    let (start_us, end_us) = ((LOAD_START_S + 1) * SECOND_US, 18 * SECOND_US);
    let mut script = Vec::new();
    for (index, time_us) in (0..).zip((start_us..end_us).step_by(400_000)) {
        script.push((time_us, Action::Send(NodeId(1), create_write(index, 0))));
        script.push((time_us + 50_000, Action::Stop(NodeId(1), 250_000)));
    }
    let is_slow_at = |time_us: &u64| time_us / SECOND_US % 3 < 2;
    let report = run_with_intermittently_slow_peers(script, cycle_us, end_us, is_slow_at);
    report.load_counters.get_count("node_slow")
}

#[test]
fn stalling_node_keeps_voting_between_the_long_cycles_of_its_overloaded_peers() {
    assert_eq!([10_000, 130_000].map(count_self_exclusions), [1, 0]);
}

#[test]
fn coordinator_backs_off_while_the_configuration_log_does_not_answer() {
    // Nodes 1 to 5 hold the configuration log, and nodes 6 to 10 the key range.
    let kill = |node| Action::Fault(NodeId(node), NodeFault::Kill, 70 * SECOND_US);
    let mut script = Vec::from([1, 2, 3].map(|node| (3 * SECOND_US, kill(node))));
    script.extend([(4 * SECOND_US, kill(10)), (64 * SECOND_US, Action::RecordEpoch)]);
    let scenario = Scenario {
        operation_interval_us: u64::from(u32::MAX),
        ..Scenario::from_script(PinnedProtocol::Dependency, script)
    };
    let report = run_scenario(scenario.with_delmora_regions(2), false);
    assert_eq!(report.failure, None);
    let timeout_count = report.load_counters.get_count("request_timeout");
    assert!((3..=8).contains(&timeout_count), "timeout_count {timeout_count}");
}

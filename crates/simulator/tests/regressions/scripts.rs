//! The builders of scripted schedules.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::{ConfigCommand, NodeState};
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::Request;
use epochkv_simulator::{Action, Counters, NodeFault, RunReport, Scenario, run_scenario};

pub type Script = Vec<(u64, Action)>;

pub const LEADER: PinnedProtocol = PinnedProtocol::MultiPaxos { leader_region: None };
/// By this time the scenario's pin is in effect.
pub const START_MS: u64 = 2_000;
/// The Unix time at which a simulation starts.
pub const START_WALL_MS: u64 = 1_800_000_000_000;

pub fn inject_fault(time_ms: u64, nodes: &[u32], fault: NodeFault, duration_ms: u64) -> Script {
    nodes
        .iter()
        .map(|&node| (time_ms * 1000, Action::Fault(NodeId(node), fault, duration_ms * 1000)))
        .collect()
}

pub fn cut_links(time_ms: u64, senders: &[u32], receivers: &[u32], duration_ms: u64) -> Script {
    let pairs = senders.iter().flat_map(|sender| {
        receivers.iter().map(move |receiver| (NodeId(*sender), NodeId(*receiver)))
    });
    pairs
        .map(|(sender, receiver)| {
            (time_ms * 1000, Action::CutLink(sender, receiver, duration_ms * 1000))
        })
        .collect()
}

/// Writes the workload's first key through each of `nodes`.
pub fn send_puts(time_ms: u64, nodes: &[u32], value_size: usize) -> Script {
    let send_put = |(index, &node)| {
        let operation = Operation::Put {
            value: vec![b'v'; value_size].into(),
            condition: Condition::Always,
            returns_previous: true,
        };
        let command = Command {
            key: "key-00".into(),
            request_id: format!("put-{index}-{time_ms}").into(),
            operation,
        };
        (time_ms * 1000, Action::Send(NodeId(node), Request::Write(command)))
    };
    nodes.iter().enumerate().map(send_put).collect()
}

pub fn send_put(time_ms: u64, node: u32, key: &'static str, value_size: usize) -> Script {
    let (value, condition) = (vec![b'v'; value_size].into(), Condition::Always);
    let operation = Operation::Put { value, condition, returns_previous: false };
    let command =
        Command { key: key.into(), request_id: format!("put-{time_ms}").into(), operation };
    create_script(time_ms, Action::Send(NodeId(node), Request::Write(command)))
}

/// Reads the workload's first key through `node` every 20 ms.
pub fn send_reads(times_ms: Range<u64>, node: u32) -> Script {
    let read = Action::Send(NodeId(node), Request::Get("key-00".into()));
    times_ms.step_by(20).map(|time_ms| (time_ms * 1000, read.clone())).collect()
}

pub fn pin_leader_to_node_1() -> PinnedProtocol {
    PinnedProtocol::MultiPaxos { leader_region: Some("region-0".into()) }
}

pub fn send_command(time_ms: u64, node: u32, command: ConfigCommand) -> Script {
    vec![(time_ms * 1000, Action::Send(NodeId(node), Request::Configure(command)))]
}

pub fn drain_node(time_ms: u64, node: u32) -> Script {
    send_command(
        time_ms,
        2,
        ConfigCommand::SetNodeState { node: NodeId(node), state: NodeState::Draining },
    )
}

pub fn create_script(time_ms: u64, action: Action) -> Script {
    vec![(time_ms * 1000, action)]
}

/// Returns a scenario whose only requests are those of the script and of the final checks.
pub fn create_idle_scenario(protocol: PinnedProtocol, parts: &[Script]) -> Scenario {
    Scenario {
        operation_interval_us: u64::from(u32::MAX),
        ..Scenario::from_script(protocol, parts.concat())
    }
}

#[track_caller]
pub fn run_passing_scenario(scenario: Scenario) -> RunReport {
    let report = run_scenario(scenario, false);
    if let Some(failure) = &report.failure {
        panic!("{failure}");
    }
    report
}

#[track_caller]
pub fn assert_passes(scenario: Scenario) -> Counters {
    run_passing_scenario(scenario).counters
}

/// Like [`assert_passes`], and requires a result for the script's last request.
#[track_caller]
pub fn assert_last_request_is_answered(scenario: Scenario) -> Counters {
    let report = run_passing_scenario(scenario);
    let request = report.scripted_requests.last().expect("the script has a request");
    assert!(request.latency_us.is_some(), "Liveness at {} us: no result", request.time_us);
    report.counters
}

/// Returns the first of `times_ms`, in steps of 5 ms, at which `scenario` has switched the first key range.
pub fn find_switch_time_ms(mut scenario: Scenario, times_ms: Range<u64>) -> u64 {
    let samples =
        times_ms.clone().step_by(5).flat_map(|time_ms| create_script(time_ms, Action::RecordEpoch));
    scenario.script.splice(0..0, samples);
    let epochs = run_scenario(scenario, false).recorded_epochs;
    let later_count =
        epochs.iter().rev().take_while(|epoch| epoch.number > epochs[0].number).count();
    assert_ne!(later_count, 0, "the range has no switch in {times_ms:?}");
    times_ms.end - 5 * later_count as u64
}

pub fn create_split(key: &'static str) -> ConfigCommand {
    ConfigCommand::Split { keys: vec![key.into()], reason: "test".into() }
}

/// Returns an idle scenario with two nodes per region.
pub fn create_ten_node_scenario(script: &[Script]) -> Scenario {
    Scenario {
        machine_regions: (0..10).map(|index| index % 5).collect(),
        initial_node_count: 10,
        ..create_idle_scenario(PinnedProtocol::Dependency, script)
    }
}

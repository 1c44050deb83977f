//! What a failure costs in simulated time and in switches, with the delays between Delmora's regions.
//!
//! Nodes 6 to 10 hold the only key range. Node `n - 5` is in the region of node `n`, and monitors it.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_control::ConfigCommand;
use epochkv_kv::{Command, Condition, Operation};
use epochkv_node::Request;
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario, run_scenario};

const MEMBERS: [u32; 5] = [6, 7, 8, 9, 10];
/// By this time the pin is in effect, and the load has run for two seconds.
const FAULT_MS: u64 = 3_000;
const WRITE_INTERVAL_MS: usize = 40;

/// A script with writes through `writers` from 2 s before [`FAULT_MS`] on.
struct Trial {
    protocol: PinnedProtocol,
    writers: Vec<u32>,
    end_ms: u64,
    failure_timeout_ms: Option<u64>,
    script: Vec<(u64, Action)>,
}

impl Trial {
    /// Returns a trial in timestamp order, with writes through every member but the `affected` ones.
    fn new(affected: &[u32], duration_ms: u64) -> Self {
        Self {
            protocol: PinnedProtocol::Timestamp,
            writers: MEMBERS.into_iter().filter(|node| !affected.contains(node)).collect(),
            end_ms: FAULT_MS + duration_ms,
            failure_timeout_ms: None,
            script: Vec::new(),
        }
    }

    /// Adds `action` at `offset_ms` after [`FAULT_MS`].
    fn add_action(&mut self, offset_ms: u64, action: Action) {
        self.script.push(((FAULT_MS + offset_ms) * 1000, action));
    }

    /// Delays both directions of the links from `node` to `peers`.
    fn delay_links(&mut self, offset_ms: u64, node: u32, peers: &[u32], delay_ms: u64) {
        for &peer in peers.iter().filter(|&&peer| peer != node) {
            for (sender, receiver) in [(node, peer), (peer, node)] {
                let action = Action::DelayLink(NodeId(sender), NodeId(receiver), delay_ms * 1000);
                self.add_action(offset_ms, action);
            }
        }
    }

    fn cut_links(&mut self, senders: &[u32], receivers: &[u32], duration_ms: u64) {
        for &sender in senders {
            for &receiver in receivers.iter().filter(|&&receiver| receiver != sender) {
                let action = Action::CutLink(NodeId(sender), NodeId(receiver), duration_ms * 1000);
                self.add_action(0, action);
            }
        }
    }

    #[track_caller]
    fn run_trial(mut self) -> Outcome {
        for time_ms in (FAULT_MS - 2_000..self.end_ms).step_by(WRITE_INTERVAL_MS) {
            let writes = self.writers.iter().map(|&node| create_write(time_ms, node));
            self.script.extend(writes.map(|action| (time_ms * 1000, action)));
        }
        self.add_action(0, Action::RecordEpoch);
        self.add_action(self.end_ms - FAULT_MS, Action::RecordEpoch);
        let mut scenario = Scenario {
            operation_interval_us: u64::from(u32::MAX),
            ..Scenario::from_script(self.protocol, self.script)
        };
        if let Some(timeout_ms) = self.failure_timeout_ms {
            scenario.settings.failure_timeout_ms = timeout_ms;
        }

        let report = run_scenario(scenario.with_delmora_regions(2), false);
        assert_eq!(report.failure, None);
        Outcome(report)
    }
}

fn create_write(time_ms: u64, node: u32) -> Action {
    let operation =
        Operation::Put { value: "v".into(), condition: Condition::Always, returns_previous: true };
    let request_id = format!("put-{node}-{time_ms}").into();
    let command = Command { key: "key-00".into(), request_id, operation };
    Action::Send(NodeId(node), Request::Write(command))
}

struct Outcome(RunReport);

impl Outcome {
    /// Returns the highest latency of the writes that were sent in `times_ms`; `u64::MAX` if one has failed.
    fn get_max_latency_ms(&self, times_ms: Range<u64>) -> u64 {
        let requests = self.0.scripted_requests.iter();
        let selected = requests.filter(|request| times_ms.contains(&(request.time_us / 1000)));
        let latencies_ms =
            selected.map(|request| request.latency_us.map_or(u64::MAX, |us| us / 1000));
        latencies_ms.max().expect("times_ms has a write")
    }

    /// Checks the latency of all writes, the count of switches, and the count of named members at the end.
    #[track_caller]
    fn assert_cost(
        &self,
        max_latency_ms: u64,
        max_switch_count: u64,
        named_count: usize,
        case: &str,
    ) {
        let [first, last] = &self.0.recorded_epochs[..] else { panic!("{case}: no epochs") };
        let latency_ms = self.get_max_latency_ms(0..u64::MAX);
        let (switch_count, named) = (last.number.0 - first.number.0, last.get_named_members());
        let description = format!(
            "{case}: latency_ms {latency_ms}, switch_count {switch_count}, named {:05b}",
            named.0
        );
        println!("{description}");
        let is_cheap = latency_ms <= max_latency_ms && switch_count <= max_switch_count;
        assert!(is_cheap && named.len() == named_count, "{description}");
    }
}

#[test]
fn failed_node_delays_no_write_beyond_750_ms() {
    for node in MEMBERS {
        let kill = Action::Fault(NodeId(node), NodeFault::Kill, 2_000_000);
        for (name, action) in [("kill", kill), ("pause", Action::Stop(NodeId(node), 2_000_000))] {
            let mut trial = Trial::new(&[node], 5_000);
            trial.add_action(0, action);
            trial.run_trial().assert_cost(750, 2, 5, &format!("{name} of node {node}"));
        }
    }
}

#[test]
fn refused_connection_starts_the_recovery_without_any_timeout() {
    for node in MEMBERS {
        let mut trial = Trial { failure_timeout_ms: Some(8_000), ..Trial::new(&[node], 2_000) };
        trial.add_action(0, Action::Fault(NodeId(node), NodeFault::Kill, 3_000_000));
        trial.add_action(2, Action::ReportExit(NodeId(node - 5), NodeId(node)));
        trial.run_trial().assert_cost(750, 1, 4, &format!("exit of node {node}"));
    }
}

#[test]
fn recovery_names_no_member_that_has_fallen_silent_meanwhile() {
    let mut trial = Trial::new(&[7, 9], 4_000);
    // One long gap raises the timeouts for node 9, so that it is not yet suspected at the closing.
    trial.delay_links(0, 9, &MEMBERS, 380);
    trial.delay_links(30, 9, &MEMBERS, 0);
    for member in MEMBERS.into_iter().filter(|&member| member != 9) {
        trial.add_action(1_000, Action::CutLink(NodeId(9), NodeId(member), 3_100_000));
    }
    trial.add_action(1_250, Action::Stop(NodeId(7), 3_000_000));
    trial.run_trial().assert_cost(1_000, 1, 3, "two failures");
}

/// An expected failure: the silence of node 9 is too short at the closing, so the successor waits for its timeout.
#[test]
#[should_panic(expected = "late second failure")]
fn member_that_fails_just_before_a_closing_costs_no_second_recovery() {
    let mut trial = Trial::new(&[7, 9], 4_000);
    trial.delay_links(0, 9, &MEMBERS, 380);
    trial.delay_links(30, 9, &MEMBERS, 0);
    for member in MEMBERS.into_iter().filter(|&member| member != 9) {
        trial.add_action(1_400, Action::CutLink(NodeId(9), NodeId(member), 2_700_000));
    }
    trial.add_action(1_250, Action::Stop(NodeId(7), 3_000_000));
    trial.run_trial().assert_cost(1_000, 1, 3, "late second failure");
}

#[test]
fn last_write_that_reached_one_member_costs_no_fetch() {
    // Node 10 is the only one to get the write, and neither the sealer nor near it.
    let mut trial = Trial::new(&[7], 2_000);
    trial.cut_links(&[7], &[6, 8, 9], 3_000);
    trial.add_action(0, create_write(FAULT_MS, 7));
    trial.add_action(2, Action::Stop(NodeId(7), 3_000_000));
    let mut outcome = trial.run_trial();
    outcome.0.scripted_requests.retain(|request| request.node != NodeId(7));
    outcome.assert_cost(750, 1, 4, "partial send");
}

#[test]
fn isolated_region_delays_no_write_beyond_1100_ms() {
    for node in MEMBERS {
        let inside = [node - 5, node];
        let outside: Vec<_> = (1..=10).filter(|other| !inside.contains(other)).collect();
        let mut trial = Trial::new(&[node], 7_000);
        trial.cut_links(&inside, &outside, 3_000);
        trial.cut_links(&outside, &inside, 3_000);
        trial.run_trial().assert_cost(1_100, 2, 5, &format!("region of node {node}"));
    }
}

#[test]
fn failed_leader_with_a_lease_delays_no_write_beyond_1500_ms() {
    for node in MEMBERS {
        let leader_region = Some(format!("region-{}", node - 6));
        let protocol = PinnedProtocol::MultiPaxos { leader_region };
        let mut trial = Trial { protocol, ..Trial::new(&[node], 2_000) };
        trial.add_action(0, Action::Fault(NodeId(node), NodeFault::Kill, 3_000_000));
        trial.run_trial().assert_cost(1_500, 1, 4, &format!("leader {node}"));
    }
}

#[test]
fn returning_majority_excludes_no_member() {
    for is_paused in [false, true] {
        let mut trial = Trial::new(&[6, 7, 10], 7_000);
        for node in [6, 7, 10] {
            if is_paused {
                trial.add_action(0, Action::Stop(NodeId(node), 3_000_000));
            } else {
                trial.cut_links(&[node], &MEMBERS, 3_000);
                trial.cut_links(&MEMBERS, &[node], 3_000);
            }
        }
        let mut outcome = trial.run_trial();
        outcome.0.scripted_requests.retain(|request| request.time_us >= (FAULT_MS + 3_000) * 1000);
        // The monitors report paused nodes one by one, so a survivor has sealed the epoch.
        outcome.assert_cost(1_500, is_paused.into(), 5, &format!("is_paused {is_paused}"));
    }
}

#[test]
fn heartbeats_to_the_monitor_wait_for_no_sync() {
    let mut trial = Trial::new(&[], 2_000);
    trial.add_action(0, Action::Fault(NodeId(8), NodeFault::DiskStall, 600_000));
    let outcome = trial.run_trial();
    outcome.assert_cost(400, 0, 5, "one slow sync");
    assert_eq!(outcome.0.load_counters.get_count("watched_node_silent"), 0);
}

#[test]
fn member_with_a_stalled_disk_leaves_before_it_stops() {
    let mut trial = Trial::new(&[8], 8_000);
    for offset_ms in (0..8_000).step_by(1_600) {
        trial.add_action(offset_ms, Action::Fault(NodeId(8), NodeFault::DiskStall, 1_500_000));
    }
    trial.run_trial().assert_cost(750, 1, 4, "stalled disk");
}

#[test]
fn monitor_that_is_cut_off_paused_or_killed_causes_no_switch() {
    let mut trial = Trial::new(&[], 4_000);
    trial.cut_links(&[6], &[1], 3_000);
    trial.add_action(0, Action::Stop(NodeId(2), 400_000));
    trial.add_action(0, Action::Fault(NodeId(3), NodeFault::Kill, 3_000_000));
    trial.run_trial().assert_cost(400, 0, 5, "monitors");
}

#[test]
fn idle_node_is_not_monitored() {
    let mut trial = Trial::new(&MEMBERS, 2_000);
    for node in [1, 8] {
        trial.add_action(0, Action::Stop(NodeId(node), 300_000));
    }
    let counters = trial.run_trial().0.load_counters;
    assert_eq!(counters.get_count("watched_node_silent"), 0);
}

#[test]
fn pauses_of_the_whole_machine_cause_no_switch() {
    let mut trial = Trial::new(&[], 12_000);
    let pauses_ms = [(0, 170), (2_000, 700)].into_iter();
    for (offset_ms, duration_ms) in
        pauses_ms.chain((4_000..10_000).step_by(400).map(|at_ms| (at_ms, 300)))
    {
        for node in 1..=10 {
            let duration_us = (duration_ms + u64::from(node)) * 1000;
            trial.add_action(offset_ms, Action::Stop(NodeId(node), duration_us));
        }
    }
    trial.run_trial().assert_cost(1_300, 0, 5, "machine");
}

#[test]
fn repeated_short_pauses_cause_one_switch() {
    let mut trial = Trial::new(&[7], 10_000);
    for offset_ms in (0..10_000).step_by(2_000) {
        trial.add_action(offset_ms, Action::Stop(NodeId(7), 200_000));
    }
    trial.run_trial().assert_cost(750, 1, 5, "short pauses");
}

#[test]
fn delay_swings_on_all_links_of_a_node_cause_no_switch() {
    let mut trial = Trial::new(&[], 6_000);
    for (offset_ms, delay_ms) in (0..6_000).step_by(1_000).zip([160, 0].into_iter().cycle()) {
        trial.delay_links(offset_ms, 6, &MEMBERS, delay_ms);
    }
    trial.run_trial().assert_cost(750, 0, 5, "swings");
}

#[test]
fn retransmissions_on_one_link_cause_no_switch() {
    let mut trial = Trial::new(&[], 8_000);
    for (offset_ms, delay_ms) in [(0, 352), (1_500, 705), (3_000, 1_057), (5_000, 1_410)] {
        trial.delay_links(offset_ms, 7, &[10], delay_ms);
        trial.delay_links(offset_ms + 30, 7, &[10], 0);
    }
    trial.run_trial().assert_cost(2_000, 0, 5, "retransmissions");
}

#[test]
fn three_members_serve_beside_a_mute_one_and_a_distant_one() {
    for (mute, distant, delay_ms) in
        [(6, 7, 500), (7, 6, 850), (9, 10, 1_000), (6, 8, 1_000), (10, 6, 2_000)]
    {
        let mut trial = Trial::new(&[mute, distant], 12_000);
        trial.cut_links(&[mute], &MEMBERS, 12_100);
        trial.delay_links(0, distant, &MEMBERS, delay_ms);
        trial.delay_links(12_100, distant, &MEMBERS, 0);
        let outcome = trial.run_trial();
        let case = format!("mute node {mute}, node {distant} delayed by {delay_ms} ms");
        outcome.assert_cost(2_000, 2, 3, &case);
        assert!(outcome.get_max_latency_ms(FAULT_MS + 5_000..u64::MAX) < 400, "{case}");
    }
}

/// Only the member outside `near` has short round trips to `distant` and to `cut`, so the members' candidates differ.
#[test]
fn member_that_is_near_only_to_a_cut_off_one_stays_unnamed() {
    for (distant, cut, near) in [(7, 10, [6, 8]), (6, 9, [7, 10]), (10, 8, [6, 7]), (8, 6, [7, 9])]
    {
        let mut trial = Trial::new(&[distant, cut], 20_000);
        trial.cut_links(&[cut], &near, 20_100);
        trial.cut_links(&near, &[cut], 20_100);
        trial.delay_links(0, distant, &near, 500);
        trial.delay_links(20_100, distant, &near, 0);
        let outcome = trial.run_trial();
        let case = format!("distant node {distant}, cut node {cut}");
        outcome.assert_cost(2_500, 3, 3, &case);
        assert!(outcome.get_max_latency_ms(FAULT_MS + 8_000..u64::MAX) < 800, "{case}");
    }
}

#[test]
fn member_that_is_repeatedly_distant_returns_after_a_backoff() {
    let mut trial = Trial::new(&[7], 60_000);
    for (offset_ms, delay_ms) in (0..60_000).step_by(5_000).zip([600, 0].into_iter().cycle()) {
        trial.delay_links(offset_ms, 7, &MEMBERS, delay_ms);
    }
    trial.run_trial().assert_cost(2_500, 3, 4, "repeatedly distant");
}

#[test]
fn member_with_short_stalls_stays_named() {
    let mut trial = Trial::new(&[], 6_000);
    for offset_ms in (0..6_000).step_by(100) {
        trial.add_action(offset_ms, Action::Stop(NodeId(8), 75_000));
    }
    trial.run_trial().assert_cost(350, 0, 5, "quarter of the CPU time");
}

#[test]
fn slow_member_stays_unnamed_until_it_has_recovered() {
    // The first of the rare stalls is an ordinary failure with a return.
    for (period_ms, stop_ms, max_switch_count) in
        [(400, 300, 2), (1_600, 1_500, 2), (3_000, 1_200, 4)]
    {
        let mut trial = Trial::new(&[8], 26_000);
        for offset_ms in (0..12_000).step_by(period_ms) {
            trial.add_action(offset_ms, Action::Stop(NodeId(8), stop_ms * 1000));
        }
        let (outcome, case) =
            (trial.run_trial(), format!("stopped for {stop_ms} of {period_ms} ms"));
        outcome.assert_cost(750, max_switch_count, 5, &case);
        assert!(outcome.get_max_latency_ms(FAULT_MS + 5_000..FAULT_MS + 18_000) < 300, "{case}");
        assert_eq!(outcome.0.counters.get_count("node_slow"), 1, "{case}");
    }
}

/// Node 8 is slow until 10 s after its last stall. The stalls of node 9 are too short for that.
#[test]
fn slow_or_full_member_is_not_ready_until_it_votes_again() {
    let mut trial = Trial::new(&[8, 9], 22_000);
    for offset_ms in (0..6_000).step_by(400) {
        trial.add_action(offset_ms, Action::Stop(NodeId(8), 300_000));
        trial.add_action(offset_ms, Action::Stop(NodeId(9), 75_000));
    }
    trial.add_action(7_000, Action::ReportDiskFull(NodeId(10), true));
    for (node, is_ready) in [(8, false), (9, true), (10, false)] {
        trial.add_action(10_000, Action::CheckReadiness(NodeId(node), is_ready));
    }
    trial.add_action(10_000, Action::ReportDiskFull(NodeId(10), false));
    trial.add_action(21_000, Action::CheckReadiness(NodeId(8), true));
    trial.add_action(21_000, Action::CheckReadiness(NodeId(10), true));
    assert_eq!(trial.run_trial().0.counters.get_count("node_slow"), 1);
}

#[test]
fn stalls_far_below_a_raised_failure_timeout_cause_no_switch() {
    let stall_disk = Action::Fault(NodeId(8), NodeFault::DiskStall, 900_000);
    for action in [Action::Stop(NodeId(8), 300_000), stall_disk] {
        let mut trial = Trial { failure_timeout_ms: Some(8_000), ..Trial::new(&[8], 4_000) };
        for offset_ms in (0..4_000).step_by(400) {
            trial.add_action(offset_ms, action.clone());
        }
        let counters = trial.run_trial().0.counters;
        assert_eq!(counters.get_count("node_slow"), 0, "{action:?}");
    }
}

#[test]
fn member_whose_syncs_a_raised_failure_timeout_tolerates_has_time_to_open_an_epoch() {
    let mut trial = Trial { failure_timeout_ms: Some(60_000), ..Trial::new(&[8, 9], 12_000) };
    trial.protocol = PinnedProtocol::Dependency;
    trial.add_action(0, Action::Fault(NodeId(9), NodeFault::Kill, 100_000));
    trial.add_action(0, Action::Fault(NodeId(8), NodeFault::DiskStall, 7_000_000));
    trial.run_trial().assert_cost(u64::MAX, 1, 5, "slow syncs and a restart");
}

#[test]
fn leader_whose_batches_exceed_the_request_timeout_is_replaced_despite_a_raised_failure_timeout() {
    let mut trial = Trial { failure_timeout_ms: Some(12_000), ..Trial::new(&[8], 21_000) };
    trial.protocol = PinnedProtocol::MultiPaxos { leader_region: Some("region-2".into()) };
    for offset_ms in (0..21_000).step_by(5_050) {
        trial.add_action(offset_ms, Action::Fault(NodeId(8), NodeFault::DiskStall, 5_000_000));
    }
    let outcome = trial.run_trial();
    assert_eq!(outcome.0.counters.get_count("node_slow"), 1);
    let latency_ms = outcome.get_max_latency_ms(FAULT_MS + 18_000..u64::MAX);
    assert!(latency_ms < 1_000, "latency_ms {latency_ms}");
}

#[test]
fn series_of_slow_batches_makes_a_member_slow_despite_a_raised_failure_timeout() {
    let mut trial = Trial { failure_timeout_ms: Some(8_000), ..Trial::new(&[8], 13_000) };
    trial.protocol = PinnedProtocol::Dependency;
    for offset_ms in (0..13_000).step_by(950) {
        trial.add_action(offset_ms, Action::Fault(NodeId(8), NodeFault::DiskStall, 900_000));
    }
    trial.run_trial().assert_cost(u64::MAX, 1, 4, "series of slow batches");
}

#[test]
fn majority_with_slow_syncs_has_time_to_open_an_epoch() {
    let mut trial = Trial::new(&[], 30_000);
    for offset_ms in (0..30_000).step_by(20) {
        for node in [6, 7, 8] {
            trial.add_action(offset_ms, Action::Fault(NodeId(node), NodeFault::DiskStall, 950_000));
        }
    }
    for node in [6, 7, 8] {
        trial.delay_links(0, node, &MEMBERS, 50);
    }
    trial.add_action(4_000, Action::SendOnce(NodeId(1), Request::Configure(ConfigCommand::Verify)));
    trial.run_trial().assert_cost(u64::MAX, 1, 5, "slow majority");
}

#[test]
fn ballot_of_a_majority_with_slow_syncs_is_not_taken_over() {
    let mut trial = Trial { writers: vec![9], ..Trial::new(&[], 30_000) };
    for offset_ms in (0..30_000).step_by(20) {
        for node in [6, 7, 8] {
            trial.add_action(offset_ms, Action::Fault(NodeId(node), NodeFault::DiskStall, 950_000));
        }
    }
    for node in [6, 7, 8] {
        trial.delay_links(0, node, &MEMBERS, 1);
    }
    trial.add_action(4_000, Action::SendOnce(NodeId(1), Request::Configure(ConfigCommand::Verify)));
    let outcome = trial.run_trial();
    outcome.assert_cost(u64::MAX, 1, 5, "slow ballot");
    let counters = &outcome.0.load_counters;
    assert_eq!(["switch_takeover", "switch_recovery"].map(|name| counters.get_count(name)), [0, 0]);
}

#[test]
fn ballot_that_needs_a_slow_member_because_a_minority_is_dead_is_not_taken_over() {
    for slow_node in [6, 7, 8] {
        let mut trial = Trial { writers: vec![7], ..Trial::new(&[], 30_000) };
        for node in [9, 10] {
            trial.add_action(0, Action::Fault(NodeId(node), NodeFault::Kill, 31_000_000));
        }
        for offset_ms in (4_000..30_000).step_by(20) {
            let stall = Action::Fault(NodeId(slow_node), NodeFault::DiskStall, 950_000);
            trial.add_action(offset_ms, stall);
        }
        trial.delay_links(0, slow_node, &MEMBERS, 1);
        let verification = Request::Configure(ConfigCommand::Verify);
        trial.add_action(8_000, Action::SendOnce(NodeId(1), verification));
        let outcome = trial.run_trial();
        // Each dead member may cost one switch, and the verification is the third.
        outcome.assert_cost(u64::MAX, 3, 3, "dead minority");
        assert_eq!(outcome.0.load_counters.get_count("switch_takeover"), 0, "node {slow_node}");
    }
}

#[test]
fn command_is_not_stuck_before_its_silent_proposer_could_be_suspected() {
    let mut trial = Trial { failure_timeout_ms: Some(40_000), ..Trial::new(&[8], 14_000) };
    trial.cut_links(&[8], &MEMBERS, 12_000);
    trial.run_trial().assert_cost(u64::MAX, 0, 5, "silent proposer");
}

#[test]
fn slow_member_votes_again_when_a_majority_needs_it() {
    let mut trial = Trial::new(&[8, 9, 10], 12_000);
    for offset_ms in (0..12_000).step_by(400) {
        trial.add_action(offset_ms, Action::Stop(NodeId(8), 300_000));
    }
    for node in [9, 10] {
        trial.add_action(5_000, Action::Fault(NodeId(node), NodeFault::Kill, 8_000_000));
    }
    let outcome = trial.run_trial();
    outcome.assert_cost(3_000, 2, 3, "slow member and two failures");
    assert_eq!(outcome.0.counters.get_count("node_slow"), 1);
}

#[test]
fn forwarded_request_leaves_a_paused_node_of_its_region() {
    let mut trial = Trial { writers: vec![2], ..Trial::new(&[], 2_000) };
    trial.add_action(0, Action::Stop(NodeId(7), 3_000_000));
    trial.run_trial().assert_cost(900, 1, 4, "forwarded");
}

//! Runs generated steps, restarts, reboots, interruptions and orders of answers on five clocks. Node 0 never stops.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::format::StepHistory;

mod exhaustive;

const UNIX_MS: u64 = 1_800_000_000_000;
const TTL_MS: u64 = 1_000_000;
/// Several intervals between two events exceed it.
const SHORT_SETTLING_MS: u64 = 25_000;
const NODE_COUNT: usize = 5;
const MAX_FORWARD_STEP_COUNT: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Interruption {
    Isolation,
    /// The process stops, and its clocks run.
    Pause,
    /// The process and its monotonic clock stop.
    Suspension,
}

#[derive(Clone)]
struct Answer {
    sender: (NodeId, BootId),
    probed_at_us: u64,
    time: Time,
    steps: Vec<UnsettledStep>,
    history: Option<StepHistory>,
}

#[derive(Clone, Default)]
struct TestNode {
    interruption: Option<Interruption>,
    /// The answers that arrive at the end of `interruption`.
    delayed_answers: Vec<Answer>,
    /// The total length of the suspensions since the kernel's boot.
    suspended_ms: u64,
    /// The error of the wall clock after a suspension, until its correction.
    wall_lag_ms: u64,
    /// `None` while the node is down.
    clock: Option<DeadlineClock>,
    saved_steps: Vec<SavedStep>,
    /// The origin of the monotonic clock, which is also the kernel's boot ID.
    booted_at_ms: u64,
    started_at_ms: u64,
    /// The end of the last interruption.
    resumed_at_ms: u64,
}

#[derive(Clone)]
struct TestKey {
    deadline: Deadline,
    /// The error of the clocks at the start.
    error_ms: u64,
    /// Whether its start is later than every earlier time, and the clocks have not returned to below `error_ms` since.
    keeps_true_time: bool,
    /// The time from which a drift or a settled step has changed its end, so that no check applies.
    checked_until_ms: u64,
}

#[derive(Clone)]
struct Schedule {
    random: StdRng,
    nodes: Vec<TestNode>,
    keys: Vec<TestKey>,
    now_ms: u64,
    error_ms: u64,
    /// The highest wall time before the last step.
    max_wall_ms: u64,
    settling_ms: u64,
    events: Vec<String>,
}

impl Schedule {
    /// Starts `node_count` nodes, whose clocks are all ahead by `error_ms`.
    fn new(seed: u64, node_count: usize, error_ms: u64) -> Self {
        let mut schedule = Self {
            random: StdRng::seed_from_u64(seed),
            nodes: vec![TestNode::default(); node_count],
            keys: Vec::new(),
            now_ms: 0,
            error_ms,
            max_wall_ms: 0,
            settling_ms: 600_000,
            events: Vec::new(),
        };
        (0..node_count).for_each(|index| schedule.start_node(index, false));
        schedule
    }

    /// Returns the time of the wall clocks that no suspension has delayed.
    fn get_wall_ms(&self) -> u64 {
        UNIX_MS + self.now_ms + self.error_ms
    }

    fn get_time(&self, index: usize) -> Time {
        Time {
            monotonic_us: (self.now_ms
                - self.nodes[index].booted_at_ms
                - self.nodes[index].suspended_ms)
                * 1000,
            wall_ms: self.get_wall_ms() - self.nodes[index].wall_lag_ms,
        }
    }

    fn start_node(&mut self, index: usize, is_reboot: bool) {
        let node = &mut self.nodes[index];
        node.started_at_ms = self.now_ms;
        if is_reboot {
            (node.booted_at_ms, node.suspended_ms) = (self.now_ms, 0);
        }
        let clock = node.clock.insert(DeadlineClock::default());
        clock.restore_steps(&node.saved_steps);
        clock.set_kernel_boot_id(&node.booted_at_ms.to_string());
    }

    fn run_tick(&mut self, index: usize) {
        let node_count = self.nodes.len();
        let (time, node) = (self.get_time(index), &mut self.nodes[index]);
        let is_running = matches!(node.interruption, None | Some(Interruption::Isolation));
        let Some(clock) = node.clock.as_mut().filter(|_| is_running) else { return };
        let others = (0..node_count).filter(|&other| other != index);
        let sources = ClockSources {
            nodes: others.map(|other| NodeId(other as _)).collect(),
            supports_probes: true,
            min_quorum_size: node_count / 2 + 1,
            round_trip_us: 0,
            settling_ms: self.settling_ms,
        };
        clock.record_own_time(time);
        clock.set_sources(sources, time.monotonic_us);
        clock.request_time(time.monotonic_us);
        if let Some(steps) = clock.find_steps_to_save(&node.saved_steps, time.monotonic_us) {
            node.saved_steps = steps;
        }
    }

    fn find_reachable_clock(&self, index: usize) -> Option<&DeadlineClock> {
        self.nodes[index].clock.as_ref().filter(|_| self.nodes[index].interruption.is_none())
    }

    fn create_answer(&self, sender: usize, receiver: usize) -> Option<Answer> {
        let (time, clock) = (self.get_time(sender), self.find_reachable_clock(sender)?);
        Some(Answer {
            sender: (NodeId(sender as _), BootId((self.nodes[sender].started_at_ms + 1) as _)),
            probed_at_us: self.get_time(receiver).monotonic_us,
            time,
            steps: clock.list_unsettled_steps(time.monotonic_us),
            history: clock.find_step_history(time.monotonic_us),
        })
    }

    fn deliver_answer(&mut self, answer: Answer, receiver: usize) {
        let (now_us, node) = (self.get_time(receiver).monotonic_us, &mut self.nodes[receiver]);
        let Some(clock) = node.clock.as_mut().filter(|_| node.interruption.is_none()) else {
            return;
        };
        clock.record_unsettled_steps(
            &answer.steps,
            answer.sender,
            answer.probed_at_us,
            answer.time,
            now_us,
        );
        clock.record_heartbeat(answer.sender.0, answer.sender.1, answer.time.monotonic_us, now_us);
        clock.record_answer(answer.sender, answer.probed_at_us, answer.time, now_us);
        clock.record_step_history(answer.history, &answer.steps, answer.probed_at_us, now_us);
    }

    /// Starts or ends an interruption of one node, and keeps a majority reachable.
    fn toggle_interruption(&mut self) {
        let interrupted = self.nodes.iter().position(|node| node.interruption.is_some());
        let index = interrupted.unwrap_or_else(|| self.random.random_range(1..NODE_COUNT));
        if let Some(kind) = self.nodes[index].interruption.take() {
            if kind == Interruption::Suspension {
                // The monotonic time after the suspension differs from that of the last probe.
                self.nodes[index].suspended_ms -= 1;
                self.nodes[index].wall_lag_ms *= self.random.random_range(0..2);
            }
            self.nodes[index].resumed_at_ms = self.now_ms;
            self.events.push(format!("{} ms: resume {index}", self.now_ms));
            self.run_tick(index);
            for answer in std::mem::take(&mut self.nodes[index].delayed_answers) {
                self.deliver_answer(answer, index);
            }
        } else if self.nodes[index].clock.is_some() && self.count_reachable_nodes() > 3 {
            let kinds = [Interruption::Isolation, Interruption::Pause, Interruption::Suspension];
            let (kind, has_answers) = (kinds[self.random.random_range(0..3)], self.random.random());
            self.events.push(format!(
                "{} ms: {kind:?} of {index}, has_answers {has_answers}",
                self.now_ms
            ));
            self.nodes[index].interruption = Some(kind);
            let senders = (0..NODE_COUNT).filter(|_| has_answers);
            self.nodes[index].delayed_answers =
                senders.filter_map(|sender| self.create_answer(sender, index)).collect();
        }
    }

    /// Isolates every node for longer than a gap in the readings.
    fn run_outage(&mut self) {
        self.events.push(format!("{} ms: outage", self.now_ms));
        let indices = Vec::from_iter(
            (0..self.nodes.len()).filter(|&index| self.find_reachable_clock(index).is_some()),
        );
        for &index in &indices {
            self.nodes[index].interruption = Some(Interruption::Isolation);
        }
        (0..7).for_each(|_| self.run_round());
        for index in indices {
            let node = &mut self.nodes[index];
            (node.interruption, node.resumed_at_ms) = (None, self.now_ms);
        }
    }

    fn count_reachable_nodes(&self) -> usize {
        (0..self.nodes.len()).filter_map(|index| self.find_reachable_clock(index)).count()
    }

    /// Runs one second. A new process misses some answers, so any peer can be its first.
    fn run_round(&mut self) {
        self.now_ms += 1000;
        self.keys.retain(|key| self.now_ms < key.checked_until_ms);
        for node in &mut self.nodes {
            if node.interruption == Some(Interruption::Suspension) {
                node.suspended_ms += 1000;
                node.wall_lag_ms += 1000;
            } else if node.wall_lag_ms > 0 && self.random.random() {
                node.wall_lag_ms = 0;
            }
        }
        let node_count = self.nodes.len();
        (0..node_count).for_each(|index| self.run_tick(index));
        let mut pairs =
            Vec::from_iter((0..node_count.pow(2)).map(|n| (n / node_count, n % node_count)));
        pairs.shuffle(&mut self.random);
        for (sender, receiver) in pairs {
            let is_new = self.now_ms <= self.nodes[receiver].started_at_ms + 2000;
            if sender != receiver
                && !(is_new && self.random.random())
                && let Some(answer) = self.create_answer(sender, receiver)
            {
                self.deliver_answer(answer, receiver);
            }
        }
    }

    fn set_error(&mut self, error_ms: u64) {
        self.events.push(format!("{} ms: error {error_ms} ms", self.now_ms));
        self.max_wall_ms = self.max_wall_ms.max(self.get_wall_ms());
        let checked_until_ms = match error_ms.abs_diff(self.error_ms) {
            0 => u64::MAX,
            change_ms if change_ms <= MAX_DRIFT_MS as u64 => self.now_ms,
            _ => self.now_ms + self.settling_ms,
        };
        for key in &mut self.keys {
            key.checked_until_ms = key.checked_until_ms.min(checked_until_ms);
        }
        self.error_ms = error_ms;
        self.keys.iter_mut().for_each(|key| key.keeps_true_time &= error_ms >= key.error_ms);
    }

    /// Starts or stops one node, and keeps a majority running.
    fn toggle_node(&mut self) {
        let index = self.random.random_range(1..NODE_COUNT);
        if self.nodes[index].clock.is_none() {
            let is_reboot = self.random.random();
            self.events.push(format!("{} ms: start {index}, is_reboot {is_reboot}", self.now_ms));
            self.start_node(index, is_reboot);
        } else if self.count_reachable_nodes() > 3 && self.nodes[index].interruption.is_none() {
            self.events.push(format!("{} ms: stop {index}", self.now_ms));
            self.nodes[index].clock = None;
        }
    }

    fn create_key(&mut self) {
        let start_ms = self.get_wall_ms();
        self.keys.push(TestKey {
            deadline: Deadline { unix_ms: start_ms + TTL_MS, ttl_ms: TTL_MS },
            error_ms: self.error_ms,
            keeps_true_time: start_ms > self.max_wall_ms + 2 * STEP_DURATION_MS,
            checked_until_ms: u64::MAX,
        });
    }

    fn get_true_remaining_ms(&self, key: &TestKey) -> u64 {
        key.deadline.unix_ms - (UNIX_MS + self.now_ms + key.error_ms)
    }

    /// Asserts that no node would expire a key with the start of any of `keys` and 1 ms left. A new or resumed process can try that
    /// until it has its peers' steps, but no majority may confirm it.
    fn check_timers(&self) {
        let iter_clocks = || {
            (0..self.nodes.len()).filter_map(|index| {
                Some((index, self.find_reachable_clock(index)?, self.get_time(index).monotonic_us))
            })
        };
        for key in &self.keys {
            let ttl_ms = TTL_MS + 1 - self.get_true_remaining_ms(key);
            let deadline = Deadline { unix_ms: key.deadline.get_start_ms() + ttl_ms, ttl_ms };
            for (index, clock, now_us) in iter_clocks() {
                if clock.find_passed_ms_for(deadline, now_us) < Some(deadline.unix_ms) {
                    continue;
                }
                let confirming = iter_clocks().filter(|(_, clock, now_us)| {
                    clock.find_step_delay_ms(deadline, *now_us) == Some(0)
                });
                let confirming_count = confirming.count();
                let TestNode { started_at_ms, resumed_at_ms, .. } = self.nodes[index];
                assert!(
                    self.now_ms <= started_at_ms.max(resumed_at_ms) + 4_000
                        && confirming_count <= self.nodes.len() / 2,
                    "the timer of node {index} is early at {} ms, and {confirming_count} nodes confirm it: {:#?}",
                    self.now_ms,
                    self.events
                );
            }
        }
    }

    /// Asserts that the replies and the timers of all nodes have each key's true time, or else that of node 0.
    fn check_keys(&self, seed: u64) {
        let find_remaining_ms = |index: usize, deadline: Deadline| {
            let (clock, now_us) =
                (self.find_reachable_clock(index)?, self.get_time(index).monotonic_us);
            let reply_ms = clock.find_deadline_time(now_us).unwrap().find_remaining_ms(deadline);
            let timer_ms = deadline.unix_ms - clock.find_passed_ms_for(deadline, now_us).unwrap();
            // A reply omits the transit time of 1 ms.
            Some([reply_ms.map(|reply_ms| reply_ms + 1), Some(timer_ms)])
        };
        for key in &self.keys {
            let expected_ms = match key.keeps_true_time {
                true => [Some(self.get_true_remaining_ms(key)); 2],
                false => find_remaining_ms(0, key.deadline).unwrap(),
            };
            for index in 0..NODE_COUNT {
                let Some(remaining_ms) = find_remaining_ms(index, key.deadline) else { continue };
                let (created_at_ms, events) =
                    (key.deadline.get_start_ms() - UNIX_MS - key.error_ms, &self.events);
                assert_eq!(
                    remaining_ms, expected_ms,
                    "seed {seed}, node {index}, key from {created_at_ms} ms: {events:#?}"
                );
            }
        }
    }
}

#[test]
fn remaining_times_are_true_after_generated_steps_and_restarts() {
    (0..500).for_each(|seed| run_schedule(seed, false));
}

#[test]
fn remaining_times_are_true_after_generated_steps_and_interruptions() {
    (0..500).for_each(|seed| run_schedule(seed, true));
}

/// In these schedules, the first answers after a long suspension come from peers that have restarted meanwhile.
#[test]
fn remaining_times_are_true_after_restarts_of_peers_during_a_suspension() {
    [764, 1266, 2132, 10619, 17248].into_iter().for_each(|seed| run_schedule(seed, true));
}

/// A machine resumes 35 s behind as the clocks step by 36 s, and its clock is the median for a moment.
#[test]
fn clock_just_ahead_of_the_old_time_does_not_shorten_a_step() {
    run_schedule(30930, true);
}

/// The clocks start ahead, so a forward step can revert a backward one.
#[test]
fn remaining_times_are_true_after_generated_reverts_of_backward_steps() {
    (0..500).for_each(|seed| run_schedule_from(seed, seed % 2 == 0, 54_000));
}

/// The clocks only advance, by steps and by drifts, and a node can return after a step has settled.
#[test]
fn remaining_times_are_true_after_generated_drifts_outages_and_settled_steps() {
    (0..500).for_each(run_settling_schedule);
}

fn run_settling_schedule(seed: u64) {
    let mut schedule =
        Schedule { settling_ms: SHORT_SETTLING_MS, ..Schedule::new(seed, NODE_COUNT, 0) };
    for _ in 0..20 {
        (0..schedule.random.random_range(8..14)).for_each(|_| schedule.run_round());
        schedule.create_key();
        schedule.check_keys(seed);
        schedule.check_timers();
        match schedule.random.random_range(0..7) {
            0 => schedule.set_error(schedule.error_ms + 20_000),
            1 | 2 => schedule.set_error(schedule.error_ms + 10_000),
            3 => schedule.run_outage(),
            4 => schedule.toggle_node(),
            _ => schedule.toggle_interruption(),
        }
    }
}

fn run_schedule(seed: u64, has_interruptions: bool) {
    run_schedule_from(seed, has_interruptions, 0);
}

fn run_schedule_from(seed: u64, has_interruptions: bool, first_error_ms: u64) {
    let mut schedule = Schedule::new(seed, NODE_COUNT, first_error_ms);
    let mut forward_step_count = 0;
    for _ in 0..16 {
        (0..schedule.random.random_range(7..14)).for_each(|_| schedule.run_round());
        schedule.create_key();
        schedule.check_keys(seed);
        schedule.check_timers();
        if forward_step_count < MAX_FORWARD_STEP_COUNT && schedule.random.random() {
            let error_ms = 18_000 * schedule.random.random_range(0..5);
            forward_step_count += usize::from(error_ms > schedule.error_ms);
            schedule.set_error(error_ms);
            (0..schedule.random.random_range(0..3)).for_each(|_| schedule.run_round());
        }
        if has_interruptions && schedule.random.random() {
            schedule.toggle_interruption();
        } else {
            schedule.toggle_node();
        }
    }
}

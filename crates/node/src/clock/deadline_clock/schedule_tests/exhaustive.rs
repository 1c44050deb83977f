//! Runs every short sequence of steps, restarts, reboots and interruptions on three clocks, any of which can fail. The
//! order of the answers within a second is pseudorandom.

use self::Event::{
    Interrupt, Outage, Resume, SetError, Start, Stop, StopAll, SuspendIsolated, Wait,
};
use super::Interruption::{Isolation, Suspension};
use super::*;

const MAX_EVENT_COUNT: usize = 5;
/// The rounds after each event. Two such intervals exceed [`MAX_DRIFT_MS`].
const ROUND_COUNT: usize = 10;
const ERRORS_MS: [u64; 3] = [0, 20_000, 40_000];
const ALL_NODES: [usize; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug)]
enum Event {
    SetError(u64),
    Stop(usize),
    StopAll,
    /// See [`Schedule::run_outage`].
    Outage,
    /// Only runs the rounds, in which a step can settle.
    Wait,
    /// Starts every stopped node.
    Start {
        is_reboot: bool,
    },
    Interrupt(usize, Interruption),
    /// Suspends a node that is isolated.
    SuspendIsolated(usize),
    Resume {
        index: usize,
        has_wall_lag: bool,
    },
}

#[derive(Clone)]
struct State {
    schedule: Schedule,
    /// The nodes from this index on have had no fault, so they are interchangeable.
    faulty_count: usize,
    has_lost_majority: bool,
}

impl State {
    fn new(error_ms: u64) -> Self {
        let schedule = Schedule::new(0, ALL_NODES.len(), error_ms);
        let mut state = Self { schedule, faulty_count: 0, has_lost_majority: false };
        state.run_interval();
        state
    }

    fn run_event(mut self, event: Event) -> Self {
        self.apply_event(event);
        self.run_interval();
        self
    }

    fn has_majority(&self) -> bool {
        self.schedule.count_reachable_nodes() > ALL_NODES.len() / 2
    }

    fn list_events(&self) -> Vec<Event> {
        let Schedule { nodes, error_ms, .. } = &self.schedule;
        // A forward step that no majority sees looks like elapsed time.
        let errors_ms = ERRORS_MS
            .into_iter()
            .filter(|&next_ms| next_ms < *error_ms || (next_ms > *error_ms && self.has_majority()));
        let mut events = Vec::from_iter(errors_ms.map(SetError));
        let suspended_index = nodes.iter().position(|node| node.suspended_ms > 0);
        for (index, node) in nodes.iter().enumerate().take(self.faulty_count + 1) {
            // Two machines' monotonic clocks do not show equal suspensions of both.
            let can_suspend = suspended_index.is_none_or(|other| other == index);
            match node.interruption {
                _ if node.clock.is_none() => {}
                Some(kind) => {
                    events.push(Resume { index, has_wall_lag: false });
                    if kind == Suspension {
                        events.push(Resume { index, has_wall_lag: true });
                    } else if kind == Isolation && can_suspend {
                        events.push(SuspendIsolated(index));
                    }
                }
                None => {
                    events.push(Stop(index));
                    events.push(Interrupt(index, Isolation));
                    events.extend(can_suspend.then_some(Interrupt(index, Suspension)));
                }
            }
        }
        if nodes.iter().any(|node| node.clock.is_none()) {
            events.extend([false, true].map(|is_reboot| Start { is_reboot }));
        } else if nodes.iter().all(|node| node.interruption.is_none()) {
            events.push(StopAll);
        }
        events
    }

    fn apply_event(&mut self, event: Event) {
        let schedule = &mut self.schedule;
        if !matches!(event, SetError(_)) {
            schedule.events.push(format!("{} ms: {event:?}", schedule.now_ms));
        }
        match event {
            SetError(error_ms) => schedule.set_error(error_ms),
            Stop(index) => {
                schedule.nodes[index].clock = None;
                self.faulty_count = self.faulty_count.max(index + 1);
            }
            Outage => schedule.run_outage(),
            Wait => {}
            StopAll => {
                schedule.nodes.iter_mut().for_each(|node| node.clock = None);
                self.faulty_count = ALL_NODES.len();
            }
            Start { is_reboot } => {
                for index in ALL_NODES {
                    if schedule.nodes[index].clock.is_none() {
                        schedule.start_node(index, is_reboot);
                    }
                }
            }
            Interrupt(index, kind) => {
                schedule.nodes[index].interruption = Some(kind);
                self.faulty_count = self.faulty_count.max(index + 1);
            }
            SuspendIsolated(index) => schedule.nodes[index].interruption = Some(Suspension),
            Resume { index, has_wall_lag } => {
                let node = &mut schedule.nodes[index];
                (node.interruption, node.resumed_at_ms) = (None, schedule.now_ms);
                node.wall_lag_ms *= u64::from(has_wall_lag);
            }
        }
    }

    /// Runs the rounds after an event, checks the keys, and creates another.
    fn run_interval(&mut self) {
        for _ in 0..ROUND_COUNT {
            self.schedule.run_round();
            self.schedule.check_timers();
        }
        self.has_lost_majority |= !self.has_majority();
        if self.has_majority() {
            self.schedule.create_key();
            ALL_NODES.into_iter().for_each(|index| self.check_replies(index));
        }
    }

    /// Asserts that the node at `index` reports only true remaining times, and all of them if some node has always had a majority.
    fn check_replies(&self, index: usize) {
        let schedule = &self.schedule;
        let Some(clock) = schedule.find_reachable_clock(index) else { return };
        let time = clock.find_deadline_time(schedule.get_time(index).monotonic_us);
        for key in schedule.keys.iter().filter(|key| key.keeps_true_time) {
            let reply_ms = time.as_ref().and_then(|time| time.find_remaining_ms(key.deadline));
            // A reply omits the transit time of 1 ms.
            let expected_ms = schedule.get_true_remaining_ms(key) - 1;
            let may_refuse = self.has_lost_majority || self.faulty_count == ALL_NODES.len();
            assert!(
                reply_ms.map_or(may_refuse, |reply_ms| reply_ms == expected_ms),
                "node {index} reports {reply_ms:?}, expected {expected_ms}: {:#?}",
                schedule.events
            );
        }
    }

    /// Lists drifts, forward steps, outages and the interruptions of node 0, which can last until a step has settled.
    fn list_settling_events(&self) -> Vec<Event> {
        let error_ms = self.schedule.error_ms;
        let mut events =
            vec![SetError(error_ms + 10_000), SetError(error_ms + 20_000), Outage, Wait];
        events.extend(self.list_events().into_iter().filter(|event| {
            matches!(event, Interrupt(0, _) | Resume { .. } | Stop(0) | Start { .. })
        }));
        events
    }

    /// Runs each sequence of `event_count` further events from `list_events`, and returns their count.
    fn explore_events(&self, event_count: usize, list_events: fn(&Self) -> Vec<Event>) -> usize {
        if event_count == 0 {
            return 1;
        }
        let run_event =
            |event| self.clone().run_event(event).explore_events(event_count - 1, list_events);
        list_events(self).into_iter().map(run_event).sum()
    }
}

#[test]
fn no_short_schedule_ends_a_duration_early_or_reports_a_wrong_remaining_time() {
    for error_ms in [ERRORS_MS[0], ERRORS_MS[1]] {
        let schedule_count =
            State::new(error_ms).explore_events(MAX_EVENT_COUNT, State::list_events);
        assert!(
            schedule_count > 10_000,
            "only {schedule_count} schedules start at error_ms {error_ms}"
        );
    }
}

fn create_settling_state() -> State {
    let mut state = State::new(0);
    state.schedule.settling_ms = SHORT_SETTLING_MS;
    state
}

#[test]
fn no_short_schedule_with_drifts_outages_and_settled_steps_reports_a_wrong_remaining_time() {
    let schedule_count =
        create_settling_state().explore_events(MAX_EVENT_COUNT, State::list_settling_events);
    assert!(schedule_count > 5_000, "only {schedule_count} schedules");
}

/// Node 0 misses a step, and returns after that has settled and `events` have followed.
fn return_after_settled_step(events: &[Event]) {
    let resume = Resume { index: 0, has_wall_lag: false };
    let all_events = [&[Interrupt(0, Isolation), SetError(20_000), Wait, Wait], events, &[resume]];
    all_events.concat().into_iter().fold(create_settling_state(), State::run_event);
}

#[test]
fn missed_step_changes_no_later_key_after_an_outage_or_a_restart() {
    let restart = Start { is_reboot: false };
    for events in
        [&[][..], &[Outage], &[Stop(1), restart], &[Stop(1), Stop(2), restart, Wait, Wait]]
    {
        return_after_settled_step(events);
    }
}

/// Node 0 misses two drifts, which it takes for one step. Node 1 has an interruption of `kind` meanwhile, and node 2 restarts.
fn return_after_faults_of_both_peers(kind: Interruption) {
    let resume = |index| Resume { index, has_wall_lag: false };
    run_events(&[
        Interrupt(0, Isolation),
        SetError(10_000),
        SetError(20_000),
        Interrupt(1, kind),
        resume(1),
        Stop(2),
        Start { is_reboot: false },
        resume(0),
    ]);
}

#[test]
fn missed_step_changes_no_later_key_after_an_isolation_and_a_restart_of_the_peers() {
    return_after_faults_of_both_peers(Isolation);
}

/// A known issue: no peer's history includes the start of the gap.
#[test]
#[should_panic(expected = "node 0 reports Some(969999), expected 949999")]
fn missed_step_changes_no_later_key_after_a_suspension_and_a_restart_of_the_peers() {
    return_after_faults_of_both_peers(Suspension);
}

/// Node 0 misses a backward and a longer forward step, which only the logs of its rebooted peers have.
#[test]
fn record_of_a_gap_ends_no_duration_of_rebooted_peers_early() {
    for kind in [Isolation, Suspension] {
        let events = [
            Interrupt(0, kind),
            SetError(0),
            SetError(40_000),
            Stop(1),
            Stop(2),
            Start { is_reboot: true },
            Resume { index: 0, has_wall_lag: false },
        ];
        events.into_iter().fold(State::new(20_000), State::run_event);
    }
}

#[test]
fn suspension_after_an_outage_changes_no_remaining_time() {
    let [restart, resume] = [Start { is_reboot: false }, Resume { index: 0, has_wall_lag: true }];
    let events = [SetError(40_000), Outage, Interrupt(0, Suspension), resume, Stop(1), restart];
    run_events(&events);
}

fn run_events(events: &[Event]) {
    events.iter().fold(State::new(0), |state, &event| state.run_event(event));
}

/// A search with a higher [`MAX_EVENT_COUNT`] has found each of these under some mutant.
#[test]
fn longer_schedules_end_no_duration_early_and_report_no_wrong_remaining_time() {
    let resume = |index, has_wall_lag| Resume { index, has_wall_lag };
    let [restart, reboot] = [false, true].map(|is_reboot| Start { is_reboot });
    for events in [
        [SetError(20_000), Stop(0), Stop(1), Interrupt(2, Suspension), resume(2, false), reboot],
        [SetError(20_000), Stop(0), SetError(40_000), Stop(1), Stop(2), restart],
        [Stop(0), Interrupt(1, Suspension), Stop(2), restart, SetError(20_000), resume(1, false)],
        [
            Interrupt(0, Isolation),
            SetError(40_000),
            Stop(1),
            Interrupt(2, Suspension),
            resume(0, false),
            resume(2, true),
        ],
        [
            Interrupt(0, Isolation),
            SetError(20_000),
            SetError(40_000),
            SuspendIsolated(0),
            SetError(20_000),
            resume(0, true),
        ],
    ] {
        run_events(&events);
    }
}

/// Node 2 is the only one that runs during its suspension, which lasts 20 s. The clocks step to `error_ms` meanwhile.
fn suspend_only_running_node(error_ms: u64) {
    let resume = Resume { index: 2, has_wall_lag: false };
    run_events(&[
        SetError(40_000),
        Stop(0),
        Stop(1),
        Interrupt(2, Suspension),
        SetError(error_ms),
        resume,
        Start { is_reboot: true },
    ]);
}

#[test]
fn suspension_of_the_only_running_node_gives_no_wrong_remaining_time() {
    suspend_only_running_node(40_000);
}

/// A known issue: no clock shows the suspension.
#[test]
#[should_panic(expected = "reports Some(949999), expected 929999")]
fn suspension_of_the_only_running_node_and_an_equal_backward_step_give_no_wrong_remaining_time() {
    suspend_only_running_node(20_000);
}

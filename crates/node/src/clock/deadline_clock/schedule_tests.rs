//! Runs generated steps, restarts, reboots and orders of answers on five clocks. Node 0 never stops.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

const UNIX_MS: u64 = 1_800_000_000_000;
const TTL_MS: u64 = 1_000_000;
const NODE_COUNT: usize = 5;
const MAX_FORWARD_STEP_COUNT: usize = 7;

#[derive(Default)]
struct TestNode {
    /// `None` while the node is down.
    clock: Option<DeadlineClock>,
    saved_steps: Vec<SavedStep>,
    /// The origin of the monotonic clock, which is also the kernel's boot ID.
    booted_at_ms: u64,
    started_at_ms: u64,
}

struct TestKey {
    deadline: Deadline,
    /// The error of the clocks at the start.
    error_ms: u64,
    /// Whether its start is later than every earlier time, and the clocks have not returned to below `error_ms` since.
    keeps_true_time: bool,
}

struct Schedule {
    random: StdRng,
    nodes: [TestNode; NODE_COUNT],
    keys: Vec<TestKey>,
    now_ms: u64,
    error_ms: u64,
    /// The highest wall time before the last step.
    max_wall_ms: u64,
    events: Vec<String>,
}

impl Schedule {
    fn get_time(&self, index: usize) -> Time {
        Time {
            monotonic_us: (self.now_ms - self.nodes[index].booted_at_ms) * 1000,
            wall_ms: UNIX_MS + self.now_ms + self.error_ms,
        }
    }

    fn start_node(&mut self, index: usize, is_reboot: bool) {
        let node = &mut self.nodes[index];
        node.started_at_ms = self.now_ms;
        if is_reboot {
            node.booted_at_ms = self.now_ms;
        }
        let clock = node.clock.insert(DeadlineClock::default());
        clock.restore_steps(&node.saved_steps);
        clock.set_kernel_boot_id(&node.booted_at_ms.to_string());
    }

    fn run_tick(&mut self, index: usize) {
        let (time, node) = (self.get_time(index), &mut self.nodes[index]);
        let Some(clock) = &mut node.clock else { return };
        let others = (0..NODE_COUNT).filter(|&other| other != index);
        let sources = ClockSources {
            nodes: others.map(|other| NodeId(other as _)).collect(),
            supports_probes: true,
            min_quorum_size: 3,
            round_trip_us: 0,
            settling_ms: 600_000,
        };
        clock.record_own_time(time);
        clock.set_sources(sources, time.monotonic_us);
        clock.request_time(time.monotonic_us);
        if let Some(steps) = clock.find_steps_to_save(&node.saved_steps, time.monotonic_us) {
            node.saved_steps = steps;
        }
    }

    fn deliver_answer(&mut self, sender: usize, receiver: usize) {
        let (time, now_us) = (self.get_time(sender), self.get_time(receiver).monotonic_us);
        let Some(peer) = &self.nodes[sender].clock else { return };
        let steps = peer.list_unsettled_steps(time.monotonic_us);
        let Some(clock) = &mut self.nodes[receiver].clock else { return };
        clock.record_unsettled_steps(&steps, now_us, now_us);
        clock.record_answer((NodeId(sender as _), BootId(1)), now_us, time, now_us);
    }

    /// Runs one second. A new process misses some answers, so any peer can be its first.
    fn run_round(&mut self) {
        self.now_ms += 1000;
        (0..NODE_COUNT).for_each(|index| self.run_tick(index));
        let mut pairs =
            Vec::from_iter((0..NODE_COUNT.pow(2)).map(|n| (n / NODE_COUNT, n % NODE_COUNT)));
        pairs.shuffle(&mut self.random);
        for (sender, receiver) in pairs {
            let is_new = self.now_ms <= self.nodes[receiver].started_at_ms + 2000;
            if sender != receiver && !(is_new && self.random.random()) {
                self.deliver_answer(sender, receiver);
            }
        }
    }

    fn set_error(&mut self, error_ms: u64) {
        self.events.push(format!("{} ms: error {error_ms} ms", self.now_ms));
        self.max_wall_ms = self.max_wall_ms.max(self.get_time(0).wall_ms);
        self.error_ms = error_ms;
        self.keys.iter_mut().for_each(|key| key.keeps_true_time &= error_ms >= key.error_ms);
    }

    /// Starts or stops one node, and keeps a majority running.
    fn toggle_node(&mut self) {
        let index = self.random.random_range(1..NODE_COUNT);
        let running_count = self.nodes.iter().filter(|node| node.clock.is_some()).count();
        if self.nodes[index].clock.is_none() {
            let is_reboot = self.random.random();
            self.events.push(format!("{} ms: start {index}, is_reboot {is_reboot}", self.now_ms));
            self.start_node(index, is_reboot);
        } else if running_count > 3 {
            self.events.push(format!("{} ms: stop {index}", self.now_ms));
            self.nodes[index].clock = None;
        }
    }

    fn create_key(&mut self) {
        let start_ms = self.get_time(0).wall_ms;
        self.keys.push(TestKey {
            deadline: Deadline { unix_ms: start_ms + TTL_MS, ttl_ms: TTL_MS },
            error_ms: self.error_ms,
            keeps_true_time: start_ms > self.max_wall_ms + 2 * STEP_DURATION_MS,
        });
    }

    /// Asserts that the replies and the timers of all nodes have each key's true time, or else that of node 0.
    fn check_keys(&self, seed: u64) {
        let find_remaining_ms = |index: usize, deadline: Deadline| {
            let (clock, now_us) =
                (self.nodes[index].clock.as_ref()?, self.get_time(index).monotonic_us);
            let reply_ms = clock.find_deadline_time(now_us).unwrap().get_remaining_ms(deadline);
            let timer_ms = deadline.unix_ms - clock.find_passed_ms_for(deadline, now_us).unwrap();
            // A reply omits the transit time of 1 ms.
            Some([reply_ms + 1, timer_ms])
        };
        for key in &self.keys {
            let expected_ms = match key.keeps_true_time {
                true => [key.deadline.unix_ms - (UNIX_MS + self.now_ms + key.error_ms); 2],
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
    for seed in 0..500 {
        let mut schedule = Schedule {
            random: StdRng::seed_from_u64(seed),
            nodes: Default::default(),
            keys: Vec::new(),
            now_ms: 0,
            error_ms: 0,
            max_wall_ms: 0,
            events: Vec::new(),
        };
        (0..NODE_COUNT).for_each(|index| schedule.start_node(index, false));
        let mut forward_step_count = 0;
        for _ in 0..16 {
            (0..schedule.random.random_range(7..14)).for_each(|_| schedule.run_round());
            schedule.create_key();
            schedule.check_keys(seed);
            if forward_step_count < MAX_FORWARD_STEP_COUNT && schedule.random.random() {
                let error_ms = 18_000 * schedule.random.random_range(0..5);
                forward_step_count += usize::from(error_ms > schedule.error_ms);
                schedule.set_error(error_ms);
                (0..schedule.random.random_range(0..3)).for_each(|_| schedule.run_round());
            }
            schedule.toggle_node();
        }
    }
}

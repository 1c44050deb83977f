//! Clients that watch keys during the faults. They pause, change their nodes, and return to earlier cursors.
//!
//! Each event must be a state of its key, and none may precede one that any watcher had been sent before the call. A call
//! that has caught up must have all of those, and skips no version without a cause that [`gaps`] accepts. After the
//! faults, each watcher must equal the store.

mod gaps;
mod mirror;

use bytes::Bytes;
use epochkv_consensus::{BootId, NodeId};
use epochkv_history_checker::Event;
use epochkv_kv::ReadResult;
use epochkv_node::{
    ClusterVersion, Request, Response, WatchCommand, WatchError, WatchRequest, WatchTarget,
    WatchUpdate,
};

use self::gaps::{Gap, GapChecker};
use self::mirror::KeyStates;
pub use self::mirror::Mirror;
use crate::faults::REMOVAL_KEY;
use crate::machine::get_machine_index;
use crate::process::Input;
use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// The time within which the watchers must equal the store after the faults.
const CONVERGENCE_TIMEOUT_US: u64 = 30_000_000;
/// A gateway counts this event when a replica has ended a subscription. The end of a session explains no gap.
const SUBSCRIPTION_END_COUNTER: &str = "watch_subscription_ended";
/// A gateway counts this event when it discards a queue.
const GATEWAY_OVERFLOW_COUNTER: &str = "watch_fell_behind";
/// A source counts this event when it has no room for the changes of a watch.
const SOURCE_OVERFLOW_COUNTER: &str = "watch_source_overflow";
/// The limit of a poll of every second drawn watcher, unless the previous update has announced more.
const MIN_POLL_BYTES: usize = 64;
/// The least `max_watch_buffer_bytes` of a real node. A smaller one may not hold an announced change until the next poll.
const MIN_VALID_BUFFER_BYTES: usize = 4 << 20;
const PURGE_COUNTER: &str = "tombstones_purged";

/// One step of a script's watcher.
#[derive(Clone, Debug)]
pub enum WatchAction {
    /// Creates the watcher of this prefix.
    Create(&'static str),
    /// Ends its call, and makes the next ones through this node, from its cursor.
    Connect(NodeId),
    /// Ends its call, and makes none.
    Disconnect,
    /// Stops its polls after the open one.
    Pause,
    /// Makes one poll, while it is paused.
    PollOnce,
    /// Continues its polls.
    Continue,
    /// Requires that its keys satisfy the function.
    Check(fn(&Mirror) -> bool),
}

#[derive(Debug)]
struct Call {
    machine_index: usize,
    boot: BootId,
    watch_id: u64,
    is_polling: bool,
    is_caught_up: bool,
    /// The latest states that any watcher had been sent at the start.
    earlier_states: KeyStates,
    start_us: u64,
    /// That of the gateway at the start.
    cluster_version: ClusterVersion,
    /// The result of [`Simulation::count_gap_causes`] at the start.
    cause_counts: [u64; 3],
    next_update_bytes: usize,
}

/// Through which nodes a watcher calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Gateways {
    Any,
    One(usize),
    Disconnected,
}

#[derive(Debug)]
struct Watcher {
    target: WatchTarget,
    gateways: Gateways,
    mirror: Mirror,
    /// An earlier `mirror`, to which the watcher may return as after a crash.
    saved_mirror: Mirror,
    call: Option<Call>,
    paused_until_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Watchers {
    watchers: Vec<Watcher>,
    latest_states: KeyStates,
    call_count: u64,
    gap_checker: GapChecker,
}

impl Watchers {
    fn add_watcher(&mut self, target: WatchTarget, gateways: Gateways) {
        let (mirror, saved_mirror) = Default::default();
        self.watchers.push(Watcher {
            target,
            gateways,
            mirror,
            saved_mirror,
            call: None,
            paused_until_us: 0,
        });
    }
}

impl Simulation {
    pub fn start_watchers(&mut self) {
        for index in 0..self.scenario.watcher_count {
            let key = self.random.choose_item(&self.clients.workload.keys);
            let target = match self.random.draw_index(0..4) {
                0 if index > 1 => WatchTarget::Key(key),
                1 if index > 1 => WatchTarget::Prefix(key),
                _ => WatchTarget::Prefix(Bytes::new()),
            };
            self.watchers.add_watcher(target, Gateways::Any);
        }
    }

    pub fn take_watch_action(&mut self, action: WatchAction) -> Result<(), Failure> {
        if let WatchAction::Create(prefix) = action {
            self.watchers.add_watcher(WatchTarget::Prefix(prefix.into()), Gateways::Disconnected);
        }
        let index = self.watchers.watchers.len() - 1;
        let watcher = &mut self.watchers.watchers[index];
        match action {
            WatchAction::Connect(node) => {
                (watcher.gateways, watcher.paused_until_us) =
                    (Gateways::One(get_machine_index(node)), 0);
                self.end_call(index);
            }
            WatchAction::Create(_) | WatchAction::Disconnect => {
                watcher.gateways = Gateways::Disconnected;
                self.end_call(index);
            }
            WatchAction::Pause => watcher.paused_until_us = u64::MAX,
            WatchAction::PollOnce => self.poll_watch(index),
            WatchAction::Continue => watcher.paused_until_us = 0,
            WatchAction::Check(is_expected) if !is_expected(&watcher.mirror) => {
                let versions =
                    Vec::from_iter(watcher.mirror.states.iter().map(|(key, state)| (key, state.0)));
                let message = format!("the watcher has the unexpected versions {versions:?}");
                return Err(self.create_failure(FailureKind::Response, message));
            }
            WatchAction::Check(_) => {}
        }
        self.advance_watcher(index);
        Ok(())
    }

    /// Runs five times a second. The first drawn watcher is never disturbed, so that the others have states to be compared with.
    pub fn advance_watchers(&mut self) {
        if self.watchers.watchers.is_empty() {
            return;
        }
        let (now_us, epochs) = (self.get_time_us(), &self.monitor.latest_epochs);
        let boots = self.machines.iter().map(|machine| machine.get_boot()).collect();
        let fault_end_us = self.faults.end_us.max(self.faults.delayed_until_us);
        self.watchers.gap_checker.observe_cluster(epochs, boots, fault_end_us, now_us);
        for index in 0..self.watchers.watchers.len() {
            if self.faults.is_running && (1..self.scenario.watcher_count).contains(&index) {
                self.disturb_watcher(index);
            }
            self.advance_watcher(index);
        }
    }

    fn disturb_watcher(&mut self, index: usize) {
        let (now_us, watcher) = (self.get_time_us(), &mut self.watchers.watchers[index]);
        let pause_us = self.random.draw_log_uniform(100_000..=6_000_000);
        match self.random.draw_index(0..60) {
            0 | 1 => return watcher.paused_until_us = now_us + pause_us,
            2..6 => return watcher.saved_mirror = watcher.mirror.clone(),
            6 | 7 => watcher.mirror = watcher.saved_mirror.clone(),
            8 | 9 => watcher.paused_until_us = now_us + pause_us,
            10..14 => {}
            _ => return,
        }
        self.end_call(index);
    }

    fn advance_watcher(&mut self, index: usize) {
        let (now_us, watcher) = (self.get_time_us(), &mut self.watchers.watchers[index]);
        watcher
            .call
            .take_if(|call| self.machines[call.machine_index].get_boot() != Some(call.boot));
        if now_us < watcher.paused_until_us {
            return;
        }
        if watcher.call.is_none() {
            self.start_call(index);
        }
        self.poll_watch(index);
    }

    fn start_call(&mut self, index: usize) {
        let mut indexes =
            self.list_machines(|machine| machine.is_member() && machine.process.is_some());
        let gateways = self.watchers.watchers[index].gateways;
        indexes.retain(|&index| [Gateways::Any, Gateways::One(index)].contains(&gateways));
        let Some(machine_index) = self.random.find_item(&indexes) else { return };
        self.watchers.call_count += 1;
        let call = Call {
            machine_index,
            boot: self.get_process(machine_index).boot,
            watch_id: self.watchers.call_count,
            is_polling: false,
            is_caught_up: false,
            earlier_states: self.watchers.latest_states.clone(),
            start_us: self.get_time_us(),
            cluster_version: self.get_process(machine_index).node.get_cluster_version(),
            cause_counts: self.count_gap_causes(machine_index),
            next_update_bytes: 0,
        };
        let Watcher { target, mirror, call: slot, .. } = &mut self.watchers.watchers[index];
        let request = WatchRequest {
            target: target.clone(),
            cursor: mirror.cursor.clone(),
            cluster_name: String::new(),
        };
        let input = Input::Watch(slot.insert(call).watch_id, WatchCommand::Open(Box::new(request)));
        self.trace_event(machine_index, format_args!("watcher {index} sends {input:?}"));
        self.push_input(machine_index, input);
    }

    /// Returns the ended subscriptions and the overflows of the gateway at `machine_index`, and the overflows of all sources.
    fn count_gap_causes(&mut self, machine_index: usize) -> [u64; 3] {
        let counters = self.get_process(machine_index).node.get_status().counters;
        let [end_count, overflow_count] = [SUBSCRIPTION_END_COUNTER, GATEWAY_OVERFLOW_COUNTER]
            .map(|name| counters.get(name).copied().unwrap_or(0));
        [end_count, overflow_count, self.count_events(&[SOURCE_OVERFLOW_COUNTER])]
    }

    /// Returns the sum of the counters `names` of all processes, past and present.
    fn count_events(&self, names: &[&str]) -> u64 {
        let mut count = names.iter().map(|name| self.counters.get_count(name)).sum();
        for process in self.machines.iter().filter_map(|machine| machine.process.as_ref()) {
            let counters = process.node.get_status().counters;
            count += names.iter().filter_map(|&name| counters.get(name)).sum::<u64>();
        }
        count
    }

    fn poll_watch(&mut self, index: usize) {
        if let Some(call) = &mut self.watchers.watchers[index].call
            && !std::mem::replace(&mut call.is_polling, true)
        {
            let is_limited = index % 2 == 1
                && index < self.scenario.watcher_count
                && self.scenario.settings.max_watch_buffer_bytes >= MIN_VALID_BUFFER_BYTES;
            let max_bytes =
                if is_limited { call.next_update_bytes.max(MIN_POLL_BYTES) } else { usize::MAX };
            let (machine_index, input) =
                (call.machine_index, Input::Watch(call.watch_id, WatchCommand::Poll { max_bytes }));
            self.push_input(machine_index, input);
        }
    }

    fn end_call(&mut self, index: usize) {
        if let Some(call) = self.watchers.watchers[index].call.take() {
            self.push_input(call.machine_index, Input::Watch(call.watch_id, WatchCommand::Close));
        }
    }

    /// Takes the results of the last flush of the machine at `machine_index`.
    pub fn handle_watch_results(&mut self, machine_index: usize) -> Result<(), Failure> {
        for (watch_id, result) in self.get_process(machine_index).node.take_watch_results() {
            let has_call = |watcher: &Watcher| {
                watcher.call.as_ref().is_some_and(|call| call.watch_id == watch_id)
            };
            let Some(index) = self.watchers.watchers.iter().position(has_call) else { continue };
            self.trace_event(machine_index, format_args!("watcher {index} gets {result:?}"));
            match result {
                Ok(update) => {
                    self.apply_update(index, &update).map_err(|cause| {
                        self.create_failure(
                            FailureKind::History,
                            format!("watcher {index}: {cause}"),
                        )
                    })?;
                    self.advance_watcher(index);
                }
                Err(WatchError::Refused(_)) => self.end_call(index),
                Err(WatchError::CursorExpired(cause)) if !cause.contains("too old") => {
                    return Err(self.create_failure(FailureKind::Response, cause));
                }
                Err(WatchError::CursorExpired(_)) => {
                    self.counters.add_count("sim_watch_expired", 1);
                    self.watchers.watchers[index].mirror = Mirror::default();
                    self.end_call(index);
                }
            }
        }
        Ok(())
    }

    fn apply_update(&mut self, index: usize, update: &WatchUpdate) -> Result<(), String> {
        let now_us = self.get_time_us();
        let Watchers { watchers, latest_states, .. } = &mut self.watchers;
        let Watcher { target, mirror, call, .. } = &mut watchers[index];
        let (call, keys) = (call.as_mut().expect("a result has a call"), target.to_interval());
        let (workload, mut skipped_keys) = (&self.clients.workload, Vec::new());
        for (change, buffer) in
            update.iter_changes().filter(|(change, _)| change.key != REMOVAL_KEY)
        {
            let key = buffer.slice_ref(change.key);
            if !keys.contains(&key) {
                return Err(format!("{key:?} is outside {target:?}"));
            }
            if let Some((_, previous_value)) = mirror.apply_change(change, &call.earlier_states)?
                && call.is_caught_up
            {
                skipped_keys.push((key.clone(), previous_value.is_none()));
            }
            self.counters.add_count("sim_watch_event", 1);
            let (version, value) = mirror.states[&key].clone();
            if latest_states.get(&key).is_none_or(|latest| latest.0 < version) {
                // The event is a read that may be stale. The checker of transactions has no such operation.
                if self.scenario.transactions.is_empty() && self.scenario.script.is_empty() {
                    let outcome = (&ReadResult::new(value.clone(), version)).into();
                    self.clients.history.record(&key, &Event::from_get(outcome, 0, now_us));
                }
                latest_states.insert(key, (version, value));
            }
        }
        (mirror.cursor, call.is_polling) = (update.cursor.clone(), false);
        call.next_update_bytes = update.next_update_bytes;
        if !std::mem::replace(&mut call.is_caught_up, update.is_caught_up) && update.is_caught_up {
            self.counters.add_count("sim_watch_caught_up", 1);
            mirror.caught_up_key_count = Some(mirror.get_key_count());
            let is_never_deleted = |key: &Bytes| workload.is_written_once(key);
            mirror.check_coverage(&keys, &call.earlier_states, is_never_deleted)?;
        }
        let Call { machine_index, start_us, cluster_version, cause_counts, .. } = *call;
        // A gap after a value needs a cause that explains all others too.
        if let Some((key, follows_deletion)) = skipped_keys.into_iter().min_by_key(|gap| gap.1) {
            self.counters.add_count("sim_watch_gap", u64::from(!follows_deletion));
            let counts = self.count_gap_causes(machine_index);
            let [has_ended_subscription, has_gateway_overflow, has_source_overflow] =
                std::array::from_fn(|index| counts[index] > cause_counts[index]);
            let gap = Gap {
                key,
                call_start_us: start_us,
                time_us: now_us,
                follows_deletion,
                has_ended_subscription,
                may_survive_failure: cluster_version < ClusterVersion::V6,
                has_fallen_behind: has_gateway_overflow
                    || (has_ended_subscription && has_source_overflow),
            };
            self.watchers.gap_checker.gaps.push(gap);
        }
        Ok(())
    }

    /// Checks that each watcher comes to equal the store, that each gap has a cause, and that only a purge has expired a
    /// cursor.
    pub fn check_watchers(&mut self) -> Result<(), Failure> {
        if self.watchers.watchers.is_empty() {
            return Ok(());
        }
        for watcher in &mut self.watchers.watchers {
            (watcher.gateways, watcher.paused_until_us) = (Gateways::Any, 0);
        }
        let keys = Vec::from_iter(self.clients.workload.iter_all_keys().cloned());
        let reads = self.execute_requests(keys.iter().cloned().map(Request::Get).collect())?;
        self.wait_until(CONVERGENCE_TIMEOUT_US, |simulation| {
            for (index, Watcher { target, mirror, .. }) in
                simulation.watchers.watchers.iter().enumerate()
            {
                for (key, read) in
                    keys.iter().zip(&reads).filter(|(key, _)| target.to_interval().contains(key))
                {
                    let Response::Get(ReadResult { value, version, .. }) = read else { continue };
                    let state = mirror.states.get(key).filter(|(_, value)| value.is_some());
                    if state != value.is_some().then(|| (*version, value.clone())).as_ref() {
                        return Err(format!(
                            "watcher {index} has {state:?} for {key:?}, and not {read:?}"
                        ));
                    }
                }
            }
            Ok(())
        })?;
        // The monitor can miss a short epoch, so this uses the nodes' counters.
        let has_purge = self.count_events(&[PURGE_COUNTER]) > 0;
        if let Some(gap) = self.watchers.gap_checker.find_unexplained_gap(has_purge) {
            let (key, time_us) = (&gap.key, gap.time_us);
            let message = format!(
                "a version of {key:?} is missing at {time_us} us, without a documented cause"
            );
            return Err(self.create_failure(FailureKind::History, message));
        }
        if self.counters.get_count("sim_watch_expired") > 0 && !has_purge {
            return Err(
                self.create_failure(FailureKind::Response, "a cursor has expired without a purge")
            );
        }
        Ok(())
    }
}

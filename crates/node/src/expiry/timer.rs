//! Ends the keys and holds whose deadlines have passed.
//!
//! It reads the deadlines from the stores and the views, and starts a request for each overdue key until that has ended. So
//! a lost request, a switch and a restart need no rule. A *run* covers the keys that have become due since the last one. A
//! *sweep* covers all overdue keys, in as many runs as their limits need.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use epochkv_consensus::RangeId;
use epochkv_kv::{
    Command, ExpiringKey, Hold, LifetimeOperation, ReadResult, Store, TransactionStatus,
    WriteStatus,
};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64;

use super::TIMER_TOKEN_FLAG;
use super::confirmations::{Confirmations, Decision, Purpose, find_current_state};
use super::pacing::{ClientLoad, HoldPacing, MIN_RUN_INTERVAL_US};
use crate::clock::durations::{EXPIRY_DELAY_MS, MAX_EARLY_KEY_COUNT};
use crate::context::NodeContext;
use crate::range::RangeTable;
use crate::range::durations::compare_measurements;
use crate::requests::{Caller, InternalResponse};
use crate::transactions::{NodeParts, Views};
use crate::{Request, Response};

/// How long before its deadline a key is selected. The round trip of its confirmation then does not delay its expiry.
const LOOKAHEAD_MS: u64 = 300;
/// The most corrections in flight. It bounds the writes that they add while every write arrives late.
const MAX_CORRECTION_COUNT: usize = 256;
/// The time from the end of a sweep to the next one.
const SWEEP_INTERVAL_US: u64 = 250_000;
/// The most requests that one run starts. It bounds the delay of the node's other requests.
const MAX_RUN_REQUEST_COUNT: usize = 256;
/// The most index entries that one run reads.
const MAX_RUN_ENTRY_COUNT: usize = 8192;
/// The time after an answer until its key may expire again. This node's replica can learn the result after the origin.
const REPETITION_DELAY_US: u64 = 500_000;
/// The time for which one member is responsible for an overdue key. It may be unable to act without being suspected.
const TURN_DURATION_MS: u64 = 5_000;

#[derive(Debug, Default)]
pub(crate) struct ExpiryTimer {
    pub confirmations: Confirmations,
    /// Holds pass it before their confirmation, which must not be outdated when their expiry starts.
    pacing: HoldPacing,
    /// The keys of the unanswered requests, by token.
    running: FxHashMap<u64, ExpiringKey>,
    /// The keys of the unanswered corrections with their new deadlines, by token.
    corrections: FxHashMap<u64, ExpiringKey>,
    /// The keys that this node has corrected. It expires them out of turn, because a resumed member can distrust its time.
    corrected: BTreeSet<ExpiringKey>,
    /// The keys of the answered requests, each with the monotonic time from which it may expire again.
    answered: VecDeque<(u64, ExpiringKey)>,
    /// The keys that `confirmations` has for an expiry, and those in `pacing`, `running` and `answered`.
    started: FxHashSet<ExpiringKey>,
    last_token: u64,
    /// Where the last run has reached its limits, and a sweep continues. Keys that cannot expire must not keep the later ones from it.
    sweep_cursor: Option<(RangeId, ExpiringKey)>,
    /// The Unix time up to which the last run has selected deadlines.
    horizon_ms: u64,
    last_run_us: u64,
    next_sweep_us: u64,
    /// `None` while no key has a deadline.
    next_run_us: Option<u64>,
}

/// What one run may still do, and what it has selected.
struct Run<'a> {
    started: &'a mut FxHashSet<ExpiringKey>,
    horizon_ms: u64,
    /// Whether a key up to `horizon_ms` is due by the time at which its duration has started.
    is_due: &'a dyn Fn(RangeId, &ExpiringKey) -> bool,
    max_key_count: usize,
    entry_count: usize,
    keys: Vec<(RangeId, ExpiringKey)>,
}

impl ExpiryTimer {
    pub fn get_next_deadline_us(&self) -> u64 {
        self.next_run_us.unwrap_or(u64::MAX)
    }

    pub fn start_due_expiries(
        &mut self,
        hold_request_count: usize,
        views: &Views,
        parts: &mut NodeParts,
    ) {
        let now_us = parts.context.get_time_us();
        compare_measurements(parts.context);
        while self.corrections.len() + self.confirmations.count_keys(Purpose::Correction)
            < MAX_CORRECTION_COUNT
            && let Some(key) = parts.context.durations.take_early_key()
        {
            self.confirmations.add_early_key(key, views, parts.ranges, now_us);
        }
        while let Some((_, key)) = self.answered.pop_front_if(|(until_us, _)| *until_us <= now_us) {
            self.started.remove(&key);
            if self.started.is_empty() {
                // It returns the memory of a burst.
                (self.started, self.running, self.answered, self.pacing) = Default::default();
            }
        }
        self.next_run_us = None;
        let first_times_ms =
            [parts.ranges.find_first_deadline_ms(), views.find_first_deadline_ms()];
        // A waiting hold needs further runs also if its key has ended meanwhile.
        let waiting_ms = (self.pacing.get_waiting_count() > 0).then_some(0);
        let first_ms = first_times_ms.into_iter().flatten().chain(waiting_ms).min();
        if first_ms.is_none() && self.confirmations.find_next_visit_us().is_none() {
            return;
        }
        parts.context.deadline_clock.request_time(now_us);
        let id_time_ms = parts.context.get_wall_clock().get_request_id_time_ms(now_us);
        let Some((passed_ms, id_time_ms)) =
            parts.context.deadline_clock.find_passed_ms(now_us).zip(id_time_ms)
        else {
            return;
        };
        let horizon_ms = passed_ms + LOOKAHEAD_MS;
        if first_ms.is_some_and(|first_ms| first_ms <= horizon_ms)
            && now_us >= self.last_run_us + MIN_RUN_INTERVAL_US
        {
            for (range, key) in self.select_keys(horizon_ms, views, parts) {
                let state = find_current_state(range, &key, views, parts.ranges);
                match state.is_some_and(|state| Hold::from_state(&state).is_some()) {
                    true => self.pacing.add_hold(range, key),
                    false => self.confirmations.add_key(range, key, Purpose::Expiry, now_us),
                }
            }
            let delay_ms = parts.requests.get_transaction_delay_ms();
            let load = ClientLoad { delay_ms, hold_request_count };
            for (range, key) in
                self.pacing.take_holds(MAX_RUN_REQUEST_COUNT, load, passed_ms, now_us)
            {
                // The first holds of a burst would otherwise wait for their common deadline, and start in one cycle.
                let is_paced = self.pacing.get_waiting_count() > 0 && key.deadline_ms > passed_ms;
                let delay_us = if is_paced { (LOOKAHEAD_MS + EXPIRY_DELAY_MS) * 1000 } else { 0 };
                self.confirmations.add_key(range, key, Purpose::Expiry, now_us + delay_us);
            }
            (self.horizon_ms, self.last_run_us) = (horizon_ms, now_us);
        }
        for (key, decision) in
            self.confirmations.take_finished_keys(views, parts.ranges, parts.context)
        {
            match decision {
                Decision::Expire(state) => self.start_expiry(key, &state, id_time_ms, parts),
                Decision::Correct(corrected_ms) => {
                    self.start_correction(key, corrected_ms, id_time_ms, parts)
                }
                Decision::SkipExpiry => {
                    self.pacing.finish_hold(&key, false);
                    self.answered.push_back((now_us + REPETITION_DELAY_US, key));
                }
            }
        }
        let next_selection_us = first_ms.map(|first_ms| {
            let delay_us = first_ms.saturating_sub(horizon_ms).saturating_mul(1000);
            now_us.saturating_add(delay_us).max(self.last_run_us + MIN_RUN_INTERVAL_US)
        });
        self.next_run_us =
            next_selection_us.into_iter().chain(self.confirmations.find_next_visit_us()).min();
    }

    /// Returns the keys with a deadline up to `horizon_ms` that this node must expire.
    fn select_keys(
        &mut self,
        horizon_ms: u64,
        views: &Views,
        parts: &NodeParts,
    ) -> Vec<(RangeId, ExpiringKey)> {
        let NodeParts { ranges, context, .. } = parts;
        // Expiries pass admission control, so they must leave most of the router's table to the clients.
        let max_running_count = context.get_settings().max_pending_requests.div_ceil(4);
        let max_key_count = max_running_count
            .saturating_sub(self.running.len() + self.confirmations.count_keys(Purpose::Expiry))
            .saturating_sub(self.pacing.get_waiting_count())
            .min(MAX_RUN_REQUEST_COUNT);
        let started = &mut self.started;
        let (clock, now_us) = (&context.deadline_clock, context.get_time_us());
        let has_unsettled_step = clock.find_settled_ms(now_us) < clock.find_passed_ms(now_us);
        // Keys that only an unsettled step makes overdue must not take the confirmations from the later ones.
        let is_due = &|id, entry: &ExpiringKey| {
            let find_deadline =
                || find_current_state(id, entry, views, ranges)?.lifetime.find_deadline();
            !has_unsettled_step
                || (find_deadline().and_then(|deadline| clock.find_passed_ms_for(deadline, now_us)))
                    .is_some_and(|passed_ms| entry.deadline_ms <= passed_ms + LOOKAHEAD_MS)
        };
        let mut run =
            Run { horizon_ms, is_due, started, max_key_count, entry_count: 0, keys: Vec::new() };
        while !run.is_full()
            && self.corrected.first().is_some_and(|entry| entry.deadline_ms <= horizon_ms)
            && let Some(entry) = self.corrected.pop_first()
        {
            if let Some(id) = ranges.find_id_by_key(&entry.key)
                && run.started.insert(entry.clone())
            {
                run.keys.push((id, entry));
            }
        }
        let cursor = self.sweep_cursor.take();
        let is_sweep = cursor.is_some() || context.get_time_us() >= self.next_sweep_us;
        if is_sweep {
            self.next_sweep_us = context.get_time_us() + SWEEP_INTERVAL_US;
        }
        let start_ms = if is_sweep { 0 } else { self.horizon_ms + 1 };
        let mut ids = Vec::from_iter(ranges.iter_overdue_ranges(horizon_ms));
        let first_id = cursor.as_ref().map(|&(id, _)| id);
        ids.sort_unstable_by_key(|&id| (Some(id) < first_id, id));
        let first = ExpiringKey { deadline_ms: start_ms, key: Bytes::new() };
        for replica in ids.into_iter().filter_map(|id| Replica::find(id, ranges, context)) {
            let start =
                cursor.as_ref().filter(|(id, _)| *id == replica.id).map_or(&first, |(_, key)| key);
            for entry in replica
                .store
                .iter_expiring_keys(start)
                .take_while(|entry| entry.deadline_ms <= horizon_ms)
            {
                if run.is_full() {
                    self.sweep_cursor = Some((replica.id, entry));
                    return run.keys;
                }
                run.offer_key(entry, &replica);
            }
        }
        for (id, entry) in views.iter_expiring_keys(start_ms) {
            if entry.deadline_ms > horizon_ms || run.is_full() {
                break;
            }
            if let Some(replica) = Replica::find(id, ranges, context) {
                run.offer_key(entry, &replica);
            }
        }
        run.keys
    }

    /// Returns the token and the request ID of a new request.
    fn create_identity(&mut self, id_time_ms: u64, context: &NodeContext) -> (u64, Bytes) {
        self.last_token += 1;
        let token = self.last_token | TIMER_TOKEN_FLAG;
        (token, super::create_request_id(id_time_ms, token, context))
    }

    fn start_correction(
        &mut self,
        entry: ExpiringKey,
        corrected_ms: u64,
        id_time_ms: u64,
        parts: &mut NodeParts,
    ) {
        let (token, request_id) = self.create_identity(id_time_ms, parts.context);
        let operation =
            LifetimeOperation::CorrectDeadline { early_ms: entry.deadline_ms, corrected_ms }.into();
        let request = Request::Write(Command { key: entry.key.clone(), request_id, operation });
        self.corrections.insert(token, ExpiringKey { deadline_ms: corrected_ms, ..entry });
        parts.requests.start_request(
            request,
            Caller::Component { token },
            parts.ranges,
            parts.context,
        );
    }

    fn start_expiry(
        &mut self,
        entry: ExpiringKey,
        state: &ReadResult,
        id_time_ms: u64,
        parts: &mut NodeParts,
    ) {
        let (token, request_id) = self.create_identity(id_time_ms, parts.context);
        let (key, passed_ms) = (entry.key.clone(), entry.deadline_ms);
        let request = match Hold::from_state(state) {
            Some((hold, _)) => {
                let hold_id = hold.hold_id.clone();
                Request::Transaction(Hold::create_returning_transaction(
                    key,
                    request_id,
                    hold_id,
                    Some(hold),
                    Some(passed_ms),
                ))
            }
            None => Request::Write(Command {
                key,
                request_id,
                operation: LifetimeOperation::Expire { passed_ms }.into(),
            }),
        };
        self.running.insert(token, entry);
        parts.requests.start_request(
            request,
            Caller::Component { token },
            parts.ranges,
            parts.context,
        );
    }

    pub fn handle_response(&mut self, answer: InternalResponse, context: &mut NodeContext) {
        if let Some(entry) = self.corrections.remove(&answer.token) {
            match answer.response {
                Response::Write(result) if result.status == WriteStatus::Applied => {
                    context.count_event("deadline_corrected");
                    if self.corrected.len() < MAX_EARLY_KEY_COUNT {
                        self.corrected.insert(entry);
                    }
                }
                Response::Write(_) => {}
                _ => context.durations.add_early_key(entry.key),
            }
            return;
        }
        let key = self.running.remove(&answer.token).expect("each request has one answer");
        context.count_event(match answer.response {
            Response::Write(result) if result.status == WriteStatus::Applied => "key_expired",
            Response::Transaction(result) if result.status == TransactionStatus::Applied => {
                "hold_expired"
            }
            Response::Write(_) | Response::Transaction(_) => "expiry_without_effect",
            _ => "expiry_failed",
        });
        self.pacing.finish_hold(&key, true);
        self.answered.push_back((context.get_time_us() + REPETITION_DELAY_US, key));
    }
}

impl Run<'_> {
    fn is_full(&self) -> bool {
        self.keys.len() >= self.max_key_count || self.entry_count >= MAX_RUN_ENTRY_COUNT
    }

    /// Selects the overdue `entry` of `replica`, if this node must expire it now.
    fn offer_key(&mut self, entry: ExpiringKey, replica: &Replica) {
        self.entry_count += 1;
        let turn = xxh3_64(&entry.key)
            .wrapping_add((self.horizon_ms - entry.deadline_ms) / TURN_DURATION_MS);
        if turn % replica.member_count == replica.own_rank
            && (self.is_due)(replica.id, &entry)
            && self.started.insert(entry.clone())
        {
            self.keys.push((replica.id, entry));
        }
    }
}

/// A replica that may expire keys.
struct Replica<'a> {
    id: RangeId,
    store: &'a Store,
    /// The count of the members that share the overdue keys.
    member_count: u64,
    /// This node's index among them.
    own_rank: u64,
}

impl<'a> Replica<'a> {
    fn find(id: RangeId, ranges: &'a RangeTable, context: &NodeContext) -> Option<Self> {
        let range =
            ranges.find(id).filter(|range| range.is_serving() || range.is_about_to_serve())?;
        let store =
            range.data.durable.state.find_store().filter(|store| !store.is_expiry_paused())?;
        let own_index = range.get_role().find_named_index()?;
        let others = range.data.named_members.iter().filter(|&index| {
            index != own_index && !context.links.is_suspected(range.data.nodes[usize::from(index)])
        });
        let (mut member_count, mut own_rank) = (1, 0);
        for index in others {
            member_count += 1;
            own_rank += u64::from(index < own_index);
        }
        Some(Self { id, store, member_count, own_rank })
    }
}

//! Asks the members of a range when the duration of a key ends, by [their measurements](crate::clock::durations).
//!
//! A minority with wrong measurements cannot end a key early, and a minority that got the write late cannot extend it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use bytes::Bytes;
use epochkv_consensus::{NodeId, RangeId};
use epochkv_kv::{ExpiringKey, Hold, ReadResult};
use rustc_hash::FxHashMap;

use crate::clock::durations::{EXPIRY_DELAY_MS, MAX_UNCORRECTED_EXCESS_MS};
use crate::context::NodeContext;
use crate::format::{DurationMessage, DurationQuery, PeerMessage};
use crate::range::RangeTable;
use crate::range::durations::{confirm_measurements, find_end_ms};
use crate::transactions::Views;

/// The time after which the members that have not answered are asked again.
pub(super) const QUERY_INTERVAL_US: u64 = 250_000;
/// The time for which a correction waits for further answers, which can shorten it.
pub(super) const CORRECTION_DELAY_US: u64 = 1_000_000;
/// The time after which a key without the answers of a majority makes room for those of other ranges.
const MAJORITY_TIMEOUT_US: u64 = 5_000_000;

/// Why the members are asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Expiry,
    /// This node's measurement outlasts the stored deadline. The reported remaining time uses only the deadline.
    Correction,
}

/// What follows from the answers.
pub(super) enum Decision {
    Expire(ReadResult),
    /// The deadline has changed, or no majority has answered.
    SkipExpiry,
    /// The measurements of a majority have ended by this Unix time in milliseconds.
    Correct(u64),
}

#[derive(Debug)]
struct Candidate {
    range: RangeId,
    entry: ExpiringKey,
    purpose: Purpose,
    /// The earliest monotonic time of the decision.
    start_us: u64,
    ends: MemberEnds,
    next_query_us: u64,
}

#[derive(Debug, Default)]
pub(super) struct MemberEnds {
    /// For each member that has answered, a time of this node's monotonic clock by which its measurement ends.
    ends_us: Vec<(NodeId, u64)>,
}

/// The keys that this node is about to expire, or whose deadlines it is about to correct.
#[derive(Debug, Default)]
pub(crate) struct Confirmations {
    candidates: FxHashMap<u64, Candidate>,
    /// The monotonic times of the next visits, each with its candidate's token.
    visits: BinaryHeap<Reverse<(u64, u64)>>,
    /// The candidates with a new answer.
    answered: BTreeSet<u64>,
    last_token: u64,
    /// The candidates with [`Purpose::Correction`].
    correction_count: usize,
}

fn find_state(
    range: RangeId,
    key: &[u8],
    views: &Views,
    ranges: &RangeTable,
) -> Option<ReadResult> {
    let store = ranges.find(range)?.data.durable.state.find_store();
    let store = store.filter(|store| !store.is_expiry_paused())?;
    Some(views.find_cursor_state(range, key).unwrap_or_else(|| store.get(key)))
}

/// Returns the state of the key of `entry` in `range`, if it has the deadline of `entry`.
pub(super) fn find_current_state(
    range: RangeId,
    entry: &ExpiringKey,
    views: &Views,
    ranges: &RangeTable,
) -> Option<ReadResult> {
    let state = find_state(range, &entry.key, views, ranges)?;
    (state.lifetime.find_deadline()?.unix_ms == entry.deadline_ms).then_some(state)
}

/// Returns for how long the duration of a key with the `state` of `entry` still runs on this node.
fn find_remaining_ms(
    entry: &ExpiringKey,
    state: &ReadResult,
    context: &NodeContext,
) -> Option<u64> {
    let hold = Hold::from_state(state);
    let hold_id = hold.as_ref().map(|(hold, _)| &hold.hold_id[..]);
    let times_ms = (context.get_time_us() / 1000, find_passed_ms(state, context));
    let measured_ms =
        context.durations.find_remaining_ms(&entry.key, hold_id, entry.deadline_ms, times_ms)?;
    let deadline = state.lifetime.find_deadline()?;
    let delay_ms = context.deadline_clock.find_step_delay_ms(deadline, context.get_time_us())?;
    Some(measured_ms.max(delay_ms))
}

/// Returns for how long this node's measurement still runs. A member that has not executed the write may not have begun it.
pub(super) fn answer_query(
    query: &DurationQuery,
    views: &Views,
    ranges: &RangeTable,
    context: &NodeContext,
) -> Option<u64> {
    let entry = ExpiringKey { deadline_ms: query.deadline_ms, key: query.key.clone() };
    find_remaining_ms(&entry, &find_current_state(query.range, &entry, views, ranges)?, context)
}

/// Returns the time that has passed for the deadline of `state`.
fn find_passed_ms(state: &ReadResult, context: &NodeContext) -> Option<u64> {
    let deadline = state.lifetime.find_deadline()?;
    context.deadline_clock.find_passed_ms_for(deadline, context.get_time_us())
}

/// Returns the Unix time, unless the clocks disagree or have jumped since the duration of `state` started. A correction
/// would make such an error permanent.
pub(super) fn find_steady_time_ms(state: &ReadResult, context: &NodeContext) -> Option<u64> {
    let (clock, now_us) = (&context.deadline_clock, context.get_time_us());
    let passed_ms = clock.find_time_bounds(now_us).and(find_passed_ms(state, context))?;
    clock
        .find_present_ms(now_us)
        .filter(|&unix_ms| unix_ms <= passed_ms + MAX_UNCORRECTED_EXCESS_MS)
}

impl MemberEnds {
    pub fn record_answer(&mut self, member: NodeId, remaining_ms: u64, now_us: u64) {
        if !self.has_answer(member) {
            self.ends_us.push((member, now_us.saturating_add(remaining_ms.saturating_mul(1000))));
        }
    }

    pub fn has_answer(&self, member: NodeId) -> bool {
        self.ends_us.iter().any(|&(node, _)| node == member)
    }

    /// Returns the monotonic time by which the measurements of a majority of `members` have ended.
    pub fn find_majority_end_us(&mut self, members: &[NodeId]) -> Option<u64> {
        self.ends_us.sort_unstable_by_key(|&(_, end_us)| end_us);
        let mut ends_us = self.ends_us.iter().filter(|(node, _)| members.contains(node));
        ends_us.nth(members.len() / 2).map(|&(_, end_us)| end_us)
    }
}

impl Confirmations {
    pub(super) fn count_keys(&self, purpose: Purpose) -> usize {
        match purpose {
            Purpose::Expiry => self.candidates.len() - self.correction_count,
            Purpose::Correction => self.correction_count,
        }
    }

    /// Returns the monotonic time by which [`Self::take_finished_keys`] must run.
    pub fn find_next_visit_us(&self) -> Option<u64> {
        self.visits.peek().map(|&Reverse((time_us, _))| time_us)
    }

    /// Adds `key` for a correction, if this node has a replica in which it has a deadline.
    pub(super) fn add_early_key(
        &mut self,
        key: Bytes,
        views: &Views,
        ranges: &RangeTable,
        now_us: u64,
    ) {
        if let Some(range) = ranges.find_id_by_key(&key)
            && let Some(state) = find_state(range, &key, views, ranges)
            && let Some(deadline) = state.lifetime.find_deadline()
        {
            self.add_key(
                range,
                ExpiringKey { deadline_ms: deadline.unix_ms, key },
                Purpose::Correction,
                now_us,
            );
        }
    }

    pub(super) fn add_key(
        &mut self,
        range: RangeId,
        entry: ExpiringKey,
        purpose: Purpose,
        start_us: u64,
    ) {
        self.last_token += 1;
        self.correction_count += usize::from(purpose == Purpose::Correction);
        let candidate = Candidate {
            range,
            entry,
            purpose,
            start_us,
            ends: MemberEnds::default(),
            next_query_us: 0,
        };
        self.candidates.insert(self.last_token, candidate);
        self.visits.push(Reverse((0, self.last_token)));
    }

    /// Sends the queries that are due. Returns the keys that need no further answer.
    pub(super) fn take_finished_keys(
        &mut self,
        views: &Views,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> Vec<(ExpiringKey, Decision)> {
        let (now_us, own_id) = (context.get_time_us(), context.get_own_id());
        let mut tokens = std::mem::take(&mut self.answered);
        while let Some(&Reverse((time_us, token))) = self.visits.peek()
            && time_us <= now_us
        {
            self.visits.pop();
            tokens.insert(token);
        }
        let (mut finished, mut queries) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for token in tokens {
            let Some(candidate) = self.candidates.get_mut(&token) else { continue };
            let state = find_current_state(candidate.range, &candidate.entry, views, ranges);
            let mut decision = None;
            if let Some((state, range)) = state.zip(ranges.find(candidate.range)) {
                let members = &range.data.nodes;
                if let Some(remaining_ms) = find_remaining_ms(&candidate.entry, &state, context) {
                    candidate.ends.record_answer(own_id, remaining_ms, now_us);
                }
                if candidate.next_query_us <= now_us {
                    candidate.next_query_us = now_us + QUERY_INTERVAL_US;
                    self.visits.push(Reverse((candidate.next_query_us, token)));
                    let ExpiringKey { deadline_ms, key } = candidate.entry.clone();
                    let query = DurationQuery { token, range: candidate.range, key, deadline_ms };
                    for &member in members
                        .iter()
                        .filter(|&&member| member != own_id && !candidate.ends.has_answer(member))
                    {
                        queries.entry(member).or_default().push(query.clone());
                    }
                }
                let waited_us = now_us.saturating_sub(candidate.start_us);
                match (candidate.ends.find_majority_end_us(members), candidate.purpose) {
                    (None, _) if waited_us < MAJORITY_TIMEOUT_US => continue,
                    (None, Purpose::Expiry) => {}
                    (None, Purpose::Correction) => {
                        context.durations.add_early_key(candidate.entry.key.clone())
                    }
                    (Some(end_us), Purpose::Expiry) => {
                        let Some(passed_ms) = find_passed_ms(&state, context) else { continue };
                        let delay_ms = (candidate.entry.deadline_ms + EXPIRY_DELAY_MS)
                            .saturating_sub(passed_ms);
                        let start_us = end_us
                            .max(candidate.start_us)
                            .max(now_us.saturating_add(delay_ms.saturating_mul(1000)));
                        if start_us > now_us {
                            if start_us < candidate.next_query_us {
                                self.visits.push(Reverse((start_us, token)));
                            }
                            continue;
                        }
                        decision = Some(Decision::Expire(state));
                    }
                    (Some(end_us), Purpose::Correction) => {
                        let remaining_ms = end_us.saturating_sub(now_us).div_ceil(1000);
                        let max_end_ms = candidate.entry.deadline_ms + MAX_UNCORRECTED_EXCESS_MS;
                        let end_ms = match find_steady_time_ms(&state, context) {
                            Some(unix_ms) => Some(unix_ms + remaining_ms),
                            // A step prevents a correction, but a late measurement must not reach the copies meanwhile.
                            None => (state.lifetime.find_deadline())
                                .and_then(|deadline| find_end_ms(deadline, remaining_ms, context))
                                .filter(|&end_ms| end_ms <= max_end_ms),
                        };
                        let Some(end_ms) = end_ms else { continue };
                        if end_us > now_us && end_ms > max_end_ms {
                            if waited_us < CORRECTION_DELAY_US
                                && !members.iter().all(|&member| candidate.ends.has_answer(member))
                            {
                                continue;
                            }
                            decision = Some(Decision::Correct(end_ms));
                        }
                        let hold_id = Hold::from_state(&state).map(|(hold, _)| hold.hold_id);
                        confirm_measurements(&candidate.entry, hold_id.as_deref(), end_ms, context);
                    }
                }
            }
            let Candidate { entry, purpose, .. } =
                self.candidates.remove(&token).expect("the candidate was found");
            match purpose {
                Purpose::Expiry => decision = decision.or(Some(Decision::SkipExpiry)),
                Purpose::Correction => self.correction_count -= 1,
            }
            finished.extend(decision.map(|decision| (entry, decision)));
        }
        let boot = context.get_boot();
        for (member, queries) in queries {
            if !context.links.is_suspected(member) {
                let message = DurationMessage::Queries { boot, queries };
                context.links.send_message(member, &PeerMessage::Durations(message));
            }
        }
        finished
    }

    /// Takes the answer of `member` to the query with `token`.
    pub(super) fn record_answer(
        &mut self,
        token: u64,
        member: NodeId,
        remaining_ms: u64,
        now_us: u64,
    ) {
        if let Some(candidate) = self.candidates.get_mut(&token) {
            candidate.ends.record_answer(member, remaining_ms, now_us);
            self.answered.insert(token);
        }
    }
}

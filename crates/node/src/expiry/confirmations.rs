//! Asks the members of a range when the duration of a key ends, by [their measurements](crate::clock::durations).
//!
//! A minority that has lost its measurements cannot end a key early, and a minority that got the write late cannot extend it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use epochkv_consensus::{NodeId, RangeId};
use epochkv_kv::{ExpiringKey, Hold, ReadResult};
use rustc_hash::FxHashMap;

use crate::clock::durations::EXPIRY_DELAY_MS;
use crate::context::NodeContext;
use crate::format::{DurationMessage, DurationQuery, PeerMessage};
use crate::range::RangeTable;
use crate::transactions::Views;

/// The time after which the members that have not answered are asked again.
const QUERY_INTERVAL_US: u64 = 250_000;

#[derive(Debug)]
struct Candidate {
    range: RangeId,
    entry: ExpiringKey,
    /// For each member that has answered, a time of this node's monotonic clock by which its measurement ends.
    ends_us: Vec<(NodeId, u64)>,
    next_query_us: u64,
}

/// The keys that this node is about to expire.
#[derive(Debug, Default)]
pub(crate) struct Confirmations {
    candidates: FxHashMap<u64, Candidate>,
    /// The monotonic times of the next visits, each with its candidate's token.
    visits: BinaryHeap<Reverse<(u64, u64)>>,
    /// The candidates with a new answer.
    answered: BTreeSet<u64>,
    last_token: u64,
}

/// Returns the state of the key of `entry` in `range`, if it has the deadline of `entry`.
pub(super) fn find_current_state(
    range: RangeId,
    entry: &ExpiringKey,
    views: &Views,
    ranges: &RangeTable,
) -> Option<ReadResult> {
    let store = ranges.find(range)?.data.durable.state.find_store();
    let store = store.filter(|store| !store.is_expiry_paused())?;
    let state = views.find_cursor_state(range, &entry.key).unwrap_or_else(|| store.get(&entry.key));
    (state.lifetime.find_deadline()?.unix_ms == entry.deadline_ms).then_some(state)
}

/// Returns for how long this node's measurement of a key with the `state` of `entry` still runs.
fn get_remaining_ms(entry: &ExpiringKey, state: &ReadResult, context: &NodeContext) -> u64 {
    let hold = Hold::from_state(state);
    let hold_id = hold.as_ref().map(|(hold, _)| &hold.hold_id[..]);
    let end_ms = context.durations.find_end_ms(&entry.key, hold_id, entry.deadline_ms);
    end_ms.unwrap_or(0).saturating_sub(context.get_time_us() / 1000)
}

impl Candidate {
    fn record_answer(&mut self, member: NodeId, remaining_ms: u64, now_us: u64) {
        if !self.has_answer(member) {
            self.ends_us.push((member, now_us.saturating_add(remaining_ms.saturating_mul(1000))));
        }
    }

    fn has_answer(&self, member: NodeId) -> bool {
        self.ends_us.iter().any(|&(node, _)| node == member)
    }

    /// Returns the monotonic time by which the measurements of a majority of `members` have ended.
    fn find_majority_end_us(&mut self, members: &[NodeId]) -> Option<u64> {
        self.ends_us.sort_unstable_by_key(|&(_, end_us)| end_us);
        let mut ends_us = self.ends_us.iter().filter(|(node, _)| members.contains(node));
        ends_us.nth(members.len() / 2).map(|&(_, end_us)| end_us)
    }
}

impl Confirmations {
    pub fn count_keys(&self) -> usize {
        self.candidates.len()
    }

    /// Returns the monotonic time by which [`Self::take_finished_keys`] must run.
    pub fn find_next_visit_us(&self) -> Option<u64> {
        self.visits.peek().map(|&Reverse((time_us, _))| time_us)
    }

    pub fn add_key(&mut self, range: RangeId, entry: ExpiringKey) {
        self.last_token += 1;
        let candidate = Candidate { range, entry, ends_us: Vec::new(), next_query_us: 0 };
        self.candidates.insert(self.last_token, candidate);
        self.visits.push(Reverse((0, self.last_token)));
    }

    /// Sends the queries that are due at the Unix time `passed_ms`. Returns the keys that may expire now, each with its state,
    /// and those whose deadline has changed, without one.
    pub fn take_finished_keys(
        &mut self,
        passed_ms: u64,
        views: &Views,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> Vec<(ExpiringKey, Option<ReadResult>)> {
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
            if let Some((state, range)) = state.as_ref().zip(ranges.find(candidate.range)) {
                let members = &range.data.nodes;
                let remaining_ms = get_remaining_ms(&candidate.entry, state, context);
                candidate.record_answer(own_id, remaining_ms, now_us);
                if candidate.next_query_us <= now_us {
                    candidate.next_query_us = now_us + QUERY_INTERVAL_US;
                    self.visits.push(Reverse((candidate.next_query_us, token)));
                    let ExpiringKey { deadline_ms, key } = candidate.entry.clone();
                    let query = DurationQuery { token, range: candidate.range, key, deadline_ms };
                    for &member in members.iter().filter(|&&member| !candidate.has_answer(member)) {
                        queries.entry(member).or_default().push(query.clone());
                    }
                }
                let Some(end_us) = candidate.find_majority_end_us(members) else { continue };
                let delay_ms =
                    (candidate.entry.deadline_ms + EXPIRY_DELAY_MS).saturating_sub(passed_ms);
                let start_us = end_us.max(now_us.saturating_add(delay_ms.saturating_mul(1000)));
                if start_us > now_us {
                    if start_us < candidate.next_query_us {
                        self.visits.push(Reverse((start_us, token)));
                    }
                    continue;
                }
            }
            finished.extend(self.candidates.remove(&token).map(|removed| (removed.entry, state)));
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

    pub fn handle_message(
        &mut self,
        sender: NodeId,
        message: DurationMessage,
        views: &Views,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) {
        match message {
            DurationMessage::Queries { boot, queries } => {
                // A member that has not executed the write may not have begun to measure it.
                let find_answer = |DurationQuery { token, range, key, deadline_ms }| {
                    let entry = ExpiringKey { deadline_ms, key };
                    let state = find_current_state(range, &entry, views, ranges)?;
                    Some((token, get_remaining_ms(&entry, &state, context)))
                };
                let remaining_ms = queries.into_iter().filter_map(find_answer).collect();
                let message = DurationMessage::Answers { boot, remaining_ms };
                context.links.send_message(sender, &PeerMessage::Durations(message));
            }
            DurationMessage::Answers { boot, remaining_ms } if boot == context.get_boot() => {
                for (token, remaining_ms) in remaining_ms {
                    if let Some(candidate) = self.candidates.get_mut(&token) {
                        candidate.record_answer(sender, remaining_ms, context.get_time_us());
                        self.answered.insert(token);
                    }
                }
            }
            DurationMessage::Answers { .. } => {}
        }
    }
}

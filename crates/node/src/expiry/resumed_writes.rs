//! Corrects the deadlines that this node has set right after a suspension of its machine, before it answers those writes.
//!
//! The replicas keep such a key from expiring early, but `GT`, `LT` and the remaining time use the stored deadline. The frames
//! that carry a write's result also show the suspension. So the node withholds the response of each write with a duration that
//! was in flight then. For each of its keys, it reads the deadline, asks the members for their measurements, and corrects it.
//! Adding the length of the suspension would be wrong for a write that has started before it.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_consensus::{NodeId, Release};
use epochkv_control::Route;
use epochkv_kv::{Command, LifetimeOperation, ReadResult, WriteStatus};

use super::confirmations::{
    CORRECTION_DELAY_US, MemberEnds, QUERY_INTERVAL_US, answer_query, find_steady_time_ms,
};
use super::{RESUMED_TOKEN_FLAG, create_request_id};
use crate::clock::duration_writes::WithheldWrite;
use crate::clock::durations::EXPIRY_DELAY_MS;
use crate::context::NodeContext;
use crate::format::{DurationMessage, DurationQuery, PeerMessage};
use crate::requests::{Caller, InternalResponse};
use crate::transactions::{NodeParts, Views};
use crate::{Request, Response};

/// The time after a failed request until the key is read again.
const RETRY_DELAY_US: u64 = 100_000;

#[derive(Debug)]
enum Step {
    /// The key is read at this monotonic time.
    Scheduled(u64),
    /// The read or the correction is in flight.
    Requested,
    Querying(Box<Queries>),
}

#[derive(Debug)]
struct Queries {
    state: ReadResult,
    deadline_ms: u64,
    ends: MemberEnds,
    started_at_us: u64,
    next_query_us: u64,
}

/// What a check does next.
enum Action {
    ReadAgain,
    Start(Request),
    Finish,
}

/// The check of one key of a withheld write.
#[derive(Debug)]
struct Check {
    call_id: u64,
    key: Bytes,
    step: Step,
}

#[derive(Debug, Default)]
pub(crate) struct ResumedWrites {
    /// By call ID. A write keeps only the keys whose checks have not finished.
    writes: BTreeMap<u64, WithheldWrite>,
    /// By token. Each step has a new one, so a late answer finds no check.
    checks: BTreeMap<u64, Check>,
    last_token: u64,
}

impl Queries {
    /// Sends the queries about `key` that are due, and evaluates the answers. Returns `None` while the check waits.
    fn decide_action(
        &mut self,
        (key, token): (&Bytes, u64),
        views: &Views,
        parts: &mut NodeParts,
    ) -> Option<Action> {
        let (context, deadline_ms) = (&mut *parts.context, self.deadline_ms);
        let (now_us, own_id, boot) =
            (context.get_time_us(), context.get_own_id(), context.get_boot());
        let Some(Route { range, nodes, .. }) = context.find_route(key).cloned() else {
            return Some(Action::ReadAgain);
        };
        let query = DurationQuery { token, range, key: key.clone(), deadline_ms };
        if let Some(remaining_ms) = answer_query(&query, views, parts.ranges, context) {
            self.ends.record_answer(own_id, remaining_ms, now_us);
        }
        let awaited = Vec::from_iter(nodes.iter().copied().filter(|&node| {
            node != own_id && !self.ends.has_answer(node) && !context.links.is_suspected(node)
        }));
        if self.next_query_us <= now_us {
            self.next_query_us = now_us + QUERY_INTERVAL_US;
            context.deadline_clock.request_readings();
            let message =
                PeerMessage::Durations(DurationMessage::Queries { boot, queries: vec![query] });
            awaited.iter().for_each(|&node| context.links.send_message(node, &message));
        }
        let is_overdue = now_us >= self.started_at_us + CORRECTION_DELAY_US;
        // The own wall clock is behind, so a reading that has waited for the links' recovery would give too early a time.
        let unix_ms = find_steady_time_ms(&self.state, context)
            .filter(|_| context.deadline_clock.is_confirmed_since(self.started_at_us));
        let Some((end_us, unix_ms)) = self.ends.find_majority_end_us(&nodes).zip(unix_ms) else {
            // A member does not answer while its key has another deadline.
            return is_overdue.then_some(Action::ReadAgain);
        };
        let corrected_ms = unix_ms + end_us.saturating_sub(now_us).div_ceil(1000);
        if end_us <= now_us || corrected_ms <= deadline_ms + EXPIRY_DELAY_MS {
            return Some(Action::Finish);
        }
        // Further answers can lower the end.
        if !(is_overdue || awaited.is_empty()) {
            return None;
        }
        let id_time_ms = context.get_wall_clock().get_request_id_time_ms(now_us)?;
        Some(Action::Start(Request::Write(Command {
            key: key.clone(),
            request_id: create_request_id(id_time_ms, token, context),
            operation: LifetimeOperation::CorrectDeadline { early_ms: deadline_ms, corrected_ms }
                .into(),
        })))
    }
}

impl ResumedWrites {
    pub fn get_count(&self) -> usize {
        self.writes.len()
    }

    fn insert_check(&mut self, check: Check) -> u64 {
        self.last_token += 1;
        let token = self.last_token | RESUMED_TOKEN_FLAG;
        self.checks.insert(token, check);
        token
    }

    /// Runs at each flush.
    pub(super) fn advance_checks(&mut self, views: &Views, parts: &mut NodeParts) {
        let new_writes = std::mem::take(&mut parts.context.outbox.duration_writes.withheld);
        for (call_id, mut withheld) in new_writes {
            parts.context.count_event("response_awaits_deadline_check");
            withheld.write.keys.sort_unstable();
            withheld.write.keys.dedup();
            for key in withheld.write.keys.clone() {
                self.insert_check(Check { call_id, key, step: Step::Scheduled(0) });
            }
            self.writes.insert(call_id, withheld);
        }
        let (now_us, mut actions) = (parts.context.get_time_us(), Vec::new());
        for (&token, Check { key, step, .. }) in &mut self.checks {
            let action = match step {
                Step::Scheduled(time_us) if *time_us <= now_us => {
                    Some(Action::Start(Request::QuorumGet(key.clone())))
                }
                Step::Querying(queries) => queries.decide_action((key, token), views, parts),
                Step::Scheduled(_) | Step::Requested => None,
            };
            actions.extend(action.map(|action| (token, action)));
        }
        for (token, action) in actions {
            let check = self.checks.remove(&token).expect("each action has a check");
            match action {
                Action::Start(request) => {
                    let caller = Caller::Component {
                        token: self.insert_check(Check { step: Step::Requested, ..check }),
                    };
                    parts.requests.start_request(request, caller, parts.ranges, parts.context);
                }
                Action::Finish => self.finish_check(check, parts.context),
                Action::ReadAgain => {
                    self.insert_check(Check {
                        step: Step::Scheduled(now_us + RETRY_DELAY_US),
                        ..check
                    });
                }
            }
        }
    }

    pub(super) fn handle_response(&mut self, answer: InternalResponse, context: &mut NodeContext) {
        let Some(check) = self.checks.remove(&answer.token) else { return };
        let now_us = context.get_time_us();
        let step = match answer.response {
            Response::Get(state) => match state.lifetime.find_deadline() {
                Some(deadline) => Step::Querying(Box::new(Queries {
                    state,
                    deadline_ms: deadline.unix_ms,
                    ends: MemberEnds::default(),
                    started_at_us: now_us,
                    next_query_us: 0,
                })),
                None => return self.finish_check(check, context),
            },
            Response::Write(result) if result.status == WriteStatus::Applied => {
                context.count_event("deadline_corrected");
                return self.finish_check(check, context);
            }
            // An extension of a hold can have replaced the deadline by one that is still early.
            _ => Step::Scheduled(now_us + RETRY_DELAY_US),
        };
        self.insert_check(Check { step, ..check });
    }

    /// Takes the answer of `member` to the query with `token`.
    pub(super) fn record_answer(
        &mut self,
        token: u64,
        member: NodeId,
        remaining_ms: u64,
        now_us: u64,
    ) {
        if let Some(Check { step: Step::Querying(queries), .. }) = self.checks.get_mut(&token) {
            queries.ends.record_answer(member, remaining_ms, now_us);
        }
    }

    fn finish_check(&mut self, check: Check, context: &mut NodeContext) {
        let withheld = self.writes.get_mut(&check.call_id).expect("each check has a write");
        withheld.write.keys.retain(|key| *key != check.key);
        if withheld.write.keys.is_empty()
            && let Some(WithheldWrite { response, release, .. }) =
                self.writes.remove(&check.call_id)
        {
            context.outbox.push_response(check.call_id, response, release);
        }
    }

    /// Answers the writes that would pass the request timeout before the next tick.
    pub fn handle_tick(&mut self, tick_us: u64, context: &mut NodeContext) {
        let timeout_us = context.get_settings().request_timeout_ms * 1000;
        let next_tick_us = context.get_time_us() + tick_us;
        self.writes.retain(|&call_id, withheld| {
            let is_overdue = next_tick_us > withheld.write.started_at_us + timeout_us;
            if is_overdue {
                context.outbox.push_response(call_id, Response::Unknown, Release::Immediately);
            }
            !is_overdue
        });
        self.checks.retain(|_, check| self.writes.contains_key(&check.call_id));
    }
}

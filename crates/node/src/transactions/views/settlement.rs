//! The visits of a view. Each replica asks for missing votes and detects a stall. The coordinator also logs the outcomes,
//! drains the queue and forgets the retained outcomes, with one `Settle` for all that is due on the key.

use epochkv_consensus::RangeId;
use epochkv_kv::{Attempt, AttemptOutcome, Settle, ViewPosition};

use super::attempts::Holder;
use super::inquiries::{INQUIRY_DELAY_US, find_other_key};
use super::key_view::QueuedPart;
use super::prefetch::VIEW_GROUP_SIZE;
use super::{ViewId, Views};
use crate::range::KeyStall;
use crate::transactions::NodeParts;
use crate::transactions::snapshots::DrainPause;

/// The times of visits are multiples of this. They take place at the next tick.
const VISIT_RESOLUTION_US: u64 = 50_000;
/// The time between two `Settle` commands of a key.
const SETTLE_INTERVAL_US: u64 = 500_000;
/// The time to the first `Settle` of a queue with one entry. By then busier keys have logged the outcome, so that the same
/// `Settle` can forget it.
const SINGLE_ENTRY_DELAY_US: u64 = 1_000_000;
/// The count of new entries that justifies a `Settle` at the next tick. One drain of all would make a long cycle.
const EARLY_SETTLE_ENTRY_COUNT: usize = 128;
/// The most outcomes, and the most forgotten ones, in one `Settle`.
const MAX_SETTLE_ATTEMPT_COUNT: usize = 8_192;
/// The time after which a proposal that has not taken effect is repeated.
const PROPOSAL_TIMEOUT_US: u64 = 3_000_000;
/// The age from which the coordinator asks the other keys about a retained outcome, whose announcement was lost.
const RETAINED_INQUIRY_DELAY_US: u64 = 2_000_000;
/// How long the first undecided part of a queue may stay undecided before its key refuses requests.
const STALL_TIMEOUT_US: u64 = 2_000_000;

/// A retained outcome of the view's key.
#[derive(Debug)]
pub(super) struct RetainedPart {
    pub attempt: Attempt,
    index: u8,
    count: u8,
    /// When this replica has last proposed to forget it, or 0.
    proposed_at_us: u64,
}

impl RetainedPart {
    pub fn new(attempt: Attempt, &QueuedPart { index, count, .. }: &QueuedPart) -> Self {
        Self { attempt, index, count, proposed_at_us: 0 }
    }
}

/// The timers of one view.
#[derive(Debug, Default)]
pub(super) struct Schedule {
    visit_at_us: Option<u64>,
    settle_at_us: Option<u64>,
    /// The entries since the last `Settle`.
    new_entry_count: usize,
    /// When this replica has last proposed a drain, or 0.
    drain_proposed_at_us: u64,
    /// When a pause has first kept a `Settle` of the key from draining, until one drains.
    deferred_since_us: Option<u64>,
    /// The first undecided part at the last visit, and since when it is that.
    first_undecided: Option<(Attempt, u64)>,
    pub is_stalled: bool,
}

impl Schedule {
    pub fn is_settle_due(&self, now_us: u64) -> bool {
        self.settle_at_us.is_some_and(|at_us| now_us >= at_us)
    }
}

/// Returns whether a proposal that was last made at `proposed_at_us`, or never, is due.
fn is_proposal_due(proposed_at_us: u64, now_us: u64) -> bool {
    proposed_at_us == 0 || now_us >= proposed_at_us + PROPOSAL_TIMEOUT_US
}

/// Like [`is_proposal_due`], and notes the proposal.
fn restart_proposal_timer(proposed_at_us: &mut u64, now_us: u64) -> bool {
    let is_due = is_proposal_due(*proposed_at_us, now_us);
    if is_due {
        *proposed_at_us = now_us;
    }
    is_due
}

impl Views {
    fn schedule_visit(&mut self, id: ViewId, at_us: u64) {
        let (schedule, at_us) =
            (&mut self.views[id].schedule, at_us.next_multiple_of(VISIT_RESOLUTION_US));
        if schedule.visit_at_us.is_none_or(|scheduled_us| at_us < scheduled_us) {
            schedule.visit_at_us = Some(at_us);
            self.visits.entry(at_us).or_default().push(id);
        }
    }

    pub(super) fn schedule_settle(&mut self, id: ViewId, at_us: u64) {
        let settle_at_us = &mut self.views[id].schedule.settle_at_us;
        let at_us = settle_at_us.map_or(at_us, |scheduled_us| scheduled_us.min(at_us));
        *settle_at_us = Some(at_us);
        self.schedule_visit(id, at_us);
    }

    pub(super) fn schedule_new_entry(&mut self, id: ViewId, now_us: u64) {
        self.schedule_visit(id, now_us + INQUIRY_DELAY_US);
        let view = &mut self.views[id];
        if self.ranges[&view.range].is_coordinator {
            view.schedule.new_entry_count += 1;
            let delay_us = match view.queue.get_positions().len() {
                1 => SINGLE_ENTRY_DELAY_US,
                _ if view.schedule.new_entry_count >= EARLY_SETTLE_ENTRY_COUNT => 0,
                _ => SETTLE_INTERVAL_US,
            };
            self.schedule_settle(id, now_us + delay_us);
        }
    }

    /// Notes an outcome that the key has retained before the epoch, if this replica must forget it.
    pub(super) fn restore_retained_part(
        &mut self,
        id: ViewId,
        attempt: Attempt,
        part: &QueuedPart,
        now_us: u64,
    ) {
        let view = &mut self.views[id];
        if self.ranges[&view.range].is_coordinator {
            view.retained.push(RetainedPart::new(attempt, part));
            let holder = Holder { view: id, position: None, is_coordinator: true };
            self.attempts.get_or_insert(attempt, now_us).add_holder(holder, part.count, now_us);
        }
    }

    /// Follows a `Settle` that has `forgotten` these attempts, which are in ascending order.
    pub(super) fn remove_retained_parts(&mut self, id: ViewId, forgotten: &[Attempt]) {
        if self.views[id].retained.len() > 1 {
            self.attempts.prefetch_states(forgotten.iter().copied());
        }
        self.views[id].retained.retain(|part| {
            let is_forgotten = forgotten.binary_search(&part.attempt).is_ok();
            if is_forgotten {
                self.attempts.remove_holder(part.attempt, id);
            }
            !is_forgotten
        });
    }

    pub(super) fn visit_views(&mut self, pause: &DrainPause, parts: &mut NodeParts) {
        let later_visits = self.visits.split_off(&(parts.context.get_time_us() + 1));
        for (at_us, ids) in std::mem::replace(&mut self.visits, later_visits) {
            for (index, &id) in ids.iter().enumerate() {
                if index % VIEW_GROUP_SIZE == 0 {
                    let group = &ids[index..ids.len().min(index + VIEW_GROUP_SIZE)];
                    self.prefetch_visits(group, parts.context.get_time_us());
                }
                let schedule = self.views.get_mut(id).map(|view| &mut view.schedule);
                if schedule
                    .and_then(|schedule| schedule.visit_at_us.take_if(|us| *us == at_us))
                    .is_some()
                {
                    self.visit_view(id, pause, parts);
                }
            }
        }
    }

    fn visit_view(&mut self, id: ViewId, pause: &DrainPause, parts: &mut NodeParts) {
        let (undecided, now_us) = (self.views[id].list_undecided(), parts.context.get_time_us());
        self.detect_stall(id, undecided.first().copied(), parts);
        if !undecided.is_empty() {
            self.collect_overdue_parts(id, &undecided, parts.context);
            self.views[id].queue.add_repetition_budget(undecided.len());
            self.mark_changed(id);
            self.schedule_visit(id, now_us + VISIT_RESOLUTION_US);
        }
        let Some(settle_at_us) = self.views[id].schedule.settle_at_us else { return };
        if now_us >= settle_at_us {
            self.views[id].schedule.settle_at_us = None;
            self.propose_settle(id, pause, parts);
        }
        self.schedule_settle(id, now_us + SETTLE_INTERVAL_US);
    }

    /// Makes the key refuse requests while its first undecided part, which is at `position`, stays the same for too long.
    fn detect_stall(&mut self, id: ViewId, position: Option<ViewPosition>, parts: &mut NodeParts) {
        let (view, now_us) = (&mut self.views[id], parts.context.get_time_us());
        let previous = view.schedule.first_undecided.take();
        let Some((position, (attempt, &QueuedPart { index, count, .. }))) =
            position.and_then(|position| Some((position, view.find_voting_part(position)?)))
        else {
            return self.set_stall(id, None, parts);
        };
        let state = self.attempts.get_mut(attempt);
        let since_us = match previous {
            Some((previous, since_us)) if previous == attempt => since_us,
            Some(_) => now_us,
            None => state.executed_at_us,
        };
        view.schedule.first_undecided = Some((attempt, since_us));
        let awaited_index = (now_us >= since_us + STALL_TIMEOUT_US)
            .then(|| state.voted_parts.iter_missing(count, index).next())
            .flatten();
        let awaited_key = awaited_index.and_then(|other| {
            find_other_key(&view.list_other_keys(position), index, other).cloned()
        });
        self.set_stall(
            id,
            awaited_key.map(|awaited_key| KeyStall { awaited_key, since_us }),
            parts,
        );
    }

    pub(super) fn set_stall(&mut self, id: ViewId, stall: Option<KeyStall>, parts: &mut NodeParts) {
        let view = &mut self.views[id];
        let was_stalled = std::mem::replace(&mut view.schedule.is_stalled, stall.is_some());
        if !was_stalled && stall.is_some() {
            parts.context.count_event("key_stalled");
        }
        if (was_stalled || stall.is_some())
            && let Some(range) = parts.ranges.find_mut(view.range)
        {
            range.data.queues.set_stall(&view.copy_key(), stall);
        }
    }

    /// Proposes what is due on the key of the view `id`, unless its replica is in a switch.
    fn propose_settle(&mut self, id: ViewId, pause: &DrainPause, parts: &mut NodeParts) {
        let (range, now_us) = (self.views[id].range, parts.context.get_time_us());
        if !is_serving(range, parts) {
            return;
        }
        let deferred_since_us = &mut self.views[id].schedule.deferred_since_us;
        let due_us = deferred_since_us.unwrap_or(now_us);
        let drains = pause.allows_drain(due_us, now_us);
        *deferred_since_us = (!drains).then_some(due_us);
        let mut settle = Settle { drains, ..Settle::default() };
        self.attempts.prefetch_states(self.views[id].iter_attempts().map(|(attempt, _)| attempt));
        self.collect_forgotten(id, &mut settle, parts);
        self.collect_outcomes(id, &mut settle, now_us);
        let view = &mut self.views[id];
        // After a pause, the queue starts with a logged outcome.
        let first =
            view.queue.get_positions().next().map(|position| view.queue.get_entry(position));
        let is_drain_due = drains
            && first.is_some_and(|first| first.entry.get_logged_outcome().is_some())
            && restart_proposal_timer(&mut view.schedule.drain_proposed_at_us, now_us);
        if is_drain_due || !settle.outcomes.is_empty() || !settle.forgotten.is_empty() {
            view.schedule.new_entry_count = 0;
            submit_settle(range, &view.key, &settle, parts);
        }
    }

    fn collect_outcomes(&mut self, id: ViewId, settle: &mut Settle, now_us: u64) {
        let view = &mut self.views[id];
        let mut is_drained = settle.drains;
        for position in view.queue.get_positions() {
            let entry = view.queue.get_entry(position);
            let Some((attempt, &QueuedPart { index, count, .. })) = view.find_voting_part(position)
            else {
                continue;
            };
            if entry.entry.get_logged_outcome().is_some() {
                continue;
            }
            // If the attempt was forgotten and not void, its true outcome precedes this `Settle` in the key's log.
            let Some(outcome) = entry.knowledge.find_outcome().or_else(|| {
                let state = self.attempts.get_mut(attempt);
                state.is_unclear.then_some(AttemptOutcome::Void)
            }) else {
                is_drained = false;
                continue;
            };
            if settle.outcomes.len() < MAX_SETTLE_ATTEMPT_COUNT
                && restart_proposal_timer(&mut view.get_part_mut(position).proposed_at_us, now_us)
            {
                settle.outcomes.push((attempt, outcome));
                let is_last = self
                    .attempts
                    .get_mut(attempt)
                    .settled_parts
                    .iter_missing(count, index)
                    .next()
                    .is_none();
                settle.forgotten.extend((is_drained && is_last).then_some(attempt));
            }
        }
    }

    /// Adds the retained outcomes for which no other key can ask, and asks about the old ones among the others.
    fn collect_forgotten(&mut self, id: ViewId, settle: &mut Settle, parts: &mut NodeParts) {
        let (now_us, mut overdue) = (parts.context.get_time_us(), Vec::new());
        let delay_us = parts.context.backoff.scale_duration(RETAINED_INQUIRY_DELAY_US);
        for part in &mut self.views[id].retained {
            if !is_proposal_due(part.proposed_at_us, now_us) {
                continue;
            }
            let state = self.attempts.get_mut(part.attempt);
            if state.settled_parts.iter_missing(part.count, part.index).next().is_some() {
                let is_overdue =
                    now_us >= state.next_inquiry_us.max(state.executed_at_us + delay_us);
                overdue.extend(is_overdue.then_some(part.attempt));
            } else if settle.forgotten.len() < MAX_SETTLE_ATTEMPT_COUNT
                && restart_proposal_timer(&mut part.proposed_at_us, now_us)
            {
                settle.forgotten.push(part.attempt);
            }
        }
        if !overdue.is_empty() {
            self.ask_for_logged_outcomes(id, &overdue, parts);
        }
    }
}

pub(super) fn is_serving(range: RangeId, parts: &NodeParts) -> bool {
    parts.ranges.find(range).is_some_and(|range| range.is_serving())
}

/// Proposes `settle` at the serving replica of `range`. No limit refuses it, because it is what frees the memory.
pub(super) fn submit_settle(range: RangeId, key: &[u8], settle: &Settle, parts: &mut NodeParts) {
    parts.context.count_event("settle_proposed");
    let range = parts.ranges.schedule_deferred(range).expect("the replica serves");
    range.submit_settle(key, settle, parts.context);
}

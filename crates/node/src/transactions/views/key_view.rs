//! The view of one key, and the votes and reports that follow from its evaluations.

use std::collections::VecDeque;

use bytes::Bytes;
use epochkv_consensus::RangeId;
use epochkv_kv::{
    Attempt, AttemptOutcome, CommandOutcome, DrainedEntries, EncodedKeys, EntryEvaluation,
    EntryNumber, InlineKey, PartHeader, QueueEntry, QueueView, ReadResult, ViewPosition, Vote,
    WriteResult,
};
use smallvec::SmallVec;

use super::attempts::{AttemptState, Holder, STATE_GROUP_SIZE};
use super::delays::{DelayHistory, ShortTime};
use super::receivers::NodeList;
use super::reports::send_report;
use super::settlement::{RetainedPart, Schedule};
use super::waiters::Waiter;
use super::{ViewId, Views};
use crate::ClusterVersion;
use crate::format::{PartFact, PartId, PartNotice, PartReport, PartStatus, TransactionMessage};
use crate::transactions::NodeParts;

/// The most undecided parts that one visit handles, so that a tick does not grow with the backlog of a key.
const MAX_VISITED_PART_COUNT: usize = 1_024;

/// How much of a part's evaluation has been announced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum ReportStage {
    #[default]
    Nothing,
    /// The origin still waits for the result.
    Vote,
    Complete,
}

/// What a view keeps for an entry that has an attempt.
#[derive(Debug, Default)]
pub(super) struct QueuedPart {
    pub index: u8,
    /// The count of the attempt's parts.
    pub count: u8,
    pub is_read_part: bool,
    returns_values: bool,
    stage: ReportStage,
    pub joined_at: ShortTime,
    /// The replicas of the other keys to which this one sends.
    targets: NodeList,
    /// When this replica has last proposed the outcome, or 0.
    pub proposed_at_us: u64,
}

impl QueuedPart {
    pub fn from_other_keys(key: &[u8], other_keys: &[impl AsRef<[u8]>]) -> Self {
        let index = other_keys.partition_point(|other| other.as_ref() < key) as u8;
        Self { index, count: (other_keys.len() + 1) as u8, ..Self::default() }
    }
}

#[derive(Debug)]
pub(super) struct KeyView {
    pub range: RangeId,
    pub key: InlineKey,
    pub queue: QueueView<Option<QueuedPart>>,
    /// The requests that wait until the cursor has passed a position, in ascending order.
    pub waiters: VecDeque<(ViewPosition, Waiter)>,
    /// The key's retained outcomes, in ascending order. Only the coordinator has them.
    pub retained: Vec<RetainedPart>,
    pub schedule: Schedule,
    pub delays: DelayHistory,
    /// The deadline at the cursor, if the store does not have it yet.
    pub deadline_ms: Option<u64>,
    /// The count of the voting parts whose outcome is unknown.
    pub undecided_count: usize,
    /// No earlier position has such a part.
    undecided_start: ViewPosition,
    /// Whether it is in [`Views::changed_views`].
    is_changed: bool,
}

impl KeyView {
    pub fn new(range: RangeId, key: InlineKey, state: ReadResult) -> Self {
        let (waiters, retained, schedule, delays) = Default::default();
        let queue = QueueView::new(state);
        Self {
            range,
            key,
            queue,
            waiters,
            retained,
            schedule,
            delays,
            deadline_ms: None,
            undecided_count: 0,
            undecided_start: 0,
            is_changed: false,
        }
    }

    pub fn copy_key(&self) -> Bytes {
        Bytes::copy_from_slice(&self.key)
    }

    pub fn restart_queue(&mut self, state: ReadResult) {
        let positions = self.queue.get_positions();
        assert!(positions.is_empty(), "the queue of {:?} starts at {positions:?}", self.key);
        (self.queue, self.undecided_start) = (QueueView::new(state), 0);
    }

    /// Returns the first [`MAX_VISITED_PART_COUNT`] voting parts whose outcome is unknown.
    pub fn list_undecided(&mut self) -> Vec<ViewPosition> {
        let positions = self.queue.get_positions();
        let is_undecided = |&position: &ViewPosition| {
            self.queue.get_entry(position).knowledge.find_outcome().is_none()
                && self.find_voting_part(position).is_some()
        };
        let start = self.undecided_start.max(positions.start);
        let newest_first = (start..positions.end).rev().filter(is_undecided);
        // A few undecided parts are usually the newest, and the others have left the cache.
        let undecided = if self.undecided_count <= MAX_VISITED_PART_COUNT {
            let mut undecided = Vec::from_iter(newest_first.take(self.undecided_count));
            undecided.reverse();
            undecided
        } else {
            newest_first.rev().take(MAX_VISITED_PART_COUNT).collect()
        };
        self.undecided_start = undecided.first().copied().unwrap_or(positions.end);
        undecided
    }

    /// Returns the entry at `position`, if it is a part that votes.
    pub fn find_voting_part(&self, position: ViewPosition) -> Option<(Attempt, &QueuedPart)> {
        let entry = self.queue.get_entry(position);
        Some((entry.number.attempt, entry.data.as_ref().filter(|part| !part.is_read_part)?))
    }

    pub fn get_part_mut(&mut self, position: ViewPosition) -> &mut QueuedPart {
        self.queue.get_data_mut(position).as_mut().expect("the entry is a part")
    }

    /// Returns the keys of the other parts of the part at `position`.
    pub fn list_other_keys(&self, position: ViewPosition) -> Vec<Bytes> {
        let header = self.queue.get_entry(position).entry.find_part_header();
        header.expect("the entry is a part").other_keys
    }

    /// Iterates over the attempts of the queued parts that vote, and of the retained outcomes, each with its known outcome.
    pub fn iter_attempts(&self) -> impl Iterator<Item = (Attempt, Option<AttemptOutcome>)> {
        let queued = self.queue.get_positions().filter_map(|position| {
            Some((
                self.find_voting_part(position)?.0,
                self.queue.get_entry(position).knowledge.find_outcome(),
            ))
        });
        queued.chain(self.retained.iter().map(|part| (part.attempt, None)))
    }

    /// Returns how far the `evaluation` of the entry at `position` has come, if that is a part with an attempt.
    fn find_stage(
        &self,
        position: ViewPosition,
        evaluation: &EntryEvaluation,
    ) -> Option<ReportStage> {
        let part = self.queue.get_entry(position).data.as_ref()?;
        Some(match evaluation.vote {
            _ if evaluation.outcome.is_some() || evaluation.tentative_result.is_some() => {
                ReportStage::Complete
            }
            None => ReportStage::Nothing,
            Some(Vote::Yes | Vote::No) if !part.returns_values => ReportStage::Complete,
            Some(_) => ReportStage::Vote,
        })
    }

    /// Returns what the origin needs to know about the part at `position`, once there is anything.
    pub fn create_report(
        &self,
        position: ViewPosition,
        evaluation: Option<&EntryEvaluation>,
    ) -> Option<PartReport> {
        let entry = self.queue.get_entry(position);
        let part = entry.data.as_ref()?;
        let find_result =
            || evaluation?.outcome.clone().and_then(CommandOutcome::into_write_result);
        let known =
            evaluation.map(|evaluation| (evaluation.vote, evaluation.tentative_result.as_ref()));
        let status = match known.unwrap_or((entry.vote, None)) {
            (None, _) => PartStatus::Evaluated(find_result().filter(|_| part.is_read_part)?),
            (Some(Vote::Void), _) => find_result().map_or(PartStatus::UsedId, PartStatus::Stored),
            (Some(vote), Some(result)) if part.returns_values || vote == Vote::No => {
                PartStatus::Evaluated(result.clone())
            }
            (Some(Vote::Yes), _) => PartStatus::Yes,
            (Some(Vote::No), _) => {
                PartStatus::No { failed_index: self.queue.find_failed_operation(position)? as u8 }
            }
        };
        let part_id = if part.is_read_part {
            PartId::Key(self.copy_key())
        } else {
            PartId::Index(part.index)
        };
        Some(PartReport { attempt: entry.number.attempt, part: part_id, status })
    }
}

impl Views {
    pub(super) fn mark_changed(&mut self, id: ViewId) {
        if !std::mem::replace(&mut self.views[id].is_changed, true) {
            self.changed_views.push(id);
        }
    }

    fn list_targets(&mut self, range: RangeId, keys: &[Bytes], parts: &NodeParts) -> NodeList {
        let (mut targets, senders) = (NodeList::new(), &self.ranges[&range].senders);
        keys.iter().map(|key| &key[..]).for_each(self.receivers.create_collector(
            senders,
            &mut targets,
            parts,
        ));
        targets
    }

    /// Returns what the view `id` keeps for the part with `header`.
    fn create_part(
        &mut self,
        id: ViewId,
        header: PartHeader<EncodedKeys>,
        parts: &NodeParts,
    ) -> QueuedPart {
        let (PartHeader { is_read_part, returns_values, .. }, view) = (&header, &self.views[id]);
        let mut part = QueuedPart {
            count: 1,
            is_read_part: *is_read_part,
            returns_values: *returns_values,
            joined_at: ShortTime::from_us(parts.context.get_time_us()),
            ..QueuedPart::default()
        };
        let senders = &self.ranges[&view.range].senders;
        let mut collect_targets =
            self.receivers.create_collector(senders, &mut part.targets, parts);
        header.other_keys.visit_keys(|key| {
            collect_targets(key);
            part.index += u8::from(*key < view.key[..]);
            part.count += 1;
        });
        drop(collect_targets);
        part
    }

    /// Appends `entry` to the view `id`. Returns whether it has an attempt, whose origin then gets the result.
    pub(super) fn push_entry(
        &mut self,
        id: ViewId,
        number: EntryNumber,
        entry: QueueEntry,
        parts: &NodeParts,
    ) -> bool {
        let part = entry.borrow_part_header().map(|header| self.create_part(id, header, parts));
        let (has_attempt, outcome) = (part.is_some(), entry.get_logged_outcome());
        let (view, now_us) = (&mut self.views[id], parts.context.get_time_us());
        let position = view.queue.push_entry(number, entry, part);
        if !has_attempt {
            view.delays.record_plain_write(ShortTime::from_us(now_us));
        }
        if let Some((attempt, &QueuedPart { count, .. })) = view.find_voting_part(position) {
            view.undecided_count += usize::from(outcome.is_none());
            let is_coordinator = self.ranges[&view.range].is_coordinator;
            let holder = Holder { view: id, position: Some(position), is_coordinator };
            self.attempts.get_or_insert(attempt, now_us).add_holder(holder, count, now_us);
            self.update_attempt(attempt, |state| {
                outcome.into_iter().for_each(|outcome| state.record_outcome(outcome))
            });
        }
        self.mark_changed(id);
        self.schedule_new_entry(id, now_us);
        has_attempt
    }

    /// Changes the state of `attempt`, if there is one, and tells the views with its parts.
    pub(super) fn update_attempt(
        &mut self,
        attempt: Attempt,
        update: impl FnOnce(&mut AttemptState),
    ) {
        let Some(state) = self.attempts.find_mut(attempt) else { return };
        update(state);
        if state.has_news() {
            self.notify_holders(attempt);
        }
    }

    fn notify_holders(&mut self, attempt: Attempt) {
        let state = self.attempts.get_mut(attempt);
        let knowledge = state.get_knowledge();
        for holder in &state.holders {
            let view = &mut self.views[holder.view];
            if holder.position.is_some_and(|position| view.queue.set_knowledge(position, knowledge))
            {
                view.undecided_count -= usize::from(knowledge.find_outcome().is_some());
                if !std::mem::replace(&mut view.is_changed, true) {
                    self.changed_views.push(holder.view);
                }
            }
        }
        if let Some(outcome) = knowledge.find_outcome() {
            self.attempts.finish_voting(attempt, outcome);
        }
    }

    /// Takes the `notices` of other keys. A vote may precede this node's own parts.
    pub fn handle_notices(&mut self, notices: &[PartNotice], now_us: u64) {
        for group in notices.chunks(STATE_GROUP_SIZE) {
            self.attempts.prefetch_states(group.iter().map(|notice| notice.attempt));
            let mut changed = SmallVec::<[_; STATE_GROUP_SIZE]>::new();
            for &PartNotice { attempt, part_index, fact } in group {
                let state = match fact {
                    PartFact::Voted(vote) => {
                        let state = self.attempts.get_or_insert(attempt, now_us);
                        state.record_vote(part_index, vote);
                        state
                    }
                    PartFact::Logged(outcome) => {
                        let Some(state) = self.attempts.find_mut(attempt) else { continue };
                        state.record_logged_outcome(part_index, outcome);
                        state
                    }
                };
                changed.extend(state.has_news().then_some(attempt));
            }
            self.prefetch_holders(&changed);
            changed.iter().for_each(|&attempt| self.update_attempt(attempt, |_| {}));
        }
    }

    /// Notes that the key of the part `part_index` has logged `outcome`.
    pub(super) fn handle_logged_outcome(
        &mut self,
        attempt: Attempt,
        part_index: u8,
        outcome: AttemptOutcome,
    ) {
        self.update_attempt(attempt, |state| state.record_logged_outcome(part_index, outcome));
    }

    /// Evaluates what has become possible in the view `id`, if it still exists, and announces the results.
    pub(super) fn update_view(&mut self, id: ViewId, parts: &mut NodeParts) {
        if !self.views.get(id).is_some_and(|view| view.is_changed) {
            return;
        }
        let previous_cursor = self.views[id].queue.get_cursor();
        while let Some((position, evaluation)) = self.views[id].queue.evaluate_next_entry() {
            self.report_delay(id, position, parts);
            self.announce_part(id, position, evaluation.as_deref(), parts);
        }
        let view = &mut self.views[id];
        view.is_changed = false;
        if view.queue.get_cursor() != previous_cursor {
            view.delays.record_advance(ShortTime::from_us(parts.context.get_time_us()));
        }
        self.answer_waiters(id, parts);
    }

    /// Measures the delay of the entry at `position` if it has just voted, and tells its origin about the key's delays.
    fn report_delay(&mut self, id: ViewId, position: ViewPosition, parts: &mut NodeParts) {
        let KeyView { range, queue, delays, .. } = &mut self.views[id];
        let (entry, context) = (queue.get_entry(position), &mut *parts.context);
        let attempt = entry.number.attempt;
        if let Some(part) = entry.data.as_ref().filter(|part| part.stage == ReportStage::Nothing)
            && entry.vote.is_some()
            && let now = ShortTime::from_us(context.get_time_us())
            && let Some(delay) = delays.record_vote(part.joined_at, now)
            && context.get_cluster_version() >= ClusterVersion::V6
            && self.receivers.contains(&self.ranges[range].senders, attempt.origin_node, context)
        {
            let message = TransactionMessage::KeyDelay { attempt, part_index: part.index, delay };
            context.send_transaction_message(attempt.origin_node, &message);
        }
    }

    /// Sends the vote and the report of the entry at `position`, as far as they are new. Without an `evaluation`, its origin
    /// needs only the vote.
    fn announce_part(
        &mut self,
        id: ViewId,
        position: ViewPosition,
        evaluation: Option<&EntryEvaluation>,
        parts: &mut NodeParts,
    ) {
        let view = &mut self.views[id];
        let stage = evaluation.map_or(Some(ReportStage::Complete), |evaluation| {
            view.find_stage(position, evaluation)
        });
        let Some(stage) = stage else { return };
        let part = view.get_part_mut(position);
        let previous_stage = part.stage;
        if stage <= previous_stage {
            return;
        }
        part.stage = stage;
        let entry = view.queue.get_entry(position);
        let (attempt, range) = (entry.number.attempt, view.range);
        if self.receivers.contains(&self.ranges[&range].senders, attempt.origin_node, parts.context)
            && let Some(report) = view.create_report(position, evaluation)
        {
            send_report(report, parts);
        }
        if let (Some(part), Some(vote), ReportStage::Nothing) = (
            &entry.data,
            evaluation.map_or(entry.vote, |evaluation| evaluation.vote),
            previous_stage,
        ) {
            let part_index = part.index;
            let notice = PartNotice::from_vote(attempt, part_index, vote);
            // All views of this node share the attempt's state.
            let own_id = parts.context.get_own_id();
            for other_nodes in part.targets.split(|&node| node == own_id) {
                parts.context.transaction_buffers.push_notice(other_nodes, notice);
            }
            self.update_attempt(attempt, |state| state.record_vote(part_index, vote));
        }
    }

    /// Announces the parts without a logged outcome again, to the receivers that this replica has now.
    pub(super) fn repeat_votes(&mut self, id: ViewId, parts: &mut NodeParts) {
        for position in self.views[id].queue.get_positions() {
            let view = &self.views[id];
            let entry = view.queue.get_entry(position);
            if entry.data.is_some() && entry.entry.get_logged_outcome().is_none() {
                let targets = self.list_targets(view.range, &view.list_other_keys(position), parts);
                let part = self.views[id].get_part_mut(position);
                (part.targets, part.stage) = (targets, ReportStage::Nothing);
                let evaluation = self.views[id].queue.compute_evaluation(position);
                self.announce_part(id, position, Some(&evaluation), parts);
            }
        }
    }

    fn send_report(&mut self, range: RangeId, report: PartReport, parts: &mut NodeParts) {
        let origin = report.attempt.origin_node;
        if self.receivers.contains(&self.ranges[&range].senders, origin, parts.context) {
            send_report(report, parts);
        }
    }

    pub(super) fn report_read(
        &mut self,
        range: RangeId,
        key: &[u8],
        attempt: Attempt,
        result: WriteResult,
        parts: &mut NodeParts,
    ) {
        let (part, status) =
            (PartId::Key(Bytes::copy_from_slice(key)), PartStatus::Evaluated(result));
        self.send_report(range, PartReport { attempt, part, status }, parts);
    }

    pub(super) fn announce_rejection(
        &mut self,
        range: RangeId,
        key: &[u8],
        header: &PartHeader,
        key_timestamp: Attempt,
        parts: &mut NodeParts,
    ) {
        parts.context.count_event("part_rejected");
        self.rejections.record_rejection(range, key, parts);
        let (attempt, part_index) =
            (header.attempt, QueuedPart::from_other_keys(key, &header.other_keys).index);
        let part = match header.is_read_part {
            true => PartId::Key(Bytes::copy_from_slice(key)),
            false => PartId::Index(part_index),
        };
        let status = PartStatus::Rejected { key_timestamp };
        self.send_report(range, PartReport { attempt, part, status }, parts);
        let targets = self.list_targets(range, &header.other_keys, parts);
        let notice = PartNotice::from_vote(attempt, part_index, Vote::Void);
        parts.context.transaction_buffers.push_notice(&targets, notice);
    }

    /// Follows the log of the view's key, and tells the other keys that this one will not ask them for the `outcomes`.
    pub(super) fn record_logged_outcomes(
        &mut self,
        id: ViewId,
        outcomes: &[(Attempt, AttemptOutcome)],
        parts: &mut NodeParts,
    ) {
        let mut next_position = self.views[id].queue.get_positions().start;
        for &(attempt, outcome) in outcomes {
            let view = &self.views[id];
            let position = view
                .queue
                .find_position(attempt, next_position)
                .expect("the view has each queued part");
            next_position = position + 1;
            if let Some((_, &QueuedPart { index: part_index, ref targets, .. })) =
                view.find_voting_part(position)
            {
                let notice = PartNotice { attempt, part_index, fact: PartFact::Logged(outcome) };
                parts.context.transaction_buffers.push_notice(targets, notice);
                if view.queue.get_entry(position).knowledge.find_outcome().is_none() {
                    self.handle_logged_outcome(attempt, part_index, outcome);
                }
            }
            self.views[id].queue.set_logged_outcome(position, outcome);
        }
        self.mark_changed(id);
    }

    /// Removes the entries that the store has `drained`, after their requests are answered.
    pub(super) fn pop_entries(
        &mut self,
        id: ViewId,
        drained: DrainedEntries,
        parts: &mut NodeParts,
    ) {
        self.update_view(id, parts);
        let KeyView { range, queue, retained, .. } = &mut self.views[id];
        let is_coordinator = self.ranges[range].is_coordinator;
        queue.pop_entries(drained, |entry| {
            let Some(part) = entry.data.filter(|part| is_coordinator && !part.is_read_part) else {
                return;
            };
            match entry.entry.get_logged_outcome() {
                Some(AttemptOutcome::Void) => self.attempts.remove_holder(entry.number.attempt, id),
                _ => retained.push(RetainedPart::new(entry.number.attempt, &part)),
            }
        });
        self.mark_changed(id);
    }
}

//! The replicas of a node, by ID and by key.
//!
//! Every change to a replica goes through the table, which keeps the indexes and sums that make the cost of a flush or a
//! tick independent of the count of idle replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochkv_consensus::{Closing, Epoch, EpochNumber, KeyInterval, LogPosition, NodeId, RangeId};
use epochkv_types::prefetch::prefetch_whole;
use rustc_hash::{FxHashMap, FxHashSet};

use super::key_index::KeyIndex;
use super::lost_replicas::LostReplicas;
use super::peer_events::PeerEvents;
use super::visits::{VisitMarks, VisitSchedule};
use super::{Range, RangeTotals};

/// The size of the bit set of prefetched ranges, in words of 64 bits.
const PREFETCH_WORD_COUNT: usize = 32;

/// What remains of a replica that was split or moved away.
#[derive(Clone, Debug, Default)]
pub(crate) struct RemovedRange {
    /// The last epoch that the replica held. It must never hold an empty log of that epoch or an earlier one: its report
    /// would deny the votes that it gave.
    pub epoch_number: EpochNumber,
    /// See [`super::RangeData::dirty_since`].
    pub dirty_since: Option<LogPosition>,
    /// The closing that split the range, until the parts are recorded. If this node is the only one that has executed it,
    /// and loses a part, the other members get it from here: they may lack the quorum to choose it again.
    pub split: Option<Arc<Closing>>,
    /// The replica's keys, if this boot has held it. Only replicas within them can depend on its file.
    pub interval: Option<KeyInterval>,
}

/// What the table stores in each replica.
#[derive(Debug, Default)]
pub(super) struct TableMarks {
    is_scheduled: bool,
    /// Whether `counted` may be outdated.
    is_changed: bool,
    has_routed_requests: bool,
    reset_sequence: u64,
    return_sequence: u64,
    visits: VisitMarks,
    /// The replica's terms in the table's totals.
    counted: RangeTotals,
    /// The replica's entry in the table's `deadlines`.
    first_deadline_ms: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum InputKind {
    Message,
    Deferred,
    Request,
}

/// A replica whose turn for supervision has come.
pub(crate) struct Visit<'a> {
    pub range: &'a mut Range,
    /// When the visit would have taken place on a node with few replicas.
    pub due_at_us: u64,
    /// The visit is urgent and the round lasts several ticks, so the other members may not visit the range soon.
    pub is_ahead_of_round: bool,
    /// The members that have become reachable, or whose link was reset, since the last visit.
    pub returned_nodes: Vec<NodeId>,
}

#[derive(Debug, Default)]
pub(crate) struct RangeTable {
    ranges: FxHashMap<RangeId, Box<Range>>,
    /// A replica that missed a split overlaps its successors until they are recorded. The later epoch wins.
    by_key: KeyIndex,
    pub removed: BTreeMap<RangeId, RemovedRange>,
    pub(super) lost_replicas: LostReplicas,
    /// The ranges to poll in the next flush.
    scheduled: Vec<RangeId>,
    visits: VisitSchedule,
    /// The ranges that were handed out for a change since [`Self::refresh_totals`].
    changed: Vec<RangeId>,
    /// A bit for each range that was prefetched since [`Self::refresh_totals`]. Ranges may share a bit.
    prefetched: [u64; PREFETCH_WORD_COUNT],
    totals: RangeTotals,
    /// The earliest deadline of a key in each replica that has one, as of [`Self::refresh_totals`].
    deadlines: BTreeSet<(u64, RangeId)>,
    link_resets: PeerEvents,
    peer_returns: PeerEvents,
    /// For each node, the count of replicas whose epoch has it as a member.
    member_counts: FxHashMap<NodeId, usize>,
    has_new_members: bool,
}

impl Range {
    /// Returns whether a request may be waiting at this replica.
    pub fn has_routed_requests(&self) -> bool {
        self.marks.has_routed_requests
    }

    /// Must precede every change. A replica that was polled before it had handled a link's reset would combine the
    /// peer's new echoes and promises with a lane that has a gap.
    fn prepare_mutation(&mut self, link_resets: &PeerEvents, changed: &mut Vec<RangeId>) {
        if !std::mem::replace(&mut self.marks.is_changed, true) {
            changed.push(self.data.id);
        }
        if self.marks.reset_sequence != link_resets.get_sequence() {
            for node in link_resets.take_since(&mut self.marks.reset_sequence) {
                self.disconnect_node(node);
            }
        }
    }

    fn replace_first_deadline(
        &mut self,
        new_ms: Option<u64>,
        deadlines: &mut BTreeSet<(u64, RangeId)>,
    ) {
        let old_ms = std::mem::replace(&mut self.marks.first_deadline_ms, new_ms);
        if old_ms != new_ms {
            if let Some(old_ms) = old_ms {
                deadlines.remove(&(old_ms, self.data.id));
            }
            deadlines.extend(new_ms.map(|new_ms| (new_ms, self.data.id)));
        }
    }

    fn disconnect_node(&mut self, node: NodeId) {
        self.data.supervision.ready_learners.remove_report(node);
        self.data.volatile.streams.retain(|stream| stream.node != node);
        if let Some(member) = self.data.find_member(node) {
            self.replica.disconnect_member(member);
            self.data.supervision.holders.remove(member);
            self.data.supervision.opened_or_reset.insert(member);
        }
    }
}

impl RangeTable {
    /// Returns a replica. Its connected members and holders may still include a node whose link has been reset.
    pub fn find(&self, id: RangeId) -> Option<&Range> {
        self.ranges.get(&id).map(Box::as_ref)
    }

    /// Starts to load range `id` into the cache, at most once in a flush.
    pub fn prefetch_range(&mut self, id: RangeId) {
        let index = id.0 as usize;
        let (word, bit) =
            (&mut self.prefetched[index / 64 % PREFETCH_WORD_COUNT], 1 << (index % 64));
        if *word & bit == 0 {
            *word |= bit;
            self.find(id).into_iter().for_each(prefetch_whole);
        }
    }

    pub fn find_mut(&mut self, id: RangeId) -> Option<&mut Range> {
        let range = self.ranges.get_mut(&id)?;
        range.prepare_mutation(&self.link_resets, &mut self.changed);
        Some(range)
    }

    /// Returns the range for an input, and schedules its poll and a visit.
    pub fn schedule(&mut self, id: RangeId) -> Option<&mut Range> {
        self.schedule_input(id, InputKind::Message)
    }

    /// Like [`Self::schedule`], for an input after which a streaming replica can wait for its next poll.
    pub fn schedule_deferred(&mut self, id: RangeId) -> Option<&mut Range> {
        self.schedule_input(id, InputKind::Deferred)
    }

    /// Like [`Self::schedule_deferred`], for a request that may wait at the replica. The visit is urgent.
    pub fn schedule_request(&mut self, id: RangeId) -> Option<&mut Range> {
        self.schedule_input(id, InputKind::Request)
    }

    fn schedule_input(&mut self, id: RangeId, kind: InputKind) -> Option<&mut Range> {
        let range = self.ranges.get_mut(&id)?;
        range.prepare_mutation(&self.link_resets, &mut self.changed);
        let marks = &mut range.marks;
        self.visits.request_visit(id, &mut marks.visits);
        if kind == InputKind::Request {
            marks.has_routed_requests = true;
            self.visits.request_urgent_visit(id, &mut marks.visits);
        }
        let needs_poll = kind == InputKind::Message || !range.data.is_streaming;
        if needs_poll && !std::mem::replace(&mut marks.is_scheduled, true) {
            self.scheduled.push(id);
        }
        Some(range)
    }

    /// Removes and returns the scheduled ranges that satisfy `is_selected`.
    pub fn take_scheduled(&mut self, is_selected: impl Fn(&Range) -> bool) -> Vec<RangeId> {
        let mut selected = Vec::new();
        self.scheduled.retain(|id| {
            let Some(range) = self.ranges.get_mut(id).filter(|range| range.marks.is_scheduled)
            else {
                return false;
            };
            range.marks.is_scheduled = !is_selected(range);
            selected.extend((!range.marks.is_scheduled).then_some(*id));
            range.marks.is_scheduled
        });
        selected
    }

    /// Calls `visit` on the scheduled ranges, which stay scheduled.
    pub fn visit_scheduled(&mut self, mut visit: impl FnMut(&mut Range)) {
        for id in &self.scheduled {
            if let Some(range) = self.ranges.get_mut(id) {
                range.prepare_mutation(&self.link_resets, &mut self.changed);
                visit(range);
            }
        }
    }

    /// Includes range `id` in the next round of visits.
    pub fn request_visit(&mut self, id: RangeId) {
        if let Some(range) = self.ranges.get_mut(&id) {
            self.visits.request_visit(id, &mut range.marks.visits);
        }
    }

    /// Makes the next tick visit range `id`.
    pub fn request_urgent_visit(&mut self, id: RangeId) {
        if let Some(range) = self.ranges.get_mut(&id) {
            self.visits.request_urgent_visit(id, &mut range.marks.visits);
        }
    }

    /// Makes the next tick begin with `ids`, which [`Self::advance_visits`] has returned.
    pub fn postpone_urgent_visits(&mut self, ids: Vec<RangeId>) {
        self.visits.postpone_urgent_visits(ids);
    }

    /// Makes the next tick visit the ranges that wait for a link or have got an input.
    pub fn request_urgent_visits_of_waiting(&mut self) {
        for id in self.scheduled.clone() {
            self.request_urgent_visit(id);
        }
    }

    /// Returns whether a range has got an input since the last flush, or waits for a link or a sync.
    pub fn has_scheduled(&self) -> bool {
        !self.scheduled.is_empty()
    }

    /// Makes the next tick start a round of all ranges.
    pub fn request_full_round(&mut self) {
        self.visits.request_full_round();
    }

    /// Runs at each tick: starts a round of visits if one is due, and returns the urgent ranges.
    pub fn advance_visits(&mut self, now_us: u64) -> Vec<RangeId> {
        self.request_urgent_visit(RangeId::CONFIGURATION);
        self.visits.handle_tick(self.ranges.keys().copied(), now_us)
    }

    pub fn is_round_finished(&self) -> bool {
        self.visits.is_round_finished()
    }

    /// Removes the next range from the round.
    pub fn draw_from_round(&mut self, own_id: NodeId) -> Option<RangeId> {
        self.visits.draw_from_round(own_id)
    }

    /// Starts the visit of range `id` and schedules its poll, unless it is gone or has just been visited.
    pub fn begin_visit(&mut self, id: RangeId, is_urgent: bool, now_us: u64) -> Option<Visit<'_>> {
        let range = self.ranges.get_mut(&id)?;
        let due_at_us = self.visits.begin_visit(&mut range.marks.visits, is_urgent, now_us)?;
        range.prepare_mutation(&self.link_resets, &mut self.changed);
        if !std::mem::replace(&mut range.marks.is_scheduled, true) {
            self.scheduled.push(id);
        }
        let returned = self.peer_returns.take_since(&mut range.marks.return_sequence);
        let returned_nodes = returned.filter(|node| range.data.nodes.contains(node)).collect();
        // Every member visits the configuration log at each tick.
        let is_ahead_of_round =
            is_urgent && id != RangeId::CONFIGURATION && self.visits.is_round_delayed(now_us);
        Some(Visit { range, due_at_us, is_ahead_of_round, returned_nodes })
    }

    /// Disconnects `node` from every replica, and ends the streams to it.
    pub fn record_link_reset(&mut self, node: NodeId) {
        self.link_resets.record_event(node);
    }

    /// Puts `node` in [`Visit::returned_nodes`] for each range that has it as a member.
    pub fn record_peer_return(&mut self, node: NodeId) {
        self.peer_returns.record_event(node);
    }

    pub fn get_replica_count(&self) -> usize {
        self.ranges.len()
    }

    /// Returns the sums over all replicas.
    pub fn get_totals(&self) -> RangeTotals {
        let mut totals = self.totals;
        let changed: FxHashSet<_> = self.changed.iter().collect();
        for range in changed.into_iter().filter_map(|id| self.ranges.get(id)) {
            totals.replace_terms(&range.marks.counted, &RangeTotals::from_range(range));
        }
        totals
    }

    /// Runs at each flush: counts the changed ranges again, and makes those with new requests on any member urgent.
    pub fn refresh_totals(&mut self) {
        self.prefetched.fill(0);
        for id in self.changed.drain(..) {
            let Some(range) = self.ranges.get_mut(&id) else { continue };
            let first_deadline_ms = range.data.durable.state.find_first_deadline_ms();
            range.replace_first_deadline(first_deadline_ms, &mut self.deadlines);
            let (terms, marks) = (RangeTotals::from_range(range), &mut range.marks);
            self.totals.replace_terms(&marks.counted, &terms);
            (marks.counted, marks.is_changed) = (terms, false);
            if range.data.volatile.last_request_us > marks.visits.get_visit_time_us() {
                self.visits.request_urgent_visit(id, &mut marks.visits);
            }
        }
    }

    /// Returns the earliest deadline of a key in any replica.
    pub fn find_first_deadline_ms(&self) -> Option<u64> {
        self.deadlines.first().map(|&(deadline_ms, _)| deadline_ms)
    }

    /// Iterates over the replicas with a key whose deadline is at most `passed_ms`.
    pub fn iter_overdue_ranges(&self, passed_ms: u64) -> impl Iterator<Item = RangeId> {
        let overdue = self.deadlines.iter().take_while(move |entry| entry.0 <= passed_ms);
        overdue.map(|&(_, id)| id)
    }

    /// Iterates over the members of all ranges.
    pub fn iter_members(&self) -> impl Iterator<Item = NodeId> {
        self.member_counts.iter().filter(|(_, count)| **count > 0).map(|(&node, _)| node)
    }

    /// Returns the members of all ranges, if they may have changed since the last call.
    pub fn take_changed_members(&mut self) -> Option<impl Iterator<Item = NodeId>> {
        self.member_counts.retain(|_, count| *count > 0);
        std::mem::take(&mut self.has_new_members).then(|| self.member_counts.keys().copied())
    }

    pub fn find_id_by_key(&self, key: &[u8]) -> Option<RangeId> {
        self.by_key.find(key, self.ranges.len())
    }

    /// Iterates in key order over the replicas that have a key from `start` on.
    pub fn iter_from_key(&self, start: bytes::Bytes) -> impl Iterator<Item = &Range> {
        self.by_key
            .iter_overlapping(&KeyInterval { start, end: None })
            .filter_map(|id| self.find(id))
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = RangeId> {
        self.ranges.keys().copied()
    }

    /// Iterates over all replicas, which is too slow for a message, a flush or a tick.
    pub fn iter(&self) -> impl Iterator<Item = &Range> {
        self.ranges.values().map(Box::as_ref)
    }

    /// See [`Self::iter`].
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Range> {
        self.ranges.values_mut().map(|range| {
            range.prepare_mutation(&self.link_resets, &mut self.changed);
            range.as_mut()
        })
    }

    /// Returns whether a replica of `epoch` may be created where none exists.
    pub fn is_after_removal(&self, epoch: &Epoch, own_id: NodeId) -> bool {
        let is_member = epoch.find_member(own_id).is_some();
        self.removed
            .get(&epoch.range)
            .is_none_or(|removed| epoch.number >= removed.epoch_number + u64::from(is_member))
    }

    /// Adds or replaces a replica, and schedules its poll.
    pub fn insert(&mut self, mut range: Range) {
        let id = range.data.id;
        self.take(id);
        if id != RangeId::CONFIGURATION {
            self.by_key.insert(&range.data.interval, range.data.epoch_number.0, id);
        }
        for &node in &range.data.nodes {
            *self.member_counts.entry(node).or_default() += 1;
        }
        range.marks = TableMarks {
            reset_sequence: self.link_resets.get_sequence(),
            return_sequence: self.peer_returns.get_sequence(),
            ..TableMarks::default()
        };
        self.removed.remove(&id);
        self.ranges.insert(id, Box::new(range));
        self.has_new_members = true;
        self.schedule(id);
    }

    /// Takes a replica out, for the caller to insert its successor, or to call [`Self::remove_keys`] and
    /// [`Self::insert_removed`].
    pub fn take(&mut self, id: RangeId) -> Option<Range> {
        let mut range = self.ranges.remove(&id)?;
        range.prepare_mutation(&self.link_resets, &mut self.changed);
        self.totals.replace_terms(&range.marks.counted, &RangeTotals::default());
        range.replace_first_deadline(None, &mut self.deadlines);
        for node in &range.data.nodes {
            *self.member_counts.get_mut(node).expect("the insertion counted each member") -= 1;
        }
        self.has_new_members = true;
        Some(*range)
    }

    /// Stops routing keys to range `id`, whose interval was `interval`.
    pub fn remove_keys(&mut self, id: RangeId, interval: &KeyInterval) {
        if id != RangeId::CONFIGURATION {
            self.by_key.remove_value(interval, &id);
        }
    }

    pub fn insert_removed(&mut self, id: RangeId, removed: RemovedRange) {
        if let Some(range) = self.take(id) {
            self.remove_keys(id, &range.data.interval);
        }
        self.removed.insert(id, removed);
    }
}

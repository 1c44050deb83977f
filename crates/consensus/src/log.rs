//! The durable state of one replica in one epoch.
//!
//! A voter, a restart's replay and a replica that follows a donor all change it through [`EpochLog::apply`].

use std::collections::VecDeque;
use std::sync::Arc;

use epochkv_types::prefetch::{prefetch_next, prefetch_whole};
use serde::{Deserialize, Serialize};

use crate::capacity::ReleaseCapacity;
use crate::{
    Ballot, Closing, Effects, Entry, Epoch, Frontier, Instance, InstanceId, MAX_MEMBERS,
    MemberIndex, MemberSet, Status, SwitchMessage, iter_lanes,
};

/// One change to an [`EpochLog`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Record {
    /// Adds the next entry of a lane.
    Append(InstanceId, Entry),
    /// Dependency order: an instance was accepted or committed.
    Decide(InstanceId, Status),
    /// An instance was executed. These records give the execution order, so replay needs no protocol.
    Execute(InstanceId),
    /// Removes the entries that every named member has executed.
    Collect {
        /// The collected prefix.
        prefix: Frontier,
        /// See [`LogHeader::horizon_floor_s`].
        horizon_floor_s: u32,
    },
    /// Phase 1 of the switch.
    Promise(Ballot),
    /// Phase 2 of the switch.
    Accept(Ballot, Arc<Closing>),
}

impl Record {
    /// Returns the record for a replica that copies this log: no votes, promises or acceptances.
    pub fn to_copy(&self) -> Option<Self> {
        match self {
            Self::Append(id, entry) => Some(Self::Append(
                *id,
                Entry { status: entry.status.remove_vote(), ..entry.clone() },
            )),
            Self::Decide(..) | Self::Execute(_) | Self::Collect { .. } => Some(self.clone()),
            Self::Promise(_) | Self::Accept(..) => None,
        }
    }
}

/// Everything in an [`EpochLog`] but its entries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogHeader {
    /// The epoch.
    pub epoch: Epoch,
    /// The prefix that every named member has executed.
    pub collected: Frontier,
    /// Every command that this replica has yet to execute, in any epoch, has at least this horizon.
    pub horizon_floor_s: u32,
    /// The highest promised ballot.
    pub promised: Option<Ballot>,
    /// The closing accepted at the highest ballot.
    pub accepted: Option<(Ballot, Arc<Closing>)>,
}

/// The lanes above the collected prefix, and the acceptor state of the switch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct EpochLog {
    header: LogHeader,
    lanes: [VecDeque<Entry>; MAX_MEMBERS],
    end: Frontier,
    executed: Frontier,
    /// For each lane, the count of executed entries above `executed`. Without any, an execution reads no further entry.
    executed_ahead_counts: [u32; MAX_MEMBERS],
    unexecuted_count: usize,
    payload_bytes: usize,
}

impl EpochLog {
    /// Returns the empty log of a new epoch, whose predecessors ended with the horizon `horizon_s`.
    pub fn new(epoch: Epoch, horizon_s: u32) -> Self {
        let collected = Frontier::default();
        Self::from_header(LogHeader {
            epoch,
            collected,
            horizon_floor_s: horizon_s,
            promised: None,
            accepted: None,
        })
    }

    /// Returns a log without entries. Apply [`Self::iter_records`] to it to complete a copy.
    pub fn from_header(header: LogHeader) -> Self {
        let (end, executed) = (header.collected, header.collected);
        Self {
            header,
            lanes: Default::default(),
            end,
            executed,
            executed_ahead_counts: Default::default(),
            unexecuted_count: 0,
            payload_bytes: 0,
        }
    }

    /// Returns everything but the entries.
    pub fn get_header(&self) -> &LogHeader {
        &self.header
    }

    /// Returns the epoch.
    pub fn get_epoch(&self) -> &Epoch {
        &self.header.epoch
    }

    /// Returns the last instance of each lane.
    pub fn get_end(&self) -> Frontier {
        self.end
    }

    /// Returns the gap-free executed prefix of each lane.
    pub fn get_executed(&self) -> Frontier {
        self.executed
    }

    /// Returns the count of entries that have not executed.
    pub fn get_unexecuted_count(&self) -> usize {
        self.unexecuted_count
    }

    /// Returns the count of entries.
    pub fn get_entry_count(&self) -> usize {
        self.lanes.iter().map(VecDeque::len).sum()
    }

    /// Returns the total payload size of the entries.
    pub fn get_payload_bytes(&self) -> usize {
        self.payload_bytes
    }

    /// Returns the entry `id`, unless it is collected or not yet received.
    pub fn find_entry(&self, id: InstanceId) -> Option<&Entry> {
        let offset = id.index.checked_sub(self.header.collected[id.lane] + 1)?;
        self.lanes[usize::from(id.lane)].get(offset as usize)
    }

    /// Starts to load the slot of the next entry of `lane` into the cache.
    pub(crate) fn prefetch_append(&self, lane: MemberIndex) {
        self.lanes[usize::from(lane)].back().into_iter().for_each(prefetch_next);
    }

    pub(crate) fn get_entry(&self, id: InstanceId) -> &Entry {
        self.find_entry(id).unwrap_or_else(|| {
            panic!("{id:?} is outside {:?}..{:?}", self.header.collected, self.end)
        })
    }

    fn get_entry_mut(&mut self, id: InstanceId) -> &mut Entry {
        &mut self.lanes[usize::from(id.lane)]
            [(id.index - self.header.collected[id.lane] - 1) as usize]
    }

    /// Returns whether `id` has executed.
    pub fn is_executed(&self, id: InstanceId) -> bool {
        self.executed.covers(id) || self.find_entry(id).is_some_and(|entry| entry.is_executed)
    }

    /// Iterates over the first unexecuted entry of each lane.
    pub fn iter_oldest_unexecuted(&self) -> impl Iterator<Item = &Entry> {
        iter_lanes()
            .filter_map(|lane| self.find_entry(InstanceId { lane, index: self.executed[lane] + 1 }))
    }

    /// Iterates over the entries, lane by lane.
    pub fn iter_entries(&self) -> impl Iterator<Item = (InstanceId, &Entry)> {
        self.header.collected.iter_until(self.end).zip(self.lanes.iter().flatten())
    }

    /// Iterates over the records that rebuild the entries on top of the header.
    pub fn iter_records(&self) -> impl Iterator<Item = Record> {
        self.iter_entries().map(|(id, entry)| Record::Append(id, entry.clone()))
    }

    /// Returns the records that give `copy`, another member's log of this epoch, this log's promise and acceptance, and
    /// the instances that the acceptance requires. Returns `None` if `copy` is too far behind to hold that closing.
    pub fn export_acceptor(&self, copy: &Self) -> Option<Vec<Record>> {
        let mut records = Vec::new();
        if let Some((ballot, closing)) = &self.header.accepted {
            if !copy.executed.covers_all(&closing.base)
                || !copy.end.covers_all(&self.header.collected)
            {
                return None;
            }
            let copy_entry = |id| {
                Record::Append(id, Entry::new(self.get_entry(id).instance.clone(), Status::Copied))
            };
            records.extend(copy.end.iter_until(closing.end).map(copy_entry));
            records.push(Record::Accept(*ballot, closing.clone()));
        }
        records.extend(self.header.promised.map(Record::Promise));
        Some(records)
    }

    /// Iterates over the answers to a [`SwitchMessage::Fetch`].
    pub fn iter_fetch_answers(
        &self,
        start: Frontier,
        end: Frontier,
    ) -> impl Iterator<Item = SwitchMessage> {
        let collected = self.header.collected;
        let has_gap = !start.covers_all(&collected);
        let notice = has_gap.then_some(SwitchMessage::Collected(collected));
        notice.into_iter().chain(self.iter_supplies(start, end))
    }

    /// Iterates over the held instances above `start`, up to `end`.
    pub fn iter_supplies(
        &self,
        start: Frontier,
        end: Frontier,
    ) -> impl Iterator<Item = SwitchMessage> {
        let ids = start.join(self.header.collected).iter_until(end.meet(self.end));
        ids.map(|id| SwitchMessage::Supply(id, self.get_entry(id).instance.clone()))
    }

    /// Returns the end of the log without the instances of `lanes` that arrived within `duration_us` before their last one.
    pub(crate) fn find_tail_start(&self, lanes: MemberSet, duration_us: u64) -> Frontier {
        let mut start = self.end;
        for lane in lanes.iter() {
            let times_us = self.lanes[usize::from(lane)].iter().map(|entry| entry.received_at_us);
            let latest_us = times_us.clone().max().unwrap_or(0);
            let earlier = times_us.take_while(|&time_us| time_us + duration_us < latest_us);
            start[lane] = self.header.collected[lane] + earlier.count() as u32;
        }
        start
    }

    /// Returns whether `id` is the next instance of its lane.
    pub fn is_next(&self, id: InstanceId) -> bool {
        self.end
            .0
            .get(usize::from(id.lane))
            .is_some_and(|&last| id.index.checked_sub(1) == Some(last))
    }

    /// Returns whether the log and the state before it suffice to execute `closing`.
    pub fn holds_closing(&self, closing: &Closing) -> bool {
        self.executed.covers_all(&closing.base) && self.end.covers_all(&closing.end)
    }

    /// Applies `record`, and returns the instance that the state machine must execute now, if any.
    ///
    /// An `Append` of a held instance changes nothing, because a follower can receive one from two members.
    pub fn apply(&mut self, record: Record) -> Option<&Instance> {
        match record {
            Record::Append(id, _) if self.end.covers(id) => {}
            Record::Append(id, entry) => self.append_entry(id, entry),
            Record::Decide(id, status) => self.get_entry_mut(id).status = status,
            Record::Execute(id) => return Some(self.mark_executed(id)),
            Record::Collect { prefix, horizon_floor_s } => {
                self.collect_entries(prefix, horizon_floor_s)
            }
            Record::Promise(ballot) => self.header.promised = Some(ballot),
            Record::Accept(ballot, closing) => {
                self.header.promised = Some(ballot);
                self.header.accepted = Some((ballot, closing));
            }
        }
        None
    }

    /// Logs and applies `record`.
    pub(crate) fn write(&mut self, record: Record, effects: &mut dyn Effects) -> Option<&Instance> {
        effects.append_record(&record);
        self.apply(record)
    }

    /// Executes what remains of the chosen `closing`.
    pub fn execute_closing(&mut self, closing: &Closing, mut execute: impl FnMut(&Instance)) {
        assert!(
            self.holds_closing(closing),
            "executed {:?} and end {:?} do not hold the closing",
            self.executed,
            self.end
        );
        for id in closing.sort_remaining(self) {
            execute(self.mark_executed(id));
        }
    }

    fn append_entry(&mut self, id: InstanceId, entry: Entry) {
        assert!(self.is_next(id), "{id:?} leaves a gap after {:?}", self.end);
        self.end[id.lane] = id.index;
        self.payload_bytes += entry.instance.proposal.payload.len();
        self.unexecuted_count += usize::from(!entry.is_executed);
        let is_executed = entry.is_executed;
        self.lanes[usize::from(id.lane)].push_back(entry);
        if is_executed {
            self.advance_executed(id);
        }
    }

    /// Extends the executed prefix, now that the entry `id` has executed.
    fn advance_executed(&mut self, InstanceId { lane, index }: InstanceId) {
        if index != self.executed[lane] + 1 {
            self.executed_ahead_counts[usize::from(lane)] += 1;
            return;
        }
        self.executed[lane] = index;
        while self.executed_ahead_counts[usize::from(lane)] > 0
            && self.is_executed(InstanceId { lane, index: self.executed[lane] + 1 })
        {
            self.executed[lane] += 1;
            self.executed_ahead_counts[usize::from(lane)] -= 1;
        }
    }

    fn mark_executed(&mut self, id: InstanceId) -> &Instance {
        let was_executed = std::mem::replace(&mut self.get_entry_mut(id).is_executed, true);
        assert!(!was_executed, "{id:?} executes twice");
        self.unexecuted_count -= 1;
        self.advance_executed(id);
        &self.get_entry(id).instance
    }

    fn collect_entries(&mut self, prefix: Frontier, horizon_floor_s: u32) {
        assert!(
            self.executed.covers_all(&prefix),
            "collected {prefix:?} exceeds executed {:?}",
            self.executed
        );
        for (lane, entries) in iter_lanes().zip(&mut self.lanes) {
            let count = (prefix[lane] - self.header.collected[lane]) as usize;
            entries.range(..count).for_each(prefetch_whole);
            self.payload_bytes -= entries
                .drain(..count)
                .map(|entry| entry.instance.proposal.payload.len())
                .sum::<usize>();
            entries.release_capacity();
        }
        self.header.collected = prefix;
        self.header.horizon_floor_s = horizon_floor_s;
    }
}

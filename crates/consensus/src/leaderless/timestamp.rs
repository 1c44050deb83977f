//! Timestamp order: a command follows every conflicting command with a lower (timestamp, lane).
//!
//! A command is *stable* once every proposer has promised to stamp nothing at or below its timestamp: the local lanes then
//! hold all of its predecessors. It executes when it is stable, a majority holds it, and the earlier commands on its key
//! have executed. Clocks affect only how long that takes.
//!
//! A proposer that reads locally dates its promises. A dated promise shows at once which commands have arrived, but makes
//! them stable only after its date.

use std::collections::VecDeque;
use std::collections::hash_map::Entry as MapEntry;

use epochkv_types::prefetch::{prefetch_next, prefetch_whole};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::capacity::ReleaseCapacity;
use crate::protocol::{Context, Protocol, ReadPosition, Ready};
use crate::{
    EpochLog, Frontier, Instance, InstanceId, MAX_MEMBERS, MemberIndex, MemberSet, Order, Status,
    Timestamp,
};

/// Instances of one key with their timestamps. Most keys have one, which needs no allocation.
type KeyQueue = SmallVec<[(Timestamp, InstanceId); 1]>;

#[derive(Clone, Debug)]
pub(crate) struct TimestampOrder {
    proposers: MemberSet,
    own_index: MemberIndex,
    /// The lowest promise of all proposers.
    stable_timestamp: Timestamp,
    /// The lowest dated promise of all proposers. The lanes hold every instance up to it.
    arrived_timestamp: Timestamp,
    /// The instances at or below `stable_timestamp`.
    stable: Frontier,
    /// The timestamp of each lane's first instance above `stable`. Most polls find none due, and read no entry.
    next_timestamps: [Option<Timestamp>; MAX_MEMBERS],
    /// The timestamp and key hash of each lane's instances that are not both stable and committed. Four of these share a
    /// cache line, whereas an entry of the log takes two.
    pending: [VecDeque<(Timestamp, u64)>; MAX_MEMBERS],
    /// The instances that a majority holds.
    committed: Frontier,
    /// The stable, unexecuted instances of each key, in order. The first one is not committed.
    blocked: FxHashMap<u64, KeyQueue>,
    /// Whether `stable_timestamp` stays, so that `blocked` empties.
    is_paused: bool,
    /// The last timestamp that `reserve_timestamp` has accepted. It may be ahead of the clock.
    reserved_timestamp: Timestamp,
}

impl TimestampOrder {
    pub fn new(proposers: MemberSet, own_index: MemberIndex) -> Self {
        let (stable, next_timestamps, pending, committed) = Default::default();
        Self {
            proposers,
            own_index,
            stable_timestamp: Timestamp(0),
            arrived_timestamp: Timestamp(0),
            stable,
            next_timestamps,
            pending,
            committed,
            blocked: FxHashMap::default(),
            is_paused: false,
            reserved_timestamp: Timestamp(0),
        }
    }

    /// Returns whether the own lane's next instance may have `timestamp`. If so, no later one gets a lower timestamp.
    pub fn reserve_timestamp(&mut self, timestamp: Timestamp, clock: Timestamp) -> bool {
        let is_available = timestamp > clock && timestamp >= self.reserved_timestamp;
        if is_available {
            self.reserved_timestamp = timestamp;
        }
        is_available
    }

    pub fn prefetch_append(&self, lane: MemberIndex) {
        self.pending[usize::from(lane)].back().into_iter().for_each(prefetch_next);
    }

    pub fn prefetch_poll(&self) {
        self.pending.iter().filter_map(VecDeque::front).for_each(prefetch_whole);
    }

    fn advance_committed(&mut self, ready: &mut Ready, context: &Context) {
        let previous = std::mem::replace(&mut self.committed, context.votes.get_committed());
        if previous == self.committed {
            return;
        }
        for id in previous.iter_until(self.committed.meet(self.stable)) {
            let (_, key_hash) = self.pending[usize::from(id.lane)]
                .pop_front()
                .expect("an uncommitted instance is pending");
            let MapEntry::Occupied(mut queue) = self.blocked.entry(key_hash) else { continue };
            let committed_count =
                queue.get().iter().take_while(|&&(_, id)| self.committed.covers(id)).count();
            ready.extend(queue.get_mut().drain(..committed_count).map(|(_, id)| id));
            if queue.get().is_empty() {
                queue.remove();
            }
        }
    }

    fn advance_stable(&mut self, ready: &mut Ready, context: &Context) {
        // The promise of a member that is sealed, or whose messages have a gap, says nothing about this epoch.
        if context.votes.connected.contains_all(self.proposers) && !self.is_paused {
            let promises = self.proposers.iter().map(|member| match member == self.own_index {
                true => [context.host.get_clock(); 2],
                false => {
                    let link = context.host.get_link(member);
                    [link.promise, link.dated_promise]
                }
            });
            let lowest = promises.reduce(|left, right| [0, 1].map(|i| left[i].min(right[i])));
            let [promise, dated_promise] = lowest.unwrap_or_default();
            self.stable_timestamp = self.stable_timestamp.max(promise);
            self.arrived_timestamp = self.arrived_timestamp.max(dated_promise);
        }
        while let Some((timestamp, lane)) = self.find_next_stable() {
            let offset = self.stable[lane].saturating_sub(self.committed[lane]) as usize;
            self.stable[lane] += 1;
            let id = InstanceId { lane, index: self.stable[lane] };
            let pending = &mut self.pending[usize::from(lane)];
            let (_, key_hash) = pending[offset];
            self.next_timestamps[usize::from(lane)] =
                pending.get(offset + 1).map(|&(timestamp, _)| timestamp);
            pending.pop_front_if(|_| self.committed.covers(id));
            if self.committed.covers(id) && !self.blocked.contains_key(&key_hash) {
                ready.push(id);
            } else {
                self.blocked.entry(key_hash).or_default().push((timestamp, id));
            }
        }
    }

    fn find_next_stable(&self) -> Option<(Timestamp, MemberIndex)> {
        let candidates = self
            .next_timestamps
            .iter()
            .zip(0..)
            .filter_map(|(timestamp, lane)| Some(((*timestamp)?, lane)));
        candidates.min().filter(|&(timestamp, _)| timestamp <= self.stable_timestamp)
    }

    /// Returns the last unstable instance up to `timestamp` on the key, or on any key for `None`.
    fn find_unstable(&self, timestamp: Timestamp, key_hash: Option<u64>) -> Option<InstanceId> {
        let find_in_lane = |lane: MemberIndex| {
            let offset = self.stable[lane].saturating_sub(self.committed[lane]) as usize;
            let unstable =
                self.pending[usize::from(lane)].range(offset..).zip(self.stable[lane] + 1..);
            unstable
                .take_while(|(entry, _)| entry.0 <= timestamp)
                .filter(|(entry, _)| key_hash.is_none_or(|key_hash| entry.1 == key_hash))
                .map(|(entry, index)| (entry.0, InstanceId { lane, index }))
                .last()
        };
        self.proposers.iter().filter_map(find_in_lane).max().map(|(_, id)| id)
    }

    /// Returns a timestamp at or above that of every write that had executed anywhere when the read arrived.
    fn get_read_timestamp(&self, position: &ReadPosition, log: &EpochLog) -> Timestamp {
        // No write executes before this proposer's promise has passed it.
        if self.proposers.contains(self.own_index) {
            return position.clock;
        }
        // An executed write is on a majority, so the frontier covers it. A lane collected up to there needs no wait.
        let last_entries = self
            .proposers
            .iter()
            .filter_map(|lane| log.find_entry(InstanceId { lane, index: position.frontier[lane] }));
        last_entries.map(|entry| entry.instance.get_timestamp()).max().unwrap_or_default()
    }
}

impl Protocol for TimestampOrder {
    fn order_proposal(&mut self, _key_hash: u64, context: &mut Context) -> Order {
        Order::Timestamp(context.host.take_timestamp().max(self.reserved_timestamp))
    }

    fn vote_on_instance(
        &mut self,
        id: InstanceId,
        instance: &Instance,
        _context: &mut Context,
    ) -> Status {
        let timestamp = instance.get_timestamp();
        assert!(
            timestamp > self.arrived_timestamp,
            "{id:?} at {timestamp} breaks promise {}",
            self.arrived_timestamp
        );
        self.next_timestamps[usize::from(id.lane)].get_or_insert(timestamp);
        self.pending[usize::from(id.lane)].push_back((timestamp, instance.proposal.key_hash));
        Status::Agreed
    }

    fn take_ready(&mut self, ready: &mut Ready, context: &mut Context) {
        self.advance_committed(ready, context);
        self.advance_stable(ready, context);
    }

    fn find_overtaken(&self) -> Option<InstanceId> {
        self.blocked.values().filter_map(|queue| queue.last()).max().map(|&(_, id)| id)
    }

    fn is_unstable(&self, id: InstanceId) -> bool {
        !self.stable.covers(id)
    }

    fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
    }

    fn forget_instances(&mut self, _prefix: Frontier) {
        self.pending.iter_mut().for_each(ReleaseCapacity::release_capacity);
        self.blocked.release_capacity();
    }

    fn awaits_links(&self, log: &EpochLog) -> bool {
        self.stable != log.get_end()
    }

    fn awaits_promises(&self) -> bool {
        !self.stable.covers_all(&self.committed)
    }

    fn knows_position(&self, position: &ReadPosition, log: &EpochLog) -> bool {
        self.get_read_timestamp(position, log) <= self.arrived_timestamp
    }

    fn find_read_blocker(
        &self,
        position: &ReadPosition,
        key_hash: Option<u64>,
        log: &EpochLog,
    ) -> Option<InstanceId> {
        if self.arrived_timestamp > self.stable_timestamp
            && let Some(id) = self.find_unstable(self.get_read_timestamp(position, log), key_hash)
        {
            return Some(id);
        }
        let find_in_queue = |queue: &KeyQueue| {
            let read_timestamp = self.get_read_timestamp(position, log);
            let count = queue.partition_point(|&(timestamp, _)| timestamp <= read_timestamp);
            count.checked_sub(1).map(|index| queue[index])
        };
        let blocker = match key_hash {
            Some(key_hash) => find_in_queue(self.blocked.get(&key_hash)?),
            None => self.blocked.values().filter_map(find_in_queue).max(),
        };
        blocker.map(|(_, id)| id)
    }
}

//! The epochs that name the same nodes, and what their requests wait for on the links to those.

use std::collections::VecDeque;

use epochkv_consensus::{
    Epoch, LinkState, MAX_MEMBERS, NodeId, RangeId, Timestamp, get_quorum_value,
};
use smallvec::SmallVec;

use crate::network::{GroupDelays, Links};

/// A request that is still unanswered at this age waits for a failed member, not for a promise.
pub(crate) const RECENT_REQUEST_AGE_US: u64 = 1_000_000;

/// The other named nodes of an epoch, and its quorum size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct GroupKey {
    /// The first `peer_count` are in ascending order.
    peers: [NodeId; MAX_MEMBERS - 1],
    peer_count: u8,
    pub(super) quorum_size: u8,
}

impl GroupKey {
    /// Returns the group of `epoch`, if that names `own_id` and other nodes, and may use streams.
    pub fn from_epoch(epoch: &Epoch, own_id: NodeId) -> Option<Self> {
        let mut named = epoch.get_named_members();
        named.remove(epoch.find_member(own_id).filter(|&index| named.contains(index))?);
        let mut peers = [own_id; MAX_MEMBERS - 1];
        for (peer, index) in peers.iter_mut().zip(named.iter()) {
            *peer = epoch.get_member(index).node;
        }
        peers[..named.len()].sort_unstable();
        let (peer_count, quorum_size) = (named.len() as u8, epoch.get_quorum_size() as u8);
        (peer_count > 0 && epochkv_consensus::may_use_streams(epoch)).then_some(Self {
            peers,
            peer_count,
            quorum_size,
        })
    }

    pub(super) fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peers[..self.peer_count.into()].iter().copied()
    }

    /// Returns the lowest promise of the peers. This node's own clock is never behind it.
    pub(super) fn get_stable_timestamp(&self, links: &Links) -> Timestamp {
        self.iter_peers().map(|node| links.get_link_state(node).promise).min().unwrap_or_default()
    }

    /// Returns the latest local time that a majority has echoed. `states` are those of the links to the peers.
    fn get_echo_us(&self, states: &[LinkState]) -> u64 {
        let mut echoes_us = [0; MAX_MEMBERS];
        echoes_us[0] = u64::MAX;
        for (echo_us, state) in echoes_us[1..].iter_mut().zip(states) {
            *echo_us = state.echo_us;
        }
        get_quorum_value(echoes_us, self.quorum_size.into())
    }

    /// Raises `delays` to those of this group. Its epochs are about to end if it has a suspected node.
    pub(super) fn add_delays(&self, own_id: NodeId, links: &Links, delays: &mut GroupDelays) {
        if self.iter_peers().any(|node| links.is_suspected(node)) {
            return;
        }
        let get_round_trip_us =
            |first, second| u64::from(links.find_round_trip_us(first, second).unwrap_or(0));
        let mut own_us: SmallVec<[u64; MAX_MEMBERS]> =
            self.iter_peers().map(|node| get_round_trip_us(own_id, node)).chain([0]).collect();
        own_us.sort_unstable();
        let majority_us = own_us.get(usize::from(self.quorum_size) - 1).copied().unwrap_or(0);
        delays.majority_round_trip_us = delays.majority_round_trip_us.max(majority_us);
        let between_peers_us = self.iter_peers().flat_map(|first| {
            self.iter_peers().map(move |second| get_round_trip_us(first, second))
        });
        delays.max_round_trip_us =
            between_peers_us.chain(own_us).fold(delays.max_round_trip_us, u64::max);
    }
}

/// A read that waits for echoes and promises.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WaitingRead {
    pub range: RangeId,
    pub arrived_at_us: u64,
    /// The local clock when it started.
    pub clock: Timestamp,
}

/// It only schedules polls. Each replica checks for itself what it may execute and answer.
#[derive(Debug)]
pub(super) struct Group {
    /// The number of this node's stream.
    pub stream_number: u32,
    quorum_reads: VecDeque<WaitingRead>,
    /// The reads that a proof can confirm before the echoes do.
    local_reads: VecDeque<WaitingRead>,
    has_new_reads: bool,
    /// The highest timestamp that a client waits for, and when that request came.
    awaited_timestamp: Timestamp,
    last_request_us: u64,
}

impl Group {
    pub fn new(stream_number: u32) -> Self {
        let (quorum_reads, local_reads, has_new_reads, awaited_timestamp, last_request_us) =
            Default::default();
        Self {
            stream_number,
            quorum_reads,
            local_reads,
            has_new_reads,
            awaited_timestamp,
            last_request_us,
        }
    }

    /// Notes that a client waits until `timestamp` is stable.
    pub fn record_request(&mut self, timestamp: Timestamp, now_us: u64) {
        self.awaited_timestamp = self.awaited_timestamp.max(timestamp);
        self.last_request_us = now_us;
    }

    pub fn push_read(&mut self, read: WaitingRead, uses_clocks: bool, now_us: u64) {
        self.record_request(read.clock, now_us);
        let reads = if uses_clocks { &mut self.local_reads } else { &mut self.quorum_reads };
        reads.push_back(read);
        self.has_new_reads = true;
    }

    pub fn iter_reading_ranges(&self) -> impl Iterator<Item = RangeId> {
        self.quorum_reads.iter().chain(&self.local_reads).map(|read| read.range)
    }

    /// Asks the peers for the echoes and promises that requests wait for, and gives the ranges whose reads have them.
    pub fn poll_links(
        &mut self,
        key: &GroupKey,
        links: &mut Links,
        now_us: u64,
        mut schedule_range: impl FnMut(RangeId),
    ) {
        let is_recent = now_us < self.last_request_us + RECENT_REQUEST_AGE_US;
        if !is_recent && self.quorum_reads.is_empty() && self.local_reads.is_empty() {
            return;
        }
        let states: SmallVec<[LinkState; MAX_MEMBERS]> =
            key.iter_peers().map(|node| links.get_link_state(node)).collect();
        let stable_timestamp = states.iter().map(|state| state.promise).min().unwrap_or_default();
        let arrived_timestamp =
            states.iter().map(|state| state.dated_promise).min().unwrap_or_default();
        let echo_us = key.get_echo_us(&states);
        let is_due_locally = |read: &WaitingRead| {
            links.find_read_proof(read.arrived_at_us).is_some_and(|proof| {
                let confirming = states
                    .iter()
                    .filter(|state| state.confirms_local_read(read.arrived_at_us, &proof));
                proof.timestamp.min(read.clock) <= arrived_timestamp
                    && 1 + confirming.count() >= key.quorum_size.into()
            })
        };
        let is_due =
            |read: &WaitingRead| read.arrived_at_us <= echo_us && read.clock <= arrived_timestamp;
        while let Some(read) = (self.quorum_reads.pop_front_if(|read| is_due(read)))
            .or_else(|| self.local_reads.pop_front_if(|read| is_due(read) || is_due_locally(read)))
        {
            schedule_range(read.range);
        }
        // A node that reads locally exchanges frequent frames, each of which has an echo.
        let needs_echo =
            std::mem::take(&mut self.has_new_reads) && !links.is_reading_locally(now_us);
        let needs_promises = is_recent && self.awaited_timestamp > stable_timestamp;
        if needs_echo || needs_promises {
            key.iter_peers()
                .for_each(|node| links.request_heartbeats(node, needs_echo, needs_promises));
        }
    }

    pub fn get_last_request_us(&self) -> u64 {
        self.last_request_us
    }
}

#[cfg(test)]
impl GroupKey {
    pub(super) fn from_peer(peer: NodeId) -> Self {
        Self { peers: [peer; MAX_MEMBERS - 1], peer_count: 1, quorum_size: 2 }
    }
}

//! Votes per stream of proposals, for the epochs of timestamp order in which every named member proposes.
//!
//! A *stream* numbers one boot's proposals to one set of nodes, across all ranges. A member votes on offsets of it once it
//! has appended those proposals as a voter and synced them, so such a vote says what an `Acknowledge` for each would say.
//! A range learns of the votes only when an instance has a majority and a stable timestamp, and needs no poll until then.
//!
//! Safety rests on the votes alone: each names exactly its offsets, and no stream ID is used twice. The replica counts the
//! voters against its own quorum size and checks its own promises. A forgotten vote only delays a command until a switch.

mod group;
mod stream;

use std::ops::Range;

use epochkv_consensus::{BootId, LogPosition, Message, NodeId, RangeId, Timestamp};
use rustc_hash::FxHashMap;

use self::group::Group;
pub(crate) use self::group::{GroupKey, RECENT_REQUEST_AGE_US, WaitingRead};
use self::stream::Stream;
pub(crate) use self::stream::{StreamEntry, Voters};
use crate::format::{PeerMessage, StreamId, StreamPosition};
use crate::network::{GroupDelays, Links};

/// The time between two removals of unused streams, and of proposals without a majority. A command that has waited this
/// long causes a switch.
const SWEEP_INTERVAL_US: u64 = 10_000_000;

/// What the links and votes have made due.
#[derive(Debug)]
pub(crate) enum DueWork {
    /// A majority has voted on the entry of this proposer, and its timestamp is stable.
    Command(NodeId, StreamEntry, Voters),
    /// A read of this range has its echoes and promises.
    Read(RangeId),
}

impl DueWork {
    pub fn get_range(&self) -> RangeId {
        match *self {
            Self::Command(_, StreamEntry { range, .. }, _) | Self::Read(range) => range,
        }
    }
}

#[derive(Debug, Default)]
struct KnownStream {
    stream: Stream,
    /// It is known once this node has voted on a proposal.
    group: Option<GroupKey>,
    /// Whether a proposal or a vote has come since the last sweep.
    is_used: bool,
}

/// The streams of this node and of its peers.
#[derive(Debug)]
pub(crate) struct ProposalStreams {
    own_id: NodeId,
    boot: BootId,
    streams: FxHashMap<StreamId, KnownStream>,
    groups: FxHashMap<GroupKey, Group>,
    last_stream_number: u32,
    next_sweep_us: u64,
    /// An own vote has completed a majority since the last [`Self::take_due_work`].
    has_new_majority: bool,
}

impl ProposalStreams {
    pub fn new(own_id: NodeId, boot: BootId) -> Self {
        let (streams, groups) = Default::default();
        Self {
            own_id,
            boot,
            streams,
            groups,
            last_stream_number: 0,
            next_sweep_us: 0,
            has_new_majority: false,
        }
    }

    /// Gives this node's proposal `message` the next offset of its stream, and sends it to the peers of `key`.
    pub fn send_proposal(
        &mut self,
        key: GroupKey,
        entry: StreamEntry,
        message: &Message,
        links: &mut Links,
    ) -> (StreamId, u64) {
        let number = self.get_group(key).stream_number;
        let id = StreamId { proposer: self.own_id, boot: self.boot, number };
        let stream = &mut self.get_stream(id).stream;
        let (offset, quorum_size) = (stream.get_end_offset(), key.quorum_size);
        stream.push_proposal(offset, entry, quorum_size);
        let position = StreamPosition { number, offset, quorum_size };
        let (range, epoch_number) = (entry.range, entry.epoch_number);
        links.multicast_message(
            key.iter_peers().map(|node| (node, 0)),
            &PeerMessage::StreamProposal { position, range, epoch_number, message },
            None,
        );
        (id, offset)
    }

    /// Notes a peer's proposal, whether or not this node votes on it.
    pub fn receive_proposal(&mut self, id: StreamId, position: StreamPosition, entry: StreamEntry) {
        self.get_stream(id).stream.push_proposal(position.offset, entry, position.quorum_size);
    }

    /// Notes that a voter of group `key` has appended a proposal, in a record at or before `log_position`.
    pub fn record_append(
        &mut self,
        key: GroupKey,
        (id, offset): (StreamId, u64),
        log_position: LogPosition,
    ) {
        let known = self.get_stream(id);
        known.group = Some(key);
        known.stream.record_append(offset, log_position);
    }

    /// Notes that a client waits until `timestamp` is stable in group `key`.
    pub fn record_request(&mut self, key: GroupKey, timestamp: Timestamp, now_us: u64) {
        self.get_group(key).record_request(timestamp, now_us);
    }

    pub fn push_read(&mut self, key: GroupKey, read: WaitingRead, uses_clocks: bool, now_us: u64) {
        self.get_group(key).push_read(read, uses_clocks, now_us);
    }

    pub fn receive_vote(&mut self, voter: NodeId, id: StreamId, offsets: Range<u64>) {
        self.get_stream(id).stream.record_vote(voter, offsets);
    }

    /// Counts and sends this node's votes on the proposals whose records are durable.
    pub fn release_votes(&mut self, synced_position: LogPosition, links: &mut Links) {
        for (&id, KnownStream { stream, group, .. }) in &mut self.streams {
            while let Some(offsets) = stream.take_synced_vote(synced_position) {
                let peers = group.iter().flat_map(GroupKey::iter_peers).map(|node| (node, 0));
                let vote = PeerMessage::StreamVote { stream: id, offsets: offsets.clone() };
                links.multicast_message(peers, &vote, None);
                self.has_new_majority |= stream.record_vote(self.own_id, offsets);
            }
        }
    }

    /// Returns whether [`Self::take_due_work`] may give more without a further frame.
    pub fn has_new_majority(&self) -> bool {
        self.has_new_majority
    }

    /// Gives what is due to `handle_work`, and asks the peers for the heartbeats that the rest waits for.
    pub fn take_due_work(
        &mut self,
        links: &mut Links,
        now_us: u64,
        mut handle_work: impl FnMut(DueWork),
    ) {
        self.has_new_majority = false;
        for (id, KnownStream { stream, group, .. }) in &mut self.streams {
            if stream.has_committed_entries() {
                let stable_timestamp =
                    group.map_or(Timestamp(u64::MAX), |key| key.get_stable_timestamp(links));
                while let Some((entry, voters)) = stream.take_stable(stable_timestamp) {
                    handle_work(DueWork::Command(id.proposer, entry, voters));
                }
            }
        }
        for (key, group) in &mut self.groups {
            group.poll_links(key, links, now_us, |range| handle_work(DueWork::Read(range)));
        }
    }

    /// Returns whether a client may be waiting for a command or a read of some group.
    pub fn has_recent_request(&self, now_us: u64) -> bool {
        let mut times_us = self.groups.values().map(Group::get_last_request_us);
        times_us.any(|time_us| time_us > 0 && now_us < time_us + RECENT_REQUEST_AGE_US)
    }

    /// Returns the longest delays of the groups with recent requests.
    pub fn measure_delays(&self, links: &Links) -> GroupDelays {
        let mut delays = GroupDelays::default();
        self.groups.keys().for_each(|key| key.add_delays(self.own_id, links, &mut delays));
        delays
    }

    /// Iterates over the ranges with a waiting command or read, some of them several times.
    pub fn iter_waiting_ranges(&self) -> impl Iterator<Item = RangeId> {
        let entries = self.streams.values().flat_map(|known| known.stream.iter_waiting_entries());
        let reading = self.groups.values().flat_map(Group::iter_reading_ranges);
        entries.map(|entry| entry.range).chain(reading)
    }

    /// Bounds the memory. A group ends together with its stream, whose successor gets another number.
    pub fn handle_tick(&mut self, now_us: u64) {
        if now_us < self.next_sweep_us {
            return;
        }
        self.next_sweep_us = now_us + SWEEP_INTERVAL_US;
        let Self { own_id: proposer, boot, .. } = *self;
        self.groups.retain(|_, group| {
            let id = StreamId { proposer, boot, number: group.stream_number };
            let is_read = now_us < group.get_last_request_us() + SWEEP_INTERVAL_US;
            self.streams.get_mut(&id).map_or(is_read, |known| {
                known.is_used |= is_read;
                known.is_used
            })
        });
        self.streams.retain(|_, known| {
            known.stream.remove_old_slots();
            std::mem::take(&mut known.is_used)
        });
    }

    fn get_stream(&mut self, id: StreamId) -> &mut KnownStream {
        let known = self.streams.entry(id).or_default();
        known.is_used = true;
        known
    }

    fn get_group(&mut self, key: GroupKey) -> &mut Group {
        self.groups.entry(key).or_insert_with(|| {
            self.last_stream_number += 1;
            Group::new(self.last_stream_number)
        })
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::EpochNumber;

    use super::*;

    #[test]
    fn no_sweep_lets_a_position_repeat() {
        let (own_id, boot, key) = (NodeId(1), BootId(1), GroupKey::from_peer(NodeId(2)));
        let mut links = Links::new(own_id, boot, &Default::default());
        links.set_cluster_version(crate::ClusterVersion::LATEST);
        let mut streams = ProposalStreams::new(own_id, boot);
        let (range, epoch_number, timestamp) = (RangeId(1), EpochNumber(1), Timestamp(1));
        let entry = StreamEntry { range, epoch_number, index: 1, timestamp };
        let (mut positions, mut now_us) = (rustc_hash::FxHashSet::default(), 0);
        for (sweep_count, has_reads) in (0..5).flat_map(|count| [(count, false), (count, true)]) {
            for _ in 0..sweep_count {
                now_us += SWEEP_INTERVAL_US;
                if has_reads {
                    streams.record_request(key, timestamp, now_us);
                }
                streams.handle_tick(now_us);
            }
            let position = streams.send_proposal(key, entry, &Message::Opened, &mut links);
            assert!(positions.insert(position), "{position:?} after {sweep_count} sweeps");
        }
        assert!(streams.last_stream_number > 1, "no sweep has removed the stream");
    }
}

//! The links to other nodes. One frame per peer and flush carries the messages of all ranges, and its heartbeat carries
//! liveness, leases and clock promises for all of them.

mod clock_frames;
mod gossip;
mod held_messages;
mod local_reads;
mod peer;
mod previous_positions;
mod reliable_channel;
mod transaction_buffers;

use bytes::Bytes;
use epochkv_consensus::{BootId, LinkState, LogPosition, Message, NodeId, Timestamp};
use epochkv_control::Directory;
use rustc_hash::FxHashMap;

use self::gossip::GossipSchedule;
pub(crate) use self::held_messages::AwaitedSync;
pub(crate) use self::local_reads::GroupDelays;
use self::local_reads::LocalReads;
use self::peer::Handshake;
pub(crate) use self::peer::{Assessment, Peer};
use self::reliable_channel::{BODY_TARGET_BYTES, ReliableChannel};
pub(crate) use self::transaction_buffers::TransactionBuffers;
use crate::backoff::Backoff;
use crate::clock::protocol_clock::ProtocolClock;
use crate::clock::second_clock::{self, SecondClock};
use crate::encoding::{encode_into, encode_value};
use crate::format::{
    DetectionMessage, Endpoint, FrameHeader, FrameKind, LinkHeader, PeerMessage, PromiseDate,
    VERSION_MESSAGE_KIND, VersionMessage, VersionedContent,
};
use crate::{Channel, ClusterVersion, OutgoingFrame, Settings};

/// The time between frames to a peer that waits for promises and gets no other frames.
const PROMISE_INTERVAL_US: u64 = 4_000;
/// A leader asks for no echo while its last clock reading and the last echo are this young. That leaves a round trip to
/// renew the lease.
const FRESH_READING_AGE_US: u64 = 150_000;
const FRESH_GRANT_AGE_US: u64 = 450_000;
/// How long a node that shares no range is monitored after its last use.
const MONITOR_DURATION_US: u64 = 3_000_000;
/// How long messages are kept for a node that does not answer.
const MAX_SILENCE_US: u64 = 30_000_000;

/// Snapshots are produced only while the bulk link holds less than this.
pub(crate) const SNAPSHOT_WINDOW_BYTES: usize = 16 << 20;

/// What the receiver of a link frame must do.
#[derive(Debug, Default)]
pub(crate) struct Arrival {
    /// Messages from and to the sender were lost.
    pub has_reset: bool,
    /// The frame's body is the next one.
    pub is_in_order: bool,
}

/// The changes that a tick has detected.
#[derive(Debug, Default)]
pub(crate) struct LinkEvents {
    pub reset: Vec<NodeId>,
    pub changed_reachability: Vec<NodeId>,
    /// See [`Links::request_local_echo`].
    pub unresponsive: Vec<NodeId>,
}

/// The links to all peers. Other parts read a [`Peer`], and change it only through these methods.
#[derive(Debug)]
pub(crate) struct Links {
    own_id: NodeId,
    boot: BootId,
    cluster_version: ClusterVersion,
    /// Whether frames leave while a sync runs. Otherwise the frames wait for it, so the messages need not.
    is_pipelined: bool,
    /// The size at which a body is closed. It is small beside the limit of a link's buffers.
    body_target_bytes: usize,
    uses_compression: bool,
    failure_timeout_us: u64,
    heartbeat_interval_us: u64,
    max_buffer_bytes: usize,
    peers: FxHashMap<NodeId, Peer>,
    clock: ProtocolClock,
    second_clock: SecondClock,
    local_reads: Option<Box<LocalReads>>,
    clock_replies: Vec<(NodeId, FrameKind)>,
    time_frames: Vec<(NodeId, FrameKind)>,
    probing_until_us: u64,
    /// The earliest time at which a promise or a message with slack is due.
    next_frame_us: u64,
    /// This node's own, for its heartbeats.
    processing_delay_ms: u16,
    gossip: GossipSchedule,
    resumed_at_us: Option<u64>,
    /// The end of this node's latest pause of at least [`gossip::BACKLOG_DURATION_US`], and whether the node had run for
    /// that long since the previous one.
    long_pause: Option<(u64, bool)>,
    /// A buffer for a message that goes to several peers.
    scratch: Vec<u8>,
}

impl Links {
    pub fn new(own_id: NodeId, boot: BootId, settings: &Settings) -> Self {
        let (peers, clock, second_clock, clock_replies) = Default::default();
        let failure_timeout_us = settings.failure_timeout_ms * 1000;
        Self {
            own_id,
            boot,
            cluster_version: ClusterVersion::OLDEST_RUNNING,
            is_pipelined: false,
            body_target_bytes: (settings.max_link_buffer_bytes / 256).clamp(1, BODY_TARGET_BYTES),
            uses_compression: settings.compress_peer_traffic,
            failure_timeout_us,
            heartbeat_interval_us: settings.heartbeat_interval_ms * 1000,
            max_buffer_bytes: settings.max_link_buffer_bytes,
            peers,
            clock,
            second_clock,
            local_reads: None,
            clock_replies,
            time_frames: Vec::new(),
            probing_until_us: 0,
            next_frame_us: u64::MAX,
            processing_delay_ms: 0,
            gossip: GossipSchedule::default(),
            resumed_at_us: None,
            long_pause: None,
            scratch: Vec::new(),
        }
    }

    /// Sets the version that marks the frames from now on, retransmissions included.
    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        self.cluster_version = version;
    }

    pub fn find_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node)
    }

    fn get_peer_mut(&mut self, node: NodeId) -> &mut Peer {
        debug_assert_ne!(node, self.own_id, "a node is not its own peer");
        self.peers.entry(node).or_default()
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.peers.iter().map(|(&node, peer)| (node, peer))
    }

    /// Iterates over the peers that are members of a range that this node holds.
    pub fn iter_range_peers(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.iter_peers().filter(|(_, peer)| peer.shares_range)
    }

    pub fn shares_range(&self, node: NodeId) -> bool {
        self.find_peer(node).is_some_and(|peer| peer.shares_range)
    }

    pub fn get_link_state(&self, node: NodeId) -> LinkState {
        self.find_peer(node).map(|peer| peer.link_state).unwrap_or_default()
    }

    /// Returns a timestamp that is at least every promise given so far, and below every later one that is taken.
    pub fn get_promise(&self, now_us: u64) -> Timestamp {
        self.clock.get_promise(now_us)
    }

    /// Returns the protocol clock. The promise lags behind it while a held part is overdue.
    pub fn get_clock(&self, now_us: u64) -> Timestamp {
        self.clock.get_reading(now_us)
    }

    /// Advances the protocol clock to at least `timestamp`.
    pub fn advance_clock(&mut self, timestamp: Timestamp, now_us: u64) {
        self.clock.follow_peer(now_us, timestamp, None);
    }

    /// See [`ProtocolClock::set_reserved_stamp`].
    pub fn set_reserved_stamp(&mut self, stamp: Option<Timestamp>, now_us: u64) {
        self.clock.set_reserved_stamp(stamp, now_us);
    }

    /// Returns the timestamp for a new command.
    pub fn take_timestamp(&mut self, now_us: u64) -> Timestamp {
        self.clock.take_timestamp(now_us)
    }

    /// Makes the next heartbeat to `node` ask for an echo at once, for frequent promises, or for both.
    pub fn request_heartbeats(&mut self, node: NodeId, needs_echo: bool, needs_promises: bool) {
        let peer = self.get_peer_mut(node);
        peer.needs_echo |= needs_echo;
        peer.needs_promises |= needs_promises;
    }

    /// Returns whether the next reading of the second clock will confirm a read with the last echo of `node`.
    pub fn has_fresh_grant(&self, node: NodeId, now_us: u64) -> bool {
        let echo_us = self.get_link_state(node).echo_us;
        self.second_clock.get_lease().is_some_and(|lease| {
            now_us < lease.arrived_by_us + FRESH_READING_AGE_US
                && now_us < echo_us + FRESH_GRANT_AGE_US
                && echo_us > lease.granted_after_us
        })
    }

    /// Returns the earliest time at which a promise or a message with slack is due.
    pub fn get_next_deadline_us(&self) -> u64 {
        self.next_frame_us
    }

    pub fn set_processing_delay(&mut self, delay_ms: u16) {
        self.processing_delay_ms = delay_ms;
    }

    /// See [`Peer::set_assessment`].
    pub fn set_assessment(&mut self, node: NodeId, assessment: Assessment) -> bool {
        self.get_peer_mut(node).set_assessment(assessment)
    }

    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.find_peer(node).is_some_and(|peer| peer.is_suspected)
    }

    pub fn get_own_processing_delay_ms(&self) -> u16 {
        self.processing_delay_ms
    }

    /// Returns the highest processing delay of this node and of the peers that it sends work.
    pub fn get_max_processing_delay_ms(&self, now_us: u64) -> u16 {
        let delays_ms = self.iter_processing_delays_ms(now_us).map(|(_, delay_ms)| delay_ms);
        delays_ms.fold(self.processing_delay_ms, u16::max)
    }

    /// Returns the higher processing delay of this node and `node`.
    pub fn get_pair_processing_delay_ms(&self, node: NodeId, now_us: u64) -> u16 {
        let delay_ms = self.find_peer(node).and_then(|peer| peer.find_processing_delay_ms(now_us));
        self.processing_delay_ms.max(delay_ms.unwrap_or(0))
    }

    /// Iterates over the peers that this node sends work, with their processing delays.
    pub fn iter_processing_delays_ms(&self, now_us: u64) -> impl Iterator<Item = (NodeId, u16)> {
        self.iter_peers()
            .filter_map(move |(node, peer)| Some((node, peer.find_processing_delay_ms(now_us)?)))
    }

    /// Returns the round trip between any two nodes, from own measurements or from gossip.
    pub fn find_round_trip_us(&self, first: NodeId, second: NodeId) -> Option<u32> {
        let find_directed = |source: NodeId, target: NodeId| match source == self.own_id {
            true => self
                .find_peer(target)?
                .get_round_trip_us()
                .map(|round_trip_us| round_trip_us as u32),
            false => self
                .find_peer(source)?
                .gossip
                .round_trips_us
                .iter()
                .find(|row| row.0 == target)
                .map(|row| row.1),
        };
        if first == second {
            Some(0)
        } else {
            find_directed(first, second).or_else(|| find_directed(second, first))
        }
    }

    /// Returns a sort key that puts nearer nodes first. A node that was never contacted is as far as its region.
    pub fn get_distance(
        &self,
        node: NodeId,
        own_region: &str,
        directory: &Directory,
    ) -> (bool, u32) {
        let get_region = |node| directory.get_node(node).map_or("", |entry| &entry.info.region);
        let region = get_region(node);
        let round_trip_us = self.find_round_trip_us(self.own_id, node).or_else(|| {
            let mut in_region = self.iter_peers().filter(|&(peer, _)| get_region(peer) == region);
            in_region
                .find_map(|(_, peer)| peer.get_round_trip_us())
                .map(|round_trip_us| round_trip_us as u32)
        });
        (region != own_region, round_trip_us.unwrap_or(u32::MAX))
    }

    /// Sends `message` once the open batch is synced.
    pub fn send_message(&mut self, node: NodeId, message: &PeerMessage) {
        message.assert_supported(self.cluster_version);
        encode_into(message, self.get_body(node, Channel::Control, Some(AwaitedSync::Next)));
    }

    /// Takes the next fragment from `node`, and returns the whole body after the last one.
    pub fn add_fragment(
        &mut self,
        node: NodeId,
        channel: Channel,
        bytes: &[u8],
        is_last: bool,
    ) -> Option<Vec<u8>> {
        self.get_peer_mut(node).channels[channel as usize].add_fragment(bytes, is_last)
    }

    /// Sends a `message` that rests on no unsynced record, ahead of those that do.
    pub fn send_early_message(&mut self, node: NodeId, message: &PeerMessage) {
        message.assert_supported(self.cluster_version);
        encode_into(message, self.get_body(node, Channel::Control, None));
    }

    /// Sends `message` to each of `nodes` after `sync`. Each has the time by which it needs a frame.
    pub fn multicast_message(
        &mut self,
        nodes: impl Iterator<Item = (NodeId, u64)>,
        message: &PeerMessage<&Message>,
        sync: Option<AwaitedSync>,
    ) {
        message.assert_supported(self.cluster_version);
        let mut encoded = std::mem::take(&mut self.scratch);
        encoded.clear();
        let may_compact = sync.is_none() && self.cluster_version >= ClusterVersion::V5;
        for (node, due_us) in nodes {
            let target_bytes = self.body_target_bytes;
            if may_compact
                && self.get_channel(node, Channel::Control).push_compact(
                    message,
                    target_bytes,
                    due_us,
                )
            {
                continue;
            }
            if encoded.is_empty() {
                encode_into(message, &mut encoded);
            }
            self.get_body_by(node, Channel::Control, sync, due_us).extend_from_slice(&encoded);
        }
        self.scratch = encoded;
    }

    /// Returns the buffer to append whole encoded messages to, which leave after `sync`.
    pub fn get_body(
        &mut self,
        node: NodeId,
        channel: Channel,
        sync: Option<AwaitedSync>,
    ) -> &mut Vec<u8> {
        self.get_body_by(node, channel, sync, 0)
    }

    /// Like [`Self::get_body`]. Messages that wait for no sync need a frame only by `due_us`.
    fn get_body_by(
        &mut self,
        node: NodeId,
        channel: Channel,
        sync: Option<AwaitedSync>,
        due_us: u64,
    ) -> &mut Vec<u8> {
        let sync = sync.filter(|_| self.is_pipelined);
        let target_bytes = self.body_target_bytes;
        let link = self.get_channel(node, channel);
        match sync {
            Some(sync) => link.held.get_open_body(sync, target_bytes),
            None => link.get_open_body(target_bytes, due_us),
        }
    }

    /// Returns the channel to append messages to.
    fn get_channel(&mut self, node: NodeId, channel: Channel) -> &mut ReliableChannel {
        let uses_compression = self.uses_compression && self.cluster_version >= ClusterVersion::V5;
        let peer = self.get_peer_mut(node);
        peer.send_previous_positions();
        let link = &mut peer.channels[channel as usize];
        link.uses_compression = uses_compression;
        link
    }

    pub fn is_pipelined(&self) -> bool {
        self.is_pipelined
    }

    /// Lets frames leave during later syncs. No sync may be running, and every record must be synced.
    pub fn start_pipelining(&mut self) {
        self.is_pipelined = true;
    }

    /// Notes that the sync of the open batch has started.
    pub fn start_sync(&mut self) {
        self.iter_channels_mut().for_each(|link| link.held.start_sync());
        self.gossip.advance_sync(AwaitedSync::Next, Some(AwaitedSync::Running));
    }

    /// Releases the messages that waited for the sync that has ended.
    pub fn finish_sync(&mut self) {
        let target_bytes = self.body_target_bytes;
        self.iter_channels_mut().for_each(|channel| channel.release_held_messages(target_bytes));
        self.gossip.advance_sync(AwaitedSync::Running, None);
    }

    /// Returns whether a message waits for the sync of the open batch.
    pub fn awaits_next_sync(&self) -> bool {
        let mut channels = self.peers.values().flat_map(|peer| &peer.channels);
        self.gossip.awaits_next_sync() || channels.any(|channel| channel.held.awaits_next_sync())
    }

    fn iter_channels_mut(&mut self) -> impl Iterator<Item = &mut ReliableChannel> {
        self.peers.values_mut().flat_map(|peer| &mut peer.channels)
    }

    /// Detects failures of `node` for the next few seconds.
    pub fn monitor_peer(&mut self, node: NodeId, now_us: u64) {
        let failure_timeout_us = self.failure_timeout_us;
        let peer = self.get_peer_mut(node);
        peer.start_monitoring(now_us, failure_timeout_us);
        peer.monitored_until_us = now_us + MONITOR_DURATION_US;
    }

    /// Notes that a request waits for `node`, which is in this region. Unless that echoes promptly, it is unresponsive.
    pub fn request_local_echo(&mut self, node: NodeId, now_us: u64) {
        self.get_peer_mut(node).request_local_echo(now_us);
    }

    pub fn is_unresponsive(&self, node: NodeId) -> bool {
        self.find_peer(node).is_some_and(|peer| peer.is_unresponsive)
    }

    /// Detects failures of exactly `nodes` for as long as they share a range with this node.
    pub fn set_range_peers(&mut self, nodes: impl Iterator<Item = NodeId>, now_us: u64) {
        let own_id = self.own_id;
        let nodes: rustc_hash::FxHashSet<_> = nodes.filter(|&node| node != own_id).collect();
        nodes.iter().for_each(|&node| self.monitor_peer(node, now_us));
        self.peers.iter_mut().for_each(|(node, peer)| peer.shares_range = nodes.contains(node));
    }

    /// Drops the messages to and from `node`. The caller handles the reset.
    pub fn reset_peer(&mut self, node: NodeId) {
        self.get_peer_mut(node).reset_channels();
    }

    /// Handles the header of a link frame. The caller handles a reset before the body, and both before its next poll.
    pub fn receive_frame(
        &mut self,
        sender: NodeId,
        (header, date): (&LinkHeader, Option<&PromiseDate>),
        has_body: bool,
        now_us: u64,
    ) -> Arrival {
        let peer = self.peers.entry(sender).or_default();
        if peer.detect_resumed_image(header) {
            return Arrival::default();
        }
        let handshake = peer.handle_endpoint(header.source);
        if handshake == Handshake::Stale {
            return Arrival::default();
        }
        let is_addressed =
            header.destination == Some(Endpoint { boot: self.boot, generation: peer.generation });
        let is_in_order = is_addressed && peer.receive_frame(header, has_body, now_us);
        peer.channels[Channel::Control as usize].must_send |= !is_addressed;
        if let Some(heartbeat) = &header.heartbeat {
            peer.grant_echo(heartbeat, second_clock::GRANT_DURATION_US, now_us);
            if is_addressed {
                peer.record_echo(heartbeat, is_in_order && header.position.is_current, now_us);
            }
            let local_sent_at_us =
                |difference_us: i64| (heartbeat.sent_at_us as i64).wrapping_sub(difference_us);
            let transit_us = peer
                .path
                .clock_difference_us
                .map(|difference_us| now_us as i64 - local_sent_at_us(difference_us));
            let promise = date.map_or(heartbeat.promise, |date| date.get_dated_promise(heartbeat));
            self.clock.follow_peer(now_us, promise, transit_us);
        }
        if is_addressed || handshake == Handshake::Reset {
            peer.send_previous_positions();
        }
        if let Some(dated) = header.heartbeat.as_ref().zip(date) {
            self.receive_date(sender, dated, is_in_order && header.position.is_current, now_us);
        }
        Arrival { has_reset: handshake != Handshake::Unchanged, is_in_order }
    }

    /// Returns whether a message from `node` may have waited during a partition, or during a pause of this node.
    pub fn may_have_backlog(&self, node: NodeId, now_us: u64) -> bool {
        self.resumed_at_us.is_some_and(|at_us| now_us < at_us + gossip::BACKLOG_DURATION_US)
            || self.find_peer(node).is_some_and(Peer::may_have_backlog)
    }

    /// Returns whether this node has just resumed from a pause that ended after `since_us`, and has not yet received all
    /// that `node` sent during it. The pause delays the suspicion of a peer that is cut off.
    pub fn awaits_backlog_of_own_pause(&self, node: NodeId, since_us: u64, now_us: u64) -> bool {
        self.long_pause.is_some_and(|(end_us, is_isolated)| {
            is_isolated
                && since_us < end_us
                && now_us < end_us + gossip::BACKLOG_DURATION_US
                && self.find_peer(node).is_some_and(|peer| peer.link_state.echo_us < end_us)
        })
    }

    /// Runs after the body of a frame for which [`Self::receive_frame`] has returned `is_in_order`.
    pub fn finish_frame(&mut self, sender: NodeId, header: &LinkHeader) {
        self.get_peer_mut(sender).finish_frame(header);
    }

    /// Discounts the time for which this node itself did not run, so that it does not suspect its peers for it.
    pub fn discount_own_pause(&mut self, duration_us: u64, now_us: u64) {
        if duration_us >= self.failure_timeout_us / 2 {
            self.resumed_at_us = Some(now_us);
        }
        if duration_us >= gossip::BACKLOG_DURATION_US {
            // An overloaded node pauses in every cycle, so no echo would be later than its latest pause.
            let is_isolated = (self.long_pause).is_none_or(|(end_us, _)| {
                end_us + gossip::BACKLOG_DURATION_US + duration_us <= now_us
            });
            self.long_pause = Some((now_us, is_isolated));
        }
        self.peers.values_mut().for_each(|peer| peer.discount_own_pause(duration_us, now_us));
    }

    /// Returns the end of this node's latest pause, if its peers may have suspected it during one.
    pub fn find_resume_time_us(&self) -> Option<u64> {
        self.resumed_at_us
    }

    /// Detects failures, bounds the buffers and schedules heartbeats.
    pub fn handle_tick(&mut self, now_us: u64, tick_us: u64, backoff: &Backoff) -> LinkEvents {
        let mut events = LinkEvents::default();
        for (&node, peer) in &mut self.peers {
            if peer.detect_failure(now_us, self.failure_timeout_us) {
                events.changed_reachability.push(node);
            }
            if peer.detect_overdue_echo(now_us, self.processing_delay_ms, backoff) {
                events.unresponsive.push(node);
            }
            let buffered_bytes =
                peer.get_buffered_bytes(Channel::Control) + peer.get_buffered_bytes(Channel::Bulk);
            let is_abandoned = buffered_bytes > 0
                && peer.get_silence_us(now_us) > MAX_SILENCE_US
                && peer.is_suspected;
            if peer.detect_overflow(now_us, self.max_buffer_bytes) || is_abandoned {
                peer.reset_channels();
                events.reset.push(node);
            } else if buffered_bytes > 0 && !peer.is_monitored(now_us) {
                peer.start_monitoring(now_us, self.failure_timeout_us);
            }
            if peer.get_buffered_bytes(Channel::Control) > 0 {
                peer.monitored_until_us = peer.monitored_until_us.max(now_us + 2 * tick_us);
            }
            // The regular heartbeats would let the lease of a rarely read leader lapse.
            peer.needs_echo |= peer.shares_range && self.second_clock.is_active(now_us);
            let needs_heartbeat = peer.is_monitored(now_us) || now_us < peer.echoes_until_us;
            for (link, needs_heartbeat) in peer.channels.iter_mut().zip([needs_heartbeat, false]) {
                let is_due = now_us + tick_us / 2 >= link.last_sent_us + self.heartbeat_interval_us;
                link.must_send |= is_due
                    && (needs_heartbeat
                        || link.owes_acknowledgement
                        || link.get_buffered_bytes() > 0);
            }
        }
        events
    }

    /// Returns the frame that carries `message` to `node`, outside the link.
    pub fn build_version_frame(
        &self,
        cluster_id: Option<u64>,
        node: NodeId,
        message: &VersionMessage,
    ) -> OutgoingFrame {
        let header = FrameHeader { cluster_id, sender: self.own_id, kind: VERSION_MESSAGE_KIND };
        let body = encode_value(message).into();
        build_frame(self.cluster_version, node, Channel::Control, &header, body)
    }

    /// Returns the frame that carries `message` to `node`, outside the link.
    pub fn build_detection_frame(
        &self,
        cluster_id: Option<u64>,
        node: NodeId,
        message: DetectionMessage,
    ) -> OutgoingFrame {
        let header =
            FrameHeader { cluster_id, sender: self.own_id, kind: FrameKind::Detection(message) };
        build_frame(self.cluster_version, node, Channel::Control, &header, Bytes::new())
    }

    /// Adds this flush's link frames to `frames`. They must not leave before `log_position` is synced.
    pub fn build_link_frames(
        &mut self,
        cluster_id: Option<u64>,
        log_position: LogPosition,
        now_us: u64,
        frames: &mut Vec<OutgoingFrame>,
    ) {
        let promises = self.date_promise(self.clock.get_promise(now_us), now_us);
        self.next_frame_us = u64::MAX;
        for (&node, peer) in &mut self.peers {
            let serves_reads = promises.is_reading && peer.shares_range && !peer.is_suspected;
            peer.needs_promises |= serves_reads;
            let is_promising = serves_reads || now_us < peer.promises_until_us;
            let control = &mut peer.channels[Channel::Control as usize];
            control.must_send |= peer.needs_echo
                || (is_promising && now_us >= control.last_sent_us + PROMISE_INTERVAL_US);
            for channel in [Channel::Control, Channel::Bulk] {
                while let Some((header, body)) = peer.take_frame(
                    channel,
                    self.boot,
                    promises.released,
                    log_position,
                    self.processing_delay_ms,
                    now_us,
                ) {
                    let kind = match promises.date.filter(|_| header.heartbeat.is_some()) {
                        Some(date) => FrameKind::DatedLink(header, peer.address_date(date, now_us)),
                        None => FrameKind::Link(header),
                    };
                    let header = FrameHeader { cluster_id, sender: self.own_id, kind };
                    let frame = build_frame(self.cluster_version, node, channel, &header, body);
                    frames.push(OutgoingFrame { is_range_peer: peer.shares_range, ..frame });
                }
            }
            let due_us = peer.channels[Channel::Control as usize].get_deadline_us();
            if due_us > now_us {
                self.next_frame_us = self.next_frame_us.min(due_us);
            }
            if is_promising {
                let due_us =
                    peer.channels[Channel::Control as usize].last_sent_us + PROMISE_INTERVAL_US;
                self.next_frame_us = self.next_frame_us.min(due_us);
            }
        }
    }
}

fn build_frame(
    version: ClusterVersion,
    node: NodeId,
    channel: Channel,
    header: &FrameHeader,
    body: Bytes,
) -> OutgoingFrame {
    header.kind.assert_supported(version);
    OutgoingFrame {
        node,
        channel,
        is_range_peer: false,
        header: encode_value(&(version, header)),
        body,
    }
}

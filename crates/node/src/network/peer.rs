//! Everything that a node knows about one other node.

use bytes::Bytes;
use epochkv_consensus::{BootId, LinkState, LogPosition, Timestamp};

use super::SNAPSHOT_WINDOW_BYTES;
use super::gossip::RemoteOffset;
use super::previous_positions::PreviousPositions;
use super::reliable_channel::ReliableChannel;
use crate::clock::dated_promises::PeerPromises;
use crate::clock::protocol_clock::PathEstimate;

use crate::Channel;
use crate::backoff::Backoff;
use crate::format::{Endpoint, Gossip, Heartbeat, LinkHeader, NodeCondition};

/// A peer that echoes, but this much later than the failure timeout, is too far behind to vote.
const MAX_EXTRA_ECHO_AGE_US: u64 = 1_500_000;
/// How long one request for promises keeps them coming.
const PROMISE_DURATION_US: u64 = 500_000;
/// How long a peer that monitors this node gets heartbeats after its last frame.
const ECHO_DURATION_US: u64 = 1_000_000;

/// How long a node of the same region may take to echo a forwarded request, besides the processing delays.
const LOCAL_ECHO_TIMEOUT_US: u64 = 150_000;
/// The time after an echo before a forwarded request asks for another one.
const LOCAL_ECHO_INTERVAL_US: u64 = 20_000;

/// The echo to a resumed memory image. No process has reached this time, so it exits with
/// [`crate::FrameError::ResumedImage`].
const RESUMED_IMAGE_ECHO_US: u64 = u64::MAX;

/// Buffers above their limit must shrink, or be acknowledged completely, within this time.
const DRAIN_INTERVAL_US: u64 = 1_500_000;

/// The state of a peer's links at one time.
#[derive(Clone, Copy, Debug)]
struct BufferSample {
    time_us: u64,
    buffered_bytes: usize,
    acknowledged_bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Peer {
    pub(super) generation: u32,
    pub(super) remote: Option<Endpoint>,
    pub(super) channels: [ReliableChannel; 2],
    pub(super) path: PathEstimate,
    /// The peer's latest `sent_at_us`, and when it arrived.
    pub(super) received: Option<(u64, u64)>,
    /// The latest echo, even from a frame that was out of order.
    latest_echo_us: u64,
    /// When the echo last advanced, or monitoring began.
    answered_at_us: u64,
    /// The end of this node's latest pause. An echo of an earlier time is late through no fault of the peer.
    resumed_at_us: u64,
    /// When the peer was first suspected after its last answer. Unlike the silence, it spans gaps in the monitoring.
    first_suspected_at_us: Option<u64>,
    /// Whether messages from the time of a suspicion may be outstanding.
    may_have_backlog: bool,
    /// While the buffers exceed their limit: their state at the last comparison.
    overflow: Option<BufferSample>,
    pub(super) log_position: LogPosition,
    previous_positions: PreviousPositions,
    /// Whether the peer's current boot has been resumed from an older memory image.
    is_resumed_image: bool,
    processing_delay_ms: u16,
    pub(super) monitored_until_us: u64,
    pub(super) echoes_until_us: u64,
    pub(super) promises_until_us: u64,
    pub(super) link_state: LinkState,
    pub(super) dated_promises: PeerPromises,
    /// Until when the peer is told that one of its frames has arrived before it was sent.
    pub(super) early_arrival_until_us: u64,
    /// Until when such a frame, in either direction, counts as a conflict.
    pub(super) conflict_until_us: u64,
    /// Whether the peer is a member of a range that this node holds.
    pub(super) shares_range: bool,
    pub(super) is_suspected: bool,
    /// Whether the suspicion follows from this link's timeout. Only that is gossiped, since it may be the link's fault.
    pub(super) has_timed_out: bool,
    assessment: Assessment,
    /// When a request for an echo left that has none yet.
    echo_requested_at_us: Option<u64>,
    /// Whether that echo is overdue. It only diverts requests, so an error costs a detour and no switch.
    pub(super) is_unresponsive: bool,
    /// Whether the peer's current boot has answered recently. A new peer is neither this nor suspected.
    is_reachable: bool,
    pub(super) needs_echo: bool,
    pub(super) needs_promises: bool,
    pub(super) gossip: Gossip,
    /// The peer's wall clock minus the local monotonic clock.
    pub(super) wall_offset_ms: Option<i64>,
    pub(super) remote_offset: Option<RemoteOffset>,
    /// A local monotonic time that the peer had echoed before it read its wall clock for `wall_offset_ms`.
    pub(super) read_since_us: u64,
}

/// The failure detector's results for one peer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Assessment {
    /// Other nodes confirm that the peer is silent.
    pub is_failure_confirmed: bool,
    /// See [`crate::format::StallNotice::slow_until_us`].
    pub is_slow: bool,
    /// The peer has recently reported stalls or slow syncs.
    pub is_stalling: bool,
    /// The timeout that the link's recent gaps require.
    pub timeout_us: u64,
}

/// What a frame's endpoints mean for the link.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Handshake {
    Stale,
    Unchanged,
    /// Messages were lost in both directions.
    Reset,
}

impl Peer {
    /// Returns the boot that last sent a frame.
    pub fn get_boot(&self) -> Option<BootId> {
        self.remote.map(|remote| remote.boot)
    }

    pub fn get_round_trip_us(&self) -> Option<u64> {
        self.path.round_trip_us
    }

    pub fn get_max_round_trip_us(&self) -> u64 {
        self.path.max_round_trip_us
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected
    }

    /// Returns whether a message that arrives from the peer may have waited during a partition.
    pub fn may_have_backlog(&self) -> bool {
        self.may_have_backlog
    }

    /// Notes that the body of an in-order frame with `header` has been handled.
    pub(super) fn finish_frame(&mut self, header: &LinkHeader) {
        let is_current = header.channel == Channel::Control && header.position.is_current;
        self.may_have_backlog &= !is_current || self.is_suspected;
    }

    /// Returns what the peer last said about itself.
    pub fn get_condition(&self) -> &NodeCondition {
        &self.gossip.condition
    }

    pub fn is_reachable(&self) -> bool {
        self.is_reachable
    }

    pub fn get_assessment(&self) -> Assessment {
        self.assessment
    }

    /// Stores `assessment` for the next tick, and returns whether it differs in more than the timeout.
    pub fn set_assessment(&mut self, assessment: Assessment) -> bool {
        let old = std::mem::replace(&mut self.assessment, assessment);
        (old.is_failure_confirmed, old.is_slow)
            != (assessment.is_failure_confirmed, assessment.is_slow)
    }

    /// Returns whether the peer's heartbeats have kept arriving, without an echo, for longer than a late one could.
    pub fn is_one_way(&self, now_us: u64) -> bool {
        let silence_us = self.get_silence_us(now_us);
        let is_recent = |at_us| now_us - at_us < MAX_EXTRA_ECHO_AGE_US.min(silence_us / 2);
        self.is_suspected
            && silence_us > MAX_EXTRA_ECHO_AGE_US
            && self.received.is_some_and(|(_, at_us)| is_recent(at_us))
    }

    pub fn get_silence_us(&self, now_us: u64) -> u64 {
        now_us.saturating_sub(self.answered_at_us)
    }

    /// Returns the time since the peer was first suspected, or 0 if it has answered since.
    pub fn get_outage_us(&self, now_us: u64) -> u64 {
        self.first_suspected_at_us.map_or(0, |at_us| now_us.saturating_sub(at_us))
    }

    pub fn get_buffered_bytes(&self, channel: Channel) -> usize {
        let link = &self.channels[channel as usize];
        link.get_buffered_bytes() + link.held.get_size()
    }

    /// Returns the processing delay of the latest heartbeat, unless this node sends the peer no work.
    pub fn find_processing_delay_ms(&self, now_us: u64) -> Option<u16> {
        (self.is_monitored(now_us) && self.is_reachable && !self.assessment.is_slow)
            .then_some(self.processing_delay_ms)
    }

    pub(super) fn is_monitored(&self, now_us: u64) -> bool {
        self.shares_range || now_us < self.monitored_until_us
    }

    /// Prepares for monitoring. A peer that was not monitored gets time for a connection and a handshake.
    pub(super) fn start_monitoring(&mut self, now_us: u64, failure_timeout_us: u64) {
        if !self.is_monitored(now_us) {
            self.answered_at_us = now_us + failure_timeout_us;
            self.channels[Channel::Control as usize].must_send = true;
        }
    }

    /// Discounts the time for which this node itself did not run.
    pub(super) fn discount_own_pause(&mut self, duration_us: u64, now_us: u64) {
        self.resumed_at_us = now_us;
        self.answered_at_us += duration_us;
        if !self.is_unresponsive {
            self.echo_requested_at_us = None;
        }
    }

    /// Asks a peer of the same region for an echo, unless it has just sent one.
    pub(super) fn request_local_echo(&mut self, now_us: u64) {
        if self.echo_requested_at_us.is_none()
            && now_us >= self.latest_echo_us + LOCAL_ECHO_INTERVAL_US
        {
            (self.echo_requested_at_us, self.needs_echo) = (Some(now_us), true);
        }
    }

    /// Returns whether the requested echo has just become overdue.
    pub(super) fn detect_overdue_echo(
        &mut self,
        now_us: u64,
        own_delay_ms: u16,
        backoff: &Backoff,
    ) -> bool {
        let delay_us = 1000 * (u64::from(own_delay_ms) + u64::from(self.processing_delay_ms));
        let timeout_us = backoff.scale_duration(LOCAL_ECHO_TIMEOUT_US) + 2 * delay_us;
        let is_overdue = self.echo_requested_at_us.is_some_and(|at_us| now_us > at_us + timeout_us);
        !std::mem::replace(&mut self.is_unresponsive, is_overdue) && is_overdue
    }

    /// Updates the suspicion, and returns whether the peer's reachability changed.
    pub(super) fn detect_failure(&mut self, now_us: u64, failure_timeout_us: u64) -> bool {
        let before = (self.is_suspected, self.is_reachable());
        let failure_timeout_us = failure_timeout_us.max(self.assessment.timeout_us);
        let is_late =
            self.answered_at_us.saturating_sub(self.latest_echo_us.max(self.resumed_at_us))
                > failure_timeout_us + MAX_EXTRA_ECHO_AGE_US;
        let has_answered = self.latest_echo_us > 0 && self.answered_at_us <= now_us;
        let has_timed_out =
            self.get_silence_us(now_us) > failure_timeout_us || (has_answered && is_late);
        let is_silent = has_timed_out || self.assessment.is_failure_confirmed;
        self.is_suspected = self.is_monitored(now_us) && is_silent;
        self.has_timed_out = self.is_suspected && has_timed_out;
        if self.is_suspected {
            self.first_suspected_at_us.get_or_insert(now_us);
            self.may_have_backlog = true;
        }
        self.is_reachable = !is_silent && (self.is_reachable || has_answered);
        before != (self.is_suspected, self.is_reachable())
    }

    /// Returns whether the buffers exceed `max_bytes` and are not draining.
    ///
    /// A snapshot or the commands of a closing may exceed it at once. A reset would only make their sender repeat them.
    /// So may the frames in flight under steady traffic, which never shrink although the peer keeps up.
    pub(super) fn detect_overflow(&mut self, now_us: u64, max_bytes: usize) -> bool {
        // A snapshot limits itself, to the window and one further part.
        let bulk_bytes =
            self.get_buffered_bytes(Channel::Bulk).saturating_sub(2 * SNAPSHOT_WINDOW_BYTES);
        let buffered_bytes = self.get_buffered_bytes(Channel::Control) + bulk_bytes;
        if buffered_bytes <= max_bytes {
            self.overflow = None;
            return false;
        }
        let acknowledged_bytes = self.channels.iter().map(|link| link.acknowledged_bytes).sum();
        let sample = BufferSample { time_us: now_us, buffered_bytes, acknowledged_bytes };
        let previous = *self.overflow.get_or_insert(sample);
        if now_us < previous.time_us + DRAIN_INTERVAL_US {
            return self.is_suspected;
        }
        self.overflow = Some(sample);
        buffered_bytes >= previous.buffered_bytes
            && acknowledged_bytes < previous.acknowledged_bytes + previous.buffered_bytes as u64
    }

    /// Drops everything that is buffered, and makes the peer do the same.
    pub(super) fn reset_channels(&mut self) {
        self.generation += 1;
        self.overflow = None;
        self.channels = Default::default();
        self.previous_positions.record_reset();
    }

    /// Starts a new link with the log positions of the peer's earlier boots, unless the peer has acted on them.
    pub(super) fn send_previous_positions(&mut self) {
        self.previous_positions.send_positions(&mut self.channels[Channel::Control as usize]);
    }

    /// Returns whether `header` is from a boot that has sent a lower log position at a later time. That boot has forgotten
    /// records and perhaps votes, so none of its frames may count.
    pub(super) fn detect_resumed_image(&mut self, header: &LinkHeader) -> bool {
        if self.get_boot() != Some(header.source.boot) {
            return false;
        }
        self.is_resumed_image |= header.heartbeat.is_some_and(|heartbeat| {
            heartbeat.log_position < self.log_position
                && self.received.is_some_and(|(sent_at_us, _)| sent_at_us < heartbeat.sent_at_us)
        });
        self.channels[Channel::Control as usize].must_send |= self.is_resumed_image;
        self.is_resumed_image
    }

    pub(super) fn handle_endpoint(&mut self, source: Endpoint) -> Handshake {
        let Some(remote) = self.remote else {
            // No body has been sent yet, so the buffered ones are the start of this link.
            self.remote = Some(source);
            return Handshake::Unchanged;
        };
        if source.boot == remote.boot && source.generation <= remote.generation {
            return if source == remote { Handshake::Unchanged } else { Handshake::Stale };
        }
        self.remote = Some(source);
        if source.boot == remote.boot {
            (self.channels, self.overflow) = Default::default();
            self.previous_positions.record_reset();
            return Handshake::Reset;
        }
        // Boots are unordered, so a late frame can bring back a dead one. The new generation ensures that the live boot
        // then starts a new link too, rather than repeat messages that were already delivered.
        self.reset_channels();
        self.is_resumed_image = false;
        self.previous_positions.add_position(remote.boot, std::mem::take(&mut self.log_position));
        (self.path, self.received, self.gossip, self.is_reachable, self.latest_echo_us) =
            Default::default();
        (self.remote_offset, self.dated_promises) = Default::default();
        let LinkState { grant_expiry_us, read_grant_expiry_us, .. } = self.link_state;
        self.link_state =
            LinkState { grant_expiry_us, read_grant_expiry_us, ..LinkState::default() };
        Handshake::Reset
    }

    /// Handles the link's part of a frame, and returns whether the frame directly follows those handled so far.
    pub(super) fn receive_frame(
        &mut self,
        header: &LinkHeader,
        has_body: bool,
        now_us: u64,
    ) -> bool {
        let round_trip_us = self.path.round_trip_us.unwrap_or(0);
        let link = &mut self.channels[header.channel as usize];
        link.must_send |= has_body && header.channel == Channel::Bulk;
        let acknowledged_bytes = link.acknowledged_bytes;
        let is_in_order = link.receive_frame(header.position, has_body, now_us, round_trip_us);
        if let Some(heartbeat) = header.heartbeat.filter(|_| header.channel == Channel::Control) {
            let log_position = self.log_position.max(heartbeat.log_position);
            self.previous_positions.record_heartbeat(link, log_position);
        }
        // Only the last frame of a flush has a heartbeat, so no echo advances while a large flush is in transit in either
        // direction. Its progress counts as an answer, which [`MAX_EXTRA_ECHO_AGE_US`] bounds.
        let has_progress = (is_in_order && has_body && header.heartbeat.is_none())
            || link.acknowledged_bytes > acknowledged_bytes;
        if has_progress
            && header.channel == Channel::Control
            && !self.is_suspected
            && self.latest_echo_us > 0
        {
            self.answered_at_us = self.answered_at_us.max(now_us);
        }
        is_in_order
    }

    /// Returns the next frame of this flush on `channel`, if any.
    pub(super) fn take_frame(
        &mut self,
        channel: Channel,
        boot: BootId,
        promise: Timestamp,
        log_position: LogPosition,
        processing_delay_ms: u16,
        now_us: u64,
    ) -> Option<(LinkHeader, Bytes)> {
        let (is_monitoring, is_connected) = (self.is_monitored(now_us), self.remote.is_some());
        let link = &mut self.channels[channel as usize];
        let has_work = now_us >= link.get_deadline_us() && (is_connected || link.last_sent_us == 0);
        if !has_work && !link.must_send {
            return None;
        }
        let (position, body) = link.take_frame(is_connected, now_us);
        let is_last = !(is_connected && link.has_sendable_body());
        let heartbeat = (channel == Channel::Control && is_last).then(|| {
            let (echo_us, hold_us) =
                self.received.map_or((0, 0), |(sent_at_us, at_us)| (sent_at_us, now_us - at_us));
            let needs_echo = std::mem::take(&mut self.needs_echo);
            let needs_promises = std::mem::take(&mut self.needs_promises);
            Heartbeat {
                sent_at_us: now_us,
                echo_us: if self.is_resumed_image { RESUMED_IMAGE_ECHO_US } else { echo_us },
                hold_us,
                promise,
                log_position,
                processing_delay_ms,
                is_monitoring,
                needs_echo,
                needs_promises,
            }
        });
        let source = Endpoint { boot, generation: self.generation };
        Some((LinkHeader { source, destination: self.remote, channel, position, heartbeat }, body))
    }

    /// Notes a heartbeat of the peer's current boot, so that the next frame echoes it.
    pub(super) fn grant_echo(
        &mut self,
        heartbeat: &Heartbeat,
        grant_duration_us: u64,
        now_us: u64,
    ) {
        if self.received.is_none_or(|(sent_at_us, _)| sent_at_us < heartbeat.sent_at_us) {
            self.channels[Channel::Control as usize].must_send |=
                heartbeat.needs_echo || self.received.is_none();
            self.received = Some((heartbeat.sent_at_us, now_us));
            self.processing_delay_ms = heartbeat.processing_delay_ms;
            self.link_state.grant_expiry_us =
                self.link_state.grant_expiry_us.max(now_us + grant_duration_us);
        }
        self.log_position = self.log_position.max(heartbeat.log_position);
        if heartbeat.is_monitoring {
            self.echoes_until_us = now_us + ECHO_DURATION_US;
        }
        if heartbeat.needs_promises {
            self.promises_until_us = now_us + PROMISE_DURATION_US;
        }
    }

    /// Handles the echo of a heartbeat that is addressed to this boot. `is_ordered` if no message before it is missing.
    pub(super) fn record_echo(&mut self, heartbeat: &Heartbeat, is_ordered: bool, now_us: u64) {
        if heartbeat.echo_us > self.latest_echo_us {
            (self.latest_echo_us, self.answered_at_us) = (heartbeat.echo_us, now_us);
            self.first_suspected_at_us = None;
            self.echo_requested_at_us.take_if(|at_us| *at_us <= heartbeat.echo_us);
            let round_trip_us =
                now_us.saturating_sub(heartbeat.echo_us).saturating_sub(heartbeat.hold_us);
            self.path.record_sample(now_us, round_trip_us, heartbeat.sent_at_us);
        }
        if is_ordered {
            self.link_state.echo_us = self.link_state.echo_us.max(heartbeat.echo_us);
            self.link_state.promise = self.link_state.promise.max(heartbeat.promise);
            self.link_state.dated_promise = self.link_state.dated_promise.max(heartbeat.promise);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::ChannelPosition;

    const BODY_BYTES: usize = 1_000;

    /// Sends one body per 100 ms for 10 s, and returns whether the links overflow a limit of one body.
    /// `get_acknowledged_count` maps the count of sent bodies to that of the acknowledged ones.
    fn detect_overflow_under_load(get_acknowledged_count: impl Fn(u64) -> u64) -> bool {
        let mut peer = Peer::default();
        (1..=100).any(|sent_count| {
            let (now_us, link) =
                (100_000 * sent_count, &mut peer.channels[Channel::Control as usize]);
            link.get_open_body(BODY_BYTES, 0).extend([0; BODY_BYTES]);
            link.take_frame(true, now_us);
            let expected = get_acknowledged_count(sent_count);
            let position =
                ChannelPosition { sequence: 0, expected, has_gap: false, is_current: true };
            link.receive_frame(position, false, now_us, 0);
            peer.detect_overflow(now_us, BODY_BYTES)
        })
    }

    #[test]
    fn steady_frames_in_flight_above_the_limit_are_no_overflow() {
        assert!(!detect_overflow_under_load(|sent_count| sent_count.saturating_sub(4)));
    }

    /// Lets one body of a large flush arrive every 100 ms, and returns the time at which the peer is suspected.
    fn find_suspicion_time_us(is_incoming: bool) -> Option<u64> {
        let mut peer = Peer { shares_range: true, latest_echo_us: 1, ..Peer::default() };
        for _ in 0..100 {
            let link = &mut peer.channels[Channel::Control as usize];
            link.get_open_body(BODY_BYTES, 0).extend([0; BODY_BYTES]);
            link.take_frame(true, 0);
        }
        (1..=100).find_map(|count| {
            let (sequence, expected) = if is_incoming { (count - 1, 0) } else { (0, count) };
            let header = LinkHeader {
                source: Endpoint { boot: BootId(1), generation: 0 },
                destination: None,
                channel: Channel::Control,
                position: ChannelPosition { sequence, expected, has_gap: false, is_current: false },
                heartbeat: None,
            };
            let now_us = 100_000 * count;
            peer.receive_frame(&header, is_incoming, now_us);
            peer.detect_failure(now_us, 800_000);
            peer.is_suspected.then_some(now_us)
        })
    }

    #[test]
    fn large_flush_in_transit_is_no_silence_until_the_echo_is_too_late() {
        assert_eq!([true, false].map(find_suspicion_time_us), [Some(2_400_000); 2]);
    }

    #[test]
    fn growing_backlog_is_an_overflow() {
        assert!(detect_overflow_under_load(|_| 0));
        assert!(detect_overflow_under_load(|sent_count| sent_count * 3 / 4));
    }
}

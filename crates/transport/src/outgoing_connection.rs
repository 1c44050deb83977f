//! One channel to one peer, through its successive TCP connections.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use bytes::BytesMut;
use epochkv_consensus::NodeId;
use epochkv_node::{Channel, OutgoingFrame};
use mio::event::Event;
use mio::net::TcpStream;

use super::datagram::{DatagramSender, ETHERNET_DATAGRAM_SIZE, SessionId, StreamLoss};
use super::framing::{FrameKind, Hello, WIRE_REVISION, encode_frame};
use super::handshakes::Priority;
use super::redial::{Failure, RedialPolicy, Stage};
use super::senders::{Conflict, DUPLICATE_NOTICE};
use super::stream::Stream;
use super::{ConnectionError, EXPIRY_INTERVAL_US, Endpoint, HANDSHAKE_TIMEOUT_US};

/// The time without a frame after which a connection is closed and forgotten.
const IDLE_TIMEOUT_US: u64 = 30_000_000;
/// No datagram can repeat the frames that precede the session, so under persistent loss they must fit into one segment.
const MAX_LOSSY_EARLY_BYTES: usize = 1_200;

#[derive(Default)]
pub enum State {
    /// Frames are dropped until the redial is due; the first one afterwards opens a connection.
    #[default]
    Closed,
    Resolving,
    /// Nothing is spent on TLS before the peer's kernel has accepted the connection.
    Connecting {
        socket: TcpStream,
        address: SocketAddr,
    },
    Open {
        stream: Stream,
        address: SocketAddr,
        is_writable: bool,
        is_established: bool,
    },
}

pub struct OutgoingConnection {
    pub node: NodeId,
    pub channel: Channel,
    pub state: State,
    pub redial: RedialPolicy,
    /// Whole frames, apart from the first, of which the socket may have taken a prefix.
    pub output: BytesMut,
    /// The session that the connection's `Hello` offers, and its sending end once the connection is established.
    pub session: Option<SessionId>,
    pub datagram_sender: Option<Box<DatagramSender>>,
    /// The payload sizes of the frames that precede that end.
    early_frame_sizes: Vec<usize>,
    /// Whether the session had given up datagrams at the last expiry check.
    pub has_fallen_back: bool,
    /// Whether the connection was opened to the address of one that the peer had just closed.
    pub is_exit_check: bool,
    /// It outlasts a connection, since heavy loss also ends those.
    stream_loss: StreamLoss,
    is_range_peer: bool,
    opened_at_us: u64,
    last_frame_us: u64,
}

impl OutgoingConnection {
    pub fn new(node: NodeId, channel: Channel) -> Self {
        Self {
            node,
            channel,
            state: State::Closed,
            redial: RedialPolicy::default(),
            output: BytesMut::new(),
            session: None,
            datagram_sender: None,
            early_frame_sizes: Vec::new(),
            has_fallen_back: false,
            is_exit_check: false,
            stream_loss: StreamLoss::default(),
            is_range_peer: false,
            opened_at_us: 0,
            last_frame_us: 0,
        }
    }

    fn needs_session(&self, endpoint: &Endpoint, now_us: u64) -> bool {
        endpoint.settings.use_datagrams
            && (self.channel == Channel::Control || self.stream_loss.is_persistent(now_us))
    }

    /// Starts the output of a new connection with its `Hello`.
    pub fn buffer_hello(&mut self, endpoint: &Endpoint, now_us: u64) {
        let Endpoint { cluster_name, info, .. } = endpoint;
        self.session = self.needs_session(endpoint, now_us).then(rand::random);
        let hello = Hello {
            cluster_name: cluster_name.clone(),
            sender: info.id,
            region: info.region.clone(),
            address: info.peer_address.clone(),
            receiver: self.node,
            channel: self.channel,
            session: self.session,
            revision: WIRE_REVISION,
        };
        encode_frame(&mut self.output, FrameKind::Payload, now_us, &[&hello.encode()]);
        self.opened_at_us = now_us;
    }

    /// Returns whether `frame` is buffered. It is dropped without a connection, and from `max_bytes` of output. Under
    /// persistent loss that limit is [`MAX_LOSSY_EARLY_BYTES`] during the handshake.
    pub fn buffer_frame(&mut self, frame: &OutgoingFrame, max_bytes: usize, now_us: u64) -> bool {
        self.last_frame_us = now_us;
        self.is_range_peer |= frame.is_range_peer;
        if matches!(self.state, State::Closed)
            || self.output.len() >= max_bytes
            || (self.session.is_some()
                && self.datagram_sender.is_none()
                && self.stream_loss.is_persistent(now_us)
                && self.output.len() + frame.body.len() > MAX_LOSSY_EARLY_BYTES)
        {
            return false;
        }
        let parts = [&frame.header[..], &frame.body];
        match &mut self.datagram_sender {
            Some(sender) => sender.buffer_frame(&parts, &mut self.output, now_us),
            None => {
                encode_frame(&mut self.output, FrameKind::Payload, now_us, &parts);
                self.early_frame_sizes
                    .extend(self.session.map(|_| parts[0].len() + parts[1].len()));
            }
        }
        true
    }

    /// Returns the priority of the TLS handshake's step that `event` allows, which [`Self::advance_state`] then runs.
    pub fn handle_event(
        &mut self,
        event: &Event,
        buffer: &mut [u8],
        endpoint: &Endpoint,
    ) -> Result<Option<Priority>, ConnectionError> {
        let is_readable = event.is_readable() || event.is_error();
        let priority = Priority { is_range_peer: self.is_range_peer, is_started: false };
        match &mut self.state {
            State::Closed | State::Resolving => return Ok(None),
            State::Connecting { socket, .. } => {
                socket.take_error()?.map_or(Ok(()), Err)?;
                if endpoint.tls.is_some() {
                    return Ok(Some(priority));
                }
            }
            State::Open { stream, is_writable, .. } => {
                *is_writable |= event.is_writable();
                if !is_readable {
                    return self.write_output().map(|()| None);
                }
                if stream.is_handshaking() {
                    return Ok(Some(Priority { is_started: true, ..priority }));
                }
            }
        }
        self.advance_state(buffer, endpoint).map(|()| None)
    }

    /// Starts the session of a connected socket, handles what the peer has sent, and writes the output.
    pub fn advance_state(
        &mut self,
        buffer: &mut [u8],
        endpoint: &Endpoint,
    ) -> Result<(), ConnectionError> {
        self.state = match std::mem::take(&mut self.state) {
            State::Connecting { socket, address } if socket.peer_addr().is_ok() => {
                let tls = endpoint.tls.as_ref();
                let session = tls.map(|tls| tls.connect_peer(self.is_range_peer)).transpose()?;
                let stream = Stream::new(socket, session);
                State::Open { stream, address, is_writable: true, is_established: false }
            }
            state => state,
        };
        let State::Open { stream, address, is_established, .. } = &mut self.state else {
            return Ok(());
        };
        if stream.is_handshaking() {
            stream.check_handshake()?;
        }
        // The peer sends nothing but TLS handshake records, alerts and the end of the stream.
        while stream.read(buffer, |data| Err(classify_data(data)))? > 0 {}
        *is_established = !stream.is_handshaking();
        if let (true, Some(session), None) = (*is_established, self.session, &self.datagram_sender)
        {
            // A local cluster stands in for a real network, whose packets are far smaller than those of loopback.
            let segment_size = match address.ip().is_loopback() {
                true => ETHERNET_DATAGRAM_SIZE,
                false => stream.get_segment_size()?,
            };
            let counters = endpoint.counters.clone();
            let mut sender =
                DatagramSender::new(session, stream.derive_cipher()?, segment_size, counters);
            sender.set_stream_loss(self.stream_loss);
            sender.set_sparse_repair(endpoint.settings.sparse_repair);
            self.early_frame_sizes.drain(..).for_each(|size| sender.skip_frame(size));
            self.datagram_sender = Some(Box::new(sender));
        }
        self.write_output()
    }

    pub fn write_output(&mut self) -> Result<(), ConnectionError> {
        if let State::Open { stream, is_writable: is_writable @ true, .. } = &mut self.state {
            *is_writable = stream.write(&mut self.output)?;
        }
        Ok(())
    }

    pub fn is_idle(&self, now_us: u64) -> bool {
        now_us >= self.last_frame_us + IDLE_TIMEOUT_US
    }

    /// Closes the connection if its handshake has timed out, frees an empty buffer, and publishes the packet counts.
    pub fn handle_expiry(&mut self, endpoint: &Endpoint, now_us: u64) {
        if let State::Open { stream, .. } = &mut self.state
            && now_us < self.last_frame_us + 2 * EXPIRY_INTERVAL_US
        {
            let (counters, stream_counts) = (&endpoint.counters, stream.take_packet_counts());
            counters.add_packets(self.node, stream_counts);
            let injected_counts = (self.channel == Channel::Control
                && self.datagram_sender.is_some())
            .then(|| counters.take_injected_counts(self.node));
            let counts = injected_counts.flatten().unwrap_or(stream_counts);
            let has_queue =
                self.datagram_sender.as_ref().is_some_and(|sender| sender.has_datagram_queue());
            match (self.channel, self.session) {
                (Channel::Bulk, None) => self.stream_loss.record_transfer_sample(counts, now_us),
                _ => self.stream_loss.record_sample(counts, has_queue, now_us),
            }
            if let Some(sender) = &mut self.datagram_sender {
                counters.add_packets(self.node, sender.take_packet_counts());
                sender.set_stream_loss(self.stream_loss);
            }
        }
        self.apply_carriers();
        let is_opening = matches!(
            self.state,
            State::Connecting { .. } | State::Open { is_established: false, .. }
        );
        let needs_new_connection = match (&self.datagram_sender, &self.state) {
            (Some(sender), _) => sender.needs_new_connection(now_us),
            // Only a `Hello` can offer a session.
            (None, State::Open { .. }) => {
                self.session.is_none() && self.needs_session(endpoint, now_us)
            }
            (None, _) => false,
        };
        if is_opening && now_us >= self.opened_at_us + HANDSHAKE_TIMEOUT_US {
            self.handle_failure(&io::Error::from(ErrorKind::TimedOut).into(), now_us);
        } else if needs_new_connection {
            self.handle_failure(&ConnectionError::Replaced, now_us);
        } else if self.output.is_empty() {
            self.output = BytesMut::new();
        }
    }

    /// Logs a change of the fallback, and keeps slow TCP from ending a session whose datagrams arrive.
    fn apply_carriers(&mut self) {
        let (peer, sender) = (self.node.0, self.datagram_sender.as_ref());
        if let State::Open { stream, .. } = &mut self.state {
            stream.set_bypassed(sender.is_some_and(|sender| sender.uses_datagrams()));
        }
        let cause = sender.and_then(|sender| sender.get_fallback_cause());
        match (std::mem::replace(&mut self.has_fallen_back, cause.is_some()), cause) {
            (false, Some(cause)) => {
                tracing::warn!(peer, %cause, "the link has fallen back from UDP to TCP")
            }
            (true, None) if sender.is_some() => {
                tracing::info!(peer, "the fallback to TCP has ended")
            }
            _ => {}
        }
    }

    #[cfg(test)]
    pub fn record_lossy_sample(&mut self, now_us: u64) {
        let counts = super::counters::PacketCounts { sent_count: 100, lost_count: 20 };
        self.stream_loss.record_sample(counts, false, now_us);
    }

    /// Drops the connection and its buffered frames.
    pub fn close_connection(&mut self) {
        (self.state, self.output, self.session, self.datagram_sender) = Default::default();
        self.early_frame_sizes.clear();
        self.is_exit_check = false;
    }

    /// Returns the address of an open control connection, if `error` shows that the peer has closed it.
    pub fn find_lost_address(&self, error: &ConnectionError) -> Option<SocketAddr> {
        let State::Open { address, .. } = self.state else { return None };
        (self.channel == Channel::Control && error.is_disconnection()).then_some(address)
    }

    /// Returns whether `error` shows that the peer's process no longer listens. Neither a pause nor a lost packet causes it.
    pub fn is_exit_confirmed(&self, error: &ConnectionError) -> bool {
        self.is_exit_check
            && matches!(error, ConnectionError::Io(error) if error.kind() == ErrorKind::ConnectionRefused)
    }

    /// Closes the connection and schedules the next one. Logs only the first of consecutive failures.
    pub fn handle_failure(&mut self, error: &ConnectionError, now_us: u64) {
        let (stage, has_undeliverable_segment) = match &self.state {
            State::Open { stream, is_established: true, .. } => {
                (Stage::Established, stream.has_undeliverable_segment())
            }
            State::Open { stream, .. } => (Stage::Handshaking, stream.has_undeliverable_segment()),
            _ => (Stage::Connecting, false),
        };
        let lifetime_us = now_us.saturating_sub(self.opened_at_us);
        let failure = Failure { stage, lifetime_us, has_undeliverable_segment };
        self.redial.record_failure(failure, self.is_range_peer, now_us);
        let (peer, channel) = (self.node.0, self.channel);
        let next_segment_size = self.redial.get_max_segment_size();
        match self.redial.get_failure_count() {
            1 if error.is_disconnection() => {
                tracing::info!(peer, ?channel, %error, "peer connection ended")
            }
            1 => {
                tracing::warn!(peer, ?channel, %error, next_segment_size, "peer connection failed")
            }
            _ => {}
        }
        self.close_connection();
    }
}

fn classify_data(data: &[u8]) -> ConnectionError {
    match data {
        DUPLICATE_NOTICE => ConnectionError::Conflict(Conflict { is_confirmed: true }),
        _ => ConnectionError::UnexpectedData,
    }
}

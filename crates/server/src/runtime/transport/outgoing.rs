//! The connections that this node opens to its peers, on demand.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::BytesMut;
use epochkv_consensus::NodeId;
use epochkv_node::{Channel, OutgoingFrame};
use mio::event::Event;
use mio::{Interest, Token};
use rustc_hash::FxHashMap;

use super::datagram::{
    Datagram, DatagramSender, DatagramSocket, ETHERNET_DATAGRAM_SIZE, Outbox, SessionId,
};
use super::framing::{FrameKind, Hello, WIRE_REVISION, encode_frame};
use super::resolver::Resolver;
use super::senders::{Conflict, DUPLICATE_NOTICE};
use super::stream::Stream;
use super::{
    ConnectionError, EXPIRY_INTERVAL_US, Endpoint, FIRST_OUTGOING_TOKEN, HANDSHAKE_TIMEOUT_US,
    sockets,
};

/// The pause before the second attempt to connect. It doubles with each further failure.
const MIN_RETRY_DELAY_US: u64 = 20_000;
const MAX_RETRY_DELAY_US: u64 = 500_000;

/// A connection that lasted this long was accepted by the peer, which resets the retry delay.
const STABLE_DURATION_US: u64 = 2_000_000;

/// The time without a frame after which a connection is closed.
const IDLE_TIMEOUT_US: u64 = 60_000_000;

enum State {
    /// Frames are dropped until `retry_at_us`; the first one afterwards opens a connection.
    Closed {
        retry_at_us: u64,
    },
    Resolving,
    Open {
        stream: Stream,
        address: SocketAddr,
        is_writable: bool,
        is_established: bool,
    },
}

/// One channel to one peer.
struct OutgoingConnection {
    node: NodeId,
    channel: Channel,
    state: State,
    /// Whole frames, apart from the first, of which the socket may have taken a prefix.
    output: BytesMut,
    /// The session that the connection's `Hello` offers, and its sending end once the connection is established.
    session: Option<SessionId>,
    datagram_sender: Option<Box<DatagramSender>>,
    opened_at_us: u64,
    last_send_us: u64,
    failure_count: u32,
}

/// Every connection of this node.
pub struct OutgoingConnections {
    endpoint: Arc<Endpoint>,
    resolver: Resolver,
    /// The last two addresses of each node, latest first. The node list can be older than a
    /// handshake and the reverse, so attempts to connect alternate between them.
    addresses: FxHashMap<NodeId, Vec<String>>,
    connections: Vec<OutgoingConnection>,
    connection_indexes: FxHashMap<(NodeId, Channel), usize>,
    /// The connections whose session may have a deadline or receive an acknowledgement.
    session_indexes: FxHashMap<SessionId, usize>,
    outbox: Outbox,
    has_logged_conflict: bool,
}

impl OutgoingConnections {
    pub fn new(endpoint: Arc<Endpoint>, resolver: Resolver) -> Self {
        let (addresses, connections, connection_indexes, session_indexes, outbox) =
            Default::default();
        Self {
            endpoint,
            resolver,
            addresses,
            connections,
            connection_indexes,
            session_indexes,
            outbox,
            has_logged_conflict: false,
        }
    }

    /// Records an address of `node`, and lets the next frame to it connect at once.
    pub fn set_address(&mut self, node: NodeId, address: String) {
        let addresses = self.addresses.entry(node).or_default();
        let is_new = !addresses.contains(&address);
        addresses.retain(|known| *known != address);
        addresses.insert(0, address);
        addresses.truncate(2);
        for channel in [Channel::Control, Channel::Bulk] {
            if let Some(&index) = self.connection_indexes.get(&(node, channel))
                && is_new
                && matches!(self.connections[index].state, State::Resolving)
            {
                self.resolver.cancel_resolution(index);
                self.connections[index] = OutgoingConnection::new(node, channel);
            }
            if let Some(&index) = self.connection_indexes.get(&(node, channel))
                && let OutgoingConnection {
                    state: State::Closed { retry_at_us },
                    failure_count,
                    ..
                } = &mut self.connections[index]
            {
                (*retry_at_us, *failure_count) = (0, 0);
            }
        }
    }

    /// Buffers `frames`, then writes each connection once.
    pub fn send_frames(
        &mut self,
        frames: &[OutgoingFrame],
        socket: Option<&DatagramSocket>,
        now_us: u64,
    ) {
        let indexes: Vec<usize> =
            frames.iter().filter_map(|frame| self.buffer_frame(frame, now_us)).collect();
        indexes.into_iter().for_each(|index| self.flush_connection(index, socket, now_us));
    }

    fn flush_connection(&mut self, index: usize, socket: Option<&DatagramSocket>, now_us: u64) {
        let connection = &mut self.connections[index];
        if let (Some(socket), Some(session), Some(sender), State::Open { address, .. }) =
            (socket, connection.session, &mut connection.datagram_sender, &connection.state)
        {
            sender.flush_datagrams(&mut connection.output, &mut self.outbox, now_us);
            if !self.outbox.is_empty() {
                self.session_indexes.insert(session, index);
                socket.send_datagrams(*address, &mut self.outbox);
            }
        }
        if let Err(error) = connection.write_output() {
            connection.handle_failure(&error, now_us);
        }
    }

    fn iter_session_deadlines(&self) -> impl Iterator<Item = (usize, u64)> {
        self.session_indexes.values().filter_map(|&index| {
            Some((index, self.connections[index].datagram_sender.as_ref()?.get_next_deadline_us()))
        })
    }

    /// Returns the time by which [`Self::flush_sessions`] must run, or `u64::MAX`.
    pub fn get_next_deadline_us(&self) -> u64 {
        self.iter_session_deadlines().map(|entry| entry.1).min().unwrap_or(u64::MAX)
    }

    /// Sends the repair datagrams and the probes that are due.
    pub fn flush_sessions(&mut self, socket: &DatagramSocket, now_us: u64) {
        let due: Vec<_> = self.iter_session_deadlines().filter(|entry| entry.1 <= now_us).collect();
        due.into_iter().for_each(|(index, _)| self.flush_connection(index, Some(socket), now_us));
    }

    fn find_session_index(&self, session: SessionId) -> Option<usize> {
        let index = *self.session_indexes.get(&session)?;
        (self.connections[index].session == Some(session)).then_some(index)
    }

    /// Authenticates an acknowledgement of `session`, and returns it with its sender and that node's region.
    pub fn open_acknowledgement(
        &self,
        session: SessionId,
        bytes: &mut [u8],
    ) -> Option<(Datagram, NodeId, String)> {
        let connection = &self.connections[self.find_session_index(session)?];
        let (datagram, region) =
            connection.datagram_sender.as_ref()?.open_acknowledgement(bytes)?;
        Some((datagram, connection.node, region))
    }

    pub fn handle_acknowledgement(
        &mut self,
        datagram: &Datagram,
        socket: &DatagramSocket,
        now_us: u64,
    ) {
        let Some(index) = self.find_session_index(datagram.header.session) else { return };
        let OutgoingConnection { datagram_sender: Some(sender), output, .. } =
            &mut self.connections[index]
        else {
            return;
        };
        sender.handle_acknowledgement(datagram, output, &mut self.outbox, now_us);
        self.flush_connection(index, Some(socket), now_us);
    }

    /// Returns the index of the frame's connection, or `None` if the frame is dropped.
    fn buffer_frame(&mut self, frame: &OutgoingFrame, now_us: u64) -> Option<usize> {
        let index =
            *self.connection_indexes.entry((frame.node, frame.channel)).or_insert_with(|| {
                self.connections.push(OutgoingConnection::new(frame.node, frame.channel));
                self.connections.len() - 1
            });
        if matches!(self.connections[index].state, State::Closed { retry_at_us } if retry_at_us <= now_us)
            && let Err(error) = self.open_connection(index, now_us)
        {
            self.connections[index].handle_failure(&error, now_us);
        }
        let connection = &mut self.connections[index];
        if matches!(connection.state, State::Closed { .. })
            || connection.output.len() >= self.endpoint.settings.max_send_buffer_bytes
        {
            return None;
        }
        let parts = [&frame.header[..], &frame.body];
        match &mut connection.datagram_sender {
            Some(sender) => sender.buffer_frame(&parts, &mut connection.output, now_us),
            None => encode_frame(&mut connection.output, FrameKind::Payload, now_us, &parts),
        }
        connection.last_send_us = now_us;
        Some(index)
    }

    fn open_connection(&mut self, index: usize, now_us: u64) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        let Some(addresses) = self.addresses.get(&connection.node) else { return Ok(()) };
        let Endpoint { cluster_name, info, settings, .. } = &*self.endpoint;
        connection.session =
            (settings.use_datagrams && connection.channel == Channel::Control).then(rand::random);
        let hello = Hello {
            cluster_name: cluster_name.clone(),
            sender: info.id,
            region: info.region.clone(),
            address: info.peer_address.clone(),
            receiver: connection.node,
            channel: connection.channel,
            session: connection.session,
            revision: WIRE_REVISION,
        };
        encode_frame(&mut connection.output, FrameKind::Payload, now_us, &[&hello.encode()]);
        connection.opened_at_us = now_us;
        let address = &addresses[connection.failure_count as usize % addresses.len()];
        if let Ok(socket_address) = address.parse() {
            return self.connect_connection(index, &[socket_address]);
        }
        connection.state = State::Resolving;
        Ok(self.resolver.start_resolution(index, address.clone())?)
    }

    fn connect_connection(
        &mut self,
        index: usize,
        candidates: &[SocketAddr],
    ) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        let attempt = connection.failure_count as usize / self.addresses[&connection.node].len();
        let address = candidates.get(attempt % candidates.len().max(1));
        let address = address.ok_or_else(|| io::Error::other("the host name has no address"))?;
        let session = self.endpoint.tls.as_ref().map(|tls| tls.connect_peer()).transpose()?;
        let mut socket = sockets::connect(*address, &self.endpoint.settings)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        let token = Token(FIRST_OUTGOING_TOKEN + index);
        self.endpoint.registry.register(&mut socket, token, interest)?;
        let stream = Stream::new(socket, session);
        connection.state =
            State::Open { stream, address: *address, is_writable: false, is_established: false };
        Ok(())
    }

    /// Connects the connections whose host name has been resolved.
    pub fn handle_resolutions(&mut self, now_us: u64) {
        while let Some((index, result)) = self.resolver.take_resolution() {
            let result = result.map_err(ConnectionError::from);
            if let Err(error) =
                result.and_then(|addresses| self.connect_connection(index, &addresses))
            {
                self.connections[index].handle_failure(&error, now_us);
            }
        }
    }

    pub fn handle_event(&mut self, index: usize, event: &Event, buffer: &mut [u8], now_us: u64) {
        let connection = &mut self.connections[index];
        if let Err(error) = connection.handle_event(event, buffer, &self.endpoint) {
            if matches!(error, ConnectionError::Conflict(_)) && !self.has_logged_conflict {
                self.has_logged_conflict = true;
                let (id, peer) = (self.endpoint.info.id.0, connection.node.0);
                tracing::error!(id, peer, "rejected: another process runs with this node's id");
            }
            connection.handle_failure(&error, now_us);
        }
    }

    /// Closes the connections that are idle or whose handshake has timed out, frees empty buffers, and publishes
    /// the packet counts.
    pub fn close_expired(&mut self, now_us: u64) {
        for connection in &mut self.connections {
            let State::Open { stream, is_established, .. } = &mut connection.state else {
                continue;
            };
            let is_established = *is_established;
            if now_us < connection.last_send_us + 2 * EXPIRY_INTERVAL_US {
                let datagram_counts =
                    connection.datagram_sender.as_mut().map(|sender| sender.take_packet_counts());
                for counts in datagram_counts.into_iter().chain([stream.take_packet_counts()]) {
                    self.endpoint.counters.add_packets(connection.node, counts);
                }
            }
            if !is_established && now_us >= connection.opened_at_us + HANDSHAKE_TIMEOUT_US {
                connection.handle_failure(&io::Error::from(io::ErrorKind::TimedOut).into(), now_us);
            } else if now_us >= connection.last_send_us + IDLE_TIMEOUT_US
                || connection.datagram_sender.as_ref().is_some_and(|sender| sender.is_exhausted())
            {
                *connection = OutgoingConnection::new(connection.node, connection.channel);
            } else if connection.output.is_empty() {
                connection.output = BytesMut::new();
            }
        }
        self.session_indexes.retain(|&session, &mut index| {
            let OutgoingConnection { session: current, datagram_sender: sender, .. } =
                &self.connections[index];
            *current == Some(session)
                && sender.as_ref().is_some_and(|sender| sender.is_active(now_us))
        });
    }

    #[cfg(test)]
    pub fn has_failed_connection(&self) -> bool {
        self.connections.iter().any(|connection| connection.failure_count > 0)
    }
}

impl OutgoingConnection {
    fn new(node: NodeId, channel: Channel) -> Self {
        Self {
            node,
            channel,
            state: State::Closed { retry_at_us: 0 },
            output: BytesMut::new(),
            session: None,
            datagram_sender: None,
            opened_at_us: 0,
            last_send_us: 0,
            failure_count: 0,
        }
    }

    fn handle_event(
        &mut self,
        event: &Event,
        buffer: &mut [u8],
        endpoint: &Endpoint,
    ) -> Result<(), ConnectionError> {
        let State::Open { stream, address, is_writable, is_established } = &mut self.state else {
            return Ok(());
        };
        if event.is_readable() || event.is_error() {
            // The peer sends nothing but TLS handshake records, alerts and the end of the stream.
            while stream.read(buffer, |data| Err(classify_data(data)))? > 0 {}
        }
        *is_writable |= event.is_writable();
        *is_established |= *is_writable && !stream.is_handshaking();
        if let (true, Some(session), None) = (*is_established, self.session, &self.datagram_sender)
        {
            // A local cluster stands in for a real network, whose packets are far smaller than those of loopback.
            let segment_size = match address.ip().is_loopback() {
                true => ETHERNET_DATAGRAM_SIZE,
                false => stream.get_segment_size()?,
            };
            let sender = DatagramSender::new(
                session,
                stream.derive_cipher()?,
                segment_size,
                endpoint.counters.clone(),
            );
            self.datagram_sender = Some(Box::new(sender));
        }
        self.write_output()
    }

    fn write_output(&mut self) -> Result<(), ConnectionError> {
        if let State::Open { stream, is_writable: is_writable @ true, .. } = &mut self.state {
            *is_writable = stream.write(&mut self.output)?;
        }
        Ok(())
    }

    /// Drops the connection and its buffered frames. Logs only the first of consecutive failures.
    fn handle_failure(&mut self, error: &ConnectionError, now_us: u64) {
        let was_stable = matches!(self.state, State::Open { is_established: true, .. })
            && now_us >= self.opened_at_us + STABLE_DURATION_US;
        if was_stable {
            self.failure_count = 0;
        }
        let (peer, channel) = (self.node.0, self.channel);
        let delay_us = match self.failure_count {
            0 if error.is_disconnection() => {
                tracing::info!(peer, ?channel, %error, "peer connection ended");
                0
            }
            0 => {
                tracing::warn!(peer, ?channel, %error, "peer connection failed");
                0
            }
            count => (MIN_RETRY_DELAY_US << (count - 1).min(16)).min(MAX_RETRY_DELAY_US),
        };
        *self = Self {
            state: State::Closed { retry_at_us: now_us + delay_us },
            failure_count: self.failure_count.wrapping_add(1),
            ..Self::new(self.node, self.channel)
        };
    }
}

fn classify_data(data: &[u8]) -> ConnectionError {
    match data {
        DUPLICATE_NOTICE => ConnectionError::Conflict(Conflict { is_confirmed: true }),
        _ => ConnectionError::UnexpectedData,
    }
}

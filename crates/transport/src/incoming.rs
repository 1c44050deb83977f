//! The connections that peers open to this node. They carry frames in one direction, to this node.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::BytesMut;
use epochkv_consensus::NodeId;
use epochkv_node::{Channel, MAX_FRAME_SIZE};
use epochkv_platform::descriptor_budget::DescriptorBudget;
use epochkv_platform::security::RANGE_PEER_PROTOCOL;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Token};
use slab::Slab;

use super::datagram::IncomingSessions;
use super::delivery::{DeliveryQueue, SEGMENT_SIZE, Source};
use super::framing::{FrameDecoder, HEADER_SIZE, Hello, MAX_HELLO_SIZE};
use super::handshakes::{HandshakeQueue, Priority};
use super::senders::{Conflict, DUPLICATE_NOTICE, LastFrameTime, SenderTable};
use super::stall::StallDetector;
use super::stream::Stream;
use super::{ConnectionError, Endpoint, FIRST_INCOMING_TOKEN, HANDSHAKE_TIMEOUT_US};

/// The largest count of connections, with and without an accepted [`Hello`].
const MAX_CONNECTIONS: usize = 8_192;

/// The connections accepted in one cycle, which bound the cycle's duration.
const MAX_ACCEPT_BATCH_LENGTH: usize = 64;

/// The bytes read from one connection in one cycle, which bound the cycle's duration.
const CONTROL_READ_BUDGET: usize = 4 << 20;
const BULK_READ_BUDGET: usize = 512 << 10;

/// The shortest time between two log lines about failed connections.
const WARNING_INTERVAL_US: u64 = 1_000_000;

/// The IPv4 and TCP headers of a segment, with the timestamp option.
const SEGMENT_HEADER_SIZE: usize = 52;
/// The header, content type and tag of a TLS 1.3 record, and its largest content.
const RECORD_OVERHEAD: usize = 22;
const MAX_RECORD_SIZE: usize = 16 << 10;

/// The bytes of a `ClientHello` in which [`RANGE_PEER_PROTOCOL`] is searched.
const MAX_CLIENT_HELLO_SIZE: usize = 2_048;

const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

struct Connection {
    stream: Stream,
    remote_address: SocketAddr,
    decoder: FrameDecoder,
    stall_detector: StallDetector,
    hello: Option<Hello>,
    priority: Priority,
    accepted_at_us: u64,
    last_frame_us: LastFrameTime,
    /// Increases in the order of `accept`.
    sequence_number: u64,
    /// The peer has closed, so a short read no longer shows that there is nothing left to see.
    is_closing: bool,
}

/// Where a read puts its bytes and frames.
pub struct ReadTargets<'a> {
    pub buffer: &'a mut [u8],
    pub queue: &'a mut DeliveryQueue,
    pub sessions: &'a mut IncomingSessions,
}

/// The peer listener and its connections.
pub struct IncomingConnections {
    endpoint: Arc<Endpoint>,
    listener: TcpListener,
    connections: Slab<Connection>,
    senders: SenderTable,
    accept_count: u64,
    /// Whether the listener may have further connections.
    is_listener_readable: bool,
    /// The connections that may have unread bytes. Events are edge-triggered and do not repeat.
    readable_indexes: Vec<usize>,
    next_warning_us: u64,
    /// The nodes that have just connected, with their addresses.
    new_addresses: Vec<(NodeId, String)>,
}

impl IncomingConnections {
    pub fn new(endpoint: Arc<Endpoint>, listener: TcpListener) -> io::Result<Self> {
        Ok(Self {
            endpoint,
            listener,
            connections: Slab::new(),
            senders: SenderTable::default(),
            accept_count: 0,
            is_listener_readable: false,
            readable_indexes: Vec::new(),
            next_warning_us: 0,
            new_addresses: Vec::new(),
        })
    }

    /// Returns the time by which [`Self::read_frames`] must run even without an event.
    pub fn get_next_deadline_us(&self) -> u64 {
        if self.readable_indexes.is_empty() && !self.is_listener_readable { u64::MAX } else { 0 }
    }

    /// Makes the next [`Self::read_frames`] accept connections.
    pub fn handle_listener_event(&mut self) {
        self.is_listener_readable = true;
    }

    /// Accepts at most half of the limit on anonymous connections, so that each is read before a later one replaces it.
    fn accept_batch(&mut self, now_us: u64) {
        let budget = DescriptorBudget::read_current();
        for _ in 0..(budget.get_max_anonymous_peer_count() / 2).min(MAX_ACCEPT_BATCH_LENGTH) {
            let (socket, address) = match self.listener.accept() {
                Ok(accepted) => accepted,
                Err(error) => {
                    // After another error, `close_expired` causes the next attempt.
                    if error.kind() != ErrorKind::WouldBlock {
                        tracing::warn!(%error, "cannot accept a peer connection");
                    }
                    self.is_listener_readable = false;
                    return;
                }
            };
            self.close_oldest_anonymous(budget.get_max_anonymous_peer_count() - 1);
            let result = budget.check_socket(&socket).map_err(ConnectionError::from);
            if let Err(error) = result.and_then(|()| self.add(socket, address, now_us)) {
                self.log_failure(address, &error, now_us);
            }
        }
    }

    /// Closes connections without a [`Hello`], oldest first, until at most `max_count` remain.
    fn close_oldest_anonymous(&mut self, max_count: usize) {
        if self.connections.len() <= max_count {
            return;
        }
        let anonymous =
            self.connections.iter().filter(|(_, connection)| connection.hello.is_none());
        let mut candidates: Vec<_> =
            anonymous.map(|(index, connection)| (connection.sequence_number, index)).collect();
        let excess_count = candidates.len().saturating_sub(max_count);
        if excess_count > 0 {
            candidates.select_nth_unstable(excess_count - 1);
            for &(_, index) in &candidates[..excess_count] {
                self.connections.remove(index);
            }
        }
    }

    fn add(
        &mut self,
        mut socket: TcpStream,
        remote_address: SocketAddr,
        now_us: u64,
    ) -> Result<(), ConnectionError> {
        if self.connections.len() >= MAX_CONNECTIONS {
            let reason = format!("the peer connection count exceeds {MAX_CONNECTIONS}");
            return Err(io::Error::other(reason).into());
        }
        let session = self.endpoint.tls.as_ref().map(|tls| tls.accept_peer()).transpose()?;
        let token = Token(FIRST_INCOMING_TOKEN + self.connections.vacant_key());
        self.endpoint.registry.register(&mut socket, token, INTEREST)?;
        self.accept_count += 1;
        self.readable_indexes.push(self.connections.vacant_key());
        let mut decoder = FrameDecoder::default();
        decoder.set_revision(0);
        self.connections.insert(Connection {
            stream: Stream::new(socket, session),
            remote_address,
            decoder,
            stall_detector: StallDetector::default(),
            hello: None,
            priority: Priority::default(),
            accepted_at_us: now_us,
            last_frame_us: LastFrameTime::default(),
            sequence_number: self.accept_count,
            is_closing: false,
        });
        Ok(())
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.readable_indexes.extend(record_event(&mut self.connections, event));
    }

    /// Reads frames into `targets`, and queues the handshakes that can take a step.
    pub fn read_frames(
        &mut self,
        targets: &mut ReadTargets,
        handshakes: &mut HandshakeQueue,
        now_us: u64,
    ) {
        if self.is_listener_readable {
            self.accept_batch(now_us);
        }
        let mut indexes = std::mem::take(&mut self.readable_indexes);
        // Accepted senders come first, so that a handshake is judged by their latest frames.
        let has_hello =
            |index| self.connections.get(index).is_some_and(|open| open.hello.is_some());
        indexes.sort_unstable_by_key(|&index| (!has_hello(index), index));
        indexes.dedup();
        indexes.retain(|&index| {
            let Some(connection) = self.connections.get_mut(index) else { return false };
            if !connection.stream.is_handshaking() {
                return self.read_connection(index, targets, now_us);
            }
            if let Some(priority) = connection.find_step_priority() {
                handshakes.push_step(Token(FIRST_INCOMING_TOKEN + index), priority);
            }
            false
        });
        self.readable_indexes = indexes;
    }

    /// Runs the step that [`Self::read_frames`] has queued for `token`.
    pub fn run_handshake_step(&mut self, token: Token, targets: &mut ReadTargets, now_us: u64) {
        let index = token.0 - FIRST_INCOMING_TOKEN;
        let Some(connection) = self.connections.get_mut(index) else { return };
        if !connection.stream.is_handshaking() {
            return;
        }
        connection.priority.is_started = true;
        if connection.stream.check_handshake().is_err() {
            self.connections.remove(index);
        } else if self.read_connection(index, targets, now_us) {
            self.readable_indexes.push(index);
        }
    }

    /// Returns whether the connection may have more bytes.
    fn read_connection(&mut self, index: usize, targets: &mut ReadTargets, now_us: u64) -> bool {
        let ReadTargets { buffer, queue, sessions } = targets;
        let connection = &mut self.connections[index];
        let had_hello = connection.hello.is_some();
        let mut result =
            connection.read_frames(&self.endpoint, &mut self.senders, buffer, queue, now_us);
        // The frames that precede an error are delivered, so they need their session too.
        if !had_hello && let Err(error) = connection.open_session(sessions) {
            result = Err(error);
        }
        if let Err(ConnectionError::Conflict(Conflict { is_confirmed: true })) = result {
            let _ = connection.stream.write(&mut DUPLICATE_NOTICE.into());
        }
        if let Err(error) = &result {
            let address = self.connections.remove(index).remote_address;
            self.log_failure(address, error, now_us);
        } else if !had_hello && let Some(hello) = connection.hello.clone() {
            self.close_superseded(hello.get_source());
            self.new_addresses.push((hello.sender, hello.address));
        }
        result.unwrap_or(false)
    }

    /// Returns the nodes that have connected since the last call, with their addresses.
    pub fn take_new_addresses(&mut self) -> Vec<(NodeId, String)> {
        std::mem::take(&mut self.new_addresses)
    }

    /// A sender uses only its latest connection. An older one is dead, or holds only stale frames.
    fn close_superseded(&mut self, source: Source) {
        let connections = self.connections.iter().map(|(_, connection)| connection);
        let own_connections = connections.filter(|connection| connection.is_from(source));
        let latest = own_connections.map(|connection| connection.sequence_number).max();
        self.connections.retain(|_, connection| {
            !connection.is_from(source) || Some(connection.sequence_number) == latest
        });
    }

    pub fn get_senders_mut(&mut self) -> &mut SenderTable {
        &mut self.senders
    }

    pub fn close_source(&mut self, source: Source) {
        self.connections.retain(|_, connection| !connection.is_from(source));
    }

    /// Closes the connections that are stalled or whose handshake has timed out, and retries a failed `accept`.
    pub fn close_expired(&mut self, now_us: u64) {
        self.connections.retain(|_, connection| {
            let Some(hello) = &connection.hello else {
                return now_us < connection.accepted_at_us + HANDSHAKE_TIMEOUT_US;
            };
            // A session has its own detector, since its datagrams can deliver the frames while TCP is slow.
            let pending_bytes = hello.session.map_or(connection.decoder.get_pending_bytes(), |_| 0);
            let is_stalled = connection.stall_detector.detect_stall(pending_bytes, now_us);
            if is_stalled {
                tracing::warn!(peer = hello.sender.0, error = %ConnectionError::Stalled, "closed a peer connection");
            }
            !is_stalled
        });
        self.senders.remove_expired(now_us);
        self.is_listener_readable = true;
    }

    fn log_failure(&mut self, address: SocketAddr, error: &ConnectionError, now_us: u64) {
        // The sender table logs a conflict once it is confirmed.
        let is_conflict = matches!(error, ConnectionError::Conflict(_));
        if !error.is_disconnection() && !is_conflict && now_us >= self.next_warning_us {
            self.next_warning_us = now_us + WARNING_INTERVAL_US;
            tracing::warn!(%address, %error, "rejected a peer connection");
        }
    }
}

impl Connection {
    fn is_from(&self, source: Source) -> bool {
        self.hello.as_ref().is_some_and(|hello| hello.get_source() == source)
    }

    /// Returns `None` if the handshake's next step has no input.
    fn find_step_priority(&mut self) -> Option<Priority> {
        if !self.priority.is_started {
            let mut buffer = [0; MAX_CLIENT_HELLO_SIZE];
            let mut windows =
                self.stream.peek_bytes(&mut buffer)?.windows(RANGE_PEER_PROTOCOL.len());
            self.priority.is_range_peer = windows.any(|window| window == RANGE_PEER_PROTOCOL);
        }
        Some(self.priority)
    }

    fn open_session(&self, sessions: &mut IncomingSessions) -> Result<(), ConnectionError> {
        let Some(hello @ Hello { session: Some(id), .. }) = &self.hello else { return Ok(()) };
        sessions.open_session(*id, hello, self.stream.derive_cipher()?, &self.last_frame_us)
    }

    /// Returns whether the socket may have more bytes.
    fn read_frames(
        &mut self,
        endpoint: &Endpoint,
        senders: &mut SenderTable,
        buffer: &mut [u8],
        queue: &mut DeliveryQueue,
        now_us: u64,
    ) -> Result<bool, ConnectionError> {
        let mut budget = match &self.hello {
            Some(Hello { channel: Channel::Control, .. }) => CONTROL_READ_BUDGET,
            _ => BULK_READ_BUDGET,
        };
        while budget > 0 {
            let size = self.stream.read(buffer, |mut input| {
                loop {
                    let max_size =
                        if self.hello.is_some() { MAX_FRAME_SIZE } else { MAX_HELLO_SIZE };
                    let Some(frame) = self.decoder.decode(&mut input, max_size)? else { break };
                    self.stall_detector.record_frame();
                    match &self.hello {
                        Some(hello) => {
                            if hello.region != endpoint.info.region {
                                let size =
                                    compute_wire_size(frame.payload.len(), endpoint.tls.is_some());
                                endpoint.counters.add_inter_region_bytes(size);
                            }
                            queue.push_frame(hello, frame, now_us);
                        }
                        None => {
                            let hello = check_hello(&frame.payload, endpoint)?;
                            if hello.sender == endpoint.info.id {
                                let address = &endpoint.info.peer_address;
                                let conflict = senders.reject_probe(&hello, address, now_us);
                                return Err(ConnectionError::Conflict(conflict));
                            }
                            senders
                                .admit_sender(&hello, &self.last_frame_us, now_us)
                                .map_err(ConnectionError::Conflict)?;
                            self.decoder.set_revision(hello.revision);
                            self.hello = Some(hello);
                        }
                    }
                }
                Ok(())
            })?;
            if size > 0 {
                self.last_frame_us.store(now_us, Ordering::Relaxed);
            }
            self.stream.write(&mut BytesMut::new())?;
            if size == 0 || (size < buffer.len() && !self.is_closing) {
                return Ok(false);
            }
            budget = budget.saturating_sub(size);
        }
        Ok(true)
    }
}

/// Returns the index of the event's connection, if it is still open.
fn record_event(connections: &mut Slab<Connection>, event: &Event) -> Option<usize> {
    let index = event.token().0 - FIRST_INCOMING_TOKEN;
    connections.get_mut(index)?.is_closing |= event.is_read_closed() || event.is_error();
    Some(index)
}

/// Returns the size of the packets that carry a frame alone, at an MTU of 1,500.
fn compute_wire_size(payload_size: usize, has_tls: bool) -> usize {
    let frame_size = HEADER_SIZE + payload_size;
    let record_count = if has_tls { frame_size.div_ceil(MAX_RECORD_SIZE) } else { 0 };
    let size = frame_size + record_count * RECORD_OVERHEAD;
    size + size.div_ceil(SEGMENT_SIZE) * SEGMENT_HEADER_SIZE
}

fn check_hello(payload: &[u8], endpoint: &Endpoint) -> Result<Hello, ConnectionError> {
    let hello = Hello::decode(payload)?;
    let Hello { sender, receiver, .. } = hello;
    if hello.cluster_name != endpoint.cluster_name {
        let expected = endpoint.cluster_name.clone();
        return Err(ConnectionError::ClusterName { sender, actual: hello.cluster_name, expected });
    }
    if receiver != endpoint.info.id {
        return Err(ConnectionError::Receiver { sender, receiver });
    }
    Ok(hello)
}

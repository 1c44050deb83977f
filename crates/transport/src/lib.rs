//! Carries frames between nodes, on the core thread's poll.
//!
//! Each direction of each [`Channel`](epochkv_node::Channel) is its own TCP connection, which the
//! sender opens with its first frame. A frame arrives intact or not at all, and the frames of one
//! connection arrive in order. Frames are dropped while there is no connection and when the
//! connection's buffer is full; the node's links detect the gap and retransmit. Nothing here blocks.
//!
//! A busy control connection between regions sends its frames by UDP instead: see [`datagram`].

mod counters;
mod datagram;
mod delivery;
mod framing;
mod handshakes;
mod incoming;
mod outgoing;
mod outgoing_connection;
mod redial;
mod resolver;
mod senders;
mod sockets;
mod stall;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use epochkv_consensus::NodeId;
use epochkv_control::NodeInfo;
use epochkv_node::{DuplicateProcess, OutgoingFrame};
use mio::net::TcpListener;
use mio::{Events, Interest, Registry, Token, Waker};

use self::counters::DatagramEvent;
pub use self::counters::{PacketCounts, TransportCounters};
use self::datagram::{DatagramSocket, ETHERNET_DATAGRAM_SIZE, IncomingSessions, SessionId};
pub use self::delivery::Source;
use self::delivery::{Arrival, DeliveryQueue};
use self::framing::WIRE_VERSION;
use self::handshakes::HandshakeQueue;
use self::incoming::{IncomingConnections, ReadTargets};
use self::outgoing::OutgoingConnections;
use self::resolver::Resolver;
pub use self::sockets::{bind_listener, bind_peer_listener, check_kernel_limits};
use epochkv_platform::FaultInjector;
use epochkv_platform::clock::get_monotonic_us;
use epochkv_platform::config::RuntimeSettings;
use epochkv_platform::security::Tls;

/// The token of events that only end the poll. The transport ignores them.
pub const WAKE_TOKEN: Token = Token(0);
const LISTENER_TOKEN: Token = Token(1);
const DATAGRAM_TOKEN: Token = Token(2);
const FIRST_INCOMING_TOKEN: usize = 3;
const FIRST_OUTGOING_TOKEN: usize = 1 << 24;

/// The time that a connection has for the TCP and TLS handshakes and its first frame.
const HANDSHAKE_TIMEOUT_US: u64 = 5_000_000;

/// The time between checks for expired connections.
const EXPIRY_INTERVAL_US: u64 = 1_000_000;

const READ_BUFFER_SIZE: usize = 256 << 10;

/// The IPv4 and UDP headers of a datagram.
const UDP_HEADER_SIZE: usize = 28;

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
enum ConnectionError {
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error("frame size {size} exceeds {max_size}; check that both nodes or neither use TLS")]
    FrameSize { size: usize, max_size: usize },
    #[error("the frame's checksum is wrong")]
    Checksum,
    #[error("no frame was completed within {} ms", stall::STALL_TIMEOUT_US / 1_000)]
    Stalled,
    #[error("TCP is too far behind or has persistent loss, or the datagrams' offsets are used up")]
    Replaced,
    #[error("frame kind {0} is unknown")]
    FrameKind(u8),
    #[error("a chunk of the datagram session has an invalid offset or size")]
    Chunk,
    #[error("datagram session {0} belongs to another connection")]
    Session(SessionId),
    #[error("the handshake is malformed: {0}")]
    Hello(#[from] postcard::Error),
    #[error("the peer's wire version {0} differs from {WIRE_VERSION}")]
    WireVersion(u16),
    #[error("cluster_name {actual:?} of node {sender} differs from cluster_name {expected:?}")]
    ClusterName { sender: NodeId, actual: String, expected: String },
    #[error("node {sender} expects node {receiver} at this address")]
    Receiver { sender: NodeId, receiver: NodeId },
    #[error("the address is not a peer listener: it sent data")]
    UnexpectedData,
    #[error("another process is connected under the sender's node ID")]
    Conflict(senders::Conflict),
}

impl ConnectionError {
    /// Returns whether a peer's crash or restart explains the error.
    fn is_disconnection(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset};
        match self {
            Self::Io(error) => {
                matches!(error.kind(), BrokenPipe | ConnectionRefused | ConnectionReset)
            }
            error => matches!(error, Self::Closed),
        }
    }
}

/// This node's end of every connection.
pub struct Endpoint {
    /// Peers with another name are rejected.
    pub cluster_name: String,
    /// The identity and address that peers learn.
    pub info: NodeInfo,
    /// Socket options and buffer limits.
    pub settings: RuntimeSettings,
    /// `None` if peers connect without TLS.
    pub tls: Option<Tls>,
    /// The core thread's poll.
    pub registry: Registry,
    /// Receives the counts of bytes and datagrams.
    pub counters: Arc<TransportCounters>,
}

/// All peer connections of a node.
pub struct Transport {
    incoming: IncomingConnections,
    outgoing: OutgoingConnections,
    handshakes: HandshakeQueue,
    /// `None` if datagrams are turned off or the port is in use.
    socket: Option<DatagramSocket>,
    is_socket_readable: bool,
    sessions: IncomingSessions,
    queue: DeliveryQueue,
    /// The payloads that are due, in order.
    payloads: VecDeque<(Source, Vec<u8>)>,
    endpoint: Arc<Endpoint>,
    read_buffer: Box<[u8]>,
    next_expiry_us: u64,
    seed_addresses: BTreeMap<NodeId, String>,
}

impl Transport {
    /// Registers `listener` with the endpoint's poll, which `waker` must wake.
    pub fn new(
        endpoint: Endpoint,
        mut listener: TcpListener,
        waker: Arc<Waker>,
        faults: Option<FaultInjector>,
    ) -> io::Result<Self> {
        endpoint.registry.register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        let address = listener.local_addr()?;
        let socket = bind_datagram_socket(&endpoint, address);
        let endpoint = Arc::new(endpoint);
        Ok(Self {
            socket,
            is_socket_readable: false,
            sessions: IncomingSessions::new(endpoint.clone()),
            payloads: VecDeque::new(),
            endpoint: endpoint.clone(),
            incoming: IncomingConnections::new(endpoint.clone(), listener)?,
            outgoing: OutgoingConnections::new(
                endpoint.clone(),
                address.ip(),
                Resolver::new(waker),
            ),
            handshakes: HandshakeQueue::default(),
            queue: DeliveryQueue::new(faults, endpoint.counters.clone()),
            read_buffer: vec![0; READ_BUFFER_SIZE].into(),
            next_expiry_us: 0,
            seed_addresses: BTreeMap::new(),
        })
    }

    /// Records the `host:port` of a node's peer listener.
    pub fn set_address(&mut self, node: NodeId, address: String) {
        self.seed_addresses.remove(&node);
        self.incoming.get_senders_mut().set_listed_address(node, address.clone());
        self.outgoing.set_address(node, address);
    }

    /// Records a configured address. Until [`Self::set_address`] replaces it, it precedes the address in a `Hello`,
    /// whose sender may be the node with the same ID in another cluster.
    pub fn set_seed_address(&mut self, node: NodeId, address: String) {
        self.seed_addresses.insert(node, address.clone());
        self.outgoing.set_address(node, address);
    }

    /// Returns the processes that are rejected for using a running node's ID, if they have changed.
    pub fn take_changed_duplicates(&mut self) -> Option<Vec<DuplicateProcess>> {
        self.incoming.get_senders_mut().take_changed_duplicates()
    }

    /// Returns the nodes whose processes have exited since the last call, as far as their connections show.
    pub fn take_exited_nodes(&mut self) -> Vec<NodeId> {
        self.outgoing.take_exited_nodes()
    }

    /// Sends `frames`, or buffers them, or drops them.
    pub fn send_frames(&mut self, frames: &[OutgoingFrame], now_us: u64) {
        self.outgoing.send_frames(frames, self.socket.as_ref(), now_us);
    }

    /// Does the socket work that `events` allow. Call it after every poll.
    pub fn handle_events(&mut self, events: &Events, now_us: u64) {
        for event in events {
            match event.token() {
                WAKE_TOKEN => {}
                DATAGRAM_TOKEN => self.is_socket_readable = true,
                LISTENER_TOKEN => self.incoming.handle_listener_event(),
                Token(FIRST_OUTGOING_TOKEN..) => {
                    self.outgoing.handle_event(
                        event,
                        &mut self.read_buffer,
                        &mut self.handshakes,
                        now_us,
                    );
                }
                _ => self.incoming.handle_event(event),
            }
        }
        self.queue.refresh_rules();
        // The datagrams come first: those that a process sent before it exited precede the end of its connection.
        self.read_datagrams(now_us);
        self.read_connections(now_us);
        for (node, address) in self.incoming.take_new_addresses() {
            self.outgoing.reset_delays(node);
            self.outgoing.set_address(node, address);
            if let Some(address) = self.seed_addresses.get(&node) {
                self.outgoing.set_address(node, address.clone());
            }
        }
        if self.outgoing.take_probe_rejection() {
            let NodeInfo { id, peer_address, .. } = &self.endpoint.info;
            self.incoming.get_senders_mut().record_duplicate(*id, peer_address, now_us);
        }
        self.outgoing.handle_resolutions(now_us);
        self.handle_arrivals(now_us);
        if let Some(socket) = &self.socket {
            self.outgoing.flush_sessions(socket, now_us);
        }
        if now_us >= self.next_expiry_us {
            self.next_expiry_us = now_us + EXPIRY_INTERVAL_US;
            self.queue.remove_idle_sources();
            self.incoming.close_expired(now_us);
            self.outgoing.close_expired(now_us);
            self.sessions.remove_closed(|session| self.queue.has_arrivals(session));
            for source in self.sessions.remove_stalled(now_us) {
                tracing::warn!(peer = source.0.0, error = %ConnectionError::Stalled, "closed a peer connection");
                self.incoming.close_source(source);
            }
        }
    }

    /// Reads the TCP connections, and runs as many steps of TLS handshakes as their share of the time allows.
    fn read_connections(&mut self, now_us: u64) {
        let Self { read_buffer: buffer, queue, sessions, handshakes, .. } = self;
        let mut targets = ReadTargets { buffer, queue, sessions };
        self.incoming.read_frames(&mut targets, handshakes, now_us);
        let mut time_us = now_us;
        while let Some(token) = handshakes.pop_step(time_us) {
            let start_us = get_monotonic_us();
            match token.0 >= FIRST_OUTGOING_TOKEN {
                true => self.outgoing.run_handshake_step(token, targets.buffer, now_us),
                false => self.incoming.run_handshake_step(token, &mut targets, now_us),
            }
            time_us = get_monotonic_us();
            handshakes.record_step(start_us, time_us);
        }
    }

    /// Authenticates the received datagrams, and queues them.
    fn read_datagrams(&mut self, now_us: u64) {
        let Some(socket) = self.socket.as_mut().filter(|_| self.is_socket_readable) else { return };
        let Endpoint { info, counters, .. } = &*self.endpoint;
        self.is_socket_readable = socket.read_datagrams(|bytes, address| {
            let size = bytes.len() + bytes.len().div_ceil(ETHERNET_DATAGRAM_SIZE) * UDP_HEADER_SIZE;
            let mut queue_datagram = |datagram, sender, region: &str| {
                counters.add_inter_region_bytes(if region == info.region { 0 } else { size });
                self.queue.push_datagram(sender, region, datagram, now_us);
            };
            let queued = match IncomingSessions::find_acknowledged_session(bytes) {
                Some(session) => (self.outgoing.open_acknowledgement(session, bytes))
                    .map(|(datagram, sender, region)| queue_datagram(datagram, sender, &region)),
                None => (self.sessions.open_datagram(bytes, address, now_us))
                    .map(|(datagram, hello)| queue_datagram(datagram, hello.sender, &hello.region)),
            };
            if queued.is_none() {
                counters.add_events(DatagramEvent::Rejected, 1);
            }
        });
    }

    /// Turns the arrivals that are due into payloads.
    fn handle_arrivals(&mut self, now_us: u64) {
        self.queue.drain_arrivals(now_us, |source, arrival| {
            let session = arrival.find_session();
            let result = match (arrival, &self.socket) {
                (Arrival::Frame { frame, session: None, .. }, _) => {
                    self.payloads.push_back((source, frame.payload));
                    return;
                }
                (Arrival::Frame { frame, session: Some(session), is_blocked }, _) => {
                    self.sessions.handle_frame(session, frame, is_blocked, &mut self.payloads)
                }
                (Arrival::Datagram(datagram), Some(socket)) if datagram.is_acknowledgement() => {
                    self.outgoing.handle_acknowledgement(&datagram, socket, now_us);
                    return;
                }
                (Arrival::Datagram(datagram), Some(_)) => {
                    self.sessions.handle_datagram(datagram, &mut self.payloads, now_us)
                }
                (Arrival::Datagram(_), None) => return,
            };
            if let (Err(error), Some(session)) = (result, session) {
                tracing::warn!(peer = source.0.0, %error, "closed a peer connection");
                self.sessions.remove_session(session);
                self.incoming.close_source(source);
            }
        });
        if let Some(socket) = &self.socket {
            self.sessions.send_acknowledgements(socket, now_us);
        }
    }

    /// Returns the time by which [`Self::handle_events`] must run even without an event.
    pub fn get_next_deadline_us(&self) -> u64 {
        if self.is_socket_readable {
            return 0;
        }
        let deadline_us =
            self.outgoing.get_next_deadline_us().min(self.queue.get_next_delivery_us());
        // The slack lets an earlier wake-up for another reason do the expiry check.
        deadline_us
            .min(self.incoming.get_next_deadline_us())
            .min(self.handshakes.get_next_deadline_us())
            .min(self.next_expiry_us + EXPIRY_INTERVAL_US)
    }

    /// Returns the time from which [`Self::take_frame`] gives a frame or [`Self::take_exited_nodes`] a node, or `u64::MAX`.
    pub fn get_next_delivery_us(&self) -> u64 {
        if self.payloads.is_empty() && !self.outgoing.has_exited_nodes() { u64::MAX } else { 0 }
    }

    /// Removes the next received frame that is due. `None` ends the frames of the node's cycle.
    pub fn take_frame(&mut self, now_us: u64) -> Option<(Source, Vec<u8>)> {
        if self.payloads.is_empty() {
            self.handle_arrivals(now_us);
        }
        if self.payloads.is_empty() {
            self.queue.start_cycle();
        }
        self.payloads.pop_front()
    }

    /// Closes the connection of a frame that the node rejected.
    pub fn close_source(&mut self, source: Source) {
        self.incoming.close_source(source);
    }
}

/// Returns `None` if the node must do without datagrams. Its peers' probes then stay unanswered, and they use TCP.
fn bind_datagram_socket(
    endpoint: &Endpoint,
    address: std::net::SocketAddr,
) -> Option<DatagramSocket> {
    let Endpoint { settings, registry, counters, .. } = endpoint;
    if !settings.use_datagrams {
        return None;
    }
    DatagramSocket::bind(address, settings.socket_buffer_bytes, registry, DATAGRAM_TOKEN, counters.clone())
        .inspect_err(|error| {
            tracing::warn!(%address, %error, "cannot bind listen.peer for UDP; a lost packet will delay requests by a round trip");
        })
        .ok()
}

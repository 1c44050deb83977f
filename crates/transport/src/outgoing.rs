//! The connections that this node opens to its peers, on demand.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use epochkv_consensus::NodeId;
use epochkv_node::{Channel, OutgoingFrame};
use mio::event::Event;
use mio::{Interest, Token};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::datagram::{Datagram, DatagramSocket, Outbox, SessionId};
use super::handshakes::HandshakeQueue;
use super::outgoing_connection::{OutgoingConnection, State};
use super::resolver::Resolver;
use super::{ConnectionError, Endpoint, FIRST_OUTGOING_TOKEN, sockets};

/// How often a connection that the peer has closed is opened again at once. The listener of an exiting process can outlast
/// its connections, and accept the first attempt.
const MAX_EXIT_CHECK_COUNT: u32 = 2;

/// Every connection of this node.
pub struct OutgoingConnections {
    endpoint: Arc<Endpoint>,
    /// The address of the peer listener.
    local_ip: IpAddr,
    resolver: Resolver,
    /// The last two addresses of each node, latest first. The node list can be older than a
    /// handshake and the reverse, so attempts to connect alternate between them.
    addresses: FxHashMap<NodeId, Vec<String>>,
    connections: Slab<OutgoingConnection>,
    connection_indexes: FxHashMap<(NodeId, Channel), usize>,
    /// The connections whose session may have a deadline or receive an acknowledgement.
    session_indexes: FxHashMap<SessionId, usize>,
    outbox: Outbox,
    has_logged_conflict: bool,
    is_probe_rejected: bool,
    exited_nodes: Vec<NodeId>,
}

impl OutgoingConnections {
    pub fn new(endpoint: Arc<Endpoint>, local_ip: IpAddr, resolver: Resolver) -> Self {
        let (addresses, connections, connection_indexes, session_indexes, outbox) =
            Default::default();
        Self {
            endpoint,
            local_ip,
            resolver,
            addresses,
            connections,
            connection_indexes,
            session_indexes,
            outbox,
            has_logged_conflict: false,
            is_probe_rejected: false,
            exited_nodes: Vec::new(),
        }
    }

    /// Records an address of `node`. A new one lets the next frame to it connect at once.
    pub fn set_address(&mut self, node: NodeId, address: String) {
        let addresses = self.addresses.entry(node).or_default();
        let is_new = !addresses.contains(&address);
        addresses.retain(|known| *known != address);
        addresses.insert(0, address);
        addresses.truncate(2);
        if !is_new {
            return;
        }
        self.reset_delays(node);
        for channel in [Channel::Control, Channel::Bulk] {
            if let Some(&index) = self.connection_indexes.get(&(node, channel))
                && matches!(self.connections[index].state, State::Resolving)
            {
                self.resolver.cancel_resolution(index);
                self.connections[index].close_connection();
            }
        }
    }

    /// Lets the next frame to `node` connect at once, at its latest address.
    pub fn reset_delays(&mut self, node: NodeId) {
        for channel in [Channel::Control, Channel::Bulk] {
            if let Some(&index) = self.connection_indexes.get(&(node, channel))
                && matches!(self.connections[index].state, State::Closed)
            {
                self.connections[index].redial.reset_delay();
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
            sender.flush_carriers(&mut connection.output, &mut self.outbox, now_us);
            if !self.outbox.is_empty() || sender.uses_datagrams() {
                self.session_indexes.insert(session, index);
                socket.send_datagrams(*address, &mut self.outbox);
            }
        }
        if let Err(error) = connection.write_output() {
            self.handle_failure(index, &error, now_us);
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
        &mut self,
        session: SessionId,
        bytes: &mut [u8],
    ) -> Option<(Datagram, NodeId, String)> {
        let index = self.find_session_index(session)?;
        let connection = &mut self.connections[index];
        let sender = connection.datagram_sender.as_mut()?;
        let (datagram, region) = sender.open_acknowledgement(bytes)?;
        sender.set_stream_preference(
            connection.channel == Channel::Bulk || region == self.endpoint.info.region,
        );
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
            *(self.connection_indexes.entry((frame.node, frame.channel))).or_insert_with(|| {
                self.connections.insert(OutgoingConnection::new(frame.node, frame.channel))
            });
        let OutgoingConnection { state, redial, .. } = &self.connections[index];
        if matches!(state, State::Closed)
            && redial.is_due(now_us)
            && let Err(error) = self.open_connection(index, now_us)
        {
            self.connections[index].handle_failure(&error, now_us);
        }
        let max_bytes = self.endpoint.settings.max_send_buffer_bytes;
        self.connections[index].buffer_frame(frame, max_bytes, now_us).then_some(index)
    }

    fn open_connection(&mut self, index: usize, now_us: u64) -> Result<(), ConnectionError> {
        let connection = &mut self.connections[index];
        let Some(addresses) = self.addresses.get(&connection.node) else { return Ok(()) };
        connection.buffer_hello(&self.endpoint, now_us);
        let address = &addresses[connection.redial.get_failure_count() as usize % addresses.len()];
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
        let OutgoingConnection { node, state, redial, .. } = &mut self.connections[index];
        let attempt = redial.get_failure_count() as usize / self.addresses[node].len();
        let address = candidates.get(attempt % candidates.len().max(1));
        let address = *address.ok_or_else(|| io::Error::other("the host name has no address"))?;
        let Endpoint { settings, registry, .. } = &*self.endpoint;
        let mut socket =
            sockets::connect(address, self.local_ip, redial.get_max_segment_size(), settings)?;
        let token = Token(FIRST_OUTGOING_TOKEN + index);
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        *state = State::Connecting { socket, address };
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

    pub fn handle_event(
        &mut self,
        event: &Event,
        buffer: &mut [u8],
        handshakes: &mut HandshakeQueue,
        now_us: u64,
    ) {
        let index = event.token().0 - FIRST_OUTGOING_TOKEN;
        let Some(connection) = self.connections.get_mut(index) else { return };
        match connection.handle_event(event, buffer, &self.endpoint) {
            Ok(Some(priority)) => handshakes.push_step(event.token(), priority),
            Ok(None) => {}
            Err(error) => self.handle_failure(index, &error, now_us),
        }
    }

    /// Runs the step that [`Self::handle_event`] has queued for `token`.
    pub fn run_handshake_step(&mut self, token: Token, buffer: &mut [u8], now_us: u64) {
        let index = token.0 - FIRST_OUTGOING_TOKEN;
        if let Some(connection) = self.connections.get_mut(index)
            && let Err(error) = connection.advance_state(buffer, &self.endpoint)
        {
            self.handle_failure(index, &error, now_us);
        }
    }

    fn handle_failure(&mut self, index: usize, error: &ConnectionError, now_us: u64) {
        let connection = &mut self.connections[index];
        if matches!(error, ConnectionError::Conflict(_)) && !self.has_logged_conflict {
            self.has_logged_conflict = true;
            let (id, peer) = (self.endpoint.info.id.0, connection.node.0);
            tracing::error!(id, peer, "rejected: another process runs with this node's id");
        }
        self.is_probe_rejected |= matches!(error, ConnectionError::Conflict(_))
            && connection.node == self.endpoint.info.id;
        if connection.is_exit_confirmed(error) {
            self.exited_nodes.push(connection.node);
        }
        let lost_address = connection.find_lost_address(error);
        connection.handle_failure(error, now_us);
        if let Some(address) = lost_address
            && connection.redial.get_failure_count() <= MAX_EXIT_CHECK_COUNT
        {
            connection.buffer_hello(&self.endpoint, now_us);
            connection.is_exit_check = true;
            if let Err(error) = self.connect_connection(index, &[address]) {
                self.handle_failure(index, &error, now_us);
            }
        }
    }

    pub fn has_exited_nodes(&self) -> bool {
        !self.exited_nodes.is_empty()
    }

    /// Returns the nodes that have closed their connection and then refused a new one at the same address.
    pub fn take_exited_nodes(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.exited_nodes)
    }

    /// Returns whether a process with this node's ID has rejected a connection to that ID since the last call.
    pub fn take_probe_rejection(&mut self) -> bool {
        std::mem::take(&mut self.is_probe_rejected)
    }

    /// Forgets the idle connections, and does the periodic work of the others.
    pub fn close_expired(&mut self, now_us: u64) {
        self.connections.retain(|index, connection| {
            let is_idle = connection.is_idle(now_us);
            if is_idle {
                self.resolver.cancel_resolution(index);
                self.connection_indexes.remove(&(connection.node, connection.channel));
            } else {
                connection.handle_expiry(&self.endpoint, now_us);
            }
            !is_idle
        });
        let fallbacks =
            self.connections.iter().filter(|(_, connection)| connection.has_fallen_back);
        self.endpoint.counters.set_fallback_link_count(fallbacks.count());
        self.session_indexes.retain(|&session, &mut index| {
            self.connections.get(index).is_some_and(|connection| {
                connection.session == Some(session)
                    && connection
                        .datagram_sender
                        .as_ref()
                        .is_some_and(|sender| sender.is_active(now_us))
            })
        });
    }

    #[cfg(test)]
    pub fn record_lossy_samples(&mut self, now_us: u64) {
        self.connections
            .iter_mut()
            .for_each(|(_, connection)| connection.record_lossy_sample(now_us));
    }

    #[cfg(test)]
    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    #[cfg(test)]
    pub fn has_failed_connection(&self) -> bool {
        self.connections.iter().any(|(_, connection)| connection.redial.get_failure_count() > 0)
    }
}

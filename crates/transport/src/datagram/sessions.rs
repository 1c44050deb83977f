//! The sessions that this node receives.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::BytesMut;
use rustc_hash::FxHashMap;

use super::packet::{Cipher, Datagram, Header, Kind, MAX_DATAGRAM_SIZE, Outbox, SessionId};
use super::receiver::DatagramReceiver;
use super::socket::DatagramSocket;
use crate::counters::DatagramEvent;
use crate::delivery::Source;
use crate::framing::{Frame, Hello};
use crate::senders::LastFrameTime;
use crate::stall::StallDetector;
use crate::{ConnectionError, Endpoint};

/// The size of the allocations from which the received datagrams take their memory.
const ARENA_SIZE: usize = 2 * MAX_DATAGRAM_SIZE;
/// The largest burst of one sender. The senders share the socket buffer, but each gets at most a quarter of it.
const MAX_BURST_BYTES: u32 = 1 << 20;
const MIN_SHARE_COUNT: u32 = 4;

struct Session {
    hello: Hello,
    cipher: Cipher,
    receiver: DatagramReceiver,
    stall_detector: StallDetector,
    /// Belongs to the TCP connection. Once that has ended, no datagram is accepted.
    last_frame_us: Weak<AtomicU64>,
    /// The highest datagram number, and that datagram's source address.
    latest: Option<(u64, SocketAddr)>,
    acknowledgement_count: u64,
    /// Whether a source datagram has arrived since the senders were last counted.
    is_sending: bool,
}

/// The receiving ends, by session.
pub struct IncomingSessions {
    endpoint: Arc<Endpoint>,
    sessions: FxHashMap<SessionId, Session>,
    /// The count of sessions that have recently sent frames as datagrams.
    sender_count: u32,
    /// The sessions whose acknowledgement is due.
    due_sessions: Vec<SessionId>,
    arena: BytesMut,
    outbox: Outbox,
}

impl IncomingSessions {
    pub fn new(endpoint: Arc<Endpoint>) -> Self {
        let (sessions, due_sessions, arena, outbox) = Default::default();
        Self { endpoint, sessions, sender_count: 0, due_sessions, arena, outbox }
    }

    /// Opens session `id` for the connection that sent `hello`. Fails if the ID is in use.
    pub fn open_session(
        &mut self,
        id: SessionId,
        hello: &Hello,
        cipher: Cipher,
        last_frame_us: &LastFrameTime,
    ) -> Result<(), ConnectionError> {
        if self.sessions.contains_key(&id) {
            return Err(ConnectionError::Session(id));
        }
        let session = Session {
            hello: hello.clone(),
            cipher,
            receiver: DatagramReceiver::default(),
            stall_detector: StallDetector::default(),
            last_frame_us: Arc::downgrade(last_frame_us),
            latest: None,
            acknowledgement_count: 0,
            is_sending: false,
        };
        self.sessions.insert(id, session);
        Ok(())
    }

    /// Returns the session of a datagram that acknowledges this node's own, and `None` for any other.
    pub fn find_acknowledged_session(bytes: &[u8]) -> Option<SessionId> {
        let header = Header::decode(bytes).filter(|header| header.kind == Kind::Acknowledgement)?;
        Some(header.session)
    }

    /// Authenticates `bytes` from `address`, and returns the datagram with the `Hello` of its connection.
    pub fn open_datagram(
        &mut self,
        bytes: &mut [u8],
        address: SocketAddr,
        now_us: u64,
    ) -> Option<(Datagram, &Hello)> {
        let header = Header::decode(bytes)?;
        let session = self.sessions.get_mut(&header.session)?;
        let last_frame_us = session.last_frame_us.upgrade()?;
        if self.arena.capacity() < bytes.len() {
            self.arena = BytesMut::with_capacity(ARENA_SIZE);
        }
        let datagram = session.cipher.open_datagram(header, bytes, &mut self.arena)?;
        // A replayed datagram must neither redirect the acknowledgements nor defend a dead process's node ID.
        if session.latest.is_none_or(|(number, _)| number < datagram.header.number) {
            session.latest = Some((datagram.header.number, address));
            last_frame_us.store(now_us, Ordering::Relaxed);
        }
        Some((datagram, &session.hello))
    }

    /// Passes a frame of the TCP connection to session `id`, and moves the payloads that are now in order to `payloads`.
    /// If `is_blocked`, those are dropped.
    pub fn handle_frame(
        &mut self,
        id: SessionId,
        frame: Frame,
        is_blocked: bool,
        payloads: &mut VecDeque<(Source, Vec<u8>)>,
    ) -> Result<(), ConnectionError> {
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        let Session { hello, receiver, stall_detector, .. } = session;
        receiver.handle_frame(frame, &mut |payload| {
            stall_detector.record_frame();
            payloads.extend((!is_blocked).then_some((hello.get_source(), payload)));
        })
    }

    /// Does the same for a datagram of [`Self::open_datagram`].
    pub fn handle_datagram(
        &mut self,
        datagram: Datagram,
        payloads: &mut VecDeque<(Source, Vec<u8>)>,
        now_us: u64,
    ) -> Result<(), ConnectionError> {
        let id = datagram.header.session;
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        session.is_sending |= datagram.header.kind == Kind::Source;
        let Session { hello, receiver, stall_detector, .. } = session;
        let was_due = receiver.is_acknowledgement_due();
        let mut deliver = |payload| {
            stall_detector.record_frame();
            payloads.push_back((hello.get_source(), payload));
        };
        let recovered_count = receiver.handle_datagram(datagram, &mut deliver, now_us)?;
        if recovered_count > 0 {
            self.endpoint.counters.add_events(DatagramEvent::Recovered, recovered_count);
        }
        if !was_due && receiver.is_acknowledgement_due() {
            self.due_sessions.push(id);
        }
        Ok(())
    }

    /// Sends the acknowledgements that are due. Each covers all arrivals so far, of both carriers.
    pub fn send_acknowledgements(&mut self, socket: &DatagramSocket, now_us: u64) {
        let share_bytes = socket.get_buffer_bytes() / self.sender_count.max(MIN_SHARE_COUNT);
        let region = &self.endpoint.info.region;
        for id in self.due_sessions.drain(..) {
            let Some(session) = self.sessions.get_mut(&id) else { continue };
            let burst_bytes = share_bytes.min(MAX_BURST_BYTES);
            let acknowledgement = session.receiver.take_acknowledgement(region, burst_bytes);
            let Some((acknowledgement, (_, address))) = acknowledgement.zip(session.latest) else {
                continue;
            };
            session.acknowledgement_count += 1;
            let header = Header {
                session: id,
                kind: Kind::Acknowledgement,
                number: session.acknowledgement_count,
                time_us: now_us as u32,
                window: 0..0,
                seed: 0,
            };
            session.cipher.seal_datagram(&header, &mut self.outbox, |bytes| {
                postcard::to_io(&acknowledgement, bytes).expect("encoding to a Vec cannot fail");
            });
            socket.send_datagrams(address, &mut self.outbox);
        }
    }

    /// Removes the sessions whose connection has ended, unless `has_arrivals` holds for them, and counts the senders.
    pub fn remove_closed(&mut self, has_arrivals: impl Fn(SessionId) -> bool) {
        self.sessions
            .retain(|&id, session| session.last_frame_us.strong_count() > 0 || has_arrivals(id));
        let flags =
            self.sessions.values_mut().map(|session| std::mem::take(&mut session.is_sending));
        self.sender_count = flags.map(u32::from).sum();
    }

    /// Removes the sessions that deliver no frames, and returns the sources of their open connections.
    pub fn remove_stalled(&mut self, now_us: u64) -> Vec<Source> {
        let stalled = self.sessions.extract_if(|_, session| {
            session.last_frame_us.strong_count() > 0
                && session.stall_detector.detect_stall(session.receiver.get_pending_bytes(), now_us)
        });
        stalled.map(|(_, session)| session.hello.get_source()).collect()
    }

    /// Removes session `id` after an error.
    pub fn remove_session(&mut self, id: SessionId) {
        self.sessions.remove(&id);
    }
}

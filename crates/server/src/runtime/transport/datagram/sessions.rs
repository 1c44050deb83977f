//! The sessions that this node receives.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use rustc_hash::FxHashMap;

use super::packet::{Cipher, Datagram, Header, Kind, Outbox, SessionId};
use super::receiver::DatagramReceiver;
use super::socket::DatagramSocket;
use crate::runtime::transport::counters::DatagramEvent;
use crate::runtime::transport::delivery::Source;
use crate::runtime::transport::framing::{Frame, Hello};
use crate::runtime::transport::senders::LastFrameTime;
use crate::runtime::transport::stall::StallDetector;
use crate::runtime::transport::{ConnectionError, Endpoint};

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
}

/// The receiving ends, by session.
pub struct IncomingSessions {
    endpoint: Arc<Endpoint>,
    sessions: FxHashMap<SessionId, Session>,
    outbox: Outbox,
}

impl IncomingSessions {
    pub fn new(endpoint: Arc<Endpoint>) -> Self {
        Self { endpoint, sessions: FxHashMap::default(), outbox: Outbox::default() }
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
        let datagram = session.cipher.open_datagram(header, bytes)?;
        // A replayed datagram must neither redirect the acknowledgements nor defend a dead process's node ID.
        if session.latest.is_none_or(|(number, _)| number < datagram.header.number) {
            session.latest = Some((datagram.header.number, address));
            last_frame_us.store(now_us, Ordering::Relaxed);
        }
        Some((datagram, &session.hello))
    }

    /// Passes a frame of the TCP connection to session `id`, and moves the payloads that are now in order to `payloads`.
    pub fn handle_frame(
        &mut self,
        id: SessionId,
        frame: Frame,
        is_blocked: bool,
        payloads: &mut VecDeque<(Source, Vec<u8>)>,
    ) -> Result<(), ConnectionError> {
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        session.receiver.handle_frame(frame, is_blocked)?;
        session.drain_payloads(payloads);
        Ok(())
    }

    /// Does the same for a datagram of [`Self::open_datagram`], and acknowledges it if that is due.
    pub fn handle_datagram(
        &mut self,
        datagram: Datagram,
        socket: &DatagramSocket,
        payloads: &mut VecDeque<(Source, Vec<u8>)>,
        now_us: u64,
    ) -> Result<(), ConnectionError> {
        let id = datagram.header.session;
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        let recovered_count = session.receiver.handle_datagram(datagram, now_us)?;
        self.endpoint.counters.add_events(DatagramEvent::Recovered, recovered_count);
        session.drain_payloads(payloads);
        // Within a region TCP repairs a loss sooner than a repair datagram would, so the sender is offered no buffer.
        let region = &self.endpoint.info.region;
        let buffer_bytes =
            if *region == session.hello.region { 0 } else { socket.get_buffer_bytes() };
        if let Some(acknowledgement) = session.receiver.take_acknowledgement(region, buffer_bytes)
            && let Some((_, address)) = session.latest
        {
            session.acknowledgement_count += 1;
            let header = Header {
                session: id,
                kind: Kind::Acknowledgement,
                number: session.acknowledgement_count,
                time_us: now_us as u32,
                window: 0..0,
            };
            let payload = postcard::to_stdvec(&acknowledgement)?;
            session.cipher.seal_datagram(&header, &payload, &mut self.outbox);
            socket.send_datagrams(address, &mut self.outbox);
        }
        Ok(())
    }

    /// Removes the sessions whose connection has ended, unless `has_arrivals` holds for them.
    pub fn remove_closed(&mut self, has_arrivals: impl Fn(SessionId) -> bool) {
        self.sessions
            .retain(|&id, session| session.last_frame_us.strong_count() > 0 || has_arrivals(id));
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

impl Session {
    fn drain_payloads(&mut self, payloads: &mut VecDeque<(Source, Vec<u8>)>) {
        while let Some(payload) = self.receiver.take_payload() {
            self.stall_detector.record_frame();
            payloads.push_back((self.hello.get_source(), payload));
        }
    }
}

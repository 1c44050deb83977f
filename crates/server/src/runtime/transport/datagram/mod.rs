//! A second carrier for the frames of a busy control connection between regions: UDP with forward error correction.
//!
//! TCP repairs a loss after more than a round trip, and holds all later frames until then. Here a repair datagram
//! follows every few datagrams, from which the receiver rebuilds a lost one within milliseconds.
//!
//! A *session* belongs to one TCP connection, whose `Hello` names it, whose TLS handshake gives it keys, and with which
//! it ends. Its datagrams carry a reliable byte stream of frames. The sender chooses the carrier of each frame, and
//! ends each run on one carrier with a `Switch` frame, so the receiver delivers the frames once and in their order.
//! Nothing but probes is sent until the receiver has answered one. A peer of an older release, or one behind a firewall
//! that blocks UDP, therefore sees plain TCP. The options and the measurements are in `journal/packet-loss.md`.

mod erasure;
mod galois;
mod packet;
mod receiver;
mod selector;
mod sender;
mod sessions;
mod socket;
#[cfg(test)]
mod tests;

pub use self::packet::{
    Cipher, Datagram, ETHERNET_DATAGRAM_SIZE, KEY_MATERIAL_SIZE, Outbox, SessionId, expand_time_us,
};
pub use self::sender::DatagramSender;
pub use self::sessions::IncomingSessions;
pub use self::socket::DatagramSocket;

/// One of the two ways in which a connection's frames travel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Carrier {
    #[default]
    Stream,
    Datagrams,
}

/// The most bytes that a sender retains for retransmission, and that a receiver holds behind a gap.
const MAX_UNACKNOWLEDGED_BYTES: usize = 16 << 20;

//! A second carrier for the frames of a busy control connection between regions, and of any connection with persistent
//! loss: UDP with forward error correction.
//!
//! TCP repairs a loss after more than a round trip, and holds all later frames until then. Here a repair datagram
//! follows every few datagrams, from which the receiver rebuilds a lost one within milliseconds.
//!
//! A *session* belongs to one TCP connection, whose `Hello` names it, whose TLS handshake gives it keys, and with which
//! it ends. Its frames form one *byte sequence*, in which each is its size (4 bytes) and its payload. Either carrier, or
//! both, may carry any bytes of it, and the receiver takes the first copy. So a link sends on both until the carrier
//! that it changes to has proved itself. Nothing but probes is sent until the receiver has answered one. A peer of an
//! older release, or one behind a firewall that blocks UDP, therefore sees plain TCP.
//!
//! The options and the measurements are in `journal/packet-loss.md` and `journal/carriers.md`.

mod erasure;
mod galois;
mod packet;
mod path;
mod receiver;
mod selector;
mod sender;
mod sequence;
mod sessions;
mod socket;
mod stream_loss;
#[cfg(test)]
mod tests;

pub use self::packet::{
    Cipher, Datagram, ETHERNET_DATAGRAM_SIZE, KEY_MATERIAL_SIZE, Outbox, SessionId, expand_time_us,
};
pub use self::sender::DatagramSender;
pub use self::sessions::IncomingSessions;
pub use self::socket::DatagramSocket;
pub use self::stream_loss::StreamLoss;

/// The most bytes that a sender retains for retransmission, and that a receiver holds behind a gap. The node's window
/// is smaller.
const MAX_UNACKNOWLEDGED_BYTES: usize = 24 << 20;

/// The size of a frame in the byte sequence beyond its payload.
const FRAME_PREFIX_SIZE: usize = 4;

//! The log positions that a peer's earlier boots have reached. They may be the only evidence of a rollback, so they are
//! sent first on every link until the peer has durably acted on them.

use epochkv_consensus::{BootId, LogPosition};

use super::reliable_channel::{BODY_TARGET_BYTES, ReliableChannel};
use crate::encoding::encode_into;
use crate::format::PeerMessage;

/// The most boots of a peer that restarts without ever receiving them. The earliest ones and the latest one are kept.
const MAX_POSITION_COUNT: usize = 16;

/// The progress of the messages on the current link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Delivery {
    #[default]
    Unsent,
    /// They end at this count of the channel's bytes.
    Sent { end_bytes: u64 },
    /// The peer has received them. Its resulting records are in its log up to this position.
    Acknowledged { last_position: LogPosition },
}

#[derive(Debug, Default)]
pub(super) struct PreviousPositions {
    positions: Vec<(BootId, LogPosition)>,
    delivery: Delivery,
}

impl PreviousPositions {
    /// Adds a `boot` that has ended at `log_position`. Call it together with [`Self::record_reset`].
    pub fn add_position(&mut self, boot: BootId, log_position: LogPosition) {
        if log_position > LogPosition(0) {
            self.positions.truncate(MAX_POSITION_COUNT - 1);
            self.positions.push((boot, log_position));
        }
    }

    /// Notes that the link has dropped its messages.
    pub fn record_reset(&mut self) {
        self.delivery = Delivery::Unsent;
    }

    /// Appends the positions to the control `channel`, unless this link has them already.
    pub fn send_positions(&mut self, channel: &mut ReliableChannel) {
        if self.positions.is_empty() || self.delivery != Delivery::Unsent {
            return;
        }
        let body = channel.get_open_body(BODY_TARGET_BYTES, 0);
        for &(boot, log_position) in &self.positions {
            let message: PeerMessage = PeerMessage::PreviousPosition { boot, log_position };
            encode_into(&message, body);
        }
        let end_bytes = channel.acknowledged_bytes + channel.get_buffered_bytes() as u64;
        self.delivery = Delivery::Sent { end_bytes };
    }

    /// Handles a heartbeat with `synced_position`, whose frame the control `channel` has handled.
    pub fn record_heartbeat(&mut self, channel: &ReliableChannel, synced_position: LogPosition) {
        match self.delivery {
            // One batch may be in its sync, and the next one open.
            Delivery::Sent { end_bytes } if channel.acknowledged_bytes >= end_bytes => {
                self.delivery = Delivery::Acknowledged { last_position: synced_position + 2 }
            }
            Delivery::Acknowledged { last_position } if synced_position >= last_position => {
                *self = Self::default()
            }
            _ => {}
        }
    }
}

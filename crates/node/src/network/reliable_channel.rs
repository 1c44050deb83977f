//! One ordered, gap-free channel over a transport that may lose frames: go-back-N with a window.

use std::collections::VecDeque;

use bytes::Bytes;
use epochkv_consensus::Message;

use super::held_messages::HeldMessages;
use crate::encoding::encode_value;
use crate::format::{ChannelPosition, CompactEncoder, PeerMessage, compress_body};

/// A body is closed once it reaches this size, so that a backlog travels in several frames.
pub(super) const BODY_TARGET_BYTES: usize = 512 << 10;
/// A larger body is sent as fragments of [`BODY_TARGET_BYTES`], so that no frame delays the heartbeats for long.
const MAX_WHOLE_BODY_BYTES: usize = 4 << 20;
/// The most bytes in flight: the bandwidth-delay product of 80 MB/s at 200 ms.
const WINDOW_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
pub(super) struct ReliableChannel {
    /// The messages that join the sequence after a sync. A reset drops them with the rest, so that none follows a gap.
    pub held: HeldMessages,
    open_body: Vec<u8>,
    encoder: CompactEncoder,
    /// Whether a body is compressed when it is closed.
    pub uses_compression: bool,
    /// The time until which the unsent messages can wait for a frame that leaves anyway.
    due_us: u64,
    /// The unacknowledged bodies, from `first_sequence` on. The first `sent_count` are in flight.
    bodies: VecDeque<Bytes>,
    first_sequence: u64,
    sent_count: usize,
    closed_bytes: usize,
    sent_bytes: usize,
    /// The total size of the acknowledged bodies.
    pub acknowledged_bytes: u64,
    next_rewind_us: u64,
    expected: u64,
    has_gap: bool,
    /// A body has arrived since the last frame left.
    pub owes_acknowledgement: bool,
    /// The next flush sends a frame, even without a body.
    pub must_send: bool,
    pub last_sent_us: u64,
    /// The received fragments of the current body.
    fragments: Vec<u8>,
}

impl ReliableChannel {
    /// Returns the buffer to append one whole message to, which needs a frame by `due_us`.
    pub fn get_open_body(&mut self, target_bytes: usize, due_us: u64) -> &mut Vec<u8> {
        let has_unsent_messages = self.get_buffered_bytes() > self.sent_bytes;
        self.due_us = if has_unsent_messages { self.due_us.min(due_us) } else { due_us };
        if self.open_body.len() >= target_bytes {
            self.due_us = 0;
            self.close_body();
        }
        &mut self.open_body
    }

    /// Appends `message` to the body of [`Self::get_open_body`] if it has a compact form, and returns whether it has.
    pub fn push_compact(
        &mut self,
        message: &PeerMessage<&Message>,
        target_bytes: usize,
        due_us: u64,
    ) -> bool {
        self.get_open_body(target_bytes, due_us);
        self.encoder.encode_message(message, &mut self.open_body)
    }

    /// Appends the messages that waited for the sync that has ended.
    pub fn release_held_messages(&mut self, target_bytes: usize) {
        for body in self.held.finish_sync() {
            self.get_open_body(target_bytes, 0).extend_from_slice(&body);
        }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.closed_bytes + self.open_body.len()
    }

    /// Returns whether a body could be sent now.
    pub fn has_sendable_body(&self) -> bool {
        self.get_buffered_bytes() > self.sent_bytes && self.sent_bytes < WINDOW_BYTES
    }

    /// Returns the time at which the unsent messages need a frame, or `u64::MAX`.
    pub fn get_deadline_us(&self) -> u64 {
        if self.has_sendable_body() { self.due_us } else { u64::MAX }
    }

    /// Returns the next frame's position and body, which is empty if none can be sent.
    pub fn take_frame(&mut self, may_send_body: bool, now_us: u64) -> (ChannelPosition, Bytes) {
        let sequence = self.first_sequence + self.sent_count as u64;
        let mut body = Bytes::new();
        if may_send_body && self.has_sendable_body() {
            if self.sent_count == self.bodies.len() {
                self.close_body();
            }
            body = self.bodies[self.sent_count].clone();
            self.sent_count += 1;
            self.sent_bytes += body.len();
        }
        (self.owes_acknowledgement, self.must_send, self.last_sent_us) = (false, false, now_us);
        self.due_us = 0;
        let is_current = self.sent_bytes == self.get_buffered_bytes();
        (
            ChannelPosition {
                sequence,
                expected: self.expected,
                has_gap: self.has_gap,
                is_current,
            },
            body,
        )
    }

    /// Handles a frame's position, and returns whether the frame directly follows those handled so far.
    pub fn receive_frame(
        &mut self,
        position: ChannelPosition,
        has_body: bool,
        now_us: u64,
        round_trip_us: u64,
    ) -> bool {
        while self.first_sequence < position.expected {
            let Some(body) = self.bodies.pop_front() else { break };
            self.first_sequence += 1;
            self.closed_bytes -= body.len();
            self.acknowledged_bytes += body.len() as u64;
            if self.sent_count > 0 {
                self.sent_count -= 1;
                self.sent_bytes -= body.len();
            }
        }
        // Reports of the same gap keep arriving for one round trip after the retransmission.
        if position.has_gap
            && position.expected == self.first_sequence
            && now_us >= self.next_rewind_us
        {
            (self.sent_count, self.sent_bytes, self.due_us) = (0, 0, 0);
            self.next_rewind_us = now_us + round_trip_us + 50_000;
        }
        self.owes_acknowledgement |= has_body;
        if position.sequence > self.expected {
            self.has_gap = true;
            self.must_send = true;
        }
        let is_in_order = position.sequence == self.expected;
        if is_in_order && has_body {
            self.expected += 1;
            self.has_gap = false;
        }
        is_in_order
    }

    /// Takes the next received fragment, and returns the whole body after the last one.
    pub fn add_fragment(&mut self, bytes: &[u8], is_last: bool) -> Option<Vec<u8>> {
        self.fragments.extend_from_slice(bytes);
        is_last.then(|| std::mem::take(&mut self.fragments))
    }

    fn close_body(&mut self) {
        let size = self.open_body.len();
        if size > MAX_WHOLE_BODY_BYTES {
            for (index, bytes) in self.open_body.chunks(BODY_TARGET_BYTES).enumerate() {
                let (bytes, is_last) =
                    (Bytes::copy_from_slice(bytes), (index + 1) * BODY_TARGET_BYTES >= size);
                let body = encode_value(&PeerMessage::<()>::Fragment { bytes, is_last });
                self.closed_bytes += body.len();
                self.bodies.push_back(body.into());
            }
        } else {
            let compressed =
                self.uses_compression.then(|| compress_body(&self.open_body)).flatten();
            let body = Bytes::copy_from_slice(compressed.as_ref().unwrap_or(&self.open_body));
            self.closed_bytes += body.len();
            self.bodies.push_back(body);
        }
        self.encoder.finish_body();
        self.open_body.clear();
        self.open_body.shrink_to((2 * size).clamp(64 << 10, 512 << 10));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn bodies_arrive_once_and_in_order_despite_losses(losses in prop::collection::vec(any::<(bool, bool)>(), 1..100)) {
            let (mut sender, mut receiver) = (ReliableChannel::default(), ReliableChannel::default());
            let expected: Vec<u8> = (0..losses.len() as u8).collect();
            let mut actual = Vec::new();
            for step in 0..losses.len() + 4 {
                let now_us = 100_000 * step as u64;
                let (loses_frame, loses_answer) = losses.get(step).copied().unwrap_or_default();
                sender.get_open_body(BODY_TARGET_BYTES, 0).extend(expected.get(step));
                loop {
                    let (position, body) = sender.take_frame(true, now_us);
                    if !loses_frame && receiver.receive_frame(position, !body.is_empty(), now_us, 0) {
                        actual.extend_from_slice(&body);
                    }
                    if !sender.has_sendable_body() {
                        break;
                    }
                }
                let (position, _) = receiver.take_frame(true, now_us);
                if !loses_answer {
                    sender.receive_frame(position, false, now_us, 0);
                }
            }
            prop_assert_eq!(actual, expected);
            prop_assert_eq!(sender.get_buffered_bytes(), 0);
        }
    }
}

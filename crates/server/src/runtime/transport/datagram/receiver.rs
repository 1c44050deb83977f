//! The receiving end of a session. It performs no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::{Buf, Bytes};
use epochkv_node::MAX_FRAME_SIZE;

use super::erasure::Decoder;
use super::packet::{Acknowledgement, Datagram, Kind, decode_symbol};
use super::{Carrier, MAX_UNACKNOWLEDGED_BYTES};
use crate::runtime::transport::ConnectionError;
use crate::runtime::transport::framing::{Frame, FrameDecoder, FrameKind};

/// The time between acknowledgements while the stream is complete, and while it has a gap.
const ACKNOWLEDGEMENT_INTERVAL_US: u64 = 100_000;
const GAP_ACKNOWLEDGEMENT_INTERVAL_US: u64 = 15_000;
/// The most gaps in one acknowledgement.
const MAX_GAP_COUNT: usize = 48;
/// The most memory of the frames that wait for the other carrier. The node's window keeps a correct sender below it.
const MAX_WAITING_BYTES: usize = 2 * MAX_FRAME_SIZE;
/// The memory that is charged for a waiting frame or chunk beside its bytes.
const ENTRY_OVERHEAD: usize = 64;

/// Orders the chunks of the datagram stream.
#[derive(Default)]
struct Reassembler {
    offset: u64,
    /// The chunks behind a gap, by offset. They may overlap.
    chunks: BTreeMap<u64, Bytes>,
    chunk_bytes: usize,
}

impl Reassembler {
    fn insert_chunk(&mut self, offset: u64, chunk: Bytes) {
        let has_room = offset <= self.offset || self.chunk_bytes < MAX_UNACKNOWLEDGED_BYTES;
        if has_room && self.chunks.get(&offset).is_none_or(|known| known.len() < chunk.len()) {
            self.chunk_bytes += chunk.len() + ENTRY_OVERHEAD;
            let replaced = self.chunks.insert(offset, chunk);
            self.chunk_bytes -= replaced.map_or(0, |chunk| chunk.len() + ENTRY_OVERHEAD);
        }
    }

    /// Removes the next bytes of the stream, which are empty for a repeated chunk.
    fn take_bytes(&mut self) -> Option<Bytes> {
        let entry = self.chunks.first_entry().filter(|entry| *entry.key() <= self.offset)?;
        let (offset, mut chunk) = entry.remove_entry();
        self.chunk_bytes -= chunk.len() + ENTRY_OVERHEAD;
        chunk.advance(chunk.len().min((self.offset - offset) as usize));
        self.offset += chunk.len() as u64;
        Some(chunk)
    }

    fn list_gaps(&self) -> Vec<Range<u64>> {
        let mut end = self.offset;
        let chunks = self.chunks.iter().map(|(&offset, chunk)| (offset, chunk.len() as u64));
        let gaps = chunks.chain([(u64::MAX, 0)]).filter_map(|(offset, size)| {
            let gap = end..offset;
            end = end.max(offset + size);
            (!gap.is_empty()).then_some(gap)
        });
        gaps.take(MAX_GAP_COUNT).collect()
    }
}

/// Merges the frames of both carriers into the order in which they were sent.
#[derive(Default)]
pub struct DatagramReceiver {
    decoder: Decoder,
    reassembler: Reassembler,
    frame_decoder: FrameDecoder,
    /// The carrier of the next frame.
    carrier: Carrier,
    /// The received frames by carrier.
    frames: [VecDeque<Frame>; 2],
    waiting_bytes: usize,
    highest_number: u64,
    received_count: u64,
    recovered_count: u64,
    /// The time of the datagram that the next acknowledgement answers, if one is due.
    due_echo_us: Option<u32>,
    acknowledged_at_us: u64,
}

impl DatagramReceiver {
    /// Takes a frame of the TCP connection. If `is_blocked`, the payloads that it completes are dropped.
    pub fn handle_frame(&mut self, frame: Frame, is_blocked: bool) -> Result<(), ConnectionError> {
        if frame.kind != FrameKind::Chunk {
            return self.queue_frame(Carrier::Stream, frame, is_blocked);
        }
        let mut chunk = Bytes::from(frame.payload);
        let offset = chunk.try_get_u64_le().map_err(|_| ConnectionError::Chunk)?;
        // The sender starts at an offset that this end has acknowledged, or at the end of its previous chunk.
        if offset > self.reassembler.offset {
            return Err(ConnectionError::Chunk);
        }
        self.reassembler.insert_chunk(offset, chunk);
        self.decode_frames(is_blocked)
    }

    /// Takes a datagram, and returns the count of lost ones that it recovers.
    ///
    /// A replayed datagram delivers nothing: its bytes have an offset, and only the highest number is acknowledged.
    pub fn handle_datagram(
        &mut self,
        datagram: Datagram,
        now_us: u64,
    ) -> Result<u64, ConnectionError> {
        let Datagram { header, payload } = datagram;
        let (received, recovered) = match header.kind {
            Kind::Source => {
                (Some(payload.clone()), self.decoder.add_source(header.window.start, payload))
            }
            Kind::Repair => (None, self.decoder.add_repair(header.number, header.window, &payload)),
            Kind::Probe | Kind::Acknowledgement => (None, Vec::new()),
        };
        let recovered_count = recovered.len() as u64;
        self.recovered_count += recovered_count;
        for symbol in received.into_iter().chain(recovered) {
            let (offset, chunk) = decode_symbol(symbol).ok_or(ConnectionError::Chunk)?;
            self.reassembler.insert_chunk(offset, chunk);
        }
        self.decode_frames(false)?;
        let is_latest = header.number > self.highest_number;
        self.highest_number = self.highest_number.max(header.number);
        self.received_count = (self.received_count + 1).min(self.highest_number);
        let interval_us = match header.kind {
            Kind::Probe => 0,
            _ if self.reassembler.chunks.is_empty() => ACKNOWLEDGEMENT_INTERVAL_US,
            _ => GAP_ACKNOWLEDGEMENT_INTERVAL_US,
        };
        if is_latest
            && (self.due_echo_us.is_some() || now_us >= self.acknowledged_at_us + interval_us)
        {
            (self.due_echo_us, self.acknowledged_at_us) = (Some(header.time_us), now_us);
        }
        Ok(recovered_count)
    }

    fn decode_frames(&mut self, is_blocked: bool) -> Result<(), ConnectionError> {
        while let Some(bytes) = self.reassembler.take_bytes() {
            let mut input = &bytes[..];
            while let Some(frame) =
                self.frame_decoder.decode(&mut input, MAX_UNACKNOWLEDGED_BYTES)?
            {
                self.queue_frame(Carrier::Datagrams, frame, is_blocked)?;
            }
        }
        Ok(())
    }

    fn queue_frame(
        &mut self,
        carrier: Carrier,
        frame: Frame,
        is_blocked: bool,
    ) -> Result<(), ConnectionError> {
        if self.waiting_bytes > MAX_WAITING_BYTES {
            return Err(ConnectionError::Backlog { max_size: MAX_WAITING_BYTES });
        }
        if !is_blocked || frame.kind == FrameKind::Switch {
            self.waiting_bytes += frame.payload.len() + ENTRY_OVERHEAD;
            self.frames[carrier as usize].push_back(frame);
        }
        Ok(())
    }

    /// Returns the size of the received bytes that are in no delivered frame.
    pub fn get_pending_bytes(&self) -> usize {
        self.reassembler.chunk_bytes + self.frame_decoder.get_pending_bytes() + self.waiting_bytes
    }

    /// Removes the payload of the next frame.
    pub fn take_payload(&mut self) -> Option<Vec<u8>> {
        loop {
            let frame = self.frames[self.carrier as usize].pop_front()?;
            self.waiting_bytes -= frame.payload.len() + ENTRY_OVERHEAD;
            self.carrier = match (frame.kind, self.carrier) {
                (FrameKind::Switch, Carrier::Stream) => Carrier::Datagrams,
                (FrameKind::Switch, Carrier::Datagrams) => Carrier::Stream,
                _ => return Some(frame.payload),
            };
        }
    }

    /// Returns the acknowledgement that is due, if any.
    pub fn take_acknowledgement(
        &mut self,
        region: &str,
        buffer_bytes: u32,
    ) -> Option<Acknowledgement> {
        Some(Acknowledgement {
            echo_us: self.due_echo_us.take()?,
            region: region.to_owned(),
            number: self.highest_number,
            received_count: self.received_count,
            recovered_count: self.recovered_count,
            offset: self.reassembler.offset,
            gaps: self.reassembler.list_gaps(),
            buffer_bytes,
        })
    }
}

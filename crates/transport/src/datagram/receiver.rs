//! The receiving end of a session. It performs no I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Buf;
use epochkv_node::MAX_FRAME_SIZE;

use super::erasure::Decoder;
use super::packet::{Acknowledgement, Datagram, Kind, decode_symbol};
use super::{FRAME_PREFIX_SIZE, MAX_UNACKNOWLEDGED_BYTES};
use crate::ConnectionError;
use crate::framing::{Frame, FrameKind, fill_buffer};

/// The time between acknowledgements while the sequence is complete, and while it has a gap.
const ACKNOWLEDGEMENT_INTERVAL_US: u64 = 80_000;
const GAP_ACKNOWLEDGEMENT_INTERVAL_US: u64 = 15_000;
/// The most gaps in one acknowledgement.
const MAX_GAP_COUNT: usize = 48;
/// The memory that is charged for a waiting chunk beside its bytes.
const ENTRY_OVERHEAD: usize = 64;

/// Receives each payload, in order.
pub trait PayloadSink: FnMut(Vec<u8>) {}

impl<F: FnMut(Vec<u8>)> PayloadSink for F {}

/// Orders the chunks of the byte sequence, and cuts it into frames.
#[derive(Default)]
struct Reassembler {
    offset: u64,
    /// The received part of the frame at `offset`.
    prefix: Vec<u8>,
    payload: Vec<u8>,
    /// The chunks behind a gap, by offset. They may overlap.
    chunks: BTreeMap<u64, Vec<u8>>,
    chunk_bytes: usize,
}

impl Reassembler {
    fn insert_chunk(
        &mut self,
        offset: u64,
        chunk: &[u8],
        deliver: &mut impl PayloadSink,
    ) -> Result<(), ConnectionError> {
        if offset <= self.offset {
            self.append_chunk(offset, chunk, deliver)?;
            return self.append_waiting_chunks(deliver);
        }
        if self.chunk_bytes < MAX_UNACKNOWLEDGED_BYTES
            && self.chunks.get(&offset).is_none_or(|known| known.len() < chunk.len())
        {
            self.chunk_bytes += chunk.len() + ENTRY_OVERHEAD;
            let replaced = self.chunks.insert(offset, chunk.to_vec());
            self.chunk_bytes -= replaced.map_or(0, |chunk| chunk.len() + ENTRY_OVERHEAD);
        }
        Ok(())
    }

    /// Takes the whole frame at `offset`, which follows no gap.
    fn insert_frame(
        &mut self,
        offset: u64,
        payload: Vec<u8>,
        deliver: &mut impl PayloadSink,
    ) -> Result<(), ConnectionError> {
        let end = offset + (FRAME_PREFIX_SIZE + payload.len()) as u64;
        if end > self.offset {
            self.offset = end;
            self.prefix.clear();
            self.payload.clear();
            deliver(payload);
        }
        self.append_waiting_chunks(deliver)
    }

    fn append_waiting_chunks(
        &mut self,
        deliver: &mut impl PayloadSink,
    ) -> Result<(), ConnectionError> {
        while let Some(entry) =
            self.chunks.first_entry().filter(|entry| *entry.key() <= self.offset)
        {
            let (offset, chunk) = entry.remove_entry();
            self.chunk_bytes -= chunk.len() + ENTRY_OVERHEAD;
            self.append_chunk(offset, &chunk, deliver)?;
        }
        Ok(())
    }

    /// Takes the new bytes of a chunk that follows no gap.
    fn append_chunk(
        &mut self,
        offset: u64,
        chunk: &[u8],
        deliver: &mut impl PayloadSink,
    ) -> Result<(), ConnectionError> {
        let mut input = chunk.get((self.offset - offset) as usize..).unwrap_or_default();
        self.offset += input.len() as u64;
        while fill_buffer(&mut self.prefix, FRAME_PREFIX_SIZE, &mut input) {
            let size = self.prefix.as_slice().get_u32_le() as usize;
            if size > MAX_FRAME_SIZE {
                return Err(ConnectionError::Chunk);
            }
            if !fill_buffer(&mut self.payload, size, &mut input) {
                break;
            }
            self.prefix.clear();
            deliver(std::mem::take(&mut self.payload));
        }
        Ok(())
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

/// Delivers each frame once and in order, from whichever carrier has its bytes first.
#[derive(Default)]
pub struct DatagramReceiver {
    decoder: Decoder,
    reassembler: Reassembler,
    /// The offset of the next `Payload` frame of TCP.
    stream_offset: u64,
    highest_number: u64,
    probe_number: u64,
    received_count: u64,
    /// The time of the datagram that the next acknowledgement answers, if one is due.
    due_echo_us: Option<u32>,
    acknowledged_at_us: u64,
}

impl DatagramReceiver {
    /// Takes a frame of the TCP connection.
    pub fn handle_frame(
        &mut self,
        frame: Frame,
        deliver: &mut impl PayloadSink,
    ) -> Result<(), ConnectionError> {
        if frame.kind == FrameKind::Payload {
            let offset = self.stream_offset;
            self.stream_offset += (FRAME_PREFIX_SIZE + frame.payload.len()) as u64;
            return self.reassembler.insert_frame(offset, frame.payload, deliver);
        }
        let mut chunk = &frame.payload[..];
        // The sender starts at an offset that this end has acknowledged, or at the end of TCP's previous bytes.
        let offset =
            chunk.try_get_u64_le().ok().filter(|&offset| offset <= self.reassembler.offset);
        let offset = offset.ok_or(ConnectionError::Chunk)?;
        self.stream_offset = offset + chunk.len() as u64;
        self.reassembler.insert_chunk(offset, chunk, deliver)
    }

    /// Takes a datagram, and returns the count of lost ones that it recovers.
    ///
    /// A replayed datagram delivers nothing: its bytes have an offset, and only the highest number is acknowledged.
    pub fn handle_datagram(
        &mut self,
        datagram: Datagram,
        deliver: &mut impl PayloadSink,
        now_us: u64,
    ) -> Result<u64, ConnectionError> {
        let Datagram { header, payload } = datagram;
        let recovered = match header.kind {
            Kind::Source => {
                self.insert_symbol(&payload, deliver)?;
                self.decoder.add_source(header.window.start, payload)
            }
            Kind::Repair => self.decoder.add_repair(header.seed, header.window, &payload),
            Kind::Probe if !payload.is_empty() => {
                self.probe_number = self.probe_number.max(header.number);
                Vec::new()
            }
            Kind::Probe | Kind::Acknowledgement => Vec::new(),
        };
        recovered.iter().try_for_each(|symbol| self.insert_symbol(symbol, deliver))?;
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
        Ok(recovered.len() as u64)
    }

    fn insert_symbol(
        &mut self,
        symbol: &[u8],
        deliver: &mut impl PayloadSink,
    ) -> Result<(), ConnectionError> {
        let (offset, chunk) = decode_symbol(symbol).ok_or(ConnectionError::Chunk)?;
        self.reassembler.insert_chunk(offset, chunk, deliver)
    }

    /// Returns the size of the received bytes that are in no delivered frame.
    pub fn get_pending_bytes(&self) -> usize {
        self.reassembler.chunk_bytes
            + self.reassembler.prefix.len()
            + self.reassembler.payload.len()
    }

    pub fn is_acknowledgement_due(&self) -> bool {
        self.due_echo_us.is_some()
    }

    /// Returns the acknowledgement that is due, if any.
    pub fn take_acknowledgement(
        &mut self,
        region: &str,
        burst_bytes: u32,
    ) -> Option<Acknowledgement> {
        Some(Acknowledgement {
            echo_us: self.due_echo_us.take()?,
            region: region.to_owned(),
            number: self.highest_number,
            probe_number: self.probe_number,
            received_count: self.received_count,
            offset: self.reassembler.offset,
            stream_offset: self.stream_offset,
            gaps: self.reassembler.list_gaps(),
            burst_bytes,
        })
    }
}

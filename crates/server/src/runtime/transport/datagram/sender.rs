//! The sending end of a session. It performs no I/O: TCP bytes go to an `output` buffer, and datagrams to an `outbox`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BytesMut};

use super::erasure::Encoder;
use super::packet::{
    Acknowledgement, BASE_DATAGRAM_SIZE, Cipher, DATAGRAM_OVERHEAD, Datagram,
    ETHERNET_DATAGRAM_SIZE, Header, Kind, MAX_DATAGRAM_SIZE, MAX_OFFSET, Outbox,
    SYMBOL_HEADER_SIZE, SessionId, encode_symbol, expand_time_us,
};
use super::selector::CarrierSelector;
use super::{Carrier, MAX_UNACKNOWLEDGED_BYTES};
use crate::runtime::transport::counters::{DatagramEvent, PacketCounts, TransportCounters};
use crate::runtime::transport::framing::{FrameKind, encode_frame};

/// The age of the oldest unprotected datagram from which a repair datagram precedes the next one.
const REPAIR_INTERVAL_US: u64 = 10_000;
/// The age from which a repair datagram is sent alone, which protects the tail of a burst.
const TAIL_REPAIR_DELAY_US: u64 = 16_000;
/// The repair datagrams per expected loss, within the following bounds on the source datagrams per repair datagram.
const REPAIRS_PER_LOSS: f64 = 6.0;
const MIN_GROUP_LENGTH: f64 = 4.0;
const MAX_GROUP_LENGTH: f64 = 16.0;
/// The full datagrams per repair interval, on a path whose MTU allows that few.
const JUMBO_GROUP_LENGTH: usize = 5;
/// The count of repair datagrams that cover one source datagram, below and from [`LOSSY_RATE`].
const CLEAN_REPAIR_DEPTH: usize = 4;
const LOSSY_REPAIR_DEPTH: usize = 8;
const LOSSY_RATE: f64 = 0.002;

/// The time between the transmissions of a backlog.
const PACING_INTERVAL_US: u64 = 2_000;
/// Bytes are retransmitted if they are missing although a datagram that was sent this much later has arrived.
const REORDERING_WINDOW_US: u64 = 24_000;
/// The pause in sending after which a probe asks for the acknowledgement of the last bytes.
const TAIL_PROBE_DELAY_US: u64 = 50_000;
/// The time beyond the round trip for which datagrams may stay unanswered before the link falls back to TCP.
const SILENCE_TIMEOUT_US: u64 = 400_000;
/// The time beyond four round trips for which bytes may stay missing while other datagrams arrive.
const GAP_TIMEOUT_US: u64 = 1_000_000;

/// The count of path probes whose answers are recognized.
const MAX_PROBE_COUNT: usize = 4;
/// The time after the last datagram for which its acknowledgement is expected.
const MAX_ANSWER_DELAY_US: u64 = 5_000_000;

/// Sends each frame of one connection by the carrier that suits it.
pub struct DatagramSender {
    session: SessionId,
    cipher: Cipher,
    counters: Arc<TransportCounters>,
    packet_counts: PacketCounts,
    selector: CarrierSelector,
    /// The size of a full datagram, and the size that the path probably allows.
    datagram_size: usize,
    probe_size: usize,
    /// The latest probes of `probe_size`.
    probe_numbers: VecDeque<u64>,
    /// The carrier of the latest frame.
    carrier: Carrier,
    /// The datagram stream from `acknowledged_offset` on. It has been sent up to `sent_offset`.
    unacknowledged: BytesMut,
    acknowledged_offset: u64,
    sent_offset: u64,
    /// The end offset and the time of each transmission with unacknowledged bytes.
    transmissions: VecDeque<(u64, u64)>,
    /// The gaps before this offset were retransmitted by `retransmitted_at_us`.
    retransmitted_offset: u64,
    retransmitted_at_us: u64,
    encoder: Encoder,
    /// The send time of the oldest source datagram that no repair datagram covers.
    unprotected_since_us: Option<u64>,
    /// When unsent bytes last asked for the rate's quota.
    paced_at_us: u64,
    last_number: u64,
    last_send_us: u64,
    last_acknowledgement_number: u64,
    round_trip_us: u64,
    /// The time spent sending since the last acknowledgement. A pause of this process does not count.
    silence_us: u64,
}

impl DatagramSender {
    /// Creates the sender of a connection whose TCP segments hold `segment_size` bytes.
    pub fn new(
        session: SessionId,
        cipher: Cipher,
        segment_size: usize,
        counters: Arc<TransportCounters>,
    ) -> Self {
        Self {
            session,
            cipher,
            counters,
            packet_counts: PacketCounts::default(),
            selector: CarrierSelector::default(),
            datagram_size: BASE_DATAGRAM_SIZE,
            probe_size: segment_size.clamp(BASE_DATAGRAM_SIZE, MAX_DATAGRAM_SIZE),
            probe_numbers: VecDeque::new(),
            carrier: Carrier::Stream,
            unacknowledged: BytesMut::new(),
            acknowledged_offset: 0,
            sent_offset: 0,
            transmissions: VecDeque::new(),
            retransmitted_offset: 0,
            retransmitted_at_us: 0,
            encoder: Encoder::default(),
            unprotected_since_us: None,
            paced_at_us: 0,
            last_number: 0,
            last_send_us: 0,
            last_acknowledgement_number: 0,
            round_trip_us: 0,
            silence_us: 0,
        }
    }

    /// Returns whether the stream's offsets are nearly used up, so that the connection must be replaced.
    pub fn is_exhausted(&self) -> bool {
        self.sent_offset > MAX_OFFSET - 2 * MAX_UNACKNOWLEDGED_BYTES as u64
    }

    /// Returns whether the session has a deadline, or may still receive an acknowledgement.
    pub fn is_active(&self, now_us: u64) -> bool {
        self.get_next_deadline_us() < u64::MAX || now_us < self.last_send_us + MAX_ANSWER_DELAY_US
    }

    /// Returns the counts of the datagrams that the receiver has reported on since the last call.
    pub fn take_packet_counts(&mut self) -> PacketCounts {
        std::mem::take(&mut self.packet_counts)
    }

    fn get_unsent_bytes(&self) -> usize {
        self.unacknowledged.len() - (self.sent_offset - self.acknowledged_offset) as usize
    }

    /// Buffers the frame whose payload is the concatenation of `parts`.
    pub fn buffer_frame(&mut self, parts: &[&[u8]], output: &mut BytesMut, now_us: u64) {
        let size = parts.iter().map(|part| part.len()).sum();
        let mut carrier = self.selector.select_carrier(size, now_us);
        // Datagrams behind a backlog of the stream would only wait in the receiver's memory.
        if self.unacknowledged.len() + size > MAX_UNACKNOWLEDGED_BYTES
            || (self.carrier == Carrier::Stream && output.len() > BASE_DATAGRAM_SIZE)
        {
            carrier = Carrier::Stream;
        }
        self.switch_carrier(carrier, output, now_us);
        encode_frame(self.get_buffer(output), FrameKind::Payload, now_us, parts);
    }

    fn switch_carrier(&mut self, carrier: Carrier, output: &mut BytesMut, now_us: u64) {
        if carrier != self.carrier {
            encode_frame(self.get_buffer(output), FrameKind::Switch, now_us, &[]);
            self.carrier = carrier;
        }
    }

    fn get_buffer<'a>(&'a mut self, output: &'a mut BytesMut) -> &'a mut BytesMut {
        match self.carrier {
            Carrier::Stream => output,
            Carrier::Datagrams => &mut self.unacknowledged,
        }
    }

    /// Returns the time by which [`Self::flush_datagrams`] must run, or `u64::MAX`.
    pub fn get_next_deadline_us(&self) -> u64 {
        match self.unprotected_since_us {
            _ if self.get_unsent_bytes() > 0 => self.paced_at_us + PACING_INTERVAL_US,
            Some(since_us) => since_us + TAIL_REPAIR_DELAY_US,
            None if self.unacknowledged.is_empty() => u64::MAX,
            None => self.last_send_us + TAIL_PROBE_DELAY_US,
        }
    }

    /// Sends the buffered frames, and whatever else is due.
    pub fn flush_datagrams(&mut self, output: &mut BytesMut, outbox: &mut Outbox, now_us: u64) {
        if self.silence_us > self.round_trip_us + SILENCE_TIMEOUT_US {
            self.fall_back_to_stream(false, output, now_us);
        }
        if self.get_unsent_bytes() > 0 {
            let quota_bytes = self.selector.take_send_quota(self.get_unsent_bytes(), now_us);
            let end_offset = self.sent_offset + quota_bytes as u64;
            self.send_range(self.sent_offset..end_offset, outbox, now_us);
            (self.sent_offset, self.paced_at_us) = (end_offset, now_us);
            self.transmissions.push_back((end_offset, now_us));
        } else if now_us >= self.get_next_deadline_us() {
            match self.unprotected_since_us {
                Some(_) => self.send_repair(0, outbox, now_us),
                None => self.send_datagram(Kind::Probe, 0..0, &[], outbox, now_us),
            }
        }
        if self.selector.take_probe(self.last_number + 1, now_us) {
            self.send_path_probes(outbox, now_us);
        }
    }

    /// Sends one probe of each size, so that a path that drops large datagrams gets none (RFC 8899).
    fn send_path_probes(&mut self, outbox: &mut Outbox, now_us: u64) {
        for size in [BASE_DATAGRAM_SIZE, self.probe_size] {
            self.send_datagram(
                Kind::Probe,
                0..0,
                &vec![0; size - DATAGRAM_OVERHEAD],
                outbox,
                now_us,
            );
        }
        self.probe_numbers.push_front(self.last_number);
        self.probe_numbers.truncate(MAX_PROBE_COUNT);
    }

    /// A repair datagram is as large as the largest that it covers, so only a high rate gets jumbo datagrams.
    fn get_chunk_size(&self) -> usize {
        let size = self.selector.estimate_bytes(REPAIR_INTERVAL_US) / JUMBO_GROUP_LENGTH;
        size.max(ETHERNET_DATAGRAM_SIZE).min(self.datagram_size)
            - DATAGRAM_OVERHEAD
            - SYMBOL_HEADER_SIZE
    }

    fn send_range(&mut self, range: Range<u64>, outbox: &mut Outbox, now_us: u64) {
        let group_length = (1.0 / (REPAIRS_PER_LOSS * self.selector.get_loss_rate()))
            .clamp(MIN_GROUP_LENGTH, MAX_GROUP_LENGTH) as u64;
        for offset in range.clone().step_by(self.get_chunk_size()) {
            let start = (offset - self.acknowledged_offset) as usize;
            let size = self.get_chunk_size().min((range.end - offset) as usize);
            let symbol = encode_symbol(offset, &self.unacknowledged[start..start + size]);
            if self.encoder.get_unprotected_count() >= group_length
                || self
                    .unprotected_since_us
                    .is_some_and(|since_us| now_us >= since_us + REPAIR_INTERVAL_US)
            {
                // The kernel takes a run of datagrams in one call if only the last is shorter.
                self.send_repair(symbol.len(), outbox, now_us);
            }
            let index = self.encoder.add_source(symbol.clone());
            self.unprotected_since_us.get_or_insert(now_us);
            self.send_datagram(Kind::Source, index..index + 1, &symbol, outbox, now_us);
            self.counters.add_events(DatagramEvent::SourceSent, 1);
        }
    }

    fn send_repair(&mut self, min_size: usize, outbox: &mut Outbox, now_us: u64) {
        let is_lossy = self.selector.get_loss_rate() >= LOSSY_RATE;
        let depth = if is_lossy { LOSSY_REPAIR_DEPTH } else { CLEAN_REPAIR_DEPTH };
        let (window, mut symbol) = self.encoder.build_repair(self.last_number + 1, depth);
        symbol.resize(symbol.len().max(min_size), 0);
        self.send_datagram(Kind::Repair, window, &symbol, outbox, now_us);
        self.unprotected_since_us = None;
        self.counters.add_events(DatagramEvent::RepairSent, 1);
    }

    fn send_datagram(
        &mut self,
        kind: Kind,
        window: Range<u64>,
        payload: &[u8],
        outbox: &mut Outbox,
        now_us: u64,
    ) {
        if !self.unacknowledged.is_empty() {
            self.silence_us += now_us.saturating_sub(self.last_send_us).min(TAIL_PROBE_DELAY_US);
        }
        (self.last_number, self.last_send_us) = (self.last_number + 1, now_us);
        let (session, number, time_us) = (self.session, self.last_number, now_us as u32);
        self.cipher.seal_datagram(
            &Header { session, kind, number, time_us, window },
            payload,
            outbox,
        );
    }

    /// Authenticates `bytes`, and returns the datagram with its sender's region.
    pub fn open_acknowledgement(&self, bytes: &mut [u8]) -> Option<(Datagram, String)> {
        let datagram = self.cipher.open_datagram(Header::decode(bytes)?, bytes)?;
        let Acknowledgement { region, .. } = postcard::from_bytes(&datagram.payload).ok()?;
        Some((datagram, region))
    }

    /// Handles a datagram of [`Self::open_acknowledgement`]. Replayed and overtaken ones are ignored.
    pub fn handle_acknowledgement(
        &mut self,
        datagram: &Datagram,
        output: &mut BytesMut,
        outbox: &mut Outbox,
        now_us: u64,
    ) {
        let Ok(acknowledgement) = postcard::from_bytes(&datagram.payload) else { return };
        let Acknowledgement { number, echo_us, offset, ref gaps, .. } = acknowledgement;
        if datagram.header.number <= self.last_acknowledgement_number || offset > self.sent_offset {
            return;
        }
        let echo_us = expand_time_us(echo_us, now_us);
        (self.last_acknowledgement_number, self.silence_us) = (datagram.header.number, 0);
        self.round_trip_us = now_us - echo_us;
        if self.probe_numbers.contains(&number) {
            self.datagram_size = self.probe_size;
        }
        let counts =
            self.selector.record_acknowledgement(&acknowledgement, self.round_trip_us, now_us);
        self.packet_counts.sent_count += counts.sent_count;
        self.packet_counts.lost_count += counts.lost_count;
        self.counters.add_events(DatagramEvent::Lost, counts.lost_count);
        self.release_bytes(offset);
        let gap_timeout_us = 4 * self.round_trip_us + GAP_TIMEOUT_US;
        if self.selector.is_congested()
            || self.transmissions.front().is_some_and(|oldest| echo_us > oldest.1 + gap_timeout_us)
        {
            return self.fall_back_to_stream(true, output, now_us);
        }
        self.retransmit_gaps(gaps, echo_us, outbox, now_us);
    }

    fn release_bytes(&mut self, offset: u64) {
        self.unacknowledged.advance(offset.saturating_sub(self.acknowledged_offset) as usize);
        self.acknowledged_offset = self.acknowledged_offset.max(offset);
        self.transmissions.drain(..self.transmissions.partition_point(|entry| entry.0 <= offset));
        if self.unacknowledged.is_empty() {
            self.unacknowledged = BytesMut::new();
        }
    }

    /// Sends the bytes that were missing when the datagram of `echo_us` arrived, at most once per round trip.
    fn retransmit_gaps(
        &mut self,
        gaps: &[Range<u64>],
        echo_us: u64,
        outbox: &mut Outbox,
        now_us: u64,
    ) {
        let overdue_count =
            self.transmissions.partition_point(|entry| entry.1 + REORDERING_WINDOW_US <= echo_us);
        let Some(last_overdue) = overdue_count.checked_sub(1) else { return };
        let overdue_offset = self.transmissions[last_overdue].0;
        if self.retransmitted_at_us + REORDERING_WINDOW_US <= echo_us {
            self.retransmitted_offset = 0;
        }
        for gap in gaps {
            let start = gap.start.max(self.acknowledged_offset).max(self.retransmitted_offset);
            let end = gap.end.min(overdue_offset);
            let size = self.selector.take_send_quota(end.saturating_sub(start) as usize, now_us);
            if size > 0 {
                if self.retransmitted_offset == 0 {
                    self.retransmitted_at_us = now_us;
                }
                self.retransmitted_offset = start + size as u64;
                self.send_range(start..self.retransmitted_offset, outbox, now_us);
                self.counters.add_events(
                    DatagramEvent::Retransmitted,
                    size.div_ceil(self.get_chunk_size()) as u64,
                );
            }
        }
    }

    /// Hands the unacknowledged bytes to TCP, which also carries all further frames until a probe is answered.
    fn fall_back_to_stream(&mut self, needs_backoff: bool, output: &mut BytesMut, now_us: u64) {
        self.switch_carrier(Carrier::Stream, output, now_us);
        let parts = [&self.acknowledged_offset.to_le_bytes(), &self.unacknowledged[..]];
        encode_frame(output, FrameKind::Chunk, now_us, &parts);
        self.sent_offset = self.acknowledged_offset + self.unacknowledged.len() as u64;
        self.release_bytes(self.sent_offset);
        (self.unprotected_since_us, self.silence_us) = (None, 0);
        self.datagram_size = BASE_DATAGRAM_SIZE;
        self.probe_numbers.clear();
        self.selector.record_fallback(needs_backoff, now_us);
        self.counters.add_events(DatagramEvent::Fallback, 1);
    }
}

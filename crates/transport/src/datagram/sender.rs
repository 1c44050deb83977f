//! The sending end of a session. It performs no I/O: TCP bytes go to an `output` buffer, and datagrams to an `outbox`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::BytesMut;

use super::MAX_UNACKNOWLEDGED_BYTES;
use super::erasure::{CLEAN_LOSS_RATE, Encoder, Redundancy};
use super::packet::{
    Acknowledgement, BASE_DATAGRAM_SIZE, Cipher, DATAGRAM_OVERHEAD, Datagram,
    ETHERNET_DATAGRAM_SIZE, Header, Kind, MAX_DATAGRAM_SIZE, MAX_OFFSET, Outbox,
    SYMBOL_HEADER_SIZE, SessionId, encode_symbol, expand_time_us,
};
use super::path::{HEAVY_LOSS_RATE, PathState};
use super::selector::{CarrierSelector, Carriers, FallbackCause, StreamProgress};
use super::sequence::RetainedBytes;
use super::stream_loss::StreamLoss;
use crate::counters::{DatagramEvent, PacketCounts, TransportCounters};
use crate::framing::{FrameKind, encode_frame};

/// The age of the oldest unprotected datagram from which a repair datagram precedes the next one.
const REPAIR_INTERVAL_US: u64 = 10_000;
/// The age from which a repair datagram is sent alone, which protects the tail of a burst. A steady series of frames has one
/// between the two ages, whose system call takes the repair datagram too.
const TAIL_REPAIR_DELAY_US: u64 = 2 * REPAIR_INTERVAL_US;
/// What `sparse_repair` adds to both ages on a clean path.
const SPARSE_REPAIR_DELAY_US: u64 = 30_000;
/// The full datagrams per repair interval, on a path whose MTU allows that few.
const JUMBO_GROUP_LENGTH: usize = 5;

/// The time between the transmissions of a backlog.
const PACING_INTERVAL_US: u64 = 2_000;
/// Bytes are late if they are missing although a datagram that was sent this much later has arrived.
const REORDERING_WINDOW_US: u64 = 24_000;
/// The pause in sending after which a probe asks for the acknowledgement of the last bytes.
const TAIL_PROBE_DELAY_US: u64 = 50_000;
/// The time beyond the round trip after which unacknowledged bytes are also sent by TCP. The receiver's frames pause for
/// that round trip and this time, which is well below the failure timeout.
const OVERDUE_DELAY_US: u64 = 150_000;
/// The time beyond the round trip for which datagrams may stay unanswered before the link uses only TCP.
const SILENCE_TIMEOUT_US: u64 = 400_000;
/// The same while TCP has heavy loss. Such a path also drops a run of probes or of their answers by chance.
const LOSSY_SILENCE_TIMEOUT_US: u64 = 2_000_000;
/// TCP gets no copies while it is this far behind datagrams that have no backlog.
const MAX_STREAM_LAG_US: u64 = 1_000_000;
/// TCP that is this far behind at a fallback is in its exponential backoff, so a new connection is faster.
const ABANDONED_STREAM_LAG_US: u64 = 3_000_000;
/// The most bytes in one frame of TCP, which the receiver can use only when it is complete.
const MAX_STREAM_CHUNK_SIZE: usize = 64 << 10;
/// The size of [`DatagramSender::stream_tail`]: the heartbeats of several seconds.
const MAX_STREAM_TAIL_BYTES: u64 = 4 << 10;
/// That size while TCP has persistent loss, and may need minutes for its backlog: the node's window.
const MAX_LOSSY_STREAM_TAIL_BYTES: u64 = 16 << 20;
/// The most copies of a backlog that wait for the TCP socket.
const MAX_STREAM_OUTPUT_BYTES: usize = 1 << 20;

/// More gaps than this, with overdue bytes and a queue, show congestion.
const MAX_RANDOM_GAP_COUNT: usize = 3;

/// The least loss rate that the redundancy assumes while there are many gaps. With less, each round trip would repair
/// only a part of them.
const ASSUMED_LOSS_RATE: f64 = 0.3;

/// The count of path probes whose answers are recognized.
const MAX_PROBE_COUNT: usize = 4;
/// The time after the last datagram for which its acknowledgement is expected.
const MAX_ANSWER_DELAY_US: u64 = 5_000_000;

/// The end of the bytes that a carrier had taken at one time.
#[derive(Clone, Copy)]
struct Transmission {
    offset: u64,
    time_us: u64,
}

/// Sends the frames of one connection by the carriers that suit them.
pub struct DatagramSender {
    session: SessionId,
    cipher: Cipher,
    counters: Arc<TransportCounters>,
    packet_counts: PacketCounts,
    selector: CarrierSelector,
    path: PathState,
    /// The size of a full datagram, and the size that the path probably allows.
    datagram_size: usize,
    probe_size: usize,
    /// The latest probes of `probe_size`.
    probe_numbers: VecDeque<u64>,
    /// The unacknowledged bytes. TCP has all earlier bytes that the receiver lacks.
    retained: RetainedBytes,
    /// The latest bytes that only TCP has taken. A lost segment among them would hold up all later datagrams.
    stream_tail: RetainedBytes,
    /// The datagrams have carried the bytes up to `sent_offset`, and are no longer in flight up to `echoed_offset`.
    sent_offset: u64,
    echoed_offset: u64,
    /// The transmissions of unacknowledged bytes as datagrams.
    transmissions: VecDeque<Transmission>,
    /// The gaps before its offset have been retransmitted.
    retransmission: Transmission,
    /// Whether the missing share of the late bytes was below that of heavy loss, at the last acknowledgement.
    has_few_gaps: bool,
    /// Whether it was above, in several gaps. That shows heavy loss before a sample of the loss rate does.
    has_many_gaps: bool,
    /// The end of the bytes that TCP has taken.
    stream_offset: u64,
    /// A transmission by TCP whose arrival is awaited, and by how much it is known to be late.
    stream_marker: Option<Transmission>,
    stream_lag_us: u64,
    /// Since when the datagrams wait at the receiver for bytes that only lossy TCP has.
    blocked_since_us: Option<u64>,
    encoder: Encoder,
    allows_sparse_repair: bool,
    /// The send time of the oldest source datagram that no repair datagram covers.
    unprotected_since_us: Option<u64>,
    /// When unsent bytes last asked for the rate's quota.
    paced_at_us: u64,
    last_number: u64,
    last_send_us: u64,
    last_acknowledgement_number: u64,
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
            path: PathState::default(),
            datagram_size: BASE_DATAGRAM_SIZE,
            probe_size: segment_size.clamp(BASE_DATAGRAM_SIZE, MAX_DATAGRAM_SIZE),
            probe_numbers: VecDeque::new(),
            retained: RetainedBytes::default(),
            stream_tail: RetainedBytes::default(),
            sent_offset: 0,
            echoed_offset: 0,
            transmissions: VecDeque::new(),
            retransmission: Transmission { offset: 0, time_us: 0 },
            has_few_gaps: false,
            has_many_gaps: false,
            stream_offset: 0,
            stream_marker: None,
            stream_lag_us: 0,
            blocked_since_us: None,
            encoder: Encoder::default(),
            allows_sparse_repair: false,
            unprotected_since_us: None,
            paced_at_us: 0,
            last_number: 0,
            last_send_us: 0,
            last_acknowledgement_number: 0,
            silence_us: 0,
        }
    }

    /// Returns whether the connection must be replaced: its offsets are nearly used up, or it depends on stalled TCP.
    pub fn needs_new_connection(&self, now_us: u64) -> bool {
        let max_wait_us = self.path.get_round_trip_us() + MAX_STREAM_LAG_US;
        self.sent_offset > MAX_OFFSET / 2
            || self.blocked_since_us.is_some_and(|since_us| now_us > since_us + max_wait_us)
            || (!self.uses_datagrams() && self.stream_lag_us > ABANDONED_STREAM_LAG_US)
    }

    pub fn uses_datagrams(&self) -> bool {
        self.selector.get_carriers() != Carriers::Stream
    }

    pub fn has_datagram_queue(&self) -> bool {
        self.uses_datagrams() && self.path.has_repeated_queue()
    }

    /// Returns why the link has given up datagrams, until they have proved themselves again.
    pub fn get_fallback_cause(&self) -> Option<FallbackCause> {
        self.selector.get_fallback_cause()
    }

    /// Returns whether the session has a deadline, or may still receive an acknowledgement.
    pub fn is_active(&self, now_us: u64) -> bool {
        self.get_next_deadline_us() < u64::MAX || now_us < self.last_send_us + MAX_ANSWER_DELAY_US
    }

    /// Returns the counts of the datagrams that the receiver has reported on since the last call.
    pub fn take_packet_counts(&mut self) -> PacketCounts {
        std::mem::take(&mut self.packet_counts)
    }

    pub fn set_stream_loss(&mut self, loss: StreamLoss) {
        self.selector.set_stream_loss(loss);
    }

    /// Sets whether a path without recent loss gets fewer repair datagrams.
    pub fn set_sparse_repair(&mut self, is_allowed: bool) {
        self.allows_sparse_repair = is_allowed;
    }

    fn has_sparse_repair(&self) -> bool {
        self.allows_sparse_repair
            && self.path.get_loss_rate() < CLEAN_LOSS_RATE
            && !self.has_many_gaps
    }

    /// Returns the time from which the age of the oldest unprotected datagram counts.
    fn find_repair_start_us(&self) -> Option<u64> {
        let delay_us = if self.has_sparse_repair() { SPARSE_REPAIR_DELAY_US } else { 0 };
        self.unprotected_since_us.map(|since_us| since_us + delay_us)
    }

    /// Sets whether only persistent loss is a reason for datagrams.
    pub fn set_stream_preference(&mut self, prefers_stream: bool) {
        self.selector.set_stream_preference(prefers_stream);
    }

    fn get_unsent_bytes(&self) -> u64 {
        self.retained.get_range().end - self.sent_offset
    }

    /// Counts a frame of `size` bytes that TCP has taken, while the link uses no datagrams.
    pub fn skip_frame(&mut self, size: usize) {
        self.retained.skip_frame(size);
        let end = self.retained.get_range().end;
        (self.sent_offset, self.echoed_offset, self.stream_offset) = (end, end, end);
    }

    /// Buffers the frame whose payload is the concatenation of `parts`.
    pub fn buffer_frame(&mut self, parts: &[&[u8]], output: &mut BytesMut, now_us: u64) {
        let size: usize = parts.iter().map(|part| part.len()).sum();
        self.selector.record_frame(size as u64, self.get_unsent_bytes(), &self.path, now_us);
        // Datagrams behind a backlog of TCP would only wait in the receiver's memory, unless they repeat it.
        let has_stream_backlog = !self.selector.has_persistent_loss(now_us)
            && self.retained.get_size() == 0
            && self.stream_offset == self.sent_offset
            && output.len() > MAX_STREAM_CHUNK_SIZE;
        if has_stream_backlog || self.retained.get_size() + size > MAX_UNACKNOWLEDGED_BYTES {
            self.selector.select_stream();
        }
        if self.uses_datagrams() {
            self.repeat_stream_tail(now_us);
            return self.retained.append_frame(parts, size);
        }
        self.stop_datagrams(output, now_us);
        encode_frame(output, FrameKind::Payload, now_us, parts);
        self.extend_stream_tail(parts, size, now_us);
        self.skip_frame(size);
    }

    /// Keeps a copy of the frame that [`Self::skip_frame`] counts next, unless it is large.
    fn extend_stream_tail(&mut self, parts: &[&[u8]], size: usize, now_us: u64) {
        let max_bytes = match self.selector.has_persistent_loss(now_us) {
            true => MAX_LOSSY_STREAM_TAIL_BYTES,
            false => MAX_STREAM_TAIL_BYTES,
        };
        let tail = &mut self.stream_tail;
        if size as u64 > max_bytes {
            return *tail = RetainedBytes::default();
        }
        if tail.get_range().end != self.stream_offset {
            *tail = RetainedBytes::from_offset(self.stream_offset);
        }
        tail.append_frame(parts, size);
        tail.release_bytes(tail.get_range().end.saturating_sub(max_bytes));
    }

    /// Makes the first datagrams after a time on lossy TCP begin with the bytes that TCP may not have delivered.
    fn repeat_stream_tail(&mut self, now_us: u64) {
        let tail = std::mem::take(&mut self.stream_tail);
        let Range { start, end } = tail.get_range();
        if self.retained.get_range() == (end..end) && self.selector.is_stream_lossy(now_us) {
            (self.sent_offset, self.echoed_offset, self.retained) = (start, start, tail);
        }
    }

    /// Returns the time by which [`Self::flush_carriers`] must run, or `u64::MAX`.
    pub fn get_next_deadline_us(&self) -> u64 {
        if self.get_unsent_bytes() > 0 {
            self.paced_at_us + PACING_INTERVAL_US
        } else {
            self.get_tail_deadline_us()
        }
    }

    fn get_tail_deadline_us(&self) -> u64 {
        match self.find_repair_start_us() {
            Some(since_us) => since_us + TAIL_REPAIR_DELAY_US,
            None if self.retained.get_size() == 0 => u64::MAX,
            None => self.last_send_us + TAIL_PROBE_DELAY_US,
        }
    }

    /// Sends the buffered frames, and whatever else is due.
    pub fn flush_carriers(&mut self, output: &mut BytesMut, outbox: &mut Outbox, now_us: u64) {
        let timeout_us = match self.selector.is_stream_lossy(now_us) {
            true => LOSSY_SILENCE_TIMEOUT_US,
            false => SILENCE_TIMEOUT_US,
        };
        if self.silence_us > self.path.get_round_trip_us() + timeout_us {
            self.fall_back_to_stream(FallbackCause::Silence, output, now_us);
        } else if self.has_overdue_bytes(now_us) {
            self.selector.start_trial(&self.path, now_us);
            self.reset_datagram_size();
        }
        if self.get_unsent_bytes() > 0 {
            self.paced_at_us = now_us;
            let size = self.take_send_quota(self.get_unsent_bytes(), now_us);
            if size > 0 {
                self.send_range(self.sent_offset..self.sent_offset + size, outbox, now_us);
                self.sent_offset += size;
                self.transmissions
                    .push_back(Transmission { offset: self.sent_offset, time_us: now_us });
            }
        }
        if now_us >= self.get_tail_deadline_us() {
            match self.unprotected_since_us {
                Some(_) => self.send_repair(0, outbox, now_us),
                None => self.send_probe(0, outbox, now_us),
            }
        }
        if self.selector.get_carriers() == Carriers::Both
            && (self.stream_lag_us < MAX_STREAM_LAG_US || self.get_unsent_bytes() > 0)
        {
            // The frames of a backlog are copied over several cycles, each of which runs this for their pacing.
            let max_size = if self.get_unsent_bytes() > 0 {
                MAX_STREAM_OUTPUT_BYTES.saturating_sub(output.len())
            } else {
                MAX_UNACKNOWLEDGED_BYTES
            };
            self.copy_to_stream(max_size, output, now_us);
        }
        if self.selector.take_probe(self.last_number + 1, now_us) {
            self.send_path_probes(outbox, now_us);
        }
    }

    /// Sends one probe of each size, so that a path that drops large datagrams gets none (RFC 8899).
    fn send_path_probes(&mut self, outbox: &mut Outbox, now_us: u64) {
        for size in [BASE_DATAGRAM_SIZE, self.probe_size] {
            self.send_probe(size - DATAGRAM_OVERHEAD, outbox, now_us);
        }
        self.probe_numbers.push_front(self.last_number);
        self.probe_numbers.truncate(MAX_PROBE_COUNT);
    }

    /// The path may have begun to drop large datagrams.
    fn reset_datagram_size(&mut self) {
        self.datagram_size = BASE_DATAGRAM_SIZE;
        self.probe_numbers.clear();
    }

    /// A few gaps get a further round trip, since their retransmission is faster than TCP's copy and far smaller.
    fn has_overdue_bytes(&self, now_us: u64) -> bool {
        let round_trip_count =
            1 + u64::from(self.has_few_gaps && self.silence_us < OVERDUE_DELAY_US);
        let timeout_us = round_trip_count * self.path.get_round_trip_us() + OVERDUE_DELAY_US;
        self.transmissions.front().is_some_and(|oldest| now_us > oldest.time_us + timeout_us)
    }

    fn take_send_quota(&mut self, size: u64, now_us: u64) -> u64 {
        self.path.take_send_quota(size, self.sent_offset - self.echoed_offset, now_us)
    }

    /// Gives TCP at most `max_size` of the unacknowledged bytes that it lacks.
    fn copy_to_stream(&mut self, max_size: usize, output: &mut BytesMut, now_us: u64) {
        let Range { start, end } = self.retained.get_range();
        if self.stream_offset == end || max_size == 0 {
            return;
        }
        // Even without bytes, a chunk tells the receiver the offset of TCP's next frame.
        let start = start.max(self.stream_offset);
        let end = end.min(start.saturating_add(max_size as u64));
        for offset in (start..end.max(start + 1)).step_by(MAX_STREAM_CHUNK_SIZE) {
            let [head, tail] =
                self.retained.get_slices(offset..end.min(offset + MAX_STREAM_CHUNK_SIZE as u64));
            encode_frame(output, FrameKind::Chunk, now_us, &[&offset.to_le_bytes(), head, tail]);
        }
        self.stream_offset = end;
        self.stream_marker.get_or_insert(Transmission { offset: end, time_us: now_us });
    }

    /// A repair datagram is as large as the largest that it covers, so only a high rate gets jumbo datagrams.
    fn get_chunk_size(&self) -> usize {
        let size = self.selector.estimate_bytes(REPAIR_INTERVAL_US) / JUMBO_GROUP_LENGTH;
        size.max(ETHERNET_DATAGRAM_SIZE).min(self.datagram_size)
            - DATAGRAM_OVERHEAD
            - SYMBOL_HEADER_SIZE
    }

    fn send_range(&mut self, range: Range<u64>, outbox: &mut Outbox, now_us: u64) {
        let min_loss_rate = if self.has_many_gaps { ASSUMED_LOSS_RATE } else { 0.0 };
        let loss_rate = self.path.get_loss_rate().max(min_loss_rate);
        self.encoder.set_redundancy(match self.has_sparse_repair() {
            true => Redundancy::SPARSE,
            false => Redundancy::select(loss_rate),
        });
        let chunk_size = self.get_chunk_size();
        for offset in range.clone().step_by(chunk_size) {
            let end = range.end.min(offset + chunk_size as u64);
            if self.encoder.needs_repair()
                || self
                    .find_repair_start_us()
                    .is_some_and(|since_us| now_us >= since_us + REPAIR_INTERVAL_US)
            {
                // The kernel takes a run of datagrams in one call if only the last is shorter.
                self.send_repair(SYMBOL_HEADER_SIZE + (end - offset) as usize, outbox, now_us);
            }
            let index = self.encoder.get_next_index();
            let header = self.create_header(Kind::Source, index..index + 1, now_us);
            self.cipher.seal_datagram(&header, outbox, |bytes| {
                let start = bytes.len();
                encode_symbol(offset, self.retained.get_slices(offset..end), bytes);
                self.encoder.add_source(&bytes[start..]);
            });
            self.unprotected_since_us.get_or_insert(now_us);
        }
        self.counters.add_events(
            DatagramEvent::SourceSent,
            (range.end - range.start).div_ceil(chunk_size as u64),
        );
    }

    fn send_repair(&mut self, min_size: usize, outbox: &mut Outbox, now_us: u64) {
        let (seed, window) = self.encoder.describe_repair();
        let header = Header { seed, ..self.create_header(Kind::Repair, window, now_us) };
        self.cipher.seal_datagram(&header, outbox, |bytes| {
            let min_length = bytes.len() + min_size;
            self.encoder.take_repair(bytes);
            bytes.resize(bytes.len().max(min_length), 0);
        });
        self.unprotected_since_us = None;
        self.counters.add_events(DatagramEvent::RepairSent, 1);
    }

    fn send_probe(&mut self, payload_size: usize, outbox: &mut Outbox, now_us: u64) {
        let header = self.create_header(Kind::Probe, 0..0, now_us);
        self.cipher
            .seal_datagram(&header, outbox, |bytes| bytes.resize(bytes.len() + payload_size, 0));
    }

    /// Returns the header of the next datagram, and counts that as sent.
    fn create_header(&mut self, kind: Kind, window: Range<u64>, now_us: u64) -> Header {
        if self.retained.get_size() > 0 {
            self.silence_us += now_us.saturating_sub(self.last_send_us).min(TAIL_PROBE_DELAY_US);
        }
        (self.last_number, self.last_send_us) = (self.last_number + 1, now_us);
        let (session, number, time_us) = (self.session, self.last_number, now_us as u32);
        Header { session, kind, number, time_us, window, seed: 0 }
    }

    /// Authenticates `bytes`, and returns the datagram with its sender's region.
    pub fn open_acknowledgement(&mut self, bytes: &mut [u8]) -> Option<(Datagram, String)> {
        let datagram =
            self.cipher.open_datagram(Header::decode(bytes)?, bytes, &mut BytesMut::new())?;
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
        let Acknowledgement { number, echo_us, offset, stream_offset, ref gaps, .. } =
            acknowledgement;
        if datagram.header.number <= self.last_acknowledgement_number
            || offset > self.retained.get_range().end
        {
            return;
        }
        let echo_us = expand_time_us(echo_us, now_us);
        (self.last_acknowledgement_number, self.silence_us) = (datagram.header.number, 0);
        if self.probe_numbers.contains(&acknowledgement.probe_number) {
            self.datagram_size = self.probe_size;
        }
        if !self.uses_datagrams() {
            self.path.reset_losses();
        }
        let sample = self.path.record_acknowledgement(&acknowledgement, now_us - echo_us, now_us);
        self.selector.record_answer(number, &self.path, now_us);
        if let Some(counts) = sample.map(|sample| sample.counts) {
            self.packet_counts.sent_count += counts.sent_count;
            self.packet_counts.lost_count += counts.lost_count;
            self.counters.add_events(DatagramEvent::Lost, counts.lost_count);
        }
        if !self.uses_datagrams() {
            return self.stream_tail.release_bytes(offset.min(self.stream_tail.get_range().end));
        }
        let is_blocked =
            offset < self.retained.get_range().start && self.selector.has_persistent_loss(now_us);
        self.blocked_since_us = is_blocked.then(|| self.blocked_since_us.unwrap_or(now_us));
        self.echoed_offset = self.echoed_offset.max(self.find_sent_offset(echo_us));
        self.release_bytes(offset);
        if sample.is_some_and(|sample| !sample.has_heavy_loss)
            && self.datagram_size < self.probe_size
            && self.probe_numbers.len() < MAX_PROBE_COUNT
        {
            self.send_path_probes(outbox, now_us);
        }
        self.stream_marker.take_if(|marker| marker.offset <= stream_offset);
        self.stream_lag_us =
            self.stream_marker.map_or(0, |marker| echo_us.saturating_sub(marker.time_us));
        let is_late = self.stream_lag_us > REORDERING_WINDOW_US;
        let stream = StreamProgress { is_late, is_leading: stream_offset == offset };
        // A sudden bottleneck must not wait for two samples, since TCP's copies would add to it.
        let is_congested = gaps.len() > MAX_RANDOM_GAP_COUNT
            && self.path.has_repeated_queue()
            && self.has_overdue_bytes(now_us);
        let cause = self.selector.assess_carriers(sample, stream, &self.path, now_us);
        let cause = cause.or(is_congested.then_some(FallbackCause::Congestion));
        match cause.filter(|_| self.selector.may_fall_back(&self.path, now_us)) {
            Some(cause) => self.fall_back_to_stream(cause, output, now_us),
            None if self.uses_datagrams() => self.retransmit_gaps(gaps, echo_us, outbox, now_us),
            None => {
                self.stream_lag_us = 0;
                self.stop_datagrams(output, now_us);
            }
        }
    }

    /// Returns the end of the unacknowledged bytes that datagrams had carried by `time_us`, or 0.
    fn find_sent_offset(&self, time_us: u64) -> u64 {
        let count = self.transmissions.partition_point(|entry| entry.time_us <= time_us);
        count.checked_sub(1).map_or(0, |index| self.transmissions[index].offset)
    }

    fn release_bytes(&mut self, offset: u64) {
        self.retained.release_bytes(offset);
        self.sent_offset = self.sent_offset.max(offset);
        self.echoed_offset = self.echoed_offset.max(offset);
        self.transmissions
            .drain(..self.transmissions.partition_point(|entry| entry.offset <= offset));
    }

    /// Sends the bytes that were missing when the datagram of `echo_us` arrived, at most once per round trip.
    fn retransmit_gaps(
        &mut self,
        gaps: &[Range<u64>],
        echo_us: u64,
        outbox: &mut Outbox,
        now_us: u64,
    ) {
        let late_offset = self.find_sent_offset(echo_us.saturating_sub(REORDERING_WINDOW_US));
        let missing_bytes: u64 =
            gaps.iter().map(|gap| gap.end.min(late_offset).saturating_sub(gap.start)).sum();
        let late_bytes = late_offset.saturating_sub(self.retained.get_range().start);
        self.has_few_gaps = (missing_bytes as f64) < HEAVY_LOSS_RATE * late_bytes as f64;
        let late_gap_count = gaps.iter().filter(|gap| gap.start < late_offset).count();
        self.has_many_gaps = !self.has_few_gaps && late_gap_count > MAX_RANDOM_GAP_COUNT;
        if self.retransmission.time_us + REORDERING_WINDOW_US <= echo_us {
            self.retransmission.offset = 0;
        }
        for gap in gaps {
            let start =
                gap.start.max(self.retained.get_range().start).max(self.retransmission.offset);
            let size = self.path.take_send_quota(
                gap.end.min(late_offset).saturating_sub(start),
                0,
                now_us,
            );
            if size > 0 {
                if self.retransmission.offset == 0 {
                    self.retransmission.time_us = now_us;
                }
                self.retransmission.offset = start + size;
                self.send_range(start..start + size, outbox, now_us);
                let count = size.div_ceil(self.get_chunk_size() as u64);
                self.counters.add_events(DatagramEvent::Retransmitted, count);
            }
        }
    }

    /// Leaves the unacknowledged bytes to TCP.
    fn stop_datagrams(&mut self, output: &mut BytesMut, now_us: u64) {
        self.copy_to_stream(usize::MAX, output, now_us);
        if self.retained.get_size() > 0 && self.selector.has_persistent_loss(now_us) {
            let remainder = RetainedBytes::from_offset(self.stream_offset);
            self.stream_tail = std::mem::replace(&mut self.retained, remainder);
        }
        self.release_bytes(self.stream_offset);
        (self.unprotected_since_us, self.stream_marker, self.silence_us) = (None, None, 0);
        self.blocked_since_us = None;
    }

    /// Uses only TCP until a probe is answered, after a backoff.
    fn fall_back_to_stream(&mut self, cause: FallbackCause, output: &mut BytesMut, now_us: u64) {
        self.selector.record_fallback(cause, now_us);
        self.stop_datagrams(output, now_us);
        self.reset_datagram_size();
        self.counters.add_events(DatagramEvent::Fallback, 1);
    }
}

//! A sender and a receiver on a simulated path, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::BytesMut;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::packet::{DATAGRAMS_PER_KEY, Header, Kind};
use super::receiver::DatagramReceiver;
use super::*;
use crate::counters::{DatagramEvent, PacketCounts, TransportCounters};
use crate::framing::FrameDecoder;

const DELAY_US: u64 = 140_000;
const STEP_US: u64 = 1_000;
const CYCLE_US: u64 = 3_000;
const SECOND_US: u64 = 1_000_000;
const KEY_MATERIAL: Option<[u8; KEY_MATERIAL_SIZE]> = {
    let mut material = [1; KEY_MATERIAL_SIZE];
    material[0] = 2;
    Some(material)
};

/// What happens to each datagram, in both directions. TCP only has `stream_stall_rate`.
#[derive(Clone, Copy, Default)]
struct PathFaults {
    loss_rate: f64,
    duplication_rate: f64,
    jitter_us: u64,
    /// The share of TCP's transmissions that stall it for a second.
    stream_stall_rate: f64,
    /// A policer passes this many datagrams in each 100 ms.
    max_datagram_count: Option<u32>,
}

struct Simulation {
    now_us: u64,
    random: StdRng,
    faults: PathFaults,
    /// The path drops larger datagrams.
    max_datagram_size: usize,
    counters: Arc<TransportCounters>,
    sender: DatagramSender,
    receiver: DatagramReceiver,
    cipher: Cipher,
    frame_decoder: FrameDecoder,
    output: BytesMut,
    outbox: Outbox,
    stream: VecDeque<(u64, BytesMut)>,
    datagrams: BTreeMap<(u64, u64), Vec<u8>>,
    acknowledgement_count: u64,
    /// The policer's period, and its count of datagrams.
    policed: (u64, u32),
    /// TCP sends at most its window per round trip, and the window grows with the bytes that it has delivered.
    stream_window_bytes: Option<usize>,
    stream_free_us: u64,
    /// TCP's transmissions in the current second, and the stalled ones among them.
    stream_counts: PacketCounts,
    stream_loss: StreamLoss,
    payloads: Vec<Vec<u8>>,
    /// The undelivered frames, with their send times.
    expected: VecDeque<(u64, Vec<u8>)>,
    /// The time beyond the path's delay that each delivered frame took.
    extra_delays_us: Vec<u64>,
    frame_bytes: usize,
    stream_bytes: usize,
    datagram_bytes: usize,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        Self::with_segment_size(seed, ETHERNET_DATAGRAM_SIZE)
    }

    fn with_segment_size(seed: u64, segment_size: usize) -> Self {
        let counters = Arc::<TransportCounters>::default();
        Self {
            now_us: SECOND_US,
            random: StdRng::seed_from_u64(seed),
            faults: PathFaults::default(),
            max_datagram_size: usize::MAX,
            sender: DatagramSender::new(
                7,
                Cipher::new(KEY_MATERIAL),
                segment_size,
                counters.clone(),
            ),
            counters,
            receiver: DatagramReceiver::default(),
            cipher: Cipher::new(KEY_MATERIAL),
            frame_decoder: FrameDecoder::default(),
            output: BytesMut::new(),
            outbox: Outbox::default(),
            stream: VecDeque::new(),
            datagrams: BTreeMap::new(),
            acknowledgement_count: 0,
            policed: (0, 0),
            stream_window_bytes: None,
            stream_free_us: 0,
            stream_counts: PacketCounts::default(),
            stream_loss: StreamLoss::default(),
            payloads: Vec::new(),
            expected: VecDeque::new(),
            extra_delays_us: Vec::new(),
            frame_bytes: 0,
            stream_bytes: 0,
            datagram_bytes: 0,
        }
    }

    /// Returns a link that has moved to datagrams, with its statistics reset.
    fn start_busy(seed: u64) -> Self {
        let mut simulation = Self::new(seed);
        simulation.send_frames(1_000, 2 * SECOND_US);
        simulation.deliver_all();
        simulation.extra_delays_us.clear();
        (simulation.frame_bytes, simulation.stream_bytes, simulation.datagram_bytes) = (0, 0, 0);
        simulation
    }

    fn send_frame(&mut self, size: usize) {
        let mut payload = vec![0; size];
        self.random.fill(&mut payload[..]);
        self.sender.buffer_frame(&[&payload], &mut self.output, self.now_us);
        self.sender.flush_carriers(&mut self.output, &mut self.outbox, self.now_us);
        self.frame_bytes += size;
        self.expected.push_back((self.now_us, payload));
    }

    /// Sends one frame of about `mean_size` bytes per cycle.
    fn send_frames(&mut self, mean_size: usize, duration_us: u64) {
        for _ in 0..duration_us / CYCLE_US {
            let size = self.random.random_range(mean_size / 2..mean_size * 3 / 2);
            self.send_frame(size);
            self.advance_time(CYCLE_US);
        }
    }

    fn deliver_all(&mut self) {
        let deadline_us = self.now_us + 10 * SECOND_US;
        while !self.expected.is_empty() {
            assert!(self.now_us < deadline_us, "{} frames are undelivered", self.expected.len());
            self.advance_time(STEP_US);
        }
    }

    fn advance_time(&mut self, duration_us: u64) {
        for _ in 0..duration_us / STEP_US {
            self.transmit_buffers();
            self.now_us += STEP_US;
            self.receive_packets();
            if self.now_us.is_multiple_of(SECOND_US) {
                let counts = std::mem::take(&mut self.stream_counts);
                self.stream_loss.record_sample(
                    counts,
                    self.sender.has_datagram_queue(),
                    self.now_us,
                );
                self.sender.set_stream_loss(self.stream_loss);
            }
            for actual in self.payloads.drain(..) {
                let (sent_at_us, expected) =
                    self.expected.pop_front().expect("a frame is expected");
                assert!(actual == expected, "the frame of time {sent_at_us} differs");
                self.extra_delays_us.push(self.now_us - sent_at_us - DELAY_US);
            }
            if self.now_us >= self.sender.get_next_deadline_us() {
                self.sender.flush_carriers(&mut self.output, &mut self.outbox, self.now_us);
            }
        }
    }

    fn transmit_buffers(&mut self) {
        self.stream_bytes += self.output.len();
        if !self.output.is_empty() {
            let is_stalled = self.random.random_bool(self.faults.stream_stall_rate);
            self.stream_counts += PacketCounts { sent_count: 1, lost_count: is_stalled.into() };
            self.stream_free_us =
                self.stream_free_us.max(self.now_us + u64::from(is_stalled) * SECOND_US);
        }
        while !self.output.is_empty() {
            let segment = self.output.split_to(self.output.len().min(16 << 10));
            self.stream.push_back((self.stream_free_us + DELAY_US, segment.clone()));
            if let Some(window_bytes) = &mut self.stream_window_bytes {
                self.stream_free_us += 2 * DELAY_US * segment.len() as u64 / *window_bytes as u64;
                *window_bytes += segment.len();
            }
        }
        let Outbox { mut bytes, sizes } = std::mem::take(&mut self.outbox);
        for size in sizes {
            let datagram: Vec<_> = bytes.drain(..size).collect();
            self.datagram_bytes += size;
            if Header::decode(&datagram).unwrap().kind != Kind::Acknowledgement {
                let period = self.now_us / 100_000;
                self.policed =
                    (period, if self.policed.0 == period { self.policed.1 + 1 } else { 1 });
                if self.faults.max_datagram_count.is_some_and(|count| self.policed.1 > count) {
                    continue;
                }
            }
            for _ in 0..=u8::from(self.random.random_bool(self.faults.duplication_rate)) {
                if !self.random.random_bool(self.faults.loss_rate) && size <= self.max_datagram_size
                {
                    let delay_us = DELAY_US + self.random.random_range(0..=self.faults.jitter_us);
                    // The running total keeps the datagrams of one time in order.
                    self.datagrams.insert(
                        (self.now_us + delay_us, self.datagram_bytes as u64),
                        datagram.clone(),
                    );
                }
            }
        }
    }

    fn receive_packets(&mut self) {
        let mut deliver = |payload| self.payloads.push(payload);
        while let Some((_, bytes)) = self.stream.pop_front_if(|entry| entry.0 <= self.now_us) {
            let mut input = &bytes[..];
            while let Some(frame) = self.frame_decoder.decode(&mut input, usize::MAX).unwrap() {
                self.receiver.handle_frame(frame, &mut deliver).unwrap();
            }
        }
        while let Some(entry) =
            self.datagrams.first_entry().filter(|entry| entry.key().0 <= self.now_us)
        {
            let mut bytes = entry.remove();
            let header = Header::decode(&bytes).unwrap();
            let datagram =
                self.cipher.open_datagram(header, &mut bytes, &mut BytesMut::new()).unwrap();
            if datagram.is_acknowledgement() {
                self.sender.handle_acknowledgement(
                    &datagram,
                    &mut self.output,
                    &mut self.outbox,
                    self.now_us,
                );
                continue;
            }
            self.receiver.handle_datagram(datagram, &mut deliver, self.now_us).unwrap();
            if let Some(acknowledgement) = self.receiver.take_acknowledgement("region", 1 << 20) {
                self.acknowledgement_count += 1;
                let header = create_header(Kind::Acknowledgement, self.acknowledgement_count);
                let payload = postcard::to_stdvec(&acknowledgement).unwrap();
                self.cipher.seal_datagram(&header, &mut self.outbox, |bytes| bytes.extend(payload));
            }
        }
    }

    fn compute_delay_quantile_us(&mut self, quantile: f64) -> u64 {
        self.extra_delays_us.sort_unstable();
        self.extra_delays_us[((self.extra_delays_us.len() - 1) as f64 * quantile) as usize]
    }
}

fn create_header(kind: Kind, number: u64) -> Header {
    Header { session: 7, kind, number, time_us: 0, window: 0..0, seed: 0 }
}

#[test]
fn losses_are_repaired_within_a_few_cycles_for_less_than_half_more_bytes() {
    for (loss_rate, mean_size) in [(0.001, 2_000), (0.02, 2_000), (0.001, 20_000), (0.02, 20_000)] {
        let mut simulation = Simulation::start_busy(1);
        simulation.faults.loss_rate = loss_rate;
        simulation.send_frames(mean_size, 2 * SECOND_US);
        simulation.extra_delays_us.clear();
        simulation.send_frames(mean_size, 10 * SECOND_US);
        simulation.deliver_all();
        let case = format!("loss_rate {loss_rate}, mean_size {mean_size}");
        assert!(simulation.counters.get_event_count(DatagramEvent::Lost) > 0, "{case}");
        let delay_us = simulation.compute_delay_quantile_us(0.99);
        assert!(delay_us <= 30_000, "{case}: delay_us {delay_us}");
        assert_eq!(simulation.stream_bytes, 0, "{case}");
        assert!(simulation.datagram_bytes < simulation.frame_bytes * 3 / 2, "{case}");
    }
}

#[test]
fn small_frames_cost_less_than_half_more_bytes_at_any_segment_size() {
    for segment_size in [ETHERNET_DATAGRAM_SIZE, 8_948, 59_948] {
        let mut simulation = Simulation::with_segment_size(12, segment_size);
        while simulation.now_us < 41 * SECOND_US {
            let size = simulation.random.random_range(500..=4_000);
            simulation.send_frame(size);
            let interval_us = simulation.random.random_range(3..=6) * STEP_US;
            simulation.advance_time(interval_us);
        }
        simulation.deliver_all();
        let Simulation { frame_bytes, stream_bytes, datagram_bytes, .. } = simulation;
        let byte_ratio = (stream_bytes + datagram_bytes) as f64 / frame_bytes as f64;
        println!("segment_size {segment_size}: byte_ratio {byte_ratio:.3}");
        assert!(stream_bytes < frame_bytes / 20, "segment_size {segment_size}");
        assert!(byte_ratio < 1.4, "segment_size {segment_size}: byte_ratio {byte_ratio}");
    }
}

#[test]
fn loss_of_the_last_datagram_of_a_burst_is_repaired_without_a_round_trip() {
    let mut simulation = Simulation::start_busy(2);
    simulation.faults.loss_rate = 1.0;
    simulation.send_frame(500);
    simulation.advance_time(STEP_US);
    simulation.faults.loss_rate = 0.0;
    simulation.deliver_all();
    assert!((1..=20_000).contains(&simulation.extra_delays_us[0]));
}

#[test]
fn steady_frames_need_no_send_of_a_repair_datagram_alone() {
    for interval_us in (1..=15).map(|count| count * STEP_US) {
        let mut simulation = Simulation::start_busy(2);
        for _ in 0..20 {
            simulation.send_frame(1_000);
            let next_frame_us = simulation.now_us + interval_us;
            let deadline_us = simulation.sender.get_next_deadline_us();
            assert!(deadline_us > next_frame_us, "interval_us {interval_us}");
            simulation.advance_time(interval_us);
        }
    }
}

#[test]
fn outage_beyond_the_repair_window_is_retransmitted_as_datagrams() {
    for following_us in [0, SECOND_US] {
        let mut simulation = Simulation::start_busy(3);
        // TCP's copies arrive too late to help.
        simulation.faults.stream_stall_rate = 1.0;
        simulation.faults.loss_rate = 1.0;
        simulation.send_frames(5_000, 90_000);
        simulation.faults.loss_rate = 0.0;
        simulation.send_frames(5_000, following_us);
        simulation.deliver_all();
        assert!(simulation.counters.get_event_count(DatagramEvent::Retransmitted) > 0);
        assert!(simulation.compute_delay_quantile_us(1.0) < 2 * DELAY_US + 200_000);
    }
}

#[test]
fn path_without_udp_gets_only_probes_and_delays_no_frame() {
    let mut simulation = Simulation::new(4);
    simulation.faults.loss_rate = 1.0;
    simulation.send_frames(2_000, 10 * SECOND_US);
    simulation.deliver_all();
    assert_eq!(simulation.compute_delay_quantile_us(1.0), 0);
    assert!((1..20 * ETHERNET_DATAGRAM_SIZE).contains(&simulation.datagram_bytes));
}

#[test]
fn link_falls_back_when_udp_is_blocked_and_returns_afterwards() {
    let mut simulation = Simulation::start_busy(5);
    simulation.faults.loss_rate = 1.0;
    simulation.send_frames(2_000, 3 * SECOND_US);
    simulation.deliver_all();
    assert!(simulation.compute_delay_quantile_us(1.0) < 2 * DELAY_US + 160_000);
    simulation.faults.loss_rate = 0.0;
    simulation.send_frames(2_000, 5 * SECOND_US);
    simulation.stream_bytes = 0;
    simulation.send_frames(2_000, SECOND_US);
    assert_eq!(simulation.stream_bytes, 0);
    assert_eq!(simulation.counters.get_event_count(DatagramEvent::Fallback), 1);
}

#[test]
fn datagrams_are_as_large_as_a_probe_has_shown_the_path_to_allow() {
    let count_datagrams = |max_datagram_size| {
        let mut simulation =
            Simulation { max_datagram_size, ..Simulation::with_segment_size(9, 8_948) };
        simulation.send_frames(20_000, 2 * SECOND_US);
        simulation.deliver_all();
        assert_eq!(simulation.compute_delay_quantile_us(1.0), 0);
        simulation.counters.get_event_count(DatagramEvent::SourceSent)
    };
    assert!(count_datagrams(1_400) > 5 * count_datagrams(8_972).max(100));
}

#[test]
fn path_that_drops_only_datagrams_is_left_to_tcp_most_of_the_time() {
    let mut simulation = Simulation::start_busy(6);
    simulation.faults.loss_rate = 0.25;
    simulation.send_frames(3_000, 60 * SECOND_US);
    simulation.deliver_all();
    assert!(simulation.datagram_bytes < simulation.frame_bytes / 3);
}

#[test]
fn heartbeats_and_rates_above_the_cap_use_tcp() {
    let mut simulation = Simulation::new(7);
    for _ in 0..50 {
        simulation.send_frame(100);
        simulation.advance_time(100_000);
    }
    assert_eq!(simulation.counters.get_event_count(DatagramEvent::SourceSent), 0);
    assert!(simulation.datagram_bytes < 2 * ETHERNET_DATAGRAM_SIZE);

    // The one probe lets a sudden burst use datagrams.
    simulation.faults.stream_stall_rate = 1.0;
    simulation.send_frame(100_000);
    simulation.deliver_all();
    assert_eq!(simulation.compute_delay_quantile_us(1.0), 0);

    let mut simulation = Simulation::start_busy(7);
    simulation.send_frames(100_000, 2 * SECOND_US);
    simulation.datagram_bytes = 0;
    simulation.send_frames(100_000, SECOND_US);
    simulation.deliver_all();
    assert_eq!(simulation.datagram_bytes, 0);
}

#[test]
fn large_value_is_paced_and_needs_no_tcp() {
    let mut simulation = Simulation::start_busy(10);
    simulation.send_frame(2 << 20);
    assert!(simulation.outbox.bytes.len() < 5 << 18);
    simulation.deliver_all();
    assert_eq!(simulation.stream_bytes, 0);
    assert!(simulation.extra_delays_us[0] < 50_000);
}

#[test]
fn policer_delays_no_frame_and_is_tried_ever_more_rarely() {
    let mut simulation = Simulation::new(13);
    simulation.faults.max_datagram_count = Some(30);
    simulation.send_frames(2_000, 60 * SECOND_US);
    simulation.deliver_all();
    assert_eq!(simulation.compute_delay_quantile_us(1.0), 0);
    assert!((3..=6).contains(&simulation.counters.get_event_count(DatagramEvent::Fallback)));
    assert!(simulation.sender.get_fallback_cause().is_some());
}

#[test]
fn sudden_policer_or_lower_mtu_delays_frames_once_by_little_more_than_a_round_trip() {
    for (max_datagram_count, max_datagram_size) in [(Some(10), usize::MAX), (None, 1_300)] {
        let mut simulation = Simulation { max_datagram_size, ..Simulation::start_busy(14) };
        simulation.faults.max_datagram_count = max_datagram_count;
        simulation.send_frames(2_000, SECOND_US);
        assert!(simulation.compute_delay_quantile_us(1.0) < 2 * DELAY_US + 160_000);
        simulation.extra_delays_us.clear();
        simulation.send_frames(2_000, 30 * SECOND_US);
        assert_eq!(simulation.compute_delay_quantile_us(1.0), 0);
    }
}

#[test]
fn heavy_loss_of_both_carriers_only_slows_the_link_down() {
    let mut simulation = Simulation::start_busy(15);
    (simulation.faults.loss_rate, simulation.faults.stream_stall_rate) = (0.3, 0.3);
    simulation.send_frames(2_000, 3 * SECOND_US);
    assert!(simulation.compute_delay_quantile_us(1.0) < 1_500_000);
    simulation.extra_delays_us.clear();
    simulation.send_frames(2_000, 20 * SECOND_US);
    assert!(simulation.compute_delay_quantile_us(0.99) < 50_000);
    assert_eq!(simulation.counters.get_event_count(DatagramEvent::Fallback), 0);

    simulation.faults = PathFaults::default();
    simulation.send_frames(2_000, 2 * SECOND_US);
    simulation.stream_bytes = 0;
    simulation.send_frames(2_000, SECOND_US);
    assert_eq!(simulation.stream_bytes, 0);
}

#[test]
fn link_with_a_light_load_uses_datagrams_while_both_carriers_have_heavy_loss() {
    for interval_us in [25_000, 200_000] {
        let mut simulation = Simulation::new(17);
        let send_heartbeats = |simulation: &mut Simulation, duration_us| {
            simulation.extra_delays_us.clear();
            for _ in 0..duration_us / interval_us {
                simulation.send_frame(100);
                simulation.advance_time(interval_us);
            }
        };
        (simulation.faults.loss_rate, simulation.faults.stream_stall_rate) = (0.3, 0.3);
        send_heartbeats(&mut simulation, 10 * SECOND_US);
        send_heartbeats(&mut simulation, 120 * SECOND_US);
        let delay_us = simulation.compute_delay_quantile_us(0.95);
        assert!(delay_us < SECOND_US / 2, "interval_us {interval_us}: delay_us {delay_us}");
        assert_eq!(simulation.counters.get_event_count(DatagramEvent::Fallback), 0);

        simulation.faults = PathFaults::default();
        send_heartbeats(&mut simulation, 40 * SECOND_US);
        assert!(!simulation.sender.uses_datagrams(), "interval_us {interval_us}");
    }
}

#[test]
fn datagrams_overtake_the_heartbeats_that_lossy_tcp_has_not_delivered() {
    let mut simulation = Simulation::new(19);
    for index in 0..40 {
        if index == 10 {
            simulation.stream_free_us = simulation.now_us + 60 * SECOND_US;
            simulation.faults.stream_stall_rate = 1.0;
        }
        simulation.send_frame(100);
        simulation.advance_time(200_000);
    }
    simulation.deliver_all();
    assert!(simulation.compute_delay_quantile_us(1.0) <= SECOND_US);
}

#[test]
fn link_within_a_region_uses_datagrams_only_while_tcp_has_heavy_loss() {
    let mut simulation = Simulation::new(20);
    simulation.sender.set_stream_preference(true);
    simulation.send_frames(2_000, 3 * SECOND_US);
    assert_eq!(simulation.counters.get_event_count(DatagramEvent::SourceSent), 0);

    (simulation.faults.loss_rate, simulation.faults.stream_stall_rate) = (0.2, 0.2);
    simulation.send_frames(2_000, 10 * SECOND_US);
    simulation.extra_delays_us.clear();
    simulation.send_frames(2_000, 5 * SECOND_US);
    assert!(simulation.compute_delay_quantile_us(0.99) < 100_000);

    simulation.faults = PathFaults::default();
    simulation.send_frames(200, 35 * SECOND_US);
    assert!(!simulation.sender.uses_datagrams());
}

#[test]
fn datagrams_repeat_a_backlog_that_lossy_tcp_took_before_a_probe_was_answered() {
    let mut simulation = Simulation::new(21);
    (simulation.faults.loss_rate, simulation.faults.stream_stall_rate) = (1.0, 0.2);
    simulation.send_frames(100, 5 * SECOND_US);
    simulation.stream_free_us = simulation.now_us + 60 * SECOND_US;
    simulation.send_frame(2 << 20);
    simulation.faults.loss_rate = 0.2;
    simulation.send_frames(100, 8 * SECOND_US);
    simulation.deliver_all();
    assert!(!simulation.sender.needs_new_connection(simulation.now_us));
}

#[test]
fn loss_with_a_queue_causes_no_further_fallback_after_it_has_persisted_on_tcp() {
    let mut simulation = Simulation::start_busy(23);
    simulation.faults = PathFaults {
        loss_rate: 0.2,
        stream_stall_rate: 0.2,
        jitter_us: 100_000,
        ..PathFaults::default()
    };
    simulation.send_frames(500, 20 * SECOND_US);
    let fallback_count = simulation.counters.get_event_count(DatagramEvent::Fallback);
    assert_ne!(fallback_count, 0);
    simulation.send_frames(500, 20 * SECOND_US);
    assert_eq!(simulation.counters.get_event_count(DatagramEvent::Fallback), fallback_count);
    assert!(simulation.sender.uses_datagrams());
}

#[test]
fn queue_that_begins_during_persistent_loss_causes_no_fallback() {
    let mut simulation = Simulation::start_busy(24);
    (simulation.faults.loss_rate, simulation.faults.stream_stall_rate) = (0.2, 0.2);
    simulation.send_frames(500, 10 * SECOND_US);
    let fallback_count = simulation.counters.get_event_count(DatagramEvent::Fallback);
    simulation.faults.jitter_us = 100_000;
    simulation.send_frames(500, 10 * SECOND_US);
    assert_eq!(simulation.counters.get_event_count(DatagramEvent::Fallback), fallback_count);
}

#[test]
fn backlog_from_before_the_loss_was_detected_ends_the_connection() {
    let mut simulation = Simulation::new(22);
    simulation.stream_free_us = simulation.now_us + 60 * SECOND_US;
    simulation.send_frame(2 << 20);
    simulation.send_frames(100, 3 * SECOND_US);
    assert!(!simulation.sender.needs_new_connection(simulation.now_us));
    simulation.faults.stream_stall_rate = 0.2;
    for _ in 0..4 {
        let counts = PacketCounts { sent_count: 9, lost_count: 2 };
        simulation.stream_loss.record_sample(counts, false, simulation.now_us);
    }
    simulation.send_frames(100, 3 * SECOND_US);
    assert!(simulation.sender.needs_new_connection(simulation.now_us));
}

#[test]
fn start_of_heavy_loss_delays_no_frame_by_the_failure_timeout() {
    let measure_max_delay_us = |seed| {
        let mut simulation = Simulation::start_busy(seed);
        simulation.send_frames(300, seed * 25_000);
        (simulation.faults.loss_rate, simulation.faults.stream_stall_rate) = (0.3, 0.3);
        simulation.send_frames(300, 3 * SECOND_US);
        simulation.compute_delay_quantile_us(1.0)
    };
    let delays_us: Vec<_> = (0..20).map(measure_max_delay_us).collect();
    assert!(delays_us.iter().all(|&delay_us| delay_us < 800_000), "{delays_us:?}");
}

#[test]
fn lossy_tcp_that_keeps_up_during_a_trial_causes_no_fallback() {
    let mut simulation = Simulation::start_busy(18);
    (simulation.faults.loss_rate, simulation.faults.stream_stall_rate) = (0.3, 0.3);
    simulation.send_frames(2_000, 3 * SECOND_US);
    simulation.faults.stream_stall_rate = 0.0;
    simulation.send_frames(2_000, 5 * SECOND_US);
    assert_eq!(simulation.counters.get_event_count(DatagramEvent::Fallback), 0);
}

#[test]
fn bulk_load_does_not_wait_for_the_slow_start_of_tcp() {
    let mut simulation =
        Simulation { stream_window_bytes: Some(14_000), ..Simulation::start_busy(11) };
    // This gives 23 MB/s, for which the link changes to TCP.
    for _ in 0..120 {
        simulation.send_frame(1 << 20);
        simulation.send_frames(1_000, 45_000);
    }
    simulation.deliver_all();
    assert!(simulation.compute_delay_quantile_us(1.0) < 100_000);
    assert!(!simulation.sender.uses_datagrams());
}

#[test]
fn receiver_that_stops_answering_gets_at_most_one_window() {
    let mut simulation = Simulation::start_busy(16);
    simulation.faults.loss_rate = 1.0;
    (0..20).for_each(|_| simulation.send_frame(1 << 20));
    simulation.advance_time(600_000);
    assert!(simulation.datagram_bytes < 11 << 20);
}

#[test]
fn frames_arrive_once_and_in_order_under_any_faults() {
    for seed in 0..30 {
        let mut simulation = Simulation::start_busy(seed);
        for _ in 0..12 {
            let random = &mut simulation.random;
            simulation.faults = PathFaults {
                loss_rate: [0.0, 0.02, 0.1, 0.4, 1.0][random.random_range(0..5)],
                duplication_rate: random.random_range(0.0..0.3),
                jitter_us: [0, 5_000, 200_000][random.random_range(0..3)],
                stream_stall_rate: [0.0, 0.01][random.random_range(0..2)],
                max_datagram_count: None,
            };
            let (mean_size, duration_us) =
                (random.random_range(2..4_000), random.random_range(0..SECOND_US));
            let size = [0, 40_000, 1_100_000, 4_300_000][random.random_range(0..4)];
            simulation.send_frames(mean_size, duration_us);
            simulation.send_frame(size);
        }
        simulation.deliver_all();
    }
}

#[test]
fn datagram_is_encrypted_and_any_change_or_other_key_is_rejected() {
    let (mut cipher, mut outbox) = (Cipher::new(KEY_MATERIAL), Outbox::default());
    cipher.seal_datagram(&create_header(Kind::Source, 1), &mut outbox, |bytes| {
        bytes.extend(b"secret")
    });
    let open_copy = |cipher: &mut Cipher, mut bytes: Vec<u8>| {
        cipher.open_datagram(Header::decode(&bytes)?, &mut bytes, &mut BytesMut::new())
    };
    assert_eq!(open_copy(&mut cipher, outbox.bytes.clone()).unwrap().payload, &b"secret"[..]);
    assert!(!outbox.bytes.windows(6).any(|window| window == b"secret"));
    assert!(
        open_copy(&mut Cipher::new(Some([3; KEY_MATERIAL_SIZE])), outbox.bytes.clone()).is_none()
    );
    for bit in 0..outbox.bytes.len() * 8 {
        let mut damaged = outbox.bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(open_copy(&mut cipher, damaged).is_none(), "bit {bit}");
        assert!(open_copy(&mut cipher, outbox.bytes[..bit / 8].to_vec()).is_none());
    }
}

#[test]
fn datagrams_of_both_directions_are_opened_in_any_order_around_a_change_of_the_key() {
    let (mut sender, mut receiver) = (Cipher::new(KEY_MATERIAL), Cipher::new(KEY_MATERIAL));
    let mut ciphertexts = std::collections::BTreeSet::new();
    for kind in [Kind::Source, Kind::Acknowledgement] {
        for number in [DATAGRAMS_PER_KEY, DATAGRAMS_PER_KEY - 1, DATAGRAMS_PER_KEY + 1] {
            let (header, mut outbox) = (create_header(kind, number), Outbox::default());
            sender.seal_datagram(&header, &mut outbox, |bytes| bytes.extend(b"secret"));
            assert!(ciphertexts.insert(outbox.bytes[23..29].to_vec()));
            let datagram = receiver.open_datagram(header, &mut outbox.bytes, &mut BytesMut::new());
            assert_eq!(datagram.unwrap().payload, &b"secret"[..]);
        }
    }
}

#[test]
fn datagram_with_a_flipped_bit_is_rejected_without_tls() {
    let (mut cipher, mut outbox) = (Cipher::new(None), Outbox::default());
    cipher.seal_datagram(&create_header(Kind::Source, 1), &mut outbox, |bytes| {
        bytes.extend(b"payload")
    });
    let mut open_copy = |mut bytes: Vec<u8>| {
        cipher.open_datagram(Header::decode(&bytes)?, &mut bytes, &mut BytesMut::new())
    };
    assert_eq!(open_copy(outbox.bytes.clone()).unwrap().payload, &b"payload"[..]);
    for bit in 0..outbox.bytes.len() * 8 {
        let mut damaged = outbox.bytes.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(open_copy(damaged).is_none(), "bit {bit}");
    }
}

#[test]
fn arbitrary_authentic_datagrams_cause_no_panic() {
    let mut simulation = Simulation::start_busy(8);
    simulation.send_frames(2_000, 100_000);
    let mut receiver = DatagramReceiver::default();
    for _ in 0..100_000 {
        let random = &mut simulation.random;
        let mut draw_byte = |_| [0, 0, 0, 0, 0, 1, 3, random.random()][random.random_range(0..8)];
        let mut bytes: Vec<u8> = (0..50).map(&mut draw_byte).collect();
        bytes[4] = random.random_range(4..8);
        let Some(header) = Header::decode(&bytes) else { continue };
        let datagram = Datagram { header, payload: bytes.split_off(23).into() };
        let Simulation { sender, output, outbox, now_us, .. } = &mut simulation;
        sender.handle_acknowledgement(&datagram, output, outbox, *now_us);
        if receiver.handle_datagram(datagram, &mut drop, *now_us).is_err() {
            receiver = DatagramReceiver::default();
        }
        receiver.take_acknowledgement("region", 0);
        assert!(receiver.get_pending_bytes() <= 2 * MAX_UNACKNOWLEDGED_BYTES);
    }
}

/// An expected failure: a bare majority waits for each of its links, and this one still waits for TCP's retransmissions
/// after 20 s of 20% loss. It carries 1 MB/s of large values, and its jitter models a node that lacks CPU time.
#[test]
#[should_panic(expected = "frames wait for lossy TCP")]
fn large_values_with_jitter_do_not_wait_for_tcp_under_persistent_loss() {
    let send_large_values = |simulation: &mut Simulation, duration_us| {
        simulation.extra_delays_us.clear();
        for _ in 0..duration_us / 300_000 {
            simulation.send_frame(300_000);
            simulation.send_frames(100, 300_000);
        }
    };
    let measure_max_delay_us = |jitter_us| {
        let mut simulation = Simulation::new(25);
        simulation.faults.jitter_us = jitter_us;
        send_large_values(&mut simulation, 10 * SECOND_US);
        assert!(simulation.compute_delay_quantile_us(1.0) < 200_000, "delay without loss");
        (simulation.faults.loss_rate, simulation.faults.stream_stall_rate) = (0.2, 0.2);
        send_large_values(&mut simulation, 20 * SECOND_US);
        send_large_values(&mut simulation, 10 * SECOND_US);
        simulation.compute_delay_quantile_us(1.0)
    };
    assert!(measure_max_delay_us(0) < 800_000, "delay without jitter");
    let delay_us = measure_max_delay_us(100_000);
    assert!(delay_us < 800_000, "frames wait for lossy TCP: delay_us {delay_us}");
}

#[test]
fn sparse_repair_saves_bytes_only_until_the_path_has_loss() {
    let [(dense_ratio, _), (sparse_ratio, delay_us)] = [false, true].map(|is_sparse| {
        let mut simulation = Simulation::start_busy(15);
        simulation.sender.set_sparse_repair(is_sparse);
        simulation.send_frames(1_000, 3 * SECOND_US);
        let byte_ratio = simulation.datagram_bytes as f64 / simulation.frame_bytes as f64;
        simulation.faults.loss_rate = 0.02;
        simulation.send_frames(1_000, 2 * SECOND_US);
        simulation.extra_delays_us.clear();
        simulation.send_frames(1_000, 10 * SECOND_US);
        simulation.deliver_all();
        (byte_ratio, simulation.compute_delay_quantile_us(0.99))
    });
    assert!(sparse_ratio < dense_ratio - 0.15, "byte ratios {sparse_ratio} and {dense_ratio}");
    assert!(delay_us <= 30_000, "delay_us {delay_us}");
}

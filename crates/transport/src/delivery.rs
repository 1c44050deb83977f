//! The frames and datagrams that have been read and not yet handled. Injected faults take effect here.

use std::collections::VecDeque;
use std::sync::Arc;

use epochkv_consensus::NodeId;
use epochkv_node::Channel;
use epochkv_platform::{FaultInjector, FaultRules};
use rustc_hash::FxHashMap;

use super::counters::TransportCounters;
use super::datagram::{Datagram, SessionId, expand_time_us};
use super::framing::{Frame, Hello};

/// The total size of the queued frames above which further delayed frames are dropped.
const MAX_DELAYED_BYTES: usize = 512 << 20;

/// The bytes of one lane from which its further arrivals wait for the node's next cycle. A cycle with all large values
/// in flight would delay the node's heartbeats for longer than the failure timeout.
const MAX_CYCLE_BYTES: usize = 1 << 20;

/// The payload of a TCP segment at an MTU of 1,500 bytes.
pub const SEGMENT_SIZE: usize = 1_448;

/// A sender retransmits a segment this long after sending it, in one-way delays: the round trip until a later segment
/// is acknowledged, and the quarter of a round trip that RACK allows for reordering (RFC 8985).
const RETRANSMISSION_DELAY_FACTOR: f64 = 2.5;

/// TCP gives up after this many retransmissions of one segment.
const MAX_RETRANSMISSION_COUNT: usize = 15;

/// The sender and channel of a connection.
pub type Source = (NodeId, Channel);

/// Something that was read from a socket.
pub enum Arrival {
    /// A frame of a TCP connection. That of a blocked sender is queued only so that its session keeps its offsets.
    Frame {
        frame: Frame,
        session: Option<SessionId>,
        is_blocked: bool,
    },
    Datagram(Datagram),
}

impl Arrival {
    pub fn find_session(&self) -> Option<SessionId> {
        match self {
            Self::Frame { session, .. } => *session,
            Self::Datagram(datagram) => Some(datagram.header.session),
        }
    }

    fn get_size(&self) -> usize {
        match self {
            Self::Frame { frame, .. } => frame.payload.len(),
            Self::Datagram(datagram) => datagram.payload.len(),
        }
    }
}

/// The arrivals of one source by one carrier, with their delivery times. Those never decrease, even if the delay does.
#[derive(Default)]
struct Lane {
    arrivals: VecDeque<(u64, Arrival)>,
    /// The size of the arrivals that have been drained for the current cycle of the node.
    cycle_bytes: usize,
}

/// Holds arrivals until their delivery time. The frames of one [`Source`] stay in arrival order, and so do its datagrams.
#[derive(Default)]
pub struct DeliveryQueue {
    faults: Option<FaultInjector>,
    rules: Arc<FaultRules>,
    counters: Arc<TransportCounters>,
    /// Each source's frames and datagrams.
    lanes: FxHashMap<Source, [Lane; 2]>,
    /// The earliest delivery time.
    next_delivery_us: Option<u64>,
    queued_bytes: usize,
}

impl DeliveryQueue {
    pub fn new(faults: Option<FaultInjector>, counters: Arc<TransportCounters>) -> Self {
        Self { faults, counters, ..Self::default() }
    }

    /// Reads the injector's rules, for the arrivals that are pushed next.
    pub fn refresh_rules(&mut self) {
        if let Some(faults) = &self.faults {
            self.rules = faults.get_rules();
        }
    }

    fn get_delay_us(&self, region: &str) -> u64 {
        self.rules.delays_us.get(region).copied().unwrap_or(0)
    }

    /// Returns the injected delay of a frame of `size` bytes after `hello`, with the retransmissions of its segments.
    fn draw_delay_us(&self, Hello { sender, region, .. }: &Hello, size: usize) -> u64 {
        let delay_us = self.get_delay_us(region);
        let Some(&loss_ppm) = self.rules.losses_ppm.get(region) else { return delay_us };
        let draw_loss_count =
            |_| (0..MAX_RETRANSMISSION_COUNT).take_while(|_| draw_loss(loss_ppm)).count();
        let loss_counts: Vec<_> = (0..size.div_ceil(SEGMENT_SIZE)).map(draw_loss_count).collect();
        let lost_count = loss_counts.iter().sum::<usize>() as u64;
        self.counters.add_injected_losses(*sender, loss_counts.len() as u64, lost_count);
        let loss_count = loss_counts.into_iter().max().unwrap_or(0);
        (delay_us as f64 * (1.0 + loss_count as f64 * RETRANSMISSION_DELAY_FACTOR)) as u64
    }

    fn is_blocked(&self, sender: NodeId) -> bool {
        self.faults.is_some()
            && (self.rules.blocked_nodes.contains(&sender) || self.queued_bytes > MAX_DELAYED_BYTES)
    }

    /// Queues a frame of the connection that `hello` opened, unless a rule drops it.
    pub fn push_frame(&mut self, hello: &Hello, frame: Frame, now_us: u64) {
        let is_blocked = self.is_blocked(hello.sender);
        if is_blocked && hello.session.is_none() {
            return;
        }
        // Counting from the send time keeps this node's own scheduling out of the delay.
        let delay_us = self.draw_delay_us(hello, frame.payload.len());
        let delivery_us = expand_time_us(frame.send_time_us, now_us).saturating_add(delay_us);
        let arrival = Arrival::Frame { frame, session: hello.session, is_blocked };
        self.push_arrival(hello.get_source(), arrival, delivery_us);
    }

    /// Queues a datagram of `sender` in `region`, unless a rule drops it.
    pub fn push_datagram(&mut self, sender: NodeId, region: &str, datagram: Datagram, now_us: u64) {
        let is_lost = |&loss_ppm| (0..datagram.count_packets()).any(|_| draw_loss(loss_ppm));
        if !self.is_blocked(sender) && !self.rules.losses_ppm.get(region).is_some_and(is_lost) {
            let delivery_us =
                datagram.get_send_time_us(now_us).saturating_add(self.get_delay_us(region));
            self.push_arrival((sender, Channel::Control), Arrival::Datagram(datagram), delivery_us);
        }
    }

    fn push_arrival(&mut self, source: Source, arrival: Arrival, delivery_us: u64) {
        let is_datagram = matches!(arrival, Arrival::Datagram(_));
        let lane = &mut self.lanes.entry(source).or_default()[usize::from(is_datagram)].arrivals;
        let delivery_us = delivery_us.max(lane.back().map_or(0, |entry| entry.0));
        self.next_delivery_us = Some(delivery_us.min(self.next_delivery_us.unwrap_or(u64::MAX)));
        self.queued_bytes += arrival.get_size();
        lane.push_back((delivery_us, arrival));
    }

    /// Returns whether an arrival of `session` is queued.
    pub fn has_arrivals(&self, session: SessionId) -> bool {
        self.lanes
            .values()
            .flatten()
            .flat_map(|lane| &lane.arrivals)
            .any(|(_, arrival)| arrival.find_session() == Some(session))
    }

    /// Returns the delivery time of the first arrival, or `u64::MAX`.
    pub fn get_next_delivery_us(&self) -> u64 {
        self.next_delivery_us.unwrap_or(u64::MAX)
    }

    /// Passes the arrivals that are due to `consume`, up to each lane's limit for the cycle.
    pub fn drain_arrivals(&mut self, now_us: u64, mut consume: impl FnMut(Source, Arrival)) {
        if self.next_delivery_us.take_if(|time_us| *time_us <= now_us).is_none() {
            return;
        }
        for (&source, lanes) in &mut self.lanes {
            // The datagrams come first: those of a connection precede the frames of its successor.
            for lane in lanes.iter_mut().rev() {
                while lane.cycle_bytes < MAX_CYCLE_BYTES
                    && let Some((_, arrival)) =
                        lane.arrivals.pop_front_if(|entry| entry.0 <= now_us)
                {
                    lane.cycle_bytes += arrival.get_size();
                    self.queued_bytes -= arrival.get_size();
                    consume(source, arrival);
                }
                let next_us = lane.arrivals.front().map(|entry| entry.0);
                self.next_delivery_us = next_us.into_iter().chain(self.next_delivery_us).min();
            }
        }
    }

    /// Notes that the node has taken everything that was drained.
    pub fn start_cycle(&mut self) {
        self.lanes.values_mut().flatten().for_each(|lane| lane.cycle_bytes = 0);
    }

    /// Forgets the sources that have nothing queued.
    pub fn remove_idle_sources(&mut self) {
        self.lanes.retain(|_, lanes| lanes.iter().any(|lane| !lane.arrivals.is_empty()));
    }
}

fn draw_loss(loss_ppm: u32) -> bool {
    rand::random_range(0..1_000_000) < loss_ppm
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::framing::FrameKind;

    fn set_rules(queue: &mut DeliveryQueue, delay_us: u64, blocked_nodes: &[u32]) {
        queue.faults.as_ref().unwrap().set_rules(FaultRules {
            blocked_nodes: blocked_nodes.iter().copied().map(NodeId).collect(),
            delays_us: [("region-1".to_owned(), delay_us)].into(),
            ..FaultRules::default()
        });
        queue.refresh_rules();
    }

    fn push_frame(queue: &mut DeliveryQueue, sender: u32, send_time_us: u32, payload: u8) {
        let hello = Hello {
            cluster_name: String::new(),
            sender: NodeId(sender),
            region: format!("region-{sender}"),
            address: String::new(),
            receiver: NodeId(0),
            channel: Channel::Control,
            session: None,
            revision: 1,
        };
        let frame = Frame { kind: FrameKind::Payload, send_time_us, payload: vec![payload] };
        queue.push_frame(&hello, frame, u64::from(send_time_us) + 30);
    }

    fn pop_payloads(queue: &mut DeliveryQueue, now_us: u64) -> Vec<u8> {
        let mut payloads = Vec::new();
        queue.drain_arrivals(now_us, |_, arrival| match arrival {
            Arrival::Frame { frame, .. } => payloads.extend(frame.payload),
            Arrival::Datagram(datagram) => payloads.extend(datagram.payload),
        });
        payloads
    }

    #[test]
    fn delay_counts_from_the_send_time_and_keeps_the_order_of_a_sender() {
        let mut queue = DeliveryQueue::new(Some(FaultInjector::default()), Arc::default());
        set_rules(&mut queue, 500, &[]);
        push_frame(&mut queue, 1, 1_000, 1);
        set_rules(&mut queue, 100, &[]);
        push_frame(&mut queue, 1, 1_010, 2);
        push_frame(&mut queue, 2, 1_020, 3);
        assert_eq!(pop_payloads(&mut queue, 1_499), [3]);
        assert_eq!(queue.get_next_delivery_us(), 1_500);
        assert_eq!(pop_payloads(&mut queue, 1_500), [1, 2]);
    }

    #[test]
    fn lost_segment_holds_the_later_frames_until_its_retransmission() {
        let injector = FaultInjector::new(FaultRules {
            delays_us: [("region-1".to_owned(), 1_000)].into(),
            losses_ppm: [("region-1".to_owned(), 10_000)].into(),
            ..FaultRules::default()
        });
        let mut queue = DeliveryQueue::new(Some(injector), Arc::default());
        queue.refresh_rules();
        let expected: Vec<_> = (0..=u8::MAX).cycle().take(5_000).collect();
        expected.iter().for_each(|&payload| push_frame(&mut queue, 1, 0, payload));
        let mut actual = pop_payloads(&mut queue, 3_499);
        assert!(actual.len() < expected.len());
        actual.extend(pop_payloads(&mut queue, u64::MAX));
        assert_eq!(actual, expected);
        assert!(queue.counters.list_packet_counts()[0].1.lost_count > 0);
    }

    #[test]
    fn backlog_of_one_sender_is_spread_over_cycles_and_delays_no_other() {
        let mut queue = DeliveryQueue::default();
        (0..MAX_CYCLE_BYTES + 5).for_each(|_| push_frame(&mut queue, 1, 0, 1));
        assert_eq!(pop_payloads(&mut queue, 0).len(), MAX_CYCLE_BYTES);
        push_frame(&mut queue, 2, 0, 2);
        assert_eq!(pop_payloads(&mut queue, 0), [2]);
        assert_eq!(queue.get_next_delivery_us(), 0);
        queue.start_cycle();
        assert_eq!(pop_payloads(&mut queue, 0), [1; 5]);
    }

    #[test]
    fn frames_of_a_blocked_sender_are_dropped() {
        let mut queue = DeliveryQueue::new(Some(FaultInjector::default()), Arc::default());
        set_rules(&mut queue, 0, &[1]);
        push_frame(&mut queue, 1, 1_000, 1);
        push_frame(&mut queue, 2, 1_000, 2);
        assert_eq!(pop_payloads(&mut queue, u64::MAX), [2]);
    }
}

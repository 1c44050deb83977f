//! The frames that have been read and not yet handled. Injected faults take effect here.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochkv_consensus::NodeId;
use epochkv_node::Channel;
use rustc_hash::FxHashMap;

use super::framing::{Frame, Hello};
use crate::runtime::{FaultInjector, FaultRules};

/// The total size of the queued frames above which further delayed frames are dropped.
const MAX_DELAYED_BYTES: usize = 512 << 20;

/// The payload of a TCP segment at an MTU of 1,500 bytes.
const SEGMENT_SIZE: usize = 1_448;

/// A sender retransmits a segment this long after sending it, in one-way delays: the round trip until a later segment
/// is acknowledged, and the quarter of a round trip that RACK allows for reordering (RFC 8985).
const RETRANSMISSION_DELAY_FACTOR: f64 = 2.5;

/// TCP gives up after this many retransmissions of one segment.
const MAX_RETRANSMISSION_COUNT: usize = 15;

/// The sender and channel of a connection.
pub type Source = (NodeId, Channel);

/// Orders frames by delivery time. The frames of one [`Source`] stay in arrival order.
#[derive(Default)]
pub struct DeliveryQueue {
    faults: Option<FaultInjector>,
    rules: Arc<FaultRules>,
    /// By delivery time and arrival number.
    frames: BTreeMap<(u64, u64), (Source, Vec<u8>)>,
    arrival_count: u64,
    queued_bytes: usize,
    /// Keeps a frame from overtaking an earlier one when the delay is lowered.
    last_delivery_us: FxHashMap<Source, u64>,
}

impl DeliveryQueue {
    pub fn new(faults: Option<FaultInjector>) -> Self {
        Self { faults, ..Self::default() }
    }

    /// Reads the injector's rules, for the frames that are pushed next.
    pub fn refresh_rules(&mut self) {
        if let Some(faults) = &self.faults {
            self.rules = faults.get_rules();
        }
    }

    /// Returns the injected delay of a frame of `size` bytes from `region`, with the retransmissions of its segments.
    fn draw_delay_us(&self, region: &str, size: usize) -> u64 {
        let delay_us = self.rules.delays_us.get(region).copied().unwrap_or(0);
        let Some(&loss_ppm) = self.rules.losses_ppm.get(region) else { return delay_us };
        let draw_loss_count = |_| {
            (0..MAX_RETRANSMISSION_COUNT)
                .take_while(|_| rand::random_range(0..1_000_000) < loss_ppm)
                .count()
        };
        let loss_count = (0..size.div_ceil(SEGMENT_SIZE)).map(draw_loss_count).max().unwrap_or(0);
        (delay_us as f64 * (1.0 + loss_count as f64 * RETRANSMISSION_DELAY_FACTOR)) as u64
    }

    /// Queues a frame of the connection that `hello` opened, unless a rule drops it.
    pub fn push(&mut self, hello: &Hello, frame: Frame, now_us: u64) {
        let source = (hello.sender, hello.channel);
        let mut delivery_us = 0;
        if self.faults.is_some() {
            if self.rules.blocked_nodes.contains(&hello.sender)
                || self.queued_bytes > MAX_DELAYED_BYTES
            {
                return;
            }
            // Counting from the send time keeps this node's own scheduling out of the delay.
            let delay_us = self.draw_delay_us(&hello.region, frame.payload.len());
            let last_us = self.last_delivery_us.entry(source).or_default();
            delivery_us = frame.send_time_us.min(now_us).saturating_add(delay_us).max(*last_us);
            *last_us = delivery_us;
        }
        self.arrival_count += 1;
        self.queued_bytes += frame.payload.len();
        self.frames.insert((delivery_us, self.arrival_count), (source, frame.payload));
    }

    /// Returns the delivery time of the first frame, or `u64::MAX`.
    pub fn get_next_delivery_us(&self) -> u64 {
        self.frames.first_key_value().map_or(u64::MAX, |(key, _)| key.0)
    }

    /// Removes the first frame if it is due.
    pub fn pop(&mut self, now_us: u64) -> Option<(Source, Vec<u8>)> {
        let entry = self.frames.first_entry().filter(|entry| entry.key().0 <= now_us)?;
        self.queued_bytes -= entry.get().1.len();
        Some(entry.remove())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set_rules(queue: &mut DeliveryQueue, delay_us: u64, blocked_nodes: &[u32]) {
        queue.faults.as_ref().unwrap().set_rules(FaultRules {
            blocked_nodes: blocked_nodes.iter().copied().map(NodeId).collect(),
            delays_us: [("region-1".to_owned(), delay_us)].into(),
            ..FaultRules::default()
        });
        queue.refresh_rules();
    }

    fn push_frame(queue: &mut DeliveryQueue, sender: u32, send_time_us: u64, payload: u8) {
        let hello = Hello {
            cluster_name: String::new(),
            sender: NodeId(sender),
            region: format!("region-{sender}"),
            address: String::new(),
            receiver: NodeId(0),
            channel: Channel::Control,
        };
        queue.push(&hello, Frame { send_time_us, payload: vec![payload] }, send_time_us + 30);
    }

    fn pop_payloads(queue: &mut DeliveryQueue, now_us: u64) -> Vec<u8> {
        std::iter::from_fn(|| queue.pop(now_us)).flat_map(|(_, payload)| payload).collect()
    }

    #[test]
    fn delay_counts_from_the_send_time_and_keeps_the_order_of_a_sender() {
        let mut queue = DeliveryQueue::new(Some(FaultInjector::default()));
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
        let mut queue = DeliveryQueue::new(Some(injector));
        queue.refresh_rules();
        let expected: Vec<_> = (0..=u8::MAX).cycle().take(5_000).collect();
        expected.iter().for_each(|&payload| push_frame(&mut queue, 1, 0, payload));
        let mut actual = pop_payloads(&mut queue, 3_499);
        assert!(actual.len() < expected.len());
        actual.extend(pop_payloads(&mut queue, u64::MAX));
        assert_eq!(actual, expected);
    }

    #[test]
    fn frames_of_a_blocked_sender_are_dropped() {
        let mut queue = DeliveryQueue::new(Some(FaultInjector::default()));
        set_rules(&mut queue, 0, &[1]);
        push_frame(&mut queue, 1, 1_000, 1);
        push_frame(&mut queue, 2, 1_000, 2);
        assert_eq!(pop_payloads(&mut queue, u64::MAX), [2]);
    }
}

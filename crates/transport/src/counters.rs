//! What the transport counts for `/metrics` and the benchmark.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use epochkv_consensus::NodeId;
use parking_lot::Mutex;

/// A counted event of the datagram carrier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatagramEvent {
    /// A datagram with frame bytes was sent.
    SourceSent,
    /// A repair datagram was sent.
    RepairSent,
    /// A peer reported a datagram as lost.
    Lost,
    /// A lost datagram was rebuilt from repair datagrams.
    Recovered,
    /// A datagram's bytes were sent again.
    Retransmitted,
    /// A link returned to TCP because its datagrams were unanswered or lost, or congested the path.
    Fallback,
    /// A datagram was malformed, failed authentication or named no open connection.
    Rejected,
    /// The kernel refused to send a datagram.
    SendFailed,
}

/// The label of each [`DatagramEvent`], in its order.
const EVENT_NAMES: [&str; 8] = [
    "source_sent",
    "repair_sent",
    "lost",
    "recovered",
    "retransmitted",
    "fallback",
    "rejected",
    "send_failed",
];

/// A count of packets, and of the lost ones among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PacketCounts {
    /// The datagrams and the TCP segments with data.
    pub sent_count: u64,
    /// The datagrams that the peer did not receive, and the retransmitted segments.
    pub lost_count: u64,
}

impl std::ops::AddAssign for PacketCounts {
    fn add_assign(&mut self, added: Self) {
        self.sent_count += added.sent_count;
        self.lost_count += added.lost_count;
    }
}

/// The totals since the start of the process.
#[derive(Debug, Default)]
pub struct TransportCounters {
    inter_region_bytes: AtomicU64,
    fallback_link_count: AtomicU64,
    event_counts: [AtomicU64; EVENT_NAMES.len()],
    packet_counts: Mutex<BTreeMap<NodeId, PacketCounts>>,
    /// The TCP segments from each peer with an injected loss rate, since [`Self::take_injected_counts`].
    injected_counts: Mutex<BTreeMap<NodeId, PacketCounts>>,
}

impl TransportCounters {
    /// Returns the bytes received from other regions, with the packets' headers at an MTU of 1,500.
    /// The acknowledgements and retransmissions of the kernel's TCP are not included.
    pub fn get_inter_region_bytes(&self) -> u64 {
        self.inter_region_bytes.load(Ordering::Relaxed)
    }

    /// Returns the count of links that have given up datagrams, which is up to a second old.
    pub fn get_fallback_link_count(&self) -> u64 {
        self.fallback_link_count.load(Ordering::Relaxed)
    }

    pub(super) fn set_fallback_link_count(&self, count: usize) {
        self.fallback_link_count.store(count as u64, Ordering::Relaxed);
    }

    /// Returns the name and the count of each event.
    pub fn iter_event_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let counts = self.event_counts.iter().map(|count| count.load(Ordering::Relaxed));
        EVENT_NAMES.into_iter().zip(counts)
    }

    /// Returns the counts of the link to each peer. They are up to a second old.
    ///
    /// They cover what this node sends. The injected loss of TCP segments is counted by their receiver, which draws it.
    pub fn list_packet_counts(&self) -> Vec<(NodeId, PacketCounts)> {
        self.packet_counts.lock().iter().map(|(&peer, &counts)| (peer, counts)).collect()
    }

    pub(super) fn add_packets(&self, peer: NodeId, added: PacketCounts) {
        *self.packet_counts.lock().entry(peer).or_default() += added;
    }

    /// Counts `segment_count` TCP segments from `peer`, and the `lost_count` transmissions that a fault rule has dropped.
    pub(super) fn add_injected_losses(&self, peer: NodeId, segment_count: u64, lost_count: u64) {
        self.add_packets(peer, PacketCounts { sent_count: 0, lost_count });
        *self.injected_counts.lock().entry(peer).or_default() +=
            PacketCounts { sent_count: segment_count + lost_count, lost_count };
    }

    /// Returns what stands in for the kernel's counts of the connection to `peer`, which injected loss does not change.
    pub(super) fn take_injected_counts(&self, peer: NodeId) -> Option<PacketCounts> {
        self.injected_counts.lock().remove(&peer)
    }

    pub(super) fn add_inter_region_bytes(&self, size: usize) {
        self.inter_region_bytes.fetch_add(size as u64, Ordering::Relaxed);
    }

    pub(super) fn add_events(&self, event: DatagramEvent, count: u64) {
        self.event_counts[event as usize].fetch_add(count, Ordering::Relaxed);
    }

    #[cfg(test)]
    pub(super) fn get_event_count(&self, event: DatagramEvent) -> u64 {
        self.event_counts[event as usize].load(Ordering::Relaxed)
    }
}

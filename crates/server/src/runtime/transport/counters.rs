//! What the transport counts for `/metrics` and the benchmark.

use std::sync::atomic::{AtomicU64, Ordering};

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
    /// A link returned to TCP because its datagrams were unanswered or congested the path.
    Fallback,
    /// A datagram was malformed, failed authentication or named no open connection.
    Rejected,
}

/// The label of each [`DatagramEvent`], in its order.
const EVENT_NAMES: [&str; 7] =
    ["source_sent", "repair_sent", "lost", "recovered", "retransmitted", "fallback", "rejected"];

/// The totals since the start of the process.
#[derive(Debug, Default)]
pub struct TransportCounters {
    inter_region_bytes: AtomicU64,
    event_counts: [AtomicU64; EVENT_NAMES.len()],
}

impl TransportCounters {
    /// Returns the bytes received from other regions, with the packets' headers at an MTU of 1,500.
    /// The acknowledgements and retransmissions of the kernel's TCP are not included.
    pub fn get_inter_region_bytes(&self) -> u64 {
        self.inter_region_bytes.load(Ordering::Relaxed)
    }

    /// Returns the name and the count of each event.
    pub fn iter_event_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let counts = self.event_counts.iter().map(|count| count.load(Ordering::Relaxed));
        EVENT_NAMES.into_iter().zip(counts)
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

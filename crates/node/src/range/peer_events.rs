//! An event that concerns every replica is recorded once, and each replica handles it when it is next used.

use epochkv_consensus::NodeId;

/// The latest occurrence, for each peer, of one kind of event.
#[derive(Debug, Default)]
pub(super) struct PeerEvents {
    /// By ascending sequence number.
    events: Vec<(u64, NodeId)>,
    sequence: u64,
}

impl PeerEvents {
    /// Returns the sequence number of the latest event.
    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    pub fn record_event(&mut self, node: NodeId) {
        self.sequence += 1;
        self.events.retain(|&(_, other)| other != node);
        self.events.push((self.sequence, node));
    }

    /// Iterates over the peers with an event after `handled_sequence`, and advances that to the latest event.
    pub fn take_since(&self, handled_sequence: &mut u64) -> impl Iterator<Item = NodeId> + use<'_> {
        let since = std::mem::replace(handled_sequence, self.sequence);
        let recent = self.events.iter().rev().take_while(move |&&(sequence, _)| sequence > since);
        recent.map(|&(_, node)| node)
    }
}

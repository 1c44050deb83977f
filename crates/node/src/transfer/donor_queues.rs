//! Limits the snapshots that each donor owes, so that a rebuild gives each of them as many full images as it can send.

use epochkv_consensus::NodeId;
use rustc_hash::FxHashMap;

/// The queue that keeps a donor of large images busy. A longer one lets a slow link delay the end of the rebuild.
const MIN_QUEUE_LENGTH: f32 = 3.0;
/// The factor by which a count of installations decays per tick, so that it is that of about the last second.
const DECAY_FACTOR: f32 = 0.9;
/// Small images need a queue for the whole round trip, which doubles until the donor's rate limits it.
const QUEUE_LENGTH_PER_INSTALLATION: f32 = 2.0;

#[derive(Debug, Default)]
struct DonorQueue {
    length: usize,
    recent_installation_count: f32,
}

#[derive(Debug, Default)]
pub(super) struct DonorQueues(FxHashMap<NodeId, DonorQueue>);

impl DonorQueues {
    /// Takes the donor of each requested snapshot that is not installed.
    pub fn handle_tick(&mut self, donors: impl Iterator<Item = NodeId>) {
        self.0.retain(|_, queue| {
            queue.length = 0;
            queue.recent_installation_count *= DECAY_FACTOR;
            queue.recent_installation_count > 1.0 - DECAY_FACTOR
        });
        donors.for_each(|donor| self.record_request(donor));
    }

    pub fn record_request(&mut self, donor: NodeId) {
        self.0.entry(donor).or_default().length += 1;
    }

    pub fn record_installation(&mut self, donor: NodeId) {
        let queue = self.0.entry(donor).or_default();
        queue.length = queue.length.saturating_sub(1);
        queue.recent_installation_count += 1.0;
    }

    pub fn has_pending_snapshot(&self, donor: NodeId) -> bool {
        self.0.get(&donor).is_some_and(|queue| queue.length > 0)
    }

    pub fn has_capacity(&self, donor: NodeId) -> bool {
        self.0.get(&donor).is_none_or(|queue| {
            let added_length = QUEUE_LENGTH_PER_INSTALLATION * queue.recent_installation_count;
            (queue.length as f32) < MIN_QUEUE_LENGTH + added_length
        })
    }
}

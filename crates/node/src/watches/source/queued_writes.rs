//! Reports that a subscription has caught up. Its scan lacks the queued writes, which may have been acknowledged before the watch
//! started. They arrive as changes when they are drained, so the report waits for that, and the scan does not.

use bytes::Bytes;
use epochkv_consensus::KeyInterval;
use epochkv_kv::{EntryNumber, Store};

use super::progress::find_watched_store;
use super::{Source, Stage};
use crate::format::FeedItem;
use crate::range::RangeTable;

/// The last entry of each queue at some time, in key order.
#[derive(Debug, Default)]
pub(super) struct QueueEnds(Vec<(Bytes, EntryNumber)>);

impl QueueEnds {
    pub fn from_store(store: &Store) -> Self {
        let find_end = |key: Bytes| store.find_queue_end(&key).map(|end| (key, end));
        let mut ends = Vec::from_iter(store.iter_queued_keys().filter_map(find_end));
        ends.sort_unstable();
        Self(ends)
    }

    pub fn select_keys(&self, keys: &KeyInterval) -> Self {
        let ends = &self.0[self.0.partition_point(|(key, _)| *key < keys.start)..];
        Self(ends[..ends.partition_point(|(key, _)| keys.contains(key))].to_vec())
    }

    /// Returns whether `store` has drained all of these entries.
    fn detect_drain(&mut self, store: &Store) -> bool {
        while self.0.pop_if(|(key, end)| !store.is_entry_queued(key, *end)).is_some() {}
        self.0.is_empty()
    }
}

impl Source {
    /// Reports the live subscription `id` if it has caught up since the last call. Every executed change must have been forwarded.
    pub(super) fn report_catch_up(&mut self, id: usize, ranges: &RangeTable) {
        let subscription = &self.subscriptions[id];
        if matches!(subscription.stage, Stage::Live)
            && let Some((_, store)) = find_watched_store(subscription.range, ranges)
            && self.awaited_ends.get_mut(&id).is_some_and(|ends| ends.detect_drain(store))
        {
            self.awaited_ends.remove(&id);
            self.sessions.push_item(
                subscription.feed,
                FeedItem::CaughtUp { keys: subscription.keys.clone() },
            );
        }
    }
}

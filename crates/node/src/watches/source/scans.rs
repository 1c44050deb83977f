//! Scans the records that new subscriptions lack, within the gateways' grants and a share of the node's time.

use epochkv_consensus::KeyInterval;
use epochkv_kv::{ChangeSelection, ScanBudget};

use super::progress::{find_watched_store, get_progress_s};
use super::{CHUNK_SIZE, FeedKey, Source, Stage};
use crate::context::NodeContext;
use crate::format::{FeedItem, WatchPosition, encode_change};
use crate::range::RangeTable;
use crate::watches::segments::{find_remainder, intersect_intervals};

/// The shortest time between two rounds of scans.
const SCAN_INTERVAL_US: u64 = 1_000;
/// The elapsed time that counts toward the budget of one round.
const MAX_BUDGET_US: u64 = 8_000;
/// The budget of each elapsed microsecond, which takes about a tenth of it.
const RECORDS_PER_US: usize = 4;
const BYTES_PER_US: usize = 128;
/// What the start of a slice counts for.
const SLICE_RECORD_COUNT: usize = 64;
/// Scans use this share of the limits on items in transit, and leave the rest to live keys.
const SESSION_SHARE_PERCENT: u64 = 25;

#[derive(Debug)]
pub(super) struct Scan {
    pub since_s: u32,
    selection: ChangeSelection,
    remaining_keys: KeyInterval,
}

impl Scan {
    /// Returns the keys of which the watcher can have no state yet, so that it needs no earlier deletion.
    pub fn find_unlisted_keys(&self) -> Option<&KeyInterval> {
        self.selection.tombstones_since_s.is_none().then_some(&self.remaining_keys)
    }
}

impl Source {
    /// Starts the scan of the confirmed subscription `id`.
    pub(super) fn start_scan(
        &mut self,
        id: usize,
        requested: Option<WatchPosition>,
        ranges: &mut RangeTable,
        context: &NodeContext,
    ) {
        self.report_boots(id, ranges, context);
        let subscription = &mut self.subscriptions[id];
        let (feed, keys) = (subscription.feed, subscription.keys.clone());
        let Some((range, store)) = find_watched_store(subscription.range, ranges) else {
            return self.end_subscription(id, ranges);
        };
        let position = requested.unwrap_or(WatchPosition {
            since_s: get_progress_s(range, store),
            needs_listing: true,
        });
        let stamp_s = store.get_watch_clock().convert_to_horizon_s(position.since_s);
        // The replica that gave the position had counted this voter's horizon, or that of an earlier epoch.
        if stamp_s > range.data.durable.state.horizon_s {
            self.sessions.push_item(feed, FeedItem::Unreached(subscription.range));
            self.remove_subscription(id, ranges);
            return;
        }
        let selection = ChangeSelection {
            values_since_s: if position.needs_listing { 0 } else { stamp_s },
            // A watcher without a position has no key to delete.
            tombstones_since_s: requested.and(Some(stamp_s)),
        };
        let since_s = position.since_s;
        subscription.stage =
            Stage::Scanning(Scan { since_s, selection, remaining_keys: keys.clone() });
        self.feeds.entry(feed).or_default().scans.insert((since_s, keys.start.clone(), id));
        self.sessions.push_item(feed, FeedItem::Started { keys, position });
        self.schedule_scans(feed);
    }

    /// Gives `feed` a turn, unless it has one or needs none.
    pub(super) fn schedule_scans(&mut self, key: FeedKey) {
        let Some(feed) = self.feeds.get_mut(&key) else { return };
        if feed.granted_bytes > 0 && !feed.scans.is_empty() && !feed.is_scheduled {
            feed.is_scheduled = true;
            self.scanning_feeds.push_back(key);
        }
    }

    pub(super) fn get_next_scan_us(&self) -> u64 {
        if self.scanning_feeds.is_empty() {
            u64::MAX
        } else {
            self.scanned_at_us + SCAN_INTERVAL_US
        }
    }

    /// Scans one slice per feed in turn. Every executed change must have been forwarded.
    pub fn advance_scans(&mut self, ranges: &mut RangeTable, context: &mut NodeContext) {
        let now_us = context.get_time_us();
        if now_us < self.get_next_scan_us() {
            return;
        }
        let elapsed_us = (now_us - self.scanned_at_us).min(MAX_BUDGET_US) as usize;
        self.scanned_at_us = now_us;
        let mut budget = ScanBudget {
            record_count: RECORDS_PER_US * elapsed_us,
            size: BYTES_PER_US * elapsed_us,
        };
        while budget.record_count > 0
            && budget.size > 0
            && let Some(key) = self.scanning_feeds.pop_front()
        {
            let Some(feed) = self.feeds.get_mut(&key) else { continue };
            feed.is_scheduled = false;
            if let Some(&(.., id)) = feed.scans.first().filter(|_| feed.granted_bytes > 0)
                && self.sessions.has_room(key.0, SESSION_SHARE_PERCENT, context)
            {
                self.scan_slice(id, &mut budget, ranges, context);
            }
            budget.record_count = budget.record_count.saturating_sub(SLICE_RECORD_COUNT);
            self.schedule_scans(key);
        }
    }

    fn scan_slice(
        &mut self,
        id: usize,
        budget: &mut ScanBudget,
        ranges: &mut RangeTable,
        context: &NodeContext,
    ) {
        let subscription = &mut self.subscriptions[id];
        let (key, Stage::Scanning(scan)) = (subscription.feed, &mut subscription.stage) else {
            unreachable!("a feed lists only its scanning subscriptions")
        };
        let Some((range, store)) = find_watched_store(subscription.range, ranges) else {
            return self.end_range(self.subscriptions[id].range, ranges, context);
        };
        // A purge can come between two slices.
        let keys = scan.remaining_keys.clone();
        if scan
            .selection
            .tombstones_since_s
            .is_some_and(|since_s| !store.has_deletions_since(&keys, since_s))
        {
            self.sessions.push_item(key, FeedItem::Purged(subscription.range));
            self.remove_subscription(id, ranges);
            return;
        }
        let feed = self.feeds.get_mut(&key).expect("a subscription has a feed");
        let size = budget.size.min(CHUNK_SIZE).min(feed.granted_bytes as usize);
        let (mut slice_budget, mut changes) = (ScanBudget { size, ..*budget }, Vec::new());
        let end = store.scan_changes(&keys, scan.selection, &mut slice_budget, |change| {
            encode_change(change, &mut changes)
        });
        *budget = ScanBudget { size: budget.size.saturating_sub(changes.len()), ..slice_budget };
        feed.granted_bytes -= changes.len() as i64;
        if !changes.is_empty() {
            self.sessions
                .push_item(key, FeedItem::Changes { changes: changes.into(), is_scan: true });
            let watched = self.ranges.get_mut(&subscription.range).expect("its range is watched");
            watched.progress.has_new_changes = true;
        }
        let scanned = KeyInterval { start: Default::default(), end: end.clone() };
        subscription.live_keys = intersect_intervals(&subscription.keys, &scanned);
        if let Some(keys) = subscription.live_keys.clone() {
            self.sessions
                .push_item(key, FeedItem::Progress { keys, since_s: get_progress_s(range, store) });
        }
        match find_remainder(&keys, end) {
            Some(keys) => scan.remaining_keys = keys,
            None => {
                feed.scans.remove(&(scan.since_s, subscription.keys.start.clone(), id));
                subscription.stage = Stage::Live;
                self.report_catch_up(id, ranges);
            }
        }
    }
}

//! Sends the changes of this node's replicas to the gateways that have subscribed to them.
//!
//! A subscription has keys of one replica. It waits for a read, and then scans the records that its position lacks, in key
//! order. The scanned keys are *live*: each of their executed changes is sent. A change of another key is dropped, because
//! the scan will find its record. So nothing is copied or buffered for a scan, however long it takes.

mod boots;
mod prefix_index;
mod progress;
mod queued_writes;
mod scans;
mod sessions;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use epochkv_consensus::{KeyInterval, NodeId, RangeId};
use epochkv_control::Route;
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;

use self::prefix_index::PrefixIndex;
use self::progress::{RangeProgress, find_watched_store};
use self::queued_writes::QueueEnds;
use self::scans::Scan;
use self::sessions::SourceSessions;
use super::segments::{find_remainder, intersect_intervals};
use super::session_channel::Delivery;
use super::transport::Transport;
use crate::context::NodeContext;
use crate::format::{
    FeedCommand, FeedId, FeedItem, SessionId, SessionReceipt, WatchContent, WatchPosition,
    WatchTarget, encode_change,
};
use crate::range::RangeTable;
use crate::requests::{Caller, InternalResponse};
use crate::state_events::WatchedChange;
use crate::transactions::NodeParts;
use crate::{ClusterVersion, CopyRequest, Request, Response};

/// Further subscriptions end at once, so their gateways try other replicas.
const MAX_SUBSCRIPTION_COUNT: usize = 500_000;
/// The most reads that confirm subscriptions at a time.
const MAX_READ_COUNT: usize = 512;
/// An item of changes ends with the one that takes it to this size.
const CHUNK_SIZE: usize = 128 << 10;

/// A gateway, and one of its feeds.
type FeedKey = (NodeId, FeedId);

#[derive(Debug)]
enum Stage {
    /// It waits for the read with this token, or for the next one.
    Confirming {
        position: Option<WatchPosition>,
        read_token: Option<u64>,
    },
    Scanning(Scan),
    Live,
}

#[derive(Debug)]
struct Subscription {
    feed: FeedKey,
    range: RangeId,
    target: WatchTarget,
    keys: KeyInterval,
    stage: Stage,
    /// The keys whose changes are sent, which are the first of `keys`.
    live_keys: Option<KeyInterval>,
}

#[derive(Debug, Default)]
struct Feed {
    subscription_ids: FxHashSet<usize>,
    /// The scanning subscriptions by their position, so that a slow watcher advances its oldest keys first.
    scans: BTreeSet<(u32, bytes::Bytes, usize)>,
    /// What the scans may still send. The last change of a slice can make it negative.
    granted_bytes: i64,
    /// Whether it is in [`Source::scanning_feeds`].
    is_scheduled: bool,
}

#[derive(Debug, Default)]
struct WatchedRange {
    index: PrefixIndex,
    /// The subscriptions that wait for a read. It may also have ended ones.
    confirming_ids: Vec<usize>,
    progress: RangeProgress,
}

#[derive(Debug, Default)]
pub(super) struct Source {
    sessions: SourceSessions,
    feeds: FxHashMap<FeedKey, Feed>,
    subscriptions: Slab<Subscription>,
    /// For each confirmed subscription that has not caught up, the queues of its keys at the confirmation.
    awaited_ends: BTreeMap<usize, QueueEnds>,
    ranges: BTreeMap<RangeId, WatchedRange>,
    /// The ranges with subscriptions for which no read has started.
    unread_ranges: BTreeSet<RangeId>,
    /// The running reads by token.
    reads: FxHashMap<u64, RangeId>,
    read_count: u64,
    /// The feeds that may have a scan and a grant, in the order of their turns.
    scanning_feeds: VecDeque<FeedKey>,
    scanned_at_us: u64,
    next_progress_us: u64,
    /// Whether the subscriptions from below cluster version 6 have got their boots.
    has_reported_boots: bool,
}

impl Source {
    pub fn is_idle(&self) -> bool {
        self.sessions.is_empty()
            && self.reads.is_empty()
            && self.unread_ranges.is_empty()
            && self.scanning_feeds.is_empty()
    }

    pub fn get_subscription_count(&self) -> usize {
        self.subscriptions.len()
    }

    pub fn get_buffered_bytes(&self) -> u64 {
        self.sessions.get_unacknowledged_bytes()
    }

    pub fn get_next_deadline_us(&self, context: &NodeContext) -> u64 {
        let has_changes = context.events.get_state_events().has_watched_changes();
        let can_read = !self.unread_ranges.is_empty() && self.reads.len() < MAX_READ_COUNT;
        if has_changes || can_read || self.sessions.has_due_items(context) {
            0
        } else {
            self.get_next_scan_us()
        }
    }

    /// Returns whether the message starts the session of `gateway`, or is its next one.
    ///
    /// The first message is never retransmitted, because only an open session sends receipts. So no session opens twice.
    pub fn accept_message(
        &mut self,
        (gateway, session): (NodeId, SessionId),
        counts @ (sequence, _): (u64, u64),
        has_commands: bool,
        transport: &mut Transport,
        NodeParts { ranges, context, .. }: &mut NodeParts,
    ) -> bool {
        if sequence == 0 {
            self.close_session(gateway, ranges);
            self.sessions.open_session(gateway, session, context);
        }
        if self.sessions.has_session(gateway, session) {
            match self.sessions.receive_message(gateway, counts, has_commands, context) {
                Delivery::Accept => return true,
                Delivery::Discard => return false,
                Delivery::EndSession => self.close_session(gateway, ranges),
            }
        }
        let path = context.create_relay_path(gateway);
        transport.send_content(path, WatchContent::Reset(session), context);
        false
    }

    /// If this ends the session, the gateway's next message gets a reset.
    pub fn handle_receipt(
        &mut self,
        (gateway, session): (NodeId, SessionId),
        receipt: SessionReceipt,
        transport: &mut Transport,
        NodeParts { ranges, context, .. }: &mut NodeParts,
    ) {
        if self.sessions.has_session(gateway, session)
            && !self.sessions.handle_receipt(gateway, receipt, transport, context)
        {
            self.close_session(gateway, ranges);
        }
    }

    pub fn handle_command(
        &mut self,
        feed: FeedKey,
        command: FeedCommand,
        ranges: &mut RangeTable,
        context: &NodeContext,
    ) {
        match command {
            FeedCommand::Subscribe { target, keys, position } => {
                let mut remainder = Some(keys);
                while let Some(keys) = remainder {
                    remainder =
                        self.subscribe_to_range(feed, &target, keys, position, ranges, context);
                }
            }
            FeedCommand::Grant(size) => {
                self.feeds.entry(feed).or_default().granted_bytes += i64::from(size);
                self.schedule_scans(feed);
            }
            FeedCommand::Close => self.close_feed(feed, ranges),
        }
    }

    /// Subscribes to the keys that the range of the first of `keys` has. Returns the others.
    fn subscribe_to_range(
        &mut self,
        feed: FeedKey,
        target: &WatchTarget,
        keys: KeyInterval,
        position: Option<WatchPosition>,
        ranges: &mut RangeTable,
        context: &NodeContext,
    ) -> Option<KeyInterval> {
        let range = ranges.find_id_by_key(&keys.start).and_then(|id| ranges.find(id));
        let Some(range) = range.filter(|range| {
            (range.is_serving() || range.is_about_to_serve())
                && self.subscriptions.len() < MAX_SUBSCRIPTION_COUNT
        }) else {
            self.report_end(feed, keys, ranges);
            return None;
        };
        let (id, interval) = (range.data.id, range.data.interval.clone());
        let subscription = Subscription {
            feed,
            range: id,
            target: target.clone(),
            keys: intersect_intervals(&keys, &interval)?,
            stage: Stage::Confirming { position, read_token: None },
            live_keys: None,
        };
        let subscription_id = self.insert_subscription(subscription, ranges, context);
        self.ranges.entry(id).or_default().confirming_ids.push(subscription_id);
        self.unread_ranges.insert(id);
        find_remainder(&keys, interval.end)
    }

    fn insert_subscription(
        &mut self,
        subscription: Subscription,
        ranges: &mut RangeTable,
        context: &NodeContext,
    ) -> usize {
        // The range's other subscriptions then belong to a replica that this one has replaced.
        if find_watched_store(subscription.range, ranges).is_none() {
            self.end_range(subscription.range, ranges, context);
        }
        let id = self.subscriptions.vacant_key();
        let range = ranges.find_mut(subscription.range).expect("a new subscription has a replica");
        range.data.volatile.is_watched = true;
        let watched = self.ranges.entry(subscription.range).or_default();
        watched.index.insert_id(subscription.target.get_prefix(), id);
        watched.progress.spanning_count += usize::from(subscription.spans_ranges());
        self.feeds.entry(subscription.feed).or_default().subscription_ids.insert(id);
        self.subscriptions.insert(subscription)
    }

    fn remove_subscription(&mut self, id: usize, ranges: &mut RangeTable) -> Subscription {
        let subscription = self.subscriptions.remove(id);
        self.awaited_ends.remove(&id);
        let feed = self.feeds.get_mut(&subscription.feed).expect("a subscription has a feed");
        feed.subscription_ids.remove(&id);
        if let Stage::Scanning(scan) = &subscription.stage {
            feed.scans.remove(&(scan.since_s, subscription.keys.start.clone(), id));
        }
        let watched = self.ranges.get_mut(&subscription.range).expect("its range is watched");
        watched.index.remove_id(subscription.target.get_prefix(), id);
        watched.progress.spanning_count -= usize::from(subscription.spans_ranges());
        if watched.index.is_empty() {
            self.ranges.remove(&subscription.range);
            if let Some(range) = ranges.find_mut(subscription.range) {
                range.data.volatile.is_watched = false;
            }
        }
        subscription
    }

    fn report_end(&mut self, feed: FeedKey, keys: KeyInterval, ranges: &RangeTable) {
        let range = ranges.find_id_by_key(&keys.start).and_then(|id| ranges.find(id));
        let route = range.map(|range| Box::new(Route::from_epoch(range.get_epoch())));
        self.sessions.push_item(feed, FeedItem::Ended { keys, route });
    }

    /// Reports the end of `keys`, whose replica has missed versions for another reason than a move.
    fn report_interruption(
        &mut self,
        feed: FeedKey,
        keys: KeyInterval,
        ranges: &RangeTable,
        context: &NodeContext,
    ) {
        match context.get_cluster_version() >= ClusterVersion::V6 {
            true => self.sessions.push_item(feed, FeedItem::Interrupted),
            false => self.report_end(feed, keys, ranges),
        }
    }

    /// Makes the gateway subscribe again within its call. That skips versions of the live keys, so there must be none, or
    /// the watcher must have fallen behind, or the replica must have moved.
    fn end_subscription(&mut self, id: usize, ranges: &mut RangeTable) {
        let Subscription { feed, keys, .. } = self.remove_subscription(id, ranges);
        self.report_end(feed, keys, ranges);
    }

    fn list_subscription_ids(&self, range: RangeId) -> Vec<usize> {
        self.ranges.get(&range).into_iter().flat_map(|watched| watched.index.iter_ids()).collect()
    }

    /// Ends the subscriptions of a replica that no longer reports every change.
    fn end_range(&mut self, range: RangeId, ranges: &mut RangeTable, context: &NodeContext) {
        for id in self.list_subscription_ids(range) {
            let subscription = &self.subscriptions[id];
            if subscription.live_keys.is_none() || subscription.has_moved(ranges, context) {
                self.end_subscription(id, ranges);
            } else {
                let Subscription { feed, keys, .. } = self.remove_subscription(id, ranges);
                self.report_interruption(feed, keys, ranges, context);
            }
        }
    }

    fn close_feed(&mut self, feed: FeedKey, ranges: &mut RangeTable) {
        let ids = self.feeds.get(&feed).map(|feed| feed.subscription_ids.clone());
        ids.into_iter().flatten().for_each(|id| _ = self.remove_subscription(id, ranges));
        self.feeds.remove(&feed);
    }

    fn close_session(&mut self, gateway: NodeId, ranges: &mut RangeTable) {
        let feeds = Vec::from_iter(self.feeds.keys().copied().filter(|feed| feed.0 == gateway));
        feeds.into_iter().for_each(|feed| self.close_feed(feed, ranges));
        self.sessions.close_session(gateway);
    }

    /// Gives the live keys of the split range `id` to its `parts`, which have just opened with its state. Its changes must
    /// have been forwarded.
    pub fn divide_subscriptions(
        &mut self,
        id: RangeId,
        parts: &[RangeId],
        ranges: &mut RangeTable,
        context: &NodeContext,
    ) {
        let ids = self.list_subscription_ids(id).into_iter();
        let subscriptions = Vec::from_iter(
            ids.map(|id| (self.awaited_ends.remove(&id), self.remove_subscription(id, ranges))),
        );
        for (awaited_ends, Subscription { feed, target, keys, live_keys, .. }) in subscriptions {
            let mut remainder = Some(keys);
            // A part that is missing here has arrived as a snapshot. The subscription ends from there on.
            while let Some(keys) = &remainder
                && let Some(range) =
                    ranges.find_id_by_key(&keys.start).filter(|id| parts.contains(id))
                && let Some(part) = ranges.find(range)
                && let Some(live_keys) =
                    live_keys.as_ref().and_then(|live| intersect_intervals(live, keys))
                && let Some(part_keys) = intersect_intervals(&live_keys, &part.data.interval)
            {
                remainder = find_remainder(keys, part_keys.end.clone());
                let (target, live_keys) = (target.clone(), Some(part_keys.clone()));
                let part_ends = awaited_ends.as_ref().map(|ends| ends.select_keys(&part_keys));
                let subscription = Subscription {
                    feed,
                    range,
                    target,
                    keys: part_keys,
                    stage: Stage::Live,
                    live_keys,
                };
                let id = self.insert_subscription(subscription, ranges, context);
                self.awaited_ends.extend(part_ends.map(|ends| (id, ends)));
            }
            match remainder {
                Some(keys) if live_keys.is_some_and(|live| live.overlaps(&keys)) => {
                    self.report_interruption(feed, keys, ranges, context)
                }
                Some(keys) => self.report_end(feed, keys, ranges),
                None => {}
            }
        }
    }

    /// Adds the executed changes of live keys to their sessions. A feed loses its subscriptions if its session does not admit them,
    /// or if one of its changes lacks the value.
    pub fn forward_changes(&mut self, ranges: &mut RangeTable, context: &mut NodeContext) {
        if !context.events.get_state_events().has_watched_changes() {
            return;
        }
        let changes = context.events.get_state_sink().take_watched_changes();
        // `None` once a change of the feed has been dropped.
        let mut chunks = FxHashMap::<FeedKey, Option<Vec<u8>>>::default();
        let sessions = &mut self.sessions;
        let mut push_chunk = |feed: FeedKey, chunk: Vec<u8>| {
            sessions.admit_changes(feed, chunk.len(), context).then(|| {
                sessions
                    .push_item(feed, FeedItem::Changes { changes: chunk.into(), is_scan: false });
                Vec::new()
            })
        };
        let mut open_bytes = 0;
        let mut push_chunks = |chunks: &mut FxHashMap<FeedKey, Option<Vec<u8>>>| {
            for (&feed, slot) in chunks {
                if let Some(chunk) = slot.take_if(|chunk| !chunk.is_empty()) {
                    *slot = push_chunk(feed, chunk);
                }
            }
        };
        for (range, change) in changes.iter_changes() {
            let Some(WatchedRange { index, progress, .. }) = self.ranges.get_mut(&range) else {
                continue;
            };
            let key = change.get_key();
            for id in index.iter_matching_ids(key) {
                let Subscription { feed, live_keys, .. } = &self.subscriptions[id];
                if live_keys.as_ref().is_some_and(|keys| keys.contains(key))
                    && let Some(chunk) = chunks.entry(*feed).or_insert(Some(Vec::new()))
                {
                    progress.has_new_changes = true;
                    let WatchedChange::Complete(change) = change else {
                        chunks.insert(*feed, None);
                        continue;
                    };
                    let size = chunk.len();
                    encode_change(change, chunk);
                    open_bytes += chunk.len() - size;
                    if open_bytes >= CHUNK_SIZE {
                        push_chunks(&mut chunks);
                        open_bytes = 0;
                    }
                }
            }
        }
        push_chunks(&mut chunks);
        let dropped_feeds =
            chunks.into_iter().filter_map(|(feed, slot)| slot.is_none().then_some(feed));
        for feed in dropped_feeds {
            context.count_event("watch_source_overflow");
            for id in self.feeds[&feed].subscription_ids.clone() {
                self.end_subscription(id, ranges);
            }
        }
    }

    /// Starts one read per range for its new subscriptions. The replica then has every change that any other had executed
    /// before they arrived, so no key goes back.
    pub fn start_reads(&mut self, NodeParts { ranges, requests, context }: &mut NodeParts) {
        while self.reads.len() < MAX_READ_COUNT
            && let Some(range) = self.unread_ranges.pop_first()
        {
            let Some(watched) = self.ranges.get(&range) else { continue };
            self.read_count += 1;
            let token = self.read_count;
            for &id in &watched.confirming_ids {
                if let Some(subscription) = self.subscriptions.get_mut(id)
                    && let Stage::Confirming { read_token, .. } = &mut subscription.stage
                    && subscription.range == range
                {
                    read_token.get_or_insert(token);
                }
            }
            self.reads.insert(token, range);
            let request = Request::Copy(CopyRequest { range, is_point: false });
            requests.start_request(request, Caller::Watch { token }, ranges, context);
        }
    }

    /// Starts the scans of the subscriptions that waited for a read, or ends them if that has failed.
    pub fn handle_read(
        &mut self,
        InternalResponse { token, response, .. }: InternalResponse,
        ranges: &mut RangeTable,
        context: &NodeContext,
    ) {
        let range = self.reads.remove(&token).expect("each read has one response");
        let Some(watched) = self.ranges.get_mut(&range) else { return };
        let mut confirmed = BTreeMap::new();
        watched.confirming_ids.retain(|&id| {
            match self.subscriptions.get(id).map(|entry| &entry.stage) {
                Some(&Stage::Confirming { position, read_token }) if read_token == Some(token) => {
                    confirmed.insert(id, position);
                    false
                }
                stage => matches!(stage, Some(Stage::Confirming { .. })),
            }
        });
        let store = find_watched_store(range, ranges).map(|(_, store)| store);
        let queue_ends = store.map(QueueEnds::from_store).unwrap_or_default();
        for (id, position) in confirmed {
            match response {
                Response::Copy(_) => {
                    self.awaited_ends
                        .insert(id, queue_ends.select_keys(&self.subscriptions[id].keys));
                    self.start_scan(id, position, ranges, context);
                }
                _ => self.end_subscription(id, ranges),
            }
        }
    }

    pub fn send_items(&mut self, transport: &mut Transport, context: &mut NodeContext) {
        self.sessions.send_items(transport, context);
    }
}

impl Subscription {
    /// Returns whether this node is no longer a member of the range. A range that was split has not moved.
    fn has_moved(&self, ranges: &RangeTable, context: &NodeContext) -> bool {
        match ranges.find(self.range) {
            Some(range) => !range.get_role().is_member(),
            None => context.find_route(&self.keys.start).is_some_and(|route| {
                route.range == self.range && !route.nodes.contains(&context.get_own_id())
            }),
        }
    }

    /// Returns whether the watch has further keys, whose positions its cursor merges with this one.
    fn spans_ranges(&self) -> bool {
        self.keys != self.target.to_interval()
    }
}

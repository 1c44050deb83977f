//! One watch: its queue of items, and the position and source of each of its keys.
//!
//! Items take effect only when a poll takes them from the queue. So the positions describe what the client has been given,
//! and the queue can be discarded at any time.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use epochkv_consensus::{KeyInterval, NodeId};

use super::routing::{Outage, get_grant_bytes, select_source};
use super::sessions::{GatewaySessions, SourceId};
use crate::context::NodeContext;
use crate::format::{
    BootHash, FeedCommand, FeedId, FeedItem, WatchPosition, WatchTarget, decode_change,
};
use crate::watches::api::{WATCH_HEARTBEAT_INTERVAL, WatchError, WatchRequest, WatchUpdate};
use crate::watches::cursor::{Cursor, CursorScope};
use crate::watches::segments::{SegmentMap, find_remainder, intersect_intervals};
use crate::{ClusterVersion, Refusal};

/// An update ends with the item that takes it to this size.
const UPDATE_SIZE: usize = 512 << 10;
const HEARTBEAT_INTERVAL_US: u64 = WATCH_HEARTBEAT_INTERVAL.as_micros() as u64;
/// For this long after a change, each new cursor is an update. An idle watch gets its cursors with the heartbeats.
const ACTIVE_DURATION_US: u64 = 5_000_000;
/// The time between two attempts at the keys without a source.
const RETRY_INTERVAL_US: u64 = 100_000;
/// The time that each segment adds to the interval between two cursors, which bounds the cost of their encoding.
const CURSOR_US_PER_SEGMENT: u64 = 100;
/// How long a small cursor is preferred to later large ones, such as those in the middle of a catch-up.
const MAX_SMALL_CURSOR_AGE_US: u64 = 60_000_000;

/// How far the subscription of some keys is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Requested,
    Started,
    CaughtUp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Segment {
    /// `None` until a source has started a watch without a cursor.
    position: Option<WatchPosition>,
    source: Option<SourceId>,
    stage: Stage,
    /// Set from the end of a subscription until the start of the next.
    outage: Option<Outage>,
}

/// The cursor that updates carry.
#[derive(Debug)]
struct PublishedCursor {
    bytes: Bytes,
    is_small: bool,
    created_at_us: u64,
}

#[derive(Debug)]
pub(super) struct Watch {
    pub feed: FeedId,
    pub is_polled: bool,
    /// The limit of the open poll.
    pub max_update_bytes: usize,
    /// The time under which the gateway's timers have it.
    pub due_us: u64,
    target: WatchTarget,
    scope: CursorScope,
    segments: SegmentMap<Segment>,
    key_version: u64,
    /// See [`Cursor::boot`].
    boot: Option<BootHash>,
    /// Set until a source has shown that `boot` is of this history. Meanwhile the cursor stays as the client sent it.
    awaits_boots: bool,
    /// Whether scans get grants. They do once the cursor names this history, so each change follows such a cursor.
    has_grants: bool,
    sources: BTreeSet<SourceId>,
    /// `None` is the end of the source's session.
    queue: VecDeque<(SourceId, Option<FeedItem>)>,
    queue_bytes: usize,
    /// When the queue last ceased to be empty.
    queued_since_us: u64,
    /// Set while a segment has no source.
    next_attempt_us: Option<u64>,
    attempted_at_us: u64,
    /// `None` until each key has a position.
    cursor: Option<PublishedCursor>,
    /// Set while the positions are later than `cursor`.
    has_new_positions: bool,
    next_cursor_us: u64,
    /// The highest stage that all keys have had together. Each rise is an update.
    stage: Stage,
    next_heartbeat_us: u64,
    active_until_us: u64,
}

impl Watch {
    pub fn new(
        watch_id: u64,
        request: WatchRequest,
        context: &NodeContext,
    ) -> Result<Self, WatchError> {
        let cluster_id = context.get_metadata().cluster_id.ok_or(Refusal::Uninitialized)?;
        let (prefix, version) = (request.target.get_prefix(), context.get_cluster_version());
        if !matches!(&request.target, WatchTarget::Prefix(prefix) if prefix.is_empty()) {
            epochkv_kv::validate_key(prefix)
                .map_err(|error| Refusal::Invalid(error.to_string()))?;
        }
        if version < ClusterVersion::V5 {
            return Err(Refusal::Invalid(format!(
                "watches need cluster version 5, and this node has {version}; upgrade all nodes"
            ))
            .into());
        }
        let (scope, now_us) = (CursorScope::new(cluster_id, &request), context.get_time_us());
        let mut segments = SegmentMap::new(request.target.to_interval(), Segment::default());
        let (mut key_version, mut boot, mut cursor) = (0, None, None);
        if let Some(bytes) = request.cursor {
            let mut decoded = Cursor::decode(&bytes, scope)?;
            decoded.merge_excess_runs(prefix, |key| {
                context
                    .get_directory()
                    .find_route(key)
                    .is_some_and(|route| route.interval.start == key)
            });
            for (suffix, position) in &decoded.runs {
                let keys = KeyInterval { start: [&prefix[..], suffix].concat().into(), end: None };
                segments.update_keys(&keys, |segment| segment.position = Some(*position));
            }
            (key_version, boot) = (decoded.key_version, decoded.boot);
            cursor = Some(PublishedCursor {
                bytes: decoded.encode(),
                is_small: decoded.is_small(),
                created_at_us: now_us,
            });
        }
        let awaits_boots = version >= ClusterVersion::V6;
        if boot.is_some() && !awaits_boots {
            // This node has yet to adopt the cluster version of the one that gave the cursor.
            return Err(Refusal::Unavailable.into());
        }
        Ok(Self {
            feed: FeedId { watch_id, generation: 0 },
            is_polled: false,
            max_update_bytes: 0,
            due_us: u64::MAX,
            target: request.target,
            scope,
            segments,
            key_version,
            boot,
            awaits_boots,
            has_grants: cursor.is_some() && !awaits_boots,
            sources: BTreeSet::new(),
            queue: VecDeque::new(),
            queue_bytes: 0,
            queued_since_us: now_us,
            next_attempt_us: Some(0),
            attempted_at_us: 0,
            cursor,
            has_new_positions: false,
            next_cursor_us: 0,
            stage: Stage::Requested,
            next_heartbeat_us: now_us + HEARTBEAT_INTERVAL_US,
            active_until_us: 0,
        })
    }

    pub fn get_queue_bytes(&self) -> usize {
        self.queue_bytes
    }

    /// Returns the size of the queue times its age. A watcher that keeps up has a small one, also during a burst.
    pub fn get_backlog(&self, now_us: u64) -> u128 {
        self.queue_bytes as u128 * u128::from(now_us - self.queued_since_us + 1)
    }

    /// Queues an item of `source`, or with `None` the end of its session.
    pub fn push_item(&mut self, source: SourceId, item: Option<FeedItem>, now_us: u64) {
        if self.queue.is_empty() {
            self.queued_since_us = now_us;
        }
        self.queue_bytes += item.as_ref().map_or(0, FeedItem::get_size);
        self.queue.push_back((source, item));
    }

    /// Discards the queue and ends the subscriptions. The next poll subscribes again from the positions.
    pub fn unsubscribe_all(&mut self, sessions: &mut GatewaySessions) {
        for source in std::mem::take(&mut self.sources) {
            sessions.push_command(source, self.feed, FeedCommand::Close);
        }
        self.feed.generation += 1;
        (self.queue, self.queue_bytes, self.next_attempt_us) = (VecDeque::new(), 0, Some(0));
        self.segments.update_all(|segment| {
            *segment = Segment { position: segment.position, ..Segment::default() }
        });
    }

    /// Returns when an open poll must be evaluated again, if no item arrives.
    pub fn get_next_deadline_us(&self) -> u64 {
        if !self.queue.is_empty() {
            return 0;
        }
        let awaits_cursor = self.has_new_positions
            && !self.awaits_boots
            && self.next_cursor_us < self.active_until_us;
        let deadlines =
            self.next_attempt_us.into_iter().chain(awaits_cursor.then_some(self.next_cursor_us));
        deadlines.fold(self.next_heartbeat_us, u64::min)
    }

    /// Takes items from the queue, and returns the result of the open poll if one is due.
    pub fn take_result(
        &mut self,
        sessions: &mut GatewaySessions,
        context: &mut NodeContext,
    ) -> Result<Option<WatchUpdate>, WatchError> {
        let (now_us, mut chunks, mut size) = (context.get_time_us(), Vec::new(), 0);
        while size < UPDATE_SIZE
            && let Some((source, item)) = self.queue.pop_front_if(|(_, item)| match item {
                Some(FeedItem::Changes { changes, .. }) => {
                    size + changes.len() <= self.max_update_bytes
                }
                // It can end the watch, so the earlier changes get an update of their own.
                Some(FeedItem::Interrupted) | None => chunks.is_empty(),
                Some(_) => true,
            })
        {
            size += item.as_ref().map_or(0, FeedItem::get_size);
            match item {
                Some(item) => chunks.extend(self.apply_item(source, item, sessions, context)?),
                None => self.handle_session_end(source, now_us)?,
            }
        }
        self.queue_bytes -= size;
        if self.next_attempt_us.is_some_and(|attempt_us| attempt_us <= now_us) {
            self.subscribe_to_sources(sessions, context)?;
        }
        let next_update_bytes = self.queue.front().map_or(0, |(_, item)| {
            item.as_ref().map_or(0, FeedItem::get_size).max(self.queue_bytes.min(UPDATE_SIZE))
        });
        let has_new_stage = self.advance_stage();
        if !chunks.is_empty() {
            self.active_until_us = now_us + ACTIVE_DURATION_US;
        }
        let is_due = has_new_stage || now_us >= self.next_heartbeat_us || !chunks.is_empty();
        let is_first = !self.has_grants;
        let has_new_cursor = self.has_new_positions
            && !self.awaits_boots
            && (is_due || is_first || self.next_cursor_us < self.active_until_us)
            && (has_new_stage
                || is_first
                || now_us >= self.next_cursor_us
                || self.segments.get_segment_count() == 1)
            && self.publish_cursor(now_us);
        if is_first && !self.awaits_boots && self.cursor.is_some() {
            self.has_grants = true;
            for &source in &self.sources {
                sessions.push_command(
                    source,
                    self.feed,
                    FeedCommand::Grant(get_grant_bytes(context)),
                );
            }
        }
        if !is_due && !has_new_cursor && next_update_bytes == 0 {
            return Ok(None);
        }
        self.next_heartbeat_us = now_us + HEARTBEAT_INTERVAL_US;
        let cursor = self.cursor.as_ref().map(|cursor| cursor.bytes.clone());
        let is_caught_up = self.stage == Stage::CaughtUp;
        Ok(Some(WatchUpdate { chunks, cursor, is_caught_up, next_update_bytes }))
    }

    fn advance_stage(&mut self) -> bool {
        let stages = self.segments.iter_starts().map(|(_, segment)| segment.stage);
        let has_risen = stages.clone().all(|stage| stage > self.stage);
        if has_risen {
            self.stage = stages.min().expect("a watch has keys");
        }
        has_risen
    }

    /// Returns the changes that the item has for the client.
    fn apply_item(
        &mut self,
        source: SourceId,
        item: FeedItem,
        sessions: &mut GatewaySessions,
        context: &mut NodeContext,
    ) -> Result<Option<Bytes>, WatchError> {
        let now_us = context.get_time_us();
        match item {
            FeedItem::Changes { changes, is_scan } => {
                if is_scan {
                    sessions.push_command(
                        source,
                        self.feed,
                        FeedCommand::Grant(changes.len() as u32),
                    );
                }
                return Ok(self.record_key_version(&changes).then_some(changes));
            }
            FeedItem::Started { keys, position } => {
                self.has_new_positions = true;
                self.segments.update_keys(&keys, |segment| {
                    segment.position = segment.position.max(Some(position));
                    (segment.stage, segment.outage) = (Stage::Started, None);
                });
            }
            FeedItem::Progress { keys, since_s } => {
                self.has_new_positions = true;
                self.segments.update_keys(&keys, |segment| {
                    // The position of an earlier source stays true.
                    let since_s = segment.position.map_or(since_s, |old| old.since_s.max(since_s));
                    segment.position = Some(WatchPosition { since_s, needs_listing: false });
                    segment.stage = segment.stage.max(Stage::Started);
                });
            }
            FeedItem::CaughtUp { keys } => {
                self.segments.update_keys(&keys, |segment| segment.stage = Stage::CaughtUp);
            }
            FeedItem::Ended { keys, route } => {
                context.count_event("watch_subscription_ended");
                let known = context.find_route(&keys.start).map(|route| route.number);
                if let Some(route) = route.filter(|route| Some(route.number) > known) {
                    context.add_route_hints(vec![*route]);
                }
                self.segments.update_keys(&keys, |segment| segment.remove_source(now_us));
                self.schedule_attempt(now_us);
            }
            FeedItem::Interrupted => {
                context.count_event("watch_interrupted");
                return Err(Refusal::Unavailable.into());
            }
            FeedItem::Boots { source, named } => self.adopt_boot(source, &named)?,
            FeedItem::Purged(range) => {
                return Err(WatchError::CursorExpired(format!(
                    "the cursor is too old: range {range} has removed the history of later deletions"
                )));
            }
            FeedItem::Unreached(range) => {
                return Err(WatchError::CursorExpired(format!(
                    "the cursor is later than range {range}, so the cluster has returned to an earlier state"
                )));
            }
        }
        Ok(None)
    }

    /// Checks the client's cursor against the first `named` boots, and puts the boot of the `source` into the next cursors. A
    /// node does not outlive its history, so one check suffices.
    fn adopt_boot(&mut self, source: BootHash, named: &[BootHash]) -> Result<(), WatchError> {
        let is_missing = self.boot.replace(source).is_some_and(|boot| !named.contains(&boot));
        if std::mem::take(&mut self.awaits_boots) && is_missing {
            return Err(WatchError::CursorExpired(
                "the cursor is not of the cluster's recent history, so the cluster may have returned to an earlier state".into(),
            ));
        }
        self.has_new_positions = true;
        Ok(())
    }

    /// Returns false if `changes` only repeat the last change of a watch on one key.
    fn record_key_version(&mut self, mut changes: &[u8]) -> bool {
        if matches!(self.target, WatchTarget::Prefix(_)) {
            return true;
        }
        self.has_new_positions = true;
        let last = std::iter::from_fn(|| decode_change(&mut changes)).last();
        last.is_some_and(|last| {
            std::mem::replace(&mut self.key_version, last.version) != last.version
        })
    }

    /// Fails if the session may have lost changes. A new subscription would skip their versions, although the cause can be a
    /// fault of this node or of one link, and no failure of the replica.
    fn handle_session_end(&mut self, source: SourceId, now_us: u64) -> Result<(), Refusal> {
        let has_started =
            |segment: &Segment| segment.source == Some(source) && segment.stage >= Stage::Started;
        if self.has_grants && self.segments.iter_starts().any(|(_, segment)| has_started(segment)) {
            return Err(Refusal::Unavailable);
        }
        self.sources.remove(&source);
        self.segments.update_all(|segment| {
            if segment.source == Some(source) {
                segment.remove_source(now_us);
            }
        });
        self.schedule_attempt(now_us);
        Ok(())
    }

    fn schedule_attempt(&mut self, now_us: u64) {
        self.next_attempt_us.get_or_insert((self.attempted_at_us + RETRY_INTERVAL_US).max(now_us));
    }

    /// Subscribes to one replica of each range with keys that have no source.
    fn subscribe_to_sources(
        &mut self,
        sessions: &mut GatewaySessions,
        context: &mut NodeContext,
    ) -> Result<(), Refusal> {
        let now_us = context.get_time_us();
        (self.next_attempt_us, self.attempted_at_us) = (None, now_us);
        for (keys, segment) in self.segments.list_segments(|segment| segment.source.is_none()) {
            let mut remainder = Some(keys);
            while let Some(keys) = remainder {
                let (node, end) = select_source(&keys.start, segment.outage, context)?;
                let range_keys = KeyInterval { start: keys.start.clone(), end: end.clone() };
                remainder = find_remainder(&keys, end);
                let keys = intersect_intervals(&keys, &range_keys).expect("a route has its key");
                match node {
                    Some(node) => {
                        self.subscribe_to_node(node, keys, segment.position, sessions, context)
                    }
                    None => {
                        self.segments.update_keys(&keys, |segment| segment.remove_source(now_us));
                        self.schedule_attempt(now_us);
                    }
                }
            }
        }
        Ok(())
    }

    fn subscribe_to_node(
        &mut self,
        node: NodeId,
        keys: KeyInterval,
        position: Option<WatchPosition>,
        sessions: &mut GatewaySessions,
        context: &NodeContext,
    ) {
        let source = sessions.join_session(node, self.feed.watch_id, context);
        if self.sources.insert(source) && self.has_grants {
            sessions.push_command(source, self.feed, FeedCommand::Grant(get_grant_bytes(context)));
        }
        self.segments.update_keys(&keys, |segment| segment.source = Some(source));
        let command = FeedCommand::Subscribe { target: self.target.clone(), keys, position };
        sessions.push_command(source, self.feed, command);
    }

    /// Encodes the positions. Returns whether that has changed the cursor.
    fn publish_cursor(&mut self, now_us: u64) -> bool {
        self.has_new_positions = false;
        self.next_cursor_us =
            now_us + CURSOR_US_PER_SEGMENT * self.segments.get_segment_count() as u64;
        let prefix_size = self.target.get_prefix().len();
        let runs = self
            .segments
            .iter_starts()
            .map(|(start, segment)| Some((start.slice(prefix_size..), segment.position?)));
        let Some(runs) = runs.collect::<Option<Vec<_>>>() else { return false };
        let mut cursor = Cursor::new(self.scope, self.key_version, &runs);
        cursor.boot = self.boot;
        let (bytes, is_small) = (cursor.encode(), cursor.is_small());
        if self.has_grants
            && self.cursor.as_ref().is_some_and(|old| {
                old.is_small && !is_small && now_us < old.created_at_us + MAX_SMALL_CURSOR_AGE_US
            })
        {
            return false;
        }
        let published = PublishedCursor { bytes: bytes.clone(), is_small, created_at_us: now_us };
        self.cursor.replace(published).is_none_or(|old| old.bytes != bytes)
    }
}

impl Segment {
    fn remove_source(&mut self, now_us: u64) {
        (self.source, self.stage) = (None, Stage::Requested);
        self.outage = Some(Outage::add_failure(self.outage, now_us));
    }
}

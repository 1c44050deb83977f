//! A source's sessions: the order of their messages, the wait for the sync, and the limit on unacknowledged items.

use std::collections::{BTreeMap, VecDeque};

use epochkv_consensus::{LogPosition, NodeId};
use rustc_hash::FxHashMap;

use crate::context::NodeContext;
use crate::format::{FeedId, FeedItem, SessionId, SessionReceipt, WatchContent};
use crate::watches::session_channel::{Delivery, SessionChannel};
use crate::watches::transport::{Transport, get_buffer_limit_bytes};

/// The silence after which a gateway's subscriptions end.
const SESSION_TIMEOUT_US: u64 = 10_000_000;

/// Feeds with few changes may fill the items in transit to this percentage of their limits.
const HEADROOM_PERCENT: u64 = 150;
/// One feed may take the free headroom divided by this, so large feeds always leave room for smaller ones.
const HEADROOM_DIVISOR: u64 = 4;

type Items = Vec<(FeedId, FeedItem)>;

#[derive(Debug)]
struct Session {
    id: SessionId,
    channel: SessionChannel<(FeedId, FeedItem)>,
    open_items: Items,
    /// Each batch with the log position on which it rests. An execution can count this node's unsynced vote.
    held_batches: VecDeque<(LogPosition, Items)>,
    pushed_bytes: u64,
    acknowledged_bytes: u64,
    /// The changes of each feed since the session last had room.
    excess_bytes: FxHashMap<FeedId, u64>,
}

impl Session {
    fn send_message(
        &self,
        (sequence, items): (u64, Items),
        transport: &mut Transport,
        context: &mut NodeContext,
    ) {
        let content = WatchContent::Items { session: self.id, sequence, items };
        transport.send_content(self.channel.path, content, context);
    }
}

/// The sessions by gateway.
#[derive(Debug, Default)]
pub(super) struct SourceSessions {
    sessions: BTreeMap<NodeId, Session>,
    unacknowledged_bytes: u64,
}

impl SourceSessions {
    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty()
    }

    pub fn get_unacknowledged_bytes(&self) -> u64 {
        self.unacknowledged_bytes
    }

    pub fn has_session(&self, gateway: NodeId, id: SessionId) -> bool {
        self.sessions.get(&gateway).is_some_and(|session| session.id == id)
    }

    /// `gateway` must have no session.
    pub fn open_session(&mut self, gateway: NodeId, id: SessionId, context: &NodeContext) {
        let session = Session {
            id,
            channel: SessionChannel::new(gateway, context),
            open_items: Vec::new(),
            held_batches: VecDeque::new(),
            pushed_bytes: 0,
            acknowledged_bytes: 0,
            excess_bytes: FxHashMap::default(),
        };
        self.sessions.insert(gateway, session);
    }

    pub fn close_session(&mut self, gateway: NodeId) {
        if let Some(session) = self.sessions.remove(&gateway) {
            self.unacknowledged_bytes -= session.pushed_bytes - session.acknowledged_bytes;
        }
    }

    /// Notes a message of the session of `gateway`.
    pub fn receive_message(
        &mut self,
        gateway: NodeId,
        (sequence, received_bytes): (u64, u64),
        has_commands: bool,
        context: &NodeContext,
    ) -> Delivery {
        let Some(session) = self.sessions.get_mut(&gateway) else { return Delivery::EndSession };
        let received_bytes = received_bytes.clamp(session.acknowledged_bytes, session.pushed_bytes);
        self.unacknowledged_bytes -= received_bytes - session.acknowledged_bytes;
        session.acknowledged_bytes = received_bytes;
        session.channel.receive_message(sequence, has_commands, context)
    }

    /// Retransmits the items that `gateway` lacks. Returns false if that is impossible.
    pub fn handle_receipt(
        &mut self,
        gateway: NodeId,
        receipt: SessionReceipt,
        transport: &mut Transport,
        context: &mut NodeContext,
    ) -> bool {
        let Some(session) = self.sessions.get_mut(&gateway) else { return false };
        let Some(messages) = session.channel.handle_receipt(receipt, context) else { return false };
        messages.into_iter().for_each(|message| session.send_message(message, transport, context));
        true
    }

    pub fn list_silent_gateways(&self, context: &NodeContext) -> Vec<NodeId> {
        let timeout_us = context.backoff.scale_duration(SESSION_TIMEOUT_US);
        let is_silent = |session: &Session| session.channel.get_silence_us() > timeout_us;
        self.sessions
            .iter()
            .filter_map(|(&node, session)| is_silent(session).then_some(node))
            .collect()
    }

    /// Returns whether the items in transit take less than `percent` of their limits.
    pub fn has_room(&self, gateway: NodeId, percent: u64, context: &NodeContext) -> bool {
        self.get_room_bytes(gateway, percent, context) > 0
    }

    /// Returns what is free of `percent` of the limits. One gateway gets a quarter of all.
    fn get_room_bytes(&self, gateway: NodeId, percent: u64, context: &NodeContext) -> u64 {
        let (session, limit_bytes) =
            (&self.sessions[&gateway], get_buffer_limit_bytes(context) as u64 * percent / 100);
        let session_bytes = session.pushed_bytes - session.acknowledged_bytes;
        let total_room_bytes = limit_bytes.saturating_sub(self.unacknowledged_bytes);
        total_room_bytes.min((limit_bytes / 4).saturating_sub(session_bytes))
    }

    /// Returns whether the feed may push changes of `size` bytes. A full session admits those of its smaller feeds.
    pub fn admit_changes(
        &mut self,
        (gateway, feed): (NodeId, FeedId),
        size: usize,
        context: &NodeContext,
    ) -> bool {
        let has_room = self.has_room(gateway, 100, context);
        let headroom_bytes = self.get_room_bytes(gateway, HEADROOM_PERCENT, context);
        let session = self.sessions.get_mut(&gateway).expect("a feed ends with its session");
        if has_room {
            session.excess_bytes.clear();
            return true;
        }
        let excess_bytes = session.excess_bytes.get(&feed).unwrap_or(&0) + size as u64;
        let is_admitted = excess_bytes <= headroom_bytes / HEADROOM_DIVISOR;
        if is_admitted {
            session.excess_bytes.insert(feed, excess_bytes);
        }
        is_admitted
    }

    pub fn push_item(&mut self, (gateway, feed): (NodeId, FeedId), item: FeedItem) {
        let session = self.sessions.get_mut(&gateway).expect("a feed ends with its session");
        session.pushed_bytes += item.get_size() as u64;
        self.unacknowledged_bytes += item.get_size() as u64;
        session.open_items.push((feed, item));
    }

    /// Returns whether [`Self::send_items`] would send or hold an item.
    pub fn has_due_items(&self, context: &NodeContext) -> bool {
        let synced_position = context.log.get_synced_position();
        self.sessions.values().any(|session| {
            !session.open_items.is_empty()
                || session.held_batches.front().is_some_and(|batch| batch.0 <= synced_position)
        })
    }

    /// Sends the items whose state is synced, the receipts and the keepalives.
    pub fn send_items(&mut self, transport: &mut Transport, context: &mut NodeContext) {
        let (now_us, synced_position) = (context.get_time_us(), context.log.get_synced_position());
        for session in self.sessions.values_mut() {
            session.channel.advance_time(now_us);
            if let Some(receipt) = session.channel.take_receipt(context) {
                let content = WatchContent::CommandsReceipt(session.id, receipt);
                transport.send_content(session.channel.path, content, context);
            }
            if !session.open_items.is_empty() {
                let position = context.log.get_appended_position();
                if context.log.get_open_bytes() > 0 {
                    context.log.request_sync();
                }
                session.held_batches.push_back((position, std::mem::take(&mut session.open_items)));
            }
            let mut items = Vec::new();
            while let Some((_, batch)) =
                session.held_batches.pop_front_if(|(position, _)| *position <= synced_position)
            {
                items.extend(batch);
            }
            if !items.is_empty() || session.channel.needs_keepalive(now_us) {
                let size = items.iter().map(|(_, item)| item.get_size()).sum();
                let sequence = session.channel.record_message(&items, size, context);
                session.send_message((sequence, items), transport, context);
            }
        }
    }
}

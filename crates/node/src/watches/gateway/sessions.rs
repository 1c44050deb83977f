//! A gateway's sessions, one per source. A gap or a silence ends the session, and its watches subscribe again.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::NodeId;

use crate::context::NodeContext;
use crate::format::{FeedCommand, FeedId, RelayPath, SessionId, WatchContent};
use crate::watches::transport::{KEEPALIVE_INTERVAL_US, Transport};

/// The silence after which a source counts as failed.
const SESSION_TIMEOUT_US: u64 = 2_000_000;

/// A source, and the number of a session with it.
pub(super) type SourceId = (NodeId, u64);

#[derive(Debug)]
struct Session {
    id: SessionId,
    path: RelayPath,
    watch_ids: BTreeSet<u64>,
    commands: Vec<(FeedId, FeedCommand)>,
    sent_count: u64,
    sent_at_us: u64,
    received_count: u64,
    received_at_us: u64,
    received_bytes: u64,
    acknowledged_bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct GatewaySessions {
    sessions: BTreeMap<NodeId, Session>,
    opened_count: u64,
}

impl GatewaySessions {
    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty()
    }

    /// Adds a watch to the session with `node`, which it opens if necessary.
    pub fn join_session(&mut self, node: NodeId, watch_id: u64, context: &NodeContext) -> SourceId {
        let session = self.sessions.entry(node).or_insert_with(|| {
            self.opened_count += 1;
            Session {
                id: SessionId { boot: context.get_boot(), number: self.opened_count },
                path: context.create_relay_path(node),
                watch_ids: BTreeSet::new(),
                commands: Vec::new(),
                sent_count: 0,
                sent_at_us: context.get_time_us(),
                received_count: 0,
                received_at_us: context.get_time_us(),
                received_bytes: 0,
                acknowledged_bytes: 0,
            }
        });
        session.watch_ids.insert(watch_id);
        (node, session.id.number)
    }

    /// Queues `command`, unless the session has ended.
    pub fn push_command(&mut self, (node, number): SourceId, feed: FeedId, command: FeedCommand) {
        if let Some(session) =
            self.sessions.get_mut(&node).filter(|session| session.id.number == number)
        {
            if matches!(command, FeedCommand::Close) {
                session.watch_ids.remove(&feed.watch_id);
            }
            session.commands.push((feed, command));
        }
    }

    pub fn has_session(&self, node: NodeId, id: SessionId) -> bool {
        self.sessions.get(&node).is_some_and(|session| session.id == id)
    }

    /// Notes items of `size` in the session with `node`. Returns false if an earlier message is missing.
    pub fn receive_message(
        &mut self,
        node: NodeId,
        sequence: u64,
        size: usize,
        now_us: u64,
    ) -> bool {
        let Some(session) = self.sessions.get_mut(&node) else { return false };
        session.received_bytes += size as u64;
        (session.received_count, session.received_at_us) = (session.received_count + 1, now_us);
        session.received_count - 1 == sequence
    }

    /// Ends the session with `node`, and returns it with its watches.
    pub fn close_session(&mut self, node: NodeId) -> Option<(SourceId, BTreeSet<u64>)> {
        self.sessions.remove(&node).map(|session| ((node, session.id.number), session.watch_ids))
    }

    pub fn list_failed_sources(&self, context: &NodeContext) -> Vec<NodeId> {
        let timeout_us = context.backoff.scale_duration(SESSION_TIMEOUT_US);
        let remote = self.sessions.iter().filter(|&(&node, _)| node != context.get_own_id());
        let failed = remote.filter(|&(&node, session)| {
            !context.is_usable_peer(node)
                || context.get_time_us() > session.received_at_us + timeout_us
        });
        failed.map(|(&node, _)| node).collect()
    }

    pub fn has_commands(&self) -> bool {
        self.sessions.values().any(|session| !session.commands.is_empty())
    }

    /// Sends the commands, acknowledgements and keepalives, and drops the sessions that no watch uses.
    pub fn send_commands(&mut self, transport: &mut Transport, context: &mut NodeContext) {
        let now_us = context.get_time_us();
        self.sessions.retain(|_, session| {
            if !session.commands.is_empty()
                || session.received_bytes > session.acknowledged_bytes
                || now_us >= session.sent_at_us + KEEPALIVE_INTERVAL_US
            {
                let content = WatchContent::Commands {
                    session: session.id,
                    sequence: session.sent_count,
                    received_bytes: session.received_bytes,
                    commands: std::mem::take(&mut session.commands),
                };
                (session.sent_count, session.sent_at_us) = (session.sent_count + 1, now_us);
                session.acknowledged_bytes = session.received_bytes;
                transport.send_content(session.path, content, context);
            }
            !session.watch_ids.is_empty()
        });
    }
}

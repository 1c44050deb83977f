//! A gateway's sessions, one per source. A silence ends the session, and with it the watches that have started on it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use epochkv_consensus::NodeId;

use crate::context::NodeContext;
use crate::format::{FeedCommand, FeedId, SessionId, SessionReceipt, WatchContent};
use crate::watches::session_channel::{Delivery, SessionChannel};
use crate::watches::transport::Transport;

/// The silence after which a session ends. A suspicion does not suffice, because a short pause causes one.
const SESSION_TIMEOUT_US: u64 = 2_000_000;
/// The same for a source whose receipts arrive, and whose items do not. Those can wait behind the parts of a snapshot.
const STALL_TIMEOUT_US: u64 = 30_000_000;
/// A message ends with the command that takes it to this size.
const MESSAGE_SIZE: usize = 64 << 10;
/// The size of the commands in transit at which further ones wait. They share the control channel with the votes.
const COMMAND_WINDOW_BYTES: usize = 1 << 20;

type Command = (FeedId, FeedCommand);

/// A source, and the number of a session with it.
pub(super) type SourceId = (NodeId, u64);

#[derive(Debug)]
struct Session {
    id: SessionId,
    channel: SessionChannel<Command>,
    watch_ids: BTreeSet<u64>,
    commands: VecDeque<Command>,
    received_bytes: u64,
    acknowledged_bytes: u64,
}

impl Session {
    fn has_sendable_commands(&self) -> bool {
        !self.commands.is_empty() && self.channel.get_unacknowledged_bytes() < COMMAND_WINDOW_BYTES
    }

    /// Returns the commands of the next message, and their size.
    fn take_commands(&mut self) -> (Vec<Command>, usize) {
        let (mut commands, mut size) = (Vec::new(), 0);
        while size < MESSAGE_SIZE && self.has_sendable_commands() {
            size += self.commands[0].1.get_size();
            commands.extend(self.commands.pop_front());
        }
        (commands, size)
    }

    fn send_message(
        &mut self,
        (sequence, commands): (u64, Vec<Command>),
        transport: &mut Transport,
        context: &mut NodeContext,
    ) {
        let (session, received_bytes) = (self.id, self.received_bytes);
        self.acknowledged_bytes = received_bytes;
        let content = WatchContent::Commands { session, sequence, received_bytes, commands };
        transport.send_content(self.channel.path, content, context);
    }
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
                channel: SessionChannel::new(node, context),
                watch_ids: BTreeSet::new(),
                commands: VecDeque::new(),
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
            session.commands.push_back((feed, command));
        }
    }

    pub fn has_session(&self, node: NodeId, id: SessionId) -> bool {
        self.sessions.get(&node).is_some_and(|session| session.id == id)
    }

    /// Notes a message with items of `size` in the session with `node`.
    pub fn receive_message(
        &mut self,
        node: NodeId,
        sequence: u64,
        size: usize,
        context: &NodeContext,
    ) -> Delivery {
        let Some(session) = self.sessions.get_mut(&node) else { return Delivery::Discard };
        let delivery = session.channel.receive_message(sequence, size > 0, context);
        if delivery == Delivery::Accept {
            session.received_bytes += size as u64;
        }
        delivery
    }

    /// Retransmits the commands that `node` lacks. Returns false if that is impossible.
    pub fn handle_receipt(
        &mut self,
        node: NodeId,
        receipt: SessionReceipt,
        transport: &mut Transport,
        context: &mut NodeContext,
    ) -> bool {
        let Some(session) = self.sessions.get_mut(&node) else { return false };
        let Some(messages) = session.channel.handle_receipt(receipt, context) else { return false };
        messages.into_iter().for_each(|message| session.send_message(message, transport, context));
        true
    }

    /// Ends the session with `node`, and returns it with its watches.
    pub fn close_session(&mut self, node: NodeId) -> Option<(SourceId, BTreeSet<u64>)> {
        self.sessions.remove(&node).map(|session| ((node, session.id.number), session.watch_ids))
    }

    pub fn list_failed_sources(&self, context: &NodeContext) -> Vec<NodeId> {
        let timeout_us = context.backoff.scale_duration(SESSION_TIMEOUT_US);
        let remote = self.sessions.iter().filter(|&(&node, _)| node != context.get_own_id());
        let failed = remote.filter(|(_, Session { channel, .. })| {
            channel.get_silence_us() > timeout_us
                || channel.get_stall_us() > STALL_TIMEOUT_US.max(timeout_us)
        });
        failed.map(|(&node, _)| node).collect()
    }

    pub fn has_commands(&self) -> bool {
        self.sessions.values().any(Session::has_sendable_commands)
    }

    /// Sends the commands, receipts and keepalives, and drops the sessions that no watch uses.
    pub fn send_commands(&mut self, transport: &mut Transport, context: &mut NodeContext) {
        let now_us = context.get_time_us();
        self.sessions.retain(|_, session| {
            session.channel.advance_time(now_us);
            if let Some(receipt) = session.channel.take_receipt(context) {
                let content = WatchContent::ItemsReceipt(session.id, receipt);
                transport.send_content(session.channel.path, content, context);
            }
            if session.has_sendable_commands()
                || session.received_bytes > session.acknowledged_bytes
                || session.channel.needs_keepalive(now_us)
            {
                let (commands, size) = session.take_commands();
                let sequence = session.channel.record_message(&commands, size, context);
                session.send_message((sequence, commands), transport, context);
            }
            !session.watch_ids.is_empty() || !session.commands.is_empty()
        });
    }
}

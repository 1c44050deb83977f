//! Serves the watches of this node's clients from sources on any nodes.

mod routing;
mod sessions;
mod watch;

use std::collections::BTreeSet;

use epochkv_consensus::NodeId;
use rustc_hash::FxHashMap;

use self::sessions::GatewaySessions;
use self::watch::Watch;
use super::api::{WatchCommand, WatchError, WatchResult};
use super::session_channel::Delivery;
use super::transport::{Transport, get_buffer_limit_bytes};
use crate::Refusal;
use crate::context::NodeContext;
use crate::format::{FeedId, FeedItem, SessionId, SessionReceipt};

/// Further watches are refused as overloaded.
const MAX_WATCH_COUNT: usize = 65_536;

#[derive(Debug, Default)]
pub(super) struct Gateway {
    watches: FxHashMap<u64, Watch>,
    /// The watches that failed at their start, until their first poll.
    errors: FxHashMap<u64, WatchError>,
    /// The open polls by the time at which they are evaluated.
    timers: BTreeSet<(u64, u64)>,
    sessions: GatewaySessions,
    queue_bytes: usize,
    results: Vec<(u64, WatchResult)>,
}

impl Gateway {
    pub fn is_idle(&self) -> bool {
        self.timers.is_empty() && self.sessions.is_empty()
    }

    pub fn get_watch_count(&self) -> usize {
        self.watches.len()
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.queue_bytes
    }

    pub fn get_next_deadline_us(&self) -> u64 {
        if self.sessions.has_commands() || !self.results.is_empty() {
            return 0;
        }
        self.timers.first().map_or(u64::MAX, |&(due_us, _)| due_us)
    }

    pub fn take_results(&mut self) -> Vec<(u64, WatchResult)> {
        std::mem::take(&mut self.results)
    }

    pub fn handle_command(&mut self, id: u64, command: WatchCommand, context: &mut NodeContext) {
        match command {
            WatchCommand::Open(_) if self.watches.len() >= MAX_WATCH_COUNT => {
                self.errors.insert(id, Refusal::Overloaded.into());
            }
            WatchCommand::Open(request) => match Watch::new(id, *request, context) {
                Ok(watch) => {
                    context.count_event("watch_opened");
                    self.watches.insert(id, watch);
                }
                Err(error) => _ = self.errors.insert(id, error),
            },
            WatchCommand::Poll { max_bytes } => match self.watches.get_mut(&id) {
                Some(watch) => {
                    (watch.is_polled, watch.max_update_bytes) = (true, max_bytes);
                    set_timer(&mut self.timers, watch, 0);
                }
                None => self.results.extend(self.errors.remove(&id).map(|error| (id, Err(error)))),
            },
            WatchCommand::Close => self.close_watch(id),
        }
    }

    fn close_watch(&mut self, id: u64) {
        self.errors.remove(&id);
        if let Some(mut watch) = self.watches.remove(&id) {
            self.timers.remove(&(watch.due_us, id));
            self.queue_bytes -= watch.get_queue_bytes();
            watch.unsubscribe_all(&mut self.sessions);
        }
    }

    pub fn handle_items(
        &mut self,
        (node, session): (NodeId, SessionId),
        sequence: u64,
        items: Vec<(FeedId, FeedItem)>,
        context: &mut NodeContext,
    ) {
        if !self.sessions.has_session(node, session) {
            return;
        }
        let size = items.iter().map(|(_, item)| item.get_size()).sum();
        match self.sessions.receive_message(node, sequence, size, context) {
            Delivery::Accept => {}
            Delivery::Discard => return,
            Delivery::EndSession => return self.end_session(node, context),
        }
        for (feed, item) in items {
            let Some(watch) =
                self.watches.get_mut(&feed.watch_id).filter(|watch| watch.feed == feed)
            else {
                continue;
            };
            self.queue_bytes += item.get_size();
            watch.push_item((node, session.number), Some(item), context.get_time_us());
            set_timer(&mut self.timers, watch, 0);
        }
    }

    /// Makes the watches with at least the mean backlog fall behind.
    fn discard_long_queues(&mut self, context: &mut NodeContext) {
        let get_backlog = {
            let now_us = context.get_time_us();
            move |watch: &Watch| watch.get_backlog(now_us)
        };
        let backlogs = self.watches.values().map(get_backlog).filter(|&backlog| backlog > 0);
        let mean_backlog = backlogs.clone().sum::<u128>() / backlogs.count() as u128;
        for watch in self.watches.values_mut().filter(|watch| get_backlog(watch) >= mean_backlog) {
            context.count_event("watch_fell_behind");
            self.queue_bytes -= watch.get_queue_bytes();
            watch.unsubscribe_all(&mut self.sessions);
            set_timer(&mut self.timers, watch, 0);
        }
    }

    pub fn handle_receipt(
        &mut self,
        (node, session): (NodeId, SessionId),
        receipt: SessionReceipt,
        transport: &mut Transport,
        context: &mut NodeContext,
    ) {
        if self.sessions.has_session(node, session)
            && !self.sessions.handle_receipt(node, receipt, transport, context)
        {
            self.end_session(node, context);
        }
    }

    pub fn handle_reset(&mut self, node: NodeId, session: SessionId, context: &mut NodeContext) {
        if self.sessions.has_session(node, session) {
            self.end_session(node, context);
        }
    }

    fn end_session(&mut self, node: NodeId, context: &mut NodeContext) {
        let Some((source, watch_ids)) = self.sessions.close_session(node) else { return };
        context.count_event("watch_session_failed");
        for id in watch_ids {
            let watch = self.watches.get_mut(&id).expect("a watch leaves its sessions at its end");
            watch.push_item(source, None, context.get_time_us());
            set_timer(&mut self.timers, watch, 0);
        }
    }

    /// Answers the polls that are due, and sends the commands that follow from that.
    pub fn answer_polls(&mut self, transport: &mut Transport, context: &mut NodeContext) {
        for node in self.sessions.list_failed_sources(context) {
            self.end_session(node, context);
        }
        let now_us = context.get_time_us();
        while let Some(&(_, id)) = self.timers.first().filter(|(due_us, _)| *due_us <= now_us) {
            self.timers.pop_first();
            let watch = self.watches.get_mut(&id).expect("a timer ends with its watch");
            self.queue_bytes -= watch.get_queue_bytes();
            let result = watch.take_result(&mut self.sessions, context).transpose();
            self.queue_bytes += watch.get_queue_bytes();
            watch.is_polled = result.is_none();
            set_timer(&mut self.timers, watch, watch.get_next_deadline_us().max(now_us + 1));
            if let Some(Err(error)) = &result {
                let is_expired = matches!(error, WatchError::CursorExpired(_));
                context.count_event(if is_expired {
                    "watch_cursor_expired"
                } else {
                    "watch_unavailable"
                });
                self.close_watch(id);
            }
            self.results.extend(result.map(|result| (id, result)));
        }
        while self.queue_bytes > get_buffer_limit_bytes(context) {
            self.discard_long_queues(context);
        }
        self.sessions.send_commands(transport, context);
    }
}

/// Makes `watch` due at `due_us`, if it has an open poll.
fn set_timer(timers: &mut BTreeSet<(u64, u64)>, watch: &mut Watch, due_us: u64) {
    if watch.is_polled {
        timers.remove(&(std::mem::replace(&mut watch.due_us, due_us), watch.feed.watch_id));
        timers.insert((due_us, watch.feed.watch_id));
    }
}

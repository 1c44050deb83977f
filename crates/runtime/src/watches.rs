//! Passes the commands of watches to the core thread, and their results back.
//!
//! A watch has at most one poll open, and no result waits here. So a client that stops reading leaves its changes in the
//! node, which bounds them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use epochkv_node::{Node, WatchCommand, WatchRequest, WatchResult};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::NodeHandle;

/// What all watches share.
#[derive(Default)]
pub(super) struct WatchQueue {
    commands: Mutex<Vec<(u64, WatchCommand)>>,
    has_commands: AtomicBool,
    polls: Mutex<FxHashMap<u64, oneshot::Sender<WatchResult>>>,
    opened_count: AtomicU64,
}

impl WatchQueue {
    /// For the core thread, after it has taken its inputs.
    pub fn submit_commands(&self, node: &mut Node) {
        if self.has_commands.swap(false, Ordering::AcqRel) {
            let commands = std::mem::take(&mut *self.commands.lock());
            commands.into_iter().for_each(|(id, command)| node.handle_watch_command(id, command));
        }
    }

    /// For the core thread, after a flush.
    pub fn send_results(&self, node: &mut Node) {
        for (id, result) in node.take_watch_results() {
            let poll = self.polls.lock().remove(&id);
            poll.into_iter().zip([result]).for_each(|(sender, result)| drop(sender.send(result)));
        }
    }
}

/// A watch at the node. Dropping it ends the watch.
pub struct NodeWatch {
    node: NodeHandle,
    id: u64,
}

impl NodeWatch {
    /// Starts a watch. An invalid `request` fails its first poll.
    pub fn open(node: &NodeHandle, request: WatchRequest) -> Self {
        let id = node.get_watch_queue().opened_count.fetch_add(1, Ordering::Relaxed);
        let watch = Self { node: node.clone(), id };
        watch.push_command(WatchCommand::Open(Box::new(request)));
        watch
    }

    /// Waits for the next result, with changes of up to `max_bytes`. After an error, or if the future is dropped, the watch must be dropped too.
    pub async fn poll_update(&mut self, max_bytes: usize) -> WatchResult {
        let (sender, receiver) = oneshot::channel();
        self.node.get_watch_queue().polls.lock().insert(self.id, sender);
        self.push_command(WatchCommand::Poll { max_bytes });
        receiver.await.expect("only the watch itself removes an unanswered poll")
    }

    fn push_command(&self, command: WatchCommand) {
        let queue = self.node.get_watch_queue();
        queue.commands.lock().push((self.id, command));
        if !queue.has_commands.swap(true, Ordering::AcqRel) {
            self.node.notify_event();
        }
    }
}

impl Drop for NodeWatch {
    fn drop(&mut self) {
        self.node.get_watch_queue().polls.lock().remove(&self.id);
        self.push_command(WatchCommand::Close);
    }
}

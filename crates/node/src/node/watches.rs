//! Passes the commands and results of watches, and gives that part its turns.

use crate::transactions::NodeParts;
use crate::{Node, WatchCommand, WatchResult};

impl Node {
    /// Takes a command of the watch `watch_id`.
    pub fn handle_watch_command(&mut self, watch_id: u64, command: WatchCommand) {
        self.watches.handle_command(watch_id, command, &mut self.context);
    }

    /// Gives the results of polls, each with its watch. They wait for no sync.
    pub fn take_watch_results(&mut self) -> Vec<(u64, WatchResult)> {
        self.watches.take_results()
    }

    pub(super) fn advance_watches(&mut self) {
        let Self { watches, ranges, requests, context, .. } = self;
        watches.advance(&mut NodeParts { ranges, requests, context });
    }

    pub(super) fn send_watch_outputs(&mut self) {
        let Self { watches, ranges, requests, context, .. } = self;
        watches.send_outputs(&mut NodeParts { ranges, requests, context });
    }
}

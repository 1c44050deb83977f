//! Makes an operator's command take effect at most once, and never after one that was issued later.
//!
//! Each command is idempotent, but that is not enough: a late copy of a drain would undo a later `cluster add`.

use std::collections::VecDeque;

use epochkv_api::{CommandTicket, OperatorCommand};
use serde::{Deserialize, Serialize};

use super::{ConfigState, Rejection};

/// The count of commands whose duplicates succeed. An older duplicate is rejected as outdated.
const MAX_REMEMBERED_COMMAND_COUNT: usize = 256;

/// The latest commands that had a [`CommandTicket`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ExecutedCommands {
    /// The count of log entries up to and including the latest command's.
    entry_count: u64,
    /// Oldest first.
    ids: VecDeque<u64>,
}

impl ConfigState {
    pub(super) fn apply_once(
        &mut self,
        ticket: CommandTicket,
        command: &OperatorCommand,
    ) -> Result<(), Rejection> {
        let executed = &self.extension.executed_commands;
        if executed.ids.contains(&ticket.id) {
            return Ok(());
        }
        if executed.entry_count > ticket.entry_count {
            return Err(Rejection::OutdatedTicket);
        }
        // A rejection outdates the other attempts too, since the sender may report it as final.
        self.extension.executed_commands.entry_count = self.entry_count;
        self.apply_command(&command.clone().into())?;
        let executed = &mut self.extension.executed_commands;
        executed.ids.push_back(ticket.id);
        if executed.ids.len() > MAX_REMEMBERED_COMMAND_COUNT {
            executed.ids.pop_front();
        }
        Ok(())
    }
}

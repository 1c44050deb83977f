//! An operator whose every command arrives again, up to several seconds later.
//!
//! The operator drains one node and makes it active in turn, as the client library does it: it reads a ticket, sends the
//! command, and repeats both until it has a result. No duplicate may undo a later command.

use epochkv_control::{
    ClusterSummary, CommandTicket, ConfigAnswer, ConfigCommand, ConfigQuery, NodeState,
    OperatorCommand,
};
use epochkv_node::{Request, Response};

use super::FaultEvent;
use crate::clients::ClientEvent;
use crate::machine::get_node_id;
use crate::simulation::{Event, Simulation};
use crate::{Failure, FailureKind};

const MAX_STEP_INTERVAL_US: u64 = 200_000;
const MAX_DUPLICATE_DELAY_US: u64 = 10_000_000;
/// The index of the machine that is drained.
const DRAINED_INDEX: usize = 0;

#[derive(Debug, Default)]
pub(super) struct LateCommands {
    pub is_started: bool,
    /// The node's state after the last command that had a result.
    is_draining: bool,
    /// Whether the next command was sent and has no result yet.
    is_uncertain: bool,
    /// The ID of the next command.
    command_id: u64,
    call_id: Option<u64>,
}

impl Simulation {
    /// Takes one step of the drains and one of the removals, and schedules the next.
    pub(super) fn advance_late_commands(&mut self) -> Result<(), Failure> {
        self.faults.late_commands.is_started = true;
        let delay_us = self.random.draw_uniform(1..=MAX_STEP_INTERVAL_US);
        self.queue.schedule_event(delay_us, Event::Fault(FaultEvent::LateCommandStep));
        (self.advance_drains().and_then(|()| self.advance_late_removals()))
            .map_err(|message| self.create_failure(FailureKind::History, message))
    }

    /// Sends `request` to any running process. Returns the call ID under which its response is kept.
    pub(super) fn send_awaited_request(&mut self, request: Request) -> Option<u64> {
        let running = self.list_machines(|machine| machine.process.is_some());
        let index = self.random.find_item(&running)?;
        let call_id = self.send_request(index, request);
        self.clients.await_response(call_id);
        Some(call_id)
    }

    pub(super) fn schedule_late_duplicates(&mut self, request: &Request) {
        for _ in 0..2 {
            let delay_us = self.random.draw_log_uniform(100_000..=MAX_DUPLICATE_DELAY_US);
            self.queue.schedule_event(delay_us, Event::Client(ClientEvent::Send(request.clone())));
        }
    }

    fn advance_drains(&mut self) -> Result<(), String> {
        let state = &mut self.faults.late_commands;
        let mut request = Request::Query(ConfigQuery::Summary);
        match state.call_id.map(|call_id| self.clients.take_response(call_id)) {
            Some(None) => return Ok(()),
            Some(Some(Response::Query(answer))) => {
                if let ConfigAnswer::Summary(summary) = *answer {
                    request = self.create_drain_attempt(&summary)?;
                    self.schedule_late_duplicates(&request);
                }
            }
            Some(Some(Response::Configure(Ok(())))) => {
                (state.is_draining, state.is_uncertain) = (!state.is_draining, false);
                state.command_id += 1;
                self.counters.add_count("sim_ticketed_command", 1);
            }
            // A drain is rejected if too few nodes would remain. Like any other failure, that repeats the command.
            _ => {}
        }
        self.faults.late_commands.call_id = self.send_awaited_request(request);
        Ok(())
    }

    /// Checks the node's state in `summary`, and returns the command that changes it.
    fn create_drain_attempt(&mut self, summary: &ClusterSummary) -> Result<Request, String> {
        let (node, commands) = (get_node_id(DRAINED_INDEX), &mut self.faults.late_commands);
        let [expected, state] = [commands.is_draining, !commands.is_draining]
            .map(|is_draining| if is_draining { NodeState::Draining } else { NodeState::Active });
        let entry = summary.nodes.iter().find(|(entry, _)| entry.info.id == node);
        let actual = entry.map(|(entry, _)| entry.state);
        if !std::mem::replace(&mut commands.is_uncertain, true) && actual != Some(expected) {
            return Err(format!(
                "node {node} has state {actual:?} after a command set {expected:?}"
            ));
        }
        let ticket = CommandTicket { id: commands.command_id, entry_count: summary.entry_count };
        let command = OperatorCommand::SetNodeState { node, state };
        Ok(Request::Configure(ConfigCommand::Ticketed(ticket, command)))
    }
}

//! The node's use of the configuration log. None of it is on the path of a request to a key.

mod address_change;
mod address_hints;
mod assignments;
mod capacity_report;
mod directory;
mod leader;
mod recording;
mod relay;
mod route_search;
mod version_survey;

use epochkv_consensus::{NodeId, RangeId};
use epochkv_control::{ConfigCommand, ConfigState, Directory, DirectoryDelta};

use self::address_change::{AddressProbe, AddressState};
use self::address_hints::{AddressHints, apply_hints};
use self::capacity_report::CapacityReporter;
use self::directory::{DirectorySync, send_directory_page};
use self::leader::ConfigurationLeader;
use self::recording::Recorder;
use self::route_search::RouteSearch;
use crate::context::NodeContext;
use crate::format::{Envelope, RelayedMessage, VersionMessage};
use crate::range::{Range, RangeTable};

/// Spreads the directory, reports to the configuration log, and leads that log when this node's replica does.
///
/// It submits nothing itself: it returns the commands, and is told how they have ended.
#[derive(Debug, Default)]
pub(crate) struct ConfigurationClient {
    directory_sync: DirectorySync,
    route_search: RouteSearch,
    recorder: Recorder,
    capacity_reporter: CapacityReporter,
    address_probe: AddressProbe,
    address_hints: AddressHints,
    leader: ConfigurationLeader,
}

/// What the leader must propose now.
#[derive(Debug)]
pub(crate) enum DueEntry {
    /// The waiting commands, if there are any.
    WaitingCommands,
    /// Only this command. The waiting ones must not execute before it.
    OwnCommand(ConfigCommand),
}

impl ConfigurationClient {
    /// Runs at each tick: takes the next changes from the local replica of the log, or asks a node such as `known_leader`.
    pub fn synchronize_directory(
        &mut self,
        known_leader: Option<NodeId>,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.directory_sync.handle_tick(known_leader, ranges, context);
        self.route_search.handle_tick(context);
    }

    /// Applies the first directory of a new cluster, whose genesis has reported this boot.
    pub fn apply_genesis(
        &mut self,
        directory: &Directory,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.recorder.set_start_reported(true);
        self.capacity_reporter.record_genesis();
        self.directory_sync.apply_delta(directory.get_delta(0), ranges, context);
    }

    /// Answers a peer's `FetchDirectory`.
    pub fn handle_directory_fetch(
        &self,
        sender: NodeId,
        since_version: u64,
        context: &mut NodeContext,
    ) {
        send_directory_page(sender, since_version, context);
    }

    pub fn handle_directory_page(
        &mut self,
        sender: NodeId,
        page: DirectoryDelta,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        self.directory_sync.handle_page(sender, page, ranges, context);
    }

    /// Handles a relayed message, or passes it on. The first node with a newer directory answers a fetch.
    pub fn handle_envelope(
        &mut self,
        envelope: Envelope,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let (source, own_id) = (envelope.source, context.get_own_id());
        match envelope.message {
            // A detour can lead back.
            _ if source == own_id => {}
            RelayedMessage::FetchDirectory { since_version }
                if since_version < context.get_directory().get_version() =>
            {
                send_directory_page(source, since_version, context)
            }
            _ if envelope.path.target != own_id => relay::forward_envelope(envelope, context),
            RelayedMessage::FetchDirectory { .. } => {}
            RelayedMessage::Directory(page) => {
                self.handle_directory_page(source, *page, ranges, context)
            }
            RelayedMessage::Plan(planned) => ranges.accept_planned_change(*planned),
            RelayedMessage::Version(message) => {
                self.handle_version_message(source, message, context)
            }
            RelayedMessage::AnnounceAddress(address) => {
                self.address_hints.handle_announcement(source, address, context)
            }
            RelayedMessage::AddressHints(hints) => apply_hints(hints, context),
            RelayedMessage::ExchangeAddresses { hints, is_answer } => {
                self.address_hints.handle_exchange(source, hints, is_answer, context)
            }
            RelayedMessage::FindRoutes { key, known_number } => {
                route_search::answer_query(source, key, known_number, ranges, context)
            }
            RelayedMessage::RouteHints(routes) => {
                route_search::handle_answer(source, routes, context)
            }
        }
    }

    /// Returns whether this node has, or has deleted, a replica of every range that the directory assigns to it.
    pub fn holds_assigned_ranges(&self, ranges: &RangeTable, context: &NodeContext) -> bool {
        self.directory_sync.holds_assigned_ranges(ranges, context)
    }

    /// Returns the count of key ranges that the directory assigns to this node, and of which it lacks a replica.
    pub fn count_missing_ranges(&self, ranges: &RangeTable, context: &NodeContext) -> usize {
        self.directory_sync.count_missing_ranges(ranges, context)
    }

    /// Considers the unrecorded epochs of `range` for the next command.
    pub fn offer_range(&mut self, range: &Range) {
        self.recorder.offer_range(range);
    }

    /// Makes the next tick tell the configuration log that this boot is running.
    pub fn request_start_report(&mut self) {
        self.recorder.set_start_reported(false);
    }

    /// Runs at each tick. Takes the `finished` commands with whether each has executed, and returns those to submit.
    pub fn take_commands(
        &mut self,
        finished: Vec<(ConfigCommand, bool)>,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) -> Vec<ConfigCommand> {
        let address_state = self.address_probe.handle_tick(context);
        self.address_hints.handle_tick(address_state == AddressState::Moved, context);
        for (command, has_executed) in &finished {
            if matches!(command, ConfigCommand::ReportCapacity { .. }) {
                self.capacity_reporter.finish_report(*has_executed);
            }
        }
        let mut commands = self.recorder.take_commands(finished, address_state, ranges, context);
        // Another process with this node's ID must not replace its report.
        if address_state != AddressState::Contested {
            commands.extend(self.capacity_reporter.take_report(ranges, context));
        }
        commands
    }

    /// Sets whether another process with this node's ID has recently answered at the listed address.
    pub fn set_duplicate(&mut self, is_duplicate: bool) {
        self.address_probe.is_rejected = is_duplicate;
    }

    /// Runs at each tick: does the leader's work, if this node leads the configuration log.
    pub fn lead_log(
        &mut self,
        has_waiting_commands: bool,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) -> Option<DueEntry> {
        ranges
            .find(RangeId::CONFIGURATION)
            .filter(|range| range.is_leader() && range.is_serving())?;
        self.leader.push_planned_changes(ranges, context);
        self.leader.survey_versions(context);
        self.leader.find_due_entry(has_waiting_commands, ranges, context)
    }

    pub fn handle_version_message(
        &mut self,
        sender: NodeId,
        message: VersionMessage,
        context: &mut NodeContext,
    ) {
        self.leader.handle_version_message(sender, message, context);
    }
}

/// Returns the state of the local replica of the configuration log.
fn find_local_state(ranges: &RangeTable) -> Option<&ConfigState> {
    ranges.find(RangeId::CONFIGURATION)?.data.durable.state.find_configuration()
}

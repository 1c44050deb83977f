//! What the leader of the configuration log does: it batches commands into entries, and pushes the approved changes.

use epochkv_consensus::{NodeId, RangeId};
use epochkv_control::ConfigCommand;
use rustc_hash::FxHashMap;

use crate::network::PeerMessage;
use crate::range::encode_configuration_entry;
use crate::version::VersionSurvey;
use crate::{Node, Request};

/// The shortest time between two entries: the global limit on the configuration log's load.
const ENTRY_INTERVAL_US: u64 = 500_000;
const RESEND_INTERVAL_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(crate) struct ConfigurationLeader {
    next_entry_us: u64,
    /// When each planned change is sent again, by its ID.
    resend_at_us: FxHashMap<u64, u64>,
    pub version_survey: VersionSurvey,
}

impl Node {
    /// Runs at each tick.
    pub(crate) fn lead_configuration(&mut self) {
        if self
            .ranges
            .find(RangeId::CONFIGURATION)
            .is_some_and(|range| range.is_leader() && range.is_serving())
        {
            self.push_planned_changes();
            self.shared.survey_versions(&mut self.configuration_leader.version_survey);
            self.propose_configuration_entry();
        }
    }

    fn propose_configuration_entry(&mut self) {
        let (shared, leader) = (&mut self.shared, &mut self.configuration_leader);
        let state = self
            .ranges
            .find(RangeId::CONFIGURATION)
            .and_then(|range| range.data.durable.state.find_configuration());
        let version = shared.get_cluster_version();
        let rise = (state.filter(|state| state.get_cluster_version() < version))
            .map(|_| ConfigCommand::RaiseClusterVersion(version));
        let has_work = !shared.requests.configuration_batch.is_empty()
            || rise.is_some()
            || state.is_some_and(|state| state.has_plannable_work());
        if !has_work || shared.now_us < leader.next_entry_us {
            return;
        }
        leader.next_entry_us = shared.now_us + ENTRY_INTERVAL_US;
        let batch = std::mem::take(&mut shared.requests.configuration_batch);
        let find_command = |ticket| match shared.requests.find_request(ticket)? {
            Request::Configure(command) => Some((ticket, command)),
            _ => None,
        };
        let (tickets, mut commands): (Vec<_>, Vec<_>) =
            batch.into_iter().filter_map(find_command).unzip();
        // It comes last, because it has no ticket and the results are matched to the tickets in order.
        commands.extend(&rise);
        let payload = encode_configuration_entry(&commands, shared.wall_ms);
        let entry_ticket = shared.requests.take_ticket();
        shared.requests.configuration_entries.insert(entry_ticket, tickets);
        if let Some(range) = self.ranges.schedule(RangeId::CONFIGURATION) {
            range.submit_payload(entry_ticket, 0, payload, shared);
        }
    }

    /// Sends each approved change to its range's members, again and again until its successor is recorded.
    fn push_planned_changes(&mut self) {
        let now_us = self.shared.now_us;
        let state = self
            .ranges
            .find(RangeId::CONFIGURATION)
            .and_then(|range| range.data.durable.state.find_configuration());
        let previous = std::mem::take(&mut self.configuration_leader.resend_at_us);
        let mut messages: Vec<(NodeId, PeerMessage)> = Vec::new();
        for (planned, epoch) in state.into_iter().flat_map(|state| state.iter_planned_changes()) {
            let resend_at_us =
                previous.get(&planned.id).copied().filter(|&at_us| now_us < at_us).unwrap_or_else(
                    || {
                        messages.extend(epoch.members.iter().map(|member| {
                            (member.node, PeerMessage::Plan(Box::new(planned.clone())))
                        }));
                        now_us + RESEND_INTERVAL_US
                    },
                );
            self.configuration_leader.resend_at_us.insert(planned.id, resend_at_us);
        }
        for (node, message) in messages {
            if node == self.shared.get_own_id() {
                self.handle_message(node, message);
            } else if !self.shared.network.is_suspected(node) {
                self.shared.network.send_message(node, &message);
            }
        }
    }
}

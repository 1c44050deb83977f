//! What the leader of the configuration log does: it batches commands into entries, and pushes the approved changes.

use epochkv_consensus::{NodeId, RangeId};
use epochkv_control::ConfigCommand;
use rustc_hash::FxHashMap;

use crate::encoding::get_encoded_size;
use crate::network::PeerMessage;
use crate::range::encode_configuration_entry;
use crate::requests::Requests;
use crate::version::VersionSurvey;
use crate::{Node, Request};

/// The shortest time between two entries: the global limit on the configuration log's load.
const ENTRY_INTERVAL_US: u64 = 500_000;
/// An entry executes within one cycle of each member, and must fit in a frame of cluster version 1.
const ENTRY_TARGET_BYTES: usize = 2 << 20;
const RESEND_INTERVAL_US: u64 = 2_000_000;
/// The most planned changes that one tick examines.
const MAX_CHANGES_PER_TICK: usize = 1_024;

#[derive(Debug, Default)]
pub(crate) struct ConfigurationLeader {
    next_entry_us: u64,
    /// When each planned change is sent again, by its ID: from the previous pass over them, and from the current one.
    previous_resend_at_us: FxHashMap<u64, u64>,
    resend_at_us: FxHashMap<u64, u64>,
    /// The range at which the current pass continues.
    next_range: u64,
    pub version_survey: VersionSurvey,
}

/// Removes the oldest waiting commands, up to the one that takes them to [`ENTRY_TARGET_BYTES`].
fn take_entry_request_numbers(requests: &mut Requests) -> Vec<u64> {
    let mut size = 0;
    let fitting = requests.configuration_batch.iter().take_while(|&&request_number| {
        let has_room = size < ENTRY_TARGET_BYTES;
        size += requests.find_request(request_number).map_or(0, |request| match request {
            Request::Configure(command) => get_encoded_size(command),
            _ => 0,
        });
        has_room
    });
    let count = fitting.count();
    requests.configuration_batch.drain(..count).collect()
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
            self.context.survey_versions(&mut self.configuration_leader.version_survey);
            self.propose_configuration_entry();
        }
    }

    fn propose_configuration_entry(&mut self) {
        let (context, leader) = (&mut self.context, &mut self.configuration_leader);
        let state = self
            .ranges
            .find(RangeId::CONFIGURATION)
            .and_then(|range| range.data.durable.state.find_configuration());
        let version = context.get_cluster_version();
        let rise = (state.filter(|state| state.get_cluster_version() < version))
            .map(|_| ConfigCommand::RaiseClusterVersion(version));
        let has_work = !context.requests.configuration_batch.is_empty()
            || rise.is_some()
            || state.is_some_and(|state| state.has_plannable_work());
        if !has_work || context.now_us < leader.next_entry_us {
            return;
        }
        leader.next_entry_us = context.now_us + ENTRY_INTERVAL_US;
        let batch = take_entry_request_numbers(&mut context.requests);
        let find_command = |request_number| match context.requests.find_request(request_number)? {
            Request::Configure(command) => Some((request_number, command)),
            _ => None,
        };
        let (request_numbers, mut commands): (Vec<_>, Vec<_>) =
            batch.into_iter().filter_map(find_command).unzip();
        // It comes last, because it has no request number and the results are matched to the request numbers in order.
        commands.extend(&rise);
        let payload = encode_configuration_entry(&commands, context.wall_ms);
        let entry_request_number = context.requests.take_request_number();
        context.requests.configuration_entries.insert(entry_request_number, request_numbers);
        if let Some(range) = self.ranges.schedule(RangeId::CONFIGURATION) {
            range.submit_payload(entry_request_number, 0, payload, context);
        }
    }

    /// Sends each approved change to its range's members, again and again until its successor is recorded.
    fn push_planned_changes(&mut self) {
        let now_us = self.context.now_us;
        let state = self
            .ranges
            .find(RangeId::CONFIGURATION)
            .and_then(|range| range.data.durable.state.find_configuration());
        let leader = &mut self.configuration_leader;
        let first = RangeId(leader.next_range);
        let mut changes =
            state.into_iter().flat_map(|state| state.iter_planned_changes_from(first));
        let mut messages: Vec<(NodeId, PeerMessage)> = Vec::new();
        for (planned, epoch) in changes.by_ref().take(MAX_CHANGES_PER_TICK) {
            let previous = leader.previous_resend_at_us.get(&planned.id).copied();
            let resend_at_us = previous.filter(|&at_us| now_us < at_us).unwrap_or_else(|| {
                let message = || PeerMessage::Plan(Box::new(planned.clone()));
                messages.extend(epoch.members.iter().map(|member| (member.node, message())));
                now_us + RESEND_INTERVAL_US
            });
            leader.resend_at_us.insert(planned.id, resend_at_us);
        }
        leader.next_range = changes.map(|(planned, _)| planned.range.0).next().unwrap_or(0);
        if leader.next_range == 0 {
            leader.previous_resend_at_us = std::mem::take(&mut leader.resend_at_us);
        }
        for (node, message) in messages {
            if node == self.context.get_own_id() {
                self.handle_message(node, message);
            } else if !self.context.links.is_suspected(node) {
                self.context.links.send_message(node, &message);
            }
        }
    }
}

//! What the leader of the configuration log does: it paces the entries, pushes the approved changes, and raises the
//! cluster version.

use epochkv_consensus::{NodeId, RangeId};
use epochkv_control::{ConfigCommand, NodeState};
use rustc_hash::FxHashMap;

use super::relay::send_to_node;
use super::version_survey::{SurveyStep, VersionSurvey};
use super::{DueEntry, find_local_state};
use crate::context::NodeContext;
use crate::format::{RelayedMessage, VersionMessage};
use crate::range::RangeTable;

/// The shortest time between two entries: the global limit on the configuration log's load.
const ENTRY_INTERVAL_US: u64 = 500_000;
/// No entry is proposed while this many are unexecuted. Their commands time out meanwhile, and cost the members nothing.
const MAX_UNEXECUTED_COUNT: usize = 3;
const RESEND_INTERVAL_US: u64 = 2_000_000;
/// The most planned changes that one tick examines.
const MAX_CHANGES_PER_TICK: usize = 1_024;

#[derive(Debug, Default)]
pub(super) struct ConfigurationLeader {
    next_entry_us: u64,
    /// When each planned change is sent again, by its ID: from the previous pass over them, and from the current one.
    previous_resend_at_us: FxHashMap<u64, u64>,
    resend_at_us: FxHashMap<u64, u64>,
    /// The range at which the current pass continues.
    next_range: u64,
    version_survey: VersionSurvey,
}

impl ConfigurationLeader {
    /// Returns the next entry, if there is work for one and the interval has passed.
    pub fn find_due_entry(
        &mut self,
        has_waiting_commands: bool,
        ranges: &RangeTable,
        context: &NodeContext,
    ) -> Option<DueEntry> {
        let (state, version) = (find_local_state(ranges)?, context.get_cluster_version());
        let needs_rise = state.get_cluster_version() < version;
        let has_work = has_waiting_commands || needs_rise || state.has_plannable_work();
        let log = ranges.find(RangeId::CONFIGURATION)?.replica.get_log();
        let is_backlogged = log.get_unexecuted_count() >= MAX_UNEXECUTED_COUNT;
        if !has_work || is_backlogged || context.get_time_us() < self.next_entry_us {
            return None;
        }
        self.next_entry_us = context.get_time_us() + ENTRY_INTERVAL_US;
        // The nodes rely on the rules of their own version. Under older ones, a node could be removed while an abandoned move
        // can still give it a replica.
        Some(match needs_rise {
            true => DueEntry::OwnCommand(ConfigCommand::RaiseVersionAndTrackMoves(version)),
            false => DueEntry::WaitingCommands,
        })
    }

    /// Raises the version once every node supports a higher one. Safety does not rest on the survey: a node that is
    /// downgraded after its answer is only cut off.
    ///
    /// The leader adopts it before it proposes the command.
    pub fn survey_versions(&mut self, context: &mut NodeContext) {
        if !context.awaits_version_rise() {
            return;
        }
        let entries =
            context.get_directory().iter_nodes().filter(|entry| entry.state != NodeState::Removed);
        let others: Vec<_> = (entries.map(|entry| entry.info.id))
            .filter(|&node| node != context.get_own_id() && !context.is_lost(node))
            .collect();
        let own_version = context.get_config().supported_version;
        let (round, nodes) = match self.version_survey.advance_round(
            others.iter().copied(),
            own_version,
            context.get_time_us(),
        ) {
            SurveyStep::Query { round, nodes } => (round, nodes),
            SurveyStep::Complete(version) if version > context.get_cluster_version() => {
                context.adopt_cluster_version(version);
                // Any frame spreads the version. A node that misses this one gets it when it polls the directory.
                (0, others)
            }
            SurveyStep::Complete(_) => return,
        };
        for node in nodes {
            send_to_node(node, RelayedMessage::Version(VersionMessage::Query { round }), context);
        }
    }

    /// Answers a leader's query, which every node does, or takes an answer to this node's.
    pub fn handle_version_message(
        &mut self,
        sender: NodeId,
        message: VersionMessage,
        context: &mut NodeContext,
    ) {
        let (supported_version, own_directory_version) =
            (context.get_config().supported_version, context.get_directory().get_version());
        match message {
            VersionMessage::Query { round } => {
                let directory_version = own_directory_version;
                let answer = VersionMessage::Answer { round, supported_version, directory_version };
                send_to_node(sender, RelayedMessage::Version(answer), context);
            }
            // A deposed leader may lack nodes that were added since, and must not decide without them.
            VersionMessage::Answer { round, supported_version, directory_version }
                if directory_version <= own_directory_version =>
            {
                self.version_survey.record_answer(
                    sender,
                    round,
                    supported_version,
                    context.get_time_us(),
                );
            }
            VersionMessage::Answer { .. } => {}
        }
    }

    /// Sends each approved change to its range's members, again and again until its successor is recorded.
    pub fn push_planned_changes(&mut self, ranges: &mut RangeTable, context: &mut NodeContext) {
        let now_us = context.get_time_us();
        let state = find_local_state(ranges);

        let first = RangeId(self.next_range);
        let mut changes =
            state.into_iter().flat_map(|state| state.iter_planned_changes_from(first));
        let mut due = Vec::new();
        for (planned, epoch) in changes.by_ref().take(MAX_CHANGES_PER_TICK) {
            let previous = self.previous_resend_at_us.get(&planned.id).copied();
            let resend_at_us = previous.filter(|&at_us| now_us < at_us).unwrap_or_else(|| {
                due.extend(epoch.members.iter().map(|member| (member.node, planned.clone())));
                now_us + context.backoff.scale_duration(RESEND_INTERVAL_US)
            });
            self.resend_at_us.insert(planned.id, resend_at_us);
        }
        self.next_range = changes.map(|(planned, _)| planned.range.0).next().unwrap_or(0);
        if self.next_range == 0 {
            self.previous_resend_at_us = std::mem::take(&mut self.resend_at_us);
        }
        for (node, planned) in due {
            if node == context.get_own_id() {
                ranges.accept_planned_change(planned);
            } else if !context.links.is_suspected(node) {
                send_to_node(node, RelayedMessage::Plan(Box::new(planned)), context);
            }
        }
    }
}

//! Decides whether a switch is a handover, and when its lanes end.

use epochkv_consensus::MemberSet;

use super::Range;
use crate::ClusterVersion;
use crate::context::NodeContext;

/// The time that the plan may spend in syncs and queues. A proposer that gets it later stalls the others for the excess.
const PLAN_MARGIN_US: u64 = 60_000;

impl Range {
    /// Returns the delay until the lanes end, if the epoch permits a handover.
    pub(super) fn plan_handover(&self, context: &mut NodeContext) -> Option<u64> {
        if context.get_cluster_version() < ClusterVersion::V2 || !self.replica.can_start_handover()
        {
            return None;
        }
        context.count_event("switch_handover");
        let get_delay_us = |node| {
            let round_trip_us = context.links.find_round_trip_us(context.get_own_id(), node);
            u64::from(round_trip_us.unwrap_or(0)) / 2 + PLAN_MARGIN_US
        };
        Some(self.iter_other_nodes(self.get_proposers()).map(get_delay_us).max().unwrap_or(0))
    }

    /// Returns whether an ordinary ballot should replace a running handover at once. The handover cannot end without a
    /// `failed` proposer, and its successors were planned while all its members and learners were running.
    pub(super) fn must_abandon_handover(&self, failed: MemberSet, context: &NodeContext) -> bool {
        let intent = self.data.supervision.intent.as_ref();
        self.replica.is_handing_over()
            && (!failed.is_empty()
                || intent.is_some_and(|intent| self.data.has_failed_learner(intent, context)))
    }
}

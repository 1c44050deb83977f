//! The node's part in a cutover: when to start or abandon one, and the writes that wait for its successor.

use bytes::Bytes;
use epochkv_consensus::{MemberSet, Message, NodeId, Proposal, ProtocolKind};

use super::Range;
use crate::context::NodeContext;
use crate::format::PeerMessage;

/// The time that the plan may spend in syncs and queues. A proposer that gets it later stalls the others for the excess.
const PLAN_MARGIN_US: u64 = 60_000;

impl Range {
    /// Returns the delay until the lanes end, if the epoch permits a cutover.
    pub(super) fn plan_cutover(&self, context: &mut NodeContext) -> Option<u64> {
        if !self.replica.can_start_cutover() {
            return None;
        }
        context.count_event("switch_cutover");
        let get_delay_us = |node| {
            let round_trip_us = context.links.find_round_trip_us(context.get_own_id(), node);
            u64::from(round_trip_us.unwrap_or(0)) / 2 + PLAN_MARGIN_US
        };
        Some(self.iter_other_nodes(self.get_proposers()).map(get_delay_us).max().unwrap_or(0))
    }

    /// Returns the other node that will lead this range after a running cutover, if that names this boot.
    pub fn find_next_leader(&self, context: &NodeContext) -> Option<NodeId> {
        let [successor] = self.replica.list_planned_successors() else { return None };
        let ProtocolKind::MultiPaxos { leader } = successor.protocol else { return None };
        let own_index = successor.find_member(context.get_own_id())?;
        let is_named = successor.get_member(own_index).boot == Some(context.get_boot());
        (is_named && own_index != leader).then(|| successor.get_member(leader).node)
    }

    /// Sends a payload of the range's state machine to [`Self::find_next_leader`], which keeps it until it opens.
    pub fn submit_to_next_leader(
        &self,
        request_number: u64,
        key_hash: u64,
        payload: Bytes,
        context: &mut NodeContext,
    ) {
        let Some(leader) = self.find_next_leader(context) else { return };
        // The leader sets the origin, from the epoch that is chosen.
        let proposal = Proposal { key_hash, origin: 0, request_number, payload };
        let message = Message::SubmitEarly { boot: context.get_boot(), proposal };
        let (range, epoch_number) = (self.data.id, self.data.epoch_number + 1);
        context
            .links
            .send_early_message(leader, &PeerMessage::Consensus { range, epoch_number, message });
    }

    /// Returns whether an ordinary ballot should replace a running cutover at once. The cutover cannot end without a
    /// `failed` proposer, and its successors were planned while all its members and learners were running.
    pub(super) fn must_abandon_cutover(&self, failed: MemberSet, context: &NodeContext) -> bool {
        let intent = self.data.supervision.intent.as_ref();
        self.replica.is_in_cutover()
            && (!failed.is_empty()
                || intent.is_some_and(|intent| self.data.has_failed_learner(intent, context)))
    }
}

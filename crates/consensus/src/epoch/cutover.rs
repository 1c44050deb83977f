//! The cutover: a switch of a healthy epoch that needs no phase 1.
//!
//! The coordinator announces the successors and a timestamp. At that timestamp each proposer ends its lane, and tells
//! every member. A voter that has heard all proposers holds every command of the epoch, so it computes the closing itself
//! and accepts it at round 0. The epoch serves until then.
//!
//! Round 0 has one value, because the coordinator's boot announces one plan, each proposer's boot ends its lane once,
//! and a voter receives each lane without a gap. No ballot is lower, so it needs no promises. If a proposer fails, any
//! ordinary ballot takes over.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Ballot, Closing, Epoch, EpochLog, Frontier, MemberIndex, MemberSet, ProtocolKind,
    SwitchMessage, Timestamp,
};

/// The coordinator's announcement.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CutoverPlan {
    /// When the proposers end their lanes. It affects latency only.
    pub ends_at: Timestamp,
    /// The successors of the closing.
    pub successors: Vec<Epoch>,
}

/// A voting message of a cutover.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CutoverMessage {
    /// From the coordinator, once per epoch.
    Plan(Arc<CutoverPlan>),
    /// The sender proposes, decides and collects nothing more in this epoch.
    LaneEnd {
        /// The sender's collected prefix.
        collected: Frontier,
    },
}

/// What one member knows about the cutover of its epoch.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cutover {
    plan: Option<Arc<CutoverPlan>>,
    ended_lanes: MemberSet,
    /// The join of the collected prefixes at the ends of those lanes.
    base: Frontier,
    /// The messages of round 0 that arrived while this member was voting.
    deferred_messages: Vec<(MemberIndex, SwitchMessage)>,
    /// The request numbers of the reads that were unanswered when this member ended its lane.
    pub earlier_reads: Vec<u64>,
}

impl Cutover {
    pub fn handle_message(&mut self, sender: MemberIndex, message: CutoverMessage) {
        match message {
            CutoverMessage::Plan(plan) => self.plan = Some(plan),
            CutoverMessage::LaneEnd { collected } => {
                self.ended_lanes.insert(sender);
                self.base = self.base.join(collected);
            }
        }
    }

    pub fn find_plan(&self) -> Option<&CutoverPlan> {
        self.plan.as_deref()
    }

    /// Keeps `message` until the seal. Sealing for it would discard the rest of the slowest lane.
    pub fn defer_message(&mut self, sender: MemberIndex, message: SwitchMessage) {
        self.deferred_messages.push((sender, message));
    }

    pub fn take_deferred_messages(&mut self) -> Vec<(MemberIndex, SwitchMessage)> {
        std::mem::take(&mut self.deferred_messages)
    }

    /// Returns the time from `clock` until the proposers end their lanes. It is 0 once any of them has.
    pub fn find_remaining_us(&self, clock: Timestamp) -> Option<u64> {
        if !self.ended_lanes.is_empty() {
            return Some(0);
        }
        Some(self.plan.as_ref()?.ends_at.0.saturating_sub(clock.0))
    }

    /// Returns the closing of round 0, once the voter with `log` has the plan and the ends of all lanes.
    pub fn compute_closing(&self, log: &EpochLog) -> Option<(Ballot, Closing)> {
        let (epoch, plan) = (log.get_epoch(), self.plan.as_ref()?);
        if !self.ended_lanes.contains_all(epoch.get_proposers()) {
            return None;
        }
        let (base, end) = (self.base, log.get_end());
        // Only an origin decides, and its decisions precede its `LaneEnd`, so every voter has the same ones. Neither an
        // undecided command nor any that depends on it has executed, so it can depend on all others.
        let carry_instance =
            |id| (id, log.get_entry(id).status.get_decided_dependencies().unwrap_or(end));
        let carried = (epoch.protocol == ProtocolKind::Dependency)
            .then(|| base.iter_until(end).map(carry_instance).collect());
        let ballot = Ballot { round: 0, ..Ballot::find_first(epoch, epoch.coordinator)? };
        Some((ballot, Closing { base, end, carried, successors: plan.successors.clone() }))
    }
}

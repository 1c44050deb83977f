//! Approves changes: at most one per range, under a global rate limit and a limit on moves per node.

use std::collections::BTreeMap;

use epochkv_consensus::{EpochNumber, NodeId, ProtocolKind, RangeId};
use serde::{Deserialize, Serialize};

use super::nodes::count_occurrences;
use super::{ConfigState, Rejection, get_member_nodes};
use crate::{Change, ClusterVersion, NodeState, PlannedChange};

/// The sustained rate of approvals in the whole cluster.
pub(super) const SWITCHES_PER_S: u64 = 2_000;

/// The count of approvals that may happen at once after a quiet period.
const MAX_SWITCH_BURST: u64 = 4_000;

/// The largest count of running moves to one node. The senders throttle the bytes.
const MAX_LEARNERS_PER_NODE: u32 = 128;

/// A large cluster divides this count among its nodes, down to [`MIN_LEARNER_LIMIT`] each. A move
/// connects the old members to the new ones, so a larger wave would connect every pair of nodes.
const MAX_LEARNERS_PER_CLUSTER: u32 = 6_000;
const MIN_LEARNER_LIMIT: u32 = 4;

/// The time before an abandoned move is planned again.
const MOVE_RETRY_DELAY_MS: u64 = 10_000;

/// The bounds on the time between two entries, so that a stopped or jumping wall clock cannot block planning.
const MIN_CLOCK_STEP_MS: u64 = 20;
const MAX_CLOCK_STEP_MS: u64 = 60_000;

/// A token bucket on a monotonic clock that is derived from the entries' wall times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RateLimiter {
    last_wall_ms: u64,
    now_ms: u64,
    token_count: u64,
}

impl RateLimiter {
    /// Advances the clock to an entry with `wall_ms`, and refills the bucket.
    pub fn advance_clock(&mut self, wall_ms: u64) {
        let step_ms =
            wall_ms.saturating_sub(self.last_wall_ms).clamp(MIN_CLOCK_STEP_MS, MAX_CLOCK_STEP_MS);
        self.last_wall_ms = wall_ms;
        self.now_ms += step_ms;
        self.token_count =
            MAX_SWITCH_BURST.min(self.token_count + step_ms * SWITCHES_PER_S / 1_000);
    }
}

/// The running moves to each node, and the most that a node may have.
struct Learners {
    counts: BTreeMap<NodeId, u32>,
    limit: u32,
}

/// Why a member leaves its range, by ascending urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MoveUrgency {
    Balance,
    Drain,
    Repair,
}

impl ConfigState {
    pub(super) fn request_protocol(
        &mut self,
        range: RangeId,
        epoch_number: EpochNumber,
        protocol: ProtocolKind,
        reason: &str,
    ) -> Result<(), Rejection> {
        let is_allowed =
            range != RangeId::CONFIGURATION || matches!(protocol, ProtocolKind::MultiPaxos { .. });
        let epoch = self
            .get_epoch(range)
            .filter(|_| is_allowed && !self.split_parents.contains_key(&range));
        if epoch.ok_or(Rejection::UnknownRange(range))?.number > epoch_number {
            return Err(Rejection::ClosedEpoch { range, epoch_number });
        }
        let change = Change::Protocol { epoch_number, protocol };
        match self.planned.get(&range).map(|planned| &planned.change) {
            Some(planned) if *planned == change => return Ok(()),
            // The range has left that epoch, so the older request can no longer be carried out.
            Some(Change::Protocol { epoch_number: older, .. }) if *older < epoch_number => {}
            None if !self.queued.contains_key(&range) => {}
            _ => return Err(Rejection::BusyRange(range)),
        }
        if self.limiter.token_count == 0 {
            return Err(Rejection::RateLimited);
        }
        self.approve_change(range, change, reason.into());
        Ok(())
    }

    pub(super) fn abandon_change(&mut self, range: RangeId, change_id: u64) {
        if self.planned.get(&range).is_some_and(|planned| planned.id == change_id)
            && let Some(PlannedChange { change: Change::Move { nodes }, .. }) =
                self.planned.remove(&range)
        {
            self.move_retry_times_ms.insert(range, self.limiter.now_ms + MOVE_RETRY_DELAY_MS);
            self.record_abandoned_move(range, change_id, nodes);
        }
    }

    /// Abandons the move `change_id`, and records that `node` has no room for a replica of `range`.
    pub(super) fn abandon_refused_move(&mut self, range: RangeId, change_id: u64, node: NodeId) {
        if self.planned.get(&range).is_some_and(|planned| planned.id == change_id) {
            self.extension.refusing_nodes.entry(range).or_default().insert(node);
        }
        self.abandon_change(range, change_id);
    }

    /// Plans a change for every idle range that has one waiting, until the rate limit is reached.
    pub(super) fn plan_changes(&mut self) {
        let now_ms = self.limiter.now_ms;
        self.move_retry_times_ms.retain(|_, retry_time_ms| *retry_time_ms > now_ms);
        self.update_quotas();
        if self.get_cluster_version() >= ClusterVersion::V6 {
            // A node that is reachable again can receive ranges.
            if self.placement.has_changed_nodes() {
                self.placement.request_balancing();
            }
            self.update_changed_move_targets();
            self.expire_refused_assignments(now_ms);
            self.update_constraints();
            self.revert_refused_assignments(now_ms);
        }
        let epochs = &self.epochs;
        self.placement.enforce_quotas(|range| epochs.get(&range).map(|e| get_member_nodes(e)));
        // Balancing would undo the division of the copysets among wide splits. Their records cause further entries.
        let may_balance = !self.placement.is_balanced() && self.count_wide_splits() <= 1;
        if may_balance {
            self.placement.balance_ranges(self.get_cluster_version());
        }
        self.update_changed_move_targets();
        self.queue_move_exclusions();
        // One call of `balance_ranges` may leave the placement unbalanced.
        self.has_plannable_work = (may_balance && !self.placement.is_balanced())
            || !self.move_retry_times_ms.is_empty()
            || !self.extension.refused_assignments.ranges.is_empty();
        if self.queued.is_empty() && self.move_targets.is_empty() {
            return;
        }
        let node_count = self.directory.iter_nodes().count() as u32;
        let mut learners = Learners {
            counts: count_occurrences(self.iter_learners()),
            limit: (MAX_LEARNERS_PER_CLUSTER / node_count)
                .clamp(MIN_LEARNER_LIMIT, MAX_LEARNERS_PER_NODE),
        };
        let waiting = self.queued.keys().chain(self.move_targets.keys());
        for range in waiting.copied().collect::<Vec<_>>() {
            if self.planned.contains_key(&range) || self.split_parents.contains_key(&range) {
                continue;
            }
            if self.limiter.token_count == 0 {
                self.has_plannable_work = true;
                return;
            }
            self.plan_next_change(range, &mut learners);
        }
    }

    fn update_changed_move_targets(&mut self) {
        for range in self.placement.take_changed_ranges() {
            self.update_move_target(range);
        }
    }

    pub(super) fn update_move_target(&mut self, range: RangeId) {
        let epoch = self.get_epoch(range).filter(|_| !self.split_parents.contains_key(&range));
        let version = self.get_cluster_version();
        match epoch
            .and_then(|epoch| self.placement.find_target(range, &get_member_nodes(epoch), version))
        {
            Some(nodes) => self.move_targets.insert(range, nodes),
            None => {
                self.extension.refusing_nodes.remove(&range);
                self.move_targets.remove(&range)
            }
        };
    }

    fn plan_next_change(&mut self, range: RangeId, learners: &mut Learners) {
        let is_move_first = self.queued.get(&range).is_none_or(|queued| queued.has_wide_split());
        if is_move_first && self.plan_move(range, learners) {
            return;
        }
        let Some(mut queued) = self.queued.remove(&range) else { return };
        if let Some((change, reason)) =
            queued.take_change(&self.epochs[&range], RangeId(self.last_range_id + 1))
        {
            self.approve_change(range, change, reason);
        }
        if !queued.is_empty() {
            self.queued.insert(range, queued);
        }
    }

    /// Returns the members of `range` after its most urgent replacements, unless it has none or waits for a retry.
    pub(super) fn find_due_replacements(&self, range: RangeId) -> Option<Vec<NodeId>> {
        let target = self
            .move_targets
            .get(&range)
            .filter(|_| !self.move_retry_times_ms.contains_key(&range))?;
        let target = self.reassign_spare_to_lost_member(range, target);
        Some(self.select_urgent_replacements(range, &target))
    }

    /// Returns whether a move was approved. One that waits for a running move is planned when that is recorded.
    fn plan_move(&mut self, range: RangeId, learners: &mut Learners) -> bool {
        let Some(nodes) = self.find_due_replacements(range) else { return false };
        let nodes = self.select_move_after_refusal(range, &nodes).unwrap_or_else(|| {
            // No candidate is left, and those that have refused may have room by now.
            self.extension.refusing_nodes.remove(&range);
            nodes
        });
        let current = self.epochs[&range].members.iter().map(|member| member.node);
        let replacements = current.zip(nodes.iter().copied()).filter(|(old, new)| old != new);
        if replacements.clone().any(|(_, new)| learners.counts.get(&new) >= Some(&learners.limit)) {
            return false;
        }
        let mut descriptions = Vec::new();
        for (old, new) in replacements {
            *learners.counts.entry(new).or_default() += 1;
            descriptions.push(format!("{old}{} to {new}", self.describe_departure(old)));
        }
        let reason = format!("replicas move from node {}", descriptions.join(", "));
        self.approve_change(range, Change::Move { nodes }, reason);
        true
    }

    /// Returns `target`, in which the successor of a running member replaces a lost or unreachable one instead if those
    /// leave a bare majority. A drain or balancing waits for that repair, for which the placement has no other node. An
    /// unreachable member is replaced only within its region, unless that has no active node.
    fn reassign_spare_to_lost_member(&self, range: RangeId, target: &[NodeId]) -> Vec<NodeId> {
        let get_region = |node| self.directory.get_node(node).map(|entry| &entry.info.region);
        let accepts_any_region = |node| {
            self.directory.get_node(node).is_some_and(|absent| {
                let mut active =
                    self.directory.iter_nodes().filter(|entry| entry.state == NodeState::Active);
                absent.state == NodeState::Lost
                    || active.all(|entry| entry.info.region != absent.info.region)
            })
        };
        let (current, mut nodes) = (get_member_nodes(&self.epochs[&range]), target.to_vec());
        let mut repair_indexes = (0..target.len())
            .filter(|&index| self.classify_departure(target[index]) == MoveUrgency::Repair);
        let find_running_index = |absent_node| {
            (0..target.len()).find(|&index| {
                current[index] != target[index]
                    && self.classify_departure(current[index]) != MoveUrgency::Repair
                    && (get_region(absent_node) == get_region(target[index])
                        || accepts_any_region(absent_node))
            })
        };
        if self.get_cluster_version() >= ClusterVersion::V4
            && repair_indexes.clone().count() >= target.len() / 2
            && let Some((lost_index, running_index)) =
                repair_indexes.find_map(|index| Some((index, find_running_index(target[index])?)))
        {
            nodes[lost_index] = target[running_index];
            nodes[running_index] = current[running_index];
        }
        nodes
    }

    /// Returns the members of `range` with only those replacements of `target` that have the highest urgency. A move is
    /// abandoned as a whole, so a learner that refuses an optional replica would otherwise block the repair.
    fn select_urgent_replacements(&self, range: RangeId, target: &[NodeId]) -> Vec<NodeId> {
        if self.get_cluster_version() < ClusterVersion::V4 {
            return target.to_vec();
        }
        let current = get_member_nodes(&self.epochs[&range]);
        let pairs = current.into_iter().zip(target.iter().copied());
        let replaced = pairs.clone().filter(|(old, new)| old != new);
        let highest = replaced.map(|(old, _)| self.classify_departure(old)).max();
        let select_node =
            |(old, new)| if Some(self.classify_departure(old)) == highest { new } else { old };
        pairs.map(select_node).collect()
    }

    /// Returns the members of `range` with one replacement of `target`, by a node that has not refused the range. Returns
    /// `None` if there is no such node, or no refusal.
    ///
    /// Targets that each have room for one replica could reserve it for different ranges, so that no move to both of them
    /// ends. A repair or a drain also accepts a node outside the range's copyset.
    pub(super) fn select_move_after_refusal(
        &self,
        range: RangeId,
        target: &[NodeId],
    ) -> Option<Vec<NodeId>> {
        let refusing_nodes = self.extension.refusing_nodes.get(&range)?;
        let mut nodes = get_member_nodes(&self.epochs[&range]);
        let members = &self.epochs[&range].members;
        let is_unnamed = |index: usize| members[index].boot.is_none();
        let replaced_indexes = (0..nodes.len()).filter(|&index| nodes[index] != target[index]);
        // A bare majority abandons the replacement of a named member without a refusal, so it would be planned forever.
        let named_count = members.iter().filter(|member| member.boot.is_some()).count();
        let is_unnamed_first =
            named_count <= members.len() / 2 + 1 && replaced_indexes.clone().any(is_unnamed);
        let mut indexes = replaced_indexes.filter(|&index| !is_unnamed_first || is_unnamed(index));
        let untried_index = indexes.clone().find(|&index| !refusing_nodes.contains(&target[index]));
        let (index, node) = untried_index.map(|index| (index, target[index])).or_else(|| {
            let is_eligible = |node| !refusing_nodes.contains(&node) && !nodes.contains(&node);
            indexes.find_map(|index| {
                if self.classify_departure(nodes[index]) == MoveUrgency::Balance {
                    return None;
                }
                let node = self.placement.find_fallback_node(range, target, index, is_eligible)?;
                Some((index, node))
            })
        })?;
        nodes[index] = node;
        Some(nodes)
    }

    fn classify_departure(&self, node: NodeId) -> MoveUrgency {
        match self.directory.get_node(node).map(|entry| entry.state) {
            Some(NodeState::Active) if self.is_overfull(node) => MoveUrgency::Drain,
            _ if self.placement.is_available(node) => MoveUrgency::Balance,
            Some(NodeState::Draining) if self.placement.is_reachable(node) => MoveUrgency::Drain,
            _ => MoveUrgency::Repair,
        }
    }

    /// Returns whether `node` is available, and holds more replicas than its quota permits.
    fn is_overfull(&self, node: NodeId) -> bool {
        self.placement.is_available(node)
            && self.placement.exceeds_quota(node, self.get_member_count(node) as usize)
    }

    fn describe_departure(&self, node: NodeId) -> &'static str {
        match self.directory.get_node(node).map(|entry| entry.state) {
            Some(NodeState::Draining) => " (draining)",
            Some(NodeState::Lost) => " (lost)",
            _ if !self.placement.is_available(node) => " (unreachable)",
            _ if self.is_overfull(node) => " (full or slow)",
            _ => "",
        }
    }

    fn approve_change(&mut self, range: RangeId, change: Change, reason: String) {
        if let Change::Split { keys, .. } = &change {
            self.last_range_id += keys.len() as u64 + 1;
        }
        self.limiter.token_count -= 1;
        self.last_change_id += 1;
        self.planned
            .insert(range, PlannedChange { id: self.last_change_id, range, change, reason });
    }
}

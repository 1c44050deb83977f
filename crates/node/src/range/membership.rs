//! Which members the next epoch should name.

use std::cmp::Reverse;

use epochkv_consensus::{
    BootId, DiskTrust, Epoch, MAX_MEMBERS, Member, MemberIndex, MemberSet, NodeId,
};
use epochkv_control::{NodeState, RoundTrips};
use smallvec::SmallVec;

use super::full_members::find_full_members;
use super::{Range, RangeData};
use crate::context::NodeContext;

/// How long after opening an epoch a named member may take to say that it has opened it too.
pub(super) const OPENING_GRACE_US: u64 = 2_000_000;
/// The most time that a member with slow syncs gets for that.
const MAX_OPENING_GRACE_US: u64 = 8_000_000;
/// A member that has been silent for this share of the failure timeout is the likelier one to blame for a broken link.
const SILENCE_HINT_PER_MILLE: u64 = 560;
/// A named member whose round trip to a majority exceeds this is distant. Each opening of an epoch would wait for it,
/// and near [`OPENING_GRACE_US`] the members would disagree on whether it works.
const DISTANT_ROUND_TRIP_US: u32 = 1_000_000;
/// An unnamed member is distant above this.
const RETURN_ROUND_TRIP_US: u32 = 750_000;
/// No member is distant unless a majority is below this. Overload lengthens all round trips.
const NEAR_ROUND_TRIP_US: u32 = 500_000;
/// The assumed round trip between nodes that have not measured theirs.
const DEFAULT_ROUND_TRIP_US: u32 = 100_000;

/// The members that a successor should name.
#[derive(Clone, Copy, Debug)]
pub(super) struct Selection {
    pub members: MemberSet,
    /// Those that are left out although they work, because they are slow, distant or full.
    pub impaired: MemberSet,
    /// Those of `impaired` that are distant.
    pub distant: MemberSet,
    /// Those of `impaired` that are full.
    pub full: MemberSet,
    /// The members that have been silent for most of the failure timeout.
    pub silent: MemberSet,
}

/// Returns whether the local directory lists `node` with `state`.
pub(super) fn has_state(node: NodeId, state: NodeState, context: &NodeContext) -> bool {
    context.get_directory().get_node(node).is_some_and(|entry| entry.state == state)
}

/// Returns whether a move from `members` to `nodes` leaves enough named members.
///
/// A learner can lose its copy unnoticed just before the switch. So a move that removes a named member of an active or
/// draining node needs one more than a majority. A range with a single replica has no such margin. For a drain, an
/// unnamed member that runs and is one of the epoch's usable `holders` provides it too, since no repair would replace that member.
pub(super) fn keeps_majority(
    members: &[Member],
    holders: MemberSet,
    nodes: &[NodeId],
    context: &NodeContext,
) -> bool {
    let is_unnamed = |&node: &NodeId| members.contains(&Member { node, boot: None });
    let named_count = nodes.iter().filter(|node| !is_unnamed(node)).count();
    let removed = members.iter().filter(|member| !nodes.contains(&member.node));
    let is_draining = |member: &Member| has_state(member.node, NodeState::Draining, context);
    let keeps_unnamed_holder = (0..).zip(members).any(|(index, Member { node, boot })| {
        boot.is_none()
            && nodes.contains(node)
            && (holders.contains(index) || *node == context.get_own_id())
            && RangeData::find_boot(*node, context).is_some()
    });
    let removes_intact_member = removed.filter(|member| member.boot.is_some()).any(|member| {
        has_state(member.node, NodeState::Active, context)
            || (is_draining(member) && !keeps_unnamed_holder)
    });
    named_count > nodes.len() / 2 + usize::from(removes_intact_member && nodes.len() > 1)
}

/// Returns whether `epoch` names a bare majority with a draining member. [`keeps_majority`] then needs an unnamed holder.
pub(crate) fn is_bare_majority_draining(epoch: &Epoch, context: &NodeContext) -> bool {
    let named = epoch.get_named_members();
    let is_draining = |index| has_state(epoch.get_member(index).node, NodeState::Draining, context);
    named.len() <= epoch.get_quorum_size() && named.iter().any(is_draining)
}

/// Returns whether a move of `epoch` may be a drain or a repair: a member is not active, or is unnamed and has not answered
/// this node for `replacement_timeout_ms`.
pub(crate) fn may_need_replacement(epoch: &Epoch, context: &NodeContext) -> bool {
    let timeout_us = context.get_settings().replacement_timeout_ms * 1000;
    let is_silent = |node| {
        let peer = context.links.find_peer(node);
        peer.is_none_or(|peer| peer.get_silence_us(context.get_time_us()) > timeout_us)
    };
    epoch.members.iter().any(|&Member { node, boot }| {
        !has_state(node, NodeState::Active, context) || (boot.is_none() && is_silent(node))
    })
}

/// The members that each member of an epoch suspects, according to its gossip.
struct Suspicions([MemberSet; MAX_MEMBERS]);

impl Suspicions {
    fn new(epoch: &Epoch, context: &NodeContext) -> Self {
        let mut suspects = [MemberSet::default(); MAX_MEMBERS];
        for (member, suspects) in epoch.members.iter().zip(&mut suspects) {
            if let Some(peer) = context.links.find_peer(member.node) {
                let suspected = peer.get_condition().suspected.iter();
                *suspects = suspected.filter_map(|&node| epoch.find_member(node)).collect();
            }
        }
        Self(suspects)
    }

    /// Returns whether no member of `set` suspects another.
    fn is_clique(&self, set: MemberSet) -> bool {
        set.iter().all(|index| self.0[usize::from(index)].intersect(set).is_empty())
    }

    /// Iterates over the subsets of `members` that are cliques.
    fn iter_cliques(&self, members: MemberSet) -> impl Iterator<Item = MemberSet> {
        let subsets = (0..=members.0).map(MemberSet).filter(move |set| members.contains_all(*set));
        subsets.filter(|set| self.is_clique(*set))
    }
}

/// Returns whether `epoch` can serve and switch without an answer of this node: a majority of other members run their named
/// boots, and reach each other.
///
/// A member with a later boot may have an unverified disk, for which a switch needs the answers of further members. This
/// node would not notice the failure of a member with which it shares no replica.
pub(crate) fn has_majority_of_peers(epoch: &Epoch, context: &NodeContext) -> bool {
    has_majority_among(epoch.get_named_members(), epoch, context)
}

/// Like [`has_majority_of_peers`], for a subset `named` of the named members.
pub(super) fn has_majority_among(named: MemberSet, epoch: &Epoch, context: &NodeContext) -> bool {
    has_connected_peers(named, epoch.get_quorum_size(), epoch, context)
}

/// Returns whether `min_count` of the `named` members other than this node run their named boots, and reach each other.
fn has_connected_peers(
    named: MemberSet,
    min_count: usize,
    epoch: &Epoch,
    context: &NodeContext,
) -> bool {
    let is_running_peer = |&index: &MemberIndex| {
        let member = epoch.get_member(index);
        context.links.shares_range(member.node)
            && RangeData::find_boot(member.node, context) == member.boot
    };
    let voters = named.iter().filter(is_running_peer).collect();
    let suspicions = Suspicions::new(epoch, context);
    suspicions.iter_cliques(voters).any(|clique| clique.len() >= min_count)
}

impl Range {
    /// Returns whether this replica has caught up without telling the members, and they can do without it and without
    /// their slow or full voters.
    ///
    /// A trusted member helps to close the epoch after a further failure. Any other replica does so only once it is named, so
    /// it waits only while the range has a spare voter, or all its voters.
    pub fn can_postpone_report(&self, context: &NodeContext) -> bool {
        let epoch = self.get_epoch();
        let is_trusted_member =
            self.get_role().is_member() && self.replica.get_trust() == DiskTrust::Trusted;
        let min_count =
            (epoch.get_quorum_size() + usize::from(!is_trusted_member)).min(epoch.members.len());
        if self.data.volatile.unreported_since_us.is_none() || !self.needs_donor() {
            return false;
        }
        let named = self.data.named_members;
        let voters = (named.subtract(self.data.find_slow_members(named, context)))
            .subtract(find_full_members(epoch, context));
        has_connected_peers(voters, min_count, epoch, context)
    }
}

impl RangeData {
    /// Returns the named members that may still be opening the epoch.
    ///
    /// A member's `Opened` waits for up to two log batches. So one that reports slow syncs gets more time, as does each
    /// under a raised `failure_timeout_ms`. Otherwise each successor would name it again, and be replaced for it again.
    /// Slow syncs of this node delay the closing that it sends, and so the `Opened` of every member.
    pub(super) fn get_opening_members(&self, context: &NodeContext) -> MemberSet {
        let grace_us = context.backoff.scale_failure_timeout(OPENING_GRACE_US);
        let age_us = context.get_time_us().saturating_sub(self.supervision.opened_at_us);
        if age_us < grace_us {
            return self.named_members;
        }
        if age_us >= MAX_OPENING_GRACE_US {
            return MemberSet::default();
        }
        let is_tolerated = context.get_settings().normalize_stall_us(age_us) < grace_us;
        let may_be_syncing = |&index: &MemberIndex| {
            is_tolerated
                || context.is_stalling(self.nodes[usize::from(index)])
                || context.is_stalling(context.get_own_id())
        };
        let awaited = self.named_members.subtract(self.supervision.opened_or_reset);
        awaited.iter().filter(may_be_syncing).collect()
    }

    /// Returns the boot of `node` that a successor could name.
    pub fn find_boot(node: NodeId, context: &NodeContext) -> Option<BootId> {
        if node == context.get_own_id() {
            return (!context.is_leaving()).then_some(context.get_boot());
        }
        let peer = context
            .links
            .find_peer(node)
            .filter(|peer| !peer.is_suspected() && !peer.get_condition().is_leaving)?;
        peer.get_boot().filter(|_| !context.is_lost(node))
    }

    /// Returns whether each of `nodes` that is no member has caught up, and could be named.
    pub(super) fn has_ready_learners(&self, nodes: &[NodeId], context: &NodeContext) -> bool {
        nodes.iter().filter(|node| !self.nodes.contains(node)).all(|&node| {
            self.supervision.ready_learners.is_ready(node, context.get_time_us())
                && !has_state(node, NodeState::Removed, context)
                && Self::find_boot(node, context).is_some()
        })
    }

    /// Returns the members whose named boot is the one that is running, as far as this node knows.
    pub(super) fn get_running_members(&self, epoch: &Epoch, context: &NodeContext) -> MemberSet {
        let is_running = |&index: &MemberIndex| {
            let member = epoch.get_member(index);
            let is_unheard = member.node != context.get_own_id()
                && context
                    .links
                    .find_peer(member.node)
                    .is_none_or(|peer| peer.get_boot().is_none() && !peer.is_suspected());
            is_unheard || Self::find_boot(member.node, context) == member.boot
        };
        epoch.get_named_members().iter().filter(is_running).collect()
    }

    fn find_slow_members(&self, candidates: MemberSet, context: &NodeContext) -> MemberSet {
        let is_slow = |&index: &MemberIndex| {
            let node = self.nodes[usize::from(index)];
            let peer = context.links.find_peer(node);
            peer.map_or(node == context.get_own_id() && context.is_slow(), |peer| {
                peer.get_assessment().is_slow
            })
        };
        candidates.iter().filter(is_slow).collect()
    }

    /// Returns the round trip from the member `index` to its nearest `quorum_size` of `members`, which has that many.
    fn get_majority_round_trip_us(
        &self,
        index: MemberIndex,
        members: MemberSet,
        quorum_size: usize,
        context: &NodeContext,
    ) -> u32 {
        let node = self.nodes[usize::from(index)];
        // The gossip of a distant member may be old, so the higher measurement of the two ends counts.
        let get_round_trip_us = |other: MemberIndex| {
            let (other, links) = (self.nodes[usize::from(other)], &context.links);
            links
                .find_round_trip_us(node, other)
                .max(links.find_round_trip_us(other, node))
                .unwrap_or(0)
        };
        let mut round_trips_us: SmallVec<[_; MAX_MEMBERS]> =
            members.iter().map(get_round_trip_us).collect();
        round_trips_us.sort_unstable();
        round_trips_us[quorum_size - 1]
    }

    /// Returns the distant members of `clique`.
    ///
    /// A round trip counts only if its other end stays too. So the result does not depend on the members that are left
    /// out, which some nodes do not reach, and which hold each new epoch later than the others.
    fn find_distant_members(
        &self,
        clique: MemberSet,
        quorum_size: usize,
        context: &NodeContext,
    ) -> MemberSet {
        let mut remaining = clique;
        while remaining.len() >= quorum_size {
            let (members, mut near_count) = (remaining, 0);
            for index in members.iter() {
                let majority_us =
                    self.get_majority_round_trip_us(index, members, quorum_size, context);
                let max_us = match self.named_members.contains(index) {
                    true => DISTANT_ROUND_TRIP_US,
                    false => RETURN_ROUND_TRIP_US,
                };
                if majority_us > max_us {
                    remaining.remove(index);
                }
                near_count += usize::from(majority_us < NEAR_ROUND_TRIP_US);
            }
            if near_count < quorum_size {
                break;
            }
            if remaining == members {
                return clique.subtract(remaining);
            }
        }
        MemberSet::default()
    }

    /// Starts or extends the backoff of each `distant` member.
    pub(super) fn record_distant_members(&mut self, distant: MemberSet, now_us: u64) {
        for index in distant.iter() {
            let (node, is_named) =
                (self.nodes[usize::from(index)], self.named_members.contains(index));
            self.volatile.distant_backoffs.record_distant_node(node, is_named, now_us);
        }
    }

    /// Returns the members whose return is no reason for a switch yet.
    pub(super) fn get_members_in_backoff(&self, now_us: u64) -> MemberSet {
        let is_in_backoff =
            |&(_, &node): &(_, &NodeId)| self.volatile.distant_backoffs.is_in_backoff(node, now_us);
        (0..).zip(&self.nodes).filter(is_in_backoff).map(|(index, _)| index).collect()
    }

    /// Returns the largest set of members that hold the epoch and all reach each other. It has no slow, distant or full
    /// member if the others are a majority. If it needs either, it takes a slow member, with which writes still succeed.
    ///
    /// Among equal sets it keeps the members that are already named, so that a single broken link does not make its two
    /// ends replace each other in turn.
    pub(super) fn select_members(
        &self,
        epoch: &Epoch,
        reporters: MemberSet,
        context: &NodeContext,
    ) -> Selection {
        let running = self.get_running_members(epoch, context);
        let mut candidates = running.intersect(self.get_opening_members(context));
        let mut silent = MemberSet::default();
        for (index, &node) in (0..).zip(&self.nodes) {
            let is_holder = node == context.get_own_id()
                || self.supervision.holders.contains(index)
                || reporters.contains(index);
            if is_holder && Self::find_boot(node, context).is_some() {
                candidates.insert(index);
            }
            if let Some(peer) = context.links.find_peer(node) {
                let hint_us = context.get_settings().failure_timeout_ms * SILENCE_HINT_PER_MILLE;
                if peer.get_silence_us(context.get_time_us()) > hint_us {
                    silent.insert(index);
                }
            }
        }
        let suspicions = Suspicions::new(epoch, context);
        let get_merit = |set: &MemberSet| {
            (set.len(), Reverse(set.intersect(silent).len()), set.intersect(running).len())
        };
        let quorum_size = epoch.get_quorum_size();
        // Returns the best clique of `members` without its distant members, and those.
        let find_clique = |members: MemberSet| {
            let split_clique = |clique: MemberSet| {
                let distant = self.find_distant_members(clique, quorum_size, context);
                (clique.subtract(distant), distant)
            };
            if suspicions.is_clique(members) {
                return split_clique(members);
            }
            // A part of a clique may lack the near majority against which a member is distant.
            let is_maximal = |set: &MemberSet| {
                let mut others = members.subtract(*set).iter();
                !others.any(|index| suspicions.is_clique(MemberSet(set.0 | 1 << index)))
            };
            let cliques = suspicions.iter_cliques(members).filter(is_maximal);
            cliques.map(split_clique).max_by_key(|(set, _)| get_merit(set)).unwrap_or_default()
        };
        let select_without = |(slow, full): (MemberSet, MemberSet)| {
            let (members, distant) = find_clique(candidates.subtract(slow).subtract(full));
            let impaired = slow.iter().chain(distant.iter()).chain(full.iter()).collect();
            Selection { members, impaired, distant, full, silent }
        };
        let (slow, none) = (self.find_slow_members(candidates, context), MemberSet::default());
        let full = find_full_members(epoch, context).intersect(candidates);
        let exclusions = [(slow, full), (none, full), (slow, none)].into_iter();
        (exclusions.filter(|&exclusion| exclusion != (none, none)).map(select_without))
            .find(|selection| selection.members.len() >= quorum_size)
            .unwrap_or_else(|| select_without((none, none)))
    }

    /// Returns the members that a successor names. While the others are a majority, it omits the named members that are
    /// silent and no `reporters`: one that has failed during the switch would stall the successor until a second recovery.
    /// So would an unnamed reporter that has not caught up.
    pub(super) fn select_successor_members(
        &self,
        epoch: &Epoch,
        reporters: MemberSet,
        context: &NodeContext,
    ) -> MemberSet {
        let Selection { members, silent, .. } = self.select_members(epoch, reporters, context);
        // Overload silences members too, and the catch-up of an omitted one would add to it.
        let is_overloaded = context.backoff.is_any_node_overloaded();
        let answering = members.subtract(silent.intersect(self.named_members).subtract(reporters));
        let prefer = |subset: MemberSet, set| {
            if subset.len() < epoch.get_quorum_size() { set } else { subset }
        };
        let members = if is_overloaded { members } else { prefer(answering, members) };
        let is_ready = |&index: &MemberIndex| {
            self.named_members.contains(index)
                || self.supervision.holders.contains(index)
                || self.nodes[usize::from(index)] == context.get_own_id()
        };
        prefer(members.iter().filter(is_ready).collect(), members)
    }

    /// Returns the round trips between the members, and whether all those between `members` were measured.
    pub(super) fn get_round_trips(
        &self,
        members: MemberSet,
        context: &NodeContext,
    ) -> (RoundTrips, bool) {
        let (mut round_trips, mut is_measured) = (RoundTrips::default(), true);
        for (first, &source) in self.nodes.iter().enumerate() {
            for (second, &target) in self.nodes.iter().enumerate().take(first) {
                let round_trip_us = context.links.find_round_trip_us(source, target);
                is_measured &= round_trip_us.is_some()
                    || !members.contains_all(MemberSet(1 << first | 1 << second));
                round_trips[first][second] = round_trip_us.unwrap_or(DEFAULT_ROUND_TRIP_US);
                round_trips[second][first] = round_trips[first][second];
            }
        }
        (round_trips, is_measured)
    }
}

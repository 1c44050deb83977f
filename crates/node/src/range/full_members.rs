//! Lets a range continue without its full members, as it does without failed ones.
//!
//! If the members with room are a majority, the next epoch names only those, and a full member stops following, so that it
//! stores no further growth. Otherwise the full members vote, and the range refuses growth.

use epochkv_consensus::{Epoch, MemberIndex, MemberSet, RangeId};

use super::Range;
use super::membership::{has_majority_among, has_majority_of_peers};
use crate::ClusterVersion;
use crate::context::NodeContext;

/// Returns whether all nodes apply the rules of this module. An older one would name a full member again.
pub(crate) fn excludes_full_members(context: &NodeContext) -> bool {
    context.get_cluster_version() >= ClusterVersion::V5
}

/// Returns the members of `epoch` that are full. None is for the configuration log, which is small and admits every command.
pub(super) fn find_full_members(epoch: &Epoch, context: &NodeContext) -> MemberSet {
    if epoch.range == RangeId::CONFIGURATION || !excludes_full_members(context) {
        return MemberSet::default();
    }
    let is_full = context.get_capacity().is_reported_full();
    let is_full_member = |&index: &MemberIndex| {
        let node = epoch.get_member(index).node;
        context.links.find_peer(node).map_or(node == context.get_own_id() && is_full, |peer| {
            peer.is_reachable() && peer.get_condition().is_full
        })
    };
    epoch.get_all_members().iter().filter(is_full_member).collect()
}

/// Returns whether this node is a full member of `epoch` that should not follow it: the other members have a majority with
/// room, or they have any majority and this node is beyond its memory bound.
pub(crate) fn should_stop_following(epoch: &Epoch, context: &NodeContext) -> bool {
    let capacity = context.get_capacity();
    if !capacity.is_reported_full() {
        return false;
    }
    let full = find_full_members(epoch, context);
    epoch.find_member(context.get_own_id()).is_some_and(|index| full.contains(index))
        && (has_majority_among(epoch.get_named_members().subtract(full), epoch, context)
            || (capacity.exceeds_memory_bound(context.get_settings())
                && has_majority_of_peers(epoch, context)))
}

impl Range {
    /// Tells the full members that are not named the size of the range, so that they follow once it has shrunk.
    pub(super) fn send_size_to_full_members(&self, context: &mut NodeContext) {
        let full = find_full_members(self.get_epoch(), context);
        for node in self.iter_other_nodes(full.subtract(self.data.named_members)) {
            self.offer_replica(node, context);
        }
    }
}

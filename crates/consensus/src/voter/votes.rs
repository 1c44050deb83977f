//! Who has voted on what.

use crate::{Epoch, Frontier, InstanceId, MAX_MEMBERS, MemberIndex, MemberSet, iter_lanes};

/// The cumulative votes of an epoch's members.
#[derive(Clone, Debug)]
pub(crate) struct Votes {
    pub own_index: MemberIndex,
    pub quorum_size: usize,
    /// The other named members.
    pub peers: MemberSet,
    /// This replica, and the members that have opened the epoch, not sealed it, and whose messages have no gap.
    pub connected: MemberSet,
    /// Whether this replica has ended its lane for a cutover. It then proposes, decides and collects nothing.
    pub is_lane_ended: bool,
    /// Each member's synced votes.
    frontiers: [Frontier; MAX_MEMBERS],
    /// What a majority has voted on.
    committed: Frontier,
}

impl Votes {
    pub fn new(epoch: &Epoch, own_index: MemberIndex) -> Self {
        let connected = MemberSet::from_member(own_index);
        let peers = epoch.get_named_members().subtract(connected);
        Self {
            own_index,
            quorum_size: epoch.get_quorum_size(),
            peers,
            connected,
            is_lane_ended: false,
            frontiers: Default::default(),
            committed: Frontier::default(),
        }
    }

    /// Records that `member` has voted up to `id`, and returns its previous index in that lane.
    pub fn record_vote(&mut self, member: MemberIndex, id: InstanceId) -> u32 {
        let index = &mut self.frontiers[usize::from(member)][id.lane];
        let previous_index = std::mem::replace(index, id.index.max(*index));
        if !self.committed.covers(id) {
            let lane = id.lane;
            self.committed[lane] =
                get_quorum_value(self.frontiers.map(|frontier| frontier[lane]), self.quorum_size);
        }
        previous_index
    }

    /// Records that each of `members` has voted up to `id`.
    pub fn record_votes(&mut self, members: MemberSet, id: InstanceId) {
        for member in members.iter() {
            let index = &mut self.frontiers[usize::from(member)][id.lane];
            *index = id.index.max(*index);
        }
        if members.len() >= self.quorum_size {
            self.committed[id.lane] = self.committed[id.lane].max(id.index);
        }
    }

    pub fn get_frontier(&self, member: MemberIndex) -> Frontier {
        self.frontiers[usize::from(member)]
    }

    pub fn get_voters(&self, id: InstanceId) -> MemberSet {
        iter_lanes().filter(|&member| self.get_frontier(member).covers(id)).collect()
    }

    /// Returns the instances on which a majority has voted.
    pub fn get_committed(&self) -> Frontier {
        self.committed
    }
}

/// Returns the highest value that at least `quorum_size` of `values` reach.
pub fn get_quorum_value<T: Ord + Copy + Default>(
    values: [T; MAX_MEMBERS],
    quorum_size: usize,
) -> T {
    let has_quorum =
        |candidate: &T| values.iter().filter(|&value| value >= candidate).count() >= quorum_size;
    values.into_iter().filter(has_quorum).max().unwrap_or_default()
}

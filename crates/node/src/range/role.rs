//! What this node's replica is in its epoch, the only changes of that, and the decisions that follow from it.
//!
//! ```text
//! Opening ──▶ Voter ──▶ Sealed
//! Learner, Unnamed, Restarted, Copy, LateCopy    (never change)
//! ```
//!
//! Every other change replaces the replica: a closing, a snapshot or a restart. Whether a majority is reachable is no part
//! of the role, since it changes in both directions. The supervisor tracks it.

use epochkv_consensus::{BootId, DiskTrust, Epoch, MemberIndex, NodeId, ProtocolKind};

use super::Range;
use crate::context::NodeContext;

/// The relation between the running boot, the epoch's members and the origin of the replica's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// No member. The range is moving to this node, or has moved away.
    Learner,
    /// A member for which the epoch names no boot.
    Unnamed,
    /// The epoch names an earlier boot, whose votes the log holds.
    Restarted,
    /// The epoch names an earlier boot, and the log came from a donor.
    Copy,
    /// The epoch names the running boot, but it missed the opening, and the log came from a donor.
    LateCopy(MemberIndex),
    /// The epoch names the running boot, and the replica holds exactly the state before it.
    Opening(MemberIndex),
    /// It proposes and votes.
    Voter(MemberIndex),
    /// It has voted until a switch reached it.
    Sealed(MemberIndex),
}

impl Role {
    /// Returns the role of a new replica of `epoch` on `node`, which runs `boot`. `is_copy` if its log came from a donor.
    pub(super) fn new(epoch: &Epoch, node: NodeId, boot: BootId, is_copy: bool) -> Self {
        let Some(index) = epoch.find_member(node) else { return Self::Learner };
        match (epoch.get_member(index).boot.map(|named| named == boot), is_copy) {
            (None, _) => Self::Unnamed,
            (Some(false), false) => Self::Restarted,
            (Some(false), true) => Self::Copy,
            (Some(true), true) => Self::LateCopy(index),
            (Some(true), false) => Self::Opening(index),
        }
    }

    /// Only the boot that opened the epoch may vote. A restarted or copied replica has forgotten its promises and leases,
    /// and could propose a second command at an index that it has used.
    fn start_voting(&mut self) {
        let Self::Opening(index) = *self else {
            panic!("a replica in role {self:?} cannot start voting")
        };
        *self = Self::Voter(index);
    }

    /// Follows the consensus replica after a call, in which it may have sealed.
    pub(super) fn follow_replica(&mut self, is_voting: bool) {
        match *self {
            Self::Voter(index) if !is_voting => *self = Self::Sealed(index),
            Self::Voter(_) => {}
            role => assert!(!is_voting, "a replica votes in role {role:?}"),
        }
    }

    pub fn is_member(self) -> bool {
        self != Self::Learner
    }

    pub fn is_voter(self) -> bool {
        matches!(self, Self::Voter(_))
    }

    /// Returns the replica's index if the epoch names the running boot. Only then are the request numbers of that origin
    /// this boot's.
    pub fn find_named_index(self) -> Option<MemberIndex> {
        match self {
            Self::LateCopy(index)
            | Self::Opening(index)
            | Self::Voter(index)
            | Self::Sealed(index) => Some(index),
            Self::Learner | Self::Unnamed | Self::Restarted | Self::Copy => None,
        }
    }

    /// Returns whether the log is this node's own, of an epoch that names one of its boots.
    pub fn may_hold_votes(self) -> bool {
        matches!(self, Self::Restarted | Self::Opening(_) | Self::Voter(_) | Self::Sealed(_))
    }
}

impl Range {
    /// Starts voting in a new epoch that names the running boot.
    pub fn start_voting(&mut self, context: &mut NodeContext) {
        let (id, epoch_number, trust) =
            (self.data.id, self.data.epoch_number, self.replica.get_trust());
        // No boot of this node can have voted in the epoch before, so its report is complete whatever the disk has lost.
        assert_eq!(trust, DiskTrust::Trusted, "range {id} opens epoch {epoch_number} untrusted");
        self.data.role.start_voting();
        self.open_views(context);
        self.run(context, |replica, host| replica.start_voting(host));
    }

    /// Returns whether requests may be submitted here: the replica votes, has not ended its lane, and can reach a majority.
    pub fn is_serving(&self) -> bool {
        self.replica.takes_requests() && !self.data.supervision.is_cut_off
    }

    /// Returns whether the replica is serving or about to serve, unless it is cut off.
    pub fn is_voting_or_switching(&self) -> bool {
        self.replica.takes_requests()
            || (self.replica.is_switching() && self.data.role.find_named_index().is_some())
    }

    /// Returns whether the replica, on the node `own_id`, is damaged or unusable and has not caught up. If a majority
    /// is, no other node need have its writes.
    pub fn may_hold_last_copy(&self, own_id: NodeId) -> bool {
        self.data.is_quarantined
            || (self.replica.get_trust() == DiskTrust::Unusable
                && self.data.nodes.contains(&own_id))
    }

    /// Returns whether the range may have been split or moved without this replica. The members of a split range answer
    /// nothing about it, so the only sign is that no majority votes with this replica.
    pub fn may_be_obsolete(&self) -> bool {
        !self.is_serving()
            || self.replica.get_connected_members().len() < self.get_epoch().get_quorum_size()
    }

    /// Returns whether this replica is the voting leader of a Multi-Paxos epoch.
    pub fn is_leader(&self) -> bool {
        let ProtocolKind::MultiPaxos { leader } = self.get_epoch().protocol else { return false };
        self.data.role == Role::Voter(leader)
    }

    /// Returns whether a request should wait here, because a switch is running that will probably name this boot again.
    pub fn is_about_to_serve(&self) -> bool {
        self.replica.is_switching()
            && self.data.role.find_named_index().is_some()
            && !self.data.supervision.is_cut_off
    }

    /// Returns whether a request that a peer has forwarded should wait here for the end of a move.
    ///
    /// A peer forwards only to members, so it has opened the successor, and the closing is on its way from the donor. A
    /// redirect would send the request to another region.
    pub fn is_about_to_join(&self) -> bool {
        self.data.role == Role::Learner && self.data.supervision.is_caught_up
    }

    /// Returns whether this replica makes its node unready. A planned switch does not.
    pub fn is_unready(&self) -> bool {
        match self.data.role {
            Role::Learner => false,
            Role::Unnamed | Role::Restarted | Role::Copy | Role::LateCopy(_) => true,
            Role::Opening(_) | Role::Voter(_) | Role::Sealed(_) => self.data.supervision.is_cut_off,
        }
    }

    /// Returns whether this replica is a member that neither votes nor has caught up with a donor, so that it may lack data.
    pub fn may_lack_data(&self) -> bool {
        matches!(self.data.role, Role::Unnamed | Role::Restarted | Role::Copy | Role::LateCopy(_))
            && !self.data.supervision.is_caught_up
    }

    /// Returns whether a copy of the same epoch may replace this log: it holds no vote that must survive.
    ///
    /// A write is on members 1, 2 and 3. If member 3 took a copy from member 4, the reports of 3, 4 and 5 would drop it.
    pub fn is_replaceable(&self) -> bool {
        !self.data.role.may_hold_votes() || self.replica.get_trust() == DiskTrust::Unusable
    }

    /// Returns whether the replica depends on a donor for its own epoch.
    pub fn needs_donor(&self) -> bool {
        !self.data.role.is_voter() && self.is_replaceable()
    }
}

//! The quorum rule of both phases of a switch.

use crate::{DiskTrust, Epoch, MemberIndex, MemberSet, RangeId};

/// The members that have answered one phase of one ballot, by trust level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Answers {
    pub answered: MemberSet,
    pub usable: MemberSet,
    pub trusted: MemberSet,
    /// The usable members that may lack their last synced frame.
    with_dropped_frame: MemberSet,
}

impl Answers {
    pub fn record_answer(&mut self, member: MemberIndex, trust: DiskTrust) {
        self.answered.insert(member);
        if trust != DiskTrust::Unusable {
            self.usable.insert(member);
        }
        if trust == DiskTrust::DroppedFrame {
            self.with_dropped_frame.insert(member);
        }
        if trust == DiskTrust::Trusted {
            self.trusted.insert(member);
        }
    }

    /// Returns whether the answers include, for any earlier majority, a member that remembers what it said.
    ///
    /// At most one unverified disk is rolled back, so one more than a majority suffices. Each member with a dropped frame
    /// may have forgotten in addition. Once every member has answered or is declared lost, waiting cannot reveal more.
    pub fn is_quorum(&self, epoch: &Epoch, lost: MemberSet) -> bool {
        self.tolerates_rollback(epoch)
            || (self.is_complete_majority(epoch, lost) && !self.needs_confirmation(epoch, lost))
    }

    /// Returns whether these answers are no quorum until an operator confirms the disks.
    ///
    /// A single member's dropped frame may have been the only copy of a write. An unusable or lost member of the
    /// configuration log may have been the only one that knew of a later epoch. A key range asks that log instead.
    pub fn needs_confirmation(&self, epoch: &Epoch, lost: MemberSet) -> bool {
        if epoch.members.len() == 1 && !self.with_dropped_frame.is_empty() {
            return true;
        }
        epoch.range == RangeId::CONFIGURATION
            && self.is_complete_majority(epoch, lost)
            && !self.tolerates_rollback(epoch)
            && self.usable != epoch.get_all_members()
    }

    fn is_complete_majority(&self, epoch: &Epoch, lost: MemberSet) -> bool {
        self.usable.len() >= epoch.get_quorum_size() && self.is_complete(epoch, lost)
    }

    fn tolerates_rollback(&self, epoch: &Epoch) -> bool {
        let quorum_size = epoch.get_quorum_size();
        self.trusted.len() >= quorum_size
            || self.usable.subtract(self.with_dropped_frame).len() > quorum_size
    }

    /// Returns whether a quorum of these answers assumes that no disk is rolled back, since the fault model is used up by
    /// its unusable and lost members. A single member always assumes that.
    pub fn assumes_no_rollback(&self, epoch: &Epoch) -> bool {
        let has_all_members = self.usable == epoch.get_all_members() && epoch.members.len() > 1;
        !has_all_members && !self.tolerates_rollback(epoch)
    }

    /// Returns whether every member has answered or is declared lost.
    pub fn is_complete(&self, epoch: &Epoch, lost: MemberSet) -> bool {
        self.answered.contains_all(epoch.get_all_members().subtract(lost))
    }
}

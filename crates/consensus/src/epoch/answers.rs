//! The quorum rule of both phases of a switch.

use crate::{DiskTrust, Epoch, MemberIndex, MemberSet};

/// The members that have answered one phase of one ballot, by trust level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Answers {
    pub answered: MemberSet,
    pub usable: MemberSet,
    trusted: MemberSet,
}

impl Answers {
    pub fn record_answer(&mut self, member: MemberIndex, trust: DiskTrust) {
        self.answered.insert(member);
        if trust != DiskTrust::Unusable {
            self.usable.insert(member);
        }
        if trust == DiskTrust::Trusted {
            self.trusted.insert(member);
        }
    }

    /// Returns whether the answers include each decision of an earlier majority that any member's disk still holds.
    ///
    /// Any unverified disk may be rolled back. So without a trusted majority, a member that is absent or unusable may be
    /// the only one whose answer would have shown the decision.
    pub fn is_quorum(&self, epoch: &Epoch) -> bool {
        self.has_trusted_majority(epoch) || self.usable == epoch.get_all_members()
    }

    pub fn has_trusted_majority(&self, epoch: &Epoch) -> bool {
        self.trusted.len() >= epoch.get_quorum_size()
    }

    /// Returns whether only an operator's confirmation of the disks can make these answers a quorum: they include a usable
    /// majority, and every other member is unusable or `lost`.
    pub fn needs_confirmation(&self, epoch: &Epoch, lost: MemberSet) -> bool {
        !self.is_quorum(epoch)
            && self.usable.len() >= epoch.get_quorum_size()
            && self.answered.contains_all(epoch.get_all_members().subtract(lost))
    }
}

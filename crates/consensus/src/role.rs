//! What a replica does in its epoch, and the only changes of that.
//!
//! ```text
//! Learner                       (never changes)
//! Standby ──▶ Voter ──▶ Sealed
//!    └──────────────────▲
//! ```
//!
//! No transition leads back to `Voter`. A member that voted after its report could complete a majority for a command
//! that the closing has dropped.

use crate::MemberIndex;
use crate::epoch::Switch;
use crate::voter::Voter;

/// A replica's part in its epoch, with the volatile state of that part.
#[derive(Clone, Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "a box would add a cache miss to every message of a voter"
)]
pub(crate) enum Role {
    /// No member: it only copies the state.
    Learner,
    /// A member that does not vote, and that no switch has reached: its boot is not named, or it has restarted.
    Standby(MemberIndex),
    /// A named member, from the opening of the epoch until it seals.
    Voter(Voter),
    /// A member that takes part in the switch.
    Sealed(MemberIndex, Box<Switch>),
}

impl Role {
    pub fn new(own_index: Option<MemberIndex>) -> Self {
        own_index.map_or(Self::Learner, Self::Standby)
    }

    pub fn find_own_index(&self) -> Option<MemberIndex> {
        match self {
            Self::Learner => None,
            Self::Standby(own_index) | Self::Sealed(own_index, _) => Some(*own_index),
            Self::Voter(voter) => Some(voter.votes.own_index),
        }
    }

    pub fn find_voter(&self) -> Option<&Voter> {
        if let Self::Voter(voter) = self { Some(voter) } else { None }
    }

    pub fn find_voter_mut(&mut self) -> Option<&mut Voter> {
        if let Self::Voter(voter) = self { Some(voter) } else { None }
    }

    pub fn find_switch(&self) -> Option<&Switch> {
        if let Self::Sealed(_, switch) = self { Some(switch) } else { None }
    }

    /// Turns a standby into the voter that `open_voter` returns.
    pub fn start_voting(&mut self, open_voter: impl FnOnce(MemberIndex) -> Voter) {
        let Self::Standby(own_index) = *self else { panic!("{self:?} cannot start voting") };
        *self = Self::Voter(open_voter(own_index));
    }

    /// Seals a standby or a voter. Returns the voter that this has stopped.
    pub fn seal(&mut self) -> Option<Voter> {
        let own_index = self.find_own_index().filter(|_| self.find_switch().is_none())?;
        match std::mem::replace(self, Self::Sealed(own_index, Box::default())) {
            Self::Voter(voter) => Some(voter),
            _ => None,
        }
    }
}

//! Identifiers, and sets of an epoch's members.

use serde::{Deserialize, Serialize};

/// The largest replica count of a range.
pub const MAX_MEMBERS: usize = 5;

/// A position in [`crate::Epoch::members`].
pub type MemberIndex = u8;

macro_rules! define_id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// The operator-assigned identity of a node.
    NodeId(u32)
}
define_id! {
    /// The random identity of one start of a node's process.
    BootId(u64)
}
define_id! {
    /// The identity of a range. A split retires it and gives every part a new one.
    RangeId(u64)
}

impl RangeId {
    /// The range that replicates the configuration log. It holds no keys.
    pub const CONFIGURATION: RangeId = RangeId(0);
}

/// A set of [`MemberIndex`] values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberSet(pub u8);

impl MemberSet {
    /// Returns the set that holds only `member`.
    pub fn from_member(member: MemberIndex) -> Self {
        Self(1 << member)
    }

    /// Returns whether `member` is in the set.
    pub fn contains(self, member: MemberIndex) -> bool {
        self.0 >> member & 1 == 1
    }

    /// Returns whether every member of `other` is in the set.
    pub fn contains_all(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    /// Adds `member`.
    pub fn insert(&mut self, member: MemberIndex) {
        self.0 |= 1 << member;
    }

    /// Removes `member`.
    pub fn remove(&mut self, member: MemberIndex) {
        self.0 &= !(1 << member);
    }

    /// Returns the members that are in both sets.
    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// Returns the members that are not in `other`.
    pub fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Returns the member count.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Returns whether the set has no member.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates over the members in ascending order.
    pub fn iter(self) -> impl Iterator<Item = MemberIndex> + Clone {
        (0..MAX_MEMBERS as MemberIndex).filter(move |&member| self.contains(member))
    }
}

impl FromIterator<MemberIndex> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberIndex>>(members: I) -> Self {
        Self(members.into_iter().fold(0, |bits, member| bits | 1 << member))
    }
}

/// The evidence that a replica's disk still holds everything that it promised. Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskTrust {
    /// The process never restarted, or the marker shows that the log is not behind.
    Trusted,
    /// The machine rebooted. The replica proves what it holds, never what it lacks.
    Unverified,
    /// The disk was empty, damaged or older than a known position.
    Unusable,
    /// The form of [`Self::Unverified`] in the answers of a switch, where both mean the same. No replica stores it, and no
    /// status reports it.
    ///
    /// Release 0.3.0 takes four answers with the other form for a quorum, and never those with this one.
    UnverifiedAnswer,
}

impl Ord for DiskTrust {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        // The order of the variants is fixed by their encoding.
        let get_rank = |trust: &Self| match trust {
            Self::Trusted => 0,
            Self::Unverified => 1,
            Self::UnverifiedAnswer => 2,
            Self::Unusable => 3,
        };
        get_rank(self).cmp(&get_rank(other))
    }
}

impl PartialOrd for DiskTrust {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

//! Commands and their positions in the lanes.

use std::ops::{Index, IndexMut};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{MAX_MEMBERS, MemberIndex, Timestamp};

/// A position in a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InstanceId {
    /// The proposer.
    pub lane: MemberIndex,
    /// The position, starting at 1.
    pub index: u32,
}

/// One index per lane. It covers every instance up to that index; 0 covers none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frontier(pub [u32; MAX_MEMBERS]);

/// Iterates over every possible lane.
pub(crate) fn iter_lanes() -> impl Iterator<Item = MemberIndex> + Clone {
    0..MAX_MEMBERS as MemberIndex
}

impl Frontier {
    /// Returns whether `id` is at or below the frontier.
    pub fn covers(&self, id: InstanceId) -> bool {
        id.index <= self[id.lane]
    }

    /// Returns whether `other` is at or below the frontier in every lane.
    pub fn covers_all(&self, other: &Self) -> bool {
        iter_lanes().all(|lane| other[lane] <= self[lane])
    }

    /// Returns the higher index of each lane.
    pub fn join(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| self.0[lane].max(other.0[lane])))
    }

    /// Returns the lower index of each lane.
    pub fn meet(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| self.0[lane].min(other.0[lane])))
    }

    /// Iterates, lane by lane, over the instances that `end` covers and `self` does not.
    pub fn iter_until(self, end: Self) -> impl Iterator<Item = InstanceId> {
        iter_lanes().flat_map(move |lane| {
            (self[lane]..end[lane]).map(move |index| InstanceId { lane, index: index + 1 })
        })
    }

    /// Returns the length of [`Self::iter_until`].
    pub fn count_until(self, end: Self) -> u64 {
        iter_lanes().map(|lane| u64::from(end[lane].saturating_sub(self[lane]))).sum()
    }
}

impl Index<MemberIndex> for Frontier {
    type Output = u32;

    fn index(&self, lane: MemberIndex) -> &u32 {
        &self.0[usize::from(lane)]
    }
}

impl IndexMut<MemberIndex> for Frontier {
    fn index_mut(&mut self, lane: MemberIndex) -> &mut u32 {
        &mut self.0[usize::from(lane)]
    }
}

/// A command before it has a position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    /// The conflict key.
    #[serde(with = "postcard::fixint::le")]
    pub key_hash: u64,
    /// The member that answers the client.
    pub origin: MemberIndex,
    /// The origin's identifier of the waiting request.
    pub request_number: u64,
    /// The state machine's command.
    #[serde(deserialize_with = "crate::payload::deserialize_payload")]
    pub payload: Bytes,
}

/// What the proposer adds to order a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Order {
    /// Multi-Paxos: the index is the slot.
    Slot,
    /// Timestamp order: the proposer's clock.
    Timestamp(Timestamp),
    /// Dependency order: the initial dependencies. They cover every conflicting instance up to the frontier.
    Dependencies(Frontier),
}

/// A command in a lane. It never changes once its proposer has logged it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Instance {
    /// The command.
    pub proposal: Proposal,
    /// The proposer's expiry horizon. It never decreases along a lane.
    pub horizon_s: u32,
    /// The ordering data.
    pub order: Order,
}

impl Instance {
    pub(crate) fn get_timestamp(&self) -> Timestamp {
        match self.order {
            Order::Timestamp(timestamp) => timestamp,
            order => panic!("instance with order {order:?} in a timestamp epoch"),
        }
    }

    pub(crate) fn get_initial_dependencies(&self) -> Frontier {
        match self.order {
            Order::Dependencies(dependencies) => dependencies,
            order => panic!("instance with order {order:?} in a dependency epoch"),
        }
    }
}

/// What a replica has said about an instance, or knows about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Status {
    /// It holds a copy, and has not voted.
    Copied,
    /// It voted for the instance as proposed.
    Agreed,
    /// Dependency order: it voted for more than the initial dependencies.
    Disagreed,
    /// Dependency order: the slow path's dependencies.
    Accepted(Frontier),
    /// Dependency order: the final dependencies.
    Committed(Frontier),
}

impl Status {
    /// Returns the dependencies of an accepted or committed instance.
    pub(crate) fn get_decided_dependencies(self) -> Option<Frontier> {
        match self {
            Self::Accepted(dependencies) | Self::Committed(dependencies) => Some(dependencies),
            Self::Copied | Self::Agreed | Self::Disagreed => None,
        }
    }

    /// Returns what a copy may claim. A decision is a fact, but a vote belongs to the voter alone.
    pub fn remove_vote(self) -> Self {
        if self.get_decided_dependencies().is_some() { self } else { Self::Copied }
    }
}

/// A lane's slot at one replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The command.
    pub instance: Instance,
    /// This replica's vote or knowledge.
    pub status: Status,
    /// Whether the state machine has applied the command.
    pub is_executed: bool,
    /// When a voter received it. Not durable.
    #[serde(skip)]
    pub received_at_us: u64,
}

impl Entry {
    /// Returns an unexecuted entry.
    pub fn new(instance: Instance, status: Status) -> Self {
        Self { instance, status, is_executed: false, received_at_us: 0 }
    }
}

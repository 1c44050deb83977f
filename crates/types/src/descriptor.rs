//! The description of an epoch: which keys, which members and which protocol.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BootId, EpochNumber, MemberIndex, MemberSet, NodeId, RangeId};

/// The keys from `start` (inclusive) to `end` (exclusive). The default holds every key.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyInterval {
    /// The lowest key; empty for no lower bound.
    pub start: Bytes,
    /// The first key after the interval; `None` for no upper bound.
    pub end: Option<Bytes>,
}

impl KeyInterval {
    /// Returns the interval of the keys that start with `prefix`.
    pub fn from_prefix(prefix: &[u8]) -> Self {
        let end = prefix.iter().rposition(|&byte| byte != u8::MAX).map(|index| {
            let mut end = prefix[..=index].to_vec();
            end[index] += 1;
            Bytes::from(end)
        });
        Self { start: Bytes::copy_from_slice(prefix), end }
    }

    /// Returns the interval that has only `key`.
    pub fn from_key(key: &[u8]) -> Self {
        Self { start: Bytes::copy_from_slice(key), end: Some([key, b"\0"].concat().into()) }
    }

    /// Returns whether `key` is in the interval.
    pub fn contains(&self, key: &[u8]) -> bool {
        *self.start <= *key && self.ends_after(key)
    }

    /// Returns whether the intervals have a key in common.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.ends_after(&other.start) && other.ends_after(&self.start)
    }

    /// Returns whether `key` is below the upper bound.
    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }
}

/// One replica of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The node that holds the replica.
    pub node: NodeId,
    /// The only boot that may propose and vote. `None` for an unnamed member, which counts for the quorum size only.
    pub boot: Option<BootId>,
}

/// The rule that orders an epoch's commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ProtocolKind {
    /// One leader assigns slots.
    MultiPaxos {
        /// The leader, a named member.
        leader: MemberIndex,
    },
    /// Leaderless dependency order.
    Dependency,
    /// Leaderless timestamp order.
    Timestamp {
        /// The named members that stamp commands. The others submit through the nearest of them.
        proposers: MemberSet,
    },
}

impl ProtocolKind {
    /// Returns the name that the command line and the APIs use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::MultiPaxos { .. } => "multi-paxos",
            Self::Dependency => "leaderless",
            Self::Timestamp { .. } => "leaderless-timestamp",
        }
    }
}

/// A protocol that an operator selected.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PinnedProtocol {
    /// Multi-Paxos.
    MultiPaxos {
        /// The leader's region; `None` leaves the choice to the policy.
        leader_region: Option<String>,
    },
    /// Leaderless dependency order.
    Dependency,
    /// Leaderless timestamp order.
    Timestamp,
}

impl PinnedProtocol {
    /// Returns the name of the protocol, as [`ProtocolKind::get_name`] does.
    pub fn get_name(&self) -> &'static str {
        let protocol = match self {
            Self::MultiPaxos { .. } => ProtocolKind::MultiPaxos { leader: 0 },
            Self::Dependency => ProtocolKind::Dependency,
            Self::Timestamp => ProtocolKind::Timestamp { proposers: MemberSet::default() },
        };
        protocol.get_name()
    }

    /// Returns the leader's region, if the operator chose one.
    pub fn find_leader_region(&self) -> Option<&str> {
        match self {
            Self::MultiPaxos { leader_region } => leader_region.as_deref(),
            Self::Dependency | Self::Timestamp => None,
        }
    }
}

/// An operator's override of the policy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pin {
    /// The protocol to run.
    pub protocol: PinnedProtocol,
    /// Whether only a failed member, and no backlog, overrides the pin.
    pub is_strict: bool,
    /// The Unix time at which the policy takes over again.
    pub expires_at_ms: Option<u64>,
}

/// Why an epoch was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    /// The cluster was initialized.
    Initialization,
    /// A member failed, restarted or returned.
    Recovery,
    /// The protocol could not keep up with the load.
    Escape,
    /// The policy predicted a lower latency.
    Improvement,
    /// An operator set or removed a pin.
    Pin,
    /// The parent range was split.
    Split,
    /// Replicas moved to other nodes.
    Move,
    /// Every replica hashes its state at the start of the epoch.
    Verification,
    /// Every replica removes old tombstones at the start of the epoch.
    Compaction,
    /// Every replica removes the tombstones from before the horizon, because memory is short. Since cluster version 2.
    Purge,
}

/// One link in a range's chain of configurations.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The range.
    pub range: RangeId,
    /// The predecessor's number plus 1, also across a split, so the numbers of one key's epochs increase.
    pub number: EpochNumber,
    /// The number of the latest epoch that changed the interval or the members' nodes.
    pub route_number: EpochNumber,
    /// The keys.
    pub interval: KeyInterval,
    /// The 1, 3 or 5 replicas.
    pub members: Vec<Member>,
    /// The ordering rule.
    pub protocol: ProtocolKind,
    /// The named member that runs the policy and starts planned switches.
    pub coordinator: MemberIndex,
    /// The operator's override, inherited by successors.
    pub pin: Option<Pin>,
    /// The identifier of the latest planned change that the range has carried out.
    pub last_change_id: u64,
    /// The Unix time at which the sealer computed this epoch.
    pub opened_at_ms: u64,
    /// The category of `reason`.
    pub cause: Cause,
    /// Why the epoch was opened, with the measurements.
    pub reason: String,
}

impl Epoch {
    /// Returns epoch 1 of a `range` that holds all keys, with member 0 as its coordinator.
    pub fn create_initial(range: RangeId, members: Vec<Member>, protocol: ProtocolKind) -> Self {
        Self {
            range,
            number: EpochNumber(1),
            route_number: EpochNumber(1),
            interval: KeyInterval::default(),
            members,
            protocol,
            coordinator: 0,
            pin: None,
            last_change_id: 0,
            opened_at_ms: 0,
            cause: Cause::Initialization,
            reason: String::new(),
        }
    }

    /// Returns the size of a majority of all members, named or not.
    pub fn get_quorum_size(&self) -> usize {
        self.members.len() / 2 + 1
    }

    /// Returns every member.
    pub fn get_all_members(&self) -> MemberSet {
        MemberSet((1 << self.members.len()) - 1)
    }

    /// Returns the members that have a boot ID.
    pub fn get_named_members(&self) -> MemberSet {
        self.get_all_members()
            .iter()
            .filter(|&index| self.get_member(index).boot.is_some())
            .collect()
    }

    /// Returns the members that append to a lane.
    pub fn get_proposers(&self) -> MemberSet {
        match self.protocol {
            ProtocolKind::MultiPaxos { leader } => MemberSet::from_member(leader),
            ProtocolKind::Dependency => self.get_named_members(),
            ProtocolKind::Timestamp { proposers } => proposers,
        }
    }

    /// Returns the member at `index`.
    pub fn get_member(&self, index: MemberIndex) -> Member {
        self.members[usize::from(index)]
    }

    /// Returns the index of the member on `node`.
    pub fn find_member(&self, node: NodeId) -> Option<MemberIndex> {
        self.members.iter().position(|member| member.node == node).map(|index| index as MemberIndex)
    }
}

/// What the configuration log records about a closed epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClosingSummary {
    /// The closed epoch's range.
    pub range: RangeId,
    /// The closed epoch's number.
    pub number: EpochNumber,
    /// The hash of the closing. Every replica computes the same one.
    pub digest: u64,
    /// The count of reported commands above the collected prefix that the closing kept.
    pub carried: u64,
    /// The count of commands that the closing discarded.
    pub dropped: u64,
}

//! The interface that the three ordering rules share.

use crate::leaderless::{DependencyOrder, TimestampOrder};
use crate::multi_paxos::MultiPaxos;
use crate::voter::Votes;
use crate::{
    DependencyMessage, EpochLog, Frontier, Host, Instance, InstanceId, MemberIndex, MemberSet,
    Order, ProtocolKind, Release, Status, Timestamp,
};

/// The instances that one poll executes. A buffer on the heap would add a cache miss to most polls.
pub(crate) type Ready = smallvec::SmallVec<[InstanceId; 6]>;

/// What a protocol reads and changes besides its own state.
pub(crate) struct Context<'a> {
    pub log: &'a mut EpochLog,
    pub votes: &'a Votes,
    pub host: &'a mut dyn Host,
}

/// What a read must observe: a bound on every write that had executed anywhere when it arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ReadPosition {
    /// The join of what a majority had voted on. The local lanes hold all of it.
    pub frontier: Frontier,
    /// The local clock at the read's arrival, or the lower timestamp of its [`crate::ReadProof`].
    pub clock: Timestamp,
}

/// An ordering rule over the lanes.
pub(crate) trait Protocol {
    /// Returns the ordering data of this replica's next proposal.
    fn order_proposal(&mut self, key_hash: u64, context: &mut Context) -> Order;

    /// Returns whether a proposal on the key must wait for an execution.
    fn must_hold_proposal(&self, _key_hash: u64) -> bool {
        false
    }

    /// Returns the lanes with an unexecuted command on a key whose proposals have been held.
    fn get_waiting_lanes(&self, _key_hash: u64) -> MemberSet {
        MemberSet::default()
    }

    /// Votes on an instance, own or received, that is about to be appended.
    fn vote_on_instance(
        &mut self,
        id: InstanceId,
        instance: &Instance,
        context: &mut Context,
    ) -> Status;

    /// Reacts to new votes on `lane`, on the instances above `previous_index`.
    fn handle_votes(
        &mut self,
        _lane: MemberIndex,
        _previous_index: u32,
        _index: u32,
        _context: &mut Context,
    ) {
    }

    /// Handles a message that only dependency order sends.
    fn handle_message(
        &mut self,
        _sender: MemberIndex,
        _message: DependencyMessage,
        _context: &mut Context,
    ) {
    }

    /// Appends the instances that may execute now to `ready`, in execution order. The caller executes them all.
    fn take_ready(&mut self, ready: &mut Ready, context: &mut Context);

    /// Returns whether [`Self::take_ready`] could progress through the link state alone, without a message.
    fn awaits_links(&self, _log: &EpochLog) -> bool {
        false
    }

    /// Returns whether an instance that a majority holds waits for promises.
    fn awaits_promises(&self) -> bool {
        false
    }

    /// Returns whether [`Self::find_read_blocker`] knows every instance that `position` includes.
    fn knows_position(&self, _position: &ReadPosition, _log: &EpochLog) -> bool {
        true
    }

    /// Returns an unexecuted instance at or before `position` on the key, or on any key for `None`.
    fn find_read_blocker(
        &self,
        position: &ReadPosition,
        key_hash: Option<u64>,
        log: &EpochLog,
    ) -> Option<InstanceId>;

    /// Returns an unexecuted instance that may precede an executed one on another key, in a protocol with one order of all.
    fn find_overtaken(&self) -> Option<InstanceId> {
        None
    }

    /// Returns whether a pause would keep the unexecuted instance `id` from becoming ready.
    fn is_unstable(&self, _id: InstanceId) -> bool {
        false
    }

    /// While paused, only the instances that [`Self::find_overtaken`] could return become ready.
    fn set_paused(&mut self, _is_paused: bool) {}

    /// Forgets the instances up to `prefix`, which are about to be collected.
    fn forget_instances(&mut self, _prefix: Frontier) {}

    /// Returns when answers may leave.
    fn get_release(&self) -> Release {
        Release::Immediately
    }
}

/// The protocol of an epoch. An enum rather than a box, so that a model checker can clone a replica.
#[derive(Clone, Debug)]
pub(crate) enum AnyProtocol {
    MultiPaxos(MultiPaxos),
    Dependency(DependencyOrder),
    Timestamp(TimestampOrder),
}

impl AnyProtocol {
    pub fn new(kind: ProtocolKind, own_index: MemberIndex) -> Self {
        match kind {
            ProtocolKind::MultiPaxos { leader } => Self::MultiPaxos(MultiPaxos::new(leader)),
            ProtocolKind::Dependency => Self::Dependency(DependencyOrder::default()),
            ProtocolKind::Timestamp { proposers } => {
                Self::Timestamp(TimestampOrder::new(proposers, own_index))
            }
        }
    }

    pub fn get_mut(&mut self) -> &mut dyn Protocol {
        match self {
            Self::MultiPaxos(protocol) => protocol,
            Self::Dependency(protocol) => protocol,
            Self::Timestamp(protocol) => protocol,
        }
    }
}

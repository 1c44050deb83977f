//! The commands, faults and network of one search.

use epochkv_consensus::{
    BootId, Epoch, Member, MemberIndex, MemberSet, NodeId, ProtocolKind, RangeId,
};

use crate::MEMBER_COUNT;
use crate::member::Input;

/// What the network does with one input for one receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Route {
    /// It arrives after the sender's earlier inputs, at any time or never.
    Ordered,
    /// It arrives at any time or never, whatever happens to the others.
    Unordered,
    /// It arrives at once. The receiver must send nothing in response.
    Immediate,
    /// It is kept in the global state, for the check to deliver.
    Withheld,
    /// Both [`Route::Unordered`] and [`Route::Withheld`].
    UnorderedAndWithheld,
    Dropped,
}

#[derive(Clone)]
pub struct Scenario {
    pub protocol: ProtocolKind,
    /// The members that every host reports as declared lost.
    pub lost_members: MemberSet,
    /// Each member takes its inputs in this order, at any time or never. Writes start in the order of their request numbers.
    pub scripts: Vec<(MemberIndex, Input)>,
    /// Inputs that are taken before the search, each with the members that exchange the resulting messages.
    pub setup: Vec<(MemberIndex, Input, MemberSet)>,
    /// Members that have opened the epoch, but not synced that. Their `Opened` is held.
    pub slow_openers: MemberSet,
    /// Members that nothing distinguishes at the start. They send their first message in the order of their indexes.
    pub interchangeable: MemberSet,
    /// Selects the route from the receiver and the input.
    pub select_route: fn(MemberIndex, &Input) -> Route,
}

impl Scenario {
    /// Returns the epoch of five named members.
    pub fn build_epoch(&self) -> Epoch {
        let build_member = |index| Member { node: NodeId(index as u32), boot: Some(BootId(0)) };
        let members = (0..MEMBER_COUNT).map(build_member).collect();
        Epoch::create_initial(RangeId(1), members, self.protocol)
    }
}

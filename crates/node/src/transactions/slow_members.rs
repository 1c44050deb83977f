//! The members of a range that lack CPU time, and on which its transactions therefore must not depend.

use epochkv_consensus::{MAX_MEMBERS, NodeId};
use smallvec::SmallVec;

pub(super) type Members = SmallVec<[NodeId; MAX_MEMBERS]>;

/// Returns `members` without the `slow_nodes`, unless those are half of them or more. The range is then overloaded, and
/// moving or repeating their work would only add load.
pub(super) fn omit_slow_members(
    members: &[NodeId],
    slow_nodes: impl Iterator<Item = NodeId>,
) -> Members {
    let mut others = Members::from_slice(members);
    slow_nodes.for_each(|slow| others.retain(|node| *node != slow));
    if 2 * others.len() > members.len() { others } else { Members::from_slice(members) }
}

//! Finds the target of a move that fails during each copy, as in a crash loop or behind a bad link.
//!
//! Each of its outages is too short to count as unreachable, and each restart resets its own measurement of the copy.

use epochkv_consensus::{BootId, NodeId};

use crate::context::NodeContext;

#[derive(Debug)]
struct Learner {
    node: NodeId,
    boot: Option<BootId>,
    first_failure_us: Option<u64>,
}

/// The learners of a range's moves since the last one that was ready.
#[derive(Debug, Default)]
pub(super) struct LearnerFailures(Vec<Learner>);

impl LearnerFailures {
    /// Returns whether `node` is suspected or has restarted, over `timeout_us` after its first such failure.
    pub fn detect_repeated_failure(
        &mut self,
        node: NodeId,
        timeout_us: u64,
        context: &NodeContext,
    ) -> bool {
        let index = self.0.iter().position(|learner| learner.node == node).unwrap_or_else(|| {
            self.0.push(Learner { node, boot: None, first_failure_us: None });
            self.0.len() - 1
        });
        let (learner, now_us) = (&mut self.0[index], context.get_time_us());
        let boot = context.links.find_peer(node).and_then(|peer| peer.get_boot());
        let has_restarted =
            boot.is_some_and(|boot| learner.boot.replace(boot).is_some_and(|old| old != boot));
        (has_restarted || context.links.is_suspected(node))
            && now_us > *learner.first_failure_us.get_or_insert(now_us) + timeout_us
    }
}

//! Finds the target of a move that fails during each copy, as in a crash loop or behind a bad link.
//!
//! Each of its outages is too short to count as unreachable, and each restart resets its own measurement of the copy.

use epochkv_consensus::{BootId, NodeId};

use crate::context::NodeContext;

#[derive(Debug)]
struct Learner {
    node: NodeId,
    boot: Option<BootId>,
    first_restart_us: Option<u64>,
    first_suspicion_us: Option<u64>,
}

/// The learners of a range's moves since the last one that was ready.
#[derive(Debug, Default)]
pub(super) struct LearnerFailures {
    learners: Vec<Learner>,
    /// The count of expired suspicion timeouts, over all learners.
    suspicion_timeout_count: u32,
}

impl LearnerFailures {
    /// Returns whether `node` has restarted over `timeout_us` after its first restart, or is suspected that long after
    /// its first suspicion. It then discards the failures of `node`, so that a later move to it gets a full timeout.
    ///
    /// A copy survives a brief suspicion, but not a change of the target. So each expiry doubles the timeout for
    /// suspicions, and a copy of any duration can end. A restart discards an unfinished copy anyway.
    pub fn detect_repeated_failure(
        &mut self,
        node: NodeId,
        timeout_us: u64,
        context: &NodeContext,
    ) -> bool {
        let learners = &mut self.learners;
        let index = learners.iter().position(|learner| learner.node == node).unwrap_or_else(|| {
            let (first_restart_us, first_suspicion_us) = (None, None);
            learners.push(Learner { node, boot: None, first_restart_us, first_suspicion_us });
            learners.len() - 1
        });
        let (learner, now_us) = (&mut learners[index], context.get_time_us());
        let has_expired = |first_us: &mut Option<u64>, timeout_us| {
            now_us > first_us.get_or_insert(now_us).saturating_add(timeout_us)
        };
        let boot = context.links.find_peer(node).and_then(|peer| peer.get_boot());
        let has_restarted =
            boot.is_some_and(|boot| learner.boot.replace(boot).is_some_and(|old| old != boot));
        let suspicion_timeout_us =
            timeout_us.saturating_mul(2u64.saturating_pow(self.suspicion_timeout_count));
        let has_suspicion_timeout = context.links.is_suspected(node)
            && has_expired(&mut learner.first_suspicion_us, suspicion_timeout_us);
        let has_timeout = has_suspicion_timeout
            || (has_restarted && has_expired(&mut learner.first_restart_us, timeout_us));
        self.suspicion_timeout_count += u32::from(has_suspicion_timeout);
        if has_timeout {
            learners.swap_remove(index);
        }
        has_timeout
    }
}

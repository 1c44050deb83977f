//! The targets of a move that have reported a complete copy of the current epoch.

use epochkv_consensus::NodeId;

/// How long a report is valid. A learner answers each offer, and deletes its copy 15 s after the last one.
const REPORT_LIFETIME_US: u64 = 10_000_000;

/// Each learner whose latest report says that it has caught up, with the arrival time of that report.
#[derive(Debug, Default)]
pub(crate) struct ReadyLearners(Vec<(NodeId, u64)>);

impl ReadyLearners {
    /// Replaces the previous report of `node`.
    pub fn record_report(&mut self, node: NodeId, is_ready: bool, now_us: u64) {
        self.remove_report(node);
        self.0.extend(is_ready.then_some((node, now_us)));
    }

    pub fn remove_report(&mut self, node: NodeId) {
        self.0.retain(|&(learner, _)| learner != node);
    }

    pub fn is_ready(&self, node: NodeId, now_us: u64) -> bool {
        (self.0.iter())
            .any(|&(learner, at_us)| learner == node && now_us < at_us + REPORT_LIFETIME_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_is_valid_until_it_expires_or_is_replaced() {
        let (mut learners, node) = (ReadyLearners::default(), NodeId(6));
        learners.record_report(node, true, 1);
        assert!(learners.is_ready(node, REPORT_LIFETIME_US));
        assert!(!learners.is_ready(node, REPORT_LIFETIME_US + 1));
        assert!(!learners.is_ready(NodeId(7), 1));
        learners.record_report(node, false, 2);
        assert!(!learners.is_ready(node, 2));
    }
}

//! Finds the highest cluster version that every node supports.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::NodeId;
use epochkv_control::ClusterVersion;

/// A round that gets no new answer for this long is replaced by the next one.
const ANSWER_TIMEOUT_US: u64 = 2_000_000;
/// The most queries without an answer, which bounds the connections that a round opens at once.
const MAX_OPEN_QUERY_COUNT: usize = 64;

/// What the caller of [`VersionSurvey::advance_round`] must do.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum SurveyStep {
    /// Send a query of `round` to each of `nodes`.
    Query { round: u64, nodes: Vec<NodeId> },
    /// Every node supports this version.
    Complete(ClusterVersion),
}

/// Queries all nodes in rounds.
///
/// Only the answers of one round count. Otherwise a node that was upgraded and then downgraded would still count as
/// upgraded when the last node answers, and the rise would exclude it.
#[derive(Debug, Default)]
pub(super) struct VersionSurvey {
    /// The round's start time, which identifies it.
    round: u64,
    deadline_us: u64,
    queried: BTreeSet<NodeId>,
    answers: BTreeMap<NodeId, ClusterVersion>,
}

impl VersionSurvey {
    /// Continues the survey of `nodes`, which are all but this one. This node supports `own_version`.
    pub fn advance_round(
        &mut self,
        nodes: impl Iterator<Item = NodeId>,
        own_version: ClusterVersion,
        now_us: u64,
    ) -> SurveyStep {
        if now_us >= self.deadline_us {
            let deadline_us = now_us + ANSWER_TIMEOUT_US;
            *self = Self { round: now_us, deadline_us, ..Self::default() };
        }
        let mut missing = nodes.filter(|node| !self.answers.contains_key(node)).peekable();
        if missing.peek().is_none() {
            return SurveyStep::Complete(
                self.answers.values().copied().fold(own_version, Ord::min),
            );
        }
        let open = missing.take(MAX_OPEN_QUERY_COUNT);
        let nodes = open.filter(|&node| self.queried.insert(node)).collect();
        SurveyStep::Query { round: self.round, nodes }
    }

    /// Records that `node` has answered the query of `round` with `version`.
    pub fn record_answer(
        &mut self,
        node: NodeId,
        round: u64,
        version: ClusterVersion,
        now_us: u64,
    ) {
        let is_current = round == self.round && now_us < self.deadline_us;
        if is_current && self.answers.insert(node, version).is_none() {
            self.deadline_us = now_us + ANSWER_TIMEOUT_US;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const V2: ClusterVersion = ClusterVersion::V2;

    fn advance_survey(survey: &mut VersionSurvey, node_count: u32, now_us: u64) -> SurveyStep {
        survey.advance_round((1..=node_count).map(NodeId), ClusterVersion(3), now_us)
    }

    #[test]
    fn answers_of_an_earlier_round_do_not_count() {
        let mut survey = VersionSurvey::default();
        advance_survey(&mut survey, 2, 1);
        survey.record_answer(NodeId(1), 1, V2, 2);
        let round = 2 + ANSWER_TIMEOUT_US;
        let nodes = vec![NodeId(1), NodeId(2)];
        assert_eq!(advance_survey(&mut survey, 2, round), SurveyStep::Query { round, nodes });
        survey.record_answer(NodeId(1), 1, V2, round);
        survey.record_answer(NodeId(2), round, ClusterVersion(3), round);
        let nodes = Vec::new();
        assert_eq!(advance_survey(&mut survey, 2, round), SurveyStep::Query { round, nodes });
        survey.record_answer(NodeId(1), round, V2, round);
        assert_eq!(advance_survey(&mut survey, 2, round), SurveyStep::Complete(V2));
    }

    #[test]
    fn round_of_a_large_cluster_outlasts_the_timeout_and_queries_each_node_once() {
        let (mut survey, mut query_count) = (VersionSurvey::default(), 0);
        for now_us in (1..=20).map(|step| step * ANSWER_TIMEOUT_US / 2) {
            let SurveyStep::Query { round, nodes } = advance_survey(&mut survey, 1_000, now_us)
            else {
                return assert_eq!(query_count, 1_000);
            };
            assert!(nodes.len() <= MAX_OPEN_QUERY_COUNT);
            query_count += nodes.len();
            nodes.into_iter().for_each(|node| survey.record_answer(node, round, V2, now_us));
        }
        panic!("the survey is not complete after {query_count} queries");
    }
}

//! Compares the replicas of every range at one point of its history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochkv_api::{EpochNumber, NodeId, OperatorCommand, RangeId, StateDigest};
use tokio::time::{Instant, sleep};

use super::{POLL_INTERVAL, ProgressTracker, RangeReport, WaitOptions};
use crate::{AdminClient, Error};

/// The time without progress after which the ranges are first asked again. It doubles each time.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(3);

/// The outcome of [`AdminClient::verify_replicas`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verification {
    /// The count of ranges, the configuration log's included.
    pub range_count: usize,
    /// The count of their members.
    pub replica_count: usize,
    /// Empty if all replicas are present and equal.
    pub failures: Vec<VerificationFailure>,
}

/// A range whose replicas are not known to be equal.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationFailure {
    /// Replicas have different states at the start of the same epoch.
    #[error("range {range} differs at epoch {epoch_number}: {}", format_hashes(.hashes))]
    Different {
        /// The range.
        range: RangeId,
        /// The epoch.
        epoch_number: EpochNumber,
        /// The hash of each member that reported one.
        hashes: BTreeMap<NodeId, u128>,
    },
    /// Some members reported no hash in time.
    #[error("range {range} has no hash from node {}", epochkv_api::join_items(.nodes, ", "))]
    Missing {
        /// The range.
        range: RangeId,
        /// The members.
        nodes: Vec<NodeId>,
    },
}

impl Verification {
    /// Returns whether all replicas are present and equal.
    pub fn is_passed(&self) -> bool {
        self.failures.is_empty()
    }
}

impl AdminClient {
    /// Makes every replica hash its state at the start of a new epoch, and compares the hashes.
    pub async fn verify_replicas(
        &self,
        wait: impl Into<WaitOptions<'_>>,
    ) -> Result<Verification, Error> {
        let mut comparison = Comparison::new(&self.survey_cluster().await?.ranges);
        self.configure(&OperatorCommand::Verify).await?;
        let mut tracker = ProgressTracker::new(wait.into());
        let (mut requested_at, mut retry_delay) = (Instant::now(), FIRST_RETRY_DELAY);
        loop {
            sleep(2 * POLL_INTERVAL).await;
            let ranges = self.survey_cluster().await?.ranges;
            let verification = comparison.compare_ranges(&ranges);
            let is_missing = |failure: &&_| matches!(failure, VerificationFailure::Missing { .. });
            let missing_count = verification.failures.iter().filter(is_missing).count();
            tracker.record_count(missing_count as u64);
            if missing_count == 0 || tracker.is_stalled() {
                return Ok(verification);
            }
            // A member that caught up, or a range that moved or split, has missed the hashing.
            if requested_at.max(tracker.changed_at).elapsed() >= retry_delay
                && ranges.iter().any(|range| comparison.can_retry(range))
            {
                self.configure(&OperatorCommand::Verify).await?;
                (requested_at, retry_delay) = (Instant::now(), 2 * retry_delay);
            }
        }
    }
}

/// The verdicts so far. A verdict is final, because a later hash replaces the one that it used.
struct Comparison {
    /// Each range's epoch before the request. Only hashes of later epochs count.
    initial_epoch_numbers: BTreeMap<RangeId, EpochNumber>,
    equal_ranges: BTreeSet<RangeId>,
    differences: BTreeMap<RangeId, VerificationFailure>,
}

impl Comparison {
    fn new(ranges: &[RangeReport]) -> Self {
        let epochs = ranges.iter().filter_map(RangeReport::get_latest_epoch);
        Self {
            initial_epoch_numbers: epochs.map(|epoch| (epoch.range, epoch.number)).collect(),
            equal_ranges: BTreeSet::new(),
            differences: BTreeMap::new(),
        }
    }

    fn is_decided(&self, range: RangeId) -> bool {
        self.equal_ranges.contains(&range) || self.differences.contains_key(&range)
    }

    fn can_retry(&self, range: &RangeReport) -> bool {
        !self.is_decided(range.route.range) && range.list_voters().len() == range.route.nodes.len()
    }

    fn compare_ranges(&mut self, ranges: &[RangeReport]) -> Verification {
        let mut missing = Vec::new();
        for report in ranges {
            let range = report.route.range;
            if self.is_decided(range) {
                continue;
            }
            let digests = report.replicas.iter().filter_map(|(&id, r)| Some((id, r.digest?)));
            let initial_number =
                self.initial_epoch_numbers.get(&range).copied().unwrap_or(EpochNumber(0));
            match compare_digests(range, &report.route.nodes, digests.collect(), initial_number) {
                Ok(()) => drop(self.equal_ranges.insert(range)),
                Err(failure @ VerificationFailure::Missing { .. }) => missing.push(failure),
                Err(failure) => drop(self.differences.insert(range, failure)),
            }
        }
        Verification {
            range_count: ranges.len(),
            replica_count: ranges.iter().map(|range| range.route.nodes.len()).sum(),
            failures: self.differences.values().cloned().chain(missing).collect(),
        }
    }
}

/// Compares the digests of the latest hashed epoch, if that is after `initial_epoch_number`.
fn compare_digests(
    range: RangeId,
    members: &[NodeId],
    digests: Vec<(NodeId, StateDigest)>,
    initial_epoch_number: EpochNumber,
) -> Result<(), VerificationFailure> {
    let numbers = digests.iter().map(|(_, digest)| digest.epoch_number);
    let epoch_number = numbers.fold(initial_epoch_number + 1, Ord::max);
    let latest = digests.iter().filter(|(_, digest)| digest.epoch_number == epoch_number);
    let hashes: BTreeMap<_, _> = latest.map(|&(node, digest)| (node, digest.hash)).collect();
    if hashes.values().min() != hashes.values().max() {
        return Err(VerificationFailure::Different { range, epoch_number, hashes });
    }
    let nodes: Vec<_> = members.iter().copied().filter(|node| !hashes.contains_key(node)).collect();
    if nodes.is_empty() { Ok(()) } else { Err(VerificationFailure::Missing { range, nodes }) }
}

fn format_hashes(hashes: &BTreeMap<NodeId, u128>) -> String {
    let entries = hashes.iter().map(|(node, hash)| format!("node {node} has {hash:032x}"));
    entries.collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Compares `(epoch_number, hash)` digests of nodes 1 to 3, for a request in epoch 4.
    fn compare_member_digests(digests: &[(u64, u128)]) -> Result<(), String> {
        let members = [NodeId(1), NodeId(2), NodeId(3)];
        let digests = digests.iter().map(|&(epoch_number, hash)| StateDigest {
            epoch_number: EpochNumber(epoch_number),
            hash,
        });
        compare_digests(
            RangeId(7),
            &members,
            members.into_iter().zip(digests).collect(),
            EpochNumber(4),
        )
        .map_err(|failure| failure.to_string())
    }

    #[test]
    fn passes_only_with_equal_new_hashes_from_every_member() {
        assert_eq!(compare_member_digests(&[(5, 9), (5, 9), (5, 9)]), Ok(()));
        let missing = |nodes| Err(format!("range 7 has no hash from node {nodes}"));
        assert_eq!(compare_member_digests(&[(5, 9), (5, 9)]), missing("3"));
        assert_eq!(compare_member_digests(&[(6, 8), (5, 9), (6, 8)]), missing("2"));
        assert_eq!(compare_member_digests(&[(4, 9), (4, 9), (4, 9)]), missing("1, 2, 3"));
        assert!(
            compare_member_digests(&[(5, 9), (5, 8)])
                .unwrap_err()
                .starts_with("range 7 differs at epoch 5")
        );
    }
}

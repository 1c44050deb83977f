//! Finds data directories that have continued one state of a cluster in two ways, like those of a cluster and its copy.

use epochkv_consensus::{DiskTrust, Epoch, RangeId};

use super::DirectorySurvey;
use crate::format::RestartHistory;
use crate::range::Range;

/// The position of a replica in a history.
#[derive(Debug)]
pub(super) struct ReplicaOrigin {
    epoch: Epoch,
    restarts: Option<RestartHistory>,
}

impl ReplicaOrigin {
    /// Returns `None` for an unusable replica. Its node knows that it may be of a discarded history, and it counts for no majority.
    pub fn from_replica(range: &Range) -> Option<Self> {
        (range.replica.get_trust() != DiskTrust::Unusable).then(|| Self {
            epoch: range.get_epoch().clone(),
            restarts: range.data.durable.restarts.clone(),
        })
    }

    fn is_configuration(&self) -> bool {
        self.epoch.range == RangeId::CONFIGURATION
    }

    /// `other` has some of the same keys.
    fn contradicts_origin(&self, other: &Self) -> bool {
        let mut histories = self.restarts.iter().zip(&other.restarts);
        (self.epoch.number == other.epoch.number && self.epoch != other.epoch)
            || histories.any(|(own, restarts)| {
                own.contradicts_history(self.epoch.number, restarts)
                    || restarts.contradicts_history(other.epoch.number, own)
            })
    }
}

/// Two directories that are of different histories.
#[derive(Debug)]
pub struct HistoryConflict {
    /// The indexes of their surveys.
    pub indexes: [usize; 2],
    /// What shows the difference.
    pub evidence: String,
}

/// Returns two of `surveys`, which are of one cluster ID, that cannot both be states of one history.
pub fn find_history_conflict(surveys: &[DirectorySurvey]) -> Option<HistoryConflict> {
    find_epoch_conflict(surveys).or_else(|| find_boot_conflict(surveys))
}

fn find_epoch_conflict(surveys: &[DirectorySurvey]) -> Option<HistoryConflict> {
    let origins = surveys
        .iter()
        .enumerate()
        .flat_map(|(index, survey)| survey.origins.iter().map(move |origin| (index, origin)));
    let mut origins = Vec::from_iter(origins);
    origins.sort_by_key(|(_, origin)| (origin.is_configuration(), &origin.epoch.interval.start));
    origins.iter().enumerate().find_map(|(position, &(index, origin))| {
        let mut overlapping = origins[position + 1..].iter().take_while(|(_, other)| {
            origin.is_configuration() == other.is_configuration()
                && origin.epoch.interval.overlaps(&other.epoch.interval)
        });
        let &(other_index, _) = overlapping.find(|&&(other_index, other)| {
            other_index != index && origin.contradicts_origin(other)
        })?;
        let evidence = format!("their epochs of range {} differ", origin.epoch.range);
        Some(HistoryConflict { indexes: [index, other_index], evidence })
    })
}

/// Below cluster version 6 no restart is listed, so replicas with different epoch numbers show nothing.
fn find_boot_conflict(surveys: &[DirectorySurvey]) -> Option<HistoryConflict> {
    let usable = surveys.iter().enumerate().filter(|(_, survey)| !survey.origins.is_empty());
    let nodes = Vec::from_iter(
        usable.filter_map(|(index, survey)| Some((index, survey.metadata.as_ref()?))),
    );
    nodes.iter().enumerate().find_map(|(position, &(index, metadata))| {
        let &(other_index, _) = nodes[position + 1..].iter().find(|(_, other)| {
            let is_shared = |&(boot, _): &_| {
                metadata.find_trust(boot).is_some() && other.find_trust(boot).is_some()
            };
            other.node == metadata.node
                && metadata.boots.iter().any(is_shared)
                && !metadata.boots.last().is_some_and(is_shared)
                && !other.boots.last().is_some_and(is_shared)
        })?;
        let evidence = format!("node {} has run on each since one was copied", metadata.node);
        Some(HistoryConflict { indexes: [index, other_index], evidence })
    })
}

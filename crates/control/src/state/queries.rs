//! Answers to operators' questions.

use std::collections::BTreeSet;

use bytes::Bytes;
use epochkv_consensus::{Epoch, KeyInterval, RangeId};

use super::ConfigState;
use crate::{Change, ClusterSummary, ConfigAnswer, ConfigQuery, HistoryEntry};

/// The most epochs in the answer to [`ConfigQuery::RangePage`].
const RANGES_PER_PAGE: usize = 8_192;

impl ConfigState {
    /// Answers `query` from this state.
    pub fn query(&self, query: &ConfigQuery) -> ConfigAnswer {
        match query {
            ConfigQuery::Summary => ConfigAnswer::Summary(self.get_summary()),
            ConfigQuery::Ranges => ConfigAnswer::Ranges(self.list_epochs(Bytes::new(), usize::MAX)),
            ConfigQuery::RangePage(start) => {
                ConfigAnswer::Ranges(self.list_epochs(start.clone(), RANGES_PER_PAGE))
            }
            ConfigQuery::RangePageWithMoves(start) => {
                let epochs = self.list_epochs(start.clone(), RANGES_PER_PAGE).into_iter();
                let add_move_id = |epoch: Epoch| {
                    let move_id = self.get_max_move_id(epoch.range);
                    (epoch, move_id)
                };
                ConfigAnswer::RangesWithMoves(epochs.map(add_move_id).collect())
            }
            ConfigQuery::RangePageWithTargets(start) => {
                let epochs = self.list_epochs(start.clone(), RANGES_PER_PAGE);
                let targets = (epochs.iter())
                    .map(|epoch| (epoch.range, self.list_move_targets(epoch.range)))
                    .filter(|(_, nodes)| !nodes.is_empty())
                    .collect();
                ConfigAnswer::RangesWithTargets(epochs, targets)
            }
            ConfigQuery::History(key) => ConfigAnswer::Epochs(self.get_chain(key)),
            ConfigQuery::Events(count) => {
                ConfigAnswer::Epochs(self.history.get_latest_epochs(*count as usize))
            }
        }
    }

    fn get_summary(&self) -> ClusterSummary {
        let replica_counts = self.count_replicas();
        ClusterSummary {
            cluster_id: self.cluster_id,
            replica_count: self.placement.get_replica_count() as u8,
            nodes: (self.directory.iter_nodes())
                .map(|entry| {
                    (entry.clone(), replica_counts.get(&entry.info.id).copied().unwrap_or(0))
                })
                .collect(),
            configuration_epoch: Epoch::clone(&self.epochs[&RangeId::CONFIGURATION]),
            range_count: self.directory.get_route_count() as u64,
            entry_count: self.entry_count,
            switch_count: self.switch_count,
            unfinished_change_count: self.count_unfinished_changes(),
        }
    }

    /// Counts the ranges with a queued or running change, and unfinished balancing as one more.
    fn count_unfinished_changes(&self) -> u64 {
        let running = self
            .planned
            .values()
            .filter(|planned| !matches!(planned.change, Change::Protocol { .. }));
        let waiting =
            self.queued.keys().chain(self.move_targets.keys()).chain(self.split_parents.keys());
        let ranges: BTreeSet<&RangeId> =
            running.map(|planned| &planned.range).chain(waiting).collect();
        ranges.len() as u64 + u64::from(!self.placement.is_balanced())
    }

    /// Where a part is not yet recorded, the parent's last epoch stands for it, with the interval of those keys.
    fn list_epochs(&self, start: Bytes, max_count: usize) -> Vec<Epoch> {
        (self.directory.iter_overlapping_routes(&KeyInterval { start, end: None }))
            .take(max_count)
            .map(|route| Epoch {
                interval: route.interval.clone(),
                ..Epoch::clone(&self.epochs[&route.range])
            })
            .collect()
    }

    fn get_chain(&self, key: &[u8]) -> Vec<HistoryEntry> {
        let mut chain = self.history.get_chain(key);
        // The history may have discarded the current epoch of a range that has not switched for a long time.
        if let Some(latest) =
            self.directory.find_route(key).and_then(|route| self.get_epoch(route.range))
            && chain.last().is_none_or(|entry| entry.epoch.number < latest.number)
        {
            chain.push(HistoryEntry { epoch: latest.clone(), closing: None });
        }
        chain
    }
}

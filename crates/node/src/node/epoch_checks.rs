//! Reads the recorded epochs from the configuration log, for the sealers that need an [`EpochCheck`].

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use epochkv_consensus::{Epoch, KeyInterval, NodeId, RangeId};
use epochkv_control::{ClusterVersion, ConfigAnswer, ConfigQuery};

use crate::format::{MoveCheck, PeerMessage};
use crate::range::{EpochCheck, PeerBoots};
use crate::requests::Caller;
use crate::{Node, Request, Response};

/// The node has one query in flight. Its page answers for every local range that it covers.
#[derive(Debug, Default)]
pub(super) struct EpochQueries {
    /// The first key and the ID of each range that waits for a query.
    waiting: BTreeSet<(Bytes, RangeId)>,
    /// The range at which the query starts, and the peers' boots before it was sent.
    in_flight: Option<((Bytes, RangeId), Arc<PeerBoots>)>,
}

impl EpochQueries {
    pub fn request_check(&mut self, epoch: &Epoch) {
        self.waiting.insert((epoch.interval.start.clone(), epoch.range));
    }
}

/// Returns the epochs of `page` that overlap `interval`, unless the page, which was read from `start`, may lack some.
///
/// The interval at `start` always has a result. If it exceeds the page, the page already shows that it was split.
fn find_overlapping_epochs<'a>(
    page: &'a [Epoch],
    start: &Bytes,
    interval: &KeyInterval,
) -> Option<&'a [Epoch]> {
    let first_index = page.partition_point(|epoch| !epoch.interval.ends_after(&interval.start));
    let end_index = page.partition_point(|epoch| interval.ends_after(&epoch.interval.start));
    let exceeds_page =
        page.last()?.interval.end.as_ref().is_some_and(|end| interval.ends_after(end));
    let is_covered = interval.start == *start || (interval.start > *start && !exceeds_page);
    is_covered.then(|| &page[first_index..end_index])
}

impl Node {
    /// Runs before the polls of a flush. After a failed query, the range's next ballot requests its check again.
    pub(super) fn advance_epoch_checks(&mut self) {
        if let Some(response) = self.requests.take_query_response()
            && let Some((first, boots)) = self.epoch_queries.in_flight.take()
            && let Response::Query(answer) = response
        {
            if let ConfigAnswer::RangesWithTargets(_, targets) = &*answer {
                for (id, nodes) in targets {
                    let range =
                        self.ranges.find_mut(*id).filter(|range| !range.replica.is_voting());
                    range.into_iter().for_each(|range| range.data.add_move_targets(nodes.clone()));
                }
            }
            if let ConfigAnswer::Ranges(page) | ConfigAnswer::RangesWithTargets(page, _) = *answer {
                self.apply_epoch_page(&page, first, &boots);
            }
        }
        if self.epoch_queries.in_flight.is_none()
            && let Some(first) = self.epoch_queries.waiting.pop_first()
        {
            let peers = self.context.links.iter_range_peers();
            let boots = peers.filter_map(|(node, peer)| Some((node, peer.get_boot()?))).collect();
            let query = match self.context.get_cluster_version() >= ClusterVersion::V5 {
                true => ConfigQuery::RangePageWithTargets(first.0.clone()),
                false => ConfigQuery::RangePage(first.0.clone()),
            };
            self.epoch_queries.in_flight = Some((first, Arc::new(boots)));
            self.context.count_event("recorded_epochs_requested");
            self.start_request(Request::Query(query), Caller::Internal);
        }
    }

    /// Tells the `sealer` of range `id` about the moves of the configuration log that this replica has planned.
    pub(super) fn announce_move_targets(&mut self, sealer: NodeId, id: RangeId) {
        let targets = self.ranges.find(id).map(|range| range.data.list_own_move_targets());
        if let Some(targets) = targets.filter(|targets| !targets.is_empty())
            && self.context.get_cluster_version() >= ClusterVersion::V5
        {
            let message = PeerMessage::MoveCheck(id, MoveCheck::Targets(targets));
            self.context.links.send_message(sealer, &message);
        }
    }

    pub(super) fn handle_move_check(&mut self, sender: NodeId, id: RangeId, check: MoveCheck) {
        match (check, self.ranges.schedule(id)) {
            (MoveCheck::Query { round }, range) => {
                let answer = PeerMessage::MoveCheck(id, MoveCheck::Answer { round });
                for message in
                    range.map(|range| range.describe_holding(&self.context)).iter().chain([&answer])
                {
                    self.context.links.send_message(sender, message);
                }
            }
            (MoveCheck::Targets(nodes), Some(range)) => range.data.add_move_targets(nodes),
            (MoveCheck::Answer { round }, Some(range)) => {
                range.data.record_target_answer(sender, round)
            }
            (_, None) => {}
        }
    }

    fn apply_epoch_page(
        &mut self,
        page: &[Epoch],
        (start, first_id): (Bytes, RangeId),
        boots: &Arc<PeerBoots>,
    ) {
        let waiting = &mut self.epoch_queries.waiting;
        let ids: BTreeSet<_> = (waiting.iter().map(|&(_, id)| id))
            .chain(page.iter().map(|epoch| epoch.range))
            .chain([first_id])
            .collect();
        for id in ids {
            if let Some(range) = self.ranges.find(id).filter(|range| !range.replica.is_voting())
                && let Some(recorded) = find_overlapping_epochs(page, &start, &range.data.interval)
            {
                waiting.remove(&(range.data.interval.start.clone(), id));
                let check = EpochCheck::new(range.get_epoch(), recorded, boots.clone());
                let range = self.ranges.schedule(id).expect("the range was just found");
                range.data.supervision.epoch_check = check;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::{Member, ProtocolKind};

    use super::*;

    fn create_interval(start: &'static str, end: Option<&'static str>) -> KeyInterval {
        KeyInterval { start: start.into(), end: end.map(Bytes::from) }
    }

    #[test]
    fn page_answers_only_for_the_intervals_that_it_covers() {
        let page = [("b", "d"), ("d", "f"), ("f", "h")].map(|(start, end)| {
            let members = vec![Member { node: NodeId(1), boot: None }];
            let epoch = Epoch::create_initial(RangeId(1), members, ProtocolKind::Dependency);
            Epoch { interval: create_interval(start, Some(end)), ..epoch }
        });
        let find_epochs =
            |start, end| find_overlapping_epochs(&page, &"c".into(), &create_interval(start, end));
        assert_eq!(find_epochs("c", None), Some(&page[..]));
        assert_eq!(find_epochs("d", Some("f")), Some(&page[1..2]));
        assert_eq!(find_epochs("e", Some("h")), Some(&page[1..]));
        assert_eq!(find_epochs("a", Some("d")), None);
        assert_eq!(find_epochs("f", Some("i")), None);
        assert_eq!(find_epochs("h", None), None);
    }
}

//! Keeps the members of a closed epoch from choosing a second closing.
//!
//! If the disks of all members that accepted the closing were rolled back, no member remembers it. After a move, the range
//! is still intact on other nodes then. So a node that knows of a later epoch supports only a closing that can lead to it,
//! and a sealer without a trusted majority first asks the configuration log for a later epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use epochkv_consensus::{BootId, Epoch, NodeId, RangeId};
use epochkv_control::Route;

use super::table::RangeTable;
use super::{Range, RangeData};
use crate::context::NodeContext;

/// The running boot of each peer.
pub(crate) type PeerBoots = BTreeMap<NodeId, BootId>;

/// What the configuration log has recorded after the epoch of a local replica.
#[derive(Debug, Default)]
pub(crate) enum EpochCheck {
    #[default]
    Unchecked,
    /// The node queues a query after the replica's poll.
    Requested,
    /// No later epoch was recorded when these boots ran. A member that restarts afterwards may have forgotten one.
    Latest(Arc<PeerBoots>),
    /// A later epoch of the range is recorded, so a majority of its members has held that.
    Closed,
    /// A part of a split is recorded at this key. Another part may still depend on the closing.
    Split(Box<Bytes>),
}

impl EpochCheck {
    /// Compares `epoch` with the `recorded` epochs of its keys, which were read after `boots` had started.
    pub fn new(epoch: &Epoch, recorded: &[Epoch], boots: Arc<PeerBoots>) -> Self {
        let mut later = recorded.iter().filter(|other| other.number > epoch.number);
        if later.clone().any(|other| other.range == epoch.range) {
            return Self::Closed;
        }
        match later.next() {
            Some(part) => Self::Split(part.interval.start.clone().into()),
            None => Self::Latest(boots),
        }
    }

    /// Returns whether a query was requested since the last call.
    pub fn take_request(&mut self) -> bool {
        let is_requested = matches!(self, Self::Requested);
        if is_requested {
            *self = Self::Unchecked;
        }
        is_requested
    }
}

impl RangeData {
    /// Returns whether the configuration log permits a closing by members that may have forgotten an earlier one, and
    /// requests a query if that is unknown. The log cannot be asked about its own epoch.
    pub(super) fn check_recorded_epoch(&mut self, context: &mut NodeContext) -> bool {
        let has_same_boots = |boots: &PeerBoots| {
            self.nodes.iter().filter(|&&node| !context.is_lost(node)).all(|node| {
                let boot = context.links.find_peer(*node).and_then(|peer| peer.get_boot());
                boot.is_none_or(|boot| boots.get(node) == Some(&boot))
            })
        };
        // Once the directory shows the split, `agrees_with_later_epochs` permits no other kind of closing.
        let is_routed_to_part = |key: &Bytes| {
            (context.get_directory().find_route(key))
                .is_some_and(|route| route.number > self.epoch_number)
        };
        match &self.supervision.epoch_check {
            _ if self.id == RangeId::CONFIGURATION => return true,
            EpochCheck::Latest(boots) if has_same_boots(boots) => return true,
            EpochCheck::Split(key) if is_routed_to_part(key) => return true,
            EpochCheck::Closed | EpochCheck::Split(_) => {
                context.count_event("closing_of_recorded_epoch_refused");
                context.events.report_stale_directory();
            }
            _ => self.supervision.epoch_check = EpochCheck::Requested,
        }
        false
    }
}

/// Returns whether `epoch` has only keys of `part`.
fn is_within_part(epoch: &Epoch, part: &Epoch) -> bool {
    let is_end_covered = |part_end| epoch.interval.end.as_ref().is_some_and(|end| end <= part_end);
    part.interval.contains(&epoch.interval.start)
        && part.interval.end.as_ref().is_none_or(is_end_covered)
}

/// Returns whether a closing with `successors` agrees with the directory, and with a `later_epoch` that some node holds.
///
/// A closing needs no second choice once a majority has held its successor. But a majority can have copied one part of a
/// split, and have moved or split it again, while another part still depends on the closing.
pub(crate) fn agrees_with_later_epochs(
    successors: &[Epoch],
    later_epoch: Option<&Epoch>,
    context: &NodeContext,
) -> bool {
    let directory = context.get_directory();
    let agrees_with_routes = |successor: &Epoch| {
        let agrees = |route: &Route| route.number < successor.number;
        match successor.range {
            RangeId::CONFIGURATION => directory.get_configuration_route().is_none_or(agrees),
            _ => directory.iter_overlapping_routes(&successor.interval).all(agrees),
        }
    };
    let parts = if successors.len() > 1 { successors } else { &[] };
    let may_need_closing = |part: &Epoch| {
        agrees_with_routes(part)
            || directory.find_route(&part.interval.start) == Some(&Route::from_epoch(part))
    };
    let agrees_with_epoch = |epoch: &Epoch| match epoch.number == successors[0].number {
        true => successors.contains(epoch),
        false => parts.iter().any(|part| is_within_part(epoch, part)),
    };
    (successors.iter().all(agrees_with_routes) || parts.iter().any(may_need_closing))
        && later_epoch.is_none_or(agrees_with_epoch)
}

impl RangeTable {
    /// Returns the local replica from which splits have made the range of `epoch`, if it still holds that range's first key.
    pub fn find_ancestor(&self, epoch: &Epoch) -> Option<&Range> {
        let id = self.find_id_by_key(&epoch.interval.start);
        let id = id.filter(|&id| epoch.range != RangeId::CONFIGURATION && id != epoch.range)?;
        self.find(id).filter(|range| range.data.epoch_number < epoch.number)
    }

    /// Notes that some node holds `epoch`, at the local replica of an earlier epoch of its keys. The earliest one is kept,
    /// because a direct successor identifies the chosen closing.
    pub fn record_later_epoch(&mut self, epoch: &Epoch) {
        let id = match self.find(epoch.range) {
            None if epoch.range != RangeId::CONFIGURATION => {
                self.find_id_by_key(&epoch.interval.start)
            }
            _ => Some(epoch.range),
        };
        if let Some(range) = id.and_then(|id| self.find_mut(id))
            && range.data.epoch_number < epoch.number
        {
            let later_epoch = &mut range.data.supervision.later_epoch;
            if later_epoch.as_ref().is_none_or(|known| epoch.number < known.number) {
                *later_epoch = Some(Box::new(epoch.clone()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::{EpochNumber, Member, ProtocolKind};

    use super::*;

    fn create_epoch(range: u64, number: u64) -> Epoch {
        let members = vec![Member { node: NodeId(1), boot: None }];
        let epoch = Epoch::create_initial(RangeId(range), members, ProtocolKind::Dependency);
        Epoch { number: EpochNumber(number), ..epoch }
    }

    #[test]
    fn later_epoch_of_the_same_range_outweighs_a_part_of_a_split() {
        let check_epochs = |recorded: &[(u64, u64)]| {
            let recorded = recorded.iter().map(|&(range, number)| create_epoch(range, number));
            let recorded = Vec::from_iter(recorded);
            EpochCheck::new(&create_epoch(2, 5), &recorded, Arc::default())
        };
        assert!(matches!(check_epochs(&[(1, 4)]), EpochCheck::Latest(_)));
        assert!(matches!(check_epochs(&[(2, 5)]), EpochCheck::Latest(_)));
        assert!(matches!(check_epochs(&[(2, 6)]), EpochCheck::Closed));
        assert!(matches!(check_epochs(&[(2, 5), (3, 6)]), EpochCheck::Split(_)));
        assert!(matches!(check_epochs(&[(3, 7), (2, 6)]), EpochCheck::Closed));
    }
}

//! Keeps the members of a closed epoch from choosing a second closing.
//!
//! A bare majority with an unverified disk may close an epoch once its other members are lost or unusable. If that disk was
//! rolled back, no member may remember the chosen closing. After a move, the range is still intact on other nodes then. So
//! a node that knows of a later epoch supports only a closing that can lead to it.

use epochkv_consensus::{Epoch, RangeId};
use epochkv_control::Route;

use super::Range;
use super::table::RangeTable;
use crate::context::NodeContext;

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

//! Records the epochs that ranges have opened. Records may arrive twice or late, and a split's parts in any order.

use std::sync::Arc;

use epochkv_consensus::{Epoch, RangeId};

use super::{ConfigState, get_member_nodes};
use crate::{Change, EpochRecord, Route};

impl ConfigState {
    pub(super) fn record_epoch(&mut self, EpochRecord { closing, epoch }: &EpochRecord) {
        let parent = self.find_split_parent(epoch);
        let is_latest = parent.is_some()
            || self.get_epoch(epoch.range).is_some_and(|old| old.number < epoch.number);
        if !is_latest && !self.history.is_missing(epoch) {
            return;
        }
        let epoch = Arc::new(epoch.clone());
        self.history.insert_epoch(Arc::clone(&epoch), Some(closing.clone()));
        // The closing of a split is counted once, in `retire_parent`.
        self.switch_count +=
            u64::from(closing.range == epoch.range && epoch.range != RangeId::CONFIGURATION);
        if let Some(parent) = parent {
            self.record_part(parent, epoch);
        } else if is_latest {
            self.finish_planned_change(&epoch);
            self.record_returned_members(&epoch);
            self.set_latest_epoch(epoch);
        }
    }

    pub(super) fn set_latest_epoch(&mut self, epoch: Arc<Epoch>) {
        let range = epoch.range;
        let has_new_route =
            self.get_epoch(range).is_none_or(|old| old.route_number != epoch.route_number);
        if has_new_route {
            let (number, interval) = (epoch.route_number, epoch.interval.clone());
            Arc::make_mut(&mut self.directory).set_route(Route {
                range,
                number,
                interval,
                nodes: get_member_nodes(&epoch),
            });
        }
        self.replace_epoch(range, Some(epoch));
        if has_new_route {
            self.move_retry_times_ms.remove(&range);
            self.extension.refusing_nodes.remove(&range);
            self.update_move_target(range);
        }
    }

    /// Sets or removes the latest epoch of `range`.
    fn replace_epoch(&mut self, range: RangeId, new: Option<Arc<Epoch>>) {
        let old = match &new {
            Some(epoch) => self.epochs.insert(range, Arc::clone(epoch)),
            None => self.epochs.remove(&range),
        };
        self.forget_excluded_moves(range);
        let Some(counts) = self.member_counts.find_mut() else { return };
        for member in new.iter().flat_map(|epoch| &epoch.members) {
            *counts.entry(member.node).or_default() += 1;
        }
        for member in old.iter().flat_map(|epoch| &epoch.members) {
            *counts.get_mut(&member.node).expect("the old epoch was counted") -= 1;
        }
    }

    /// Returns the range that held the keys of `epoch`, if `epoch` is the first recorded one of a part.
    fn find_split_parent(&self, epoch: &Epoch) -> Option<RangeId> {
        let route = self.directory.find_route(&epoch.interval.start)?;
        (!self.epochs.contains_key(&epoch.range) && route.number < epoch.route_number)
            .then_some(route.range)
    }

    fn finish_planned_change(&mut self, epoch: &Epoch) {
        let is_finished = self.planned.get(&epoch.range).is_some_and(|planned| {
            planned.id <= epoch.last_change_id
                || matches!(planned.change, Change::Protocol { epoch_number, .. } if epoch_number < epoch.number)
        });
        if is_finished {
            self.planned.remove(&epoch.range);
        }
    }

    /// A member that `epoch` names again has caught up, so it is reachable even if it did not restart.
    fn record_returned_members(&mut self, epoch: &Epoch) {
        for (old, new) in self.epochs[&epoch.range].members.iter().zip(&epoch.members) {
            if old.node == new.node && old.boot.is_none() && new.boot.is_some() {
                self.placement.set_reachable(new.node, true);
            }
        }
    }

    fn record_part(&mut self, parent: RangeId, part: Arc<Epoch>) {
        if !self.split_parents.contains_key(&parent) {
            self.retire_parent(parent, part.last_change_id);
        }
        if !self.placement.is_assigned(part.range) {
            self.placement.assign_parts(Some(parent), std::iter::once(part.range), 1);
        }
        let inherited = self.queued.get(&parent).map(|queued| queued.restrict_to(&part.interval));
        if let Some(queued) = inherited.filter(|queued| !queued.is_empty()) {
            self.queued.insert(part.range, queued);
        }
        self.set_latest_epoch(part);
        self.remove_parent_if_replaced(parent);
    }

    /// Ends planning for `parent`, whose split was change `change_id`, and places all its parts.
    fn retire_parent(&mut self, parent: RangeId, change_id: u64) {
        self.switch_count += 1;
        self.split_parents.insert(parent, self.epochs[&parent].interval.start.clone());
        self.move_targets.remove(&parent);
        self.move_retry_times_ms.remove(&parent);
        self.extension.refusing_nodes.remove(&parent);
        let Some(planned) = self.planned.remove(&parent) else { return };
        match &planned.change {
            Change::Split { keys, first_range } if planned.id <= change_id => {
                let parts = (first_range.0..).take(keys.len() + 1).map(RangeId);
                self.placement.assign_parts(Some(parent), parts, self.count_wide_splits());
            }
            // One member abandoned the split while another carried it out.
            _ => self.queued.entry(parent).or_default().restore_change(planned),
        }
    }

    /// Advances the first unrecorded key of `parent` over the recorded parts, and forgets `parent` at its end.
    fn remove_parent_if_replaced(&mut self, parent: RangeId) {
        let mut remainder = self.epochs[&parent].interval.clone();
        remainder.start = self.split_parents[&parent].clone();
        let unrecorded =
            self.directory.iter_overlapping_routes(&remainder).find(|route| route.range == parent);
        if let Some(route) = unrecorded {
            self.split_parents.insert(parent, route.interval.start.clone());
        } else {
            self.split_parents.remove(&parent);
            self.replace_epoch(parent, None);
            self.queued.remove(&parent);
        }
    }
}

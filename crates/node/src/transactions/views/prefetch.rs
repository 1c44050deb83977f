//! Loads what a group of events, notices or visits will read into the cache.
//!
//! Each reads a chain of memory that has left the cache since the last one. Taking one step for all of a group in turn lets
//! their cache misses overlap. Nothing here changes a result.

use epochkv_kv::{Attempt, KeyHash, QueueEvent, prefetch_value};
use smallvec::SmallVec;

use super::{ViewId, Views};
use crate::state_events::{ViewEvent, ViewInput};

/// The count of events, or of visits, that are prefetched together.
pub(super) const VIEW_GROUP_SIZE: usize = 32;

type Group<Item> = SmallVec<[Item; VIEW_GROUP_SIZE]>;

impl Views {
    pub(super) fn prefetch_events(&self, events: &[ViewEvent]) {
        let (mut lookups, mut attempts) = (Group::new(), Group::new());
        for ViewEvent { range, input, .. } in events {
            let ViewInput::Queue { key, event, .. } = input else { continue };
            let Some(range) = self.ranges.get(range) else { continue };
            match event {
                QueueEvent::Joined { number, entry, .. } => {
                    entry.prefetch_payload();
                    attempts.push(number.attempt);
                }
                QueueEvent::Forgotten(forgotten) if range.is_coordinator => {
                    attempts.extend(forgotten.first().copied())
                }
                QueueEvent::OutcomesLogged(_) | QueueEvent::Forgotten(_) => {}
                _ => continue,
            }
            let hash = KeyHash::from_key(&key[..]);
            range.keys.prefetch_slot(hash);
            lookups.push((range, hash, event));
        }
        let mut views = Group::new();
        for &(range, hash, event) in &lookups {
            if let Some(id) = range.keys.iter_candidates(hash).next() {
                self.views.prefetch_value(id);
                views.push((id, event));
            }
        }
        self.attempts.prefetch_states(attempts.iter().copied());
        for &(id, event) in &views {
            self.views[id].queue.prefetch_entries(event);
            if !matches!(event, QueueEvent::Joined { .. }) {
                self.views[id].retained.first().into_iter().for_each(prefetch_value);
            }
        }
        views.retain(|(_, event)| matches!(event, QueueEvent::OutcomesLogged(_)));
        views.iter().for_each(|&(id, _)| self.views[id].queue.prefetch_first_state());
        views.iter().for_each(|&(id, _)| self.views[id].queue.prefetch_first_value());
    }

    /// Loads the views that are about to learn more of `attempts`.
    pub(super) fn prefetch_holders(&self, attempts: &[Attempt]) {
        let mut positions = Group::new();
        for state in attempts.iter().filter_map(|&attempt| self.attempts.find(attempt)) {
            for holder in &state.holders {
                if let Some(position) = holder.position {
                    self.views.prefetch_value(holder.view);
                    positions.push((holder.view, position));
                }
            }
        }
        for &(id, position) in &positions {
            self.views[id].queue.prefetch_position(position);
        }
    }

    /// Loads what the visits of the views `ids` at `now_us` read. Some of the views may have ended.
    pub(super) fn prefetch_visits(&self, ids: &[ViewId], now_us: u64) {
        ids.iter().for_each(|&id| self.views.prefetch_value(id));
        let views = ids.iter().filter_map(|&id| self.views.get(id));
        let settled = Group::from_iter(views.filter(|view| view.schedule.is_settle_due(now_us)));
        for view in &settled {
            view.queue.prefetch_position(view.queue.get_positions().start);
            prefetch_value(&view.retained[..]);
        }
        let attempts = settled.iter().flat_map(|view| view.iter_attempts().take(2));
        self.attempts.prefetch_states(attempts.map(|(attempt, _)| attempt));
    }
}

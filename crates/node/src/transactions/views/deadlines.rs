//! The deadlines that only the views have. The store's index gets them at the drain, which a snapshot can pause for seconds.

use epochkv_consensus::RangeId;
use epochkv_kv::{ExpiringKey, ReadResult};

use super::{ViewId, Views};

impl Views {
    /// Updates the entry of the view `id` in `deadlines`.
    pub(super) fn update_deadline(&mut self, id: ViewId) {
        let Some(view) = self.views.get_mut(id) else { return };
        let new_ms = view.queue.find_undrained_deadline().map(|deadline| deadline.unix_ms);
        let old_ms = std::mem::replace(&mut view.deadline_ms, new_ms);
        if old_ms != new_ms {
            self.remove_deadline(id, old_ms);
            self.deadlines.extend(new_ms.map(|new_ms| (new_ms, id)));
        }
    }

    pub(super) fn remove_deadline(&mut self, id: ViewId, deadline_ms: Option<u64>) {
        if let Some(deadline_ms) = deadline_ms {
            self.deadlines.remove(&(deadline_ms, id));
        }
    }

    /// Returns the first deadline of [`Self::iter_expiring_keys`].
    pub fn find_first_deadline_ms(&self) -> Option<u64> {
        self.deadlines.first().map(|&(deadline_ms, _)| deadline_ms)
    }

    /// Iterates in the order of their deadlines, from `start_ms` on, over the keys whose deadline is not drained yet.
    pub fn iter_expiring_keys(
        &self,
        start_ms: u64,
    ) -> impl Iterator<Item = (RangeId, ExpiringKey)> {
        self.deadlines.range((start_ms, 0)..).map(|&(deadline_ms, id)| {
            (self.views[id].range, ExpiringKey { deadline_ms, key: self.views[id].copy_key() })
        })
    }

    /// Returns the latest known state of `key`, if it has a queue.
    pub fn find_cursor_state(&self, range: RangeId, key: &[u8]) -> Option<ReadResult> {
        let queue = &self.views[self.find_view(range, key)?].queue;
        (!queue.get_positions().is_empty()).then(|| queue.get_cursor_state())
    }
}

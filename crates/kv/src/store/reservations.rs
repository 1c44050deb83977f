//! Compares what a command would copy with its [`Reservation`].
//!
//! The required size follows from the replicated state of the command's key alone, so all replicas refuse the same
//! commands. A refused part leaves what a fence leaves, and any other refused command leaves nothing.

use rustc_hash::FxHashMap;

use super::Store;
use crate::evaluation::ends_batch_before;
use crate::payload::{PayloadView, find_reservation};
use crate::reservation::MAX_UNRESERVED_BYTES;
use crate::{ApplySink, CommandOutcome, CommandTime, MAX_BATCH_RESULT_BYTES};

/// Returns `size`, or 0 if that needs no reservation.
fn omit_small_size(size: usize) -> usize {
    if size > MAX_UNRESERVED_BYTES { size } else { 0 }
}

/// The large stored results that a payload may return.
pub(super) struct StoredResults {
    size: usize,
    /// The later steps of a batch never execute: each earlier one returns its stored value, or else ends the batch.
    pub reachable_id_count: usize,
}

impl Store {
    /// Returns the size that a reservation of the encoded `payload` must cover, if that executes next.
    pub fn compute_required_bytes(&self, payload: &[u8]) -> usize {
        PayloadView::decode(payload)
            .map_or(0, |view| self.measure_copies(&view, CommandTime::new(0, None)))
    }

    #[inline]
    fn measure_copies(&self, payload: &PayloadView, time: CommandTime) -> usize {
        let key = payload.get_key();
        let queued = self.queues.find_maxima(key);
        let value_bytes = match payload.count_value_copies() {
            0 => 0,
            count => {
                let stored_size = self.keys.find_state(key).value.map_or(0, <[u8]>::len);
                let queued_size = queued.unwrap_or_default().value.get_bytes();
                MAX_BATCH_RESULT_BYTES.min(count * omit_small_size(stored_size.max(queued_size)))
            }
        };
        // Outside a queue, a duplicate shares the bytes of its record.
        let joins_queue = match payload {
            PayloadView::Part(part) if part.find_voting_attempt().is_some() => true,
            _ => queued.is_some() && payload.joins_queue(),
        };
        let queued_result_bytes = queued.unwrap_or_default().result.get_bytes();
        if !joins_queue || (queued_result_bytes == 0 && !self.requests.has_large_records()) {
            return value_bytes;
        }
        let may_exceed =
            queued_result_bytes > value_bytes || matches!(payload, PayloadView::Batch(_));
        let queued_bytes = if may_exceed { self.measure_queued_results(payload) } else { 0 };
        value_bytes.max(queued_bytes).max(self.measure_stored_results(payload, time).size)
    }

    /// Returns the size of the large results that queued commands will store under the request IDs of `payload`.
    ///
    /// The steps of a queued batch share its size. Otherwise each retry of a batch would reserve a multiple of the last one.
    fn measure_queued_results(&self, payload: &PayloadView) -> usize {
        let entries = self.queues.get_values(payload.get_key());
        // For each ID: how often `payload` has it, and the largest size and the index of an entry with it.
        let mut uses = FxHashMap::<_, (usize, (usize, usize))>::default();
        for (id, _) in payload.list_recorded_ids() {
            uses.entry(id.copy_in_lowercase()).or_default().0 += 1;
        }
        for (index, (_, entry)) in entries.iter().enumerate() {
            let size = entry.sizes.result.get_bytes();
            for queued in entry.ids.iter().filter(|_| size > 0) {
                if let Some((_, largest)) = uses.get_mut(&queued.id) {
                    *largest = (size, index).max(*largest);
                }
            }
        }
        let mut entry_sizes = FxHashMap::<usize, usize>::default();
        for (count, (size, index)) in uses.into_values() {
            let entry_size = entry_sizes.entry(index).or_default();
            *entry_size = (count * size).max(*entry_size);
        }
        entry_sizes.into_values().sum()
    }

    /// Measures the large request records under the IDs of `payload`, up to the step at which they end a batch.
    pub(super) fn measure_stored_results(
        &self,
        payload: &PayloadView,
        time: CommandTime,
    ) -> StoredResults {
        let (key, ids) = (payload.get_key(), payload.list_recorded_ids());
        let mut size = 0;
        for (index, &(id, _)) in ids.iter().enumerate() {
            if let PayloadView::Batch(batch) = payload
                && ends_batch_before(&batch.steps[index].command, size)
            {
                return StoredResults { size, reachable_id_count: index };
            }
            let slot = self.requests.find_slot_in_any_case(id, key);
            // Replicas differ in which expired records they still hold.
            let record = (self.requests.get_record(&slot))
                .filter(|_| !self.is_id_expired(slot.get_id(), payload.get_id_time(index, time)));
            size += omit_small_size(record.map_or(0, |record| record.get_value_size()));
        }
        StoredResults { size, reachable_id_count: ids.len() }
    }

    /// Returns the outcome of `payload`, whose encoding is `bytes`, if it would copy more than it has reserved.
    #[inline]
    pub(super) fn check_reservation(
        &mut self,
        payload: &PayloadView,
        bytes: &[u8],
        time: CommandTime,
        sink: &mut dyn ApplySink,
    ) -> Option<CommandOutcome> {
        let required_bytes = self.measure_copies(payload, time);
        if required_bytes == 0
            || required_bytes <= find_reservation(bytes)?.get_bytes()
            || self.stop_uncertain_key(payload)
        {
            return None;
        }
        Some(match payload {
            PayloadView::Part(part) if part.attempt.is_some() => {
                self.reject_unreserved_part(part, required_bytes, time.horizon_s, sink)
            }
            _ => CommandOutcome::Unreserved { required_bytes },
        })
    }

    /// Returns whether a replay on a damaged snapshot cannot tell that the replicas have refused `payload`. It then skips
    /// that, like every later command of the key.
    fn stop_uncertain_key(&mut self, payload: &PayloadView) -> bool {
        let ids = payload.list_recorded_ids();
        ids.into_iter().any(|(id, _)| self.skip_replayed_command(id, payload.get_key(), true))
    }
}

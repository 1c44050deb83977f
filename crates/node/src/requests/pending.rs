//! The table of unanswered requests: a ring in order of arrival, so that the oldest are found without a search.

use std::collections::VecDeque;

use super::PendingRequest;
use crate::memory::WriteBudget;

#[derive(Debug, Default)]
pub(super) struct PendingTable {
    /// The slot of request number `base + 1 + index`.
    slots: VecDeque<Option<PendingRequest>>,
    base: u64,
    count: usize,
    bytes: usize,
    /// Has the charge of each stored request.
    pub write_budget: WriteBudget,
}

impl PendingTable {
    pub fn get_count(&self) -> usize {
        self.count
    }

    /// Returns the count of request numbers from the oldest unanswered one on.
    pub fn get_slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    pub fn take_request_number(&mut self) -> u64 {
        self.slots.push_back(None);
        // The next request's slot was last used a round trip ago, and has left the cache.
        self.slots.back().into_iter().for_each(epochkv_types::prefetch::prefetch_next);
        self.base + self.slots.len() as u64
    }

    fn find_index(&self, request_number: u64) -> Option<usize> {
        usize::try_from(request_number.checked_sub(self.base + 1)?).ok()
    }

    pub fn find(&self, request_number: u64) -> Option<&PendingRequest> {
        self.slots.get(self.find_index(request_number)?)?.as_ref()
    }

    pub fn prefetch_slot(&self, request_number: u64) {
        if let Some(slot) = self.find_index(request_number).and_then(|index| self.slots.get(index))
        {
            epochkv_kv::prefetch_value(slot);
        }
    }

    pub fn find_mut(&mut self, request_number: u64) -> Option<&mut PendingRequest> {
        let index = self.find_index(request_number)?;
        self.slots.get_mut(index)?.as_mut()
    }

    /// Stores a request under a request number that was taken, or emptied, since the last [`Self::release_slots`].
    pub fn insert(&mut self, request_number: u64, pending: PendingRequest) {
        self.count += 1;
        self.write_budget.add_charge(pending.charge);
        self.bytes += pending.request.get_size();
        let index = self.find_index(request_number).expect("the request's slot is not released");
        let previous = self.slots[index].replace(pending);
        assert!(previous.is_none(), "request number {request_number} is in use");
    }

    pub fn remove(&mut self, request_number: u64) -> Option<PendingRequest> {
        let index = self.find_index(request_number)?;
        let pending = self.slots.get_mut(index)?.take()?;
        self.count -= 1;
        self.write_budget.remove_charge(pending.charge);
        self.bytes -= pending.request.get_size();
        Some(pending)
    }

    /// Frees the slots before the oldest request.
    pub fn release_slots(&mut self) {
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.base += 1;
        }
    }

    /// Returns the memory of a past burst to the allocator.
    pub fn shrink_capacity(&mut self) {
        if self.slots.capacity() > 8 * self.slots.len() + 1024 {
            self.slots.shrink_to(2 * self.slots.len());
        }
    }

    /// Iterates over the requests with their request numbers, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &PendingRequest)> {
        (self.base + 1..)
            .zip(&self.slots)
            .filter_map(|(request_number, slot)| Some((request_number, slot.as_ref()?)))
    }
}

//! Limits what the parts that this node has proposed, and not yet executed, can copy on each replica.
//!
//! No request of this node waits for a part, so the write budget does not see it. After its execution, a part's
//! reservation counts in the queue of its key.

use std::collections::VecDeque;

use bytes::Bytes;
use epochkv_consensus::RangeId;
use epochkv_kv::Attempt;

use crate::Settings;
use crate::range::Range;

#[derive(Debug)]
pub(super) struct ReservedPart {
    pub range: RangeId,
    pub key: Bytes,
    pub attempt: Attempt,
    pub reserved_bytes: usize,
    pub proposed_at_us: u64,
}

impl ReservedPart {
    /// Returns whether the part has neither executed at its replica `range`, nor ended with its epoch.
    pub fn is_in_flight(&self, range: &Range) -> bool {
        range.data.supervision.opened_at_us <= self.proposed_at_us
            && (range.data.durable.state.find_store())
                .is_some_and(|store| store.find_key_timestamp(&self.key) < Some(self.attempt))
    }
}

#[derive(Debug, Default)]
pub(super) struct ReservedParts {
    /// In the order of their proposal.
    parts: VecDeque<ReservedPart>,
    reserved_bytes: usize,
}

impl ReservedParts {
    /// Returns whether another attempt may reserve bytes.
    pub fn has_room(&self, settings: &Settings) -> bool {
        self.reserved_bytes < 2 * settings.get_write_window_bytes()
    }

    pub fn add_part(&mut self, part: ReservedPart) {
        self.reserved_bytes += part.reserved_bytes;
        self.parts.push_back(part);
    }

    /// Removes the parts before the first one for which `is_in_flight` holds.
    pub fn remove_oldest_parts(&mut self, is_in_flight: impl Fn(&ReservedPart) -> bool) {
        while let Some(part) = self.parts.pop_front_if(|part| !is_in_flight(part)) {
            self.reserved_bytes -= part.reserved_bytes;
        }
    }

    /// Removes all parts for which `is_in_flight` does not hold, so that a slow range keeps only its own.
    pub fn remove_ended_parts(&mut self, is_in_flight: impl Fn(&ReservedPart) -> bool) {
        self.parts.retain(is_in_flight);
        self.parts.shrink_to(2 * self.parts.len());
        self.reserved_bytes = self.parts.iter().map(|part| part.reserved_bytes).sum();
    }
}

//! The order in which the replicas that are not idle are supervised.
//!
//! An *urgent* replica, above all one with a waiting request, is visited at the next tick. The others are visited in
//! *rounds*. A round starts at a tick, and lasts for several ticks if the node's budget for background work requires that.

use epochkv_consensus::{NodeId, RangeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What the schedule stores in each replica.
#[derive(Debug, Default)]
pub(super) struct VisitMarks {
    /// The last round for which the replica was listed.
    listed_round: u64,
    is_urgent: bool,
    visited_at_us: u64,
}

impl VisitMarks {
    pub fn get_visit_time_us(&self) -> u64 {
        self.visited_at_us
    }
}

#[derive(Debug, Default)]
pub(super) struct VisitSchedule {
    urgent: Vec<RangeId>,
    /// The rest of the current round.
    round: Vec<RangeId>,
    next_round: Vec<RangeId>,
    round_number: u64,
    round_started_at_us: u64,
    /// The next tick starts a round of all replicas.
    needs_full_round: bool,
    full_round_started_at_us: u64,
    draw_count: u64,
}

impl VisitSchedule {
    pub fn request_visit(&mut self, id: RangeId, marks: &mut VisitMarks) {
        if marks.listed_round <= self.round_number {
            marks.listed_round = self.round_number + 1;
            self.next_round.push(id);
        }
    }

    pub fn request_urgent_visit(&mut self, id: RangeId, marks: &mut VisitMarks) {
        if !std::mem::replace(&mut marks.is_urgent, true) {
            self.urgent.push(id);
        }
    }

    /// Puts `ids`, which [`Self::handle_tick`] has returned and which are still marked, before the other urgent replicas.
    pub fn postpone_urgent_visits(&mut self, ids: Vec<RangeId>) {
        self.urgent.splice(..0, ids);
    }

    pub fn request_full_round(&mut self) {
        self.needs_full_round = true;
    }

    /// Starts a round if one is due, and returns the urgent replicas.
    pub fn handle_tick(&mut self, all: impl Iterator<Item = RangeId>, now_us: u64) -> Vec<RangeId> {
        if self.needs_full_round || self.round.is_empty() {
            self.round = std::mem::take(&mut self.next_round);
            self.round_number += 1;
            self.round_started_at_us = now_us;
        }
        if std::mem::take(&mut self.needs_full_round) {
            self.round = all.collect();
            self.full_round_started_at_us = now_us;
        }
        std::mem::take(&mut self.urgent)
    }

    pub fn is_round_finished(&self) -> bool {
        self.round.is_empty()
    }

    /// Returns whether a round that started before `now_us` is unfinished.
    pub fn is_round_delayed(&self, now_us: u64) -> bool {
        !self.is_round_finished() && self.round_started_at_us < now_us
    }

    /// Removes a pseudo-random replica from the round. In a common order, the members of a long round would seal the
    /// same ranges at the same time.
    pub fn draw_from_round(&mut self, own_id: NodeId) -> Option<RangeId> {
        self.draw_count += 1;
        let hash = xxh3_64_with_seed(&self.draw_count.to_le_bytes(), own_id.0.into());
        let index = hash.checked_rem(self.round.len() as u64)?;
        Some(self.round.swap_remove(index as usize))
    }

    /// Records a visit, and returns the time for which it was due: the start of the latest full round if the replica
    /// has waited since then, and otherwise `now_us`. Returns `None` if the replica needs no visit.
    pub fn begin_visit(&self, marks: &mut VisitMarks, is_urgent: bool, now_us: u64) -> Option<u64> {
        marks.is_urgent &= !is_urgent;
        let since_us = if is_urgent { now_us } else { self.round_started_at_us };
        if marks.visited_at_us >= since_us {
            return None;
        }
        let previous_us = std::mem::replace(&mut marks.visited_at_us, now_us);
        let has_waited = previous_us < self.full_round_started_at_us;
        Some(if has_waited { self.full_round_started_at_us } else { now_us })
    }
}

//! Makes the copy of a backup one point of its range's history.
//!
//! Multi-Paxos executes one sequence, so every state of a replica is such a point. In the leaderless protocols a
//! replica can execute a write before an earlier one to another key. There, two states are known to be points: one that
//! stays unchanged during a read of all keys, and the one at a closing. Timestamp order has a third, for which a replica
//! pauses its execution: the state with exactly the commands up to some timestamp.

use epochkv_consensus::{EpochLog, Frontier, ProtocolKind};

use super::Range;

/// The request numbers of the unanswered copies of one epoch that must be points of its history.
#[derive(Debug, Default)]
pub(crate) struct PointCopies {
    /// Each with the count of executed commands at the start of its read.
    reading: Vec<(u64, u64)>,
    /// Their reads have shown that the epoch was open after their arrival.
    pub awaiting_closing: Vec<u64>,
}

fn count_executed(log: &EpochLog) -> u64 {
    Frontier::default().count_until(log.get_end()) - log.get_unexecuted_count() as u64
}

impl Range {
    /// Notes that the read of the copy `request_number` starts now.
    pub fn start_point_copy(&mut self, request_number: u64) {
        if !matches!(self.get_epoch().protocol, ProtocolKind::MultiPaxos { .. }) {
            self.replica.mark_last_read_as_point();
            let executed_count = count_executed(self.replica.get_log());
            self.data.supervision.copies.reading.push((request_number, executed_count));
        }
    }

    /// Returns whether the finished read `request_number` is a copy that must wait for the closing.
    pub fn defer_point_copy(&mut self, request_number: u64) -> bool {
        let copies = &mut self.data.supervision.copies;
        let Some(index) = copies.reading.iter().position(|copy| copy.0 == request_number) else {
            return false;
        };
        let has_changed = copies.reading.remove(index).1 != count_executed(self.replica.get_log())
            && !self.replica.has_executed_timestamp_prefix();
        copies.awaiting_closing.extend(has_changed.then_some(request_number));
        has_changed
    }

    /// Returns whether the closing of the running switch will answer the copy `request_number`. An attempt at another
    /// replica would need a further switch, so only `request_timeout_ms` or the loss of a majority ends that wait.
    pub fn is_switching_for_copy(&self, request_number: u64) -> bool {
        self.is_about_to_serve()
            && self.data.supervision.copies.awaiting_closing.contains(&request_number)
    }
}

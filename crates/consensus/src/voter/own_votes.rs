//! The replica's own votes, between their records and the sync of those.

use smallvec::SmallVec;

use crate::{Frontier, LogPosition};

/// The ends of the lanes at earlier polls, each with the log position whose sync makes it a vote.
#[derive(Clone, Debug, Default)]
pub(super) struct OwnVotes {
    /// In order of position. A node has one batch in its sync and one open, so two entries need no allocation.
    unsynced: SmallVec<[(LogPosition, Frontier); 2]>,
    /// The end of the lanes at the last poll.
    end: Frontier,
}

impl OwnVotes {
    pub fn has_unsynced_votes(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Notes that the records of the lanes up to `end` are at or before `position`.
    pub fn record_end(&mut self, end: Frontier, position: LogPosition) {
        if std::mem::replace(&mut self.end, end) != end {
            self.unsynced.retain(|(earlier, _)| *earlier != position);
            self.unsynced.push((position, end));
        }
    }

    /// Returns the votes that have become durable since the last call, now that `synced_position` is.
    pub fn take_synced(&mut self, synced_position: LogPosition) -> Option<Frontier> {
        let count = self.unsynced.partition_point(|&(position, _)| position <= synced_position);
        self.unsynced.drain(..count).next_back().map(|(_, end)| end)
    }
}

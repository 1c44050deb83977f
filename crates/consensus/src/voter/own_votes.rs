//! The replica's own votes, between their records and the sync of those.

use smallvec::SmallVec;

use crate::{Frontier, InstanceId, LogPosition};

/// The last instances of the lanes to acknowledge, each with the log position whose sync makes it a vote.
#[derive(Clone, Debug, Default)]
pub(super) struct OwnVotes {
    /// In order of position. A node has one batch in its sync and one open, so two entries need no allocation.
    unsynced: SmallVec<[(LogPosition, Frontier); 2]>,
    /// The last instance of each lane that has been recorded.
    end: Frontier,
}

impl OwnVotes {
    pub fn has_unsynced_votes(&self) -> bool {
        !self.unsynced.is_empty()
    }

    pub fn get_end(&self) -> Frontier {
        self.end
    }

    /// Notes that the record of `id` is at or before `position`.
    pub fn record_append(&mut self, id: InstanceId, position: LogPosition) {
        self.end[id.lane] = id.index;
        self.unsynced.retain(|(earlier, _)| *earlier != position);
        self.unsynced.push((position, self.end));
    }

    /// Returns the votes that have become durable since the last call, now that `synced_position` is.
    pub fn take_synced(&mut self, synced_position: LogPosition) -> Option<Frontier> {
        let count = self.unsynced.partition_point(|&(position, _)| position <= synced_position);
        self.unsynced.drain(..count).next_back().map(|(_, end)| end)
    }
}

//! The identity of a range's history. Since cluster version 6.
//!
//! A cluster's ID, its epoch numbers and its stamps all repeat after a return to disk snapshots, and in a copy of the data
//! directories. Boot IDs do not. Both start with an epoch that keeps no majority of the boots of its predecessor, which is
//! called a *restart* here. So two states of a key are of one history only if they agree on the restarts that both have seen.

use epochkv_consensus::{Epoch, EpochNumber};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::encode_value;

/// A further restart replaces the oldest one.
const MAX_RESTART_COUNT: usize = 64;

/// The first epoch after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Restart {
    epoch_number: EpochNumber,
    /// Of its members and their boots.
    hash: [u8; 4],
}

/// The latest restarts of a replica's keys. A split passes them to each part, and a snapshot to its receiver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestartHistory {
    /// The restarts up to this epoch are unknown. Replicas differ in it, because each adopts cluster version 6 by itself.
    untracked_until: EpochNumber,
    /// Oldest first.
    restarts: Vec<Restart>,
}

impl RestartHistory {
    /// Starts with the successors of epoch `number`.
    pub fn new(number: EpochNumber) -> Self {
        Self { untracked_until: number, restarts: Vec::new() }
    }

    /// Notes that `successor` follows `closed`.
    pub fn record_switch(&mut self, closed: &Epoch, successor: &Epoch) {
        let named = || successor.members.iter().filter(|member| member.boot.is_some());
        let kept_count = named().filter(|member| closed.members.contains(member)).count();
        if kept_count < closed.get_quorum_size() && kept_count < named().count() {
            let hash = (xxh3_64(&encode_value(&successor.members)) as u32).to_le_bytes();
            self.restarts.push(Restart { epoch_number: successor.number, hash });
            self.restarts.drain(..self.restarts.len().saturating_sub(MAX_RESTART_COUNT));
        }
    }

    pub fn get_size(&self) -> usize {
        size_of_val(&self.restarts[..])
    }

    pub fn find_latest_restart(&self) -> Option<Restart> {
        self.restarts.last().copied()
    }

    /// Returns whether `restart` should be listed if it is of this history, and is not. It may also have been replaced.
    pub fn lacks_restart(&self, restart: Restart) -> bool {
        restart.epoch_number > self.untracked_until && !self.restarts.contains(&restart)
    }

    /// Returns whether `other` has a restart that this history, which has reached epoch `number`, has never had.
    pub fn contradicts_history(&self, number: EpochNumber, other: &Self) -> bool {
        let oldest = self.restarts.first().filter(|_| self.restarts.len() == MAX_RESTART_COUNT);
        let listed_numbers = oldest.map_or(EpochNumber(0), |oldest| oldest.epoch_number)..=number;
        (other.restarts.iter()).any(|&restart| {
            listed_numbers.contains(&restart.epoch_number) && self.lacks_restart(restart)
        })
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::{BootId, Member, NodeId, ProtocolKind, RangeId};

    use super::*;

    /// Returns the history of the epochs from 1 on that name `boots`, if it starts after epoch `untracked_until`.
    fn create_history(untracked_until: u64, boots: &[[u64; 3]]) -> RestartHistory {
        let create_epoch = |(number, boots): (u64, &[u64; 3])| {
            let members = (1..)
                .zip(boots)
                .map(|(node, &boot)| Member { node: NodeId(node), boot: Some(BootId(boot)) });
            let epoch =
                Epoch::create_initial(RangeId(1), members.collect(), ProtocolKind::Dependency);
            Epoch { number: EpochNumber(number), ..epoch }
        };
        let epochs = Vec::from_iter((1..).zip(boots).map(create_epoch));
        let mut history = RestartHistory::new(EpochNumber(untracked_until));
        for pair in epochs[untracked_until as usize - 1..].windows(2) {
            history.record_switch(&pair[0], &pair[1]);
        }
        history
    }

    #[test]
    fn rolling_restart_keeps_the_history() {
        let history = create_history(1, &[[1, 1, 1], [2, 1, 1], [2, 2, 1], [2, 2, 2]]);
        assert_eq!(history.find_latest_restart(), None);
    }

    #[test]
    fn two_continuations_of_one_state_contradict_each_other_and_not_that_state() {
        let [copied, first, second] = [&[[1; 3]][..], &[[1; 3], [2; 3]], &[[1; 3], [1; 3], [3; 3]]]
            .map(|boots| create_history(1, boots));
        assert!(second.lacks_restart(first.find_latest_restart().unwrap()));
        assert!(second.contradicts_history(EpochNumber(3), &first));
        assert!(!copied.contradicts_history(EpochNumber(1), &first));
        assert!(!first.contradicts_history(EpochNumber(2), &copied));
    }

    #[test]
    fn replica_that_has_adopted_the_version_later_accepts_earlier_restarts() {
        let [early, late] = [1, 2].map(|number| create_history(number, &[[1; 3], [2; 3], [2; 3]]));
        assert!(!late.lacks_restart(early.find_latest_restart().unwrap()));
    }

    #[test]
    fn replaced_restart_is_missing_but_no_contradiction() {
        let boots = Vec::from_iter((0..100).map(|boot| [boot; 3]));
        let [earlier, later] = [&boots[..2], &boots].map(|boots| create_history(1, boots));
        assert!(later.lacks_restart(earlier.find_latest_restart().unwrap()));
        assert!(!later.contradicts_history(EpochNumber(100), &earlier));
    }
}

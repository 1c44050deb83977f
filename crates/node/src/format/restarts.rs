//! The identity of a range's history. Since cluster version 6.
//!
//! A cluster's ID, its epoch numbers and its stamps all repeat after a return to disk snapshots, and in a copy of the data
//! directories. Boot IDs do not. Both start with an epoch that keeps no majority of the boots of its predecessor, which is
//! called a *restart* here. So two states of a key are of one history only if they agree on the restarts that both have seen.
//!
//! A restart below cluster version 6 is not listed. So a watch cursor names a boot instead, which no other history has had.

use epochkv_consensus::{BootId, Epoch, EpochNumber};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::encode_value;

/// A further restart replaces the oldest one.
const MAX_RESTART_COUNT: usize = 64;
/// A further boot replaces the one that was named least recently. It covers as many restarts of five replicas.
const MAX_BOOT_COUNT: usize = 5 * MAX_RESTART_COUNT;

/// The short form of a boot ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BootHash([u8; 4]);

impl BootHash {
    pub fn from_boot(boot: BootId) -> Self {
        Self((xxh3_64(&boot.0.to_le_bytes()) as u32).to_le_bytes())
    }
}

fn iter_named_boots(epoch: &Epoch) -> impl Iterator<Item = BootHash> {
    epoch.members.iter().filter_map(|member| member.boot.map(BootHash::from_boot))
}

/// Returns the boots that `epoch` names, and those that its predecessors in `history` have named.
pub(crate) fn list_named_boots(history: Option<&RestartHistory>, epoch: &Epoch) -> Vec<BootHash> {
    let former_boots = history.into_iter().flat_map(|history| &history.former_boots);
    former_boots.copied().chain(iter_named_boots(epoch)).collect()
}

/// The first epoch after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Restart {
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
    /// The boots that an earlier epoch has named and the current one does not, oldest first.
    former_boots: Vec<BootHash>,
}

impl RestartHistory {
    /// Starts with the successors of epoch `number`.
    pub fn new(number: EpochNumber) -> Self {
        Self { untracked_until: number, restarts: Vec::new(), former_boots: Vec::new() }
    }

    /// Notes that `successor` follows `closed`.
    pub fn record_switch(&mut self, closed: &Epoch, successor: &Epoch) {
        let is_former = |boot: &BootHash| iter_named_boots(successor).all(|named| named != *boot);
        self.former_boots.retain(is_former);
        self.former_boots.extend(iter_named_boots(closed).filter(is_former));
        self.former_boots.drain(..self.former_boots.len().saturating_sub(MAX_BOOT_COUNT));
        let named = || successor.members.iter().filter(|member| member.boot.is_some());
        let kept_count = named().filter(|member| closed.members.contains(member)).count();
        if kept_count < closed.get_quorum_size() && kept_count < named().count() {
            let hash = (xxh3_64(&encode_value(&successor.members)) as u32).to_le_bytes();
            self.restarts.push(Restart { epoch_number: successor.number, hash });
            self.restarts.drain(..self.restarts.len().saturating_sub(MAX_RESTART_COUNT));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.restarts.is_empty() && self.former_boots.is_empty()
    }

    /// Returns whether `restart` should be listed if it is of this history, and is not. It may also have been replaced.
    fn lacks_restart(&self, restart: Restart) -> bool {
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
    use epochkv_consensus::{Member, NodeId, ProtocolKind, RangeId};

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
        assert_eq!(history.restarts, []);
    }

    #[test]
    fn two_continuations_of_one_state_contradict_each_other_and_not_that_state() {
        let [copied, first, second] = [&[[1; 3]][..], &[[1; 3], [2; 3]], &[[1; 3], [1; 3], [3; 3]]]
            .map(|boots| create_history(1, boots));
        assert!(second.lacks_restart(first.restarts[0]));
        assert!(second.contradicts_history(EpochNumber(3), &first));
        assert!(!copied.contradicts_history(EpochNumber(1), &first));
        assert!(!first.contradicts_history(EpochNumber(2), &copied));
    }

    #[test]
    fn replica_that_has_adopted_the_version_later_accepts_earlier_restarts() {
        let [early, late] = [1, 2].map(|number| create_history(number, &[[1; 3], [2; 3], [2; 3]]));
        assert!(!late.lacks_restart(early.restarts[0]));
    }

    #[test]
    fn former_boots_are_bounded_and_keep_one_that_was_named_recently() {
        let list_former_boots = |boots: &[[u64; 3]]| create_history(1, boots).former_boots;
        let hash_boot = |boot| BootHash::from_boot(BootId(boot));
        assert_eq!(list_former_boots(&[[1, 2, 3], [1, 2, 4], [1, 5, 3]]), [2, 4].map(hash_boot));

        let crash_loop = (10..1_000).map(|boot| [1, 2, boot]);
        let former_boots = list_former_boots(&Vec::from_iter(crash_loop.chain([[3, 2, 999]])));
        assert_eq!(
            (former_boots.len(), former_boots.last()),
            (MAX_BOOT_COUNT, Some(&hash_boot(1)))
        );
    }

    #[test]
    fn replaced_restart_is_missing_but_no_contradiction() {
        let boots = Vec::from_iter((0..100).map(|boot| [boot; 3]));
        let [earlier, later] = [&boots[..2], &boots].map(|boots| create_history(1, boots));
        assert!(later.lacks_restart(earlier.restarts[0]));
        assert!(!later.contradicts_history(EpochNumber(100), &earlier));
    }
}

//! The limit on lost disks, without which no system keeps its promises.
//!
//! Only a minority of a range's replicas may have lost data, whether or not that can go undetected. A
//! node counts until the latest epoch of each of its ranges names a boot that started after the damage. It counts
//! again if a move that was already under way then makes it a member. The target of a move may be emptied in addition to
//! a minority that the ranges have already left out.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, Epoch};

use crate::Failure;
use crate::machine::{get_machine_index, get_node_id};
use crate::monitor::is_same_chain;
use crate::simulation::Simulation;

/// How a node lost its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Damage {
    /// The disk is empty, or the node is lost.
    Evident,
    /// The disk is older than it was. Corruption counts too, since a damaged last batch looks like a torn one.
    Rollback,
}

/// The latest damage of a machine, which is kept after its recovery.
#[derive(Debug)]
pub(crate) struct DamageRecord {
    damage: Damage,
    /// Until then the other nodes may not have noticed the damage, and may seal for a move to this node.
    detection_deadline_us: u64,
    /// The epochs that the node held at that time, and those that it had copied as the target of a move. A restarted
    /// target deletes its copy, but an accepted closing may still make it a member.
    held_epochs: Vec<Epoch>,
    /// The directory was replaced by an older copy, and not just corrupted.
    pub is_older_copy: bool,
    /// The boots that started after it.
    pub later_boots: Vec<BootId>,
    /// The latest epochs when the cluster last recovered from it.
    recovery_epochs: Vec<Epoch>,
}

/// The damaged nodes, by machine index.
pub(crate) type DamagedNodes = BTreeMap<usize, Damage>;

impl Simulation {
    /// Notes that the admitted damage of the machine at `index` has replaced its directory by an older copy.
    pub(super) fn record_older_copy(&mut self, index: usize) {
        self.machines[index].last_damage.iter_mut().for_each(|record| record.is_older_copy = true);
    }

    /// Returns whether the `readable` machines have a majority of `epoch` only together with an older copy of a directory,
    /// from which the cluster has not recovered.
    pub(crate) fn needs_older_copy(&self, epoch: &Epoch, readable: &[usize]) -> bool {
        let members = epoch.members.iter().map(|member| get_machine_index(member.node));
        let (damaged, intact): (Vec<_>, Vec<_>) = (members
            .filter(|index| readable.contains(index)))
        .partition(|index| self.faults.damaged.contains_key(index));
        let mut records = damaged.iter().flat_map(|&index| &self.machines[index].last_damage);
        intact.len() < epoch.get_quorum_size() && records.any(|record| record.is_older_copy)
    }

    /// Returns the count of replicas that a range can lose.
    pub fn get_minority_size(&self) -> usize {
        usize::from(self.scenario.replica_count / 2)
    }

    /// Records `damage` of the machine at `index` and returns true, if the fault model permits it now.
    pub fn admit_damage(&mut self, index: usize, damage: Damage) -> Result<bool, Failure> {
        self.observe_cluster()?;
        let mut damaged = self.faults.damaged.clone();
        damaged.insert(index, damage);
        let has_rollback = damaged.values().any(|&damage| damage == Damage::Rollback);
        let is_within_minority = damaged.len() <= self.get_minority_size();
        let is_permitted = is_within_minority || (!has_rollback && self.may_lose_target(index));
        self.counters.add_count(
            "sim_target_lost_beyond_minority",
            u64::from(is_permitted && !is_within_minority),
        );
        if is_permitted {
            self.record_damage(index, damage);
        }
        Ok(is_permitted)
    }

    /// Returns whether the machine at `index` is at most the target of moves, and every range has noticed the other damage.
    /// No move but a drain may then depend on its copy.
    fn may_lose_target(&mut self, index: usize) -> bool {
        // The monitor skips a process with an unsynced batch, which may have opened a further epoch.
        let is_observed = (self.machines.iter_mut().filter_map(|machine| machine.process.as_mut()))
            .flat_map(|process| process.node.get_replica_statuses())
            .all(|status| self.monitor.has_observed_epoch(&status.epoch));
        let is_left_out = |other: usize, epoch: &Epoch| {
            let member = epoch.find_member(get_node_id(other)).map(|index| epoch.get_member(index));
            let record = self.machines[other].last_damage.as_ref();
            member.is_none_or(|member| member.boot.is_none())
                && record.is_some_and(|record| self.get_time_us() >= record.detection_deadline_us)
        };
        (1..=self.get_minority_size()).contains(&self.faults.damaged.len())
            && self.faults.snapshot_damages.is_empty()
            && !self.monitor.has_seen_drain
            && is_observed
            && self.monitor.latest_epochs.iter().all(|epoch| {
                epoch.find_member(get_node_id(index)).is_none()
                    && self.has_voting_majority(epoch)
                    && self.faults.damaged.keys().all(|&other| is_left_out(other, epoch))
            })
    }

    pub(super) fn record_damage(&mut self, index: usize, damage: Damage) {
        self.faults.snapshot_damages.remove(&index);
        self.faults.damaged.insert(index, damage);
        self.faults.has_untrusted_disks = true;
        let detection_deadline_us =
            self.get_time_us() + 2 * self.scenario.settings.failure_timeout_ms * 1000;
        let machine = &mut self.machines[index];
        // Such a marker may be ahead of the restored log, which would be a second rollback.
        machine.disk.stale_marker = None;
        // The monitor skips a process with unflushed inputs, which may have just reported a copy.
        let unobserved =
            machine.process.as_mut().map(|process| process.node.get_replica_statuses());
        let statuses = machine.statuses.iter().chain(unobserved.iter().flatten());
        let current_epochs = statuses.map(|status| &status.epoch);
        let held_epochs = current_epochs.chain(machine.learned_epochs.values()).cloned().collect();
        machine.last_damage = Some(DamageRecord {
            damage,
            detection_deadline_us,
            held_epochs,
            is_older_copy: false,
            later_boots: Vec::new(),
            recovery_epochs: Vec::new(),
        });
    }

    /// Counts the members of a new `epoch` that are lost, or that it names with a boot from before their damage.
    ///
    /// The monitor can miss a short epoch, and see it much later on a stale replica. One that precedes a member's recovery
    /// no longer depends on that member's lost data.
    pub(crate) fn count_damaged_members(&mut self, epoch: &Epoch) {
        for member in &epoch.members {
            let index = get_machine_index(member.node);
            let machine = &self.machines[index];
            let Some(record) = &machine.last_damage else { continue };
            let is_successor =
                |other: &Epoch| is_same_chain(other, epoch) && other.number > epoch.number;
            if record.recovery_epochs.iter().any(is_successor) {
                self.counters.add_count("sim_epoch_before_recovery_observed", 1);
            } else if !machine.is_member()
                || member.boot.is_some_and(|boot| !record.later_boots.contains(&boot))
            {
                self.faults.damaged.entry(index).or_insert(record.damage);
            }
        }
    }

    /// Call it right after an observation of all machines.
    pub fn forget_repaired_damage(&mut self) {
        let indexes = self.faults.damaged.keys().copied();
        for index in Vec::from_iter(indexes.filter(|&index| self.has_recovered(index))) {
            self.faults.damaged.remove(&index);
            if let Some(record) = &mut self.machines[index].last_damage {
                record.recovery_epochs.clone_from(&self.monitor.latest_epochs);
            }
        }
    }

    /// Returns whether an imminent or unfinished switch of `epoch` may rely on the copy that the machine at `index` has lost.
    fn may_join_successor(&self, index: usize, epoch: &Epoch) -> bool {
        let record = self.machines[index].last_damage.as_ref();
        record.filter(|record| record.held_epochs.contains(epoch)).is_some_and(|record| {
            self.get_time_us() < record.detection_deadline_us || !self.has_voting_majority(epoch)
        })
    }

    fn has_recovered(&self, index: usize) -> bool {
        let (machine, node) = (&self.machines[index], get_node_id(index));
        // An unsynced batch may hold an epoch that the monitor has not seen.
        let is_observed = self.machines.iter().all(|machine| {
            machine.process.as_ref().is_none_or(|process| !process.has_unsynced_state())
        });
        is_observed
            && self.monitor.latest_epochs.iter().all(|epoch| {
                match epoch.find_member(node) {
                    Some(_) => machine.is_member() && machine.is_voting_in(epoch),
                    // The successor of a move must have run, or the damaged node may still be needed for its predecessor.
                    None => {
                        self.monitor.established_routes.contains(&(epoch.range, epoch.route_number))
                            && !self.may_join_successor(index, epoch)
                    }
                }
            })
    }
}

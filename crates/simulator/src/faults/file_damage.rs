//! Damage to single files, and the checks that it costs exactly the replicas that depend on them.
//!
//! A damaged snapshot counts against the fault model of its range only, so most nodes may have one at a time.

use std::collections::BTreeMap;

use epochkv_consensus::{BootId, DiskTrust, Epoch, EpochNumber, RangeId};
use epochkv_node::{
    ClusterVersion, NodeConfig, OpenError, ReplicaStatus, Time, open_node, salvage_directories,
};
use epochkv_storage::FileSystem;

use super::Damage;
use crate::disk::MARKER_NAME;
use crate::machine::get_node_id;
use crate::monitor::is_same_chain;
use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// The largest count of machines that one fault damages.
const MAX_VICTIM_COUNT: u64 = 5;

/// The damage of a machine that has never lost more than snapshot files.
#[derive(Debug, Default)]
pub(crate) struct SnapshotDamage {
    /// An epoch of each range whose file was damaged. It covers the keys of the range's parts too.
    scope: Vec<Epoch>,
    /// The last epoch number of each replica that the latest damage has destroyed.
    lost_epoch_numbers: BTreeMap<RangeId, EpochNumber>,
}

impl SnapshotDamage {
    fn affects_epoch(&self, epoch: &Epoch) -> bool {
        self.scope.iter().any(|other| is_same_chain(other, epoch))
    }
}

impl Simulation {
    /// Stops some machines, and damages one file of each, as far as the fault model permits.
    pub(super) fn damage_files(&mut self) -> Result<(), Failure> {
        let mut indexes = self.list_machines(|machine| machine.state.is_some());
        self.random.shuffle_items(&mut indexes);
        indexes.truncate(self.random.draw_uniform(1..=MAX_VICTIM_COUNT) as usize);
        indexes.into_iter().try_for_each(|index| self.damage_file(index))
    }

    pub(super) fn damage_file(&mut self, index: usize) -> Result<(), Failure> {
        let suffix = self.random.choose_item(&[".snapshot", ".snapshot", ".snapshot", ".segment"]);
        let mut names = self.machines[index].disk.data.list_files().expect("listing cannot fail");
        names.retain(|name| name.ends_with(suffix));
        let Some(name) = self.random.find_item(&names) else { return Ok(()) };
        self.observe_cluster()?;
        let range = name.strip_suffix(".snapshot").and_then(|id| id.parse().ok()).map(RangeId);
        // After any other damage, an older copy can be from an earlier log, which has its own positions and marker.
        let has_single_log = self.machines[index].last_damage.is_none()
            || self.faults.snapshot_damages.contains_key(&index);
        let epoch = range
            .and_then(|range| self.monitor.find_epoch(range))
            .filter(|_| has_single_log)
            .cloned();
        let is_admitted = match epoch {
            Some(epoch) => self.admit_snapshot_damage(index, epoch),
            None => self.admit_damage(index, Damage::Rollback)?,
        };
        if !is_admitted {
            return Ok(());
        }
        let (duration_us, loses_power) = (self.draw_duration_us(), self.random.draw_bool(0.3));
        // A crash can leave one batch beyond the marker. Nothing depends on it, so its loss may go unnoticed.
        let process = self.machines[index].process.as_ref();
        let is_marked =
            has_single_log && process.is_some_and(|process| !process.has_unsynced_state());
        self.stop_machine(index, duration_us, loses_power)?;
        let expected = self.recover_copy(index)?;
        self.check_multiple_damages(index)?;
        let kind = self.machines[index].disk.damage_file(&name, &mut self.random);
        self.count_event(index, &format!("sim_file_{kind:?}"));
        self.trace_event(index, format_args!("in {name}"));
        let actual = self.recover_copy(index)?;
        if self.faults.snapshot_damages.contains_key(&index) {
            return self.check_recovered_replicas(index, &expected, &actual);
        }
        let is_changed = |status: &&ReplicaStatus| is_marked && !expected.contains(status);
        match actual.iter().filter(is_changed).find(|status| status.trust == DiskTrust::Trusted) {
            Some(status) => {
                let message = format!("damage to {name} leaves {status:?} trusted");
                Err(self.create_failure(FailureKind::Divergence, message))
            }
            None => Ok(()),
        }
    }

    fn admit_snapshot_damage(&mut self, index: usize, epoch: Epoch) -> bool {
        let damages = &self.faults.snapshot_damages;
        let mut scope = damages.get(&index).map_or(Vec::new(), |damage| damage.scope.clone());
        scope.push(epoch);
        let others = || self.faults.damaged.keys().filter(|&&other| other != index);
        let is_permitted = scope.iter().all(|epoch| {
            let is_affected = |other: &&usize| {
                damages.get(other).is_none_or(|damage| damage.affects_epoch(epoch))
            };
            others().filter(is_affected).count() < self.get_minority_size()
        });
        if is_permitted {
            if others().count() >= self.get_minority_size() {
                self.count_event(index, "sim_majority_has_damaged_files");
            }
            self.record_damage(index, Damage::Evident);
            self.faults
                .snapshot_damages
                .insert(index, SnapshotDamage { scope, ..Default::default() });
        }
        is_permitted
    }

    /// Checks that a copy of the directory at `index` can be exported and started, whatever has happened to its files.
    fn check_multiple_damages(&mut self, index: usize) -> Result<(), Failure> {
        let original = self.machines[index].disk.data.clone();
        let original_boots = self.machines[index].disk.boots.clone();
        let names = original.list_files().expect("listing cannot fail");
        for _ in 0..self.random.draw_uniform(2..=5) {
            if let Some(name) = self.random.find_item(&names) {
                self.machines[index].disk.damage_file(&name, &mut self.random);
            }
        }
        self.recover_copy(index)?;
        let damaged = std::mem::replace(&mut self.machines[index].disk.data, original);
        self.machines[index].disk.boots = original_boots;
        salvage_directories(&[damaged], true).map(drop).map_err(|error| {
            self.create_failure(FailureKind::NodeError, format!("cannot salvage: {error}"))
        })
    }

    /// Returns the replicas that a start would find on the machine at `index`, whose disk stays as it is.
    fn recover_copy(&self, index: usize) -> Result<Vec<ReplicaStatus>, Failure> {
        let machine = &self.machines[index];
        let (disk, kernel_boot_id) = (&machine.disk, machine.get_kernel_boot_id());
        let open_copy = |supported_version| {
            let config = NodeConfig { supported_version, ..machine.config.clone() };
            let marker = (disk.marker.create_deep_copy(), MARKER_NAME, &*kernel_boot_id);
            open_node(
                config,
                BootId(u64::MAX),
                disk.data.create_deep_copy(),
                marker,
                Time::default(),
            )
        };
        // A node that was downgraded after the version had risen refuses its directory, and is upgraded again.
        let result = open_copy(machine.config.supported_version).or_else(|error| match error {
            OpenError::Format(_) if machine.has_run_latest_release => {
                open_copy(ClusterVersion::LATEST)
            }
            error => Err(error),
        });
        match result {
            Ok((node, ..)) => Ok(node.get_replica_statuses()),
            Err(error) => {
                let message = format!("node {} cannot start: {error}", get_node_id(index));
                Err(self.create_failure(FailureKind::NodeError, message))
            }
        }
    }

    /// Checks that each of the `expected` replicas is unchanged, unless it depends on a damaged snapshot and is gone.
    fn check_recovered_replicas(
        &mut self,
        index: usize,
        expected: &[ReplicaStatus],
        actual: &[ReplicaStatus],
    ) -> Result<(), Failure> {
        let damage = self.faults.snapshot_damages.get_mut(&index).expect("the caller checked it");
        for status in expected.iter().filter(|status| !actual.contains(status)) {
            let Epoch { range, number, .. } = status.epoch;
            let recovered = actual.iter().find(|other| other.epoch.range == range);
            if recovered.is_some() || !damage.affects_epoch(&status.epoch) {
                let message = format!("a damaged snapshot turns {status:?} into {recovered:?}");
                return Err(self.create_failure(FailureKind::NodeError, message));
            }
            damage.lost_epoch_numbers.insert(range, number);
        }
        Ok(())
    }

    /// Checks that a replica on the machine at `index` does not deny the votes of one that was lost.
    pub(crate) fn check_lost_votes(
        &self,
        index: usize,
        status: &ReplicaStatus,
    ) -> Result<(), Failure> {
        let damage = self.faults.snapshot_damages.get(&index);
        let lost_number =
            damage.and_then(|damage| damage.lost_epoch_numbers.get(&status.epoch.range));
        if status.trust == DiskTrust::Unusable || Some(&status.epoch.number) > lost_number {
            return Ok(());
        }
        let message = format!("node {} has lost its votes in {status:?}", get_node_id(index));
        Err(self.create_failure(FailureKind::Divergence, message))
    }
}

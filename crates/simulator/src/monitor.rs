//! An observer of all replicas, which no node has.
//!
//! It checks that each key has one chain of epochs and that all digests of one point in a range's history are equal. Its
//! knowledge of the latest epochs also keeps the disk faults inside the fault model.

use std::collections::{BTreeMap, BTreeSet};

use epochkv_consensus::{Cause, Epoch, EpochNumber, NodeId, RangeId};
use epochkv_control::NodeState;
use epochkv_node::{ReplicaStatus, StateDigest};

use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

#[derive(Debug, Default)]
pub(crate) struct Monitor {
    /// Every observed epoch, by number.
    epochs: BTreeMap<EpochNumber, Vec<Epoch>>,
    /// The observed epochs without an observed successor.
    pub latest_epochs: Vec<Epoch>,
    /// The ranges and route numbers in which a majority has been seen voting.
    pub established_routes: BTreeSet<(RangeId, EpochNumber)>,
    /// Whether a directory has ever listed a draining node.
    pub has_seen_drain: bool,
    /// Whether an epoch was first observed in the phase with load and faults.
    pub has_switched_under_load: bool,
    /// The end of a script's [`crate::Action::PauseMonitor`].
    pub paused_until_us: u64,
    digests: BTreeMap<(RangeId, EpochNumber), u128>,
}

/// Returns whether both epochs replicate the configuration log, or a common key.
pub(crate) fn is_same_chain(left: &Epoch, right: &Epoch) -> bool {
    (left.range == RangeId::CONFIGURATION) == (right.range == RangeId::CONFIGURATION)
        && left.interval.overlaps(&right.interval)
}

impl Monitor {
    /// Returns any observed epoch of `range`.
    pub fn find_epoch(&self, range: RangeId) -> Option<&Epoch> {
        self.epochs.values().flatten().find(|epoch| epoch.range == range)
    }

    pub fn has_observed_epoch(&self, epoch: &Epoch) -> bool {
        self.epochs.get(&epoch.number).is_some_and(|epochs| epochs.contains(epoch))
    }

    pub fn has_common_epoch(&self, first: NodeId, second: NodeId) -> bool {
        let mut epochs = self.epochs.values().flatten();
        epochs.any(|epoch| epoch.find_member(first).and(epoch.find_member(second)).is_some())
    }

    /// Returns whether `epoch` is new, or the error that it has a rival.
    fn record_epoch(&mut self, epoch: &Epoch) -> Result<bool, String> {
        let same_number = self.epochs.entry(epoch.number).or_default();
        match same_number.iter().find(|other| is_same_chain(other, epoch)) {
            Some(other) if other == epoch => return Ok(false),
            Some(other) => {
                return Err(format!("two epochs have the same number: {other:?} and {epoch:?}"));
            }
            None => same_number.push(epoch.clone()),
        }
        self.latest_epochs
            .retain(|other| !is_same_chain(other, epoch) || other.number > epoch.number);
        if !self.latest_epochs.iter().any(|other| is_same_chain(other, epoch)) {
            self.latest_epochs.push(epoch.clone());
        }
        Ok(true)
    }

    fn record_digest(&mut self, range: RangeId, digest: StateDigest) -> Result<(), String> {
        let expected = *self.digests.entry((range, digest.epoch_number)).or_insert(digest.hash);
        if expected != digest.hash {
            return Err(format!(
                "range {range} has the hashes {expected:x} and {:x} at epoch {}",
                digest.hash, digest.epoch_number
            ));
        }
        Ok(())
    }
}

impl Simulation {
    pub fn observe_cluster(&mut self) -> Result<(), Failure> {
        (0..self.machines.len()).try_for_each(|index| self.observe_machine(index))?;
        for epoch in &self.monitor.latest_epochs {
            if self.has_voting_majority(epoch) {
                self.monitor.established_routes.insert((epoch.range, epoch.route_number));
            }
        }
        self.monitor.has_seen_drain |= self.find_latest_directory().is_some_and(|directory| {
            directory.iter_nodes().any(|entry| entry.state == NodeState::Draining)
        });
        self.forget_repaired_damage();
        Ok(())
    }

    pub fn has_voting_majority(&self, epoch: &Epoch) -> bool {
        self.machines.iter().filter(|machine| machine.is_voting_in(epoch)).count()
            >= epoch.get_quorum_size()
    }

    /// Reads the replicas of a process. One with an unsynced batch is skipped, since a crash can undo what it shows.
    pub fn observe_machine(&mut self, index: usize) -> Result<(), Failure> {
        if self.get_time_us() < self.monitor.paused_until_us {
            return Ok(());
        }
        let Some(process) =
            self.machines[index].process.as_mut().filter(|process| !process.has_unsynced_state())
        else {
            return Ok(());
        };
        let statuses = process.node.get_replica_statuses();
        for status in &statuses {
            self.check_lost_votes(index, status)?;
            self.check_foreign_boot(index, status)?;
            self.record_status(status)
                .map_err(|message| self.create_failure(FailureKind::Divergence, message))?;
        }
        self.machines[index].set_statuses(statuses);
        Ok(())
    }

    fn record_status(&mut self, status: &ReplicaStatus) -> Result<(), String> {
        let epoch = &status.epoch;
        if self.monitor.record_epoch(epoch)? {
            self.count_damaged_members(epoch);
            self.monitor.has_switched_under_load |= self.faults.is_running;
            self.counters.add_count(&format!("sim_epoch_{}", epoch.protocol.get_name()), 1);
            self.counters.add_count(&format!("sim_cause_{:?}", epoch.cause).to_lowercase(), 1);
            if epoch.cause == Cause::Move && epoch.reason.contains("unreachable") {
                self.counters.add_count("sim_unreachable_replica_replaced", 1);
            }
        }
        status.digest.map_or(Ok(()), |digest| self.monitor.record_digest(epoch.range, digest))
    }

    /// Prints the replicas and counters that the last step of a process changed. It does not affect the run.
    pub fn trace_changes(&mut self, index: usize) {
        let Some(process) = self.machines[index].process.as_mut().filter(|_| self.is_tracing)
        else {
            return;
        };
        let counters = process
            .node
            .get_status()
            .counters
            .into_iter()
            .map(|(name, count)| format!("{name} = {count}"));
        let lines: Vec<_> =
            process.node.get_replica_statuses().iter().map(format_status).chain(counters).collect();
        let previous = std::mem::replace(&mut process.traced_lines, lines.clone());
        for line in lines.iter().filter(|line| !previous.contains(line)) {
            self.trace_event(index, format_args!("{line}"));
        }
    }

    /// Describes every replica, for the message of a failure.
    pub fn format_replicas(&self) -> String {
        let mut text = String::new();
        for machine in &self.machines {
            let (node, state) = (machine.config.info.id, machine.state);
            let boot =
                machine.process.as_ref().map(|process| format!("{:04x}", process.boot.0 as u16));
            text +=
                &format!("\n  node {node}, {state:?}, boot {}", boot.as_deref().unwrap_or("none"));
            text.extend(
                machine.statuses.iter().map(|status| format!("\n    {}", format_status(status))),
            );
        }
        text
    }
}

fn format_status(status: &ReplicaStatus) -> String {
    let ReplicaStatus { epoch, state, trust, awaited_nodes, .. } = status;
    let members = epoch.members.iter().map(|member| match member.boot {
        Some(boot) => format!("{}:{:04x}", member.node, boot.0 as u16),
        None => format!("{}:-", member.node),
    });
    let awaited_nodes: Vec<_> = awaited_nodes.iter().map(|node| node.0).collect();
    format!(
        "range {} ({}..{}) epoch {} {state:?} {trust:?} [{}] {:?} {:?} awaits {awaited_nodes:?}",
        epoch.range,
        epoch.interval.start.escape_ascii(),
        epoch.interval.end.as_deref().unwrap_or_default().escape_ascii(),
        epoch.number,
        members.collect::<Vec<_>>().join(" "),
        epoch.protocol,
        epoch.cause,
    )
}

//! Jumps of any size on any number of wall clocks, and the removal of permanent request IDs.

use bytes::Bytes;
use epochkv_consensus::KeyInterval;
use epochkv_kv::{
    Command, IdExemptions, IdSelection, Operation, RemovalStep, WriteStatus, format_request_id,
};
use epochkv_node::{Request, Response, Settings};

use super::{FaultEvent, FaultKind};
use crate::random::Random;
use crate::simulation::{Event, Simulation};
use crate::{Failure, FailureKind, Scenario};

/// Twenty years. Unix seconds in request IDs have 32 bits, which end 79 years after the start of a run.
const MAX_JUMP_MS: u64 = 20 * 365 * 86_400_000;
/// No run reaches a time that is further ahead, even with its downtimes.
const MAX_REACHED_MS: i64 = 30 * 86_400_000;
/// A node refuses a genesis from its future, so every node must have handled it before the clocks are corrected.
const MIN_JUMP_DURATION_US: u64 = 1_000_000;
/// Twice the time for which the clocks must run steadily before a horizon of version 1 is repaired.
const REPAIR_TIMEOUT_US: u64 = 60_000_000;
/// A key that no client reads or changes.
pub(crate) const REMOVAL_KEY: &[u8] = b"key-00/removed";

impl Scenario {
    /// Adds this module's faults to some scenarios, and lets the clocks settle within a run in half of them.
    pub(crate) fn draw_clock_faults(mut self) -> Self {
        let random = &mut Random::new(self.seed ^ 0x636c6b);
        for (kind, probability) in
            [(FaultKind::ClusterClockJump, 0.25), (FaultKind::RequestIdRemoval, 0.1)]
        {
            self.faults.extend(random.draw_bool(probability).then_some(kind));
        }
        if random.draw_bool(0.5) {
            self.settings.clock_settling_ms = random.draw_log_uniform(300..=5_000);
        }
        self
    }
}

impl Simulation {
    /// Moves the clocks of some or all machines by the same amount, and corrects them after a while.
    pub(super) fn jump_cluster_clocks(&mut self) {
        let mut indexes: Vec<_> = (0..self.machines.len()).collect();
        self.random.shuffle_items(&mut indexes);
        if self.random.draw_bool(0.5) {
            indexes.truncate(self.random.draw_index(1..indexes.len() + 1));
        }
        self.count_event(0, "sim_fault_ClusterClockJump");
        self.jump_clocks(indexes);
    }

    /// In some runs with clock jumps, makes every clock wrong before the cluster is initialized.
    pub(crate) fn draw_initial_clocks(&mut self) {
        if self.scenario.faults.contains(&FaultKind::ClusterClockJump)
            && self.random.draw_bool(0.25)
        {
            self.count_event(0, "sim_genesis_with_wrong_clocks");
            if !self.scenario.is_upgrade {
                return self.jump_clocks((0..self.machines.len()).collect());
            }
            // The upgrade repairs a horizon that is over an hour ahead of clocks that are right by then.
            let error_ms = self.random.draw_log_uniform(MAX_REACHED_MS as u64..=MAX_JUMP_MS);
            self.faults.wrong_clocks.extend(0..self.machines.len());
            self.scenario.faults.retain(|&kind| kind != FaultKind::ClusterClockJump);
            self.faults.version_1_clock_error_ms = Some(error_ms);
            let from_s = u32::try_from((self.get_wall_ms() + error_ms) / 1000).unwrap_or(u32::MAX);
            for machine in &mut self.machines {
                machine.config.settings.fast_clocks_from_s = Some(from_s);
            }
        }
    }

    fn jump_clocks(&mut self, indexes: Vec<usize>) {
        let min_ms = self.random.choose_item(&[1_000, MAX_REACHED_MS as u64]);
        let jump_ms = self.random.draw_log_uniform(min_ms..=MAX_JUMP_MS) as i64;
        let offset_ms = self.random.choose_item(&[jump_ms, jump_ms, -jump_ms]);
        let duration_us =
            self.draw_duration_us().max(self.random.draw_uniform(MIN_JUMP_DURATION_US..=5_000_000));
        for index in indexes {
            self.set_wall_offset(index, offset_ms);
            self.queue.schedule_event(duration_us, Event::Fault(FaultEvent::CorrectClock(index)));
        }
    }

    pub(crate) fn set_wall_offset(&mut self, index: usize, offset_ms: i64) {
        self.trace_event(index, format_args!("wall clock offset {offset_ms} ms"));
        self.machines[index].clock.wall_offset_ms = offset_ms;
        if offset_ms != 0 {
            self.faults.wrong_clocks.insert(index);
        }
        self.faults.fast_clocks.extend((offset_ms > 0).then_some(index));
        self.faults.has_shown_near_future |= (1..MAX_REACHED_MS).contains(&offset_ms);
    }

    /// Returns whether new IDs may be expired with right clocks: wrong ones have settled at a time that the run
    /// reaches later, and the records of that time are deleted.
    pub(crate) fn may_expire_new_ids(&self) -> bool {
        self.faults.has_shown_near_future
            && self.faults.wrong_clocks.len() > self.get_minority_size()
            && self.scenario.settings.clock_settling_ms < Settings::default().clock_settling_ms
    }

    /// Returns the time of an ID that every range must accept: the correct one.
    ///
    /// If more than a minority of the clocks was ahead before the repair of a version 1 horizon, a range has answered the
    /// IDs of their time as expired, and must uphold that. The nodes then announce a later time, which clients follow.
    pub(crate) fn get_new_id_time_ms(&self) -> u64 {
        let is_repair_delayed = self.faults.version_1_clock_error_ms.is_some()
            && self.faults.fast_clocks.len() > self.get_minority_size();
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        let times_ms = processes.filter_map(|process| process.node.get_request_id_time_ms());
        times_ms.filter(|_| is_repair_delayed).fold(self.get_wall_ms(), u64::max)
    }

    /// Checks that every range accepts the request IDs that any member generates, whatever the clocks did.
    ///
    /// It must at once, unless the upgrade has yet to repair a horizon of version 1.
    pub(crate) fn check_generated_ids(&mut self) -> Result<(), Failure> {
        if self.faults.wrong_clocks.is_empty() {
            return Ok(());
        }
        let repair_us = self.faults.version_1_clock_error_ms.map_or(0, |_| REPAIR_TIMEOUT_US);
        let deadline_us = self.get_time_us() + repair_us;
        while self.has_expired_generated_id()? {
            if self.get_time_us() >= deadline_us {
                let message = "a request ID that a node has just generated is expired";
                return Err(self.create_failure(FailureKind::Response, message));
            }
            self.run_for(REPAIR_TIMEOUT_US / 10)?;
        }
        Ok(())
    }

    /// Writes every key with the ID of some member, and returns whether one of them is expired.
    fn has_expired_generated_id(&mut self) -> Result<bool, Failure> {
        let mut writes = Vec::new();
        for key in self.clients.workload.keys.clone() {
            let members =
                self.list_machines(|machine| machine.is_member() && machine.process.is_some());
            let machine = &self.machines[self.random.choose_item(&members)];
            let time_ms =
                machine.process.as_ref().and_then(|process| process.node.get_request_id_time_ms());
            let request_id = format_request_id(
                time_ms.unwrap_or(self.get_wall_ms()),
                self.random.draw_bits().into(),
            );
            let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
            writes.push(Request::Write(Command { key, request_id, operation }));
        }
        let is_expired = |response: &Response| matches!(response, Response::Write(result) if result.status == WriteStatus::IdExpired);
        Ok(self.execute_requests(writes)?.iter().any(is_expired))
    }

    /// Returns the second step of a removal.
    /// An even seed drops the fingerprints.
    pub(super) fn create_removal_step(
        &self,
        selection: IdSelection,
        exemptions: IdExemptions,
    ) -> RemovalStep {
        match self.scenario.seed % 2 == 1 {
            true => RemovalStep::ReplaceWithFingerprints(selection, exemptions),
            false => RemovalStep::RemoveUnlessExempt(selection, exemptions),
        }
    }

    /// Stores permanent IDs, and removes the earlier ones. The final digests show a replica that keeps any.
    pub(super) fn remove_request_ids(&mut self) {
        self.count_event(0, "sim_fault_RequestIdRemoval");
        // The cutoff has few values, so a removal often finds the stamp floor that an earlier one has raised.
        let cutoff_s = ((self.get_wall_ms() / 1000) as u32).next_multiple_of(4);
        let keys = KeyInterval::from_prefix(REMOVAL_KEY);
        let selection =
            IdSelection { keys, stamped_before_s: cutoff_s, created_before_s: cutoff_s };
        let exemptions = IdExemptions {
            keeps_cancellations: cutoff_s.is_multiple_of(12),
            permanent_from_s: Some(cutoff_s - cutoff_s % 8),
            time_s: Some(cutoff_s),
        };
        let steps = [
            RemovalStep::RaiseStampFloor(cutoff_s),
            self.create_removal_step(selection, exemptions),
        ];
        let steps = steps.map(|step| Operation::Removal(Box::new(step)));
        for operation in [Operation::Resolve].into_iter().chain(steps).chain([Operation::Resolve]) {
            let request_id = self.clients.workload.create_permanent_id();
            let key = Bytes::from_static(REMOVAL_KEY);
            self.send_to_any_node(Request::Write(Command { key, request_id, operation }));
        }
    }
}

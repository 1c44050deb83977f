//! The checks after the faults: progress, settled placement, voting replicas and equal digests.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_consensus::{Cause, Epoch};
use epochkv_control::{ConfigAnswer, ConfigCommand, ConfigQuery, NodeState};
use epochkv_kv::{Command, Operation, WriteStatus, format_request_id};
use epochkv_node::{Refusal, ReplicaState, ReplicaStatus, Request, Response};

use crate::machine::{get_machine_index, get_node_id};
use crate::monitor::is_same_chain;
use crate::simulation::Simulation;
use crate::{Failure, FailureKind};

/// The time within which a cluster without faults must complete each step of the checks.
const STEP_TIMEOUT_US: u64 = 60_000_000;
/// The round trips that fit into [`STEP_TIMEOUT_US`]. A range admits at most `max_range_backlog` writes in each.
const STEP_ROUND_TRIP_COUNT: usize = 120;
/// The time after which a verification is repeated, because a replica that joins by a copy has no digest.
const VERIFICATION_INTERVAL_US: u64 = 8_000_000;
/// The time between two attempts with new request IDs. Each one moves the reopening of a range 2 s later.
const REPAIR_INTERVAL_US: u64 = 4_000_000;
/// The largest count of acknowledged writes that are retried at the end, to find lost request records.
const MAX_RETRY_COUNT: usize = 24;

impl Simulation {
    pub(crate) fn check_convergence(&mut self) -> Result<(), Failure> {
        let excluded = self.exclude_minority()?;
        self.wait_until(STEP_TIMEOUT_US, |simulation| {
            (simulation.get_time_us() > simulation.faults.end_us)
                .then_some(())
                .ok_or_else(|| "a fault has not ended".into())
        })?;
        self.repeat_membership_commands()?;
        if !excluded.is_empty() {
            self.check_progress()?;
            self.counters.add_count("sim_progress_without_minority", 1);
            for index in excluded {
                self.machines[index].down_until_us = 0;
                self.start_process(index)?;
            }
        }
        self.wait_for_latest_version()?;
        if self.has_data_limit() {
            // The restarts would end any stall in volatile state.
            self.check_progress()?;
            self.wait_for_epochs(|simulation, epochs| simulation.check_members(epochs))?;
            self.lift_data_limit()?;
        }
        self.resolve_open_writes()?;
        self.complete_transactions()?;
        self.check_progress()?;
        self.check_new_ids()?;
        let epochs = self.wait_for_epochs(|simulation, epochs| simulation.check_members(epochs))?;
        self.check_digests(&epochs)?;
        self.wait_until(STEP_TIMEOUT_US, |simulation| simulation.check_directories())?;
        self.wait_until(STEP_TIMEOUT_US, |simulation| simulation.check_idle_members())?;
        self.wait_until(STEP_TIMEOUT_US, |simulation| simulation.clients.check_all_answered())
    }

    /// Checks that every running member has the same version of the directory.
    fn check_directories(&self) -> Result<(), String> {
        let find_version = |index: usize| {
            let directory = self.machines[index].process.as_ref()?.node.get_directory();
            Some((get_node_id(index), directory.get_version()))
        };
        let versions =
            Vec::from_iter(self.list_running_members().into_iter().filter_map(find_version));
        let are_equal = versions.iter().all(|(_, version)| *version == versions[0].1);
        are_equal.then_some(()).ok_or_else(|| format!("the directory versions are {versions:?}"))
    }

    /// In some runs, keeps a minority down, so that the others must recover without it. They need trusted disks for that.
    fn exclude_minority(&mut self) -> Result<Vec<usize>, Failure> {
        if self.faults.has_untrusted_disks || self.random.draw_bool(0.5) {
            return Ok(Vec::new());
        }
        let mut indexes = self.list_machines(|machine| machine.state.is_some());
        self.random.shuffle_items(&mut indexes);
        indexes.truncate(self.get_minority_size());
        self.faults.minority_stop_us = Some(self.get_time_us());
        for &index in &indexes {
            self.count_event(index, "sim_node_excluded");
            self.kill_process(index)?;
            self.machines[index].down_until_us = u64::MAX;
        }
        Ok(indexes)
    }

    /// Sends each request through random members until it has a result, and returns the results.
    pub(crate) fn execute_requests(
        &mut self,
        requests: Vec<Request>,
    ) -> Result<Vec<Response>, Failure> {
        self.execute_calls(requests.into_iter().map(|request| Call::new(request, None)).collect())
    }

    /// Each timeout must finish all `calls`, or as many as one range's backlog admits in that time.
    fn execute_calls(&mut self, mut calls: Vec<Call>) -> Result<Vec<Response>, Failure> {
        let step_call_count = self.scenario.settings.max_range_backlog * STEP_ROUND_TRIP_COUNT;
        let mut unfinished_count = calls.len();
        while unfinished_count > 0 {
            let max_unfinished_count = unfinished_count.saturating_sub(step_call_count);
            self.wait_until(STEP_TIMEOUT_US, |simulation| {
                calls.iter_mut().for_each(|call| simulation.advance_call(call));
                let mut unfinished = calls.iter().filter(|call| call.result.is_none());
                unfinished_count = unfinished.clone().count();
                let call = unfinished.nth(max_unfinished_count);
                call.map_or(Ok(()), |call| Err(format!("{call:?} has no result")))
            })?;
        }
        Ok(calls.into_iter().filter_map(|call| call.result).collect())
    }

    fn advance_call(&mut self, call: &mut Call) {
        if let Some(call_id) = call.call_id {
            let Some(response) = self.clients.take_response(call_id) else { return };
            call.call_id = None;
            call.result = Some(response).filter(|response| match response {
                Response::Refused(Refusal::Full(_)) => self.has_data_limit(),
                Response::Refused(refusal) => {
                    self.clients.transactions.is_final_refusal(&call.request, refusal)
                }
                response => *response != Response::Unknown,
            });
        }
        if call.result.is_some() {
            return;
        }
        let mut members = self.list_running_members();
        members.retain(|&index| call.machine_index.is_none_or(|expected| index == expected));
        if let Some(index) = self.random.find_item(&members) {
            let call_id = self.send_request(index, call.request.clone());
            self.clients.await_response(call_id);
            call.call_id = Some(call_id);
        }
    }

    /// Repeats the additions and losses, whose single attempt may have failed.
    fn repeat_membership_commands(&mut self) -> Result<(), Failure> {
        let machines = self.machines.iter().skip(self.scenario.initial_node_count);
        let additions = machines
            .filter(|machine| machine.is_member())
            .map(|machine| ConfigCommand::AddNode(machine.config.info.clone()));
        let lost = self.list_machines(|machine| machine.state == Some(NodeState::Lost));
        let losses = lost.into_iter().map(|index| ConfigCommand::SetNodeState {
            node: get_node_id(index),
            state: NodeState::Lost,
        });
        self.execute_requests(additions.chain(losses).map(Request::Configure).collect()).map(drop)
    }

    /// Retries or resolves every write without a result, and retries some that have one.
    fn resolve_open_writes(&mut self) -> Result<(), Failure> {
        let mut commands = std::mem::take(&mut self.clients.settled_writes);
        self.random.shuffle_items(&mut commands);
        commands.truncate(MAX_RETRY_COUNT);
        commands.extend(self.clients.unsettled_writes.values().cloned());
        // An ID from a clock that was ahead is refused until its time comes, unless it has executed.
        let earliest_ms = self.get_wall_ms() - self.scenario.max_skew_ms;
        commands.retain(|command| {
            let is_settled = !self.clients.unsettled_writes.contains_key(&command.request_id);
            is_settled || command.validate_times(earliest_ms).is_ok()
        });
        for command in commands.iter_mut().filter(|_| self.random.draw_bool(0.5)) {
            command.operation = Operation::Resolve;
        }
        // A step that executed by itself would be out of its batch's order.
        for command in &mut commands {
            if self.clients.batches.is_unsettled_step(&command.request_id) {
                command.operation = Operation::Resolve;
            }
        }
        self.execute_requests(commands.into_iter().map(Request::Write).collect()).map(drop)
    }

    /// Checks that the request IDs that clients generate with corrected clocks work on every key.
    ///
    /// They must at once, unless the upgrade has yet to repair a horizon of version 1.
    fn check_new_ids(&mut self) -> Result<(), Failure> {
        let repair_us =
            if self.faults.version_1_clock_error_ms.is_some() { STEP_TIMEOUT_US } else { 0 };
        let deadline_us = self.get_time_us() + repair_us;
        while self.has_expired_new_id()? && !self.may_expire_new_ids() {
            if self.get_time_us() >= deadline_us {
                let message = "a new request ID is expired, although the clocks are right";
                return Err(self.create_failure(FailureKind::Response, message));
            }
            self.run_for(REPAIR_INTERVAL_US)?;
        }
        Ok(())
    }

    /// Writes every key with a generated ID, and returns whether one of them is expired.
    fn has_expired_new_id(&mut self) -> Result<bool, Failure> {
        let now_ms = self.get_new_id_time_ms();
        let create_write = |key: &Bytes| {
            let request_id = format_request_id(now_ms, self.random.draw_bits().into());
            let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
            Request::Write(Command { key: key.clone(), request_id, operation })
        };
        let writes = self.clients.workload.keys.iter().map(create_write).collect();
        Ok(self.execute_requests(writes)?.iter().any(|response| match response {
            Response::Write(result) => result.status == WriteStatus::IdExpired,
            _ => false,
        }))
    }

    fn list_running_members(&self) -> Vec<usize> {
        self.list_machines(|machine| machine.is_member() && machine.process.is_some())
    }

    /// Reads every key through every member, which shows a lost write to the checker. Then writes the busy keys.
    fn check_progress(&mut self) -> Result<(), Failure> {
        let (keys, members) = (self.clients.workload.keys.clone(), self.list_running_members());
        let workload = &self.clients.workload;
        let read_keys = |&index| {
            workload
                .iter_all_keys()
                .map(move |key| Call::new(Request::Get(key.clone()), Some(index)))
        };
        self.execute_calls(members.iter().flat_map(read_keys).collect())?;
        let create_write = |(key, &index): (&Bytes, &usize)| {
            let request_id = self.clients.workload.create_permanent_id();
            let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
            Call::new(
                Request::Write(Command { key: key.clone(), request_id, operation }),
                Some(index),
            )
        };
        let pairs =
            keys.iter().cycle().zip(members.iter().cycle()).take(keys.len().max(members.len()));
        let mut writes: Vec<_> = pairs.map(create_write).collect();
        writes.extend(self.create_progress_transaction().map(|request| Call::new(request, None)));
        self.execute_calls(writes).map(drop)
    }

    /// Returns the recorded epoch of every range, unless a change is unfinished.
    fn query_settled_epochs(&mut self) -> Result<Result<Vec<Epoch>, String>, Failure> {
        let queries = [ConfigQuery::Summary, ConfigQuery::Ranges].map(Request::Query);
        let answers = self.execute_requests(queries.into())?;
        let [Response::Query(summary), Response::Query(ranges)] = &answers[..] else {
            unreachable!("response types are checked")
        };
        let (ConfigAnswer::Summary(summary), ConfigAnswer::Ranges(epochs)) =
            (&**summary, &**ranges)
        else {
            return Err(self.create_failure(
                FailureKind::Response,
                format!("{answers:?} do not answer the queries"),
            ));
        };
        if summary.unfinished_change_count > 0 {
            return Ok(Err(format!(
                "unfinished_change_count is {}",
                summary.unfinished_change_count
            )));
        }
        Ok(Ok(epochs.iter().chain([&summary.configuration_epoch]).cloned().collect()))
    }

    /// Waits until no change is unfinished, every member votes in its range's recorded epoch, and `check` passes.
    ///
    /// With short intervals, some of many ranges always has a periodic switch that is not recorded yet. So the ranges need
    /// not be recorded at the same time, but each epoch that was held when the conditions first applied must be.
    pub(crate) fn wait_for_epochs(
        &mut self,
        mut check: impl FnMut(&mut Self, &[Epoch]) -> Result<(), String>,
    ) -> Result<Vec<Epoch>, Failure> {
        let deadline_us = self.get_time_us() + STEP_TIMEOUT_US;
        let mut held_epochs = None;
        loop {
            let checked = self.query_settled_epochs()?.and_then(|epochs| {
                epochs.iter().try_for_each(|epoch| self.find_voters(epoch).map(drop))?;
                check(self, &epochs)?;
                let held = held_epochs.get_or_insert_with(|| self.list_member_epochs());
                check_recorded(held, &epochs).map(|()| epochs)
            });
            match checked {
                Ok(epochs) => return Ok(epochs),
                Err(reason) if self.get_time_us() >= deadline_us => {
                    return Err(self.create_timeout_failure(&reason));
                }
                Err(_) => {}
            }
        }
    }

    /// Returns the epoch of each voting replica of each member.
    fn list_member_epochs(&self) -> Vec<Epoch> {
        let members = self.machines.iter().filter(|machine| machine.is_member());
        let statuses = members.flat_map(|machine| &machine.statuses);
        let voters = statuses.filter(|status| status.state == ReplicaState::Voting);
        voters.map(|status| status.epoch.clone()).collect()
    }

    /// Checks that every member reports that it is ready, and has deleted the replicas that it no longer needs.
    fn check_members(&self, epochs: &[Epoch]) -> Result<(), String> {
        for machine in self.machines.iter().filter(|machine| machine.is_member()) {
            let node = machine.config.info.id;
            if let Some(status) = machine.statuses.iter().find(|status| {
                status.state != ReplicaState::Voting
                    || !epochs.iter().any(|epoch| is_recorded_as(&status.epoch, epoch))
            }) {
                return Err(format!(
                    "node {node} keeps an unused replica of range {}",
                    status.epoch.range
                ));
            }
            if !machine.process.as_ref().is_some_and(|process| process.node.get_status().is_ready) {
                return Err(format!("node {node} is not ready"));
            }
        }
        Ok(())
    }

    /// Returns the replica of each member that is not lost, if all of them vote in `epoch`.
    fn find_voters(&self, epoch: &Epoch) -> Result<Vec<&ReplicaStatus>, String> {
        let machines =
            epoch.members.iter().map(|member| &self.machines[get_machine_index(member.node)]);
        let mut voters = Vec::new();
        for machine in machines.filter(|machine| machine.is_member()) {
            let voter = machine.statuses.iter().find(|status| {
                is_recorded_as(&status.epoch, epoch) && status.state == ReplicaState::Voting
            });
            voters.push(voter.ok_or_else(|| {
                format!(
                    "node {} does not vote in the recorded epoch {} of range {}",
                    machine.config.info.id, epoch.number, epoch.range
                )
            })?);
        }
        Ok(voters)
    }

    /// Waits until all replicas of each range have a digest of one point after `settled_epochs`. The monitor compares them.
    ///
    /// As in `cluster verify`, a range keeps its verdict while others repeat the verification. New members need a new one.
    fn check_digests(&mut self, settled_epochs: &[Epoch]) -> Result<(), Failure> {
        let (mut next_attempt_us, mut interval_us) = (0, VERIFICATION_INTERVAL_US);
        let mut verified_members = BTreeMap::new();
        self.wait_for_epochs(|simulation, epochs| {
            let results = epochs.iter().map(|epoch| {
                if verified_members.get(&epoch.range) == Some(&epoch.members) {
                    return Ok(());
                }
                let settled = settled_epochs.iter().find(|settled| settled.range == epoch.range);
                let voters = simulation.find_voters(epoch)?;
                let digest = voters.first().and_then(|voter| voter.digest);
                let is_new = digest.is_some_and(|digest| {
                    settled.is_none_or(|settled| digest.epoch_number > settled.number)
                });
                let is_complete = is_new && voters.iter().all(|voter| voter.digest == digest);
                if !is_complete {
                    return Err(format!("a replica of range {} has no new digest", epoch.range));
                }
                verified_members.insert(epoch.range, epoch.members.clone());
                Ok(())
            });
            // A range after the first unverified one gets its verdict too.
            let result = Vec::from_iter(results).into_iter().collect::<Result<(), _>>();
            if result.is_err() && simulation.get_time_us() >= next_attempt_us {
                next_attempt_us = simulation.get_time_us() + interval_us;
                // Each attempt supersedes the digests of the previous one, which slow jobs may not have finished.
                interval_us *= 2;
                // A node that was declared lost may still run, but cannot reach the configuration log.
                let members = simulation
                    .list_machines(|machine| machine.is_member() && machine.process.is_some());
                if let Some(index) = simulation.random.find_item(&members) {
                    simulation.send_request(index, Request::Configure(ConfigCommand::Verify));
                }
            }
            result
        })
        .map(drop)
    }
}

/// Checks that each of the `held` epochs, or a successor for each of its keys, is among the `recorded` ones.
fn check_recorded(held: &[Epoch], recorded: &[Epoch]) -> Result<(), String> {
    let is_unrecorded = |epoch: &&Epoch| {
        recorded.iter().any(|other| is_same_chain(other, epoch) && other.number < epoch.number)
    };
    held.iter().find(is_unrecorded).map_or(Ok(()), |epoch| {
        Err(format!("epoch {} of range {} is not recorded", epoch.number, epoch.range))
    })
}

/// Returns whether `epoch` is the `recorded` one, or the periodic switch after it.
fn is_recorded_as(epoch: &Epoch, recorded: &Epoch) -> bool {
    epoch == recorded
        || (matches!(epoch.cause, Cause::Compaction | Cause::Verification)
            && (epoch.range, epoch.number) == (recorded.range, recorded.number + 1)
            && epoch.members == recorded.members)
}

/// A request that is repeated until it has a result.
#[derive(Debug)]
struct Call {
    /// The machine to send it to; `None` for any member.
    machine_index: Option<usize>,
    request: Request,
    /// The attempt in flight.
    call_id: Option<u64>,
    result: Option<Response>,
}

impl Call {
    fn new(request: Request, machine_index: Option<usize>) -> Self {
        Self { machine_index, request, call_id: None, result: None }
    }
}

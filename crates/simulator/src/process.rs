//! A running node, driven as the server's runtime drives it: steps of inputs and a flush, beside the sync of its last batch.

use std::collections::VecDeque;

use epochkv_consensus::{BootId, NodeId};
use epochkv_control::Genesis;
use epochkv_node::{
    Batch, Channel, ClusterVersion, ExecutionTask, FrameError, Job, JobResult, Node, OutgoingFrame,
    Outputs, PauseAction, Refusal, Request, Response, SnapshotWorker, Storage, Time,
};

use crate::cpu::InputQueue;
use crate::faults::Trigger;
use crate::machine::{get_machine_index, get_node_id};
use crate::simulation::{Event, Simulation};
use crate::{CpuCosts, Failure, FailureKind};
use epochkv_storage::MemoryFileSystem;

/// The range of the time between an input, or the end of a step, and the next step. Inputs within it share a batch.
const STEP_DELAY_US: std::ops::RangeInclusive<u64> = 20..=400;

/// The longest time for which a process serves only lease reads before its next flush.
const MAX_FLUSH_PAUSE_US: u64 = 4_000;

/// Something that a process handles in its next step.
#[derive(Debug)]
pub(crate) enum Input {
    Frame(Vec<u8>),
    Request(u64, Request),
    Watch(u64, epochkv_node::WatchCommand),
    JobResult(Box<JobResult>),
    Initialize(Box<Genesis>),
    DeclareLost(NodeId),
    /// The ID of an administrator's snapshot, and whether it requests a pause or releases it.
    DrainPause(u64, bool),
    DiskFull(bool),
    PeerExit(NodeId),
    FreeDiskSpace(u64),
    /// The resident memory and its limit, in bytes.
    ResidentMemory(u64, u64),
    BeginHandover,
}

pub(crate) struct Process {
    pub node: Node,
    pub storage: Storage<MemoryFileSystem>,
    pub worker: SnapshotWorker<MemoryFileSystem>,
    pub boot: BootId,
    /// The batch that is being synced.
    pub batch: Option<Batch>,
    /// The running job, and those behind it.
    pub jobs: VecDeque<Job>,
    pub traced_lines: Vec<String>,
    inputs: InputQueue,
    /// The last step served only lease reads.
    has_unflushed_inputs: bool,
    /// It has refused a frame of a later cluster version.
    has_refused_version: bool,
    /// The time of the only [`Event::Step`] that counts.
    step_at_us: Option<u64>,
}

impl Process {
    pub fn new(
        node: Node,
        storage: Storage<MemoryFileSystem>,
        worker: SnapshotWorker<MemoryFileSystem>,
        boot: BootId,
    ) -> Self {
        let (batch, jobs, traced_lines, inputs, step_at_us) = Default::default();
        Self {
            node,
            storage,
            worker,
            boot,
            batch,
            jobs,
            traced_lines,
            inputs,
            has_unflushed_inputs: false,
            has_refused_version: false,
            step_at_us,
        }
    }

    /// Returns whether the node has state that a crash would undo.
    pub fn has_unsynced_state(&self) -> bool {
        self.node.get_log_position() > self.node.get_synced_position() || self.has_unflushed_inputs
    }

    fn handle_input(&mut self, input: Input, now: Time) -> Result<(), String> {
        match input {
            Input::Frame(frame) => match self.node.handle_frame(&frame) {
                Ok(()) | Err(FrameError::Fenced(_)) => {}
                Err(FrameError::Version { .. }) => self.has_refused_version = true,
                Err(error) => return Err(error.to_string()),
            },
            Input::Request(call_id, request) => self.node.handle_request(call_id, request),
            Input::Watch(watch_id, command) => self.node.handle_watch_command(watch_id, command),
            Input::JobResult(result) => self.node.handle_job_result(*result),
            // It stands for the past of an upgraded cluster, whose clocks may have been ahead.
            Input::Initialize(genesis) if genesis.cluster_version == ClusterVersion::V1 => {
                self.node.set_time(Time { wall_ms: genesis.created_at_ms, ..now });
                self.node.initialize(&genesis)?;
                self.node.set_time(now);
            }
            Input::Initialize(genesis) => self.node.initialize(&genesis)?,
            Input::DeclareLost(node) => self.node.declare_lost(node),
            Input::DrainPause(id, is_paused) => {
                let action = if is_paused { PauseAction::Request } else { PauseAction::Release };
                self.node.set_drain_pause(id, action, true);
            }
            Input::PeerExit(peer) => self.node.handle_peer_exit(peer),
            Input::DiskFull(is_full) => self.node.set_disk_full(is_full),
            Input::ResidentMemory(bytes, limit_bytes) => {
                self.node.record_resident_memory(bytes, limit_bytes)
            }
            Input::FreeDiskSpace(free_bytes) => self.node.record_free_disk_space(free_bytes),
            Input::BeginHandover => self.node.begin_handover(),
        }
        Ok(())
    }
}

impl Simulation {
    /// Queues `input` for the process at `index`. Without a process it is lost.
    pub fn push_input(&mut self, index: usize, input: Input) {
        let Some(process) = &mut self.machines[index].process else { return };
        let intake = process.node.get_intake();
        let had_work = process.inputs.has_work(intake);
        if let Err(call_id) = process.inputs.push_input(input, intake) {
            self.queue.schedule_event(0, Event::Saturated(index, process.boot, call_id));
        } else if !had_work {
            self.schedule_step(index, 0);
        }
    }

    /// Refuses a request for which the queue had no room, unless the end of the process has answered it.
    pub fn refuse_request(
        &mut self,
        index: usize,
        boot: BootId,
        call_id: u64,
    ) -> Result<(), Failure> {
        if self.machines[index].get_boot() != Some(boot) {
            return Ok(());
        }
        self.handle_response(index, call_id, Response::Refused(Refusal::Saturated))
    }

    /// Makes the process step after `delay_us` or a little later, unless it steps earlier anyway.
    fn schedule_step(&mut self, index: usize, delay_us: u64) {
        let now_us = self.get_time_us();
        let machine = &mut self.machines[index];
        let Some(process) =
            machine.process.as_mut().filter(|process| !process.node.must_wait_for_sync())
        else {
            return;
        };
        let step_at_us =
            machine.paused_until_us.max(process.inputs.get_busy_until_us()).max(now_us + delay_us)
                + self.random.draw_uniform(STEP_DELAY_US);
        if process.step_at_us.is_none_or(|previous_us| step_at_us < previous_us) {
            process.step_at_us = Some(step_at_us);
            self.queue.schedule_event(step_at_us - now_us, Event::Step(index));
        }
    }

    pub fn run_step(&mut self, index: usize) -> Result<(), Failure> {
        let now_us = self.get_time_us();
        let machine = &mut self.machines[index];
        let Some(process) = &mut machine.process else { return Ok(()) };
        if process.step_at_us.take_if(|step_at_us| *step_at_us == now_us).is_none() {
            return Ok(());
        }
        if now_us < machine.paused_until_us || process.node.must_wait_for_sync() {
            self.schedule_step(index, 0);
            return Ok(());
        }
        let costs =
            if self.faults.is_running { self.scenario.cpu_costs } else { CpuCosts::default() };
        process.inputs.start_step(
            process.node.get_intake(),
            costs,
            machine.slow_cpu_until_us,
            now_us,
        );
        let Some((inputs, cost_us)) = process.inputs.finish_step(now_us) else {
            let end_us = process.inputs.get_busy_until_us();
            process.step_at_us = Some(end_us);
            self.queue.schedule_event(end_us - now_us, Event::Step(index));
            return Ok(());
        };
        let time = machine.clock.read_time(now_us);
        process.node.set_time(time);
        let bound = (machine.config.settings.max_clock_error_us)
            .map(|error_us| machine.time_service.read_bound(error_us, now_us, &mut self.random));
        bound.into_iter().for_each(|bound| process.node.set_clock_bound(bound));
        process.node.add_processor_time(cost_us);
        if let Err(error) =
            inputs.into_iter().try_for_each(|input| process.handle_input(input, time))
        {
            return Err(self.create_failure(
                FailureKind::NodeError,
                format!("node {}: {error}", get_node_id(index)),
            ));
        }
        bound.into_iter().for_each(|bound| process.node.set_clock_bound(bound));
        if process.has_refused_version {
            process.has_unflushed_inputs = true;
            return self.handle_version_refusal(index);
        }
        let early_probability = if process.node.serves_lease_reads() { 0.6 } else { 0.2 };
        process.has_unflushed_inputs = self.random.draw_bool(early_probability);
        if process.has_unflushed_inputs {
            let outputs = process.node.flush_early();
            let max_pause_us = if self.random.draw_bool(0.5) { MAX_FLUSH_PAUSE_US } else { 0 };
            let pause_us = self.random.draw_uniform(0..=max_pause_us);
            self.schedule_step(index, pause_us);
            return self.handle_outputs(index, outputs);
        }
        let batch = self.random.draw_bool(0.5).then(|| process.node.start_sync()).flatten();
        let mut outputs = process.node.flush();
        outputs.batch = outputs.batch.or(batch);
        process.node.record_cycle(process.inputs.take_cycle(time.monotonic_us));
        let event_count = process.node.get_queue_event_count();
        process.node.add_processor_time(process.inputs.charge_queue_events(
            event_count,
            costs,
            now_us,
        ));
        self.trace_changes(index);
        self.schedule_next_step(index);
        self.handle_outputs(index, outputs)
    }

    fn handle_outputs(&mut self, index: usize, outputs: Outputs) -> Result<(), Failure> {
        self.check_counted_votes(index)?;
        self.handle_watch_results(index)?;
        let Outputs { frames, responses, jobs, tasks, addresses, batch } = outputs;
        // The node runs the others itself, as it does when a thread is late.
        tasks.iter().step_by(2).for_each(ExecutionTask::run);
        let triggers = [
            (Trigger::WriteResult, has_write_result(&responses)),
            (Trigger::Transfer, frames.iter().any(|frame| frame.channel == Channel::Bulk)),
            (Trigger::Job, !jobs.is_empty()),
            (Trigger::SwitchStep, batch.is_some()),
        ];
        for (node, _) in addresses {
            self.machines[index].knows_address[get_machine_index(node)] = true;
        }
        let process = self.get_process(index);
        let (boot, starts_job) = (process.boot, process.jobs.is_empty() && !jobs.is_empty());
        process.jobs.extend(jobs);
        if starts_job {
            self.schedule_job(index, boot);
        }
        if let Some(batch) = batch {
            self.update_fingerprint(batch.get_records());
            self.get_process(index).batch = Some(batch);
            let wait_us = self.machines[index].disk.get_wait_us(self.get_time_us());
            let sync_us = wait_us + self.random.draw_log_uniform(50..=self.scenario.max_sync_us);
            self.queue.schedule_event(sync_us, Event::Synced(index, boot));
        }
        self.send_outputs(index, frames, responses)?;
        triggers
            .into_iter()
            .filter(|&(_, has_occurred)| has_occurred)
            .try_for_each(|(trigger, _)| self.fire_trigger(index, trigger))
    }

    pub fn finish_sync(&mut self, index: usize, boot: BootId) -> Result<(), Failure> {
        if !self.admit_event(index, boot, Event::Synced(index, boot)) {
            return Ok(());
        }
        let process = self.machines[index].process.as_mut().expect("the process is running");
        let batch = process.batch.take().expect("a sync has a batch");
        match self.votes.persist_batch(get_node_id(index), process, batch) {
            Ok(batch) => process.node.finish_sync(batch),
            Err(error) => return self.handle_disk_error(index, &error),
        }
        // A busy runtime sends its frames as soon as the sync has ended, without a poll.
        let outputs =
            self.random.draw_bool(0.5).then(|| self.get_process(index).node.take_frames());
        self.schedule_step(index, 0);
        outputs.map_or(Ok(()), |outputs| self.handle_outputs(index, outputs))?;
        self.fire_trigger(index, Trigger::SwitchStep)
    }

    pub fn finish_job(&mut self, index: usize, boot: BootId) -> Result<(), Failure> {
        if !self.admit_event(index, boot, Event::JobFinished(index, boot)) {
            return Ok(());
        }
        let process = self.get_process(index);
        let job = process.jobs.pop_front().expect("a job is running");
        let result = process.worker.run(job, drop);
        if !process.jobs.is_empty() {
            self.schedule_job(index, boot);
        }
        self.push_input(index, Input::JobResult(Box::new(result)));
        Ok(())
    }

    /// Sends frames to their receivers and responses to their clients.
    pub fn send_outputs(
        &mut self,
        sender: usize,
        mut frames: Vec<OutgoingFrame>,
        responses: Vec<(u64, Response)>,
    ) -> Result<(), Failure> {
        let sent_us = self.get_time_us();
        self.record_dials(sender, &frames);
        self.tear_flush(sender, &mut frames);
        for OutgoingFrame { node, channel, header: mut frame, body, .. } in frames {
            let receiver = get_machine_index(node);
            assert_ne!(sender, receiver, "node {node} sent a frame to itself");
            if !self.machines[sender].knows_address[receiver] {
                continue;
            }
            frame.extend_from_slice(&body);
            self.update_fingerprint(&frame);
            if let Some(delay_us) = self.network.draw_delay_us(
                sender,
                receiver,
                (channel, frame.len()),
                sent_us,
                &mut self.random,
            ) {
                self.queue
                    .schedule_event(delay_us, Event::Frame { sender, receiver, sent_us, frame });
            }
        }
        responses
            .into_iter()
            .try_for_each(|(call_id, response)| self.handle_response(sender, call_id, response))
    }

    pub fn get_process(&mut self, index: usize) -> &mut Process {
        self.machines[index].process.as_mut().expect("the process is running")
    }

    /// Returns whether `boot` runs now. If it is paused, `event` is scheduled again for the end of the pause.
    fn admit_event(&mut self, index: usize, boot: BootId, event: Event) -> bool {
        let is_running = self.machines[index].get_boot() == Some(boot);
        let pause_us = self.machines[index].paused_until_us.saturating_sub(self.get_time_us());
        if is_running && pause_us > 0 {
            self.queue.schedule_event(pause_us, event);
        }
        is_running && pause_us == 0
    }

    fn schedule_job(&mut self, index: usize, boot: BootId) {
        let wait_us = self.machines[index].disk.get_wait_us(self.get_time_us());
        let duration_us = wait_us + self.random.draw_log_uniform(500..=self.scenario.max_job_us);
        self.queue.schedule_event(duration_us, Event::JobFinished(index, boot));
    }

    fn schedule_next_step(&mut self, index: usize) {
        let now_us = self.get_time_us();
        let process = self.get_process(index);
        let deadline_us = if process.inputs.has_work(process.node.get_intake()) {
            0
        } else {
            process.node.get_next_deadline_us()
        };
        let delay_us = self.machines[index].clock.get_delay_us(now_us, deadline_us);
        self.schedule_step(index, delay_us);
    }
}

fn has_write_result(responses: &[(u64, Response)]) -> bool {
    responses.iter().any(|(_, response)| {
        matches!(response, Response::Transaction(_) | Response::Hold(_))
            || !response.get_write_results().is_empty()
    })
}

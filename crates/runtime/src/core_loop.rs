//! The only owner of the node. Its driver repeats three things: the pause, the wait for input, and a step.
//!
//! A step is a cycle or, between two cycles, a pass, which takes input and answers but starts no sync. A busy node's cycle
//! reads all input, starts the sync, and executes and answers while that runs. A pass at the end of the sync sends each
//! peer one frame with the votes and the latest proposals. A node that is not busy sends at once, and again after the sync.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use epochkv_consensus::LogPosition;
use epochkv_kv::{Operation, prefetch_value};
use epochkv_node::{FrameError, Job, Node, Outputs, Request, SyncedBatch};
use epochkv_platform::clock::{get_monotonic_us, get_time, take_thread_cpu_us};
use epochkv_platform::{TimeService, machine};

use super::disk_monitor::DiskMonitor;
use super::executors::Executors;
use super::handle::{Inputs, NodeHandle};
use super::log_writer::LogWriter;
use super::memory_monitor::MemoryMonitor;
use super::memory_prefaulter::MemoryPrefaulter;
use super::memory_purger::MemoryPurger;
use super::peer_sockets::{Command, Inbox, PeerSockets};
use super::responses::PendingRequests;
use super::schedule::Schedule;
use super::stall_expiry::{EXPIRY_INTERVAL, StallExpiry};
use super::thread_policy::{ThreadPlan, ThreadPolicy};
use crate::{CORE_TIMEOUT, ServerError};

/// The count of requests between the one that the node handles and the one that is prefetched.
const PREFETCH_DISTANCE: usize = 4;

/// What the loop holds between taking an input and answering it.
#[derive(Default)]
pub struct Cycle {
    inputs: Inputs,
    pending: PendingRequests,
    stall_expiry: StallExpiry,
    /// What the node is told after the flush.
    measurements: epochkv_node::Cycle,
    /// The results of calls, each with the log position whose sync it waits for.
    call_replies: VecDeque<(LogPosition, Box<dyn FnOnce() + Send>)>,
}

/// The parts that the loop owns.
pub struct CoreLoop {
    pub node: Node,
    pub cluster_record: super::cluster_record::ClusterRecord,
    pub log_writer: LogWriter,
    pub sync_delay: epochkv_storage::SyncDelay,
    pub sockets: PeerSockets,
    pub executors: Executors,
    pub thread_policy: ThreadPolicy,
    pub handle: NodeHandle,
    /// Unbounded, because the node limits its unfinished jobs.
    pub jobs: Sender<Job>,
    pub schedule: Schedule,
    pub cycle: Cycle,
    pub request_timeout: Duration,
    pub disk_monitor: DiskMonitor,
    pub memory_monitor: MemoryMonitor,
    pub memory_prefaulter: MemoryPrefaulter,
    pub memory_purger: MemoryPurger,
    pub time_service: Option<TimeService>,
}

impl CoreLoop {
    /// Returns whether the loop must leave the frontends' thread, which it would otherwise block.
    pub fn needs_own_thread(&self) -> bool {
        self.thread_policy.is_busy(get_monotonic_us()) || self.node.must_wait_for_sync()
    }

    /// Drives the loop on the calling thread until it no longer needs one of its own.
    pub fn run_while_busy(&mut self) -> Result<(), ServerError> {
        self.thread_policy.set_busy(get_monotonic_us());
        while self.needs_own_thread() {
            self.wait_for_log();
            self.run_pause();
            let (deadline_us, intake) = (self.get_deadline_us(), self.node.get_intake());
            self.sockets.wait_for_input(deadline_us, intake).map_err(convert_poll_error)?;
            self.run_step()?;
        }
        self.apply_thread_plan(ThreadPlan::default(), get_monotonic_us())
    }

    /// Waits for the running sync if the node may get no input before its end.
    fn wait_for_log(&mut self) {
        if self.node.must_wait_for_sync() {
            let start_us = get_monotonic_us();
            let batch = loop {
                let expiry_at = Instant::now() + EXPIRY_INTERVAL;
                if let Some(batch) = self.log_writer.wait_for_sync(EXPIRY_INTERVAL) {
                    break batch;
                }
                // The wait ends early if the log thread has failed. That thread reports it, and the process exits.
                std::thread::sleep(expiry_at.saturating_duration_since(Instant::now()));
                self.cycle.stall_expiry.record_stall(Instant::now());
                self.expire_requests();
                if Duration::from_micros(get_monotonic_us() - start_us) >= CORE_TIMEOUT {
                    self.handle.report_stall();
                }
            };
            self.finish_sync(batch);
            let outputs = self.node.flush_early();
            self.release_outputs(outputs);
            self.cycle.measurements.sync_wait_us = get_monotonic_us() - start_us;
        }
    }

    /// Answers the requests that have waited for a sync, and would pass their timeout in the next interval.
    fn expire_requests(&mut self) {
        let (expiry, now) = (&mut self.cycle.stall_expiry, Instant::now());
        if let Some(cutoff) = expiry.take_cutoff(now, self.request_timeout) {
            self.handle.expire_requests(cutoff);
            self.cycle.pending.expire_requests(cutoff, self.handle.get_request_metrics());
        }
    }

    /// Sleeps until the next step may start. Unlike the poll, this wait is not ended by frames and requests.
    pub fn run_pause(&mut self) {
        let serves_lease_reads = self.node.serves_lease_reads();
        // A pause between passes would only delay a client that waits for each answer.
        if serves_lease_reads && self.cycle.pending.get_count() <= 1 {
            return self.finish_executions();
        }
        let end_us = self.schedule.get_next_step_us(serves_lease_reads);
        let compute_timeout =
            |end_us: u64| Duration::from_micros(end_us.saturating_sub(get_monotonic_us()));
        if let Some(due_at_us) = self.find_frame_deadline_us() {
            let timeout = compute_timeout(due_at_us.min(end_us));
            if let Some(batch) = self.log_writer.wait_for_sync(timeout) {
                self.finish_sync(batch);
            }
        } else if !self.schedule.is_cycle_due(get_monotonic_us()) {
            self.finish_executions();
            std::thread::sleep(compute_timeout(end_us));
        }
    }

    /// Returns when the held frames are due, if there are any.
    fn find_frame_deadline_us(&self) -> Option<u64> {
        let deadline_us = self.schedule.get_frame_deadline_us()?;
        Some(if self.log_writer.is_syncing() { deadline_us } else { 0 })
    }

    /// Returns the time of the next step if no input arrives.
    fn get_deadline_us(&self) -> u64 {
        match self.find_frame_deadline_us() {
            Some(deadline_us) => deadline_us.min(self.schedule.get_next_step_us(false)),
            None => self.schedule.get_deadline_us(self.node.get_next_deadline_us()),
        }
    }

    /// Serves the peer sockets without blocking. Returns `None` if a step is due. Otherwise it returns the step's
    /// deadline, and that or any input makes the sockets' poll readable.
    pub fn poll_input(&mut self) -> Result<Option<u64>, ServerError> {
        let deadline_us = self.get_deadline_us();
        let has_input = self.sockets.poll_input(deadline_us, self.node.get_intake());
        Ok((!has_input.map_err(convert_poll_error)?).then_some(deadline_us))
    }

    /// Runs a cycle if one is due, and otherwise a pass.
    pub fn run_step(&mut self) -> Result<(), ServerError> {
        let start_us = get_monotonic_us();
        self.node.set_max_sync_age(self.sync_delay.get_last_sync_age());
        if self.schedule.is_cycle_due(start_us) {
            self.send_held_frames();
            return self.run_cycle(start_us);
        }
        let has_backlog = self.handle_inputs()?;
        let outputs = self.node.flush_early();
        self.release_outputs(outputs);
        if self.find_frame_deadline_us().is_some_and(|deadline_us| deadline_us <= start_us) {
            self.send_held_frames();
        }
        let end_us = get_monotonic_us();
        self.cycle.measurements.processing_us += end_us - start_us;
        self.schedule.record_pass(start_us, end_us, has_backlog);
        Ok(())
    }

    fn run_cycle(&mut self, start_us: u64) -> Result<(), ServerError> {
        let plan = self.thread_policy.plan_cycle(start_us, machine::get_cpu_time_us);
        self.apply_thread_plan(plan, start_us)?;
        self.schedule.set_round_trip(self.node.find_max_round_trip_us());
        self.expire_requests();
        let has_backlog = self.handle_inputs()?;
        self.node.add_processor_time(take_thread_cpu_us());
        let was_syncing = self.log_writer.is_syncing();
        let mean_sync_us = self.log_writer.get_mean_sync_us();
        let outputs = if self.schedule.hold_frames(start_us, get_monotonic_us(), mean_sync_us) {
            if let Some(batch) = self.node.start_sync() {
                self.log_writer.start_sync(batch);
            }
            self.node.advance()
        } else {
            self.node.flush()
        };
        self.handle.set_request_id_offset(self.node.get_request_id_offset_ms());
        self.handle.set_deadline_time(self.node.find_deadline_time());
        self.handle.set_cluster_version(self.node.get_cluster_version());
        self.handle.set_isolated(self.node.is_isolated());
        self.check_identity(&outputs)?;
        self.release_outputs(outputs);
        let starts_sync = self.log_writer.is_syncing() && !was_syncing;
        if !starts_sync || self.node.must_wait_for_sync() {
            self.send_held_frames();
        }
        let end_us = get_monotonic_us();
        if self.log_writer.is_syncing() {
            self.thread_policy.record_sync(end_us);
        }
        let mut measurements = std::mem::take(&mut self.cycle.measurements);
        measurements.ended_at_us = end_us;
        measurements.processing_us += end_us - start_us;
        // Lease reads and local reads wait for the passes and the frames, and the grants have a margin for the base interval.
        let processing_us =
            if self.node.has_clock_reads() { 0 } else { measurements.processing_us };
        self.schedule.record_processing_time(processing_us);
        self.node.record_cycle(measurements);
        let min_interval_us = self.node.get_intake().min_cycle_interval_us;
        if !self.log_writer.is_syncing() && self.cycle.pending.get_count() <= 1 {
            self.schedule.record_sequential_read(start_us);
        }
        self.schedule.record_cycle(start_us..end_us, starts_sync, min_interval_us, has_backlog);
        Ok(())
    }

    fn apply_thread_plan(&mut self, plan: ThreadPlan, now_us: u64) -> Result<(), ServerError> {
        self.sockets.select_thread(plan.has_transport_thread).map_err(convert_poll_error)?;
        self.executors.limit_threads(plan.parallelism.max_task_count);
        self.node.set_parallelism(plan.parallelism);
        let prefaults = plan.has_prefaulter && !self.memory_purger.has_recent_purge(now_us);
        self.memory_prefaulter.record_cycle(prefaults, now_us);
        Ok(())
    }

    /// Sends the frames that the last cycle has held, if any.
    fn send_held_frames(&mut self) {
        if self.schedule.release_frames() && !self.node.must_wait_for_sync() {
            let outputs = self.node.take_frames();
            self.release_outputs(outputs);
        }
    }

    /// Answers the requests of the running tasks, which otherwise wait for the next cycle.
    fn finish_executions(&mut self) {
        let responses = self.node.finish_executions();
        self.cycle.pending.complete_requests(responses, self.handle.get_request_metrics());
    }

    /// Gives the node its input. Returns whether it would take more of the queue.
    fn handle_inputs(&mut self) -> Result<bool, ServerError> {
        let Cycle { inputs, measurements, .. } = &mut self.cycle;
        measurements.queue_length = self.handle.take_inputs(inputs, self.node.get_intake());
        measurements.taken_count += inputs.requests.len();
        if let Some(batch) = self.log_writer.wait_for_sync(Duration::ZERO) {
            self.finish_sync(batch);
        }
        let now_us = get_monotonic_us();
        self.disk_monitor.check_space(now_us, &mut self.node);
        self.memory_monitor.check_memory(now_us, &mut self.node);
        let sizes = self.cycle.inputs.requests.iter().map(|(request, _)| request.get_size());
        self.memory_purger.record_cycle(sizes, self.node.get_large_record_bytes(), now_us);
        // A lease read is safe only if the clock is read after the request has arrived.
        self.deliver_frames()?;
        let Cycle { inputs, pending, call_replies, measurements, .. } = &mut self.cycle;
        let mut requests = inputs.requests.drain(..);
        while let Some((request, caller)) = requests.next() {
            if let Some((later_request, _)) = requests.as_slice().get(PREFETCH_DISTANCE) {
                prefetch_request(later_request);
            }
            self.node.handle_client_request(
                caller.sink.get_client_id(),
                caller.sink.is_ordered(),
                pending.register(caller, request.has_effect()),
                request,
            );
        }
        for result in inputs.job_results.drain(..) {
            self.node.handle_job_result(result);
        }
        self.handle.get_watch_queue().submit_commands(&mut self.node);
        for call in inputs.calls.drain(..) {
            let send_reply = call(&mut self.node);
            call_replies.push_back((self.node.request_sync(), send_reply));
        }
        let has_queued_requests = measurements.queue_length > 0;
        drop(requests);
        self.read_clocks();
        Ok(has_queued_requests && self.node.get_intake().request_count > 0)
    }

    fn read_clocks(&mut self) {
        self.node.set_time(get_time());
        if let Some(service) = &mut self.time_service {
            self.node.set_clock_bound(service.read_bound());
        }
    }

    /// Gives the node the time, and the frames that are due. After an error the process must exit without another flush.
    fn deliver_frames(&mut self) -> Result<(), ServerError> {
        // The clock is read after the frames have arrived. An earlier reading would shorten the grants that they renew.
        let Inbox { frames, duplicates, exited_nodes, .. } = self.sockets.take_inbox();
        self.read_clocks();
        if let Some(duplicates) = duplicates {
            self.node.set_duplicate_processes(duplicates);
        }
        for (source, frame) in frames {
            if let Err(error) = self.node.handle_frame(&frame) {
                tracing::warn!(peer = source.0.0, %error, "rejected a frame");
                self.sockets.run_command(Command::Close(source));
                if matches!(error, FrameError::ResumedImage { .. }) {
                    return Err(ServerError::Frame(error));
                }
            }
        }
        exited_nodes.into_iter().for_each(|node| self.node.handle_peer_exit(node));
        Ok(())
    }

    /// Records the node's cluster, and compares its region with a node list that `outputs` show to be new.
    fn check_identity(&mut self, outputs: &Outputs) -> Result<(), ServerError> {
        if !outputs.addresses.is_empty()
            && let Some((expected, actual)) = self.node.find_changed_region()
        {
            return Err(ServerError::ChangedRegion { expected, actual });
        }
        (self.cluster_record.update_file(self.node.get_cluster_id()))
            .map_err(|cause| ServerError::System { action: "record the cluster ID", cause })
    }

    fn finish_sync(&mut self, batch: SyncedBatch) {
        self.node.finish_sync(batch);
        if self.node.has_sequential_writes() {
            self.schedule.restore_credit();
        }
    }

    fn release_outputs(&mut self, outputs: Outputs) {
        let Outputs { frames, responses, jobs, tasks, addresses, batch } = outputs;
        if let Some(batch) = batch {
            self.log_writer.start_sync(batch);
        }
        for (node, address) in addresses {
            self.sockets.run_command(Command::SetAddress(node, address));
        }
        if !frames.is_empty() {
            self.sockets.run_command(Command::Send(frames));
        }
        self.executors.start_tasks(tasks);
        self.cycle.pending.complete_requests(responses, self.handle.get_request_metrics());
        self.handle.get_watch_queue().send_results(&mut self.node);
        let synced_position = self.node.get_synced_position();
        while let Some((_, send_reply)) =
            self.cycle.call_replies.pop_front_if(|(position, _)| *position <= synced_position)
        {
            send_reply();
        }
        // The snapshot thread reports its own failure.
        jobs.into_iter().for_each(|job| drop(self.jobs.send(job)));
    }
}

pub fn convert_poll_error(cause: io::Error) -> ServerError {
    ServerError::System { action: "wait for events", cause }
}

/// Starts to load the bytes of `request`, which are in the cache of a frontend's core.
fn prefetch_request(request: &Request) {
    match request {
        Request::Get(key) | Request::QuorumGet(key) => prefetch_value(&key[..]),
        Request::Write(command) => {
            prefetch_value(&command.key[..]);
            prefetch_value(&command.request_id[..]);
            if let Operation::Put { value, .. } = &command.operation {
                prefetch_value(&value[..]);
            }
        }
        _ => {}
    }
}

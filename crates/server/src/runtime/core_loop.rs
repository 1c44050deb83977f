//! The core thread: the only owner of the node.
//!
//! A cycle reads all input, advances the node, gives its new log records to the log thread, and sends its outputs. What
//! waits for those records leaves in the first cycle after their sync.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::Sender;
use std::time::Duration;

use epochkv_consensus::LogPosition;
use epochkv_kv::{Operation, prefetch_value};
use epochkv_node::{FrameError, Job, Node, Outputs, Request, SyncedBatch};

use super::clock::{get_monotonic_us, get_thread_cpu_us, get_time};
use super::disk_monitor::DiskMonitor;
use super::executors::Executors;
use super::handle::{Inputs, NodeHandle};
use super::log_writer::LogWriter;
use super::memory_prefaulter::MemoryPrefaulter;
use super::memory_purger::MemoryPurger;
use super::pacer::Pacer;
use super::peer_sockets::{Command, Inbox, PeerSockets};
use super::responses::PendingRequests;
use super::thread_policy::ThreadPolicy;
use crate::ServerError;

/// The count of requests between the one that the node handles and the one that is prefetched.
const PREFETCH_DISTANCE: usize = 4;

/// What the core thread holds between taking an input and answering it.
#[derive(Default)]
struct Cycle {
    inputs: Inputs,
    pending: PendingRequests,
    /// What the node is told after the flush.
    measurements: epochkv_node::Cycle,
    /// The results of calls, each with the log position whose sync it waits for.
    call_replies: VecDeque<(LogPosition, Box<dyn FnOnce()>)>,
}

/// The parts that the core thread owns.
pub struct CoreLoop {
    pub node: Node,
    pub log_writer: LogWriter,
    pub sockets: PeerSockets,
    pub executors: Executors,
    pub thread_policy: ThreadPolicy,
    pub handle: NodeHandle,
    /// Unbounded, because the node limits its unfinished jobs.
    pub jobs: Sender<Job>,
    pub pacer: Pacer,
    pub disk_monitor: DiskMonitor,
    pub memory_prefaulter: MemoryPrefaulter,
    pub memory_purger: MemoryPurger,
    /// A frame has shown that the process must exit before its next flush.
    pub fatal_frame_error: Option<FrameError>,
}

impl CoreLoop {
    /// Runs cycles until the log thread or the poll fails.
    pub fn run_cycles(mut self) -> Result<(), ServerError> {
        let convert_error = |cause| ServerError::System { action: "wait for events", cause };
        let mut cycle = Cycle::default();
        let mut thread_cpu_us = get_thread_cpu_us();
        loop {
            let start_us = get_monotonic_us();
            let plan = self.thread_policy.plan_cycle(start_us, get_thread_cpu_us);
            self.sockets.select_thread(plan.has_transport_thread).map_err(convert_error)?;
            self.executors.limit_threads(plan.parallelism.max_task_count);
            self.node.set_parallelism(plan.parallelism);
            let prefaults = plan.has_prefaulter && !self.memory_purger.has_recent_purge(start_us);
            self.memory_prefaulter.record_cycle(prefaults, start_us);
            let has_backlog = self.handle_inputs(&mut cycle);
            if let Some(error) = self.fatal_frame_error.take() {
                return Err(ServerError::Frame(error));
            }
            let previous_us = std::mem::replace(&mut thread_cpu_us, get_thread_cpu_us());
            self.node.add_processor_time(thread_cpu_us - previous_us);
            let outputs = self.node.flush();
            let starts_sync = outputs.batch.is_some();
            self.release_outputs(outputs, &mut cycle);
            let end_us = get_monotonic_us();
            self.node.record_cycle(epochkv_node::Cycle {
                ended_at_us: end_us,
                processing_us: end_us - start_us,
                ..std::mem::take(&mut cycle.measurements)
            });
            if self.node.must_wait_for_sync() {
                let Some(batch) = self.log_writer.wait_for_sync() else { return Ok(()) };
                self.finish_sync(batch);
                self.answer_early(&mut cycle);
            }
            cycle.measurements.sync_wait_us = get_monotonic_us() - end_us;
            let next_start_us = start_us + self.node.get_intake().min_cycle_interval_us;
            let pause_us = self
                .pacer
                .record_cycle(start_us, end_us, starts_sync)
                .max(next_start_us.saturating_sub(end_us));
            let has_input = pause_us > 0
                && !has_backlog
                && self.run_pause(end_us + pause_us, &mut cycle).map_err(convert_error)?;
            let deadline_us = if has_input { 0 } else { self.node.get_next_deadline_us() };
            self.wait_for_work(deadline_us).map_err(convert_error)?;
        }
    }

    /// Passes the time until `end_us`. Returns whether the node has got input meanwhile.
    fn run_pause(&mut self, end_us: u64, cycle: &mut Cycle) -> io::Result<bool> {
        self.finish_executions(cycle);
        if self.node.serves_lease_reads() {
            return self.serve_lease_reads(end_us, cycle);
        }
        // Unlike the poll, this wait is not ended by frames and requests.
        std::thread::sleep(Duration::from_micros(end_us.saturating_sub(get_monotonic_us())));
        Ok(false)
    }

    /// Handles input until `end_us` without a sync, so that a lease read waits for no pause, here or at its second
    /// clock. Returns whether there was any.
    fn serve_lease_reads(&mut self, end_us: u64, cycle: &mut Cycle) -> io::Result<bool> {
        let mut has_input = false;
        loop {
            self.wait_for_work(end_us)?;
            if get_monotonic_us() >= end_us {
                return Ok(has_input);
            }
            has_input = true;
            if self.handle_inputs(cycle) {
                return Ok(true);
            }
            self.answer_early(cycle);
        }
    }

    /// Releases the answers that need no sync.
    fn answer_early(&mut self, cycle: &mut Cycle) {
        let outputs = self.node.flush_early();
        self.release_outputs(outputs, cycle);
        self.finish_executions(cycle);
    }

    /// Answers the requests of the running tasks, which otherwise wait for the next cycle.
    fn finish_executions(&mut self, cycle: &mut Cycle) {
        let responses = self.node.finish_executions();
        cycle.pending.complete_requests(responses, self.handle.get_request_metrics());
    }

    fn wait_for_work(&mut self, deadline_us: u64) -> io::Result<()> {
        self.sockets.wait_for_input(deadline_us, self.node.get_intake())
    }

    /// Gives the node its input. Returns whether it would take more of the queue.
    fn handle_inputs(&mut self, cycle: &mut Cycle) -> bool {
        let Cycle { inputs, pending, call_replies, measurements } = cycle;
        measurements.queue_length = self.handle.take_inputs(inputs, self.node.get_intake());
        measurements.taken_count += inputs.requests.len();
        if let Some(batch) = self.log_writer.take_synced() {
            self.finish_sync(batch);
        }
        let now_us = get_monotonic_us();
        if let Some(is_full) = self.disk_monitor.check_space(now_us) {
            self.node.set_disk_full(is_full);
        }
        let sizes = inputs.requests.iter().map(|(request, _)| request.get_size());
        self.memory_purger.record_cycle(sizes, self.node.get_large_record_bytes(), now_us);
        // A lease read is safe only if the clock is read after the request has arrived.
        self.deliver_frames();
        let mut requests = inputs.requests.drain(..);
        while let Some((request, caller)) = requests.next() {
            if let Some((later_request, _)) = requests.as_slice().get(PREFETCH_DISTANCE) {
                prefetch_request(later_request);
            }
            self.node.handle_client_request(
                caller.sink.get_client_id(),
                pending.register(caller),
                request,
            );
        }
        for result in inputs.job_results.drain(..) {
            self.node.handle_job_result(result);
        }
        for call in inputs.calls.drain(..) {
            let send_reply = call(&mut self.node);
            call_replies.push_back((self.node.request_sync(), send_reply));
        }
        self.node.set_time(get_time());
        measurements.queue_length > 0 && self.node.get_intake().request_count > 0
    }

    /// Gives the node the time, and the frames that are due.
    fn deliver_frames(&mut self) {
        // The clock is read after the frames have arrived. An earlier reading would shorten the grants that they renew.
        let Inbox { frames, duplicates, .. } = self.sockets.take_inbox();
        self.node.set_time(get_time());
        if let Some(duplicates) = duplicates {
            self.node.set_duplicate_processes(duplicates);
        }
        for (source, frame) in frames {
            if let Err(error) = self.node.handle_frame(&frame) {
                tracing::warn!(peer = source.0.0, %error, "rejected a frame");
                self.sockets.run_command(Command::Close(source));
                if matches!(error, FrameError::ResumedImage { .. }) {
                    self.fatal_frame_error = Some(error);
                    return;
                }
            }
        }
    }

    fn finish_sync(&mut self, batch: SyncedBatch) {
        self.node.finish_sync(batch);
        if self.node.has_sequential_writes() {
            self.pacer.restore_credit();
        }
    }

    fn release_outputs(&mut self, outputs: Outputs, cycle: &mut Cycle) {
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
        cycle.pending.complete_requests(responses, self.handle.get_request_metrics());
        let synced_position = self.node.get_synced_position();
        while let Some((_, send_reply)) =
            cycle.call_replies.pop_front_if(|(position, _)| *position <= synced_position)
        {
            send_reply();
        }
        // The snapshot thread reports its own failure.
        jobs.into_iter().for_each(|job| drop(self.jobs.send(job)));
    }
}

/// Starts to load the bytes of `request`, which are in the cache of a frontend's core.
fn prefetch_request(request: &Request) {
    match request {
        Request::Get(key) => prefetch_value(&key[..]),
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

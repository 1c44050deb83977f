//! The node, which only sequences its parts. This file has the order of the work in one flush.
//!
//! | File | Input |
//! |---|---|
//! | `inbound` | Requests, frames and the results of jobs |
//! | `tick` | The timer |
//! | `streams` | The proposals of streams, and the work that their votes make due |
//! | `epochs` | Consensus messages and closings |
//! | `epoch_checks` | The configuration log's answers to sealers |
//! | `admin` | Operators and the runtime |
//! | `identity` | The runtime's checks of the cluster and the region |
//! | `watches` | The commands of watches |
//! | `vote_audit` | The simulator's check of the votes |

mod admin;
mod epoch_checks;
mod epochs;
mod identity;
mod inbound;
mod streams;
mod tick;
mod vote_audit;
mod watches;

use epochkv_consensus::{BootId, LogPosition, NodeId, RangeId};
use epochkv_storage::FileSystem;

use self::epoch_checks::EpochQueries;
use self::tick::TICK_US;
use crate::background_budget::BackgroundBudget;
use crate::cluster_choice::ClusterChoice;
use crate::configuration::ConfigurationClient;
use crate::context::NodeContext;
use crate::detection::{FailureDetector, FlushState};
use crate::durability::{
    Checkpointer, DigestJobs, PositionFiles, RecoveredNode, RecoveryStep, SetAsideFiles,
    recover_node,
};
use crate::execution::{Executor, Parallelism};
use crate::expiry::Expiry;
use crate::proposal_streams::DueWork;
use crate::range::{AdjacentEpochs, RangeTable};
use crate::requests::RequestRouter;
use crate::transactions::{NodeParts, Transactions};
use crate::transfer::{CatchUps, Donor};
use crate::watches::Watches;
use crate::{
    Batch, Cycle, Intake, NodeConfig, OpenError, Outputs, SnapshotWorker, Storage, SyncedBatch,
    Time,
};

/// The age of a sync from which the node stops, so that its peers suspect it. They can forget no command that it has not
/// reported as executed, and its reports wait for the sync.
const MAX_SYNC_DURATION_US: u64 = 1_000_000;
/// The size of the records behind a running sync from which the node stops until that ends.
const MAX_OPEN_BATCH_BYTES: usize = 16 << 20;

/// One node of a cluster. See the crate's documentation for how to drive it.
pub struct Node {
    context: NodeContext,
    ranges: RangeTable,
    requests: RequestRouter,
    executor: Executor,
    transactions: Transactions,
    expiry: Expiry,
    watches: Watches,
    adjacent_epochs: AdjacentEpochs,
    /// The ranges whose replica had requests and was replaced since the last flush. Those must start again.
    ended_ranges: Vec<RangeId>,
    /// A buffer that is empty between flushes.
    due_work: Vec<DueWork>,
    /// For the compact messages of each peer.
    decoders: rustc_hash::FxHashMap<NodeId, crate::format::CompactDecoder>,
    background_budget: BackgroundBudget,
    catch_ups: CatchUps,
    cluster_choice: ClusterChoice,
    donor: Donor,
    failure_detector: FailureDetector,
    checkpointer: Checkpointer,
    set_aside_files: SetAsideFiles,
    digest_jobs: DigestJobs,
    configuration: ConfigurationClient,
    epoch_queries: EpochQueries,
    /// The last log position that this boot found on its disk.
    recovered_position: LogPosition,
    duplicate_processes: Vec<crate::DuplicateProcess>,
    next_tick_us: u64,
    tick_count: u64,
    sync_started_at_us: u64,
    /// The start of the batch that has ended since the last flush, which is the first to know the time again.
    finished_sync_start_us: Option<u64>,
    max_sync_age_us: u64,
    /// A sync has ended since the last flush.
    has_new_sync: bool,
    /// When the next lane ends for a cutover.
    next_lane_end_us: u64,
}

/// Recovers a node from `data`. Replicas whose files are damaged are unusable until peers have rebuilt them.
///
/// `marker` is a file system outside the data directory, the marker's name in it, and the kernel's boot ID.
pub fn open_node<F: FileSystem>(
    config: NodeConfig,
    boot: BootId,
    data: F,
    marker: (F, &str, &str),
    now: Time,
) -> Result<(Node, Storage<F>, SnapshotWorker<F>), OpenError> {
    let position_files = PositionFiles { directories: Vec::new(), name_prefix: String::new() };
    open_node_with_position_files(config, boot, data, marker, position_files, now, |_| {})
}

/// Like [`open_node`], with `position_files` that expose a rollback also after a reboot. It calls `observe_step`
/// before each [`RecoveryStep`].
pub fn open_node_with_position_files<F: FileSystem>(
    config: NodeConfig,
    boot: BootId,
    data: F,
    marker: (F, &str, &str),
    position_files: PositionFiles<F>,
    now: Time,
    observe_step: impl Fn(RecoveryStep),
) -> Result<(Node, Storage<F>, SnapshotWorker<F>), OpenError> {
    let (recovered, storage, worker) =
        recover_node(config, boot, data, marker, position_files, now, observe_step)?;
    Ok((Node::new(recovered), storage, worker))
}

impl Node {
    fn new(recovered: RecoveredNode) -> Self {
        let RecoveredNode {
            context,
            ranges,
            checkpointer,
            set_aside_files,
            recovered_position,
            closings,
        } = recovered;
        let adjacent_epochs = AdjacentEpochs::from_replay(closings, &ranges, context.get_time_us());
        let mut configuration = ConfigurationClient::default();
        configuration.request_start_report();
        Self {
            failure_detector: FailureDetector::new(context.get_settings(), context.get_time_us()),
            context,
            ranges,
            requests: Default::default(),
            executor: Default::default(),
            transactions: Default::default(),
            expiry: Default::default(),
            watches: Default::default(),
            adjacent_epochs,
            ended_ranges: Vec::new(),
            due_work: Vec::new(),
            background_budget: Default::default(),
            catch_ups: Default::default(),
            cluster_choice: Default::default(),
            donor: Default::default(),
            checkpointer,
            set_aside_files,
            digest_jobs: Default::default(),
            decoders: Default::default(),
            configuration,
            epoch_queries: Default::default(),
            recovered_position,
            duplicate_processes: Vec::new(),
            next_tick_us: 0,
            tick_count: 0,
            sync_started_at_us: 0,
            finished_sync_start_us: None,
            max_sync_age_us: u64::MAX,
            has_new_sync: false,
            next_lane_end_us: u64::MAX,
        }
    }

    /// Returns the transactions, with the parts that they use.
    fn borrow_transactions(&mut self) -> (&mut Transactions, NodeParts<'_>) {
        let Self { transactions, ranges, requests, context, .. } = self;
        (transactions, NodeParts { ranges, requests, context })
    }

    fn release_parts(&mut self, is_flush: bool) {
        let (transactions, mut parts) = self.borrow_transactions();
        transactions.release_parts(is_flush, &mut parts);
    }

    /// Returns the state of expiry and holds, with the parts that it uses.
    fn borrow_expiry(&mut self) -> (&mut Expiry, NodeParts<'_>) {
        let Self { expiry, ranges, requests, context, .. } = self;
        (expiry, NodeParts { ranges, requests, context })
    }

    fn handle_expiry_responses(&mut self) {
        let (expiry, mut parts) = self.borrow_expiry();
        expiry.handle_responses(&mut parts);
    }

    fn advance_transactions(&mut self) {
        let (transactions, mut parts) = self.borrow_transactions();
        transactions.advance(&mut parts);
    }

    /// Advances the clocks. Call it after reading inputs and before handling them.
    pub fn set_time(&mut self, now: Time) {
        let elapsed_us = now.monotonic_us.saturating_sub(self.context.get_time_us());
        if elapsed_us > 3 * TICK_US {
            self.context.links.discount_own_pause(elapsed_us - TICK_US, now.monotonic_us);
        }
        self.context.advance_time(elapsed_us, now.wall_ms);
    }

    /// Takes a reading of the time service for `reads = "bounded-clock"`. Call it after each [`Self::set_time`], and again after
    /// the frames, whose promises it makes usable.
    pub fn set_clock_bound(&mut self, reading: crate::ClockBound) {
        self.context.links.set_clock_bound(reading, self.context.get_time_us());
    }

    /// Takes the measurements of the cycle that has just ended.
    pub fn record_cycle(&mut self, cycle: Cycle) {
        self.requests.record_cycle(cycle, &mut self.context);
    }

    /// Returns the counter `queue_event`, which measures the work of transactions at this node's replicas.
    pub fn get_queue_event_count(&self) -> u64 {
        self.context.events.get_state_events().get_queue_event_count()
    }

    /// Adds CPU time that the node's thread has used, which tells a busy node from one that does not get to run.
    pub fn add_processor_time(&mut self, duration_us: u64) {
        self.failure_detector.add_processor_time(duration_us);
        self.requests.add_processor_time(duration_us);
    }

    /// Notes that `node` has closed its connection and refused a new one. Call it after the frames that preceded that.
    pub fn handle_peer_exit(&mut self, node: NodeId) {
        self.failure_detector.record_exit(node);
    }

    /// Returns whether most peers have fallen silent, so that clients should also send their requests elsewhere.
    pub fn is_isolated(&self) -> bool {
        self.failure_detector.is_isolated()
    }

    /// Returns the highest processing delay of this node and its peers.
    pub fn get_max_processing_delay_ms(&self) -> u16 {
        self.context.links.get_max_processing_delay_ms(self.context.get_time_us())
    }

    /// Returns what the caller should submit now. It holds back the rest.
    pub fn get_intake(&self) -> Intake {
        self.requests.get_intake(&self.context)
    }

    /// Returns whether the unexecuted commands are as few as those of one client that waits for each answer: its current
    /// write, and at a follower perhaps the previous one. Delaying the next flush would then collect no further write.
    pub fn has_sequential_writes(&self) -> bool {
        const MAX_UNEXECUTED_COUNT: u64 = 2;
        (1..=MAX_UNEXECUTED_COUNT).contains(&self.ranges.get_totals().unexecuted_count)
    }

    /// Returns the longest round trip to an unsuspected member of this node's ranges, or `u64::MAX` while one is unmeasured.
    pub fn find_max_round_trip_us(&self) -> u64 {
        let peers = self.context.links.iter_range_peers().filter(|(_, peer)| !peer.is_suspected());
        peers.map(|(_, peer)| peer.get_round_trip_us().unwrap_or(u64::MAX)).max().unwrap_or(0)
    }

    /// Returns the monotonic time by which [`Self::flush`] must be called, even without input.
    pub fn get_next_deadline_us(&self) -> u64 {
        let deadline_us = self
            .next_tick_us
            .min(self.context.links.get_next_deadline_us())
            .min(self.context.log.get_sync_deadline_us())
            .min(self.get_next_slice_us())
            .min(self.failure_detector.get_deadline_us())
            .min(self.next_lane_end_us)
            .min(self.expiry.get_next_deadline_us())
            .min(self.context.deadline_clock.get_next_probe_us())
            .min(self.watches.get_next_deadline_us(&self.requests, &self.context))
            .min(self.transactions.get_next_deadline_us(&self.context))
            .min(self.donor.get_next_deadline_us());
        let has_outputs = self.executor.needs_flush()
            || self.requests.has_new_transactions()
            || self.context.outbox.has_outputs();
        if self.has_new_sync || has_outputs { 0 } else { deadline_us }
    }

    /// Returns when the round of visits continues.
    fn get_next_slice_us(&self) -> u64 {
        if self.ranges.is_round_finished() {
            u64::MAX
        } else {
            self.background_budget.get_next_slice_us()
        }
    }

    /// Runs [`Self::advance`] and [`Self::take_frames`].
    pub fn flush(&mut self) -> Outputs {
        self.run_polls();
        self.take_frames()
    }

    /// Closes the open batch ahead of [`Self::advance`], so that its sync runs beside the executions.
    pub fn start_sync(&mut self) -> Option<Batch> {
        if self.context.links.is_pipelined() && self.is_batch_due() {
            self.close_batch();
        }
        self.context.outbox.take_batch()
    }

    /// Does the work that the inputs since the last call permit, and gives every output but the link frames. It must not
    /// be called while [`Self::must_wait_for_sync`].
    pub fn advance(&mut self) -> Outputs {
        self.context.count_event("busy_cycle");
        self.run_polls();
        if !self.context.links.is_pipelined() {
            return self.take_frames();
        }
        let outputs = self.context.outbox.take_outputs();
        self.finish_outputs(outputs)
    }

    fn run_polls(&mut self) {
        self.has_new_sync = false;
        self.executor.finish_tasks(&mut self.ranges, &mut self.requests, &mut self.context);
        self.advance_watches();
        self.release_parts(true);
        self.detect_failures();
        if self.context.get_time_us() >= self.next_tick_us {
            self.run_tick();
        } else if self.context.get_time_us() >= self.get_next_slice_us() {
            self.visit_background_ranges();
        }
        for call in self.expiry.waiting.take_ready_requests(&mut self.context) {
            self.start_client_request(call);
        }
        let Self { expiry, transactions, ranges, requests, context, .. } = self;
        expiry
            .start_due_requests(&transactions.views, &mut NodeParts { ranges, requests, context });
        self.advance_switches();
        self.schedule_due_ranges();
        self.poll_voters();
        self.context.events.assert_executed();
        self.advance_transactions();
        self.handle_expiry_responses();
        self.send_watch_outputs();
        self.donor.send_snapshots(&mut self.ranges, &mut self.context);
        self.ranges.refresh_totals();
        self.update_memory_use();
        if self.is_batch_due() {
            self.close_batch();
        }
    }

    /// Gives the link frames, and the outputs of a sync that has ended since [`Self::advance`]. It must not be called while
    /// [`Self::must_wait_for_sync`].
    pub fn take_frames(&mut self) -> Outputs {
        let context = &mut self.context;
        // Nothing else can be waiting for that sync.
        self.has_new_sync &= self.ranges.has_scheduled()
            || context.streams.has_new_majority()
            || context.links.awaits_next_sync()
            || context.outbox.awaits_next_sync();
        let mut outputs = context.outbox.take_outputs();
        let (log_position, frames) = match &mut outputs.batch {
            Some(batch) if !context.links.is_pipelined() => (batch.log_position, &mut batch.frames),
            // These frames would not wait for the records that they rest on.
            None if !context.links.is_pipelined()
                && context.log.get_open_bytes() > 0
                && !context.log.is_syncing() =>
            {
                return outputs;
            }
            _ => (context.log.get_synced_position(), &mut outputs.frames),
        };
        context.links.send_released_gossip(context.get_wall_ms());
        context.links.build_link_frames(
            context.get_metadata().cluster_id,
            log_position,
            context.get_time_us(),
            frames,
        );
        let outputs = self.finish_outputs(outputs);
        self.failure_detector.set_flush_deadline(self.get_next_deadline_us());
        outputs
    }

    /// Runs the failure detector, and brings the next tick forward if the ranges must react.
    fn detect_failures(&mut self) {
        let now_us = self.context.get_time_us();
        let state = FlushState {
            has_work: self.ranges.has_scheduled()
                || self.requests.get_count() > 0
                || self.context.streams.has_recent_request(now_us),
            is_tick_due: now_us >= self.next_tick_us,
            sync_age_us: self.get_sync_age_us(),
            batch_us: self.finished_sync_start_us.take().map(|start_us| now_us - start_us),
        };
        if self.failure_detector.detect_failures(state, &mut self.context) {
            self.wake_ranges();
            self.next_tick_us = 0;
        }
    }

    /// Returns the age of the running sync, or 0.
    fn get_sync_age_us(&self) -> u64 {
        let batch_age_us = self.context.get_time_us().saturating_sub(self.sync_started_at_us);
        if self.context.log.is_syncing() { batch_age_us.min(self.max_sync_age_us) } else { 0 }
    }

    /// Sets the time since the disk's latest sync began. A batch takes several, and the limits for a slow disk hold for each.
    pub fn set_max_sync_age(&mut self, age: std::time::Duration) {
        self.max_sync_age_us = age.as_micros().try_into().unwrap_or(u64::MAX);
    }

    /// Returns false while a sync runs, and while only records with slack wait for the next one.
    fn is_batch_due(&self) -> bool {
        let NodeContext { log, links, outbox, .. } = &self.context;
        !log.is_syncing()
            && (log.get_open_bytes() == 0
                || self.context.get_time_us() >= log.get_sync_deadline_us()
                || !links.is_pipelined()
                || links.awaits_next_sync()
                || outbox.awaits_next_sync())
    }

    /// Starts the sync of the open batch, or releases its outputs at once if it has no record.
    fn close_batch(&mut self) {
        let Self { checkpointer, catch_ups, ranges, context, .. } = self;
        Checkpointer::limit_spare_space(context);
        checkpointer.advance_checkpoint(
            ranges,
            || catch_ups.find_oldest_snapshot_position(),
            context,
        );
        let log = context.log.take_batch();
        checkpointer.update_log_backlog(context);
        checkpointer.start_snapshots(ranges, |id| catch_ups.is_installing(id), context);
        let batch = context.outbox.close_batch(log, context.log.get_last_position());
        context.links.start_sync();
        if batch.log.is_empty() {
            self.release_batch(SyncedBatch(batch));
        } else {
            self.sync_started_at_us = context.get_time_us();
            context.outbox.push_batch(batch);
        }
    }

    /// Takes back the last batch. The next flush counts its votes and gives the outputs that waited for it.
    pub fn finish_sync(&mut self, batch: SyncedBatch) {
        self.finished_sync_start_us = Some(self.sync_started_at_us);
        self.context.log.finish_sync(batch.0.log_position);
        self.release_batch(batch);
        self.has_new_sync = true;
    }

    fn release_batch(&mut self, batch: SyncedBatch) {
        let context = &mut self.context;
        context.outbox.release_batch(batch);
        context.links.finish_sync();
        context.streams.release_votes(context.log.get_synced_position(), &mut context.links);
        // Until the first batch of this boot is synced, a frame could get it named although a restart would not know it.
        if !context.links.is_pipelined() && context.log.get_open_bytes() == 0 {
            context.links.start_pipelining();
        }
    }

    /// Returns whether the node must get no input and no flush until [`Self::finish_sync`].
    pub fn must_wait_for_sync(&self) -> bool {
        let NodeContext { log, links, .. } = &self.context;
        log.is_syncing()
            && (!links.is_pipelined()
                || self.get_sync_age_us() >= MAX_SYNC_DURATION_US
                || log.get_open_bytes() >= MAX_OPEN_BATCH_BYTES)
    }

    /// Makes the next flush start a sync if the present state needs one, and returns the position to wait for.
    pub fn request_sync(&mut self) -> LogPosition {
        self.context.log.request_sync();
        self.get_log_position()
    }

    /// Returns the log position that the present state rests on.
    pub fn get_log_position(&self) -> LogPosition {
        self.context.log.get_appended_position()
    }

    /// Returns the total size of the log records above [`crate::SMALL_PAYLOAD_BYTES`] since the start.
    pub fn get_large_record_bytes(&self) -> u64 {
        self.context.log.get_large_record_bytes()
    }

    /// Returns the log position up to which the state is durable.
    pub fn get_synced_position(&self) -> LogPosition {
        self.context.log.get_synced_position()
    }

    /// Returns whether the node is configured for lease reads or local reads, or grants local reads to its peers.
    pub fn has_clock_reads(&self) -> bool {
        self.context.has_lease_reads() || self.context.grants_local_reads()
    }

    /// Returns whether lease reads or local reads depend on this node's response time, so that [`Self::flush_early`] is worth
    /// calling between flushes.
    pub fn serves_lease_reads(&self) -> bool {
        self.context.links.has_recent_probes(self.context.get_time_us())
    }

    /// Gives the answers that need no further sync, and no batch or link frame. Those wait for the next [`Self::flush`].
    pub fn flush_early(&mut self) -> Outputs {
        self.executor.finish_tasks(&mut self.ranges, &mut self.requests, &mut self.context);
        self.schedule_due_ranges();
        let context = &mut self.context;
        self.ranges
            .visit_scheduled(|range| range.run(context, |replica, host| replica.poll_early(host)));
        self.executor.start_executions(&mut self.ranges, &mut self.requests, context);
        let outputs = context.outbox.take_outputs();
        self.finish_outputs(outputs)
    }

    /// Declares that [`Time::monotonic_us`] has one origin in all processes with `kernel_boot_id`. It must precede the first tick.
    pub fn set_kernel_boot_id(&mut self, kernel_boot_id: &str) {
        self.context.deadline_clock.set_kernel_boot_id(kernel_boot_id);
    }

    /// Sets how the following flushes divide their executions among [`Outputs::tasks`].
    pub fn set_parallelism(&mut self, parallelism: Parallelism) {
        self.executor.set_parallelism(parallelism);
    }

    /// Waits for the tasks of the last flush, and gives the answers that need no sync.
    pub fn finish_executions(&mut self) -> Vec<(u64, crate::Response)> {
        self.executor.finish_tasks(&mut self.ranges, &mut self.requests, &mut self.context);
        self.handle_expiry_responses();
        self.context.outbox.take_responses()
    }

    /// Adds the clock frames, and advances the time, so that their echoes confirm no read that arrives later.
    fn finish_outputs(&mut self, mut outputs: Outputs) -> Outputs {
        let context = &mut self.context;
        context.build_clock_frames(&mut outputs.frames);
        context.advance_time(1, context.get_wall_ms());
        outputs
    }

    /// Runs at each flush, so that neither this node nor its peers go on admitting writes until the next tick.
    fn update_memory_use(&mut self) {
        let totals = self.ranges.get_totals();
        self.requests.start_flush(totals.log_bytes as usize);
        if self.context.record_memory_use(totals.get_memory_use()) {
            self.context.exchange_fullness();
            self.context.send_gossip();
            self.wake_ranges();
        }
    }

    /// Polls each scheduled voter.
    fn poll_voters(&mut self) {
        self.next_lane_end_us = u64::MAX;
        for id in self.ranges.take_scheduled(|range| range.get_role().is_voter()) {
            let range = self.ranges.find_mut(id).expect("the ID was just listed");
            let mut wakeup = range.run(&mut self.context, |replica, host| replica.poll(host));
            let is_streaming = range.update_streaming(&self.context);
            wakeup.on_link_change &= !is_streaming;

            let needs_echo = std::mem::take(&mut range.has_new_reads) && !is_streaming;
            let needs_promises =
                wakeup.on_link_change && range.needs_frequent_promises(self.context.get_time_us());
            if needs_echo || needs_promises {
                for node in range.iter_other_nodes(range.data.named_members) {
                    let (links, now_us) = (&self.context.links, self.context.get_time_us());
                    let needs_echo =
                        needs_echo && !(range.is_leader() && links.has_fresh_grant(node, now_us));
                    self.context.links.request_heartbeats(node, needs_echo, needs_promises);
                }
            }
            if let Some(at_us) = wakeup.at_us.filter(|_| range.replica.is_in_cutover()) {
                self.next_lane_end_us = self.next_lane_end_us.min(at_us);
            }
            if wakeup.after_sync || wakeup.on_link_change {
                self.ranges.schedule(id);
            } else if wakeup.at_us.is_some() {
                self.ranges.request_visit(id);
            }
        }
        self.executor.start_executions(&mut self.ranges, &mut self.requests, &mut self.context);
    }
}

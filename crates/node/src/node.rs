//! The node, and the order of the work in one flush.

use epochkv_consensus::{BootId, LogPosition, RangeId};

use crate::background_budget::BackgroundBudget;
use crate::cluster_choice::ClusterChoice;
use crate::configuration::{ConfigurationLeader, DirectorySync, Recorder};
use crate::context::NodeContext;
use crate::durability::{Checkpointer, DigestJobs, LogBuffer, Metadata, SetAsideFiles};
use crate::epoch_messages::AdjacentEpochs;
use crate::network::Links;
use crate::range::RangeTable;
use crate::tick::TICK_US;
use crate::transfer::{CatchUps, Donor};
use crate::{Batch, NodeConfig, Outputs, SyncedBatch, Time};

/// The age of a sync from which the node stops, so that its peers suspect it. They can forget no command that it has not
/// reported as executed, and its reports wait for the sync.
const MAX_SYNC_DURATION_US: u64 = 1_000_000;
/// The size of the records behind a running sync from which the node stops until that ends.
const MAX_OPEN_BATCH_BYTES: usize = 16 << 20;

/// One node of a cluster. See the crate's documentation for how to drive it.
pub struct Node {
    pub(crate) context: NodeContext,
    pub(crate) ranges: RangeTable,
    pub(crate) adjacent_epochs: AdjacentEpochs,
    /// The ranges whose replica had requests and was replaced since the last flush. Those must start again.
    pub(crate) ended_ranges: Vec<RangeId>,
    pub(crate) background_budget: BackgroundBudget,
    pub(crate) catch_ups: CatchUps,
    pub(crate) cluster_choice: ClusterChoice,
    pub(crate) donor: Donor,
    pub(crate) checkpointer: Checkpointer,
    pub(crate) set_aside_files: SetAsideFiles,
    pub(crate) digest_jobs: DigestJobs,
    pub(crate) configuration_leader: ConfigurationLeader,
    pub(crate) recorder: Recorder,
    pub(crate) directory_sync: DirectorySync,
    /// The last log position that this boot found on its disk.
    pub(crate) recovered_position: LogPosition,
    pub(crate) duplicate_processes: Vec<crate::DuplicateProcess>,
    pub(crate) next_tick_us: u64,
    pub(crate) tick_count: u64,
    sync_started_at_us: u64,
    /// A sync has ended since the last flush.
    has_new_sync: bool,
}

impl Node {
    pub(crate) fn new(
        config: NodeConfig,
        boot: BootId,
        now: Time,
        metadata: Metadata,
        log: LogBuffer,
    ) -> Self {
        let now_us = now.monotonic_us.max(1);
        let context = NodeContext {
            links: Links::new(config.info.id, boot, &config.settings),
            config,
            boot,
            booted_at_us: now_us,
            now_us,
            wall_ms: now.wall_ms,
            wall_clock: Default::default(),
            metadata,
            lost_replicas: Default::default(),
            log,
            directory: Default::default(),
            requests: Default::default(),
            batch: Default::default(),
            outputs: Default::default(),
            executions: Vec::new(),
            counters: Default::default(),
            is_directory_stale: false,
            is_leaving: false,
            capacity: Default::default(),
            scratch: Vec::new(),
        };
        Self {
            context,
            ranges: Default::default(),
            adjacent_epochs: Default::default(),
            ended_ranges: Vec::new(),
            background_budget: Default::default(),
            catch_ups: Default::default(),
            cluster_choice: Default::default(),
            donor: Default::default(),
            checkpointer: Default::default(),
            set_aside_files: Default::default(),
            digest_jobs: Default::default(),
            configuration_leader: Default::default(),
            recorder: Default::default(),
            directory_sync: Default::default(),
            recovered_position: LogPosition(0),
            duplicate_processes: Vec::new(),
            next_tick_us: 0,
            tick_count: 0,
            sync_started_at_us: 0,
            has_new_sync: false,
        }
    }

    pub(crate) fn finish_recovery(&mut self) {
        let context = &mut self.context;
        context.directory = context.metadata.directory.clone();
        context.outputs.addresses.extend(
            context
                .directory
                .iter_nodes()
                .map(|entry| (entry.info.id, entry.info.peer_address.clone())),
        );
        self.recorder.must_report_start = true;
    }

    /// Advances the clocks. Call it after reading inputs and before handling them.
    pub fn set_time(&mut self, now: Time) {
        let elapsed_us = now.monotonic_us.saturating_sub(self.context.now_us);
        if elapsed_us > 3 * TICK_US {
            self.context.links.discount_own_pause(elapsed_us - TICK_US);
        }
        self.context.now_us += elapsed_us;
        self.context.wall_ms = now.wall_ms;
    }

    /// Sets how long this node currently takes to process one cycle's input. Its heartbeats tell its peers.
    pub fn set_processing_delay(&mut self, delay_ms: u16) {
        self.context.links.processing_delay_ms = delay_ms;
    }

    /// Returns the highest processing delay of this node and its peers, from which the caller limits new requests.
    pub fn get_max_processing_delay_ms(&self) -> u16 {
        self.context.links.get_max_processing_delay_ms(self.context.now_us)
    }

    /// Returns whether the unexecuted commands are as few as those of one client that waits for each answer: its current
    /// write, and at a follower perhaps the previous one. Delaying the next flush would then collect no further write.
    pub fn has_sequential_writes(&self) -> bool {
        const MAX_UNEXECUTED_COUNT: u64 = 2;
        (1..=MAX_UNEXECUTED_COUNT).contains(&self.ranges.get_totals().unexecuted_count)
    }

    /// Returns the monotonic time by which [`Self::flush`] must be called, even without input.
    pub fn get_next_deadline_us(&self) -> u64 {
        let deadline_us = self
            .next_tick_us
            .min(self.context.links.next_promise_us)
            .min(self.get_next_slice_us())
            .min(self.donor.get_next_deadline_us());
        if self.has_new_sync || !self.context.outputs.is_empty() { 0 } else { deadline_us }
    }

    /// Returns when the round of visits continues.
    fn get_next_slice_us(&self) -> u64 {
        if self.ranges.is_round_finished() {
            u64::MAX
        } else {
            self.background_budget.get_next_slice_us()
        }
    }

    /// Does the work that the inputs since the last call permit. It must not be called while [`Self::must_wait_for_sync`].
    pub fn flush(&mut self) -> Outputs {
        self.has_new_sync = false;
        if self.context.now_us >= self.next_tick_us {
            self.run_tick();
        } else if self.context.now_us >= self.get_next_slice_us() {
            self.visit_background_ranges();
        }
        self.advance_switches();
        self.poll_voters();
        self.donor.send_snapshots(&mut self.ranges, &mut self.context);
        self.ranges.refresh_totals();
        self.update_memory_use();
        if !self.context.log.is_syncing() {
            self.close_batch();
        }
        let NodeContext { links, outputs, log, metadata, now_us, .. } = &mut self.context;
        let (log_position, frames) = match &mut outputs.batch {
            Some(batch) if !links.is_pipelined() => (batch.log_position, &mut batch.frames),
            _ => (log.get_synced_position(), &mut outputs.frames),
        };
        links.build_link_frames(metadata.cluster_id, log_position, *now_us, frames);
        self.take_outputs()
    }

    /// Starts the sync of the open batch, or releases its outputs at once if it has no record.
    fn close_batch(&mut self) {
        self.checkpointer.advance_checkpoint(&self.ranges, &self.catch_ups, &mut self.context);
        let log = self.context.log.take_batch();
        self.checkpointer.start_snapshots(&mut self.ranges, &self.catch_ups, &mut self.context);
        let context = &mut self.context;
        let log_position = context.log.get_last_position();
        let batch = Batch { log, log_position, ..std::mem::take(&mut context.batch) };
        context.links.start_sync();
        if batch.log.is_empty() {
            self.release_batch(SyncedBatch(batch));
        } else {
            self.sync_started_at_us = context.now_us;
            context.outputs.batch = Some(batch);
        }
    }

    /// Takes back the last batch. The next flush counts its votes and gives the outputs that waited for it.
    pub fn finish_sync(&mut self, batch: SyncedBatch) {
        self.context.log.finish_sync();
        self.release_batch(batch);
        self.has_new_sync = true;
    }

    fn release_batch(&mut self, batch: SyncedBatch) {
        let context = &mut self.context;
        context.outputs.release_batch(batch);
        context.links.finish_sync();
        // Until the first batch of this boot is synced, a frame could get it named although a restart would not know it.
        if !context.links.is_pipelined() && context.log.get_open_bytes() == 0 {
            context.links.start_pipelining();
        }
    }

    /// Returns whether the node must get no input and no flush until [`Self::finish_sync`].
    pub fn must_wait_for_sync(&self) -> bool {
        let NodeContext { log, links, now_us, .. } = &self.context;
        log.is_syncing()
            && (!links.is_pipelined()
                || *now_us >= self.sync_started_at_us + MAX_SYNC_DURATION_US
                || log.get_open_bytes() >= MAX_OPEN_BATCH_BYTES)
    }

    /// Returns the log position that the present state rests on.
    pub fn get_log_position(&self) -> LogPosition {
        self.context.log.get_appended_position()
    }

    /// Returns the log position up to which the state is durable.
    pub fn get_synced_position(&self) -> LogPosition {
        self.context.log.get_synced_position()
    }

    /// Returns whether lease reads depend on this node's response time, so that [`Self::flush_early`] is worth
    /// calling between flushes.
    pub fn serves_lease_reads(&self) -> bool {
        self.context.links.has_recent_probes(self.context.now_us)
    }

    /// Gives the answers that need no further sync, and no batch or link frame. Those wait for the next [`Self::flush`].
    pub fn flush_early(&mut self) -> Outputs {
        let context = &mut self.context;
        self.ranges
            .visit_scheduled(|range| range.run(context, |replica, host| replica.poll_early(host)));
        self.ranges.run_executions(context);
        self.take_outputs()
    }

    /// Adds the clock frames, and advances the time, so that their echoes confirm no read that arrives later.
    fn take_outputs(&mut self) -> Outputs {
        let NodeContext { links, outputs, metadata, now_us, .. } = &mut self.context;
        links.build_clock_frames(metadata.cluster_id, *now_us, &mut outputs.frames);
        *now_us += 1;
        std::mem::take(outputs)
    }

    /// Polls each scheduled voter.
    fn poll_voters(&mut self) {
        for id in self.ranges.take_scheduled(|range| range.replica.is_voting()) {
            let range = self.ranges.find_mut(id).expect("the ID was just listed");
            let wakeup = range.run(&mut self.context, |replica, host| replica.poll(host));

            let needs_echo = std::mem::take(&mut range.has_new_reads);
            let needs_promises =
                wakeup.on_link_change && range.needs_frequent_promises(self.context.now_us);
            if needs_echo || needs_promises {
                for node in range.iter_other_nodes(range.data.named_members) {
                    let peer = self.context.links.get_peer_mut(node);
                    peer.needs_echo |= needs_echo;
                    peer.needs_promises |= needs_promises;
                }
            }
            if wakeup.after_sync || wakeup.on_link_change {
                self.ranges.schedule(id);
            } else if wakeup.at_us.is_some() {
                self.ranges.request_visit(id);
            }
        }
        self.ranges.run_executions(&mut self.context);
    }
}

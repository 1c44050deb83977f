//! The receiving side of catch-up, for all ranges of a node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use epochkv_consensus::{DiskTrust, Epoch, LogPosition, NodeId, RangeId};
use rustc_hash::FxHashMap;

use super::backlog_progress::DeliveredBytes;
use super::catch_up::{CatchUp, lacks_state};
use super::copy_progress::CopyProgress;
use super::donor::MIN_PART_COST_BYTES;
use super::donor_channels::DonorChannels;
use super::donor_queues::DonorQueues;
use super::incoming_stream::{
    DiskAllowance, IncomingStream, StreamEnd, StreamEvent, compute_part_bytes,
};
use super::move_budget::{MoveBudget, Offer};
use super::stream_limit::StreamLimit;
use crate::context::NodeContext;
use crate::durability::TrustAssessor;
use crate::format::StreamItem;
use crate::memory::CATCH_UP_COST_BYTES;
use crate::range::{Range, RangeTable, may_need_replacement};

/// The most snapshots that are requested and not installed, besides those of urgent ranges.
const MAX_SNAPSHOT_COUNT: usize = 1_024;
/// The most catch-ups that one tick checks in rotation.
const MAX_CHECKS_PER_TICK: usize = 512;
/// The average rate at which a node probes images for which its disk has no room, and the least that a probe counts as.
const PROBE_BYTES_PER_US: u64 = 4;
const MIN_PROBE_BYTES: u64 = 256 << 10;

/// The time after a rebuild within which the epochs name the node, and it removes its set-aside files.
const REBUILD_END_US: u64 = 20_000_000;

/// The ranges whose state this node needs from donors.
#[derive(Debug, Default)]
pub(crate) struct CatchUps {
    by_range: BTreeMap<RangeId, Box<CatchUp>>,
    /// Has every catch-up without a stream, oldest first. The other entries are skipped.
    queue: VecDeque<RangeId>,
    /// The catch-ups with a stream whose snapshot is not installed yet.
    awaiting_snapshot: BTreeSet<RangeId>,
    /// The first range of the next rotating check.
    next_check: u64,
    /// How often each donor's link has been reset.
    reset_counts: FxHashMap<NodeId, u64>,
    move_budget: MoveBudget,
    /// The count of requested streams, which is the ID of the next one.
    stream_count: u64,
    next_probe_us: u64,
    progress: CopyProgress,
    /// The range of the last part from each donor, which sends one snapshot at a time.
    arriving_ranges: BTreeMap<NodeId, RangeId>,
    donor_queues: DonorQueues,
    donor_channels: DonorChannels,
    /// It ends with the last catch-up.
    stream_limit: StreamLimit,
    /// The ranges that have caught up since the last flush, and have not reported that.
    caught_up_ranges: Vec<RangeId>,
    /// No report waits for prompt records, because a channel has made no progress, the records of a running donor have
    /// stalled, or a stream of records has failed despite `stream_limit`. Each further wait could leave a lag above the
    /// timeout of an opening. It ends with the last catch-up.
    reports_immediately: bool,
    /// See [`Self::restart_snapshots_before`]. It ends with the last catch-up.
    buffers_snapshots: bool,
    /// When a snapshot last replaced a missing or quarantined replica.
    last_rebuild_us: Option<u64>,
}

impl CatchUps {
    pub fn contains(&self, id: RangeId) -> bool {
        self.by_range.contains_key(&id)
    }

    /// Returns whether a missing or quarantined replica was replaced within [`REBUILD_END_US`].
    pub fn has_recent_rebuild(&self, now_us: u64) -> bool {
        self.last_rebuild_us.is_some_and(|at_us| now_us < at_us + REBUILD_END_US)
    }

    /// Returns whether a catch-up may ask `node` for a copy.
    pub fn has_donor(&self, node: NodeId) -> bool {
        self.by_range.values().any(|catch_up| catch_up.has_donor(node))
    }

    /// Returns whether the local replica of `id` receives a donor's records.
    pub fn is_following(&self, id: RangeId) -> bool {
        self.find_stream(id).is_some_and(|stream| stream.is_following() && self.is_intact(stream))
    }

    /// Returns whether the log has the first parts of an unfinished snapshot of range `id`.
    pub fn is_installing(&self, id: RangeId) -> bool {
        self.find_stream(id).is_some_and(|stream| stream.find_snapshot_position().is_some())
    }

    /// Returns the lowest log position of a part of an unfinished snapshot.
    pub fn find_oldest_snapshot_position(&self) -> Option<LogPosition> {
        let streams = self.awaiting_snapshot.iter().filter_map(|&id| self.find_stream(id));
        streams.filter_map(IncomingStream::find_snapshot_position).min()
    }

    /// Restarts the unfinished snapshots with a part before the log position `target`, which block a checkpoint. From
    /// then on, each snapshot is logged only once it is complete. A full disk refuses growth anyway, and must reserve
    /// space for each part.
    pub fn restart_snapshots_before(&mut self, target: LogPosition, context: &mut NodeContext) {
        let is_blocking = |&id: &RangeId| {
            let position = self.find_stream(id).and_then(IncomingStream::find_snapshot_position);
            position.is_some_and(|position| position < target) && !context.lacks_disk_space(id)
        };
        for id in Vec::from_iter(self.awaiting_snapshot.iter().copied().filter(is_blocking)) {
            context.count_event("snapshot_blocked_checkpoint");
            self.buffers_snapshots = true;
            self.stop_stream(id, context);
        }
    }

    /// Notes that this node is a member of `epoch` and must obtain it. `holder` has it.
    pub fn start_as_member(
        &mut self,
        epoch: &Epoch,
        holder: Option<NodeId>,
        ranges: &RangeTable,
        now_us: u64,
    ) {
        let may_close_itself = ranges
            .find(epoch.range)
            .is_none_or(|range| range.data.epoch_number + 1 == epoch.number);
        self.get_or_insert(epoch, may_close_itself, now_us).record_epoch(epoch, holder);
    }

    /// Returns whether the node accepts the range of `epoch`. The caller must then start it as a learner.
    ///
    /// `missing_count` is the count of assigned ranges without a replica here.
    /// A slow node would not vote in the successor, so it refuses balancing, which would cost the range a voter.
    pub fn admit_replica(
        &mut self,
        coordinator: NodeId,
        epoch: &Epoch,
        range_bytes: u64,
        missing_count: usize,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> bool {
        if context.is_slow() && !may_need_replacement(epoch, context) {
            context.count_event("move_refused_by_slow_node");
            return false;
        }
        if self.detect_stalled_copy(epoch.range, ranges, context) {
            context.count_event("move_stalled");
            return false;
        }
        let is_catching_up = |id| self.by_range.contains_key(&id);
        let offer = Offer { coordinator, epoch, range_bytes };
        self.move_budget.admit_replica(offer, missing_count, is_catching_up, ranges, context)
    }

    /// Returns whether the copy of range `id` has progressed too slowly for the timeout of a move, and then restarts that timeout.
    /// So the copy continues if the planner has no other target.
    fn detect_stalled_copy(
        &mut self,
        id: RangeId,
        ranges: &RangeTable,
        context: &NodeContext,
    ) -> bool {
        let Some(catch_up) = self.by_range.get_mut(&id) else { return false };
        let is_stalled = ranges.find(id).is_none_or(|range| !range.data.supervision.is_caught_up)
            && self.progress.detect_slow_copy(catch_up.progressed_at_us, context);
        if is_stalled {
            catch_up.progressed_at_us = context.get_time_us();
        }
        is_stalled
    }

    /// Takes the size that the range of `epoch` has at `coordinator`. This node is a full member, which follows only while
    /// that frees space. A full disk must also log what it receives, so there the range must have shrunk by more than
    /// a catch-up takes.
    pub fn record_range_size(
        &mut self,
        epoch: &Epoch,
        coordinator: NodeId,
        range_bytes: u64,
        ranges: &RangeTable,
        context: &NodeContext,
    ) {
        let max_range_bytes = ranges.find(epoch.range).and_then(|range| {
            let memory = range.data.durable.state.get_memory_use();
            let own_bytes = memory.stored_bytes;
            if context.lacks_disk_space(epoch.range) {
                // Request records come and go, and each of their minima would cause a copy.
                let margin_bytes = memory.record_bytes + CATCH_UP_COST_BYTES;
                return Some(own_bytes - own_bytes.div_ceil(16).min(margin_bytes));
            }
            // A follower that keeps up has the size of the range, also while that grows. So the first limit stays.
            let first_limit_bytes =
                self.by_range.get(&epoch.range).and_then(|catch_up| catch_up.max_range_bytes);
            first_limit_bytes.or(own_bytes.checked_sub(1))
        });
        if max_range_bytes.is_some_and(|max_bytes| range_bytes <= max_bytes) {
            self.start_as_learner(epoch, coordinator, context.get_time_us());
            self.get_or_insert(epoch, false, context.get_time_us()).max_range_bytes =
                max_range_bytes;
        } else if let Some(catch_up) = self.by_range.get_mut(&epoch.range) {
            catch_up.end_learner();
        }
    }

    /// Notes that `coordinator` is moving the range of `epoch` to this node.
    pub fn start_as_learner(&mut self, epoch: &Epoch, coordinator: NodeId, now_us: u64) {
        let catch_up = self.get_or_insert(epoch, false, now_us);
        catch_up.record_epoch(epoch, Some(coordinator));
        catch_up.renew_learner(now_us);
    }

    /// Starts following if the local replica of `id` is a member that cannot keep up by itself.
    pub fn follow_if_needed(
        &mut self,
        id: RangeId,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let Some(range) = ranges.find_mut(id).filter(|range| range.get_role().is_member()) else {
            return;
        };
        // Every named member has executed a closing's base, so this disk was rolled back.
        if range.replica.lacks_base() && !range.is_replaceable() {
            context.count_event("rollback_detected_by_closing");
            range.lower_trust(DiskTrust::Unusable, context);
            return TrustAssessor::new(ranges, context).distrust_marker();
        }
        if range.needs_donor() && !self.contains(id) {
            self.get_or_insert(range.get_epoch(), false, context.get_time_us());
        }
    }

    /// Runs at each tick: drops the catch-ups that are done or pointless, and finds donors for the others. Those of the
    /// `urgent` ranges do not wait for their turn.
    pub fn handle_tick(
        &mut self,
        urgent: &[RangeId],
        has_set_aside_files: bool,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) {
        if self.by_range.is_empty() {
            context.set_receiving_exempt_records(false);
            self.arriving_ranges.clear();
            self.buffers_snapshots = false;
            self.reports_immediately = false;
            self.stream_limit = StreamLimit::default();
        }
        let now_us = context.get_time_us();
        self.stream_limit.handle_tick(self.by_range.iter_mut().filter_map(|(&id, catch_up)| {
            let stream = catch_up.stream.as_mut()?;
            stream.update_limit_usage(ranges.find(id), now_us).then_some(stream.donor)
        }));
        let streams =
            self.awaiting_snapshot.iter().filter_map(|id| self.by_range.get(id)?.stream.as_ref());
        self.donor_queues.handle_tick(streams.map(|stream| stream.donor));
        for &id in [RangeId::CONFIGURATION].iter().chain(urgent) {
            self.check_catch_up(id, has_set_aside_files, ranges, context);
            if self.by_range.get(&id).is_some_and(|item| item.lacks_image_space(ranges, context)) {
                context.grant_urgent_share(id);
            }
            self.request_stream(id, true, ranges, context);
        }
        let rotation = self.by_range.range(RangeId(self.next_check)..).map(|(&id, _)| id);
        let mut checked: Vec<_> = rotation.take(MAX_CHECKS_PER_TICK).collect();
        self.next_check = checked.get(MAX_CHECKS_PER_TICK - 1).map_or(0, |last| last.0 + 1);
        checked.extend(&self.awaiting_snapshot);
        checked
            .into_iter()
            .for_each(|id| self.check_catch_up(id, has_set_aside_files, ranges, context));

        for _ in 0..self.queue.len().min(MAX_SNAPSHOT_COUNT) {
            let has_capacity = self.awaiting_snapshot.len() < MAX_SNAPSHOT_COUNT;
            let Some(id) = self.queue.pop_front_if(|_| has_capacity) else { break };
            self.check_catch_up(id, has_set_aside_files, ranges, context);
            self.request_stream(id, false, ranges, context);
            if self.by_range.get(&id).is_some_and(|catch_up| catch_up.stream.is_none()) {
                self.queue.push_back(id);
            }
        }
        self.donor_channels.send_probes(context);
    }

    pub fn take_caught_up_ranges(&mut self) -> Vec<RangeId> {
        std::mem::take(&mut self.caught_up_ranges)
    }

    pub fn record_probe_answer(&mut self, donor: NodeId, sent_at_us: u64, context: &NodeContext) {
        self.donor_channels.record_arrival(
            donor,
            Some(sent_at_us),
            DeliveredBytes::default(),
            context,
        );
    }

    /// Tells the members that `range` has caught up, once a wait for prompt records is over or the range needs it.
    ///
    /// The members then name this node, and wait until it has opened the successor. That needs every record up to the
    /// closing, so the range would stall for as long as those are queued.
    pub fn report_catch_up_if_due(&mut self, range: &mut Range, context: &mut NodeContext) {
        if range.data.volatile.unreported_since_us.is_some()
            && (self.is_report_due(range, context) || !range.can_postpone_report(context))
        {
            range.report_catch_up(context);
        }
    }

    /// Returns whether the records of `range`, whose catch-up is unreported, arrive promptly, or will not do so before a
    /// report has ended streams. It renews that measurement.
    fn is_report_due(&mut self, range: &Range, context: &NodeContext) -> bool {
        let stream = self.find_stream(range.data.id).filter(|stream| stream.is_following());
        let Some((&IncomingStream { donor, requested_at_us, .. }, since_us)) =
            stream.zip(range.data.volatile.unreported_since_us)
        else {
            return false;
        };
        let is_pending = self.donor_queues.has_pending_snapshot(donor);
        self.donor_channels.request_probe(donor, requested_at_us, is_pending, context);
        if self.donor_channels.is_prompt(donor, since_us, is_pending, context) {
            return true;
        }
        self.reports_immediately |=
            !self.donor_channels.is_progressing(donor, context.get_time_us());
        self.reports_immediately
    }

    /// Applies `item`, unless the stream `stream_id` from `donor` has ended.
    pub fn handle_item(
        &mut self,
        (donor, stream_id): (NodeId, u64),
        id: RangeId,
        item: StreamItem,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) -> Option<StreamEvent> {
        let current = (donor, stream_id, self.get_reset_count(donor));
        let part_bytes = match &item {
            StreamItem::Snapshot(part) => Some(compute_part_bytes(part)),
            _ => None,
        };
        let lacks_memory =
            part_bytes.is_some_and(|size| !self.has_image_memory(id, size, ranges, context));
        let catch_up = self.by_range.get_mut(&id);
        let is_own = catch_up.as_ref().is_some_and(|item| item.has_member(context.get_own_id()));
        let allowance = (catch_up.as_ref()).map_or(DiskAllowance::Normal, |catch_up| {
            catch_up.select_disk_allowance(ranges, context)
        });
        let stream = (catch_up.and_then(|catch_up| catch_up.stream.as_mut()))
            .filter(|stream| (stream.donor, stream.id, stream.reset_count) == current);
        // The first item answers the request, like a probe.
        let requested_at_us = stream.as_ref().map(|stream| stream.requested_at_us);
        let delivered = match part_bytes.filter(|_| stream.is_some()) {
            Some(snapshot_bytes) => DeliveredBytes { snapshot_bytes, other_bytes: 0 },
            None => DeliveredBytes { snapshot_bytes: 0, other_bytes: compute_part_bytes(&item) },
        };
        self.donor_channels.record_arrival(donor, requested_at_us, delivered, context);
        let Some(stream) = stream else {
            self.charge_discarded_item(id, &item, context);
            return None;
        };
        let now_us = context.get_time_us();
        if lacks_memory {
            context.count_event("image_exceeds_memory");
            self.stop_stream(id, context);
            self.by_range.get_mut(&id)?.postpone_attempt(now_us);
            return None;
        }
        if let Some(size) = part_bytes {
            self.progress.record_part(size.max(MIN_PART_COST_BYTES as u64), context);
            self.arriving_ranges.insert(donor, id);
            if is_own {
                self.move_budget.record_own_progress(now_us);
            }
            context.log_backlogs.record_snapshot_part(now_us);
        }
        let is_rebuild = lacks_state(id, ranges);
        match stream.apply_item(id, item, allowance, ranges, context) {
            Ok(event) => {
                if part_bytes.is_none() {
                    self.by_range.get_mut(&id)?.progressed_at_us = now_us;
                }
                if matches!(event, Some(StreamEvent::Installed { .. })) {
                    self.awaiting_snapshot.remove(&id);
                    self.donor_queues.record_installation(donor);
                    self.last_rebuild_us = is_rebuild.then_some(now_us).or(self.last_rebuild_us);
                }
                if matches!(event, Some(StreamEvent::CaughtUp)) {
                    let range = ranges.find_mut(id)?;
                    // A donor that sends no snapshot sends no records either.
                    match !self.is_following(id) || self.is_report_due(range, context) {
                        true => range.report_catch_up(context),
                        false => self.caught_up_ranges.push(id),
                    }
                }
                return event;
            }
            Err(StreamEnd::Obsolete) => {}
            Err(StreamEnd::DiskFull { min_image_bytes }) => {
                tracing::warn!(
                    range = id.0,
                    min_image_bytes,
                    "no disk space for a replica's image"
                );
                self.by_range.get_mut(&id)?.record_min_image_bytes(min_image_bytes, now_us);
            }
            Err(StreamEnd::Probed { min_image_bytes }) => {
                self.by_range.get_mut(&id)?.record_min_image_bytes(min_image_bytes, now_us);
            }
            Err(StreamEnd::InvalidSnapshot(error)) => {
                tracing::error!(range = id.0, donor = donor.0, %error, "invalid snapshot")
            }
        }
        self.stop_stream(id, context);
        None
    }

    /// Returns whether the node has memory for `part_bytes` more of the image of range `id`.
    ///
    /// The unfinished images of all donors may exceed the node's room by one range, and the largest one may continue beyond
    /// that, so that the node becomes full. No image may exhaust the real memory, not even one that a majority needs.
    fn has_image_memory(
        &self,
        id: RangeId,
        part_bytes: u64,
        ranges: &RangeTable,
        context: &NodeContext,
    ) -> bool {
        let get_image_bytes = |id| self.find_stream(id).map_or(0, IncomingStream::get_image_bytes);
        let others = self.arriving_ranges.values().filter(|&&other| other != id);
        let other_sizes = others.map(|&other| get_image_bytes(other));
        let own_bytes = get_image_bytes(id) + part_bytes;
        let total_bytes = ranges.get_totals().get_memory_use().stored_bytes
            + own_bytes
            + other_sizes.clone().sum::<u64>();
        let (capacity, settings) = (context.get_capacity(), context.get_settings());
        let limit_bytes =
            capacity.get_memory_limit_bytes(settings).saturating_add(settings.max_range_bytes);
        id == RangeId::CONFIGURATION
            || (total_bytes <= capacity.get_exhaustion_bytes()
                && (total_bytes <= limit_bytes || other_sizes.max() <= Some(own_bytes)))
    }

    /// Ends the stream of range `id`, if any. If the catch-up is still needed, it then tries the next donor.
    pub fn stop_stream(&mut self, id: RangeId, context: &mut NodeContext) {
        if self.by_range.get_mut(&id).is_some_and(|catch_up| catch_up.stop_stream(context)) {
            self.enqueue_range(id);
        }
    }

    /// Ends the streams from `donor`, whose link was reset. Each is requested again after its next check.
    pub fn record_link_reset(&mut self, donor: NodeId) {
        *self.reset_counts.entry(donor).or_default() += 1;
    }

    /// Delays the next probe by the size of `item`, whose stream has ended. A donor sends until `Unfollow` arrives, which
    /// can be many times the size that the probe has measured.
    fn charge_discarded_item(&mut self, id: RangeId, item: &StreamItem, context: &mut NodeContext) {
        if let StreamItem::Snapshot(part) = item
            && context.lacks_disk_space(id)
        {
            context.count_event("image_part_discarded");
            self.next_probe_us += compute_part_bytes(part) / PROBE_BYTES_PER_US;
        }
    }

    fn get_reset_count(&self, donor: NodeId) -> u64 {
        self.reset_counts.get(&donor).copied().unwrap_or(0)
    }

    fn is_intact(&self, stream: &IncomingStream) -> bool {
        stream.reset_count == self.get_reset_count(stream.donor)
    }

    fn find_stream(&self, id: RangeId) -> Option<&IncomingStream> {
        self.by_range.get(&id)?.stream.as_ref()
    }

    fn get_or_insert(
        &mut self,
        epoch: &Epoch,
        may_close_itself: bool,
        now_us: u64,
    ) -> &mut CatchUp {
        self.by_range.entry(epoch.range).or_insert_with(|| {
            self.queue.push_back(epoch.range);
            Box::new(CatchUp::new(epoch, may_close_itself, now_us))
        })
    }

    /// Updates the indexes for a catch-up whose stream has just ended.
    fn enqueue_range(&mut self, id: RangeId) {
        self.awaiting_snapshot.remove(&id);
        self.queue.push_back(id);
    }

    /// Drops the catch-up of range `id` if it is not needed, and its stream if that is broken or stalled.
    fn check_catch_up(
        &mut self,
        id: RangeId,
        has_set_aside_files: bool,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) {
        let is_broken = self.find_stream(id).is_some_and(|stream| !self.is_intact(stream));
        let Some(catch_up) = self.by_range.get_mut(&id) else { return };
        let range = ranges.find(id);
        if let Some(range) = range {
            catch_up.record_epoch(range.get_epoch(), None);
        }
        catch_up.track_closings(ranges, context);
        if !catch_up.is_needed(has_set_aside_files, ranges, context) {
            if catch_up.stop_stream(context) {
                self.stream_limit.record_completion();
            }
            self.awaiting_snapshot.remove(&id);
            self.by_range.remove(&id);
        } else if is_broken {
            let stream = catch_up.stream.take().expect("is_broken requires a stream");
            context.release_image_space(stream.reserved_bytes);
            self.reports_immediately |= stream.is_following() && stream.is_limited;
            self.stream_limit.record_failure(self.by_range.len());
            self.enqueue_range(id);
        } else if catch_up.detect_stall(range, &mut self.donor_channels, context) {
            context.count_event("transfer_restarted");
            self.reports_immediately |= (catch_up.stream.as_ref()).is_some_and(|stream| {
                stream.is_following()
                    && (stream.is_limited || !context.links.is_suspected(stream.donor))
            });
            self.stream_limit.record_failure(self.by_range.len());
            self.stop_stream(id, context);
        }
    }

    /// Requests a stream for range `id` if an attempt is due. See [`CatchUp::is_exempt_from_limit`] for `is_urgent`.
    fn request_stream(
        &mut self,
        id: RangeId,
        is_urgent: bool,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) {
        let catch_up = self.by_range.get_mut(&id).filter(|catch_up| catch_up.stream.is_none());
        let now_us = context.get_time_us();
        let may_probe = now_us >= self.next_probe_us;
        let is_exempt =
            is_urgent && catch_up.as_ref().is_some_and(|item| item.is_exempt_from_limit(context));
        if let Some(catch_up) = catch_up
            && let Some(donor) = catch_up.send_request(
                self.stream_count,
                may_probe,
                &self.donor_queues,
                (!is_exempt).then_some(&self.stream_limit),
                ranges,
                context,
            )
        {
            let is_probe = catch_up.lacks_image_space(ranges, context);
            if is_probe {
                let probe_bytes = catch_up.get_min_image_bytes().max(MIN_PROBE_BYTES);
                self.next_probe_us = now_us + probe_bytes / PROBE_BYTES_PER_US;
            }
            let reset_count = self.reset_counts.get(&donor).copied().unwrap_or(0);
            let is_limited = self.stream_limit.is_active();
            let mut stream = IncomingStream::new(
                donor,
                self.stream_count,
                reset_count,
                is_probe,
                is_limited,
                now_us,
            );
            if self.buffers_snapshots && !context.lacks_disk_space(id) {
                stream.start_buffering();
            }
            catch_up.stream = Some(stream);
            self.stream_count += 1;
            self.donor_queues.record_request(donor);
            self.stream_limit.record_request(donor);
            self.donor_channels.request_probe(donor, now_us, true, context);
            self.awaiting_snapshot.insert(id);
        }
    }
}

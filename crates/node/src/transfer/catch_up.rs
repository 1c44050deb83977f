//! The catch-up of one range: whether it is still needed, and which donor to ask.

use epochkv_consensus::{Epoch, EpochNumber, NodeId, RangeId};

use super::donor_channels::DonorChannels;
use super::donor_queues::DonorQueues;
use super::incoming_stream::{DiskAllowance, IncomingStream, has_image_space};
use super::stream_limit::StreamLimit;
use crate::context::NodeContext;
use crate::format::{HeldState, PeerMessage};
use crate::range::{
    Range, RangeTable, has_majority_of_peers, is_bare_majority_draining, should_stop_following,
};

/// The wait before asking for a snapshot of a later epoch, in which the closing usually arrives by itself.
const CLOSING_WAIT_US: u64 = 600_000;
/// The same for a replica that the later epoch names, and whose watches would skip versions after a snapshot.
const WATCHED_CLOSING_WAIT_US: u64 = 2_000_000;
const RETRY_INTERVAL_US: u64 = 300_000;
/// The shortest interval between two probes of an image for which the disk or the memory has had no room.
const PROBE_INTERVAL_US: u64 = 3_000_000;
/// How long a learner continues without a reminder from the coordinator.
const LEARNER_TIMEOUT_US: u64 = 15_000_000;

/// Returns whether the replica of range `id` is missing or quarantined.
pub(super) fn lacks_state(id: RangeId, ranges: &RangeTable) -> bool {
    ranges.find(id).is_none_or(|range| range.data.is_quarantined)
}

/// A range whose state this node needs from a donor.
#[derive(Debug)]
pub(super) struct CatchUp {
    /// The latest known epoch.
    epoch: Epoch,
    /// A node that holds `epoch`. After a move it may be the only one, and no member.
    known_holder: Option<NodeId>,
    learner_until_us: u64,
    /// The size of the range up to which a full member follows it.
    pub max_range_bytes: Option<u64>,
    /// When the catch-up began, last received an item other than a part of a snapshot, or was last found stalled.
    pub progressed_at_us: u64,
    next_attempt_us: u64,
    /// The epoch of the local replica, and since when it waits for that closing.
    awaited_closing: Option<(EpochNumber, u64)>,
    attempt_count: usize,
    /// A lower bound on the size of the image, from the last attempt that ran out of disk space, or the last probe.
    min_image_bytes: u64,
    /// When that bound may be measured again. Deletes shrink an image.
    next_probe_us: u64,
    pub stream: Option<IncomingStream>,
}

impl CatchUp {
    /// Returns a catch-up to `epoch`. If the replica `may_close_itself`, the first request waits for the closing.
    pub fn new(epoch: &Epoch, may_close_itself: bool, now_us: u64) -> Self {
        Self {
            epoch: epoch.clone(),
            known_holder: None,
            learner_until_us: 0,
            max_range_bytes: None,
            progressed_at_us: now_us,
            next_attempt_us: if may_close_itself { now_us + CLOSING_WAIT_US } else { 0 },
            awaited_closing: None,
            attempt_count: 0,
            min_image_bytes: 1,
            next_probe_us: 0,
            stream: None,
        }
    }

    /// Notes that `epoch` exists, and that `holder` has it.
    pub fn record_epoch(&mut self, epoch: &Epoch, holder: Option<NodeId>) {
        if self.epoch.number < epoch.number {
            self.epoch = epoch.clone();
        }
        if self.epoch.number == epoch.number {
            self.known_holder = holder.or(self.known_holder);
        }
    }

    /// Restarts the wait for a closing whenever the local replica is in a new epoch and still behind. It must have the vote
    /// in both epochs: its peers then do not count it as failed, and have sent it every closing in between.
    pub fn track_closings(&mut self, ranges: &RangeTable, context: &mut NodeContext) {
        let (epoch, boot) = (&self.epoch, Some(context.get_boot()));
        let range = self.find_predecessor(ranges).filter(|range| {
            range.data.epoch_number < epoch.number
                && range.is_voting_or_switching()
                && epoch.members.iter().any(|member| member.boot == boot)
        });
        let Some(range) = range else { return self.awaited_closing = None };
        if self.awaited_closing.is_none_or(|(awaited, _)| awaited != range.data.epoch_number) {
            self.awaited_closing = Some((range.data.epoch_number, context.get_time_us()));
            // The answer is the closing, which the sealer's link may delay.
            if let Some(holder) = self.known_holder
                && range.data.id == epoch.range
                && !range.data.supervision.is_superseded
            {
                context.links.send_message(holder, &range.describe_holding(context));
            }
        }
    }

    /// Returns the local replica of the range, or else the one from which a split has made it.
    fn find_predecessor<'a>(&self, ranges: &'a RangeTable) -> Option<&'a Range> {
        ranges.find(self.epoch.range).or_else(|| ranges.find_ancestor(&self.epoch))
    }

    fn awaits_closing(&self, ranges: &RangeTable, context: &NodeContext) -> bool {
        self.awaited_closing.is_some_and(|(_, start_us)| {
            let wait_us = match self.find_predecessor(ranges) {
                Some(range) if range.data.volatile.is_watched => {
                    context.backoff.scale_duration(WATCHED_CLOSING_WAIT_US)
                }
                _ => CLOSING_WAIT_US,
            };
            context.get_time_us() < start_us + wait_us
        })
    }

    pub fn has_donor(&self, node: NodeId) -> bool {
        self.epoch.find_member(node).is_some() || self.known_holder == Some(node)
    }

    /// Notes that the coordinator still moves the range to this node, or that the copy shrinks a full member.
    pub fn renew_learner(&mut self, now_us: u64) {
        self.learner_until_us = now_us + LEARNER_TIMEOUT_US;
    }

    /// Withdraws [`Self::renew_learner`].
    pub fn end_learner(&mut self) {
        (self.learner_until_us, self.max_range_bytes) = (0, None);
    }

    /// Returns whether the node still requires the epoch, and a copy could still replace what it has.
    pub fn is_needed(
        &self,
        has_set_aside_files: bool,
        ranges: &RangeTable,
        context: &NodeContext,
    ) -> bool {
        let (own_id, epoch) = (context.get_own_id(), &self.epoch);
        // The image of a new replica could take the space that the log needs, which would stop the node.
        let lacks_space =
            context.lacks_disk_space(epoch.range) && ranges.find(epoch.range).is_none();
        let is_required = match epoch.find_member(own_id) {
            Some(_) => !context.is_recorded_elsewhere(epoch),
            None => context.get_time_us() < self.learner_until_us && !lacks_space,
        };
        let is_possible = match ranges.find(epoch.range) {
            Some(range) => range.data.epoch_number < epoch.number || range.needs_donor(),
            None => ranges.is_after_removal(epoch, own_id),
        };
        // Set-aside files are removed only after the rebuild, so it must not wait for their space. `has_image_space`
        // still limits each image.
        let awaits_space = lacks_space && !has_set_aside_files;
        // A slow node spends its time on forwarding its clients' requests.
        let is_slow_and_optional = context.is_slow() && !self.is_awaited_by_move(context);
        let awaits_room =
            context.get_time_us() >= self.learner_until_us && should_stop_following(epoch, context);
        let is_postponed = (awaits_room
            && !(has_set_aside_files && lacks_state(epoch.range, ranges)))
            || ((is_slow_and_optional || awaits_space) && has_majority_of_peers(epoch, context));
        is_required && is_possible && !context.is_leaving() && !is_postponed
    }

    /// Returns whether an urgent attempt ignores the [`StreamLimit`], because the range or the cluster may depend on it.
    pub fn is_exempt_from_limit(&self, context: &NodeContext) -> bool {
        self.epoch.range == RangeId::CONFIGURATION || !has_majority_of_peers(&self.epoch, context)
    }

    /// Returns whether the latest known epoch has `node` as a member.
    pub fn has_member(&self, node: NodeId) -> bool {
        self.epoch.find_member(node).is_some()
    }

    /// Returns whether a move waits for this catch-up, because the node has accepted the replica as a learner, or a drain
    /// needs it as a holder.
    fn is_awaited_by_move(&self, context: &NodeContext) -> bool {
        self.epoch.find_member(context.get_own_id()).is_none()
            || is_bare_majority_draining(&self.epoch, context)
    }

    /// Returns whether the stream's donor has failed, or has left the replica `range` behind.
    pub fn detect_stall(
        &mut self,
        range: Option<&Range>,
        channels: &mut DonorChannels,
        context: &mut NodeContext,
    ) -> bool {
        let is_behind = range.is_none_or(|range| {
            range.data.epoch_number < self.epoch.number || range.replica.lacks_base()
        });
        self.stream.as_mut().is_some_and(|stream| stream.detect_stall(is_behind, channels, context))
    }

    pub fn get_min_image_bytes(&self) -> u64 {
        self.min_image_bytes
    }

    pub fn record_min_image_bytes(&mut self, min_image_bytes: u64, now_us: u64) {
        self.min_image_bytes = min_image_bytes;
        self.next_probe_us = now_us + PROBE_INTERVAL_US;
    }

    pub fn select_disk_allowance(
        &self,
        ranges: &RangeTable,
        context: &NodeContext,
    ) -> DiskAllowance {
        let id = self.epoch.range;
        if !context.lacks_disk_space(id) {
            return DiskAllowance::Normal;
        }
        match (ranges.find(id), has_majority_of_peers(&self.epoch, context)) {
            (None, true) => DiskAllowance::Optional,
            (Some(_), false) => DiskAllowance::Essential,
            (Some(_), true) if self.max_range_bytes.is_some() => DiskAllowance::Essential,
            _ => DiskAllowance::Normal,
        }
    }

    /// Returns whether the disk has no room for the image, at its last known size.
    pub fn lacks_image_space(&self, ranges: &RangeTable, context: &NodeContext) -> bool {
        let id = self.epoch.range;
        let allowance = self.select_disk_allowance(ranges, context);
        context.lacks_disk_space(id)
            && !has_image_space(id, ranges, 0, self.min_image_bytes, allowance, context)
    }

    /// Asks the next donor for a stream with the ID `stream`, if an attempt is due. Returns the donor. An image without
    /// room is requested only if the node `may_probe` its size. A donor at its `limit` is skipped for a later named member.
    pub fn send_request(
        &mut self,
        stream: u64,
        may_probe: bool,
        queues: &DonorQueues,
        limit: Option<&StreamLimit>,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> Option<NodeId> {
        if context.get_time_us() < self.next_attempt_us || self.awaits_closing(ranges, context) {
            return None;
        }
        if self.awaits_parent_removal(ranges, context) {
            context.count_event("copy_awaits_parent_removal");
            return None;
        }
        let range = ranges.find(self.epoch.range);
        if self.lacks_image_space(ranges, context) {
            context.count_event("copy_awaits_disk_space");
            let is_probe_due = may_probe && context.get_time_us() >= self.next_probe_us;
            let allowance = self.select_disk_allowance(ranges, context);
            if !is_probe_due || !has_image_space(self.epoch.range, ranges, 0, 1, allowance, context)
            {
                return None;
            }
        }
        let donors = self.list_donors(range, context);
        let mut donor = *donors.get(self.attempt_count % donors.len().max(1))?;
        if self.attempt_count == 0 && lacks_state(self.epoch.range, ranges) {
            donor = self.find_idle_donor(&donors, queues, context)?;
        }
        if let Some(limit) = limit.filter(|limit| !limit.has_capacity(donor)) {
            let later_donors = donors.iter().copied().skip_while(|&node| node != donor);
            let (skipped_count, next) = later_donors
                .enumerate()
                .find(|&(_, node)| self.is_named(node) && limit.has_capacity(node))?;
            self.attempt_count += skipped_count;
            donor = next;
        }
        if !self.has_donor(donor) {
            context.count_event("earlier_member_asked");
        }
        // Every second pass over the donors also accepts an earlier epoch.
        let is_fallback = self.attempt_count / donors.len() % 2 == 1
            && self.epoch.find_member(context.get_own_id()).is_some();
        let epoch_number =
            if is_fallback { self.get_fallback_epoch_number(range) } else { self.epoch.number };
        let is_quarantined = range.is_some_and(|range| range.data.is_quarantined);
        let held = range.map(|range| range.replica.get_log()).map(|log| HeldState {
            epoch_number: log.get_epoch().number,
            executed: log.get_executed(),
            end: log.get_end(),
            // A delta since 0 has every record.
            horizon_floor_s: if is_quarantined { 0 } else { log.get_header().horizon_floor_s },
        });
        let range = self.epoch.range;
        context
            .links
            .send_message(donor, &PeerMessage::Follow { range, stream, epoch_number, held });
        Some(donor)
    }

    /// Returns the first named member of `donors` with capacity for a full image, or `None` if the image is to wait for one.
    /// One link limits the rate, so a rebuild uses them all, unless the first donor is in its own region.
    fn find_idle_donor(
        &self,
        donors: &[NodeId],
        queues: &DonorQueues,
        context: &NodeContext,
    ) -> Option<NodeId> {
        let (epoch, first) = (&self.epoch, donors[0]);
        let (is_remote, _) = context.get_distance(first);
        if !is_remote || !self.is_named(first) || epoch.range == RangeId::CONFIGURATION {
            return Some(first);
        }
        donors.iter().copied().find(|&node| self.is_named(node) && queues.has_capacity(node))
    }

    fn is_named(&self, node: NodeId) -> bool {
        let epoch = &self.epoch;
        epoch.find_member(node).is_some_and(|index| epoch.get_member(index).boot.is_some())
    }

    /// Delays the next attempt, because the node has had no memory for the image.
    pub fn postpone_attempt(&mut self, now_us: u64) {
        self.next_attempt_us = now_us + PROBE_INTERVAL_US;
    }

    /// Ends the stream, so that the next donor is tried. Returns whether there was one.
    pub fn stop_stream(&mut self, context: &mut NodeContext) -> bool {
        let Some(stream) = self.stream.take() else { return false };
        context.release_image_space(stream.reserved_bytes);
        self.attempt_count += 1;
        self.next_attempt_us =
            context.get_time_us() + context.backoff.scale_duration(RETRY_INTERVAL_US);
        let message = PeerMessage::Unfollow { range: self.epoch.range, stream: stream.id };
        context.links.send_message(stream.donor, &message);
        true
    }

    /// Returns whether the range is a part of a split whose parent is still here, and a majority of it runs without this
    /// node. That majority records the part, which removes the parent. An earlier copy would store its keys twice.
    fn awaits_parent_removal(&self, ranges: &RangeTable, context: &NodeContext) -> bool {
        let epoch = &self.epoch;
        ranges.find_ancestor(epoch).is_some()
            && epoch.members.iter().all(|member| member.boot != Some(context.get_boot()))
            && has_majority_of_peers(epoch, context)
    }

    /// Returns the holders that are not suspected: the named members first, and the nearest of those first. The members of
    /// the epoch of the local replica `range` are last. After a move, only they have what it needs to close that epoch.
    fn list_donors(&self, range: Option<&Range>, context: &mut NodeContext) -> Vec<NodeId> {
        let members = self.epoch.members.iter();
        let members = members.map(|member| (u8::from(member.boot.is_none()), member.node));
        let holder = self.known_holder.map(|node| (1, node));
        let earlier_members =
            range.into_iter().flat_map(|range| &range.data.nodes).map(|&node| (2, node));
        let mut donors: Vec<(u8, NodeId)> = Vec::new();
        for (rank, node) in members.chain(holder).chain(earlier_members) {
            if node != context.get_own_id() && donors.iter().all(|&(_, other)| other != node) {
                donors.push((rank, node));
            }
        }
        donors
            .iter()
            .for_each(|&(_, node)| context.links.monitor_peer(node, context.get_time_us()));
        donors.retain(|&(_, node)| !context.links.is_suspected(node));
        donors.sort_by_cached_key(|&(rank, node)| (rank, context.get_distance(node)));
        donors.into_iter().map(|(_, node)| node).collect()
    }

    /// Returns the earliest epoch whose snapshot helps `range` to close an epoch before `self.epoch`.
    ///
    /// If the only holder of `self.epoch` is lost, the other members must close its predecessor again, and may need this
    /// member for their quorum.
    fn get_fallback_epoch_number(&self, range: Option<&Range>) -> EpochNumber {
        let Some(range) = range else { return EpochNumber(self.epoch.number.0.saturating_sub(1)) };
        let needs_copy = range.needs_donor()
            && (range.replica.lacks_base() || !range.data.supervision.is_caught_up);
        self.epoch.number.min(range.data.epoch_number + u64::from(!needs_copy))
    }
}

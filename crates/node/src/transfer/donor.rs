//! The sending side of catch-up.

use std::collections::BTreeMap;

use epochkv_consensus::{EpochNumber, NodeId, RangeId};
use rustc_hash::FxHashMap;

use super::transfer_rate::TransferRate;
use crate::Channel;
use crate::background_budget::scale_by_delay;
use crate::context::NodeContext;
use crate::format::{HeldState, PeerMessage, SnapshotPart, SnapshotParts, StreamItem};
use crate::network::{AwaitedSync, SNAPSHOT_WINDOW_BYTES};
use crate::range::durations::MeasurementExport;
use crate::range::{OutgoingStream, Range, RangeTable, SnapshotTarget, send_item};

/// The least that a part is charged, because the follower must log and install even an empty range.
pub(super) const MIN_PART_COST_BYTES: i64 = 2 << 10;
/// The same for a part of a delta, because finding nothing to send also takes time.
const MIN_DELTA_PART_COST_BYTES: i64 = 8 << 10;
/// The rate rises only below this processing delay, from which admission limits the requests.
const MAX_PROCESSING_DELAY_MS: u16 = 30;
/// It also needs a round trip that has grown by less than this share or this time. That includes queues in the network.
const MAX_ROUND_TRIP_GROWTH_PERCENT: u64 = 10;
const MIN_ROUND_TRIP_GROWTH_US: u64 = 10_000;
/// The time between flushes that only continue a snapshot.
const PUMP_INTERVAL_US: u64 = 4_000;

/// A follower's request for a stream.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FollowRequest {
    pub node: NodeId,
    pub range: RangeId,
    pub stream: u64,
    /// The earliest epoch that the follower accepts.
    pub epoch_number: EpochNumber,
    pub held: Option<HeldState>,
}

/// A request whose snapshot is not completely sent.
struct QueuedSnapshot {
    request: FollowRequest,
    /// Taken when its turn comes, so that no records accumulate before.
    parts: Option<SnapshotParts>,
    /// From the start of the export until the first part.
    measurements: Option<MeasurementExport>,
    min_part_cost_bytes: i64,
}

/// The queued snapshots of one follower, at most one per range.
#[derive(Default)]
struct SnapshotQueue {
    /// By the request's sequence number.
    snapshots: BTreeMap<u64, QueuedSnapshot>,
    sequence_numbers: FxHashMap<RangeId, u64>,
    /// The shortest round trip to the follower since the queue was empty.
    min_round_trip_us: Option<u64>,
}

impl SnapshotQueue {
    /// Returns whether this node or the follower `node` is saturated, or the transfer has lengthened their round trip.
    fn detect_delay(&mut self, node: NodeId, context: &NodeContext) -> bool {
        let round_trip_us = context.links.find_peer(node).and_then(|peer| peer.get_round_trip_us());
        self.min_round_trip_us = self.min_round_trip_us.into_iter().chain(round_trip_us).min();
        let max_round_trip_us = (self.min_round_trip_us).map(|us| {
            us + (us * MAX_ROUND_TRIP_GROWTH_PERCENT / 100).max(MIN_ROUND_TRIP_GROWTH_US)
        });
        round_trip_us > max_round_trip_us
            || context.links.get_pair_processing_delay_ms(node, context.get_time_us())
                >= MAX_PROCESSING_DELAY_MS
    }

    /// Removes the snapshot of `range` if `is_selected` accepts its stream's ID.
    fn remove_snapshot(&mut self, range: RangeId, is_selected: impl Fn(u64) -> bool) {
        if let Some(&number) = self.sequence_numbers.get(&range)
            && is_selected(self.snapshots[&number].request.stream)
        {
            self.snapshots.remove(&number);
            self.sequence_numbers.remove(&range);
        }
    }
}

/// Sends one snapshot at a time to each follower, under a rate limit for the whole node.
#[derive(Default)]
pub(crate) struct Donor {
    queues: BTreeMap<NodeId, SnapshotQueue>,
    request_count: u64,
    rate: TransferRate,
}

impl Range {
    /// Returns whether the follower has executed everything that this replica has.
    fn is_covered_by(&self, held: HeldState) -> bool {
        held.epoch_number == self.data.epoch_number
            && held.executed.covers_all(&self.replica.get_log().get_executed())
    }

    /// Returns whether the follower has executed a command that this replica does not hold.
    fn is_behind(&self, held: HeldState) -> bool {
        held.epoch_number == self.data.epoch_number
            && !self.replica.get_log().get_end().covers_all(&held.executed)
    }

    /// Returns the horizon from which a delta suffices. That needs every command that the follower may have executed to
    /// have executed here, since the delta corrects only the keys that this replica has changed.
    fn find_delta_start_s(&self, held: HeldState) -> Option<u32> {
        let is_ahead = held.epoch_number < self.data.epoch_number
            || (held.epoch_number == self.data.epoch_number
                && self.replica.get_log().get_executed().covers_all(&held.end));
        let store = self.data.durable.state.find_store()?;
        (is_ahead && store.can_export_since(held.horizon_floor_s)).then_some(held.horizon_floor_s)
    }
}

impl Donor {
    pub fn get_next_deadline_us(&self) -> u64 {
        if self.queues.is_empty() {
            u64::MAX
        } else {
            self.rate.get_refill_time_us() + PUMP_INTERVAL_US
        }
    }

    /// Queues or refuses `request`, which replaces the follower's earlier stream of the range. `is_catching_up` if this
    /// node's own replica depends on a donor.
    pub fn handle_follow(
        &mut self,
        request: FollowRequest,
        is_catching_up: bool,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) {
        let FollowRequest { node, range, stream, epoch_number, held } = request;
        self.remove_stream(node, range, |_| true, ranges);
        if let Some(local) =
            ranges.find(range).filter(|local| local.data.epoch_number >= epoch_number)
        {
            if local.data.is_quarantined {
                context.count_event("donor_quarantined");
            } else if is_catching_up && held.is_some_and(|held| local.is_covered_by(held)) {
                // A snapshot ends the streams of its receiver, so followers that copy each other would never stop.
                context.count_event("transfer_unnecessary");
                send_item(node, range, stream, StreamItem::CaughtUp, context);
            } else if held.is_some_and(|held| local.is_behind(held)) {
                // The follower would reject the snapshot, and ask again.
                context.count_event("donor_behind");
                // Only a closing gives this replica the rest, and that may need the follower as a holder.
                if !local.is_serving() {
                    send_item(node, range, stream, StreamItem::CaughtUp, context);
                }
            } else {
                // A member that rebuilds its replica cannot refuse it, and would otherwise stop the range's writes.
                if held.is_none()
                    && local.data.nodes.contains(&node)
                    && context.get_capacity().get_exempt_record_bytes() > 0
                {
                    context.links.send_message(node, &PeerMessage::ExemptRecords);
                }
                self.request_count += 1;
                let queue = self.queues.entry(node).or_default();
                let snapshot = QueuedSnapshot {
                    request,
                    parts: None,
                    measurements: None,
                    min_part_cost_bytes: MIN_PART_COST_BYTES,
                };
                queue.snapshots.insert(self.request_count, snapshot);
                queue.sequence_numbers.insert(range, self.request_count);
                return;
            }
        }
        send_item(node, range, stream, StreamItem::End, context);
    }

    /// Stops the stream of `range` to `node` if `is_selected` accepts its ID, without telling the follower.
    pub fn remove_stream(
        &mut self,
        node: NodeId,
        range: RangeId,
        is_selected: impl Fn(u64) -> bool,
        ranges: &mut RangeTable,
    ) {
        if let Some(queue) = self.queues.get_mut(&node) {
            queue.remove_snapshot(range, &is_selected);
        }
        if let Some(range) = ranges.find_mut(range) {
            let streams = &mut range.data.volatile.streams;
            streams.retain(|stream| stream.node != node || !is_selected(stream.id));
        }
    }

    /// Drops the queued snapshots for `node`, whose link was reset. [`RangeTable::record_link_reset`] ends its streams.
    pub fn record_link_reset(&mut self, node: NodeId) {
        self.queues.remove(&node);
    }

    /// Continues the queued snapshots, oldest first, as far as the rate limit and the links permit.
    pub fn send_snapshots(&mut self, ranges: &mut RangeTable, context: &mut NodeContext) {
        let now_us = context.get_time_us();
        let detect_delay = || {
            let queues = self.queues.iter_mut();
            queues.fold(false, |is_delayed, (&node, queue)| {
                queue.detect_delay(node, context) || is_delayed
            })
        };
        self.rate.refill_budget(detect_delay, context.get_settings(), now_us);
        while self.rate.has_budget() {
            let has_capacity = |node| {
                (context.links.find_peer(node)).is_none_or(|peer| {
                    peer.get_buffered_bytes(Channel::Bulk) < SNAPSHOT_WINDOW_BYTES
                })
            };
            // The follower's checkpoint cannot end before a snapshot that has started.
            let has_log_space = |node, queue: &SnapshotQueue| {
                context.log_backlogs.get_peer_backlog(node).admits_snapshots()
                    || queue.snapshots.values().next().is_some_and(|first| first.parts.is_some())
            };
            let ready = (self.queues.iter_mut())
                .filter(|(node, queue)| has_capacity(**node) && has_log_space(**node, queue));
            let heads =
                ready.filter_map(|(_, queue)| Some((*queue.snapshots.keys().next()?, queue)));
            let Some((number, queue)) = heads.min_by_key(|&(number, _)| number) else { break };
            let snapshot = queue.snapshots.get_mut(&number).expect("it is the first key");
            match snapshot.send_next_part(ranges, context) {
                // A transfer takes only the CPU time that requests leave, here and at the follower.
                Some(cost_bytes) => {
                    let delay_ms =
                        context.links.get_pair_processing_delay_ms(snapshot.request.node, now_us);
                    self.rate.charge_bytes(scale_by_delay(cost_bytes as u64, delay_ms));
                }
                None => {
                    let range = snapshot.request.range;
                    queue.remove_snapshot(range, |_| true);
                }
            }
        }
        self.queues.retain(|_, queue| !queue.snapshots.is_empty());
    }
}

impl QueuedSnapshot {
    /// Sends the next part and returns its cost in bytes, or ends the snapshot and returns `None`.
    fn send_next_part(
        &mut self,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) -> Option<i64> {
        let FollowRequest { node, range: id, stream: stream_id, .. } = self.request;
        let mut range = ranges.find_mut(id);
        if let Some(range) = range.as_mut().filter(|_| self.parts.is_none()) {
            self.start_export(range, context);
        }
        let mut streams = range.into_iter().flat_map(|range| &mut range.data.volatile.streams);
        let stream = streams.find(|stream| (stream.node, stream.id) == (node, stream_id));
        let (Some(stream), Some(parts)) = (stream, &mut self.parts) else {
            send_item(node, id, stream_id, StreamItem::End, context);
            return None;
        };
        if let Some(item) = self.measurements.as_mut().and_then(|export| export.take_item(context))
        {
            context.count_event("transfer_measurements");
            return Some(
                send_item(node, id, stream_id, StreamItem::Measurements(item), context) as i64
            );
        }
        self.measurements = None;
        if let Some(part) = parts.next() {
            // The restarts only continue the header.
            let min_cost_bytes = if matches!(part, SnapshotPart::Restarts(_)) {
                0
            } else {
                self.min_part_cost_bytes
            };
            let part_bytes = send_item(node, id, stream_id, StreamItem::Snapshot(part), context);
            stream.snapshot_bytes += part_bytes;
            return Some((part_bytes as i64).max(min_cost_bytes));
        }
        send_item(node, id, stream_id, StreamItem::SnapshotEnd, context);
        for message in stream.backlog.take().into_iter().flatten() {
            context
                .links
                .get_body(node, Channel::Bulk, Some(AwaitedSync::Next))
                .extend_from_slice(&message);
        }
        send_item(node, id, stream_id, StreamItem::CaughtUp, context);
        None
    }

    /// Clones the state of `range`, and starts to collect its later records.
    fn start_export(&mut self, range: &mut Range, context: &mut NodeContext) {
        let since_s = self.request.held.and_then(|held| range.find_delta_start_s(held));
        context.count_event(if since_s.is_some() { "transfer_delta" } else { "transfer_full" });
        if since_s.is_some() {
            // The pages that a part reads are no more than the range has.
            let data_bytes = range.data.durable.state.get_stats().data_bytes as i64;
            self.min_part_cost_bytes =
                data_bytes.clamp(MIN_PART_COST_BYTES, MIN_DELTA_PART_COST_BYTES);
        }
        // The configuration range has no keys, although its interval covers all of them.
        self.measurements = (range.data.id != RangeId::CONFIGURATION)
            .then(|| MeasurementExport::new(range.data.interval.clone()));
        self.parts = Some(range.export_snapshot(SnapshotTarget::Follower { since_s }));
        range.data.volatile.streams.push(OutgoingStream {
            node: self.request.node,
            id: self.request.stream,
            backlog: Some(Vec::new()),
            backlog_bytes: 0,
            snapshot_bytes: 0,
        });
    }
}

//! The sending side of catch-up.

use std::collections::VecDeque;

use epochkv_consensus::{NodeId, RangeId};

use crate::encoding::encode_into;
use crate::network::{HeldState, IMAGE_WINDOW_BYTES, PeerMessage, StreamItem};
use crate::range::{ImageParts, Range, RangeData, Recipient};
use crate::shared::Shared;
use crate::version::VersionedContent;
use crate::{Channel, Node};

/// The most image bytes per flush, which bounds the delay that a transfer adds to votes.
const MAX_BURST_BYTES: i64 = 256 << 10;
/// The least that a part is charged, because finding nothing to send also takes time.
const MIN_PART_COST_BYTES: i64 = 8 << 10;
/// The time between flushes that only continue an image.
const PUMP_INTERVAL_US: u64 = 4_000;

/// A follower that receives this replica's records.
#[derive(Debug)]
pub(crate) struct OutgoingStream {
    pub node: NodeId,
    id: u64,
    /// The encoded records that wait for the end of the image.
    backlog: Option<Vec<Vec<u8>>>,
    backlog_bytes: usize,
    /// The image bytes sent so far. `backlog_bytes` may exceed `max_link_buffer_bytes` by as much, so that an image of
    /// any size completes while it is sent faster than new records arrive.
    image_bytes: usize,
}

/// A request for a stream whose image is not completely sent.
struct QueuedImage {
    node: NodeId,
    range: RangeId,
    stream: u64,
    held: Option<HeldState>,
    /// Taken when its turn comes, so that no records accumulate before.
    parts: Option<ImageParts>,
}

/// Sends one image at a time to each follower, under a rate limit for the whole node.
#[derive(Default)]
pub(crate) struct Donor {
    queue: VecDeque<QueuedImage>,
    budget_bytes: i64,
    refilled_at_us: u64,
}

impl Donor {
    pub fn get_next_deadline_us(&self) -> u64 {
        if self.queue.is_empty() { u64::MAX } else { self.refilled_at_us + PUMP_INTERVAL_US }
    }
}

/// Sends `item` and returns its size.
fn send_item(
    node: NodeId,
    range: RangeId,
    stream: u64,
    item: StreamItem,
    shared: &mut Shared,
) -> usize {
    item.assert_supported(shared.get_cluster_version());
    let body = shared.network.get_body(node, Channel::Bulk);
    let start = body.len();
    encode_into(&PeerMessage::<()>::Stream { range, stream, item: Box::new(item) }, body);
    body.len() - start
}

impl RangeData {
    pub fn send_to_followers(&mut self, build_item: impl Fn() -> StreamItem, shared: &mut Shared) {
        let (range, max_bytes) = (self.id, shared.config.settings.max_link_buffer_bytes);
        self.activity.streams.retain_mut(|stream| {
            let Some(backlog) = &mut stream.backlog else {
                send_item(stream.node, range, stream.id, build_item(), shared);
                return true;
            };
            let mut message = Vec::new();
            encode_into(
                &PeerMessage::<()>::Stream {
                    range,
                    stream: stream.id,
                    item: Box::new(build_item()),
                },
                &mut message,
            );
            stream.backlog_bytes += message.len();
            backlog.push(message);
            stream.backlog_bytes <= max_bytes.saturating_add(stream.image_bytes)
        });
    }

    /// Tells the followers to find another donor.
    pub fn end_streams(&mut self, shared: &mut Shared) {
        for stream in self.activity.streams.drain(..) {
            send_item(stream.node, self.id, stream.id, StreamItem::End, shared);
        }
    }
}

impl Range {
    /// Returns whether the follower has executed everything that this replica has.
    fn is_covered_by(&self, held: HeldState) -> bool {
        held.epoch_number == self.data.epoch_number
            && held.executed.covers_all(&self.replica.get_log().get_executed())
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

impl Node {
    pub(crate) fn handle_follow(
        &mut self,
        node: NodeId,
        range: RangeId,
        stream: u64,
        epoch_number: u64,
        held: Option<HeldState>,
    ) {
        self.remove_streams(|other_node, other_range, _| {
            (other_node, other_range) == (node, range)
        });
        if let Some(local) =
            self.ranges.find(range).filter(|local| local.data.epoch_number >= epoch_number)
        {
            // An image ends the streams of its receiver, so followers that copy each other would never stop.
            if !self.catch_ups.contains_key(&range)
                || !held.is_some_and(|held| local.is_covered_by(held))
            {
                return self.donor.queue.push_back(QueuedImage {
                    node,
                    range,
                    stream,
                    held,
                    parts: None,
                });
            }
            self.shared.count_event("transfer_unnecessary");
            send_item(node, range, stream, StreamItem::CaughtUp, &mut self.shared);
        }
        send_item(node, range, stream, StreamItem::End, &mut self.shared);
    }

    /// Stops the streams that `is_selected` picks by follower, range and stream ID, without telling the followers.
    pub(crate) fn remove_streams(&mut self, is_selected: impl Fn(NodeId, RangeId, u64) -> bool) {
        self.donor.queue.retain(|image| !is_selected(image.node, image.range, image.stream));
        for range in self.ranges.iter_mut() {
            let id = range.data.id;
            range.data.activity.streams.retain(|stream| !is_selected(stream.node, id, stream.id));
        }
    }

    /// Continues the queued images, as far as the rate limit and the links permit.
    pub(crate) fn send_images(&mut self) {
        let (now_us, donor) = (self.shared.now_us, &mut self.donor);
        let elapsed_us =
            (now_us - std::mem::replace(&mut donor.refilled_at_us, now_us)).min(1_000_000);
        let refill_bytes =
            self.shared.config.settings.transfer_bytes_per_s.saturating_mul(elapsed_us) / 1_000_000;
        donor.budget_bytes = (donor.budget_bytes + refill_bytes as i64).min(MAX_BURST_BYTES);
        while self.donor.budget_bytes > 0 {
            let has_capacity = |node| {
                self.shared
                    .network
                    .find_peer(node)
                    .is_none_or(|peer| peer.get_buffered_bytes(Channel::Bulk) < IMAGE_WINDOW_BYTES)
            };
            let Some(index) = self.donor.queue.iter().position(|image| has_capacity(image.node))
            else {
                break;
            };
            if !self.send_next_part(index) {
                self.donor.queue.remove(index);
            }
        }
    }

    /// Sends the next part of the queued image at `index`, and returns whether more follow.
    fn send_next_part(&mut self, index: usize) -> bool {
        let (shared, image) = (&mut self.shared, &mut self.donor.queue[index]);
        let (node, id, stream_id) = (image.node, image.range, image.stream);
        let mut range = self.ranges.find_mut(id);
        if let Some(range) = range.as_mut().filter(|_| image.parts.is_none()) {
            let since_s = image.held.and_then(|held| range.find_delta_start_s(held));
            shared.count_event(if since_s.is_some() { "transfer_delta" } else { "transfer_full" });
            image.parts = Some(range.export_image(Recipient::Follower { since_s }));
            range.data.activity.streams.push(OutgoingStream {
                node,
                id: stream_id,
                backlog: Some(Vec::new()),
                backlog_bytes: 0,
                image_bytes: 0,
            });
        }
        let stream = range.and_then(|range| {
            range
                .data
                .activity
                .streams
                .iter_mut()
                .find(|stream| (stream.node, stream.id) == (node, stream_id))
        });
        let (Some(stream), Some(parts)) = (stream, &mut image.parts) else {
            send_item(node, id, stream_id, StreamItem::End, shared);
            return false;
        };
        if let Some(part) = parts.next() {
            let part_bytes = send_item(node, id, stream_id, StreamItem::Image(part), shared);
            stream.image_bytes += part_bytes;
            self.donor.budget_bytes -= (part_bytes as i64).max(MIN_PART_COST_BYTES);
            return true;
        }
        send_item(node, id, stream_id, StreamItem::ImageEnd, shared);
        for message in stream.backlog.take().into_iter().flatten() {
            shared.network.get_body(node, Channel::Bulk).extend_from_slice(&message);
        }
        send_item(node, id, stream_id, StreamItem::CaughtUp, shared);
        false
    }
}

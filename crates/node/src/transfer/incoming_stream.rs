//! Applies the items of one stream to the follower's replica.

use std::sync::Arc;

use epochkv_consensus::{Closing, Label, NodeId, Outputs, RangeId, Record};

use crate::durability::{Labeler, LogRecord};
use crate::network::StreamItem;
use crate::range::{ImageBuilder, ImageError, ImagePart, RangeTable};
use crate::shared::Shared;

/// A donor whose stream leaves the follower behind for this long is replaced.
const STALL_TIMEOUT_US: u64 = 3_000_000;

/// What the node must do after an item of a stream.
#[derive(Debug)]
pub(crate) enum StreamEvent {
    /// An image has replaced the replica, whose requests must start again if it `had_requests`.
    Installed { had_requests: bool },
    /// The replica must execute this closing of its epoch.
    Closed(Arc<Closing>),
    /// The replica holds what its donor holds, and can take the messages that arrived early.
    CaughtUp,
}

/// Why a stream is of no further use.
#[derive(Debug)]
pub(super) enum StreamEnd {
    /// The donor has ended it, or the replica has moved past it.
    Obsolete,
    InvalidImage(ImageError),
}

impl From<ImageError> for StreamEnd {
    fn from(error: ImageError) -> Self {
        Self::InvalidImage(error)
    }
}

#[derive(Debug)]
enum Phase {
    Requested,
    /// The image's first part was logged at `position`.
    Installing {
        image: Box<ImageBuilder>,
        position: u64,
    },
    Following {
        behind_since_us: Option<u64>,
    },
}

#[derive(Debug)]
pub(super) struct IncomingStream {
    pub donor: NodeId,
    pub id: u64,
    /// The count of resets of the donor's link when the stream was requested. A later reset ends the stream.
    pub reset_count: u64,
    phase: Phase,
}

impl IncomingStream {
    pub fn new(donor: NodeId, id: u64, reset_count: u64) -> Self {
        Self { donor, id, reset_count, phase: Phase::Requested }
    }

    /// Returns whether the image is installed, and the donor's records follow.
    pub fn is_following(&self) -> bool {
        matches!(self.phase, Phase::Following { .. })
    }

    /// Returns the log position of the image that is being installed.
    pub fn find_image_position(&self) -> Option<u64> {
        match self.phase {
            Phase::Installing { position, .. } => Some(position),
            Phase::Requested | Phase::Following { .. } => None,
        }
    }

    /// Returns whether the donor is suspected, or the replica `is_behind` for longer than [`STALL_TIMEOUT_US`].
    pub fn detect_stall(&mut self, is_behind: bool, shared: &mut Shared) -> bool {
        let now_us = shared.now_us;
        shared.network.monitor_peer(self.donor, now_us);
        if let Phase::Following { behind_since_us } = &mut self.phase {
            *behind_since_us = behind_since_us.or(Some(now_us)).filter(|_| is_behind);
            if behind_since_us.is_some_and(|since_us| now_us > since_us + STALL_TIMEOUT_US) {
                return true;
            }
        }
        shared.network.is_suspected(self.donor)
    }

    /// Applies `item` to the replica of range `id`.
    pub fn apply_item(
        &mut self,
        id: RangeId,
        item: StreamItem,
        ranges: &mut RangeTable,
        shared: &mut Shared,
    ) -> Result<Option<StreamEvent>, StreamEnd> {
        match item {
            StreamItem::Image(part) => self.add_image_part(id, part, ranges, shared).map(|()| None),
            StreamItem::ImageEnd => self.finish_image(id, ranges, shared).map(Some),
            StreamItem::Record(epoch_number, record) => {
                follow_record(id, epoch_number, record, ranges, shared).map(|()| None)
            }
            StreamItem::Close(epoch_number, closing) => {
                let range = ranges.find(id).filter(|range| range.data.epoch_number == epoch_number);
                Ok(range.map(|_| StreamEvent::Closed(closing)))
            }
            StreamItem::CaughtUp => {
                let range = ranges.schedule(id).ok_or(StreamEnd::Obsolete)?;
                range.data.supervision.is_caught_up = true;
                range.broadcast_message(&range.describe_holding(), shared);
                Ok(Some(StreamEvent::CaughtUp))
            }
            StreamItem::End => Err(StreamEnd::Obsolete),
        }
    }

    fn add_image_part(
        &mut self,
        id: RangeId,
        part: ImagePart,
        ranges: &RangeTable,
        shared: &mut Shared,
    ) -> Result<(), StreamEnd> {
        let (position, logged_part) = (shared.log.get_next_position(), part.clone());
        match (part, &mut self.phase) {
            (ImagePart::Header(header), Phase::Requested) => {
                let image = Box::new(ImageBuilder::new(*header, ranges.find(id))?);
                self.phase = Phase::Installing { image, position };
            }
            (part, Phase::Installing { image, .. }) => image.add_part(part)?,
            _ => return Err(ImageError::Incomplete.into()),
        }
        shared.log.append_record(&LogRecord::ImagePart { range: id, part: logged_part });
        Ok(())
    }

    /// Installs the image if it is still of use.
    fn finish_image(
        &mut self,
        id: RangeId,
        ranges: &mut RangeTable,
        shared: &mut Shared,
    ) -> Result<StreamEvent, StreamEnd> {
        let following = Phase::Following { behind_since_us: None };
        let Phase::Installing { image, position } = std::mem::replace(&mut self.phase, following)
        else {
            return Err(ImageError::Incomplete.into());
        };
        let (label, kept) = plan_installation(&image, ranges, shared).ok_or(StreamEnd::Obsolete)?;
        let mut had_requests = false;
        if let Some(range) = ranges.find_mut(id) {
            range.data.end_streams(shared);
            had_requests = range.has_routed_requests();
        }
        ranges.install_image(*image, label, kept.clone(), Some(position), shared)?;
        shared.log.append_record(&LogRecord::Install { range: id, label, kept });
        shared.count_event("image_installed");
        Ok(StreamEvent::Installed { had_requests })
    }
}

/// Returns the label of the replica that `image` creates and the records that it keeps of its predecessor, or `None` if
/// the image must not replace what the node has.
fn plan_installation(
    image: &ImageBuilder,
    ranges: &mut RangeTable,
    shared: &mut Shared,
) -> Option<(Label, Vec<Record>)> {
    let (own_id, epoch) = (shared.get_own_id(), &image.header.log.epoch);
    let is_later = match ranges.find(epoch.range) {
        Some(range) => range.data.epoch_number < epoch.number,
        None => ranges.is_after_removal(epoch, own_id) && !image.header.is_delta,
    };
    if is_later {
        let named_boot = image.header.named_boots.get(&own_id).copied();
        let label = Labeler::new(ranges, shared).derive_label(epoch.range, named_boot);
        return Some((label, Vec::new()));
    }
    match ranges.find(epoch.range) {
        Some(range) if range.data.epoch_number == epoch.number && range.needs_donor() => {
            // Two of three disks are damaged, and the third has missed writes. The range stays stalled, and the damaged
            // replicas are all that a salvage can take those writes from.
            if !image.log.get_end().covers_all(&range.replica.get_log().get_executed()) {
                return None;
            }
            let label = range.replica.get_label();
            let kept = match label {
                Label::Unusable => Vec::new(),
                _ => range.replica.get_log().export_acceptor(&image.log)?,
            };
            Some((label, kept))
        }
        _ => None,
    }
}

/// Applies one of the donor's records.
fn follow_record(
    id: RangeId,
    epoch_number: u64,
    record: Record,
    ranges: &mut RangeTable,
    shared: &mut Shared,
) -> Result<(), StreamEnd> {
    let range = (ranges.schedule(id))
        .filter(|range| !range.replica.is_voting() && range.data.epoch_number >= epoch_number)
        .ok_or(StreamEnd::Obsolete)?;
    // The replica may have learned the closing before the donor, and executed the rest by itself.
    if range.data.epoch_number == epoch_number {
        range.run(shared, |_, host| host.append_record(&record));
        range.replay_record(record);
    }
    Ok(())
}

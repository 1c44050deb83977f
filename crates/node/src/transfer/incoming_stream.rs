//! Applies the items of one stream to the follower's replica.

use std::sync::Arc;

use epochkv_consensus::{
    Closing, DiskTrust, Effects, EpochNumber, LogPosition, NodeId, RangeId, Record,
};

use super::donor_channels::DonorChannels;
use crate::context::NodeContext;
use crate::durability::TrustAssessor;
use crate::format::{LogRecord, SnapshotPart, StreamItem};
use crate::job::{Job, JobKind, ReplacedReplica};
use crate::range::{Range, RangeTable, SnapshotBuilder, SnapshotError};
use crate::state_machine::StateMachine;

/// A donor whose stream leaves the follower behind for this long is replaced.
const STALL_TIMEOUT_US: u64 = 3_000_000;

/// The time after its report within which the members name a follower, and it opens that epoch.
const NAMING_DURATION_US: u64 = 3_000_000;

/// How much of a full disk an image may take.
#[derive(Clone, Copy, Debug)]
pub(super) enum DiskAllowance {
    /// A missing replica that its range can do without leaves space for the files that a checkpoint replaces, for remnants,
    /// and for the images of other ranges.
    Optional,
    /// It leaves the reserve of the log.
    Normal,
    /// It shrinks a replica, or updates one without which the range has no majority. It may use most of that reserve.
    Essential,
}

/// What the node must do after an item of a stream.
#[derive(Debug)]
pub(crate) enum StreamEvent {
    /// A snapshot has replaced the replica, whose requests must start again if it `had_requests`.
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
    InvalidSnapshot(SnapshotError),
    /// The image has at least this size, for which the disk has no room.
    DiskFull {
        min_image_bytes: u64,
    },
    /// A probe has found that the image has at least this size. It is the exact size if the disk has room for it.
    Probed {
        min_image_bytes: u64,
    },
}

impl From<SnapshotError> for StreamEnd {
    fn from(error: SnapshotError) -> Self {
        Self::InvalidSnapshot(error)
    }
}

#[derive(Debug)]
enum Phase {
    Requested,
    /// The snapshot's parts are only counted, to find out whether the disk has room for them.
    Probing {
        image_bytes: u64,
    },
    /// The snapshot's parts stay out of the log until the last one has arrived.
    Buffering(Vec<SnapshotPart>),
    /// The snapshot's first part was logged at `position`.
    Installing {
        snapshot: Box<SnapshotBuilder>,
        position: LogPosition,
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
    /// The size of the parts that were logged on a full disk. It is 0 once the image is installed.
    pub reserved_bytes: u64,
    /// The size of the parts that the snapshot holds in memory until it is installed.
    image_bytes: u64,
    pub requested_at_us: u64,
    /// Whether the node has had a [`super::stream_limit::StreamLimit`] at the request.
    pub is_limited: bool,
    /// The latest tick at which the snapshot was pending or the catch-up was unreported, while the node has had that limit.
    unreported_at_us: u64,
    phase: Phase,
}

impl IncomingStream {
    pub fn new(
        donor: NodeId,
        id: u64,
        reset_count: u64,
        is_probe: bool,
        is_limited: bool,
        requested_at_us: u64,
    ) -> Self {
        let phase = if is_probe { Phase::Probing { image_bytes: 0 } } else { Phase::Requested };
        Self {
            donor,
            id,
            reset_count,
            reserved_bytes: 0,
            image_bytes: 0,
            requested_at_us,
            is_limited,
            unreported_at_us: requested_at_us,
            phase,
        }
    }

    /// Returns whether the stream of the replica `range` counts towards the limit of its donor. It does so until
    /// [`NAMING_DURATION_US`] after its report, so a replica that is not named delays no other range.
    pub fn update_limit_usage(&mut self, range: Option<&Range>, now_us: u64) -> bool {
        if !self.is_following()
            || range.is_some_and(|range| range.data.volatile.unreported_since_us.is_some())
        {
            self.unreported_at_us = now_us;
        }
        now_us < self.unreported_at_us + NAMING_DURATION_US
    }

    /// Makes the stream apply its snapshot only once that is complete, as if all parts had arrived then.
    pub fn start_buffering(&mut self) {
        self.phase = Phase::Buffering(Vec::new());
    }

    /// Returns whether the snapshot is installed, and the donor's records follow.
    pub fn is_following(&self) -> bool {
        matches!(self.phase, Phase::Following { .. })
    }

    pub fn get_image_bytes(&self) -> u64 {
        if matches!(self.phase, Phase::Buffering(_) | Phase::Installing { .. }) {
            self.image_bytes
        } else {
            0
        }
    }

    /// Returns the log position of the snapshot that is being installed.
    pub fn find_snapshot_position(&self) -> Option<LogPosition> {
        match self.phase {
            Phase::Installing { position, .. } => Some(position),
            Phase::Requested
            | Phase::Probing { .. }
            | Phase::Buffering(_)
            | Phase::Following { .. } => None,
        }
    }

    /// Returns whether the donor is suspected, its channel is stuck, or the replica `is_behind` for longer than
    /// [`STALL_TIMEOUT_US`]. That time does not run while the channel drains, since the closing may be queued in it.
    pub fn detect_stall(
        &mut self,
        is_behind: bool,
        channels: &mut DonorChannels,
        context: &mut NodeContext,
    ) -> bool {
        let now_us = context.get_time_us();
        context.links.monitor_peer(self.donor, now_us);
        if is_behind || !self.is_following() {
            channels.request_probe(self.donor, self.requested_at_us, !self.is_following(), context);
        }
        if let Phase::Following { behind_since_us } = &mut self.phase {
            let is_behind = is_behind && !channels.is_draining(self.donor, context);
            *behind_since_us = behind_since_us.or(Some(now_us)).filter(|_| is_behind);
            let timeout_us = context.backoff.scale_duration(STALL_TIMEOUT_US);
            if behind_since_us.is_some_and(|since_us| now_us > since_us + timeout_us) {
                return true;
            }
        }
        context.links.is_suspected(self.donor)
            || channels.is_stuck(self.donor, self.requested_at_us, context)
    }

    /// Applies `item` to the replica of range `id`. On a full disk, `allowance` limits its image.
    pub fn apply_item(
        &mut self,
        id: RangeId,
        item: StreamItem,
        allowance: DiskAllowance,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) -> Result<Option<StreamEvent>, StreamEnd> {
        if let Phase::Probing { image_bytes } = &mut self.phase {
            if let StreamItem::Measurements(_) = item {
                return Ok(None);
            }
            if let StreamItem::Snapshot(part) = &item {
                *image_bytes += compute_part_bytes(part);
                if has_image_space(id, ranges, 0, *image_bytes, allowance, context) {
                    return Ok(None);
                }
            }
            return Err(match item {
                StreamItem::Snapshot(_) | StreamItem::SnapshotEnd => {
                    StreamEnd::Probed { min_image_bytes: *image_bytes }
                }
                _ => StreamEnd::Obsolete,
            });
        }
        match item {
            StreamItem::Snapshot(part) => {
                self.image_bytes += compute_part_bytes(&part);
                match &mut self.phase {
                    Phase::Buffering(parts) => parts.push(part),
                    _ => self.add_snapshot_part(id, part, allowance, ranges, context)?,
                }
                Ok(None)
            }
            StreamItem::SnapshotEnd => {
                if let Phase::Buffering(parts) = &mut self.phase {
                    let parts = std::mem::take(parts);
                    self.phase = Phase::Requested;
                    for part in parts {
                        self.add_snapshot_part(id, part, allowance, ranges, context)?;
                    }
                }
                self.finish_snapshot(id, ranges, context).map(Some)
            }
            StreamItem::Record(epoch_number, record) => {
                follow_record(id, epoch_number, record, ranges, context).map(|()| None)
            }
            StreamItem::Close(epoch_number, closing) => {
                let range = ranges.find(id).filter(|range| range.data.epoch_number == epoch_number);
                Ok(range.map(|_| StreamEvent::Closed(closing)))
            }
            StreamItem::CaughtUp => {
                // A donor that is catching up itself may say so without a snapshot.
                let range = ranges.schedule(id).filter(|range| !range.data.is_quarantined);
                let range = range.ok_or(StreamEnd::Obsolete)?;
                range.data.supervision.is_caught_up = true;
                range.data.volatile.unreported_since_us = Some(context.get_time_us());
                Ok(Some(StreamEvent::CaughtUp))
            }
            StreamItem::End => Err(StreamEnd::Obsolete),
            StreamItem::Measurements(measurements) => {
                crate::range::durations::import_measurements(measurements, context);
                Ok(None)
            }
        }
    }

    fn add_snapshot_part(
        &mut self,
        id: RangeId,
        mut part: SnapshotPart,
        allowance: DiskAllowance,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> Result<(), StreamEnd> {
        if let SnapshotPart::Header(header) = &mut part {
            // A quarantined replica has asked for every record, and keeps none of its own.
            header.is_delta &= !ranges.find(id).is_some_and(|range| range.data.is_quarantined);
        }
        if context.lacks_disk_space(id) {
            self.reserve_disk_space(id, &part, allowance, ranges, context)?;
        }
        let mut base = None;
        let (position, logged_part) = (context.log.get_next_position(), part.clone());
        match (part, &mut self.phase) {
            (SnapshotPart::Header(header), Phase::Requested) => {
                let snapshot = Box::new(SnapshotBuilder::new(*header, ranges.find(id))?);
                base = snapshot.base;
                self.phase = Phase::Installing { snapshot, position };
            }
            (part, Phase::Installing { snapshot, .. }) => snapshot.add_part(part)?,
            _ => return Err(SnapshotError::Incomplete.into()),
        }
        context.log.append_record(&LogRecord::SnapshotPart { range: id, part: logged_part });
        if let Some(base) = base {
            let part = SnapshotPart::DeltaBase(base);
            context.log.append_record(&LogRecord::SnapshotPart { range: id, part });
        }
        Ok(())
    }

    /// Reserves the space for `part`, unless the image would then exceed the limit of the full disk.
    fn reserve_disk_space(
        &mut self,
        id: RangeId,
        part: &SnapshotPart,
        allowance: DiskAllowance,
        ranges: &RangeTable,
        context: &mut NodeContext,
    ) -> Result<(), StreamEnd> {
        let part_bytes = compute_part_bytes(part);
        if !has_image_space(id, ranges, self.reserved_bytes, part_bytes, allowance, context) {
            return Err(StreamEnd::DiskFull { min_image_bytes: self.reserved_bytes + part_bytes });
        }
        context.reserve_image_space(part_bytes);
        self.reserved_bytes += part_bytes;
        Ok(())
    }

    /// Installs the snapshot if it is still of use.
    fn finish_snapshot(
        &mut self,
        id: RangeId,
        ranges: &mut RangeTable,
        context: &mut NodeContext,
    ) -> Result<StreamEvent, StreamEnd> {
        let following = Phase::Following { behind_since_us: None };
        let Phase::Installing { snapshot, position } =
            std::mem::replace(&mut self.phase, following)
        else {
            return Err(SnapshotError::Incomplete.into());
        };
        let (trust, kept) =
            plan_installation(&snapshot, ranges, context).ok_or(StreamEnd::Obsolete)?;
        if let Some(range) =
            ranges.find_mut(id).filter(|range| needs_remnant(range, &snapshot, context))
        {
            // A later attempt installs its image, once the remnant is durable.
            save_remnant(range, *snapshot, context)?;
            return Err(StreamEnd::Obsolete);
        }
        let (mut had_requests, mut close) = (false, None);
        if let Some(range) = ranges.find_mut(id) {
            // An earlier epoch would take back a closing that this replica has helped to choose.
            let (held_number, number) = (range.data.epoch_number, snapshot.log.get_epoch().number);
            assert!(
                held_number <= number,
                "a snapshot of epoch {number} replaces epoch {held_number} of range {id}"
            );
            // A sealer would start its ballot again, and an acceptor would break its promise.
            let promised = range.replica.get_log().get_header().promised;
            if let Some(ballot) = promised.filter(|_| held_number == number) {
                assert!(
                    kept.contains(&Record::Promise(ballot)),
                    "a snapshot of range {id} drops {ballot:?}"
                );
                if trust == DiskTrust::Unusable && ballot.boot == context.get_boot() {
                    context.count_event("unusable_sealer_kept_ballot");
                }
            }
            if range.data.is_quarantined {
                context.count_event("quarantined_replica_replaced");
            }
            range.data.end_streams(context);
            had_requests = range.has_routed_requests();
            close = range.replica.find_received_close().filter(|_| held_number == number);
        }
        ranges.install_snapshot(*snapshot, trust, kept.clone(), Some(position), context)?;
        context.log.append_record(&LogRecord::Install { range: id, trust, kept });
        context.count_event("image_installed");
        context.record_installed_image(id, std::mem::take(&mut self.reserved_bytes));
        if let Some(((sealer, message), range)) = close.zip(ranges.find_mut(id)) {
            range.run(context, |replica, host| replica.handle_message(sealer, message, host));
        }
        Ok(StreamEvent::Installed { had_requests })
    }
}

pub(super) fn compute_part_bytes(part: &impl serde::Serialize) -> u64 {
    postcard::experimental::serialized_size(part).expect("every field has a postcard encoding")
        as u64
}

/// Returns whether a full disk has room for `further_bytes` of an image of range `id`, of which `logged_bytes` are
/// reserved already.
pub(super) fn has_image_space(
    id: RangeId,
    ranges: &RangeTable,
    logged_bytes: u64,
    further_bytes: u64,
    allowance: DiskAllowance,
    context: &NodeContext,
) -> bool {
    let (range, capacity) = (ranges.find(id), context.get_capacity());
    let share_bytes = (capacity.get_reserve_share_bytes(ranges.get_replica_count()))
        .max(capacity.get_urgent_share_bytes(id));
    // The replica's next snapshot file also has its present data, and is written beside the previous file.
    let stored_bytes =
        range.map_or(0, |range| range.data.durable.state.get_memory_use().stored_bytes);
    let limit_bytes = match allowance {
        DiskAllowance::Optional => {
            capacity.get_image_limit_bytes().saturating_sub(context.get_settings().max_range_bytes)
        }
        DiskAllowance::Normal => capacity.get_image_limit_bytes(),
        DiskAllowance::Essential => capacity.get_essential_image_limit_bytes(),
    };
    range.is_some() && logged_bytes + further_bytes <= share_bytes
        || further_bytes + stored_bytes / 2 <= limit_bytes
}

/// Returns whether `range` may hold the last copy of a write that `snapshot` lacks. A write is acknowledged before every
/// member has executed it. The replica cannot keep such a command or refuse the image, because no peer may ever have it.
fn needs_remnant(range: &Range, snapshot: &SnapshotBuilder, context: &NodeContext) -> bool {
    let kept_end = snapshot.log.get_end().join(range.data.remnant_end);
    range.data.id != RangeId::CONFIGURATION
        && range.may_hold_last_copy(context.get_own_id())
        && range.data.epoch_number == snapshot.log.get_epoch().number
        && !kept_end.covers_all(&range.replica.get_log().get_end())
}

/// Starts the job that saves the commands of `range` and of `snapshot` for a salvage, unless one is running.
fn save_remnant(
    range: &mut Range,
    snapshot: SnapshotBuilder,
    context: &mut NodeContext,
) -> Result<(), SnapshotError> {
    if !range.data.is_saving_remnant {
        let (log, durable) = snapshot.finish()?;
        let own = (StateMachine::clone(&range.data.durable.state), range.replica.get_log().clone());
        let replica = ReplacedReplica { own, image: (StateMachine::clone(&durable.state), log) };
        context.outbox.push_job(Job(JobKind::SaveRemnant(Box::new(replica))));
        range.data.is_saving_remnant = true;
    }
    Ok(())
}

/// Returns the trust level of the replica that `snapshot` creates and the records that it keeps of its predecessor, or
/// `None` if the snapshot must not replace what the node has.
fn plan_installation(
    snapshot: &SnapshotBuilder,
    ranges: &mut RangeTable,
    context: &mut NodeContext,
) -> Option<(DiskTrust, Vec<Record>)> {
    let (own_id, epoch) = (context.get_own_id(), &snapshot.header.log.epoch);
    let is_later = match ranges.find(epoch.range) {
        Some(range) => range.data.epoch_number < epoch.number,
        None => ranges.is_after_removal(epoch, own_id) && !snapshot.header.is_delta,
    };
    if is_later {
        let named_boot = snapshot.header.named_boots.get(&own_id).copied();
        let trust = TrustAssessor::new(ranges, context).derive_trust(epoch.range, named_boot);
        return Some((trust, Vec::new()));
    }
    match ranges.find(epoch.range) {
        Some(range) if range.data.epoch_number == epoch.number && range.needs_donor() => {
            // Two of three disks are damaged, and the third has missed writes. The range stays stalled, and the damaged
            // replicas are all that a salvage can take those writes from.
            if !snapshot.log.get_end().covers_all(&range.replica.get_log().get_executed()) {
                return None;
            }
            let trust = range.replica.get_trust();
            let log = range.replica.get_log();
            let kept = match trust {
                // The promise is at least the last ballot that this boot has started, which it must not start again.
                DiskTrust::Unusable => {
                    Vec::from_iter(log.get_header().promised.map(Record::Promise))
                }
                _ => log.export_acceptor(&snapshot.log)?,
            };
            Some((trust, kept))
        }
        _ => None,
    }
}

/// Applies one of the donor's records.
fn follow_record(
    id: RangeId,
    epoch_number: EpochNumber,
    record: Record,
    ranges: &mut RangeTable,
    context: &mut NodeContext,
) -> Result<(), StreamEnd> {
    let range = (ranges.schedule(id))
        .filter(|range| !range.get_role().is_voter() && range.data.epoch_number >= epoch_number)
        .ok_or(StreamEnd::Obsolete)?;
    // The replica may have learned the closing before the donor, and executed the rest by itself.
    if range.data.epoch_number == epoch_number {
        range.run(context, |_, host| host.append_record(&record));
        // The donor's records have no `Release`, so they reach no view.
        range.data.queues.has_views = false;
        // Their changes could pass those of a running task.
        range.data.volatile.is_watched = false;
        range.replay_record(record, &mut range.create_sink(context.events.get_state_sink()));
    }
    Ok(())
}

//! The receiving side of catch-up.

use epochkv_consensus::{Epoch, Label, NodeId, Outputs, RangeId, Record};

use crate::Node;
use crate::durability::LogRecord;
use crate::network::{HeldState, PeerMessage, StreamItem};
use crate::range::{ImageBuilder, ImageError, ImagePart, Range};

/// The wait before asking for an image of a later epoch, in which the closing usually arrives by itself.
const CLOSING_WAIT_US: u64 = 600_000;
const RETRY_INTERVAL_US: u64 = 300_000;
/// A donor whose stream leaves the follower behind for this long is replaced.
const STALL_TIMEOUT_US: u64 = 3_000_000;
/// How long a learner continues without a reminder from the coordinator.
const LEARNER_TIMEOUT_US: u64 = 15_000_000;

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
struct IncomingStream {
    donor: NodeId,
    id: u64,
    phase: Phase,
}

/// A range whose state this node needs from a donor.
#[derive(Debug)]
pub(crate) struct CatchUp {
    /// The latest known epoch.
    epoch: Epoch,
    /// A node that holds `epoch`. After a move it may be the only one, and no member.
    informant: Option<NodeId>,
    learner_until_us: u64,
    next_attempt_us: u64,
    attempt_count: usize,
    stream: Option<IncomingStream>,
}

impl CatchUp {
    /// Returns the log position of the image that is being installed.
    pub fn find_image_position(&self) -> Option<u64> {
        match self.stream.as_ref()?.phase {
            Phase::Installing { position, .. } => Some(position),
            Phase::Requested | Phase::Following { .. } => None,
        }
    }

    /// Returns the earliest epoch whose image helps `range` to close an epoch before `self.epoch`.
    ///
    /// If the only holder of `self.epoch` is lost, the other members must close its predecessor again, and may need this
    /// member for their quorum.
    fn get_fallback_epoch_number(&self, range: Option<&Range>) -> u64 {
        let Some(range) = range else { return self.epoch.number.saturating_sub(1) };
        let needs_copy = !range.replica.is_voting()
            && range.is_replaceable()
            && (range.replica.lacks_base() || !range.data.supervision.is_caught_up);
        self.epoch.number.min(range.data.epoch_number + u64::from(!needs_copy))
    }
}

impl Range {
    /// Returns whether a copy of the same epoch may replace this log: it holds no vote that must survive.
    fn is_replaceable(&self) -> bool {
        let is_named = self
            .replica
            .get_own_index()
            .is_some_and(|index| self.get_epoch().get_member(index).boot.is_some());
        let may_hold_votes = is_named && !self.data.durable.is_copy;
        !may_hold_votes || self.replica.get_label() == Label::Unusable
    }
}

impl Node {
    /// Notes that this node must obtain `epoch`, which `informant` holds.
    pub(crate) fn start_catch_up(
        &mut self,
        epoch: &Epoch,
        informant: Option<NodeId>,
        is_learner: bool,
    ) {
        let now_us = self.shared.now_us;
        let range = self.ranges.find(epoch.range);
        let may_close_itself =
            !is_learner && range.is_none_or(|range| range.data.epoch_number + 1 == epoch.number);
        let catch_up = self.catch_ups.entry(epoch.range).or_insert_with(|| CatchUp {
            epoch: epoch.clone(),
            informant,
            learner_until_us: 0,
            next_attempt_us: if may_close_itself { now_us + CLOSING_WAIT_US } else { 0 },
            attempt_count: 0,
            stream: None,
        });
        if catch_up.epoch.number <= epoch.number {
            (catch_up.epoch, catch_up.informant) =
                (epoch.clone(), informant.or(catch_up.informant));
        }
        if is_learner {
            catch_up.learner_until_us = now_us + LEARNER_TIMEOUT_US;
        }
    }

    /// Starts following if the local replica of `id` is a member that cannot keep up by itself.
    pub(crate) fn follow_if_needed(&mut self, id: RangeId) {
        let Some(range) =
            self.ranges.find_mut(id).filter(|range| range.replica.get_own_index().is_some())
        else {
            return;
        };
        // Every named member has executed a closing's base, so this disk was rolled back.
        if range.replica.lacks_base() && !range.is_replaceable() {
            self.shared.count_event("rollback_detected_by_closing");
            range.lower_label(Label::Unusable, &mut self.shared);
        }
        if !range.replica.is_voting() && range.is_replaceable() && !self.catch_ups.contains_key(&id)
        {
            let epoch = range.get_epoch().clone();
            self.start_catch_up(&epoch, None, false);
        }
    }

    /// Runs at each tick: drops the catch-ups that are done or pointless, and finds donors for the others.
    pub(crate) fn advance_catch_ups(&mut self) {
        for id in self.catch_ups.keys().copied().collect::<Vec<_>>() {
            if !self.needs_catch_up(id) {
                self.stop_stream(id);
                self.catch_ups.remove(&id);
            } else if self.is_stream_stalled(id) {
                self.shared.count_event("transfer_restarted");
                self.stop_stream(id);
            } else {
                self.request_stream(id);
            }
        }
    }

    fn needs_catch_up(&mut self, id: RangeId) -> bool {
        let (own_id, range) = (self.shared.get_own_id(), self.ranges.find(id));
        let catch_up = self.catch_ups.get_mut(&id).expect("the caller listed it");
        if let Some(range) = range.filter(|range| range.data.epoch_number > catch_up.epoch.number) {
            catch_up.epoch = range.get_epoch().clone();
        }
        let epoch = &catch_up.epoch;
        let is_wanted = match epoch.find_member(own_id) {
            Some(_) => !self.shared.is_recorded_elsewhere(epoch),
            None => self.shared.now_us < catch_up.learner_until_us,
        };
        let is_possible = match range {
            Some(range) => {
                range.data.epoch_number < epoch.number
                    || (!range.replica.is_voting() && range.is_replaceable())
            }
            None => self.ranges.is_after_removal(epoch, own_id),
        };
        is_wanted && is_possible && !self.shared.is_leaving
    }

    fn is_stream_stalled(&mut self, id: RangeId) -> bool {
        let (now_us, catch_up) =
            (self.shared.now_us, self.catch_ups.get_mut(&id).expect("the caller listed it"));
        let Some(stream) = &mut catch_up.stream else { return false };
        self.shared.network.monitor_peer(stream.donor, now_us);
        if let Phase::Following { behind_since_us } = &mut stream.phase {
            let range = self.ranges.find(id);
            let is_behind = range.is_none_or(|range| {
                range.data.epoch_number < catch_up.epoch.number || range.replica.lacks_base()
            });
            *behind_since_us = behind_since_us.or(Some(now_us)).filter(|_| is_behind);
            if behind_since_us.is_some_and(|since_us| now_us > since_us + STALL_TIMEOUT_US) {
                return true;
            }
        }
        self.shared.network.is_suspected(stream.donor)
    }

    fn request_stream(&mut self, id: RangeId) {
        let (shared, catch_up) =
            (&mut self.shared, self.catch_ups.get_mut(&id).expect("the caller listed it"));
        if catch_up.stream.is_some() || shared.now_us < catch_up.next_attempt_us {
            return;
        }
        let members =
            catch_up.epoch.members.iter().map(|member| (member.boot.is_none(), member.node));
        let informant =
            catch_up.informant.filter(|&node| catch_up.epoch.find_member(node).is_none());
        let mut donors: Vec<_> = members
            .chain(informant.map(|node| (true, node)))
            .filter(|&(_, node)| node != shared.get_own_id())
            .collect();
        donors.iter().for_each(|&(_, node)| shared.network.monitor_peer(node, shared.now_us));
        donors.retain(|&(_, node)| !shared.network.is_suspected(node));
        donors.sort_by_key(|&(is_unnamed, node)| (is_unnamed, shared.get_distance(node)));
        let Some(&(_, donor)) = donors.get(catch_up.attempt_count % donors.len().max(1)) else {
            return;
        };

        // Every second pass over the donors also accepts an earlier epoch.
        let range = self.ranges.find(id);
        let is_fallback = catch_up.attempt_count / donors.len() % 2 == 1
            && catch_up.epoch.find_member(shared.get_own_id()).is_some();
        let epoch_number = match is_fallback {
            true => catch_up.get_fallback_epoch_number(range),
            false => catch_up.epoch.number,
        };
        let held = range.map(|range| range.replica.get_log()).map(|log| HeldState {
            epoch_number: log.get_epoch().number,
            executed: log.get_executed(),
            end: log.get_end(),
            horizon_floor_s: log.get_header().horizon_floor_s,
        });
        let stream = shared.requests.take_ticket();
        shared
            .network
            .send_message(donor, &PeerMessage::Follow { range: id, stream, epoch_number, held });
        catch_up.stream = Some(IncomingStream { donor, id: stream, phase: Phase::Requested });
    }

    /// Ends the stream of range `id`, if any. The catch-up then tries the next donor.
    pub(crate) fn stop_stream(&mut self, id: RangeId) {
        let Some(catch_up) = self.catch_ups.get_mut(&id) else { return };
        let Some(stream) = catch_up.stream.take() else { return };
        catch_up.attempt_count += 1;
        catch_up.next_attempt_us = self.shared.now_us + RETRY_INTERVAL_US;
        self.shared
            .network
            .send_message(stream.donor, &PeerMessage::Unfollow { range: id, stream: stream.id });
    }

    /// Forgets the streams from `donor`, whose link was reset.
    pub(crate) fn drop_streams_from(&mut self, donor: NodeId) {
        for catch_up in self.catch_ups.values_mut() {
            catch_up.stream.take_if(|stream| stream.donor == donor);
        }
    }

    /// Returns whether the local replica of `id` receives a donor's records.
    pub(crate) fn is_following(&self, id: RangeId) -> bool {
        let stream = self.catch_ups.get(&id).and_then(|catch_up| catch_up.stream.as_ref());
        stream.is_some_and(|stream| matches!(stream.phase, Phase::Following { .. }))
    }

    pub(crate) fn handle_stream_item(
        &mut self,
        donor: NodeId,
        id: RangeId,
        stream_id: u64,
        item: StreamItem,
    ) {
        let stream = self.catch_ups.get(&id).and_then(|catch_up| catch_up.stream.as_ref());
        if stream.is_none_or(|stream| (stream.donor, stream.id) != (donor, stream_id)) {
            return;
        }
        let result = match item {
            StreamItem::Image(part) => self.add_image_part(id, part).map(|()| true),
            StreamItem::ImageEnd => self.finish_image(id),
            StreamItem::Record(epoch_number, record) => {
                Ok(self.follow_record(id, epoch_number, record))
            }
            StreamItem::Close(epoch_number, closing) => {
                if self.ranges.find(id).is_some_and(|range| range.data.epoch_number == epoch_number)
                {
                    self.log_and_apply_closing(id, closing);
                }
                Ok(true)
            }
            StreamItem::CaughtUp => Ok(self.announce_caught_up(id)),
            StreamItem::End => Ok(false),
        };
        if !result
            .inspect_err(
                |error| tracing::error!(range = id.0, donor = donor.0, %error, "invalid image"),
            )
            .unwrap_or(false)
        {
            self.stop_stream(id);
        }
    }

    fn get_phase_mut(&mut self, id: RangeId) -> &mut Phase {
        &mut self
            .catch_ups
            .get_mut(&id)
            .and_then(|catch_up| catch_up.stream.as_mut())
            .expect("the stream is open")
            .phase
    }

    fn add_image_part(&mut self, id: RangeId, part: ImagePart) -> Result<(), ImageError> {
        let (position, logged_part) = (self.shared.log.get_next_position(), part.clone());
        match (part, self.get_phase_mut(id)) {
            (ImagePart::Header(header), Phase::Requested) => {
                let image = Box::new(ImageBuilder::new(*header, self.ranges.find(id))?);
                *self.get_phase_mut(id) = Phase::Installing { image, position };
            }
            (part, Phase::Installing { image, .. }) => image.add_part(part)?,
            _ => return Err(ImageError::Incomplete),
        }
        self.shared.log.append_record(&LogRecord::ImagePart { range: id, part: logged_part });
        Ok(())
    }

    /// Installs the image if it is still of use, and returns whether it was.
    fn finish_image(&mut self, id: RangeId) -> Result<bool, ImageError> {
        let following = Phase::Following { behind_since_us: None };
        let Phase::Installing { image, position } =
            std::mem::replace(self.get_phase_mut(id), following)
        else {
            return Err(ImageError::Incomplete);
        };
        let (own_id, epoch) = (self.shared.get_own_id(), &image.header.log.epoch);
        let (metadata, mut kept) = (&self.shared.metadata, Vec::new());
        let named_label =
            image.header.named_boots.get(&own_id).and_then(|&boot| metadata.find_label(boot));
        let mut label = named_label.unwrap_or(metadata.label);
        match self.ranges.find(id) {
            Some(range) if range.data.epoch_number < epoch.number => {
                label = named_label.unwrap_or(range.replica.get_label());
            }
            Some(range)
                if range.data.epoch_number == epoch.number
                    && !range.replica.is_voting()
                    && range.is_replaceable() =>
            {
                label = range.replica.get_label();
                if label != Label::Unusable {
                    let Some(records) = range.replica.get_log().export_acceptor(&image.log) else {
                        return Ok(false);
                    };
                    kept = records;
                }
            }
            Some(_) => return Ok(false),
            None if self.ranges.is_after_removal(epoch, own_id) && !image.header.is_delta => {}
            None => return Ok(false),
        }

        if let Some(range) = self.ranges.find_mut(id) {
            range.data.end_streams(&mut self.shared);
        }
        self.ranges.install_image(*image, label, kept.clone(), Some(position), &self.shared)?;
        self.shared.log.append_record(&LogRecord::Install { range: id, label, kept });
        self.shared.count_event("image_installed");
        self.ended_ranges.push(id);
        Ok(true)
    }

    /// Applies one of the donor's records, and returns whether the stream is still of use.
    fn follow_record(&mut self, id: RangeId, epoch_number: u64, record: Record) -> bool {
        let Some(range) = self.ranges.schedule(id).filter(|range| !range.replica.is_voting())
        else {
            return false;
        };
        // The replica may have learned the closing before the donor, and executed the rest by itself.
        if range.data.epoch_number == epoch_number {
            range.run(&mut self.shared, |_, host| host.append_record(&record));
            range.replay_record(record);
        }
        range.data.epoch_number >= epoch_number
    }

    fn announce_caught_up(&mut self, id: RangeId) -> bool {
        let Some(range) = self.ranges.schedule(id) else { return false };
        range.data.supervision.is_caught_up = true;
        range.broadcast_message(&range.describe_holding(), &mut self.shared);
        self.replay_early_messages(id);
        true
    }
}

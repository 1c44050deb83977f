//! Hands each request, each message of a peer and each result of a job to the part that handles it.

use epochkv_consensus::{BootId, Epoch, Message, NodeId, Order, RangeId, Release, SwitchMessage};

use super::streams::ReceivedProposal;
use crate::durability::TrustAssessor;
use crate::encoding::{decode_next, encode_into};
use crate::expiry::{ClientRequest, assign_deadlines, register_durations};
use crate::format::{
    CompactDecoder, FrameHeader, FrameKind, HEAD_SIZE, LinkHeader, PeerMessage, PromiseDate,
    RelayPath, StreamItem, decompress_body,
};
use crate::job::JobOutcome;
use crate::network::Peer;
use crate::proposal_streams::StreamEntry;
use crate::range::EpochInput;
use crate::requests::{Caller, VersionCheck};
use crate::transfer::{FollowRequest, StreamEvent};
use crate::{Channel, ClusterVersion, FrameError, JobResult, Node, Request, Response, StateDigest};

impl Node {
    /// Takes a request. Exactly one response with `call_id` follows, within the request timeout after any wait for
    /// the cluster's time.
    pub fn handle_request(&mut self, call_id: u64, request: Request) {
        self.handle_client_request(0, false, call_id, request);
    }

    /// Like [`Self::handle_request`]. Each `client` gets its own share of the memory for responses. A client that
    /// `is_ordered` gets no later response before this one, so it waits less long for a range without a majority.
    pub fn handle_client_request(
        &mut self,
        client: u32,
        is_ordered: bool,
        call_id: u64,
        request: Request,
    ) {
        self.release_parts(false);
        let caller = Caller::Client { client, call_id, is_ordered };
        if let Some(check) = VersionCheck::from_request(&request, &self.context) {
            let Self { requests, ranges, context, .. } = self;
            return requests.start_version_check(check, caller, ranges, context);
        }
        let call = ClientRequest { client, is_ordered, call_id, request };
        if let Some(call) = self.expiry.waiting.admit_request(call, &mut self.context) {
            self.start_client_request(call);
        }
    }

    pub(super) fn start_client_request(&mut self, call: ClientRequest) {
        let ClientRequest { client, is_ordered, call_id, mut request } = call;
        let caller = Caller::Client { client, call_id, is_ordered };
        register_durations(call_id, &mut request, &mut self.context);
        if matches!(request, Request::Hold(..)) {
            let (expiry, mut parts) = self.borrow_expiry();
            return expiry.holds.start_request(call_id, request, &mut parts);
        }
        match assign_deadlines(&mut request, &self.context) {
            Ok(()) => self.start_request(request, caller),
            Err(refusal) => self.context.outbox.push_response(
                call_id,
                Response::Refused(refusal),
                Release::Immediately,
            ),
        }
    }

    pub(super) fn start_request(&mut self, request: Request, caller: Caller) {
        self.requests.start_request(request, caller, &mut self.ranges, &mut self.context);
    }

    /// Takes the result of a job of an earlier batch.
    pub fn handle_job_result(&mut self, JobResult(outcome): JobResult) {
        let Self { checkpointer, ranges, context, .. } = self;
        match outcome {
            JobOutcome::Written(ids, result) => {
                checkpointer.handle_written_files(ids, result, ranges, context)
            }
            JobOutcome::Verified(verified) => {
                checkpointer.handle_verified_files(verified, ranges, context)
            }
            JobOutcome::SetAsideFilesRemoved(result) => {
                self.set_aside_files.handle_removal(result, context)
            }
            JobOutcome::RemnantSaved(remnant, end, result) => {
                self.set_aside_files.handle_saved_remnant((remnant, end), result, ranges, context)
            }
            JobOutcome::Digest(digests) => {
                self.digest_jobs.finish_job(context);
                for (id, digest) in digests {
                    let Some(range) = ranges.find_mut(id) else { continue };
                    range.data.volatile.digest = Some(digest);
                    range.broadcast_message(&PeerMessage::Digest { range: id, digest }, context);
                }
            }
        }
    }

    /// Handles a frame from another node. After an error the transport should close the connection.
    pub fn handle_frame(&mut self, mut frame: &[u8]) -> Result<(), FrameError> {
        let (version, supported) =
            (decode_next(&mut frame)?, self.context.get_config().supported_version);
        if !(ClusterVersion::V1..=supported).contains(&version) {
            return Err(FrameError::Version { actual: version, supported });
        }
        let FrameHeader { cluster_id, sender, kind } = decode_next(&mut frame)?;
        // Release 0.3.0 leaves a node at version 1 until it joins a cluster.
        if version < ClusterVersion::OLDEST_RUNNING && cluster_id.is_some() {
            return Err(FrameError::Version { actual: version, supported });
        }
        if !self.check_sender(sender, cluster_id, &kind)? {
            return Ok(());
        }
        self.context.adopt_cluster_version(version);
        match kind {
            FrameKind::Link(header) => {
                return self.handle_link_frame(sender, (&header, None), frame);
            }
            FrameKind::DatedLink(header, date) => {
                return self.handle_link_frame(sender, (&header, Some(&date)), frame);
            }
            FrameKind::ClockReading { .. } if !frame.is_empty() => self
                .configuration
                .handle_version_message(sender, decode_next(&mut frame)?, &mut self.context),
            FrameKind::Detection(message) => {
                self.failure_detector.handle_message(sender, message, self.context.get_time_us())
            }
            kind => self.context.handle_clock_frame(sender, kind),
        }
        Ok(())
    }

    /// Returns whether to handle the frame. An empty node ignores a cluster that it has not chosen yet.
    fn check_sender(
        &mut self,
        sender: NodeId,
        cluster_id: Option<u64>,
        kind: &FrameKind,
    ) -> Result<bool, FrameError> {
        if sender == self.context.get_own_id() || self.context.is_lost(sender) {
            return Err(FrameError::Fenced(sender));
        }
        match (self.context.get_metadata().cluster_id, cluster_id) {
            (Some(expected), Some(actual)) if actual != expected => {
                return Err(FrameError::ForeignCluster { sender, actual, expected });
            }
            (None, Some(offered_id)) => {
                let context = &mut self.context;
                let is_answer = matches!(kind, FrameKind::Link(header) | FrameKind::DatedLink(header, _) if header.destination.is_some_and(|end| end.boot == context.get_boot()));
                let (seeds, now_us) = (context.get_config().seeds.clone(), context.get_time_us());
                let is_seed_answer = is_answer && seeds.contains(&sender);
                if !self.cluster_choice.accepts_offer(offered_id, is_seed_answer, now_us) {
                    seeds.iter().for_each(|&seed| context.links.monitor_peer(seed, now_us));
                    return Ok(false);
                }
                tracing::info!(cluster_id, peer = sender.0, "joining the cluster");
                context.update_metadata(|metadata| metadata.cluster_id = cluster_id);
            }
            _ => {}
        }
        Ok(true)
    }

    fn handle_link_frame(
        &mut self,
        sender: NodeId,
        (header, date): (&LinkHeader, Option<&PromiseDate>),
        body: &[u8],
    ) -> Result<(), FrameError> {
        // Such an echo would confirm every read at once, and the body may acknowledge commands that this process forgot.
        let (now_us, echo_us) =
            (self.context.get_time_us(), header.heartbeat.map_or(0, |heartbeat| heartbeat.echo_us));
        if echo_us > now_us
            && header.destination.is_some_and(|end| end.boot == self.context.get_boot())
        {
            return Err(FrameError::ResumedImage { sender, echo_us, now_us });
        }
        let arrival = self.context.links.receive_frame(
            sender,
            (header, date),
            !body.is_empty(),
            self.context.get_time_us(),
        );
        if let Some(heartbeat) = &header.heartbeat {
            let boot = header.source.boot;
            self.failure_detector.record_heartbeat(sender, boot, heartbeat.sent_at_us, now_us);
            self.context.record_peer_time(sender, boot, heartbeat.sent_at_us);
        } else if arrival.is_in_order && header.channel == Channel::Control {
            self.failure_detector.record_leading_frame(sender, now_us);
        }
        // The reset comes first. Otherwise a replica would take the body's proposal as the successor of a lost one.
        if arrival.has_reset {
            self.handle_link_reset(sender);
        }
        if !arrival.is_in_order {
            return Ok(());
        }
        // The rest of the body needs the decoder even if one of its messages resets the link.
        let mut decoder = self.decoders.remove(&sender).unwrap_or_default();
        let result = self.handle_body(
            (sender, header.source.boot),
            Some(header.channel),
            &mut decoder,
            body,
        );
        decoder.finish_body();
        self.decoders.insert(sender, decoder);
        self.context.links.finish_frame(sender, header);
        if result.is_err() {
            self.context.links.reset_peer(sender);
            self.handle_link_reset(sender);
        }
        Ok(result?)
    }

    /// Handles the messages of `body`. `channel` is `None` if it was assembled from fragments or decompressed, and so can hold neither form.
    fn handle_body(
        &mut self,
        (sender, boot): (NodeId, BootId),
        channel: Option<Channel>,
        decoder: &mut CompactDecoder,
        mut body: &[u8],
    ) -> postcard::Result<()> {
        let mut proposals = Vec::new();
        while !body.is_empty() {
            // A compact message takes up to `HEAD_SIZE` more bytes in memory than in the body.
            let size = body.len() + HEAD_SIZE;
            let message = decoder.decode_message(&mut body)?;
            if !matches!(message, PeerMessage::StreamProposal { .. }) {
                self.handle_proposals((sender, boot), &mut proposals);
            }
            match message {
                PeerMessage::Consensus { range, epoch_number, message } => {
                    if let Message::Switch(SwitchMessage::Seal(_)) = message {
                        self.announce_move_targets(sender, range);
                    }
                    let input = EpochInput::Message(message);
                    self.handle_epoch_input(
                        sender,
                        (range, epoch_number),
                        input,
                        size - body.len(),
                    );
                }
                PeerMessage::StreamProposal { position, range, epoch_number, message } => {
                    let Message::ProposeEarly { index, instance } = message else {
                        return Err(postcard::Error::DeserializeBadEncoding);
                    };
                    let Order::Timestamp(timestamp) = instance.order else {
                        return Err(postcard::Error::DeserializeBadEncoding);
                    };
                    let entry = StreamEntry { range, epoch_number, index, timestamp };
                    let size = size - body.len();
                    let proposal = ReceivedProposal { position, entry, instance, size };
                    self.queue_proposal((sender, boot), proposal, &mut proposals);
                }
                PeerMessage::Fragment { bytes, is_last } => {
                    let channel = channel.ok_or(postcard::Error::DeserializeBadEncoding)?;
                    let links = &mut self.context.links;
                    if let Some(whole) = links.add_fragment(sender, channel, &bytes, is_last) {
                        self.handle_body((sender, boot), None, decoder, &whole)?;
                    }
                }
                PeerMessage::Compressed { size, bytes } => {
                    channel.ok_or(postcard::Error::DeserializeBadEncoding)?;
                    self.handle_body(
                        (sender, boot),
                        None,
                        decoder,
                        &decompress_body(size, &bytes)?,
                    )?;
                }
                PeerMessage::Transactions(batch) => {
                    let (transactions, mut parts) = self.borrow_transactions();
                    transactions.handle_batch(batch, &mut parts)?;
                }
                message => self.handle_message(sender, message),
            }
        }
        self.handle_proposals((sender, boot), &mut proposals);
        Ok(())
    }

    /// Handles the loss of messages from and to `node`.
    pub(super) fn handle_link_reset(&mut self, node: NodeId) {
        self.context.count_event("link_reset");
        self.decoders.remove(&node);
        self.ranges.record_link_reset(node);
        self.adjacent_epochs.remove_sender(node);
        self.donor.record_link_reset(node);
        self.catch_ups.record_link_reset(node);
        self.restart_requests_at_peer(node);
        self.handle_reachability_change(node);
    }

    /// Starts again the requests and the transactions that wait for `node`, whose answers may never come.
    pub(super) fn restart_requests_at_peer(&mut self, node: NodeId) {
        self.requests.restart_forwarded_requests(node, &mut self.ranges, &mut self.context);
        let (transactions, mut parts) = self.borrow_transactions();
        transactions.handle_peer_failure(node, &mut parts);
    }

    /// Compares epochs with `node` if it is back, for idle ranges too.
    pub(super) fn handle_reachability_change(&mut self, node: NodeId) {
        self.wake_ranges();
        if self.context.links.is_suspected(node) {
            self.ranges.request_urgent_visits_of_waiting();
            let waiting = self.context.streams.iter_waiting_ranges();
            waiting.for_each(|id| self.ranges.request_urgent_visit(id));
            return self.restart_requests_at_peer(node);
        }
        self.ranges.record_peer_return(node);
    }

    fn handle_message(&mut self, sender: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::StreamVote { stream, offsets } => {
                self.context.streams.receive_vote(sender, stream, offsets)
            }
            PeerMessage::Holds { epoch, is_ready } => self.handle_holding(sender, &epoch, is_ready),
            PeerMessage::HoldsUnusable(epoch) => self.handle_unusable_holding(sender, &epoch),
            PeerMessage::LostNodes(nodes) => {
                nodes.into_iter().for_each(|node| self.declare_lost(node))
            }
            PeerMessage::MoveCheck(id, check) => self.handle_move_check(sender, id, check),
            PeerMessage::Durations(message) => {
                let Self { expiry, transactions, ranges, requests, context, .. } = self;
                let mut parts = crate::transactions::NodeParts { ranges, requests, context };
                expiry.handle_message(sender, message, &transactions.views, &mut parts)
            }
            PeerMessage::Watch(message) => self.watches.handle_message(*message, &mut self.context),
            PeerMessage::QueryHolding(id) => {
                if let Some(range) = self.ranges.find(id) {
                    self.context.links.send_message(sender, &range.describe_holding(&self.context));
                }
            }
            PeerMessage::Recorded { range, epoch_number } => {
                if let Some(range) = self.ranges.find_mut(range) {
                    range.forget_recorded_epochs(epoch_number);
                }
            }
            PeerMessage::Plan(planned) => self.ranges.accept_planned_change(*planned),
            PeerMessage::Learn(epoch) => self.handle_learn(sender, &epoch),
            PeerMessage::OfferReplica { epoch, range_bytes }
                if epoch.find_member(self.context.get_own_id()).is_some() =>
            {
                let Self { catch_ups, ranges, context, .. } = self;
                catch_ups.record_range_size(&epoch, sender, range_bytes, ranges, context)
            }
            PeerMessage::OfferReplica { epoch, range_bytes } => {
                let missing_count =
                    self.configuration.count_missing_ranges(&self.ranges, &self.context);
                match self.catch_ups.admit_replica(
                    sender,
                    &epoch,
                    range_bytes,
                    missing_count,
                    &self.ranges,
                    &mut self.context,
                ) {
                    true => self.handle_learn(sender, &epoch),
                    false => self
                        .context
                        .links
                        .send_message(sender, &PeerMessage::RefuseReplica(epoch.range)),
                }
            }
            PeerMessage::RefuseReplica(id) => {
                if let Some(range) = self.ranges.find_mut(id) {
                    range.abandon_move_to(sender, &mut self.context);
                }
            }
            PeerMessage::Digest { range, digest } => self.compare_digest(sender, range, digest),
            PeerMessage::Forward { request_number, request } => {
                self.handle_forward(sender, request_number, None, 0, *request)
            }
            PeerMessage::RelayRequest { request_number, path, request } => {
                self.handle_forward(sender, request_number, Some(path), 0, *request)
            }
            PeerMessage::ForwardWithFirstUse { request_number, path, first_use_s, request } => {
                self.handle_forward(sender, request_number, path, first_use_s, *request)
            }
            PeerMessage::RejectFirstUse { request_number, stamp_floor_s } => {
                let Self { requests, ranges, context, .. } = self;
                requests.handle_first_use_rejection(
                    sender,
                    request_number,
                    stamp_floor_s,
                    ranges,
                    context,
                )
            }
            PeerMessage::Relay(envelope) => {
                self.configuration.handle_envelope(*envelope, &mut self.ranges, &mut self.context)
            }
            PeerMessage::Reply { request_number, response } => {
                self.requests.handle_reply(sender, request_number, *response, &mut self.context)
            }
            PeerMessage::Redirect { request_number, may_have_effect, hint } => {
                self.requests.handle_redirect(
                    sender,
                    request_number,
                    may_have_effect,
                    hint,
                    &mut self.ranges,
                    &mut self.context,
                )
            }
            PeerMessage::Follow { range, stream, epoch_number, held } => {
                let request = FollowRequest { node: sender, range, stream, epoch_number, held };
                let is_catching_up = self.catch_ups.contains(range);
                self.donor.handle_follow(
                    request,
                    is_catching_up,
                    &mut self.ranges,
                    &mut self.context,
                )
            }
            PeerMessage::Unfollow { range, stream } => {
                self.donor.remove_stream(sender, range, |other| other == stream, &mut self.ranges)
            }
            PeerMessage::Stream { range, stream, item } => {
                self.handle_stream_item(sender, range, stream, *item)
            }
            PeerMessage::BulkProbe { sent_at_us } => {
                let body = self.context.links.get_body(sender, Channel::Bulk, None);
                encode_into(&PeerMessage::<()>::BulkProbeAnswer { sent_at_us }, body)
            }
            PeerMessage::BulkProbeAnswer { sent_at_us } => {
                self.catch_ups.record_probe_answer(sender, sent_at_us, &self.context)
            }
            PeerMessage::ExpiredTimes(times) => self.context.record_expired_times(times),
            PeerMessage::Gossip(gossip) => {
                if self.context.links.handle_gossip(sender, *gossip, self.context.get_time_us()) {
                    self.wake_ranges();
                }
            }
            PeerMessage::ExemptRecords => self.context.set_receiving_exempt_records(true),
            PeerMessage::LogBacklog(backlog) => {
                let now_us = self.context.get_time_us();
                self.context.log_backlogs.record_peer_backlog(sender, backlog, now_us)
            }
            PeerMessage::ReserveExhausted => self.context.record_exhausted_peer(sender),
            PeerMessage::FetchDirectory { since_version } => {
                self.configuration.handle_directory_fetch(sender, since_version, &mut self.context)
            }
            PeerMessage::Consensus { .. }
            | PeerMessage::StreamProposal { .. }
            | PeerMessage::Transactions(_)
            | PeerMessage::Fragment { .. }
            | PeerMessage::Compressed { .. } => unreachable!("handle_body handles {message:?}"),
            PeerMessage::Directory(delta) => self.configuration.handle_directory_page(
                sender,
                *delta,
                &mut self.ranges,
                &mut self.context,
            ),
            PeerMessage::PreviousPosition { boot, log_position } => TrustAssessor::new(
                &mut self.ranges,
                &mut self.context,
            )
            .detect_rollback(sender, boot, log_position, self.recovered_position),
        }
    }

    fn handle_forward(
        &mut self,
        sender: NodeId,
        request_number: u64,
        path: Option<RelayPath>,
        first_use_s: u32,
        request: Request,
    ) {
        self.release_parts(false);
        let peer = self.context.links.find_peer(sender);
        let boot = peer.and_then(Peer::get_boot).expect("the link is established");
        self.start_request(
            request,
            Caller::Peer { node: sender, boot, request_number, path, first_use_s },
        );
    }

    fn handle_stream_item(&mut self, donor: NodeId, id: RangeId, stream: u64, item: StreamItem) {
        let (ranges, context) = (&mut self.ranges, &mut self.context);
        match self.catch_ups.handle_item((donor, stream), id, item, ranges, context) {
            Some(StreamEvent::Installed { had_requests }) => {
                self.ended_ranges.extend(had_requests.then_some(id));
                self.remove_outdated_ancestors(id);
                while let Some(ancestor) = self.ranges.find_replaced_ancestor(id) {
                    self.context.count_event("replaced_ancestor_removed");
                    self.remove_range(ancestor);
                }
            }
            Some(StreamEvent::Closed(closing)) => self.log_and_apply_closing(id, closing),
            Some(StreamEvent::CaughtUp) => self.replay_early_messages(id),
            None => {}
        }
    }

    fn handle_learn(&mut self, coordinator: NodeId, epoch: &Epoch) {
        self.catch_ups.start_as_learner(epoch, coordinator, self.context.get_time_us());
        let answer = match self.ranges.find(epoch.range) {
            Some(range) if self.catch_ups.is_following(epoch.range) => {
                range.describe_holding(&self.context)
            }
            // This withdraws an earlier report, whose copy is deleted or no longer follows a donor.
            _ => PeerMessage::Holds { epoch: Box::new(epoch.clone()), is_ready: false },
        };
        self.context.links.send_message(coordinator, &answer);
    }

    fn compare_digest(&mut self, sender: NodeId, id: RangeId, digest: StateDigest) {
        let own_digest = self.ranges.find(id).and_then(|range| range.data.volatile.digest);
        if own_digest
            .is_some_and(|own| own.epoch_number == digest.epoch_number && own.hash != digest.hash)
        {
            tracing::error!(
                range = id.0,
                epoch = digest.epoch_number.0,
                peer = sender.0,
                "replicas have different state"
            );
            self.context.count_event("digest_mismatch");
        }
    }
}

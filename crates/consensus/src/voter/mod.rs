//! The volatile state of a replica that proposes and votes: what all protocols share.

mod exact_timestamps;
mod own_votes;
mod progress;
mod reads;
mod votes;

use std::collections::BTreeMap;

use epochkv_types::prefetch::prefetch_whole;

pub use self::exact_timestamps::ProposalRefusal;
use self::own_votes::OwnVotes;
use self::progress::Progress;
use self::reads::Reads;
pub(crate) use self::votes::Votes;
pub use self::votes::get_quorum_value;
use crate::capacity::ReleaseCapacity;
use crate::protocol::{AnyProtocol, Context, Ready};
use crate::{
    Entry, Epoch, EpochLog, Host, Instance, InstanceId, LogPosition, MemberIndex, MemberSet,
    Message, Order, Proposal, ProtocolKind, Record, Release, Wakeup, iter_lanes,
};

/// Returns whether the members of `epoch` may vote per stream instead of by [`Message::Acknowledge`].
///
/// A replica learns of such votes only once they are a majority, and they may follow an echo. Only the reads of a proposer in
/// timestamp order need no votes: they wait for the promises to pass its clock.
pub fn may_use_streams(epoch: &Epoch) -> bool {
    epoch.protocol == ProtocolKind::Timestamp { proposers: epoch.get_named_members() }
}

/// A named member, from the opening of its epoch until it seals or its process ends.
#[derive(Clone, Debug)]
pub(crate) struct Voter {
    pub votes: Votes,
    protocol: AnyProtocol,
    reads: Reads,
    progress: Progress,
    own_votes: OwnVotes,
    /// Whether the peers need an `Acknowledge` for the own lane, because a proposal was no vote.
    has_proposed_early: bool,
    /// A buffer that is empty between polls.
    ready: Ready,
    /// The log position of the closing before this epoch.
    opening_position: LogPosition,
    /// The commands that get their timestamps once that position is synced, in order of arrival.
    unstamped: Vec<Proposal>,
    /// The commands that the protocol holds back, by key hash and in order of arrival. A key in rounds may have none.
    held: BTreeMap<u64, Vec<Proposal>>,
}

impl Voter {
    pub fn open(log: &EpochLog, own_index: MemberIndex, host: &mut dyn Host) -> Self {
        let votes = Votes::new(log.get_epoch(), own_index);
        let opening_position = host.get_log_position();
        host.send_message_after(opening_position, votes.peers, &Message::Opened);
        let protocol = AnyProtocol::new(log.get_epoch().protocol, own_index);
        let (reads, progress, own_votes, ready) = Default::default();
        Self {
            votes,
            protocol,
            reads,
            progress,
            own_votes,
            has_proposed_early: false,
            ready,
            opening_position,
            unstamped: Vec::new(),
            held: BTreeMap::new(),
        }
    }

    /// Sends a message that rests on no unsynced record. It waits only for `Opened`, which it must follow.
    pub fn send_early_message(&self, receivers: MemberSet, message: &Message, host: &mut dyn Host) {
        host.send_message_after(self.opening_position, receivers, message);
    }

    /// Returns the log position that [`Self::send_early_message`] waits for.
    pub fn get_opening_position(&self) -> LogPosition {
        self.opening_position
    }

    /// See [`crate::Replica::prefetch_append`].
    pub fn prefetch_append(&self, lane: MemberIndex) {
        if let AnyProtocol::Timestamp(protocol) = &self.protocol {
            protocol.prefetch_append(lane);
        }
    }

    /// See [`crate::Replica::prefetch_poll`].
    pub fn prefetch_poll(&self) {
        self.reads.prefetch_first();
        if let AnyProtocol::Timestamp(protocol) = &self.protocol {
            protocol.prefetch_poll();
        }
    }

    pub fn get_read_count(&self) -> usize {
        self.reads.get_count()
    }

    /// Ends the own lane for a cutover, and returns the request numbers of the unanswered reads.
    pub fn end_lane(&mut self) -> Vec<u64> {
        self.votes.is_lane_ended = true;
        self.reads.list_request_numbers()
    }

    fn must_defer_stamp(&self, host: &dyn Host) -> bool {
        // Promises overtake `Opened`, and a peer counts them from its arrival. A proposal that had waited with it can
        // arrive in a later frame, after the peer has executed commands with higher timestamps.
        let is_stamped = matches!(self.protocol, AnyProtocol::Timestamp(_));
        let must_wait = !self.is_opening_synced(host) || !self.unstamped.is_empty();
        is_stamped && must_wait
    }

    pub fn propose(&mut self, proposal: Proposal, log: &mut EpochLog, host: &mut dyn Host) {
        if self.must_defer_stamp(host) {
            return self.unstamped.push(proposal);
        }
        let key_hash = proposal.key_hash;
        if self.held.contains_key(&key_hash) || self.protocol.get_mut().must_hold_proposal(key_hash)
        {
            host.count_event("proposal_held");
            return self.held.entry(key_hash).or_default().push(proposal);
        }
        self.append_proposal(proposal, log, host);
    }

    fn append_proposal(&mut self, proposal: Proposal, log: &mut EpochLog, host: &mut dyn Host) {
        // The origin submits the command again in the successor.
        if self.votes.is_lane_ended {
            return;
        }
        let order = self
            .protocol
            .get_mut()
            .order_proposal(proposal.key_hash, &mut Context { log, votes: &self.votes, host });
        self.append_ordered_proposal(proposal, order, log, host);
    }

    fn append_ordered_proposal(
        &mut self,
        proposal: Proposal,
        order: Order,
        log: &mut EpochLog,
        host: &mut dyn Host,
    ) {
        let lane = self.votes.own_index;
        let id = InstanceId { lane, index: log.get_end()[lane] + 1 };
        let instance = Instance { proposal, horizon_s: host.get_horizon_s(), order };
        self.append_instance(id, instance.clone(), log, host);
        // The closing rule of dependency order counts on the origin's report to hold every command that it proposed.
        if host.may_propose_early() && !matches!(order, Order::Dependencies(_)) {
            let message = Message::ProposeEarly { index: id.index, instance };
            if may_use_streams(log.get_epoch()) && host.send_in_stream(&message) {
                return;
            }
            self.has_proposed_early = true;
            self.send_early_message(self.votes.peers, &message, host);
        } else {
            host.send_message(self.votes.peers, &Message::Propose { index: id.index, instance });
        }
        self.own_votes.record_append(id, host.get_log_position());
    }

    /// Returns whether every new proposal leaves at once, and every unexecuted instance waits for the votes of its stream.
    pub fn depends_only_on_streams(
        &mut self,
        log: &EpochLog,
        synced_position: LogPosition,
    ) -> bool {
        self.opening_position <= synced_position
            && self.unstamped.is_empty()
            && !self.protocol.get_mut().awaits_promises()
            && log.get_executed().covers_all(&self.own_votes.get_end())
    }

    pub fn mark_last_read_as_point(&mut self) {
        self.reads.mark_last_as_point();
    }

    pub fn has_overtaken_instance(&mut self) -> bool {
        self.protocol.get_mut().find_overtaken().is_some()
    }

    pub fn start_read(
        &mut self,
        request_number: u64,
        key_hash: Option<u64>,
        arrived_at_us: u64,
        may_use_clocks: bool,
        log: &mut EpochLog,
        host: &mut dyn Host,
    ) {
        self.progress.read_count += 1;
        self.reads.start_read(
            request_number,
            key_hash,
            arrived_at_us,
            may_use_clocks,
            &Context { log, votes: &self.votes, host },
        );
    }

    /// Handles a voting message from a connected member.
    pub fn handle_message(
        &mut self,
        sender: MemberIndex,
        message: Message,
        log: &mut EpochLog,
        host: &mut dyn Host,
    ) {
        match message {
            Message::Submit(proposal) => self.propose(proposal, log, host),
            Message::Propose { index, instance } => {
                let id = InstanceId { lane: sender, index };
                self.vote_on_instance(id, instance, log, host);
                self.record_vote(sender, id, log, host);
            }
            Message::ProposeEarly { index, instance } => {
                self.vote_on_instance(InstanceId { lane: sender, index }, instance, log, host)
            }
            Message::Acknowledge(id) => self.record_vote(sender, id, log, host),
            Message::Dependency(message) => {
                self.protocol.get_mut().handle_message(
                    sender,
                    message,
                    &mut Context { log, votes: &self.votes, host },
                );
            }
            Message::Progress { executed, horizon_s, read_count } => {
                self.progress.record_report(sender, executed, horizon_s);
                host.observe_reads(sender, read_count);
            }
            Message::Opened
            | Message::Sealed
            | Message::Switch(_)
            | Message::Cutover(_)
            | Message::SubmitEarly { .. } => {
                unreachable!("the replica handles {message:?}")
            }
        }
    }

    /// Executes what is ready, answers reads, and sends the cumulative messages.
    pub fn poll(&mut self, log: &mut EpochLog, host: &mut dyn Host) -> Wakeup {
        if self.is_opening_synced(host) {
            for proposal in std::mem::take(&mut self.unstamped) {
                self.append_proposal(proposal, log, host);
            }
        }
        self.count_synced_votes(log, host);
        self.execute_ready(log, host);
        self.release_held_proposals(log, host);

        let protocol = self.protocol.get_mut();
        let report_at_us = self.progress.send_report(log, &self.votes, host);
        if let Some(record @ Record::Collect { prefix, .. }) =
            self.progress.take_collection(log, &self.votes)
        {
            protocol.forget_instances(prefix);
            log.write(record, host);
        }
        let awaits_links = self.reads.awaits_links() || protocol.awaits_links(log);
        Wakeup {
            after_sync: self.own_votes.has_unsynced_votes() || !self.unstamped.is_empty(),
            on_link_change: awaits_links,
            at_us: report_at_us,
        }
    }

    /// Executes what is ready and answers reads, but sends no progress and collects nothing.
    pub fn poll_early(&mut self, log: &mut EpochLog, host: &mut dyn Host) {
        if self.is_opening_synced(host) {
            self.count_synced_votes(log, host);
            self.execute_ready(log, host);
        }
    }

    /// A key that was held continues in rounds, with one batch per origin, while several origins write it. Otherwise each
    /// component would first grow for a whole commit again.
    fn release_held_proposals(&mut self, log: &mut EpochLog, host: &mut dyn Host) {
        if self.held.is_empty() {
            return;
        }
        let (protocol, own_index) = (self.protocol.get_mut(), self.votes.own_index);
        let mut released = Vec::new();
        self.held.retain(|&key_hash, proposals| {
            let lanes = protocol.get_waiting_lanes(key_hash);
            let is_active = !proposals.is_empty() || lanes.contains(own_index);
            let has_open_round = lanes.contains(own_index) && lanes.len() > 1;
            if !has_open_round && !protocol.must_hold_proposal(key_hash) {
                released.append(proposals);
            }
            is_active
        });
        for proposal in released {
            self.append_proposal(proposal, log, host);
        }
    }

    fn is_opening_synced(&self, host: &dyn Host) -> bool {
        self.opening_position <= host.get_synced_position()
    }

    fn execute_ready(&mut self, log: &mut EpochLog, host: &mut dyn Host) {
        let is_opening_synced = self.is_opening_synced(host);
        let protocol = self.protocol.get_mut();
        let context = &mut Context { log, votes: &self.votes, host };
        // A single replica chooses a closing alone, so the state that it opens with may rest on unsynced records.
        let release = if is_opening_synced { protocol.get_release() } else { Release::AfterSync };
        protocol.set_paused(self.reads.has_blocked_point());
        protocol.take_ready(&mut self.ready, context);
        self.ready.iter().for_each(|&id| prefetch_whole(context.log.get_entry(id)));
        for &id in &self.ready {
            let instance = context
                .log
                .write(Record::Execute(id), context.host)
                .expect("an Execute gives its instance");
            self.progress.executed_bytes += instance.proposal.payload.len();
            context.host.execute_instance(instance, release);
        }
        self.reads.finish_reads(&self.ready, release, protocol, context);
        self.ready.clear();
        self.ready.release_capacity();
    }

    /// Counts and announces the own votes that have become durable.
    ///
    /// Both happen in one step. If an echo could leave between them, a peer's read would miss a write that this vote has
    /// let execute here.
    fn count_synced_votes(&mut self, log: &mut EpochLog, host: &mut dyn Host) {
        let Some(synced) = self.own_votes.take_synced(host.get_synced_position()) else { return };
        let own_index = self.votes.own_index;
        for lane in iter_lanes() {
            let id = InstanceId { lane, index: synced[lane] };
            if !self.votes.get_frontier(own_index).covers(id) {
                if lane != own_index || self.has_proposed_early {
                    self.send_early_message(self.votes.peers, &Message::Acknowledge(id), host);
                }
                self.record_vote(own_index, id, log, host);
            }
        }
    }

    /// Appends an instance, and acknowledges it after its sync.
    fn vote_on_instance(
        &mut self,
        id: InstanceId,
        instance: Instance,
        log: &mut EpochLog,
        host: &mut dyn Host,
    ) {
        self.append_instance(id, instance, log, host);
        self.own_votes.record_append(id, host.get_log_position());
    }

    /// Appends an instance with this replica's vote, which the caller announces after its sync.
    pub fn append_instance(
        &mut self,
        id: InstanceId,
        instance: Instance,
        log: &mut EpochLog,
        host: &mut dyn Host,
    ) {
        assert!(
            log.is_next(id),
            "{id:?} from a connected member does not follow {:?}",
            log.get_end()
        );
        let status = self.protocol.get_mut().vote_on_instance(
            id,
            &instance,
            &mut Context { log, votes: &self.votes, host },
        );
        let entry = Entry { received_at_us: host.get_time_us(), ..Entry::new(instance, status) };
        log.write(Record::Append(id, entry), host);
    }

    fn record_vote(
        &mut self,
        member: MemberIndex,
        id: InstanceId,
        log: &mut EpochLog,
        host: &mut dyn Host,
    ) {
        let previous_index = self.votes.record_vote(member, id);
        self.protocol.get_mut().handle_votes(
            id.lane,
            previous_index,
            id.index,
            &mut Context { log, votes: &self.votes, host },
        );
    }
}

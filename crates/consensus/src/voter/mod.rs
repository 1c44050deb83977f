//! The volatile state of a replica that proposes and votes: what all protocols share.

mod progress;
mod reads;
mod votes;

use self::progress::Progress;
use self::reads::Reads;
pub(crate) use self::votes::Votes;
use crate::protocol::{AnyProtocol, Context};
use crate::{
    Entry, EpochLog, Frontier, Host, Instance, InstanceId, MemberIndex, Message, Proposal, Record,
    Release, Wakeup, iter_lanes,
};

/// A named member, from the opening of its epoch until it seals or its process ends.
#[derive(Clone, Debug)]
pub(crate) struct Voter {
    pub votes: Votes,
    protocol: AnyProtocol,
    reads: Reads,
    progress: Progress,
    /// The end of the lanes at the last poll. It is synced by the next one.
    acknowledged: Frontier,
    /// A buffer that is empty between polls.
    ready: Vec<InstanceId>,
    /// Whether a poll has passed, so that the closing before this epoch is synced.
    is_opening_synced: bool,
}

impl Voter {
    pub fn open(log: &EpochLog, own_index: MemberIndex, host: &mut dyn Host) -> Self {
        let votes = Votes::new(log.get_epoch(), own_index);
        host.send_message(votes.peers, &Message::Opened);
        let protocol = AnyProtocol::new(log.get_epoch().protocol, own_index);
        let (reads, progress, acknowledged, ready) = Default::default();
        Self { votes, protocol, reads, progress, acknowledged, ready, is_opening_synced: false }
    }

    pub fn get_read_count(&self) -> usize {
        self.reads.get_count()
    }

    pub fn propose(&mut self, proposal: Proposal, log: &mut EpochLog, host: &mut dyn Host) {
        let lane = self.votes.own_index;
        let id = InstanceId { lane, index: log.get_end()[lane] + 1 };
        let order = self
            .protocol
            .get_mut()
            .order_proposal(proposal.key_hash, &mut Context { log, votes: &self.votes, host });
        let instance = Instance { proposal, horizon_s: host.get_horizon_s(), order };
        host.send_message(
            self.votes.peers,
            &Message::Propose { index: id.index, instance: instance.clone() },
        );
        self.vote_on_instance(id, instance, log, host);
    }

    pub fn start_read(
        &mut self,
        ticket: u64,
        key_hash: Option<u64>,
        log: &mut EpochLog,
        host: &mut dyn Host,
    ) {
        self.progress.read_count += 1;
        self.reads.start_read(ticket, key_hash, &Context { log, votes: &self.votes, host });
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
                assert!(
                    log.is_next(id),
                    "{id:?} from a connected member does not follow {:?}",
                    log.get_end()
                );
                self.vote_on_instance(id, instance, log, host);
                self.record_vote(sender, id, log, host);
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
            Message::Opened | Message::Sealed | Message::Switch(_) => {
                unreachable!("the replica handles {message:?}")
            }
        }
    }

    /// Executes what is ready, answers reads, and sends the cumulative messages.
    pub fn poll(&mut self, log: &mut EpochLog, host: &mut dyn Host) -> Wakeup {
        self.count_synced_votes(log, host);
        let has_unsynced_votes = self.acknowledge_instances(log, host);
        self.execute_ready(log, host);
        self.is_opening_synced = true;

        let protocol = self.protocol.get_mut();
        let report_at_us = self.progress.send_report(log, &self.votes, host);
        if let Some(record @ Record::Collect { prefix, .. }) =
            self.progress.take_collection(log, &self.votes)
        {
            protocol.forget_instances(prefix);
            log.write(record, host);
        }
        let awaits_links = self.reads.awaits_links() || protocol.awaits_links(log);
        Wakeup { after_sync: has_unsynced_votes, on_link_change: awaits_links, at_us: report_at_us }
    }

    /// Executes what is ready and answers reads, but gives no new vote.
    pub fn poll_early(&mut self, log: &mut EpochLog, host: &mut dyn Host) {
        if self.is_opening_synced {
            self.count_synced_votes(log, host);
            self.execute_ready(log, host);
        }
    }

    fn execute_ready(&mut self, log: &mut EpochLog, host: &mut dyn Host) {
        let protocol = self.protocol.get_mut();
        let context = &mut Context { log, votes: &self.votes, host };
        // A single replica chooses a closing alone, so the state that it opens with may rest on records of this batch.
        let release =
            if self.is_opening_synced { protocol.get_release() } else { Release::AfterSync };
        protocol.take_ready(&mut self.ready, context);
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
    }

    /// Counts the own votes of the last poll, which are synced by now.
    ///
    /// Counting a vote one poll late lets an answer that rests on it leave without waiting for the current sync.
    fn count_synced_votes(&mut self, log: &mut EpochLog, host: &mut dyn Host) {
        let (own_index, synced) = (self.votes.own_index, self.acknowledged);
        for lane in iter_lanes() {
            if self.votes.get_frontier(own_index)[lane] < synced[lane] {
                self.record_vote(own_index, InstanceId { lane, index: synced[lane] }, log, host);
            }
        }
    }

    /// Announces the own votes since the last poll, and returns whether there are any.
    fn acknowledge_instances(&mut self, log: &EpochLog, host: &mut dyn Host) -> bool {
        let end = log.get_end();
        let synced = std::mem::replace(&mut self.acknowledged, end);
        for lane in iter_lanes() {
            if lane != self.votes.own_index && synced[lane] < end[lane] {
                host.send_message(
                    self.votes.peers,
                    &Message::Acknowledge(InstanceId { lane, index: end[lane] }),
                );
            }
        }
        synced != end
    }

    fn vote_on_instance(
        &mut self,
        id: InstanceId,
        instance: Instance,
        log: &mut EpochLog,
        host: &mut dyn Host,
    ) {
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

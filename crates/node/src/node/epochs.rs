//! The node's part in the life of an epoch: it delivers each consensus message to its epoch, answers senders that are in an
//! earlier or a later one, logs the closing, opens the successors and tells its peers.
//!
//! The part that a replay of the log repeats is in `range/lifecycle.rs`.

use std::sync::Arc;

use epochkv_consensus::{
    Closing, Epoch, EpochNumber, Message, NodeId, Order, RangeId, Release, SwitchMessage,
};

use super::tick::MIN_TICK_US;
use crate::Node;
use crate::context::NodeContext;
use crate::durability::TrustAssessor;
use crate::execution::answer_read;
use crate::format::{LogRecord, PeerMessage, StreamItem, Transition};
use crate::range::{EpochInput, Role, agrees_with_later_epochs};
use crate::state_machine::has_expired_in_transit;

/// Returns whether `message` has waited in a link until the ID of its command expired, and could still be ordered
/// after the operations since then. A slot or a timestamp precedes those.
fn is_expired_backlog(sender: NodeId, message: &Message, context: &NodeContext) -> bool {
    let proposal = match message {
        Message::Submit(proposal) | Message::SubmitEarly { proposal, .. } => proposal,
        Message::Propose { instance, .. } if matches!(instance.order, Order::Dependencies(_)) => {
            &instance.proposal
        }
        _ => return false,
    };
    // Without a backlog, only a difference between the clocks could make the ID look expired, and that would last.
    let now_us = context.get_time_us();
    context.links.may_have_backlog(sender, now_us)
        && (context.get_wall_clock().find_last_trusted_s(now_us))
            .is_some_and(|trusted_s| has_expired_in_transit(proposal, trusted_s))
}

impl Node {
    pub(super) fn handle_epoch_input(
        &mut self,
        sender: NodeId,
        (id, epoch_number): (RangeId, EpochNumber),
        input: EpochInput,
        size: usize,
    ) {
        let range = match input {
            EpochInput::StreamProposal { .. } | EpochInput::Message(Message::Progress { .. }) => {
                self.ranges.schedule_deferred(id)
            }
            _ => self.ranges.schedule(id),
        };
        let range = match range {
            Some(range) if range.data.epoch_number == epoch_number => range,
            range => {
                let held_number = range.map(|range| range.data.epoch_number);
                let removed_number =
                    self.ranges.removed.get(&id).map(|removed| removed.epoch_number);
                if held_number.or(removed_number) < Some(epoch_number) {
                    let (key, now_us) = ((id, epoch_number), self.context.get_time_us());
                    self.adjacent_epochs.insert_early(key, (sender, input), size, now_us);
                } else if let EpochInput::Message(message) = &input {
                    self.handle_late_message(sender, id, epoch_number, message);
                }
                return;
            }
        };
        let (context, Some(member)) = (&mut self.context, range.data.find_member(sender)) else {
            return;
        };
        let message = match input {
            EpochInput::Message(message) => message,
            EpochInput::StreamProposal { position, index, instance } => {
                return range.handle_stream_proposal(member, position, (index, instance), context);
            }
            EpochInput::StreamVotes { index, voters } => {
                return range.record_stream_votes(sender, index, &voters);
            }
        };
        match message {
            Message::Opened => {
                range.data.supervision.holders.insert(member);
                range.data.supervision.opened_or_reset.insert(member);
            }
            Message::Switch(_) | Message::Cutover(_) => {
                range.data.supervision.last_switch_message_us = context.get_time_us()
            }
            // The message counts as lost. The switch that follows drops the command, unless it is committed already.
            _ if is_expired_backlog(sender, &message, context) => {
                context.count_event("expired_proposal_dropped");
                range.data.supervision.opened_or_reset.insert(member);
                return range.run(context, |replica, _| replica.disconnect_member(member));
            }
            _ => {}
        }
        range.run(context, |replica, host| replica.handle_message(member, message, host));
    }

    /// Delivers the messages that arrived for the range's current epoch before it opened here.
    pub(super) fn replay_early_messages(&mut self, id: RangeId) {
        let Some(epoch_number) = self.ranges.find(id).map(|range| range.data.epoch_number) else {
            return;
        };
        for (sender, input) in self.adjacent_epochs.take_early((id, epoch_number)) {
            self.handle_epoch_input(sender, (id, epoch_number), input, 0);
        }
    }

    /// Answers a member that is still in an epoch that has closed here.
    fn handle_late_message(
        &mut self,
        sender: NodeId,
        id: RangeId,
        epoch_number: EpochNumber,
        message: &Message,
    ) {
        // A quarantined replica gives nobody its later epoch. If it is the only holder, the others close theirs again.
        if let Message::Switch(message) = message
            && let Some(answer) = message.answer_as_unusable()
            && let Some(range) = self.ranges.find(id).filter(|range| range.data.is_quarantined)
            && message.find_proposed_closing().is_none_or(|closing| {
                agrees_with_later_epochs(
                    &closing.successors,
                    Some(range.get_epoch()),
                    &self.context,
                )
            })
        {
            self.context.count_event("answered_from_quarantine");
            self.send_switch_message(sender, id, epoch_number, answer);
        }
        match message {
            Message::Switch(SwitchMessage::Seal(_)) => {
                self.announce_closed(sender, id, epoch_number);
                self.announce_split(id, epoch_number)
            }
            &Message::Switch(SwitchMessage::Fetch { start, end }) => {
                let log =
                    self.adjacent_epochs.find_closed((id, epoch_number)).map(|closed| &closed.1);
                for answer in log
                    .into_iter()
                    .flat_map(|log| log.iter_fetch_answers(start, end))
                    .collect::<Vec<_>>()
                {
                    self.send_switch_message(sender, id, epoch_number, answer);
                }
            }
            _ => {}
        }
    }

    /// Tells `node` that an epoch is closed: with the closing if it is still at hand, and with the latest epoch.
    fn announce_closed(&mut self, node: NodeId, id: RangeId, epoch_number: EpochNumber) {
        if let Some((closing, _)) = self.adjacent_epochs.find_closed((id, epoch_number)) {
            self.send_switch_message(
                node,
                id,
                epoch_number,
                SwitchMessage::Closed(closing.clone()),
            );
        }
        if let Some(range) = self.ranges.find(id) {
            self.context.links.send_message(node, &range.describe_holding(&self.context));
        }
    }

    /// Sends the closing of an unrecorded split to all members, because the sealer may lack its commands.
    fn announce_split(&mut self, id: RangeId, epoch_number: EpochNumber) {
        let removed =
            self.ranges.removed.get(&id).filter(|removed| removed.epoch_number == epoch_number);
        let Some(closing) = removed.and_then(|removed| removed.split.clone()) else { return };
        self.context.count_event("split_announced");
        for member in &closing.successors[0].members {
            if self.context.is_usable_peer(member.node) {
                self.send_switch_message(
                    member.node,
                    id,
                    epoch_number,
                    SwitchMessage::Closed(closing.clone()),
                );
            }
        }
    }

    fn send_switch_message(
        &mut self,
        node: NodeId,
        range: RangeId,
        epoch_number: EpochNumber,
        message: SwitchMessage,
    ) {
        self.context.links.send_message(
            node,
            &PeerMessage::Consensus { range, epoch_number, message: Message::Switch(message) },
        );
    }

    pub(super) fn handle_unusable_holding(&mut self, sender: NodeId, epoch: &Epoch) {
        if let Some(range) = self.ranges.find_mut(epoch.range)
            && range.data.epoch_number == epoch.number
            && let Some(member) = epoch.find_member(sender)
        {
            range.data.supervision.unusable_holders.insert(member);
        }
        self.handle_holding(sender, epoch, true);
    }

    pub(super) fn handle_holding(&mut self, sender: NodeId, epoch: &Epoch, is_ready: bool) {
        self.ranges.record_later_epoch(epoch);
        match self.ranges.schedule(epoch.range) {
            Some(range) if range.data.epoch_number == epoch.number => {
                let supervision = &mut range.data.supervision;
                match epoch.find_member(sender) {
                    Some(member) if is_ready => supervision.holders.insert(member),
                    Some(_) => {}
                    None => {
                        let now_us = self.context.get_time_us();
                        supervision.ready_learners.record_report(sender, is_ready, now_us)
                    }
                }
            }
            Some(range) if range.data.epoch_number > epoch.number => {
                self.announce_closed(sender, epoch.range, epoch.number)
            }
            range => {
                match range {
                    Some(range) if range.data.supervision.is_superseded => {}
                    // The answer to this may be the closing, which is cheaper than a snapshot.
                    Some(range) => {
                        range.data.supervision.is_superseded = true;
                        self.context
                            .links
                            .send_message(sender, &range.describe_holding(&self.context));
                    }
                    None => self.exchange_split_closing(sender, epoch),
                }
                if epoch.find_member(self.context.get_own_id()).is_some() {
                    TrustAssessor::new(&mut self.ranges, &mut self.context).check_named_boot(epoch);
                    let now_us = self.context.get_time_us();
                    self.catch_ups.start_as_member(epoch, Some(sender), &self.ranges, now_us);
                }
            }
        }
    }

    /// Handles a holder of `epoch`, whose range has no replica here. If one of the two nodes has missed a split, it gets the
    /// closings that are still at hand: a copy of the parts would store the parent's keys a second time.
    fn exchange_split_closing(&mut self, holder: NodeId, epoch: &Epoch) {
        if self.ranges.removed.contains_key(&epoch.range) {
            self.announce_closed(holder, epoch.range, epoch.number);
            self.announce_split(epoch.range, epoch.number);
        } else if let Some(parent) = self.ranges.find_ancestor(epoch)
            // Only the first part asks, because each answer lists all parts.
            && parent.get_epoch().interval.start == epoch.interval.start
        {
            self.context.count_event("split_closing_requested");
            self.context.links.send_message(holder, &parent.describe_holding(&self.context));
        }
    }

    /// Runs after the input of a cycle, so that snapshots which arrive together do not postpone each other's reports.
    fn report_new_catch_ups(&mut self) {
        for id in self.catch_ups.take_caught_up_ranges() {
            // Whether a range needs this replica depends on its members, which may be new peers.
            self.update_range_peers();
            if let Some(range) = self.ranges.find_mut(id) {
                self.catch_ups.report_catch_up_if_due(range, &mut self.context);
            }
        }
    }

    /// Polls the replicas that do not vote, opens their successors, and restarts the requests that waited for that.
    pub(super) fn advance_switches(&mut self) {
        self.report_new_catch_ups();
        self.advance_epoch_checks();
        loop {
            let mut has_closed = false;
            for id in self.ranges.take_scheduled(|range| !range.get_role().is_voter()) {
                let Some(range) =
                    self.ranges.find_mut(id).filter(|range| !range.get_role().is_voter())
                else {
                    continue;
                };
                let wakeup = range.run(&mut self.context, |replica, host| replica.poll(host));
                if range.data.supervision.epoch_check.take_request() {
                    self.epoch_queries.request_check(range.get_epoch());
                }
                let closing = range.replica.get_executable_closing();
                if let Some(closing) = closing.filter(|_| !range.data.is_quarantined).cloned() {
                    self.log_and_apply_closing(id, closing);
                    has_closed = true;
                } else if let Some(at_us) = wakeup.at_us {
                    // The switch waits for an answer that a lease withholds.
                    self.next_tick_us =
                        self.next_tick_us.min(at_us.max(self.context.get_time_us() + MIN_TICK_US));
                    self.ranges.request_urgent_visit(id);
                }
            }
            if !has_closed {
                break;
            }
        }
        if !self.ended_ranges.is_empty() {
            let ended_ranges = self.ended_ranges.drain(..).collect();
            self.requests.restart_requests(&ended_ranges, &mut self.ranges, &mut self.context);
        }
    }

    /// Logs and executes the chosen `closing` of range `id`, and opens its successors.
    pub(super) fn log_and_apply_closing(&mut self, id: RangeId, closing: Arc<Closing>) {
        // A donor's closing can arrive while a task runs, whose queue events precede those of the closing.
        self.executor.finish_tasks(&mut self.ranges, &mut self.requests, &mut self.context);
        let own_id = self.context.get_own_id();
        let own_member = closing.successors[0].members.iter().find(|member| member.node == own_id);
        let named_boot = own_member.and_then(|member| member.boot);
        let trust =
            TrustAssessor::new(&mut self.ranges, &mut self.context).derive_trust(id, named_boot);
        let (context, was_following) = (&mut self.context, self.catch_ups.contains(id));
        let range = self.ranges.find_mut(id).expect("the range to close exists");
        let (epoch_number, boot) = (range.data.epoch_number, context.get_boot());
        // The parts of a split do not inherit a postponed report.
        let was_caught_up = was_following
            && range.data.supervision.is_caught_up
            && (closing.successors[0].range == id || !range.can_postpone_report(context));
        // Until this record is synced, the successor's voter holds its messages: after a crash the node would still be in
        // the closed epoch, while its peers had counted its votes in the next one.
        range.data.log_record(
            &LogRecord::Close { range: id, epoch_number, closing: closing.clone(), trust },
            context,
        );
        range.data.send_to_followers(|| StreamItem::Close(epoch_number, closing.clone()), context);
        self.ended_ranges.extend(range.has_routed_requests().then_some(id));
        let successor = &closing.successors[0];
        if successor.range != id
            || !successor.members.iter().any(|member| member.boot == Some(boot))
        {
            range.data.end_streams(context);
        }
        let now_us = context.get_time_us();
        let outcomes = range.execute_closing(
            &closing,
            now_us,
            &mut range.create_sink(context.events.get_state_sink()),
        );
        for (request_number, outcome) in outcomes {
            if let Some(latency_us) =
                self.requests.finish_command(request_number, outcome, Release::AfterSync, context)
            {
                range.data.record_write_latency(latency_us);
            }
        }
        let copies = &range.data.supervision.copies.awaiting_closing;
        for &request_number in range.replica.list_closing_reads().iter().chain(copies) {
            answer_read(range, request_number, Release::AfterSync, &mut self.requests, context);
        }
        let unheard_members = range.list_unheard_members(boot);
        let is_watched_split = range.data.volatile.is_watched && closing.successors.len() > 1;
        let is_new = |epoch: &&Epoch| epoch.range == id || self.ranges.find(epoch.range).is_none();
        let opened: Vec<_> =
            closing.successors.iter().filter(is_new).map(|epoch| epoch.range).collect();
        let log = self.ranges.open_successors(id, &closing, trust, context);
        for range in opened.iter().filter_map(|&id| self.ranges.find(id)) {
            range.announce_epoch_to(&unheard_members, context);
        }
        if is_watched_split {
            self.watches.handle_split(id, &opened, &mut self.ranges, context);
        }
        self.adjacent_epochs.insert_closed(log, closing, context.get_time_us());
        context.count_event("epoch_closed");
        opened.into_iter().for_each(|id| self.open_range(id, was_caught_up));
    }

    /// Starts a replica that holds exactly the state before its epoch.
    pub(super) fn open_range(&mut self, id: RangeId, is_caught_up: bool) {
        let (context, Some(range)) = (&mut self.context, self.ranges.find_mut(id)) else { return };
        let epoch = range.get_epoch();
        tracing::debug!(
            range = id.0,
            epoch = epoch.number.0,
            protocol = epoch.protocol.get_name(),
            reason = epoch.reason,
            "opened"
        );
        let unnamed = epoch.get_all_members().subtract(epoch.get_named_members());
        match Transition::from_successor(epoch) {
            Some(Transition::Verification) => self.digest_jobs.request_digest(range, context),
            Some(Transition::Compaction | Transition::Purge) => {
                context.count_event("tombstones_purged")
            }
            None => {}
        }
        if let Role::Opening(_) = range.get_role() {
            range.start_voting(context);
            for node in range
                .iter_other_nodes(unnamed)
                .filter(|&node| !context.links.is_suspected(node))
                .collect::<Vec<_>>()
            {
                context.links.send_message(node, &range.describe_holding(context));
            }
            self.configuration.offer_range(range);
            self.catch_ups.stop_stream(id, context);
        } else {
            range.data.supervision.is_caught_up = is_caught_up;
            range.broadcast_message(&range.describe_holding(context), context);
        }
        self.replay_early_messages(id);
    }

    /// Removes the replicas from which splits have made range `id`, if a later epoch of their own range is closed. Such a
    /// replica can help to close no epoch, and would store the keys a second time until the parts are recorded.
    pub(super) fn remove_outdated_ancestors(&mut self, id: RangeId) {
        let records =
            self.ranges.find(id).into_iter().flat_map(|range| &range.data.durable.unrecorded);
        let closed: Vec<_> =
            records.map(|record| (record.closing.range, record.closing.number)).collect();
        for (ancestor, closed_number) in closed {
            if self
                .ranges
                .find(ancestor)
                .is_some_and(|range| range.data.epoch_number < closed_number)
            {
                self.context.count_event("outdated_ancestor_removed");
                self.remove_range(ancestor);
            }
        }
    }

    pub(super) fn remove_range(&mut self, id: RangeId) {
        let range = self.ranges.find_mut(id).expect("the range to remove exists");
        range.data.end_streams(&mut self.context);
        self.ended_ranges.extend(range.has_routed_requests().then_some(id));
        // A member that learns of its removal from the directory was probably replaced as unreachable.
        if range.get_role().is_member() {
            self.configuration.request_start_report();
        }
        let epoch_number = range.data.epoch_number;
        self.context.log.append_record(&LogRecord::Remove { range: id, epoch_number });
        self.context.count_event("replica_removed");
        self.ranges.remove_replica(id, epoch_number, self.context.log.get_next_position());
    }
}

//! The node, as the consensus replica of one range sees it.

use epochkv_consensus::{
    Application, Effects, Entry, Environment, Epoch, Instance, Lease, LinkState, LogPosition,
    MemberIndex, MemberSet, Message, RangeId, ReadProof, Record, Release, Status, Timestamp,
};

use super::RangeData;
use super::durations::measure_durations;
use crate::context::NodeContext;
use crate::events::{Execution, Work};
use crate::format::{LogRecord, PeerMessage, StreamItem};
use crate::network::AwaitedSync;
use crate::state_machine::{HORIZON_REQUEST_NUMBER, SETTLE_REQUEST_NUMBER, find_command};

pub(crate) struct RangeHost<'a> {
    pub data: &'a mut RangeData,
    pub context: &'a mut NodeContext,
}

impl RangeHost<'_> {
    fn queue_message(
        &mut self,
        sync: Option<AwaitedSync>,
        receivers: MemberSet,
        message: &Message,
    ) {
        if receivers.is_empty() {
            return;
        }
        let (range, epoch_number) = (self.data.id, self.data.epoch_number);
        let now_us = self.context.get_time_us();
        let nodes = receivers.iter().map(|member| {
            let slack_us = self.data.slack.get_message_slack_us(message, member, now_us);
            (self.data.nodes[usize::from(member)], now_us + slack_us)
        });
        self.context.links.multicast_message(
            nodes,
            &PeerMessage::Consensus { range, epoch_number, message },
            sync,
        );
    }

    /// Tells the slack and the policy of a command on which this replica votes.
    fn observe_vote(&mut self, instance: &Instance) {
        let own_index = self.data.role.find_named_index();
        let RangeData { slack, nodes, named_members, .. } = self.data;
        let (links, own_id) = (&self.context.links, self.context.get_own_id());
        slack.record_write(
            instance.proposal.origin,
            own_index,
            self.context.get_time_us(),
            |member| {
                let node =
                    *nodes.get(usize::from(member)).filter(|_| named_members.contains(member))?;
                links.find_round_trip_us(own_id, node).filter(|_| !links.is_suspected(node))
            },
        );
        if find_command(instance).is_some() {
            let (volatile, now_us) = (&mut self.data.volatile, self.context.get_time_us());
            volatile.last_request_us = now_us;
            volatile.coordination.horizon.has_new_writes = true;
            // A `Settle` comes from the coordinator, wherever the clients are.
            if instance.proposal.request_number != SETTLE_REQUEST_NUMBER {
                volatile.policy.record_write(
                    now_us,
                    instance.proposal.origin,
                    instance.proposal.key_hash,
                );
            }
        }
    }
}

impl Environment for RangeHost<'_> {
    fn get_time_us(&self) -> u64 {
        self.context.get_time_us()
    }

    fn get_clock(&self) -> Timestamp {
        self.context.links.get_promise(self.context.get_time_us())
    }

    fn take_timestamp(&mut self) -> Timestamp {
        self.context.links.take_timestamp(self.context.get_time_us())
    }

    fn get_link(&self, member: MemberIndex) -> LinkState {
        self.context.links.get_link_state(self.data.nodes[usize::from(member)])
    }

    fn get_lease(&self) -> Option<Lease> {
        self.context.links.get_lease()
    }

    fn find_read_proof(&self, arrived_at_us: u64) -> Option<ReadProof> {
        self.context.links.find_read_proof(arrived_at_us)
    }

    fn grants_local_reads(&self) -> bool {
        self.context.grants_local_reads()
    }

    fn get_lost_members(&self) -> MemberSet {
        (0..)
            .zip(&self.data.nodes)
            .filter(|&(_, &node)| self.context.is_lost(node))
            .map(|(index, _)| index)
            .collect()
    }
}

impl Effects for RangeHost<'_> {
    fn append_record(&mut self, record: &Record) {
        if let Record::Append(_, Entry { instance, status, .. }) = record
            && matches!(status, Status::Agreed | Status::Disagreed)
        {
            self.observe_vote(instance);
        }
        if let Record::Append(_, Entry { instance, .. }) = record
            && self.data.id != RangeId::CONFIGURATION
            && let Some(command) = find_command(instance)
        {
            measure_durations(command, self.context);
        }
        let (range, epoch_number) = (self.data.id, self.data.epoch_number);
        let due_us = self.context.get_time_us() + self.data.slack.get_record_slack_us(record);
        self.data.log_record_by(
            &LogRecord::Consensus { range, epoch_number, record },
            due_us,
            self.context,
        );
        if !self.data.volatile.streams.is_empty()
            && let Some(record) = record.to_copy()
        {
            self.data.send_to_followers(
                || StreamItem::Record(epoch_number, record.clone()),
                self.context,
            );
        }
    }

    fn get_log_position(&self) -> LogPosition {
        self.context.log.get_appended_position()
    }

    fn get_synced_position(&self) -> LogPosition {
        self.context.log.get_synced_position()
    }

    fn send_message(&mut self, receivers: MemberSet, message: &Message) {
        self.queue_message(Some(AwaitedSync::Next), receivers, message);
    }

    fn send_message_after(
        &mut self,
        position: LogPosition,
        receivers: MemberSet,
        message: &Message,
    ) {
        let log = &self.context.log;
        let sync = if position > log.get_last_position() {
            AwaitedSync::Next
        } else {
            AwaitedSync::Running
        };
        self.queue_message(
            (position > log.get_synced_position()).then_some(sync),
            receivers,
            message,
        );
    }

    fn may_propose_early(&self) -> bool {
        // A command of the configuration log can report an epoch whose closing this node has not synced.
        self.context.links.is_pipelined() && self.data.id != RangeId::CONFIGURATION
    }

    fn send_in_stream(&mut self, message: &Message) -> bool {
        self.data.send_in_stream(message, self.context)
    }

    fn count_event(&mut self, name: &'static str) {
        self.context.count_event(name);
    }
}

impl Application for RangeHost<'_> {
    fn get_horizon_s(&self) -> u32 {
        self.data.durable.state.get_horizon_s()
    }

    fn execute_instance(&mut self, instance: &Instance, release: Release) {
        // The replica reads the horizon in the same poll, and nothing else of the state.
        if instance.proposal.request_number == HORIZON_REQUEST_NUMBER {
            let now_us = self.context.get_time_us();
            let mut sink = self.context.events.get_state_sink().create_sink(None, release, None);
            self.data.execute_instance(instance, now_us, &mut sink);
            return;
        }
        let is_origin = self.data.role.find_named_index() == Some(instance.proposal.origin);

        self.context.events.queue_execution(Execution {
            range: self.data.id,
            work: Work::Command {
                instance: instance.clone(),
                is_origin,
                is_watched: self.data.volatile.is_watched,
            },
            release,
        });
    }

    fn finish_read(&mut self, request_number: u64, release: Release) {
        self.context.events.queue_execution(Execution {
            range: self.data.id,
            work: Work::Read { request_number },
            release,
        });
    }

    fn plan_successors(&mut self, epoch: &Epoch, reporters: MemberSet) -> Vec<Epoch> {
        self.data.plan_successors(epoch, reporters, self.context)
    }

    fn permits_successors(&self, successors: &[Epoch]) -> bool {
        let later_epoch = self.data.supervision.later_epoch.as_deref();
        super::agrees_with_later_epochs(successors, later_epoch, self.context)
    }

    fn check_unverified_quorum(&mut self) -> bool {
        // The dropped frame may have been the only copy of a write.
        if self.data.nodes.len() == 1
            && self.context.get_metadata().predates_dropped_frame(&self.data.durable.named_boots)
        {
            self.context.count_event("closing_awaits_confirmation");
            return false;
        }
        self.data.check_recorded_epoch(self.context) && self.data.check_move_targets(self.context)
    }

    fn observe_reads(&mut self, member: MemberIndex, read_count: u32) {
        if read_count > 0 {
            self.data.volatile.last_request_us = self.context.get_time_us();
            self.data.volatile.policy.record_reads(self.context.get_time_us(), member, read_count);
        }
    }
}

//! The node, as the consensus replica of one range sees it.

use epochkv_consensus::{
    Application, Entry, Environment, Epoch, Instance, Lease, LinkState, MemberIndex, MemberSet,
    Message, Outputs, RangeId, Record, Release, Status,
};
use epochkv_kv::prefetch_value;

use super::execution::{Execution, Work};
use super::{HORIZON_TICKET, RangeData, find_command};
use crate::Channel;
use crate::durability::LogRecord;
use crate::encoding::encode_into;
use crate::network::{AwaitedSync, PeerMessage, StreamItem};
use crate::shared::Shared;
use crate::version::VersionedContent;

pub(crate) struct RangeHost<'a> {
    pub data: &'a mut RangeData,
    pub shared: &'a mut Shared,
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
        message.assert_supported(self.shared.get_cluster_version());
        let Shared { scratch, network, .. } = self.shared;
        scratch.clear();
        encode_into(
            &PeerMessage::Consensus {
                range: self.data.id,
                epoch_number: self.data.epoch_number,
                message,
            },
            scratch,
        );
        for member in receivers.iter() {
            network
                .get_body(self.data.nodes[usize::from(member)], Channel::Control, sync)
                .extend_from_slice(scratch);
        }
    }

    /// Tells the policy of a command on which this replica votes.
    fn observe_vote(&mut self, instance: &Instance) {
        if find_command(instance).is_some() {
            let (activity, now_us) = (&mut self.data.activity, self.shared.now_us);
            activity.last_request_us = now_us;
            activity.coordination.horizon.has_new_writes = true;
            activity.policy.record_write(
                now_us,
                instance.proposal.origin,
                instance.proposal.key_hash,
            );
        }
    }
}

impl Environment for RangeHost<'_> {
    fn get_time_us(&self) -> u64 {
        self.shared.now_us
    }

    fn get_clock(&self) -> u64 {
        self.shared.network.clock.get_promise(self.shared.now_us)
    }

    fn take_timestamp(&mut self) -> u64 {
        self.shared.network.clock.take_stamp(self.shared.now_us)
    }

    fn get_link(&self, member: MemberIndex) -> LinkState {
        self.shared
            .network
            .find_peer(self.data.nodes[usize::from(member)])
            .map(|peer| peer.link_state)
            .unwrap_or_default()
    }

    fn get_lease(&self) -> Option<Lease> {
        self.shared.network.second_clock.get_lease()
    }

    fn get_lost_members(&self) -> MemberSet {
        (0..)
            .zip(&self.data.nodes)
            .filter(|&(_, &node)| self.shared.is_lost(node))
            .map(|(index, _)| index)
            .collect()
    }
}

impl Outputs for RangeHost<'_> {
    fn append_record(&mut self, record: &Record) {
        if let Record::Append(_, Entry { instance, status, .. }) = record
            && matches!(status, Status::Agreed | Status::Disagreed)
        {
            self.observe_vote(instance);
        }
        let (range, epoch_number) = (self.data.id, self.data.epoch_number);
        self.data.log_record(&LogRecord::Consensus { range, epoch_number, record }, self.shared);
        if !self.data.activity.streams.is_empty()
            && let Some(record) = record.to_copy()
        {
            self.data.send_to_followers(
                || StreamItem::Record(epoch_number, record.clone()),
                self.shared,
            );
        }
    }

    fn get_log_position(&self) -> u64 {
        self.shared.log.get_appended_position()
    }

    fn get_synced_position(&self) -> u64 {
        self.shared.log.get_synced_position()
    }

    fn send_message(&mut self, receivers: MemberSet, message: &Message) {
        self.queue_message(Some(AwaitedSync::Next), receivers, message);
    }

    fn send_message_after(&mut self, position: u64, receivers: MemberSet, message: &Message) {
        let log = &self.shared.log;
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
        self.shared.network.is_pipelined() && self.data.id != RangeId::CONFIGURATION
    }

    fn count_event(&mut self, name: &'static str) {
        self.shared.count_event(name);
    }
}

impl Application for RangeHost<'_> {
    fn get_horizon_s(&self) -> u32 {
        self.data.durable.state.horizon_s
    }

    fn execute_instance(&mut self, instance: &Instance, release: Release) {
        // The replica reads the horizon in the same poll, and nothing else of the state.
        if instance.proposal.ticket == HORIZON_TICKET {
            return self.data.execute_instance(instance, release, self.shared);
        }
        prefetch_value(&instance.proposal.payload[..]);
        if self.data.named_index == Some(instance.proposal.origin) {
            self.shared.requests.prefetch_request(instance.proposal.ticket);
        }
        self.shared.executions.push(Execution {
            range: self.data.id,
            work: Work::Command(instance.clone()),
            release,
        });
    }

    fn finish_read(&mut self, ticket: u64, release: Release) {
        self.shared.requests.prefetch_request(ticket);
        self.shared.executions.push(Execution {
            range: self.data.id,
            work: Work::Read { ticket },
            release,
        });
    }

    fn plan_successors(&mut self, epoch: &Epoch, reporters: MemberSet) -> Vec<Epoch> {
        self.data.plan_successors(epoch, reporters, self.shared)
    }

    fn observe_reads(&mut self, member: MemberIndex, read_count: u32) {
        if read_count > 0 {
            self.data.activity.last_request_us = self.shared.now_us;
            self.data.activity.policy.record_reads(self.shared.now_us, member, read_count);
        }
    }
}

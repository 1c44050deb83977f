//! A replica's part in the [streams of proposals](crate::proposal_streams).

use epochkv_consensus::{
    Entry, Instance, InstanceId, MemberIndex, Message, NodeId, Order, Timestamp,
};

use super::{Range, RangeData};
use crate::context::NodeContext;
use crate::format::StreamId;
use crate::proposal_streams::{GroupKey, StreamEntry, Voters, WaitingRead};
use crate::state_machine::HORIZON_REQUEST_NUMBER;

impl RangeData {
    /// Returns the epoch's group, if this node can vote per stream. It never goes back to `None`.
    fn find_group(&self, context: &NodeContext) -> Option<GroupKey> {
        self.group.filter(|_| context.links.is_pipelined())
    }

    /// See [`epochkv_consensus::Effects::send_in_stream`].
    pub(super) fn send_in_stream(&self, message: &Message, context: &mut NodeContext) -> bool {
        let (Some(key), &Message::ProposeEarly { index, ref instance }) =
            (self.find_group(context), message)
        else {
            return false;
        };
        let Order::Timestamp(timestamp) = instance.order else { return false };
        let entry =
            StreamEntry { range: self.id, epoch_number: self.epoch_number, index, timestamp };
        let position = context.streams.send_proposal(key, entry, message, &mut context.links);
        if position.1 == 0 {
            context.count_event("stream_started");
        }
        record_append(key, position, find_awaited_timestamp(instance), context);
        true
    }
}

impl Range {
    /// Handles the proposal at `position` of the stream of `sender`.
    pub fn handle_stream_proposal(
        &mut self,
        sender: MemberIndex,
        position: (StreamId, u64),
        (index, instance): (u32, Instance),
        context: &mut NodeContext,
    ) {
        let Some(key) = self.data.group else { return };
        let awaited_timestamp = find_awaited_timestamp(&instance);
        let id = InstanceId { lane: sender, index };
        if self.run(context, |replica, host| replica.handle_stream_proposal(id, instance, host)) {
            record_append(key, position, awaited_timestamp, context);
        }
    }

    /// Starts to load what the append of `instance` to the lane of `proposer` will change into the cache.
    pub fn prefetch_append(&self, proposer: NodeId, instance: &Instance) {
        self.data
            .find_member(proposer)
            .into_iter()
            .for_each(|lane| self.replica.prefetch_append(lane));
        self.data.volatile.policy.prefetch_write(instance.proposal.key_hash);
    }

    /// Returns the entry at `index` in the lane of `proposer`, without reading it.
    pub fn find_entry(&self, proposer: NodeId, index: u32) -> Option<&Entry> {
        let lane = self.data.find_member(proposer)?;
        self.replica.get_log().find_entry(InstanceId { lane, index })
    }

    /// Counts the votes of `voters` on the instance at `index` in the lane of `proposer`.
    pub fn record_stream_votes(&mut self, proposer: NodeId, index: u32, voters: &Voters) {
        let Some(lane) = self.data.find_member(proposer) else { return };
        let members = voters.iter().filter_map(|&node| self.data.find_member(node)).collect();
        self.replica.record_stream_votes(members, InstanceId { lane, index });
    }

    /// Has the group schedule a poll when the read that starts now has its echoes and promises.
    pub(super) fn schedule_read(
        &self,
        arrived_at_us: u64,
        uses_clocks: bool,
        context: &mut NodeContext,
    ) {
        if let Some(key) = self.data.find_group(context) {
            let now_us = context.get_time_us();
            let clock = context.links.get_promise(now_us);
            let read = WaitingRead { range: self.data.id, arrived_at_us, clock };
            context.streams.push_read(key, read, uses_clocks, now_us);
        }
    }

    /// Runs after each poll of a voter. Returns whether the streams schedule the polls for its commands and reads.
    pub fn update_streaming(&mut self, context: &NodeContext) -> bool {
        self.data.is_streaming = self.data.find_group(context).is_some()
            && self.replica.depends_only_on_streams(context.log.get_synced_position());
        self.data.is_streaming
    }
}

/// Returns the timestamp of a client's command. For an advance of the horizon, the promises in the votes and the heartbeats
/// suffice.
fn find_awaited_timestamp(instance: &Instance) -> Option<Timestamp> {
    match instance.order {
        Order::Timestamp(timestamp)
            if instance.proposal.request_number != HORIZON_REQUEST_NUMBER =>
        {
            Some(timestamp)
        }
        _ => None,
    }
}

fn record_append(
    key: GroupKey,
    position: (StreamId, u64),
    awaited_timestamp: Option<Timestamp>,
    context: &mut NodeContext,
) {
    context.streams.record_append(key, position, context.log.get_appended_position());
    if let Some(timestamp) = awaited_timestamp {
        context.streams.record_request(key, timestamp, context.get_time_us());
    }
}

//! Where a command or a read enters a replica, and where a command takes effect.

use bytes::Bytes;
use epochkv_consensus::{Instance, MemberIndex, Proposal, RangeId};
use epochkv_kv::ApplySink;

use super::role::Role;
use super::{Range, RangeData};
use crate::context::NodeContext;
use crate::state_machine::{HORIZON_REQUEST_NUMBER, Outcome, SETTLE_REQUEST_NUMBER, find_command};

impl Range {
    /// Orders a payload of the range's state machine. The replica must be voting.
    pub fn submit_payload(
        &mut self,
        request_number: u64,
        key_hash: u64,
        payload: Bytes,
        context: &mut NodeContext,
    ) {
        let Role::Voter(origin) = self.data.role else {
            panic!("range {} takes a command in role {:?}", self.data.id, self.data.role)
        };
        let proposer = self
            .data
            .supervision
            .proposer
            .unwrap_or_else(|| self.find_nearest_proposer(origin, context));
        self.data.supervision.proposer = Some(proposer);
        self.run(context, |replica, host| {
            replica.submit_command(
                Proposal { key_hash, origin, request_number, payload },
                proposer,
                host,
            )
        });
    }

    fn find_nearest_proposer(&self, origin: MemberIndex, context: &NodeContext) -> MemberIndex {
        let get_distance = |&member: &MemberIndex| {
            (member != origin, context.get_distance(self.data.nodes[usize::from(member)]))
        };
        self.get_proposers().iter().min_by_key(get_distance).expect("an epoch has a proposer")
    }

    /// Starts a read of the key with `key_hash`, or of all keys. The replica must be voting. It is a lease read or a local
    /// read only if `may_use_clocks`.
    pub fn start_read(
        &mut self,
        request_number: u64,
        key_hash: Option<u64>,
        arrived_at_us: u64,
        may_use_clocks: bool,
        context: &mut NodeContext,
    ) {
        let is_local = context.links.has_started_local_reads() && self.data.group.is_some();
        let has_lease = context.has_lease_reads() && self.is_leader();
        let uses_clocks = may_use_clocks && (is_local || has_lease);
        if uses_clocks {
            context.links.request_probe(context.get_time_us());
        } else if has_lease {
            // The poll asks for no echo while the lease is fresh.
            for node in self.iter_other_nodes(self.data.named_members) {
                context.links.request_heartbeats(node, true, false);
            }
        }
        self.has_new_reads = true;
        self.schedule_read(arrived_at_us, uses_clocks, context);
        self.run(context, |replica, host| {
            replica.start_read(request_number, key_hash, arrived_at_us, uses_clocks, host)
        });
    }
}

impl RangeData {
    /// Applies `instance` to the state machine. Returns the outcome if a request of this boot may wait for it.
    ///
    /// The request numbers of an earlier boot repeat in this one, whose request would get another command's result.
    pub fn execute_instance(
        &mut self,
        instance: &Instance,
        now_us: u64,
        sink: &mut impl ApplySink,
    ) -> Option<Outcome> {
        self.sample_write(instance, now_us);
        let outcome = self.durable.state.apply(self.id, instance, sink);
        (self.role.find_named_index() == Some(instance.proposal.origin)).then_some(outcome)
    }

    /// Counts `instance` for the splits by load, if it writes a key.
    pub fn sample_write(&mut self, instance: &Instance, now_us: u64) {
        if self.id != RangeId::CONFIGURATION
            && ![HORIZON_REQUEST_NUMBER, SETTLE_REQUEST_NUMBER]
                .contains(&instance.proposal.request_number)
        {
            let get_key = || find_command(instance).map_or(&[][..], epochkv_kv::get_encoded_key);
            self.volatile.sampler.record(now_us, get_key);
        }
    }

    /// Notes the latency of a write that this replica has answered.
    pub fn record_write_latency(&mut self, latency_us: u64) {
        self.volatile.write_latency_us = (15 * self.volatile.write_latency_us + latency_us) / 16;
    }
}

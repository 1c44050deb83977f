//! Applies the memory limits to the writes of one range, and tells the peers about this node's.

use epochkv_consensus::NodeId;
use epochkv_control::ClusterVersion;
use epochkv_kv::Command;

use super::{Fullness, WriteCharge};
use crate::context::NodeContext;
use crate::network::PeerMessage;
use crate::range::Range;
use crate::{Node, Refusal};

impl Range {
    /// Returns the member with the least room for data, unless all have room.
    pub fn find_fullest_member(&self, context: &NodeContext) -> Option<(Fullness, NodeId)> {
        context.capacity.find_fullest(context.get_own_id(), &self.data.nodes)
    }

    /// Returns what `command` takes of the write budget if this replica proposes it.
    pub fn compute_write_charge(&self, command: &Command, context: &NodeContext) -> WriteCharge {
        let is_exhausted = context.capacity.is_any_exhausted();
        match self.data.durable.state.find_store() {
            Some(store) => {
                context.requests.get_write_budget().compute_charge(command, store, is_exhausted)
            }
            None => WriteCharge::from_size(command.get_size()),
        }
    }

    /// Refuses `command` if a member has no room for what it stores.
    pub fn check_capacity(&self, command: &Command, context: &NodeContext) -> Result<(), Refusal> {
        let Some(fullest @ (fullness, _)) = self.find_fullest_member(context) else {
            return Ok(());
        };
        let is_accepted = match fullness {
            Fullness::Available => true,
            Fullness::Full => !command.may_grow_data(),
            Fullness::Exhausted => self.data.durable.state.find_store().is_some_and(|store| {
                context.requests.get_write_budget().frees_memory(
                    command,
                    store,
                    self.data.nodes.len(),
                )
            }),
        };
        let format_reason = || {
            context.capacity.format_reason(fullest, context.get_own_id(), &context.config.settings)
        };
        if is_accepted { Ok(()) } else { Err(Refusal::Full(format_reason())) }
    }
}

impl NodeContext {
    /// Runs at each tick: reads the peers' conditions, and reports an exhausted reserve to them.
    pub fn exchange_fullness(&mut self) {
        let peers =
            || self.links.iter_peers().filter(|(_, peer)| peer.shares_range && peer.is_reachable());
        let full_peers = peers().filter(|(_, peer)| peer.gossip.condition.is_full);
        self.capacity.record_full_peers(full_peers.map(|(node, _)| node).collect(), self.now_us);
        if self.capacity.get_fullness() == Fullness::Exhausted
            && self.get_cluster_version() >= ClusterVersion::V2
        {
            for node in peers().map(|(node, _)| node).collect::<Vec<_>>() {
                self.links.send_message(node, &PeerMessage::ReserveExhausted);
            }
        }
    }
}

impl Node {
    /// Returns how much more of large writes the caller should submit now. It holds back the rest.
    pub fn get_write_room_bytes(&self) -> usize {
        let window_bytes = self.context.config.settings.get_write_window_bytes();
        window_bytes.saturating_sub(self.context.requests.get_write_budget().get_large_bytes())
    }

    /// Runs at each flush, so that neither this node nor its peers go on admitting writes until the next tick.
    pub(crate) fn update_memory_use(&mut self) {
        let (totals, context) = (self.ranges.get_totals(), &mut self.context);
        context.requests.start_flush(totals.log_bytes as usize);
        if context.capacity.record_memory_use(totals.get_memory_use(), &context.config.settings) {
            context.exchange_fullness();
            self.send_gossip();
        }
    }
}

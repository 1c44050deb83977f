//! Decides when a process whose peer address differs from its entry in the node list may replace that entry.
//!
//! It may be a node that has moved, or a second process with a copied ID. Only the listed address can tell, so the process
//! sends frames there. A process with the same ID rejects them, which the transport reports.

use epochkv_control::NodeState;

use crate::context::NodeContext;
use crate::format::VersionMessage;

/// The time that the listed address has to answer. It covers the transport's timeout for a handshake.
const PROBE_DURATION_US: u64 = 5_000_000;

/// How this process relates to its entry in the node list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AddressState {
    /// The entry has this process's address, or is missing or final.
    Listed,
    /// Another process runs at the listed address, or may.
    Contested,
    /// No process with this ID answers at the listed address.
    Moved,
}

#[derive(Debug, Default)]
pub(super) struct AddressProbe {
    /// The listed address, and when this process first saw that it differs from its own.
    target: Option<(String, u64)>,
    /// Whether the process at that address has recently rejected a probe.
    pub is_rejected: bool,
}

impl AddressProbe {
    /// Runs at each tick.
    pub fn handle_tick(&mut self, context: &mut NodeContext) -> AddressState {
        let (own, now_us) = (&context.get_config().info, context.get_time_us());
        let entry = (context.get_directory().get_node(own.id))
            .filter(|entry| !matches!(entry.state, NodeState::Removed | NodeState::Lost));
        let address = entry.map(|entry| &entry.info.peer_address);
        let address = address.filter(|&address| *address != own.peer_address);
        self.target.take_if(|(target, _)| Some(&*target) != address);
        let Some(address) = address else { return AddressState::Listed };
        let started_at_us = self.target.get_or_insert_with(|| (address.clone(), now_us)).1;
        // The handshake decides, so the content is any that needs no link.
        let (cluster_id, query) =
            (context.get_metadata().cluster_id, VersionMessage::Query { round: 0 });
        let frame = context.links.build_version_frame(cluster_id, own.id, &query);
        context.outbox.push_frame(frame);
        match self.is_rejected || now_us < started_at_us + PROBE_DURATION_US {
            true => AddressState::Contested,
            false => AddressState::Moved,
        }
    }
}

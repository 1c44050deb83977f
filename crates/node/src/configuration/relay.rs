//! Carries the messages of the configuration log between nodes that have no link, so that its members need none to
//! every node.

use epochkv_consensus::NodeId;

use crate::context::NodeContext;
use crate::format::{Envelope, PeerMessage, RelayPath, RelayedMessage};

/// Sends `message` to `target`, or drops it if every neighbor has failed.
pub(super) fn send_to_node(target: NodeId, message: RelayedMessage, context: &mut NodeContext) {
    let path = context.create_relay_path(target);
    let is_direct = match context.select_hop_or_detour(&path) {
        Some(node) => node == target,
        // All neighbors in an old node list may have left the cluster.
        None => context.get_config().seeds.contains(&target),
    };
    if is_direct {
        send_directly(target, message, context);
    } else {
        forward_envelope(Envelope { source: context.get_own_id(), path, message }, context);
    }
}

/// Sends `envelope` over the next link of its path, unless it has crossed too many.
pub(super) fn forward_envelope(mut envelope: Envelope, context: &mut NodeContext) {
    if let Some(node) = context.advance_relay_path(&mut envelope.path) {
        context.count_event("message_relayed");
        context.links.send_message(node, &PeerMessage::Relay(Box::new(envelope)));
    }
}

/// Sends `message` in the form of the lowest cluster version that has it.
fn send_directly(node: NodeId, message: RelayedMessage, context: &mut NodeContext) {
    let message = match message {
        RelayedMessage::Plan(planned) => PeerMessage::Plan(planned),
        RelayedMessage::Directory(page) => PeerMessage::Directory(page),
        RelayedMessage::FetchDirectory { since_version } => {
            context.links.monitor_peer(node, context.get_time_us());
            PeerMessage::FetchDirectory { since_version }
        }
        RelayedMessage::Version(message) => {
            let cluster_id = context.get_metadata().cluster_id;
            let frame = context.links.build_version_frame(cluster_id, node, &message);
            return context.outbox.push_frame(frame);
        }
        RelayedMessage::FindRoutes { .. } | RelayedMessage::RouteHints(_) => {
            let path = RelayPath { target: node, remaining_hop_count: 0, rotation: 0 };
            context.links.monitor_peer(node, context.get_time_us());
            PeerMessage::Relay(Box::new(Envelope { source: context.get_own_id(), path, message }))
        }
        RelayedMessage::AnnounceAddress(_)
        | RelayedMessage::AddressHints(_)
        | RelayedMessage::ExchangeAddresses { .. } => {
            unreachable!("{message:?} is sent only in an envelope")
        }
    };
    context.links.send_message(node, &message);
}

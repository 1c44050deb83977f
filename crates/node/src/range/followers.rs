//! The streams on which a replica sends its records to the followers that copy it.

use epochkv_consensus::{NodeId, RangeId};

use super::RangeData;
use crate::Channel;
use crate::context::NodeContext;
use crate::encoding::encode_into;
use crate::format::{PeerMessage, StreamItem, VersionedContent};
use crate::network::AwaitedSync;

/// A follower that receives this replica's records.
#[derive(Debug)]
pub(crate) struct OutgoingStream {
    pub node: NodeId,
    pub id: u64,
    /// The encoded records that wait for the end of the snapshot.
    pub backlog: Option<Vec<Vec<u8>>>,
    pub backlog_bytes: usize,
    /// The snapshot bytes sent so far. `backlog_bytes` may exceed `max_link_buffer_bytes` by as much, so that a snapshot of
    /// any size completes while it is sent faster than new records arrive.
    pub snapshot_bytes: usize,
}

/// Sends `item` and returns its size.
pub(crate) fn send_item(
    node: NodeId,
    range: RangeId,
    stream: u64,
    item: StreamItem,
    context: &mut NodeContext,
) -> usize {
    item.assert_supported(context.get_cluster_version());
    let body = context.links.get_body(node, Channel::Bulk, Some(AwaitedSync::Next));
    let start = body.len();
    encode_into(&PeerMessage::<()>::Stream { range, stream, item: Box::new(item) }, body);
    body.len() - start
}

impl RangeData {
    pub fn send_to_followers(
        &mut self,
        build_item: impl Fn() -> StreamItem,
        context: &mut NodeContext,
    ) {
        let (range, max_bytes) = (self.id, context.get_settings().max_link_buffer_bytes);
        self.volatile.streams.retain_mut(|stream| {
            let Some(backlog) = &mut stream.backlog else {
                send_item(stream.node, range, stream.id, build_item(), context);
                return true;
            };
            let mut message = Vec::new();
            encode_into(
                &PeerMessage::<()>::Stream {
                    range,
                    stream: stream.id,
                    item: Box::new(build_item()),
                },
                &mut message,
            );
            stream.backlog_bytes += message.len();
            backlog.push(message);
            stream.backlog_bytes <= max_bytes.saturating_add(stream.snapshot_bytes)
        });
    }

    /// Tells the followers to find another donor.
    pub fn end_streams(&mut self, context: &mut NodeContext) {
        for stream in self.volatile.streams.drain(..) {
            send_item(stream.node, self.id, stream.id, StreamItem::End, context);
        }
    }
}

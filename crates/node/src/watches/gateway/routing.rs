//! Selects the replica to which a watch subscribes.

use bytes::Bytes;
use epochkv_consensus::{MAX_MEMBERS, NodeId};
use smallvec::SmallVec;

use crate::Refusal;
use crate::context::NodeContext;
use crate::watches::transport::get_buffer_limit_bytes;

/// How long only the nearest replica is tried. After a move it needs a moment to serve, and a subscription to a distant
/// one would stay there.
const NEAREST_ONLY_US: u64 = 1_000_000;
/// The count of failures below which an outage does not end the watch, however long it has lasted. A client that pauses
/// also pauses the attempts.
const MIN_FAILURE_COUNT: u32 = 2;
/// What the scans of one watch may have in transit or queued, at all nodes of a region.
const WATCH_GRANT_BYTES: usize = 2 << 20;

/// The failed attempts at some keys since their last subscription started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Outage {
    start_us: u64,
    failure_count: u32,
}

impl Outage {
    pub fn add_failure(outage: Option<Self>, now_us: u64) -> Self {
        let outage = outage.unwrap_or(Self { start_us: now_us, failure_count: 0 });
        Self { failure_count: outage.failure_count + 1, ..outage }
    }
}

/// Returns the node to try for `key`, if there is one, and the end of the key's range.
///
/// It fails once `outage` has lasted for `request_timeout_ms`, because this node may be the isolated one.
pub(super) fn select_source(
    key: &[u8],
    outage: Option<Outage>,
    context: &mut NodeContext,
) -> Result<(Option<NodeId>, Option<Bytes>), Refusal> {
    let (outage_us, failure_count) = outage
        .map_or((0, 0), |outage| (context.get_time_us() - outage.start_us, outage.failure_count));
    if outage_us > context.get_settings().request_timeout_ms * 1000
        && failure_count > MIN_FAILURE_COUNT
    {
        return Err(Refusal::Unavailable);
    }
    if failure_count > 0 {
        context.events.report_stale_directory();
    }
    if outage_us > NEAREST_ONLY_US {
        let position = context.get_route_position(key);
        context.events.report_unrouted_key(position, key);
    }
    let Some(route) = context.find_route(key) else { return Ok((None, None)) };
    let own_id = context.get_own_id();
    let usable =
        route.nodes.iter().copied().filter(|&node| node == own_id || context.is_usable_peer(node));
    let mut nodes: SmallVec<[NodeId; MAX_MEMBERS]> = usable.collect();
    nodes.sort_by_key(|&node| (node != own_id, context.get_distance(node)));
    let index = if outage_us > NEAREST_ONLY_US { failure_count as usize } else { 0 };
    Ok((index.checked_rem(nodes.len()).map(|index| nodes[index]), route.interval.end.clone()))
}

/// Returns the first grant of a watch to each of its sources.
pub(super) fn get_grant_bytes(context: &NodeContext) -> u32 {
    let region = &context.get_config().info.region;
    let node_count =
        context.get_directory().iter_nodes().filter(|node| node.info.region == *region).count();
    WATCH_GRANT_BYTES.min(get_buffer_limit_bytes(context) / 4).div_ceil(node_count.max(1)) as u32
}

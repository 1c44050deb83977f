//! The messages between a watch's gateway and its sources. Since cluster version 5.

use bytes::{Buf, BufMut, Bytes};
pub(crate) use epochkv_api::WatchTarget;
use epochkv_consensus::{BootId, KeyInterval, NodeId, RangeId};
use epochkv_control::Route;
use epochkv_kv::KeyChange;
use serde::{Deserialize, Serialize};

use super::relay::RelayPath;
use super::restarts::BootHash;

/// The value size that encodes a deletion.
const DELETION_SIZE: u32 = u32::MAX;

/// What a watcher may lack of some keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WatchPosition {
    /// It has every change with an earlier stamp, or a later state of that key. It is a time of the range's
    /// [`epochkv_kv::WatchClock`].
    pub since_s: u32,
    /// It also lacks the keys that were present at its start.
    pub needs_listing: bool,
}

/// The subscriptions of one watch since it last fell behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct FeedId {
    pub watch_id: u64,
    pub generation: u32,
}

/// The gap-free exchange between a gateway and a source. The gateway's boot never reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SessionId {
    pub boot: BootId,
    pub number: u64,
}

/// What one end of a session has received. Since cluster version 6.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SessionReceipt {
    /// The count of messages that have arrived in order.
    pub accepted_count: u64,
    /// The highest sequence number that has arrived, plus 1. If it exceeds `accepted_count`, a message is lost.
    pub seen_count: u64,
}

/// From a gateway to a source.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FeedCommand {
    /// Asks for the changes of `keys`, a part of `target`. Without a position they start with the present keys.
    Subscribe { target: WatchTarget, keys: KeyInterval, position: Option<WatchPosition> },
    /// Permits scans to send this many further bytes.
    Grant(u32),
    /// Ends all subscriptions.
    Close,
}

/// From a source to a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum FeedItem {
    /// A read has confirmed that the replica has every change that any replica had sent before the subscription.
    /// It is repeated with later positions for the keys that a first listing has not reached.
    Started { keys: KeyInterval, position: WatchPosition },
    /// A sequence of [`encode_change`]. That of a scan has used up a grant of its size.
    Changes { changes: Bytes, is_scan: bool },
    /// The earlier items have every change of `keys` with a lower stamp, and the later ones will have all others.
    Progress { keys: KeyInterval, since_s: u32 },
    /// No item of `keys` follows. `route` is that of the source's replica.
    Ended { keys: KeyInterval, route: Option<Box<Route>> },
    /// The range has purged tombstones that the position needs.
    Purged(RangeId),
    /// The position is later than the range's horizon.
    Unreached(RangeId),
    /// The earlier items have every state that `keys` had at the subscription, or a later one.
    CaughtUp { keys: KeyInterval },
    /// Since cluster version 6: the source's boot, and all that the range with the target's first key has recently named. It
    /// precedes that key's `Started`, or follows the rise to that version.
    Boots { source: BootHash, named: Vec<BootHash> },
    /// Since cluster version 6: the replica has stopped getting the versions of live keys, and has not moved. A new
    /// subscription would skip versions, so the watch fails.
    Interrupted,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WatchContent {
    /// `received_bytes` is the total [`FeedItem::get_size`] of the session's items.
    Commands {
        session: SessionId,
        sequence: u64,
        received_bytes: u64,
        commands: Vec<(FeedId, FeedCommand)>,
    },
    Items {
        session: SessionId,
        sequence: u64,
        items: Vec<(FeedId, FeedItem)>,
    },
    /// The source does not have this session.
    Reset(SessionId),
    /// From a source to the coordinator of these ranges: advance their horizons.
    RequestHorizons(Vec<RangeId>),
    /// From a source. It uses the control channel, so it also shows that the source runs while its items are delayed.
    CommandsReceipt(SessionId, SessionReceipt),
    /// From a gateway.
    ItemsReceipt(SessionId, SessionReceipt),
}

/// A message between any two nodes. It may be lost.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct WatchMessage {
    pub sender: NodeId,
    pub path: RelayPath,
    pub content: WatchContent,
}

impl FeedCommand {
    /// Returns the size that counts toward the limit of the commands in transit.
    pub fn get_size(&self) -> usize {
        let content_size = match self {
            Self::Subscribe { target, keys, .. } => target.get_prefix().len() + get_keys_size(keys),
            Self::Grant(_) | Self::Close => 0,
        };
        size_of::<(FeedId, Self)>() + content_size
    }
}

fn get_keys_size(keys: &KeyInterval) -> usize {
    keys.start.len() + keys.end.as_ref().map_or(0, Bytes::len)
}

impl FeedItem {
    /// Returns the size that counts toward the limits of buffers.
    pub fn get_size(&self) -> usize {
        let content_size = match self {
            Self::Changes { changes, .. } => changes.len(),
            Self::Started { keys, .. }
            | Self::Progress { keys, .. }
            | Self::Ended { keys, .. }
            | Self::CaughtUp { keys } => get_keys_size(keys),
            Self::Boots { named, .. } => size_of_val(&named[..]),
            Self::Purged(_) | Self::Unreached(_) | Self::Interrupted => 0,
        };
        size_of::<(FeedId, Self)>() + content_size
    }
}

/// Appends the key's size (2), the value's size (4), the version (8), the key and the value.
pub(crate) fn encode_change(KeyChange { key, value, version }: KeyChange, output: &mut Vec<u8>) {
    output.put_u16_le(key.len() as u16);
    output.put_u32_le(value.map_or(DELETION_SIZE, |value| value.len() as u32));
    output.put_u64_le(version);
    output.extend_from_slice(key);
    output.extend_from_slice(value.unwrap_or_default());
}

/// Removes the first change from `input`. Returns `None` if that has no whole one.
pub(crate) fn decode_change<'a>(input: &mut &'a [u8]) -> Option<KeyChange<'a>> {
    let (key_size, value_size) = (input.try_get_u16_le().ok()?, input.try_get_u32_le().ok()?);
    let version = input.try_get_u64_le().ok()?;
    let key = input.split_off(..usize::from(key_size))?;
    let value = match value_size {
        DELETION_SIZE => None,
        size => Some(input.split_off(..size as usize)?),
    };
    Some(KeyChange { key, value, version })
}

//! The copy of one range that a backup takes.
//!
//! A copy is a read of every key. The replica that confirms the read clones its own store, and the request is never
//! forwarded: a read that another replica has confirmed says nothing about the state of this one.

use epochkv_consensus::{Epoch, RangeId};
use epochkv_kv::{MeasuredEnds, Store};
use serde::Deserializer;

/// The request for a [`RangeCopy`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyRequest {
    /// The key range.
    pub range: RangeId,
    /// Whether the copy must be one point of the range's history, which can cost a switch. Otherwise only each key is.
    pub is_point: bool,
}

/// The state of one range, with every write that was acknowledged before the request arrived. Some may be in queues.
#[derive(Clone, Debug)]
pub struct RangeCopy {
    /// The epoch that confirmed the read. Its interval is that of `store`.
    pub epoch: Epoch,
    /// A copy-on-write clone of the replica.
    pub store: Store,
    /// The expiry horizon of `store`.
    pub horizon_s: u32,
    /// The ends of the durations that outlast their deadlines in `store`.
    pub measured_ends: MeasuredEnds,
}

impl PartialEq for RangeCopy {
    fn eq(&self, other: &Self) -> bool {
        self.epoch == other.epoch
            && self.store.iter_backup_items().eq(other.store.iter_backup_items())
    }
}

impl Eq for RangeCopy {}

/// Rejects a copy's request or response in a frame. `#[serde(skip)]` would renumber the later variants when decoding.
pub(crate) fn reject_encoding<'de, D: Deserializer<'de>, T>(_: D) -> Result<T, D::Error> {
    Err(serde::de::Error::custom("a range copy is never sent between nodes"))
}

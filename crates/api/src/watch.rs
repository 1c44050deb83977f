//! The keys of a watch, and a node's totals of its watches.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::KeyInterval;

/// The keys of a watch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WatchTarget {
    /// One key.
    Key(Bytes),
    /// The keys that start with these bytes.
    Prefix(Bytes),
}

impl WatchTarget {
    /// Returns the bytes with which each of the keys starts.
    pub fn get_prefix(&self) -> &Bytes {
        let (Self::Key(prefix) | Self::Prefix(prefix)) = self;
        prefix
    }

    /// Returns the keys.
    pub fn to_interval(&self) -> KeyInterval {
        match self {
            Self::Key(key) => KeyInterval::from_key(key),
            Self::Prefix(prefix) => KeyInterval::from_prefix(prefix),
        }
    }
}

/// The watches of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchStatus {
    /// The open watches of the node's clients.
    pub watch_count: u64,
    /// The subscriptions of any node's watches to the node's replicas. A watch has about one per range.
    pub subscription_count: u64,
    /// The size of the changes that wait for a client, or for another node's acknowledgement.
    pub buffered_bytes: u64,
}

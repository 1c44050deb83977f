//! The messages that cross the overlay.

use bytes::Bytes;
use epochkv_consensus::{EpochNumber, NodeId};
use epochkv_control::{DirectoryDelta, PlannedChange, Route};
use serde::{Deserialize, Serialize};

use super::frame::VersionMessage;

/// Where a relayed message goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RelayPath {
    pub target: NodeId,
    /// The count of links that the message may still cross.
    pub remaining_hop_count: u8,
    /// Selects among a relay's paths, so that a repetition takes another one.
    pub rotation: u8,
}

/// A message between any two nodes. It may be lost, so its source repeats it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub source: NodeId,
    pub path: RelayPath,
    pub message: RelayedMessage,
}

/// Each variant has the meaning of the message that two linked nodes exchange.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RelayedMessage {
    Plan(Box<PlannedChange>),
    FetchDirectory {
        since_version: u64,
    },
    Directory(Box<DirectoryDelta>),
    Version(VersionMessage),
    /// To a seed: the source has moved to this peer address, which the node list lacks.
    AnnounceAddress(String),
    /// The seed's answer: the addresses that nodes have recently announced to it.
    AddressHints(Vec<(NodeId, String)>),
    /// Asks for `RouteHints`, unless `known_number` is set and the receiver has no later route for `key`.
    FindRoutes {
        key: Bytes,
        known_number: Option<EpochNumber>,
    },
    /// The routes of some of the source's replicas.
    RouteHints(Vec<Route>),
    /// Replaces `AnnounceAddress` and its answer: the source's address hints, each with its remaining lifetime in ms.
    ExchangeAddresses {
        hints: Vec<(NodeId, String, u32)>,
        is_answer: bool,
    },
}

//! Keeps a node that has lost a range's majority from forwarding requests to peers that have lost it too.
//!
//! They would only redirect them, and the outage would end with all its requests in flight between the nodes that
//! stayed up. A peer may still reach members that this node does not, so one request at a time probes it.

use std::collections::BTreeMap;

use epochkv_consensus::NodeId;

const PROBE_INTERVAL_US: u64 = 100_000;

/// The peers whose latest answer was a redirect, each with the time of its next probe.
#[derive(Debug, Default)]
pub(super) struct RedirectingPeers(BTreeMap<NodeId, u64>);

impl RedirectingPeers {
    pub fn record_redirect(&mut self, node: NodeId) {
        self.0.entry(node).or_default();
    }

    pub fn record_reply(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    pub fn record_forward(&mut self, node: NodeId, now_us: u64) {
        if let Some(next_probe_us) = self.0.get_mut(&node) {
            *next_probe_us = now_us + PROBE_INTERVAL_US;
        }
    }

    /// Returns whether `node` may get a request for a range whose majority this node does not reach.
    pub fn accepts_request(&self, node: NodeId, now_us: u64) -> bool {
        self.0.get(&node).is_none_or(|&next_probe_us| now_us >= next_probe_us)
    }
}

//! The monitoring side: reports to a node's peers that its heartbeats have stopped.

use std::collections::BTreeMap;

use epochkv_consensus::NodeId;

use super::arrivals::Arrivals;
use super::{DetectionMessage, GAP_FACTOR, MonitorHeartbeat, Outbox, SilenceReport};
use crate::backoff::MAX_FACTOR;

/// The time between two messages that keep the connections to a monitored node's peers open. A report must not wait for
/// the handshakes of TCP and TLS.
const KEEPALIVE_INTERVAL_US: u64 = 20_000_000;

#[derive(Debug)]
struct MonitoredNode {
    arrivals: Arrivals,
    peers: Vec<NodeId>,
    /// `None` while no heartbeat is expected.
    min_timeout_us: Option<u64>,
    /// Whether the node has refused a connection since its latest heartbeat. That needs no timeout, however slow the cluster.
    has_exited: bool,
    next_keepalive_us: u64,
}

impl MonitoredNode {
    fn find_timeout_us(&self) -> Option<u64> {
        let min_timeout_us = self.min_timeout_us.filter(|_| !self.arrivals.is_flagged())?;
        Some(min_timeout_us.max(GAP_FACTOR * self.arrivals.get_max_gap_us()))
    }
}

#[derive(Debug, Default)]
pub(super) struct Monitor {
    nodes: BTreeMap<NodeId, MonitoredNode>,
}

impl super::FailureDetector {
    /// Returns whether `node` is a peer of a node that this one monitors.
    pub fn reports_to(&self, node: NodeId) -> bool {
        self.monitor.nodes.values().any(|monitored| monitored.peers.contains(&node))
    }

    /// Makes the next flush report `node`, if this node monitors it.
    pub fn record_exit(&mut self, node: NodeId) {
        if let Some(monitored) = self.monitor.nodes.get_mut(&node) {
            monitored.has_exited = true;
        }
    }
}

impl Monitor {
    /// Returns when the next timeout ends, or half of it: a late flush at that time reveals a pause of the whole machine.
    pub fn get_deadline_us(&self, now_us: u64) -> u64 {
        let find_deadline_us = |monitored: &MonitoredNode| {
            let (since_us, timeout_us) =
                (monitored.arrivals.get_silent_since_us(), monitored.find_timeout_us()?);
            let half_us = since_us + timeout_us / 2;
            Some(if now_us < half_us { half_us } else { since_us + timeout_us })
        };
        self.nodes.values().filter_map(find_deadline_us).min().unwrap_or(u64::MAX)
    }

    pub fn record_heartbeat(
        &mut self,
        sender: NodeId,
        heartbeat: MonitorHeartbeat,
        (now_us, max_gap_us): (u64, u64),
        outbox: &mut Outbox,
    ) {
        let MonitorHeartbeat { boot, sent_at_us, timeout_us, needs_confirmation, peers } =
            heartbeat;
        let create_arrivals = || Arrivals::new(boot, sent_at_us, now_us);
        let monitored = self.nodes.entry(sender).or_insert_with(|| MonitoredNode {
            arrivals: create_arrivals(),
            peers: Vec::new(),
            min_timeout_us: None,
            has_exited: false,
            next_keepalive_us: 0,
        });
        if monitored.arrivals.get_boot() != boot {
            monitored.arrivals = create_arrivals();
        }
        // The gap after `StopMonitoring` is intended. That of a false report lengthens the timeout.
        // An overloaded sender asks for a longer timeout than this node's own.
        let timeout_us = timeout_us.min(MAX_FACTOR * max_gap_us);
        let is_expected = monitored.min_timeout_us.replace(timeout_us).is_some();
        let max_gap_us = if is_expected { max_gap_us } else { 0 };
        monitored.arrivals.record_heartbeat(sent_at_us, now_us, max_gap_us);
        if now_us >= monitored.next_keepalive_us || peers != monitored.peers {
            monitored.next_keepalive_us = now_us + KEEPALIVE_INTERVAL_US;
            outbox.extend(peers.iter().map(|&peer| (peer, DetectionMessage::Keepalive)));
        }
        (monitored.peers, monitored.has_exited) = (peers, false);
        outbox.extend(needs_confirmation.then_some((sender, DetectionMessage::Monitoring)));
    }

    pub fn stop_monitoring(&mut self, node: NodeId) {
        if let Some(monitored) = self.nodes.get_mut(&node) {
            monitored.min_timeout_us = None;
        }
    }

    pub fn discount_own_pause(&mut self, duration_us: u64, now_us: u64) {
        for monitored in self.nodes.values_mut() {
            monitored.arrivals.discount_own_pause(duration_us, now_us);
        }
    }

    /// Reports, once, each node that has exited or whose timeout had ended at `read_at_us`. Returns their count.
    pub fn report_silent_nodes(&mut self, read_at_us: u64, outbox: &mut Outbox) -> usize {
        let mut report_count = 0;
        for (&node, monitored) in &mut self.nodes {
            let (arrivals, Some(timeout_us)) = (&monitored.arrivals, monitored.find_timeout_us())
            else {
                continue;
            };
            if !monitored.has_exited && read_at_us < arrivals.get_silent_since_us() + timeout_us {
                continue;
            }
            let stopped_by_us = arrivals.get_sent_at_us().saturating_add(timeout_us / 2);
            let report = SilenceReport { node, boot: arrivals.get_boot(), stopped_by_us };
            let message = DetectionMessage::MonitorReport(report);
            outbox.extend(monitored.peers.iter().map(|&peer| (peer, message.clone())));
            monitored.arrivals.flag_silence();
            tracing::info!(
                peer = node.0,
                timeout_ms = timeout_us / 1000,
                has_exited = monitored.has_exited,
                "reporting a silent node of this region"
            );
            report_count += 1;
        }
        report_count
    }
}

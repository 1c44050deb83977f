//! The monitored side: a node with work sends frequent heartbeats to one node of its region.

use epochkv_consensus::NodeId;
use epochkv_control::NodeState;

use super::{DetectionMessage, MonitorHeartbeat, Outbox};
use crate::context::NodeContext;

/// The timeout divided by this is the longest time between two heartbeats.
const HEARTBEATS_PER_TIMEOUT: u64 = 3;
/// The time between two requests for the monitor's confirmation, and the wait for one before the next node is tried.
const CONFIRMATION_INTERVAL_US: u64 = 1_000_000;
/// The count of nodes that may become the monitor. Each one that does links to all peers of this node.
const MAX_CANDIDATE_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(super) struct MonitorClient {
    monitor: Option<NodeId>,
    /// When the monitor is replaced, unless it confirms.
    replace_at_us: Option<u64>,
    next_confirmation_us: u64,
    /// When the latest heartbeat left, if the monitor expects another one.
    sent_at_us: Option<u64>,
    /// The interval that follows from the timeout in that heartbeat.
    interval_us: u64,
}

impl MonitorClient {
    pub fn get_deadline_us(&self) -> u64 {
        self.sent_at_us.map_or(u64::MAX, |at_us| at_us + self.interval_us)
    }

    pub fn record_confirmation(&mut self, sender: NodeId, now_us: u64) {
        if self.monitor == Some(sender) {
            self.replace_at_us = None;
            self.next_confirmation_us = now_us + CONFIRMATION_INTERVAL_US;
        }
    }

    /// Tells the monitor to expect no further heartbeat.
    pub fn stop_heartbeats(&mut self, outbox: &mut Outbox) {
        if let (Some(monitor), Some(_)) = (self.monitor, self.sent_at_us.take()) {
            outbox.push((monitor, DetectionMessage::StopMonitoring));
        }
    }

    /// Sends a heartbeat from half of the interval on, so that a node with frequent flushes needs no timer for it.
    pub fn send_heartbeat(&mut self, timeout_us: u64, context: &NodeContext, outbox: &mut Outbox) {
        let (now_us, min_interval_us) = (context.get_time_us(), self.interval_us / 2);
        if self.sent_at_us.is_some_and(|at_us| now_us < at_us + min_interval_us) {
            return;
        }
        if self.replace_at_us.map_or(self.monitor.is_none(), |at_us| now_us >= at_us) {
            self.stop_heartbeats(outbox);
            self.monitor = select_next_monitor(self.monitor, context);
            self.replace_at_us = Some(now_us + CONFIRMATION_INTERVAL_US);
        }
        let Some(monitor) = self.monitor else { return };
        let needs_confirmation = now_us >= self.next_confirmation_us;
        if needs_confirmation {
            self.replace_at_us.get_or_insert(now_us + CONFIRMATION_INTERVAL_US);
        }
        let heartbeat = MonitorHeartbeat {
            boot: context.get_boot(),
            sent_at_us: now_us,
            timeout_us,
            needs_confirmation,
            peers: super::iter_range_peers(context).collect(),
        };
        outbox.push((monitor, DetectionMessage::Heartbeat(heartbeat)));
        // A monitor of an earlier release waits for no longer than the failure timeout.
        let timeout_us = timeout_us.min(context.get_settings().failure_timeout_ms * 1000);
        (self.sent_at_us, self.interval_us) = (Some(now_us), timeout_us / HEARTBEATS_PER_TIMEOUT);
    }
}

/// Returns the candidate that follows `previous`. The candidates are neighbors in this region, on other hosts if possible.
fn select_next_monitor(previous: Option<NodeId>, context: &NodeContext) -> Option<NodeId> {
    let (own, neighbors) = (&context.get_config().info, context.get_overlay().get_neighbors());
    let mut candidates: Vec<_> = (neighbors.iter())
        .filter_map(|&node| context.get_directory().get_node(node))
        .filter(|entry| entry.state == NodeState::Active && entry.info.region == own.region)
        .map(|entry| &entry.info)
        .collect();
    candidates.sort_by_key(|info| info.host == own.host);
    candidates.truncate(MAX_CANDIDATE_COUNT);
    let previous_index = candidates.iter().position(|info| Some(info.id) == previous);
    let index = previous_index.map_or(0, |index| (index + 1) % candidates.len());
    candidates.get(index).map(|info| info.id)
}

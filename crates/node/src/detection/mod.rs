//! Suspects a failed peer before its link's timeout, from the reports of other nodes.
//!
//! One link cannot tell a failure from a retransmission or a change of its delay, so its timeout is long. A second
//! observer can: a *watcher* in the peer's own region, or the peer's peers in other regions. Reports are sent only while
//! there is work, and may be lost. Safety depends on none of this. See `journal/failure-detection.md`.

mod arrivals;
mod peer_silence;
mod watch_client;
mod watcher;

use epochkv_consensus::{BootId, NodeId};
use rustc_hash::FxHashMap;

use self::peer_silence::PeerSilence;
use self::watch_client::WatchClient;
use self::watcher::Watcher;
use crate::context::NodeContext;
use crate::format::{DetectionMessage, SilenceReport, WatchHeartbeat};
use crate::{ClusterVersion, Settings};

/// How long after its last work a node sends heartbeats to its watcher, and reports on its peers.
const ACTIVE_DURATION_US: u64 = 500_000;
/// The timeouts that need a report are at least this multiple of the longest recent gap between two heartbeats, so a
/// machine that is short of CPU time gets longer ones.
const GAP_FACTOR: u64 = 2;
/// A flush that is later than this after its deadline shows that this node did not run.
const MAX_LATENESS_US: u64 = 10_000;
/// Scheduling alone delays a heartbeat by tens of milliseconds.
const MIN_WATCH_TIMEOUT_US: u64 = 100_000;

/// Messages with their receivers.
type Outbox = Vec<(NodeId, DetectionMessage)>;

/// The timeouts that follow from `failure_timeout_ms`, before they are adapted to a peer.
#[derive(Clone, Copy, Debug)]
struct Timeouts {
    /// At the watcher.
    watch_us: u64,
    /// For a silence that other regions report too.
    shared_us: u64,
    /// For a silence that no other node reports.
    min_link_us: u64,
    max_link_us: u64,
}

#[derive(Debug)]
pub(crate) struct FailureDetector {
    timeouts: Timeouts,
    watch_client: WatchClient,
    watcher: Watcher,
    peers: FxHashMap<NodeId, PeerSilence>,
    outbox: Outbox,
    active_until_us: u64,
    /// The time of the previous flush. The sockets have been read since, so a silence up to then is not this node's.
    read_at_us: u64,
    next_check_us: u64,
}

impl FailureDetector {
    pub fn new(settings: &Settings, now_us: u64) -> Self {
        let failure_timeout_us = settings.failure_timeout_ms * 1000;
        let timeouts = Timeouts {
            watch_us: (failure_timeout_us * 3 / 16).max(MIN_WATCH_TIMEOUT_US),
            shared_us: (failure_timeout_us / 2).max(2 * settings.heartbeat_interval_ms * 1000),
            min_link_us: failure_timeout_us,
            max_link_us: 3 * failure_timeout_us,
        };
        let (watch_client, watcher, peers, outbox) = Default::default();
        Self {
            timeouts,
            watch_client,
            watcher,
            peers,
            outbox,
            active_until_us: 0,
            read_at_us: now_us,
            next_check_us: u64::MAX,
        }
    }

    /// Returns the time by which [`Self::detect_failures`] must run.
    pub fn get_deadline_us(&self) -> u64 {
        (self.next_check_us)
            .min(self.watch_client.get_deadline_us(self.timeouts.watch_us))
            .min(self.watcher.get_deadline_us(self.read_at_us))
    }

    /// Records the heartbeat of a link frame.
    pub fn record_heartbeat(&mut self, sender: NodeId, boot: BootId, sent_at_us: u64, now_us: u64) {
        let needs_check = match self.peers.get_mut(&sender) {
            Some(peer) if peer.arrivals.get_boot() == boot => {
                peer.record_heartbeat(sent_at_us, now_us, self.timeouts)
            }
            _ => self.peers.insert(sender, PeerSilence::new(boot, sent_at_us, now_us)).is_some(),
        };
        if needs_check {
            self.next_check_us = 0;
        }
    }

    pub fn handle_message(&mut self, sender: NodeId, message: DetectionMessage, now_us: u64) {
        match message {
            DetectionMessage::Heartbeat(heartbeat) => {
                let times_us = (now_us, self.timeouts.min_link_us);
                self.watcher.record_heartbeat(sender, heartbeat, times_us, &mut self.outbox)
            }
            DetectionMessage::Unwatch => self.watcher.stop_watching(sender),
            DetectionMessage::Watching => self.watch_client.record_confirmation(sender, now_us),
            DetectionMessage::Keepalive => {}
            DetectionMessage::WatcherReport(report) => self.record_report(None, report),
            DetectionMessage::PeerReport(report) => self.record_report(Some(sender), report),
        }
    }

    fn record_report(&mut self, reporter: Option<NodeId>, report: SilenceReport) {
        if let Some(peer) = self.peers.get_mut(&report.node) {
            peer.record_report(reporter, report);
            self.next_check_us = 0;
        }
    }

    /// Runs at the start of each flush: sends what is due, and gives the links their timeouts and confirmed failures.
    /// Returns whether a confirmation has begun or ended, which the links act on at their next tick.
    pub fn detect_failures(
        &mut self,
        has_work: bool,
        next_tick_us: u64,
        context: &mut NodeContext,
    ) -> bool {
        let now_us = context.get_time_us();
        self.discount_own_pause(next_tick_us, now_us);
        let read_at_us = std::mem::replace(&mut self.read_at_us, now_us);
        if has_work && context.get_cluster_version() >= ClusterVersion::V2 {
            self.active_until_us = now_us + ACTIVE_DURATION_US;
        }
        match now_us < self.active_until_us {
            true => {
                self.watch_client.send_heartbeat(self.timeouts.watch_us, context, &mut self.outbox)
            }
            false => self.watch_client.stop_heartbeats(&mut self.outbox),
        }
        for _ in 0..self.watcher.report_silent_nodes(read_at_us, &mut self.outbox) {
            context.count_event("watched_node_silent");
        }
        let is_check_due = now_us >= self.next_check_us.min(next_tick_us);
        let has_changed = is_check_due && self.check_peers(read_at_us, context);
        self.send_messages(context);
        has_changed
    }

    fn discount_own_pause(&mut self, next_tick_us: u64, now_us: u64) {
        // An input sets `next_check_us` to 0 at an unknown time, so that is no deadline.
        let due_us = next_tick_us.min(self.watcher.get_deadline_us(self.read_at_us));
        let lateness_us = now_us.saturating_sub(due_us.max(self.read_at_us));
        if lateness_us > MAX_LATENESS_US {
            self.watcher.discount_own_pause(lateness_us, now_us);
            for peer in self.peers.values_mut() {
                peer.arrivals.discount_own_pause(lateness_us, now_us);
            }
        }
    }

    fn check_peers(&mut self, read_at_us: u64, context: &mut NodeContext) -> bool {
        let (is_active, timeouts) = (context.get_time_us() < self.active_until_us, self.timeouts);
        let mut has_changed = false;
        self.next_check_us = u64::MAX;
        for (&node, peer) in &mut self.peers {
            let may_report = is_active && iter_range_peers(context).any(|peer| peer == node);
            if may_report && let Some(report) = peer.take_report(node, read_at_us, timeouts) {
                let receivers = iter_range_peers(context).filter(|&receiver| receiver != node);
                self.outbox.extend(
                    receivers.map(|receiver| (receiver, DetectionMessage::PeerReport(report))),
                );
            }
            let is_confirmed = peer.is_confirmed(read_at_us, timeouts, context);
            let timeout_us = peer.get_link_timeout_us(timeouts);
            has_changed |= context.links.set_assessment(node, is_confirmed, timeout_us);
            let deadline_us = peer.get_deadline_us(read_at_us, may_report, timeouts);
            self.next_check_us = self.next_check_us.min(deadline_us);
        }
        has_changed
    }

    fn send_messages(&mut self, context: &mut NodeContext) {
        for (node, message) in std::mem::take(&mut self.outbox) {
            if node == context.get_own_id() {
                // A watcher can be a peer of the node that it watches.
                self.handle_message(node, message, context.get_time_us());
            } else {
                let frame = context.links.build_detection_frame(
                    context.get_metadata().cluster_id,
                    node,
                    message,
                );
                context.outbox.push_frame(frame);
            }
        }
    }
}

fn iter_range_peers(context: &NodeContext) -> impl Iterator<Item = NodeId> {
    context.links.iter_range_peers().map(|(node, _)| node)
}

//! Suspects a failed peer before its link's timeout, from the reports of other nodes, and finds out whether this node
//! is slow.
//!
//! One link cannot tell a failure from a retransmission or a change of its delay, so its timeout is long. A second
//! observer can: a *monitor* in the peer's own region, or the peer's peers in other regions. Reports are sent only while
//! there is work, and may be lost. Safety depends on none of this. See `journal/failure-detection.md`.

mod arrivals;
mod monitor;
mod monitor_client;
mod peer_silence;
mod stalls;

use epochkv_consensus::{BootId, NodeId};
use rustc_hash::FxHashMap;

use self::monitor::Monitor;
use self::monitor_client::MonitorClient;
use self::peer_silence::PeerSilence;
use self::stalls::{SlowBatches, StallMeter};
use crate::Settings;
use crate::backoff::{Backoff, scale_by_excess};
use crate::context::NodeContext;
use crate::format::{DetectionMessage, MonitorHeartbeat, SilenceReport};

/// How long after its last work a node sends heartbeats to its monitor, and reports on its peers.
const ACTIVE_DURATION_US: u64 = 500_000;
/// The timeouts that need a report are at least this multiple of the longest recent gap between two heartbeats, so a
/// machine that is short of CPU time gets longer ones.
const GAP_FACTOR: u64 = 2;
/// A flush that is later than this after its deadline shows that this node did not run.
const MAX_LATENESS_US: u64 = 10_000;
/// Scheduling alone delays a heartbeat by tens of milliseconds.
const MIN_MONITOR_TIMEOUT_US: u64 = 100_000;

/// A sync delays the opening of an epoch twice, so the time of a sync beyond this counts as a stall.
const MAX_SYNC_US: u64 = 250_000;
/// A sync of this age makes a node slow at once. It still runs then, so it can tell its peers, and leave by an ordinary
/// switch.
const STALLED_SYNC_US: u64 = 800_000;
/// The time between the flushes with which a slow node, which has little work, measures its stalls.
const STALL_PROBE_INTERVAL_US: u64 = 20_000;

/// A peer above this processing delay is short of CPU time too, although its stalls may be too short for a notice.
const STALLING_DELAY_MS: u16 = 60;

/// The timeouts that need a report grow by this multiple of a processing delay above [`NORMAL_DELAY_US`]. Under overload
/// a node's cycles lengthen suddenly, and a needless switch would add to the load.
const DELAY_FACTOR: u64 = 8;
const NORMAL_DELAY_US: u64 = 10_000;

/// What the node knows at the start of a flush.
pub(crate) struct FlushState {
    /// A request or a command is unfinished, or a range has got an input.
    pub has_work: bool,
    pub is_tick_due: bool,
    /// The age of the running sync, or 0.
    pub sync_age_us: u64,
    /// The duration of the log batch that has ended since the previous flush.
    pub batch_us: Option<u64>,
}

/// Messages with their receivers.
type Outbox = Vec<(NodeId, DetectionMessage)>;

/// The timeouts that follow from `failure_timeout_ms`, before they are adapted to a peer.
#[derive(Clone, Copy, Debug)]
struct Timeouts {
    /// At the monitor.
    monitor_us: u64,
    /// For a silence that other regions report too.
    shared_us: u64,
    /// For a silence that no other node reports.
    min_link_us: u64,
    max_link_us: u64,
}

impl Timeouts {
    /// Returns the timeouts for the highest processing delay of this node and its peers, and for the longest gap that
    /// most peers have recently had. Both show that the cluster is short of CPU time, and not one node.
    fn new(
        settings: &Settings,
        backoff: &Backoff,
        processing_delay_ms: u16,
        common_gap_us: u64,
    ) -> Self {
        let failure_timeout_us = backoff.scale_failure_timeout(settings.failure_timeout_ms * 1000);
        // While the cycles are long, the next one may be far longer. From a factor of 2 on, reports from other regions then
        // no longer shorten the link's timeout. The backoff also remembers past pauses, which [`GAP_FACTOR`] covers.
        let delay_us = 1000 * u64::from(processing_delay_ms);
        let early_base_us = scale_by_excess(failure_timeout_us, delay_us);
        let extra_us = DELAY_FACTOR * delay_us.saturating_sub(NORMAL_DELAY_US);
        Self {
            monitor_us: (early_base_us * 3 / 16).max(MIN_MONITOR_TIMEOUT_US) + extra_us,
            shared_us: (early_base_us / 2).max(2 * settings.heartbeat_interval_ms * 1000)
                + extra_us,
            min_link_us: (common_gap_us * 5 / 2).clamp(failure_timeout_us, 3 * failure_timeout_us),
            max_link_us: 3 * failure_timeout_us,
        }
    }
}

#[derive(Debug)]
pub(crate) struct FailureDetector {
    timeouts: Timeouts,
    monitor_client: MonitorClient,
    monitor: Monitor,
    peers: FxHashMap<NodeId, PeerSilence>,
    outbox: Outbox,
    active_until_us: u64,
    /// The time of the previous flush. The sockets have been read since, so a silence up to then is not this node's.
    read_at_us: u64,
    next_check_us: u64,
    /// When the next flush was due, as of the end of the previous one.
    flush_due_at_us: u64,
    stall_meter: StallMeter,
    /// The CPU time of the node's thread since the previous flush.
    processor_time_us: u64,
    slow_batches: SlowBatches,
    is_isolated: bool,
}

impl FailureDetector {
    pub fn new(settings: &Settings, now_us: u64) -> Self {
        let (monitor_client, monitor, peers, outbox) = Default::default();
        Self {
            timeouts: Timeouts::new(settings, &Backoff::default(), 0, 0),
            monitor_client,
            monitor,
            peers,
            outbox,
            active_until_us: 0,
            read_at_us: now_us,
            next_check_us: u64::MAX,
            flush_due_at_us: u64::MAX,
            stall_meter: StallMeter::default(),
            processor_time_us: 0,
            slow_batches: SlowBatches::default(),
            is_isolated: false,
        }
    }

    /// Returns the time by which [`Self::detect_failures`] must run.
    pub fn get_deadline_us(&self) -> u64 {
        let probe_at_us = self
            .stall_meter
            .is_slow(self.read_at_us)
            .then_some(self.read_at_us + STALL_PROBE_INTERVAL_US);
        (self.next_check_us)
            .min(probe_at_us.unwrap_or(u64::MAX))
            .min(self.monitor_client.get_deadline_us())
            .min(self.monitor.get_deadline_us(self.read_at_us))
    }

    /// Returns whether at least three quarters of the ranges' other members are overdue. That is long before they are
    /// suspected, since an error costs only hedged requests.
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Runs at the end of each flush, with the time at which the next one is due.
    pub fn set_flush_deadline(&mut self, deadline_us: u64) {
        self.flush_due_at_us = deadline_us;
    }

    pub fn add_processor_time(&mut self, duration_us: u64) {
        self.processor_time_us += duration_us;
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

    /// Records a frame that precedes the heartbeat of a large flush.
    pub fn record_leading_frame(&mut self, sender: NodeId, now_us: u64) {
        if let Some(peer) = self.peers.get_mut(&sender) {
            peer.arrivals.end_silence(now_us);
        }
    }

    pub fn handle_message(&mut self, sender: NodeId, message: DetectionMessage, now_us: u64) {
        match message {
            DetectionMessage::Heartbeat(heartbeat) => {
                let times_us = (now_us, self.timeouts.min_link_us);
                self.monitor.record_heartbeat(sender, heartbeat, times_us, &mut self.outbox)
            }
            DetectionMessage::StopMonitoring => self.monitor.stop_monitoring(sender),
            DetectionMessage::Monitoring => self.monitor_client.record_confirmation(sender, now_us),
            DetectionMessage::Keepalive => {}
            DetectionMessage::Stalls(boot, notice) => {
                if let Some(peer) = self.peers.get_mut(&sender) {
                    peer.record_stall_notice(boot, notice);
                    self.next_check_us = 0;
                }
            }
            DetectionMessage::MonitorReport(report) => self.record_report(None, report),
            DetectionMessage::PeerReport(report) => self.record_report(Some(sender), report),
        }
    }

    fn record_report(&mut self, reporter: Option<NodeId>, report: SilenceReport) {
        if let Some(peer) = self.peers.get_mut(&report.node) {
            peer.record_report(reporter, report);
            self.next_check_us = 0;
        }
    }

    /// Runs at the start of each flush: sends what is due, and gives each peer its assessment. Returns whether that of
    /// any node has changed, in which case the flush must run a tick and visit the ranges.
    pub fn detect_failures(&mut self, state: FlushState, context: &mut NodeContext) -> bool {
        let now_us = context.get_time_us();
        let read_at_us = std::mem::replace(&mut self.read_at_us, now_us);
        let lateness_us = now_us.saturating_sub(self.flush_due_at_us.max(read_at_us));
        if lateness_us > MAX_LATENESS_US {
            self.discount_own_pause(lateness_us, now_us);
        }
        // A node that is busy for long is overloaded, which admission handles. Its ranges would be no faster elsewhere.
        let stall_us = lateness_us.saturating_sub(std::mem::take(&mut self.processor_time_us));
        let is_measuring = read_at_us < self.active_until_us || context.is_slow();
        let normalize = |duration_us| context.get_settings().normalize_stall_us(duration_us);
        self.stall_meter.record_interval(
            normalize(now_us - read_at_us),
            if is_measuring { normalize(stall_us) } else { 0 },
            (is_measuring && normalize(state.sync_age_us) > MAX_SYNC_US)
                || context.log_backlogs.is_only_excessive_node(now_us),
        );
        let slow_disk_us = state.batch_us.and_then(|us| self.slow_batches.record_batch(us, now_us));
        let timeout_us = context.get_settings().find_slow_disk_timeout_us();
        if slow_disk_us.zip(timeout_us).is_some_and(|(slow_us, timeout_us)| slow_us > timeout_us)
            || (is_measuring && normalize(state.sync_age_us) > STALLED_SYNC_US)
        {
            self.stall_meter.record_stalled_sync();
        }
        let mut has_changed = self.update_own_speed(context);
        if state.is_tick_due {
            let delay_ms = context.links.get_max_processing_delay_ms(now_us);
            self.timeouts = Timeouts::new(
                context.get_settings(),
                &context.backoff,
                delay_ms,
                self.get_common_gap_us(context),
            );
        }

        if state.has_work {
            self.active_until_us = now_us + ACTIVE_DURATION_US;
        }
        match now_us < self.active_until_us {
            true => self.monitor_client.send_heartbeat(
                self.timeouts.monitor_us,
                context,
                &mut self.outbox,
            ),
            false => self.monitor_client.stop_heartbeats(&mut self.outbox),
        }
        for _ in 0..self.monitor.report_silent_nodes(read_at_us, &mut self.outbox) {
            context.count_event("watched_node_silent");
        }
        if state.is_tick_due || now_us >= self.next_check_us {
            has_changed |= self.check_peers(read_at_us, context);
        }
        self.send_messages(context);
        has_changed
    }

    /// Returns the median of the longest recent gaps of the peers that are not suspected.
    fn get_common_gap_us(&self, context: &NodeContext) -> u64 {
        let nodes = iter_range_peers(context).filter(|&node| !context.links.is_suspected(node));
        let peers = nodes.filter_map(|node| self.peers.get(&node));
        let mut gaps_us: Vec<_> = peers.map(|peer| peer.arrivals.get_max_gap_us()).collect();
        gaps_us.sort_unstable();
        gaps_us.get(gaps_us.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    }

    fn discount_own_pause(&mut self, duration_us: u64, now_us: u64) {
        self.monitor.discount_own_pause(duration_us, now_us);
        for peer in self.peers.values_mut() {
            peer.arrivals.discount_own_pause(duration_us, now_us);
        }
    }

    /// Updates [`NodeContext::is_slow`], tells the peers, and returns whether it has changed.
    fn update_own_speed(&mut self, context: &mut NodeContext) -> bool {
        // On a machine that is short of CPU time or has a busy disk, all nodes stall.
        let is_exception = || {
            let is_stalling = |node| {
                let peer = context.links.find_peer(node);
                let delay_ms =
                    peer.and_then(|peer| peer.find_processing_delay_ms(context.get_time_us()));
                delay_ms > Some(STALLING_DELAY_MS)
                    || self.peers.get(&node).is_some_and(PeerSilence::is_stalling)
            };
            let stalling_count =
                iter_range_peers(context).filter(|&node| is_stalling(node)).count();
            let peer_count = iter_range_peers(context).count();
            // The delays of starved peers fluctuate, and this runs at each flush, so some instant would always qualify.
            let is_shortage_common =
                context.backoff.get_common_delay_us() > 1000 * u64::from(STALLING_DELAY_MS);
            peer_count > 0 && 4 * stalling_count <= peer_count && !is_shortage_common
        };
        self.stall_meter.update_backoff(context.get_time_us(), is_exception);
        if let Some(notice) = self.stall_meter.take_notice(context.get_time_us()) {
            let message = DetectionMessage::Stalls(context.get_boot(), notice);
            self.outbox.extend(iter_range_peers(context).map(|node| (node, message.clone())));
        }
        let is_slow = self.stall_meter.is_slow(context.get_time_us());
        let has_changed = context.is_slow() != is_slow;
        context.set_slow(is_slow);
        context.set_stalling(self.stall_meter.is_stalling());
        if has_changed && is_slow {
            context.count_event("node_slow");
            tracing::warn!(
                "stops voting: this node lacks CPU time or has a slow disk, and its peers do not"
            );
        } else if has_changed {
            tracing::info!("no longer slow");
        }
        has_changed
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
            let assessment = peer.assess_peer(read_at_us, timeouts, context);
            has_changed |= context.links.set_assessment(node, assessment);
            let deadline_us = peer.get_deadline_us(read_at_us, may_report, timeouts);
            self.next_check_us = self.next_check_us.min(deadline_us);
        }
        let is_overdue = |node: &NodeId| {
            self.peers.get(node).is_some_and(|peer| peer.is_overdue(read_at_us, timeouts))
        };
        let overdue_count = iter_range_peers(context).filter(is_overdue).count();
        self.is_isolated =
            overdue_count > 0 && 4 * overdue_count >= 3 * iter_range_peers(context).count();
        has_changed
    }

    fn send_messages(&mut self, context: &mut NodeContext) {
        for (node, message) in std::mem::take(&mut self.outbox) {
            if node == context.get_own_id() {
                // A monitor can be a peer of the node that it monitors.
                self.handle_message(node, message, context.get_time_us());
            } else if !matches!(message, DetectionMessage::Keepalive) || self.reports_to(node) {
                // A later heartbeat of the same cycle may have dropped the peer, which then needs no link.
                let frame = context.links.build_detection_frame(
                    context.get_metadata().cluster_id,
                    node,
                    message,
                );
                // Behind a sync, the heartbeats of a node with a slow disk would stop while its links run.
                match context.links.is_pipelined() {
                    true => context.outbox.push_early_frame(frame),
                    false => context.outbox.push_frame(frame),
                }
            }
        }
    }
}

fn iter_range_peers(context: &NodeContext) -> impl Iterator<Item = NodeId> {
    context.links.iter_range_peers().map(|(node, _)| node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_timeouts_grow_with_the_square_of_the_delay_only_while_it_lasts() {
        let mut backoff = Backoff::default();
        backoff.record_delays(60, Vec::new(), 100_000, 0);
        let timeouts_ms = [60, 5].map(|delay_ms| {
            let timeouts = Timeouts::new(&Settings::default(), &backoff, delay_ms, 0);
            [timeouts.monitor_us, timeouts.shared_us, timeouts.min_link_us].map(|us| us / 1000)
        });
        assert_eq!(timeouts_ms, [[1_000, 2_000, 1_600], [300, 800, 1_600]]);
    }
}

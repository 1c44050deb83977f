//! Combines this node's own measurement of one peer's silence with the reports of other nodes.

use epochkv_consensus::{BootId, NodeId};

use super::arrivals::Arrivals;
use super::{GAP_FACTOR, SilenceReport, Timeouts};
use crate::context::NodeContext;
use crate::format::StallNotice;
use crate::network::Assessment;

/// The count of other regions that must report a peer. One link with packet loss is silent for both of its ends.
const MIN_REPORTING_REGION_COUNT: usize = 2;
/// The timeout of a link is at least this multiple of its longest recent network gap, which is one retransmission at
/// first. It then also outlasts two more retransmissions of the same packet.
const NETWORK_GAP_FACTOR: u64 = 3;

#[derive(Debug)]
pub(super) struct PeerSilence {
    pub arrivals: Arrivals,
    /// [`SilenceReport::stopped_by_us`] of the peer's monitor, until a later heartbeat refutes it.
    monitor_report_us: Option<u64>,
    /// The same for the peer's other peers.
    peer_reports_us: Vec<(NodeId, u64)>,
    has_sent_report: bool,
    stall_notice: StallNotice,
}

impl PeerSilence {
    pub fn new(boot: BootId, sent_at_us: u64, now_us: u64) -> Self {
        Self {
            arrivals: Arrivals::new(boot, sent_at_us, now_us),
            monitor_report_us: None,
            peer_reports_us: Vec::new(),
            has_sent_report: false,
            stall_notice: StallNotice::default(),
        }
    }

    /// Records a heartbeat, and returns whether there was a report.
    pub fn record_heartbeat(&mut self, sent_at_us: u64, now_us: u64, timeouts: Timeouts) -> bool {
        let had_report = self.monitor_report_us.is_some() || !self.peer_reports_us.is_empty();
        self.arrivals.record_heartbeat(sent_at_us, now_us, timeouts.max_link_us);
        self.has_sent_report = false;
        if had_report {
            self.remove_refuted_reports();
        }
        had_report
    }

    /// Records the `report` of the monitor, or else that of the peer `reporter`.
    pub fn record_report(&mut self, reporter: Option<NodeId>, report: SilenceReport) {
        if report.boot != self.arrivals.get_boot() {
            return;
        }
        match reporter {
            None => self.monitor_report_us = Some(report.stopped_by_us),
            Some(reporter) => {
                self.peer_reports_us.retain(|&(node, _)| node != reporter);
                self.peer_reports_us.push((reporter, report.stopped_by_us));
            }
        }
        self.remove_refuted_reports();
    }

    /// A reporter that was paused or cut off sees a silence that this node does not.
    fn remove_refuted_reports(&mut self) {
        let sent_at_us = self.arrivals.get_sent_at_us();
        self.monitor_report_us.take_if(|stopped_by_us| *stopped_by_us <= sent_at_us);
        self.peer_reports_us.retain(|&(_, stopped_by_us)| stopped_by_us > sent_at_us);
    }

    pub fn record_stall_notice(&mut self, boot: BootId, notice: StallNotice) {
        if boot == self.arrivals.get_boot() {
            self.stall_notice = notice;
        }
    }

    pub fn is_stalling(&self) -> bool {
        self.arrivals.get_sent_at_us() < self.stall_notice.stalled_until_us
    }

    /// Returns the results for a silence up to `read_at_us`.
    pub fn assess_peer(
        &mut self,
        read_at_us: u64,
        timeouts: Timeouts,
        context: &NodeContext,
    ) -> Assessment {
        // The flag lasts until the next heartbeat, also if the recovery's load lengthens the timeouts.
        if self.is_confirmed(read_at_us, timeouts, context) {
            self.arrivals.flag_silence();
        }
        Assessment {
            is_failure_confirmed: self.arrivals.is_flagged(),
            is_slow: self.arrivals.get_sent_at_us() < self.stall_notice.slow_until_us,
            is_stalling: self.is_stalling(),
            timeout_us: self.get_link_timeout_us(timeouts),
        }
    }

    /// Returns the silence after which this node suspects the peer without any report.
    fn get_link_timeout_us(&self, timeouts: Timeouts) -> u64 {
        (NETWORK_GAP_FACTOR * self.arrivals.get_max_network_gap_us())
            .clamp(timeouts.min_link_us, timeouts.max_link_us)
    }

    /// Returns the silence after which the reports of other regions count.
    fn get_shared_timeout_us(&self, timeouts: Timeouts) -> u64 {
        let timeout_us = timeouts.shared_us.max(GAP_FACTOR * self.arrivals.get_max_gap_us());
        timeout_us.min(timeouts.min_link_us)
    }

    /// Returns the silence after which this node reports the peer. The rest of the timeout is for the report's transit.
    fn get_report_delay_us(&self, timeouts: Timeouts) -> u64 {
        self.get_shared_timeout_us(timeouts) * 3 / 5
    }

    /// Returns whether the silence up to `read_at_us` is long enough for a report.
    pub fn is_overdue(&self, read_at_us: u64, timeouts: Timeouts) -> bool {
        read_at_us >= self.arrivals.get_silent_since_us() + self.get_report_delay_us(timeouts)
    }

    /// Returns when the silence, if it lasts, changes a result that was computed for `read_at_us`.
    pub fn get_deadline_us(&self, read_at_us: u64, may_report: bool, timeouts: Timeouts) -> u64 {
        let delays_us = [
            (may_report && !self.has_sent_report).then(|| self.get_report_delay_us(timeouts)),
            (!self.peer_reports_us.is_empty()).then(|| self.get_shared_timeout_us(timeouts)),
        ];
        let since_us = self.arrivals.get_silent_since_us();
        let times_us = delays_us.into_iter().flatten().map(|delay_us| since_us + delay_us);
        times_us.filter(|&time_us| time_us > read_at_us).min().unwrap_or(u64::MAX)
    }

    /// Returns this node's report on the peer `node`, once per silence.
    pub fn take_report(
        &mut self,
        node: NodeId,
        read_at_us: u64,
        timeouts: Timeouts,
    ) -> Option<SilenceReport> {
        let (delay_us, arrivals) = (self.get_report_delay_us(timeouts), &self.arrivals);
        let is_due = self.is_overdue(read_at_us, timeouts);
        let stopped_by_us = arrivals.get_sent_at_us().saturating_add(delay_us);
        (is_due && !std::mem::replace(&mut self.has_sent_report, true)).then(|| SilenceReport {
            node,
            boot: arrivals.get_boot(),
            stopped_by_us,
        })
    }

    /// Returns whether the reports suffice to suspect the peer before the link's timeout.
    fn is_confirmed(&self, read_at_us: u64, timeouts: Timeouts, context: &NodeContext) -> bool {
        if self.monitor_report_us.is_some() {
            return true;
        }
        let end_us = self.arrivals.get_silent_since_us() + self.get_shared_timeout_us(timeouts);
        if self.peer_reports_us.is_empty() || read_at_us < end_us {
            return false;
        }
        let reporters = self.peer_reports_us.iter().map(|&(node, _)| node);
        // With three regions, only one is neither this node's nor the peer's.
        let region_count = count_other_regions(super::iter_range_peers(context), context);
        count_other_regions(reporters, context)
            >= region_count.saturating_sub(1).clamp(1, MIN_REPORTING_REGION_COUNT)
    }
}

/// Returns the count of the regions of `nodes`, without this node's region.
fn count_other_regions(nodes: impl Iterator<Item = NodeId>, context: &NodeContext) -> usize {
    let regions = nodes.map(|node| context.get_region(node));
    let others = regions.filter(|&region| region != context.get_config().info.region);
    others.collect::<std::collections::BTreeSet<_>>().len()
}

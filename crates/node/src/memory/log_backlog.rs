//! Keeps the write-ahead log within its bound, by limiting what enters it while a checkpoint is behind.
//!
//! A node cannot refuse the commands of its peers, so it reports its [`LogBacklog`] to them. The permitted size of the log
//! grows with the progress of the checkpoint, so the writes slow down to the checkpoint's rate and do not stop until its end.

use std::collections::BTreeMap;

use epochkv_consensus::NodeId;

use crate::ClusterVersion;
use crate::format::{LogBacklog, PeerMessage};
use crate::network::Links;

/// How long a peer's report counts. The peer repeats it at each tick.
const REPORT_DURATION_US: u64 = 1_000_000;
/// For this time after a peer's last report or a part of a snapshot, a backlog of this node is no exception.
const SHARED_DURATION_US: u64 = 10_000_000;

/// The sizes of the log from which the backlog is [`LogBacklog::Growing`] and [`LogBacklog::Excessive`] at the start of a
/// checkpoint, and their growth until its end, in percent of `max_log_bytes`. The rest up to 200 is for the writes in flight.
const GROWING_PERCENT: u64 = 100;
const EXCESSIVE_PERCENT: u64 = 130;
const PROGRESS_PERCENT: u64 = 50;
/// It adds to both sizes, because a log of a few batches cannot be regulated.
const MIN_BACKLOG_BYTES: u64 = 8 << 20;

/// How far a checkpoint has come.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CheckpointProgress {
    /// The size of the log at its start.
    pub start_log_bytes: u64,
    pub written_file_count: u64,
    pub pending_file_count: u64,
}

impl CheckpointProgress {
    /// If `max_log_bytes` `is_limited_by_disk`, the tolerance of [`MIN_BACKLOG_BYTES`] does not exceed it. The backlog is
    /// [`LogBacklog::Critical`] from `read_margin_bytes` above [`LogBacklog::Excessive`].
    pub fn compute_backlog(
        self,
        log_bytes: u64,
        max_log_bytes: u64,
        is_limited_by_disk: bool,
        read_margin_bytes: u64,
    ) -> LogBacklog {
        let Self { start_log_bytes, written_file_count, pending_file_count } = self;
        let progress_percent = PROGRESS_PERCENT * written_file_count
            / (written_file_count + pending_file_count).max(1);
        let compute_bytes = |percent| (max_log_bytes / 100).saturating_mul(percent);
        // A log that is longer at the start, as after a restart, gets the same growth.
        let offset_bytes = start_log_bytes.saturating_sub(compute_bytes(EXCESSIVE_PERCENT));
        let tolerance_bytes =
            MIN_BACKLOG_BYTES.min(if is_limited_by_disk { max_log_bytes } else { u64::MAX });
        let counted_bytes = log_bytes.saturating_sub(offset_bytes + tolerance_bytes);
        let excessive_bytes = compute_bytes(EXCESSIVE_PERCENT + progress_percent);
        if counted_bytes > excessive_bytes.saturating_add(read_margin_bytes) {
            LogBacklog::Critical
        } else if counted_bytes > excessive_bytes {
            LogBacklog::Excessive
        } else if counted_bytes > compute_bytes(GROWING_PERCENT + progress_percent) {
            LogBacklog::Growing
        } else {
            LogBacklog::Normal
        }
    }
}

/// The backlogs of a node and of its peers.
#[derive(Debug, Default)]
pub(crate) struct LogBacklogs {
    own: LogBacklog,
    /// The peers with a backlog, each with the end of its report.
    peers: BTreeMap<NodeId, (LogBacklog, u64)>,
    shared_until_us: u64,
}

impl LogBacklogs {
    pub fn get_own_backlog(&self) -> LogBacklog {
        self.own
    }

    pub fn get_peer_backlog(&self, node: NodeId) -> LogBacklog {
        self.peers.get(&node).map_or(LogBacklog::Normal, |&(backlog, _)| backlog)
    }

    /// Returns whether a node for which `is_voter` holds has a backlog that `is_refusing`.
    #[inline]
    pub fn has_refusing_voter(
        &self,
        own_id: NodeId,
        is_refusing: impl Fn(LogBacklog) -> bool,
        is_voter: impl Fn(NodeId) -> bool,
    ) -> bool {
        let peers = self.peers.iter().map(|(&node, &(backlog, _))| (node, backlog));
        (peers.chain([(own_id, self.own)]))
            .any(|(node, backlog)| is_refusing(backlog) && is_voter(node))
    }

    /// Returns whether this node limits the writes although its peers keep up. That counts like a slow sync.
    pub fn is_only_excessive_node(&self, now_us: u64) -> bool {
        self.own.refuses_writes() && now_us >= self.shared_until_us
    }

    /// A checkpoint waits for a snapshot that is arriving, so its backlog then shows the donor's rate and not this disk's.
    pub fn record_snapshot_part(&mut self, now_us: u64) {
        self.shared_until_us = now_us + SHARED_DURATION_US;
    }

    pub fn record_peer_backlog(&mut self, node: NodeId, backlog: LogBacklog, now_us: u64) {
        match backlog {
            LogBacklog::Normal => _ = self.peers.remove(&node),
            _ => {
                self.peers.insert(node, (backlog, now_us + REPORT_DURATION_US));
                self.shared_until_us = now_us + SHARED_DURATION_US;
            }
        }
    }

    /// Takes this node's `backlog`, and reports a change to the peers.
    pub fn set_own_backlog(
        &mut self,
        backlog: LogBacklog,
        version: ClusterVersion,
        links: &mut Links,
        now_us: u64,
    ) {
        if std::mem::replace(&mut self.own, backlog) != backlog {
            self.send_report(version, links, now_us);
        }
    }

    pub fn handle_tick(&mut self, version: ClusterVersion, links: &mut Links, now_us: u64) {
        self.peers.retain(|_, &mut (_, until_us)| now_us < until_us);
        if self.own != LogBacklog::Normal {
            self.send_report(version, links, now_us);
        }
    }

    /// Sends the report to the members of this node's ranges and to its donors.
    fn send_report(&self, version: ClusterVersion, links: &mut Links, now_us: u64) {
        if version >= ClusterVersion::V5 {
            for node in
                Vec::from_iter(links.iter_processing_delays_ms(now_us).map(|(node, _)| node))
            {
                links.send_message(node, &PeerMessage::LogBacklog(self.own));
            }
        }
    }
}

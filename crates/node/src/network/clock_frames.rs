//! Chooses the second clock of lease reads, and exchanges its probes and readings outside the links.

use bytes::Bytes;
use epochkv_consensus::{BootId, Lease, NodeId};
use epochkv_control::{Directory, NodeInfo, NodeState};

use super::{Links, build_frame};
use crate::format::{FrameHeader, FrameKind};
use crate::{Channel, OutgoingFrame};

/// How long after a clock probe another one is expected.
const PROBING_DURATION_US: u64 = 50_000;

impl Links {
    /// Sets what this node's own monotonic clock stops together with.
    pub fn set_clock_source(&mut self, host: &str, kernel_boot_id: &str) {
        self.second_clock.set_own_source(host, kernel_boot_id);
    }

    pub fn get_lease(&self) -> Option<Lease> {
        self.second_clock.get_lease()
    }

    /// Notes that a read has arrived at a leader.
    pub fn request_probe(&mut self, now_us: u64) {
        self.second_clock.request_probe(now_us);
    }

    /// Runs at each tick: chooses the nearest of the peers and `neighbors` on another host than `own`, if the second
    /// clock needs one.
    pub fn select_second_clock(
        &mut self,
        own: &NodeInfo,
        neighbors: &[NodeId],
        directory: &Directory,
        now_us: u64,
    ) {
        if !self.second_clock.handle_tick(now_us) {
            return;
        }
        let previous = self.second_clock.get_node();
        let nodes = (directory.iter_nodes())
            .filter(|entry| entry.state == NodeState::Active)
            .filter(|entry| entry.info.has_host() && entry.info.host != own.host)
            .map(|entry| entry.info.id)
            .filter(|&node| self.shares_range(node) || neighbors.contains(&node))
            .filter(|&node| !self.is_suspected(node))
            .filter(|&node| !self.second_clock.is_excluded(node, now_us));
        // The order of IDs from the previous choice on spreads the probes, and passes over a node that is silent.
        let first_id = previous.unwrap_or(own.id).0 + 1;
        let get_cost = |&node: &NodeId| {
            let (is_remote, round_trip_us) = self.get_distance(node, &own.region, directory);
            (
                Some(node) == previous,
                is_remote,
                if is_remote { round_trip_us } else { 0 },
                node.0.wrapping_sub(first_id),
            )
        };
        let nearest = nodes.min_by_key(get_cost);
        self.second_clock.set_node(nearest);
    }

    /// Handles a probe or a reading of `sender`. `own` is this node.
    pub fn handle_clock_frame(
        &mut self,
        sender: NodeId,
        kind: FrameKind,
        own: &NodeInfo,
        now_us: u64,
    ) {
        match kind {
            FrameKind::ClockProbe { boot, sent_at_us } if own.has_host() => {
                self.answer_probe(sender, boot, sent_at_us, now_us)
            }
            FrameKind::ClockProbe { .. } | FrameKind::ClockReading { .. } => {}
            FrameKind::SourcedClockReading {
                prober_boot,
                probed_at_us,
                boot,
                reading_us,
                source,
            } => {
                // The `probed_at_us` of an earlier boot may be ahead of this boot's clock, and would cover later reads.
                if prober_boot == self.boot
                    && self.second_clock.admit_reading(sender, source, now_us)
                {
                    self.second_clock.record_reading(now_us, probed_at_us, boot, reading_us);
                }
            }
            FrameKind::Link(_) | FrameKind::Detection(_) => {
                unreachable!("{kind:?} is no clock frame")
            }
        }
    }

    /// Queues the answer to a clock probe. The reading is taken now, which is after the probe was sent.
    fn answer_probe(
        &mut self,
        sender: NodeId,
        prober_boot: BootId,
        probed_at_us: u64,
        now_us: u64,
    ) {
        let (boot, reading_us, source) = (self.boot, now_us, self.second_clock.own_source);
        let reading =
            FrameKind::SourcedClockReading { prober_boot, probed_at_us, boot, reading_us, source };
        self.clock_replies.push((sender, reading));
    }

    /// Returns whether this node has recently probed a second clock, or served as one.
    pub fn has_recent_probes(&self, now_us: u64) -> bool {
        now_us < self.probing_until_us
    }

    /// Adds the clock probe and the clock readings that are due to `frames`.
    pub fn build_clock_frames(
        &mut self,
        cluster_id: Option<u64>,
        now_us: u64,
        frames: &mut Vec<OutgoingFrame>,
    ) {
        let probe = self
            .second_clock
            .take_probe(now_us)
            .map(|node| (node, FrameKind::ClockProbe { boot: self.boot, sent_at_us: now_us }));
        for (node, kind) in self.clock_replies.drain(..).chain(probe) {
            let header = FrameHeader { cluster_id, sender: self.own_id, kind };
            frames.push(build_frame(
                self.cluster_version,
                node,
                Channel::Control,
                &header,
                Bytes::new(),
            ));
            self.probing_until_us = now_us + PROBING_DURATION_US;
        }
    }
}

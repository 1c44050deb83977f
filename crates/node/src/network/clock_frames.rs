//! Chooses the second clock of lease reads and local reads, and exchanges its probes and readings outside the links.

use bytes::Bytes;
use epochkv_consensus::{BootId, Lease, NodeId};
use epochkv_control::{Directory, NodeInfo, NodeState};

use super::{Links, Peer, build_frame};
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

    /// Notes that a read has arrived which the second clock can confirm.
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
        let (is_needed, previous) =
            (self.second_clock.handle_tick(now_us), self.second_clock.get_node());
        // Each local read takes a round trip to the second clock, so one in another region yields to a nearer one.
        let is_substitute = self.has_started_local_reads()
            && previous.is_some_and(|node| self.get_distance(node, &own.region, directory).0);
        if !is_needed && !is_substitute {
            return;
        }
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
        if is_needed {
            let nearest = nodes.min_by_key(get_cost);
            return self.second_clock.set_node(nearest);
        }
        let previous_us = previous.map_or(0, |node| get_cost(&node).2);
        // The margin keeps two nodes at about the same distance from replacing each other in turn.
        let is_nearer = |node: &NodeId| get_cost(node).2 < previous_us / 10 * 9;
        let mut nearer = Vec::from_iter(nodes.filter(is_nearer));
        nearer.sort_by_key(get_cost);
        for node in nearer {
            self.monitor_peer(node, now_us);
            if self.find_peer(node).is_some_and(Peer::is_reachable) {
                return self.second_clock.set_node(Some(node));
            }
        }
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
            FrameKind::IntervalProbe(probe) => {
                self.check_send_time(sender, probe.earliest_us, now_us);
                let interval = self.get_clock_bound(now_us).ok().filter(|_| own.has_host());
                // The answer shows no time, so the heartbeats compare the two clocks instead.
                if interval.is_none() && self.has_started_local_reads() {
                    self.monitor_peer(sender, now_us);
                }
                let source = self.second_clock.own_source;
                let reading = FrameKind::IntervalReading { probe, source, interval };
                self.clock_replies.push((sender, reading));
            }
            FrameKind::IntervalReading { probe, source, interval } => {
                if probe.boot == self.boot
                    && self.second_clock.admit_reading(sender, source, now_us)
                {
                    self.record_interval_reading(sender, probe, interval, now_us);
                }
            }
            FrameKind::Link(_)
            | FrameKind::DatedLink(..)
            | FrameKind::Detection(_)
            | FrameKind::TimeProbe { .. }
            | FrameKind::TimeReading { .. } => {
                unreachable!("{kind:?} is no frame of the second clock")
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

    /// Queues a probe or a reading for the time of deadlines.
    pub fn send_time_frame(&mut self, node: NodeId, kind: FrameKind) {
        self.time_frames.push((node, kind));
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
        let probe = self.second_clock.take_probe(now_us).map(|node| {
            let lease_probe = FrameKind::ClockProbe { boot: self.boot, sent_at_us: now_us };
            (node, self.create_interval_probe(now_us).map_or(lease_probe, FrameKind::IntervalProbe))
        });
        if probe.is_some() || !self.clock_replies.is_empty() {
            self.probing_until_us = now_us + PROBING_DURATION_US;
        }
        for (node, kind) in
            self.clock_replies.drain(..).chain(probe).chain(self.time_frames.drain(..))
        {
            let header = FrameHeader { cluster_id, sender: self.own_id, kind };
            frames.push(build_frame(
                self.cluster_version,
                node,
                Channel::Control,
                &header,
                Bytes::new(),
            ));
        }
    }
}

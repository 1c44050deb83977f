//! Measures how far the bulk channel from each donor is behind, with probes that the donor answers on that channel.
//!
//! The records that a follower needs to open the next epoch wait there behind the snapshots of its other ranges.

use std::collections::BTreeMap;

use epochkv_consensus::NodeId;

use super::backlog_progress::{BacklogProgress, DeliveredBytes};
use crate::ClusterVersion;
use crate::context::NodeContext;
use crate::format::PeerMessage;

/// The most by which the age of the latest answered probe may exceed the round trip. It includes two ticks: one between
/// the probes, and one until the age is read.
const MAX_LAG_US: u64 = 350_000;
/// Without a pending snapshot, that limit grows by this fraction of the time. So a member returns even on a lossy link.
const LAG_GROWTH_DIVISOR: u64 = 4;
/// How long beyond a round trip a snapshot may take before the probes start.
const FIRST_PROBE_DELAY_US: u64 = 200_000;
/// How long the measurements stay valid after the last request for a probe.
const PROBE_DURATION_US: u64 = 2_000_000;
/// A channel that has delivered nothing for this long does not drain.
const MAX_DRAINING_SILENCE_US: u64 = 3_000_000;
/// A channel that has delivered nothing for this long is stuck. It doubles whenever the channel proves to be only slow.
const STUCK_TIMEOUT_US: u64 = 10_000_000;
const MAX_DOUBLING_COUNT: u32 = 6;

#[derive(Debug, Default)]
struct DonorChannel {
    /// False below cluster version 6, where only `progress` is measured.
    has_probes: bool,
    probing_until_us: u64,
    needs_probe: bool,
    /// Everything that the donor had queued by this local time has arrived. The start of the probes counts as such.
    drained_at_us: u64,
    /// The arrival of the latest item or answer, or the start of the probes.
    arrived_at_us: u64,
    /// When a snapshot from the donor was last pending.
    snapshot_pending_at_us: u64,
    doubling_count: u32,
    progress: BacklogProgress,
}

fn get_round_trip_us(donor: NodeId, context: &NodeContext) -> u64 {
    context.links.find_round_trip_us(context.get_own_id(), donor).map_or(0, u64::from)
}

impl DonorChannel {
    fn get_stuck_timeout_us(&self) -> u64 {
        STUCK_TIMEOUT_US << self.doubling_count
    }

    fn is_lagging(&self, donor: NodeId, context: &NodeContext) -> bool {
        let now_us = context.get_time_us();
        let growth_us = (now_us - self.snapshot_pending_at_us) / LAG_GROWTH_DIVISOR;
        now_us > self.drained_at_us + get_round_trip_us(donor, context) + MAX_LAG_US + growth_us
    }

    /// With probes, silence does not count here, because it makes the channel stuck.
    fn is_progressing(&self, now_us: u64) -> bool {
        !self.progress.has_timed_out(if self.has_probes { self.arrived_at_us } else { now_us })
    }
}

#[derive(Debug, Default)]
pub(super) struct DonorChannels(BTreeMap<NodeId, DonorChannel>);

impl DonorChannels {
    /// Makes the next tick probe `donor`, for a stream that was requested at `requested_at_us`. Small snapshots need no probe.
    pub fn request_probe(
        &mut self,
        donor: NodeId,
        requested_at_us: u64,
        is_snapshot_pending: bool,
        context: &NodeContext,
    ) {
        let has_probes = context.get_cluster_version() >= ClusterVersion::V6;
        let (channel, now_us) = (self.0.entry(donor).or_default(), context.get_time_us());
        let is_start = now_us >= channel.probing_until_us || has_probes != channel.has_probes;
        if is_start {
            (channel.drained_at_us, channel.arrived_at_us) = (now_us, now_us);
            (channel.has_probes, channel.progress) = (has_probes, BacklogProgress::new(now_us, 0));
        }
        if is_start || is_snapshot_pending {
            channel.snapshot_pending_at_us = now_us;
        }
        channel.probing_until_us = now_us + PROBE_DURATION_US;
        channel.needs_probe |= has_probes
            && now_us > requested_at_us + get_round_trip_us(donor, context) + FIRST_PROBE_DELAY_US;
    }

    /// Runs at each tick.
    pub fn send_probes(&mut self, context: &mut NodeContext) {
        let sent_at_us = context.get_time_us();
        for (&donor, channel) in &mut self.0 {
            if std::mem::take(&mut channel.needs_probe) && !context.links.is_suspected(donor) {
                context.links.send_early_message(donor, &PeerMessage::BulkProbe { sent_at_us });
            }
        }
    }

    /// Records an arrival from `donor`, which may answer a probe or a request of `probe_time_us`.
    pub fn record_arrival(
        &mut self,
        donor: NodeId,
        probe_time_us: Option<u64>,
        delivered: DeliveredBytes,
        context: &NodeContext,
    ) {
        let Some(channel) = self.0.get_mut(&donor) else { return };
        let now_us = context.get_time_us();
        if channel.has_probes
            && now_us < channel.probing_until_us
            && now_us > channel.arrived_at_us + channel.get_stuck_timeout_us()
        {
            channel.doubling_count = MAX_DOUBLING_COUNT.min(channel.doubling_count + 1);
        }
        channel.arrived_at_us = now_us;
        channel.drained_at_us = channel.drained_at_us.max(probe_time_us.unwrap_or(0));
        let lag_us = now_us.saturating_sub(channel.drained_at_us);
        if channel.has_probes && !channel.is_lagging(donor, context) {
            channel.progress = BacklogProgress::new(now_us, lag_us);
        } else {
            channel.progress.record_arrival(delivered, lag_us, now_us);
        }
    }

    /// Returns whether the records of a stream from `donor` that has caught up at `caught_up_at_us` arrive promptly.
    ///
    /// If a further snapshot `is_pending`, only a later probe shows that, because the donor has queued its parts since.
    pub fn is_prompt(
        &self,
        donor: NodeId,
        caught_up_at_us: u64,
        is_pending: bool,
        context: &NodeContext,
    ) -> bool {
        self.find_probed_channel(donor).map_or(!is_pending, |channel| {
            !channel.is_lagging(donor, context)
                && (!is_pending || channel.drained_at_us >= caught_up_at_us)
        })
    }

    /// Returns whether the backlog of the channel from `donor` ends by itself. Otherwise only the end of streams drains it.
    pub fn is_progressing(&self, donor: NodeId, now_us: u64) -> bool {
        self.0.get(&donor).is_some_and(|channel| channel.is_progressing(now_us))
    }

    /// Returns whether the channel from `donor` is behind, and progresses on its backlog.
    pub fn is_draining(&self, donor: NodeId, context: &NodeContext) -> bool {
        self.find_probed_channel(donor).is_some_and(|channel| {
            context.get_time_us() < channel.arrived_at_us + MAX_DRAINING_SILENCE_US
                && channel.is_lagging(donor, context)
                && channel.is_progressing(context.get_time_us())
        })
    }

    /// Returns whether the channel from `donor` has delivered nothing for its timeout, counted from `requested_at_us` at the earliest.
    pub fn is_stuck(&self, donor: NodeId, requested_at_us: u64, context: &NodeContext) -> bool {
        let now_us = context.get_time_us();
        self.find_probed_channel(donor).is_some_and(|channel| {
            let timeout_us = context.backoff.scale_failure_timeout(channel.get_stuck_timeout_us());
            now_us < channel.probing_until_us
                && now_us > channel.arrived_at_us.max(requested_at_us) + timeout_us
        })
    }

    fn find_probed_channel(&self, donor: NodeId) -> Option<&DonorChannel> {
        self.0.get(&donor).filter(|channel| channel.has_probes)
    }
}

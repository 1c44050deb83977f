//! The Unix time that this node trusts, from the wall clocks of its peers and its own.
//!
//! A minority of wrong clocks has no effect. A jump of a majority is followed at once if it goes back, and if it goes
//! forward only after the clocks have run steadily for the settling time.

use std::collections::BTreeMap;
use std::ops::Range;

use epochkv_consensus::{BootId, NodeId};

use crate::Time;
use crate::clock::earlier_times::MAX_DRIFT_MS;
use crate::clock::expired_times::ExpiredTimes;
use crate::clock::stamp_history::StampTime;
use crate::memory::Fullness;
use crate::network::Links;

/// The time for which the peers' readings from before a step of the clocks can still decide the cluster's time.
const STALE_READING_MS: u64 = 5_000;
/// The time after the first [`PeerReference`] within which every running peer with the trusted time gets one.
const MIN_REFERENCE_DURATION_US: u64 = 2_000_000;
/// The highest lead of a new ID's time while no time has had a majority. A node accepts an ID that is an hour ahead, and
/// the record of the ID stays for that much longer.
const MAX_UNDECIDED_LEAD_MS: i64 = 3_600_000 - MAX_DRIFT_MS;
/// The replica count that a node assumes until it knows the cluster's.
pub(crate) const MAX_REPLICA_COUNT: usize = 5;
/// A full node waits no longer than this before it follows a jump, which lets it delete expired request records.
const MAX_FULL_SETTLING_MS: u64 = 60_000;

/// The Unix seconds that the clocks showed without settling.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum AbandonedTimes {
    /// They contradict both the earlier and the later time.
    AfterForwardJump(Range<u32>),
    /// No earlier time contradicts them, so they may be right, and the backward step that ended them wrong.
    BeforeBackwardStep(Range<u32>),
}

/// The trusted time as an offset from a peer's monotonic clock, which keeps running while the own one is stopped.
#[derive(Debug)]
struct PeerReference {
    boot: BootId,
    /// The peer's wall clock minus its monotonic clock, when its reading was last near the trusted time.
    offset_ms: i64,
    /// How far that reading was ahead of the trusted time, plus the backward steps of the trusted time since then.
    lead_ms: i64,
}

/// Every offset is a Unix time minus the monotonic time.
#[derive(Debug, Default)]
pub(crate) struct WallClock {
    /// The offset that a majority of the clocks has reached, if enough have reported. While the readings have no majority
    /// for or against the trusted offset, it stays at that.
    agreed_offset_ms: Option<i64>,
    /// The offset that a majority of the clocks has not passed, from the last time that enough had reported.
    upper_offset_ms: Option<i64>,
    /// How far the upper median of the readings was ahead of the agreed offset at that time, or 0 above [`MAX_DRIFT_MS`].
    /// Silent nodes can leave the agreed offset to the slowest clock.
    median_lead_ms: u64,
    /// The longest recent round trip to a peer whose reading counted at that time. It bounds the delivery time of the readings.
    max_reading_delay_us: u64,
    /// This node's own offset if it is near the majority's, and otherwise the nearest that is.
    cluster_offset_ms: Option<i64>,
    /// The offset of [`Self::get_request_id_time_ms`] at the last tick at which it had a result.
    pub announced_offset_ms: Option<i64>,
    /// The value of `announced_offset_ms` before its last forward step, and the monotonic time of that step in microseconds.
    replaced_offset: Option<(i64, u64)>,
    /// This node's own offset at the last tick.
    own_offset_ms: Option<i64>,
    /// The monotonic time of the last step of the own clock, until the readings of a majority from after it have counted.
    own_step_at_ms: Option<u64>,
    /// The agreed offset after the last jump, and the monotonic time of that jump.
    last_jump: Option<(i64, u64)>,
    /// The latest agreed offset, and the monotonic time at which it last differed from the one before by more than
    /// [`MAX_DRIFT_MS`]. Unlike `last_jump`, it follows any drift.
    last_step: Option<(i64, u64)>,
    /// The agreed offset until [`Self::has_reference`], and then the latest one of settled clocks.
    trusted_offset_ms: Option<i64>,
    /// Whether the clocks of a majority have shown the same time, or a settled one lies between them.
    has_reference: bool,
    is_settled: bool,
    peer_references: BTreeMap<NodeId, PeerReference>,
    /// The monotonic times of the first and the latest update of `peer_references` for the present trusted time.
    reference_times_us: Option<Range<u64>>,
    /// The highest offset that a [`PeerReference`] has shown over [`MAX_DRIFT_MS`] ahead of the present trusted offset.
    /// A later pause of that peer lowers its monotonic clock again.
    max_peer_offset_ms: Option<i64>,
    /// The offset up to which the trusted time may lag, because the own monotonic clock was stopped.
    resumed_offset_ms: Option<i64>,
    /// The offset of the stamp time after its last jump.
    stamp_offset_ms: Option<i64>,
    /// The monotonic time since which [`Self::get_request_id_time_ms`] has a result.
    has_time_since_us: Option<u64>,
    /// The Unix seconds that the clocks have shown since a start or a jump that has not settled.
    unsettled_times: Option<Range<u32>>,
    /// Whether those follow a forward jump.
    has_jumped_forward: bool,
    pub expired_times: ExpiredTimes,
}

impl WallClock {
    /// Runs at each tick, with the node's own clocks at `now`.
    pub fn handle_tick(
        &mut self,
        links: &Links,
        now: Time,
        replica_count: Option<usize>,
        settling_ms: u64,
        fullness: Fullness,
    ) {
        let now_ms = now.monotonic_us / 1000;
        let offsets_ms = links
            .iter_clock_peers()
            .filter_map(|(_, peer)| peer.find_wall_offset_ms(now.monotonic_us));
        let own_offset_ms = (now.wall_ms as i64).wrapping_sub(now_ms as i64);
        let offsets_ms = offsets_ms.chain([own_offset_ms]).collect();
        let max_settling_ms =
            if fullness >= Fullness::Full { MAX_FULL_SETTLING_MS } else { u64::MAX };
        let clock_count = links.iter_clock_peers().count() + 1;
        // Silent nodes must not leave the decision to a minority of some range's members.
        let min_quorum_size = clock_count.min(replica_count.unwrap_or(MAX_REPLICA_COUNT)) / 2 + 1;
        let previous_trusted_ms = self.trusted_offset_ms;
        self.record_offsets(offsets_ms, min_quorum_size, now_ms, settling_ms.min(max_settling_ms));
        self.update_peer_references(links, previous_trusted_ms, now.monotonic_us);
        self.max_peer_offset_ms.take_if(|_| self.trusted_offset_ms != previous_trusted_ms);
        self.resumed_offset_ms = self.detect_own_pause(links, own_offset_ms);
        self.update_cluster_offset(own_offset_ms, now.monotonic_us);
        if self.agreed_offset_ms.is_some() {
            self.max_reading_delay_us = links
                .iter_clock_peers()
                .filter(|(_, peer)| peer.find_wall_offset_ms(now.monotonic_us).is_some())
                .map(|(_, peer)| peer.get_max_round_trip_us())
                .fold(0, u64::max);
        }
    }

    /// Runs after [`Self::record_offsets`], which has replaced `previous_trusted_ms`.
    fn update_peer_references(
        &mut self,
        links: &Links,
        previous_trusted_ms: Option<i64>,
        now_us: u64,
    ) {
        let Some(trusted_ms) = self.trusted_offset_ms else { return };
        let is_near = |offset_ms: i64| offset_ms.abs_diff(trusted_ms) <= MAX_DRIFT_MS as u64;
        if !previous_trusted_ms.is_some_and(is_near) {
            (self.peer_references, self.reference_times_us) = Default::default();
        }
        self.peer_references.retain(|&node, reference| {
            links.find_peer(node).is_some_and(|peer| peer.get_boot() == Some(reference.boot))
        });
        let backward_step_ms =
            previous_trusted_ms.map_or(0, |previous_ms| previous_ms.saturating_sub(trusted_ms));
        for reference in self.peer_references.values_mut() {
            reference.lead_ms = reference.lead_ms.saturating_add(backward_step_ms.max(0));
        }
        for (node, peer) in links.iter_clock_peers() {
            if let Some(reading_ms) = peer.find_wall_offset_ms(now_us)
                && is_near(reading_ms)
                && let Some((boot, sample)) = peer.get_boot().zip(peer.find_remote_offset())
                && sample.is_confirmed
            {
                // A reading that is behind may be delayed, so it must not raise the reference.
                let lead_ms = (reading_ms - trusted_ms).max(0);
                self.peer_references
                    .insert(node, PeerReference { boot, offset_ms: sample.offset_ms, lead_ms });
                if self.agreed_offset_ms.is_some_and(is_near) {
                    self.reference_times_us.get_or_insert(now_us..now_us).end = now_us;
                }
            }
        }
    }

    /// Returns the offset up to which the trusted time may lag, if a peer's monotonic clock has run on without the own one.
    /// The wall clocks alone look the same as after a forward jump of all of them.
    fn detect_own_pause(&mut self, links: &Links, own_offset_ms: i64) -> Option<i64> {
        let (trusted_ms, (agreed_ms, _)) = (self.trusted_offset_ms?, self.last_step?);
        let (mut peer_offset_ms, mut has_peer_step, mut has_new_peer) = (i64::MIN, false, false);
        for (node, peer) in links.iter_clock_peers() {
            let Some(monotonic_offset_ms) = peer.find_monotonic_offset_ms() else { continue };
            let Some(&PeerReference { offset_ms, lead_ms, .. }) = self.peer_references.get(&node)
            else {
                has_new_peer = true;
                continue;
            };
            let reference_ms = offset_ms.saturating_sub(lead_ms);
            peer_offset_ms = peer_offset_ms.max(reference_ms.saturating_add(monotonic_offset_ms));
            has_peer_step |= (peer.find_remote_offset()).is_some_and(|sample| {
                sample.offset_ms > offset_ms.saturating_add(MAX_DRIFT_MS / 2)
            });
        }
        peer_offset_ms = peer_offset_ms.max(self.max_peer_offset_ms.unwrap_or(i64::MIN));
        if peer_offset_ms > trusted_ms.saturating_add(MAX_DRIFT_MS) {
            self.max_peer_offset_ms = Some(peer_offset_ms);
        }
        // Heartbeats show a pause before the next readings do, so the own clock counts too.
        let latest_ms = agreed_ms.max(own_offset_ms);
        // The margins cover the error of a reference.
        if peer_offset_ms > trusted_ms.saturating_add(MAX_DRIFT_MS / 2) {
            return Some(latest_ms.min(peer_offset_ms.saturating_add(MAX_DRIFT_MS)));
        }
        // A peer that has started during the pause cannot show it, so then another one must confirm a jump.
        // Right after this node's own start, every peer lacks a reference.
        let is_established = (self.reference_times_us.as_ref())
            .is_some_and(|times| times.end - times.start >= MIN_REFERENCE_DURATION_US);
        (is_established
            && has_new_peer
            && !has_peer_step
            && latest_ms > trusted_ms.saturating_add(MAX_DRIFT_MS))
        .then_some(latest_ms)
    }

    /// Runs after [`Self::record_offsets`].
    fn update_cluster_offset(&mut self, own_offset_ms: i64, now_us: u64) {
        let is_far = |offset_ms: i64| offset_ms.abs_diff(own_offset_ms) > MAX_DRIFT_MS as u64;
        if self.own_offset_ms.replace(own_offset_ms).is_some_and(is_far) {
            self.own_step_at_ms = Some(now_us / 1000);
        }
        if let Some((lower_ms, upper_ms)) = self.agreed_offset_ms.zip(self.upper_offset_ms) {
            // The peers' readings are late by the time of their delivery, so the own clock is more precise.
            let nearest_ms = own_offset_ms.clamp(lower_ms, upper_ms);
            self.cluster_offset_ms =
                Some(if is_far(nearest_ms) { nearest_ms } else { own_offset_ms });
            self.has_time_since_us.get_or_insert(now_us);
            self.own_step_at_ms.take_if(|at_ms| *at_ms + STALE_READING_MS < now_us / 1000);
        } else if self.own_step_at_ms.is_some() && self.cluster_offset_ms.is_some_and(is_far) {
            // The other clocks may have been corrected together with this one, and too few readings can show that.
            self.has_time_since_us = None;
        }
        let Some(time_ms) = self.get_request_id_time_ms(now_us) else { return };
        let offset_ms = (time_ms as i64).wrapping_sub((now_us / 1000) as i64);
        if let Some(previous_ms) = self.announced_offset_ms.replace(offset_ms)
            && offset_ms > previous_ms.saturating_add(MAX_DRIFT_MS)
        {
            self.replaced_offset = Some((previous_ms, now_us));
        }
    }

    /// Returns whether the node knew the cluster's time at the monotonic time `time_us`.
    pub fn had_cluster_time(&self, time_us: u64) -> bool {
        self.has_time_since_us.is_some_and(|since_us| since_us < time_us)
    }

    /// Iterates over the offsets that new IDs may have got since the monotonic time `since_us`, and that a later cluster
    /// time or the node's `own_offset_ms` contradicts.
    pub fn iter_outdated_offsets_ms(
        &self,
        since_us: u64,
        own_offset_ms: i64,
    ) -> impl Iterator<Item = i64> {
        let replaced = self.replaced_offset.filter(|&(_, at_us)| at_us >= since_us);
        let is_behind = |offset_ms: &i64| offset_ms.saturating_add(MAX_DRIFT_MS) < own_offset_ms;
        let current_ms = self.cluster_offset_ms.filter(is_behind);
        replaced.map(|(offset_ms, _)| offset_ms).into_iter().chain(current_ms)
    }

    /// Runs at each tick. Returns the Unix seconds that the clocks showed during a forward jump, when a step in either
    /// direction, or a gap in the readings, has ended it before it settled. A node trusts the clocks that it starts with,
    /// so their times count only if a backward step ends them.
    pub fn take_abandoned_times(&mut self, now_us: u64) -> Option<AbandonedTimes> {
        let time_s = convert_to_unix_s(now_us / 1000, self.agreed_offset_ms?);
        let max_drift_s = (MAX_DRIFT_MS / 1000) as u32;
        let ended = self.unsettled_times.take_if(|times| times.end.abs_diff(time_s) > max_drift_s);
        let start_s = self.unsettled_times.take().map_or(time_s, |times| times.start);
        let ended = ended.and_then(|times| match self.has_jumped_forward {
            true => Some(AbandonedTimes::AfterForwardJump(times)),
            false => (times.end > time_s).then_some(AbandonedTimes::BeforeBackwardStep(times)),
        });
        self.has_jumped_forward = self.get_stamp_time(now_us)?.is_behind;
        if !self.is_settled {
            self.unsettled_times = Some(start_s..time_s);
        }
        ended
    }

    /// Returns the present time of the clocks, on which a minority of them has no effect.
    pub fn get_cluster_time_ms(&self, now_us: u64) -> Option<u64> {
        Some((now_us / 1000).saturating_add_signed(self.cluster_offset_ms?))
    }

    /// Returns the time for a new request ID: the cluster's, or the end of the disputed or expired times that the ID
    /// would reach.
    pub fn get_request_id_time_ms(&self, now_us: u64) -> Option<u64> {
        let offset_ms = self.has_time_since_us.and(self.cluster_offset_ms)?;
        let undecided_offset_ms = self.upper_offset_ms.filter(|upper_ms| {
            !self.has_reference
                && (MAX_DRIFT_MS..=MAX_UNDECIDED_LEAD_MS)
                    .contains(&upper_ms.saturating_sub(offset_ms))
        });
        let time_ms =
            (now_us / 1000).saturating_add_signed(undecided_offset_ms.unwrap_or(offset_ms));
        let obstacle = self.expired_times.iter_obstacles(convert_to_unix_s(time_ms, 0)).last();
        Some(obstacle.map_or(time_ms, |times| u64::from(times.end) * 1000))
    }

    /// Iterates over the expired times that new IDs must skip, unless they are ahead only by the skew of the clocks.
    pub fn iter_future_expired_times(&self, now_us: u64) -> impl Iterator<Item = Range<u32>> {
        self.get_cluster_time_ms(now_us).into_iter().flat_map(|time_ms| {
            let limit_s = convert_to_unix_s(time_ms, MAX_DRIFT_MS);
            let obstacles = self.expired_times.iter_obstacles(convert_to_unix_s(time_ms, 0));
            obstacles.filter(move |times| times.end > limit_s)
        })
    }

    /// Returns the Unix second that a new command carries, or 0 if too few clocks have reported. This node's `wall_ms`
    /// limits it, because the peers' readings show a correction up to a second late.
    pub fn get_command_time_s(&self, wall_ms: u64, now_us: u64) -> u32 {
        self.get_trusted_s(now_us).unwrap_or(0).min(convert_to_unix_s(wall_ms, 0))
    }

    /// Returns the Unix seconds that may have passed by a majority of the clocks, and not by a command's time. This node
    /// cannot judge an ID that expires at them: its `wall_ms` is behind, the peers' readings are delayed or from before a
    /// correction, its monotonic clock was stopped, half of the readings have passed them, or no time has had a majority
    /// yet. The result is `None` until enough clocks have reported once.
    pub fn find_disputed_times(&self, wall_ms: u64, now_us: u64) -> Option<Range<u32>> {
        let trusted_s = self.find_last_trusted_s(now_us)?;
        let end_s = match self.has_reference {
            true => self.find_last_trusted_s(now_us + self.median_lead_ms * 1000)?,
            false => convert_to_unix_s(now_us / 1000, self.upper_offset_ms?),
        };
        let resumed_s =
            self.resumed_offset_ms.map(|offset_ms| convert_to_unix_s(now_us / 1000, offset_ms));
        let end_s = end_s.max(resumed_s.unwrap_or(0));
        let own_s = convert_to_unix_s(wall_ms, 0);
        // A reading is dated by its arrival, so its clock looks slow by the link's delay.
        let undelayed_s = self.find_last_trusted_s(now_us + self.max_reading_delay_us)?;
        Some(own_s.min(trusted_s)..end_s.max(own_s.min(undelayed_s)))
    }

    /// Returns the Unix milliseconds from the time by which this node validates a command to the time that a majority of the
    /// clocks has not passed. The result is `None` if a majority has confirmed the node's time since its start, and since
    /// the last step of its `wall_ms`.
    pub fn find_unconfirmed_times_ms(&self, wall_ms: u64, now_us: u64) -> Option<Range<u64>> {
        if self.has_reference && self.has_time_since_us.is_some() {
            return None;
        }
        let start_ms = wall_ms.max(self.get_request_id_time_ms(now_us).unwrap_or(0));
        Some(start_ms..(now_us / 1000).saturating_add_signed(self.upper_offset_ms?))
    }

    /// Takes the offsets of the clocks that have reported. Fewer than `min_quorum_size` decide nothing.
    fn record_offsets(
        &mut self,
        mut offsets_ms: Vec<i64>,
        min_quorum_size: usize,
        now_ms: u64,
        settling_ms: u64,
    ) {
        let quorum_size = (offsets_ms.len() / 2 + 1).max(min_quorum_size);
        offsets_ms.sort_unstable();
        self.agreed_offset_ms =
            offsets_ms.len().checked_sub(quorum_size).map(|index| offsets_ms[index]);
        let Some(lower_ms) = self.agreed_offset_ms else { return };
        self.upper_offset_ms = Some(offsets_ms[quorum_size - 1]);
        // With silent nodes, `lower_ms` can come from a minority of slow clocks, which must not step the time back.
        // Nor must a minority of fast ones undo a correction that has not settled.
        let retained_ms = (self.trusted_offset_ms.filter(|_| self.has_reference))
            .min(Some(offsets_ms[quorum_size - 1]))
            .min(self.last_step.map(|(previous_ms, _)| previous_ms))
            .filter(|&offset_ms| offset_ms > lower_ms.saturating_add(MAX_DRIFT_MS));
        let offset_ms = *self.agreed_offset_ms.insert(retained_ms.unwrap_or(lower_ms));
        let is_near = |other_ms: i64| other_ms.abs_diff(offset_ms) <= MAX_DRIFT_MS as u64;
        let median_ms = offsets_ms[offsets_ms.len() / 2].max(offset_ms);
        self.median_lead_ms = if is_near(median_ms) { median_ms.abs_diff(offset_ms) } else { 0 };
        let last_step = self.last_step.filter(|&(previous_ms, _)| is_near(previous_ms));
        self.last_step = Some((offset_ms, last_step.map_or(now_ms, |(_, at_ms)| at_ms)));
        let last_jump = self.last_jump.filter(|&(steady_ms, _)| is_near(steady_ms));
        let (_, jumped_at_ms) = *self.last_jump.insert(last_jump.unwrap_or((offset_ms, now_ms)));
        // No majority shows a retained offset, so it does not become settled.
        self.is_settled =
            now_ms >= jumped_at_ms + settling_ms && (self.is_settled || retained_ms.is_none());
        if self.is_settled || !self.has_reference {
            self.trusted_offset_ms = Some(offset_ms);
        }
        // One clock that is behind decides the agreed offset of the first few readings after a start. The rise to the
        // majority's time is then no jump.
        let is_decided = self.is_settled && is_near(offsets_ms[quorum_size - 1]);
        let near_count = offsets_ms.into_iter().filter(|&other_ms| is_near(other_ms)).count();
        self.has_reference |= is_decided || near_count >= quorum_size;
    }

    /// Returns the time of a majority of the clocks.
    pub fn get_agreed_ms(&self, now_us: u64) -> Option<u64> {
        Some((now_us / 1000).saturating_add_signed(self.agreed_offset_ms?))
    }

    /// Returns the time of a majority of the clocks, without a forward jump that has not settled.
    pub fn get_trusted_s(&self, now_us: u64) -> Option<u32> {
        self.convert_to_trusted_s(self.agreed_offset_ms?, now_us)
    }

    /// Like [`Self::get_trusted_s`], and has a result also while the peers' readings are outdated.
    pub fn find_last_trusted_s(&self, now_us: u64) -> Option<u32> {
        self.convert_to_trusted_s(self.last_step?.0, now_us)
    }

    fn convert_to_trusted_s(&self, agreed_ms: i64, now_us: u64) -> Option<u32> {
        Some(convert_to_unix_s(now_us / 1000, self.select_trusted_offset_ms(agreed_ms)?))
    }

    fn select_trusted_offset_ms(&self, agreed_ms: i64) -> Option<i64> {
        let trusted_ms = self.trusted_offset_ms?;
        let has_jumped = agreed_ms > trusted_ms.saturating_add(MAX_DRIFT_MS);
        Some(if has_jumped { trusted_ms } else { agreed_ms })
    }

    /// Returns a time that neither a minority of slow clocks nor a backward jump that has not settled makes too early.
    pub fn get_latest_time_s(&self, now_us: u64) -> Option<u32> {
        let offset_ms = self.find_latest_offset_ms()?;
        // The peers' readings are late, which could put a stamp before a cutoff that has just passed.
        let offset_ms = offset_ms.max(self.cluster_offset_ms.unwrap_or(offset_ms));
        Some(convert_to_unix_s(now_us / 1000, offset_ms))
    }

    fn find_latest_offset_ms(&self) -> Option<i64> {
        Some(self.upper_offset_ms?.max(self.trusted_offset_ms?))
    }

    /// Returns a lower bound of [`Self::get_latest_time_s`] that only settled jumps change, and its offset.
    fn find_stamp_time(&self, now_us: u64) -> Option<(StampTime, i64)> {
        let (trusted_ms, upper_ms) = (self.trusted_offset_ms?, self.upper_offset_ms?);
        let offset_ms = if self.has_reference { trusted_ms } else { trusted_ms.max(upper_ms) };
        let convert_offset = |offset_ms| convert_to_unix_s(now_us / 1000, offset_ms);
        let time = StampTime {
            time_s: convert_offset(offset_ms),
            predicted_s: self.stamp_offset_ms.map(convert_offset),
            is_settled: self.is_settled,
            is_behind: self.agreed_offset_ms > Some(offset_ms.saturating_add(MAX_DRIFT_MS)),
        };
        Some((time, offset_ms))
    }

    pub fn get_stamp_time(&self, now_us: u64) -> Option<StampTime> {
        Some(self.find_stamp_time(now_us)?.0)
    }

    /// Like [`Self::get_stamp_time`], and later results no longer show its jump.
    pub fn take_stamp_time(&mut self, now_us: u64) -> Option<StampTime> {
        let (time, offset_ms) = self.find_stamp_time(now_us)?;
        if time.has_jumped() {
            self.stamp_offset_ms = Some(offset_ms);
        }
        Some(time)
    }

    /// Returns the time of a majority of the clocks if they have made no step for `duration_us`, settled or not.
    pub fn find_steady_time_s(&self, duration_us: u64, now_us: u64) -> Option<u32> {
        self.last_step.filter(|(_, stepped_at_ms)| stepped_at_ms * 1000 + duration_us <= now_us)?;
        Some(convert_to_unix_s(now_us / 1000, self.agreed_offset_ms?))
    }

    /// Returns the Unix time since which the clocks have run steadily, if that is at least the settling time ago.
    pub fn find_settled_since_s(&self) -> Option<u32> {
        let (offset_ms, jumped_at_ms) = self.last_jump.filter(|_| self.is_settled)?;
        Some(convert_to_unix_s(jumped_at_ms, offset_ms))
    }
}

/// The highest result is below the expiry of permanent request IDs.
fn convert_to_unix_s(monotonic_ms: u64, offset_ms: i64) -> u32 {
    (monotonic_ms.saturating_add_signed(offset_ms) / 1000).min(u64::from(u32::MAX - 1)) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    const SETTLING_MS: u64 = 600_000;
    const TRUE_OFFSET_MS: i64 = 1_800_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    #[test]
    fn wrong_clock_among_the_first_readings_has_no_effect_once_a_majority_agrees() {
        let mut clock = WallClock::default();
        let mut offsets_ms = vec![TRUE_OFFSET_MS - HOUR_MS, TRUE_OFFSET_MS, TRUE_OFFSET_MS];
        clock.record_offsets(offsets_ms.clone(), 3, 0, SETTLING_MS);
        offsets_ms.push(TRUE_OFFSET_MS);
        clock.record_offsets(offsets_ms, 3, 1_000, SETTLING_MS);
        assert_eq!(clock.get_trusted_s(1_000_000), Some(1_800_000_001));
        clock.record_offsets(vec![TRUE_OFFSET_MS + HOUR_MS; 5], 3, 2_000, SETTLING_MS);
        assert_eq!(clock.get_trusted_s(2_000_000), Some(1_800_000_002));
    }

    #[test]
    fn time_from_before_a_step_of_the_own_clock_gives_no_ids_without_a_majority_of_readings() {
        let (mut clock, fast_ms) = (WallClock::default(), TRUE_OFFSET_MS + HOUR_MS);
        // The own offset is the first.
        let ticks = [
            (0, vec![fast_ms; 3], Some(fast_ms)),
            (1_000, vec![TRUE_OFFSET_MS, fast_ms, fast_ms, fast_ms], Some(fast_ms)),
            (2_000, vec![TRUE_OFFSET_MS; 2], None),
            (3_000, vec![TRUE_OFFSET_MS; 3], Some(TRUE_OFFSET_MS)),
            (4_000, [vec![fast_ms], vec![TRUE_OFFSET_MS; 3]].concat(), Some(TRUE_OFFSET_MS)),
            (10_000, [vec![fast_ms], vec![TRUE_OFFSET_MS; 3]].concat(), Some(TRUE_OFFSET_MS)),
            (20_000, vec![fast_ms], Some(TRUE_OFFSET_MS)),
        ];
        for (now_ms, offsets_ms, expected_offset_ms) in ticks {
            clock.record_offsets(offsets_ms.clone(), 3, now_ms, SETTLING_MS);
            clock.update_cluster_offset(offsets_ms[0], now_ms * 1000);
            let expected = expected_offset_ms.map(|offset_ms| now_ms + offset_ms as u64);
            assert_eq!(clock.get_request_id_time_ms(now_ms * 1000), expected, "now_ms {now_ms}");
        }
    }

    #[test]
    fn step_restarts_the_steady_time_and_drift_does_not() {
        let (mut clock, duration_us) = (WallClock::default(), 30_000_000);
        for (now_ms, error_ms) in [(0, -14_000), (1_000, 0), (29_000, 2_000)] {
            clock.record_offsets(vec![TRUE_OFFSET_MS + error_ms], 1, now_ms, SETTLING_MS);
        }
        assert_eq!(clock.find_steady_time_s(duration_us, 30_000_000), Some(1_800_000_032));
        clock.record_offsets(vec![TRUE_OFFSET_MS - 14_000], 1, 31_000, SETTLING_MS);
        assert_eq!(clock.find_steady_time_s(duration_us, 60_000_000), None);
    }

    #[test]
    fn times_of_a_start_are_abandoned_only_by_a_backward_step_before_they_settle() {
        let find_abandoned_times = |step_ms: i64, settling_ms| {
            let mut clock = WallClock::default();
            [(0, 0), (5_000, 0), (6_000, step_ms)].into_iter().find_map(|(now_ms, error_ms)| {
                clock.record_offsets(vec![TRUE_OFFSET_MS + error_ms], 1, now_ms, settling_ms);
                clock.take_abandoned_times(now_ms * 1000)
            })
        };
        let expected = AbandonedTimes::BeforeBackwardStep(1_800_000_000..1_800_000_005);
        assert_eq!(find_abandoned_times(-HOUR_MS, SETTLING_MS), Some(expected));
        assert_eq!(find_abandoned_times(HOUR_MS, SETTLING_MS), None);
        assert_eq!(find_abandoned_times(-HOUR_MS, 1_000), None);
    }

    #[test]
    fn one_wrong_clock_of_two_readings_neither_moves_nor_settles_the_time() {
        for error_ms in [-HOUR_MS, HOUR_MS] {
            let mut clock = WallClock::default();
            let offsets_ms = [TRUE_OFFSET_MS + error_ms, TRUE_OFFSET_MS, TRUE_OFFSET_MS];
            for (now_ms, reading_count) in [(0, 3), (1_000, 2), (2_000, 2)] {
                clock.record_offsets(offsets_ms[..reading_count].into(), 2, now_ms, 1_500);
                assert_eq!(clock.take_abandoned_times(now_ms * 1000), None);
            }
            assert_eq!(clock.get_trusted_s(2_000_000), Some(1_800_000_002));
            assert_eq!(clock.is_settled, error_ms > 0);
            clock.record_offsets(vec![TRUE_OFFSET_MS - HOUR_MS; 2], 2, 3_000, 1_500);
            assert_eq!(clock.get_trusted_s(3_000_000), Some(1_800_000_003 - 3_600));
        }
    }

    #[test]
    fn fast_clock_of_two_readings_does_not_undo_a_correction() {
        let (mut clock, fast_ms) = (WallClock::default(), TRUE_OFFSET_MS + HOUR_MS);
        clock.record_offsets(vec![fast_ms; 3], 2, 0, SETTLING_MS);
        clock.record_offsets(vec![TRUE_OFFSET_MS, TRUE_OFFSET_MS, fast_ms], 2, 1_000, SETTLING_MS);
        clock.record_offsets(vec![TRUE_OFFSET_MS, fast_ms], 2, 2_000, SETTLING_MS);
        assert_eq!(clock.get_trusted_s(2_000_000), Some(1_800_000_002));
    }

    #[test]
    fn times_between_two_first_readings_are_disputed_until_one_has_a_majority() {
        let (mut clock, slow_ms) = (WallClock::default(), TRUE_OFFSET_MS - HOUR_MS);
        assert_eq!(clock.find_disputed_times(slow_ms as u64, 0), None);
        let ticks = [
            (0, vec![slow_ms, TRUE_OFFSET_MS], 3_600),
            (2_000, vec![slow_ms, TRUE_OFFSET_MS], 3_600),
            (3_000, vec![slow_ms, TRUE_OFFSET_MS, TRUE_OFFSET_MS], 0),
            (4_000, vec![slow_ms], 0),
        ];
        for (now_ms, offsets_ms, duration_s) in ticks {
            clock.record_offsets(offsets_ms, 2, now_ms, 1_500);
            let now_s = convert_to_unix_s(now_ms, TRUE_OFFSET_MS);
            for (own_ms, start_s) in
                [(slow_ms, now_s - 3_600), (TRUE_OFFSET_MS, now_s - duration_s)]
            {
                let times = clock.find_disputed_times(now_ms + own_ms as u64, now_ms * 1000);
                assert_eq!(times, Some(start_s..now_s), "now_ms {now_ms}");
            }
        }
    }

    #[test]
    fn times_between_a_slightly_slow_clock_and_the_median_are_disputed() {
        for (offsets_ms, quorum_size, expected) in [
            (vec![88_000, 100_000], 2, 88..100),
            (vec![88_000, 100_000, 100_000], 3, 88..100),
            (vec![88_000, 100_000, HOUR_MS], 3, 88..100),
            (vec![88_000, 88_000, 100_000], 3, 88..88),
        ] {
            let mut clock = WallClock::default();
            clock.record_offsets(vec![100_000; 3], quorum_size, 0, 0);
            clock.record_offsets(offsets_ms, quorum_size, 0, 0);
            assert_eq!(clock.find_disputed_times(88_000, 0), Some(expected));
        }
    }

    /// Starts a node with the right time beside a clock that is `lead_ms` ahead, and later a third one with the right time.
    fn assert_new_ids_are_not_disputed(lead_ms: i64) {
        let (mut clock, mut offsets_ms) = (WallClock::default(), vec![TRUE_OFFSET_MS + lead_ms]);
        for (now_ms, expected_lead_ms) in [(0, lead_ms), (1_000, 0)] {
            offsets_ms.push(TRUE_OFFSET_MS);
            clock.record_offsets(offsets_ms.clone(), 2, now_ms, SETTLING_MS);
            clock.update_cluster_offset(TRUE_OFFSET_MS, now_ms * 1000);
            let wall_ms = now_ms + TRUE_OFFSET_MS as u64;
            let time_ms = clock.get_request_id_time_ms(now_ms * 1000).unwrap();
            let times = clock.find_disputed_times(wall_ms, now_ms * 1000).unwrap();
            assert!(convert_to_unix_s(time_ms, 0) >= times.end, "the ID's time is disputed");
            assert_eq!(time_ms, wall_ms + expected_lead_ms as u64);
        }
    }

    #[test]
    fn new_ids_skip_the_times_between_two_first_readings() {
        assert_new_ids_are_not_disputed(300_000);
        assert_new_ids_are_not_disputed(MAX_UNDECIDED_LEAD_MS);
    }

    /// A known issue: with a higher lead, the records would stay for too long.
    #[test]
    #[should_panic(expected = "the ID's time is disputed")]
    fn new_ids_skip_the_times_between_first_readings_that_are_hours_apart() {
        assert_new_ids_are_not_disputed(2 * HOUR_MS);
    }

    #[test]
    fn forward_jump_of_the_only_clock_must_settle() {
        let mut clock = WallClock::default();
        clock.record_offsets(vec![TRUE_OFFSET_MS], 1, 0, SETTLING_MS);
        clock.record_offsets(vec![TRUE_OFFSET_MS + HOUR_MS], 1, 1_000, SETTLING_MS);
        assert_eq!(clock.get_trusted_s(1_000_000), Some(1_800_000_001));
    }

    #[test]
    fn lead_of_the_own_clock_is_disputed_only_up_to_the_delay_of_the_readings() {
        let mut clock = WallClock::default();
        clock.record_offsets(vec![100_000; 3], 2, 0, 0);
        for (delay_us, wall_ms, expected) in
            [(0, 900_000, 100..100), (3_000_000, 900_000, 100..103), (3_000_000, 102_000, 100..102)]
        {
            clock.max_reading_delay_us = delay_us;
            assert_eq!(clock.find_disputed_times(wall_ms, 0), Some(expected));
        }
    }
}

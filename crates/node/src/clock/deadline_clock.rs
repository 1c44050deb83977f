//! The time of deadlines: durations start at it, replies count from it, and keys expire by it.
//!
//! A reading of a peer's wall clock is an interval, because the peer has read it between the probe and the answer. The
//! time is the own clock, limited to the intervals that a majority of the cluster's clocks permits. So a minority of wrong
//! clocks has no effect, and neither has a delayed reading while the own clock is right.
//!
//! A node starts to probe when it first has a deadline, gets a request with one, or is probed. Until then, and below
//! cluster version 6, it has only the gossip of its range peers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use epochkv_consensus::{BootId, NodeId};
use epochkv_kv::{ClockStep, Deadline, DeadlineTime, TimeBounds};
use xxhash_rust::xxh3::xxh3_64;

use crate::Time;
use crate::clock::earlier_times::{
    EarlierTime, EarlierTimes, MAX_DRIFT_MS, MAX_ROUND_TRIP_MS, STEP_DURATION_MS,
};
use crate::format::{SavedStep, StepOrigin, UnsettledStep};

mod step_history;

const PROBE_INTERVAL_US: u64 = 1_000_000;
/// The shortest time between two rounds of probes, per source. It bounds the frames that waiting requests cause.
const MIN_PROBE_INTERVAL_PER_SOURCE_US: u64 = 2_000;
const MAX_READING_AGE_US: u64 = 4_000_000;
/// A larger difference between two clocks, or a larger change of the own clocks, is an error.
const TOLERANCE_MS: i64 = 50;
/// The largest change of the passed offset that the round trips of undelayed readings explain.
const MAX_JITTER_MS: u64 = 2 * MAX_ROUND_TRIP_MS as u64;
/// The time after the first probes for which readings that contradict each other wait for further ones.
const FIRST_ROUND_DURATION_US: u64 = 750_000;
/// A time service changes the rate of a monotonic clock by at most one part in this many.
const MAX_SLEW_DIVISOR: i64 = 10;
/// The time for which a step waits for a peer whose monotonic clock can show that it is a pause.
const PAUSE_CHECK_TIMEOUT_US: u64 = 2 * PROBE_INTERVAL_US;
/// The time for which a peer's pending step counts. The peer decides it, and answers a further probe, within this time.
const PEER_STEP_TIMEOUT_US: u64 = PAUSE_CHECK_TIMEOUT_US + 2 * PROBE_INTERVAL_US;

/// One reading of a peer's clocks. Each offset is a time of the peer minus the own monotonic time.
#[derive(Clone, Debug)]
pub(crate) struct Reading {
    pub boot: BootId,
    /// The peer has read its clocks after this monotonic time.
    pub requested_at_us: u64,
    pub received_at_us: u64,
    /// The bounds of the offset of the peer's wall clock.
    pub wall_offsets_ms: RangeInclusive<i64>,
    /// The upper bound of the offset of the peer's monotonic clock.
    pub max_monotonic_offset_ms: i64,
}

#[derive(Clone, Debug)]
struct StoredReading {
    reading: Reading,
    is_probed: bool,
    /// The `requested_at_us` of the first reading of this boot of the peer. Its monotonic clock shows only later pauses.
    known_since_us: u64,
    /// The time for which the own monotonic clock was stopped since the reading, by another node's monotonic clock.
    pause_ms: i64,
}

/// What the readings show, as offsets from the monotonic clock.
#[derive(Clone, Copy, Debug)]
struct Estimate {
    /// A majority of the clocks has reached this offset.
    passed_offset_ms: i64,
    present_offset_ms: i64,
}

/// The passed offset with which the next one is compared to detect a step.
#[derive(Clone, Copy, Debug)]
struct SteadyOffset {
    offset_ms: i64,
    /// The monotonic time of its readings, minus the later pauses of that clock.
    read_at_ms: i64,
    /// The monotonic time of the first later offset that differs by over [`MAX_JITTER_MS`].
    changed_at_us: Option<u64>,
    /// See [`Estimate::is_agreed`]. Otherwise it can be the offset of one slow clock.
    is_agreed: bool,
    /// The offset before a recent rise of at most [`MAX_JITTER_MS`], and the monotonic time of that rise. One clock just ahead of
    /// the old time causes it at the start of a step.
    recent_rise: Option<(i64, u64)>,
}

/// The latest backward step of most clocks. A forward step that only reverts it needs no earlier time for older durations.
#[derive(Clone, Copy, Debug)]
struct BackwardStep {
    /// The lowest offset that a duration from before the step has.
    previous_offset_ms: i64,
    /// The earliest start of a duration since the step.
    first_start_ms: u64,
    settled_at_us: u64,
}

/// Whether the peers' monotonic clocks would have shown a pause since the readings of a [`SteadyOffset`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PauseCheck {
    Complete,
    /// Only peers that have started meanwhile have answered so far.
    Pending,
    /// No other peer has answered within [`PAUSE_CHECK_TIMEOUT_US`].
    Impossible,
}

/// What a tick tells a [`DeadlineClock`] about the cluster.
#[derive(Clone, Debug, Default)]
pub(crate) struct ClockSources {
    /// The other nodes whose clocks count.
    pub nodes: Vec<NodeId>,
    /// Whether they answer probes.
    pub supports_probes: bool,
    /// The fewest clocks that give a time while most of `nodes` are silent.
    pub min_quorum_size: usize,
    /// The longest median round trip to a range peer.
    pub round_trip_us: u64,
    pub settling_ms: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct DeadlineClock {
    /// `None` until the node has joined a cluster.
    sources: Option<ClockSources>,
    readings: BTreeMap<NodeId, StoredReading>,
    own_offset_ms: Option<i64>,
    /// The monotonic time of the first [`Self::request_time`].
    used_since_us: Option<u64>,
    last_probe_us: Option<u64>,
    needs_probe: bool,
    estimate: Option<Estimate>,
    /// Whether `estimate` rests on a majority of all sources, at present or earlier.
    is_decided: bool,
    /// Whether too few clocks have reported to repeat `estimate`.
    is_outdated: bool,
    /// See [`Self::is_step_pending`]. The node gives no time meanwhile.
    has_pending_step: bool,
    /// The offset before the pending step, if that is a forward step which only new processes show. They cannot detect it.
    offset_before_pending_step_ms: Option<i64>,
    /// The monotonic time until which a peer's pending step from before `first_time` counts.
    peer_step_until_us: Option<u64>,
    last_majority: Option<Estimate>,
    /// The same from before the first probes. It counts if those reach no majority.
    gossip_majority: Option<Estimate>,
    /// A majority of the clocks was read after this monotonic time, and was not ahead of `estimate`.
    confirmed_since_us: u64,
    /// The monotonic time of the last step or pause of an own clock.
    disturbed_at_us: u64,
    /// The length of the latest pause of the monotonic clock, and the monotonic time of its detection.
    last_pause: (i64, u64),
    /// The latest passed offset that no minority of slow clocks has lowered, and no delayed reading unless it shows a step.
    steady_offset: Option<SteadyOffset>,
    /// The monotonic times of the latest gap in the readings of a majority. The node gets its steps from the peers.
    last_gap_ms: Option<RangeInclusive<i64>>,
    /// The monotonic times of [`crate::format::StepHistory::intervals_ms`], since the last pause.
    observed_intervals_ms: Vec<RangeInclusive<i64>>,
    /// The first time that this boot has got from a majority, and the monotonic time of that. It has seen no earlier step.
    first_time: Option<Time>,
    /// The highest start of a duration before the last step of most clocks.
    last_start_ms: u64,
    /// `None` after a gap in the readings or a pause, in which durations can have started at any time.
    backward_step: Option<BackwardStep>,
    earlier_times: EarlierTimes,
    /// The steps that an earlier boot has saved, until a majority's time shows whether they last.
    restored_steps: Vec<SavedStep>,
    /// See [`SavedStep::kernel_boot_hash`].
    kernel_boot_hash: Option<u64>,
}

fn add_offset(now_us: u64, offset_ms: i64) -> u64 {
    (now_us / 1000).saturating_add_signed(offset_ms)
}

/// Returns the earliest start of a duration after a step to `offset_ms`, which other nodes can have seen earlier.
fn get_first_start_ms(now_us: u64, offset_ms: i64) -> u64 {
    add_offset(now_us, offset_ms).saturating_sub(STEP_DURATION_MS)
}

impl Estimate {
    /// With silent nodes, one fast clock can set the present offset, and would extend a deadline by its error.
    fn is_agreed(self) -> bool {
        self.present_offset_ms <= self.passed_offset_ms.saturating_add(MAX_DRIFT_MS)
    }
}

impl SteadyOffset {
    /// Returns the distance to `offset_ms`, which can be from before or after a pause of `pause_ms`.
    fn get_change_ms(self, offset_ms: i64, pause_ms: i64) -> u64 {
        let resumed_offset_ms = self.offset_ms.saturating_add(pause_ms);
        offset_ms.abs_diff(resumed_offset_ms).min(offset_ms.abs_diff(self.offset_ms))
    }
}

impl StoredReading {
    fn is_recent(&self, now_us: u64) -> bool {
        now_us <= self.reading.received_at_us + MAX_READING_AGE_US
    }

    fn get_min_offset_ms(&self) -> i64 {
        self.reading.wall_offsets_ms.start().saturating_add(self.pause_ms)
    }

    fn get_max_offset_ms(&self) -> i64 {
        // A pause is measured without the delivery of the frame that shows it.
        let delivery_ms = if self.pause_ms > 0 { MAX_ROUND_TRIP_MS } else { 0 };
        self.reading.wall_offsets_ms.end().saturating_add(self.pause_ms + delivery_ms)
    }
}

/// The inputs.
impl DeadlineClock {
    /// Runs at each tick, after the [`Self::record_gossip`] of each range peer.
    pub fn set_sources(&mut self, sources: ClockSources, now_us: u64) {
        self.readings.retain(|node, _| sources.nodes.binary_search(node).is_ok());
        self.earlier_times.remove_settled_times(now_us);
        self.peer_step_until_us.take_if(|until_us| *until_us <= now_us);
        self.sources = Some(sources);
        if !self.restored_steps.is_empty() {
            self.used_since_us.get_or_insert(now_us);
        }
        self.update_estimate(now_us);
    }

    /// Takes the own clocks, whenever they advance.
    #[inline]
    pub fn record_own_time(&mut self, now: Time) {
        let offset_ms = (now.wall_ms as i64).wrapping_sub((now.monotonic_us / 1000) as i64);
        // A step of the wall clock looks like a pause of the monotonic one, which makes all readings too early.
        if (self.own_offset_ms.replace(offset_ms))
            .is_some_and(|previous_ms| previous_ms.abs_diff(offset_ms) > TOLERANCE_MS as u64)
        {
            (self.disturbed_at_us, self.needs_probe) = (now.monotonic_us, true);
        }
    }

    /// Takes a time of the monotonic clock of `node` that has arrived at `now_us`. If that clock has run on without the
    /// own one, this machine was suspended. Returns whether it shows that.
    #[inline]
    pub fn record_heartbeat(
        &mut self,
        node: NodeId,
        boot: BootId,
        sent_at_us: u64,
        now_us: u64,
    ) -> bool {
        let Some(StoredReading { reading, pause_ms, .. }) = self.readings.get(&node) else {
            return false;
        };
        let offset_ms = (sent_at_us / 1000) as i64 - (now_us / 1000) as i64;
        let added_ms = offset_ms - reading.max_monotonic_offset_ms - pause_ms;
        let outdated_ms = now_us.saturating_sub(reading.received_at_us + MAX_READING_AGE_US) / 1000;
        // The clocks drift apart during an isolation, but no pause as long as a step may pass for that.
        let drift_ms =
            (outdated_ms as i64 / MAX_SLEW_DIVISOR).min(MAX_DRIFT_MS - MAX_JITTER_MS as i64);
        let has_pause = reading.boot == boot && added_ms > TOLERANCE_MS + drift_ms;
        if has_pause {
            self.last_pause = (added_ms + if outdated_ms == 0 { *pause_ms } else { 0 }, now_us);
            self.readings.values_mut().for_each(|stored| stored.pause_ms += added_ms);
            self.steady_offset.iter_mut().for_each(|steady| steady.read_at_ms -= added_ms);
            self.earlier_times.limit_reliability(StepOrigin::Suspended);
            self.backward_step = None;
            self.observed_intervals_ms.clear();
            (self.disturbed_at_us, self.needs_probe) = (now_us, true);
            self.update_estimate(now_us);
        }
        has_pause
    }

    /// Takes the latest gossip of `node`, which counts unless a probe has a recent answer.
    pub fn record_gossip(&mut self, node: NodeId, reading: Reading, now_us: u64) {
        let has_answer = |stored: &StoredReading| stored.is_probed && stored.is_recent(now_us);
        if !self.readings.get(&node).is_some_and(has_answer) {
            self.store_reading(node, reading, false);
        }
    }

    /// Takes the answer of `node` to the probe from `probed_at_us`, with the times of its clocks. It follows the
    /// [`Self::record_heartbeat`] of that answer.
    pub fn record_answer(
        &mut self,
        (node, boot): (NodeId, BootId),
        probed_at_us: u64,
        time: Time,
        now_us: u64,
    ) {
        let subtract_time =
            |time_ms: u64, own_ms: u64| (time_ms as i64).wrapping_sub(own_ms as i64);
        let (probed_at_ms, now_ms) = (probed_at_us / 1000, now_us / 1000);
        // Such a delay is indistinguishable from a step.
        if now_ms.saturating_sub(probed_at_ms) > MAX_DRIFT_MS as u64 {
            return;
        }
        let mut offsets_ms =
            subtract_time(time.wall_ms, now_ms)..=subtract_time(time.wall_ms, probed_at_ms);
        // An answer that has waited would delay the expiries by that time.
        if now_ms.saturating_sub(probed_at_ms) > MAX_ROUND_TRIP_MS as u64
            && let Some(previous) = self.readings.get(&node)
            && offsets_ms.contains(previous.reading.wall_offsets_ms.start())
        {
            offsets_ms = *previous.reading.wall_offsets_ms.start()..=*offsets_ms.end();
        }
        let reading = Reading {
            boot,
            requested_at_us: probed_at_us,
            received_at_us: now_us,
            wall_offsets_ms: offsets_ms,
            max_monotonic_offset_ms: subtract_time(time.monotonic_us / 1000, probed_at_ms),
        };
        self.store_reading(node, reading, true);
        self.update_estimate(now_us);
    }

    /// Takes the `steps` in an answer, before its [`Self::record_answer`]. An unknown one counts if it has preceded this
    /// boot's first time, or is within a gap in the readings.
    pub fn record_unsettled_steps(
        &mut self,
        steps: &[UnsettledStep],
        (node, boot): (NodeId, BootId),
        probed_at_us: u64,
        time: Time,
        now_us: u64,
    ) {
        let now_ms = (now_us / 1000) as i64;
        self.detect_gap(now_us);
        let is_delayed = now_us.saturating_sub(probed_at_us) / 1000 > MAX_ROUND_TRIP_MS as u64
            || probed_at_us < self.last_pause.1;
        // A peer may have been suspended, and not know it yet, if it was silent or one of its clocks is behind.
        let max_monotonic_offset_ms =
            (time.monotonic_us / 1000) as i64 - (probed_at_us / 1000) as i64;
        let has_run = self.readings.get(&node).is_some_and(|stored| {
            stored.is_probed
                && stored.is_recent(now_us)
                && stored.reading.boot == boot
                && stored.reading.max_monotonic_offset_ms
                    <= max_monotonic_offset_ms + MAX_ROUND_TRIP_MS
        });
        let offset_ms =
            self.estimate.map(|estimate| estimate.present_offset_ms).or(self.own_offset_ms);
        let is_behind = offset_ms.is_some_and(|offset_ms| {
            time.wall_ms.saturating_add(MAX_ROUND_TRIP_MS as u64)
                < add_offset(probed_at_us, offset_ms)
        });
        // A record of a pending step would outlast the peer's detection of a pause.
        let (pending_steps, steps): (Vec<&UnsettledStep>, Vec<_>) =
            steps.iter().partition(|step| step.origin == StepOrigin::Pending);
        if (pending_steps.iter())
            .any(|step| self.first_time.is_none_or(|first| first.wall_ms > step.last_start_ms))
        {
            self.peer_step_until_us = Some(now_us + PEER_STEP_TIMEOUT_US);
        }
        let records = steps.iter().map(|step| EarlierTime {
            stepped_at_ms: step.stepped_at_ms,
            gap_ms: step.gap_ms,
            first_start_ms: step.first_start_ms,
            last_start_ms: step.last_start_ms,
            offset_ms: (step.earlier_ms as i64).wrapping_sub(now_ms),
            settled_at_us: probed_at_us.saturating_add(step.settling_ms.saturating_mul(1000)),
            origin: match is_delayed {
                true => StepOrigin::Estimated { at_ms: now_ms },
                false => step.origin.add_offset(now_ms).add_suspension(is_behind || !has_run),
            },
        });
        let settling_ms = self.sources.as_ref().map_or(0, |sources| sources.settling_ms);
        self.earlier_times.merge_records(records.collect(), |record| {
            // After a backward step, only the monotonic clock shows the order.
            self.first_time.is_none_or(|first| {
                first.wall_ms > record.last_start_ms
                    || record.settled_at_us.saturating_sub(first.monotonic_us) / 1000 < settling_ms
            }) || self
                .last_gap_ms
                .as_ref()
                .is_some_and(|gap_ms| gap_ms.contains(&record.get_monotonic_ms()))
        });
    }

    /// Takes the `steps` that an earlier boot has saved.
    pub fn restore_steps(&mut self, steps: &[SavedStep]) {
        self.restored_steps = steps.to_vec();
    }

    /// Notes that all processes with `kernel_boot_id` share the monotonic clock.
    pub fn set_kernel_boot_id(&mut self, kernel_boot_id: &str) {
        self.kernel_boot_hash = Some(xxh3_64(kernel_boot_id.as_bytes()));
    }

    /// Resumes the restored steps. Within one boot of the kernel, the monotonic clock has kept the earlier time.
    ///
    /// After a reboot the downtime is unknown, so a step gets a lower bound until a peer reports it. It counts as unchanged
    /// if the clocks have reached the time of its record. Otherwise they were corrected, perhaps in part, and no downtime counts.
    fn resume_steps(&mut self, estimate: Estimate, now_us: u64) {
        let passed_ms = add_offset(now_us, estimate.passed_offset_ms);
        let mut records = Vec::new();
        for step in std::mem::take(&mut self.restored_steps) {
            let has_same_clock = self.kernel_boot_hash.is_some()
                && self.kernel_boot_hash == step.kernel_boot_hash
                && step.saved_at_us <= now_us;
            let estimated = StepOrigin::Estimated { at_ms: (now_us / 1000) as i64 };
            let earlier_ms =
                step.saved_at_ms.saturating_add_signed(step.length_ms.saturating_neg());
            let (unix_ms, monotonic_us, origin) = if has_same_clock {
                (step.saved_at_ms, step.saved_at_us, step.origin.max(StepOrigin::Resumed))
            } else if passed_ms.saturating_add(MAX_DRIFT_MS as u64 / 2) >= step.saved_at_ms {
                // The saved time can be high by the error of the readings, but never by half of a step.
                (passed_ms, now_us, estimated)
            } else if passed_ms > earlier_ms.saturating_add(MAX_DRIFT_MS as u64) {
                (step.saved_at_ms, now_us, estimated)
            } else {
                // The error that can remain is too small for a step.
                self.restored_steps.extend((!estimate.is_agreed()).then_some(step));
                continue;
            };
            let settling_us = step.settled_at_ms.saturating_sub(unix_ms).saturating_mul(1000);
            let record = EarlierTime {
                stepped_at_ms: step.stepped_at_ms,
                gap_ms: step.gap_ms,
                first_start_ms: step.first_start_ms,
                last_start_ms: step.last_start_ms,
                offset_ms: (unix_ms.saturating_add_signed(step.length_ms.saturating_neg()) as i64)
                    .wrapping_sub((monotonic_us / 1000) as i64),
                settled_at_us: monotonic_us.saturating_add(settling_us),
                origin,
            };
            records.extend((now_us < record.settled_at_us).then_some(record));
        }
        self.needs_probe |= !records.is_empty();
        self.earlier_times.merge_records(records, |_| true);
    }

    fn store_reading(&mut self, node: NodeId, reading: Reading, is_probed: bool) {
        let is_newer = self.readings.get(&node).is_none_or(|stored| {
            stored.reading.requested_at_us < reading.requested_at_us
                || (is_probed && !stored.is_probed)
        });
        if is_newer && reading.requested_at_us >= self.last_pause.1 {
            let previous =
                self.readings.get(&node).filter(|stored| stored.reading.boot == reading.boot);
            let known_since_us =
                previous.map_or(reading.requested_at_us, |stored| stored.known_since_us);
            self.readings
                .insert(node, StoredReading { reading, is_probed, known_since_us, pause_ms: 0 });
        }
    }

    /// Notes that this node needs the time of deadlines from now on.
    #[inline]
    pub fn request_time(&mut self, now_us: u64) {
        if self.used_since_us.is_none() {
            self.used_since_us = Some(now_us);
            self.update_estimate(now_us);
        }
    }

    /// Makes the node read the other clocks again, as early as the rate limit permits.
    pub fn request_readings(&mut self) {
        self.needs_probe = true;
    }

    /// Returns the monotonic time by which [`Self::take_probes`] must run.
    pub fn get_next_probe_us(&self) -> u64 {
        let is_probing = |sources: &&ClockSources| {
            self.used_since_us.is_some() && sources.supports_probes && !sources.nodes.is_empty()
        };
        let Some(sources) = self.sources.as_ref().filter(is_probing) else { return u64::MAX };
        let interval_us = match self.needs_probe {
            true => sources.nodes.len() as u64 * MIN_PROBE_INTERVAL_PER_SOURCE_US,
            false => PROBE_INTERVAL_US,
        };
        self.last_probe_us.map_or(0, |last_us| last_us + interval_us)
    }

    /// Returns the nodes to probe in this flush.
    pub fn take_probes(&mut self, now_us: u64) -> &[NodeId] {
        if now_us < self.get_next_probe_us() {
            return &[];
        }
        (self.last_probe_us, self.needs_probe) = (Some(now_us), false);
        self.sources.as_ref().map_or(&[], |sources| &sources.nodes)
    }

    /// Updates `last_gap_ms` if `steady_offset` is older than [`STEP_DURATION_MS`]. Returns that age, or else 0.
    fn detect_gap(&mut self, now_us: u64) -> u64 {
        let now_ms = (now_us / 1000) as i64;
        let read_at_ms = self.steady_offset.map_or(now_ms, |steady| steady.read_at_ms);
        if now_ms - read_at_ms <= STEP_DURATION_MS as i64 {
            return 0;
        }
        let start_ms = match &self.last_gap_ms {
            Some(gap_ms) if read_at_ms <= *gap_ms.end() => read_at_ms.min(*gap_ms.start()),
            _ => {
                self.earlier_times.limit_reliability(StepOrigin::Interrupted);
                read_at_ms
            }
        };
        (self.last_gap_ms, self.backward_step) = (Some(start_ms..=now_ms), None);
        now_ms.abs_diff(read_at_ms)
    }

    fn update_estimate(&mut self, now_us: u64) {
        let gap_ms = self.detect_gap(now_us);
        self.offset_before_pending_step_ms = None;
        let Some((sources, own_ms)) = self.sources.as_ref().zip(self.own_offset_ms) else { return };
        let readings = Vec::from_iter(self.readings.values().filter(|r| r.is_recent(now_us)));
        let (count, source_count) = (readings.len() + 1, sources.nodes.len() + 1);
        // While most clocks are right, any half of them includes a right one.
        let half_count = source_count.div_ceil(2);
        let has_majority = self.used_since_us.is_some() && count >= half_count;
        let min_count = if has_majority { half_count } else { sources.min_quorum_size };
        let quorum_size = (count / 2 + 1).max(min_count);
        self.is_outdated = count < quorum_size;
        if self.is_outdated {
            return;
        }
        let sort_offsets = |get_offset_ms: fn(&StoredReading) -> i64| {
            let mut offsets_ms = Vec::from_iter(readings.iter().map(|&r| get_offset_ms(r)));
            offsets_ms.push(own_ms);
            offsets_ms.sort_unstable();
            offsets_ms
        };
        let lower_offsets_ms = sort_offsets(StoredReading::get_min_offset_ms);
        let upper_offsets_ms = sort_offsets(StoredReading::get_max_offset_ms);
        // One node's monotonic clock shows a pause, and must not end a duration alone.
        let passed_offsets_ms = sort_offsets(|stored| *stored.reading.wall_offsets_ms.start());
        let compute_estimate = |quorum_size: usize| {
            let lower_ms = lower_offsets_ms[quorum_size - 1];
            Estimate {
                passed_offset_ms: passed_offsets_ms[count - quorum_size],
                present_offset_ms: own_ms.max(lower_ms).min(upper_offsets_ms[quorum_size - 1]),
            }
        };
        match self.used_since_us {
            None if count >= half_count => {
                self.gossip_majority = Some(compute_estimate(quorum_size.max(half_count)))
            }
            Some(since_us) if now_us >= since_us + FIRST_ROUND_DURATION_US => {
                self.last_majority = self.last_majority.or(self.gossip_majority)
            }
            _ => {}
        }
        let mut estimate = compute_estimate(quorum_size);
        let awaits_readings = count < source_count
            && lower_offsets_ms[quorum_size - 1]
                > upper_offsets_ms[count - quorum_size].saturating_add(TOLERANCE_MS)
            && self.used_since_us.is_some_and(|at_us| now_us < at_us + FIRST_ROUND_DURATION_US);
        if has_majority && !awaits_readings {
            self.last_majority = Some(estimate);
        } else if let Some(last) = self.last_majority {
            // The clocks that still report may be the wrong minority.
            estimate.passed_offset_ms = estimate.passed_offset_ms.min(last.passed_offset_ms);
            estimate.present_offset_ms = estimate.present_offset_ms.max(last.present_offset_ms);
        }
        self.has_pending_step = self.is_step_pending(estimate, now_us);
        if self.has_pending_step {
            self.offset_before_pending_step_ms = (self.steady_offset)
                .filter(|&steady| self.find_pause_since(steady).is_none())
                .map(|steady| steady.offset_ms)
                .filter(|&offset_ms| offset_ms < estimate.passed_offset_ms);
            self.is_outdated = true;
            return;
        }
        let limit_ms = estimate.present_offset_ms.saturating_add(self.get_transit_ms());
        let confirming = readings.iter().filter(|stored| stored.get_min_offset_ms() <= limit_ms);
        let mut times_us = Vec::from_iter(confirming.map(|stored| stored.reading.requested_at_us));
        times_us.push(now_us);
        times_us.sort_unstable_by(|first, second| second.cmp(first));
        self.confirmed_since_us = times_us.get(quorum_size - 1).copied().unwrap_or(0);
        (self.estimate, self.is_decided) = (Some(estimate), self.last_majority.is_some());
        if self.is_decided {
            self.resume_steps(estimate, now_us);
        }
        if self.is_decided && estimate.is_agreed() {
            let wall_ms = add_offset(now_us, estimate.passed_offset_ms);
            self.first_time.get_or_insert(Time { monotonic_us: now_us, wall_ms });
        }
        if self.is_decided {
            self.update_steady_offset(
                estimate,
                upper_offsets_ms[count - quorum_size],
                gap_ms,
                now_us,
            );
        }
        if has_majority && self.is_decided && estimate.is_agreed() {
            self.extend_history(now_us);
        }
    }

    /// Returns the length of a pause that `steady` does not include.
    fn find_pause_since(&self, steady: SteadyOffset) -> Option<i64> {
        let (pause_ms, detected_at_us) = self.last_pause;
        (steady.read_at_ms < (detected_at_us / 1000) as i64).then_some(pause_ms)
    }

    fn get_pause_check(&self, steady: SteadyOffset, now_us: u64) -> PauseCheck {
        let (new_boots, old_boots): (Vec<_>, Vec<_>) = (self.readings.values())
            .filter(|stored| stored.is_recent(now_us))
            .partition(|stored| (stored.known_since_us / 1000) as i64 > steady.read_at_ms);
        let last_old_us = old_boots.iter().map(|stored| stored.reading.requested_at_us).max();
        match new_boots.iter().map(|stored| stored.known_since_us).min() {
            first_new_us if first_new_us <= last_old_us => PauseCheck::Complete,
            Some(since_us) if now_us < since_us + PAUSE_CHECK_TIMEOUT_US => PauseCheck::Pending,
            _ => PauseCheck::Impossible,
        }
    }

    /// Returns whether further readings can still turn `estimate` from a step into a pause, or into a longer step.
    fn is_step_pending(&self, estimate: Estimate, now_us: u64) -> bool {
        let Some(steady) = self.steady_offset else { return false };
        let pause_ms = self.find_pause_since(steady);
        let change_ms = steady.get_change_ms(estimate.passed_offset_ms, pause_ms.unwrap_or(0));
        if pause_ms.is_none() {
            return change_ms > MAX_DRIFT_MS as u64
                && self.get_pause_check(steady, now_us) == PauseCheck::Pending;
        }
        // The readings from before a pause are behind, and so is the own wall clock until its correction.
        let precedes_pause =
            |stored: &StoredReading| stored.is_recent(now_us) && stored.pause_ms > 0;
        now_us <= self.last_pause.1 + 2 * MAX_READING_AGE_US
            && (!estimate.is_agreed()
                || (change_ms > MAX_JITTER_MS && self.readings.values().any(precedes_pause)))
    }

    /// Compares the passed offset, which is at most `max_offset_ms` with exact readings, with `steady_offset`.
    fn update_steady_offset(
        &mut self,
        estimate: Estimate,
        max_offset_ms: i64,
        gap_ms: u64,
        now_us: u64,
    ) {
        let offset_ms = estimate.passed_offset_ms;
        let read_at_ms = (self.confirmed_since_us / 1000) as i64;
        let mut next = SteadyOffset {
            offset_ms,
            read_at_ms,
            changed_at_us: None,
            is_agreed: estimate.is_agreed(),
            recent_rise: None,
        };
        let pause_ms = self.steady_offset.and_then(|steady| self.find_pause_since(steady));
        if let Some(step) = &mut self.backward_step {
            step.first_start_ms = step.first_start_ms.min(get_first_start_ms(now_us, offset_ms));
        }
        let Some(steady) = &mut self.steady_offset else {
            self.steady_offset = estimate.is_agreed().then_some(next);
            return;
        };
        // With silent nodes, one slow clock can set the passed offset. That is no step of most clocks.
        if !estimate.is_agreed() && offset_ms <= steady.offset_ms {
            return;
        }
        let (has_pause, pause_ms) = (pause_ms.is_some(), pause_ms.unwrap_or(0));
        let previous_ms = steady.offset_ms.saturating_add(pause_ms);
        let change_ms = steady.get_change_ms(offset_ms, pause_ms);
        let is_precise = max_offset_ms.abs_diff(offset_ms) <= MAX_JITTER_MS;
        // The readings from before a pause look like a backward step.
        let is_step = change_ms > MAX_DRIFT_MS as u64
            && (offset_ms > previous_ms || is_precise || !has_pause);
        let is_drift = !is_step
            && is_precise
            && (change_ms <= MAX_JITTER_MS
                // One clock between the old and the new time splits a step into changes below `MAX_DRIFT_MS`.
                || now_us >= *steady.changed_at_us.get_or_insert(now_us) + STEP_DURATION_MS * 1000);
        if !(is_step || is_drift) {
            return;
        }
        let recent_rise = (steady.recent_rise).filter(|&(_, risen_at_us)| {
            !has_pause && now_us < risen_at_us + STEP_DURATION_MS * 1000
        });
        if change_ms <= MAX_JITTER_MS {
            let has_risen = !has_pause && offset_ms > previous_ms.saturating_add(TOLERANCE_MS);
            next.recent_rise = recent_rise.or(has_risen.then_some((previous_ms, now_us)));
        }
        let previous = std::mem::replace(steady, next);
        if is_step {
            let previous_ms = match recent_rise {
                Some((lower_ms, _)) if offset_ms > previous_ms => previous_ms.min(lower_ms),
                _ => previous_ms,
            };
            let origin = if gap_ms > 0 { StepOrigin::Interrupted } else { StepOrigin::Observed };
            self.record_step(
                previous_ms,
                offset_ms,
                gap_ms,
                origin.add_suspension(!previous.is_agreed),
                now_us,
            );
        }
        if change_ms > MAX_JITTER_MS
            && !has_pause
            && self.get_pause_check(previous, now_us) == PauseCheck::Impossible
        {
            self.earlier_times.limit_reliability(StepOrigin::Suspended);
            self.last_gap_ms = Some(i64::MIN..=(now_us / 1000) as i64);
            self.observed_intervals_ms.clear();
            self.backward_step = None;
        }
    }

    /// Takes a step of the offset that a majority of the clocks has reached, after `gap_ms` without readings.
    fn record_step(
        &mut self,
        previous_ms: i64,
        offset_ms: i64,
        gap_ms: u64,
        origin: StepOrigin,
        now_us: u64,
    ) {
        let previous_start_ms = add_offset(now_us, previous_ms).saturating_add(STEP_DURATION_MS);
        self.last_start_ms = self.last_start_ms.max(previous_start_ms);
        let settling_ms = self.sources.as_ref().map_or(0, |sources| sources.settling_ms);
        let settled_at_us = now_us.saturating_add(settling_ms.saturating_mul(1000));
        let next_start_ms = get_first_start_ms(now_us, offset_ms);
        if offset_ms > previous_ms {
            let reverted_step = self.backward_step.filter(|step| {
                now_us < step.settled_at_us
                    && offset_ms <= step.previous_offset_ms.saturating_add(MAX_ROUND_TRIP_MS)
            });
            let (first_start_ms, last_start_ms) = match reverted_step {
                Some(step) => (step.first_start_ms, previous_start_ms),
                None => (0, self.last_start_ms),
            };
            let record = EarlierTime {
                stepped_at_ms: add_offset(now_us, previous_ms),
                gap_ms,
                first_start_ms,
                // After a backward step, the starts of earlier durations can overlap those of the new ones.
                last_start_ms: last_start_ms.min(next_start_ms),
                offset_ms: previous_ms,
                settled_at_us,
                origin,
            };
            match gap_ms {
                0 => self.earlier_times.add_time(record),
                // The peers can have reported the steps in the gap already.
                _ => self.earlier_times.merge_records(vec![record], |_| true),
            }
        } else if gap_ms == 0 {
            let offsets_ms = self.earlier_times.iter_times().map(|time| time.offset_ms);
            self.backward_step = Some(BackwardStep {
                previous_offset_ms: offsets_ms.fold(previous_ms, i64::min),
                first_start_ms: next_start_ms,
                settled_at_us,
            });
        }
    }
}

/// The times.
impl DeadlineClock {
    /// Returns the time that a write usually takes to reach the replicas. A duration starts that much later, so that their
    /// [measurements](crate::clock::durations) end with its deadline.
    fn get_transit_ms(&self) -> i64 {
        let round_trip_us = self.sources.as_ref().map_or(0, |sources| sources.round_trip_us);
        (round_trip_us.div_ceil(1000) as i64).min(MAX_ROUND_TRIP_MS) * 3 / 4 + 1
    }

    fn find_agreed_estimate(&self) -> Option<Estimate> {
        let estimate = self.estimate.filter(|_| !self.has_pending_step);
        estimate.filter(|estimate| self.is_decided && estimate.is_agreed())
    }

    /// Returns [`TimeBounds::latest_ms`]. While the clocks disagree, it follows the passed time, by which keys expire.
    fn get_start_ms(&self, estimate: Estimate, now_us: u64) -> u64 {
        let offset_ms = if estimate.is_agreed() {
            estimate.present_offset_ms
        } else {
            estimate.passed_offset_ms
        };
        add_offset(now_us, offset_ms.saturating_add(self.get_transit_ms()))
    }

    /// Returns whether the node has signs of a step that [`Self::list_steps`] cannot include yet.
    fn lacks_steps(&self) -> bool {
        self.has_pending_step
            || self.peer_step_until_us.is_some()
            || !(self.is_decided || self.restored_steps.is_empty())
    }

    /// Returns for how long the unsettled steps keep this member from confirming the expiry of `deadline`, once it knows.
    /// The asking node may have started after a step, and lack the earlier time.
    pub fn find_step_delay_ms(&self, deadline: Deadline, now_us: u64) -> Option<u64> {
        if self.lacks_steps() {
            return None;
        }
        if deadline.apply_steps(&self.list_steps()) == deadline {
            return Some(0);
        }
        Some(deadline.unix_ms.saturating_sub(self.find_passed_ms_for(deadline, now_us)?))
    }

    /// Returns the time for replies and scripts, by the best readings that the node has.
    pub fn find_deadline_time(&self, now_us: u64) -> Option<DeadlineTime> {
        if self.lacks_steps() {
            return None;
        }
        Some(DeadlineTime {
            start_ms: self.get_start_ms(self.estimate?, now_us),
            passed_ms: self.find_time_bounds(now_us).map(|bounds| bounds.earliest_ms),
            steps: self.list_steps(),
        })
    }

    /// Returns the forward steps that have neither settled nor been reverted.
    pub fn list_steps(&self) -> Vec<ClockStep> {
        let steps = self.earlier_times.iter_times().filter_map(|time| {
            let length_ms = self.estimate?.passed_offset_ms.saturating_sub(time.offset_ms);
            let step = ClockStep {
                first_start_ms: time.first_start_ms,
                last_start_ms: time.last_start_ms,
                length_ms: length_ms as u64,
                is_uncertain: time.is_uncertain(),
            };
            (length_ms > MAX_ROUND_TRIP_MS).then_some(step)
        });
        steps.collect()
    }

    /// Returns the steps that a later boot needs, unless they are about those in `saved_steps`, or the clocks disagree.
    pub fn find_steps_to_save(
        &self,
        saved_steps: &[SavedStep],
        now_us: u64,
    ) -> Option<Vec<SavedStep>> {
        let estimate = self.find_agreed_estimate()?;
        let saved_at_ms = add_offset(now_us, estimate.passed_offset_ms);
        // A reverted step is saved too, because its record overrules the estimate of a rebooted peer.
        let steps = Vec::from_iter(self.earlier_times.iter_times().map(|time| {
            let settling_ms = time.settled_at_us.saturating_sub(now_us) / 1000;
            SavedStep {
                stepped_at_ms: time.stepped_at_ms,
                gap_ms: time.gap_ms,
                first_start_ms: time.first_start_ms,
                last_start_ms: time.last_start_ms,
                length_ms: estimate.passed_offset_ms.saturating_sub(time.offset_ms),
                saved_at_ms,
                settled_at_ms: saved_at_ms.saturating_add(settling_ms),
                kernel_boot_hash: self.kernel_boot_hash,
                saved_at_us: now_us,
                origin: time.origin,
            }
        }));
        let is_saved = steps.len() == saved_steps.len()
            && steps.iter().zip(saved_steps).all(|(step, saved)| {
                // A length that is too short would end a duration early. The other bound ignores the jitter of the readings.
                let excess_ms = saved.length_ms.saturating_sub(step.length_ms);
                // A suspension changes the offset from the monotonic clock, and leaves the length.
                let get_offset_ms = |step: &SavedStep| {
                    step.saved_at_ms.wrapping_sub(step.saved_at_us / 1000) as i64
                };
                get_offset_ms(step).abs_diff(get_offset_ms(saved)) <= MAX_JITTER_MS
                    && step.first_start_ms == saved.first_start_ms
                    && step.last_start_ms == saved.last_start_ms
                    && step.origin == saved.origin
                    && step.kernel_boot_hash == saved.kernel_boot_hash
                    && (-TOLERANCE_MS..=MAX_ROUND_TRIP_MS).contains(&excess_ms)
            });
        (!is_saved).then_some(steps)
    }

    /// Returns the steps for the answer to a probe, also the reverted ones and a pending one.
    pub fn list_unsettled_steps(&self, now_us: u64) -> Vec<UnsettledStep> {
        // Until new readings arrive, a step of the own wall clock may be its correction after a suspension.
        let is_disturbed = !self.is_confirmed_since(self.disturbed_at_us)
            || self
                .steady_offset
                .is_some_and(|steady| self.get_pause_check(steady, now_us) != PauseCheck::Complete);
        let steps = self.earlier_times.iter_times().map(|time| UnsettledStep {
            stepped_at_ms: time.stepped_at_ms,
            gap_ms: time.gap_ms,
            first_start_ms: time.first_start_ms,
            last_start_ms: time.last_start_ms,
            earlier_ms: add_offset(now_us, time.offset_ms),
            settling_ms: time.settled_at_us.saturating_sub(now_us) / 1000,
            origin: time.origin.add_offset(-((now_us / 1000) as i64)).add_suspension(is_disturbed),
        });
        let pending_step = self.offset_before_pending_step_ms.map(|offset_ms| {
            let earlier_ms = add_offset(now_us, offset_ms);
            UnsettledStep {
                stepped_at_ms: earlier_ms,
                gap_ms: 0,
                first_start_ms: 0,
                last_start_ms: earlier_ms.saturating_add(STEP_DURATION_MS),
                earlier_ms,
                settling_ms: self.sources.as_ref().map_or(0, |sources| sources.settling_ms),
                origin: StepOrigin::Pending,
            }
        });
        steps.chain(pending_step).collect()
    }

    /// Returns the Unix time by the best readings that the node has.
    pub fn find_present_ms(&self, now_us: u64) -> Option<u64> {
        Some(add_offset(now_us, self.estimate?.present_offset_ms))
    }

    /// Returns the times from which a new deadline is computed, unless the readings are insufficient or disagree.
    pub fn find_time_bounds(&self, now_us: u64) -> Option<TimeBounds> {
        let estimate = self.find_agreed_estimate()?;
        self.is_confirmed_since(self.disturbed_at_us).then_some(TimeBounds {
            earliest_ms: add_offset(now_us, estimate.passed_offset_ms),
            latest_ms: self.get_start_ms(estimate, now_us),
        })
    }

    /// Returns a monotonic time after which a majority of the clocks has confirmed the time. That includes every earlier
    /// suspension of this machine.
    pub fn get_confirmation_time_us(&self) -> u64 {
        self.confirmed_since_us
    }

    /// Returns whether [`Self::get_confirmation_time_us`] is at least `time_us`. A node without sources needs none.
    pub fn is_confirmed_since(&self, time_us: u64) -> bool {
        self.confirmed_since_us >= time_us
            || self.sources.as_ref().is_some_and(|sources| sources.nodes.is_empty())
    }

    /// Returns the time that a majority of the clocks has reached.
    pub fn find_passed_ms(&self, now_us: u64) -> Option<u64> {
        let estimate = self.estimate.filter(|_| self.is_decided && !self.is_outdated)?;
        Some(add_offset(now_us, estimate.passed_offset_ms))
    }

    /// Like [`Self::find_passed_ms`], without a forward step since the start of `deadline` that has not settled.
    pub fn find_passed_ms_for(&self, deadline: Deadline, now_us: u64) -> Option<u64> {
        self.find_lowest_time_ms(|time| time.covers_start(deadline.get_start_ms()), now_us)
    }

    /// Like [`Self::find_passed_ms`], without any forward step that has not settled.
    pub fn find_settled_ms(&self, now_us: u64) -> Option<u64> {
        self.find_lowest_time_ms(|_| true, now_us)
    }

    fn find_lowest_time_ms(
        &self,
        is_selected: impl Fn(&&EarlierTime) -> bool,
        now_us: u64,
    ) -> Option<u64> {
        let times = self.earlier_times.iter_times().filter(is_selected);
        let times_ms = times.map(|time| add_offset(now_us, time.offset_ms));
        Some(times_ms.fold(self.find_passed_ms(now_us)?, u64::min))
    }
}

#[cfg(test)]
mod schedule_tests;
#[cfg(test)]
mod tests;

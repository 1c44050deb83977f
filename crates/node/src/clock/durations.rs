//! Measures the durations of new deadlines on this node's monotonic clock.
//!
//! An origin whose machine was suspended has an old time until its next readings, and cannot see that. Its deadlines are early
//! by the suspension. So a key expires only once its duration has elapsed for a majority of the members, each counting from the
//! time at which it appended the write. A measurement is logged with that write, and is part of the range's copies. It is
//! dropped when clock readings from after its start show that it ends with the deadline.
//!
//! A restart before that comparison loses the monotonic time. The node then answers with its estimate of the Unix time at the
//! start, which is wrong only if its own machine was suspended. A majority includes another member. That argument needs
//! independent clocks, so copies do not get the estimate: for them the duration restarts with the boot, until a majority's
//! answers have replaced it.
//!
//! A deadline from before a forward step of the clocks keeps the earlier time. So does the Unix time of its measurement's end.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use bytes::Bytes;
use epochkv_consensus::KeyInterval;
use epochkv_kv::{
    ClockStep, CommandDuration, Deadline, ExpiringKey, MeasuredDeadlines, MeasuredEnds,
    MeasurementSummary,
};
use smallvec::SmallVec;

use super::measurement_summaries::MeasurementSummaries;
use crate::format::{MeasurementEnd, MeasurementId, MeasurementRecord};

/// The time from a deadline to the earliest start of its expiry. A measurement that ends within it can be dropped.
pub(crate) const EXPIRY_DELAY_MS: u64 = 50;
/// A deadline that a measurement outlasts by more than this is corrected. A write's usual transit must not cause a further write.
pub(crate) const MAX_UNCORRECTED_EXCESS_MS: u64 = 500;
/// The shortest time until a measurement is compared with its deadline. A correction needs the write to have executed.
const COMPARISON_DELAY_MS: u64 = 2_000;
/// The time between two rounds of comparisons, each of which writes to the log.
const COMPARISON_INTERVAL_MS: u64 = 100;
const MAX_MEMORY_BYTES: usize = 64 << 20;
/// The memory of a measurement besides its key.
const MEASUREMENT_BYTES: usize = 384;
/// The same for its log record.
const RECORD_BYTES: usize = 48;
/// It exceeds the deadlines that a resumed node sets until it has new readings.
pub(crate) const MAX_EARLY_KEY_COUNT: usize = 1 << 16;

/// The present time, and what is known about it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ComparisonTime {
    pub monotonic_ms: u64,
    pub unix_ms: u64,
    /// A majority's clocks were read after this monotonic time, so `unix_ms` includes every earlier suspension.
    pub read_since_ms: u64,
}

/// The time at which a measurement starts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StartTime {
    pub monotonic_ms: u64,
    pub unix_ms: u64,
    /// Whether a majority of the clocks agrees on `unix_ms`.
    pub is_agreed: bool,
}

/// A forward step of most clocks that has not settled.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SettlingStep {
    pub step: ClockStep,
    /// The time until it settles.
    pub settling_ms: u64,
}

/// Returns by how much the present time exceeds that of a deadline which starts at `start_ms`, for a duration that ends in
/// `remaining_ms`. A step that settles earlier does not count, because the deadline has the present time from then on.
/// Neither does one with only an upper bound of its length, which would make the end early.
pub(crate) fn get_step_length_ms(steps: &[SettlingStep], start_ms: u64, remaining_ms: u64) -> u64 {
    let later_steps = steps.iter().filter(|SettlingStep { step, settling_ms }| {
        (step.first_start_ms..=step.last_start_ms).contains(&start_ms)
            && remaining_ms < *settling_ms
            && !step.is_uncertain
    });
    later_steps.map(|item| item.step.length_ms).max().unwrap_or(0)
}

/// Returns the latest start of the deadline of `id` at which its measurement can still run for `remaining_ms`.
pub(crate) fn get_latest_start_ms(id: &MeasurementId, remaining_ms: u64) -> u64 {
    id.deadline_ms.saturating_add(1).saturating_sub(remaining_ms)
}

type Records = SmallVec<[MeasurementRecord; 1]>;

#[derive(Debug)]
struct Measurement {
    /// The monotonic time at which the duration has elapsed, if this boot has measured it.
    end_ms: Option<u64>,
    /// The same as a Unix time, from the comparison on.
    end_unix_ms: Option<u64>,
    /// See [`MeasurementRecord::Saved`].
    estimated_end_ms: Option<u64>,
    /// The start of the deadline, or a later Unix time. It is valid until the comparison.
    deadline_start_ms: u64,
    /// Whether an earlier boot has started it.
    is_replayed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Durations {
    measurements: BTreeMap<MeasurementId, Measurement>,
    memory_bytes: usize,
    /// The measurements that await their comparison, by sequence number, each with the monotonic time of its start.
    uncompared: BTreeMap<u64, (u64, MeasurementId)>,
    last_number: u64,
    next_comparison_ms: u64,
    /// The other measurements, by their *excess*: the milliseconds by which they outlast their deadlines.
    kept_by_excess: BTreeSet<(u64, MeasurementId)>,
    /// The same measurements by the Unix times of their ends.
    kept_by_end: BTreeSet<(u64, MeasurementId)>,
    summaries: MeasurementSummaries,
    /// The keys whose deadlines may need a correction.
    early_keys: VecDeque<Bytes>,
}

impl MeasurementId {
    fn get_memory_bytes(&self) -> usize {
        MEASUREMENT_BYTES + self.key.len()
    }
}

impl Measurement {
    fn get_end(&self, monotonic_ms: u64) -> MeasurementEnd {
        match self.end_unix_ms {
            Some(unix_ms) => MeasurementEnd::AtUnixMs(unix_ms),
            None => MeasurementEnd::AfterMs(self.end_ms.unwrap_or(0).saturating_sub(monotonic_ms)),
        }
    }

    /// Returns `None` if the result depends on `passed_unix_ms`, and that is unknown.
    fn find_remaining_ms(&self, monotonic_ms: u64, passed_unix_ms: Option<u64>) -> Option<u64> {
        match (self.estimated_end_ms.filter(|_| self.is_replayed), self.end_ms) {
            (None, Some(end_ms)) => Some(end_ms.saturating_sub(monotonic_ms)),
            (estimate_ms, _) => {
                Some(estimate_ms.or(self.end_unix_ms)?.saturating_sub(passed_unix_ms?))
            }
        }
    }

    /// Returns the Unix time of the end, with `times_ms` as the present monotonic time and Unix time of this boot.
    fn find_end_unix_ms(&self, times_ms: Option<(u64, u64)>) -> Option<u64> {
        // A salvage has the estimates of several nodes. A running node has only its own, which may be early.
        let Some((monotonic_ms, unix_ms)) = times_ms else {
            return self.estimated_end_ms.or(self.end_unix_ms);
        };
        self.end_unix_ms
            .or(self.end_ms.map(|end_ms| (unix_ms + end_ms).saturating_sub(monotonic_ms)))
    }

    fn create_record(
        &self,
        number: u64,
        id: &MeasurementId,
        monotonic_ms: u64,
    ) -> MeasurementRecord {
        let (end, estimated_end_ms) = (self.get_end(monotonic_ms), self.estimated_end_ms);
        MeasurementRecord::Saved { number, id: id.clone(), end, estimated_end_ms }
    }
}

fn create_summary_record(summary: MeasurementSummary) -> MeasurementRecord {
    let (id, end) = MeasurementId::encode_summary(summary);
    MeasurementRecord::Saved { number: 0, id, end, estimated_end_ms: None }
}

impl Durations {
    /// Starts to measure `duration`, which a command on `key` has. See [`Self::add_measurement`].
    pub fn start_measurement(
        &mut self,
        key: &[u8],
        duration: CommandDuration,
        time: StartTime,
    ) -> Records {
        let Deadline { unix_ms, ttl_ms } = duration.deadline;
        let id = MeasurementId::new(Bytes::copy_from_slice(key), duration.hold_id, unix_ms);
        // The command is compared with the stored deadline, which may be early.
        let earlier = Some(&id).filter(|_| duration.is_postponement).into_iter().flat_map(|id| {
            self.measurements.range(&MeasurementId { deadline_ms: 0, ..id.clone() }..id)
        });
        let remaining_ms = earlier
            .filter_map(|(_, earlier)| {
                earlier.find_remaining_ms(time.monotonic_ms, Some(time.unix_ms))
            })
            .fold(ttl_ms + 1, u64::max);
        let prolonged_id = (remaining_ms > ttl_ms + 1).then(|| id.clone());
        let records = self.add_measurement(id, MeasurementEnd::AfterMs(remaining_ms), time);
        if let Some(measurement) = prolonged_id.and_then(|id| self.measurements.get_mut(&id)) {
            measurement.deadline_start_ms = duration.deadline.get_start_ms();
        }
        records
    }

    /// Returns the records to log. If `id` has a measurement already, that one stays.
    ///
    /// At the memory limit it summarizes the measurements with the smallest excess, which is usually only a write's transit
    /// time. If none is compared yet, it summarizes the new one by its estimate.
    pub fn add_measurement(
        &mut self,
        id: MeasurementId,
        end: MeasurementEnd,
        StartTime { monotonic_ms, unix_ms, is_agreed }: StartTime,
    ) -> Records {
        let mut records = Records::new();
        if let Some(summary) = id.decode_summary(end) {
            records.extend(self.summaries.insert_summary(summary).map(create_summary_record));
            return records;
        } else if self.measurements.contains_key(&id) {
            return records;
        }
        let (end_unix_ms, estimated_end_ms) = match end {
            MeasurementEnd::AfterMs(remaining_ms) => {
                (unix_ms + remaining_ms, is_agreed.then_some(unix_ms + remaining_ms))
            }
            MeasurementEnd::AtUnixMs(end_unix_ms) => (end_unix_ms, None),
        };
        while self.memory_bytes + id.get_memory_bytes() > MAX_MEMORY_BYTES {
            let Some((excess_ms, smallest_id)) = self.kept_by_excess.first().cloned() else {
                let excess_ms = end_unix_ms.saturating_sub(id.deadline_ms);
                records.extend(self.summarize_measurement(&id, excess_ms, unix_ms));
                return records;
            };
            self.remove_measurement(&smallest_id);
            records.extend(self.summarize_measurement(&smallest_id, excess_ms, unix_ms));
        }
        let number = self.last_number + 1;
        self.insert_measurement(number, &id, end, monotonic_ms).estimated_end_ms = estimated_end_ms;
        records.push(MeasurementRecord::Saved { number, id, end, estimated_end_ms });
        records
    }

    fn summarize_measurement(
        &mut self,
        id: &MeasurementId,
        excess_ms: u64,
        unix_ms: u64,
    ) -> Option<MeasurementRecord> {
        let excess_ms = Some(excess_ms).filter(|&excess_ms| excess_ms > EXPIRY_DELAY_MS)?;
        let summary = self.summaries.add_measurement(id.deadline_ms, excess_ms, unix_ms);
        summary.map(create_summary_record)
    }

    /// Replaces the compared measurements of `entry` by `end_unix_ms`, by which those of a majority have ended. Copies and
    /// backups then get no delay that only this replica has seen. Returns the records to log.
    pub fn confirm_measurements(
        &mut self,
        entry: &ExpiringKey,
        hold_id: Option<&[u8]>,
        end_unix_ms: u64,
    ) -> Records {
        let mut records = Records::new();
        for hold_id in [None].into_iter().chain(hold_id.map(Some)) {
            let id = MeasurementId::new(entry.key.clone(), hold_id, entry.deadline_ms);
            if self.measurements.get(&id).is_some_and(|found| found.end_unix_ms > Some(end_unix_ms))
            {
                let end = MeasurementEnd::AtUnixMs(end_unix_ms);
                self.remove_measurement(&id);
                self.insert_measurement(0, &id, end, 0);
                records.push(MeasurementRecord::Saved {
                    number: 0,
                    id,
                    end,
                    estimated_end_ms: None,
                });
            }
        }
        records
    }

    /// Inserts a measurement for `id`, which has none.
    fn insert_measurement(
        &mut self,
        number: u64,
        id: &MeasurementId,
        end: MeasurementEnd,
        monotonic_ms: u64,
    ) -> &mut Measurement {
        self.memory_bytes += id.get_memory_bytes();
        self.last_number = self.last_number.max(number);
        let (end_ms, end_unix_ms, deadline_start_ms) = match end {
            MeasurementEnd::AfterMs(remaining_ms) => {
                self.uncompared.insert(number, (monotonic_ms, id.clone()));
                (Some(monotonic_ms + remaining_ms), None, get_latest_start_ms(id, remaining_ms))
            }
            MeasurementEnd::AtUnixMs(unix_ms) => {
                self.index_kept_measurement(id, unix_ms);
                (None, Some(unix_ms), id.deadline_ms)
            }
        };
        let measurement = Measurement {
            end_ms,
            end_unix_ms,
            estimated_end_ms: None,
            deadline_start_ms,
            is_replayed: false,
        };
        self.measurements.entry(id.clone()).or_insert(measurement)
    }

    fn index_kept_measurement(&mut self, id: &MeasurementId, end_unix_ms: u64) {
        self.kept_by_excess.insert((end_unix_ms.saturating_sub(id.deadline_ms), id.clone()));
        self.kept_by_end.insert((end_unix_ms, id.clone()));
    }

    fn remove_measurement(&mut self, id: &MeasurementId) {
        let Some(measurement) = self.measurements.remove(id) else { return };
        self.memory_bytes -= id.get_memory_bytes();
        if let Some(end_unix_ms) = measurement.end_unix_ms {
            self.kept_by_excess.remove(&(end_unix_ms.saturating_sub(id.deadline_ms), id.clone()));
            self.kept_by_end.remove(&(end_unix_ms, id.clone()));
        }
    }

    /// Applies a record of an earlier boot. This one has started by `monotonic_ms`, at about `unix_ms`.
    pub fn replay_record(
        &mut self,
        record: MeasurementRecord,
        (monotonic_ms, unix_ms): (u64, u64),
    ) {
        match record {
            MeasurementRecord::Saved { number, id, end, estimated_end_ms } => {
                if let Some(summary) = id.decode_summary(end) {
                    self.summaries.insert_summary(summary);
                    return;
                }
                // A checkpoint repeats a measurement. Any other record supersedes the earlier one of its ID.
                self.remove_measurement(&id);
                let measurement = self.insert_measurement(number, &id, end, monotonic_ms);
                (measurement.estimated_end_ms, measurement.is_replayed) = (estimated_end_ms, true);
                // The log also has the measurements that have ended, or that were summarized.
                while self.memory_bytes > MAX_MEMORY_BYTES
                    && let Some((excess_ms, smallest_id)) = self.kept_by_excess.first().cloned()
                {
                    self.remove_measurement(&smallest_id);
                    self.summarize_measurement(&smallest_id, excess_ms, unix_ms);
                }
            }
            MeasurementRecord::Compared { last_number } => {
                self.last_number = self.last_number.max(last_number);
                while let Some(entry) = self.uncompared.first_entry()
                    && *entry.key() <= last_number
                {
                    let (_, id) = entry.remove();
                    if self.measurements.get(&id).is_some_and(|found| found.end_unix_ms.is_none()) {
                        self.remove_measurement(&id);
                    }
                }
            }
        }
    }

    /// Iterates over the records that replace those of a truncated log.
    pub fn iter_records(&self, monotonic_ms: u64) -> impl Iterator<Item = MeasurementRecord> {
        let kept = self.kept_by_end.iter().map(|(_, id)| (0, id));
        let uncompared = self.uncompared.iter().map(|(&number, (_, id))| (number, id));
        let records = kept.chain(uncompared).filter_map(move |(number, id)| {
            Some(self.measurements.get(id)?.create_record(number, id, monotonic_ms))
        });
        self.summaries.iter_summaries().map(create_summary_record).chain(records)
    }

    /// Returns about the size of [`Self::iter_records`].
    pub fn estimate_record_bytes(&self) -> u64 {
        (self.memory_bytes - self.measurements.len() * (MEASUREMENT_BYTES - RECORD_BYTES)) as u64
    }

    /// Iterates over the measurements from `start` on, as a copy gets them.
    pub fn iter_ends(
        &self,
        start: Bound<&MeasurementId>,
        monotonic_ms: u64,
    ) -> impl Iterator<Item = (&MeasurementId, MeasurementEnd)> {
        let measurements = self.measurements.range((start, Bound::Unbounded));
        measurements.map(move |(id, measurement)| (id, measurement.get_end(monotonic_ms)))
    }

    /// Iterates over the summaries, as a copy of any range gets them.
    pub fn iter_summary_ends(&self) -> impl Iterator<Item = (MeasurementId, MeasurementEnd)> {
        self.summaries.iter_summaries().map(MeasurementId::encode_summary)
    }

    /// Returns the ends on the keys of `interval` that outlast the delay after their deadlines. `times_ms` has the present
    /// monotonic time and Unix time, unless the node is not running.
    pub fn export_ends(
        &self,
        interval: &KeyInterval,
        times_ms: Option<(u64, u64)>,
    ) -> MeasuredEnds {
        let mut ends = MeasuredEnds::default();
        let first_id = MeasurementId { key: interval.start.clone(), ..MeasurementId::default() };
        let measurements = self.measurements.range(first_id..);
        for (id, measurement) in measurements.take_while(|(id, _)| interval.contains(&id.key)) {
            let MeasurementId { ref key, extended_hold_hash, deadline_ms } = *id;
            if let Some(end_ms) = measurement.find_end_unix_ms(times_ms)
                && end_ms > deadline_ms + EXPIRY_DELAY_MS
            {
                let deadlines = extended_hold_hash
                    .map_or(MeasuredDeadlines::Key(deadline_ms), |id_hash| {
                        MeasuredDeadlines::Hold { id_hash, deadline_ms }
                    });
                ends.insert_end(key.clone(), deadlines, end_ms);
            }
        }
        self.summaries.iter_summaries().for_each(|summary| ends.insert_summary(summary));
        ends
    }

    /// Returns whether some measurement has only a monotonic time.
    pub fn has_uncompared_measurements(&self) -> bool {
        !self.uncompared.is_empty()
    }

    pub fn is_comparison_due(&self, monotonic_ms: u64) -> bool {
        !(self.measurements.is_empty() && self.summaries.is_empty())
            && monotonic_ms >= self.next_comparison_ms
    }

    /// Keeps only the measurements that outlast the delay after their deadlines. Returns the records to log.
    pub fn compare_measurements(
        &mut self,
        time: ComparisonTime,
        steps: &[SettlingStep],
    ) -> Vec<MeasurementRecord> {
        let ComparisonTime { monotonic_ms, unix_ms, read_since_ms } = time;
        self.next_comparison_ms = monotonic_ms + COMPARISON_INTERVAL_MS;
        let (mut records, mut last_number) = (Vec::new(), None);
        while let Some(entry) = self.uncompared.first_entry()
            && let start_ms = entry.get().0
            && start_ms + COMPARISON_DELAY_MS <= monotonic_ms
            && start_ms < read_since_ms
        {
            let (number, (_, id)) = entry.remove_entry();
            last_number = Some(number);
            let Some(measurement) = self.measurements.get_mut(&id) else { continue };
            let Some(end_ms) = measurement.end_ms.filter(|_| measurement.end_unix_ms.is_none())
            else {
                continue;
            };
            let remaining_ms = end_ms.saturating_sub(monotonic_ms);
            let step_ms = get_step_length_ms(steps, measurement.deadline_start_ms, remaining_ms);
            let end_unix_ms = (unix_ms + end_ms).saturating_sub(monotonic_ms + step_ms);
            let excess_ms = end_unix_ms.saturating_sub(id.deadline_ms);
            if excess_ms > EXPIRY_DELAY_MS {
                measurement.end_unix_ms = Some(end_unix_ms);
                measurement.estimated_end_ms.take_if(|_| !measurement.is_replayed);
                records.push(measurement.create_record(number, &id, monotonic_ms));
                self.index_kept_measurement(&id, end_unix_ms);
                if excess_ms > MAX_UNCORRECTED_EXCESS_MS {
                    self.add_early_key(id.key);
                }
            } else {
                self.remove_measurement(&id);
            }
        }
        records.extend(last_number.map(|last_number| MeasurementRecord::Compared { last_number }));
        records
    }

    /// Drops the kept measurements that have ended by `passed_unix_ms`, which a majority of the clocks has reached.
    pub fn remove_finished_measurements(&mut self, passed_unix_ms: u64) {
        while let Some((_, id)) =
            self.kept_by_end.first().filter(|(end_ms, _)| *end_ms <= passed_unix_ms)
        {
            self.remove_measurement(&id.clone());
        }
        self.summaries.remove_finished_summaries(passed_unix_ms);
    }

    pub fn add_early_key(&mut self, key: Bytes) {
        if self.early_keys.len() < MAX_EARLY_KEY_COUNT {
            self.early_keys.push_back(key);
        }
    }

    pub fn take_early_key(&mut self) -> Option<Bytes> {
        self.early_keys.pop_front()
    }

    /// Returns for how long the measurement of `deadline_ms` on `key` still runs, with those of the hold `hold_id`. An early
    /// extension stores a later deadline than its command has, so the hold's earlier deadlines count too. A command with a
    /// later one than `deadline_ms` has not taken effect, as a retry never does.
    ///
    /// The result is `None` if it depends on `passed_unix_ms`, and that is unknown.
    pub fn find_remaining_ms(
        &self,
        key: &Bytes,
        hold_id: Option<&[u8]>,
        deadline_ms: u64,
        (monotonic_ms, passed_unix_ms): (u64, Option<u64>),
    ) -> Option<u64> {
        let create_id =
            |hold_id, deadline_ms| MeasurementId::new(key.clone(), hold_id, deadline_ms);
        let mut measurements = [None].into_iter().chain(hold_id.map(Some)).flat_map(|hold_id| {
            let first_ms = if hold_id.is_some() { 0 } else { deadline_ms };
            let ids = create_id(hold_id, first_ms)..=create_id(hold_id, deadline_ms);
            self.measurements.range(ids).map(|(_, measurement)| measurement)
        });
        let summarized_ms = match self.summaries.find_end_ms(deadline_ms) {
            Some(end_ms) => end_ms.saturating_sub(passed_unix_ms?),
            None => 0,
        };
        measurements.try_fold(summarized_ms, |longest_ms: u64, measurement| {
            Some(longest_ms.max(measurement.find_remaining_ms(monotonic_ms, passed_unix_ms)?))
        })
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::{
        BackupItem, Command, Lifetime, LifetimeOperation, ReadResult, RestoredRecord,
    };

    use super::*;

    const TTL_MS: u64 = 900_000;
    const KEY: Bytes = Bytes::from_static(b"lock");

    fn compare_at(durations: &mut Durations, now_ms: u64) -> Vec<MeasurementRecord> {
        durations.compare_measurements(
            ComparisonTime { monotonic_ms: now_ms, unix_ms: now_ms, read_since_ms: now_ms },
            &[],
        )
    }

    /// Appends a write of `key` at `now_ms`, `excess_ms` after the start of its duration. Returns its deadline.
    fn append_write(durations: &mut Durations, key: &[u8], now_ms: u64, excess_ms: u64) -> u64 {
        let unix_ms = now_ms - excess_ms + TTL_MS;
        compare_at(durations, now_ms);
        durations.start_measurement(
            key,
            CommandDuration {
                deadline: Deadline { unix_ms, ttl_ms: TTL_MS },
                hold_id: None,
                is_postponement: false,
            },
            StartTime { monotonic_ms: now_ms, unix_ms: now_ms, is_agreed: true },
        );
        unix_ms
    }

    fn replay_records(
        records: impl IntoIterator<Item = MeasurementRecord>,
        now_ms: u64,
    ) -> Durations {
        let mut durations = Durations::default();
        records.into_iter().for_each(|record| durations.replay_record(record, (now_ms, now_ms)));
        durations
    }

    /// Writes that arrive 100 ms late reach the limit at 200 per second.
    #[test]
    fn limit_keeps_the_measurement_of_an_early_deadline() {
        let max_count = MAX_MEMORY_BYTES / (MEASUREMENT_BYTES + KEY.len());
        let (mut durations, mut now_ms) = (Durations::default(), 100_000);
        let mut early_deadline = None;
        for index in 0..max_count + 10_000 {
            now_ms += 1;
            append_write(&mut durations, &(index as u32).to_be_bytes(), now_ms, 100);
            if index == max_count {
                early_deadline = Some((now_ms, append_write(&mut durations, &KEY, now_ms, 8_000)));
            }
        }
        let (start_ms, deadline_ms) = early_deadline.unwrap();
        assert_eq!(
            durations.find_remaining_ms(&KEY, None, deadline_ms, (start_ms, Some(start_ms))),
            Some(TTL_MS + 1)
        );
        // The summaries need a Unix time, but the key's own measurement must not.
        let measurement = &durations.measurements[&MeasurementId::new(KEY, None, deadline_ms)];
        assert_eq!(measurement.find_remaining_ms(start_ms, None), Some(TTL_MS + 1));
        assert_eq!(durations.measurements.len(), max_count);

        let end_ms = now_ms + TTL_MS + 1;
        compare_at(&mut durations, end_ms);
        durations.remove_finished_measurements(end_ms);
        assert!(durations.measurements.is_empty() && durations.kept_by_excess.is_empty());
        assert_eq!(durations.memory_bytes, 0);
    }

    /// Returns the Unix time at which the measurements of `deadline_ms` on [`KEY`] end.
    fn get_end_ms(durations: &Durations, deadline_ms: u64) -> u64 {
        durations.find_remaining_ms(&KEY, None, deadline_ms, (0, Some(0))).unwrap()
    }

    /// The first burst replaces the compared measurement, and the second one leaves no memory for a new measurement.
    #[test]
    fn burst_beyond_the_limit_shortens_no_duration() {
        for (burst_ms, write_ms) in [(103_000, 100_000), (100_000, 100_001)] {
            let (mut durations, mut deadline_ms) = (Durations::default(), 0);
            for now_ms in [burst_ms.min(write_ms), burst_ms.max(write_ms)] {
                if now_ms == write_ms {
                    deadline_ms = append_write(&mut durations, &KEY, now_ms, 400);
                    continue;
                }
                for index in 0..=MAX_MEMORY_BYTES / (MEASUREMENT_BYTES + KEY.len()) {
                    append_write(&mut durations, &(index as u32).to_be_bytes(), now_ms, 0);
                }
            }
            assert!(durations.memory_bytes <= MAX_MEMORY_BYTES);
            let (mut copy, time) =
                (Durations::default(), StartTime { monotonic_ms: 0, unix_ms: 0, is_agreed: true });
            durations
                .iter_summary_ends()
                .for_each(|(id, end)| _ = copy.add_measurement(id, end, time));
            let replayed = replay_records(durations.iter_records(0).take(1), 0);
            for durations in [durations, copy, replayed] {
                assert_eq!(get_end_ms(&durations, deadline_ms), write_ms + TTL_MS + 1);
                assert_eq!(get_end_ms(&durations, deadline_ms + 60_000), 0);
            }
        }
    }

    #[test]
    fn salvage_gets_the_end_of_a_logged_measurement() {
        let mut durations = Durations::default();
        let deadline = Deadline {
            unix_ms: append_write(&mut durations, &KEY, 100_000, 8_000),
            ttl_ms: TTL_MS,
        };
        let ends = replay_records(durations.iter_records(100_000), 0)
            .export_ends(&KeyInterval::default(), None);
        let create_item = |unix_ms| {
            let lifetime = Lifetime::Expiring(Deadline { unix_ms, ..deadline });
            let state = ReadResult { value: Some(KEY), version: 1, lifetime };
            BackupItem { key: KEY, record: RestoredRecord::KeyWithLifetime(state) }
        };
        assert_eq!(ends.correct_item(create_item(deadline.unix_ms)), create_item(100_001 + TTL_MS));
        assert_eq!(
            ends.correct_item(create_item(deadline.unix_ms + 1)),
            create_item(deadline.unix_ms + 1)
        );
    }

    #[test]
    fn late_write_delays_no_later_write_of_its_key() {
        let mut durations = Durations::default();
        let deadline_ms = append_write(&mut durations, &KEY, 100_000, 8_000);
        assert_eq!(get_end_ms(&durations, deadline_ms), 100_001 + TTL_MS);
        assert_eq!(get_end_ms(&durations, deadline_ms + 3_000), 0);
    }

    #[test]
    fn measurement_outlasts_a_correction_that_is_still_early() {
        let mut durations = Durations::default();
        let early_ms = append_write(&mut durations, &KEY, 100_000, 8_000);
        let corrected_ms = early_ms + 3_000;
        let operation = LifetimeOperation::CorrectDeadline { early_ms, corrected_ms }.into();
        let command = Command { key: KEY, request_id: "correction".into(), operation };
        let time = StartTime { monotonic_ms: 103_000, unix_ms: 103_000, is_agreed: true };
        let mut payload = Vec::new();
        epochkv_kv::encode_command(&command, &mut payload);
        epochkv_kv::visit_encoded_durations(&payload, |duration| {
            durations.start_measurement(&KEY, duration, time);
        });
        let find_remaining_ms =
            |deadline_ms| durations.find_remaining_ms(&KEY, None, deadline_ms, (100_000, None));
        assert_eq!(find_remaining_ms(corrected_ms), Some(TTL_MS + 1));
        assert_eq!(find_remaining_ms(early_ms - 1), Some(0));
    }

    #[test]
    fn measurement_of_a_hold_outlasts_its_early_extension() {
        let (mut durations, deadline) =
            (Durations::default(), Deadline { unix_ms: 5, ttl_ms: TTL_MS });
        let time = StartTime { monotonic_ms: 0, unix_ms: 0, is_agreed: true };
        let duration =
            CommandDuration { deadline, hold_id: Some(b"first"), is_postponement: false };
        durations.start_measurement(&KEY, duration, time);
        let find_remaining_ms =
            |hold_id| durations.find_remaining_ms(&KEY, Some(hold_id), 6, (0, None));
        assert_eq!([&b"first"[..], b"second"].map(find_remaining_ms), [Some(TTL_MS + 1), Some(0)]);
    }

    #[test]
    fn comparison_waits_for_readings_from_after_the_start() {
        let mut durations = Durations::default();
        append_write(&mut durations, &KEY, 100_000, 0);
        let time =
            ComparisonTime { monotonic_ms: 110_000, unix_ms: 110_000, read_since_ms: 100_000 };
        assert!(durations.compare_measurements(time, &[]).is_empty());
        assert_eq!(durations.measurements.len(), 1);
        assert_eq!(
            durations
                .compare_measurements(ComparisonTime { read_since_ms: 100_001, ..time }, &[])
                .len(),
            1
        );
        assert!(durations.measurements.is_empty());
    }

    #[test]
    fn replay_restores_only_the_measurements_that_outlast_their_deadlines() {
        let mut durations = Durations::default();
        append_write(&mut durations, b"on-time", 100_000, 0);
        let deadline_ms = append_write(&mut durations, &KEY, 100_000, 300);
        let mut records = Vec::from_iter(durations.iter_records(100_000));
        records.extend(compare_at(&mut durations, 103_000));
        let replayed = replay_records(records, 5);
        for replayed in [replay_records(replayed.iter_records(5), 7), replayed] {
            assert_eq!((replayed.measurements.len(), replayed.uncompared.len()), (1, 0));
            assert_eq!(
                replayed.find_remaining_ms(&KEY, None, deadline_ms, (9, Some(deadline_ms))),
                Some(301)
            );
            assert_eq!(replayed.find_remaining_ms(&KEY, None, deadline_ms, (9, None)), None);
        }
    }

    /// Returns the end that the log has for a write at 100 s whose deadline is early by 8 s. A step of 60 s covers the starts up
    /// to `last_start_ms`, and precedes the comparison.
    fn get_end_after_step_ms(last_start_ms: u64, settling_ms: u64) -> u64 {
        let mut durations = Durations::default();
        let deadline_ms = append_write(&mut durations, &KEY, 100_000, 8_000);
        let step = SettlingStep {
            step: ClockStep { last_start_ms, length_ms: 60_000, ..ClockStep::default() },
            settling_ms,
        };
        let time =
            ComparisonTime { monotonic_ms: 103_000, unix_ms: 163_000, read_since_ms: 103_000 };
        let replayed = replay_records(durations.compare_measurements(time, &[step]), 0);
        let interval = KeyInterval::default();
        let mut expected = MeasuredEnds::default();
        let end_ms = get_end_ms(&replayed, deadline_ms);
        expected.insert_end(KEY, MeasuredDeadlines::Key(deadline_ms), end_ms);
        assert_eq!(durations.export_ends(&interval, Some((104_000, 164_000))), expected);
        end_ms
    }

    #[test]
    fn end_of_a_duration_from_before_a_step_has_the_earlier_time() {
        assert_eq!(get_end_after_step_ms(92_000, TTL_MS), 100_001 + TTL_MS);
    }

    #[test]
    fn end_of_a_duration_from_after_a_step_has_the_present_time() {
        assert_eq!(get_end_after_step_ms(91_999, TTL_MS), 160_001 + TTL_MS);
    }

    #[test]
    fn duration_that_outlasts_the_settling_of_a_step_does_not_end_early() {
        assert!(get_end_after_step_ms(92_000, 600_000) > 160_000 + TTL_MS);
    }

    /// A known issue: the logged end has the step, which no record of the measurement identifies after its revert.
    #[test]
    #[should_panic(expected = "the end includes the step")]
    fn long_duration_from_just_before_a_reverted_step_ends_on_time_after_a_restart() {
        let end_ms = get_end_after_step_ms(92_000, 600_000);
        assert_eq!(end_ms, 100_001 + TTL_MS, "the end includes the step");
    }

    #[test]
    fn copy_does_not_inherit_the_estimate_of_an_earlier_boot() {
        let mut durations = Durations::default();
        let deadline_ms = append_write(&mut durations, &KEY, 100_000, 0);
        let mut replayed = replay_records(durations.iter_records(100_000), 160_000);
        compare_at(&mut replayed, 163_000);
        let replayed = replay_records(replayed.iter_records(163_000), 170_000);
        assert_eq!(
            replayed.find_remaining_ms(&KEY, None, deadline_ms, (170_000, Some(deadline_ms))),
            Some(1)
        );
        let ends = Vec::from_iter(replayed.iter_ends(Bound::Unbounded, 170_000));
        assert!(
            matches!(ends[..], [(_, MeasurementEnd::AtUnixMs(end_ms))] if end_ms == 160_001 + TTL_MS)
        );
    }
}

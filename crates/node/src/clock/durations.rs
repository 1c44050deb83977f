//! Measures the durations of new deadlines on this node's monotonic clock.
//!
//! An origin whose machine was suspended has an old time until its next readings, and cannot see that. Its deadlines are early
//! by the suspension. So a key expires only once its duration has elapsed for a majority of the members, each counting from the
//! time at which it appended the write. A measurement is logged with that write, and is part of the range's copies. It is
//! dropped when clock readings from after its start show that it ends with the deadline.
//!
//! A restart before that comparison loses the monotonic time. The node then answers with its estimate of the Unix time at the
//! start, which is wrong only if its own machine was suspended. A majority includes another member. That argument needs
//! independent clocks, so copies do not get the estimate: for them the duration restarts with the boot.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use bytes::Bytes;
use epochkv_kv::Deadline;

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

#[derive(Debug)]
struct Measurement {
    /// The monotonic time at which the duration has elapsed, if this boot has measured it.
    end_ms: Option<u64>,
    /// The same as a Unix time, from the comparison on.
    end_unix_ms: Option<u64>,
    /// See [`MeasurementRecord::Saved`].
    estimated_end_ms: Option<u64>,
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

impl Durations {
    /// Starts to measure the duration of `deadline`, which a command on `key` has. See [`Self::add_measurement`].
    pub fn start_measurement(
        &mut self,
        key: &[u8],
        extended_hold_id: Option<&[u8]>,
        deadline: Deadline,
        (monotonic_ms, unix_ms): (u64, Option<u64>),
    ) -> Option<MeasurementRecord> {
        let id =
            MeasurementId::new(Bytes::copy_from_slice(key), extended_hold_id, deadline.unix_ms);
        self.add_measurement(
            id,
            MeasurementEnd::AfterMs(deadline.ttl_ms + 1),
            (monotonic_ms, unix_ms),
        )
    }

    /// Returns the record to log, unless `id` has a measurement already. That one stays.
    pub fn add_measurement(
        &mut self,
        id: MeasurementId,
        end: MeasurementEnd,
        (monotonic_ms, unix_ms): (u64, Option<u64>),
    ) -> Option<MeasurementRecord> {
        let estimated_end_ms = match end {
            MeasurementEnd::AfterMs(remaining_ms) => unix_ms.map(|unix_ms| unix_ms + remaining_ms),
            MeasurementEnd::AtUnixMs(_) => None,
        };
        let number = self.last_number + 1;
        self.insert_measurement(number, &id, end, monotonic_ms)?.estimated_end_ms =
            estimated_end_ms;
        Some(MeasurementRecord::Saved { number, id, end, estimated_end_ms })
    }

    /// At the memory limit it replaces the measurements with the smallest excess, which is usually only a write's transit time.
    fn insert_measurement(
        &mut self,
        number: u64,
        id: &MeasurementId,
        end: MeasurementEnd,
        monotonic_ms: u64,
    ) -> Option<&mut Measurement> {
        if self.measurements.contains_key(id) {
            return None;
        }
        while self.memory_bytes + id.get_memory_bytes() > MAX_MEMORY_BYTES {
            let (_, smallest_id) = self.kept_by_excess.first()?.clone();
            self.remove_measurement(&smallest_id);
        }
        self.memory_bytes += id.get_memory_bytes();
        self.last_number = self.last_number.max(number);
        let (end_ms, end_unix_ms) = match end {
            MeasurementEnd::AfterMs(remaining_ms) => {
                self.uncompared.insert(number, (monotonic_ms, id.clone()));
                (Some(monotonic_ms + remaining_ms), None)
            }
            MeasurementEnd::AtUnixMs(unix_ms) => {
                self.index_kept_measurement(id, unix_ms);
                (None, Some(unix_ms))
            }
        };
        let measurement =
            Measurement { end_ms, end_unix_ms, estimated_end_ms: None, is_replayed: false };
        Some(self.measurements.entry(id.clone()).or_insert(measurement))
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

    /// Applies a record of an earlier boot. This one has started by `monotonic_ms`.
    pub fn replay_record(&mut self, record: MeasurementRecord, monotonic_ms: u64) {
        match record {
            MeasurementRecord::Saved { number, id, end, estimated_end_ms } => {
                // A checkpoint repeats a measurement. Any other record supersedes the earlier one of its ID.
                self.remove_measurement(&id);
                if let Some(measurement) = self.insert_measurement(number, &id, end, monotonic_ms) {
                    (measurement.estimated_end_ms, measurement.is_replayed) =
                        (estimated_end_ms, true);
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
        kept.chain(uncompared).filter_map(move |(number, id)| {
            Some(self.measurements.get(id)?.create_record(number, id, monotonic_ms))
        })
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

    pub fn is_comparison_due(&self, monotonic_ms: u64) -> bool {
        !self.measurements.is_empty() && monotonic_ms >= self.next_comparison_ms
    }

    /// Keeps only the measurements that outlast the delay after their deadlines. Returns the records to log.
    pub fn compare_measurements(&mut self, time: ComparisonTime) -> Vec<MeasurementRecord> {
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
            let end_unix_ms = (unix_ms + end_ms).saturating_sub(monotonic_ms);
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
    }

    pub fn add_early_key(&mut self, key: Bytes) {
        if self.early_keys.len() < MAX_EARLY_KEY_COUNT {
            self.early_keys.push_back(key);
        }
    }

    pub fn take_early_key(&mut self) -> Option<Bytes> {
        self.early_keys.pop_front()
    }

    /// Returns for how long the measurements on `key` still run, with those of the extensions of the hold `hold_id`. A correction
    /// or an early extension stores a later deadline than the measured command has, so earlier deadlines count too. A command
    /// with a later one than `deadline_ms` has not taken effect, as a retry never does.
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
            let ids = create_id(hold_id, 0)..=create_id(hold_id, deadline_ms);
            self.measurements.range(ids).map(|(_, measurement)| measurement)
        });
        measurements.try_fold(0, |longest_ms: u64, measurement| {
            Some(longest_ms.max(measurement.find_remaining_ms(monotonic_ms, passed_unix_ms)?))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TTL_MS: u64 = 900_000;
    const KEY: Bytes = Bytes::from_static(b"lock");

    fn compare_at(durations: &mut Durations, now_ms: u64) -> Vec<MeasurementRecord> {
        durations.compare_measurements(ComparisonTime {
            monotonic_ms: now_ms,
            unix_ms: now_ms,
            read_since_ms: now_ms,
        })
    }

    /// Appends a write of `key` at `now_ms`, `excess_ms` after the start of its duration. Returns its deadline.
    fn append_write(durations: &mut Durations, key: &[u8], now_ms: u64, excess_ms: u64) -> u64 {
        let unix_ms = now_ms - excess_ms + TTL_MS;
        compare_at(durations, now_ms);
        durations.start_measurement(
            key,
            None,
            Deadline { unix_ms, ttl_ms: TTL_MS },
            (now_ms, Some(now_ms)),
        );
        unix_ms
    }

    fn replay_records(
        records: impl IntoIterator<Item = MeasurementRecord>,
        now_ms: u64,
    ) -> Durations {
        let mut durations = Durations::default();
        records.into_iter().for_each(|record| durations.replay_record(record, now_ms));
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
            durations.find_remaining_ms(&KEY, None, deadline_ms, (start_ms, None)),
            Some(TTL_MS + 1)
        );
        assert_eq!(durations.measurements.len(), max_count);

        let end_ms = now_ms + TTL_MS + 1;
        compare_at(&mut durations, end_ms);
        durations.remove_finished_measurements(end_ms);
        assert!(durations.measurements.is_empty() && durations.kept_by_excess.is_empty());
        assert_eq!(durations.memory_bytes, 0);
    }

    /// The node that corrects a deadline may have an old time too.
    #[test]
    fn measurement_outlasts_a_correction_that_is_still_early() {
        let mut durations = Durations::default();
        let deadline_ms = append_write(&mut durations, &KEY, 100_000, 8_000);
        let find_remaining_ms =
            |deadline_ms| durations.find_remaining_ms(&KEY, None, deadline_ms, (100_000, None));
        assert_eq!(find_remaining_ms(deadline_ms + 3_000), Some(TTL_MS + 1));
        assert_eq!(find_remaining_ms(deadline_ms - 1), Some(0));
    }

    #[test]
    fn comparison_waits_for_readings_from_after_the_start() {
        let mut durations = Durations::default();
        append_write(&mut durations, &KEY, 100_000, 0);
        let time =
            ComparisonTime { monotonic_ms: 110_000, unix_ms: 110_000, read_since_ms: 100_000 };
        assert!(durations.compare_measurements(time).is_empty());
        assert_eq!(durations.measurements.len(), 1);
        assert_eq!(
            durations.compare_measurements(ComparisonTime { read_since_ms: 100_001, ..time }).len(),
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

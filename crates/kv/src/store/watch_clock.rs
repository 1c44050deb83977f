//! Maps a range's horizons to the times in the cursors of watches, which are close to Unix time in every range.
//!
//! A horizon skips the time before a restart in which its range was idle, so each range can lag by another duration. A cursor
//! would then need a position per range. The map adds an offset that rises from given horizons on. No clock has to be
//! right: a wrong offset only makes cursors longer.

use serde::{Deserialize, Serialize};

use super::Store;

/// Beyond this count, the oldest step gets the offset of the next. A time then maps to an earlier horizon than before.
const MAX_STEP_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Step {
    start_s: u32,
    offset_s: u32,
}

/// The steps of the offset, ascending in both fields. Before the first, the offset is 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchClock(Vec<Step>);

impl WatchClock {
    /// Returns the time of `horizon_s`. It is final for every horizon that the range has reached.
    pub fn convert_to_time_s(&self, horizon_s: u32) -> u32 {
        let step = self.0.iter().rfind(|step| step.start_s <= horizon_s);
        horizon_s.saturating_add(step.map_or(0, |step| step.offset_s))
    }

    /// Returns a horizon that is at most each one for which this clock, or an earlier one of the range, gave `time_s` or more.
    pub fn convert_to_horizon_s(&self, time_s: u32) -> u32 {
        let mut limit_s = u32::MAX;
        for Step { start_s, offset_s } in self.0.iter().rev() {
            match time_s.checked_sub(*offset_s) {
                Some(horizon_s) if horizon_s >= *start_s => return horizon_s.min(limit_s),
                _ => limit_s = start_s.saturating_sub(1),
            }
        }
        time_s.min(limit_s)
    }

    /// Returns the offset of future horizons.
    pub fn get_offset_s(&self) -> u32 {
        self.0.last().map_or(0, |step| step.offset_s)
    }

    /// Raises the offset of the horizons after `horizon_s`, the range's present one, to `offset_s`.
    fn raise_offset(&mut self, horizon_s: u32, offset_s: u32) {
        if offset_s <= self.get_offset_s() {
            return;
        }
        let start_s = horizon_s.saturating_add(1);
        self.0.pop_if(|step| step.start_s >= start_s);
        self.0.push(Step { start_s, offset_s });
        if self.0.len() > MAX_STEP_COUNT {
            self.0.remove(0);
            self.0[0].start_s = 0;
        }
    }

    /// Returns the encoding, or `None` for the clock of a range that no watch has changed.
    pub(super) fn encode_steps(&self) -> Option<Vec<u8>> {
        (!self.0.is_empty())
            .then(|| postcard::to_extend(self, Vec::new()).expect("encoding to a Vec cannot fail"))
    }
}

impl Store {
    /// Returns the map between this range's horizons and the times of cursors.
    pub fn get_watch_clock(&self) -> &WatchClock {
        &self.watch_clock
    }

    /// Executes a command that raises the watch clock's offset after `horizon_s`. Every replica must execute those and the
    /// horizon commands in the same order. Since cluster version 5.
    pub fn raise_watch_offset(&mut self, horizon_s: u32, offset_s: u32) {
        self.watch_clock.raise_offset(horizon_s, offset_s);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn time_maps_back_to_its_horizon_or_an_earlier_one(
            steps in prop::collection::vec((0..4_u32, 0..300_u32), 0..200)
        ) {
            let (mut clock, mut horizon_s, mut readings) = (WatchClock::default(), 10, Vec::new());
            for (index, (advance_s, offset_s)) in (0..).zip(steps) {
                horizon_s += advance_s;
                readings.push((horizon_s, clock.convert_to_time_s(horizon_s)));
                clock.raise_offset(horizon_s, offset_s + 5 * index);
            }
            for (horizon_s, time_s) in readings {
                let converted_s = clock.convert_to_horizon_s(time_s);
                prop_assert!(converted_s == horizon_s || clock.0[0].start_s == 0);
                prop_assert!(converted_s <= horizon_s);
                // A cursor merges a position with earlier ones.
                prop_assert!(clock.convert_to_horizon_s(time_s - 7) <= converted_s);
            }
        }
    }

    #[test]
    fn clock_outlasts_an_export_and_a_split() {
        let mut store = Store::new(0);
        store.raise_watch_offset(100, 50);
        assert_ne!(store.compute_digest(), Store::new(0).compute_digest());
        let mut copy = Store::new(0);
        store.into_chunks(Some(200)).for_each(|chunk| copy.load_chunk(&chunk).unwrap());
        for part in copy.split_at_keys(&["key".into()]) {
            assert_eq!(
                [100, 101].map(|time_s| part.get_watch_clock().convert_to_time_s(time_s)),
                [100, 151]
            );
        }
    }
}

//! Limits how fast the work in flight grows.
//!
//! The processing delay shows an overload about a round trip after the admissions that cause it. Without this limit, a
//! sudden rush would have admitted seconds of work by then.

use super::window::compute_headroom;

/// The limit of an idle node.
const INITIAL_LIMIT: f64 = 1_024.0;
/// What one finished unit adds to the limit at no delay. The limit so grows by this multiple per round trip.
const MAX_INCREASE: f64 = 2.0;
/// The limit decays towards this multiple of the work in flight.
const HEADROOM_FACTOR: f64 = 3.0;
/// The share of the limit that remains after a tick of that decay.
const DECAY_FACTOR: f64 = 0.9;

#[derive(Debug)]
pub(super) struct SlowStart {
    limit: f64,
    /// The most work in flight since the last tick.
    peak_count: usize,
}

impl Default for SlowStart {
    fn default() -> Self {
        Self { limit: INITIAL_LIMIT, peak_count: 0 }
    }
}

impl SlowStart {
    pub fn get_limit(&self) -> usize {
        self.limit as usize
    }

    pub fn record_in_flight(&mut self, count: usize) {
        self.peak_count = self.peak_count.max(count);
    }

    /// Records one unit that has finished at nodes with `delay_ms`.
    pub fn record_completion(&mut self, delay_ms: u16) {
        if self.limit < HEADROOM_FACTOR * self.peak_count as f64 {
            self.limit += MAX_INCREASE * compute_headroom(delay_ms).max(0.0).powi(4);
        }
    }

    /// Runs at each tick, with the work in flight.
    pub fn handle_tick(&mut self, count: usize) {
        let used_limit = HEADROOM_FACTOR * std::mem::replace(&mut self.peak_count, count) as f64;
        self.limit = used_limit.clamp(self.limit * DECAY_FACTOR, self.limit).max(INITIAL_LIMIT);
    }
}

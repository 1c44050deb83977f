//! The latency and outcome of the requests of all frontends, from submission to response, and the duration of the
//! log syncs that they wait for.

use std::time::{Duration, Instant};

use epochkv_client::RecentLatency;
use epochkv_node::{Refusal, Response};
use hdrhistogram::Histogram;
use parking_lot::Mutex;

/// The recent latency covers the current window and the one before it.
const WINDOW: Duration = Duration::from_secs(2);
/// A longer latency is recorded as this one.
const MAX_LATENCY_US: u64 = 60_000_000;

/// The names of [`RequestTotals::latencies`].
pub const OPERATION_NAMES: [&str; 3] = ["read", "write", "scan"];
/// The names of [`RequestTotals::failure_counts`].
pub const FAILURE_NAMES: [&str; 6] =
    ["invalid", "overloaded", "full", "unavailable", "uninitialized", "unknown"];

/// Records every response of a node. A batch costs one lock, and a response one array update.
pub struct RequestMetrics(Mutex<Windows>);

/// The requests since the node started.
#[derive(Clone, Debug)]
pub struct RequestTotals {
    /// The latency in microseconds of the requests that have a result, by operation.
    pub latencies: [Histogram<u64>; 3],
    /// The exact sum of each of `latencies`.
    pub latency_sums_us: [u64; 3],
    /// The count of requests without a result, by reason.
    pub failure_counts: [u64; 6],
    /// The duration in microseconds of each append and sync of the log.
    pub sync_durations: Histogram<u64>,
    /// The exact sum of `sync_durations`.
    pub sync_sum_us: u64,
    /// The count of connections that arrived above `max_connections`.
    pub excess_connection_count: u64,
}

struct Windows {
    /// Its `latencies` lack `current`.
    totals: RequestTotals,
    current: [Histogram<u64>; 3],
    previous: [Histogram<u64>; 3],
    current_start: Instant,
    previous_start: Instant,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        let histogram = Histogram::new_with_max(MAX_LATENCY_US, 2).expect("the bounds are valid");
        let histograms = || std::array::from_fn(|_| histogram.clone());
        let now = Instant::now();
        Self(Mutex::new(Windows {
            totals: RequestTotals {
                latencies: histograms(),
                latency_sums_us: [0; 3],
                failure_counts: [0; 6],
                sync_durations: histogram.clone(),
                sync_sum_us: 0,
                excess_connection_count: 0,
            },
            current: histograms(),
            previous: histograms(),
            current_start: now,
            previous_start: now,
        }))
    }
}

impl RequestMetrics {
    /// Records responses that are released at `now`, each with the time of its submission, and whether its request can have an effect.
    pub fn record<'a>(
        &self,
        now: Instant,
        responses: impl IntoIterator<Item = (&'a Response, Instant, bool)>,
    ) {
        let mut windows = self.0.lock();
        windows.advance_window(now);
        for (response, submitted_at, has_effect) in responses {
            windows.record_response(
                response,
                now.saturating_duration_since(submitted_at),
                has_effect,
            );
        }
    }

    /// Records one append and sync of the log.
    pub fn record_sync(&self, duration_us: u64) {
        let totals = &mut self.0.lock().totals;
        totals.sync_durations.saturating_record(duration_us);
        totals.sync_sum_us += duration_us;
    }

    /// Records a connection that has arrived above `max_connections`.
    pub fn record_excess_connection(&self) {
        self.0.lock().totals.excess_connection_count += 1;
    }

    /// Returns the requests since the node started.
    pub fn get_totals(&self) -> RequestTotals {
        let windows = self.0.lock();
        let mut totals = windows.totals.clone();
        add_histograms(&mut totals.latencies, &windows.current);
        totals
    }

    /// Returns the latency of the reads and writes of the last few seconds before `now`.
    pub fn get_recent_latency(&self, now: Instant) -> RecentLatency {
        let mut windows = self.0.lock();
        windows.advance_window(now);
        let mut recent = windows.previous.clone();
        add_histograms(&mut recent, &windows.current);
        let [reads, writes, _] = recent.map(|histogram| {
            let buckets = histogram.iter_recorded();
            buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
        });
        let duration = now.saturating_duration_since(windows.previous_start);
        RecentLatency { duration_us: duration.as_micros() as u64, reads, writes }
    }
}

impl Windows {
    fn advance_window(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.current_start);
        if elapsed < WINDOW {
            return;
        }
        add_histograms(&mut self.totals.latencies, &self.current);
        std::mem::swap(&mut self.previous, &mut self.current);
        self.current.iter_mut().for_each(Histogram::reset);
        if elapsed >= 2 * WINDOW {
            self.previous.iter_mut().for_each(Histogram::reset);
            self.current_start = now - WINDOW;
        }
        self.previous_start = self.current_start;
        self.current_start += WINDOW;
    }

    fn record_response(&mut self, response: &Response, latency: Duration, has_effect: bool) {
        let failure_index = match response {
            Response::Get(_) => return self.record_latency(0, latency),
            Response::Write(_) | Response::Batch(_) => return self.record_latency(1, latency),
            Response::Transaction(_) | Response::Hold(_) => {
                return self.record_latency(usize::from(has_effect), latency);
            }
            Response::Scan(_) => return self.record_latency(2, latency),
            Response::Configure(_) | Response::Query(_) | Response::Copy(_) => return,
            Response::Refused(Refusal::Invalid(_) | Refusal::LegNotAllowed) => 0,
            Response::Refused(Refusal::Overloaded | Refusal::Saturated) => 1,
            Response::Refused(Refusal::Full(_)) => 2,
            Response::Refused(Refusal::Unavailable) => 3,
            Response::Refused(Refusal::Uninitialized) => 4,
            Response::Unknown => 5,
        };
        self.totals.failure_counts[failure_index] += 1;
    }

    fn record_latency(&mut self, operation_index: usize, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        self.current[operation_index].saturating_record(latency_us);
        self.totals.latency_sums_us[operation_index] += latency_us;
    }
}

fn add_histograms(sums: &mut [Histogram<u64>; 3], addends: &[Histogram<u64>; 3]) {
    for (sum, addend) in sums.iter_mut().zip(addends) {
        sum.add(addend).expect("all histograms have the same bounds");
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::{ReadResult, TransactionResult, TransactionStatus};

    use super::*;

    #[test]
    fn latency_leaves_recent_window_and_stays_in_totals() {
        let metrics = RequestMetrics::default();
        let start = Instant::now();
        let read = Response::Get(ReadResult::new(None, 0));
        let several_reads = Response::Transaction(TransactionResult {
            status: TransactionStatus::Applied,
            operations: Vec::new(),
        });
        let now = start + Duration::from_micros(100);
        metrics.record(
            now,
            [
                (&read, start, false),
                (&several_reads, start, false),
                (&Response::Unknown, start, true),
            ],
        );

        assert_eq!(metrics.get_recent_latency(now + WINDOW).reads, [(100, 2)]);
        assert_eq!(metrics.get_recent_latency(now + 5 * WINDOW).reads, []);
        let totals = metrics.get_totals();
        assert_eq!((totals.latencies[0].len(), totals.latency_sums_us[0]), (2, 200));
        assert_eq!(totals.failure_counts, [0, 0, 0, 0, 0, 1]);
    }
}

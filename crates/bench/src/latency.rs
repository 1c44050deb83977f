//! Latency samples and their exact percentiles.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::Serialize;

use crate::Workload;
use crate::workload::Phase;

/// A request without a result after this time has failed.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The sample of a failed request.
const FAILED_US: u32 = u32::MAX;

/// The latency of a set of requests. A failed request counts as infinite, which is `null` in JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    /// The count of requests, failed ones included. Without any, all percentiles are 0.
    pub count: u64,
    /// The count of requests without a result after 5 s.
    pub failed: u64,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The highest latency.
    pub max_ms: f64,
    /// The highest 99th percentile of the requests that were scheduled in one second.
    pub worst_second_p99_ms: f64,
}

/// The samples of one kind of request, in microseconds, by the second of their scheduled arrival.
#[derive(Clone, Debug, Default)]
pub(crate) struct Series {
    seconds: Vec<Vec<u32>>,
}

/// What one worker measured for one stream.
#[derive(Clone, Debug, Default)]
pub(crate) struct StreamSamples {
    pub(crate) write: Series,
    pub(crate) read: Series,
    /// The time from a deadline until a read has found the hold absent, for some abandoned holds.
    pub(crate) expiry: Series,
    /// The count of writes whose result is not "applied".
    pub(crate) rejected_count: u64,
    /// The count of writes that were sent again with the same request ID.
    pub(crate) duplicate_count: u64,
}

impl StreamSamples {
    pub(crate) fn record_latency(
        &mut self,
        is_write: bool,
        second: usize,
        latency: Option<Duration>,
    ) {
        if is_write { &mut self.write } else { &mut self.read }.record(second, latency);
    }
}

/// What one worker measured in one phase.
#[derive(Clone, Debug)]
pub(crate) struct PhaseSamples {
    pub(crate) streams: Vec<StreamSamples>,
    /// The time from the scheduled arrival to the submission, for some of the requests.
    pub(crate) lag: Series,
    /// The count of submitted requests without a sample, by the second of their scheduled arrival.
    pub(crate) unfinished_counts: Vec<usize>,
}

/// One worker's samples of each phase. The progress display reads them while the worker adds to them.
pub(crate) type SharedSamples = Arc<Mutex<Vec<PhaseSamples>>>;

impl PhaseSamples {
    /// Returns empty samples for each phase.
    pub(crate) fn create_all(workload: &Workload) -> Vec<Self> {
        let create_samples = |phase: &Phase| Self {
            streams: vec![StreamSamples::default(); phase.streams.len()],
            lag: Series::default(),
            unfinished_counts: vec![0; phase.duration_s as usize + 1],
        };
        workload.phases.iter().map(create_samples).collect()
    }
}

impl Series {
    /// Adds a sample. `None`, or a latency above [`REQUEST_TIMEOUT`], is a failure.
    pub(crate) fn record(&mut self, second: usize, latency: Option<Duration>) {
        if second >= self.seconds.len() {
            self.seconds.resize_with(second + 1, Vec::new);
        }
        let latency = latency.filter(|&latency| latency <= REQUEST_TIMEOUT);
        self.seconds[second].push(latency.map_or(FAILED_US, |latency| latency.as_micros() as u32));
    }

    pub(crate) fn get_second(&self, second: usize) -> &[u32] {
        self.seconds.get(second).map_or(&[], Vec::as_slice)
    }
}

impl Latency {
    /// Returns the latency of the union of `series`.
    pub(crate) fn from_series(series: &[&Series]) -> Self {
        let second_count = series.iter().map(|series| series.seconds.len()).max().unwrap_or(0);
        let mut samples_us = Vec::new();
        let mut worst_second_p99_ms = 0f64;
        for second in 0..second_count {
            let start = samples_us.len();
            series
                .iter()
                .for_each(|series| samples_us.extend_from_slice(series.get_second(second)));
            worst_second_p99_ms =
                worst_second_p99_ms.max(select_percentile_ms(&mut samples_us[start..], 990));
        }
        Self { worst_second_p99_ms, ..Self::from_samples(&mut samples_us) }
    }

    /// Returns the latency of one second's samples, which it reorders.
    pub(crate) fn from_samples(samples_us: &mut [u32]) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [500, 990, 999, 1000].map(|per_mille| select_percentile_ms(samples_us, per_mille));
        let failed = samples_us.iter().filter(|&&sample_us| sample_us == FAILED_US).count() as u64;
        Self {
            count: samples_us.len() as u64,
            failed,
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
            worst_second_p99_ms: p99_ms,
        }
    }
}

/// Returns the nearest-rank percentile.
fn select_percentile_ms(samples_us: &mut [u32], per_mille: usize) -> f64 {
    let Some(index) = (samples_us.len() * per_mille).div_ceil(1000).checked_sub(1) else {
        return 0.0;
    };
    match *samples_us.select_nth_unstable(index).1 {
        FAILED_US => f64::INFINITY,
        sample_us => f64::from(sample_us) / 1000.0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_are_infinite_and_null_in_json() {
        let (mut fast, mut slow) = (Series::default(), Series::default());
        (1..=998).for_each(|latency_ms| fast.record(0, Some(Duration::from_millis(latency_ms))));
        slow.record(3, None);
        slow.record(3, Some(Duration::from_secs(6)));
        let expected = serde_json::json!({"count": 1000, "failed": 2, "p50_ms": 500.0, "p99_ms": 990.0,
            "p999_ms": null, "max_ms": null, "worst_second_p99_ms": null});
        assert_eq!(serde_json::to_value(Latency::from_series(&[&fast, &slow])).unwrap(), expected);
        assert_eq!(Latency::from_series(&[&fast]).worst_second_p99_ms, 989.0);
        assert_eq!(Latency::from_series(&[]), Latency::default());
    }
}

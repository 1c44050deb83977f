//! The results of a load, and their comparison with the store's state.
use crate::*;
use serde_json::{Value, json};

/// The load ends once a measured request takes longer, unless a member was killed.
const OVERLOAD_LATENCY_MS: f32 = 3000.0;
const FAILED_LATENCY_MS: f32 = 99_999.0;

pub struct Arrival {
    pub booking: Booking,
    pub region: usize,
    pub is_measured: bool,
    pub scheduled_at: Instant,
}

pub struct Totals {
    pub in_flight_count: usize,
    pub is_overloaded: bool,
    options: &'static Options,
    start: Instant,
    latencies_ms: [Vec<f32>; REGION_COUNT],
    /// Completion times per region. Only with `kill_pid`.
    completions_s: [Vec<f64>; REGION_COUNT],
    acknowledged_amounts: Vec<i64>,
    unknown_amounts: Vec<i64>,
    acknowledged_count: i64,
    sold_out_count: i64,
    failed_count: i64,
    last_error: String,
}

fn compute_percentiles(latencies_ms: &mut [f32]) -> [Option<f64>; 2] {
    latencies_ms.sort_unstable_by(f32::total_cmp);
    [0.5, 0.99].map(|share| {
        let latency_ms = latencies_ms.get((latencies_ms.len() as f64 * share) as usize)?;
        Some((*latency_ms as f64 * 10.0).round() / 10.0)
    })
}

impl Totals {
    pub fn new(options: &'static Options, start: Instant) -> Self {
        Self {
            in_flight_count: 0,
            is_overloaded: false,
            options,
            start,
            latencies_ms: Default::default(),
            completions_s: Default::default(),
            acknowledged_amounts: vec![0; KEY_COUNT],
            unknown_amounts: vec![0; KEY_COUNT],
            acknowledged_count: 0,
            sold_out_count: 0,
            failed_count: 0,
            last_error: String::new(),
        }
    }

    /// `result` is `None` for a read, and false for a booking with a sold-out leg.
    pub fn record_result(
        &mut self,
        arrival: Arrival,
        latency: Duration,
        result: Result<Option<bool>>,
    ) {
        let Arrival { booking, region, is_measured, .. } = arrival;
        let (latency_ms, has_kill) = (latency.as_secs_f32() * 1e3, self.options.kill_pid.is_some());
        self.in_flight_count -= 1;
        if is_measured {
            self.is_overloaded |= latency_ms > OVERLOAD_LATENCY_MS && !has_kill;
            self.latencies_ms[region].push(if result.is_ok() {
                latency_ms
            } else {
                FAILED_LATENCY_MS
            });
        }
        if has_kill && result.is_ok() {
            let completion_s = self.start.elapsed().as_secs_f64() - self.options.warmup_s;
            self.completions_s[region].extend(
                (0.0..self.options.duration_s).contains(&completion_s).then_some(completion_s),
            );
        }
        let add_amounts = |amounts: &mut [i64]| {
            booking.legs.iter().for_each(|leg| amounts[*leg as usize] += booking.amount)
        };
        match result {
            Ok(None) => {}
            Ok(Some(false)) => self.sold_out_count += 1,
            Ok(Some(true)) => {
                self.acknowledged_count += 1;
                add_amounts(&mut self.acknowledged_amounts);
            }
            Err(error) => {
                self.failed_count += 1;
                self.last_error = format!("{error:#}").chars().take(200).collect();
                add_amounts(&mut self.unknown_amounts);
            }
        }
    }

    /// `before` and `after` are results of `Store::read_state`. `cores` are those of the servers, the proxy and this process.
    pub fn build_report(
        &mut self,
        before: (Vec<i64>, i64),
        after: (Vec<i64>, i64),
        cores: [f64; 3],
    ) -> Value {
        let is_wrong = |index: &usize| {
            let excess = before.0[*index] - after.0[*index] - self.acknowledged_amounts[*index];
            after.0[*index] < 0 || !(0..=self.unknown_amounts[*index]).contains(&excess)
        };
        let wrong_counter_count = (0..KEY_COUNT).filter(is_wrong).count();
        let expected_record_count =
            if self.options.has_record() { self.acknowledged_count } else { 0 };
        let gaps_ms = self.completions_s.each_mut().map(|times| {
            times.push(self.options.duration_s);
            (times.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max) * 1e3).round()
        });
        json!({
            "wrong_counter_count": wrong_counter_count,
            "records_match": (0..=self.failed_count).contains(&(after.1 - before.1 - expected_record_count)),
            "latency_ms": compute_percentiles(&mut self.latencies_ms.concat()),
            "region_latency_ms": self.latencies_ms.each_mut().map(|latencies| compute_percentiles(latencies)),
            "gaps_ms": self.options.kill_pid.map(|_| gaps_ms),
            "is_overloaded": self.is_overloaded,
            "server_cores": cores[0],
            "proxy_cores": cores[1],
            "client_cores": cores[2],
            "server_us_per_request": (cores[0] / self.options.rate * 1e7).round() / 10.0,
            "acknowledged_count": self.acknowledged_count,
            "sold_out_count": self.sold_out_count,
            "failed_count": self.failed_count,
            "retry_count": RETRY_COUNT.load(Relaxed),
            "last_error": self.last_error,
            "primary_index": PRIMARY_INDEX.load(Relaxed),
        })
    }
}

//! The time for new request IDs, which the cluster tells, so that this machine's clock may be wrong.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use crate::{get_unix_ms, proto};

/// The two clocks of this machine.
#[derive(Clone, Copy)]
pub(crate) struct LocalTime {
    unix_ms: u64,
    instant: Instant,
}

impl LocalTime {
    pub fn read_clocks() -> Self {
        Self { unix_ms: get_unix_ms(), instant: Instant::now() }
    }
}

struct Reading {
    cluster_ms: u64,
    /// The start of the call. Its end would make an answer look new that has waited during a pause of the process.
    sent_at: LocalTime,
    /// The ascending Unix seconds at which no new ID may expire.
    expired_times: Vec<Range<u64>>,
    is_outdated: bool,
}

/// Clones share the latest reading.
#[derive(Clone, Default)]
pub(crate) struct RequestClock(Arc<Mutex<Option<Reading>>>);

impl RequestClock {
    /// Stores the time of `answer`, if the node knew one. An outdated time replaces no confirmed one.
    pub fn record_reading(&self, answer: &proto::GetDirectoryResponse, sent_at: LocalTime) {
        if let Some(cluster_ms) = answer.request_id_time_ms {
            let intervals = answer.expired_times.iter();
            let expired_times =
                intervals.map(|times| times.start_s.into()..times.end_s.into()).collect();
            let is_outdated = answer.is_time_outdated;
            let mut reading = self.0.lock().expect("no holder of the lock panics");
            if !is_outdated || reading.as_ref().is_none_or(|old| old.is_outdated) {
                *reading = Some(Reading { cluster_ms, sent_at, expired_times, is_outdated });
            }
        }
    }

    /// Returns the Unix time for a new ID of the generated lifetime, which the nodes have moved past the expired times.
    pub fn get_time_ms(&self) -> u64 {
        self.plan_request_id(0).0
    }

    /// Returns the Unix time and the lifetime for a new ID that lives for at least `lifetime_s`. Without a reading the time
    /// is the local one.
    pub fn plan_request_id(&self, lifetime_s: u32) -> (u64, u32) {
        let (reading, local_ms) =
            (self.0.lock().expect("no holder of the lock panics"), get_unix_ms());
        let Some(reading) = &*reading else { return (local_ms, lifetime_s) };
        // The monotonic clock stops during a suspension, and the wall clock can go back. A time that is ahead is harmless up
        // to the limit of the nodes.
        const MAX_STEP_MS: u64 = 50 * 60_000;
        let monotonic_ms = reading.sent_at.instant.elapsed().as_millis() as u64;
        let wall_ms = local_ms.saturating_sub(reading.sent_at.unix_ms);
        let time_ms = reading.cluster_ms + wall_ms.clamp(monotonic_ms, monotonic_ms + MAX_STEP_MS);
        let time_s = time_ms / 1000;
        let expiry_s =
            reading.expired_times.iter().fold(time_s + u64::from(lifetime_s), |expiry_s, times| {
                // The end of an interval moves with the time, so the whole lifetime follows it.
                if times.contains(&expiry_s) { times.end + u64::from(lifetime_s) } else { expiry_s }
            });
        (time_ms, u32::try_from(expiry_s - time_s).unwrap_or(u32::MAX))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn answer_from_before_a_pause_gives_no_old_time() {
        let (clock, now) = (RequestClock::default(), LocalTime::read_clocks());
        let pause = Duration::from_secs(65);
        let sent_at = LocalTime { unix_ms: now.unix_ms - pause.as_millis() as u64, ..now };
        let answer =
            proto::GetDirectoryResponse { request_id_time_ms: Some(1_000), ..Default::default() };
        clock.record_reading(&answer, sent_at);
        assert!(clock.plan_request_id(60).0 >= 66_000);
    }
}

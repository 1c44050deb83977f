//! Dated promises, and the grants that their frames ask for.
//!
//! In timestamp order nothing executes before every proposer's promise has passed it. A peer may use a dated promise only
//! after its date, or once its sender has released it. So the sender knows which timestamps can have executed elsewhere.

use std::collections::VecDeque;

use epochkv_consensus::{ReadProof, Timestamp};

use super::bounded_clock::ClockInterval;

/// The share of a grant on which a reader relies. The rest tolerates a grantor's monotonic clock that is 25% fast.
const RELIED_GRANT_PERCENT: u64 = 80;

/// What a node asks of its peers. Both affect only latency, and may change at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReadDurations {
    pub promise_delay_us: u64,
    pub grant_us: u64,
}

/// Returns the grant of which a reader can rely on `relied_us`.
pub(crate) fn compute_grant_us(relied_us: u64) -> u64 {
    relied_us * 100 / RELIED_GRANT_PERCENT
}

#[derive(Clone, Copy, Debug)]
struct UnreleasedPromise {
    promise: Timestamp,
    date_us: u64,
    release_at_us: u64,
}

#[derive(Clone, Copy, Debug)]
struct RequestedGrant {
    sent_at_us: u64,
    /// No peer that has received the frame accepts a closing before this true time.
    end_us: u64,
}

/// What this node has sent. In each queue no field decreases: a shorter duration also shortens the earlier entries, which
/// only makes reads wait longer.
#[derive(Debug, Default)]
pub(crate) struct OwnPromises {
    released: Timestamp,
    unreleased: VecDeque<UnreleasedPromise>,
    grants: VecDeque<RequestedGrant>,
}

impl OwnPromises {
    /// Notes the frames of the local time `now_us`, and returns the date of their `promise`.
    pub fn record_frames(
        &mut self,
        promise: Timestamp,
        interval: ClockInterval,
        durations: ReadDurations,
        now_us: u64,
    ) -> u64 {
        let date_us = interval.latest_us + durations.promise_delay_us;
        let release_at_us = now_us + durations.promise_delay_us;
        let earlier = self.unreleased.iter_mut().rev();
        for entry in earlier
            .take_while(|entry| entry.date_us > date_us || entry.release_at_us > release_at_us)
        {
            entry.date_us = entry.date_us.min(date_us);
            entry.release_at_us = entry.release_at_us.min(release_at_us);
        }
        self.unreleased.push_back(UnreleasedPromise { promise, date_us, release_at_us });
        while let Some(entry) = self.unreleased.pop_front_if(|entry| entry.release_at_us <= now_us)
        {
            self.released = entry.promise;
        }

        let end_us = interval.earliest_us + durations.grant_us * RELIED_GRANT_PERCENT / 100;
        let earlier = self.grants.iter_mut().rev();
        earlier.take_while(|grant| grant.end_us > end_us).for_each(|grant| grant.end_us = end_us);
        self.grants.push_back(RequestedGrant { sent_at_us: now_us, end_us });
        while self.grants.pop_front_if(|grant| grant.end_us <= interval.latest_us).is_some() {}
        date_us
    }

    /// Returns the promise that peers may use at once.
    pub fn get_released_promise(&self) -> Timestamp {
        self.released
    }

    /// Returns the proof for the reads that arrived before the true time `latest_us`, and before this call.
    pub fn create_proof(&self, latest_us: u64) -> ReadProof {
        let dated_count = self.unreleased.partition_point(|entry| entry.date_us <= latest_us);
        let dated = dated_count.checked_sub(1).map(|index| self.unreleased[index].promise);
        let expired_count = self.grants.partition_point(|grant| grant.end_us <= latest_us);
        let first_grant = self.grants.get(expired_count);
        ReadProof {
            timestamp: dated.unwrap_or(self.released),
            granted_after_us: first_grant.map_or(u64::MAX, |grant| grant.sent_at_us - 1),
        }
    }
}

/// The promises of one peer that are neither released nor past their dates.
#[derive(Debug, Default)]
pub(crate) struct PeerPromises(VecDeque<(Timestamp, u64)>);

impl PeerPromises {
    /// Adds `promise` with its date, and forgets those up to the `usable` one.
    pub fn push_promise(&mut self, promise: Timestamp, date_us: u64, usable: Timestamp) {
        self.0.push_back((promise, date_us));
        while self.0.pop_front_if(|(promise, _)| *promise <= usable).is_some() {}
    }

    /// Removes the promises whose dates have passed, and returns the highest.
    pub fn take_mature(&mut self, interval: ClockInterval) -> Option<Timestamp> {
        let count = self.0.iter().take_while(|entry| entry.1 < interval.earliest_us).count();
        self.0.drain(..count).map(|(promise, _)| promise).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a frame at `now_us`, which is also the promise and the true time.
    fn send_frame(promises: &mut OwnPromises, now_us: u64, promise_delay_us: u64, grant_us: u64) {
        let (interval, durations) =
            (ClockInterval::from_error(now_us, 10), ReadDurations { promise_delay_us, grant_us });
        promises.record_frames(Timestamp(now_us), interval, durations, now_us);
    }

    #[test]
    fn proof_has_the_highest_promise_that_is_released_or_dated() {
        let mut promises = OwnPromises::default();
        (1..=5).for_each(|step| send_frame(&mut promises, 1_000 * step, 3_000, 0));
        let timestamps = [0, 6_009, 6_010, 9_000].map(|us| promises.create_proof(us).timestamp.0);
        assert_eq!(timestamps, [2_000, 2_000, 3_000, 5_000]);
        send_frame(&mut promises, 5_500, 100, 0);
        assert_eq!(promises.create_proof(5_610).timestamp.0, 5_500);
    }

    #[test]
    fn each_frame_has_its_own_grant() {
        let mut promises = OwnPromises::default();
        send_frame(&mut promises, 1_000, 0, 1_000);
        send_frame(&mut promises, 1_500, 0, 10_000);
        let limits_us = [1_789, 1_790, 9_490].map(|us| promises.create_proof(us).granted_after_us);
        assert_eq!(limits_us, [999, 1_499, u64::MAX]);
        send_frame(&mut promises, 1_600, 0, 0);
        assert_eq!(promises.create_proof(1_610).granted_after_us, u64::MAX);
    }
}

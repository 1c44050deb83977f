//! The node's totals at its latest checks, from which the rules get rates.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use epochkv_api::NodeId;
use epochkv_transport::PacketCounts;

/// The count of checks that a rate of requests covers.
const REQUEST_CHECK_COUNT: usize = 3;
/// The count of checks that the mean duration of syncs covers.
const SYNC_CHECK_COUNT: usize = 10;
/// The count of checks for which a connection above the limit is reported.
const CONNECTION_CHECK_COUNT: usize = 30;
/// The count of checks that a loss rate covers. An idle link carries only about ten packets per second.
const LOSS_CHECK_COUNT: usize = 30;
/// The count of checks after a peer's return that still count the retransmissions of its outage.
const RETURN_CHECK_COUNT: usize = 2;

/// The totals since the start of the process.
#[derive(Clone, Debug)]
pub struct Sample {
    pub time: Instant,
    pub result_count: u64,
    /// The valid requests without a result, `overloaded_count` included.
    pub failure_count: u64,
    pub overloaded_count: u64,
    pub sync_count: u64,
    pub sync_sum_us: u64,
    pub damage_count: u64,
    pub excess_connection_count: u64,
    /// Only of the reachable peers.
    pub packet_counts: BTreeMap<NodeId, PacketCounts>,
}

/// A count of events, and the count of all cases in which they could have happened.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub count: u64,
    pub total_count: u64,
}

impl Share {
    pub fn get_percent(self) -> f64 {
        100.0 * self.count as f64 / self.total_count.max(1) as f64
    }
}

/// Every method but [`Self::add_sample`] needs a sample.
#[derive(Default)]
pub struct History {
    /// Newest first.
    samples: VecDeque<Sample>,
    damaged_at: Option<Instant>,
    latest_sync_us: u64,
}

impl History {
    pub fn add_sample(&mut self, sample: Sample) {
        // Damage that the recovery found is in the first sample.
        if sample.damage_count > self.samples.front().map_or(0, |newest| newest.damage_count) {
            self.damaged_at = Some(sample.time);
        }
        self.samples.truncate(LOSS_CHECK_COUNT + RETURN_CHECK_COUNT);
        self.samples.push_front(sample);
        let (old, new) = self.get_window(1);
        let mean_us =
            (new.sync_sum_us - old.sync_sum_us).checked_div(new.sync_count - old.sync_count);
        self.latest_sync_us = mean_us.unwrap_or(self.latest_sync_us);
    }

    pub fn get_failures_per_s(&self) -> f64 {
        let (old, new) = self.get_window(REQUEST_CHECK_COUNT);
        let duration = (new.time - old.time).max(Duration::from_secs(1));
        (new.failure_count - old.failure_count) as f64 / duration.as_secs_f64()
    }

    /// Returns the share of the recent requests that were refused as overloaded.
    pub fn get_overloaded_share(&self) -> Share {
        let (old, new) = self.get_window(REQUEST_CHECK_COUNT);
        Share {
            count: new.overloaded_count - old.overloaded_count,
            total_count: new.result_count + new.failure_count
                - old.result_count
                - old.failure_count,
        }
    }

    /// Returns the count of the recent connections that arrived above `max_connections`.
    pub fn get_excess_connection_count(&self) -> u64 {
        let (old, new) = self.get_window(CONNECTION_CHECK_COUNT);
        new.excess_connection_count - old.excess_connection_count
    }

    /// Returns the mean duration of the recent syncs, if there were at least `min_count`.
    pub fn find_mean_sync_us(&self, min_count: u64) -> Option<u64> {
        let (old, new) = self.get_window(SYNC_CHECK_COUNT);
        let count = new.sync_count - old.sync_count;
        (count >= min_count).then(|| (new.sync_sum_us - old.sync_sum_us) / count)
    }

    /// Returns the mean duration of the syncs between the latest two checks that had any, however long ago.
    pub fn get_latest_sync_us(&self) -> u64 {
        self.latest_sync_us
    }

    /// Iterates over the peers, each with the share of the recent packets that were lost.
    pub fn iter_losses(&self) -> impl Iterator<Item = (NodeId, Share)> {
        self.samples[0].packet_counts.iter().filter_map(|(peer, new)| {
            let run = self.samples.iter().map_while(|sample| sample.packet_counts.get(peer));
            let old = run.clone().nth(run.count().checked_sub(1 + RETURN_CHECK_COUNT)?)?;
            let count = new.lost_count - old.lost_count;
            Some((*peer, Share { count, total_count: count.max(new.sent_count - old.sent_count) }))
        })
    }

    /// Returns the time since the node last found a damaged file.
    pub fn find_damage_age(&self) -> Option<Duration> {
        Some(self.samples[0].time - self.damaged_at?)
    }

    /// Returns the sample of `check_count` checks ago, or else the oldest one, and the newest one.
    fn get_window(&self, check_count: usize) -> (&Sample, &Sample) {
        (&self.samples[check_count.min(self.samples.len() - 1)], &self.samples[0])
    }
}

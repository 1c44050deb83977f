//! Operations of an [`AdminClient`] that take many calls: they wait for ranges, or ask every node.

mod survey;
mod verification;

use std::time::Duration;

use bytes::Bytes;
use epochkv_api::{Epoch, KeyInterval, NodeId, OperatorCommand, Pin};
use tokio::time::{Instant, sleep};

pub use self::survey::{NodeReport, RangeReport, Survey};
pub use self::verification::{Verification, VerificationFailure};
use crate::{AdminClient, Error};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How to wait for a change that the cluster carries out in the background.
#[derive(Clone, Copy)]
pub struct WaitOptions<'a> {
    /// The time without progress after which the wait fails. The change itself continues.
    pub stall_timeout: Duration,
    /// Receives the count of unfinished ranges after every poll.
    pub on_progress: &'a (dyn Fn(u64) + Sync),
}

impl From<Duration> for WaitOptions<'_> {
    fn from(stall_timeout: Duration) -> Self {
        Self { stall_timeout, on_progress: &|_| {} }
    }
}

/// Tracks when a count of unfinished ranges last changed.
struct ProgressTracker<'a> {
    options: WaitOptions<'a>,
    remaining_count: Option<u64>,
    changed_at: Instant,
}

impl<'a> ProgressTracker<'a> {
    fn new(options: WaitOptions<'a>) -> Self {
        Self { options, remaining_count: None, changed_at: Instant::now() }
    }

    fn record_count(&mut self, remaining_count: u64) {
        (self.options.on_progress)(remaining_count);
        if self.remaining_count.replace(remaining_count) != Some(remaining_count) {
            self.changed_at = Instant::now();
        }
    }

    fn is_stalled(&self) -> bool {
        self.changed_at.elapsed() >= self.options.stall_timeout
    }
}

impl AdminClient {
    /// Waits until no split, pin, verification or move is queued or running.
    pub async fn wait_until_settled(&self, wait: impl Into<WaitOptions<'_>>) -> Result<(), Error> {
        let count_changes = || async { Ok(self.get_summary().await?.unfinished_change_count) };
        wait_for_zero(wait.into(), count_changes).await
    }

    /// Waits until `node` holds no replica.
    pub async fn wait_until_drained(
        &self,
        node: NodeId,
        wait: impl Into<WaitOptions<'_>>,
    ) -> Result<(), Error> {
        let count_replicas = || async {
            let nodes = self.get_summary().await?.nodes;
            let entry = nodes.iter().find(|(entry, _)| entry.info.id == node);
            Ok(entry.map_or(0, |&(_, replica_count)| replica_count.into()))
        };
        wait_for_zero(wait.into(), count_replicas).await
    }

    /// Makes every key the start of a range, and waits for the splits. The parts may still be moving.
    pub async fn split_and_wait(
        &self,
        keys: &[Bytes],
        reason: &str,
        wait: impl Into<WaitOptions<'_>>,
    ) -> Result<(), Error> {
        self.configure(&OperatorCommand::Split { keys: keys.into(), reason: reason.into() })
            .await?;
        let count_missing = || async {
            let ranges = self.list_ranges().await?;
            let is_missing = |key: &&Bytes| {
                ranges.binary_search_by(|epoch| epoch.interval.start.cmp(key)).is_err()
            };
            Ok(keys.iter().filter(is_missing).count() as u64)
        };
        wait_for_zero(wait.into(), count_missing).await.map_err(convert_error_after_command)
    }

    /// Sets or removes the pin of the ranges that overlap `interval`, and waits until they have
    /// switched. Returns their epochs.
    pub async fn pin_and_wait(
        &self,
        interval: KeyInterval,
        pin: Option<Pin>,
        wait: impl Into<WaitOptions<'_>>,
    ) -> Result<Vec<Epoch>, Error> {
        let list_ranges = || async {
            let mut ranges = self.list_ranges().await?;
            ranges.retain(|epoch| epoch.interval.overlaps(&interval));
            Ok::<_, Error>(ranges)
        };
        let count_unswitched = || async {
            let ranges = list_ranges().await?;
            // A pin that expires during the wait has no effect left to wait for.
            let is_active = match pin.as_ref().and_then(|pin| pin.expires_at_ms) {
                Some(expiry_ms) => self.get_cluster_time_ms().await? < expiry_ms,
                None => true,
            };
            Ok(ranges.iter().filter(|epoch| is_active && epoch.pin != pin).count() as u64)
        };
        self.configure(&OperatorCommand::Pin { interval: interval.clone(), pin: pin.clone() })
            .await?;
        wait_for_zero(wait.into(), count_unswitched).await.map_err(convert_error_after_command)?;
        list_ranges().await.map_err(convert_error_after_command)
    }
}

/// Converts the failure of a query that follows an executed command. A refusal would claim that the call had no effect.
fn convert_error_after_command(error: Error) -> Error {
    error.into_unknown(Bytes::new())
}

/// Polls `count_remaining` until it returns 0. A retryable error counts as no progress.
async fn wait_for_zero<F: Future<Output = Result<u64, Error>>>(
    options: WaitOptions<'_>,
    count_remaining: impl Fn() -> F,
) -> Result<(), Error> {
    let mut tracker = ProgressTracker::new(options);
    loop {
        let started_at = Instant::now();
        let cause = match count_remaining().await {
            Ok(count) => {
                tracker.record_count(count);
                if count == 0 {
                    return Ok(());
                }
                format!("unfinished range count {count}")
            }
            Err(error) if error.is_retryable() => error.to_string(),
            Err(error) => return Err(error),
        };
        if tracker.is_stalled() {
            return Err(Error::unknown(format!(
                "no progress within {:?} ({cause}); the change continues in the background",
                options.stall_timeout
            )));
        }
        // A round trip to the configuration log already spaces the polls.
        sleep(POLL_INTERVAL.saturating_sub(started_at.elapsed())).await;
    }
}

//! Repeats S3 operations after transient errors.
//!
//! The library repeats a request for a few seconds, counts its timeout from the start of the first attempt, and takes
//! S3's `RequestTimeout` for a permanent error. That covers neither a slow transfer nor a short outage.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};
use tokio::time::Instant;

/// How long an operation is repeated after its first failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// One attempt can outlast [`RETRY_TIMEOUT`].
const MIN_ATTEMPT_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The retries of the operations on one server.
#[derive(Default)]
pub(super) struct RetryPolicy {
    /// Until then, a failed connection is more probably a wrong endpoint or certificate than an outage.
    has_connected: AtomicBool,
}

/// Iterates over `error` and its sources.
pub(super) fn iter_causes(
    error: &object_store::Error,
) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source())
}

impl RetryPolicy {
    /// Runs the idempotent `operation` until it has a result or a permanent error, or its retries have timed out.
    pub async fn run_operation<T, F>(&self, operation: impl Fn() -> F) -> object_store::Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let (mut first_failed_at, mut attempt_count) = (None, 0);
        loop {
            let result = operation().await;
            attempt_count += 1;
            let is_transient = match result.as_ref().err().and_then(find_transport_error) {
                Some(HttpErrorKind::InvalidRequest) => false,
                Some(HttpErrorKind::Connect) => self.has_connected.load(Ordering::Relaxed),
                Some(_) => true,
                None => {
                    self.has_connected.store(true, Ordering::Relaxed);
                    result.as_ref().is_err_and(has_transient_status)
                }
            };
            let elapsed = first_failed_at.get_or_insert_with(Instant::now).elapsed();
            if !is_transient || (attempt_count >= MIN_ATTEMPT_COUNT && elapsed >= RETRY_TIMEOUT) {
                return result;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// A timeout of the connection's setup counts as [`HttpErrorKind::Connect`].
fn find_transport_error(error: &object_store::Error) -> Option<HttpErrorKind> {
    let kind = iter_causes(error).find_map(|cause| cause.downcast_ref().map(HttpError::kind))?;
    let is_in_setup = iter_causes(error)
        .any(|cause| cause.downcast_ref().is_some_and(reqwest::Error::is_connect));
    Some(if is_in_setup { HttpErrorKind::Connect } else { kind })
}

fn has_transient_status(error: &object_store::Error) -> bool {
    iter_causes(error).filter_map(|cause| cause.downcast_ref::<RetryError>()).any(|error| {
        match error.status().map(|status| status.as_u16()) {
            // 409 answers a conditional write that has overlapped another one.
            Some(408 | 409 | 429 | 500 | 502..=504) => true,
            _ => error.body().is_some_and(|body| body.contains("<Code>RequestTimeout</Code>")),
        }
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Returns the count of attempts of an operation that always fails with `kind` after `duration_s`.
    async fn count_attempts(policy: &RetryPolicy, kind: HttpErrorKind, duration_s: u64) -> u32 {
        let attempt_count = Cell::new(0);
        let operation = || async {
            tokio::time::sleep(Duration::from_secs(duration_s)).await;
            attempt_count.set(attempt_count.get() + 1);
            let source = HttpError::new(kind, std::io::Error::other("injected")).into();
            Err::<(), _>(object_store::Error::Generic { store: "S3", source })
        };
        policy.run_operation(operation).await.unwrap_err();
        attempt_count.get()
    }

    #[tokio::test(start_paused = true)]
    async fn retries_are_timed_from_the_first_failure_and_need_a_server_that_has_answered() {
        let policy = RetryPolicy::default();
        assert_eq!(count_attempts(&policy, HttpErrorKind::Connect, 0).await, 1);
        policy.run_operation(|| async { Ok(()) }).await.unwrap();
        assert_eq!(count_attempts(&policy, HttpErrorKind::Connect, 0).await, 61);
        assert_eq!(count_attempts(&policy, HttpErrorKind::Interrupted, 19).await, 4);
        assert_eq!(count_attempts(&policy, HttpErrorKind::Timeout, 300).await, MIN_ATTEMPT_COUNT);
        assert_eq!(count_attempts(&policy, HttpErrorKind::InvalidRequest, 0).await, 1);
    }
}

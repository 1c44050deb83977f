//! The deadline of a call, from its `grpc-timeout` header.
//!
//! A deadline ends the wait for a result. It cannot recall a submitted write, so the outcome of that write is unknown.

use std::time::Duration;

use epochkv_client::{Refusal, RefusalReason};
use tokio::time::Instant;
use tonic::codegen::http::HeaderMap;
use tonic::{Code, Status};

/// The time at which a call ends, if its client has set one.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallDeadline(Option<Instant>);

impl CallDeadline {
    /// Returns the deadline of a call that arrives now.
    pub fn from_headers(headers: &HeaderMap) -> Result<Self, Refusal> {
        let Some(value) = headers.get("grpc-timeout") else { return Ok(Self(None)) };
        let timeout = value.to_str().ok().and_then(parse_timeout).ok_or_else(|| {
            Refusal::invalid(format!("grpc-timeout {value:?} is not up to 8 digits and a unit"))
        })?;
        Ok(Self(Instant::now().checked_add(timeout)))
    }

    pub fn has_passed(self) -> bool {
        self.0.is_some_and(|deadline| deadline <= Instant::now())
    }

    /// Returns the output of `future`, or `None` if that is still pending at the deadline.
    pub async fn run_future<T>(self, future: impl Future<Output = T>) -> Option<T> {
        match self.0 {
            Some(deadline) => tokio::time::timeout_at(deadline, future).await.ok(),
            None => Some(future.await),
        }
    }
}

fn parse_timeout(text: &str) -> Option<Duration> {
    let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    let is_valid = digits.len() <= 8 && digits.bytes().all(|digit| digit.is_ascii_digit());
    digits.parse::<u32>().ok().filter(|_| is_valid).map(|count| unit * count)
}

/// Returns the status of a call that its deadline has ended, and that may have had an effect.
pub fn create_deadline_status() -> Status {
    Status::deadline_exceeded("the outcome is unknown: no result within grpc-timeout")
}

/// Returns the status of a call that its deadline has ended without an effect.
pub fn create_deadline_refusal() -> Status {
    let refusal = Refusal::new(RefusalReason::Unavailable, "no result within grpc-timeout");
    let status = Status::from(refusal);
    Status::with_metadata(Code::DeadlineExceeded, status.message(), status.metadata().clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_has_up_to_8_digits_and_a_unit() {
        let valid = [("2H", 7_200_000_000), ("1M", 60_000_000), ("3S", 3_000_000), ("5m", 5_000)];
        for (text, expected_us) in valid.into_iter().chain([("7u", 7), ("99999000n", 99_999)]) {
            assert_eq!(parse_timeout(text), Some(Duration::from_micros(expected_us)), "{text}");
        }
        for text in ["", "S", "5", "+5S", "-5S", "1.5S", "5s", "123456789n"] {
            assert_eq!(parse_timeout(text), None, "{text}");
        }
    }
}

//! Polls chronyd's tracking report over its command port, and extrapolates it on the monotonic clock.

mod protocol;
mod steps;

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use epochkv_node::{ClockBound, ClockInterval, ReadFallback};
use parking_lot::Mutex;

use self::protocol::{query_tracking, query_used_sources};
use self::steps::StepDetector;
use super::get_unix_us;
use crate::clock::get_monotonic_us;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The age of a sample from which chronyd counts as stopped.
const MAX_SAMPLE_AGE_US: u64 = 3_500_000;
/// How fast the error of a sample grows.
const MAX_DRIFT_PPM: u64 = 500;

/// Bounds on the wall clock minus the monotonic clock. Both are slewed alike, so only a step changes that difference.
#[derive(Clone, Copy, Debug)]
struct WallOffset {
    min_us: i64,
    max_us: i64,
}

impl WallOffset {
    fn measure() -> Self {
        let (before_us, unix_us, after_us) =
            (get_monotonic_us() as i64, get_unix_us() as i64, get_monotonic_us() as i64);
        Self { min_us: unix_us - after_us - 1, max_us: unix_us - before_us + 1 }
    }
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    /// The monotonic time before the request.
    taken_at_us: u64,
    offset: WallOffset,
    error_us: Result<u64, ReadFallback>,
}

impl Sample {
    /// Returns the interval at the monotonic time `now_us`. A later step of the wall clock does not affect it.
    fn extrapolate_bound(&self, now_us: u64) -> ClockBound {
        let age_us = now_us.saturating_sub(self.taken_at_us);
        if age_us > MAX_SAMPLE_AGE_US {
            return Err(ReadFallback::NoTimeService);
        }
        let error_us = self.error_us?.saturating_add((age_us * MAX_DRIFT_PPM).div_ceil(1_000_000));
        Ok(ClockInterval {
            earliest_us: now_us.saturating_add_signed(self.offset.min_us).saturating_sub(error_us),
            latest_us: now_us.saturating_add_signed(self.offset.max_us).saturating_add(error_us),
        })
    }
}

/// The latest sample of a thread, which ends once this is dropped.
pub(super) struct Chrony(Arc<Mutex<Option<Sample>>>);

impl Chrony {
    pub fn start(address: SocketAddr) -> io::Result<Self> {
        let socket = match address {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)),
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::LOCALHOST, 0)),
        }?;
        socket.connect(address)?;
        socket.set_read_timeout(Some(POLL_INTERVAL))?;
        let latest = Arc::new(Mutex::new(None));
        let output = Arc::downgrade(&latest);
        std::thread::Builder::new().name("chrony".into()).spawn(move || {
            let mut detector = StepDetector::new(WallOffset::measure(), get_monotonic_us());
            while let Some(output) = output.upgrade() {
                let taken_at_us = get_monotonic_us();
                let report = query_tracking(&socket)
                    .and_then(|tracking| Ok((tracking, query_used_sources(&socket)?)));
                let offset = WallOffset::measure();
                detector.record_offset(offset, get_monotonic_us());
                if let Ok((tracking, sources)) = report {
                    let error_us = detector.check_report(tracking, &sources, taken_at_us);
                    *output.lock() = Some(Sample { taken_at_us, offset, error_us });
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        })?;
        Ok(Self(latest))
    }

    pub fn read_bound(&self) -> ClockBound {
        let sample = (*self.0.lock()).ok_or(ReadFallback::NoTimeService)?;
        sample.extrapolate_bound(get_monotonic_us())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_grows_with_the_age_of_the_sample_until_it_expires() {
        let offset = WallOffset { min_us: 9_000_000, max_us: 9_000_002 };
        let sample = Sample { taken_at_us: 0, offset, error_us: Ok(100) };
        let expected = ClockInterval { earliest_us: 10_998_900, latest_us: 11_001_102 };
        assert_eq!(sample.extrapolate_bound(2_000_000), Ok(expected));
        assert_eq!(sample.extrapolate_bound(4_000_000), Err(ReadFallback::NoTimeService));
    }
}

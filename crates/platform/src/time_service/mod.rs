//! The bound on the wall clock's error that local reads rely on: the operator's, ClockBound's or chrony's, in that order.
//!
//! `adjtimex` is no source. Its `maxerror` grows by 32 ms per 64 s poll, and systemd-timesyncd resets it whatever the offset.

mod chrony;

use std::io;
use std::path::PathBuf;
use std::time::SystemTime;

use clock_bound::ClockStatus;
use clock_bound::nix::sys::time::{TimeSpec, TimeValLike};
use epochkv_node::{ClockBound, ClockInterval, ReadFallback, ReadMode};

use self::chrony::Chrony;
use crate::clock::get_monotonic_us;
use crate::config::ServerConfig;

/// The time between attempts to open ClockBound's shared memory.
const OPEN_INTERVAL_US: u64 = 1_000_000;

/// The source of a node's [`ClockBound`].
pub struct TimeService(Source);

enum Source {
    Asserted { error_us: u64 },
    Measured(Box<ClockBoundSegment>, Chrony),
}

impl TimeService {
    /// Returns the source for a node with `reads = "bounded-clock"`, and `None` for any other.
    pub fn start(config: &ServerConfig) -> io::Result<Option<Self>> {
        if config.settings.reads != ReadMode::BoundedClock {
            return Ok(None);
        }
        Ok(Some(Self(match config.settings.max_clock_error_us {
            Some(error_us) => Source::Asserted { error_us },
            None => Source::Measured(
                Box::new(ClockBoundSegment::new(config.runtime.clockbound_file.clone())),
                Chrony::start(config.runtime.chrony_address)?,
            ),
        })))
    }

    /// Returns an interval that contains the true time of some moment during the call. It does not block.
    pub fn read_bound(&mut self) -> ClockBound {
        match &mut self.0 {
            Source::Asserted { error_us } => {
                Ok(ClockInterval::from_error(get_unix_us(), *error_us))
            }
            Source::Measured(segment, chrony) => {
                segment.read_bound().unwrap_or_else(|| chrony.read_bound())
            }
        }
    }
}

fn get_unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// The shared memory of the ClockBound daemon, which also reports the disruptions that VMClock shows.
struct ClockBoundSegment {
    path: PathBuf,
    client: Option<clock_bound::Client>,
    next_open_us: u64,
}

impl ClockBoundSegment {
    fn new(path: PathBuf) -> Self {
        Self { path, client: None, next_open_us: 0 }
    }

    /// Returns `None` while the daemon does not run, or knows nothing about the clock.
    fn read_bound(&mut self) -> Option<ClockBound> {
        if self.client.is_none() && get_monotonic_us() >= self.next_open_us {
            self.next_open_us = get_monotonic_us() + OPEN_INTERVAL_US;
            self.client = clock_bound::Client::new_with_path(self.path.to_str()?).ok();
        }
        // A daemon that restarts may replace the file, so a client without a result opens it again.
        let mut client = self.client.take()?;
        let window = client.now().ok()?;
        let convert_time = |time: TimeSpec| u64::try_from(time.num_microseconds()).ok();
        let bound = match window.clock_status() {
            ClockStatus::Synchronized | ClockStatus::FreeRunning => Ok(ClockInterval {
                earliest_us: convert_time(window.earliest())?,
                latest_us: convert_time(window.latest())? + 1,
            }),
            ClockStatus::Disrupted => Err(ReadFallback::ClockStep),
            ClockStatus::Unknown => return None,
        };
        self.client = Some(client);
        Some(bound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a segment of layout version 3 whose clock stands at 1,000 s with an error of 250 µs.
    fn encode_segment(status: u32) -> Vec<u8> {
        let header = [0x414d_5a4e_u32, 0x4342_0200, 104, 0x0002_0303].map(u32::to_le_bytes);
        let times = [0_u64, 1_000, 0, 2_000, 0, 0, 0, 250_000, 0].map(u64::to_le_bytes);
        let flags = [0, status, 0, 0].map(u32::to_le_bytes);
        [header.as_flattened(), times.as_flattened(), flags.as_flattened()].concat()
    }

    #[test]
    fn clockbound_gives_a_bound_only_for_a_known_undisrupted_clock() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("shm1");
        assert_eq!(ClockBoundSegment::new(path.clone()).read_bound(), None);
        let bounds = [0, 1, 2, 3].map(|status| {
            std::fs::write(&path, encode_segment(status)).unwrap();
            ClockBoundSegment::new(path.clone()).read_bound()
        });
        let valid = Some(Ok(ClockInterval { earliest_us: 999_999_750, latest_us: 1_000_000_251 }));
        assert_eq!(bounds, [None, valid, valid, Some(Err(ReadFallback::ClockStep))]);
    }
}

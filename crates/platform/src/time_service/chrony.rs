//! Polls chronyd's tracking report over its command port, and extrapolates it on the monotonic clock.
//!
//! The only Rust library for that protocol has the GPL, and `chronyc` may be missing from a node's container.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use epochkv_node::{ClockBound, ClockInterval, ReadFallback};
use parking_lot::Mutex;

use super::get_unix_us;
use crate::clock::get_monotonic_us;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The age of a sample from which chronyd counts as stopped.
const MAX_SAMPLE_AGE_US: u64 = 3_500_000;
/// How fast the error of a sample grows.
const MAX_DRIFT_PPM: u64 = 500;

/// A request is padded to the size of its reply.
const PACKET_SIZE: usize = 104;
/// Protocol version 6, a request, and the command `REQ_TRACKING`.
const REQUEST_PREFIX: [u8; 6] = [6, 1, 0, 0, 0, 33];
/// The same for a reply, then `RPY_TRACKING` and the status `STT_SUCCESS`.
const REPLY_PREFIX: [u8; 10] = [6, 2, 0, 0, 0, 33, 0, 5, 0, 0];
/// The reference of the `local` directive, with which chronyd claims to be synchronized without any source.
const LOCAL_REFERENCE_ID: u32 = 0x7f7f_0101;

/// What one reply says.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Tracking {
    /// The time of chronyd's last measurement, which is only compared.
    reference_time: [u32; 3],
    /// `None` without a source, and on the day of a leap second.
    error_us: Option<u64>,
}

impl Tracking {
    fn decode(reply: &[u8; PACKET_SIZE], sequence: u32) -> Option<Self> {
        let (words, _) = reply.as_chunks::<4>();
        let get_word = |offset: usize| u32::from_be_bytes(words[offset / 4]);
        // A signed exponent of 7 bits precedes a signed coefficient of 25.
        let get_seconds = |offset| {
            let word = get_word(offset) as i32;
            (f64::from(word << 7 >> 7) * 2f64.powi((word >> 25) - 25)).abs()
        };
        let (reference_id, leap_status) = (get_word(28), get_word(52) as u16);
        let [offset_s, root_delay_s, root_dispersion_s] = [68, 92, 96].map(get_seconds);
        let error_us = ((offset_s + root_dispersion_s + root_delay_s / 2.0) * 1e6).ceil() as u64;
        let is_synchronized = leap_status == 0 && reference_id != LOCAL_REFERENCE_ID;
        (reply.starts_with(&REPLY_PREFIX) && get_word(16) == sequence).then_some(Self {
            reference_time: [56, 60, 64].map(get_word),
            error_us: is_synchronized.then_some(error_us),
        })
    }
}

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

/// Distrusts the reports from a step of the wall clock until chronyd's next measurement. It may not have noticed the step.
#[derive(Debug, Default)]
struct StepDetector {
    offset: Option<WallOffset>,
    stepped_reference_time: Option<[u32; 3]>,
}

impl StepDetector {
    /// Returns the error of `tracking`. `offset` was measured after its arrival.
    fn check_tracking(
        &mut self,
        tracking: Tracking,
        offset: WallOffset,
    ) -> Result<u64, ReadFallback> {
        let previous = self.offset.replace(offset).unwrap_or(offset);
        if previous.max_us < offset.min_us || offset.max_us < previous.min_us {
            self.stepped_reference_time = Some(tracking.reference_time);
        }
        match tracking.error_us.ok_or(ReadFallback::Unsynchronized)? {
            _ if self.stepped_reference_time == Some(tracking.reference_time) => {
                Err(ReadFallback::ClockStep)
            }
            error_us => Ok(error_us),
        }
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
            let mut detector =
                StepDetector { offset: Some(WallOffset::measure()), ..Default::default() };
            while let Some(output) = output.upgrade() {
                let taken_at_us = get_monotonic_us();
                if let Ok(tracking) = query_tracking(&socket) {
                    let offset = WallOffset::measure();
                    let error_us = detector.check_tracking(tracking, offset);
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

fn query_tracking(socket: &UdpSocket) -> io::Result<Tracking> {
    let (mut packet, sequence) = ([0; PACKET_SIZE], rand::random::<u32>());
    packet[..REQUEST_PREFIX.len()].copy_from_slice(&REQUEST_PREFIX);
    packet[8..12].copy_from_slice(&sequence.to_be_bytes());
    socket.send(&packet)?;
    loop {
        if socket.recv(&mut packet)? == PACKET_SIZE
            && let Some(tracking) = Tracking::decode(&packet, sequence)
        {
            return Ok(tracking);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_offset(min_us: i64) -> WallOffset {
        WallOffset { min_us, max_us: min_us + 2 }
    }

    #[test]
    fn error_is_the_offset_plus_the_dispersion_plus_half_of_the_delay() {
        let mut reply = [0; PACKET_SIZE];
        reply[..REPLY_PREFIX.len()].copy_from_slice(&REPLY_PREFIX);
        // With the exponent -6, a coefficient of 2^21 is 1/1024 s.
        for (offset, coefficient) in [(68, -1 << 21), (92, 4 << 21), (96, 1 << 21)] {
            let word: i32 = -6 << 25 | (coefficient & 0x01ff_ffff);
            reply[offset..offset + 4].copy_from_slice(&word.to_be_bytes());
        }
        assert_eq!(Tracking::decode(&reply, 0).unwrap().error_us, Some(3_907));
        assert_eq!(Tracking::decode(&reply, 1), None);
        reply[55] = 1;
        assert_eq!(Tracking::decode(&reply, 0).unwrap().error_us, None);
    }

    #[test]
    fn error_grows_with_the_age_of_the_sample_until_it_expires() {
        let sample = Sample { taken_at_us: 0, offset: create_offset(9_000_000), error_us: Ok(100) };
        let expected = ClockInterval { earliest_us: 10_998_900, latest_us: 11_001_102 };
        assert_eq!(sample.extrapolate_bound(2_000_000), Ok(expected));
        assert_eq!(sample.extrapolate_bound(4_000_000), Err(ReadFallback::NoTimeService));
    }

    #[test]
    fn step_invalidates_the_bound_until_the_next_measurement() {
        let mut detector = StepDetector::default();
        let results =
            [(1, 0), (1, 2), (1, 50), (1, 50), (2, 50), (2, 0)].map(|(time_s, min_us)| {
                let tracking = Tracking { reference_time: [0, time_s, 0], error_us: Some(7) };
                detector.check_tracking(tracking, create_offset(min_us)).is_ok()
            });
        assert_eq!(results, [true, true, false, false, true, false]);
    }
}

//! The node's clocks, and a timer with microsecond resolution.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use epochkv_node::Time;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};

/// Reads `CLOCK_BOOTTIME`. It keeps counting while the machine is suspended, so a lease expires
/// during a suspension, and all processes of a machine share it.
pub fn get_monotonic_us() -> u64 {
    read_clock_us(ClockId::Boottime)
}

/// Reads both clocks. The wall clock goes through the C library, where tools such as libfaketime can move it.
pub fn get_time() -> Time {
    Time { monotonic_us: get_monotonic_us(), wall_ms: epochkv_client::get_unix_ms() }
}

/// Returns the user and system CPU time of the calling thread.
pub fn get_thread_cpu_us() -> u64 {
    read_clock_us(ClockId::ThreadCPUTime)
}

/// Returns the CPU time of the calling thread since its last call of this function.
pub fn take_thread_cpu_us() -> u64 {
    thread_local!(static TAKEN_US: Cell<u64> = const { Cell::new(0) });
    let cpu_us = get_thread_cpu_us();
    cpu_us - TAKEN_US.replace(cpu_us)
}

fn read_clock_us(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec.max(0) as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// Wakes a poll at a deadline. The poll's own timeout is rounded up to whole milliseconds.
pub struct Timer {
    descriptor: OwnedFd,
    deadline_us: u64,
}

impl Timer {
    /// Creates a timer whose expiry is an event with `token`.
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let descriptor = timerfd_create(TimerfdClockId::Boottime, flags)?;
        registry.register(&mut SourceFd(&descriptor.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { descriptor, deadline_us: 0 })
    }

    /// Replaces the deadline with `deadline_us`, a future reading of [`get_monotonic_us`].
    pub fn set_deadline(&mut self, deadline_us: u64) -> io::Result<()> {
        if deadline_us == self.deadline_us {
            return Ok(());
        }
        let it_value = Timespec {
            tv_sec: (deadline_us / 1_000_000) as i64,
            tv_nsec: (deadline_us % 1_000_000 * 1_000) as _,
        };
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &setting)?;
        self.deadline_us = deadline_us;
        Ok(())
    }
}

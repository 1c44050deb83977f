//! Tracks since when a connection at its limits has left commands unread.
//!
//! A command's timeout normally starts when the node reads it, so a long pipeline can take as long as it needs. But behind commands
//! that fail at their timeout, each part of it would add another one, and go-redis has one timeout for all replies. So after a failure,
//! the unread commands count as having arrived when the connection stopped reading.

use std::time::Instant;

/// The most input that counts as having arrived together, so that one failure does not refuse the rest of a bulk load.
const MAX_DELAYED_SIZE: usize = 2 << 20;

/// The default value is that of a connection that has read all input.
#[derive(Debug, Default)]
pub struct InputDelay {
    blocked_at: Option<Instant>,
    /// The size of the input that was read since `blocked_at`.
    read_size: usize,
    /// Whether a command has failed since `blocked_at`.
    has_failure: bool,
}

impl InputDelay {
    /// Notes that the connection does not read at `now`.
    pub fn record_blocked_input(&mut self, now: Instant) {
        self.blocked_at.get_or_insert(now);
    }

    /// Notes a read of `size` bytes.
    pub fn record_input(&mut self, size: usize) {
        self.read_size += size;
        if !self.has_backlog() || self.read_size >= MAX_DELAYED_SIZE {
            *self = Self::default();
        }
    }

    pub fn record_failure(&mut self) {
        self.has_failure = self.has_backlog();
    }

    /// Returns whether the connection has stopped reading, and has not caught up since.
    pub fn has_backlog(&self) -> bool {
        self.blocked_at.is_some()
    }

    /// Returns the time at which the next command counts as having arrived, if that is not the present.
    pub fn find_arrival_time(&self) -> Option<Instant> {
        self.blocked_at.filter(|_| self.has_failure)
    }
}

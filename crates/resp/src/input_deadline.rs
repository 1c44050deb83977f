//! Applies the request timeout to the commands that a connection at its limits has left unread.
//!
//! A library whose send blocks for its timeout sends the whole pipeline again, and the writes without a request ID then apply
//! again. So behind such a write, a connection reads [`MIN_READ_SIZE`] in each request timeout, and refuses what it cannot admit.

use std::time::{Duration, Instant};

/// Linux wakes a blocked sender when a third of its send buffer is free, and that buffer has at most 4 MiB by default.
/// The rest is a margin, because the receive window reopens in steps.
const MIN_READ_SIZE: usize = 2 << 20;

#[derive(Debug, Default)]
pub struct InputDeadline {
    /// Whether a write without a request ID has been admitted since the connection was last idle, or shortly before.
    has_write_without_id: bool,
    /// The time until which a command can belong to the pipeline of the latest such write.
    write_expires_at: Option<Instant>,
    /// The time by which `missing_size` must be read.
    deadline: Option<Instant>,
    missing_size: usize,
    is_overdue: bool,
}

impl InputDeadline {
    /// Notes a command that is admitted at `now`. A pause of the network makes a connection idle inside a pipeline.
    pub fn record_command(&mut self, now: Instant) {
        self.has_write_without_id |= self.write_expires_at.is_some_and(|time| now < time);
    }

    pub fn record_write_without_id(&mut self, now: Instant, request_timeout: Duration) {
        self.has_write_without_id = true;
        self.write_expires_at = Some(now + request_timeout * 3 / 2);
    }

    pub fn record_idle_connection(&mut self) {
        *self = Self { write_expires_at: self.write_expires_at, ..Self::default() };
    }

    pub fn has_write_without_id(&self) -> bool {
        self.has_write_without_id
    }

    /// Notes that the connection does not read at `now`.
    pub fn record_blocked_input(&mut self, now: Instant, request_timeout: Duration) {
        if self.has_write_without_id && self.missing_size == 0 {
            (self.deadline, self.missing_size) = (Some(now + request_timeout), MIN_READ_SIZE);
        }
    }

    /// Notes a read of `size` bytes.
    pub fn record_input(&mut self, size: usize) {
        self.missing_size = self.missing_size.saturating_sub(size);
        if self.missing_size == 0 {
            (self.deadline, self.is_overdue) = (None, false);
        }
    }

    /// Returns whether the connection has stopped reading, and has not caught up since.
    pub fn has_backlog(&self) -> bool {
        self.missing_size > 0
    }

    pub fn find_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Handles the deadline, at which the socket has `unread_size` bytes.
    pub fn handle_deadline(&mut self, unread_size: u64) {
        (self.deadline, self.is_overdue) = (None, unread_size > 0);
        if !self.is_overdue {
            self.missing_size = 0;
        }
    }

    /// Returns whether the connection must read even at its limits.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }
}

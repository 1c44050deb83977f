//! Ends a pipeline of go-redis before that library sends it again.
//!
//! go-redis has one timeout for sending a pipeline and one for all its replies, of 3 s each. After either it sends the whole
//! pipeline again, and the writes without a request ID apply again. So in a pipeline with such a write, every command counts as
//! having arrived with the first one, and those that the node reads after half of the request timeout are refused. The rest of
//! the time is for the admitted commands, and for the errors.
//!
//! It sends a pipeline only after all replies to the previous one. Other libraries stream commands, and have no such timeout.
//! A pause of the network between two commands looks like the end of a pipeline, so a write also counts for the following
//! pipelines, until both timeouts of its own have passed.
//!
//! From 9.23 it can also stream commands (`FullDuplex`). The node cannot distinguish that stream from a pipeline on a slow link,
//! so it gets the same refusals.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::reply::Reply;

/// The cause of a refusal.
pub const CUT_OFF: &str =
    "go-redis would resend a pipeline that takes this long; split it, or use ONCE";
const MAX_FAILURE_TEXTS_PER_SECOND: usize = 128;

/// What a connection's commands show about its library.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ClientLibrary {
    #[default]
    Unknown,
    /// It has sent `hello` in lower case, and only commands of a handshake since.
    GoRedisOrIoredis,
    GoRedis,
    RedisPy,
    Other,
}

impl ClientLibrary {
    /// Returns the library that has `name` in `CLIENT SETINFO`.
    pub fn from_name(name: &[u8]) -> Self {
        match name {
            _ if name.starts_with(b"go-redis") => Self::GoRedis,
            _ if name.starts_with(b"redis-py") => Self::RedisPy,
            _ => Self::Other,
        }
    }

    /// Notes a `command` as it was sent. go-redis 9 need not send `CLIENT SETINFO`, but always starts with `hello` in lower case.
    /// ioredis does too, but has its option `AUTH` in upper case, and ends its handshake with `info`.
    pub fn record_command(&mut self, command: &[Bytes]) {
        *self = match (*self, &command[0][..]) {
            (Self::Unknown, b"hello") if command.get(2).is_some_and(|option| option == "AUTH") => {
                Self::Other
            }
            (Self::Unknown, b"hello") => Self::GoRedisOrIoredis,
            (Self::Unknown, _) => Self::Other,
            (Self::GoRedisOrIoredis, b"auth" | b"client" | b"readonly" | b"select") => return,
            (Self::GoRedisOrIoredis, b"info") => Self::Other,
            (Self::GoRedisOrIoredis, _) => Self::GoRedis,
            _ => return,
        };
    }
}

/// Limits the failures that have more than their code. go-redis must receive all of them within its timeout, and one with its
/// text is several times the size of a small command.
#[derive(Debug)]
pub struct FailureTextBudget {
    renewed_at: Instant,
    used_count: usize,
}

impl FailureTextBudget {
    pub fn new(now: Instant) -> Self {
        Self { renewed_at: now, used_count: 0 }
    }

    pub fn advance_time(&mut self, now: Instant) {
        if now >= self.renewed_at + Duration::from_secs(1) {
            *self = Self::new(now);
        }
    }

    /// Counts `reply` if it is a failure. Above the limit, only its code and the following space remain.
    pub fn shorten_failure(&mut self, reply: &mut Reply) {
        if reply.is_failure()
            && let Reply::Error(text) = reply
        {
            self.used_count += 1;
            if self.used_count > MAX_FAILURE_TEXTS_PER_SECOND {
                text.truncate(text.find(' ').expect("a failure has a code and a text") + 1);
            }
        }
    }
}

/// The default value is that of a connection without a pipeline.
#[derive(Debug, Default)]
pub struct ResendGuard {
    started_at: Option<Instant>,
    has_write_without_id: bool,
    /// The start of the latest pipeline that has itself had a write without a request ID.
    write_started_at: Option<Instant>,
    /// Whether the further commands of the pipeline are refused.
    is_cut_off: bool,
    /// Whether all commands that have reached the socket are answered.
    is_answered: bool,
}

impl ResendGuard {
    /// Notes a command that is read at `now`.
    pub fn record_command(&mut self, now: Instant, request_timeout: Duration) {
        // Refusals are faster than the network, so the rest of a pipeline can follow an empty socket.
        let may_continue = self.is_cut_off
            && self.started_at.is_some_and(|start| now < start + request_timeout * 3 / 4);
        if std::mem::take(&mut self.is_answered) && !may_continue {
            let write_started_at =
                self.write_started_at.filter(|&start| now < start + request_timeout * 3 / 2);
            let has_write_without_id = write_started_at.is_some();
            *self = Self { has_write_without_id, write_started_at, ..Self::default() };
        }
        self.started_at.get_or_insert(now);
    }

    /// Notes a write without a request ID. Returns the start of the pipeline, if it has had none.
    pub fn record_write_without_id(&mut self) -> Option<Instant> {
        self.write_started_at = self.started_at;
        self.started_at.filter(|_| !std::mem::replace(&mut self.has_write_without_id, true))
    }

    /// Notes that a command has not been admitted by `now`.
    pub fn record_waiting_command(&mut self, now: Instant, request_timeout: Duration) {
        self.is_cut_off |= self.find_cutoff_time(request_timeout).is_some_and(|time| time <= now);
    }

    pub fn record_answered_input(&mut self) {
        self.is_answered = true;
    }

    /// Returns whether [`Self::record_answered_input`] is outstanding.
    pub fn has_open_pipeline(&self) -> bool {
        self.started_at.is_some() && !self.is_answered
    }

    /// Returns the time at which the next command counts as having arrived, if that is not the present.
    pub fn find_arrival_time(&self) -> Option<Instant> {
        self.started_at.filter(|_| self.has_write_without_id)
    }

    /// Returns the time from which a waiting command cuts the pipeline off.
    pub fn find_cutoff_time(&self, request_timeout: Duration) -> Option<Instant> {
        let start_time =
            self.find_arrival_time().filter(|_| !self.is_cut_off && !self.is_answered)?;
        Some(start_time + request_timeout / 2)
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }
}

//! The keys on which a connection's commands are refused, because an earlier command has no result.
//!
//! A command that ran behind a failed one would precede its repetition. RESP does not tell whether the client sent a command
//! before it read the error. So the error waits until the input pauses, and every command on the key until then is refused.
//!
//! - Keys are released only after a pause of [`PIPELINE_GAP`], or after [`MAX_ERROR_DELAY`] without one.
//! - A key's errors leave together. A drain that would delay them beyond [`DRAIN_TIMEOUT`] fails the running commands.
//! - A drain sends a reply at least every [`MAX_REPLY_INTERVAL`].

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

/// The most keys that are told apart. Further failures refuse all keys.
const MAX_KEY_COUNT: usize = 32_768;
/// The pause of the input that ends a pipeline.
const PIPELINE_GAP: Duration = Duration::from_millis(100);
/// The longest wait for that pause. A connection that many callers share may never have one.
const MAX_ERROR_DELAY: Duration = Duration::from_secs(1);
/// The longest time without a reply in which a drain holds an error. After 5 s, redis-py sends its pipeline again.
const MAX_REPLY_INTERVAL: Duration = Duration::from_millis(4_700);
/// The time without a reply after which a drain fails the running commands. It leaves time for a pause of the input.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(4_400);

/// The sequence numbers of the first and the last failed command of each key. `None` as a key means all keys, as for a scan.
#[derive(Debug, Default)]
pub struct FailedKeys {
    by_hash: HashMap<u64, (u64, u64)>,
    of_all_keys: Option<(u64, u64)>,
}

impl FailedKeys {
    pub fn record_failure(&mut self, key: Option<&[u8]>, sequence: u64) {
        let (first, last) = match key.filter(|_| self.by_hash.len() < MAX_KEY_COUNT) {
            Some(key) => self
                .by_hash
                .entry(self.by_hash.hasher().hash_one(key))
                .or_insert((sequence, sequence)),
            None => self.of_all_keys.get_or_insert((sequence, sequence)),
        };
        (*first, *last) = (sequence.min(*first), sequence.max(*last));
    }

    /// Returns whether a key has failures both before `sequence` and from it on.
    pub fn has_failures_around(&self, sequence: u64) -> bool {
        let mut spans = self.by_hash.values().chain(&self.of_all_keys);
        spans.any(|&(first, last)| first < sequence && sequence <= last)
    }

    pub fn is_empty(&self) -> bool {
        self.by_hash.is_empty() && self.of_all_keys.is_none()
    }

    pub fn contains_key(&self, key: Option<&[u8]>) -> bool {
        let has_key = |key| self.by_hash.contains_key(&self.by_hash.hasher().hash_one(key));
        !self.is_empty() && (self.of_all_keys.is_some() || key.is_none_or(has_key))
    }

    /// Forgets the keys whose failures are all before `end_sequence`.
    pub fn release_before(&mut self, end_sequence: u64) {
        self.by_hash.retain(|_, (_, last)| *last >= end_sequence);
        self.by_hash.shrink_to_fit();
        self.of_all_keys.take_if(|(_, last)| *last < end_sequence);
    }

    pub fn get_size(&self) -> usize {
        self.by_hash.capacity() * size_of::<(u64, (u64, u64))>()
    }
}

/// Times the wait for a pause of the input. Only the time in which the node reads counts.
#[derive(Debug, Default)]
pub struct PauseTimer {
    silent_since: Option<Instant>,
    waiting_since: Option<Instant>,
    /// The sequence number of the oldest command without an encoded reply, and the time at which it became the oldest.
    oldest_command: Option<(u64, Instant)>,
}

impl PauseTimer {
    /// Notes that input has arrived.
    pub fn record_input(&mut self) {
        self.silent_since = None;
    }

    /// Runs before each wait of the connection. `has_error` if an error is the next reply, or has left with its key refused.
    pub fn update_state(&mut self, is_reading: bool, has_error: bool, now: Instant) {
        self.silent_since = is_reading.then(|| self.silent_since.unwrap_or(now));
        self.waiting_since = (is_reading && has_error).then(|| self.waiting_since.unwrap_or(now));
    }

    /// Runs before each wait of the connection. `sequence` is that of the oldest command without an encoded reply.
    pub fn record_oldest_command(&mut self, sequence: Option<u64>, now: Instant) {
        if sequence != self.oldest_command.map(|(recorded, _)| recorded) {
            self.oldest_command = sequence.map(|sequence| (sequence, now));
        }
    }

    /// Returns the time at which a drain fails the running commands.
    pub fn find_drain_deadline(&self) -> Option<Instant> {
        self.oldest_command.map(|(_, since)| since + DRAIN_TIMEOUT)
    }

    /// Returns the time from which a drain no longer holds the next reply.
    pub fn find_reply_deadline(&self) -> Option<Instant> {
        self.oldest_command.map(|(_, since)| since + MAX_REPLY_INTERVAL)
    }

    /// Returns the time from which errors leave without a pause.
    pub fn find_error_deadline(&self) -> Option<Instant> {
        Some(self.waiting_since? + MAX_ERROR_DELAY)
    }

    /// Returns the time from which an empty input releases the keys.
    pub fn find_release_time(&self) -> Option<Instant> {
        Some(self.find_error_deadline()?.min(self.silent_since? + PIPELINE_GAP))
    }

    /// Notes that the keys were released. The next error gets a wait of its own.
    pub fn record_release(&mut self) {
        self.waiting_since = None;
    }
}

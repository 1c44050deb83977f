//! Decides when a connection's held errors leave, when it drains, and when its failed keys are released.
//!
//! [`ErrorRelease::apply_rules`] makes all three decisions from the state and the time, before each wait of the connection.
//! So they do not depend on the event that ended the previous wait.
//!
//! - Keys are released between two commands, after a pause of [`PIPELINE_GAP`] or after [`MAX_ERROR_DELAY`] without one.
//! - A key's errors leave together, unless the connection is at its limits.
//! - A drain fails the running commands after [`DRAIN_TIMEOUT`], and sends a reply at least every [`MAX_REPLY_INTERVAL`].
//!   The drain of a stopping node sends no error before its end.
//! - A key that is in use is released even if the input is never empty: see [`MAX_DRAINED_DURATION`].

use std::time::{Duration, Instant};

use super::cursors::CursorTable;
use super::pipeline::Pipeline;

/// The pause of the input that ends a pipeline.
const PIPELINE_GAP: Duration = Duration::from_millis(100);
/// The longest wait for that pause. A connection that many callers share may never have one.
const MAX_ERROR_DELAY: Duration = Duration::from_secs(1);
/// The longest time without a reply in which a drain holds an error. After 5 s, redis-py sends its pipeline again.
const MAX_REPLY_INTERVAL: Duration = Duration::from_millis(4_700);
/// The time without a reply after which a drain fails the running commands. It leaves time for a pause of the input.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(4_400);
/// The least time from errors that leave with their keys refused to a release without a pause. The client's repetitions
/// arrive within it, so the release does not fall between two of them.
const REPETITION_DELAY: Duration = Duration::from_millis(700);
/// The longest wait of a drain without running commands for an empty input.
const MAX_DRAINED_DURATION: Duration = Duration::from_secs(10);

/// The state of a connection's input after it has admitted all that it can.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputState {
    /// All received input is admitted, and the socket has taken all encoded replies.
    Idle,
    /// The connection reads, and is not idle.
    Busy,
    /// Only the memory that is reserved for unanswered reads stops the admission.
    Reserved,
    /// The connection is at its limits, or waits for a scan.
    Full,
    /// The connection is closing, or has discarded commands whose replies are not in the pipeline yet.
    Discarding,
}

/// The result of [`ErrorRelease::apply_rules`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The pipeline has changed. The connection must process it, and apply the rules again.
    Changed,
    /// No rule applies before the next event, or before this time.
    Wait(Option<Instant>),
}

/// The timers of the rules.
#[derive(Debug, Default)]
pub struct ErrorRelease {
    /// The start of the time in which the connection has read without input.
    silent_since: Option<Instant>,
    /// The time from which keys are released without a pause.
    release_deadline: Option<Instant>,
    /// The time since which a drain has no running commands.
    drained_since: Option<Instant>,
    /// The sequence number of the oldest command without an encoded reply, and the time at which it became the oldest.
    oldest_command: Option<(u64, Instant)>,
    /// The last time at which errors could leave a pipeline of several commands.
    errors_sent_at: Option<Instant>,
    /// Set from the node's shutdown. The repetitions of early errors would then be refused behind later commands on their keys.
    is_stopping: bool,
}

impl ErrorRelease {
    /// Notes that input has arrived.
    pub fn record_input(&mut self) {
        self.silent_since = None;
    }

    /// Notes that the node is stopping.
    pub fn record_shutdown(&mut self) {
        self.is_stopping = true;
    }

    /// Returns the last time at which errors could leave a pipeline of several commands.
    pub fn find_last_error_time(&self) -> Option<Instant> {
        self.errors_sent_at
    }

    /// Applies to `pipeline` the first rule whose condition holds at `now`.
    pub fn apply_rules(
        &mut self,
        pipeline: &mut Pipeline,
        input: InputState,
        cursors: &CursorTable,
        now: Instant,
    ) -> Outcome {
        self.update_timers(pipeline, input, now);
        let mut next_deadline = None;
        let mut has_elapsed = |start: Option<Instant>, duration: Duration| {
            let Some(deadline) = start.map(|start| start + duration) else { return false };
            if now < deadline {
                next_deadline = Some(deadline.min(next_deadline.unwrap_or(deadline)));
            }
            deadline <= now
        };
        let (is_draining, has_held_error) = (pipeline.is_draining(), pipeline.has_held_error());
        let oldest_since = self.oldest_command.map(|(_, since)| since);

        if is_draining
            && has_elapsed(oldest_since, DRAIN_TIMEOUT)
            && pipeline.fail_unanswered_commands(cursors)
        {
            return Outcome::Changed;
        }
        let has_pipeline_ended = input == InputState::Idle
            && self.release_deadline.is_some()
            && (has_elapsed(self.silent_since, PIPELINE_GAP)
                || has_elapsed(self.release_deadline, Duration::ZERO));
        if has_pipeline_ended || has_elapsed(self.drained_since, MAX_DRAINED_DURATION) {
            self.record_errors(pipeline, now);
            pipeline.release_failures();
            self.release_deadline = None;
            return Outcome::Changed;
        }
        // The input has not been empty since the release deadline. A drain empties it, since a refusal needs no reservation.
        let is_overdue = !is_draining && has_elapsed(self.release_deadline, PIPELINE_GAP);
        if (is_overdue && pipeline.has_repeated_failure())
            || (!is_draining && has_held_error && input == InputState::Reserved)
        {
            pipeline.start_drain();
            self.release_deadline = None;
            return Outcome::Changed;
        }
        if !has_held_error {
            return Outcome::Wait(next_deadline);
        }
        if matches!(input, InputState::Full | InputState::Discarding) {
            // The input cannot end before these replies have made room for it.
            pipeline.send_errors();
        } else if is_overdue
            || (is_draining && !self.is_stopping && has_elapsed(oldest_since, MAX_REPLY_INTERVAL))
        {
            pipeline.send_errors();
            self.release_deadline = self.release_deadline.max(Some(now + REPETITION_DELAY));
        } else {
            return Outcome::Wait(next_deadline);
        }
        self.record_errors(pipeline, now);
        Outcome::Changed
    }

    fn record_errors(&mut self, pipeline: &Pipeline, now: Instant) {
        if pipeline.get_command_count() > 1 {
            self.errors_sent_at = Some(now);
        }
    }

    fn update_timers(&mut self, pipeline: &Pipeline, input: InputState, now: Instant) {
        let is_reading = matches!(input, InputState::Idle | InputState::Busy);
        self.silent_since = is_reading.then(|| self.silent_since.unwrap_or(now));
        let awaits_release = input != InputState::Discarding && pipeline.has_releasable_failure();
        self.release_deadline =
            awaits_release.then(|| self.release_deadline.unwrap_or(now + MAX_ERROR_DELAY));
        self.drained_since =
            (awaits_release && pipeline.is_draining()).then(|| self.drained_since.unwrap_or(now));
        let sequence = pipeline.find_oldest_sequence();
        if sequence != self.oldest_command.map(|(recorded, _)| recorded) {
            self.oldest_command = sequence.map(|sequence| (sequence, now));
        }
    }
}

#[cfg(test)]
mod tests;

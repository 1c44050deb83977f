//! Gives the TLS handshakes of both directions a fixed share of the thread's time.
//!
//! A burst of connections would otherwise delay the heartbeats of the open ones, which causes further connections.

use mio::Token;
use rustc_hash::FxHashMap;

/// Handshakes get the thread's time divided by this. Elapsed time is charged, so a thread that gets only a fraction of
/// a core spends the same share of that fraction.
const TIME_DIVISOR: u64 = 5;
/// The time that handshakes may take without a pause.
const MAX_BURST_US: u64 = 4_000;
/// The most that is charged for one step, so that a pause of the process does not block the following ones.
const MAX_STEP_US: u64 = 20_000;

/// Orders the steps. The greatest runs first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    /// The dialer shares a range with the acceptor, which takes its word for it.
    pub is_range_peer: bool,
    /// An earlier step of the handshake has run, whose work is lost if it times out.
    pub is_started: bool,
}

/// The connections that wait for a step of their handshake.
#[derive(Default)]
pub struct HandshakeQueue {
    /// Among equal priorities the latest runs first, since the oldest is the nearest to its timeout.
    steps: FxHashMap<Token, (Priority, u64)>,
    step_count: u64,
    /// The time at which the steps so far are within their share.
    next_step_us: u64,
}

impl HandshakeQueue {
    pub fn push_step(&mut self, token: Token, priority: Priority) {
        self.step_count += 1;
        self.steps.insert(token, (priority, self.step_count));
    }

    /// Removes the next step, if the share allows one. Its connection may have been closed or replaced.
    pub fn pop_step(&mut self, now_us: u64) -> Option<Token> {
        if now_us < self.get_next_deadline_us() {
            return None;
        }
        let token = *self.steps.iter().max_by_key(|entry| entry.1)?.0;
        self.steps.remove(&token);
        Some(token)
    }

    /// Charges a step that ran from `start_us` to `end_us`.
    pub fn record_step(&mut self, start_us: u64, end_us: u64) {
        let earliest_us = start_us.saturating_sub(MAX_BURST_US * (TIME_DIVISOR - 1));
        self.next_step_us = self.next_step_us.max(earliest_us)
            + (end_us - start_us).min(MAX_STEP_US) * TIME_DIVISOR;
    }

    /// Returns the time from which [`Self::pop_step`] gives a step, or `u64::MAX`.
    pub fn get_next_deadline_us(&self) -> u64 {
        if self.steps.is_empty() { u64::MAX } else { self.next_step_us }
    }

    #[cfg(test)]
    pub fn restore_share(&mut self) {
        self.next_step_us = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steps_take_a_fifth_of_the_time_in_short_bursts() {
        let (mut queue, mut now_us, mut step_count) = (HandshakeQueue::default(), 1_000_000, 0);
        (0..1_000).for_each(|index| queue.push_step(Token(index), Priority::default()));
        while now_us < 2_000_000 {
            let burst_start_us = now_us;
            while queue.pop_step(now_us).is_some() {
                queue.record_step(now_us, now_us + 500);
                (now_us, step_count) = (now_us + 500, step_count + 1);
            }
            assert!(now_us - burst_start_us <= MAX_BURST_US + 500);
            now_us += 3_000;
        }
        assert!((395..=410).contains(&step_count), "step_count {step_count}");
    }

    #[test]
    fn range_peers_come_first_then_started_handshakes_then_the_latest() {
        let mut queue = HandshakeQueue::default();
        let priorities = [(true, false), (false, true), (false, false), (false, false)];
        for (index, (is_range_peer, is_started)) in priorities.into_iter().enumerate() {
            queue.push_step(Token(index), Priority { is_range_peer, is_started });
        }
        let order: Vec<_> = std::iter::from_fn(|| queue.pop_step(0)).collect();
        assert_eq!(order, [0, 1, 3, 2].map(Token));
    }
}

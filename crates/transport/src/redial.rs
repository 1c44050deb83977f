//! Decides when and how a connection is opened again after a failure.

/// The pause before the second attempt to connect. It doubles with each further failure.
const MIN_DELAY_US: u64 = 20_000;
const MAX_DELAY_US: u64 = 500_000;
/// A handshake that fails after this time shows an overloaded peer, which the following longer pauses relieve.
const SLOW_HANDSHAKE_US: u64 = 1_000_000;
const MAX_RANGE_PEER_OVERLOAD_DELAY_US: u64 = 1_000_000;
const MAX_OVERLOAD_DELAY_US: u64 = 8_000_000;
/// A connection that lasted this long was accepted by the peer, which resets the pause.
const STABLE_DURATION_US: u64 = 2_000_000;

/// The segment sizes for a path that drops large packets without ICMP: one that passes any common tunnel, and the
/// default of IPv4. `TCP_USER_TIMEOUT` ends a connection before the kernel's own probing, which is off by default.
const REDUCED_SEGMENT_SIZES: [u32; 2] = [1_200, 536];
/// A connection that lasted this long had a segment size that the path carries.
const PROVEN_DURATION_US: u64 = 60_000_000;

/// How far a connection got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Connecting,
    Handshaking,
    Established,
}

/// The end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Failure {
    pub stage: Stage,
    pub lifetime_us: u64,
    pub has_undeliverable_segment: bool,
}

/// The consecutive failures of one connection.
#[derive(Default)]
pub struct RedialPolicy {
    failure_count: u32,
    retry_at_us: u64,
    max_segment_size: Option<u32>,
}

impl RedialPolicy {
    pub fn get_failure_count(&self) -> u32 {
        self.failure_count
    }

    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.retry_at_us
    }

    /// Returns the limit on the segments of the next connection.
    pub fn get_max_segment_size(&self) -> Option<u32> {
        self.max_segment_size
    }

    /// Lets the next frame connect at once.
    pub fn reset_delay(&mut self) {
        (self.failure_count, self.retry_at_us) = (0, 0);
    }

    pub fn record_failure(&mut self, failure: Failure, is_range_peer: bool, now_us: u64) {
        let Failure { stage, lifetime_us, has_undeliverable_segment } = failure;
        if stage == Stage::Established && lifetime_us >= STABLE_DURATION_US {
            self.failure_count = 0;
        }
        let exponent = self.failure_count.min(16);
        let is_slow_handshake = stage == Stage::Handshaking && lifetime_us >= SLOW_HANDSHAKE_US;
        let delay_us = match is_slow_handshake {
            true if is_range_peer => MAX_RANGE_PEER_OVERLOAD_DELAY_US,
            true => (SLOW_HANDSHAKE_US << exponent).min(MAX_OVERLOAD_DELAY_US),
            false if exponent == 0 => 0,
            false => (MIN_DELAY_US << (exponent - 1)).min(MAX_DELAY_US),
        };
        self.retry_at_us = now_us + rand::random_range(delay_us / 2..=delay_us);
        self.failure_count = self.failure_count.saturating_add(1);
        // In a partition the next connection fails too, which restores the size.
        self.max_segment_size = match (stage, self.max_segment_size) {
            (Stage::Connecting, _) => None,
            (_, Some(_)) if has_undeliverable_segment && lifetime_us < PROVEN_DURATION_US => {
                Some(REDUCED_SEGMENT_SIZES[1])
            }
            // The size also applies to the peer's segments, which carry its certificate.
            (_, size) if has_undeliverable_segment || is_slow_handshake => {
                size.or(Some(REDUCED_SEGMENT_SIZES[0]))
            }
            (_, size) => size.filter(|_| lifetime_us < STABLE_DURATION_US),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Failure = Failure {
        stage: Stage::Established,
        lifetime_us: 5_000_000,
        has_undeliverable_segment: true,
    };

    #[test]
    fn handshakes_that_time_out_are_repeated_after_long_and_different_pauses() {
        let (mut policy, mut delays_us) = (RedialPolicy::default(), Vec::new());
        for _ in 0..10 {
            policy.record_failure(Failure { stage: Stage::Handshaking, ..TIMEOUT }, false, 0);
            delays_us.push(policy.retry_at_us);
        }
        assert!(delays_us[0] >= 500_000);
        assert!(delays_us[3..].iter().all(|delay_us| (4_000_000..=8_000_000).contains(delay_us)));
        assert!(delays_us[3..].iter().any(|&delay_us| delay_us != delays_us[3]));
        policy.record_failure(Failure { stage: Stage::Connecting, ..TIMEOUT }, false, 0);
        assert!(policy.is_due(MAX_DELAY_US));
    }

    #[test]
    fn segments_shrink_while_connections_open_and_then_time_out() {
        let mut policy = RedialPolicy::default();
        for (failure, expected) in [
            (TIMEOUT, Some(1_200)),
            (
                Failure { stage: Stage::Handshaking, has_undeliverable_segment: false, ..TIMEOUT },
                Some(1_200),
            ),
            (TIMEOUT, Some(536)),
            (Failure { stage: Stage::Connecting, ..TIMEOUT }, None),
        ] {
            policy.record_failure(failure, true, 0);
            assert_eq!(policy.get_max_segment_size(), expected, "{failure:?}");
        }
    }
}

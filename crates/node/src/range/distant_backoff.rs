//! Delays the return of a member that was left unnamed as distant, so that an unstable path causes few switches.

use epochkv_consensus::NodeId;

/// How long a backoff lasts after the member was last distant. It doubles with each relapse.
const MIN_BACKOFF_US: u64 = 10_000_000;
const MAX_BACKOFF_US: u64 = 40_000_000;
/// A named member that is distant within this time after the end of its backoff has relapsed.
const RELAPSE_WINDOW_US: u64 = 60_000_000;

#[derive(Debug)]
struct Backoff {
    node: NodeId,
    duration_us: u64,
    end_us: u64,
}

/// The backoffs of one range's members. Most ranges have none.
#[derive(Debug, Default)]
pub(crate) struct DistantBackoffs(Vec<Backoff>);

impl DistantBackoffs {
    /// Records that `node` is distant at `now_us`, which extends its backoff. Only a named member starts one: the round
    /// trips of a node that returns from a pause or a partition are high at first.
    pub fn record_distant_node(&mut self, node: NodeId, is_named: bool, now_us: u64) {
        self.0.retain(|backoff| now_us < backoff.end_us + RELAPSE_WINDOW_US);
        match self.0.iter_mut().find(|backoff| backoff.node == node) {
            Some(backoff) if now_us < backoff.end_us => {
                backoff.end_us = now_us + backoff.duration_us
            }
            Some(backoff) if is_named => {
                backoff.duration_us = (2 * backoff.duration_us).min(MAX_BACKOFF_US);
                backoff.end_us = now_us + backoff.duration_us;
            }
            None if is_named => {
                self.0.push(Backoff {
                    node,
                    duration_us: MIN_BACKOFF_US,
                    end_us: now_us + MIN_BACKOFF_US,
                });
            }
            _ => {}
        }
    }

    pub fn is_in_backoff(&self, node: NodeId, now_us: u64) -> bool {
        self.0.iter().any(|backoff| backoff.node == node && now_us < backoff.end_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_doubles_after_a_relapse_and_returns_to_the_minimum() {
        let (mut backoffs, mut now_s) = (DistantBackoffs::default(), 0);
        backoffs.record_distant_node(NodeId(1), false, 0);
        assert!(!backoffs.is_in_backoff(NodeId(1), 0));
        let backoffs_s = [0, 1, 50, 1, 60].map(|pause_s| {
            let start_s = now_s + pause_s;
            backoffs.record_distant_node(NodeId(1), true, start_s * 1_000_000);
            now_s =
                (start_s..).find(|s| !backoffs.is_in_backoff(NodeId(1), s * 1_000_000)).unwrap();
            now_s - start_s
        });
        assert_eq!(backoffs_s, [10, 20, 40, 40, 10]);
    }
}

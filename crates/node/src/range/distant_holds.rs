//! Delays the return of a member that was left unnamed as distant, so that an unstable path causes few switches.

use epochkv_consensus::NodeId;

/// How long a hold lasts after the member was last distant. It doubles with each relapse.
const MIN_HOLD_US: u64 = 10_000_000;
const MAX_HOLD_US: u64 = 40_000_000;
/// A named member that is distant within this time after the end of its hold has relapsed.
const RELAPSE_WINDOW_US: u64 = 60_000_000;

#[derive(Debug)]
struct Hold {
    node: NodeId,
    duration_us: u64,
    end_us: u64,
}

/// The holds of one range's members. Most ranges have none.
#[derive(Debug, Default)]
pub(crate) struct DistantHolds(Vec<Hold>);

impl DistantHolds {
    /// Records that `node` is distant at `now_us`, which extends its hold. Only a named member starts one: the round
    /// trips of a node that returns from a pause or a partition are high at first.
    pub fn record_distant_node(&mut self, node: NodeId, is_named: bool, now_us: u64) {
        self.0.retain(|hold| now_us < hold.end_us + RELAPSE_WINDOW_US);
        match self.0.iter_mut().find(|hold| hold.node == node) {
            Some(hold) if now_us < hold.end_us => hold.end_us = now_us + hold.duration_us,
            Some(hold) if is_named => {
                hold.duration_us = (2 * hold.duration_us).min(MAX_HOLD_US);
                hold.end_us = now_us + hold.duration_us;
            }
            None if is_named => {
                self.0.push(Hold { node, duration_us: MIN_HOLD_US, end_us: now_us + MIN_HOLD_US });
            }
            _ => {}
        }
    }

    pub fn is_held(&self, node: NodeId, now_us: u64) -> bool {
        self.0.iter().any(|hold| hold.node == node && now_us < hold.end_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hold_doubles_after_a_relapse_and_returns_to_the_minimum() {
        let (mut holds, mut now_s) = (DistantHolds::default(), 0);
        holds.record_distant_node(NodeId(1), false, 0);
        assert!(!holds.is_held(NodeId(1), 0));
        let holds_s = [0, 1, 50, 1, 60].map(|pause_s| {
            let start_s = now_s + pause_s;
            holds.record_distant_node(NodeId(1), true, start_s * 1_000_000);
            now_s = (start_s..).find(|s| !holds.is_held(NodeId(1), s * 1_000_000)).unwrap();
            now_s - start_s
        });
        assert_eq!(holds_s, [10, 20, 40, 40, 10]);
    }
}

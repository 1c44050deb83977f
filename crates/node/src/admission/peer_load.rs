//! Interprets the processing delays that a node's peers report.

use epochkv_consensus::NodeId;
use smallvec::SmallVec;

use super::window::TARGET_DELAY_MS;

/// A node is slow if its delay is this multiple of the median, and at least [`MIN_SLOW_DELAY_MS`].
const SLOW_FACTOR: u16 = 4;
const MIN_SLOW_DELAY_MS: u16 = TARGET_DELAY_MS / 2;
/// A slow peer is avoided for this long after its delay has fallen, since avoiding it is what lowers the delay.
const SLOW_HOLD_DURATION_US: u64 = 3_000_000;

#[derive(Debug, Default)]
pub(super) struct PeerLoad {
    /// The peers that have had to order or to answer this node's requests since the last tick.
    dependencies: SmallVec<[NodeId; 8]>,
    /// The slow peers, each with the time until which it counts as such.
    slow_peers: Vec<(NodeId, u64)>,
    median_delay_ms: Option<u16>,
    limiting_delay_ms: u16,
    discounted_delay_ms: u16,
}

impl PeerLoad {
    pub fn record_dependency(&mut self, node: NodeId) {
        if !self.dependencies.contains(&node) {
            self.dependencies.push(node);
        }
    }

    /// Runs at each tick, with the delay of each reachable peer.
    pub fn record_delays(&mut self, mut delays_ms: Vec<(NodeId, u16)>, now_us: u64) {
        delays_ms.sort_by_key(|&(_, delay_ms)| std::cmp::Reverse(delay_ms));
        self.median_delay_ms = delays_ms.get(delays_ms.len() / 2).map(|&(_, delay_ms)| delay_ms);
        // A majority does without one slow node, so that one limits only the nodes that need it.
        let skips_slowest =
            delays_ms.first().is_some_and(|(node, _)| !self.dependencies.contains(node));
        let limiting = delays_ms.get(usize::from(skips_slowest));
        self.limiting_delay_ms = limiting.map_or(0, |&(_, delay_ms)| delay_ms);
        let discount_delay = |&(_, delay_ms): &(NodeId, u16)| match self.is_slow_delay(delay_ms) {
            true => delay_ms / SLOW_FACTOR,
            false => delay_ms,
        };
        let limiting = delays_ms.iter().skip(usize::from(skips_slowest));
        self.discounted_delay_ms = limiting.map(discount_delay).max().unwrap_or(0);
        self.dependencies.clear();

        delays_ms.retain(|&(_, delay_ms)| self.is_slow_delay(delay_ms));
        let is_renewed = |node| delays_ms.iter().any(|&(slow, _)| slow == node);
        self.slow_peers.retain(|&(node, until_us)| now_us < until_us && !is_renewed(node));
        let until_us = now_us + SLOW_HOLD_DURATION_US;
        self.slow_peers.extend(delays_ms.iter().map(|&(node, _)| (node, until_us)));
    }

    /// Returns the highest delay among the peers that this node's requests must not outrun.
    pub fn get_limiting_delay_ms(&self) -> u16 {
        self.limiting_delay_ms
    }

    /// Like [`Self::get_limiting_delay_ms`], but a slow peer counts only with the delay against which it is slow. Its
    /// pauses do not end with less load, and it must still limit the load once it falls far behind.
    pub fn get_discounted_delay_ms(&self) -> u16 {
        self.discounted_delay_ms
    }

    /// Returns whether a node with `delay_ms` lacks CPU time that most peers have.
    pub fn is_slow_delay(&self, delay_ms: u16) -> bool {
        delay_ms >= MIN_SLOW_DELAY_MS
            && self.median_delay_ms.is_some_and(|median_ms| delay_ms / SLOW_FACTOR >= median_ms)
    }

    pub fn is_slow_peer(&self, node: NodeId) -> bool {
        self.slow_peers.iter().any(|&(slow, _)| slow == node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_delays(load: &mut PeerLoad, delays_ms: [u16; 4], now_us: u64) -> (u16, bool) {
        load.record_delays((1..).map(NodeId).zip(delays_ms).collect(), now_us);
        (load.get_limiting_delay_ms(), load.is_slow_peer(NodeId(1)))
    }

    #[test]
    fn slow_peers_limit_parts_only_with_a_fraction_of_their_delay() {
        let mut load = PeerLoad::default();
        let delays_ms =
            [[90, 80, 3, 2, 1], [900, 800, 3, 2, 1], [90, 80, 70, 2, 1]].map(|delays_ms| {
                load.record_delays((1..).map(NodeId).zip(delays_ms).collect(), 0);
                load.get_discounted_delay_ms()
            });
        assert_eq!(delays_ms, [20, 200, 80]);
    }

    #[test]
    fn one_slow_peer_is_avoided_and_limits_only_the_nodes_that_need_it() {
        let mut load = PeerLoad::default();
        assert_eq!(record_delays(&mut load, [90, 80, 70, 60], 0), (80, false));
        assert_eq!(record_delays(&mut load, [90, 2, 1, 3], 0), (3, true));
        load.record_dependency(NodeId(1));
        assert_eq!(record_delays(&mut load, [90, 2, 1, 3], 0), (90, true));
        assert_eq!(record_delays(&mut load, [1, 2, 1, 3], 1), (2, true));
        assert_eq!(record_delays(&mut load, [1, 2, 1, 3], SLOW_HOLD_DURATION_US), (2, false));
    }
}

//! The second clock of lease reads and of local reads.
//!
//! A leader whose machine was frozen, clock included, cannot tell that its lease has expired. So it confirms its reads
//! against a nearby node on another host: if that node's clock advanced by less than the lease duration between a reading
//! from before the lease request and one from after the read arrived, the lease was unexpired.
//!
//! Both nodes need a `host` from their operator: nothing in a virtual machine shows which others freeze with it.
//!
//! The node list only suggests that node. Each reading names its own source, because containers on one kernel have
//! different host names and freeze together, and a node may have moved since the list was written.

use std::collections::{BTreeMap, VecDeque};

use epochkv_consensus::{BootId, Lease, NodeId};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::ClockSource;

/// How long a member accepts no closing after an echo. A failed leader's ranges stall for this long.
pub(crate) const GRANT_DURATION_US: u64 = 600_000;
/// The same at cluster version 1, whose leaders rely on a longer lease.
pub(crate) const MAX_GRANT_DURATION_US: u64 = 900_000;
/// How long the leader relies on an echo. The difference tolerates clock rates that differ by 25%: a time daemon can slew
/// each monotonic clock by 10%, in opposite directions.
const LEASE_DURATION_US: u64 = GRANT_DURATION_US / 10 * 8;
const READING_INTERVAL_US: u64 = 20_000;
/// How long after the last read the readings are kept fresh.
const ACTIVE_DURATION_US: u64 = 10_000_000;
/// How long a node whose clock can stop together with this one's is not chosen again.
const EXCLUSION_DURATION_US: u64 = 60_000_000;

/// A `host` label with this prefix counts as a kernel of its own, for clusters that simulate machines on one kernel.
pub const SIMULATED_HOST_PREFIX: &str = "simulated:";

impl ClockSource {
    fn is_independent_of(self, other: Self) -> bool {
        self.host_hash != other.host_hash && self.kernel_hash != other.kernel_hash
    }
}

#[derive(Debug, Default)]
pub(crate) struct SecondClock {
    /// The source of this node's own clock.
    pub own_source: ClockSource,
    /// The nodes whose reading had no independent source, with the end of their exclusion.
    excluded_until_us: BTreeMap<NodeId, u64>,
    node: Option<NodeId>,
    boot: BootId,
    /// The local time of receipt and the value of recent readings.
    readings: VecDeque<(u64, u64)>,
    lease: Option<Lease>,
    active_until_us: u64,
    needs_probe: bool,
    has_interval: bool,
    unanswered_since_us: Option<u64>,
}

impl SecondClock {
    /// Records what this node's monotonic clock stops together with.
    pub fn set_own_source(&mut self, host: &str, kernel_boot_id: &str) {
        let kernel = if host.starts_with(SIMULATED_HOST_PREFIX) { host } else { kernel_boot_id };
        let [host_hash, kernel_hash] = [host, kernel].map(|name| xxh3_64(name.as_bytes()));
        self.own_source = ClockSource { host_hash, kernel_hash };
    }

    pub fn get_lease(&self) -> Option<Lease> {
        self.lease
    }

    /// Notes that a read has arrived at a leader.
    pub fn request_probe(&mut self, now_us: u64) {
        self.active_until_us = now_us + ACTIVE_DURATION_US;
        self.needs_probe = true;
    }

    /// Makes the next flush probe the second clock, although no read has arrived.
    pub fn request_reading(&mut self) {
        self.needs_probe = true;
    }

    /// Returns whether a read has recently arrived at a leader.
    pub fn is_active(&self, now_us: u64) -> bool {
        now_us < self.active_until_us
    }

    /// Keeps the readings fresh, and returns whether another node should provide them.
    pub fn handle_tick(&mut self, now_us: u64) -> bool {
        self.needs_probe |= self.is_active(now_us);
        let is_silent =
            self.unanswered_since_us.is_some_and(|since_us| now_us > since_us + LEASE_DURATION_US);
        self.needs_probe && (self.node.is_none() || is_silent)
    }

    pub fn get_node(&self) -> Option<NodeId> {
        self.node
    }

    pub fn set_node(&mut self, node: Option<NodeId>) {
        let Self { own_source, excluded_until_us, active_until_us, .. } = std::mem::take(self);
        *self = Self { node, own_source, excluded_until_us, active_until_us, ..Self::default() };
    }

    /// Replaces the second clock at the next tick, and does not choose it again before `until_us`.
    pub fn exclude_node(&mut self, until_us: u64) {
        self.excluded_until_us.extend(self.node.map(|node| (node, until_us)));
        self.set_node(None);
    }

    /// Notes a valid answer to an interval probe.
    pub fn record_interval(&mut self) {
        (self.unanswered_since_us, self.has_interval) = (None, true);
    }

    /// Returns whether the present second clock has answered with a valid interval.
    pub fn has_interval(&self) -> bool {
        self.has_interval
    }

    pub fn is_excluded(&self, node: NodeId, now_us: u64) -> bool {
        self.excluded_until_us.get(&node).is_some_and(|&until_us| now_us < until_us)
    }

    /// Returns whether a reading of `sender` from `source` counts. The next tick replaces a node that shares this clock:
    /// after a freeze of both, its readings would show an expired lease as fresh.
    pub fn admit_reading(&mut self, sender: NodeId, source: ClockSource, now_us: u64) -> bool {
        if self.node == Some(sender) && !source.is_independent_of(self.own_source) {
            self.exclude_node(now_us + EXCLUSION_DURATION_US);
        }
        self.node == Some(sender)
    }

    /// Returns the node to probe in this flush.
    pub fn take_probe(&mut self, now_us: u64) -> Option<NodeId> {
        let node = self.node.filter(|_| std::mem::take(&mut self.needs_probe))?;
        self.unanswered_since_us.get_or_insert(now_us);
        Some(node)
    }

    pub fn record_reading(
        &mut self,
        now_us: u64,
        probed_at_us: u64,
        boot: BootId,
        reading_us: u64,
    ) {
        self.unanswered_since_us = None;
        if std::mem::replace(&mut self.boot, boot) != boot {
            self.readings.clear();
        }
        while self
            .readings
            .pop_front_if(|(_, earlier_us)| *earlier_us + LEASE_DURATION_US <= reading_us)
            .is_some()
        {}
        if self
            .readings
            .back()
            .is_none_or(|&(_, latest_us)| reading_us >= latest_us + READING_INTERVAL_US)
        {
            self.readings.push_back((now_us, reading_us));
        }
        let granted_after_us =
            self.readings[0].0.max(probed_at_us.saturating_sub(LEASE_DURATION_US));
        self.lease = Some(Lease { arrived_by_us: probed_at_us, granted_after_us });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_ends_when_only_the_second_clock_advances() {
        let (mut second_clock, echo_us) = (SecondClock::default(), 2_000);
        second_clock.record_reading(1_000, 900, BootId(1), 50_000);
        second_clock.record_reading(3_000, 2_900, BootId(1), 52_000);
        assert!(second_clock.get_lease().unwrap().granted_after_us < echo_us);
        second_clock.record_reading(3_200, 3_100, BootId(1), 50_000 + GRANT_DURATION_US);
        assert!(second_clock.get_lease().unwrap().granted_after_us >= echo_us);
    }

    #[test]
    fn lease_ends_before_its_grant_when_clocks_are_slewed_in_opposite_directions() {
        // The granting clock runs at 110%, and the leader's clock and the second clock at 90%.
        let (mut second_clock, echo_us) = (SecondClock::default(), 2_000);
        let grant_end_us = echo_us + GRANT_DURATION_US * 90 / 110;
        second_clock.record_reading(1_000, 900, BootId(1), 1_000);
        second_clock.record_reading(grant_end_us, grant_end_us, BootId(1), grant_end_us);
        assert!(second_clock.get_lease().unwrap().granted_after_us >= echo_us);
    }
}

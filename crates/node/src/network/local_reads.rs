//! The links' part in local reads: the dates of promises, the proofs of reads, and the detection of wrong clocks.

use std::collections::VecDeque;

use epochkv_api::{LocalReadStatus, ReadFallback};
use epochkv_consensus::{NodeId, ReadProof, Timestamp};
use epochkv_control::compute_promise_delay_us;

use super::{Links, Peer};
use crate::clock::bounded_clock::{BoundedClock, CONFLICT_DURATION_US, ClockBound, ClockInterval};
use crate::clock::dated_promises::{OwnPromises, ReadDurations, compute_grant_us};
use crate::clock::second_clock::GRANT_DURATION_US;
use crate::format::{Heartbeat, IntervalProbe, PromiseDate};

/// What the relied part of a grant adds to the majority round trip, for the time between frames and the cycles at both ends.
const GRANT_MARGIN_US: u64 = 30_000;
/// The durations follow the maximum of this time, so that a delay that swings does not make reads wait at each rise.
const DELAY_WINDOW_US: u64 = 45_000_000;
/// A read that is older than this uses a later proof, which has a higher timestamp.
const PROOF_RETENTION_US: u64 = 500_000;
/// The time between probes without reads. They detect a wrong clock before it lets this node execute early.
const IDLE_PROBE_INTERVAL_US: u64 = 1_000_000;
/// How long a second clock without a valid bound is not chosen again.
const UNBOUNDED_EXCLUSION_US: u64 = 2_000_000;
/// How long a peer is told that one of its frames has arrived before it was sent.
const CONFLICT_REPORT_DURATION_US: u64 = 1_000_000;

/// The delays between the members of the epochs in which this node reads.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct GroupDelays {
    /// Between any two members.
    pub max_round_trip_us: u64,
    /// Of this node.
    pub majority_round_trip_us: u64,
}

/// The maximum of the values of the last [`DELAY_WINDOW_US`].
#[derive(Debug, Default)]
struct WindowMaximum(VecDeque<(u64, u64)>);

impl WindowMaximum {
    fn add_value(&mut self, value: u64, now_us: u64) -> u64 {
        while self.0.pop_back_if(|entry| entry.1 <= value).is_some() {}
        while self.0.pop_front_if(|entry| entry.0 + DELAY_WINDOW_US < now_us).is_some() {}
        self.0.push_back((now_us, value));
        self.0[0].1
    }
}

/// The state of a node that has started local reads. Its echoes are grants from then on.
#[derive(Debug, Default)]
pub(super) struct LocalReads {
    clock: BoundedClock,
    promises: OwnPromises,
    /// Each holds for the reads that arrived at or before its local time. Those times ascend.
    proofs: VecDeque<(u64, ReadProof)>,
    promise_delays: WindowMaximum,
    grants: WindowMaximum,
    /// What applies while the node reads locally.
    durations: ReadDurations,
    next_probe_us: u64,
}

/// What the heartbeats of one flush say about this node's promises.
#[derive(Clone, Copy, Debug)]
pub(super) struct FlushPromises {
    pub released: Timestamp,
    pub date: Option<PromiseDate>,
    /// Whether the node has recent local reads, for which it exchanges frequent promises with the members of its ranges.
    pub is_reading: bool,
}

impl Peer {
    /// Returns the date for the next heartbeat to this peer.
    pub(super) fn address_date(&self, date: PromiseDate, now_us: u64) -> PromiseDate {
        PromiseDate { has_conflict: now_us < self.early_arrival_until_us, ..date }
    }
}

impl Links {
    /// Makes this node's echoes grants, and lets it date its promises. The cluster version must be at least 5.
    pub fn start_local_reads(&mut self) {
        self.local_reads.get_or_insert_default();
    }

    pub fn has_started_local_reads(&self) -> bool {
        self.local_reads.is_some()
    }

    /// Takes a reading of the time service, and makes the peers' promises usable whose dates it has passed.
    pub fn set_clock_bound(&mut self, reading: ClockBound, now_us: u64) {
        let Some(local) = &mut self.local_reads else { return };
        local.clock.reading = reading;
        let Ok(interval) = local.clock.get_bound(now_us) else { return };
        // Until a second clock has answered, no comparison would have detected a fast clock.
        if !self.second_clock.has_interval() {
            return;
        }
        for peer in self.peers.values_mut() {
            let mature = peer.dated_promises.take_mature(interval).unwrap_or_default();
            peer.link_state.promise = peer.link_state.promise.max(mature);
        }
    }

    pub(super) fn get_clock_bound(&self, now_us: u64) -> ClockBound {
        self.local_reads.as_ref().ok_or(ReadFallback::ClusterVersion)?.clock.get_bound(now_us)
    }

    /// Returns why a read that arrives now would get no proof.
    fn find_read_fallback(&self, now_us: u64) -> Option<ReadFallback> {
        let lacks_second_clock = !self.second_clock.has_interval();
        (self.get_clock_bound(now_us).err())
            .or(lacks_second_clock.then_some(ReadFallback::NoSecondClock))
    }

    /// Returns whether the node has recent reads, and answers them locally.
    pub fn is_reading_locally(&self, now_us: u64) -> bool {
        self.second_clock.is_active(now_us) && self.find_read_fallback(now_us).is_none()
    }

    /// Returns the first proof whose clocks were read after `arrived_at_us`.
    pub fn find_read_proof(&self, arrived_at_us: u64) -> Option<ReadProof> {
        let proofs = &self.local_reads.as_ref()?.proofs;
        let index = proofs.partition_point(|&(arrived_by_us, _)| arrived_by_us < arrived_at_us);
        proofs.get(index).map(|&(_, proof)| proof)
    }

    pub fn get_local_read_status(&self, now_us: u64) -> LocalReadStatus {
        let reading = self.local_reads.as_ref().and_then(|local| local.clock.reading.ok());
        let ReadDurations { promise_delay_us, grant_us } = self.get_read_durations(now_us);
        LocalReadStatus {
            fallback: self.find_read_fallback(now_us),
            clock_error_us: reading.map(ClockInterval::get_error_us),
            second_clock: self.second_clock.get_node(),
            promise_delay_us,
            grant_us,
            conflicting_nodes: self.list_conflicting_nodes(now_us),
        }
    }

    fn list_conflicting_nodes(&self, now_us: u64) -> Vec<NodeId> {
        let peers = self.iter_peers().filter(|(_, peer)| now_us < peer.conflict_until_us);
        let mut nodes = Vec::from_iter(peers.map(|(node, _)| node));
        nodes.sort_unstable();
        nodes
    }

    /// Invalidates this node's bound, because it contradicts that of `node`. Neither can tell which one is wrong: any
    /// count of clocks that agree with one of them may share its time source.
    fn record_conflict(&mut self, node: NodeId, now_us: u64) {
        let Some(local) = &mut self.local_reads else { return };
        local.clock.record_conflict(now_us);
        self.get_peer_mut(node).conflict_until_us = now_us + CONFLICT_DURATION_US;
        self.monitor_peer(node, now_us);
    }

    /// Compares this node's clock with the `earliest_us` at which `sender` has sent a frame that has arrived.
    pub(super) fn check_send_time(&mut self, sender: NodeId, earliest_us: u64, now_us: u64) {
        if self.local_reads.as_ref().is_some_and(|local| local.clock.is_before(earliest_us)) {
            self.get_peer_mut(sender).early_arrival_until_us = now_us + CONFLICT_REPORT_DURATION_US;
            self.record_conflict(sender, now_us);
        }
    }

    fn get_read_durations(&self, now_us: u64) -> ReadDurations {
        let local = self.local_reads.as_ref().filter(|_| self.is_reading_locally(now_us));
        local.map(|local| local.durations).unwrap_or_default()
    }

    /// Runs at each tick: adapts the durations to `delays`, and keeps comparing the clock with the second one.
    pub fn update_local_reads(&mut self, delays: GroupDelays, now_us: u64) {
        // The heartbeats renew a conflict for as long as its cause lasts.
        for node in self.list_conflicting_nodes(now_us) {
            self.monitor_peer(node, now_us);
        }
        let Some(local) = &mut self.local_reads else { return };
        let error_us = local.clock.get_bound(now_us).map_or(0, ClockInterval::get_error_us);
        let promise_delay_us = compute_promise_delay_us(delays.max_round_trip_us);
        // A frame's age is measured from one end of an interval to the other end of a later one.
        let relied_us = delays.majority_round_trip_us + GRANT_MARGIN_US + 2 * error_us;
        local.durations = ReadDurations {
            promise_delay_us: (local.promise_delays).add_value(promise_delay_us, now_us),
            grant_us: (local.grants)
                .add_value(compute_grant_us(relied_us).min(GRANT_DURATION_US), now_us),
        };
        if now_us >= local.next_probe_us || !self.second_clock.has_interval() {
            local.next_probe_us = now_us + IDLE_PROBE_INTERVAL_US;
            self.second_clock.request_reading();
        }
    }

    /// Notes the frames that leave now with `promise`, and returns what their heartbeats say about it.
    pub(super) fn date_promise(&mut self, promise: Timestamp, now_us: u64) -> FlushPromises {
        if self.local_reads.is_none() {
            return FlushPromises { released: promise, date: None, is_reading: false };
        }
        let (durations, is_reading) =
            (self.get_read_durations(now_us), self.is_reading_locally(now_us));
        // Without a bound the durations are 0, so the promise is released and its date is unused.
        let interval = self.get_clock_bound(now_us).unwrap_or(ClockInterval::from_error(0, 0));
        let LocalReads { clock, promises, .. } = &mut **self.local_reads.get_or_insert_default();
        let date_us = promises.record_frames(promise, interval, durations, now_us);
        let released = promises.get_released_promise();
        let date = PromiseDate {
            promise_lead_us: promise.0 - released.0,
            earliest_us: clock.get_earliest_us(),
            date_offset_us: (date_us - interval.earliest_us) as u32,
            grant_us: durations.grant_us as u32,
            has_conflict: false,
        };
        FlushPromises { released, date: Some(date), is_reading }
    }

    /// Handles the `date` of a heartbeat of `sender`. `is_ordered` if no message before it is missing.
    pub(super) fn receive_date(
        &mut self,
        sender: NodeId,
        (heartbeat, date): (&Heartbeat, &PromiseDate),
        is_ordered: bool,
        now_us: u64,
    ) {
        let peer = self.peers.entry(sender).or_default();
        let link = &mut peer.link_state;
        link.grants_local_reads = true;
        link.read_grant_expiry_us =
            link.read_grant_expiry_us.max(now_us + u64::from(date.grant_us));
        if is_ordered {
            let dated_promise = date.get_dated_promise(heartbeat);
            let date_us = date.earliest_us.saturating_add(date.date_offset_us.into());
            link.dated_promise = link.dated_promise.max(dated_promise);
            peer.dated_promises.push_promise(dated_promise, date_us, link.promise);
        }
        self.check_send_time(sender, date.earliest_us, now_us);
        if date.has_conflict {
            self.record_conflict(sender, now_us);
        }
    }

    /// Returns the probe for the second clock.
    pub(super) fn create_interval_probe(&self, now_us: u64) -> Option<IntervalProbe> {
        let earliest_us = self.local_reads.as_ref()?.clock.get_earliest_us();
        Some(IntervalProbe { boot: self.boot, sent_at_us: now_us, earliest_us })
    }

    /// Takes the answer to `probe` of the second clock, which is `sender`.
    pub(super) fn record_interval_reading(
        &mut self,
        sender: NodeId,
        probe: IntervalProbe,
        interval: Option<ClockInterval>,
        now_us: u64,
    ) {
        let Some(second) = interval else {
            return self.second_clock.exclude_node(now_us + UNBOUNDED_EXCLUSION_US);
        };
        self.second_clock.record_interval();
        self.check_send_time(sender, second.earliest_us, now_us);
        if second.latest_us < probe.earliest_us {
            self.record_conflict(sender, now_us);
        }
        let Some(local) = &mut self.local_reads else { return };
        let Ok(own) = local.clock.get_bound(now_us) else { return };
        // A host that was frozen has an old time, so the later one counts.
        let latest_us = own.latest_us.max(second.latest_us);
        if local.proofs.back().is_none_or(|proof| proof.0 < probe.sent_at_us) {
            while local.proofs.pop_front_if(|proof| proof.0 + PROOF_RETENTION_US < now_us).is_some()
            {
            }
            local.proofs.push_back((probe.sent_at_us, local.promises.create_proof(latest_us)));
        }
    }
}

#[cfg(test)]
mod tests {
    use epochkv_consensus::BootId;

    use super::*;
    use crate::Settings;

    #[test]
    fn dates_are_unused_until_a_second_clock_has_answered() {
        let (mut links, peer) = (Links::new(NodeId(1), BootId(1), &Settings::default()), NodeId(2));
        let interval = ClockInterval::from_error(5_000, 10);
        links.start_local_reads();
        links.get_peer_mut(peer).dated_promises.push_promise(Timestamp(7), 1_000, Timestamp(0));
        links.set_clock_bound(Ok(interval), 0);
        assert_eq!(links.get_link_state(peer).promise, Timestamp(0));

        let probe = links.create_interval_probe(0).unwrap();
        links.record_interval_reading(peer, probe, Some(interval), 0);
        links.set_clock_bound(Ok(interval), 0);
        assert_eq!(links.get_link_state(peer).promise, Timestamp(7));
    }
}

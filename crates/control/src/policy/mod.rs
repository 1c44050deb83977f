//! Chooses each range's protocol from its measured round trips, demand and conflicts.
//!
//! `cost` predicts every permitted protocol's latency. A range *escapes* at once from a protocol that cannot keep up
//! (`escape`), and *improves* when the predicted gain has paid for the switch (`damping`). Decisions affect latency
//! only, so all state here is volatile and replicas need not agree on it.

mod candidates;
mod conflicts;
mod cost;
mod damping;
mod demand;
mod escape;
mod network;
mod reason;
mod settings;

use epochkv_consensus::{
    Cause, Epoch, MemberIndex, MemberSet, Pin, PinnedProtocol, ProtocolKind, RangeId,
};

use self::candidates::{get_active_pin, list_candidates};
use self::conflicts::ConflictDetector;
use self::cost::CostModel;
pub use self::cost::compute_promise_delay_us;
use self::damping::Damping;
use self::demand::{Demand, DemandEstimator};
pub use self::network::RoundTrips;
use self::network::{Network, RoundTripWindow};
pub use self::settings::PolicySettings;

/// The time between two comparisons of all protocols.
const COMPARISON_INTERVAL_US: u64 = 1_000_000;

/// The time after which a decision that has opened no epoch is repeated.
const ESCAPE_RETRY_US: u64 = 1_000_000;
const IMPROVEMENT_RETRY_US: u64 = 3_000_000;

/// The gain below which a range never switches, whatever its cost.
const MIN_GAIN_MS: f32 = 1.0;

/// On a faster network, disk syncs determine the cost of a switch.
const MIN_SWITCH_ROUND_TRIP_MS: f32 = 20.0;

/// Below this request rate, gains accumulate in proportion to the rate, because the estimates change slowly.
const FULL_EVIDENCE_REQUESTS_PER_S: f32 = 4.0;

/// The credit for timestamp order, in percent of its cost, for needing no escape at a burst of conflicts.
const CONTENTION_CREDIT_PERCENT: f32 = 11.0;

/// From this write rate outside the busiest region, the risk of a burst of conflicts counts in full.
const FULL_RISK_WRITES_PER_S: f32 = 4.0;

/// The coordinator stays unless another member's majority round trip is shorter by this factor.
const COORDINATOR_TOLERANCE: f32 = 1.1;

/// What the coordinator knows about its range at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Observation<'a> {
    /// The monotonic time.
    pub now_us: u64,
    /// The Unix time, against which pins expire.
    pub wall_ms: u64,
    /// The open epoch.
    pub epoch: &'a Epoch,
    /// The region of each member.
    pub regions: &'a [&'a str],
    /// The round trips between the members.
    pub round_trips: &'a RoundTrips,
    /// Whether a Multi-Paxos leader would answer its own reads locally.
    pub has_lease_reads: bool,
    /// The count of unexecuted commands at this replica.
    pub backlog_count: usize,
    /// The age of the oldest unexecuted command at this replica.
    pub backlog_age_us: u64,
}

/// A switch that the policy asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The successor's protocol.
    pub protocol: ProtocolKind,
    /// Whether to seal at once. Otherwise the switch goes through the configuration log.
    pub is_escape: bool,
    /// The measurements behind the decision.
    pub reason: String,
}

/// One replica's measurements and policy state. Every replica feeds it; only the coordinator evaluates it.
#[derive(Clone, Debug)]
pub struct RangePolicy {
    demand: DemandEstimator,
    conflicts: ConflictDetector,
    round_trips: RoundTripWindow,
    damping: Damping,
    has_lease_reads: bool,
    symptom_start_us: Option<u64>,
    next_escape_us: u64,
    next_comparison_us: u64,
    next_improvement_us: u64,
}

impl RangePolicy {
    /// Returns the policy of a range without measurements.
    pub fn new(now_us: u64) -> Self {
        Self {
            demand: DemandEstimator::new(now_us),
            conflicts: ConflictDetector::new(PolicySettings::default().escape_conflict_percent),
            round_trips: RoundTripWindow::default(),
            damping: Damping::default(),
            has_lease_reads: true,
            symptom_start_us: None,
            next_escape_us: now_us,
            next_comparison_us: now_us,
            next_improvement_us: now_us,
        }
    }

    /// Records a command on arrival at this replica. `origin` is the member that took it from the client.
    #[inline]
    pub fn record_write(&mut self, now_us: u64, origin: MemberIndex, key_hash: u64) {
        let conflict_weight = self.conflicts.record_write(now_us, origin, key_hash);
        self.demand.record_write(now_us, origin, conflict_weight);
    }

    /// Starts to load what [`Self::record_write`] will change into the cache.
    pub fn prefetch_write(&self, key_hash: u64) {
        self.conflicts.prefetch_slot(key_hash);
    }

    /// Records `count` reads that `origin` has served since its last report.
    pub fn record_reads(&mut self, now_us: u64, origin: MemberIndex, count: u32) {
        self.demand.record_reads(now_us, origin, count);
    }

    /// Records an opened epoch. The first one must be recorded too.
    pub fn record_epoch(&mut self, now_us: u64, epoch: &Epoch) {
        self.demand.advance_time(now_us);
        self.symptom_start_us = None;
        if self.damping.record_epoch(
            now_us,
            epoch,
            self.demand.get_demand(epoch.get_named_members()),
            self.demand.get_lagging_demand(epoch.get_named_members()),
        ) {
            self.conflicts.reset_run();
            self.next_escape_us = now_us;
        }
    }

    /// Returns the switch that is due, if any. Call it every 100 ms while the range has traffic; most calls only
    /// compare a few numbers. A decision that opens no epoch is repeated after a few seconds.
    pub fn evaluate(
        &mut self,
        settings: &PolicySettings,
        observation: &Observation,
    ) -> Option<Decision> {
        let Observation { now_us, wall_ms, epoch, .. } = *observation;
        self.demand.advance_time(now_us);
        let is_comparison_due = now_us >= self.next_comparison_us;
        if is_comparison_due {
            self.next_comparison_us = now_us + COMPARISON_INTERVAL_US;
            self.record_network(settings, observation);
        }
        let pin = get_active_pin(epoch, wall_ms);
        let escape = match epoch.protocol {
            _ if now_us < self.next_escape_us || pin.is_some_and(|pin| pin.is_strict) => None,
            ProtocolKind::Dependency => self.find_dependency_escape(settings, observation),
            ProtocolKind::Timestamp { .. } if is_comparison_due => {
                self.find_timestamp_escape(settings, observation, pin)
            }
            _ => None,
        };
        if escape.is_some() {
            self.next_escape_us = now_us + ESCAPE_RETRY_US;
            return escape;
        }
        if !is_comparison_due || now_us < self.next_improvement_us {
            return None;
        }
        let improvement = self.find_improvement(settings, observation, pin)?;
        self.next_improvement_us = now_us + IMPROVEMENT_RETRY_US;
        Some(improvement)
    }

    /// Returns the protocol for a recovery, a pin, a split or a move. `successor` has its final members, pin, cause
    /// and opening time, and the old protocol. That protocol stays if the members and the pin still permit it.
    ///
    /// `continuing` are the members that both epochs name with the same boot. Any other has to obtain the closed epoch's
    /// state before it opens the successor, so a recovery makes it the leader only if a pin or the majority needs it.
    /// The configuration log keeps its leader, because a node obtains that log before its key ranges.
    pub fn choose_protocol(
        &self,
        settings: &PolicySettings,
        successor: &Epoch,
        continuing: MemberSet,
        regions: &[&str],
        round_trips: &RoundTrips,
        now_us: u64,
    ) -> ProtocolKind {
        let pin = get_active_pin(successor, successor.opened_at_ms);
        let mut candidates = list_candidates(settings, successor, regions, pin);
        if successor.cause != Cause::Pin
            && pin.is_some_and(is_escapable)
            && successor.protocol != ProtocolKind::Dependency
        {
            candidates = list_candidates(settings, successor, regions, None);
        }
        if matches!(successor.protocol, ProtocolKind::Timestamp { .. })
            && candidates.iter().any(is_timestamp_order)
        {
            // The range may have no conflict estimate yet. A recovery also makes a returned member a proposer again.
            candidates.retain(is_timestamp_order);
            let proposers = successor.get_named_members();
            if successor.cause == Cause::Recovery {
                return ProtocolKind::Timestamp { proposers };
            }
        }
        let has_continuing_leader = |protocol: &ProtocolKind| matches!(protocol, ProtocolKind::MultiPaxos { leader } if continuing.contains(*leader));
        if successor.cause == Cause::Recovery
            && successor.range != RangeId::CONFIGURATION
            && matches!(successor.protocol, ProtocolKind::MultiPaxos { .. })
            && (successor.get_quorum_size()..successor.get_named_members().len())
                .contains(&continuing.len())
            && candidates.iter().any(has_continuing_leader)
        {
            candidates.retain(has_continuing_leader);
        }
        if candidates.contains(&successor.protocol) {
            return successor.protocol;
        }
        let observation = Observation {
            now_us,
            wall_ms: successor.opened_at_ms,
            epoch: successor,
            regions,
            round_trips,
            has_lease_reads: self.has_lease_reads,
            backlog_count: 0,
            backlog_age_us: 0,
        };
        let cheapest = self.build_model(settings, &observation).find_cheapest(candidates);
        cheapest.map_or(successor.protocol, |(protocol, _)| protocol)
    }

    /// Returns the write rate of the last few seconds.
    pub fn get_writes_per_s(&self, now_us: u64) -> f64 {
        self.demand.get_advanced_copy(now_us).writes_per_s.into()
    }

    /// Returns the read rate of the last few seconds, over all members.
    pub fn get_reads_per_s(&self, now_us: u64) -> f64 {
        self.demand.get_advanced_copy(now_us).reads_per_s.into()
    }

    fn record_network(&mut self, settings: &PolicySettings, observation: &Observation) {
        let Observation { now_us, epoch, round_trips, has_lease_reads, .. } = *observation;
        if settings.has_damping {
            self.round_trips.record_if_due(now_us, epoch, round_trips);
        }
        let round_trip_ms =
            Network::new(epoch, round_trips).get_mean_majority_ms(epoch.get_named_members());
        self.conflicts.set_parameters(round_trip_ms, settings.escape_conflict_percent);
        self.has_lease_reads = has_lease_reads;
    }

    fn find_improvement(
        &mut self,
        settings: &PolicySettings,
        observation: &Observation,
        pin: Option<&Pin>,
    ) -> Option<Decision> {
        let Observation { now_us, epoch, regions, .. } = *observation;
        let model = self.build_model(settings, observation);
        let candidates = list_candidates(settings, epoch, regions, pin);
        let is_permitted = candidates.contains(&epoch.protocol);
        let (protocol, cost_ms) = model.find_cheapest(candidates)?;
        let (is_due, summary) = if is_permitted {
            // The window still has the samples of a delay that has ended.
            let networks = vec![(Network::new(epoch, observation.round_trips), 1.0)];
            let present = CostModel { networks, ..model.clone() };
            let is_better_now =
                present.compute_cost_ms(protocol) < present.compute_cost_ms(epoch.protocol);
            let current_cost_ms = model.compute_cost_ms(epoch.protocol);
            let gain_ms = current_cost_ms - cost_ms - get_min_gain_ms(settings, current_cost_ms);
            (
                self.demand.has_evidence()
                    && self.accumulate_gain(settings, &model, gain_ms)
                    && is_better_now,
                "lower latency",
            )
        } else if pin.is_some() {
            let has_few_conflicts =
                100.0 * model.demand.conflict_share < settings.escape_conflict_percent / 3.0;
            (has_few_conflicts || !pin.is_some_and(is_escapable), "return to the pin")
        } else if settings.has_local_reads {
            (true, "local reads need timestamp order")
        } else {
            (true, "protocol permitted only by a pin")
        };
        let has_demand_changed = |previous: &Demand, lagging: &Demand| {
            model.demand.differs_from(previous)
                || model.is_gain_caused_by_demand(epoch.protocol, protocol, previous)
                || model.is_gain_caused_by_demand(epoch.protocol, protocol, lagging)
        };
        if !is_due
            || settings.has_damping
                && self.damping.is_dwelling(settings, now_us, has_demand_changed)
        {
            return None;
        }
        let reason = format!(
            "{summary} at {:.0} writes/s and {:.0} reads/s; {}",
            self.demand.writes_per_s,
            self.demand.reads_per_s,
            reason::describe_prediction(observation, &model, protocol)
        );
        Some(Decision { protocol, is_escape: false, reason })
    }

    fn accumulate_gain(
        &mut self,
        settings: &PolicySettings,
        model: &CostModel,
        gain_ms: f32,
    ) -> bool {
        if !settings.has_damping {
            return gain_ms > 0.0;
        }
        let evidence = ((self.demand.writes_per_s + self.demand.reads_per_s)
            / FULL_EVIDENCE_REQUESTS_PER_S)
            .min(1.0);
        let round_trip_ms = model.get_mean_majority_ms().max(MIN_SWITCH_ROUND_TRIP_MS);
        let switch_cost = round_trip_ms * settings.switch_cost_ms as f32 / 1e3;
        self.damping.accumulate_gain(
            gain_ms,
            evidence * COMPARISON_INTERVAL_US as f32 / 1e6,
            switch_cost,
        )
    }

    fn build_model(&self, settings: &PolicySettings, observation: &Observation) -> CostModel {
        let Observation { now_us, epoch, round_trips, has_lease_reads, .. } = *observation;
        let named = epoch.get_named_members();
        let estimator = self.demand.get_advanced_copy(now_us);
        let demand = estimator.get_demand(named);
        let other_share = 1.0 - demand.get_top_write_share();
        let [writes_per_s, _] = estimator.estimate_rates();
        let contention_risk =
            match settings.allows_timestamp_order && settings.anticipates_conflicts {
                true => (writes_per_s * other_share / FULL_RISK_WRITES_PER_S).min(1.0),
                false => 0.0,
            };
        CostModel {
            networks: self.round_trips.get_networks(now_us, epoch, round_trips),
            named,
            demand,
            tail_weight: 0.5,
            has_local_reads: settings.has_local_reads,
            has_lease_reads,
            timestamp_surcharge_percent: settings.timestamp_surcharge_percent,
            timestamp_credit_percent: contention_risk * CONTENTION_CREDIT_PERCENT,
        }
    }
}

/// Returns the leader in Multi-Paxos. Otherwise returns the named member with the shortest majority round trip,
/// whose switches finish first; `epoch.coordinator` wins a near tie, because it has the window of round trips.
pub fn choose_coordinator(epoch: &Epoch, round_trips: &RoundTrips) -> MemberIndex {
    if let ProtocolKind::MultiPaxos { leader } = epoch.protocol {
        return leader;
    }
    let network = Network::new(epoch, round_trips);
    let get_rank = |member: MemberIndex| {
        (network.get_majority_ms(member) + MIN_GAIN_MS)
            * if member == epoch.coordinator { 1.0 } else { COORDINATOR_TOLERANCE }
    };
    epoch
        .get_named_members()
        .iter()
        .min_by(|&a, &b| get_rank(a).total_cmp(&get_rank(b)))
        .unwrap_or(epoch.coordinator)
}

fn get_min_gain_ms(settings: &PolicySettings, current_cost_ms: f32) -> f32 {
    MIN_GAIN_MS.max(current_cost_ms * settings.min_gain_percent / 100.0)
}

/// Returns whether an escape can take a range out of the pinned protocol. Other escapes stay inside their pin.
fn is_escapable(pin: &Pin) -> bool {
    pin.protocol == PinnedProtocol::Dependency && !pin.is_strict
}

fn is_timestamp_order(protocol: &ProtocolKind) -> bool {
    matches!(protocol, ProtocolKind::Timestamp { .. })
}

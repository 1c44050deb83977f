//! What the coordinator of a healthy epoch does at each tick, and its switches for the policy and for maintenance.

use epochkv_consensus::{Cause, RangeId};
use epochkv_control::{ConfigCommand, Observation, PlannedChange};

use super::Range;
use super::horizon::HorizonState;
use super::learner_failures::LearnerFailures;
use super::planned_changes::LatestChange;
use super::successors::Intent;
use crate::context::NodeContext;
use crate::format::Transition;

/// How long after its last request a range keeps running the policy.
const POLICY_DURATION_US: u64 = 30_000_000;
/// The time between the requests and reminders that a coordinator repeats.
const REMINDER_INTERVAL_US: u64 = 1_000_000;
const SPLIT_INTERVAL_US: u64 = 5_000_000;
/// A smaller range may hold as many tombstones as one of this size.
const MIN_COMPACTION_BASE_BYTES: u64 = 8 << 20;

/// The coordinator's timers. Every replica keeps them, because the role moves.
#[derive(Debug, Default)]
pub(crate) struct CoordinatorState {
    pub horizon: HorizonState,
    pub planned: Option<PlannedChange>,
    pub(super) latest_change: LatestChange,
    /// The moves that have timed out since the last one that was ready.
    pub(super) move_timeout_count: u32,
    pub(super) learner_failures: LearnerFailures,
    pub(super) next_reminder_us: u64,
    next_split_us: u64,
    next_compaction_us: Option<u64>,
    next_verification_us: Option<u64>,
    pub(super) next_purge_us: u64,
}

/// Returns whether the timer `next_us` is due, and then restarts it.
pub(super) fn restart_timer(next_us: &mut u64, interval_us: u64, now_us: u64) -> bool {
    let is_due = now_us >= *next_us;
    if is_due {
        *next_us = now_us + interval_us;
    }
    is_due
}

impl Range {
    /// Runs at each tick. Returns whether the range needs no further tick until its next input.
    pub(super) fn coordinate_epoch(&mut self, context: &mut NodeContext) -> bool {
        let is_reminder_due = restart_timer(
            &mut self.data.volatile.coordination.next_reminder_us,
            REMINDER_INTERVAL_US,
            context.get_time_us(),
        );
        let intent = (self.take_planned_change(is_reminder_due, context))
            .or_else(|| self.run_policy(context))
            .or_else(|| self.find_maintenance_switch(context))
            .or_else(|| self.find_retention_switch(context.get_time_us()))
            .or_else(|| self.find_purge_switch(context))
            .or_else(|| self.find_read_timestamp_switch(context.get_time_us()));
        if let Some(intent) = intent {
            self.start_switch(intent, context);
            return false;
        }
        let has_horizon_work =
            self.advance_horizon(context) | self.trace_version_2_removal(context);
        self.request_split(context);
        if is_reminder_due {
            self.report_unreachable_members(context);
            self.send_size_to_full_members(context);
        }
        let (epoch, volatile) = (self.get_epoch(), &self.data.volatile);
        !has_horizon_work
            && volatile.coordination.planned.is_none()
            && !self.needs_policy(context)
            && self.data.durable.unrecorded.is_empty()
            && epoch.get_named_members() == epoch.get_all_members()
    }

    /// Returns whether the range has recent requests, or its first reads would not be local.
    fn needs_policy(&self, context: &NodeContext) -> bool {
        let last_request_us = self.data.volatile.last_request_us;
        (last_request_us > 0 && context.get_time_us() < last_request_us + POLICY_DURATION_US)
            || context.get_settings().policy.needs_timestamp_order(self.get_epoch())
    }

    fn run_policy(&mut self, context: &mut NodeContext) -> Option<Intent> {
        if self.data.id == RangeId::CONFIGURATION || !self.needs_policy(context) {
            return None;
        }
        let log = self.replica.get_log();
        let epoch = log.get_epoch();
        let (round_trips, true) = self.data.get_round_trips(epoch.get_named_members(), context)
        else {
            return None;
        };
        let regions: Vec<_> =
            self.data.nodes.iter().map(|&node| context.get_region(node)).collect();
        let observation = Observation {
            now_us: context.get_time_us(),
            wall_ms: context.get_cluster_time_ms(),
            epoch,
            regions: &regions,
            round_trips: &round_trips,
            has_lease_reads: context.has_lease_reads(),
            backlog_count: log.get_unexecuted_count(),
            backlog_age_us: self.get_backlog_age_us(context.get_time_us()),
        };
        let decision =
            self.data.volatile.policy.evaluate(&context.get_settings().policy, &observation)?;
        // The policy repeats a decision that opens no epoch.
        if !context.backoff.admit_policy_switch(decision.is_escape, context.get_time_us()) {
            context.count_event("policy_switch_postponed");
            return None;
        }
        if decision.is_escape {
            context.count_event("switch_escape");
            return Some(Intent {
                protocol: Some(decision.protocol),
                ..Intent::new(Cause::Escape, decision.reason)
            });
        }
        let (range, epoch_number, protocol, reason) =
            (epoch.range, epoch.number, decision.protocol, decision.reason);
        context.events.queue_command(ConfigCommand::RequestProtocol {
            range,
            epoch_number,
            protocol,
            reason,
        });
        None
    }

    /// Returns the periodic switch that is due. A closing is the only point that all replicas pass in the same state.
    fn find_maintenance_switch(&mut self, context: &NodeContext) -> Option<Intent> {
        let (now_us, settings) = (context.get_time_us(), context.get_settings());
        let stats = self.data.durable.state.get_stats();
        // The first wait differs by range, so that the ranges do not all switch at once.
        let phase = xxhash_rust::xxh3::xxh3_64(&self.data.id.0.to_le_bytes());
        let is_due = |next_us: &mut Option<u64>, interval_us: u64| {
            restart_timer(
                next_us.get_or_insert(now_us + interval_us + phase % interval_us.max(1)),
                interval_us,
                now_us,
            )
        };
        let coordination = &mut self.data.volatile.coordination;
        if is_due(&mut coordination.next_verification_us, settings.verification_interval_ms * 1000)
        {
            return Some(Intent::from_transition(
                Transition::Verification,
                "periodic comparison of the replicas".to_owned(),
            ));
        }
        let base_bytes = stats.data_bytes.max(MIN_COMPACTION_BASE_BYTES);
        let exceeds_tombstone_limit = stats.tombstone_bytes
            > (base_bytes / 100).saturating_mul(settings.max_tombstone_percent);
        (exceeds_tombstone_limit
            && is_due(&mut coordination.next_compaction_us, settings.compaction_interval_ms * 1000))
        .then(|| {
            let reason =
                format!("tombstones take {} of {} bytes", stats.tombstone_bytes, stats.data_bytes);
            Intent::from_transition(Transition::Compaction, reason)
        })
    }

    fn request_split(&mut self, context: &mut NodeContext) {
        let (volatile, settings) = (&mut self.data.volatile, context.get_settings());
        let Some(store) = self
            .data
            .durable
            .state
            .find_store()
            .filter(|_| context.get_time_us() >= volatile.coordination.next_split_us)
        else {
            return;
        };
        let stored_bytes = store.get_memory_use().stored_bytes;
        let (keys, reason) = if stored_bytes > settings.max_range_bytes {
            let reason =
                format!("{stored_bytes} bytes exceed max_range_bytes {}", settings.max_range_bytes);
            (Vec::from_iter(store.find_median_key()), reason)
        } else {
            let mut keys =
                volatile.sampler.find_split_keys(&settings.policy, context.get_time_us());
            keys.retain(|key| self.data.interval.contains(key));
            if keys.is_empty() {
                return;
            }
            (
                keys,
                format!(
                    "split by load at {:.0} writes/s",
                    volatile.policy.get_writes_per_s(context.get_time_us())
                ),
            )
        };
        volatile.coordination.next_split_us = context.get_time_us() + SPLIT_INTERVAL_US;
        if !keys.is_empty() {
            context.events.queue_command(ConfigCommand::Split { keys, reason });
        }
    }

    fn report_unreachable_members(&self, context: &mut NodeContext) {
        let timeout_us = context.get_settings().replacement_timeout_ms * 1000;
        let epoch = self.get_epoch();
        for node in
            self.iter_other_nodes(epoch.get_all_members().subtract(epoch.get_named_members()))
        {
            if context
                .links
                .find_peer(node)
                .is_some_and(|peer| peer.get_silence_us(context.get_time_us()) > timeout_us)
            {
                context.events.report_unreachable(self.data.id, node, context.get_time_us());
            }
        }
    }
}

//! How the coordinator advances the horizon, by which request records and tombstones age.
//!
//! The horizon never advances by more than the time that has passed, whatever the wall clocks say. The range's expiry
//! time, before which it deletes request records, moves with the horizon and stays behind the wall clocks. When the
//! clocks have settled far from it, after a jump or a downtime, a switch realigns it and leaves the horizon as it is.

use bytes::Bytes;
use epochkv_kv::{Command, ExpiryChange, GENERATED_LIFETIME_S, Operation, RemovalStep, Store};
use xxhash_rust::xxh3::xxh3_64;

use super::Range;
use super::coordinator::restart_timer;
use super::successors::Intent;
use crate::Request;
use crate::context::NodeContext;
use crate::format::Transition;
use crate::state_machine::{
    HORIZON_REQUEST_NUMBER, encode_horizon, encode_watch_offset, encode_write,
};

/// The expiry time needs no realignment if it is this near to a time that the settled clocks have shown. It is below
/// the lifetime of generated request IDs.
const MAX_MISALIGNMENT_S: u32 = 30;
/// How long the clocks must run steadily before a horizon of cluster version 1 counts as wrong, instead of them.
const REOPENING_DELAY_US: u64 = 30_000_000;
/// The records of a nearer time are left to expire when it comes.
const MIN_ABANDONED_LEAD_S: u32 = 3_600;
/// The time in which a range serves between two switches that change its request records.
const RETENTION_SWITCH_INTERVAL_US: u64 = 1_000_000;
/// How far unsettled clocks may be from the expiry time when they set the cutoff of a version 2 removal's trace.
const MAX_TRACE_CLOCK_ERROR_S: u32 = 120;
/// The shortest time between two horizons that watches request.
const MIN_REQUESTED_INTERVAL_US: u64 = 1_500_000;
/// How far the watch clock of a watched range may fall behind Unix time.
const MAX_WATCH_CLOCK_LAG_S: u32 = 4;

/// The timers of the horizon.
#[derive(Debug, Default)]
pub(crate) struct HorizonState {
    pub has_new_writes: bool,
    /// The highest horizon minus the monotonic time at which this replica held it, in milliseconds.
    offset_ms: Option<i64>,
    next_proposal_us: u64,
    proposed_at_us: u64,
    /// A watch has asked for the next horizon. That needs cluster version 5.
    is_requested: bool,
    next_switch_us: u64,
    next_trace_us: u64,
    has_reported_future: bool,
    has_reported_open_trace: bool,
}

impl HorizonState {
    /// Notes that the replica holds `horizon_s`, and returns the highest horizon that the time since the start of the
    /// replica justifies.
    pub fn observe_horizon(&mut self, horizon_s: u32, now_us: u64) -> u32 {
        let now_ms = (now_us / 1000) as i64;
        let offset_ms = i64::from(horizon_s) * 1000 - now_ms;
        let offset_ms =
            *self.offset_ms.insert(self.offset_ms.map_or(offset_ms, |known| known.max(offset_ms)));
        u32::try_from((now_ms + offset_ms) / 1000).unwrap_or(horizon_s)
    }

    /// Returns the next horizon, and the change of the expiry time that the clocks call for.
    fn plan_advance(
        &mut self,
        store: &Store,
        horizon_s: u32,
        is_full: bool,
        context: &NodeContext,
    ) -> Option<(u32, Option<ExpiryChange>)> {
        let now_s = context.get_wall_clock().get_trusted_s(context.get_time_us())?;
        if store.must_reopen(now_s, horizon_s) {
            // Clocks that are behind look the same, and a reopening at their time would let deleted IDs execute again.
            let Some(used_from_s) = (context.get_settings().fast_clocks_from_s)
                .filter(|&from_s| ExpiryChange::create_reopening(now_s, from_s).is_some())
            else {
                if !std::mem::replace(&mut self.has_reported_future, true) {
                    tracing::warn!(
                        lead_s = horizon_s - now_s,
                        "the expiry time of request IDs is ahead of the clocks; correct the clocks, or if they are right, set fast_clocks_from_s, which must be in the future"
                    );
                }
                return None;
            };
            // After a forward jump the later time is the safe one, so that need not settle.
            let now_s = (context.get_wall_clock())
                .find_steady_time_s(REOPENING_DELAY_US, context.get_time_us())?;
            let change = match store.must_reopen(now_s, horizon_s) {
                true => Some(ExpiryChange::create_reopening(now_s, used_from_s)?),
                false => None,
            };
            return Some((horizon_s, change));
        }
        let expiry_time_s = store.get_expiry_time_s(horizon_s);
        let wall_limit_s = horizon_s.saturating_add(now_s.saturating_sub(expiry_time_s));
        let elapsed_limit_s = self.observe_horizon(horizon_s, context.get_time_us());
        let Some(steady_since_s) = context.get_wall_clock().find_settled_since_s() else {
            // The clocks may be a year ahead until they are corrected in a few seconds.
            return Some((wall_limit_s.min(elapsed_limit_s), None));
        };
        let elapsed_expiry_time_s = expiry_time_s.saturating_add(elapsed_limit_s - horizon_s);
        // Time that passed while the clocks were behind must not let a later jump move the horizon.
        self.offset_ms = None;
        let is_aligned = expiry_time_s <= now_s.saturating_add(MAX_MISALIGNMENT_S)
            && (expiry_time_s.saturating_add(MAX_MISALIGNMENT_S) >= steady_since_s
                || elapsed_expiry_time_s.saturating_add(MAX_MISALIGNMENT_S) >= now_s);
        let next_s = if is_aligned { wall_limit_s } else { wall_limit_s.min(elapsed_limit_s) };
        self.observe_horizon(next_s, context.get_time_us());
        let unreached_s =
            store.find_unreached_expiry_s(if is_aligned { now_s } else { steady_since_s }, next_s);
        let change = (!is_aligned || unreached_s.is_some()).then(|| {
            let start_s = store
                .find_next_expiry_s(steady_since_s)
                .map_or(now_s, |start_s| start_s.min(now_s));
            ExpiryChange::Realign { now_s, start_s, unreached_s }
        });
        let steady_duration_s = now_s.saturating_sub(steady_since_s);
        let plan_change =
            || is_full.then(|| plan_abandonment(store, steady_duration_s, context))?;
        Some((next_s, change.or_else(plan_change)))
    }
}

/// Returns the change that frees the records of the IDs that were generated during a forward jump, which would otherwise
/// stay until its times really come. Other IDs that expire at those times lose their results, so only a full range makes it.
///
/// Those times may be the right ones, and the backward step that ended them wrong. So their records stay until their lifetime
/// has elapsed, for which `steady_duration_s`, the time since the last jump, is a lower bound.
fn plan_abandonment(
    store: &Store,
    steady_duration_s: u32,
    context: &NodeContext,
) -> Option<ExpiryChange> {
    // A minority of slow clocks must not make the present look like the future.
    let now_s = context.get_wall_clock().get_latest_time_s(context.get_time_us())?;
    let extension = &context.get_metadata().extension;
    (extension.stamp_history.abandoned_times.iter().chain(&extension.times_before_backward_steps))
        .filter(|times| times.start > now_s.saturating_add(MIN_ABANDONED_LEAD_S))
        .find_map(|times| find_abandonment(store, times, steady_duration_s))
}

/// Returns the change that frees the records of one lifetime that were created at `times`, at least `elapsed_s` ago.
fn find_abandonment(
    store: &Store,
    times: &std::ops::Range<u32>,
    elapsed_s: u32,
) -> Option<ExpiryChange> {
    let created_s = times.start - MAX_MISALIGNMENT_S..times.end.saturating_add(MAX_MISALIGNMENT_S);
    let find_lifetime_s = |max_s| store.find_most_frequent_lifetime_s(created_s.clone(), max_s);
    // The last IDs of `created_s` are younger than `times`.
    let elapsed_s = elapsed_s.saturating_sub(MAX_MISALIGNMENT_S);
    // Each lifetime takes one of the range's few intervals, so a rare one waits for the most frequent.
    let lifetime_s = (find_lifetime_s(u32::MAX).filter(|&lifetime_s| lifetime_s <= elapsed_s))
        .or_else(|| find_lifetime_s(GENERATED_LIFETIME_S))?;
    let [start_s, end_s] =
        [created_s.start, created_s.end].map(|time_s| time_s.saturating_add(lifetime_s));
    store.can_abandon(start_s..end_s).then_some(ExpiryChange::Abandon { start_s, end_s })
}

impl Range {
    /// Tells the node which times its new request IDs must avoid.
    pub fn report_expired_times(&self, context: &mut NodeContext) {
        let state = &self.data.durable.state;
        let intervals = state.find_store().map(|store| store.iter_expired_times(state.horizon_s));
        intervals.into_iter().flatten().for_each(|times| context.record_expired_times(times));
    }

    /// Makes a later horizon due soon, also in an idle range. It has an effect only at the coordinator.
    pub fn request_horizon(&mut self) {
        let horizon = &mut self.data.volatile.coordination.horizon;
        (horizon.has_new_writes, horizon.is_requested) = (true, true);
        horizon.next_proposal_us =
            horizon.next_proposal_us.min(horizon.proposed_at_us + MIN_REQUESTED_INTERVAL_US);
    }

    /// Proposes a later horizon when one is due. Returns whether the range will need one, or a switch for its records.
    pub(super) fn advance_horizon(&mut self, context: &mut NodeContext) -> bool {
        let is_full = self.find_fullest_member(context).is_some();
        // A purge removes only the tombstones from before the horizon, and a full range gets no write that would advance it.
        let awaits_purge = is_full && self.has_purgeable_share();
        let (state, horizon) =
            (&self.data.durable.state, &mut self.data.volatile.coordination.horizon);
        let Some(store) = state.find_store() else { return false };
        // An idle range is confirmed too, so that it never takes a later backward jump for a horizon in the future.
        let must_confirm = store.has_unconfirmed_horizon();
        let has_work = must_confirm
            || awaits_purge
            || store.has_expiring_requests()
            || store.has_expiry_changes()
            || store.is_removing_requests();
        if !has_work && !horizon.has_new_writes {
            return false;
        }
        let interval_us = context.get_settings().horizon_interval_ms * 1000;
        if context.get_time_us() < horizon.next_proposal_us {
            return true;
        }
        // The interval starts only once the clocks are usable, because new request IDs may wait for a repair.
        let Some((horizon_s, change)) =
            horizon.plan_advance(store, state.horizon_s, is_full, context)
        else {
            return true;
        };
        horizon.next_proposal_us = context.get_time_us() + interval_us;
        horizon.proposed_at_us = context.get_time_us();
        horizon.has_new_writes = false;
        let is_due = horizon_s > state.horizon_s || change.is_some() || must_confirm;
        if std::mem::take(&mut horizon.is_requested)
            && let Some(now_s) = context.get_wall_clock().get_trusted_s(context.get_time_us())
            && let offset_s = now_s.saturating_sub(horizon_s)
            && offset_s.saturating_sub(store.get_watch_clock().get_offset_s())
                > MAX_WATCH_CLOCK_LAG_S
        {
            context.count_event("watch_offset_raised");
            self.submit_payload(HORIZON_REQUEST_NUMBER, 0, encode_watch_offset(offset_s), context);
        }
        if is_due {
            let payload = encode_horizon(horizon_s, change);
            self.submit_payload(HORIZON_REQUEST_NUMBER, 0, payload, context);
        }
        has_work
    }

    /// Returns whether `request` must be refused, because it may repeat a write whose record a removal of cluster version 2 has deleted.
    pub fn needs_removal_trace(&self, request: &Request) -> bool {
        self.data.has_incomplete_trace
            && request.has_command(|command| self.needs_removal_trace_for(command))
    }

    /// Like [`Self::needs_removal_trace`], for one command.
    pub fn needs_removal_trace_for(&self, command: &epochkv_kv::Command) -> bool {
        self.data.has_incomplete_trace
            && self
                .data
                .durable
                .state
                .find_store()
                .is_some_and(|store| store.needs_complete_trace(command))
    }

    /// Proposes the trace that a removal of cluster version 2 did not leave. Returns whether the range still lacks a part of it.
    pub fn trace_version_2_removal(&mut self, context: &mut NodeContext) -> bool {
        let now_us = context.get_time_us();
        if !self.data.has_incomplete_trace {
            return false;
        }
        let (state, keys) = (&self.data.durable.state, &self.get_epoch().interval);
        let Some(store) = state.find_store() else { return false };
        let Some(now_s) = context.get_wall_clock().get_trusted_s(now_us) else { return true };
        let mut removed_ids = store.export_removed_ids(keys);
        // The cutoff is final: an early one misses removed IDs, and a late one expires new IDs.
        if context.get_wall_clock().find_settled_since_s().is_some()
            || now_s.abs_diff(store.get_expiry_time_s(state.horizon_s)) <= MAX_TRACE_CLOCK_ERROR_S
        {
            removed_ids = removed_ids.close_cutoffs(now_s);
        } else if !store.has_untraced_removal() {
            let horizon = &mut self.data.volatile.coordination.horizon;
            if !std::mem::replace(&mut horizon.has_reported_open_trace, true) {
                tracing::warn!(
                    range = %self.data.id,
                    "request IDs were removed under cluster version 2; new IDs with a lifetime of over an hour are refused as unavailable until the clocks have settled"
                );
            }
            return true;
        }
        let command = Command {
            key: keys.start.clone().max(Bytes::from_static(b"\0")),
            request_id: "removal".into(),
            operation: Operation::Removal(Box::new(RemovalStep::AdoptRemovedIds(removed_ids))),
        };
        let next_us = &mut self.data.volatile.coordination.horizon.next_trace_us;
        if restart_timer(next_us, RETENTION_SWITCH_INTERVAL_US, now_us) {
            let payload = encode_write(&command, now_s);
            self.submit_payload(HORIZON_REQUEST_NUMBER, xxh3_64(&command.key), payload, context);
        }
        true
    }

    /// Returns the switch whose closing makes the requested changes of the request records.
    pub(super) fn find_retention_switch(&mut self, now_us: u64) -> Option<Intent> {
        let store = self.data.durable.state.find_store()?;
        let reason = match (store.has_expiry_changes(), store.is_removing_requests()) {
            (true, _) => "the expiry of request IDs follows the clocks",
            (_, true) => "removal of permanent request IDs",
            _ => return None,
        };
        let next_us = &mut self.data.volatile.coordination.horizon.next_switch_us;
        restart_timer(next_us, RETENTION_SWITCH_INTERVAL_US, now_us)
            .then(|| Intent::from_transition(Transition::Compaction, reason.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::{encode_command, format_request_id_with_lifetime};

    use super::*;

    const NOW_S: u32 = 1_800_000_000;
    const JUMPED_S: u32 = NOW_S + 365 * 86_400;

    /// Stores 1,000 records of `lifetimes_s`, and returns the count that the abandonments leave at each of `elapsed_times_s`.
    fn count_remaining_records(lifetimes_s: &[u32], elapsed_times_s: &[u32]) -> Vec<usize> {
        let mut store = Store::new(0);
        for (random, &lifetime_s) in (0..1_000).zip(lifetimes_s.iter().cycle()) {
            let request_id =
                format_request_id_with_lifetime(u64::from(JUMPED_S) * 1000, random, lifetime_s);
            let command = Command { key: "key".into(), request_id, operation: Operation::Resolve };
            let mut payload = Vec::new();
            encode_command(&command, &mut payload);
            store
                .apply_command(
                    &payload,
                    epochkv_kv::CommandTime::new(NOW_S, Some(NOW_S)),
                    &mut epochkv_kv::DiscardingSink,
                )
                .unwrap();
        }
        let count_records = |&elapsed_s: &u32| {
            while let Some(change) = find_abandonment(&store, &(JUMPED_S..JUMPED_S + 3), elapsed_s)
            {
                store.request_expiry_change(Some(change), NOW_S);
                store.activate_expiry_changes(NOW_S);
            }
            store.iter_backup_items().count()
        };
        elapsed_times_s.iter().map(count_records).collect()
    }

    #[test]
    fn records_from_a_forward_jump_are_freed_when_their_lifetime_has_elapsed() {
        assert_eq!(count_remaining_records(&[86_400], &[86_429, 86_430]), [1_000, 0]);
        assert_eq!(
            count_remaining_records(&[600, 600, 3_600, 60], &[90, 630, 3_630]),
            [750, 250, 0]
        );
    }

    /// A known issue: generated IDs wait only until the clocks have settled, which takes a minute on a full node.
    #[test]
    #[should_panic(expected = "records are freed early")]
    fn records_of_generated_ids_stay_until_their_lifetime_has_elapsed() {
        assert_eq!(count_remaining_records(&[60], &[89]), [1_000], "records are freed early");
    }

    /// The rare lifetimes are the shortest, and more than a range has intervals.
    #[test]
    fn rare_lifetimes_leave_an_interval_for_the_most_frequent() {
        let lifetimes_s = Vec::from_iter((1..=9).map(|index| 300 * index).chain([3_600; 991]));
        let counts = count_remaining_records(&lifetimes_s, &[3_629, 3_630]);
        assert!(counts[0] == 1_000 && counts[1] < 9, "{counts:?}");
    }

    /// A known issue: each lifetime takes an interval, and a range has too few.
    #[test]
    #[should_panic(expected = "records stay")]
    fn records_of_many_distant_lifetimes_are_freed() {
        let lifetimes_s = Vec::from_iter((1..=20).map(|index| 300 * index));
        assert_eq!(count_remaining_records(&lifetimes_s, &[86_400]), [0], "records stay");
    }
}

//! Replays one key's operations in version order.
//!
//! A *group* is the operations that saw one version: any number that changed nothing, and then at most one applied
//! write. The former commute, so the groups determine the order. Each operation gets the earliest linearization
//! point that the order permits; if that is after its completion, no assignment of points exists.
//!
//! Between two groups the version may have a gap. Two things can fill it: a rise of the version while the key is
//! absent, and writes with an unknown outcome. Only this needs a search, which is depth-first.

use std::hash::{Hash, Hasher};

use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::Xxh3;

use crate::model::{KeyState, get_observed_version, infer_observed_value, is_applied};
use crate::requests::Operations;
use crate::{CheckOptions, Event, Operation, Outcome, Violation, ViolationKind};

/// By default the search visits at most this many operations, plus [`STEP_LIMIT_PER_OPERATION`] for each operation.
pub(crate) const BASE_STEP_LIMIT: usize = 20_000_000;
const STEP_LIMIT_PER_OPERATION: usize = 16;
/// The steps that are charged for a queued prefix, so that the step limit also bounds the memory.
const STEPS_PER_PREFIX: usize = 8;

/// A linearized prefix.
#[derive(Clone, Default)]
struct Prefix<'a> {
    state: KeyState,
    /// Whether `state` is not determined yet, because the history starts from an unknown state.
    is_state_unknown: bool,
    /// The index of the next versioned operation.
    versioned_index: usize,
    /// The index of the next scan that did not list the key.
    scan_index: usize,
    /// The linearized operation with the latest invocation. No later linearization point is before that time.
    latest: Option<&'a Event>,
    /// The value of `latest` when `state` was created.
    latest_at_last_write: Option<&'a Event>,
    /// The write that created `state`.
    last_write: Option<&'a Event>,
    /// The sorted request IDs of the linearized unknown writes.
    used_request_ids: Vec<u64>,
}

impl<'a> Prefix<'a> {
    fn get_time_us(&self) -> u64 {
        self.latest.map_or(0, |event| event.invoked_us)
    }

    fn advance_time(&mut self, event: &'a Event) {
        if event.invoked_us >= self.get_time_us() {
            self.latest = Some(event);
        }
    }

    fn apply_write(&mut self, write: &'a Event, next_state: KeyState) {
        self.advance_time(write);
        (self.state, self.is_state_unknown) = (next_state, false);
        (self.last_write, self.latest_at_last_write) = (Some(write), self.latest);
    }

    fn compute_fingerprint(&self) -> u128 {
        let mut hasher = Xxh3::new();
        (self.state, self.versioned_index, self.scan_index, &self.used_request_ids)
            .hash(&mut hasher);
        hasher.write_u64(self.get_time_us());
        hasher.digest128()
    }
}

struct Search<'a> {
    operations: &'a Operations,
    uncertainty_us: u64,
    /// For each index, the earliest completion of the versioned operations from that index on. Empty if unneeded.
    deadlines_us: Vec<u64>,
    pending: Vec<Prefix<'a>>,
    visited: FxHashSet<u128>,
    /// The count of unknown writes with each request ID.
    unknown_counts: FxHashMap<u64, usize>,
    step_count: usize,
    step_limit: usize,
    /// Whether alternatives were skipped at the step limit, so that a failed search proves nothing.
    is_truncated: bool,
}

/// Checks that `operations`, apart from its `ambiguous` ones, has a linearization.
pub(crate) fn replay_operations(
    operations: &mut Operations,
    options: &CheckOptions,
) -> Result<(), Violation> {
    operations
        .versioned
        .sort_unstable_by_key(|event| (get_observed_version(event), is_applied(event)));
    operations.scanned_absent.sort_unstable_by_key(|event| event.invoked_us);
    operations.unknown.sort_unstable_by_key(|event| event.invoked_us);
    let mut search = Search::new(operations, options);
    let step_limit = search.step_limit;
    let mut prefix =
        Prefix { is_state_unknown: options.has_unknown_initial_state, ..Prefix::default() };
    let mut deepest: Option<(usize, Violation)> = None;
    loop {
        let Err(violation) = search.extend_prefix(&mut prefix) else { return Ok(()) };
        let (depth, violation) = match deepest {
            Some(deepest) if deepest.0 > prefix.versioned_index => deepest,
            _ => (prefix.versioned_index, violation),
        };
        if search.is_truncated || (search.step_count > step_limit && !search.pending.is_empty()) {
            let explanation = format!(
                "the search over {} writes with an unknown outcome exceeded {step_limit} steps; its longest order ended with: {}",
                operations.unknown.len(),
                violation.explanation
            );
            return Err(Violation { kind: ViolationKind::Undecided, explanation, ..violation });
        }
        let Some(next_prefix) = search.pending.pop() else { return Err(violation) };
        (prefix, deepest) = (next_prefix, Some((depth, violation)));
    }
}

impl<'a> Search<'a> {
    fn new(operations: &'a Operations, options: &CheckOptions) -> Self {
        let uncertainty_us = options.clock_uncertainty_us;
        let mut deadlines_us = Vec::new();
        if !operations.unknown.is_empty() || !operations.scanned_absent.is_empty() {
            deadlines_us = vec![u64::MAX; operations.versioned.len() + 1];
            for (index, event) in operations.versioned.iter().enumerate().rev() {
                deadlines_us[index] =
                    deadlines_us[index + 1].min(event.completed_us.saturating_add(uncertainty_us));
            }
        }
        let mut unknown_counts = FxHashMap::default();
        for write in &operations.unknown {
            *unknown_counts.entry(write.request_id).or_default() += 1;
        }
        Self {
            operations,
            uncertainty_us,
            deadlines_us,
            pending: Vec::new(),
            visited: FxHashSet::default(),
            unknown_counts,
            step_count: 0,
            step_limit: options.step_limit.unwrap_or(BASE_STEP_LIMIT)
                + STEP_LIMIT_PER_OPERATION * operations.versioned.len(),
            is_truncated: false,
        }
    }

    /// Returns whether the step limit is exceeded. The caller then skips its alternatives.
    fn truncate_at_step_limit(&mut self) -> bool {
        self.is_truncated |= self.step_count > self.step_limit;
        self.is_truncated
    }

    /// Extends `prefix` to a whole linearization without further unknown writes, and queues the alternatives.
    fn extend_prefix(&mut self, prefix: &mut Prefix<'a>) -> Result<(), Violation> {
        loop {
            self.linearize_scans(prefix)?;
            let Some(next) = self.operations.versioned.get(prefix.versioned_index) else {
                return self.finish_prefix(prefix);
            };
            let version = get_observed_version(next).expect("versioned operations name a version");
            if prefix.state.version < version {
                self.queue_unknown_writes(prefix, Some(version));
                if prefix.state.value.is_some() && !prefix.is_state_unknown {
                    let explanation = format!(
                        "the version rose from {} to {version}, and no write explains it",
                        prefix.state.version
                    );
                    return Err(create_violation(
                        ViolationKind::UnexplainedVersion,
                        explanation,
                        prefix.last_write,
                        next,
                    ));
                }
                prefix.state.version = version;
            }
            self.linearize_group(prefix)?;
        }
    }

    fn finish_prefix(&mut self, prefix: &Prefix<'a>) -> Result<(), Violation> {
        let Some(scan) = self.operations.scanned_absent.get(prefix.scan_index) else {
            return Ok(());
        };
        self.queue_unknown_writes(prefix, None);
        let explanation = "the key was present during the whole scan";
        Err(create_violation(ViolationKind::WrongResult, explanation, prefix.last_write, scan))
    }

    /// While the key is absent, linearizes every scan that need not follow a remaining versioned operation.
    fn linearize_scans(&self, prefix: &mut Prefix<'a>) -> Result<(), Violation> {
        if prefix.state.value.is_some() {
            return Ok(());
        }
        while let Some(scan) = self.operations.scanned_absent.get(prefix.scan_index)
            && scan.invoked_us <= self.deadlines_us[prefix.versioned_index]
        {
            self.check_real_time_order(scan, prefix.latest_at_last_write)?;
            prefix.advance_time(scan);
            prefix.scan_index += 1;
        }
        Ok(())
    }

    fn linearize_group(&mut self, prefix: &mut Prefix<'a>) -> Result<(), Violation> {
        let remaining = &self.operations.versioned[prefix.versioned_index..];
        let version = Some(prefix.state.version);
        let group = &remaining
            [..remaining.iter().take_while(|event| get_observed_version(event) == version).count()];
        self.step_count += group.len();
        if let [.., first, second] = group
            && is_applied(first)
        {
            let explanation = "two writes created the same version";
            return Err(create_violation(
                ViolationKind::DuplicateVersion,
                explanation,
                Some(first),
                second,
            ));
        }
        if prefix.is_state_unknown
            && let Some(value) = group.iter().find_map(infer_observed_value)
        {
            (prefix.state.value, prefix.is_state_unknown) = (value, false);
        }
        let latest_before_group = prefix.latest;
        for event in group {
            if is_applied(event) {
                self.linearize_scans(prefix)?;
                self.check_real_time_order(event, prefix.latest)?;
            }
            self.check_real_time_order(event, latest_before_group)?;
            // Merged attempts can have an answer from before the write's invocation.
            self.check_real_time_order(event, Some(event))?;
            prefix.advance_time(event);
            apply_event(prefix, event)?;
            prefix.versioned_index += 1;
        }
        Ok(())
    }

    fn check_real_time_order(
        &self,
        event: &Event,
        predecessor: Option<&Event>,
    ) -> Result<(), Violation> {
        match predecessor {
            Some(predecessor)
                if event.completed_us.saturating_add(self.uncertainty_us)
                    < predecessor.invoked_us =>
            {
                let explanation = format!(
                    "the second operation is ordered before the first, but was invoked {} us after the first completed",
                    predecessor.invoked_us - event.completed_us
                );
                Err(create_violation(
                    ViolationKind::RealTimeOrder,
                    explanation,
                    Some(event),
                    predecessor,
                ))
            }
            _ => Ok(()),
        }
    }

    /// Queues each extension of `prefix` by one applied unknown write that stays at or below `target_version`.
    fn queue_unknown_writes(&mut self, prefix: &Prefix<'a>, target_version: Option<u64>) {
        if self.operations.unknown.is_empty()
            || prefix.is_state_unknown
            || self.truncate_at_step_limit()
        {
            return;
        }
        let writes = self.find_eligible_writes(prefix);
        // An absent key's version may rise first. Only the last rise matters, so the unknown writes that follow it
        // end exactly at the target.
        let versions = match target_version {
            Some(target) if prefix.state.value.is_none() => {
                prefix
                    .state
                    .version
                    .max(target.saturating_sub(self.operations.unknown.len() as u64))
                    ..target
            }
            _ => prefix.state.version..prefix.state.version.saturating_add(1),
        };
        for version in versions {
            self.step_count += 1;
            if self.truncate_at_step_limit() {
                return;
            }
            for &write in writes.iter().rev() {
                self.queue_write(prefix, KeyState { version, ..prefix.state }, write);
            }
        }
    }

    /// Returns the unused unknown writes that real time permits next. Of interchangeable ones it returns the earliest.
    fn find_eligible_writes(&mut self, prefix: &Prefix<'a>) -> Vec<&'a Event> {
        let unknown = &self.operations.unknown;
        // Scans are linearized as early as possible, which may delay the prefix past an expired write's deadline
        // without need. So keys with such scans ignore these deadlines.
        let time_us =
            if self.operations.scanned_absent.is_empty() { prefix.get_time_us() } else { 0 };
        let mut interchangeable = FxHashSet::default();
        let mut writes: Vec<&Event> = Vec::new();
        for write in unknown
            .iter()
            .take_while(|write| write.invoked_us <= self.deadlines_us[prefix.versioned_index])
        {
            self.step_count += 1;
            if write.completed_us.saturating_add(self.uncertainty_us)
                >= time_us.max(write.invoked_us)
                && prefix.used_request_ids.binary_search(&write.request_id).is_err()
                && (self.unknown_counts[&write.request_id] > 1
                    || interchangeable.insert((write.operation, write.completed_us)))
            {
                writes.push(write);
            }
        }
        writes
    }

    fn queue_write(&mut self, prefix: &Prefix<'a>, state: KeyState, write: &'a Event) {
        self.step_count += 1;
        let (_, next_state) = state.execute_operation(write.operation);
        if next_state == state || self.truncate_at_step_limit() {
            return;
        }
        self.step_count += STEPS_PER_PREFIX + prefix.used_request_ids.len();
        let mut extended = prefix.clone();
        extended.apply_write(write, next_state);
        let index =
            extended.used_request_ids.partition_point(|&request_id| request_id < write.request_id);
        extended.used_request_ids.insert(index, write.request_id);
        if self.visited.insert(extended.compute_fingerprint()) {
            self.pending.push(extended);
        }
    }
}

/// Compares the event's outcome with the model's, and moves `prefix` to the state after it.
fn apply_event<'a>(prefix: &mut Prefix<'a>, event: &'a Event) -> Result<(), Violation> {
    let next_state = if prefix.is_state_unknown {
        let value =
            if let Operation::Put { value, .. } = event.operation { Some(value) } else { None };
        KeyState { value, version: prefix.state.version.wrapping_add(1) }
    } else {
        let (expected, next_state) = prefix.state.execute_operation(event.operation);
        let is_listed_as_expected =
            matches!(event.outcome, Outcome::ScannedPresent { .. }) && next_state.value.is_some();
        if event.outcome != expected && !is_listed_as_expected {
            let explanation = format!("the last operation's expected outcome is \"{expected}\"");
            return Err(create_violation(
                ViolationKind::WrongResult,
                explanation,
                prefix.last_write,
                event,
            ));
        }
        next_state
    };
    if is_applied(event) {
        prefix.apply_write(event, next_state);
    }
    Ok(())
}

fn create_violation(
    kind: ViolationKind,
    explanation: impl Into<String>,
    first: Option<&Event>,
    second: &Event,
) -> Violation {
    let events: Vec<_> = first.into_iter().chain([second]).collect();
    Violation::new(kind, explanation, &events)
}

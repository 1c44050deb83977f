//! The sequential specification of a *part*: the operations of one transaction on one key.
//!
//! They run in order, and a failed one changes nothing. The first change raises the version by 1, and later ones keep it.
//! A condition on the version sees the version before the part.

use super::{Action, Expiry, Step, StepResult};
use crate::model::KeyState;
use crate::{Condition, Operation, Outcome, Value, WriteResult};

/// What is known about a key. A write can leave its version unreported, and an absent key's version may rise at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct PartialState {
    pub(super) value: Option<Value>,
    pub(super) min_version: u64,
    /// Whether the version is `min_version`.
    pub(super) is_version_exact: bool,
    /// `None` if the key is absent, or if its deadline is unknown.
    pub(super) deadline: Option<Deadline>,
}

/// The time before which a key must not expire, if it has one.
type Deadline = Option<u64>;

/// One execution of a part that gives its recorded results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Transition {
    pub(super) next_state: PartialState,
    pub(super) has_changed_key: bool,
    pub(super) has_required_failure: bool,
}

impl PartialState {
    /// Returns the executions of `steps` in this state. An aborted part keeps the value.
    pub(super) fn list_transitions(self, steps: &[Step], is_aborted: bool) -> Vec<Transition> {
        // All versions that the steps do not name behave alike, so the lowest stands for them.
        let named =
            steps.iter().filter(|_| !self.is_version_exact).flat_map(list_named_versions).flatten();
        let named = named.flat_map(|version| [version, version.saturating_sub(1)]);
        let named: Vec<_> = named.filter(|&version| version >= self.min_version).collect();
        let unnamed = (self.min_version..=u64::MAX).find(|version| !named.contains(version));
        let versions = unnamed.map(|version| (version, self.is_version_exact)).into_iter();
        let mut transitions = Vec::new();
        for (version, is_exact) in versions.chain(named.iter().map(|&version| (version, true))) {
            let before = KeyState { value: self.value, version };
            let mut deadline = self.deadline;
            let Some((after, has_required_failure)) = execute_part(before, &mut deadline, steps)
            else {
                continue;
            };
            let (KeyState { value, version: min_version }, deadline) =
                if is_aborted { (before, self.deadline) } else { (after, deadline) };
            let is_version_exact = is_exact && value.is_some();
            let next_state = Self { value, min_version, is_version_exact, deadline };
            let transition = Transition {
                next_state,
                has_changed_key: min_version != version,
                has_required_failure,
            };
            if !transitions.contains(&transition) {
                transitions.push(transition);
            }
        }
        transitions
    }
}

fn list_named_versions(step: &Step) -> [Option<u64>; 2] {
    let required = match (step.action, step.action.to_operation()) {
        (Action::Check(condition), _)
        | (_, Operation::Put { condition, .. } | Operation::Delete { condition }) => condition,
        _ => Condition::Always,
    };
    let required =
        if let Condition::VersionEquals(version) = required { Some(version) } else { None };
    [required, find_reported_version(step)]
}

/// Returns the key's version after `step`, if its result has one.
pub(super) fn find_reported_version(step: &Step) -> Option<u64> {
    match step.result {
        StepResult::Exact(Outcome::Read { version, .. } | Outcome::ScannedPresent { version }) => {
            Some(version)
        }
        StepResult::Exact(Outcome::Write(result)) => Some(result.version),
        _ => None,
    }
}

/// Returns the next state and whether a required operation failed, or `None` if a result differs from the recorded one.
fn execute_part(
    before: KeyState,
    deadline: &mut Option<Deadline>,
    steps: &[Step],
) -> Option<(KeyState, bool)> {
    let (mut state, mut has_required_failure) = (before, false);
    for step in steps {
        let input = KeyState { version: before.version, ..state };
        let (mut outcome, mut next_state) = input.execute_operation(step.action.to_operation());
        next_state.version = next_state.version.max(state.version);
        if let Outcome::Read { version, .. } | Outcome::Write(WriteResult { version, .. }) =
            &mut outcome
        {
            *version = next_state.version;
        }
        let known_deadline = match state.value {
            None => Some(None),
            Some(Value::Hold(_)) => Some(Some(u64::MAX)),
            Some(_) => *deadline,
        };
        let is_success = match step.action {
            Action::CheckDeadline => {
                known_deadline.map_or(step.result != StepResult::Failed, |known| known.is_some())
            }
            Action::Expire(time_us) => known_deadline.is_none_or(|known| known == Some(time_us)),
            Action::Check(condition) => input.check_condition(condition).is_ok(),
            _ => StepResult::Exact(outcome).get_success() == Some(true),
        };
        let is_match = match step.result {
            StepResult::Exact(Outcome::ScannedAbsent) => state.value.is_none(),
            StepResult::Exact(Outcome::ScannedPresent { version }) => {
                state.value.is_some() && state.version == version
            }
            StepResult::Exact(recorded) => recorded == outcome,
            result => result.get_success().is_none_or(|recorded| recorded == is_success),
        };
        *deadline = match step.action {
            _ if next_state.value.is_none() => None,
            _ if !is_success => *deadline,
            Action::WithExpiry(_, Expiry::At(time_us)) => Some(Some(time_us)),
            Action::WithExpiry(_, Expiry::Never) | Action::Plain(Operation::Put { .. }) => {
                Some(None)
            }
            _ if state.value.is_none() => Some(None),
            _ => *deadline,
        };
        has_required_failure |= step.is_required && !is_success;
        state = is_match.then_some(next_state)?;
    }
    Some((state, has_required_failure))
}

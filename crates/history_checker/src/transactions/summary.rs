//! What the results of a part say about its key, in whichever state it ran.

use super::model::find_reported_version;
use super::{Step, StepResult};
use crate::model::infer_observed_value;
use crate::{Event, Operation, Value};

/// How a part changes its key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Effect {
    #[default]
    Unchanged,
    Add(i64),
    /// A put, or a delete.
    Set(Option<Value>),
    /// A touch, or several writes, whose combined effect is none of the above.
    Other,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Summary {
    pub(super) effect: Effect,
    /// Whether `effect` follows whenever the transaction applies. An operation that is not required may fail unreported.
    pub(super) is_effect_certain: bool,
    /// Whether the part has an exact result. Only such a part is known to have seen every earlier transaction.
    pub(super) is_observer: bool,
    pub(super) version_before: Option<u64>,
    pub(super) value_before: Option<Option<Value>>,
}

impl Summary {
    pub(super) fn from_steps(steps: &[Step], is_aborted: bool) -> Self {
        let mut summary = Self::default();
        for step in steps {
            let (operation, success) = (step.action.to_operation(), step.result.get_success());
            if let StepResult::Exact(outcome) = step.result {
                summary.is_observer = true;
                if summary.effect == Effect::Unchanged {
                    let event =
                        Event { request_id: 0, operation, outcome, invoked_us: 0, completed_us: 0 };
                    summary.value_before = summary.value_before.or(infer_observed_value(&event));
                }
            }
            if success != Some(false) {
                summary.append_effect(operation, success.is_some());
            }
            if summary.effect == Effect::Unchanged || summary.is_effect_certain {
                let change_count = summary.is_effect_certain.into();
                let version =
                    find_reported_version(step).map(|version| version.saturating_sub(change_count));
                summary.version_before = summary.version_before.or(version);
            }
        }
        // The results of an aborted transaction describe effects that were not kept.
        if is_aborted {
            (summary.effect, summary.is_effect_certain) = (Effect::Unchanged, false);
        }
        summary
    }

    fn append_effect(&mut self, operation: Operation, is_certain: bool) {
        let effect = match operation {
            Operation::Get | Operation::Resolve => return,
            Operation::Put { value, .. } => Effect::Set(Some(value)),
            Operation::Delete { .. } => Effect::Set(None),
            Operation::Add { delta, .. } => Effect::Add(delta),
            Operation::Touch => Effect::Other,
        };
        self.effect = match (self.effect, effect) {
            (Effect::Unchanged, _) => effect,
            (_, Effect::Set(_)) if is_certain => effect,
            (Effect::Add(sum), Effect::Add(delta)) if is_certain && self.is_effect_certain => {
                sum.checked_add(delta).map_or(Effect::Other, Effect::Add)
            }
            _ => Effect::Other,
        };
        self.is_effect_certain |= is_certain;
    }

    /// Returns the value after `effect`, if it is known.
    pub(super) fn find_value_after(&self) -> Option<Option<Value>> {
        match self.effect {
            Effect::Unchanged => self.value_before,
            Effect::Set(value) => Some(value),
            Effect::Add(delta) => Some(Some(Value::Integer(
                convert_to_counter(self.value_before?)?.checked_add(delta)?,
            ))),
            Effect::Other => None,
        }
    }
}

/// Returns the integer that an add finds in `value`.
pub(super) fn convert_to_counter(value: Option<Value>) -> Option<i64> {
    match value {
        None => Some(0),
        Some(Value::Integer(integer)) => Some(integer),
        Some(Value::Hash(_) | Value::Hold(_)) => None,
    }
}

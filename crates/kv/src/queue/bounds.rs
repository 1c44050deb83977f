//! Early votes: those of parts behind an undecided part.

use crate::payload::{Change, PartOperationView};
use crate::{ReadResult, Vote};

/// The key is a counter from `lowest` to `highest`, whichever of the undecided entries take effect.
#[derive(Clone, Copy, Debug)]
pub(super) struct CounterBounds {
    lowest: i128,
    highest: i128,
}

impl CounterBounds {
    pub fn from_state(state: &ReadResult) -> Option<Self> {
        let value = state.value.as_deref().filter(|_| !state.lifetime.is_hold());
        let counter = crate::parse_counter(value?)?.into();
        Some(Self { lowest: counter, highest: counter })
    }

    /// Returns the bounds after a `change` that may or may not take effect.
    pub fn include_change(self, change: &Change) -> Option<Self> {
        match change {
            Change::Guard | Change::Get | Change::Check(_) => Some(self),
            Change::Lifetime(operation) => operation.is_read().then_some(self),
            Change::Put { .. } | Change::Delete { .. } => None,
            Change::Add(addition) => Some(Self {
                lowest: self.lowest + i128::from(addition.delta.min(0)),
                highest: self.highest + i128::from(addition.delta.max(0)),
            }),
        }
    }
}

/// Returns the vote of a part with a fresh request ID, if it is the same for every state within `bounds`.
pub(super) fn find_early_vote(
    operations: &[PartOperationView],
    mut bounds: Option<CounterBounds>,
) -> Option<Vote> {
    let mut vote = Some(Vote::Yes);
    for PartOperationView { change, is_required } in operations {
        match predict_success(change, bounds) {
            Some(false) if *is_required => return Some(Vote::No),
            None if *is_required => vote = None,
            _ => {}
        }
        bounds = bounds.and_then(|bounds| bounds.include_change(change));
    }
    vote
}

fn predict_success(change: &Change, bounds: Option<CounterBounds>) -> Option<bool> {
    let Change::Add(addition) = change else {
        return matches!(change, Change::Get).then_some(true);
    };
    let [lowest, highest] =
        [bounds?.lowest, bounds?.highest].map(|value| value + i128::from(addition.delta));
    let [min, max] =
        [addition.min.unwrap_or(i64::MIN), addition.max.unwrap_or(i64::MAX)].map(i128::from);
    // A failure at both ends proves nothing if one is below `min` and the other above `max`.
    if highest < min || lowest > max {
        return Some(false);
    }
    (min <= lowest && highest <= max).then_some(true)
}

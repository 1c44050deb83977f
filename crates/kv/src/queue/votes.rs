//! Votes, and what they say about an attempt.

use serde::{Deserialize, Serialize};

use crate::AttemptOutcome;

/// The contribution of one part to the outcome. It follows from the logs alone, so any replica can supply it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Vote {
    /// The required operations succeed after all earlier entries.
    Yes,
    /// A required operation fails.
    No,
    /// The part was refused, rejected or fenced, or its request ID is not fresh.
    Void,
}

/// What a replica has heard about an attempt. It never changes a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AttemptKnowledge {
    /// The attempt may still be applied.
    #[default]
    Undecided,
    /// A part has voted no. A missing vote decides between aborted and void.
    NotApplied,
    /// The outcome is known.
    Decided(AttemptOutcome),
}

impl AttemptKnowledge {
    /// Combines one item per part, which is `None` for a missing vote.
    pub fn from_votes(votes: impl IntoIterator<Item = Option<Vote>>) -> Self {
        let (mut is_complete, mut has_no_vote) = (true, false);
        for vote in votes {
            match vote {
                Some(Vote::Void) => return Self::Decided(AttemptOutcome::Void),
                Some(Vote::No) => has_no_vote = true,
                Some(Vote::Yes) => {}
                None => is_complete = false,
            }
        }
        match (is_complete, has_no_vote) {
            (true, false) => Self::Decided(AttemptOutcome::Applied),
            (true, true) => Self::Decided(AttemptOutcome::Aborted),
            (false, true) => Self::NotApplied,
            (false, false) => Self::Undecided,
        }
    }

    /// Returns the outcome, if it is known.
    pub fn find_outcome(self) -> Option<AttemptOutcome> {
        match self {
            Self::Decided(outcome) => Some(outcome),
            Self::Undecided | Self::NotApplied => None,
        }
    }
}

/// What the replicated state of a key says about an attempt. It answers the inquiry of another key's replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptStatus {
    /// The key has this logged or retained outcome.
    Logged(AttemptOutcome),
    /// The part is in the queue, without an outcome.
    Queued,
    /// The part may still be admitted. Only a fence excludes that.
    Missing,
    /// The part was never admitted, and never will be.
    Void,
    /// The attempt was void, or its outcome is forgotten. The asker may log void on its own key, where a true outcome would
    /// precede that, but must never use it as [`AttemptKnowledge`].
    Unclear,
}

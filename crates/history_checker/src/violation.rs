//! The explanation of a failed check.

use std::fmt;

use crate::Event;

/// The class of a [`Violation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    /// An operation saw an older version than one that completed before it was invoked: a stale read, or a lost write.
    RealTimeOrder,
    /// An outcome differs from the data model's for the state that it saw.
    WrongResult,
    /// Two writes created the same version, so one of them was lost.
    DuplicateVersion,
    /// The version rose, and no write explains it: a write was applied twice, or a refused one took effect.
    UnexplainedVersion,
    /// The answers for one request ID contradict each other.
    RequestId,
    /// A transaction was visible on only some of its keys, or its status contradicts its results.
    Atomicity,
    /// No permitted serial order of the transactions gives their results.
    Serializability,
    /// A counter, or a total of counters, differs from the sum of its adds.
    Conservation,
    /// Applied adds took a counter past their bound.
    Oversold,
    /// An add failed, though every possible value of the counter permitted it.
    FalseSoldOut,
    /// A hold was confirmed or released more often than it was created.
    Hold,
    /// A snapshot has only a part of a transaction.
    Snapshot,
    /// A search reached its bound. This counts as a failure.
    Undecided,
}

/// The first problem of one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The key.
    pub key: Vec<u8>,
    /// The class.
    pub kind: ViolationKind,
    /// What is wrong with `events`.
    pub explanation: String,
    /// The events that show it. The attempts of one request ID may be merged into one event.
    pub events: Vec<Event>,
}

impl Violation {
    /// Returns a violation whose `key` the caller fills in.
    pub(crate) fn new(
        kind: ViolationKind,
        explanation: impl Into<String>,
        events: &[&Event],
    ) -> Self {
        let events = events.iter().map(|&&event| event).collect();
        Self { key: Vec::new(), kind, explanation: explanation.into(), events }
    }

    /// Returns a violation whose evidence is `lines` of text, because it is no single-key events.
    pub(crate) fn from_lines(
        key: &[u8],
        kind: ViolationKind,
        explanation: &str,
        lines: impl IntoIterator<Item = impl fmt::Display>,
    ) -> Self {
        let explanation = format!("{explanation}\n    {}", itertools::join(lines, "\n    "));
        Self { key: key.to_vec(), kind, explanation, events: Vec::new() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "key \"{}\": {:?}: {}",
            self.key.escape_ascii(),
            self.kind,
            self.explanation
        )?;
        self.events.iter().try_for_each(|event| write!(formatter, "\n    {event}"))
    }
}

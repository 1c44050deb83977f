//! A part, with the bounds on its position in its key's order.

use crate::transactions::requests::NEVER;
use crate::transactions::summary::{Effect, Summary};
use crate::transactions::table::Part;
use crate::{Violation, ViolationKind};

/// Higher versions are ignored, so that no position overflows.
const MAX_VERSION: u64 = 1 << 60;
/// An odd position above that of every version.
pub(super) const MAX_POSITION: i64 = (1 << 62) + 1;

/// The write that creates version `v` has the *position* `2v - 1`, and everything that only reads that version has `2v`.
///
/// If the access is not certain, its bounds hold on the condition that it has changed the key.
#[derive(Clone, Copy)]
pub(super) struct Access<'a> {
    pub(super) part: &'a Part<'a>,
    pub(super) summary: Summary,
    /// Whether the transaction is known to have executed.
    pub(super) has_executed: bool,
    /// The latest invocation of this access or of one that precedes it.
    pub(super) start_us: i64,
    /// Everything with a later `start_us` follows this access.
    pub(super) end_us: i64,
    pub(super) min_position: i64,
    pub(super) max_position: i64,
    /// The last write before this access, if only one can be.
    pub(super) source: Option<Source>,
    /// Whether a check has compared the results with the key's possible values.
    pub(super) is_checked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Source {
    InitialState,
    /// The index of an access.
    Write(u32),
}

impl<'a> Access<'a> {
    pub(super) fn new(part: &'a Part<'a>) -> Self {
        let summary = Summary::from_steps(&part.steps, part.is_aborted());
        let offset = i64::from(summary.effect != Effect::Unchanged);
        let version = summary.version_before.filter(|&version| version <= MAX_VERSION);
        let position = version.map(|version| 2 * version as i64 + offset);
        Self {
            part,
            summary,
            has_executed: part.header.is_certain(),
            start_us: part.header.invoked_us,
            end_us: part.header.completed_us,
            min_position: position.unwrap_or(offset),
            max_position: position.unwrap_or(MAX_POSITION + 1 - offset),
            source: None,
            is_checked: false,
        }
    }

    pub(super) fn is_write(&self) -> bool {
        self.summary.effect != Effect::Unchanged
    }

    /// Returns whether the access is known to have had its effect.
    pub(super) fn is_certain(&self) -> bool {
        self.has_executed && (!self.is_write() || self.summary.is_effect_certain)
    }

    /// Returns whether the bounds leave a position.
    pub(super) fn is_possible(&self) -> bool {
        self.min_position <= self.max_position && self.start_us <= self.end_us
    }

    /// Returns the position of a certain access, if only one remains.
    pub(super) fn find_position(&self) -> Option<i64> {
        (self.is_certain() && self.min_position == self.max_position).then_some(self.min_position)
    }

    /// Returns the transaction's index if it has other keys, and changes this one whenever it applies.
    pub(super) fn find_changing_transaction(&self) -> Option<u32> {
        self.part.transaction_index.filter(|_| self.summary.is_effect_certain)
    }

    pub(super) fn find_delta(&self) -> Option<i128> {
        if let Effect::Add(delta) = self.summary.effect { Some(delta.into()) } else { None }
    }

    pub(super) fn precedes(&self, other: &Self) -> bool {
        self.end_us < other.start_us || self.max_position < other.min_position
    }

    /// Returns a time such that this read precedes every write with a later `start_us`, because its source does.
    pub(super) fn get_source_end_us(&self, accesses: &[Self]) -> i64 {
        match self.source.filter(|_| !self.is_write()) {
            Some(Source::InitialState) => -1,
            Some(Source::Write(index)) => accesses[index as usize].end_us,
            None => NEVER,
        }
    }

    pub(super) fn create_violation(&self, kind: ViolationKind, explanation: &str) -> Violation {
        Violation::from_lines(self.part.get_key(), kind, explanation, [self.part])
    }
}

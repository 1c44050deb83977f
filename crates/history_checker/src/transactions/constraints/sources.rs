//! Finds the writes whose value can have given a result. There must be one. If there is only one, it has applied.

use rustc_hash::FxHashMap;

use super::access::{Access, Source};
use super::prefix::Prefixes;
use crate::transactions::model::PartialState;
use crate::transactions::{Action, StepResult};
use crate::{CheckOptions, Condition, Operation, Value, Violation, ViolationKind};

/// The most writes that are examined for one result. It keeps the cost linear at any concurrency.
const MAX_EXAMINED_COUNT: usize = 256;

/// The index of each write in order of invocation, with the highest `end_us` up to it.
type WriteList = Vec<(u32, i64)>;

struct Writes<'a> {
    accesses: &'a [Access<'a>],
    all: WriteList,
    /// The writes by their value, which is `None` if it is unknown.
    by_value: FxHashMap<Option<Option<Value>>, WriteList>,
    /// The highest `start_us` of the certain writes, by `end_us`.
    starts: Prefixes<i64>,
    /// The highest `min_position` of the certain writes, by `max_position`.
    positions: Prefixes<i64>,
    initial_value: Option<Option<Value>>,
}

/// Sets `source` and `is_checked` outside the counter segments, and narrows the bounds accordingly.
pub(super) fn assign_sources(
    accesses: &mut [Access],
    options: &CheckOptions,
) -> Result<(), Violation> {
    let writes = Writes::new(accesses, options);
    let mut findings = Vec::new();
    for (index, access) in accesses.iter().enumerate().filter(|(_, access)| access.is_certain()) {
        if access.summary.value_before.is_some_and(|value| !accepts_value(access, value)) {
            return Err(
                access.create_violation(ViolationKind::WrongResult, "no state gives these results")
            );
        }
        if !access.is_checked {
            findings.push((index, writes.find_source(index)?));
        }
    }
    let mut successors = FxHashMap::default();
    for (index, (source, is_checked)) in findings {
        (accesses[index].source, accesses[index].is_checked) =
            (source, is_checked || is_blind_write(&accesses[index]));
        if let Some(Source::Write(source_index)) = source {
            order_after_source(accesses, source_index as usize, index);
        }
        if let Some(other_index) = source
            .filter(|_| accesses[index].is_write())
            .and_then(|source| successors.insert(source, index))
        {
            let parts = [accesses[other_index].part, accesses[index].part];
            let explanation = "two writes replaced the same value";
            return Err(Violation::from_lines(
                parts[0].get_key(),
                ViolationKind::DuplicateVersion,
                explanation,
                parts,
            ));
        }
    }
    let reads = accesses.iter().filter(|access| access.source.is_some());
    let reads =
        reads.map(|read| (read.get_source_end_us(accesses), (read.start_us, read.min_position)));
    let reads = Prefixes::new(reads, |left, right| (left.0.max(right.0), left.1.max(right.1)));
    for write in accesses.iter_mut().filter(|access| access.is_write()) {
        if let Some((start_us, position)) = reads.fold_below(write.start_us) {
            write.start_us = write.start_us.max(start_us);
            write.min_position = write.min_position.max(position + 1);
        }
    }
    Ok(())
}

fn order_after_source(accesses: &mut [Access], source_index: usize, index: usize) {
    let [source, access] =
        accesses.get_disjoint_mut([source_index, index]).expect("no access is its own source");
    (source.has_executed, source.summary.is_effect_certain) = (true, true);
    source.end_us = source.end_us.min(access.end_us);
    access.start_us = access.start_us.max(source.start_us);
    let distance = 1 + i64::from(access.is_write());
    source.max_position = source.max_position.min(access.max_position - distance);
    access.min_position = access.min_position.max(source.min_position + distance);
    // Only an absent key's version rises without a write.
    if matches!(source.summary.find_value_after(), Some(Some(_))) {
        source.min_position = source.min_position.max(access.min_position - distance);
        access.max_position = access.max_position.min(source.max_position + distance);
    }
}

fn accepts_value(access: &Access, value: Option<Value>) -> bool {
    let state = PartialState {
        value,
        min_version: access.min_position as u64 / 2,
        is_version_exact: access.find_position().is_some(),
        deadline: None,
    };
    !state.list_transitions(&access.part.steps, access.part.is_aborted()).is_empty()
}

/// Returns whether the access has only unconditional puts and unreported results, which need no comparison.
fn is_blind_write(access: &Access) -> bool {
    access.part.steps.iter().all(|step| {
        step.result == StepResult::Unreported
            || matches!(
                step.action,
                Action::Plain(Operation::Put {
                    condition: Condition::Always,
                    returns_previous: false,
                    ..
                })
            )
    })
}

impl<'a> Writes<'a> {
    fn new(accesses: &'a [Access<'a>], options: &CheckOptions) -> Self {
        let (mut all, mut by_value) = (WriteList::new(), FxHashMap::<_, WriteList>::default());
        for (index, write) in
            (0..).zip(accesses).filter(|(_, access)| access.is_write() && access.is_possible())
        {
            for list in [&mut all, by_value.entry(write.summary.find_value_after()).or_default()] {
                list.push((
                    index,
                    list.last().map_or(write.end_us, |last| last.1.max(write.end_us)),
                ));
            }
        }
        let certain = || accesses.iter().filter(|access| access.is_write() && access.is_certain());
        Self {
            accesses,
            all,
            by_value,
            starts: Prefixes::new(certain().map(|write| (write.end_us, write.start_us)), i64::max),
            positions: Prefixes::new(
                certain().map(|write| (write.max_position, write.min_position)),
                i64::max,
            ),
            initial_value: (!options.has_unknown_initial_state).then_some(None),
        }
    }

    /// Returns the only possible source of an access, and whether a known value gives its results.
    fn find_source(&self, index: usize) -> Result<(Option<Source>, bool), Violation> {
        let access = &self.accesses[index];
        // A write that ends before one of these was replaced before the access.
        let min_end_us = self.starts.fold_below(access.start_us);
        let min_position = self.positions.fold_below(access.min_position);
        let lists = match access.summary.value_before {
            None => [Some(&self.all), None],
            value => [self.by_value.get(&value), self.by_value.get(&None)],
        };
        let mut recent = lists.into_iter().flatten().flat_map(|list| {
            let count = list.partition_point(|entry| {
                self.accesses[entry.0 as usize].part.header.invoked_us <= access.end_us
            });
            list[..count]
                .iter()
                .rev()
                .take_while(|entry| Some(entry.1) >= min_end_us)
                .map(|entry| entry.0)
        });
        let writes = recent.by_ref().take(MAX_EXAMINED_COUNT).filter_map(|write_index| {
            let write = &self.accesses[write_index as usize];
            let is_replaced =
                Some(write.end_us) < min_end_us || Some(write.max_position) < min_position;
            (write_index as usize != index && !is_replaced && !access.precedes(write))
                .then(|| (Source::Write(write_index), write.summary.find_value_after()))
        });
        let initial = min_end_us
            .or(min_position)
            .is_none()
            .then_some((Source::InitialState, self.initial_value));
        let mut candidates = writes
            .chain(initial)
            .filter(|(_, value)| value.is_none_or(|value| accepts_value(access, value)));
        let candidates = [candidates.next(), candidates.next()];
        let is_checked = candidates.iter().flatten().any(|(_, value)| value.is_some());
        match (candidates, recent.next()) {
            ([None, _], None) => {
                let explanation =
                    "no write that can be the last before this operation gives its results";
                Err(access.create_violation(ViolationKind::WrongResult, explanation))
            }
            ([Some((source, _)), None], None) => Ok((Some(source), is_checked)),
            _ => Ok((None, is_checked)),
        }
    }
}

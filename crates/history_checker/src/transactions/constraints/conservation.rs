//! Conservation: each value of a counter is its initial value plus the adds before it, each counted once.
//!
//! The versions give the count of those adds. Where it is open which they are, the value must lie between the sums of the lowest
//! and of the highest candidates. Without a concurrent add, as in a final read, that is an equation.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::access::Access;
use super::positions::list_checkpoints;
use super::segments::Segment;
use crate::transactions::summary::convert_to_counter;
use crate::{Violation, ViolationKind};

/// The adds that can lie between two states.
#[derive(Default)]
pub(super) struct Deltas {
    certain_count: i64,
    certain_sum: i128,
    /// The count of the other adds, by delta.
    optional: BTreeMap<i128, i64>,
}

impl Deltas {
    pub(super) fn insert_certain(&mut self, delta: i128) {
        self.certain_count += 1;
        self.certain_sum += delta;
    }

    pub(super) fn insert_optional(&mut self, delta: i128) {
        *self.optional.entry(delta).or_default() += 1;
    }

    fn remove_optional(&mut self, delta: i128) {
        match self.optional.get_mut(&delta) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.optional.remove(&delta),
        }
    }

    /// Checks that `add_count` of the adds, or any count for `None`, can change the value by `change`.
    pub(super) fn check_change(&self, change: i128, add_count: Option<i64>) -> Result<(), String> {
        let sum_first = |deltas: &mut dyn Iterator<Item = (&i128, &i64)>, sign: i128| {
            let mut remaining_count =
                add_count.map_or(i64::MAX, |count| (count - self.certain_count).max(0));
            let deltas =
                deltas.take_while(|(delta, _)| add_count.is_some() || delta.signum() == sign);
            deltas.fold(self.certain_sum, |sum, (delta, &count)| {
                let taken_count = count.min(remaining_count);
                remaining_count -= taken_count;
                sum + delta * i128::from(taken_count)
            })
        };
        let (min, max) = (
            sum_first(&mut self.optional.iter(), -1),
            sum_first(&mut self.optional.iter().rev(), 1),
        );
        match (min..=max).contains(&change) {
            true => Ok(()),
            false => Err(format!(
                "the counter changed by {change}, but its adds give between {min} and {max}"
            )),
        }
    }
}

/// Compares each known value of `segment` with the initial one, and with the previous one.
pub(super) fn check_conservation(accesses: &[Access], segment: &Segment) -> Result<(), Violation> {
    let accesses = &accesses[segment.indexes.clone()];
    let adds = || {
        accesses
            .iter()
            .filter(|access| access.is_possible())
            .filter_map(|add| Some((add, add.find_delta()?)))
    };
    let mut starts =
        adds().map(|(add, delta)| (add.min_position, delta)).sorted_unstable().peekable();
    let mut ends = adds()
        .map(|(add, delta)| (add.max_position, delta, add.is_certain()))
        .sorted_unstable()
        .peekable();
    let (mut since_initial, mut since_previous) = (Deltas::default(), Deltas::default());
    let initial = (segment.initial_value, segment.initial_version);
    let mut previous = initial;
    for checkpoint in list_checkpoints(accesses, |access| segment.contains(access))? {
        let create_violation = |explanation: &str| {
            accesses[checkpoint.access_index]
                .create_violation(ViolationKind::Conservation, explanation)
        };
        for (_, delta) in starts.peeking_take_while(|start| start.0 < 2 * checkpoint.version) {
            since_initial.insert_optional(delta);
            since_previous.insert_optional(delta);
        }
        let ended = ends.peeking_take_while(|end| end.0 < 2 * checkpoint.version).collect_vec();
        for &(_, delta, _) in ended.iter().filter(|&&(_, _, is_certain)| is_certain) {
            since_initial.remove_optional(delta);
            since_initial.insert_certain(delta);
        }
        let must_be_present =
            segment.is_initially_present || since_initial.certain_count > 0 || previous.1.is_some();
        let value = convert_to_counter(checkpoint.value)
            .filter(|_| checkpoint.value.is_some() || !must_be_present);
        let value = i128::from(value.ok_or_else(|| {
            create_violation("the counter has no integer value, though only adds changed it")
        })?);
        for (deltas, (base_value, base_version)) in
            [(&since_initial, initial), (&since_previous, previous)]
        {
            let add_count = base_version.map(|version| checkpoint.version - version);
            deltas.check_change(value - base_value, add_count).map_err(|error| {
                create_violation(&format!("since it was {base_value}, {error}"))
            })?;
        }
        ended.into_iter().for_each(|(_, delta, _)| since_previous.remove_optional(delta));
        previous = (value, checkpoint.value.map(|_| checkpoint.version));
    }
    Ok(())
}

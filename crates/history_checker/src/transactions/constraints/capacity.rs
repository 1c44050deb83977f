//! The bounds of adds that report no value: nothing is oversold, and nothing is refused while enough remains.

use std::ops::Add;

use itertools::Itertools;

use super::access::Access;
use super::prefix::Prefixes;
use super::segments::Segment;
use crate::transactions::summary::convert_to_counter;
use crate::{Operation, Violation, ViolationKind};

/// An upper bound on `sign` times the counter, at any time. With a `sign` of -1 it gives the lower bound.
struct UpperBound {
    sign: i128,
    initial_value: i128,
    /// The adds that may have raised the product, by `start_us`.
    increases: Prefixes<i128>,
    /// The adds that have certainly lowered it, by `end_us`.
    decreases: Prefixes<i128>,
}

impl UpperBound {
    fn new(accesses: &[Access], segment: &Segment, sign: i128) -> Self {
        let adds = || {
            accesses
                .iter()
                .filter(|add| add.is_possible())
                .filter_map(|add| Some((add, sign * add.find_delta()?)))
        };
        let increases =
            adds().filter(|&(_, delta)| delta > 0).map(|(add, delta)| (add.start_us, delta));
        let decreases = adds()
            .filter(|&(add, delta)| delta < 0 && add.is_certain())
            .map(|(add, delta)| (add.end_us, delta));
        let (increases, decreases) =
            (Prefixes::new(increases, i128::add), Prefixes::new(decreases, i128::add));
        Self { sign, initial_value: sign * segment.initial_value, increases, decreases }
    }

    /// Returns the product with every increase that can precede `access`, and no decrease.
    fn get_supply(&self, access: &Access) -> i128 {
        self.initial_value + self.increases.fold_below(access.end_us.saturating_add(1)).unwrap_or(0)
    }

    /// Returns the bound on the counter just before `access`.
    fn get_value_before(&self, access: &Access) -> i128 {
        let own_increase = access.find_delta().map_or(0, |delta| (self.sign * delta).max(0));
        self.sign
            * (self.get_supply(access) - own_increase
                + self.decreases.fold_below(access.start_us).unwrap_or(0))
    }

    /// Returns the product below which `access` cannot have left the counter.
    fn find_limit(&self, access: &Access) -> Option<i128> {
        let steps = &access.part.steps;
        let step = steps
            .last()
            .filter(|step| steps.len() == 1 || step.result.get_success() == Some(true))?;
        let Operation::Add { min, max, .. } = step.action.to_operation() else { return None };
        Some(self.sign * i128::from(if self.sign > 0 { min } else { max }?))
    }

    fn find_decrease(&self, access: &Access) -> Option<i128> {
        Some(self.sign * access.find_delta()?).filter(|&delta| delta < 0)
    }

    /// Checks that no result shows a value past the limits of all decreases.
    fn check_observed_values(
        &self,
        accesses: &[Access],
        segment: &Segment,
    ) -> Result<(), Violation> {
        let decreases = accesses.iter().filter(|access| self.find_decrease(access).is_some());
        let limit = decreases
            .map(|access| self.find_limit(access).unwrap_or(i128::MIN))
            .fold(self.initial_value, i128::min);
        let is_past_limit = |access: &&Access| {
            let value = access.summary.value_before.and_then(convert_to_counter);
            segment.contains(access)
                && value.is_some_and(|value| self.sign * i128::from(value) < limit)
        };
        accesses.iter().find(is_past_limit).map_or(Ok(()), |access| {
            let explanation =
                format!("the counter is past {}, which no add permits", self.sign * limit);
            Err(access.create_violation(ViolationKind::Oversold, &explanation))
        })
    }

    /// Checks the bounded decreases together. Of those that have ended by some time, the last one has seen all others.
    fn check_total_decrease(
        &self,
        accesses: &[Access],
        segment: &Segment,
    ) -> Result<(), Violation> {
        let certain =
            accesses.iter().filter(|access| access.is_certain() && segment.contains(access));
        let decreases = certain.filter_map(|access| {
            Some((access, self.find_decrease(access)?, self.find_limit(access)?))
        });
        let (mut total, mut lowest_limit) = (0, i128::MAX);
        for (access, delta, limit) in decreases.sorted_by_cached_key(|(access, ..)| access.end_us) {
            (total, lowest_limit) = (total + delta, lowest_limit.min(limit));
            let value = self.get_supply(access) + total;
            if value < lowest_limit {
                let (value, limit) = (self.sign * value, self.sign * lowest_limit);
                let explanation = format!(
                    "the applied adds up to this one take the counter to {value}, past their bound {limit}"
                );
                return Err(access.create_violation(ViolationKind::Oversold, &explanation));
            }
        }
        Ok(())
    }
}

/// Checks the success or failure of each part's first add against the values that the counter can have had.
pub(super) fn check_capacity(accesses: &[Access], segment: &Segment) -> Result<(), Violation> {
    let accesses = &accesses[segment.indexes.clone()];
    let bounds = [-1, 1].map(|sign| UpperBound::new(accesses, segment, sign));
    for access in accesses.iter().filter(|access| access.is_certain() && segment.contains(access)) {
        let step = &access.part.steps[0];
        let Operation::Add { delta, min, max, if_present } = step.action.to_operation() else {
            continue;
        };
        let [lowest, highest] = bounds.each_ref().map(|bound| bound.get_value_before(access));
        let min = min.map_or(i128::MIN, |min| i128::from(min) - i128::from(delta));
        let max = max.map_or(i128::MAX, |max| i128::from(max) - i128::from(delta));
        let kind = match step.result.get_success() {
            Some(true) if highest < min || lowest > max => ViolationKind::Oversold,
            Some(false)
                if lowest >= min
                    && highest <= max
                    && (segment.is_initially_present || !if_present) =>
            {
                ViolationKind::FalseSoldOut
            }
            _ => continue,
        };
        return Err(access.create_violation(
            kind,
            &format!("the counter was between {lowest} and {highest} before this add"),
        ));
    }
    bounds.iter().try_for_each(|bound| bound.check_observed_values(accesses, segment))?;
    bounds.iter().try_for_each(|bound| bound.check_total_decrease(accesses, segment))
}

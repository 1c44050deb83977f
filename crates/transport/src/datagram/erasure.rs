//! A sliding-window random linear code over GF(256), after RFC 8681.
//!
//! Source symbols are numbered. A repair symbol is a linear combination of the latest ones, so any `n` repair symbols
//! that cover `n` lost ones usually determine them. A recovered symbol may have trailing zeros.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;

use super::galois::{add_small_multiple, combine_symbols, invert_element, multiply_elements};
use super::path::HEAVY_LOSS_RATE;

/// The most source symbols that one repair symbol covers.
pub const MAX_WINDOW_LENGTH: u64 = 128;

/// The loss rate below which a path counts as clean. One loss keeps a path above it for about 20 s.
pub const CLEAN_LOSS_RATE: f64 = 0.000_01;
const LOW_LOSS_RATE: f64 = 0.002;

/// Returns the non-zero coefficient of symbol `index` in the repair symbol with `seed`.
///
/// Four bits halve the cost of encoding. One in 15 repair symbols then adds nothing to those that await a further one.
fn compute_coefficient(seed: u8, index: u64) -> u8 {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), seed.into());
    (hash % 15) as u8 + 1
}

/// How well the source symbols are protected.
#[derive(Clone, Copy, Debug, Default)]
pub struct Redundancy {
    /// The most source symbols per repair symbol.
    pub group_length: u64,
    /// The count of repair symbols that cover one source symbol, to which the cost of encoding is proportional.
    pub depth: usize,
}

impl Redundancy {
    /// The redundancy of a clean path with `sparse_repair`.
    pub const SPARSE: Self = Self { group_length: 64, depth: 1 };

    /// Gives six repair symbols per expected loss, but at most one per four source symbols unless the loss is heavy.
    pub fn select(loss_rate: f64) -> Self {
        let (group_length, depth) = match loss_rate {
            ..CLEAN_LOSS_RATE => (16.0, 2),
            ..LOW_LOSS_RATE => (16.0, 4),
            ..HEAVY_LOSS_RATE => ((1.0 / (6.0 * loss_rate)).clamp(4.0, 16.0), 8),
            _ => ((0.35 / loss_rate).clamp(1.0, 4.0), 32),
        };
        Self { group_length: group_length as u64, depth }
    }
}

/// A repair symbol that covers the source symbols from `start` on.
#[derive(Default)]
struct PendingRepair {
    seed: u8,
    start: u64,
    sum: Vec<u8>,
}

/// Makes repair symbols. It adds each source symbol to its repair symbols at once, while its bytes are in the cache.
#[derive(Default)]
pub struct Encoder {
    redundancy: Redundancy,
    repairs: VecDeque<PendingRepair>,
    next_index: u64,
    next_seed: u8,
    /// The count of source symbols since the last repair symbol.
    unprotected_count: u64,
}

impl Encoder {
    pub fn set_redundancy(&mut self, redundancy: Redundancy) {
        self.redundancy = redundancy;
        while self.repairs.len() < redundancy.depth {
            self.start_repair(Vec::new());
        }
    }

    fn start_repair(&mut self, sum: Vec<u8>) {
        self.repairs.push_back(PendingRepair { seed: self.next_seed, start: self.next_index, sum });
        self.next_seed = self.next_seed.wrapping_add(1);
    }

    pub fn get_next_index(&self) -> u64 {
        self.next_index
    }

    /// Adds the source symbol of [`Self::get_next_index`].
    pub fn add_source(&mut self, symbol: &[u8]) {
        // A window can outgrow its limit only after the groups have become longer.
        while self
            .repairs
            .front()
            .is_some_and(|repair| self.next_index - repair.start >= MAX_WINDOW_LENGTH)
        {
            self.take_repair(&mut Vec::new());
        }
        for PendingRepair { seed, sum, .. } in &mut self.repairs {
            add_small_multiple(sum, compute_coefficient(*seed, self.next_index), symbol);
        }
        self.next_index += 1;
        self.unprotected_count += 1;
    }

    /// Returns whether a repair symbol must precede the next source symbol.
    pub fn needs_repair(&self) -> bool {
        self.unprotected_count >= self.redundancy.group_length
    }

    /// Returns the seed and the window of the next repair symbol. [`Self::set_redundancy`] must have been called.
    pub fn describe_repair(&self) -> (u8, Range<u64>) {
        (self.repairs[0].seed, self.repairs[0].start..self.next_index)
    }

    /// Appends that symbol to `output`.
    pub fn take_repair(&mut self, output: &mut Vec<u8>) {
        let mut sum = self.repairs.pop_front().unwrap_or_default().sum;
        output.append(&mut sum);
        self.unprotected_count = 0;
        if self.repairs.len() < self.redundancy.depth {
            self.start_repair(sum);
        }
    }
}

/// A linear combination of missing symbols, and its value.
struct Equation {
    /// The non-zero coefficients by symbol index.
    terms: BTreeMap<u64, u8>,
    value: Vec<u8>,
}

impl Equation {
    fn find_pivot(&self) -> Option<(u64, u8)> {
        self.terms.first_key_value().map(|(&index, &coefficient)| (index, coefficient))
    }

    /// Removes the pivot of `other` from this equation, by adding a multiple of `other`.
    fn eliminate_pivot(&mut self, other: &Self) {
        let Some((pivot, pivot_coefficient)) = other.find_pivot() else { return };
        let Some(&coefficient) = self.terms.get(&pivot) else { return };
        let factor = multiply_elements(coefficient, invert_element(pivot_coefficient));
        for (&index, &coefficient) in &other.terms {
            *self.terms.entry(index).or_default() ^= multiply_elements(factor, coefficient);
        }
        self.terms.retain(|_, coefficient| *coefficient != 0);
        self.value = combine_symbols(&[(1, &self.value), (factor, &other.value)]);
    }
}

/// Recovers lost source symbols by incremental Gaussian elimination.
#[derive(Default)]
pub struct Decoder {
    /// The symbols from `window_start` on, which a later repair symbol may cover.
    symbols: VecDeque<Option<Bytes>>,
    /// In reduced row echelon form, so there are no more equations than missing symbols.
    equations: Vec<Equation>,
    /// The start of the latest repair symbol's window.
    window_start: u64,
}

impl Decoder {
    /// Takes a received source symbol, and returns the other symbols that it determines.
    pub fn add_source(&mut self, index: u64, symbol: Bytes) -> Vec<Bytes> {
        let mut recovered = Vec::new();
        if self.equations.iter().any(|equation| equation.terms.contains_key(&index)) {
            let equation = Equation { terms: [(index, 1)].into(), value: symbol.to_vec() };
            recovered = self.add_equation(equation);
            recovered.retain(|entry| entry.0 != index);
        }
        self.store_symbol(index, symbol);
        recovered.into_iter().map(|entry| entry.1).collect()
    }

    fn store_symbol(&mut self, index: u64, symbol: Bytes) {
        self.advance_window(index.saturating_sub(2 * MAX_WINDOW_LENGTH));
        let Some(position) = index.checked_sub(self.window_start) else { return };
        self.symbols.resize(self.symbols.len().max(position as usize + 1), None);
        self.symbols[position as usize] = Some(symbol);
    }

    fn find_symbol(&self, index: u64) -> Option<&Bytes> {
        self.symbols.get(index.checked_sub(self.window_start)? as usize)?.as_ref()
    }

    /// Takes a received repair symbol, and returns the source symbols that it determines.
    pub fn add_repair(&mut self, seed: u8, window: Range<u64>, symbol: &[u8]) -> Vec<Bytes> {
        if window.start < self.window_start {
            return Vec::new();
        }
        self.advance_window(window.start);
        if window.clone().all(|index| self.find_symbol(index).is_some()) {
            return Vec::new();
        }
        let (mut terms, mut known_terms) = (BTreeMap::new(), vec![(1, symbol)]);
        for index in window {
            let coefficient = compute_coefficient(seed, index);
            match self.find_symbol(index) {
                Some(known) => known_terms.push((coefficient, known)),
                None => _ = terms.insert(index, coefficient),
            }
        }
        let equation = Equation { terms, value: combine_symbols(&known_terms) };
        self.add_equation(equation).into_iter().map(|entry| entry.1).collect()
    }

    fn add_equation(&mut self, mut added: Equation) -> Vec<(u64, Bytes)> {
        self.equations.iter().for_each(|equation| added.eliminate_pivot(equation));
        if added.terms.is_empty() {
            return Vec::new();
        }
        self.equations.iter_mut().for_each(|equation| equation.eliminate_pivot(&added));
        self.equations.push(added);
        let solved = self.equations.extract_if(.., |equation| equation.terms.len() == 1);
        let recovered: Vec<_> = solved
            .filter_map(|equation| {
                let (index, coefficient) = equation.find_pivot()?;
                let symbol = combine_symbols(&[(invert_element(coefficient), &equation.value)]);
                Some((index, Bytes::from(symbol)))
            })
            .collect();
        recovered.iter().for_each(|(index, symbol)| self.store_symbol(*index, symbol.clone()));
        recovered
    }

    /// Forgets the symbols before `start`, and the equations that no later symbol is likely to solve.
    fn advance_window(&mut self, start: u64) {
        if start <= self.window_start {
            return;
        }
        self.symbols.drain(..((start - self.window_start) as usize).min(self.symbols.len()));
        self.window_start = start;
        let oldest = self.window_start.saturating_sub(MAX_WINDOW_LENGTH / 2);
        self.equations
            .retain(|equation| equation.find_pivot().is_some_and(|pivot| pivot.0 >= oldest));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    fn trim_symbol(symbol: &[u8]) -> Vec<u8> {
        symbol[..symbol.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)].to_vec()
    }

    proptest! {
        #[test]
        fn lost_symbols_are_recovered_whether_or_not_one_arrives_late(
            contents in vec(vec(1..=u8::MAX, 0..40), 20),
            lost_indexes in btree_set(0..20_u64, 0..5),
            has_late_symbol: bool,
        ) {
            let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
            encoder.set_redundancy(Redundancy { group_length: 20, depth: 16 });
            let symbols: Vec<Bytes> =
                contents.iter().zip(1..).map(|(content, tag)| [&[tag], &content[..]].concat().into()).collect();
            let (mut actual, mut late_index) = (Vec::new(), lost_indexes.first().filter(|_| has_late_symbol));
            for symbol in &symbols {
                let index = encoder.get_next_index();
                encoder.add_source(symbol);
                if !lost_indexes.contains(&index) {
                    actual.push(symbol.clone());
                    actual.extend(decoder.add_source(index, symbol.clone()));
                }
            }
            for _ in 0..16 {
                let ((seed, window), mut repair) = (encoder.describe_repair(), Vec::new());
                encoder.take_repair(&mut repair);
                actual.extend(decoder.add_repair(seed, window, &repair));
                if let Some(&index) = late_index.take() {
                    actual.push(symbols[index as usize].clone());
                    actual.extend(decoder.add_source(index, symbols[index as usize].clone()));
                }
            }
            let actual: BTreeSet<_> = actual.iter().map(|symbol| trim_symbol(symbol)).collect();
            prop_assert_eq!(actual, symbols.iter().map(|symbol| symbol.to_vec()).collect());
        }
    }
}

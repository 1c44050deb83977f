//! A sliding-window random linear code over GF(256), after RFC 8681.
//!
//! Source symbols are numbered. A repair symbol is a linear combination of the latest ones, so any `n` repair symbols
//! that cover `n` lost ones usually determine them. A recovered symbol may have trailing zeros.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;

use super::galois::{combine_symbols, invert_element, multiply_elements};

/// The most source symbols that one repair symbol covers.
pub const MAX_WINDOW_LENGTH: u64 = 128;

/// Returns the non-zero coefficient of symbol `index` in the repair symbol with `seed`.
///
/// Four bits halve the cost of encoding. One in 15 repair symbols then adds nothing to those that await a further one.
fn compute_coefficient(seed: u64, index: u64) -> u8 {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), seed);
    (hash % 15) as u8 + 1
}

/// Makes repair symbols.
#[derive(Default)]
pub struct Encoder {
    /// The symbols before `next_index` that the next repair symbol covers.
    window: VecDeque<Bytes>,
    next_index: u64,
    /// The end of the window at each of the latest repair symbols.
    repair_ends: VecDeque<u64>,
}

impl Encoder {
    /// Adds a source symbol, and returns its index.
    pub fn add_source(&mut self, symbol: Bytes) -> u64 {
        self.window.push_back(symbol);
        self.next_index += 1;
        self.limit_window(MAX_WINDOW_LENGTH);
        self.next_index - 1
    }

    /// Returns the count of source symbols that no repair symbol covers.
    pub fn get_unprotected_count(&self) -> u64 {
        self.next_index - self.repair_ends.back().unwrap_or(&0)
    }

    /// Returns a repair symbol and its window. A source symbol leaves the window after `depth` repair symbols.
    pub fn build_repair(&mut self, seed: u64, depth: usize) -> (Range<u64>, Vec<u8>) {
        let indexes = self.next_index - self.window.len() as u64..self.next_index;
        let coefficients = indexes.clone().map(|index| compute_coefficient(seed, index));
        let terms: Vec<_> = coefficients.zip(self.window.iter().map(Bytes::as_ref)).collect();
        let symbol = combine_symbols(&terms);
        self.repair_ends.push_back(self.next_index);
        while self.repair_ends.len() >= depth.max(2) {
            let end = self.repair_ends.pop_front().expect("repair_ends is not empty");
            self.limit_window(self.next_index - end);
        }
        (indexes, symbol)
    }

    fn limit_window(&mut self, max_length: u64) {
        self.window.drain(..self.window.len().saturating_sub(max_length as usize));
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
    /// The known symbols that a later repair symbol may cover.
    symbols: BTreeMap<u64, Bytes>,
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
        self.symbols.insert(index, symbol);
        self.advance_window(index.saturating_sub(2 * MAX_WINDOW_LENGTH));
        recovered.into_iter().map(|entry| entry.1).collect()
    }

    /// Takes a received repair symbol, and returns the source symbols that it determines.
    pub fn add_repair(&mut self, seed: u64, window: Range<u64>, symbol: &[u8]) -> Vec<Bytes> {
        if window.start < self.window_start {
            return Vec::new();
        }
        self.advance_window(window.start);
        if self.symbols.range(window.clone()).count() == window.clone().count() {
            return Vec::new();
        }
        let (mut terms, mut known_terms) = (BTreeMap::new(), vec![(1, symbol)]);
        for index in window {
            let coefficient = compute_coefficient(seed, index);
            match self.symbols.get(&index) {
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
        self.symbols.extend(recovered.iter().cloned());
        recovered
    }

    /// Forgets the symbols before `start`, and the equations that no later symbol is likely to solve.
    fn advance_window(&mut self, start: u64) {
        self.window_start = self.window_start.max(start);
        while let Some(entry) = self.symbols.first_entry()
            && *entry.key() < self.window_start
        {
            entry.remove();
        }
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
            let symbols: Vec<Bytes> =
                contents.iter().zip(1..).map(|(content, tag)| [&[tag], &content[..]].concat().into()).collect();
            let (mut actual, mut late_index) = (Vec::new(), lost_indexes.first().filter(|_| has_late_symbol));
            for symbol in &symbols {
                let index = encoder.add_source(symbol.clone());
                if !lost_indexes.contains(&index) {
                    actual.push(symbol.clone());
                    actual.extend(decoder.add_source(index, symbol.clone()));
                }
            }
            for seed in 0..16 {
                let (window, repair) = encoder.build_repair(seed, 16);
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

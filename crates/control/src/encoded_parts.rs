//! The postcard encoding of a large value, in parts that each take bounded time.
//!
//! Postcard encodes a struct as its fields in order, and a map as its length and its pairs.

use std::iter::{from_fn, once_with};

use serde::Serialize;

/// A part of a map ends with the pair that takes it to this size.
const PART_TARGET_BYTES: usize = 96 << 10;

fn append_value(value: &impl Serialize, part: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, part).expect("every field has a postcard encoding")
}

/// Yields the encoding of `value` as one part.
pub(crate) fn encode_whole(value: impl Serialize) -> impl Iterator<Item = Vec<u8>> {
    once_with(move || append_value(&value, Vec::new()))
}

/// Yields the encoding of the map that has `pairs`.
pub(crate) fn encode_map(
    mut pairs: impl ExactSizeIterator<Item: Serialize>,
) -> impl Iterator<Item = Vec<u8>> {
    encode_whole(pairs.len()).chain(from_fn(move || {
        let mut part = append_value(&pairs.next()?, Vec::new());
        while part.len() < PART_TARGET_BYTES
            && let Some(pair) = pairs.next()
        {
            part = append_value(&pair, part);
        }
        Some(part)
    }))
}

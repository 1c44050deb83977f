//! The postcard encoding of a large value, in parts that each take bounded time.
//!
//! Postcard encodes a struct as its fields in order, and a map as its length and its pairs.

use std::iter::{from_fn, once_with};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A part of a map ends with the pair that takes it to this size.
const PART_TARGET_BYTES: usize = 96 << 10;

fn append_value(value: &impl Serialize, part: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, part).expect("every field has a postcard encoding")
}

/// Removes the first value from `input`, unless it is incomplete or invalid.
pub(crate) fn take_value<T: DeserializeOwned>(input: &mut &[u8]) -> postcard::Result<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input)?;
    Ok(value)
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

//! Allocates payloads.
//!
//! A payload lives for about a second, so a freed block of its own has left the cache before it is used again. Consecutive
//! payloads therefore share a chunk, which is written in order and has one reference count.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Deserializer};

/// One payload keeps its whole chunk allocated, so a chunk is small.
const CHUNK_SIZE: usize = 4 << 10;
/// A larger payload has its own allocation.
const MAX_SHARING_SIZE: usize = CHUNK_SIZE / 8;

thread_local! {
    /// The unused rest of the current chunk.
    static CHUNK: RefCell<BytesMut> = RefCell::default();
}

/// Copies `payload`. A small one shares an allocation with those before and after it.
pub fn copy_payload(payload: &[u8]) -> Bytes {
    join_payload(payload, &[])
}

/// Like [`copy_payload`], for the concatenation of `head` and `tail`.
#[inline]
pub fn join_payload(head: &[u8], tail: &[u8]) -> Bytes {
    let size = head.len() + tail.len();
    if size > MAX_SHARING_SIZE {
        return [head, tail].concat().into();
    }
    CHUNK.with_borrow_mut(|chunk| {
        if chunk.capacity() < size {
            *chunk = BytesMut::with_capacity(CHUNK_SIZE);
            epochkv_types::prefetch::prefetch_bytes(chunk.as_ptr(), 0..CHUNK_SIZE);
        }
        chunk.extend_from_slice(head);
        chunk.extend_from_slice(tail);
        chunk.split().freeze()
    })
}

pub(crate) fn deserialize_payload<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Bytes, D::Error> {
    <&[u8]>::deserialize(deserializer).map(copy_payload)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_of_every_size_keep_their_bytes() {
        let payload: Vec<_> = (1..=u8::MAX).cycle().take(2 * MAX_SHARING_SIZE).collect();
        let copies: Vec<_> =
            (0..payload.len()).map(|start| copy_payload(&payload[start..])).collect();
        copies.iter().enumerate().for_each(|(start, copy)| assert_eq!(copy, &payload[start..]));
    }
}

//! Allocates payloads.
//!
//! A vector that becomes [`Bytes`] gets a second allocation, for the reference count, when it is first cloned. Every replica
//! clones each payload for its execution, and both allocations have left the cache when it frees them.

use bytes::Bytes;
use serde::{Deserialize, Deserializer};

/// Copies `payload`. A small one shares an allocation with its reference count.
pub fn copy_payload(payload: &[u8]) -> Bytes {
    fn copy_inline<const CAPACITY: usize>(payload: &[u8]) -> Bytes {
        let mut array = [0; CAPACITY];
        array[..payload.len()].copy_from_slice(payload);
        let mut bytes = Bytes::from_owner(array);
        bytes.truncate(payload.len());
        bytes
    }
    // With the reference count, each capacity fills whole cache lines.
    match payload.len() {
        ..=56 => copy_inline::<56>(payload),
        57..=120 => copy_inline::<120>(payload),
        121..=184 => copy_inline::<184>(payload),
        185..=248 => copy_inline::<248>(payload),
        249..=312 => copy_inline::<312>(payload),
        313..=376 => copy_inline::<376>(payload),
        _ => Bytes::copy_from_slice(payload),
    }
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
    fn copy_equals_the_payload_at_every_size() {
        let payload: Vec<_> = (1..=u8::MAX).cycle().take(500).collect();
        (0..=payload.len())
            .for_each(|size| assert_eq!(copy_payload(&payload[..size]), payload[..size]));
    }
}

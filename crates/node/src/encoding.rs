//! The binary encoding of frames, log records and snapshots: postcard values, one after the other.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A postcard output that appends to a vector. Unlike `postcard::to_io`, it has no error path, and pushes single bytes.
struct AppendingFlavor<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for AppendingFlavor<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most slices are varints of one byte, for which a call of `memcpy` would be most of the cost.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends `value` to `output`.
pub(crate) fn encode_into(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, AppendingFlavor(output))
        .expect("a vector accepts every write");
}

/// Returns the encoding of `value`.
pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::new();
    encode_into(value, &mut output);
    output
}

/// Returns the size of the encoding of `value`.
pub(crate) fn get_encoded_size(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting cannot fail")
}

/// Removes the first value from `input`.
pub(crate) fn decode_next<T: DeserializeOwned>(input: &mut &[u8]) -> postcard::Result<T> {
    let (value, rest) = postcard::take_from_bytes(input)?;
    *input = rest;
    Ok(value)
}

/// Decodes the only value of `input`. Further bytes are an error: they would be a field of a later release.
pub(crate) fn decode_exact<T: DeserializeOwned>(mut input: &[u8]) -> postcard::Result<T> {
    let value = decode_next(&mut input)?;
    if input.is_empty() { Ok(value) } else { Err(postcard::Error::DeserializeBadEncoding) }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::format::{FrameHeader, LogRecord, PeerMessage};

    /// A value that decodes must encode to bytes that decode to the same encoding.
    fn check_round_trip<T: Serialize + DeserializeOwned>(mut input: &[u8]) {
        if let Ok(value) = decode_next::<T>(&mut input) {
            let encoded = encode_value(&value);
            assert_eq!(encode_value(&decode_next::<T>(&mut &encoded[..]).unwrap()), encoded);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]

        #[test]
        fn arbitrary_bytes_decode_to_an_error_or_a_stable_value(
            input in vec(prop_oneof![4 => 0..3_u8, 2 => 0..24_u8, 1 => any::<u8>()], 0..120),
        ) {
            check_round_trip::<FrameHeader>(&input);
            check_round_trip::<PeerMessage>(&input);
            check_round_trip::<LogRecord>(&input);
        }
    }
}

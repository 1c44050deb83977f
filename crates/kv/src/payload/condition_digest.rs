//! Since cluster version 5: the SHA-256 digest of a condition's expected value, in place of that value.
//!
//! Every replica has the current value, so it needs the expected one only to compare them. The digest is followed by the
//! fingerprint of the operation with the whole value. So a retry matches its request record in either form.

use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

use super::{
    DELETE, DIGEST_EQUALS, PUT, RETURNS_PREVIOUS_FLAG, compute_operation_fingerprint,
    encode_command, encode_header,
};
use crate::codec::{Reader, Writer, select_flag};
use crate::{Command, Condition, Operation};

/// The size of an encoded [`ConditionDigest`]. A value of at most this size is not replaced.
const ENCODED_SIZE: usize = SHA256_OUTPUT_LEN + size_of::<u64>();

/// What a payload has in place of an expected value.
#[derive(Clone, Copy)]
pub(crate) struct ConditionDigest<'a> {
    digest: &'a [u8],
    /// See [`super::CommandView::compute_fingerprint`].
    pub fingerprint: u64,
}

impl<'a> ConditionDigest<'a> {
    pub(super) fn read(reader: &mut Reader<'a>) -> Option<Self> {
        let digest = reader.read_slice(SHA256_OUTPUT_LEN)?;
        Some(Self { digest, fingerprint: u64::from_le_bytes(reader.read_array()?) })
    }

    /// Returns whether `value` is the expected one.
    pub fn matches_value(&self, value: &[u8]) -> bool {
        digest(&SHA256, value).as_ref() == self.digest
    }
}

/// Like [`encode_command`], but replaces the expected value of a put or a delete by its digest if that is shorter. It needs
/// cluster version 5.
#[inline]
pub fn encode_command_with_digest(command: &Command, output: &mut Vec<u8>) {
    let (tag, expected, value) = match &command.operation {
        Operation::Put { value, condition: Condition::ValueEquals(expected), returns_previous } => {
            (PUT | select_flag(*returns_previous, RETURNS_PREVIOUS_FLAG), &expected[..], &value[..])
        }
        Operation::Delete { condition: Condition::ValueEquals(expected) } => {
            (DELETE, &expected[..], &[][..])
        }
        _ => return encode_command(command, output),
    };
    if expected.len() <= ENCODED_SIZE {
        return encode_command(command, output);
    }
    encode_header(&command.key, &command.request_id, output);
    output.write_slice(&[tag, DIGEST_EQUALS]);
    output.write_slice(digest(&SHA256, expected).as_ref());
    output.write_slice(&compute_operation_fingerprint(&command.operation).to_le_bytes());
    output.write_slice(value);
}

//! The result of a part.
//!
//! It is a [`WriteResult`], so request records, duplicates, resolves, backups and salvage need no second kind:
//!
//! - `status` is `Applied`, or `ConditionFailed` for an aborted transaction;
//! - `counter` is the count of the part's operations, and `previous_value` is the encoding of their results.
//!
//! No other result has both of these fields. A value that repeats the last returned one is encoded once.

use bytes::Bytes;

use crate::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATION_COUNT, MAX_VALUE_SIZE, WriteResult};

/// An upper bound of the encoding of one operation's result, without a value that a put has stored.
const MAX_RESULT_OVERHEAD_BYTES: usize = 64;
/// An upper bound of the encoded results of a part: the key's earlier value, and each value that the part puts.
pub const MAX_PART_RESULT_BYTES: usize = MAX_VALUE_SIZE
    + MAX_TRANSACTION_BYTES
    + MAX_TRANSACTION_OPERATION_COUNT * MAX_RESULT_OVERHEAD_BYTES;

#[derive(Default)]
pub(crate) struct PartResultWriter {
    encoded: Vec<u8>,
    result_count: i64,
    last_value: Option<Bytes>,
}

impl PartResultWriter {
    pub fn push_result(&mut self, mut result: WriteResult) {
        let is_repeated = result
            .previous_value
            .take_if(|value| Some(&*value) == self.last_value.as_ref())
            .is_some();
        self.encoded.reserve(MAX_RESULT_OVERHEAD_BYTES / 2);
        self.encoded =
            postcard::to_extend(&(&result, is_repeated), std::mem::take(&mut self.encoded))
                .expect("encoding to a Vec cannot fail");
        self.last_value = result.previous_value.or(self.last_value.take());
        self.result_count += 1;
    }

    /// Returns `summary` with the results of the operations.
    pub fn finish_result(self, summary: WriteResult) -> WriteResult {
        WriteResult {
            counter: Some(self.result_count),
            previous_value: Some(self.encoded.into()),
            ..summary
        }
    }
}

impl WriteResult {
    /// Returns whether this is the result of a transaction on one of its keys. Its `counter` and `previous_value` are then
    /// only for [`Self::decode_operation_results`], and the status `ConditionFailed` means that the transaction aborted.
    pub fn is_part_result(&self) -> bool {
        self.counter.is_some() && self.previous_value.is_some()
    }

    /// Returns the result of each operation, if this is the result of a part. In an aborted transaction they describe
    /// effects that were not kept.
    pub fn decode_operation_results(&self) -> Option<Vec<WriteResult>> {
        let mut encoded = self.previous_value.as_deref()?;
        let (mut results, mut last_value) = (Vec::new(), None);
        for _ in 0..self.counter? {
            let ((mut result, is_repeated), rest) =
                postcard::take_from_bytes::<(WriteResult, bool)>(encoded).ok()?;
            if is_repeated {
                result.previous_value = last_value.clone();
            }
            (encoded, last_value) = (rest, result.previous_value.clone().or(last_value));
            results.push(result);
        }
        Some(results)
    }
}

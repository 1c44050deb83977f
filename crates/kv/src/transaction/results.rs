//! The result of a part.
//!
//! It is a [`WriteResult`], so request records, duplicates, resolves, backups and salvage need no second kind:
//!
//! - `status` is `Applied`, or `ConditionFailed` for an aborted transaction;
//! - `counter` is the count of the part's operations, and `previous_value` is the encoding of their results.
//!
//! No other result of a command has both of these fields. A value that repeats the last long one is encoded once.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATION_COUNT, MAX_VALUE_SIZE, WriteResult};

/// An upper bound of the encoding of one operation's result, without a value that a put has stored.
const MAX_RESULT_OVERHEAD_BYTES: usize = 64;
/// An upper bound of the encoded results of a part: the key's earlier value, and each value that the part puts.
pub const MAX_PART_RESULT_BYTES: usize = MAX_VALUE_SIZE
    + MAX_TRANSACTION_BYTES
    + MAX_TRANSACTION_OPERATION_COUNT * MAX_RESULT_OVERHEAD_BYTES;

/// Returns whether `value` exceeds its share of [`MAX_RESULT_OVERHEAD_BYTES`]. No encoded lifetime does, so reading one between
/// two gets does not repeat their value.
fn is_long_value(value: &Bytes) -> bool {
    value.len() > MAX_RESULT_OVERHEAD_BYTES / 2
}

/// The results of a usual part need no allocation.
#[derive(Default)]
struct EncodedResults(SmallVec<[u8; 48]>);

impl postcard::ser_flavors::Flavor for &mut EncodedResults {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct PartResultWriter {
    encoded: EncodedResults,
    result_count: i64,
    last_value: Option<Bytes>,
}

impl PartResultWriter {
    pub fn push_result(&mut self, mut result: WriteResult) {
        let is_repeated = result
            .previous_value
            .take_if(|value| Some(&*value) == self.last_value.as_ref())
            .is_some();
        postcard::serialize_with_flavor(&(&result, is_repeated), &mut self.encoded)
            .expect("the buffer accepts every write");
        self.last_value = result.previous_value.filter(is_long_value).or(self.last_value.take());
        self.result_count += 1;
    }

    /// Like [`Self::finish_result`], without a copy. The second item is its `previous_value`.
    pub fn borrow_result(&self, summary: WriteResult) -> (WriteResult, &[u8]) {
        (WriteResult { counter: Some(self.result_count), ..summary }, &self.encoded.0)
    }

    /// Returns `summary` with the results of the operations.
    pub fn finish_result(self, summary: WriteResult) -> WriteResult {
        WriteResult {
            counter: Some(self.result_count),
            previous_value: Some(self.encoded.0.into_vec().into()),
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
            (encoded, last_value) =
                (rest, result.previous_value.clone().filter(is_long_value).or(last_value));
            results.push(result);
        }
        Some(results)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Deadline, Lifetime, WriteStatus};

    #[test]
    fn lifetimes_between_gets_do_not_repeat_their_value() {
        let lifetime = Lifetime::Hold(Deadline { unix_ms: u64::MAX, ttl_ms: u64::MAX });
        let values =
            [vec![b'v'; MAX_VALUE_SIZE], postcard::to_extend(&lifetime, Vec::new()).unwrap()]
                .map(Bytes::from);
        let summary = WriteResult {
            status: WriteStatus::Applied,
            version: u64::MAX,
            was_present: true,
            counter: None,
            previous_value: None,
        };
        let results: Vec<_> = (values.into_iter().cycle().take(MAX_TRANSACTION_OPERATION_COUNT))
            .map(|value| WriteResult { previous_value: Some(value), ..summary.clone() })
            .collect();
        let mut writer = PartResultWriter::default();
        results.iter().for_each(|result| writer.push_result(result.clone()));
        let result = writer.finish_result(summary);
        assert!(
            result.previous_value.as_ref().unwrap().len()
                <= MAX_PART_RESULT_BYTES - MAX_TRANSACTION_BYTES
        );
        assert!(result.decode_operation_results() == Some(results));
    }
}

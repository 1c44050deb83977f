//! The results of [`StoreReceipt`](crate::LifetimeOperation::StoreReceipt) and
//! [`ValidateRead`](crate::LifetimeOperation::ValidateRead), and how a resolve omits such internal results.

use crate::transaction::PartResultWriter;
use crate::{ReadResult, WriteResult, WriteStatus};

const UNKNOWN_EFFECT_MESSAGE: &str = "the script ran below cluster version 6 and did not change this key, \
    so its record does not show its effect; repeat it with its ID, or resolve a key that it writes";

/// What the receipt on each key of a script says about the whole script.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiptKind {
    /// Below cluster version 6. It does not tell the effect, and a conflict stores it too.
    Chained,
    /// The script changes at least one of its keys.
    Changed,
    /// The script changes no key.
    Unchanged,
}

impl ReceiptKind {
    /// Returns the start of a receipt. The only other result with a `previous_value` and no present key is an encoded
    /// lifetime or state.
    pub fn get_prefix(self) -> &'static [u8] {
        match self {
            Self::Chained => b"script",
            Self::Changed => b"writes",
            Self::Unchanged => b"checks",
        }
    }
}

impl WriteResult {
    /// Returns the kind of the receipt and the bytes after its prefix, if this is the result of storing one.
    pub fn find_receipt(&self) -> Option<(ReceiptKind, &[u8])> {
        let receipt = self.previous_value.as_deref().filter(|_| !self.was_present)?;
        [ReceiptKind::Chained, ReceiptKind::Changed, ReceiptKind::Unchanged]
            .into_iter()
            .find_map(|kind| Some((kind, receipt.strip_prefix(kind.get_prefix())?)))
    }

    /// Returns the state of the key, if this is the result of a `ValidateRead` that has failed.
    pub fn decode_conflicting_state(&self) -> Option<ReadResult> {
        let encoded = self.previous_value.as_deref();
        postcard::from_bytes(encoded.filter(|_| self.status == WriteStatus::ConditionFailed)?).ok()
    }

    /// Returns whether this is the request record of a script's commit that a conflict has aborted below cluster version 6.
    /// The script may have been applied since, under an ID that the Redis frontend derives from this one.
    pub fn is_script_conflict(&self) -> bool {
        self.status == WriteStatus::ConditionFailed
            && (self.decode_operation_results())
                .is_some_and(|results| results.first().and_then(Self::find_receipt).is_some())
    }

    /// Returns what a client gets for this result of a resolve, which is no [conflict](Self::is_script_conflict).
    ///
    /// The record of a script keeps only the write or check of this key, because the script's reply can hold values of keys
    /// that the client may not read. It is aborted if the script has changed no key. An encoded lifetime is omitted too.
    ///
    /// The error is the message for a record from below cluster version 6 that does not show whether the script has had an effect.
    pub fn into_resolution(mut self) -> Result<Self, &'static str> {
        let Some(results) = self.decode_operation_results() else { return Ok(self) };
        let mut results = &results[..];
        if let [first, .., last] = results
            && let Some((kind, _)) = first.find_receipt()
        {
            let has_effect = match kind {
                ReceiptKind::Changed => true,
                ReceiptKind::Unchanged => false,
                ReceiptKind::Chained if last.version != first.version => true,
                ReceiptKind::Chained => return Err(UNKNOWN_EFFECT_MESSAGE),
            };
            self.status = if has_effect { self.status } else { WriteStatus::ConditionFailed };
            results = std::slice::from_ref(last);
        }
        let mut writer = PartResultWriter::default();
        for mut result in results.iter().cloned() {
            if result.previous_value.is_some() && (result.counter.is_some() || !result.was_present)
            {
                (result.previous_value, result.counter) = (None, None);
            }
            writer.push_result(result);
        }
        Ok(writer.finish_result(self))
    }
}

//! Recognizes the results of [`StoreReceipt`](crate::LifetimeOperation::StoreReceipt).

use crate::{WriteResult, WriteStatus};

/// The start of each receipt. The only other result with a `previous_value` and no present key is an encoded lifetime.
pub const RECEIPT_PREFIX: &[u8] = b"script";

impl WriteResult {
    /// Returns the receipt without its prefix, if this is the result of storing one.
    pub fn find_receipt(&self) -> Option<&[u8]> {
        self.previous_value.as_deref().filter(|_| !self.was_present)?.strip_prefix(RECEIPT_PREFIX)
    }

    /// Returns whether this is the request record of a script's commit that a conflict has aborted. The script may have
    /// been applied since, under an ID that the Redis frontend derives from this one.
    pub fn is_script_conflict(&self) -> bool {
        self.status == WriteStatus::ConditionFailed
            && (self.decode_operation_results())
                .is_some_and(|results| results.first().and_then(Self::find_receipt).is_some())
    }
}

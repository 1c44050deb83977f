//! Sends the reports of parts, within the budget for their values.
//!
//! The end of one wait can evaluate thousands of queued parts in one flush.

use epochkv_kv::WriteStatus;

use crate::format::{PartId, PartReport, PartStatus, TransactionMessage};
use crate::transactions::NodeParts;

/// Sends `report` to its origin, or only the vote if its result has no room. The origin then asks for the result again.
///
/// It never sends a refusal: the origin would announce a void vote for a part that has voted otherwise.
pub(super) fn send_report(mut report: PartReport, parts: &mut NodeParts) {
    if let PartStatus::Evaluated(result) | PartStatus::Stored(result) = &report.status {
        let size = result.previous_value.as_ref().map_or(0, |value| value.len());
        if !parts.requests.admit_report(report.attempt, size, parts.context) {
            parts.context.count_event("report_discarded");
            report.status = match (&report.part, &report.status) {
                (PartId::Index(_), PartStatus::Stored(_)) => PartStatus::UsedId,
                (PartId::Index(_), _) if result.status == WriteStatus::Applied => PartStatus::Yes,
                // A read part has no vote, and `No` would say that an addition has failed.
                _ => return,
            };
        }
    }
    let origin = report.attempt.origin_node;
    parts.context.send_transaction_message(origin, &TransactionMessage::Report(report));
}

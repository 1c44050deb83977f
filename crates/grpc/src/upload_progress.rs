//! Shows a client that its connection works while one of its messages arrives slowly, and its pings wait behind that.

use std::time::Duration;

use tokio::time::Instant;

/// The time for which a message is incomplete before the first report, and the least time between two reports.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// Decides when an `Execute` stream sends an empty batch.
#[derive(Default)]
pub struct UploadProgress {
    /// `None` unless a message is incomplete.
    next_report_at: Option<Instant>,
}

impl UploadProgress {
    /// Records the state after a read, and returns whether a report is due.
    pub fn record_read(&mut self, has_partial_message: bool) -> bool {
        if !has_partial_message {
            self.next_report_at = None;
            return false;
        }
        let now = Instant::now();
        let is_due = *self.next_report_at.get_or_insert(now + REPORT_INTERVAL) <= now;
        if is_due {
            self.next_report_at = Some(now + REPORT_INTERVAL);
        }
        is_due
    }
}

//! The backup that version 1 wrote, from `testdata/format-1`.

use std::path::Path;

use epochkv_bulk_data::{ProgressReporter, check_backup};

struct SilentReporter;

impl ProgressReporter for SilentReporter {
    fn report_progress(&self, _: &'static str, _: u64, _: u64) {}

    fn report_notice(&self, _: &str) {}
}

#[test]
fn manifest_and_range_files_pass_their_checks() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata/format-1/backup");
    let summary = check_backup(&directory, &SilentReporter).unwrap();
    assert_eq!((summary.range_count, summary.key_count, summary.request_count), (2, 2, 16));
}

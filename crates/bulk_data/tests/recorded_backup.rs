//! The backups that the earlier releases wrote, from `testdata`.

use std::path::Path;

use epochkv_bulk_data::{ProgressReporter, check_backup};

struct SilentReporter;

impl ProgressReporter for SilentReporter {
    fn report_progress(&self, _: &'static str, _: u64, _: u64) {}

    fn report_notice(&self, _: &str) {}
}

#[test]
fn manifest_and_range_files_pass_their_checks() {
    let testdata = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata");
    for (path, request_count) in [
        ("format-1/backup", 16),
        ("format-2/backup", 18),
        ("format-3/backup", 17),
        ("format-4/backup", 16),
    ] {
        let summary = check_backup(&testdata.join(path), &SilentReporter).unwrap();
        assert_eq!(
            (summary.range_count, summary.key_count, summary.request_count),
            (2, 2, request_count)
        );
    }
}

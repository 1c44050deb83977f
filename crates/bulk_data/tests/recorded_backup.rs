//! The backups that the earlier releases wrote, from `testdata`.

use std::path::Path;

use epochkv_bulk_data::{Backup, NoProgress, check_backup};

#[tokio::test]
async fn manifest_and_range_files_pass_their_checks() {
    let testdata = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata");
    for (path, request_count) in [
        ("format-1/backup", 16),
        ("format-2/backup", 18),
        ("format-3/backup", 17),
        ("format-4/backup", 16),
        ("format-5/backup", 17),
    ] {
        let (location, selection) = (testdata.join(path).into(), Default::default());
        let backup = Backup::open(&location, &selection, &NoProgress).await.unwrap();
        let summary = check_backup(&backup, &NoProgress).unwrap();
        assert_eq!(
            (summary.range_count, summary.key_count, summary.request_count),
            (2, 2, request_count)
        );
    }
}

//! The time to write many small snapshots, by the count of files that share their syncs.
//!
//! `cargo bench -p epochkv-storage --bench snapshot_groups`; `TMPDIR` selects the disk.

use std::time::Instant;

use epochkv_storage::{OsFileSystem, SnapshotHeader, Snapshots};

const FILE_COUNT: u64 = 2048;
const FILE_SIZE: usize = 400;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for group_size in [1, 256, 1, 256, 1, 256] {
        let directory = tempfile::tempdir()?;
        let mut snapshots = Snapshots::new(OsFileSystem::open(&directory)?);
        let started_at = Instant::now();
        for first_id in (0..FILE_COUNT).step_by(group_size) {
            let files = (first_id..).take(group_size).map(|id| (id, [vec![1; FILE_SIZE]]));
            snapshots.write(SnapshotHeader::default(), files)?;
        }
        let file_us = started_at.elapsed().as_micros() / u128::from(FILE_COUNT);
        println!("group_size {group_size}: {file_us} us per file");
    }
    Ok(())
}

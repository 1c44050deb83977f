//! The crate's integration tests. They share one executable, so they run concurrently.

mod bench;
mod cli;
mod faults;
mod frontends;
mod grpc;
mod memory;
mod overload;
mod request_ids;
mod runtime;

use epochkv_bulk_data::{Backup, NoProgress};
use epochkv_test_support::{self as common, scenario};

async fn open_backup(directory: &std::path::Path) -> Backup {
    Backup::open(&directory.to_owned().into(), &Default::default(), &NoProgress).await.unwrap()
}

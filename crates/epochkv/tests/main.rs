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

use epochkv_test_support::{self as common, scenario};

//! Upgrades from the real executables of earlier releases. `.ci/suites/upgrade` builds those and runs these tests.

#[path = "../request_ids/cluster.rs"]
mod clock_cluster;

mod earlier_commands;
#[cfg(target_arch = "x86_64")]
mod future_horizon;
mod releases;
#[cfg(target_arch = "x86_64")]
mod remnants;
#[cfg(target_arch = "x86_64")]
mod removed_ids;
mod restores;
mod rolling;
mod stored_data;

use epochkv_test_support::{self as common, scenario};

//! Upgrades from the executable of release 0.3.0, which `.ci/suites/upgrade` builds, and from the data directories and
//! backups of every earlier release in `testdata`.

#[path = "../request_ids/cluster.rs"]
mod clock_cluster;

mod future_horizon;
mod new_requests;
mod recorder;
mod recording;
mod releases;
mod removed_ids;
mod restores;
mod rolling;
mod salvages;
mod stored_data;

use epochkv_test_support::{self as common, scenario};

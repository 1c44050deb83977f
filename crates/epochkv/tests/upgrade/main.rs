//! Upgrades from the executables of releases 0.3.0 and 0.4.0, which `.ci/suites/upgrade` builds, and from the data
//! directories and backups of every earlier release in `testdata`.

#[path = "../request_ids/cluster.rs"]
mod clock_cluster;

mod earlier_command_line;
mod future_horizon;
mod histories;
mod new_requests;
mod recorded_bookings;
mod recorder;
mod recording;
mod releases;
mod removed_ids;
mod restores;
mod rolling;
mod rolling_bookings;
mod salvages;
mod stored_data;
mod version_5_backups;

use epochkv_test_support::{self as common, scenario};

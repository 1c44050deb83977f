//! Upgrades from the real executable of the previous release. `.ci/suites/upgrade` builds that and runs these tests.

#[path = "../request_ids/cluster.rs"]
mod clock_cluster;
#[path = "../common/mod.rs"]
mod common;
#[path = "../scenario/mod.rs"]
mod scenario;

#[cfg(target_arch = "x86_64")]
mod future_horizon;
mod releases;
mod rolling;
mod stored_data;

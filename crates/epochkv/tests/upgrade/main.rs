//! Upgrades from the real executable of the previous release. `.ci/suites/upgrade` builds that and runs these tests.

#[path = "../common/mod.rs"]
mod common;
#[path = "../scenario/mod.rs"]
mod scenario;

mod releases;
mod rolling;
mod stored_data;

//! Faults on real processes under checked load. `.ci/suites/faults` runs it, and
//! `docs/guarantees.md` lists what each test covers.

#[path = "../common/mod.rs"]
mod common;
#[path = "../large_switch/mod.rs"]
mod large_switch;
#[path = "../many_ranges/mod.rs"]
mod many_ranges;
#[path = "../scenario/mod.rs"]
mod scenario;

mod consecutive_switches;
mod damaged_files;
mod directories;
mod disks;
mod leaders;
mod membership;
mod partitions;
mod quorums;
mod range_count;
mod switches;
mod transfers;

//! Faults on real processes under checked load. `.ci/suites/faults` runs it, and
//! `docs/reference/guarantees.md` states the promises that they check.

mod consecutive_switches;
mod damaged_files;
mod directories;
mod disks;
mod leaders;
mod local_reads;
mod membership;
mod partitions;
mod quorums;
mod range_count;
mod switches;
mod transfers;

use epochkv_test_support::{self as common, large_switch, many_ranges, scenario};

//! The disk space that a member with a full disk reserves for images.

use epochkv_consensus::{NodeId, PinnedProtocol};
use epochkv_simulator::{Action, Scenario};

use crate::scripts::*;

/// Cuts node 3 off from `start_ms` for 8 s, in which 12 keys are written with values of `value_size`.
fn make_member_stale(start_ms: u64, value_size: usize) -> Script {
    let keys = ["m", "n", "o", "p", "q", "r", "s", "t", "u", "v", "w", "x"];
    let puts = (start_ms + 4_000..).step_by(100).zip(keys);
    [
        cut_links(start_ms, &[3], &[1, 2], 8_000),
        cut_links(start_ms, &[1, 2], &[3], 8_000),
        puts.flat_map(|(time_ms, key)| send_put(time_ms, 1, key, value_size)).collect(),
    ]
    .concat()
}

/// Returns whether node 3, whose disk is full from 1 s on, waits for disk space during `script`.
fn awaits_disk_space(script: &[Script]) -> bool {
    let script = [
        create_script(1_000, Action::ReportDiskFull(NodeId(3), true)),
        script.concat(),
        create_script(30_000, Action::ReportDiskFull(NodeId(3), false)),
    ];
    let mut scenario = Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2],
        initial_node_count: 3,
        duration_us: 30_000_000,
        ..create_idle_scenario(PinnedProtocol::Dependency, &script)
    };
    scenario.settings.max_log_bytes = 4 << 20;
    run_passing_scenario(scenario).load_counters.get_count("copy_awaits_disk_space") > 0
}

#[test]
fn full_member_fetches_a_large_delta_only_if_twice_its_size_is_free() {
    for (value_size, free_mib, is_waiting) in
        [(1_000_000, 50, true), (1_000_000, 60, false), (100, 0, false)]
    {
        let space = create_script(1_000, Action::ReportFreeDiskSpace(NodeId(3), free_mib << 20));
        let script = [space, make_member_stale(2_000, value_size)];
        assert_eq!(awaits_disk_space(&script), is_waiting, "free_mib {free_mib}");
    }
}

/// The second image of 12 MB needs 32 MiB, twice its size, and the 12 MB of the replica.
#[test]
fn full_member_releases_the_reservation_of_an_image_that_has_its_snapshot() {
    let script = [
        make_member_stale(2_000, 1_000_000),
        make_member_stale(17_000, 1_000_000),
        create_script(24_000, Action::ReportFreeDiskSpace(NodeId(3), 72 << 20)),
    ];
    assert!(!awaits_disk_space(&script));
}

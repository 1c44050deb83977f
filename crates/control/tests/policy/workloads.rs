//! The policy on the benchmark workloads. Each replay has 100 ranges, so a count of ranges is also a percentage.

use epochkv_consensus::MemberSet;
use epochkv_consensus::ProtocolKind::{Dependency, MultiPaxos, Timestamp};
use epochkv_control::PolicySettings;

use super::trace::replay_workload;

/// Returns the settings of a policy that leaves dependency order only when conflicts occur.
fn make_reactive_settings(allows_timestamp_order: bool) -> PolicySettings {
    PolicySettings {
        allows_timestamp_order,
        anticipates_conflicts: false,
        ..PolicySettings::default()
    }
}

#[test]
fn default_policy_needs_no_switch_when_conflicts_start() {
    for (workload, rate_scale, phase) in [
        ("delmora-day", 1.0, "opening"),
        ("delmora-day", 0.25, "opening"),
        ("conflict-30", 1.0, "conflict"),
    ] {
        let phases = replay_workload(workload, rate_scale, &PolicySettings::default());
        assert_eq!(phases["day"].count_ranges(Timestamp { proposers: MemberSet(0b11111) }), 100);
        assert_eq!(phases[phase].switch_times_s, [0.0; 0]);
    }
}

#[test]
fn delmora_day_gets_each_phase_its_protocol() {
    for (rate_scale, settings) in [
        (0.25, PolicySettings::default()),
        (1.0, make_reactive_settings(true)),
        (1.0, make_reactive_settings(false)),
        (0.25, make_reactive_settings(true)),
        (0.1, make_reactive_settings(false)),
    ] {
        let phases = replay_workload("delmora-day", rate_scale, &settings);
        for (night, leader) in [("night", 2), ("second-night", 3)] {
            let warmup = &phases[&format!("{night}-warmup")];
            assert_eq!(warmup.count_ranges(MultiPaxos { leader }), 100);
            assert!(rate_scale < 0.25 || warmup.switch_times_s.iter().all(|&time_s| time_s < 14.0));
            assert_eq!(phases[night].switch_times_s, [0.0; 0]);
        }
        assert!(
            settings.anticipates_conflicts || phases["day-warmup"].count_ranges(Dependency) >= 97
        );
        assert!(phases["day"].escape_count <= 1);
        assert!(phases["day"].slow_write_percent < 0.6);
        assert!(phases["opening"].slow_write_percent < 1.0);
    }
}

#[test]
fn moderate_conflicts_on_a_few_keys_slow_less_than_one_percent_of_writes() {
    for allows_timestamp_order in [true, false] {
        let phases =
            replay_workload("conflict-30", 1.0, &make_reactive_settings(allows_timestamp_order));
        assert_eq!((phases["day"].count_ranges(Dependency), phases["day"].escape_count), (100, 0));
        assert!(phases["conflict"].slow_write_percent < 0.7);
        assert!(phases["conflict"].switch_times_s.len() <= 52);
        assert!(phases["after"].count_ranges(Dependency) >= 95);
    }
}

#[test]
fn delay_swings_cause_switches_only_without_damping() {
    let count_switches = |has_damping| {
        let phases = replay_workload(
            "delay-swings",
            1.0,
            &PolicySettings { has_damping, ..PolicySettings::default() },
        );
        phases["swings"].switch_times_s.len()
    };
    assert!(count_switches(true) <= 20);
    assert!(count_switches(false) > 200);
}

//! A fixed set of drawn scenarios, and the properties of the simulator itself.

use clap::ValueEnum;
use epochkv_simulator::{Counters, Family, Scenario, run_scenario};

/// Branches that the fixed seeds must reach. `.ci/suites/simulator` requires the rarer ones too.
const EXPECTED_COUNTERS: [&str; 27] = [
    "answered_as_unusable",
    "boot_rolled_back",
    "boot_unverified",
    "checkpoint",
    "closing_adopted",
    "closing_fetch",
    "closing_step_1_decided",
    "closing_step_2_origin_reported",
    "closing_step_3_too_few_votes",
    "closing_step_5_possibly_committed",
    "damaged_log_found",
    "damaged_snapshot_found",
    "replica_lost",
    "replica_removed",
    "seal_rejected",
    "sim_backup",
    "sim_cause_move",
    "sim_cause_split",
    "sim_crash_in_persist",
    "sim_epoch_leaderless-timestamp",
    "sim_progress_without_minority",
    "sim_restore",
    "sim_stop_on_read_fault",
    "slow_path",
    "switch_takeover",
    "transfer_delta",
    "transfer_full",
];

#[test]
fn fixed_seeds_pass_and_reach_the_rare_branches() {
    let mut counters = Counters::default();
    for seed in 0..120 {
        let report = run_scenario(Scenario::from_seed(seed), false);
        assert_eq!(report.failure, None, "seed {seed}");
        counters.add_all(&report.counters.0);
    }
    for name in EXPECTED_COUNTERS {
        assert_ne!(counters.get_count(name), 0, "no seed counted {name}");
    }
}

#[test]
fn first_seeds_of_each_family_pass() {
    for &family in Family::value_variants().iter().filter(|&&family| family != Family::Default) {
        for seed in 0..10 {
            let report = run_scenario(Scenario::from_family(family, seed), false);
            assert_eq!(report.failure, None, "seed {seed} of {family:?}");
        }
    }
}

fn assert_seed_passes(family: Family, seed: u64) {
    let report = run_scenario(Scenario::from_family(family, seed), false);
    assert_eq!(report.failure, None, "seed {seed} of {family:?}");
}

/// A known issue. A change to the code can give the seed another run, so a pass does not prove a fix.
#[test]
#[should_panic(expected = "a duplicate did not get the original result")]
fn retry_of_a_failed_hold_with_an_expired_id_names_no_other_failure() {
    assert_seed_passes(Family::TransactionUpgrade, 70_002_063);
}

/// A known issue. A change to the code can give the seed another run, so a pass does not prove a fix.
#[test]
#[should_panic(expected = "has no result")]
fn no_key_stays_stalled_after_the_damage_of_a_majority() {
    assert_seed_passes(Family::Transactions, 70_003_612);
}

#[test]
fn nodes_under_memory_pressure_stay_within_their_bound() {
    let mut counters = Counters::default();
    let names = ["sim_response_full", "sim_response_overloaded", "sim_cause_purge"];
    // Any change to the code gives a seed another run, so further seeds follow until the rare purge has occurred.
    for seed in 0..200 {
        let report = run_scenario(Scenario::from_seed(seed).with_memory_pressure(), false);
        assert_eq!(report.failure, None, "seed {seed}");
        counters.add_all(&report.counters.0);
        if seed >= 19 && names.iter().all(|name| counters.get_count(name) > 0) {
            return;
        }
    }
    panic!("no seed counted one of {names:?}: {counters:?}");
}

#[test]
fn runs_without_faults_pass() {
    for seed in 0..20 {
        let report =
            run_scenario(Scenario { faults: Vec::new(), ..Scenario::from_seed(seed) }, false);
        assert_eq!(report.failure, None, "seed {seed}");
        assert_ne!(report.counters.get_count("sim_response_write_applied"), 0, "seed {seed}");
    }
}

#[test]
fn a_seed_reproduces_its_run() {
    let mut fingerprints = Vec::new();
    for seed in 1_000..1_020 {
        let report = run_scenario(Scenario::from_seed(seed), false);
        // Another thread has other hash seeds and other addresses.
        let repeated = std::thread::spawn(move || run_scenario(Scenario::from_seed(seed), false));
        assert_eq!(repeated.join().unwrap(), report, "seed {seed}");
        assert!(!fingerprints.contains(&report.fingerprint), "seed {seed} repeats an earlier run");
        fingerprints.push(report.fingerprint);
    }
}

#[test]
fn tracing_does_not_change_a_run() {
    let run_seed = |is_tracing| run_scenario(Scenario::from_seed(7), is_tracing);
    assert_eq!(run_seed(true), run_seed(false));
}

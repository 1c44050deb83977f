//! Generated bookings pass, and fail after one injected anomaly of any kind.

use epochkv_history_checker::{CheckOptions, ViolationKind as Kind, check_history};

use super::bookings::{Anomaly, Workload, generate_bookings};
use super::check_with_both_methods;

/// About 100 bookings are concurrent, and the most popular legs sell out.
const RUSH: Workload = Workload {
    booking_count: 4000,
    interval_us: 2500,
    leg_count: 20,
    capacity: 1500,
    hold_fraction: 0.3,
    lost_fraction: 0.01,
};

fn create_options() -> CheckOptions {
    CheckOptions { max_expiry_delay_us: Some(500_000), ..CheckOptions::default() }
}

#[test]
fn the_constraints_accept_a_correct_rush_and_check_every_result() {
    for seed in 0..5 {
        let history = generate_bookings(RUSH, seed, None);
        let unknown_state =
            CheckOptions { has_unknown_initial_state: true, ..CheckOptions::default() };
        let reports =
            [create_options(), unknown_state].map(|options| check_history(&history, &options));
        reports.iter().for_each(|report| assert!(report.is_ok(), "seed {seed}: {report}"));
        assert_eq!(reports[0].transactions.unwrap().unchecked_count, 0, "seed {seed}");
    }
}

#[test]
fn the_search_orders_a_correct_history_of_a_few_clients() {
    let workload =
        Workload { booking_count: 500, interval_us: 100_000, leg_count: 8, capacity: 300, ..RUSH };
    for seed in 0..10 {
        let history = generate_bookings(workload, seed, None);
        for report in check_with_both_methods(&history, create_options()) {
            assert!(report.is_ok(), "seed {seed}: {report}");
        }
    }
}

#[test]
fn the_constraints_find_each_anomaly_in_a_rush() {
    // A missing or surplus add shifts all later ones, so any of these can be the first symptom.
    let wrong_count = &[
        Kind::DuplicateVersion,
        Kind::UnexplainedVersion,
        Kind::RealTimeOrder,
        Kind::Conservation,
        Kind::WrongResult,
    ];
    let cases: [(_, &[_]); _] = [
        (Anomaly::MissingLeg, wrong_count),
        (Anomaly::MissingRecord, &[Kind::RealTimeOrder]),
        (Anomaly::DoubleExecution, wrong_count),
        (Anomaly::AbortedWithEffect, &[Kind::WrongResult]),
        (Anomaly::RefusedWithEffect, &[Kind::WrongResult]),
        (Anomaly::Oversold, &[Kind::Oversold]),
        (Anomaly::FalseSoldOut, &[Kind::FalseSoldOut]),
        (Anomaly::EarlyExpiry, wrong_count),
        (Anomaly::MissingExpiry, &[Kind::RealTimeOrder]),
        (Anomaly::MissingReturn, wrong_count),
        (Anomaly::DoubleReturn, wrong_count),
        (Anomaly::ReturnAfterConfirmation, wrong_count),
        (Anomaly::SplitSnapshot, &[Kind::Snapshot]),
    ];
    for ((anomaly, expected_kinds), seed) in itertools::iproduct!(cases, 0..3) {
        // A concurrent return of units can give an oversold booking a correct order.
        let hold_fraction = if anomaly == Anomaly::Oversold { 0.0 } else { RUSH.hold_fraction };
        let history = generate_bookings(Workload { hold_fraction, ..RUSH }, seed, Some(anomaly));
        let report = check_history(&history, &create_options());
        let is_found =
            report.violations.iter().any(|violation| expected_kinds.contains(&violation.kind));
        assert!(is_found, "{anomaly:?}, seed {seed}: {report}");
    }
}

//! Times the constraints on generated bookings: `cargo run --release --example transaction_speed -- [BOOKING_COUNT [HOLD_FRACTION]]`.
//!
//! There are 100,000 bookings and as many reads per second on 2,000 legs, one snapshot, and a final read of every key.

#[path = "../tests/transactions/bookings.rs"]
#[expect(dead_code, reason = "only the tests inject anomalies")]
mod bookings;
#[path = "../tests/transactions/reference.rs"]
mod reference;

use std::time::Instant;

use epochkv_history_checker::{CheckOptions, check_history};

fn main() {
    let mut arguments = std::env::args().skip(1);
    let booking_count =
        arguments.next().map_or(9_000_000, |text| text.parse().expect("BOOKING_COUNT"));
    let hold_fraction = arguments.next().map_or(0.0, |text| text.parse().expect("HOLD_FRACTION"));
    let workload = bookings::Workload {
        booking_count,
        interval_us: 10,
        leg_count: 2000,
        capacity: 50_000,
        hold_fraction,
        lost_fraction: 0.001,
    };
    let history = bookings::generate_bookings(workload, 1, None);
    let start = Instant::now();
    let report = check_history(
        &history,
        &CheckOptions { max_expiry_delay_us: Some(3_000_000), ..CheckOptions::default() },
    );
    println!("{report}\n{} MiB, checked in {:.1?}", history.get_size() >> 20, start.elapsed());
}

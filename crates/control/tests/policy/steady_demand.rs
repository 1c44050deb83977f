//! Ranges whose demand is constant, so that only sampling noise and delay swings can cause a switch.

use epochkv_consensus::ProtocolKind::MultiPaxos;

use super::range::*;

const RANGE_COUNT: u64 = 10;
const WARM_UP_S: f64 = 60.0;
const MEASURED_S: f64 = 600.0;

/// Both members and the period in seconds of each link that swings between 80 and 400 ms.
type Swings = &'static [(usize, usize, f64)];

/// The links of `workloads/delay-swings.toml`.
const FAST_SWINGS: Swings = &[(0, 1, 4.0), (0, 3, 10.0), (0, 4, 26.0), (1, 2, 7.0), (2, 4, 44.0)];
/// The period exceeds the window of round trips.
const SLOW_SWINGS: Swings = &[(0, 1, 130.0), (2, 4, 130.0), (0, 3, 130.0)];

fn make_range(seed: u64) -> Range {
    Range::new(5, make_delmora_round_trips(), MultiPaxos { leader: 0 }, seed)
}

fn run_swings(range: &mut Range, swings: Swings, duration_s: f64) {
    let start_s = range.now_s;
    while range.now_s < start_s + duration_s {
        for &(a, b, period_s) in swings {
            let half_period = (2.0 * (range.now_s - start_s) / period_s) as usize;
            set_round_trip(&mut range.round_trips, a, b, [80, 400][half_period % 2]);
        }
        range.run_tick();
    }
}

/// Returns the times of the switches of one range in `duration_s` after the warm-up.
fn list_switch_times_s(traffic: &Traffic, swings: Swings, duration_s: f64, seed: u64) -> Vec<f64> {
    let mut range = make_range(seed);
    let warm_up_count = range.run_traffic(traffic, WARM_UP_S).len();
    run_swings(&mut range, swings, duration_s);
    range.switches[warm_up_count..].iter().map(|switch| switch.time_s - WARM_UP_S).collect()
}

fn make_traffic(origin_weights: &[f64], requests_per_s: f64, write_share: f64) -> Traffic {
    Traffic {
        reads_per_s: requests_per_s * (1.0 - write_share),
        cold_writes_per_s: requests_per_s * write_share,
        cold_key_count: 100,
        ..Traffic::new(origin_weights)
    }
}

#[test]
fn read_mostly_range_switches_at_most_twice_in_ten_minutes() {
    let traffic = make_traffic(&[1.0; 5], 40.0, 0.03);
    for swings in [&[], FAST_SWINGS, SLOW_SWINGS] {
        let switch_times_s: Vec<_> = (0..RANGE_COUNT)
            .map(|seed| list_switch_times_s(&traffic, swings, MEASURED_S, seed))
            .collect();
        let is_settled = |times_s: &Vec<f64>| {
            times_s.len() <= 2 && times_s.windows(2).all(|pair| pair[1] - pair[0] >= 43.0)
        };
        assert!(switch_times_s.iter().all(is_settled), "{swings:?}: {switch_times_s:.0?}");
    }
}

/// Each half of the period has another best protocol, so no estimate can prevent these switches.
#[test]
fn switches_for_slow_swings_back_off() {
    let traffic = make_traffic(&[1.0, 1.0], 40.0, 0.1);
    let times_s = list_switch_times_s(&traffic, SLOW_SWINGS, 6.0 * MEASURED_S, 1);
    assert!(times_s.len() >= 4, "{times_s:.0?}");
    assert!(times_s[2..].windows(2).all(|pair| pair[1] - pair[0] > MEASURED_S), "{times_s:.0?}");
}

#[test]
fn leader_follows_a_move_after_a_long_steady_demand_and_a_back_off() {
    for requests_per_s in [10.0, 40.0, 400.0] {
        let mut range = make_range(1);
        let traffic = make_traffic(&[1.0, 1.0], requests_per_s, 0.03);
        range.set_traffic([traffic]);
        run_swings(&mut range, SLOW_SWINGS, MEASURED_S);
        range.round_trips = make_delmora_round_trips();
        range.run_traffic(&make_traffic(&[0.0, 0.0, 1.0], requests_per_s, 0.03), 30.0);
        assert_eq!(range.epoch.protocol, MultiPaxos { leader: 2 }, "{requests_per_s} requests/s");
    }
}

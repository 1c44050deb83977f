//! Single rules of the policy, on one range.

use epochkv_consensus::ProtocolKind::{Dependency, MultiPaxos, Timestamp};
use epochkv_consensus::*;
use epochkv_control::*;

use super::range::*;

const ALL_PROPOSERS: ProtocolKind = Timestamp { proposers: MemberSet(0b11111) };

fn make_range(protocol: ProtocolKind) -> Range {
    Range::new(5, make_delmora_round_trips(), protocol, 1)
}

/// Returns a range that stays in dependency order until conflicts occur.
fn make_reactive_range() -> Range {
    let mut range = make_range(Dependency);
    range.settings.anticipates_conflicts = false;
    range
}

fn make_day() -> Traffic {
    Traffic::new(&[1.0; 5])
}

fn make_opening() -> Traffic {
    Traffic { key_rates: vec![(1, 500.0)], ..make_day() }
}

fn make_pin(protocol: PinnedProtocol, is_strict: bool) -> Option<Pin> {
    Some(Pin { protocol, is_strict, expires_at_ms: None })
}

#[track_caller]
fn assert_one_switch(switches: &[(ProtocolKind, f64)], expected: ProtocolKind, max_time_s: f64) {
    println!("line {}: {switches:.1?}", std::panic::Location::caller().line());
    assert!(
        matches!(switches, [(protocol, time_s)] if *protocol == expected && *time_s <= max_time_s),
        "{switches:?}"
    );
}

fn choose_successor(range: &Range, cause: Cause, edit: impl Fn(&mut Epoch)) -> ProtocolKind {
    let mut successor = Epoch { cause, ..range.epoch.clone() };
    edit(&mut successor);
    range.policy.choose_protocol(
        &range.settings,
        &successor,
        successor.get_named_members(),
        &DELMORA_REGIONS,
        &range.round_trips,
        range.get_now_us(),
    )
}

#[test]
fn hot_key_causes_an_escape_at_the_next_evaluation() {
    for (allows_timestamp_order, expected) in
        [(true, ALL_PROPOSERS), (false, MultiPaxos { leader: 0 })]
    {
        let mut range = make_reactive_range();
        range.settings.allows_timestamp_order = allows_timestamp_order;
        assert_eq!(range.run_traffic(&make_day(), 30.0), []);
        assert_one_switch(&range.run_traffic(&make_opening(), 120.0), expected, 0.11);
        let decision = &range.switches[0].decision;
        println!("{}", decision.reason);
        assert!(
            decision.is_escape && decision.reason.contains("writes conflicted; predicted"),
            "{decision:?}"
        );
    }
}

#[test]
fn writes_from_several_regions_choose_timestamp_order_before_any_conflict() {
    let mut range = make_range(Dependency);
    assert_one_switch(&range.run_traffic(&make_day(), 60.0), ALL_PROPOSERS, 25.0);
    assert_eq!(range.run_traffic(&make_opening(), 60.0), []);
    assert_eq!(range.run_traffic(&make_day(), 300.0), []);
}

#[test]
fn hot_key_of_one_origin_is_no_conflict() {
    let traffic = Traffic { origin_weights: vec![0.0, 1.0], reads_per_s: 0.0, ..make_opening() };
    assert_eq!(make_range(Dependency).run_traffic(&traffic, 60.0), []);
}

#[test]
fn overdue_commands_cause_an_escape_unless_they_recover_at_once() {
    let mut range = make_range(Dependency);
    for (backlog_age_s, duration_s) in [(1.0, 10.0), (2.0, 0.2), (0.2, 1.0)] {
        range.backlog_age_s = backlog_age_s;
        assert_eq!(range.run_traffic(&make_day(), duration_s), []);
    }
    range.backlog_age_s = 2.0;
    assert_one_switch(&range.run_traffic(&make_day(), 1.0), ALL_PROPOSERS, 0.5);
}

#[test]
fn repeated_escapes_delay_the_return_but_not_the_escape() {
    let mut range = make_reactive_range();
    let mut return_times_s = Vec::new();
    for _ in 0..3 {
        assert_one_switch(&range.run_traffic(&make_opening(), 1.0), ALL_PROPOSERS, 0.11);
        let start_s = range.now_s;
        while range.epoch.protocol != Dependency {
            range.run_traffic(&make_day(), 1.0);
            assert!(range.now_s - start_s < 1_000.0);
        }
        return_times_s.push(range.now_s - start_s);
    }
    println!("returns after {return_times_s:.0?} s");
    assert!(
        return_times_s[1] > 2.0 * return_times_s[0] && return_times_s[2] >= return_times_s[1] - 1.0,
        "{return_times_s:?}"
    );
}

#[test]
fn slow_proposer_is_dropped_and_later_restored() {
    let mut range = make_range(ALL_PROPOSERS);
    assert_eq!(range.run_traffic(&make_opening(), 60.0), []);
    (0..4).for_each(|peer| set_round_trip(&mut range.round_trips, peer, 4, 1_500));
    let switches = range.run_traffic(&make_opening(), 120.0);
    println!("slow proposer: {switches:.1?}");
    assert!(switches[0].1 < 2.5 && switches.len() <= 2, "{switches:?}");
    assert!(!matches!(range.epoch.protocol, Timestamp { proposers } if proposers.contains(4)));
    range.round_trips = make_delmora_round_trips();
    assert_one_switch(&range.run_traffic(&make_opening(), 120.0), ALL_PROPOSERS, 60.0);
}

#[test]
fn lasting_delay_change_is_followed_within_a_minute_in_both_directions() {
    let mut range = make_range(MultiPaxos { leader: 0 });
    range.settings.allows_timestamp_order = false;
    assert_eq!(range.run_traffic(&make_opening(), 60.0), []);
    (1..5).for_each(|peer| set_round_trip(&mut range.round_trips, 0, peer, 400));
    let switches = range.run_traffic(&make_opening(), 200.0);
    assert!(switches.len() <= 2 && switches.iter().all(|switch| switch.1 < 60.0), "{switches:?}");
    assert_ne!(range.epoch.protocol, MultiPaxos { leader: 0 });
    range.round_trips = make_delmora_round_trips();
    assert_one_switch(&range.run_traffic(&make_opening(), 200.0), MultiPaxos { leader: 0 }, 60.0);
}

#[test]
fn slow_link_that_has_recovered_causes_no_switch_from_its_old_samples() {
    for slow_s in [6.0, 10.0, 15.0, 20.0, 30.0] {
        for (a, b) in [(0, 1), (0, 2), (1, 4), (2, 4), (0, 3)] {
            let mut range = make_range(ALL_PROPOSERS);
            range.run_traffic(&make_opening(), 60.0);
            let normal = range.round_trips;
            set_round_trip(&mut range.round_trips, a, b, 900);
            range.run_traffic(&make_opening(), slow_s);
            let switch_count = range.switches.len();
            range.round_trips = normal;
            range.run_traffic(&make_opening(), 200.0);
            let later: Vec<_> = range.switches[switch_count..]
                .iter()
                .map(|switch| switch.decision.protocol)
                .collect();
            let expected = &[ALL_PROPOSERS][..switch_count.min(1)];
            assert_eq!(later, expected, "link {a}-{b} is slow for {slow_s} s");
        }
    }
}

#[test]
fn swinging_delays_do_not_move_hot_or_local_ranges_back_and_forth() {
    let night = Traffic::new(&[76.0, 1.0, 1.0, 1.0, 1.0]);
    let cases = [
        (ALL_PROPOSERS, make_opening()),
        (MultiPaxos { leader: 0 }, make_opening()),
        (MultiPaxos { leader: 0 }, night),
    ];
    for (protocol, traffic) in cases {
        let mut range = make_range(protocol);
        range.settings.allows_timestamp_order = protocol == ALL_PROPOSERS;
        range.run_traffic(&traffic, 60.0);
        for tick in 0..6_000 {
            for (a, b, period_s) in [(0, 1, 4), (0, 3, 10), (0, 4, 26), (1, 2, 7), (2, 4, 44)] {
                set_round_trip(&mut range.round_trips, a, b, [80, 400][tick / (5 * period_s) % 2]);
            }
            range.run_tick();
        }
        let reasons: Vec<_> = range
            .switches
            .iter()
            .map(|switch| (switch.time_s as u32, &switch.decision.reason))
            .collect();
        println!("{protocol:?}: {reasons:#?}");
        assert!(reasons.len() <= 2);
    }
}

#[test]
fn other_topologies_follow_the_same_rules() {
    let three_continents = make_round_trips(&[&[70, 150], &[220]]);
    let one_continent = make_round_trips(&[&[12, 25, 62, 70], &[20, 50, 58], &[45, 55], &[22]]);
    // Of three members, the central leader writes as fast as dependency order, and reads locally.
    let cases = [
        (3, three_continents, MultiPaxos { leader: 0 }, 20.0),
        (5, one_continent, Dependency, 60.0),
    ];
    for (member_count, round_trips, expected, max_time_s) in cases {
        let mut range = Range::new(member_count, round_trips, Dependency, 2);
        let spread = Traffic::new(&vec![1.0; member_count as usize]);
        let mut local = spread.clone();
        local.origin_weights[2] = 100.0;
        assert_one_switch(&range.run_traffic(&local, 200.0), MultiPaxos { leader: 2 }, 20.0);
        assert_one_switch(&range.run_traffic(&spread, 200.0), expected, max_time_s);
        range.run_traffic(&Traffic { key_rates: vec![(1, 500.0)], ..spread }, 1.0);
        assert_ne!(range.epoch.protocol, Dependency);
    }
}

#[test]
fn leader_follows_writers_whose_move_ends_after_a_switch() {
    let create_traffic = |share: f64| Traffic::new(&[0.0, 0.0, 1.0 - share, share, 0.0]);
    for share in [0.85, 0.9, 0.95, 1.0] {
        let mut range = make_range(ALL_PROPOSERS);
        let switches = range.run_traffic(&create_traffic(0.0), 30.0);
        assert_one_switch(&switches, MultiPaxos { leader: 2 }, 20.0);
        let mut switches = range.run_traffic(&create_traffic(share), 10.0);
        switches.extend(range.run_traffic(&create_traffic(1.0), 15.0));
        assert_eq!(range.epoch.protocol, MultiPaxos { leader: 3 }, "{share}: {switches:?}");
        assert!(switches.len() <= 2, "{share}: {switches:?}");
    }
}

/// The first switch is decided in the middle of the move, and its epoch opens when the estimate is nearly complete.
#[test]
fn leader_follows_writers_after_a_switch_that_opened_late() {
    let create_traffic = |share: f64| Traffic::new(&[0.0, 0.0, 1.0 - share, share, 0.0]);
    let misses_leader = |&approval_s: &f64| {
        let mut range = make_range(ALL_PROPOSERS);
        range.run_traffic(&create_traffic(0.0), 30.0);
        range.approval_s = approval_s;
        let switches = range.run_traffic(&create_traffic(1.0), 40.0);
        assert!(switches.len() <= 2, "approval_s {approval_s}: {switches:?}");
        range.epoch.protocol != MultiPaxos { leader: 3 }
    };
    let delays_s = (0..=12).map(|step| f64::from(step) / 2.0);
    assert_eq!(Vec::from_iter(delays_s.filter(misses_leader)), [0.0; 0]);
}

#[test]
fn negligible_gains_cause_no_switch() {
    let mut range = Range::new(5, [[300; 5]; 5], MultiPaxos { leader: 3 }, 3);
    assert_eq!(range.run_traffic(&make_opening(), 600.0), []);
    let mut range = Range::new(1, RoundTrips::default(), MultiPaxos { leader: 0 }, 3);
    assert_eq!(range.run_traffic(&Traffic::new(&[1.0]), 60.0), []);
    let rare = Traffic { reads_per_s: 0.1, cold_writes_per_s: 0.05, ..make_day() };
    assert_eq!(make_range(Dependency).run_traffic(&rare, 3_600.0), []);
}

#[test]
fn leader_is_not_worth_a_switch_without_lease_reads() {
    let mut range = make_range(Dependency);
    range.has_lease_reads = false;
    assert_eq!(range.run_traffic(&Traffic::new(&[1.0, 1.0, 76.0, 1.0, 1.0]), 60.0), []);
}

#[test]
fn escape_overrides_a_pin_unless_it_is_strict() {
    let mut range = make_range(Dependency);
    range.epoch.pin = make_pin(PinnedProtocol::Dependency, true);
    assert_eq!(range.run_traffic(&make_opening(), 30.0), []);
    range.epoch.pin = make_pin(PinnedProtocol::Dependency, false);
    assert_one_switch(&range.run_traffic(&make_opening(), 200.0), ALL_PROPOSERS, 0.11);
    assert_eq!(choose_successor(&range, Cause::Verification, |_| {}), ALL_PROPOSERS);
    assert_eq!(choose_successor(&range, Cause::Pin, |_| {}), Dependency);
    assert_one_switch(&range.run_traffic(&make_day(), 100.0), Dependency, 60.0);
}

#[test]
fn pin_holds_until_it_expires() {
    let mut range = make_range(MultiPaxos { leader: 4 });
    let protocol = PinnedProtocol::MultiPaxos { leader_region: Some("sydney".into()) };
    range.epoch.pin = Some(Pin { protocol, is_strict: false, expires_at_ms: Some(60_000) });
    assert_eq!(range.run_traffic(&make_day(), 59.0), []);
    assert_one_switch(&range.run_traffic(&make_day(), 30.0), ALL_PROPOSERS, 10.0);
}

#[test]
fn successor_gets_a_protocol_that_its_members_and_pin_permit() {
    let mut range = make_range(MultiPaxos { leader: 0 });
    range.settings.allows_timestamp_order = false;
    range.run_traffic(&make_opening(), 20.0);
    let unname_first = |epoch: &mut Epoch| epoch.members[0].boot = None;
    assert_eq!(
        choose_successor(&range, Cause::Recovery, |epoch| epoch.members[1].boot = None),
        MultiPaxos { leader: 0 }
    );
    assert!(matches!(
        choose_successor(&range, Cause::Recovery, unname_first),
        MultiPaxos { leader: 1.. }
    ));
    let sydney = PinnedProtocol::MultiPaxos { leader_region: Some("sydney".into()) };
    for (protocol, expected) in
        [(sydney, MultiPaxos { leader: 4 }), (PinnedProtocol::Timestamp, ALL_PROPOSERS)]
    {
        assert_eq!(
            choose_successor(&range, Cause::Pin, |epoch| epoch.pin =
                make_pin(protocol.clone(), false)),
            expected
        );
    }
    let mut range = make_range(ALL_PROPOSERS);
    assert_eq!(
        choose_successor(&range, Cause::Recovery, unname_first),
        Timestamp { proposers: MemberSet(0b11110) }
    );
    (range.epoch.range, range.epoch.protocol) = (RangeId::CONFIGURATION, MultiPaxos { leader: 0 });
    assert!(matches!(
        choose_successor(&range, Cause::Recovery, unname_first),
        MultiPaxos { leader: 1.. }
    ));
}

#[test]
fn coordinator_is_the_leader_or_the_most_central_named_member() {
    let Range { mut epoch, round_trips, .. } = make_range(MultiPaxos { leader: 3 });
    assert_eq!(choose_coordinator(&epoch, &round_trips), 3);
    (epoch.protocol, epoch.coordinator) = (Dependency, 3);
    assert_eq!(choose_coordinator(&epoch, &round_trips), 0);
    epoch.members[0].boot = None;
    assert_eq!(choose_coordinator(&epoch, &round_trips), 2);
}

#[test]
fn rates_follow_the_traffic_and_decay_without_it() {
    let mut range = make_range(Dependency);
    range.run_traffic(&make_day(), 20.0);
    let now_us = range.get_now_us();
    assert!((40.0..60.0).contains(&range.policy.get_writes_per_s(now_us)));
    assert!((110.0..150.0).contains(&range.policy.get_reads_per_s(now_us)));
    assert!(range.policy.get_writes_per_s(now_us + 30_000_000) < 0.01);
}

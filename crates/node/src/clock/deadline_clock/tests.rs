use super::*;
use crate::format::StepHistory;

const UNIX_MS: u64 = 1_800_000_000_000;
const DEADLINE: Deadline = Deadline { unix_ms: UNIX_MS + 300_000, ttl_ms: 300_000 };

/// Runs a tick and a round of probes at `now_ms`. The errors are those of the own clock, and of the peers that answer.
fn read_clocks(clock: &mut DeadlineClock, now_ms: u64, errors_ms: &[u64]) -> DeadlineTime {
    let now_us = now_ms * 1000;
    let get_time = |error_ms| Time { monotonic_us: now_us, wall_ms: UNIX_MS + now_ms + error_ms };
    let sources = ClockSources {
        nodes: vec![NodeId(1), NodeId(2)],
        supports_probes: true,
        min_quorum_size: 2,
        round_trip_us: 0,
        settling_ms: 600_000,
    };
    clock.record_own_time(get_time(errors_ms[0]));
    clock.set_sources(sources, now_us);
    clock.request_time(now_us);
    for (node, &error_ms) in (1..).zip(&errors_ms[1..]) {
        clock.record_answer((NodeId(node), BootId(1)), now_us, get_time(error_ms), now_us);
    }
    clock.find_deadline_time(now_us).unwrap()
}

#[test]
fn fast_clock_in_a_bare_majority_changes_no_remaining_time() {
    for errors_ms in [[0, 600_000], [600_000, 0]] {
        let mut clock = DeadlineClock::default();
        read_clocks(&mut clock, 1_000, &[0, 0, 0]);
        let time = read_clocks(&mut clock, 10_000, &errors_ms);
        assert_eq!((time.find_remaining_ms(DEADLINE), time.passed_ms), (Some(289_999), None));
    }
}

#[test]
fn remaining_time_omits_a_step_until_it_has_settled() {
    let mut clock = DeadlineClock::default();
    read_clocks(&mut clock, 1_000, &[0; 3]);
    read_clocks(&mut clock, 2_000, &[600_000; 3]);
    let time = read_clocks(&mut clock, 3_000, &[600_000; 3]);
    let later = Deadline { unix_ms: DEADLINE.unix_ms + 602_000, ..DEADLINE };
    assert_eq!(
        [DEADLINE, later].map(|deadline| time.find_remaining_ms(deadline)),
        [Some(296_999), Some(298_999)]
    );
    assert_eq!(read_clocks(&mut clock, 603_000, &[600_000; 3]).steps, []);
}

/// Returns a clock that has seen a forward step of `step_ms` at 2 s.
fn create_stepped_clock(step_ms: u64) -> DeadlineClock {
    let mut clock = DeadlineClock::default();
    clock.set_kernel_boot_id("first");
    read_clocks(&mut clock, 1_000, &[0; 3]);
    read_clocks(&mut clock, 2_000, &[step_ms; 3]);
    clock
}

/// Returns the clock of a process that starts with `kernel_boot_id`, and with the steps that `clock` has saved at 2 s.
fn restart_clock(clock: &DeadlineClock, kernel_boot_id: &str) -> DeadlineClock {
    let mut restarted = DeadlineClock::default();
    restarted.restore_steps(&clock.find_steps_to_save(&[], 2_000_000).unwrap());
    restarted.set_kernel_boot_id(kernel_boot_id);
    restarted
}

/// Asserts that [`DEADLINE`] has its true remaining time at 40 s, while all clocks are ahead by `error_ms`.
fn assert_true_remaining_time(clock: &mut DeadlineClock, error_ms: u64) {
    let remaining_ms = read_clocks(clock, 40_000, &[error_ms; 3]).find_remaining_ms(DEADLINE);
    assert_eq!(remaining_ms, Some(259_999), "wrong remaining time at an error of {error_ms} ms");
}

#[test]
fn remaining_time_ignores_each_change_of_a_step_during_a_restart() {
    for (step_ms, error_ms) in [
        (20_000, 0),
        (20_000, 20_000),
        (20_000, 90_000),
        (3_600_000, 0),
        (3_600_000, 600_000),
        (3_600_000, 3_540_000),
    ] {
        let mut clock = restart_clock(&create_stepped_clock(step_ms), "first");
        assert_true_remaining_time(&mut clock, error_ms);
    }
}

#[test]
fn peer_that_has_seen_a_revert_ends_the_step_of_a_rebooted_node() {
    let mut peer = create_stepped_clock(20_000);
    let mut clock = restart_clock(&peer, "second");
    read_clocks(&mut peer, 39_000, &[0; 3]);
    read_clocks(&mut clock, 39_000, &[0; 3]);
    report_step(&peer, &mut clock);
    assert_true_remaining_time(&mut clock, 0);
}

/// Returns a peer that has seen steps to 18 s at 2 s and to 36 s at 6 s, and a node that has rebooted with the steps
/// from `saved_at_ms`. Both have read an error of `error_ms` at 39 s.
fn reboot_during_two_steps(saved_at_ms: u64, error_ms: u64) -> [DeadlineClock; 2] {
    let (mut peer, mut clock) = (create_stepped_clock(18_000), DeadlineClock::default());
    for (now_ms, step_ms) in [(2_000, 18_000), (6_000, 36_000)] {
        read_clocks(&mut peer, now_ms, &[step_ms; 3]);
        if now_ms == saved_at_ms {
            clock.restore_steps(&peer.find_steps_to_save(&[], now_ms * 1000).unwrap());
        }
    }
    read_clocks(&mut peer, 39_000, &[error_ms; 3]);
    read_clocks(&mut clock, 39_000, &[error_ms; 3]);
    [peer, clock]
}

/// Passes the steps that `peer` reports at 39 s to `clock`.
fn report_step(peer: &DeadlineClock, clock: &mut DeadlineClock) {
    report_later_steps(peer, 0, clock);
}

/// Like [`report_step`], without the steps before `first_index`.
fn report_later_steps(peer: &DeadlineClock, first_index: usize, clock: &mut DeadlineClock) {
    let now_us = 39_000_000;
    let time = Time { monotonic_us: now_us, wall_ms: peer.find_present_ms(now_us).unwrap() };
    let steps = &peer.list_unsettled_steps(now_us)[first_index..];
    clock.record_unsettled_steps(steps, (NodeId(1), BootId(1)), now_us, time, now_us);
}

#[test]
fn peer_that_has_seen_a_revert_ends_two_steps_of_a_rebooted_node() {
    for error_ms in [0, 18_000, 36_000] {
        let [peer, mut clock] = reboot_during_two_steps(6_000, error_ms);
        report_step(&peer, &mut clock);
        assert_true_remaining_time(&mut clock, error_ms);
    }
}

#[test]
fn peer_that_lacks_the_first_step_does_not_end_it_on_a_rebooted_node() {
    for error_ms in [18_000, 36_000] {
        let [peer, mut clock] = reboot_during_two_steps(6_000, error_ms);
        report_step(&peer, &mut clock);
        report_later_steps(&peer, 1, &mut clock);
        assert_true_remaining_time(&mut clock, error_ms);
    }
}

#[test]
fn remaining_time_ignores_a_further_step_and_a_revert_during_a_reboot() {
    let [peer, mut clock] = reboot_during_two_steps(2_000, 0);
    report_step(&peer, &mut clock);
    assert_true_remaining_time(&mut clock, 0);
}

#[test]
fn delayed_answer_gives_no_remaining_time() {
    let (mut peer, mut clock) = (create_stepped_clock(20_000), DeadlineClock::default());
    read_clocks(&mut peer, 3_000, &[20_000; 3]);
    read_clocks(&mut clock, 3_000, &[20_000; 3]);
    let time = Time { monotonic_us: 3_000_000, wall_ms: UNIX_MS + 23_000 };
    let steps = peer.list_unsettled_steps(3_000_000);
    clock.record_unsettled_steps(&steps, (NodeId(1), BootId(1)), 3_000_000, time, 6_000_000);
    assert_eq!(read_clocks(&mut clock, 6_000, &[20_000; 3]).find_remaining_ms(DEADLINE), None);
}

/// The survivor reads a step of 600 s at 39 s, from a peer that has restarted. It never reports a decided step.
#[test]
fn pending_step_of_a_peer_blocks_a_new_process_until_its_timeout() {
    let (mut survivor, mut clock) = (DeadlineClock::default(), DeadlineClock::default());
    read_clocks(&mut survivor, 1_000, &[0; 3]);
    let now_us = 39_000_000;
    let time = Time { monotonic_us: now_us, wall_ms: UNIX_MS + 639_000 };
    survivor.record_own_time(time);
    survivor.record_answer((NodeId(1), BootId(2)), now_us, time, now_us);
    read_clocks(&mut clock, 39_000, &[600_000; 3]);
    assert_eq!(clock.find_step_delay_ms(DEADLINE, now_us), Some(0));

    report_step(&survivor, &mut clock);
    assert_eq!(clock.find_step_delay_ms(DEADLINE, now_us), None);
    assert!(clock.find_deadline_time(now_us).is_none());
    assert_eq!(read_clocks(&mut clock, 43_000, &[600_000; 3]).steps, []);
}

/// The machine is suspended for 30 s, and the clocks step by 40 s. Its own wall clock lacks only the suspension.
#[test]
fn readings_from_before_a_pause_end_no_duration_early() {
    let mut clock = DeadlineClock::default();
    read_clocks(&mut clock, 1_000, &[0; 3]);
    clock.record_own_time(Time { monotonic_us: 2_000_000, wall_ms: UNIX_MS + 42_000 });
    let time = Time { monotonic_us: 32_000_000, wall_ms: UNIX_MS + 72_000 };
    assert!(clock.record_heartbeat(NodeId(1), BootId(1), time.monotonic_us, 2_000_000));
    clock.record_answer((NodeId(1), BootId(1)), 2_000_000, time, 2_000_000);
    assert_eq!(clock.find_passed_ms_for(DEADLINE, 2_000_000), None);
}

/// The gap lasts from 10 s to 40 s, and the clocks step by 20 s in it.
#[test]
fn history_removes_a_missed_step_only_if_it_includes_the_gap_start_and_the_step() {
    for (intervals_ms, error_ms, step_count) in [
        (vec![-39_000..=0], 20_000, 0),
        (vec![-39_000..=-31_000, -20_000..=0], 20_000, 0),
        (vec![-39_000..=0], 0, 1),
        (vec![-20_000..=0], 20_000, 1),
        (vec![-39_000..=-38_000, -20_000..=0], 20_000, 1),
    ] {
        let mut clock = DeadlineClock::default();
        read_clocks(&mut clock, 10_000, &[0; 3]);
        read_clocks(&mut clock, 40_000, &[20_000; 3]);
        let history = StepHistory { intervals_ms, steady_ms: UNIX_MS + 40_000 + error_ms };
        clock.record_step_history(Some(history.clone()), &[], 40_000_000, 40_000_000);
        assert_eq!(clock.list_steps().len(), step_count, "{history:?}");
    }
}

#[test]
fn forward_step_reverts_no_settled_backward_step() {
    let mut clock = DeadlineClock::default();
    read_clocks(&mut clock, 1_000, &[100_000; 3]);
    for now_s in 2..700 {
        read_clocks(&mut clock, now_s * 1000, &[0; 3]);
    }
    let steps = read_clocks(&mut clock, 700_000, &[100_000; 3]).steps;
    assert!(matches!(steps[..], [ClockStep { first_start_ms: 0, .. }]), "{steps:?}");
}

/// The first step settles at 602 s.
#[test]
fn repeated_forward_step_keeps_the_time_from_before_the_first_one() {
    let mut clock = create_stepped_clock(3_600_000);
    for now_s in 3..610 {
        let error_ms = if (60..590).contains(&now_s) { 0 } else { 3_600_000 };
        read_clocks(&mut clock, now_s * 1000, &[error_ms; 3]);
    }
    assert_eq!(clock.find_passed_ms_for(DEADLINE, 609_000_000), Some(UNIX_MS + 609_000));
}

/// The first case looks like an unchanged step and a downtime of 18 s, the second like a whole revert during 638 s.
#[test]
fn reboot_of_all_nodes_ends_no_duration_early_and_reports_no_remaining_time() {
    for (step_ms, error_ms) in [(20_000, 0), (3_600_000, 600_000), (3_600_000, 0)] {
        let mut clock = restart_clock(&create_stepped_clock(step_ms), "second");
        let time = read_clocks(&mut clock, 40_000, &[error_ms; 3]);
        let passed_ms = clock.find_passed_ms_for(DEADLINE, 40_000_000).unwrap() - UNIX_MS;
        assert!(
            (2_000..=40_000).contains(&passed_ms),
            "passed_ms {passed_ms} at error_ms {error_ms}"
        );
        let later = Deadline { unix_ms: time.start_ms + DEADLINE.ttl_ms, ..DEADLINE };
        assert_eq!(
            [DEADLINE, later].map(|deadline| time.find_remaining_ms(deadline)),
            [None, Some(300_000)]
        );
        assert_eq!(read_clocks(&mut clock, 640_000, &[error_ms; 3]).steps, []);
    }
}

//! Removals of request IDs that arrive twice, late or under wrong clocks. A booking that loses its record executes twice.

use epochkv_consensus::{KeyInterval, NodeId};
use epochkv_kv::{Command, IdExemptions, IdSelection, Operation, RemovalStep};
use epochkv_node::Request;
use epochkv_simulator::{Action, NodeFault, Scenario};

use super::scripts::*;

const START_WALL_S: u32 = (START_WALL_MS / 1000) as u32;
const HOUR_MS: i64 = 3_600_000;

fn send_write(time_ms: u64, node: u32, request_id: &'static str, operation: Operation) -> Script {
    let command = Command { key: "key-01".into(), request_id: request_id.into(), operation };
    create_script(time_ms, Action::Send(NodeId(node), Request::Write(command)))
}

fn send_booking(time_ms: u64, node: u32) -> Script {
    let increment = Operation::Add { delta: 1, min: None, max: None, if_present: false };
    send_write(time_ms, node, "booking-1", increment)
}

fn send_stamp_floor(time_ms: u64, node: u32, cutoff_s: u32) -> Script {
    let step = RemovalStep::RaiseStampFloor(cutoff_s);
    send_write(time_ms, node, "removal", Operation::Removal(Box::new(step)))
}

fn send_removal(time_ms: u64, node: u32, cutoff_s: u32) -> Script {
    let keys = KeyInterval::from_prefix(b"key-01");
    let selection = IdSelection { keys, stamped_before_s: cutoff_s, created_before_s: cutoff_s };
    let step = RemovalStep::RemoveUnlessExempt(selection, IdExemptions::default());
    send_write(time_ms, node, "removal", Operation::Removal(Box::new(step)))
}

/// Without it, the fence would hide a removal that takes too many records.
fn send_reopening(time_ms: u64, node: u32) -> Script {
    let step = RemovalStep::ReopenPermanentIds((&KeyInterval::default()).into());
    send_write(time_ms, node, "removal", Operation::Removal(Box::new(step)))
}

/// Removes the IDs of over 100 s at 121 s, and then repeats the booking that `script` has made just before.
fn assert_young_id_stays(script: &[Script]) {
    let cutoff_s = START_WALL_S + 21;
    let removal = [
        send_stamp_floor(121_000, 3, cutoff_s),
        send_removal(123_500, 3, cutoff_s),
        send_reopening(125_000, 3),
        send_booking(127_000, 3),
    ];
    let counters = assert_passes(create_idle_scenario(LEADER, &[script, &removal].concat()));
    assert!(counters.get_count("sim_response_removal_applied") > 0);
}

/// The first attempt waits at a paused node. The cutoff is in the future, as after clocks that were ahead.
#[test]
fn late_duplicate_of_a_removal_keeps_later_request_ids() {
    let cutoff_s = START_WALL_S + 3_600;
    let script = [
        send_stamp_floor(2_000, 2, cutoff_s),
        create_script(4_000, Action::Stop(NodeId(5), 7_000_000)),
        send_removal(4_010, 5, cutoff_s),
        send_removal(5_000, 2, cutoff_s),
        send_booking(9_000, 2),
        send_reopening(15_000, 2),
        send_booking(18_000, 2),
    ];
    let counters = assert_passes(create_idle_scenario(LEADER, &script));
    assert!(counters.get_count("sim_response_removal_applied") >= 2);
}

#[test]
fn removal_without_its_stamp_floor_has_no_effect() {
    let script = [
        send_booking(3_000, 2),
        send_removal(4_000, 2, START_WALL_S + 3_600),
        send_reopening(6_500, 2),
        send_booking(9_000, 2),
    ];
    assert_passes(create_idle_scenario(LEADER, &script));
}

#[test]
fn removal_without_a_fixed_cutoff_is_refused() {
    let removal = || Operation::RemoveRequestIds { end: None, min_age_s: 0 };
    let script = [
        create_script(3_000, Action::Stop(NodeId(5), 8_000_000)),
        send_write(3_010, 5, "removal", removal()),
        send_write(4_000, 2, "removal", removal()),
        send_booking(9_000, 2),
        send_booking(18_000, 2),
    ];
    let counters = assert_passes(create_idle_scenario(LEADER, &script));
    assert!(counters.get_count("sim_response_refused") >= 2);
}

/// The range is idle, so its horizon is old and cannot be the record's stamp.
#[test]
fn removal_keeps_a_young_request_id_from_a_node_whose_clock_is_behind() {
    let set_offset = create_script(1_000, Action::SetWallOffset(NodeId(2), -HOUR_MS));
    assert_young_id_stays(&[set_offset, send_booking(120_000, 2)]);
}

/// The slow clock is the earliest of the three that report, and the node has no earlier time to remember.
#[test]
fn removal_keeps_a_young_request_id_from_a_restarted_slow_node_while_two_are_down() {
    // Before and after the node has heard the other clocks.
    for booking_ms in [111_050, 116_000] {
        assert_young_id_stays(&[
            create_script(1_000, Action::SetWallOffset(NodeId(2), -HOUR_MS)),
            inject_fault(100_000, &[4, 5], NodeFault::Kill, 20_500),
            inject_fault(110_000, &[2], NodeFault::Kill, 1_000),
            send_booking(booking_ms, 2),
        ]);
    }
}

/// Node 2 has no time yet, so it forwards the booking without a first use, and the receiver's stamp decides.
#[test]
fn removal_keeps_a_young_request_id_that_a_starting_node_forwards_to_a_slow_one() {
    for slow_nodes in [[1, 3], [4, 5]] {
        let set_offset = |node| (1_000_000, Action::SetWallOffset(NodeId(node), -HOUR_MS));
        assert_young_id_stays(&[
            slow_nodes.map(set_offset).into(),
            inject_fault(110_000, &[2], NodeFault::Kill, 1_000),
            send_booking(111_005, 2),
        ]);
    }
}

#[test]
fn removal_keeps_a_request_id_that_was_used_while_all_clocks_had_jumped_back() {
    let set_offsets = |time_ms: u64, offset_ms| -> Script {
        let set_offset = |node| (time_ms * 1000, Action::SetWallOffset(NodeId(node), offset_ms));
        (1..=5).map(set_offset).collect()
    };
    assert_young_id_stays(&[
        set_offsets(110_000, -HOUR_MS),
        send_booking(115_000, 2),
        set_offsets(117_000, 0),
    ]);
}

fn create_four_node_scenario(script: &[Script]) -> Scenario {
    Scenario {
        replica_count: 3,
        machine_regions: vec![0, 1, 2, 0],
        initial_node_count: 4,
        delays_us: [[500; 5]; 5],
        ..create_idle_scenario(LEADER, script)
    }
}

/// The stamp floor is an hour ahead of every first use.
#[test]
fn new_id_executes_through_every_node_after_a_removal_with_a_future_cutoff() {
    for node in [1, 4] {
        let increment = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        let script = [
            drain_node(START_MS, 4),
            send_booking(20_000, 2),
            send_stamp_floor(21_000, 2, START_WALL_S + 3_600),
            send_removal(24_000, 2, START_WALL_S + 3_600),
            send_reopening(26_000, 2),
            send_write(28_000, node, "booking-2", increment),
        ];
        let counters = assert_last_request_is_answered(create_four_node_scenario(&script));
        assert_ne!(counters.get_count("attempt_before_id_removal"), 0);
    }
}

/// The history omits this key, because the booking's record is removed.
const KEY: &str = "key-00/removed";

fn send_once(time_ms: u64, node: u32, request_id: &'static str, operation: Operation) -> Script {
    let command = Command { key: KEY.into(), request_id: request_id.into(), operation };
    create_script(time_ms, Action::SendOnce(NodeId(node), Request::Write(command)))
}

fn send_step(time_ms: u64, step: RemovalStep) -> Script {
    send_once(time_ms, 2, "removal", Operation::Removal(Box::new(step)))
}

/// Sends one booking once, through node 4, which has no replica, during `faults`. From `removal_ms` on its ID is removed.
/// Returns the count of the attempts that were rejected.
fn run_booking_during_removal(faults: Script, removal_ms: u64) -> u64 {
    let (keys, cutoff_s) = (KeyInterval::from_prefix(KEY.as_bytes()), START_WALL_S + 3_600);
    let selection = IdSelection { keys, stamped_before_s: cutoff_s, created_before_s: 0 };
    let removals = (removal_ms + 300..removal_ms + 1_500).step_by(200);
    let increment = Operation::Add { delta: 1, min: None, max: None, if_present: false };
    let script = [
        drain_node(START_MS, 4),
        faults,
        send_once(20_000, 4, "booking-1", increment),
        send_step(removal_ms, RemovalStep::RaiseStampFloor(cutoff_s)),
        removals
            .flat_map(|time_ms| {
                send_step(
                    time_ms,
                    RemovalStep::RemoveUnlessExempt(selection.clone(), IdExemptions::default()),
                )
            })
            .collect(),
        // The fence would refuse a late attempt too.
        (removal_ms + 400..removal_ms + 4_000)
            .step_by(200)
            .flat_map(|time_ms| send_reopening(time_ms, 2))
            .collect(),
        create_script(35_000, Action::CheckValue(KEY, "1")),
    ];
    assert_passes(create_four_node_scenario(&script)).get_count("attempt_before_id_removal")
}

/// The answer to the first attempt is lost.
#[test]
fn retry_by_a_node_does_not_execute_after_a_removal() {
    let run_with_cut = |duration_ms| {
        run_booking_during_removal(cut_links(20_000, &[1, 2, 3], &[4], duration_ms), 20_100)
    };
    assert_ne!([1_400, 1_800, 2_200, 2_600, 3_000].map(run_with_cut), [0; 5]);
}

/// The first attempt is on a slow link to the nearest replica, and the second executes at another.
#[test]
fn delayed_first_attempt_does_not_execute_after_a_removal() {
    let run_with_delay = |node| {
        let set_delay = |time_ms, delay_us| {
            create_script(time_ms, Action::DelayLink(NodeId(4), NodeId(node), delay_us))
        };
        run_booking_during_removal(
            [set_delay(19_999, 5_000_000), set_delay(20_100, 0)].concat(),
            21_700,
        )
    };
    assert_ne!([1, 2, 3].map(run_with_delay), [0; 3]);
}

/// Books `request_id` at `time_s`, and removes its record 4 s later, without a fingerprint. Clients repeat the booking at
/// every node during the cutover that makes the removal.
fn create_retries_during_removal(time_s: u32, request_id: &'static str) -> Script {
    let (time_ms, cutoff_s) = (u64::from(time_s) * 1_000, START_WALL_S + time_s + 2);
    let keys = KeyInterval::from_prefix(KEY.as_bytes());
    let selection = IdSelection { keys, stamped_before_s: cutoff_s, created_before_s: 0 };
    let send_retry = |time_ms: u64| {
        let increment = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        send_once(time_ms, 1 + (time_ms / 4 % 5) as u32, request_id, increment)
    };
    let removal = RemovalStep::RemoveUnlessExempt(selection, IdExemptions::default());
    [
        send_retry(time_ms),
        send_step(time_ms + 2_000, RemovalStep::RaiseStampFloor(cutoff_s)),
        send_step(time_ms + 4_000, removal),
        (time_ms + 4_000..time_ms + 5_000).step_by(4).flat_map(send_retry).collect(),
    ]
    .concat()
}

/// A write that waits for a cutover travels to the next leader before the closing has fenced its key.
#[test]
fn retry_during_the_cutover_that_makes_a_removal_does_not_execute_again_also_on_reopened_keys() {
    let script = [
        create_retries_during_removal(3, "booking-1"),
        send_reopening(9_000, 2),
        create_retries_during_removal(12, "booking-2"),
        create_script(20_000, Action::CheckValue(KEY, "2")),
    ];
    let counters = assert_passes(create_idle_scenario(LEADER, &script));
    assert_ne!(counters.get_count("sim_response_refused"), 0, "no retry has met the fence");
}

//! Local reads with `reads = "bounded-clock"`.

use std::ops::Range;

use epochkv_consensus::{NodeId, PinnedProtocol, RangeId};
use epochkv_kv::{HoldAction, HoldLeg, HoldRequest, Operation, WriteStatus};
use epochkv_node::{CopyRequest, NodeStatus, ReadFallback, ReadMode, Request, Response};
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario, TransactionKind};

use super::scripts::*;
use super::transaction_recovery::{
    BOOKING_MS, Cluster, RECORD, check_response, create_booking, has_value, is_applied,
};

const ERROR_US: i64 = 10_000;
const NODES: [u32; 5] = [1, 2, 3, 4, 5];
/// By this time the reads of [`start_reads`] are local.
const LOCAL_MS: u64 = 4_000;

fn enable_local_reads(mut scenario: Scenario, error_us: i64) -> Scenario {
    scenario.settings.reads = ReadMode::BoundedClock;
    scenario.settings.max_clock_error_us = Some(error_us as u64);
    scenario
}

/// Returns five nodes that are 1 ms apart, with exact clocks. One link of 200 ms makes every promise wait for its date.
fn create_scenario(script: &[Script]) -> Scenario {
    let errors = NODES.map(|node| set_clock_error(0, node, 0)).concat();
    let parts = [errors, start_reads(&NODES), script.concat()];
    let mut scenario = create_idle_scenario(PinnedProtocol::Timestamp, &parts);
    scenario.delays_us = [[1_000; 5]; 5];
    (scenario.delays_us[3][4], scenario.delays_us[4][3]) = (200_000, 200_000);
    enable_local_reads(scenario, ERROR_US)
}

fn set_clock_error(time_ms: u64, node: u32, error_us: i64) -> Script {
    create_script(time_ms, Action::SetClockError(NodeId(node), error_us))
}

/// Makes `nodes` date their promises for the next 10 s.
fn start_reads(nodes: &[u32]) -> Script {
    nodes.iter().flat_map(|&node| send_reads(START_MS..START_MS + 1, node)).collect()
}

/// Reads the workload's first key through each of `nodes` every 3 ms.
fn send_dense_reads(times_ms: Range<u64>, nodes: &[u32]) -> Script {
    let send_all =
        |time_ms| nodes.iter().flat_map(move |&node| send_reads(time_ms..time_ms + 1, node));
    times_ms.step_by(3).flat_map(send_all).collect()
}

fn find_fallback(status: &NodeStatus) -> Option<ReadFallback> {
    status.local_reads.as_ref().expect("the node has local reads").fallback
}

fn has_conflict_with<const NODE: u32>(status: &NodeStatus) -> bool {
    find_fallback(status) == Some(ReadFallback::ClockConflict)
        && status.local_reads.as_ref().unwrap().conflicting_nodes == [NodeId(NODE)]
}

fn check_status(time_ms: u64, node: u32, is_expected: fn(&NodeStatus) -> bool) -> Script {
    create_script(time_ms, Action::CheckStatus(NodeId(node), is_expected))
}

/// Returns the latencies of the scripted requests that were sent at `time_ms`.
fn list_latencies_ms(report: &RunReport, time_ms: u64) -> Vec<u64> {
    let requests =
        report.scripted_requests.iter().filter(|request| request.time_us == time_ms * 1000);
    requests.map(|request| request.latency_us.expect("the request has a result") / 1000).collect()
}

/// Returns two nodes in each of the five regions, whose range has no pin.
fn create_delmora_scenario(script: &[Script]) -> Scenario {
    let scenario =
        create_idle_scenario(PinnedProtocol::Timestamp, &[start_reads(&NODES), script.concat()]);
    let scenario = Scenario { initial_protocol: None, has_follow_up_reads: false, ..scenario };
    enable_local_reads(scenario.with_delmora_regions(2), 1_000)
}

#[test]
fn new_cluster_reads_locally_in_every_region_and_writes_wait_for_one_promise_delay() {
    let report = run_passing_scenario(create_delmora_scenario(&[
        // The range may not have switched before the first reads.
        send_dense_reads(4_000..4_001, &NODES),
        send_dense_reads(5_000..5_001, &NODES),
        send_puts(6_000, &NODES, 1),
    ]));
    let (reads_ms, writes_ms) =
        (list_latencies_ms(&report, 5_000), list_latencies_ms(&report, 6_000));
    assert!(reads_ms.iter().all(|&latency_ms| latency_ms < 20), "{reads_ms:?}");
    assert!(writes_ms.iter().all(|latency_ms| (180..260).contains(latency_ms)), "{writes_ms:?}");
}

#[test]
fn loss_of_every_bound_causes_quorum_reads_and_no_switch() {
    let lose_bound = |node| create_script(5_000, Action::LoseClockBound(NodeId(node), 10_000_000));
    let report = run_passing_scenario(create_delmora_scenario(&[
        create_script(4_900, Action::RecordEpoch),
        (1..=10).flat_map(lose_bound).collect(),
        check_status(5_500, 1, |status| {
            find_fallback(status) == Some(ReadFallback::Unsynchronized)
        }),
        (6_000..15_000).step_by(500).flat_map(|time_ms| send_puts(time_ms, &[1], 1)).collect(),
        (6_250..20_000)
            .step_by(500)
            .flat_map(|time_ms| send_dense_reads(time_ms..time_ms + 1, &NODES))
            .collect(),
        check_status(19_000, 1, |status| find_fallback(status).is_none()),
        create_script(20_000, Action::RecordEpoch),
    ]));
    let [during_ms, writes_ms, after_ms] =
        [14_250, 14_000, 19_750].map(|time_ms| list_latencies_ms(&report, time_ms));
    assert!(during_ms.iter().all(|latency_ms| (110..300).contains(latency_ms)), "{during_ms:?}");
    assert!(writes_ms[0] < 160, "{writes_ms:?}");
    assert!(after_ms.iter().all(|&latency_ms| latency_ms < 20), "{after_ms:?}");
    assert_eq!(report.recorded_epochs[0], report.recorded_epochs[1]);
}

#[test]
fn second_clock_returns_to_the_own_region_after_a_restart() {
    let has_near_second_clock =
        |status: &NodeStatus| status.local_reads.as_ref().unwrap().second_clock == Some(NodeId(6));
    assert_passes(create_delmora_scenario(&[
        check_status(3_900, 1, has_near_second_clock),
        inject_fault(4_000, &[6], NodeFault::Kill, 3_000),
        check_status(6_900, 1, |status| find_fallback(status).is_none()),
        check_status(11_000, 1, has_near_second_clock),
    ]));
}

#[test]
fn second_clock_in_another_region_returns_to_the_nearest_one() {
    let scenario = create_delmora_scenario(&[
        inject_fault(4_000, &[2], NodeFault::Kill, 3_000),
        check_status(11_000, 1, |status| {
            status.local_reads.as_ref().unwrap().second_clock == Some(NodeId(2))
        }),
    ]);
    assert_passes(scenario.with_delmora_regions(1));
}

/// On a fast network the promise delay exceeds a majority round trip, so fewer proposers would predict faster writes.
#[test]
fn range_on_a_fast_network_keeps_every_proposer() {
    let writes = (0..20_000).step_by(50).flat_map(|time_ms| send_puts(time_ms, &[1], 1));
    let mut scenario =
        create_delmora_scenario(&[writes.collect(), create_script(20_000, Action::RecordEpoch)]);
    scenario.delays_us = [[250; 5]; 5];
    let epoch = &run_passing_scenario(scenario).recorded_epochs[0];
    assert!(epochkv_consensus::may_use_streams(epoch), "{epoch:?}");
}

#[test]
fn replica_that_resumes_after_its_grants_answers_no_stale_read() {
    for fault in [NodeFault::Pause, NodeFault::Freeze] {
        // Node 2, its second clock, stays reachable. The others send their last promises after the fault.
        let counters = assert_passes(create_scenario(&[
            inject_fault(LOCAL_MS, &[1], fault, 3_000),
            cut_links(LOCAL_MS, &[3, 4, 5], &[1], 4_000),
            send_puts(6_000, &[3], 1),
            send_reads(6_900..7_200, 1),
        ]));
        assert_ne!(counters.get_count("switch_recovery"), 0);
    }
}

#[test]
fn write_that_a_fast_clock_has_read_is_visible_to_a_slow_clock() {
    let errors =
        NODES.map(|node| set_clock_error(0, node, if node == 3 { ERROR_US } else { -ERROR_US }));
    let counters = assert_passes(create_scenario(&[
        errors.concat(),
        send_puts(LOCAL_MS, &[4], 1),
        send_dense_reads(LOCAL_MS + 180..LOCAL_MS + 280, &[1, 3]),
    ]));
    assert!(counters.get_count("local_read") > 60);
}

#[test]
fn acknowledged_transaction_is_visible_in_a_range_whose_votes_are_late() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let (origin, first_node) = (cluster.leg_nodes[0], cluster.record_nodes[0]);
    let cases =
        cluster.record_nodes.iter().flat_map(|&reader| [(reader, first_node), (reader, reader)]);
    // The origin hears from every member of the reader's range, but its own region's is the nearest.
    for (reader, delayed_node) in cases.skip(1) {
        let delay_votes = |&sender: &u32| {
            create_script(
                BOOKING_MS,
                Action::DelayLink(NodeId(sender), NodeId(delayed_node), 300_000),
            )
        };
        let mut script = vec![
            (1..=6).flat_map(|node| set_clock_error(0, node, -ERROR_US)).collect(),
            set_clock_error(1, origin, ERROR_US),
            create_script(
                BOOKING_MS - 2_000,
                Action::Send(NodeId(reader), Request::Get(RECORD.into())),
            ),
            cluster.leg_nodes.iter().flat_map(delay_votes).collect(),
            create_script(BOOKING_MS, Action::Send(NodeId(origin), create_booking())),
        ];
        let run_script = |script: &[Script]| {
            run_passing_scenario(enable_local_reads(cluster.create_scenario(script), ERROR_US))
        };
        let report = run_script(&script);
        assert!(report.scripted_responses.last().unwrap().as_ref().is_some_and(is_applied));
        let answered_ms = BOOKING_MS + list_latencies_ms(&report, BOOKING_MS)[0] + 1;
        script.push(check_response(
            answered_ms,
            reader,
            Request::Get(RECORD.into()),
            has_value::<1>,
        ));
        let local_count = run_script(&script).load_counters.get_count("local_read");
        // The other cases check only the value, since their reads need not be local.
        assert!(local_count > 0 || delayed_node != first_node);
    }
}

#[test]
fn clock_beyond_its_bound_is_detected_and_then_causes_no_stale_read() {
    for error_us in [150_000, -150_000] {
        assert_passes(create_scenario(&[
            set_clock_error(3_000, 1, error_us),
            check_status(3_900, 1, |status| {
                find_fallback(status) == Some(ReadFallback::ClockConflict)
            }),
            check_status(3_900, 3, has_conflict_with::<1>),
            send_puts(LOCAL_MS, &[1, 3], 1),
            send_dense_reads(LOCAL_MS..LOCAL_MS + 300, &[1, 3]),
        ]));
    }
}

/// Node 1 serves reads, so it probes far more often than node 6 in its region.
#[test]
fn wrong_host_and_its_neighbor_fall_back_until_the_clock_is_corrected() {
    for error_us in [30_000, -30_000] {
        let check_conflict = |time_ms| {
            [
                check_status(time_ms, 1, has_conflict_with::<6>),
                check_status(time_ms, 6, has_conflict_with::<1>),
                check_status(time_ms, 2, |status| find_fallback(status).is_none()),
            ]
            .concat()
        };
        assert_passes(create_delmora_scenario(&[
            set_clock_error(LOCAL_MS + 10, 6, error_us),
            (4_500..68_000).step_by(250).flat_map(check_conflict).collect(),
            set_clock_error(68_000, 6, 0),
            check_status(131_000, 1, |status| find_fallback(status).is_none()),
            check_status(131_000, 6, |status| find_fallback(status).is_none()),
        ]));
    }
}

/// Returns a scenario in which nodes 2 and 7 get `error_us` at [`LOCAL_MS`]. They are 43 ms from node 1, which is alone in
/// its region, and 90 ms from the others. One link of 250 ms makes every write wait for dates.
fn create_wrong_region_scenario(error_us: i64, script: &[Script]) -> Scenario {
    let errors = [2, 7].map(|node| set_clock_error(LOCAL_MS, node, error_us)).concat();
    let mut scenario = create_delmora_scenario(&[errors, script.concat()]);
    for (region, delays_us) in scenario.delays_us.iter_mut().enumerate() {
        *delays_us = std::array::from_fn(|other| if other == region { 250 } else { 90_000 });
    }
    (scenario.delays_us[0][1], scenario.delays_us[1][0]) = (43_000, 43_000);
    (scenario.delays_us[3][4], scenario.delays_us[4][3]) = (250_000, 250_000);
    scenario.machine_regions[5] = 2;
    scenario
}

#[test]
fn region_that_conflicts_with_only_one_peer_causes_no_stale_read() {
    let has_conflict =
        |status: &NodeStatus| find_fallback(status) == Some(ReadFallback::ClockConflict);
    for error_us in [70_000, -70_000] {
        let report = run_passing_scenario(create_wrong_region_scenario(
            error_us,
            &[
                (4_500..68_000)
                    .step_by(50)
                    .flat_map(|time_ms| check_status(time_ms, 2, has_conflict))
                    .collect(),
                send_puts(6_000, &[2, 3], 1),
                send_dense_reads(6_000..6_400, &NODES),
            ],
        ));
        // The earlier reads cannot account for this count, so some of the dense ones were local.
        let local_read_count = report.load_counters.get_count("local_read");
        assert!(local_read_count > NODES.len() as u64, "local_read_count {local_read_count}");
    }
}

#[test]
fn release_ends_an_acknowledged_hold_despite_an_undetected_clock_error() {
    const CREATION_MS: u64 = 8_000;
    let create_request = |request_id: &'static str, action| {
        let request = HoldRequest { key: "hold/0".into(), request_id: request_id.into(), action };
        Request::Hold(request.into(), None)
    };
    let is_hold_applied = |response: &Response| matches!(response, Response::Hold(result) if result.status == WriteStatus::Applied);
    let capacity = epochkv_kv::Command {
        key: "leg/1".into(),
        request_id: "capacity".into(),
        operation: Operation::Add { delta: 10, min: None, max: None, if_present: false },
    };
    let legs = vec![HoldLeg { key: "leg/1".into(), amount: 1 }];
    let creation = create_request("create", HoldAction::Create { legs, ttl_ms: 900_000 });
    let script = [
        create_script(5_000, Action::SendOnce(NodeId(2), Request::Write(capacity))),
        send_dense_reads(5_000..5_001, &NODES),
        create_script(CREATION_MS, Action::SendMeasured(NodeId(2), creation)),
    ]
    .concat();
    let run_script = |release: Script| {
        let scenario = create_wrong_region_scenario(40_000, &[script.clone(), release]);
        run_passing_scenario(Scenario { transactions: vec![TransactionKind::Hold], ..scenario })
    };
    let answered_ms = CREATION_MS + list_latencies_ms(&run_script(Vec::new()), CREATION_MS)[0] + 1;
    // One node of the region has no replica, and forwards the read.
    for node in [3, 8] {
        let release = create_request("release", HoldAction::Release { hold_id: "create".into() });
        run_script(check_response(answered_ms, node, release, is_hold_applied));
    }
}

#[test]
fn only_gets_and_scans_use_clocks_and_they_wait_for_no_other_read() {
    let copy = Request::Copy(CopyRequest { range: RangeId(1), is_point: false });
    // One of nodes 1 and 6 has no replica. It forwards a get, and refuses a copy.
    for (request, answer_count) in [(Request::QuorumGet("key-00".into()), 2), (copy, 1)] {
        for reads in [ReadMode::BoundedClock, ReadMode::Lease] {
            let send_request =
                |node| create_script(8_000, Action::SendMeasured(NodeId(node), request.clone()));
            let mut scenario = create_delmora_scenario(&[
                send_reads(7_000..8_000, 1),
                [1, 6].map(send_request).concat(),
                send_reads(8_005..8_006, 1),
            ]);
            if reads == ReadMode::Lease {
                (scenario.settings.reads, scenario.settings.max_clock_error_us) = (reads, None);
                scenario.initial_protocol = Some(pin_leader_to_node_1());
            }
            let report = run_passing_scenario(scenario);
            let sent = report.scripted_requests.iter().filter(|sent| sent.time_us == 8_000_000);
            let quorum_ms = Vec::from_iter(sent.filter_map(|sent| Some(sent.latency_us? / 1000)));
            let get_ms = list_latencies_ms(&report, 8_005)[0];
            assert_eq!(quorum_ms.len(), answer_count, "{request:?} with {reads:?}");
            assert!(
                quorum_ms.iter().all(|latency_ms| (100..160).contains(latency_ms)) && get_ms < 20,
                "Response at 8000000 us: {request:?} with {reads:?} took {quorum_ms:?} ms, and a get {get_ms} ms"
            );
        }
    }
}

#[test]
fn nodes_can_change_their_read_mode_one_at_a_time() {
    let restart_node = |node: u32, reads, time_ms: u64| {
        [
            restart_nodes(time_ms, &[node], reads),
            send_puts(time_ms - 50, &[node % 5 + 1], 1),
            send_dense_reads(time_ms..time_ms + 100, &[(node + 1) % 5 + 1]),
        ]
        .concat()
    };
    let turn_off =
        NODES.map(|node| restart_node(node, ReadMode::Quorum, 2_000 + 2_000 * u64::from(node)));
    assert_passes(create_scenario(&[
        turn_off.concat(),
        check_status(14_000, 1, |status| status.local_reads.is_none() && status.is_ready),
    ]));
}

/// Restarts `nodes` with `reads`.
fn restart_nodes(time_ms: u64, nodes: &[u32], reads: ReadMode) -> Script {
    let set_mode = |&node: &u32| (time_ms * 1000, Action::SetReadMode(NodeId(node), reads));
    nodes.iter().map(set_mode).chain(inject_fault(time_ms, nodes, NodeFault::Kill, 1)).collect()
}

/// A recovery takes longer here than a reader's promises last, so this measures the wait instead of a stale read.
#[test]
fn closing_waits_after_a_start_exactly_if_either_boot_has_local_reads() {
    use ReadMode::{BoundedClock, Quorum};
    for modes in [[BoundedClock; 2], [BoundedClock, Quorum], [Quorum; 2]] {
        let mut scenario = create_scenario(&[
            restart_nodes(3_000, &NODES, modes[0]),
            restart_nodes(8_000, &NODES, modes[1]),
            send_reads(8_010..8_011, 1),
            create_script(11_000, Action::RecordEpoch),
        ]);
        scenario.delays_us = [[1_000; 5]; 5];
        let latency_ms = list_latencies_ms(&run_passing_scenario(scenario), 8_010)[0];
        assert!(
            (latency_ms >= 890) == modes.contains(&BoundedClock),
            "Response at 8010000 us: latency_ms {latency_ms} with {modes:?}"
        );
    }
}

#[test]
fn echoes_of_members_with_quorum_reads_are_no_grants() {
    let mut scenario = create_scenario(&[
        restart_nodes(3_000, &[3, 4, 5], ReadMode::Quorum),
        send_reads(7_000..8_001, 1),
    ]);
    // Node 2 is the second clock.
    for (near, far) in [0, 1].into_iter().flat_map(|near| (2..5).map(move |far| (near, far))) {
        (scenario.delays_us[near][far], scenario.delays_us[far][near]) = (50_000, 50_000);
    }
    let latency_ms = list_latencies_ms(&run_passing_scenario(scenario), 8_000)[0];
    assert!(
        latency_ms >= 100,
        "Response at 8000000 us: latency_ms {latency_ms} without a majority"
    );
}

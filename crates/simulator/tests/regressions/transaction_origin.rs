//! The attempts of a transaction: its answer, its retries, its refusals, and the choice of stamps and proposers.

use bytes::Bytes;
use epochkv_consensus::{KeyInterval, NodeId, PinnedProtocol, ProtocolKind};
use epochkv_control::ConfigCommand;
use epochkv_kv::{
    Condition, IdExemptions, IdSelection, MAX_TRANSACTION_OPERATION_COUNT, MAX_VALUE_SIZE,
    Operation, OperationResult, RemovalStep, Transaction, TransactionOperation, TransactionResult,
    TransactionStatus, WriteStatus, parse_counter,
};
use epochkv_node::{Refusal, Request, Response};
use epochkv_simulator::{Action, NodeFault, RunReport, Scenario};

use super::scripts::*;
use super::transaction_recovery::{
    BOOKING_MS, Cluster, LEG, PROTOCOLS, RECORD, check_response, create_addition, create_booking,
    has_value, is_applied, write_key,
};

/// The round trips of `topologies/delmora.toml`.
const DELMORA_ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 86, 236, 113, 198],
    [86, 0, 178, 203, 282],
    [236, 178, 0, 338, 90],
    [113, 203, 338, 0, 309],
    [198, 282, 90, 309, 0],
];

pub fn create_transaction(
    request_id: impl Into<Bytes>,
    operations: impl IntoIterator<Item = (impl Into<Bytes>, Operation)>,
) -> Transaction {
    let create_item = |(key, operation)| TransactionOperation {
        key: Into::into(key),
        operation,
        is_required: true,
    };
    let operations = operations.into_iter().map(create_item).collect();
    Transaction { request_id: request_id.into(), operations, returns_values: false }
}

pub fn create_put(value: impl Into<Bytes>) -> Operation {
    Operation::Put { value: value.into(), condition: Condition::Always, returns_previous: false }
}

fn send_transaction(time_ms: u64, node: u32, transaction: Transaction) -> Script {
    create_script(time_ms, Action::Send(NodeId(node), Request::Transaction(transaction)))
}

/// Sends a transaction that adds 1 to `LEG` and to `RECORD` at each of `times_ms`, through each of `nodes`.
pub fn send_increments(times_ms: impl Iterator<Item = u64>, nodes: &[u32]) -> Script {
    let send_increment = |time_ms, node| {
        let operations = [LEG, RECORD].map(|key| (key, create_addition(1)));
        send_transaction(time_ms, node, create_transaction(format!("{time_ms}-{node}"), operations))
    };
    times_ms
        .flat_map(|time_ms| nodes.iter().flat_map(move |&node| send_increment(time_ms, node)))
        .collect()
}

/// Returns the results of the scripted transactions, in the order of their requests.
fn list_results(report: &RunReport) -> Vec<&TransactionResult> {
    let responses = report.scripted_responses.iter().flatten();
    let results = responses.filter_map(|response| match response {
        Response::Transaction(result) => Some(result),
        _ => None,
    });
    results.collect()
}

/// Returns the longest latency of the scripted requests from `start_ms` on. Each must have a result.
#[track_caller]
pub fn find_max_latency_ms(report: &RunReport, start_ms: u64) -> u64 {
    let requests =
        report.scripted_requests.iter().filter(|request| request.time_us >= start_ms * 1000);
    let latencies_us = requests.map(|request| {
        request.latency_us.unwrap_or_else(|| panic!("Liveness at {request:?}: no result"))
    });
    latencies_us.max().expect("the script has such a request") / 1000
}

fn list_values(result: &TransactionResult) -> Vec<Option<i64>> {
    let values =
        result.operations.iter().map(|result| result.find_exact()?.previous_value.as_deref());
    values.map(|value| parse_counter(value?)).collect()
}

fn pin_protocol(time_ms: u64, protocol: Option<PinnedProtocol>) -> Script {
    let pin = protocol.map(|protocol| epochkv_consensus::Pin {
        protocol,
        is_strict: false,
        expires_at_ms: None,
    });
    send_command(time_ms, 1, ConfigCommand::Pin { interval: KeyInterval::default(), pin })
}

/// Returns a scenario with `node_count` nodes in Delmora's regions. `LEG` and `RECORD` are in two ranges.
fn create_delmora_scenario(
    protocol: PinnedProtocol,
    node_count: usize,
    parts: &[Script],
) -> Scenario {
    let script = [send_command(START_MS, 1, create_split("m")), parts.concat()];
    Scenario {
        machine_regions: (0..node_count).map(|index| index % 5).collect(),
        initial_node_count: node_count,
        delays_us: DELMORA_ROUND_TRIPS_MS
            .map(|row| row.map(|round_trip_ms| (round_trip_ms * 500).max(250))),
        ..create_idle_scenario(protocol, &script)
    }
}

/// A part waits for the commit of each earlier one on its key, which takes up to 217 ms. No node has a replica of both keys.
#[test]
fn booking_takes_one_round_trip_and_one_attempt() {
    let nodes = Vec::from_iter(1..=10);
    let script = [send_increments((30_000..33_000).step_by(100), &nodes)];
    let report =
        run_passing_scenario(create_delmora_scenario(PinnedProtocol::Timestamp, 10, &script));
    let latency_ms = find_max_latency_ms(&report, 31_000);
    assert!(latency_ms < 240, "{latency_ms} ms");
    assert_eq!(report.load_counters.get_count("transaction_retry"), 0);
}

/// With equal delays, each of the four remaining members can estimate that two others are nearer to the origin.
#[test]
fn reads_get_their_values_in_a_region_whose_member_is_dead() {
    let read_keys = |time_ms| {
        send_transaction(
            time_ms,
            1,
            create_transaction("", [LEG, RECORD].map(|key| (key, Operation::Get))),
        )
    };
    let script = [
        inject_fault(28_000, &[6], NodeFault::Kill, 16_000),
        (32_000..42_000).step_by(200).flat_map(read_keys).collect(),
    ];
    for seed in 0..4 {
        let scenario = create_delmora_scenario(PinnedProtocol::Timestamp, 10, &script);
        let scenario = Scenario { seed, delays_us: [[250; 5]; 5], jitter_us: 500, ..scenario };
        let latency_ms = find_max_latency_ms(&run_passing_scenario(scenario), 32_000);
        // A read without its reports waits for the timeout of its attempt, 1.3 s.
        assert!(latency_ms < 1_000, "seed {seed}: {latency_ms} ms");
    }
}

#[test]
fn retry_through_any_node_and_resolve_on_any_key_give_the_original_result() {
    use OperationResult::Status;
    use WriteStatus::{Applied, OutOfBounds};
    for cluster in PROTOCOLS.map(Cluster::new) {
        let create_booking = |request_id, amount: i64| {
            create_transaction(
                request_id,
                [(RECORD, create_put("1")), (LEG, create_addition(-amount))],
            )
        };
        let send_bookings = |request_id, amount, start_ms| -> Script {
            let send_booking = |node| {
                send_transaction(
                    start_ms + 150 * u64::from(node),
                    node,
                    create_booking(request_id, amount),
                )
            };
            (1..=6).flat_map(send_booking).collect()
        };
        let resolve_id = |request_id, is_expected| {
            [LEG, RECORD]
                .map(|key| {
                    check_response(
                        BOOKING_MS + 5_000,
                        1,
                        write_key(key, request_id, Operation::Resolve),
                        is_expected,
                    )
                })
                .concat()
        };
        fn find_status(response: &Response) -> Option<TransactionStatus> {
            Some(
                TransactionResult::from_resolved_part(response.get_write_results().first()?)?
                    .status,
            )
        }
        let report = run_passing_scenario(cluster.create_scenario(&[
            send_bookings("first", 7, BOOKING_MS),
            send_bookings("second", 4, BOOKING_MS + 2_000),
            send_transaction(BOOKING_MS + 4_000, 2, create_booking("first", 1)),
            resolve_id("first", |response| {
                find_status(response) == Some(TransactionStatus::Applied)
            }),
            resolve_id("second", |response| {
                find_status(response) == Some(TransactionStatus::Aborted)
            }),
            // The resolve overtakes the transaction.
            create_script(BOOKING_MS + 5_990, Action::Stop(NodeId(3), 400_000)),
            send_transaction(BOOKING_MS + 6_000, 3, create_booking("third", 1)),
            create_script(
                BOOKING_MS + 6_010,
                Action::Send(NodeId(1), write_key(RECORD, "third", Operation::Resolve)),
            ),
            check_response(BOOKING_MS + 8_000, 1, Request::Get(LEG.into()), has_value::<3>),
        ]));
        let expected = [
            (6, TransactionStatus::Applied, vec![Status(Applied), Status(Applied)]),
            (6, TransactionStatus::Aborted, vec![Status(Applied), Status(OutOfBounds)]),
            (1, TransactionStatus::IdMismatch, Vec::new()),
            (1, TransactionStatus::Cancelled, Vec::new()),
        ];
        let expected = expected
            .map(|(count, status, operations)| {
                vec![TransactionResult { status, operations }; count]
            })
            .concat();
        assert_eq!(list_results(&report), Vec::from_iter(&expected));
    }
}

/// The second transaction waits behind the first, so its two reservations get an early no vote.
#[test]
fn result_names_the_failed_operation_among_several_on_one_key() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let reserve_units = |request_id, amounts: &[i64]| {
        let reservations = amounts.iter().map(|amount| (LEG, create_addition(-amount)));
        let transaction =
            create_transaction(request_id, reservations.chain([(RECORD, create_put("1"))]));
        send_transaction(BOOKING_MS, cluster.leg_nodes[0], transaction)
    };
    let report =
        run_passing_scenario(cluster.create_scenario(&[
            reserve_units("first", &[1]),
            reserve_units("second", &[1, 20, 30]),
        ]));
    let failures = Vec::from_iter(list_results(&report)[1].iter_failures());
    assert_eq!(failures, [(1, WriteStatus::OutOfBounds), (2, WriteStatus::OutOfBounds)]);
}

/// YugabyteDB 16984.
#[test]
fn transaction_reads_its_own_write_beside_a_skewed_node() {
    for cluster in PROTOCOLS.map(Cluster::new) {
        let (origin, own_write) =
            (cluster.leg_nodes[0], [(RECORD, create_put("5")), (RECORD, Operation::Get)]);
        let both_keys =
            [(RECORD, create_put("6")), (LEG, Operation::Get), (RECORD, Operation::Get)];
        let report = run_passing_scenario(cluster.create_scenario(&[
            create_script(BOOKING_MS - 500, Action::SetWallOffset(NodeId(origin), -30_000)),
            send_transaction(BOOKING_MS, origin, create_transaction("one-key", own_write)),
            send_transaction(BOOKING_MS + 500, origin, create_transaction("two-keys", both_keys)),
        ]));
        let values: Vec<_> = list_results(&report).into_iter().map(list_values).collect();
        assert_eq!(values, [vec![None, Some(5)], vec![None, Some(10), Some(6)]]);
    }
}

/// YugabyteDB 894 without the steps of the clocks, and 975 with them.
#[test]
fn every_read_has_the_initial_total_during_transfers() {
    for (cluster, step_ms) in
        PROTOCOLS.map(Cluster::new).iter().flat_map(|cluster| [(cluster, 0), (cluster, 400)])
    {
        let create_round = |index: u64| {
            let (time_ms, delta) = (BOOKING_MS + 70 * index, [-3, 2, -1, 2][index as usize % 4]);
            let [writer, reader, stepped] = [0, 2, 3].map(|offset| (index as u32 + offset) % 6 + 1);
            let transfer = [(LEG, create_addition(delta)), (RECORD, create_addition(-delta))];
            let offset_ms = [step_ms, -step_ms, 0, -step_ms, step_ms][index as usize % 5];
            [
                create_script(time_ms, Action::SetWallOffset(NodeId(stepped), offset_ms)),
                send_transaction(
                    time_ms,
                    writer,
                    create_transaction(format!("transfer-{index}"), transfer),
                ),
                send_transaction(
                    time_ms + index % 20,
                    reader,
                    create_transaction("", [LEG, RECORD].map(|key| (key, Operation::Get))),
                ),
            ]
        };
        let report = run_passing_scenario(
            cluster.create_scenario(&Vec::from_iter((0..40).flat_map(create_round))),
        );
        let reads = list_results(&report)
            .into_iter()
            .filter(|result| result.operations[0].find_exact().is_some());
        let reads: Vec<_> = reads.map(list_values).collect();
        assert_eq!(reads.len(), 40);
        assert!(reads.iter().any(|values| values[1] > Some(0)), "no read has seen a transfer");
        assert!(reads.iter().all(|values| values.iter().flatten().sum::<i64>() == 10), "{reads:?}");
    }
}

fn is_invalid(response: &Response, text: &str) -> bool {
    matches!(response, Response::Refused(Refusal::Invalid(message)) if message.contains(text))
}

#[test]
fn transaction_at_the_limit_applies_and_one_above_it_is_refused_without_effect() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let create_request = |count| {
        let puts = (1..count).map(|index| (format!("z-{index}"), create_put("1")));
        let operations = puts.chain([(LEG.into(), create_addition(-1))]);
        Request::Transaction(create_transaction(format!("count-{count}"), operations))
    };
    let mut scenario = cluster.create_scenario(&[
        check_response(
            BOOKING_MS,
            1,
            create_request(MAX_TRANSACTION_OPERATION_COUNT + 1),
            |response| is_invalid(response, "operation_count 129"),
        ),
        check_response(BOOKING_MS, 1, create_request(MAX_TRANSACTION_OPERATION_COUNT), is_applied),
        check_response(BOOKING_MS + 1_000, 1, Request::Get(LEG.into()), has_value::<9>),
    ]);
    // The parts of one attempt do not count as load against each other.
    (scenario.settings.max_range_backlog, scenario.settings.max_pending_requests) = (16, 16);
    run_passing_scenario(scenario);
}

#[test]
fn values_above_the_limit_refuse_a_read_and_are_omitted_from_a_write() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let read_repeatedly = |first_operation| {
        let operations =
            [(LEG, first_operation)].into_iter().chain(vec![(RECORD, Operation::Get); 9]);
        Request::Transaction(create_transaction("large", operations))
    };
    cluster.run_script(&[
        check_response(
            BOOKING_MS,
            1,
            write_key(RECORD, "put", create_put(vec![b'v'; MAX_VALUE_SIZE])),
            |_| true,
        ),
        check_response(BOOKING_MS + 1_000, 1, read_repeatedly(Operation::Get), |response| {
            is_invalid(response, "max_transaction_result_size")
        }),
        check_response(BOOKING_MS + 1_000, 1, read_repeatedly(create_addition(-1)), |response| {
            is_applied(response) && response.get_size() == 0
        }),
    ]);
}

#[test]
fn transaction_is_refused_until_every_node_is_upgraded() {
    let script = [check_response(5_000, 1, create_booking(), |response| {
        is_invalid(response, "needs cluster version 5")
    })];
    run_passing_scenario(Scenario {
        is_upgrade: true,
        upgrade_start_us: 30_000_000,
        ..create_idle_scenario(LEADER, &script)
    });
}

#[test]
fn full_nodes_answer_retries_and_reads_and_refuse_new_bookings() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let report_full = |time_ms, is_full| -> Script {
        (1..=6)
            .flat_map(|node| create_script(time_ms, Action::ReportDiskFull(NodeId(node), is_full)))
            .collect()
    };
    let create_puts = |request_id, keys: &[&'static str]| {
        Request::Transaction(create_transaction(
            request_id,
            keys.iter().map(|&key| (key, create_put("2"))),
        ))
    };
    let is_full = |response: &Response| matches!(response, Response::Refused(Refusal::Full(_)));
    let read = Request::Transaction(create_transaction(
        "",
        [LEG, RECORD].map(|key| (key, Operation::Get)),
    ));
    cluster.run_script(&[
        check_response(BOOKING_MS, 1, create_booking(), is_applied),
        check_response(BOOKING_MS, 1, create_puts("one-key", &["z-other"]), is_applied),
        report_full(BOOKING_MS + 3_000, true),
        check_response(BOOKING_MS + 4_000, 2, create_booking(), is_applied),
        check_response(BOOKING_MS + 4_000, 2, create_puts("one-key", &["z-other"]), is_applied),
        check_response(BOOKING_MS + 4_000, 2, create_puts("new", &[LEG, RECORD]), is_full),
        check_response(BOOKING_MS + 4_000, 2, create_puts("new", &["z-other"]), is_full),
        check_response(BOOKING_MS + 5_000, 2, read, |response| {
            matches!(response, Response::Transaction(result) if list_values(result) == [Some(9), Some(1)])
        }),
        report_full(BOOKING_MS + 6_000, false),
    ]);
}

/// Node 1 or 6 is the proposer of `LEG` in the first region, and the other that of `RECORD`.
#[test]
fn killed_node_fails_no_booking_and_delays_none_for_a_second() {
    for killed_node in 1..=10 {
        let origins = Vec::from_iter((1..=10).filter(|&node| node != killed_node));
        let script = [
            send_increments((30_000..33_000).step_by(60), &origins),
            inject_fault(31_500, &[killed_node], NodeFault::Kill, 5_000),
        ];
        let report =
            run_passing_scenario(create_delmora_scenario(PinnedProtocol::Timestamp, 10, &script));
        let latency_ms = find_max_latency_ms(&report, 31_000);
        assert!(latency_ms < 1_000, "{latency_ms} ms after the kill of node {killed_node}");
    }
}

#[test]
fn lead_follows_a_delayed_link() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let origin = cluster.leg_nodes[0];
    let delay_link = |&node| {
        create_script(BOOKING_MS + 500, Action::DelayLink(NodeId(origin), NodeId(node), 25_000))
    };
    let report = run_passing_scenario(cluster.create_scenario(&[
        cluster.record_nodes.iter().flat_map(delay_link).collect(),
        send_increments((BOOKING_MS..BOOKING_MS + 5_000).step_by(50), &[origin]),
    ]));
    let late_count = report.load_counters.get_count("part_late");
    assert!((1..30).contains(&late_count), "{late_count} of the 90 transactions had a late part");
    assert!(find_max_latency_ms(&report, BOOKING_MS + 2_000) < 100);
}

#[test]
fn origin_leaves_a_distant_leader_after_a_switch() {
    let script = [
        send_increments((30_000..40_000).step_by(100), &[3]),
        pin_protocol(32_000, Some(PinnedProtocol::Timestamp)),
    ];
    let report = run_passing_scenario(create_delmora_scenario(pin_leader_to_node_1(), 10, &script));
    assert!(find_max_latency_ms(&report, 30_000) > 300);
    assert!(find_max_latency_ms(&report, 38_000) < 220);
}

/// Every part is proposed by the leader, and must count as a write of its origin's region.
#[test]
fn policy_leaves_multi_paxos_under_transactions_from_all_regions() {
    let script = [
        pin_protocol(9_000, None),
        send_increments((10_000..25_000).step_by(100), &[1, 2, 3, 4, 5]),
        create_script(25_000, Action::RecordAllEpochs),
    ];
    let epochs = run_passing_scenario(create_delmora_scenario(LEADER, 5, &script)).recorded_epochs;
    let protocols: Vec<_> = epochs.iter().map(|epoch| epoch.protocol).collect();
    assert!(
        matches!(protocols[..], [ProtocolKind::Timestamp { .. }, ProtocolKind::Timestamp { .. }]),
        "{protocols:?}"
    );
}

/// Each boot gives the monotonic clock a random origin, so some restart leaves the keys' timestamps ahead of all clocks.
#[test]
fn booking_applies_after_all_clocks_have_restarted() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let restart_nodes = |index: u64| {
        let time_ms = BOOKING_MS + 8_000 * index;
        [
            inject_fault(time_ms, &[1, 2, 3, 4, 5, 6], NodeFault::Kill, 100),
            send_increments([time_ms + 5_000].into_iter(), &[1]),
        ]
    };
    let report = run_passing_scenario(
        cluster.create_scenario(&Vec::from_iter((0..4).flat_map(restart_nodes))),
    );
    assert!(find_max_latency_ms(&report, BOOKING_MS) < 500);
    assert_ne!(report.load_counters.get_count("part_rejected"), 0);
}

/// The origin does not monitor a proposer behind a relay.
#[test]
fn bookings_pass_relays_and_survive_the_loss_of_any_node() {
    for killed_node in 2..=9 {
        let script = [
            send_command(START_MS, 1, create_split("m")),
            send_increments((30_000..33_000).step_by(100), &[1, 10]),
            inject_fault(31_000, &[killed_node], NodeFault::Kill, 8_000),
        ];
        let mut scenario = Scenario {
            replica_count: 3,
            machine_regions: vec![0; 10],
            initial_node_count: 10,
            ..create_idle_scenario(PinnedProtocol::Timestamp, &script)
        };
        scenario.settings.overlay_width = 2;
        let report = run_passing_scenario(scenario);
        let latency_ms = find_max_latency_ms(&report, 30_000);
        assert!(latency_ms < 2_000, "{latency_ms} ms after the kill of node {killed_node}");
    }
}

/// The origin hears nothing for so long that its links drop the reports. Its next attempt finds no request record.
#[test]
fn attempt_after_a_removal_of_its_request_id_does_not_execute_again() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let [origin, operator] = [cluster.leg_nodes[2], cluster.leg_nodes[0]];
    let others = Vec::from_iter((1..=6).filter(|&node| node != origin));
    const CUTOFF_S: u32 = (START_WALL_MS / 1000) as u32 + 3_600;
    let send_step = |time_ms, create_step: fn(KeyInterval) -> RemovalStep| {
        let create_request = |key: &'static str| {
            let step = create_step(KeyInterval::from_prefix(key.as_bytes()));
            write_key(key, "removal", Operation::Removal(step.into()))
        };
        [LEG, RECORD]
            .map(|key| check_response(time_ms, operator, create_request(key), |_| true))
            .concat()
    };
    let increment =
        create_transaction("removed", [LEG, RECORD].map(|key| (key, create_addition(1))));
    let mut scenario = cluster.create_scenario(&[
        // These give the origin its lead.
        send_increments((BOOKING_MS - 900..BOOKING_MS).step_by(180), &[origin]),
        check_response(BOOKING_MS, origin, Request::Transaction(increment), |response| {
            *response == Response::Unknown
        }),
        cut_links(BOOKING_MS + 30, &others, &[origin], 40_000),
        cut_links(BOOKING_MS + 100, &[origin], &others, 39_925),
        send_step(BOOKING_MS + 5_000, |_| RemovalStep::RaiseStampFloor(CUTOFF_S)),
        send_step(BOOKING_MS + 10_000, |keys| {
            let selection =
                IdSelection { keys, stamped_before_s: CUTOFF_S, created_before_s: CUTOFF_S };
            RemovalStep::RemoveUnlessExempt(selection, IdExemptions::default())
        }),
        send_step(BOOKING_MS + 15_000, |keys| RemovalStep::ReopenPermanentIds((&keys).into())),
        check_response(BOOKING_MS + 50_000, operator, Request::Get(LEG.into()), has_value::<16>),
    ]);
    scenario.settings.request_timeout_ms = 60_000;
    run_passing_scenario(Scenario { has_follow_up_reads: false, ..scenario });
}

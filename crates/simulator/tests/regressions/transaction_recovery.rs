//! The settlement of a booking whose two keys are in ranges with different members.

use epochkv_consensus::{KeyInterval, NodeId, PinnedProtocol, RangeId};
use epochkv_control::ConfigCommand;
use epochkv_kv::{
    Batch, BatchStep, Command, Condition, HoldAction, HoldLeg, HoldRequest, Operation, Scan,
    Transaction, TransactionOperation, TransactionStatus, WriteStatus,
};
use epochkv_node::{CopyRequest, NodeStatus, Refusal, Request, Response};
use epochkv_simulator::{Action, Counters, NodeFault, Scenario, TransactionKind, run_scenario};

use super::scripts::*;
use super::transaction_origin::{create_transaction, find_max_latency_ms};

/// Its range is the first. It starts with 10 units.
pub const LEG: &str = "a-leg";
const NEIGHBOR: &str = "a-neighbor";
/// Its range is the second.
pub const RECORD: &str = "z-record";
/// By this time the ranges have moved apart.
pub const BOOKING_MS: u64 = 20_000;
pub const PROTOCOLS: [PinnedProtocol; 3] =
    [PinnedProtocol::Timestamp, PinnedProtocol::Dependency, LEADER];

/// A cluster with two ranges that share no member.
pub struct Cluster {
    protocol: PinnedProtocol,
    pub leg_nodes: Vec<u32>,
    pub record_nodes: Vec<u32>,
    record_range: RangeId,
}

impl Cluster {
    pub fn new(protocol: PinnedProtocol) -> Self {
        let mut cluster = Self {
            protocol,
            leg_nodes: Vec::new(),
            record_nodes: Vec::new(),
            record_range: RangeId(0),
        };
        let scenario =
            cluster.create_scenario(&[create_script(BOOKING_MS, Action::RecordAllEpochs)]);
        let epochs = run_scenario(scenario, false).recorded_epochs;
        let list_nodes =
            |index: usize| epochs[index].members.iter().map(|member| member.node.0).collect();
        (cluster.leg_nodes, cluster.record_nodes) = (list_nodes(0), list_nodes(epochs.len() - 1));
        cluster.record_range = epochs[epochs.len() - 1].range;
        assert!(
            cluster.leg_nodes.iter().all(|node| !cluster.record_nodes.contains(node)),
            "{epochs:?}"
        );
        cluster
    }

    pub fn create_scenario(&self, parts: &[Script]) -> Scenario {
        let setup = [
            send_command(START_MS, 1, create_split("m")),
            check_response(
                BOOKING_MS - 1_000,
                1,
                write_key(LEG, "capacity", create_addition(10)),
                |_| true,
            ),
            (1..=6).flat_map(confirm_proposers).collect(),
        ];
        Scenario {
            replica_count: 3,
            machine_regions: vec![0, 1, 2, 0, 1, 2],
            initial_node_count: 6,
            ..create_idle_scenario(self.protocol.clone(), &[setup.concat(), parts.concat()])
        }
    }

    #[track_caller]
    pub fn run_script(&self, parts: &[Script]) -> Counters {
        run_passing_scenario(self.create_scenario(parts)).load_counters
    }

    /// Returns the steps that retry the booking at `time_ms`, and check that it has then been applied exactly once.
    pub fn check_retry(&self, time_ms: u64) -> Script {
        let node = self.leg_nodes[1];
        [
            check_response(time_ms, node, create_booking(), is_applied),
            check_response(time_ms + 1_500, node, Request::Get(LEG.into()), has_value::<9>),
            check_response(time_ms + 1_500, node, Request::Get(RECORD.into()), has_value::<1>),
        ]
        .concat()
    }
}

/// Reads a key of each range through `node`, which then sends its parts at [`BOOKING_MS`] without a query for proposers.
fn confirm_proposers(node: u32) -> Script {
    let read = create_transaction("", ["a-probe", "z-probe"].map(|key| (key, Operation::Get)));
    // Concurrent reads of the same keys would be rejected, and add to `part_rejected`.
    let time_ms = BOOKING_MS - 700 + 100 * u64::from(node);
    create_script(time_ms, Action::SendOnce(NodeId(node), Request::Transaction(read)))
}

pub fn create_addition(delta: i64) -> Operation {
    Operation::Add { delta, min: Some(0), max: None, if_present: false }
}

pub fn write_key(key: &'static str, request_id: &'static str, operation: Operation) -> Request {
    Request::Write(Command { key: key.into(), request_id: request_id.into(), operation })
}

pub fn create_booking() -> Request {
    let put =
        Operation::Put { value: "1".into(), condition: Condition::Absent, returns_previous: false };
    let operations = [(LEG, create_addition(-1)), (RECORD, put)].map(|(key, operation)| {
        TransactionOperation { key: key.into(), operation, is_required: true }
    });
    Request::Transaction(Transaction {
        request_id: "booking".into(),
        operations: operations.into(),
        returns_values: false,
    })
}

fn create_scan(start: &'static str, limit: u32) -> Request {
    Request::Scan(Scan { start: start.into(), end: None, limit, omits_values: false })
}

pub fn check_response(
    time_ms: u64,
    node: u32,
    request: Request,
    is_expected: fn(&Response) -> bool,
) -> Script {
    create_script(time_ms, Action::CheckResponse(NodeId(node), request, is_expected))
}

pub fn is_applied(response: &Response) -> bool {
    matches!(response, Response::Transaction(result) if result.status == TransactionStatus::Applied)
}

fn is_unavailable(response: &Response) -> bool {
    matches!(response, Response::Refused(Refusal::Unavailable))
}

pub fn has_value<const VALUE: i64>(response: &Response) -> bool {
    matches!(response, Response::Get(read) if read.value == Some(VALUE.to_string().into()))
}

fn has_counter<const VALUE: i64>(response: &Response) -> bool {
    response.get_write_results().last().is_some_and(|result| result.counter == Some(VALUE))
}

#[test]
fn requests_see_a_booking_that_is_still_queued() {
    for cluster in PROTOCOLS.map(Cluster::new) {
        let node = cluster.leg_nodes[0];
        let steps = ["first", "second"]
            .map(|id| BatchStep { request_id: id.into(), operation: create_addition(-2) });
        let counters = cluster.run_script(&[
            check_response(BOOKING_MS, node, create_booking(), is_applied),
            check_response(BOOKING_MS + 200, node, Request::Get(LEG.into()), has_value::<9>),
            check_response(BOOKING_MS + 200, node, create_scan("z", 1), |response| {
                matches!(response, Response::Scan(page) if page.entries.len() == 1 && page.entries[0].key == RECORD)
            }),
            check_response(BOOKING_MS + 300, node, write_key(LEG, "single", create_addition(-1)), has_counter::<8>),
            check_response(BOOKING_MS + 400, node, Request::Batch(Batch { key: LEG.into(), steps: steps.into() }), has_counter::<4>),
            check_response(BOOKING_MS + 400, node, write_key(RECORD, "booking", Operation::Resolve), |response| {
                matches!(response, Response::Write(result) if result.status == WriteStatus::Applied)
            }),
        ]);
        assert_eq!(counters.get_count("inquiry_sent"), 0);
    }
}

#[test]
fn fence_releases_the_key_of_a_dead_origin() {
    for cluster in PROTOCOLS.map(Cluster::new) {
        // The origin must not be needed for the first range, so it dies only after its part there has executed.
        let (origin, reader) = (cluster.leg_nodes[2], cluster.leg_nodes[0]);
        let counters = cluster.run_script(&[
            cut_links(BOOKING_MS, &[origin], &cluster.record_nodes, 3_000),
            create_script(BOOKING_MS, Action::SendOnce(NodeId(origin), create_booking())),
            inject_fault(BOOKING_MS + 150, &[origin], NodeFault::Kill, 3_000),
            check_response(BOOKING_MS + 200, reader, Request::Get(LEG.into()), has_value::<10>),
            cluster.check_retry(BOOKING_MS + 5_000),
        ]);
        assert!(counters.get_count("fence_proposed") > 0, "{:?}", cluster.protocol);
        assert_eq!(counters.get_count("key_stalled"), 0);
    }
}

/// Kills `node` for 5 s. Its closed connections start the recovery of its ranges, which no backoff delays.
fn kill_and_report_exit(time_ms: u64, node: u32) -> Script {
    let report_exit =
        |peer| create_script(time_ms + 10, Action::ReportExit(NodeId(peer), NodeId(node)));
    let reports = (1..=6).filter(|&peer| peer != node).flat_map(report_exit);
    [inject_fault(time_ms, &[node], NodeFault::Kill, 5_000), reports.collect()].concat()
}

/// `RECORD` drains later attempts before the first inquiry, so it cannot show that the lost part is void.
#[test]
fn unclear_attempt_releases_its_key_without_a_periodic_settlement() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let (origin, reader) = (cluster.leg_nodes[2], cluster.leg_nodes[0]);
    let send_increment = |index: u64| {
        let operations = [RECORD, "z-total"].map(|key| (key, create_addition(1)));
        let request = Request::Transaction(create_transaction(index.to_string(), operations));
        (
            (BOOKING_MS + 50) * 1000 + index,
            Action::SendOnce(NodeId(cluster.record_nodes[0]), request),
        )
    };
    let read = Action::SendMeasured(NodeId(reader), Request::Get(LEG.into()));
    let report = run_passing_scenario(cluster.create_scenario(&[
        cut_links(BOOKING_MS, &[origin], &cluster.record_nodes, 5_000),
        create_script(BOOKING_MS, Action::SendOnce(NodeId(origin), create_booking())),
        kill_and_report_exit(BOOKING_MS + 50, origin),
        (0..200).map(send_increment).collect(),
        create_script(BOOKING_MS + 200, read),
        create_script(BOOKING_MS + 2_000, Action::RecordEpoch),
    ]));
    assert_ne!(report.load_counters.get_count("attempt_unclear"), 0);
    let latency_ms = find_max_latency_ms(&report, BOOKING_MS + 200);
    assert!(latency_ms < 600, "Liveness at the end: latency_ms {latency_ms}");
}

/// The origin of a booking dies with the part of `RECORD`. It is a member of that range, so the first inquiry of its region
/// is lost too. Before that, all nodes pause `pause_count` times, which raises the backoff.
fn assert_dead_member_stalls_no_key(pause_count: u64) {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let pause_nodes = |index: u64| {
        inject_fault(BOOKING_MS + 360 * index, &[1, 2, 3, 4, 5, 6], NodeFault::Pause, 340)
    };
    let booking_ms = BOOKING_MS + 1_600;
    for &origin in &cluster.record_nodes {
        let read = create_transaction("", ["a-probe", "z-probe"].map(|key| (key, Operation::Get)));
        let counters = cluster.run_script(&[
            (0..pause_count).flat_map(pause_nodes).collect(),
            // This confirms the proposers.
            create_script(
                booking_ms - 300,
                Action::SendOnce(NodeId(origin), Request::Transaction(read)),
            ),
            cut_links(booking_ms, &[origin], &cluster.record_nodes, 5_000),
            create_script(booking_ms, Action::SendOnce(NodeId(origin), create_booking())),
            kill_and_report_exit(booking_ms + 50, origin),
            cluster.check_retry(booking_ms + 7_000),
        ]);
        assert_ne!(counters.get_count("fence_proposed"), 0, "origin {origin}");
        assert_eq!(counters.get_count("key_stalled"), 0, "Liveness at the end: origin {origin}");
    }
}

#[test]
fn dead_member_stalls_no_key() {
    assert_dead_member_stalls_no_key(0);
}

#[test]
fn dead_member_stalls_no_key_after_all_nodes_have_paused() {
    assert_dead_member_stalls_no_key(3);
}

/// The origin hears no report, while the replicas settle without it.
#[test]
fn lost_reports_never_give_a_failure() {
    for cluster in PROTOCOLS.map(Cluster::new) {
        let origin = cluster.leg_nodes[2];
        cluster.run_script(&[
            check_response(BOOKING_MS, origin, create_booking(), |response| {
                is_applied(response) || matches!(response, Response::Unknown)
            }),
            cut_links(BOOKING_MS, &cluster.record_nodes, &[origin], 5_000),
            cluster.check_retry(BOOKING_MS + 6_000),
        ]);
    }
}

/// One range takes its part, and the other gets its part only after a reader has waited for the fence.
#[test]
fn late_part_applies_exactly_once() {
    for cluster in PROTOCOLS.map(Cluster::new) {
        let (origin, reader) = (cluster.leg_nodes[2], cluster.leg_nodes[0]);
        let delay_links = |time_ms, delay_us| -> Script {
            let delay_link = |&node| {
                create_script(time_ms, Action::DelayLink(NodeId(origin), NodeId(node), delay_us))
            };
            cluster.record_nodes.iter().flat_map(delay_link).collect()
        };
        let counters = cluster.run_script(&[
            delay_links(BOOKING_MS, 900_000),
            check_response(BOOKING_MS, origin, create_booking(), is_applied),
            check_response(BOOKING_MS + 150, reader, Request::Get(LEG.into()), has_value::<10>),
            delay_links(BOOKING_MS + 500, 0),
            cluster.check_retry(BOOKING_MS + 4_000),
        ]);
        assert!(counters.get_count("fence_proposed") > 0, "{:?}", cluster.protocol);
    }
}

fn names_stalled_leg(status: &NodeStatus) -> bool {
    status.stalled_key_count == 1
        && status.oldest_stalled_key.as_ref().is_some_and(|stalled| {
            stalled.key == LEG
                && stalled.awaited_key == RECORD
                && stalled.awaited_range.is_some()
                && !stalled.awaited_nodes.contains(&status.info.id)
        })
}

#[test]
fn range_without_a_majority_stalls_only_the_keys_of_its_transactions() {
    for cluster in PROTOCOLS.map(Cluster::new) {
        let node = cluster.leg_nodes[0];
        cluster.run_script(&[
            inject_fault(BOOKING_MS, &cluster.record_nodes, NodeFault::Pause, 6_000),
            create_script(BOOKING_MS, Action::SendOnce(NodeId(node), create_booking())),
            create_script(BOOKING_MS + 3_000, Action::CheckStatus(NodeId(node), names_stalled_leg)),
            check_response(BOOKING_MS + 3_000, node, Request::Get(LEG.into()), is_unavailable),
            check_response(BOOKING_MS + 3_000, node, create_scan("a", 10), is_unavailable),
            check_response(
                BOOKING_MS + 3_000,
                node,
                write_key(LEG, "refused", create_addition(1)),
                is_unavailable,
            ),
            check_response(
                BOOKING_MS + 3_000,
                node,
                write_key(NEIGHBOR, "other", create_addition(1)),
                has_counter::<1>,
            ),
            create_script(
                BOOKING_MS + 11_000,
                Action::CheckStatus(NodeId(node), |status| status.stalled_key_count == 0),
            ),
            cluster.check_retry(BOOKING_MS + 11_000),
        ]);
    }
}

/// The request's time limit ends at each stage of its second part. The history's check rejects a refusal that is applied.
#[test]
fn timeout_is_a_failure_only_if_the_booking_can_never_be_applied() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    for delay_ms in (0..80).step_by(10) {
        let node = cluster.leg_nodes[0];
        cluster.run_script(&[
            create_script(BOOKING_MS, Action::SendOnce(NodeId(node), create_booking())),
            inject_fault(BOOKING_MS + delay_ms, &cluster.record_nodes, NodeFault::Kill, 5_000),
            create_script(
                BOOKING_MS + 10_000,
                Action::Send(NodeId(node), Request::Get(LEG.into())),
            ),
            cluster.check_retry(BOOKING_MS + 11_000),
        ]);
    }
}

#[test]
fn queues_survive_switches_splits_and_restarts() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let (node, time_ms) = (cluster.leg_nodes[0], BOOKING_MS + 150);
    let unpin = ConfigCommand::Pin { interval: KeyInterval::default(), pin: None };
    for change in [
        send_command(time_ms, node, ConfigCommand::Verify),
        send_command(time_ms, node, unpin),
        send_command(time_ms, node, create_split(LEG)),
        inject_fault(time_ms, &[1, 2, 3, 4, 5, 6], NodeFault::Kill, 100),
    ] {
        cluster.run_script(&[
            check_response(BOOKING_MS, node, create_booking(), is_applied),
            change,
            check_response(BOOKING_MS + 700, node, Request::Get(LEG.into()), has_value::<9>),
            cluster.check_retry(BOOKING_MS + 4_000),
        ]);
    }
}

/// The pause ends 4 s after the booking. If all deferred drains followed at once, they would stall requests.
#[test]
fn drain_from_the_middle_of_a_pause_resumes_after_a_delay() {
    fn has_queues<const COUNT: usize>(response: &Response) -> bool {
        matches!(response, Response::Copy(copy) if copy.store.iter_queued_keys().count() == COUNT)
    }
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let node = cluster.record_nodes[0];
    let copy = Request::Copy(CopyRequest { range: cluster.record_range, is_point: false });
    let pauses = (1..=6)
        .flat_map(|node| create_script(BOOKING_MS - 4_000, Action::PauseDraining(NodeId(node))));
    cluster.run_script(&[
        pauses.collect(),
        check_response(BOOKING_MS, node, create_booking(), is_applied),
        check_response(BOOKING_MS + 8_000, node, copy.clone(), has_queues::<1>),
        check_response(BOOKING_MS + 17_000, node, copy, has_queues::<0>),
    ]);
}

/// A write that a full node refuses would be final, so it waits for a queued attempt with its request ID.
#[test]
fn full_nodes_settle_and_give_no_final_refusal_for_a_queued_id() {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let node = cluster.leg_nodes[0];
    let put = |request_id| {
        let operation = Operation::Put {
            value: "7".into(),
            condition: Condition::Always,
            returns_previous: false,
        };
        write_key(LEG, request_id, operation)
    };
    let is_put = |response: &Response| matches!(response, Response::Write(result) if result.status == WriteStatus::Applied);
    let report_full = |time_ms, is_full| -> Script {
        (1..=6)
            .flat_map(|node| create_script(time_ms, Action::ReportDiskFull(NodeId(node), is_full)))
            .collect()
    };
    cluster.run_script(&[
        check_response(BOOKING_MS, node, create_booking(), is_applied),
        check_response(BOOKING_MS + 120, node, put("queued"), is_put),
        report_full(BOOKING_MS + 200, true),
        check_response(BOOKING_MS + 300, node, put("queued"), is_unavailable),
        check_response(BOOKING_MS + 300, node, put("new"), |response| {
            matches!(response, Response::Refused(Refusal::Full(_)))
        }),
        check_response(BOOKING_MS + 2_000, node, put("queued"), is_put),
        report_full(BOOKING_MS + 3_000, false),
    ]);
}

/// In dependency order a closing can drop a part whose commit its proposer has not synced. Here that is the origin, whose
/// disk stalls before the commit, and which dies before the stall ends.
#[test]
fn vote_waits_for_the_sync_of_its_execution() {
    let cluster = Cluster::new(PinnedProtocol::Dependency);
    let origin = cluster.leg_nodes[0];
    for delay_ms in (10..40).step_by(5) {
        cluster.run_script(&[
            check_response(BOOKING_MS, origin, create_booking(), |response| {
                matches!(response, Response::Unknown)
            }),
            inject_fault(BOOKING_MS + delay_ms, &[origin], NodeFault::DiskStall, 400),
            inject_fault(BOOKING_MS + 150, &[origin], NodeFault::Kill, 10),
            cluster.check_retry(BOOKING_MS + 4_000),
        ]);
    }
}

/// Otherwise epochs that are shorter than the 1 s delay of a single entry would prevent its `Settle` forever.
#[test]
fn new_epoch_settles_without_a_further_delay() {
    let cluster = Cluster::new(PinnedProtocol::Dependency);
    let node = cluster.leg_nodes[0];
    let scenario = cluster.create_scenario(&[
        check_response(BOOKING_MS, node, create_booking(), is_applied),
        send_command(BOOKING_MS + 150, node, create_split(LEG)),
    ]);
    let report =
        run_passing_scenario(Scenario { duration_us: (BOOKING_MS + 950) * 1000, ..scenario });
    assert_ne!(report.load_counters.get_count("settle_proposed"), 0);
}

/// An inquiry about each overdue vote would load the nodes more than the votes do, so an overload would never end.
#[test]
fn inquiries_about_many_overdue_votes_are_limited() {
    const BOOKING_COUNT: u64 = 100;
    const RECORD_COUNT: u64 = 100;
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let node = cluster.leg_nodes[0];
    let send_booking = |index: u64| {
        let records = (0..RECORD_COUNT).map(|record| (format!("z-{index}-{record}"), 1));
        let operations = records.chain([(LEG.to_owned(), 0)]).map(|(key, delta)| {
            let operation = create_addition(delta);
            TransactionOperation { key: key.into(), operation, is_required: true }
        });
        let transaction = Transaction {
            request_id: format!("booking-{index}").into(),
            operations: operations.collect(),
            returns_values: false,
        };
        create_script(BOOKING_MS, Action::SendOnce(NodeId(node), Request::Transaction(transaction)))
    };
    let counters = cluster.run_script(&[
        inject_fault(BOOKING_MS, &cluster.record_nodes, NodeFault::Pause, 6_000),
        (0..BOOKING_COUNT).flat_map(send_booking).collect(),
        check_response(BOOKING_MS + 15_000, node, Request::Get(LEG.into()), has_value::<10>),
    ]);
    // Without a limit, each of three replicas asks about all 10,000 votes at least seven times.
    let inquiry_count = counters.get_count("inquiry_sent");
    assert!((10_000..120_000).contains(&inquiry_count), "inquiry_count {inquiry_count}");
}

/// A hold of 3 s has a leg in each range. Requires that `LEG` has its unit again 5 s after the deadline.
fn assert_overdue_hold_returns_the_unit_of_an_available_leg(is_other_range_paused: bool) {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let node = cluster.leg_nodes[0];
    let legs = [LEG, RECORD].map(|key| HoldLeg { key: key.into(), amount: 1 }).into();
    let action = HoldAction::Create { legs, ttl_ms: 3_000 };
    let hold = HoldRequest { key: "a-hold".into(), request_id: "hold".into(), action };
    let paused_nodes = if is_other_range_paused { &cluster.record_nodes[..] } else { &[] };
    let capacity = write_key(RECORD, "capacity", create_addition(10));
    let read = Action::SendMeasured(NodeId(node), Request::Get(LEG.into()));
    let scenario = cluster.create_scenario(&[
        check_response(BOOKING_MS - 1_000, node, capacity, has_counter::<10>),
        create_script(BOOKING_MS, Action::SendOnce(NodeId(node), Request::Hold(hold.into(), None))),
        check_response(BOOKING_MS + 1_500, node, Request::Get(LEG.into()), has_value::<9>),
        inject_fault(BOOKING_MS + 2_500, paused_nodes, NodeFault::Pause, 9_000),
        create_script(BOOKING_MS + 8_000, read),
        check_response(BOOKING_MS + 18_000, node, Request::Get(LEG.into()), has_value::<10>),
    ]);
    let report =
        run_passing_scenario(Scenario { transactions: vec![TransactionKind::Hold], ..scenario });
    let mut calls = report.scripted_requests.iter().zip(&report.scripted_responses);
    let (_, response) = (calls.find(|(request, _)| request.time_us / 1000 == BOOKING_MS + 8_000))
        .expect("the script has the read");
    assert!(response.as_ref().is_some_and(has_value::<10>), "the unit stays taken: {response:?}");
}

/// The control of the next test.
#[test]
fn overdue_hold_returns_its_units_in_two_ranges() {
    assert_overdue_hold_returns_the_unit_of_an_available_leg(false);
}

/// An expected failure: one transaction returns the units of all legs.
#[test]
#[should_panic(expected = "the unit stays taken")]
fn overdue_hold_returns_the_unit_of_an_available_leg_beside_a_stalled_one() {
    assert_overdue_hold_returns_the_unit_of_an_available_leg(true);
}

/// Reuses the request ID of a confirmation of `hold_id` for another transaction, over links with a delay of 800 ms each way.
/// Requires an answer within `request_timeout_ms`, which is 4,000.
fn assert_mismatch_is_answered_within_the_request_timeout(hold_id: &'static str) {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let origin = NodeId(cluster.leg_nodes[0]);
    let create_confirmation = |delta| {
        let confirmation = epochkv_kv::LifetimeOperation::ConfirmHold { hold_id: hold_id.into() };
        let operations = [
            ("z-hold", Operation::Lifetime(confirmation.into())),
            (RECORD, create_addition(delta)),
        ];
        Request::Transaction(create_transaction("id", operations))
    };
    let delay_links = |time_ms, delay_us| -> Script {
        let links = (cluster.record_nodes.iter())
            .flat_map(|&node| [(origin, NodeId(node)), (NodeId(node), origin)]);
        links
            .flat_map(|(from, to)| create_script(time_ms, Action::DelayLink(from, to, delay_us)))
            .collect()
    };
    let report = run_passing_scenario(cluster.create_scenario(&[
        create_script(BOOKING_MS, Action::SendOnce(origin, create_confirmation(1))),
        delay_links(BOOKING_MS + 3_000, 800_000),
        create_script(BOOKING_MS + 8_000, Action::SendMeasured(origin, create_confirmation(2))),
        delay_links(BOOKING_MS + 18_000, 0),
    ]));
    let latency_ms = find_max_latency_ms(&report, BOOKING_MS + 8_000);
    assert!(latency_ms <= 4_300, "latency_ms {latency_ms} exceeds the request timeout");
    let response = report.scripted_responses.last().unwrap();
    let is_mismatch = matches!(response, Some(Response::Transaction(result)) if result.status == TransactionStatus::IdMismatch);
    assert!(is_mismatch, "expected IdMismatch: {response:?}");
}

/// The control of the next test.
#[test]
fn mismatch_with_a_plain_hold_id_is_answered_within_the_request_timeout() {
    assert_mismatch_is_answered_within_the_request_timeout("plain-id");
}

/// An expected failure: each of the three letter cases gets its own request timeout.
#[test]
#[should_panic(expected = "exceeds the request timeout")]
fn mismatch_with_the_uuid_of_a_hold_is_answered_within_the_request_timeout() {
    assert_mismatch_is_answered_within_the_request_timeout("6F1c2a9e-3b7d-4c58-9a10-d2e4f6a8b0c1");
}

fn create_hold_request(request_id: &'static str, action: HoldAction) -> Request {
    let request = HoldRequest { key: "a-hold".into(), request_id: request_id.into(), action };
    Request::Hold(request.into(), None)
}

/// Holds one unit of [`LEG`] for `ttl_ms`, adds `delta` to the other 9, and sends `requests` at intervals of 6 s.
/// Returns the responses to `requests`.
fn run_requests_after_hold(ttl_ms: u64, delta: i64, requests: Vec<Request>) -> Vec<Response> {
    let cluster = Cluster::new(PinnedProtocol::Timestamp);
    let node = cluster.leg_nodes[0];
    let legs = vec![HoldLeg { key: LEG.into(), amount: 1 }];
    let creation = create_hold_request("hold", HoldAction::Create { legs, ttl_ms });
    let addition = write_key(LEG, "addition", create_addition(delta));
    let is_applied = |response: &Response| matches!(response, Response::Write(result) if result.status == WriteStatus::Applied);
    let mut scripts = vec![
        create_script(BOOKING_MS, Action::SendOnce(NodeId(node), creation)),
        check_response(BOOKING_MS + 1_000, node, Request::Get(LEG.into()), has_value::<9>),
        check_response(BOOKING_MS + 1_500, node, addition, is_applied),
    ];
    let request_count = requests.len();
    for (index, request) in (1..).zip(requests) {
        let action = Action::SendMeasured(NodeId(node), request);
        scripts.push(create_script(BOOKING_MS + index * 6_000, action));
    }
    let scenario = cluster.create_scenario(&scripts);
    let report =
        run_passing_scenario(Scenario { transactions: vec![TransactionKind::Hold], ..scenario });
    let responses = &report.scripted_responses[report.scripted_responses.len() - request_count..];
    responses
        .iter()
        .map(|response| response.clone().expect("each request has a response"))
        .collect()
}

/// Retries a release that has failed with `Overflow`. Before the retry, the hold is confirmed or only read.
fn assert_retried_release_gets_overflow(is_confirmed: bool) {
    let create_release =
        || create_hold_request("release", HoldAction::Release { hold_id: "hold".into() });
    let action = if is_confirmed {
        HoldAction::Confirm { hold_id: "hold".into() }
    } else {
        HoldAction::Show
    };
    let requests = vec![create_release(), create_hold_request("other", action), create_release()];
    let get_status = |response: &Response| match response {
        Response::Hold(result) => result.status,
        _ => panic!("expected the result of a hold: {response:?}"),
    };
    let responses = run_requests_after_hold(600_000, i64::MAX - 9, requests);
    let statuses = Vec::from_iter(responses.iter().map(get_status));
    assert_eq!(statuses[..2], [WriteStatus::Overflow, WriteStatus::Applied]);
    assert!(statuses[2] == WriteStatus::Overflow, "the retry gets {:?}", statuses[2]);
}

/// The control of the next test.
#[test]
fn retried_release_gets_overflow_while_the_hold_exists() {
    assert_retried_release_gets_overflow(false);
}

/// An expected failure: the retry reads no legs, so it lacks the failure in the record of the counter.
/// The simulator's check of responses rejects its `IdExpired`.
#[test]
#[should_panic(expected = "Release { hold_id: b\"hold\" } }, None) expired early")]
fn retried_release_gets_overflow_after_the_hold_has_ended() {
    assert_retried_release_gets_overflow(true);
}

/// Adds `delta` to the counter before the deadline of a hold, and subtracts it afterward. Requires the initial 10 units.
fn assert_expired_hold_returns_its_unit(delta: i64) {
    let subtraction = write_key(LEG, "subtraction", create_addition(-delta));
    let responses =
        run_requests_after_hold(3_000, delta, vec![subtraction, Request::Get(LEG.into())]);
    assert!(!has_value::<9>(&responses[1]), "the expiry drops the unit: {responses:?}");
    assert!(has_value::<10>(&responses[1]), "expected 10 units: {responses:?}");
}

/// The control of the next test.
#[test]
fn expired_hold_returns_units_up_to_the_largest_counter() {
    assert_expired_hold_returns_its_unit(i64::MAX - 10);
}

/// An expected failure: the additions of an expiry are optional, so it ends the hold although one of them overflows.
#[test]
#[should_panic(expected = "the expiry drops the unit")]
fn expired_hold_keeps_the_units_that_would_overflow() {
    assert_expired_hold_returns_its_unit(i64::MAX - 9);
}

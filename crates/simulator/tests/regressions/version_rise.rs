//! Requests of cluster version 5 at a node that has missed the rise to that version.

use epochkv_consensus::NodeId;
use epochkv_kv::{
    Condition, Expiry, HoldAction, HoldLeg, HoldRequest, LifetimeOperation, WriteStatus,
};
use epochkv_node::{ClusterVersion, Refusal, Request, Response};
use epochkv_simulator::{Action, Scenario, run_scenario};

use super::scripts::*;
use super::transaction_recovery::{
    LEG, check_response, create_addition, create_booking, has_value, is_applied, write_key,
};

const ISOLATED_NODE: u32 = 3;
const DURATION_MS: u64 = 60_000;
/// The time from the start of the partition to the first attempts, and from those to their retries.
const STEP_MS: u64 = 2_500;

fn create_requests() -> [Request; 3] {
    let put = LifetimeOperation::Put {
        value: "1".into(),
        condition: Condition::Absent,
        returns_previous: false,
        expiry: Expiry::from_ttl_ms(3_600_000),
    };
    let legs = vec![HoldLeg { key: LEG.into(), amount: 2 }];
    let action = HoldAction::Create { legs, ttl_ms: 3_600_000 };
    let hold = HoldRequest { key: "hold".into(), request_id: "hold".into(), action };
    [
        create_booking(),
        write_key("session", "session", put.into()),
        Request::Hold(hold.into(), None),
    ]
}

fn check_requests(time_ms: u64, node: u32, is_expected: fn(&Response) -> bool) -> Script {
    create_requests().map(|request| check_response(time_ms, node, request, is_expected)).concat()
}

fn has_applied_status(response: &Response) -> bool {
    match response {
        Response::Write(result) => result.status == WriteStatus::Applied,
        Response::Hold(result) => result.status == WriteStatus::Applied,
        _ => is_applied(response),
    }
}

/// Returns an upgrade in which [`ISOLATED_NODE`] receives no frame for `partition_ms` from `start_ms` on, and in which the
/// requests must be applied through node 1 meanwhile.
fn create_upgrade_scenario(start_ms: u64, partition_ms: u64, steps: &[Script]) -> Scenario {
    let script = [
        check_response(START_MS, 1, write_key(LEG, "capacity", create_addition(10)), |_| true),
        cut_links(start_ms, &[1, 2, 4, 5], &[ISOLATED_NODE], partition_ms),
        check_requests(start_ms + STEP_MS, 1, has_applied_status),
        steps.concat(),
    ];
    Scenario {
        is_upgrade: true,
        upgrade_start_us: 3_000_000,
        duration_us: (DURATION_MS + 10_000) * 1000,
        ..create_idle_scenario(pin_leader_to_node_1(), &script)
    }
}

/// Returns the earliest start of a partition that does not prevent the rise. [`ISOLATED_NODE`] has then received the
/// leader's version survey, and not the new version.
fn find_partition_start_ms() -> u64 {
    let starts_ms: Vec<u64> = (5_000..DURATION_MS - 4 * STEP_MS).step_by(10).collect();
    let prevents_rise = |&start_ms: &u64| {
        run_scenario(create_upgrade_scenario(start_ms, 3 * STEP_MS, &[]), false).failure.is_some()
    };
    starts_ms[starts_ms.partition_point(prevents_rise)]
}

#[test]
fn retry_at_a_node_that_missed_the_rise_gets_no_final_refusal() {
    let start_ms = find_partition_start_ms();
    let retry_ms = start_ms + 2 * STEP_MS;
    // The partition ends either while the node handles the retries, or after their timeout.
    for partition_ms in [2 * STEP_MS + 10, 4 * STEP_MS] {
        let has_version_4 = Action::CheckStatus(NodeId(ISOLATED_NODE), |status| {
            (status.supported_version, status.cluster_version)
                == (ClusterVersion::LATEST, ClusterVersion::V4)
        });
        let recovered_ms = start_ms + partition_ms + 2 * STEP_MS;
        let steps = [
            create_script(retry_ms, has_version_4),
            check_requests(retry_ms, ISOLATED_NODE, |response| {
                matches!(response, Response::Refused(Refusal::Unavailable))
            }),
            check_requests(recovered_ms, ISOLATED_NODE, has_applied_status),
            check_response(recovered_ms + STEP_MS, 1, Request::Get(LEG.into()), has_value::<7>),
        ];
        run_passing_scenario(create_upgrade_scenario(start_ms, partition_ms, &steps));
    }
}

#[test]
fn requests_get_a_final_refusal_while_the_cluster_has_version_4() {
    let script = [1, ISOLATED_NODE].map(|node| {
        check_requests(5_000, node, |response| {
            matches!(response, Response::Refused(Refusal::Invalid(message)) if message.contains("needs cluster version 5"))
        })
    });
    run_passing_scenario(Scenario {
        is_upgrade: true,
        upgrade_start_us: 30_000_000,
        ..create_idle_scenario(LEADER, &script)
    });
}

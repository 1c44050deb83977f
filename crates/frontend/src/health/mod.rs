//! The node's check of itself, once per second. The status, `/readyz`, the metrics and the log all show its result.
//!
//! A check reads totals that exist anyway, so it costs nothing per request or per range.

mod history;
mod rules;
mod tracker;

use std::time::{Duration, Instant};

use epochkv_api::{NodeHealth, NodeStatus};
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, timeout};

use self::history::{History, Sample};
pub use self::rules::find_lost_majority;
use epochkv_runtime::CORE_TIMEOUT;
use epochkv_runtime::request_metrics::FAILURE_NAMES;

use self::tracker::ProblemTracker;
use crate::FrontendContext;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The result of the latest check.
#[derive(Debug, Default)]
pub struct LatestHealth(Mutex<NodeHealth>);

impl LatestHealth {
    /// Returns a copy of the result.
    pub fn get_health(&self) -> NodeHealth {
        self.0.lock().clone()
    }
}

/// Checks the node until the process ends.
pub async fn run_checks(context: FrontendContext) {
    let (mut history, mut tracker) = (History::default(), ProblemTracker::default());
    let mut timer = interval(CHECK_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        timer.tick().await;
        let mut call = std::pin::pin!(context.node.read_status(|node| node.get_status()));
        let status = loop {
            match timeout(CORE_TIMEOUT, &mut call).await {
                Ok(status) => break status,
                Err(_) => {
                    let problem = rules::describe_stalled_core(context.info.id);
                    context.health.0.lock().problems = tracker.add_problem(problem, Instant::now());
                }
            }
        };
        history.add_sample(take_sample(&status, &context));
        let problems = rules::list_problems(&status, &history, &read_credentials(&context));
        *context.health.0.lock() = NodeHealth {
            problems: tracker.replace_problems(problems, Instant::now()),
            failures_per_s: history.get_failures_per_s(),
        };
    }
}

fn read_credentials(context: &FrontendContext) -> rules::CredentialState {
    rules::CredentialState {
        expiry: context.tls.as_ref().map(|tls| tls.get_expiry()),
        has_reload_failed: context.reloads.has_last_failed(),
        now_s: (epochkv_client::get_unix_ms() / 1000) as i64,
    }
}

fn take_sample(status: &NodeStatus, context: &FrontendContext) -> Sample {
    let totals = context.node.get_request_metrics().get_totals();
    let sum_failures = |is_counted: fn(&str) -> bool| {
        let failures = FAILURE_NAMES.into_iter().zip(totals.failure_counts);
        failures.filter(|(name, _)| is_counted(name)).map(|(_, count)| count).sum()
    };
    let packet_counts = context.node.get_transport_counters().list_packet_counts().into_iter();
    let is_reachable =
        |node| status.peers.iter().any(|peer| peer.node == node && peer.is_reachable);
    let damage_events = ["damaged_snapshot_found", "damaged_log_found", "replica_lost"];
    // Each replica may find the same lost or outdated directory, also much later.
    let replacement_events = [
        "boot_rolled_back",
        "marker_distrusted",
        "rollback_detected_by_peer",
        "unknown_boot_named",
    ];
    let is_replaced = replacement_events.iter().any(|&name| status.counters.contains_key(name));
    let damage_count: u64 =
        damage_events.iter().filter_map(|&name| status.counters.get(name)).sum();
    Sample {
        time: Instant::now(),
        result_count: totals.latencies.iter().map(|histogram| histogram.len()).sum(),
        failure_count: sum_failures(|name| name != "invalid"),
        overloaded_count: sum_failures(|name| name == "overloaded"),
        sync_count: totals.sync_durations.len(),
        sync_sum_us: totals.sync_sum_us / epochkv_storage::SYNCS_PER_BATCH,
        damage_count: damage_count + u64::from(is_replaced),
        excess_connection_count: totals.excess_connection_count,
        packet_counts: packet_counts.filter(|&(peer, _)| is_reachable(peer)).collect(),
    }
}

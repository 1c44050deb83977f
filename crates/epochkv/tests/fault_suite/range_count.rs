//! The work of a split, a rebuild and a restart is linear in the count of ranges, and requests come first.

use std::time::Duration;

use crate::common;
use crate::many_ranges::ManyRanges;

/// A phase has one or two switches per range, so it takes longer than [`common::TIMEOUT`] allows on a small machine.
const PHASE_TIMEOUT: Duration = Duration::from_secs(180);

#[tokio::test]
async fn wiped_node_with_20_000_ranges_is_rebuilt_while_the_others_answer_every_request() {
    let run = ManyRanges::start(common::create_options(5), 20_000, PHASE_TIMEOUT).await;
    run.split_range().await;
    let outcome = run.rebuild_node().await;
    assert_eq!(outcome.failure_count, 0, "{outcome}");
    run.check_history().await;
}

#[tokio::test]
async fn split_into_50_000_ranges_fails_no_request_and_survives_a_restart() {
    let run = ManyRanges::start(common::create_options(5), 50_000, PHASE_TIMEOUT).await;
    let outcome = run.split_range().await;
    assert_eq!(outcome.failure_count, 0, "{outcome}");
    run.restart_all_nodes().await;
    run.check_history().await;
}

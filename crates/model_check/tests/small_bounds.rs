//! The bounds that take about a second. `.ci/suites/model-check` exhausts all of them.

use epochkv_model_check::list_bounds;

#[track_caller]
fn assert_bounds_hold(names: &[&str]) {
    let bounds = list_bounds();
    for name in names {
        let bound = bounds.iter().find(|bound| bound.name == *name).expect("the bound exists");
        let statistics = bound.check().unwrap_or_else(|violation| panic!("{name}: {violation}"));
        assert!(statistics.closing_count > 0, "{name} reaches no closing");
    }
}

#[test]
fn dependency_closings_keep_every_execution() {
    assert_bounds_hold(&["dependency-2-unverified", "dependency-1-collection"]);
}

/// Two members that merely lag can answer as unusable, so a complete majority of reports may include a rollback.
#[test]
fn ambiguous_pair_does_not_drop_a_rolled_back_commit() {
    assert_bounds_hold(&["dependency-3-unopened"]);
}

#[test]
fn timestamp_and_multi_paxos_closings_keep_every_execution() {
    assert_bounds_hold(&["timestamp-2", "multi-paxos-3"]);
}

#[test]
fn reads_observe_every_executed_write() {
    assert_bounds_hold(&[
        "dependency-1-read",
        "timestamp-1-proposer-read",
        "multi-paxos-1-leader-read",
        "multi-paxos-sealed-read",
    ]);
}

#[test]
fn one_closing_is_chosen_and_held() {
    assert_bounds_hold(&[
        "choice-2",
        "choice-1-dependency",
        "choice-sealer-restart",
        "choice-2-lease",
        "choice-2-lost-members",
    ]);
}

#[test]
fn executed_write_survives_two_rollbacks_in_every_protocol() {
    assert_bounds_hold(&["rollbacks-dependency", "rollbacks-multi-paxos", "rollbacks-timestamp"]);
}

#[test]
fn cutover_has_one_closing_that_keeps_every_execution() {
    assert_bounds_hold(&[
        "cutover-dependency-2",
        "cutover-takeover-rollback",
        "cutover-closing-read",
    ]);
}

#[test]
fn no_closing_is_chosen_under_a_lease_while_echoes_overtake_held_messages() {
    assert_bounds_hold(&["lease-slow-opening", "lease-slow-sealer", "lease-slow-cutover"]);
}

#[test]
fn closings_keep_every_command_that_stream_votes_have_committed() {
    assert_bounds_hold(&["stream-1-slow-opening", "stream-cutover"]);
}

#[test]
fn equal_and_refused_timestamps_keep_one_order() {
    assert_bounds_hold(&["exact-equal", "exact-ahead", "exact-promised", "exact-read"]);
}

#[test]
fn local_reads_observe_every_executed_write_and_precede_every_closing() {
    assert_bounds_hold(&["local-read-dated", "local-read-released", "local-read-seal"]);
}

//! The commands that must wait until a removal of cluster version 2 has its whole trace.

use epochkv_kv::{Command, Condition, Operation, RemovalStep, RemovedIdSet, Store};
use epochkv_types::KeyInterval;

use crate::timed_commands::*;

#[test]
fn long_lived_id_needs_the_complete_trace_in_any_letter_case() {
    let mut store = Store::create_first(NOW_S);
    let trace = RemovedIdSet::from_open_interval(KeyInterval::from_prefix(b""));
    let adoption = Operation::Removal(Box::new(RemovalStep::AdoptRemovedIds(trace)));
    execute_command(&mut store, "a", "removal", adoption, NOW_S, Some(NOW_S));
    close_epoch(&mut store, NOW_S);
    for (lifetime_s, expected) in [(YEAR_S, true), (60, false)] {
        let id = create_id(NOW_S, lifetime_s);
        for text in [id.to_uppercase(), id.replacen('a', "A", 1), id] {
            for operation in [INCREMENT, Operation::Resolve] {
                let command =
                    Command { key: "a".into(), request_id: text.clone().into(), operation };
                assert_eq!(store.needs_complete_trace(&command), expected, "{command:?}");
            }
        }
    }
}

/// Deletes a key, removes the ID `booking` as cluster version 2 did, and purges the tombstones before `purged_before_s`.
fn check_resolve_after_purge(purged_before_s: u32) {
    let mut store = Store::create_first(NOW_S);
    let operations = [
        ("booking", INCREMENT),
        ("deletion", Operation::Delete { condition: Condition::Always }),
        ("removal", Operation::RemoveRequestIds { end: None, min_age_s: 0 }),
    ];
    for (request_id, operation) in operations {
        execute_command(&mut store, "a", request_id, operation, NOW_S, Some(NOW_S));
    }
    close_epoch(&mut store, NOW_S);
    store.purge_tombstones(purged_before_s, purged_before_s);
    let command =
        Command { key: "a".into(), request_id: "booking".into(), operation: Operation::Resolve };
    assert!(store.needs_complete_trace(&command), "the applied write would be cancelled");
}

#[test]
fn resolve_of_a_removed_id_needs_the_trace_while_no_tombstone_is_purged() {
    check_resolve_after_purge(NOW_S);
}

/// The purge changes the only field that the removal changed at version 2.
#[test]
fn resolve_of_a_removed_id_needs_the_trace_after_a_purge() {
    check_resolve_after_purge(NOW_S + 600);
}

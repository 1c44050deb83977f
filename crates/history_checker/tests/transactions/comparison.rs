//! Compares the constraints, the search and the enumeration of all orders, on small random histories with random defects.

use epochkv_history_checker::{
    Action, CheckOptions, Condition, History, Operation, Step, TransactionStatus, Value,
};
use itertools::Itertools;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::check_with_both_methods;
use super::enumeration::has_correct_order;
use super::reference::{
    GET, Recorder, Store, create_add, create_put, create_step, evaluate_steps, execute_steps,
};

const KEYS: [&[u8]; 3] = [b"x", b"y", b"z"];

#[derive(Clone, Copy)]
struct Shape {
    max_transaction_count: u64,
    has_absent_keys: bool,
    has_defects: bool,
}

/// Returns the seeds. `SEED_COUNT` selects a longer run.
fn list_seeds() -> impl ParallelIterator<Item = u64> {
    (0..std::env::var("SEED_COUNT").map_or(4000, |text| text.parse().expect("SEED_COUNT")))
        .into_par_iter()
}

fn generate_action(random: &mut SmallRng, shape: Shape, has_only_counters: bool) -> Action {
    let values =
        [Value::Integer(random.random_range(0..4)), Value::Hash(random.random_range(0..50))];
    let version = Condition::VersionEquals(random.random_range(0..5));
    let conditions = [
        Condition::Always,
        Condition::Always,
        Condition::Absent,
        Condition::Present,
        Condition::ValueEquals(values[0]),
        version,
    ];
    let condition = *conditions.choose(random).unwrap();
    match random.random_range(0..if has_only_counters { 6 } else { 12 }) {
        0 | 1 => GET,
        2..5 => create_add(random.random_range(-2..2)),
        5 => Action::Plain(Operation::Add {
            delta: random.random_range(-1..3),
            min: None,
            max: random.random_bool(0.5).then_some(4),
            if_present: random.random(),
        }),
        6 => Action::Check(condition),
        7 | 8 if shape.has_absent_keys => Action::Plain(Operation::Delete { condition }),
        _ => create_put(*values.choose(random).unwrap(), condition),
    }
}

fn generate_history(seed: u64, shape: Shape) -> History {
    let (mut recorder, mut store) = (Recorder::new(seed, 10 + seed % 5 * 10), Store::default());
    let loaded_keys = KEYS
        .into_iter()
        .filter(|_| !shape.has_absent_keys || recorder.random.random())
        .collect_vec();
    let load = create_put(Value::Integer(3), Condition::Always);
    recorder.execute_in_isolation(
        &mut store,
        loaded_keys.into_iter().map(|key| create_step(key, load)),
    );
    recorder.lost_fraction = 0.15;
    let (start_us, mut old_store) = (recorder.time_us, store.clone());
    let transaction_count = recorder.random.random_range(2..=shape.max_transaction_count);
    for index in 0..transaction_count {
        let random = &mut recorder.random;
        let key = *KEYS.choose(random).unwrap();
        let register = store.entry(key).or_default();
        register.version += u64::from(register.value.is_none() && random.random_bool(0.2));
        let mut steps = (0..random.random_range(1..=3))
            .map(|_| {
                let step = create_step(
                    KEYS.choose(random).unwrap(),
                    generate_action(random, shape, seed.is_multiple_of(2)),
                );
                Step { is_required: random.random_bool(0.8), ..step }
            })
            .collect_vec();
        recorder.time_us = start_us + 10 * index;
        let (before, mut visible) = (store.clone(), store.clone());
        execute_steps(&mut store, &mut steps);
        match random.random_range(0..16) {
            _ if !shape.has_defects => {}
            0 => _ = store.insert(key, before[key]),
            1 => _ = execute_steps(&mut store, &mut steps),
            2..5 => _ = visible.insert(key, old_store.get(key).copied().unwrap_or_default()),
            5..9 => recorder.time_us = start_us + random.random_range(0..10 * transaction_count),
            _ => {}
        }
        let (status, _) = evaluate_steps(&visible, &mut steps);
        // The enumeration does not model the results that the checker ignores in an aborted transaction.
        let returns_values = random.random_bool(0.4)
            && (shape.has_absent_keys || status == TransactionStatus::Applied);
        if random.random_bool(0.1) {
            recorder.record_snapshot(&visible, KEYS.into_iter());
        }
        recorder.record_execution(&steps, status, returns_values);
        old_store = before;
    }
    recorder.time_us = start_us + 10 * transaction_count;
    let final_reads =
        KEYS.into_iter().filter(|_| !seed.is_multiple_of(3)).map(|key| create_step(key, GET));
    recorder.execute_in_isolation(&mut store, final_reads);
    recorder.history
}

fn describe_history(history: &History) -> String {
    let events = history
        .iter_events()
        .map(|(key, event)| (event.invoked_us, format!("{event} on {}", key.escape_ascii())));
    let transactions = history.iter_transactions().map(|event| {
        let steps =
            event.steps.iter().map(|step| format!("{} {step}", step.key.escape_ascii())).join("; ");
        let header =
            (event.invoked_us, event.completed_us, event.call, event.request_id, event.status);
        (event.invoked_us, format!("{header:?} {steps}"))
    });
    events.chain(transactions).sorted().map(|(_, line)| line).join("\n")
}

#[test]
fn both_methods_accept_every_correct_history() {
    list_seeds().for_each(|seed| {
        let history = generate_history(
            seed,
            Shape { max_transaction_count: 30, has_absent_keys: true, has_defects: false },
        );
        let options = CheckOptions {
            has_unknown_initial_state: seed.is_multiple_of(7),
            ..CheckOptions::default()
        };
        for report in check_with_both_methods(&history, options) {
            assert!(report.is_ok(), "seed {seed}: {report}\n{}", describe_history(&history));
        }
    });
}

#[test]
fn the_constraints_reject_only_what_the_search_rejects() {
    let check_seed = |seed| {
        let history = generate_history(
            seed,
            Shape { max_transaction_count: 10, has_absent_keys: true, has_defects: true },
        );
        let [constraints, search] = check_with_both_methods(&history, CheckOptions::default());
        assert!(
            constraints.is_ok() || !search.is_ok(),
            "seed {seed}: {constraints}\n{}",
            describe_history(&history)
        );
        assert!(!search.is_undecided(), "seed {seed}: {search}");
        (constraints.is_ok(), search.is_ok())
    };
    let counts = list_seeds().map(check_seed).collect::<Vec<_>>().into_iter().counts();
    let [correct_count, found_count, missed_count] =
        [(true, true), (false, false), (true, false)].map(|verdicts| counts[&verdicts]);
    println!(
        "{correct_count} correct; the constraints found {found_count} and missed {missed_count}"
    );
    assert!(correct_count > 1000 && found_count > 500 && found_count > 9 * missed_count);
}

#[test]
fn the_search_agrees_with_the_enumeration_of_all_orders() {
    let check_seed = |seed| {
        let history = generate_history(
            seed,
            Shape { max_transaction_count: 6, has_absent_keys: false, has_defects: true },
        );
        let has_no_retry =
            history.iter_transactions().filter_map(|event| event.request_id).all_unique();
        (has_no_retry && history.get_event_count() <= 13).then(|| {
            let [_, search] = check_with_both_methods(&history, CheckOptions::default());
            assert_eq!(
                search.is_ok(),
                has_correct_order(&history),
                "seed {seed}: {search}\n{}",
                describe_history(&history)
            );
            search.is_ok()
        })
    };
    let counts = list_seeds().filter_map(check_seed).collect::<Vec<_>>().into_iter().counts();
    println!("verdicts: {counts:?}");
    assert!(counts[&true] > 1000 && counts[&false] > 300);
}

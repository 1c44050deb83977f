//! The time that one replica spends on a part, in its store and its view, from joining to forgetting.
//!
//! `cargo bench -p epochkv-kv --bench queues` prints it for a hot counter, and for keys that get one put each.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use epochkv_kv::*;
use epochkv_types::{BootId, NodeId, Timestamp};
use rustc_hash::FxHashMap;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The parts of one tick. The votes arrive one round later, and the `Settle` executes after [`SETTLE_DELAY_ROUND_COUNT`].
const ROUND_PART_COUNT: u64 = 500;
const SETTLE_DELAY_ROUND_COUNT: usize = 3;
const ROUND_COUNT: u64 = 1_000;

#[derive(Default)]
struct Views(FxHashMap<Bytes, QueueView<()>>);

fn evaluate_view(view: &mut QueueView<()>) {
    while view.evaluate_next_entry().is_some() {}
}

impl ApplySink for Views {
    fn push_change(&mut self, _: KeyChange) {}

    fn push_queue_event(&mut self, key: &[u8], event: QueueEvent) {
        if let QueueEvent::Joined { initial_state: Some(state), .. } = &event {
            self.0.insert(Bytes::copy_from_slice(key), QueueView::new(state.clone()));
        }
        let Some(view) = self.0.get_mut(key) else { return };
        match event {
            QueueEvent::Joined { number, entry, .. } => {
                std::hint::black_box(entry.borrow_part_header());
                view.push_entry(number, entry, ());
                evaluate_view(view);
            }
            QueueEvent::OutcomesLogged(outcomes) => {
                for (position, (attempt, outcome)) in view.get_positions().zip(outcomes) {
                    let position =
                        view.find_position(attempt, position).expect("the part is queued");
                    view.set_logged_outcome(position, outcome);
                }
            }
            QueueEvent::Drained(drained) => {
                view.pop_entries(drained, drop);
                if view.get_positions().is_empty() {
                    self.0.remove(key);
                }
            }
            _ => {}
        }
    }
}

/// Returns the part `part_index` of the booking `number`: that of its record, or of one of its two legs.
fn create_part(number: u64, part_index: usize) -> Part {
    let (value, condition) = (vec![7; 100].into(), Condition::Absent);
    let put = Operation::Put { value, condition, returns_previous: false };
    let add = Operation::Add { delta: 1, min: Some(0), max: None, if_present: false };
    let record_key = format!("booking/{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let operations = [(record_key, put), ("leg/1".into(), add.clone()), ("leg/2".into(), add)].map(
        |(key, operation)| TransactionOperation { key: key.into(), operation, is_required: true },
    );
    let request_id =
        format_request_id(1_000_000, u128::from(number).wrapping_mul(u128::MAX / 1_000_003));
    let transaction =
        Transaction { request_id, operations: operations.into(), returns_values: false };
    let attempt =
        Attempt { stamp: Timestamp(number), origin_node: NodeId(1), boot: BootId(1), counter: 0 };
    transaction.create_parts(attempt).swap_remove(part_index)
}

/// Returns one `Settle` per key that logs, drains and forgets `parts`, which are of one key or all of different ones.
fn encode_settles(parts: &[Part]) -> Vec<Vec<u8>> {
    let encode_group = |group: &[Part]| {
        let forgotten = Vec::from_iter(group.iter().filter_map(|part| part.attempt));
        let outcomes =
            forgotten.iter().map(|&attempt| (attempt, AttemptOutcome::Applied)).collect();
        let mut settles = vec![Settle { outcomes, drains: true, fence: None, forgotten }];
        if group.len() > 1 {
            let forgotten = std::mem::take(&mut settles[0].forgotten);
            settles.push(Settle { forgotten, ..Settle::default() });
        }
        settles
            .into_iter()
            .map(|settle| {
                let mut payload = Vec::new();
                encode_settle(&group[0].key, &settle, &mut payload);
                payload
            })
            .collect::<Vec<_>>()
    };
    parts.chunk_by(|first, second| first.key == second.key).flat_map(encode_group).collect()
}

fn measure_parts(name: &str, part_index: usize) {
    let (mut store, mut views, mut rounds) =
        (Store::new(0), Views::default(), VecDeque::<Vec<Part>>::new());
    let (time, mut times_s) =
        (CommandTime::with_first_use(1_000, 1_000), [const { Vec::new() }; 3]);
    for round in 0..ROUND_COUNT {
        let numbers = round * ROUND_PART_COUNT + 1..=(round + 1) * ROUND_PART_COUNT;
        let parts = Vec::from_iter(numbers.map(|number| create_part(number, part_index)));
        let payloads = Vec::from_iter(parts.iter().map(|part| {
            let mut payload = Vec::new();
            encode_part(part, &mut payload);
            payload
        }));
        let settled =
            (rounds.len() >= SETTLE_DELAY_ROUND_COUNT).then(|| rounds.pop_front()).flatten();
        let settles = encode_settles(&settled.unwrap_or_default());
        let mut start = Instant::now();
        let mut record_time = |step: usize| {
            times_s[step]
                .push(std::mem::replace(&mut start, Instant::now()).elapsed().as_secs_f64());
        };
        for payload in &payloads {
            store.apply_command(payload, time, &mut views).expect("the payload is valid");
        }
        record_time(0);
        for part in rounds.back().into_iter().flatten() {
            let view = views.0.get_mut(&part.key).expect("the key has a queue");
            let position =
                part.attempt.and_then(|attempt| view.find_position(attempt, view.get_cursor()));
            let knowledge = AttemptKnowledge::Decided(AttemptOutcome::Applied);
            view.set_knowledge(position.expect("the part is queued"), knowledge);
            evaluate_view(view);
        }
        record_time(1);
        for payload in &settles {
            store.apply_command(payload, time, &mut views).expect("the payload is valid");
        }
        record_time(2);
        rounds.push_back(parts);
    }
    let [join_ns, vote_ns, settle_ns] = times_s.map(|mut times_s| {
        times_s.sort_by(f64::total_cmp);
        times_s[times_s.len() / 2] * 1e9 / ROUND_PART_COUNT as f64
    });
    println!(
        "{name:12} join {join_ns:5.0} ns   votes {vote_ns:5.0} ns   settlement {settle_ns:5.0} ns"
    );
}

fn main() {
    measure_parts("hot counter", 1);
    measure_parts("new keys", 0);
}

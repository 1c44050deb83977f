//! The votes behind undecided additions: each equals the serial one, and a view finds them near its cursor.

use epochkv_kv::*;

use super::{LogItem, create_attempt, create_put};

const MAX_COUNTER: i64 = 3;
const APPLIED: AttemptKnowledge = AttemptKnowledge::Decided(AttemptOutcome::Applied);
const ABORTED: AttemptKnowledge = AttemptKnowledge::Decided(AttemptOutcome::Aborted);

/// The delta of an addition, and whether that is required.
type Addition = (i64, bool);

/// Returns the queue of a counter of `initial` with one part for each of `additions`. Their stamps start at 1.
fn create_queue(initial: i64, max: Option<i64>, additions: &[Addition]) -> KeyQueue {
    let operation = create_put(initial, Condition::Always);
    let put = Command { key: "a".into(), request_id: "initial".into(), operation };
    let create_part = |(stamp, &(delta, is_required)): (u64, &Addition)| {
        let operation = Operation::Add { delta, min: Some(0), max, if_present: false };
        let operations = ["a", "b"].map(|key| TransactionOperation {
            key: key.into(),
            operation: operation.clone(),
            is_required,
        });
        let (request_id, operations) = (stamp.to_string().into(), operations.into());
        let transaction = Transaction { request_id, operations, returns_values: false };
        LogItem::Part(transaction.create_parts(create_attempt(stamp, 0)).remove(0))
    };
    let (mut store, time) = (Store::new(0), CommandTime::with_first_use(1000, 0));
    for item in [LogItem::Command(put)].into_iter().chain((1..).zip(additions).map(create_part)) {
        store.apply_command(&item.encode_payload(b"a"), time, &mut DiscardingSink).unwrap();
    }
    store.copy_queue(b"a")
}

/// Returns the votes in `queue`, if `knowledge` has an item for each of its first parts.
fn list_votes(queue: &KeyQueue, knowledge: &[AttemptKnowledge]) -> Vec<Option<Vote>> {
    let get_knowledge =
        |attempt: Attempt| knowledge.get(attempt.stamp.0 as usize - 1).copied().unwrap_or_default();
    evaluate_queue(queue, get_knowledge).map(|evaluation| evaluation.vote).collect()
}

/// Returns the vote and the outcome of each addition. Bit `n` of `failures` says that another key of part `n` votes no.
fn execute_serially(
    mut counter: i64,
    additions: &[Addition],
    failures: usize,
) -> Vec<(Vote, AttemptKnowledge)> {
    let execute_addition = |(index, &(delta, is_required)): (usize, &Addition)| {
        let succeeds = (0..=MAX_COUNTER).contains(&(counter + delta));
        let vote = if succeeds || !is_required { Vote::Yes } else { Vote::No };
        let is_applied = vote == Vote::Yes && failures >> index & 1 == 0;
        counter += if is_applied && succeeds { delta } else { 0 };
        (vote, if is_applied { APPLIED } else { ABORTED })
    };
    additions.iter().enumerate().map(execute_addition).collect()
}

/// Covers each queue of four additions, each outcome of the first three, and each subset of those that a replica may know.
#[test]
fn every_early_vote_equals_the_serial_one() {
    const CHOICES: [Addition; 5] = [(-2, true), (-1, true), (2, true), (-1, false), (2, false)];
    for (initial, number) in (0..=MAX_COUNTER).flat_map(|value| (0..375).map(move |n| (value, n))) {
        let additions = [1, 5, 25, 125].map(|divisor| CHOICES[number / divisor % 5]);
        let queue = create_queue(initial, Some(MAX_COUNTER), &additions);
        for (failures, known) in (0..64).map(|bits| (bits / 8, bits % 8)) {
            let serial = execute_serially(initial, &additions, failures);
            let knowledge = [0, 1, 2].map(|index| match known >> index & 1 {
                1 => serial[index].1,
                _ => AttemptKnowledge::Undecided,
            });
            for (vote, &(expected, _)) in list_votes(&queue, &knowledge).into_iter().zip(&serial) {
                assert_eq!(
                    vote.unwrap_or(expected),
                    expected,
                    "{initial} {additions:?} {knowledge:?}"
                );
            }
        }
    }
}

#[test]
fn reservation_behind_an_applied_return_does_not_wait_for_an_earlier_sell_out() {
    let queue = create_queue(2, None, &[-2, -2, -2, 3, -3, -1].map(|delta| (delta, true)));
    let (yes, undecided) = (Some(Vote::Yes), AttemptKnowledge::Undecided);
    let votes = list_votes(&queue, &[undecided, undecided, undecided, APPLIED]);
    assert_eq!(votes, [yes, None, None, yes, yes, None]);
}

/// Each group is a return of ten units and twelve reservations of one. Each exchange decides the parts before the first missing vote.
#[test]
fn long_backlog_needs_no_more_exchanges_for_its_first_votes() {
    let count_exchanges = |group_count: usize| {
        let group = [(10, true)].into_iter().chain([(-1, true); 12]);
        let queue = create_queue(0, None, &Vec::from_iter(group.cycle().take(13 * group_count)));
        let mut view = QueueView::new(queue.state);
        queue
            .entries
            .into_iter()
            .for_each(|(number, entry)| _ = view.push_entry(number, entry, ()));
        (0..).find(|_| {
            while view.evaluate_next_entry().is_some() {}
            let votes = view.get_positions().map_while(|position| view.get_entry(position).vote);
            let votes = Vec::from_iter(votes);
            for (position, &vote) in votes.iter().enumerate() {
                view.set_knowledge(position, if vote == Vote::Yes { APPLIED } else { ABORTED });
            }
            votes.len() >= 13 * 50
        })
    };
    assert_eq!(count_exchanges(300), count_exchanges(50));
}

//! The definition of a correct history, applied literally to every order. Keys are never absent, and no request is retried.

use epochkv_history_checker::{
    Action, Call, History, Outcome, Step, StepResult, TransactionEvent, TransactionStatus,
};
use itertools::Itertools;

use super::reference::{Store, evaluate_steps, omit_values};

/// An event, and the keys that it has changed.
type Execution<'a> = (&'a TransactionEvent<'a>, Store<'a>);

pub fn has_correct_order(history: &History) -> bool {
    let single_key_events = history.iter_events().map(|(key, event)| {
        let (status, result) = match event.outcome {
            Outcome::Unknown => (TransactionStatus::Unknown, StepResult::Unreported),
            outcome => (TransactionStatus::Applied, StepResult::Exact(outcome)),
        };
        let steps =
            vec![Step { key, action: Action::Plain(event.operation), is_required: false, result }];
        let (invoked_us, completed_us) = (event.invoked_us, event.completed_us);
        TransactionEvent {
            call: Call::Execute,
            request_id: None,
            steps,
            status,
            invoked_us,
            completed_us,
        }
    });
    let events = history.iter_transactions().chain(single_key_events).collect_vec();
    extend_order(&mut Vec::new(), &Store::default(), &events.iter().collect_vec())
}

fn extend_order<'a>(
    order: &mut Vec<Execution<'a>>,
    store: &Store<'a>,
    remaining: &[&'a TransactionEvent<'a>],
) -> bool {
    if remaining.iter().all(|event| event.status == TransactionStatus::Unknown) {
        return (0..order.len()).all(|index| is_atomic(order, index));
    }
    (0..remaining.len()).any(|index| {
        let mut remaining = remaining.to_vec();
        let event = remaining.remove(index);
        let is_predecessor = |other: &&TransactionEvent| {
            other.status != TransactionStatus::Unknown
                && other.completed_us < event.invoked_us
                && other.steps.iter().any(|step| event.steps.iter().any(|own| own.key == step.key))
        };
        let mut steps = event.steps.clone();
        let (status, mut changes) = evaluate_steps(store, &mut steps);
        let has_equal_results = steps.iter().zip(&event.steps).all(|(step, recorded)| {
            [StepResult::Unreported, step.result, omit_values(step.result)]
                .contains(&recorded.result)
        });
        if !has_equal_results
            || ![status, TransactionStatus::Unknown].contains(&event.status)
            || remaining.iter().any(is_predecessor)
        {
            return false;
        }
        changes.retain(|_, _| status == TransactionStatus::Applied);
        let mut store = store.clone();
        store.extend(changes.clone());
        order.push((event, changes));
        let is_correct = extend_order(order, &store, &remaining);
        order.pop();
        is_correct
    })
}

/// Returns whether the changes of `order[index]` appear at once, to exact results and to snapshots.
fn is_atomic(order: &[Execution], index: usize) -> bool {
    let list_results = |event: &TransactionEvent| {
        event
            .steps
            .iter()
            .filter(|step| order[index].1.contains_key(step.key))
            .map(|step| step.result)
            .collect_vec()
    };
    let has_changed_key = |(event, _): &&Execution| !list_results(event).is_empty();
    let mut pairs = order[..index]
        .iter()
        .filter(has_changed_key)
        .cartesian_product(order[index..].iter().filter(has_changed_key));
    pairs.all(|((earlier, _), (later, _))| {
        let has_seen =
            list_results(later).iter().any(|result| matches!(result, StepResult::Exact(_)));
        let is_split = matches!(earlier.call, Call::Snapshot(_)) && earlier.call == later.call;
        !(is_split || (has_seen && later.completed_us < earlier.invoked_us))
    })
}

//! No limit counts the values that a view keeps, so it must share each large one with the store.

use epochkv_kv::*;

use super::{LogItem, create_add, create_attempt};

const LARGE_SIZE: usize = 1 << 16;

/// The view of the key `a`.
#[derive(Default)]
struct ViewSink(Option<QueueView<()>>);

impl ApplySink for ViewSink {
    fn push_change(&mut self, _: KeyChange) {}

    fn push_queue_event(&mut self, _: &[u8], event: QueueEvent) {
        if let QueueEvent::Joined { initial_state: Some(state), .. } = &event {
            self.0 = Some(QueueView::new(state.clone()));
        }
        let view = self.0.as_mut().unwrap();
        match event {
            QueueEvent::Joined { number, entry, .. } => _ = view.push_entry(number, entry, ()),
            QueueEvent::OutcomesLogged(outcomes) => {
                for (attempt, outcome) in outcomes {
                    view.set_logged_outcome(view.find_position(attempt, 0).unwrap(), outcome);
                }
            }
            QueueEvent::Drained(drained) => view.pop_entries(drained, drop),
            event => panic!("unexpected {event:?}"),
        }
        while view.evaluate_next_entry().is_some() {}
    }
}

struct Replica {
    store: Store,
    sink: ViewSink,
}

impl Replica {
    fn apply_item(&mut self, item: LogItem) {
        let time = CommandTime::with_first_use(1000, 0);
        self.store.apply_command(&item.encode_payload(b"a"), time, &mut self.sink).unwrap();
    }

    fn admit_part(&mut self, stamp: u64, operation: Operation) {
        let operations = [("a", operation), ("b", create_add(1))].map(|(key, operation)| {
            TransactionOperation { key: key.into(), operation, is_required: true }
        });
        let (request_id, operations) = (stamp.to_string().into(), operations.into());
        let transaction = Transaction { request_id, operations, returns_values: false };
        self.apply_item(LogItem::Part(
            transaction.create_parts(create_attempt(stamp, 0)).remove(0),
        ));
    }

    fn drain_part(&mut self, stamp: u64) {
        let outcomes = vec![(create_attempt(stamp, 0), AttemptOutcome::Applied)];
        self.apply_item(LogItem::Settle(Settle { outcomes, drains: true, ..Settle::default() }));
    }

    #[track_caller]
    fn assert_value_is_shared(&self) {
        let view_value = self.sink.0.as_ref().unwrap().get_cursor_state().value.unwrap();
        assert_eq!(view_value.len(), LARGE_SIZE);
        assert_eq!(view_value.as_ptr(), self.store.get(b"a").value.unwrap().as_ptr());
    }
}

fn create_put(byte: u8) -> Operation {
    let value = vec![byte; LARGE_SIZE].into();
    Operation::Put { value, condition: Condition::Always, returns_previous: false }
}

fn create_deadline_change(stamp: u64) -> Operation {
    let expiry = Expiry::Relative(Deadline { unix_ms: 5_000_000 + stamp, ttl_ms: 60_000 });
    let condition = ExpiryCondition::Always;
    LifetimeOperation::SetExpiry { expiry, condition, returns_previous: false }.into()
}

fn create_replica() -> Replica {
    let mut replica = Replica { store: Store::new(0), sink: ViewSink::default() };
    let command = Command { key: "a".into(), request_id: "put".into(), operation: create_put(0) };
    replica.apply_item(LogItem::Command(command));
    replica
}

#[test]
fn new_timestamps_and_deadlines_do_not_copy_a_large_value() {
    let mut replica = create_replica();
    for stamp in 1..=3 {
        replica.admit_part(stamp, create_deadline_change(stamp));
        replica.assert_value_is_shared();
    }
    for stamp in 1..=3 {
        replica.drain_part(stamp);
        assert_eq!(replica.store.get(b"a").version, 1 + stamp);
        replica.assert_value_is_shared();
    }
}

/// The unsettled bytes count the view's copy of a new value only until its part drains.
#[test]
fn view_drops_its_copy_of_a_drained_value() {
    let mut replica = create_replica();
    replica.admit_part(1, create_put(1));
    replica.admit_part(2, create_deadline_change(2));
    replica.admit_part(3, create_deadline_change(3));
    for stamp in 1..=3 {
        replica.drain_part(stamp);
        replica.assert_value_is_shared();
    }
}

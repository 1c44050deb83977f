//! The keys and the transactions that clients draw.

use bytes::Bytes;
use epochkv_kv::{
    Command, Condition, LifetimeOperation, Operation, Transaction, TransactionOperation,
    format_request_id_with_lifetime,
};
use epochkv_node::Request;

use crate::random::Random;
use crate::simulation::Simulation;

const RECORD_COUNT: usize = 3;
const HOLD_COUNT: usize = 3;
/// A counter whose request records an operator removes, while the other keys of its transactions keep theirs.
pub(super) const REMOVAL_LEG: &[u8] = b"key-00/removed/leg";
const LONG_LIFETIME_S: u32 = 86_400;

/// A class of transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionKind {
    /// Reserves units on several legs, and usually writes a record. The legs sell out.
    Booking,
    /// Deletes a record, and returns units.
    Cancellation,
    /// Adds capacity to several legs, or resets it.
    Restock,
    /// Moves units from one leg to another, which may have an upper bound.
    Transfer,
    /// Reads several keys, and changes none.
    Read,
    /// Any operations and conditions on the keys of the single-key requests. Some are not required.
    Mixed,
    /// Several operations on one key.
    OneKey,
    /// Another transaction with a request ID that has a result.
    ReusedId,
    /// A booking that includes a leg whose request records an operator removes.
    RemovableBooking,
    /// A hold, which is later confirmed, released, extended or abandoned, often near its deadline.
    Hold,
    /// A write that sets, keeps or removes a deadline.
    ExpiringWrite,
}

impl TransactionKind {
    /// Every kind that needs no particular fault and no deadline.
    pub const ALL: [Self; 8] = [
        Self::Booking,
        Self::Cancellation,
        Self::Restock,
        Self::Transfer,
        Self::Read,
        Self::Mixed,
        Self::OneKey,
        Self::ReusedId,
    ];
}

/// The keys that exist only in a run with transactions. Each follows a busy key, and so belongs to its range.
#[derive(Clone, Debug, Default)]
pub(crate) struct TransactionKeys {
    pub(super) legs: Vec<Bytes>,
    pub(super) records: Vec<Bytes>,
    pub(super) holds: Vec<Bytes>,
    removal_leg: Option<Bytes>,
}

impl TransactionKeys {
    pub fn new(busy_keys: &[Bytes], kinds: &[TransactionKind], random: &mut Random) -> Self {
        if kinds.is_empty() {
            return Self::default();
        }
        let leg_count = random.choose_item(&[2, 3, 3, 5]);
        let mut create_keys = |name: &str, count: usize| {
            let create_key = |index| {
                format!("{}/{name}-{index}", random.choose_item(busy_keys).escape_ascii()).into()
            };
            (0..count).map(create_key).collect()
        };
        Self {
            legs: create_keys("leg", leg_count),
            records: create_keys("booking", RECORD_COUNT),
            holds: create_keys(
                "hold",
                if kinds.contains(&TransactionKind::Hold) { HOLD_COUNT } else { 0 },
            ),
            removal_leg: (kinds.contains(&TransactionKind::RemovableBooking))
                .then_some(Bytes::from_static(REMOVAL_LEG)),
        }
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &Bytes> {
        self.legs.iter().chain(&self.records).chain(&self.holds).chain(&self.removal_leg)
    }

    /// Returns whether `key` can be a hold, which its value alone does not show.
    pub fn is_hold_key(&self, key: &Bytes) -> bool {
        self.holds.contains(key)
    }

    /// Returns a transaction that reads `keys`, and in a run with holds also their deadlines.
    pub(super) fn create_read<'a>(&self, keys: impl IntoIterator<Item = &'a Bytes>) -> Request {
        let mut reads = vec![Operation::Get];
        reads.extend((!self.holds.is_empty()).then(|| LifetimeOperation::GetLifetime.into()));
        let read_key = |key| reads.iter().map(move |read| require_operation(key, read.clone()));
        let operations = keys.into_iter().flat_map(read_key).collect();
        Request::Transaction(Transaction {
            request_id: Bytes::new(),
            operations,
            returns_values: true,
        })
    }
}

pub(super) fn require_operation(key: &Bytes, operation: Operation) -> TransactionOperation {
    TransactionOperation { key: key.clone(), operation, is_required: true }
}

pub(super) fn create_addition(delta: i64) -> Operation {
    Operation::Add { delta, min: (delta < 0).then_some(0), max: None, if_present: false }
}

fn create_put(value: u64, condition: Condition) -> Operation {
    Operation::Put { value: value.to_string().into(), condition, returns_previous: false }
}

impl Simulation {
    /// Draws a transaction of `kind`. Its request ID expires within the run only if `may_expire`.
    pub(super) fn draw_transaction(
        &mut self,
        kind: TransactionKind,
        wall_ms: u64,
        may_expire: bool,
    ) -> Request {
        let workload = &mut self.clients.workload;
        // The search would have to guess the versions of a hold whose records have expired.
        let may_expire =
            may_expire && (kind != TransactionKind::Hold || self.random.draw_bool(0.2));
        let mut request_id =
            workload.draw_request_id(&self.scenario, wall_ms, may_expire, &mut self.random);
        let operations = match kind {
            TransactionKind::Booking => self.draw_booking_operations(),
            TransactionKind::Cancellation => {
                let mut operations = self.draw_leg_operations(1);
                let delete = Operation::Delete { condition: Condition::Always };
                operations.push(self.draw_record_operation(delete));
                operations
            }
            TransactionKind::Restock => self.draw_restock(),
            TransactionKind::Transfer => self.draw_transfer(),
            TransactionKind::Read => return self.draw_multi_key_read(),
            TransactionKind::Mixed => self.draw_mixed_operations(wall_ms),
            TransactionKind::OneKey => {
                let mut operations = self.draw_mixed_operations(wall_ms);
                let workload = &self.clients.workload;
                let key =
                    self.random.choose_item(&[&workload.keys, &workload.transaction_keys.legs]);
                let key = self.random.choose_item(key);
                operations.iter_mut().for_each(|operation| operation.key = key.clone());
                operations
            }
            TransactionKind::ReusedId => {
                return Request::Transaction(self.draw_reused_id(request_id));
            }
            TransactionKind::Hold => return self.draw_hold(request_id),
            TransactionKind::ExpiringWrite => return self.draw_expiring_write(request_id),
            TransactionKind::RemovableBooking => {
                if self.random.draw_bool(0.5) {
                    let bits = self.random.draw_bits().into();
                    request_id = format_request_id_with_lifetime(wall_ms, bits, LONG_LIFETIME_S);
                }
                let mut operations = self.draw_booking_operations();
                let leg = Bytes::from_static(REMOVAL_LEG);
                operations.push(require_operation(&leg, create_addition(1)));
                operations
            }
        };
        let returns_values = self.random.draw_bool(0.3);
        Request::Transaction(Transaction { request_id, operations, returns_values })
    }

    /// Sometimes moves a single-key request to a leg or a record.
    pub(crate) fn redirect_request(&mut self, request: &mut Request) {
        if self.scenario.transactions.is_empty() || !self.random.draw_bool(0.5) {
            return;
        }
        let keys = &self.clients.workload.transaction_keys;
        let (key, candidates) = match request {
            Request::Get(key)
            | Request::Write(Command { key, operation: Operation::Add { .. }, .. }) => {
                (key, &keys.legs)
            }
            Request::Write(Command { key, operation: Operation::Delete { .. }, .. })
                if !keys.holds.is_empty() && self.random.draw_bool(0.5) =>
            {
                (key, &keys.holds)
            }
            Request::Write(Command { key, .. }) => (key, &keys.records),
            _ => return,
        };
        *key = self.random.choose_item(candidates);
    }

    /// Returns between 1 and `max_count` distinct legs.
    pub(super) fn draw_legs(&mut self, max_count: usize) -> Vec<Bytes> {
        let mut legs = self.clients.workload.transaction_keys.legs.clone();
        self.random.shuffle_items(&mut legs);
        legs.truncate(self.random.draw_index(1..max_count + 1));
        legs
    }

    /// Adds a few units with `sign` to some legs.
    pub(super) fn draw_leg_operations(&mut self, sign: i64) -> Vec<TransactionOperation> {
        let add = create_addition(sign * self.random.draw_uniform(1..=4) as i64);
        self.draw_legs(3).iter().map(|leg| require_operation(leg, add.clone())).collect()
    }

    fn draw_record_operation(&mut self, operation: Operation) -> TransactionOperation {
        let key = self.random.choose_item(&self.clients.workload.transaction_keys.records);
        require_operation(&key, operation)
    }

    pub(super) fn draw_record_put(&mut self) -> TransactionOperation {
        let condition =
            self.random.choose_item(&[Condition::Always, Condition::Always, Condition::Absent]);
        let put = create_put(self.random.draw_uniform(1_000..=999_999), condition);
        // No other request renews the tombstone that a part or a fence leaves on a new key, so a purge can remove it.
        if self.random.draw_bool(0.3)
            && let Ok(key) = self.clients.workload.draw_unused_key(&mut self.random)
        {
            return require_operation(&key, put);
        }
        self.draw_record_operation(put)
    }

    fn draw_booking_operations(&mut self) -> Vec<TransactionOperation> {
        let mut operations = self.draw_leg_operations(-1);
        if operations.len() == 1 || self.random.draw_bool(0.6) {
            operations.push(self.draw_record_put());
        }
        operations
    }

    fn draw_restock(&mut self) -> Vec<TransactionOperation> {
        let amount = self.random.draw_log_uniform(3..=60);
        let operation = match self.random.draw_bool(0.5) {
            true => create_put(amount, Condition::Always),
            false => create_addition(amount as i64),
        };
        let legs = self.clients.workload.transaction_keys.legs.iter();
        legs.map(|leg| require_operation(leg, operation.clone())).collect()
    }

    fn draw_transfer(&mut self) -> Vec<TransactionOperation> {
        let delta = self.random.draw_uniform(1..=9) as i64;
        let max = self.random.draw_bool(0.4).then_some(20);
        let deposit = Operation::Add { delta, min: None, max, if_present: false };
        let mut legs = self.clients.workload.transaction_keys.legs.clone();
        self.random.shuffle_items(&mut legs);
        let operations = legs.iter().zip([create_addition(-delta), deposit]);
        operations.map(|(leg, operation)| require_operation(leg, operation)).collect()
    }

    fn draw_multi_key_read(&mut self) -> Request {
        let workload = &self.clients.workload;
        if self.random.draw_bool(0.5) {
            let keys = &workload.transaction_keys;
            return keys.create_read(keys.legs.iter().chain(&keys.holds));
        }
        let mut keys = Vec::from_iter(workload.iter_reused_keys());
        self.random.shuffle_items(&mut keys);
        keys.truncate(self.random.draw_index(1..6));
        workload.transaction_keys.create_read(keys)
    }

    fn draw_mixed_operations(&mut self, wall_ms: u64) -> Vec<TransactionOperation> {
        let required_probability = self.random.choose_item(&[0.0, 0.5, 1.0]);
        let operation_count = self.random.draw_index(2..6);
        let draw_operation = |_| {
            let (workload, random) = (&mut self.clients.workload, &mut self.random);
            let mut request = workload.draw_request(&self.scenario, wall_ms, false, random);
            self.redirect_request(&mut request);
            let (key, operation) = match request {
                Request::Write(Command { key, operation, .. }) => (key, operation),
                Request::Get(key) if self.random.draw_bool(0.5) => (key, Operation::Get),
                _ => {
                    let workload = &self.clients.workload;
                    let key_index = workload.draw_key_index(&mut self.random);
                    let condition = workload.draw_condition(key_index, &mut self.random);
                    (workload.keys[key_index].clone(), Operation::Check { condition })
                }
            };
            let is_required = self.random.draw_bool(required_probability);
            TransactionOperation { key, operation, is_required }
        };
        (0..operation_count).map(draw_operation).collect()
    }

    /// Extends a transaction that has a permanent result by a write. Without one, returns a booking with `new_id`.
    fn draw_reused_id(&mut self, new_id: Bytes) -> Transaction {
        let candidates = self.clients.transactions.list_permanent_results();
        let mut transaction = self.random.find_item(&candidates).cloned().unwrap_or(Transaction {
            request_id: new_id,
            operations: Vec::new(),
            returns_values: false,
        });
        transaction.operations.extend(self.draw_booking_operations());
        transaction
    }
}

//! The keys and the operations that clients draw.

use bytes::Bytes;
use epochkv_kv::{Command, Condition, Operation, ReadResult, Scan, format_request_id};
use epochkv_node::Request;

use crate::Scenario;
use crate::random::Random;
use crate::transactions::TransactionKeys;

/// The most keys that are written once. The final checks read each of them through every node.
const MAX_WRITE_ONCE_KEY_COUNT: usize = 32;

/// A class of client requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    /// A read of one key.
    Get,
    /// A page of a scan.
    Scan,
    /// An unconditional put.
    Put,
    /// A put of a new key that nothing writes again, so that no later write repairs a replica that has lost it.
    FirstPut,
    /// A put with a precondition.
    ConditionalPut,
    /// A delete, with or without a precondition.
    Delete,
    /// An add without bounds.
    Add,
    /// An add with bounds, or only if present.
    BoundedAdd,
    /// A put of the largest value whose request record keeps the previous value. Only memory pressure has it.
    LargeSwap,
}

impl OperationKind {
    /// The operations of every scenario.
    pub const ESSENTIAL: [Self; 3] = [Self::Get, Self::Put, Self::Add];
    /// The kinds that any scenario may have.
    pub const ALL: [Self; 7] = [
        Self::Get,
        Self::Scan,
        Self::Put,
        Self::ConditionalPut,
        Self::Delete,
        Self::Add,
        Self::BoundedAdd,
    ];
}

/// The generator of requests.
#[derive(Clone, Debug)]
pub(crate) struct Workload {
    /// In ascending order.
    pub keys: Vec<Bytes>,
    /// The latest read of each key, from which preconditions that can hold are built.
    pub last_reads: Vec<ReadResult>,
    /// The keys of [`OperationKind::FirstPut`]. Each follows one of `keys`, and so belongs to its range.
    write_once_keys: Vec<Bytes>,
    pub transaction_keys: TransactionKeys,
    request_count: u64,
}

impl Workload {
    pub fn new(scenario: &Scenario) -> Self {
        let keys =
            Vec::from_iter((0..scenario.key_count).map(|index| format!("key-{index:02}").into()));
        let random = &mut Random::new(scenario.seed ^ 0x74786e);
        Self {
            transaction_keys: TransactionKeys::new(&keys, &scenario.transactions, random),
            keys,
            last_reads: vec![ReadResult::new(None, 0); scenario.key_count],
            write_once_keys: Vec::new(),
            request_count: 0,
        }
    }

    /// Iterates over the keys that are written repeatedly, and then those that are written once.
    pub fn iter_all_keys(&self) -> impl Iterator<Item = &Bytes> {
        self.iter_reused_keys().chain(&self.write_once_keys)
    }

    /// Iterates over the keys that are written repeatedly.
    pub fn iter_reused_keys(&self) -> impl Iterator<Item = &Bytes> {
        self.keys.iter().chain(self.transaction_keys.iter_keys())
    }

    pub fn is_written_once(&self, key: &Bytes) -> bool {
        self.write_once_keys.contains(key)
    }

    pub fn find_key_index(&self, key: &[u8]) -> Option<usize> {
        self.keys.binary_search_by(|other| other[..].cmp(key)).ok()
    }

    /// Returns a key's index. The first keys are the busiest.
    pub fn draw_key_index(&self, random: &mut Random) -> usize {
        random.draw_log_uniform(1..=self.keys.len() as u64) as usize - 1
    }

    /// Returns a request ID that is remembered permanently.
    pub fn create_permanent_id(&mut self) -> Bytes {
        self.request_count += 1;
        format!("id-{}", self.request_count).into()
    }

    pub fn draw_request(
        &mut self,
        scenario: &Scenario,
        wall_ms: u64,
        may_expire: bool,
        random: &mut Random,
    ) -> Request {
        let key_index = self.draw_key_index(random);
        let mut key = self.keys[key_index].clone();
        let operation = match random.choose_item(&scenario.operations) {
            OperationKind::Get => return Request::Get(key),
            OperationKind::Scan => return Request::Scan(self.draw_scan(key_index, random)),
            OperationKind::Put => draw_put(Condition::Always, scenario, random),
            OperationKind::FirstPut => {
                match self.draw_unused_key(random) {
                    Ok(unused_key) => key = unused_key,
                    Err(used_key) => return Request::Get(used_key),
                }
                draw_put(Condition::Always, scenario, random)
            }
            OperationKind::ConditionalPut => {
                draw_put(self.draw_condition(key_index, random), scenario, random)
            }
            OperationKind::LargeSwap => Operation::Put {
                value: vec![
                    b'a' + random.draw_index(0..26) as u8;
                    scenario.max_value_size as usize
                ]
                .into(),
                condition: if random.draw_bool(0.5) {
                    Condition::Absent
                } else {
                    Condition::Always
                },
                returns_previous: true,
            },
            OperationKind::Delete => {
                Operation::Delete { condition: self.draw_condition(key_index, random) }
            }
            OperationKind::Add => Operation::Add {
                delta: random.draw_uniform(1..=9) as i64,
                min: None,
                max: None,
                if_present: false,
            },
            OperationKind::BoundedAdd => Operation::Add {
                delta: random.choose_item(&[-40, -7, -1, 3, i64::MAX]),
                min: random.draw_bool(0.8).then_some(0),
                max: random.draw_bool(0.5).then_some(100),
                if_present: random.draw_bool(0.5),
            },
        };
        let request_id = self.draw_request_id(scenario, wall_ms, may_expire, random);
        Request::Write(Command { key, request_id, operation })
    }

    /// Returns a new key that is written once, or else an earlier one as the error.
    pub fn draw_unused_key(&mut self, random: &mut Random) -> Result<Bytes, Bytes> {
        // The chance falls with each key, so that new ones appear throughout the run.
        let index = random.draw_index(0..MAX_WRITE_ONCE_KEY_COUNT);
        if let Some(key) = self.write_once_keys.get(index) {
            return Err(key.clone());
        }
        let prefix = random.choose_item(&self.keys);
        let key = Bytes::from(format!("{}/{}", prefix.escape_ascii(), self.write_once_keys.len()));
        self.write_once_keys.push(key.clone());
        Ok(key)
    }

    pub fn draw_request_id(
        &mut self,
        scenario: &Scenario,
        wall_ms: u64,
        may_expire: bool,
        random: &mut Random,
    ) -> Bytes {
        if may_expire && random.draw_bool(scenario.expiring_id_probability) {
            draw_expiring_id(wall_ms, random)
        } else {
            self.create_permanent_id()
        }
    }

    pub fn draw_condition(&self, key_index: usize, random: &mut Random) -> Condition {
        let last_read = &self.last_reads[key_index];
        match random.draw_index(0..5) {
            0 => Condition::Always,
            1 => Condition::Absent,
            2 => Condition::Present,
            3 => Condition::ValueEquals(last_read.value.clone().unwrap_or_default()),
            _ => Condition::VersionEquals(last_read.version + random.draw_uniform(0..=2)),
        }
    }

    fn draw_scan(&self, key_index: usize, random: &mut Random) -> Scan {
        let end_index = random.draw_index(key_index + 1..self.keys.len() + 2);
        Scan {
            start: if random.draw_bool(0.3) { Bytes::new() } else { self.keys[key_index].clone() },
            end: self.keys.get(end_index).cloned(),
            limit: random.choose_item(&[1, 3, 100]),
            omits_values: random.draw_bool(0.2),
        }
    }
}

fn draw_put(condition: Condition, scenario: &Scenario, random: &mut Random) -> Operation {
    let mut value = random.draw_uniform(0..=120).to_string().into_bytes();
    if random.draw_bool(0.2) {
        value.resize(random.draw_uniform(0..=scenario.max_value_size) as usize, b'x');
    }
    Operation::Put { value: value.into(), condition, returns_previous: random.draw_bool(0.3) }
}

/// Returns an ID that expires between 1 and 8 seconds after `wall_ms`.
fn draw_expiring_id(wall_ms: u64, random: &mut Random) -> Bytes {
    const LIBRARY_LIFETIME_MS: u64 = 60_000;
    let embedded_ms = wall_ms + random.draw_log_uniform(1_000..=8_000) - LIBRARY_LIFETIME_MS;
    format_request_id(embedded_ms, u128::from(random.draw_bits()))
}

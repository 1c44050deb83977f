//! The time and memory of a node's state: 100 ranges with 6.7 million records.
//!
//! Usage: `cargo bench -p epochkv-kv [-- RANGE_COUNT]`. A third of the records are counters; the others have values
//! of 100 to 300 bytes. Keys are uniformly random unless a line says otherwise, which is the worst
//! case for the caches. Operations are prefetched in groups, as in a node. With 1,000 ranges, each range's own state
//! also leaves the cache between two operations, as it does on a node that shares its cores.

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use epochkv_kv::{
    ACCESS_GROUP_SIZE, Access, Attempt, AttemptOutcome, Command, CommandOutcome, CommandTime,
    Condition, DiscardingSink, Operation, Settle, Store, Transaction, TransactionOperation,
    WriteStatus, encode_command, encode_part, encode_settle, format_request_id, prefetch_accesses,
};
use epochkv_types::{BootId, NodeId, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DEFAULT_RANGE_COUNT: usize = 100;
const KEY_COUNT: usize = 6_700_000;
/// The size of the key intervals whose first third is counters.
const KEYS_PER_INTERVAL: usize = 6_700;
const OPERATION_COUNT: usize = 2_000_000;
const BATCH_SIZE: usize = 1000;
/// The write rate of one node, which sets how many request records it holds.
const WRITES_PER_MS: u64 = 17;

struct Node {
    stores: Vec<Store>,
    rng: SmallRng,
    write_count: u64,
    horizon_s: u32,
}

fn format_key(index: usize) -> Bytes {
    format!("voyage/{:012}", index * 7).into()
}

fn create_put(index: usize, rng: &mut SmallRng) -> Operation {
    let is_counter = index % KEYS_PER_INTERVAL < KEYS_PER_INTERVAL / 3;
    let value = if is_counter { b"5000".into() } else { vec![b'v'; rng.random_range(100..=300)] };
    Operation::Put { value: value.into(), condition: Condition::Always, returns_previous: false }
}

fn create_add(index: usize) -> (usize, Operation) {
    let index = index - index % KEYS_PER_INTERVAL + index % (KEYS_PER_INTERVAL / 3);
    (index, Operation::Add { delta: 1, min: Some(0), max: None, if_present: true })
}

impl Node {
    /// Times `count` writes, with expiry. Their request IDs are up to 200 ms out of order.
    fn measure_writes(
        &mut self,
        name: &str,
        count: usize,
        mut create_write: impl FnMut(usize, &mut SmallRng) -> (usize, Operation),
    ) {
        let mut batch_times_s = Vec::new();
        for first in (0..count).step_by(BATCH_SIZE) {
            self.write_count += BATCH_SIZE as u64;
            let now_ms = 1_800_000_000_000 + self.write_count / WRITES_PER_MS;
            let encode_write = |number| {
                let (index, operation) = create_write(number, &mut self.rng);
                let unix_ms = now_ms - self.rng.random_range(0..200);
                let request_id = format_request_id(unix_ms, self.rng.random());
                let command = Command { key: format_key(index), request_id, operation };
                let mut payload = Vec::new();
                encode_command(&command, &mut payload);
                (index * self.stores.len() / KEY_COUNT, payload)
            };
            let batch: Vec<_> = (first..first + BATCH_SIZE).map(encode_write).collect();
            let (horizon_s, start) = ((now_ms / 1000) as u32, Instant::now());
            for group in batch.chunks(ACCESS_GROUP_SIZE) {
                prefetch_accesses(
                    group
                        .iter()
                        .map(|(range, payload)| (&self.stores[*range], Access::Apply(payload))),
                );
                for (range, payload) in group {
                    let time = CommandTime::with_first_use(horizon_s, horizon_s);
                    let outcome =
                        self.stores[*range].apply_command(payload, time, &mut DiscardingSink);
                    assert!(
                        matches!(outcome, Ok(CommandOutcome::Write(result)) if result.status == WriteStatus::Applied)
                    );
                }
            }
            if std::mem::replace(&mut self.horizon_s, horizon_s) < horizon_s {
                self.stores
                    .iter_mut()
                    .for_each(|store| store.remove_expired_requests(horizon_s - 5));
            }
            batch_times_s.push(start.elapsed().as_secs_f64());
        }
        print_median(name, batch_times_s);
    }

    fn measure_reads(&mut self) {
        let mut batch_times_s = Vec::new();
        for _ in 0..OPERATION_COUNT / BATCH_SIZE {
            let indexes = (0..BATCH_SIZE).map(|_| self.rng.random_range(0..KEY_COUNT));
            let keys: Vec<_> =
                indexes.map(|at| (at * self.stores.len() / KEY_COUNT, format_key(at))).collect();
            let start = Instant::now();
            for group in keys.chunks(ACCESS_GROUP_SIZE) {
                prefetch_accesses(
                    group.iter().map(|(range, key)| (&self.stores[*range], Access::Get(key))),
                );
                for (range, key) in group {
                    assert!(black_box(self.stores[*range].get(key)).value.is_some());
                }
            }
            batch_times_s.push(start.elapsed().as_secs_f64());
        }
        print_median("get", batch_times_s);
    }

    /// Times the parts of transactions on three counters, and the `Settle` that follows each `queue_length` of them on a key.
    fn measure_parts(&mut self, queue_length: usize) {
        let (mut part_times_s, mut settle_times_s) = (Vec::new(), Vec::new());
        let time = CommandTime::with_first_use(self.horizon_s, self.horizon_s);
        for _ in 0..200 {
            let (mut parts, mut settles) = (Vec::new(), Vec::new());
            for _ in 0..BATCH_SIZE / queue_length {
                let (index, operation) = create_add(self.rng.random_range(0..KEY_COUNT));
                let range = index * self.stores.len() / KEY_COUNT;
                let operations = [0, 1, 2].map(|offset| TransactionOperation {
                    key: format_key(index + offset),
                    operation: operation.clone(),
                    is_required: true,
                });
                let mut settle = Settle { drains: true, ..Settle::default() };
                for _ in 0..queue_length {
                    self.write_count += 1;
                    let attempt = Attempt {
                        stamp: Timestamp(self.write_count),
                        origin_node: NodeId(1),
                        boot: BootId(1),
                        counter: 0,
                    };
                    let request_id =
                        format_request_id(u64::from(self.horizon_s) * 1000, self.rng.random());
                    let transaction = Transaction {
                        request_id,
                        operations: operations.to_vec(),
                        returns_values: false,
                    };
                    let mut payload = Vec::new();
                    encode_part(&transaction.create_parts(attempt)[0], &mut payload);
                    parts.push((range, payload));
                    settle.outcomes.push((attempt, AttemptOutcome::Applied));
                }
                let forgotten = settle.outcomes.iter().map(|&(attempt, _)| attempt).collect();
                for settle in [settle, Settle { forgotten, ..Settle::default() }] {
                    let mut payload = Vec::new();
                    encode_settle(&operations[0].key, &settle, &mut payload);
                    settles.push((range, payload));
                }
            }
            for (payloads, times_s) in [(parts, &mut part_times_s), (settles, &mut settle_times_s)]
            {
                let start = Instant::now();
                for (range, payload) in &payloads {
                    self.stores[*range]
                        .apply_command(payload, time, &mut DiscardingSink)
                        .expect("the payload is valid");
                }
                times_s.push(start.elapsed().as_secs_f64());
            }
            assert!(self.stores.iter().all(|store| store.get_unsettled_bytes() == 0));
        }
        print_median(&format!("part, queues of {queue_length}"), part_times_s);
        print_median("its settlement", settle_times_s);
    }

    fn print_data_size(&self) {
        let data_bytes: u64 =
            self.stores.iter().map(|store| store.get_memory_use().stored_bytes).sum();
        println!("data: {} kB", data_bytes >> 10);
    }

    fn measure_bulk_operations(&self) {
        let mut seconds = [0.0; 4];
        for store in &self.stores {
            let mut start = Instant::now();
            let mut record_time = |step: usize| {
                seconds[step] +=
                    std::mem::replace(&mut start, Instant::now()).elapsed().as_secs_f64();
            };
            let chunks: Vec<_> = store.clone().into_chunks(None).collect();
            record_time(0);
            let mut copy = Store::new(0);
            chunks.iter().for_each(|chunk| copy.load_chunk(chunk).expect("the chunk is valid"));
            record_time(1);
            let digest = copy.compute_digest();
            record_time(2);
            let parts = copy.split_at_keys(&[copy.find_median_key().expect("the store has keys")]);
            record_time(3);
            assert!(digest == store.compute_digest() && parts[1].get_stats().key_count > 0);
        }
        for (name, seconds) in ["export", "import", "digest", "split"].into_iter().zip(seconds) {
            print_result(&format!("{name}, per key"), seconds, KEY_COUNT);
        }
    }
}

/// Unlike the mean, the median batch does not include the time for which other processes had the core.
fn print_median(name: &str, mut batch_times_s: Vec<f64>) {
    batch_times_s.sort_by(f64::total_cmp);
    print_result(name, batch_times_s[batch_times_s.len() / 2], BATCH_SIZE);
}

fn print_result(name: &str, seconds: f64, count: usize) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let memory = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or("unknown");
    println!("{name:24} {:6.0} ns   resident {}", seconds * 1e9 / count as f64, memory.trim());
}

fn main() {
    let range_count = std::env::args().find_map(|argument| argument.parse().ok());
    let stores = vec![Store::new(0); range_count.unwrap_or(DEFAULT_RANGE_COUNT)];
    let mut node = Node { stores, rng: SmallRng::seed_from_u64(1), write_count: 0, horizon_s: 0 };
    node.measure_writes("nearly sequential load", KEY_COUNT, |number, rng| {
        (number ^ 0x15, create_put(number ^ 0x15, rng))
    });
    node.print_data_size();
    node.measure_reads();
    node.measure_writes("add", OPERATION_COUNT, |_, rng| {
        create_add(rng.random_range(0..KEY_COUNT))
    });
    node.measure_writes("add on 2,000 keys", OPERATION_COUNT, |_, rng| {
        create_add(rng.random_range(0..2000) * (KEY_COUNT / 2000))
    });
    node.measure_writes("put", 2 * OPERATION_COUNT, |_, rng| {
        let index = rng.random_range(0..KEY_COUNT);
        (index, create_put(index, rng))
    });
    node.measure_parts(1);
    node.measure_parts(BATCH_SIZE);
    node.print_data_size();
    node.measure_writes("put, skewed and growing", 4 * OPERATION_COUNT, |number, rng| {
        let rank = (rng.random::<f64>().powi(3) * KEY_COUNT as f64) as usize;
        let value = vec![b'v'; rng.random_range(100..=300) + 50 * number / OPERATION_COUNT];
        let condition = Condition::Always;
        let operation = Operation::Put { value: value.into(), condition, returns_previous: false };
        // Neighbours have similar ranks, so the pages grow at different rates.
        ((rank / 64 * 9973 * 64 + rank % 64) % KEY_COUNT, operation)
    });
    node.print_data_size();
    node.measure_bulk_operations();
    for (name, stride) in [("sequential load", 1), ("random load", 2_654_435_761)] {
        node.stores.fill(Store::new(0));
        node.measure_writes(name, KEY_COUNT, |number, rng| {
            let index = number * stride % KEY_COUNT;
            (index, create_put(index, rng))
        });
    }
}

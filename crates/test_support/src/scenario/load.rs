//! Clients in every region that book capacity, change records and read, until they are stopped.
//!
//! The load is closed-loop, so it adapts to the machine's speed. Every call is recorded. The client
//! library avoids failed nodes, so each node also has a reader of its own, which would see a stale answer.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use epochkv_client::{
    Client, Command, Condition, Error, Operation, ReadResult, WriteResult, WriteStatus,
};
use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;

use super::direct_client::DirectClient;
use super::recorder::Recorder;

/// The count of key groups. Each has one counter and some records, and can be a range.
pub const GROUP_COUNT: usize = 10;
const RECORDS_PER_GROUP: usize = 20;
const SESSIONS_PER_REGION: usize = 4;
const INITIAL_CAPACITY: i64 = 1_000_000_000;
/// The time between two calls of one session.
const CALL_INTERVAL: Duration = Duration::from_millis(5);
/// The count of writes per region that shows progress. It exceeds the count of writes in flight.
const PROGRESS_WRITE_COUNT: u64 = 5 * SESSIONS_PER_REGION as u64;
const MAX_REPEATED_BOOKING_COUNT: usize = 1_000;

/// Returns the lowest key of a group.
pub fn format_group_start(group: usize) -> Bytes {
    format!("group-{group}/").into()
}

/// What the sessions have got back.
#[derive(Default)]
struct Results {
    bookings: Vec<(Command, WriteResult)>,
    /// The writes that ended with an error.
    failed_writes: Vec<Command>,
    errors: Vec<Error>,
}

struct LoadState {
    /// The start of every key.
    key_prefix: String,
    recorder: Recorder,
    results: Mutex<Results>,
    is_stopped: AtomicBool,
    /// The count of answered writes, by region index.
    write_counts: Vec<AtomicU64>,
}

impl LoadState {
    fn format_counter_key(&self, group: usize) -> Bytes {
        format!("{}group-{group}/capacity", self.key_prefix).into()
    }

    fn format_record_key(&self, index: usize) -> Bytes {
        let (group, record) = (index % GROUP_COUNT, index / GROUP_COUNT);
        format!("{}group-{group}/record-{record}", self.key_prefix).into()
    }

    fn iter_counter_keys(&self) -> impl Iterator<Item = Bytes> {
        (0..GROUP_COUNT).map(|group| self.format_counter_key(group))
    }

    fn lock_results(&self) -> MutexGuard<'_, Results> {
        self.results.lock().unwrap()
    }
}

/// A running load.
pub struct Load {
    load_state: Arc<LoadState>,
    clients: Vec<Client>,
    sessions: Vec<JoinHandle<()>>,
    readers: Vec<JoinHandle<()>>,
}

impl Load {
    /// Stores the counters, and starts the sessions of each of `clients`, one per region, and the
    /// readers of `nodes`.
    pub async fn start(key_prefix: &str, clients: Vec<Client>, nodes: Vec<DirectClient>) -> Self {
        let load_state = Arc::new(LoadState {
            key_prefix: key_prefix.into(),
            recorder: Recorder::new(),
            results: Mutex::default(),
            is_stopped: AtomicBool::new(false),
            write_counts: clients.iter().map(|_| AtomicU64::new(0)).collect(),
        });
        let store_counter = async |group| {
            let command =
                create_put(load_state.format_counter_key(group), INITIAL_CAPACITY.to_string());
            load_state.recorder.write(&clients[0], &command).await.unwrap();
        };
        futures::future::join_all((0..GROUP_COUNT).map(store_counter)).await;
        let start_session = |index: usize| {
            let region_index = index % clients.len();
            let (load_state, client) = (load_state.clone(), clients[region_index].clone());
            let random = SmallRng::seed_from_u64(index as u64);
            tokio::spawn(Session { load_state, client, region_index, index, random }.run())
        };
        let sessions = (0..clients.len() * SESSIONS_PER_REGION).map(start_session).collect();
        let start_reader = |node| tokio::spawn(read_counters(load_state.clone(), node));
        let readers = nodes.into_iter().map(start_reader).collect();
        Self { load_state, clients, sessions, readers }
    }

    /// Returns the recorder, for a test's own calls.
    pub fn get_recorder(&self) -> &Recorder {
        &self.load_state.recorder
    }

    /// Returns the client of a region.
    pub fn get_client(&self, region_index: usize) -> &Client {
        &self.clients[region_index]
    }

    /// Waits until every region has completed new writes, and has read every group.
    pub async fn wait_for_progress(&self) {
        for (region_index, count) in self.load_state.write_counts.iter().enumerate() {
            let expected = count.load(Ordering::Relaxed) + PROGRESS_WRITE_COUNT;
            let description = format!("the clients of region index {region_index} complete writes");
            crate::wait_until(&description, async || count.load(Ordering::Relaxed) >= expected)
                .await;
        }
        self.read_keys(self.load_state.iter_counter_keys()).await;
    }

    /// Stops the sessions and checks all answers. Returns the errors that the clients saw.
    pub async fn finish(mut self) -> Vec<Error> {
        self.load_state.is_stopped.store(true, Ordering::Relaxed);
        self.readers.iter().for_each(JoinHandle::abort);
        for session in self.sessions.drain(..) {
            session.await.unwrap();
        }
        let Results { mut bookings, failed_writes, errors } =
            std::mem::take(&mut *self.load_state.lock_results());
        for command in failed_writes {
            let result = self.get_recorder().write(&self.clients[0], &command).await.unwrap();
            bookings.extend(is_booking(&command).then_some((command, result)));
        }
        self.repeat_bookings(&bookings).await;
        self.read_keys(
            (0..GROUP_COUNT * RECORDS_PER_GROUP)
                .map(|index| self.load_state.format_record_key(index)),
        )
        .await;
        let counters = self.read_keys(self.load_state.iter_counter_keys()).await;
        self.get_recorder().check_history();
        check_totals(&bookings, counters);
        errors
    }

    /// Sends a sample of `bookings` again, and expects the original results.
    async fn repeat_bookings(&self, bookings: &[(Command, WriteResult)]) {
        let sample = bookings.iter().step_by(bookings.len() / MAX_REPEATED_BOOKING_COUNT + 1);
        let repeat = async |((command, expected), client): (&(Command, WriteResult), _)| {
            let result = self.get_recorder().write(client, command).await.unwrap();
            assert_eq!(&result, expected, "the retry of {command:?}");
        };
        stream::iter(sample.zip(self.clients.iter().cycle()))
            .for_each_concurrent(None, repeat)
            .await;
    }

    /// Reads each of `keys` from every region.
    async fn read_keys(&self, keys: impl Iterator<Item = Bytes>) -> Vec<(Bytes, ReadResult)> {
        let reads =
            keys.flat_map(|key| self.clients.iter().map(move |client| (key.clone(), client)));
        let read = async |(key, client): (Bytes, &Client)| {
            let result = self.get_recorder().read(client, &key).await;
            (key.clone(), result.unwrap_or_else(|error| panic!("cannot read {key:?}: {error}")))
        };
        futures::future::join_all(reads.map(read)).await
    }
}

/// Returns an unconditional put with a new, expiring request ID.
pub fn create_put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Command {
    let operation = Operation::Put {
        value: value.into(),
        condition: Condition::Always,
        returns_previous: true,
    };
    Command { key: key.into(), request_id: epochkv_client::create_request_id(), operation }
}

/// Returns an unbounded add.
pub fn create_add(key: impl Into<Bytes>, request_id: impl Into<Bytes>, delta: i64) -> Command {
    let operation = Operation::Add { delta, min: None, max: None, if_present: false };
    Command { key: key.into(), request_id: request_id.into(), operation }
}

fn is_booking(command: &Command) -> bool {
    matches!(command.operation, Operation::Add { .. })
}

/// Asserts that each counter is the initial capacity less its bookings. It does not use the checker.
fn check_totals(bookings: &[(Command, WriteResult)], counters: Vec<(Bytes, ReadResult)>) {
    let mut totals = BTreeMap::<_, i64>::new();
    for (command, result) in bookings {
        assert_eq!(result.status, WriteStatus::Applied, "{command:?}");
        if let Operation::Add { delta, .. } = command.operation {
            *totals.entry(&command.key).or_default() += delta;
        }
    }
    for (key, result) in counters {
        let expected = INITIAL_CAPACITY + totals.get(&key).unwrap_or(&0);
        assert_eq!(result.value, Some(expected.to_string().into()), "the counter {key:?}");
    }
}

/// Reads the counters through one node, whatever its state.
async fn read_counters(load_state: Arc<LoadState>, node: DirectClient) {
    for group in (0..GROUP_COUNT).cycle() {
        node.read(&load_state.recorder, &load_state.format_counter_key(group)).await;
        tokio::time::sleep(2 * CALL_INTERVAL).await;
    }
}

/// One sequence of calls.
struct Session {
    load_state: Arc<LoadState>,
    client: Client,
    region_index: usize,
    index: usize,
    random: SmallRng,
}

impl Session {
    async fn run(mut self) {
        for call_index in
            (0u64..).take_while(|_| !self.load_state.is_stopped.load(Ordering::Relaxed))
        {
            let name = format!("session-{}-call-{call_index}", self.index);
            // The minimum of two draws makes the first keys hot.
            let mut draw =
                |count| self.random.random_range(0..count).min(self.random.random_range(0..count));
            let counter = self.load_state.format_counter_key(draw(GROUP_COUNT));
            let record = self.load_state.format_record_key(draw(GROUP_COUNT * RECORDS_PER_GROUP));
            let result = match self.random.random_range(0..10) {
                0..4 => {
                    let delta = -self.random.random_range(1..=4i64);
                    let operation =
                        Operation::Add { delta, min: Some(0), max: None, if_present: true };
                    self.write(Command { key: counter, request_id: name.into(), operation }).await
                }
                4..7 => self.load_state.recorder.read(&self.client, &counter).await.map(drop),
                7 => self.write(create_put(record, name)).await,
                _ => self.change_record(record, name).await,
            };
            self.load_state.lock_results().errors.extend(result.err());
            tokio::time::sleep(CALL_INTERVAL).await;
        }
    }

    /// Reads a record, and replaces or deletes the version that it has read.
    async fn change_record(&self, key: Bytes, value: String) -> Result<(), Error> {
        let version = self.load_state.recorder.read(&self.client, &key).await?.version;
        let condition = Condition::VersionEquals(version);
        let operation = if version % 4 == 3 {
            Operation::Delete { condition }
        } else {
            Operation::Put { value: value.into(), condition, returns_previous: false }
        };
        self.write(Command { key, request_id: epochkv_client::create_request_id(), operation })
            .await
    }

    async fn write(&self, command: Command) -> Result<(), Error> {
        let result = self.load_state.recorder.write(&self.client, &command).await;
        let mut results = self.load_state.lock_results();
        match result {
            Ok(result) => {
                self.load_state.write_counts[self.region_index].fetch_add(1, Ordering::Relaxed);
                results.bookings.extend(is_booking(&command).then_some((command, result)));
                Ok(())
            }
            Err(error) => {
                results.failed_writes.push(command);
                Err(error)
            }
        }
    }
}

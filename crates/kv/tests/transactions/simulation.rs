//! The transaction protocol on real stores. Each key has its own log, which stands for consensus. Messages and proposals
//! are reordered and lost, origins stop between two parts, replicas stall and restart, and request IDs expire.

use std::collections::BTreeMap;

use bytes::Bytes;
use epochkv_kv::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::replica::{KeyLog, LogEntry, Replica};
use super::serial::check_serial_execution;
use super::snapshots::Snapshots;
use super::{LogItem, create_add, create_attempt, create_put, is_script_part};

const KEYS: [&str; 4] = ["a", "b", "c", "record"];
const REPLICA_COUNT: usize = 2;
const FAULTY_STEP_COUNT: u32 = 400;
const MAX_STEP_COUNT: u32 = 5_000;
const MAX_HORIZON_JITTER_S: u32 = 3;

pub type Coverage = BTreeMap<String, u64>;

enum Message {
    Propose(Bytes, LogItem),
    Vote { receiver: usize, attempt: Attempt, key: Bytes, vote: Vote },
    Inquiry { receiver: usize, attempt: Attempt, sender: usize },
    Status { receiver: usize, attempt: Attempt, key: Bytes, status: AttemptStatus },
}

struct Simulation {
    rng: SmallRng,
    step_count: u32,
    fault_scale: f64,
    has_scripts: bool,
    logs: BTreeMap<Bytes, KeyLog>,
    replicas: Vec<Replica>,
    /// For each replica, the step until which it learns nothing from its log.
    stall_ends: Vec<u32>,
    /// The index of the key, if any, that does not drain during the faults, as for a snapshot.
    paused_key_index: usize,
    /// By arrival step and message number.
    messages: BTreeMap<(u32, u32), Message>,
    message_count: u32,
    attempt_count: u32,
    transactions: Vec<Transaction>,
    coverage: Coverage,
}

fn get_replica_index(key: &[u8], region: usize) -> usize {
    KEYS.iter().position(|other| other.as_bytes() == key).unwrap() * REPLICA_COUNT + region
}

impl Simulation {
    fn get_time_s(&self) -> u32 {
        1000 + self.step_count / 10
    }

    fn count_event(&mut self, name: impl Into<String>) {
        *self.coverage.entry(name.into()).or_default() += 1;
    }

    fn draw_fault(&mut self, probability: f64) -> bool {
        self.step_count < FAULTY_STEP_COUNT && self.rng.random_bool(probability * self.fault_scale)
    }

    fn send_message(&mut self, message: Message) {
        let max_delay = if self.draw_fault(0.15) { 100 } else { 4 };
        self.message_count += 1;
        if !self.draw_fault(0.05) {
            self.messages.insert(
                (self.step_count + self.rng.random_range(0..max_delay), self.message_count),
                message,
            );
        }
    }

    fn propose_item(&mut self, key: &Bytes, item: LogItem) {
        // A switch submits a command again.
        if !matches!(&item, LogItem::Part(part) if part.attempt.is_some()) && self.draw_fault(0.1) {
            self.send_message(Message::Propose(key.clone(), item.clone()));
        }
        self.send_message(Message::Propose(key.clone(), item));
    }

    fn draw_operations(&mut self, key: &str) -> Vec<(Operation, bool)> {
        let version = self.replicas[get_replica_index(key.as_bytes(), 0)].queue.state.version;
        let watch = (Operation::Check { condition: Condition::VersionEquals(version) }, true);
        match (key, self.rng.random_range(0..14)) {
            (_, 0) => vec![(Operation::Get, true)],
            (_, 1) => vec![watch, (create_add(-1), false)],
            ("record", ..7) => vec![(create_put(1, Condition::Absent), true)],
            ("record", _) => {
                vec![(Operation::Delete { condition: Condition::Always }, self.rng.random())]
            }
            (_, 2) => vec![(create_put(4, Condition::Always), false)],
            (_, 3) => vec![
                (create_add(-3), false),
                (create_add(2), self.rng.random()),
                (Operation::Get, false),
            ],
            _ => vec![(
                create_add(*[-1, -1, -2, -4, -8, 1, 3, 8].choose(&mut self.rng).unwrap()),
                true,
            )],
        }
    }

    fn draw_request_id(&mut self) -> Bytes {
        match *[0, 0, 3, 8, 1000].choose(&mut self.rng).unwrap() {
            0 => self.rng.random::<u64>().to_string().into(),
            lifetime_s => format_request_id_with_lifetime(
                u64::from(self.get_time_s()) * 1000,
                self.rng.random(),
                lifetime_s,
            ),
        }
    }

    /// Returns the commit of the script with `request_id`, after a run on what one replica of each of `keys` has evaluated.
    fn run_script(&mut self, request_id: Bytes, keys: Vec<Bytes>) -> Transaction {
        let mut operations = Vec::new();
        for key in keys {
            let version =
                self.logs[&key].states.values().next_back().map_or(0, |state| state.version);
            let validation =
                LifetimeOperation::ValidateRead { version, call_hash: 1, receipt: Bytes::new() };
            let write = self
                .rng
                .random_bool(0.7)
                .then(|| create_put(self.rng.random_range(0..12), Condition::Always));
            operations.extend([validation.into()].into_iter().chain(write).map(|operation| {
                TransactionOperation { key: key.clone(), operation, is_required: true }
            }));
        }
        Transaction { request_id, operations, returns_values: false }
    }

    fn start_request(&mut self) {
        if self.has_scripts && self.rng.random() {
            let (request_id, key_count) = (self.draw_request_id(), self.rng.random_range(1..=3));
            let keys = KEYS.choose_multiple(&mut self.rng, key_count).map(|&key| key.into());
            let keys = keys.collect();
            let transaction = self.run_script(request_id, keys);
            self.start_attempt(&transaction);
            return self.transactions.push(transaction);
        }
        let key_count = *[1, 1, 2, 2, 2, 3].choose(&mut self.rng).unwrap();
        let (is_read_only, mut operations) = (self.rng.random_bool(0.15), Vec::new());
        for &key in KEYS.choose_multiple(&mut self.rng, key_count) {
            let drawn = if is_read_only {
                vec![(Operation::Get, false)]
            } else {
                self.draw_operations(key)
            };
            operations.extend(drawn.into_iter().map(|(operation, is_required)| {
                TransactionOperation { key: key.into(), operation, is_required }
            }));
        }
        let (request_id, TransactionOperation { key, operation, .. }) =
            (self.draw_request_id(), operations[0].clone());
        match (key_count, self.rng.random_range(0..4)) {
            (1, 0..2) => self.propose_item(
                &key.clone(),
                LogItem::Command(Command { key, request_id, operation }),
            ),
            (1, 2) => {
                let steps =
                    [Operation::Guard, operation, Operation::Get, create_add(1), Operation::Get]
                        .map(|operation| BatchStep {
                            request_id: self.draw_request_id(),
                            operation,
                        });
                self.propose_item(&key.clone(), LogItem::Batch(Batch { key, steps: steps.into() }));
            }
            _ => {
                let transaction = Transaction { request_id, operations, returns_values: false };
                self.start_attempt(&transaction);
                self.transactions.push(transaction);
            }
        }
    }

    /// Retries or resolves a recent transaction, or reuses its request ID.
    fn repeat_request(&mut self) {
        let recent = &self.transactions[self.transactions.len().saturating_sub(5)..];
        let Some(mut transaction) = recent.choose(&mut self.rng).cloned() else { return };
        match self.rng.random_range(0..8) {
            0 | 1 => {
                let key = transaction.operations.choose(&mut self.rng).unwrap().key.clone();
                let command = Command {
                    key: key.clone(),
                    request_id: transaction.request_id,
                    operation: Operation::Resolve,
                };
                return self.propose_item(&key, LogItem::Command(command));
            }
            2 => transaction.operations[0].operation = create_add(5),
            3 => transaction.request_id = transaction.request_id.to_ascii_uppercase().into(),
            4..7 if is_script_part(&transaction.create_parts(create_attempt(0, 0))[0]) => {
                let mut keys =
                    Vec::from_iter(transaction.operations.iter().map(|item| item.key.clone()));
                keys.dedup();
                transaction = self.run_script(transaction.request_id, keys);
            }
            _ => {}
        }
        self.start_attempt(&transaction);
    }

    fn start_attempt(&mut self, transaction: &Transaction) {
        transaction.validate_arguments().unwrap();
        self.attempt_count += 1;
        let attempt = create_attempt(
            (self.step_count + self.rng.random_range(0..3)).into(),
            self.attempt_count,
        );
        for part in transaction.create_parts(attempt) {
            if !self.draw_fault(0.05) {
                self.propose_item(&part.key.clone(), LogItem::Part(part));
                continue;
            }
            // The proposer has refused the part.
            for key in &part.other_keys.copy_keys() {
                self.propose_item(
                    key,
                    LogItem::Settle(Settle {
                        outcomes: vec![(attempt, AttemptOutcome::Void)],
                        ..Settle::default()
                    }),
                );
            }
        }
    }

    fn update_view(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        let key = replica.key.clone();
        replica.update_view(self.logs.get_mut(&key).unwrap());
        for attempt in std::mem::take(&mut replica.new_votes) {
            let view = &self.replicas[index].attempts[&attempt];
            let vote = view.votes[&key];
            for other in view.other_keys.clone() {
                let receiver = get_replica_index(&other, index % REPLICA_COUNT);
                self.send_message(Message::Vote { receiver, attempt, key: key.clone(), vote });
            }
        }
    }

    fn handle_message(&mut self, message: Message) {
        match message {
            Message::Propose(key, item) => {
                let floor_s = self.get_time_s();
                let horizon_s = floor_s + self.rng.random_range(0..=MAX_HORIZON_JITTER_S);
                self.logs.entry(key).or_default().entries.push(LogEntry {
                    item,
                    horizon_s,
                    floor_s,
                });
            }
            Message::Vote { receiver, attempt, key, vote } => {
                self.replicas[receiver]
                    .attempts
                    .entry(attempt)
                    .or_default()
                    .votes
                    .entry(key)
                    .or_insert(vote);
                self.update_view(receiver);
            }
            Message::Inquiry { receiver, attempt, sender } => {
                self.answer_inquiry(receiver, attempt, sender)
            }
            Message::Status { receiver, attempt, key, status } => {
                self.handle_status(receiver, attempt, key, status)
            }
        }
    }

    fn answer_inquiry(&mut self, index: usize, attempt: Attempt, receiver: usize) {
        let Replica { key, store, attempts, .. } = &self.replicas[index];
        let (key, vote) =
            (key.clone(), attempts.get(&attempt).and_then(|view| view.votes.get(key)));
        let message = match (store.get_attempt_status(&key, attempt), vote) {
            (AttemptStatus::Queued, Some(&vote)) => Message::Vote { receiver, attempt, key, vote },
            // Other keys of the range have raised `drained_timestamp`.
            (AttemptStatus::Void, _) if self.rng.random() => {
                Message::Status { receiver, attempt, key, status: AttemptStatus::Unclear }
            }
            (status, _) => Message::Status { receiver, attempt, key, status },
        };
        self.send_message(message);
    }

    fn handle_status(&mut self, index: usize, attempt: Attempt, key: Bytes, status: AttemptStatus) {
        self.count_event(format!("status {status:?}"));
        let view = self.replicas[index].attempts.entry(attempt).or_default();
        match status {
            AttemptStatus::Queued => {}
            AttemptStatus::Missing => self.propose_item(
                &key,
                LogItem::Settle(Settle { fence: Some(attempt), ..Settle::default() }),
            ),
            AttemptStatus::Void => _ = view.votes.entry(key).or_insert(Vote::Void),
            AttemptStatus::Logged(outcome) => {
                view.outcome.get_or_insert(outcome);
                view.settled_keys.insert(key);
            }
            AttemptStatus::Unclear => {
                view.is_unclear = true;
                view.settled_keys.insert(key);
            }
        }
        self.update_view(index);
    }

    fn run_tick(&mut self, index: usize) {
        let is_paused =
            index / REPLICA_COUNT == self.paused_key_index && self.step_count < FAULTY_STEP_COUNT;
        let (drains, replica) = (!is_paused && !self.draw_fault(0.5), &self.replicas[index]);
        let (mut settle, mut inquiries) = (Settle { drains, ..Settle::default() }, Vec::new());
        let open_entries =
            replica.queue.entries.iter().filter(|(_, entry)| entry.get_logged_outcome().is_none());
        for PartHeader { attempt, other_keys, .. } in open_entries
            .filter_map(|(_, entry)| entry.find_part_header())
            .filter(|header| !header.is_read_part)
        {
            let is_unclear = replica.attempts.get(&attempt).is_some_and(|view| view.is_unclear);
            match replica
                .get_knowledge(attempt)
                .find_outcome()
                .or(is_unclear.then_some(AttemptOutcome::Void))
            {
                Some(outcome) => settle.outcomes.push((attempt, outcome)),
                None => inquiries.extend(other_keys.into_iter().map(|key| (attempt, key))),
            }
        }
        for (attempt, mut retained) in replica.store.list_retained_outcomes(&replica.key) {
            retained.other_keys.retain(|key| {
                replica.attempts.get(&attempt).is_none_or(|view| !view.settled_keys.contains(key))
            });
            settle.forgotten.extend(retained.other_keys.is_empty().then_some(attempt));
            inquiries.extend(retained.other_keys.into_iter().map(|key| (attempt, key)));
        }
        if !replica.queue.entries.is_empty() || !settle.forgotten.is_empty() {
            self.propose_item(&replica.key.clone(), LogItem::Settle(settle));
        }
        for (attempt, key) in inquiries {
            let receiver = get_replica_index(&key, self.rng.random_range(0..REPLICA_COUNT));
            self.send_message(Message::Inquiry { receiver, attempt, sender: index });
        }
    }

    fn learn_log(&mut self, index: usize) {
        let key = self.replicas[index].key.clone();
        while let Some(entry) = self.logs[&key].entries.get(self.replicas[index].position) {
            if self.rng.random() {
                self.replicas[index].store.remove_expired_requests(entry.floor_s);
            }
            self.replicas[index].execute_next_item(self.logs.get_mut(&key).unwrap());
            self.update_view(index);
            if self.draw_fault(0.2) {
                break;
            }
        }
    }

    /// Loses the volatile state, and loads a delta or a snapshot of the other replica.
    fn restart_replica(&mut self, index: usize) {
        let (Replica { key, store, position, .. }, donor) =
            (&self.replicas[index], &self.replicas[index ^ 1]);
        let since_s =
            self.logs[key].entries.get(*position).map(|entry| entry.floor_s).filter(|&since_s| {
                *position <= donor.position && donor.store.can_export_since(since_s)
            });
        let mut store = if since_s.is_some() { store.clone() } else { Store::new(0) };
        donor
            .store
            .clone()
            .into_chunks(since_s)
            .for_each(|chunk| store.load_chunk(&chunk).unwrap());
        self.replicas[index] = Replica::new(key.clone(), store, donor.position);
        self.count_event(if since_s.is_some() { "delta" } else { "snapshot" });
        self.update_view(index);
    }

    fn run_step(&mut self) {
        self.step_count += 1;
        while let Some(entry) =
            self.messages.first_entry().filter(|entry| entry.key().0 <= self.step_count)
        {
            let message = entry.remove();
            self.handle_message(message);
        }
        let [index, learner] = [(); 2].map(|()| self.rng.random_range(0..self.replicas.len()));
        match self.rng.random_range(0..if self.step_count < FAULTY_STEP_COUNT { 40 } else { 20 }) {
            0..14 => self.run_tick(index),
            20..26 => self.start_request(),
            26..30 => self.repeat_request(),
            30..=32 if self.stall_ends[index] < self.step_count => self.restart_replica(index),
            35..38 => self.propose_item(&"record".into(), LogItem::Purge),
            34 if self.draw_fault(0.5) => self.stall_ends[index] = self.step_count + 150,
            _ => {}
        }
        if self.stall_ends[learner] < self.step_count {
            self.learn_log(learner);
        }
    }

    fn is_idle(&self) -> bool {
        self.messages.is_empty()
            && self.replicas.iter().all(|replica| {
                replica.store.get_unsettled_bytes() == 0
                    && replica.position == self.logs[&replica.key].entries.len()
            })
    }
}

fn run_seed(seed: u64, has_scripts: bool, coverage: Coverage) -> Coverage {
    let create_replicas = |key: &'static str| {
        (0..REPLICA_COUNT).map(move |_| Replica::new(key.into(), Store::new(0), 0))
    };
    let mut simulation = Simulation {
        rng: SmallRng::seed_from_u64(seed),
        step_count: 0,
        fault_scale: [0.1, 0.5, 1.0][seed as usize % 3],
        has_scripts,
        logs: BTreeMap::new(),
        replicas: KEYS.into_iter().flat_map(create_replicas).collect(),
        stall_ends: vec![0; KEYS.len() * REPLICA_COUNT],
        paused_key_index: seed as usize % (2 * KEYS.len()),
        messages: BTreeMap::new(),
        message_count: 0,
        attempt_count: 0,
        transactions: Vec::new(),
        coverage,
    };
    for key in KEYS {
        let command = Command {
            key: key.into(),
            request_id: "initial".into(),
            operation: create_put(8, Condition::Always),
        };
        simulation.handle_message(Message::Propose(key.into(), LogItem::Command(command)));
    }
    let mut snapshots = Snapshots::new(seed);
    while simulation.step_count < FAULTY_STEP_COUNT || !simulation.is_idle() {
        assert!(simulation.step_count < MAX_STEP_COUNT, "a queue or a retained outcome remains");
        simulation.run_step();
        snapshots.run_step(&mut simulation.logs, &mut simulation.coverage);
    }
    snapshots.check_snapshots(&simulation.logs);
    *simulation.coverage.entry("early vote".into()).or_default() +=
        simulation.logs.values().map(|log| log.early_vote_count).sum::<u64>();
    check_serial_execution(&simulation.logs, &mut simulation.coverage);
    simulation.coverage
}

/// `EPOCHKV_SEED_COUNT` sets the length of the run.
fn run_seeds(has_scripts: bool) -> Coverage {
    let seed_count = std::env::var("EPOCHKV_SEED_COUNT").map_or(150, |text| text.parse().unwrap());
    let mut coverage = Coverage::new();
    for seed in 0..seed_count {
        coverage = std::panic::catch_unwind(|| run_seed(seed, has_scripts, coverage))
            .unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
    println!("{coverage:?}");
    coverage
}

#[test]
fn conflicts_of_scripts_leave_their_request_ids_fresh() {
    assert!(run_seeds(true).contains_key("script conflict"));
}

#[test]
fn all_votes_results_and_states_match_a_serial_execution() {
    let coverage = run_seeds(false);
    let expected_events = [
        "early vote",
        "delta",
        "snapshot",
        "snapshot with queues",
        "round with a drain",
        "undecided round",
        "rejected part",
        "status Missing",
        "status Void",
        "status Unclear",
        "attempt Applied",
        "attempt Aborted",
        "attempt Void",
        "duplicate Applied",
        "duplicate ConditionFailed",
        "duplicate Cancelled",
        "duplicate IdExpired",
        "duplicate IdMismatch",
    ];
    for name in expected_events {
        assert!(coverage.get(name) > Some(&0), "no seed has the event {name:?}");
    }
}

//! Writes a stream of independent commands with as many in flight as the cluster sustains.
//!
//! A thread reads the commands in blocks and reorders each, because a sorted file would otherwise
//! load one range at a time. The window grows with every prompt result and shrinks with every slow
//! or repeated one.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochkv_client::{
    AdminClient, Client, Command, Completion, Reply, Request, Submission, WriteResult,
    create_completion_channel,
};
use futures::future::try_join_all;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::outcome::LoadOutcome;
use super::{connect_client, get_bulk_timeout};
use crate::{Error, Result};

/// Each client routes and encodes on one task, so several use several threads.
const CLIENT_COUNT: usize = 3;

const MAX_BLOCK_COMMAND_COUNT: usize = 1 << 20;
const MAX_BLOCK_BYTES: usize = 128 << 20;
/// The first block is small, so that writing starts early. Each later one is twice as large.
const FIRST_BLOCK_COMMAND_COUNT: usize = 1 << 14;
/// The count of equal, contiguous parts of a block that are written at the same time.
const SEGMENT_COUNT: usize = 128;
/// The count of neighbouring commands that stay together.
const RUN_LENGTH: usize = 16;

const MAX_BATCH_COMMAND_COUNT: usize = 512;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// Under a rate limit, a batch has at most this fraction of one second's commands.
const MIN_BATCHES_PER_SECOND: u64 = 50;

const MIN_WINDOW: usize = 2 * MAX_BATCH_COMMAND_COUNT;
const INITIAL_WINDOW: usize = 16_384;
const MAX_WINDOW: usize = 400_000;
/// A command's timeout runs while it waits for the link, so the limit on bytes starts at this size and follows the latency too.
const MIN_IN_FLIGHT_BYTES: usize = 2 * MAX_BATCH_BYTES;
const MAX_IN_FLIGHT_BYTES: usize = 64 << 20;
/// How far a latency may exceed the lowest one before it counts as queueing. It covers the
/// difference between ranges with a near and a distant leader.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(700);

/// Receives the results of [`write_commands`].
pub(crate) trait LoadObserver {
    /// Takes the result of one command on `key`. An error stops the load.
    fn record_result(&mut self, key: &[u8], result: WriteResult) -> Result<()>;

    /// Learns that `written_count` commands have results.
    fn record_progress(&mut self, written_count: u64);
}

/// Commands that are submitted together.
struct Batch {
    commands: Vec<Command>,
    byte_count: usize,
}

struct SentBatch {
    sent_at: Instant,
    /// Each command's key, until it has a result.
    keys: Vec<Bytes>,
    unfinished_count: usize,
    byte_count: usize,
}

/// The batches from the oldest unfinished one on. A submission's tag is its batch's number times
/// [`MAX_BATCH_COMMAND_COUNT`], plus its index there.
struct Window {
    batches: VecDeque<SentBatch>,
    first_number: u64,
    max_count: usize,
    max_bytes: usize,
    min_latency: Duration,
    in_flight_count: usize,
    in_flight_bytes: usize,
    written_count: u64,
}

/// The clients for all calls of [`write_commands`]. They learn the other nodes, so they outlast their endpoints.
pub(crate) struct LoadClients {
    clients: Vec<Client>,
    /// The longest time in which no command in flight may finish.
    stall_timeout: Duration,
}

impl LoadClients {
    /// Gives each command a timeout, within which its request ID is remembered.
    pub async fn connect_for_import(admin: &AdminClient) -> Result<Self> {
        let clients = connect_clients(admin, get_bulk_timeout(admin)).await?;
        Ok(Self { clients, stall_timeout: Duration::MAX })
    }

    /// A record of a backup is idempotent, so it may wait behind a link that has slowed down while others finish.
    pub async fn connect_for_restore(admin: &AdminClient) -> Result<Self> {
        let clients = connect_clients(admin, Duration::MAX).await?;
        Ok(Self { clients, stall_timeout: get_bulk_timeout(admin) })
    }
}

async fn connect_clients(admin: &AdminClient, timeout: Duration) -> Result<Vec<Client>> {
    try_join_all((0..CLIENT_COUNT).map(|_| connect_client(admin, timeout))).await
}

/// The commands in flight may still execute.
fn create_stall_error(stall_timeout: Duration) -> Error {
    let message =
        format!("no record had a result within timeout {stall_timeout:?}; check `cluster status`");
    let error = epochkv_client::Error::Unknown { request_id: Default::default(), message };
    Error::Incomplete(Box::new(error.into()))
}

/// Writes `commands` in any order, at most `max_rate` per second, and stops at the first error.
/// That error is [`crate::Error::Incomplete`] if any command may have executed.
pub(crate) async fn write_commands(
    &LoadClients { ref clients, stall_timeout }: &LoadClients,
    commands: impl Iterator<Item = Result<Command>> + Send + 'static,
    max_rate: Option<NonZeroU64>,
    observer: &mut impl LoadObserver,
) -> Result<()> {
    let (block_sender, mut blocks) = mpsc::channel(1);
    let batch_size = max_rate
        .map_or(u64::MAX, |rate| rate.get() / MIN_BATCHES_PER_SECOND)
        .clamp(1, MAX_BATCH_COMMAND_COUNT as u64) as usize;
    let reader =
        tokio::task::spawn_blocking(move || read_blocks(commands, batch_size, block_sender));
    let (sink, mut receiver) = create_completion_channel();
    let (mut window, mut unsent, mut completions) = (Window::new(), VecDeque::new(), Vec::new());
    let (mut has_more_blocks, mut next_send_at) = (true, Instant::now());
    let mut outcome = LoadOutcome::default();
    while !outcome.has_failed()
        && (has_more_blocks || !unsent.is_empty() || !window.batches.is_empty())
    {
        while window.has_room()
            && next_send_at <= Instant::now()
            && let Some(batch) = unsent.pop_front()
        {
            let submissions = window.add_batch(batch);
            if let Some(rate) = max_rate {
                let delay = Duration::from_secs_f64(submissions.len() as f64 / rate.get() as f64);
                next_send_at = (next_send_at + delay).max(Instant::now());
            }
            let client = clients.iter().min_by_key(|client| client.get_in_flight_count());
            client.expect("CLIENT_COUNT is above 0").submit(submissions, &sink);
        }
        let is_rate_limited = window.has_room() && !unsent.is_empty();
        tokio::select! {
            block = blocks.recv(), if has_more_blocks && unsent.is_empty() => match block {
                Some(Ok(block)) => unsent = block,
                Some(Err(error)) => outcome.record_error(error),
                None => has_more_blocks = false,
            },
            result = timeout(stall_timeout, receiver.recv_many(&mut completions, MAX_WINDOW)) => {
                if result.is_err() && window.in_flight_count > 0 {
                    return Err(create_stall_error(stall_timeout));
                }
                for completion in completions.drain(..) {
                    outcome.record_result(window.finish_command(completion), observer);
                }
                if !outcome.has_failed() {
                    window.remove_finished_batches(observer);
                }
            }
            () = tokio::time::sleep_until(next_send_at.into()), if is_rate_limited => {}
        }
    }
    // A failed load had no effect only if the commands in flight are refused too.
    while !outcome.may_have_effect() && window.in_flight_count > 0 {
        let result = timeout(stall_timeout, receiver.recv_many(&mut completions, MAX_WINDOW)).await;
        result.map_err(|_| create_stall_error(stall_timeout))?;
        for completion in completions.drain(..) {
            outcome.record_result(window.finish_command(completion), observer);
        }
    }
    outcome.into_result()?;
    // The rate also holds across consecutive calls.
    tokio::time::sleep_until(next_send_at.into()).await;
    reader.await.expect("the reader thread does not panic");
    Ok(())
}

impl Window {
    fn new() -> Self {
        Self {
            batches: VecDeque::new(),
            first_number: 0,
            max_count: INITIAL_WINDOW,
            max_bytes: MIN_IN_FLIGHT_BYTES,
            min_latency: Duration::MAX,
            in_flight_count: 0,
            in_flight_bytes: 0,
            written_count: 0,
        }
    }

    fn has_room(&self) -> bool {
        self.in_flight_count < self.max_count && self.in_flight_bytes < self.max_bytes
    }

    fn add_batch(&mut self, batch: Batch) -> Vec<Submission> {
        let Batch { commands, byte_count } = batch;
        let (number, command_count) =
            (self.first_number + self.batches.len() as u64, commands.len());
        self.in_flight_count += command_count;
        self.in_flight_bytes += byte_count;
        self.batches.push_back(SentBatch {
            sent_at: Instant::now(),
            keys: commands.iter().map(|command| command.key.clone()).collect(),
            unfinished_count: command_count,
            byte_count,
        });
        (number * MAX_BATCH_COMMAND_COUNT as u64..)
            .zip(commands)
            .map(|(tag, command)| Submission::new(tag, Request::Write(command)))
            .collect()
    }

    fn finish_command(&mut self, completion: Completion) -> Result<(Bytes, WriteResult)> {
        let (tag, stride) = (completion.tag, MAX_BATCH_COMMAND_COUNT as u64);
        let batch = &mut self.batches[(tag / stride - self.first_number) as usize];
        let key = std::mem::take(&mut batch.keys[(tag % stride) as usize]);
        batch.unfinished_count -= 1;
        self.in_flight_count -= 1;
        if batch.unfinished_count == 0 {
            self.in_flight_bytes -= batch.byte_count;
        }
        let latency = completion.completed_at.saturating_duration_since(batch.sent_at);
        self.min_latency = self.min_latency.min(latency);
        let is_queued = latency - self.min_latency > MAX_QUEUE_DELAY;
        let size = batch.byte_count.div_ceil(batch.keys.len());
        if completion.attempt_count == 1 && !is_queued {
            self.max_count = MAX_WINDOW.min(self.max_count + 1);
            self.max_bytes = MAX_IN_FLIGHT_BYTES.min(self.max_bytes + size);
        } else {
            self.max_count = MIN_WINDOW.max(self.max_count - 1);
            self.max_bytes = MIN_IN_FLIGHT_BYTES.max(self.max_bytes.saturating_sub(size));
        }
        match completion.outcome? {
            Reply::Write(result) => Ok((key, result)),
            _ => unreachable!("the client checks the reply's variant"),
        }
    }

    fn remove_finished_batches(&mut self, observer: &mut impl LoadObserver) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.unfinished_count == 0) {
            self.first_number += 1;
            self.written_count += batch.keys.len() as u64;
            observer.record_progress(self.written_count);
        }
    }
}

/// Sends blocks until the input ends, has an error, or the receiver is gone.
fn read_blocks(
    mut commands: impl Iterator<Item = Result<Command>>,
    batch_size: usize,
    sender: mpsc::Sender<Result<VecDeque<Batch>>>,
) {
    let mut max_count = FIRST_BLOCK_COMMAND_COUNT;
    loop {
        let block = match read_block(&mut commands, max_count) {
            Ok(block) if block.is_empty() => return,
            block => block.map(|block| create_batches(interleave_segments(block), batch_size)),
        };
        let is_error = block.is_err();
        if sender.blocking_send(block).is_err() || is_error {
            return;
        }
        max_count = MAX_BLOCK_COMMAND_COUNT.min(2 * max_count);
    }
}

fn read_block(
    commands: &mut impl Iterator<Item = Result<Command>>,
    max_count: usize,
) -> Result<Vec<Command>> {
    let (mut block, mut byte_count) = (Vec::new(), 0);
    while block.len() < max_count
        && byte_count < MAX_BLOCK_BYTES
        && let Some(command) = commands.next().transpose()?
    {
        byte_count += command.get_size();
        block.push(command);
    }
    Ok(block)
}

/// Takes one run from each segment in turn.
fn interleave_segments<T>(items: Vec<T>) -> impl Iterator<Item = T> {
    let segment_size = items.len().div_ceil(SEGMENT_COUNT).next_multiple_of(RUN_LENGTH);
    let mut items: Vec<_> = items.into_iter().map(Some).collect();
    let indexes = (0..segment_size).step_by(RUN_LENGTH).flat_map(move |offset| {
        let starts = (0..SEGMENT_COUNT).map(move |segment| segment * segment_size + offset);
        starts.flat_map(|start| start..start + RUN_LENGTH)
    });
    indexes.filter_map(move |index| items.get_mut(index)?.take())
}

fn create_batches(commands: impl Iterator<Item = Command>, batch_size: usize) -> VecDeque<Batch> {
    let mut commands = commands.peekable();
    let mut batches = VecDeque::new();
    while commands.peek().is_some() {
        let (mut batch, mut byte_count) = (Vec::with_capacity(batch_size), 0);
        while batch.len() < batch_size
            && byte_count < MAX_BATCH_BYTES
            && let Some(command) = commands.next()
        {
            byte_count += command.get_size();
            batch.push(command);
        }
        batches.push_back(Batch { commands: batch, byte_count });
    }
    batches
}

#[cfg(test)]
mod tests {
    use epochkv_client::{Condition, Error, Operation, Refusal, RefusalReason};

    use super::*;

    /// Sends 200 batches of 1 MB through a first-in, first-out link. Returns the highest latency, and the last window.
    fn simulate_link(bytes_per_s: f64) -> (Duration, Window) {
        let operation = Operation::Put {
            value: vec![0; 20_000].into(),
            condition: Condition::Always,
            returns_previous: false,
        };
        let command = Command { key: "key".into(), request_id: "id".into(), operation };
        let mut unsent = create_batches(std::iter::repeat_n(command, 10_000), 50);
        let (mut window, mut max_latency, mut now) =
            (Window::new(), Duration::ZERO, Instant::now());
        for index in 0..unsent.len() {
            while window.has_room()
                && let Some(batch) = unsent.pop_front()
            {
                window.add_batch(batch);
                window.batches.back_mut().unwrap().sent_at = now;
            }
            let SentBatch { sent_at, unfinished_count, byte_count, .. } = window.batches[index];
            now += Duration::from_secs_f64(byte_count as f64 / bytes_per_s);
            max_latency = max_latency.max(now - sent_at);
            for command_index in 0..unfinished_count {
                // The window does not depend on the outcome.
                let outcome = Err(Error::Refused(Refusal::new(RefusalReason::Unavailable, "")));
                _ = window.finish_command(Completion {
                    tag: (index * MAX_BATCH_COMMAND_COUNT + command_index) as u64,
                    outcome,
                    attempt_count: 1,
                    completed_at: now,
                });
            }
        }
        (max_latency, window)
    }

    #[test]
    fn window_keeps_the_queue_of_a_slow_link_short_and_opens_on_a_fast_one() {
        let (max_latency, _) = simulate_link(2.5e6);
        assert!(max_latency < Duration::from_secs(3), "max_latency {max_latency:?}");
        assert_eq!(simulate_link(1e9).1.max_bytes, MAX_IN_FLIGHT_BYTES);
    }

    #[test]
    fn interleaving_keeps_every_item_once_and_spreads_the_start() {
        for item_count in [0, 1, 17, 2_049, 100_003] {
            let mut items: Vec<_> = interleave_segments((0..item_count).collect()).collect();
            let mut first_round = items.iter().take(SEGMENT_COUNT * RUN_LENGTH);
            assert!(item_count == 0 || first_round.any(|&item| item >= item_count * 9 / 10));
            items.sort_unstable();
            assert!(items.into_iter().eq(0..item_count));
        }
    }
}

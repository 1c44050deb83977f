//! One worker's requests in flight: submission, duplicates, resolves, latency samples and the history.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use epochkv_client::{
    Completion, CompletionReceiver, CompletionSink, Error, Reply, Request, Submission,
    create_completion_channel,
};
use epochkv_history_checker::{Event, History, Outcome};
use epochkv_kv::{Command, Operation, WriteStatus};
use slab::Slab;

use super::{Context, WorkerSlot};
use crate::Driver;
use crate::latency::{PhaseSamples, SharedSamples};

/// The most completions that are handled before arrivals get their turn.
const COMPLETION_BATCH_SIZE: usize = 256;
/// The time for which a resolve, a loaded key or a final read is retried.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// An arrival that lags more fails without being sent, so that a generator that has fallen behind catches up.
const MAX_LAG: Duration = Duration::from_secs(2);
/// The lag is recorded for one in this many requests.
const LAG_SAMPLING_INTERVAL: usize = 16;

/// A key of the workload.
#[derive(Clone, Copy, Debug)]
pub(super) struct KeyIndex {
    pub(super) keyset_index: usize,
    pub(super) index: u64,
}

/// When a write is sent a second time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Duplication {
    Never,
    Concurrent,
    AfterAnswer,
}

/// Where the latency of a stream's request is counted.
#[derive(Clone, Copy, Debug)]
pub(super) struct Measurement {
    pub(super) phase_index: usize,
    pub(super) stream_index: usize,
    pub(super) second: usize,
    pub(super) scheduled_at: Instant,
    pub(super) duplication: Duplication,
}

/// Why a request is sent.
#[derive(Clone, Copy, Debug)]
pub(super) enum Purpose {
    /// An arrival of a stream.
    Measured(Measurement),
    /// The second copy of a write.
    Duplicate,
    /// Learns an unknown outcome. It is retried.
    Resolve,
    /// A loaded key or a final read. It is retried.
    Bulk,
}

/// A request in flight.
#[derive(Clone)]
pub(super) struct Pending {
    key_index: KeyIndex,
    request: Request,
    purpose: Purpose,
    /// A time before the first submission.
    created_at: Instant,
    /// Each retry goes through the next region, whose nodes may still reach a majority.
    retry_count: usize,
}

impl Pending {
    pub(super) fn new(
        key_index: KeyIndex,
        request: Request,
        purpose: Purpose,
        created_at: Instant,
    ) -> Self {
        Self { key_index, request, purpose, created_at, retry_count: 0 }
    }
}

/// The state of one worker.
pub(crate) struct Session {
    pub(super) context: Arc<Context>,
    pub(super) slot: WorkerSlot,
    pub(crate) history: History,
    /// Why a loaded key or a final read has no result, if one has none.
    pub(crate) bulk_error: Option<String>,
    /// The latency of the last finished request of the load or the final reads.
    pub(super) bulk_latency: Duration,
    /// The sum of [`Self::get_max_value_size`] over the unfinished requests of the load or the final reads.
    pub(super) bulk_pending_bytes: usize,
    samples: SharedSamples,
    /// One per region of the cluster.
    drivers: Vec<Arc<dyn Driver>>,
    /// Bounded by the rate times the request timeout, and by the drivers' limit of requests in flight.
    pending: Slab<Pending>,
    sink: CompletionSink,
    completions: CompletionReceiver,
    arrival_count: usize,
}

impl Session {
    pub(super) fn new(
        context: Arc<Context>,
        slot: WorkerSlot,
        samples: SharedSamples,
        drivers: Vec<Arc<dyn Driver>>,
    ) -> Self {
        let (sink, completions) = create_completion_channel();
        let (history, bulk_error, bulk_latency, pending, arrival_count) = Default::default();
        Self {
            context,
            slot,
            history,
            bulk_error,
            bulk_latency,
            bulk_pending_bytes: 0,
            samples,
            drivers,
            pending,
            sink,
            completions,
            arrival_count,
        }
    }

    /// Returns the size of the largest value in the keyset of `key_index`, or 0 for counters.
    pub(super) fn get_max_value_size(&self, key_index: KeyIndex) -> usize {
        self.context.workload.keysets[key_index.keyset_index].value_bytes.map_or(0, |[_, max]| max)
    }

    pub(super) fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Submits the arrivals of streams, with their concurrent duplicates, and records their lag. Returns the count
    /// of submitted requests.
    pub(super) fn submit_arrivals(&mut self, mut batch: Vec<Pending>) -> usize {
        let now = Instant::now();
        let mut duplicates = Vec::new();
        let mut samples = self.samples.lock().expect("no thread panics with the samples");
        batch.retain(|pending| {
            let Purpose::Measured(measurement) = pending.purpose else { return true };
            if self.arrival_count.is_multiple_of(LAG_SAMPLING_INTERVAL) {
                samples[measurement.phase_index]
                    .lag
                    .record(measurement.second, Some(now - measurement.scheduled_at));
            }
            self.arrival_count += 1;
            if now - measurement.scheduled_at > MAX_LAG {
                let stream =
                    &mut samples[measurement.phase_index].streams[measurement.stream_index];
                let is_write = matches!(pending.request, Request::Write(_));
                let series = if is_write { &mut stream.write } else { &mut stream.read };
                series.record(measurement.second, None);
                return false;
            }
            samples[measurement.phase_index].unfinished_counts[measurement.second] += 1;
            if measurement.duplication == Duplication::Concurrent {
                duplicates.push(Pending { purpose: Purpose::Duplicate, ..pending.clone() });
            }
            true
        });
        drop(samples);
        batch.append(&mut duplicates);
        let request_count = batch.len();
        self.submit(batch);
        request_count
    }

    /// Submits requests through the worker's own region.
    pub(super) fn submit(&mut self, batch: Vec<Pending>) {
        if !batch.is_empty() {
            let submissions = batch.into_iter().map(|pending| self.register(pending)).collect();
            self.drivers[self.slot.region_index].submit(submissions, &self.sink);
        }
    }

    fn register(&mut self, pending: Pending) -> Submission {
        let uses_another_node = matches!(pending.purpose, Purpose::Duplicate | Purpose::Resolve);
        let request = pending.request.clone();
        Submission { tag: self.pending.insert(pending) as u64, request, uses_another_node }
    }

    /// Waits for completions, handles a batch of them, and returns its size. Cancelling it loses nothing.
    pub(super) async fn handle_completions(&mut self) -> usize {
        let mut batch = Vec::new();
        let completion_count = self.completions.recv_many(&mut batch, COMPLETION_BATCH_SIZE).await;
        let samples = self.samples.clone();
        let mut samples = samples.lock().expect("no thread panics with the samples");
        let mut follow_ups = Vec::new();
        for completion in batch {
            let pending = self.pending.remove(completion.tag as usize);
            self.record_event(&pending, &completion);
            match pending.purpose {
                Purpose::Measured(measurement) => {
                    record_sample(&mut samples, measurement, &pending.request, &completion);
                    self.record_seen_value(&pending, &completion);
                    follow_ups.extend(self.create_follow_up(pending, measurement, &completion));
                }
                Purpose::Duplicate => {}
                Purpose::Resolve | Purpose::Bulk => self.finish_or_retry(pending, completion),
            }
        }
        self.submit(follow_ups);
        completion_count
    }

    /// Returns when no request is in flight.
    pub(super) async fn drain(&mut self) {
        while !self.pending.is_empty() {
            self.handle_completions().await;
        }
    }

    fn record_event(&mut self, pending: &Pending, completion: &Completion) {
        let outcome = match &completion.outcome {
            Ok(Reply::Get(result)) => result.into(),
            Ok(Reply::Write(result)) => result.into(),
            Err(Error::Refused(_)) => Outcome::Refused,
            Ok(_) | Err(_) => Outcome::Unknown,
        };
        let invoked_us = self.context.convert_to_unix_us(pending.created_at);
        let completed_us = self.context.convert_to_unix_us(completion.completed_at);
        match &pending.request {
            _ if !self.context.is_checkable => {}
            Request::Get(key) => {
                self.history.record(key, &Event::from_get(outcome, invoked_us, completed_us))
            }
            Request::Write(command) => {
                self.history.record(
                    &command.key,
                    &Event::from_command(command, outcome, invoked_us, completed_us),
                );
            }
            Request::Scan(_) | Request::Transaction(_) | Request::Hold(_) => {
                unreachable!("workloads have only single keys")
            }
        }
    }

    fn record_seen_value(&self, pending: &Pending, completion: &Completion) {
        let value = match (&pending.request, &completion.outcome) {
            (_, Ok(Reply::Get(result))) => result.value.as_deref(),
            (Request::Write(command), Ok(Reply::Write(result))) => {
                match (&command.operation, result.status) {
                    (Operation::Put { value, .. }, WriteStatus::Applied) => Some(&value[..]),
                    (Operation::Delete { .. }, WriteStatus::Applied | WriteStatus::NotFound) => {
                        None
                    }
                    (_, WriteStatus::ConditionFailed) if !result.was_present => None,
                    _ => return,
                }
            }
            _ => return,
        };
        let KeyIndex { keyset_index, index } = pending.key_index;
        self.context.keys[keyset_index].set_last_seen(self.slot.region_index, index, value);
    }

    /// Returns the duplicate or the resolve that follows a stream's write.
    fn create_follow_up(
        &self,
        pending: Pending,
        measurement: Measurement,
        completion: &Completion,
    ) -> Option<Pending> {
        let Request::Write(command) = pending.request else { return None };
        let (command, purpose) = match (&completion.outcome, measurement.duplication) {
            _ if !self.context.is_checkable => return None,
            (Ok(_), Duplication::AfterAnswer) => (command, Purpose::Duplicate),
            // Even if this copy was refused, the concurrent one may have an unknown outcome.
            (Err(Error::Unknown { .. }), _) | (Err(_), Duplication::Concurrent) => {
                (Command { operation: Operation::Resolve, ..command }, Purpose::Resolve)
            }
            _ => return None,
        };
        Some(Pending::new(pending.key_index, Request::Write(command), purpose, Instant::now()))
    }

    fn finish_or_retry(&mut self, pending: Pending, completion: Completion) {
        let elapsed = completion.completed_at.saturating_duration_since(pending.created_at);
        let failure = match completion.outcome {
            Err(error) if error.is_retryable() && elapsed < RETRY_TIMEOUT => {
                return self.retry(pending);
            }
            Err(error) => Some(error.to_string()),
            Ok(Reply::Write(result)) if result.status != WriteStatus::Applied => {
                Some(format!("{:?}", result.status))
            }
            Ok(_) => None,
        };
        // A write that stays unknown is so in the history, and the check counts it.
        if matches!(pending.purpose, Purpose::Bulk) {
            self.bulk_latency = elapsed;
            self.bulk_pending_bytes -= self.get_max_value_size(pending.key_index);
            self.context.bulk_done_count.fetch_add(1, Ordering::Relaxed);
            if let Some(failure) = failure {
                let KeyIndex { keyset_index, index } = pending.key_index;
                let key = self.context.workload.keysets[keyset_index].format_key(index);
                self.bulk_error.get_or_insert(format!("key \"{}\": {failure}", key.escape_ascii()));
            }
        }
    }

    fn retry(&mut self, mut pending: Pending) {
        pending.retry_count += 1;
        let driver = self.drivers
            [(self.slot.region_index + pending.retry_count) % self.drivers.len()]
        .clone();
        let (submission, sink) = (self.register(pending), self.sink.clone());
        tokio::spawn(async move {
            tokio::time::sleep(RETRY_DELAY).await;
            driver.submit(vec![submission], &sink);
        });
    }
}

fn record_sample(
    samples: &mut [PhaseSamples],
    measurement: Measurement,
    request: &Request,
    completion: &Completion,
) {
    let phase = &mut samples[measurement.phase_index];
    phase.unfinished_counts[measurement.second] -= 1;
    let stream = &mut phase.streams[measurement.stream_index];
    let has_result = match &completion.outcome {
        Ok(Reply::Write(result)) => {
            let has_result = !matches!(
                result.status,
                WriteStatus::IdExpired | WriteStatus::IdMismatch | WriteStatus::Cancelled
            );
            stream.rejected_count += u64::from(has_result && result.status != WriteStatus::Applied);
            stream.duplicate_count += u64::from(measurement.duplication != Duplication::Never);
            has_result
        }
        outcome => outcome.is_ok(),
    };
    let series =
        if matches!(request, Request::Write(_)) { &mut stream.write } else { &mut stream.read };
    let latency = completion.completed_at.saturating_duration_since(measurement.scheduled_at);
    series.record(measurement.second, has_result.then_some(latency));
}

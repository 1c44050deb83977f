//! One worker's requests in flight: submission, duplicates, resolves and retries.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use epochkv_client::{
    Completion, CompletionReceiver, CompletionSink, Error, Reply, Request, Submission,
    create_completion_channel,
};
use epochkv_history_checker::History;
use epochkv_kv::{Command, Operation, WriteStatus};
use slab::Slab;

use super::holds::HoldState;
use super::recording::{is_write, record_sample};
use super::{Context, WorkerSlot};
use crate::Driver;
use crate::latency::SharedSamples;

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
    pub(super) phase_start: Instant,
    pub(super) second: usize,
    pub(super) scheduled_at: Instant,
    pub(super) duplication: Duplication,
}

impl Measurement {
    /// Returns the measurement of an arrival `time_s` after `phase_start`.
    pub(super) fn new(
        phase_index: usize,
        stream_index: usize,
        phase_start: Instant,
        time_s: f64,
    ) -> Self {
        let (second, scheduled_at) =
            (time_s as usize, phase_start + Duration::from_secs_f64(time_s));
        Self {
            phase_index,
            stream_index,
            phase_start,
            second,
            scheduled_at,
            duplication: Duplication::Never,
        }
    }
}

/// Why a request is sent.
#[derive(Clone, Copy, Debug)]
pub(super) enum Purpose {
    /// An arrival of a stream.
    Measured(Measurement),
    /// The second copy of a write.
    Duplicate,
    /// Learns an unknown outcome, or ends a hold without being timed. It is retried.
    Resolve,
    /// A loaded key or a final read. It is retried.
    Bulk,
}

/// A request in flight.
#[derive(Clone)]
pub(super) struct Pending {
    /// `None` for a transaction or a hold.
    pub(super) key_index: Option<KeyIndex>,
    pub(super) request: Request,
    hold: Option<Box<HoldState>>,
    purpose: Purpose,
    /// A time before the first submission. A request with a future time waits for it.
    pub(super) created_at: Instant,
    /// Each retry goes through the next region, whose nodes may still reach a majority.
    retry_count: usize,
}

impl Pending {
    pub(super) fn new(
        key_index: Option<KeyIndex>,
        request: Request,
        purpose: Purpose,
        created_at: Instant,
    ) -> Self {
        Self { key_index, request, hold: None, purpose, created_at, retry_count: 0 }
    }

    pub(super) fn with_hold(self, hold: Option<Box<HoldState>>) -> Self {
        Self { hold, ..self }
    }
}

/// The state of one worker.
pub(crate) struct Session {
    pub(super) context: Arc<Context>,
    pub(super) slot: WorkerSlot,
    pub(crate) history: History,
    /// Why a loaded key or a final read has no result, if one has none, or which hold has leaked.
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
                stream.record_latency(is_write(&pending.request), measurement.second, None);
                return false;
            }
            samples[measurement.phase_index].unfinished_counts[measurement.second] += 1;
            if measurement.duplication == Duplication::Concurrent {
                duplicates.push(Pending {
                    purpose: Purpose::Duplicate,
                    hold: None,
                    ..pending.clone()
                });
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
        let uses_another_node = matches!(pending.purpose, Purpose::Duplicate | Purpose::Resolve)
            && is_write(&pending.request);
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
            let mut pending = self.pending.remove(completion.tag as usize);
            self.record_event(&pending, &completion);
            let hold = match pending.purpose {
                Purpose::Measured(measurement) => {
                    record_sample(&mut samples, measurement, &pending.request, &completion);
                    self.record_seen_value(&pending, &completion);
                    let mut hold = pending.hold.take();
                    follow_ups.extend(
                        self.create_follow_up(pending, measurement, &completion).map(|follow_up| {
                            let is_resolve = matches!(follow_up.purpose, Purpose::Resolve);
                            follow_up.with_hold(hold.take_if(|_| is_resolve))
                        }),
                    );
                    hold
                }
                Purpose::Duplicate => None,
                Purpose::Resolve | Purpose::Bulk => self.finish_or_retry(pending, &completion),
            };
            match hold.map_or(Ok(None), |hold| {
                hold.advance_stage(&completion, &self.context, &mut samples)
            }) {
                Ok(Some(next)) => self.submit_later(next.created_at, next),
                Ok(None) => {}
                Err(error) => self.bulk_error = Some(error),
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

    /// Returns the duplicate or the resolve that follows a stream's write.
    fn create_follow_up(
        &self,
        pending: Pending,
        measurement: Measurement,
        completion: &Completion,
    ) -> Option<Pending> {
        let Pending { key_index, mut request, .. } = pending;
        let purpose = match (&completion.outcome, measurement.duplication) {
            _ if !self.context.is_checkable || !is_write(&request) => return None,
            (Ok(_), Duplication::AfterAnswer) => Purpose::Duplicate,
            // Even if this copy was refused, the concurrent one may have an unknown outcome.
            (Err(Error::Unknown { .. }), _) | (Err(_), Duplication::Concurrent) => Purpose::Resolve,
            _ => return None,
        };
        // A transaction or a hold is repeated instead, which gives the results of all its keys.
        if let (Request::Write(Command { operation, .. }), Purpose::Resolve) =
            (&mut request, purpose)
        {
            *operation = Operation::Resolve;
        }
        Some(Pending::new(key_index, request, purpose, Instant::now()))
    }

    /// Returns the hold of `pending` if that has finished.
    fn finish_or_retry(
        &mut self,
        mut pending: Pending,
        completion: &Completion,
    ) -> Option<Box<HoldState>> {
        let elapsed = completion.completed_at.saturating_duration_since(pending.created_at);
        let failure = match &completion.outcome {
            Err(error) if error.is_retryable() && elapsed < RETRY_TIMEOUT => {
                pending.retry_count += 1;
                self.submit_later(Instant::now() + RETRY_DELAY, pending);
                return None;
            }
            Err(error) => Some(error.to_string()),
            Ok(Reply::Write(result)) if result.status != WriteStatus::Applied => {
                Some(format!("{:?}", result.status))
            }
            Ok(_) => None,
        };
        // A write that stays unknown is so in the history, and the check counts it.
        if let (Purpose::Bulk, Some(key_index)) = (pending.purpose, pending.key_index) {
            self.bulk_latency = elapsed;
            self.bulk_pending_bytes -= self.get_max_value_size(key_index);
            self.context.bulk_done_count.fetch_add(1, Ordering::Relaxed);
            if let Some(failure) = failure {
                let key = self.context.workload.keysets[key_index.keyset_index]
                    .format_key(key_index.index);
                self.bulk_error.get_or_insert(format!("key \"{}\": {failure}", key.escape_ascii()));
            }
        }
        pending.hold
    }

    fn submit_later(&mut self, time: Instant, pending: Pending) {
        let driver = self.drivers
            [(self.slot.region_index + pending.retry_count) % self.drivers.len()]
        .clone();
        let (submission, sink) = (self.register(pending), self.sink.clone());
        tokio::spawn(async move {
            tokio::time::sleep_until(time.into()).await;
            driver.submit(vec![submission], &sink);
        });
    }
}

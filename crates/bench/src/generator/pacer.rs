//! The open loop: releases each request at its scheduled time, whatever the store does.
//!
//! A separate thread keeps the time, because the runtime's timers are late by about a millisecond.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use epochkv_kv::format_request_id;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;

use super::arrivals::Arrivals;
use super::session::{Measurement, Pending, Session};
use super::{Context, WorkerSlot};

/// The least time between two batches. It trades lag against wake-ups, which cost more than the requests.
const DEFAULT_BATCH_INTERVAL: Duration = Duration::from_micros(400);
/// The longest sleep before the pacer checks whether the run was cancelled.
const MAX_SLEEP: Duration = Duration::from_millis(100);
const MAX_BATCH_SIZE: usize = 1024;
/// When the session is this many batches behind, the pacer waits. That shows as lag, and as latency.
const MAX_QUEUED_BATCH_COUNT: usize = 256;

/// Plays all phases from `start`, and returns when every request has finished.
pub(crate) async fn play_phases(
    mut session: Session,
    start: Instant,
    batch_interval: Option<Duration>,
) -> Session {
    let (sender, mut batches) = mpsc::channel(MAX_QUEUED_BATCH_COUNT);
    let pacer = Pacer {
        context: session.context.clone(),
        slot: session.slot,
        batch_interval: batch_interval.unwrap_or(DEFAULT_BATCH_INTERVAL),
        random: SmallRng::from_os_rng(),
        sender,
    };
    let pacer = tokio::task::spawn_blocking(move || pacer.pace_phases(start));
    loop {
        tokio::select! {
            biased;
            _ = session.handle_completions() => {}
            batch = batches.recv() => {
                let Some(mut batch) = batch else { break };
                // A turn of this thread's other tasks can take longer than `batch_interval`, so one
                // batch per turn would never catch up.
                while batch.len() < MAX_BATCH_SIZE && let Ok(next) = batches.try_recv() {
                    batch.extend(next);
                }
                // A backlog of arrivals must not keep this thread's clients from their answers.
                if session.submit_arrivals(batch) > 0 && !batches.is_empty() {
                    tokio::task::yield_now().await;
                }
            }
        }
    }
    pacer.await.expect("the pacer panicked");
    session.drain().await;
    session
}

struct Pacer {
    batch_interval: Duration,
    context: Arc<Context>,
    slot: WorkerSlot,
    /// The source of request IDs.
    random: SmallRng,
    sender: mpsc::Sender<Vec<Pending>>,
}

impl Pacer {
    fn pace_phases(mut self, start: Instant) {
        let context = self.context.clone();
        for (phase_index, (start_s, phase)) in context.workload.iter_timed_phases().enumerate() {
            let phase_start = start + Duration::from_secs_f64(start_s);
            let create_arrivals =
                |stream_index| Arrivals::new(&context, &self.slot, phase_index, stream_index);
            let mut streams: Vec<_> = (0..phase.streams.len()).map(create_arrivals).collect();
            while let Some((_, time_s)) = find_next_arrival(&streams, phase.duration_s) {
                let delay = (phase_start + Duration::from_secs_f64(time_s))
                    .saturating_duration_since(Instant::now());
                thread::sleep(delay.min(MAX_SLEEP));
                let now = Instant::now();
                let batch = self.take_batch(&mut streams, phase_index, phase_start, now);
                let is_full = batch.len() == MAX_BATCH_SIZE;
                if self.sender.is_closed()
                    || (!batch.is_empty() && self.sender.blocking_send(batch).is_err())
                {
                    return;
                }
                if !is_full {
                    thread::sleep(self.batch_interval.saturating_sub(now.elapsed()));
                }
            }
        }
    }

    /// Returns the arrivals that are due at `now`, oldest first.
    fn take_batch(
        &mut self,
        streams: &mut [Arrivals],
        phase_index: usize,
        phase_start: Instant,
        now: Instant,
    ) -> Vec<Pending> {
        let elapsed_s = now.saturating_duration_since(phase_start).as_secs_f64();
        let end_s = elapsed_s.min(self.context.workload.phases[phase_index].duration_s);
        let unix_ms = self.context.convert_to_unix_us(now) / 1000;
        let mut batch = Vec::new();
        while batch.len() < MAX_BATCH_SIZE
            && let Some((stream_index, time_s)) = find_next_arrival(streams, end_s)
        {
            let arrival = Measurement::new(phase_index, stream_index, phase_start, time_s);
            let create_id = || format_request_id(unix_ms, self.random.random());
            batch.push(streams[stream_index].take_arrival(create_id, arrival, now));
        }
        batch
    }
}

/// Returns the stream and the time of the earliest arrival before `end_s`.
fn find_next_arrival(streams: &[Arrivals], end_s: f64) -> Option<(usize, f64)> {
    let times_s = streams.iter().map(Arrivals::get_next_time_s).enumerate();
    times_s.min_by(|left, right| left.1.total_cmp(&right.1)).filter(|&(_, time_s)| time_s < end_s)
}

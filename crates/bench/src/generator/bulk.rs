//! The closed loop that loads the keys and makes the final reads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochkv_client::{Request, create_request_id};
use epochkv_kv::{Command, Condition, Operation};

use super::Context;
use super::session::{KeyIndex, Pending, Purpose, Session};

const MIN_WINDOW_SIZE: usize = 16;
const INITIAL_WINDOW_SIZE: usize = 512;
/// The windows of all workers can accumulate on one slow node. Five of this size drain from there
/// within about the client's hedge delay.
const MAX_WINDOW_SIZE: usize = 20_000;
/// The most value bytes that one worker has in flight. Each request counts with its own keyset's largest value.
const MAX_WINDOW_BYTES: usize = 32 << 20;
/// The window shrinks while any requests take this much longer than the fastest one.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(500);
/// The time for which one slow request shrinks the window. Most requests stay fast while the window
/// accumulates on the slowest nodes, so the fast ones must not outweigh it.
const SHRINK_DURATION: Duration = Duration::from_millis(100);
/// Keys are visited in this many interleaved ascending runs, so that all ranges work at once.
const RUN_COUNT: u64 = 4099;
/// The final reads include up to this many keys that only the load wrote.
const MAX_UNCHANGED_READ_COUNT: u64 = 1_000_000;

/// Stores the initial value of the worker's part of the keys, whatever they held before.
pub(crate) async fn load_keys(session: Session) -> Session {
    let context = session.context.clone();
    let region_count = context.regions.len();
    let positions = iter_positions(context.workload.get_key_count())
        .skip(session.slot.region_index)
        .step_by(region_count)
        .skip(session.slot.index)
        .step_by(session.slot.count);
    let requests = positions.map(|position| {
        let (keyset_index, index) = context.workload.locate_key(position);
        let value = context.keys[keyset_index].get_initial_value(index);
        let operation =
            Operation::Put { value, condition: Condition::Always, returns_previous: false };
        let key = context.workload.keysets[keyset_index].format_key(index);
        (
            KeyIndex { keyset_index, index },
            Request::Write(Command { key, request_id: create_request_id(), operation }),
        )
    });
    execute_all(session, requests).await
}

/// Returns the positions of the keys that the phases wrote, and of an even sample of the others.
pub(crate) fn list_final_reads(context: &Context) -> Vec<u64> {
    let key_count = context.workload.get_key_count();
    let sampling_interval = key_count.div_ceil(MAX_UNCHANGED_READ_COUNT);
    let is_read = |&position: &u64| {
        let (keyset_index, index) = context.workload.locate_key(position);
        position % sampling_interval == 0 || context.keys[keyset_index].is_written(index)
    };
    iter_positions(key_count).filter(is_read).collect()
}

/// Reads the keys at every `step`-th of `positions`, from index `first`.
pub(crate) async fn read_keys(
    session: Session,
    positions: Arc<Vec<u64>>,
    first: usize,
    step: usize,
) -> Session {
    let context = session.context.clone();
    let requests = (first..positions.len()).step_by(step).map(|position_index| {
        let (keyset_index, index) = context.workload.locate_key(positions[position_index]);
        (
            KeyIndex { keyset_index, index },
            Request::Get(context.workload.keysets[keyset_index].format_key(index)),
        )
    });
    execute_all(session, requests).await
}

fn iter_positions(key_count: u64) -> impl Iterator<Item = u64> {
    let run_length = key_count.div_ceil(RUN_COUNT);
    (0..run_length * RUN_COUNT)
        .map(move |step| step % RUN_COUNT * run_length + step / RUN_COUNT)
        .filter(move |&position| position < key_count)
}

/// Executes `requests` with as many in flight as the store takes without queueing. It stops at the first failure.
async fn execute_all(
    mut session: Session,
    mut requests: impl Iterator<Item = (KeyIndex, Request)>,
) -> Session {
    let mut window_size = INITIAL_WINDOW_SIZE;
    let (mut min_latency, mut shrinks_until) = (Duration::MAX, Instant::now());
    while session.bulk_error.is_none() {
        let now = Instant::now();
        let (mut batch, mut pending_bytes) = (Vec::new(), session.bulk_pending_bytes);
        while session.get_pending_count() + batch.len() < window_size
            && pending_bytes < MAX_WINDOW_BYTES
            && let Some((key_index, request)) = requests.next()
        {
            pending_bytes += session.get_max_value_size(key_index);
            batch.push(Pending::new(Some(key_index), request, Purpose::Bulk, now));
        }
        session.bulk_pending_bytes = pending_bytes;
        session.submit(batch);
        if session.get_pending_count() == 0 {
            break;
        }
        // The window changes by half of itself per round trip.
        let change = session.handle_completions().await.div_ceil(2);
        min_latency = min_latency.min(session.bulk_latency);
        if session.bulk_latency > min_latency + MAX_QUEUEING_DELAY {
            shrinks_until = Instant::now() + SHRINK_DURATION;
        }
        let is_queueing = Instant::now() < shrinks_until;
        if is_queueing {
            // While the bytes limit the window, its count may have grown far above the requests in flight.
            window_size = window_size.min(session.get_pending_count() + 2 * change);
        }
        window_size =
            if is_queueing { window_size.saturating_sub(change) } else { window_size + change }
                .clamp(MIN_WINDOW_SIZE, MAX_WINDOW_SIZE);
    }
    session
}

//! Runs released commands and gets on their state machines, on the node's thread or in a task.
//!
//! Each is a chain of cache misses. So they run in groups whose memory is prefetched together.

use bytes::Bytes;
use epochkv_consensus::{RangeId, Release};
use epochkv_kv::{ACCESS_GROUP_SIZE, Access, ReadResult, prefetch_accesses};
use rustc_hash::FxHashSet;

use crate::SMALL_PAYLOAD_BYTES;
use crate::events::{Execution, Work};
use crate::state_events::StateEvents;
use crate::state_machine::{Outcome, StateMachine, find_command};

/// The total size of a batch's large values, above which it leaves them to the node's response budget.
pub(crate) const MAX_LARGE_RESULT_BYTES: usize = 1 << 20;

/// The state machines of a batch. It has the range of each execution.
pub(crate) trait StateSet {
    fn get_state(&self, range: RangeId) -> &StateMachine;

    fn get_state_mut(&mut self, range: RangeId) -> &mut StateMachine;
}

/// What a request is answered with.
#[derive(Debug)]
pub(crate) enum Answer {
    Outcome(Outcome),
    Value(ReadResult),
    /// A read that needs more than its state machine, a get whose key has a queue, or a value for which
    /// [`MAX_LARGE_RESULT_BYTES`] has no room.
    Deferred,
}

/// The end of an execution for which a request of this node may wait.
#[derive(Debug)]
pub(crate) struct Completion {
    pub range: RangeId,
    pub request_number: u64,
    pub release: Release,
    pub answer: Answer,
}

/// Runs `executions` in order, and appends their `completions`.
pub(crate) fn run_batch(
    executions: &[Execution],
    states: &mut impl StateSet,
    completions: &mut Vec<Completion>,
    events: &mut StateEvents,
) {
    let (mut large_bytes, first_index) = (0, completions.len());
    for group in executions.chunks(ACCESS_GROUP_SIZE) {
        prefetch_accesses(group.iter().filter_map(|execution| {
            let access = match &execution.work {
                Work::Command { instance, .. } => Access::Apply(find_command(instance)?),
                Work::Get { key, .. } => Access::Get(key),
                Work::Read { .. } => return None,
            };
            Some((states.get_state(execution.range).find_store()?, access))
        }));
        for &Execution { range, ref work, release } in group {
            let (request_number, answer) = match work {
                Work::Command { instance, is_origin, is_watched } => {
                    let request_number = is_origin.then_some(instance.proposal.request_number);
                    let mut sink = events
                        .create_sink(Some(range), release, request_number)
                        .with_watched_range(is_watched.then_some(range))
                        .with_payload_bytes(instance.proposal.payload.len());
                    let outcome = states.get_state_mut(range).apply(range, instance, &mut sink);
                    if !is_origin {
                        continue;
                    }
                    (instance.proposal.request_number, Answer::Outcome(outcome))
                }
                Work::Get { request_number, key } => {
                    let store = states
                        .get_state(range)
                        .find_store()
                        .expect("a get is routed to a key range");
                    match store.find_queue_end(key) {
                        None => (*request_number, limit_result(store.get(key), &mut large_bytes)),
                        Some(_) => (*request_number, Answer::Deferred),
                    }
                }
                Work::Read { request_number } => (*request_number, Answer::Deferred),
            };
            completions.push(Completion { range, request_number, release, answer });
        }
    }
    // A deferred read sees the state at the end of the batch, so it waits for the sync if any part of that state does.
    let is_deferred = |completion: &&mut Completion| matches!(completion.answer, Answer::Deferred);
    let mut unsynced_ranges = None;
    for completion in completions[first_index..].iter_mut().filter(is_deferred) {
        let unsynced_ranges = unsynced_ranges.get_or_insert_with(|| {
            let unsynced =
                executions.iter().filter(|execution| execution.release == Release::AfterSync);
            FxHashSet::from_iter(unsynced.map(|execution| execution.range))
        });
        if unsynced_ranges.contains(&completion.range) {
            completion.release = Release::AfterSync;
        }
    }
}

/// Adds a large `result` to `large_bytes`, and drops it if that exceeds the limit.
fn limit_result(result: ReadResult, large_bytes: &mut usize) -> Answer {
    let size = result.value.as_ref().map_or(0, Bytes::len);
    if size > SMALL_PAYLOAD_BYTES {
        *large_bytes += size;
        if *large_bytes > MAX_LARGE_RESULT_BYTES {
            return Answer::Deferred;
        }
    }
    Answer::Value(result)
}

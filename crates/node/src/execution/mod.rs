//! Runs commands and reads on the state machines, and answers their requests.
//!
//! The polls of a flush only queue them. They are then prepared, run as a batch, and answered. A busy node gives
//! the middle step to other threads: see [`parallel`].

mod parallel;

use bytes::Bytes;
use epochkv_consensus::{RangeId, Release};
use epochkv_kv::{Command, Scan, ScanPage, Store, WriteResult, WriteStatus, prefetch_value};
use smallvec::SmallVec;

pub(crate) use self::parallel::Executor;
pub use self::parallel::Parallelism;
use crate::context::NodeContext;
use crate::events::{Execution, Work};
use crate::execution_task::batch::{Answer, Completion, StateSet, run_batch};
use crate::range::durations::export_measured_ends;
use crate::range::{Range, RangeTable};
use crate::requests::RequestRouter;
use crate::state_events::{ViewEvent, ViewInput};
use crate::state_machine::{Contents, StateMachine};
use crate::{RangeCopy, Refusal, Request, Response, ResultQuery};

const MISSING_RANGE_MESSAGE: &str = "no range ends between its poll and its executions";

impl StateSet for RangeTable {
    fn get_state(&self, range: RangeId) -> &StateMachine {
        &self.find(range).expect(MISSING_RANGE_MESSAGE).data.durable.state
    }

    fn get_state_mut(&mut self, range: RangeId) -> &mut StateMachine {
        &mut self.find_mut(range).expect(MISSING_RANGE_MESSAGE).data.durable.state
    }
}

/// Samples the writes of `group` and copies the keys of its gets, after which those need only their state machines.
fn prepare_group(
    group: &mut [Execution],
    ranges: &mut RangeTable,
    requests: &RequestRouter,
    now_us: u64,
) {
    let find_key = |request_number| match requests.find_request(request_number)? {
        Request::Get(key) | Request::QuorumGet(key) => Some(&key[..]),
        _ => None,
    };
    for execution in &*group {
        match &execution.work {
            Work::Command { instance, is_origin, .. } => {
                prefetch_value(&instance.proposal.payload[..]);
                if *is_origin {
                    requests.prefetch_request(instance.proposal.request_number);
                }
            }
            &Work::Read { request_number } | &Work::Get { request_number, .. } => {
                requests.prefetch_request(request_number)
            }
        }
    }
    for execution in &*group {
        match execution.work {
            Work::Command { ref instance, .. } => {
                let range = ranges.find_mut(execution.range).expect(MISSING_RANGE_MESSAGE);
                range.data.sample_write(instance, now_us);
            }
            Work::Read { request_number } => {
                find_key(request_number).into_iter().for_each(prefetch_value)
            }
            Work::Get { .. } => {}
        }
    }
    for execution in group {
        if let Work::Read { request_number } = execution.work
            && let Some(key) = find_key(request_number)
        {
            execution.work = Work::Get { request_number, key: SmallVec::from_slice(key) };
        }
    }
}

/// Runs a prepared `group` on this thread, and answers its requests. `completions` is empty and only lends its capacity.
fn run_group(
    group: &[Execution],
    completions: &mut Vec<Completion>,
    ranges: &mut RangeTable,
    requests: &mut RequestRouter,
    context: &mut NodeContext,
) {
    run_batch(group, ranges, completions, context.events.get_state_sink());
    for completion in completions.drain(..) {
        finish_completion(completion, ranges, requests, context);
    }
}

/// Answers the request of `completion`.
fn finish_completion(
    Completion { range, request_number, release, answer }: Completion,
    ranges: &mut RangeTable,
    requests: &mut RequestRouter,
    context: &mut NodeContext,
) {
    match answer {
        Answer::Outcome(outcome) => {
            if let Some(latency_us) =
                requests.finish_command(request_number, outcome, release, context)
                && let Some(range) = ranges.find_mut(range)
            {
                range.data.record_write_latency(latency_us);
            }
        }
        Answer::Value(result) => {
            _ = requests.finish_request(request_number, Response::Get(result), release, context)
        }
        Answer::Deferred => {
            let range = ranges.find_mut(range).expect(MISSING_RANGE_MESSAGE);
            if !range.defer_point_copy(request_number) {
                answer_read(range, request_number, release, requests, context)
            }
        }
    }
}

/// Answers a read that `range` has confirmed from its current state.
pub(crate) fn answer_read(
    range: &Range,
    request_number: u64,
    release: Release,
    requests: &mut RequestRouter,
    context: &mut NodeContext,
) {
    if let Some(input) = find_view_input(range, request_number, requests, context) {
        // Without views the replica is executing a closing, after which the request starts again.
        if range.data.queues.has_views {
            let event = ViewEvent { range: range.data.id, release, input };
            context.events.get_state_sink().push_view_event(event);
        }
    } else if let Some(response) = compute_response(range, request_number, requests, context) {
        requests.finish_request(request_number, response, release, context);
    }
}

/// Returns what the views need to answer a confirmed read, if that may depend on queued commands.
fn find_view_input(
    range: &Range,
    request_number: u64,
    requests: &RequestRouter,
    context: &NodeContext,
) -> Option<ViewInput> {
    let store =
        range.data.durable.state.find_store().filter(|store| store.get_unsettled_bytes() > 0)?;
    match requests.find_request(request_number)? {
        Request::Get(key) | Request::QuorumGet(key) => {
            store.find_queue_end(key).map(|_| ViewInput::Get { key: key.clone(), request_number })
        }
        Request::Scan(scan) if requests.has_response_room(request_number, context) => {
            Some(ViewInput::Scan { request_number, page: scan_records(range, store, scan) })
        }
        _ => None,
    }
}

/// Returns the answer to a read that `range` has confirmed, unless the request has ended.
fn compute_response(
    range: &Range,
    request_number: u64,
    requests: &RequestRouter,
    context: &NodeContext,
) -> Option<Response> {
    let contents = &range.data.durable.state.contents;
    let response = match (requests.find_request(request_number), contents) {
        (Some(Request::Get(key) | Request::QuorumGet(key)), Contents::Keys(store)) => {
            Response::Get(store.get(key))
        }
        (Some(Request::Scan(_)), _) if !requests.has_response_room(request_number, context) => {
            Response::Refused(Refusal::Overloaded)
        }
        (Some(Request::Scan(scan)), Contents::Keys(store)) => {
            Response::Scan(scan_records(range, store, scan))
        }
        (Some(Request::Write(command)), Contents::Keys(store)) => {
            let refusal = requests.find_deferred_refusal(request_number)?;
            find_earlier_result(command, None, refusal, store, context)
        }
        (Some(Request::Transaction(transaction)), Contents::Keys(store)) => {
            let refusal = requests.find_deferred_refusal(request_number)?;
            let query = ResultQuery::new(transaction.create_only_part(), refusal.clone());
            find_earlier_result(&query.resolve, Some(query.fingerprint), refusal, store, context)
        }
        (Some(Request::FindResult(query)), Contents::Keys(store)) => find_earlier_result(
            &query.resolve,
            Some(query.fingerprint)
                .filter(|&fingerprint| fingerprint != crate::api::ANY_FINGERPRINT),
            &query.refusal,
            store,
            context,
        ),
        (Some(Request::Query(query)), Contents::Configuration(state)) => {
            Response::Query(Box::new(state.query(query)))
        }
        (Some(Request::Copy(_)), Contents::Keys(store)) => {
            let (epoch, horizon_s) =
                (range.get_epoch().clone(), range.data.durable.state.horizon_s);
            let measured_ends = export_measured_ends(&epoch.interval, context);
            let copy = RangeCopy { epoch, store: store.clone(), horizon_s, measured_ends };
            Response::Copy(Box::new(copy))
        }
        (Some(Request::Copy(_)), Contents::Configuration(_)) => {
            Response::Refused(Refusal::Invalid("the configuration log has no keys".into()))
        }
        _ => return None,
    };
    Some(response)
}

/// Returns the stored result of `command`, or of the part with its ID and `part_fingerprint`, and otherwise `refusal`.
fn find_earlier_result(
    command: &Command,
    part_fingerprint: Option<u64>,
    refusal: &Refusal,
    store: &Store,
    context: &NodeContext,
) -> Response {
    let time_s =
        context.get_wall_clock().get_command_time_s(context.get_wall_ms(), context.get_time_us());
    // `IdExpired` would not be final, and `Full` would deny an earlier attempt that was applied.
    if matches!(refusal, Refusal::Full(_)) && store.has_provisional_expiry(command, time_s) {
        return Response::Refused(Refusal::Unavailable);
    }
    let result = match part_fingerprint {
        Some(fingerprint) => store.find_part_result(command, fingerprint, time_s),
        None => store.find_result(command, time_s),
    };
    if depends_on_queue(store, &command.key, &command.request_id, result.as_ref()) {
        return Response::Refused(Refusal::Unavailable);
    }
    result.map_or_else(|| Response::Refused(refusal.clone()), Response::Write)
}

/// Returns whether a queued command may change the `result` that the records of `store` have for `request_id` on `key`.
fn depends_on_queue(
    store: &Store,
    key: &[u8],
    request_id: &Bytes,
    result: Option<&WriteResult>,
) -> bool {
    match result.map(|result| result.status) {
        None => store.is_id_queued(key, request_id),
        // These two are not stored, and describe the key's present state.
        Some(WriteStatus::IdExpired | WriteStatus::IdMismatch) => {
            store.find_queue_end(key).is_some()
        }
        Some(_) => false,
    }
}

fn scan_records(range: &Range, store: &Store, scan: &Scan) -> ScanPage {
    let mut page = store.scan(scan);
    page.next_start = page.next_start.or_else(|| find_next_range_start(range, scan));
    page
}

fn find_next_range_start(range: &Range, scan: &Scan) -> Option<Bytes> {
    range
        .data
        .interval
        .end
        .clone()
        .filter(|next_start| scan.end.as_ref().is_none_or(|end| next_start < end))
}

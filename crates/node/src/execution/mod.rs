//! Runs commands and reads on the state machines, and answers their requests.
//!
//! A poll yields one or two of them per range, each a chain of cache misses. So the polls of a flush only queue them, and
//! they then run in the same order, in groups whose memory is prefetched together. A busy node gives them to other
//! threads: see [`parallel`].

mod parallel;

use bytes::Bytes;
use epochkv_consensus::Release;
use epochkv_kv::{ACCESS_GROUP_SIZE, Access, Scan, Store};

pub(crate) use self::parallel::Executor;
pub use self::parallel::Parallelism;
use crate::context::NodeContext;
use crate::events::{Execution, Work};
use crate::execution_task::prefetch_group;
use crate::range::{Range, RangeTable};
use crate::requests::RequestRouter;
use crate::state_machine::{Contents, find_command};
use crate::{RangeCopy, Refusal, Request, Response};

/// Runs `executions` on this thread.
fn run_executions(
    executions: &[Execution],
    ranges: &mut RangeTable,
    requests: &mut RequestRouter,
    context: &mut NodeContext,
) {
    let mut groups = executions.chunks(ACCESS_GROUP_SIZE).peekable();
    groups.peek().into_iter().for_each(|group| prefetch_requests(group, requests));
    while let Some(group) = groups.next() {
        groups.peek().into_iter().for_each(|group| prefetch_requests(group, requests));
        prefetch_group(|| {
            group.iter().filter_map(|execution| find_access(execution, ranges, requests))
        });
        for &Execution { range, ref work, release } in group {
            let range = ranges.find_mut(range).expect("no range ends between its poll and here");
            match *work {
                Work::Command { ref instance, .. } => {
                    let request_number = instance.proposal.request_number;
                    if let Some(outcome) =
                        range.data.execute_instance(instance, context.get_time_us())
                        && let Some(latency_us) =
                            requests.finish_command(request_number, outcome, release, context)
                    {
                        range.data.record_write_latency(latency_us);
                    }
                }
                Work::Read { request_number } => {
                    answer_read(range, request_number, release, requests, context)
                }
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
    if let Some(response) = compute_response(range, request_number, requests, context) {
        requests.finish_request(request_number, response, release, context);
    }
}

fn prefetch_requests(group: &[Execution], requests: &RequestRouter) {
    for execution in group {
        match &execution.work {
            Work::Command { is_origin: false, .. } => {}
            Work::Command { instance, .. } => {
                requests.prefetch_request(instance.proposal.request_number)
            }
            Work::Read { request_number } => requests.prefetch_request(*request_number),
        }
    }
}

fn find_access<'a>(
    execution: &'a Execution,
    ranges: &'a RangeTable,
    requests: &'a RequestRouter,
) -> Option<(&'a Store, Access<'a>)> {
    let access = match &execution.work {
        Work::Command { instance, .. } => Access::Apply(find_command(instance)?),
        Work::Read { request_number } => match requests.find_request(*request_number)? {
            Request::Get(key) => Access::Get(key),
            _ => return None,
        },
    };
    Some((ranges.find(execution.range)?.data.durable.state.find_store()?, access))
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
        (Some(Request::Get(key)), Contents::Keys(store)) => Response::Get(store.get(key)),
        (Some(Request::Scan(_)), _) if !requests.has_response_room(request_number, context) => {
            Response::Refused(Refusal::Overloaded)
        }
        (Some(Request::Scan(scan)), Contents::Keys(store)) => {
            let mut page = store.scan(scan);
            page.next_start = page.next_start.or_else(|| find_next_range_start(range, scan));
            Response::Scan(page)
        }
        (Some(Request::Write(command)), Contents::Keys(store)) => {
            let refusal = requests.find_deferred_refusal(request_number)?;
            store
                .find_result(command)
                .map_or_else(|| Response::Refused(refusal.clone()), Response::Write)
        }
        (Some(Request::Query(query)), Contents::Configuration(state)) => {
            Response::Query(Box::new(state.query(query)))
        }
        (Some(Request::Copy(_)), Contents::Keys(store)) => {
            let copy = RangeCopy { epoch: range.get_epoch().clone(), store: store.clone() };
            Response::Copy(Box::new(copy))
        }
        (Some(Request::Copy(_)), Contents::Configuration(_)) => {
            Response::Refused(Refusal::Invalid("the configuration log has no keys".into()))
        }
        _ => return None,
    };
    Some(response)
}

fn find_next_range_start(range: &Range, scan: &Scan) -> Option<Bytes> {
    range
        .data
        .interval
        .end
        .clone()
        .filter(|next_start| scan.end.as_ref().is_none_or(|end| next_start < end))
}

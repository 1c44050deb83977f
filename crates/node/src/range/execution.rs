//! Runs commands and reads on the state machines, and answers their requests.
//!
//! A poll yields one or two of them per range, each a chain of cache misses. So the polls of a flush only queue them, and
//! they then run in the same order, in groups whose memory is prefetched together.

use bytes::Bytes;
use epochkv_consensus::{Instance, RangeId, Release};
use epochkv_kv::{ACCESS_GROUP_SIZE, Access, Scan, Store, prefetch_accesses, prefetch_value};

use super::{Contents, Outcome, Range, RangeData, RangeTable, find_command};
use crate::context::NodeContext;
use crate::{RangeCopy, Refusal, Request, Response};

#[derive(Debug)]
pub(super) enum Work {
    Command(Instance),
    Read { request_number: u64 },
}

/// A command or a read that its replica has released.
#[derive(Debug)]
pub(crate) struct Execution {
    pub(super) range: RangeId,
    pub(super) work: Work,
    pub(super) release: Release,
}

impl RangeTable {
    /// Runs the queued executions. It must follow every round of polls, before anything else uses a state machine.
    pub fn run_executions(&mut self, context: &mut NodeContext) {
        let mut executions = std::mem::take(&mut context.executions);
        for group in executions.chunks(ACCESS_GROUP_SIZE) {
            let accesses =
                || group.iter().filter_map(|execution| self.find_access(execution, context));
            accesses()
                .for_each(|(_, Access::Get(bytes) | Access::Apply(bytes))| prefetch_value(bytes));
            prefetch_accesses(accesses());
            for Execution { range, work, release } in group {
                let range = self.find_mut(*range).expect("no range ends between its poll and here");
                match work {
                    Work::Command(instance) => {
                        range.data.execute_instance(instance, *release, context)
                    }
                    Work::Read { request_number } => {
                        range.answer_read(*request_number, *release, context)
                    }
                }
            }
        }
        executions.clear();
        context.executions = executions;
    }

    fn find_access<'a>(
        &'a self,
        execution: &'a Execution,
        context: &'a NodeContext,
    ) -> Option<(&'a Store, Access<'a>)> {
        let access = match &execution.work {
            Work::Command(instance) => Access::Apply(find_command(instance)?),
            Work::Read { request_number } => {
                match context.requests.find_request(*request_number)? {
                    Request::Get(key) => Access::Get(key),
                    _ => return None,
                }
            }
        };
        Some((self.find(execution.range)?.data.durable.state.find_store()?, access))
    }
}

impl RangeData {
    pub(super) fn execute_instance(
        &mut self,
        instance: &Instance,
        release: Release,
        context: &mut NodeContext,
    ) {
        let (now_us, request_number) = (context.now_us, instance.proposal.request_number);
        let is_origin = self.named_index == Some(instance.proposal.origin);
        let volatile = &mut self.volatile;
        match self.durable.state.apply(self.id, instance) {
            Outcome::Write(result) => {
                volatile.sampler.record(
                    now_us,
                    find_command(instance).map_or(&[], epochkv_kv::get_encoded_key),
                );
                if is_origin
                    && let Some(latency_us) =
                        context.finish_request(request_number, Response::Write(result), release)
                {
                    volatile.write_latency_us = (15 * volatile.write_latency_us + latency_us) / 16;
                }
            }
            Outcome::Configuration(results) if is_origin => {
                context.finish_configuration_entry(request_number, results)
            }
            Outcome::Configuration(_) | Outcome::Horizon => {}
        }
    }
}

impl Range {
    fn answer_read(&self, request_number: u64, release: Release, context: &mut NodeContext) {
        let contents = &self.data.durable.state.contents;
        let response = match (context.requests.find_request(request_number), contents) {
            (Some(Request::Get(key)), Contents::Keys(store)) => Response::Get(store.get(key)),
            (Some(Request::Scan(_)), _) if !context.has_response_room(request_number) => {
                Response::Refused(Refusal::Overloaded)
            }
            (Some(Request::Scan(scan)), Contents::Keys(store)) => {
                let mut page = store.scan(scan);
                page.next_start = page.next_start.or_else(|| self.find_next_range_start(scan));
                Response::Scan(page)
            }
            (Some(Request::Write(command)), Contents::Keys(store)) => {
                let Some(refusal) = context.requests.find_deferred_refusal(request_number) else {
                    return;
                };
                store
                    .find_result(command)
                    .map_or_else(|| Response::Refused(refusal.clone()), Response::Write)
            }
            (Some(Request::Query(query)), Contents::Configuration(state)) => {
                Response::Query(Box::new(state.query(query)))
            }
            (Some(Request::Copy(_)), Contents::Keys(store)) => {
                let copy = RangeCopy { epoch: self.get_epoch().clone(), store: store.clone() };
                Response::Copy(Box::new(copy))
            }
            (Some(Request::Copy(_)), Contents::Configuration(_)) => {
                Response::Refused(Refusal::Invalid("the configuration log has no keys".into()))
            }
            _ => return,
        };
        context.finish_request(request_number, response, release);
    }

    fn find_next_range_start(&self, scan: &Scan) -> Option<Bytes> {
        self.data
            .interval
            .end
            .clone()
            .filter(|next_start| scan.end.as_ref().is_none_or(|end| next_start < end))
    }
}

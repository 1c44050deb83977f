//! Carries responses from the core thread to the connections that wait for them.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use epochkv_kv::prefetch_value;
use epochkv_node::{Refusal, Response, SMALL_PAYLOAD_BYTES};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;

use super::{Awaited, Charge, ClientMemory};
use crate::request_metrics::RequestMetrics;

struct ResponseQueue {
    /// The responses, and the charge for the large ones.
    responses: Mutex<(Vec<(u64, Response)>, Charge)>,
    notification: Notify,
    memory: ClientMemory,
    is_abandoned: AtomicBool,
    is_ordered: AtomicBool,
    /// Lives until the last request has been answered, also an abandoned one.
    _request_memory: Box<dyn Any + Send + Sync>,
}

/// The destination of the responses to submitted requests.
///
/// It holds at most one response per submitted request, so its owner bounds it by limiting the
/// requests whose response it has not yet received. A large response for which the connection has
/// no room is discarded.
#[derive(Clone)]
pub struct ResponseSink(Arc<ResponseQueue>);

/// Receives what is sent to one [`ResponseSink`]. Dropping it cancels the reads and large writes that
/// have not reached the node.
pub struct ResponseReceiver(Arc<ResponseQueue>);

pub(super) fn create_channel(
    memory: &ClientMemory,
    request_memory: impl Any + Send + Sync,
) -> (ResponseSink, ResponseReceiver) {
    let queue = Arc::new(ResponseQueue {
        responses: Mutex::new((Vec::new(), memory.create_charge(0, Awaited::Node))),
        notification: Notify::new(),
        memory: memory.clone(),
        is_abandoned: AtomicBool::new(false),
        is_ordered: AtomicBool::new(false),
        _request_memory: Box::new(request_memory),
    });
    (ResponseSink(queue.clone()), ResponseReceiver(queue))
}

impl ResponseSink {
    pub(super) fn get_client_id(&self) -> u32 {
        self.0.memory.get_id()
    }

    /// Notes that the client gets its responses in the order of its requests.
    pub fn set_ordered(&self) {
        self.0.is_ordered.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_ordered(&self) -> bool {
        self.0.is_ordered.load(Ordering::Relaxed)
    }

    pub(crate) fn is_abandoned(&self) -> bool {
        self.0.is_abandoned.load(Ordering::Relaxed)
    }

    /// Delivers one response under the caller's `tag`.
    pub fn send(&self, tag: u64, response: Response) {
        if self.push(tag, response) {
            self.0.notification.notify_one();
        }
    }

    /// Queues a response, and returns whether the receiver needs a notification.
    fn push(&self, tag: u64, mut response: Response) -> bool {
        if self.is_abandoned() {
            return false;
        }
        let (responses, charge) = &mut *self.0.responses.lock();
        match response.get_size() {
            ..=SMALL_PAYLOAD_BYTES => {}
            size if self.0.memory.request_room(size) => charge.increase(size),
            _ => response = response.into_discarded(),
        }
        responses.push((tag, response));
        responses.len() == 1
    }
}

impl ResponseReceiver {
    /// Waits for at least one response, and returns all that have arrived, with their tags.
    ///
    /// Cancelling the future loses no response.
    pub async fn receive(&mut self) -> Vec<(u64, Response)> {
        loop {
            let responses = self.take_available();
            if !responses.is_empty() {
                return responses;
            }
            self.0.notification.notified().await;
        }
    }

    /// Returns the responses that have arrived, without waiting. The caller takes over their charge.
    pub fn take_available(&mut self) -> Vec<(u64, Response)> {
        let (responses, charge) = &mut *self.0.responses.lock();
        charge.set_size(0);
        std::mem::take(responses)
    }
}

impl Drop for ResponseReceiver {
    fn drop(&mut self) {
        self.0.is_abandoned.store(true, Ordering::Relaxed);
        self.take_available();
    }
}

/// Who waits for a response, and since when.
pub struct Caller {
    pub(super) sink: ResponseSink,
    pub(super) tag: u64,
    pub(super) submitted_at: Instant,
    /// Whether the request only asks for the configuration. Its failure is none of a client's request.
    pub(super) is_query: bool,
}

impl Caller {
    /// Delivers a failure that does not come from the node, and records it in `metrics`.
    pub(super) fn send_response(&self, response: Response, now: Instant, metrics: &RequestMetrics) {
        metrics.record(now, (!self.is_query).then_some((&response, self.submitted_at, false)));
        self.sink.send(self.tag, response);
    }
}

struct PendingCall {
    caller: Caller,
    has_effect: bool,
    /// Whether the caller has been answered without the node, whose response is then dropped.
    is_expired: bool,
}

/// Maps the call IDs that the node sees to the callers' sinks and tags.
#[derive(Default)]
pub struct PendingRequests {
    callers: Slab<PendingCall>,
    sinks_to_notify: Vec<ResponseSink>,
    sequence_number: u32,
}

impl PendingRequests {
    /// Returns the call ID for a new request. The low half is its index; the high half makes it unique.
    pub fn register(&mut self, caller: Caller, has_effect: bool) -> u64 {
        self.sequence_number = self.sequence_number.wrapping_add(1);
        let call = PendingCall { caller, has_effect, is_expired: false };
        u64::from(self.sequence_number) << 32 | self.callers.insert(call) as u64
    }

    pub fn get_count(&self) -> usize {
        self.callers.len()
    }

    /// Answers the requests that were submitted before `cutoff`. The node keeps them, so a write's outcome is unknown.
    pub fn expire_requests(&mut self, cutoff: Instant, metrics: &RequestMetrics) {
        let now = Instant::now();
        for (_, call) in &mut self.callers {
            if call.caller.submitted_at < cutoff && !std::mem::replace(&mut call.is_expired, true) {
                let response = match call.has_effect {
                    true => Response::Unknown,
                    false => Response::Refused(Refusal::Unavailable),
                };
                call.caller.send_response(response, now, metrics);
            }
        }
    }

    /// Delivers `responses`, with one notification per sink.
    pub fn complete_requests(&mut self, responses: Vec<(u64, Response)>, metrics: &RequestMetrics) {
        if responses.is_empty() {
            return;
        }
        // The callers have left the cache during the round trip. In a loop of their own, the misses overlap.
        responses
            .iter()
            .for_each(|(call_id, _)| prefetch_value(&self.callers[*call_id as u32 as usize]));
        let samples = responses.iter().filter_map(|(call_id, response)| {
            let PendingCall { caller, is_expired, has_effect } =
                &self.callers[*call_id as u32 as usize];
            (!caller.is_query && !is_expired).then_some((
                response,
                caller.submitted_at,
                *has_effect,
            ))
        });
        metrics.record(Instant::now(), samples);
        for (call_id, response) in responses {
            let PendingCall { caller: Caller { sink, tag, .. }, is_expired, .. } =
                self.callers.remove(call_id as u32 as usize);
            if !is_expired && sink.push(tag, response) {
                self.sinks_to_notify.push(sink);
            }
        }
        for sink in self.sinks_to_notify.drain(..) {
            sink.0.notification.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::MemoryBudget;

    #[test]
    fn expired_request_gets_one_response() {
        let (sink, mut receiver) = create_channel(&MemoryBudget::new(0).create_account(), ());
        let (mut pending, metrics) = (PendingRequests::default(), RequestMetrics::default());
        let start = Instant::now();
        let cutoff = start + Duration::from_secs(1);
        let call_ids = [(0, start, true), (1, start, false), (2, cutoff, true)].map(
            |(tag, submitted_at, has_effect)| {
                pending.register(
                    Caller { sink: sink.clone(), tag, submitted_at, is_query: false },
                    has_effect,
                )
            },
        );
        pending.expire_requests(cutoff, &metrics);
        pending.expire_requests(cutoff, &metrics);
        let expected = [(0, Response::Unknown), (1, Response::Refused(Refusal::Unavailable))];
        assert_eq!(receiver.take_available(), expected);
        let response = Response::Refused(Refusal::Overloaded);
        pending.complete_requests(call_ids.map(|id| (id, response.clone())).into(), &metrics);
        assert_eq!((receiver.take_available(), pending.get_count()), (vec![(2, response)], 0));
    }
}

//! The queue from the other threads to the core thread.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use epochkv_node::{JobResult, Node, Refusal, Request, Response};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::faults::FaultInjector;
use super::responses::{self, Caller, ResponseReceiver, ResponseSink};
use super::throttle::Throttle;
use crate::request_metrics::RequestMetrics;

/// The largest count of requests that wait for the core thread.
const MAX_QUEUED_REQUESTS: usize = 65_536;

/// The most requests that one cycle takes. Each makes work for every replica, so under overload this keeps all nodes'
/// cycles short, and their heartbeats within the failure timeout.
const MAX_REQUESTS_PER_CYCLE: usize = 768;

/// Under overload, the age of the queue above which new requests are refused.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// A queue that stays longer than a cycle's share for this time is overload. Before that it may come from a burst or
/// a slow cycle, or from a hot range whose parts are about to move away, and drains by itself.
const MAX_BURST_DURATION: Duration = Duration::from_secs(2);

/// The largest total size of the keys and values that wait for the core thread.
const MAX_QUEUED_BYTES: usize = 128 << 20;

/// The largest count of calls that wait for the core thread. Further callers wait for a permit.
const MAX_QUEUED_CALLS: usize = 64;

/// Runs on the node, and returns the step that sends its result after the following sync.
type Call = Box<dyn FnOnce(&mut Node) -> Box<dyn FnOnce()> + Send>;

/// What the core thread takes from the queue in one cycle.
#[derive(Default)]
pub struct Inputs {
    /// In submission order.
    pub requests: Vec<(Request, Caller)>,
    pub job_results: Vec<JobResult>,
    pub calls: Vec<Call>,
}

#[derive(Default)]
struct Queue {
    requests: VecDeque<(Request, Caller)>,
    job_results: Vec<JobResult>,
    calls: Vec<Call>,
    request_bytes: usize,
    /// Since when the queue has been longer than a cycle's share.
    backlog_since: Option<Instant>,
    throttle: Throttle,
    /// Set while the core thread waits for input. Only then does a submission cost a system call.
    is_core_waiting: bool,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.requests.is_empty() && self.job_results.is_empty() && self.calls.is_empty()
    }

    fn admit_request(&mut self, request: &Request, now: Instant) -> bool {
        let is_delayed = self.backlog_since.is_some_and(|since| now > since + MAX_BURST_DURATION)
            && now.saturating_duration_since(self.requests[0].1.submitted_at) > MAX_QUEUE_DELAY;
        self.requests.len() < MAX_QUEUED_REQUESTS
            && self.request_bytes < MAX_QUEUED_BYTES
            && (!is_delayed || request.has_priority())
            && (request.is_administrative() || self.throttle.take_token(request.has_priority()))
    }

    fn push_request(&mut self, request: Request, caller: Caller) {
        if self.requests.len() >= MAX_REQUESTS_PER_CYCLE {
            self.backlog_since.get_or_insert(caller.submitted_at);
        }
        self.request_bytes += request.get_size();
        self.requests.push_back((request, caller));
    }

    /// Moves one cycle's share to `requests`.
    fn take_requests(&mut self, requests: &mut Vec<(Request, Caller)>) {
        let taken = self.requests.drain(..self.requests.len().min(MAX_REQUESTS_PER_CYCLE));
        requests.extend(taken.inspect(|(request, _)| self.request_bytes -= request.get_size()));
        self.backlog_since.take_if(|_| self.requests.len() <= MAX_REQUESTS_PER_CYCLE);
    }
}

struct Shared {
    queue: Mutex<Queue>,
    waker: Arc<mio::Waker>,
    faults: Option<FaultInjector>,
    metrics: RequestMetrics,
    call_permits: Arc<Semaphore>,
    cluster_id: OnceLock<u64>,
}

/// The way to reach the node from any thread.
#[derive(Clone)]
pub struct NodeHandle(Arc<Shared>);

impl NodeHandle {
    /// Creates the queue of the core thread that `waker` wakes.
    pub(super) fn new(waker: Arc<mio::Waker>, faults: Option<FaultInjector>) -> Self {
        Self(Arc::new(Shared {
            queue: Mutex::default(),
            waker,
            faults,
            metrics: RequestMetrics::default(),
            call_permits: Arc::new(Semaphore::new(MAX_QUEUED_CALLS)),
            cluster_id: OnceLock::new(),
        }))
    }

    /// Creates a sink for [`Self::submit`] and its receiver.
    pub fn create_response_channel() -> (ResponseSink, ResponseReceiver) {
        responses::create_channel()
    }

    /// Queues `requests` in order. Each gets exactly one response in `sink`, under its tag; when
    /// the queue is full that response is [`Refusal::Overloaded`].
    ///
    /// The iterator runs under the queue's lock, so it must not do any slow work.
    pub fn submit(&self, requests: impl IntoIterator<Item = (u64, Request)>, sink: &ResponseSink) {
        let submitted_at = Instant::now();
        self.update_queue(|queue| {
            queue.throttle.refill_tokens(submitted_at);
            for (tag, request) in requests {
                if !queue.admit_request(&request, submitted_at) {
                    let response = Response::Refused(Refusal::Overloaded);
                    self.0.metrics.record(submitted_at, [(&response, submitted_at)]);
                    sink.send(tag, response);
                    continue;
                }
                queue.push_request(request, Caller { sink: sink.clone(), tag, submitted_at });
            }
        });
    }

    /// Like [`Self::submit`], but leaves the first request that it would refuse, and all later ones, in `requests`.
    pub(super) fn submit_admitted(
        &self,
        requests: &mut VecDeque<(u64, Request)>,
        sink: &ResponseSink,
    ) {
        let submitted_at = Instant::now();
        self.update_queue(|queue| {
            queue.throttle.refill_tokens(submitted_at);
            while let Some((tag, request)) =
                requests.pop_front_if(|(_, request)| queue.admit_request(request, submitted_at))
            {
                queue.push_request(request, Caller { sink: sink.clone(), tag, submitted_at });
            }
        });
    }

    /// Submits one request and waits for its response.
    pub async fn execute(&self, request: Request) -> Response {
        let (sink, mut receiver) = Self::create_response_channel();
        self.submit([(0, request)], &sink);
        receiver.receive().await.swap_remove(0).1
    }

    /// Runs `function` on the core thread, and returns once the following batch is synced. It delays
    /// every request of the node, so it must be quick.
    ///
    /// If the core thread has failed, the future never ends; the process is then exiting.
    pub async fn call<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Node) -> R + Send + 'static,
    ) -> R {
        let permit = self.0.call_permits.clone().acquire_owned().await;
        let (sender, receiver) = oneshot::channel();
        let call: Call = Box::new(move |node| {
            let result = function(node);
            drop(permit);
            Box::new(move || drop(sender.send(result)))
        });
        self.update_queue(|queue| queue.calls.push(call));
        match receiver.await {
            Ok(result) => result,
            Err(_) => std::future::pending().await,
        }
    }

    /// Returns the cluster's identity, which never changes once the node has one.
    pub async fn get_cluster_id(&self) -> Option<u64> {
        if let Some(&cluster_id) = self.0.cluster_id.get() {
            return Some(cluster_id);
        }
        let cluster_id = self.call(|node| node.get_cluster_id()).await?;
        Some(*self.0.cluster_id.get_or_init(|| cluster_id))
    }

    /// Returns `None` unless the configuration enables fault injection.
    pub fn get_faults(&self) -> Option<&FaultInjector> {
        self.0.faults.as_ref()
    }

    /// Returns the latency and the outcomes of all submitted requests.
    pub fn get_request_metrics(&self) -> &RequestMetrics {
        &self.0.metrics
    }

    pub(super) fn submit_job_result(&self, result: JobResult) {
        self.update_queue(|queue| queue.job_results.push(result));
    }

    /// For the core thread: returns false if there is input; otherwise the next input wakes the poll.
    pub(super) fn request_wake_up(&self) -> bool {
        let mut queue = self.0.queue.lock();
        queue.is_core_waiting = queue.is_empty();
        queue.is_core_waiting
    }

    pub(super) fn has_inputs(&self) -> bool {
        !self.0.queue.lock().is_empty()
    }

    /// For the core thread: moves one cycle's share of the queue to `inputs`, which must be empty, and sets the
    /// processing delay that limits further requests. Returns whether requests remain.
    pub(super) fn take_inputs(&self, inputs: &mut Inputs, processing_delay_ms: u16) -> bool {
        let mut queue = self.0.queue.lock();
        queue.throttle.delay_ms = processing_delay_ms;
        queue.take_requests(&mut inputs.requests);
        std::mem::swap(&mut queue.job_results, &mut inputs.job_results);
        std::mem::swap(&mut queue.calls, &mut inputs.calls);
        queue.is_core_waiting = false;
        !queue.requests.is_empty()
    }

    fn update_queue(&self, update: impl FnOnce(&mut Queue)) {
        let mut queue = self.0.queue.lock();
        update(&mut queue);
        let is_core_waiting = !queue.is_empty() && std::mem::take(&mut queue.is_core_waiting);
        drop(queue);
        if is_core_waiting && let Err(error) = self.0.waker.wake() {
            tracing::error!(%error, "cannot wake the core thread");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_queue_refuses_requests_only_after_a_lasting_backlog() {
        let (mut queue, start) = (Queue::default(), Instant::now());
        let (request, (sink, _)) = (Request::Get("key".into()), responses::create_channel());
        for tag in 0..2 * MAX_REQUESTS_PER_CYCLE as u64 {
            queue.push_request(
                request.clone(),
                Caller { sink: sink.clone(), tag, submitted_at: start },
            );
        }
        assert!(queue.admit_request(&request, start + 2 * MAX_QUEUE_DELAY));
        assert!(!queue.admit_request(&request, start + 2 * MAX_BURST_DURATION));
        queue.take_requests(&mut Vec::new());
        assert!(queue.admit_request(&request, start + 2 * MAX_BURST_DURATION));
    }
}

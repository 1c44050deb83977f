//! The queue from the other threads to the core thread.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU8, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use epochkv_kv::DeadlineTime;
use epochkv_node::{ClusterVersion, Intake, JobResult, Node, Refusal, Request, Response};
use epochkv_platform::FaultInjector;
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Notify, Semaphore, oneshot};

use super::large_writes::LargeWrites;
use super::request_queue::RequestQueue;
use super::responses::{self, Caller, ResponseReceiver, ResponseSink};
use super::{ClientMemory, MemoryBudget};
use crate::request_metrics::RequestMetrics;
use crate::watches::WatchQueue;

/// The time after which a core thread that does not answer counts as stalled.
pub const CORE_TIMEOUT: Duration = Duration::from_secs(3);

/// A cycle takes large writes until they reach this size, so that it stays short.
const MAX_WRITE_BYTES_PER_CYCLE: usize = 4 << 20;

/// The largest count of calls that wait for the core thread. Further callers wait for a permit.
const MAX_QUEUED_CALLS: usize = 64;

const NO_OFFSET: i64 = i64::MIN;

/// Runs on the node, and returns the step that sends its result after the following sync.
type Call = Box<dyn FnOnce(&mut Node) -> Box<dyn FnOnce() + Send> + Send>;

/// What the core thread takes from the queue in one cycle.
#[derive(Default)]
pub struct Inputs {
    /// In submission order for each client, apart from large writes.
    pub requests: Vec<(Request, Caller)>,
    pub job_results: Vec<JobResult>,
    pub calls: Vec<Call>,
}

#[derive(Default)]
struct Queue {
    requests: RequestQueue,
    large_writes: LargeWrites,
    job_results: Vec<JobResult>,
    calls: Vec<Call>,
    /// What the node last said that it takes.
    intake: Intake,
    /// Whether the log thread or the transport thread has something for the core thread.
    has_event: bool,
    /// Set while the core thread waits for input. Only then does a submission cost a system call.
    is_core_waiting: bool,
}

impl Queue {
    /// Returns whether the core thread would take nothing.
    fn is_empty(&self) -> bool {
        let has_large_write = !self.large_writes.is_empty() && self.intake.large_write_bytes > 0;
        (self.intake.request_count == 0 || (self.requests.get_length() == 0 && !has_large_write))
            && self.job_results.is_empty()
            && self.calls.is_empty()
            && !self.has_event
    }

    fn admit_request(&mut self, request: &Request, sink: &ResponseSink) -> bool {
        self.requests.admit_request(request, sink.get_client_id(), self.intake)
    }

    fn push_request(&mut self, request: Request, caller: Caller) {
        match LargeWrites::is_large_write(&request) {
            true => self.large_writes.push_write(request, caller),
            false => self.requests.push_request(request, caller),
        }
    }

    /// Moves large writes to `requests` until they reach the node's intake or a cycle's share, and returns their count.
    fn take_large_writes(&mut self, requests: &mut Vec<(Request, Caller)>, now: Instant) -> usize {
        let (mut size, mut count) = (0, 0);
        while size < self.intake.large_write_bytes.min(MAX_WRITE_BYTES_PER_CYCLE)
            && count < self.intake.request_count.div_ceil(2)
            && let Some(write) = self.large_writes.take_write(now)
        {
            (size, count) = (size + write.0.get_size(), count + 1);
            requests.push(write);
        }
        count
    }
}

/// Returns the monotonic time plus `offset_ms`, unless that is [`NO_OFFSET`].
fn find_time_ms(offset_ms: &AtomicI64) -> Option<u64> {
    let offset_ms = offset_ms.load(Ordering::Relaxed);
    (offset_ms != NO_OFFSET).then(|| {
        (epochkv_platform::clock::get_monotonic_us() / 1000).saturating_add_signed(offset_ms)
    })
}

struct HandleState {
    queue: Mutex<Queue>,
    /// The core thread waits on one of these two.
    waker: Arc<mio::Waker>,
    input_arrival: Condvar,
    faults: Option<FaultInjector>,
    metrics: RequestMetrics,
    transport_counters: Arc<epochkv_transport::TransportCounters>,
    call_permits: Arc<Semaphore>,
    stall_report: Notify,
    /// Set by any call, such as the periodic health check, so that no request waits for a stalled disk to read it.
    cluster_id: Arc<OnceLock<u64>>,
    /// [`Node::get_request_id_offset_ms`], or [`NO_OFFSET`].
    request_id_offset_ms: AtomicI64,
    /// [`Node::find_deadline_time`].
    deadline_time: Mutex<Option<(DeadlineTime, u64)>>,
    cluster_version: AtomicU8,
    is_isolated: AtomicBool,
    memory_budget: MemoryBudget,
    watch_queue: WatchQueue,
}

/// The way to reach the node from any thread.
#[derive(Clone)]
pub struct NodeHandle(Arc<HandleState>);

impl NodeHandle {
    /// Creates the queue of the core thread that `waker` wakes.
    pub(super) fn new(
        waker: Arc<mio::Waker>,
        faults: Option<FaultInjector>,
        buffer_bytes: usize,
    ) -> Self {
        Self(Arc::new(HandleState {
            queue: Mutex::default(),
            waker,
            input_arrival: Condvar::new(),
            faults,
            metrics: RequestMetrics::default(),
            transport_counters: Arc::default(),
            call_permits: Arc::new(Semaphore::new(MAX_QUEUED_CALLS)),
            stall_report: Notify::new(),
            cluster_id: Arc::default(),
            request_id_offset_ms: AtomicI64::new(NO_OFFSET),
            deadline_time: Mutex::default(),
            cluster_version: AtomicU8::new(ClusterVersion::V1.0),
            is_isolated: AtomicBool::new(false),
            memory_budget: MemoryBudget::new(buffer_bytes),
            watch_queue: WatchQueue::default(),
        }))
    }

    /// Returns the memory that all client connections share.
    pub fn get_memory_budget(&self) -> &MemoryBudget {
        &self.0.memory_budget
    }

    /// Creates a sink for [`Self::submit`] and its receiver, for the connection with the account `memory`.
    pub fn create_response_channel(memory: &ClientMemory) -> (ResponseSink, ResponseReceiver) {
        responses::create_channel(memory, ())
    }

    /// Queues `requests`. Each gets exactly one response in `sink`, under its tag; when the queue
    /// is full that response is [`Refusal::Saturated`].
    ///
    /// The iterator runs under the queue's lock, so it must not do any slow work.
    pub fn submit(
        &self,
        requests: impl IntoIterator<Item = (u64, Request), IntoIter: ExactSizeIterator>,
        sink: &ResponseSink,
    ) {
        let (requests, submitted_at) = (requests.into_iter(), Instant::now());
        self.update_queue(|queue| {
            for (tag, request) in requests {
                let is_query = matches!(request, Request::Query(_));
                let caller = Caller { sink: sink.clone(), tag, submitted_at, is_query };
                match queue.admit_request(&request, sink) {
                    true => queue.push_request(request, caller),
                    false => self.refuse_request(caller, Refusal::Saturated, submitted_at),
                }
            }
        });
    }

    fn refuse_request(&self, caller: Caller, refusal: Refusal, now: Instant) {
        caller.send_response(Response::Refused(refusal), now, &self.0.metrics);
    }

    /// For the core thread after a wait for its disk: refuses the requests that were queued before `cutoff`.
    pub(super) fn expire_requests(&self, cutoff: Instant) {
        let now = Instant::now();
        let is_expired = |caller: &Caller| caller.submitted_at < cutoff;
        let refuse = |caller| self.refuse_request(caller, Refusal::Unavailable, now);
        let Queue { requests, large_writes, .. } = &mut *self.0.queue.lock();
        requests.remove_oldest(is_expired, refuse);
        large_writes.remove_oldest(is_expired, refuse);
    }

    /// Like [`Self::submit`], but leaves the first request that it would refuse, and all later ones, in `requests`.
    pub(super) fn submit_admitted(
        &self,
        requests: &mut VecDeque<(u64, Request)>,
        sink: &ResponseSink,
    ) {
        let submitted_at = Instant::now();
        self.update_queue(|queue| {
            while let Some((tag, request)) =
                requests.pop_front_if(|(_, request)| queue.admit_request(request, sink))
            {
                queue.push_request(
                    request,
                    Caller { sink: sink.clone(), tag, submitted_at, is_query: false },
                );
            }
        });
    }

    /// Submits one request of an operator and waits for its response.
    pub async fn execute(&self, request: Request) -> Response {
        self.execute_for(&self.0.memory_budget.create_account(), request, ()).await
    }

    /// Submits one request of the connection with the account `memory`, and waits for its response.
    ///
    /// `request_memory` is dropped once the node has dropped the request, also if the caller stops waiting earlier.
    pub async fn execute_for(
        &self,
        memory: &ClientMemory,
        request: Request,
        request_memory: impl Any + Send + Sync,
    ) -> Response {
        let (sink, mut receiver) = responses::create_channel(memory, request_memory);
        self.submit([(0, request)], &sink);
        receiver.receive().await.swap_remove(0).1
    }

    /// Runs `function` on the core thread, and returns once the state that it leaves is synced. It delays
    /// every request of the node, so it must be quick.
    ///
    /// If the core thread has failed, the future never ends; the process is then exiting.
    pub async fn call<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Node) -> R + Send + 'static,
    ) -> R {
        let permit = self.0.call_permits.clone().acquire_owned().await;
        let (sender, receiver) = oneshot::channel();
        let known_cluster_id = self.0.cluster_id.clone();
        let call: Call = Box::new(move |node| {
            let (result, cluster_id) = (function(node), node.get_cluster_id());
            drop(permit);
            Box::new(move || {
                if let Some(cluster_id) = cluster_id {
                    known_cluster_id.get_or_init(|| cluster_id);
                }
                drop(sender.send(result));
            })
        });
        self.update_queue(|queue| queue.calls.push(call));
        match receiver.await {
            Ok(result) => result,
            Err(_) => std::future::pending().await,
        }
    }

    /// Like [`Self::read_status`], but returns `None` if the core thread or its disk has stalled. `function` may still run later.
    pub async fn call_with_timeout<R: Send + 'static>(
        &self,
        function: impl FnOnce(&Node) -> R + Send + 'static,
    ) -> Option<R> {
        tokio::time::timeout(CORE_TIMEOUT, self.read_status(function)).await.ok()
    }

    /// Runs `future`, and returns `None` instead if the core thread reports meanwhile that its disk has stalled.
    pub async fn run_unless_stalled<R>(&self, future: impl Future<Output = R>) -> Option<R> {
        tokio::select! {
            biased;
            result = future => Some(result),
            () = self.0.stall_report.notified() => None,
        }
    }

    /// For the core thread, at intervals while it has waited for one sync for over [`CORE_TIMEOUT`].
    pub(super) fn report_stall(&self) {
        self.0.stall_report.notify_waiters();
    }

    /// Returns the cluster's identity, which never changes once the node has one.
    pub async fn get_cluster_id(&self) -> Option<u64> {
        if let Some(&cluster_id) = self.0.cluster_id.get() {
            return Some(cluster_id);
        }
        self.call(|node| node.get_cluster_id()).await
    }

    pub(super) fn set_request_id_offset(&self, offset_ms: Option<i64>) {
        self.0.request_id_offset_ms.store(offset_ms.unwrap_or(NO_OFFSET), Ordering::Relaxed);
    }

    /// For the core thread: publishes [`Node::find_deadline_time`].
    pub fn set_deadline_time(&self, time: Option<(DeadlineTime, u64)>) {
        *self.0.deadline_time.lock() = time;
    }

    /// For the core thread: publishes the cluster version.
    pub fn set_cluster_version(&self, version: ClusterVersion) {
        self.0.cluster_version.store(version.0, Ordering::Relaxed);
    }

    /// Returns the cluster version that the core thread has published.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        ClusterVersion(self.0.cluster_version.load(Ordering::Relaxed))
    }

    /// For the core thread: publishes [`Node::is_isolated`].
    pub fn set_isolated(&self, is_isolated: bool) {
        self.0.is_isolated.store(is_isolated, Ordering::Relaxed);
    }

    /// Returns [`Node::is_isolated`] as of the core thread's latest cycle.
    pub fn is_isolated(&self) -> bool {
        self.0.is_isolated.load(Ordering::Relaxed)
    }

    /// Returns whether the cluster version permits [`Request::Batch`].
    pub fn supports_batches(&self) -> bool {
        self.get_cluster_version() >= ClusterVersion::V5
    }

    /// Returns the Unix time for a new request ID that the cluster accepts, once the node knows it.
    pub fn find_request_id_time_ms(&self) -> Option<u64> {
        find_time_ms(&self.0.request_id_offset_ms)
    }

    /// Returns the time of deadlines, once the node has readings of the other clocks.
    pub fn find_deadline_time(&self) -> Option<DeadlineTime> {
        let (time, published_at_us) = self.0.deadline_time.lock().clone()?;
        let now_ms = epochkv_platform::clock::get_monotonic_us() / 1000;
        Some(time.add_elapsed_time(now_ms.saturating_sub(published_at_us / 1000)))
    }

    /// Like [`Self::find_request_id_time_ms`], with this machine's time until then.
    pub fn get_request_id_time_ms(&self) -> u64 {
        self.find_request_id_time_ms().unwrap_or_else(epochkv_client::get_unix_ms)
    }

    /// Returns `None` unless the configuration enables fault injection.
    pub fn get_faults(&self) -> Option<&FaultInjector> {
        self.0.faults.as_ref()
    }

    /// Returns the latency and the outcomes of all submitted requests.
    pub fn get_request_metrics(&self) -> &RequestMetrics {
        &self.0.metrics
    }

    /// Returns the counts of the bytes and datagrams between this node and its peers.
    pub fn get_transport_counters(&self) -> &Arc<epochkv_transport::TransportCounters> {
        &self.0.transport_counters
    }

    pub(super) fn get_watch_queue(&self) -> &WatchQueue {
        &self.0.watch_queue
    }

    pub(super) fn notify_event(&self) {
        self.update_queue(|queue| queue.has_event = true);
    }

    pub(super) fn submit_job_result(&self, result: JobResult) {
        self.update_queue(|queue| queue.job_results.push(result));
    }

    /// For the core thread: returns false if there is input; otherwise the next input wakes the poll.
    pub(super) fn request_wake_up(&self, intake: Intake) -> bool {
        let mut queue = self.0.queue.lock();
        queue.intake = intake;
        queue.is_core_waiting = queue.is_empty();
        queue.is_core_waiting
    }

    /// For the core thread while it has no poll: waits for input, at most for `timeout`.
    pub(super) fn wait_for_inputs(&self, timeout: Duration, intake: Intake) {
        let mut queue = self.0.queue.lock();
        queue.intake = intake;
        if queue.is_empty() && !timeout.is_zero() {
            self.0.input_arrival.wait_for(&mut queue, timeout);
        }
    }

    pub(super) fn has_inputs(&self, intake: Intake) -> bool {
        let mut queue = self.0.queue.lock();
        queue.intake = intake;
        !queue.is_empty()
    }

    /// For the core thread: moves what `intake` permits to `inputs`, which must be empty. Returns the count of the
    /// requests that remain.
    pub(super) fn take_inputs(&self, inputs: &mut Inputs, intake: Intake) -> usize {
        let mut queue = self.0.queue.lock();
        queue.intake = intake;
        let mut count = intake.request_count;
        if !queue.large_writes.is_empty() {
            let now = Instant::now();
            queue.large_writes.remove_expired(now, |caller| {
                self.refuse_request(caller, Refusal::Overloaded, now)
            });
            count -= queue.take_large_writes(&mut inputs.requests, now);
        }
        queue.requests.take_requests(&mut inputs.requests, count);
        std::mem::swap(&mut queue.job_results, &mut inputs.job_results);
        std::mem::swap(&mut queue.calls, &mut inputs.calls);
        (queue.is_core_waiting, queue.has_event) = (false, false);
        queue.requests.get_length()
    }

    fn update_queue(&self, update: impl FnOnce(&mut Queue)) {
        let mut queue = self.0.queue.lock();
        update(&mut queue);
        let is_core_waiting = !queue.is_empty() && std::mem::take(&mut queue.is_core_waiting);
        drop(queue);
        self.0.input_arrival.notify_one();
        if is_core_waiting && let Err(error) = self.0.waker.wake() {
            tracing::error!(%error, "cannot wake the core thread");
        }
    }
}

#[cfg(any(test, feature = "test-support"))]
impl NodeHandle {
    /// Creates the handle of an initialized node whose requests the test answers.
    pub fn create_without_core() -> Self {
        let poll = mio::Poll::new().unwrap();
        let waker = mio::Waker::new(poll.registry(), mio::Token(0)).unwrap();
        let handle = Self::new(Arc::new(waker), None, 1 << 30);
        handle.0.cluster_id.set(1).unwrap();
        handle
    }

    /// Returns the queued requests, each with its tag and its sink.
    pub fn take_requests(&self) -> Vec<(Request, u64, ResponseSink)> {
        let mut inputs = Inputs::default();
        while self.take_inputs(&mut inputs, Intake::default()) > 0 {}
        inputs
            .requests
            .into_iter()
            .map(|(request, caller)| (request, caller.tag, caller.sink))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use epochkv_kv::{Command, Operation};

    use super::*;

    const CYCLE_REQUEST_COUNT: usize = 768;
    const INTAKE: Intake = Intake {
        request_count: CYCLE_REQUEST_COUNT,
        large_write_bytes: 0,
        max_queue_length: 4 * CYCLE_REQUEST_COUNT,
        max_read_queue_length: 2 * CYCLE_REQUEST_COUNT,
        min_cycle_interval_us: 0,
    };

    fn create_read() -> Request {
        Request::Get("key".into())
    }

    fn create_write() -> Request {
        let operation = Operation::Add { delta: 1, min: None, max: None, if_present: false };
        Request::Write(Command { key: "key".into(), request_id: "id".into(), operation })
    }

    fn create_overloaded_node() -> NodeHandle {
        let node = NodeHandle::create_without_core();
        node.take_inputs(&mut Inputs::default(), INTAKE);
        node
    }

    /// Submits `requests` on a new connection, with `tag`. Returns the connection, and the count of refusals.
    fn submit_requests(
        node: &NodeHandle,
        tag: u64,
        requests: Vec<Request>,
    ) -> (ResponseReceiver, usize) {
        let memory = node.get_memory_budget().create_account();
        let _charge =
            memory.create_charge(requests.len() * crate::REQUEST_OVERHEAD, crate::Awaited::Node);
        let (sink, mut receiver) = NodeHandle::create_response_channel(&memory);
        node.submit(requests.into_iter().map(|request| (tag, request)), &sink);
        let refusal_count = receiver.take_available().len();
        (receiver, refusal_count)
    }

    #[test]
    fn client_within_its_share_passes_a_full_queue() {
        for request_count in [1, CYCLE_REQUEST_COUNT / 2] {
            let node = create_overloaded_node();
            let (_greedy, refusal_count) = submit_requests(&node, 0, vec![create_write(); 10_000]);
            assert_eq!(refusal_count, 10_000 - INTAKE.max_queue_length);
            let (_modest, refusal_count) =
                submit_requests(&node, 1, vec![create_read(); request_count]);
            assert_eq!(refusal_count, 0);
            let mut inputs = Inputs::default();
            node.take_inputs(&mut inputs, INTAKE);
            let taken_count = inputs.requests.iter().filter(|(_, caller)| caller.tag == 1).count();
            assert_eq!((taken_count, inputs.requests.len()), (request_count, CYCLE_REQUEST_COUNT));
        }
    }

    #[test]
    fn reads_are_refused_before_writes_and_keep_an_eighth() {
        let node = create_overloaded_node();
        let mut requests = vec![create_read(); INTAKE.max_read_queue_length];
        requests.extend((0..700).flat_map(|_| [create_write(), create_read(), create_read()]));
        let (_receiver, refusal_count) = submit_requests(&node, 0, requests);
        assert_eq!(refusal_count, 1_400 - 100);
        let taken = node.take_requests();
        assert_eq!(taken.iter().filter(|(request, ..)| request.has_effect()).count(), 700);
    }

    #[test]
    fn abandoned_reads_do_not_reach_the_node() {
        let node = create_overloaded_node();
        drop(submit_requests(&node, 0, vec![create_read(); 2 * CYCLE_REQUEST_COUNT]));
        let mut inputs = Inputs::default();
        let queue_length = node.take_inputs(&mut inputs, INTAKE);
        assert_eq!((inputs.requests.len(), queue_length), (0, CYCLE_REQUEST_COUNT));
    }
}

//! One `Execute` stream to one address, with its send queue and its health.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use epochkv_kv::MAX_KEY_SIZE;
use http_body_util::BodyExt;
use prost::Message;
use tokio::sync::mpsc;
use tokio_stream::{StreamExt, wrappers::ReceiverStream};
use tonic::{Streaming, codegen::http, metadata::MetadataValue};
use tower::ServiceExt;

use super::{
    Event,
    send_window::SendWindow,
    silence_monitor::{SilenceMonitor, check_connectivity},
};
use crate::{
    Error, ReadShedder, Refusal, RefusalReason,
    proto::{self, RequestBatch, ResponseBatch, key_value_client::KeyValueClient},
    socket_monitor::SocketMonitor,
    transport::{Connection, Connector, MAX_RESPONSE_SIZE},
};

/// The tag of a probe. No request has it.
pub(super) const PROBE_TAG: u64 = 0;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const OPEN_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time between two replacements of a stream whose node reaches no majority.
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The count of batches between the queue and the socket.
const CHANNEL_CAPACITY: usize = 32;
/// A shedding queue admits reads up to the count of requests in flight divided by this. It then holds a fraction of a round
/// trip, and writes have the rest of the longest wait.
const IN_FLIGHT_PER_QUEUED_READ: usize = 4;
/// The size above which no further request joins a batch.
const TARGET_BATCH_SIZE: usize = 512 << 10;
/// The largest size of a request's field number and length in a batch.
const REQUEST_PREFIX_SIZE: usize = 6;

/// What the nodes accept in one message and on one stream.
#[derive(Clone, Copy)]
pub(super) struct BatchLimits {
    max_length: usize,
    /// The count of unanswered requests at which a node stops reading the stream.
    max_unanswered_count: usize,
    /// The largest encoded request that fits in a batch of its own.
    pub(super) max_request_size: usize,
}

impl BatchLimits {
    pub(super) fn new(
        max_batch_requests: u64,
        max_message_bytes: u64,
        max_requests_per_connection: u64,
    ) -> Self {
        Self {
            max_unanswered_count: max_requests_per_connection.max(1) as usize,
            max_length: proto::MAX_BATCH_LENGTH.min(max_batch_requests as usize),
            max_request_size: (max_message_bytes as usize).saturating_sub(REQUEST_PREFIX_SIZE),
        }
    }
}

/// The position of a [`NodeConnection`] in the router.
pub(super) type ConnectionIndex = usize;

/// When the latest bytes of an incomplete response batch arrived. Clones share it.
#[derive(Clone, Default)]
pub(super) struct PartialBatchTime(Arc<Mutex<Option<Instant>>>);

impl PartialBatchTime {
    pub(super) fn set_time(&self, time: Option<Instant>) {
        *self.0.lock().expect("no holder of the lock panics") = time;
    }

    fn get_time(&self) -> Option<Instant> {
        *self.0.lock().expect("no holder of the lock panics")
    }
}

enum State {
    Closed,
    Opening,
    Open(mpsc::Sender<RequestBatch>),
    /// The client has ended its side. The node answers the requests that it has, and then ends the stream.
    Closing,
}

/// The dispatcher's side of a stream. The stream is opened when a request needs it.
pub(super) struct NodeConnection {
    pub(super) address: String,
    /// Whether the node is known to be in the client's region.
    pub(super) is_local: bool,
    /// Whether a node advertises the address. Any other may be a tunnel or a load balancer.
    pub(super) is_advertised: bool,
    /// Whether a stream has ever opened.
    pub(super) has_opened: bool,
    /// Requests that have not left the client.
    pub(super) queue: VecDeque<proto::Request>,
    /// Whether the last flush left requests in the queue of an open stream.
    pub(super) is_congested: bool,
    /// Whether the stream is congested, and the overload has lasted long enough to refuse the requests that wait.
    pub(super) is_shedding: bool,
    pub(super) partial_batch_time: PartialBatchTime,
    /// The time until which a large request may be on its way to the node.
    pub(super) uploads_until: Option<Instant>,
    state: State,
    /// The shortest time that a stream took to open, which measures the distance to the node.
    open_duration: Duration,
    /// The requests that were sent on the open stream and have no response.
    unanswered_count: usize,
    /// That count after the latest flush. Responses arrive in batches, which lower it until the next one.
    flushed_count: usize,
    window: SendWindow,
    read_shedder: ReadShedder,
    /// Set while the node is suspected: the time of the next probe.
    probe_at: Option<Instant>,
    last_result_at: Option<Instant>,
    last_response_at: Option<Instant>,
    reconnect_at: Option<Instant>,
    replaced_at: Option<Instant>,
}

impl NodeConnection {
    pub(super) fn new(address: String) -> Self {
        Self {
            address,
            is_local: false,
            is_advertised: false,
            has_opened: false,
            queue: VecDeque::new(),
            is_congested: false,
            is_shedding: false,
            partial_batch_time: PartialBatchTime::default(),
            uploads_until: None,
            state: State::Closed,
            open_duration: OPEN_TIMEOUT,
            unanswered_count: 0,
            flushed_count: 0,
            window: SendWindow::default(),
            read_shedder: ReadShedder::default(),
            probe_at: None,
            last_result_at: None,
            last_response_at: None,
            reconnect_at: None,
            replaced_at: None,
        }
    }

    pub(super) fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_) | State::Closing)
    }

    pub(super) fn get_open_duration(&self) -> Duration {
        self.open_duration
    }

    pub(super) fn is_suspected(&self) -> bool {
        self.probe_at.is_some()
    }

    pub(super) fn record_response(&mut self, now: Instant) {
        self.last_response_at = Some(now);
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
    }

    /// Returns whether the node's process runs: it has answered a request or a probe recently, if only with a refusal.
    pub(super) fn is_responding(&self, now: Instant) -> bool {
        self.last_response_at.is_some_and(|response_at| now < response_at + 2 * PROBE_INTERVAL)
    }

    /// Records a refusal because the node's queue is full.
    pub(super) fn record_saturation(&mut self, now: Instant) {
        self.window.record_refusal(self.flushed_count.saturating_sub(1), now);
    }

    fn is_saturated(&self, now: Instant) -> bool {
        self.window.get_limit(now).is_some()
    }

    /// Returns whether neither the node nor its stream holds requests back.
    pub(super) fn has_capacity(&self, now: Instant) -> bool {
        !self.is_congested && !self.is_saturated(now)
    }

    /// Returns whether a further request would wait for the window of a saturated node, or in a queue that overflows.
    pub(super) fn is_full(&self, now: Instant) -> bool {
        let count = self.unanswered_count + self.queue.len();
        self.is_shedding || self.window.get_limit(now).is_some_and(|limit| count >= limit)
    }

    /// Returns whether a request may join the queue. Under lasting overload, reads leave most of the queue to writes.
    pub(super) fn admit_request(&mut self, is_read: bool) -> bool {
        if !is_read {
            self.read_shedder.record_write();
            return true;
        }
        !self.is_shedding
            || self.queue.len() < self.flushed_count / IN_FLIGHT_PER_QUEUED_READ
            || self.read_shedder.admit_read()
    }

    /// Returns whether no request at all has had a result for `duration`.
    pub(super) fn is_silent(&self, now: Instant, duration: Duration) -> bool {
        self.last_result_at.is_none_or(|result_at| result_at + duration <= now)
    }

    pub(super) fn record_result(&mut self, now: Instant) {
        (self.probe_at, self.last_result_at) = (None, Some(now));
        self.window.record_result(now);
    }

    pub(super) fn mark_suspected(&mut self, now: Instant) {
        self.probe_at.get_or_insert(now + PROBE_INTERVAL);
    }

    /// Returns whether a response batch has been arriving for `duration`, as a large one does on a slow link.
    pub(super) fn is_receiving_slowly(&self, now: Instant, duration: Duration) -> bool {
        self.last_response_at.is_none_or(|response_at| response_at + duration <= now)
            && self.partial_batch_time.get_time().is_some_and(|time| now < time + duration)
    }

    /// Returns whether a large request or response may be in transit, which delays a health check on a slow link.
    pub(super) fn has_large_transfer(&self, now: Instant) -> bool {
        self.uploads_until.is_some_and(|until| now < until)
            || self.partial_batch_time.get_time().is_some()
    }

    /// Suspects the node if no request at all has had a result for `duration`, and none is arriving.
    pub(super) fn suspect_if_silent(&mut self, now: Instant, duration: Duration) {
        if self.is_silent(now, duration) && !self.is_receiving_slowly(now, duration) {
            self.mark_suspected(now);
        }
    }

    /// Handles an answer without a result. Ends the stream to a suspected node that may be behind a load balancer, which can
    /// give the next connection to another node.
    pub(super) fn replace_unavailable_stream(&mut self, now: Instant) {
        let is_due = self.replaced_at.is_none_or(|instant| instant + REPLACEMENT_INTERVAL <= now);
        if is_due && !self.is_advertised && self.is_suspected() && self.is_open() {
            (self.state, self.replaced_at) = (State::Closing, Some(now));
        }
    }

    /// Queues a read of `key` if a probe is due. A read needs a majority, so its result shows that
    /// the node reaches its peers too, and no caller waits for it.
    pub(super) fn send_probe(&mut self, now: Instant, key: &Bytes) {
        if self.probe_at.is_some_and(|probe_at| probe_at <= now) && !key.is_empty() {
            self.probe_at = Some(now + PROBE_INTERVAL);
            self.queue_probe(key);
        }
    }

    /// Makes the next flush open an unused stream, with a read of `key`. A suspected node is left to its probes.
    pub(super) fn open_stream(&mut self, key: &Bytes) {
        let is_unused = matches!(self.state, State::Closed) && self.queue.is_empty();
        if is_unused && !self.is_suspected() && !key.is_empty() {
            self.queue_probe(key);
        }
    }

    fn queue_probe(&mut self, key: &Bytes) {
        // An oversized message would end the stream, with every other request on it.
        let key = key.slice(..key.len().min(MAX_KEY_SIZE));
        let get = proto::request::Operation::Get(proto::GetRequest { key });
        self.queue.push_back(proto::Request { tag: PROBE_TAG, operation: Some(get) });
    }

    pub(super) fn handle_opened(&mut self, sender: mpsc::Sender<RequestBatch>, duration: Duration) {
        (self.state, self.has_opened) = (State::Open(sender), true);
        self.open_duration = self.open_duration.min(duration);
    }

    /// Returns the requests that never left the client.
    pub(super) fn handle_closed(&mut self, now: Instant) -> VecDeque<proto::Request> {
        (self.state, self.unanswered_count) = (State::Closed, 0);
        self.reconnect_at = Some(now + RECONNECT_DELAY);
        self.mark_suspected(now);
        std::mem::take(&mut self.queue)
    }

    /// Sends the queue, or starts to open the stream. Returns false if the stream is congested.
    pub(super) fn flush(
        &mut self,
        index: ConnectionIndex,
        limits: BatchLimits,
        connector: &Connector,
        events: &mpsc::Sender<Event>,
        now: Instant,
    ) -> bool {
        let window_limit = self.window.get_limit(now).unwrap_or(usize::MAX);
        while !self.queue.is_empty() {
            match &self.state {
                // In the socket's buffers a request could no longer be refused.
                State::Open(_)
                    if self.unanswered_count >= limits.max_unanswered_count.min(window_limit) =>
                {
                    return false;
                }
                State::Open(sender) => {
                    let Ok(permit) = sender.try_reserve() else { return false };
                    let max_length = limits.max_length.min(window_limit - self.unanswered_count);
                    let batch = take_batch(&mut self.queue, BatchLimits { max_length, ..limits });
                    self.unanswered_count += batch.requests.len();
                    self.flushed_count = self.unanswered_count;
                    permit.send(batch);
                }
                State::Opening | State::Closing => break,
                State::Closed => {
                    self.state = State::Opening;
                    let (address, connector) = (self.address.clone(), connector.clone());
                    let task = StreamTask {
                        index,
                        address,
                        connector,
                        events: events.clone(),
                        partial_batch_time: self.partial_batch_time.clone(),
                    };
                    tokio::spawn(task.run(self.reconnect_at));
                }
            }
        }
        true
    }
}

fn take_batch(queue: &mut VecDeque<proto::Request>, limits: BatchLimits) -> RequestBatch {
    let (mut batch_size, mut decoded_length) = (0, 0);
    let fits = |request: &&proto::Request| {
        batch_size += REQUEST_PREFIX_SIZE + request.encoded_len();
        decoded_length += 1 + request.get_element_count();
        batch_size <= TARGET_BATCH_SIZE.min(limits.max_request_size)
            && decoded_length <= RequestBatch::MAX_DECODED_LENGTH
    };
    let request_count = queue.iter().take(limits.max_length).take_while(fits).count();
    Vec::from_iter(queue.drain(..request_count.max(1))).into()
}

/// Opens one stream and forwards its responses. Its last event is [`Event::Closed`].
struct StreamTask {
    index: ConnectionIndex,
    address: String,
    connector: Connector,
    events: mpsc::Sender<Event>,
    partial_batch_time: PartialBatchTime,
}

impl StreamTask {
    async fn run(self, not_before: Option<Instant>) {
        if let Some(instant) = not_before {
            tokio::time::sleep_until(instant.into()).await;
        }
        tokio::select! {
            Err(error) = self.forward_responses() => {
                let _ = self.events.send(Event::Closed(self.index, error)).await;
            }
            () = self.events.closed() => {}
        }
    }

    async fn forward_responses(&self) -> Result<(), Error> {
        let (sender, receiver) = mpsc::channel(CHANNEL_CAPACITY);
        let started_at = Instant::now();
        let monitor = SilenceMonitor::new(self.connector.options.hedge_delay);
        let socket_monitor = SocketMonitor::new();
        let opening = self.open_stream(receiver, monitor.clone(), socket_monitor.clone());
        let opening = tokio::time::timeout(OPEN_TIMEOUT, opening).await;
        let (connection, responses) = opening.map_err(|_| {
            Error::unknown(format!("{} did not answer within {OPEN_TIMEOUT:?}", self.address))
        })??;
        let open_duration = started_at.elapsed();
        let _ = self.events.send(Event::Opened(self.index, sender, open_duration)).await;
        tokio::select! {
            biased;
            result = self.receive_responses(responses, &monitor) => result,
            () = self.report_failures(connection, open_duration, &monitor, &socket_monitor) => Ok(()),
            message = socket_monitor.wait_for_timeout() => {
                Err(Error::unknown(format!("{} {message}", self.address)))
            }
        }
    }

    async fn receive_responses(
        &self,
        mut responses: Streaming<ResponseBatch>,
        monitor: &SilenceMonitor,
    ) -> Result<(), Error> {
        loop {
            let ended = || Error::unknown(format!("{} ended the stream", self.address));
            let batch = responses.message().await?.ok_or_else(ended)?;
            self.partial_batch_time.set_time(None);
            // An empty batch reports the progress of an upload, and does not show that the node can serve.
            if batch.responses.is_empty() {
                continue;
            }
            monitor.record_responses(batch.responses.len());
            if self.events.send(Event::Responses(self.index, batch)).await.is_err() {
                return Ok(());
            }
        }
    }

    /// Sends at most one [`Event::CheckFailed`] per silence.
    async fn report_failures(
        &self,
        connection: Connection,
        open_duration: Duration,
        monitor: &SilenceMonitor,
        socket_monitor: &SocketMonitor,
    ) {
        loop {
            let check_node = || check_connectivity(connection.clone());
            monitor.wait_for_failure(open_duration, socket_monitor, check_node).await;
            if self.events.send(Event::CheckFailed(self.index)).await.is_err() {
                return;
            }
            monitor.wait_for_response().await;
        }
    }

    async fn open_stream(
        &self,
        batches: mpsc::Receiver<RequestBatch>,
        monitor: SilenceMonitor,
        socket_monitor: SocketMonitor,
    ) -> Result<(Connection, Streaming<ResponseBatch>), Error> {
        // A malformed address is no fault of the requests, which another node can take.
        let connection = self.connector.connect_with_monitor(&self.address, socket_monitor).await;
        let connection = connection.map_err(|refusal| match refusal.reason {
            RefusalReason::Invalid => Refusal::new(RefusalReason::Unavailable, refusal.message),
            _ => refusal,
        })?;
        let time = self.partial_batch_time.clone();
        let service = connection.clone().map_response(move |response: http::Response<_>| {
            response.map(|body| {
                BodyExt::map_frame(body, move |frame| {
                    time.set_time(Some(Instant::now()));
                    frame
                })
            })
        });
        let mut stub = KeyValueClient::new(service).max_decoding_message_size(MAX_RESPONSE_SIZE);
        let batches = ReceiverStream::new(batches).map(move |batch| {
            monitor.record_requests(batch.requests.len());
            batch
        });
        let mut request = tonic::Request::new(batches);
        (request.metadata_mut())
            .insert(proto::UPLOAD_PROGRESS_METADATA_KEY, MetadataValue::from_static("1"));
        Ok((connection, stub.execute(request).await?.into_inner()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_batch_lengths(request_count: usize, value_size: usize) -> Vec<usize> {
        let put = proto::PutRequest { value: vec![0; value_size].into(), ..Default::default() };
        let operation = Some(proto::request::Operation::Put(put));
        let mut queue = VecDeque::from(vec![proto::Request { tag: 1, operation }; request_count]);
        let limits = BatchLimits::new(4096, 8 << 20, 16_384);
        std::iter::from_fn(|| {
            (!queue.is_empty()).then(|| take_batch(&mut queue, limits).requests.len())
        })
        .collect()
    }

    #[test]
    fn batches_respect_the_length_and_size_limits() {
        assert_eq!(list_batch_lengths(5000, 1), [4096, 904]);
        assert_eq!(list_batch_lengths(3, 200 << 10), [2, 1]);
        assert_eq!(list_batch_lengths(2, 1 << 20), [1, 1]);
    }
}
